//! Replicas whose files could not be read when the log was opened.
//!
//! Such a replica answers checks as a retired one does, and is replaced in the same way. If its
//! files become readable first, it starts as after a restart.

use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::ids::{ReplicaId, ShardId};
use tuplelog_state::StateMachine;
use tuplelog_storage::{LogMark, RetiredReplica};

use super::ReplicaHost;
use crate::job::ReplicaFault;
use crate::marks::PeerMarks;
use crate::message::{CheckStage, PeerMessage};
use crate::replica::{Replica, SavedReplica};

impl<M: StateMachine, T> ReplicaHost<M, T> {
    fn get_unreadable_replica(&self, shard: ShardId) -> Option<RetiredReplica> {
        self.context.resources.store.get_retired_replica(shard).filter(|own| own.is_unreadable)
    }

    /// The next map may be far in the future when the replica starts.
    pub(super) fn keep_placement_if_unreadable(&mut self, placement: &ShardPlacement) {
        let known = self.unreadable_placements.get(&placement.shard);
        if self.get_unreadable_replica(placement.shard).is_some()
            && known.is_none_or(|known| known.version <= placement.version)
        {
            self.unreadable_placements.insert(placement.shard, placement.clone());
        }
    }

    /// Syncs the mark that `from` announces, by the rule of a running replica.
    pub(super) fn announce_to_unreadable_replica(
        &mut self,
        from: Member,
        message: &PeerMessage,
        stage: CheckStage,
        contained_evidence: Option<LogMark>,
    ) {
        if matches!(stage, CheckStage::Announcing | CheckStage::CatchingUp(_))
            && let Some(own) = self.get_unreadable_replica(message.shard)
            && own.replica == message.to
            && let Ok(mut marks) = PeerMarks::decode(&own.lazy_record)
            && marks.get_highest_mark(from) == contained_evidence
            && contained_evidence.is_none_or(|mark| mark.boot_id != message.mark.boot_id)
        {
            marks.record_mark(from, message.mark);
            let store = &mut self.context.resources.store;
            store.write_record_of_unreadable_replica(message.shard, marks.encode());
            self.is_store_active = true;
        }
    }

    /// Starts the unreadable replica `id`, unless it has been removed meanwhile.
    pub(super) fn resume_unreadable_replica(
        &mut self,
        shard: ShardId,
        id: ReplicaId,
        saved: Result<SavedReplica<M>, ReplicaFault>,
    ) {
        let mut saved = match saved {
            Ok(saved) => saved,
            Err(fault) => return tracing::error!(%shard, %fault, "cannot start a replica"),
        };
        let Some(record) = self.context.resources.store.resume_replica(shard, id) else { return };
        saved.marks = PeerMarks::decode(&record).expect("it was decoded before, or encoded since");
        tracing::info!(%shard, "starting a replica that has become readable");
        let mut replica = Replica::recover(&mut self.context, saved);
        if let Some(placement) = self.unreadable_placements.remove(&shard) {
            replica.handle_placement(&mut self.context, &placement);
        }
        self.replicas.insert(shard, Box::new(replica));
        self.active_shards.insert(shard);
    }
}
