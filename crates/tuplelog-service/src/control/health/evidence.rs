//! The table of evidence: when each machine was last heard, and the state of each directed link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::{HealthReport, LinkQuality, LinkReport, Load, Reporter};
use tuplelog_protocol::heartbeat::LivenessReport;
use tuplelog_protocol::ids::{AgentId, ProcessId, ShardKind, StoreId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::peer::CopyReport;
use tuplelog_protocol::timing::{SERVERS, SUPERVISION};
use tuplelog_state::control::{ControlState, PlacementRecord};

use super::cover::Machine;
use super::machines::MachineTable;
use super::{HealthConfig, SilenceTable};
use crate::control::clock::Uptime;
use crate::control::leases::get_lease;

/// What one server has last reported.
#[derive(Default)]
pub(super) struct ServerReport {
    pub links: Vec<(StoreId, LinkQuality)>,
    /// Until then, the probes that failed during its last restart, silence or refusal are still reported.
    pub distrusted_until: Uptime,
    pub usual_load: Load,
    /// Until then, a report of `min_congested_call_rate` counts although `usual_load` is lower.
    pub loaded_until: Uptime,
}

#[derive(Default)]
pub(in crate::control) struct Evidence {
    /// The heartbeats of the servers.
    pub servers: SilenceTable<StoreId>,
    /// Any message of an agent.
    pub agents: SilenceTable<AgentId>,
    /// The last report of each checkpoint store, and its `idle_duration`.
    holders: BTreeMap<AgentId, (Uptime, Duration)>,
    /// The lease renewals of the current incarnations.
    pub processes: SilenceTable<ProcessId>,
    /// The same by their arrival at this leader, up to `SERVERS.heartbeat_interval` later.
    renewal_arrivals: SilenceTable<ProcessId>,
    /// The link reports of the current workers. They keep a lease, but do not show that a call completes.
    pub worker_reports: SilenceTable<ProcessId>,
    /// The heartbeats of shims and the checkpoints of workers, by assigned process.
    pub workers: SilenceTable<ProcessId>,
    /// The heartbeats of the shims of gangs, by assignment and machine.
    pub gang_shims: SilenceTable<(AssignmentId, AgentId)>,
    /// The heartbeats of shims, by process, also after the end of their assignment.
    shims: SilenceTable<ProcessId>,
    /// Those of them that precede that end.
    assigned_shims: SilenceTable<ProcessId>,
    pub(super) machines: MachineTable,
    /// The last report of any home server. The silence of agents and workers is known only up to then.
    pub(super) machines_observed_at: Option<Uptime>,
    /// When a server was last heard for the first time in this term.
    pub(super) last_server_arrival: Uptime,
    /// The last census at which most servers, and most of one tuple shard, were silent.
    relay_outage_at: Uptime,
    /// The last of those at which the agents did not reach those servers either.
    pub(super) server_outage_at: Uptime,
    /// The silent servers that answer an agent, each with the last report of that.
    pub(super) partitioned_servers: BTreeMap<StoreId, Uptime>,
    pub(super) server_reports: BTreeMap<StoreId, ServerReport>,
    /// When a server last reported that it refuses connections, which can isolate a worker anywhere.
    pub(super) refused_at: Option<Uptime>,
    /// The machines whose load explains their delay, each with the last report that showed it.
    pub(super) busy_machines: BTreeMap<Machine, Uptime>,
    /// The last report of each agent and client, and its arrival.
    reports: BTreeMap<Reporter, (Uptime, LinkReport)>,
    /// The workers whose reports have arrived since the last census. One that waits for overloaded servers
    /// reports four times as often as it renews, and also during its `open`.
    reporting_workers: Vec<AssignmentId>,
    /// The longest stall that each worker has reported recently, and its arrival.
    stalls: BTreeMap<AssignmentId, (Duration, Uptime)>,
}

impl Evidence {
    pub(super) fn record_server_report(
        &mut self,
        config: &HealthConfig,
        store: StoreId,
        report: &HealthReport,
        now: Uptime,
    ) {
        let silence = self.servers.get_silence(store, now);
        if silence.is_none() {
            self.last_server_arrival = now;
        }
        self.servers.record_message(store, Duration::ZERO, now);
        let row = self.server_reports.entry(store).or_default();
        row.links.clone_from(&report.own_report.links);
        if report.is_refusing {
            self.refused_at = Some(now);
        }
        if report.is_starting || report.is_refusing || silence >= Some(config.confirmation_time) {
            row.distrusted_until = now + config.confirmation_time;
        }
        // A queue forms when the load has risen to the capacity. A fault makes the load fall instead.
        let weight =
            silence.map_or(1.0, |time| time.div_duration_f64(SERVERS.load_average_window).min(1.0));
        if report.eviction.is_none() {
            row.usual_load = row.usual_load.combine_rates(report.load, |usual, rate| {
                (usual as f64 * (1.0 - weight) + rate as f64 * weight) as u64
            });
        }
        // A congestion lowers the rate before the links show it.
        if report.load.operations_per_second >= config.min_congested_call_rate {
            row.loaded_until = now + 2 * config.confirmation_time;
        }
        let limit =
            row.usual_load.combine_rates(config.min_busy_load, |usual, min| min.max(usual / 2));
        if report.own_report.is_saturated || report.load.reaches_limit(limit) {
            self.busy_machines.insert(Machine::Server(store), now);
        }
        for (reporter, report) in &report.forwarded_reports {
            if let Reporter::Agent(agent) = *reporter {
                self.partitioned_servers
                    .extend(report.reached_silent_store.map(|store| (store, now)));
                if report.is_saturated {
                    self.busy_machines.insert(Machine::Agent(agent), now);
                }
            }
            if let Reporter::Worker(worker) = *reporter {
                self.reporting_workers.push(worker);
            }
            for &(worker, stall) in &report.stalled_workers {
                let row = self.stalls.entry(worker).or_default();
                *row = (stall, now).max(*row);
            }
            self.reports.insert(*reporter, (now, report.clone()));
        }
    }

    /// Returns for how long a call of `worker` has had no answer, while one of its links is in doubt.
    pub fn get_call_stall(&self, worker: AssignmentId) -> Duration {
        self.stalls.get(&worker).map_or(Duration::ZERO, |(stall, _)| *stall)
    }

    /// A standby has a later epoch than its worker.
    fn record_shim(
        &mut self,
        state: &ControlState,
        sender: LeaseHolder,
        age: Duration,
        now: Uptime,
    ) {
        if let LeaseHolder::Shim(id, epoch) | LeaseHolder::GangShim(id, epoch, _) = sender
            && state.get_process(id).is_some_and(|row| epoch <= row.epoch())
        {
            self.shims.record_message(id, age, now);
            if state.get_assigned_agent(id, epoch).is_some() {
                self.assigned_shims.record_message(id, age, now);
            }
        }
    }

    /// Returns whether a worker of process `id` runs on a machine whose agent cannot kill it, so that a successor
    /// would run beside it. Its shim kills it after the end of its assignment, and has one lease for that.
    pub fn has_unsupervised_worker(
        &self,
        state: &ControlState,
        id: ProcessId,
        now: Uptime,
    ) -> bool {
        let (timeout, lease) =
            (SUPERVISION.heartbeat_timeout, get_lease(state).unwrap_or_default());
        let is_silent = |agent: &AgentId| !self.agents.is_heard_within(*agent, timeout, now);
        self.shims.is_heard_within(id, timeout, self.machines_observed_at.unwrap_or(now))
            && self.assigned_shims.is_heard_within(id, lease, now)
            && match &state.list_agents(id)[..] {
                [] => true,
                agents => agents.iter().any(is_silent),
            }
    }

    /// A lease runs from the renewal, which has waited for `age` at its server. A server that is later than its
    /// heartbeat interval may have further renewals in its sockets, so that delay is no silence.
    pub fn record_renewal(
        &mut self,
        state: &ControlState,
        holder: LeaseHolder,
        age: Duration,
        now: Uptime,
    ) {
        let age = age.min(SERVERS.heartbeat_interval);
        self.record_shim(state, holder, Duration::ZERO, now);
        match holder {
            LeaseHolder::Agent(agent) => self.agents.record_message(agent, age, now),
            LeaseHolder::Process(id, incarnation) => {
                if let Some(owner) = state.get_lease_owner(id, incarnation) {
                    self.processes.record_message(owner, age, now);
                    self.renewal_arrivals.record_message(owner, Duration::ZERO, now);
                }
            }
            LeaseHolder::GangShim(process, epoch, agent) => {
                let machine = (AssignmentId { process, epoch }, agent);
                self.gang_shims.record_message(machine, Duration::ZERO, now);
            }
            LeaseHolder::Shim(process, epoch) => {
                if state.get_process(process).is_some_and(|row| row.epoch() == epoch) {
                    self.processes.record_message(process, Duration::ZERO, now);
                }
            }
        }
    }

    /// Returns for how long the servers have relayed messages. A longer silence or stall of a worker may be
    /// theirs: starved servers lose renewals.
    pub fn measure_relay_uptime(&self, now: Uptime) -> Duration {
        now - self.relay_outage_at
    }

    /// Records a request from the machine of `agent`, which may precede the first report of its heartbeats.
    pub fn record_request(&mut self, agent: AgentId, now: Uptime) {
        self.machines.record_request(agent, now);
    }

    /// A sender that has been silent for longer than the heartbeat timeout may have moved to another home, so
    /// its age renews nothing.
    pub fn record_liveness(&mut self, state: &ControlState, report: &LivenessReport, now: Uptime) {
        for &(sender, age) in &report.0 {
            let is_recent = age < SUPERVISION.heartbeat_timeout;
            self.record_shim(state, sender, age, now);
            match sender {
                LeaseHolder::Agent(agent) => {
                    self.machines.record_report(agent, age, now);
                    if is_recent {
                        self.agents.record_message(agent, age, now);
                    }
                }
                LeaseHolder::Shim(id, epoch) => {
                    let Some(agent) = state.get_assigned_agent(id, epoch) else { continue };
                    self.machines.record_report(agent, age, now);
                    if is_recent {
                        self.workers.record_message(id, age, now);
                        self.processes.record_message(id, age, now);
                    }
                }
                LeaseHolder::GangShim(process, epoch, agent) => {
                    let assignment = AssignmentId { process, epoch };
                    if state.is_gang_running_on(assignment, agent) {
                        self.machines.record_report(agent, age, now);
                        if is_recent {
                            self.gang_shims.record_message((assignment, agent), age, now);
                        }
                    }
                }
                LeaseHolder::Process(..) => {}
            }
        }
        self.machines_observed_at = Some(now);
    }

    pub fn record_copy_report(&mut self, report: &CopyReport, now: Uptime) {
        self.holders.insert(report.sender.agent, (now, report.idle_duration));
    }

    /// Returns whether the checkpoint store of `agent` has shown within `timeout` that it runs.
    pub(super) fn is_holder_heard(&self, agent: AgentId, timeout: Duration, now: Uptime) -> bool {
        self.holders.get(&agent).is_some_and(|&(time, idle_duration)| {
            now - time < timeout
                || now - time < timeout + idle_duration
                    && self.agents.is_heard_within(agent, timeout, now)
        })
    }

    /// Returns whether the worker of process `id` has shown within the heartbeat timeout that it runs.
    pub fn is_worker_heard(&self, config: &HealthConfig, id: ProcessId, now: Uptime) -> bool {
        let observed_at = self.machines_observed_at.unwrap_or(now);
        self.workers.is_heard_within(id, config.heartbeat_timeout, observed_at)
            || self.processes.is_heard_within(id, config.heartbeat_timeout, now)
            || self.renewal_arrivals.is_heard_within(id, config.heartbeat_timeout, now)
    }

    /// Like [`Self::is_worker_heard`], for the machine of `agent`. Only its shim speaks for that of a gang.
    pub fn is_worker_heard_on(
        &self,
        config: &HealthConfig,
        state: &ControlState,
        (process, agent): (ProcessId, AgentId),
        now: Uptime,
    ) -> bool {
        let Some(row) = state.get_process(process).filter(|_| state.is_gang(process)) else {
            return self.is_worker_heard(config, process, now);
        };
        let machine = (AssignmentId { process, epoch: row.epoch() }, agent);
        let observed_at = self.machines_observed_at.unwrap_or(now);
        self.gang_shims.is_heard_within(machine, config.heartbeat_timeout, observed_at)
    }

    /// Only servers with replicas and agents that are not lost count: the others have been replaced.
    pub(super) fn take_censuses(
        &mut self,
        config: &HealthConfig,
        state: &ControlState,
        lease: Duration,
        now: Uptime,
    ) {
        for AssignmentId { process, epoch } in std::mem::take(&mut self.reporting_workers) {
            if state.get_process(process).is_some_and(|row| row.epoch() == epoch) {
                self.worker_reports.record_message(process, Duration::ZERO, now);
            }
        }
        let stores = state.cluster().placements().values().flat_map(PlacementRecord::stores);
        self.servers.take_census(
            BTreeSet::from_iter(stores).into_iter(),
            |_| false,
            config.confirmation_time,
            now,
        );
        let is_silent =
            |store: &StoreId| !self.servers.is_heard_within(*store, config.confirmation_time, now);
        self.partitioned_servers.retain(|store, time| is_silent(store) && now - *time < 2 * lease);
        let has_outage = |is_down: &dyn Fn(&StoreId) -> bool| {
            self.servers.has_mass_silence(now)
                && state.cluster().placements().values().any(|record| {
                    record.placement.shard.kind == ShardKind::Tuple
                        && 2 * record.stores().filter(is_down).count() > record.stores().count()
                })
        };
        if has_outage(&is_silent) {
            self.relay_outage_at = now;
            if has_outage(&|store| {
                is_silent(store) && !self.partitioned_servers.contains_key(store)
            }) {
                self.server_outage_at = now;
            }
        }
        let agents = state.agents().iter().filter(|(_, agent)| !agent.is_lost).map(|(id, _)| *id);
        // The loss of one rack explains a silence, however many agents it has.
        let get_rack = |agent: &AgentId| &state.agents()[agent].descriptor.rack;
        let is_one_rack = |silent: &[AgentId]| {
            let rack = get_rack(&silent[0]);
            silent.iter().all(|agent| get_rack(agent) == rack)
                && agents.clone().any(|agent| get_rack(&agent) != rack)
        };
        self.agents.take_census(agents.clone(), is_one_rack, lease / 2, now);
        self.machines.take_census(state, now);
    }

    /// A report counts for `confirmation_time`, so the last one of a dead agent alone moves no worker.
    pub(super) fn drop_expired_rows(
        &mut self,
        config: &HealthConfig,
        state: &ControlState,
        lease: Duration,
        now: Uptime,
    ) {
        let is_registered = |agent| state.agents().contains_key(&agent);
        self.agents.drop_silent_senders(lease, is_registered, now);
        for table in [
            &mut self.workers,
            &mut self.shims,
            &mut self.assigned_shims,
            &mut self.renewal_arrivals,
        ] {
            table.drop_silent_senders(lease, |_| false, now);
        }
        // While servers are silent, a process expires only after a silence of three leases.
        self.processes.drop_silent_senders(3 * lease, |_| false, now);
        self.gang_shims.drop_silent_senders(3 * lease, |_| false, now);
        self.worker_reports.drop_silent_senders(3 * lease, |_| false, now);
        self.reports.retain(|_, (time, _)| now - *time < config.confirmation_time);
        self.stalls.retain(|_, (_, time)| now - *time < SUPERVISION.stall_report_lifetime);
        self.refused_at.take_if(|time| now - *time >= config.confirmation_time);
        self.holders.retain(|agent, _| is_registered(*agent));
        self.busy_machines.retain(|_, time| now - *time < config.confirmation_time);
        self.server_reports.retain(|store, _| state.cluster().servers().contains_key(store));
    }

    /// Returns whether `machine` is registered, and has sent no report that still counts.
    pub(super) fn lacks_report(
        &self,
        config: &HealthConfig,
        state: &ControlState,
        machine: Machine,
        now: Uptime,
    ) -> bool {
        match machine {
            Machine::Server(store) => {
                self.server_reports.contains_key(&store)
                    && !self.servers.is_heard_within(store, config.confirmation_time, now)
            }
            Machine::Agent(id) => {
                state.agents().contains_key(&id) && !self.reports.contains_key(&Reporter::Agent(id))
            }
            Machine::Clients => false,
        }
    }

    /// Iterates over the reports of agents and clients, each with the machine on which its sender runs.
    pub(super) fn iter_client_reports(
        &self,
        state: &ControlState,
    ) -> impl Iterator<Item = (Machine, &LinkReport)> {
        self.reports.iter().filter_map(|(&reporter, (_, report))| {
            let machine = match reporter {
                Reporter::Agent(agent) => Machine::Agent(agent),
                // It does not say on which machine it runs. Each agent reports the same links.
                Reporter::Worker(id) if state.is_gang(id.process) => return None,
                Reporter::Worker(id) => Machine::Agent(
                    (state.get_assigned_agent(id.process, id.epoch))
                        .or_else(|| state.get_standby_agent(id))?,
                ),
                Reporter::Client(_) => Machine::Clients,
            };
            Some((machine, report))
        })
    }

    /// Returns whether most of the `running_stores` but `observer` that have probed `store` got prompt echoes.
    pub(super) fn is_reached_by_most_peers(
        &self,
        store: StoreId,
        observer: StoreId,
        running_stores: &BTreeSet<StoreId>,
    ) -> bool {
        let peers = running_stores.iter().filter(|peer| **peer != observer);
        let links = peers.flat_map(|peer| &self.server_reports[peer].links);
        let (good, bad): (Vec<&(_, _)>, Vec<_>) = (links.filter(|(target, _)| *target == store))
            .partition(|(_, quality)| matches!(quality, LinkQuality::Delay { median, stall_count: 0, .. } if *median < SUPERVISION.min_slow_link_delay));
        good.len() > bad.len()
    }
}
