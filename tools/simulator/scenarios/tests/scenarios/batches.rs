//! A batch with more tuples for one shard than a call can have.

use tuplelog_protocol::limits::MAX_CALL_PART_COUNT;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::FieldType;
use tuplelog_protocol::{template, tuple};
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

const TUPLE_COUNT: i64 = 2 * MAX_CALL_PART_COUNT as i64 + 10;

fn create_items() -> Vec<Tuple> {
    (0..TUPLE_COUNT).map(make_item).collect()
}

/// Crashes a producer when the shard had every part of `tuples` but the last.
fn crash_before_last_part(cluster: &mut Cluster, tuples: Vec<Tuple>) {
    let producer = cluster.open_process("producer");
    cluster.hold_messages(|message| {
        message.as_operation().is_some_and(|operation| operation.get_new_tuples().len() == 10)
    });
    cluster.start_call(producer, Call::Put(tuples));
    cluster.crash_client(producer);
    assert_eq!(cluster.stop_holding().len(), 1);
}

fn take_all_items(cluster: &mut Cluster, taker: Client) -> CallOutput {
    cluster
        .run_call(taker, Call::TakeMany { template: item_template(), max_count: u64::MAX })
        .unwrap()
}

#[test]
fn long_batch_appears_whole_and_after_the_puts_that_completed_meanwhile() {
    let mut cluster = Cluster::default();
    let other = cluster.open_process("other");
    crash_before_last_part(&mut cluster, create_items());
    assert_eq!(cluster.run_call(other, make_try_take(item_template())), NO_MATCH);
    cluster.put_tuple(other, &make_item(-1));
    cluster.change_all_leaders();

    let producer = cluster.open_process("producer");
    cluster.run_call(producer, Call::Put(create_items())).unwrap();

    let expected = (-1..TUPLE_COUNT).map(make_item).collect();
    assert!(take_all_items(&mut cluster, other) == CallOutput::Tuples(expected));
}

#[test]
fn staged_tuples_reach_blocked_keyed_and_scatter_takers_with_the_last_part() {
    let mut cluster = Cluster::default();
    let (keyed, scatter) = (cluster.open_process("keyed"), cluster.open_process("scatter"));
    cluster.start_call(keyed, make_take(template!["task", 7, 5]));
    cluster.start_call(scatter, make_take(template!["task", FieldType::Int, 6]));
    let tasks = Vec::from_iter((0..TUPLE_COUNT).map(|value| tuple!["task", 7, value]));
    crash_before_last_part(&mut cluster, tasks.clone());
    assert_eq!((cluster.poll_output(keyed), cluster.poll_output(scatter)), (None, None));

    let producer = cluster.open_process("producer");
    cluster.run_call(producer, Call::Put(tasks.clone())).unwrap();

    assert_eq!(cluster.poll_output(keyed), Some(expect_match(&tasks[5])));
    assert_eq!(cluster.poll_output(scatter), Some(expect_match(&tasks[6])));
}

#[test]
fn batch_of_several_long_and_short_shards_is_complete() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    for tuple_counts in [[8192, 4097], [3, 5000], [5000, 3], [4096, 4096]] {
        let old_count = count_tuples(&mut cluster);
        let tasks = (0..)
            .zip(tuple_counts)
            .flat_map(|(shard, count)| vec![make_task(&mut cluster, shard, 0); count]);
        let tasks: Vec<_> = tasks.collect();
        let expected_count = old_count + tasks.len() as u64;
        cluster.run_call(producer, Call::Put(tasks)).unwrap();
        assert_eq!(count_tuples(&mut cluster), expected_count);
    }
}
