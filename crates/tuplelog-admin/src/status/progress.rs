//! The model time of each group, and its expected end.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tuplelog_protocol::cluster::ModelProgress;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::inspect::ProcessSummary;

/// A longer estimate says nothing, and may have no date.
const MAX_REMAINING_TIME: Duration = Duration::from_hours(100 * 365 * 24);

/// What the running workers of one group have passed to `report_progress`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ProgressRow {
    /// The job.
    pub job: JobId,
    /// The name of its space.
    pub space: String,
    /// The worker of the group with the least model time.
    pub slowest_process: String,
    /// That time.
    pub model_time: f64,
    /// The model time at which it ends.
    pub end_time: f64,
    /// The unit of both.
    pub unit: String,
    /// The longest estimate of any worker of the group.
    pub remaining_seconds: Option<u64>,
    /// When that ends, in UTC.
    pub expected_end: Option<String>,
}

impl fmt::Display for ProgressRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { job, slowest_process, model_time, end_time, unit, .. } = self;
        let position = format!("{model_time} of {end_time} {unit}");
        write!(formatter, "job {job} is at {} ({slowest_process})", position.trim_end())?;
        if let Some((seconds, end)) = self.remaining_seconds.zip(self.expected_end.as_ref()) {
            let remaining = humantime::format_duration(Duration::from_secs(seconds));
            write!(formatter, "; expected end {end}, in {remaining}")?;
        }
        Ok(())
    }
}

/// Returns a row for each group of which a worker has reported. A spawned worker counts for the group of
/// its parent.
pub fn list_progress<'a>(processes: impl Iterator<Item = &'a ProcessSummary>) -> Vec<ProgressRow> {
    let mut groups = BTreeMap::<_, Vec<(&ProcessSummary, &ModelProgress)>>::new();
    for process in processes {
        let progress = process.activity.as_ref().and_then(|activity| activity.progress.as_deref());
        if let Some((job, progress)) = process.job.zip(progress) {
            groups.entry((job, process.launch_group)).or_default().push((process, progress));
        }
    }
    let build_row = |((job, _), reports): (_, Vec<(&ProcessSummary, &ModelProgress)>)| {
        let (process, slowest) = reports
            .iter()
            .min_by(|(_, left), (_, right)| left.model_time.total_cmp(&right.model_time))?;
        let remaining_time = reports.iter().filter_map(|(_, report)| report.remaining_time).max();
        let remaining_time = remaining_time.filter(|time| *time <= MAX_REMAINING_TIME);
        Some(ProgressRow {
            job,
            space: process.space.clone(),
            slowest_process: process.name.clone(),
            model_time: slowest.model_time,
            end_time: slowest.end_time,
            unit: slowest.unit.clone(),
            remaining_seconds: remaining_time.map(|time| time.as_secs()),
            expected_end: remaining_time.map(|time| {
                humantime::format_rfc3339_seconds(SystemTime::now() + time).to_string()
            }),
        })
    };
    groups.into_iter().filter_map(build_row).collect()
}
