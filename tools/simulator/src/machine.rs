//! A worker machine: the production agent, with a model of its runtime, its records and its shims.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use tuplelog_agent::core::{Action, Agent, SpareId, StopSignal};
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::gang::{GangEndpoint, GangPhase};
use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{
    AgentDescriptor, Assignment, AssignmentId, ExitCause, SpareGroup, StandbyMode,
};

use crate::checkpoint_store::{StoreHost, refuse_connection};
use crate::client_paths::ClientPaths;
use crate::environment::{Address, Environment, Event, Node};
use crate::gangs::build_endpoint;
use crate::shim::Shims;
use crate::worker::{Job, SIGKILL, SIGTERM};
use crate::{Violation, ensure};

const SPARE_CRASH_PROBABILITY: f64 = 0.2;

/// What the data directory says about the last worker of a process.
struct Record {
    worker: AssignmentId,
    placement_token: u64,
    /// Its id and those of its other streams. It is empty if the worker could not start, or waits.
    executions: Range<usize>,
    /// A cold or warm standby, which does nothing that the cluster sees until its activation.
    waiting_standby: Option<Assignment>,
    /// Those of the executions of the worker that run on this machine.
    local_executions: Vec<usize>,
    is_gang: bool,
    /// A running shim of a gang that does not run the command, or not yet.
    gang_shim: Option<Assignment>,
    exit: Option<ExitCause>,
    /// Whether the running agent has been told of `exit`.
    is_exit_delivered: bool,
}

impl Record {
    fn get_worker_id(&self) -> Option<usize> {
        self.executions.clone().next()
    }

    /// Ends a shim on `machine_index` that runs no command.
    fn end_idle_shim(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        machine_index: usize,
        cause: ExitCause,
    ) {
        if self.gang_shim.take().is_some() {
            job.end_gang_machine(environment, self.worker, machine_index);
            self.exit = Some(cause);
        } else if self.waiting_standby.take().is_some() {
            self.exit = Some(cause);
        }
    }
}

pub(crate) struct Machine {
    index: usize,
    pub agent_id: AgentId,
    agent: Option<Agent>,
    /// Present while `agent` is.
    store: Option<StoreHost>,
    paths: ClientPaths,
    shims: Shims,
    boot_count: u32,
    known_store_count: usize,
    /// No agent starts before this time.
    start_at: Instant,
    /// No worker can start before this time.
    pub broken_until: Instant,
    records: BTreeMap<ProcessId, Record>,
    /// They end with the agent.
    spares: BTreeMap<SpareId, SpareGroup>,
}

impl Machine {
    pub fn new(environment: &mut Environment, index: usize) -> Self {
        environment.set_timer(Node::Agent(index), environment.now);
        Self {
            index,
            agent_id: AgentId(environment.random.u64(1..)),
            agent: None,
            store: None,
            paths: ClientPaths::default(),
            shims: Shims::new(environment.now, index),
            boot_count: 0,
            known_store_count: 0,
            start_at: environment.now,
            broken_until: environment.now,
            records: BTreeMap::new(),
            spares: BTreeMap::new(),
        }
    }

    /// Returns whether an agent runs and has received a list.
    pub fn has_registered_agent(&self) -> bool {
        self.agent.as_ref().is_some_and(Agent::is_registered)
    }

    /// Returns a worker whose record has not been removed.
    pub fn find_record(&self) -> Option<AssignmentId> {
        self.records.values().next().map(|record| record.worker)
    }

    pub fn has_peer_checkpoints(&self) -> bool {
        self.store.as_ref().is_some_and(StoreHost::has_copies)
    }

    /// Lists the agent and its workers.
    pub fn list_nodes(&self) -> impl Iterator<Item = Node> {
        let executions = self.records.values().flat_map(|record| record.local_executions.clone());
        executions.map(Node::Worker).chain([Node::Agent(self.index)])
    }

    fn get_address(&self) -> Address {
        Address { node: Node::Agent(self.index), boot_count: self.boot_count }
    }

    /// Kills the agent and not its workers. Like the next two, it returns `None` if no agent runs.
    pub fn kill_agent(&mut self, environment: &mut Environment, restart_at: Instant) -> Option<()> {
        self.agent.take()?;
        self.store.take()?.stop(environment);
        self.start_at = restart_at;
        environment.close_connections(self.get_address());
        Some(())
    }

    /// Starts an agent now, unless one runs.
    pub fn allow_start(&mut self, environment: &mut Environment) {
        self.start_at = environment.now;
        environment.set_timer(Node::Agent(self.index), environment.now);
    }

    /// Sends SIGTERM to the agent.
    pub fn stop_agent(&mut self, environment: &mut Environment, restart_at: Instant) -> Option<()> {
        self.agent.as_mut()?.begin_shutdown(environment.now);
        self.start_at = restart_at;
        environment.set_timer(Node::Agent(self.index), environment.now);
        Some(())
    }

    /// Ends the agent and the workers. Records are not synced, so any of them may be lost.
    pub fn cut_power(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        restart_at: Instant,
    ) -> Option<()> {
        self.agent.take()?;
        self.store.take()?.stop(environment);
        self.start_at = restart_at;
        for worker_id in self.records.values().filter_map(Record::get_worker_id) {
            job.end_worker(environment, worker_id, ExitCause::Unknown);
        }
        for record in self.records.values_mut() {
            record.end_idle_shim(environment, job, self.index, ExitCause::Unknown);
        }
        for (_, record) in self.records.extract_if(.., |_, _| environment.random.u8(..4) == 0) {
            job.supervision.record_lost_record(record.worker);
        }
        Some(())
    }

    /// Empties the data directory of a machine that has lost power, so that its agent never returns.
    pub fn wipe_disk(&mut self, environment: &mut Environment) {
        self.records.clear();
        self.agent_id = AgentId(environment.random.u64(1..));
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        event: Event,
    ) -> Result<(), Violation> {
        let now = environment.now;
        match (event, &mut self.agent) {
            (Event::Store(event), _) => match &mut self.store {
                Some(store) => store.handle_event(environment, *event),
                None => refuse_connection(environment, &event),
            },
            (Event::WorkerExit { worker_id, cause }, _) => {
                let mut records = self.records.values_mut();
                if let Some(record) =
                    records.find(|record| record.get_worker_id() == Some(worker_id))
                {
                    record.exit = Some(cause);
                }
            }
            (Event::GangLaunched(worker, executions), _) => {
                if let Some(record) =
                    self.records.get_mut(&worker.process).filter(|own| own.worker == worker)
                {
                    record.local_executions = executions;
                }
            }
            (Event::StreamClosed(execution), _) => {
                self.store.iter_mut().for_each(|store| store.handle_worker_exit(now, execution));
            }
            (Event::WorkerIsolated(worker), Some(agent)) => {
                agent.handle_isolated_worker(now, worker)
            }
            (Event::Endpoint { boot_count, event }, Some(agent))
                if boot_count == self.boot_count =>
            {
                self.paths.deliver_event(now, event, agent);
            }
            _ => {}
        }
        if self.agent.is_none() && self.start_at <= now {
            self.start_agent(environment);
        }
        if let Some(agent) = &mut self.agent {
            environment.discover_stores(agent, &mut self.known_store_count);
            environment.advance_endpoint(agent);
            if let Some(tick) = agent.poll_tick() {
                self.shims.handle_tick(environment, tick);
            }
        }
        while let Some(action) = self.poll_action(environment) {
            tracing::debug!(?action, "agent action");
            self.execute_action(environment, job, action)?;
        }
        let address = self.get_address();
        match &mut self.agent {
            Some(agent) => self.paths.flush_endpoint(environment, address, agent, |_| {}),
            None => environment.set_timer(address.node, self.start_at),
        }
        Ok(())
    }

    pub fn handle_shim_event(
        &mut self,
        environment: &mut Environment,
        event: Event,
        is_paused: impl Fn(Node) -> bool,
    ) {
        let describe_shim = |record: &Record| {
            let (AssignmentId { process, epoch }, executions) =
                (record.worker, &record.local_executions);
            let is_running = executions.iter().any(|&index| !is_paused(Node::Worker(index)));
            let sender = match record.is_gang {
                true => LeaseHolder::GangShim(process, epoch, self.agent_id),
                false => LeaseHolder::Shim(process, epoch),
            };
            (record.exit.is_none() && is_running).then(|| (executions[0], sender))
        };
        let workers = Vec::from_iter(self.records.values().filter_map(describe_shim));
        self.shims.handle_event(environment, event, &workers);
    }

    fn start_agent(&mut self, environment: &mut Environment) {
        let scenario = &environment.scenario;
        let descriptor = AgentDescriptor {
            id: self.agent_id,
            name: format!("agent-{}", self.index),
            rack: format!("rack-{}", self.index % scenario.rack_count),
            slot_count: scenario.slot_count,
            spare_slot_count: scenario.spare_slot_count,
            epoch: Default::default(),
            resources: Default::default(),
        };
        self.records.values_mut().for_each(|record| record.is_exit_delivered = false);
        let workers = self.records.values().map(|record| (record.worker, record.placement_token));
        let (config, seed) = (scenario.agent.clone(), environment.random.u64(..));
        let agent =
            self.agent.insert(Agent::new(environment.now, config, descriptor, workers, seed));
        for record in self.records.values().filter(|record| record.is_gang) {
            agent.handle_gang_endpoint(environment.now, record.worker, build_endpoint(self.index));
        }
        self.boot_count += 1;
        self.spares.clear();
        self.store = Some(StoreHost::start(environment, self.index, self.agent_id));
        (self.known_store_count, self.paths) = Default::default();
    }

    /// Tells the agent of new exits, and returns its next action.
    fn poll_action(&mut self, environment: &mut Environment) -> Option<Action> {
        let (now, agent) = (environment.now, self.agent.as_mut()?);
        self.store.as_mut()?.execute_actions(environment, agent);
        for record in self.records.values_mut().filter(|record| !record.is_exit_delivered) {
            if let Some(cause) = &record.exit {
                record.is_exit_delivered = true;
                agent.handle_worker_exit(now, record.worker, cause.clone().into());
            }
        }
        agent.poll_action()
    }

    fn execute_action(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        action: Action,
    ) -> Result<(), Violation> {
        match action {
            Action::Spawn(assignment, _, spare) => {
                if let Some(spare) = spare {
                    environment.increment_count("spare used");
                    let is_match = self
                        .spares
                        .remove(&spare)
                        .is_some_and(|group| group.can_serve(&assignment));
                    ensure!(is_match, "{spare:?} cannot be the worker of {assignment:?}");
                }
                self.remove_record(assignment.process)?;
                self.spawn_worker(environment, job, assignment, &[])?;
            }
            Action::Prefetch(query) => {
                let store = self.store.as_mut().expect("an agent has a store");
                store.start_prefetch(environment.now, query);
            }
            Action::Activate(worker) => {
                let record = self.records.get_mut(&worker.process).expect("a worker has a record");
                ensure!(record.worker == worker, "worker {worker} was activated after its exit");
                if let Some(standby) = record.waiting_standby.take() {
                    environment.increment_count("standby activated");
                    self.spawn_worker(
                        environment,
                        job,
                        Assignment { standby_mode: None, ..standby },
                        &[],
                    )?;
                }
            }
            Action::StartSpare(spare, ..) if environment.draw_fault(SPARE_CRASH_PROBABILITY) => {
                let agent = self.agent.as_mut().expect("an agent has sent the action");
                agent.handle_spare_exit(environment.now, spare, ExitCause::Code(1).into());
            }
            Action::StartSpare(spare, group, _) => _ = self.spares.insert(spare, group),
            Action::KillSpare(spare) => _ = self.spares.remove(&spare),
            // Some workers ignore SIGTERM.
            Action::Signal(_, StopSignal::Terminate) if environment.random.u8(..4) == 0 => {}
            Action::Signal(worker, signal) => {
                let record = self.records.get_mut(&worker.process).expect("a worker has a record");
                ensure!(record.worker == worker, "worker {worker} was signaled after its exit");
                record.end_idle_shim(environment, job, self.index, ExitCause::Stopped);
                if let Some(worker_id) = record.get_worker_id() {
                    if !self.agent.as_ref().is_some_and(Agent::is_stopping) {
                        job.supervision.check_replacement(environment, worker_id)?;
                    }
                    let cause = if signal == StopSignal::Kill { SIGKILL } else { SIGTERM };
                    job.end_worker(environment, worker_id, cause);
                }
            }
            Action::RemoveRecord(process) => self.remove_record(process)?,
            Action::StoreResult(purpose, result) => {
                let store = self.store.as_mut().expect("an agent has a store");
                store.handle_control_result(environment.now, purpose, *result);
            }
            Action::AdvanceGang(worker, phase) => {
                self.advance_gang(environment, job, worker, phase)?
            }
            Action::ExitFenced => unreachable!("no agent shares the id of another"),
            Action::Exit(result) => {
                ensure!(result.is_ok(), "agent {} failed: {result:?}", self.index);
                self.kill_agent(environment, self.start_at);
            }
        }
        Ok(())
    }

    fn advance_gang(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        worker: AssignmentId,
        phase: GangPhase,
    ) -> Result<(), Violation> {
        let record = self.records.get_mut(&worker.process).expect("a worker has a record");
        ensure!(record.worker == worker, "gang {worker} was advanced after its exit");
        let is_first =
            |shim: &mut Assignment| shim.gang.as_ref().is_some_and(|gang| gang.machine_index == 0);
        match (phase, record.get_worker_id()) {
            (GangPhase::Forming, _) => {
                return Err(Violation(format!("gang {worker} formed again")));
            }
            (GangPhase::Running(_), None)
                if environment.is_faulty && environment.now < self.broken_until =>
            {
                let cause = ExitCause::MachineFault("stale file handle".into());
                record.end_idle_shim(environment, job, self.index, cause);
            }
            (GangPhase::Running(endpoints), _) => {
                if let Some(assignment) = record.gang_shim.take_if(is_first) {
                    self.spawn_worker(environment, job, assignment, &endpoints)?;
                }
            }
            (_, None) => {
                record.end_idle_shim(environment, job, self.index, ExitCause::EndedWithGang)
            }
            (_, Some(worker_id)) => {
                ensure!(
                    job.has_gang_lost_machine(worker)
                        || job.supervision.get_assignment(worker_id).is_none(),
                    "P6: the command of gang {worker} was ended, although all its machines ran"
                );
                job.end_worker(environment, worker_id, ExitCause::EndedWithGang);
            }
        }
        Ok(())
    }

    /// The command of a gang starts only with its `endpoints`.
    fn spawn_worker(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        assignment: Assignment,
        endpoints: &[GangEndpoint],
    ) -> Result<(), Violation> {
        let mut record = Record {
            worker: assignment.get_id(),
            placement_token: assignment.placement_token,
            executions: 0..0,
            waiting_standby: None,
            local_executions: Vec::new(),
            is_gang: assignment.gang.is_some(),
            gang_shim: None,
            exit: None,
            is_exit_delivered: false,
        };
        if assignment.standby_mode.is_some_and(|mode| mode < StandbyMode::Hot) {
            record.waiting_standby = Some(assignment);
        } else if record.is_gang && endpoints.is_empty() {
            let agent = self.agent.as_mut().expect("an agent has sent the action");
            agent.handle_gang_endpoint(environment.now, record.worker, build_endpoint(self.index));
            job.record_gang_shim(record.worker, self.index);
            record.gang_shim = Some(assignment);
        } else {
            if assignment.standby_mode.is_none() {
                job.supervision.check_predecessors(environment, record.worker)?;
            }
            if environment.is_faulty && environment.now < self.broken_until {
                record.exit = Some(ExitCause::MachineFault("stale file handle".into()));
            } else {
                let worker_id =
                    job.start_worker(environment, assignment.name.clone(), Some(&assignment));
                record.executions = worker_id..job.execution_count + 1;
            }
            environment
                .worker_machines
                .extend(record.executions.clone().map(|index| (index, self.index)));
            job.supervision.record_start(&assignment, self.index, record.executions.clone())?;
            match record.get_worker_id().filter(|_| record.is_gang) {
                Some(worker_id) => {
                    job.launch_gang(environment, &assignment, worker_id, endpoints)?
                }
                None => record.local_executions = record.executions.clone().collect(),
            }
        }
        self.records.insert(record.worker.process, record);
        Ok(())
    }

    fn remove_record(&mut self, process: ProcessId) -> Result<(), Violation> {
        if let Some(Record { worker, exit, .. }) = self.records.remove(&process) {
            ensure!(exit.is_some(), "the record of worker {worker} was removed before its exit");
        }
        Ok(())
    }
}
