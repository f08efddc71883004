//! What a worker reports about its calls, and how often.

use std::time::Duration;

use tuplelog_protocol::cluster::WorkerActivity;
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{AssignmentEpoch, JobId, ProcessId, StoreId};
use tuplelog_protocol::job::{AssignmentId, StandbyMode};
use tuplelog_protocol::message::{Channel, ClientMessageBody, Response, ServerRequest};
use tuplelog_protocol::tuple;
use tuplelog_router::Endpoint;
use tuplelog_session::{Call, Durability, SessionOptions};

use crate::payloads::accept_chunks;
use crate::script::{Script, create_opened, create_options};

const WORKER: AssignmentId = AssignmentId { process: ProcessId(1), epoch: AssignmentEpoch(1) };
const STEP: Duration = Duration::from_millis(50);

fn open_worker(assignment: Option<AssignmentId>) -> Script {
    let options = SessionOptions { assignment, ..create_options() };
    Script::open_with(options, Opened { job: Some(JobId(1)), ..create_opened(1) })
}

/// Returns what the session sends to servers in the next `seconds`, in which nothing is answered.
fn collect_requests(script: &mut Script, seconds: u32) -> Vec<ServerRequest> {
    let mut requests = Vec::new();
    for _ in 0..seconds * 20 {
        script.now += STEP;
        script.session.handle_timeout(script.now);
        while let Some(transmit) = script.session.poll_transmit() {
            if let ClientMessageBody::Server(request) = &transmit.message.body {
                requests.push(request.clone());
            }
        }
    }
    requests
}

fn collect_activities(script: &mut Script, seconds: u32) -> Vec<WorkerActivity> {
    let requests = collect_requests(script, seconds).into_iter();
    let activities = requests.filter_map(|request| match request {
        ServerRequest::RenewLease(_, _, activity) => activity,
        _ => None,
    });
    activities.collect()
}

/// Returns the longest stall that is reported in the next 20 s.
fn measure_reported_stall(script: &mut Script) -> Option<Duration> {
    let stalls = collect_requests(script, 20).into_iter().flat_map(|request| match request {
        ServerRequest::ReportLinks(_, report) => report.stalled_workers,
        _ => Vec::new(),
    });
    stalls.map(|(_, stall)| stall).max()
}

#[test]
fn worker_reports_the_stall_of_a_call_and_not_that_of_an_upload() {
    let mut script = open_worker(Some(WORKER));
    script.session.start_checkpoint(script.now, vec![1].into(), Durability::Eventual).unwrap();
    assert_eq!(script.take_requests().len(), 1, "the chunk is sent");
    script.session.handle_disconnect(script.now, StoreId(77), Channel::Interactive);
    assert_eq!(measure_reported_stall(&mut script), Some(Duration::ZERO));
    assert!(!script.session.poll_isolation());
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    assert_eq!(measure_reported_stall(&mut script).unwrap().as_secs(), 19);
    assert!(script.session.poll_isolation());
}

#[test]
fn worker_reports_a_stall_although_no_connection_has_failed() {
    let mut script = open_worker(Some(WORKER));
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    assert_eq!(measure_reported_stall(&mut script).unwrap().as_secs(), 19);
}

#[test]
fn handle_without_an_assignment_signals_no_isolation() {
    let mut script = open_worker(None);
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    script.session.handle_disconnect(script.now, StoreId(77), Channel::Interactive);
    assert_eq!(measure_reported_stall(&mut script), None);
    assert!(!script.session.poll_isolation());
}

#[test]
fn waited_checkpoint_is_a_call_until_it_has_committed() {
    let mut script = open_worker(Some(WORKER));
    script.session.start_checkpoint(script.now, vec![1].into(), Durability::Immediate).unwrap();
    accept_chunks(&mut script);
    let commit = script.take_request();
    let activity = collect_activities(&mut script, 30).pop().unwrap();
    assert_eq!(
        (activity.time_since_call, activity.time_in_call.as_secs() / 10),
        (Duration::ZERO, 2)
    );
    script.reply(&commit, Response::Done);
    let activity = collect_activities(&mut script, 30).pop().unwrap();
    assert_eq!(
        (activity.time_since_call.as_secs() / 10, activity.time_in_call),
        (2, Duration::ZERO)
    );
}

#[test]
fn pause_of_the_process_is_no_time_since_its_last_call() {
    let mut script = open_worker(Some(WORKER));
    collect_requests(&mut script, 1);
    script.now += Duration::from_secs(7);
    let activities = collect_activities(&mut script, 1);
    assert!(activities.last().unwrap().time_since_call <= Duration::from_secs(1), "{activities:?}");
}

#[test]
fn renewals_follow_the_lease_whether_or_not_they_are_forwarded() {
    let lease = Duration::from_secs(3);
    let opened = Opened { job: Some(JobId(1)), lease, ..create_opened(1) };
    let mut script = Script::open_with(create_options(), opened);
    let renewed = Response::LeaseRenewed { suspension_revision: None, handover_step: None };
    for response in [renewed, Response::Done] {
        script.assert_no_request();
        let renewal = script.lease_renewals.pop().unwrap();
        script.deliver(renewal, Ok(response));
        script.advance_time(lease / 10);
        assert_eq!(script.lease_renewals.len(), 0);
        script.advance_time(lease / 4 - lease / 10);
        assert_eq!(script.lease_renewals.len(), 1);
    }
}

#[test]
fn unconfirmed_renewal_of_a_worker_with_hot_standbys_is_repeated_once() {
    for (standby_mode, is_confirmed, expected_count) in
        [(StandbyMode::Hot, false, 1), (StandbyMode::Hot, true, 0), (StandbyMode::Cold, false, 0)]
    {
        let opened = Opened { job: Some(JobId(1)), standby_mode, ..create_opened(1) };
        let mut script = Script::open_with(create_options(), opened);
        script.assert_no_request();
        let renewal = script.lease_renewals.pop().unwrap();
        if is_confirmed {
            let renewed = Response::LeaseRenewed { suspension_revision: None, handover_step: None };
            script.deliver(renewal, Ok(renewed));
        }
        for duration_ms in [150, 700] {
            script.advance_time(Duration::from_millis(duration_ms));
            assert_eq!(script.lease_renewals.len(), expected_count, "{standby_mode:?}");
        }
    }
}

#[test]
fn progress_timeout_runs_from_the_start_of_an_exchange_and_again_from_its_wait() {
    let mut script = open_worker(Some(WORKER));
    script.start_call(Call::Put(vec![tuple!["lock", 1]]));
    script.session.set_computing(script.now, true);
    let put = script.take_request();
    let measure_time =
        |script: &mut Script| collect_activities(script, 30).pop().unwrap().time_since_call;
    assert_eq!(measure_time(&mut script).as_secs() / 10, 2);
    script.reply(&put, Response::Done);
    measure_time(&mut script);
    script.session.set_computing(script.now, false);
    assert_eq!(measure_time(&mut script).as_secs() / 10, 2);
}
