//! Decides where replicas and leaders should be. It is a pure function of the logged placement and
//! of what the servers report.
//!
//! Data moves only to restore a missing or lagging copy or to drain a server (`repair`), or to lower a
//! bounded measure of imbalance (`balance`). An eviction moves leaders, and never data. No change gives
//! one rack a majority of a shard (`racks`).

mod balance;
mod config;
mod leaders;
mod loads;
mod racks;
mod repair;
mod replicas;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::cluster::{CONTROL_REPLICA_COUNT, DriveReport, Pressure, ServerDescriptor};
use tuplelog_protocol::ids::{PlacementVersion, ShardId, ShardKind, StoreId};
use tuplelog_state::control::{Cluster, PlacementChange, PlacementRecord};

pub(super) use self::config::MovementConfig;
pub(super) use self::loads::LoadMonitor;
use self::loads::ShardLoads;

/// What becomes of the replicas of a server. Those of the last go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// It may get replicas.
    Up,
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
    /// It leads nothing, and gets a replica only if no other server can take that.
    pub is_evicted: bool,
    pub pressure: Pressure,
    /// That of all its drives.
    pub capacity_bytes: u64,
    pub drives: DriveReport,
    /// Whether it has been silent, or its disk has hung, for `control_repair_delay`.
    pub is_lastingly_silent: bool,
    /// The memory limit of each tuple engine that has reported, in bytes.
    pub memory_limits: Vec<u64>,
    /// Whether it has been among [`Outcome::uneven_stores`] for `min_imbalance_duration`.
    pub is_lastingly_uneven: bool,
    /// Whether its disk or its memory has been full for as long.
    pub is_lastingly_full: bool,
    /// Whether it is full, and a replica has just left it.
    pub is_freeing_space: bool,
    /// Whether an operator has drained it, or another store has replaced it. It then adds no rack.
    pub is_leaving: bool,
    /// The shards whose replica on this server has failed and is to be replaced.
    pub failed_shards: Vec<ShardId>,
    /// The shards whose replica on this server stays behind its leader.
    pub lagging_shards: Vec<ShardId>,
    /// The shards whose unfinished move has had a learner on this server that stayed behind.
    pub slow_target_shards: Vec<ShardId>,
}

/// A shard, as its replicas have reported it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ShardView<'a> {
    /// The length of its live payloads.
    pub bytes: u64,
    /// The memory of its state.
    pub memory_bytes: u64,
    /// Its voters with the learners that are ready to vote, and the voters that are up to date. `None` if
    /// it has no leader.
    pub voters: Option<(&'a [StoreId], &'a [StoreId])>,
}

#[derive(Debug, Default)]
pub(super) struct Outcome {
    pub changes: Vec<PlacementChange>,
    /// The servers that have more than their share of the bytes after `changes`.
    pub uneven_stores: Vec<StoreId>,
    /// The shards that the rack invariant keeps from a member, with the racks that could hold one.
    pub awaited_racks: BTreeMap<ShardId, BTreeSet<String>>,
}

/// Returns the next changes.
pub(super) fn plan_placements<'a>(
    config: &MovementConfig,
    cluster: &Cluster,
    servers: &[ServerView],
    loads: &ShardLoads,
    view_shard: impl Fn(ShardId) -> ShardView<'a>,
) -> Outcome {
    let mut plan = Plan::new(config, cluster, servers, view_shard);
    let is_new = cluster.placements().len() == 1;
    if is_new && !plan.create_shards(cluster) {
        return Outcome::default();
    }
    plan.repair_shards();
    if is_new {
        plan.balance_leaders(loads);
    }
    if cluster.is_initialized() {
        // Balance is not worth a move while the set of servers is in doubt or a repair is under way.
        let is_stable = plan.is_stable();
        plan.relieve_servers(is_stable);
        if is_stable {
            plan.balance_replicas();
        }
        if is_stable && plan.shards.iter().all(|shard| shard.is_settled) {
            plan.balance_leaders(loads);
        }
    }
    let awaited_racks = plan.shards.iter().map(|shard| (shard.id, plan.list_awaited_racks(shard)));
    Outcome {
        changes: plan.list_changes(cluster),
        uneven_stores: plan.list_uneven_stores(),
        awaited_racks: awaited_racks.filter(|(_, racks)| !racks.is_empty()).collect(),
    }
}

/// Returns how many members the shard of `record` should have.
///
/// The control shard grows when enough servers are up and have capacity, and shrinks when too few are left that may
/// return: three working members of three survive a further loss, and three of five do not. With enough racks,
/// it grows only if no rack needs a majority of its members. Two racks that remain of three keep two members each.
pub(super) fn get_target_replica_count(
    cluster: &Cluster,
    servers: &[ServerView],
    record: &PlacementRecord,
) -> usize {
    let replica_count = cluster.replica_count();
    if record.placement.shard != ShardId::CONTROL || replica_count == 1 {
        return replica_count;
    }
    let is_extended = record.placement.members.len() >= CONTROL_REPLICA_COUNT;
    let worst_health = if is_extended { Health::Silent } else { Health::Up };
    let is_member = |server: &ServerView| record.stores().any(|id| id == server.descriptor.store);
    let usable = servers.iter().filter(|server| {
        server.health <= worst_health && (server.pressure < Pressure::Full || is_member(server))
    });
    let has_enough_racks = racks::has_enough_racks(servers, replica_count);
    let rack_limit = if has_enough_racks { CONTROL_REPLICA_COUNT / 2 } else { usize::MAX };
    let (usable_count, rack_count) = racks::count_spread_servers(usable, rack_limit);
    let awaits_rack = has_enough_racks && rack_count == 2 && record.placement.members.len() > 3;
    if usable_count + usize::from(awaits_rack) >= CONTROL_REPLICA_COUNT {
        CONTROL_REPLICA_COUNT
    } else {
        replica_count
    }
}

/// An index into [`Plan::servers`].
type ServerIndex = usize;

/// A working copy of the placement.
struct Plan<'a> {
    config: &'a MovementConfig,
    servers: Vec<ServerPlan<'a>>,
    /// For each `ShardKind`, the servers that are up, by their number of members of that kind.
    servers_by_count: [BTreeSet<(usize, ServerIndex)>; ShardKind::ALL.len()],
    shards: Vec<ShardPlan>,
    /// The fill above which a server is uneven. No move changes it.
    uneven_fill: f64,
    /// Whether the rack invariant applies.
    has_enough_racks: bool,
}

struct ServerPlan<'a> {
    view: &'a ServerView,
    rack_index: usize,
    /// Whether it leads no data shard, because it has a replica of the control shard of a large cluster.
    is_reserved_for_control: bool,
    /// Whether it leads no chunk or checkpoint shard, because its tuple shards get far more calls than the mean.
    is_reserved_for_calls: bool,
    /// The number of members on the server, indexed by `ShardKind`.
    replica_counts: [usize; ShardKind::ALL.len()],
    /// The number of those that are being copied to it.
    joining_count: usize,
    /// The size of its members. One that is being copied has its whole size reserved.
    member_bytes: u64,
    /// The number and the size of the former members that it still stores.
    retiring_count: usize,
    retiring_bytes: u64,
    /// The memory of its members and former members, in each tuple engine.
    memory_bytes: Vec<u64>,
    /// The size of its members and former members on each drive, if it has several.
    drive_bytes: Vec<u64>,
}

struct ShardPlan {
    id: ShardId,
    target_count: usize,
    bytes: u64,
    memory_bytes: u64,
    members: Vec<ServerIndex>,
    /// The members that cannot vote yet, because they are being copied.
    joining: Vec<ServerIndex>,
    /// The voters that are up to date.
    current: Vec<ServerIndex>,
    /// The former members that still have their replica.
    retiring: Vec<ServerIndex>,
    /// The servers with a failed replica. They can get a new one once that has been deleted.
    failed: Vec<ServerIndex>,
    /// The members that stay behind the leader. They move as in a drain.
    lagging: Vec<ServerIndex>,
    /// The replacements that stay behind. Each is better than none, so it only yields to another one.
    lagging_replacements: Vec<ServerIndex>,
    leader: Option<ServerIndex>,
    /// Whether it has a leader to carry out a change of members, and allows one.
    is_changeable: bool,
    /// Whether its members are converged, and unchanged in this plan.
    is_settled: bool,
    /// Whether one rack had a majority of its members before this plan.
    had_rack_majority: bool,
}

impl ServerPlan<'_> {
    fn count_replicas(&self, kind: ShardKind) -> usize {
        self.replica_counts[kind as usize]
    }

    fn compute_fill(&self, bytes: u64) -> f64 {
        bytes as f64 / self.view.capacity_bytes.max(1) as f64
    }

    fn get_tuple_engine_index(&self, shard: ShardId) -> Option<usize> {
        (shard.number as usize)
            .checked_rem(self.memory_bytes.len())
            .filter(|_| shard.kind == ShardKind::Tuple)
    }

    fn reserve_memory(&mut self, shard: &ShardPlan) {
        if let Some(index) = self.get_tuple_engine_index(shard.id) {
            self.memory_bytes[index] += shard.memory_bytes;
        }
    }

    fn reserve_drive_space(&mut self, shard: &ShardPlan) {
        if let Some(index) = self.view.drives.get_drive_index(shard.id) {
            self.drive_bytes[index] += shard.bytes;
        }
    }

    fn can_lead(&self) -> bool {
        self.view.health == Health::Up
            && !(self.view.is_evicted || self.is_reserved_for_control || self.is_reserved_for_calls)
    }
}

impl ShardPlan {
    fn new(id: ShardId, target_count: usize) -> Self {
        Self {
            id,
            target_count,
            bytes: 0,
            memory_bytes: 0,
            members: Vec::new(),
            joining: Vec::new(),
            current: Vec::new(),
            retiring: Vec::new(),
            failed: Vec::new(),
            lagging: Vec::new(),
            lagging_replacements: Vec::new(),
            leader: None,
            is_changeable: false,
            is_settled: false,
            had_rack_majority: false,
        }
    }
}

impl<'a> Plan<'a> {
    fn new<'b>(
        config: &'a MovementConfig,
        cluster: &Cluster,
        views: &'a [ServerView],
        view_shard: impl Fn(ShardId) -> ShardView<'b>,
    ) -> Self {
        let mut rack_indexes = BTreeMap::new();
        let servers = views.iter().enumerate().map(|(index, view)| ServerPlan {
            view,
            is_reserved_for_control: false,
            is_reserved_for_calls: false,
            rack_index: *rack_indexes.entry(&view.descriptor.rack).or_insert(index),
            replica_counts: Default::default(),
            joining_count: 0,
            member_bytes: 0,
            retiring_count: 0,
            retiring_bytes: 0,
            memory_bytes: vec![0; view.memory_limits.len()],
            drive_bytes: vec![0; view.drives.capacities.len()],
        });
        let mut plan = Self {
            config,
            servers: servers.collect(),
            servers_by_count: Default::default(),
            shards: Vec::new(),
            uneven_fill: 0.0,
            has_enough_racks: racks::has_enough_racks(views, cluster.replica_count()),
        };
        let indexes = views.iter().zip(0..).map(|(view, index)| (view.descriptor.store, index));
        let indexes: BTreeMap<StoreId, ServerIndex> = indexes.collect();
        for (&id, record) in cluster.placements() {
            let target_count = get_target_replica_count(cluster, views, record);
            plan.add_existing_shard(record, target_count, view_shard(id), &indexes);
        }
        for (index, view) in
            views.iter().enumerate().filter(|(_, view)| !view.failed_shards.is_empty())
        {
            let shards =
                plan.shards.iter_mut().filter(|shard| view.failed_shards.contains(&shard.id));
            shards.for_each(|shard| shard.failed.push(index));
        }
        for kind in ShardKind::ALL {
            let rank_server = |index: usize| (plan.servers[index].count_replicas(kind), index);
            plan.servers_by_count[kind as usize] =
                plan.list_up_servers().map(rank_server).collect();
        }
        plan.uneven_fill = plan.compute_uneven_fill();
        plan
    }

    fn add_existing_shard(
        &mut self,
        record: &PlacementRecord,
        target_count: usize,
        view: ShardView,
        indexes: &BTreeMap<StoreId, ServerIndex>,
    ) {
        let placement = &record.placement;
        let find_index = |store: StoreId| indexes.get(&store).copied();
        // Only the bootstrap server can be a member before it is registered, and only for one commit.
        let Some(members) = record.stores().map(find_index).collect::<Option<Vec<_>>>() else {
            return;
        };
        let is_joining = |store: &StoreId| match view.voters {
            Some((voters, _)) => !record.is_converged && !voters.contains(store),
            None => record.joining.contains(store),
        };
        let current = view.voters.iter().flat_map(|(_, current)| current.iter().copied());
        let has_leader = view.voters.is_some() || placement.shard == ShardId::CONTROL;
        let (lagging_replacements, lagging) = (members.iter().copied())
            .filter(|&member| self.servers[member].view.lagging_shards.contains(&placement.shard))
            .partition(|&member| {
                members.len() > target_count
                    && is_joining(&self.servers[member].view.descriptor.store)
            });
        let shard = ShardPlan {
            lagging,
            lagging_replacements,
            bytes: view.bytes,
            memory_bytes: view.memory_bytes,
            had_rack_majority: self.has_rack_majority(&members),
            members,
            joining: record.stores().filter(is_joining).filter_map(find_index).collect(),
            current: current.filter_map(find_index).collect(),
            retiring: placement.retiring.iter().filter_map(|old| find_index(old.store)).collect(),
            leader: placement.preferred_leader.and_then(find_index),
            is_changeable: has_leader && record.is_changeable(),
            is_settled: record.is_converged,
            ..ShardPlan::new(placement.shard, target_count)
        };
        for &member in &shard.members {
            let server = &mut self.servers[member];
            server.replica_counts[shard.id.kind as usize] += 1;
            server.joining_count += usize::from(shard.joining.contains(&member));
            server.member_bytes += shard.bytes;
            server.reserve_memory(&shard);
            server.reserve_drive_space(&shard);
        }
        for &former in &shard.retiring {
            self.servers[former].retiring_count += 1;
            self.servers[former].retiring_bytes += shard.bytes;
            self.servers[former].reserve_memory(&shard);
            self.servers[former].reserve_drive_space(&shard);
        }
        self.shards.push(shard);
    }

    fn get_health(&self, server: ServerIndex) -> Health {
        self.servers[server].view.health
    }

    /// Returns whether no server with replicas is silent, and no working shard has one to move.
    fn is_stable(&self) -> bool {
        let mut shards = self.shards.iter().filter(|shard| shard.is_changeable);
        shards.all(|shard| shard.members.iter().all(|&index| self.get_health(index) == Health::Up))
    }

    fn list_changes(&self, cluster: &Cluster) -> Vec<PlacementChange> {
        let get_store = |index: ServerIndex| self.servers[index].view.descriptor.store;
        let build_change = |shard: &ShardPlan| {
            assert!(
                self.allows_members(shard, &shard.members),
                "{} breaks the rack invariant",
                shard.id
            );
            let mut stores: Vec<_> = shard.members.iter().copied().map(get_store).collect();
            stores.sort_unstable();
            let preferred_leader = shard.leader.map(get_store);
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
