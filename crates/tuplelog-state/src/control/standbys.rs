//! Standbys: the replacements of workers that are silent, but still have their assignments.
//!
//! A cold or warm standby is *activated* when the assignment ends, and opens only then. A hot one replays
//! without a fence, until it asks to be *promoted*.
//!
//! A standby has an epoch of its own, and ends whenever the assignment or the incarnation of its
//! worker changes, or the worker calls `finish` or `suspend`. So a standby that still exists proves that
//! none of these has happened since it started (R22), and its mode never changes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::{ControlResponse, Promotion};
use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, Incarnation, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId, StandbyMode};
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::peer::CopyQuery;

use super::workers::Worker;
use super::{ControlState, ProcessPlacement, SlotKind};

/// Where the standby of a worker runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standby {
    pub agent: AgentId,
    pub epoch: AssignmentEpoch,
}

impl ControlState {
    /// Returns the highest mode that the program of `worker` allows.
    pub(super) fn get_declared_standby_mode(&self, worker: &Worker) -> StandbyMode {
        let job_mode = self.tables.jobs.records[&worker.job].standby_mode;
        let min_mode = if self.has_spares(worker) { StandbyMode::Warm } else { StandbyMode::Cold };
        match self.count_declared_streams(worker) {
            _ if self.get_shape(worker.streams[0]).is_gang() => StandbyMode::Cold,
            // No open would stop the command.
            0 => StandbyMode::Cold,
            1 => job_mode.max(min_mode),
            // The streams exchange unlogged messages, so they cannot be promoted one by one (R22).
            _ => job_mode.max(min_mode).min(StandbyMode::Warm),
        }
    }

    /// Returns the mode of the standby that the worker `id` has or would get. There is none without an
    /// assignment, after `finish` or `suspend`, or for a gang.
    pub fn get_standby_mode(&self, id: ProcessId) -> Option<StandbyMode> {
        let (worker, process) = (self.tables.workers.get(&id)?, self.get_process(id)?);
        let has_ended = process.is_finishing() || process.has_suspended();
        if process.agent().is_none() || has_ended || self.is_gang(id) {
            return None;
        }
        // A promotion replaces an incarnation of the current assignment.
        let max_mode = if process.is_open() { StandbyMode::Hot } else { StandbyMode::Warm };
        Some(self.get_declared_standby_mode(worker).min(max_mode))
    }

    fn get_hot_standby_agent(&self, standby: AssignmentId) -> Option<AgentId> {
        let is_hot = self.get_standby_mode(standby.process) == Some(StandbyMode::Hot);
        self.get_standby_agent(standby).filter(|_| is_hot)
    }

    /// Returns the agent of `standby`, unless that has ended or been promoted.
    pub fn get_standby_agent(&self, standby: AssignmentId) -> Option<AgentId> {
        let record = self.tables.standbys.get(&standby.process)?;
        (record.epoch == standby.epoch).then_some(record.agent)
    }

    pub(super) fn build_standby_assignment(&self, id: ProcessId) -> Option<Assignment> {
        let Standby { agent, epoch } = *self.tables.standbys.get(&id)?;
        let streams = self.tables.workers[&id].streams.iter();
        Some(Assignment {
            epoch,
            standby_mode: self.get_standby_mode(id),
            devices: self.agents()[&agent].get_devices(id),
            prefetch_queries: streams.filter_map(|&stream| self.build_copy_query(stream)).collect(),
            ..self.build_next_assignment(id)?
        })
    }

    /// Returns the peer checkpoints that the next incarnation of `stream` could restore, if there may be any.
    fn build_copy_query(&self, stream: ProcessId) -> Option<CopyQuery> {
        let opened = self.describe_process_id(stream).ok()?;
        let query = opened.build_copy_query(opened.incarnation.next());
        (opened.incarnation > Incarnation(0) && query.min_id < query.end_id).then_some(query)
    }

    pub(super) fn change_standbys(&mut self, ended: &[AssignmentId], started: &[ProcessPlacement]) {
        for &standby in ended {
            if self.get_standby_agent(standby).is_some() {
                self.end_standby(standby.process);
            }
        }
        started.iter().for_each(|placement| self.start_standby(placement));
    }

    fn start_standby(&mut self, placement: &ProcessPlacement) {
        let ProcessPlacement { process: id, epoch, agent, assignment_bytes, .. } = *placement;
        let shape = self.get_shape(id);
        if self.get_standby_mode(id).is_some()
            && self.agents().get(&agent).is_some_and(|row| row.can_take(&shape))
            && !self.tables.standbys.contains_key(&id)
            && self.tables.assignments[&id].agent != agent
            && self.tables.workers[&id].last_epoch.next() == epoch
        {
            let epoch = self.allocate_epoch(id);
            self.tables.standbys.insert(id, Standby { agent, epoch });
            let reservation = self.agents()[&agent].choose_reservation(id, shape);
            self.tables.agents.add_standby(agent, id, assignment_bytes);
            self.tables.agents.add_reservation(agent, id, reservation);
        }
    }

    /// Takes the standby of the worker `id`, if it has one, from its agent, which kills it.
    pub(super) fn end_standby(&mut self, id: ProcessId) {
        if let Some(standby) = self.tables.standbys.remove(&id) {
            self.tables.agents.remove_process(standby.agent, id);
        }
    }

    /// Makes the standby of the worker `id` its assignment.
    pub(super) fn activate_standby(&mut self, id: ProcessId) {
        let Standby { agent, epoch } = self.tables.standbys[&id];
        let assignment_bytes = self.agents()[&agent].standbys[&id];
        let placement_token = self.tables.assignments[&id].placement_token;
        self.get_worker_mut(id).slot_kind = SlotKind::Spare;
        self.assign_worker(id, &[agent], epoch, placement_token, assignment_bytes);
    }

    /// Describes its process to the hot `standby`, until that is promoted.
    pub fn describe_standby(&self, standby: AssignmentId) -> Result<ControlResponse, Refusal> {
        let log = self.tables.logs.get(&standby.process).ok_or(Refusal::Finished)?;
        if self.get_assignment(standby).is_some() {
            return Ok(ControlResponse::Promoted);
        }
        self.get_hot_standby_agent(standby).ok_or_else(|| log.build_fenced_refusal())?;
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
            (self.get_hot_standby_agent(standby))
                .filter(|_| log.incarnation.next() == incarnation && !is_trimmed)
                .ok_or_else(|| log.build_fenced_refusal())?;
            self.record_silent_interruption(id, InterruptionCause::Promotion, silence);
            self.activate_standby(id);
            self.start_incarnation(id);
            self.get_log_mut(id).open(token);
        }
        self.describe_process_id(id).map(ControlResponse::Opened)
    }
}
