//! Collective operations, as sequences of ordinary calls.
//!
//! Members send each other [`message`]s. A keyed take returns the oldest match, and a put is durable
//! before the next call starts, so the messages from one member to another form a FIFO queue. A
//! collective therefore needs no counter that a checkpoint would have to hold, and it takes every
//! tuple that it puts.
//!
//! The control shard forms a group before its first message, so the members agree on its list. Every
//! collective then begins with one pattern, in which a difference in the calls reaches all members
//! before any has returned. So all of them can abort it.
//!
//! The calls enter the hash chain of the log. A change to them, to a constant here or to the order
//! of a reduction needs a new [`Version`].

mod agreement;
mod allgather;
mod elastic;
mod extremum;
mod group;
mod layout;
mod message;
mod patterns;
mod process;
mod promotion;
mod reduction;
mod sliced;
mod staged;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{GroupId, JobId};
use tuplelog_protocol::staging::{SliceKey, StagedSlice};
use tuplelog_session::Exchange;

pub(crate) use self::elastic::ElasticAttempt;
pub(crate) use self::group::GroupCache;
pub use self::group::{BoundGroup, Group, GroupMember};
pub use self::layout::ResultLayout;
pub(crate) use self::message::check_take_templates;
use self::message::{Body, Envelope, Failure};
use self::patterns::Collective;
pub use self::reduction::Reduction;
use crate::limits::MAX_TUPLE_BYTES;
use crate::{ArgumentError, Error, Result, Template, Tuple, Value};

/// The most members that all send to each other.
const MAX_LEADER_COUNT: u32 = 16;
/// A larger group has one leader for this many members, up to `MAX_LEADER_COUNT`.
const MEMBERS_PER_LEADER: u32 = 128;
/// A larger value is not copied for each recipient.
const MAX_COPIED_BYTES: usize = 32 << 10;
/// The unit of the rounds of `allgather` and `minloc`. Logs depend on it.
const ROUND_BYTES: usize = 64 << 20;
/// The value of a message that only signals.
const NO_VALUE: Value = Value::Bool(false);

/// A value, or a failure that other members must learn.
type Outcome<T = Value> = Result<T, Failure>;

/// The algorithms that a process uses throughout its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Those of control format 2: groups do not form, and a collective is never aborted.
    V1,
    /// Those of control format 3: groups do not form, and only some collectives synchronize. The name
    /// of a group is unique in this job, or else in the space.
    V2(Option<JobId>),
    /// Those of a space of control format 4: a leader does not log its own operand.
    V3,
    /// Those of a space of control formats 5 to 9: rank 0 reduces all large arrays.
    V4,
    /// The current ones.
    V5,
}

/// The calls that collectives make. The simulator implements it too.
#[allow(async_fn_in_trait, reason = "each caller knows the type of its space")]
pub trait TupleSpace {
    /// Does `put_and_take_each`.
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>>;
    /// Like [`Self::exchange`], but the matches stay in the space.
    async fn put_and_read(
        &mut self,
        tuples: Vec<Tuple>,
        templates: &[Template],
    ) -> Result<Vec<Tuple>>;
    /// Does `exchanges` in order, and returns all their matches.
    async fn run_exchanges(&mut self, exchanges: Vec<Exchange>) -> Result<Vec<Tuple>> {
        run_each_exchange(self, exchanges).await
    }
    /// Stages `slices`, which binds the attachments of the next put to the log, or else removes those.
    async fn stage_slices(&mut self, slices: Vec<(SliceKey, StagedSlice)>) -> Result<()>;
    /// Removes the slices that are staged under `keys`. A replay finds none.
    async fn collect_slices(&mut self, keys: Vec<SliceKey>) -> Result<Vec<StagedSlice>>;
    /// Waits until `group` has formed.
    async fn join_group(&mut self, group: &BoundGroup) -> Result<GroupId>;
    /// Starts a collective. A replay skips the attempts that were aborted here.
    async fn begin_attempt(&mut self) -> Result<()>;
    /// Logs that the calls since [`Self::begin_attempt`] have had no result on any member, and waits
    /// until every member has logged that.
    async fn abort_attempt(&mut self, group: &BoundGroup, cause: &str) -> Result<()>;
    /// Makes every later call return `error`.
    fn fail_handle(&mut self, error: Error);
    /// Returns the limit of the contents of a tuple.
    fn get_max_tuple_bytes(&self) -> usize {
        MAX_TUPLE_BYTES
    }
}

async fn run_each_exchange(
    space: &mut (impl TupleSpace + ?Sized),
    exchanges: Vec<Exchange>,
) -> Result<Vec<Tuple>> {
    let mut matches = Vec::new();
    for Exchange { tuples, templates, access } in exchanges {
        matches.extend(match access {
            Access::Take => space.exchange(tuples, &templates).await?,
            Access::Read => space.put_and_read(tuples, &templates).await?,
        });
    }
    Ok(matches)
}

/// One member of a group, for the duration of one collective.
pub struct Member<'a, S> {
    /// Makes the calls.
    pub space: &'a mut S,
    /// The group, with the rank of this member.
    pub group: BoundGroup,
    /// The version of its algorithms.
    pub version: Version,
}

#[allow(missing_docs, reason = "the calls of the same names describe them")]
impl<'a, S: TupleSpace> Member<'a, S> {
    pub async fn barrier(self) -> Result<()> {
        self.start_collective("barrier()", &[]).await?.synchronize_members().await
    }

    pub async fn allreduce(self, value: Value, reduction: Reduction) -> Result<Value> {
        let layout = reduction.describe_operand(&value)?;
        // Version 1 chooses its leaders by the length, so its operands must have one layout.
        let call = match self.version {
            Version::V1 => format!("allreduce({layout}, {reduction})"),
            _ => format!("allreduce({reduction})"),
        };
        self.reduce_values(&call, value, reduction).await
    }

    pub async fn reduce(
        mut self,
        value: Value,
        reduction: Reduction,
        root: u32,
    ) -> Result<Option<Value>> {
        reduction.describe_operand(&value)?;
        let (call, is_root) =
            (format!("reduce({reduction}, root {root})"), self.group.is_root(root)?);
        self.group.result_layout.take_if(|_| !is_root);
        Ok(is_root.then_some(self.reduce_values(&call, value, reduction).await?))
    }

    async fn reduce_values(self, call: &str, value: Value, reduction: Reduction) -> Result<Value> {
        let name = call.split('(').next().unwrap_or(call);
        let combine = |operands| {
            fold_operands(operands, |left, rank, right| {
                let layout = reduction::describe_layout(&right);
                reduction.combine_operands(left, right).map_err(|cause| {
                    format!("rank {rank} called {name}({layout}, {reduction}), but {cause}")
                })
            })
        };
        let mut collective = self.start_collective(call, std::slice::from_ref(&value)).await?;
        let length = value.content_length();
        collective.require_layout();
        let result = match collective.envelope.version {
            Version::V5 => collective.reduce_in_slices(value, reduction, combine).await,
            _ => collective.combine_values(value, length, combine).await,
        }?;
        collective.confirm_range(&result).await.map(|()| result)
    }

    pub async fn alltoall(self, values: Vec<Value>) -> Result<Vec<Value>> {
        self.check_value_count("alltoall()", &values)?;
        let senders = 0..self.group.size();
        let mut collective = self.start_collective("alltoall()", &values).await?;
        collective.transfer_values((0..).zip(values).collect(), senders).await
    }

    pub async fn broadcast(self, value: Option<Value>, root: u32) -> Result<Value> {
        let (call, is_root) = (format!("broadcast(root {root})"), self.group.is_root(root)?);
        let describe_missing = || format!("the root of {call} has no value; pass one");
        let value = if is_root { value } else { Some(NO_VALUE) };
        let value = value.ok_or_else(|| ArgumentError::Other(describe_missing()))?;
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value)).await?;
        if collective.is_synchronizing() {
            // Among leaders, the last rank up to `root` stands for the block of the root.
            let select_value = |values: Vec<(u32, Value)>| {
                let entry = values.into_iter().rfind(|&(rank, _)| rank <= root);
                Ok(entry.map_or(NO_VALUE, |(_, value)| value))
            };
            collective.require_layout();
            let result = collective.combine_values(value, 0, select_value).await?;
            return collective.confirm_range(&result).await.map(|()| result);
        }
        let outcome = if is_root {
            let recipients = collective.envelope.group.list_other_ranks();
            collective.distribute_outcome(Ok(value), &recipients).await?
        } else {
            collective.receive_outcome(Vec::new(), root).await?
        };
        collective.resolve_outcome(outcome).await
    }

    pub async fn gather(self, value: Value, root: u32) -> Result<Option<Vec<Value>>> {
        let (call, is_root) = (format!("gather(root {root})"), self.group.is_root(root)?);
        let senders = if is_root { 0..self.group.size() } else { 0..0 };
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value)).await?;
        let values = collective.transfer_values(BTreeMap::from([(root, value)]), senders).await?;
        Ok(is_root.then_some(values))
    }

    pub async fn scatter(self, mut values: Vec<Value>, root: u32) -> Result<Value> {
        let call = format!("scatter(root {root})");
        if self.group.is_root(root)? {
            self.check_value_count(&call, &values)?;
        } else {
            values.clear();
        }
        let mut collective = self.start_collective(&call, &values).await?;
        let values = (0..).zip(values).collect();
        Ok(collective.transfer_values(values, root..root + 1).await?.remove(0))
    }

    fn check_value_count(&self, call: &str, values: &[Value]) -> Result<()> {
        let (value_count, size) = (values.len(), self.group.size());
        if value_count != size as usize {
            let message =
                format!("{call} has {value_count} values; it needs one for each of {size} ranks");
            return Err(ArgumentError::Other(message).into());
        }
        Ok(())
    }

    /// Refuses `values` that a message cannot hold, before any call has an effect.
    async fn start_collective(self, call: &str, values: &[Value]) -> Result<Collective<'a, S>> {
        self.start_encoded_collective(call, values, None).await
    }

    /// The same, for a collective that may send its `operand` as bytes.
    async fn start_encoded_collective(
        self,
        call: &str,
        values: &[Value],
        operand: Option<&Value>,
    ) -> Result<Collective<'a, S>> {
        let mut envelope = Envelope::new(self.group, self.version, call);
        operand.into_iter().for_each(|operand| envelope.describe_operand(operand));
        for value in values {
            envelope.create_message(0, Body::Value(value.clone())).validate()?;
        }
        self.space.begin_attempt().await?;
        Collective::join(self.space, envelope).await
    }
}

impl<S: TupleSpace> Collective<'_, S> {
    /// Applies the [layout](Group::with_result_layout) of this member to the combined value.
    fn require_layout(&mut self) {
        let layout = self.envelope.group.result_layout.as_ref().filter(|_| self.is_synchronizing());
        self.envelope.result_layout = layout.map(ToString::to_string);
    }

    /// Aborts the collective unless `result` is within the range of the layout of every member.
    ///
    /// By now all members know whether any has a layout, so they agree on whether this needs a round.
    async fn confirm_range(&mut self, result: &Value) -> Result<()> {
        if self.envelope.result_layout.take().is_none() || !layout::may_overflow(result) {
            return Ok(());
        }
        let own_layout = self.envelope.group.result_layout.as_ref();
        let can_hold = own_layout.is_none_or(|layout| layout.can_hold(result));
        let combine = |answers: Vec<(u32, Value)>| {
            let refusal = answers.iter().find(|(_, answer)| *answer == Value::Bool(false));
            refusal.map_or(Ok(true.into()), |(rank, _)| {
                Err(format!("the result overflows the variable of rank {rank}; use a larger type"))
            })
        };
        self.combine_values(can_hold.into(), 0, combine).await.map(drop)
    }
}

/// Folds `operands`, each with its rank, from the left.
fn fold_operands(
    operands: Vec<(u32, Value)>,
    combine: impl Fn(Value, u32, Value) -> Result<Value, String>,
) -> Result<Value, String> {
    let mut operands = operands.into_iter();
    let (_, first) = operands.next().expect("the value of the caller is among them");
    operands.try_fold(first, |left, (rank, right)| combine(left, rank, right))
}

fn check_total_length(length: usize, limit: usize) -> Result<(), String> {
    if length > limit {
        return Err(format!(
            "the values have at least {length} bytes; the limit is {limit}; split them"
        ));
    }
    Ok(())
}

fn encode_value(contents: &impl Serialize) -> Result<Value, String> {
    check_total_length(codec::measure_encoded_length(contents), MAX_TUPLE_BYTES)?;
    Ok(Value::Bytes(codec::encode(contents)))
}

fn decode_value<T: DeserializeOwned>(value: &Value) -> Result<T, String> {
    let Value::Bytes(bytes) = value else { return Err(format!("{value} is not an encoding")) };
    codec::decode(bytes).map_err(|cause| cause.to_string())
}
