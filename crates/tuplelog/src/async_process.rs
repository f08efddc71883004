//! The async handle. Its calls are in `calls.rs`.

use std::fmt;
use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::ids::{CheckpointId, Incarnation, ProcessId};
use tuplelog_session::{Call, CallOutput, Durability, Session, SessionOptions};
use tuplelog_transport::Dialer;

use crate::Result;
use crate::fork::ProcessLocal;
use crate::options::{GroupPosition, WorkerEnvironment};
use crate::session_driver::{Progress, SessionDriver};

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
}

/// What is fixed once the process is open.
pub(crate) struct Identity {
    pub space: String,
    pub name: String,
    pub id: ProcessId,
    pub incarnation: Incarnation,
    pub group_position: Option<GroupPosition>,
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

impl AsyncProcess {
    pub(crate) async fn open(
        dialer: Dialer,
        options: SessionOptions,
        WorkerEnvironment { group_position, agent_socket }: WorkerEnvironment,
    ) -> Result<Self> {
        let (space, name) = (options.space.clone(), options.name.clone());
        let driver =
            SessionDriver::start(dialer, agent_socket, Session::new(options, Instant::now())?);
        let restored_checkpoint =
            driver.run(|_| Ok(()), |_, progress| progress.opened.take()).await?;
        let (id, incarnation) = {
            let state = driver.lock();
            (state.session().process_id(), state.session().incarnation())
        };
        let identity =
            Identity { space, name, id, incarnation, group_position, restored_checkpoint };
        Ok(Self { driver: ProcessLocal::new(driver), identity })
    }

    /// Drops the handle, once the shards have confirmed that an interrupted or failed take can no
    /// longer match, or after 3 s. A plain drop withdraws the take too, but does not wait for that.
    pub async fn close(self) {
        if let Some(withdrawal) = self.finish_withdrawal() {
            withdrawal.await;
        }
    }

    pub(crate) fn finish_withdrawal(&self) -> Option<impl Future<Output = ()> + Send + use<>> {
        self.driver.get().ok()?.finish_withdrawal()
    }

    /// Runs `call`, and returns what `convert` makes of its output.
    pub(crate) async fn run_call<T>(
        &mut self,
        call: Call,
        convert: impl FnOnce(CallOutput) -> Option<T>,
    ) -> Result<T> {
        let start = |session: &mut Session| session.start_call(Instant::now(), call);
        let output = self.driver.get()?.run(start, |_, progress| progress.output.take()).await?;
        Ok(convert(output).expect("a session completes each call with the documented output"))
    }

    /// Starts a checkpoint, and waits for its commit if `durability` says so.
    pub(crate) async fn run_checkpoint(
        &mut self,
        data: Bytes,
        durability: Durability,
    ) -> Result<()> {
        if durability == Durability::Immediate && self.inspect_session(Session::needs_promotion) {
            let start = |session: &mut Session| session.start_promotion(Instant::now());
            self.driver.get()?.run(start, |_, progress| progress.output.take()).await?;
        }
        let start =
            |session: &mut Session| session.start_checkpoint(Instant::now(), data, durability);
        let get_result = |id: &Option<CheckpointId>, progress: &mut Progress| {
            let is_committed = id.is_none_or(|id| id <= progress.committed_checkpoint);
            (is_committed || durability == Durability::Eventual).then_some(())
        };
        self.driver.get()?.run(start, get_result).await
    }

    /// Reads the session. After a fork it returns the default value, and the next call fails.
    pub(crate) fn inspect_session<T: Default>(&self, read: impl FnOnce(&Session) -> T) -> T {
        self.driver.get().map(|driver| read(driver.lock().session())).unwrap_or_default()
    }

    pub(crate) fn has_background_work(&self) -> bool {
        self.inspect_session(Session::has_background_work)
    }

    pub(crate) fn as_async(&self) -> &Self {
        self
    }
}
