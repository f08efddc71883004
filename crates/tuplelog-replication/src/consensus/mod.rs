//! The only owner of raft-rs. [`RaftNode`] offers it in the types of this crate, and keeps the
//! workarounds that it needs.

mod conf_change;
mod log_view;
mod message;

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, ProgressState, RaftState, RawNode, StateRole};
use tuplelog_protocol::ids::{LogIndex, ReplicaId, Term};
use tuplelog_storage::{Entry, HardState, LogStore};

use self::conf_change::{build_conf_state, compute_conf_change};
use self::log_view::{LogView, build_entry};
#[cfg(test)]
pub(crate) use self::message::MESSAGE_TYPES;
pub(crate) use self::message::{MAX_COUNTER, RaftKind, RaftMessage};
use crate::config::{APPEND_MESSAGE_BYTES, ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::context::Address;
use crate::entry::encode_membership;
use crate::job::{ReplicaFault, catch_panic};
use crate::membership::Membership;
use crate::message::LogPosition;
use crate::transfer::SnapshotHeader;

/// No replica has this id.
pub(crate) const INVALID_REPLICA: ReplicaId = ReplicaId(INVALID_ID);
/// The most append messages that are unacknowledged by one follower.
const MAX_INFLIGHT_APPEND_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// What a leader knows of the log of a member.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// The commit index that the member has reported. It has received the log up to there.
    pub commit_index: u64,
    pub matched_index: u64,
    pub next_index: u64,
    /// Whether no further append may be sent now.
    pub is_paused: bool,
    /// Whether the leader has yet to confirm that the log of the member reaches `next_index - 1`.
    pub is_probing: bool,
}

/// The output of a node. Its caller must write it, and then call [`RaftNode::confirm_persisted`].
pub(crate) struct Ready {
    pub number: u64,
    pub has_new_hard_state: bool,
    pub entries: Vec<Entry>,
    /// The context and the commit index of each read that a quorum has confirmed.
    pub confirmed_reads: Vec<(Vec<u8>, u64)>,
    pub messages: Vec<(ReplicaId, RaftMessage)>,
}

pub(crate) struct RaftNode(RawNode<LogView>);

/// Creation and output.
impl RaftNode {
    /// Builds a follower over the log in `store`, with the entries up to `snapshot` applied.
    pub fn new(store: &LogStore, address: Address, snapshot: &SnapshotHeader) -> Self {
        let stored = store.get_hard_state(address.shard);
        let hard_state = raft::eraftpb::HardState {
            term: stored.term.0,
            vote: stored.vote.0,
            commit: stored.commit.0.max(snapshot.index),
            ..Default::default()
        };
        let view = LogView::new(
            RaftState::new(hard_state, build_conf_state(&snapshot.membership)),
            snapshot.index,
            store.get_last_index(address.shard).0,
            |index| store.get_term(address.shard, LogIndex(index)).map_or(0, |term| term.0),
        );
        let config = raft::Config {
            id: address.replica.0,
            applied: snapshot.index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: *ELECTION_TICKS.start(),
            // raft-rs draws its timeouts from an unseeded generator, so it never gets to campaign.
            min_election_tick: usize::MAX - 1,
            max_election_tick: usize::MAX,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: APPEND_MESSAGE_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            // Followers learn the commit index with the next entry or heartbeat. Chunks are read from
            // followers at once, and are so large that one more message costs nothing.
            skip_bcast_commit: !address.shard.kind.stores_chunks(),
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self(
            RawNode::new(&config, view, &logger)
                .expect("the configuration and the membership are valid"),
        )
    }

    pub fn take_ready(&mut self) -> Option<Ready> {
        if !self.0.has_ready() {
            return None;
        }
        let mut ready = self.0.ready();
        ready.entries().iter().for_each(|entry| self.0.mut_store().append_entry(entry));
        let entries = ready.take_entries().into_iter().map(|entry| Entry {
            index: LogIndex(entry.index),
            term: Term(entry.term),
            data: entry.data,
        });
        let reads = ready.take_read_states().into_iter();
        let messages = ready.take_messages().into_iter().chain(ready.take_persisted_messages());
        let output = Ready {
            number: ready.number(),
            has_new_hard_state: ready.hs().is_some(),
            entries: entries.collect(),
            confirmed_reads: reads.map(|read| (read.request_ctx, read.index)).collect(),
            messages: messages
                .filter_map(|message| {
                    Some((ReplicaId(message.to), RaftMessage::from_raft(message)?))
                })
                .collect(),
        };
        self.0.advance_append_async(ready);
        Some(output)
    }

    pub fn confirm_persisted(&mut self, ready_number: u64) {
        self.0.on_persist_ready(ready_number);
    }

    pub fn confirm_applied(&mut self, index: u64) {
        self.0.advance_apply_to(index);
    }

    pub fn handle_message(
        &mut self,
        from: ReplicaId,
        message: RaftMessage,
    ) -> Result<(), ReplicaFault> {
        if message.kind == RaftKind::AppendResponse && !message.reject {
            self.finish_probe(from, message.term, message.index);
        }
        let message = message.into_raft(from.0, self.0.raft.id);
        // The only error is a response from a replica that is no longer a member.
        catch_panic(|| self.0.step(message)).map(drop)
    }
}

/// Terms and elections.
impl RaftNode {
    pub fn get_term(&self) -> u64 {
        self.0.raft.term
    }

    pub fn get_role(&self) -> Role {
        match self.0.raft.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    pub fn is_leader(&self) -> bool {
        self.get_role() == Role::Leader
    }

    pub fn get_leader(&self) -> Option<ReplicaId> {
        Some(ReplicaId(self.0.raft.leader_id)).filter(|leader| *leader != INVALID_REPLICA)
    }

    pub fn set_leader(&mut self, leader: Option<ReplicaId>) {
        self.0.raft.leader_id = leader.unwrap_or(INVALID_REPLICA).0;
    }

    pub fn get_hard_state(&self) -> HardState {
        let (vote, commit) = (ReplicaId(self.0.raft.vote), LogIndex(self.get_commit_index()));
        HardState { term: Term(self.get_term()), vote, commit }
    }

    pub fn handle_tick(&mut self) -> Result<(), ReplicaFault> {
        catch_panic(|| self.0.tick()).map(drop)
    }

    pub fn send_heartbeats(&mut self) {
        self.0.ping();
    }

    /// Returns the ticks that count toward the election timeout.
    pub fn get_election_ticks(&self) -> usize {
        self.0.raft.election_elapsed
    }

    pub fn set_election_ticks(&mut self, tick_count: usize) {
        self.0.raft.election_elapsed = tick_count;
    }

    pub fn start_campaign(&mut self) -> Result<(), ReplicaFault> {
        self.set_election_ticks(0);
        catch_panic(|| self.0.campaign()).map(drop)
    }

    /// Becomes a follower without a leader, in the same term.
    pub fn step_down(&mut self) {
        self.0.raft.become_follower(self.get_term(), INVALID_ID);
    }

    /// Becomes a follower in `term` that has no vote to give in it.
    pub fn enter_term_without_vote(&mut self, term: u64) {
        let raft = &mut self.0.raft;
        raft.become_follower(term, INVALID_ID);
        if raft.vote == INVALID_ID {
            raft.vote = raft.id;
        }
    }

    pub fn transfer_leadership(&mut self, successor: ReplicaId) {
        self.0.transfer_leader(successor.0);
    }

    /// Makes `voter` start a new term at once, whatever entries it lacks.
    pub fn request_campaign(&mut self, voter: ReplicaId) {
        self.0.raft.send_timeout_now(voter.0);
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.0.raft.lead_transferee.is_some()
    }

    pub fn abort_leadership_transfer(&mut self) {
        self.0.raft.abort_leader_transfer();
    }
}

/// The log.
impl RaftNode {
    pub fn get_first_index(&self) -> u64 {
        self.0.raft.raft_log.first_index()
    }

    pub fn get_last_index(&self) -> u64 {
        self.0.raft.raft_log.last_index()
    }

    pub fn get_commit_index(&self) -> u64 {
        self.0.raft.raft_log.committed
    }

    pub fn get_persisted_index(&self) -> u64 {
        self.0.raft.raft_log.persisted
    }

    /// The term is 0 if the log does not have `index`.
    pub fn get_position(&self, index: u64) -> LogPosition {
        LogPosition { term: self.0.raft.raft_log.term(index).unwrap_or(0), index }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_position(self.get_last_index())
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        position.term > 0 && self.get_position(position.index) == position
    }

    /// Forgets the entries that the store has dropped.
    pub fn truncate_through(&mut self, index: u64) {
        self.0.mut_store().truncate_through(index);
    }

    pub fn commit_through(&mut self, index: u64) {
        self.0.raft.raft_log.commit_to(index);
    }

    /// Committed entries are in the log of every later leader, so this is true for any of them.
    pub fn acknowledge_commit_index(&mut self) {
        let raft = &mut self.0.raft;
        let message = Message {
            msg_type: MessageType::MsgAppendResponse,
            from: raft.id,
            to: raft.leader_id,
            term: raft.term,
            index: raft.raft_log.committed,
            commit: raft.raft_log.committed,
            ..Default::default()
        };
        raft.msgs.push(message);
    }

    /// Extends the log of a follower by the terms and data in `entries`, and tells no leader.
    pub fn extend_log(&mut self, entries: impl IntoIterator<Item = (u64, Bytes)>) {
        let entries = (entries.into_iter().zip(self.get_last_index() + 1..))
            .map(|((term, data), index)| build_entry(index, term, data));
        self.0.raft.raft_log.append(&entries.collect::<Vec<_>>());
    }

    /// Appends to the log of a leader, and returns the last index. A proposal through raft-rs would
    /// parse membership changes as protobuf.
    pub fn append_entries(&mut self, data: impl IntoIterator<Item = Bytes>) -> u64 {
        let mut entries: Vec<_> = data.into_iter().map(|data| build_entry(0, 0, data)).collect();
        let raft = &mut self.0.raft;
        assert!(raft.append_entry(&mut entries), "raft-rs has no limit on uncommitted entries");
        raft.bcast_append();
        self.get_last_index()
    }

    /// Asks a quorum to confirm the leadership, for [`Ready::confirmed_reads`].
    pub fn request_read_index(&mut self, context: Vec<u8>) {
        self.0.read_index(context);
    }
}

/// Members.
impl RaftNode {
    pub fn is_voter(&self) -> bool {
        self.0.raft.promotable()
    }

    pub fn is_sole_voter(&self) -> bool {
        self.0.raft.prs().is_singleton()
    }

    /// Returns false only if no entry above `index` changes the membership.
    pub fn may_change_membership_after(&self, index: u64) -> bool {
        let log = &self.0.raft.raft_log;
        !log.unstable_entries().is_empty() || log.store.may_change_membership_after(index)
    }

    pub fn has_unapplied_membership(&self) -> bool {
        self.0.raft.has_pending_conf()
    }

    pub fn propose_membership(&mut self, membership: Membership) {
        self.0.raft.pending_conf_index = self.append_entries([encode_membership(membership)]);
    }

    pub fn apply_membership(
        &mut self,
        old: &Membership,
        new: &Membership,
    ) -> Result<(), ReplicaFault> {
        let Some(change) = compute_conf_change(old, new) else { return Ok(()) };
        let result = self.0.apply_conf_change(&change);
        result.map(drop).map_err(|cause| ReplicaFault::Membership(cause.to_string()))
    }

    pub fn get_progress(&self, member: ReplicaId) -> Option<Progress> {
        self.0.raft.prs().get(member.0).map(|progress| Progress {
            commit_index: progress.committed_index,
            matched_index: progress.matched,
            next_index: progress.next_idx,
            is_paused: progress.is_paused(),
            is_probing: progress.state == ProgressState::Probe,
        })
    }

    /// raft-rs lets a delayed rejection move the next index below what `member` has acknowledged.
    pub fn correct_next_index(&mut self, member: ReplicaId) {
        if let Some(progress) = self.0.raft.mut_prs().get_mut(member.0) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Makes a leader probe the log of `member` before it streams further entries.
    pub fn stop_streaming(&mut self, member: ReplicaId) {
        if self.0.raft.prs().get(member.0).is_some_and(|own| own.state == ProgressState::Replicate)
        {
            self.0.report_unreachable(member.0);
        }
    }

    /// raft-rs keeps probing after a response that confirms only the matched index, as that to an empty
    /// append does.
    fn finish_probe(&mut self, member: ReplicaId, term: u64, index: u64) {
        if self.is_leader()
            && term == self.get_term()
            && let Some(progress) = self.0.raft.mut_prs().get_mut(member.0)
            && progress.state == ProgressState::Probe
            && (progress.matched, progress.next_idx) == (index, index + 1)
        {
            progress.become_replicate();
        }
    }

    /// Sends an append without entries, which `member` rejects if an earlier one was lost. The log must
    /// have the entry before the next index of `member`.
    pub fn send_probe(&mut self, member: ReplicaId) {
        let raft = &mut self.0.raft;
        let Some(progress) = raft.mut_prs().get_mut(member.0) else { return };
        if progress.state == ProgressState::Probe {
            progress.pause();
        }
        let index = progress.next_idx - 1;
        let message = Message {
            msg_type: MessageType::MsgAppend,
            from: raft.id,
            to: member.0,
            term: raft.term,
            index,
            log_term: raft.raft_log.term(index).unwrap_or(0),
            commit: raft.raft_log.committed,
            ..Default::default()
        };
        raft.msgs.push(message);
    }

    /// Pauses or resumes the stream of entries to `member`, and keeps its next index.
    pub fn set_window_full(&mut self, member: ReplicaId, is_full: bool) {
        let capacity = if is_full { 0 } else { MAX_INFLIGHT_APPEND_COUNT };
        self.0.raft.adjust_max_inflight_msgs(member.0, capacity);
    }

    /// Sends `entries`, which must start at the next index of `member`.
    pub fn send_entries(&mut self, member: ReplicaId, entries: Vec<Entry>) {
        let entries =
            entries.into_iter().map(|entry| build_entry(entry.index.0, entry.term.0, entry.data));
        self.0.mut_store().set_sendable_entries(entries.collect());
        self.0.raft.send_append(member.0);
        self.0.mut_store().set_sendable_entries(Vec::new());
    }
}
