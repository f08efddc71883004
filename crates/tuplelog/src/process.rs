//! The blocking handle: an async one with a runtime of its own. Its calls are in `calls.rs`.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::mpsc;
use std::task::Poll;
use std::{fmt, io};

use tokio::time::{Instant, Sleep};
use tuplelog_protocol::timing::POLLING;

use crate::background_thread::BackgroundThread;
use crate::fork::ProcessLocal;
use crate::host_program::run_in_default_float_mode;
use crate::options::InterruptHook;
use crate::restart_file::RestartFiles;
use crate::{AsyncProcess, Error, Result};

/// One incarnation of a logical process, with blocking calls. [`open`](crate::open) returns it.
///
/// The calling thread does the I/O of a call. One background thread uploads checkpoints and renews
/// the lease while the program computes. The child of a `fork` cannot use the handle: its calls
/// fail with [`Error::Forked`]. Calls panic in async code, which must use [`AsyncProcess`].
///
/// Dropping the handle does not [`finish`](Self::finish) the process; to the cluster it is a crash.
/// After an interrupted or failed take, the drop waits as [`AsyncProcess::close`] does.
pub struct Process {
    process: AsyncProcess,
    executor: ProcessLocal<BlockingExecutor>,
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Process").field(&self.process).finish()
    }
}

impl Process {
    pub(crate) fn open(
        opening: impl Future<Output = Result<AsyncProcess>>,
        interrupt_hook: Option<InterruptHook>,
    ) -> Result<Self> {
        let executor = BlockingExecutor::start(interrupt_hook).map_err(|cause| {
            Error::Configuration(format!("cannot start the client: {cause}; check `ulimit -a`"))
        })?;
        let mut executor = ProcessLocal::new(executor);
        let process = executor.get_mut()?.block_on(opening)?;
        executor.get()?.thread.set_has_work(process.has_background_work());
        Ok(Self { process, executor })
    }

    pub(crate) fn block_on<T>(
        &mut self,
        call: impl AsyncFnOnce(&mut AsyncProcess) -> Result<T>,
    ) -> Result<T> {
        let result = self.executor.get_mut()?.block_on(call(&mut self.process));
        // The interrupt hook may have forked.
        let executor = self.executor.get()?;
        if self.process.exchange_start.is_some() {
            executor.thread.start_urgent_work();
        } else {
            executor.thread.set_has_work(self.process.has_background_work());
        }
        result
    }

    /// Fails the handle with [`Error::Interrupted`]. A binding calls it if the program does not get
    /// the result of a call, which the next incarnation then replays.
    #[doc(hidden)]
    pub fn interrupt(&mut self) {
        self.process.fail_session(Error::Interrupted);
    }

    /// Fails the handle instead of a `finish` that an exception causes, as in a destructor.
    #[doc(hidden)]
    pub fn refuse_finish(&mut self) -> Result<()> {
        self.process.refuse_finish()
    }

    /// Returns the fatal error of the handle, if it has one.
    #[doc(hidden)]
    pub fn check_failure(&self) -> Result<()> {
        self.process.check_failure()
    }

    /// Returns [`Error::Forked`] in the child of a `fork`.
    #[doc(hidden)]
    pub fn check_fork(&self) -> Result<()> {
        self.executor.get().map(drop)
    }

    /// Returns the error of a checkpoint that would be refused whatever its data.
    #[doc(hidden)]
    pub fn check_checkpoint_allowed(&self) -> Result<()> {
        self.check_fork().and_then(|()| self.process.check_no_exchange())
    }

    /// Lets a read-only replay write below the canonical `directory`, which no other handle uses.
    #[doc(hidden)]
    pub fn add_writable_directory(&self, directory: &std::path::Path) -> Result<()> {
        self.process.add_writable_directory(directory)
    }

    /// Deletes the directory of `restart_path` and unlocks the other paths, as a drop does.
    #[doc(hidden)]
    pub fn release_restart_files(&mut self) -> Result<()> {
        *self.process.lock_restart_files()? = RestartFiles::new(None);
        Ok(())
    }

    pub(crate) fn as_async(&self) -> &AsyncProcess {
        &self.process
    }
}

impl Drop for Process {
    /// The background thread does the I/O, because `block_on` would panic in async code.
    fn drop(&mut self) {
        if let Some(withdrawal) = self.process.finish_withdrawal()
            && let Ok(BlockingExecutor { thread, .. }) = self.executor.get()
        {
            let (sender, receiver) = mpsc::channel();
            thread.runtime().spawn(async move {
                withdrawal.await;
                sender.send(())
            });
            thread.set_has_work(true);
            // It fails only if the task has panicked, which has been printed.
            let _ = receiver.recv();
        }
    }
}

struct BlockingExecutor {
    interrupt_check: Option<InterruptCheck>,
    thread: BackgroundThread,
}

impl BlockingExecutor {
    fn start(interrupt_hook: Option<InterruptHook>) -> io::Result<Self> {
        let thread = BackgroundThread::spawn()?;
        let _context = thread.runtime().enter();
        let interrupt_check = interrupt_hook.map(|hook| InterruptCheck {
            hook,
            timer: Box::pin(tokio::time::sleep(POLLING.interrupt_interval)),
        });
        Ok(Self { interrupt_check, thread })
    }

    /// An interrupt drops `future`, which fails the session.
    ///
    /// The hook runs outside the runtime, so the child of a `fork` in the hook can start its own.
    fn block_on<T>(&mut self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let mut future = pin!(future);
        let mut claim = ProcessLocal::new(None);
        loop {
            let claim_slot = claim.get_mut()?;
            let run_until_check = poll_fn(|context| {
                if let Poll::Ready(result) = future.as_mut().poll(context) {
                    return Poll::Ready(Some(result));
                }
                // The request is on its way by now. A replayed call does not get here, and leaves
                // the background thread prefetching.
                claim_slot.get_or_insert_with(|| self.thread.claim_runtime());
                match &mut self.interrupt_check {
                    Some(check) => check.timer.as_mut().poll(context).map(|()| None),
                    None => Poll::Pending,
                }
            });
            let result =
                run_in_default_float_mode(|| self.thread.runtime().block_on(run_until_check));
            if let Some(result) = result {
                return result;
            }
            if self.interrupt_check.as_mut().is_some_and(InterruptCheck::run_hook) {
                return Err(Error::Interrupted);
            }
        }
    }
}

/// The timer runs across calls, so that a call does not pay for setting one.
struct InterruptCheck {
    hook: InterruptHook,
    timer: Pin<Box<Sleep>>,
}

impl InterruptCheck {
    /// Restarts the timer, and returns whether the call must stop.
    fn run_hook(&mut self) -> bool {
        self.timer.as_mut().reset(Instant::now() + POLLING.interrupt_interval);
        (self.hook)()
    }
}
