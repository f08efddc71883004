//! How long the recovery of a process would take. Its schedule and `status` share this calculation (R30).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::control::Opened;
use crate::ids::{Incarnation, ProcessId};
use crate::job::StandbyMode;
use crate::timing::CHECKPOINTS;

/// The parts of the start of a program that a recovery from a lost machine does not wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyStart {
    /// In the first restart, which may find a spare.
    pub first_saving: Duration,
    /// In the restart after a second loss, when that spare may have no successor yet.
    pub second_saving: Duration,
}

impl EarlyStart {
    /// Returns the savings of the process of `opened`, whose program needs `time_to_open`. A standby starts within
    /// the slack of the deadline. A hot one counts as warm, because a mass silence leaves it only the lease.
    pub fn new(opened: &Opened, time_to_open: Duration) -> Self {
        let second_saving = match opened.standby_mode {
            StandbyMode::Cold => Duration::ZERO,
            StandbyMode::Warm | StandbyMode::Hot => {
                time_to_open.min(opened.lease.saturating_sub(CHECKPOINTS.recovery_slack))
            }
        };
        Self {
            first_saving: if opened.has_spares { time_to_open } else { second_saving },
            second_saving,
        }
    }
}

/// The parts of a recovery, if the machine of the process were lost now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryEstimate {
    /// The lease, or `None` if no agent would restart the process, which then has no deadline.
    pub detection_time: Option<Duration>,
    /// From the launch of the program until its first step.
    pub start_time: Duration,
    /// The parts of that which precede the end of the lease.
    pub early_start: EarlyStart,
    /// The time to fetch its checkpoint.
    pub download_time: Duration,
    /// The time to replay from the newest checkpoint that another machine has.
    pub replay_time: Duration,
    /// The longest part of that replay whose state no holder has, and which the loss of a second machine repeats.
    pub unreplicated_replay_time: Duration,
    /// The limit of its space on the download and the replay together.
    pub replay_budget: Duration,
}

impl RecoveryEstimate {
    /// Returns the times from the first and from the second loss of a machine until the replay begins.
    fn get_restart_times(&self) -> [Duration; 2] {
        let detection_time = self.detection_time.unwrap_or_default();
        [self.early_start.first_saving, self.early_start.second_saving].map(|saving| {
            let start_time = self.start_time.saturating_sub(saving);
            detection_time.saturating_add(start_time).saturating_add(self.download_time)
        })
    }

    /// Returns the time until the process resumes, despite a second crash at the end of the replay.
    /// A failure of the worker repeats the start and the whole replay, and a lost holder costs no
    /// more. The loss of the machine repeats the restart and `unreplicated_replay_time`.
    pub fn get_total_time(&self) -> Duration {
        let [first_restart, second_restart] = self.get_restart_times();
        let second_crash_time = (self.start_time.saturating_add(self.replay_time))
            .max(second_restart.saturating_add(self.unreplicated_replay_time));
        [first_restart, self.replay_time, second_crash_time]
            .into_iter()
            .fold(CHECKPOINTS.recovery_slack, Duration::saturating_add)
    }

    /// Returns the time until the process resumes without a second crash.
    pub fn get_single_time(&self) -> Duration {
        CHECKPOINTS
            .recovery_slack
            .saturating_add(self.get_restart_times()[0])
            .saturating_add(self.replay_time)
    }

    /// Returns the longest replay that meets `deadline` without a second crash.
    pub fn get_max_single_replay_time(&self, deadline: Duration) -> Option<Duration> {
        deadline.checked_sub(CHECKPOINTS.recovery_slack.saturating_add(self.get_restart_times()[0]))
    }

    /// Returns the longest replay with a total time within `deadline`, if `unreplicated_replay_time`
    /// never exceeds `max_unreplicated_time`. Returns `None` if even one restart misses `deadline`.
    ///
    /// It omits the second restart if that would more than halve the result. Checkpoints would then
    /// dominate the program, so its estimate misses the deadline instead, and `status` reports that.
    pub fn get_max_replay_time(
        &self,
        deadline: Duration,
        max_unreplicated_time: Duration,
    ) -> Option<Duration> {
        if self.detection_time.is_none() {
            return Some(Duration::MAX);
        }
        let after_restart = self.get_max_single_replay_time(deadline)?;
        let after_two_restarts = after_restart.saturating_sub(self.get_restart_times()[1]);
        let machine_loss_limit =
            (after_two_restarts / 2).max(after_two_restarts.saturating_sub(max_unreplicated_time));
        let limit = machine_loss_limit.min(after_restart.saturating_sub(self.start_time) / 2);
        Some(if limit >= after_restart / 4 { limit } else { after_restart / 2 })
    }

    /// Returns by how much the replay may grow within `deadline`, or `None` if it misses that.
    pub fn get_deadline_headroom(&self, deadline: Duration) -> Option<Duration> {
        match self.detection_time {
            Some(_) => Some(deadline.checked_sub(self.get_total_time())? / 2),
            None => Some(Duration::MAX),
        }
    }

    /// Returns by how much the replay may grow within the replay budget, or `None` if it exceeds that.
    pub fn get_budget_headroom(&self) -> Option<Duration> {
        self.replay_budget.checked_sub(self.download_time.saturating_add(self.replay_time))
    }

    /// Returns the lower of the two headrooms, for `CHECKPOINTS.recovery_deadline`.
    pub fn get_headroom(&self) -> Option<Duration> {
        Some(
            self.get_budget_headroom()?
                .min(self.get_deadline_headroom(CHECKPOINTS.recovery_deadline)?),
        )
    }
}

/// What sets the time between the checkpoints of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeriodLimit {
    /// Nothing but the target, and the points at which the program saves.
    Program,
    /// A shorter period would slow the program down too much.
    Cost,
    /// The link of its machine cannot carry more.
    Link,
}

/// What the loss of its machine would have cost a worker at worst, during its last period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryForecast {
    /// The download and the replay.
    pub time: Duration,
    /// Why that is not shorter.
    pub limit: PeriodLimit,
}

/// How the running workers of a space compare with its recovery target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryTargetStatus {
    /// The name of the space.
    pub space: String,
    /// Its recovery target.
    pub target: Duration,
    /// The longest forecast.
    pub slowest: RecoveryForecast,
    /// The number of streams whose forecast exceeds the target.
    pub late_count: u64,
}

/// Says that the recovery of a process would exceed its replay budget or miss the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowRecovery {
    /// The sender.
    pub process: ProcessId,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// One that has headroom withdraws the previous report.
    pub estimate: RecoveryEstimate,
    /// Whether the report stands even then, because the process has no period, and so no [`RecoveryForecast`].
    pub is_always_shown: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_estimate([start, replay, unreplicated]: [f64; 3]) -> RecoveryEstimate {
        RecoveryEstimate {
            detection_time: Some(Duration::from_secs(10)),
            start_time: Duration::from_secs_f64(start),
            early_start: EarlyStart::default(),
            download_time: Duration::ZERO,
            replay_time: Duration::from_secs_f64(replay),
            unreplicated_replay_time: Duration::from_secs_f64(unreplicated),
            replay_budget: Duration::from_secs(30),
        }
    }

    #[test]
    fn second_crash_repeats_the_start_and_the_lease() {
        for (seconds, expected) in
            [([22.0, 2.0, 2.0], 71), ([0.0, 20.0, 20.0], 63), ([3.0, 20.0, 5.0], 59)]
        {
            assert_eq!(create_estimate(seconds).get_total_time(), Duration::from_secs(expected));
        }
    }

    #[test]
    fn standby_and_spare_bring_a_slow_start_within_the_deadline() {
        for (savings, expected) in [([0, 0], 71), ([7, 7], 57), ([22, 7], 42)] {
            let [first_saving, second_saving] = savings.map(Duration::from_secs);
            let early_start = EarlyStart { first_saving, second_saving };
            let estimate = RecoveryEstimate { early_start, ..create_estimate([22.0, 2.0, 2.0]) };
            assert_eq!(estimate.get_total_time(), Duration::from_secs(expected));
        }
    }

    #[test]
    fn max_replay_time_meets_the_deadline_unless_that_more_than_halves_it() {
        for (start, unreplicated, expected, meets_deadline) in [
            (0.0, 10.0, 23.5, true),
            (3.0, 10.0, 20.5, true),
            (0.0, 50.0, 18.5, true),
            (9.0, 50.0, 9.5, true),
            (12.0, 2.0, 11.0, true),
            (12.0, 50.0, 17.5, false),
            (22.0, 2.0, 12.5, false),
        ] {
            let limit = create_estimate([start, 0.0, 0.0]).get_max_replay_time(
                CHECKPOINTS.recovery_deadline,
                Duration::from_secs_f64(unreplicated),
            );
            assert_eq!(limit, Some(Duration::from_secs_f64(expected)));
            let estimate = create_estimate([start, expected, expected.min(unreplicated)]);
            assert_eq!(estimate.get_headroom().is_some(), meets_deadline, "{estimate:?}");
        }
    }
}
