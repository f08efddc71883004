//! Claims: the grounds on which a put may use the space that is reserved for draining a full cluster.
//!
//! A claim is not logged, and affects only when a put is admitted (I5).

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::call::{Call, NewTuple, Operation, TupleBody};
use crate::chunk::StoreChunk;
use crate::cluster::Pressure;
use crate::codec::Payload;
use crate::ids::{ProcessId, Sequence, SpaceId};
use crate::key::TupleKey;

/// How long a permit lasts after its last [`PermitRequest`]. The servers report what was written
/// under it within that time.
pub const PERMIT_DURATION: Duration = Duration::from_secs(3);

/// What a process has taken since its previous run of puts. It pins that until its next checkpoint,
/// which it cannot make while a put blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credit {
    /// The process only produces.
    #[default]
    None,
    /// It took less than it puts, or has stored chunks of this put.
    Partial,
    /// It took at least as much as it puts.
    Full,
}

/// How urgently other processes need the tuples of a put. A tuple shard determines it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Demand {
    /// The shard has many live tuples with the same tag.
    #[default]
    Backlog,
    /// It has few.
    ShortQueue,
    /// A blocked take or read matches one of the tuples.
    Awaited,
}

/// Why a put should be admitted under pressure. The default claims nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// What the process has taken.
    pub credit: Credit,
    /// What `QueryDemand` returned.
    pub demand: Demand,
    /// Whether the process has waited for so long that no trimming is still to come.
    pub is_overdue: bool,
    /// For a chunk of a put that has several, the length of those that are not stored. Otherwise 0.
    pub unstored_bytes: u64,
    /// Whether the control leader has granted a [`PermitRequest`] for the put.
    pub has_permit: bool,
    /// Whether the put has more tuples than its process has taken for it. Memory grows with their
    /// number, which `credit` does not count.
    pub is_expanding: bool,
    /// Whether the next checkpoint of its process frees several times as many tuples as the put has.
    pub is_shrinking: bool,
    /// The time since a shard first refused a part of the put. The oldest put is admitted first.
    pub waited_ms: u32,
    /// For a large read, which uses no other field, its position in the order of all shards. Otherwise 0.
    pub read_ticket: u64,
}

impl Claim {
    /// Returns the lowest pressure at which the put waits.
    ///
    /// If the space for draining is pinned by blocked processes, only a put can return one of
    /// them to its program, where a checkpoint is due. So an overdue put that unblocks its own
    /// process, or one that awaits it, may get a permit for the reserve of the checkpoints.
    pub fn get_pressure_limit(self) -> Pressure {
        match (self.credit, self.demand) {
            _ if self.has_permit => Pressure::Depleted,
            (Credit::None | Credit::Partial, Demand::Backlog) => Pressure::Full,
            (Credit::None, Demand::ShortQueue) => Pressure::Critical,
            _ if self.is_overdue => Pressure::Depleted,
            (Credit::Full, _) => Pressure::Exhausted,
            _ => Pressure::Critical,
        }
    }
}

/// Asks the control leader for the room of the rest of a put, or renews that permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitRequest {
    /// The sender.
    pub process: ProcessId,
    /// The call.
    pub sequence: Sequence,
    /// The bytes of the put that are not stored.
    pub length: u64,
    /// The pressure that the put must not cause.
    pub pressure_limit: Pressure,
}

/// A request that adds data to a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PutPart {
    /// As `Request::Call`.
    Call(Call),
    /// As `Request::StoreChunk`.
    Chunk(StoreChunk),
}

impl PutPart {
    /// Returns this part with empty payloads, and the length of the omitted ones. A call that also
    /// takes or records has no such form.
    pub fn omit_payloads(&self) -> Option<(Self, u64)> {
        match self {
            Self::Chunk(store) => {
                let empty_store = StoreChunk { payload: Payload(Bytes::new()), ..*store };
                Some((Self::Chunk(empty_store), store.payload.0.len() as u64))
            }
            Self::Call(call @ Call { header, operation: Operation::Put(tuples) }) => {
                let omit_payload = |tuple: &NewTuple| NewTuple {
                    key: tuple.key.clone(),
                    body: TupleBody::Inline(Payload(Bytes::new())),
                };
                let operation = Operation::Put(tuples.iter().map(omit_payload).collect());
                Some((Self::Call(Call { header: *header, operation }), sum_inline_bytes(call)))
            }
            Self::Call(_) => None,
        }
    }
}

/// Returns the length of the tuples that `call` puts without chunks.
pub fn sum_inline_bytes(call: &Call) -> u64 {
    let bodies = call.operation.get_new_tuples().iter().map(|tuple| &tuple.body);
    bodies.filter(|body| matches!(body, TupleBody::Inline(_))).map(TupleBody::get_length).sum()
}

/// Asks whether a shard would admit a part that it has refused. It stores nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PutProbe {
    /// The current claim of the put.
    pub claim: Claim,
    /// The part, with empty payloads.
    pub part: PutPart,
    /// The length of the omitted payloads.
    pub length: u64,
}

/// Asks a tuple shard about the tuples of a put whose chunks are refused. The response is `Demand`,
/// and the request is refused as busy until that exceeds `known_demand`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DemandQuery {
    /// The space of the process.
    pub space: SpaceId,
    /// The process that puts.
    pub process: ProcessId,
    /// The tuples that go to this shard, each with its encoded length.
    pub tuples: Vec<(TupleKey, u32)>,
    /// The demand in the current claim of the put.
    pub known_demand: Demand,
}
