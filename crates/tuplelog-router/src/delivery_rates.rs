//! How fast each server delivers payloads to this client.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::limits::CHUNK_BYTES;

/// The time of a smaller delivery is mostly latency.
const MIN_SAMPLE_BYTES: u64 = 64 << 10;

/// What a server delivered between the transmission of a fetch and its reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RateSample {
    pub bytes_per_second: f64,
    pub ended_at: Instant,
}

#[derive(Debug, Default)]
struct Deliveries {
    total_bytes: u64,
    last_sample: Option<RateSample>,
}

#[derive(Debug, Default)]
pub(crate) struct DeliveryRates {
    servers: BTreeMap<StoreId, Deliveries>,
}

impl DeliveryRates {
    pub fn get_total_bytes(&self, store: StoreId) -> u64 {
        self.servers.get(&store).map_or(0, |deliveries| deliveries.total_bytes)
    }

    pub fn record_payloads(&mut self, store: StoreId, length: usize) {
        self.servers.entry(store).or_default().total_bytes += length as u64;
    }

    /// Records the reply to a fetch that was sent at `sent_at`, when `store` had delivered `first_bytes`.
    pub fn record_sample(
        &mut self,
        now: Instant,
        store: StoreId,
        sent_at: Instant,
        first_bytes: u64,
    ) {
        let Some(deliveries) = self.servers.get_mut(&store) else { return };
        let length = deliveries.total_bytes.saturating_sub(first_bytes);
        if length >= MIN_SAMPLE_BYTES {
            let bytes_per_second = length as f64 / (now - sent_at).as_secs_f64();
            deliveries.last_sample = Some(RateSample { bytes_per_second, ended_at: now });
        }
    }

    /// Like [`Self::record_sample`], for an unanswered fetch. It assumes that a whole chunk is about to arrive.
    pub fn estimate_max_rate(
        &self,
        now: Instant,
        store: StoreId,
        sent_at: Instant,
        first_bytes: u64,
    ) -> f64 {
        let length = self.get_total_bytes(store).saturating_sub(first_bytes) + CHUNK_BYTES as u64;
        length as f64 / (now - sent_at).as_secs_f64()
    }

    /// Returns the latest sample of the servers that `is_selected` accepts.
    pub fn find_latest_sample(&self, is_selected: impl Fn(StoreId) -> bool) -> Option<RateSample> {
        (self.servers.iter().filter(|(store, _)| is_selected(**store)))
            .filter_map(|(_, deliveries)| deliveries.last_sample)
            .max_by_key(|sample| sample.ended_at)
    }
}
