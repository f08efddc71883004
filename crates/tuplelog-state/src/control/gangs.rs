//! The machines of a gang: their endpoints and their exits (R40).
//!
//! The exit of one machine says little. A launcher fails in the same way after a crash of a rank as after the
//! loss of its machine, and it may succeed before the files of the other machines are durable. So only the exits of
//! all machines are an exit of the worker. If the lease of one expires first, no failure is counted.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::gang::{GangAssignment, GangEndpoint, GangEvent, GangPhase};
use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_protocol::job::{AssignmentId, ExitCause, ExitReport};

use super::ControlState;
use super::assignments::AssignmentRecord;
use super::failures::Failure;

/// One machine of one assignment of a gang.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GangMachine {
    pub agent: AgentId,
    pub endpoint: Option<GangEndpoint>,
    pub exit: Option<Failure>,
}

/// Returns whether `cause` is a fault of the machine that reports it, and not of the program.
fn is_fault_of_machine(cause: &ExitCause) -> bool {
    matches!(cause, ExitCause::Unknown | ExitCause::MachineFault(_) | ExitCause::Stopped)
}

impl AssignmentRecord {
    /// Iterates over its agents, by machine index.
    pub fn iter_agents(&self) -> impl Iterator<Item = AgentId> + Clone {
        [self.agent].into_iter().chain(self.gang.values().skip(1).map(|machine| machine.agent))
    }

    fn iter_exits(&self) -> impl Iterator<Item = (AgentId, &Failure)> + Clone {
        self.gang.values().filter_map(|machine| Some((machine.agent, machine.exit.as_ref()?)))
    }

    fn is_gang_ending(&self) -> bool {
        self.iter_exits().next().is_some()
    }

    fn is_gang_running(&self) -> bool {
        self.gang.values().all(|machine| machine.endpoint.is_some() && machine.exit.is_none())
    }

    /// Returns the agent to which a failure of the worker is charged.
    pub fn get_failing_agent(&self) -> AgentId {
        let fault = self.iter_exits().find(|(_, (cause, _))| is_fault_of_machine(cause));
        fault.map_or(self.agent, |(agent, _)| agent)
    }

    /// Returns the exit that explains the others. It is code 0 only if that of the command is, and no other
    /// machine has seen a failure.
    fn combine_exits(&self) -> Failure {
        let exits = self.iter_exits().map(|(_, exit)| exit);
        let (first_cause, first_tail) = exits.clone().next().expect("every machine has exited");
        let is_failure =
            |(cause, _): &&Failure| !matches!(cause, ExitCause::Code(0) | ExitCause::EndedWithGang);
        let failures = exits.clone().filter(is_failure);
        let failure = failures
            .min_by_key(|(cause, _)| (!is_fault_of_machine(cause), !cause.is_library_error()));
        match failure {
            // A launcher collects the output of all ranks on the first machine.
            Some((cause, tail)) if tail.is_empty() => (cause.clone(), first_tail.clone()),
            Some(failure) => failure.clone(),
            None if exits.skip(1).all(|(cause, _)| *cause == ExitCause::EndedWithGang) => {
                (first_cause.clone(), first_tail.clone())
            }
            None => (ExitCause::Unknown, first_tail.clone()),
        }
    }

    /// Returns what concerns `agent`, and whether that has started its shim. `None` unless this is a gang.
    pub fn build_gang_assignment(
        &self,
        agent: AgentId,
        slots_per_machine: u32,
    ) -> Option<(GangAssignment, bool)> {
        let (&machine_index, machine) = self.gang.iter().find(|(_, row)| row.agent == agent)?;
        let phase = match self.gang.values().map(|row| row.endpoint.clone()).collect() {
            _ if matches!(self.gang[&0].exit, Some((ExitCause::Code(0), _))) => {
                GangPhase::Finishing
            }
            _ if self.is_gang_ending() => GangPhase::Failing,
            Some(endpoints) => GangPhase::Running(endpoints),
            None => GangPhase::Forming,
        };
        let machine_count = self.gang.len() as u32;
        let gang = GangAssignment { machine_index, machine_count, slots_per_machine, phase };
        Some((gang, machine.endpoint.is_some() || machine.exit.is_some()))
    }

    /// Returns whether this is a gang that has yet to run its command.
    pub fn is_gang_forming(&self) -> bool {
        self.gang.values().any(|machine| machine.endpoint.is_none())
    }
}

impl ControlState {
    /// Lists the agents of the worker `id` by machine index. It has none unless it is assigned.
    pub fn list_agents(&self, id: ProcessId) -> Vec<AgentId> {
        self.tables.assignments.get(&id).into_iter().flat_map(|row| row.iter_agents()).collect()
    }

    /// Like [`Self::list_agents`], but a gang without an assignment has those of its last one.
    pub fn list_last_agents(&self, id: ProcessId) -> Vec<AgentId> {
        match self.tables.assignments.contains_key(&id) {
            true => self.list_agents(id),
            false => self.tables.workers[&id].previous_agents.clone(),
        }
    }

    /// Returns whether the worker `id` is an assigned gang.
    pub fn is_gang(&self, id: ProcessId) -> bool {
        self.tables.assignments.get(&id).is_some_and(|row| !row.gang.is_empty())
    }

    /// Returns whether `assignment` is a gang that runs its command, and so needs no agent on `agent`.
    pub fn is_gang_running_on(&self, assignment: AssignmentId, agent: AgentId) -> bool {
        self.agents().get(&agent).is_some_and(|row| row.has_gang(assignment.process))
            && self.get_assignment(assignment).is_some_and(AssignmentRecord::is_gang_running)
    }

    /// Returns an agent of the worker `id` whose lease has expired.
    pub fn find_lost_agent(&self, id: ProcessId) -> Option<AgentId> {
        let mut agents = self.tables.assignments.get(&id)?.iter_agents();
        agents.find(|agent| self.agents()[agent].is_lost)
    }

    /// Returns an agent of the worker `id` that an operator has drained.
    pub fn find_draining_agent(&self, id: ProcessId) -> Option<AgentId> {
        let mut agents = self.tables.assignments.get(&id)?.iter_agents();
        agents.find(|agent| self.agents()[agent].is_draining)
    }

    /// Returns the agent to which a failure of `assignment` is charged, unless that has ended.
    pub fn get_failing_agent(&self, assignment: AssignmentId) -> Option<AgentId> {
        self.get_assignment(assignment).map(AssignmentRecord::get_failing_agent)
    }

    /// Returns the exit of each gang whose machines have all reported theirs.
    pub fn list_gang_exits(&self) -> Vec<ExitReport> {
        let build_report = |&process: &ProcessId| {
            let record = &self.tables.assignments[&process];
            let (cause, output_tail) = record.combine_exits();
            ExitReport { process, epoch: record.epoch, cause, output_tail }
        };
        self.tables.exited_gangs.iter().map(build_report).collect()
    }

    pub(super) fn record_gang_event(
        &mut self,
        assignment: AssignmentId,
        agent: AgentId,
        event: GangEvent,
    ) {
        let id = assignment.process;
        let Some(record) = self.get_assignment(assignment) else { return };
        let Some((&index, _)) = record.gang.iter().find(|(_, row)| row.agent == agent) else {
            return;
        };
        let old_phase = (record.is_gang_running(), record.is_gang_ending());
        let record = self.get_assignment_mut(id);
        let machine = record.gang.get_mut(&index).expect("the machine has just been found");
        match event {
            GangEvent::Listening(endpoint) => _ = machine.endpoint.get_or_insert(endpoint),
            GangEvent::Exited(cause, tail) => _ = machine.exit.get_or_insert((cause, tail)),
        }
        let has_new_phase = (record.is_gang_running(), record.is_gang_ending()) != old_phase;
        if record.iter_exits().count() == record.gang.len() {
            self.tables.exited_gangs.insert(id);
        }
        if has_new_phase {
            for agent in self.list_agents(id) {
                self.tables.agents.advance_list_version(agent);
            }
        }
    }

    pub(super) fn assert_gang_is_consistent(&self, id: ProcessId) {
        let (record, shape) = (&self.tables.assignments[&id], self.get_shape(id));
        let machine_count = if shape.is_gang() { shape.machine_count } else { 0 };
        assert!(record.gang.keys().copied().eq(0..machine_count), "worker {id}");
        assert!(record.gang.get(&0).is_none_or(|first| first.agent == record.agent), "worker {id}");
        let agents = std::collections::BTreeSet::from_iter(record.iter_agents());
        assert_eq!(agents.len(), shape.machine_count as usize, "worker {id}");
        assert!(agents.iter().all(|agent| self.agents()[agent].processes.contains_key(&id)));
        let has_exited = shape.is_gang() && record.iter_exits().count() == record.gang.len();
        assert_eq!(self.tables.exited_gangs.contains(&id), has_exited, "worker {id}");
    }
}
