use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::control::ServerChange;

use tuplelog_protocol::directory::{DirectoryDigests, MapCopy, TableCopy};
use tuplelog_protocol::timing::SERVERS;

use super::*;

fn count_replicas(harness: &Harness, store: u64) -> usize {
    harness.leader.state.cluster().count_replicas(StoreId(store))
}

fn change_server(harness: &mut Harness, store: u64, change: ServerChange) -> Result<(), Refusal> {
    harness.call(ControlRequest::ChangeServer { store: StoreId(store), change }).map(drop)
}

fn is_fully_replicated(harness: &mut Harness) -> bool {
    let shards = harness.get_status().shards;
    shards.iter().all(|shard| shard.current_voters.len() as u32 == shard.target_replica_count)
}

#[test]
fn cluster_adopts_settings_of_bootstrap_server_and_initializes_without_timer() {
    let mut harness = Harness::new(3);
    harness.settings.tuple_shard_count = 99;
    harness.start_server(1, 1);
    harness.settings = ClusterSettings::new(3);
    harness.start_server(0, 0);
    let open = ControlRequest::Open(build_open("a"), GUARD);
    assert_eq!(harness.call(open), Err(Refusal::Busy(BusyCause::Initializing)));
    assert_eq!(harness.get_status().shards.len(), 1);

    harness.start_server(2, 2);
    harness.send_heartbeats(Vec::new());
    assert_eq!(harness.open_process("a", None).space.tuple_shard_count, 12);
    assert!(is_fully_replicated(&mut harness));
}

#[test]
fn cluster_initializes_without_servers_that_were_drained_or_died_after_registering() {
    let mut harness = Harness::new(5);
    (0..4).for_each(|store| harness.start_server(store, store));
    change_server(&mut harness, 3, ServerChange::Drain).unwrap();
    harness.live_servers.remove(&StoreId(2));
    harness.run_for_seconds(5.0);
    harness.start_server(4, 4);
    harness.run_for_seconds(30.0);
    assert!(harness.get_status().is_initialized && is_fully_replicated(&mut harness));
    assert_eq!([2, 3].map(|store| count_replicas(&harness, store)), [0, 0]);
}

#[test]
fn silent_server_is_repaired_after_delay_and_is_used_again_when_it_returns() {
    let mut harness = Harness::start(4);
    harness.live_servers.remove(&StoreId(3));
    harness.run_for_seconds(29.0);
    assert!(count_replicas(&harness, 3) >= 18 && !is_fully_replicated(&mut harness));
    harness.run_for_seconds(5.0);
    assert!(count_replicas(&harness, 3) == 0 && is_fully_replicated(&mut harness));

    harness.start_server(3, 3);
    harness.run_for_seconds(20.0);
    assert_eq!(count_replicas(&harness, 3), 18);
}

#[test]
fn server_whose_disk_hangs_is_named_and_repaired_after_the_delay_and_is_used_again_afterwards() {
    let mut harness = Harness::start(4);
    harness.write_stall_starts.insert(StoreId(3), harness.leader.now);
    harness.run_for_seconds(29.0);
    let stalls = harness.get_status().servers.into_iter().map(|server| server.disk_fault.is_some());
    assert_eq!(Vec::from_iter(stalls), [false, false, false, true]);
    assert!(count_replicas(&harness, 3) >= 18);
    let declaration = ServerChange::DeclareLost { is_running: true };
    let response =
        harness.call(ControlRequest::ChangeServer { store: StoreId(2), change: declaration });
    assert!(format!("{response:?}").contains("NoMajority"), "{response:?}");
    harness.run_for_seconds(30.0);
    assert!(count_replicas(&harness, 3) == 0 && is_fully_replicated(&mut harness));

    harness.write_stall_starts.clear();
    harness.run_for_seconds(20.0);
    assert_eq!(count_replicas(&harness, 3), 18);
}

#[test]
fn nothing_is_repaired_after_a_stall_of_all_disks_that_ends_unevenly() {
    let mut harness = Harness::start(5);
    let map = harness.leader.state.build_map();
    harness.write_stall_starts.extend((0..5).map(|store| (StoreId(store), harness.leader.now)));
    harness.run_for_seconds(300.0);
    while harness.write_stall_starts.pop_first().is_some() {
        harness.run_for_seconds(5.0);
    }
    assert_eq!(harness.leader.state.build_map(), map);
}

#[test]
fn control_shard_shrinks_when_one_of_five_servers_dies_and_stays_so_under_new_leader() {
    let mut harness = Harness::start(5);
    harness.live_servers.remove(&StoreId(4));
    harness.run_for_seconds(40.0);
    assert!(is_fully_replicated(&mut harness));
    let placement = harness.get_status().shards.remove(0).placement;
    assert_eq!(placement.members.len(), 3);
    harness.change_leader();
    harness.run_for_seconds(40.0);
    assert_eq!(harness.get_status().shards[0].placement, placement);
}

#[test]
fn new_store_replaces_silent_one_of_same_name_without_delay() {
    let mut harness = Harness::start(3);
    harness.live_servers.remove(&StoreId(2));
    harness.start_server(9, 2);
    harness.run_for_seconds(8.0);
    assert_eq!(count_replicas(&harness, 9), 25);
    assert_eq!(harness.get_status().servers.len(), 3);
    assert_eq!(harness.leader.state.build_map().lost_stores, []);
}

#[test]
fn nothing_is_repaired_while_most_servers_are_silent() {
    let mut harness = Harness::start(9);
    let map = harness.leader.state.build_map();
    harness.live_servers.retain(|store, _| store.0 < 4);
    harness.run_for_seconds(300.0);
    assert_eq!(harness.leader.state.build_map(), map);
}

#[test]
fn lost_rack_with_most_servers_is_repaired_after_the_delay() {
    let mut harness = Harness::start(3);
    for store in (3..7).map(StoreId) {
        let descriptor = ServerDescriptor { store, name: store.to_string(), rack: "large".into() };
        harness.live_servers.insert(store, descriptor);
    }
    harness.run_for_seconds(30.0);
    harness.live_servers.retain(|_, server| server.rack != "large");
    harness.run_for_seconds(29.0);
    assert!(!is_fully_replicated(&mut harness));
    harness.run_for_seconds(10.0);
    assert!(is_fully_replicated(&mut harness));
}

#[test]
fn nothing_is_repaired_while_servers_of_cold_start_keep_arriving() {
    let mut harness = Harness::start(9);
    let map = harness.leader.state.build_map();
    harness.live_servers.clear();
    harness.change_leader();
    for store in 0..9 {
        harness.start_server(store, store);
        harness.run_for_seconds(20.0);
    }
    assert_eq!(harness.leader.state.build_map(), map);
}

#[test]
fn drained_server_is_emptied_and_stays_removed() {
    let mut harness = Harness::start(5);
    change_server(&mut harness, 4, ServerChange::Drain).unwrap();
    harness.run_for_seconds(5.0);
    change_server(&mut harness, 4, ServerChange::Remove).unwrap();
    harness.run_for_seconds(5.0);
    let status = harness.get_status();
    assert_eq!((status.servers.len(), status.removed_servers.len()), (4, 1));
    assert!(is_fully_replicated(&mut harness));
}

#[test]
fn server_that_is_declared_lost_is_published_and_repaired_at_once() {
    let mut harness = Harness::start(4);
    harness.live_servers.remove(&StoreId(3));
    change_server(&mut harness, 3, ServerChange::DeclareLost { is_running: false }).unwrap();
    assert_eq!(harness.leader.state.build_map().lost_stores, [StoreId(3)]);
    harness.run_for_seconds(3.0);
    assert_eq!(count_replicas(&harness, 3), 0);
}

#[test]
fn stopped_server_that_is_declared_lost_leaves_the_control_shard_without_a_spare_server() {
    let mut harness = Harness::start(3);
    let count_control_members =
        |harness: &mut Harness| harness.get_status().shards[0].placement.members.len();
    change_server(&mut harness, 2, ServerChange::DeclareLost { is_running: true }).unwrap();
    harness.run_for_seconds(5.0);
    assert_eq!(count_control_members(&mut harness), 3);

    harness.live_servers.remove(&StoreId(2));
    harness.run_for_seconds(5.0);
    assert_eq!((count_control_members(&mut harness), count_replicas(&harness, 2)), (2, 24));

    harness.start_server(2, 2);
    change_server(&mut harness, 2, ServerChange::Activate).unwrap();
    harness.run_for_seconds(5.0);
    assert!(count_replicas(&harness, 2) == 25 && is_fully_replicated(&mut harness));
}

#[test]
fn only_a_server_without_heartbeats_is_reported_as_silent() {
    let mut harness = Harness::start(4);
    let list_silent_stores = |harness: &Harness| {
        let (cluster, now) = (harness.leader.state.cluster(), harness.service.clock.now());
        harness.service.health.list_silent_stores(cluster, now)
    };
    harness.live_servers.remove(&StoreId(3));
    harness.run_for_seconds(4.0);
    assert_eq!(list_silent_stores(&harness), [StoreId(3)]);
    harness.change_leader();
    assert_eq!(list_silent_stores(&harness), []);
    harness.run_for_seconds(4.0);
    assert_eq!(list_silent_stores(&harness), [StoreId(3)]);
}

const FAILING_SHARD: ShardId = ShardId::tuple(0);

fn list_members(harness: &Harness) -> Vec<Member> {
    harness.leader.state.cluster().placements()[&FAILING_SHARD].placement.members.clone()
}

fn report_failure(harness: &mut Harness, member: Member) {
    harness.failed_replicas.insert(member.store, vec![(FAILING_SHARD, member.replica)]);
}

#[test]
fn failed_replica_is_replaced_with_or_without_a_spare_server() {
    for server_count in [3, 4] {
        let mut harness = Harness::start(server_count);
        let old_members = list_members(&harness);
        report_failure(&mut harness, old_members[2]);
        harness.run_for_seconds(2.0);
        let mut members = list_members(&harness);
        assert_eq!(members.len(), 3);
        members.retain(|member| old_members.contains(member));
        assert_eq!(members, old_members[..2]);
    }
}

#[test]
fn current_voter_is_not_replaced_for_the_failure_of_an_old_copy_of_its_store() {
    let mut harness = Harness::start(4);
    let old_members = list_members(&harness);
    let Member { replica, store } = old_members[2];
    for _tick in 0..100 {
        let heartbeat = harness.build_heartbeat(harness.live_servers[&store].clone());
        let failed_replicas = vec![(FAILING_SHARD, replica)];
        harness.call_control(ControlRequest::ServerHeartbeat(ServerHeartbeat {
            failed_replicas,
            ..heartbeat
        }));
        harness.run_for_seconds(SERVERS.tick_interval.as_secs_f64());
    }
    assert_eq!(list_members(&harness), old_members);
}

#[test]
fn replica_that_fails_after_every_replacement_is_replaced_ever_more_rarely() {
    let mut harness = Harness::start(3);
    let mut replicas = BTreeSet::new();
    for _second in 0..600 {
        let member = list_members(&harness).into_iter().find(|own| own.store == StoreId(2));
        member.into_iter().for_each(|member| report_failure(&mut harness, member));
        replicas.extend(member);
        harness.run_for_seconds(1.0);
    }
    assert!((8..=12).contains(&replicas.len()), "{replicas:?}");
}

#[test]
fn server_gets_its_first_map_only_from_a_confirmed_leader() {
    let mut harness = Harness::start(3);
    let heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(1)].clone());
    let directory = Some(Default::default());
    let heartbeat = ServerHeartbeat { map_version: MapVersion(0), directory, ..heartbeat };
    let request = ControlRequest::ServerHeartbeat(heartbeat);
    let origin = Origin { connection: ConnectionId(0), request: RequestId(0) };
    harness.service.handle_request(&mut harness.leader, origin, request.clone().into());
    assert!(!harness.leader.replies.contains_key(&origin));
    let ControlResponse::Heartbeat(reply) = harness.call_control(request) else { panic!() };
    assert!(reply.directory.unwrap().map.is_some());
}

#[test]
fn store_with_an_unknown_placement_is_refused_only_by_a_confirmed_leader() {
    let (mut harness, store, shard) = (Harness::start(3), StoreId(9), ShardId::tuple(0));
    let server = ServerDescriptor { store, name: "added".into(), rack: "added".into() };
    let mut heartbeat = harness.build_heartbeat(server);
    let version = harness.leader.state.cluster().placements()[&shard].placement.version;
    heartbeat.placement_versions.insert(shard, version.next());
    let request = ControlRequest::ServerHeartbeat(heartbeat);
    let origin = Origin { connection: ConnectionId(0), request: RequestId(0) };
    harness.service.handle_request(&mut harness.leader, origin, request.clone().into());
    assert!(!harness.leader.replies.contains_key(&origin));

    let response = harness.call_control(request);

    let expected = HeartbeatReply { abandoned_replica: Some(shard), ..Default::default() };
    assert_eq!(response, ControlResponse::Heartbeat(expected));
    assert!(!harness.leader.state.cluster().servers().contains_key(&store));
}

#[test]
fn of_two_concurrent_declarations_that_would_end_a_majority_one_is_refused() {
    let mut harness = Harness::start(3);
    harness.run_for_seconds(2.0);
    let change = ServerChange::DeclareLost { is_running: true };
    let [first, second] =
        [1, 2].map(|store| ControlRequest::ChangeServer { store: StoreId(store), change });
    let origin = Origin { connection: ConnectionId(0), request: RequestId(0) };
    harness.service.handle_request(&mut harness.leader, origin, first.into());

    assert_eq!(harness.call(second.clone()), Err(Refusal::Busy(BusyCause::Overloaded)));

    assert!(matches!(harness.call_control(second), ControlResponse::NoMajority(_)));
    assert_eq!(harness.leader.state.build_map().lost_stores, [StoreId(1)]);
}

#[test]
fn heartbeat_reply_has_only_the_rows_that_have_changed() {
    let mut harness = Harness::start(12);
    let (mut map, mut routes) = (MapCopy::default(), TableCopy::default());
    let mut request_update = |harness: &mut Harness| {
        let digests = DirectoryDigests {
            map: map.get_digests(),
            routes: routes.get_digest(),
            ..Default::default()
        };
        let heartbeat = ServerHeartbeat {
            map_version: MapVersion(1),
            directory: Some(digests.into()),
            replicas: Vec::new(),
            ..harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone())
        };
        let response = harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
        let ControlResponse::Heartbeat(reply) = response else { panic!("{response:?}") };
        let update = reply.directory.unwrap();
        let length =
            tuplelog_protocol::codec::measure_encoded_length(&(&update.map, &update.routes));
        assert!(routes.apply_update(update.routes));
        (map.apply_update(update.map.unwrap()), length)
    };
    let (first_map, first_length) = request_update(&mut harness);
    assert_eq!(first_map, Some(harness.leader.state.build_map()));

    let (store, change) = (StoreId(11), ServerChange::Drain);
    harness.call(ControlRequest::ChangeServer { store, change }).unwrap();

    let (second_map, second_length) = request_update(&mut harness);
    assert_eq!(second_map, Some(harness.leader.state.build_map()));
    assert_ne!(second_map.unwrap().placements, first_map.unwrap().placements);
    assert!(2 * second_length < first_length, "{second_length} of {first_length} bytes");
}
