use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::control::ServerChange;
use tuplelog_protocol::ids::ReplicaId;

use super::*;

const SHARD: ShardId = ShardId::tuple(0);

/// Returns `server_count` servers, and `SHARD` at unconverged version 1 on the first three.
fn create_cluster(server_count: u64) -> Cluster {
    let mut cluster = Cluster::default();
    cluster.apply(ClusterCommand::Bootstrap(ClusterSettings::new(3), StoreId(1))).unwrap();
    for store in 1..=server_count {
        cluster.apply(ClusterCommand::RegisterServer(build_server(store))).unwrap();
    }
    place_shard(&mut cluster, 0, &[1, 2, 3]);
    cluster
}

fn place_shard(cluster: &mut Cluster, base_version: u64, stores: &[u64]) -> ShardPlacement {
    cluster.apply(build_placement(SHARD, base_version, stores)).unwrap();
    cluster.placements()[&SHARD].placement.clone()
}

fn converge_shard(cluster: &mut Cluster, shard: ShardId, version: u64) {
    cluster.apply(ClusterCommand::Converge(vec![(shard, PlacementVersion(version))])).unwrap();
}

fn change_server(cluster: &mut Cluster, store: u64, change: ServerChange) -> Result<(), Refusal> {
    cluster.apply(ClusterCommand::ChangeServer(StoreId(store), change))
}

fn build_member(replica: u64, store: u64) -> Member {
    Member { replica: ReplicaId(replica), store: StoreId(store) }
}

#[test]
fn first_bootstrap_creates_replica_one_and_later_ones_are_ignored() {
    let mut cluster = create_cluster(3);
    cluster.apply(ClusterCommand::Bootstrap(ClusterSettings::new(9), StoreId(2))).unwrap();
    assert_eq!(cluster.settings(), Some(&ClusterSettings::new(3)));
    assert_eq!(cluster.placements()[&ShardId::CONTROL].placement.members, [build_member(1, 1)]);
}

#[test]
fn cluster_is_initialized_only_with_replicated_control_shard() {
    let mut cluster = create_cluster(3);
    converge_shard(&mut cluster, SHARD, 1);
    assert!(!cluster.is_initialized());
    cluster.apply(build_placement(ShardId::CONTROL, 1, &[1, 2, 3])).unwrap();
    converge_shard(&mut cluster, ShardId::CONTROL, 2);
    assert!(cluster.is_initialized());
}

#[test]
fn unconverged_first_version_and_outdated_plan_change_nothing() {
    let mut cluster = create_cluster(4);
    assert_eq!(place_shard(&mut cluster, 1, &[1, 2, 4]).version, PlacementVersion(1));
    converge_shard(&mut cluster, SHARD, 1);
    let second = place_shard(&mut cluster, 1, &[1, 2, 4]);
    assert_eq!(place_shard(&mut cluster, 1, &[2, 3, 4]), second);
}

#[test]
fn superseded_members_retire_until_newest_version_converges() {
    let mut cluster = create_cluster(5);
    converge_shard(&mut cluster, SHARD, 1);
    place_shard(&mut cluster, 1, &[1, 2, 4]);
    place_shard(&mut cluster, 2, &[1, 2, 5]);
    converge_shard(&mut cluster, SHARD, 2);
    let record = &cluster.placements()[&SHARD];
    assert_eq!(record.placement.retiring, [build_member(5, 4), build_member(4, 3)]);
    assert_eq!(record.joining, [StoreId(5)]);

    converge_shard(&mut cluster, SHARD, 3);
    assert!(place_shard(&mut cluster, 3, &[1, 2, 3]).members.contains(&build_member(7, 3)));
}

#[test]
fn retiring_member_that_is_chosen_again_keeps_its_id() {
    let mut cluster = create_cluster(4);
    converge_shard(&mut cluster, SHARD, 1);
    place_shard(&mut cluster, 1, &[1, 2, 4]);
    let placement = place_shard(&mut cluster, 2, &[1, 2, 3]);
    assert!(placement.members.contains(&build_member(4, 3)));
    assert_eq!(placement.retiring, [build_member(5, 4)]);
}

#[test]
fn drain_needs_enough_other_servers_and_remove_needs_empty_server() {
    let mut cluster = create_cluster(4);
    assert_eq!(change_server(&mut cluster, 4, ServerChange::Drain), Ok(()));
    for change in [ServerChange::Drain, ServerChange::Remove] {
        assert!(matches!(change_server(&mut cluster, 3, change), Err(Refusal::Invalid(_))));
        assert!(matches!(change_server(&mut cluster, 9, change), Err(Refusal::NotFound(_))));
    }
}

#[test]
fn removed_server_registers_again_only_after_activation() {
    let mut cluster = create_cluster(5);
    change_server(&mut cluster, 5, ServerChange::Remove).unwrap();
    cluster.apply(ClusterCommand::RegisterServer(build_server(5))).unwrap();
    assert_eq!(cluster.servers().len(), 4);
    change_server(&mut cluster, 5, ServerChange::Activate).unwrap();
    assert!(cluster.needs_registration(&build_server(5)));
}
