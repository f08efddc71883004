//! Decides which server creates the control shard. A second one would split the cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{Response, ServerRequest};
use tuplelog_storage::fs::ignore_not_found;
use tuplelog_transport::{ClusterFile, Dialer, MAX_ANNOUNCEMENT_INTERVAL};

use super::record_file::write_record_file;

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_TIMEOUT: Duration = MAX_ANNOUNCEMENT_INTERVAL.saturating_mul(2);
/// A store that has not announced itself for this long has stopped. It exceeds the announcement
/// interval plus the connect and handshake timeouts, by which an unresponsive peer delays a round.
const ANNOUNCEMENT_EXPIRY: Duration = Duration::from_secs(30);

/// Returns whether `store` holds the claim to the bootstrap token. Renaming is atomic, so exactly one
/// store gets it, and keeps it across its own crashes.
///
/// A backup or an installation can bring back the token or the claim, so the other servers are asked.
pub(super) async fn claim_bootstrap_token(
    dialer: &Dialer,
    store: StoreId,
    address: SocketAddr,
) -> io::Result<bool> {
    let cluster = dialer.cluster();
    let (token_path, claim_path) =
        (cluster.get_bootstrap_token_path(), get_claim_path(cluster, store));
    if claim_path.try_exists()? {
        if is_founded_by_others(dialer, store, true).await {
            tracing::info!("the control shard has other voters; dropping the bootstrap claim");
            ignore_not_found(fs::remove_file(&claim_path))?;
        }
    } else if token_path.try_exists()?
        && is_first_seed(cluster, address).await?
        && !is_founded_by_others(dialer, store, false).await
        && !is_founding_recorded(cluster)?
    {
        ignore_not_found(fs::rename(&token_path, &claim_path))?;
    }
    let has_claim = claim_path.try_exists()?;
    if let Some(directory) = claim_path.parent().filter(|_| has_claim) {
        File::open(directory)?.sync_all()?;
    }
    Ok(has_claim)
}

/// Removes any claim of `store`, and records in the rendezvous directory that the cluster exists.
pub(super) fn complete_founding(cluster: &ClusterFile, store: StoreId) {
    // Only the bootstrap server has a claim to remove.
    let _ = fs::remove_file(get_claim_path(cluster, store));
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

/// Returns the name that the token has while `store` claims it.
fn get_claim_path(cluster: &ClusterFile, store: StoreId) -> PathBuf {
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

/// Returns whether a server knows of a control shard other than that of `own_store` alone. It
/// returns false only when all initial servers have answered: any fewer may all have new disks.
///
/// A seed learns of the other servers only when they announce themselves. So it also waits for two
/// rounds of announcements, and for the answer of each server whose last one has not expired.
async fn is_founded_by_others(dialer: &Dialer, own_store: StoreId, has_claim: bool) -> bool {
    let cluster = dialer.cluster();
    let server_count = cluster.settings().map_or(1, |settings| settings.initial_server_count);
    let (started_at, mut reported_count) = (Instant::now(), None);
    loop {
        let has_awaited_announcements = started_at.elapsed() >= ANNOUNCEMENT_TIMEOUT;
        let answers = query_servers(dialer, own_store, has_claim).await;
        if answers.values().any(|is_founded| *is_founded) {
            return true;
        }
        let mut silent_stores = dialer.list_recent_stores(ANNOUNCEMENT_EXPIRY);
        silent_stores.retain(|store| !answers.contains_key(store));
        let known_count = answers.len() + silent_stores.len();
        if answers.contains_key(&own_store)
            && answers.len() >= server_count as usize
            && (cluster.seeds().is_empty()
                || (has_awaited_announcements && silent_stores.is_empty()))
        {
            return false;
        }
        if reported_count.replace(answers.len()) != Some(answers.len()) {
            tracing::info!(
                "asking whether the cluster exists; {} servers have answered, of {known_count} \
                 known and {server_count} initial servers",
                answers.len()
            );
        }
        tokio::time::sleep(QUERY_INTERVAL).await;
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
        let responses = dialer.request_each_server(request, QUERY_TIMEOUT).await;
        BTreeMap::from_iter(responses.unwrap_or_default())
    };
    let joins = send(ServerRequest::HasJoined).await;
    if !has_claim {
        return joins
            .into_iter()
            .map(|(store, it)| (store, it != Response::HasJoined(false)))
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
