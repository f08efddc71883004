//! A put that waits beside the tuples that its own process pins.

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::message::{BusyCause, Refusal, Request, Response};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, Durability, Error};

use crate::script::{Script, Sent, create_take, inline};

/// Returns a session that has taken 2 MB.
fn open_with_pinned_tuples() -> Script {
    let mut script = Script::open();
    let item = tuple!["item", 0, Bytes::from(vec![0; 20_000])];
    for _ in 0..100 {
        script.start_call(create_take(template!["item", 0, ANY], None));
        let take = script.take_request();
        script.reply_with_matches(&take, vec![inline(&item)]);
        script.take_output();
    }
    script
}

fn start_put(script: &mut Script) -> Sent {
    script.start_call(Call::Put(vec![tuple!["result", 0]]));
    script.take_matching(|request| matches!(request, Request::Call(_))).remove(0)
}

/// Refuses `put` for `seconds`, and returns the quota checks of that time.
fn refuse_put(script: &mut Script, put: &Sent, seconds: u32) -> Vec<Sent> {
    for _ in 0..10 * seconds {
        script.deliver(put.id, Err(Refusal::Busy(BusyCause::Full)));
        script.advance_time(Duration::from_millis(100));
    }
    script.take_matching(|request| matches!(request, Request::CheckPutQuota { .. }))
}

#[test]
fn put_fails_once_the_control_shard_finds_that_it_can_never_fit() {
    let mut script = open_with_pinned_tuples();
    let put = start_put(&mut script);
    assert!(refuse_put(&mut script, &put, 19).is_empty());
    let [check] = refuse_put(&mut script, &put, 2).try_into().unwrap();
    assert!(matches!(
        check.request,
        Request::CheckPutQuota { pinned_bytes: 2_000_000..2_010_000, .. }
    ));
    script.reply(&check, Response::Done);
    let [check] = refuse_put(&mut script, &put, 21).try_into().unwrap();

    script.deliver(check.id, Err(Refusal::Invalid("can never fit".into())));

    assert!(matches!(script.take_failure(), Error::Refused(_)));
}

#[test]
fn admitted_put_ignores_the_late_answer_to_its_quota_check() {
    let mut script = open_with_pinned_tuples();
    let put = start_put(&mut script);
    let [check] = refuse_put(&mut script, &put, 21).try_into().unwrap();
    script.reply(&put, Response::Done);

    script.deliver(check.id, Err(Refusal::Invalid("can never fit".into())));

    assert_eq!(script.session.failure(), None);
}

#[test]
fn put_waits_for_a_flush_that_frees_the_pinned_tuples() {
    let mut script = open_with_pinned_tuples();
    script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual).unwrap();
    let put = start_put(&mut script);
    assert!(refuse_put(&mut script, &put, 60).is_empty());
}
