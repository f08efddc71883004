//! Tests of replicas that stay behind their leaders.

use super::*;

fn count_replicas(harness: &Harness, store: u64) -> usize {
    harness.leader.state.cluster().count_replicas(StoreId(store))
}

/// Makes every replica on `followers` lag behind every leader on `leaders`.
fn add_lag(harness: &mut Harness, leaders: impl Iterator<Item = u64>, followers: &[u64]) {
    for leader in leaders.map(StoreId) {
        harness.lagging_links.extend(followers.iter().map(|&store| (leader, StoreId(store))));
    }
}

fn count_lagging_data_shards(harness: &mut Harness) -> usize {
    let shards = harness.get_status().shards.into_iter().skip(1);
    shards.filter(|shard| shard.current_voters.len() < 3).count()
}

#[track_caller]
fn assert_no_move(harness: &mut Harness, seconds: f64) {
    let map = harness.leader.state.build_map();
    harness.run_for_seconds(seconds);
    assert_eq!(harness.leader.state.build_map().version, map.version);
}

#[test]
fn replicas_that_stay_behind_on_few_servers_are_replaced() {
    for (server_count, slow_stores) in
        [(4, &[3][..]), (5, &[2]), (8, &[5, 7]), (20, &[3]), (20, &[11, 12, 17, 19])]
    {
        let mut harness = Harness::start(server_count);
        harness.run_for_seconds(5.0);
        add_lag(&mut harness, 0..server_count.into(), slow_stores);
        assert_no_move(&mut harness, 9.0);
        assert!(count_lagging_data_shards(&mut harness) > 0);
        harness.run_for_seconds(20.0);
        assert_eq!(count_lagging_data_shards(&mut harness), 0, "{slow_stores:?} of {server_count}");
    }
}

#[test]
fn slow_server_gets_replicas_again_after_a_penalty_that_doubles() {
    let mut harness = Harness::start(4);
    for penalty_seconds in [30.0, 60.0, 120.0] {
        harness.run_for_seconds(20.0);
        assert!(count_replicas(&harness, 3) >= 18);
        add_lag(&mut harness, 0..4, &[3]);
        harness.run_for_seconds(12.0);
        harness.lagging_links.clear();
        harness.run_for_seconds(penalty_seconds - 3.0);
        assert_eq!(count_replicas(&harness, 3), 0);
    }
}

#[test]
fn lag_of_many_servers_moves_nothing_even_if_it_ends_unevenly() {
    for (server_count, slow_count) in [(4, 2), (5, 2), (8, 3), (20, 6), (20, 15)] {
        let mut harness = Harness::start(server_count);
        harness.run_for_seconds(5.0);
        let slow_stores = Vec::from_iter((server_count - slow_count).into()..server_count.into());
        add_lag(&mut harness, 0..server_count.into(), &slow_stores);
        assert_no_move(&mut harness, 120.0);
        harness.lagging_links.retain(|(_, follower)| follower.0 == slow_stores[0]);
        assert_no_move(&mut harness, 25.0);
    }
}

#[test]
fn followers_of_a_slow_leader_keep_their_replicas() {
    let mut harness = Harness::start(8);
    harness.run_for_seconds(5.0);
    add_lag(&mut harness, 0..1, &[6, 7]);
    assert_no_move(&mut harness, 120.0);
}

#[test]
fn short_lags_move_nothing() {
    let mut harness = Harness::start(5);
    for _ in 0..10 {
        harness.run_for_seconds(9.0);
        add_lag(&mut harness, 0..5, &[4]);
        assert_no_move(&mut harness, 8.0);
        harness.lagging_links.clear();
    }
}

#[test]
fn server_that_returns_keeps_its_replicas_until_it_has_copied_them_twice() {
    let mut harness = Harness::start(4);
    harness.live_servers.remove(&StoreId(3));
    harness.run_for_seconds(20.0);
    add_lag(&mut harness, 0..4, &[3]);
    harness.start_server(3, 3);
    assert_no_move(&mut harness, 120.0);

    // The shards of the harness are empty.
    harness.copied_bytes = 1;
    harness.run_for_seconds(10.0);
    assert_eq!(count_replicas(&harness, 3), 0);
}

#[test]
fn lagging_replicas_stay_without_another_server() {
    let mut harness = Harness::start(3);
    add_lag(&mut harness, 0..3, &[2]);
    harness.run_for_seconds(120.0);
    assert_eq!(count_replicas(&harness, 2), 25);
}
