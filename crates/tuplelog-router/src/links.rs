//! Measures the links from this router to the servers with full-size probes.
//!
//! Only the echo of a probe shows that a link works, so a small reply never excuses a large request
//! that is stuck. A link has at most one probe in flight. Agents and servers probe all servers in
//! turn, at a rate that does not grow with the cluster. Workers are too many for that, and probe a
//! server only after a connection to it has failed.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tuplelog_protocol::health::{LinkQuality, MIN_SLOW_DELAY};
use tuplelog_protocol::ids::StoreId;

/// The tuning of the probes. `journal/blame.md` gives the reasons for the defaults.
#[derive(Clone, Copy, Debug)]
pub struct ProbeConfig {
    /// More than a jumbo frame, so that a link that drops full-size packets fails the probe.
    pub payload_bytes: usize,
    /// The mean time between two probes of the rotation. Slow links share four times that rate.
    pub interval: Duration,
    /// A sample counts for this long, and a link is unreachable after this long without an echo.
    pub window: Duration,
    /// The upper limit of a sample, so that one stall cannot make a link slow for a whole window.
    pub max_sample: Duration,
    /// The number of turns of the rotation over which the pauses of this machine are averaged.
    pub pause_sample_count: usize,
}

impl Default for ProbeConfig {
    fn default() -> Self {
        Self {
            payload_bytes: 9 << 10,
            interval: Duration::from_millis(200),
            window: Duration::from_secs(2),
            max_sample: Duration::from_millis(250),
            pause_sample_count: 32,
        }
    }
}

#[derive(Debug)]
struct PendingProbe {
    started_at: Instant,
    repeat_at: Instant,
    /// The round trip of a repeated probe is ambiguous, and is no sample (Karn's algorithm).
    is_repeated: bool,
}

#[derive(Debug, Default)]
struct Link {
    /// The arrival and the round-trip time of each echo in the window, oldest first.
    samples: VecDeque<(Instant, Duration)>,
    probe: Option<PendingProbe>,
    /// Until then the server is known to be down or to refuse connections.
    ignored_until: Option<Instant>,
}

#[derive(Debug)]
struct Rotation {
    stores: VecDeque<StoreId>,
    turn_at: Instant,
    /// When to probe a slow link again. `None` while no link is slow.
    follow_up_at: Option<Instant>,
    /// How late the last turns were. A machine that is paused sees prompt echoes whenever it runs.
    pauses: VecDeque<Duration>,
}

#[derive(Debug)]
pub(crate) struct LinkMonitor {
    config: ProbeConfig,
    links: BTreeMap<StoreId, Link>,
    rotation: Option<Rotation>,
}

impl LinkMonitor {
    pub fn new(config: ProbeConfig) -> Self {
        Self { config, links: BTreeMap::new(), rotation: None }
    }

    /// Probes `stores` in turn from now on.
    pub fn set_rotation(&mut self, now: Instant, stores: Vec<StoreId>, random: &mut fastrand::Rng) {
        self.links.retain(|store, _| stores.contains(store));
        let rotation = self.rotation.get_or_insert_with(|| Rotation {
            stores: VecDeque::new(),
            turn_at: now,
            follow_up_at: None,
            pauses: vec![Duration::ZERO; self.config.pause_sample_count].into(),
        });
        rotation.stores.retain(|store| stores.contains(store));
        for store in stores {
            if !rotation.stores.contains(&store) {
                rotation.stores.insert(random.usize(..=rotation.stores.len()), store);
            }
        }
    }

    pub fn has_rotation(&self) -> bool {
        self.rotation.is_some()
    }

    pub fn is_in_rotation(&self, store: StoreId) -> bool {
        self.rotation.as_ref().is_some_and(|rotation| rotation.stores.contains(&store))
    }

    pub fn record_echo(&mut self, now: Instant, store: StoreId) {
        let Some(link) = self.links.get_mut(&store) else { return };
        let probe = link.probe.take();
        let Some(rotation) = &mut self.rotation else {
            self.links.remove(&store);
            return;
        };
        if let Some(probe) = probe.filter(|probe| !probe.is_repeated) {
            link.samples.push_back((now, (now - probe.started_at).min(self.config.max_sample)));
            if link.has_slow_sample() {
                rotation.follow_up_at.get_or_insert(now);
            }
        }
    }

    /// Probes `store` after a pause. A probe that is stuck blocks its connection, so the pause lets
    /// the small messages on the next one pass, among them the report of the fault.
    pub fn record_disconnect(&mut self, now: Instant, store: StoreId) {
        let (link, repeat_at) =
            (self.links.entry(store).or_default(), now + self.config.window / 2);
        if link.is_idle(now) {
            link.probe = Some(PendingProbe { started_at: now, repeat_at, is_repeated: true });
        } else if let Some(probe) = &mut link.probe {
            probe.repeat_at = probe.repeat_at.min(repeat_at);
        }
    }

    /// Forgets the link to `store`, whose failures have a known cause, and does not probe it before `end`.
    pub fn ignore_server(&mut self, store: StoreId, end: Instant) {
        self.links.insert(store, Link { ignored_until: Some(end), ..Link::default() });
    }

    /// Returns the next server to which a probe is due.
    pub fn poll_probe(&mut self, now: Instant, random: &mut fastrand::Rng) -> Option<StoreId> {
        let repeat_at = now + 2 * self.config.window;
        for (&store, link) in &mut self.links {
            while link.samples.pop_front_if(|(time, _)| now - *time >= self.config.window).is_some()
            {
            }
            if let Some(probe) = link.probe.as_mut().filter(|probe| probe.repeat_at <= now) {
                (probe.repeat_at, probe.is_repeated) = (repeat_at, true);
                return Some(store);
            }
        }
        let store = self.take_turn(now, random).or_else(|| self.take_follow_up(now))?;
        self.links.entry(store).or_default().probe =
            Some(PendingProbe { started_at: now, repeat_at, is_repeated: false });
        Some(store)
    }

    /// The interval varies, so that a periodic stall is sampled in every phase.
    fn take_turn(&mut self, now: Instant, random: &mut fastrand::Rng) -> Option<StoreId> {
        let rotation = self.rotation.as_mut().filter(|rotation| rotation.turn_at <= now)?;
        rotation.pauses.pop_front();
        rotation.pauses.push_back((now - rotation.turn_at).min(self.config.max_sample));
        rotation.turn_at = now + self.config.interval.mul_f64(0.5 + random.f64());
        let is_idle = |store| self.links.get(store).is_none_or(|link| link.is_idle(now));
        let index = rotation.stores.iter().position(is_idle)?;
        let store = rotation.stores.remove(index)?;
        rotation.stores.push_back(store);
        Some(store)
    }

    /// Further samples tell one stall from a lasting fault.
    fn take_follow_up(&mut self, now: Instant) -> Option<StoreId> {
        let follow_up_at = &mut self.rotation.as_mut()?.follow_up_at;
        follow_up_at.take_if(|time| *time <= now)?;
        let mut slow_links =
            self.links.iter().filter(|(_, link)| link.has_slow_sample()).peekable();
        *follow_up_at = slow_links.peek().map(|_| now + self.config.interval / 4);
        let idle_links = slow_links.filter(|(_, link)| link.is_idle(now));
        idle_links.min_by_key(|(_, link)| link.samples.back().copied()).map(|(store, _)| *store)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let repetitions =
            self.links.values().filter_map(|link| Some(link.probe.as_ref()?.repeat_at));
        let turns = self.rotation.iter().flat_map(|own| [Some(own.turn_at), own.follow_up_at]);
        repetitions.chain(turns.flatten()).min()
    }

    /// Returns the links that are unreachable or have a recent sample.
    pub fn list_links(&self, now: Instant) -> Vec<(StoreId, LinkQuality)> {
        let pauses = self.rotation.iter().flat_map(|rotation| &rotation.pauses);
        let mean_pause = pauses.sum::<Duration>() / self.config.pause_sample_count as u32;
        let assess_link = |link: &Link| {
            if link.probe.as_ref().is_some_and(|probe| now - probe.started_at >= self.config.window)
            {
                return Some(LinkQuality::Unreachable);
            }
            let total: Duration = link.samples.iter().map(|(_, round_trip)| *round_trip).sum();
            Some(LinkQuality::Delay(mean_pause + total.checked_div(link.samples.len() as u32)?))
        };
        self.links.iter().filter_map(|(&store, link)| Some((store, assess_link(link)?))).collect()
    }
}

impl Link {
    fn is_idle(&self, now: Instant) -> bool {
        self.probe.is_none() && self.ignored_until.is_none_or(|end| end <= now)
    }

    fn has_slow_sample(&self) -> bool {
        self.samples.iter().any(|(_, round_trip)| *round_trip >= MIN_SLOW_DELAY)
    }
}
