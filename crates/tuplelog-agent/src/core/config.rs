//! The tuning of an agent.

use std::time::Duration;

/// The timeouts and delays of an [`Agent`](super::Agent).
#[derive(Clone, Debug)]
pub struct AgentConfig {
    /// The delay after a poll that was refused, or answered with an outdated list.
    pub poll_retry_delay: Duration,
    /// The delay after an exit report that was refused.
    pub report_retry_delay: Duration,
    /// How long an assignment may stay listed after its exit was reported, before it is reported again.
    pub stale_assignment_timeout: Duration,
    /// How long a stopping agent waits for the control shard to withdraw its slots.
    pub withdrawal_timeout: Duration,
    /// How long a worker has between SIGTERM and SIGKILL when the agent stops.
    pub termination_timeout: Duration,
    /// A worker that exits sooner than this after its start failed quickly.
    pub quick_failure_duration: Duration,
    /// The number of consecutive quick failures that are still followed by an immediate restart.
    pub immediate_restart_count: u32,
    /// The first restart delay. It doubles with each further quick failure.
    pub min_restart_delay: Duration,
    /// The limit of that doubling.
    pub max_restart_delay: Duration,
    /// The delay before a spare that has been used or has exited is replaced. The recovery that has used it
    /// has the processors meanwhile.
    pub spare_delay: Duration,
    /// How often each spare may exit. None then starts until a worker of its group has started here.
    pub max_spare_start_count: u32,
}

impl Default for AgentConfig {
    fn default() -> Self {
        let quick_failure_duration = Duration::from_secs(2);
        Self {
            poll_retry_delay: Duration::from_millis(500),
            stale_assignment_timeout: Duration::from_secs(10),
            report_retry_delay: Duration::from_secs(5),
            withdrawal_timeout: Duration::from_secs(1),
            termination_timeout: Duration::from_secs(5),
            quick_failure_duration,
            immediate_restart_count: 3,
            min_restart_delay: Duration::from_millis(100),
            max_restart_delay: Duration::from_secs(5),
            spare_delay: quick_failure_duration,
            max_spare_start_count: 3,
        }
    }
}

impl AgentConfig {
    pub(super) fn get_restart_delay(&self, quick_failure_count: u32) -> Duration {
        let exponent = quick_failure_count.checked_sub(self.immediate_restart_count + 1);
        let delay = exponent.map(|exponent| self.min_restart_delay * (1 << exponent.min(16)));
        delay.unwrap_or_default().min(self.max_restart_delay)
    }
}
