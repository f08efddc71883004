//! What a server does about a log whose last segment cannot be read.
//!
//! That segment has the manifest, so no replica of the log can run. The error may be an outage that
//! hits other servers too, and the retirement of a store is final. So the server retries, and gives up
//! its store only while it is the only one that its shards lack.

use std::thread;
use std::time::Duration;

use tokio::time::timeout;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::inspect::{ClusterStatus, ShardSummary};
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer};

use super::copies::{run_future, wait_for_status};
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
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// The delay before each later retry. An open reads every log.
const BLOCKED_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Returns true if `store` should be retired. Otherwise it waits until the next open is due.
/// `retry_count` earlier opens of `store` have failed with a read error.
pub(super) fn handle_read_error(
    cluster: &ClusterFile,
    config: &ServerConfig,
    store: StoreId,
    retry_count: usize,
) -> Result<bool, ServerError> {
    if let Some(delay) = RETRY_DELAYS.get(retry_count) {
        thread::sleep(*delay);
        return Ok(false);
    }
    let status = run_future(async {
        let dialer = Dialer::new(cluster.clone(), Some(config.listen_address.ip()));
        timeout(STATUS_TIMEOUT, wait_for_status(&ClusterClient::new(dialer))).await
    })?;
    if status.is_ok_and(|status| is_only_missing_store(&status, store)) {
        return Ok(true);
    }
    tracing::warn!(%store, "keeping this store while one of its shards lacks a leader or another server");
    thread::sleep(BLOCKED_RETRY_DELAY);
    Ok(false)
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
