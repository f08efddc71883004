//! Connects an [`Agent`] to sockets, signals and shims. It makes no decisions.

mod gangs;
mod launch;
mod machine;
mod options;
mod reload;
mod spares;
mod store;

use std::collections::HashMap;
use std::future::poll_fn;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tracing::{info, warn};
use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::job::{AssignmentId, ExitCause};
use tuplelog_protocol::message::Role;
use tuplelog_protocol::timing::{COMMANDS, POLLING, SERVERS};
use tuplelog_transport::{ClusterFile, DescriptorTimer, Dialer, Driver, RequestError};

use self::gangs::{advance_gang, start_gang_machine};
use self::launch::Launcher;
use self::machine::{SaturationMeter, watch_directory};
pub use self::options::AgentOptions;
use self::spares::{SpareTasks, start_worker};
use self::store::StoreRuntime;
use crate::core::{Action, Agent, AgentConfig, WorkerExit};
use crate::devices::Devices;
use crate::directory::{DataDirectory, WorkerMetadata, list_workers};
use crate::error::AgentError;
use crate::process::ProcessRecord;
use crate::shim::{ShimHandle, ShimSignal};
use crate::watchdog::Watchdog;

/// A test cluster has hundreds of agents on one machine, and each thread counts against `pid_max`.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;
const REDISCOVERY_COUNT: u32 = 7;

/// Runs an agent until SIGTERM or SIGINT, which also stop its workers. If the agent is killed
/// instead, its workers continue, and the next agent with the same data directory adopts them. On SIGHUP the
/// program that is now installed takes over this process, with the workers and the peer checkpoints.
pub fn run_agent(cluster_file: &Path, options: &AgentOptions) -> Result<(), AgentError> {
    let (watchdog, inherited_copies) = match options.inherited_state {
        Some(state) => reload::take_inheritance(state).map_err(AgentError::Reload)?,
        None => (Watchdog::start().map_err(AgentError::Runtime)?, Vec::new()),
    };
    // A late agent delays replacements, and makes each of its shims connect to the servers.
    crate::priority::raise_priority(rustix::process::getpid());
    let devices = Devices::select(options)?;
    let agent_file =
        std::path::absolute(cluster_file).map_err(AgentError::for_path(cluster_file))?;
    let cluster_file = ClusterFile::load_for_role(cluster_file, Role::Agent)?;
    let directory = Arc::new(DataDirectory::lock(&options.data_dir)?);
    directory.bind_to_cluster(cluster_file.cluster_id())?;
    let descriptor = options.build_descriptor(&directory, &devices)?;
    let mut records = list_workers(&options.data_dir)?;
    let unlinked_shims = ShimHandle::adopt_unlinked_shims(descriptor.id);
    records.retain(|shim| {
        unlinked_shims.iter().all(|(other, _)| other.process != shim.metadata.process)
    });
    let adopted_workers = records.iter().map(|record| &record.metadata);
    directory.remove_orphaned_spare_files(
        adopted_workers.chain(unlinked_shims.iter().map(|(metadata, _)| metadata)),
    );
    let client_file = cluster_file.get_client_file_path();
    let agent_cluster_id = cluster_file.cluster_id().to_owned();
    let address_path = directory.get_address_path();
    let dialer = Dialer::new(cluster_file, options.source_ip).with_saved_addresses(&address_path);
    dialer.versions().set_own_agent(descriptor.id);
    let store_options = options.build_store_options(&descriptor);
    let watchdog = Arc::new(watchdog);
    let mut store = StoreRuntime::start(
        dialer.clone(),
        descriptor.id,
        &directory,
        watchdog.clone(),
        store_options,
        inherited_copies,
    )?;
    let launcher = Launcher {
        agent: descriptor.id,
        directory,
        devices,
        agent_file,
        client_file,
        cluster_id: agent_cluster_id,
        dialer: dialer.clone(),
        source_ip: options.source_ip,
        has_peer_checkpoints: options.has_peer_checkpoints(),
    };
    let executor = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .build();
    executor.map_err(AgentError::Runtime)?.block_on(async {
        info!(?descriptor, "the agent has started");
        if options.inherited_state.is_some() {
            reload::reap_inherited_shims().map_err(AgentError::Runtime)?;
        }
        tokio::spawn(warn_until_discovery(dialer.clone()));
        tokio::spawn(repeat_first_discovery(dialer.clone()));
        tokio::spawn(dialer.clone().keep_address_file(address_path));
        let workers = (records.iter().map(|record| &record.metadata))
            .chain(unlinked_shims.iter().map(|(metadata, _)| metadata))
            .map(|worker| (worker.get_assignment_id(), worker.placement_token));
        let (config, seed) = (AgentConfig::default(), fastrand::u64(..));
        let agent = Agent::new(Instant::now(), config, descriptor, workers, seed);
        let mut driver = Driver::new(dialer, agent);
        driver.descriptor_timer = Some(DescriptorTimer::new().map_err(AgentError::Runtime)?);
        let mut runtime = Runtime {
            driver,
            launcher,
            store: &mut store,
            watchdog,
            signal_senders: HashMap::new(),
            workers: JoinSet::new(),
            spares: SpareTasks::default(),
            gang_endpoints: mpsc::unbounded_channel(),
            starts: watch::Sender::new(()),
        };
        for ProcessRecord { metadata, .. } in records {
            let directory = runtime.launcher.directory.clone();
            runtime.watch_worker(&metadata.clone(), async move {
                Ok((ShimHandle::adopt_shim(&directory, &metadata).await, metadata))
            });
        }
        for (metadata, shim) in unlinked_shims {
            runtime.watch_worker(&metadata.clone(), async move { Ok((shim, metadata)) });
        }
        runtime.run_event_loop().await
    })
}

/// An agent may start long before the servers, so a wrong cluster file is no error.
async fn warn_until_discovery(dialer: Dialer) {
    let mut delay = COMMANDS.warning_delay;
    loop {
        tokio::time::sleep(delay).await;
        if dialer.has_found_store() {
            return;
        }
        let cluster = dialer.cluster();
        warn!(
            rendezvous_directory = ?cluster.get_rendezvous_directory(),
            "no server was found; start the servers, or check `rendezvous_directory` and `seeds` in {:?}",
            cluster.path()
        );
        delay *= 2;
    }
}

/// The first seed may answer before the other servers have announced themselves. The probes find those
/// only after the cluster has formed, which is too late for its first workers.
async fn repeat_first_discovery(dialer: Dialer) {
    if dialer.cluster().seeds().is_empty() {
        return;
    }
    while !dialer.has_found_store() {
        tokio::time::sleep(POLLING.reconnect_delay).await;
    }
    for exponent in 0..REDISCOVERY_COUNT {
        tokio::time::sleep(POLLING.reconnect_delay * (1 << exponent)).await;
        let _ = dialer.discover_stores().await;
    }
}

type EndpointEvent = (AssignmentId, GangEndpoint);

struct Runtime<'a> {
    driver: Driver<Agent>,
    launcher: Launcher,
    /// Its threads must be stopped outside of async code.
    store: &'a mut StoreRuntime,
    watchdog: Arc<Watchdog>,
    /// One entry per task in `workers`, with whether its worker was started as a standby.
    signal_senders: HashMap<ProcessId, (mpsc::UnboundedSender<ShimSignal>, bool)>,
    workers: JoinSet<(AssignmentId, WorkerExit)>,
    spares: SpareTasks,
    /// From the tasks of the machines of gangs, once their shims run.
    gang_endpoints: (mpsc::UnboundedSender<EndpointEvent>, mpsc::UnboundedReceiver<EndpointEvent>),
    /// The task of each worker that is being started has a receiver.
    starts: watch::Sender<()>,
}

impl Runtime<'_> {
    async fn run_event_loop(mut self) -> Result<(), AgentError> {
        let mut terminate = signal(SignalKind::terminate()).map_err(AgentError::Runtime)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(AgentError::Runtime)?;
        let mut hangup = signal(SignalKind::hangup()).map_err(AgentError::Runtime)?;
        let mut is_stopping = false;
        let mut isolated_workers =
            watch_directory(&self.launcher.directory).map_err(AgentError::Runtime)?;
        let mut meter = SaturationMeter::new();
        loop {
            tokio::select! {
                biased;
                _ = async { tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} } } => {
                    is_stopping = true;
                    self.begin_shutdown();
                }
                _ = hangup.recv(), if !is_stopping => return Err(self.reload_program().await),
                Some(result) = self.workers.join_next() => {
                    let (worker, exit) = result.expect("the task of a worker does not panic");
                    self.signal_senders.remove(&worker.process);
                    self.driver.endpoint_mut().handle_worker_exit(Instant::now(), worker, exit);
                }
                Some((spare, exit)) = self.spares.wait_for_exit() => {
                    self.driver.endpoint_mut().handle_spare_exit(Instant::now(), spare, exit);
                }
                Some((worker, endpoint)) = self.gang_endpoints.1.recv() => {
                    self.driver.endpoint_mut().handle_gang_endpoint(Instant::now(), worker, endpoint);
                }
                Some(worker) = isolated_workers.recv() => {
                    self.driver.endpoint_mut().handle_isolated_worker(Instant::now(), worker);
                }
                Some((purpose, request)) = self.store.requests.recv() => {
                    self.driver.endpoint_mut().set_store_request(Instant::now(), purpose, request);
                }
                action = poll_fn(|context| poll_action(&mut self.driver, &self.watchdog, &mut meter, &self.store.report_requests, context)) => {
                    let action = action.map_err(AgentError::Registration)?;
                    if let Some(result) = self.execute_action(action) {
                        while self.spares.wait_for_exit().await.is_some() {}
                        return result;
                    }
                }
            }
        }
    }

    /// Returns only if that fails. A spare ends with its parent process, so none may be left.
    async fn reload_program(&mut self) -> AgentError {
        info!("reloading the program of the agent");
        let end_starts = async {
            self.starts.closed().await;
            self.spares.kill_all_spares().await;
        };
        let result = match tokio::time::timeout(SERVERS.disk_stall_timeout, end_starts).await {
            Ok(()) => reload::exec_successor(&self.watchdog, &self.store.list_held_copies()),
            Err(timeout) => Err(timeout.into()),
        };
        let Err(cause) = result;
        AgentError::Reload(cause)
    }

    fn begin_shutdown(&mut self) {
        info!("stopping the workers");
        self.driver.endpoint_mut().begin_shutdown(Instant::now());
    }

    /// Returns the result of the agent if `action` ends it.
    fn execute_action(&mut self, action: Action) -> Option<Result<(), AgentError>> {
        match action {
            Action::Prefetch(query) => _ = self.store.prefetches.send(query),
            Action::Spawn(assignment, context, spare) => {
                let worker = assignment.get_id();
                let spare = spare.map(|spare| self.spares.take_spare(spare));
                let (directory, watchdog) =
                    (self.launcher.directory.clone(), self.watchdog.clone());
                match self.launcher.describe_worker(assignment, (*context).clone()) {
                    Ok(metadata) if metadata.gang.is_some() => {
                        let dialer = self.launcher.dialer.clone();
                        let start =
                            start_gang_machine(directory, watchdog, dialer, metadata.clone());
                        self.watch_worker(&metadata, start);
                    }
                    Ok(metadata) => {
                        let start = start_worker(directory, watchdog, metadata.clone(), spare);
                        self.watch_worker(&metadata, start);
                    }
                    Err(message) => {
                        let exit = ExitCause::MachineFault(message).into();
                        self.workers.spawn(std::future::ready((worker, exit)));
                    }
                }
            }
            Action::AdvanceGang(worker, phase) => {
                if let Some((sender, _)) = self.signal_senders.get(&worker.process) {
                    advance_gang(self.launcher.directory.clone(), worker, phase, sender.clone());
                }
            }
            Action::Signal(worker, signal) => {
                if let Some((sender, _)) = self.signal_senders.get(&worker.process) {
                    let _ = sender.send(ShimSignal::Stop(signal));
                }
            }
            Action::Activate(worker) => {
                if let Some((sender, true)) = self.signal_senders.get(&worker.process) {
                    let _ = sender.send(ShimSignal::Activate);
                }
            }
            Action::StartSpare(spare, group, context) => {
                let metadata = self.launcher.describe_spare(group, (*context).clone());
                self.spares.start_spare(
                    spare,
                    self.launcher.directory.clone(),
                    self.watchdog.clone(),
                    metadata,
                );
            }
            Action::KillSpare(spare) => self.spares.kill_spare(spare),
            Action::RemoveRecord(process) => self.launcher.directory.remove_record(process),
            Action::StoreResult(purpose, result) => {
                drop(self.store.results.send((purpose, *result)))
            }
            Action::ExitFenced => {
                let directory = &self.launcher.directory;
                let error = AgentError::Fenced(directory.path().into());
                return Some(directory.discard_agent_id().and(Err(error)));
            }
            Action::Exit(result) => {
                return Some(result.map_err(|refusal| AgentError::Registration(refusal.into())));
            }
        }
        None
    }

    /// Spawns the task that awaits `start`, and then the exit of the shim.
    fn watch_worker(
        &mut self,
        metadata: &WorkerMetadata,
        start: impl Future<Output = Result<(ShimHandle, WorkerMetadata), String>> + Send + 'static,
    ) {
        let worker = metadata.get_assignment_id();
        let (space, name, epoch) = (metadata.space.clone(), metadata.name.clone(), metadata.epoch);
        let directory = self.launcher.directory.clone();
        let (sender, signals) = mpsc::unbounded_channel();
        self.signal_senders.insert(worker.process, (sender, metadata.standby_mode.is_some()));
        let endpoints = self.gang_endpoints.0.clone();
        let start_guard = self.starts.subscribe();
        self.workers.spawn(async move {
            let result = start.await;
            drop(start_guard);
            let exit = match result {
                Ok((shim, metadata)) => {
                    info!(space, name, epoch = epoch.0, "supervising a worker");
                    if let Some(endpoint) =
                        metadata.gang.as_ref().and_then(|gang| gang.endpoint.clone())
                    {
                        let _ = endpoints.send((worker, endpoint));
                    }
                    shim.wait_for_shim(signals).await;
                    let task = spawn_blocking(move || {
                        directory.remove_spare_files(&metadata);
                        shim.collect_exit()
                    });
                    task.await.expect("`collect_exit` does not panic")
                }
                Err(message) => ExitCause::MachineFault(message).into(),
            };
            info!(space, name, epoch = epoch.0, cause = ?exit.cause, "a worker exited");
            (worker, exit)
        });
    }
}

/// Exchanges the messages of the agent, until it has an action.
fn poll_action(
    driver: &mut Driver<Agent>,
    watchdog: &Watchdog,
    meter: &mut SaturationMeter,
    report_requests: &Notify,
    context: &mut Context<'_>,
) -> Poll<Result<Action, RequestError>> {
    if let Err(error) = driver.poll(context) {
        if !driver.endpoint().is_registered() {
            return Poll::Ready(Err(RequestError::Connect(error.into())));
        }
        warn!(%error, "a server refused the connection");
    }
    let agent = driver.endpoint_mut();
    if let Some(tick) = agent.poll_tick() {
        match tick.needs_shim_heartbeats {
            true => watchdog.make_late(tick.lease),
            false => watchdog.restart(tick.lease),
        }
        if let Some(is_saturated) = meter.take_due_sample(tick.time) {
            agent.set_saturation(tick.time, is_saturated);
        }
    }
    if agent.poll_report_request() {
        report_requests.notify_one();
    }
    agent.poll_action().map_or(Poll::Pending, |action| Poll::Ready(Ok(action)))
}
