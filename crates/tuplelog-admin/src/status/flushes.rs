//! How checkpoints reach the servers, and what a suspension or a recovery would cost.

use std::time::Duration;

use serde::Serialize;
use tuplelog_protocol::flush::FlushStatus;
use tuplelog_protocol::recovery_time::{PeriodLimit, RecoveryTargetStatus, SlowRecovery};

/// The flushes of checkpoints. A figure is `None` until the current control leader has measured it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FlushReport {
    /// The number of flushes that wait for admission.
    pub waiting_flush_count: u64,
    /// The rate at which the open processes have been committing checkpoints.
    pub flush_bytes_per_second: u64,
    /// The time in which that rate flushes each of their checkpoints once.
    pub flush_round_seconds: Option<u64>,
    /// The rate while any flush was in progress. A suspension reaches at least that.
    pub busy_flush_bytes_per_second: Option<u64>,
    /// How long a suspension of every job would take, beyond the current step of each program.
    pub suspension_seconds: Option<u64>,
    /// What [`SlowRecoveryRow`] shows with names.
    #[serde(skip)]
    pub slow_recoveries: Vec<SlowRecovery>,
}

impl From<FlushStatus> for FlushReport {
    fn from(status: FlushStatus) -> Self {
        Self {
            waiting_flush_count: status.waiting_count,
            flush_bytes_per_second: status.bytes_per_second,
            flush_round_seconds: status.round_time.map(round_up_to_seconds),
            busy_flush_bytes_per_second: status.busy_bytes_per_second,
            suspension_seconds: status.suspension_time.map(round_up_to_seconds),
            slow_recoveries: status.slow_recoveries.into_iter().map(|(report, _)| report).collect(),
        }
    }
}

/// A process whose recovery would exceed its replay budget or miss the recovery deadline.
#[derive(Clone, Debug, Serialize)]
pub struct SlowRecoveryRow {
    /// The name of its space.
    pub space: String,
    /// Its name.
    pub process: String,
    /// The time to fetch its newest checkpoint that another machine has, and to replay from there.
    pub replay_seconds: u64,
    /// The replay budget of its space.
    pub budget_seconds: u64,
    /// The time from the launch of its program until its first step.
    pub start_seconds: u64,
    /// The time until it would resume, despite a second crash.
    pub recovery_seconds: u64,
}

impl SlowRecoveryRow {
    pub(super) fn new((space, process): (String, String), report: &SlowRecovery) -> Self {
        let estimate = &report.estimate;
        Self {
            space,
            process,
            replay_seconds: round_up_to_seconds(
                estimate.download_time.saturating_add(estimate.replay_time),
            ),
            budget_seconds: round_up_to_seconds(estimate.replay_budget),
            start_seconds: round_up_to_seconds(estimate.start_time),
            recovery_seconds: round_up_to_seconds(estimate.get_total_time()),
        }
    }
}

/// What the loss of its machine would cost a process whose replay no period bounds.
#[derive(Clone, Debug, Serialize)]
pub struct RestartFileRecoveryRow {
    /// The name of its space.
    pub space: String,
    /// Its name.
    pub process: String,
    /// The time from the launch of its program until its first step.
    pub start_seconds: u64,
    /// The time to restore its checkpoint.
    pub restore_seconds: u64,
    /// The longest computation from one checkpoint until the next had left the machine.
    pub interval_seconds: u64,
    /// Their sum, with the lease and the slack.
    pub recovery_seconds: u64,
}

impl RestartFileRecoveryRow {
    /// Returns one row for each space. Each report has the names of its space and process.
    pub(super) fn select_slowest<'a>(
        reports: impl Iterator<Item = ((String, String), &'a SlowRecovery)>,
    ) -> Vec<Self> {
        let mut rows: Vec<_> = (reports.filter(|(_, report)| report.is_always_shown))
            .map(|((space, process), SlowRecovery { estimate, .. })| Self {
                space,
                process,
                start_seconds: round_up_to_seconds(estimate.start_time),
                restore_seconds: round_up_to_seconds(estimate.download_time),
                interval_seconds: round_up_to_seconds(estimate.replay_time),
                recovery_seconds: round_up_to_seconds(estimate.get_single_time()),
            })
            .collect();
        rows.sort_by(|a, b| (&a.space, b.recovery_seconds).cmp(&(&b.space, a.recovery_seconds)));
        rows.dedup_by(|a, b| a.space == b.space);
        rows
    }
}

/// How the running workers of a space compare with its recovery target.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryTargetRow {
    /// The name of the space.
    pub space: String,
    /// Its recovery target.
    pub target_seconds: f64,
    /// The longest download and replay that the last period of a worker would have needed.
    pub expected_seconds: f64,
    /// The number of streams for which that exceeds the target.
    pub late_stream_count: u64,
    /// Why the slowest of those does not save more often.
    pub cause: Option<&'static str>,
}

impl From<RecoveryTargetStatus> for RecoveryTargetRow {
    fn from(
        RecoveryTargetStatus { space, target, slowest, late_count }: RecoveryTargetStatus,
    ) -> Self {
        Self {
            space,
            target_seconds: target.as_secs_f64(),
            expected_seconds: (10.0 * slowest.time.as_secs_f64()).ceil() / 10.0,
            late_stream_count: late_count,
            cause: (late_count > 0).then_some(match slowest.limit {
                PeriodLimit::Program => "the program saves later than a checkpoint is due",
                PeriodLimit::Cost => "more checkpoints would slow the program down",
                PeriodLimit::Link => "the link of its machine cannot carry more checkpoints",
            }),
        }
    }
}

pub(super) fn round_up_to_seconds(duration: Duration) -> u64 {
    duration.as_secs_f64().ceil() as u64
}
