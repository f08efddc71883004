//! Passes each valid request to its handler: a command, the memory of the leader, or a confirmed read.

use tuplelog_protocol::cluster::ServerHeartbeat;
use tuplelog_protocol::control::{AgentChange, ControlRequest, ControlResponse};
use tuplelog_protocol::gang::{GangEvent, GangReport};
use tuplelog_protocol::ids::MapVersion;
use tuplelog_protocol::job::{AssignmentId, ExitCredentials, ExitReport};
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_state::control::{ControlCommand, ControlState};

use super::{ControlService, server_heartbeats, servers, validation};
use crate::{Leader, Origin};

impl ControlService {
    pub(super) fn dispatch_request(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: ControlRequest,
    ) {
        use ControlRequest as Request;
        let (state, now) = (leader.state(), self.clock.now());
        let (request, renewal_ages) = server_heartbeats::extract_renewal_ages(request);
        let request = self.servers.extract_drive_report(request);
        match request {
            Request::ServerHeartbeatWithDrives(_) | Request::ServerHeartbeatWithAges(_) => {
                unreachable!("its drives and ages are extracted")
            }
            Request::Open(..) | Request::SubmitJob { .. } | Request::CreateSpace { .. }
                if !state.cluster().is_initialized() =>
            {
                leader.reply(origin, Err(Refusal::Busy(BusyCause::Initializing)));
            }
            Request::AwaitReplayBarrier(process, incarnation) => {
                self.barrier_waiters.handle_request(leader, origin, process, incarnation);
            }
            Request::PollDirective(poll) => self.parts.handle_directive_poll(leader, origin, poll),
            Request::PollReports(poll) => self.parts.handle_report_poll(leader, origin, poll, now),
            Request::OfferHandover(offer) => self.handovers.handle_offer(leader, origin, offer),
            Request::JoinGroup(join) => self.formations.handle_request(leader, origin, join, now),
            Request::WatchEnsemble { space, group, known_version } => {
                self.ensemble_watches.insert_watch(origin, (space, group, known_version));
            }
            Request::CheckProgram(check) => {
                self.program_lists.handle_check(leader, origin, check, now)
            }
            Request::Promote(promotion) => self.handle_promotion(leader, origin, promotion),
            Request::AdmitFlush(request) => self.handle_flush_request(leader, origin, request),
            Request::ReportStall(report) => self.handle_stall(leader, origin, report),
            Request::ReportProgress(process) => {
                self.capacity.record_progress(process, now);
                leader.reply(origin, Ok(Response::Done));
            }
            Request::ReportExit(report, credentials) => {
                self.handle_exit(leader, origin, report, credentials)
            }
            Request::ReportGangMachine(report) => handle_gang_report(leader, origin, report),
            Request::PollAssignments { agent, known_version } => {
                self.handle_poll(leader, origin, agent, known_version);
            }
            Request::ChangeServer { store, change } => {
                self.change_server(leader, origin, store, change)
            }
            Request::ServerHeartbeat(heartbeat) if !needs_confirmation(state, &heartbeat) => {
                self.handle_heartbeat(leader, origin, heartbeat, &renewal_ages);
            }
            Request::ReportLiveness(_)
            | Request::ReportSlowRecovery(_)
            | Request::ReportSpares(..)
            | Request::ReportStrings(_)
            | Request::ResolveDigests(_)
            | Request::ReportCopies(_)
            | Request::LocateCopies { .. }
            | Request::GetFeed { .. } => {
                let result = self.answer_from_memory(state, request);
                leader.reply(origin, result);
            }
            Request::ServerHeartbeat(_)
            | Request::Describe { .. }
            | Request::DescribeById { .. }
            | Request::DescribeStandby(_)
            | Request::ListJobs(_)
            | Request::ListJobsOfSpace { .. }
            | Request::FindSpace(_)
            | Request::CheckScope { .. }
            | Request::ListJobEvents { .. }
            | Request::GetJobSpec { .. }
            | Request::GetRedactedJobSpec { .. }
            | Request::GetEnsemble { .. }
            | Request::ListProcesses { .. }
            | Request::ListSpaces(_)
            | Request::GetStatusOfSpace(_)
            | Request::GetStatus => leader.confirm(origin, request.into()),
            request => match self.build_command(state, request) {
                Ok(command) => leader.propose(command, Some(origin)),
                Err(refusal) => leader.reply(origin, Err(refusal)),
            },
        }
    }

    fn build_command(
        &mut self,
        state: &ControlState,
        request: ControlRequest,
    ) -> Result<ControlCommand, Refusal> {
        use {ControlCommand as Command, ControlRequest as Request};
        Ok(match request {
            Request::Open(open, guard) => Command::Open(open, guard),
            Request::OpenStream(open) => Command::OpenStream(open),
            Request::ReportRecovery { process, incarnation, progress } => {
                Command::ReportRecovery { process, incarnation, progress }
            }
            Request::CommitCheckpoint { process, manifests, kind } => {
                Command::CommitCheckpoint { process, manifests, kind }
            }
            Request::CompleteCheckpoint { process, id } => Command::CompleteCheckpoint(process, id),
            Request::DiscardCheckpoint { process, incarnation, id } => {
                Command::DiscardCheckpoint { process, incarnation, id }
            }
            Request::Spawn { header, name, command, stream_count, shape } => {
                Command::Spawn { header, name, command, stream_count, shape }
            }
            Request::Finish { process, incarnation } => Command::Finish { process, incarnation },
            Request::ForceFinish { process, incarnation } => {
                Command::ForceFinish { process, incarnation }
            }
            Request::SkipVerification { process, incarnation } => {
                Command::SkipVerification { process, incarnation }
            }
            Request::RestartProcess { process, epoch } => {
                Command::RestartProcess { process, epoch }
            }
            Request::ChangeAgent { agent, change } => {
                if change == AgentChange::Activate {
                    self.health.forget_agent(agent);
                }
                Command::ChangeAgent { agent, change }
            }
            Request::DeclareDead(agents) => {
                Command::ExpireLeases(self.expire_dead_agents(state, &agents)?)
            }
            Request::SubmitJob { token, spec } => Command::SubmitJob { token, spec },
            Request::ChangeJob { job, revision, change } => {
                self.health.lift_penalties_of_failed_jobs(state);
                Command::ChangeJob { job, revision, change }
            }
            Request::UpdateJob { job, revision, spec } => {
                Command::UpdateJob { job, revision, spec }
            }
            Request::ScaleJob { job, revision, group, count } => {
                Command::ScaleJob { job, revision, group, count }
            }
            Request::CompleteSpaceCopy { source, target } => {
                Command::CompleteSpaceCopy { source, target }
            }
            Request::BranchJob(branch) => Command::BranchJob(branch),
            Request::DeleteJob { job } => Command::DeleteJob { job },
            Request::CreateSpace { name, settings, version } => {
                Command::CreateSpace { name, settings, version }
            }
            Request::SetSpaceLimits { space, limits } => Command::SetSpaceLimits { space, limits },
            Request::DeleteSpace { space } => Command::DeleteSpace { space },
            Request::DeleteIdleSpace { space } => Command::DeleteIdleSpace { space },
            request => unreachable!("`dispatch_request` handles {request:?}"),
        })
    }

    fn handle_exit(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        report: ExitReport,
        credentials: ExitCredentials,
    ) {
        let state = leader.state();
        let worker = AssignmentId { process: report.process, epoch: report.epoch };
        let agent = state.get_assigned_agent(worker.process, worker.epoch);
        let agent = agent.or_else(|| state.get_standby_agent(worker));
        if agent.is_some_and(|agent| state.is_agent_fenced(agent, credentials.agent_epoch)) {
            leader.reply(origin, Ok(ControlResponse::AgentFenced.into()));
        } else if state.is_assignment_reused(worker, credentials.placement_token) {
            leader.reply(origin, Ok(ControlResponse::Restart(None).into()));
        } else if self.standbys.defer_exit(state, &report) {
            leader.reply(origin, Err(Refusal::Busy(BusyCause::StandbyReplaying)));
        } else {
            let command = self.classify_exit(state, validation::truncate_report(report));
            leader.propose(command, Some(origin));
        }
    }

    /// Answers a request that is not logged, and that a deposed leader may answer.
    fn answer_from_memory(
        &mut self,
        state: &ControlState,
        request: ControlRequest,
    ) -> Result<Response, Refusal> {
        let now = self.clock.now();
        let response = match request {
            ControlRequest::ReportLiveness(report) => {
                self.health.evidence.record_liveness(state, &report, now);
                return Ok(Response::Done);
            }
            ControlRequest::ReportSlowRecovery(report) => {
                self.flush_monitor.handle_report(report, now);
                return Ok(Response::Done);
            }
            ControlRequest::ReportSpares(agent, reports) => {
                self.spares.record_reports(agent, reports);
                return Ok(Response::Done);
            }
            ControlRequest::ReportStrings(strings) => {
                self.long_strings.insert_strings(strings);
                return Ok(Response::Done);
            }
            ControlRequest::ResolveDigests(digests) => {
                ControlResponse::Strings(self.long_strings.resolve_digests(&digests))
            }
            ControlRequest::ReportCopies(report) => {
                self.health.evidence.record_copy_report(&report, now);
                ControlResponse::HolderPlan(self.holders.handle_report(state, report, now)?)
            }
            ControlRequest::LocateCopies { process } => {
                let is_suspected = |agent| self.standbys.is_suspected(agent);
                ControlResponse::Holders(self.holders.locate_copies(
                    state,
                    process,
                    is_suspected,
                    now,
                )?)
            }
            // The feed only ever grows, so a page from a deposed leader is old but never wrong.
            ControlRequest::GetFeed { after } => ControlResponse::Feed(state.read_feed(after)),
            request => unreachable!("`dispatch_request` handles {request:?}"),
        };
        Ok(response.into())
    }

    pub(super) fn answer_confirmed_request(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: ControlRequest,
    ) {
        match request {
            ControlRequest::PollAssignments { agent, .. } => {
                self.polls.handle_poll(leader, origin, &agent, None, self.clock.now());
            }
            ControlRequest::ServerHeartbeat(heartbeat) => {
                self.handle_heartbeat(leader, origin, heartbeat, &[]);
            }
            request => {
                let result = self.read_state(leader.state(), request);
                leader.reply(origin, result.map(Response::from));
            }
        }
    }

    fn read_state(
        &mut self,
        state: &ControlState,
        request: ControlRequest,
    ) -> Result<ControlResponse, Refusal> {
        Ok(match request {
            ControlRequest::Describe { space, name, stream_index } => {
                ControlResponse::Opened(state.describe_process(&space, &name, stream_index)?)
            }
            ControlRequest::DescribeById { process, space, name } => {
                ControlResponse::Opened(state.describe_opened_process(process, space, &name)?)
            }
            ControlRequest::DescribeStandby(standby) => state.describe_standby(standby)?,
            ControlRequest::ListProcesses { filter, after } => {
                let page = state.list_processes(&filter, after)?;
                let mut page = self.progress.add_activities(page, self.clock.now());
                self.holders.add_held_checkpoints(&mut page);
                self.expired_processes.mark_as_pending(state, &mut page);
                ControlResponse::Processes(page)
            }
            ControlRequest::ListJobs(after) => ControlResponse::Jobs(
                self.expired_processes.add_to_jobs(state, state.list_job_page(after)),
            ),
            ControlRequest::GetEnsemble { space, group } => {
                ControlResponse::Ensemble(state.build_ensemble_view(space, &group))
            }
            ControlRequest::ListJobsOfSpace { space, after } => ControlResponse::Jobs(
                self.expired_processes.add_to_jobs(state, state.list_space_job_page(&space, after)),
            ),
            ControlRequest::FindSpace(name) => {
                state.check_space_is_complete(&name)?;
                ControlResponse::Spaces(Vec::from_iter(state.find_space(&name).cloned()))
            }
            ControlRequest::CheckScope { space, ids } => {
                let space = state.find_space(&space).map(|space| space.id);
                let is_inside = |id| space.is_some_and(|space| state.is_in_space(id, space));
                ControlResponse::Scope(space, ids.into_iter().map(is_inside).collect())
            }
            ControlRequest::GetJobSpec { job } => {
                ControlResponse::JobSpec(state.get_job_spec(job)?)
            }
            ControlRequest::GetRedactedJobSpec { job } => {
                ControlResponse::JobSpec(state.get_job_spec(job)?.redact_variables())
            }
            ControlRequest::ListJobEvents { job, start } => {
                ControlResponse::Events(state.list_job_events(job, start)?)
            }
            ControlRequest::ListSpaces(after) => {
                ControlResponse::Spaces(state.list_space_page(after))
            }
            ControlRequest::GetStatus => ControlResponse::Status(self.build_status(state)?),
            ControlRequest::GetStatusOfSpace(name) => {
                ControlResponse::Status(self.build_space_status(state, &name)?)
            }
            request => unreachable!("{request:?} is never passed to `confirm`"),
        })
    }
}

fn handle_gang_report(
    leader: &mut impl Leader<ControlService>,
    origin: Origin,
    report: GangReport,
) {
    let GangReport { assignment, agent, credentials, mut event } = report;
    if leader.state().is_agent_fenced(agent, credentials.agent_epoch) {
        return leader.reply(origin, Ok(ControlResponse::AgentFenced.into()));
    }
    if leader.state().is_assignment_reused(assignment, credentials.placement_token) {
        return leader.reply(origin, Ok(ControlResponse::Restart(None).into()));
    }
    if let GangEvent::Exited(cause, output_tail) = event {
        let AssignmentId { process, epoch } = assignment;
        let exit = validation::truncate_report(ExitReport { process, epoch, cause, output_tail });
        event = GangEvent::Exited(exit.cause, exit.output_tail);
    }
    leader.propose(ControlCommand::ReportGangMachine(assignment, agent, event), Some(origin));
}

/// A server takes its first map to name every replica that its disk may have lost, and has no version by which
/// to recognize the map of a deposed leader. That may also lack the registration, placements and history of
/// a current server, and so refuse it.
fn needs_confirmation(state: &ControlState, heartbeat: &ServerHeartbeat) -> bool {
    heartbeat.map_version == MapVersion(0)
        || servers::find_refusal(state.cluster(), heartbeat).is_some()
}
