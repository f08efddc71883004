//! Checks that each assignment epoch starts at most once, and that no survivor restarts (P6).
//!
//! The cluster may kill or fence a worker only if the operator has stopped its job, its lease may have
//! expired, or its machine has lost links and its calls have stopped. The check derives that from the
//! injected faults and the calls alone, not from the servers. With standbys, a much shorter silence suffices, and a standby may end
//! at any time before its promotion. In a hold that has stalled, a worker may have to yield its slot
//! to a process that has yet to check its log (R26).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId};

use crate::environment::{Environment, Node};
use crate::{Violation, ensure};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A node that no fault has silenced for this long has renewed its lease.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);
/// The last renewal before a fault can be this old.
const MAX_RENEWAL_AGE: Duration = Duration::from_millis(2500);
/// The silence after which a server no longer reports a sender.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// A hold stalls after 30 s. The rest is the allowance for a delayed reply to the open.
const STALLED_HOLD_DURATION: Duration = Duration::from_secs(27);
/// The time in which the agent of a held worker learns that this has yielded its slot.
const YIELD_TIMEOUT: Duration = Duration::from_secs(5);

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
    silence: Silence,
    may_have_been_lost: bool,
}

/// How far a worker has come. It renews its own lease only while it is `Open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkerPhase {
    Standby,
    Opening,
    Open,
    Finishing,
}

struct WorkerHistory {
    assignment: AssignmentId,
    machine_index: usize,
    phase: WorkerPhase,
    silence: Silence,
    /// Its start, or the end of its last new call.
    progressed_at: Instant,
    held_since: Option<Instant>,
    may_yield_until: Option<Instant>,
    may_be_replaced: bool,
}

pub(crate) struct SupervisionHistory {
    /// Whether a request that stops the job has been sent, and not yet been seen to be reversed.
    is_job_stopping: bool,
    has_job_been_stopped: bool,
    sampled_at: Instant,
    machines: Vec<MachineHistory>,
    /// The running executions that agents started.
    workers: BTreeMap<usize, WorkerHistory>,
    /// The processes that have called `finish`, which can commit after its caller was restarted.
    finishing_processes: BTreeSet<ProcessId>,
    /// The processes whose program has failed and made no new call since. They may try other agents.
    failing_processes: BTreeSet<ProcessId>,
    started_epochs: BTreeSet<(ProcessId, AssignmentEpoch)>,
    /// The started epochs of which a power loss has left neither the worker nor its record.
    unrecorded_epochs: BTreeSet<(ProcessId, AssignmentEpoch)>,
}

impl SupervisionHistory {
    pub fn new(environment: &Environment) -> Self {
        Self {
            is_job_stopping: false,
            has_job_been_stopped: false,
            sampled_at: environment.now,
            machines: vec![MachineHistory::default(); environment.scenario.agent_count],
            workers: BTreeMap::new(),
            finishing_processes: BTreeSet::new(),
            failing_processes: BTreeSet::new(),
            started_epochs: BTreeSet::new(),
            unrecorded_epochs: BTreeSet::new(),
        }
    }

    /// `execution` is `None` if the worker could not start.
    pub fn record_start(
        &mut self,
        assignment: &Assignment,
        machine_index: usize,
        execution: Option<usize>,
    ) -> Result<(), Violation> {
        let phase = if assignment.is_standby { WorkerPhase::Standby } else { WorkerPhase::Opening };
        let assignment = assignment.get_id();
        let epoch = (assignment.process, assignment.epoch);
        let is_repeated = !self.started_epochs.insert(epoch);
        ensure!(
            !is_repeated || self.unrecorded_epochs.remove(&epoch),
            "assignment {assignment} was started twice"
        );
        let worker = WorkerHistory {
            assignment,
            machine_index,
            phase,
            silence: self.machines[machine_index].silence,
            progressed_at: self.sampled_at,
            held_since: None,
            may_yield_until: None,
            // The exit report of the first start may still be on its way.
            may_be_replaced: is_repeated
                || self.is_job_stopping
                || self.failing_processes.contains(&assignment.process),
        };
        self.workers.extend(execution.map(|execution| (execution, worker)));
        Ok(())
    }

    pub fn get_assignment(&self, execution: usize) -> Option<AssignmentId> {
        self.workers.get(&execution).map(|worker| worker.assignment)
    }

    pub fn record_phase(&mut self, execution: usize, phase: WorkerPhase) {
        let Some(worker) = self.workers.get_mut(&execution) else { return };
        worker.phase = phase;
        if phase == WorkerPhase::Finishing {
            self.finishing_processes.insert(worker.assignment.process);
        }
    }

    /// Records that `execution` is held. `is_slot_needed` tells whether another process lacks a worker.
    pub fn record_hold(&mut self, execution: usize, now: Instant, is_slot_needed: bool) {
        let Some(worker) = self.workers.get_mut(&execution) else { return };
        if now - *worker.held_since.get_or_insert(now) >= STALLED_HOLD_DURATION && is_slot_needed {
            worker.may_yield_until = Some(now + YIELD_TIMEOUT);
        }
    }

    pub fn record_program_failure(&mut self, execution: usize) {
        self.failing_processes
            .extend(self.workers.get(&execution).map(|own| own.assignment.process));
    }

    pub fn record_new_call(&mut self, execution: usize) {
        if let Some(worker) = self.workers.get_mut(&execution) {
            worker.progressed_at = self.sampled_at;
            self.failing_processes.remove(&worker.assignment.process);
        }
    }

    /// Returns the machine of `execution`, if an agent started it.
    pub fn record_exit(&mut self, execution: usize) -> Option<usize> {
        self.workers.remove(&execution).map(|worker| worker.machine_index)
    }

    pub fn record_lost_record(&mut self, assignment: AssignmentId) {
        self.unrecorded_epochs.insert((assignment.process, assignment.epoch));
    }

    pub fn record_job_stop(&mut self) {
        (self.is_job_stopping, self.has_job_been_stopped) = (true, true);
        self.workers.values_mut().for_each(|worker| worker.may_be_replaced = true);
    }

    pub fn record_job_resumption(&mut self) {
        self.is_job_stopping = false;
    }

    /// Samples the faults, if that is due. `is_halted` tells whether a node is down or paused.
    pub fn sample_faults(&mut self, environment: &Environment, is_halted: impl Fn(Node) -> bool) {
        let elapsed = environment.now - self.sampled_at;
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        self.sampled_at = environment.now;
        let lease = environment.scenario.settings.lease;
        let relays = list_relays(environment);
        let is_silent = |node| {
            is_halted(node) || !relays.iter().any(|&relay| is_connected(environment, node, relay))
        };
        let is_impaired = |index| environment.is_machine_impaired(index);
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_silent = is_silent(Node::Agent(index));
            machine.may_have_been_lost |=
                machine.silence.add_sample(is_silent, elapsed, lease) || is_impaired(index);
        }
        for (&execution, worker) in &mut self.workers {
            let is_silent = is_silent(Node::Agent(worker.machine_index))
                && (worker.phase != WorkerPhase::Open || is_silent(Node::Worker(execution)));
            let timeout =
                if environment.scenario.uses_standbys { SUSPICION_TIMEOUT } else { lease };
            let has_lost_link = is_impaired(worker.machine_index)
                || environment.cut_links.iter().any(|link| {
                    [link.0, link.1].iter().any(|end| {
                        [Node::Worker(execution), Node::Agent(worker.machine_index)].contains(end)
                    })
                });
            let min_stall = if environment.scenario.uses_standbys {
                SUSPICION_TIMEOUT / 2
            } else {
                lease.saturating_sub(MAX_RENEWAL_AGE)
            };
            worker.may_be_replaced |= worker.silence.add_sample(is_silent, elapsed, timeout)
                || environment.get_muted_machine() == Some(worker.machine_index)
                || has_lost_link && environment.now - worker.progressed_at >= min_stall;
        }
    }

    /// Checks that the cluster had a reason to kill or fence `execution`.
    pub fn check_replacement(
        &self,
        environment: &mut Environment,
        execution: usize,
    ) -> Result<(), Violation> {
        let Some(worker) = self.workers.get(&execution) else { return Ok(()) };
        let may_have_been_lost = self.machines[worker.machine_index].may_have_been_lost;
        let may_be_unassigned = match worker.phase {
            // The agent may have started an assignment that had already ended.
            WorkerPhase::Opening => {
                may_have_been_lost
                    || self.has_job_been_stopped
                    || self.finishing_processes.contains(&worker.assignment.process)
            }
            WorkerPhase::Standby => true,
            WorkerPhase::Open => false,
            // A finished process has only the lease of its agent.
            WorkerPhase::Finishing => may_have_been_lost,
        };
        let may_yield = worker.may_yield_until.is_some_and(|end| environment.now <= end);
        ensure!(
            worker.may_be_replaced || may_be_unassigned || may_yield,
            "P6: worker {} ({:?}) was replaced, although its lease was valid and its job ran",
            worker.assignment,
            worker.phase
        );
        environment.increment_count("assigned worker replaced");
        Ok(())
    }
}

fn is_connected(environment: &Environment, left: Node, right: Node) -> bool {
    [(left, right), (right, left)].iter().all(|link| !environment.cut_links.contains(link))
}

/// Lists the servers that certainly reach the control leader. That is a server with links to a majority.
fn list_relays(environment: &Environment) -> Vec<Node> {
    let servers =
        (0..environment.scenario.settings.initial_server_count as usize).map(Node::Server);
    if environment.cut_links.is_empty() {
        return servers.collect();
    }
    let list_peers =
        |server| servers.clone().filter(move |peer| is_connected(environment, server, *peer));
    let candidates =
        servers.clone().filter(|server| 2 * list_peers(*server).count() > servers.len());
    let candidates = Vec::from_iter(candidates);
    let is_relay =
        |server: &Node| candidates.iter().all(|leader| is_connected(environment, *server, *leader));
    servers.clone().filter(is_relay).collect()
}
