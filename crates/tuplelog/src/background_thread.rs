//! Runs the runtime of a blocking handle while no call does.
//!
//! One thread at a time waits on the sockets of a current-thread runtime. During a call that is the
//! caller. Handing the runtime over after every call would cost two wakeups per call, so the end of
//! a call signals nothing. Instead the background thread polls for a call, and when it finds
//! no call it runs the runtime until the next call claims it. If it finds the same call twice, it
//! sleeps until that call ends, which costs one wakeup per long call.

use std::future::poll_fn;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{io, mem};

use tokio::runtime::Runtime;
use tuplelog_protocol::timing::{CALLS, SUPERVISION};

use crate::host_program::spawn_isolated_thread;

const NOT_POISONED: &str = "nothing panics while it holds the state";

/// Whether a call uses the runtime.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Caller {
    #[default]
    Absent,
    /// The thread has yet to find this call.
    New,
    /// The thread has found this call once.
    Observed,
    /// The thread has found it twice, and sleeps until it ends.
    Awaited,
    /// The handle is being dropped.
    Closed,
}

/// What the session has to do between calls, besides renewing its lease.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Work {
    #[default]
    None,
    /// There is none, and the thread waits to be notified of some.
    Awaited,
    Deferrable,
    /// The thread skips its next delay.
    Urgent,
}

#[derive(Default)]
struct State {
    caller: Caller,
    work: Work,
    /// Present while the thread runs the runtime. Taking it makes the thread stop.
    runner: Option<Waker>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    condition: Condvar,
}

/// A runtime, and the thread that runs it between calls.
pub(crate) struct BackgroundThread {
    shared: Arc<Shared>,
    /// `None` only during the drop.
    resources: Option<(Arc<Runtime>, JoinHandle<()>)>,
}

impl BackgroundThread {
    pub fn spawn() -> io::Result<Self> {
        // The first runtime initializes globals of tokio.
        let _guard = crate::defer_fork();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (runtime, shared) = (Arc::new(runtime), Arc::<Shared>::default());
        let (thread_runtime, thread_shared) = (runtime.clone(), shared.clone());
        let thread = spawn_isolated_thread(|builder| {
            builder.spawn(move || run_between_calls(&thread_runtime, &thread_shared))
        })?;
        Ok(Self { shared, resources: Some((runtime, thread)) })
    }

    pub fn runtime(&self) -> &Runtime {
        &self.resources.as_ref().expect("only the drop takes the resources").0
    }

    /// Keeps the thread off the runtime until the claim is dropped.
    pub fn claim_runtime(&self) -> RuntimeClaim<'_> {
        self.shared.stop_runner(Caller::New);
        RuntimeClaim(&self.shared)
    }

    /// Tells the thread whether the session has more to do between calls than to renew its lease.
    pub fn set_has_work(&self, has_work: bool) {
        let mut state = self.shared.lock_state();
        state.work = match (state.work, has_work) {
            (Work::Awaited, true) => {
                self.shared.condition.notify_one();
                Work::Deferrable
            }
            (Work::Awaited, false) => Work::Awaited,
            (_, true) => Work::Deferrable,
            (_, false) => Work::None,
        };
    }

    /// Makes the thread run the runtime at once, for a call that continues without its caller.
    pub fn start_urgent_work(&self) {
        self.shared.lock_state().work = Work::Urgent;
        self.shared.condition.notify_one();
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        self.shared.stop_runner(Caller::Closed);
        self.shared.condition.notify_one();
        let Some((runtime, thread)) = self.resources.take() else { return };
        // A panic in the thread has already been printed.
        let _ = thread.join();
        if let Some(runtime) = Arc::into_inner(runtime) {
            // A read of the rendezvous directory may be stuck on a shared file system.
            runtime.shutdown_background();
        }
    }
}

pub(crate) struct RuntimeClaim<'a>(&'a Shared);

impl Drop for RuntimeClaim<'_> {
    fn drop(&mut self) {
        if mem::take(&mut self.0.lock_state().caller) == Caller::Awaited {
            self.0.condition.notify_one();
        }
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    /// Waits at most `timeout` while the handle is open and its work satisfies `may_wait`.
    fn wait_while<'a>(
        &self,
        state: MutexGuard<'a, State>,
        timeout: Duration,
        may_wait: impl Fn(Work) -> bool,
    ) -> MutexGuard<'a, State> {
        let may_wait = |state: &mut State| state.caller != Caller::Closed && may_wait(state.work);
        self.condition.wait_timeout_while(state, timeout, may_wait).expect(NOT_POISONED).0
    }

    fn stop_runner(&self, caller: Caller) {
        let mut state = self.lock_state();
        state.caller = caller;
        if let Some(runner) = state.runner.take() {
            drop(state);
            runner.wake();
        }
    }
}

fn run_between_calls(runtime: &Runtime, shared: &Shared) {
    let mut state = shared.lock_state();
    let mut delay = CALLS.min_background_delay;
    loop {
        if state.work == Work::Urgent {
            state.work = Work::Deferrable;
        }
        match state.caller {
            Caller::Closed => return,
            Caller::New => {
                state.caller = Caller::Observed;
                delay = CALLS.max_background_delay.min(2 * delay);
            }
            Caller::Observed | Caller::Awaited => {
                state.caller = Caller::Awaited;
                let is_awaited = |state: &mut State| state.caller == Caller::Awaited;
                state = shared.condition.wait_while(state, is_awaited).expect(NOT_POISONED);
                delay = CALLS.min_background_delay;
            }
            Caller::Absent => {
                drop(state);
                runtime.block_on(wait_for_claim(shared));
                state = shared.lock_state();
                delay = CALLS.min_background_delay;
            }
        }
        if state.work == Work::None {
            state.work = Work::Awaited;
            state = shared
                .wait_while(state, SUPERVISION.idle_poll_interval, |work| work == Work::Awaited);
            if state.work == Work::Awaited {
                state.work = Work::None;
                continue;
            }
            delay = CALLS.min_background_delay;
        }
        state = shared.wait_while(state, delay, |work| work != Work::Urgent);
    }
}

async fn wait_for_claim(shared: &Shared) {
    let mut has_started = false;
    poll_fn(|context| {
        let mut state = shared.lock_state();
        if state.caller != Caller::Absent || (has_started && state.runner.is_none()) {
            return Poll::Ready(());
        }
        has_started = true;
        state.runner = Some(context.waker().clone());
        Poll::Pending
    })
    .await;
}
