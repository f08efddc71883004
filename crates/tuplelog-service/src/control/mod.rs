//! The leader of the control shard.
//!
//! It logs what clients ask for, and adds what only a clock can tell: which servers and agents are
//! silent, and so which replicas and processes must move. None of that knowledge is logged. A new
//! leader starts without it, and learns from the servers which leases were running out.

mod barriers;
mod capacity;
mod clock;
mod deaths;
mod decisions;
mod disk_faults;
mod ensembles;
mod flush;
mod formations;
mod full_servers;
mod handovers;
mod health;
mod holders;
mod lagging_replicas;
mod lease_usage;
mod leases;
mod long_strings;
mod parts;
mod penalty;
mod placement_index;
mod planner;
mod polls;
mod programs;
mod progress;
mod proposals;
mod replacements;
mod requests;
mod scheduler;
mod server_changes;
mod server_heartbeats;
mod servers;
mod space_status;
mod spares;
mod standbys;
mod suspensions;
#[cfg(test)]
mod tests;
mod validation;

use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::ids::{LogIndex, ProcessId};
use tuplelog_protocol::inspect::ClusterStatus;
use tuplelog_protocol::job::AgentDescriptor;
use tuplelog_protocol::message::{BusyCause, Refusal, Request, Response};
use tuplelog_protocol::timing::{SERVERS, SUPERVISION};
use tuplelog_state::control::{
    ClusterCommand, ControlCommand, ControlEvent, ControlOutput, ControlState,
};

use self::barriers::BarrierWaiters;
use self::capacity::CapacityMonitor;
pub use self::clock::Clock;
use self::clock::Uptime;
use self::ensembles::EnsembleWatches;
use self::flush::{FlushAdmission, FlushMonitor};
use self::formations::Formations;
use self::handovers::Handovers;
pub use self::health::HealthConfig;
use self::health::HealthTable;
use self::holders::Holders;
use self::lease_usage::LeaseUsage;
use self::leases::ExpiredProcesses;
use self::long_strings::LongStringCache;
use self::parts::PartRelay;
pub use self::penalty::PenaltyConfig;
use self::polls::Polls;
use self::programs::ProgramLists;
use self::progress::ProgressMonitor;
pub use self::proposals::ControlLeader;
use self::scheduler::Scheduler;
use self::server_heartbeats::Directory;
use self::servers::ServerMonitor;
use self::spares::SpareReports;
use self::standbys::Standbys;
use self::suspensions::Suspensions;
use crate::{ConnectionId, Leader, Origin};

/// Further events wait for the next tick when plans have covered this many servers and shards. Each takes
/// about a microsecond, and in a large cluster hundreds of shards converge at once.
const MAX_PLANNED_ROW_COUNT: usize = 8192;

/// The tuning of the control leader that simulations vary.
#[derive(Clone, Debug, Default)]
pub struct ControlConfig {
    /// When machines are blamed.
    pub health: HealthConfig,
}

/// The request handling of the control shard, for one term of leadership.
struct ControlService {
    clock: Clock,
    next_tick: Instant,
    next_planning: Uptime,
    /// The servers and shards that plans have covered since the last tick.
    planned_row_count: usize,
    next_diagnosis: Uptime,
    servers: ServerMonitor,
    directory: Directory,
    health: HealthTable,
    lease_usage: LeaseUsage,
    expired_processes: ExpiredProcesses,
    progress: ProgressMonitor,
    polls: Polls,
    program_lists: ProgramLists,
    long_strings: LongStringCache,
    holders: Holders,
    standbys: Standbys,
    spares: SpareReports,
    scheduler: Scheduler,
    handovers: Handovers,
    capacity: CapacityMonitor,
    flushes: FlushAdmission,
    flush_monitor: FlushMonitor,
    suspensions: Suspensions,
    barrier_waiters: BarrierWaiters,
    parts: PartRelay,
    formations: Formations,
    ensemble_watches: EnsembleWatches,
    /// Planning waits for these, so that it never works from an outdated placement.
    unapplied_cluster_command_count: usize,
    is_expiry_unapplied: bool,
}

/// These are the methods of [`Service`](crate::Service), which [`ControlLeader`] calls.
impl ControlService {
    fn new(now: Instant, _seed: u64) -> Self {
        Self {
            clock: Clock::new(now),
            next_tick: now + SERVERS.tick_interval,
            next_planning: Uptime::ZERO,
            planned_row_count: 0,
            next_diagnosis: Uptime::ZERO,
            servers: ServerMonitor::default(),
            directory: Directory::default(),
            health: HealthTable::default(),
            lease_usage: LeaseUsage::default(),
            expired_processes: ExpiredProcesses::default(),
            progress: ProgressMonitor::default(),
            polls: Polls::default(),
            program_lists: ProgramLists::default(),
            long_strings: LongStringCache::default(),
            holders: Holders::default(),
            standbys: Standbys::default(),
            spares: SpareReports::default(),
            scheduler: Scheduler::default(),
            handovers: Handovers::default(),
            capacity: CapacityMonitor::default(),
            flushes: FlushAdmission::default(),
            flush_monitor: FlushMonitor::default(),
            suspensions: Suspensions::default(),
            barrier_waiters: BarrierWaiters::default(),
            parts: PartRelay::default(),
            formations: Formations::default(),
            ensemble_watches: EnsembleWatches::default(),
            unapplied_cluster_command_count: 0,
            is_expiry_unapplied: false,
        }
    }

    fn set_config(&mut self, config: &ControlConfig) {
        self.health.config = config.health;
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        self.clock.advance_to(leader.now());
        let Request::Control(request) = request else {
            let message = "the control shard serves only control requests".to_owned();
            return leader.reply(origin, Err(Refusal::Invalid(message)));
        };
        match validation::validate_request(&request) {
            Ok(()) => self.dispatch_request(leader, origin, *request),
            Err(refusal) => leader.reply(origin, Err(refusal)),
        }
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        _index: LogIndex,
        origin: Option<Origin>,
        output: ControlOutput,
    ) {
        let now = self.clock.advance_to(leader.now());
        if let Ok(Response::Control(response)) = &output.result
            && let ControlResponse::Opened(opened) = &**response
        {
            self.record_request(leader.state(), opened.process);
            let holder = LeaseHolder::Process(opened.process, opened.incarnation);
            self.health.evidence.record_renewal(leader.state(), holder, Duration::ZERO, now);
            self.flushes.handle_open(opened.process);
            self.flush_monitor.record_open(opened.process, now);
        }
        match output.event {
            Some(ControlEvent::UploadEnded(process)) if output.result.is_ok() => {
                self.flushes.handle_commit(process, now);
                self.flush_monitor.record_commit(process, now);
                self.parts.handle_progress(leader, process, now);
                self.admit_flushes(leader);
            }
            Some(ControlEvent::StreamOpened(assignment, stream_index))
                if matches!(output.result, Err(Refusal::Fenced { .. })) =>
            {
                self.fail_reopened_stream(leader, assignment, stream_index);
            }
            Some(ControlEvent::StandbysChanged) => self.standbys.is_change_unapplied = false,
            Some(ControlEvent::FormationApplied) => self.formations.handle_applied(leader),
            Some(ControlEvent::LeasesExpired) => self.is_expiry_unapplied = false,
            Some(ControlEvent::ClusterChanged) => {
                self.unapplied_cluster_command_count -= 1;
                self.plan_placement(leader);
            }
            _ => {}
        }
        self.schedule_after_commit(leader, &output);
        if let Some(origin) = origin {
            leader.reply(origin, output.result);
        }
        self.barrier_waiters.answer_released(leader);
        for agent in output.changed_agents {
            self.polls.answer_agent(leader, agent);
        }
    }

    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) {
        self.clock.advance_to(leader.now());
        let Request::Control(request) = request else { return };
        self.answer_confirmed_request(leader, origin, *request);
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.flushes.handle_disconnect(connection);
        self.formations.handle_disconnect(connection);
        self.ensemble_watches.handle_disconnect(connection);
        self.barrier_waiters.handle_disconnect(connection);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_tick)
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        let now = self.clock.advance_to(leader.now());
        self.next_tick = leader.now() + SERVERS.tick_interval;
        self.polls.answer_expired(leader, now);
        self.program_lists.handle_tick(now);
        self.refresh_contacts(leader.state());
        self.refresh_capacity(leader.state());
        self.flushes.handle_tick(now);
        self.admit_flushes(leader);
        self.health.take_censuses(leader.state(), now);
        self.check_standbys(leader);
        self.check_leases(leader);
        self.check_suspensions(leader);
        self.resume_stalled_jobs(leader);
        self.barrier_waiters.answer_fenced(leader);
        self.parts.remove_ended(leader);
        self.formations.handle_tick(leader, now);
        self.ensemble_watches.answer_changed(leader);
        for report in self.progress.find_hung_workers(leader.state(), &self.health, now) {
            leader.propose(self.classify_exit(leader.state(), report), None);
        }
        if now >= self.next_diagnosis {
            self.next_diagnosis = now + SUPERVISION.link_report_interval;
            self.health.update_diagnoses(leader.state(), leader.store_id(), now);
            self.holders.mark_faulty_agents(|agent| self.health.is_holder_faulty(agent, now));
        }
        self.schedule_on_tick(leader);
        self.planned_row_count = 0;
        if now >= self.next_planning {
            self.plan_placement(leader);
        }
    }
}

impl ControlService {
    fn handle_poll(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        agent: AgentDescriptor,
        known_version: Option<u64>,
    ) {
        // Epochs only rise, so a deposed leader may say this too.
        if leader.state().is_agent_fenced(agent.id, agent.epoch) {
            return leader.reply(origin, Ok(ControlResponse::AgentFenced.into()));
        }
        let now = self.clock.now();
        self.health.evidence.record_renewal(
            leader.state(),
            LeaseHolder::Agent(agent.id),
            Duration::ZERO,
            now,
        );
        let record = leader.state().agents().get(&agent.id);
        if record.is_none_or(|record| record.is_lost || record.descriptor != agent) {
            tracing::info!(agent = ?agent.name, rack = ?agent.rack, "agent registers");
            leader.propose(ControlCommand::RegisterAgent(agent.clone()), None);
        }
        if known_version.is_some() {
            self.polls.handle_poll(leader, origin, &agent, known_version, now);
        } else {
            self.health.evidence.record_request(agent.id, now);
            // The agent has no version by which to recognize the list of a deposed leader, and it
            // would kill the workers that such a list lacks.
            leader.confirm(origin, ControlRequest::PollAssignments { agent, known_version }.into());
        }
    }

    fn handle_flush_request(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: FlushRequest,
    ) {
        // The chunk shards refuse a finished process or a fenced incarnation, and tell it why.
        let process = leader.state().get_process(request.process);
        if process.is_none_or(|process| process.incarnation() != request.incarnation) {
            return leader.reply(origin, Ok(Response::Done));
        }
        self.flush_monitor.record_request(request.length);
        self.flushes.handle_request(origin, request, self.clock.now());
        self.admit_flushes(leader);
    }

    fn admit_flushes(&mut self, leader: &mut impl Leader<Self>) {
        let now = self.clock.now();
        while let Some((origin, result)) = self.flushes.poll_reply(now) {
            leader.reply(origin, result.map(|()| Response::Done));
        }
    }

    fn propose_cluster_command(
        &mut self,
        leader: &mut impl Leader<Self>,
        command: ClusterCommand,
        origin: Option<Origin>,
    ) {
        self.unapplied_cluster_command_count += 1;
        leader.propose(ControlCommand::Cluster(command), origin);
    }

    fn plan_placement(&mut self, leader: &mut impl Leader<Self>) {
        if self.unapplied_cluster_command_count > 0 {
            return;
        }
        let (cluster, now) = (leader.state().cluster(), self.clock.now());
        if self.planned_row_count >= MAX_PLANNED_ROW_COUNT {
            self.next_planning = now;
            return;
        }
        self.planned_row_count += cluster.servers().len() + cluster.placements().len();
        self.next_planning = now + SERVERS.heartbeat_interval;
        if let Some(command) =
            self.servers.plan_command(leader.state().cluster(), &self.health, now)
        {
            self.propose_cluster_command(leader, command, None);
        }
    }

    fn record_request(&mut self, state: &ControlState, process: ProcessId) {
        let row = state.get_process(process).filter(|row| !state.is_gang(row.get_stream().worker));
        if let Some(agent) = row.and_then(|row| row.agent()) {
            self.health.evidence.record_request(agent, self.clock.now());
        }
    }

    fn check_suspensions(&mut self, leader: &mut impl Leader<Self>) {
        let (state, now) = (leader.state(), self.clock.now());
        let ended =
            self.suspensions.take_ended(state, &self.flushes, &self.holders, &self.progress, now);
        let blocking_workers = self.suspensions.take_blocking_workers(state, &self.progress, now);
        if !blocking_workers.is_empty() {
            leader.propose(ControlCommand::RestartStoppedWorkers(blocking_workers), None);
        }
        for (job, revision) in ended {
            leader.propose(ControlCommand::EndSuspension { job, revision }, None);
        }
    }

    fn build_status(&mut self, state: &ControlState) -> Result<ClusterStatus, Refusal> {
        let (cluster, now) = (state.cluster(), self.clock.now());
        self.health.lift_penalties_of_failed_jobs(state);
        Ok(ClusterStatus {
            settings: cluster.settings().ok_or(Refusal::Busy(BusyCause::Initializing))?.clone(),
            is_initialized: cluster.is_initialized(),
            servers: self.servers.summarize_servers(cluster, &self.health, now),
            broken_links: self.health.list_broken_links(state),
            idle_time: self.health.get_idle_time(now),
            removed_servers: cluster.removed_servers().cloned().collect(),
            agents: self.health.summarize_agents(state, now),
            spares: self.spares.summarize_spares(state),
            peer_checkpoint_warnings: [
                self.parts.list_warnings(state, now, |_| true),
                self.holders.list_warnings(state, now),
            ]
            .concat(),
            recovery_targets: self.holders.summarize_recovery_targets(state),
            shards: self.servers.summarize_shards(cluster, &self.health, now),
            flushes: self.flush_monitor.build_status(state, &self.flushes, &self.holders, now),
            feed_version: state.feed_version(),
        })
    }
}
