//! Renews the lease of a worker while its machine has no agent, or one that is stopped or hangs.
//!
//! A worker renews its own lease only while it has an open handle. Before its first `open` and after a
//! `close`, a dead agent would look like a dead machine. The same goes for the heartbeats that
//! keep a standby from starting.

use std::io;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::process::RawPid;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::message::ServerRequest;
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, LocalSocket};

use super::agent_monitor::AgentMonitor;
use super::list_descendants;
use crate::directory::WorkerMetadata;
use crate::procfs::is_process_stopped;

/// A third of the shortest lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How often an idle shim checks whether its agent is stopped or hangs, which nothing signals.
const AGENT_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The interval of those checks and of the heartbeats in a job with standbys, which start after 1 s.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

pub(super) fn get_check_interval(metadata: &WorkerMetadata) -> Duration {
    if metadata.uses_standbys { HEARTBEAT_INTERVAL } else { AGENT_CHECK_INTERVAL }
}

/// Starts a thread that runs until the shim exits. The cluster file may be on a file system that hangs.
pub(super) fn start_renewals(
    metadata: &WorkerMetadata,
    worker_pid: RawPid,
    monitor: AgentMonitor,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let metadata = metadata.clone();
    thread::Builder::new()
        .spawn(move || runtime.block_on(renew_without_agent(&metadata, worker_pid, monitor)))
        .map(drop)
}

async fn renew_without_agent(
    metadata: &WorkerMetadata,
    worker_pid: RawPid,
    mut monitor: AgentMonitor,
) {
    let socket_path = metadata.get_variable(environment::AGENT_SOCKET).unwrap_or_default();
    let holder = LeaseHolder::Shim(metadata.process, metadata.epoch);
    let check_interval = get_check_interval(metadata);
    let mut ticks = interval(check_interval.min(RENEWAL_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut client, mut agent) = (None, None);
    let (mut renew_at, mut has_stopped_descendant) = (Instant::now(), false);
    loop {
        let tick_time = ticks.tick().await;
        agent = agent.or_else(|| LocalSocket::connect(Path::new(socket_path)).ok());
        if let Some(socket) = &agent
            && !socket.read_peer_process_id().is_ok_and(|pid| monitor.detect_hang(pid))
        {
            // An agent has adopted the worker. It sends nothing, and closes the socket when it dies.
            client = None;
            if timeout(check_interval, socket.receive::<()>()).await.is_ok() {
                agent = None;
            }
            continue;
        }
        // A stopped worker is silent. This check usually spares the scan of all processes.
        if is_process_stopped(worker_pid) {
            continue;
        }
        let is_renewal_due = !metadata.uses_standbys || tick_time >= renew_at;
        if is_renewal_due {
            renew_at = tick_time + RENEWAL_INTERVAL;
            has_stopped_descendant =
                list_descendants().any(|process| is_process_stopped(process.pid() as RawPid));
        }
        if has_stopped_descendant {
            continue;
        }
        client = client.or_else(|| create_client(metadata));
        let Some(client) = &client else { continue };
        let renewal = is_renewal_due.then_some(ServerRequest::RenewLease(holder, None, None));
        let heartbeat = metadata.uses_standbys.then_some(ServerRequest::Heartbeat(holder));
        for request in heartbeat.into_iter().chain(renewal) {
            let client = client.clone();
            tokio::spawn(async move {
                let _ = timeout(RENEWAL_INTERVAL, client.request_any_server(request)).await;
            });
        }
    }
}

fn create_client(metadata: &WorkerMetadata) -> Option<ClusterClient> {
    let cluster = ClusterFile::load(metadata.get_variable(environment::CLUSTER)?).ok()?;
    let source_ip = metadata.get_variable(environment::SOURCE_IP).and_then(|ip| ip.parse().ok());
    let dialer = Dialer::new(cluster, source_ip);
    dialer
        .import_addresses(metadata.get_variable(environment::SERVER_ADDRESSES).unwrap_or_default());
    Some(ClusterClient::new(dialer))
}
