//! The definition of [`COMMANDS`].

use super::{CALLS, MILLISECOND, MINUTE, NETWORK, SECOND, SERVERS, SUPERVISION, get_micros};
use crate::define_timing;

define_timing! {
    /// How long the commands of users and operators wait, and when a wait is reported.
    pub const COMMANDS: CommandTiming {
        /// How long a command, or a seed that has moved, waits for an unavailable shard.
        unavailable_timeout = 20 * SECOND;
        /// The default deadline under `tuplelog process replay`, for which a user is waiting.
        replay_deadline = MINUTE;
        /// How long a command waits for the cluster, a slot or a stream before it tells the user.
        notice_delay = 3 * SECOND;
        /// How long a worker or an agent waits for the cluster before it logs a warning.
        warning_delay = 5 * SECOND;
        /// How long processes wait for absent or finished peers before the user is told.
        blocked_notice_delay = 10 * SECOND;
        /// The longest time between two repetitions of a warning or a notice.
        warning_interval = 30 * SECOND;
        /// The first interval of a warning whose interval doubles.
        min_warning_interval = SECOND;
        /// The interval between the log messages of a slow start.
        start_progress_interval = 2 * SECOND;
        /// A progress bar, which redraws one unfinished line after each `\r`, is shown at this
        /// interval.
        progress_bar_interval = 5 * SECOND;
        /// The shortest time between the two samples that give the rates of `status`.
        rate_sample_interval = 2 * get_micros(SERVERS.tick_interval);
        /// A broken link is reported within this time.
        fault_detection_time = 12 * SECOND;
        /// How long the writer of a pipe may take to close it. A pipe that a script has only
        /// inherited is never closed.
        end_of_input_timeout = SECOND;
        /// How long a local cluster may take to start.
        local_start_timeout = 2 * MINUTE;
        /// Limits one query of its status meanwhile.
        local_probe_timeout = 500 * MILLISECOND;
        /// How long its nodes may take to exit.
        local_stop_timeout = 15 * SECOND;
    }
    requires {
        get_micros(SERVERS.failover_time) <= notice_delay;
        notice_delay < unavailable_timeout;
        get_micros(CALLS.failover_timeout) < warning_delay;
        warning_delay < warning_interval;
        get_micros(SUPERVISION.activity_report_lifetime) < blocked_notice_delay;
        get_micros(CALLS.failover_timeout) + get_micros(NETWORK.dialer_user_timeout)
            < fault_detection_time;
        min_warning_interval < warning_interval;
    }
}
