//! Ends the assignments of machines that have been silent for the lease.
//!
//! The end of an assignment kills its worker, which may only be cut off. So an expired process keeps
//! its assignment until the scheduler has a slot for its successor, or its machine is heard again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, JobId, ProcessId};
use tuplelog_protocol::inspect::{JobSummary, ProcessState, ProcessSummary};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_state::control::{ControlCommand, ControlState, LeaseExpiry, SlotKind};

use super::ControlService;
use super::clock::Uptime;
use super::health::HealthTable;
use super::lease_usage::{LeaseUsage, add_silence, get_min_silence, get_remaining_lease};
use crate::Leader;

/// After this many leases, an agent is lost even if most others are silent too: the agents of an
/// earlier allocation never return.
const MAX_LEASE_COUNT: u32 = 2;

/// Returns the lease of the cluster, or `None` before it has settings.
pub(super) fn get_lease(state: &ControlState) -> Option<Duration> {
    state.cluster().settings().map(|settings| settings.lease)
}

/// The expired processes that wait for a slot.
#[derive(Default)]
pub(super) struct ExpiredProcesses {
    assignments: BTreeMap<ProcessId, AssignmentEpoch>,
    /// The last tick at which each agent was lost, within half of the lease.
    lost_at: BTreeMap<AgentId, Uptime>,
}

impl ExpiredProcesses {
    /// Returns the assignment of process `id`, if it has expired and its agent is still lost.
    pub fn get_expired_epoch(
        &self,
        state: &ControlState,
        id: ProcessId,
    ) -> Option<AssignmentEpoch> {
        let epoch = *self.assignments.get(&id)?;
        state.get_assigned_agent(id, epoch).and(state.find_lost_agent(id)).and(Some(epoch))
    }

    pub fn group_by_job(&self, state: &ControlState) -> BTreeMap<JobId, Vec<ProcessId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &id in
            self.assignments.keys().filter(|id| self.get_expired_epoch(state, **id).is_some())
        {
            if let Some(job) = state.get_process(id).and_then(|process| process.job()) {
                groups.entry(job).or_default().push(id);
            }
        }
        groups
    }

    /// Counts them as pending in `jobs`.
    pub fn add_to_jobs(&self, state: &ControlState, mut jobs: Vec<JobSummary>) -> Vec<JobSummary> {
        let groups = self.group_by_job(state);
        for job in &mut jobs {
            let Some(expired) = groups.get(&job.id) else { continue };
            job.pending_count += expired.len() as u64;
            job.shortage =
                state.describe_shortage(expired[0], SlotKind::Spare).or(job.shortage.take());
        }
        jobs
    }

    /// Shows them as pending in `page`.
    pub fn mark_as_pending(&self, state: &ControlState, page: &mut [ProcessSummary]) {
        for row in page.iter_mut().filter(|row| self.get_expired_epoch(state, row.id).is_some()) {
            (row.state, row.activity) = (ProcessState::Pending, None);
        }
    }
}

impl ControlService {
    pub(super) fn check_leases(&mut self, leader: &mut impl Leader<Self>) {
        let (state, now, evidence) = (leader.state(), self.clock.now(), &self.health.evidence);
        let Some(lease) = get_lease(state) else { return };
        self.lease_usage.forget_heard_holders(|holder| match holder {
            LeaseHolder::Agent(id) => evidence.agents.get_silence(id, now).is_some(),
            LeaseHolder::GangShim(..) => true,
            LeaseHolder::Process(id, _) | LeaseHolder::Shim(id, _) => {
                evidence.processes.get_silence(id, now).is_some()
                    || evidence.worker_reports.get_silence(id, now).is_some()
            }
        });
        let leases = Leases { state, health: &self.health, usage: &self.lease_usage, lease, now };
        let mut commands = leases.list_registrations();
        let mut expiry = leases.find_expired();
        self.activate_standbys(state, &mut expiry);
        let waiting = expiry
            .lost_assignments
            .extract_if(.., |(lost, _)| needs_successor(state, lost.process));
        self.expired_processes.assignments =
            waiting.map(|(lost, _)| (lost.process, lost.epoch)).collect();
        self.lease_usage.current = leases.measure_usage();
        let lost_agents = state.agents().iter().filter(|(_, agent)| agent.is_lost);
        self.expired_processes.lost_at.extend(lost_agents.map(|(id, _)| (*id, now)));
        self.expired_processes.lost_at.retain(|_, time| now - *time < lease / 2);
        if self.is_expiry_unapplied {
            return;
        }
        self.is_expiry_unapplied = expiry != LeaseExpiry::default();
        for agent in BTreeSet::from_iter(&expiry.lost_agents) {
            tracing::warn!(agent = ?state.agents()[agent].descriptor.name, "agent lease expired");
        }
        commands.extend(self.is_expiry_unapplied.then_some(ControlCommand::ExpireLeases(expiry)));
        commands.into_iter().for_each(|command| leader.propose(command, None));
    }

    /// Returns for how long the agent of the worker `id` has been silent.
    pub(super) fn measure_agent_silence(&self, state: &ControlState, id: ProcessId) -> Duration {
        let (agents, now) = (&self.health.evidence.agents, self.clock.now());
        let silences =
            state.list_agents(id).into_iter().map(|agent| agents.measure_silence(agent, now));
        silences.max().unwrap_or_default()
    }

    /// Returns whether the agent of the worker `id` is lost, and the worker has been silent for its own lease.
    pub(super) fn has_lease_expired(&self, state: &ControlState, id: ProcessId) -> bool {
        let (health, usage, now) = (&self.health, &self.lease_usage, self.clock.now());
        let is_expired = |lease| Leases { state, health, usage, lease, now }.is_expired(id);
        state.find_lost_agent(id).is_some() && get_lease(state).is_some_and(is_expired)
    }

    /// Returns whether `agent` can take an expired process. One that is silent would start no successor.
    /// One that has just returned from an outage must not take the processes of those that follow it.
    pub(super) fn can_run_successor(&self, state: &ControlState, agent: AgentId) -> bool {
        let timeout = get_lease(state).unwrap_or_default() / 2;
        self.health.evidence.agents.is_heard_within(agent, timeout, self.clock.now())
            && !self.expired_processes.lost_at.contains_key(&agent)
    }
}

/// Returns whether the worker of `id` may have work that the end of its assignment would roll back.
/// One behind the replay barrier of its job has done nothing new, and needs a loan if no slot is free (R26).
fn needs_successor(state: &ControlState, id: ProcessId) -> bool {
    state.get_process(id).is_some_and(|process| {
        !process.has_suspended()
            && process.job().is_some_and(|job| !state.is_job_barrier_closed(job))
    })
}

struct Leases<'a> {
    state: &'a ControlState,
    health: &'a HealthTable,
    usage: &'a LeaseUsage,
    lease: Duration,
    now: Uptime,
}

impl Leases<'_> {
    /// Registers the lost agents that have been heard since.
    fn list_registrations(&self) -> Vec<ControlCommand> {
        // An agent that has been declared dead was silent for only this long.
        let timeout = self.health.config.heartbeat_timeout.min(self.lease);
        let is_heard = |id| self.health.evidence.agents.is_heard_within(id, timeout, self.now);
        (self.state.agents().iter())
            .filter(|(id, agent)| agent.is_lost && is_heard(**id))
            .map(|(_, agent)| ControlCommand::RegisterAgent(agent.descriptor.clone()))
            .collect()
    }

    /// Visits every agent, but only the processes of silent ones.
    fn find_expired(&self) -> LeaseExpiry {
        let (agents, mut expiry) = (&self.health.evidence.agents, LeaseExpiry::default());
        for (&id, agent) in self.state.agents() {
            let silence = agents.measure_silence(id, self.now);
            let lease = get_remaining_lease(self.lease, self.get_inherited_usage(id));
            let shares_mass_silence = !agent.is_lost
                && silence < MAX_LEASE_COUNT * lease
                && agents.measure_own_silence(id, self.now) < lease;
            if silence < lease || shares_mass_silence {
                continue;
            }
            if !agent.is_lost {
                expiry.lost_agents.push(id);
            } else if silence >= SUPERVISION.lost_agent_retention
                && agent.count_processes() == 0
                && !agent.is_draining
            {
                expiry.forgotten_agents.push(id);
            }
            let expired = agent.processes().filter_map(|process| match agent.has_gang(process) {
                true => self.check_gang(process, id, lease),
                false => self.check_process(process),
            });
            expiry.lost_assignments.extend(expired.map(|assignment| (assignment, silence)));
        }
        expiry
    }

    /// The whole lease of an agent that an earlier leader has found lost has passed.
    fn get_inherited_usage(&self, id: AgentId) -> Duration {
        let is_unheard = self.health.evidence.agents.get_silence(id, self.now).is_none();
        let inherited = self.usage.get_inherited(LeaseHolder::Agent(id));
        match is_unheard && self.state.agents()[&id].is_lost {
            true => inherited.max(self.lease),
            false => inherited,
        }
    }

    /// Lists the silent agents and their silent processes, each with the part of its lease that has passed.
    fn measure_usage(&self) -> Vec<(LeaseHolder, Duration)> {
        let (agents, now) = (&self.health.evidence.agents, self.now);
        let (min_usage, mut rows) = (get_min_silence(self.lease), Vec::new());
        for (&id, agent) in self.state.agents() {
            let shared_silence = agents.measure_silence(id, now).min(agents.measure_contact(now));
            let silence = agents.measure_own_silence(id, now).max(shared_silence / MAX_LEASE_COUNT);
            let usage = add_silence(self.lease, self.get_inherited_usage(id), silence);
            if usage < min_usage {
                continue;
            }
            let is_awaited = !agent.is_lost || agent.count_processes() > 0;
            rows.extend(is_awaited.then_some((LeaseHolder::Agent(id), usage)));
            let measure_process = |id| {
                let holder = LeaseHolder::Process(id, self.state.get_process(id)?.incarnation());
                let inherited = self.usage.get_inherited(holder);
                let usage = add_silence(self.lease, inherited, self.measure_process_silence(id));
                (usage >= min_usage).then_some((holder, usage))
            };
            rows.extend(agent.local_processes().filter_map(measure_process));
        }
        rows
    }

    fn measure_process_silence(&self, id: ProcessId) -> Duration {
        let evidence = &self.health.evidence;
        let silence = evidence.processes.measure_silence(id, self.now);
        self.discount_outages(silence.min(evidence.worker_reports.measure_silence(id, self.now)))
    }

    /// Every process lease starts again while no agent is heard, so the first to return does not take
    /// the processes of the others. It also does while the servers relay no renewals, but for at most two
    /// leases: they may only be cut off from this leader.
    fn discount_outages(&self, silence: Duration) -> Duration {
        let evidence = &self.health.evidence;
        silence.min(evidence.agents.measure_contact(self.now)).min(
            evidence.measure_relay_uptime(self.now).max(silence.saturating_sub(2 * self.lease)),
        )
    }

    /// Returns the assignment of the gang `id`, unless its shim on the machine of the lost `agent` has been heard
    /// within `lease`. The renewals of its streams do not say which machine runs.
    fn check_gang(&self, id: ProcessId, agent: AgentId, lease: Duration) -> Option<AssignmentId> {
        let assignment = AssignmentId { process: id, epoch: self.state.get_process(id)?.epoch() };
        let evidence = &self.health.evidence;
        let silence = match self.state.is_gang_running_on(assignment, agent) {
            true => evidence.gang_shims.measure_silence((assignment, agent), self.now),
            false => Duration::MAX,
        };
        (self.discount_outages(silence) >= lease).then_some(assignment)
    }

    /// Returns the assignment of a process of a lost agent, if its lease has expired. A hot standby ends that
    /// assignment by its promotion, which the expiry permits.
    fn check_process(&self, id: ProcessId) -> Option<AssignmentId> {
        let process = self.state.get_process(id)?;
        (self.is_expired(id) && process.get_hot_standby().is_none())
            .then_some(AssignmentId { process: id, epoch: process.epoch() })
    }

    fn is_expired(&self, id: ProcessId) -> bool {
        self.state.get_process(id).is_some_and(|process| {
            let holder = LeaseHolder::Process(id, process.incarnation());
            let lease = get_remaining_lease(self.lease, self.usage.get_inherited(holder));
            self.measure_process_silence(id) >= lease
        })
    }
}
