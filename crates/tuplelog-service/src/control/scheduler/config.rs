//! The tuning of the scheduler. `journal/learning-placement.md` gives the reasons for the defaults.

use std::time::Duration;

use tuplelog_protocol::limits::MAX_FRAME_BYTES;

pub(super) struct SchedulerConfig {
    /// A process leaves its first agent after this many crashes without progress, and each further
    /// agent after one.
    pub move_crash_count: u64,
    /// A process leaves an agent after this many kills from outside without progress.
    pub move_kill_count: u64,
    /// A failure that has repeated on this many agents, or on all, is a failure of the program.
    pub max_suspect_count: usize,
    /// How long a failing job waits for its processes to flush their peer checkpoints.
    pub failure_flush_timeout: Duration,
    /// The duration of a first quarantine. Each further one lasts twice as long.
    pub min_quarantine: Duration,
    /// The duration of the longest quarantine.
    pub max_quarantine: Duration,
    /// After this long without a quarantine, the next one lasts `min_quarantine` again.
    pub backoff_reset_delay: Duration,
    /// The most placements in one command, which bounds the time to plan and apply it.
    pub max_plan_length: usize,
    /// An agent gets no further process once its list is this large, so that the list fits a frame.
    pub max_list_bytes: usize,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            move_crash_count: 2,
            move_kill_count: 5,
            max_suspect_count: 8,
            failure_flush_timeout: Duration::from_mins(1),
            min_quarantine: Duration::from_secs(30),
            max_quarantine: Duration::from_mins(16),
            backoff_reset_delay: Duration::from_hours(1),
            max_plan_length: 8192,
            max_list_bytes: MAX_FRAME_BYTES / 4 * 3,
        }
    }
}
