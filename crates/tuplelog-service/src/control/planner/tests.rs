//! Tests of the planner, on clusters in which every change converges at once.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_state::control::ClusterCommand;

use super::replicas::MAX_REPAIRS_PER_SERVER;
use super::*;

#[derive(Default)]
struct Model {
    cluster: Cluster,
    servers: Vec<ServerView>,
    loads: ShardLoads,
}

impl Model {
    /// Returns an initialized cluster with one server for each element of `racks`.
    fn new(racks: impl IntoIterator<Item = usize>) -> Self {
        let mut model = Self::default();
        racks.into_iter().for_each(|rack| model.add_server(rack));
        let settings = ClusterSettings::new(model.servers.len() as u32);
        model.cluster.apply(ClusterCommand::Bootstrap(settings, StoreId(0))).unwrap();
        model.run_round();
        assert!(model.cluster.is_initialized());
        model
    }

    fn add_server(&mut self, rack: usize) {
        let store = StoreId(self.servers.len() as u64);
        let descriptor =
            ServerDescriptor { store, name: store.to_string(), rack: rack.to_string() };
        self.cluster.apply(ClusterCommand::RegisterServer(descriptor.clone())).unwrap();
        self.servers.push(ServerView {
            descriptor,
            health: Health::Up,
            pressure: Pressure::Normal,
            failed_shards: Vec::new(),
        });
    }

    fn get_server(&self, store: StoreId) -> &ServerView {
        &self.servers[store.0 as usize]
    }

    fn plan_changes(&self) -> Vec<PlacementChange> {
        let count_voters = |shard| Some(self.cluster.placements()[&shard].stores().count());
        plan_placements(&self.cluster, &self.servers, &self.loads, count_voters)
    }

    /// Applies one plan without letting it converge, and checks what every plan must respect.
    fn start_changes(&mut self) -> usize {
        let changes = self.plan_changes();
        for change in &changes {
            let old = self.cluster.placements().get(&change.shard);
            let is_new =
                |store: &&StoreId| old.is_none_or(|old| old.stores().all(|s| s != **store));
            for server in change.stores.iter().filter(is_new).map(|&store| self.get_server(store)) {
                assert!(matches!(server.health, Health::Up | Health::Draining));
                assert!(server.pressure < Pressure::Full);
            }
        }
        self.cluster.apply(ClusterCommand::Place(changes.clone())).unwrap();
        for change in &changes {
            let record = &self.cluster.placements()[&change.shard];
            assert!(record.stores().eq(change.stores.iter().copied()), "{change:?} was ignored");
        }
        let joining = self.cluster.placements().values().flat_map(|record| &record.joining);
        assert!(
            self.count_by_server(joining.copied()).iter().all(|&n| n <= MAX_REPAIRS_PER_SERVER)
        );
        changes.len()
    }

    /// Applies one plan, lets everything converge, and returns whether anything happened.
    fn run_round(&mut self) -> bool {
        self.start_changes();
        let map = self.cluster.placements().clone();
        let versions = map.iter().map(|(shard, record)| (*shard, record.placement.version));
        self.cluster.apply(ClusterCommand::Converge(versions.collect())).unwrap();
        !self.plan_changes().is_empty()
    }

    fn run_until_stable(&mut self) {
        assert!((0..200).any(|_| !self.run_round()), "planning does not end");
    }

    fn count_by_server(&self, stores: impl Iterator<Item = StoreId>) -> Vec<usize> {
        let mut counts = vec![0; self.servers.len()];
        stores.for_each(|store| counts[store.0 as usize] += 1);
        counts
    }

    fn list_records(&self, kind: ShardKind) -> impl Iterator<Item = &PlacementRecord> {
        self.cluster.placements().values().filter(move |row| row.placement.shard.kind == kind)
    }

    fn count_replicas(&self, kind: ShardKind) -> Vec<usize> {
        self.count_by_server(self.list_records(kind).flat_map(PlacementRecord::stores))
    }

    fn count_leaders(&self, kind: ShardKind) -> Vec<usize> {
        self.count_by_server(
            self.list_records(kind).filter_map(|row| row.placement.preferred_leader),
        )
    }

    fn count_racks(&self, stores: impl Iterator<Item = StoreId>) -> usize {
        stores.map(|store| &self.get_server(store).descriptor.rack).collect::<BTreeSet<_>>().len()
    }
}

#[test]
fn new_cluster_is_exactly_balanced_and_needs_no_move() {
    for (server_count, rack_count) in [(3, 1), (3, 3), (6, 3), (12, 4), (20, 20), (200, 20)] {
        let model = Model::new((0..server_count).map(|server| server % rack_count));
        let leader_count = (2 * server_count).max(12) / server_count;
        for kind in [ShardKind::Tuple, ShardKind::Chunk] {
            assert_eq!(model.count_replicas(kind), vec![3 * leader_count; server_count]);
            assert_eq!(model.count_leaders(kind), vec![leader_count; server_count]);
        }
        let control_replica_count: usize = model.count_replicas(ShardKind::Control).iter().sum();
        assert_eq!(control_replica_count, if server_count < 5 { 3 } else { 5 });
        assert_eq!(model.plan_changes(), []);
    }
}

#[test]
fn silent_server_keeps_replicas_and_dead_one_is_repaired_on_many_servers_at_once() {
    let mut model = Model::new(0..20);
    model.servers[7].health = Health::Silent;
    assert_eq!(model.plan_changes(), []);

    model.servers[7].health = Health::Dead;
    model.start_changes();
    assert_eq!(model.count_replicas(ShardKind::Chunk)[7], 0);
    assert_eq!(model.count_replicas(ShardKind::Chunk).into_iter().max(), Some(7));
}

#[test]
fn draining_server_gets_replicas_only_while_no_other_server_can_restore_redundancy() {
    let mut model = Model::new(0..4);
    model.servers[3].health = Health::Draining;
    model.run_until_stable();
    model.servers[2].health = Health::Dead;
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Tuple), [12, 12, 0, 12]);

    model.add_server(4);
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Tuple), [12, 12, 0, 0, 12]);
}

#[test]
fn shard_without_leader_is_not_moved() {
    let mut model = Model::new(0..6);
    model.servers[1].health = Health::Dead;
    let changes = plan_placements(&model.cluster, &model.servers, &model.loads, |_| None);
    assert!(changes.iter().all(|change| change.shard == ShardId::CONTROL));
}

#[test]
fn returned_server_takes_over_from_target_that_died() {
    let mut model = Model::new(0..4);
    model.servers[2].health = Health::Dead;
    model.start_changes();
    (model.servers[2].health, model.servers[3].health) = (Health::Up, Health::Dead);
    model.start_changes();
    let mut superseded =
        model.cluster.placements().values().filter(|row| row.placement.version.0 > 2);
    assert!(superseded.any(|row| row.joining.is_empty() && row.stores().any(|s| s == StoreId(2))));
}

#[test]
fn added_servers_get_their_share_of_replicas_and_leaders() {
    let mut model = Model::new(0..3);
    (3..6).for_each(|rack| model.add_server(rack));
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Tuple), [6; 6]);
    assert_eq!(model.count_leaders(ShardKind::Tuple), [2; 6]);
}

proptest! {
    #[test]
    fn any_history_ends_replicated_and_spread_over_racks(
        racks in prop::collection::vec(0..5usize, 3..10),
        events in prop::collection::vec((0..8u8, 0..16usize), 0..40),
    ) {
        let mut model = Model::new(racks);
        for (kind, number) in events {
            let index = number % model.servers.len();
            match kind {
                0 => model.add_server(number % 5),
                1 => model.servers[index].health = Health::Up,
                2 => model.servers[index].health = Health::Silent,
                3 => model.servers[index].health = Health::Draining,
                4 => model.servers[index].health = Health::Dead,
                5 => model.servers[index].pressure = Pressure::Full,
                _ => drop(model.run_round()),
            }
            model.start_changes();
        }
        for (index, server) in model.servers.iter_mut().enumerate() {
            server.pressure = Pressure::Normal;
            if index < 5 || server.health == Health::Silent {
                server.health = Health::Up;
            }
        }
        model.run_until_stable();

        let up = model.servers.iter().filter(|server| server.health == Health::Up);
        let up_count = up.clone().count();
        let rack_count = model.count_racks(up.map(|server| server.descriptor.store));
        for (shard, record) in model.cluster.placements() {
            let target_count = if *shard == ShardId::CONTROL && up_count >= 5 { 5 } else { 3 };
            prop_assert_eq!(record.stores().count(), target_count);
            prop_assert!(record.stores().all(|store| model.get_server(store).health == Health::Up));
            prop_assert_eq!(model.count_racks(record.stores()), rack_count.min(target_count));
            let has_leader = record.placement.preferred_leader.is_some();
            prop_assert_eq!(has_leader, *shard != ShardId::CONTROL);
        }
    }
}

#[test]
fn shard_whose_replicas_all_fail_keeps_a_majority_of_them() {
    let (mut model, shard) = (Model::new(0..3), ShardId::tuple(0));
    model.servers.iter_mut().for_each(|server| server.failed_shards.push(shard));
    model.run_until_stable();
    assert_eq!(model.cluster.placements()[&shard].stores().count(), 2);
}

/// Gives each tuple shard 1,000 commands per second within 4%, and `hot_shard` four times as many.
fn set_hot_shard(model: &mut Model, hot_shard: ShardId, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let shards = model.list_records(ShardKind::Tuple).map(|record| record.placement.shard);
    let rates = shards.map(|shard| {
        let factor = if shard == hot_shard { 4.0 } else { 1.0 };
        (shard, factor * f64::from(random.u32(960..=1_040)))
    });
    model.loads = ShardLoads::Measured(rates.collect());
}

#[test]
fn leader_of_a_hot_shard_leads_no_other_and_noise_moves_no_leader() {
    let mut model = Model::new(0..20);
    for hot_shard in (0..40).map(ShardId::tuple) {
        set_hot_shard(&mut model, hot_shard, 0);
        model.run_until_stable();
        let leader = model.cluster.placements()[&hot_shard].placement.preferred_leader.unwrap();
        let leader_counts = model.count_leaders(ShardKind::Tuple);
        assert_eq!(leader_counts[leader.0 as usize], 1);
        assert!(leader_counts.iter().all(|&count| count <= 3), "{leader_counts:?}");
        for seed in 1..10 {
            set_hot_shard(&mut model, hot_shard, seed);
            assert_eq!(model.plan_changes(), []);
        }
        model.loads = ShardLoads::Unknown;
        assert_eq!(model.plan_changes(), []);
    }
}

#[test]
fn evicted_server_gets_no_leader_by_load_until_it_is_readmitted() {
    let mut model = Model::new(0..6);
    set_hot_shard(&mut model, ShardId::tuple(0), 0);
    model.servers[1].health = Health::Evicted;
    model.run_until_stable();
    assert_eq!(model.count_leaders(ShardKind::Tuple)[1], 0);
    model.servers[1].health = Health::Up;
    model.run_until_stable();
    assert!(model.count_leaders(ShardKind::Tuple)[1] > 0);
}
