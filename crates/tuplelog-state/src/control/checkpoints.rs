//! The commits of checkpoints.

use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{CheckpointId, Incarnation, ProcessId, Sequence};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::logs::LogState;

/// What a commit means for the suspension of its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitKind {
    /// The suspension waits for the process no longer, unless that is expected to call `suspend`.
    Current,
    /// The checkpoint may be older than the suspension, which keeps waiting.
    Deferred,
    /// The checkpoint of `suspend`. The suspension waits for the exit, which is no failure.
    Final,
}

impl ControlState {
    /// Commits one part for each stream of the worker or external process `id`, or none at all.
    pub(super) fn commit_checkpoint(
        &mut self,
        id: ProcessId,
        manifests: &[CheckpointManifest],
        kind: CommitKind,
    ) -> Result<(), Refusal> {
        let position = self.get_process(id).ok_or(Refusal::Finished)?.get_stream();
        let streams = self.list_streams(id);
        if position.worker != id
            || manifests.len() != streams.len()
            || manifests.iter().any(|manifest| manifest.mark.id != manifests[0].mark.id)
        {
            return Err(Refusal::Invalid(format!(
                "a checkpoint of worker {} needs {} parts with one id, and this commit has {} parts",
                position.worker,
                position.count,
                manifests.len()
            )));
        }
        let parts = streams.iter().copied().zip(manifests.iter().copied());
        let is_new = parts.clone().map(|(stream, manifest)| self.check_part(stream, manifest));
        if !is_new.collect::<Result<Vec<_>, _>>()?.contains(&true) {
            return Ok(());
        }
        self.check_barrier_is_open(id)?;
        parts.for_each(|(stream, manifest)| self.replace_part(stream, manifest));
        if let Some(worker) = self.tables.workers.get_mut(&id) {
            worker.failures.record_progress(manifests[0].mark.sequence);
            self.record_recovery(id);
        }
        let log = &self.tables.logs[&id];
        match (kind, log.job) {
            (CommitKind::Current, Some(job)) if log.asking_incarnation == Incarnation(0) => {
                self.stop_awaiting_checkpoint(job, id);
            }
            (CommitKind::Final, _) if log.state == LogState::Live => {
                self.end_standby(id);
                for stream in streams {
                    let log = self.get_log_mut(stream);
                    (log.state, log.has_ever_suspended) = (LogState::Suspended, true);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether `manifest` is new. Shards trim up to a committed checkpoint, so it is never
    /// replaced by an older one (R3).
    fn check_part(&self, id: ProcessId, manifest: CheckpointManifest) -> Result<bool, Refusal> {
        let mark = manifest.mark;
        match self.check_incarnation(id, mark.id.incarnation)?.checkpoint {
            Some(current) if current == manifest => Ok(false),
            Some(current)
                if mark.id <= current.mark.id || mark.sequence < current.mark.sequence =>
            {
                Err(Refusal::StaleSequence { current: current.mark.sequence })
            }
            _ => Ok(true),
        }
    }

    fn replace_part(&mut self, id: ProcessId, manifest: CheckpointManifest) {
        let (log, mark) = (self.get_log_mut(id), manifest.mark);
        log.checkpoint = Some(manifest);
        // A first incarnation reports nothing, and has the frontier 0.
        let frontier = match log.replay {
            Some(RecoveryProgress::Replaying { frontier, .. }) => frontier,
            _ => Sequence(0),
        };
        // A restored checkpoint, or one of the replay, leaves calls of earlier incarnations in the log.
        if mark.sequence >= frontier {
            let is_superseded = |accepted: &mut Incarnation| *accepted < mark.id.incarnation;
            log.accepted_incarnation.take_if(is_superseded);
            log.provisionally_accepted_incarnation.take_if(is_superseded);
        }
        log.mark_live();
        self.tables.feed.publish_checkpoint(id, mark);
    }

    /// Records that holders or servers have every part of `checkpoint` of the worker `id`. That is the
    /// only progress of a worker with several streams.
    pub(super) fn record_complete_checkpoint(
        &mut self,
        id: ProcessId,
        checkpoint: CheckpointId,
    ) -> Result<(), Refusal> {
        self.check_incarnation(id, checkpoint.incarnation)?;
        if let Some(worker) = self.tables.workers.get_mut(&id)
            && worker.complete_checkpoint < Some(checkpoint)
        {
            worker.complete_checkpoint = Some(checkpoint);
            worker.failures.record_checkpoint(checkpoint);
        }
        Ok(())
    }
}
