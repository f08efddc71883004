//! What the processes of a cluster are doing: recovering, waiting, pinning the log, using hot keys.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{JobId, ProcessId, ShardId, ShardKind, SpaceId};
use tuplelog_protocol::inspect::{
    Inspection, JobSummary, KeyRate, ProcessFilter, ProcessState, ProcessSummary, Report,
    ShardActivity,
};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::key::{FieldKey, StringTable, TemplateKey};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;

use super::flushes::{RestartFileRecoveryRow, SlowRecoveryRow};
use super::progress::{ProgressRow, list_progress};
use super::report::StatusReport;
use super::stragglers::{StragglerRow, list_stragglers};
use super::time_usage::{TimeUsageRow, list_time_usage};
use super::{declaration, format_variant, inspect_shards};
use crate::client::{Admin, AdminError};

/// The length of the lists that rank their rows.
const MAX_RANKED_COUNT: usize = 10;
/// A key below this rate is far from the limit of its shard.
const MIN_HOT_KEY_RATE: u64 = 1000;

/// What the processes of a cluster are doing.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ActivityReport {
    /// Every job.
    #[serde(skip)]
    pub jobs: Vec<JobSummary>,
    /// Why `jobs` and the processes are missing, although the control shard is available.
    #[serde(skip)]
    pub listing_error: Option<String>,
    /// The number of unfinished processes in each state.
    pub process_counts: BTreeMap<String, usize>,
    /// The spaces in which every unfinished process has a waiter or a watch.
    pub blocked_spaces: Vec<String>,
    /// The processes of running jobs for which no agent has a free slot.
    pub unassigned_process_count: usize,
    /// The model time and the expected end of each group that reports them.
    pub progress: Vec<ProgressRow>,
    /// The processes that have crashed and are not live again.
    pub recoveries: Vec<RecoveryRow>,
    /// The jobs whose replay barriers wait for streams.
    pub replay_barriers: Vec<ReplayBarrierRow>,
    /// The templates that processes wait for, those with the most processes first.
    pub blocked: Vec<BlockedRow>,
    /// The processes that the blocked ones may be waiting for, the longest without a call first.
    pub stragglers: Vec<StragglerRow>,
    /// The compute time and wait time of each worker, the slowest of any group first.
    pub time_usage: Vec<TimeUsageRow>,
    /// The processes that pin the most bytes.
    pub retention: Vec<RetentionRow>,
    /// How fast takes add to the retained bytes, which only flushes free.
    pub retention_bytes_per_second: u64,
    /// The processes whose recovery would exceed its budget, the slowest first.
    pub slow_recoveries: Vec<SlowRecoveryRow>,
    /// For each space, the slowest process that recovers from restart files.
    pub restart_file_recoveries: Vec<RestartFileRecoveryRow>,
    /// The busiest routing keys.
    pub hot_keys: Vec<KeyRow>,
    /// The busiest templates that do not bind their routing key.
    pub scatters: Vec<KeyRow>,
}

/// A process that is recovering.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryRow {
    /// The name of its space.
    pub space: String,
    /// Its name.
    pub process: String,
    /// `pending` while it has no slot, then `starting`, then `recovering`.
    pub state: String,
    /// Its current incarnation.
    pub incarnation: u64,
    /// The number of calls that it replays, once it has gathered them.
    pub replay_call_count: Option<u64>,
    /// The size of the tuples that it replays, once it has gathered them.
    pub replay_bytes: Option<u64>,
}

/// A job in which some streams may not go beyond their logs yet.
#[derive(Clone, Debug, Serialize)]
pub struct ReplayBarrierRow {
    /// The job.
    pub job: JobId,
    /// The name of its space.
    pub space: String,
    /// The number of streams that have yet to verify their logs.
    pub awaited_count: u64,
    /// The names of the first few of those.
    pub awaited_streams: Vec<String>,
}

/// The processes that wait for one template.
#[derive(Clone, Debug, Serialize)]
pub struct BlockedRow {
    /// The name of the space.
    pub space: String,
    /// `take` or `read` for a waiter. `watch` is a scatter, and can outlive its call.
    pub operation: &'static str,
    /// The template.
    pub template: String,
    /// The names of the processes.
    pub processes: Vec<String>,
}

/// What one process keeps from being trimmed.
#[derive(Clone, Debug, Serialize)]
pub struct RetentionRow {
    /// The name of its space.
    pub space: String,
    /// Its name.
    pub process: String,
    /// The last call that its checkpoint includes, or 0 without one.
    pub checkpoint_sequence: u64,
    /// The number of its determinants.
    pub determinant_count: u64,
    /// The size of the tuples that they pin.
    pub pinned_bytes: u64,
}

/// The rate of a key or a scatter template.
#[derive(Clone, Debug, Serialize)]
pub struct KeyRow {
    /// The name of the space.
    pub space: String,
    /// The key or the template.
    pub template: String,
    /// The estimated rate.
    pub operations_per_second: u64,
    /// The option of `space create` and `run` that would spread the key or make the scatter keyed.
    pub declaration: Option<String>,
}

/// Asks the shards that answered in `status`. What does not answer in time is left out.
pub async fn get_activity(admin: &Admin, status: &StatusReport) -> ActivityReport {
    let available = status.shards.iter().filter(|shard| shard.available).map(|shard| shard.id);
    let has_control = available.clone().any(|shard| shard == ShardId::CONTROL);
    let shards: Vec<ShardId> = available.filter(|shard| shard.kind == ShardKind::Tuple).collect();
    let names =
        async { if has_control { Names::fetch(admin).await } else { Ok(Names::default()) } };
    let (names, reports) =
        tokio::join!(names, inspect_shards(admin, &shards, Inspection::Activity));
    let mut activity = ShardActivity::default();
    for report in reports {
        let Some(Report::Activity(shard)) = report else { continue };
        activity.blocked.extend(shard.blocked);
        activity.retention.extend(shard.retention);
        activity.retention_bytes_per_second += shard.retention_bytes_per_second;
        activity.hot_keys.extend(shard.hot_keys);
        activity.scatters.extend(shard.scatters);
    }
    let listing_error = names.as_ref().err().map(ToString::to_string);
    let mut names = names.unwrap_or_default();
    if names.has_control_answered {
        names.long_strings = fetch_long_strings(admin, &activity).await.unwrap_or_default();
    }
    let reports = (status.flushes.slow_recoveries.iter())
        .filter(|report| !names.has_finished(report.process))
        .map(|report| (names.get_process_names(report.process), report));
    let slow_recoveries = (reports.clone())
        .filter(|(_, report)| report.estimate.get_headroom().is_none())
        .map(|(names, report)| SlowRecoveryRow::new(names, report))
        .collect();
    let restart_file_recoveries = RestartFileRecoveryRow::select_slowest(reports);
    ActivityReport {
        listing_error,
        slow_recoveries,
        restart_file_recoveries,
        ..summarize_activity(&names, &activity)
    }
}

/// Returns the strings of which the templates in `activity` hold only a digest.
async fn fetch_long_strings(
    admin: &Admin,
    activity: &ShardActivity,
) -> Result<StringTable, AdminError> {
    let sampled = activity.hot_keys.iter().chain(&activity.scatters).map(|rate| &rate.template);
    let templates = activity.blocked.iter().map(|call| &call.template).chain(sampled);
    let digests: BTreeSet<_> =
        templates.flat_map(TemplateKey::fields).filter_map(FieldKey::get_string_digest).collect();
    let mut strings = StringTable::new();
    for page in Vec::from_iter(digests).chunks(MAX_PAGE_LENGTH) {
        strings.extend(admin.resolve_digests(page.to_vec()).await?);
    }
    Ok(strings)
}

/// What the control shard knows of processes and spaces. Without it, reports show ids.
#[derive(Default)]
struct Names {
    has_control_answered: bool,
    /// The unfinished processes.
    processes: BTreeMap<ProcessId, ProcessSummary>,
    spaces: BTreeMap<SpaceId, String>,
    long_strings: StringTable,
    jobs: BTreeMap<JobId, JobSummary>,
}

impl Names {
    async fn fetch(admin: &Admin) -> Result<Self, AdminError> {
        let (processes, spaces, jobs) = tokio::try_join!(
            admin.list_processes(ProcessFilter::Unfinished),
            admin.list_spaces(),
            admin.list_jobs()
        )?;
        Ok(Self {
            has_control_answered: true,
            long_strings: StringTable::new(),
            jobs: jobs.into_iter().map(|job| (job.id, job)).collect(),
            processes: processes.into_iter().map(|process| (process.id, process)).collect(),
            spaces: spaces.into_iter().map(|space| (space.id, space.name)).collect(),
        })
    }

    /// The shards keep the log of a finished process until the control feed reaches them.
    fn has_finished(&self, id: ProcessId) -> bool {
        self.has_control_answered && !self.processes.contains_key(&id)
    }

    /// The shards keep the samples of a deleted space until their sampling window ends.
    fn is_deleted(&self, id: SpaceId) -> bool {
        self.has_control_answered && !self.spaces.contains_key(&id)
    }

    fn list_running_jobs(&self) -> impl Iterator<Item = &JobSummary> {
        self.jobs.values().filter(|job| job.state == JobState::Running)
    }

    /// The processes of a stopped job are pending too, but do not wait for a slot.
    fn needs_slot(&self, process: &ProcessSummary) -> bool {
        process.state == ProcessState::Pending
            && self.list_running_jobs().any(|job| process.job == Some(job.id))
    }

    /// Returns the names of the space and of the process.
    fn get_process_names(&self, id: ProcessId) -> (String, String) {
        match self.processes.get(&id) {
            Some(process) => (process.space.clone(), process.stream.format_name(&process.name)),
            None => ("?".into(), format!("#{id}")),
        }
    }
}

fn summarize_activity(names: &Names, activity: &ShardActivity) -> ActivityReport {
    let processes = names.processes.values();
    let mut process_counts = BTreeMap::new();
    let workers = processes.clone().filter(|process| process.stream.index == 0);
    for process in workers.clone() {
        *process_counts.entry(format_variant(process.state)).or_default() += 1;
    }
    let mut hot_keys = rank_keys(names, &activity.hot_keys, declaration::suggest_for_hot_key);
    hot_keys.retain(|row| row.operations_per_second >= MIN_HOT_KEY_RATE);
    ActivityReport {
        jobs: names.jobs.values().cloned().collect(),
        listing_error: None,
        process_counts,
        retention_bytes_per_second: activity.retention_bytes_per_second,
        slow_recoveries: Vec::new(),
        restart_file_recoveries: Vec::new(),
        blocked_spaces: list_blocked_spaces(names, activity),
        unassigned_process_count: workers.filter(|process| names.needs_slot(process)).count(),
        recoveries: processes.filter_map(|process| describe_recovery(names, process)).collect(),
        replay_barriers: names.list_running_jobs().filter_map(describe_replay_barrier).collect(),
        blocked: group_blocked_calls(names, activity),
        stragglers: list_stragglers(names.processes.values(), &activity.blocked),
        progress: list_progress(names.processes.values()),
        time_usage: list_time_usage(names.processes.values()),
        retention: rank_retention(names, activity),
        hot_keys,
        scatters: rank_keys(names, &activity.scatters, declaration::suggest_for_scatter),
    }
}

fn list_blocked_spaces(names: &Names, activity: &ShardActivity) -> Vec<String> {
    let blocked: BTreeSet<ProcessId> = activity.blocked.iter().map(|call| call.process).collect();
    let mut spaces: BTreeMap<&String, bool> = BTreeMap::new();
    for process in names.processes.values() {
        *spaces.entry(&process.space).or_insert(true) &=
            process.state == ProcessState::Running && blocked.contains(&process.id);
    }
    spaces.into_iter().filter(|&(_, is_blocked)| is_blocked).map(|(name, _)| name.clone()).collect()
}

fn describe_replay_barrier(job: &JobSummary) -> Option<ReplayBarrierRow> {
    (job.unverified_count > 0).then(|| ReplayBarrierRow {
        job: job.id,
        space: job.space.clone(),
        awaited_count: job.unverified_count,
        awaited_streams: job.unverified_names.clone(),
    })
}

fn describe_recovery(names: &Names, process: &ProcessSummary) -> Option<RecoveryRow> {
    let awaits_start = process.state == ProcessState::Starting || names.needs_slot(process);
    let replay = match (process.state, process.replay) {
        (
            ProcessState::Recovering,
            Some(RecoveryProgress::Replaying { frontier, replay_bytes, restore_point, .. }),
        ) => Some((frontier.0.saturating_sub(restore_point.0), replay_bytes)),
        (ProcessState::Recovering, _) => None,
        _ if awaits_start && process.incarnation.0 > 0 => None,
        _ => return None,
    };
    Some(RecoveryRow {
        space: process.space.clone(),
        process: process.stream.format_name(&process.name),
        state: format_variant(process.state),
        incarnation: process.incarnation.0,
        replay_call_count: replay.map(|(call_count, _)| call_count),
        replay_bytes: replay.map(|(_, bytes)| bytes),
    })
}

fn group_blocked_calls(names: &Names, activity: &ShardActivity) -> Vec<BlockedRow> {
    // A scatter has a watch on each of its shards, which the inner map counts once.
    let mut groups: BTreeMap<_, BTreeMap<ProcessId, String>> = BTreeMap::new();
    for call in &activity.blocked {
        let (space, name) = names.get_process_names(call.process);
        let operation = match (call.sequence, call.access) {
            (None, _) => "watch",
            (_, Access::Take) => "take",
            (_, Access::Read) => "read",
        };
        groups.entry((space, operation, &call.template)).or_default().insert(call.process, name);
    }
    let mut rows: Vec<BlockedRow> = (groups.into_iter())
        .map(|((space, operation, template), processes)| BlockedRow {
            space,
            operation,
            template: template.format_with_strings(&names.long_strings),
            processes: processes.into_values().collect(),
        })
        .collect();
    rows.sort_by_key(|row| Reverse(row.processes.len()));
    rows
}

fn rank_retention(names: &Names, activity: &ShardActivity) -> Vec<RetentionRow> {
    let mut rows: BTreeMap<ProcessId, RetentionRow> = BTreeMap::new();
    for session in &activity.retention {
        if session.determinant_count == 0 || names.has_finished(session.process) {
            continue;
        }
        let row = rows.entry(session.process).or_insert_with(|| {
            let (space, process) = names.get_process_names(session.process);
            RetentionRow {
                space,
                process,
                checkpoint_sequence: 0,
                determinant_count: 0,
                pinned_bytes: 0,
            }
        });
        row.checkpoint_sequence = row.checkpoint_sequence.max(session.checkpoint.sequence.0);
        row.determinant_count += session.determinant_count;
        row.pinned_bytes += session.pinned_bytes;
    }
    let mut rows: Vec<RetentionRow> = rows.into_values().collect();
    rows.sort_by_key(|row| Reverse((row.pinned_bytes, row.determinant_count)));
    rows.truncate(MAX_RANKED_COUNT);
    rows
}

fn rank_keys(
    names: &Names,
    samples: &[KeyRate],
    suggest_declaration: fn(&TemplateKey) -> Option<String>,
) -> Vec<KeyRow> {
    let mut rates: BTreeMap<(SpaceId, &TemplateKey), f64> = BTreeMap::new();
    for sample in samples {
        if sample.interval.is_zero() || names.is_deleted(sample.space) {
            continue;
        }
        *rates.entry((sample.space, &sample.template)).or_default() +=
            sample.operation_count as f64 / sample.interval.as_secs_f64();
    }
    let mut rows: Vec<KeyRow> = (rates.into_iter())
        .map(|((space, template), rate)| KeyRow {
            space: names.spaces.get(&space).cloned().unwrap_or_else(|| format!("#{space}")),
            template: template.format_with_strings(&names.long_strings),
            operations_per_second: rate.round() as u64,
            declaration: suggest_declaration(template),
        })
        .collect();
    rows.sort_by_key(|row| Reverse(row.operations_per_second));
    rows.truncate(MAX_RANKED_COUNT);
    rows
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tuplelog_protocol::template;
    use tuplelog_protocol::tuple::ANY;

    use super::*;

    #[test]
    fn rates_are_summed_over_shards_and_slow_keys_are_not_hot() {
        let create_sample = |template, operation_count| KeyRate {
            space: SpaceId(1),
            template: TemplateKey::from(&template),
            operation_count,
            interval: Duration::from_secs(2),
        };
        let activity = ShardActivity {
            hot_keys: vec![
                create_sample(template!["halo", 1, ANY], 1998),
                create_sample(template!["halo", 2, ANY], 6000),
            ],
            scatters: vec![create_sample(template!["task", ANY, 4], 10); 3],
            ..ShardActivity::default()
        };

        let report = summarize_activity(&Names::default(), &activity);

        let list_cells = |rows: Vec<KeyRow>| -> Vec<_> {
            rows.into_iter()
                .map(|row| (row.operations_per_second, row.declaration.unwrap()))
                .collect()
        };
        assert_eq!(list_cells(report.hot_keys), [(3000, r#"--key "halo"=1,2"#.into())]);
        assert_eq!(list_cells(report.scatters), [(15, r#"--key "task"=2"#.into())]);
    }
}
