//! What ends the hold of a job (R26), and what must not.

use tuplelog_protocol::control::{ControlRequest, JobChange};
use tuplelog_protocol::job::{Assignment, JobSpec, JobState};
use tuplelog_protocol::tuple;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Durability, Error};

use crate::jobs::*;
use crate::resumes::*;
use crate::support::*;

fn update_command(cluster: &mut Cluster, program: &str) {
    let (job, mut spec) = (get_job(cluster), build_job_spec(2));
    spec.groups[0].launch.command = vec![program.into()];
    let (job, revision) = (job.id, job.revision);
    cluster.send_control_request(ControlRequest::UpdateJob { job, revision, spec });
}

/// Starts a put with the new handle `name`, which blocks the only thread of `worker-0`.
fn start_put_before_replay(cluster: &mut Cluster, name: &str) -> Client {
    let [_, second] = start_workers(cluster);
    cluster.put_tuple(second, &make_item(1));
    let child = open_child(cluster, name);
    cluster.start_call(child, make_put(make_item(3)));
    child
}

/// Stops a job in which both workers have put item 1, and `worker-0` has perhaps opened a handle.
fn stop_job_with_logs(child_name: Option<&str>) -> Cluster {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let mut clients = start_workers::<2>(&mut cluster).to_vec();
    clients.iter().for_each(|&worker| cluster.put_tuple(worker, &make_item(1)));
    clients.extend(child_name.map(|name| open_child(&mut cluster, name)));
    stop_job(&mut cluster, &clients);
    cluster
}

#[test]
fn r26_hold_lasts_until_the_record_of_a_final_abort_is_checked() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    cluster.put_tuple(workers[1], &tuple!["field", 0, vec![1u8]]);
    cluster.run_call(workers[1], Call::BeginAttempt).unwrap();
    // It replaces the row of the first put, whose contents only the record of the abort then covers.
    cluster.put_tuple(workers[1], &tuple!["field", 0, vec![1u8]]);
    // A short record would arrive with the log, without a fetch.
    cluster.run_call(workers[1], Call::AbortAttempt(vec![0u8; 300_000].into())).unwrap();
    stop_job(&mut cluster, &workers);
    change_job(&mut cluster, JobChange::Resume);
    cluster.hold_messages(|message| message.as_request().is_some_and(|request| request.is_fetch()));
    let [first, second] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);

    cluster.put_tuple(second, &tuple!["field", 0, vec![2u8]]);
    cluster.start_call(second, Call::BeginAttempt);

    assert_eq!(cluster.poll_output(first), None);
    let fetches = cluster.stop_holding();
    cluster.deliver_messages(&fetches);
    let result = cluster.poll_output(second);
    assert!(matches!(result, Some(Err(Error::Divergence { .. }))), "{result:?}");
    assert_eq!(cluster.poll_output(first), None);
}

#[test]
fn r26_new_handle_of_a_changed_program_fails_the_job_and_changes_nothing() {
    for child_name in [None, Some("logger")] {
        let mut cluster = stop_job_with_logs(child_name);
        // A program that had no further handle has changed even if its command has not.
        if child_name.is_some() {
            update_command(&mut cluster, "changed");
        }
        for _ in 0..2 {
            change_job(&mut cluster, JobChange::Resume);
            let child = start_put_before_replay(&mut cluster, "prefetch");

            wait_for_seconds(&mut cluster, 32, 2);

            let state = get_job(&mut cluster).state;
            assert_eq!((state, count_tuples(&mut cluster)), (JobState::Failed, 2));
            cluster.crash_client(child);
        }

        update_command(&mut cluster, "model");
        change_job(&mut cluster, JobChange::Resume);
        let workers = start_workers::<2>(&mut cluster);
        let child = child_name.map(|_| open_child(&mut cluster, "next-logger"));
        child.into_iter().chain(workers).for_each(|it| cluster.put_tuple(it, &make_item(1)));
        cluster.put_tuple(workers[0], &make_item(2));
    }
}

#[test]
fn r26_new_handle_of_a_second_thread_waits_for_a_long_replay_of_its_worker() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    let [worker] = start_workers(&mut cluster);
    (0..4).for_each(|index| cluster.put_tuple(worker, &make_item(index)));
    stop_job(&mut cluster, &[worker]);
    change_job(&mut cluster, JobChange::Resume);
    let [worker] = start_workers(&mut cluster);
    let child = open_child(&mut cluster, "logger");
    start_held_put(&mut cluster, child);

    for index in 0..4 {
        wait_for_seconds(&mut cluster, 20, 2);
        assert_eq!(cluster.poll_output(child), None);
        cluster.put_tuple(worker, &make_item(index));
    }

    assert_eq!(get_job(&mut cluster).state, JobState::Running);
    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_operator_may_accept_a_new_handle_that_precedes_the_replay() {
    let mut cluster = stop_job_with_logs(None);
    change_job(&mut cluster, JobChange::ResumeAcceptingDivergence);

    let child = start_put_before_replay(&mut cluster, "prefetch");

    assert_eq!(cluster.poll_output(child), Some(Ok(CallOutput::Done)));
}

/// Resumes with `program` and `change`, and starts a new put in `worker-0` after both workers have replayed.
fn start_put_after_update(cluster: &mut Cluster, program: &str, change: JobChange) -> [Client; 2] {
    update_command(cluster, program);
    change_job(cluster, change);
    let workers = start_workers::<2>(cluster);
    workers.iter().for_each(|&worker| cluster.put_tuple(worker, &make_item(1)));
    start_held_put(cluster, workers[0]);
    workers
}

/// Like `stop_job_with_logs`, after `use_child` has run with the handle `tile` of `worker-0`.
fn stop_job_with_child(use_child: impl FnOnce(&mut Cluster, Client)) -> Cluster {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let [first, second] = start_workers(&mut cluster);
    [first, second].iter().for_each(|&worker| cluster.put_tuple(worker, &make_item(1)));
    let child = open_child(&mut cluster, "tile");
    use_child(&mut cluster, child);
    stop_job(&mut cluster, &[first, second, child]);
    cluster
}

#[test]
fn r26_new_command_that_omits_an_old_handle_fails_the_job_and_changes_nothing() {
    for (program, change) in
        [("model", JobChange::Resume), ("changed", JobChange::ResumeAcceptingDivergence)]
    {
        let mut cluster = stop_job_with_child(|it, child| it.put_tuple(child, &make_item(3)));
        for _ in 0..2 {
            let workers = start_put_after_update(&mut cluster, "changed", JobChange::Resume);
            wait_for_seconds(&mut cluster, 32, 2);

            let state = get_job(&mut cluster).state;
            assert_eq!((state, count_tuples(&mut cluster)), (JobState::Failed, 3));
            workers.into_iter().for_each(|worker| cluster.crash_client(worker));
        }

        let [first, _] = start_put_after_update(&mut cluster, program, change);
        wait_for_seconds(&mut cluster, 32, 2);
        assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
    }
}

#[test]
fn r26_new_command_stays_held_while_the_replay_of_a_child_advances() {
    let mut cluster = stop_job_with_child(|cluster, child| {
        (0..4).for_each(|index| cluster.put_tuple(child, &make_item(index)));
    });
    let [first, _] = start_put_after_update(&mut cluster, "changed", JobChange::Resume);
    let child = open_child(&mut cluster, "tile");

    for index in 0..4 {
        assert_eq!(count_tuples(&mut cluster), 6);
        cluster.put_tuple(child, &make_item(index));
        wait_for_seconds(&mut cluster, 20, 2);
    }

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_new_command_may_omit_a_handle_that_has_stopped_cooperatively() {
    let mut cluster = stop_job_with_child(|cluster, child| {
        change_job(cluster, JobChange::Suspend { timeout: std::time::Duration::from_secs(60) });
        cluster.try_checkpoint(child, "state", Durability::Final).unwrap();
    });
    let [first, _] = start_put_after_update(&mut cluster, "changed", JobChange::Resume);

    wait_for_seconds(&mut cluster, 32, 2);

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

fn update_job_with_empty_logs() -> Cluster {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let workers = start_workers::<2>(&mut cluster);
    workers.into_iter().for_each(|worker| cluster.commit_checkpoint(worker, "state"));
    stop_job(&mut cluster, &workers);
    update_command(&mut cluster, "changed");
    cluster
}

/// Returns whether a new command is held for over 30 s by a worker that has a further handle and makes no call.
fn is_held_by_worker_with_further_handle() -> bool {
    let mut cluster = update_job_with_empty_logs();
    change_job(&mut cluster, JobChange::Resume);
    let [_, second] = start_workers(&mut cluster);
    open_child(&mut cluster, "logger");
    start_held_put(&mut cluster, second);
    wait_for_seconds(&mut cluster, 32, 2);
    cluster.poll_output(second).is_none()
}

#[test]
fn r26_worker_that_postpones_its_checkpoints_is_awaited_only_until_the_timeout() {
    assert!(!is_held_by_worker_with_further_handle());
}

/// A known issue: such a worker cannot be told from one that postpones its checkpoints.
#[test]
#[should_panic(expected = "the hold has ended")]
fn r26_new_command_with_a_further_handle_stays_held_during_a_slow_start() {
    assert!(is_held_by_worker_with_further_handle(), "the hold has ended");
}

#[test]
fn r26_new_command_lends_no_slot_before_its_first_call() {
    let mut cluster = update_job_with_empty_logs();
    poll_agent(&mut cluster, AGENT, 1);
    change_job(&mut cluster, JobChange::Resume);
    wait_for_seconds(&mut cluster, 2, 1);
    let assignments = poll_agent(&mut cluster, AGENT, 1);
    let worker = open_worker(&mut cluster, &assignments[0]);

    wait_for_seconds(&mut cluster, 100, 1);

    assert_eq!(poll_agent(&mut cluster, AGENT, 1)[0].get_id(), assignments[0].get_id());
    start_held_put(&mut cluster, worker);
    wait_for_seconds(&mut cluster, 32, 1);
    assert_ne!(poll_agent(&mut cluster, AGENT, 1)[0].process, assignments[0].process);
}

#[test]
fn r26_new_command_stays_held_until_each_worker_reaches_a_call_after_its_checkpoint() {
    for is_accepted in [false, true] {
        let mut cluster = update_job_with_empty_logs();
        change_job(&mut cluster, JobChange::Resume);
        let [first, second] = start_workers(&mut cluster);
        start_held_put(&mut cluster, first);

        wait_for_seconds(&mut cluster, 100, 2);

        assert_eq!(cluster.poll_output(first), None);
        if is_accepted {
            change_job(&mut cluster, JobChange::ResumeAcceptingDivergence);
            wait_for_seconds(&mut cluster, 32, 2);
        } else {
            cluster.put_tuple(second, &make_item(1));
        }
        assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
    }
}

#[test]
fn r25_acceptance_ends_with_a_resume_that_never_left_the_hold() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    let make_result = |value: f64| make_put(tuplelog_protocol::tuple!["result", value]);
    let [worker] = start_workers(&mut cluster);
    cluster.run_call(worker, make_result(1.0)).unwrap();
    stop_job(&mut cluster, &[worker]);
    change_job(&mut cluster, JobChange::ResumeAcceptingDivergence);
    let workers = start_workers::<1>(&mut cluster);
    stop_job(&mut cluster, &workers);

    change_job(&mut cluster, JobChange::Resume);
    let [worker] = start_workers(&mut cluster);
    let result = cluster.run_call(worker, make_result(2.0));

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
}

/// Resumes a job, and verifies `worker-0` while the worker of `worker-1` is starting.
fn verify_first_worker() -> (Cluster, Client, Vec<Assignment>) {
    let mut cluster = stop_job_with_logs(None);
    change_job(&mut cluster, JobChange::Resume);
    let assignments = poll_agent(&mut cluster, AGENT, 2);
    let first = open_worker(&mut cluster, &assignments[0]);
    cluster.put_tuple(first, &make_item(1));
    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-1"]);
    (cluster, first, assignments)
}

#[test]
fn r26_restart_of_the_cluster_during_a_hold_voids_what_was_verified() {
    let (mut cluster, first, assignments) = verify_first_worker();
    cluster.crash_client(first);
    cluster.change_all_leaders();

    let second = open_worker(&mut cluster, &assignments[1]);
    cluster.put_tuple(second, &make_item(1));

    start_held_put(&mut cluster, second);
    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-0"]);
}

#[test]
fn r26_verified_worker_that_outlives_a_leader_confirms_only_its_own_log() {
    let (mut cluster, first, assignments) = verify_first_worker();
    start_held_put(&mut cluster, first);
    cluster.change_all_leaders();

    let second = open_worker(&mut cluster, &assignments[1]);
    wait_for_seconds(&mut cluster, 5, 2);

    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-1"]);
    cluster.put_tuple(second, &make_item(1));
    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_successor_of_a_verified_worker_is_verified_again() {
    let (mut cluster, first, assignments) = verify_first_worker();
    let second = open_worker(&mut cluster, &assignments[1]);
    cluster.crash_client(first);
    report_kill(&mut cluster, &assignments[0]);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);

    open_worker(&mut cluster, &assignment);
    cluster.put_tuple(second, &make_item(1));

    start_held_put(&mut cluster, second);
}

/// Kills both workers of a job, and starts a held put in the successor of `worker-0` after
/// `outage_seconds`. That of `worker-1` is open, and has a log to replay.
fn recover_crashed_job(outage_seconds: u32) -> (Cluster, Client) {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, JobSpec { max_failure_count: 5, ..build_job_spec(2) });
    let workers = start_workers::<2>(&mut cluster);
    cluster.put_tuple(workers[1], &make_item(1));
    workers.into_iter().for_each(|worker| cluster.crash_client(worker));
    for assignment in poll_agent(&mut cluster, AGENT, 2) {
        report_kill(&mut cluster, &assignment);
    }
    wait_for_seconds(&mut cluster, outage_seconds, 2);
    let [first, _] = start_workers(&mut cluster);
    start_held_put(&mut cluster, first);
    (cluster, first)
}

#[test]
fn r26_long_replay_of_another_process_does_not_delay_a_recovery_beyond_its_deadline() {
    let (mut cluster, first) = recover_crashed_job(10);

    wait_for_seconds(&mut cluster, 40, 2);
    assert_eq!(cluster.poll_output(first), None);
    wait_for_seconds(&mut cluster, 6, 2);

    assert_eq!(cluster.poll_output(first), Some(Ok(CallOutput::Done)));
}

#[test]
fn r26_hold_has_no_deadline_after_a_long_outage_or_a_failed_replay() {
    for (outage_seconds, has_failed) in [(60, false), (10, true)] {
        let (mut cluster, first) = recover_crashed_job(outage_seconds);
        if has_failed {
            let assignment = poll_agent(&mut cluster, AGENT, 2).remove(1);
            report_exit(&mut cluster, &assignment, 1);
        }

        wait_for_seconds(&mut cluster, 100, 2);

        assert_eq!(cluster.poll_output(first), None, "has_failed: {has_failed}");
    }
}

/// A known issue: the control shard cannot tell whether a handle that could bypass the hold has a log.
#[test]
#[should_panic(expected = "the name is reserved")]
fn r26_failed_hold_frees_an_unused_name_under_the_same_command() {
    let mut cluster = stop_job_with_logs(Some("logger"));
    change_job(&mut cluster, JobChange::Resume);
    let [first, second] = start_workers(&mut cluster);
    let writer = open_child(&mut cluster, "writer");
    stop_job(&mut cluster, &[first, second, writer]);
    change_job(&mut cluster, JobChange::Resume);

    let driver = cluster.open_process("driver");
    let spawn = Call::Spawn { name: "writer".into(), command: vec!["model".into()] };

    cluster.run_call(driver, spawn).expect("the name is reserved");
}
