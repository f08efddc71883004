//! A wait for capacity that nothing ends suspends a job, or fails an external process.

use std::time::Duration;

use tuplelog_protocol::admission::{Available, Budgets, Priority, Resource};
use tuplelog_protocol::control::SuspensionRequester;
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::template;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, Error};

use crate::admission::{completes_within, create_full_cluster, start_new_process};
use crate::jobs::*;
use crate::support::*;

/// Returns a job whose first worker waits in a put.
fn start_stalled_job<const N: usize>(resource: Resource) -> (Cluster, [Client; N]) {
    let mut cluster = create_full_cluster(resource, Priority::Backlog);
    submit_job(&mut cluster, build_job_spec(N as u32));
    let workers = start_workers(&mut cluster);
    cluster.start_call(workers[0], make_put(make_item(-1)));
    (cluster, workers)
}

/// Lets `seconds` pass, in each of which `step` runs, and returns the state of the job.
fn run_job(cluster: &mut Cluster, seconds: u32, mut step: impl FnMut(&mut Cluster)) -> JobState {
    for _ in 0..seconds {
        poll_agent(cluster, AGENT, 2);
        step(cluster);
        cluster.advance_time(Duration::from_secs(1));
        cluster.send_heartbeat();
    }
    get_job(cluster).state
}

#[test]
fn stalled_job_is_suspended_with_its_shortfall_and_resumes_once_there_is_capacity() {
    for resource in [Resource::Disk, Resource::Memory] {
        let (mut cluster, [producer, consumer]) = start_stalled_job(resource);
        cluster.start_call(consumer, make_take(template!["marker"]));
        let tuple_count = count_tuples(&mut cluster);
        assert_eq!(run_job(&mut cluster, 59, |_| {}), JobState::Running);
        assert_eq!(run_job(&mut cluster, 2, |_| {}), JobState::Suspended);
        let job = get_job(&mut cluster);
        let shortfall = job.shortfall.unwrap();
        assert_eq!(job.suspension_requester, Some(SuspensionRequester::Capacity));
        assert_eq!(
            (shortfall.resource, shortfall.missing_bytes),
            (resource, shortfall.needed_bytes)
        );
        [producer, consumer].into_iter().for_each(|worker| cluster.crash_client(worker));
        assert_eq!(run_job(&mut cluster, 30, |_| {}), JobState::Suspended);

        cluster.set_available(Available::default());

        assert_eq!(run_job(&mut cluster, 2, |_| {}), JobState::Running);
        assert_eq!(get_job(&mut cluster).shortfall, None);
        let [producer, consumer] = start_workers(&mut cluster);
        cluster.start_call(consumer, make_take(template!["marker"]));
        cluster.start_call(producer, make_put(make_item(-1)));
        assert!(completes_within(&mut cluster, producer, 1));
        assert_eq!(count_tuples(&mut cluster), tuple_count + 1);
    }
}

#[test]
fn job_that_an_operator_has_also_suspended_does_not_resume() {
    let (mut cluster, [_]) = start_stalled_job(Resource::Disk);
    assert_eq!(run_job(&mut cluster, 61, |_| {}), JobState::Suspended);
    suspend_job(&mut cluster, Duration::ZERO);

    cluster.set_available(Available::default());

    assert_eq!(run_job(&mut cluster, 5, |_| {}), JobState::Suspended);
}

#[test]
fn consumer_that_computes_for_long_keeps_its_job_running_until_it_only_polls() {
    let (mut cluster, [_, consumer]) = start_stalled_job(Resource::Disk);
    cluster.take_tuple(consumer, &item_template());
    let ask = |cluster: &mut Cluster| {
        assert!(cluster.run_call(consumer, Call::IsSuspendRequested).is_ok())
    };
    assert_eq!(run_job(&mut cluster, 130, |_| {}), JobState::Running);
    assert_eq!(run_job(&mut cluster, 130, ask), JobState::Running);

    let poll =
        |cluster: &mut Cluster| _ = cluster.run_call(consumer, make_try_take(template!["marker"]));

    assert_eq!(run_job(&mut cluster, 91, poll), JobState::Suspended);
}

#[test]
fn capacity_that_is_freed_slowly_keeps_a_job_running() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    submit_job(&mut cluster, build_job_spec(1));
    let [producer] = start_workers(&mut cluster);
    for backlog_bytes in -4..0 {
        let disk = Budgets([backlog_bytes, 1, 1, 1]);
        cluster.set_available(Available { disk, ..Available::default() });
        if backlog_bytes == -4 {
            cluster.start_call(producer, make_put(make_item(-1)));
        }
        assert_eq!(run_job(&mut cluster, 50, |_| {}), JobState::Running);
    }
}

#[test]
fn worker_that_waits_for_a_flush_which_does_not_fit_suspends_its_job() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    let [worker] = start_workers(&mut cluster);
    cluster.exhaust_budget(Resource::Disk, Priority::Checkpoint);
    cluster.send_heartbeat();
    cluster.start_checkpoint_with(
        worker,
        &"x".repeat(100_000),
        tuplelog_session::Durability::Immediate,
    );

    assert_eq!(run_job(&mut cluster, 62, |_| {}), JobState::Suspended);

    assert_eq!(get_job(&mut cluster).shortfall.unwrap().priority, Priority::Checkpoint);
}

#[test]
fn stalled_external_process_fails_with_its_shortfall_and_loses_nothing() {
    for (priority, tuple) in
        [(Priority::Backlog, make_item(-1)), (Priority::Drain, make_large_tuple(1))]
    {
        let mut cluster = create_full_cluster(Resource::Disk, priority);
        let tuple_count = count_tuples(&mut cluster);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple.clone()));
        assert!(!completes_within(&mut cluster, producer, 59));
        cluster.advance_time(Duration::from_secs(2));

        let result = cluster.poll_output(producer);

        let Some(Err(Error::Refused(message))) = result else { panic!("{result:?}") };
        assert!(message.contains("out of disk") && message.contains("shortfall is"), "{message}");
        cluster.set_available(Available::default());
        let producer = cluster.open_process("producer");
        cluster.put_tuple(producer, &tuple);
        assert_eq!(count_tuples(&mut cluster), tuple_count + 1);
    }
}

#[test]
fn external_process_with_a_deadline_waits_for_that() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    let producer = cluster
        .start_open_with("producer", |options| options.deadline = Some(Duration::from_secs(150)));
    cluster.start_call(producer, make_put(make_item(-1)));
    assert!(!completes_within(&mut cluster, producer, 149));
    cluster.advance_time(Duration::from_secs(2));

    let result = cluster.poll_output(producer);

    assert!(
        matches!(&result, Some(Err(Error::Unavailable { cause, .. })) if cause.contains("out of disk")),
        "{result:?}"
    );
}

#[test]
fn external_producer_waits_for_a_slow_external_consumer_until_that_crashes() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    let consumer = cluster.open_process("consumer");
    cluster.take_tuple(consumer, &item_template());
    let producer = start_new_process(&mut cluster, "producer", make_put(make_item(-1)));
    assert!(!completes_within(&mut cluster, producer, 200));

    cluster.crash_client(consumer);
    cluster.advance_time(Duration::from_secs(91));

    assert!(matches!(cluster.poll_output(producer), Some(Err(Error::Refused(_)))));
}
