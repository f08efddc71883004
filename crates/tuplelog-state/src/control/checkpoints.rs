//! The commits of checkpoints, and the newest one of which holders have every part.

use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::ids::{CheckpointId, Incarnation, ProcessId, Sequence};
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::parts::CommitKind;

use super::ControlState;
use super::logs::LogState;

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
        if let [manifest] = manifests {
            if let Some(worker) = self.tables.workers.get_mut(&id) {
                worker.failures.record_progress(manifest.mark.sequence);
            }
        } else {
            self.record_complete_checkpoint(id, manifests[0].mark.id);
        }
        parts.for_each(|(stream, manifest)| self.replace_part(stream, manifest));
        if self.tables.workers.contains_key(&id) {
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
        let (unix_time, mark) = (self.unix_time, manifest.mark);
        let log = self.get_log_mut(id);
        (log.checkpoint, log.checkpoint_time) = (Some(manifest), Some(unix_time));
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

    /// Records that holders have every part of `checkpoint` of the worker `id`, unless a stream has finished.
    pub(super) fn complete_checkpoint(
        &mut self,
        id: ProcessId,
        checkpoint: CheckpointId,
    ) -> Result<(), Refusal> {
        self.check_opener(id, checkpoint.incarnation)?;
        if self
            .list_streams(id)
            .iter()
            .all(|stream| self.tables.logs[stream].state != LogState::Marked)
        {
            self.record_complete_checkpoint(id, checkpoint);
        }
        Ok(())
    }

    /// A complete checkpoint is the only progress of a worker with several streams.
    fn record_complete_checkpoint(&mut self, id: ProcessId, checkpoint: CheckpointId) {
        let durable_id = self.tables.logs[&id].checkpoint.map(|manifest| manifest.mark.id);
        if let Some(worker) = self.tables.workers.get_mut(&id)
            && worker.complete_checkpoint < Some(checkpoint)
        {
            // An incarnation that resumes from holders saves that state again, as its first checkpoint.
            let is_restored = checkpoint.counter == 1 && worker.complete_checkpoint > durable_id;
            worker.complete_checkpoint = Some(checkpoint);
            if !is_restored {
                worker.failures.record_checkpoint(checkpoint);
            }
        }
    }

    /// Forgets a complete checkpoint of the worker `id` that a `finish` of release 0.9.0 has not flushed, for
    /// lack of disk space. A successor that restored it would flush it in that `finish`, behind a replay barrier that may
    /// await a later call (R31).
    pub(super) fn abandon_unflushed_checkpoint(&mut self, id: ProcessId) {
        let durable_id = self.tables.logs[&id].checkpoint.map(|manifest| manifest.mark.id);
        let complete_id = &mut self.get_worker_mut(id).complete_checkpoint;
        *complete_id = durable_id.min(*complete_id);
    }

    /// Restarts the worker of `stream` from its durable checkpoint, because the other streams may have
    /// restored their parts of `checkpoint` already (R34). It counts as no failure.
    pub(super) fn discard_complete_checkpoint(
        &mut self,
        stream: ProcessId,
        incarnation: Incarnation,
        checkpoint: CheckpointId,
    ) -> Result<(), Refusal> {
        let Some(id) = self.check_opener(stream, incarnation)?.worker else { return Ok(()) };
        if self.get_worker_mut(id).complete_checkpoint.take_if(|id| *id == checkpoint).is_some() {
            self.record_interruption(id, InterruptionCause::UnavailablePart);
            self.restart_worker(id);
        }
        Ok(())
    }
}
