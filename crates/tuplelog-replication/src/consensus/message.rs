//! Raft messages in the project's codec.

use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::Payload;

use super::log_view::build_entry;

/// No real term or index comes near this, and arithmetic below it cannot overflow.
pub(crate) const MAX_COUNTER: u64 = 1 << 62;

/// The raft-rs messages that may cross the network. Proposals, read requests, snapshots and local
/// messages have no encoding, so a peer cannot inject them and a duplicate cannot repeat them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

/// In the order of the variants of [`RaftKind`].
pub(crate) const MESSAGE_TYPES: [(RaftKind, MessageType); 9] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// The fields of a raft-rs message, with the same names, and two of its sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Payload,
    /// The term and the data of the entries that follow `index`.
    pub entries: Vec<(u64, Payload)>,
    /// It is set when the message leaves.
    pub applied_index: u64,
    /// Whether contacts between the two servers may replace the next heartbeats. It is set then too.
    pub is_quiet: bool,
}

impl RaftMessage {
    /// Returns `None` for a type that does not cross the network.
    pub(super) fn from_raft(message: Message) -> Option<Self> {
        let (kind, _) = MESSAGE_TYPES.iter().find(|(_, other)| *other == message.msg_type)?;
        let entries = message.entries.into_iter().map(|entry| (entry.term, Payload(entry.data)));
        Some(Self {
            kind: *kind,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: Payload(message.context),
            entries: entries.collect(),
            applied_index: 0,
            is_quiet: false,
        })
    }

    pub(super) fn into_raft(self, from: u64, to: u64) -> Message {
        let entries = (self.entries.into_iter().zip(self.index + 1..))
            .map(|((term, data), index)| build_entry(index, term, data.0));
        Message {
            msg_type: MESSAGE_TYPES[self.kind as usize].1,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context.0,
            entries: entries.collect(),
            ..Default::default()
        }
    }

    /// Returns whether a correct replica could have sent this. raft-rs takes term 0 for a local
    /// message, and log term 0 for a match with any index past the end of its log.
    pub fn is_well_formed(&self) -> bool {
        let counters = [self.term, self.log_term, self.index, self.commit, self.reject_hint];
        let entry_terms = self.entries.iter().map(|(term, _)| *term);
        let is_append_valid = || {
            self.log_term > 0
                && [self.log_term].into_iter().chain(entry_terms).chain([self.term]).is_sorted()
        };
        self.term > 0
            && counters.iter().all(|counter| *counter < MAX_COUNTER)
            && (self.kind != RaftKind::Append || is_append_valid())
    }
}
