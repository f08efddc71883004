//! Starts threads, and keeps an event loop running while its thread is blocked in a log write.

use std::sync::Arc;
use std::thread::{self, Scope};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Runtime;

use super::ServerError;
use super::disk::Task;
use super::event_loop::EventLoop;
use super::mail::Mailboxes;
use super::scheduling::request_slice;

/// A standby thread takes over an event loop after one to two such intervals in a single write.
const STANDBY_INTERVAL: Duration = Duration::from_millis(25);

/// Starts a thread whose error or panic stops the server.
pub(super) fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: String,
    work: impl FnOnce() -> Result<(), ServerError> + Send + 'scope,
) {
    let thread_mailboxes = Arc::clone(mailboxes);
    let spawned = thread::Builder::new().name(name.clone()).spawn_scoped(scope, move || {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        if let Err(error) = result.unwrap_or(Err(ServerError::Panic(name))) {
            thread_mailboxes.stop(Err(error));
        }
    });
    if let Err(cause) = spawned {
        mailboxes.stop(Err(ServerError::from_io("start a thread")(cause)));
    }
}

/// Starts a thread that runs one future, and its local tasks, until the server stops.
pub(super) fn spawn_async_thread<'scope, F: Future<Output = Result<(), ServerError>>>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: String,
    create_future: impl FnOnce() -> F + Send + 'scope,
) {
    let thread_mailboxes = Arc::clone(mailboxes);
    spawn_thread(scope, mailboxes, name, move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build_local(tokio::runtime::LocalOptions::default())
            .map_err(ServerError::from_io("create an event loop"))?;
        let future = run_until_stopped(&thread_mailboxes, async { create_future().await });
        runtime.block_on(future).map(drop)
    });
}

/// An event loop and its reactor. Its thread keeps it locked except during an inline write.
struct Executor {
    event_loop: EventLoop,
    runtime: Runtime,
    inline_write_count: u64,
    /// Set while the loop runs, so that the other thread does not resume it after an error or panic.
    is_poisoned: bool,
}

impl Executor {
    /// Returns the next inline write, or `None` when the server stops.
    fn run_until_write(&mut self, mailboxes: &Mailboxes) -> Result<Option<Task>, ServerError> {
        self.inline_write_count += 1;
        self.run_loop(mailboxes, EventLoop::run_until_write)
    }

    fn run_loop<T>(
        &mut self,
        mailboxes: &Mailboxes,
        run: impl AsyncFnOnce(&mut EventLoop) -> Result<T, ServerError>,
    ) -> Result<Option<T>, ServerError> {
        if std::mem::replace(&mut self.is_poisoned, true) {
            return Ok(None);
        }
        // A pass bounds its own work. Tokio would refuse I/O after 128 operations in one poll.
        let future = tokio::task::unconstrained(run(&mut self.event_loop));
        let output = self.runtime.block_on(run_until_stopped(mailboxes, future))?;
        self.is_poisoned = false;
        Ok(output)
    }
}

/// Starts the thread of `event_loop`, with a time `slice`. If that thread may write a log, a
/// standby thread runs the loop during a slow write, so a hung disk stops no connection.
pub(super) fn spawn_event_loop<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mailboxes: &Arc<Mailboxes>,
    name: String,
    slice: Duration,
    event_loop: EventLoop,
) {
    let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime,
        Err(cause) => {
            return mailboxes.stop(Err(ServerError::from_io("create an event loop")(cause)));
        }
    };
    let needs_standby = event_loop.may_write_inline();
    let executor = Arc::new(Mutex::new(Executor {
        event_loop,
        runtime,
        inline_write_count: 0,
        is_poisoned: false,
    }));
    if needs_standby {
        let (executor, thread_mailboxes) = (Arc::clone(&executor), Arc::clone(mailboxes));
        spawn_thread(scope, mailboxes, "standby".into(), move || {
            run_standby(&executor, &thread_mailboxes)
        });
    }
    let thread_mailboxes = Arc::clone(mailboxes);
    spawn_thread(scope, mailboxes, name, move || {
        request_slice(slice);
        loop {
            let write = executor.lock().run_until_write(&thread_mailboxes)?;
            let Some(write) = write else { return Ok(()) };
            write.run(&thread_mailboxes);
        }
    });
}

fn run_standby(executor: &Mutex<Executor>, mailboxes: &Mailboxes) -> Result<(), ServerError> {
    let mut seen_write_count = 0;
    while !mailboxes.is_stopped() {
        thread::sleep(STANDBY_INTERVAL);
        let Some(mut executor) = executor.try_lock() else { continue };
        if executor.inline_write_count == seen_write_count {
            executor.run_loop(mailboxes, EventLoop::run_during_write)?;
        }
        seen_write_count = executor.inline_write_count;
    }
    Ok(())
}

/// Returns `None` if the server stops before `future` ends.
async fn run_until_stopped<T>(
    mailboxes: &Mailboxes,
    future: impl Future<Output = Result<T, ServerError>>,
) -> Result<Option<T>, ServerError> {
    tokio::select! {
        biased;
        () = mailboxes.wait_until_stopped() => Ok(None),
        result = future => result.map(Some),
    }
}
