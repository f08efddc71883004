//! The proposals and the confirmations of a leader.

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::ShardKind;
use tuplelog_state::StateMachine;

use super::Replica;
use crate::config::count_ticks;
use crate::context::{Context, Resources};
use crate::event::Event;
use crate::leadership::Leadership;
use crate::membership::Health;

/// A leader steps down once its own disk has blocked the shard for this long.
const HUNG_DISK_TICKS: u64 = count_ticks(3_000);
/// The time in which a new connection to a follower should deliver an entry.
const RECONNECTION_TICKS: u64 = count_ticks(1_000);

impl<M: StateMachine, T> Replica<M, T> {
    /// Makes `leadership` agree with the role of the Raft node.
    pub(super) fn update_leadership(&mut self, context: &mut Context<M, T>) {
        let term = self.node.is_leader().then_some(self.node.get_term());
        if term != self.leadership.as_ref().map(|leadership| leadership.term) {
            let commit_index = self.node.get_commit_index();
            self.end_leadership(context);
            self.leadership = term.map(|term| Leadership::new(term, commit_index));
        }
    }

    pub fn resign_leadership(&mut self, context: &mut Context<M, T>) {
        if self.node.is_leader() {
            self.node.step_down();
        }
        self.end_leadership(context);
    }

    /// Returns whether the disk of this leader has blocked the shard for `HUNG_DISK_TICKS`, and the
    /// other voters can elect a successor. It is called on every tick.
    ///
    /// The evidence is a voter that stays ahead of the leader, or that waits for one read. It does
    /// not depend on the commit index, which a hung disk can block too. A write that is merely late
    /// is no evidence: if all disks stall, an election does not help.
    pub(super) fn detect_hung_disk(&mut self, tick: u64) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let (applied_index, persisted_index) =
            (self.applied_index, self.node.get_persisted_index());
        let get_responsive_peer =
            |id| self.peers.get_peer(id).filter(|peer| peer.is_responsive(tick));
        let mut is_blocked = false;
        for (&id, follower) in &mut leadership.followers {
            let is_voter = self.membership.voters.iter().any(|voter| voter.replica == id);
            let (Some(peer), Some(progress)) =
                (get_responsive_peer(id).filter(|_| is_voter), self.node.get_progress(id))
            else {
                follower.ahead_since = None;
                continue;
            };
            let is_ahead =
                progress.matched_index > persisted_index || peer.applied_index > applied_index;
            let earlier = follower.ahead_since.filter(|(index, _)| *index == applied_index);
            follower.ahead_since = is_ahead.then(|| earlier.unwrap_or((applied_index, tick)));
            let ahead_tick = follower.ahead_since.map(|(_, start_tick)| start_tick);
            let read_tick = follower.entry_read.map(|_| follower.entry_read_tick);
            is_blocked |= (ahead_tick.into_iter().chain(read_tick))
                .any(|start_tick| tick - start_tick >= HUNG_DISK_TICKS);
        }
        is_blocked
            && leadership.detect_apply_stall(tick, applied_index, self.node.get_last_index())
            && self.membership.is_quorum(|voter| {
                voter.replica != self.address.replica
                    && get_responsive_peer(voter.replica).is_some()
            })
    }

    /// Returns whether the entries of this leader reach no quorum although its heartbeats do, as when its
    /// large packets are lost, and the other voters can elect a successor.
    ///
    /// A slow link is no evidence. A follower counts only after a connection to it has failed, if it has
    /// acknowledged nothing for `RECONNECTION_TICKS` since. So one failure ends at most one term.
    pub(super) fn detect_lost_entries(&self, tick: u64) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let is_cut_off = |id| {
            let failure = leadership.followers.get(&id).and_then(|own| own.connection_failure);
            failure.zip(self.node.get_progress(id)).is_some_and(
                |((index, start_tick), progress)| {
                    progress.matched_index == index && tick - start_tick >= RECONNECTION_TICKS
                },
            )
        };
        let is_responsive = |voter| self.get_health(voter, tick) != Health::Silent;
        self.membership.voters.iter().any(|voter| is_cut_off(voter.replica))
            && !self.membership.is_quorum(|own| is_responsive(*own) && !is_cut_off(own.replica))
            && (self.membership)
                .is_quorum(|own| own.replica != self.address.replica && is_responsive(*own))
    }

    /// Returns whether this leader is too slow to transfer its leadership, and the voters that are not evicted can
    /// elect a successor. Either a transfer has timed out, or it would first have to send entries that are late.
    pub(super) fn detect_slow_transfer(&self, tick: u64) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let is_responsive = |voter| self.get_health(voter, tick) != Health::Silent;
        let has_failed =
            tick < leadership.next_transfer_tick && !self.node.is_transferring_leadership();
        let has_late_entries = !(self.membership)
            .is_quorum(|own| is_responsive(*own) && !self.is_follower_late(*own, tick));
        (has_failed || has_late_entries)
            && self.membership.is_quorum(|own| {
                own.replica != self.address.replica
                    && is_responsive(*own)
                    && !self.is_evicted(own.replica)
            })
    }

    pub(super) fn end_leadership(&mut self, context: &mut Context<M, T>) {
        let Some(leadership) = self.leadership.take() else { return };
        self.wake_peers(&mut context.resources);
        context.resources.store.set_follower_index(self.address.shard, None);
        context.unapplied_bytes -= leadership.proposals.sum_lengths();
        for export in leadership.followers.into_values().filter_map(|follower| follower.export) {
            export.end(&mut context.resources);
        }
        if leadership.is_started {
            let shard = self.address.shard;
            tracing::debug!(%shard, term = leadership.term, "leadership ended");
            context.push_event(Event::LeadershipEnded { shard });
        }
    }

    fn get_started_leadership(&mut self) -> Option<&mut Leadership<T>> {
        self.leadership.as_mut().filter(|leadership| leadership.is_started)
    }

    pub fn propose(&mut self, context: &mut Context<M, T>, command: &M::Command, token: T) {
        if let Some(leadership) = self.get_started_leadership() {
            let target_bytes = context.resources.config.entry_target_bytes;
            context.unapplied_bytes +=
                leadership.proposals.push_command(command, token, target_bytes);
        }
    }

    pub fn propose_urgent(&mut self, context: &mut Context<M, T>, command: &M::Command, token: T) {
        if let Some(leadership) = self.get_started_leadership() {
            context.unapplied_bytes += leadership.proposals.push_urgent_command(command, token);
        }
    }

    pub fn confirm_leadership(&mut self, token: T) {
        if let Some(leadership) = self.get_started_leadership() {
            leadership.confirmations.push_request(token);
        }
    }

    /// Hands the queued requests to the Raft node. Commands wait while the pipeline is full, unless
    /// they fill an entry, and during a transfer of the leadership, which may still be abandoned.
    pub(super) fn submit_requests(&mut self, context: &mut Context<M, T>) {
        if context.resources.config.waits_for_followers {
            self.update_lag_limits(&context.resources);
        }
        let Some(leadership) = &mut self.leadership else { return };
        let (resources, last_index) = (&mut context.resources, self.node.get_last_index());
        // A blocked call tests its shard with a confirmed read, which must not succeed while a hung
        // disk keeps that call from committing. A full log still answers, for `tuplelog status`.
        leadership.confirmations.is_paused = self.address.shard.kind == ShardKind::Tuple
            && leadership.detect_apply_stall(resources.tick, self.applied_index, last_index)
            && resources.get_pressure() < Pressure::Exhausted;
        if leadership.confirmations.can_start_round() {
            let ticket = self.writes.request_ownership_check(resources);
            self.node.request_read_index(leadership.confirmations.start_round(ticket));
        }
        if self.node.is_transferring_leadership() {
            return;
        }
        let uncommitted_count = last_index - self.node.get_commit_index();
        if uncommitted_count < resources.config.pipeline_entry_count
            && !leadership.proposals.has_sealed_entry()
        {
            leadership.proposals.seal_entry();
        }
        let entries = leadership.take_allowed_entries();
        if !entries.is_empty() {
            self.node.append_entries(entries);
        }
    }

    /// The replicas of a follower share its disk, so each gets a share of what may be unwritten
    /// there. The hosts of a cluster have about the same number of replicas.
    fn update_lag_limits(&mut self, resources: &Resources) {
        let Resources { store, config, tick, .. } = resources;
        let window_bytes = config.uncommitted_limit_bytes.div_ceil(store.count_replicas() as u64);
        for index in 0..self.membership.voters.len() + self.membership.learners.len() {
            let Some(member) = self.membership.iter_members().nth(index) else { continue };
            // Entries that pass a follower which the quorum needs would only delay later fences.
            let is_needed = self.is_needed_for_quorum(member, *tick);
            let is_healthy = (self.peers.get_peer(member.replica))
                .is_some_and(|peer| peer.eviction.is_none() && peer.is_responsive(*tick))
                && !self.is_follower_yielding(member, *tick);
            let leadership = self.leadership.as_mut();
            let Some(follower) = leadership.and_then(|own| own.followers.get_mut(&member.replica))
            else {
                continue;
            };
            let limit = &mut follower.lag_limit;
            if is_needed {
                limit.restart_timeout(*tick);
            }
            match self.node.get_progress(member.replica).filter(|_| is_needed || is_healthy) {
                Some(progress) => {
                    let shard = self.address.shard;
                    limit.update_allowance(store, shard, progress, window_bytes, *tick);
                }
                None => limit.lift_limit(),
            }
        }
    }

    /// Reports the finished confirmations. Returns whether another round can start.
    pub(super) fn finish_confirmations(&mut self, context: &mut Context<M, T>) -> bool {
        let Some(leadership) = &mut self.leadership else { return false };
        let passed_ticket = context.resources.store.get_passed_ownership_ticket();
        while let Some(tokens) =
            leadership.confirmations.pop_confirmed(self.applied_index, passed_ticket)
        {
            for token in tokens {
                context.push_event(Event::Confirmed { shard: self.address.shard, token });
            }
        }
        leadership.confirmations.can_start_round()
    }
}
