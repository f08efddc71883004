//! Measures the links from this router to the servers with full-size probes.
//!
//! Only the echo of a probe shows that a link works, so a small reply never excuses a large request
//! that is stuck. A link gets no new probe while one is unanswered. Agents and servers probe all servers in
//! turn, at a rate that does not grow with the cluster. The heartbeats of an agent add frequent samples of two
//! links, so it probes less often. Workers are too many for any of that, and probe a server only after a
//! connection to it has failed.
//!
//! A sample counts from when its probe was due, so it includes the pauses of this machine.

use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;
use std::time::{Duration, Instant};

use tuplelog_protocol::health::{LinkQuality, find_lower_median};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::SUPERVISION;

/// The tuning of the probes. `journal/blame.md` gives the reasons for the defaults.
#[derive(Clone, Copy, Debug)]
pub struct ProbeConfig {
    /// More than a jumbo frame, so that a link that drops full-size packets fails the probe.
    pub payload_bytes: usize,
    /// The mean time between two probes, and the upper limit of a reported delay. A retransmission of
    /// TCP takes this long, and a sample of half of it is a stall.
    pub interval: Duration,
    /// A sample counts for this long, and a probe is overdue after this long without an echo.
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

/// The number of windows for which a stuck request counts against its link.
const STUCK_WINDOW_COUNT: u32 = 8;
/// After this many separate losses of heartbeats, each soon after the last, a machine is lossy.
const MIN_LOSS_COUNT: u32 = 3;
/// That ends after this many windows without a loss.
const LOSS_GAP_WINDOW_COUNT: u32 = 3;
/// A lossy machine reports this many windows. One has too few samples to show a loss of 10%, and with more for
/// all machines, one short outage would be blamed.
const LOSSY_WINDOW_COUNT: u32 = 8;
/// The samples of a link that is probed in every other turn of a window.
const FULL_SAMPLE_COUNT: usize = 5;
/// An agent sends a full-size probe once in this many ticks.
const PROBE_TICK_COUNT: u64 = 5;

#[derive(Debug)]
struct PendingProbe {
    started_at: Instant,
    repeat_at: Instant,
    is_repeated: bool,
    /// When a connection to the server last failed.
    failed_at: Option<Instant>,
    /// Whether `repeat_at` is the end of the pause after a failure.
    is_paused: bool,
}

/// A probe to send.
pub(crate) struct Probe {
    pub store: StoreId,
    pub payload_bytes: usize,
    /// The echo of a repetition shows that the link works, but not how long the first probe took.
    pub is_repetition: bool,
}

#[derive(Debug)]
struct Sample {
    echo_at: Instant,
    delay: Duration,
    /// It may have measured the queues of this machine. It is then not reported, and only steers the probes.
    is_saturated: bool,
    /// Whether the link is probed again if this is slow. A slow server allows that only to some probers.
    allows_retry: bool,
}

#[derive(Debug, Default)]
struct Link {
    /// The recent echoes, oldest first.
    samples: VecDeque<Sample>,
    probe: Option<PendingProbe>,
    /// Until then the server is known to be down or to refuse connections.
    ignored_until: Option<Instant>,
    /// Until then the link is overdue, whatever its probes show.
    stuck_until: Option<Instant>,
}

/// It is never repeated, and its failure is not reported: most such servers are down.
#[derive(Debug)]
struct SilentProbe {
    store: StoreId,
    sent_at: Instant,
    has_prompt_echo: bool,
}

#[derive(Debug)]
struct Rotation {
    stores: VecDeque<StoreId>,
    /// `None` if the turns are taken in the ticks of an agent.
    turn_at: Option<Instant>,
    turn_count: u64,
}

#[derive(Debug)]
pub(crate) struct LinkMonitor {
    config: ProbeConfig,
    links: BTreeMap<StoreId, Link>,
    rotation: Option<Rotation>,
    /// Whether the machine was saturated between the last two calls of `set_saturation`, and the last call.
    saturation: Option<(bool, Instant)>,
    echo_at: Option<Instant>,
    /// When a heartbeat last had no reply, and the separate losses that led up to it.
    losses: Option<(Instant, u32)>,
    /// The last probe of a server that the control leader does not hear.
    silent_probe: Option<SilentProbe>,
}

impl LinkMonitor {
    pub fn new(config: ProbeConfig) -> Self {
        Self {
            config,
            links: BTreeMap::new(),
            rotation: None,
            saturation: None,
            echo_at: None,
            losses: None,
            silent_probe: None,
        }
    }

    /// Probes `stores` in turn from now on. The first call decides whether the turns have a timer.
    pub fn set_rotation(
        &mut self,
        turn_at: Option<Instant>,
        stores: Vec<StoreId>,
        random: &mut fastrand::Rng,
    ) {
        self.links.retain(|store, _| stores.contains(store));
        let rotation = self.rotation.get_or_insert(Rotation {
            stores: VecDeque::new(),
            turn_at,
            turn_count: 0,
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

    /// If `is_saturated`, the samples since the last call and until the next are not reported. Those
    /// between two bursts are.
    pub fn set_saturation(&mut self, now: Instant, is_saturated: bool) {
        let previous = self.saturation.replace((is_saturated, now)).filter(|_| is_saturated);
        let Some((_, start)) = previous else { return };
        let samples = self.links.values_mut().flat_map(|link| &mut link.samples);
        samples.for_each(|sample| sample.is_saturated |= sample.echo_at >= start);
    }

    pub fn is_saturated(&self) -> bool {
        matches!(self.saturation, Some((true, _)))
    }

    /// Returns whether a probe is overdue, and no server has sent an echo meanwhile. The links alone do
    /// not show that, because a saturated machine lists only those without an echo.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        self.echo_at.is_none_or(|time| now - time >= self.config.window)
            && self.list_links(now).iter().any(|(_, quality)| *quality >= LinkQuality::Overdue)
    }

    pub fn record_echo(
        &mut self,
        now: Instant,
        store: StoreId,
        is_repetition: bool,
        allows_retry: bool,
    ) {
        self.echo_at = Some(now);
        if let Some(probe) = self.silent_probe.as_mut().filter(|probe| probe.store == store) {
            probe.has_prompt_echo |= now - probe.sent_at < SUPERVISION.min_slow_link_delay;
        }
        let Some(link) = self.links.get_mut(&store) else { return };
        let Some(probe) = link.probe.take_if(|probe| probe.is_repeated || !is_repetition) else {
            return;
        };
        if self.rotation.is_none() {
            self.links.retain(|own, link| *own != store || link.is_stuck(now));
        } else if !is_repetition {
            let sample = Sample { allows_retry, ..self.create_sample(now, now - probe.started_at) };
            self.add_sample(store, sample);
        }
    }

    pub fn record_heartbeat_delay(&mut self, now: Instant, store: StoreId, delay: Duration) {
        self.add_sample(store, self.create_sample(now, delay));
    }

    /// Records a heartbeat without a reply. Those of one outage are consecutive, and count as one loss.
    pub fn record_heartbeat_loss(&mut self, now: Instant, store: StoreId) {
        let interval = self.config.interval;
        let count = match self.losses.filter(|_| self.has_recent_loss(now)) {
            Some((time, count)) => count.saturating_add((now - time >= 2 * interval).into()),
            None => 1,
        };
        self.losses = Some((now, count));
        self.add_sample(store, self.create_sample(now, interval));
    }

    pub fn has_recent_loss(&self, now: Instant) -> bool {
        self.losses.is_some_and(|(time, _)| now - time < LOSS_GAP_WINDOW_COUNT * self.config.window)
    }

    fn create_sample(&self, now: Instant, delay: Duration) -> Sample {
        Sample { echo_at: now, delay, is_saturated: self.is_saturated(), allows_retry: false }
    }

    fn add_sample(&mut self, store: StoreId, sample: Sample) {
        if self.is_in_rotation(store) {
            self.links.entry(store).or_default().samples.push_back(sample);
        }
    }

    /// Probes `store` after a pause. A probe that is stuck blocks its connection, so the pause lets
    /// the small messages on the next one pass, among them the report of the fault. Further failures
    /// do not prolong it: they continue for seconds after an outage, which would then seem to last.
    pub fn record_disconnect(&mut self, now: Instant, store: StoreId) {
        let (link, repeat_at) =
            (self.links.entry(store).or_default(), now + self.config.window / 2);
        if link.is_idle(now) {
            link.start_probe(now, repeat_at);
        }
        if let Some(probe) = &mut link.probe {
            probe.failed_at = Some(now);
            if !std::mem::replace(&mut probe.is_paused, true) {
                probe.repeat_at = repeat_at;
            }
        }
    }

    /// Records that a request keeps failing on a link that passes probes, as under a policer that drops
    /// its larger packets. That counts for long enough to meet the failure of the next request.
    pub fn record_stuck_request(&mut self, now: Instant, store: StoreId) {
        self.links.entry(store).or_default().stuck_until =
            Some(now + STUCK_WINDOW_COUNT * self.config.window);
    }

    /// Restarts the window of each pending probe if a timer that was due at `due_at` is late by an
    /// interval. This process has then lacked a processor, which explains a missing echo or a failed handshake.
    pub fn restart_probes_if_late(&mut self, now: Instant, due_at: Instant) {
        if now - due_at >= self.config.interval {
            let probes = self.links.values_mut().flat_map(|link| &mut link.probe);
            probes.for_each(|probe| probe.started_at = now);
        }
    }

    /// Restarts the window of the pending probe of `store`, which waits behind other bytes.
    pub fn restart_probe(&mut self, now: Instant, store: StoreId) {
        if let Some(probe) = self.links.get_mut(&store).and_then(|link| link.probe.as_mut()) {
            probe.started_at = now;
        }
    }

    /// Forgets the link to `store`, whose failures have a known cause, and does not probe it before `end`.
    pub fn ignore_server(&mut self, store: StoreId, end: Instant) {
        self.links.insert(store, Link { ignored_until: Some(end), ..Link::default() });
    }

    /// Returns the probes that are due. One lost probe is repeated before its link counts as unreachable.
    pub fn take_probes(&mut self, now: Instant, random: &mut fastrand::Rng) -> Vec<Probe> {
        let ProbeConfig { payload_bytes, interval, window } = self.config;
        let mut probes = Vec::new();
        for (&store, link) in &mut self.links {
            while link
                .samples
                .pop_front_if(|row| now - row.echo_at >= LOSSY_WINDOW_COUNT * window)
                .is_some()
            {}
            if let Some(probe) = link.probe.as_mut().filter(|probe| probe.repeat_at <= now) {
                (probe.repeat_at, probe.is_repeated, probe.is_paused) = (now + window, true, false);
                probes.push(Probe { store, payload_bytes, is_repetition: true });
            }
        }
        self.links.retain(|_, link| link.has_state(now));
        if let Some(turn_at) = self.rotation.as_mut().and_then(|rotation| rotation.turn_at.as_mut())
            && *turn_at <= now
        {
            // The interval varies, so that a periodic stall is sampled in every phase.
            let due_at = std::mem::replace(turn_at, now + interval.mul_f64(0.5 + random.f64()));
            probes.extend(self.take_turn(now, now - (now - due_at).min(interval), 1));
        }
        probes
    }

    /// Returns the probe for the tick of an agent that was due at `due_at`.
    pub fn take_tick_probe(&mut self, now: Instant, due_at: Instant) -> Option<Probe> {
        self.take_turn(now, due_at, PROBE_TICK_COUNT).or_else(|| self.take_scan_probe(now, due_at))
    }

    /// Returns an empty probe of another server while the oldest unanswered probe is in the second half of its
    /// window. If the report had only that link until the turn of the next bad one, the control leader would
    /// evict the server for a fault of this machine.
    fn take_scan_probe(&mut self, now: Instant, started_at: Instant) -> Option<Probe> {
        let ProbeConfig { interval, window, .. } = self.config;
        let probes = self.links.values().flat_map(|link| &link.probe);
        let first_started_at = (probes.map(|probe| probe.started_at).min())
            .filter(|time| (window / 2..window).contains(&(now - *time)))?;
        // A lost heartbeat is a sample of `interval`.
        let is_recent_echo = |row: &Sample| row.echo_at >= first_started_at && row.delay < interval;
        let is_untested =
            |link: &Link| link.is_idle(now) && !link.samples.back().is_some_and(is_recent_echo);
        let mut stores = self.rotation.as_ref()?.stores.iter();
        let store = *stores.find(|store| self.links.get(store).is_none_or(is_untested))?;
        self.links.entry(store).or_default().start_probe(started_at, now + window / 2);
        Some(Probe { store, payload_bytes: 0, is_repetition: false })
    }

    /// Returns an empty probe of one of `silent_stores`, once in each window.
    pub fn take_silent_probe(
        &mut self,
        now: Instant,
        silent_stores: &[StoreId],
        random: &mut fastrand::Rng,
    ) -> Option<Probe> {
        self.silent_probe.take_if(|probe| now - probe.sent_at >= self.config.window);
        let store = *random.choice(silent_stores).filter(|_| self.silent_probe.is_none())?;
        self.silent_probe = Some(SilentProbe { store, sent_at: now, has_prompt_echo: false });
        Some(Probe { store, payload_bytes: 0, is_repetition: true })
    }

    pub fn get_reached_silent_store(&self) -> Option<StoreId> {
        self.silent_probe.as_ref().filter(|probe| probe.has_prompt_echo).map(|probe| probe.store)
    }

    /// Every other turn may repeat a slow probe. Once in `period` turns, the next server gets a full-size one.
    fn take_turn(&mut self, now: Instant, started_at: Instant, period: u64) -> Option<Probe> {
        let slow_store = self.find_slow_link(now);
        let Rotation { stores, turn_count, .. } = self.rotation.as_mut()?;
        *turn_count += 1;
        let slow_store = slow_store.filter(|_| turn_count.is_multiple_of(2));
        let is_idle = |store: &StoreId| self.links.get(store).is_none_or(|link| link.is_idle(now));
        let store = slow_store.or_else(|| {
            let index =
                stores.iter().position(is_idle).filter(|_| turn_count.is_multiple_of(period))?;
            let store = stores.remove(index)?;
            stores.push_back(store);
            Some(store)
        })?;
        self.links.entry(store).or_default().start_probe(started_at, now + self.config.window / 2);
        // Full-size probes of all machines would keep the link of a slow server saturated.
        let payload_bytes = if slow_store.is_none() { self.config.payload_bytes } else { 0 };
        Some(Probe { store, payload_bytes, is_repetition: false })
    }

    /// Among many servers, a slow link would leave the window before its next turn.
    fn find_slow_link(&self, now: Instant) -> Option<StoreId> {
        let slow_links = self.links.iter().filter_map(|(&store, link)| {
            let &Sample { echo_at, delay, allows_retry, .. } = link.samples.back()?;
            (allows_retry
                && now - echo_at < self.config.window
                && delay >= SUPERVISION.min_slow_link_delay
                && link.is_idle(now))
            .then_some((echo_at, store))
        });
        slow_links.min().map(|(_, store)| store)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let repetitions =
            self.links.values().filter_map(|link| Some(link.probe.as_ref()?.repeat_at));
        repetitions.chain(self.rotation.as_ref().and_then(|rotation| rotation.turn_at)).min()
    }

    /// Returns the links that have an overdue probe or a recent sample.
    pub fn list_links(&self, now: Instant) -> Vec<(StoreId, LinkQuality)> {
        let ProbeConfig { interval, window, .. } = self.config;
        let is_lossy = self.has_recent_loss(now)
            && self.losses.is_some_and(|(_, count)| count >= MIN_LOSS_COUNT);
        let max_age = if is_lossy { LOSSY_WINDOW_COUNT * window } else { window };
        let common_median = find_lower_median(
            self.links.values().filter_map(|link| link.iter_delays(now, max_age).next()),
        );
        let assess_link = |link: &Link| {
            if let Some(probe) = link.probe.as_ref().filter(|row| now - row.started_at >= window) {
                // The next connection fails within the timeout of TCP.
                let has_failed = probe.failed_at.is_some_and(|time| now - time < 3 * window);
                return Some(if has_failed {
                    LinkQuality::Unreachable
                } else {
                    LinkQuality::Overdue
                });
            }
            if link.is_stuck(now) {
                return Some(LinkQuality::Overdue);
            }
            // A sample also stands for the retries that had to wait for it. Filled up with the other
            // links, one wait in a queue does not make a link slow.
            let repeat_delay = |delay: Duration| {
                repeat_n(delay, 1 + delay.div_duration_f64(2 * interval) as usize)
            };
            let mut delays = Vec::from_iter(link.iter_delays(now, max_age).flat_map(repeat_delay));
            delays.resize(delays.len().max(FULL_SAMPLE_COUNT), common_median);
            let count_samples = |min_delay| {
                link.iter_delays(now, max_age)
                    .filter(|delay| *delay >= min_delay)
                    .take(u8::MAX.into())
                    .count() as u8
            };
            link.iter_delays(now, max_age).next().map(|_| LinkQuality::Delay {
                median: find_lower_median(delays.into_iter()).min(interval),
                sample_count: count_samples(Duration::ZERO),
                stall_count: count_samples(interval / 2),
            })
        };
        self.links.iter().filter_map(|(&store, link)| Some((store, assess_link(link)?))).collect()
    }
}

impl Link {
    fn start_probe(&mut self, started_at: Instant, repeat_at: Instant) {
        self.probe = Some(PendingProbe {
            started_at,
            repeat_at,
            is_repeated: false,
            failed_at: None,
            is_paused: false,
        });
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.probe.is_none() && self.ignored_until.is_none_or(|end| end <= now)
    }

    fn has_state(&self, now: Instant) -> bool {
        !self.samples.is_empty() || !self.is_idle(now) || self.is_stuck(now)
    }

    fn is_stuck(&self, now: Instant) -> bool {
        self.stuck_until.is_some_and(|end| now < end)
    }

    /// Iterates over the reported samples, newest first.
    fn iter_delays(&self, now: Instant, max_age: Duration) -> impl Iterator<Item = Duration> {
        let recent =
            self.samples.iter().rev().take_while(move |sample| now - sample.echo_at < max_age);
        recent.filter(|sample| !sample.is_saturated).map(|sample| sample.delay)
    }
}
