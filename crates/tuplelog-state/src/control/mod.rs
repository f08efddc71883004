//! The state machine of the control shard: servers, placement, spaces, processes, jobs and agents.
//!
//! Everything that depends on time (leases, repair delays, timeouts) or on policy (scheduling,
//! suspicion, when a job fails) is decided by the leader and arrives here as a command.
//! Commands name the version, incarnation or epoch that they were
//! decided for, so one that is overtaken by another has no effect.

mod agents;
mod assignments;
mod barrier;
mod branches;
mod checkpoints;
mod cluster;
mod command;
mod conversion;
mod ensembles;
mod events;
mod exits;
mod failures;
mod feed;
mod finished;
mod finishes;
mod gangs;
mod groups;
mod invariants;
mod jobs;
mod logs;
mod machine;
mod names;
mod opens;
mod processes;
mod programs;
mod recoveries;
mod reports;
mod reservations;
mod slot_loans;
mod spaces;
mod spares;
mod standbys;
mod suspensions;
pub mod table;
#[cfg(test)]
mod tests;
mod workers;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::{ControlResponse, FeedUpdate};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{FeedVersion, GroupId, ProcessId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{Refusal, Response};

use self::agents::Agents;
pub use self::agents::{Agent, SlotKind};
use self::assignments::AssignmentRecord;
pub use self::cluster::{Cluster, PlacementRecord, Server};
pub use self::command::{
    ClusterCommand, ControlCommand, ControlEvent, ControlOutput, FailureAction, LeaseExpiry,
    PlacementChange, ProcessPlacement,
};
pub use self::exits::FailureHistory;
pub use self::failures::FailureCount;
use self::feed::Feed;
use self::finished::FinishedProcess;
pub use self::groups::GroupLookup;
use self::jobs::Jobs;
use self::logs::Log;
pub use self::machine::{ControlEntry, ControlMachine, EntryOutcome, StateVersion, WorkingCopy};
pub use self::processes::Process;
pub use self::programs::ProgramComparison;
pub use self::reservations::Usage;
use self::spaces::Spaces;
use self::standbys::Standby;
use self::table::{Diff, Set, Table};
use self::workers::Worker;
pub use tuplelog_protocol::parts::CommitKind;

/// The approximate memory of an unfinished process.
const PROCESS_BYTES: usize = 900;

/// The state of the control shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub struct ControlState {
    tables: Tables,
    /// The time of the leader, during a command.
    #[serde(skip)]
    unix_time: Duration,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
struct Tables {
    cluster: Cluster,
    spaces: Spaces,
    last_process: ProcessId,
    last_group: GroupId,
    /// The unfinished streams and external processes.
    logs: Table<ProcessId, Log>,
    /// The unfinished workers. The next two tables have the same keys.
    workers: Table<ProcessId, Worker>,
    assignments: Table<ProcessId, AssignmentRecord>,
    standbys: Table<ProcessId, Standby>,
    finished: Table<ProcessId, FinishedProcess>,
    jobs: Jobs,
    agents: Agents,
    feed: Feed,
    /// The assigned gangs whose machines have all exited, until the leader has acted on that.
    #[serde(with = "AddedIn::<10>")]
    exited_gangs: Set<ProcessId>,
}

impl ControlState {
    /// Returns the servers and the placement of the shards.
    pub fn cluster(&self) -> &Cluster {
        &self.tables.cluster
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
            Command::CheckProgram(check) => ControlResponse::Program(self.check_program(check)?),
            Command::OpenStream(open) => self.open_stream(open)?,
            Command::Promote(promotion, silence) => self.promote_standby(promotion, silence)?,
            Command::ReportExit(report, action) => {
                ControlResponse::Restart(self.report_exit(report, action))
            }
            Command::ReportGangMachine(assignment, agent, event) => {
                self.record_gang_event(assignment, agent, event);
                ControlResponse::Restart(None)
            }
            Command::SubmitJob { token, spec } => {
                let job = self.submit_job(token, spec)?;
                ControlResponse::Job(self.summarize_job(job)?)
            }
            Command::ChangeJob { job, revision, change } => {
                self.change_job(job, revision, change)?;
                ControlResponse::Job(self.summarize_job(job)?)
            }
            Command::ScaleJob { job, revision, group, count } => {
                self.scale_job(job, revision, &group, count)?;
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
            Command::CreateSpace { name, settings, version } => {
                self.create_space(name, settings, version)?
            }
            command => return self.execute_without_response(command).map(|()| Response::Done),
        };
        Ok(response.into())
    }

    fn execute_without_response(&mut self, command: ControlCommand) -> Result<(), Refusal> {
        use ControlCommand as Command;
        match command {
            Command::ReportRecovery { process, incarnation, progress } => {
                self.report_recovery(process, incarnation, progress)?;
            }
            Command::CommitCheckpoint { process, manifests, kind } => {
                self.commit_checkpoint(process, &manifests, kind)?;
            }
            Command::CompleteCheckpoint(worker, checkpoint) => {
                self.complete_checkpoint(worker, checkpoint)?;
            }
            Command::DiscardCheckpoint { process, incarnation, id } => {
                self.discard_complete_checkpoint(process, incarnation, id)?;
            }
            Command::Spawn { header, name, command, stream_count, shape } => {
                self.spawn_worker(header, &name, command, stream_count, shape)?;
            }
            Command::CompleteSpaceCopy { source, target } => {
                self.complete_space_copy(source, target)?
            }
            Command::FormGroup(formation) => self.form_group(formation),
            Command::Finish { process, incarnation } => self.apply_finish(process, incarnation)?,
            Command::ForceFinish { process, incarnation } => {
                self.force_finish(process, incarnation)?
            }
            Command::SkipVerification { process, incarnation } => {
                self.skip_verification(process, incarnation)?;
            }
            Command::DeleteJob { job } => self.delete_job(job)?,
            Command::SuspendForCapacity(process, shortfall) => {
                self.suspend_for_capacity(process, shortfall)
            }
            Command::RestartStoppedWorkers(workers) => self.restart_stopped_workers(workers),
            Command::EndSuspension { job, revision } => self.end_suspension(job, revision),
            Command::SetSpaceLimits { space, limits } => {
                self.tables.spaces.set_limits(space, limits)?
            }
            Command::DeleteSpace { space } => self.delete_space(space)?,
            Command::DeleteIdleSpace { space } => {
                self.check_space_is_idle(space)?;
                self.delete_space(space)?;
            }
            Command::RegisterAgent(descriptor) => self.register_agent(descriptor),
            Command::ChangeAgent { agent, change } => {
                self.tables.agents.change_agent(agent, change)?
            }
            Command::ExpireLeases(expiry) => self.expire_leases(expiry),
            Command::AssignProcesses(placements, token) => {
                placements.into_iter().for_each(|placement| self.place_worker(placement, token));
            }
            Command::LendSlots(job) => self.lend_slots(job),
            Command::ChangeStandbys { ended, started } => self.change_standbys(&ended, &started),
            Command::HandleFailures { process, epoch, action } => {
                self.handle_failures(process, epoch, action);
            }
            Command::RestartProcess { process, epoch } => {
                self.restart_assignment(AssignmentId { process, epoch });
            }
            Command::Cluster(command) => self.tables.cluster.apply(command)?,
            Command::Open(..)
            | Command::CheckProgram(_)
            | Command::OpenStream(_)
            | Command::Promote(..)
            | Command::ReportExit(..)
            | Command::ReportGangMachine(..)
            | Command::SubmitJob { .. }
            | Command::ChangeJob { .. }
            | Command::BranchJob(_)
            | Command::UpdateJob { .. }
            | Command::ScaleJob { .. }
            | Command::CreateSpace { .. } => unreachable!("{command:?} has a response"),
        }
        Ok(())
    }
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
        const FINISHED_PROCESS_BYTES: usize = 180;
        const OTHER_ROW_BYTES: usize = 250;
        let Tables { logs, finished, agents, cluster, .. } = &self.tables;
        let other_row_count = agents.records.len() + cluster.placements.len();
        (logs.len() * PROCESS_BYTES
            + finished.len() * FINISHED_PROCESS_BYTES
            + other_row_count * OTHER_ROW_BYTES) as u64
    }
}
