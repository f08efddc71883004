//! The checkpoints that an incarnation restores or saves before its frontier.
//!
//! A replay flushes nothing (R8). The replay of a worker does give its checkpoints to the
//! agent: restoring one continues that replay, which is checked at the same frontier. If it fails
//! before that, the control shard voids its checkpoints.

use std::time::Instant;

use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::Sequence;
use tuplelog_protocol::peer::{CallPartCounts, CheckpointCopy};

use crate::checkpoint::data::CheckpointData;
use crate::checkpoint::recovery_monitor::RecoveryMonitor;
use crate::checkpoint::schedule::Usage;
use crate::checkpoint::{Checkpointer, Durability};
use crate::context::Context;

/// The state after a replayed call, which only this process has. It is stored at the frontier,
/// unless the restored checkpoint has the same calls. [`Checkpointer::handle_new_call`] or
/// [`Checkpointer::start_finish`] stores such a one.
pub(super) struct ReplayedCheckpoint {
    durability: Durability,
    last_call: LastCall,
    part_counts: CallPartCounts,
    data: CheckpointData,
    usage: Usage,
}

impl Checkpointer {
    /// Learns that the replay starts from `copy`, which is newer than the durable checkpoint.
    pub fn record_restored(&mut self, copy: CheckpointCopy) {
        let usage = self.schedule.record_restore(&copy.header);
        self.part_counts = copy.header.label.part_counts;
        self.restore_point = copy.header.label.last_call.sequence;
        self.standby_usages.push((copy.header.label.last_call.sequence, usage));
        self.restored = Some((copy, usage));
        self.parts.iter_mut().for_each(|parts| parts.record_restored());
    }

    /// Adopts the trim point of a promotion, which the original may have advanced while this session was
    /// a standby (R23). An older checkpoint is forgotten, because its flush would be refused (R3).
    pub fn handle_promotion(&mut self, opened: &Opened) {
        let trim_point = opened.checkpoint.map(|manifest| manifest.mark).unwrap_or_default();
        self.restored.take_if(|(copy, _)| copy.header.label.id < opened.min_peer_checkpoint);
        // One with the same calls stays, because it may have a later state (R31).
        self.replayed.take_if(|replayed| replayed.last_call.sequence < trim_point.sequence);
        self.restore_point = self.restore_point.max(trim_point.sequence);
        let mut usages = std::mem::take(&mut self.standby_usages).into_iter();
        if let Some((_, usage)) = usages.rfind(|&(sequence, _)| sequence <= trim_point.sequence) {
            self.schedule.record_trim(usage);
        }
    }

    /// Returns whether a peer may get a checkpoint of the replay after the call `sequence`. One
    /// without a new call would make a process that always crashes look as if it made progress.
    fn is_replay_shareable(&self, context: &Context, sequence: Sequence) -> bool {
        self.sharing.is_some()
            && context.options.assignment.is_some()
            && sequence > self.restore_point
    }

    /// Keeps `data`, the state after the replayed call `last_call`, without flushing it (R8). Unless
    /// `has_reported_frontier`, no peer gets it either (R19).
    pub fn keep_replayed(
        &mut self,
        context: &mut Context,
        last_call: LastCall,
        data: CheckpointData,
        durability: Durability,
        has_reported_frontier: bool,
    ) {
        let is_shareable =
            has_reported_frontier && self.is_replay_shareable(context, last_call.sequence);
        if is_shareable {
            self.release_newest(context);
        }
        self.has_replay_waited |= durability != Durability::Eventual;
        let (part_counts, usage) = (self.part_counts, self.schedule.get_usage(context.now));
        self.replayed =
            Some(ReplayedCheckpoint { durability, last_call, part_counts, data, usage });
        self.schedule.record_pause(context.now);
        if is_shareable {
            self.adopt_replayed(context);
        }
    }

    /// Keeps `data`, the part after `last_call`, for the `finish` alone.
    pub fn keep_undue_part(&mut self, now: Instant, last_call: LastCall, data: CheckpointData) {
        let (part_counts, usage) = (self.part_counts, self.schedule.get_usage(now));
        let durability = Durability::Eventual;
        self.undue_part =
            Some(ReplayedCheckpoint { durability, last_call, part_counts, data, usage });
        self.parts.iter_mut().for_each(|parts| parts.record_undue_part());
    }

    /// Makes `replayed` the newest checkpoint of this incarnation.
    pub(super) fn adopt_replayed(&mut self, context: &mut Context) {
        let ReplayedCheckpoint { durability, last_call, part_counts, data, usage } =
            self.replayed.take().expect("the caller has seen the checkpoint");
        self.restored = None;
        self.schedule.record_adoption(usage, data.get_length());
        let mut checkpoint = self.create_checkpoint(context, last_call, data, usage);
        (checkpoint.label.part_counts, checkpoint.durability) = (part_counts, durability);
        self.add_checkpoint(context, checkpoint);
    }

    /// A replay may end in the middle of a step, where the program cannot save its state. So it keeps a
    /// checkpoint at least as often as the retention limit would have made one due.
    pub fn is_due_in_replay(&self, context: &Context, now: Instant, sequence: Sequence) -> bool {
        let (schedule, kept_usage) =
            (&self.schedule, self.replayed.as_ref().map(|replayed| replayed.usage));
        let is_lent =
            self.sharing.as_ref().is_some_and(|sharing| sharing.unreplicated_since().is_some());
        let is_due_for_peers = match is_lent {
            true => schedule.is_due_for_replay(now),
            false => schedule.has_replay_period_ended(now) || self.was_released(),
        };
        let is_due = schedule.is_due_for_retention(kept_usage)
            || (is_due_for_peers && self.is_replay_shareable(context, sequence));
        if is_due {
            schedule.record_due_answer(now);
        }
        is_due
    }

    /// Flushes the newest checkpoint as one that the program waits for.
    pub fn await_newest(&mut self) {
        self.urgent_counter = self.last_counter;
    }

    /// Flushes a waited checkpoint that has the calls of the restored one, but may have a later state.
    /// Before a new call has completed, its commit would make a process that always crashes look as if
    /// it made progress. Returns whether the call has to wait for that flush.
    pub fn handle_new_call(&mut self, context: &mut Context) -> bool {
        let has_replay_waited = std::mem::take(&mut self.has_replay_waited);
        if has_replay_waited {
            if self.replayed.is_some() {
                self.adopt_replayed(context);
            }
            self.await_newest();
        }
        has_replay_waited
    }

    /// Returns whether such a flush is in progress, or can start.
    pub fn has_awaited_checkpoint(&self) -> bool {
        self.is_awaited() && self.has_unflushed()
    }

    /// Starts to check the replay budget, and flushes the newest checkpoint that was restored from a
    /// peer or saved in the replay (R18). The frontier call must have been checked, so that a divergent
    /// replay replaces no durable checkpoint (R8).
    pub fn handle_frontier(&mut self, context: &mut Context) {
        let mut monitor = RecoveryMonitor::new(context.now, &self.schedule);
        if let Some(newest) = &self.newest {
            monitor.record_checkpoint(newest.label.id, newest.usage);
        }
        self.recovery_monitor = Some(monitor);
        let is_newer =
            |checkpoint: &ReplayedCheckpoint| checkpoint.last_call.sequence > self.restore_point;
        if self.replayed.as_ref().is_some_and(is_newer) {
            self.has_replay_waited = false;
            self.adopt_replayed(context);
        } else if let Some((CheckpointCopy { header, data }, usage)) = self.restored.take() {
            let mut checkpoint =
                self.create_checkpoint(context, header.label.last_call, data.into(), usage);
            checkpoint.digest = Some(header.digest);
            checkpoint.label.part_counts = header.label.part_counts;
            // It had left the process of its author, whose output was therefore synced.
            self.set_newest(checkpoint);
        }
        self.requested_counter = self.last_counter;
    }
}
