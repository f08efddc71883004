//! What a server asks the cluster before it serves from a directory that may be a copy.
//!
//! A copy has the store id and the credentials of its original. Replication admits only one of the
//! two, but that may be the copy, and the original is then an old disk.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Instant;

use futures_util::future::join_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::inspect::{ClusterStatus, ShardSummary};
use tuplelog_protocol::message::Channel;
use tuplelog_protocol::timing::{COMMANDS, NETWORK, POLLING, SERVERS};
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, Listener, Purpose};

use super::data_directory::{DataDirectory, generate_store_id};
use super::error::ServerError;
use super::options::ServerConfig;

/// Fails if `directory` is a copy of a running store, or may be a copy of a seed that its cluster needs.
///
/// A copy that keeps the `seeds` of its original joins the original cluster, as a moved server does.
/// That costs only a rebuild of the original server, provided that every shard serves without it.
pub(super) fn refuse_copy(
    cluster: &ClusterFile,
    config: &ServerConfig,
    directory: &mut DataDirectory,
) -> Result<(), ServerError> {
    let (store, own_address) = (directory.store(), config.listen_address);
    let refuse =
        |problem| ServerError::DataDirectory { path: config.data_directory.clone(), problem };
    let seeds = run_future(compare_seeds(cluster, own_address))?;
    let own_seed = seeds.iter().find(|(_, is_own)| *is_own == Some(true)).map(|(seed, _)| *seed);
    let last_seed = seeds.iter().find(|(seed, _)| Some(*seed) == directory.get_seed());
    let dialer = config.create_dialer(cluster);
    if let (None, Some((seed, Some(false)))) = (own_seed, last_seed)
        && !run_future(is_served_without(config.create_dialer(cluster), store))?
    {
        return Err(refuse(format!(
            "has served as the seed {seed}, which {:?} still lists, but --listen is {own_address}, \
             and the cluster does not serve without it; a copy would join the original cluster, so \
             change `seeds` in its cluster files first",
            cluster.path()
        )));
    }
    if directory.is_committed()
        && let Some(address) = run_future(find_running_copy(&dialer, store))?
    {
        return Err(refuse(format!(
            "has store {store}, which is running at {address} from another copy of the directory; \
             stop that server first, or use an empty directory"
        )));
    }
    // A seed whose name did not resolve stays recorded.
    if own_seed.is_some() || !matches!(last_seed, Some((_, None))) {
        directory.set_seed(own_seed.map(String::from))?;
    }
    Ok(())
}

/// Returns whether every shard of `store` has a leader without it, within `COMMANDS.unavailable_timeout`.
async fn is_served_without(dialer: Dialer, store: StoreId) -> bool {
    let client = ClusterClient::new(dialer);
    timeout(COMMANDS.unavailable_timeout, wait_for_other_leaders(client, store)).await.is_ok()
}

/// Returns whether each seed resolves to `address`, or `None` if it does not resolve.
async fn compare_seeds(cluster: &ClusterFile, address: SocketAddr) -> Vec<(&str, Option<bool>)> {
    let compare_seed = async |seed: &String| {
        let mut addresses =
            timeout(NETWORK.reply_timeout, tokio::net::lookup_host(seed)).await.ok()?.ok()?;
        Some(addresses.any(|resolved| resolved == address))
    };
    let results = join_all(cluster.seeds().iter().map(compare_seed)).await;
    cluster.seeds().iter().map(String::as_str).zip(results).collect()
}

/// Returns the address at which `store` keeps answering.
async fn find_running_copy(dialer: &Dialer, store: StoreId) -> Option<SocketAddr> {
    let started_at = Instant::now();
    while started_at.elapsed() < SERVERS.lock_holder_timeout {
        let connect = dialer.connect(store, Purpose::Requests(Channel::Interactive));
        timeout(NETWORK.reply_timeout, connect).await.ok()?.ok()?;
        sleep(POLLING.retry_interval).await;
    }
    dialer.get_address(store)
}

/// Waits until every shard of `store` has a leader without it. Returns false on SIGTERM or SIGINT.
///
/// Until then the directory may be needed for a majority, once an operator has put its current copy
/// back. That would remove a new store in it, with the replicas that it has been given.
pub(super) fn wait_until_replaceable(
    cluster: &ClusterFile,
    config: &ServerConfig,
    store: StoreId,
) -> Result<bool, ServerError> {
    let dialer = config.create_dialer(cluster);
    run_future(async {
        let catch = |kind| signal(kind).map_err(ServerError::from_io("handle signals"));
        let (mut terminate, mut interrupt) =
            (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
        // No peer knows this id, so the listener refuses every connection to a store.
        let listener = Listener::bind(&dialer, generate_store_id(), config.listen_address)
            .map_err(ServerError::from_io(format!("listen on {}", config.listen_address)))?;
        tokio::select! {
            never = serve_discovery(listener) => match never {},
            () = wait_for_other_leaders(ClusterClient::new(dialer), store) => Ok(true),
            _ = terminate.recv() => Ok(false),
            _ = interrupt.recv() => Ok(false),
        }
    })?
}

/// Exchanges addresses. The only running seed learns of the other servers in no other way, and
/// clients find them only through it.
async fn serve_discovery(listener: Listener) -> Infallible {
    loop {
        tokio::spawn(listener.accept().await.handshake());
    }
}

async fn wait_for_other_leaders(client: ClusterClient, store: StoreId) {
    let needs_store = |ShardSummary { placement, leader, .. }: &&ShardSummary| {
        placement.members.iter().chain(&placement.retiring).any(|member| member.store == store)
            && leader.is_none_or(|leader| leader == store)
    };
    let mut reported_shard: Option<ShardId> = None;
    loop {
        let status = wait_for_status(&client).await;
        let Some(summary) = status.shards.iter().find(needs_store) else { return };
        let shard = summary.placement.shard;
        if reported_shard.replace(shard) != Some(shard) {
            tracing::warn!(%store, "keeping this store while shard {shard} has no leader without it");
        }
        sleep(POLLING.retry_interval).await;
    }
}

pub(super) async fn wait_for_status(client: &ClusterClient) -> ClusterStatus {
    loop {
        let response = client.request_control(ControlRequest::GetStatus).await;
        if let Ok(Some(ControlResponse::Status(status))) = response {
            return status;
        }
        sleep(POLLING.retry_interval).await;
    }
}

/// Does not wait for a lookup or a read that `future` has abandoned.
pub(super) fn run_future<T>(future: impl Future<Output = T>) -> Result<T, ServerError> {
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all().build())
        .map_err(ServerError::from_io("create an event loop"))?;
    let output = runtime.block_on(future);
    runtime.shutdown_background();
    Ok(output)
}
