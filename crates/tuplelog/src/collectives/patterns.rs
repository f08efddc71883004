//! The communication patterns that the collectives share.

use std::collections::BTreeMap;
use std::ops::Range;

use super::message::{Body, Envelope, Failure, find_failure};
use super::{
    MAX_COPIED_BYTES, MAX_LEADER_COUNT, MEMBERS_PER_LEADER, NO_VALUE, Outcome, ResultLayout,
    TupleSpace, Version,
};
use crate::host_program::run_in_program_float_mode;
use crate::{Error, Result, Tuple, Value};

/// The result of a combination leaves this much of a tuple for the header of the message.
const HEADER_BYTES: usize = 1 << 10;

/// Follows the cause of a collective that was aborted.
pub(super) const ABORT_REMEDY: &str = "; it was aborted, so correct the program and resume";

/// Values in rank order, each with its rank.
pub(super) type RankedValues = Vec<(u32, Value)>;

pub(super) struct Collective<'a, S> {
    pub space: &'a mut S,
    pub envelope: Envelope,
    /// Returns the layout of the result that a combined value holds, unless a later round decides that.
    pub get_layout: fn(&Value) -> Option<String>,
}

impl<'a, S: TupleSpace> Collective<'a, S> {
    /// Waits until the group of `envelope` has formed.
    pub async fn join(space: &'a mut S, mut envelope: Envelope) -> Result<Self> {
        let id = space.join_group(&envelope.group).await?;
        envelope.group_id = (envelope.version >= Version::V3).then_some(id);
        Ok(Self {
            space,
            envelope,
            get_layout: |value| Some(ResultLayout::from(value).to_string()),
        })
    }

    pub fn is_version_1(&self) -> bool {
        self.envelope.version == Version::V1
    }

    /// Returns whether every collective begins with one pattern, and so can be aborted.
    pub fn is_synchronizing(&self) -> bool {
        self.envelope.version >= Version::V3
    }

    /// Sends each of `values` to its rank, and returns the value from each of `senders`.
    ///
    /// In a small group all members send to each other, as in [`Self::combine_values`], and a larger
    /// one begins with that pattern. So no member returns before all have agreed on the signature.
    pub async fn transfer_values(
        &mut self,
        mut values: BTreeMap<u32, Value>,
        senders: Range<u32>,
    ) -> Result<Vec<Value>> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let mut awaited = Vec::from_iter(senders.clone());
        let mut own_value = None;
        if !self.is_synchronizing() || size == 1 {
            own_value = values.remove(&rank).map(Body::Value);
            awaited.retain(|&sender| sender != rank);
        } else if size <= MAX_LEADER_COUNT {
            awaited = Vec::from_iter(0..size);
            (0..size).for_each(|recipient| _ = values.entry(recipient).or_insert(NO_VALUE));
        } else {
            self.synchronize_members().await?;
        }
        let create_message = |(rank, value)| self.envelope.create_message(rank, Body::Value(value));
        let messages = values.into_iter().map(create_message).collect();
        let received = self.put_and_receive(messages, &awaited).await?;
        let mut bodies = BTreeMap::from_iter(awaited.into_iter().zip(received));
        bodies.extend(own_value.map(|body| (rank, body)));
        let values = list_values(bodies).map(|values| {
            let values = values.into_iter().filter(|(sender, _)| senders.contains(sender));
            values.map(|(_, value)| value).collect()
        });
        self.resolve_outcome(values).await
    }

    /// Returns once all members have called the collective with one signature.
    pub async fn synchronize_members(&mut self) -> Result<()> {
        self.combine_values(NO_VALUE, 0, |_| Ok(NO_VALUE)).await.map(drop)
    }

    /// Does [`Self::compute_outcome`], and aborts the collective if that fails.
    pub async fn combine_values(
        &mut self,
        value: Value,
        common_length: usize,
        combine: impl Fn(RankedValues) -> Result<Value, String>,
    ) -> Result<Value> {
        let outcome = self.compute_outcome(value, common_length, combine).await?;
        self.resolve_outcome(outcome).await
    }

    /// Returns the combination of the values of all members.
    ///
    /// The ranks form consecutive blocks. The first rank of a block combines its values, combines
    /// that with the other leaders, and sends the total to its block. Who sends to whom depends only
    /// on the size of the group, so a failure reaches every member and leaves no message behind.
    /// Only version 1 also considers `common_length`, on which its members agree.
    pub async fn compute_outcome(
        &mut self,
        value: Value,
        common_length: usize,
        combine: impl Fn(RankedValues) -> Result<Value, String>,
    ) -> Result<Outcome> {
        // A promoted value may exceed a message, whose refusal the other members would not learn.
        let is_limited = self.envelope.version >= Version::V3 && self.envelope.group.size() > 1;
        let limit = self.space.get_max_tuple_bytes() - HEADER_BYTES;
        // A replay combines again, and the logs of earlier versions hold results in the program's mode.
        let uses_program_mode = self.envelope.version < Version::V3;
        let combine = |values: Outcome<_>| {
            let values = values?;
            let value = if uses_program_mode {
                run_in_program_float_mode(|| combine(values))
            } else {
                combine(values)
            };
            let value = value.map_err(Failure::Aborted)?;
            match value.content_length() {
                length if is_limited && length > limit => Err(Failure::Aborted(format!(
                    "the values combine to {length} bytes; the limit is {limit}; split them"
                ))),
                _ => Ok(value),
            }
        };
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let needs_leader = self.is_version_1() && common_length > MAX_COPIED_BYTES;
        let block_length = if needs_leader && size <= MAX_LEADER_COUNT {
            size
        } else {
            compute_block_length(size)
        };
        let leader = rank - rank % block_length;
        if rank != leader {
            let message = self.envelope.create_message(leader, Body::Value(value));
            return self.receive_outcome(vec![message], leader).await;
        }
        let followers: Vec<_> = (rank + 1..size.min(rank + block_length)).collect();
        let peers: Vec<_> =
            (0..size).step_by(block_length as usize).filter(|&peer| peer != rank).collect();
        let subtotal = combine(self.collect_block(value, &followers).await?);
        let total = self.combine_with_peers(subtotal, &peers, combine).await?;
        self.distribute_outcome(total, &followers).await
    }

    /// Returns the own `value` of a leader, and those of its `followers`.
    ///
    /// In a group that spans several shards, a later call may have reached only some of them before a
    /// crash. So the leader logs `value`, and a replay with another one sends the same result (R25).
    async fn collect_block(
        &mut self,
        value: Value,
        followers: &[u32],
    ) -> Result<Outcome<RankedValues>> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        if self.envelope.version < Version::V4 || size <= MEMBERS_PER_LEADER {
            return self.collect_values(Body::Value(value), followers).await;
        }
        let senders = [&[rank], followers].concat();
        let bodies = self.exchange_messages(&Body::Value(value), &[rank], &senders).await?;
        Ok(list_values(senders.into_iter().zip(bodies).collect()))
    }

    /// Each leader sends its subtotal to all others. If one is large, it only says so, and all then
    /// send theirs to rank 0, which distributes the total. So large values are stored once each.
    async fn combine_with_peers(
        &mut self,
        subtotal: Outcome,
        peers: &[u32],
        combine: impl Fn(Outcome<RankedValues>) -> Outcome,
    ) -> Result<Outcome> {
        let is_deferred = !self.is_version_1() && is_shared(&subtotal, peers);
        let mut own_body = Body::from(subtotal);
        let sent_body = if is_deferred { &Body::Deferred } else { &own_body };
        let ranks = [peers, self.list_own_rank(peers).as_slice()].concat();
        let mut bodies = self.exchange_messages(sent_body, &ranks, &ranks).await?;
        let is_any_deferred = bodies.iter().any(|body| matches!(body, Body::Deferred));
        if let Some(logged_body) = bodies.drain(peers.len()..).next().filter(|_| !is_deferred) {
            own_body = logged_body;
        }
        let has_failed = matches!(own_body, Body::Failure(_)) || find_failure(&bodies).is_some();
        if has_failed || !is_any_deferred {
            return Ok(self.check_layout(combine(self.merge_values(own_body, peers, bodies))));
        }
        if self.envelope.group.rank() != 0 {
            return self.receive_outcome(vec![self.envelope.create_message(0, own_body)], 0).await;
        }
        let total = combine(self.collect_values(own_body, peers).await?);
        self.distribute_outcome(self.check_layout(total), peers).await
    }

    fn check_layout(&self, total: Outcome) -> Outcome {
        if let (Ok(value), Some(expected)) = (&total, &self.envelope.result_layout)
            && let Some(layout) = (self.get_layout)(value)
            && layout != *expected
        {
            return Err(Failure::Aborted(format!(
                "the result is {layout}, but a member stores it in {expected}"
            )));
        }
        total
    }

    /// Returns the value of `own_body`, and that of the next message from each of `senders`.
    async fn collect_values(
        &mut self,
        own_body: Body,
        senders: &[u32],
    ) -> Result<Outcome<RankedValues>> {
        let bodies = self.put_and_receive(Vec::new(), senders).await?;
        Ok(self.merge_values(own_body, senders, bodies))
    }

    fn merge_values(
        &self,
        own_body: Body,
        senders: &[u32],
        bodies: Vec<Body>,
    ) -> Outcome<RankedValues> {
        let own_entry = (self.envelope.group.rank(), own_body);
        list_values(senders.iter().copied().zip(bodies).chain([own_entry]).collect())
    }

    /// Sends `outcome` to `recipients`, which are in [`Self::receive_outcome`], and returns it.
    ///
    /// A large value goes in one message from this member to itself. The recipients read it, and
    /// this member takes it after all have acknowledged, so it never has two such messages.
    pub async fn distribute_outcome(
        &mut self,
        outcome: Outcome,
        recipients: &[u32],
    ) -> Result<Outcome> {
        let body = Body::from(outcome.clone());
        if !is_shared(&outcome, recipients) {
            let own_rank = self.list_own_rank(recipients);
            let ranks = [recipients, own_rank.as_slice()].concat();
            let mut logged = self.exchange_messages(&body, &ranks, own_rank.as_slice()).await?;
            return Ok(logged.pop().map_or(outcome, Body::into_outcome));
        }
        let own_rank = [self.envelope.group.rank()];
        self.exchange_messages(&body, &own_rank, &[]).await?;
        let replies = self.exchange_messages(&Body::Deferred, recipients, recipients).await?;
        if let Some(failure) = replies.into_iter().find_map(|reply| reply.into_outcome().err()) {
            return Ok(Err(failure));
        }
        Ok(self.exchange_messages(&body, &[], &own_rank).await?.remove(0).into_outcome())
    }

    /// A member that sends to `recipients` also sends to itself, and continues with the value that
    /// it takes. After an accepted divergence that is still the value that the others got (R25).
    fn list_own_rank(&self, recipients: &[u32]) -> Option<u32> {
        (!self.is_version_1() && !recipients.is_empty()).then(|| self.envelope.group.rank())
    }

    /// Puts `messages`, and returns what `sender` sends or shares.
    pub async fn receive_outcome(&mut self, messages: Vec<Tuple>, sender: u32) -> Result<Outcome> {
        let mut body = self.put_and_receive(messages, &[sender]).await?.remove(0);
        if matches!(body, Body::Deferred) {
            let template = self.envelope.create_template(sender, sender);
            let message = self.space.put_and_read(Vec::new(), &[template]).await?.remove(0);
            body = self.envelope.open_message(sender, message);
            self.exchange_messages(&Body::Value(NO_VALUE), &[sender], &[]).await?;
        }
        Ok(body.into_outcome())
    }

    /// Sends `body` to each of `recipients`, and returns the next message from each of `senders`.
    pub async fn exchange_messages(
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
    pub async fn put_and_receive(
        &mut self,
        messages: Vec<Tuple>,
        senders: &[u32],
    ) -> Result<Vec<Body>> {
        let Self { space, envelope, .. } = self;
        let create_template = |&rank: &u32| envelope.create_template(envelope.group.rank(), rank);
        let templates: Vec<_> = senders.iter().map(create_template).collect();
        let received = space.exchange(messages, &templates).await?.into_iter().zip(senders);
        Ok(received.map(|(message, &sender)| envelope.open_message(sender, message)).collect())
    }

    /// A failure is fatal: a program that handled it would make calls that depend on an attempt
    /// which a later replay skips.
    pub async fn resolve_outcome<T>(&mut self, outcome: Outcome<T>) -> Result<T> {
        let group = self.envelope.group.name();
        let cause = match outcome {
            Ok(value) => return Ok(value),
            Err(Failure::Aborted(cause)) if !self.is_version_1() => {
                self.space.abort_attempt(&self.envelope.group, &cause).await?;
                cause + ABORT_REMEDY
            }
            Err(Failure::Aborted(cause) | Failure::Misaligned(cause)) => format!(
                "{cause}; it cannot be aborted, because a member may have completed its call or \
                 may still be in it; a corrected program resumes only if every member sends and \
                 takes the same messages as before, and otherwise needs a new job"
            ),
        };
        let error = Error::Collective { group: group.to_owned(), cause };
        self.space.fail_handle(error.clone());
        Err(error)
    }
}

/// Returns the number of consecutive ranks that have one leader in a group of `size`.
pub(super) fn compute_block_length(size: u32) -> u32 {
    match size {
        ..=MAX_LEADER_COUNT => 1,
        _ => size.div_ceil(size.div_ceil(MEMBERS_PER_LEADER).min(MAX_LEADER_COUNT)),
    }
}

/// Returns the values of `bodies`, or the failure among them.
pub(super) fn list_values(bodies: BTreeMap<u32, Body>) -> Outcome<RankedValues> {
    find_failure(bodies.values()).map_or(Ok(()), Err)?;
    bodies.into_iter().map(|(rank, body)| Ok((rank, body.into_outcome()?))).collect()
}

/// Returns whether `outcome` is stored once for all `recipients`, instead of once for each.
fn is_shared(outcome: &Outcome, recipients: &[u32]) -> bool {
    outcome.as_ref().is_ok_and(|value| value.content_length() > MAX_COPIED_BYTES)
        && recipients.len() > 1
}
