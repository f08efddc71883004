//! The compact records of finished processes, and the deletion of their jobs.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, SpaceId};
use tuplelog_protocol::job::{StreamPosition, is_shell_process_name};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::feed::get_id_range;
use super::spaces::iterate_ids;

/// The record of a `tuple` command stays for this many later processes of its space, to answer a repeated request.
const SHELL_RECORD_WINDOW: usize = 4096;

/// What remains of a finished stream or external process, until its job or its space is deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FinishedProcess {
    pub space: SpaceId,
    pub name: Arc<str>,
    /// `None` if it was the only stream, which saves memory: this table grows throughout a run.
    pub stream: Option<Box<StreamPosition>>,
    pub incarnation: Incarnation,
    pub job: Option<JobId>,
    /// The last committed checkpoint of a stream whose worker has succeeded, or of an external process.
    pub checkpoint: Option<Box<RetainedCheckpoint>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RetainedCheckpoint {
    pub manifest: CheckpointManifest,
    /// See `ProcessSummary::checkpoint_time`.
    #[serde(with = "AddedIn::<10>")]
    pub time: Option<Duration>,
}

impl FinishedProcess {
    pub fn get_stream(&self, id: ProcessId) -> StreamPosition {
        self.stream.as_deref().copied().unwrap_or(StreamPosition::single(id))
    }

    pub fn get_manifest(&self) -> Option<CheckpointManifest> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.manifest)
    }
}

/// What becomes of the last checkpoint of a process that finishes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CheckpointDisposal {
    Retain,
    /// The shards do not learn of the finish, and so also keep the log, which has the tuples that a retired
    /// member has taken. The server of the control leader revokes its incarnation instead.
    RetainWithLog,
    Free,
}

impl ControlState {
    /// Replaces a log by its compact record, and lets the shards free it.
    pub(super) fn end_log(
        &mut self,
        id: ProcessId,
        stream: StreamPosition,
        disposal: CheckpointDisposal,
    ) {
        let log = self.tables.logs.remove(&id).expect("an unfinished process has a log");
        let checkpoint = log.checkpoint.filter(|_| disposal != CheckpointDisposal::Free);
        match checkpoint {
            _ if disposal == CheckpointDisposal::RetainWithLog => {}
            Some(_) => self.tables.feed.publish_retained_finish(id),
            None => self.tables.feed.publish_finish(id),
        }
        let record = FinishedProcess {
            space: log.space,
            name: log.name,
            stream: (stream != StreamPosition::single(id)).then(|| Box::new(stream)),
            incarnation: log.incarnation,
            job: log.job,
            checkpoint: checkpoint.map(|manifest| {
                Box::new(RetainedCheckpoint { manifest, time: log.checkpoint_time })
            }),
        };
        self.tables.finished.insert(id, record);
    }

    /// Returns whether `id` has finished, and the shards still keep its log.
    pub(super) fn has_retained_log(&self, id: ProcessId) -> bool {
        self.tables.finished.contains_key(&id) && !self.tables.feed.is_finished(id)
    }

    fn list_finished_streams(&self, id: ProcessId) -> Vec<ProcessId> {
        let process = &self.tables.finished[&id];
        let position = process.get_stream(id);
        let others = (0..position.count).filter(|&index| index != position.index);
        let others = others.filter_map(|index| self.find_log(process.space, &process.name, index));
        others.chain([id]).filter(|stream| self.tables.finished.contains_key(stream)).collect()
    }

    /// Frees the logs of the finished worker `id`, if it was retired.
    pub(super) fn free_retained_logs(&mut self, id: ProcessId) {
        for stream in self.list_finished_streams(id) {
            if self.has_retained_log(stream) {
                self.tables.feed.publish_retained_finish(stream);
            }
        }
    }

    /// Frees the retained checkpoint of `id`, unless a job owns that. The copy of a worker has one part for
    /// each stream.
    pub(super) fn free_external_checkpoint(&mut self, id: ProcessId) {
        for stream in self.list_finished_streams(id) {
            let record = &self.tables.finished[&stream];
            if record.job.is_none() && record.checkpoint.is_some() {
                let record = FinishedProcess { checkpoint: None, ..record.clone() };
                self.tables.finished.insert(stream, record);
                self.tables.feed.publish_finish(stream);
            }
        }
    }

    /// Forgets a job that has ended, with the names and the retained checkpoints of its processes.
    pub(super) fn delete_job(&mut self, id: JobId) -> Result<(), Refusal> {
        let jobs = &self.tables.jobs;
        if (JobId(1)..=jobs.last_id).contains(&id) && !jobs.records.contains_key(&id) {
            return Ok(());
        }
        let job = jobs.get(id)?;
        if !job.has_ended() {
            return Err(Refusal::Invalid(format!(
                "job {id} is running or can be resumed; end it with `tuplelog job cancel {id}` first"
            )));
        }
        let process_ids = self.tables.spaces.get(job.space)?.process_ids.clone();
        for process in iterate_ids(&process_ids, ProcessId(0)) {
            if self.tables.finished.get(&process).is_some_and(|record| record.job == Some(id)) {
                self.forget_process(process);
                self.tables.feed.publish_finish(process);
            }
        }
        self.tables.jobs.records.remove(&id);
        Ok(())
    }

    /// Forgets the finished `tuple` command that a new process of `space` has moved out of the window. Its name is
    /// random, so nobody opens it again. The target of a branch must keep the names of its source.
    pub(super) fn forget_old_shell_process(&mut self, space: SpaceId) {
        let space = &self.tables.spaces.records[&space];
        let id = space.process_ids.iter().flatten().nth_back(SHELL_RECORD_WINDOW).map(ProcessId);
        let is_obsolete = |record: &FinishedProcess| {
            record.job.is_none()
                && record.checkpoint.is_none()
                && is_shell_process_name(&record.name)
        };
        if let Some(id) = id.filter(|id| {
            !space.is_reserved && self.tables.finished.get(id).is_some_and(is_obsolete)
        }) {
            self.forget_process(id);
        }
    }

    fn forget_process(&mut self, id: ProcessId) {
        let record = self.tables.finished.remove(&id).expect("the process has finished");
        let space = self.tables.spaces.get_mut(record.space).expect("a process has a space");
        space.names.remove(&record.name, record.get_stream(id).index, id);
        space.process_ids.remove(get_id_range(id));
    }
}
