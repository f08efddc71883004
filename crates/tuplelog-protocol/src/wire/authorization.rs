//! What a credential must allow for each request. No match here has a wildcard, so a new request does not
//! compile until it has a requirement.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::call::CallHeader;
use crate::chunk::ChunkOwner;
use crate::control::{ControlRequest, OpenGuard};
use crate::ids::{JobId, ProcessId, SpaceId};
use crate::inspect::{Inspection, ProcessFilter};
use crate::message::{ClientMessageBody, ForwardableRequest, Request, Role, ServerRequest};

/// Something that belongs to one space for good, because no id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the ids describe the variants")]
pub enum ScopedId {
    Space(SpaceId),
    Job(JobId),
    Process(ProcessId),
}

/// What a request reads or changes.
#[derive(Debug, PartialEq, Eq)]
pub enum Target<'a> {
    /// Nothing that is private to a space.
    Public,
    /// Several spaces.
    Cluster,
    /// The space with this name.
    Name(&'a str),
    /// These ids.
    Ids(SmallVec<[ScopedId; 2]>),
}

/// Who may send a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Requirement<'a> {
    /// Any role whose credential covers the target.
    Read(Target<'a>),
    /// The same, except a reader.
    Write(Target<'a>),
    /// Any role that is not restricted. The request concerns nodes or supervised workers, or has a command run.
    Unrestricted,
    /// Only this role.
    Only(Role),
}

impl Requirement<'_> {
    /// Returns whether `role` meets it. A credential for one space must also cover the target.
    pub fn allows_role(&self, role: Role) -> bool {
        match *self {
            Self::Read(_) => true,
            Self::Write(_) => role != Role::Reader,
            Self::Unrestricted => !role.is_restricted(),
            Self::Only(expected) => role == expected,
        }
    }
}

impl Target<'_> {
    fn from_space(space: SpaceId) -> Self {
        Self::Ids([ScopedId::Space(space)].into_iter().collect())
    }

    fn from_job(job: JobId) -> Self {
        Self::Ids([ScopedId::Job(job)].into_iter().collect())
    }

    fn from_processes(processes: impl IntoIterator<Item = ProcessId>) -> Self {
        Self::Ids(processes.into_iter().map(ScopedId::Process).collect())
    }

    /// A shard does not know the space of a process, so it would accept any pair.
    fn from_session(space: SpaceId, process: ProcessId) -> Self {
        Self::Ids([ScopedId::Space(space), ScopedId::Process(process)].into())
    }

    fn from_header(header: &CallHeader) -> Self {
        Self::from_session(header.space, header.process)
    }
}

impl ClientMessageBody {
    /// Returns who may send this message, on a connection or in a datagram.
    pub fn get_requirement(&self) -> Requirement<'_> {
        use Requirement::{Read, Write};
        match self {
            Self::Shard(_, request) => request.get_requirement(),
            Self::Server(request) => request.get_requirement(),
            Self::Forward(forwarded) => match &forwarded.request {
                ForwardableRequest::Call(call) => Write(Target::from_header(&call.header)),
                ForwardableRequest::Fence(it) => Write(Target::from_session(it.space, it.process)),
                ForwardableRequest::FenceFrom(it) => {
                    Write(Target::from_session(it.0.space, it.0.process))
                }
                ForwardableRequest::Gather { process, .. } => {
                    Read(Target::from_processes([*process]))
                }
                ForwardableRequest::Control(request) if request.is_forwardable() => {
                    request.get_requirement()
                }
                ForwardableRequest::Control(_) => Requirement::Only(Role::Server),
            },
            Self::Path(_) => Read(Target::Public),
        }
    }

    /// Replaces a request that `role` may not send by one that reveals less, if it has such a form.
    pub fn restrict_to_role(&mut self, role: Role) {
        if role.is_restricted()
            && let Self::Shard(_, Request::Control(request)) = self
            && let ControlRequest::GetJobSpec { job } = **request
        {
            **request = ControlRequest::GetRedactedJobSpec { job };
        }
    }

    /// Replaces a request whose target is the cluster by one for the space `name`, if it has such a form.
    /// Returns false if that needs the `id` of the space, which is not known.
    pub fn restrict_to_space(&mut self, name: &str, id: Option<SpaceId>) -> bool {
        let Self::Shard(_, request) = self else { return true };
        match request {
            Request::FetchTuples(tuples, mode) => {
                let Some(id) = id else { return false };
                *request = Request::FetchTuplesOfSpace(id, std::mem::take(tuples), *mode);
            }
            &mut Request::FetchChunk(chunk, mode) if chunk.owner.get_put().is_some() => {
                let Some(id) = id else { return false };
                *request = Request::FetchChunkOfSpace(id, chunk, mode);
            }
            Request::Control(request) => match &mut **request {
                ControlRequest::GetStatus => {
                    **request = ControlRequest::GetStatusOfSpace(name.into());
                }
                &mut ControlRequest::ListJobs(after) => {
                    **request = ControlRequest::ListJobsOfSpace { space: name.into(), after };
                }
                ControlRequest::ListSpaces(_) => **request = ControlRequest::FindSpace(name.into()),
                ControlRequest::ListProcesses {
                    filter: filter @ ProcessFilter::Unfinished,
                    ..
                } => {
                    *filter = ProcessFilter::Space(name.into());
                }
                _ => {}
            },
            _ => {}
        }
        true
    }
}

impl ServerRequest {
    fn get_requirement(&self) -> Requirement<'_> {
        match self {
            Self::GetRoutes(_)
            | Self::HasJoined
            | Self::Echo(_)
            | Self::GetVerification
            | Self::GetUptime
            | Self::GetVersions => Requirement::Read(Target::Public),
            // A report of links can get a machine blamed.
            Self::ReportLinks(..)
            | Self::RenewLease(..)
            | Self::Heartbeat(_)
            | Self::DeclareLoss(_)
            | Self::ActivateVersion(_) => Requirement::Unrestricted,
        }
    }
}

impl Request {
    fn get_requirement(&self) -> Requirement<'_> {
        use Requirement::{Only, Read, Write};
        match self {
            Self::Call(call) => Write(Target::from_header(&call.header)),
            Self::StoreChunk(store) | Self::PutChunk(store, _) | Self::FlushChunk(store, _) => {
                Write(Target::from_header(&store.header))
            }
            Self::DiscardChunks(request) => Write(Target::from_header(&request.header)),
            Self::AwaitCapacity(request) => Write(Target::from_header(&request.header)),
            Self::Watch(watch) => Write(Target::from_session(watch.space, watch.process)),
            Self::Fence(fence) => Write(Target::from_session(fence.space, fence.process)),
            Self::FenceFrom(it) => Write(Target::from_session(it.0.space, it.0.process)),
            Self::DeclineHint { space, .. }
            | Self::ReleaseAbandonedChunksOfSpace(space, _)
            | Self::StageSlice(space, ..)
            | Self::CollectSlice(space, _) => Write(Target::from_space(*space)),
            Self::Revoke(revocation) => {
                let processes =
                    revocation.incarnations.iter().map(|(id, _)| ScopedId::Process(*id));
                Write(Target::Ids(processes.chain([ScopedId::Space(revocation.space)]).collect()))
            }
            Self::ReleaseAbandonedChunks(chunks) => {
                Write(Target::from_processes(chunks.iter().map(|chunk| chunk.process)))
            }
            Self::Probe(probe) => Read(Target::from_space(probe.space)),
            Self::ListMatches { process, .. } | Self::Gather { process, .. } => {
                Read(Target::from_processes([*process]))
            }
            Self::FetchTuples(..) => Read(Target::Cluster),
            Self::FetchTuplesOfSpace(space, ..) | Self::FetchChunkOfSpace(space, ..) => {
                Read(Target::from_space(*space))
            }
            Self::FetchChunk(chunk, _) => Read(match chunk.owner {
                ChunkOwner::Checkpoint(_) => Target::from_processes([chunk.process]),
                // A tuple outlives the record of its producer, so only the shard knows its space.
                ChunkOwner::Put { .. } | ChunkOwner::RepeatedPut { .. } => Target::Cluster,
            }),
            Self::Inspect(inspection) => Read(match inspection {
                Inspection::Statistics | Inspection::FeedCursor => Target::Public,
                Inspection::Activity => Target::Cluster,
                Inspection::Tuples { space, .. }
                | Inspection::LastPutChunks { space, .. }
                | Inspection::ChunkOwnersOfSpace { space, .. } => Target::from_space(*space),
                Inspection::ChunkOwners { puts, .. } => {
                    Target::from_processes(puts.iter().map(|(process, _)| *process))
                }
            }),
            Self::Control(request) => request.get_requirement(),
            Self::ApplyFeed(_)
            | Self::ListReleases
            | Self::ListReleasesFrom(_)
            | Self::InHistory(_)
            | Self::ReleaseChunks(_)
            | Self::ReleaseValue(_)
            | Self::WithdrawCall(_)
            | Self::AcknowledgeReleases(_) => Only(Role::Server),
        }
    }
}

impl ControlRequest {
    fn get_requirement(&self) -> Requirement<'_> {
        use Requirement::{Only, Read, Unrestricted, Write};
        let write_process = |process: ProcessId| Write(Target::from_processes([process]));
        match self {
            Self::ResolveDigests(_) => Read(Target::Public),
            Self::GetStatus | Self::ListJobs(_) | Self::ListSpaces(_) => Read(Target::Cluster),
            Self::Describe { space, .. }
            | Self::ListJobsOfSpace { space, .. }
            | Self::GetStatusOfSpace(space)
            | Self::FindSpace(space) => Read(Target::Name(space)),
            Self::DescribeById { process, space, .. } => {
                Read(Target::from_session(*space, *process))
            }
            Self::GetEnsemble { space, .. } | Self::WatchEnsemble { space, .. } => {
                Read(Target::from_space(*space))
            }
            Self::LocateCopies { process } => Read(Target::from_processes([*process])),
            Self::ListJobEvents { job, .. } | Self::GetRedactedJobSpec { job } => {
                Read(Target::from_job(*job))
            }
            Self::ListProcesses { filter, .. } => Read(match filter {
                ProcessFilter::Unfinished => Target::Cluster,
                ProcessFilter::Space(name) => Target::Name(name),
                ProcessFilter::Job(job) => Target::from_job(*job),
                ProcessFilter::Streams(process) => Target::from_processes([*process]),
            }),

            Self::Open(open, OpenGuard::Spaces(_)) => Write(Target::Name(&open.space)),
            Self::CreateSpace { name, .. } => Write(Target::Name(name)),
            Self::ReportStrings(_) => Write(Target::Public),
            Self::SetSpaceLimits { space, .. }
            | Self::DeleteSpace { space }
            | Self::DeleteIdleSpace { space } => Write(Target::from_space(*space)),
            Self::ChangeJob { job, .. } | Self::ScaleJob { job, .. } | Self::DeleteJob { job } => {
                Write(Target::from_job(*job))
            }
            Self::ReportRecovery { process, .. }
            | Self::ReportProgress(process)
            | Self::CommitCheckpoint { process, .. }
            | Self::SkipVerification { process, .. }
            | Self::Finish { process, .. }
            | Self::ForceFinish { process, .. }
            | Self::RestartProcess { process, .. } => write_process(*process),
            Self::ReportSlowRecovery(report) => write_process(report.process),
            Self::AdmitFlush(request) => write_process(request.process),
            Self::ReportStall(report) => write_process(report.process),
            Self::JoinGroup(join) => write_process(join.process),

            Self::Open(_, OpenGuard::NewSpace(_) | OpenGuard::ReservedSpace(_))
            | Self::CheckProgram(_)
            | Self::OpenStream(_)
            | Self::DescribeStandby(_)
            | Self::Promote(_)
            | Self::CompleteCheckpoint { .. }
            | Self::DiscardCheckpoint { .. }
            | Self::PollDirective(_)
            | Self::PollReports(_)
            | Self::OfferHandover(_)
            | Self::AwaitReplayBarrier(..)
            | Self::Spawn { .. }
            | Self::SubmitJob { .. }
            | Self::GetJobSpec { .. }
            | Self::UpdateJob { .. }
            | Self::BranchJob(_)
            | Self::CompleteSpaceCopy { .. }
            | Self::CheckScope { .. }
            | Self::ChangeServer { .. }
            | Self::ChangeAgent { .. }
            | Self::DeclareDead(_) => Unrestricted,

            Self::ServerHeartbeat(_)
            | Self::ServerHeartbeatWithDrives(_)
            | Self::ServerHeartbeatWithAges(_)
            | Self::ReportLiveness(_)
            | Self::GetFeed { .. } => Only(Role::Server),
            Self::PollAssignments { .. }
            | Self::ReportExit(..)
            | Self::ReportGangMachine(_)
            | Self::ReportSpares(..)
            | Self::ReportCopies(_) => Only(Role::Agent),
        }
    }
}
