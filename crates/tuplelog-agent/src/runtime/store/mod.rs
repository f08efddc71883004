//! Connects a [`CheckpointStore`] to workers and to other agents. It makes no decisions.
//!
//! It has threads of its own, so that encrypting and copying never delay a lease renewal. One runs the
//! store and moves small copies, because a runtime with several wakes a second thread for most events. The
//! others move large copies, and run searches.

mod cache;
mod holder_client;
mod holder_server;
mod link;
mod sync_thread;
mod workers;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, oneshot};
use tracing::{debug, info, warn};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, CopyQuery, Holder};
use tuplelog_protocol::timing::NETWORK;
use tuplelog_transport::{DescriptorTimer, Dialer, Listener, SharedBytes, measure_cpu_time};

use self::cache::BufferCache;
use self::holder_client::HolderClient;
use self::link::Link;
use self::sync_thread::{SyncRequest, start_sync_thread};
use self::workers::{WorkerListener, Workers};
use crate::checkpoint_store::{CheckpointStore, PushCost, StoreAction, StoreConfig, StorePurpose};
use crate::core::ControlResult;
use crate::directory::DataDirectory;
use crate::error::AgentError;
use crate::watchdog::Watchdog;

/// The data of one `Write` or `Read`.
const PIECE_BYTES: usize = 256 << 10;
/// The unanswered pieces of one transfer.
const WINDOW_PIECE_COUNT: usize = 8;

/// The fields of a [`StoreAction::Control`].
type StoreRequest = (StorePurpose, Option<ControlRequest>);

/// The arguments of [`StoreRuntime::start`].
pub struct StoreOptions {
    pub config: StoreConfig,
    pub max_bytes_per_second: Option<u64>,
    pub port: u16,
}

/// The threads of the store. Dropping it stops them, and frees the copies.
pub struct StoreRuntime {
    /// The control requests that the agent must send, and their results.
    pub requests: UnboundedReceiver<StoreRequest>,
    pub results: UnboundedSender<(StorePurpose, ControlResult)>,
    /// The checkpoints to download for standbys.
    pub prefetches: UnboundedSender<CopyQuery>,
    /// Makes the store report.
    pub report_requests: Arc<Notify>,
    /// Present once a server has been found.
    store: Arc<OnceLock<SharedStore>>,
    _store_thread: ExecutorThread,
    _bulk_executor: Runtime,
}

/// Runs the tasks of a runtime without threads, until it is dropped.
struct ExecutorThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl ExecutorThread {
    fn start(thread_name: &str, executor: Runtime) -> io::Result<Self> {
        let (stop_sender, stop) = oneshot::channel();
        let thread = thread::Builder::new().name(thread_name.into());
        let thread = thread.spawn(move || _ = executor.block_on(stop))?;
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for ExecutorThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

impl StoreRuntime {
    /// Listens for workers in `directory` at once, and serves them once a server has been found.
    pub fn start(
        dialer: Dialer,
        agent: AgentId,
        directory: &Arc<DataDirectory>,
        watchdog: Arc<Watchdog>,
        options: StoreOptions,
        inherited_copies: Vec<CheckpointCopy<SharedBytes>>,
    ) -> Result<Self, AgentError> {
        let executor = Builder::new_current_thread().enable_all().build();
        let executor = executor.map_err(AgentError::Runtime)?;
        let bulk_executor = Builder::new_multi_thread()
            .worker_threads(options.config.max_push_count)
            .thread_name("bulk-copies")
            .enable_all()
            .build()
            .map_err(AgentError::Runtime)?;
        let timer = executor.block_on(async { DescriptorTimer::new() });
        let timer = timer.map_err(AgentError::Runtime)?;
        let bulk = bulk_executor.handle().clone();
        let syncs = start_sync_thread().map_err(AgentError::Runtime)?;
        let worker_listener =
            executor.block_on(async { WorkerListener::bind(directory.clone(), syncs.clone()) });
        let worker_listener = worker_listener.map_err(AgentError::for_path(directory.path()))?;
        let (request_sender, requests) = unbounded_channel();
        let (results, result_receiver) = unbounded_channel();
        let report_requests = Arc::new(Notify::new());
        let own_requests = report_requests.clone();
        let (prefetches, prefetch_receiver) = unbounded_channel();
        let store = Arc::new(OnceLock::new());
        let own_store = store.clone();
        executor.spawn(async move {
            let tasks = StoreTasks::start(
                dialer,
                agent,
                worker_listener,
                watchdog,
                bulk,
                options,
                inherited_copies,
            )
            .await;
            own_store.get_or_init(|| tasks.store.clone());
            tasks
                .execute_actions(
                    request_sender,
                    result_receiver,
                    syncs,
                    prefetch_receiver,
                    &own_requests,
                    timer,
                )
                .await;
        });
        Ok(Self {
            requests,
            results,
            prefetches,
            report_requests,
            store,
            _store_thread: ExecutorThread::start("checkpoints", executor)
                .map_err(AgentError::Runtime)?,
            _bulk_executor: bulk_executor,
        })
    }

    /// See [`CheckpointStore::list_held_copies`].
    pub fn list_held_copies(&self) -> Vec<CheckpointCopy<SharedBytes>> {
        self.store
            .get()
            .map_or_else(Vec::new, |store| store.update(|store, _| store.list_held_copies()))
    }
}

fn is_small(header: &CopyHeader) -> bool {
    header.length <= PIECE_BYTES as u64
}

/// The store, as its tasks share it.
#[derive(Clone)]
struct SharedStore(Arc<(Mutex<CheckpointStore<SharedBytes>>, Notify)>);

impl SharedStore {
    /// Calls `update`, and has the actions executed that it has queued.
    fn update<T>(&self, update: impl FnOnce(&mut CheckpointStore<SharedBytes>, Instant) -> T) -> T {
        let (store, changes) = &*self.0;
        let mut store = store.lock();
        let timeout = store.poll_timeout();
        let output = update(&mut store, Instant::now());
        // A wakeup costs more than most updates.
        if store.has_actions() || store.poll_timeout() != timeout {
            changes.notify_one();
        }
        output
    }

    fn report_problem(&self, problem: String) {
        warn!("{problem}");
        self.update(|store, now| store.record_problem(now, problem));
    }
}

#[derive(Clone)]
struct StoreTasks {
    store: SharedStore,
    cache: Arc<BufferCache>,
    /// Each has the connections of one runtime.
    small_client: Arc<HolderClient>,
    bulk_client: Arc<HolderClient>,
    bulk: Handle,
    workers: Workers,
}

impl StoreTasks {
    async fn start(
        dialer: Dialer,
        agent: AgentId,
        worker_listener: WorkerListener,
        watchdog: Arc<Watchdog>,
        bulk: Handle,
        StoreOptions { config, max_bytes_per_second, port }: StoreOptions,
        inherited_copies: Vec<CheckpointCopy<SharedBytes>>,
    ) -> Self {
        let address = SocketAddr::new(dialer.find_local_ip().await, port);
        let is_turned_off = config.max_quota_bytes == 0;
        let listener = (!is_turned_off).then(|| Listener::bind(&dialer, agent, address));
        let listener = listener.transpose();
        let address = listener.iter().flatten().next().map_or(address, Listener::local_address);
        let mut store = CheckpointStore::new(Instant::now(), config, Holder { agent, address });
        let listener = listener.unwrap_or_else(|cause| {
            let problem = format!(
                "cannot listen on {address}: {cause}; check --source-ip and --checkpoint-port"
            );
            warn!("{problem}");
            store.stop_holding(problem);
            None
        });
        if is_turned_off {
            store.stop_holding("--checkpoint-memory 0 has turned them off".into());
        }
        let link = Link::start(max_bytes_per_second);
        let tasks = Self {
            store: SharedStore(Arc::new((Mutex::new(store), Notify::new()))),
            cache: Arc::new(BufferCache::new()),
            small_client: Arc::new(HolderClient::new(dialer.clone(), link.clone())),
            bulk_client: Arc::new(HolderClient::new(dialer.clone(), link)),
            bulk,
            workers: Workers::default(),
        };
        let Self { store, cache, workers, bulk, .. } = tasks.clone();
        cache.check_memory(&store);
        for CheckpointCopy { header, data } in inherited_copies {
            store.update(|store, now| {
                if store.begin_reception(now, &header) {
                    store.end_reception(now, header, Some(data));
                }
            });
        }
        if let Some(listener) = listener {
            info!(%address, "listening for peer checkpoints");
            tokio::spawn(holder_server::accept_agents(
                listener,
                store.clone(),
                cache.clone(),
                bulk,
                dialer,
            ));
        }
        tokio::spawn(workers.accept_workers(worker_listener, store, watchdog));
        tasks
    }

    async fn execute_actions(
        self,
        requests: UnboundedSender<StoreRequest>,
        mut results: UnboundedReceiver<(StorePurpose, ControlResult)>,
        syncs: mpsc::Sender<SyncRequest>,
        mut prefetches: UnboundedReceiver<CopyQuery>,
        report_requests: &Notify,
        mut timer: DescriptorTimer,
    ) {
        let (store, changes) = &*self.store.0;
        let mut sample_at = Instant::now();
        loop {
            let timeout = {
                let mut store = store.lock();
                store.handle_timeout(Instant::now());
                while let Some(action) = store.poll_action() {
                    match action {
                        StoreAction::Reply { worker, message, data } => {
                            self.workers.send(worker, message, data);
                        }
                        StoreAction::Control { purpose, request } => {
                            let _ = requests.send((purpose, request));
                        }
                        StoreAction::SyncOutput => {
                            syncs
                                .send(SyncRequest::Sync(self.store.clone()))
                                .expect("the thread outlives its queue");
                        }
                        StoreAction::Push { ref copy, .. } if is_small(&copy.header) => {
                            tokio::spawn(
                                self.clone().contact_holder(self.small_client.clone(), action),
                            );
                        }
                        action => {
                            self.bulk.spawn(
                                self.clone().contact_holder(self.bulk_client.clone(), action),
                            );
                        }
                    }
                }
                store.poll_timeout().map_or(sample_at, |time| time.min(sample_at))
            };
            tokio::select! {
                Some((purpose, result)) = results.recv() => {
                    store.lock().handle_control_result(Instant::now(), purpose, result);
                }
                Some(query) = prefetches.recv() => store.lock().start_prefetch(Instant::now(), query),
                () = changes.notified() => {}
                () = report_requests.notified() => store.lock().request_report(Instant::now()),
                // Each timeout takes a sample, so the samples fall into step with the reports.
                () = timer.sleep_until(timeout) => {
                    store.lock().handle_timeout(Instant::now());
                    let interval = self.cache.check_memory(&self.store);
                    sample_at = Instant::now() + interval;
                }
            }
        }
    }

    async fn contact_holder(self, client: Arc<HolderClient>, action: StoreAction<SharedBytes>) {
        let Self { store, cache, .. } = self;
        match action {
            StoreAction::Reply { .. } | StoreAction::Control { .. } | StoreAction::SyncOutput => {
                unreachable!("this action involves no holder")
            }
            StoreAction::Push { holder, copy, deadline } => {
                let (address, label) = (holder.address, copy.header.label);
                let (result, own_time) =
                    measure_cpu_time(client.push_copy(holder, copy, deadline)).await;
                match &result {
                    Ok(holder_time) => {
                        debug!(%address, ?label, ?own_time, ?holder_time, "a holder stored a checkpoint")
                    }
                    Err(cause) => warn!(%address, %cause, "cannot send a checkpoint"),
                }
                let result = result.map(|holder_time| PushCost {
                    cpu_time: own_time + holder_time,
                    queue_delay: client.link.get_mean_delay(),
                });
                let result = result
                    .map_err(|cause| format!("cannot send a checkpoint to {address}: {cause}"));
                store.update(|store, now| store.handle_push_result(now, label, result));
            }
            StoreAction::Find { search, holder, query } => {
                let header = client.find_copy(holder, query).await.ok().flatten();
                store.update(|store, now| store.handle_find_result(now, search, holder, header));
            }
            StoreAction::Fetch { search, holder, query } => {
                let should_continue = |header: &_, received_bytes| {
                    store.update(|store, now| {
                        store.handle_fetch_progress(now, search, header, received_bytes)
                    })
                };
                let result = client.fetch_copy(holder, query, &cache, should_continue).await;
                let copy = result.unwrap_or_else(|cause| {
                    warn!(address = %holder.address, %cause, "cannot download a checkpoint");
                    None
                });
                store.update(|store, now| store.handle_fetch_result(now, search, copy));
            }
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
    #[error("cannot allocate shared memory: {0}")]
    Memory(#[from] std::io::Error),
    #[error("the other agent was silent for {:?}", NETWORK.reply_timeout)]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the holder has no free memory, or has reached its --checkpoint-memory")]
    Full,
    #[error("the copy does not match its digest")]
    Corrupt,
    #[error("it would miss the recovery deadline, so another checkpoint is used")]
    TooSlow,
    #[error("the other agent sent an unexpected message")]
    UnexpectedMessage,
}
