//! Stopped and resumed jobs, whose program may have changed.

use std::time::Duration;

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::{AgentId, ShardId};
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

pub fn start_held_put(cluster: &mut Cluster, worker: Client) {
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
fn r26_process_without_a_slot_borrows_that_of_a_verified_one() {
    let (mut cluster, workers) = start_job();
    stop_job(&mut cluster, &workers);
    poll_agent(&mut cluster, AGENT, 1);
    change_job(&mut cluster, JobChange::Resume);
    let [first] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);

    wait_for_seconds(&mut cluster, 31, 1);

    assert_eq!(cluster.poll_output(first), None);
    cluster.crash_client(first);
    let [second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    assert_eq!((get_job(&mut cluster).unverified_count, count_tuples(&mut cluster)), (0, 1));
    let assignments = poll_agent(&mut cluster, AGENT, 1);
    assert_eq!(Vec::from_iter(assignments.iter().map(|it| &it.name)), ["worker-0"]);
}

#[test]
fn r26_worker_that_makes_no_call_after_its_checkpoint_is_awaited_until_the_timeout() {
    let mut cluster = resume_job();
    let [_, second] = start_workers(&mut cluster);
    cluster.put_tuple(second, &make_item(1));
    start_held_put(&mut cluster, second);

    wait_for_seconds(&mut cluster, 29, 2);
    assert_eq!(cluster.poll_output(second), None);
    wait_for_seconds(&mut cluster, 2, 2);

    assert_eq!(cluster.poll_output(second), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_running_job_is_held_when_its_whole_cluster_restarts() {
    let (mut cluster, workers) = start_job();
    workers.into_iter().for_each(|worker| cluster.crash_client(worker));
    cluster.change_all_leaders();

    let assignments = poll_agent(&mut cluster, AGENT, 2);
    let first = open_worker(&mut cluster, &assignments[0]);
    start_held_put(&mut cluster, first);
    report_kill(&mut cluster, &assignments[1]);
    wait_for_seconds(&mut cluster, 40, 2);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(1);
    let second = open_worker(&mut cluster, &assignment);
    let result = cluster.run_call(second, make_put(make_item(-1)));

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!((cluster.poll_output(first), count_tuples(&mut cluster)), (None, 1));
}

#[test]
fn r26_running_job_is_held_when_all_its_workers_are_killed_at_once() {
    let (mut cluster, workers) = start_job();
    workers.into_iter().for_each(|worker| cluster.crash_client(worker));
    for assignment in poll_agent(&mut cluster, AGENT, 2) {
        report_kill(&mut cluster, &assignment);
    }

    let [first, second] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);
    let result = cluster.run_call(second, make_put(make_item(-1)));

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!((cluster.poll_output(first), count_tuples(&mut cluster)), (None, 1));
}

#[test]
fn r26_restart_is_held_unless_the_agent_of_another_worker_is_heard() {
    for is_heard in [false, true] {
        let mut cluster = Cluster::default();
        let agents = [AGENT, AgentId(2)];
        agents.iter().for_each(|&agent| _ = list_assignments(&mut cluster, agent));
        submit_job(&mut cluster, build_job_spec(2));
        let assignments = agents.map(|agent| list_assignments(&mut cluster, agent).remove(0));
        for assignment in &assignments {
            let worker = open_worker(&mut cluster, assignment);
            cluster.crash_client(worker);
        }
        cluster.advance_time(Duration::from_millis(300));
        report_kill(&mut cluster, &assignments[0]);
        let assignment = list_assignments(&mut cluster, AGENT).remove(0);
        if is_heard {
            list_assignments(&mut cluster, agents[1]);
        }
        cluster.advance_time(Duration::from_millis(100));

        let worker = open_worker(&mut cluster, &assignment);
        cluster.start_call(worker, make_put(make_item(1)));

        assert_eq!(cluster.poll_output(worker).is_some(), is_heard);
    }
}

#[test]
fn r26_paused_worker_holds_a_silent_job_only_until_the_timeout() {
    let (mut cluster, workers) = start_job();
    workers.into_iter().for_each(|worker| cluster.crash_client(worker));
    wait_for_seconds(&mut cluster, 10, 2);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
    let first = open_worker(&mut cluster, &assignment);
    start_held_put(&mut cluster, first);

    wait_for_seconds(&mut cluster, 31, 2);

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_last_worker_of_a_cooperative_stop_does_not_wait_for_those_that_have_stopped() {
    for is_exit_late in [false, true] {
        let (mut cluster, [first, second]) = start_job();
        let assignments = poll_agent(&mut cluster, AGENT, 2);
        change_job(&mut cluster, JobChange::Suspend { timeout: Duration::from_secs(60) });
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
fn r26_renewal_of_a_survivor_ends_the_hold_that_a_new_leader_began() {
    let (mut cluster, [first, _]) = start_job();
    cluster.crash_client(first);
    cluster.change_leader(ShardId::CONTROL);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
    let first = open_worker(&mut cluster, &assignment);
    start_held_put(&mut cluster, first);

    wait_for_seconds(&mut cluster, 3, 2);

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
pub fn open_child(cluster: &mut Cluster, name: &str) -> Client {
    let worker = Some(poll_agent(cluster, AGENT, 2)[0].get_id());
    let child = cluster.start_open_with(name, |options| options.worker = worker);
    assert!(matches!(cluster.poll_event(child), Some(Event::Opened { .. })));
    child
}

/// Resumes a job in which one thread has put item 1 as `child`, and then item 2 as `worker-0`.
pub fn resume_job_with_child() -> (Cluster, [Client; 2]) {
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
fn r26_open_child_handle_is_awaited_until_its_worker_has_waited_for_the_timeout() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    cluster.put_tuple(first, &make_item(2));
    open_child(&mut cluster, "child");
    start_held_put(&mut cluster, second);

    wait_for_seconds(&mut cluster, 70, 2);
    assert_eq!(cluster.poll_output(second), None);
    start_held_put(&mut cluster, first);
    wait_for_seconds(&mut cluster, 31, 2);

    assert_eq!(cluster.poll_output(second), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_abandoned_child_handle_delays_only_one_resume() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    cluster.put_tuple(first, &make_item(2));
    start_held_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 31, 2);
    assert_eq!(cluster.poll_output(second), Some(Ok(CallOutput::Done)));

    stop_job(&mut cluster, &[first, second]);
    change_job(&mut cluster, JobChange::Resume);

    for worker in start_workers::<2>(&mut cluster) {
        cluster.put_tuple(worker, &make_item(2));
    }
    assert_eq!(get_job(&mut cluster).unverified_count, 0);
}

#[test]
fn r26_new_child_handle_that_precedes_the_replay_of_its_worker_is_not_held() {
    let (mut cluster, [_, second]) = resume_job_with_child();
    let child = open_child(&mut cluster, "new");

    cluster.put_tuple(child, &make_item(3));

    start_held_put(&mut cluster, second);
}

#[test]
fn r26_worker_with_unique_handle_names_is_not_awaited_for_the_last_one() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    for run in 0..3 {
        let [first, second] = start_workers(&mut cluster);
        let logger = open_child(&mut cluster, &format!("logger-{run}"));
        cluster.put_tuple(logger, &make_item(1));
        let idle = open_child(&mut cluster, "idle");

        cluster.put_tuple(first, &make_item(2));

        cluster.commit_checkpoint(first, "state");
        stop_job(&mut cluster, &[first, second, logger, idle]);
        change_job(&mut cluster, JobChange::Resume);
    }
    assert_eq!(count_tuples(&mut cluster), 6);
}

#[test]
fn r26_child_handle_that_another_worker_opens_is_awaited_from_that_one() {
    let (mut cluster, [first, second]) = resume_job_with_child();
    cluster.put_tuple(first, &make_item(2));
    let worker = cluster.get_session(second).options().worker;
    let child = cluster.start_open_with("child", |options| options.worker = worker);
    assert!(matches!(cluster.poll_event(child), Some(Event::Opened { .. })));
    start_held_put(&mut cluster, first);

    cluster.put_tuple(child, &make_item(1));

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_old_child_handle_that_blocks_the_replay_of_its_worker_is_released_alone() {
    let (mut cluster, [_, second]) = resume_job_with_child();
    let child = open_child(&mut cluster, "child");
    cluster.put_tuple(child, &make_item(1));
    [child, second].into_iter().for_each(|client| start_held_put(&mut cluster, client));

    wait_for_seconds(&mut cluster, 32, 2);

    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
    assert_eq!(cluster.poll_output(second), None);
}

#[test]
fn r26_child_handle_stays_held_while_the_replay_of_its_worker_advances() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let [first, second] = start_workers(&mut cluster);
    let child = open_child(&mut cluster, "child");
    (0..10).for_each(|index| cluster.put_tuple(first, &make_item(index)));
    stop_job(&mut cluster, &[first, second, child]);
    change_job(&mut cluster, JobChange::Resume);
    let [first, _] = start_workers(&mut cluster);
    let child = open_child(&mut cluster, "child");
    start_held_put(&mut cluster, child);

    for index in 0..10 {
        wait_for_seconds(&mut cluster, 5, 2);
        assert_eq!(cluster.poll_output(child), None);
        cluster.put_tuple(first, &make_item(index));
    }

    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_call_of_any_handle_verifies_the_idle_handles_of_its_worker() {
    for name in ["child", "new"] {
        let mut cluster = Cluster::default();
        submit_job(&mut cluster, build_job_spec(2));
        let [first, second] = start_workers(&mut cluster);
        let child = open_child(&mut cluster, "child");
        [first, child].into_iter().for_each(|client| cluster.commit_checkpoint(client, "old"));
        stop_job(&mut cluster, &[first, second, child]);
        change_job(&mut cluster, JobChange::Resume);
        start_workers::<2>(&mut cluster);
        let mut caller = open_child(&mut cluster, "child");
        if name == "new" {
            caller = open_child(&mut cluster, name);
        }
        assert_eq!(get_job(&mut cluster).unverified_names, ["worker-0"]);

        cluster.put_tuple(caller, &make_item(1));
    }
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
    change_job(&mut cluster, JobChange::Suspend { timeout: Duration::from_secs(60) });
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
fn r26_handle_that_a_worker_opens_is_held_with_it_and_another_is_not() {
    let mut cluster = resume_job();
    let [first, second] = start_workers(&mut cluster);
    let worker = cluster.get_session(first).options().worker;
    let child = cluster.start_open_with("child", |options| options.worker = worker);
    let outsider = cluster.open_process("outsider");

    start_held_put(&mut cluster, child);
    cluster.put_tuple(outsider, &make_item(3));

    cluster.put_tuple(second, &make_item(1));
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
