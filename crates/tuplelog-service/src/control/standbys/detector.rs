//! Decides from the reports of the servers which machines are silent, and which of them are suspected.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::cluster::{LeaseHolder, LivenessReport};
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_state::control::{Agent, ControlState};

use crate::control::clock::Uptime;

struct DetectorConfig {
    /// Every running server has reported to a new leader after this time.
    warm_up_time: Duration,
    /// A report is dropped after this time. A server counts the same time as silence, so the last
    /// report from a lost rack does not delay the detection.
    report_timeout: Duration,
    /// The further silence that a machine is allowed after a false suspicion. Each one doubles it.
    min_backoff: Duration,
    max_backoff: Duration,
    /// The backoff ends after this long without a false suspicion.
    backoff_reset_delay: Duration,
}

impl Default for DetectorConfig {
    fn default() -> Self {
        Self {
            warm_up_time: Duration::from_millis(250),
            report_timeout: Duration::from_secs(1),
            min_backoff: Duration::from_millis(500),
            max_backoff: Duration::from_secs(16),
            backoff_reset_delay: Duration::from_mins(5),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Liveness {
    /// A server has heard its agent.
    #[default]
    Alive,
    /// Servers have heard only its workers.
    Unsupervised,
    /// It is silent, and is suspected when its backoff has passed.
    Silent { since: Uptime },
    /// Its processes need standbys.
    Suspected,
    /// It has been silent since most machines were. The likelier fault is near the servers, and the
    /// first machines to return must not take the processes of the others.
    Excused,
}

#[derive(Default)]
struct Machine {
    liveness: Liveness,
    backoff: Duration,
    last_false_suspicion: Uptime,
    /// When a worker last opened its process. Its first heartbeat is reported later than that.
    last_open: Option<Uptime>,
}

#[derive(Default)]
pub(super) struct Detector {
    config: DetectorConfig,
    /// The last report of each server, with its time.
    reports: BTreeMap<StoreId, (Uptime, LivenessReport)>,
    machines: BTreeMap<AgentId, Machine>,
}

impl Detector {
    /// The reports of a restarted server count once its last one has timed out.
    pub fn record_report(&mut self, report: LivenessReport, now: Uptime) {
        if self.reports.get(&report.store).is_none_or(|(_, last)| last.number <= report.number) {
            self.reports.insert(report.store, (now, report));
        }
    }

    pub fn record_open(&mut self, agent: AgentId, now: Uptime) {
        self.machines.entry(agent).or_default().last_open = Some(now);
    }

    pub fn is_warm(&self, now: Uptime) -> bool {
        now >= self.config.warm_up_time
    }

    /// Returns the verdict of the last [`Self::classify_machines`].
    pub fn get_liveness(&self, agent: AgentId) -> Liveness {
        self.machines.get(&agent).map_or(Liveness::Alive, |machine| machine.liveness)
    }

    /// Visits every agent, but only the processes of those that no server has heard.
    pub fn classify_machines(&mut self, state: &ControlState, now: Uptime) {
        self.reports.retain(|_, (time, _)| now - *time < self.config.report_timeout);
        self.machines.retain(|id, _| state.agents().contains_key(id));
        let (mut heard_count, mut silent_count) = (0, 0);
        let observations: Vec<_> =
            state.agents().values().map(|agent| self.observe_machine(state, agent, now)).collect();
        for (agent, observation) in state.agents().values().zip(&observations) {
            heard_count += usize::from(observation.is_some());
            silent_count += usize::from(observation.is_none() && !agent.is_lost);
        }
        let is_mass_silence = silent_count > heard_count.max(1);
        let has_evidence = self.reports.values().any(|(_, report)| report.is_complete);
        for (&id, observation) in state.agents().keys().zip(observations) {
            let machine = self.machines.entry(id).or_default();
            match observation {
                Some(liveness) => machine.record_heartbeat(&self.config, liveness, now),
                None if is_mass_silence => machine.liveness = Liveness::Excused,
                None if has_evidence => machine.record_silence(now),
                None => {}
            }
        }
    }

    /// Returns `None` if the machine of `agent` is silent toward every server.
    fn observe_machine(
        &self,
        state: &ControlState,
        agent: &Agent,
        now: Uptime,
    ) -> Option<Liveness> {
        let is_heard = |sender| {
            self.reports.values().any(|(_, report)| report.senders.binary_search(&sender).is_ok())
        };
        if is_heard(LeaseHolder::Agent(agent.descriptor.id)) {
            return Some(Liveness::Alive);
        }
        let get_sender = |id| Some(LeaseHolder::Process(id, state.get_process(id)?.incarnation()));
        let last_open =
            self.machines.get(&agent.descriptor.id).and_then(|machine| machine.last_open);
        let has_worker = last_open.is_some_and(|time| now - time < self.config.report_timeout)
            || agent.processes().filter_map(get_sender).any(is_heard);
        has_worker.then_some(Liveness::Unsupervised)
    }
}

impl Machine {
    fn record_heartbeat(&mut self, config: &DetectorConfig, liveness: Liveness, now: Uptime) {
        if std::mem::replace(&mut self.liveness, liveness) == Liveness::Suspected {
            self.backoff = (2 * self.backoff).clamp(config.min_backoff, config.max_backoff);
            self.last_false_suspicion = now;
        } else if now - self.last_false_suspicion >= config.backoff_reset_delay {
            self.backoff = Duration::ZERO;
        }
    }

    fn record_silence(&mut self, now: Uptime) {
        let since = match self.liveness {
            Liveness::Alive | Liveness::Unsupervised => now,
            Liveness::Silent { since } => since,
            Liveness::Suspected | Liveness::Excused => return,
        };
        let is_due = now - since >= self.backoff;
        self.liveness = if is_due { Liveness::Suspected } else { Liveness::Silent { since } };
    }
}
