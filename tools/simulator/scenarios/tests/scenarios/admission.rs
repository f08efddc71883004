//! Which requests a full shard admits.

use std::time::Duration;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::tuple;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

/// Returns a cluster with a long queue of items and one of large tuples.
fn create_full_cluster(pressure: Pressure) -> Cluster {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("first-producer");
    let tuples = (0..2000).map(make_item).chain([make_large_tuple(0)]).collect();
    assert_eq!(cluster.run_call(producer, Call::Put(tuples)), Ok(CallOutput::Done));
    cluster.set_pressure(pressure);
    cluster
}

fn completes_within(cluster: &mut Cluster, client: Client, seconds: u64) -> bool {
    (0..seconds * 100).for_each(|_| cluster.advance_time(Duration::from_millis(10)));
    cluster.poll_output(client).map(Result::unwrap).is_some()
}

fn start_new_process(cluster: &mut Cluster, name: &str, call: Call) -> Client {
    let client = cluster.open_process(name);
    cluster.start_call(client, call);
    client
}

fn list_backlog_tuples() -> [Tuple; 2] {
    [make_item(-1), make_large_tuple(1)]
}

#[test]
fn put_into_a_long_queue_waits_until_the_shard_is_not_full() {
    for tuple in list_backlog_tuples() {
        let mut cluster = create_full_cluster(Pressure::Full);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple));
        assert!(!completes_within(&mut cluster, producer, 10));
        cluster.set_pressure(Pressure::High);
        assert!(completes_within(&mut cluster, producer, 1));
    }
}

#[test]
fn put_of_a_producer_into_a_short_queue_waits_only_from_critical_pressure() {
    for length in [10, 5 << 20] {
        let mut cluster = create_full_cluster(Pressure::Critical);
        let put = make_put(tuple!["result", vec![0; length]]);
        let producer = start_new_process(&mut cluster, "producer", put);
        assert!(!completes_within(&mut cluster, producer, 10));
        cluster.change_all_leaders();
        cluster.send_heartbeat();
        cluster.set_pressure(Pressure::Full);
        assert!(completes_within(&mut cluster, producer, 2));
    }
}

#[test]
fn put_into_a_long_queue_is_admitted_once_a_consumer_polls_for_it() {
    for tuple in list_backlog_tuples() {
        let mut cluster = create_full_cluster(Pressure::Full);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple.clone()));
        let consumer = cluster.open_process("consumer");
        let other_poll = make_try_take(make_exact_template(&make_item(-2)));
        assert_eq!(cluster.run_call(consumer, other_poll), NO_MATCH);
        assert!(!completes_within(&mut cluster, producer, 2));
        assert_eq!(
            cluster.run_call(consumer, make_try_take(make_exact_template(&tuple))),
            NO_MATCH
        );
        assert!(completes_within(&mut cluster, producer, 1));
    }
}

#[test]
fn put_into_a_long_queue_is_admitted_once_a_take_waits_for_it() {
    for tuple in list_backlog_tuples() {
        let mut cluster = create_full_cluster(Pressure::Full);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple.clone()));
        assert!(!completes_within(&mut cluster, producer, 1));
        let take = make_take(make_exact_template(&tuple));
        let consumer = start_new_process(&mut cluster, "consumer", take);
        assert!(completes_within(&mut cluster, consumer, 1));
    }
}

#[test]
fn worker_may_put_into_a_long_queue_as_much_as_it_took() {
    let mut cluster = create_full_cluster(Pressure::Full);
    let worker = cluster.open_process("worker");
    cluster.take_tuple(worker, &item_template());
    cluster.start_call(worker, make_put(make_item(-1)));
    assert!(completes_within(&mut cluster, worker, 1));
    cluster.start_call(worker, Call::Put((0..10).map(make_item).collect()));
    assert!(!completes_within(&mut cluster, worker, 10));
}

#[test]
fn worker_that_pins_tuples_completes_an_overdue_put_on_an_exhausted_shard() {
    for length in [1, 5 << 20] {
        let mut cluster = create_full_cluster(Pressure::Exhausted);
        let worker = cluster.open_process("worker");
        cluster.take_tuple(worker, &item_template());
        cluster.start_call(worker, make_put(tuple!["result", vec![0; length]]));
        assert!(!completes_within(&mut cluster, worker, 2));
        assert!(completes_within(&mut cluster, worker, 2));
    }
}

#[test]
fn exhausted_shard_admits_the_next_large_read_when_the_last_reader_has_checkpointed() {
    let mut cluster = create_full_cluster(Pressure::Exhausted);
    let read_all = Call::ReadAll { template: item_template(), max_count: None };
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, read_all.clone()));
    let read = Call::Read { template: item_template(), timeout: None };
    let small_reader = start_new_process(&mut cluster, "small", read);
    assert!(completes_within(&mut cluster, small_reader, 0));
    assert!(completes_within(&mut cluster, first, 1));
    assert!(!completes_within(&mut cluster, second, 3));

    cluster.commit_checkpoint(first, "after the read");
    cluster.deliver_feed();

    assert!(completes_within(&mut cluster, second, 1));
}
