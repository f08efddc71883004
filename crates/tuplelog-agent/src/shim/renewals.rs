//! Sends heartbeats for a worker while its agent is dead, stopped or hung.
//!
//! Without them, a dead agent would look like a dead machine. A worker sends none, and renews its lease
//! only while it has an open handle.

use std::future::poll_fn;
use std::io::{self, PipeReader};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::task::Poll;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use rustix::process::RawPid;
use tokio::time::timeout_at;
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::heartbeat::HEARTBEAT_INTERVAL;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::peer::WorkerMessage;
use tuplelog_router::{Endpoint, Router};
use tuplelog_transport::{ClusterFile, Dialer, Driver, LocalSocket};

use super::list_descendants;
use crate::directory::WorkerMetadata;
use crate::procfs::{ProcessStat, is_process_stopped};
use crate::watchdog::Watchdog;

/// The ticks between two scans for stopped descendants.
const SCAN_TICK_COUNT: u32 = 5;
/// The thread and its connections stay for this many ticks after the agent has returned, so that an agent
/// that is late again and again causes few handshakes.
const IDLE_TICK_COUNT: u32 = 50;

/// What a shim knows of its agent.
pub(super) struct AgentState {
    pub watchdog: Watchdog,
    pub pid: RawPid,
}

pub(super) struct AgentMonitor {
    /// `None` while `substitute` has it.
    agent: Option<AgentState>,
    /// The thread that sends the heartbeats, and a pipe that it closes at its end.
    substitute: Option<(JoinHandle<AgentState>, PipeReader)>,
}

impl AgentMonitor {
    pub fn new(agent: AgentState) -> Self {
        Self { agent: Some(agent), substitute: None }
    }

    /// Spares the wait for the watchdog.
    pub fn handle_agent_exit(&self) {
        self.agent.iter().for_each(|agent| agent.watchdog.expire());
    }

    /// Starts the thread, or joins it. It blocks for a tick if no thread can start.
    pub fn handle_event(&mut self, metadata: &WorkerMetadata, worker_pid: RawPid) {
        if let Some((thread, _)) = self.substitute.take() {
            self.agent = Some(thread.join().expect("the substitute does not panic"));
            return;
        }
        let agent = self.agent.as_ref().expect("no thread has the state");
        match start_substitute(agent, metadata.clone(), worker_pid) {
            Ok(substitute) => (self.agent, self.substitute) = (None, Some(substitute)),
            Err(_) => thread::sleep(HEARTBEAT_INTERVAL),
        }
    }
}

impl AsFd for AgentMonitor {
    /// It is readable while [`Self::handle_event`] has work.
    fn as_fd(&self) -> BorrowedFd<'_> {
        match (&self.agent, &self.substitute) {
            (Some(agent), _) => agent.watchdog.as_fd(),
            (None, Some((_, pipe))) => pipe.as_fd(),
            (None, None) => unreachable!("the monitor or its thread has the state"),
        }
    }
}

/// It needs a thread, because the cluster file may be on a file system that hangs.
fn start_substitute(
    agent: &AgentState,
    metadata: WorkerMetadata,
    worker_pid: RawPid,
) -> io::Result<(JoinHandle<AgentState>, PipeReader)> {
    let agent = AgentState { watchdog: Watchdog(agent.watchdog.0.try_clone()?), pid: agent.pid };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (reader, writer) = io::pipe()?;
    let thread = thread::Builder::new().spawn(move || {
        let agent = runtime.block_on(substitute_agent(agent, &metadata, worker_pid));
        runtime.shutdown_background();
        drop(writer);
        agent
    })?;
    Ok((thread, reader))
}

/// Returns the agent that has since been running for [`IDLE_TICK_COUNT`] ticks.
async fn substitute_agent(
    mut agent: AgentState,
    metadata: &WorkerMetadata,
    worker_pid: RawPid,
) -> AgentState {
    let sender = LeaseHolder::Shim(metadata.process, metadata.epoch);
    let (mut driver, mut request, mut tick_at) = (None, None, Instant::now());
    let (mut idle_tick_count, mut scan_at, mut has_stopped_descendant) = (0, tick_at, false);
    while idle_tick_count < IDLE_TICK_COUNT {
        exchange_messages(&mut driver, tick_at).await;
        let tick_time = Instant::now();
        tick_at = tick_time + HEARTBEAT_INTERVAL;
        if !agent.watchdog.is_expired() {
            idle_tick_count += 1;
            continue;
        }
        idle_tick_count = 0;
        driver = driver.or_else(|| create_driver(metadata));
        // A stopped worker is silent.
        if let Some(driver) =
            driver.as_mut().filter(|_| !has_stopped_descendant && !is_process_stopped(worker_pid))
        {
            driver.endpoint_mut().send_heartbeat(tick_time, tick_time, sender, None);
        }
        if tick_time >= scan_at {
            scan_at = tick_time + HEARTBEAT_INTERVAL * SCAN_TICK_COUNT;
            // A scan reads every process, which would add to the load of a machine that starves its agent.
            has_stopped_descendant = !matches!(ProcessStat::read(agent.pid), Ok(Some(process)) if process.is_runnable)
                && list_descendants().any(|process| is_process_stopped(process.pid() as RawPid));
        }
        let pending = request.get_or_insert_with(|| tokio::spawn(request_watchdog(metadata)));
        if pending.is_finished() {
            agent = pending.await.ok().flatten().unwrap_or(agent);
            request = None;
        }
    }
    agent
}

/// Asks the agent that now has the data directory, which may be a successor.
fn request_watchdog(metadata: &WorkerMetadata) -> impl Future<Output = Option<AgentState>> + use<> {
    let path = metadata.get_variable(environment::AGENT_SOCKET).unwrap_or_default().to_owned();
    async move {
        let socket = LocalSocket::connect(Path::new(&path)).ok()?;
        socket.send(&WorkerMessage::GetWatchdog, None).await.ok()?;
        let ((), descriptor) = socket.receive().await.ok()?;
        Some(AgentState {
            watchdog: Watchdog(descriptor?),
            pid: socket.read_peer_process_id().ok()?,
        })
    }
}

async fn exchange_messages(driver: &mut Option<Driver<Router>>, end: Instant) {
    let exchange = poll_fn(|context| {
        let _ = driver.as_mut().map(|driver| driver.poll(context));
        Poll::<()>::Pending
    });
    let _ = timeout_at(end.into(), exchange).await;
}

fn create_driver(metadata: &WorkerMetadata) -> Option<Driver<Router>> {
    let cluster = ClusterFile::load(metadata.get_variable(environment::CLUSTER)?).ok()?;
    let source_ip = metadata.get_variable(environment::SOURCE_IP).and_then(|ip| ip.parse().ok());
    let dialer = Dialer::new(cluster, source_ip);
    dialer
        .import_addresses(metadata.get_variable(environment::SERVER_ADDRESSES).unwrap_or_default());
    let mut router = Router::new(fastrand::u64(..));
    router.handle_servers(Instant::now(), dialer.list_known_stores());
    Some(Driver::new(dialer, router))
}
