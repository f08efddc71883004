//! Renews the lease of a worker while its machine has no agent, or a stopped one.
//!
//! A worker renews its own lease only while it has an open handle. Before its first `open` and after a
//! `close`, a dead agent would look like a dead machine.

use std::io;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::process::RawPid;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::message::ServerRequest;
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, LocalSocket};

use super::list_descendants;
use crate::directory::WorkerMetadata;
use crate::procfs::is_process_stopped;

/// A third of the shortest lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How often an idle shim checks whether its agent is stopped, which nothing signals.
pub(super) const AGENT_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// Starts a thread that runs until the shim exits. The cluster file may be on a file system that hangs.
pub(super) fn start_renewals(metadata: &WorkerMetadata, worker_pid: RawPid) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let metadata = metadata.clone();
    thread::Builder::new()
        .spawn(move || runtime.block_on(renew_without_agent(&metadata, worker_pid)))
        .map(drop)
}

async fn renew_without_agent(metadata: &WorkerMetadata, worker_pid: RawPid) {
    let socket_path = get_variable(metadata, environment::AGENT_SOCKET).unwrap_or_default();
    let holder = LeaseHolder::Shim(metadata.process, metadata.epoch);
    let (mut ticks, mut client, mut agent) = (interval(RENEWAL_INTERVAL), None, None);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        agent = agent.or_else(|| LocalSocket::connect(Path::new(socket_path)).ok());
        if let Some(socket) = &agent
            && !socket.read_peer_process_id().is_ok_and(is_process_stopped)
        {
            // An agent has adopted the worker. It sends nothing, and closes the socket when it dies.
            client = None;
            if timeout(AGENT_CHECK_INTERVAL, socket.receive::<()>()).await.is_ok() {
                agent = None;
            }
            continue;
        }
        // A stopped worker is silent. The first check usually spares the scan of all processes.
        if is_process_stopped(worker_pid)
            || list_descendants().any(|process| is_process_stopped(process.pid() as RawPid))
        {
            continue;
        }
        client = client.or_else(|| create_client(metadata));
        if let Some(client) = &client {
            let renewal = client.request_any_server(ServerRequest::RenewLease(holder, None, None));
            let _ = timeout(RENEWAL_INTERVAL, renewal).await;
        }
    }
}

fn create_client(metadata: &WorkerMetadata) -> Option<ClusterClient> {
    let cluster = ClusterFile::load(get_variable(metadata, environment::CLUSTER)?).ok()?;
    let source_ip = get_variable(metadata, environment::SOURCE_IP).and_then(|ip| ip.parse().ok());
    Some(ClusterClient::new(Dialer::new(cluster, source_ip)))
}

/// A later variable overrides an earlier one.
pub(super) fn get_variable<'a>(metadata: &'a WorkerMetadata, name: &str) -> Option<&'a str> {
    let mut variables = metadata.launch.environment.iter();
    variables.rfind(|(own_name, _)| own_name == name).map(|(_, value)| value.as_str())
}
