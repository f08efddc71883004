//! The latency of each server, and the choice of a relay for one that is much slower than the rest.
//!
//! A server with a hot key spends its network on one small packet, and its acknowledgement, for
//! each call and each reply. A relay sends the calls of hundreds of clients in one packet. Clients
//! return to the direct path after a while, so only as many use relays as keep the server fast.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::StoreId;

/// A server is slow if it takes this long, and `SLOWNESS_RATIO` times the median of the others.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(20);
const SLOWNESS_RATIO: u32 = 2;
/// The mean time for which a client keeps a relay.
const RELAY_DURATION: Duration = Duration::from_secs(20);
/// The limits of the time after which a forwarded call is sent directly.
const MIN_FORWARD_TIMEOUT: Duration = Duration::from_millis(400);
pub(crate) const MAX_FORWARD_TIMEOUT: Duration = Duration::from_secs(4);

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

    pub fn get_forward_timeout(&self, leader: StoreId) -> Duration {
        (3 * self.get_latency(leader)).clamp(MIN_FORWARD_TIMEOUT, MAX_FORWARD_TIMEOUT)
    }

    /// Records how long `leader` took for a call that waited for no tuple.
    pub fn record_latency(
        &mut self,
        now: Instant,
        leader: StoreId,
        latency: Duration,
        random: &mut fastrand::Rng,
    ) {
        let server = self.0.entry(leader).or_default();
        server.latencies = [latency, server.latencies[0]];
        if server.get_latency() >= MIN_SLOW_LATENCY && server.get_relay(now).is_none() {
            let end = now + RELAY_DURATION.mul_f64(0.5 + random.f64());
            let relay = self.choose_relay(now, leader, random).map(|relay| (relay, end));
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
        (self.get_latency(leader) >= SLOWNESS_RATIO * median).then_some(relay)
    }
}
