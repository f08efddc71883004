//! What opens the replay barrier of a job (R26), and what must not.

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::job::Assignment;
use tuplelog_protocol::tuple;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Error};

use crate::jobs::*;
use crate::resumes::*;
use crate::support::*;

/// Stops a job in which both workers have put item 1.
fn stop_job_with_logs() -> Cluster {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    let clients = start_workers::<2>(&mut cluster);
    clients.iter().for_each(|&worker| cluster.put_tuple(worker, &make_item(1)));
    stop_job(&mut cluster, &clients);
    cluster
}

#[test]
fn r26_barrier_stays_closed_until_the_record_of_a_final_abort_is_checked() {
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
    start_blocked_put(&mut cluster, first);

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
fn r25_acceptance_ends_with_a_resume_that_never_passed_the_barrier() {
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
    let mut cluster = stop_job_with_logs();
    change_job(&mut cluster, JobChange::Resume);
    let assignments = poll_agent(&mut cluster, AGENT, 2);
    let first = open_worker(&mut cluster, &assignments[0]);
    cluster.put_tuple(first, &make_item(1));
    assert_eq!(get_job(&mut cluster).unverified_names, ["worker-1"]);
    (cluster, first, assignments)
}

#[test]
fn r26_verification_outlasts_a_leader() {
    let (mut cluster, first, assignments) = verify_first_worker();
    start_blocked_put(&mut cluster, first);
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

    start_blocked_put(&mut cluster, second);
}
