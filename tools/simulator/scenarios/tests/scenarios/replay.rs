//! Duplicates, fencing, replay and divergence.

use std::time::Duration;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{CallHash, ShardId, SpaceId};
use tuplelog_protocol::message::{Refusal, Request};
use tuplelog_protocol::template;
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::value::Value;
use tuplelog_scenarios::Cluster;
use tuplelog_session::{Call, CallOutput, Error, Event};

use crate::support::*;

#[test]
fn replayed_take_returns_tuple_removed_before_crash() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    cluster.put_tuple(producer, &make_item(1));
    cluster.put_tuple(producer, &make_item(2));
    cluster.hold_messages(is_reply);
    cluster.start_call(worker, make_take(item_template()));
    cluster.stop_holding();
    cluster.crash_client(worker);
    cluster.change_all_leaders();

    let worker = cluster.open_process("worker");

    assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(1));
    assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(2));
}

#[test]
fn replayed_read_returns_tuple_that_another_process_took_and_checkpointed_past() {
    let mut cluster = Cluster::default();
    let (owner, reader) = (cluster.open_process("owner"), cluster.open_process("reader"));
    let read = Call::Read { template: large_template(), timeout: None };
    cluster.put_tuple(owner, &make_large_tuple(1));
    assert!(cluster.run_call(reader, read.clone()) == expect_match(&make_large_tuple(1)));
    cluster.take_tuple(owner, &large_template());
    cluster.commit_checkpoint(owner, "after the take");
    cluster.deliver_feed();
    cluster.deliver_releases();

    let reader = cluster.open_process("reader");

    assert!(cluster.run_call(reader, read) == expect_match(&make_large_tuple(1)));
}

#[test]
fn replay_repeats_empty_results_and_recorded_values() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let run_program = |cluster: &mut Cluster, worker, clock| {
        assert_eq!(cluster.run_call(worker, make_try_take(item_template())), NO_MATCH);
        assert_eq!(cluster.run_call(worker, make_try_take(task_template())), NO_MATCH);
        let result = cluster.run_call(worker, Call::Record(Value::Int(clock)));
        assert_eq!(result, Ok(CallOutput::Value(Value::Int(100))));
    };
    run_program(&mut cluster, worker, 100);
    let task = make_task(&mut cluster, 0, 1);
    cluster.put_tuple(producer, &task);
    cluster.put_tuple(producer, &make_item(1));
    cluster.change_all_leaders();

    let worker = cluster.open_process("worker");
    run_program(&mut cluster, worker, 200);

    assert_eq!(count_tuples(&mut cluster), 2);
}

#[test]
fn replay_skips_aborted_attempts_and_checks_the_calls_around_them() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    (0..4).for_each(|index| cluster.put_tuple(producer, &make_item(index)));
    let expect_value = |index| Ok(CallOutput::Value(Value::Int(index)));
    let begin_attempt = |cluster: &mut Cluster, aborted_count| {
        let worker = cluster.open_process("worker");
        assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(0));
        for index in 0..aborted_count {
            assert_eq!(cluster.run_call(worker, Call::BeginAttempt), expect_value(index));
        }
        assert_eq!(cluster.run_call(worker, Call::BeginAttempt), Ok(CallOutput::Done));
        worker
    };
    for index in 0..2 {
        let worker = begin_attempt(&mut cluster, index);
        cluster.put_tuple(worker, &make_large_tuple(1));
        assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(index + 1));
        let abort = Call::AbortAttempt(Value::Int(index));
        assert_eq!(cluster.run_call(worker, abort), expect_value(index));
    }

    for _ in 0..2 {
        let worker = begin_attempt(&mut cluster, 2);
        assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(3));
    }
    let worker = begin_attempt(&mut cluster, 2);
    let result = cluster.run_call(worker, make_take(large_template()));
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
}

#[test]
fn replay_detects_other_contents_in_a_put_before_an_aborted_attempt() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &tuplelog_protocol::tuple!["height", 0.5]);
    cluster.run_call(worker, Call::BeginAttempt).unwrap();
    cluster.put_tuple(worker, &tuplelog_protocol::tuple!["height", 2.5]);
    cluster.run_call(worker, Call::AbortAttempt(Value::Int(0))).unwrap();

    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &tuplelog_protocol::tuple!["height", 1.5]);

    let result = cluster.run_call(worker, Call::BeginAttempt);
    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
}

#[test]
fn put_is_dropped_when_repeated_to_a_new_leader() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.hold_messages(is_reply);
    cluster.start_call(worker, make_put(make_item(1)));
    cluster.stop_holding();

    cluster.change_all_leaders();

    assert_eq!(cluster.poll_output(worker), Some(Ok(CallOutput::Done)));
    assert_eq!(cluster.list_sent_requests(worker, is_put).len(), 2);
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn partly_applied_frontier_put_is_completed_once() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    let put = Call::Put(vec![make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)]);
    cluster.hold_messages(|message| is_put(message) && message.shard.number == 1);
    cluster.start_call(worker, put.clone());
    let late_part = cluster.stop_holding();
    cluster.crash_client(worker);

    let worker = cluster.open_process("worker");
    assert_eq!(cluster.run_call(worker, put), Ok(CallOutput::Done));
    cluster.deliver_messages(&late_part);

    assert_eq!(count_tuples(&mut cluster), 2);
}

#[test]
fn partly_matched_take_each_keeps_its_tuple_and_waits_for_the_rest() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let take_each = Call::TakeEach(vec![item_template(), item_template()]);
    cluster.start_call(worker, take_each.clone());
    cluster.put_tuple(producer, &make_item(1));
    cluster.crash_client(worker);

    let worker = cluster.open_process("worker");
    cluster.start_call(worker, take_each);
    cluster.put_tuple(producer, &make_item(2));

    let expected_output = CallOutput::Tuples(vec![make_item(1), make_item(2)]);
    assert_eq!(cluster.poll_output(worker), Some(Ok(expected_output)));
}

#[test]
fn r17_frontier_call_whose_takes_completed_still_sends_its_lost_put() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let incoming = make_task(&mut cluster, 0, 1);
    let outgoing = [0, 1].map(|shard_number| make_task(&mut cluster, shard_number, 2));
    cluster.put_tuple(producer, &incoming);
    let call = Call::PutAndTakeEach(outgoing.into(), vec![make_exact_template(&incoming)]);
    cluster.hold_messages(is_put);
    cluster.start_call(worker, call.clone());
    assert_eq!((cluster.poll_output(worker), count_tuples(&mut cluster)), (None, 1));
    cluster.stop_holding();
    cluster.crash_client(worker);

    for _incarnation in 0..2 {
        let worker = cluster.open_process("worker");
        let output = cluster.run_call(worker, call.clone());

        assert_eq!(output, Ok(CallOutput::Tuples(vec![incoming.clone()])));
        assert_eq!(count_tuples(&mut cluster), 2);
    }
}

#[test]
fn put_and_take_on_one_shard_are_one_log_entry_and_a_duplicate_adds_nothing() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    let tasks = [1, 2].map(|value| make_task(&mut cluster, 0, value));
    let call = Call::PutAndTakeEach(tasks.to_vec(), vec![make_exact_template(&tasks[1])]);

    assert_eq!(cluster.run_call(worker, call), Ok(CallOutput::Tuples(vec![tasks[1].clone()])));

    let requests = cluster.list_sent_requests(worker, |message| message.as_operation().is_some());
    assert_eq!(requests.len(), 1);
    cluster.deliver_messages(&requests);
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn put_and_take_each_accepts_large_values_scatters_and_empty_lists() {
    let mut cluster = Cluster::default();
    let (large, task) = (make_large_tuple(1), make_task(&mut cluster, 1, 1));
    let calls = [
        (
            vec![large.clone(), task.clone()],
            vec![task_template(), large_template()],
            vec![task.clone(), large],
        ),
        (vec![task.clone()], vec![task_template()], vec![task]),
        (vec![make_item(1)], vec![], vec![]),
        (vec![], vec![item_template()], vec![make_item(1)]),
    ];
    for _incarnation in 0..2 {
        let worker = cluster.open_process("worker");
        for (tuples, templates, expected) in calls.clone() {
            let output = cluster.run_call(worker, Call::PutAndTakeEach(tuples, templates));
            assert!(output == Ok(CallOutput::Tuples(expected)));
        }
        assert_eq!(count_tuples(&mut cluster), 0);
    }
}

#[test]
fn waiters_keep_their_order_across_a_leader_change_without_a_log_entry() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    let workers = ["a", "b", "c"].map(|name| cluster.open_process(name));
    workers.iter().rev().for_each(|&worker| cluster.start_call(worker, make_take(item_template())));
    let shard = cluster.list_sent_requests(workers[0], is_wait)[0].shard;
    let index_of_election = cluster.get_applied_index(shard).next();

    cluster.change_leader(shard);

    assert_eq!(cluster.get_applied_index(shard), index_of_election);
    for (value, &worker) in (0..).zip(workers.iter().rev()) {
        cluster.put_tuple(producer, &make_item(value));
        assert_eq!(cluster.poll_output(worker), Some(expect_match(&make_item(value))));
    }
}

#[test]
fn duplicate_of_missed_attempt_takes_no_second_tuple() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let tasks = [make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)];
    cluster.put_tuple(producer, &tasks[0]);
    cluster.hold_messages(is_attempt);
    cluster.start_call(worker, make_take(task_template()));
    let missed_attempt = cluster.stop_holding();
    cluster.take_tuple(producer, &make_exact_template(&tasks[0]));
    cluster.deliver_messages(&missed_attempt);
    cluster.put_tuple(producer, &tasks[1]);
    assert_eq!(cluster.poll_output(worker), Some(expect_match(&tasks[1])));
    cluster.put_tuple(producer, &tasks[0]);

    cluster.deliver_messages(&missed_attempt);

    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn fence_refuses_the_blocked_take_and_later_puts_of_zombies() {
    let mut cluster = Cluster::default();
    let (blocked_zombie, idle_zombie) = (cluster.open_process("a"), cluster.open_process("b"));
    cluster.start_call(blocked_zombie, make_take(item_template()));

    cluster.open_process("a");
    let successor = cluster.open_process("b");

    assert!(matches!(cluster.poll_output(blocked_zombie), Some(Err(Error::Fenced { .. }))));
    let result = cluster.run_call(idle_zombie, make_put(make_item(1)));
    assert!(matches!(result, Err(Error::Fenced { .. })));
    cluster.put_tuple(successor, &make_item(2));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn fence_refuses_the_blocked_scatter_of_a_zombie() {
    let mut cluster = Cluster::default();
    let zombie = cluster.open_process("worker");
    cluster.start_call(zombie, make_take(template![ANY, ANY, ANY]));
    assert!(cluster.poll_output(zombie).is_none());

    cluster.open_process("worker");

    assert!(matches!(cluster.poll_output(zombie), Some(Err(Error::Fenced { .. }))));
}

#[test]
fn changed_replay_is_a_divergence_and_writes_nothing() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    let shard = cluster.list_sent_requests(worker, is_put)[0].shard;
    let worker = cluster.open_process("worker");
    let applied_index = cluster.get_applied_index(shard);

    let result = cluster.run_call(worker, make_put(make_item(2)));

    assert!(matches!(result, Err(Error::Divergence { .. })));
    assert_eq!(cluster.get_applied_index(shard), applied_index);
}

#[test]
fn shard_refuses_another_call_under_the_last_sequence_number() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    let put = cluster.list_sent_requests(worker, is_put).remove(0);
    let Some(Request::Call(mut call)) = put.as_request().cloned() else { unreachable!() };
    call.header.call_hash = CallHash::default();
    let sequence = call.header.sequence;

    let result = cluster.send_request(put.shard, Request::Call(call));

    assert_eq!(result, Err(Refusal::Divergence { sequence }));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn log_and_read_all_longer_than_a_page_are_replayed_in_full() {
    let mut cluster = Cluster::default();
    let items: Vec<_> = (0..10_000).map(make_item).collect();
    let run_program = |cluster: &mut Cluster| {
        let worker = cluster.open_process("worker");
        assert_eq!(cluster.run_call(worker, Call::Put(items.clone())), Ok(CallOutput::Done));
        let read_all = Call::ReadAll { template: item_template(), max_count: None };
        assert!(cluster.run_call(worker, read_all) == Ok(CallOutput::Tuples(items.clone())));
        for item in &items[..5000] {
            assert_eq!(&cluster.take_tuple(worker, &make_exact_template(item)), item);
        }
        worker
    };
    run_program(&mut cluster);
    cluster.change_all_leaders();

    let worker = run_program(&mut cluster);

    assert_eq!(count_tuples(&mut cluster), 5000);
    cluster.commit_checkpoint(worker, "after the takes");
    cluster.deliver_feed();
    assert_eq!(cluster.count_payloads(), 5000 + 1);
}

#[test]
fn deleting_a_space_refuses_its_processes_and_frees_everything() {
    let mut cluster = Cluster::default();
    let [producer, waiter, watcher] = ["a", "b", "c"].map(|name| cluster.open_process(name));
    cluster.put_tuple(producer, &make_large_tuple(1));
    cluster.commit_checkpoint(producer, "state");
    cluster.start_call(waiter, make_take(item_template()));
    cluster.start_call(watcher, make_take(task_template()));
    cluster.hold_messages(is_put);
    cluster.start_call(producer, make_put(make_large_tuple(2)));
    let late_put = cluster.stop_holding();

    let deletion = ControlRequest::DeleteSpace { space: SpaceId(1) };
    cluster.send_request(ShardId::CONTROL, deletion.into()).unwrap();
    cluster.deliver_feed();
    cluster.deliver_messages(&late_put);
    cluster.deliver_releases();
    cluster.advance_time(Duration::from_secs(10));

    for client in [producer, waiter, watcher] {
        let event = cluster.poll_event(client);
        assert!(matches!(event, Some(Event::Failed(Error::AlreadyFinished { .. }))), "{event:?}");
    }
    assert_eq!(cluster.count_payloads(), 0);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.session_count), 0);
}
