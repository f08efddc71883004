//! Collective operations, as sequences of ordinary calls.
//!
//! Members send each other [`message`]s. A keyed take returns the oldest match, and a put is durable
//! before the next call starts, so the messages from one member to another form a FIFO queue. A
//! collective therefore needs no counter that a checkpoint would have to hold, and it takes every
//! tuple that it puts.
//!
//! The calls enter the hash chain of the log. A change to them, to a constant here or to the order
//! of a reduction needs a new version, which the [`Scope`] of a group selects.

mod group;
mod message;
mod patterns;
mod process;
mod promotion;
mod reduction;
#[cfg(test)]
mod tests;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec;

pub use self::group::{Group, Scope};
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
/// The value of a message that only signals.
const NO_VALUE: Value = Value::Bool(false);

/// A value, or a failure that other members must learn.
type Outcome<T = Value> = Result<T, Failure>;

/// The calls that collectives make. The simulator implements it too.
#[allow(async_fn_in_trait, reason = "each caller knows the type of its space")]
pub trait TupleSpace {
    /// Does `put_and_take_each`.
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>>;
    /// Does `read`.
    async fn read_match(&mut self, template: &Template) -> Result<Tuple>;
    /// Starts a collective. A replay skips the attempts that were aborted here.
    async fn begin_attempt(&mut self) -> Result<()>;
    /// Logs that the calls since [`Self::begin_attempt`] have had no result on any member.
    async fn abort_attempt(&mut self, group: &str, cause: &str) -> Result<()>;
    /// Makes every later call return `error`.
    fn fail_handle(&mut self, error: Error);
}

/// One member of a group, for the duration of one collective.
pub struct Member<'a, S> {
    /// Makes the calls.
    pub space: &'a mut S,
    /// The group, with the rank of this member.
    pub group: Group,
    /// The processes among which the name of the group is unique.
    pub scope: Scope,
}

#[allow(missing_docs, reason = "the calls of the same names describe them")]
impl<'a, S: TupleSpace> Member<'a, S> {
    pub async fn barrier(self) -> Result<()> {
        let mut collective = self.start_collective("barrier()", &[]).await?;
        collective.combine_values(NO_VALUE, 0, |_| Ok(NO_VALUE)).await.map(drop)
    }

    pub async fn allreduce(self, value: Value, reduction: Reduction) -> Result<Value> {
        let layout = reduction.describe_operand(&value)?;
        // Version 1 chooses its leaders by the length, so its operands must have one layout.
        let call = match self.scope {
            Scope::Version1 => format!("allreduce({layout}, {reduction})"),
            Scope::Job(_) | Scope::Space => format!("allreduce({reduction})"),
        };
        self.reduce_values(&call, value, reduction).await
    }

    pub async fn reduce(
        self,
        value: Value,
        reduction: Reduction,
        root: u32,
    ) -> Result<Option<Value>> {
        reduction.describe_operand(&value)?;
        let (call, is_root) =
            (format!("reduce({reduction}, root {root})"), self.group.is_root(root)?);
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
        collective.combine_values(value, length, combine).await
    }

    /// Returns the `Min` or `Max` of the values, and the lowest rank that has it.
    pub async fn locate_extremum(
        self,
        value: Value,
        reduction: Reduction,
    ) -> Result<(Value, Value)> {
        reduction.describe_operand(&value)?;
        let mut ranks = Value::from(self.group.rank());
        if let (1, Value::Array(array)) = (self.group.size(), &value) {
            let zeros =
                vec![0; array.data().len() / array.element_type().size() * size_of::<i64>()];
            let (order, shape) = (array.order(), array.shape().to_vec());
            ranks =
                crate::Array::new(crate::ElementType::Int64, order, shape, zeros.into())?.into();
        }
        let operand = encode_value(&(value, ranks)).map_err(ArgumentError::Other)?;
        let combine = |operands| {
            fold_operands(operands, |left, _, right| {
                let (left, right) = (decode_value(&left)?, decode_value(&right)?);
                encode_value(&reduction.combine_located_operands(left, right)?)
            })
        };
        let mut collective = self.start_collective(&format!("{reduction}loc()"), &[]).await?;
        let result = collective.combine_values(operand, 0, combine).await?;
        collective.resolve_outcome(decode_value(&result).map_err(Failure::Misaligned)).await
    }

    /// The members first exchange their small values, and the lengths of the others. So a total
    /// above the limit is refused before any large value is copied.
    pub async fn allgather(self, value: Value) -> Result<Vec<Value>> {
        let max_inline_length =
            MAX_COPIED_BYTES.min(MAX_TUPLE_BYTES / 2 / self.group.size() as usize);
        let (is_version_1, length) =
            (self.scope == Scope::Version1, codec::measure_encoded_length(&value));
        check_total_length(codec::measure_encoded_length(&vec![&value]))
            .map_err(ArgumentError::Other)?;
        let mut collective = self.start_collective("allgather()", &[]).await?;
        if is_version_1 {
            return collective.concatenate_items(value).await;
        }
        let item = if length <= max_inline_length { Ok(value.clone()) } else { Err(length) };
        let items = collective.concatenate_items(item).await?;
        if items.iter().all(Result::is_ok) {
            return Ok(items.into_iter().flatten().collect());
        }
        let measure_item = |item: &Result<Value, usize>| {
            item.as_ref().map_or_else(|&length| length, codec::measure_encoded_length)
        };
        let total_check = check_total_length(items.iter().map(measure_item).sum());
        collective.resolve_outcome(total_check.map_err(Failure::Aborted)).await?;
        collective.concatenate_items(value).await
    }

    pub async fn alltoall(self, mut values: Vec<Value>) -> Result<Vec<Value>> {
        self.check_value_count("alltoall()", &values)?;
        let mut collective = self.start_collective("alltoall()", &values).await?;
        let own_value = values.remove(collective.envelope.group.rank() as usize);
        let senders = collective.envelope.group.list_other_ranks();
        let messages = collective.address_values(values);
        let bodies = collective.put_and_receive(messages, &senders).await?;
        let values = collective.list_values(Body::Value(own_value), &senders, bodies);
        Ok(collective.resolve_outcome(values).await?.into_iter().map(|(_, value)| value).collect())
    }

    pub async fn broadcast(self, value: Option<Value>, root: u32) -> Result<Value> {
        let call = format!("broadcast(root {root})");
        if !self.group.is_root(root)? {
            return self.start_collective(&call, &[]).await?.receive_value(Vec::new(), root).await;
        }
        let describe_missing = || format!("the root of {call} has no value; pass one");
        let value = value.ok_or_else(|| ArgumentError::Other(describe_missing()))?;
        let recipients = self.group.list_other_ranks();
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value)).await?;
        let outcome = collective.distribute_outcome(Ok(value), &recipients).await?;
        collective.resolve_outcome(outcome).await
    }

    pub async fn gather(self, value: Value, root: u32) -> Result<Option<Vec<Value>>> {
        let (call, is_root) = (format!("gather(root {root})"), self.group.is_root(root)?);
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value)).await?;
        if !is_root {
            collective.exchange_messages(&Body::Value(value), &[root], &[]).await?;
            return Ok(None);
        }
        let senders = collective.envelope.group.list_other_ranks();
        let values = collective.collect_values(Body::Value(value), &senders).await?;
        let values = collective.resolve_outcome(values).await?;
        Ok(Some(values.into_iter().map(|(_, value)| value).collect()))
    }

    pub async fn scatter(self, mut values: Vec<Value>, root: u32) -> Result<Value> {
        let call = format!("scatter(root {root})");
        if !self.group.is_root(root)? {
            return self.start_collective(&call, &[]).await?.receive_value(Vec::new(), root).await;
        }
        self.check_value_count(&call, &values)?;
        let mut collective = self.start_collective(&call, &values).await?;
        let own_value = values.remove(root as usize);
        collective.put_and_receive(collective.address_values(values), &[]).await?;
        Ok(own_value)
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
        let envelope = Envelope::new(self.group, self.scope, call);
        for value in values {
            envelope.create_message(0, Body::Value(value.clone())).validate()?;
        }
        self.space.begin_attempt().await?;
        Ok(Collective { space: self.space, envelope })
    }
}

impl<S: TupleSpace> Collective<'_, S> {
    /// Returns the items of all members in rank order.
    async fn concatenate_items<T: Serialize + DeserializeOwned>(
        &mut self,
        item: T,
    ) -> Result<Vec<T>> {
        let list = encode_value(&vec![item]).map_err(ArgumentError::Other)?;
        let concatenate = |lists: Vec<(u32, Value)>| {
            let lists = lists.iter().map(|(_, list)| decode_value::<Vec<T>>(list));
            let lists = lists.collect::<Result<Vec<_>, _>>()?;
            encode_value(&lists.into_iter().flatten().collect::<Vec<_>>())
        };
        let list = self.combine_values(list, 0, concatenate).await?;
        let items = decode_value(&list).map_err(Failure::Misaligned);
        self.resolve_outcome(items).await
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

fn check_total_length(length: usize) -> Result<(), String> {
    if length > MAX_TUPLE_BYTES {
        return Err(format!(
            "the values have at least {length} bytes; the limit is {MAX_TUPLE_BYTES}; split them"
        ));
    }
    Ok(())
}

fn encode_value(contents: &impl Serialize) -> Result<Value, String> {
    check_total_length(codec::measure_encoded_length(contents))?;
    Ok(Value::Bytes(codec::encode(contents)))
}

fn decode_value<T: DeserializeOwned>(value: &Value) -> Result<T, String> {
    let Value::Bytes(bytes) = value else { return Err(format!("{value} is not an encoding")) };
    codec::decode(bytes).map_err(|cause| cause.to_string())
}
