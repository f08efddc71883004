//! Assigns processes to agents, and ends assignments.

use crate::types::event::InterruptionCause;
use crate::types::job::Assignment;
use crate::types::job::ProcessState;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};

use super::agents::SlotKind;
use super::jobs::LaunchSource;
use super::{Agent, ControlState, LeaseExpiry, ProcessPlacement, Relocation};

impl ControlState {
    /// Gives a waiting process to `agent`, under a new epoch.
    pub(super) fn assign_process(
        &mut self,
        id: ProcessId,
        agent: AgentId,
        assignment_bytes: usize,
    ) {
        self.unassign_process(id);
        let process = self.tables.processes.get_mut(&id).expect("a waiting process exists");
        assert!(!process.is_finished(), "process {id} was assigned after its finish");
        process.has_exited_in_hold = false;
        process.agent = Some(agent);
        process.epoch = process.get_next_epoch();
        process.state = ProcessState::Starting;
        self.tables.agents.add_process(agent, id, assignment_bytes);
    }

    /// Takes a process from its agent or out of the queue.
    pub(super) fn unassign_process(&mut self, id: ProcessId) {
        self.end_standby(id);
        let Some(process) = self.tables.processes.get_mut(&id) else { return };
        process.restarted_epoch = None;
        if let Some(agent) = process.agent.take() {
            self.tables.agents.remove_process(agent, id);
        } else if let Some(job) = process.job
            && self.tables.agents.dequeue_process(job, id)
            && let Some(job) = self.tables.jobs.get_mut(job)
        {
            job.pending_count -= 1;
        }
    }

    /// Ends the assignment of an unfinished process that agents can start, and lets it wait for a
    /// slot if its job is active.
    pub(super) fn requeue_process(&mut self, id: ProcessId) {
        let process = self.tables.processes.get_mut(&id);
        let Some(process) = process.filter(|row| row.launch.is_some() && !row.is_finished()) else {
            return;
        };
        process.state = ProcessState::Pending;
        let kind = if process.is_displaced { SlotKind::Spare } else { SlotKind::Ordinary };
        let job = process.job;
        self.unassign_process(id);
        if let Some(job) = job
            && let Some(record) = self.tables.jobs.get_mut(job).filter(|job| job.is_active())
        {
            record.pending_count += 1;
            self.tables.agents.enqueue_process(kind, job, id);
        }
    }

    pub(super) fn place_process(&mut self, placement: ProcessPlacement, token: u64) {
        let ProcessPlacement { process: id, epoch, agent, assignment_bytes, previous_agent } =
            placement;
        let Some(process) = self.get_process(id).filter(|row| !row.is_finished()) else { return };
        let needs_agent = match process.agent {
            Some(current) => previous_agent == Some(current) || self.agents()[&current].is_draining,
            None => process.job.is_some_and(|job| self.tables.agents.is_waiting(job, id)),
        };
        let has_slot = self.agents().get(&agent).is_some_and(Agent::has_free_slot);
        // A worker that has called `suspend` leaves its agent by exiting.
        let is_stopping = || self.format >= 4 && self.is_stopping(id);
        if needs_agent && has_slot && process.get_next_epoch() == epoch && !is_stopping() {
            let is_drain = process.agent.is_some_and(|current| self.agents()[&current].is_draining);
            let cause =
                if is_drain { InterruptionCause::Drain } else { InterruptionCause::Evacuation };
            let is_displaced = self.format >= 5 && process.agent.is_some();
            self.record_interruption(id, cause);
            self.assign_process(id, agent, assignment_bytes);
            let process = self.tables.processes.get_mut(&id).expect("it was assigned");
            process.placement_token = token;
            process.is_displaced |= is_displaced;
        }
    }

    /// Returns the agent of an unfinished process, if `epoch` is its current assignment.
    pub(crate) fn get_assigned_agent(
        &self,
        id: ProcessId,
        epoch: AssignmentEpoch,
    ) -> Option<AgentId> {
        self.get_process(id).filter(|row| row.epoch == epoch && !row.is_finished())?.agent
    }

    /// Starts the next assignment on the same agent, which kills the worker if it still runs.
    pub(super) fn restart_process(&mut self, id: ProcessId, epoch: AssignmentEpoch) {
        let Some(agent) = self.get_assigned_agent(id, epoch) else { return };
        if self.format >= 4 && self.stop_suspended_process(id) {
            return;
        }
        self.end_standby(id);
        let process = self.tables.processes.get_mut(&id).expect("an assigned process exists");
        process.restarted_epoch = Some(epoch);
        process.epoch = process.get_next_epoch();
        process.state = ProcessState::Starting;
        self.tables.agents.advance_list_version(agent);
    }

    pub(super) fn move_processes(&mut self, relocation: Relocation) {
        let Relocation { agent, assignments, .. } = relocation;
        for (id, epoch) in assignments {
            if self.get_assigned_agent(id, epoch) == Some(agent) {
                self.displace_process(id);
            }
        }
    }

    /// Ends the assignment of a process, and lets it wait for any kind of slot.
    pub(super) fn displace_process(&mut self, id: ProcessId) {
        self.tables.processes.get_mut(&id).expect("an assigned process exists").is_displaced = true;
        if !self.stop_suspended_process(id) {
            self.requeue_process(id);
        }
    }

    pub(super) fn expire_leases(&mut self, expiry: LeaseExpiry) {
        expiry.lost_agents.into_iter().for_each(|agent| self.tables.agents.mark_lost(agent));
        for (id, epoch) in expiry.lost_assignments {
            let Some(process) = self.tables.processes.get_mut(&id) else { continue };
            let is_agent_lost = process.agent.is_some_and(|id| self.tables.agents.is_lost(id));
            if process.epoch != epoch || !is_agent_lost {
                continue;
            }
            if process.is_finished() {
                self.retire_without_exit(id);
            } else {
                self.record_interruption(id, InterruptionCause::LeaseExpiry);
                self.displace_process(id);
            }
        }
        expiry.forgotten_agents.into_iter().for_each(|id| self.tables.agents.forget_if_idle(id));
    }

    /// Returns the rank of a process that agents can start, and the size of its group.
    pub(super) fn get_group_position(&self, id: ProcessId) -> Option<(u32, u32)> {
        let process = self.get_process(id)?;
        match *process.launch.as_ref()? {
            LaunchSource::Group { group_index, rank } => {
                let job = self.tables.jobs.get(process.job?).ok()?;
                Some((rank, job.groups.get(group_index)?.count))
            }
            LaunchSource::Spawned { .. } => Some((0, 1)),
        }
    }

    /// Returns the assignment of a process, if it has an agent.
    pub(super) fn build_assignment(&self, id: ProcessId) -> Option<Assignment> {
        let process = self.get_process(id).filter(|process| process.agent.is_some())?;
        Some(Assignment { epoch: process.epoch, ..self.build_next_assignment(id)? })
    }

    /// Returns the next assignment of a process that agents can start.
    pub(crate) fn build_next_assignment(&self, id: ProcessId) -> Option<Assignment> {
        let process = self.get_process(id)?;
        let (job_id, source) = (process.job?, process.launch.as_ref()?);
        let job = self.tables.jobs.get(job_id).ok()?;
        let group = source.get_group_index().and_then(|index| job.groups.get(index));
        let mut launch = group.map(|group| group.launch.clone()).unwrap_or_default();
        if let LaunchSource::Spawned { command, .. } = source {
            launch.command = command.to_vec();
        }
        let (rank, size) = self.get_group_position(id)?;
        Some(Assignment {
            process: id,
            epoch: process.get_next_epoch(),
            incarnation: process.incarnation,
            job: job_id,
            space: self.tables.spaces.get(process.space).ok()?.space.name.clone(),
            name: process.name.to_string(),
            rank,
            size,
            launch,
            output_directory: job.output_directory.clone(),
        })
    }
}
