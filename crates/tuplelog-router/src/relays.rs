//! The latency of each server, and the choice of a relay for one whose packets queue in the network.
//!
//! A server with a hot key spends its network on one small packet for each call and each reply. A
//! relay sends the calls of many clients in one packet. That cannot help a slow disk or a busy
//! processor, so only the calls in the network count: the rate of the server times its network delay.
//! Delay alone would select the wrong servers, because it varies as much as a hot key raises it.
//! Clients return to the direct path after a while, to measure it again.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use rustc_hash::{FxBuildHasher, FxHashMap};
use tuplelog_collections::prefetch_value;
use tuplelog_protocol::datagram::PathSample;
use tuplelog_protocol::ids::StoreId;

use crate::config::RouterConfig;

/// The last two samples of a duration, the newer one first.
#[derive(Clone, Copy, Debug, Default)]
struct Samples([Duration; 2]);

impl Samples {
    fn push(&mut self, sample: Duration) {
        self.0 = [sample, self.0[0]];
    }

    fn get_latest(self) -> Duration {
        self.0[0]
    }

    /// One outlier does not raise this.
    fn get_minimum(self) -> Duration {
        self.0[0].min(self.0[1])
    }
}

#[derive(Debug, Default)]
struct Server {
    /// Of the calls that waited for no tuple.
    latencies: Samples,
    network_delays: Samples,
    call_rate: u32,
    /// Whether its network delay was measured since it last failed to answer.
    is_responsive: bool,
    /// The server through which calls go to this one, and until when.
    relay: Option<(StoreId, Instant)>,
}

impl Server {
    fn get_relay(&self, now: Instant) -> Option<(StoreId, Instant)> {
        self.relay.filter(|(_, end)| now < *end)
    }

    fn count_calls_in_flight(&self, delay: Duration) -> f64 {
        f64::from(self.call_rate) * delay.as_secs_f64()
    }

    fn is_usable_as_relay(&self, now: Instant) -> bool {
        self.is_responsive && self.get_relay(now).is_none()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Relays(FxHashMap<StoreId, Server>);

impl Relays {
    fn get_latency(&self, store: StoreId) -> Duration {
        self.0.get(&store).map_or(Duration::ZERO, |server| server.latencies.get_minimum())
    }

    #[inline]
    pub fn prefetch_server(&self, store: StoreId) {
        self.0.get(&store).inspect(|server| prefetch_value(*server));
    }

    pub fn get_forward_timeout(&self, config: &RouterConfig, leader: StoreId) -> Duration {
        (3 * self.get_latency(leader)).clamp(config.min_forward_timeout, config.max_forward_timeout)
    }

    /// Records how long `leader` took for a call that waited for no tuple.
    pub fn record_latency(&mut self, leader: StoreId, latency: Duration) {
        self.0.entry(leader).or_default().latencies.push(latency);
    }

    /// Records the `sample` of a call to `store`, and starts forwarding if its path is congested.
    pub fn record_path_sample(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        store: StoreId,
        sample: PathSample,
        random: &mut fastrand::Rng,
    ) {
        let server = self.0.entry(store).or_default();
        server.network_delays.push(sample.network_delay);
        (server.call_rate, server.is_responsive) = (sample.call_rate, true);
        let delay = server.network_delays.get_minimum();
        let in_flight_count = server.count_calls_in_flight(delay);
        if delay >= config.min_congestion_delay
            && in_flight_count >= config.min_in_flight_count
            && server.get_relay(now).is_none()
            && let Some(median_count) = self.compute_median_in_flight_count(now, store)
            && in_flight_count >= config.congestion_ratio * median_count
            && let Some(relay) = self.draw_relay(config, now, store, random)
        {
            let end = now + config.relay_duration.mul_f64(0.5 + random.f64());
            self.0.entry(store).or_default().relay = Some((relay, end));
        }
    }

    /// Returns the relay for calls to `leader`, if they are being forwarded. An excluded relay is
    /// replaced, since after a stall of `leader` all clients would otherwise return to it at once.
    pub fn select_relay(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        leader: StoreId,
        random: &mut fastrand::Rng,
    ) -> Option<StoreId> {
        let (mut relay, end) = self.0.get(&leader)?.get_relay(now)?;
        if !self.0[&relay].is_usable_as_relay(now) {
            relay = self.draw_relay(config, now, leader, random)?;
            self.0.get_mut(&leader)?.relay = Some((relay, end));
        }
        Some(relay)
    }

    /// Returns whether the calls to `store` are being forwarded.
    pub fn is_congested(&self, now: Instant, store: StoreId) -> bool {
        self.0.get(&store).is_some_and(|server| server.get_relay(now).is_some())
    }

    /// Stops using `store` as a relay until it has answered another call.
    pub fn exclude_relay(&mut self, store: StoreId) {
        if let Some(server) = self.0.get_mut(&store) {
            server.is_responsive = false;
        }
    }

    fn list_usable_relays(
        &self,
        now: Instant,
        leader: StoreId,
    ) -> impl Iterator<Item = (StoreId, &Server)> {
        (self.0.iter().map(|(&store, server)| (store, server)))
            .filter(move |&(store, server)| store != leader && server.is_usable_as_relay(now))
    }

    fn compute_median_in_flight_count(&self, now: Instant, leader: StoreId) -> Option<f64> {
        let mut counts: Vec<_> = (self.list_usable_relays(now, leader))
            .map(|(_, server)| server.count_calls_in_flight(server.network_delays.get_latest()))
            .collect();
        let index = counts.len().checked_sub(1)? / 2;
        Some(*counts.select_nth_unstable_by(index, f64::total_cmp).1)
    }

    /// Draws from the faster half of a few servers that all clients rank alike for `leader`. With
    /// more relays, each batch would have too few calls to save a packet.
    fn draw_relay(
        &self,
        config: &RouterConfig,
        now: Instant,
        leader: StoreId,
        random: &mut fastrand::Rng,
    ) -> Option<StoreId> {
        let mut others: Vec<_> = (self.list_usable_relays(now, leader))
            .map(|(store, server)| (server.network_delays.get_latest(), store))
            .collect();
        others.sort_by_key(|&(_, store)| FxBuildHasher.hash_one((leader, store)));
        others.truncate(config.relay_candidate_count);
        others.sort_unstable();
        others.truncate(others.len().div_ceil(2));
        random.choice(others).map(|(_, relay)| relay)
    }
}
