//! The tuning of the scheduler. `journal/learning-placement.md` gives the reasons for the defaults.

use std::time::Duration;

use tuplelog_protocol::limits::MAX_FRAME_BYTES;

pub(super) struct SchedulerConfig {
    /// A process leaves an agent after this many kills from outside without progress.
    pub move_kill_count: u64,
    /// A failure that has repeated on this many agents, or on all, is a failure of the program.
    pub max_suspect_count: usize,
    /// How long a failing process is retried for an agent that is lost, and that it has not tried.
    pub agent_return_timeout: Duration,
    /// The most placements in one command, which bounds the time to plan and apply it.
    pub max_plan_length: usize,
    /// The same for gangs, each of which is compared with every agent.
    pub max_plan_gang_count: usize,
    /// The most waiting workers of one job that a plan passes over, because only smaller ones would fit.
    pub max_skipped_count: usize,
    /// An agent gets no further process once its list is this large, so that the list fits a frame.
    pub max_list_bytes: usize,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            move_kill_count: 5,
            max_suspect_count: 8,
            agent_return_timeout: Duration::from_mins(2),
            max_plan_length: 8192,
            max_plan_gang_count: 64,
            max_skipped_count: 4096,
            max_list_bytes: MAX_FRAME_BYTES / 4 * 3,
        }
    }
}
