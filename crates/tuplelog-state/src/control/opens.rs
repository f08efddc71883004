//! The opens of streams and of external processes, and what they return.

use tuplelog_protocol::control::{
    ControlResponse, GroupOrigin, Open, OpenGuard, OpenStream, Opened,
};
use tuplelog_protocol::ids::{CheckpointId, Incarnation, ProcessId, SpaceId};
use tuplelog_protocol::job::StreamPosition;
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::assignments::AssignmentState;
use super::finished::FinishedProcess;
use super::groups::Groups;
use super::logs::{Log, LogState};
use super::workers::LaunchSource;

impl ControlState {
    pub(super) fn open_guarded_process(
        &mut self,
        open: Open,
        guard: OpenGuard,
    ) -> Result<ControlResponse, Refusal> {
        let spaces = &self.tables.spaces;
        match guard {
            OpenGuard::Spaces(version) | OpenGuard::NewSpace(version)
                if spaces.may_have_deleted(&open.space, version) =>
            {
                Ok(ControlResponse::SpacesChanged(spaces.get_version()))
            }
            OpenGuard::NewSpace(_) => self.reserve_space(open),
            OpenGuard::ReservedSpace(id) => {
                let record = spaces.get(id)?;
                if !record.is_reserved || record.space.name != open.space {
                    let message = format!("space {id} is not an incomplete copy");
                    return Err(Refusal::Invalid(message));
                }
                self.open_external_process(open)
            }
            OpenGuard::Spaces(_) => {
                spaces.check_unreserved(&open.space)?;
                self.open_external_process(open)
            }
        }
    }

    pub(super) fn open_external_process(&mut self, open: Open) -> Result<ControlResponse, Refusal> {
        let id = match self.find_stream(&open.space, &open.name, open.stream_index) {
            Some(id) => id,
            None if open.expected_incarnation != Incarnation(0) => {
                return Ok(ControlResponse::IncarnationChanged(Incarnation(0)));
            }
            None => {
                let space = self.get_or_create_space(open.space, open.space_settings)?;
                let id = self.create_log(space, &open.name, open.stream_index, Groups::new(None));
                self.forget_old_shell_process(space);
                id
            }
        };
        let log = self.tables.logs.get(&id).ok_or(Refusal::Finished)?;
        if let Some(job) = log.worker.and(log.job) {
            return Err(Refusal::Invalid(format!(
                "process {:?} belongs to job {job}, so only its assigned worker can open it; inspect \
                 it with a read-only open (read_only), or make the wrapper of the worker pass on \
                 every TUPLELOG_* variable",
                open.name
            )));
        }
        if log.open_token != Some(open.token) {
            if log.incarnation != open.expected_incarnation {
                return Ok(ControlResponse::IncarnationChanged(log.incarnation));
            }
            let log = self.get_log_mut(id);
            log.raise_incarnation(log.incarnation.next());
            log.open(open.token);
        }
        self.describe_process_id(id).map(ControlResponse::Opened)
    }

    pub(super) fn open_stream(&mut self, open: OpenStream) -> Result<ControlResponse, Refusal> {
        let OpenStream { assignment, stream_index, expected_incarnation, token } = open;
        let id = assignment.process;
        let worker = self.tables.workers.get(&id).ok_or(Refusal::Finished)?;
        let fenced = self.tables.logs[&id].build_fenced_refusal();
        let record = self.get_assignment(assignment).filter(|record| !record.is_gang_forming());
        let state = record.ok_or_else(|| fenced.clone())?.state;
        let stream_count = self.count_declared_streams(worker);
        if stream_index >= stream_count {
            return Err(Refusal::Invalid(format!(
                "cannot open stream {stream_index} of {:?}, whose stream_count is {stream_count}; \
                 declare the number of its streams with --stream-count",
                self.tables.logs[&id].name
            )));
        }
        if state == AssignmentState::Starting {
            self.start_incarnation(id);
        }
        let stream = self.tables.workers[&id].streams[stream_index as usize];
        let log = &self.tables.logs[&stream];
        match log.open_token {
            Some(current) if current == token => {}
            None => self.get_log_mut(stream).open(token),
            // The leader fails the worker when it sees this refusal of a current assignment.
            Some(_) if stream_count > 1 || log.state == LogState::Marked => return Err(fenced),
            Some(_) if log.incarnation != expected_incarnation => {
                return Ok(ControlResponse::IncarnationChanged(log.incarnation));
            }
            Some(_) => {
                // A wrapper that restarts the program after its `suspend` would never exit.
                if self.stop_suspended_worker(id) {
                    return Err(fenced);
                }
                self.start_incarnation(id);
                self.get_log_mut(stream).open(token);
            }
        }
        self.record_recovery(id);
        self.describe_process_id(stream).map(ControlResponse::Opened)
    }

    /// Raises the incarnation of all streams of the assigned worker `id`. That fences every commit of
    /// a checkpoint, and none follows before the barrier opens, so all streams restore the same one.
    pub(super) fn start_incarnation(&mut self, id: ProcessId) {
        self.end_standby(id);
        self.create_missing_streams(id);
        let worker = &self.tables.workers[&id];
        let (job, launch, streams) = (worker.job, worker.launch.clone(), worker.streams.clone());
        // The streams of a branch were copied one by one, so their incarnations may differ.
        let incarnations = streams.iter().map(|stream| self.tables.logs[stream].incarnation);
        let previous = incarnations.max().unwrap_or_default();
        for &stream in &streams {
            self.get_log_mut(stream).raise_incarnation(previous.next());
        }
        self.set_assignment_state(id, AssignmentState::Open);
        self.await_incarnation(id);
        self.await_checkpoint(job, id);
        self.record_start(id);
        let job = self.tables.jobs.get_mut(job).expect("the job of a worker exists");
        job.restart_count += u64::from(previous > Incarnation(0));
        if let LaunchSource::Group { group_index, .. } = launch {
            job.opened_groups.insert(group_index);
        }
    }

    fn create_missing_streams(&mut self, id: ProcessId) {
        let (worker, first) = (&self.tables.workers[&id], &self.tables.logs[&id]);
        let (space, name, groups) = (first.space, first.name.clone(), first.groups.inherit());
        for index in worker.streams.len() as u32..self.count_declared_streams(worker) {
            let stream = self.create_log(space, &name, index, groups.clone());
            self.add_stream(id, stream);
        }
    }

    /// Returns what an open would, for the current incarnation of a stream of `name` in `space`.
    pub fn describe_process(
        &self,
        space: &str,
        name: &str,
        stream_index: u32,
    ) -> Result<Opened, Refusal> {
        self.check_space_is_complete(space)?;
        let id = self.find_stream(space, name, stream_index).ok_or_else(|| {
            Refusal::NotFound(match self.find_stream(space, name, 0) {
                Some(_) => format!("process {name:?} has no stream {stream_index}"),
                None => format!("space {space:?} has no process named {name:?}"),
            })
        })?;
        match self.tables.finished.get(&id) {
            Some(process) => self.describe_finished_process(id, process),
            None => {
                let mut opened = self.describe_process_id(id)?;
                // No stop has voided the peer checkpoints of a branch, and a reader takes that for a running worker.
                if opened.job.is_some_and(|job| !self.tables.jobs.records[&job].is_active()) {
                    let first_id =
                        CheckpointId { incarnation: opened.incarnation.next(), counter: 0 };
                    opened.min_peer_checkpoint = opened.min_peer_checkpoint.max(first_id);
                }
                Ok(opened)
            }
        }
    }

    /// Describes the retained checkpoint of a finished stream. Only a retired one still has a log on the shards.
    fn describe_finished_process(
        &self,
        id: ProcessId,
        process: &FinishedProcess,
    ) -> Result<Opened, Refusal> {
        let checkpoint = process.get_manifest();
        if checkpoint.is_none() && !self.has_retained_log(id) {
            return Err(Refusal::Finished);
        }
        let stream = process.get_stream(id);
        let log = Log {
            job: process.job,
            incarnation: process.incarnation,
            stopped_incarnation: process.incarnation,
            checkpoint,
            ..Log::new(process.space, process.name.clone(), stream.index, Groups::default())
        };
        Ok(Opened { is_finished: true, ..self.describe_log(id, stream, &log)? })
    }

    /// Like [`Self::describe_process`], for the `id` that an open has returned.
    pub fn describe_opened_process(
        &self,
        id: ProcessId,
        space: SpaceId,
        name: &str,
    ) -> Result<Opened, Refusal> {
        let has_open = match self.tables.spaces.get(space) {
            Ok(record) => {
                // The deletion of a job removes the names of its processes.
                self.get_process_name(id).map_or(self.tables.feed.is_finished(id), |actual| {
                    *actual == *name && record.process_ids.contains(&id.0)
                })
            }
            Err(_) => space <= self.tables.spaces.last_id && id <= self.tables.last_process,
        };
        if !has_open {
            return Err(Refusal::NotFound(format!(
                "the control shard has lost the open of process {name:?}, so the servers were restored \
                 from a backup; open the process again to continue from there"
            )));
        }
        self.describe_process_id(id)
    }

    pub(super) fn describe_process_id(&self, id: ProcessId) -> Result<Opened, Refusal> {
        let process = self.get_process(id).ok_or(Refusal::Finished)?;
        self.describe_log(id, process.get_stream(), process.log)
    }

    fn describe_log(
        &self,
        id: ProcessId,
        stream: StreamPosition,
        log: &Log,
    ) -> Result<Opened, Refusal> {
        let worker = self.tables.workers.get(&stream.worker);
        let job = log.job.map(|job| &self.tables.jobs.records[&job]);
        let space = self.tables.spaces.get(log.space)?;
        let acceptance = log.accepted_incarnation.or(log.provisionally_accepted_incarnation);
        Ok(Opened {
            space: space.space.clone(),
            process: id,
            stream,
            incarnation: log.incarnation,
            is_finished: false,
            job: log.job,
            job_revision: job.map_or(0, |job| job.revision),
            standby_mode: worker
                .map(|worker| self.get_declared_standby_mode(worker))
                .unwrap_or_default(),
            has_spares: worker.is_some_and(|worker| self.has_spares(worker)),
            lease: self.cluster().settings().map(|settings| settings.lease).unwrap_or_default(),
            checkpoint: log.checkpoint,
            complete_checkpoint: worker.and_then(|worker| worker.complete_checkpoint),
            min_peer_checkpoint: log.get_min_peer_checkpoint(),
            lineage: log.lineage.clone(),
            last_call: log.last_call,
            resume_count: job.map(|job| job.resume_count),
            is_barrier_closed: self.is_barrier_closed(id),
            memberships: log.groups.memberships.clone(),
            ensemble: self.get_ensemble_position(stream.worker),
            group_origin: GroupOrigin {
                job: log.groups.job,
                is_format_2_space: !space.is_of_format_3,
            },
            accepts_divergence: acceptance.is_some(),
            last_format_2_call: log.last_format_2_call,
            last_format_7_call: log.last_format_7_call,
        })
    }
}
