//! The limits and the timing of a host.

use std::sync::Arc;
use std::time::Duration;

use tuplelog_protocol::cluster::ClusterHistory;
use tuplelog_protocol::timing::SERVERS;

use crate::contacts::ContactTable;
use crate::token::TokenStore;

/// The interval of the heartbeats of a leader.
pub(crate) const HEARTBEAT_TICKS: usize = convert_to_ticks(SERVERS.raft_heartbeat_interval);
/// Two servers with a quiet group exchange some message at this interval.
pub(crate) const CONTACT_TICKS: u64 = 2 * HEARTBEAT_TICKS as u64;
/// The interval of the heartbeats of a quiet group.
pub(crate) const KEEP_ALIVE_TICKS: u64 = 20 * HEARTBEAT_TICKS as u64;
/// A follower campaigns after this much silence: in its turn if it has a leader.
pub(crate) const ELECTION_TICKS: std::ops::RangeInclusive<usize> =
    convert_to_ticks(SERVERS.min_election_timeout)..=convert_to_ticks(SERVERS.max_election_timeout);

/// The size at which a leader stops adding entries to an append message.
pub(crate) const APPEND_MESSAGE_BYTES: u64 = 1 << 20;

/// Returns the number of ticks in `milliseconds`.
pub(crate) const fn count_ticks(milliseconds: u64) -> u64 {
    milliseconds / SERVERS.raft_tick.as_millis() as u64
}

const fn convert_to_ticks(duration: Duration) -> usize {
    count_ticks(duration.as_millis() as u64) as usize
}

/// The limits of one [`crate::ReplicaHost`].
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The log that the replicas share.
    pub storage: tuplelog_storage::Options,
    /// The memory that the states of all replicas may occupy together.
    pub state_memory_limit_bytes: u64,
    /// An entry takes no further command once it has this size.
    pub entry_target_bytes: usize,
    /// While a shard has this many uncommitted entries, new commands accumulate in the next one.
    pub pipeline_entry_count: u64,
    /// The host is saturated while it has more than this of unapplied proposals or of unwritten
    /// entries. At twice as many unwritten bytes its followers drop further entries.
    pub uncommitted_limit_bytes: u64,
    /// Whether a leader holds back entries while a healthy follower lags by more than its share of
    /// `uncommitted_limit_bytes`. That suits bulk data; small calls wait only for a majority.
    pub waits_for_followers: bool,
    /// The size of one piece of a catch-up.
    pub transfer_piece_bytes: usize,
    /// The number of replicas that the cluster gives each shard. Unless it is 1, a sole voter
    /// without a rollback marker is taken for an old copy, and waits for a cluster map. It also
    /// sets `storage.corruption_policy`: a damaged replica is retired only if it has other copies.
    pub replica_count: u32,
    /// Whether a placement with more than `replica_count` members is always followed by one without the
    /// surplus members. That does not hold for the control shard.
    pub has_fixed_replica_count: bool,
    /// After it opens, a replica waits this long for the peers that could prove its disk old.
    pub peer_check_timeout: Duration,
    /// The history in which the store has served before this start.
    pub stored_history: ClusterHistory,
    /// Without it no voter is excluded, so a replica that reboots waits for a dead peer.
    pub token_store: Option<Arc<dyn TokenStore>>,
    /// All hosts of one server share it. Without it, each tracks the other servers by itself.
    pub contact_table: Option<Arc<ContactTable>>,
}

impl Default for HostConfig {
    fn default() -> Self {
        Self {
            storage: Default::default(),
            state_memory_limit_bytes: u64::MAX,
            entry_target_bytes: 256 << 10,
            pipeline_entry_count: 4,
            uncommitted_limit_bytes: 64 << 20,
            waits_for_followers: false,
            transfer_piece_bytes: 1 << 20,
            replica_count: 3,
            has_fixed_replica_count: false,
            peer_check_timeout: Duration::from_secs(1),
            stored_history: ClusterHistory::default(),
            token_store: None,
            contact_table: None,
        }
    }
}

impl HostConfig {
    /// Returns sizes so small that a short test exercises snapshots, cache misses and transfers of
    /// many pieces.
    pub fn tiny() -> Self {
        Self {
            storage: tuplelog_storage::Options::tiny(),
            entry_target_bytes: 1 << 10,
            transfer_piece_bytes: 2 << 10,
            ..Self::default()
        }
    }
}
