//! What a server may read from its host at any time.

use bytes::Bytes;
use tuplelog_protocol::cluster::{ClusterHistory, Pressure, ReplicaStatus, ShardRoute};
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardId};
use tuplelog_protocol::verification::UnverifiedReplica;
use tuplelog_state::StateMachine;
use tuplelog_storage::{DiskProgress, DiskUsage};

use super::ReplicaHost;
use super::dispatch::CRITICAL_MEMORY_FRACTION;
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
    pub fn is_saturated(&self) -> bool {
        let resources = &self.context.resources;
        self.context.unapplied_bytes.max(resources.unwritten.get_total_bytes())
            > resources.config.uncommitted_limit_bytes
    }

    /// Returns the pressure on the disk and the memory of this host.
    pub fn get_local_pressure(&self) -> Pressure {
        self.context.resources.get_pressure()
    }

    /// Returns the pressure on the memory of this host at the last tick.
    pub fn get_memory_pressure(&self) -> Pressure {
        self.context.resources.memory_pressure
    }

    /// Returns the pressure by which a leader of `shard` admits new data.
    ///
    /// No pressure reflects the proposals in flight, here or on other leaders, and their number grows
    /// with the clients. So they are limited to a small share of the room that each level leaves.
    pub fn get_admission_pressure(&self, shard: ShardId) -> Pressure {
        let pressure = self.get_pressure(shard);
        let divisor = match pressure {
            Pressure::Normal => 64,
            Pressure::High => 256,
            _ => 1024,
        };
        let limit_bytes = self.context.resources.store.get_capacity_bytes() / divisor;
        if self.context.unapplied_bytes > limit_bytes { Pressure::Depleted } else { pressure }
    }

    /// Returns what may be written to this server before puts need a permit.
    pub fn get_put_room_bytes(&self) -> u64 {
        self.context.resources.store.get_room().put_bytes
    }

    /// Returns the length of the files of the log that do not wait for reuse.
    pub fn get_disk_needed_bytes(&self) -> u64 {
        self.context.resources.store.get_needed_bytes()
    }

    /// Returns the bytes that catch-ups have copied to this host since it opened.
    pub fn get_copied_bytes(&self) -> u64 {
        self.context.resources.copied_bytes
    }

    /// Returns the highest pressure among the responding replicas of `shard`.
    pub fn get_pressure(&self, shard: ShardId) -> Pressure {
        let tick = self.context.resources.tick;
        let peer_pressure = self.get_replica(shard).map(|replica| replica.get_peer_pressure(tick));
        self.get_local_pressure().max(peer_pressure.unwrap_or_default())
    }

    /// Like [`Self::get_pressure`], for memory alone.
    pub fn get_shard_memory_pressure(&self, shard: ShardId) -> Pressure {
        let (replica, tick) = (self.get_replica(shard), self.context.resources.tick);
        let peer_pressure = replica.map(|replica| replica.get_peer_memory_pressure(tick));
        self.get_memory_pressure().max(peer_pressure.unwrap_or_default())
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

    /// Returns the progress of the writes and of the read probes of the log.
    pub fn get_disk_progress(&self) -> [DiskProgress; 2] {
        let store = &self.context.resources.store;
        [store.get_write_progress(), store.get_probe_progress()]
    }

    /// Returns the disk space of the log.
    pub fn get_disk_usage(&self) -> DiskUsage {
        self.context.resources.store.get_usage()
    }

    /// Returns each replica's share of the memory that is left below [`Pressure::Critical`] now. The
    /// pressure itself is as old as the last tick.
    pub fn get_memory_room_bytes(&self) -> u64 {
        let limit_bytes = self.context.resources.config.state_memory_limit_bytes;
        let critical_bytes = (limit_bytes as f64 * CRITICAL_MEMORY_FRACTION) as u64;
        critical_bytes.saturating_sub(self.estimate_memory_bytes())
            / self.replicas.len().max(1) as u64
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
