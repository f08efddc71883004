//! The definition of [`ALLOCATION`].

use tuplelog_protocol::define_timing;
use tuplelog_protocol::timing::{NETWORK, SECOND, get_micros};

define_timing! {
    /// The timing of the supervisor of an allocation that no option changes.
    pub const ALLOCATION: AllocationTiming {
        /// Between two passes of the supervisor, two heartbeats, and two retries.
        tick = 2 * SECOND;
        /// Between two queries of the Slurm controller, and of the status of the cluster.
        query_interval = 30 * SECOND;
        /// A suspension is planned to end this long before the time limit.
        suspension_margin = 60 * SECOND;
        /// Slurm does not requeue a job at its time limit, so the supervisor does that this long before.
        requeue_margin = 15 * SECOND;
        /// Limits the download of the checkpoints whose contents show whether a job has advanced.
        comparison_timeout = 20 * SECOND;
        /// Replaces the heartbeat timeout within `requeue_margin` of the time limit.
        short_heartbeat_timeout = 3 * tick;
        /// The supervisor continues without the watchers or agents that have not started within this time.
        registration_timeout = 30 * SECOND;
        /// A superseded server or agent gets SIGKILL this long after SIGTERM.
        stop_timeout = 20 * SECOND;
        /// Slurm refuses all steps of a job beyond `MaxStepCount`. So those of agents and watchers start
        /// at most once in this interval.
        step_interval = 10 * SECOND;
        /// For the same reason, the interval between the starts of a server doubles up to this.
        max_restart_interval = 12 * step_interval;
        /// The first allocation retries a failed file operation for this long, because its cause may be
        /// a wrong argument. Later ones retry until their time limit.
        file_retry_timeout = 60 * SECOND;
    }
    requires {
        short_heartbeat_timeout + tick < requeue_margin;
        tick + get_micros(NETWORK.request_timeout) < requeue_margin;
        requeue_margin < suspension_margin;
        step_interval < registration_timeout;
    }
}
