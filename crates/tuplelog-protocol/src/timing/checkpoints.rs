//! The definition of [`CHECKPOINTS`].

use super::{
    HOUR, MILLISECOND, MINUTE, NETWORK, POLLING, SECOND, SERVERS, SUPERVISION, get_micros,
};
use crate::define_timing;

define_timing! {
    /// The timing of checkpoints, their flushes and transfers, and recovery.
    pub const CHECKPOINTS: CheckpointTiming {
        /// The time in which a process resumes after the loss of its rack.
        recovery_deadline = MINUTE;
        /// The part of the deadline that is kept for an election, the placement and the gather.
        recovery_slack = get_micros(SERVERS.failover_time);
        /// How often a process repeats its report of a slow recovery.
        slow_recovery_interval = recovery_deadline / 6;
        /// However little the deadline leaves, a replay may take this long.
        min_replay_limit = 4 * SECOND;
        /// The deadline of a flush that nothing waits for, and the longest that a server accepts.
        max_flush_deadline = 24 * HOUR;
        /// How often an admitted flush repeats its request. It is also the resolution of the
        /// deadlines of flushes and recoveries.
        flush_renewal_interval = SECOND;
        /// A flush loses its admission after this long without a renewal, and is no longer awaited
        /// after this long without progress.
        flush_timeout = 10 * flush_renewal_interval;
        /// How often the control leader examines the flushes of all processes.
        flush_scan_interval = flush_timeout / 2;
        /// After it has released a checkpoint, the program has this long, and the time for a copy,
        /// to save the next.
        released_fetch_delay = 10 * SECOND;
        /// How long each step of a handover waits for the checkpoint of a worker that computes or
        /// completes calls.
        handover_step_timeout = 30 * SECOND;
        /// A prepared worker that has been in one call for this long presumably waits for a paused
        /// one. It offers its prepared checkpoint, so that both restart together.
        handover_blocked_timeout = SECOND;
        /// How long the agent may be silent or not running before the durable checkpoint is used.
        agent_timeout = recovery_deadline / 3;
        /// How long it may be down if the worker has closed the process itself. Such a worker is a
        /// survivor, and may reopen a name at every step.
        reopen_agent_timeout = 2 * SECOND;
        /// How long a reservation outlasts the last message of its sender, which may be waiting for
        /// its link.
        reception_timeout = 5 * get_micros(NETWORK.reply_timeout);
        /// The window of an agent's link shrinks while packets queue for longer than this.
        target_queue_delay = 2 * MILLISECOND;
        /// The time constant of the mean queueing delay. It is longer than most periods of
        /// checkpoints.
        queue_delay_window = 16 * SECOND;
        /// The unused `--checkpoint-rate` of this much time may be spent at once, which makes up
        /// for late timers.
        burst_time = 3 * MILLISECOND;
        /// How far ahead the pieces of all pushes that are not due are scheduled.
        push_lead_time = SECOND;
        /// After a sync has run for this long, one waiter starts the next, because its process may
        /// be paused or dead.
        sync_takeover_timeout = 2 * SECOND;
        /// The mean time between background syncs is at least this, which is also the longest delay
        /// of one.
        background_sync_interval = 200 * MILLISECOND;
    }
    requires {
        recovery_slack + agent_timeout + min_replay_limit < recovery_deadline;
        flush_renewal_interval + get_micros(SERVERS.failover_time) < flush_timeout;
        get_micros(SUPERVISION.notification_delay) < flush_timeout;
        handover_blocked_timeout < handover_step_timeout;
        get_micros(POLLING.reconnect_delay) < reopen_agent_timeout;
        reopen_agent_timeout < agent_timeout;
        push_lead_time < get_micros(NETWORK.reply_timeout);
        background_sync_interval < sync_takeover_timeout;
    }
}
