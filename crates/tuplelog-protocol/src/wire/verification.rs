//! Replicas that wait for their peers to verify their disks, and how an operator ends that wait.
//!
//! Each server answers for itself, because the control shard may be among the blocked shards.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::cluster::ServerDescriptor;
use crate::ids::{ShardId, StoreId};

/// A replica without a rollback marker that cannot vote freely yet, or one that cannot readmit a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnverifiedReplica {
    /// The shard.
    pub shard: ShardId,
    /// The stores whose response or log entries the replica waits for.
    pub awaited_stores: Vec<StoreId>,
    /// The `awaited_stores` whose replica of the shard is retired, or whose writes hang.
    pub damaged_stores: Vec<StoreId>,
    /// The `awaited_stores` that vote, or have a longer log than the others. The remaining replicas
    /// substitute for one of them only if none is an old copy.
    pub indispensable_stores: Vec<StoreId>,
    /// Whether the replica and the intact peers that have responded are a majority of the voters.
    pub has_majority: bool,
}

/// What one server, or one of its logs, waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationReport {
    /// The replicas that wait.
    pub unverified_replicas: Vec<UnverifiedReplica>,
    /// The servers in the local replica of the control shard, which may be outdated.
    pub known_servers: Vec<ServerDescriptor>,
    /// The stores that were declared lost to a waiting replica since the control shard last answered.
    pub unrecorded_losses: BTreeSet<StoreId>,
}

/// Returns why the replicas in the `reports` of all running servers wait, the command that ends that
/// wait, and its risk. Returns `None` if no replica waits.
pub fn describe_remedy(reports: &BTreeMap<StoreId, VerificationReport>) -> Option<String> {
    let replicas = || reports.values().flat_map(|report| &report.unverified_replicas);
    let shard_count = BTreeSet::from_iter(replicas().map(|replica| replica.shard)).len();
    let awaited = replicas().flat_map(|replica| &replica.awaited_stores);
    let stopped: BTreeSet<_> = awaited.filter(|store| !reports.contains_key(store)).collect();
    let damaged = replicas().flat_map(|replica| &replica.damaged_stores);
    let damaged: BTreeSet<_> = damaged.filter(|store| reports.contains_key(store)).collect();
    let cause =
        format!("the disks of {shard_count} shards are unverified, as after a reboot or a move");
    if stopped.is_empty() && damaged.is_empty() {
        return (shard_count > 0)
            .then(|| format!("{cause}; start every server, and check the network between them"));
    }
    let join_names = |stores: &BTreeSet<&StoreId>| {
        Vec::from_iter(stores.iter().map(|store| get_reference(reports, **store))).join(" ")
    };
    let mut waits = Vec::new();
    let mut commands = Vec::new();
    for (stores, wait, option) in [
        (&damaged, "the damaged or hung replicas of", " --damaged-replicas"),
        (&stopped, "the stopped servers", ""),
    ] {
        if !stores.is_empty() {
            waits.push(format!("{wait} {}", join_names(stores)));
            commands.push(format!("tuplelog node declare-lost {}{option}", join_names(stores)));
        }
    }
    let start =
        if stopped.is_empty() { "" } else { "start those servers or, if their data is gone, " };
    let cause = format!("{cause}, and wait for {}; {start}", waits.join(" and "));
    let with_majority = replicas().filter(|replica| replica.has_majority);
    let with_majority = BTreeSet::from_iter(with_majority.map(|replica| replica.shard));
    if let Some(replica) = replicas().find(|replica| !with_majority.contains(&replica.shard)) {
        return Some(format!(
            "{cause}stop the cluster, and run `tuplelog restore` with --accept-data-loss, because \
             {} has no majority. That loses the writes that only those replicas have",
            replica.shard
        ));
    }
    if replicas().all(|replica| replica.indispensable_stores.is_empty()) {
        return Some(format!("{cause}run `{}`, which loses nothing", commands.join(" && ")));
    }
    Some(format!(
        "{cause}run `{} --accept-data-loss`. That loses acknowledged writes only if the data \
         directory of a running server has been restored from a copy",
        commands.join(" --accept-data-loss && ")
    ))
}

/// Returns the name of `store` if that selects it, and needs no quotes in a shell. Otherwise its id.
fn get_reference(reports: &BTreeMap<StoreId, VerificationReport>, store: StoreId) -> String {
    let mut servers = reports.values().flat_map(|report| &report.known_servers);
    let is_plain = |name: &str| {
        name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter))
    };
    match servers.clone().find(|server| server.store == store && is_plain(&server.name)) {
        Some(own) if servers.all(|other| other.name != own.name || other.store == store) => {
            own.name.clone()
        }
        _ => store.to_string(),
    }
}

/// The replicas of a store that a [`LossDeclaration`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossScope {
    /// Every replica.
    Store,
    /// The replicas that are retired now, or whose writes hang.
    DamagedReplicas,
}

/// An operator's statement that data will not return. It affects only the replicas that are
/// unverified when it arrives, and is not stored, so it cannot weaken a later start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossDeclaration {
    /// The store that held the data.
    pub store: StoreId,
    /// Which of its replicas are lost.
    pub scope: LossScope,
    /// Whether it also applies where `store` is one of the `indispensable_stores`.
    pub accepts_data_loss: bool,
}

impl LossDeclaration {
    /// Returns whether `replica` waits for data that this declares lost.
    pub fn applies_to(&self, replica: &UnverifiedReplica) -> bool {
        match self.scope {
            LossScope::Store => replica.awaited_stores.contains(&self.store),
            LossScope::DamagedReplicas => replica.damaged_stores.contains(&self.store),
        }
    }

    /// Returns whether `replica` keeps waiting because `accepts_data_loss` is false.
    pub fn is_refused_by(&self, replica: &UnverifiedReplica) -> bool {
        self.applies_to(replica)
            && !self.accepts_data_loss
            && replica.indispensable_stores.contains(&self.store)
    }
}
