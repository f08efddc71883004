//! How long the recovery of a process would take. Its schedule and `status` share this calculation (R30).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{Incarnation, ProcessId};

/// The time in which a process resumes after the loss of its rack.
pub const RECOVERY_DEADLINE: Duration = Duration::from_secs(60);

/// The part of the deadline that is kept for an election, the placement and the gather.
const RECOVERY_SLACK: Duration = Duration::from_secs(3);

/// How often a process repeats its [`SlowRecovery`] while that is true.
pub const SLOW_RECOVERY_INTERVAL: Duration = Duration::from_secs(10);

/// The parts of a recovery, if the machine of the process were lost now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryEstimate {
    /// The lease, or `None` if no agent would restart the process, which then has no deadline.
    pub detection_time: Option<Duration>,
    /// From the launch of the program until its first step.
    pub start_time: Duration,
    /// The time to fetch its checkpoint.
    pub download_time: Duration,
    /// The time to replay from the newest checkpoint that another machine has.
    pub replay_time: Duration,
    /// The limit of its space on the download and the replay together.
    pub replay_budget: Duration,
}

impl RecoveryEstimate {
    /// Returns the time until the process resumes, despite a second crash. That crash repeats the
    /// replay, or loses a holder and so doubles the age of the checkpoint.
    pub fn get_total_time(&self) -> Duration {
        let detection_time = self.detection_time.unwrap_or_default();
        [detection_time, self.start_time, self.download_time, self.replay_time, self.replay_time]
            .into_iter()
            .fold(RECOVERY_SLACK, Duration::saturating_add)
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

    /// Returns the lower of the two headrooms, for [`RECOVERY_DEADLINE`].
    pub fn get_headroom(&self) -> Option<Duration> {
        Some(self.get_budget_headroom()?.min(self.get_deadline_headroom(RECOVERY_DEADLINE)?))
    }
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
}
