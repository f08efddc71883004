//! Catch-up of a replica that the log of its leader no longer reaches.
//!
//! The leader invites the follower to copy. The follower lists the current payloads of the leader,
//! and reads those that it lacks from all current replicas. Such a round pins nothing, and the next
//! one copies what was written meanwhile. When a round has been short, the follower asks for a
//! snapshot: the leader pins its state at one index, and the follower pulls it with the last
//! difference. Every replica has the same payloads at an index, so the index identifies a snapshot.

mod export;
mod import;
mod requests;
mod source;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, PayloadId, ShardId};
use tuplelog_storage::PayloadInfo;

pub(crate) use self::export::Export;
pub(crate) use self::import::{Import, ImportStatus};
pub(crate) use self::source::{PayloadRequest, TransferSource};
use crate::config::count_ticks;
use crate::consensus::MAX_COUNTER;
use crate::membership::Membership;

/// The most payloads that one piece lists or holds.
pub(crate) const MAX_PIECE_PAYLOAD_COUNT: usize = 8192;
/// The most requests for payloads that an import has outstanding at one source.
const SOURCE_WINDOW: usize = 3;
/// The period of invitations and offers.
pub(crate) const REPEAT_INTERVAL_TICKS: u64 = count_ticks(250);
/// The period of invitations while a requested snapshot is not ready. Each renews the slot of the
/// import, and makes it list all payloads again.
pub(crate) const WAITING_INTERVAL_TICKS: u64 = PEER_TIMEOUT_TICKS - count_ticks(1_000);
/// One side of a transfer stops working for the other when that has been silent for this long.
const PEER_TIMEOUT_TICKS: u64 = count_ticks(5_000);
/// The most imports that a host runs at a time. Rounds shrink only while an import copies faster
/// than its shard is written, and each holds some tens of pieces in memory.
const MAX_IMPORT_COUNT: usize = 4;

/// The imports of a host, each with the tick of its last invitation or offer.
#[derive(Default)]
pub(crate) struct ImportSlots(BTreeMap<ShardId, u64>);

impl ImportSlots {
    /// Takes or renews a slot for `shard`, and returns whether it has one.
    pub fn claim_slot(&mut self, shard: ShardId, tick: u64) -> bool {
        self.0.retain(|other, last_tick| *other != shard && tick - *last_tick < PEER_TIMEOUT_TICKS);
        self.0.len() < MAX_IMPORT_COUNT && self.0.insert(shard, tick).is_none()
    }

    pub fn release_slot(&mut self, shard: ShardId) {
        self.0.remove(&shard);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Invitation {
    pub leader_term: u64,
    /// The current voters other than the leader.
    pub sources: Vec<Member>,
    /// The memory that the state of the leader occupies.
    pub memory_bytes: u64,
}

/// A state at one log index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotHeader {
    pub index: u64,
    pub term: u64,
    pub membership: Membership,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub leader_term: u64,
    pub header: SnapshotHeader,
    pub state_length: u64,
    pub state_digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PieceRequest {
    State { offset: u64 },
    List { start: PayloadId },
    Payloads(Vec<PayloadId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// Bytes of the state with `digest`.
    State { digest: Digest, offset: u64, bytes: Payload },
    /// The payloads from `start` on, in id order. The list ends with an empty piece.
    List { start: PayloadId, payloads: Vec<PayloadInfo> },
    /// A payload is `None` if the sender has released it, lacks it or cannot read it.
    Payloads(Vec<(PayloadId, Option<Payload>)>),
}

impl Piece {
    fn is_response_to(&self, request: &PieceRequest) -> bool {
        match (self, request) {
            (Self::State { offset, .. }, PieceRequest::State { offset: expected }) => {
                offset == expected
            }
            (Self::List { start, .. }, PieceRequest::List { start: expected }) => start == expected,
            (Self::Payloads(payloads), PieceRequest::Payloads(ids)) => {
                payloads.iter().map(|(id, _)| id).eq(ids)
            }
            _ => false,
        }
    }

    pub fn get_length(&self) -> usize {
        match self {
            Self::State { bytes, .. } => bytes.0.len(),
            Self::List { payloads, .. } => size_of_val(payloads.as_slice()),
            Self::Payloads(payloads) => {
                payloads.iter().flat_map(|(_, bytes)| bytes).map(|bytes| bytes.0.len()).sum()
            }
        }
    }
}

impl Offer {
    /// Returns whether a correct leader could have sent this.
    pub fn is_well_formed(&self) -> bool {
        let SnapshotHeader { index, term, membership } = &self.header;
        (1..MAX_COUNTER).contains(index)
            && (1..=self.leader_term).contains(term)
            && membership.is_well_formed()
    }
}
