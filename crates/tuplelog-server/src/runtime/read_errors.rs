//! What a server does about a log whose last segment cannot be read.
//!
//! That segment has the manifest, so no replica of the log can run. The error may be an outage that
//! hits other servers too, and the retirement of a store is final. So the server retries, and gives up
//! its store only while it is the only one that its shards lack.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use tokio::time::timeout;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::inspect::{ClusterStatus, ShardSummary};
use tuplelog_protocol::timing::{NETWORK, SERVERS};
use tuplelog_transport::{ClusterClient, ClusterFile};

use super::copies::{run_future, wait_for_status};
use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::options::ServerConfig;

/// Their sum exceeds the time for which the status shows a stopped server as up. So of two servers
/// that fail together, at least one sees the other as down.
const RETRY_DELAYS: [Duration; 4] = [
    Duration::from_secs(1),
    Duration::from_secs(2),
    Duration::from_secs(4),
    Duration::from_secs(8),
];

/// Returns true if the store of `directory` should be retired. Otherwise it waits until the next open is due.
/// `retry_count` earlier opens of it have failed with a read error.
pub(super) fn handle_read_error(
    cluster: &ClusterFile,
    config: &ServerConfig,
    directory: &DataDirectory,
    retry_count: usize,
) -> Result<bool, ServerError> {
    if let Some(delay) = RETRY_DELAYS.get(retry_count) {
        thread::sleep(*delay);
        return Ok(false);
    }
    let store = directory.store();
    if !has_capacity_for_rebuild(config, &directory.get_store_path()).unwrap_or(false) {
        tracing::warn!(
            %store,
            "keeping this store, because the disk has no capacity for a second one; repair the file \
             system or, while every shard serves, start this server with an empty directory"
        );
        thread::sleep(SERVERS.housekeeping_interval);
        return Ok(false);
    }
    let status = run_future(async {
        let dialer = config.create_dialer(cluster);
        timeout(NETWORK.reply_timeout, wait_for_status(&ClusterClient::new(dialer))).await
    })?;
    if status.is_ok_and(|status| is_only_missing_store(&status, store)) {
        return Ok(true);
    }
    tracing::warn!(%store, "keeping this store while one of its shards lacks a leader or another server");
    thread::sleep(SERVERS.housekeeping_interval);
    Ok(false)
}

/// The retired store stays until all its replicas are rebuilt. The new one must fit beside it, with as
/// much again for reserves and new writes.
fn has_capacity_for_rebuild(config: &ServerConfig, store_path: &Path) -> io::Result<bool> {
    let used_bytes = measure_used_bytes(store_path)?;
    let statistics = rustix::fs::statvfs(store_path)?;
    let quota_bytes = config.disk_quota.map_or(u64::MAX, |quota| quota.0);
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    Ok(free_bytes.min(quota_bytes.saturating_sub(used_bytes)) >= 2 * used_bytes)
}

pub(super) fn measure_used_bytes(path: &Path) -> io::Result<u64> {
    let metadata = path.symlink_metadata()?;
    match metadata.is_dir() {
        true => fs::read_dir(path)?.map(|entry| measure_used_bytes(&entry?.path())).sum(),
        false => Ok(metadata.blocks() * 512),
    }
}

fn is_only_missing_store(status: &ClusterStatus, store: StoreId) -> bool {
    let is_up = |member: &Member| {
        status.servers.iter().any(|server| server.is_up && server.descriptor.store == member.store)
    };
    status.shards.iter().all(|ShardSummary { placement, leader, .. }| {
        let mut members = placement.members.iter().chain(&placement.retiring);
        members.clone().all(|member| member.store != store)
            || (leader.is_some_and(|leader| leader != store)
                && members.all(|member| member.store == store || is_up(member)))
    })
}
