//! How far the recovery of a process has got, and the divergences that an operator has accepted.

use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, Sequence};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::logs::LogState;

impl ControlState {
    pub(super) fn accept_divergence(&mut self, job: JobId) {
        for id in self.list_logs_of_job(job) {
            let log = self.get_log_mut(id);
            log.provisionally_accepted_incarnation = Some(log.incarnation);
        }
    }

    pub(super) fn report_recovery(
        &mut self,
        id: ProcessId,
        incarnation: Incarnation,
        progress: RecoveryProgress,
    ) -> Result<(), Refusal> {
        self.check_incarnation(id, incarnation)?;
        let log = self.get_log_mut(id);
        // A report that arrives after the end of its assignment says nothing about the exit, nor about
        // the program that runs now.
        let is_current = log.state != LogState::Closed;
        let worker = log.worker.filter(|_| is_current);
        match progress {
            RecoveryProgress::Cooperative => log.asking_incarnation = incarnation,
            RecoveryProgress::Live | RecoveryProgress::Verified => {
                log.mark_live();
                let Some(worker) = worker else { return Ok(()) };
                self.record_recovery(worker);
                if progress == RecoveryProgress::Verified {
                    self.record_verification(worker, &[id]);
                }
            }
            RecoveryProgress::Replaying { frontier, restore_point, restored, .. } => {
                log.lineage.record_frontier(frontier, restore_point);
                log.last_format_2_call.get_or_insert(frontier);
                log.last_format_7_call.get_or_insert(frontier);
                if log.replay.replace(progress).is_some() || !is_current {
                    return Ok(());
                }
                if restored.is_some() && restored == log.restored {
                    log.lineage.remove_repeated_replay();
                }
                log.restored = log.restored.max(restored);
                let Some(worker) = worker.map(|id| self.get_worker_mut(id)) else { return Ok(()) };
                if worker.streams.len() == 1 {
                    worker.failures.record_frontier(frontier, restored);
                }
                // Every program reproduces an empty history.
                if frontier == Sequence(0) && restored.is_none() {
                    let job = worker.job;
                    self.exempt_from_job_barrier(job, &[id]);
                }
            }
        }
        Ok(())
    }
}
