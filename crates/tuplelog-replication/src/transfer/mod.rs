//! Catch-up of a replica that the log of its leader no longer reaches.
//!
//! The leader offers its state at one index. The follower pulls the state, the list of payloads and
//! the payloads that it lacks, and repeats any request that stays unanswered. Every replica has the
//! same payloads at an index, so the index identifies a transfer.

mod export;
mod import;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{Digest, PayloadId};
use tuplelog_storage::PayloadInfo;

pub(crate) use self::export::Export;
pub(crate) use self::import::Import;
use crate::membership::Membership;
use crate::raft_message::MAX_COUNTER;

/// The most payloads that one piece lists or holds.
const MAX_PIECE_PAYLOAD_COUNT: usize = 8192;
/// The most requests for payloads that an import has outstanding.
const PAYLOAD_WINDOW: usize = 4;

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
    State {
        digest: Digest,
        offset: u64,
        bytes: Payload,
    },
    /// The payloads from `start` on, in id order. The list ends with an empty piece.
    List {
        start: PayloadId,
        payloads: Vec<PayloadInfo>,
    },
    Payloads(Vec<(PayloadId, Payload)>),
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
            Self::Payloads(payloads) => payloads.iter().map(|(_, bytes)| bytes.0.len()).sum(),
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
