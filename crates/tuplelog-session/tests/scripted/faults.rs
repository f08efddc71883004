//! The open, fatal errors, deadlines and leases.

use std::time::Duration;

use tuplelog_protocol::call::Gathered;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::ids::{Digest, Incarnation, JobId, ShardId, ShardKind, Term};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::message::{Refusal, Request, Response, ServerMessage};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};
use tuplelog_session::{Call, Durability, Endpoint, Error, Event, Session, SessionOptions};

use crate::script::{SERVER, Script, Sent, create_opened, create_options, create_take, inline};

fn create_options_with_deadline() -> SessionOptions {
    SessionOptions { deadline: Some(Duration::from_secs(5)), ..create_options() }
}

#[test]
fn open_repeats_its_token_with_the_current_incarnation() {
    let get_open = |sent: &Sent| match sent.get_control_request() {
        ControlRequest::Open(open, _) => (open.expected_incarnation, open.token),
        request => panic!("{request:?}"),
    };
    let mut script = Script::new(create_options());
    let first = script.take_request();
    script.reply(&first, ControlResponse::IncarnationChanged(Incarnation(4)).into());
    assert_eq!(get_open(&script.take_request()), (Incarnation(4), get_open(&first).1));
}

#[test]
fn invalid_name_is_refused_before_the_open() {
    let script = Script::open();
    let result = Session::new(SessionOptions::new("ocean", "line\nbreak", 1), script.now);
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
}

#[test]
fn fenced_session_refuses_everything_and_goes_silent() {
    let opened = Opened { job: Some(JobId(1)), ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    let put = script.take_request();
    script.deliver(put.id, Err(Refusal::Fenced { current: Incarnation(2) }));
    script.session.fail(Error::Authentication("a later error".into()));
    let error = script.take_failure();
    assert_eq!(error, Error::Fenced { process: "worker".into(), current: Incarnation(2) });
    assert_eq!(script.session.start_call(script.now, Call::Finish), Err(error.clone()));
    assert_eq!(
        script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual),
        Err(error)
    );
    assert_eq!(script.session.poll_timeout(), None);
}

#[test]
fn response_of_the_wrong_kind_is_fatal() {
    for response in
        [Response::Hint { idle_taker_count: 0 }, Response::Done, Response::Determinants(Vec::new())]
    {
        let mut script = Script::open();
        script.start_call(create_take(template!["lock", ANY], None));
        let take = script.take_request();
        script.reply(&take, response);
        assert!(matches!(script.take_failure(), Error::InvalidResponse(_)));
    }
}

#[test]
fn deadline_counts_unavailability_but_not_waiting_for_a_tuple() {
    for template in [template!["lock", ANY], template![ANY, ANY]] {
        let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
        script.start_call(create_take(template, None));
        script.advance_time(Duration::from_secs(600));
        assert_eq!(script.take_events(), []);
        assert_eq!(script.session.poll_warning(), None);
        script.is_reachable = false;
        script.advance_time(Duration::from_secs(6));
        assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
    }
}

#[test]
fn deadline_applies_to_the_open() {
    let mut script = Script::new(create_options_with_deadline());
    script.is_reachable = false;
    script.advance_time(Duration::from_secs(6));
    assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
}

#[test]
fn deadline_applies_to_each_phase_of_an_open_whose_leader_does_not_answer() {
    let options = create_options_with_deadline;
    for mut script in [Script::new(options()), Script::start(options(), create_opened(2))] {
        script.advance_time(Duration::from_secs(6));
        assert!(script.take_failure().to_string().contains("its leader does not answer"));
    }
}

#[test]
fn deadline_applies_to_a_blocked_take_whose_leader_hangs() {
    for template in [template!["lock", ANY], template![ANY, ANY]] {
        let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
        script.start_call(create_take(template, None));
        script.advance_time(Duration::from_secs(60));
        script.is_hung = true;
        script.advance_time(Duration::from_secs(4));
        assert_eq!(script.take_events(), []);
        script.advance_time(Duration::from_secs(3));
        assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
    }
}

#[test]
fn slow_upload_that_makes_progress_outlasts_the_deadline() {
    let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
    script.start_call(Call::Put(vec![tuple!["block", vec![0_u8; 3 * CHUNK_BYTES]]]));
    let chunks = script.take_requests();
    assert!(chunks.len() > 1);
    for chunk in chunks {
        script.advance_time(Duration::from_secs(4));
        script.reply(&chunk, Response::Done);
    }
    assert_eq!(script.take_events(), []);
}

#[test]
fn call_without_a_deadline_warns_and_outlasts_an_outage() {
    let mut script = Script::open();
    script.is_reachable = false;
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    let put = script.take_request();
    script.advance_time(Duration::from_secs(6));
    assert!(script.session.poll_warning().unwrap().contains("no leader with a majority"));
    script.advance_time(Duration::from_secs(20));
    assert_eq!(script.session.poll_warning(), None);
    script.advance_time(Duration::from_secs(3600));
    script.reply(&put, Response::Done);
    script.take_output();
}

#[test]
fn only_a_process_with_a_job_renews_a_lease() {
    for (job, expected_counts) in [(None, 0..=0), (Some(JobId(1)), 9..=12)] {
        let mut script = Script::open_with(create_options(), Opened { job, ..create_opened(1) });
        script.advance_time(Duration::from_secs(20));
        assert!(expected_counts.contains(&script.lease_renewals.len()));
    }
}

#[test]
fn completed_call_leaves_no_timer_within_the_replay_budget() {
    let mut script = Script::open();
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    assert!(script.session.poll_timeout().is_some());
    let put = script.take_request();
    script.reply(&put, Response::Done);
    assert!(script.session.poll_timeout().unwrap() > script.now + Duration::from_secs(30));
}

#[test]
fn call_sends_a_renewal_that_is_nearly_due() {
    let opened = Opened { job: Some(JobId(1)), ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    script.assert_no_request();
    let renewal = script.lease_renewals.pop().unwrap();
    script.deliver(
        renewal,
        Ok(Response::LeaseRenewed { suspension_revision: None, handover_step: None }),
    );
    let due_at = script.session.poll_timeout().unwrap();
    script.advance_time(due_at - script.now - Duration::from_millis(100));
    assert_eq!(script.lease_renewals, []);
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    script.take_request();
    assert_eq!(script.lease_renewals.len(), 1);
}

#[test]
fn deadline_does_not_count_a_pause_of_the_process() {
    let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
    script.start_call(create_take(template!["lock", ANY], None));
    script.is_reachable = false;
    script.now += Duration::from_secs(600);
    script.advance_time(Duration::from_secs(4));
    assert_eq!(script.take_events(), []);
    assert_eq!(script.session.poll_warning(), None);
    script.advance_time(Duration::from_secs(2));
    assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
}

#[test]
fn deadline_expires_although_the_process_is_paused_repeatedly() {
    let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
    script.start_call(create_take(template!["lock", ANY], None));
    script.is_reachable = false;
    for _ in 0..4 {
        script.now += Duration::from_secs(2);
        script.advance_time(Duration::from_secs(2));
    }
    assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
}

#[test]
fn deadline_does_not_apply_to_a_blocked_take_whose_leader_answers_health_checks() {
    let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
    script.start_call(create_take(template!["lock", ANY], None));
    script.loses_route_queries = true;
    script.advance_time(Duration::from_secs(60));
    assert_eq!(script.take_events(), []);
}

#[test]
fn deadline_applies_to_a_flush_only_while_the_program_waits_for_it() {
    let mut script = Script::open_with(create_options_with_deadline(), create_opened(1));
    script.session.start_checkpoint(script.now, "state".into(), Durability::Eventual).unwrap();
    script.start_call(create_take(template!["lock", ANY], None));
    let take = script.take_matching(|request| matches!(request, Request::Call(_))).remove(0);
    script.advance_time(Duration::from_secs(60));
    assert_eq!(script.take_events(), []);
    script.reply_with_matches(&take, vec![inline(&tuple!["lock", 1])]);
    script.take_output();
    script.session.start_checkpoint(script.now, "state".into(), Durability::Immediate).unwrap();
    script.advance_time(Duration::from_secs(4));
    assert_eq!(script.take_events(), []);
    script.advance_time(Duration::from_secs(2));
    assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
}

#[test]
fn recovery_does_not_wait_for_the_fences_of_checkpoint_shards() {
    let mut opened = create_opened(2);
    opened.space.checkpoint_shard_count = 2;
    let checkpoint_shards = [0, 1].map(|number| ShardId { kind: ShardKind::Checkpoint, number });
    let mut script = Script::start(create_options_with_deadline(), opened);
    let routes = checkpoint_shards.map(|shard| ShardRoute {
        shard,
        term: Term(1),
        leader: Some(SERVER),
        replicas: vec![SERVER],
    });
    script.session.handle_message(script.now, SERVER, ServerMessage::LeadersChanged(routes.into()));
    script.advance_time(Duration::from_millis(10));
    let page = Gathered { incarnation: script.session.incarnation(), ..Gathered::default() };
    let awaited = script.take_requests();
    awaited.iter().for_each(|request| script.reply(request, Response::Gathered(page.clone())));
    let unanswered = script.take_matching(|request| matches!(request, Request::Fence(_)));
    let kinds = Vec::from_iter(unanswered.iter().map(|fence| fence.shard.kind));
    assert_eq!(kinds, [ShardKind::Checkpoint; 2]);
    script.answer_fences(|_| unreachable!());
    assert!(matches!(script.take_events()[..], [Event::Opened { .. }]));

    script.advance_time(Duration::from_secs(10));
    script.reply(&unanswered[0], Response::Gathered(page));
    assert_eq!(script.take_events(), []);
}

#[test]
fn download_outlasts_the_deadline_only_while_bytes_arrive() {
    let (mark, call_hash) = Default::default();
    let (length, digest) = (3 * CHUNK_BYTES as u64, Digest([0; 16]));
    let checkpoint =
        Some(CheckpointManifest { mark, call_hash, length, digest, is_streamed: false });
    let opened = Opened { checkpoint, ..create_opened(2) };
    let mut script = Script::start(create_options_with_deadline(), opened);
    let fetches = script.take_matching(|request| matches!(request, Request::FetchChunk(..)));
    script.answer_fences(|_| Gathered::default());
    for _ in 0..5 {
        script.advance_time(Duration::from_secs(4));
        script.session.handle_partial_message(script.now, SERVER);
    }
    script.advance_time(Duration::from_secs(4));
    script.reply(&fetches[0], Response::Payloads(vec![Some(Payload(vec![0; CHUNK_BYTES].into()))]));
    script.advance_time(Duration::from_secs(4));
    assert_eq!(script.take_events(), []);
    script.advance_time(Duration::from_secs(2));
    assert!(matches!(script.take_failure(), Error::Unavailable { .. }));
}
