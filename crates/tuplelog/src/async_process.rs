//! The async handle. Its calls are in `calls.rs`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::ensemble::EnsemblePosition;
use tuplelog_protocol::ids::{CheckpointId, Incarnation, ProcessId, Sequence};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::timing::POLLING;
use tuplelog_session::{
    Call, CallOutput, CheckpointData, Durability, OpenMode, Session, SessionOptions,
};
use tuplelog_transport::{Dialer, ShimSocket};

use crate::agent_directory::get_agent_directory;
use crate::collectives::{ElasticAttempt, GroupCache};
use crate::collectives::{TupleSpace, check_take_templates};
use crate::fork::ProcessLocal;
use crate::host_program::{is_in_signal_handler, run_blocking};
use crate::options::{GroupPosition, WorkerEnvironment};
use crate::program::ProgramMonitor;
use crate::publish::StagedFiles;
use crate::restart_file::{
    PredecessorWait, RestartFileReader, RestartFiles, SHARED_LIST_DIRECTORY,
};
use crate::session_driver::{Progress, SessionDriver};
use crate::shim_connection::{ShimConnection, flush_output};
use crate::{ArgumentError, CheckpointBuffer, Error, Result, restart_directory};

/// One incarnation of a logical process, for tokio. [`OpenOptions::open_async`] returns it.
///
/// The calling task does the I/O of a call, and a spawned task does the work between calls. Each
/// handle has its own connections.
///
/// A call cannot be cancelled: if its future is dropped before it completes, the handle fails with
/// [`Error::Interrupted`], and a take that has not matched is withdrawn in the background. To
/// continue after a timeout, use [`take_timeout`](Self::take_timeout), whose outcome is logged.
///
/// Dropping the handle does not [`finish`](Self::finish) the process; to the cluster it is a crash.
///
/// [`Error::Interrupted`]: crate::Error::Interrupted
/// [`OpenOptions::open_async`]: crate::OpenOptions::open_async
pub struct AsyncProcess {
    driver: ProcessLocal<SessionDriver>,
    pub(crate) identity: Identity,
    /// The sequence number at `start_exchange`, until `wait_exchange`, however early the call
    /// completes.
    pub(crate) exchange_start: Option<Sequence>,
    restart_files: ProcessLocal<Mutex<RestartFiles>>,
    pub(crate) staged_files: ProcessLocal<StagedFiles>,
    /// Present in a stream of a worker.
    pub(crate) program_monitor: Option<Box<ProgramMonitor>>,
    pub(crate) is_read_only: bool,
    pub(crate) has_saved_checkpoint: bool,
    /// The connection to the shim on which the last checkpoint has flushed the output.
    flush_socket: Option<ShimSocket>,
    pub(crate) group_cache: std::sync::Mutex<GroupCache>,
    /// Present during a collective of members of an elastic group.
    pub(crate) elastic_attempt: Option<ElasticAttempt>,
}

/// What is fixed once the process is open.
pub(crate) struct Identity {
    pub space: String,
    pub name: String,
    pub id: ProcessId,
    pub incarnation: Incarnation,
    pub group_position: Option<GroupPosition>,
    pub ensemble: Option<EnsemblePosition>,
    pub stream_index: u32,
    pub stream_count: u32,
    pub restored_checkpoint: Option<Bytes>,
}

impl fmt::Debug for AsyncProcess {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("AsyncProcess"))
            .field("space", &self.identity.space)
            .field("name", &self.identity.name)
            .field("incarnation", &self.identity.incarnation)
            .finish_non_exhaustive()
    }
}

/// Whether this OS process has opened stream 0 of its worker.
static HAS_OPENED: AtomicBool = AtomicBool::new(false);

impl AsyncProcess {
    pub(crate) async fn open(
        dialer: Dialer,
        mut options: SessionOptions,
        WorkerEnvironment { group_position, agent_socket, replay_reporter, program_snapshot }: WorkerEnvironment,
        has_shared_runtime: bool,
    ) -> Result<Self> {
        let cluster_id = dialer.cluster().cluster_id().to_owned();
        let is_read_only = options.mode != OpenMode::Recover;
        let is_replay = options.mode == OpenMode::ReadOnlyReplay;
        let shared_list_directory = (dialer.cluster().get_rendezvous_directory())
            .filter(|_| options.mode == OpenMode::Recover)
            .map(|directory| directory.join(SHARED_LIST_DIRECTORY));
        let (space, name) = (options.space.clone(), options.name.clone());
        let (stream_index, is_stream) = (options.stream_index, options.assignment.is_some());
        let is_writable = !is_read_only && options.standby.is_none();
        options.is_reopened = is_stream && stream_index == 0 && HAS_OPENED.load(Ordering::Relaxed);
        let shim = ShimConnection::open(&options)?;
        let program_monitor = ProgramMonitor::new(program_snapshot, &options, &dialer);
        let session = Session::new(options, Instant::now())?;
        let driver = SessionDriver::start(
            dialer,
            agent_socket,
            shim,
            replay_reporter,
            session,
            has_shared_runtime,
        );
        let restored_checkpoint =
            driver.run(|_| Ok(()), |_, progress| progress.opened.take()).await?;
        let opened_part = driver.lock().session().get_opened_part();
        if let Some(part) = opened_part {
            crate::read_parts::check_part(&cluster_id, &name, part)?;
        }
        // Only directories are streamed.
        let streamed_length = driver.lock().session().get_streamed_length();
        let restored_checkpoint = streamed_length
            .map(|_| Bytes::from_static(restart_directory::MAGIC))
            .or(restored_checkpoint);
        HAS_OPENED.fetch_or(is_stream && stream_index == 0, Ordering::Relaxed);
        let (id, incarnation, stream_count) = {
            let state = driver.lock();
            (
                state.session().process_id(),
                state.session().incarnation(),
                state.session().stream_count(),
            )
        };
        let identity = Identity {
            space,
            name,
            id,
            incarnation,
            group_position,
            ensemble: driver.lock().session().get_ensemble_position(),
            stream_index,
            stream_count,
            restored_checkpoint,
        };
        let restart_files = match is_writable || is_read_only {
            true => RestartFiles::new(is_writable.then_some((id, incarnation))),
            false => RestartFiles::for_standby((id, incarnation)),
        };
        // A restored backup can give the id of a process to another one.
        let mut restart_files = restart_files
            .with_worker(driver.lock().session().options().assignment)
            .with_owner(&format!("{cluster_id}\n{id}\n{}\n{}", identity.space, identity.name));
        if is_replay {
            let list = std::env::var_os(environment::REPLAY_WRITABLE_DIRECTORIES);
            let paths = list.iter().flat_map(std::env::split_paths);
            restart_files
                .restrict_writes(paths.filter_map(|path| path.canonicalize().ok()).collect());
        }
        for directory in get_agent_directory().into_iter().chain(shared_list_directory) {
            restart_files = restart_files.with_lock_list(id, &directory);
        }
        Ok(Self {
            driver: ProcessLocal::new(driver),
            identity,
            exchange_start: None,
            program_monitor,
            has_saved_checkpoint: false,
            flush_socket: None,
            is_read_only,
            group_cache: Default::default(),
            elastic_attempt: None,
            staged_files: ProcessLocal::new(StagedFiles::new(
                &cluster_id,
                id,
                incarnation,
                is_read_only,
            )),
            restart_files: ProcessLocal::new(Mutex::new(restart_files)),
        })
    }

    /// Drops the handle, once the shards have confirmed that an interrupted or failed take can no
    /// longer match, or after 3 s. A plain drop withdraws the take too, but does not wait for that.
    pub async fn close(self) {
        if let Some(withdrawal) = self.finish_withdrawal() {
            withdrawal.await;
        }
    }

    pub(crate) fn finish_withdrawal(&self) -> Option<impl Future<Output = ()> + Send + use<>> {
        let driver = self.driver.get().ok()?;
        if self.exchange_start.is_some() {
            // Nothing can wait for the exchange any more, so its takes are withdrawn.
            driver.fail_session(Error::Interrupted);
        }
        driver.finish_withdrawal()
    }

    /// Runs `call`, and returns what `convert` makes of its output.
    pub(crate) async fn run_call<T>(
        &mut self,
        call: Call,
        convert: impl FnOnce(CallOutput) -> Option<T>,
    ) -> Result<T> {
        self.check_no_exchange()?;
        check_take_templates(&call)?;
        self.skip_aborted_attempts().await?;
        self.run_session_call(call, convert).await
    }

    pub(crate) async fn run_session_call<T>(
        &mut self,
        call: Call,
        convert: impl FnOnce(CallOutput) -> Option<T>,
    ) -> Result<T> {
        let is_checked =
            |monitor: &ProgramMonitor| monitor.checks_each_call || matches!(call, Call::Finish);
        if self.program_monitor.as_deref().is_some_and(is_checked) {
            // The box keeps the future of every other call small.
            Box::pin(self.check_program(Vec::new())).await?;
        }
        let start = |session: &mut Session| session.start_call(Instant::now(), call);
        let output = self.driver.get()?.run(start, |_, progress| progress.output.take()).await?;
        Ok(convert(output).expect("a session completes each call with the documented output"))
    }

    pub(crate) async fn run_finish(&mut self) -> Result<()> {
        if std::thread::panicking() {
            return self.refuse_finish();
        }
        if self.identity.stream_count > 1 && self.is_read_only {
            return self.finish_replayed_stream().await;
        }
        self.check_no_staged_file("`finish`")?;
        self.run_call(Call::Finish, crate::calls::expect_done).await?;
        self.delete_recreation_markers()?;
        self.confirm_restores()
    }

    /// The logged calls of the other streams may depend on what this one does after its `finish`.
    async fn finish_replayed_stream(&mut self) -> Result<()> {
        self.check_no_exchange()?;
        self.skip_aborted_attempts().await?;
        let start = |session: &mut Session| session.start_call(Instant::now(), Call::Finish);
        match self.driver.get()?.run_stream(start, |_, progress| progress.output.take()).await {
            Err(Error::ReplayComplete { .. }) => Ok(()),
            result => result.map(drop),
        }
    }

    pub(crate) async fn run_complete_restore(&mut self) -> Result<()> {
        self.check_no_exchange()?;
        let start = |session: &mut Session| session.complete_restore(Instant::now());
        self.driver.get()?.run(start, |(), _| Some(())).await
    }

    /// A program that is unwinding its stack has not completed its work, whatever its destructors call.
    pub(crate) fn refuse_finish(&mut self) -> Result<()> {
        let driver = self.driver.get()?;
        driver.fail_session(Error::Configuration(format!(
            "`finish` of process {:?} was called while an exception, a panic or a signal handler \
             interrupts the program; call it only at the end of the work, and otherwise close the \
             handle",
            self.identity.name
        )));
        driver.lock().session().failure().cloned().map_or(Ok(()), Err)
    }

    /// A corrected program may have no collective where the log has an aborted one.
    async fn skip_aborted_attempts(&mut self) -> Result<()> {
        if self.inspect_session(Session::is_at_aborted_attempt) {
            // The box keeps the future of every other call small.
            Box::pin(self.begin_attempt()).await?;
        }
        Ok(())
    }

    /// Runs `call`, whose wait for a match also times out when `stop` completes. Every later timeout of the
    /// handle then expires at once.
    #[doc(hidden)]
    pub async fn run_until<T>(
        &mut self,
        call: impl AsyncFnOnce(&mut Self) -> Result<T>,
        stop: impl Future<Output = ()>,
    ) -> Result<T> {
        let expire_timeouts = self.driver.get()?.create_timeout_trigger();
        let mut completion = std::pin::pin!(call(self));
        tokio::select! {
            output = &mut completion => output,
            () = stop => {
                expire_timeouts();
                completion.await
            }
        }
    }

    /// Starts `call` and sends its first requests. The background task does the rest.
    pub(crate) async fn start_overlapped_call(&mut self, call: Call) -> Result<()> {
        self.check_no_exchange()?;
        check_take_templates(&call)?;
        self.skip_aborted_attempts().await?;
        let start = |session: &mut Session| {
            let sequence = session.sequence();
            session.start_call(Instant::now(), call)?;
            session.set_computing(Instant::now(), true);
            Ok(sequence)
        };
        let sequence = self.driver.get()?.run(start, |&sequence, _| Some(sequence)).await?;
        self.exchange_start = Some(sequence);
        Ok(())
    }

    pub(crate) async fn wait_for_overlapped_call(&mut self) -> Result<CallOutput> {
        let is_started = self.exchange_start.take().is_some();
        let start = |session: &mut Session| {
            if !is_started {
                let message = "no exchange is in progress; call start_exchange first";
                let misuse = ArgumentError::Other(message.into()).into();
                return Err(session.failure().cloned().unwrap_or(misuse));
            }
            session.set_computing(Instant::now(), false);
            Ok(())
        };
        self.driver.get()?.run(start, |_, progress| progress.output.take()).await
    }

    /// The session would refuse a call only until the exchange completes, which is not deterministic.
    pub(crate) fn check_no_exchange(&self) -> Result<()> {
        if self.exchange_start.is_some() {
            let message = "an exchange is in progress; call wait_exchange first";
            return Err(ArgumentError::Other(message.into()).into());
        }
        Ok(())
    }

    pub(crate) fn lock_restart_files(&self) -> Result<MutexGuard<'_, RestartFiles>> {
        Ok(self.restart_files.get()?.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Must follow a `finish` or a `suspend`, which a fenced handle cannot complete.
    pub(crate) fn confirm_restores(&self) -> Result<()> {
        if !self.is_read_only {
            let has_checkpoint = self.has_saved_checkpoint || self.restored_checkpoint().is_some();
            self.lock_restart_files()?.confirm_restores(has_checkpoint);
        }
        Ok(())
    }

    pub(crate) async fn claim_checkpoint_path(&self, path: &Path) -> Result<()> {
        self.check_no_exchange()?;
        let claim_result = self.lock_restart_files()?.claim_path(path);
        if let Err(error) = claim_result {
            // A predecessor may have written the file, so the refusal stands. But every successor
            // would be refused too while it has the lock.
            return PredecessorWait::new(self, path).run().await.and(Err(error));
        }
        Ok(())
    }

    pub(crate) fn create_streamed_checkpoint(
        &self,
        length: u64,
        read_chunk: impl Fn(u64, usize) -> Result<Bytes, String> + Send + Sync + 'static,
    ) -> Result<CheckpointData> {
        Ok(self.driver.get()?.lock().read_notifier.clone().create_checkpoint(length, read_chunk))
    }

    pub(crate) async fn download_checkpoint_chunk(&self, offset: u64) -> Result<Bytes> {
        let start =
            |session: &mut Session| session.request_checkpoint_chunk(Instant::now(), offset);
        self.driver.get()?.run(start, |(), progress| progress.checkpoint_chunk.take()).await
    }

    /// Reads `path` on another thread, so that the session renews its lease meanwhile.
    pub(crate) async fn read_restart_file(&mut self, path: PathBuf) -> Result<CheckpointBuffer> {
        self.claim_checkpoint_path(&path).await?;
        let open_file = move || RestartFileReader::open(path);
        let reader = self.run_file_operation(open_file).await?;
        // This may drop the previous checkpoint, so the file has been checked first.
        let mut buffer = self.reuse_checkpoint_buffer();
        let read_file = move || reader.append_contents(&mut buffer).map(|()| buffer);
        self.run_file_operation(read_file).await
    }

    /// Returns the fatal error of the handle, if it has one.
    #[doc(hidden)]
    pub fn check_failure(&self) -> Result<()> {
        self.inspect_session(|session| session.failure().cloned()).map_or(Ok(()), Err)
    }

    pub(crate) fn fail_session(&self, error: Error) {
        if let Ok(driver) = self.driver.get() {
            driver.fail_session(error);
        }
    }

    /// Starts a checkpoint, and waits for its commit if `durability` says so.
    pub(crate) async fn run_checkpoint(
        &mut self,
        data: CheckpointData,
        durability: Durability,
    ) -> Result<()> {
        self.check_no_exchange()?;
        if is_in_signal_handler() {
            self.fail_session(Error::Configuration(format!(
                "a checkpoint of process {:?} was called in a signal handler, which may have \
                 interrupted an update of its state; let the handler only set a flag",
                self.identity.name
            )));
            return self.check_failure();
        }
        self.check_no_staged_file("checkpoint")?;
        self.check_program(Vec::new()).await?;
        if self.driver.get()?.lock().has_shim() {
            // A shim has few descriptors for each of many streams.
            let is_reused = self.identity.stream_count == 1;
            self.flush_socket = flush_output(self.flush_socket.take()).await.filter(|_| is_reused);
        }
        if durability == Durability::Final {
            self.skip_aborted_attempts().await?;
        }
        if self.inspect_session(|session| session.needs_promotion_for(&data, durability)) {
            let start = |session: &mut Session| session.start_promotion(Instant::now());
            self.driver.get()?.run(start, |_, progress| progress.output.take()).await?;
        }
        let start =
            |session: &mut Session| session.start_checkpoint_from(Instant::now(), data, durability);
        let get_result = |id: &Option<CheckpointId>, progress: &mut Progress| {
            let is_committed = id.is_none_or(|id| id <= progress.committed_checkpoint);
            let has_durable_checkpoint = progress.committed_checkpoint != CheckpointId::default();
            (is_committed || durability == Durability::Eventual).then_some(has_durable_checkpoint)
        };
        if self.driver.get()?.run(start, get_result).await? {
            self.lock_restart_files()?.delete_initial_states();
        }
        self.has_saved_checkpoint = true;
        Ok(())
    }

    /// After a fork or during an exchange the buffer is a default one, since a checkpoint is refused.
    pub(crate) fn reuse_checkpoint_buffer(&self) -> CheckpointBuffer {
        let driver = self.check_no_exchange().and_then(|()| self.driver.get());
        driver.map(SessionDriver::create_checkpoint_buffer).unwrap_or_default()
    }

    /// Reads the session. After a fork it returns the default value, and the next call fails.
    pub(crate) fn inspect_session<T: Default>(&self, read: impl FnOnce(&Session) -> T) -> T {
        self.driver.get().map(|driver| read(driver.lock().session())).unwrap_or_default()
    }

    pub(crate) fn check_checkpoint_due(&self) -> Result<bool> {
        match self.driver.get() {
            Ok(driver) if self.exchange_start.is_none() => driver.lock().is_checkpoint_due(),
            _ => Ok(false),
        }
    }

    pub(crate) fn record_progress(&self, model_time: f64, end_time: f64, unit: &str) -> Result<()> {
        let mut state = self.driver.get()?.lock();
        state.session_mut().report_progress(Instant::now(), model_time, end_time, unit)
    }

    /// Restarts the progress timeout, during a wait that is no call of the session.
    #[doc(hidden)]
    pub fn record_activity(&self) -> Result<()> {
        let is_computing = self.exchange_start.is_some();
        self.driver.get()?.lock().session_mut().set_computing(Instant::now(), is_computing);
        Ok(())
    }

    /// Runs the blocking `work` between two calls of the session, as [`Self::wait_for_file_system`] does.
    pub(crate) async fn run_file_operation<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.wait_for_file_system(run_blocking(work)).await
    }

    /// The program is inside a call during this wait, so that does not count toward the progress timeout.
    pub(crate) async fn wait_for_file_system<T>(&self, operation: impl Future<Output = T>) -> T {
        let mut operation = std::pin::pin!(operation);
        loop {
            match tokio::time::timeout(POLLING.retry_interval, &mut operation).await {
                Ok(output) => return output,
                // It fails only after a fork, which the next call reports.
                Err(_) => _ = self.record_activity(),
            }
        }
    }

    pub(crate) fn has_background_work(&self) -> bool {
        self.inspect_session(Session::has_background_work)
    }

    pub(crate) fn as_async(&self) -> &Self {
        self
    }
}
