//! The tuning of a router.

use std::time::Duration;

use tuplelog_protocol::timing::{CALLS, SERVERS};

use crate::links::ProbeConfig;

/// The timeouts and thresholds of a [`Router`](crate::Router) and a [`Forwarder`](crate::Forwarder).
/// The defaults assume one data centre, and elections of about 750 ms.
#[derive(Clone, Copy, Debug)]
pub struct RouterConfig {
    /// The delay after the first refusal or disconnect of a request. It doubles with each.
    pub min_backoff: Duration,
    /// The upper limit of that delay.
    pub max_backoff: Duration,
    /// How long to wait before trying another server, when any can answer. It doubles with each try.
    pub failover_timeout: Duration,
    /// How long to wait before repeating a request to the same leader. It doubles with each try.
    pub retransmit_timeout: Duration,
    /// The upper limit of both timeouts. Chunks and large calls start at it, since repeating one adds
    /// to an overload.
    pub max_timeout: Duration,
    /// While bytes move between the router and a server, the timeouts of its requests restart, for up
    /// to this long after each was sent.
    pub max_transfer_time: Duration,
    /// The longest pause of such a transfer after which its request is not yet repeated.
    pub max_transfer_pause: Duration,
    /// A server loses its fetches if an idle one has delivered this many times as fast since they were sent.
    pub slow_replica_ratio: f64,
    /// The least age of such a fetch. On a full link, a few lost packets stall one connection for over a second.
    pub slow_replica_delay: Duration,
    /// A call, a chunk or a slice of this length is a *large upload*. It costs more to repeat than a round trip.
    pub large_upload_bytes: usize,
    /// The upper limit of the backoff of a large upload or a fetch that a busy server has refused. A
    /// download has over a hundred fetches.
    pub max_busy_backoff: Duration,

    /// The lower limit of the interval between route queries, and of their timeout.
    pub min_query_interval: Duration,
    /// The upper limit of both.
    pub max_query_interval: Duration,
    /// The first query for a fetch waits for twice the usual latency, up to this long. Otherwise
    /// an overload would add a query to every request.
    pub max_first_query_delay: Duration,
    /// One query in this many goes to any server, since all known replicas may have been replaced.
    pub exploration_period: u64,
    /// The same while the server that has the request answers queries. Each costs a new connection.
    pub healthy_exploration_period: u64,
    /// The pause in queries after a server that has a request has answered one. Without it, the
    /// queries of thousands of processes take the network of a slow server, and keep it slow.
    pub query_pause: Duration,
    /// After this long without a reply from a leader, a client connects to the followers. It is shorter
    /// than an election, so the successor announces itself.
    pub subscription_delay: Duration,

    /// How long a server that failed to answer is avoided when another one will do.
    pub suspicion_duration: Duration,
    /// The measurement of links.
    pub probes: ProbeConfig,

    /// Calls to a server are forwarded if its rate times its network delay, which is the number of
    /// its calls in the network, reaches this. With fewer, batches would save no packet.
    pub min_in_flight_count: f64,
    /// That number must also be this many times the median of the other servers.
    pub congestion_ratio: f64,
    /// A shorter network delay is less than what a relay adds.
    pub min_congestion_delay: Duration,
    /// The number of servers among which the clients of one leader choose their relays.
    pub relay_candidate_count: usize,
    /// The number of relays that a call tries before it is sent directly.
    pub max_forward_count: u32,
    /// The mean time for which a client keeps a relay.
    pub relay_duration: Duration,
    /// The lower limit of the time after which a forwarded call is sent again.
    pub min_forward_timeout: Duration,
    /// The upper limit of that time.
    pub max_forward_timeout: Duration,
    /// A request to many shards, or a forwardable one to the control shard, goes through relays if the
    /// shards have at least this many leaders.
    pub min_fan_out_leader_count: usize,
    /// The most leaders that one of those relays serves, on average.
    pub fan_out_group_size: usize,
    /// Such requests go to their leaders directly when no relay has delivered a reply for this long.
    pub fan_out_timeout: Duration,
    /// The least time between the batches of a forwarder.
    pub forward_batch_interval: Duration,
    /// How long a forwarder awaits a reply. It exceeds `max_forward_timeout`.
    pub forward_expiry_time: Duration,
    /// How often a forwarder drops its expired calls.
    pub forward_expiry_interval: Duration,
}

impl Default for RouterConfig {
    fn default() -> Self {
        Self {
            min_backoff: Duration::from_millis(5),
            max_backoff: Duration::from_millis(250),
            failover_timeout: Duration::from_millis(750),
            retransmit_timeout: Duration::from_secs(4),
            max_timeout: Duration::from_secs(30),
            max_transfer_time: Duration::from_secs(300),
            max_transfer_pause: Duration::from_secs(8),
            slow_replica_ratio: 4.0,
            slow_replica_delay: Duration::from_secs(2),
            large_upload_bytes: 64 << 10,
            max_busy_backoff: Duration::from_secs(2),
            min_query_interval: Duration::from_millis(250),
            max_query_interval: Duration::from_secs(2),
            max_first_query_delay: Duration::from_millis(750),
            exploration_period: 4,
            healthy_exploration_period: 16,
            query_pause: Duration::from_millis(750),
            subscription_delay: Duration::from_millis(500),
            suspicion_duration: Duration::from_secs(10),
            probes: ProbeConfig::default(),
            min_in_flight_count: 24.0,
            congestion_ratio: 4.0,
            min_congestion_delay: Duration::from_millis(2),
            relay_candidate_count: 8,
            max_forward_count: 2,
            relay_duration: Duration::from_secs(5),
            min_forward_timeout: Duration::from_millis(400),
            max_forward_timeout: Duration::from_secs(4),
            min_fan_out_leader_count: 4,
            fan_out_group_size: 32,
            fan_out_timeout: Duration::from_millis(750),
            forward_batch_interval: Duration::from_millis(2),
            forward_expiry_time: Duration::from_secs(5),
            forward_expiry_interval: Duration::from_millis(250),
        }
    }
}

impl RouterConfig {
    pub(crate) fn assert_valid(&self) {
        assert!(self.min_backoff <= self.max_backoff, "{self:?}");
        assert!(self.failover_timeout.max(self.retransmit_timeout) <= self.max_timeout, "{self:?}");
        assert!(self.failover_timeout <= self.max_transfer_pause, "{self:?}");
        assert!(self.max_timeout <= self.max_transfer_time, "{self:?}");
        assert!(self.min_query_interval <= self.max_query_interval, "{self:?}");
        // Otherwise the deadline of a blocked take could expire on a healthy shard.
        assert!(self.max_query_interval < CALLS.min_deadline, "{self:?}");
        assert!(self.subscription_delay < SERVERS.min_election_timeout, "{self:?}");
        assert!(self.min_forward_timeout <= self.max_forward_timeout, "{self:?}");
        assert!(self.max_forward_timeout < self.forward_expiry_time, "{self:?}");
    }
}
