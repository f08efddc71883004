use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::{JobChange, RecoveryProgress};
use tuplelog_protocol::ids::{CallHash, CheckpointId, Digest, Sequence};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::parts::CommitKind;

use super::leases::start_job;
use super::*;

/// One server admits 16 due flushes of this length.
const LENGTH: u64 = CHUNK_BYTES as u64;

fn request_admission(harness: &mut Harness) -> (FlushRequest, Origin) {
    let Opened { process, incarnation, .. } =
        harness.open_process(&format!("worker-{}", harness.request_count), None);
    let deadline = Duration::ZERO;
    let request = FlushRequest {
        process,
        incarnation,
        length: LENGTH,
        stored_bytes: None,
        growth_bytes: 0,
        is_awaited: false,
        blocked_bytes: None,
        is_optional: false,
        part_count: 1,
        deadline,
    };
    (request, harness.send(ControlRequest::AdmitFlush(request)))
}

fn commit_checkpoint(harness: &mut Harness, request: FlushRequest, counter: u64) {
    let FlushRequest { process, incarnation, length, .. } = request;
    let mark = CheckpointMark { id: CheckpointId { incarnation, counter }, sequence: Sequence(1) };
    let (call_hash, digest) = (CallHash::default(), Digest([0; 16]));
    let manifest = CheckpointManifest { mark, call_hash, length, digest, is_streamed: false };
    harness
        .call(ControlRequest::CommitCheckpoint {
            process,
            manifests: vec![manifest],
            kind: CommitKind::Current,
        })
        .unwrap();
}

#[test]
fn admission_ends_with_commit_disconnect_new_incarnation_or_timeout() {
    let mut harness = Harness::start(1);
    let first_name = format!("worker-{}", harness.request_count);
    let requests = [(); 20].map(|()| request_admission(&mut harness));
    let count_admissions = |harness: &Harness| harness.leader.replies.len();

    commit_checkpoint(&mut harness, requests[2].0, 1);
    assert_eq!(count_admissions(&harness), 17);
    harness.service.handle_disconnect(requests[1].1.connection);
    harness.run_for_seconds(0.1);
    assert_eq!(count_admissions(&harness), 18);
    let open = Open { expected_incarnation: Incarnation(1), token: 2, ..build_open(&first_name) };
    harness.call_control(ControlRequest::Open(open, GUARD));
    harness.run_for_seconds(9.0);
    assert_eq!(count_admissions(&harness), 19);
    harness.run_for_seconds(1.5);
    assert_eq!(count_admissions(&harness), 20);
}

#[test]
fn repeated_request_gets_the_same_admission_again() {
    let mut harness = Harness::start(1);
    let [(request, _), ..] = [(); 18].map(|()| request_admission(&mut harness));
    for _ in 0..8 {
        assert_eq!(harness.call(ControlRequest::AdmitFlush(request)), Ok(Response::Done));
    }
    assert_eq!(harness.leader.replies.len(), 16);
}

#[test]
fn request_past_the_end_of_its_checkpoint_is_invalid() {
    let mut harness = Harness::start(1);
    let (request, _) = request_admission(&mut harness);
    let request = FlushRequest { stored_bytes: Some(LENGTH + 1), ..request };
    let result = harness.call(ControlRequest::AdmitFlush(request));
    assert!(matches!(result, Err(Refusal::Invalid(_))));
}

/// Flushes a checkpoint of the process with `rank` at one chunk per second.
fn run_flush(harness: &mut Harness, rank: usize, chunk_count: u64) {
    let mut request = FlushRequest {
        process: harness.list_assignments(0)[rank].process,
        incarnation: Incarnation(1),
        length: chunk_count * LENGTH,
        stored_bytes: None,
        growth_bytes: 0,
        is_awaited: false,
        blocked_bytes: None,
        is_optional: false,
        part_count: 1,
        deadline: Duration::ZERO,
    };
    for index in 1..=chunk_count {
        harness.call(ControlRequest::AdmitFlush(request)).unwrap();
        harness.run_for_seconds(1.0);
        request.stored_bytes = Some(index * LENGTH);
    }
    commit_checkpoint(harness, request, harness.request_count);
}

#[test]
fn suspension_outlasts_its_timeout_only_while_flushes_progress() {
    let mut harness = start_job(1);
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(20),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision: 0, change });
    (0..2).for_each(|rank| run_flush(&mut harness, rank, 30));
    harness.run_for_seconds(9.5);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspending);
    harness.run_for_seconds(1.0);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspended);
}

#[test]
fn cooperative_process_extends_a_suspension_by_its_current_flush_and_one_more() {
    let mut harness = start_job(1);
    let (process, incarnation) = (harness.list_assignments(0)[0].process, Incarnation(1));
    let progress = RecoveryProgress::Cooperative;
    harness.call(ControlRequest::ReportRecovery { process, incarnation, progress }).unwrap();
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(20),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision: 0, change });

    [5, 30, 30, 4, 4].into_iter().for_each(|chunk_count| run_flush(&mut harness, 0, chunk_count));

    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspending);
    harness.run_for_seconds(2.0);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspended);
}

#[test]
fn round_includes_idle_time_and_the_estimate_of_a_suspension_does_not() {
    let mut harness = start_job(1);
    for _ in 0..2 {
        for rank in 0..8 {
            run_flush(&mut harness, rank, 4);
            harness.run_for_seconds(6.0);
        }
    }
    let status = harness.get_status().flushes;
    assert_eq!(status.round_time.unwrap().as_secs_f64().round(), 80.0);
    assert_eq!(status.suspension_time, Some(Duration::from_secs(3 + 8 * 4)));
}
