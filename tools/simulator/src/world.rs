//! The phases of a run, and the delivery of events to nodes.

use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::Member;
use xxhash_rust::xxh3::Xxh3Default;

use crate::environment::{Environment, Event, Node};
use crate::faults::FaultState;
use crate::machine::Machine;
use crate::operator::Operator;
use crate::replayer::Replayer;
use crate::scenario::Scenario;
use crate::server::Server;
use crate::submitter::Submitter;
use crate::worker::Job;
use crate::{Summary, Violation, ensure};

/// The virtual time in which a healed cluster must finish the job, and then again the time in which
/// it must free everything and restore its redundancy.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(300);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct World {
    pub environment: Environment,
    pub started_at: Instant,
    pub servers: Vec<Server>,
    pub machines: Vec<Machine>,
    pub job: Job,
    /// `None` in a scenario without agents.
    pub submitter: Option<Submitter>,
    pub replayer: Replayer,
    pub operator: Operator,
    pub faults: FaultState,
    trace_hasher: Xxh3Default,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let server_count = scenario.settings.initial_server_count as usize;
        let agent_count = scenario.agent_count;
        let mut environment = Environment::new(scenario);
        Self {
            started_at: environment.now,
            servers: (0..server_count).map(|index| Server::new(&mut environment, index)).collect(),
            machines: (0..agent_count).map(|index| Machine::new(&mut environment, index)).collect(),
            job: Job::new(&mut environment),
            submitter: (agent_count > 0).then(|| Submitter::new(&mut environment)),
            replayer: Replayer::default(),
            operator: Operator::new(&mut environment),
            environment,
            faults: FaultState::default(),
            trace_hasher: Xxh3Default::new(),
        }
    }

    pub fn run(mut self) -> Result<Summary, Violation> {
        let result = self.run_job();
        // A wrong answer often makes the job fail later, and is the better explanation.
        self.job.history.check_promises(result.is_ok() && !self.job.is_aborted).and(result)?;
        self.operator.statistics = Some(Default::default());
        let finished_at = self.environment.now;
        // The submitter has freed those of its job by deleting that.
        for process in self.job.processes.iter().filter(|_| self.submitter.is_none()) {
            self.operator.free_checkpoint(
                finished_at,
                process.id,
                process.finish.get_last_incarnation(),
            );
        }
        self.run_until_clear(|world| world.find_remainder(finished_at))?;
        Ok(Summary {
            duration: self.environment.now - self.started_at,
            trace_hash: self.trace_hasher.finish(),
            counts: self.environment.counts,
        })
    }

    fn run_job(&mut self) -> Result<(), Violation> {
        match self.environment.scenario.stability.clone() {
            Some(plan) => self.run_stability_plan(&plan)?,
            None => self.run_fault_phase()?,
        }
        tracing::debug!("healing");
        self.heal_faults();
        if let Some(kind) = self.environment.scenario.lasting_fault {
            self.run_under_lasting_fault(kind)?;
        }
        self.run_until_clear(Self::describe_running_job)?;
        if self.job.is_aborted { Ok(()) } else { self.job.check_reported_finish() }
    }

    fn run_fault_phase(&mut self) -> Result<(), Violation> {
        let Scenario { fault_interval, fault_phase_duration, .. } = self.environment.scenario;
        // Most runs let the cluster form first, so that their faults hit the job.
        if self.environment.random.u8(..4) != 0 {
            self.run_for(Duration::from_secs(2))?;
        }
        while self.environment.now < self.started_at + fault_phase_duration
            && self.describe_running_job().is_some()
        {
            let duration = self.environment.draw_duration(fault_interval);
            self.run_for(duration)?;
            self.inject_fault()?;
        }
        Ok(())
    }

    /// Describes the job, unless it has ended.
    pub fn describe_running_job(&self) -> Option<String> {
        let problem = match &self.submitter {
            Some(submitter) => submitter.find_remainder()?,
            None if self.job.is_finished() => return None,
            None => "the job did not finish:".into(),
        };
        Some(problem + &self.job.describe_executions())
    }

    /// Describes what the cluster still has to free or to repair.
    fn find_remainder(&self, since: Instant) -> Option<String> {
        let is_running = |_, member: Member| self.find_running_server(member.store).is_some();
        if !self.operator.is_fully_replicated(since, is_running) {
            return Some(format!("redundancy was not restored: {:#?}", self.operator.status));
        }
        if let Some(worker) = self.machines.iter().find_map(Machine::find_record) {
            return Some(format!("worker {worker} or its record outlived the job"));
        }
        if let Some(index) = self.machines.iter().position(Machine::has_peer_checkpoints) {
            return Some(format!("a peer checkpoint on machine {index} outlived the job"));
        }
        let leak = self.operator.find_leak().or_else(|| {
            let index = self.servers.iter().position(|server| server.sum_payload_bytes() > 0)?;
            Some(format!("server {index} holds payloads"))
        });
        leak.map(|leak| format!("P7: after the job, {leak}"))
    }

    /// Runs until `find_problem` finds none, or reports its last finding.
    pub fn run_until_clear(
        &mut self,
        find_problem: impl Fn(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let deadline = self.environment.now + LIVENESS_TIMEOUT;
        while let Some(problem) = find_problem(self) {
            ensure!(self.environment.now < deadline, "{problem}");
            self.run_for(CHECK_INTERVAL)?;
        }
        Ok(())
    }

    fn check_supervision(&mut self) -> Result<(), Violation> {
        let confirmed_at = self.operator.status.as_ref().map(|(_, requested_at)| *requested_at);
        self.job.supervision.sample_faults(&self.environment, confirmed_at, |node| {
            self.faults.paused_until.get(&node).is_some_and(|time| *time > self.environment.now)
                || matches!(node, Node::Agent(index) if !self.machines[index].has_registered_agent())
        });
        if let Some(machine_index) = self.operator.get_drained_machine() {
            self.job.supervision.record_drain(machine_index, self.environment.now);
        }
        let Some(state) = self.environment.replica_states.new_control_state.take() else {
            return Ok(());
        };
        self.job.supervision.check_assignments(&mut self.environment, state)
    }

    /// A cancellation frees the checkpoints, and so does the operator after the job.
    fn check_finished_checkpoint(&mut self) -> Result<(), Violation> {
        let may_be_freed = self.job.is_aborted || self.operator.statistics.is_some();
        let Some(checkpoint) = self.job.finished_checkpoint.take().filter(|_| !may_be_freed) else {
            return Ok(());
        };
        for state in self.servers.iter().filter_map(Server::read_control_state) {
            if checkpoint.check_is_durable(&state)? {
                self.environment.increment_count("last checkpoint checked");
                break;
            }
        }
        Ok(())
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.environment.now + duration;
        while let Some((node, event)) = self.environment.pop_event(end_time) {
            let time = self.environment.now - self.started_at;
            (time, node).hash(&mut self.trace_hasher);
            let _span = tracing::debug_span!("event", time = ?time, ?node).entered();
            self.check_supervision()?;
            let resumes_at =
                self.faults.paused_until.get(&node).filter(|time| **time > self.environment.now);
            match (resumes_at, node, event) {
                (Some(&time), _, Event::Timer) => self.environment.set_timer(node, time),
                (Some(&time), _, event) => self.environment.schedule(time, node, event),
                (None, Node::Server(index), event) => {
                    self.servers[index].handle_event(&mut self.environment, event)?
                }
                (None, Node::Worker(index), event) => {
                    self.job.handle_event(&mut self.environment, index, event)?;
                    self.check_finished_checkpoint()?
                }
                (None, Node::Agent(index), event) => self.machines[index].handle_event(
                    &mut self.environment,
                    &mut self.job,
                    event,
                )?,
                (None, Node::Shim(index, _), event) => {
                    let (pauses, now) = (&self.faults.paused_until, self.environment.now);
                    let is_paused = |node| pauses.get(&node).is_some_and(|time| *time > now);
                    // The record of an exit waits for a paused agent, and the shim has ended by then.
                    let is_halted = |node| {
                        is_paused(node)
                            || is_paused(Node::Agent(index))
                                && matches!(node, Node::Worker(own) if !self.job.workers.iter().any(|(&id, worker)| id == own || worker.executions.contains(&own)))
                    };
                    self.machines[index].handle_shim_event(&mut self.environment, event, is_halted)
                }
                (None, Node::Submitter, event) => {
                    let submitter =
                        self.submitter.as_mut().expect("only a submitter has this node");
                    submitter.handle_event(&mut self.environment, &mut self.job, event)?
                }
                (None, Node::Replayer, event) => {
                    self.replayer.handle_event(&mut self.environment, &self.job, event)?
                }
                (None, Node::Operator, event) => {
                    let destroyed = self.servers.iter().filter(|server| server.is_destroyed);
                    let stores = Vec::from_iter(destroyed.map(|server| server.disk.store));
                    self.operator.give_up_racks(self.environment.now, &stores);
                    self.operator.handle_event(&mut self.environment, event)
                }
            }
        }
        Ok(())
    }
}
