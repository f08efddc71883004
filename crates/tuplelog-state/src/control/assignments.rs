//! Assigns workers to agents, and ends assignments.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::gang::DeviceIndexes;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::{Assignment, AssignmentId, StandbyMode};

use super::agents::SlotKind;
use super::barrier::ReplayBarrier;
use super::gangs::GangMachine;
use super::logs::LogState;
use super::table::{Diff, Table};
use super::workers::{LaunchSource, WorkerState};
use super::{ControlState, LeaseExpiry, ProcessPlacement};

/// The one execution of a worker that may open its streams.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct AssignmentRecord {
    /// The agent that runs the command.
    pub agent: AgentId,
    pub epoch: AssignmentEpoch,
    /// See [`Assignment::placement_token`].
    pub placement_token: u64,
    /// The epoch whose end started this assignment, on the same agent.
    pub restarted_epoch: Option<AssignmentEpoch>,
    pub state: AssignmentState,
    /// The barrier among the streams of the current incarnation.
    pub barrier: ReplayBarrier,
    /// The machines by index, if the worker is a gang. The first is that of `agent`.
    #[serde(with = "AddedIn::<10>")]
    pub gang: Table<u32, GangMachine>,
}

/// How far the execution of an assignment has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum AssignmentState {
    /// It has opened no stream.
    Starting,
    /// It has started an incarnation.
    Open,
    /// It has marked every stream.
    Finishing,
}

impl AssignmentRecord {
    pub fn new(agent: AgentId, epoch: AssignmentEpoch, placement_token: u64) -> Self {
        let (state, barrier) = (AssignmentState::Starting, ReplayBarrier::default());
        Self {
            agent,
            epoch,
            placement_token,
            restarted_epoch: None,
            state,
            barrier,
            gang: Table::new(),
        }
    }
}

impl ControlState {
    /// Returns the record of `assignment`, unless that has ended.
    pub(super) fn get_assignment(&self, assignment: AssignmentId) -> Option<&AssignmentRecord> {
        let record = self.tables.assignments.get(&assignment.process);
        record.filter(|record| record.epoch == assignment.epoch)
    }

    /// Returns the agent of the worker `id`, if `epoch` is its current assignment.
    pub fn get_assigned_agent(&self, id: ProcessId, epoch: AssignmentEpoch) -> Option<AgentId> {
        Some(self.get_assignment(AssignmentId { process: id, epoch })?.agent)
    }

    pub(super) fn get_assignment_mut(&mut self, id: ProcessId) -> &mut AssignmentRecord {
        self.tables.assignments.get_mut(&id).expect("the worker is assigned")
    }

    pub(super) fn set_assignment_state(&mut self, id: ProcessId, state: AssignmentState) {
        self.get_assignment_mut(id).state = state;
    }

    pub(super) fn allocate_epoch(&mut self, id: ProcessId) -> AssignmentEpoch {
        let worker = self.get_worker_mut(id);
        worker.last_epoch = worker.last_epoch.next();
        worker.last_epoch
    }

    /// The worker keeps the devices that it or its standby has on any of `agents`.
    pub(super) fn assign_worker(
        &mut self,
        id: ProcessId,
        agents: &[AgentId],
        epoch: AssignmentEpoch,
        placement_token: u64,
        assignment_bytes: usize,
    ) {
        let shape = self.get_shape(id);
        let choose_reservation = |agent| self.agents()[agent].choose_reservation(id, shape);
        let reservations = Vec::from_iter(agents.iter().map(choose_reservation));
        self.unassign_worker(id, WorkerState::Assigned);
        let mut record = AssignmentRecord::new(agents[0], epoch, placement_token);
        for ((index, &agent), reservation) in (0..).zip(agents).zip(reservations) {
            if shape.is_gang() {
                record.gang.insert(index, GangMachine { agent, endpoint: None, exit: None });
            }
            self.tables.agents.add_process(agent, id, assignment_bytes);
            self.tables.agents.add_reservation(agent, id, reservation);
        }
        self.tables.assignments.insert(id, record);
    }

    /// Takes a worker from its agent or out of the queue, and gives it `state`. That closes its streams,
    /// and so discards their marks.
    pub(super) fn unassign_worker(&mut self, id: ProcessId, state: WorkerState) {
        self.end_standby(id);
        let worker = self.get_worker_mut(id);
        let (job, slot_kind) = (worker.job, worker.slot_kind);
        if std::mem::replace(&mut worker.state, state) == WorkerState::Queued {
            self.tables.agents.dequeue_process(slot_kind, job, id);
            self.get_job_mut(job).pending_count -= 1;
        }
        if let Some(assignment) = self.tables.assignments.remove(&id) {
            assignment.iter_agents().for_each(|agent| self.tables.agents.remove_process(agent, id));
            if !assignment.gang.is_empty() {
                self.tables.exited_gangs.remove(&id);
                self.get_worker_mut(id).previous_agents = assignment.iter_agents().collect();
            }
            for stream in self.list_streams(id) {
                self.get_log_mut(stream).state = LogState::Closed;
            }
        }
    }

    /// Ends the assignment of a worker, and lets it wait for a slot if its job is active.
    pub(super) fn requeue_worker(&mut self, id: ProcessId) {
        let (job, slot_kind) = (self.tables.workers[&id].job, self.tables.workers[&id].slot_kind);
        if !self.tables.jobs.records[&job].is_active() {
            return self.unassign_worker(id, WorkerState::Stopped);
        }
        self.unassign_worker(id, WorkerState::Queued);
        self.get_job_mut(job).pending_count += 1;
        self.tables.agents.enqueue_process(slot_kind, job, id);
    }

    pub(super) fn place_worker(&mut self, placement: ProcessPlacement, token: u64) {
        let ProcessPlacement {
            process: id, epoch, agent, assignment_bytes, previous_agent, ..
        } = placement;
        let agents = Vec::from_iter([agent].into_iter().chain(placement.further_agents));
        let Some(worker) = self.tables.workers.get(&id) else { return };
        let current_agent = self.tables.assignments.get(&id).map(|assignment| assignment.agent);
        let is_drain = self.find_draining_agent(id).is_some();
        let needs_agent = match current_agent {
            // A worker that has called `suspend` leaves its agent by exiting.
            Some(_) => (previous_agent == current_agent || is_drain) && !self.is_stopping(id),
            None => worker.state == WorkerState::Queued,
        };
        let has_slot = self.can_place_worker(id, &agents);
        let is_activation = self.get_waiting_standby(id) == Some((agent, epoch));
        if !needs_agent || !(is_activation || has_slot && worker.last_epoch.next() == epoch) {
            return;
        }
        if current_agent.is_some() {
            let cause =
                if is_drain { InterruptionCause::Drain } else { InterruptionCause::Evacuation };
            self.record_interruption(id, cause);
            self.get_worker_mut(id).slot_kind = SlotKind::Spare;
        }
        if is_activation {
            return self.activate_standby(id);
        }
        let epoch = self.allocate_epoch(id);
        self.assign_worker(id, &agents, epoch, token, assignment_bytes);
    }

    /// Returns whether `agents` are as many as the worker `id` needs, and each has capacity or is one of its gang.
    fn can_place_worker(&self, id: ProcessId, agents: &[AgentId]) -> bool {
        let shape = self.get_shape(id);
        let has_capacity = |agent| {
            let agent = self.agents().get(agent);
            agent.is_some_and(|row| row.can_take(&shape) || row.has_gang(id) && row.is_usable())
        };
        [agents.len(), BTreeSet::from_iter(agents).len()] == [shape.machine_count as usize; 2]
            && agents.iter().all(has_capacity)
    }

    /// Starts the next assignment on the same agent, which kills the worker if it still runs. It counts
    /// as no failure.
    pub(super) fn restart_worker(&mut self, id: ProcessId) {
        if self.stop_suspended_worker(id) {
            return;
        }
        let AssignmentRecord { agent, epoch, placement_token, .. } = self.tables.assignments[&id];
        let assignment_bytes = self.agents()[&agent].processes[&id];
        let next_epoch = self.allocate_epoch(id);
        self.assign_worker(
            id,
            &self.list_agents(id),
            next_epoch,
            placement_token,
            assignment_bytes,
        );
        self.get_assignment_mut(id).restarted_epoch = Some(epoch);
    }

    /// Restarts a worker for an operator, unless `assignment` has ended.
    pub(super) fn restart_assignment(&mut self, assignment: AssignmentId) {
        if self.get_assignment(assignment).is_some() {
            self.record_interruption(assignment.process, InterruptionCause::Restart);
            self.restart_worker(assignment.process);
        }
    }

    /// Ends the assignment of a worker, and lets it wait for any kind of slot.
    pub(super) fn displace_worker(&mut self, id: ProcessId) {
        assert!(self.tables.assignments.contains_key(&id), "the queue is ordered by `slot_kind`");
        self.get_worker_mut(id).slot_kind = SlotKind::Spare;
        if !self.stop_suspended_worker(id) {
            self.requeue_worker(id);
        }
    }

    pub(super) fn expire_leases(&mut self, expiry: LeaseExpiry) {
        expiry.lost_agents.into_iter().for_each(|agent| self.tables.agents.mark_lost(agent));
        for (AssignmentId { process: id, epoch }, silence) in expiry.lost_assignments {
            if self.get_assigned_agent(id, epoch).and(self.find_lost_agent(id)).is_some() {
                self.record_silent_interruption(id, InterruptionCause::LeaseExpiry, silence);
                self.displace_worker(id);
            }
        }
        for (AssignmentId { process: id, epoch }, silence) in expiry.activated_standbys {
            if self.get_waiting_standby(id).is_some_and(|standby| standby.1 == epoch)
                && (self.tables.assignments.get(&id))
                    .is_some_and(|original| self.tables.agents.is_lost(original.agent))
            {
                self.record_silent_interruption(id, InterruptionCause::LeaseExpiry, silence);
                self.activate_standby(id);
            }
        }
        expiry.forgotten_agents.into_iter().for_each(|id| self.tables.agents.forget_if_idle(id));
    }

    fn get_waiting_standby(&self, id: ProcessId) -> Option<(AgentId, AssignmentEpoch)> {
        self.get_process(id)?.get_waiting_standby()
    }

    /// Returns the rank of the worker `id`, and the size of its group.
    pub(super) fn get_group_position(&self, id: ProcessId) -> Option<(u32, u32)> {
        let worker = self.tables.workers.get(&id)?;
        Some(match worker.launch {
            LaunchSource::Group { group_index, rank } => {
                // A rank that `job scale` has added is past the submitted count.
                let count = self.tables.jobs.records[&worker.job].groups[group_index].count;
                (rank, count.max(rank + 1))
            }
            LaunchSource::Spawned { .. } => (0, 1),
        })
    }

    /// Returns the assignment of a worker for `agent`, which is one of its own.
    pub(super) fn build_assignment(&self, id: ProcessId, agent: AgentId) -> Option<Assignment> {
        let record = self.tables.assignments.get(&id)?;
        let gang = record.build_gang_assignment(agent, self.get_shape(id).slots_per_machine);
        let (gang, has_started) = gang.unzip();
        Some(Assignment {
            epoch: record.epoch,
            is_opened: has_started.unwrap_or(record.state != AssignmentState::Starting),
            devices: self.agents()[&agent].get_devices(id),
            gang: gang.map(Box::new),
            ..self.build_next_assignment(id)?
        })
    }

    /// Returns the next assignment of a worker.
    pub fn build_next_assignment(&self, id: ProcessId) -> Option<Assignment> {
        let (worker, log) = (self.tables.workers.get(&id)?, &self.tables.logs[&id]);
        let job = &self.tables.jobs.records[&worker.job];
        let group = worker.launch.get_group_index().map(|index| &job.groups[index]);
        let mut launch = group.map(|group| group.launch.clone()).unwrap_or_default();
        if let LaunchSource::Spawned { command, .. } = &worker.launch {
            launch.command = command.to_vec();
        }
        let (rank, size) = self.get_group_position(id)?;
        let current = self.tables.assignments.get(&id);
        Some(Assignment {
            process: id,
            epoch: worker.last_epoch.next(),
            // The placeholder has the longest encoding, because the scheduler measures this value.
            placement_token: current.map_or(u64::MAX, |assignment| assignment.placement_token),
            incarnation: log.incarnation,
            is_opened: false,
            job: worker.job,
            space: self.tables.spaces.records[&log.space].space.name.clone(),
            name: log.name.to_string(),
            rank,
            size,
            launch,
            is_spawned: matches!(worker.launch, LaunchSource::Spawned { .. }),
            stream_count: self.count_declared_streams(worker),
            program_files: group.map(|group| group.program_files.clone()).unwrap_or_default(),
            output_directory: job.output_directory.clone(),
            standby_mode: None,
            uses_hot_standbys: self.get_declared_standby_mode(worker) == StandbyMode::Hot,
            has_spares: self.has_spares(worker),
            prefetch_queries: Vec::new(),
            devices: DeviceIndexes::default(),
            gang: None,
        })
    }
}
