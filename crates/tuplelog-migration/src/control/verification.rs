//! The hold after every worker of a job has stopped, until the program has accepted every log (R26).
//!
//! The program may have changed. If one process logged calls of the new program while another could
//! replay only with the old one, neither version could continue the job.
//!
//! A *member* is a process of the job. A *child* is a further handle that the worker of a member has
//! opened. The hold ends when each of them has checked its log. An empty log says nothing about the
//! checkpoint before it, so in that case the worker must also reach a call or a checkpoint, with any of
//! its handles.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::types::control::RecoveryProgress;
use crate::types::job::ProcessState;
use crate::types::job::{ExitCause, is_shell_process_name};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{AssignmentEpoch, Incarnation, JobId, ProcessId};

use super::hold_slots::SlotLoans;
use super::{ControlState, Process, SilenceCause};

/// The last hold of a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    /// What it waits for, by member. It is empty if the job is not held.
    pub workers: BTreeMap<ProcessId, AwaitedWorker>,
    /// The processes that had checked their logs when the job fell silent. A renewal confirms each.
    pub unconfirmed: BTreeSet<ProcessId>,
    pub is_after_resume: bool,
    /// See [`SilenceCause::Crash`].
    pub deadline: Option<Duration>,
    /// The previous `accepted_incarnation` of each process, if an operator has accepted a divergence.
    pub replaced_acceptances: BTreeMap<ProcessId, Option<Incarnation>>,
    /// The held children that did not belong to the job before.
    pub new_children: BTreeSet<ProcessId>,
    pub loans: SlotLoans,
    /// Whether a worker has failed in it.
    #[serde(with = "AddedIn::<5>")]
    pub has_failure: bool,
    /// The finished handles that a worker has first tried to open again in it.
    #[serde(with = "AddedIn::<6>")]
    pub refused_handles: BTreeSet<ProcessId>,
    /// The children that were created in it, and of which no incarnation could bypass it. They have no log.
    #[serde(with = "AddedIn::<6>")]
    pub unused_children: BTreeSet<ProcessId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AwaitedWorker {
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
    pub(crate) fn is_complete(&self) -> bool {
        self.workers.is_empty()
    }

    fn update_worker(&mut self, member: ProcessId, update: impl FnOnce(&mut AwaitedWorker)) {
        let worker = self.workers.entry(member).or_default();
        update(worker);
        if worker.logs.is_empty() && !worker.needs_call {
            self.workers.remove(&member);
        }
    }
}

impl ControlState {
    /// Returns the member whose worker runs process `id`, which is `id` itself unless that is a child,
    /// and the job of that member.
    pub(crate) fn get_member(&self, id: ProcessId) -> Option<(ProcessId, JobId)> {
        let process = self.get_process(id)?;
        let member = if process.job.is_some() { id } else { process.worker? };
        Some((member, self.get_process(member)?.job?))
    }

    /// Iterates over the members of `job` whose workers have not exited after a `finish`.
    pub(crate) fn iter_members(&self, job: JobId) -> impl Iterator<Item = &Process> {
        let members = self.tables.jobs.records.get(&job).into_iter().flat_map(|job| &job.remaining);
        members.map(|id| &self.tables.processes[id])
    }

    /// Lists the members of `job` and their children.
    pub(super) fn list_handles(&self, job: JobId) -> Vec<ProcessId> {
        let is_handle =
            |&id: &ProcessId| self.get_member(id).is_some_and(|(_, other)| other == job);
        self.unfinished_processes().map(|(id, _)| id).filter(is_handle).collect()
    }

    fn get_verification(&self, job: JobId) -> Option<&Verification> {
        Some(&self.tables.jobs.records.get(&job)?.verification).filter(|row| !row.is_complete())
    }

    pub(super) fn get_verification_mut(&mut self, job: JobId) -> &mut Verification {
        &mut self.tables.jobs.get_mut(job).expect("the job of a process exists").verification
    }

    /// Returns the revision of `job`, if it is held.
    pub(crate) fn get_held_revision(&self, job: JobId) -> Option<u64> {
        self.get_verification(job).map(|_| self.tables.jobs.records[&job].revision)
    }

    /// Returns the Unix time at which the hold of `job` ends, whatever it still awaits.
    pub(crate) fn get_hold_deadline(&self, job: JobId) -> Option<Duration> {
        self.get_verification(job)?.deadline
    }

    /// Returns whether `member` of `job` has a worker, or will get one.
    pub(super) fn will_run(&self, job: JobId, member: ProcessId) -> bool {
        let process = &self.tables.processes[&member];
        !process.is_finished()
            && (process.agent.is_some() || self.tables.agents.is_waiting(job, member))
    }

    /// Awaits each process of `job` that may have a log, if an agent will start its worker and the
    /// hold has not stopped that itself. Returns those that were not awaited.
    fn await_logs(&mut self, job: JobId) -> Vec<ProcessId> {
        let mut added = self.list_handles(job);
        added.retain(|&id| {
            let (member, _) = self.get_member(id).expect("a handle has a member");
            let incarnation = self.tables.processes[&id].incarnation;
            let is_added = incarnation > Incarnation(0)
                && !is_shell_process_name(&self.tables.processes[&id].name)
                && self.will_run(job, member)
                && self.get_awaited_log(id).is_none()
                && !self.get_verification_mut(job).loans.evicted.contains(&member);
            if is_added {
                self.update_worker_of(id, |worker| _ = worker.logs.insert(id, incarnation));
            }
            is_added
        });
        added
    }

    /// Begins the hold of a resumed job.
    pub(super) fn begin_verification(&mut self, job: JobId) {
        *self.get_verification_mut(job) =
            Verification { is_after_resume: true, ..Verification::default() };
        self.await_logs(job);
        for member in self.tables.jobs.list_remaining(job) {
            let handles = self.list_replayed_handles(member);
            if !handles.is_empty() && self.will_run(job, member) {
                self.update_worker_of(member, |worker| worker.logs.extend(handles));
            }
        }
    }

    /// Undoes what the last hold of `job` has recorded, if the job stopped before it ended. Nothing was
    /// logged then, so no log needs its acceptances or refusals, and its new children belong to no program.
    pub(super) fn revert_unfinished_hold(&mut self, job: JobId) {
        let Some(verification) = self.get_verification(job).cloned() else { return };
        // An acceptance lets every child bypass the hold, and a worker that has finished outlives a stop.
        for id in verification.unused_children {
            if verification.replaced_acceptances.is_empty() && self.check_opener(id).is_err() {
                self.delete_unused_process(id);
            }
        }
        for (id, accepted) in verification.replaced_acceptances {
            if let Some(process) = self.get_process_row_mut(id) {
                process.accepted_incarnation = accepted;
            }
        }
        for id in verification.refused_handles {
            if let Some(process) = self.get_process_row_mut(id) {
                process.retention.was_refused = false;
            }
        }
        for id in verification.new_children {
            if self.get_member(id).is_some_and(|(_, other)| other == job) {
                self.tables.processes.entry(id).and_modify(|process| process.worker = None);
            }
        }
    }

    /// Holds a running job whose workers may all be gone, as after a restart of its cluster. If it is
    /// held already, its verified workers must show that they still run the program that was verified.
    pub(super) fn hold_silent_job(&mut self, job: JobId, cause: SilenceCause) {
        let Some(record) = self.tables.jobs.get_mut(job).filter(|row| row.is_active()) else {
            return;
        };
        let deadline = match cause {
            SilenceCause::Crash { deadline } => Some(deadline),
            SilenceCause::Outage | SilenceCause::ClusterRestart => None,
        };
        if record.verification.is_complete() {
            record.logged_commands = None;
            record.verification = Verification { deadline, ..Verification::default() };
            self.await_logs(job);
            return;
        }
        record.verification.deadline.take_if(|_| deadline.is_none());
        if cause == SilenceCause::ClusterRestart {
            record.verification.loans.evicted.clear();
        }
        let added = self.await_logs(job);
        self.get_verification_mut(job).unconfirmed.extend(added);
    }

    pub(super) fn end_hold_at_deadline(&mut self, job: JobId) {
        if self.get_hold_deadline(job).is_some() {
            self.end_verification(job);
        }
    }

    fn end_verification(&mut self, job: JobId) {
        self.get_verification_mut(job).workers.clear();
        self.return_lent_slots(job);
    }

    /// A worker that fails before its frontier may have diverged, so the hold no longer has a deadline.
    pub(super) fn record_failure_in_hold(&mut self, member: ProcessId) {
        let process = &self.tables.processes[&member];
        if let Some(job) = process.job.filter(|_| !process.is_live()) {
            self.get_verification_mut(job).deadline = None;
        }
    }

    /// Voids the checkpoints of all replays in the hold in which the worker of `member` has failed, if any.
    /// The program may have changed, and the operator may go back to one that cannot read them.
    pub(super) fn void_replays_of_hold(&mut self, member: ProcessId) {
        let job = self.tables.processes[&member].job.filter(|_| self.format >= 5);
        if let Some(job) = job
            && self.get_verification(job).is_some_and(|row| !row.has_failure)
        {
            self.get_verification_mut(job).has_failure = true;
            for id in self.tables.jobs.list_remaining(job) {
                self.void_replay_in_failed_hold(id);
            }
        }
    }

    /// Voids the checkpoints of the replays of process `id` so far, the current one included, in such a hold.
    pub(super) fn void_replay_in_failed_hold(&mut self, id: ProcessId) {
        let verification =
            self.tables.processes[&id].job.and_then(|job| self.get_verification(job));
        if verification.is_some_and(|row| row.has_failure) {
            self.tables
                .processes
                .entry(id)
                .and_modify(|row| row.void_replay_incarnation = row.incarnation);
        }
    }

    /// The promotion of the standby of `member` follows its replay. Only the handle `promoted` reports
    /// that, since the others stay read-only until their next change.
    pub(super) fn stop_awaiting_standby_logs(
        &mut self,
        member: ProcessId,
        promoted: Option<ProcessId>,
    ) {
        if self.get_member(member).is_some_and(|(_, job)| self.get_hold_deadline(job).is_some()) {
            self.update_worker_of(member, |row| row.logs.retain(|&id, _| Some(id) == promoted));
        }
    }

    pub(super) fn has_awaited_logs(&self, id: ProcessId) -> bool {
        self.get_awaited_worker(id).is_some_and(|worker| !worker.logs.is_empty())
    }

    pub(super) fn is_awaited_member(&self, member: ProcessId) -> bool {
        self.get_awaited_worker(member).is_some()
    }

    fn get_awaited_worker(&self, id: ProcessId) -> Option<&AwaitedWorker> {
        let (member, job) = self.get_member(id)?;
        self.get_verification(job)?.workers.get(&member)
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
    pub(crate) fn is_survivor(&self, id: ProcessId, incarnation: Incarnation) -> bool {
        self.get_awaited_log(id) == Some(incarnation)
            && self.get_process(id).is_some_and(|process| {
                process.is_open()
                    && process.incarnation == incarnation
                    && process.stopped_incarnation < incarnation
            })
            && self.check_opener(id).is_ok()
    }

    /// Returns whether the assigned worker of `member` was live when the hold of its job began. It may
    /// only be cut off, and have work that no log holds.
    pub(crate) fn has_worker_from_before_hold(&self, member: ProcessId) -> bool {
        let Some((_, job)) = self.get_member(member) else { return false };
        let Some(verification) = self.get_verification(job) else { return false };
        let logs = verification.workers.get(&member).into_iter().flat_map(|worker| &worker.logs);
        let is_survivor = |(id, incarnation): (&ProcessId, &Incarnation)| {
            !verification.unconfirmed.contains(id) && self.is_survivor(*id, *incarnation)
        };
        let is_reopened = |(&id, &incarnation): (&ProcessId, &Incarnation)| {
            self.get_process(id).is_some_and(|process| process.incarnation > incarnation)
        };
        !self.is_replaying_member(member)
            && logs.clone().any(is_survivor)
            && !logs.clone().any(is_reopened)
    }

    /// Returns whether such a worker is on a lost agent. It keeps its assignment for want of a slot.
    fn has_lost_worker(&self, member: ProcessId) -> bool {
        let process = &self.tables.processes[&member];
        self.format >= 5
            && process.standby_agent.is_none()
            && !self.is_stopping(member)
            && process.agent.is_some_and(|id| self.tables.agents.is_lost(id))
            && self.has_worker_from_before_hold(member)
    }

    /// Ends a hold that a running worker has outlived, because that worker never checks its log. If it
    /// has checked its log in this hold, only that log is awaited no longer.
    pub(super) fn report_survivor(&mut self, id: ProcessId, incarnation: Incarnation) {
        let Some((_, job)) = self.get_member(id).filter(|_| self.is_survivor(id, incarnation))
        else {
            return;
        };
        if !self.get_verification_mut(job).unconfirmed.remove(&id) {
            return self.end_verification(job);
        }
        self.update_worker_of(id, |worker| _ = worker.logs.remove(&id));
        self.return_lent_slots(job);
    }

    /// Records that `worker` has opened process `id`, which is then awaited from that worker. That holds
    /// even if an earlier worker has checked the log, because this one may run another program.
    pub(super) fn set_worker(
        &mut self,
        id: ProcessId,
        worker: Option<ProcessId>,
        epoch: Option<AssignmentEpoch>,
    ) {
        let held_job = self.get_member(id).map(|entry| entry.1);
        let held_job = held_job.filter(|&job| self.get_verification(job).is_some());
        self.update_worker_of(id, |row| _ = row.logs.remove(&id));
        let process = self.tables.processes.get_mut(&id).expect("an open process exists");
        (process.worker, process.worker_epoch, process.abandoning_worker) = (worker, epoch, None);
        let previous = Incarnation(process.incarnation.0 - 1);
        let is_new = self.format >= 6 && previous == Incarnation(0);
        process.sole_worker = worker.filter(|_| is_new || process.sole_worker == worker);
        let was_unused =
            held_job.is_some_and(|job| self.get_verification_mut(job).unused_children.remove(&id));
        self.await_checkpoint(id);
        self.record_handle_name(id);
        let Some((member, job)) = self.get_member(id) else { return };
        let has_unique_name = self.has_unique_name(id);
        self.update_worker_of(id, |row| {
            if held_job == Some(job) && previous > Incarnation(0) {
                row.logs.insert(id, previous);
            }
            row.has_unique_names |= has_unique_name;
        });
        if member != id && (is_new || was_unused) && self.is_held(id) && !self.may_bypass_hold(id) {
            self.get_verification_mut(job).unused_children.insert(id);
        }
        if member != id && !self.is_held(id) {
            self.tables.processes.entry(member).and_modify(|row| row.has_only_own_handle = false);
        } else if member != id && held_job.is_none() {
            self.get_verification_mut(job).new_children.insert(id);
        }
    }

    fn has_unique_name(&self, id: ProcessId) -> bool {
        let process = &self.tables.processes[&id];
        (process.job, process.incarnation) == (None, Incarnation(1))
            && self.has_awaited_logs(id)
            && self.may_bypass_hold(id)
    }

    /// Returns whether the current incarnation of process `id` must not go beyond its log. No version
    /// will replay a child with a unique name, which would only block the replay of its worker.
    pub(super) fn is_held(&self, id: ProcessId) -> bool {
        let job = self.get_member(id).map(|(_, job)| &self.tables.jobs.records[&job]);
        job.is_some_and(|job| job.is_active() && !job.verification.is_complete())
            && !self.has_unique_name(id)
    }

    pub(super) fn advance_verification(&mut self, id: ProcessId, progress: RecoveryProgress) {
        let Some((_, job)) = self.get_member(id) else { return };
        // A delayed report from before the hold says nothing about the program that runs now.
        if self.get_awaited_log(id) == Some(self.tables.processes[&id].incarnation)
            && !(progress == RecoveryProgress::Waiting
                && self.get_verification_mut(job).unconfirmed.contains(&id))
        {
            return;
        }
        match progress {
            RecoveryProgress::Cooperative => {}
            RecoveryProgress::Replaying { frontier, restore_point, .. }
                if frontier > restore_point => {}
            RecoveryProgress::Replaying { restored, .. } => self.update_worker_of(id, |worker| {
                worker.needs_call |= worker.logs.remove(&id).is_some() && restored.is_some();
            }),
            RecoveryProgress::Live => self.update_worker_of(id, |row| _ = row.logs.remove(&id)),
            RecoveryProgress::Waiting => {
                if self.get_awaited_worker(id).is_some_and(|worker| worker.has_unique_names) {
                    self.abandon_unopened_children(id);
                }
                self.update_worker_of(id, |row| (row.needs_call, row.has_waited) = (false, true));
            }
        }
        self.return_lent_slots(job);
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
            let is_unopened = |row: &Process| (row.job, row.incarnation) == (None, incarnation);
            if self.get_process(child).is_none_or(is_unopened) {
                self.update_worker_of(id, |worker| _ = worker.logs.remove(&child));
                self.tables.processes.entry(child).and_modify(|process| {
                    // A process whose worker a migration has only presumed may be an outside one.
                    let is_known = self.format >= 5 && process.worker_epoch.is_some();
                    process.abandoning_worker = process.worker.take().filter(|_| is_known);
                });
            }
        }
    }

    /// Iterates over the members of a held job whose workers are starting or replaying. The hold
    /// waits for these without a timeout: each reaches the end of its log, or fails.
    pub(crate) fn iter_replaying_members(&self, job: JobId) -> impl Iterator<Item = ProcessId> {
        let members = self.tables.jobs.records.get(&job).into_iter().flat_map(|job| &job.remaining);
        members.copied().filter(|&id| self.is_replaying_member(id))
    }

    /// Returns whether the worker of member `id` is starting or replaying.
    pub(crate) fn is_replaying_member(&self, id: ProcessId) -> bool {
        let process = &self.tables.processes[&id];
        // A standby that a child has promoted may never use the handle of its member again.
        let is_starting =
            process.state == ProcessState::Starting && process.epoch != process.standby_epoch;
        (is_starting || process.state == ProcessState::Recovering)
            && process.agent.is_some()
            && process.incarnation > Incarnation(0)
    }

    /// Returns whether a worker of `job` has opened a child and may be computing within its log. The
    /// hold waits for that without a timeout too.
    pub(crate) fn has_replaying_child(&self, job: JobId) -> bool {
        let workers = self.get_verification(job).into_iter().flat_map(|row| &row.workers);
        workers.filter(|(_, worker)| !worker.has_waited).any(|(member, worker)| {
            let is_reopened = |(&id, &incarnation): (&ProcessId, &Incarnation)| {
                id != *member
                    && self.get_process(id).is_some_and(|row| row.incarnation > incarnation)
            };
            self.tables.processes[member].agent.is_some() && worker.logs.iter().any(is_reopened)
        })
    }

    /// Returns whether `id` is a child whose log a new command has yet to check. A cooperative stop leaves no log.
    /// A process that was last opened in format 1 or 2 may be an outside one, which no command opens.
    pub(crate) fn is_required_child(&self, id: ProcessId) -> bool {
        let is_of_job =
            |row: &Process| row.worker_epoch.is_some() || row.last_format_2_call.is_some();
        self.get_awaited_log(id).is_some()
            && is_of_job(&self.tables.processes[&id])
            && self.tables.processes[&id].state != ProcessState::Suspended
            && (self.get_member(id))
                .is_some_and(|(member, job)| member != id && self.must_verify_all_logs(job))
    }

    /// Returns whether the worker of `member` may have opened a further handle. No checkpoint is then due during a
    /// hold, so a worker that only computes would never reach a call or a checkpoint.
    fn may_postpone_checkpoints(&self, member: ProcessId) -> bool {
        !self.tables.processes[&member].has_only_own_handle
            || self.iter_further_handles(member).next().is_some()
    }

    /// Ends a stall of the hold. Only the program knows whether it will reach a call or open a child
    /// again, so a worker that has a slot is awaited no longer, and gives that slot to one that has none.
    /// A worker with a [required child](Self::is_required_child) stays awaited, and fails its job if it waits itself.
    /// A new command also stays awaited until its first call, because it may yet fail to read its checkpoint.
    pub(super) fn expire_verification(&mut self, job: JobId) {
        let Some(verification) = self.get_verification(job).cloned() else { return };
        let record = &self.tables.jobs.records[&job];
        if !record.is_active()
            || self.iter_replaying_members(job).next().is_some()
            || self.has_replaying_child(job)
        {
            return;
        }
        // A paused worker sends no renewal, and must not lose its slot.
        let workers = verification.workers.iter().filter(|(id, _)| !self.has_lost_worker(**id));
        let mut logs = workers.flat_map(|(_, worker)| &worker.logs);
        if logs.any(|(id, &incarnation)| {
            !verification.unconfirmed.contains(id) && self.is_survivor(*id, incarnation)
        }) {
            return self.end_verification(job);
        }
        let requires_calls = self.format >= 7 && self.must_verify_all_logs(job);
        let (mut waiting_members, mut stalled_members) = (Vec::new(), Vec::new());
        for (member, worker) in verification.workers {
            if self.tables.agents.is_waiting(job, member) || self.has_lost_worker(member) {
                waiting_members.push(member);
            } else if self.tables.processes[&member].agent.is_some() {
                match worker.logs.keys().find(|&&id| self.format >= 5 && self.is_required_child(id))
                {
                    Some(child) if worker.has_waited => {
                        let name = self.tables.processes[child].name.to_string();
                        return self.fail_held_job(member, ExitCause::UnverifiedHandle(name));
                    }
                    Some(_) => {}
                    None if requires_calls
                        && worker.needs_call
                        && !worker.has_waited
                        && !self.may_postpone_checkpoints(member) => {}
                    None => stalled_members.push(member),
                }
            }
        }
        for member in stalled_members {
            self.abandon_unopened_children(member);
            self.stop_awaiting_verification(member);
        }
        // A lender would have to recover a second time.
        if verification.deadline.is_none() {
            self.lend_slots(job, waiting_members);
        }
        self.return_lent_slots(job);
    }
}
