//! Servers whose disks are slow.

use tuplelog_protocol::health::{DiskFault, DiskLatency, EvictionCause};

use super::*;

fn set_latency(
    harness: &mut Harness,
    stores: impl IntoIterator<Item = u64>,
    lasting_ms: u64,
    peak_ms: u64,
) {
    let [lasting, peak] = [lasting_ms, peak_ms].map(Duration::from_millis);
    let latency = DiskLatency { lasting, peak, stall: Duration::ZERO };
    harness.disk_latencies.extend(stores.into_iter().map(|store| (StoreId(store), latency)));
}

fn list_evicted_stores(harness: &mut Harness) -> Vec<u64> {
    let servers = harness.get_status().servers.into_iter();
    let evicted = servers.filter(|server| server.eviction == Some(EvictionCause::SlowDisk));
    evicted.map(|server| server.descriptor.store.0).collect()
}

/// Returns the replicas of `store`, and the shards that prefer it as their leader.
fn count_roles(harness: &Harness, store: StoreId) -> [usize; 2] {
    let cluster = harness.leader.state.cluster();
    let records = cluster.placements().values();
    let led_count =
        records.filter(|record| record.placement.preferred_leader == Some(store)).count();
    [cluster.count_replicas(store), led_count]
}

#[test]
fn server_with_a_slow_disk_is_named_and_loses_only_its_leaderships_until_it_recovers() {
    let (mut harness, store) = (Harness::start(5), StoreId(3));
    let [replica_count, _] = count_roles(&harness, store);
    set_latency(&mut harness, 0..5, 1, 8);
    set_latency(&mut harness, [3], 50, 50);
    harness.run_for_seconds(1.0);
    assert_eq!(list_evicted_stores(&mut harness), [3]);
    let [latency, reference_latency] = [50, 8].map(Duration::from_millis);
    let expected = DiskFault::Slow { latency, reference_latency };
    assert_eq!(harness.get_status().servers[3].disk_fault, Some(expected));
    harness.run_for_seconds(60.0);
    assert_eq!(count_roles(&harness, store), [replica_count, 0]);

    // Neither a new control leader nor a few fast seconds end the eviction.
    set_latency(&mut harness, [3], 1, 50);
    harness.change_leader();
    harness.run_for_seconds(5.0);
    assert_eq!(list_evicted_stores(&mut harness), [3]);
    harness.run_for_seconds(10.0);
    assert_eq!(harness.get_status().servers[3].disk_fault, None);
    assert!(count_roles(&harness, store)[1] > 0);
}

#[test]
fn no_server_is_evicted_while_load_slows_all_disks_one_after_another() {
    let mut harness = Harness::start(5);
    // The peak of a server rises before its lasting latency does, and falls after it.
    for (lasting_ms, peak_ms) in [(1, 900), (900, 900), (1, 900), (1, 1)] {
        for store in 0..5 {
            set_latency(&mut harness, [store], lasting_ms, peak_ms);
            harness.run_for_seconds(1.0);
            assert_eq!(list_evicted_stores(&mut harness), []);
        }
    }
}

#[test]
fn slow_disks_are_evicted_only_as_a_minority_that_leaves_each_shard_a_fast_replica() {
    let placements = Harness::start(9).leader.state.build_map().placements;
    let shard_stores = Vec::from_iter(placements[1].members.iter().map(|member| member.store.0));
    for (server_count, slow_stores, are_evicted) in [
        (9, shard_stores[..2].to_vec(), true),
        (9, shard_stores, false),
        (3, vec![1, 2], false),
        (4, vec![1, 2], false),
    ] {
        let mut harness = Harness::start(server_count);
        set_latency(&mut harness, slow_stores.clone(), 1, 300);
        harness.run_for_seconds(1.0);
        set_latency(&mut harness, slow_stores.clone(), 300, 300);
        harness.run_for_seconds(5.0);
        let expected = if are_evicted { slow_stores } else { Vec::new() };
        assert_eq!(list_evicted_stores(&mut harness), expected);
    }
}

#[test]
fn hung_disk_is_evicted_unless_all_disks_hang() {
    for (hung_count, expected) in [(1, vec![0]), (5, Vec::new())] {
        let mut harness = Harness::start(5);
        for store in 0..hung_count {
            harness.write_stall_starts.insert(StoreId(store), harness.leader.now);
            harness.run_for_seconds(0.5);
        }
        harness.run_for_seconds(6.0);
        assert_eq!(list_evicted_stores(&mut harness), expected);
    }
}
