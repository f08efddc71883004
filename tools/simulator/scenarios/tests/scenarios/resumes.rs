//! Stopped and resumed jobs, whose program may have changed.

use std::time::Duration;

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::job::{JobSpec, JobState};
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Durability, Error, Event};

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

/// A process that makes no further call is verified 10 s after the end of its log.
fn wait_for_idle_workers(cluster: &mut Cluster) {
    wait_for_seconds(cluster, 10, 2);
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
    wait_for_idle_workers(&mut cluster);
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

    wait_for_idle_workers(&mut cluster);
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
    wait_for_idle_workers(&mut cluster);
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
fn r26_nothing_is_committed_before_a_program_fails_on_its_checkpoint() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    start_held_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 5, 2);

    cluster.crash_client(first);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
    report_exit(&mut cluster, &assignment, 1);

    assert_eq!((get_job(&mut cluster).state, count_tuples(&mut cluster)), (JobState::Failed, 1));
}

/// Opens `name` as a further handle of the worker of `worker-0`.
fn open_child(cluster: &mut Cluster, name: &str) -> Client {
    let worker = Some(poll_agent(cluster, AGENT, 2)[0].process);
    let child = cluster.start_open_with(name, |options| options.worker = worker);
    assert!(matches!(cluster.poll_event(child), Some(Event::Opened { .. })));
    child
}

/// Resumes a job in which one thread has put item 1 as `child`, and then item 2 as `worker-0`.
fn resume_job_with_child() -> (Cluster, [Client; 2]) {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let [first, second] = start_workers(&mut cluster);
    let child = open_child(&mut cluster, "child");
    cluster.put_tuple(child, &make_item(1));
    cluster.put_tuple(first, &make_item(2));
    stop_job(&mut cluster, &[first, second, child]);
    change_job(&mut cluster, JobChange::Resume);
    let workers = start_workers(&mut cluster);
    (cluster, workers)
}

#[test]
fn r26_one_thread_replays_the_last_puts_of_two_handles() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    start_held_put(&mut cluster, second);
    let child = open_child(&mut cluster, "child");

    cluster.put_tuple(child, &make_item(1));
    cluster.put_tuple(first, &make_item(2));

    wait_for_idle_workers(&mut cluster);
    assert_eq!(cluster.poll_output(second), Some(Ok(CallOutput::Done)));
    assert_eq!(count_tuples(&mut cluster), 3);
}

#[test]
fn r26_nothing_is_committed_before_a_child_handle_diverges() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    cluster.put_tuple(first, &make_item(2));
    start_held_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 25, 2);

    let child = open_child(&mut cluster, "child");
    let result = cluster.run_call(child, make_put(make_item(-1)));

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!(count_tuples(&mut cluster), 2);
}

#[test]
fn r26_abandoned_child_handle_delays_only_one_resume() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    cluster.put_tuple(first, &make_item(2));
    start_held_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 42, 2);
    assert_eq!(cluster.poll_output(second), Some(Ok(CallOutput::Done)));

    stop_job(&mut cluster, &[first, second]);
    change_job(&mut cluster, JobChange::Resume);

    for worker in start_workers::<2>(&mut cluster) {
        cluster.put_tuple(worker, &make_item(2));
    }
    wait_for_idle_workers(&mut cluster);
    assert_eq!(get_job(&mut cluster).unverified_count, 0);
}

#[test]
fn r26_new_child_handle_that_precedes_the_replay_of_its_worker_is_released() {
    let (mut cluster, [_, second]) = resume_job_with_child();
    let child = open_child(&mut cluster, "new");
    [child, second].into_iter().for_each(|client| start_held_put(&mut cluster, client));

    wait_for_seconds(&mut cluster, 32, 2);

    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
    assert_eq!(cluster.poll_output(second), None);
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

fn suspend_worker(cluster: &mut Cluster, worker: Client, data: &str) {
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
    change_job(&mut cluster, JobChange::Suspend { timeout: Duration::from_secs(60) });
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
    let [first, _] = start_workers(&mut cluster);
    assert_eq!(cluster.get_session(first).recovery_statistics().checkpoint_bytes, 5);
    wait_for_idle_workers(&mut cluster);
    cluster.put_tuple(first, &make_item(1));
}

#[test]
fn worker_that_suspends_is_started_again_if_its_job_runs_or_is_resumed_in_time() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    for is_suspending in [false, true, false] {
        let [first, _] = start_workers(&mut cluster);
        let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
        if is_suspending {
            change_job(&mut cluster, JobChange::Suspend { timeout: Duration::from_secs(60) });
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
    assert_eq!(count_chunks(&mut cluster), 0);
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
    wait_for_idle_workers(&mut cluster);
    assert_eq!(cluster.poll_output(first), Some(NO_MATCH));
}

#[test]
fn r26_handle_that_a_worker_opens_is_held_with_it_and_another_is_not() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    let worker = Some(cluster.get_session(first).process_id());
    let child = cluster.start_open_with("child", |options| options.worker = worker);
    let outsider = cluster.open_process("outsider");

    start_held_put(&mut cluster, child);
    cluster.put_tuple(outsider, &make_item(3));

    cluster.put_tuple(second, &make_item(1));
    wait_for_idle_workers(&mut cluster);
    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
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
