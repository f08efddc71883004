//! The calls of a program, and their results.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::ids::GroupId;
use tuplelog_protocol::join::MemberList;
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;

use crate::transfer::{Transfer, TransferOutput};

/// The first field of the messages of collectives.
pub const COLLECTIVE_TAG: &str = "tuplelog.collective";

/// The number of fields of those messages. The last is `false`, or else an *attachment*: bytes that are left out of
/// the hash chain, because a replay need not repeat them. A shard keeps the message that it got first, so its sender
/// must continue with what it takes or reads. The exception is the *offer* that follows [`Call::StageSlices`].
pub const MESSAGE_FIELD_COUNT: usize = 19;

/// Returns the attachment of `tuple`, if that is a message of a collective and has one.
pub fn get_attachment(tuple: &Tuple) -> Option<&Bytes> {
    match &tuple.0[..] {
        fields @ [Value::Str(tag), .., Value::Bytes(attachment)]
            if fields.len() == MESSAGE_FIELD_COUNT && tag == COLLECTIVE_TAG =>
        {
            Some(attachment)
        }
        _ => None,
    }
}

/// Members of an elastic group, from which a call expects tuples.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Senders {
    /// The name of the group.
    pub group: String,
    /// The ranks of the members.
    pub ranks: Arc<[u32]>,
}

/// A `Call::PutAndTakeEach` or a `Call::PutAndReadEach` of a collective, whose templates bind the same fields.
#[derive(Clone, Debug, PartialEq)]
pub struct Exchange {
    /// What it puts.
    pub tuples: Vec<Tuple>,
    /// What it waits for.
    pub templates: Vec<Template>,
    /// Whether it removes the matches.
    pub access: Access,
}

/// What a program asks of its space.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Call {
    /// Adds tuples, in no order across shards. The output is `Done`.
    Put(Vec<Tuple>),
    /// Removes a match. The output is `Tuple`, which is `None` only after `timeout`. A timeout of
    /// zero is `try_take`.
    Take { template: Template, timeout: Option<Duration> },
    /// Like `Take`, but the tuple stays in the space.
    Read { template: Template, timeout: Option<Duration> },
    /// Removes one match per template. The output is `Tuples`, in the order of the templates.
    TakeEach(Vec<Template>),
    /// A `Put` and a `TakeEach` at once, in no order between them. The output is that of `TakeEach`.
    PutAndTakeEach(Vec<Tuple>, Vec<Template>),
    /// Like `PutAndTakeEach`, but the matches stay in the space.
    PutAndReadEach(Vec<Tuple>, Vec<Template>),
    /// Has the steps of these calls, but downloads the matches of one during the next. The output is `Tuples`: all
    /// matches in order.
    Exchanges(Vec<Exchange>),
    /// Waits for a match, and removes up to `max_count` from its shard. The output is `Tuples`.
    TakeMany { template: Template, max_count: u64 },
    /// Removes up to `max_count` matches from one shard, without waiting. The output is `Tuples`.
    TryTakeMany { template: Template, max_count: u64 },
    /// Waits for one match per template, each of which binds its routing key. It times out once one of
    /// `senders` has ended, and no put of that one can still arrive. The output is `Tuples`: the matches
    /// that there were by then, in the order of the templates.
    MatchFrom { senders: Senders, templates: Vec<Template>, access: Access },
    /// Logs the active ranks of this elastic group. The output is `Value`: a `Vec<u32>` as encoded bytes.
    ListMembers(String),
    /// Reads every match once, or `max_count` of them, without waiting. The output is `Tuples`.
    ReadAll { template: Template, max_count: Option<u64> },
    /// A part of a put, take or read whose tuple is not held in memory.
    Transfer(Transfer),
    /// Stages slices, unless the log has later calls or the cluster is too old. It has no sequence number, and the
    /// output is `Done`. The next put is its *offer*, whose [attachment](get_attachment) must depend on the slices. If
    /// they were staged, that attachment enters the hash chain. Otherwise it is removed.
    StageSlices(Vec<(SliceKey, StagedSlice)>),
    /// Removes staged slices, with the same conditions. The output is `Slices`, and may influence only an attachment.
    CollectSlices(Vec<SliceKey>),
    /// Logs a value. The output is `Value`: the value of the first execution of this call.
    Record(Value),
    /// Waits until the group has formed. It has no sequence number, and sends no request if the process
    /// is a member. Only a member may omit the list. The output is `Group`.
    JoinGroup(GroupSpec, Option<MemberList>),
    /// Starts a sequence of calls that `AbortAttempt` may void. It has no sequence number, and the
    /// output is `Done`, unless the log has an attempt that started here and was aborted. A replay
    /// then skips those calls, and the output is the `Value` of the abort.
    BeginAttempt,
    /// Like `Record`, but removes the calls since `BeginAttempt` from the hash chain, so that a
    /// changed program need not repeat them. Their effects stand, so the caller must know that they
    /// have influenced no process, and its later calls must not depend on their results.
    AbortAttempt(Value),
    /// Logs whether the job is suspending. The output is `Value`, a bool. From then on the suspension
    /// waits for a checkpoint with `Durability::Final`, and for no other.
    IsSuspendRequested,
    /// Adds the worker `name` to the job of the caller. The output is `Done`.
    Spawn { name: String, command: Vec<String>, stream_count: u32, shape: WorkerShape },
    /// Ends an external process. A stream of a worker flushes its newest checkpoint if that fits, and is
    /// marked as finished for this incarnation. The output is `Done`, for a repeated `Finish` too.
    Finish,
}

/// The result of a [`Call`].
#[derive(Clone, Debug, PartialEq)]
pub enum CallOutput {
    /// The effect of the call is durable.
    Done,
    /// The match of a take or read, or `None` after its timeout.
    Tuple(Option<Tuple>),
    /// The matches of a batch.
    Tuples(Vec<Tuple>),
    /// The recorded value.
    Value(Value),
    /// The staged slices that were found, in the order of their keys.
    Slices(Vec<StagedSlice>),
    /// The group that the process has joined.
    Group(GroupId),
    /// The result of a [`Call::Transfer`].
    Transfer(TransferOutput),
}

impl Call {
    /// Returns whether the call can be a part of the collective that `BeginAttempt` has started.
    pub(crate) fn continues_attempt(&self) -> bool {
        let is_message = |template: &Template| matches!(template.0.first(), Some(Pattern::Equal(Value::Str(tag))) if tag == COLLECTIVE_TAG);
        match self {
            Self::JoinGroup(..) | Self::AbortAttempt(_) | Self::ListMembers(_) => true,
            Self::StageSlices(_) | Self::CollectSlices(_) | Self::Exchanges(_) => true,
            Self::PutAndTakeEach(_, templates)
            | Self::PutAndReadEach(_, templates)
            | Self::MatchFrom { templates, .. } => templates.iter().all(is_message),
            Self::ReadAll { template, .. } | Self::TryTakeMany { template, .. } => {
                is_message(template)
            }
            _ => false,
        }
    }
}
