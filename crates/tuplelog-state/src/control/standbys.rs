//! Standbys: second executions of workers, which replay without a fence until they are promoted.
//!
//! A standby has an epoch of its own, and ends whenever the assignment or the incarnation of its
//! worker changes, or the worker calls `finish` or `suspend`. So a standby that still exists proves that
//! none of these has happened since it started (R22).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::{ControlResponse, Promotion};
use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId};
use tuplelog_protocol::message::Refusal;

use super::{Agent, ControlState, ProcessPlacement, SlotKind};

/// Where the standby of a worker runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standby {
    pub agent: AgentId,
    pub epoch: AssignmentEpoch,
}

impl ControlState {
    /// Returns whether process `id` is the only stream of a worker, and open, in a job that uses
    /// standbys. Exactly the workers of such processes send heartbeats.
    pub fn is_eligible_for_standby(&self, id: ProcessId) -> bool {
        self.tables.workers.get(&id).is_some_and(|worker| {
            self.tables.jobs.records[&worker.job].uses_standbys
                && self.count_declared_streams(worker) == 1
                && self.get_process(id).is_some_and(|process| process.is_open())
        })
    }

    /// Returns the agent of `standby`, unless that has ended or been promoted.
    pub fn get_standby_agent(&self, standby: AssignmentId) -> Option<AgentId> {
        let record = self.tables.standbys.get(&standby.process)?;
        (record.epoch == standby.epoch).then_some(record.agent)
    }

    pub(super) fn build_standby_assignment(&self, id: ProcessId) -> Option<Assignment> {
        let epoch = self.tables.standbys.get(&id)?.epoch;
        Some(Assignment { epoch, is_standby: true, ..self.build_next_assignment(id)? })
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
            && !self.tables.standbys.contains_key(&id)
            && self.tables.assignments[&id].agent != agent
            && self.tables.workers[&id].last_epoch.next() == epoch
        {
            let epoch = self.allocate_epoch(id);
            self.tables.standbys.insert(id, Standby { agent, epoch });
            self.tables.agents.add_standby(agent, id, assignment_bytes);
        }
    }

    /// Takes the standby of the worker `id`, if it has one, from its agent, which kills it.
    pub(super) fn end_standby(&mut self, id: ProcessId) {
        if let Some(standby) = self.tables.standbys.remove(&id) {
            self.tables.agents.remove_process(standby.agent, id);
        }
    }

    /// Describes its process to `standby`, until that is promoted.
    pub fn describe_standby(&self, standby: AssignmentId) -> Result<ControlResponse, Refusal> {
        let log = self.tables.logs.get(&standby.process).ok_or(Refusal::Finished)?;
        if self.get_assignment(standby).is_some() {
            return Ok(ControlResponse::Promoted);
        }
        self.get_standby_agent(standby).ok_or_else(|| log.build_fenced_refusal())?;
        self.describe_process_id(standby.process).map(ControlResponse::Opened)
    }

    /// Checks every condition before it changes anything (R22). The response has the durable
    /// checkpoint and the row of this shard at the time of the commit (R23).
    pub(super) fn promote_standby(
        &mut self,
        Promotion { standby, incarnation, token, position }: Promotion,
        silence: Duration,
    ) -> Result<ControlResponse, Refusal> {
        let id = standby.process;
        let log = self.tables.logs.get(&id).ok_or(Refusal::Finished)?;
        let is_retry = self.get_assignment(standby).is_some() && log.open_token == Some(token);
        if !is_retry {
            let is_trimmed =
                log.checkpoint.is_some_and(|manifest| manifest.mark.sequence > position);
            let agent = (self.get_standby_agent(standby))
                .filter(|_| log.incarnation.next() == incarnation && !is_trimmed)
                .ok_or_else(|| log.build_fenced_refusal())?;
            let assignment_bytes = self.agents()[&agent].standbys[&id];
            let placement_token = self.tables.assignments[&id].placement_token;
            self.record_silent_interruption(id, InterruptionCause::Promotion, silence);
            self.get_worker_mut(id).slot_kind = SlotKind::Spare;
            self.assign_worker(id, agent, standby.epoch, placement_token, assignment_bytes);
            self.start_incarnation(id);
            self.get_log_mut(id).open(token);
        }
        self.describe_process_id(id).map(ControlResponse::Opened)
    }
}
