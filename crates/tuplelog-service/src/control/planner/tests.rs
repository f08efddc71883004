//! Tests of the planner, on clusters in which every change converges at once.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_state::control::ClusterCommand;

use super::*;

const CAPACITY_BYTES: u64 = 1_000_000;
const CONFIG: MovementConfig = MovementConfig::DEFAULT;

#[derive(Default)]
struct Model {
    cluster: Cluster,
    servers: Vec<ServerView>,
    loads: ShardLoads,
    shard_bytes: BTreeMap<ShardId, u64>,
    memory_bytes: BTreeMap<ShardId, u64>,
    /// The members of each shard when it last converged.
    voters: BTreeMap<ShardId, Vec<StoreId>>,
    /// The size of the replicas that have been added.
    copied_bytes: u64,
    /// Fills the bits of each `StoreId` above its index, as in a real cluster.
    id_generator: Option<fastrand::Rng>,
}

impl Model {
    /// Returns an initialized cluster with one server for each element of `racks`.
    /// All bulk shards are of one kind, so that a test has one set of sizes.
    fn new(racks: impl IntoIterator<Item = usize>) -> Self {
        Self::with_settings(racks, |settings| ClusterSettings {
            chunk_shard_count: (settings.chunk_shard_count + settings.checkpoint_shard_count)
                .max(12),
            checkpoint_shard_count: 0,
            ..settings
        })
    }

    fn with_settings(
        racks: impl IntoIterator<Item = usize>,
        adapt_settings: fn(ClusterSettings) -> ClusterSettings,
    ) -> Self {
        Self::default().bootstrap_cluster(racks, adapt_settings)
    }

    fn bootstrap_cluster(
        mut self,
        racks: impl IntoIterator<Item = usize>,
        adapt_settings: fn(ClusterSettings) -> ClusterSettings,
    ) -> Self {
        racks.into_iter().for_each(|rack| self.add_server(rack));
        let settings = adapt_settings(ClusterSettings::new(self.servers.len() as u32));
        let first_store = self.servers[0].descriptor.store;
        self.cluster.apply(ClusterCommand::Bootstrap(settings, first_store)).unwrap();
        self.run_round();
        assert!(self.cluster.is_initialized());
        self
    }

    fn add_server(&mut self, rack: usize) {
        let random_bits = self.id_generator.as_mut().map_or(0, |generator| generator.u64(..));
        let store = StoreId(random_bits << u16::BITS | self.servers.len() as u64);
        let descriptor =
            ServerDescriptor { store, name: store.to_string(), rack: rack.to_string() };
        self.cluster.apply(ClusterCommand::RegisterServer(descriptor.clone())).unwrap();
        self.servers.push(ServerView {
            descriptor,
            health: Health::Up,
            is_evicted: false,
            pressure: Pressure::Normal,
            capacity_bytes: CAPACITY_BYTES,
            drives: DriveReport::default(),
            is_lastingly_silent: false,
            memory_limits: vec![CAPACITY_BYTES],
            is_lastingly_uneven: true,
            is_lastingly_full: false,
            is_freeing_space: false,
            is_leaving: false,
            failed_shards: Vec::new(),
            lagging_shards: Vec::new(),
            slow_target_shards: Vec::new(),
        });
    }

    /// Drains a server as an operator does, unlike the drain of a full one.
    fn drain_server(&mut self, index: usize) {
        (self.servers[index].health, self.servers[index].is_leaving) = (Health::Draining, true);
    }

    fn has_rack_majority(&self, stores: impl Iterator<Item = StoreId>) -> bool {
        let racks = Vec::from_iter(stores.map(|store| &self.get_server(store).descriptor.rack));
        racks
            .iter()
            .any(|rack| 2 * racks.iter().filter(|&other| other == rack).count() > racks.len())
    }

    fn has_three_racks(&self) -> bool {
        let remaining = self.servers.iter().filter(|server| !server.is_leaving);
        self.count_racks(remaining.map(|server| server.descriptor.store)) >= 3
    }

    fn get_server(&self, store: StoreId) -> &ServerView {
        &self.servers[usize::from(store.0 as u16)]
    }

    fn plan_changes(&self) -> Vec<PlacementChange> {
        self.plan_outcome().changes
    }

    fn plan_outcome(&self) -> Outcome {
        let view_shard = |shard| ShardView {
            bytes: self.shard_bytes.get(&shard).copied().unwrap_or(0),
            memory_bytes: self.memory_bytes.get(&shard).copied().unwrap_or(0),
            voters: self.voters.get(&shard).map(|voters| (&voters[..], &voters[..])),
        };
        plan_placements(&CONFIG, &self.cluster, &self.servers, &self.loads, view_shard)
    }

    /// Gives the chunk shards equal sizes, with which the mean fill is `fill`.
    fn fill_chunk_shards(&mut self, fill: f64) {
        let shards: Vec<_> =
            self.list_records(ShardKind::Chunk).map(|own| own.placement.shard).collect();
        let total_bytes = fill * (CAPACITY_BYTES * self.servers.len() as u64) as f64;
        let bytes = total_bytes as u64 / (3 * shards.len() as u64);
        self.shard_bytes.extend(shards.into_iter().map(|shard| (shard, bytes)));
    }

    /// Returns the fill of each server.
    fn compute_fills(&self) -> Vec<f64> {
        let mut fills = vec![0.0; self.servers.len()];
        for (shard, bytes) in &self.shard_bytes {
            for store in self.cluster.placements()[shard].stores() {
                fills[store.0 as usize] +=
                    *bytes as f64 / self.get_server(store).capacity_bytes as f64;
            }
        }
        fills
    }

    /// Applies one plan without letting it converge, and checks what every plan must respect.
    fn start_changes(&mut self) -> usize {
        let (changes, mut copied_bytes) = (self.plan_changes(), 0);
        for change in &changes {
            let old = self.cluster.placements().get(&change.shard);
            assert!(
                !self.has_three_racks()
                    || !self.has_rack_majority(change.stores.iter().copied())
                    || old.is_some_and(|old| self.has_rack_majority(old.stores())),
                "{change:?} gives a rack the majority"
            );
            let is_new =
                |store: &&StoreId| old.is_none_or(|old| old.stores().all(|s| s != **store));
            for server in change.stores.iter().filter(is_new).map(|&store| self.get_server(store)) {
                assert!(matches!(server.health, Health::Up | Health::Draining));
                let mut voters = self.voters.get(&change.shard).into_iter().flatten();
                if voters.all(|voter| *voter != server.descriptor.store) {
                    assert!(server.pressure < Pressure::Full);
                    copied_bytes += self.shard_bytes.get(&change.shard).unwrap_or(&0);
                }
            }
        }
        self.cluster.apply(ClusterCommand::Place(changes.clone())).unwrap();
        for change in &changes {
            let record = &self.cluster.placements()[&change.shard];
            assert!(record.stores().eq(change.stores.iter().copied()), "{change:?} was ignored");
        }
        self.copied_bytes += copied_bytes;
        changes.len()
    }

    /// Applies one plan, lets everything converge, and returns whether anything happened.
    fn run_round(&mut self) -> bool {
        self.start_changes();
        let map = self.cluster.placements().clone();
        let versions = map.iter().map(|(shard, record)| (*shard, record.placement.version));
        self.cluster.apply(ClusterCommand::Converge(versions.collect())).unwrap();
        self.voters =
            map.iter().map(|(shard, record)| (*shard, record.stores().collect())).collect();
        !self.plan_changes().is_empty()
    }

    fn run_until_stable(&mut self) {
        assert!((0..200).any(|_| !self.run_round()), "planning does not end");
    }

    fn count_by_server(&self, stores: impl Iterator<Item = StoreId>) -> Vec<usize> {
        let mut counts = vec![0; self.servers.len()];
        stores.for_each(|store| counts[usize::from(store.0 as u16)] += 1);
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
    for (server_count, rack_count) in [(3, 1), (3, 3), (6, 3), (12, 4), (20, 20), (28, 7)] {
        let model =
            Model::with_settings((0..server_count).map(|server| server % rack_count), |settings| {
                settings
            });
        for kind in [ShardKind::Tuple, ShardKind::Chunk, ShardKind::Checkpoint] {
            let leader_count = model.list_records(kind).count() / server_count;
            assert_eq!(model.count_replicas(kind), vec![3 * leader_count; server_count]);
            assert_eq!(model.count_leaders(kind), vec![leader_count; server_count]);
        }
        let control_replica_count: usize = model.count_replicas(ShardKind::Control).iter().sum();
        assert_eq!(control_replica_count, if server_count < 5 { 3 } else { 5 });
        assert_eq!(model.plan_changes(), []);
    }
}

/// The members of its control shard lead no data shard, so the shards are no multiple of the servers.
/// With consecutive ids, `rank_load` would order the servers in almost the same cycle for each shard.
#[test]
fn new_large_cluster_is_balanced_and_needs_no_move() {
    for seed in 0..5 {
        let model =
            Model { id_generator: Some(fastrand::Rng::with_seed(seed)), ..Model::default() }
                .bootstrap_cluster((0..200).map(|server| server % 20), |settings| settings);
        let control_counts = model.count_replicas(ShardKind::Control);
        assert_eq!(control_counts.iter().sum::<usize>(), 5);
        for kind in [ShardKind::Tuple, ShardKind::Chunk, ShardKind::Checkpoint] {
            let shard_count = model.list_records(kind).count();
            let expected_counts = 3 * shard_count / 200..=(3 * shard_count).div_ceil(200);
            assert!(model.count_replicas(kind).iter().all(|count| expected_counts.contains(count)));
            let count_leaders = |&count: &usize| if count == 0 { shard_count / 195 } else { 0 };
            let expected_counts = Vec::from_iter(control_counts.iter().map(count_leaders));
            assert_eq!(model.count_leaders(kind), expected_counts, "seed {seed}, {kind:?}");
        }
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
    assert_eq!(
        model.count_replicas(ShardKind::Chunk).iter().filter(|&&count| count == 38).count(),
        17
    );
    assert_eq!(model.plan_changes(), []);
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Chunk)[7], 0);
    assert_eq!(model.count_replicas(ShardKind::Chunk).into_iter().max(), Some(38));
}

#[test]
fn control_shard_stays_in_three_racks_when_drains_shrink_it() {
    for (first, second) in
        (0..6).flat_map(|first| [1, 4].map(|offset| (first, (first + offset) % 6)))
    {
        let mut model = Model::new([0, 1, 2, 0, 1, 2]);
        model.servers[first].health = Health::Draining;
        model.servers[second].health = Health::Draining;
        for _ in 0..4 {
            model.run_round();
            assert_eq!(model.count_racks(model.voters[&ShardId::CONTROL].iter().copied()), 3);
        }
        assert_eq!(model.voters[&ShardId::CONTROL].len(), 3);
    }
}

#[test]
fn control_shard_regains_its_third_rack_before_a_drain_ends() {
    let mut model = Model::new([0, 1, 0, 1, 2]);
    (model.servers[0].health, model.servers[4].health) = (Health::Draining, Health::Silent);
    model.start_changes();
    model.servers[4].health = Health::Up;

    model.start_changes();

    assert_eq!(model.count_racks(model.cluster.placements()[&ShardId::CONTROL].stores()), 3);
    model.run_until_stable();
    assert_eq!(model.count_racks(model.voters[&ShardId::CONTROL].iter().copied()), 3);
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
fn no_shard_has_its_majority_in_one_of_three_racks() {
    let assert_tolerates_any_rack = |model: &Model| {
        for (shard, record) in model.cluster.placements() {
            let racks = Vec::from_iter(
                record.stores().map(|store| &model.get_server(store).descriptor.rack),
            );
            let count_members = |rack| racks.iter().filter(|&other| other == rack).count();
            assert!(
                racks.iter().all(|rack| 2 * count_members(rack) < racks.len()),
                "{shard}: {racks:?}"
            );
        }
    };
    for racks in [&[0, 0, 0, 1, 2][..], &[0, 0, 0, 0, 1, 2], &[0, 0, 1, 1, 2], &[0, 0, 0, 1, 2, 3]]
    {
        assert_tolerates_any_rack(&Model::new(racks.iter().copied()));
    }

    let mut model = Model::new([0, 0, 0, 1, 1, 2]);
    model.servers[4].health = Health::Dead;
    model.run_until_stable();
    assert_tolerates_any_rack(&model);
    // The only server of a rack may return, so its silence changes nothing.
    model.servers[5].health = Health::Silent;
    model.add_server(0);
    assert_eq!(model.plan_changes(), []);

    let mut model = Model::new([0, 0, 0, 0, 1]);
    model.add_server(2);
    model.run_until_stable();
    assert_tolerates_any_rack(&model);
}

#[test]
fn shard_without_leader_is_not_moved() {
    let mut model = Model::new(0..6);
    model.servers[1].health = Health::Dead;
    model.voters.clear();
    let changes = model.plan_changes();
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

#[test]
fn default_cluster_that_grows_from_5_to_15_servers_gives_each_a_third_of_the_load() {
    for rack_count in [3, 5, 15] {
        let mut model =
            Model::with_settings((0..5).map(|server| server % rack_count), |settings| {
                settings.size_for_growth(ClusterSettings::get_default_max_server_count(5))
            });
        let count_loads = |model: &Model| {
            [ShardKind::Tuple, ShardKind::Chunk, ShardKind::Checkpoint].map(|kind| {
                [model.count_replicas(kind), model.count_leaders(kind)]
                    .map(|counts| counts.into_iter().max().unwrap())
            })
        };
        model.run_until_stable();
        let initial_loads = count_loads(&model);
        (5..15).for_each(|server| model.add_server(server % rack_count));
        model.run_until_stable();
        for (initial, grown) in
            initial_loads.iter().flatten().zip(count_loads(&model).iter().flatten())
        {
            assert!(3 * grown <= *initial, "{initial_loads:?} became {:?}", count_loads(&model));
        }
    }
}

#[test]
fn control_member_of_a_large_cluster_leads_only_a_shard_that_no_other_server_has() {
    for server_count in [40, 200] {
        let mut model =
            Model::with_settings((0..server_count).map(|server| server % 20), |settings| settings);
        model.run_until_stable();
        let control_counts = model.count_replicas(ShardKind::Control);
        for kind in [ShardKind::Tuple, ShardKind::Chunk, ShardKind::Checkpoint] {
            let shard_count = model.list_records(kind).count();
            let share = shard_count / (server_count - 5);
            // Only the members of a shard can lead it, which may keep the counts from being equal.
            let excess: usize =
                model.count_leaders(kind).iter().map(|count| count.saturating_sub(share)).sum();
            assert!(excess <= shard_count / 20, "{excess} of {shard_count} leaders are uneven");
            let is_control = |store: StoreId| control_counts[store.0 as usize] > 0;
            for record in model.list_records(kind) {
                let leader = record.placement.preferred_leader.unwrap();
                assert!(!is_control(leader) || record.stores().all(is_control), "{record:?}");
            }
            let max_count = (3 * shard_count).div_ceil(server_count);
            assert!(model.count_replicas(kind).iter().all(|count| *count <= max_count));
        }
    }
}

proptest! {
    #[test]
    fn any_history_ends_replicated_and_spread_over_racks(
        racks in prop::collection::vec(0..5usize, 3..10),
        events in prop::collection::vec((0..10u8, 0..16usize), 0..40),
    ) {
        let mut model = Model::new(racks);
        for (kind, number) in events {
            let index = number % model.servers.len();
            match kind {
                0 => model.add_server(number % 5),
                1 => (model.servers[index].health, model.servers[index].is_leaving) = (Health::Up, false),
                2 => model.servers[index].health = Health::Silent,
                3 => model.drain_server(index),
                4 => model.servers[index].health = Health::Dead,
                5 => model.servers[index].pressure = Pressure::Full,
                6 => model.servers[index].is_evicted = true,
                7 => drop(model.shard_bytes.insert(ShardId::chunk(number as u32 % 12), 3_000 * number as u64)),
                _ => drop(model.run_round()),
            }
            model.start_changes();
        }
        for (index, server) in model.servers.iter_mut().enumerate() {
            (server.pressure, server.is_evicted) = (Pressure::Normal, false);
            if index < 5 || server.health == Health::Silent {
                server.health = Health::Up;
            }
            server.is_leaving = server.health != Health::Up;
        }
        model.run_until_stable();

        let up = model.servers.iter().filter(|server| server.health == Health::Up);
        let up_count = up.clone().count();
        let rack_count = model.count_racks(up.clone().map(|server| server.descriptor.store));
        let count_rack_servers = |server: &ServerView| up.clone().filter(|other| other.descriptor.rack == server.descriptor.rack).count();
        let has_two_single_servers = rack_count == 3 && up.clone().filter(|server| count_rack_servers(server) == 1).count() >= 2;
        for (shard, record) in model.cluster.placements() {
            let target_count = if *shard == ShardId::CONTROL && up_count >= 5 && !has_two_single_servers { 5 } else { 3 };
            prop_assert_eq!(record.stores().count(), target_count);
            prop_assert!(record.stores().all(|store| model.get_server(store).health == Health::Up));
            prop_assert_eq!(model.count_racks(record.stores()), rack_count.min(target_count));
            let has_leader = record.placement.preferred_leader.is_some();
            prop_assert_eq!(has_leader, *shard != ShardId::CONTROL);
        }
    }
}

proptest! {
    /// Servers 0 to 2 keep three racks in the cluster, so no placement may ever have a majority in one.
    #[test]
    fn no_history_gives_a_rack_the_majority_of_a_placement(
        racks in prop::collection::vec(0..4usize, 0..7),
        events in prop::collection::vec((0..14u8, 0..48usize), 0..60),
    ) {
        let mut model = Model::new([0, 1, 2].into_iter().chain(racks));
        for (kind, number) in events {
            let (index, shard) = (number % model.servers.len(), number as u32 % 12);
            let server = &mut model.servers[index];
            match kind {
                0 => model.add_server(number % 4),
                1 => (server.health, server.pressure, server.is_leaving) = (Health::Up, Pressure::Normal, false),
                2 => server.health = Health::Silent,
                3 => (server.health, server.is_leaving) = (Health::Draining, index > 2),
                4 => server.health = Health::Dead,
                5 => (server.pressure, server.is_lastingly_full) = (Pressure::Depleted, true),
                6 => server.failed_shards = vec![ShardId::CONTROL, ShardId::tuple(shard)],
                7 => server.failed_shards.clear(),
                8 => drop(model.shard_bytes.insert(ShardId::chunk(shard), 8_000 * number as u64)),
                9 => drop(model.memory_bytes.insert(ShardId::tuple(shard), 8_000 * number as u64)),
                10 => {
                    let rack = server.descriptor.rack.clone();
                    let lost = model.servers.iter_mut().filter(|other| other.descriptor.rack == rack);
                    lost.for_each(|other| other.health = Health::Dead);
                }
                _ => drop(model.run_round()),
            }
            model.start_changes();
            for (shard, record) in model.cluster.placements() {
                prop_assert!(!model.has_rack_majority(record.stores()), "{}: {:?}", shard, record);
            }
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
fn server_with_a_hot_key_leads_no_chunks_until_that_has_clearly_cooled() {
    let mut model = Model::with_settings(0..20, |settings| settings);
    for hot_shard in (0..40).step_by(7).map(ShardId::tuple) {
        // These factors make its server 3.3, 2.7, 1.8 and 2.7 times as busy as the mean.
        for (factor, is_reserved) in [(8.4, true), (6.6, true), (4.0, false), (6.6, false)] {
            let shards = model.list_records(ShardKind::Tuple).map(|record| record.placement.shard);
            let rates = shards.map(|shard| (shard, if shard == hot_shard { factor } else { 1.0 }));
            model.loads = ShardLoads::Measured(rates.collect());
            model.run_until_stable();
            let leader = model.cluster.placements()[&hot_shard].placement.preferred_leader.unwrap();
            let counts = [ShardKind::Chunk, ShardKind::Checkpoint]
                .map(|kind| model.count_leaders(kind)[leader.0 as usize]);
            assert_eq!(counts == [0, 0], is_reserved, "{hot_shard}, {factor}: {counts:?}");
            model.loads = ShardLoads::Unknown;
            assert_eq!(model.plan_changes(), []);
        }
    }
}

#[test]
fn evicted_server_gets_no_leader_by_load_until_it_is_readmitted() {
    let mut model = Model::new(0..6);
    set_hot_shard(&mut model, ShardId::tuple(0), 0);
    model.servers[1].is_evicted = true;
    model.run_until_stable();
    assert_eq!(model.count_leaders(ShardKind::Tuple)[1], 0);
    model.servers[1].is_evicted = false;
    model.run_until_stable();
    assert!(model.count_leaders(ShardKind::Tuple)[1] > 0);
}

fn list_stores(model: &Model) -> Vec<Vec<StoreId>> {
    model.cluster.placements().values().map(|record| record.stores().collect()).collect()
}

#[test]
fn evictions_move_no_replica_even_if_they_include_every_member_of_a_shard() {
    let mut model = Model::new(0..20);
    model.fill_chunk_shards(0.6);
    let stores = list_stores(&model);
    for store in stores[1].iter().copied().chain((0..6).map(StoreId)) {
        model.servers[store.0 as usize].is_evicted = true;
        model.run_until_stable();
    }
    assert_eq!(list_stores(&model), stores);
}

#[test]
fn returning_or_reactivated_server_cancels_its_unfinished_replacements() {
    for health in [Health::Dead, Health::Draining] {
        let mut model = Model::new(0..20);
        let old_placements = model.cluster.placements().clone();
        model.servers[7].health = health;
        assert!(model.start_changes() >= 12);
        // A new control leader has not yet waited for the repair delay.
        model.servers[7].health = Health::Silent;
        assert_eq!(model.plan_changes(), []);
        model.servers[7].health = Health::Up;
        model.run_until_stable();
        for (shard, old) in &old_placements {
            assert_eq!(model.cluster.placements()[shard].placement.members, old.placement.members);
        }
    }
}

#[test]
fn new_control_leader_continues_the_drain_of_an_exhausted_server() {
    let mut model = Model::new(0..5);
    (model.servers[3].health, model.servers[3].pressure) = (Health::Draining, Pressure::Exhausted);
    assert!(model.start_changes() > 0);
    model.servers[3].health = Health::Up;
    model.run_until_stable();
    assert_eq!(model.cluster.count_replicas(StoreId(3)), 0);
    for record in model.cluster.placements().values() {
        let target_count = get_target_replica_count(&model.cluster, &model.servers, record);
        assert_eq!((record.stores().count(), target_count), (3, 3));
    }
}

#[test]
fn lost_server_is_copied_once_whether_or_not_an_empty_one_replaces_it() {
    for has_successor in [false, true] {
        let mut model = Model::new(0..20);
        model.fill_chunk_shards(0.5);
        let lost_bytes = 36 * model.shard_bytes[&ShardId::chunk(0)];
        model.servers[7].health = Health::Dead;
        if has_successor {
            model.add_server(7);
        }
        model.run_until_stable();
        assert_eq!(model.copied_bytes, lost_bytes);
    }
}

#[test]
fn drain_stops_at_the_high_fill_and_a_repair_at_the_maximum() {
    let mut model = Model::new(0..4);
    model.fill_chunk_shards(0.63);
    for (health, max_fill) in
        [(Health::Draining, CONFIG.high_fill), (Health::Dead, CONFIG.max_fill)]
    {
        model.servers[3].health = health;
        model.run_until_stable();
        for fill in &model.compute_fills()[..3] {
            assert!((max_fill - 0.07..=max_fill).contains(fill), "{fill} with {health:?}");
        }
    }
}

#[test]
fn replaced_disk_gets_as_full_as_the_others() {
    let mut model = Model::new(0..3);
    model.fill_chunk_shards(0.85);
    model.servers[2].health = Health::Dead;
    model.add_server(2);
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Chunk), [12, 12, 0, 12]);
}

#[test]
fn small_disk_sheds_bytes_only_when_it_is_lastingly_uneven() {
    let mut model = Model::new(0..20);
    model.fill_chunk_shards(0.3);
    (model.servers[0].capacity_bytes, model.servers[0].is_lastingly_uneven) =
        (CAPACITY_BYTES / 2, false);
    assert_eq!(model.plan_changes(), []);
    model.servers[0].is_lastingly_uneven = true;
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Chunk)[0], 24);
    assert_eq!(model.copied_bytes, 12 * model.shard_bytes[&ShardId::chunk(0)]);
}

#[test]
fn full_server_gives_up_one_replica_at_a_time_and_only_to_servers_with_capacity() {
    let mut model = Model::new(0..6);
    model.fill_chunk_shards(0.1);
    model.servers.iter_mut().for_each(|server| server.pressure = Pressure::High);
    (model.servers[0].pressure, model.servers[0].is_lastingly_full) = (Pressure::Full, true);
    assert_eq!(model.plan_changes(), []);
    model.servers[1..].iter_mut().for_each(|server| server.pressure = Pressure::Normal);
    model.servers[0].is_freeing_space = true;
    assert_eq!(model.plan_changes(), []);
    model.servers[0].is_freeing_space = false;
    assert_eq!(model.start_changes(), 1);
    assert_eq!(model.plan_changes(), []);
    model.run_until_stable();
    assert_eq!(model.cluster.count_replicas(StoreId(0)), 0);
}

#[test]
fn full_server_gives_no_replica_to_a_rack_that_has_one() {
    for health in [Health::Up, Health::Draining] {
        let mut model = Model::new([0, 0, 1, 1, 2, 2, 0]);
        let server = &mut model.servers[4];
        (server.pressure, server.is_lastingly_full) = (Pressure::Depleted, true);
        server.health = health;
        for (pressure, is_emptied) in [(Pressure::Full, false), (Pressure::Normal, true)] {
            model.servers[5].pressure = pressure;
            model.run_until_stable();
            for (shard, record) in model.cluster.placements() {
                assert_eq!(model.count_racks(record.stores()), 3, "{shard} with {health:?}");
            }
            assert_eq!(model.count_replicas(ShardKind::Tuple)[4] == 0, is_emptied);
        }
    }
}

#[test]
fn shard_moves_off_a_full_server_only_to_one_with_memory_for_it() {
    let (mut model, shard) = (Model::new(0..4), ShardId::tuple(0));
    let source = model.cluster.placements()[&shard].stores().next().unwrap();
    let server = &mut model.servers[source.0 as usize];
    (server.pressure, server.is_lastingly_full) = (Pressure::Full, true);
    for (memory_bytes, is_moved) in [(800_001, false), (800_000, true)] {
        model.memory_bytes.insert(shard, memory_bytes);
        model.run_until_stable();
        assert_eq!(!model.voters[&shard].contains(&source), is_moved);
    }
}

fn assert_three_racks(model: &Model) {
    for (shard, record) in model.cluster.placements() {
        assert_eq!(model.count_racks(record.stores()), 3, "{shard} lacks a rack");
    }
}

/// The only server of a rack returns with `pressure` after `leave`, while a shard has a backlog.
fn verify_return_of_rack(leave: fn(&mut Model), pressure: Pressure) {
    let mut model = Model::new([0, 1, 2, 0]);
    leave(&mut model);
    model.run_until_stable();
    model.memory_bytes.insert(ShardId::tuple(0), 820_000);
    (model.servers[2].health, model.servers[2].pressure) = (Health::Up, pressure);
    model.servers[2].is_leaving = false;
    model.run_until_stable();
    assert_three_racks(&model);
}

#[test]
fn returned_rack_gets_its_replicas_at_high_pressure() {
    verify_return_of_rack(|model| model.drain_server(2), Pressure::High);
}

#[test]
fn lost_rack_that_returns_full_still_has_its_replicas() {
    verify_return_of_rack(|model| model.servers[2].health = Health::Dead, Pressure::Full);
}

#[test]
fn lost_rack_of_three_is_awaited_until_an_operator_drains_it() {
    let mut model = Model::new([0, 1, 2, 0, 1, 2]);
    (model.servers[2].health, model.servers[5].health) = (Health::Dead, Health::Dead);
    model.run_until_stable();
    assert_three_racks(&model);
    let awaited_racks = model.plan_outcome().awaited_racks;
    assert!(
        model
            .list_records(ShardKind::Tuple)
            .all(|row| awaited_racks.contains_key(&row.placement.shard))
    );
    assert!(awaited_racks.values().all(|racks| racks.iter().eq(["2"])));
    // Four of the five members of the control shard work, so it survives a further server.
    assert_eq!([0, 1, 3, 4].map(|index| model.count_replicas(ShardKind::Control)[index]), [1; 4]);

    (model.servers[2].is_leaving, model.servers[5].is_leaving) = (true, true);
    model.run_until_stable();
    assert_eq!([2, 5].map(|number| model.cluster.count_replicas(StoreId(number))), [0; 2]);
    assert_eq!(model.plan_outcome().awaited_racks, BTreeMap::new());
}

#[test]
fn drain_keeps_the_rack_of_a_server_whose_rack_peer_lacks_disk_space() {
    let mut model = Model::new([0, 1, 2, 0, 1, 2]);
    model.fill_chunk_shards(0.4);
    model.drain_server(0);
    model.run_until_stable();
    assert_three_racks(&model);
    assert!(model.count_replicas(ShardKind::Chunk)[0] > 0);
}

#[test]
fn full_server_keeps_its_rack_in_each_shard_while_another_server_leaves() {
    use Health::{Dead, Draining, Up};
    for (own_health, other_health) in [(Up, Draining), (Up, Dead), (Draining, Draining)] {
        let mut model = Model::new([0, 1, 2, 0, 1]);
        let server = &mut model.servers[2];
        (server.pressure, server.is_lastingly_full) = (Pressure::Depleted, true);
        server.health = own_health;
        model.servers[0].health = other_health;
        model.run_until_stable();
        assert_eq!(model.cluster.count_replicas(StoreId(0)), 0);
        let tuple_shard_count = model.list_records(ShardKind::Tuple).count();
        assert_eq!(model.count_replicas(ShardKind::Tuple)[2], tuple_shard_count);
        assert_three_racks(&model);
    }
}

/// Returns six servers in three racks, each with six tuple shards of `shard_memory_bytes`.
fn build_model_with_memory(shard_memory_bytes: u64) -> Model {
    let mut model = Model::new([0, 1, 2, 0, 1, 2]);
    model.memory_bytes.extend((0..12).map(|number| (ShardId::tuple(number), shard_memory_bytes)));
    model
}

/// Returns the tuple replica count of each survivor, once an operator has given up the rack.
fn repair_lost_rack(mut model: Model) -> [usize; 4] {
    (model.servers[0].health, model.servers[3].health) = (Health::Dead, Health::Dead);
    (model.servers[0].is_leaving, model.servers[3].is_leaving) = (true, true);
    model.run_until_stable();
    let counts = model.count_replicas(ShardKind::Tuple);
    [1, 2, 4, 5].map(|index| counts[index])
}

#[test]
fn repair_fills_no_memory_that_had_capacity() {
    assert_eq!(repair_lost_rack(build_model_with_memory(110_000)), [7; 4]);
}

#[test]
fn copies_of_a_repair_do_not_raise_its_memory_limit() {
    let mut model = build_model_with_memory(110_000);
    model.servers[1].memory_limits = vec![815_000];
    assert!(repair_lost_rack(model).iter().all(|&count| count <= 7));
}

#[test]
fn repair_beside_a_full_member_fills_no_other_server() {
    let mut model = build_model_with_memory(130_000);
    (model.servers[1].memory_limits, model.servers[1].pressure) = (vec![900_000], Pressure::Full);
    assert_eq!(repair_lost_rack(model), [6; 4], "the repair has filled further servers");
}

#[test]
fn empty_server_replaces_one_of_three_that_a_backlog_has_filled() {
    let mut model = Model::new(0..3);
    model.memory_bytes.extend((0..12).map(|number| (ShardId::tuple(number), 72_000)));
    model.servers.iter_mut().for_each(|server| server.pressure = Pressure::Full);
    model.servers[0].health = Health::Dead;
    model.add_server(0);
    model.run_until_stable();
    assert_eq!(model.count_replicas(ShardKind::Tuple)[3], 12);
}

#[test]
fn drain_keeps_the_rack_of_a_server_whose_rack_peer_lacks_memory() {
    let mut model = build_model_with_memory(69_000);
    model.servers[0].health = Health::Draining;
    model.run_until_stable();
    assert_three_racks(&model);

    model.add_server(0);
    model.run_until_stable();
    assert_three_racks(&model);
    assert_eq!(model.cluster.count_replicas(StoreId(0)), 0);
}

#[test]
fn drain_of_a_whole_rack_does_not_wait_for_memory_in_that_rack() {
    let mut model = build_model_with_memory(69_000);
    for index in [0, 3] {
        model.drain_server(index);
        model.run_until_stable();
    }
    assert_eq!([0, 3].map(|number| model.cluster.count_replicas(StoreId(number))), [0; 2]);
}

#[test]
fn repair_keeps_the_rack_of_a_server_whose_rack_peer_lacks_memory() {
    let mut model = build_model_with_memory(69_000);
    model.servers[0].health = Health::Dead;
    model.run_until_stable();
    assert_three_racks(&model);
}

#[test]
fn shrinking_control_shard_keeps_a_rack_whose_servers_are_full() {
    for drained in [2, 5] {
        for other in [0, 1, 3, 4] {
            for offset in 0..3 {
                let mut model = Model::new([0, 1, 2, 0, 1, 2]);
                for index in [2, 5] {
                    let server = &mut model.servers[(index + offset) % 6];
                    (server.pressure, server.is_lastingly_full) = (Pressure::Full, true);
                }
                for index in [drained, other] {
                    model.servers[(index + offset) % 6].health = Health::Draining;
                }
                model.run_until_stable();
                let rack_count = model.count_racks(model.voters[&ShardId::CONTROL].iter().copied());
                assert_eq!(rack_count, 3, "the control shard has left the full rack");
            }
        }
    }
}

#[test]
fn shard_that_has_filled_the_memory_of_its_members_is_repaired() {
    let (mut model, shard) = (Model::new(0..4), ShardId::tuple(0));
    model.memory_bytes.extend((0..12).map(|number| (ShardId::tuple(number), 1_000)));
    model.memory_bytes.insert(shard, 900_000);
    let lost_store = model.voters[&shard][0];
    model.servers[lost_store.0 as usize].health = Health::Dead;
    model.run_until_stable();
    assert!(!model.voters[&shard].contains(&lost_store));
    assert_eq!(model.voters[&shard].len(), 3);

    // Every survivor is now past `max_fill`, so the other shards may wait for the end of the backlog.
    model.memory_bytes.insert(shard, 780_000);
    model.run_until_stable();
    assert_eq!(model.cluster.count_replicas(lost_store), 0);
}

#[test]
fn repair_may_make_its_target_slightly_fuller_than_a_full_member() {
    let (mut model, shard) = (Model::new(0..4), ShardId::tuple(0));
    model.memory_bytes.insert(shard, 860_000);
    for server in &mut model.servers {
        match model.voters[&shard].contains(&server.descriptor.store) {
            true => server.pressure = Pressure::Full,
            false => server.memory_limits = vec![950_000],
        }
    }
    let lost_store = model.voters[&shard][0];
    model.servers[lost_store.0 as usize].health = Health::Dead;
    model.run_until_stable();
    assert!(!model.voters[&shard].contains(&lost_store));
}

#[test]
fn replacement_that_stays_behind_yields_only_to_a_server_that_is_not_evicted() {
    for (rack_count, health, has_other_target) in [3, 9].into_iter().flat_map(|rack_count| {
        [Health::Dead, Health::Draining]
            .into_iter()
            .flat_map(move |health| [(rack_count, health, true), (rack_count, health, false)])
    }) {
        let mut model = Model::new((0..9).map(|server| server % rack_count));
        let shard = ShardId::tuple(0);
        let old_store = model.voters[&shard][0];
        model.servers[old_store.0 as usize].health = health;
        model.start_changes();
        let list_joining = |model: &Model| {
            let stores = model.cluster.placements()[&shard].stores();
            Vec::from_iter(stores.filter(|store| !model.voters[&shard].contains(store)))
        };
        let [slow_store] = list_joining(&model)[..] else { panic!("no replacement has started") };
        model.servers.iter_mut().for_each(|server| server.is_evicted = !has_other_target);
        let slow_server = &mut model.servers[slow_store.0 as usize];
        (slow_server.is_evicted, slow_server.lagging_shards) = (true, vec![shard]);

        model.start_changes();

        let [store] = list_joining(&model)[..] else { panic!("{:?} join", list_joining(&model)) };
        assert_eq!(store != slow_store, has_other_target, "{rack_count} racks, {health:?}");
        assert!(model.cluster.placements()[&shard].stores().any(|store| store == old_store));
        assert_eq!(model.plan_changes(), []);
    }
}

#[test]
fn replacement_that_stays_behind_does_not_return_to_a_slow_target() {
    let mut model = Model::new(0..5);
    let shard = ShardId::tuple(0);
    let old_store = model.voters[&shard][0];
    model.servers[old_store.0 as usize].health = Health::Dead;
    model.start_changes();
    let mut targets = Vec::new();
    for _ in 0..4 {
        let mut stores = model.cluster.placements()[&shard].stores();
        let target = stores.find(|store| !model.voters[&shard].contains(store)).unwrap();
        drop(stores);
        targets.push(target);
        // The eviction of the previous target has ended.
        for server in &mut model.servers {
            server.is_evicted = server.descriptor.store == target;
            server.lagging_shards = Vec::from_iter(server.is_evicted.then_some(shard));
        }
        model.servers[target.0 as usize].slow_target_shards = vec![shard];
        model.start_changes();
    }
    targets.dedup();
    assert_eq!(targets.len(), 2, "{targets:?}");
}

#[test]
fn member_without_a_reported_capacity_does_not_raise_the_limit_of_a_repair() {
    for (has_drives, is_reported) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut model = Model::new(0..5);
        let shard = ShardId::chunk(0);
        model.shard_bytes = [(shard, CAPACITY_BYTES / 2)].into();
        let voters = model.voters[&shard].clone();
        for server in &mut model.servers {
            let store = server.descriptor.store;
            if !voters.contains(&store) {
                server.capacity_bytes = CAPACITY_BYTES * 5 / 9;
            } else if store == voters[1] && !is_reported {
                server.capacity_bytes = 0;
            }
            if has_drives {
                let capacities = vec![CAPACITY_BYTES, server.capacity_bytes];
                server.capacity_bytes += CAPACITY_BYTES;
                server.drives =
                    DriveReport { capacities, drive_indexes: vec![vec![1]; ShardKind::ALL.len()] };
            }
        }
        model.servers[voters[0].0 as usize].health = Health::Dead;

        assert!(model.plan_changes().iter().all(|change| change.shard != shard));
    }
}

#[test]
fn control_shard_replaces_one_of_two_silent_voters_in_one_rack_before_the_repair_delay() {
    for (server_count, rack_count) in [(6, 3), (8, 4), (12, 3), (7, 7)] {
        for silent_count in [1, 2] {
            let mut model = Model::new((0..server_count).map(|server| server % rack_count));
            let get_rack = |store: &StoreId| store.0 as usize % rack_count;
            let mut voters = model.voters[&ShardId::CONTROL].clone();
            let racks = Vec::from_iter(voters.iter().map(get_rack));
            voters.sort_by_key(|store| {
                (racks.iter().filter(|rack| **rack == get_rack(store)).count(), get_rack(store))
            });
            let silent = &voters[5 - silent_count..];
            silent.iter().for_each(|own| model.servers[own.0 as usize].health = Health::Silent);
            assert_eq!(model.plan_changes(), []);
            silent.iter().for_each(|own| model.servers[own.0 as usize].is_lastingly_silent = true);
            let shards = Vec::from_iter(model.plan_changes().iter().map(|change| change.shard));
            let is_repaired = silent_count == 2 && rack_count < 5;
            assert_eq!(shards, vec![ShardId::CONTROL; usize::from(is_repaired)]);

            model.run_until_stable();

            let voters = &model.voters[&ShardId::CONTROL];
            assert_eq!(voters.len(), 5);
            let remaining_count = voters.iter().filter(|voter| silent.contains(voter)).count();
            assert_eq!(remaining_count, silent_count - usize::from(is_repaired));
        }
    }
}

#[test]
fn copy_to_a_server_that_stays_full_goes_elsewhere() {
    let mut model = Model::new(0..6);
    model.servers[0].health = Health::Dead;
    model.start_changes();
    (model.servers[1].pressure, model.servers[1].is_lastingly_full) = (Pressure::Depleted, true);
    model.start_changes();
    let mut records = model.list_records(ShardKind::Chunk);
    assert!(records.all(|record| !record.joining.contains(&StoreId(1))));
}

proptest! {
    /// Each server has a large data directory, and two drives for its chunk shards.
    #[test]
    fn no_move_takes_a_drive_past_its_limit(
        capacities in prop::collection::vec((200_000..900_000u64, 200_000..900_000u64), 5..10),
        sizes in prop::collection::vec(0..80_000u64, 12),
        health in prop::sample::select(vec![Health::Up, Health::Draining, Health::Dead]),
    ) {
        // The last server is new.
        let mut model = Model::new(1..capacities.len());
        model.add_server(0);
        for (server, (first, second)) in model.servers.iter_mut().zip(capacities) {
            let capacities = vec![10 * CAPACITY_BYTES, first, second];
            server.capacity_bytes = capacities.iter().sum();
            let list_drives = |kind| if kind == ShardKind::Chunk { vec![1, 2] } else { vec![0] };
            server.drives = DriveReport { capacities, drive_indexes: ShardKind::ALL.map(list_drives).into() };
        }
        model.shard_bytes = (0..).map(ShardId::chunk).zip(sizes).collect();
        let compute_drive_fills = |model: &Model| {
            let mut fills = BTreeMap::<_, f64>::new();
            for (shard, bytes) in &model.shard_bytes {
                for store in model.cluster.placements()[shard].stores() {
                    let drive = 1 + shard.number as usize % 2;
                    *fills.entry((store, drive)).or_default() +=
                        *bytes as f64 / model.get_server(store).drives.capacities[drive] as f64;
                }
            }
            fills
        };
        let old_fills = compute_drive_fills(&model);
        let limit = match health {
            Health::Dead => old_fills.values().copied().fold(CONFIG.max_fill, f64::max),
            _ => CONFIG.high_fill,
        };
        model.servers[0].health = health;
        model.run_until_stable();
        for (drive, fill) in compute_drive_fills(&model) {
            prop_assert!(fill <= limit.max(old_fills.get(&drive).copied().unwrap_or(0.0)) + 1e-9);
        }
    }

    #[test]
    fn optional_moves_end_and_take_no_target_past_the_high_fill(
        servers in prop::collection::vec((0..6usize, 300_000..2_000_000u64), 4..12),
        sizes in prop::collection::vec(0..150_000u64, 12),
        added_count in 0..3usize,
    ) {
        let mut model = Model::new(servers.iter().map(|(rack, _)| *rack));
        for (server, (_, capacity_bytes)) in model.servers.iter_mut().zip(servers) {
            server.capacity_bytes = capacity_bytes;
        }
        (0..added_count).for_each(|index| model.add_server(6 + index));
        model.shard_bytes = (0..).map(ShardId::chunk).zip(sizes).collect();
        let old_fills = model.compute_fills();
        model.run_until_stable();
        for (fill, old_fill) in model.compute_fills().into_iter().zip(old_fills) {
            prop_assert!(fill <= old_fill.max(CONFIG.high_fill) + 1e-9);
        }
    }
}
