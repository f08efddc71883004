//! Decides which server creates the control shard. A second one would split the cluster.
//!
//! Only the store that holds the *claim* does. `init` either writes the claim into the data directory of
//! the first server, so that it ends with that disk, or writes a token beside the shared cluster files,
//! which one store renames to its claim.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{Response, ServerRequest};
use tuplelog_protocol::timing::{NETWORK, POLLING, SERVERS};
use tuplelog_storage::fs::ignore_not_found;
use tuplelog_transport::{ClusterFile, Dialer};

use super::record_file::write_record_file;

/// The claim in the directory of a store.
pub(super) const CLAIM_FILE_NAME: &str = "founder";

/// Returns whether `store`, whose directory is `store_path`, holds the claim. Renaming is atomic, so
/// exactly one store gets the token, and keeps the claim across its own crashes.
///
/// A copy of files can bring back the token or the claim, so the other servers are asked.
pub(super) async fn claim_founding(
    dialer: &Dialer,
    store: StoreId,
    store_path: &Path,
) -> io::Result<bool> {
    let cluster = dialer.cluster();
    let claim_paths @ [_, renamed_token_path] = &list_claim_paths(cluster, store, store_path);
    let has_claim = || io::Result::Ok(claim_paths[0].try_exists()? || claim_paths[1].try_exists()?);
    let token_path = cluster.get_bootstrap_token_path();
    if has_claim()? {
        if is_founded_by_others(dialer, store, true).await {
            tracing::info!("the control shard has other voters; dropping the bootstrap claim");
            claim_paths.iter().try_for_each(|path| ignore_not_found(fs::remove_file(path)))?;
        }
    } else if !token_path.try_exists()? {
        return Ok(false);
    } else if !cluster.seeds().is_empty() {
        // Each machine may have a copy of the token, and an installation can bring it back.
        tracing::warn!(
            "ignoring {token_path:?}, because the cluster has seeds; delete it or, if the cluster has \
             never run, create it again with `tuplelog init --seed HOST:PORT --data-dir DIR`"
        );
    } else if !is_founded_by_others(dialer, store, false).await && !is_founding_recorded(cluster)? {
        ignore_not_found(fs::rename(&token_path, renamed_token_path))?;
    }
    if renamed_token_path.try_exists()? {
        File::open(token_path.with_file_name(""))?.sync_all()?;
    }
    has_claim()
}

/// Removes any claim of `store`, and records in the rendezvous directory that the cluster exists.
pub(super) fn complete_founding(cluster: &ClusterFile, store: StoreId, store_path: &Path) {
    // Only the bootstrap server has a claim to remove.
    list_claim_paths(cluster, store, store_path).iter().for_each(|path| _ = fs::remove_file(path));
    if let Some(path) = get_founding_record_path(cluster).filter(|path| !path.exists())
        && let Err(cause) = write_record_file(&path, "")
    {
        tracing::warn!(%cause, "cannot create {path:?}");
    }
}

fn get_founding_record_path(cluster: &ClusterFile) -> Option<PathBuf> {
    Some(cluster.get_rendezvous_directory()?.join(format!("{}.founded", cluster.cluster_id())))
}

/// The servers that have the data may all be down, while enough others have lost their disks.
fn is_founding_recorded(cluster: &ClusterFile) -> io::Result<bool> {
    let Some(path) = get_founding_record_path(cluster) else { return Ok(false) };
    let is_recorded = path.try_exists()?;
    if is_recorded {
        tracing::warn!(
            "ignoring the bootstrap token: this cluster was founded before, as {path:?} records; \
             start its other servers or, to begin again without their data, delete that file and \
             restart this server"
        );
    }
    Ok(is_recorded)
}

/// Returns the path of a claim from `init`, and the name that the token has while `store` claims it.
fn list_claim_paths(cluster: &ClusterFile, store: StoreId, store_path: &Path) -> [PathBuf; 2] {
    let renamed_token_path = cluster.get_bootstrap_token_path().with_extension(store.to_string());
    [store_path.join(CLAIM_FILE_NAME), renamed_token_path]
}

/// Returns whether a server knows of a control shard other than that of `own_store` alone, or another
/// has taken the token. It returns false only when all initial servers have answered: any fewer may all have new disks.
async fn is_founded_by_others(dialer: &Dialer, own_store: StoreId, has_claim: bool) -> bool {
    let cluster = dialer.cluster();
    let server_count = cluster.settings().map_or(1, |settings| settings.initial_server_count);
    let mut reported_count = None;
    loop {
        if !has_claim {
            let stores = dialer.discover_stores().await.unwrap_or_default();
            let rank = stores.iter().filter(|store| **store < own_store).count();
            tokio::time::sleep(SERVERS.founder_stagger * rank as u32).await;
            if matches!(cluster.get_bootstrap_token_path().try_exists(), Ok(false)) {
                return true;
            }
        }
        let answers = query_servers(dialer, own_store, has_claim).await;
        if answers.values().any(|is_founded| *is_founded) {
            return true;
        }
        if answers.contains_key(&own_store) && answers.len() >= server_count as usize {
            return false;
        }
        if reported_count.replace(answers.len()) != Some(answers.len()) {
            tracing::info!(
                "asking whether the cluster exists; {} servers have answered, of {server_count} \
                 initial servers",
                answers.len()
            );
        }
        tokio::time::sleep(POLLING.query_interval).await;
    }
}

/// Returns the answer of each server that has opened its logs. If `own_store` has the claim, the
/// servers may have joined its own control shard, so only another voter counts.
async fn query_servers(
    dialer: &Dialer,
    own_store: StoreId,
    has_claim: bool,
) -> BTreeMap<StoreId, bool> {
    let send = async |request| {
        let responses = dialer.request_each_server(request, NETWORK.request_timeout).await;
        BTreeMap::from_iter(responses.unwrap_or_default())
    };
    let joins = send(ServerRequest::HasJoined).await;
    if !has_claim {
        return joins
            .into_iter()
            .map(|(store, response)| (store, response != Response::HasJoined(false)))
            .collect();
    }
    let knows_other_voter = |response| match response {
        Response::Routes(routes) => {
            routes.iter().flat_map(|route| &route.replicas).any(|voter| *voter != own_store)
        }
        _ => true,
    };
    let routes = send(ServerRequest::GetRoutes(vec![ShardId::CONTROL])).await.into_iter();
    let routes = routes.filter(|(store, _)| joins.contains_key(store));
    routes.map(|(store, response)| (store, knows_other_voter(response))).collect()
}
