//! The definition of [`SUPERVISION`].

use super::{HOUR, MILLISECOND, MINUTE, SECOND, SERVERS, get_micros};
use crate::define_timing;

define_timing! {
    /// The timing of failure detection, and of the start and the end of a worker.
    pub const SUPERVISION: SupervisionTiming {
        /// The time between two ticks of an agent, and between two liveness reports of a server.
        heartbeat_interval = 200 * MILLISECOND;
        /// A machine is suspected after this long without a heartbeat. Within it, a sender notices
        /// the failure of both homes in three intervals, and its next home reports it.
        heartbeat_timeout = 5 * heartbeat_interval;
        /// Heartbeats use the connection after this long without a datagram. A home answers every
        /// other one.
        datagram_fallback_timeout = heartbeat_interval * 5 / 2;
        /// The shims send the heartbeats of an agent that has not ticked for this long.
        watchdog_timeout = 2 * heartbeat_interval;
        /// Most senders that have been silent for this long have moved to another home. They are
        /// listed only once in a heartbeat timeout.
        long_silence = 3 * heartbeat_timeout;
        /// After a silence of most machines, the last healthy one is heard within this time of the
        /// majority.
        max_return_delay = 4 * heartbeat_timeout;
        /// An agent that has returned without a worker reports its exit within this time.
        exit_report_timeout = 2 * heartbeat_timeout;
        /// The first report of a term may be that of a former home, so a new leader waits this long
        /// for the others.
        min_suspicion_uptime = heartbeat_timeout / 4;
        /// A deposed leader answers liveness reports for up to two election timeouts, and until
        /// then the servers in its partition confirm heartbeats. Their senders reach a new leader
        /// within this time of its election.
        min_promotion_uptime = 1500 * MILLISECOND;
        /// A script under `tuplelog exec` that runs for this long has accepted its restored files.
        /// One that fails sooner leaves the replay barrier of a resume closed.
        script_start_timeout = 5 * SECOND;
        /// The shortest lease that a cluster file may set.
        min_lease = 3 * SECOND;
        /// The mean time between two renewals of a worker that has hot standbys. They show that it
        /// runs, even if it has another network than its agent and its shim.
        hot_renewal_interval = heartbeat_timeout;
        /// The limit of the mean interval between the renewals of a worker, each of which reports
        /// its activity.
        max_renewal_interval = 2 * SECOND;
        /// The pause of a client's background thread while it has no work. A renewal is late by at
        /// most this much.
        idle_poll_interval = 200 * MILLISECOND;
        /// A timer of a process that runs is not later than this.
        max_timer_delay = 500 * MILLISECOND;
        /// The longest time between the arrivals of two renewals of a running worker: its interval
        /// with the jitter, the delay of its timer, and the wait for the heartbeat of a server.
        max_renewal_gap =
            hot_renewal_interval * 9 / 8 + idle_poll_interval + get_micros(SERVERS.heartbeat_interval);
        /// How long a process may take to learn of a suspension: a heartbeat and a lease renewal.
        notification_delay = heartbeat_timeout + max_renewal_interval;
        /// A shorter time since the last call of a worker may be only the age of its report.
        activity_report_lifetime = max_renewal_interval * 5 / 2;
        /// Each renewal scales the time usage down to this sum, so that older time decays.
        time_usage_window = MINUTE;
        /// The time between two link reports of a client, and between two decisions about them.
        link_report_interval = 500 * MILLISECOND;
        /// A worker repeats the report of a stall several times within this.
        stall_report_lifetime = 3 * link_report_interval;
        /// How often an agent repeats the reports of its spares, which a new control leader lacks.
        spare_report_interval = 5 * link_report_interval;
        /// A link with a shorter delay is never slow.
        min_slow_link_delay = 20 * MILLISECOND;
        /// A penalty is forgotten this long after its end.
        penalty_reset_delay = 5 * MINUTE;
        /// A worker leaves a slow machine at most once in this time, since its own load may be the
        /// cause.
        min_evacuation_interval = HOUR;
        /// How long a lost agent without processes stays in the status.
        lost_agent_retention = 15 * MINUTE;
        /// The control leader answers a poll for assignments after this long, even if nothing has
        /// changed.
        max_poll_hold_time = 5 * SECOND;
        /// A start that is blocked after this long is stuck on a file system.
        start_timeout = 30 * SECOND;
        /// How often a start is checked from then on.
        start_check_interval = start_timeout / 6;
        /// How long a replacement has a raised priority. It bounds the effect on other processes.
        priority_duration = 5 * SECOND;
        /// How long one command of a pipeline, such as a filter with a buffer, may outlive the
        /// others.
        pipeline_exit_timeout = 500 * MILLISECOND;
        /// How long a process that is about to end may take: a worker whose stream has failed, or
        /// the child of a killed agent, which holds its lock until `exec`.
        exit_timeout = 2 * SECOND;
        /// How long the exit report waits for descendants and output that are stuck on a file
        /// system, and for an MPI launcher that outlives the command.
        cleanup_timeout = 20 * SECOND;
        /// How long the output of a worker may be unwritable, or its filter may work after its exit.
        output_timeout = 5 * MINUTE;
        /// How long output stays in the page cache, where no other client of a shared file system
        /// sees it.
        output_writeback_delay = SECOND;
        /// How often an agent touches its files, far below the age at which a cleaner of temporary
        /// files deletes one.
        directory_touch_interval = MINUTE;
    }
    requires {
        2 * watchdog_timeout < heartbeat_timeout;
        datagram_fallback_timeout + 2 * heartbeat_interval < heartbeat_timeout;
        heartbeat_timeout < max_renewal_gap;
        max_renewal_gap < min_lease;
        hot_renewal_interval <= max_renewal_interval;
        max_renewal_interval < min_lease;
        idle_poll_interval < max_timer_delay;
        2 * get_micros(SERVERS.min_election_timeout) + heartbeat_interval <= min_promotion_uptime;
        get_micros(SERVERS.max_clock_step) < heartbeat_timeout;
        pipeline_exit_timeout < cleanup_timeout;
    }
}
