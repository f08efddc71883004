//! Calls as shards log them, and the parts of a session row.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::Payload;
use crate::ids::{
    AttemptNumber, CallHash, CheckpointId, Incarnation, ProcessId, Sequence, SpaceId,
};
use crate::key::{TemplateKey, TupleKey};
use crate::stored::chunk::ChunkedValue;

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

    /// Returns whether the operation stores tuples or a recorded value.
    pub fn adds_payload(&self) -> bool {
        matches!(self, Self::Put(_) | Self::PutAndWait(..) | Self::Record(Some(_)))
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

impl TupleBody {
    /// Returns the encoded length of the tuple.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Inline(payload) => payload.0.len() as u64,
            Self::Chunked(value) => value.length,
        }
    }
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
