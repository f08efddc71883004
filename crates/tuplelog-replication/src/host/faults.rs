//! What a host does about a fault of one replica.
//!
//! A replica that has lost data is retired. Any other fault leaves its files intact, so the replica
//! is reopened from them a few times. The host deletes neither: that takes a placement which the
//! other replicas have carried out.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::ids::{ReplicaId, ShardId};
use tuplelog_state::StateMachine;
use tuplelog_storage::{CorruptionPolicy, DataLoss, LogMark, ReadError, RecoveredReplica, Trust};

use super::ReplicaHost;
use crate::config::count_ticks;
use crate::event::StoreFailure;
use crate::job::{Computed, ReplicaFault, catch_panic};
use crate::message::{CheckStage, PeerMessage};
use crate::replica::SavedReplica;

/// The delay before the first reopening. Each later one is 4 times as long.
const FIRST_REOPEN_TICKS: u64 = count_ticks(1_000);
/// A replica that fails once more than this stays stopped until it is replaced or its server restarts.
const MAX_REOPEN_COUNT: u32 = 5;
/// Faults are forgotten when none has occurred for this long.
const FAULT_HISTORY_TICKS: u64 = count_ticks(3_600_000);
/// The delay after a failed read of the snapshot.
const RELOAD_RETRY_TICKS: u64 = count_ticks(5_000);

/// The recent faults of one replica.
#[derive(Default)]
pub(super) struct FaultHistory {
    fault_count: u32,
    last_fault_tick: u64,
    /// When to read the snapshot. It is `None` unless the replica waits for that.
    reload_tick: Option<u64>,
}

impl FaultHistory {
    fn record_fault(&mut self, tick: u64) {
        let is_recent = tick - self.last_fault_tick < FAULT_HISTORY_TICKS;
        let earlier_count = if is_recent { self.fault_count } else { 0 };
        (self.fault_count, self.last_fault_tick) = (earlier_count + 1, tick);
        self.reload_tick = (earlier_count < MAX_REOPEN_COUNT)
            .then(|| tick + FIRST_REOPEN_TICKS * 4_u64.pow(earlier_count));
    }
}

impl<M: StateMachine, T> ReplicaHost<M, T> {
    /// Lists the replicas that should be replaced: the retired and the unreadable ones, and those that
    /// have stopped again after they were reopened.
    pub fn list_failed_replicas(&self) -> Vec<(ShardId, ReplicaId)> {
        let repeated = self.fault_histories.iter().filter(|(_, history)| history.fault_count > 1);
        let stopped = repeated.filter_map(|(shard, _)| {
            let replica = self.replicas.get(shard).filter(|replica| replica.is_stopped())?;
            Some((*shard, replica.get_id()))
        });
        self.context.resources.store.list_retired_replicas().chain(stopped).collect()
    }

    /// Returns whether a replica is stopped or unreadable. It has no status, but may run again.
    pub fn has_stopped_replica(&self) -> bool {
        self.context.resources.store.has_unreadable_replica()
            || self.replicas.values().any(|replica| replica.is_stopped())
    }

    pub(super) fn handle_fault(&mut self, shard: ShardId, fault: ReplicaFault) {
        let resources = &self.context.resources;
        let has_copies = resources.config.storage.corruption_policy != CorruptionPolicy::Fail;
        match fault {
            // Every replica of the store relied on the same rollback marker, so all are suspect.
            ReplicaFault::Stale { peer }
                if !has_copies || resources.opening_trust == Trust::Trusted =>
            {
                self.context.fail_store(StoreFailure::Stale { shard, peer })
            }
            ReplicaFault::Forked { peer } => {
                self.context.fail_store(StoreFailure::Forked { shard, peer })
            }
            ReplicaFault::Corrupt if !has_copies => {
                self.context.fail_store(StoreFailure::CorruptReplica { shard })
            }
            ReplicaFault::Stale { .. } | ReplicaFault::Corrupt => {
                tracing::error!(%shard, %fault, "retiring a replica");
                let is_corrupt = matches!(fault, ReplicaFault::Corrupt);
                let loss = if is_corrupt { DataLoss::Content } else { DataLoss::Rollback };
                self.retire_replica(shard, loss);
            }
            _ => self.stop_replica(shard, &fault),
        }
    }

    pub(super) fn retire_replica(&mut self, shard: ShardId, loss: DataLoss) {
        if self.discard_replica(shard).is_some() {
            self.context.resources.transmits.retain(|(_, message)| message.shard != shard);
            self.context.resources.store.retire_replica(shard, loss);
        }
    }

    /// Drops the replica of `shard` from memory, and returns its id.
    pub(super) fn discard_replica(&mut self, shard: ShardId) -> Option<ReplicaId> {
        let mut replica = self.replicas.remove(&shard)?;
        let id = replica.get_id();
        replica.stop(&mut self.context);
        self.context.resources.drop_later(shard, replica.into_state());
        self.fault_histories.remove(&shard);
        self.is_store_active = true;
        Some(id)
    }

    fn stop_replica(&mut self, shard: ShardId, fault: &ReplicaFault) {
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        replica.stop(&mut self.context);
        let history = self.fault_histories.entry(shard).or_default();
        history.record_fault(self.context.resources.tick);
        let (fault_count, will_reopen) = (history.fault_count, history.reload_tick.is_some());
        tracing::error!(%shard, %fault, fault_count, will_reopen, "stopping a replica");
    }

    /// Syncs the mark that `from` announces. A stopped replica may vote again, and must then be able
    /// to prove an old copy of that store old.
    pub(super) fn announce_to_stopped_replica(
        &mut self,
        from: Member,
        message: &PeerMessage,
        stage: CheckStage,
        contained_evidence: Option<LogMark>,
    ) {
        if let Some(replica) = self.replicas.get_mut(&message.shard)
            && replica.is_stopped()
            && replica.get_id() == message.to
            && !self.context.has_failed
        {
            let resources = &mut self.context.resources;
            self.is_store_active |= replica.record_announcement(
                resources,
                from,
                message.mark,
                stage,
                contained_evidence,
            );
        }
    }

    /// A reopened Raft node takes its whole log for durable, so the writes have to finish first.
    pub(super) fn reload_stopped_replicas(&mut self) {
        let resources = &mut self.context.resources;
        for (shard, history) in &mut self.fault_histories {
            if self.replicas[shard].get_write_ticket() <= resources.store.get_durable_ticket()
                && history.reload_tick.take_if(|tick| *tick <= resources.tick).is_some()
            {
                resources.store.reload_replica(*shard);
            }
        }
    }

    pub(super) fn handle_reloaded(
        &mut self,
        shard: ShardId,
        result: Result<Box<RecoveredReplica>, ReadError>,
    ) {
        let Some(history) = self.fault_histories.get_mut(&shard) else { return };
        let stored = match result {
            Ok(stored) => stored,
            Err(ReadError::Corrupt) => return self.handle_fault(shard, ReplicaFault::Corrupt),
            Err(error) => {
                tracing::warn!(%shard, %error, "cannot read the snapshot of a stopped replica; retrying");
                // It counts as a failed reopening, so that the replica is replaced.
                history.fault_count = history.fault_count.max(2);
                history.reload_tick = Some(self.context.resources.tick + RELOAD_RETRY_TICKS);
                return;
            }
        };
        self.decode_replica(*stored);
    }

    /// Decodes the state in the background, because that takes time in proportion to its size.
    pub(super) fn decode_replica(&mut self, stored: RecoveredReplica) {
        let (shard, id) = (stored.shard, stored.replica);
        let decode = move || {
            let saved = catch_panic(|| SavedReplica::<M>::decode(stored));
            let saved = saved.and_then(|saved| Ok(Box::new(saved?) as _));
            Ok(Computed::Reloaded { replica: id, saved })
        };
        self.context.resources.computations.push_back((shard, Box::new(decode)));
    }

    /// Replaces the stopped or unreadable replica `id`, unless it has been removed meanwhile.
    pub(super) fn reopen_replica(
        &mut self,
        shard: ShardId,
        id: ReplicaId,
        saved: Result<SavedReplica<M>, ReplicaFault>,
    ) {
        let Some(replica) = self.replicas.get_mut(&shard).filter(|own| own.get_id() == id) else {
            return self.resume_unreadable_replica(shard, id, saved);
        };
        match saved {
            Ok(saved) => {
                tracing::info!(%shard, "reopening a stopped replica");
                replica.reopen(&mut self.context, saved);
                self.active_shards.insert(shard);
            }
            Err(fault) => self.stop_replica(shard, &fault),
        }
    }
}
