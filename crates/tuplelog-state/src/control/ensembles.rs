//! Ensembles: which ranks of each elastic group exist, and which have left it.
//!
//! No program reads this state directly. Its members agree on their list through tuples, and every
//! answer that depends on this state is the outcome of a logged call.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ensemble::{
    ADMISSION_GROUP, EnsemblePosition, EnsembleSummary, EnsembleVersion, EnsembleView,
    split_member_name,
};
use tuplelog_protocol::event::JobEventKind;
use tuplelog_protocol::ids::{GroupId, Incarnation, JobId, ProcessId, SpaceId};
use tuplelog_protocol::job::{ExitCause, FailurePolicy, JobState};
use tuplelog_protocol::limits::MAX_ELASTIC_RANK_COUNT;
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::assignments::AssignmentState;
use super::finished::CheckpointDisposal;
use super::groups::Groups;
use super::jobs::Job;
use super::table::{Diff, Table};
use super::workers::{LaunchSource, WorkerState};

#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct Ensemble {
    id: GroupId,
    change_count: u64,
    /// The ranks below this exist.
    rank_count: u32,
    /// The ranks that are not active.
    departures: Table<u32, Departure>,
}

/// Why a rank is not active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Departure {
    /// `job scale` has removed it. It runs until its program has learned that, and finishes.
    Leaving,
    /// It has finished after `job scale` removed it.
    Left,
    /// It has succeeded, so it still counts toward `min_count`.
    Succeeded,
    Retired,
    /// An operator has finished its process.
    Cancelled,
}

impl Ensemble {
    fn get_version(&self) -> EnsembleVersion {
        EnsembleVersion { id: self.id, change_count: self.change_count }
    }

    fn list_active_ranks(&self) -> Vec<u32> {
        (0..self.rank_count).filter(|rank| !self.departures.contains_key(rank)).collect()
    }

    fn count_active(&self) -> u32 {
        self.rank_count - self.departures.len() as u32
    }

    fn count_departures(&self, departure: Departure) -> u32 {
        self.departures.values().filter(|&&other| other == departure).count() as u32
    }

    fn record_departure(&mut self, rank: u32, departure: Departure) {
        self.departures.insert(rank, departure);
        self.change_count += 1;
    }
}

impl Job {
    fn find_ensemble(&self, group: &str) -> Option<(usize, &Ensemble)> {
        let index = self.groups.iter().position(|other| other.name == group)?;
        Some((index, self.ensembles.get(&index)?))
    }

    pub(super) fn summarize_ensembles(&self) -> Vec<EnsembleSummary> {
        let summarize = |(&index, ensemble): (&usize, &Ensemble)| EnsembleSummary {
            group: self.groups[index].name.clone(),
            active_count: ensemble.count_active(),
            leaving_count: ensemble.count_departures(Departure::Leaving),
            retired_count: ensemble.count_departures(Departure::Retired),
        };
        self.ensembles.iter().map(summarize).collect()
    }
}

impl ControlState {
    pub(super) fn create_ensembles(&mut self, job: JobId) {
        let groups = self.tables.jobs.records[&job].groups.clone();
        for (index, group) in
            groups.iter().enumerate().filter(|(_, group)| group.elasticity.is_some())
        {
            self.tables.last_group = self.tables.last_group.next();
            let (id, rank_count) = (self.tables.last_group, group.count);
            let ensemble = Ensemble { id, change_count: 0, rank_count, departures: Table::new() };
            self.get_job_mut(job).ensembles.insert(index, ensemble);
        }
    }

    /// Returns the job, the group index and the rank of the worker `id`, if its group is elastic.
    fn locate_member(&self, id: ProcessId) -> Option<(JobId, usize, u32)> {
        let worker = self.tables.workers.get(&id)?;
        let LaunchSource::Group { group_index, rank } = worker.launch else { return None };
        let is_elastic = self.tables.jobs.records[&worker.job].ensembles.contains_key(&group_index);
        is_elastic.then_some((worker.job, group_index, rank))
    }

    fn get_ensemble_mut(&mut self, job: JobId, index: usize) -> &mut Ensemble {
        self.get_job_mut(job).ensembles.get_mut(&index).expect("the group is elastic")
    }

    pub(super) fn get_ensemble_position(&self, worker: ProcessId) -> Option<EnsemblePosition> {
        let (job, index, rank) = self.locate_member(worker)?;
        let job = &self.tables.jobs.records[&job];
        let (group, id) = (&job.groups[index], job.ensembles[&index].id);
        Some(EnsemblePosition { group: group.name.clone(), id, rank, initial_count: group.count })
    }

    /// Must precede the end of the worker `id`. Only a success or a retirement retains a checkpoint.
    pub(super) fn record_member_end(&mut self, id: ProcessId, disposal: CheckpointDisposal) {
        let Some((job, index, rank)) = self.locate_member(id) else { return };
        let ensemble = self.get_ensemble_mut(job, index);
        let departure = match (ensemble.departures.get(&rank), disposal) {
            (Some(Departure::Retired), _) => return,
            (_, CheckpointDisposal::Free) => Departure::Cancelled,
            (Some(_), _) => Departure::Left,
            (None, _) => Departure::Succeeded,
        };
        ensemble.record_departure(rank, departure);
    }

    /// Ends the assigned worker `id`, which has reached its failure limit, if its group allows that.
    /// Returns whether it did.
    ///
    /// A retirement cannot be undone. So a command that does not start or open fails the job instead, as do an
    /// error of the library and any failure behind the barrier of a resume, where the old program must be able to
    /// continue (R26).
    pub(super) fn retire_member(&mut self, id: ProcessId) -> bool {
        let Some((job, index, rank)) = self.locate_member(id) else { return false };
        let record = &self.tables.jobs.records[&job];
        let (ensemble, elasticity) = (&record.ensembles[&index], record.groups[index].elasticity);
        let elasticity = elasticity.expect("the group of an ensemble is elastic");
        let mut counted_ranks = ensemble.list_active_ranks();
        // The workers that wait for their admission have no state, so they replace no member that has one.
        if self.is_admitted(record, index, rank) {
            counted_ranks.retain(|&other| self.is_admitted(record, index, other));
        }
        let member_count =
            counted_ranks.len() as u32 + ensemble.count_departures(Departure::Succeeded);
        // The members that keep crashing in the same way would be retired next. The counts of one that has
        // recovered are stale until its next durable checkpoint, so it must have crashed beside this one.
        let concurrent_names = self.get_failure_history(id).map(|history| {
            let counts = history.counts.values().map(|count| count.crash_count + count.kill_count);
            self.list_concurrent_failures(job, history.name, counts.sum())
        });
        let shares_crash = |other: &&u32| {
            let name = format!("{}-{other}", record.groups[index].name);
            self.find_log(record.space, &name, 0).is_some_and(|peer| {
                self.repeats_crash(peer, id)
                    && (self.tables.workers[&peer].is_interrupted
                        || concurrent_names
                            .as_ref()
                            .is_some_and(|names| names.contains(name.as_str())))
            })
        };
        let member_count = member_count
            - counted_ranks.iter().filter(|&&other| other != rank).filter(shares_crash).count()
                as u32;
        let has_opened = self.tables.assignments[&id].state != AssignmentState::Starting;
        let has_crashed = (has_opened || record.groups[index].stream_count == 0)
            && self.get_failure_history(id).is_some_and(|history| {
                !matches!(
                    history.last_cause,
                    ExitCause::LaunchFailed(_) | ExitCause::MachineFault(_)
                ) && !history.last_cause.is_library_error()
            });
        if elasticity.on_failure != FailurePolicy::Retire
            || (member_count <= elasticity.min_count && !ensemble.departures.contains_key(&rank))
            || record.state != JobState::Running
            || record.barrier.is_closed()
            || !has_crashed
        {
            return false;
        }
        let (_, site) = self.locate_worker(id).expect("the worker is assigned");
        self.record_event(job, JobEventKind::Retired(site));
        self.get_ensemble_mut(job, index).record_departure(rank, Departure::Retired);
        self.end_process(id, CheckpointDisposal::RetainWithLog);
        true
    }

    /// Returns whether the worker `peer` has repeatedly crashed without progress, last with the cause of the worker `id`.
    fn repeats_crash(&self, peer: ProcessId, id: ProcessId) -> bool {
        let histories = self.get_failure_history(peer).zip(self.get_failure_history(id));
        histories.is_some_and(|(history, own)| {
            // A fault of a machine explains two crashes there, after which a worker moves.
            let counts = history.counts.values().map(|count| count.crash_count);
            let is_repeated =
                counts.clone().filter(|&count| count > 0).count() > 1 || counts.sum::<u64>() > 2;
            is_repeated && history.last_cause == own.last_cause
        })
    }

    /// Returns whether the group of the worker `id` retires a member that reaches its failure limit.
    pub fn may_be_retired(&self, id: ProcessId) -> bool {
        self.locate_member(id).is_some_and(|(job, index, _)| {
            let elasticity = self.tables.jobs.records[&job].groups[index].elasticity;
            elasticity.is_some_and(|elasticity| elasticity.on_failure == FailurePolicy::Retire)
        })
    }

    /// Returns whether the unfinished worker with `rank` was submitted with the job, or has been admitted since.
    fn is_admitted(&self, job: &Job, index: usize, rank: u32) -> bool {
        let group = &job.groups[index];
        rank < group.count
            || (self.find_log(job.space, &format!("{}-{rank}", group.name), 0))
                .is_some_and(|id| self.tables.logs[&id].get_membership(ADMISSION_GROUP).is_some())
    }

    /// Returns the space and the number of retired members of each job that has any.
    pub fn list_retirements(&self) -> Vec<(String, u32)> {
        let describe_job = |job: &Job| {
            let counts = job.ensembles.values().map(|own| own.count_departures(Departure::Retired));
            let count = Some(counts.sum()).filter(|&count| count > 0)?;
            Some((self.tables.spaces.get(job.space).ok()?.space.name.clone(), count))
        };
        self.tables.jobs.records.values().filter_map(describe_job).collect()
    }

    /// Returns whether the stream `id` has ended with the retirement of its worker.
    pub fn is_retired(&self, id: ProcessId) -> bool {
        let departure = self.tables.finished.get(&id).and_then(|process| {
            let (group, rank) = split_member_name(&process.name)?;
            self.tables
                .jobs
                .records
                .get(&process.job?)?
                .find_ensemble(group)?
                .1
                .departures
                .get(&rank)
        });
        departure == Some(&Departure::Retired)
    }

    pub(super) fn scale_job(
        &mut self,
        id: JobId,
        revision: u64,
        group: &str,
        count: u32,
    ) -> Result<(), Refusal> {
        let job = self.tables.jobs.get(id)?;
        if job.revision != revision {
            return Ok(());
        }
        let refuse = |cause| Refusal::Invalid(format!("cannot scale job {id}: {cause}"));
        let index = self.check_scaling(job, group, count).map_err(refuse)?;
        let (space, ensemble) = (job.space, &job.ensembles[&index]);
        let (first_rank, mut active_ranks) = (ensemble.rank_count, ensemble.list_active_ranks());
        // Otherwise only workers that wait for their admission might remain.
        active_ranks.sort_by_cached_key(|&rank| !self.is_admitted(job, index, rank));
        let added_count = count.saturating_sub(active_ranks.len() as u32);
        self.get_job_mut(id).revision += 1;
        self.record_event(id, JobEventKind::Scaled { group: group.into(), count });
        let ensemble = self.get_ensemble_mut(id, index);
        ensemble.rank_count += added_count;
        ensemble.change_count += 1;
        for rank in first_rank..first_rank + added_count {
            let log = self.create_log(space, &format!("{group}-{rank}"), 0, Groups::new(Some(id)));
            self.add_worker(id, log, LaunchSource::Group { group_index: index, rank });
        }
        for &rank in active_ranks.iter().skip(count as usize) {
            self.get_ensemble_mut(id, index).record_departure(rank, Departure::Leaving);
            let worker = self.find_log(space, &format!("{group}-{rank}"), 0);
            let worker = worker.expect("an active rank has a worker");
            // It has no state to hand over, and may never get a slot.
            if self.tables.logs[&worker].incarnation == Incarnation(0)
                && matches!(
                    self.tables.workers[&worker].state,
                    WorkerState::Queued | WorkerState::Stopped
                )
            {
                self.complete_process(worker);
            }
        }
        Ok(())
    }

    /// Returns the index of `group`, or why it cannot have `count` members.
    fn check_scaling(&self, job: &Job, group: &str, count: u32) -> Result<usize, String> {
        job.check_changeable()?;
        let (index, ensemble) = job.find_ensemble(group).ok_or_else(|| {
            format!(
                "it has no elastic group {group:?}; a group is submitted as such with min_count"
            )
        })?;
        let min_count = job.groups[index].elasticity.map_or(1, |elasticity| elasticity.min_count);
        if count < min_count {
            return Err(format!(
                "count is {count}, but the min_count of group {group:?} is {min_count}; lower that \
                 with `tuplelog job update --min-count`"
            ));
        }
        let added_count = count.saturating_sub(ensemble.count_active());
        let rank_count = ensemble.rank_count.saturating_add(added_count);
        if rank_count > MAX_ELASTIC_RANK_COUNT {
            return Err(format!(
                "group {group:?} would have used {rank_count} ranks; the limit is \
                 {MAX_ELASTIC_RANK_COUNT}, and no rank is used twice"
            ));
        }
        let mut names = (ensemble.rank_count..rank_count).map(|rank| format!("{group}-{rank}"));
        match names.find(|name| self.find_log(job.space, name, 0).is_some()) {
            Some(name) => Err(format!("its space already has a process named {name:?}")),
            None => Ok(index),
        }
    }

    fn find_ensemble(&self, space: SpaceId, group: &str) -> Option<Cow<'_, Ensemble>> {
        let id = self.find_log(space, &format!("{group}-0"), 0)?;
        let job = match self.tables.logs.get(&id) {
            Some(log) => log.job,
            None => self.tables.finished[&id].job,
        };
        let Some(job) = job else { return self.infer_ended_ensemble(space, group).map(Cow::Owned) };
        Some(Cow::Borrowed(self.tables.jobs.records.get(&job)?.find_ensemble(group)?.1))
    }

    /// A branch or a copy of a space has the finished names of an ended job, but not that job. So a group without a job
    /// exists if all its ranks have finished. They count as stopped from outside, which only revokes their streams.
    fn infer_ended_ensemble(&self, space: SpaceId, group: &str) -> Option<Ensemble> {
        let mut ensemble =
            Ensemble { id: GroupId(0), change_count: 0, rank_count: 0, departures: Table::new() };
        while let Some(id) = self.find_log(space, &format!("{group}-{}", ensemble.rank_count), 0) {
            if !self.tables.finished.contains_key(&id)
                || ensemble.rank_count == MAX_ELASTIC_RANK_COUNT
            {
                return None;
            }
            ensemble.record_departure(ensemble.rank_count, Departure::Cancelled);
            ensemble.rank_count += 1;
        }
        Some(ensemble)
    }

    /// Returns the version of the elastic group `group` of `space`, if that exists.
    pub fn get_ensemble_version(&self, space: SpaceId, group: &str) -> Option<EnsembleVersion> {
        self.find_ensemble(space, group).map(|ensemble| ensemble.get_version())
    }

    /// Returns the state of the elastic group `group` of `space`, if that exists.
    pub fn build_ensemble_view(&self, space: SpaceId, group: &str) -> Option<EnsembleView> {
        let ensemble = self.find_ensemble(space, group)?;
        let departures = ensemble.departures.iter();
        let ended = departures.filter(|(_, departure)| **departure != Departure::Leaving);
        let list_streams = |rank: u32| {
            let name = format!("{group}-{rank}");
            let streams = (0..).map_while(|index| self.find_log(space, &name, index));
            let streams =
                streams.filter_map(|id| Some((id, self.tables.finished.get(&id)?.incarnation)));
            streams.filter(|(_, incarnation)| *incarnation > Incarnation(0)).collect()
        };
        Some(EnsembleView {
            version: ensemble.get_version(),
            active_ranks: ensemble.list_active_ranks(),
            ended_ranks: ended.clone().map(|(&rank, _)| rank).collect(),
            stopped_streams: ended
                .filter(|(_, departure)| {
                    matches!(departure, Departure::Retired | Departure::Cancelled)
                })
                .map(|(&rank, _)| (rank, list_streams(rank)))
                .collect(),
        })
    }

    /// Exactly the ranks that have ended have no worker.
    pub(super) fn assert_ensembles_are_consistent(&self, job: &Job) {
        for (index, group) in job.groups.iter().enumerate() {
            assert_eq!(group.elasticity.is_some(), job.ensembles.contains_key(&index));
            let Some(ensemble) = job.ensembles.get(&index) else { continue };
            for rank in 0..ensemble.rank_count {
                let id = self.find_log(job.space, &format!("{}-{rank}", group.name), 0);
                let has_worker = self.tables.workers.contains_key(&id.expect("the rank exists"));
                let departure = ensemble.departures.get(&rank);
                assert_eq!(has_worker, matches!(departure, None | Some(Departure::Leaving)));
            }
        }
    }
}
