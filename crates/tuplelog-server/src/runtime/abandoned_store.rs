//! Keeps a store out of a cluster that was restored from a backup older than that store.
//!
//! Its replicas belong to the history that the restore has abandoned. Those of several such stores could
//! form a majority, and serve it. If the control shard is down at this check, it refuses the first
//! heartbeat of the store instead.
//!
//! A restored store that meets such a store in its first run stops, until an operator has chosen a history.

use std::collections::BTreeMap;

use tokio::time::{sleep, timeout};
use tuplelog_protocol::cluster::find_abandoned_replica;
use tuplelog_protocol::ids::{PlacementVersion, ShardId, StoreId};
use tuplelog_protocol::message::{Response, ServerRequest};
use tuplelog_protocol::timing::{NETWORK, POLLING, SERVERS};
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, read_short_record};

use super::copies::{run_future, wait_for_status};
use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::options::ServerConfig;
use super::record_file::write_record_file;

const FORK_FILE_NAME: &str = "forked";
const REMEDY: &str = "stop all servers, and put the matching directories back, or run `tuplelog restore` \
                      on those of the history to keep";

/// Fails if the control shard serves, and has never made a placement in `creation_versions`, which has
/// the version that created each replica of `store`. It must precede every message of those replicas.
pub(super) fn refuse_abandoned_store(
    cluster: &ClusterFile,
    config: &ServerConfig,
    store: StoreId,
    creation_versions: &BTreeMap<ShardId, PlacementVersion>,
) -> Result<(), ServerError> {
    if creation_versions.is_empty() {
        return Ok(());
    }
    let status = run_future(async {
        let dialer = config.create_dialer(cluster);
        let client = ClusterClient::new(dialer.clone());
        tokio::select! {
            status = wait_for_status(&client) => Some(status),
            // The running control replicas may only lag, and need this store for a majority.
            _ = timeout(SERVERS.control_outage_timeout, wait_while_unknown(&dialer, store)) => None,
        }
    })?;
    let placements = status.iter().flat_map(|status| &status.shards).map(|own| &own.placement);
    find_abandoned_replica(placements, store, creation_versions)
        .map_or(Ok(()), |shard| Err(describe_abandoned_replica(config, shard)))
}

pub(super) fn describe_abandoned_replica(config: &ServerConfig, shard: ShardId) -> ServerError {
    let problem = format!(
        "has a replica of shard {shard} that the running cluster has never placed there, so the \
         other servers were restored from an older backup; start this server with an empty \
         directory or, to undo that restore, stop all servers and put their previous directories back"
    );
    ServerError::DataDirectory { path: config.data_directory.clone(), problem }
}

pub(super) fn describe_history_conflict(config: &ServerConfig) -> ServerError {
    let problem = format!(
        "has another history than the running control shard, because only some servers were restored \
         from an older backup; {REMEDY}"
    );
    ServerError::DataDirectory { path: config.data_directory.clone(), problem }
}

/// Makes [`refuse_forked_store`] fail with `cause`. After a restart, the store would ignore that peer.
pub(super) fn record_fork(directory: &DataDirectory, cause: &str) -> Result<(), ServerError> {
    let path = directory.get_store_path().join(FORK_FILE_NAME);
    write_record_file(&path, cause)
        .map_err(ServerError::from_io(format!("record in {path:?} that {cause}")))
}

/// Fails from [`record_fork`] until an operator deletes its file.
pub(super) fn refuse_forked_store(
    config: &ServerConfig,
    directory: &DataDirectory,
) -> Result<(), ServerError> {
    let path = directory.get_store_path().join(FORK_FILE_NAME);
    if path.symlink_metadata().is_err() {
        return Ok(());
    }
    let problem = format!(
        "has one of two histories: {}, as {path:?} records; {REMEDY}",
        String::from_utf8_lossy(&read_short_record(&path).unwrap_or_default())
    );
    Err(ServerError::DataDirectory { path: config.data_directory.clone(), problem })
}

/// Returns once a running control replica lists `store`, or none answers.
async fn wait_while_unknown(dialer: &Dialer, store: StoreId) {
    loop {
        let request =
            dialer.request_each_server(ServerRequest::GetVerification, NETWORK.ping_timeout);
        let Ok(Ok(responses)) = timeout(2 * NETWORK.ping_timeout, request).await else { return };
        let servers =
            Vec::from_iter(responses.into_iter().flat_map(|(_, response)| match response {
                Response::Verification(report) => report.known_servers,
                _ => Vec::new(),
            }));
        if servers.is_empty() || servers.iter().any(|server| server.store == store) {
            return;
        }
        sleep(POLLING.retry_interval).await;
    }
}
