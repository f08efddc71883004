//! Who a new tuple wakes, and what an operator sees of blocked processes.

use std::time::Duration;

use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::{Inspection, Report, ShardActivity};
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::Response;
use tuplelog_protocol::template;
use tuplelog_protocol::tuple::ANY;
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

fn start_workers(cluster: &mut Cluster, prefix: &str, count: usize, call: &Call) -> Vec<Client> {
    let start_worker = |rank| {
        let worker = cluster.open_process(&format!("{prefix}-{rank}"));
        cluster.start_call(worker, call.clone());
        worker
    };
    (0..count).map(start_worker).collect()
}

fn count_completed(cluster: &mut Cluster, workers: &[Client]) -> usize {
    workers.iter().filter_map(|&worker| cluster.poll_output(worker)).map(Result::unwrap).count()
}

fn is_hint(message: &Message) -> bool {
    matches!(message.as_reply(), Some(Ok(Response::Hint { .. })))
}

fn inspect_activity(cluster: &mut Cluster, shard: ShardId) -> ShardActivity {
    match cluster.inspect_shard(shard, Inspection::Activity) {
        Report::Activity(activity) => activity,
        report => panic!("unexpected {report:?}"),
    }
}

#[test]
fn each_task_costs_one_attempt_however_many_takers_are_idle() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    let takers = start_workers(&mut cluster, "taker", 200, &make_take(task_template()));
    let tasks = (0..10).map(|value| make_task(&mut cluster, 0, value)).collect();

    assert_eq!(cluster.run_call(producer, Call::Put(tasks)), Ok(CallOutput::Done));
    cluster.advance_time(Duration::from_millis(100));

    assert_eq!(count_completed(&mut cluster, &takers), 10);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.attempt_count), 10);
}

#[test]
fn new_tuple_wakes_every_reader() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    let read = Call::Read { template: task_template(), timeout: None };
    let readers = start_workers(&mut cluster, "reader", 20, &read);
    let task = make_task(&mut cluster, 0, 1);

    cluster.put_tuple(producer, &task);

    assert_eq!(count_completed(&mut cluster, &readers), 20);
}

#[test]
fn declined_hint_goes_to_another_taker_at_once() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    // These take their tasks on shard 1, and their watches on shard 0 stay.
    let busy_takers = start_workers(&mut cluster, "busy", 20, &make_take(task_template()));
    let tasks = (0..20).map(|value| make_task(&mut cluster, 1, value)).collect();
    assert_eq!(cluster.run_call(producer, Call::Put(tasks)), Ok(CallOutput::Done));
    assert_eq!(count_completed(&mut cluster, &busy_takers), 20);
    let idle_takers = start_workers(&mut cluster, "idle", 1, &make_take(task_template()));
    let task = make_task(&mut cluster, 0, 1);

    cluster.put_tuple(producer, &task);

    assert_eq!(cluster.poll_output(idle_takers[0]), Some(expect_match(&task)));
}

#[test]
fn silence_wakes_a_growing_number_of_takers() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    start_workers(&mut cluster, "paused", 40, &make_take(task_template()));
    let task = make_task(&mut cluster, 0, 1);
    cluster.hold_messages(is_hint);

    cluster.put_tuple(producer, &task);

    let hint_counts = [(); 8].map(|()| {
        let hint_count = cluster.take_held_messages().len();
        cluster.advance_time(Duration::from_millis(10));
        hint_count
    });
    assert_eq!(hint_counts, [1, 1, 2, 4, 8, 16, 8, 0]);
}

#[test]
fn arriving_taker_does_not_race_for_a_task_that_woke_an_idle_one() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    let idle_takers = start_workers(&mut cluster, "idle", 2, &make_take(task_template()));
    let task = make_task(&mut cluster, 0, 1);
    cluster.hold_messages(is_hint);
    cluster.put_tuple(producer, &task);
    let hint = cluster.stop_holding();

    start_workers(&mut cluster, "arriving", 5, &make_take(task_template()));
    cluster.deliver_messages(&hint);

    assert_eq!(count_completed(&mut cluster, &idle_takers), 1);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.attempt_count), 1);
}

#[test]
fn watches_end_with_their_connection() {
    let mut cluster = Cluster::default();
    let takers = start_workers(&mut cluster, "taker", 3, &make_take(task_template()));
    assert_eq!(inspect_activity(&mut cluster, ShardId::tuple(0)).blocked.len(), 3);

    cluster.crash_client(takers[1]);

    assert_eq!(inspect_activity(&mut cluster, ShardId::tuple(0)).blocked.len(), 2);
}

#[test]
fn activity_names_the_hot_key_and_the_process_that_pins_the_log() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    for value in 0..2000 {
        cluster.put_tuple(worker, &make_item(value));
        cluster.take_tuple(worker, &item_template());
    }
    let shard = cluster.list_sent_requests(worker, is_put)[0].shard;

    let activity = inspect_activity(&mut cluster, shard);

    assert_eq!(activity.hot_keys[0].template, TemplateKey::from(&template!["item", ANY]));
    assert!((2000..8000).contains(&activity.hot_keys[0].operation_count));
    assert_eq!(activity.retention[0].determinant_count, 2000);
}
