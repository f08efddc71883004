//! The messages between the replicas of a shard.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::admission::Available;
use tuplelog_protocol::cluster::{ClusterHistory, Member};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{PayloadId, ReplicaId, ShardId, ShardKind};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;
use tuplelog_storage::LogMark;

use crate::consensus::{RaftKind, RaftMessage};
use crate::membership::Membership;
use crate::token::Token;
use crate::transfer::{Invitation, Offer, Piece, PieceRequest};

/// A message between two replicas of one shard. It may be lost, duplicated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) shard: ShardId,
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    /// How far the log of the sender is synced.
    pub(crate) mark: LogMark,
    pub(crate) available: Available,
    /// Why the sender should not lead, if it should not.
    pub(crate) eviction: Option<EvictionCause>,
    /// Whether the sender could restart without waiting for all its peers.
    pub(crate) is_trusted: bool,
    pub(crate) body: Body,
}

impl PeerMessage {
    /// Returns the shard, which selects the receiving host within its server.
    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the wire version that has added this message. It is dropped for an older peer.
    pub fn get_wire_version(&self) -> u32 {
        match self.body {
            Body::PriorityRequest | Body::PauseRequest => 13,
            Body::WriteStall => 14,
            _ => OLDEST_WIRE_VERSION,
        }
    }

    /// Returns whether this is catch-up data, which must not delay other messages.
    pub fn is_bulk(&self) -> bool {
        matches!(self.body, Body::Piece { .. } | Body::RepairResponse { .. } | Body::LogTail { .. })
    }

    /// Returns whether the message may take [`Lane::Liveness`] while TCP is stuck on its own lane. It then
    /// does not depend on the entries that its server sends as the leader of other shards.
    pub fn may_change_lane(&self) -> bool {
        self.shard.kind == ShardKind::Tuple
            && matches!(&self.body, Body::Raft(message) if message.kind == RaftKind::AppendResponse)
    }

    /// Returns the connection for this message, so that no heartbeat or vote waits behind entries.
    ///
    /// All appends of a shard share one, also the empty ones: if one overtook another, the follower
    /// would reject it, and the leader would send its entries again.
    pub fn get_lane(&self) -> Lane {
        let kind = if let Body::Raft(message) = &self.body { Some(message.kind) } else { None };
        match (self.shard.kind, kind) {
            _ if self.is_bulk() => Lane::Bulk,
            (ShardKind::Chunk | ShardKind::Checkpoint, Some(RaftKind::Append)) => Lane::Bulk,
            // The response carries the TCP acknowledgement of the append.
            (ShardKind::Tuple, Some(RaftKind::Append | RaftKind::AppendResponse)) => Lane::Main,
            (ShardKind::Tuple, _) => Lane::Liveness,
            _ => Lane::Main,
        }
    }
}

/// One of the connections between two hosts. Each keeps the order of its own messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Whatever has no other lane.
    Main,
    /// Catch-up data, and the entries of shards with chunks.
    Bulk,
    /// The heartbeats, votes and other small messages of tuple shards.
    Liveness,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft(RaftMessage),
    /// Asks what the receiver knows of the disk of the sender. Nothing else precedes its response.
    /// The mark is the last `evidence` of the receiver, which the log of the sender contains.
    CheckRequest(CheckStage, Option<LogMark>),
    CheckResponse(CheckResponse),
    /// The terms and data of the entries after `previous`, from a replica that cannot lead.
    LogTail {
        previous: LogPosition,
        entries: Vec<(u64, Payload)>,
        commit_index: u64,
    },
    /// Repeated by a leader whose log does not reach a follower, until that asks for a snapshot.
    Invitation(Invitation),
    /// The follower lacks few payloads.
    SnapshotRequest,
    /// Repeated by a leader until its follower has installed the snapshot.
    Offer(Offer),
    /// The response to an offer, which keeps the transfer pinned.
    OfferAccepted {
        index: u64,
    },
    PieceRequest {
        /// The index of the snapshot, or `None` in a round.
        index: Option<u64>,
        request: PieceRequest,
    },
    Piece {
        index: Option<u64>,
        piece: Piece,
    },
    /// Shows the receiving server that the sending one runs. It reaches no replica.
    Contact,
    /// Ends the quiet between two replicas, as any message without `is_quiet` does.
    Wake,
    /// Repeated by a leader, so that its other follower excludes this voter too.
    SilentVoter(Member),
    /// Repeated by a replica that has revoked the exclusion with this token, until the receiver has
    /// synced the mark of the request.
    MarkRequest(Token),
    MarkResponse(Token),
    RepairRequest(PayloadId),
    RepairResponse(PayloadId, Payload),
    /// Repeated by a leader whose commits wait for the link of this voter.
    PriorityRequest,
    /// Repeated by a follower whose server needs its link for another shard. It asks for no entries.
    PauseRequest,
    /// Repeated by a replica whose log has synced nothing for `SERVERS.disk_stall_timeout`, although it writes.
    WriteStall,
}

/// What the sender of a check request needs besides the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CheckStage {
    /// Nothing: it has a rollback marker and a state, or is admitted.
    Trusted,
    /// A leader commits a barrier entry for it.
    Verifying,
    /// Its disk is verified, or it is new. The receiver stores the mark of its boot.
    Announcing,
    /// Its log ends here, below its vote floor. A receiver that cannot lead sends its later entries.
    CatchingUp(LogPosition),
}

/// The end of a log, ordered as Raft orders candidates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    /// The bound on a log whose end is lost. No candidate reaches it.
    pub const UNKNOWN: Self = Self { term: u64::MAX, index: u64::MAX };
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckResponse {
    /// The boot that asked, so that a delayed response cannot vouch for a later one.
    pub boot_id: u64,
    /// The highest mark that the responder has seen from the store that asked.
    pub evidence: Option<LogMark>,
    /// The term of the responder.
    pub term: u64,
    /// The end of the log of the responder. A retired replica gives an upper bound.
    pub position: LogPosition,
    pub view: ReplicaView,
    /// An entry that the responder appended as the leader after `boot_id` asked, and has committed.
    pub barrier: Option<LogPosition>,
    /// Whether the responder could vote, and has no durable mark of `boot_id` yet.
    pub needs_announcement: bool,
    /// The marks that the responder has of all its peers, for a new replica.
    pub peer_marks: Vec<(Member, LogMark)>,
    /// The history to which the store of the responder belongs.
    pub history: ClusterHistory,
}

/// What the store that responds to a check has of the replica that was asked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum ReplicaView {
    /// The replica has not been created.
    #[default]
    Absent,
    /// The replica has been deleted, so any membership that lists it is outdated.
    Deleted,
    /// The replica has yet to apply committed entries, which may change its membership.
    Applying,
    Applied {
        index: u64,
        membership: Membership,
        /// Whether the replica is an admitted voter whose log has no later membership.
        is_voter_without_later_change: bool,
    },
    /// The replica has lost data, and no election can recover that from it.
    Retired,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::MESSAGE_TYPES;

    fn get_lane(shard_kind: ShardKind, kind: RaftKind) -> Lane {
        let body = Body::Raft(RaftMessage {
            kind,
            term: 1,
            log_term: 1,
            index: 1,
            commit: 1,
            commit_term: 1,
            reject: false,
            reject_hint: 0,
            context: Payload::default(),
            entries: Vec::new(),
            applied_index: 1,
            is_quiet: false,
        });
        let shard = ShardId { kind: shard_kind, number: 0 };
        let (from, to, available) = Default::default();
        let mark = LogMark { boot_id: 1, ..Default::default() };
        PeerMessage { shard, from, to, mark, available, eviction: None, is_trusted: true, body }
            .get_lane()
    }

    #[test]
    fn no_heartbeat_or_vote_shares_a_lane_with_the_entries_of_a_data_shard() {
        for shard_kind in [ShardKind::Tuple, ShardKind::Chunk, ShardKind::Checkpoint] {
            let data_lanes = [get_lane(shard_kind, RaftKind::Append), Lane::Bulk];
            for (kind, _) in MESSAGE_TYPES {
                assert!(
                    matches!(kind, RaftKind::Append | RaftKind::AppendResponse)
                        || !data_lanes.contains(&get_lane(shard_kind, kind)),
                    "{kind:?} of {shard_kind:?}"
                );
            }
        }
    }
}
