//! The view that joins a log with the rows of its worker.

use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, CheckpointId, Incarnation, JobId, ProcessId, SpaceId,
};
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::{StandbyMode, StreamPosition};
use tuplelog_protocol::lineage::Lineage;

use super::ControlState;
use super::assignments::{AssignmentRecord, AssignmentState};
use super::logs::{Log, LogState};
use super::workers::{Worker, WorkerState};

/// An unfinished stream or external process. A stream has the agent, epoch and standby of its worker.
#[derive(Clone, Copy)]
pub struct Process<'a> {
    state: &'a ControlState,
    id: ProcessId,
    pub(super) log: &'a Log,
}

impl<'a> Process<'a> {
    pub(super) fn get_worker(self) -> Option<&'a Worker> {
        self.state.tables.workers.get(&self.log.worker?)
    }

    fn get_assignment(self) -> Option<&'a AssignmentRecord> {
        self.state.tables.assignments.get(&self.log.worker?)
    }

    /// Returns which stream it is.
    pub fn get_stream(self) -> StreamPosition {
        match self.log.worker.zip(self.get_worker()) {
            Some((id, worker)) => StreamPosition {
                worker: id,
                index: self.log.stream_index,
                count: self.state.count_declared_streams(worker),
            },
            None => StreamPosition::single(self.id),
        }
    }

    /// Returns the current incarnation.
    pub fn incarnation(self) -> Incarnation {
        self.log.incarnation
    }

    /// Returns the epoch of the current assignment, or else the last one that was used.
    pub fn epoch(self) -> AssignmentEpoch {
        let current = self.get_assignment().map(|assignment| assignment.epoch);
        current.or_else(|| Some(self.get_worker()?.last_epoch)).unwrap_or_default()
    }

    /// Returns the agent that its worker is assigned to.
    pub fn agent(self) -> Option<AgentId> {
        Some(self.get_assignment()?.agent)
    }

    /// Returns that agent, if the previous assignment was on the same one.
    pub fn get_restarting_agent(self) -> Option<AgentId> {
        self.get_assignment()?.restarted_epoch.and(self.agent())
    }

    /// Returns the agent and the epoch of the standby, if the worker has one.
    pub fn get_standby(self) -> Option<(AgentId, AssignmentEpoch)> {
        let standby = self.state.tables.standbys.get(&self.log.worker?)?;
        Some((standby.agent, standby.epoch))
    }

    /// Like [`Self::get_standby`], for one that replays.
    pub fn get_hot_standby(self) -> Option<(AgentId, AssignmentEpoch)> {
        self.get_standby().filter(|_| self.get_standby_mode() == Some(StandbyMode::Hot))
    }

    /// Like [`Self::get_standby`], for one that waits for its activation.
    pub fn get_waiting_standby(self) -> Option<(AgentId, AssignmentEpoch)> {
        self.get_standby().filter(|_| self.get_standby_mode() != Some(StandbyMode::Hot))
    }

    fn get_standby_mode(self) -> Option<StandbyMode> {
        self.state.get_standby_mode(self.log.worker?)
    }

    /// Returns the space of the process.
    pub fn space(self) -> SpaceId {
        self.log.space
    }

    /// Returns the job of the process.
    pub fn job(self) -> Option<JobId> {
        self.log.job
    }

    /// Returns the id of the last committed checkpoint.
    pub fn get_checkpoint_id(self) -> Option<CheckpointId> {
        self.log.checkpoint.map(|manifest| manifest.mark.id)
    }

    /// Returns the length of the last committed checkpoint, or 0.
    pub fn get_checkpoint_length(self) -> u64 {
        self.log.checkpoint.map_or(0, |manifest| manifest.length)
    }

    /// Returns the lowest id of a peer checkpoint that a recovery may use (R19).
    pub fn get_min_peer_checkpoint(self) -> CheckpointId {
        self.log.get_min_peer_checkpoint()
    }

    /// Returns the newest checkpoint of a worker with several streams of which holders or servers have
    /// every part (R34).
    pub fn get_complete_checkpoint(self) -> Option<CheckpointId> {
        self.get_worker()?.complete_checkpoint
    }

    /// Returns the last incarnations.
    pub fn lineage(self) -> &'a Lineage {
        &self.log.lineage
    }

    /// Returns whether it has ever called `suspend`, or expects to, and so may do that.
    pub fn is_cooperative(self) -> bool {
        self.log.has_ever_suspended || self.log.has_asked_for_suspension()
    }

    /// Returns whether its worker has an assignment, and has yet to open any stream under it.
    pub fn is_starting(self) -> bool {
        self.get_assignment().is_some_and(|record| record.state == AssignmentState::Starting)
    }

    /// Returns whether it is open, and has called neither `suspend` nor `finish`.
    pub fn is_open(self) -> bool {
        matches!(self.log.state, LogState::Recovering | LogState::Live)
    }

    /// Returns whether it is open, and has reached the frontier.
    pub fn is_live(self) -> bool {
        self.log.state == LogState::Live
    }

    /// Returns whether it has called `suspend` under the current assignment.
    pub fn has_suspended(self) -> bool {
        self.log.state == LogState::Suspended
    }

    /// Returns whether it has called `finish` under the current assignment.
    pub fn is_marked(self) -> bool {
        self.log.state == LogState::Marked
    }

    /// Returns whether every stream of its worker is marked, so that only the exit is missing.
    pub fn is_finishing(self) -> bool {
        self.get_assignment().is_some_and(|record| record.state == AssignmentState::Finishing)
    }

    pub(super) fn summarize_state(self) -> ProcessState {
        match (self.log.state, self.get_worker().map(|worker| worker.state)) {
            (LogState::Recovering, _) => ProcessState::Recovering,
            (LogState::Live, _) => ProcessState::Running,
            (LogState::Suspended, _) | (_, Some(WorkerState::Suspended)) => ProcessState::Suspended,
            (LogState::Marked, _) | (_, Some(WorkerState::Exited)) => ProcessState::Finishing,
            (_, Some(WorkerState::Failed)) => ProcessState::Failed,
            (_, Some(WorkerState::Assigned)) => ProcessState::Starting,
            (_, Some(WorkerState::Stopped | WorkerState::Queued) | None) => ProcessState::Pending,
        }
    }
}

impl ControlState {
    /// Returns a process, unless it has finished.
    pub fn get_process(&self, id: ProcessId) -> Option<Process<'_>> {
        Some(Process { state: self, id, log: self.tables.logs.get(&id)? })
    }

    /// Returns the number of processes that have not finished.
    pub fn count_unfinished_processes(&self) -> u64 {
        self.tables.logs.len() as u64
    }

    /// Iterates over the processes that have not finished.
    pub fn unfinished_processes(&self) -> impl Iterator<Item = (ProcessId, Process<'_>)> {
        self.tables.logs.iter().map(|(&id, log)| (id, Process { state: self, id, log }))
    }

    /// Returns the worker that is alive, if `incarnation` of its stream `id` is.
    pub fn get_lease_owner(&self, id: ProcessId, incarnation: Incarnation) -> Option<ProcessId> {
        // A replaced worker has the current incarnation until its successor opens.
        Some(self.check_opener(id, incarnation).ok()?.worker.unwrap_or(id))
    }
}
