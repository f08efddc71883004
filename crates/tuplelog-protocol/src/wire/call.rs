//! Requests to tuple shards, and the session records that chunk shards share with them.

use serde::{Deserialize, Serialize};

use crate::chunk::ChunkedValue;
use crate::codec::Payload;
use crate::ids::{CallHash, Incarnation, LogIndex, ProcessId, Sequence, SpaceId, TupleId};
use crate::key::TemplateKey;
pub use crate::stored::call::*;

/// The logged outcome of one take, read or `record`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Determinant {
    /// The call.
    pub sequence: Sequence,
    /// The index of the operation in the call.
    pub index: u32,
    /// The hash chain up to and including the call.
    pub call_hash: CallHash,
    /// The number of matched tuples; 0 is "no match".
    pub match_count: u64,
    /// The first matches. If a response cannot hold all of them, `ListMatches` returns the others.
    pub matches: Vec<Match>,
}

/// A tuple that a determinant pins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Match {
    /// The tuple, on the shard that returned the determinant.
    pub tuple: TupleId,
    /// The encoded tuple, or where to get it.
    pub body: MatchBody,
}

/// The encoding of a matched tuple, or where to get it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchBody {
    /// The leader had the payload in memory, and the response had capacity for it.
    Inline(Payload),
    /// `FetchTuples` returns the payload from any replica of the shard.
    Stored {
        /// The length of the payload.
        length: u32,
    },
    /// `FetchChunk` returns the parts of the payload.
    Chunked(Box<ChunkedValue>),
}

impl MatchBody {
    /// Returns the encoded length of the tuple.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Inline(payload) => payload.0.len() as u64,
            Self::Stored { length } => u64::from(*length),
            Self::Chunked(value) => value.length,
        }
    }
}

/// The result of [`Operation::Attempt`] and of [`Operation::Park`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptResult {
    /// The determinant of the call on this shard, or `None` for a miss.
    pub determinant: Option<Determinant>,
    /// A hint that the shard holds another match.
    pub has_more: bool,
}

/// Asks the leader for one hint that `template` has a match. It is not logged. The response is
/// `Hint`, at once if there is a match and otherwise when there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// The space to watch.
    pub space: SpaceId,
    /// The watcher.
    pub process: ProcessId,
    /// A fence refuses the watches of older incarnations, which could otherwise wait forever.
    pub incarnation: Incarnation,
    /// Replaces the watch of `process` in this slot. Less than `WATCH_SLOT_COUNT`.
    pub slot: u8,
    /// What to watch for.
    pub template: TemplateKey,
    /// A new tuple wakes every reader, but only one taker.
    pub access: Access,
}

/// Asks the leader whether `template` has a match, and starts tracking its matches. It is not
/// logged. The response is `Probed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The space to search.
    pub space: SpaceId,
    /// What to search for.
    pub template: TemplateKey,
    /// The index that an earlier `ProbeResult::Empty` of this shard named.
    pub empty_at: Option<LogIndex>,
}

/// The result of a [`Probe`]. A quorum confirmed both empty results after the probe arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbeResult {
    /// The shard probably has a match.
    Match,
    /// The shard had no match at this index.
    Empty(LogIndex),
    /// The shard had no match at any index from `empty_at` on (R12).
    StillEmpty,
}

/// The session row of a process on one shard, and one page of its determinants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered {
    /// The incarnation in the row. If it is newer than the reader's, the page may be incomplete.
    pub incarnation: Incarnation,
    /// The checkpoint up to which the shard has trimmed.
    pub checkpoint: CheckpointMark,
    /// The last call in the row.
    pub last_call: LastCall,
    /// Determinants in order of position. Always empty on a chunk shard.
    pub determinants: Vec<Determinant>,
    /// Where the next page starts, if there is one.
    pub next_page: Option<DeterminantPosition>,
}
