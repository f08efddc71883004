//! Decides which server creates the control shard. A second one would split the cluster.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{Response, ServerRequest};
use tuplelog_transport::{ClusterFile, Dialer};

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether `store` holds the claim to the bootstrap token. Renaming is atomic, so exactly one
/// store gets it, and keeps it across its own crashes.
///
/// A backup of the cluster directory can bring the token back. So it counts only for a new store that
/// has met another new one, and none that has joined the cluster.
pub(super) async fn claim_bootstrap_token(
    dialer: &Dialer,
    store: StoreId,
    address: SocketAddr,
) -> io::Result<bool> {
    let cluster = dialer.cluster();
    let (token_path, claim_path) =
        (cluster.get_bootstrap_token_path(), get_claim_path(cluster, store));
    if token_path.try_exists()?
        && is_first_seed(cluster, address).await?
        && is_cluster_new(dialer, store).await
    {
        fs::rename(&token_path, &claim_path).or_else(|cause| match cause.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(cause),
        })?;
    }
    let has_claim = claim_path.try_exists()?;
    if let Some(directory) = claim_path.parent().filter(|_| has_claim) {
        File::open(directory)?.sync_all()?;
    }
    Ok(has_claim)
}

/// Returns the name that the token has while `store` claims it.
pub(super) fn get_claim_path(cluster: &ClusterFile, store: StoreId) -> PathBuf {
    cluster.get_bootstrap_token_path().with_extension(store.to_string())
}

/// A cluster with seeds may have a copy of its directory, and so of the token, on each machine. Then
/// only the first seed may claim it. Without seeds, any server may.
async fn is_first_seed(cluster: &ClusterFile, address: SocketAddr) -> io::Result<bool> {
    let Some(first_seed) = cluster.seeds().first() else { return Ok(true) };
    let is_first_seed = tokio::net::lookup_host(first_seed).await?.any(|seed| seed == address);
    if !is_first_seed {
        tracing::info!(first_seed, "the server at the first seed bootstraps the cluster");
    }
    Ok(is_first_seed)
}

/// Waits until `own_store` and, unless the cluster starts with one server, another have answered.
async fn is_cluster_new(dialer: &Dialer, own_store: StoreId) -> bool {
    let server_count =
        dialer.cluster().settings().map_or(1, |settings| settings.initial_server_count);
    tracing::info!("asking the other servers whether the cluster exists");
    loop {
        let responses = dialer.request_each_server(ServerRequest::HasJoined, QUERY_TIMEOUT).await;
        let responses = responses.unwrap_or_default();
        let has_own_response = responses.iter().any(|(store, _)| *store == own_store);
        if has_own_response && responses.len() >= server_count.min(2) as usize {
            return responses.iter().all(|(_, response)| *response == Response::HasJoined(false));
        }
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}
