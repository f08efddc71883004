//! Which requests a full shard admits.

use std::time::Duration;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::key::TupleKey;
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
fn new_put_does_not_overtake_a_refused_one_under_any_leader() {
    for has_new_leader in [false, true] {
        let mut cluster = create_full_cluster(Pressure::Full);
        let oldest = start_refused_producers(&mut cluster, &make_item(-1), 3)[0];
        if has_new_leader {
            cluster.change_all_leaders();
            cluster.set_pressure(Pressure::Full);
            (0..50).for_each(|_| cluster.advance_time(Duration::from_millis(10)));
        }
        cluster.set_pressure(Pressure::High);

        let newest = start_new_process(&mut cluster, "newest", make_put(make_item(-1)));

        assert!(!completes_within(&mut cluster, newest, 0));
        assert!(completes_within(&mut cluster, oldest, 1));
        assert!(completes_within(&mut cluster, newest, 0));
    }
}

#[test]
fn refused_chunks_are_admitted_in_the_order_of_their_waits() {
    let mut cluster = create_full_cluster(Pressure::Full);
    let producers = start_refused_producers(&mut cluster, &make_large_tuple(1), 12);
    cluster.hold_messages({
        let older_producers = producers[..11].to_vec();
        move |message| older_producers.contains(&message.client)
    });
    cluster.set_pressure(Pressure::High);
    assert!(!completes_within(&mut cluster, producers[11], 1));

    let repetitions = cluster.stop_holding();
    cluster.deliver_messages(&repetitions);

    // A refusal that took 1 s causes a backoff of up to 4 s.
    assert!(producers.iter().all(|&producer| completes_within(&mut cluster, producer, 5)));
}

/// With one window for any length, producers would accumulate on a few shards.
#[test]
fn long_queue_admits_its_oldest_third_at_once() {
    let mut cluster = create_full_cluster(Pressure::Full);
    let batch = vec![tuple!["batch", 0, vec![0; 16_000]]; 70];
    let mut start_producer = |rank| {
        let name = format!("producer-{rank}");
        let producer = start_new_process(&mut cluster, &name, Call::Put(batch.clone()));
        (!completes_within(&mut cluster, producer, 1)).then_some(producer)
    };
    assert!(start_producer(0).is_none());
    let producers = Vec::from_iter((1..=12).map(|rank| start_producer(rank).unwrap()));
    let oldest_producers = producers[..3].to_vec();
    cluster.hold_messages(move |message| oldest_producers.contains(&message.client));

    cluster.set_pressure(Pressure::High);

    assert!(completes_within(&mut cluster, producers[3], 1));
    assert!(!completes_within(&mut cluster, producers[4], 0));
}

#[test]
fn refused_puts_delay_no_other_once_the_pressure_is_normal() {
    let mut cluster = create_full_cluster(Pressure::Full);
    start_refused_producers(&mut cluster, &make_item(-1), 5);

    cluster.set_pressure(Pressure::Normal);

    let newest = start_new_process(&mut cluster, "newest", make_put(make_item(-1)));
    assert!(completes_within(&mut cluster, newest, 0));
}

#[test]
fn crashed_producers_delay_the_next_put_briefly_and_no_covered_put() {
    let mut cluster = create_full_cluster(Pressure::Full);
    for producer in start_refused_producers(&mut cluster, &make_item(-1), 5) {
        cluster.crash_client(producer);
    }
    cluster.set_pressure(Pressure::High);
    let producer = start_new_process(&mut cluster, "producer", make_put(make_item(-1)));
    let worker = cluster.open_process("worker");
    cluster.take_tuple(worker, &item_template());

    cluster.start_call(worker, make_put(make_item(-1)));
    cluster.advance_time(Duration::from_millis(10));

    assert!(completes_within(&mut cluster, worker, 0));
    assert!(completes_within(&mut cluster, producer, 3));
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
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    let read = Call::Read { template: item_template(), timeout: None };
    let small_reader = start_new_process(&mut cluster, "small", read);
    assert!(completes_within(&mut cluster, small_reader, 0));
    assert!(completes_within(&mut cluster, first, 1));
    assert!(!completes_within(&mut cluster, second, 3));

    cluster.commit_checkpoint(first, "after the read");
    cluster.deliver_feed();

    assert!(completes_within(&mut cluster, second, 1));
}

fn make_large_read() -> Call {
    Call::ReadAll { template: item_template(), max_count: None }
}

/// Shards that chose different readers would fill their memory with parts of calls that cannot complete.
#[test]
fn large_reads_keep_their_order_although_a_repetition_is_late() {
    let mut cluster = create_full_cluster(Pressure::Exhausted);
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    cluster.hold_messages(move |message| message.client == first);
    assert!(!completes_within(&mut cluster, second, 1));

    let repetitions = cluster.stop_holding();
    cluster.deliver_messages(&repetitions);

    assert!(completes_within(&mut cluster, first, 0));
}

#[test]
fn large_read_is_admitted_although_lower_ids_keep_reading() {
    for pressure in [Pressure::Critical, Pressure::Exhausted] {
        let mut cluster = create_full_cluster(pressure);
        let mut readers = Vec::from_iter((0..13).map(|rank| {
            start_new_process(&mut cluster, &format!("reader-{rank}"), make_large_read())
        }));
        let last_reader = readers.pop().unwrap();
        let is_complete = (0..2000).any(|_| {
            cluster.advance_time(Duration::from_millis(10));
            for &reader in &readers {
                if completes_within(&mut cluster, reader, 0) {
                    cluster.commit_checkpoint(reader, "after the read");
                    cluster.deliver_feed();
                    cluster.start_call(reader, make_large_read());
                }
            }
            completes_within(&mut cluster, last_reader, 0)
        });
        assert!(is_complete, "the read is still refused after 20 s at {pressure:?}");
    }
}

#[test]
fn processes_that_repeat_a_large_read_are_admitted_in_turn() {
    for pressure in [Pressure::Exhausted, Pressure::Depleted] {
        let mut cluster = create_full_cluster(Pressure::Normal);
        cluster.set_memory_pressure(pressure);
        let readers = Vec::from_iter((0..8).map(|rank| {
            start_new_process(&mut cluster, &format!("reader-{rank}"), make_large_read())
        }));
        let mut ranks = Vec::new();
        for _ in 0..1500 {
            cluster.advance_time(Duration::from_millis(10));
            for (rank, &reader) in readers.iter().enumerate() {
                if completes_within(&mut cluster, reader, 0) {
                    ranks.push(rank);
                    cluster.commit_checkpoint(reader, "after the read");
                    cluster.start_call(reader, make_large_read());
                    cluster.deliver_feed();
                }
            }
        }
        assert!(ranks.len() >= 24, "{ranks:?}");
        assert!(
            ranks.windows(8).all(|round| (0..8).all(|rank| round.contains(&rank))),
            "{ranks:?}"
        );
    }
}

#[test]
fn reader_keeps_its_position_for_the_reads_before_its_next_checkpoint() {
    let mut cluster = create_full_cluster(Pressure::Exhausted);
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    assert!(completes_within(&mut cluster, first, 1));

    cluster.start_call(first, make_large_read());

    assert!(completes_within(&mut cluster, first, 1));
    assert!(!completes_within(&mut cluster, second, 0));
}

#[test]
fn permit_of_an_earlier_incarnation_blocks_no_reader_at_depleted_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    cluster.set_memory_pressure(Pressure::Depleted);
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    assert!(completes_within(&mut cluster, first, 1));

    cluster.crash_client(first);
    cluster.recover_process("first");

    assert!(completes_within(&mut cluster, second, 1));
}

/// Returns whether the reader of `rank` is admitted while that of rank 1 holds a permit without a checkpoint.
fn admits_reader_beside_blocked_holder(rank: usize) -> bool {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let readers = [0, 1, 2, 3].map(|rank| cluster.open_process(&format!("reader-{rank}")));
    cluster.set_memory_pressure(Pressure::Depleted);
    for (rank, is_admitted) in [(1, true), (2, false)] {
        cluster.start_call(readers[rank], make_large_read());
        assert_eq!(completes_within(&mut cluster, readers[rank], 1), is_admitted);
    }
    cluster.start_call(readers[rank], make_large_read());
    completes_within(&mut cluster, readers[rank], 60)
}

#[test]
fn later_reader_with_a_lower_id_passes_a_blocked_holder_at_depleted_memory() {
    assert!(admits_reader_beside_blocked_holder(0));
}

#[test]
#[should_panic(expected = "the reader waits for the checkpoint of the holder")]
fn reader_with_a_higher_id_passes_a_blocked_holder_at_depleted_memory() {
    assert!(
        admits_reader_beside_blocked_holder(3),
        "the reader waits for the checkpoint of the holder"
    );
}

#[test]
fn process_completes_two_large_reads_before_a_checkpoint_at_depleted_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    cluster.set_memory_pressure(Pressure::Depleted);
    let reader = start_new_process(&mut cluster, "reader", make_large_read());
    assert!(completes_within(&mut cluster, reader, 1));

    cluster.start_call(reader, make_large_read());

    assert!(
        completes_within(&mut cluster, reader, 60),
        "the second read waits for the checkpoint that follows it"
    );
}

#[test]
fn depleted_memory_admits_few_reads_of_a_process_that_never_checkpoints() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let [coordinator, reader] = ["coordinator", "reader"].map(|name| cluster.open_process(name));
    cluster.set_memory_pressure(Pressure::Depleted);

    let admitted = (0..10).take_while(|_| {
        cluster.start_call(reader, make_large_read());
        completes_within(&mut cluster, reader, 60)
    });

    assert_eq!(admitted.count(), 4);
    cluster.start_call(coordinator, make_large_read());
    assert!(completes_within(&mut cluster, coordinator, 1));
}

/// Parts of calls that wait for other shards can deplete the memory, and only a complete call frees any.
#[test]
fn depleted_memory_admits_one_large_read_for_each_checkpoint() {
    let mut cluster = create_full_cluster(Pressure::Depleted);
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    assert!(!completes_within(&mut cluster, first, 2), "a depleted disk admitted the read");
    cluster.set_memory_pressure(Pressure::Depleted);
    assert!(completes_within(&mut cluster, first, 1));
    assert!(!completes_within(&mut cluster, second, 15));

    cluster.commit_checkpoint(first, "after the read");
    cluster.deliver_feed();

    assert!(completes_within(&mut cluster, second, 1));
    cluster.start_call(second, make_large_read());
    assert!(!completes_within(&mut cluster, second, 15));
}

#[test]
fn readers_with_lower_ids_get_few_further_permits_and_end_no_earlier_one() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let readers =
        Vec::from_iter((0..5).map(|rank| cluster.open_process(&format!("reader-{rank}"))));
    cluster.set_memory_pressure(Pressure::Depleted);
    for (rank, is_admitted) in [(3, true), (2, true), (1, true), (0, false), (4, false)] {
        cluster.start_call(readers[rank], make_large_read());
        // A later ticket overtakes a holder after 5 s.
        let seconds = if is_admitted { 6 } else { 1 };
        assert_eq!(
            completes_within(&mut cluster, readers[rank], seconds),
            is_admitted,
            "rank {rank}"
        );
    }

    for rank in [1, 2] {
        cluster.commit_checkpoint(readers[rank], "after the read");
    }
    cluster.deliver_feed();
    assert!(completes_within(&mut cluster, readers[0], 1));
    cluster.commit_checkpoint(readers[0], "after the read");
    cluster.deliver_feed();

    assert!(!completes_within(&mut cluster, readers[4], 2));
}

#[test]
fn delayed_readers_with_lower_ranks_get_few_further_permits_at_once() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let readers =
        Vec::from_iter((0..5).map(|rank| cluster.open_process(&format!("reader-{rank}"))));
    cluster.set_memory_pressure(Pressure::Depleted);
    // They get equal tickets, and are then silent until each is released.
    readers.iter().for_each(|&reader| cluster.start_call(reader, make_large_read()));
    let mut silent_readers = readers.clone();
    cluster.hold_messages(|message| message.as_request().is_some());
    assert!(!completes_within(&mut cluster, readers[0], 3));
    let repetitions = cluster.take_held_messages();
    for (rank, is_admitted) in [(3, true), (2, true), (1, true), (0, false), (4, false)] {
        silent_readers.retain(|&reader| reader != readers[rank]);
        let held_readers = silent_readers.clone();
        cluster.hold_messages(move |message| held_readers.contains(&message.client));
        for message in repetitions.iter().filter(|message| message.client == readers[rank]) {
            cluster.deliver_message(message);
        }
        assert_eq!(completes_within(&mut cluster, readers[rank], 1), is_admitted, "rank {rank}");
    }

    for rank in [1, 2] {
        cluster.commit_checkpoint(readers[rank], "after the read");
    }
    cluster.deliver_feed();
    assert!(completes_within(&mut cluster, readers[0], 1));
    cluster.commit_checkpoint(readers[0], "after the read");
    cluster.deliver_feed();

    assert!(!completes_within(&mut cluster, readers[4], 2));
}

#[test]
fn crashed_reader_delays_the_next_large_read_briefly() {
    let mut cluster = create_full_cluster(Pressure::Exhausted);
    let [first, second] =
        ["first", "second"].map(|name| start_new_process(&mut cluster, name, make_large_read()));
    cluster.crash_client(first);
    assert!(completes_within(&mut cluster, second, 3));
}

/// Returns a stage that has taken `taken_count` items, and puts 65 results on their shard.
fn start_expanding_stage(cluster: &mut Cluster, taken_count: u64) -> (Client, Tuple) {
    let stage = cluster.open_process("stage");
    for _ in 0..taken_count {
        cluster.take_tuple(stage, &item_template());
    }
    let routing = cluster.get_routing();
    let route_tuple = |tuple: &Tuple| routing.route_tuple(&TupleKey::from(tuple));
    let mut results = (0..).map(|step| tuple![format!("result-{step}"), 0]);
    let result = results.find(|result| route_tuple(result) == route_tuple(&make_item(0))).unwrap();
    cluster.start_call(stage, Call::Put(vec![result.clone(); 65]));
    (stage, result)
}

#[test]
fn put_of_more_tuples_than_were_taken_waits_at_exhausted_memory_until_a_take_needs_it() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    cluster.set_memory_pressure(Pressure::Exhausted);
    let (stage, result) = start_expanding_stage(&mut cluster, 1);
    assert!(!completes_within(&mut cluster, stage, 20));

    start_new_process(&mut cluster, "consumer", make_take(make_exact_template(&result)));

    assert!(completes_within(&mut cluster, stage, 2));
}

#[test]
fn put_of_several_tuples_becomes_overdue_on_an_exhausted_disk_or_after_as_many_takes() {
    for (memory_pressure, taken_count) in [(Pressure::Normal, 1), (Pressure::Exhausted, 65)] {
        let mut cluster = create_full_cluster(Pressure::Normal);
        cluster.set_memory_pressure(memory_pressure);
        cluster.set_pressure(Pressure::Exhausted);
        let (stage, _) = start_expanding_stage(&mut cluster, taken_count);
        assert!(completes_within(&mut cluster, stage, 4));
    }
}

#[test]
fn expanding_put_is_admitted_if_idle_consumers_pin_the_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let take_many = Call::TakeMany { template: item_template(), max_count: 1000 };
    start_new_process(&mut cluster, "consumer", take_many);
    cluster.set_memory_pressure(Pressure::Exhausted);
    let (stage, _) = start_expanding_stage(&mut cluster, 1);

    assert!(!completes_within(&mut cluster, stage, 9));
    assert!(completes_within(&mut cluster, stage, 3));
}

#[test]
fn pinned_memory_admits_expanding_puts_only_until_the_shard_has_grown_by_a_fraction() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let take_many = Call::TakeMany { template: item_template(), max_count: 1000 };
    start_new_process(&mut cluster, "consumer", take_many);
    cluster.set_memory_pressure(Pressure::Exhausted);
    let (stage, result) = start_expanding_stage(&mut cluster, 1);
    assert!(completes_within(&mut cluster, stage, 12));

    cluster.start_call(stage, Call::Put(vec![result; 65]));

    assert!(!completes_within(&mut cluster, stage, 30));
}

#[test]
fn depleted_memory_admits_one_tuple_for_every_four_that_its_process_pins() {
    for (memory_pressure, expected_count) in [(Pressure::Depleted, 2), (Pressure::Normal, 0)] {
        let mut cluster = create_full_cluster(Pressure::Normal);
        let take_many = Call::TakeMany { template: item_template(), max_count: 11 };
        let stage = start_new_process(&mut cluster, "stage", take_many);
        assert!(completes_within(&mut cluster, stage, 0));
        cluster.set_memory_pressure(memory_pressure);
        cluster.set_pressure(Pressure::Depleted);

        let admitted = (0..5).take_while(|_| {
            cluster.start_call(stage, make_put(tuple!["sum", 0]));
            completes_within(&mut cluster, stage, 5)
        });

        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn exchanges_that_await_each_other_complete_at_exhausted_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    cluster.set_memory_pressure(Pressure::Exhausted);

    let members = [("left", -1, -2), ("right", -2, -1)].map(|(name, sent, expected)| {
        let templates = vec![make_exact_template(&make_item(expected))];
        start_new_process(
            &mut cluster,
            name,
            Call::PutAndTakeEach(vec![make_item(sent); 65], templates),
        )
    });

    assert!(members.iter().all(|&member| completes_within(&mut cluster, member, 5)));
}

#[test]
fn each_process_may_put_a_few_more_tuples_than_it_took_at_exhausted_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let worker = cluster.open_process("worker");
    cluster.take_tuple(worker, &item_template());
    cluster.set_memory_pressure(Pressure::Exhausted);

    for is_admitted in [true, true, false] {
        cluster.start_call(worker, Call::Put(vec![tuple!["message", 0]; 30]));
        assert_eq!(completes_within(&mut cluster, worker, 5), is_admitted);
    }
}

#[test]
#[should_panic(expected = "each peer waits for the take of the other")]
fn peers_that_put_many_tuples_before_they_take_complete_at_exhausted_memory() {
    let mut cluster = create_full_cluster(Pressure::Normal);
    let peers = ["left", "right"].map(|name| cluster.open_process(name));
    cluster.set_memory_pressure(Pressure::Exhausted);
    for peer in peers {
        cluster.take_tuple(peer, &item_template());
        cluster.start_call(peer, Call::Put(vec![tuple!["message", 0]; 65]));
    }

    let has_completed = peers.iter().any(|&peer| completes_within(&mut cluster, peer, 30));

    assert!(has_completed, "each peer waits for the take of the other");
}
