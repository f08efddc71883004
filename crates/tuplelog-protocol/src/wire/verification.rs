//! Replicas that wait for their peers to verify their disks, and how an operator ends that wait.
//!
//! Each server answers for itself, because the control shard may be among the blocked shards.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cluster::ServerDescriptor;
use crate::ids::{ShardId, StoreId};

/// A replica without a rollback marker that cannot vote freely yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnverifiedReplica {
    /// The shard.
    pub shard: ShardId,
    /// The stores whose response or log entries the replica waits for.
    pub awaited_stores: Vec<StoreId>,
    /// The `awaited_stores` whose replica of the shard is retired.
    pub damaged_stores: Vec<StoreId>,
    /// The `awaited_stores` that vote, or have a longer log than the others. The remaining replicas
    /// substitute for one of them only if none is an old copy.
    pub indispensable_stores: Vec<StoreId>,
    /// The stores of the voters whose logs the replica knows, itself included, if they are a majority.
    /// One of them has acknowledged each committed write. Admitted voters count, but are omitted,
    /// because they are known to be no old copies.
    pub known_majority: Option<Vec<StoreId>>,
}

impl UnverifiedReplica {
    /// Returns the cause of the wait, and what an operator can do about it.
    pub fn describe_wait(&self) -> String {
        let remedy = match (self.damaged_stores.first(), self.awaited_stores.first()) {
            (Some(store), _) => format!(
                "the damaged replica on store {store} may have acknowledged writes that no other \
                 replica has; see `tuplelog node declare-lost {store} --damaged-replicas`"
            ),
            (None, Some(store)) => format!(
                "the replica waits for store {store}; start its server or, if its data is \
                 permanently lost, run `tuplelog node declare-lost {store}`"
            ),
            (None, None) => "the replica waits for a cluster map; start the other servers".into(),
        };
        format!("a log has no rollback marker, as after a reboot or a move, and {remedy}")
    }
}

/// What one server, or one of its logs, waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationReport {
    /// The replicas that wait.
    pub unverified_replicas: Vec<UnverifiedReplica>,
    /// The servers in the local replica of the control shard, which may be outdated.
    pub known_servers: Vec<ServerDescriptor>,
    /// Whether the server has started from the data directory exactly as its last execution left it.
    pub is_latest_copy: bool,
    /// The stores that were declared lost to a waiting replica since the control shard last answered.
    pub unrecorded_losses: BTreeSet<StoreId>,
}

/// The replicas of a store that a [`LossDeclaration`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossScope {
    /// Every replica.
    Store,
    /// The replicas that are retired now.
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
    /// The stores that report [`VerificationReport::is_latest_copy`].
    pub latest_copies: Vec<StoreId>,
}

impl LossDeclaration {
    /// Returns whether `replica` waits for data that this declares lost.
    pub fn applies_to(&self, replica: &UnverifiedReplica) -> bool {
        match self.scope {
            LossScope::Store => replica.awaited_stores.contains(&self.store),
            LossScope::DamagedReplicas => replica.damaged_stores.contains(&self.store),
        }
    }

    /// Returns whether `replica` keeps waiting because `accepts_data_loss` is false. A majority of
    /// latest copies has every committed write, whichever elections some of them have missed.
    pub fn is_refused_by(&self, replica: &UnverifiedReplica) -> bool {
        let is_substitute =
            |store: &StoreId| *store != self.store && self.latest_copies.contains(store);
        self.applies_to(replica)
            && !self.accepts_data_loss
            && replica.indispensable_stores.contains(&self.store)
            && !replica.known_majority.as_ref().is_some_and(|it| it.iter().all(is_substitute))
    }
}
