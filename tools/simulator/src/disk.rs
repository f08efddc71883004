//! A store and its logs, and which of its replicas a fault may have hit.

use std::collections::BTreeSet;
use std::time::Instant;

use tuplelog_protocol::cluster::ClusterMap;
use tuplelog_protocol::ids::{ReplicaId, StoreId};
use tuplelog_server::engine::{EngineLayout, EngineReport};
use tuplelog_storage::fs::MemoryFileSystem;

use crate::environment::Environment;
use crate::{Violation, ensure};

pub(crate) struct Disk {
    pub store: StoreId,
    pub logs: Vec<MemoryFileSystem>,
    /// Whether it has been replaced by an old copy. Only then may the server retire the store.
    pub is_old: bool,
    /// The last damage to each log.
    damages: Vec<Option<Damage>>,
    /// The highest id in any map that the store has had. Ids increase, so it bounds those on the disk.
    newest_replica: ReplicaId,
    voters: BTreeSet<ReplicaId>,
    failed_replicas: BTreeSet<ReplicaId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DamageKind {
    /// The next open finds it, unless it is in a payload, which a peer replaces, or in garbage.
    Corruption,
    /// It counts as found once the server has retired a replica.
    OldCopy,
}

#[derive(Clone, Copy)]
struct Damage {
    kind: DamageKind,
    /// Replicas with a higher id were created after the damage, and must survive it.
    newest_replica: ReplicaId,
    /// Once the server has found the damage, the status shows which replicas are sound.
    found_at: Option<Instant>,
}

impl Disk {
    pub fn format(environment: &mut Environment, layout: EngineLayout) -> Self {
        let random = &mut environment.random;
        let logs: Vec<_> =
            layout.engines().map(|_| MemoryFileSystem::new(random.u64(..))).collect();
        Self {
            store: StoreId(random.u64(..)),
            damages: vec![None; logs.len()],
            logs,
            is_old: false,
            // The bootstrap server of the control shard exists before any map.
            newest_replica: ReplicaId(1),
            voters: BTreeSet::new(),
            failed_replicas: BTreeSet::new(),
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.damages.iter().any(Option::is_some)
    }

    pub fn has_unnoticed_damage(&self) -> bool {
        self.damages.iter().flatten().any(|damage| damage.found_at.is_none())
    }

    /// Returns false if `replica`, in the log `log_index`, may have lost synced data that the server
    /// had not missed by `time`.
    pub fn is_replica_intact(&self, log_index: usize, replica: ReplicaId, time: Instant) -> bool {
        let is_spared = |damage: Damage| {
            replica > damage.newest_replica || damage.found_at.is_some_and(|found| found < time)
        };
        self.damages[log_index].is_none_or(is_spared) && !self.failed_replicas.contains(&replica)
    }

    pub fn record_damage(&mut self, log_index: usize, kind: DamageKind) {
        self.damages[log_index] =
            Some(Damage { kind, newest_replica: self.newest_replica, found_at: None });
    }

    pub fn record_discovery(&mut self, now: Instant, kind: DamageKind) {
        for damage in self.damages.iter_mut().flatten().filter(|damage| damage.kind == kind) {
            damage.found_at.get_or_insert(now);
        }
    }

    pub fn record_map(&mut self, map: &ClusterMap) {
        let members = map.placements.iter().flat_map(|placement| &placement.members);
        self.newest_replica =
            members.map(|member| member.replica).fold(self.newest_replica, Ord::max);
    }

    /// Checks that damage has cost no replica of another log, and no voter that was created later.
    /// Returns how many replicas are newly retired.
    pub fn check_report(
        &mut self,
        now: Instant,
        log_index: usize,
        report: &EngineReport,
    ) -> Result<usize, Violation> {
        let earlier_count = self.failed_replicas.len();
        let voters = report.replicas.iter().filter(|own| own.route.replicas.contains(&self.store));
        self.voters.extend(voters.map(|status| status.replica));
        for &(shard, replica) in &report.failed_replicas {
            let is_explained = |damage: Damage| {
                replica <= damage.newest_replica || !self.voters.contains(&replica)
            };
            ensure!(
                self.damages[log_index].is_some_and(is_explained),
                "store {} retired the intact replica {replica} of {shard}",
                self.store
            );
            if self.failed_replicas.insert(replica) {
                self.record_discovery(now, DamageKind::OldCopy);
            }
        }
        Ok(self.failed_replicas.len() - earlier_count)
    }
}
