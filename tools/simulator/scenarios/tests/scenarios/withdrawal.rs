//! Calls whose callers have stopped waiting: revocation by a client, and withdrawal by a leader.

use std::time::Duration;

use tuplelog_protocol::call::Revocation;
use tuplelog_protocol::ids::{Incarnation, ProcessId, ShardId, SpaceId};
use tuplelog_protocol::message::{Refusal, Request};
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput};

use crate::support::*;

fn is_revocation(message: &Message) -> bool {
    matches!(message.as_request(), Some(Request::Revoke(_)))
}

/// Returns a producer and a taker.
fn open_processes() -> (Cluster, Client, Client) {
    let mut cluster = Cluster::default();
    let (producer, taker) = (cluster.open_process("producer"), cluster.open_process("taker"));
    (cluster, producer, taker)
}

#[test]
fn take_that_its_revocation_overtook_is_refused_and_then_replayed() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.hold_messages(is_wait);
    cluster.start_call(taker, make_take(item_template()));
    cluster.interrupt_call(taker);
    cluster.put_tuple(producer, &make_item(1));
    let delayed_take = cluster.stop_holding();

    cluster.deliver_messages(&delayed_take);

    assert_eq!(count_tuples(&mut cluster), 1);
    let taker = cluster.open_process("taker");
    assert_eq!(cluster.take_tuple(taker, &item_template()), make_item(1));
}

#[test]
fn tuple_that_a_take_matched_before_its_revocation_is_replayed() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));
    cluster.hold_messages(is_revocation);
    cluster.interrupt_call(taker);
    (1..=2).for_each(|value| cluster.put_tuple(producer, &make_item(value)));
    let revocation = cluster.stop_holding();

    cluster.deliver_messages(&revocation);

    let taker = cluster.open_process("taker");
    assert_eq!(cluster.take_tuple(taker, &item_template()), make_item(1));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn r06_late_revocation_leaves_the_waiter_of_the_successor() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));
    cluster.hold_messages(is_revocation);
    cluster.interrupt_call(taker);
    let successor = cluster.open_process("taker");
    cluster.start_call(successor, make_take(item_template()));
    let revocation = cluster.stop_holding();

    cluster.deliver_messages(&revocation);

    cluster.put_tuple(producer, &make_item(1));
    assert_eq!(cluster.poll_output(successor), Some(expect_match(&make_item(1))));
}

#[test]
fn r17_exchange_that_was_revoked_on_one_shard_is_completed_once() {
    let (mut cluster, producer, taker) = open_processes();
    let [inputs, outputs] =
        [1, 2].map(|value| [0, 1].map(|shard| make_task(&mut cluster, shard, value)).to_vec());
    let create_exchange =
        || Call::PutAndTakeEach(outputs.clone(), inputs.iter().map(make_exact_template).collect());
    cluster.put_tuple(producer, &inputs[0]);
    cluster.hold_messages(|message| {
        message.shard == ShardId::tuple(1) && message.as_operation().is_some()
    });
    cluster.start_call(taker, create_exchange());
    cluster.interrupt_call(taker);
    let delayed_part = cluster.stop_holding();
    cluster.deliver_messages(&delayed_part);
    cluster.put_tuple(producer, &inputs[1]);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.determinant_count), 1);

    let taker = cluster.open_process("taker");

    assert_eq!(cluster.run_call(taker, create_exchange()), Ok(CallOutput::Tuples(inputs)));
    assert_eq!(count_tuples(&mut cluster), 2);
}

#[test]
fn put_after_a_disconnect_skips_the_waiter_of_the_crashed_taker() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));

    cluster.crash_client(taker);
    cluster.put_tuple(producer, &make_item(1));

    assert_eq!(count_tuples(&mut cluster), 1);
    let taker = cluster.open_process("taker");
    assert_eq!(cluster.take_tuple(taker, &item_template()), make_item(1));
}

#[test]
fn new_leader_gives_no_tuple_to_a_taker_until_it_repeats_its_call() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));
    cluster.hold_messages(is_wait);

    cluster.change_all_leaders();
    cluster.start_call(producer, make_put(make_item(1)));
    cluster.advance_time(Duration::from_millis(4250));

    assert_eq!(cluster.poll_output(producer), Some(Ok(CallOutput::Done)));
    assert_eq!(count_tuples(&mut cluster), 1);
    let repetition = cluster.stop_holding();
    cluster.deliver_messages(&repetition);
    assert_eq!(cluster.poll_output(taker), Some(expect_match(&make_item(1))));
}

#[test]
fn withdrawn_waiters_keep_their_order_across_snapshots() {
    let (mut cluster, producer, _) = open_processes();
    let takers = ["first", "second", "third"].map(|name| cluster.open_process(name));
    takers.iter().for_each(|&taker| cluster.start_call(taker, make_take(item_template())));
    cluster.hold_messages(is_wait);
    for _ in 0..2 {
        cluster.change_all_leaders();
        cluster.advance_time(Duration::from_secs(4));
        assert_eq!(cluster.sum_statistic(|statistics| statistics.waiter_count), 0);
    }
    let mut repetitions = cluster.stop_holding();
    repetitions.reverse();

    cluster.deliver_messages(&repetitions);

    for (value, taker) in (0..).zip(takers) {
        cluster.put_tuple(producer, &make_item(value));
        assert_eq!(cluster.poll_output(taker), Some(expect_match(&make_item(value))));
    }
}

#[test]
fn connected_taker_repeats_a_withdrawn_call_before_its_retransmission_timeout() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));

    cluster.report_disconnect(taker);
    cluster.put_tuple(producer, &make_item(1));
    cluster.advance_time(Duration::from_millis(10));

    assert_eq!(cluster.poll_output(taker), Some(expect_match(&make_item(1))));
}

#[test]
fn revocation_without_a_successor_or_on_a_chunk_shard_is_refused() {
    let mut cluster = Cluster::default();
    for (shard, incarnation) in
        [(ShardId::tuple(0), 0), (ShardId::tuple(0), u64::MAX), (ShardId::chunk(0), 1)]
    {
        let incarnations = vec![(ProcessId(1), Incarnation(incarnation))];
        let request = Request::Revoke(Revocation { space: SpaceId(1), incarnations });
        assert!(matches!(cluster.send_request(shard, request), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn put_after_a_leader_change_waits_for_the_takers_that_it_matches() {
    let (mut cluster, producer, _) = open_processes();
    let takers = ["first", "second", "third"].map(|name| cluster.open_process(name));
    takers.iter().for_each(|&taker| cluster.start_call(taker, make_take(item_template())));
    cluster.hold_messages(move |message| message.client == takers[0]);
    cluster.change_all_leaders();
    let other_tuple = make_task(&mut cluster, 0, 0);
    cluster.put_tuple(producer, &other_tuple);

    cluster.start_call(producer, Call::Put((0..3).map(make_item).collect()));
    cluster.advance_time(Duration::from_secs(3));
    let repetitions = cluster.stop_holding();
    cluster.deliver_messages(&repetitions);
    cluster.advance_time(Duration::from_millis(250));

    for (value, taker) in (0..).zip(takers) {
        assert_eq!(cluster.poll_output(taker), Some(expect_match(&make_item(value))));
    }
}

#[test]
fn put_after_a_leader_change_does_not_wait_for_a_fenced_taker() {
    let (mut cluster, producer, taker) = open_processes();
    cluster.start_call(taker, make_take(item_template()));
    cluster.hold_messages(is_wait);
    cluster.change_all_leaders();

    cluster.open_process("taker");

    cluster.put_tuple(producer, &make_item(1));
}

#[test]
fn reader_gets_a_tuple_that_is_put_and_taken_before_it_finds_the_new_leader() {
    let (mut cluster, producer, reader) = open_processes();
    cluster.start_call(reader, Call::Read { template: item_template(), timeout: None });
    cluster.hold_messages(move |message| message.client == reader);
    cluster.change_all_leaders();
    cluster.advance_time(Duration::from_secs(10));

    cluster.put_tuple(producer, &make_item(1));
    cluster.take_tuple(producer, &item_template());

    let repetitions = cluster.stop_holding();
    cluster.deliver_messages(&repetitions);
    assert_eq!(cluster.poll_output(reader), Some(expect_match(&make_item(1))));
}

#[test]
fn new_leader_withdraws_a_reader_that_does_not_return() {
    let (mut cluster, _, reader) = open_processes();
    cluster.start_call(reader, Call::Read { template: item_template(), timeout: None });
    cluster.hold_messages(is_wait);

    cluster.change_all_leaders();
    cluster.advance_time(Duration::from_secs(30));

    assert_eq!(cluster.sum_statistic(|statistics| statistics.waiter_count), 0);
}

#[test]
fn wait_of_a_put_for_an_absent_taker_does_not_count_toward_its_deadline() {
    let (mut cluster, _, taker) = open_processes();
    let deadline = Some(Duration::from_secs(3));
    let producer = cluster.start_open_with("limited", |options| options.deadline = deadline);
    cluster.poll_event(producer).expect("the open is complete");
    cluster.start_call(taker, make_take(item_template()));
    cluster.hold_messages(is_wait);
    cluster.change_all_leaders();

    cluster.start_call(producer, make_put(make_item(1)));
    cluster.advance_time(Duration::from_millis(4250));

    assert_eq!(cluster.poll_output(producer), Some(Ok(CallOutput::Done)));
}
