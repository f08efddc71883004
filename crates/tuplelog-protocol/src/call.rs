//! Requests to tuple shards, and the session records that chunk shards share with them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::chunk::ChunkedValue;
use crate::codec::Payload;
use crate::ids::{
    AttemptNumber, CallHash, CheckpointId, Incarnation, LogIndex, ProcessId, Sequence, SpaceId,
    TupleId,
};
use crate::key::{TemplateKey, TupleKey};

/// Identifies one call of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallHeader {
    /// The space of the process.
    pub space: SpaceId,
    /// The caller.
    pub process: ProcessId,
    /// Only fences; it is not part of the identity of the call.
    pub incarnation: Incarnation,
    /// The position of the call in the history of the process.
    pub sequence: Sequence,
    /// The hash chain up to and including this call.
    pub call_hash: CallHash,
}

/// The part of a call that goes to one tuple shard. It is one atomic log record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The identity of the call.
    pub header: CallHeader,
    /// What the shard does.
    pub operation: Operation,
}

/// The tuples or selectors of one [`Call`]. Most have one, which each replica then decodes without an
/// allocation.
pub type Batch<T> = SmallVec<[T; 1]>;

/// What a [`Call`] does on its shard. Sending one again never repeats its effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Adds tuples. The response is `Done`.
    Put(Batch<NewTuple>),
    /// Each selector returns its determinant, or matches, or waits. The response is `Determinants`,
    /// in the order of the selectors, once every selector has one.
    Wait(Batch<Selector>),
    /// The selector returns its determinant, or else drops its waiter and matches or records "no
    /// match". This is `try_take`, `try_read`, a timeout, and a part of `read_all`. The response is
    /// `Determinants`.
    Try(Selector),
    /// One attempt of a scatter, which also cancels an earlier one that is parked. A miss records no
    /// determinant. The response is `Attempted`.
    Attempt(Selector, AttemptNumber),
    /// Records a determinant at index 0 unless there is one: the encoded value of `record` as its
    /// only match, or "no match" for `None`. The response is `Determinants`.
    Record(Option<Payload>),
    /// An attempt that waits for a match instead of missing. The response is `Attempted`, once a put
    /// has handed it a tuple, or a later attempt or the leader has cancelled it.
    Park(Selector, AttemptNumber),
    /// A `Put` and then a `Wait` of the same call. They are one log record, because a shard that had
    /// applied the `Wait` alone would drop the `Put` as a repetition. The response is that of `Wait`.
    PutAndWait(Vec<NewTuple>, Vec<Selector>),
}

impl Operation {
    /// Returns the tuples that the operation adds.
    pub fn get_new_tuples(&self) -> &[NewTuple] {
        match self {
            Self::Put(tuples) => tuples,
            Self::PutAndWait(tuples, _) => tuples,
            _ => &[],
        }
    }

    /// Returns whether the response may wait for a tuple.
    pub fn may_block(&self) -> bool {
        match self {
            Self::Wait(_) | Self::PutAndWait(..) | Self::Park(..) => true,
            Self::Put(_) | Self::Try(_) | Self::Attempt(..) | Self::Record(_) => false,
        }
    }

    /// Returns the takes and reads of the operation.
    pub fn get_selectors(&self) -> &[Selector] {
        match self {
            Self::Wait(selectors) => selectors,
            Self::PutAndWait(_, selectors) => selectors,
            Self::Try(selector) | Self::Attempt(selector, _) | Self::Park(selector, _) => {
                std::slice::from_ref(selector)
            }
            Self::Put(_) | Self::Record(_) => &[],
        }
    }
}

/// A tuple in a put.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewTuple {
    /// What templates are matched against.
    pub key: TupleKey,
    /// The encoded tuple.
    pub body: TupleBody,
}

/// Where the encoding of a new tuple is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TupleBody {
    /// In the request, and so in the log of the tuple shard.
    Inline(Payload),
    /// Already committed on the chunk shards.
    Chunked(Box<ChunkedValue>),
}

/// Whether a match removes the tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Access {
    /// The tuple is removed.
    Take,
    /// The tuple stays.
    Read,
}

/// One take or read within a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selector {
    /// The index of the operation in its call.
    pub index: u32,
    /// What to match.
    pub template: TemplateKey,
    /// Whether matches are removed.
    pub access: Access,
    /// The most tuples to match, oldest first. At least 1.
    pub max_count: u64,
}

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
    /// The leader had the payload in memory, and the response had room for it.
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

/// The committed checkpoint of a process. Its two parts change together and never decrease (R13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointMark {
    /// The checkpoint.
    pub id: CheckpointId,
    /// The last call that the checkpoint includes.
    pub sequence: Sequence,
}

/// Makes a tuple or chunk shard refuse older incarnations of `process`. The response is `Gathered`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The space of the process.
    pub space: SpaceId,
    /// The recovering process.
    pub process: ProcessId,
    /// The new incarnation.
    pub incarnation: Incarnation,
    /// The checkpoint that `open` returned. The shard trims up to it (R5).
    pub checkpoint: CheckpointMark,
}

/// Makes a tuple shard refuse incarnations that have no successor yet, and drop their waiters. It is
/// the [`Fence`] that each successor will send, without the trimming, so a late copy cannot affect
/// that successor (R6).
///
/// Chunk shards do not serve it. Their fence frees uncommitted uploads, which the control shard
/// would still commit for these incarnations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The space of the processes.
    pub space: SpaceId,
    /// The newest incarnation to refuse, for at most `MAX_PAGE_LENGTH` processes.
    pub incarnations: Vec<(ProcessId, Incarnation)>,
}

/// The last call of a process that a shard has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastCall {
    /// The call, or 0 if there was none.
    pub sequence: Sequence,
    /// The hash chain up to and including that call.
    pub call_hash: CallHash,
}

/// The position of a determinant in the log of its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeterminantPosition {
    /// The call.
    pub sequence: Sequence,
    /// The index of the operation in the call.
    pub index: u32,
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
