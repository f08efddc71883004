//! Keeps the newest checkpoint, and decides when it goes to the agent and when to the servers.
//!
//! Without an agent, each checkpoint is flushed as soon as the last flush has ended. With one, a
//! holder bounds the replay, and a flush is needed only to trim the log (R18), when no holder takes
//! the checkpoint, and before the job stops. One of several streams only reports these needs; see [`parts`].

mod admission;
mod coordinator;
pub(crate) mod data;
mod flush;
mod flush_policy;
mod handover;
mod parts;
pub(crate) mod peer_replication;
pub(crate) mod period;
pub(crate) mod recovery_monitor;
mod released;
mod replay;
pub(crate) mod schedule;
pub(crate) mod start_time;
mod streamed_rate;
mod unsynced;
pub(crate) mod upload;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{CheckpointId, Digest, Sequence};
use tuplelog_protocol::parts::CommitKind;
use tuplelog_protocol::peer::{CallPartCounts, CheckpointCopy, CheckpointLabel, OutputState};

use crate::agent::AgentEvent;
use crate::checkpoint::admission::FlushGoal;
use crate::checkpoint::data::CheckpointData;
use crate::checkpoint::flush::Flusher;
use crate::checkpoint::handover::{Handover, Pause};
use crate::checkpoint::parts::Parts;
use crate::checkpoint::peer_replication::PeerReplication;
use crate::checkpoint::recovery_monitor::RecoveryMonitor;
use crate::checkpoint::released::ReleasedCheckpoint;
use crate::checkpoint::replay::ReplayedCheckpoint;
use crate::checkpoint::schedule::{CheckpointSchedule, Usage};
use crate::checkpoint::unsynced::UnsyncedCheckpoint;
use crate::context::{CheckpointRequest, Context};
use crate::error::Error;
use crate::event::Event;
use crate::execution::step::Expectation;

/// Whether the program waits for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// It does not. The checkpoint, or a newer one, is flushed in the background.
    Eventual,
    /// It waits for the commit. No peer has a copy before that (R19).
    Immediate,
    /// Like `Immediate`, for `suspend`: after the commit the session fails with `Error::Suspended`.
    Final,
    /// It does not, and no checkpoint is due. The part stays in its process, and is flushed by the `finish` unless
    /// another follows. Only `tuplelog exec` uses it, which saves such a part in all streams or in none.
    AtFinish,
}

#[derive(Clone)]
pub(crate) struct SavedCheckpoint {
    pub label: CheckpointLabel,
    pub data: CheckpointData,
    /// Known once the data has been hashed for the agent.
    pub digest: Option<Digest>,
    pub saved_at: Instant,
    /// Whether its flush may have been put off since before a suspension began.
    pub is_deferred: bool,
    pub durability: Durability,
    usage: Usage,
}

impl SavedCheckpoint {
    fn get_commit_kind(&self, context: &Context) -> CommitKind {
        assert!(
            !context.is_barrier_closed && !context.is_read_only(),
            "R24 or R26 forbids this commit"
        );
        match self.durability {
            Durability::Final => CommitKind::Final,
            _ if self.is_deferred || context.is_cooperative => CommitKind::Deferred,
            _ => CommitKind::Current,
        }
    }
}

pub(crate) struct Checkpointer {
    pub schedule: CheckpointSchedule,
    /// Unused if `parts` is present.
    flusher: Flusher,
    /// Present if the worker has several streams, and this session may change it.
    parts: Option<Box<Parts>>,
    /// `None` until the process is live.
    recovery_monitor: Option<RecoveryMonitor>,
    /// `None` without an agent, while its machine is short of memory, or after a streamed checkpoint (R45).
    sharing: Option<PeerReplication>,
    /// A peer checkpoint of an earlier incarnation, until the frontier call has been checked.
    restored: Option<(CheckpointCopy, Usage)>,
    /// The last checkpoint of the replay, until the program saves a newer one.
    replayed: Option<ReplayedCheckpoint>,
    /// The last part, if that has [`Durability::AtFinish`].
    undue_part: Option<ReplayedCheckpoint>,
    /// The last call that the restored checkpoint includes, or the durable one at a promotion.
    restore_point: Sequence,
    /// Whether the program has waited for a checkpoint of the replay, whose flush is yet to be requested.
    has_replay_waited: bool,
    /// The usage after each call of a standby, any of which may become the trim point.
    standby_usages: Vec<(Sequence, Usage)>,
    /// At most two checkpoints that are newer than `newest`, and wait for a sync (R32).
    unsynced: VecDeque<UnsyncedCheckpoint>,
    /// The newest checkpoint that may leave the process.
    newest: Option<SavedCheckpoint>,
    /// The newest checkpoint, while it is unflushed and only other machines have its data.
    released: Option<ReleasedCheckpoint>,
    /// Whether the agent has yet to answer the request for that.
    is_fetching: bool,
    /// What the last call has left in the log.
    part_counts: CallPartCounts,
    last_counter: u64,
    committed_counter: u64,
    /// The newest checkpoint that a holder has received.
    held_counter: u64,
    /// The checkpoints up to this counter are flushed without delay.
    requested_counter: u64,
    /// The program or a suspension waits for the checkpoints up to this counter.
    urgent_counter: u64,
    /// A suspension with a lower job revision has ended, or has been seen already.
    min_suspension_revision: u64,
    /// Whether no checkpoint has started since the last suspension was seen.
    is_due_for_suspension: bool,
    /// Whether a `finish` waits for the flush of the newest checkpoint.
    is_finishing: bool,
    handover: Option<Handover>,
    pause: Option<Pause>,
    /// Less than the lease, after which the control leader takes a call for blocked.
    pause_timeout: Duration,
}

impl Checkpointer {
    pub fn new(context: &mut Context, opened: &Opened) -> Self {
        let opened_trim_point =
            opened.checkpoint.map(|checkpoint| checkpoint.mark).unwrap_or_default();
        Self {
            schedule: CheckpointSchedule::new(context, opened),
            flusher: Flusher::new(opened.space.get_checkpoint_shards()),
            parts: (context.has_other_streams() && !context.is_read_only())
                .then(|| Box::new(Parts::new(opened))),
            recovery_monitor: None,
            sharing: context.options.peer_checkpoints.map(|_| PeerReplication::default()),
            restored: None,
            replayed: None,
            undue_part: None,
            restore_point: opened_trim_point.sequence,
            has_replay_waited: false,
            standby_usages: Vec::new(),
            unsynced: VecDeque::new(),
            newest: None,
            released: None,
            is_fetching: false,
            part_counts: CallPartCounts::default(),
            last_counter: 0,
            committed_counter: 0,
            held_counter: 0,
            requested_counter: 0,
            urgent_counter: 0,
            min_suspension_revision: opened.job_revision,
            is_due_for_suspension: false,
            is_finishing: false,
            handover: None,
            pause: None,
            pause_timeout: opened.lease / 2,
        }
    }

    pub fn record_call(&mut self, context: &Context, sequence: Sequence, expectation: Expectation) {
        let Expectation { determinant_count, shard_count, .. } = expectation;
        self.part_counts = CallPartCounts { determinant_count, shard_count };
        self.schedule.record_call(determinant_count, expectation.is_take);
        if context.is_standby() && determinant_count > 0 {
            self.standby_usages.push((sequence, self.schedule.get_usage(context.now)));
        }
    }

    fn is_live(&self) -> bool {
        self.recovery_monitor.is_some()
    }

    pub fn start(
        &mut self,
        context: &mut Context,
        last_call: LastCall,
        data: CheckpointData,
        durability: Durability,
    ) -> CheckpointId {
        assert!(self.restored.is_none(), "a live process has adopted its restored checkpoint");
        (self.replayed, self.undue_part) = (None, None);
        // Data in the memory of the program is yet to be copied into a buffer.
        self.release_newest(context);
        let is_urgent =
            std::mem::take(&mut self.is_due_for_suspension) || durability != Durability::Eventual;
        let usage = self.schedule.record_checkpoint_start(context.now, data.get_length());
        let mut checkpoint = self.create_checkpoint(context, last_call, data, usage);
        checkpoint.durability = durability;
        checkpoint.is_deferred &= !is_urgent;
        let id = checkpoint.label.id;
        if is_urgent || (self.is_handing_over() && self.sharing.is_none()) {
            self.urgent_counter = id.counter;
        }
        self.pause_if_requested(context.now);
        self.add_checkpoint(context, checkpoint);
        id
    }

    fn create_checkpoint(
        &mut self,
        context: &Context,
        last_call: LastCall,
        data: CheckpointData,
        usage: Usage,
    ) -> SavedCheckpoint {
        // It takes over the role of an unflushed checkpoint that it replaces.
        let replaced = self.unsynced.back().map(|unsynced| &unsynced.checkpoint);
        let is_deferred = self.sharing.is_some()
            && replaced.or(self.get_unflushed()).is_none_or(|checkpoint| checkpoint.is_deferred);
        self.last_counter += 1;
        self.released = None;
        if self.sharing.is_none() {
            self.requested_counter = self.last_counter;
        }
        let id = CheckpointId { incarnation: context.incarnation, counter: self.last_counter };
        let label = CheckpointLabel {
            space: context.space,
            process: context.process,
            id,
            last_call: context.options.copy_target.map_or(last_call, |target| target.last_call),
            part_counts: self.part_counts,
            open_token: context.open_token,
            untrimmed_log: self.schedule.describe_untrimmed_log(usage),
            is_unchecked: !self.is_live(),
            previous_id: self.parts.as_ref().and_then(|parts| parts.get_previous_id(id)),
            forecast: self.schedule.forecast_recovery(),
        };
        if let Some(monitor) = &mut self.recovery_monitor {
            monitor.record_checkpoint(label.id, usage);
        }
        SavedCheckpoint {
            label,
            data,
            digest: None,
            saved_at: context.now,
            is_deferred,
            durability: Durability::Eventual,
            usage,
        }
    }

    fn set_newest(&mut self, checkpoint: SavedCheckpoint) {
        if let Some(sharing) = &mut self.sharing {
            sharing.record_checkpoint(checkpoint.saved_at);
        }
        if let (Some(replaced), Some(parts)) = (self.newest.replace(checkpoint), &mut self.parts) {
            parts.keep_part(replaced);
        }
    }

    pub fn is_finishing(&self) -> bool {
        self.is_finishing
    }

    pub fn has_parts(&self) -> bool {
        self.parts.is_some()
    }

    /// Returns whether the newest checkpoint has committed.
    pub fn is_flushed(&self) -> bool {
        self.last_counter == self.committed_counter
    }

    /// Returns whether the program or a suspension waits for a flush.
    pub fn is_awaited(&self) -> bool {
        self.urgent_counter > self.committed_counter
    }

    fn get_unflushed(&self) -> Option<&SavedCheckpoint> {
        self.newest.as_ref().filter(|newest| newest.label.id.counter > self.committed_counter)
    }

    /// Returns whether this process has the data of a checkpoint that is not durable.
    fn has_unflushed(&self) -> bool {
        self.get_unflushed().is_some() || !self.unsynced.is_empty()
    }

    /// Offers the newest checkpoint to the agent, and starts its flush, if either is due.
    pub fn advance(&mut self, context: &mut Context) -> Result<(), Error> {
        self.adopt_synced(context);
        self.fetch_released_if_due(context);
        self.offer_checkpoint(context, None);
        if self.parts.is_some() {
            self.advance_parts(context)?;
        }
        if context.is_barrier_closed {
            return Ok(());
        }
        self.advance_handover(context);
        if let Some(monitor) = &mut self.recovery_monitor {
            monitor.check_estimate(context, &self.schedule);
        }
        if let Some(newest) =
            self.newest.as_ref().filter(|_| self.parts.is_none() && self.is_live())
            && let Some(deadline) = self.get_flush_deadline(context)
        {
            let length = newest.data.get_length();
            let goal = FlushGoal {
                length,
                part_count: 1,
                growth_bytes: length
                    .saturating_sub(self.schedule.measure_freed_bytes(newest.usage)),
                deadline,
                is_awaited: self.is_flush_awaited(),
                blocked_bytes: self.is_awaited().then(|| self.schedule.measure_pinned_bytes()),
            };
            self.flusher.request_flush(context, newest, goal);
        }
        self.flusher.advance(context)
    }

    /// Offers `unsynced` or else the newest checkpoint to the agent, and returns whether it did. Behind the
    /// replay barrier only the checkpoints of a replay are shared, which a failure voids (R8).
    fn offer_checkpoint(
        &mut self,
        context: &mut Context,
        unsynced: Option<&SavedCheckpoint>,
    ) -> bool {
        let output = unsynced.map_or(OutputState::Synced, |_| OutputState::Unsynced);
        let checkpoint = unsynced.or(self.newest.as_ref());
        let checkpoint = checkpoint.filter(|SavedCheckpoint { label, durability, .. }| {
            (label.id.counter <= self.committed_counter || *durability == Durability::Eventual)
                && (label.is_unchecked || !context.is_barrier_closed)
                && !self.is_fetching
        });
        let is_handing_over = self.is_handing_over();
        let get_deadline = || match is_handing_over {
            true => Duration::ZERO,
            false => self.schedule.get_transfer_deadline(),
        };
        (self.sharing.as_mut()).is_some_and(|sharing| {
            sharing.offer_checkpoint(context, checkpoint, get_deadline, output)
        })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let monitor = self.recovery_monitor.as_ref();
        let check_time = monitor.and_then(|monitor| monitor.poll_timeout(&self.schedule));
        [
            check_time,
            self.parts.as_ref().map_or(self.flusher.poll_timeout(), |parts| parts.poll_timeout()),
            self.poll_sharing_timeout(),
            self.get_agent_sync_timeout(),
            self.get_fetch_time(),
            self.poll_handover_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn is_sharing(&self) -> bool {
        self.sharing.is_some()
    }

    pub fn is_awaiting_agent(&self) -> bool {
        self.is_fetching || self.sharing.as_ref().is_some_and(PeerReplication::is_awaiting_answer)
    }

    pub fn handle_agent_event(&mut self, context: &mut Context, event: AgentEvent) {
        if self.is_fetching
            && matches!(event, AgentEvent::Restored(None) | AgentEvent::Disconnected)
        {
            self.record_fetch_failure();
        }
        self.is_fetching &= !matches!(event, AgentEvent::Restored(_) | AgentEvent::Disconnected);
        match event {
            AgentEvent::Held { id, .. } => self.held_counter = self.held_counter.max(id.counter),
            AgentEvent::CopyLost(id) if id.counter == self.held_counter => self.held_counter = 0,
            AgentEvent::Saved(ref copy) => self.handle_agent_sync(&copy.header.label),
            _ => {}
        }
        if matches!(event, AgentEvent::CopyLost(_) | AgentEvent::HolderLost) {
            self.schedule.record_holder_loss();
        }
        if let AgentEvent::Restored(Some(copy)) = &event {
            self.handle_fetched_copy(context, copy);
        }
        match (&event, &self.sharing) {
            (AgentEvent::StopSharing, _) => self.stop_sharing(context),
            (AgentEvent::ResumeSharing | AgentEvent::Disconnected, None)
                if self.schedule.streamed_rate.is_none() =>
            {
                let config = context.options.peer_checkpoints;
                self.sharing = config.map(|_| PeerReplication::default());
                self.schedule.set_period(context, config);
            }
            _ => {}
        }
        if let (Some(monitor), AgentEvent::Held { id, .. }) = (&mut self.recovery_monitor, &event) {
            monitor.record_replication(context.now, *id);
        }
        if let Some(sharing) = &mut self.sharing
            && let Some((duration, cost)) =
                sharing.handle_event(context, event, self.newest.as_mut())
        {
            self.schedule.record_transfer(duration, cost);
        }
    }

    fn stop_sharing(&mut self, context: &Context) {
        if self.sharing.take().is_some() {
            self.requested_counter = self.last_counter;
            self.newest.take_if(|_| self.last_counter == self.committed_counter);
            self.schedule.set_period(context, None);
        }
    }

    /// Makes the incarnation continue as without an agent (R45).
    pub fn record_streamed_checkpoint(&mut self, context: &Context) {
        self.schedule.record_streamed_checkpoint();
        self.recovery_monitor.iter_mut().for_each(RecoveryMonitor::start_reporting);
        self.stop_sharing(context);
    }

    /// Returns whether an upload may be waiting for its source.
    pub fn is_streaming(&self) -> bool {
        self.schedule.streamed_rate.is_some() && self.has_unflushed()
    }

    /// Drops the newest checkpoint so that the next can overwrite it, if another machine has it and
    /// no transfer or flush needs it (R27).
    pub fn release_newest(&mut self, context: &Context) {
        // A flush may need a part until the other streams have saved their next ones.
        if self.parts.is_some() {
            return self.schedule.record_serialization_start(context.now);
        }
        let is_flush_needed = !self.flusher.is_idle()
            || !self.unsynced.is_empty()
            || (self.get_unflushed().is_some() && self.get_flush_deadline(context).is_some());
        let sharing = self.sharing.as_ref().filter(|_| !is_flush_needed);
        let is_overwritable = |newest: &mut SavedCheckpoint| {
            sharing.is_some_and(|sharing| sharing.is_overwritable(newest.label.id))
        };
        if let Some(checkpoint) = self.newest.take_if(is_overwritable) {
            self.record_release(context.now, checkpoint);
        }
    }

    fn was_released(&self) -> bool {
        self.newest.is_none() && self.unsynced.is_empty() && !self.is_flushed()
    }

    /// Returns the expected length of the next checkpoint, if that will have no buffer to overwrite.
    pub fn get_spare_buffer_length(&self) -> Option<u64> {
        let has_no_buffer = self.last_counter == 0 || !self.flusher.is_idle();
        (self.sharing.is_some() && has_no_buffer).then(|| self.schedule.checkpoint_bytes())
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        request: CheckpointRequest,
    ) -> Result<(), Error> {
        if self.parts.is_some() {
            return self.handle_part_acknowledgement(context, request);
        }
        let newest = self.newest.as_ref().expect("a checkpoint is kept until it has committed");
        if let Some((committed, flush_time)) =
            self.flusher.handle_acknowledgement(context, request, newest)
        {
            self.record_commit(context, &committed, flush_time);
        }
        Ok(())
    }

    fn record_commit(
        &mut self,
        context: &mut Context,
        committed: &SavedCheckpoint,
        flush_time: Duration,
    ) {
        let newest = self.newest.as_ref().expect("a checkpoint is kept until it has committed");
        let id = committed.label.id;
        self.committed_counter = id.counter;
        self.schedule.record_commit(
            context,
            committed.usage,
            committed.data.get_length(),
            flush_time,
        );
        context.events.push_back(Event::CheckpointCommitted(id));
        if let Some(monitor) = &mut self.recovery_monitor {
            monitor.record_replication(context.now, id);
        }
        if let Some(sharing) = &mut self.sharing {
            sharing.record_replication(context.now, id, newest);
        }
        self.newest.take_if(|newest| newest.label.id == id && self.sharing.is_none());
    }

    /// Makes one checkpoint due per suspension, however often and late the servers report it. The
    /// newest is flushed meanwhile, because the program may never save another.
    pub fn handle_suspension(&mut self, job_revision: u64) {
        if job_revision >= self.min_suspension_revision {
            self.min_suspension_revision = job_revision.saturating_add(1);
            self.is_due_for_suspension = true;
            self.urgent_counter = self.last_counter;
        }
    }

    pub fn is_due(&self, context: &Context, now: Instant) -> bool {
        let schedule = &self.schedule;
        // A flush that still waits for its admission takes a newer checkpoint at no cost.
        let can_use_newer = self.sharing.is_some() || !self.flusher.is_uploading();
        let is_due = self.is_due_for_suspension
            || self.is_due_for_handover()
            || self.was_released()
            || schedule.is_due_for_retention(None)
            || (can_use_newer && schedule.is_due_for_replay(now))
            || schedule.is_due_for_reservation(context.router.reservation());
        if is_due {
            schedule.record_due_answer(now);
        }
        is_due
    }
}
