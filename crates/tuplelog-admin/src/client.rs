//! The requests of an operator to any cluster, each with a bounded wait.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::control::{
    Branch, ControlRequest, ControlResponse, JobChange, Open, OpenGuard, Opened, SpaceTableVersion,
    SuspensionRequester,
};
use tuplelog_protocol::event::JobEvent;
use tuplelog_protocol::ids::{Incarnation, JobId, ProcessId, ShardId, SpaceId};
use tuplelog_protocol::inspect::{
    ClusterStatus, Inspection, JobSummary, ProcessFilter, ProcessSummary, Report,
};
use tuplelog_protocol::job::{JobSpec, JobState};
use tuplelog_protocol::key::{StringDigest, StringTable};
use tuplelog_protocol::limits::LIST_PAGE_BYTES;
use tuplelog_protocol::message::{ClientMessage, ClientMessageBody, Request, RequestId, Response};
use tuplelog_protocol::space::{Space, SpaceSettings};
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_transport::{
    ClusterClient, ClusterFile, ClusterFileError, ConnectError, Dialer, RequestError,
};

/// Why a request of an [`Admin`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AdminError {
    #[error(
        "shard {shard} did not answer within {timeout:?}, though the request may still take effect; \
         `tuplelog status` shows what is down"
    )]
    Timeout { shard: ShardId, timeout: Duration },
    #[error(
        "no server was found through {0:?}; start the cluster, or correct `rendezvous_directory` and \
         `seeds` in that file"
    )]
    NoServer(PathBuf),
    #[error(transparent)]
    Refused(ConnectError),
    #[error("there is no space {0:?}; see `tuplelog space list`")]
    NoSpace(String),
    #[error("no job has the id or space {0:?}; see `tuplelog job list`")]
    NoJob(String),
    #[error("the request is too large for a server: {0}")]
    TooLarge(DecodeError),
    #[error(transparent)]
    Request(#[from] RequestError),
}

type Result<T, E = AdminError> = std::result::Result<T, E>;

/// Sends a control request and returns the contents of the response, which must be `$variant`.
macro_rules! request_variant {
    ($admin:expr, $request:expr => $variant:ident) => {
        match $admin.request_control($request).await? {
            Some(ControlResponse::$variant(contents)) => Ok(contents),
            _ => Err(AdminError::Request(RequestError::UnexpectedResponse)),
        }
    };
}

/// A client for operators and tools. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Admin {
    pub(crate) client: ClusterClient,
    pub(crate) dialer: Dialer,
    pub(crate) timeout: Duration,
}

impl Admin {
    /// Creates a client whose requests time out after 20 s. Must be called within a tokio runtime.
    pub fn connect(cluster_path: &Path) -> Result<Self, ClusterFileError> {
        let dialer = Dialer::new(ClusterFile::load(cluster_path)?, None).with_inherited_addresses();
        Ok(Self::new(dialer))
    }

    /// Like [`Self::connect`], with the credential of `dialer`.
    pub fn new(dialer: Dialer) -> Self {
        Self {
            client: ClusterClient::new(dialer.clone()),
            dialer,
            timeout: COMMANDS.unavailable_timeout,
        }
    }

    /// Returns a clone with another timeout. With `Duration::MAX` it waits through any outage.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Sends `request` to `shard`.
    pub async fn request(&self, shard: ShardId, request: Request) -> Result<Response> {
        self.limit_wait(shard, self.client.request(shard, request)).await
    }

    /// Sends `request` to the control shard. Returns `None` if the response has no contents.
    pub async fn request_control(
        &self,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>> {
        // A server closes the connection instead of decoding this, and the client would retry forever.
        let body = ClientMessageBody::Shard(ShardId::CONTROL, request.clone().into());
        let message = codec::encode(&ClientMessage { id: RequestId(u64::MAX), body });
        codec::decode_bounded::<ClientMessage>(&message).map_err(AdminError::TooLarge)?;
        self.limit_wait(ShardId::CONTROL, self.client.request_control(request)).await
    }

    async fn limit_wait<T>(
        &self,
        shard: ShardId,
        response: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T> {
        let timeout = self.timeout;
        let response = tokio::time::timeout(timeout, response).await;
        let describe_timeout = |_| {
            let cause = self.dialer.find_refusal().map(AdminError::Refused);
            cause.or(self.check_discovery().err()).unwrap_or(AdminError::Timeout { shard, timeout })
        };
        Ok(response.map_err(describe_timeout)??)
    }

    /// Fails if no request so far has learned the address of a server.
    pub(crate) fn check_discovery(&self) -> Result<()> {
        match self.dialer.count_known_stores() {
            0 => Err(AdminError::NoServer(self.dialer.cluster().path().into())),
            _ => Ok(()),
        }
    }

    /// Asks the leader of a tuple or chunk shard.
    pub async fn inspect_shard(&self, shard: ShardId, inspection: Inspection) -> Result<Report> {
        match self.request(shard, Request::Inspect(inspection)).await? {
            Response::Report(report) => Ok(*report),
            _ => Err(RequestError::UnexpectedResponse.into()),
        }
    }

    /// Returns what the control shard knows of servers, agents and shards.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        request_variant!(self, ControlRequest::GetStatus => Status)
    }

    /// Returns every space.
    pub async fn list_spaces(&self) -> Result<Vec<Space>> {
        let mut spaces: Vec<Space> = Vec::new();
        loop {
            let request = ControlRequest::ListSpaces(spaces.last().map(|last| last.id));
            let page = request_variant!(self, request => Spaces)?;
            let is_last = codec::measure_encoded_length(&page) < LIST_PAGE_BYTES;
            spaces.extend(page);
            if is_last {
                return Ok(spaces);
            }
        }
    }

    /// Returns the space `name`.
    pub async fn find_space(&self, name: &str) -> Result<Space> {
        let mut spaces = request_variant!(self, ControlRequest::FindSpace(name.into()) => Spaces)?;
        spaces.pop().ok_or_else(|| AdminError::NoSpace(name.into()))
    }

    /// Creates the space `name` unless it exists, and returns it with its actual settings.
    pub async fn create_space(&self, name: &str, settings: SpaceSettings) -> Result<Space> {
        let mut version = SpaceTableVersion::default();
        loop {
            let settings = settings.clone();
            let request = ControlRequest::CreateSpace { name: name.into(), settings, version };
            match self.request_control(request).await? {
                Some(ControlResponse::SpacesChanged(current)) => version = current,
                Some(ControlResponse::Spaces(mut spaces)) => {
                    return spaces.pop().ok_or_else(|| AdminError::NoSpace(name.into()));
                }
                _ => return Err(RequestError::UnexpectedResponse.into()),
            }
        }
    }

    /// Creates the space `name` as the target of a branch, which no other client can use until
    /// [`Self::branch_job`]. Fails if it exists.
    pub async fn reserve_space(&self, name: &str, settings: SpaceSettings) -> Result<Space> {
        let token = fastrand::u64(..);
        let open = Open {
            space: name.into(),
            space_settings: settings,
            name: format!("branch-{token:016x}"),
            expected_incarnation: Incarnation(0),
            token,
            stream_index: 0,
        };
        let mut version = SpaceTableVersion::default();
        loop {
            let request = ControlRequest::Open(open.clone(), OpenGuard::NewSpace(version));
            match self.request_control(request).await? {
                Some(ControlResponse::SpacesChanged(current)) => version = current,
                Some(ControlResponse::Opened(Opened { space, process, incarnation, .. })) => {
                    self.request_control(ControlRequest::Finish { process, incarnation }).await?;
                    return Ok(space);
                }
                _ => return Err(RequestError::UnexpectedResponse.into()),
            }
        }
    }

    /// Deletes `space` with its tuples, processes and jobs.
    pub async fn delete_space(&self, space: SpaceId) -> Result<()> {
        self.request_control(ControlRequest::DeleteSpace { space }).await.map(drop)
    }

    /// Returns every page of the processes that `filter` selects.
    pub async fn list_processes(&self, filter: ProcessFilter) -> Result<Vec<ProcessSummary>> {
        let mut processes: Vec<ProcessSummary> = Vec::new();
        loop {
            let after = processes.last().map_or(ProcessId(0), |process| process.id);
            let request = ControlRequest::ListProcesses { filter: filter.clone(), after };
            let page = request_variant!(self, request => Processes)?;
            if page.is_empty() {
                return Ok(processes);
            }
            processes.extend(page);
        }
    }

    /// Returns what the current incarnation of a process was opened with, without fencing it.
    pub async fn describe_process(
        &self,
        space: &str,
        name: &str,
        stream_index: u32,
    ) -> Result<Opened> {
        let request =
            ControlRequest::Describe { space: space.into(), name: name.into(), stream_index };
        request_variant!(self, request => Opened)
    }

    /// Submits a job.
    pub async fn submit_job(&self, spec: JobSpec) -> Result<JobSummary> {
        request_variant!(self, ControlRequest::SubmitJob { token: fastrand::u64(..), spec } => Job)
    }

    /// Creates the job of a branch whose data is complete.
    pub async fn branch_job(&self, branch: Branch) -> Result<JobSummary> {
        request_variant!(self, ControlRequest::BranchJob(branch) => Job)
    }

    /// Returns every job.
    pub async fn list_jobs(&self) -> Result<Vec<JobSummary>> {
        let mut jobs: Vec<JobSummary> = Vec::new();
        loop {
            let request = ControlRequest::ListJobs(jobs.last().map(|last| last.id));
            let page = request_variant!(self, request => Jobs)?;
            let is_last = codec::measure_encoded_length(&page) < LIST_PAGE_BYTES;
            jobs.extend(page);
            if is_last {
                return Ok(jobs);
            }
        }
    }

    /// Returns the kept events of `job` from the number `start` on, each with its number.
    pub async fn list_job_events(&self, job: JobId, start: u64) -> Result<Vec<(u64, JobEvent)>> {
        let mut events: Vec<(u64, JobEvent)> = Vec::new();
        loop {
            let start = events.last().map_or(start, |(number, _)| number + 1);
            let page =
                request_variant!(self, ControlRequest::ListJobEvents { job, start } => Events)?;
            if page.is_empty() {
                return Ok(events);
            }
            events.extend(page);
        }
    }

    /// Returns the job `id`.
    pub async fn get_job(&self, id: JobId) -> Result<JobSummary> {
        let job = self.list_jobs().await?.into_iter().find(|job| job.id == id);
        job.ok_or_else(|| AdminError::NoJob(id.to_string()))
    }

    /// Returns the strings that clients have reported for at most `MAX_PAGE_LENGTH` digests.
    pub async fn resolve_digests(&self, digests: Vec<StringDigest>) -> Result<StringTable> {
        request_variant!(self, ControlRequest::ResolveDigests(digests) => Strings)
    }

    /// Returns what job `job` was submitted with.
    pub async fn get_job_spec(&self, job: JobId) -> Result<JobSpec> {
        request_variant!(self, ControlRequest::GetJobSpec { job } => JobSpec)
    }

    /// Returns the newest job of the space `space`.
    pub async fn find_newest_job(&self, space: &str) -> Result<JobSummary> {
        let jobs = self.list_jobs().await?.into_iter().filter(|job| job.space == space);
        jobs.max_by_key(|job| job.id).ok_or_else(|| AdminError::NoJob(space.into()))
    }

    /// Gives the stopped `job` the launches and supervision settings of `spec`, unless it has changed since
    /// it was read. Returns what it has afterwards.
    pub async fn update_job(&self, job: &JobSummary, spec: JobSpec) -> Result<JobSpec> {
        let request = ControlRequest::UpdateJob { job: job.id, revision: job.revision, spec };
        Ok(request_variant!(self, request => JobSpec)?)
    }

    /// Gives the elastic `group` of `job` `count` members, unless the job has changed. Returns its summary
    /// either way.
    pub async fn scale_job(&self, job: &JobSummary, group: &str, count: u32) -> Result<JobSummary> {
        let (job, revision, group) = (job.id, job.revision, group.into());
        request_variant!(self, ControlRequest::ScaleJob { job, revision, group, count } => Job)
    }

    /// Changes `job` if it still has `revision`. Returns its summary either way.
    pub async fn change_job_at_revision(
        &self,
        job: JobId,
        revision: u64,
        change: JobChange,
    ) -> Result<JobSummary> {
        request_variant!(self, ControlRequest::ChangeJob { job, revision, change } => Job)
    }

    /// Changes `job` on the control shard; see [`Self::propagate_job_stop`] for the other shards.
    /// If another operator has changed it since it was read, `change` follows that change.
    pub async fn change_job(&self, job: &JobSummary, change: JobChange) -> Result<JobSummary> {
        let mut revision = job.revision;
        loop {
            let current = self.change_job_at_revision(job.id, revision, change).await?;
            let is_in_effect = match change {
                JobChange::Suspend { requester, .. } => {
                    let is_recorded = requester == SuspensionRequester::Allocation
                        || current.suspension_requester.is_none_or(|other| other == requester);
                    current.state != JobState::Running && is_recorded
                }
                JobChange::Resume => current.state == JobState::Running,
                JobChange::ResumeAcceptingDivergence => current.revision == revision + 1,
                JobChange::Cancel => current.state == JobState::Cancelled,
            };
            if is_in_effect || current.state == JobState::Finished || current.revision == revision {
                return Ok(current);
            }
            revision = current.revision;
        }
    }
}
