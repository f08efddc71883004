//! The checkpoints and the pause with which a worker moves to another agent (R38).

use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::handover::HandoverStep::{self, Pause, Prepare};
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::tuple;
use tuplelog_session::{Call, Durability};

use crate::peer_checkpoints::{accept_save, commit_flush, open_with_agent, report_held};
use crate::script::{Script, Sent, create_opened, create_options};
use crate::worker::{STREAM_COUNT, Worker};

fn renew_lease(script: &mut Script, handover_step: Option<HandoverStep>) {
    while script.lease_renewals.is_empty() {
        script.advance_time(Duration::from_millis(100));
        script.take_matching(|_| false);
    }
    let renewal = script.lease_renewals.drain(..).next_back().unwrap();
    script
        .deliver(renewal, Ok(Response::LeaseRenewed { suspension_revision: None, handover_step }));
}

fn save_due_checkpoint(script: &mut Script) {
    assert!(script.is_checkpoint_due());
    script
        .session
        .start_checkpoint(script.now, Bytes::from("state"), Durability::Eventual)
        .unwrap();
}

fn hold_checkpoint(script: &mut Script) {
    let id = accept_save(script);
    report_held(script, id, Default::default());
}

fn start_put(script: &mut Script) {
    script.start_call(Call::Put(vec![tuple!["item"]]));
}

fn take_call(script: &mut Script) -> Option<Sent> {
    script.take_matching(|request| matches!(request, Request::Call(_))).pop()
}

#[track_caller]
fn take_offer(script: &mut Script, expected_step: HandoverStep, expected_counter: u64) -> Sent {
    let sent = script.take_request();
    let ControlRequest::OfferHandover(offer) = sent.get_control_request() else {
        panic!("{sent:?}")
    };
    assert_eq!((offer.step, offer.checkpoint.counter), (expected_step, expected_counter));
    sent
}

/// Returns a script that has been told to pause after it had prepared.
fn prepare_handover() -> Script {
    let mut script = open_with_agent();
    renew_lease(&mut script, Some(Prepare));
    save_due_checkpoint(&mut script);
    start_put(&mut script);
    let put = take_call(&mut script).unwrap();
    script.reply(&put, Response::Done);
    script.take_output();
    hold_checkpoint(&mut script);
    let offer = take_offer(&mut script, Prepare, 1);
    assert!(!script.is_checkpoint_due());
    script.reply(&offer, ControlResponse::Handover(Some(Pause)).into());
    script
}

#[test]
fn worker_sends_no_call_after_its_checkpoint_until_the_handover_is_cancelled() {
    let mut script = prepare_handover();
    save_due_checkpoint(&mut script);
    start_put(&mut script);
    script.advance_time(Duration::from_secs(2));
    script.assert_no_request();

    hold_checkpoint(&mut script);
    let offer = take_offer(&mut script, Pause, 2);
    for outdated_step in [Some(Prepare), None] {
        renew_lease(&mut script, outdated_step);
    }
    assert!(take_call(&mut script).is_none());

    script.reply(&offer, ControlResponse::Handover(None).into());
    assert!(take_call(&mut script).is_some());
}

#[test]
fn pause_ends_after_half_a_lease_and_the_checkpoint_is_still_offered() {
    let mut script = open_with_agent();
    renew_lease(&mut script, Some(Pause));
    save_due_checkpoint(&mut script);
    start_put(&mut script);
    script.advance_time(create_opened(1).lease / 2 - Duration::from_millis(1));
    assert!(take_call(&mut script).is_none());

    script.advance_time(Duration::from_millis(1));

    let put = take_call(&mut script).unwrap();
    script.reply(&put, Response::Done);
    hold_checkpoint(&mut script);
    take_offer(&mut script, Pause, 1);
}

#[test]
fn cancellation_before_the_offer_ends_the_pause() {
    let mut script = open_with_agent();
    renew_lease(&mut script, Some(Pause));
    save_due_checkpoint(&mut script);
    start_put(&mut script);
    assert!(take_call(&mut script).is_none());

    renew_lease(&mut script, None);

    assert!(take_call(&mut script).is_some());
}

#[test]
fn prepared_worker_that_is_blocked_offers_its_prepared_checkpoint() {
    let mut script = prepare_handover();
    script.advance_time(Duration::from_millis(1500));
    start_put(&mut script);
    take_call(&mut script).unwrap();
    script.advance_time(Duration::from_millis(999));
    let is_offer = |request: &Request| matches!(request, Request::Control(request) if matches!(**request, ControlRequest::OfferHandover(_)));
    assert!(script.take_matching(is_offer).is_empty());

    script.advance_time(Duration::from_millis(1));

    let offers = script.take_matching(is_offer);
    assert!(matches!(
        offers[0].get_control_request(),
        ControlRequest::OfferHandover(offer) if (offer.step, offer.checkpoint.counter) == (Pause, 1)
    ));
}

#[test]
fn worker_without_holders_offers_its_checkpoint_once_that_is_durable() {
    let opened = Opened { job: Some(JobId(1)), ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    renew_lease(&mut script, Some(Pause));
    save_due_checkpoint(&mut script);
    start_put(&mut script);

    commit_flush(&mut script);

    take_offer(&mut script, Pause, 1);
}

#[test]
fn every_stream_pauses_after_its_part_and_continues_after_a_cancellation() {
    let mut worker = Worker::open();
    renew_lease(&mut worker.streams[0], Some(Pause));
    assert!(!worker.is_checkpoint_due(), "the other streams do not know of the pause");
    worker.exchange_messages();
    assert!(worker.is_checkpoint_due());

    for index in 0..STREAM_COUNT {
        assert!(worker.offers.is_empty());
        worker.save_held_part(index, 10);
        start_put(&mut worker.streams[index]);
    }
    worker.advance_time(2);

    assert!(worker.streams.iter_mut().all(|stream| take_call(stream).is_none()));
    let [offer] = &worker.offers.clone()[..] else { panic!("{:?}", worker.offers) };
    worker.streams[0].reply(offer, ControlResponse::Handover(None).into());
    worker.exchange_messages();
    assert!(worker.streams.iter_mut().all(|stream| take_call(stream).is_some()));
}
