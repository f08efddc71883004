//! Estimates which routing keys and scatter templates are the busiest, and how fast retention grows.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::call::{Call, Operation, Selector};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::inspect::KeyRate;
use tuplelog_protocol::key::{Fields, TemplateKey};
use tuplelog_protocol::template;
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::value::FieldType;

/// One operation in this many is sampled.
const SAMPLING_PERIOD: u32 = 64;
const MAX_COUNTER_COUNT: usize = 256;
const REPORTED_KEY_COUNT: usize = 16;

/// The Misra-Gries summary of a stream: it keeps every key with more than `1 / MAX_COUNTER_COUNT`
/// of the samples.
#[derive(Clone, Debug, Default)]
struct FrequentKeys(BTreeMap<(SpaceId, TemplateKey), u64>);

impl FrequentKeys {
    fn add_sample(&mut self, space: SpaceId, template: TemplateKey) {
        *self.0.entry((space, template)).or_default() += 1;
        if self.0.len() > MAX_COUNTER_COUNT {
            self.0.retain(|_, sample_count| {
                *sample_count -= 1;
                *sample_count > 0
            });
        }
    }
}

#[derive(Debug)]
struct Window {
    start: Instant,
    routing_keys: FrequentKeys,
    scatters: FrequentKeys,
    /// The removed bytes of the state at the first call in the window.
    first_removed_bytes: Option<u64>,
}

impl Window {
    fn new(start: Instant) -> Self {
        Self {
            start,
            routing_keys: FrequentKeys::default(),
            scatters: FrequentKeys::default(),
            first_removed_bytes: None,
        }
    }
}

/// Samples calls. Its reports cover the current window and the previous one.
#[derive(Debug)]
pub(super) struct Sampler {
    previous: Window,
    current: Window,
    random: fastrand::Rng,
}

impl Sampler {
    pub fn new(now: Instant, random: fastrand::Rng) -> Self {
        Self { previous: Window::new(now), current: Window::new(now), random }
    }

    pub fn start_window(&mut self, now: Instant) {
        self.previous = std::mem::replace(&mut self.current, Window::new(now));
    }

    pub fn sample_call(&mut self, Call { header, operation }: &Call) {
        for tuple in operation.get_new_tuples() {
            self.sample_key(header.space, tuple.key.fields());
        }
        let is_scatter = matches!(operation, Operation::Attempt(..) | Operation::Park(..));
        for Selector { template, .. } in operation.get_selectors() {
            if !is_scatter {
                self.sample_key(header.space, template.fields());
            } else if self.should_sample() {
                self.current.scatters.add_sample(header.space, template.clone());
            }
        }
    }

    pub fn record_removed_bytes(&mut self, removed_bytes: u64) {
        self.current.first_removed_bytes.get_or_insert(removed_bytes);
    }

    /// Returns the bytes per second by which the removed bytes have grown to `removed_bytes`.
    pub fn compute_removal_rate(&self, now: Instant, removed_bytes: u64) -> u64 {
        let first_bytes = self.previous.first_removed_bytes.or(self.current.first_removed_bytes);
        let byte_count = first_bytes.map_or(0, |first_bytes| removed_bytes - first_bytes);
        let seconds = (now - self.previous.start).as_secs_f64().max(1.0);
        (byte_count as f64 / seconds).ceil() as u64
    }

    pub fn list_hot_keys(&self, now: Instant) -> Vec<KeyRate> {
        self.list_rates(now, |window| &window.routing_keys)
    }

    pub fn list_scatters(&self, now: Instant) -> Vec<KeyRate> {
        self.list_rates(now, |window| &window.scatters)
    }

    fn should_sample(&mut self) -> bool {
        self.random.u32(..SAMPLING_PERIOD) == 0
    }

    fn sample_key(&mut self, space: SpaceId, fields: Fields<'_>) {
        if self.should_sample() {
            self.current.routing_keys.add_sample(space, extract_routing_key(fields));
        }
    }

    fn list_rates(&self, now: Instant, select: fn(&Window) -> &FrequentKeys) -> Vec<KeyRate> {
        let FrequentKeys(mut sample_counts) = select(&self.previous).clone();
        for (key, sample_count) in &select(&self.current).0 {
            *sample_counts.entry(key.clone()).or_default() += sample_count;
        }
        let mut rates: Vec<_> = (sample_counts.into_iter())
            .map(|((space, template), sample_count)| KeyRate {
                space,
                template,
                operation_count: sample_count * u64::from(SAMPLING_PERIOD),
                interval: now - self.previous.start,
            })
            .collect();
        rates.sort_by_key(|rate| Reverse(rate.operation_count));
        rates.truncate(REPORTED_KEY_COUNT);
        rates
    }
}

/// Keeps the fields of the default routing key, and replaces the others with `any`. A shard does not
/// know the key declarations of a space.
fn extract_routing_key(fields: Fields<'_>) -> TemplateKey {
    let any_field = TemplateKey::from(&template![ANY]);
    let key_field_count = if fields.clone().count() > 2 { 2 } else { 1 };
    let mut key_bytes = Vec::new();
    for (index, field) in fields.enumerate() {
        let is_routed = index < key_field_count
            && matches!(field.field_type(), Some(FieldType::Int | FieldType::Str));
        key_bytes.extend_from_slice(if is_routed {
            field.as_bytes()
        } else {
            any_field.as_bytes()
        });
    }
    TemplateKey::from_bytes(&key_bytes).expect("the fields come from a valid key")
}
