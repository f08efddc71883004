//! Which requests a full shard admits, and in which order.

use std::time::Duration;

use tuplelog_protocol::admission::{Available, Budgets, Priority, Resource};
use tuplelog_protocol::message::Request;
use tuplelog_protocol::tuple;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

/// Returns a cluster with long queues of items and one of large tuples, whose budgets of `resource` are
/// used up to `priority`.
pub fn create_full_cluster(resource: Resource, priority: Priority) -> Cluster {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("first-producer");
    // These make the queue long on the disk. No template matches them.
    let ballast = (0..40).map(|key| tuple!["item", key, 0, vec![0; 30_000]]);
    for tuples in
        [(0..6000).map(make_item).collect(), ballast.chain([make_large_tuple(0)]).collect()]
    {
        assert_eq!(cluster.run_call(producer, Call::Put(tuples)), Ok(CallOutput::Done));
    }
    cluster.exhaust_budget(resource, priority);
    cluster
}

pub fn completes_within(cluster: &mut Cluster, client: Client, seconds: u64) -> bool {
    cluster.advance_time(Duration::from_secs(seconds));
    cluster.poll_output(client).map(Result::unwrap).is_some()
}

pub fn start_new_process(cluster: &mut Cluster, name: &str, call: Call) -> Client {
    let client = cluster.open_process(name);
    cluster.start_call(client, call);
    client
}

fn list_backlog_tuples() -> [Tuple; 2] {
    [make_item(-1), make_large_tuple(1)]
}

fn set_disk_bytes(cluster: &mut Cluster, backlog_bytes: i64) {
    let disk = Budgets([0, 1, 2, 3].map(|index| backlog_bytes + (index << 20)));
    cluster.set_available(Available { disk, ..Available::default() });
}

#[test]
fn put_into_a_long_queue_waits_until_the_shard_is_not_full() {
    for (resource, tuple) in [Resource::Disk, Resource::Memory]
        .into_iter()
        .flat_map(|resource| list_backlog_tuples().map(|tuple| (resource, tuple)))
    {
        // One large tuple is a long queue only on the disk.
        if (resource, &tuple) == (Resource::Memory, &make_large_tuple(1)) {
            continue;
        }
        let mut cluster = create_full_cluster(resource, Priority::Backlog);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple));
        assert!(!completes_within(&mut cluster, producer, 10));
        cluster.set_available(Available::default());
        assert!(completes_within(&mut cluster, producer, 1));
    }
}

#[test]
fn waiting_put_sends_its_payload_once_and_does_not_poll() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    let producer = start_new_process(&mut cluster, "producer", make_put(make_item(-1)));

    assert!(!completes_within(&mut cluster, producer, 50));

    let is_wait: fn(&Message) -> bool =
        |message| matches!(message.as_request(), Some(Request::AwaitCapacity(_)));
    assert_eq!(cluster.list_sent_requests(producer, is_put).len(), 1);
    // The router repeats any unanswered request after 4, 12 and 28 s.
    assert_eq!(cluster.list_sent_requests(producer, is_wait).len(), 4);
}

/// Starts one producer of `tuple` each second.
fn start_refused_producers(cluster: &mut Cluster, tuple: &Tuple, count: usize) -> Vec<Client> {
    Vec::from_iter((0..count).map(|rank| {
        let producer =
            start_new_process(cluster, &format!("producer-{rank}"), make_put(tuple.clone()));
        assert!(!completes_within(cluster, producer, 1));
        producer
    }))
}

#[test]
fn puts_are_admitted_in_the_order_of_their_waits_under_any_leader() {
    for has_new_leader in [false, true] {
        let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
        let mut producers = start_refused_producers(&mut cluster, &make_item(-1), 8);
        if has_new_leader {
            cluster.change_all_leaders();
        }
        // One put fits at a time.
        set_disk_bytes(&mut cluster, 1);
        producers.push(start_new_process(&mut cluster, "newest", make_put(make_item(-1))));

        let mut ranks = Vec::new();
        for _ in 0..100 {
            cluster.advance_time(Duration::from_millis(5));
            let completed =
                (0..9).filter(|&rank| completes_within(&mut cluster, producers[rank], 0));
            ranks.push(Vec::from_iter(completed));
        }

        ranks.retain(|ranks| !ranks.is_empty());
        assert_eq!(ranks, Vec::from_iter((0..9).map(|rank| vec![rank])));
    }
}

#[test]
fn refused_puts_delay_no_other_once_there_is_capacity_for_all() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    start_refused_producers(&mut cluster, &make_item(-1), 5);

    set_disk_bytes(&mut cluster, 1 << 20);

    let newest = start_new_process(&mut cluster, "newest", make_put(make_item(-1)));
    assert!(completes_within(&mut cluster, newest, 0));
}

#[test]
fn crashed_and_paused_producers_delay_the_next_put_briefly_and_no_covered_put() {
    let mut cluster = create_full_cluster(Resource::Disk, Priority::Backlog);
    let producers = start_refused_producers(&mut cluster, &make_item(-1), 6);
    producers[1..].iter().for_each(|&producer| cluster.crash_client(producer));
    cluster.hold_messages(move |message| message.client == producers[0]);
    set_disk_bytes(&mut cluster, 1);
    let producer = start_new_process(&mut cluster, "producer", make_put(make_item(-1)));
    let worker = cluster.open_process("worker");
    cluster.take_tuple(worker, &item_template());

    cluster.start_call(worker, make_put(make_item(-1)));

    assert!(completes_within(&mut cluster, worker, 0));
    assert!(completes_within(&mut cluster, producer, 2));
}

#[test]
fn put_into_a_short_queue_waits_only_once_the_shares_are_used_up() {
    for length in [10, 5 << 20] {
        let mut cluster = create_full_cluster(Resource::Disk, Priority::TagShare);
        let put = make_put(tuple!["result", vec![0; length]]);
        let producer = start_new_process(&mut cluster, "producer", put);
        assert!(!completes_within(&mut cluster, producer, 10));
        cluster.change_all_leaders();
        cluster.exhaust_budget(Resource::Disk, Priority::Backlog);
        assert!(completes_within(&mut cluster, producer, 1));
    }
}

#[test]
fn put_into_a_long_queue_is_admitted_once_a_consumer_polls_for_it() {
    for tuple in list_backlog_tuples() {
        let mut cluster = create_full_cluster(Resource::Disk, Priority::TagShare);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple.clone()));
        let consumer = cluster.open_process("consumer");
        let other_poll = make_try_take(make_exact_template(&make_item(-2)));
        assert_eq!(cluster.run_call(consumer, other_poll), NO_MATCH);
        assert!(!completes_within(&mut cluster, producer, 2));
        let poll = make_try_take(make_exact_template(&tuple));
        assert_eq!(cluster.run_call(consumer, poll), NO_MATCH);
        assert!(completes_within(&mut cluster, producer, 1));
    }
}

#[test]
fn put_into_a_long_queue_is_admitted_once_a_take_waits_for_it() {
    for tuple in list_backlog_tuples() {
        let mut cluster = create_full_cluster(Resource::Disk, Priority::TagShare);
        let producer = start_new_process(&mut cluster, "producer", make_put(tuple.clone()));
        assert!(!completes_within(&mut cluster, producer, 1));
        let take = make_take(make_exact_template(&tuple));
        let consumer = start_new_process(&mut cluster, "consumer", take);
        assert!(completes_within(&mut cluster, consumer, 1));
    }
}

#[test]
fn worker_may_put_into_a_long_queue_as_much_as_it_took() {
    for resource in [Resource::Disk, Resource::Memory] {
        let mut cluster = create_full_cluster(resource, Priority::TagShare);
        let worker = cluster.open_process("worker");
        cluster.take_tuple(worker, &item_template());
        cluster.start_call(worker, make_put(make_item(-1)));
        assert!(completes_within(&mut cluster, worker, 0));
        cluster.start_call(worker, Call::Put((0..10).map(make_item).collect()));
        assert!(!completes_within(&mut cluster, worker, 10));
    }
}

#[test]
fn worker_may_split_a_large_tuple_on_a_full_disk_but_not_in_full_memory() {
    for (resource, is_admitted) in [(Resource::Disk, true), (Resource::Memory, false)] {
        let mut cluster = create_full_cluster(resource, Priority::TagShare);
        let worker = cluster.open_process("worker");
        cluster.take_tuple(worker, &large_template());
        cluster.start_call(worker, Call::Put((0..200).map(make_item).collect()));
        assert_eq!(completes_within(&mut cluster, worker, 1), is_admitted);
    }
}

#[test]
fn exhausted_memory_admits_one_tuple_for_every_four_that_its_process_took() {
    for (resource, expected_count) in [(Resource::Memory, 2), (Resource::Disk, 0)] {
        let mut cluster = create_full_cluster(resource, Priority::Drain);
        let take_many = Call::TakeMany { template: item_template(), max_count: 11 };
        let stage = start_new_process(&mut cluster, "stage", take_many);
        assert!(completes_within(&mut cluster, stage, 0));

        let admitted = (0..5).take_while(|_| {
            cluster.start_call(stage, make_put(tuple!["sum", 0]));
            completes_within(&mut cluster, stage, 5)
        });

        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn exchanges_that_await_each_other_complete_once_the_shares_are_used_up() {
    let mut cluster = create_full_cluster(Resource::Memory, Priority::TagShare);

    let members = [("left", -1, -2), ("right", -2, -1)].map(|(name, sent, expected)| {
        let templates = vec![make_exact_template(&make_item(expected))];
        let exchange = Call::PutAndTakeEach(vec![make_item(sent); 65], templates);
        start_new_process(&mut cluster, name, exchange)
    });

    assert!(members.iter().all(|&member| completes_within(&mut cluster, member, 1)));
}

#[test]
fn peers_that_put_many_tuples_before_they_take_complete_beside_a_backlog_in_memory() {
    let mut cluster = create_full_cluster(Resource::Memory, Priority::Backlog);
    for name in ["left", "right"] {
        let peer = cluster.open_process(name);
        cluster.take_tuple(peer, &item_template());
        cluster.start_call(peer, Call::Put(vec![tuple!["message", 0]; 650]));
        assert!(completes_within(&mut cluster, peer, 0));
    }
}

#[test]
fn puts_of_several_chunks_store_none_until_the_capacity_for_all_is_reserved() {
    let mut cluster = Cluster::default();
    set_disk_bytes(&mut cluster, 6 << 20);
    let [first, second] = ["first", "second"].map(|name| cluster.open_process(name));
    // The first keeps its reservation, because it never learns that its chunks are stored.
    cluster.hold_messages(move |message| message.client == first && is_chunk_store(message));
    cluster.start_call(first, make_put(make_large_tuple(1)));
    let chunks = cluster.take_held_messages();
    cluster.deliver_messages(&chunks);

    cluster.start_call(second, make_put(make_large_tuple(2)));

    assert!(!completes_within(&mut cluster, second, 3));
    assert_eq!(count_chunks(&mut cluster), 0);
    let chunks = cluster.stop_holding();
    cluster.deliver_messages(&chunks);
    assert!([first, second].iter().all(|&producer| completes_within(&mut cluster, producer, 1)));
}

fn make_large_read() -> Call {
    Call::ReadAll { template: item_template(), max_count: None }
}

/// Repeats large reads until one waits, and returns how many have completed.
fn read_until_refused(cluster: &mut Cluster, reader: Client) -> usize {
    let completed = (0..100).take_while(|_| {
        cluster.start_call(reader, make_large_read());
        completes_within(cluster, reader, 0)
    });
    completed.count()
}

#[test]
fn exhausted_memory_admits_some_large_reads_of_every_process_for_each_checkpoint() {
    let mut cluster = create_full_cluster(Resource::Memory, Priority::Drain);
    let [first, second] = ["first", "second"].map(|name| cluster.open_process(name));
    for _ in 0..3 {
        for _ in 0..5 {
            assert!(cluster.run_call(first, make_large_read()).is_ok());
        }
        cluster.commit_checkpoint(first, "after the reads");
        cluster.deliver_feed();
    }

    assert!((5..100).contains(&read_until_refused(&mut cluster, first)));
    assert!((5..100).contains(&read_until_refused(&mut cluster, second)));

    cluster.exhaust_budget(Resource::Memory, Priority::TagShare);
    assert!([first, second].iter().all(|&reader| completes_within(&mut cluster, reader, 1)));
}
