//! One session on its connections, polled by the caller during a call and by a task between calls.

use std::future::poll_fn;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tracing::subscriber::NoSubscriber;
use tuplelog_collections::prefetch_value;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::CALLS;
use tuplelog_session::{CallOutput, Event, Session};
use tuplelog_transport::{ConnectError, Dialer, Driver};

use crate::agent_link::AgentLink;
use crate::checkpoint_buffer::{CheckpointBuffer, CheckpointPool};
use crate::chunk_reader::ReadNotifier;
use crate::output_sync::OutputSync;
use crate::replay_result::ReplayReporter;
use crate::shim_connection::ShimConnection;
use crate::{Error, Result};

/// What the events of the session have reported, and a caller may be waiting for.
#[derive(Default)]
pub(crate) struct Progress {
    /// Present from the open until it is taken, with the restored checkpoint if there is one.
    pub opened: Option<Option<Bytes>>,
    pub output: Option<CallOutput>,
    pub checkpoint_chunk: Option<Bytes>,
    pub committed_checkpoint: CheckpointId,
    failure: Option<Error>,
}

pub(crate) struct State {
    driver: Driver<Session>,
    agent_link: Option<AgentLink>,
    shim: Option<ShimConnection>,
    output_sync: OutputSync,
    pub read_notifier: ReadNotifier,
    progress: Progress,
    replay_reporter: Option<ReplayReporter>,
    is_caller_polling: bool,
    background_waker: Option<Waker>,
}

impl State {
    pub fn session(&self) -> &Session {
        self.driver.endpoint()
    }

    pub fn session_mut(&mut self) -> &mut Session {
        self.driver.endpoint_mut()
    }

    pub fn has_shim(&self) -> bool {
        self.shim.is_some()
    }

    pub fn is_checkpoint_due(&mut self) -> Result<bool> {
        self.scan_signal_handlers();
        let result = self.session_mut().is_checkpoint_due(Instant::now());
        // The call may have completed the restore, which the session then reports.
        if let Some(waker) =
            self.background_waker.as_ref().filter(|_| self.session().is_barrier_closed())
        {
            waker.wake_by_ref();
        }
        result
    }

    /// Returns the session to the background task, without waking it unless something is ready.
    fn resume_background_task(&mut self) {
        self.is_caller_polling = false;
        // Without a waker the task has yet to run for the first time, and it polls then.
        match &self.background_waker {
            Some(waker) if self.session().is_withdrawing() => waker.wake_by_ref(),
            Some(waker) => self.driver.register_task(waker),
            None => {}
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) {
        let outcome = self.driver.poll_with_inputs(context, |session, waker| {
            if let Some(link) = &mut self.agent_link {
                link.deliver_events(session, waker);
            }
            self.output_sync.deliver_completion(session);
            self.read_notifier.deliver_progress(session);
        });
        let session = self.driver.endpoint_mut();
        if let Some(link) = &mut self.agent_link {
            link.send_requests(session);
        }
        match outcome {
            Ok(()) => {}
            Err(ConnectError::Authentication(cause)) => session.fail(Error::Authentication(cause)),
            Err(cause) => session.fail(Error::Configuration(cause.to_string())),
        }
        session.sample_processor_time(tuplelog_transport::read_process_cpu_time);
        if session.poll_isolation()
            && let Some(assignment) = session.options().assignment
            && let Some(directory) = std::env::var_os(environment::ISOLATION_DIRECTORY)
        {
            let _ =
                std::fs::File::create_new(PathBuf::from(directory).join(assignment.to_string()));
        }
        if let Some(warning) = session.poll_warning() {
            report_warning(&warning);
            // Thousands of workers must not each ask every server.
            if session.is_leader_missing() && self.shim.is_none() {
                tokio::spawn(report_remedy(self.driver.dialer.clone()));
            }
        }
        let session = self.driver.endpoint_mut();
        while let Some(event) = session.poll_event() {
            match event {
                Event::Opened { restored_checkpoint } => {
                    self.progress.opened = Some(restored_checkpoint);
                    self.shim.iter_mut().for_each(ShimConnection::confirm_open);
                    self.replay_reporter.iter_mut().for_each(ReplayReporter::record_open);
                }
                Event::SyncOutput => self.output_sync.start(session),
                Event::Promoted => self.shim.iter().for_each(ShimConnection::report_promotion),
                Event::CallCompleted(output) => self.progress.output = Some(output),
                Event::CheckpointChunk(chunk) => self.progress.checkpoint_chunk = Some(chunk),
                Event::CheckpointCommitted(id) => self.progress.committed_checkpoint = id,
                Event::Failed(error) => self.progress.failure = Some(error),
            }
        }
        if let Some(reporter) = &mut self.replay_reporter {
            reporter.report_progress(session);
        }
        self.report_end();
    }

    fn scan_signal_handlers(&mut self) {
        if let Some(shim) = &mut self.shim {
            shim.signals.scan_handlers();
        }
    }

    fn check_incarnation(&mut self) {
        if let Some(shim) = &self.shim {
            shim.check_incarnation(self.driver.endpoint_mut());
        }
    }

    /// Must precede each return to the program after the session may have ended.
    fn report_end(&mut self) {
        if let Some(shim) = &mut self.shim {
            shim.report_end(self.driver.endpoint());
        }
    }
}

/// Ignores poisoning, because a handle is still dropped after a call has panicked.
fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Reports the command that ends the wait of rebooted servers, if they wait. One handle asks at a time.
async fn report_remedy(dialer: Dialer) {
    static QUERY: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    if let Ok(_guard) = QUERY.try_lock()
        && let Some(remedy) = dialer.find_remedy(CALLS.min_deadline).await
    {
        report_warning(&remedy);
    }
}

/// A program without a `tracing` subscriber must not hang in silence.
pub(crate) fn report_warning(warning: &str) {
    if tracing::dispatcher::get_default(|dispatch| dispatch.is::<NoSubscriber>()) {
        print_warning(warning);
    } else {
        tracing::warn!("{warning}");
    }
}

pub(crate) fn print_warning(warning: &str) {
    // The lock of `io::stderr` may belong to a thread that a fork has left behind, and a duplicate of
    // the descriptor fails at `ulimit -n`.
    let line = format!("tuplelog: {warning}\n");
    let _ = rustix::io::retry_on_intr(|| rustix::io::write(io::stderr(), line.as_bytes()));
}

pub(crate) struct SessionDriver {
    state: Arc<Mutex<State>>,
    pool: CheckpointPool,
    background_task: JoinHandle<()>,
    /// Whether the runtime belongs to the program, so that nothing may run it between calls.
    has_shared_runtime: bool,
}

impl SessionDriver {
    /// Must be called within a tokio runtime, which then runs the work between calls.
    pub fn start(
        dialer: Dialer,
        agent_socket: Option<PathBuf>,
        shim: Option<ShimConnection>,
        replay_reporter: Option<ReplayReporter>,
        session: Session,
        has_shared_runtime: bool,
    ) -> Self {
        let pool = CheckpointPool::default();
        let driver = Driver::new(dialer, session);
        let output_sync = OutputSync::new(driver.waker().clone(), driver.endpoint().options());
        let monitor = output_sync.monitor.clone();
        let state = Arc::new(Mutex::new(State {
            output_sync,
            read_notifier: ReadNotifier::new(driver.waker().clone()),
            driver,
            agent_link: agent_socket.map(|path| AgentLink::start(path, pool.clone(), monitor)),
            shim,
            progress: Progress::default(),
            replay_reporter,
            is_caller_polling: false,
            background_waker: None,
        }));
        let task_state = state.clone();
        let background_task = tokio::spawn(poll_fn(move |context| {
            let mut state = lock_state(&task_state);
            state.background_waker = Some(context.waker().clone());
            if !state.is_caller_polling {
                state.poll(context);
                state.scan_signal_handlers();
            }
            Poll::Pending
        }));
        Self { state, pool, background_task, has_shared_runtime }
    }

    pub fn create_checkpoint_buffer(&self) -> CheckpointBuffer {
        self.lock().session_mut().release_checkpoint(Instant::now());
        CheckpointBuffer::new(self.pool.clone())
    }

    /// Fails the session between calls. The background task withdraws an overlapped call.
    pub fn fail_session(&self, error: Error) {
        let mut state = self.lock();
        state.session_mut().fail(error);
        state.report_end();
        if let Some(waker) = &state.background_waker
            && state.session().is_withdrawing()
        {
            waker.wake_by_ref();
        }
    }

    /// Returns a function that expires the timeouts of the session, also during a call.
    pub fn create_timeout_trigger(&self) -> impl FnOnce() + use<> {
        let state = self.state.clone();
        move || lock_state(&state).session_mut().expire_timeouts(Instant::now())
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        lock_state(&self.state)
    }

    /// Like [`Self::run_stream`], but the end of a replayed log waits for the other streams.
    pub async fn run<S, T>(
        &self,
        start: impl FnOnce(&mut Session) -> Result<S>,
        get_result: impl FnMut(&S, &mut Progress) -> Option<T>,
    ) -> Result<T> {
        let result = self.run_stream(start, get_result).await;
        if matches!(result, Err(Error::ReplayComplete { .. })) {
            // The box keeps the future of every call small.
            Box::pin(self.wait_for_replayed_streams()).await;
        }
        result
    }

    /// Calls `start`, and then does the I/O of the session in the calling task until `get_result`
    /// returns a value. Dropping the future in between fails the session.
    pub async fn run_stream<S, T>(
        &self,
        start: impl FnOnce(&mut Session) -> Result<S>,
        mut get_result: impl FnMut(&S, &mut Progress) -> Option<T>,
    ) -> Result<T> {
        prefetch_value(&*self.state);
        let started = {
            let mut state = self.lock();
            state.check_incarnation();
            let started = start(state.driver.endpoint_mut()).inspect_err(|_| state.report_end())?;
            state.is_caller_polling = true;
            started
        };
        let mut guard = CallerGuard { state: &self.state, is_complete: false };
        let mut poll_count = 0_u64;
        let result = poll_fn(|context| {
            poll_count += 1;
            // While the call has waited, its state may have left the cache.
            let has_waited = poll_count > 1;
            if has_waited {
                prefetch_value(&*self.state);
            }
            let mut state = self.lock();
            if has_waited {
                state.driver.prefetch_state();
            }
            state.poll(context);
            let result = get_result(&started, &mut state.progress);
            // The calling thread has installed no handler since the first poll.
            if poll_count == 1 || result.is_none() {
                state.scan_signal_handlers();
            }
            match result {
                Some(result) => Poll::Ready(Ok(result)),
                None => {
                    state.progress.failure.clone().map_or(Poll::Pending, |e| Poll::Ready(Err(e)))
                }
            }
        })
        .await;
        // A checkpoint or a replayed call completes at once, so a replay would starve the task of `AgentLink`.
        if self.has_shared_runtime && poll_count == 1 && result.is_ok() {
            // Another future of the calling task may block before this one is polled again.
            self.lock().resume_background_task();
            tokio::task::yield_now().await;
        }
        guard.is_complete = true;
        result
    }

    /// Under `tuplelog process replay`, waits until every stream has repeated its log or one has failed.
    async fn wait_for_replayed_streams(&self) {
        let wait = self.lock().replay_reporter.as_ref().map(ReplayReporter::wait_for_all_streams);
        if let Some(wait) = wait {
            wait.await;
        }
    }

    /// If the session is withdrawing a call, returns a future that does the I/O for that.
    pub fn finish_withdrawal(&self) -> Option<impl Future<Output = ()> + Send + use<>> {
        let mut state = self.lock();
        if !state.session().is_withdrawing() {
            return None;
        }
        state.is_caller_polling = true;
        let state = self.state.clone();
        let withdrawal = poll_fn(move |context| {
            let mut state = lock_state(&state);
            state.poll(context);
            if state.session().is_withdrawing() { Poll::Pending } else { Poll::Ready(()) }
        });
        Some(async {
            if tokio::time::timeout(CALLS.min_deadline, withdrawal).await.is_err() {
                report_warning(&format!(
                    "a shard did not confirm the withdrawal of the last call within \
                     {:?}; if the call has taken a tuple, the next open of the \
                     process gets it",
                    CALLS.min_deadline
                ));
            }
        })
    }
}

impl Drop for SessionDriver {
    fn drop(&mut self) {
        self.background_task.abort();
        // The aborted task keeps the state until its runtime runs again.
        self.lock().shim = None;
    }
}

/// Ends a call, and fails the session unless the caller gets the result.
struct CallerGuard<'a> {
    state: &'a Mutex<State>,
    is_complete: bool,
}

impl Drop for CallerGuard<'_> {
    fn drop(&mut self) {
        let mut state = lock_state(self.state);
        if !self.is_complete {
            // The call may still take effect, and the program would go on without its result (I1).
            state.driver.endpoint_mut().fail(Error::Interrupted);
            state.report_end();
        }
        state.resume_background_task();
    }
}
