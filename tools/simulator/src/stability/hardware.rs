//! Links and disks of finite rate, and what impairments do to them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::impairments::{Host, Impairment, ImpairmentKind};
use crate::environment::Node;

/// The payload of one packet.
const PACKET_BYTES: u64 = 1400;
/// The minimum of Linux. It doubles with each further loss of a packet.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A message is lost with its connection after this many losses of one packet.
const MAX_PACKET_LOSS_COUNT: u32 = 5;
/// The losses of further packets of a message are repaired within the same timeouts.
const MAX_INDEPENDENT_PACKET_COUNT: u64 = 4;
/// A sender drops what would wait longer than this for its link.
const MAX_LINK_BACKLOG: Duration = Duration::from_secs(5);
/// A small message or disk job waits at most this long behind large ones, which have their own
/// connections and threads.
const MAX_SMALL_ITEM_DELAY: Duration = Duration::from_millis(20);
const MAX_SMALL_JOB_BYTES: u64 = 8 << 10;

/// A device that serves bytes in order of arrival.
#[derive(Clone, Copy, Default)]
struct Queue {
    idle_at: Option<Instant>,
    total_bytes: u64,
}

impl Queue {
    fn get_backlog(&self, now: Instant) -> Duration {
        self.idle_at.map_or(Duration::ZERO, |time| time.saturating_duration_since(now))
    }

    /// Adds `length` bytes, and returns the time until they are served.
    fn push_bytes(&mut self, now: Instant, length: u64, rate: u64, is_small: bool) -> Duration {
        let service_time = Duration::from_secs_f64(length as f64 / rate as f64);
        let backlog = self.get_backlog(now);
        self.idle_at = Some(now + backlog + service_time);
        self.total_bytes += length;
        service_time + if is_small { backlog.min(MAX_SMALL_ITEM_DELAY) } else { backlog }
    }
}

#[derive(Clone, Copy, Default)]
struct Devices {
    egress: Queue,
    ingress: Queue,
    disk: Queue,
}

/// One message or datagram on its way.
#[derive(Clone, Copy)]
pub(crate) struct Transmission {
    pub nodes: (Node, Node),
    pub hosts: (Host, Host),
    pub length: u64,
    pub is_datagram: bool,
}

/// The links and disks of all hosts.
pub(crate) struct Hardware {
    link_bytes_per_second: u64,
    pub disk_bytes_per_second: u64,
    /// Those that are in effect.
    pub impairments: Vec<Impairment>,
    devices: BTreeMap<Host, Devices>,
    /// Until when a retransmission holds up each connection. Large messages have their own.
    blocked_until: BTreeMap<((Node, Node), bool), Instant>,
}

impl Hardware {
    pub fn new(link_bytes_per_second: u64, disk_bytes_per_second: u64) -> Self {
        Self {
            link_bytes_per_second,
            disk_bytes_per_second,
            impairments: Vec::new(),
            devices: BTreeMap::new(),
            blocked_until: BTreeMap::new(),
        }
    }

    pub fn is_link_cut(&self, from: Host, to: Host) -> bool {
        self.impairments.iter().any(|impairment| impairment.cuts_link(from, to))
    }

    /// Returns the bytes that all disks have read and written.
    pub fn sum_disk_bytes(&self) -> u64 {
        self.devices.values().map(|devices| devices.disk.total_bytes).sum()
    }

    /// Returns the time that a job of `length` bytes takes on the disk of `host`, beyond its latency.
    pub fn charge_disk_job(&mut self, now: Instant, host: Host, length: u64) -> Duration {
        let stall = self.list_kinds(host).find_map(|kind| match kind {
            ImpairmentKind::SlowDisk(delay) => Some(delay),
            _ => None,
        });
        let disk = &mut self.devices.entry(host).or_default().disk;
        stall.unwrap_or_default()
            + disk.push_bytes(
                now,
                length,
                self.disk_bytes_per_second,
                length <= MAX_SMALL_JOB_BYTES,
            )
    }

    /// Returns the time that `transmission` takes beyond the latency, or `None` if it is lost.
    pub fn draw_link_delay(
        &mut self,
        now: Instant,
        transmission: Transmission,
        random: &mut Rng,
    ) -> Option<Duration> {
        let Transmission { nodes, hosts: (from, to), length, is_datagram } = transmission;
        if from == to {
            return Some(Duration::ZERO);
        }
        let is_small = length <= PACKET_BYTES;
        let (mut delay, mut delivery_probability) = (Duration::ZERO, 1.0);
        for kind in self.list_kinds(from).chain(self.list_kinds(to)) {
            match kind {
                ImpairmentKind::Delay(duration) => delay += duration,
                ImpairmentKind::Loss(probability) => delivery_probability *= 1.0 - probability,
                ImpairmentKind::SmallMtu if !is_small => return None,
                _ => {}
            }
        }
        delay += self.charge_link(now, (from, to), length, is_small)?;
        if delivery_probability == 1.0 {
            return Some(delay);
        }
        if is_datagram {
            return (random.f64() < delivery_probability).then_some(delay);
        }
        let count_losses = |_| {
            let attempts = 0..MAX_PACKET_LOSS_COUNT;
            attempts.take_while(|_| random.f64() >= delivery_probability).count() as u32
        };
        let packet_count = length.div_ceil(PACKET_BYTES).min(MAX_INDEPENDENT_PACKET_COUNT);
        let loss_count = (0..packet_count).map(count_losses).max().unwrap_or(0);
        let repaired_at = now + RETRANSMISSION_TIMEOUT * ((1 << loss_count) - 1);
        let blocked_until = self.blocked_until.entry((nodes, is_small)).or_insert(now);
        *blocked_until = repaired_at.max(*blocked_until);
        (loss_count < MAX_PACKET_LOSS_COUNT).then_some(delay + (*blocked_until - now))
    }

    fn charge_link(
        &mut self,
        now: Instant,
        (from, to): (Host, Host),
        length: u64,
        is_small: bool,
    ) -> Option<Duration> {
        let [egress_rate, ingress_rate] = [from, to].map(|host| self.get_link_rate(host));
        let backlog = (self.devices.entry(from).or_default().egress.get_backlog(now))
            .max(self.devices.entry(to).or_default().ingress.get_backlog(now));
        (backlog <= MAX_LINK_BACKLOG).then_some(())?;
        let egress = &mut self.devices.get_mut(&from)?.egress;
        let egress_delay = egress.push_bytes(now, length, egress_rate, is_small);
        let ingress = &mut self.devices.get_mut(&to)?.ingress;
        Some(egress_delay.max(ingress.push_bytes(now, length, ingress_rate, is_small)))
    }

    fn get_link_rate(&self, host: Host) -> u64 {
        let throttled_rate = self.list_kinds(host).find_map(|kind| match kind {
            ImpairmentKind::Throttle(rate) => Some(rate),
            _ => None,
        });
        throttled_rate.unwrap_or(self.link_bytes_per_second)
    }

    fn list_kinds(&self, host: Host) -> impl Iterator<Item = ImpairmentKind> {
        let own = self.impairments.iter().filter(move |impairment| impairment.host == host);
        own.map(|impairment| impairment.kind)
    }
}
