//! The state machine of the control shard: servers, placement, spaces, processes, jobs and agents.
//!
//! Everything that depends on time (leases, repair delays, timeouts) or on policy (scheduling,
//! blame, when a job fails) is decided by the leader and arrives here as a command.
//! Commands name the version, incarnation or epoch that they were
//! decided for, so one that is overtaken by another has no effect.

mod agents;
mod branches;
mod cluster;
mod command;
mod conversion;
mod events;
mod exits;
mod failures;
mod feed;
mod finished;
mod groups;
mod handles;
mod hold_bypass;
mod hold_slots;
mod interim;
mod invariants;
mod jobs;
mod late_exits;
mod machine;
mod processes;
mod recoveries;
mod reports;
mod retained_handles;
mod spaces;
mod standby_handles;
mod standbys;
mod supervision;
mod suspensions;
pub mod table;
#[cfg(test)]
mod tests;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::{ControlResponse, FeedUpdate};
use tuplelog_protocol::event::InterruptionCause;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{FeedVersion, GroupId, ProcessId, SpaceId};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::version::CONTROL_FORMAT_VERSION;

use self::agents::Agents;
pub use self::agents::{Agent, SlotKind};
pub use self::cluster::{Cluster, PlacementRecord, Server};
pub use self::command::{
    ClusterCommand, ControlCommand, ControlEvent, ControlOutput, FailureAction, LeaseExpiry,
    PlacementChange, ProcessPlacement, Relocation, SilenceCause,
};
pub use self::exits::FailureHistory;
pub use self::failures::FailureCount;
use self::feed::Feed;
use self::finished::FinishedTable;
pub use self::groups::{GroupLookup, GroupScope};
use self::jobs::Jobs;
pub use self::machine::{ControlEntry, ControlMachine, EntryOutcome, StateVersion, WorkingCopy};
pub use self::processes::Process;
use self::spaces::Spaces;
pub use self::standby_handles::StandbyRecord;
use self::table::Diff;

/// The state of the control shard.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub struct ControlState {
    tables: Tables,
    /// Every process of each space by name. It is derived from `tables`.
    process_ids: BTreeMap<SpaceId, BTreeMap<Arc<str>, ProcessId>>,
    /// The format of the command that is being applied, or else of the last one. See [`formats`].
    format: u8,
    /// The time of the leader, during a command.
    #[serde(skip)]
    unix_time: Duration,
}

impl Default for ControlState {
    fn default() -> Self {
        Self {
            tables: Tables::default(),
            process_ids: BTreeMap::new(),
            format: CONTROL_FORMAT_VERSION,
            unix_time: Duration::ZERO,
        }
    }
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
struct Tables {
    cluster: Cluster,
    spaces: Spaces,
    last_process: ProcessId,
    #[serde(with = "AddedIn::<4>")]
    last_group: GroupId,
    /// The processes that have not finished, or whose worker has not yet exited.
    processes: table::Table<ProcessId, Process>,
    finished: FinishedTable,
    jobs: Jobs,
    agents: Agents,
    feed: Feed,
    /// Whether a command of format 4 or later has been applied. See [`formats`].
    #[serde(with = "AddedIn::<4>")]
    has_entered_format_4: bool,
    /// The last rows of those in `finished` whose logs are kept. See [`retained_handles`].
    #[serde(with = "AddedIn::<5>")]
    retained_handles: table::Table<ProcessId, Process>,
}

impl ControlState {
    /// Returns the servers and the placement of the shards.
    pub fn cluster(&self) -> &Cluster {
        &self.tables.cluster
    }

    /// Returns a process, unless it has finished and is no longer assigned.
    pub fn get_process(&self, process: ProcessId) -> Option<&Process> {
        self.tables.processes.get(&process)
    }

    /// Returns the newest version of the control feed.
    pub fn feed_version(&self) -> FeedVersion {
        self.tables.feed.version()
    }

    /// Returns one page of the changes after version `after`.
    pub fn read_feed(&self, after: FeedVersion) -> FeedUpdate {
        self.tables.feed.read_page(after)
    }

    fn execute_command(&mut self, command: ControlCommand) -> Result<Response, Refusal> {
        use ControlCommand as Command;
        let response = match command {
            Command::Open(open, guard) => self.open_guarded_process(open, guard)?,
            Command::Promote(promotion) => self.promote_standby(promotion)?,
            Command::OpenForStandby { standby, space, name, token } => {
                self.open_for_standby(standby, &space, &name, token)?
            }
            Command::ChangeStandbys { ended, started } => {
                self.change_standbys(&ended, &started);
                return Ok(Response::Done);
            }
            Command::ReportExit(report, action) => {
                ControlResponse::Restart(self.report_exit(report, action))
            }
            Command::SubmitJob { token, spec } => {
                let job = self.submit_job(token, spec)?;
                ControlResponse::Job(self.summarize_job(job)?)
            }
            Command::ChangeJob { job, revision, change } => {
                self.change_job(job, revision, change)?;
                ControlResponse::Job(self.summarize_job(job)?)
            }
            Command::BranchJob(branch) => {
                let job = self.branch_job(branch)?;
                ControlResponse::Job(self.summarize_job(job)?)
            }
            Command::UpdateJob { job, revision, spec } => {
                self.update_job(job, revision, spec)?;
                ControlResponse::JobSpec(self.get_job_spec(job)?)
            }
            Command::CreateSpace { name, version, .. }
                if self.tables.spaces.may_have_deleted(&name, version) =>
            {
                ControlResponse::SpacesChanged(self.tables.spaces.get_version())
            }
            Command::CreateSpace { name, settings, .. } => {
                let space = self.get_or_create_space(name, settings)?;
                ControlResponse::Spaces(vec![self.tables.spaces.get(space)?.space.clone()])
            }
            Command::Cluster(command) => {
                return respond_with_done(self.tables.cluster.apply(command));
            }
            Command::ReportRecovery { process, incarnation, progress } => {
                return respond_with_done(self.report_recovery(process, incarnation, progress));
            }
            Command::CommitCheckpoint { process, manifest } => {
                return respond_with_done(self.commit_checkpoint(process, manifest));
            }
            Command::CommitDeferredCheckpoint { process, manifest } => {
                return respond_with_done(self.replace_checkpoint(process, manifest).map(drop));
            }
            Command::CommitFinalCheckpoint { process, manifest } => {
                return respond_with_done(self.suspend_process(process, manifest));
            }
            Command::FormGroup(formation) => {
                self.form_group(formation);
                return Ok(Response::Done);
            }
            Command::EndHoldAtDeadline(job) => {
                self.end_hold_at_deadline(job);
                return Ok(Response::Done);
            }
            Command::FailBlockedReplay(child) => {
                self.fail_blocked_replay(child);
                return Ok(Response::Done);
            }
            Command::HoldSilentJob(job, cause) => {
                self.hold_silent_job(job, cause);
                return Ok(Response::Done);
            }
            Command::ReportSurvivor(process, incarnation) => {
                self.report_survivor(process, incarnation);
                return Ok(Response::Done);
            }
            Command::ExpireVerification(job) => {
                self.expire_verification(job);
                return Ok(Response::Done);
            }
            Command::Spawn { header, name, command } => {
                self.check_opener(header.process)?;
                self.spawn_process(header, &name, command)?;
                self.record_ancestor_jobs(header.process);
                return Ok(Response::Done);
            }
            Command::Finish { process, incarnation } => {
                return respond_with_done(self.finish_for_worker(process, incarnation, Vec::new()));
            }
            Command::FinishAfterPolls { process, incarnation, missed_polls } => {
                return respond_with_done(self.finish_for_worker(
                    process,
                    incarnation,
                    missed_polls,
                ));
            }
            Command::FinishAfterCloses { process, incarnation, closed_handles } => {
                self.check_finish(process, incarnation)?;
                self.check_closed_handles(process, &closed_handles)?;
                return respond_with_done(self.finish_for_worker(process, incarnation, Vec::new()));
            }
            Command::RepeatFinish { standby, process } => {
                return respond_with_done(
                    self.update_standby_record(standby, |it| it.record_finish(process)),
                );
            }
            Command::StoreStandbyRecord(standby, record) => {
                return respond_with_done(self.update_standby_record(standby, |it| *it = record));
            }
            Command::UnguardedFinish { process, incarnation } => {
                self.check_finishing_incarnation(process, incarnation)?;
                self.release_handle(process);
                self.finish_opened_process(process);
                return Ok(Response::Done);
            }
            Command::SetSpaceLimits { space, limits } => {
                return respond_with_done(self.tables.spaces.set_limits(space, limits));
            }
            Command::DeleteSpace { space } => {
                self.release_handles_in(space);
                return respond_with_done(self.delete_space(space));
            }
            Command::EndSuspension { job, revision } => {
                self.end_suspension(job, revision);
                return Ok(Response::Done);
            }
            Command::RegisterAgent(descriptor) => {
                self.register_agent(descriptor);
                return Ok(Response::Done);
            }
            Command::ChangeAgent { agent, change } => {
                return respond_with_done(self.tables.agents.change_agent(agent, change));
            }
            Command::RestartProcess { process, epoch } => {
                if self.get_assigned_agent(process, epoch).is_some() {
                    self.record_interruption(process, InterruptionCause::Restart);
                }
                self.restart_process(process, epoch);
                return Ok(Response::Done);
            }
            Command::HandleFailures { process, epoch, action } => {
                self.handle_failures(process, epoch, action);
                return Ok(Response::Done);
            }
            Command::AssignProcesses(placements, token) => {
                placements.into_iter().for_each(|placement| self.place_process(placement, token));
                return Ok(Response::Done);
            }
            Command::ObsoleteMoveProcesses(relocation) => {
                self.move_processes(relocation);
                return Ok(Response::Done);
            }
            Command::ObsoleteReleaseAgent(..) | Command::ObsoleteResetQuarantineCount(_) => {
                return Ok(Response::Done);
            }
            Command::ExpireLeases(expiry) => {
                self.expire_leases(expiry);
                return Ok(Response::Done);
            }
        };
        Ok(response.into())
    }
}

fn respond_with_done(result: Result<(), Refusal>) -> Result<Response, Refusal> {
    result.map(|()| Response::Done)
}

impl ControlState {
    /// Runs `command` at the time `unix_time` of the leader.
    pub fn execute(&mut self, command: ControlCommand, unix_time: Duration) -> ControlOutput {
        self.unix_time = unix_time;
        let event = command.describe_event();
        let result = self.execute_command(command);
        let agents = &mut self.tables.agents;
        let needs_scheduling = std::mem::take(&mut agents.needs_scheduling);
        ControlOutput { result, event, changed_agents: agents.take_changed(), needs_scheduling }
    }

    /// Panics if a counter or a cross-reference is wrong. It visits the whole state.
    pub fn assert_invariants(&self) {
        self.assert_tables_are_consistent();
    }

    fn estimate_memory_bytes(&self) -> u64 {
        const PROCESS_BYTES: usize = 900;
        const FINISHED_PROCESS_BYTES: usize = 180;
        let Tables { processes, finished, retained_handles, .. } = &self.tables;
        let row_count = processes.len() + retained_handles.len();
        (row_count * PROCESS_BYTES + finished.len() * FINISHED_PROCESS_BYTES) as u64
    }
}
