//! The exchange in which a replica asks its peers what they know of its disk and of the membership.

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_state::StateMachine;
use tuplelog_storage::{LogMark, LogStore, Trust};

use super::Replica;
use super::admission::VerificationState;
use crate::config::count_ticks;
use crate::consensus::MAX_COUNTER;
use crate::context::{Context, Resources};
use crate::job::ReplicaFault;
use crate::message::{Body, CheckResponse, CheckStage, LogPosition, ReplicaView};
use crate::peers::{Peer, UnverifiedBoot};

const CHECK_INTERVAL_TICKS: u64 = count_ticks(100);
const SAVE_MARKS_INTERVAL_TICKS: u64 = count_ticks(500);
/// How long a replica waits for the placement or the membership that lists a new member with entries.
const JOIN_TIMEOUT_TICKS: u64 = count_ticks(10_000);

/// Updates what `peer` has reported with a `response` of its boot `peer_boot_id`.
///
/// A superseded process can answer beside its successor, from an outdated log. Only a process that
/// has synced the mark of the requester has shown that it still owned the log then.
fn record_response(peer: &mut Peer, peer_boot_id: u64, response: CheckResponse) {
    let is_other_boot = peer.check_boot_id != peer_boot_id;
    let check = match peer.check.clone() {
        Some(earlier) if is_other_boot && earlier.needs_announcement => response,
        Some(earlier) if is_other_boot && response.needs_announcement => {
            // Without a membership from this peer, the requester never asks it to sync the mark.
            if matches!(earlier.view, ReplicaView::Applying) {
                peer.check = Some(CheckResponse { view: response.view, ..earlier });
            }
            return;
        }
        Some(earlier) => merge_responses(earlier, response),
        None => response,
    };
    (peer.check, peer.check_boot_id) = (Some(check), peer_boot_id);
}

/// Returns whether the log, which lacks the evidence in `response`, was admitted without it in an earlier
/// boot, as its rollback marker or its stored history shows.
fn has_restarted_since_restore(resources: &Resources, response: &CheckResponse) -> bool {
    resources.opening_trust == Trust::Trusted
        || resources.config.stored_history.conflicts_with(&response.history)
}

/// Combines two responses of one peer to the same boot, in the order of their arrival.
fn merge_responses(earlier: CheckResponse, mut later: CheckResponse) -> CheckResponse {
    match later.view {
        // The peer may have given the earlier response from an old disk.
        ReplicaView::Retired => return later,
        ReplicaView::Applying => later.view = earlier.view,
        _ => {}
    }
    // Each response covers all that the peer had committed before this boot. Only one that follows the
    // announcement also covers what it has since committed with the source of a copied directory.
    later.position = match (earlier.needs_announcement, later.needs_announcement) {
        (true, false) => later.position,
        (false, true) => earlier.position,
        _ => later.position.min(earlier.position),
    };
    later
}

impl<M: StateMachine, T> Replica<M, T> {
    /// Registers every listed peer, and asks those that have not responded.
    pub(super) fn check_peers(&mut self, context: &mut Context<M, T>) {
        let tick = context.resources.tick;
        let stage = self.get_check_stage(context);
        let is_unverified = stage != CheckStage::Trusted;
        let reported = if is_unverified { self.list_required_peers() } else { Vec::new() };
        let placed = (self.placement.iter())
            .flat_map(|placement| placement.members.iter().chain(&placement.retiring).copied());
        for member in self.membership.iter_members().chain(placed).chain(reported) {
            if member.replica != self.address.replica {
                self.peers.register_peer(member, tick);
            }
        }
        self.peers.forget_former_peers(tick);
        let is_waiting = is_unverified || self.is_readmission_blocked(tick);
        for peer in self.peers.iter_mut() {
            let is_due =
                peer.check_request_tick.is_none_or(|last| tick - last >= CHECK_INTERVAL_TICKS);
            // The responses can improve: a peer may apply more, or lose the end of its log.
            if is_due && (peer.check.is_none() || is_waiting) {
                peer.check_request_tick = Some(tick);
                let evidence = peer.check.as_ref().and_then(|check| check.evidence);
                let request = Body::CheckRequest(stage, evidence);
                context.resources.send_message(self.address, peer.member, request);
            }
        }
        self.finish_checking(context);
    }

    fn get_unverified_boot(&self, member: Member, boot_id: u64) -> UnverifiedBoot {
        let boot = self.peers.get_peer(member.replica).and_then(|peer| peer.unverified_boot);
        (boot.filter(|boot| boot.boot_id == boot_id))
            .unwrap_or(UnverifiedBoot { boot_id, ..Default::default() })
    }

    /// Starts to sync the `mark` that `from` announces in `stage`, and returns whether it did. It does
    /// not use the Raft node, so a stopped replica can call it.
    ///
    /// An announcement replaces only `contained_evidence`. So of two copies of a store that announce
    /// at the same time, one gets the mark of the other and retires.
    pub fn record_announcement(
        &mut self,
        resources: &mut Resources,
        from: Member,
        mark: LogMark,
        stage: CheckStage,
        contained_evidence: Option<LogMark>,
    ) -> bool {
        let evidence = self.peers.marks.get_highest_mark(from);
        let may_announce = evidence == contained_evidence
            || evidence.is_some_and(|evidence| evidence.boot_id == mark.boot_id);
        let mut boot = self.get_unverified_boot(from, mark.boot_id);
        let is_announcing = matches!(stage, CheckStage::Announcing | CheckStage::CatchingUp(_));
        if !is_announcing || !may_announce || boot.mark_ticket.is_some() {
            return false;
        }
        self.peers.marks.record_mark(from, mark);
        self.save_marks(resources);
        boot.mark_ticket = Some(resources.store.flush_lazy_record(self.address.shard));
        if let Some(peer) = self.peers.register_peer(from, resources.tick) {
            peer.unverified_boot = Some(boot);
        }
        true
    }

    /// Does what `from`, whose log is at `mark`, needs in `stage`. Later responses have the result.
    pub(super) fn handle_check_request(
        &mut self,
        resources: &mut Resources,
        from: Member,
        mark: LogMark,
        stage: CheckStage,
        contained_evidence: Option<LogMark>,
    ) {
        if self.record_announcement(resources, from, mark, stage, contained_evidence) {
            return;
        }
        let mut boot = self.get_unverified_boot(from, mark.boot_id);
        let term = self.node.get_term();
        match stage {
            CheckStage::Verifying
                if self.node.is_leader() && boot.barrier.is_none_or(|own| own.term != term) =>
            {
                let index = self.node.append_entries([Bytes::new()]);
                boot.barrier = Some(LogPosition { term, index });
            }
            CheckStage::CatchingUp(previous) => {
                return self.read_log_tail(resources, from, previous);
            }
            _ => return,
        }
        if let Some(peer) = self.peers.register_peer(from, resources.tick) {
            peer.unverified_boot = Some(boot);
        }
    }

    /// Returns what the replica knows, for the boot `boot_id` of `requester`.
    pub fn build_check_response(
        &self,
        store: &LogStore,
        requester: Member,
        boot_id: u64,
    ) -> CheckResponse {
        let commit_index = self.node.get_commit_index();
        let boot = self.get_unverified_boot(requester, boot_id);
        let is_committed = |barrier: &LogPosition| {
            barrier.term == self.node.get_term() && barrier.index <= commit_index
        };
        let view = match self.applied_index < commit_index {
            true => ReplicaView::Applying,
            false => ReplicaView::Applied {
                index: self.applied_index,
                membership: self.membership.clone(),
                is_voter_without_later_change: self.is_admitted()
                    && self.node.is_voter()
                    && !self.node.may_change_membership_after(self.applied_index),
            },
        };
        CheckResponse {
            boot_id,
            evidence: self.peers.marks.get_highest_mark(requester),
            term: self.node.get_term(),
            position: self.node.get_last_position(),
            view,
            barrier: boot.barrier.filter(is_committed),
            needs_announcement: boot
                .mark_ticket
                .is_none_or(|ticket| ticket > store.get_durable_ticket()),
            peer_marks: self.peers.marks.list_marks(),
            ..Default::default()
        }
    }

    pub(super) fn handle_check_response(
        &mut self,
        context: &mut Context<M, T>,
        from: Member,
        mark: LogMark,
        mut response: CheckResponse,
    ) -> Result<(), ReplicaFault> {
        let Resources { store, tick, history, .. } = &context.resources;
        let has_other_history = history.conflicts_with(&response.history);
        if has_other_history
            && let Some(peer) = self.peers.register_peer(from, *tick)
            && !std::mem::replace(&mut peer.has_other_history, true)
        {
            let (shard, peer) = (self.address.shard, from.store);
            tracing::warn!(%shard, %peer, "ignoring a peer that a restore has separated from this store");
        }
        // Without a recorded response, the replica accepts nothing from `from`, and asks it again.
        if let Some(evidence) = response.evidence.filter(|mark| !store.contains_mark(*mark)) {
            let is_known = self.is_known_peer(from);
            let is_own_boot = evidence.boot_id == store.get_mark().boot_id;
            if !has_other_history && (is_known || is_own_boot || self.lacks_live_peers()) {
                // The group may have acknowledged writes since it has continued without a lost store.
                let is_forked = self.may_have_served(context)
                    && !is_own_boot
                    && context.lost_stores.contains(&from.store);
                return Err(match is_forked {
                    true => ReplicaFault::Forked { peer: from.store },
                    false => ReplicaFault::Stale { peer: from.store },
                });
            }
            // A member that the current control leader is adding has only inherited the mark. The next
            // placement lists it, and its next response then retires this replica. Entries may instead be
            // those of an abandoned history, so their response is only delayed, as the network may delay it.
            let is_joining = self.placement.is_some()
                && response.history == *history
                && self.may_have_served(context)
                && (response.position == LogPosition::default()
                    || *tick - *self.joining_peer_tick.get_or_insert(*tick) < JOIN_TIMEOUT_TICKS);
            // `from` may have joined in a history that a restore of the whole group has abandoned. Replica
            // ids rise, so it is a former member instead if a current one has a higher id.
            if !is_known
                && !is_joining
                && self
                    .find_newest_membership()
                    .iter_members()
                    .all(|member| member.replica <= from.replica)
                && !self.verification_peers.iter().any(|peer| peer.store == from.store)
                && !context.lost_stores.contains(&from.store)
                && !has_restarted_since_restore(&context.resources, &response)
            {
                self.unknown_observer = Some(from);
            }
            return Ok(());
        }
        if has_other_history {
            return Ok(());
        }
        if response.boot_id == store.get_mark().boot_id
            && response.term < MAX_COUNTER
            && let Some(peer) = self.peers.register_peer(from, *tick)
        {
            self.leader_barrier = self.leader_barrier.or(response.barrier);
            let peer_marks = std::mem::take(&mut response.peer_marks);
            record_response(peer, mark.boot_id, response);
            self.inherit_marks(context, peer_marks);
            self.finish_checking(context);
        }
        Ok(())
    }

    /// Keeps a replica out of Raft that an unknown store has proved old. If its peers admit it without
    /// reporting that store, they were restored too, and may have acknowledged writes since.
    pub(super) fn check_unknown_observer(
        &self,
        context: &Context<M, T>,
    ) -> Result<(), ReplicaFault> {
        match self.unknown_observer {
            Some(peer) if self.is_known_peer(peer) => Err(ReplicaFault::Stale { peer: peer.store }),
            Some(peer) if self.may_have_served(context) => {
                Err(ReplicaFault::Forked { peer: peer.store })
            }
            _ => Ok(()),
        }
    }

    /// A replica whose peers are all declared lost is verified, but can commit nothing.
    fn may_have_served(&self, context: &Context<M, T>) -> bool {
        self.admission != VerificationState::Checking && self.has_known_majority(context)
    }

    /// Returns whether a membership or the placement lists `peer`, or it has answered a check. If the
    /// disk is old, a required peer or a placement reports each member that has joined since.
    fn is_known_peer(&self, peer: Member) -> bool {
        let mut members = self.membership.iter_members().chain(self.list_required_peers());
        members.any(|member| member.store == peer.store) || self.get_response(&peer).is_some()
    }

    /// Returns whether no required peer has a replica left that could report a later membership.
    fn lacks_live_peers(&self) -> bool {
        let is_deleted = |peer: &Member| {
            self.get_response(peer).is_some_and(|check| matches!(check.view, ReplicaView::Deleted))
        };
        self.applied_index >= self.node.get_commit_index()
            && self.list_required_peers().iter().all(is_deleted)
    }

    /// A new replica takes the place of one that could prove the source of a moved directory old.
    fn inherit_marks(&mut self, context: &mut Context<M, T>, marks: Vec<(Member, LogMark)>) {
        if self.is_new() {
            for (sender, mark) in marks {
                if sender.store != context.store_id {
                    self.peers.marks.record_mark(sender, mark);
                }
            }
            self.save_marks(&mut context.resources);
        }
    }

    /// Lets the marks of the peers reach the disk with the next write.
    pub(super) fn save_marks(&self, resources: &mut Resources) {
        resources.store.set_lazy_record(self.address.shard, self.peers.marks.encode());
    }

    /// Saves the marks that arrive after the last write of a shard. An idle shard saves none: each
    /// save raises the mark of this log, which its peers would then save.
    pub(super) fn save_last_marks(&mut self, resources: &mut Resources) {
        if !resources.tick.is_multiple_of(SAVE_MARKS_INTERVAL_TICKS) {
            return;
        }
        let progress = (self.node.get_term(), self.node.get_commit_index());
        self.saved_progress.push_back(progress);
        if self.saved_progress.len() <= 2 || self.saved_progress.pop_front() != Some(progress) {
            self.save_marks(resources);
        }
    }
}
