//! The definition of [`CALLS`].

use super::{MICROSECOND, MILLISECOND, MINUTE, NETWORK, SECOND, SERVERS, SUPERVISION, get_micros};
use crate::define_timing;

define_timing! {
    /// The timing of calls that wait: for a match, for capacity, or for an unavailable shard.
    pub const CALLS: CallTiming {
        /// A request for capacity is *stalled* once its shortfall has not fallen for this long.
        stall_timeout = MINUTE;
        /// How often an external consumer reports that it is not blocked.
        progress_report_interval = stall_timeout / 6;
        /// A process that has made progress within this time may yet free capacity.
        idle_timeout = stall_timeout / 2;
        /// The same for a stream that makes no call while another of its worker is blocked. It may
        /// be waiting for that one, as an MPI rank does.
        sibling_idle_timeout = 10 * stall_timeout;
        /// How long a poll without a match counts as a blocked call, and an upload toward its
        /// queue.
        demand_timeout = 5 * SECOND;
        /// How often the capacity is examined while requests wait, unless a command is applied
        /// sooner.
        capacity_scan_interval = 20 * MILLISECOND;
        /// The pause after a scan, for each request and key that it has visited. It is ten times
        /// their cost.
        pause_per_visit = 2 * MICROSECOND;
        /// How long a server reserves something for one client, which may be paused: capacity,
        /// upload budget, a parked attempt, or the turn to send a list.
        grant_timeout = SECOND;
        /// How often expired parked attempts are answered.
        parking_sweep_interval = grant_timeout / 4;
        /// The least time that a taker has to follow a hint, before a server wakes more takers or a
        /// starved call probes.
        min_hint_delay = 10 * MILLISECOND;
        /// The longest time that a match stays before more takers are woken.
        max_escalation_interval = 250 * MILLISECOND;
        /// A template that has had no hint for this long gets one for a tuple that goes to a
        /// waiter.
        contention_interval = SECOND;
        /// The first pause before a missing chunk is requested again.
        min_fetch_retry_delay = MILLISECOND;
        /// The first pause of a client's background thread while it has work. It doubles whenever
        /// the thread finds a call, since a program that is mostly in calls needs no help.
        min_background_delay = 10 * MILLISECOND;
        /// An upload or a declined hint is late by at most this much.
        max_background_delay = 4 * min_background_delay;
        /// How often a client checks the deadline of a call.
        stall_check_interval = 500 * MILLISECOND;
        /// A check that is later than this shows that the process itself was paused, and so could
        /// not have heard from a healthy shard.
        max_check_delay = 2 * stall_check_interval;
        /// The lowest deadline of a call, and the time that closing a handle waits for a
        /// withdrawal.
        min_deadline = 3 * SECOND;
        /// A call outlasts a change of leader within this time. The new leader keeps the inherited
        /// takers this long, and a client reports a longer stall even if no connection has failed.
        failover_timeout = get_micros(SERVERS.failover_time) + SECOND;
        /// How long a check for a rollback waits for one server before it asks all others, and the
        /// shards of the last call.
        first_ping_timeout = 50 * MILLISECOND;
        /// A check that takes longer is repeated: the program may have been paused through a
        /// restore before it read the answer.
        max_rollback_check_duration = 2 * SECOND;
        /// A conflict within a group is reported this long after the last request, so that all
        /// members get the error.
        conflict_delay = 500 * MILLISECOND;
    }
    requires {
        progress_report_interval < idle_timeout;
        capacity_scan_interval < grant_timeout;
        grant_timeout < demand_timeout;
        min_hint_delay < max_escalation_interval;
        max_background_delay < max_escalation_interval;
        max_check_delay < min_deadline;
        get_micros(SERVERS.failover_time) <= min_deadline;
        failover_timeout < get_micros(NETWORK.silent_client_timeout);
        get_micros(SUPERVISION.max_renewal_interval) < idle_timeout;
    }
}
