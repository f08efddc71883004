//! Measures the links from this server to a few of its peers.
//!
//! Each server probes its successors in the order of store ids, so each is observed by as many
//! peers, and the cost per server does not grow with the cluster. A probe takes the path of a
//! client's request: the network, a network thread and the coordinator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::health::LinkQuality;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, RequestId, ServerRequest,
};
use tuplelog_router::Transmit;

/// The handle in the ids of probes.
pub(super) const PROBE_HANDLE: u32 = u32::MAX - 1;

#[derive(Clone, Copy, Debug)]
pub(super) struct ProbeConfig {
    /// The number of peers that a server probes.
    pub peer_count: usize,
    /// The mean time between two probes of a peer. It varies, so that a periodic stall is sampled
    /// in every phase.
    pub interval: Duration,
    /// The number of probes from which the quality of a link is computed.
    pub window_length: usize,
    /// More than a jumbo frame, so that a link that drops full-size packets fails the probe.
    pub payload_bytes: usize,
}

impl Default for ProbeConfig {
    fn default() -> Self {
        let interval = Duration::from_millis(300);
        Self { peer_count: 4, interval, window_length: 9, payload_bytes: 9 << 10 }
    }
}

#[derive(Debug)]
struct Probe {
    number: u64,
    sent_at: Instant,
    latency: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct Prober {
    config: ProbeConfig,
    /// The recent probes of each peer, oldest first.
    windows: BTreeMap<StoreId, VecDeque<Probe>>,
    last_number: u64,
    next_round_at: Instant,
    random: fastrand::Rng,
    transmits: VecDeque<Transmit>,
}

impl Prober {
    pub fn new(now: Instant, config: ProbeConfig, seed: u64) -> Self {
        let (windows, transmits) = Default::default();
        let random = fastrand::Rng::with_seed(seed);
        Self { config, windows, last_number: 0, next_round_at: now, random, transmits }
    }

    /// Chooses the peers of `own_store` among `stores`.
    pub fn select_peers(&mut self, own_store: StoreId, stores: &BTreeSet<StoreId>) {
        let ring = stores.range(own_store..).chain(stores.range(..own_store));
        let peers = ring.filter(|&&store| store != own_store).take(self.config.peer_count);
        self.windows =
            peers.map(|store| (*store, self.windows.remove(store).unwrap_or_default())).collect();
    }

    pub fn handle_reply(&mut self, now: Instant, from: StoreId, number: u64) {
        let mut probes = self.windows.get_mut(&from).into_iter().flatten();
        if let Some(probe) = probes.find(|probe| probe.number == number) {
            probe.latency.get_or_insert(now - probe.sent_at);
        }
    }

    /// However late the call is, it starts one round, so a pause of this server fails no link.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.next_round_at {
            return;
        }
        self.next_round_at = now + self.config.interval.mul_f64(0.5 + self.random.f64());
        self.last_number += 1;
        let id = RequestId { handle: PROBE_HANDLE, number: self.last_number };
        let request = ServerRequest::Echo(Payload(vec![0; self.config.payload_bytes].into()));
        let message = Arc::new(ClientMessage { id, body: ClientMessageBody::Server(request) });
        for (&store, window) in &mut self.windows {
            if window.len() == self.config.window_length {
                window.pop_front();
            }
            window.push_back(Probe { number: id.number, sent_at: now, latency: None });
            let message = Arc::clone(&message);
            self.transmits.push_back(Transmit { store, channel: Channel::Interactive, message });
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.next_round_at
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    /// Returns the links that have enough probes for a verdict.
    pub fn list_links(&self) -> Vec<(StoreId, LinkQuality)> {
        let windows = self.windows.iter();
        windows.filter_map(|(&store, window)| Some((store, self.assess_link(window)?))).collect()
    }

    /// Returns whether no peer answers. The control leader may then be unreachable too, or be this
    /// server, so the server evicts itself.
    pub fn is_isolated(&self) -> bool {
        let is_unreachable = |window| self.assess_link(window) == Some(LinkQuality::Unreachable);
        !self.windows.is_empty() && self.windows.values().all(is_unreachable)
    }

    /// An unanswered probe has no latency: a peer that has just restarted is not slow.
    fn assess_link(&self, window: &VecDeque<Probe>) -> Option<LinkQuality> {
        let mut latencies: Vec<_> = window.iter().filter_map(|probe| probe.latency).collect();
        latencies.sort_unstable();
        match latencies.len() {
            0 if window.len() == self.config.window_length => Some(LinkQuality::Unreachable),
            count if 2 * count > self.config.window_length => {
                Some(LinkQuality::Latency(latencies[count / 2]))
            }
            _ => None,
        }
    }
}
