//! What the cluster does by itself, as its status and its traffic show it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::ShardPlacement;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::inspect::ClusterStatus;

use super::impairments::Host;
use crate::world::World;

/// A server may have been silent for this long when the operator sees that it is down.
const MAX_DETECTION_TIME: Duration = Duration::from_secs(4);

/// The bytes of the messages that the invariants are about.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Traffic {
    /// Snapshots and payloads that servers sent outside their logs, by receiver and shard.
    pub copied_bytes: BTreeMap<(usize, ShardId), u64>,
    /// What clients sent to the chunk shards.
    pub uploaded_bytes: u64,
}

/// The part of the state of the cluster that only an action changes.
#[derive(Clone, Default, PartialEq, Eq)]
struct Snapshot {
    blamed_hosts: BTreeSet<Host>,
    placements: Vec<ShardPlacement>,
    copied_bytes: u64,
    execution_count: usize,
}

/// The actions since the start of one phase.
pub(super) struct ActionLog {
    snapshot: Snapshot,
    /// When the last action was seen, and what it was.
    pub last_action: (Instant, &'static str),
    /// Every host that has been blamed, with the first cause.
    pub blamed_hosts: BTreeMap<Host, String>,
    down_since: BTreeMap<usize, Instant>,
    /// The servers that have been silent for the repair delay.
    pub lost_servers: BTreeSet<usize>,
    /// The fewest chunk replicas that each server has had.
    pub min_replica_counts: BTreeMap<usize, usize>,
}

impl ActionLog {
    pub fn new(world: &World) -> Self {
        let start = (world.environment.now, "the start");
        let mut log = Self {
            snapshot: Snapshot::default(),
            last_action: start,
            blamed_hosts: BTreeMap::new(),
            down_since: BTreeMap::new(),
            lost_servers: BTreeSet::new(),
            min_replica_counts: BTreeMap::new(),
        };
        log.sample_cluster(world);
        Self { last_action: start, ..log }
    }

    pub fn get_currently_blamed(&self) -> &BTreeSet<Host> {
        &self.snapshot.blamed_hosts
    }

    pub fn sample_cluster(&mut self, world: &World) {
        let Some((status, _)) = &world.operator.status else { return };
        let environment = &world.environment;
        let blamed_hosts = list_blamed_hosts(status, &environment.stores);
        let snapshot = Snapshot {
            blamed_hosts: blamed_hosts.keys().copied().collect(),
            placements: status.shards.iter().map(|shard| shard.placement.clone()).collect(),
            copied_bytes: environment.traffic.copied_bytes.values().sum(),
            execution_count: world.job.execution_count,
        };
        let previous = std::mem::replace(&mut self.snapshot, snapshot);
        let changes = [
            (previous.copied_bytes != self.snapshot.copied_bytes, "a copy"),
            (previous.blamed_hosts != self.snapshot.blamed_hosts, "a change of blame"),
            (previous.execution_count != self.snapshot.execution_count, "a start of a worker"),
            (previous.placements != self.snapshot.placements, "a change of a placement"),
        ];
        if let Some((_, action)) = changes.into_iter().find(|(has_changed, _)| *has_changed) {
            let call_count = world.job.count_slowest_calls();
            tracing::debug!(action, ?blamed_hosts, call_count, time = ?environment.now - world.started_at);
            self.last_action = (environment.now, action);
        }
        for (host, cause) in blamed_hosts {
            self.blamed_hosts.entry(host).or_insert(cause);
        }
        for server in &status.servers {
            let index = environment.stores[&server.descriptor.store];
            if server.is_up {
                self.down_since.remove(&index);
                continue;
            }
            let down_since = *self.down_since.entry(index).or_insert(environment.now);
            if environment.now - down_since + MAX_DETECTION_TIME >= status.settings.repair_delay {
                self.lost_servers.insert(index);
            }
        }
        for (index, server) in world.servers.iter().enumerate() {
            let replica_count = list_chunk_replicas(status, server.disk.store).len();
            let min_count = self.min_replica_counts.entry(index).or_insert(replica_count);
            *min_count = replica_count.min(*min_count);
        }
    }
}

/// Counts the chunk replicas whose data `store` still has.
pub(super) fn list_chunk_replicas(status: &ClusterStatus, store: StoreId) -> Vec<ShardId> {
    let placements = status.shards.iter().map(|shard| &shard.placement);
    let placements = placements.filter(|placement| placement.shard.kind.stores_chunks());
    let replicas = placements.flat_map(|placement| {
        let members = placement.members.iter().chain(&placement.retiring);
        members.filter(|member| member.store == store).map(|_| placement.shard)
    });
    replicas.collect()
}

fn list_blamed_hosts(
    status: &ClusterStatus,
    stores: &BTreeMap<StoreId, usize>,
) -> BTreeMap<Host, String> {
    let servers = status.servers.iter().filter_map(|server| {
        let cause = format!("{:?}", server.eviction.as_ref()?);
        Some((Host::Server(stores[&server.descriptor.store]), cause))
    });
    let machines = status.agents.iter().filter_map(|agent| {
        let index = agent.descriptor.name.strip_prefix("agent-")?.parse().ok()?;
        Some((Host::Machine(index), agent.quarantine_reason.clone().filter(|_| agent.is_blamed)?))
    });
    servers.chain(machines).collect()
}
