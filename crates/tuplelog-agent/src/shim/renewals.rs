//! Renews the lease of a worker while its machine has no agent.
//!
//! A worker renews its own lease only after it has opened its process, which can be late or never.
//! Until then, a dead agent would look like a dead machine.

use std::io;
use std::path::Path;
use std::thread;
use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval, timeout};
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::job::environment;
use tuplelog_protocol::message::ServerRequest;
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, LocalSocket};

use crate::directory::WorkerMetadata;

/// A third of the shortest lease.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a thread that runs until the shim exits. The cluster file may be on a file system that hangs.
pub(super) fn start_renewals(metadata: &WorkerMetadata) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let metadata = metadata.clone();
    thread::Builder::new().spawn(move || runtime.block_on(renew_without_agent(&metadata))).map(drop)
}

async fn renew_without_agent(metadata: &WorkerMetadata) {
    let socket_path = get_variable(metadata, environment::AGENT_SOCKET).unwrap_or_default();
    let holder = LeaseHolder::Shim(metadata.process, metadata.epoch);
    let (mut ticks, mut client) = (interval(RENEWAL_INTERVAL), None);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        if let Ok(socket) = LocalSocket::connect(Path::new(socket_path)) {
            // An agent has adopted the worker. It sends nothing, and closes the socket when it dies.
            client = None;
            let _ = socket.receive::<()>().await;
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
fn get_variable<'a>(metadata: &'a WorkerMetadata, name: &str) -> Option<&'a str> {
    let mut variables = metadata.launch.environment.iter();
    variables.rfind(|(own_name, _)| own_name == name).map(|(_, value)| value.as_str())
}
