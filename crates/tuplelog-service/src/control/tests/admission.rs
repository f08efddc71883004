use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::ids::{CallHash, CheckpointId, Digest, ProcessId, Sequence};

use super::*;

/// One server admits two uploads of this length at a time.
const LENGTH: u64 = 512 << 10;

fn request_upload(harness: &mut Harness, retained_bytes: u64) -> (ProcessId, Origin) {
    let process = harness.open_process(&format!("worker-{}", harness.request_count), None).process;
    let request = ControlRequest::AdmitCheckpoint {
        process,
        length: LENGTH,
        retained_bytes,
        deadline: Duration::ZERO,
    };
    (process, harness.send(request))
}

fn commit_checkpoint(harness: &mut Harness, process: ProcessId) {
    let id = CheckpointId { incarnation: Incarnation(1), counter: 1 };
    let mark = CheckpointMark { id, sequence: Sequence(1) };
    let (call_hash, digest) = (CallHash::default(), Digest([0; 16]));
    let manifest = CheckpointManifest { mark, call_hash, length: LENGTH, digest };
    harness.call(ControlRequest::CommitCheckpoint { process, manifest }).unwrap();
}

#[test]
fn budget_grows_with_server_count() {
    for server_count in [1, 5] {
        let mut harness = Harness::start(server_count);
        (0..30).for_each(|_| _ = request_upload(&mut harness, 0));
        assert_eq!(harness.leader.replies.len(), 2 * server_count as usize);
    }
}

#[test]
fn largest_retention_goes_first_and_smallest_does_not_starve() {
    let mut harness = Harness::start(1);
    let uploads = [5, 5, 1, 7, 9, 8].map(|retained| request_upload(&mut harness, retained));
    let mut order = Vec::new();
    while let Some((origin, _)) = harness.leader.replies.pop_first() {
        let index = uploads.iter().position(|upload| upload.1 == origin).unwrap();
        order.push(index);
        if index != 0 {
            commit_checkpoint(&mut harness, uploads[index].0);
        }
    }
    assert_eq!(order, [0, 1, 4, 2, 5, 3]);
}

#[test]
fn turn_ends_with_disconnect_new_incarnation_or_timeout() {
    let mut harness = Harness::start(1);
    let first_name = format!("worker-{}", harness.request_count);
    let origins = [0; 5].map(|retained| request_upload(&mut harness, retained).1);
    let count_admitted = |harness: &Harness| harness.leader.replies.len();

    harness.service.handle_disconnect(origins[1].connection);
    harness.run_for_seconds(0.1);
    assert_eq!(count_admitted(&harness), 3);
    let open =
        Open { expected_incarnation: Incarnation(1), token: 2, ..build_open(&first_name, None) };
    harness.call_control(ControlRequest::Open(open, GUARD));
    harness.run_for_seconds(4.0);
    assert_eq!(count_admitted(&harness), 4);
    harness.run_for_seconds(1.5);
    assert_eq!(count_admitted(&harness), 5);
}

#[test]
fn repeated_request_of_admitted_process_is_admitted_again() {
    let mut harness = Harness::start(1);
    let [(process, _), ..] = [0, 0, 9, 9].map(|retained| request_upload(&mut harness, retained));
    for _ in 0..8 {
        let request = ControlRequest::AdmitCheckpoint {
            process,
            length: LENGTH,
            retained_bytes: 0,
            deadline: Duration::ZERO,
        };
        assert_eq!(harness.call(request), Ok(Response::Done));
    }
    assert_eq!(harness.leader.replies.len(), 2);
}

#[test]
fn budget_grows_with_a_lasting_backlog_and_shrinks_without_one() {
    let mut harness = Harness::start(1);
    (0..60).for_each(|_| _ = request_upload(&mut harness, 0));
    // No upload commits, so each turn lasts for its timeout of 5 s.
    let count_turns = |harness: &mut Harness, skipped_seconds| {
        harness.run_for_seconds(skipped_seconds);
        harness.leader.replies.clear();
        harness.run_for_seconds(5.0);
        harness.leader.replies.len()
    };
    assert_eq!(count_turns(&mut harness, 22.5), 2);
    assert_eq!(count_turns(&mut harness, 5.0), 4);
    assert_eq!(count_turns(&mut harness, 30.0), 8);
    assert_eq!(count_turns(&mut harness, 180.0), 0);
    (0..8).for_each(|_| _ = request_upload(&mut harness, 0));
    assert_eq!(harness.leader.replies.len(), 2);
}

#[test]
fn overdue_requests_get_most_turns_ahead_of_larger_retentions() {
    let mut harness = Harness::start(1);
    let mut uploads: Vec<_> = (0..6).map(|_| request_upload(&mut harness, 0)).collect();
    harness.run_for_seconds(4.0);
    harness.leader.replies.clear();
    uploads.extend([9, 8].map(|retained| request_upload(&mut harness, retained)));
    commit_checkpoint(&mut harness, uploads[1].0);
    let mut order = Vec::new();
    while let Some((origin, _)) = harness.leader.replies.pop_first() {
        let index = uploads.iter().position(|upload| upload.1 == origin).unwrap();
        order.push(index);
        commit_checkpoint(&mut harness, uploads[index].0);
    }
    assert_eq!(order, [2, 6, 3, 4, 5, 7]);
}
