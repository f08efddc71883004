//! Deletes the files of the stores that this server has retired.
//!
//! Such a store never serves again, but an operator may need its files if its shards lose their other
//! replicas. So it stays until its replicas are rebuilt, unless that needs its space.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use tokio::task::spawn_blocking;
use tuplelog_protocol::cluster::ShardPlacement;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::inspect::ShardSummary;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_storage::fs::FenceDirectory;
use tuplelog_transport::{ClusterClient, Dialer};

use crate::runtime::copies::wait_for_status;
use crate::runtime::data_directory::DataDirectory;
use crate::runtime::identity::parse_store_id;
use crate::runtime::read_errors::measure_used_bytes;

pub(super) fn list_placed_stores<'a>(
    placements: impl IntoIterator<Item = &'a ShardPlacement>,
) -> BTreeSet<StoreId> {
    let members = placements.into_iter().flat_map(|own| own.members.iter().chain(&own.retiring));
    members.map(|member| member.store).collect()
}

/// Deletes the retired stores other than `kept_stores`, in the background.
pub(super) fn delete_stores(directory: &DataDirectory, kept_stores: BTreeSet<StoreId>) {
    let delete_files = directory.prepare_deletion_of_replaced_stores(kept_stores);
    spawn_blocking(move || {
        if let Err(cause) = delete_files() {
            tracing::warn!(%cause, "cannot delete a retired store");
        }
    });
}

/// Deletes the retired stores that their shards can do without, once a drive is short of space. It returns
/// when none is left.
pub(super) async fn free_space_for_rebuild(directory: &DataDirectory, dialer: Dialer) {
    let mut client = None;
    loop {
        // The status must be from after the last write of the retired stores. An older one can name a
        // voter as current that lacks such a write.
        tokio::time::sleep(SERVERS.housekeeping_interval).await;
        let (paths, store) = (directory.list_drive_paths(), directory.store());
        match spawn_blocking(move || detect_shortage(&paths, store)).await {
            Ok(Ok(None)) | Err(_) => return,
            // Until the new store is committed, the next start opens the retired one again.
            Ok(Ok(Some(true))) if directory.is_committed() => {
                let client = client.get_or_insert_with(|| ClusterClient::new(dialer.clone()));
                let status = wait_for_status(client).await;
                let mut kept_stores =
                    list_placed_stores(status.shards.iter().map(|own| &own.placement));
                kept_stores
                    .retain(|store| status.shards.iter().any(|own| needs_store(own, *store)));
                delete_stores(directory, kept_stores);
            }
            // A deletion may be in progress.
            Ok(_) => {}
        }
    }
}

/// Returns whether the retired stores occupy more of some drive than is free there, or `None` if there are none.
fn detect_shortage(drive_paths: &[PathBuf], current_store: StoreId) -> io::Result<Option<bool>> {
    let mut has_shortage = None;
    for drive_path in drive_paths {
        let mut paths = Vec::from_iter(
            drive_path.as_path().list_names()?.iter().map(|name| drive_path.join(name)),
        );
        paths.retain(|path| parse_store_id(path).is_some_and(|store| store != current_store));
        if !paths.is_empty() {
            let used_bytes: u64 =
                paths.iter().map(|path| measure_used_bytes(path)).sum::<io::Result<_>>()?;
            let statistics = rustix::fs::statvfs(drive_path)?;
            let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
            has_shortage = has_shortage.max(Some(free_bytes < used_bytes));
        }
    }
    Ok(has_shortage)
}

/// Returns whether `summary` lists `store`, and its other current voters are no quorum.
fn needs_store(summary: &ShardSummary, store: StoreId) -> bool {
    list_placed_stores([&summary.placement]).contains(&store)
        && !summary.is_quorum(|voter| *voter != store && summary.current_voters.contains(voter))
}
