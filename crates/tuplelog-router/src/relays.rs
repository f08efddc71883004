//! The latency of each server, and the choice of a relay for one that is much slower than the rest.
//!
//! A server with a hot key spends its network on one small packet, and its acknowledgement, for
//! each call and each reply. A relay sends the calls of hundreds of clients in one packet. Clients
//! return to the direct path after a while, so only as many use relays as keep the server fast.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::StoreId;

use crate::config::RouterConfig;

#[derive(Debug, Default)]
struct Server {
    /// The latencies of the last two calls that waited for no tuple.
    latencies: [Duration; 2],
    /// The server through which calls go to this one, and until when.
    relay: Option<(StoreId, Instant)>,
}

impl Server {
    /// One slow call, such as one that met a slow sync, does not make a server slow.
    fn get_latency(&self) -> Duration {
        self.latencies[0].min(self.latencies[1])
    }

    fn get_relay(&self, now: Instant) -> Option<StoreId> {
        self.relay.filter(|(_, end)| now < *end).map(|(relay, _)| relay)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Relays(BTreeMap<StoreId, Server>);

impl Relays {
    pub fn get_latency(&self, store: StoreId) -> Duration {
        self.0.get(&store).map_or(Duration::ZERO, Server::get_latency)
    }

    pub fn get_relay(&self, now: Instant, leader: StoreId) -> Option<StoreId> {
        self.0.get(&leader)?.get_relay(now)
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
        server.latencies = [latency, server.latencies[0]];
        if server.get_latency() >= config.min_slow_latency && server.get_relay(now).is_none() {
            let end = now + config.relay_duration.mul_f64(0.5 + random.f64());
            let relay = self.choose_relay(config, now, leader, random).map(|relay| (relay, end));
            self.0.entry(leader).or_default().relay = relay;
        }
    }

    /// Stops using `store` as a relay until it has answered another call.
    pub fn remove_server(&mut self, store: StoreId) {
        self.0.remove(&store);
        for server in self.0.values_mut() {
            server.relay.take_if(|(relay, _)| *relay == store);
        }
    }

    /// Chooses among the faster half of the other servers, at random so that clients spread.
    fn choose_relay(
        &self,
        config: &RouterConfig,
        now: Instant,
        leader: StoreId,
        random: &mut fastrand::Rng,
    ) -> Option<StoreId> {
        let mut others: Vec<_> = (self.0.iter())
            .filter(|&(&store, server)| store != leader && server.get_relay(now).is_none())
            .map(|(&store, server)| (server.latencies[0], store))
            .collect();
        others.sort_unstable();
        others.truncate(others.len().div_ceil(2));
        let &(median, _) = others.last()?;
        let (_, relay) = random.choice(others)?;
        (self.get_latency(leader) >= config.slowness_ratio * median).then_some(relay)
    }
}
