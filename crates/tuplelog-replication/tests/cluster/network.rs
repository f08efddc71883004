//! Decides the fate of each message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tuplelog_replication::Lane;

/// The link into one node. Its connections share its rate equally, and each keeps its order, as in TCP.
#[derive(Default)]
pub struct CappedLink {
    pub bytes_per_ms: usize,
    pub delivered_bytes: usize,
    /// For each sender and lane, the messages and how many bytes of each have yet to pass.
    queues: BTreeMap<(usize, Lane), VecDeque<(usize, Bytes)>>,
}

impl CappedLink {
    pub fn queue_message(&mut self, sender: usize, lane: Lane, message: Bytes) {
        self.queues.entry((sender, lane)).or_default().push_back((message.len(), message));
    }

    pub fn drop_messages(&mut self, sender: usize) {
        self.queues.retain(|(own, _), _| *own != sender);
    }

    pub fn sum_queued_bytes(&self) -> usize {
        self.queues.values().flatten().map(|(length, _)| length).sum()
    }

    /// Returns the messages that arrive in the next millisecond, each with its sender.
    pub fn take_arrivals(&mut self) -> Vec<(usize, Bytes)> {
        self.queues.retain(|_, queue| !queue.is_empty());
        let (share_bytes, mut arrivals) =
            (self.bytes_per_ms / self.queues.len().max(1), Vec::new());
        for ((sender, _), queue) in &mut self.queues {
            let mut budget_bytes = share_bytes;
            while let Some((length, message)) = queue.pop_front_if(|own| own.0 <= budget_bytes) {
                budget_bytes -= length;
                self.delivered_bytes += message.len();
                arrivals.push((*sender, message));
            }
            queue.front_mut().into_iter().for_each(|(length, _)| *length -= budget_bytes);
        }
        arrivals
    }
}

#[derive(Default)]
pub struct Network {
    pub loss_percent: u32,
    /// The share of messages that arrive twice, and also of those that arrive very late.
    pub disorder_percent: u32,
    /// Whether the other messages all take the same time, and so arrive in order.
    pub has_constant_delay: bool,
    /// The pairs of sender and receiver between which nothing passes.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// The rate of a link that all bulk messages share, if it is limited.
    pub bulk_bytes_per_ms: Option<u64>,
    bulk_idle_time_ms: u64,
    /// The receivers whose link has a limited rate. It loses nothing.
    pub capped_links: BTreeMap<usize, CappedLink>,
    /// The senders whose messages bypass `capped_links`, so that only the others seem to have a slow uplink.
    pub uncapped_senders: BTreeSet<usize>,
    /// The senders and the lanes on which all their messages are lost.
    pub blocked_lanes: BTreeSet<(usize, Lane)>,
    /// The receivers whose messages take longer, each with that delay.
    pub added_delays_ms: BTreeMap<usize, u64>,
}

impl Network {
    /// Returns the delay of each copy of a message that arrives, in milliseconds.
    pub fn draw_delays_ms(&self, rng: &mut fastrand::Rng, from: usize, to: usize) -> Vec<u64> {
        if self.blocked_links.contains(&(from, to)) || rng.u32(..100) < self.loss_percent {
            return Vec::new();
        }
        let copy_count = 1 + u32::from(rng.u32(..100) < self.disorder_percent);
        let draw_delay_ms = |_| match rng.u32(..100) < self.disorder_percent {
            true => rng.u64(..2_000),
            false if self.has_constant_delay => 1,
            false => rng.u64(1..4),
        };
        let added_delay_ms = self.added_delays_ms.get(&to).unwrap_or(&0);
        (0..copy_count).map(draw_delay_ms).map(|delay_ms| delay_ms + added_delay_ms).collect()
    }

    /// Queues a bulk message of `length` bytes at `time_ms`, and returns the milliseconds until it has passed.
    pub fn queue_bulk_message(&mut self, time_ms: u64, length: u64) -> u64 {
        let duration_ms = self.bulk_bytes_per_ms.map_or(0, |rate| length / rate);
        self.bulk_idle_time_ms = self.bulk_idle_time_ms.max(time_ms) + duration_ms;
        self.bulk_idle_time_ms - time_ms
    }

    pub fn isolate_node(&mut self, node: usize, node_count: usize) {
        self.blocked_links.extend((0..node_count).flat_map(|other| [(node, other), (other, node)]));
    }
}
