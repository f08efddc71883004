//! The latency of each server, and the choice of a relay for one whose packets queue in the network.
//!
//! A server with a hot key spends its network on one small packet for each call and each reply. A
//! relay sends the calls of many clients in one packet. That cannot help a slow disk or a busy
//! processor, so only network delay counts. Clients return to the direct path after a while, so only
//! as many use relays as keep the queue short.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;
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
    /// Whether its network delay was measured since it last failed to answer.
    is_responsive: bool,
    /// The server through which calls go to this one, and until when.
    relay: Option<(StoreId, Instant)>,
}

impl Server {
    fn get_relay(&self, now: Instant) -> Option<(StoreId, Instant)> {
        self.relay.filter(|(_, end)| now < *end)
    }

    fn is_usable_as_relay(&self, now: Instant) -> bool {
        self.is_responsive && self.get_relay(now).is_none()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Relays(BTreeMap<StoreId, Server>);

impl Relays {
    pub fn get_latency(&self, store: StoreId) -> Duration {
        self.0.get(&store).map_or(Duration::ZERO, |server| server.latencies.get_minimum())
    }

    pub fn get_forward_timeout(&self, config: &RouterConfig, leader: StoreId) -> Duration {
        (3 * self.get_latency(leader)).clamp(config.min_forward_timeout, config.max_forward_timeout)
    }

    /// Records how long `leader` took for a call that waited for no tuple.
    pub fn record_latency(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        leader: StoreId,
        latency: Duration,
        random: &mut fastrand::Rng,
    ) {
        let server = self.0.entry(leader).or_default();
        server.latencies.push(latency);
        if latency >= config.relay_renewal_latency
            && let Some((relay, _)) = server.get_relay(now - latency)
        {
            server.relay = Some((relay, draw_relay_end(config, now, random)));
        }
    }

    /// Records the network `delay` of a call to `store`, and starts forwarding if it is high.
    pub fn record_network_delay(
        &mut self,
        config: &RouterConfig,
        now: Instant,
        store: StoreId,
        delay: Duration,
        random: &mut fastrand::Rng,
    ) {
        let server = self.0.entry(store).or_default();
        server.network_delays.push(delay);
        server.is_responsive = true;
        let delay = server.network_delays.get_minimum();
        if delay >= config.min_congestion_delay
            && server.get_relay(now).is_none()
            && let Some((relay, median_delay)) = self.draw_relay(config, now, store, random)
            && delay >= config.congestion_ratio * median_delay
        {
            let end = draw_relay_end(config, now, random);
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
            (relay, _) = self.draw_relay(config, now, leader, random)?;
            self.0.get_mut(&leader)?.relay = Some((relay, end));
        }
        Some(relay)
    }

    /// Stops using `store` as a relay until it has answered another call.
    pub fn exclude_relay(&mut self, store: StoreId) {
        if let Some(server) = self.0.get_mut(&store) {
            server.is_responsive = false;
        }
    }

    /// Draws from the faster half of a few servers that all clients rank alike for `leader`. With
    /// more relays, each batch would have too few calls to save a packet. Also returns the median
    /// delay of all the other servers.
    fn draw_relay(
        &self,
        config: &RouterConfig,
        now: Instant,
        leader: StoreId,
        random: &mut fastrand::Rng,
    ) -> Option<(StoreId, Duration)> {
        let mut others: Vec<_> = (self.0.iter())
            .filter(|&(&store, server)| store != leader && server.is_usable_as_relay(now))
            .map(|(&store, server)| (server.network_delays.get_latest(), store))
            .collect();
        others.sort_unstable();
        let &(median_delay, _) = others.get(others.len().saturating_sub(1) / 2)?;
        others.sort_by_key(|&(_, store)| FxBuildHasher.hash_one((leader, store)));
        others.truncate(config.relay_candidate_count);
        others.sort_unstable();
        others.truncate(others.len().div_ceil(2));
        random.choice(others).map(|(_, relay)| (relay, median_delay))
    }
}

fn draw_relay_end(config: &RouterConfig, now: Instant, random: &mut fastrand::Rng) -> Instant {
    now + config.relay_duration.mul_f64(0.5 + random.f64())
}
