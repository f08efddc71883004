//! Stopped and resumed jobs, whose program may have changed.

use std::time::Duration;

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::job::{JobSpec, JobState};
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Durability, Error, Event};

use crate::jobs::*;
use crate::support::*;

/// Starts a job in which `worker-0` has a checkpoint and an empty log, and `worker-1` has put item 1.
pub fn start_job() -> (Cluster, [Client; 2]) {
    let mut cluster = Cluster::with_peer_checkpoints();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    let id = cluster.start_checkpoint_with(workers[0], "old", Durability::Immediate).unwrap();
    assert_eq!(cluster.poll_event(workers[0]), Some(Event::CheckpointCommitted(id)));
    cluster.put_tuple(workers[1], &make_item(1));
    wait_for_seconds(&mut cluster, 1, 2);
    (cluster, workers)
}

pub fn resume_job() -> Cluster {
    let (mut cluster, workers) = start_job();
    stop_job(&mut cluster, &workers);
    change_job(&mut cluster, JobChange::Resume);
    cluster
}

pub fn start_blocked_put(cluster: &mut Cluster, worker: Client) {
    cluster.start_call(worker, make_put(make_item(2)));
    assert_eq!(cluster.poll_output(worker), None);
}

/// Lets time pass while the agent, which has `slot_count` slots, renews its lease.
pub fn wait_for_seconds(cluster: &mut Cluster, seconds: u32, slot_count: u32) {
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
    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (1, 1));
    assert!(cluster.peer_copies_mut().iter().all(|copy| copy.data == "old"));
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
fn r26_incarnation_that_starts_during_the_wait_waits_too() {
    let mut cluster = resume_job();
    let [first, _] = start_workers(&mut cluster);
    cluster.crash_client(first);

    let [first, second] = start_workers(&mut cluster);
    start_blocked_put(&mut cluster, first);

    cluster.put_tuple(second, &make_item(1));
    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_process_without_a_slot_borrows_that_of_a_verified_one() {
    let (mut cluster, workers) = start_job();
    stop_job(&mut cluster, &workers);
    poll_agent(&mut cluster, AGENT, 1);
    change_job(&mut cluster, JobChange::Resume);
    let [first] = start_workers(&mut cluster);
    cluster.start_call(first, make_put(make_item(2)));

    wait_for_seconds(&mut cluster, 1, 1);

    assert!(matches!(cluster.poll_output(first), Some(Err(Error::Fenced { .. }))));
    cluster.crash_client(first);
    let [second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    assert_eq!((get_job(&mut cluster).unverified_count, count_tuples(&mut cluster)), (0, 1));
    let assignments = poll_agent(&mut cluster, AGENT, 1);
    assert_eq!(Vec::from_iter(assignments.iter().map(|assignment| &assignment.name)), ["worker-0"]);
}

#[test]
fn r26_last_worker_of_a_cooperative_stop_does_not_wait_for_those_that_have_stopped() {
    for is_exit_late in [false, true] {
        let (mut cluster, [first, second]) = start_job();
        let assignments = poll_agent(&mut cluster, AGENT, 2);
        suspend_job(&mut cluster, Duration::from_secs(60));
        suspend_worker(&mut cluster, first, "final");
        cluster.crash_client(second);
        if !is_exit_late {
            report_exit(&mut cluster, &assignments[0], 0);
        }
        wait_for_seconds(&mut cluster, 10, 2);

        let second = open_worker(&mut cluster, &assignments[1]);
        report_exit(&mut cluster, &assignments[0], 0);
        cluster.put_tuple(second, &make_item(1));

        suspend_worker(&mut cluster, second, "final");
    }
}

#[test]
fn r26_nothing_is_committed_before_a_program_fails_on_its_checkpoint() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    start_blocked_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 5, 2);

    cluster.crash_client(first);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
    report_exit(&mut cluster, &assignment, 1);

    assert_eq!((get_job(&mut cluster).state, count_tuples(&mut cluster)), (JobState::Failed, 1));
}

#[test]
fn first_checkpoint_of_each_incarnation_hides_only_10_crashes() {
    for (mut cluster, checkpoint_count, expected_count, expected_state) in [
        (Cluster::default(), 1, 10 + 3, JobState::Failed),
        (Cluster::with_peer_checkpoints(), 1, 10 + 3, JobState::Failed),
        (Cluster::default(), 3, 20, JobState::Running),
    ] {
        submit_job(&mut cluster, JobSpec { max_failure_count: 3, ..build_job_spec(1) });
        list_assignments(&mut cluster, AGENT);
        let mut start_count = 0;
        while start_count < 20
            && let Some(assignment) = list_assignments(&mut cluster, AGENT).pop()
        {
            start_count += 1;
            let worker = open_worker(&mut cluster, &assignment);
            for index in 0..checkpoint_count {
                cluster.start_checkpoint(worker, &format!("time {start_count}.{index}"));
            }
            cluster.crash_client(worker);
            report_exit(&mut cluster, &assignment, 1);
        }
        assert_eq!((start_count, get_job(&mut cluster).state), (expected_count, expected_state));
    }
}

#[test]
fn checkpoint_with_new_contents_is_progress_even_without_a_call() {
    for (is_new, is_durable) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster =
            if is_durable { Cluster::default() } else { Cluster::with_peer_checkpoints() };
        cluster.hold_messages(move |message| !is_durable && is_chunk_store(message));
        submit_job(&mut cluster, JobSpec { max_failure_count: 3, ..build_job_spec(1) });
        list_assignments(&mut cluster, AGENT);
        for step in 0..8 {
            let Some(assignment) = list_assignments(&mut cluster, AGENT).pop() else { break };
            let worker = open_worker(&mut cluster, &assignment);
            cluster.start_checkpoint(worker, &format!("step {}", if is_new { step } else { 0 }));
            cluster.crash_client(worker);
            report_exit(&mut cluster, &assignment, 1);
        }
        let expected = if is_new { JobState::Running } else { JobState::Failed };
        assert_eq!(get_job(&mut cluster).state, expected, "is_durable: {is_durable}");
    }
}

pub fn suspend_worker(cluster: &mut Cluster, worker: Client, data: &str) {
    let id = cluster.start_checkpoint_with(worker, data, Durability::Final).unwrap();
    assert_eq!(cluster.poll_event(worker), Some(Event::CheckpointCommitted(id)));
    assert!(matches!(cluster.poll_event(worker), Some(Event::Failed(Error::Suspended { .. }))));
}

#[test]
fn suspension_waits_for_suspend_and_the_exit_of_a_cooperative_worker() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    let assignments = poll_agent(&mut cluster, AGENT, 2);
    suspend_job(&mut cluster, Duration::from_secs(60));
    for worker in workers {
        cluster.run_call(worker, Call::IsSuspendRequested).unwrap();
        cluster.commit_checkpoint(worker, "periodic");
    }

    for (worker, assignment) in workers.into_iter().zip(&assignments) {
        suspend_worker(&mut cluster, worker, "final");
        assert_eq!(get_job(&mut cluster).state, JobState::Suspending);
        report_exit(&mut cluster, assignment, 0);
        let remaining = poll_agent(&mut cluster, AGENT, 2);
        assert!(remaining.iter().all(|other| other.process != assignment.process));
    }

    assert_eq!(get_job(&mut cluster).state, JobState::Suspended);
    change_job(&mut cluster, JobChange::Resume);
    let [first, second] = start_workers(&mut cluster);
    assert_eq!(cluster.get_session(first).recovery_statistics().checkpoint_bytes, 5);
    cluster.start_call(second, Call::IsSuspendRequested);
    cluster.put_tuple(first, &make_item(1));
}

/// Starts a suspension of two workers that have checkpoints. `worker-1` is blocked in a take.
fn suspend_blocked_job(first_calls: &[Call], second_calls: &[Call]) -> Cluster {
    let mut cluster = Cluster::with_peer_checkpoints();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    for (worker, calls) in workers.into_iter().zip([first_calls, second_calls]) {
        cluster.start_checkpoint(worker, "deferred");
        calls.iter().for_each(|call| _ = cluster.run_call(worker, call.clone()).unwrap());
    }
    cluster.start_call(workers[1], make_take(item_template()));
    suspend_job(&mut cluster, Duration::from_secs(60));
    cluster
}

#[test]
fn suspension_ends_once_idle_and_blocked_workers_have_flushed() {
    let mut cluster = suspend_blocked_job(&[], &[make_try_take(item_template())]);

    wait_for_seconds(&mut cluster, 8, 2);

    assert_eq!((get_job(&mut cluster).state, count_chunks(&mut cluster)), (JobState::Suspended, 2));
}

#[test]
fn suspension_waits_for_a_worker_that_computes_after_a_call_or_that_cooperates() {
    let (call, question) = ([make_try_take(item_template())], [Call::IsSuspendRequested]);
    for mut cluster in [suspend_blocked_job(&call, &[]), suspend_blocked_job(&[], &question)] {
        wait_for_seconds(&mut cluster, 59, 2);

        assert_eq!(get_job(&mut cluster).state, JobState::Suspending);
    }
}

#[test]
fn worker_that_suspends_is_started_again_if_its_job_runs_or_is_resumed_in_time() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    for is_suspending in [false, true, false] {
        let [first, _] = start_workers(&mut cluster);
        let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
        if is_suspending {
            suspend_job(&mut cluster, Duration::from_secs(60));
        }
        suspend_worker(&mut cluster, first, "final");

        report_exit(&mut cluster, &assignment, 1);
        change_job(&mut cluster, JobChange::Resume);

        assert!(poll_agent(&mut cluster, AGENT, 2)[0].epoch > assignment.epoch);
    }
}

#[test]
fn r09_suspend_before_the_frontier_is_a_divergence() {
    let mut cluster = resume_job();
    let [_, second] = start_workers(&mut cluster);

    let result = cluster.try_checkpoint(second, "early", Durability::Final);

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!(count_chunks(&mut cluster), 1, "only the checkpoint of `worker-0` exists");
}

#[test]
fn r26_frontier_take_that_now_has_a_timeout_logs_no_outcome_during_the_wait() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    cluster.start_call(workers[0], make_take(item_template()));
    stop_job(&mut cluster, &workers);
    change_job(&mut cluster, JobChange::Resume);
    poll_agent(&mut cluster, AGENT, 2);
    let assignments = poll_agent(&mut cluster, AGENT, 2);
    let first = open_worker(&mut cluster, &assignments[0]);

    cluster.start_call(first, make_try_take(item_template()));

    assert_eq!(cluster.sum_statistic(|statistics| statistics.determinant_count), 0);
    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-1"]);
    open_worker(&mut cluster, &assignments[1]);
    assert_eq!(cluster.poll_output(first), Some(NO_MATCH));
}

#[test]
fn r26_delayed_report_of_the_stopped_incarnation_verifies_nothing() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    start_workers::<1>(&mut cluster);
    let [worker] = start_workers(&mut cluster);
    let reports = cluster.list_sent_requests(worker, is_recovery_report);
    stop_job(&mut cluster, &[worker]);
    change_job(&mut cluster, JobChange::Resume);

    cluster.deliver_messages(&reports);

    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-0"]);
}
