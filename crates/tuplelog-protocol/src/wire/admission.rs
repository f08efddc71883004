//! The capacity of servers, and the requests that wait for it. None of this is logged, and it affects
//! only when a request is admitted (I5).

use std::ops::{Index, IndexMut};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call::{Call, CallHeader, Operation, Selector, TupleBody};
use crate::chunk::ChunkId;
use crate::ids::{Incarnation, ProcessId};
use crate::key::TupleKey;
pub use crate::stored::shortfall::*;

/// The approximate memory of a tuple, live or taken.
pub const TUPLE_MEMORY_BYTES: u64 = 128;

/// One value for each [`Resource`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Resource` describes the fields")]
pub struct PerResource<T> {
    pub disk: T,
    pub memory: T,
}

impl<T> Index<Resource> for PerResource<T> {
    type Output = T;

    fn index(&self, resource: Resource) -> &T {
        match resource {
            Resource::Disk => &self.disk,
            Resource::Memory => &self.memory,
        }
    }
}

/// The bytes of one resource that each [`Priority`] may still use. An exceeded budget is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budgets(pub [i64; 4]);

impl Budgets {
    /// Exceeds any real budget, and can be added to one without an overflow.
    pub const UNLIMITED_BYTES: i64 = 1 << 60;

    /// Combines the budgets of each priority with `combine`.
    pub fn zip_with(self, other: Self, combine: fn(i64, i64) -> i64) -> Self {
        Self(std::array::from_fn(|index| combine(self.0[index], other.0[index])))
    }
}

impl Default for Budgets {
    fn default() -> Self {
        Self([Self::UNLIMITED_BYTES; 4])
    }
}

impl Index<Priority> for Budgets {
    type Output = i64;

    fn index(&self, priority: Priority) -> &i64 {
        &self.0[priority as usize]
    }
}

impl IndexMut<Priority> for Budgets {
    fn index_mut(&mut self, priority: Priority) -> &mut i64 {
        &mut self.0[priority as usize]
    }
}

/// What is left on a log, or on the fullest of several. The default is unlimited.
pub type Available = PerResource<Budgets>;

impl Available {
    /// Returns the lower of each budget.
    pub fn intersect(self, other: Self) -> Self {
        let (disk, memory) = (self.disk, self.memory);
        Self {
            disk: disk.zip_with(other.disk, i64::min),
            memory: memory.zip_with(other.memory, i64::min),
        }
    }

    /// Returns whether the puts that lengthen a backlog wait.
    pub fn is_full(&self) -> bool {
        self.disk[Priority::Backlog] <= 0 || self.memory[Priority::Backlog] <= 0
    }
}

/// What one process may retain until its next durable checkpoint: an equal part of the available
/// capacity, rounded down to a power of two. Every reply has it. The default is unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    bytes_log2: u8,
    match_count_log2: u8,
    /// See [`Available::is_full`].
    pub is_full: bool,
}

impl Reservation {
    /// Keeps a process on an exhausted cluster from saving a checkpoint after each poll.
    const MIN_MATCH_COUNT: u64 = 32;

    /// Returns the reservation of `bytes` on the disks, and of `match_count` tuples in memory.
    pub fn new(bytes: u64, match_count: u64, is_full: bool) -> Self {
        let bytes_log2 = bytes.max(Self::MIN_MATCH_COUNT * TUPLE_MEMORY_BYTES).ilog2() as u8;
        let match_count_log2 = match_count.max(Self::MIN_MATCH_COUNT).ilog2() as u8;
        Self { bytes_log2, match_count_log2, is_full }
    }

    /// Returns the lower of each limit.
    pub fn intersect(self, other: Self) -> Self {
        Self {
            bytes_log2: self.bytes_log2.min(other.bytes_log2),
            match_count_log2: self.match_count_log2.min(other.match_count_log2),
            is_full: self.is_full || other.is_full,
        }
    }

    /// Returns the part of the reservation that `bytes` in `match_count` tuples use.
    pub fn measure_fraction(self, bytes: u64, match_count: u64) -> f64 {
        let divide = |amount: u64, log2: u8| amount as f64 / (1_u64 << log2.min(63)) as f64;
        divide(bytes, self.bytes_log2).max(divide(match_count, self.match_count_log2))
    }
}

impl Default for Reservation {
    fn default() -> Self {
        Self::new(u64::MAX, u64::MAX, false)
    }
}

/// What a server needs to know of the cluster in order to divide its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapacityPlan {
    /// The most that the server would store of the largest checkpoint. No put may use that.
    pub checkpoint_reserve_bytes: u64,
    /// The server stores this many thousandths of all data.
    pub stored_per_mille: u64,
    /// No larger put fits the quotas of the servers, even if they are empty.
    pub max_put_bytes: u64,
}

impl Default for CapacityPlan {
    fn default() -> Self {
        Self { checkpoint_reserve_bytes: 0, stored_per_mille: 1000, max_put_bytes: u64::MAX }
    }
}

impl CapacityPlan {
    /// Returns the equal part of `process_count` processes, on a server that has `available` in each of
    /// `tuple_log_count` logs.
    pub fn divide(
        &self,
        available: Available,
        tuple_log_count: u64,
        process_count: u64,
    ) -> Reservation {
        let divide = |budgets: Budgets| {
            let bytes = budgets[Priority::Drain].max(0) as u64 / process_count.max(1);
            bytes.saturating_mul(1000) / self.stored_per_mille.max(1)
        };
        let match_count = divide(available.memory) / TUPLE_MEMORY_BYTES;
        let match_count = match_count.saturating_mul(tuple_log_count.max(1));
        Reservation::new(divide(available.disk), match_count, available.is_full())
    }
}

/// What only the client knows of a put.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// What the takes before the put, or a tuple shard, entitle it to.
    pub priorities: PerResource<Priority>,
    /// The length of the chunks that are not stored, if the put has several and has not reserved them.
    pub unreserved_bytes: u64,
}

/// Waits in the queue of a shard until that has capacity for a request. It has no payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapacityRequest {
    /// The call.
    pub header: CallHeader,
    /// What waits.
    pub subject: Subject,
    /// The length of its payloads.
    pub length: u64,
    /// The claim of its put.
    pub claim: Claim,
    /// How long it has waited. That gives it the same position on every shard, and under a new leader.
    pub waited: Duration,
}

/// What a [`CapacityRequest`] is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// A refused call, with the keys of its tuples. The request has the id of that call, and the response
    /// `Admissible` lets the client send the call again.
    Call(Vec<TupleKey>, Vec<Selector>),
    /// The same for a refused chunk.
    Chunk(ChunkId),
    /// Tuples whose chunks are refused. The response is `Priority`, once that exceeds the claim.
    Demand(Vec<TupleKey>),
    /// All unreserved chunks of a put. The response is `Done`. It replaces the last such reservation
    /// of the process, so one of 0 bytes releases that.
    Upload,
}

impl CapacityRequest {
    /// Returns a request for `subject` that has not waited.
    pub fn new(header: CallHeader, subject: Subject, length: u64, claim: Claim) -> Self {
        Self { header, subject, length, claim, waited: Duration::ZERO }
    }

    /// Returns the request that stands for `call`.
    pub fn from_call(Call { header, operation }: &Call, claim: Claim) -> Self {
        let keys = operation.get_new_tuples().iter().map(|tuple| tuple.key.clone()).collect();
        let subject = Subject::Call(keys, operation.get_selectors().to_vec());
        Self::new(*header, subject, sum_inline_bytes(operation), claim)
    }
}

/// Returns the length of the payloads that `operation` stores on its tuple shard.
pub fn sum_inline_bytes(operation: &Operation) -> u64 {
    if let Operation::Record(Some(value)) = operation {
        return value.0.len() as u64;
    }
    let bodies = operation.get_new_tuples().iter().map(|tuple| &tuple.body);
    bodies.filter(|body| matches!(body, TupleBody::Inline(_))).map(TupleBody::get_length).sum()
}

/// Tells the control leader that a process is stalled. Unless another process of the space makes progress,
/// that suspends the job of a worker, and refuses the report of an external process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallReport {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// What it waits for.
    pub shortfall: Shortfall,
    /// Whether it retains more than its [`Reservation`].
    pub exceeds_reservation: bool,
}
