//! Checks that each assignment epoch starts at most once, and that no survivor restarts (P6).
//!
//! The cluster may end the assignment of a worker only if the operator has just stopped its job, or if a
//! successor has a slot and, until just before, its agent was drained, its lease may have expired or a lost
//! link has stopped the calls of all its streams. With standbys, a much shorter silence of the whole machine suffices, and a
//! standby may end at any time before its promotion. At the replay barrier of a job, a worker may have to
//! yield its slot to a process that has yet to check its log, which returns it when the barrier opens (R26).
//!
//! The causes follow from the injected faults and the calls alone. The control state only tells when an
//! assignment has ended, which its worker may learn much later.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId, ShardId};
use tuplelog_protocol::job::{Assignment, AssignmentId};
use tuplelog_state::control::ControlState;

use crate::environment::{Environment, Node};
use crate::{Violation, ensure};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A node that no fault has silenced for this long has renewed its lease.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);
/// The last renewal before a fault can be this old.
const MAX_RENEWAL_AGE: Duration = Duration::from_millis(2500);
/// The silence after which a server no longer reports a sender.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// The time from the end of a cause to the commit of a replacement, while the control shard serves.
const DECISION_TIMEOUT: Duration = Duration::from_secs(5);

/// What a fault does to the links of a worker machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LinkFault {
    /// Calls may stall, but a server hears the machine.
    Partial,
    /// No server may hear the machine.
    Silencing,
}

/// For how long faults may have kept the renewals of a lease from the control leader.
#[derive(Clone, Copy, Default)]
struct Silence {
    duration: Duration,
    time_since_fault: Duration,
}

impl Silence {
    /// Adds a sample, and returns whether the lease may have expired. Half of the lease is the
    /// allowance for the renewal interval and for delayed messages.
    fn add_sample(&mut self, is_silent: bool, elapsed: Duration, lease: Duration) -> bool {
        self.time_since_fault += elapsed;
        if is_silent {
            *self = Self { duration: self.duration + elapsed, time_since_fault: Duration::ZERO };
        } else if self.time_since_fault >= RENEWAL_TIMEOUT {
            self.duration = Duration::ZERO;
        }
        self.duration >= lease / 2
    }
}

#[derive(Clone, Copy, Default)]
struct MachineHistory {
    agent_silence: Silence,
    /// When the lease of the agent last may have expired.
    expired_at: Option<Instant>,
    /// The time in which neither the agent nor any worker may have been heard.
    total_silence: Silence,
    /// A process that has yielded its slot here at the current replay barrier, and when the first one did.
    loan: Option<(ProcessId, Instant)>,
}

/// One machine of a gang. Its lease counts by itself. Its agent or its shim renews that, and no stream.
#[derive(Clone, Copy)]
struct GangMachine {
    silence: Silence,
    /// Whether its agent has lost its data directory. The agent that replaces it renews nothing.
    is_wiped: bool,
}

/// How far a worker has come. It renews its own lease once it is `Open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum WorkerPhase {
    Standby,
    Opening,
    Open,
}

struct ExitCredentials {
    assignment: AssignmentId,
    machine_index: usize,
    /// All machines of a gang, by their index.
    gang_machines: BTreeMap<usize, GangMachine>,
    phase: WorkerPhase,
    executions: Range<usize>,
    /// The streams that renew the lease: those that have opened, and not ended.
    open_executions: BTreeSet<usize>,
    /// Whether a stream has not found its part of a checkpoint, so that the worker must restart (R34).
    lacks_part: bool,
    silence: Silence,
    /// Its start, or the end of the last new call of any of its streams.
    progressed_at: Instant,
    has_waited_at_barrier: bool,
    /// `None` after its first new call.
    started_at: Option<Instant>,
    /// When faults last gave a cause to move its process to another slot.
    lost_at: Option<Instant>,
    /// When there last was a cause to stop it without a successor.
    stoppable_at: Option<Instant>,
    /// Whether its assignment has ended, for a cause or before its start.
    is_replaced: bool,
}

impl ExitCredentials {
    fn runs_on(&self, machine_index: usize) -> bool {
        self.machine_index == machine_index || self.gang_machines.contains_key(&machine_index)
    }
}

pub(crate) struct SupervisionHistory {
    /// Whether a request that stops the job has been sent, and not yet been seen to be reversed.
    is_job_stopping: bool,
    job_stopping_at: Option<Instant>,
    sampled_at: Instant,
    /// The control shard has answered a request that was sent at this time.
    confirmed_at: Instant,
    control_state: ControlState,
    machines: Vec<MachineHistory>,
    /// The running workers that agents started, by their id.
    workers: BTreeMap<usize, ExitCredentials>,
    /// The processes whose worker has exited with 0, which can be reported after a restart.
    finishing_processes: BTreeSet<ProcessId>,
    /// The processes whose program has failed and made no new call since. They may try other agents.
    failing_processes: BTreeSet<ProcessId>,
    /// The replaced borrowers whose end the control state has yet to show.
    ended_borrowers: Vec<AssignmentId>,
    started_epochs: BTreeSet<(ProcessId, AssignmentEpoch)>,
    /// The started epochs of which a power loss has left neither the worker nor its record.
    unrecorded_epochs: BTreeSet<(ProcessId, AssignmentEpoch)>,
}

impl SupervisionHistory {
    pub fn new(environment: &Environment) -> Self {
        Self {
            is_job_stopping: false,
            job_stopping_at: None,
            confirmed_at: environment.now,
            control_state: ControlState::default(),
            sampled_at: environment.now,
            machines: vec![MachineHistory::default(); environment.scenario.agent_count],
            workers: BTreeMap::new(),
            finishing_processes: BTreeSet::new(),
            failing_processes: BTreeSet::new(),
            ended_borrowers: Vec::new(),
            started_epochs: BTreeSet::new(),
            unrecorded_epochs: BTreeSet::new(),
        }
    }

    /// `worker_id` is `None` if the worker could not start.
    pub fn record_start(
        &mut self,
        assignment: &Assignment,
        machine_index: usize,
        executions: Range<usize>,
    ) -> Result<(), Violation> {
        let phase = if assignment.standby_mode.is_some() {
            WorkerPhase::Standby
        } else {
            WorkerPhase::Opening
        };
        let assignment = assignment.get_id();
        let epoch = (assignment.process, assignment.epoch);
        let is_repeated = !self.started_epochs.insert(epoch);
        ensure!(
            !is_repeated || self.unrecorded_epochs.remove(&epoch),
            "assignment {assignment} was started twice"
        );
        let worker = ExitCredentials {
            assignment,
            machine_index,
            gang_machines: BTreeMap::new(),
            phase,
            executions: executions.clone(),
            open_executions: BTreeSet::new(),
            lacks_part: false,
            silence: self.machines[machine_index].agent_silence,
            progressed_at: self.sampled_at,
            has_waited_at_barrier: false,
            started_at: Some(self.sampled_at),
            lost_at: None,
            stoppable_at: None,
            // The exit report of the first start may still be on its way.
            is_replaced: is_repeated || has_assignment_ended(&self.control_state, assignment),
        };
        self.workers.extend(executions.min().map(|worker_id| (worker_id, worker)));
        Ok(())
    }

    /// The cause of a move may precede the start of the command, which waits for every machine.
    pub fn record_gang(
        &mut self,
        worker_id: usize,
        machines: &[usize],
        is_wiped_by_machine: &BTreeMap<usize, bool>,
    ) {
        let worker = self.workers.get_mut(&worker_id).expect("the worker has just started");
        worker.gang_machines.extend(machines.iter().map(|&index| {
            let is_wiped = is_wiped_by_machine.get(&index) == Some(&true);
            (index, GangMachine { silence: self.machines[index].agent_silence, is_wiped })
        }));
        worker.lost_at = machines.iter().filter_map(|&index| self.machines[index].expired_at).max();
    }

    pub fn record_wipe(&mut self, machine_index: usize) {
        for worker in self.workers.values_mut() {
            worker.gang_machines.entry(machine_index).and_modify(|own| own.is_wiped = true);
        }
    }

    pub fn get_assignment(&self, worker_id: usize) -> Option<AssignmentId> {
        self.workers.get(&worker_id).map(|worker| worker.assignment)
    }

    pub fn record_successful_exit(&mut self, worker_id: usize) {
        self.finishing_processes
            .extend(self.workers.get(&worker_id).map(|own| own.assignment.process));
    }

    /// Records that `worker_id` waits at the replay barrier. `is_slot_needed` tells whether another process lacks a worker.
    pub fn record_barrier_wait(&mut self, worker_id: usize, now: Instant, is_slot_needed: bool) {
        let Some(worker) = self.workers.get_mut(&worker_id) else { return };
        worker.has_waited_at_barrier = true;
        if is_slot_needed {
            worker.stoppable_at = Some(now);
        }
    }

    pub fn record_program_failure(&mut self, worker_id: usize) {
        self.failing_processes
            .extend(self.workers.get(&worker_id).map(|own| own.assignment.process));
    }

    pub fn record_new_call(&mut self, worker_id: usize) {
        if let Some(worker) = self.workers.get_mut(&worker_id) {
            (worker.progressed_at, worker.started_at) = (self.sampled_at, None);
            // A move may already be decided, and a worker younger than `SAMPLE_INTERVAL` may have no sample.
            if self.failing_processes.remove(&worker.assignment.process) {
                worker.stoppable_at = worker.stoppable_at.max(Some(self.sampled_at));
            }
        }
    }

    pub fn record_open(&mut self, worker_id: usize, index: usize) {
        if let Some(worker) = self.workers.get_mut(&worker_id) {
            worker.phase = WorkerPhase::Open;
            worker.open_executions.insert(index);
        }
    }

    pub fn record_unavailable_part(&mut self, worker_id: usize) {
        self.workers.entry(worker_id).and_modify(|worker| worker.lacks_part = true);
    }

    pub fn record_close(&mut self, index: usize) {
        if let Some((_, worker)) = self.workers.range_mut(..=index).next_back() {
            worker.open_executions.remove(&index);
        }
    }

    pub fn record_exit(&mut self, worker_id: usize) {
        self.workers.remove(&worker_id);
    }

    pub fn record_lost_record(&mut self, assignment: AssignmentId) {
        self.unrecorded_epochs.insert((assignment.process, assignment.epoch));
    }

    /// A drain is a cause to move each worker of its machine to another slot.
    pub fn record_drain(&mut self, machine_index: usize, now: Instant) {
        for worker in self.workers.values_mut().filter(|own| own.runs_on(machine_index)) {
            worker.lost_at = Some(now);
        }
    }

    pub fn record_job_stop(&mut self) {
        (self.is_job_stopping, self.job_stopping_at) = (true, Some(self.sampled_at));
    }

    pub fn record_job_resumption(&mut self) {
        if std::mem::take(&mut self.is_job_stopping) {
            self.job_stopping_at = Some(self.sampled_at);
        }
    }

    /// Samples the faults, if that is due. `is_halted` tells whether a node is down or paused.
    pub fn sample_faults(
        &mut self,
        environment: &Environment,
        confirmed_at: Option<Instant>,
        is_halted: impl Fn(Node) -> bool,
    ) {
        let (now, elapsed) = (environment.now, environment.now - self.sampled_at);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        (self.sampled_at, self.confirmed_at) = (now, confirmed_at.unwrap_or(self.confirmed_at));
        let (lease, uses_standbys) =
            (environment.scenario.settings.lease, environment.scenario.uses_standbys);
        let relays = list_relays(environment, &self.control_state);
        let is_silent = |node, machine_index| {
            is_halted(node)
                || environment.get_muted_machine() == Some(machine_index)
                || !relays.iter().any(|&relay| is_connected(environment, node, relay))
        };
        let is_heard = |worker: &ExitCredentials| {
            let mut executions = worker.open_executions.iter();
            executions.any(|&index| !is_silent(Node::Worker(index), worker.machine_index))
        };
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_agent_silent = is_silent(Node::Agent(index), index);
            let link_fault = environment.get_link_fault(index);
            let is_silenced = link_fault == Some(LinkFault::Silencing);
            let has_expired =
                machine.agent_silence.add_sample(is_agent_silent || is_silenced, elapsed, lease);
            machine.expired_at = has_expired.then_some(now).or(machine.expired_at);
            let is_machine_silent = is_agent_silent
                && !self.workers.values().any(|own| own.machine_index == index && is_heard(own));
            let is_suspected =
                machine.total_silence.add_sample(is_machine_silent, elapsed, SUSPICION_TIMEOUT);
            for worker in self.workers.values_mut().filter(|own| own.runs_on(index)) {
                let is_worker_silent = is_agent_silent && !is_heard(worker);
                let streams = worker.executions.clone().map(Node::Worker);
                let nodes = Vec::from_iter(streams.chain([Node::Agent(index)]));
                let has_lost_link = link_fault.is_some()
                    || (environment.cut_links.iter())
                        .any(|link| nodes.contains(&link.0) || nodes.contains(&link.1));
                if self.failing_processes.contains(&worker.assignment.process) {
                    worker.stoppable_at = Some(now);
                }
                let stall = now - worker.progressed_at;
                // A shim has the links of the first stream on its machine.
                let mut streams = worker.executions.clone();
                let is_shim_heard = is_halted(Node::Agent(index))
                    && streams.find(|own| environment.worker_machines[own] == index).is_some_and(
                        |own| {
                            worker.open_executions.contains(&own)
                                && !is_silent(Node::Worker(own), index)
                        },
                    );
                let is_lease_over = match worker.gang_machines.get_mut(&index) {
                    None => worker.silence.add_sample(is_worker_silent, elapsed, lease),
                    Some(GangMachine { silence, is_wiped }) => {
                        let is_silent =
                            *is_wiped || is_silenced || is_agent_silent && !is_shim_heard;
                        silence.add_sample(is_silent, elapsed, lease)
                    }
                };
                if is_lease_over
                    || has_lost_link && stall >= lease.saturating_sub(MAX_RENEWAL_AGE)
                    || uses_standbys
                        && (is_suspected || is_silenced && stall >= SUSPICION_TIMEOUT / 2)
                {
                    worker.lost_at = Some(now);
                }
            }
        }
    }

    /// Checks that each assignment of a running worker that has ended in `state` had a cause.
    pub fn check_assignments(
        &mut self,
        environment: &mut Environment,
        state: ControlState,
    ) -> Result<(), Violation> {
        self.control_state = state;
        for worker_id in Vec::from_iter(self.workers.keys().copied()) {
            let worker = self.workers.get_mut(&worker_id).expect("the worker runs");
            let AssignmentId { process, epoch } = worker.assignment;
            if worker.phase == WorkerPhase::Standby
                && self.control_state.get_assigned_agent(process, epoch).is_some()
            {
                // Its promotion has committed.
                worker.phase = WorkerPhase::Opening;
            }
            if worker.phase != WorkerPhase::Standby
                && has_assignment_ended(&self.control_state, worker.assignment)
            {
                self.check_replacement(environment, worker_id)?;
            }
        }
        let state = &self.control_state;
        for borrower in self.ended_borrowers.extract_if(.., |own| has_assignment_ended(state, *own))
        {
            ensure!(
                !has_closed_barrier(state, borrower.process),
                "P6: worker {borrower} lost its borrowed slot before the replay barrier opened"
            );
        }
        for machine in &mut self.machines {
            machine.loan.take_if(|(lender, _)| !has_closed_barrier(state, *lender));
        }
        Ok(())
    }

    /// Checks that `successor`, which is no standby, starts beside no worker that has a lease.
    pub fn check_predecessors(
        &mut self,
        environment: &mut Environment,
        successor: AssignmentId,
    ) -> Result<(), Violation> {
        let predecessors = self.workers.iter().filter(|(_, ExitCredentials { assignment, .. })| {
            assignment.process == successor.process && assignment.epoch < successor.epoch
        });
        let worker_ids = Vec::from_iter(predecessors.map(|(&worker_id, _)| worker_id));
        worker_ids.into_iter().try_for_each(|id| self.check_replacement(environment, id))
    }

    /// Checks that the cluster had a cause to unassign, kill or fence `worker_id`.
    pub fn check_replacement(
        &mut self,
        environment: &mut Environment,
        worker_id: usize,
    ) -> Result<(), Violation> {
        let Some(worker) = self.workers.get_mut(&worker_id) else { return Ok(()) };
        let ExitCredentials { assignment, phase, .. } = *worker;
        if phase == WorkerPhase::Standby || std::mem::replace(&mut worker.is_replaced, true) {
            return Ok(());
        }
        environment.increment_count("assigned worker replaced");
        let is_recent = |time: Option<Instant>| {
            time.is_some_and(|time| self.confirmed_at <= time + DECISION_TIMEOUT)
        };
        let loan = &mut self.machines[worker.machine_index].loan;
        if worker.has_waited_at_barrier && is_recent(worker.stoppable_at) {
            loan.get_or_insert((assignment.process, environment.now));
        }
        if self.is_job_stopping
            || self.failing_processes.contains(&assignment.process)
            || is_recent(self.job_stopping_at.max(worker.stoppable_at))
            || worker.lacks_part
            // The exit of an earlier worker has finished the process.
            || phase == WorkerPhase::Opening && self.finishing_processes.contains(&assignment.process)
        {
            return Ok(());
        }
        let is_borrower = (worker.started_at.zip(*loan))
            .is_some_and(|(started_at, (_, lent_at))| lent_at <= started_at + DECISION_TIMEOUT);
        if is_borrower && !is_recent(worker.lost_at) {
            self.ended_borrowers.push(assignment);
            return Ok(());
        }
        ensure!(
            is_recent(worker.lost_at),
            "P6: worker {assignment} ({phase:?}) was replaced, although its lease was valid and its \
             job ran; its last cause was {:?} ago",
            worker.lost_at.map(|time| environment.now - time)
        );
        // A worker that has started at the replay barrier has done nothing that it could lose.
        let state = &self.control_state;
        let lacks_slot = state.get_process(assignment.process).is_some_and(|row| {
            row.agent().is_none() && row.job().is_some_and(|job| !state.is_job_barrier_closed(job))
        });
        ensure!(
            is_borrower || !(lacks_slot && has_assignment_ended(state, assignment)),
            "P6: worker {assignment} ({phase:?}) was replaced before its successor had a slot"
        );
        Ok(())
    }
}

fn has_closed_barrier(state: &ControlState, process: ProcessId) -> bool {
    let job = state.get_process(process).and_then(|row| row.job());
    job.is_some_and(|job| state.is_job_barrier_closed(job))
}

/// A `state` that is older than `assignment` has not ended it, and neither has a `finish`.
fn has_assignment_ended(state: &ControlState, assignment: AssignmentId) -> bool {
    state.get_process(assignment.process).is_some_and(|row| {
        row.epoch() > assignment.epoch || row.epoch() == assignment.epoch && row.agent().is_none()
    })
}

fn is_connected(environment: &Environment, left: Node, right: Node) -> bool {
    !environment.is_link_cut(left, right) && !environment.is_link_cut(right, left)
}

/// Lists the servers that certainly reach the control leader. That is a replica of the control shard with
/// links to a majority of its voters.
fn list_relays(environment: &Environment, state: &ControlState) -> Vec<Node> {
    let initial_count = environment.scenario.settings.initial_server_count as usize;
    let mut servers = Vec::from_iter((0..initial_count).map(Node::Server));
    if environment.cut_links.is_empty() {
        return servers;
    }
    let Some(record) = state.cluster().placements().get(&ShardId::CONTROL) else { return servers };
    let replicas = record.stores().map(|store| Node::Server(environment.stores[&store]));
    // While the members change, one of them may not vote.
    let voter_count = replicas.clone().count() - usize::from(!record.is_converged);
    let candidates = Vec::from_iter(replicas.clone().filter(|&replica| {
        let peers = replicas.clone().filter(|&peer| is_connected(environment, replica, peer));
        2 * peers.count() > voter_count
    }));
    servers.extend(replicas);
    servers.retain(|&server| {
        candidates.iter().all(|&leader| is_connected(environment, server, leader))
    });
    servers
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn program_failure_justifies_a_move_until_the_decision_timeout_after_a_new_call() {
        for (has_failed, delay, is_justified) in [
            (true, DECISION_TIMEOUT, true),
            (true, DECISION_TIMEOUT + SAMPLE_INTERVAL, false),
            (false, Duration::ZERO, false),
        ] {
            let mut environment = Environment::new(Scenario::generate(0));
            environment.scenario.agent_count = 1;
            let mut history = SupervisionHistory::new(&environment);
            let worker = ExitCredentials {
                assignment: AssignmentId { process: ProcessId(1), epoch: AssignmentEpoch(2) },
                machine_index: 0,
                gang_machines: BTreeMap::new(),
                phase: WorkerPhase::Open,
                executions: 0..1,
                open_executions: BTreeSet::from([0]),
                lacks_part: false,
                silence: history.machines[0].agent_silence,
                progressed_at: environment.now,
                has_waited_at_barrier: false,
                started_at: Some(environment.now),
                lost_at: None,
                stoppable_at: None,
                is_replaced: false,
            };
            history.workers.insert(0, worker);
            if has_failed {
                history.record_program_failure(0);
            }
            history.record_new_call(0);
            history.confirmed_at += delay;
            let result = history.check_replacement(&mut environment, 0);
            assert_eq!(result.is_ok(), is_justified, "has_failed={has_failed}, delay={delay:?}");
        }
    }
}
