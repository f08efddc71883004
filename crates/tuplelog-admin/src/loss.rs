//! Declares the data of a server lost, with or without the control shard.
//!
//! The control shard may itself wait for the lost server. So each running server is told directly,
//! and the control shard records the loss once it serves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use tuplelog_protocol::control::{ControlRequest, ControlResponse, ServerChange};
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::inspect::ClusterStatus;
use tuplelog_protocol::message::{Refusal, ServerRequest};
use tuplelog_protocol::timing::{NETWORK, POLLING};
use tuplelog_protocol::verification::{LossDeclaration, LossScope, VerificationReport};
use tuplelog_transport::RequestError;

use crate::{Admin, AdminError};

/// Why a loss was not declared.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LossError {
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error(
        "there is no server {0:?}; see `tuplelog node list`, or the store ids in the server logs"
    )]
    NoServer(String),
    #[error("several stores are named {name:?}; pass one of the ids {ids}")]
    AmbiguousName { name: String, ids: String },
    #[error(
        "store {store} is running, and shard {shard} waits for it; repair its network or disk, \
         pass --damaged-replicas if its replica is damaged, or stop it first"
    )]
    Running { store: StoreId, shard: ShardId },
    #[error(
        "store {store} may have the only current copy of shard {shard}; start every server whose \
         data still exists, or pass --accept-data-loss to continue without the writes that only \
         this store has. There are none unless the data directory of another server has been \
         restored from a copy"
    )]
    OnlyCurrentCopy { store: StoreId, shard: ShardId },
    #[error(
        "shard {shard} has no majority without store {store}, which may have its only current copy; \
         keep that disk, and start every server whose data still exists, or activate it if it is \
         declared lost. A shard cannot continue without a majority of its replicas, even with \
         --accept-data-loss. To empty a running server, use `tuplelog node drain`"
    )]
    NoMajority { store: StoreId, shard: ShardId },
    #[error("shard {shard} still waits for store {store}; see the server logs")]
    StillAwaited { store: StoreId, shard: ShardId },
    /// The running servers have accepted the declaration.
    #[error(
        "no replica waits for store {store} any longer, but the control shard cannot record that \
         while it waits for store {awaited_store}; declare that lost too, which records both, or \
         start its server and repeat this command"
    )]
    Unrecorded { store: StoreId, awaited_store: StoreId },
}

/// What the attempts of one declaration share.
#[derive(Default)]
struct LostStores {
    /// The store that the reference named first. Later its name may denote only its successor.
    named: Option<StoreId>,
    /// See [`VerificationReport::unrecorded_losses`].
    unrecorded: BTreeSet<StoreId>,
}

type Reports = BTreeMap<StoreId, VerificationReport>;

impl Admin {
    /// Declares `scope` of the server with the name or store id `reference` lost. Unless
    /// `accepts_data_loss`, it fails unless the remaining replicas are known to substitute for it.
    pub async fn declare_loss(
        &self,
        reference: &str,
        scope: LossScope,
        accepts_data_loss: bool,
    ) -> Result<(), LossError> {
        let (admin, started_at) = (self.with_timeout(NETWORK.reply_timeout), Instant::now());
        let mut stores = LostStores::default();
        loop {
            // An attempt during which this process was paused is not the last one.
            let elapsed = started_at.elapsed();
            let result =
                admin.try_declare_loss(reference, scope, accepts_data_loss, &mut stores).await;
            let timeout = match result {
                Ok(()) | Err(LossError::Admin(AdminError::Request(_))) => return result,
                Err(
                    LossError::Admin(_)
                    | LossError::StillAwaited { .. }
                    | LossError::NoMajority { .. },
                ) => self.timeout,
                // Servers that have just started are still checking each other, so a refusal is not
                // final at once.
                Err(_) => NETWORK.request_timeout,
            };
            if elapsed >= timeout {
                return result;
            }
            tokio::time::sleep(POLLING.retry_interval).await;
        }
    }

    async fn try_declare_loss(
        &self,
        reference: &str,
        scope: LossScope,
        accepts_data_loss: bool,
        stores: &mut LostStores,
    ) -> Result<(), LossError> {
        let reports = self.collect_verification_reports().await?;
        let store = stores.named.map_or_else(|| find_store(&reports, reference), Ok)?;
        stores.named = Some(store);
        stores.unrecorded.extend(reports.values().flat_map(|report| &report.unrecorded_losses));
        stores.unrecorded.retain(|other| *other != store && !reports.contains_key(other));
        let declaration = LossDeclaration { store, scope, accepts_data_loss };
        let is_running = reports.contains_key(&store);
        let unverified = reports.values().flat_map(|report| &report.unverified_replicas);
        let affected: Vec<_> = unverified.filter(|own| declaration.applies_to(own)).collect();
        if let Some(shard) = affected.first().map(|replica| replica.shard) {
            if is_running && scope == LossScope::Store {
                return Err(LossError::Running { store, shard });
            }
            if let Some(replica) = affected.iter().find(|own| declaration.is_refused_by(own)) {
                return Err(LossError::OnlyCurrentCopy { store, shard: replica.shard });
            }
            // The next attempt shows whether it has arrived.
            let request = ServerRequest::DeclareLoss(declaration);
            let _ = self.dialer.request_each_server(request, self.timeout).await;
            return Err(LossError::StillAwaited { store, shard });
        }
        if scope == LossScope::DamagedReplicas {
            return Ok(());
        }
        let cluster = self.get_cluster_status().await.map_err(|cause| {
            find_store_that_blocks_control(&reports).map_or(cause.into(), |awaited_store| {
                LossError::Unrecorded { store, awaited_store }
            })
        })?;
        let mut result = self.record_loss(&cluster, store, is_running).await;
        for &other in &stores.unrecorded {
            result = result.and(self.record_loss(&cluster, other, false).await);
        }
        result
    }

    /// Has the control shard, whose status is `cluster`, record the loss of `store`.
    async fn record_loss(
        &self,
        cluster: &ClusterStatus,
        store: StoreId,
        is_running: bool,
    ) -> Result<(), LossError> {
        // The control shard forgets a store once a successor has its name and its replicas.
        if cluster.servers.iter().all(|server| server.descriptor.store != store) {
            return Ok(());
        }
        let change = ServerChange::DeclareLost { is_running };
        match self.request_control(ControlRequest::ChangeServer { store, change }).await {
            Err(AdminError::Request(RequestError::Refused(Refusal::NotFound(_)))) => return Ok(()),
            Ok(Some(ControlResponse::NoMajority(shard))) => {
                return Err(LossError::NoMajority { store, shard });
            }
            result => result?,
        };
        // Until then, the control shard would wait for the store again after a reboot.
        if !is_running && has_control_replica(cluster, store) {
            return Err(LossError::StillAwaited { store, shard: ShardId::CONTROL });
        }
        Ok(())
    }

    /// Returns the command that ends the wait of unverified replicas, with its cause and its risk.
    pub async fn find_remedy(&self) -> Option<String> {
        self.dialer.find_remedy(self.timeout.min(2 * NETWORK.reply_timeout)).await
    }

    /// Returns what the replicas of each running server wait for. Fails if no server answers.
    async fn collect_verification_reports(&self) -> Result<Reports, AdminError> {
        let reports = self.dialer.collect_verification_reports(self.timeout).await;
        (Some(reports.map_err(|cause| RequestError::Connect(cause.into()))?))
            .filter(|reports| !reports.is_empty())
            .ok_or_else(|| AdminError::NoServer(self.dialer.cluster().path().into()))
    }
}

/// A replaced disk shares its name with its running successor, so a stopped store is preferred.
fn find_store(reports: &Reports, reference: &str) -> Result<StoreId, LossError> {
    let servers = reports.values().flat_map(|report| &report.known_servers);
    let unverified = reports.values().flat_map(|report| &report.unverified_replicas);
    let mut stores: BTreeSet<_> = (servers.clone().map(|server| server.store))
        .chain(unverified.flat_map(|replica| replica.awaited_stores.iter().copied()))
        .filter(|store| store.to_string() == reference)
        .chain(servers.filter(|server| server.name == reference).map(|server| server.store))
        .collect();
    if stores.iter().any(|store| !reports.contains_key(store)) {
        stores.retain(|store| !reports.contains_key(store));
    }
    match Vec::from_iter(stores)[..] {
        [store] => Ok(store),
        [] => Err(LossError::NoServer(reference.into())),
        ref stores => {
            let ids: Vec<_> = stores.iter().map(StoreId::to_string).collect();
            Err(LossError::AmbiguousName { name: reference.into(), ids: ids.join(", ") })
        }
    }
}

/// Returns a stopped store for which a control replica waits, although it knows a majority without it.
fn find_store_that_blocks_control(reports: &Reports) -> Option<StoreId> {
    (reports.values().flat_map(|report| &report.unverified_replicas))
        .filter(|replica| replica.shard == ShardId::CONTROL && replica.has_majority)
        .flat_map(|replica| replica.awaited_stores.iter().copied())
        .find(|store| !reports.contains_key(store))
}

fn has_control_replica(cluster: &ClusterStatus, store: StoreId) -> bool {
    let placements = cluster.shards.iter().map(|shard| &shard.placement);
    (placements.filter(|placement| placement.shard == ShardId::CONTROL))
        .flat_map(|placement| placement.members.iter().chain(&placement.retiring))
        .any(|member| member.store == store)
}
