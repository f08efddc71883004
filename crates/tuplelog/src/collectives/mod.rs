//! Collective operations, as sequences of ordinary calls.
//!
//! Members send each other [`message`]s. A keyed take returns the oldest match, and a put is durable
//! before the next call starts, so the messages from one member to another form a FIFO queue. A
//! collective therefore needs no counter that a checkpoint would have to hold, and it takes every
//! tuple that it puts.
//!
//! The calls enter the hash chain of the log. A change to them, to a constant here or to the order
//! of a reduction needs a new [`ALGORITHM_VERSION`].

mod group;
mod message;
mod reduction;
#[cfg(test)]
mod tests;

use tuplelog_protocol::codec;

pub use self::group::Group;
pub(crate) use self::message::check_take_templates;
use self::message::{Body, Envelope};
pub use self::reduction::Reduction;
use crate::{ArgumentError, AsyncProcess, Error, Result, Template, Tuple, Value};

const ALGORITHM_VERSION: u32 = 1;
/// The most members that all send to each other.
const MAX_LEADER_COUNT: u32 = 16;
/// A larger group has one leader for this many members, up to `MAX_LEADER_COUNT`.
const MEMBERS_PER_LEADER: u32 = 128;
/// A larger value is not copied for each recipient.
const MAX_COPIED_BYTES: usize = 32 << 10;
/// The value of a message that only signals.
const NO_VALUE: Value = Value::Bool(false);

/// A value, or the cause of a failure that other members must learn.
type Outcome<T = Value> = Result<T, String>;

/// The calls that collectives make.
#[allow(async_fn_in_trait, reason = "only the simulator implements it outside this crate")]
pub trait TupleSpace {
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>>;
    async fn read_match(&mut self, template: &Template) -> Result<Tuple>;
    /// Makes every later call return `error`.
    fn fail_handle(&mut self, error: Error);
}

impl TupleSpace for AsyncProcess {
    async fn exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<Vec<Tuple>> {
        self.put_and_take_each(tuples, templates).await
    }

    async fn read_match(&mut self, template: &Template) -> Result<Tuple> {
        self.read(template).await
    }

    fn fail_handle(&mut self, error: Error) {
        self.fail_session(error);
    }
}

/// One member of a group, for the duration of one collective.
pub struct Member<'a, S> {
    pub space: &'a mut S,
    pub group: Group,
}

impl<'a, S: TupleSpace> Member<'a, S> {
    pub async fn barrier(self) -> Result<()> {
        let leader_count = count_leaders(self.group.size(), 0);
        let mut collective = self.start_collective("barrier()", &[])?;
        collective.combine_values(NO_VALUE, leader_count, |_| Ok(NO_VALUE)).await.map(drop)
    }

    pub async fn allreduce(self, value: Value, reduction: Reduction) -> Result<Value> {
        let call = format!("allreduce({}, {reduction})", reduction.describe_operand(&value)?);
        let leader_count = count_leaders(self.group.size(), value.content_length());
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value))?;
        collective.combine_values(value, leader_count, |values| reduction.reduce(values)).await
    }

    pub async fn allgather(self, value: Value) -> Result<Vec<Value>> {
        // The lengths may differ between members, so they cannot choose the leaders.
        let leader_count = count_leaders(self.group.size(), 0);
        let list = encode_list(&[value]).map_err(ArgumentError::Other)?;
        let mut collective = self.start_collective("allgather()", std::slice::from_ref(&list))?;
        let concatenate = |lists: Vec<Value>| {
            encode_list(&lists.iter().map(decode_list).collect::<Outcome<Vec<_>>>()?.concat())
        };
        let list = collective.combine_values(list, leader_count, concatenate).await?;
        collective.resolve_outcome(decode_list(&list))
    }

    pub async fn broadcast(self, value: Option<Value>, root: u32) -> Result<Value> {
        let call = format!("broadcast(root {root})");
        if !self.group.is_root(root)? {
            return self.start_collective(&call, &[])?.receive_value(Vec::new(), root).await;
        }
        let describe_missing = || format!("the root of {call} has no value; pass one");
        let value = value.ok_or_else(|| ArgumentError::Other(describe_missing()))?;
        let recipients = self.group.list_other_ranks();
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value))?;
        collective.distribute_outcome(Ok(value), &recipients).await
    }

    pub async fn gather(self, value: Value, root: u32) -> Result<Option<Vec<Value>>> {
        let (call, is_root) = (format!("gather(root {root})"), self.group.is_root(root)?);
        let mut collective = self.start_collective(&call, std::slice::from_ref(&value))?;
        if !is_root {
            collective.exchange_messages(&Body::Value(value), &[root], &[]).await?;
            return Ok(None);
        }
        let senders = collective.envelope.group.list_other_ranks();
        let values = collective.collect_values(Ok(value), &[], &senders).await?;
        collective.resolve_outcome(values).map(Some)
    }

    pub async fn scatter(self, mut values: Vec<Value>, root: u32) -> Result<Value> {
        let call = format!("scatter(root {root})");
        if !self.group.is_root(root)? {
            return self.start_collective(&call, &[])?.receive_value(Vec::new(), root).await;
        }
        let (value_count, size) = (values.len(), self.group.size());
        if value_count != size as usize {
            let message =
                format!("{call} has {value_count} values; it needs one for each of {size} ranks");
            return Err(ArgumentError::Other(message).into());
        }
        let Collective { space, envelope } = self.start_collective(&call, &values)?;
        let own_value = values.remove(root as usize);
        let messages = (envelope.group.list_other_ranks().into_iter().zip(values))
            .map(|(recipient, value)| envelope.create_message(recipient, Body::Value(value)));
        space.exchange(messages.collect(), &[]).await?;
        Ok(own_value)
    }

    /// Refuses `values` that a message cannot hold, before any call has an effect.
    fn start_collective(self, call: &str, values: &[Value]) -> Result<Collective<'a, S>> {
        let size = self.group.size();
        let signature = format!("{call} of {size} ranks, version {ALGORITHM_VERSION}");
        let envelope = Envelope { group: self.group, signature };
        for value in values {
            envelope.create_message(size, Body::Value(value.clone())).validate()?;
        }
        Ok(Collective { space: self.space, envelope })
    }
}

/// The communication patterns that the collectives share.
struct Collective<'a, S> {
    space: &'a mut S,
    envelope: Envelope,
}

impl<S: TupleSpace> Collective<'_, S> {
    /// Returns the combination of the values of all members.
    ///
    /// The ranks form up to `leader_count` consecutive blocks. The first rank of a block combines
    /// its values, exchanges that with the other leaders, and sends the total to its block.
    async fn combine_values(
        &mut self,
        value: Value,
        leader_count: u32,
        combine: impl Fn(Vec<Value>) -> Outcome,
    ) -> Result<Value> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let block_length = size.div_ceil(leader_count);
        let leader = rank - rank % block_length;
        if rank != leader {
            let message = self.envelope.create_message(leader, Body::Value(value));
            return self.receive_value(vec![message], leader).await;
        }
        let followers: Vec<_> = (rank + 1..size.min(rank + block_length)).collect();
        let peers: Vec<_> =
            (0..size).step_by(block_length as usize).filter(|&peer| peer != rank).collect();
        let subtotal = self.collect_values(Ok(value), &[], &followers).await?.and_then(&combine);
        let total = self.collect_values(subtotal, &peers, &peers).await?.and_then(&combine);
        self.distribute_outcome(total, &followers).await
    }

    /// Sends `own_outcome` to `recipients`. Returns it and the values of `senders`, in rank order.
    async fn collect_values(
        &mut self,
        own_outcome: Outcome,
        recipients: &[u32],
        senders: &[u32],
    ) -> Result<Outcome<Vec<Value>>> {
        let own_body = Body::from(own_outcome);
        let mut bodies = self.exchange_messages(&own_body, recipients, senders).await?;
        let own_index = senders.partition_point(|&sender| sender < self.envelope.group.rank());
        bodies.insert(own_index, own_body);
        Ok(bodies.into_iter().map(Body::into_outcome).collect())
    }

    /// Sends `outcome` to `recipients`, which are in [`Self::receive_value`], and returns it.
    ///
    /// A large value goes in one message from this member to itself. The recipients read it, and
    /// this member takes it after all have acknowledged, so it never has two such messages.
    async fn distribute_outcome(&mut self, outcome: Outcome, recipients: &[u32]) -> Result<Value> {
        let body = Body::from(outcome.clone());
        let length = outcome.as_ref().map_or(0, Value::content_length);
        if length > MAX_COPIED_BYTES && recipients.len() > 1 {
            let own_rank = [self.envelope.group.rank()];
            self.exchange_messages(&body, &own_rank, &[]).await?;
            let replies = self.exchange_messages(&Body::Shared, recipients, recipients).await?;
            if let Some(cause) = replies.into_iter().find_map(|reply| reply.into_outcome().err()) {
                return self.resolve_outcome(Err(cause));
            }
            self.exchange_messages(&body, &[], &own_rank).await?;
        } else {
            self.exchange_messages(&body, recipients, &[]).await?;
        }
        self.resolve_outcome(outcome)
    }

    /// Puts `messages`, and returns the value that `sender` sends or shares.
    async fn receive_value(&mut self, messages: Vec<Tuple>, sender: u32) -> Result<Value> {
        let mut body = self.put_and_receive(messages, &[sender]).await?.remove(0);
        if matches!(body, Body::Shared) {
            let template = self.envelope.create_template(sender, sender);
            body = self.envelope.open_message(sender, self.space.read_match(&template).await?);
            self.exchange_messages(&Body::Value(NO_VALUE), &[sender], &[]).await?;
        }
        self.resolve_outcome(body.into_outcome())
    }

    /// Sends `body` to each of `recipients`, and returns the next message from each of `senders`.
    async fn exchange_messages(
        &mut self,
        body: &Body,
        recipients: &[u32],
        senders: &[u32],
    ) -> Result<Vec<Body>> {
        let create_message = |&rank: &u32| self.envelope.create_message(rank, body.clone());
        let messages = recipients.iter().map(create_message).collect();
        self.put_and_receive(messages, senders).await
    }

    /// With empty arguments, the call sends no request and has no sequence number.
    async fn put_and_receive(
        &mut self,
        messages: Vec<Tuple>,
        senders: &[u32],
    ) -> Result<Vec<Body>> {
        let Self { space, envelope } = self;
        let create_template = |&rank: &u32| envelope.create_template(envelope.group.rank(), rank);
        let templates: Vec<_> = senders.iter().map(create_template).collect();
        let received = space.exchange(messages, &templates).await?.into_iter().zip(senders);
        Ok(received.map(|(message, &sender)| envelope.open_message(sender, message)).collect())
    }

    /// A failure is fatal, because the queues of the group may no longer be aligned.
    fn resolve_outcome<T>(&mut self, outcome: Outcome<T>) -> Result<T> {
        outcome.map_err(|cause| {
            let error = Error::Collective { group: self.envelope.group.name().to_owned(), cause };
            self.space.fail_handle(error.clone());
            error
        })
    }
}

/// With one leader or with `size` of them, values combine in rank order. So `value_bytes` does not
/// affect a result.
fn count_leaders(size: u32, value_bytes: usize) -> u32 {
    if size <= MAX_LEADER_COUNT && value_bytes <= MAX_COPIED_BYTES {
        size
    } else {
        size.div_ceil(MEMBERS_PER_LEADER).min(MAX_LEADER_COUNT)
    }
}

fn encode_list(values: &[Value]) -> Outcome {
    let (length, limit) = (codec::measure_encoded_length(&values), crate::limits::MAX_TUPLE_BYTES);
    if length > limit {
        return Err(format!(
            "the values of allgather have at least {length} bytes; the limit is {limit}; split them"
        ));
    }
    Ok(Value::Bytes(codec::encode(&values)))
}

fn decode_list(list: &Value) -> Outcome<Vec<Value>> {
    let Value::Bytes(bytes) = list else { return Err(format!("{list} is not a list of values")) };
    codec::decode(bytes).map_err(|cause| cause.to_string())
}
