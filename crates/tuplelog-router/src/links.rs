//! Measures the links from this router to the servers with full-size probes.
//!
//! Only the echo of a probe shows that a link works, so a small reply never excuses a large request
//! that is stuck. A link gets no new probe while one is unanswered. Agents and servers probe all servers in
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
    /// The mean time between two turns. Each probes the next server, and one slow link again. It
    /// is also the upper limit of a sample, so that one stall counts only once.
    pub interval: Duration,
    /// A sample counts for this long, and a link is unreachable after this long without an echo.
    pub window: Duration,
}

impl Default for ProbeConfig {
    fn default() -> Self {
        Self {
            payload_bytes: 9 << 10,
            interval: Duration::from_millis(200),
            window: Duration::from_secs(2),
        }
    }
}

impl ProbeConfig {
    fn get_turns_per_window(&self) -> usize {
        self.window.div_duration_f64(self.interval) as usize
    }
}

#[derive(Debug)]
struct PendingProbe {
    started_at: Instant,
    repeat_at: Instant,
    is_repeated: bool,
}

/// A probe to send.
pub(crate) struct Probe {
    pub store: StoreId,
    pub payload_bytes: usize,
    /// The echo of a repetition shows that the link works, but not how long the first probe took.
    pub is_repetition: bool,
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
    /// How late the turns of three windows were. A paused machine sees prompt echoes whenever it runs.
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
            pauses: vec![Duration::ZERO; 3 * self.config.get_turns_per_window()].into(),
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

    pub fn record_echo(&mut self, now: Instant, store: StoreId, is_repetition: bool) {
        let Some(link) = self.links.get_mut(&store) else { return };
        let Some(probe) = link.probe.take_if(|probe| probe.is_repeated || !is_repetition) else {
            return;
        };
        if self.rotation.is_none() {
            self.links.remove(&store);
        } else if !is_repetition {
            link.samples.push_back((now, (now - probe.started_at).min(self.config.interval)));
        }
    }

    /// Probes `store` after a pause. A probe that is stuck blocks its connection, so the pause lets
    /// the small messages on the next one pass, among them the report of the fault.
    pub fn record_disconnect(&mut self, now: Instant, store: StoreId) {
        let (link, repeat_at) =
            (self.links.entry(store).or_default(), now + self.config.window / 2);
        if link.is_idle(now) {
            link.probe = Some(PendingProbe { started_at: now, repeat_at, is_repeated: false });
        } else if let Some(probe) = &mut link.probe {
            probe.repeat_at = repeat_at;
        }
    }

    /// Forgets the link to `store`, whose failures have a known cause, and does not probe it before `end`.
    pub fn ignore_server(&mut self, store: StoreId, end: Instant) {
        self.links.insert(store, Link { ignored_until: Some(end), ..Link::default() });
    }

    /// Returns the probes that are due. One lost probe is repeated before its link counts as unreachable.
    pub fn take_probes(&mut self, now: Instant, random: &mut fastrand::Rng) -> Vec<Probe> {
        let ProbeConfig { payload_bytes, window, .. } = self.config;
        let mut probes = Vec::new();
        for (&store, link) in &mut self.links {
            while link.samples.pop_front_if(|(time, _)| now - *time >= window).is_some() {}
            if let Some(probe) = link.probe.as_mut().filter(|probe| probe.repeat_at <= now) {
                (probe.repeat_at, probe.is_repeated) = (now + window, true);
                probes.push(Probe { store, payload_bytes, is_repetition: true });
            }
        }
        if let Some(next_store) = self.take_turn(now, random) {
            let slow_store = self.find_slow_link(now).filter(|store| *store != next_store);
            // Full-size probes of all machines would keep the link of a slow server saturated.
            for (store, length) in
                slow_store.map(|store| (store, 0)).into_iter().chain([(next_store, payload_bytes)])
            {
                let probe = PendingProbe {
                    started_at: now,
                    repeat_at: now + window / 2,
                    is_repeated: false,
                };
                self.links.entry(store).or_default().probe = Some(probe);
                probes.push(Probe { store, payload_bytes: length, is_repetition: false });
            }
        }
        probes
    }

    /// The interval varies, so that a periodic stall is sampled in every phase.
    fn take_turn(&mut self, now: Instant, random: &mut fastrand::Rng) -> Option<StoreId> {
        let rotation = self.rotation.as_mut().filter(|rotation| rotation.turn_at <= now)?;
        rotation.pauses.pop_front();
        rotation.pauses.push_back((now - rotation.turn_at).min(self.config.interval));
        rotation.turn_at = now + self.config.interval.mul_f64(0.5 + random.f64());
        let is_idle = |store| self.links.get(store).is_none_or(|link| link.is_idle(now));
        let index = rotation.stores.iter().position(is_idle)?;
        let store = rotation.stores.remove(index)?;
        rotation.stores.push_back(store);
        Some(store)
    }

    /// Among many servers, a slow link would leave the window before its next turn.
    fn find_slow_link(&self, now: Instant) -> Option<StoreId> {
        let slow_links =
            self.links.iter().filter(|(_, link)| link.is_idle(now) && link.has_slow_sample());
        let (echo_at, store) =
            slow_links.filter_map(|(store, link)| Some((link.samples.back()?.0, *store))).min()?;
        (now - echo_at >= 2 * self.config.interval).then_some(store)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let repetitions =
            self.links.values().filter_map(|link| Some(link.probe.as_ref()?.repeat_at));
        repetitions.chain(self.rotation.as_ref().map(|rotation| rotation.turn_at)).min()
    }

    pub fn get_mean_pause(&self) -> Duration {
        self.rotation.as_ref().map_or(Duration::ZERO, |Rotation { pauses, .. }| {
            pauses.iter().sum::<Duration>() / pauses.len() as u32
        })
    }

    /// Returns the links that are unreachable or have a recent sample.
    pub fn list_links(&self, now: Instant) -> Vec<(StoreId, LinkQuality)> {
        let mean_pause = self.get_mean_pause();
        let mut round_trips = Vec::from_iter(self.links.values().flat_map(Link::iter_round_trips));
        round_trips.sort_unstable();
        let median = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        let assess_link = |link: &Link| {
            if link.probe.as_ref().is_some_and(|probe| now - probe.started_at >= self.config.window)
            {
                return Some(LinkQuality::Unreachable);
            }
            // A slow link has a sample every other turn. Filled up to that count with the median, one
            // retransmission makes a link slow, and one wait in a queue does not.
            let missing_count =
                (self.config.get_turns_per_window() / 2).saturating_sub(link.samples.len());
            let total = link.iter_round_trips().sum::<Duration>() + median * missing_count as u32;
            let mean = total / (link.samples.len() + missing_count) as u32;
            (!link.samples.is_empty()).then_some(LinkQuality::Delay(mean_pause + mean))
        };
        self.links.iter().filter_map(|(&store, link)| Some((store, assess_link(link)?))).collect()
    }
}

impl Link {
    fn is_idle(&self, now: Instant) -> bool {
        self.probe.is_none() && self.ignored_until.is_none_or(|end| end <= now)
    }

    fn has_slow_sample(&self) -> bool {
        self.iter_round_trips().any(|round_trip| round_trip >= MIN_SLOW_DELAY)
    }

    fn iter_round_trips(&self) -> impl Iterator<Item = Duration> {
        self.samples.iter().map(|(_, round_trip)| *round_trip)
    }
}
