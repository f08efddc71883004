//! Keeps a scatter parked once it has lost many races for hinted tuples.
//!
//! A process that polls by key, or takes right after its own put, is faster than a hint and an attempt.
//! Only a waiter comes before it. So the scatter stays on one shard, and leaves it only for a tuple that
//! is still there some time after its hint.

use std::time::Instant;

use tuplelog_protocol::call::Probe;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::Request;
use tuplelog_protocol::timing::{CALLS, POLLING};

use crate::context::{Context, Purpose, StepRequest};
use crate::execution::watches::Watches;

/// A call is starved when it has followed this many hints without a match.
const MAX_MISS_COUNT: u32 = 8;
const MAX_DOUBLING_COUNT: u32 = 16;

#[derive(Default)]
pub(crate) struct Starvation {
    followed_hint_count: u32,
    /// Where the call parks, and until when.
    parking: Option<(ShardId, Instant)>,
    /// When the shards that have sent hints are probed.
    probe_at: Option<Instant>,
    /// A shard on which a probe has just found a match.
    matched_shard: Option<ShardId>,
}

impl Starvation {
    /// Learns that the call goes to `shard` for a match.
    pub fn follow_hint(&mut self, now: Instant, shard: ShardId) {
        self.followed_hint_count = self.followed_hint_count.saturating_add(1);
        if self.followed_hint_count > MAX_MISS_COUNT {
            // The backoff lets the parking outlast the interval between the puts of a shard.
            self.parking = Some((shard, now + CALLS.grant_timeout * self.get_backoff_factor()));
        }
    }

    pub fn record_match(&mut self, shard: ShardId) {
        self.matched_shard = Some(shard);
    }

    fn get_backoff_factor(&self) -> u32 {
        1 << (self.followed_hint_count - MAX_MISS_COUNT - 1).min(MAX_DOUBLING_COUNT)
    }

    pub fn get_parking_shard(&self) -> Option<ShardId> {
        self.parking.map(|(shard, _)| shard)
    }

    /// Ends the parking if its time is over. The call must have no attempt.
    pub fn expire_parking(&mut self, context: &mut Context) {
        if self.parking.is_some_and(|(_, ends_at)| ends_at <= context.now) {
            self.stop_parking(context);
        }
    }

    /// Cancels the probes too, so every reply that arrives without a parking shard is for a proof.
    pub fn stop_parking(&mut self, context: &mut Context) {
        if self.parking.take().is_some() {
            (self.probe_at, self.matched_shard) = (None, None);
            context.cancel(|purpose| matches!(purpose, Purpose::Step(StepRequest::Probe)));
        }
    }

    /// Replaces the hints with probes, once those are due, and follows a probe that has found a match.
    pub fn probe_hints(
        &mut self,
        context: &mut Context,
        watches: &mut Watches,
        template: &TemplateKey,
    ) {
        if self.parking.is_none() {
            return;
        }
        if let Some(shard) = self.matched_shard.take() {
            self.follow_hint(context.now, shard);
        }
        if self.probe_at.take_if(|time| *time <= context.now).is_some() {
            while let Some((shard, _)) = watches.take_hint() {
                let probe =
                    Probe { space: context.space, template: template.clone(), empty_at: None };
                context.send(shard, Request::Probe(probe), Purpose::Step(StepRequest::Probe));
            }
            watches.watch_unhinted_shards(context);
        } else if watches.has_hint() {
            // The backoff lets the delay between a hint and its probe outlast a slow rival.
            let delay = POLLING.max_backoff.min(CALLS.min_hint_delay * self.get_backoff_factor());
            self.probe_at.get_or_insert(context.now + delay);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.probe_at
    }
}
