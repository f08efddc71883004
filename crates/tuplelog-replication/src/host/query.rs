//! What a server may read from its host at any time.

use bytes::Bytes;
use tuplelog_protocol::admission::{Available, Budgets};
use tuplelog_protocol::cluster::{ClusterHistory, Pressure, ReplicaStatus, ShardRoute};
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardId};
use tuplelog_protocol::verification::UnverifiedReplica;
use tuplelog_state::StateMachine;
use tuplelog_storage::{DiskProgress, DiskUsage};

use super::ReplicaHost;
use crate::replica::Replica;

impl<M: StateMachine, T> ReplicaHost<M, T> {
    fn get_replica(&self, shard: ShardId) -> Option<&Replica<M, T>> {
        let replica = self.replicas.get(&shard)?;
        (!replica.is_stopped() && !self.context.has_failed).then_some(replica)
    }

    /// Returns the applied state of `shard`. It is `None` if the host has no running replica, or if
    /// that still waits for a snapshot or for the check of its disk.
    pub fn get_state(&self, shard: ShardId) -> Option<&M> {
        self.get_replica(shard)?.get_state()
    }

    /// Returns the applied state of `shard` even if its disk may be an old copy. It is only a hint.
    pub fn get_unverified_state(&self, shard: ShardId) -> Option<&M> {
        self.get_replica(shard).map(Replica::get_unverified_state)
    }

    /// Returns the history of the newest map, or else the stored one.
    pub fn get_history(&self) -> &ClusterHistory {
        &self.context.resources.history
    }

    /// Lists the replicas that wait for their peers because the log has no rollback marker.
    pub fn list_unverified_replicas(&self) -> Vec<UnverifiedReplica> {
        let replicas = self.replicas.keys().filter_map(|shard| self.get_replica(*shard));
        replicas.filter_map(|replica| replica.describe_verification(&self.context)).collect()
    }

    /// Returns the index of the last entry in the state of `shard`.
    pub fn get_applied_index(&self, shard: ShardId) -> Option<LogIndex> {
        self.get_replica(shard).map(Replica::get_applied_index)
    }

    /// Returns a payload if it is in memory.
    pub fn get_cached_payload(&self, shard: ShardId, payload: PayloadId) -> Option<Bytes> {
        self.get_state(shard)?;
        self.context.resources.store.get_cached_payload(shard, payload)
    }

    /// Returns whether the caller should hold back requests until more entries are written and applied.
    /// The proposals of blocked shards do not count.
    pub fn is_saturated(&self) -> bool {
        let resources = &self.context.resources;
        let blocked_bytes = resources.blocked_shards.values().sum();
        let unapplied_bytes = self.context.unapplied_bytes.saturating_sub(blocked_bytes);
        unapplied_bytes.max(resources.unwritten.get_total_bytes())
            > resources.config.uncommitted_limit_bytes
    }

    /// Returns whether the host leads `shard`, which cannot commit until a follower has caught up.
    pub fn is_shard_blocked(&self, shard: ShardId) -> bool {
        self.context.resources.blocked_shards.contains_key(&shard)
    }

    /// Returns whether `shard` is blocked, and has so many proposals that the caller must refuse further ones.
    pub fn is_shard_overloaded(&self, shard: ShardId) -> bool {
        self.context.resources.is_shard_overloaded(shard)
    }

    /// Returns the pressure on the disk and the memory of this host.
    pub fn get_local_pressure(&self) -> Pressure {
        self.context.resources.get_pressure()
    }

    /// Returns the pressure on the memory of this host at the last tick.
    pub fn get_memory_pressure(&self) -> Pressure {
        self.context.resources.get_memory_pressure()
    }

    /// Returns what this host has left. Its memory is that of the last tick.
    pub fn get_local_available(&self) -> Available {
        self.context.resources.get_available()
    }

    /// Returns the length of the entries that this host has proposed and not applied.
    pub fn get_unapplied_bytes(&self) -> u64 {
        self.context.unapplied_bytes
    }

    /// Returns the length of the files of the log that do not wait for reuse.
    pub fn get_disk_needed_bytes(&self) -> u64 {
        self.context.resources.store.get_needed_bytes()
    }

    /// Returns the bytes that catch-ups have copied to this host since it opened.
    pub fn get_copied_bytes(&self) -> u64 {
        self.context.resources.copied_bytes
    }

    /// Returns the least that a responding replica of `shard` has left, unless it is bypassed.
    pub fn get_available(&self, shard: ShardId) -> Available {
        self.iter_peer_capacities(shard).fold(self.get_local_available(), Available::intersect)
    }

    /// Returns the most that one of those replicas has left on its disk.
    pub fn get_largest_disk_budgets(&self, shard: ShardId) -> Budgets {
        let own = self.get_local_available().disk;
        self.iter_peer_capacities(shard)
            .fold(own, |largest, peer| largest.zip_with(peer.disk, i64::max))
    }

    fn iter_peer_capacities(&self, shard: ShardId) -> impl Iterator<Item = Available> {
        let tick = self.context.resources.tick;
        self.get_replica(shard)
            .into_iter()
            .flat_map(move |replica| replica.iter_peer_capacities(tick))
    }

    /// Returns the leader and the voters of `shard`, as its replica here knows them.
    pub fn get_route(&self, shard: ShardId) -> Option<ShardRoute> {
        self.get_replica(shard).map(|replica| replica.get_route(&self.context))
    }

    /// Returns the status of every running replica, in shard order.
    pub fn get_replica_statuses(&self) -> Vec<ReplicaStatus> {
        let replicas = self.replicas.keys().filter_map(|shard| self.get_replica(*shard));
        replicas.map(|replica| replica.get_status(&self.context)).collect()
    }

    /// Returns whether an eviction of this server would make a replica hand its leadership over.
    pub fn has_transferable_leadership(&self) -> bool {
        let mut replicas = self.replicas.keys().filter_map(|shard| self.get_replica(*shard));
        replicas.any(|replica| replica.has_successor(self.context.resources.tick))
    }

    /// Returns the progress of the writes and of the read probes of the log.
    pub fn get_disk_progress(&self) -> [DiskProgress; 2] {
        let store = &self.context.resources.store;
        [store.get_write_progress(), store.get_probe_progress()]
    }

    /// Returns the disk space of the log.
    pub fn get_disk_usage(&self) -> DiskUsage {
        self.context.resources.store.get_usage()
    }

    /// Returns the memory that the states of all replicas may occupy.
    pub fn get_memory_limit_bytes(&self) -> u64 {
        self.context.resources.config.state_memory_limit_bytes
    }

    /// Estimates the memory that the states of all replicas occupy.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let states = self.replicas.values().filter_map(|replica| replica.get_state());
        states.map(M::estimate_memory_bytes).sum()
    }
}
