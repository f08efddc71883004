//! Compares the compute time of each worker with that of the other ranks of its group.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tuplelog_protocol::cluster::{TimeUsage, WorkerActivity};
use tuplelog_protocol::inspect::ProcessSummary;

/// A smaller fraction of compute time counts as this one, so that idle workers are equal.
const MIN_COMPUTE_FRACTION: f64 = 0.01;

/// How one worker has spent about the last minute.
#[derive(Clone, Debug, Serialize)]
pub struct TimeUsageRow {
    /// The name of its space.
    pub space: String,
    /// The name of its process.
    pub process: String,
    /// Its machine.
    pub host: String,
    /// The time between calls.
    pub compute_seconds: f64,
    /// The time in calls.
    pub wait_seconds: f64,
    /// Its fraction of compute time, divided by the median of its group.
    pub compute_ratio: f64,
}

/// Returns a row for each worker that has reported, the highest `compute_ratio` first.
pub(super) fn list_time_usage<'a>(
    processes: impl Iterator<Item = &'a ProcessSummary>,
) -> Vec<TimeUsageRow> {
    let mut groups = BTreeMap::<_, Vec<(&ProcessSummary, &WorkerActivity, f64)>>::new();
    for process in processes {
        let Some(activity) = &process.activity else { continue };
        // A rank is named `GROUP-RANK`. A spawned process is a group of its own.
        let rank_parts = process.group_position.and(process.name.rsplit_once('-'));
        let group = rank_parts.map_or(&*process.name, |(group, _)| group);
        let member = (process, activity, get_compute_fraction(activity.time_usage));
        groups.entry((process.job, group)).or_default().push(member);
    }
    let round_seconds = |time: Duration| round_to_tenths(time.as_secs_f64());
    let mut rows = Vec::new();
    for mut members in groups.into_values() {
        members.sort_by(|(.., left), (.., right)| left.total_cmp(right));
        let (.., median) = members[(members.len() - 1) / 2];
        rows.extend(members.into_iter().map(|(process, activity, fraction)| TimeUsageRow {
            space: process.space.clone(),
            process: process.name.clone(),
            host: activity.location.host.clone(),
            compute_seconds: round_seconds(activity.time_usage.compute_time),
            wait_seconds: round_seconds(activity.time_usage.wait_time),
            compute_ratio: round_to_tenths(fraction / median),
        }));
    }
    rows.sort_by(|left, right| right.compute_ratio.total_cmp(&left.compute_ratio));
    rows
}

fn get_compute_fraction(TimeUsage { compute_time, wait_time }: TimeUsage) -> f64 {
    // The first report gives NaN, which `max` ignores.
    compute_time.div_duration_f64(compute_time + wait_time).max(MIN_COMPUTE_FRACTION)
}

fn round_to_tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
