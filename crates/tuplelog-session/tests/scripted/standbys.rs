//! The promotion of a standby that computes and makes no call.

use std::time::Duration;

use tuplelog_protocol::call::Gathered;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::ids::{AssignmentEpoch, ShardId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_protocol::tuple;
use tuplelog_session::{Call, Durability, Event, SessionOptions};

use crate::finishes::commit_flush;
use crate::rollback::{create_lock_take, list_repeated_fences, run_take, take_fenced_shards};
use crate::script::{PROCESS, Script, Sent, create_opened, create_options};

/// Opens a standby with an empty log.
pub fn open_standby() -> Script {
    open_standby_with(create_opened(1), |_| Gathered::default())
}

fn open_standby_with(opened: Opened, get_page: impl Fn(ShardId) -> Gathered) -> Script {
    let standby = Some(AssignmentId { process: PROCESS, epoch: AssignmentEpoch(2) });
    let options = SessionOptions { assignment: standby, standby, ..create_options() };
    let mut script = Script::start(options, opened);
    for _ in 0..2 {
        for gather in script.take_requests() {
            script.reply(&gather, Response::Gathered(get_page(gather.shard)));
        }
    }
    assert_eq!(script.take_events(), [Event::Opened { restored_checkpoint: None }]);
    script
}

/// Opens a standby, and returns the promotion that it sends after a lease.
pub fn start_promotion() -> (Script, Sent) {
    let mut script = open_standby();
    script.advance_time(Duration::from_secs(9));
    script.assert_no_request();
    script.advance_time(Duration::from_secs(1));
    let promotion = script.take_request();
    assert!(matches!(promotion.get_control_request(), ControlRequest::Promote(_)));
    (script, promotion)
}

#[test]
fn standby_without_calls_is_promoted_after_a_lease_and_then_saves_checkpoints() {
    let (mut script, promotion) = start_promotion();
    script.reply(&promotion, ControlResponse::Opened(create_opened(2)).into());
    script.answer_fences(|_| Gathered::default());
    assert_eq!(script.take_events(), [Event::Promoted]);
    script.advance_time(Duration::from_secs(30));
    assert!(script.is_checkpoint_due());
    let id = script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual);
    assert!(id.unwrap().is_some());
}

#[test]
fn retention_limit_spares_a_program_that_could_save_nothing_during_such_a_promotion() {
    let (take, page) = run_take(&mut Script::open());
    let get_page = |shard| if shard == take.shard { page.clone() } else { Gathered::default() };
    let create_limited = |incarnation| {
        let mut opened = create_opened(incarnation);
        opened.space.settings.limits.retention_limit_bytes = 1;
        opened
    };
    for follows_schedule in [true, false] {
        let mut script = open_standby_with(create_limited(1), get_page);
        script.start_call(create_lock_take());
        script.take_output();
        script.advance_time(Duration::from_secs(10));
        let promotion = script.take_request();
        if follows_schedule {
            assert!(!script.is_checkpoint_due());
        } else {
            let id =
                script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual);
            assert_eq!(id, Ok(None));
        }

        script.start_call(create_lock_take());
        script.reply(&promotion, ControlResponse::Opened(create_limited(2)).into());
        script.answer_fences(get_page);

        assert_eq!(script.session.failure(), None);
        if !follows_schedule {
            commit_flush(&mut script);
        }
        let calls = script.take_matching(|request| matches!(request, Request::Call(_)));
        assert_eq!(Vec::from_iter(calls.iter().map(|call| call.shard)), [take.shard]);
    }
}

#[test]
fn fence_from_a_position_is_repeated_as_a_plain_one_before_the_end_of_an_upgrade() {
    let (take, page) = run_take(&mut Script::open());
    let get_page = |shard| if shard == take.shard { page.clone() } else { Gathered::default() };
    let mut script = open_standby_with(create_opened(1), get_page);
    script.start_call(create_lock_take());
    script.take_output();
    script.start_call(create_lock_take());
    let promotion = script.take_request();
    script.reply(&promotion, ControlResponse::Opened(create_opened(2)).into());
    let fences = script.take_matching(|request| matches!(request, Request::FenceFrom(_)));
    assert_eq!(fences.len(), 3);

    fences.iter().for_each(|fence| script.deliver(fence.id, Err(Refusal::Unsupported)));

    script.answer_fences(get_page);
    script.take_request().get_call();
}

#[test]
fn fences_from_a_position_are_repeated_only_if_the_servers_still_have_the_promotion() {
    let (take, page) = run_take(&mut Script::open());
    let get_page = |shard| if shard == take.shard { page.clone() } else { Gathered::default() };
    let shards = Vec::from_iter(create_opened(2).space.shards());
    for (stored_incarnation, expected_shards) in [(2, &shards[..]), (1, &[])] {
        let mut script = open_standby_with(create_opened(1), get_page);
        script.start_call(create_lock_take());
        script.take_output();
        script.start_call(create_lock_take());
        let promotion = script.take_request();
        script.reply(&promotion, ControlResponse::Opened(create_opened(2)).into());
        let fences = script.take_matching(|request| matches!(request, Request::FenceFrom(_)));
        assert_eq!(fences.len(), 3);
        let chunk_shards = [0, 1].map(ShardId::chunk);
        assert_eq!(take_fenced_shards(&mut script), chunk_shards);

        let row = ControlResponse::Opened(create_opened(stored_incarnation));
        let responses = [Response::Gathered(page.clone()), row.into()];
        assert_eq!(list_repeated_fences(&mut script, &responses), expected_shards);
    }
}

#[test]
fn r23_call_during_such_a_promotion_waits_for_the_fences() {
    for call in [Call::Put(vec![tuple!["lock", 1]]), Call::Finish] {
        let (mut script, promotion) = start_promotion();
        script.reply(&promotion, ControlResponse::Opened(create_opened(2)).into());
        let fences = script.take_requests();
        let id = script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual);
        assert_eq!(id, Ok(None));
        script.start_call(call.clone());
        script.assert_no_request();
        let page = Gathered { incarnation: script.session.incarnation(), ..Gathered::default() };
        fences.iter().for_each(|fence| script.reply(fence, Response::Gathered(page.clone())));
        script.assert_no_request();
        script.answer_fences(|_| Gathered::default());
        if call == Call::Finish {
            commit_flush(&mut script);
        }
        let request = script.take_request();
        script.reply(&request, Response::Done);
        script.take_output();
    }
}
