use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::flush::FlushPriority;
use tuplelog_protocol::ids::{CallHash, CheckpointId, Digest, Sequence};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::limits::CHUNK_BYTES;

use super::leases::start_job;
use super::*;

/// One server has four urgent chunks of this length in flight.
const LENGTH: u64 = CHUNK_BYTES as u64;

fn create_request(opened: &Opened, priority: FlushPriority) -> FlushRequest {
    let Opened { process, incarnation, .. } = *opened;
    let deadline = Duration::ZERO;
    FlushRequest { process, incarnation, length: LENGTH, stored_bytes: 0, priority, deadline }
}

fn request_permit(harness: &mut Harness, priority: FlushPriority) -> (FlushRequest, Origin) {
    let opened = harness.open_process(&format!("worker-{}", harness.request_count), None);
    let request = create_request(&opened, priority);
    (request, harness.send(ControlRequest::AcquireFlushPermit(request)))
}

fn commit_checkpoint(harness: &mut Harness, request: FlushRequest, counter: u64) {
    let FlushRequest { process, incarnation, length, .. } = request;
    let mark = CheckpointMark { id: CheckpointId { incarnation, counter }, sequence: Sequence(1) };
    let (call_hash, digest) = (CallHash::default(), Digest([0; 16]));
    let manifest = CheckpointManifest { mark, call_hash, length, digest };
    harness.call(ControlRequest::CommitCheckpoint { process, manifest }).unwrap();
}

#[test]
fn window_and_rate_grow_with_server_count() {
    for server_count in [1, 5] {
        let mut harness = Harness::start(server_count);
        (0..30).for_each(|_| _ = request_permit(&mut harness, FlushPriority::Background));
        assert_eq!(harness.leader.replies.len(), 1);
        harness.run_for_seconds(0.3);
        assert_eq!(harness.leader.replies.len(), 2 * server_count as usize);
        (0..30).for_each(|_| _ = request_permit(&mut harness, FlushPriority::Urgent));
        assert_eq!(harness.leader.replies.len(), 4 * server_count as usize);
    }
}

#[test]
fn permit_ends_with_commit_disconnect_new_incarnation_or_timeout() {
    let mut harness = Harness::start(1);
    let first_name = format!("worker-{}", harness.request_count);
    let requests =
        [FlushPriority::Urgent; 8].map(|priority| request_permit(&mut harness, priority));
    let count_permits = |harness: &Harness| harness.leader.replies.len();

    commit_checkpoint(&mut harness, requests[2].0, 1);
    assert_eq!(count_permits(&harness), 5);
    harness.service.handle_disconnect(requests[1].1.connection);
    harness.run_for_seconds(0.1);
    assert_eq!(count_permits(&harness), 6);
    let open =
        Open { expected_incarnation: Incarnation(1), token: 2, ..build_open(&first_name, None) };
    harness.call_control(ControlRequest::Open(open, GUARD));
    harness.run_for_seconds(4.0);
    assert_eq!(count_permits(&harness), 7);
    harness.run_for_seconds(1.5);
    assert_eq!(count_permits(&harness), 8);
}

#[test]
fn repeated_request_gets_the_same_permit_again() {
    let mut harness = Harness::start(1);
    let [(request, _), ..] =
        [FlushPriority::Urgent; 6].map(|priority| request_permit(&mut harness, priority));
    for _ in 0..8 {
        assert_eq!(harness.call(ControlRequest::AcquireFlushPermit(request)), Ok(Response::Done));
    }
    assert_eq!(harness.leader.replies.len(), 4);
}

#[test]
fn request_past_the_end_of_its_checkpoint_is_invalid() {
    let mut harness = Harness::start(1);
    let (request, _) = request_permit(&mut harness, FlushPriority::Urgent);
    let request = FlushRequest { stored_bytes: LENGTH + 1, ..request };
    let result = harness.call(ControlRequest::AcquireFlushPermit(request));
    assert!(matches!(result, Err(Refusal::Invalid(_))));
}

/// Flushes a checkpoint of the process with `rank` at one chunk per second.
fn run_flush(harness: &mut Harness, rank: usize, chunk_count: u64) {
    let mut request = FlushRequest {
        process: harness.list_assignments(0)[rank].process,
        incarnation: Incarnation(1),
        length: chunk_count * LENGTH,
        stored_bytes: 0,
        priority: FlushPriority::Urgent,
        deadline: Duration::ZERO,
    };
    for _ in 0..chunk_count {
        harness.call(ControlRequest::AcquireFlushPermit(request)).unwrap();
        harness.run_for_seconds(1.0);
        request.stored_bytes += LENGTH;
    }
    commit_checkpoint(harness, request, 1);
}

#[test]
fn suspension_outlasts_its_timeout_only_while_flushes_progress() {
    let mut harness = start_job(1);
    let change = JobChange::Suspend { timeout: Duration::from_secs(20) };
    harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision: 0, change });
    (0..2).for_each(|rank| run_flush(&mut harness, rank, 30));
    harness.run_for_seconds(9.5);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspending);
    harness.run_for_seconds(1.0);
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
