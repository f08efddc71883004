//! What a recovery of a process starts from, and how far it has got: checkpoints, reports and accepted
//! divergences.

use crate::control::Refusal;
use crate::types::chunk::CheckpointManifest;
use crate::types::control::RecoveryProgress;
use crate::types::job::ProcessState;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, Sequence};

use super::{ControlState, Process};

impl Process {
    fn mark_live(&mut self) {
        if self.state == ProcessState::Recovering {
            self.state = ProcessState::Running;
        }
    }

    /// A first incarnation reports nothing, and has the frontier 0.
    fn get_reported_frontier(&self) -> Sequence {
        match self.replay {
            Some(RecoveryProgress::Replaying { frontier, .. }) => frontier,
            _ => Sequence(0),
        }
    }
}

impl ControlState {
    /// Applies to the processes of `job`, and to those that its workers have opened.
    pub(super) fn accept_divergence(&mut self, job: JobId) {
        let mut handles = match self.format {
            ..4 => self.list_format_3_handles(job),
            4.. => self.list_handles(job),
        };
        handles.extend(self.iter_members(job).flat_map(|member| &member.retention.handles));
        for id in handles {
            let process = self.get_process_row_mut(id).expect("a listed process exists");
            let replaced = process.accepted_incarnation.replace(process.incarnation);
            let verification = self.get_verification_mut(job);
            if !verification.is_complete() {
                verification.replaced_acceptances.entry(id).or_insert(replaced);
            }
        }
    }

    pub(super) fn report_recovery(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
        mut progress: RecoveryProgress,
    ) -> Result<(), Refusal> {
        let format = self.format;
        let process = self.get_incarnation(id, incarnation)?;
        match progress {
            RecoveryProgress::Live => {
                process.mark_live();
                self.record_recovery(id);
            }
            RecoveryProgress::Waiting => {}
            RecoveryProgress::Cooperative => process.asking_incarnation = incarnation,
            RecoveryProgress::Replaying {
                frontier,
                restore_point,
                restored,
                trailing_miss_count,
                ..
            } => {
                process.lineage.record_frontier(frontier, restore_point);
                process.last_format_2_call.get_or_insert(frontier);
                // A report that arrives after the exit says nothing about that exit.
                let is_new = process.replay.replace(progress).is_none() && process.is_open();
                if is_new && format >= 4 && process.failures.has_restored(restored) {
                    process.lineage.remove_repeated_replay();
                }
                // A handle that only polls advances in every worker, wherever that crashes. The calls before
                // a checkpoint are unknown, so they count as work.
                let first_miss = Sequence(frontier.0.saturating_sub(trailing_miss_count)).next();
                let has_only_missed = trailing_miss_count > 0
                    && first_miss <= process.failures.frontier.next()
                    && !process.failures.is_new_state(restored);
                if is_new
                    && process.failures.record_frontier(frontier, restored, format)
                    && !has_only_missed
                {
                    self.credit_owner_with_progress(id);
                }
            }
        }
        // A repeated `finish` may follow the checkpoint, and never waits, so a hold cannot await a call.
        if let RecoveryProgress::Replaying { restored, .. } = &mut progress
            && self.tables.processes[&id].retention.finish_version.is_some()
        {
            *restored = None;
        }
        match self.format {
            ..4 => self.advance_format_3_hold(id, progress),
            4.. => self.advance_verification(id, progress),
        }
        Ok(())
    }

    pub(super) fn commit_checkpoint(
        &mut self,
        id: ProcessId,
        manifest: CheckpointManifest,
    ) -> Result<(), Refusal> {
        if self.replace_checkpoint(id, manifest)? && !self.is_expected_to_suspend(id) {
            self.stop_awaiting_checkpoint(self.get_supervising_job(id), id);
        }
        Ok(())
    }

    /// A suspension keeps waiting for the exit of the worker, which may be closing its files.
    pub(super) fn suspend_process(
        &mut self,
        id: ProcessId,
        manifest: CheckpointManifest,
    ) -> Result<(), Refusal> {
        if self.replace_checkpoint(id, manifest)? && self.tables.processes[&id].is_open() {
            self.end_standby(id);
            let version = self.feed_version();
            let process = self.get_unfinished(id)?;
            process.retention.suspend_version = version;
            (process.state, process.is_cooperative) = (ProcessState::Suspended, true);
        }
        Ok(())
    }

    /// Returns whether `manifest` is new. Shards trim up to a committed checkpoint, so it is never
    /// replaced by an older one (R3).
    pub(super) fn replace_checkpoint(
        &mut self,
        id: ProcessId,
        manifest: CheckpointManifest,
    ) -> Result<bool, Refusal> {
        self.check_no_standby_is_promoted(id)?;
        let mark = manifest.mark;
        let process = self.get_incarnation(id, mark.id.incarnation)?;
        if let Some(current) = process.checkpoint {
            if current == manifest {
                return Ok(false);
            }
            if mark.id <= current.mark.id || mark.sequence < current.mark.sequence {
                return Err(Refusal);
            }
        }
        process.checkpoint = Some(manifest);
        // A restored checkpoint, or one of the replay, leaves calls of earlier incarnations in the log.
        if mark.sequence >= process.get_reported_frontier() {
            process.accepted_incarnation.take_if(|accepted| *accepted < mark.id.incarnation);
        }
        process.mark_live();
        if process.failures.record_progress(mark.sequence) {
            self.credit_owner_with_progress(id);
        }
        self.tables.feed.publish_checkpoint(id, mark);
        self.record_commit(id);
        Ok(true)
    }

    /// Refuses a checkpoint of process `id` if a standby has replaced the worker that opened it. Another
    /// handle has then promoted that standby, and this one may still need the log (R22).
    fn check_no_standby_is_promoted(&self, id: ProcessId) -> Result<(), Refusal> {
        let opener = self.get_process(id).and_then(Process::get_opener);
        let owner = opener.and_then(|opener| self.get_process(opener.process));
        let is_promoted = owner.is_some_and(Process::has_promoted_worker);
        if self.format >= 5 && is_promoted { self.check_opener(id) } else { Ok(()) }
    }
}
