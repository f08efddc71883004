//! Replays whose floats, bytes and arrays differ, with and without the operator's acceptance (R25).

use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::message::Request;
use tuplelog_protocol::tuple::{ANY, Tuple};
use tuplelog_protocol::value::{Array, Value};
use tuplelog_protocol::{template, tuple};
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput, DivergenceCause, Error, OpenMode};

use crate::jobs::*;
use crate::support::*;

fn start_job(mut cluster: Cluster) -> (Cluster, Client) {
    submit_job(&mut cluster, build_job_spec(1));
    let [worker] = start_workers(&mut cluster);
    (cluster, worker)
}

fn resume_worker(cluster: &mut Cluster, worker: Client, change: JobChange) -> Client {
    stop_job(cluster, &[worker]);
    change_job(cluster, change);
    start_workers::<1>(cluster)[0]
}

fn restart_worker(cluster: &mut Cluster, worker: Client) -> Client {
    cluster.crash_client(worker);
    start_workers::<1>(cluster)[0]
}

fn make_state(step: i64, noise: u8) -> Tuple {
    let number = f64::from(noise);
    let array = Array::from_elements(&[2], &[number, 1.0]).unwrap();
    tuple!["state", step, number, vec![noise; usize::from(noise)], array]
}

/// Puts the state of `step`, and returns what a take then gets.
fn exchange_state(
    cluster: &mut Cluster,
    worker: Client,
    step: i64,
    noise: u8,
) -> Result<CallOutput, Error> {
    cluster.run_call(worker, make_put(make_state(step, noise)))?;
    cluster.run_call(worker, make_take(template!["state", step, ANY, ANY, ANY]))
}

#[track_caller]
fn assert_divergence(result: Result<CallOutput, Error>, expected: DivergenceCause) {
    assert!(
        matches!(result, Err(Error::Divergence { cause, .. }) if cause == expected),
        "{result:?}"
    );
}

#[test]
fn r25_accepted_replay_gets_the_logged_tuples_and_then_continues() {
    let (mut cluster, worker) = start_job(Cluster::default());
    exchange_state(&mut cluster, worker, 1, 1).unwrap();
    cluster.put_tuple(worker, &make_state(2, 1));
    let worker = resume_worker(&mut cluster, worker, JobChange::Resume);
    assert_divergence(
        exchange_state(&mut cluster, worker, 1, 2),
        DivergenceCause::DifferentContents,
    );

    let worker = resume_worker(&mut cluster, worker, JobChange::ResumeAcceptingDivergence);

    for (step, expected_noise) in [(1, 1), (2, 1), (3, 2)] {
        let expected = expect_match(&make_state(step, expected_noise));
        assert_eq!(exchange_state(&mut cluster, worker, step, 2), expected);
    }
    assert_eq!(count_tuples(&mut cluster), 0);
}

#[test]
fn r25_any_other_difference_stays_fatal() {
    let logged = make_state(1, 1);
    let replace_field = |index: usize, value: Value| {
        let mut tuple = logged.clone();
        tuple.0[index] = value;
        make_put(tuple)
    };
    for call in [
        replace_field(0, "other".into()),
        replace_field(1, 2.into()),
        replace_field(2, 1.into()),
        replace_field(4, Array::from_elements(&[1, 2], &[1.0, 1.0]).unwrap().into()),
        replace_field(4, Array::from_elements(&[2], &[1f32, 1.0]).unwrap().into()),
        Call::Put(vec![logged.clone(), logged.clone()]),
        make_take(item_template()),
    ] {
        let (mut cluster, worker) = start_job(Cluster::default());
        cluster.put_tuple(worker, &logged);
        let worker = resume_worker(&mut cluster, worker, JobChange::ResumeAcceptingDivergence);
        assert_divergence(cluster.run_call(worker, call), DivergenceCause::DifferentCall);
    }
}

#[test]
fn r25_acceptance_lasts_until_a_checkpoint_covers_the_accepted_calls() {
    let (mut cluster, worker) = start_job(Cluster::with_peer_checkpoints());
    exchange_state(&mut cluster, worker, 1, 1).unwrap();
    let worker = resume_worker(&mut cluster, worker, JobChange::ResumeAcceptingDivergence);
    exchange_state(&mut cluster, worker, 1, 2).unwrap();
    cluster.start_checkpoint(worker, "step 1");
    exchange_state(&mut cluster, worker, 2, 2).unwrap();
    // This incarnation flushes the restored checkpoint, which leaves step 2 in the log.
    let worker = restart_worker(&mut cluster, worker);
    exchange_state(&mut cluster, worker, 2, 3).unwrap();
    assert_eq!(count_chunks(&mut cluster), 1);
    let worker = restart_worker(&mut cluster, worker);
    assert_eq!(exchange_state(&mut cluster, worker, 2, 4), expect_match(&make_state(2, 2)));

    cluster.commit_checkpoint(worker, "step 2");
    exchange_state(&mut cluster, worker, 3, 4).unwrap();

    let worker = restart_worker(&mut cluster, worker);
    assert_divergence(
        exchange_state(&mut cluster, worker, 3, 5),
        DivergenceCause::DifferentContents,
    );
}

/// Returns one tuple for each tuple shard. With 5 MiB, each has a chunk on each chunk shard.
fn make_large_tasks(cluster: &mut Cluster, fill_byte: u8, length: usize) -> Vec<Tuple> {
    let routing = cluster.get_routing();
    let make_task = |shard_number| {
        let mut keys = (0..).map(|key: i64| tuple!["large", key, Vec::<u8>::new()]);
        let mut task =
            keys.find(|task| routing.route_tuple(&task.into()).number == shard_number).unwrap();
        task.0[2] = vec![fill_byte; length].into();
        task
    };
    vec![make_task(0), make_task(1)]
}

/// Takes `expected` in a process that then finishes, and frees its chunks.
fn consume_task(cluster: &mut Cluster, name: &str, expected: &Tuple) {
    let consumer = cluster.open_process(name);
    let template = template!["large", expected.get_int(1).unwrap(), ANY];
    assert!(cluster.take_tuple(consumer, &template) == *expected);
    assert_eq!(cluster.run_call(consumer, Call::Finish), Ok(CallOutput::Done));
    cluster.deliver_feed();
    cluster.deliver_releases();
}

/// The first tuple of a put is applied, consumed and freed; the second is lost with its producer.
fn crash_during_large_put() -> (Cluster, Client) {
    let (mut cluster, worker) = start_job(Cluster::default());
    let tasks = make_large_tasks(&mut cluster, 1, 5 << 20);
    cluster.hold_messages(|message| is_put(message) && message.shard.number == 1);
    cluster.start_call(worker, Call::Put(tasks.clone()));
    cluster.stop_holding();
    consume_task(&mut cluster, "first", &tasks[0]);
    assert_eq!(count_chunks(&mut cluster), 2);
    let worker = resume_worker(&mut cluster, worker, JobChange::ResumeAcceptingDivergence);
    (cluster, worker)
}

fn is_discard(message: &Message) -> bool {
    matches!(message.as_request(), Some(Request::DiscardChunks(_)))
}

#[test]
fn r25_frontier_put_replaces_the_chunks_of_its_missing_tuple_although_the_other_was_released() {
    for length in [5 << 20, 10] {
        let (mut cluster, worker) = crash_during_large_put();
        let tasks = make_large_tasks(&mut cluster, 2, length);

        assert_eq!(cluster.run_call(worker, Call::Put(tasks.clone())), Ok(CallOutput::Done));

        let copies = cluster
            .list_sent_requests(worker, |message| is_discard(message) || is_chunk_store(message));
        cluster.deliver_messages(&copies);
        consume_task(&mut cluster, "second", &tasks[1]);
        cluster.deliver_messages(&copies);
        assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (0, 0));
    }
}

#[test]
fn r25_crashes_at_each_stage_of_a_frontier_put_leak_no_chunk() {
    let (mut cluster, mut worker) = crash_during_large_put();
    let mut late_messages = Vec::new();
    for (fill_byte, is_held) in (2..).zip([is_put, is_discard, is_chunk_store, is_put]) {
        cluster.hold_messages(is_held);
        let tasks = make_large_tasks(&mut cluster, fill_byte, 5 << 20);
        cluster.start_call(worker, Call::Put(tasks));
        late_messages.extend(cluster.stop_holding());
        assert_eq!(count_tuples(&mut cluster), 0);
        worker = restart_worker(&mut cluster, worker);
    }
    let tasks = make_large_tasks(&mut cluster, 9, 5 << 20);
    assert_eq!(cluster.run_call(worker, Call::Put(tasks.clone())), Ok(CallOutput::Done));
    cluster.deliver_messages(&late_messages);
    assert_eq!(count_chunks(&mut cluster), 2);

    // The put is complete now, so this replay neither stores nor frees a chunk.
    let worker = restart_worker(&mut cluster, worker);
    let other_tasks = make_large_tasks(&mut cluster, 10, 5 << 20);
    assert_eq!(cluster.run_call(worker, Call::Put(other_tasks)), Ok(CallOutput::Done));

    consume_task(&mut cluster, "second", &tasks[1]);
    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (0, 0));
}

#[test]
fn read_only_replay_that_began_before_the_first_open_uses_the_current_hash() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    cluster.hold_messages(|message| matches!(message.as_request(), Some(Request::Gather { .. })));
    let replay =
        cluster.start_open_with("worker-0", |options| options.mode = OpenMode::ReadOnlyReplay);
    let gathers = cluster.stop_holding();
    let [worker] = start_workers(&mut cluster);
    cluster.put_tuple(worker, &make_item(1));

    cluster.deliver_messages(&gathers);

    cluster.put_tuple(replay, &make_item(1));
}
