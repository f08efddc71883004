//! Attempts that wait on one shard, and the ways in which they end.

use std::time::Duration;

use tuplelog_protocol::call::Operation;
use tuplelog_protocol::ids::ShardId;
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

fn is_park(message: &Message) -> bool {
    matches!(message.as_operation(), Some(Operation::Park(..)))
}

fn count_waiters(cluster: &mut Cluster) -> u64 {
    cluster.sum_statistic(|statistics| statistics.waiter_count)
}

/// Returns a producer, and a taker whose next take parks on shard 0.
fn prepare_taker() -> (Cluster, Client, Client) {
    let mut cluster = Cluster::default();
    cluster.set_min_idle_takers_per_shard(0);
    let (producer, taker) = (cluster.open_process("producer"), cluster.open_process("taker"));
    cluster.start_call(taker, make_take(task_template()));
    let task = make_task(&mut cluster, 0, 0);
    cluster.put_tuple(producer, &task);
    assert_eq!(cluster.poll_output(taker), Some(expect_match(&task)));
    (cluster, producer, taker)
}

fn park_taker() -> (Cluster, Client, Client) {
    let (mut cluster, producer, taker) = prepare_taker();
    cluster.start_call(taker, make_take(task_template()));
    assert_eq!(count_waiters(&mut cluster), 1);
    (cluster, producer, taker)
}

/// Puts one task at a time on shard 0 for `taker_count` takers, and returns how many each took.
fn run_nearly_empty_bag(
    cluster: &mut Cluster,
    taker_count: usize,
    task_count: i64,
) -> Vec<(Client, u32)> {
    let producer = cluster.open_process("producer");
    let mut takers: Vec<_> =
        (0..taker_count).map(|rank| (cluster.open_process(&format!("taker-{rank}")), 0)).collect();
    takers.iter().for_each(|&(taker, _)| cluster.start_call(taker, make_take(task_template())));
    for value in 0..task_count {
        let task = make_task(cluster, 0, value);
        cluster.put_tuple(producer, &task);
        let has_task = |(taker, _): &&mut (Client, u32)| {
            cluster.poll_output(*taker) == Some(expect_match(&task))
        };
        let (taker, taken_count) =
            takers.iter_mut().find(has_task).expect("one taker has the task");
        *taken_count += 1;
        cluster.start_call(*taker, make_take(task_template()));
    }
    takers
}

#[test]
fn put_hands_its_task_to_a_parked_attempt_in_one_log_entry() {
    let (mut cluster, producer, taker) = park_taker();
    let (task, index) =
        (make_task(&mut cluster, 0, 1), cluster.get_applied_index(ShardId::tuple(0)));

    cluster.put_tuple(producer, &task);

    assert_eq!(cluster.poll_output(taker), Some(expect_match(&task)));
    assert_eq!(cluster.get_applied_index(ShardId::tuple(0)), index.next());
}

#[test]
fn many_idle_takers_need_few_watches_and_none_starves() {
    let mut cluster = Cluster::default();

    let takers = run_nearly_empty_bag(&mut cluster, 12, 1600);

    assert!(takers.iter().all(|&(_, taken_count)| taken_count > 0), "{takers:?}");
    let count_watches =
        |&(taker, _): &(Client, u32)| cluster.list_sent_requests(taker, is_watch).len();
    assert_eq!(takers.iter().map(count_watches).sum::<usize>(), 2 * 12 + 1600 / 16);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.attempt_count), 1600);
}

#[test]
fn few_idle_takers_do_not_park() {
    let mut cluster = Cluster::default();

    let takers = run_nearly_empty_bag(&mut cluster, 3, 20);

    assert!(takers.iter().all(|&(taker, _)| cluster.list_sent_requests(taker, is_park).is_empty()));
}

#[test]
fn parked_taker_cancels_its_attempt_and_takes_a_task_of_another_shard() {
    let (mut cluster, producer, taker) = park_taker();
    let tasks = [1, 0].map(|shard_number| make_task(&mut cluster, shard_number, 1));

    tasks.iter().for_each(|task| cluster.put_tuple(producer, task));

    assert_eq!(cluster.poll_output(taker), Some(expect_match(&tasks[0])));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn cancellation_that_follows_a_handoff_returns_that_task() {
    let (mut cluster, producer, taker) = park_taker();
    let tasks = [1, 0].map(|shard_number| make_task(&mut cluster, shard_number, 1));
    cluster.hold_messages(is_attempt);
    tasks.iter().for_each(|task| cluster.put_tuple(producer, task));
    let cancellation = cluster.stop_holding();

    cluster.deliver_messages(&cancellation);

    assert_eq!(cluster.poll_output(taker), Some(expect_match(&tasks[1])));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn r11_attempt_that_its_cancellation_overtook_does_not_park() {
    let (mut cluster, producer, taker) = prepare_taker();
    cluster.hold_messages(is_park);
    let timeout = Duration::from_millis(20);
    cluster.start_call(taker, Call::Take { template: task_template(), timeout: Some(timeout) });
    cluster.advance_time(timeout);
    assert_eq!(cluster.poll_output(taker), Some(NO_MATCH));
    let delayed_attempt = cluster.stop_holding();

    cluster.deliver_messages(&delayed_attempt);

    let task = make_task(&mut cluster, 0, 1);
    cluster.put_tuple(producer, &task);
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn duplicate_of_a_cancelled_attempt_takes_no_second_task() {
    let (mut cluster, producer, taker) = park_taker();
    let duplicates = cluster.list_sent_requests(taker, is_park);
    let tasks = [1, 0].map(|shard_number| make_task(&mut cluster, shard_number, 1));
    cluster.put_tuple(producer, &tasks[0]);
    assert_eq!(cluster.poll_output(taker), Some(expect_match(&tasks[0])));

    cluster.deliver_messages(&duplicates);

    cluster.put_tuple(producer, &tasks[1]);
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn r02_task_that_was_handed_to_a_crashed_taker_is_replayed() {
    let (mut cluster, producer, taker) = park_taker();
    let tasks = [0, 1].map(|shard_number| make_task(&mut cluster, shard_number, 1));
    cluster.hold_messages(move |message| message.client == taker);
    tasks.iter().for_each(|task| cluster.put_tuple(producer, task));
    cluster.crash_client(taker);
    assert_eq!(count_tuples(&mut cluster), 1);

    let taker = cluster.open_process("taker");

    assert_eq!(cluster.take_tuple(taker, &task_template()), make_task(&mut cluster, 0, 0));
    assert_eq!(cluster.take_tuple(taker, &task_template()), tasks[0]);
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn interrupt_withdraws_a_parked_attempt_and_its_duplicates() {
    let (mut cluster, producer, taker) = park_taker();
    let (duplicates, task) =
        (cluster.list_sent_requests(taker, is_park), make_task(&mut cluster, 0, 1));

    cluster.interrupt_call(taker);
    cluster.deliver_messages(&duplicates);

    cluster.put_tuple(producer, &task);
    assert_eq!(count_tuples(&mut cluster), 1);
    let taker = cluster.open_process("taker");
    assert_eq!(cluster.take_tuple(taker, &task_template()), make_task(&mut cluster, 0, 0));
    assert_eq!(cluster.take_tuple(taker, &task_template()), task);
}

#[test]
fn fence_cancels_a_parked_attempt() {
    let (mut cluster, ..) = park_taker();

    cluster.open_process("taker");

    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn leader_unparks_the_attempt_of_a_closed_connection() {
    let (mut cluster, _, taker) = park_taker();

    cluster.crash_client(taker);
    cluster.advance_time(Duration::from_millis(10));

    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn new_leader_unparks_the_attempt_of_a_crashed_taker() {
    let (mut cluster, _, taker) = park_taker();
    cluster.crash_client(taker);

    cluster.change_all_leaders();
    cluster.advance_time(Duration::from_millis(5));

    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn taker_whose_lease_has_expired_waits_for_a_hint() {
    let (mut cluster, producer, taker) = park_taker();

    cluster.advance_time(Duration::from_millis(1250));

    assert_eq!(count_waiters(&mut cluster), 0);
    let task = make_task(&mut cluster, 0, 1);
    assert_eq!(cluster.run_call(producer, make_put(task.clone())), Ok(CallOutput::Done));
    assert_eq!(cluster.poll_output(taker), Some(expect_match(&task)));
}

#[test]
fn takers_whose_replies_are_delayed_past_the_lease_all_get_a_task() {
    for seed in 0..20 {
        let (mut cluster, mut random) = (Cluster::default(), fastrand::Rng::with_seed(seed));
        let takers = run_nearly_empty_bag(&mut cluster, 24, 100);
        assert!(count_waiters(&mut cluster) > 0);
        let producer = cluster.open_process("late-producer");
        cluster.hold_messages(move |message| message.client != producer);
        cluster.advance_time(Duration::from_secs(4));
        let tasks = (0..40).map(|value| make_task(&mut cluster, random.u32(..2), value)).collect();
        assert_eq!(cluster.run_call(producer, Call::Put(tasks)), Ok(CallOutput::Done));
        cluster.advance_time(Duration::from_millis(random.u64(..200)));
        let mut delayed_messages = cluster.stop_holding();
        random.shuffle(&mut delayed_messages);

        cluster.deliver_messages(&delayed_messages);
        cluster.advance_time(Duration::from_millis(200));

        for (taker, _) in takers {
            assert!(matches!(cluster.poll_output(taker), Some(Ok(_))), "seed {seed}");
        }
        assert_eq!(count_tuples(&mut cluster), 40 - 24, "seed {seed}");
    }
}

#[test]
fn scatter_taker_gets_a_task_although_keyed_takers_wait_for_each() {
    for (max_count, put_interval_ms) in [(1, 50), (1, 3000), (5, 50)] {
        let mut cluster = Cluster::default();
        let (producer, scatter) =
            (cluster.open_process("producer"), cluster.open_process("scatter"));
        cluster.start_call(scatter, Call::TakeMany { template: task_template(), max_count });
        let tasks = [make_task(&mut cluster, 0, 0), make_task(&mut cluster, 1, 0)];
        let takers = Vec::from_iter((0..6).map(|rank| {
            let taker = cluster.open_process(&format!("taker-{rank}"));
            let take = make_take(make_exact_template(&tasks[rank % 2]));
            cluster.start_call(taker, take.clone());
            (taker, take)
        }));

        let has_task = tasks.iter().cycle().take(100).any(|task| {
            (0..put_interval_ms / 50).for_each(|_| cluster.advance_time(Duration::from_millis(50)));
            cluster.put_tuple(producer, task);
            for (taker, take) in &takers {
                if cluster.poll_output(*taker).is_some() {
                    cluster.start_call(*taker, take.clone());
                }
            }
            cluster.poll_output(scatter).map(Result::unwrap).is_some()
        });

        assert!(has_task, "with max_count {max_count} and a put every {put_interval_ms} ms");
    }
}

/// Puts a task that a keyed poll takes before `scatter` gets any message. Returns whether the poll had it.
fn put_and_poll(cluster: &mut Cluster, rival: Client, scatter: Client, shard_number: u32) -> bool {
    let task = make_task(cluster, shard_number, 0);
    cluster.hold_messages(move |message| message.client == scatter);
    cluster.put_tuple(rival, &task);
    let output = cluster.run_call(rival, make_try_take(make_exact_template(&task)));
    let messages = cluster.take_held_messages();
    cluster.hold_messages(|_| false);
    messages.iter().for_each(|message| drop(cluster.deliver_message(message)));
    output != NO_MATCH
}

#[test]
fn scatter_gets_a_task_although_keyed_polls_win_every_race() {
    let take_many = Call::TakeMany { template: task_template(), max_count: 5 };
    let read = Call::Read { template: task_template(), timeout: None };
    for call in [make_take(task_template()), take_many, read] {
        for put_interval_ms in [0, 50, 10_000] {
            let mut cluster = Cluster::default();
            let (rival, scatter) = (cluster.open_process("rival"), cluster.open_process("scatter"));
            cluster.start_call(scatter, call.clone());

            let has_task = (0..30).any(|index| {
                (0..put_interval_ms / 50)
                    .for_each(|_| cluster.advance_time(Duration::from_millis(50)));
                put_and_poll(&mut cluster, rival, scatter, index % 2);
                cluster.poll_output(scatter).map(Result::unwrap).is_some()
            });

            assert!(has_task, "{call:?} with a put every {put_interval_ms} ms");
            assert_eq!((count_tuples(&mut cluster), count_waiters(&mut cluster)), (0, 0));
        }
    }
}

/// Returns a rival, and a taker that is parked on shard 0 because it has lost every race there.
fn starve_taker(timeout: Option<Duration>) -> (Cluster, Client, Client) {
    let mut cluster = Cluster::default();
    let (rival, taker) = (cluster.open_process("rival"), cluster.open_process("taker"));
    cluster.start_call(taker, Call::Take { template: task_template(), timeout });
    (0..9).for_each(|_| assert!(put_and_poll(&mut cluster, rival, taker, 0)));
    assert_eq!(count_waiters(&mut cluster), 1);
    (cluster, rival, taker)
}

#[test]
fn starved_taker_leaves_its_shard_for_a_task_that_stays() {
    let (mut cluster, rival, taker) = starve_taker(None);
    let task = make_task(&mut cluster, 1, 1);

    cluster.put_tuple(rival, &task);
    cluster.advance_time(Duration::from_millis(10));

    assert_eq!(cluster.poll_output(taker), Some(expect_match(&task)));
    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn starved_taker_stops_parking_when_the_puts_end() {
    let (mut cluster, ..) = starve_taker(None);

    cluster.advance_time(Duration::from_secs(2));

    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn probe_of_a_starved_taker_is_no_evidence_for_its_timeout() {
    let (mut cluster, rival, taker) = starve_taker(Some(Duration::from_millis(20)));
    assert!(put_and_poll(&mut cluster, rival, taker, 1));
    cluster.hold_messages(is_probe);
    cluster.advance_time(Duration::from_millis(10));
    let early_probes = cluster.take_held_messages();
    cluster.advance_time(Duration::from_millis(10));
    let probes = cluster.stop_holding();

    cluster.deliver_messages(&early_probes);
    cluster.deliver_messages(&probes[1..]);

    assert_eq!(cluster.poll_output(taker), None);
    cluster.deliver_messages(&probes[..1]);
    assert_eq!(cluster.poll_output(taker), Some(NO_MATCH));
    assert_eq!(count_waiters(&mut cluster), 0);
}

#[test]
fn scatter_reader_sees_a_task_although_a_keyed_taker_waits_for_each() {
    let mut cluster = Cluster::default();
    let [producer, taker, reader] =
        ["producer", "taker", "reader"].map(|name| cluster.open_process(name));
    cluster.start_call(reader, Call::Read { template: task_template(), timeout: None });
    let task = make_task(&mut cluster, 0, 0);

    for _ in 0..5 {
        cluster.start_call(taker, make_take(make_exact_template(&task)));
        cluster.advance_time(Duration::from_millis(500));
        cluster.put_tuple(producer, &task);
        assert_eq!(cluster.poll_output(taker), Some(expect_match(&task)));
    }

    assert_eq!(cluster.poll_output(reader), Some(expect_match(&task)));
}
