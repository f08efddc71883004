//! The format of a history.
//!
//! A history is a directory of `*.jsonl` files with one [`Entry`] per line. Each operating system
//! process appends to a file of its own, with one `write` per line, so a kill leaves at most an
//! unterminated last line, which is ignored. The clocks of the files may differ by
//! [`CheckOptions::clock_uncertainty`](crate::CheckOptions::clock_uncertainty).
//!
//! ```text
//! {"time_ns":10,"event":{"start":{"process":"worker-0","machine":"127.1.4.1"}}}
//! {"time_ns":20,"event":{"open":{"incarnation":1,"checkpoint":null}}}
//! {"time_ns":30,"event":{"invoke":{"put":[{"tag":"task","key":3,"id":77,"digest":5}]}}}
//! {"time_ns":40,"event":{"return":"done"}}
//! {"time_ns":50,"event":{"invoke":{"take":{"template":{"tag":"task"},"wait":"never"}}}}
//! {"time_ns":60,"event":{"return":{"tuples":[{"tag":"task","key":3,"id":77,"digest":5}]}}}
//! {"time_ns":70,"event":{"invoke":"finish"}}
//! ```
//!
//! The calls of a process are numbered from 0, and an incarnation continues from the `call_count`
//! of its checkpoint. Every process that uses the space must be recorded. To reveal lost tuples, the
//! last one should take until `try_take` of the empty template has no match.

use serde::{Deserialize, Serialize};

/// The extension of the files of a history.
pub const FILE_EXTENSION: &str = "jsonl";

/// One line of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// When the line was written.
    pub time_ns: u64,
    /// What happened.
    pub event: Event,
}

/// What a worker or a fault injector did or saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The worker is about to open its process. This is the first line of its file.
    Start {
        /// The name of the process.
        process: String,
        /// The machine, as [`Fault::suspected_machines`] names it.
        machine: String,
    },
    /// The process is one of several streams of a worker. Each has its own name and its own files.
    Stream {
        /// The name of the worker, as [`Fault::killed_processes`] has it.
        worker: String,
        /// The number of streams that the worker has declared.
        stream_count: u32,
    },
    /// The job allows this worker to start while its predecessor has a lease. This precedes `open`.
    MayStartEarly,
    /// The open that follows is that of a standby, and fences nothing.
    Standby,
    /// The standby has been promoted. This precedes the first `return` that depends on it.
    Promoted,
    /// Another thread of the standby has seen its promotion commit. Unlike `promoted`, this does not
    /// wait for the end of a call.
    PromotionCommitted,
    /// The open returned.
    Open {
        /// The incarnation of the worker.
        incarnation: u64,
        /// The restored checkpoint.
        checkpoint: Option<Checkpoint>,
    },
    /// The stream is about to call `complete_restore`.
    CompleteRestore,
    /// The worker is about to make its next call.
    Invoke(Call),
    /// That call returned.
    Return(Outcome),
    /// The worker is about to pass this checkpoint to the client.
    Checkpoint(Checkpoint),
    /// The last checkpoint is known to be committed.
    CheckpointCommitted,
    /// The worker is about to kill itself.
    Crash,
    /// The open or a call failed because the incarnation was replaced, or the process has finished.
    Fenced,
    /// The open or a call failed in any other way, with this message.
    Error(String),
    /// A fault has just been healed.
    Fault(Fault),
}

/// The state of a process between two calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The number of calls before it, over all incarnations.
    pub call_count: u64,
    /// A hash of its bytes.
    pub digest: u32,
}

/// A call and its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are the arguments of the client's calls")]
pub enum Call {
    /// `put` or `put_many`.
    Put(Vec<Tuple>),
    /// `take` or `try_take`.
    Take { template: Template, wait: Wait },
    /// `read` or `try_read`.
    Read { template: Template, wait: Wait },
    /// `take_each`.
    TakeEach(Vec<Template>),
    /// `put_and_take_each`.
    PutAndTakeEach(Vec<Tuple>, Vec<Template>),
    /// `take_many`.
    TakeMany { template: Template, max_count: usize },
    /// `read_all`.
    ReadAll { template: Template, max_count: Option<usize> },
    /// `record` of a value, which may differ between incarnations.
    Record(i64),
    /// `spawn` of the process with this name.
    Spawn(String),
    /// A collective. It counts as one call, and its own tuples are not recorded.
    Collective(Collective),
    /// `is_suspend_requested`.
    IsSuspendRequested,
    /// `finish`.
    Finish,
}

/// The arguments of one member of a collective. The n-th collective of each member of a group is
/// the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collective {
    /// The name of the group.
    pub group: String,
    /// The rank of the caller.
    pub rank: u32,
    /// The number of members.
    pub size: u32,
    /// What the members do.
    pub operation: Operation,
    /// The root, if `operation` has one.
    pub root: u32,
    /// Every element of the array that the caller passes.
    pub operand: i64,
    /// The length of that array.
    pub element_count: u32,
}

/// The kind of a collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are the names of the client's calls")]
pub enum Operation {
    Barrier,
    /// With the reduction `sum`.
    Allreduce,
    /// With the reduction `sum`.
    Reduce,
    Allgather,
    Broadcast,
    Gather,
    /// The root adds the rank of each recipient to its operand.
    Scatter,
    /// Every member adds the rank of each recipient to its operand.
    Alltoall,
}

impl Operation {
    /// Every operation.
    pub const ALL: [Self; 8] = {
        use Operation::*;
        [Barrier, Allreduce, Reduce, Allgather, Broadcast, Gather, Scatter, Alltoall]
    };
}

/// How long a take or a read waits for a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// `try_take` or `try_read`.
    Never,
    /// A timeout in milliseconds.
    TimeoutMs(u64),
    /// Until there is a match.
    Forever,
}

/// The result of a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A put, a spawn or a finish was acknowledged.
    Done,
    /// What a take or a read returned. Empty for "no match".
    Tuples(Vec<Tuple>),
    /// What `record` returned.
    Value(i64),
    /// What `is_suspend_requested` returned.
    Flag(bool),
    /// The sum of the elements of each array that a collective returned.
    Sums(Vec<i64>),
}

/// The tuple `(tag, key, id, payload)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuple {
    /// The first field.
    pub tag: String,
    /// The second field.
    pub key: i64,
    /// The third field. No two logical puts use the same one.
    pub id: i64,
    /// A hash of the payload.
    pub digest: u32,
}

/// A template. An absent field is a wildcard, as the payload always is.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Tuple`")]
pub struct Template {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<i64>,
}

impl Template {
    /// Returns whether every bound field equals that of `tuple`.
    pub fn matches(&self, tuple: &Tuple) -> bool {
        self.tag.as_ref().is_none_or(|tag| *tag == tuple.tag)
            && self.key.is_none_or(|key| key == tuple.key)
            && self.id.is_none_or(|id| id == tuple.id)
    }
}

/// Injected faults, which lasted from `start_ns` until the time of the entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// When the first of them began.
    pub start_ns: u64,
    /// What was done, for people.
    pub descriptions: Vec<String>,
    /// The processes whose workers were killed, each with the time of the kill. An entry explains one restart.
    pub killed_processes: Vec<(String, u64)>,
    /// The machines that were dead or had faulty links. A worker there may be replaced, but only if it
    /// has completed no call for about `lease_ms`.
    pub suspected_machines: Vec<String>,
    /// Those among them that no server may have heard, so that a standby may take over sooner.
    #[serde(default)]
    pub silent_machines: Vec<String>,
    /// The machines that an operator drained. Any worker there may be replaced meanwhile.
    #[serde(default)]
    pub drained_machines: Vec<String>,
    /// The start and the end of a time in which no server reached another.
    #[serde(default)]
    pub quorum_loss_ns: Option<(u64, u64)>,
    /// The lease of the cluster. With 0, any worker of a suspected machine may be replaced.
    #[serde(default)]
    pub lease_ms: u64,
    /// Whether progress may have been impossible, so that this time counts toward no delay.
    pub is_outage: bool,
}
