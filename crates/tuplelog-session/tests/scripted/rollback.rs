//! A session whose servers may have been restored from a backup.

use std::time::Duration;

use tuplelog_protocol::call::{Determinant, Gathered, LastCall};
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::ids::{Incarnation, ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, Refusal, Request, Response, ServerMessage,
};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, Durability, Endpoint, Error, Event};

use crate::payloads::accept_chunks;
use crate::script::{
    SERVER, Script, Sent, create_opened, create_options, create_take, inline, is_report,
};

pub fn create_lock_take() -> Call {
    create_take(template!["lock", ANY], None)
}

/// Completes a take, and returns it with the page that its shard then has.
pub fn run_take(script: &mut Script) -> (Sent, Gathered) {
    script.start_call(create_lock_take());
    let take = script.take_request();
    let determinant = script.reply_with_matches(&take, vec![inline(&tuple!["lock", 1])]);
    script.take_output();
    let Determinant { sequence, call_hash, .. } = determinant;
    let page = Gathered {
        incarnation: Incarnation(1),
        last_call: LastCall { sequence, call_hash },
        determinants: vec![determinant],
        ..Gathered::default()
    };
    (take, page)
}

/// Starts a put, and answers the check that must precede it with `response`.
#[track_caller]
fn answer_check(script: &mut Script, response: Response) {
    script.start_call(Call::Put(vec![tuple!["lock", 2]]));
    script.assert_no_call();
    script.advance_time(Duration::from_millis(100));
    let check = script.take_request();
    script.reply(&check, response);
}

impl Script {
    fn break_connection(&mut self) {
        self.session.handle_disconnect(self.now, StoreId(1), Channel::Interactive);
    }

    #[track_caller]
    fn assert_no_call(&mut self) {
        let calls = self.take_matching(|request| matches!(request, Request::Call(_)));
        assert!(calls.is_empty(), "unexpected calls: {calls:?}");
    }

    #[track_caller]
    fn assert_restore_detected(&mut self) {
        let error = self.take_failure();
        assert!(matches!(&error, Error::Refused(cause) if cause.contains("backup")), "{error}");
        self.assert_no_call();
    }

    #[track_caller]
    fn confirm_open(&mut self) {
        self.assert_no_call();
        let describe = self.take_request();
        self.reply(&describe, ControlResponse::Opened(create_opened(1)).into());
    }

    fn move_leader(&mut self, call: &Sent) {
        let (shard, store) = (call.shard, StoreId(2));
        let route = ShardRoute { shard, term: Term(2), leader: Some(store), replicas: vec![store] };
        self.session.handle_message(
            self.now,
            StoreId(1),
            ServerMessage::LeadersChanged(vec![route]),
        );
    }
}

#[test]
fn write_continues_after_a_restart_that_lost_nothing() {
    let mut script = Script::open();
    let (_, page) = run_take(&mut script);
    script.break_connection();
    answer_check(&mut script, Response::Gathered(page));
    script.confirm_open();
    script.take_request().get_call();
}

#[test]
fn write_needs_no_control_shard_if_its_server_is_older_than_the_open() {
    for (has_call, uptime_seconds) in [(true, 11), (false, 11), (true, 9), (false, 9)] {
        let mut script = Script::open();
        let page = has_call.then(|| run_take(&mut script).1);
        script.advance_time(Duration::from_secs(10));
        script.server_uptime = Duration::from_secs(uptime_seconds);
        script.break_connection();
        match page {
            Some(page) => answer_check(&mut script, Response::Gathered(page)),
            None => script.start_call(Call::Put(vec![tuple!["lock", 2]])),
        }
        let calls = script.take_matching(|request| matches!(request, Request::Call(_)));
        assert_eq!(calls.len(), usize::from(uptime_seconds > 10));
    }
}

#[test]
fn other_process_with_the_same_ids_and_calls_is_detected() {
    for has_call in [true, false] {
        let mut script = Script::open();
        let mut other = create_opened(1);
        other.lineage.add_incarnation(7);
        let page = has_call.then(|| run_take(&mut script).1);
        script.break_connection();
        if let Some(page) = page {
            answer_check(&mut script, Response::Gathered(page));
            script.assert_no_call();
            let describe = script.take_request();
            script.reply(&describe, ControlResponse::Opened(other).into());
        } else {
            answer_check(&mut script, ControlResponse::Opened(other).into());
        }
        script.assert_restore_detected();
    }
}

/// It is expected to fail; see journal/bugs/write-waits-for-restore-check.md.
#[test]
#[should_panic(expected = "the spawn waits")]
fn write_after_the_loss_of_all_connections_does_not_wait_for_the_shard_of_the_last_call() {
    let mut script = Script::open();
    run_take(&mut script);
    script.break_connection();
    script.start_call(Call::Spawn {
        name: "child".into(),
        command: vec!["true".into()],
        stream_count: 1,
        shape: Default::default(),
    });
    script.advance_time(Duration::from_secs(1));
    let spawns = script.take_matching(|request| matches!(request, Request::Control(_)));
    assert!(!spawns.is_empty(), "the spawn waits for a tuple shard");
}

#[test]
fn backup_from_during_a_blocked_take_is_detected() {
    let mut script = Script::open();
    let (_, page) = run_take(&mut script);
    script.break_connection();
    answer_check(&mut script, Response::Gathered(Gathered { determinants: Vec::new(), ..page }));
    script.assert_restore_detected();
}

#[test]
fn backup_that_lacks_a_spawn_is_detected() {
    let mut script = Script::open();
    script.start_call(Call::Spawn {
        name: "child".into(),
        command: vec!["true".into()],
        stream_count: 1,
        shape: Default::default(),
    });
    let spawn = script.take_request();
    script.reply(&spawn, Response::Done);
    script.break_connection();
    answer_check(&mut script, ControlResponse::Opened(create_opened(1)).into());
    script.assert_restore_detected();
}

#[test]
fn backup_that_lacks_a_replayed_call_or_the_open_is_detected() {
    let (take, page) = run_take(&mut Script::open());
    for restored_page in [Gathered::default(), page.clone()] {
        let mut script = Script::start(create_options(), create_opened(2));
        script.answer_fences(
            |shard| if shard == take.shard { page.clone() } else { Gathered::default() },
        );
        script.start_call(create_lock_take());
        script.take_output();
        script.break_connection();
        answer_check(&mut script, Response::Gathered(restored_page));
        script.assert_restore_detected();
    }
}

#[test]
fn backup_that_lacks_the_fence_of_a_chunk_shard_is_detected() {
    let (_, page) = run_take(&mut Script::open());
    let row = Gathered { determinants: Vec::new(), ..page };
    let mut script = Script::start(create_options(), create_opened(2));
    script.answer_fences(|shard| match shard == ShardId::chunk(0) {
        true => row.clone(),
        false => Gathered::default(),
    });
    script.break_connection();
    script.start_call(create_lock_take());
    script.advance_time(Duration::from_millis(100));
    let check = script.take_request();
    assert_eq!(check.shard, ShardId::chunk(0));

    script.reply(&check, Response::Gathered(row));

    script.assert_restore_detected();
}

#[test]
fn restore_is_detected_although_no_connection_has_reported_its_end() {
    let mut script = Script::open();
    let (take, _) = run_take(&mut script);
    script.move_leader(&take);
    script.is_reachable = false;
    answer_check(&mut script, Response::Gathered(Gathered::default()));
    script.assert_restore_detected();
}

#[test]
fn answer_that_may_precede_a_pause_of_the_program_verifies_no_connection() {
    for is_restored in [true, false] {
        let mut script = Script::open();
        let (_, page) = run_take(&mut script);
        script.break_connection();
        answer_check(&mut script, Response::Gathered(page.clone()));
        script.now += Duration::from_secs(60);
        script.confirm_open();

        script.assert_no_call();
        let check = script.take_request();
        if is_restored {
            script.reply(&check, Response::Gathered(Gathered::default()));
            script.assert_restore_detected();
        } else {
            script.reply(&check, Response::Gathered(page));
            script.confirm_open();
            script.take_request().get_call();
        }
    }
}

#[test]
fn new_connection_needs_no_shard_while_an_old_one_answers() {
    let mut script = Script::open();
    let (take, _) = run_take(&mut script);
    script.move_leader(&take);
    script.start_call(Call::Put(vec![tuple!["lock", 2]]));
    script.take_request().get_call();
}

#[test]
fn flush_stores_its_chunks_again_if_the_backup_may_lack_them() {
    for has_call in [true, false] {
        let mut script = Script::open();
        let page = has_call.then(|| run_take(&mut script).1);
        script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual).unwrap();
        let chunks = accept_chunks(&mut script);
        let _lost_commit = script.take_request();
        script.break_connection();
        script.advance_time(Duration::from_secs(1));
        if let Some(page) = page {
            let check = script.take_request();
            script.reply(&check, Response::Gathered(page));
        }
        script.confirm_open();
        assert_eq!(accept_chunks(&mut script), chunks);
        let commit = script.take_request();
        script.reply(&commit, Response::Done);
        assert!(matches!(script.session.poll_event(), Some(Event::CheckpointCommitted(_))));
    }
}

/// Interrupts a blocked take that has lost its connection, and returns the check that follows.
fn interrupt_disconnected_take(script: &mut Script) -> Sent {
    script.start_call(create_lock_take());
    script.take_request();
    script.break_connection();
    script.advance_time(Duration::from_millis(100));
    let _unanswered_check = script.take_request();
    script.session.fail(Error::Interrupted);
    let check = script.take_request();
    check.get_control_request();
    check
}

#[test]
fn take_is_revoked_after_a_restart_that_lost_nothing() {
    let mut script = Script::open();
    let check = interrupt_disconnected_take(&mut script);

    script.reply(&check, ControlResponse::Opened(create_opened(1)).into());

    let revocation = script.take_request();
    assert!(matches!(revocation.request, Request::Revoke(_)), "{revocation:?}");
    script.reply(&revocation, Response::Done);
    assert!(!script.session.is_withdrawing());
}

#[test]
fn interrupted_take_is_not_revoked_on_restored_servers() {
    let mut other = create_opened(1);
    other.lineage.add_incarnation(7);
    let refusal = Refusal::Invalid("no such process".into());
    for result in [Ok(ControlResponse::Opened(other).into()), Err(refusal)] {
        let mut script = Script::open();
        let check = interrupt_disconnected_take(&mut script);

        script.deliver(check.id, result);

        script.assert_no_request();
        assert!(!script.session.is_withdrawing());
    }
}

#[test]
fn take_that_detects_a_restore_is_not_revoked() {
    let mut script = Script::open();
    run_take(&mut script);
    script.start_call(create_lock_take());
    script.take_request();
    script.break_connection();
    script.advance_time(Duration::from_millis(100));

    for _ in 0..2 {
        let check = script.take_request();
        assert!(matches!(check.request, Request::Gather { .. }), "{check:?}");
        script.reply(&check, Response::Gathered(Gathered::default()));
    }

    script.assert_restore_detected();
    script.assert_no_request();
    assert!(!script.session.is_withdrawing());
}

#[test]
fn take_is_revoked_on_a_new_leader_although_the_old_one_is_silent() {
    let mut script = Script::open();
    script.start_call(create_lock_take());
    let take = script.take_request();
    script.is_reachable = false;
    script.move_leader(&take);

    script.session.fail(Error::Interrupted);
    script.assert_no_request();
    script.advance_time(Duration::from_millis(100));
    script.confirm_open();

    assert!(matches!(script.take_request().request, Request::Revoke(_)));
}

/// Returns the shards of the new requests, which must be plain fences.
pub fn take_fenced_shards(script: &mut Script) -> Vec<ShardId> {
    let requests = script.take_requests();
    assert!(requests.iter().all(|sent| matches!(sent.request, Request::Fence(_))), "{requests:?}");
    requests.iter().map(|sent| sent.shard).collect()
}

/// Breaks the connection, answers its check with `responses`, and returns the shards that are fenced again.
pub fn list_repeated_fences(script: &mut Script, responses: &[Response]) -> Vec<ShardId> {
    script.break_connection();
    script.advance_time(Duration::from_millis(100));
    for response in responses {
        let check = script.take_request();
        script.reply(&check, response.clone());
    }
    let transmits = std::iter::from_fn(|| script.session.poll_transmit());
    let mut shards = Vec::from_iter(transmits.filter_map(|sent| match sent.message.body {
        ClientMessageBody::Shard(shard, Request::Fence(_) | Request::FenceFrom(_)) => Some(shard),
        _ => None,
    }));
    shards.sort();
    shards
}

#[test]
fn fences_of_a_successor_are_repeated_only_if_the_servers_still_have_its_open() {
    let shards = Vec::from_iter(create_opened(2).space.shards());
    for opened in [
        create_opened(2),
        Opened { accepts_divergence: true, ..create_opened(2) },
        Opened { is_barrier_closed: true, ..create_opened(2) },
    ] {
        for (stored_incarnation, expected_shards) in [(2, &shards[..]), (1, &[])] {
            let mut script = Script::start(create_options(), opened.clone());
            let barrier_waits =
                script.take_matching(|request| matches!(request, Request::Control(_)));
            assert_eq!(barrier_waits.len(), usize::from(opened.is_barrier_closed));
            assert_eq!(take_fenced_shards(&mut script), shards);

            let row = ControlResponse::Opened(create_opened(stored_incarnation));
            assert_eq!(list_repeated_fences(&mut script, &[row.into()]), expected_shards);
        }
    }
}

#[test]
fn join_of_a_group_is_not_sent_to_restored_servers() {
    let opened = Opened { memberships: Some(Default::default()), ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    let mut other = create_opened(1);
    other.lineage.add_incarnation(7);
    script.break_connection();

    script.start_call(Call::JoinGroup(
        GroupSpec { name: "ocean".into(), rank: 0, size: 2 },
        Some(tuplelog_protocol::join::MemberList::new(&["worker".into(), "peer".into()], 0, 0)),
    ));

    let check = script.take_request();
    assert!(matches!(check.get_control_request(), ControlRequest::DescribeById { .. }));
    script.reply(&check, ControlResponse::Opened(other).into());
    script.assert_restore_detected();
    script.assert_no_request();
}

#[test]
fn frontier_is_not_reported_to_restored_servers() {
    let mut script = Script::start(create_options(), create_opened(2));
    for fence in script.take_requests() {
        let page = Gathered { incarnation: Incarnation(2), ..Gathered::default() };
        script.reply(&fence, Response::Gathered(page));
    }
    script.break_connection();
    script.advance_time(Duration::from_millis(100));
    assert!(script.take_matching(is_report).is_empty());

    script.confirm_open();

    script.assert_restore_detected();
    assert!(script.take_matching(is_report).is_empty());
}

#[test]
fn fences_of_a_recovery_ask_their_server_for_its_uptime_once() {
    let mut script = Script::new(create_options());
    let open = script.take_request();
    script.break_connection();
    script.reply(&open, ControlResponse::Opened(create_opened(2)).into());
    assert!(script.take_matching(|request| matches!(request, Request::Fence(_))).is_empty());
    assert_eq!(script.uptime_request_count, 1);
}

#[test]
fn fences_go_to_a_new_relay_only_if_the_servers_still_have_the_open() {
    let default_recovery = create_opened(2);
    let accepted_divergence = Opened { accepts_divergence: true, ..create_opened(2) };
    for opened in [default_recovery, accepted_divergence] {
        for (stored_incarnation, expected_count) in [(2, 4), (1, 0)] {
            let mut script = Script::new(create_options());
            let open = script.take_request();
            let routes = opened.space.shards().zip(100..).map(|(shard, id)| ShardRoute {
                shard,
                term: Term(2),
                leader: Some(StoreId(id)),
                replicas: vec![StoreId(id)],
            });
            let announcement = ServerMessage::LeadersChanged(routes.collect());
            script.session.handle_message(script.now, SERVER, announcement);
            script.break_connection();
            script.reply(&open, ControlResponse::Opened(opened.clone()).into());
            let check = script.take_request();

            script.reply(&check, ControlResponse::Opened(create_opened(stored_incarnation)).into());

            let relayed = std::iter::from_fn(|| script.session.poll_transmit())
                .filter(|sent| matches!(sent.message.body, ClientMessageBody::Forward(_)));
            assert_eq!(relayed.count(), expected_count);
        }
    }
}

#[test]
fn connection_of_a_large_put_opens_during_its_upload() {
    let mut script = Script::open();
    let routes = (0..3).map(ShardId::tuple).map(|shard| ShardRoute {
        shard,
        term: Term(2),
        leader: Some(StoreId(2)),
        replicas: vec![StoreId(2)],
    });
    script.session.handle_message(
        script.now,
        SERVER,
        ServerMessage::LeadersChanged(routes.collect()),
    );

    script.start_call(Call::Put(vec![tuple!["large", vec![0u8; 1 << 20]]]));

    assert_eq!(script.session.poll_expected_connection(), Some((StoreId(2), Channel::Interactive)));
}

#[test]
fn connection_opens_during_its_check_and_during_the_report_of_the_frontier() {
    let mut script = Script::open();
    let (take, page) = run_take(&mut script);
    script.break_connection();
    script.start_call(create_lock_take());
    script.assert_no_call();
    assert_eq!(script.session.poll_expected_connection(), Some((SERVER, Channel::Interactive)));

    let mut script = Script::start(create_options(), create_opened(2));
    let requests = script.take_requests();
    let (frontier_requests, others): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|request| request.shard == take.shard);
    let incarnation = Incarnation(2);
    script.reply(&frontier_requests[0], Response::Gathered(Gathered { incarnation, ..page }));
    script.move_leader(&take);
    for request in others {
        script.reply(&request, Response::Gathered(Gathered { incarnation, ..Gathered::default() }));
    }
    let leader = script.session.poll_expected_connection().map(|(store, _)| store);
    assert!(leader.is_some_and(|leader| leader != SERVER));
}

#[test]
fn connection_that_was_closed_as_idle_is_verified_again() {
    let mut script = Script::open();
    assert!(script.session.release_connection(SERVER, Channel::Interactive));

    script.start_call(Call::Put(vec![tuple!["item", 1]]));

    let check = script.take_request();
    assert!(matches!(check.get_control_request(), ControlRequest::DescribeById { .. }));
    assert!(!script.session.release_connection(SERVER, Channel::Interactive));
}
