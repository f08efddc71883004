//! The owner of a job that agents run. It submits the job, suspends and resumes it, and in some
//! scenarios cancels it or deletes its space.

use std::time::{Duration, Instant};

use tuplelog_protocol::control::{ControlRequest, ControlResponse, JobChange, SuspensionRequester};
use tuplelog_protocol::ids::{ShardId, SpaceId};
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::{JobSpec, JobState, Launch, ProcessGroup};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_router::Router;

use crate::environment::{Address, Environment, Event, Node};
use crate::program::{COMMAND_GROUP_NAME, GROUP_NAME, SPACE_NAME, build_space_settings};
use crate::program_change::InstalledVersion;
use crate::scenario::choose;
use crate::worker::Job;
use crate::{Scenario, Violation, ensure};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The job creates the only space.
const SPACE_ID: SpaceId = SpaceId(1);

/// How a job is ended before it has finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Abort {
    CancelAndDelete,
    Delete,
}

pub(crate) struct Submitter {
    router: Router,
    known_store_count: usize,
    /// `None` while a request is unanswered.
    next_request_at: Option<Instant>,
    /// The last known state of the job.
    job: Option<JobSummary>,
    /// The job is kept suspended until this time.
    pub resume_at: Instant,
    abort: Option<(Abort, Instant)>,
    /// Whether a request that aborts the job has been sent.
    is_aborting: bool,
    is_space_deleted: bool,
    /// Whether a request that deletes the finished job, and so frees its last checkpoints, has been sent.
    is_deleting_job: bool,
}

impl Submitter {
    pub fn new(environment: &mut Environment) -> Self {
        let now = environment.now;
        environment.set_timer(Node::Submitter, now);
        Self {
            router: Router::new(environment.random.u64(..)),
            known_store_count: 0,
            next_request_at: Some(now),
            job: None,
            resume_at: now,
            abort: environment.scenario.abort.map(|(abort, delay)| (abort, now + delay)),
            is_aborting: false,
            is_space_deleted: false,
            is_deleting_job: false,
        }
    }

    /// Describes the job, unless the cluster has reported its deletion.
    pub fn find_remainder(&self) -> Option<String> {
        let has_ended = if self.is_aborting {
            self.is_space_deleted && self.job.is_none()
        } else {
            self.is_deleting_job && self.job.is_none()
        };
        (!has_ended).then(|| format!("the job did not end: {:?}", self.job))
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        event: Event,
    ) -> Result<(), Violation> {
        let now = environment.now;
        environment.discover_stores(&mut self.router, &mut self.known_store_count);
        if let Event::Endpoint { event, .. } = event {
            event.deliver(now, &mut self.router);
        }
        environment.advance_endpoint(&mut self.router);
        if let Some(completion) = self.router.poll_completion() {
            self.handle_response(completion.result)?;
            let has_failed = self.job.as_ref().is_some_and(|job| job.state == JobState::Failed);
            ensure!(
                !has_failed
                    || job.installed_version == InstalledVersion::Diverged
                    || job.program_files.is_edited(),
                "the job failed, although its program is correct"
            );
            self.next_request_at = Some(now + environment.draw_duration(POLL_INTERVAL));
        }
        if self.next_request_at.take_if(|time| *time <= now).is_some()
            && self.find_remainder().is_some()
        {
            self.switch_version(environment, job);
            let request = self.choose_request(environment, job);
            self.is_deleting_job |= matches!(request, ControlRequest::DeleteJob { .. });
            self.record_request(environment, job, &request);
            (job.is_aborted, job.is_deleted) = (self.is_aborting, self.is_deleting_job);
            self.router.send(now, ShardId::CONTROL, request.into());
        }
        let node = Node::Submitter;
        environment.flush_endpoint(Address { node, boot_count: 0 }, &mut self.router);
        environment.set_timer(node, self.next_request_at.unwrap_or(now + POLL_INTERVAL));
        Ok(())
    }

    /// Changes the program of a stopped job that is about to be resumed, or reverts the change.
    fn switch_version(&mut self, environment: &mut Environment, job: &mut Job) {
        let state = self.job.as_ref().map(|job| job.state);
        if !matches!(state, Some(JobState::Suspended | JobState::Failed))
            || environment.now < self.resume_at
        {
            return;
        }
        if job.installed_version == InstalledVersion::Diverged {
            environment.increment_count("program reverted");
            job.installed_version = InstalledVersion::Original;
        } else if environment.scenario.workload.has_program_changes
            && environment.is_faulty
            && job.change_program()
        {
            environment.increment_count("program changed");
        }
    }

    fn choose_request(&self, environment: &mut Environment, workers: &mut Job) -> ControlRequest {
        let has_diverged = workers.installed_version == InstalledVersion::Diverged;
        let now = environment.now;
        if self.is_space_deleted {
            return ControlRequest::ListJobs(None);
        }
        let Some(job) = &self.job else {
            let spec = build_spec(&environment.scenario);
            return ControlRequest::SubmitJob { token: environment.scenario.seed, spec };
        };
        let abort = self.abort.and_then(|(abort, time)| (time <= now).then_some(abort));
        let change = match (abort, job.state) {
            (_, JobState::Finished) if !self.is_aborting => {
                return ControlRequest::DeleteJob { job: job.id };
            }
            (Some(Abort::Delete), _) | (Some(_), JobState::Cancelled | JobState::Finished) => {
                return ControlRequest::DeleteSpace { space: SPACE_ID };
            }
            (Some(Abort::CancelAndDelete), _) => JobChange::Cancel,
            // The operator takes a few seconds to notice a divergence.
            (None, JobState::Running)
                if now < self.resume_at || (has_diverged && environment.random.u8(..16) == 0) =>
            {
                let timeout_ms = choose(&mut environment.random, [0, 300, 5000]);
                JobChange::Suspend {
                    timeout: Duration::from_millis(timeout_ms),
                    requester: SuspensionRequester::Operator,
                }
            }
            (None, JobState::Suspending | JobState::Suspended | JobState::Failed)
                if self.resume_at <= now && !has_diverged =>
            {
                JobChange::Resume
            }
            (None, JobState::Running) if std::mem::take(&mut workers.needs_acceptance) => {
                environment.increment_count("divergence accepted");
                JobChange::ResumeAcceptingDivergence
            }
            (None, _) => return ControlRequest::ListJobs(None),
        };
        ControlRequest::ChangeJob { job: job.id, revision: job.revision, change }
    }

    fn record_request(
        &mut self,
        environment: &mut Environment,
        job: &mut Job,
        request: &ControlRequest,
    ) {
        let (count_name, is_abort) = match request {
            ControlRequest::ChangeJob { change: JobChange::Suspend { .. }, .. } => {
                ("job suspended", false)
            }
            ControlRequest::ChangeJob { change: JobChange::Cancel, .. } => ("job cancelled", true),
            ControlRequest::DeleteSpace { .. } => ("space deleted", true),
            _ => {
                let is_running =
                    self.job.as_ref().is_some_and(|job| job.state == JobState::Running);
                // A job with a changed program may fail at any time.
                if is_running
                    && !self.is_aborting
                    && job.installed_version == InstalledVersion::Original
                    && !job.program_files.is_edited()
                {
                    job.supervision.record_job_resumption();
                }
                return;
            }
        };
        tracing::debug!(?request, "stopping the job");
        self.is_aborting |= is_abort;
        environment.increment_count(count_name);
        job.supervision.record_job_stop();
    }

    fn handle_response(&mut self, result: Result<Response, Refusal>) -> Result<(), Violation> {
        match result {
            Ok(Response::Done) if self.is_deleting_job => self.job = None,
            Ok(Response::Done) => self.is_space_deleted = true,
            Ok(Response::Control(response)) => {
                self.job = match *response {
                    ControlResponse::Job(job) => Some(job),
                    ControlResponse::Jobs(mut jobs)
                        if jobs.len() == usize::from(!self.is_space_deleted) =>
                    {
                        jobs.pop()
                    }
                    response => return Err(Violation(format!("the submitter got {response:?}"))),
                };
            }
            // The job finished before it was resumed.
            Err(Refusal::Invalid(message)) if message.ends_with("has finished") => {
                self.job.iter_mut().for_each(|job| job.state = JobState::Finished);
            }
            result => return Err(Violation(format!("the submitter got {result:?}"))),
        }
        Ok(())
    }
}

fn build_spec(scenario: &Scenario) -> JobSpec {
    let launch = Launch { command: vec!["worker".into()], ..Launch::default() };
    let create_group = |name: &str, count, stream_count| ProcessGroup {
        name: name.into(),
        count,
        launch: launch.clone(),
        stream_count,
        program_files: Vec::new(),
        spare_count: if stream_count > 0 { scenario.get_spare_count() } else { 0 },
        elasticity: None,
        shape: if stream_count > 0 { scenario.workload.shape } else { Default::default() },
    };
    let groups = [
        create_group(GROUP_NAME, scenario.worker_count, scenario.stream_count),
        create_group(COMMAND_GROUP_NAME, scenario.workload.command_count, 0),
    ];
    JobSpec {
        space: SPACE_NAME.into(),
        space_settings: build_space_settings(scenario),
        groups: groups.into_iter().filter(|group| group.count > 0).collect(),
        output_directory: None,
        // Faults are so frequent that a process can be killed many times without progress.
        max_failure_count: 1000,
        progress_timeout: None,
        standby_mode: scenario.get_standby_mode(),
        evacuates_slow_machines: false,
        context: Default::default(),
    }
}
