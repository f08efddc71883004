//! Standbys: second assignments, whose workers replay without a fence until they are promoted.
//!
//! A standby has an epoch of its own, and ends whenever the assignment or the incarnation of its
//! process changes, or the process finishes. So a standby that still exists proves that none of these
//! has happened since it started (R22).

use crate::control::Refusal;
use crate::types::control::{Promotion, Takeover};
use crate::types::event::InterruptionCause;
use crate::types::job::AssignmentId;
use crate::types::job::ProcessState;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};

use super::{Agent, ControlState, Process, ProcessPlacement};

impl Process {
    /// Returns the agent and the epoch of the standby, if the process has one.
    pub(crate) fn get_standby(&self) -> Option<(AgentId, AssignmentEpoch)> {
        Some((self.standby_agent?, self.standby_epoch))
    }

    /// Returns whether its current worker is a promoted standby.
    pub(crate) fn has_promoted_worker(&self) -> bool {
        // The start of the next standby changes `standby_epoch`.
        self.agent.is_some()
            && (self.epoch == self.standby_epoch
                || self.retention.standby_handles.has_epoch(self.epoch))
    }

    /// Returns the lowest epoch that no assignment or standby has had.
    pub(super) fn get_next_epoch(&self) -> AssignmentEpoch {
        self.epoch.max(self.standby_epoch).next()
    }
}

impl ControlState {
    /// Returns whether process `id` is open under an assignment, in a job that uses standbys. Exactly
    /// the workers of such processes send heartbeats.
    pub(crate) fn is_eligible_for_standby(&self, id: ProcessId) -> bool {
        self.get_process(id).is_some_and(|process| {
            process.is_open()
                && process.agent.is_some()
                && self.get_job_of(process).is_some_and(|job| job.uses_standbys)
        })
    }

    /// Returns the agent of `standby`, unless that has ended or been promoted.
    pub(crate) fn get_standby_agent(&self, standby: AssignmentId) -> Option<AgentId> {
        let (agent, epoch) = self.get_process(standby.process)?.get_standby()?;
        (epoch == standby.epoch).then_some(agent)
    }

    pub(super) fn change_standbys(&mut self, ended: &[AssignmentId], started: &[ProcessPlacement]) {
        for &standby in ended {
            if self.get_standby_agent(standby).is_some() {
                self.end_standby(standby.process);
            }
        }
        started.iter().for_each(|&placement| self.start_standby(placement));
    }

    fn start_standby(&mut self, placement: ProcessPlacement) {
        let ProcessPlacement { process: id, epoch, agent, assignment_bytes, .. } = placement;
        if self.is_eligible_for_standby(id)
            && self.agents().get(&agent).is_some_and(Agent::has_free_slot)
            && let Some(process) = self.tables.processes.get_mut(&id)
            && process.standby_agent.is_none()
            && process.agent != Some(agent)
            && process.get_next_epoch() == epoch
        {
            (process.standby_agent, process.standby_epoch) = (Some(agent), epoch);
            self.tables.agents.add_standby(agent, id, assignment_bytes);
        }
    }

    /// Takes the standby of process `id`, if it has one, from its agent, which kills the worker.
    pub(super) fn end_standby(&mut self, id: ProcessId) {
        let process = self.tables.processes.get_mut(&id);
        if let Some(agent) = process.and_then(|process| process.standby_agent.take()) {
            self.tables.agents.remove_process(agent, id);
        }
    }

    /// Refuses a standby that has ended, or that was promoted and then replaced.
    pub(super) fn check_standby(&self, standby: AssignmentId) -> Result<(), Refusal> {
        let process = self.get_process(standby.process).ok_or(Refusal)?;
        let is_promoted = process.epoch == standby.epoch && process.agent.is_some();
        if is_promoted || self.get_standby_agent(standby).is_some() { Ok(()) } else { Err(Refusal) }
    }

    pub(super) fn get_replayable_process(
        &self,
        id: ProcessId,
        standby: AssignmentId,
    ) -> Result<&Process, Refusal> {
        let is_open_to_standby = |process: &&Process| {
            !process.is_finished()
                && (process.retention.finish_version.is_none()
                    || process.worker.or(process.abandoning_worker) == Some(standby.process))
        };
        let process = self.get_process(id).filter(is_open_to_standby);
        process.or_else(|| self.get_reopenable_handle(id, standby)).ok_or(Refusal)
    }

    /// Checks every condition before it changes anything (R22). The response has the durable
    /// checkpoint and the row of this shard at the time of the commit (R23).
    pub(super) fn promote_standby(
        &mut self,
        Promotion { standby, takeover }: Promotion,
    ) -> Result<(), Refusal> {
        self.check_standby(standby)?;
        let Some(Takeover { process: id, incarnation, token, position }) = takeover else {
            if self.get_standby_agent(standby).is_some() {
                self.stop_awaiting_standby_logs(standby.process, None);
            }
            self.transfer_assignment(standby);
            return Ok(());
        };
        let process = self.get_replayable_process(id, standby)?;
        if process.open_token != Some(token) {
            let is_trimmed =
                process.checkpoint.is_some_and(|manifest| manifest.mark.sequence > position);
            if process.incarnation.next() != incarnation || is_trimmed {
                return Err(Refusal);
            }
            self.restore_retained_handle(id);
            if self.get_standby_agent(standby).is_some() {
                self.stop_awaiting_standby_logs(standby.process, Some(id));
            }
            self.transfer_assignment(standby);
            if id != standby.process {
                self.unassign_process(id);
            }
            self.start_incarnation(id, token)?;
            if self.format >= 4 && self.tables.processes[&id].worker.is_some() {
                self.set_worker(id, Some(standby.process), Some(standby.epoch));
            }
        }
        Ok(())
    }

    fn transfer_assignment(&mut self, standby: AssignmentId) {
        let Some(agent) = self.get_standby_agent(standby) else { return };
        let id = standby.process;
        let assignment_bytes = self.agents()[&agent].standbys[&id];
        self.record_interruption(id, InterruptionCause::Promotion);
        self.pin_retained_handles(id);
        self.unassign_process(id);
        let process = self.tables.processes.get_mut(&id).expect("a standby has a process");
        assert!(standby.epoch > process.epoch, "a new assignment ends the standby");
        (process.agent, process.epoch) = (Some(agent), standby.epoch);
        process.state = ProcessState::Starting;
        process.is_displaced = true;
        self.tables.agents.add_process(agent, id, assignment_bytes);
    }
}
