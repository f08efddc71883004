//! The state machine of the control shard, without its replies and queries.

pub mod agents;
mod branches;
pub mod cluster;
mod command;
pub mod events;
mod exits;
pub mod failures;
pub mod feed;
pub mod finished;
mod formats;
pub mod groups;
mod handles;
mod hold_bypass;
mod hold_slots;
pub mod jobs;
mod late_exits;
pub mod processes;
mod recoveries;
pub mod retained_handles;
pub mod spaces;
mod standby_handles;
mod standbys;
mod supervision;
mod suspensions;
pub mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::LAST_FORMAT;
use crate::types::event::InterruptionCause;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::format::{AddedIn, with_format};
use tuplelog_protocol::ids::{AgentId, FeedVersion, GroupId, JobId, ProcessId, SpaceId};

use self::agents::Agents;
pub use self::agents::{Agent, SlotKind};
pub use self::cluster::{Cluster, PlacementRecord, Server};
pub use self::command::{
    ClusterCommand, ControlCommand, FailureAction, LeaseExpiry, PlacementChange, ProcessPlacement,
    Relocation, SilenceCause,
};
pub use self::failures::FailureCount;
use self::feed::Feed;
use self::finished::FinishedTable;
pub use self::formats::{LogEntry, OldCommand};
pub use self::groups::{GroupLookup, GroupScope};
use self::jobs::Jobs;
pub use self::processes::Process;
use self::spaces::Spaces;
pub use self::standby_handles::StandbyRecord;
use crate::types::job::JobState;

/// Why a command had no further effect. The leader that would have replied is gone.
#[derive(Debug)]
pub(crate) struct Refusal;

/// The state of the control shard.
#[derive(Debug)]
pub struct ControlState {
    tables: Tables,
    /// Every process of each space by name. It is derived from `tables`.
    process_ids: BTreeMap<SpaceId, BTreeMap<Arc<str>, ProcessId>>,
    /// The format of the command that is being applied, or else of the last one. See [`formats`].
    format: u8,
}

impl Default for ControlState {
    fn default() -> Self {
        Self { tables: Tables::default(), process_ids: BTreeMap::new(), format: LAST_FORMAT }
    }
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tables {
    pub cluster: Cluster,
    pub spaces: Spaces,
    pub last_process: ProcessId,
    #[serde(with = "AddedIn::<4>")]
    pub last_group: GroupId,
    /// The processes that have not finished, or whose worker has not yet exited.
    pub processes: BTreeMap<ProcessId, Process>,
    pub finished: FinishedTable,
    pub jobs: Jobs,
    pub agents: Agents,
    pub feed: Feed,
    /// Whether a command of format 4 or later has been applied. See [`formats`].
    #[serde(with = "AddedIn::<4>")]
    pub has_entered_format_4: bool,
    /// The last rows of those in `finished` whose logs are kept. See [`retained_handles`].
    #[serde(with = "AddedIn::<5>")]
    pub retained_handles: BTreeMap<ProcessId, Process>,
}

impl ControlState {
    /// Applies a logged command.
    pub fn apply(&mut self, command: ControlCommand) {
        self.enter_format_of(&command);
        _ = self.execute_command(command);
    }

    /// Returns the state of a snapshot of any format up to [`LAST_FORMAT`].
    pub fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError> {
        let Some(&format @ 1..=LAST_FORMAT) = snapshot.first() else {
            return Err(DecodeError::new::<Self>("the snapshot has no format from 1 to 7"));
        };
        let tables: Tables = with_format(format, || codec::decode(&snapshot.slice(1..)))?;
        let unfinished = tables.processes.iter().map(|(id, row)| (*id, row.space, &row.name));
        let finished = tables.finished.iter().map(|row| (row.id, row.space, &row.name));
        let mut process_ids = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (id, space, name) in unfinished.chain(finished) {
            process_ids.entry(space).or_default().insert(Arc::clone(name), id);
        }
        Ok(Self { tables, process_ids, format: LAST_FORMAT })
    }

    pub(crate) fn agents(&self) -> &BTreeMap<AgentId, Agent> {
        &self.tables.agents.records
    }

    /// Returns a snapshot of the format [`LAST_FORMAT`].
    pub fn encode_snapshot(&self) -> Bytes {
        codec::encode(&(LAST_FORMAT, self.copy_migrated_tables()))
    }

    /// Counts the finished and unfinished processes.
    pub fn count_processes(&self) -> usize {
        self.tables.processes.len() + self.tables.finished.length
    }

    pub(crate) fn get_awaited_processes(&self, job: JobId) -> Option<&BTreeSet<ProcessId>> {
        Some(&self.tables.jobs.suspensions.get(&job)?.awaited)
    }

    pub(crate) fn get_job_state(&self, job: JobId) -> Option<JobState> {
        Some(self.tables.jobs.records.get(&job)?.state)
    }

    pub(crate) fn unfinished_processes(&self) -> impl Iterator<Item = (ProcessId, &Process)> {
        let processes = self.tables.processes.iter().map(|(id, process)| (*id, process));
        processes.filter(|(_, process)| !process.is_finished())
    }

    /// Returns the servers and the placement of the shards.
    pub(crate) fn cluster(&self) -> &Cluster {
        &self.tables.cluster
    }

    /// Returns a process, unless it has finished and is no longer assigned.
    pub(crate) fn get_process(&self, process: ProcessId) -> Option<&Process> {
        self.tables.processes.get(&process)
    }

    /// Returns the newest version of the control feed.
    pub(crate) fn feed_version(&self) -> FeedVersion {
        self.tables.feed.version()
    }

    fn execute_command(&mut self, command: ControlCommand) -> Result<(), Refusal> {
        use ControlCommand as Command;
        match command {
            Command::Open(open, guard) => self.open_guarded_process(open, guard)?,
            Command::Promote(promotion) => self.promote_standby(promotion)?,
            Command::OpenForStandby { standby, space, name, token } => {
                self.open_for_standby(standby, &space, &name, token)?
            }
            Command::ChangeStandbys { ended, started } => {
                self.change_standbys(&ended, &started);
            }
            Command::Old(command) => {
                self.apply_old_command(command);
            }
            Command::ReportExit(report, action) => {
                self.report_exit(report, action);
            }
            Command::SubmitJob { token, spec } => {
                self.submit_job(token, spec)?;
            }
            Command::ChangeJob { job, revision, change } => {
                self.change_job(job, revision, change)?;
            }
            Command::BranchJob(branch) => {
                self.branch_job(branch)?;
            }
            Command::UpdateJob { job, revision, spec } => {
                self.update_job(job, revision, spec)?;
            }
            Command::CreateSpace { name, version, .. }
                if self.tables.spaces.may_have_deleted(&name, version) => {}
            Command::CreateSpace { name, settings, .. } => {
                self.get_or_create_space(name, settings)?;
            }
            Command::Cluster(command) => {
                self.tables.cluster.apply(command)?;
            }
            Command::ReportRecovery { process, incarnation, progress } => {
                self.report_recovery(process, incarnation, progress)?;
            }
            Command::CommitCheckpoint { process, manifest } => {
                self.commit_checkpoint(process, manifest)?;
            }
            Command::CommitDeferredCheckpoint { process, manifest } => {
                self.replace_checkpoint(process, manifest).map(drop)?;
            }
            Command::CommitFinalCheckpoint { process, manifest } => {
                self.suspend_process(process, manifest)?;
            }
            Command::FormGroup(formation) => {
                self.form_group(formation);
            }
            Command::SetEventTimes(times) => {
                self.set_event_times(times);
            }
            Command::ObsoleteEndVerification(job, resume_count) => {
                self.end_format_3_hold(job, resume_count);
            }
            Command::EndHoldAtDeadline(job) => {
                self.end_hold_at_deadline(job);
            }
            Command::FailBlockedReplay(child) => {
                self.fail_blocked_replay(child);
            }
            Command::HoldSilentJob(job, cause) => {
                self.hold_silent_job(job, cause);
            }
            Command::ReportSurvivor(process, incarnation) => {
                self.report_survivor(process, incarnation);
            }
            Command::ExpireVerification(job) => {
                self.expire_verification(job);
            }
            Command::Spawn { header, name, command } => {
                self.check_opener(header.process)?;
                self.spawn_process(header, &name, command)?;
                self.record_ancestor_jobs(header.process);
            }
            Command::Finish { process, incarnation } => {
                self.finish_for_worker(process, incarnation, Vec::new())?;
            }
            Command::FinishAfterPolls { process, incarnation, missed_polls } => {
                self.finish_for_worker(process, incarnation, missed_polls)?;
            }
            Command::FinishAfterCloses { process, incarnation, closed_handles } => {
                self.check_finish(process, incarnation)?;
                self.check_closed_handles(process, &closed_handles)?;
                self.finish_for_worker(process, incarnation, Vec::new())?;
            }
            Command::RepeatFinish { standby, process } => {
                self.update_standby_record(standby, |row| row.record_finish(process))?;
            }
            Command::StoreStandbyRecord(standby, record) => {
                self.update_standby_record(standby, |row| *row = record)?;
            }
            Command::UnguardedFinish { process, incarnation } => {
                self.check_finishing_incarnation(process, incarnation)?;
                self.release_handle(process);
                self.finish_opened_process(process);
            }
            Command::SetSpaceLimits { space, limits } => {
                self.tables.spaces.set_limits(space, limits)?;
            }
            Command::DeleteSpace { space } => {
                self.release_handles_in(space);
                self.delete_space(space)?;
            }
            Command::EndSuspension { job, revision } => {
                self.end_suspension(job, revision);
            }
            Command::RegisterAgent(descriptor) => {
                self.register_agent(descriptor);
            }
            Command::ChangeAgent { agent, change } => {
                self.tables.agents.change_agent(agent, change)?;
            }
            Command::RestartProcess { process, epoch } => {
                if self.get_assigned_agent(process, epoch).is_some() {
                    self.record_interruption(process, InterruptionCause::Restart);
                }
                self.restart_process(process, epoch);
            }
            Command::HandleFailures { process, epoch, action } => {
                self.handle_failures(process, epoch, action);
            }
            Command::AssignProcesses(placements, token) => {
                placements.into_iter().for_each(|placement| self.place_process(placement, token));
            }
            Command::ObsoleteMoveProcesses(relocation) => {
                self.move_processes(relocation);
            }
            Command::ObsoleteReleaseAgent(..) | Command::ObsoleteResetQuarantineCount(_) => {}
            Command::ExpireLeases(expiry) => {
                self.expire_leases(expiry);
            }
        }
        Ok(())
    }
}
