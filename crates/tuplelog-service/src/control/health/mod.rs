//! Keeps the evidence about machines and links, and blames the machines that explain it.
//!
//! A blamed server gives up its leaderships, and a blamed worker machine ranks last for processes.
//! It loses only the workers that cannot continue. Blame never moves data. Standbys and leases are
//! thresholds on the same evidence.

mod config;
mod congestion;
mod cover;
mod evidence;
mod links;
mod machines;
mod silence;
mod stalls;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::health::{EvictionCause, HealthReport};
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId, StoreId};
use tuplelog_protocol::job::JobState;
use tuplelog_state::control::{Cluster, ControlState};

pub use self::config::HealthConfig;
pub(super) use self::cover::Machine;
use self::cover::{Link, Topology, WorkerMachine};
use self::evidence::Evidence;
use self::links::LinkFault;
use self::silence::SilenceTable;
use super::clock::Uptime;
use super::leases::get_lease;
use super::penalty::Penalty;

/// A blocked program that renews a timeout makes up to this many operations a second.
const MAX_IDLE_OPERATIONS_PER_SECOND: u64 = 2;

/// What the decisions have said about one machine.
#[derive(Default)]
struct Diagnosis {
    /// The time for which they named it, less the time since for which they did not. Loss makes
    /// links look good at times, so one such decision does not start the confirmation again.
    suspicion: Duration,
    /// Set when `suspicion` reaches the confirmation time, until it is zero again.
    confirmed_at: Option<Uptime>,
    /// Whether it is confirmed, and the last decision named it.
    is_blamed: bool,
    /// Its worst link when it was last blamed.
    fault: Option<LinkFault>,
    /// The part of `suspicion` in which that link was broken. It falls slowly, because loss alternates with delay.
    outage_suspicion: Duration,
    /// The job of the last process that had to leave it, and a description of the failure.
    failure: Option<((JobId, ProcessId), String)>,
    penalty: Penalty,
}

#[derive(Default)]
pub(super) struct HealthTable {
    pub config: HealthConfig,
    pub evidence: Evidence,
    /// The input of the last decision.
    bad_links: BTreeMap<Link, LinkFault>,
    decided_at: Uptime,
    /// Known after the first decision.
    leader_store: Option<StoreId>,
    diagnoses: BTreeMap<Machine, Diagnosis>,
    /// The blamed servers, and those with a penalty that the shards can do without.
    evicted_servers: BTreeSet<Machine>,
    last_operation_at: Uptime,
}

impl HealthTable {
    pub fn handle_heartbeat(&mut self, store: StoreId, report: &HealthReport, now: Uptime) {
        // An eviction by an earlier leader continues until this one has evidence of its own.
        if self.evidence.servers.get_silence(store, now).is_none()
            && let Some(cause @ (EvictionCause::Slow | EvictionCause::Unreachable)) =
                report.eviction
        {
            let diagnosis = self.diagnoses.entry(Machine::Server(store)).or_default();
            diagnosis.penalty = Penalty::start(report.penalty_duration, now);
            diagnosis.fault = (cause == EvictionCause::Slow).then_some(LinkFault::Slow);
            self.evicted_servers.insert(Machine::Server(store));
        }
        if report.load.operations_per_second > MAX_IDLE_OPERATIONS_PER_SECOND {
            self.last_operation_at = now;
        }
        self.evidence.record_server_report(&self.config, store, report, now);
    }

    /// Applies the rule for widespread silence. It must precede every use of a silence.
    pub fn take_censuses(&mut self, state: &ControlState, now: Uptime) {
        let lease = get_lease(state).unwrap_or_default();
        self.evidence.take_censuses(&self.config, state, lease, now);
    }

    /// Decides which machines are blamed.
    pub fn update_diagnoses(&mut self, state: &ControlState, leader_store: StoreId, now: Uptime) {
        let Some(lease) = get_lease(state) else { return };
        self.leader_store = Some(leader_store);
        self.lift_penalties_of_failed_jobs(state);
        self.evidence.drop_expired_rows(&self.config, state, lease, now);
        let topology = self.build_topology(state, now);
        self.bad_links = links::find_bad_links(
            &self.config,
            &self.evidence,
            state,
            &topology,
            leader_store,
            now,
        );
        // A server that the leader cannot reach would not learn of its eviction. Otherwise an evicted server
        // stays the choice, and a new control leader would start every confirmation again.
        let leader = Machine::Server(leader_store);
        let is_leader_cut_off =
            topology.servers.iter().any(|&store| !self.can_reach_server(leader, store));
        let cover = cover::choose_cover(&topology, &self.bad_links, |machine| {
            let is_evicted = self.evicted_servers.contains(&machine);
            (machine == leader && is_leader_cut_off, is_evicted, machine != leader)
        });
        if !self.bad_links.is_empty() {
            tracing::debug!(bad_links = ?self.bad_links, ?cover);
        }
        self.confirm_cover(state, &cover, lease, now);
        let servers =
            self.diagnoses.iter().filter_map(|(machine, row)| Some((machine.get_store()?, row)));
        let (blamed, others): (Vec<_>, Vec<_>) = servers.partition(|(_, row)| row.is_blamed);
        self.evicted_servers =
            blamed.into_iter().map(|(store, _)| Machine::Server(store)).collect();
        for (store, _) in others.into_iter().filter(|(_, row)| row.penalty.is_active(now)) {
            if topology.can_avoid_server(store, &self.evicted_servers) {
                self.evicted_servers.insert(Machine::Server(store));
            }
        }
        self.evict_congested_servers(state, &topology, leader_store, now);
    }

    /// Many sources agree on a congestion, so it needs no confirmation. The control leader is exempt, because its
    /// change would restart every lease.
    fn evict_congested_servers(
        &mut self,
        state: &ControlState,
        topology: &Topology<'_>,
        leader_store: StoreId,
        now: Uptime,
    ) {
        let Self { config, evidence, diagnoses, evicted_servers, .. } = self;
        let server_links =
            topology.servers.iter().map(|store| &evidence.server_reports[store].links);
        let client_links = evidence.iter_client_reports(state).map(|(_, report)| &report.links);
        let links = server_links.chain(client_links).flatten().copied();
        let links = links.filter(|(store, _)| topology.servers.contains(store));
        let max_count = topology.servers.len() / config.servers_per_congested_server;
        for store in congestion::find_congested_servers(config, links) {
            let (machine, report) = (Machine::Server(store), &evidence.server_reports[&store]);
            let is_evicted = evicted_servers.contains(&machine);
            // A server has no calls during its eviction, and few if it is still congested afterwards.
            let has_calls = now < report.loaded_until
                || report.usual_load.operations_per_second >= config.min_congested_call_rate
                || diagnoses.get(&machine).is_some_and(|row| row.fault == Some(LinkFault::Slow));
            if store == leader_store
                || now < report.distrusted_until
                || !has_calls
                || evicted_servers.len() + usize::from(!is_evicted) > max_count
                || !topology.can_avoid_server(store, evicted_servers)
            {
                continue;
            }
            let diagnosis = diagnoses.entry(machine).or_default();
            diagnosis.penalty.record_fault(&config.penalty, now);
            if evicted_servers.insert(machine) {
                tracing::warn!(%store, "evicting a server whose packets queue");
                diagnosis.fault = Some(LinkFault::Slow);
            }
        }
    }

    fn build_topology<'a>(&self, state: &'a ControlState, now: Uptime) -> Topology<'a> {
        let stores = state.cluster().servers().keys().copied();
        // The workers of a lost agent may still run, and report their links.
        let agents = (state.agents().iter())
            .filter(|(_, agent)| !agent.is_lost || agent.count_processes() > 0)
            .map(|(&id, agent)| {
                let has_workers = agent.count_used_slots() > 0;
                (id, WorkerMachine { rack: &agent.descriptor.rack, has_workers })
            });
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for record in state.cluster().placements().values() {
            for store in record.stores() {
                shards.entry(store).or_default().push(record.stores().collect());
            }
        }
        Topology {
            servers: stores
                .filter(|store| {
                    self.is_up(*store, now) && self.evidence.server_reports.contains_key(store)
                })
                .collect(),
            agents: agents.collect(),
            shards,
        }
    }

    fn confirm_cover(
        &mut self,
        state: &ControlState,
        cover: &BTreeSet<Machine>,
        lease: Duration,
        now: Uptime,
    ) {
        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let mut faults = BTreeMap::new();
        for (&(source, store), &fault) in &self.bad_links {
            for end in
                [source, Machine::Server(store)].into_iter().filter(|end| cover.contains(end))
            {
                faults.entry(end).and_modify(|worst| *worst = fault.max(*worst)).or_insert(fault);
                self.diagnoses.entry(end).or_default();
            }
        }
        let config = &self.config;
        self.diagnoses.retain(|&machine, diagnosis| {
            let Some(&fault) = faults.get(&machine) else {
                diagnosis.is_blamed = false;
                // A machine that loses most packets is silent at times, which does not clear it.
                if self.evidence.lacks_report(config, state, machine, now) {
                    if diagnosis.penalty.is_active(now) {
                        diagnosis.penalty.record_fault(&config.penalty, now);
                    }
                    return true;
                }
                diagnosis.suspicion = diagnosis.suspicion.saturating_sub(elapsed);
                diagnosis.outage_suspicion = diagnosis.outage_suspicion.min(diagnosis.suspicion);
                diagnosis.confirmed_at.take_if(|_| diagnosis.suspicion.is_zero());
                return !diagnosis.suspicion.is_zero()
                    || !diagnosis.penalty.get_duration(now).is_zero();
            };
            let min_time = if machine.get_store().is_some() { Duration::ZERO } else { lease / 2 };
            let confirmation_time = config.confirmation_time.max(min_time);
            diagnosis.suspicion = confirmation_time.min(diagnosis.suspicion + elapsed);
            diagnosis.outage_suspicion = match fault {
                LinkFault::Slow => diagnosis.outage_suspicion.saturating_sub(elapsed / 8),
                _ => diagnosis.suspicion.min(diagnosis.outage_suspicion + elapsed),
            };
            if diagnosis.suspicion == confirmation_time && diagnosis.confirmed_at.is_none() {
                tracing::warn!(?machine, ?fault, "blaming a machine for its links");
                diagnosis.confirmed_at = Some(now);
            }
            if diagnosis.confirmed_at.is_some() {
                (diagnosis.is_blamed, diagnosis.fault) = (true, Some(fault));
                diagnosis.failure = None;
                diagnosis.penalty.record_fault(&config.penalty, now);
            }
            true
        });
    }

    pub fn is_up(&self, store: StoreId, now: Uptime) -> bool {
        self.evidence.servers.is_heard_within(store, self.config.confirmation_time, now)
    }

    /// Returns for how long `store` has been silent while most servers were not.
    pub fn measure_server_silence(&self, store: StoreId, now: Uptime) -> Duration {
        self.measure_total_silence(store, now)
            .min(self.evidence.servers.measure_own_silence(store, now))
    }

    /// While servers keep arriving, the cluster is starting, and one that was never heard is presumed
    /// to be on its way.
    pub fn measure_total_silence(&self, store: StoreId, now: Uptime) -> Duration {
        let silence = self.evidence.servers.get_silence(store, now);
        silence.unwrap_or(now - self.evidence.last_server_arrival)
    }

    pub fn list_silent_stores(&self, cluster: &Cluster, now: Uptime) -> Vec<StoreId> {
        let is_silent = |store: &StoreId| {
            self.measure_total_silence(*store, now) >= self.config.confirmation_time
        };
        cluster.servers().keys().copied().filter(is_silent).collect()
    }

    /// Returns why `store` should lead no shard.
    pub fn get_eviction(&self, store: StoreId) -> Option<EvictionCause> {
        let diagnosis = &self.diagnoses[self.evicted_servers.get(&Machine::Server(store))?];
        let is_slow = diagnosis.fault == Some(LinkFault::Slow);
        Some(if is_slow { EvictionCause::Slow } else { EvictionCause::Unreachable })
    }

    /// Iterates over the blamed agents, each with the time at which it was confirmed.
    pub fn iter_blamed_agents(&self) -> impl Iterator<Item = (AgentId, Uptime)> {
        self.diagnoses.iter().filter_map(|(machine, diagnosis)| match machine {
            Machine::Agent(agent) if diagnosis.is_blamed => Some((*agent, diagnosis.confirmed_at?)),
            _ => None,
        })
    }

    /// Iterates over the agents that were blamed and have not been cleared. Loss makes links look good at times.
    pub fn iter_uncleared_agents(&self) -> impl Iterator<Item = AgentId> {
        self.diagnoses.iter().filter_map(|(machine, diagnosis)| match machine {
            Machine::Agent(agent) if diagnosis.confirmed_at.is_some() => Some(*agent),
            _ => None,
        })
    }

    pub fn is_agent_suspected(&self, agent: AgentId) -> bool {
        self.diagnoses.get(&Machine::Agent(agent)).is_some_and(|row| !row.suspicion.is_zero())
    }

    pub fn is_agent_blamed(&self, agent: AgentId) -> bool {
        self.diagnoses.get(&Machine::Agent(agent)).is_some_and(|diagnosis| diagnosis.is_blamed)
    }

    /// Returns whether the checkpoint store of `agent` is silent, or the agent was blamed and has not been cleared. One that loses most
    /// packets is silent at times, and then not blamed.
    pub fn is_holder_faulty(&self, agent: AgentId, now: Uptime) -> bool {
        !self.evidence.is_holder_heard(agent, self.config.confirmation_time, now)
            || self
                .diagnoses
                .get(&Machine::Agent(agent))
                .is_some_and(|row| row.confirmed_at.is_some())
    }

    pub fn get_penalty(&self, machine: Machine) -> Penalty {
        self.diagnoses.get(&machine).map(|diagnosis| diagnosis.penalty).unwrap_or_default()
    }

    /// Records that `worker`, which is a job and a process of it, has to leave `agent`.
    pub fn record_failure(
        &mut self,
        agent: AgentId,
        worker: (JobId, ProcessId),
        description: String,
        now: Uptime,
    ) {
        let diagnosis = self.diagnoses.entry(Machine::Agent(agent)).or_default();
        diagnosis.penalty.record_fault(&self.config.penalty, now);
        diagnosis.failure = Some((worker, description));
    }

    /// Ends the penalties for the failures of failed jobs and retired members, which have proved to be their own.
    pub fn lift_penalties_of_failed_jobs(&mut self, state: &ControlState) {
        for diagnosis in self.diagnoses.values_mut() {
            if diagnosis
                .failure
                .take_if(|((job, process), _)| {
                    state.get_job_state(*job) == Some(JobState::Failed)
                        || state.is_retired(*process)
                })
                .is_some()
            {
                diagnosis.penalty = Penalty::default();
            }
        }
    }

    /// Forgets the faults of `agent`, which an operator has repaired.
    pub fn forget_agent(&mut self, agent: AgentId) {
        self.diagnoses.remove(&Machine::Agent(agent));
    }

    pub fn can_reach_server(&self, source: Machine, store: StoreId) -> bool {
        self.bad_links.get(&(source, store)) != Some(&LinkFault::Unreachable)
    }

    /// Returns whether `agent` sends heartbeats, and is not cut off.
    pub fn is_agent_usable(&self, agent: AgentId, now: Uptime) -> bool {
        let observed_at = self.evidence.machines_observed_at.unwrap_or(now);
        self.evidence.agents.is_heard_within(agent, self.config.heartbeat_timeout, observed_at)
            && !self.is_agent_cut_off(agent)
    }

    /// Returns whether the machine of `agent` has sent a heartbeat within `timeout` beyond the usual one.
    /// `None` is no diagnosis: no home server reports it, or it fell silent together with most.
    /// The first ones to return from such an outage must not take the processes of the others.
    pub fn is_machine_heard(&self, agent: AgentId, timeout: Duration, now: Uptime) -> Option<bool> {
        self.evidence.machines.is_heard(agent, self.config.heartbeat_timeout + timeout, now)
    }

    pub fn get_idle_time(&self, now: Uptime) -> Duration {
        now - self.last_operation_at
    }
}
