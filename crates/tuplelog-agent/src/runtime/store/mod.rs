//! Connects a [`CheckpointStore`] to workers and to other agents. It makes no decisions.
//!
//! It has threads of its own, so that encrypting and copying never delay a lease renewal.

mod holder_client;
mod holder_server;
mod workers;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::{debug, info, warn};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::peer::Holder;
use tuplelog_transport::{Dialer, Driver, Listener, LocalListener, SealedMemory};

use self::holder_client::HolderClient;
use self::workers::Workers;
use crate::checkpoint_store::{CheckpointStore, StoreAction, StoreConfig};
use crate::error::AgentError;

/// The data of one `Write` or `Read`.
const PIECE_BYTES: usize = 128 << 10;
/// The unanswered pieces of one transfer.
const WINDOW_PIECE_COUNT: usize = 16;
/// A transfer fails after this long without a message.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

/// The arguments of [`StoreRuntime::start`].
pub struct StoreOptions {
    pub config: StoreConfig,
    pub bytes_per_second: u64,
    pub port: u16,
}

/// The threads of the store. Dropping it stops them, and frees the copies.
pub struct StoreRuntime {
    _executor: tokio::runtime::Runtime,
}

impl StoreRuntime {
    /// Listens for workers at `socket_path` at once, and serves them once a server has been found.
    pub fn start(
        dialer: Dialer,
        agent: AgentId,
        socket_path: PathBuf,
        options: StoreOptions,
    ) -> Result<Self, AgentError> {
        let executor = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(options.config.max_push_count)
            .thread_name("checkpoints")
            .enable_all()
            .build()
            .map_err(AgentError::Runtime)?;
        let worker_listener = executor.block_on(async { LocalListener::bind(&socket_path) });
        let worker_listener = worker_listener.map_err(AgentError::for_path(&socket_path))?;
        executor.spawn(async move {
            let address = SocketAddr::new(dialer.find_local_ip().await, options.port);
            match Listener::bind(&dialer, agent, address) {
                Ok(listener) => run_store(dialer, agent, listener, worker_listener, options).await,
                Err(cause) => warn!(
                    %address, %cause,
                    "cannot listen for peer checkpoints, so all go to the servers; check \
                     --source-ip and --checkpoint-port"
                ),
            }
        });
        Ok(Self { _executor: executor })
    }
}

/// The store, as its tasks share it.
#[derive(Clone)]
struct SharedStore(Arc<Mutex<Driver<CheckpointStore<SealedMemory>>>>);

impl SharedStore {
    /// Calls `update`, and has the driver send what that has queued.
    fn update<T>(
        &self,
        update: impl FnOnce(&mut CheckpointStore<SealedMemory>, Instant) -> T,
    ) -> T {
        let mut driver = self.0.lock();
        driver.waker().wake_by_ref();
        update(driver.endpoint_mut(), Instant::now())
    }

    async fn wait_for_action(&self) -> StoreAction<SealedMemory> {
        poll_fn(|context| {
            let mut driver = self.0.lock();
            // The driver of the agent gets the same errors, and reports them.
            let _ = driver.poll(context);
            driver.endpoint_mut().poll_action().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

async fn run_store(
    dialer: Dialer,
    agent: AgentId,
    listener: Listener,
    worker_listener: LocalListener,
    options: StoreOptions,
) {
    let (address, quota_bytes) = (listener.local_address(), options.config.quota_bytes);
    info!(%address, quota_bytes, "listening for peer checkpoints");
    let identity = Holder { agent, address };
    let store = CheckpointStore::new(Instant::now(), options.config, identity, fastrand::u64(..));
    let store = SharedStore(Arc::new(Mutex::new(Driver::new(dialer.clone(), store))));
    let client = Arc::new(HolderClient::new(dialer, options.bytes_per_second));
    let workers = Workers::default();
    tokio::spawn(workers.clone().accept_workers(worker_listener, store.clone()));
    tokio::spawn(holder_server::accept_agents(listener, store.clone()));
    loop {
        match store.wait_for_action().await {
            StoreAction::Reply { worker, message, data } => workers.send(worker, message, data),
            action => drop(tokio::spawn(contact_holder(action, client.clone(), store.clone()))),
        }
    }
}

async fn contact_holder(
    action: StoreAction<SealedMemory>,
    client: Arc<HolderClient>,
    store: SharedStore,
) {
    match action {
        StoreAction::Reply { .. } => unreachable!("a reply goes to a worker"),
        StoreAction::Push { holder, copy } => {
            let round_bytes = store.update(|store, _| store.sum_local_bytes());
            let result = client.push_copy(holder, &copy, round_bytes).await;
            let label = copy.header.label;
            match &result {
                Ok(()) => debug!(address = %holder.address, ?label, "a holder stored a checkpoint"),
                Err(cause) => warn!(address = %holder.address, %cause, "cannot send a checkpoint"),
            }
            store.update(|store, now| store.handle_push_result(now, holder, label, result.is_ok()));
        }
        StoreAction::Find { search, holder, query } => {
            let header = client.find_copy(holder, query).await.ok().flatten();
            store.update(|store, now| store.handle_find_result(now, search, holder, header));
        }
        StoreAction::Fetch { search, holder, query } => {
            let copy = client.fetch_copy(holder, query).await.unwrap_or_else(|cause| {
                warn!(address = %holder.address, %cause, "cannot download a checkpoint");
                None
            });
            store.update(|store, now| store.handle_fetch_result(now, search, copy));
        }
    }
}

/// Why an exchange between two agents failed.
#[derive(Debug, thiserror::Error)]
enum TransferError {
    #[error(transparent)]
    Connect(#[from] tuplelog_transport::ConnectError),
    #[error(transparent)]
    Connection(#[from] tuplelog_transport::ConnectionError),
    #[error(transparent)]
    Decode(#[from] tuplelog_protocol::codec::DecodeError),
    #[error("cannot allocate or map shared memory: {0}")]
    Memory(#[from] std::io::Error),
    #[error("the other agent was silent for {PROGRESS_TIMEOUT:?}")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the holder has reached its --checkpoint-memory")]
    Full,
    #[error("the other agent sent an unexpected message")]
    UnexpectedMessage,
}
