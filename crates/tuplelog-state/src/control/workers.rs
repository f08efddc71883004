//! Workers: the unit of identity, incarnation, failure and finish. A worker has the id of its stream 0.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::call::{CallHeader, LastCall};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, CheckpointId, JobId, ProcessId};
use tuplelog_protocol::message::Refusal;

use super::failures::FailureCounter;
use super::logs::Log;
use super::table::Diff;
use super::{ControlState, SlotKind};

/// One unfinished process that agents start.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct Worker {
    pub job: JobId,
    pub launch: LaunchSource,
    /// The logs, by stream index. Only the first exists until the first open, whatever the stream count.
    pub streams: Vec<ProcessId>,
    pub state: WorkerState,
    /// The highest epoch of any assignment or standby.
    pub last_epoch: AssignmentEpoch,
    /// The last kind of slot that it may use. The loss of an agent entitles it to a spare one.
    pub slot_kind: SlotKind,
    /// Whether the history of its job has an interruption of it, and no recovery since.
    pub is_interrupted: bool,
    /// See `Opened::complete_checkpoint`.
    pub complete_checkpoint: Option<CheckpointId>,
    pub failures: FailureCounter,
    /// The agents of the last assignment that has ended, if it is a gang.
    #[serde(with = "AddedIn::<10>")]
    pub previous_agents: Vec<AgentId>,
}

/// Whether a worker has a slot, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WorkerState {
    /// Its job is stopped.
    Stopped,
    /// It waits for a slot.
    Queued,
    Assigned,
    /// It has exited after `suspend`, and its job is still suspending.
    Suspended,
    /// It has failed its job.
    Failed,
    /// It has succeeded, and finishes when the replay barrier of its job opens.
    Exited,
}

/// How to start a worker, as a reference to a group of its job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum LaunchSource {
    Group {
        group_index: usize,
        rank: u32,
    },
    /// It has the environment and working directory of the group, if there is one.
    Spawned {
        group_index: Option<usize>,
        command: Arc<Vec<String>>,
        stream_count: u32,
        #[serde(with = "AddedIn::<10>")]
        shape: WorkerShape,
    },
}

impl LaunchSource {
    pub fn get_group_index(&self) -> Option<usize> {
        match *self {
            Self::Group { group_index, .. } => Some(group_index),
            Self::Spawned { group_index, .. } => group_index,
        }
    }
}

impl Worker {
    pub fn new(id: ProcessId, job: JobId, launch: LaunchSource) -> Self {
        Self {
            job,
            launch,
            streams: vec![id],
            state: WorkerState::Stopped,
            last_epoch: AssignmentEpoch(0),
            slot_kind: SlotKind::Ordinary,
            is_interrupted: false,
            complete_checkpoint: None,
            failures: FailureCounter::default(),
            previous_agents: Vec::new(),
        }
    }
}

impl ControlState {
    pub(super) fn get_worker_mut(&mut self, id: ProcessId) -> &mut Worker {
        self.tables.workers.get_mut(&id).expect("the process is an unfinished worker")
    }

    /// Returns the number of streams that `worker` declares.
    pub(super) fn count_declared_streams(&self, worker: &Worker) -> u32 {
        match worker.launch {
            LaunchSource::Group { group_index, .. } => {
                self.tables.jobs.records[&worker.job].groups[group_index].stream_count
            }
            LaunchSource::Spawned { stream_count, .. } => stream_count,
        }
    }

    /// Lists the existing streams of the worker `id` by index, or only `id` if that is no worker.
    pub fn list_streams(&self, id: ProcessId) -> Vec<ProcessId> {
        self.tables.workers.get(&id).map_or_else(|| vec![id], |worker| worker.streams.clone())
    }

    /// Makes the log `id` stream 0 of a new worker of `job`.
    pub(super) fn add_worker(&mut self, job: JobId, id: ProcessId, launch: LaunchSource) {
        self.add_to_job(job, id);
        self.get_log_mut(id).worker = Some(id);
        self.tables.workers.insert(id, Worker::new(id, job, launch));
        self.requeue_worker(id);
    }

    /// Makes the log `stream` the next stream of the worker `id`.
    pub(super) fn add_stream(&mut self, id: ProcessId, stream: ProcessId) {
        let worker = self.get_worker_mut(id);
        let (job, index) = (worker.job, worker.streams.len());
        worker.streams.push(stream);
        let log = self.get_log_mut(stream);
        assert_eq!(log.stream_index as usize, index, "streams are added in order");
        (log.worker, log.job) = (Some(id), Some(job));
    }

    /// Adds the child and advances the last call of the parent in one step, so that a recovery
    /// sees the `spawn` exactly if it took effect (R15).
    pub(super) fn spawn_worker(
        &mut self,
        header: CallHeader,
        name: &str,
        command: Vec<String>,
        stream_count: u32,
        shape: WorkerShape,
    ) -> Result<(), Refusal> {
        let parent = self.check_opener(header.process, header.incarnation)?;
        if !check_new_call(parent, &header)? {
            return Ok(());
        }
        self.check_barrier_is_open(header.process)?;
        let (space, job, groups) = (parent.space, parent.job, parent.groups.inherit());
        let group_index =
            parent.worker.and_then(|id| self.tables.workers[&id].launch.get_group_index());
        if self.find_log(space, name, 0).is_some() {
            return Err(Refusal::Invalid(format!(
                "cannot spawn {name:?}: the space already has a process with that name"
            )));
        }
        self.get_log_mut(header.process).last_call =
            LastCall { sequence: header.sequence, call_hash: header.call_hash };
        let job = job.unwrap_or_else(|| self.create_implicit_job(space, header.process));
        let child = self.create_log(space, name, 0, groups);
        let launch =
            LaunchSource::Spawned { group_index, command: command.into(), stream_count, shape };
        self.add_worker(job, child, launch);
        Ok(())
    }
}

/// Returns whether the call of `header` is new, rather than a repetition of the last one (R1).
fn check_new_call(log: &Log, header: &CallHeader) -> Result<bool, Refusal> {
    let LastCall { sequence, call_hash } = log.last_call;
    let checkpoint_sequence =
        log.checkpoint.map(|manifest| manifest.mark.sequence).unwrap_or_default();
    if header.sequence < sequence || header.sequence <= checkpoint_sequence {
        return Err(Refusal::StaleSequence { current: sequence.max(checkpoint_sequence) });
    }
    if header.sequence == sequence && header.call_hash != call_hash {
        return Err(Refusal::Divergence { sequence });
    }
    Ok(header.sequence > sequence)
}
