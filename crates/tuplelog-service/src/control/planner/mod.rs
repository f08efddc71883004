//! Decides where replicas and leaders should be. It is a pure function of the logged placement and
//! of the health of the servers.
//!
//! In order of priority, a shard has its full number of replicas on working servers, in as many
//! racks as possible, and each server has an equal share of the replicas and of the leaders of each
//! kind of shard. Once tuple shards have been busy, their leaders are weighted by load.

mod leaders;
mod loads;
mod replicas;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::cluster::{Pressure, ServerDescriptor};
use tuplelog_protocol::ids::{PlacementVersion, ShardId, ShardKind, StoreId};
use tuplelog_state::control::{Cluster, PlacementChange, PlacementRecord};

pub(super) use self::loads::LoadMonitor;
use self::loads::ShardLoads;

/// The number of replicas of the control shard in a replicated cluster with that many servers.
const CONTROL_REPLICA_COUNT: usize = 5;

/// What the planner may do with a server. The replicas of the last go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// It may get replicas.
    Up,
    /// It is up but faulty. It leads nothing, gets no replicas, and is in no majority that a shard needs.
    Evicted,
    /// It keeps its replicas, because it may return, and gets no more.
    Silent,
    /// It is up and its replicas move. It gets one only if a shard would otherwise lack a copy.
    Draining,
    /// Its replicas are rebuilt.
    Dead,
}

/// A registered server, as the leader sees it now.
#[derive(Clone, Debug)]
pub(super) struct ServerView {
    pub descriptor: ServerDescriptor,
    pub health: Health,
    pub pressure: Pressure,
    /// The shards whose replica on this server has failed and is to be replaced.
    pub failed_shards: Vec<ShardId>,
}

/// Returns the next changes. `count_voters` returns the number of up-to-date voters of a shard, or
/// `None` if it has no leader.
pub(super) fn plan_placements(
    cluster: &Cluster,
    servers: &[ServerView],
    loads: &ShardLoads,
    count_voters: impl Fn(ShardId) -> Option<usize>,
) -> Vec<PlacementChange> {
    let mut plan = Plan::new(cluster, servers, count_voters);
    if cluster.placements().len() == 1 {
        if !plan.create_shards(cluster) {
            return Vec::new();
        }
        plan.balance_leaders(loads);
    }
    plan.repair_shards();
    // Balance is not worth a move while the set of servers is in doubt or a repair is under way.
    if cluster.is_initialized() && plan.is_stable() {
        plan.balance_replicas();
        if plan.shards.iter().all(|shard| shard.is_settled) {
            plan.balance_leaders(loads);
        }
    }
    plan.list_changes(cluster)
}

/// Returns how many members the shard of `record` should have.
///
/// The control shard grows when enough servers are up, and shrinks when too few are left that may
/// return: three working members of three survive a further loss, and three of five do not.
pub(super) fn get_target_replica_count(
    cluster: &Cluster,
    servers: &[ServerView],
    record: &PlacementRecord,
) -> usize {
    let replica_count = cluster.replica_count();
    if record.placement.shard != ShardId::CONTROL || replica_count == 1 {
        return replica_count;
    }
    let is_extended = record.placement.members.len() > replica_count;
    let worst_health = if is_extended { Health::Silent } else { Health::Up };
    let usable = servers.iter().filter(|server| server.health <= worst_health);
    // A store that is being replaced and its successor have one name, and count once.
    let names: BTreeSet<&str> = usable.map(|server| server.descriptor.name.as_str()).collect();
    if names.len() >= CONTROL_REPLICA_COUNT { CONTROL_REPLICA_COUNT } else { replica_count }
}

/// An index into [`Plan::servers`].
type ServerIndex = usize;

/// A working copy of the placement.
struct Plan {
    servers: Vec<ServerPlan>,
    shards: Vec<ShardPlan>,
}

struct ServerPlan {
    store: StoreId,
    rack_index: usize,
    health: Health,
    pressure: Pressure,
    /// The number of members on the server, indexed by `ShardKind`.
    replica_counts: [usize; 3],
    /// The number of those that are being copied to it.
    joining_count: usize,
}

struct ShardPlan {
    id: ShardId,
    target_count: usize,
    members: Vec<ServerIndex>,
    retiring: Vec<ServerIndex>,
    /// The servers with a failed replica. They can get a new one once that has been deleted.
    failed: Vec<ServerIndex>,
    leader: Option<ServerIndex>,
    /// Whether it has a leader to carry out a change of members, and allows one.
    is_changeable: bool,
    /// Whether its members are converged, and unchanged in this plan.
    is_settled: bool,
    /// Whether every member is up to date.
    is_current: bool,
}

impl ServerPlan {
    fn count_replicas(&self, kind: ShardKind) -> usize {
        self.replica_counts[kind as usize]
    }
}

impl Plan {
    fn new(
        cluster: &Cluster,
        views: &[ServerView],
        count_voters: impl Fn(ShardId) -> Option<usize>,
    ) -> Self {
        let mut rack_indexes = BTreeMap::new();
        let servers = views.iter().enumerate().map(|(index, view)| ServerPlan {
            store: view.descriptor.store,
            rack_index: *rack_indexes.entry(&view.descriptor.rack).or_insert(index),
            health: view.health,
            pressure: view.pressure,
            replica_counts: [0; 3],
            joining_count: 0,
        });
        let mut plan = Self { servers: servers.collect(), shards: Vec::new() };
        let indexes = plan.servers.iter().zip(0..).map(|(server, index)| (server.store, index));
        let indexes: BTreeMap<StoreId, ServerIndex> = indexes.collect();
        for (&id, record) in cluster.placements() {
            let target_count = get_target_replica_count(cluster, views, record);
            plan.add_existing_shard(record, target_count, count_voters(id), &indexes);
        }
        for (index, view) in
            views.iter().enumerate().filter(|(_, view)| !view.failed_shards.is_empty())
        {
            let shards =
                plan.shards.iter_mut().filter(|shard| view.failed_shards.contains(&shard.id));
            shards.for_each(|shard| shard.failed.push(index));
        }
        plan
    }

    fn add_existing_shard(
        &mut self,
        record: &PlacementRecord,
        target_count: usize,
        voter_count: Option<usize>,
        indexes: &BTreeMap<StoreId, ServerIndex>,
    ) {
        let placement = &record.placement;
        let find_index = |store: StoreId| indexes.get(&store).copied();
        // Only the founder can be a member before it is registered, and only for one commit.
        let Some(members) = record.stores().map(find_index).collect::<Option<Vec<_>>>() else {
            return;
        };
        for &member in &members {
            let server = &mut self.servers[member];
            server.replica_counts[placement.shard.kind as usize] += 1;
            server.joining_count += usize::from(record.joining.contains(&server.store));
        }
        let has_leader = voter_count.is_some() || placement.shard == ShardId::CONTROL;
        self.shards.push(ShardPlan {
            id: placement.shard,
            target_count,
            retiring: placement.retiring.iter().filter_map(|old| find_index(old.store)).collect(),
            failed: Vec::new(),
            leader: placement.preferred_leader.and_then(find_index),
            is_changeable: has_leader && record.is_changeable(),
            is_settled: record.is_converged,
            is_current: voter_count == Some(members.len()),
            members,
        });
    }

    /// Returns whether no server with replicas is silent, and no working shard has one to move.
    fn is_stable(&self) -> bool {
        let mut shards = self.shards.iter().filter(|shard| shard.is_changeable);
        shards.all(|shard| {
            shard.members.iter().all(|&index| self.servers[index].health <= Health::Evicted)
        })
    }

    fn list_changes(&self, cluster: &Cluster) -> Vec<PlacementChange> {
        let build_change = |shard: &ShardPlan| {
            let mut stores: Vec<_> =
                shard.members.iter().map(|&index| self.servers[index].store).collect();
            stores.sort_unstable();
            let preferred_leader = shard.leader.map(|index| self.servers[index].store);
            let old = cluster.placements().get(&shard.id);
            let is_unchanged = old.is_some_and(|old| {
                old.stores().eq(stores.iter().copied())
                    && old.placement.preferred_leader == preferred_leader
            });
            let base_version = old.map_or(PlacementVersion(0), |old| old.placement.version);
            let change =
                PlacementChange { shard: shard.id, base_version, stores, preferred_leader };
            (!is_unchanged).then_some(change)
        };
        self.shards.iter().filter_map(build_change).collect()
    }
}
