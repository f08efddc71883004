//! Resumed jobs, whose program may have changed (R26).

use std::time::Duration;

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::job::{JobSpec, JobState};
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Durability, Error};

use crate::jobs::*;
use crate::support::*;

/// Resumes a job in which `worker-0` has an empty log, and `worker-1` has put item 1.
fn resume_job() -> Cluster {
    let mut cluster = Cluster::with_peer_checkpoints();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    cluster.put_tuple(workers[1], &make_item(1));
    stop_job(&mut cluster, &workers);
    change_job(&mut cluster, JobChange::Resume);
    cluster
}

fn start_held_put(cluster: &mut Cluster, worker: Client) {
    cluster.start_call(worker, make_put(make_item(2)));
    assert_eq!(cluster.poll_output(worker), None);
}

/// Lets time pass while the agent, which has `slot_count` slots, renews its lease.
fn wait_for_seconds(cluster: &mut Cluster, seconds: u32, slot_count: u32) {
    for _ in 0..seconds {
        poll_agent(cluster, AGENT, slot_count);
        cluster.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn r26_old_program_continues_after_a_changed_one_has_diverged() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    cluster.start_checkpoint_with(first, "changed", Durability::Immediate);
    cluster.start_call(first, make_put(make_item(-2)));
    let result = cluster.run_call(second, make_put(make_item(-1)));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(1);
    report_exit(&mut cluster, &assignment, 1);
    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (1, 0));
    assert_eq!(cluster.peer_copies_mut().len(), 0);
    assert_eq!(get_job(&mut cluster).state, JobState::Failed, "there is nothing to flush");

    change_job(&mut cluster, JobChange::Resume);
    let [restarted_first, second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    cluster.put_tuple(restarted_first, &make_item(2));

    assert!(matches!(cluster.poll_output(first), Some(Err(Error::Fenced { .. }))));
    assert_eq!(count_tuples(&mut cluster), 2);
}

#[test]
fn r26_finish_and_checkpoint_wait_through_a_leader_change_until_every_log_is_checked() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    cluster.start_call(first, Call::Finish);
    cluster.change_leader(ShardId::CONTROL);
    wait_for_seconds(&mut cluster, 60, 2);
    assert_eq!(cluster.poll_output(first), None);

    cluster.put_tuple(second, &make_item(1));

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
    cluster.commit_checkpoint(second, "verified");
}

#[test]
fn r26_incarnation_that_starts_during_the_wait_is_held_too() {
    let mut cluster = resume_job();
    let [first, _] = start_workers(&mut cluster);
    cluster.crash_client(first);

    let [first, second] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);

    cluster.put_tuple(second, &make_item(1));
    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_process_without_a_slot_is_awaited_for_one_lease() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    stop_job(&mut cluster, &workers);
    poll_agent(&mut cluster, AGENT, 1);
    change_job(&mut cluster, JobChange::Resume);
    let [first] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);

    wait_for_seconds(&mut cluster, 9, 1);
    assert_eq!(cluster.poll_output(first), None);
    wait_for_seconds(&mut cluster, 2, 1);

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn checkpoint_with_new_contents_is_progress_even_without_a_call() {
    for (is_new, expected_state) in [(true, JobState::Running), (false, JobState::Failed)] {
        let mut cluster = Cluster::default();
        submit_job(&mut cluster, JobSpec { max_failure_count: 3, ..build_job_spec(1) });
        list_assignments(&mut cluster, AGENT);
        for step in 0..8 {
            let Some(assignment) = list_assignments(&mut cluster, AGENT).pop() else { break };
            let worker = open_worker(&mut cluster, &assignment);
            cluster.start_checkpoint(worker, &format!("step {}", if is_new { step } else { 0 }));
            cluster.crash_client(worker);
            report_exit(&mut cluster, &assignment, 1);
        }
        assert_eq!(get_job(&mut cluster).state, expected_state);
    }
}
