//! The definition of [`SERVERS`].

use super::{MICROSECOND, MILLISECOND, MINUTE, POLLING, SECOND, get_micros};
use crate::define_timing;

define_timing! {
    /// The timing of replication, of the servers' reports to the control leader, and of their
    /// disks.
    pub const SERVERS: ServerTiming {
        /// The period of the Raft clock. Every Raft timeout is a multiple of it.
        raft_tick = 50 * MILLISECOND;
        /// Between two heartbeats of a leader, and between two attempts to connect to a peer.
        raft_heartbeat_interval = 2 * raft_tick;
        /// The first follower in turn campaigns after this much silence.
        min_election_timeout = 12 * raft_tick;
        /// The last follower in turn campaigns after this much silence.
        max_election_timeout = 20 * raft_tick;
        /// Outlasts an election, even after a restart of all servers, and a client's search for its
        /// winner.
        failover_time = 3 * max_election_timeout;
        /// A decision of the control leader stays in force this long without it, and a server that
        /// lacks one waits this long.
        control_outage_timeout = 10 * SECOND;
        /// Limits the options that delay a thread.
        max_thread_delay = raft_heartbeat_interval / 2;
        /// How often a shard thread reports its replicas, and the control leader checks leases and
        /// timeouts.
        tick_interval = 100 * MILLISECOND;
        /// The most that the uptime of the control leader advances between two readings.
        max_clock_step = 3 * tick_interval;
        /// Between two heartbeats of a server to the control leader, and between two plans that the
        /// leader makes of them.
        heartbeat_interval = 500 * MILLISECOND;
        /// The shortest interval while the cluster is changing, so that each step of a change is
        /// not delayed.
        min_heartbeat_interval = 40 * MILLISECOND;
        /// Contains a heartbeat and its reply. An unanswered one is replaced after this long, and a
        /// report lacks at most the events of this much time.
        report_period = 2 * heartbeat_interval;
        /// A report is current for this long, and the servers report any change within this time.
        report_lifetime = 3 * report_period;
        /// The least interval of one sample of the disk latency, so that each heartbeat has a new
        /// one.
        disk_sample_interval = heartbeat_interval * 9 / 10;
        /// The least time over which the rate of calls is measured.
        call_rate_window = heartbeat_interval / 2;
        /// For this long after it has proposed a chunk, a leader keeps releases for the entry of the next.
        chunk_release_delay = heartbeat_interval / 2;
        /// The time scale of the averages of a server's usual load and of the throughput of
        /// flushes.
        load_average_window = 30 * SECOND;
        /// Each query opens a connection to every server, and one founder is enough. So before
        /// each, a server that sees the token waits this long for every known store with a lower
        /// id.
        founder_stagger = 500 * MILLISECOND;
        /// A loaded disk can take seconds for one sync. This is also when a server whose reads hang
        /// goes silent.
        disk_stall_timeout = 5 * SECOND;
        /// Within this time, the holder of a file lock responds or exits, or goes silent if its
        /// disk hangs.
        lock_holder_timeout = 2 * disk_stall_timeout;
        /// A disk with a lower latency is never slow.
        min_slow_disk_latency = 25 * MILLISECOND;
        /// Bulk writes slow down while a commit takes longer than this.
        target_commit_duration = 2500 * MICROSECOND;
        /// For how long the write of a pack yields to commits and flushes, while its sender pins
        /// nothing.
        prefetch_deadline = 100 * MILLISECOND;
        /// All logs of a store report the same exhaustion of a quota within this time.
        quota_report_delay = 3 * get_micros(POLLING.background_interval);
        /// A quota may be raised, or other files of the user removed, so a limit is forgotten after
        /// this long.
        quota_limit_lifetime = 2 * MINUTE;
        /// Between two runs of a task that reads a whole table or log: dropping idle trackers and
        /// watches, or opening a store again after read errors.
        housekeeping_interval = 10 * SECOND;
    }
    requires {
        3 * raft_heartbeat_interval <= min_election_timeout;
        min_election_timeout < max_election_timeout;
        failover_time < control_outage_timeout;
        failover_time <= report_lifetime;
        min_heartbeat_interval < heartbeat_interval;
        target_commit_duration < min_slow_disk_latency;
        min_slow_disk_latency < disk_stall_timeout;
        3 * get_micros(POLLING.background_interval) < lock_holder_timeout;
        quota_report_delay < quota_limit_lifetime;
    }
}
