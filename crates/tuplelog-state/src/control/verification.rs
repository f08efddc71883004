//! The hold after every worker of a job has stopped, until the program has accepted every log (R26).
//!
//! The program may have changed. If one process logged calls of the new program while another could
//! replay only with the old one, neither version could continue the job.
//!
//! A *member* is a process of the job. A *child* is a further handle that the worker of a member has
//! opened. The hold ends when each of them has checked its log. An empty log says nothing about the
//! checkpoint before it, so in that case the worker must also reach a call or a checkpoint, with any of
//! its handles.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, JobId, ProcessId};
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::{ControlState, Process};

/// What the hold of a job waits for, by member. It is empty if the job is not held.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Verification(BTreeMap<ProcessId, AwaitedWorker>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct AwaitedWorker {
    /// Its processes that have yet to check their logs, each with its last incarnation before the hold.
    logs: BTreeMap<ProcessId, Incarnation>,
    /// Whether it has yet to reach a call.
    needs_call: bool,
    /// Whether one of its handles has had to wait for the hold, and so may block the others.
    has_waited: bool,
    /// Whether it has created a child before checking its logs. The earlier execution did not use that
    /// name there, so the names of this program differ between executions.
    has_unique_names: bool,
}

impl Verification {
    pub fn is_complete(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_awaited(&self) -> impl Iterator<Item = ProcessId> + Clone {
        self.0.iter().flat_map(|(&member, worker)| {
            worker.logs.keys().copied().chain(worker.logs.is_empty().then_some(member))
        })
    }

    fn update_worker(&mut self, member: ProcessId, update: impl FnOnce(&mut AwaitedWorker)) {
        let worker = self.0.entry(member).or_default();
        update(worker);
        if worker.logs.is_empty() && !worker.needs_call {
            self.0.remove(&member);
        }
    }
}

impl ControlState {
    /// Returns the member whose worker runs process `id`, which is `id` itself unless that is a child,
    /// and the job of that member.
    pub fn get_member(&self, id: ProcessId) -> Option<(ProcessId, JobId)> {
        let process = self.get_process(id)?;
        let member = if process.job.is_some() { id } else { process.worker? };
        Some((member, self.get_process(member)?.job?))
    }

    /// Iterates over the members of `job` whose workers have not exited after a `finish`.
    pub fn iter_members(&self, job: JobId) -> impl Iterator<Item = &Process> {
        let members = self.tables.jobs.records.get(&job).into_iter().flat_map(|job| &job.remaining);
        members.map(|id| &self.tables.processes[id])
    }

    /// Lists the members of `job` and their children.
    pub(super) fn list_handles(&self, job: JobId) -> Vec<ProcessId> {
        let is_handle = |&id: &ProcessId| self.get_member(id).is_some_and(|(_, it)| it == job);
        self.unfinished_processes().map(|(id, _)| id).filter(is_handle).collect()
    }

    fn get_verification(&self, job: JobId) -> Option<&Verification> {
        Some(&self.tables.jobs.records.get(&job)?.verification).filter(|it| !it.is_complete())
    }

    fn get_verification_mut(&mut self, job: JobId) -> &mut Verification {
        &mut self.tables.jobs.get_mut(job).expect("the job of a process exists").verification
    }

    /// Returns the revision of `job`, if it is held.
    pub fn get_held_revision(&self, job: JobId) -> Option<u64> {
        self.get_verification(job).map(|_| self.tables.jobs.records[&job].revision)
    }

    /// Awaits each process of `job` that may have a log, if an agent will start its worker.
    pub(super) fn begin_verification(&mut self, job: JobId) {
        let mut verification = Verification::default();
        for id in self.list_handles(job) {
            let (member, _) = self.get_member(id).expect("a handle has a member");
            let [process, parent] = [id, member].map(|id| &self.tables.processes[&id]);
            let will_start = !parent.is_finished()
                && (parent.agent.is_some() || self.tables.agents.is_waiting(job, member));
            if will_start && process.incarnation > Incarnation(0) {
                verification
                    .update_worker(member, |it| _ = it.logs.insert(id, process.incarnation));
            }
        }
        *self.get_verification_mut(job) = verification;
    }

    /// Holds a running job whose workers may all be gone, as after a restart of its cluster.
    pub(super) fn hold_silent_job(&mut self, job: JobId) {
        let job_record = self.tables.jobs.get(job);
        if job_record.is_ok_and(|it| it.is_active() && it.verification.is_complete()) {
            self.begin_verification(job);
        }
    }

    fn get_awaited_worker(&self, id: ProcessId) -> Option<&AwaitedWorker> {
        let (member, job) = self.get_member(id)?;
        self.get_verification(job)?.0.get(&member)
    }

    /// Returns the last incarnation of process `id` before the hold, if its log is awaited.
    fn get_awaited_log(&self, id: ProcessId) -> Option<Incarnation> {
        self.get_awaited_worker(id)?.logs.get(&id).copied()
    }

    fn update_worker_of(&mut self, id: ProcessId, update: impl FnOnce(&mut AwaitedWorker)) {
        if let Some((member, job)) = self.get_member(id) {
            self.get_verification_mut(job).update_worker(member, update);
        }
    }

    /// Returns whether `incarnation` of process `id` predates the hold of its job, and has not ended.
    /// The last renewal of a killed worker may arrive after the report of its exit.
    pub fn is_survivor(&self, id: ProcessId, incarnation: Incarnation) -> bool {
        self.get_awaited_log(id) == Some(incarnation)
            && self.get_process(id).is_some_and(|process| {
                process.is_open()
                    && process.incarnation == incarnation
                    && process.stopped_incarnation < incarnation
            })
    }

    /// Ends a hold that a running worker has outlived, because that worker never checks its log.
    pub(super) fn report_survivor(&mut self, id: ProcessId, incarnation: Incarnation) {
        if let Some((_, job)) = self.get_member(id).filter(|_| self.is_survivor(id, incarnation)) {
            *self.get_verification_mut(job) = Verification::default();
        }
    }

    /// Records that `worker` has opened process `id`, which is then awaited from that worker.
    pub(super) fn set_worker(
        &mut self,
        id: ProcessId,
        worker: Option<ProcessId>,
        epoch: Option<AssignmentEpoch>,
    ) {
        let (awaited_log, job) = (self.get_awaited_log(id), self.get_member(id).map(|it| it.1));
        self.update_worker_of(id, |it| _ = it.logs.remove(&id));
        let process = self.tables.processes.get_mut(&id).expect("an open process exists");
        (process.worker, process.worker_epoch) = (worker, epoch);
        let has_unique_name = self.has_unique_name(id);
        let awaited_log = awaited_log.filter(|_| self.get_member(id).map(|it| it.1) == job);
        self.update_worker_of(id, |it| {
            it.logs.extend(awaited_log.map(|incarnation| (id, incarnation)));
            it.has_unique_names |= has_unique_name;
        });
    }

    fn has_unique_name(&self, id: ProcessId) -> bool {
        let process = &self.tables.processes[&id];
        (process.job, process.incarnation) == (None, Incarnation(1))
            && self.get_awaited_worker(id).is_some_and(|worker| !worker.logs.is_empty())
    }

    /// Returns whether the current incarnation of process `id` must not go beyond its log. No version
    /// will replay a child with a unique name, which would only block the replay of its worker.
    pub(super) fn is_held(&self, id: ProcessId) -> bool {
        let job = self.get_member(id).map(|(_, job)| &self.tables.jobs.records[&job]);
        job.is_some_and(|job| job.is_active() && !job.verification.is_complete())
            && !self.has_unique_name(id)
    }

    pub(super) fn advance_verification(&mut self, id: ProcessId, progress: RecoveryProgress) {
        // A delayed report from before the hold says nothing about the program that runs now.
        if self.get_awaited_log(id) == Some(self.tables.processes[&id].incarnation) {
            return;
        }
        match progress {
            RecoveryProgress::Replaying { frontier, restore_point, .. }
                if frontier > restore_point => {}
            RecoveryProgress::Replaying { restored, .. } => self.update_worker_of(id, |worker| {
                worker.needs_call |= worker.logs.remove(&id).is_some() && restored.is_some();
            }),
            RecoveryProgress::Live => self.update_worker_of(id, |it| _ = it.logs.remove(&id)),
            RecoveryProgress::Waiting => {
                if self.get_awaited_worker(id).is_some_and(|worker| worker.has_unique_names) {
                    self.abandon_unopened_children(id);
                }
                self.update_worker_of(id, |it| (it.needs_call, it.has_waited) = (false, true));
            }
        }
    }

    pub(super) fn stop_awaiting_verification(&mut self, id: ProcessId) {
        let is_member = self.get_member(id).is_some_and(|(member, _)| member == id);
        self.update_worker_of(id, |worker| match is_member {
            true => *worker = AwaitedWorker::default(),
            false => _ = worker.logs.remove(&id),
        });
    }

    /// Neither this hold nor the next waits for a child that the worker of `id` has not opened again.
    fn abandon_unopened_children(&mut self, id: ProcessId) {
        let logs = self.get_awaited_worker(id).map(|worker| worker.logs.clone());
        for (child, incarnation) in logs.unwrap_or_default() {
            let is_unopened = |it: &Process| (it.job, it.incarnation) == (None, incarnation);
            if self.get_process(child).is_none_or(is_unopened) {
                self.update_worker_of(id, |worker| _ = worker.logs.remove(&child));
                self.tables.processes.entry(child).and_modify(|process| process.worker = None);
            }
        }
    }

    /// Iterates over the members of a held job whose workers are starting or replaying. The hold
    /// waits for these without a timeout: each reaches the end of its log, or fails.
    pub fn iter_replaying_members(&self, job: JobId) -> impl Iterator<Item = ProcessId> {
        let members = self.tables.jobs.records.get(&job).into_iter().flat_map(|job| &job.remaining);
        members.copied().filter(|id| {
            let process = &self.tables.processes[id];
            // A standby that a child has promoted may never use the handle of its member again.
            let is_starting =
                process.state == ProcessState::Starting && process.epoch != process.standby_epoch;
            (is_starting || process.state == ProcessState::Recovering)
                && process.agent.is_some()
                && process.incarnation > Incarnation(0)
        })
    }

    /// Returns whether a worker of `job` has opened a child and may be computing within its log. The
    /// hold waits for that without a timeout too.
    pub fn has_replaying_child(&self, job: JobId) -> bool {
        let workers = self.get_verification(job).into_iter().flat_map(|it| &it.0);
        workers.filter(|(_, worker)| !worker.has_waited).any(|(member, worker)| {
            let is_reopened = |(&id, &incarnation): (&ProcessId, &Incarnation)| {
                id != *member && self.get_process(id).is_some_and(|it| it.incarnation > incarnation)
            };
            self.tables.processes[member].agent.is_some() && worker.logs.iter().any(is_reopened)
        })
    }

    /// Ends a stall of the hold. Only the program knows whether it will reach a call or open a child
    /// again, so a worker that has a slot is awaited no longer, and gives that slot to one that has none.
    pub(super) fn expire_verification(&mut self, job: JobId) {
        let Some(verification) = self.get_verification(job).cloned() else { return };
        let record = &self.tables.jobs.records[&job];
        if !record.is_active()
            || self.iter_replaying_members(job).next().is_some()
            || self.has_replaying_child(job)
        {
            return;
        }
        let mut waiting_members = Vec::new();
        for member in verification.0.into_keys() {
            if self.tables.agents.is_waiting(job, member) {
                waiting_members.push(member);
            } else if self.tables.processes[&member].agent.is_some() {
                self.abandon_unopened_children(member);
                self.stop_awaiting_verification(member);
            }
        }
        let mut slots = self.tables.jobs.list_remaining(job);
        slots.retain(|id| {
            let process = &self.tables.processes[id];
            process.is_open() && process.agent.is_some_and(|id| self.agents()[&id].is_usable())
        });
        for (waiting, verified) in waiting_members.into_iter().zip(slots) {
            let agent = self.tables.processes[&verified].agent.expect("it has a slot");
            let assignment_bytes = self.agents()[&agent].processes[&verified];
            self.requeue_process(verified);
            self.assign_process(waiting, agent, assignment_bytes);
        }
    }

    /// Returns the job whose hold `incarnation` of process `id` still waits for. A deposed leader gives
    /// no wrong answer: if it knows the incarnation, it knows the hold that preceded its open.
    pub fn get_holding_job(
        &self,
        id: ProcessId,
        incarnation: Incarnation,
    ) -> Result<Option<JobId>, Refusal> {
        let process = match self.get_process(id) {
            Some(process) if process.incarnation >= incarnation => process,
            None if id <= self.tables.last_process => return Err(Refusal::Finished),
            _ => return Err(Refusal::Busy(BusyCause::Overloaded)),
        };
        let job = self.get_member(id).map(|(_, job)| job);
        let is_resumed = job.is_some_and(|job| self.tables.jobs.records[&job].is_active())
            && incarnation <= process.stopped_incarnation;
        if is_resumed || incarnation < process.incarnation {
            return Err(Refusal::Fenced { current: process.incarnation });
        }
        Ok(job.filter(|&job| self.get_verification(job).is_some()))
    }
}
