//! The interleaving that each of the rules R1-R16 closes.

use std::time::Duration;

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{ShardId, SpaceId};
use tuplelog_protocol::job::{Assignment, JobState};
use tuplelog_protocol::message::Refusal;
use tuplelog_scenarios::{Cluster, Message};
use tuplelog_session::{Call, CallOutput, DivergenceCause, Error, Event};

use crate::jobs::*;
use crate::support::*;

#[test]
fn r01_duplicate_of_trimmed_take_takes_nothing() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    cluster.put_tuple(producer, &make_item(1));
    cluster.put_tuple(producer, &make_item(2));
    assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(1));
    cluster.commit_checkpoint(worker, "after the take");
    cluster.deliver_feed();
    assert_eq!(cluster.sum_statistic(|statistics| statistics.determinant_count), 0);

    let replies = cluster.deliver_messages(&cluster.list_sent_requests(worker, is_wait));

    assert_eq!(cluster.take_tuple(producer, &item_template()), make_item(2));
    assert!(matches!(replies[..], [Some(Err(Refusal::StaleSequence { .. }))]));
}

#[test]
fn r02_frontier_scatter_is_answered_from_its_determinant() {
    for hit_shard in [0, 1] {
        let mut cluster = Cluster::default();
        let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
        let (taken_task, other_task) =
            (make_task(&mut cluster, hit_shard, 1), make_task(&mut cluster, 1 - hit_shard, 2));
        cluster.put_tuple(producer, &taken_task);
        assert_eq!(cluster.take_tuple(worker, &task_template()), taken_task);
        cluster.crash_client(worker);
        cluster.put_tuple(producer, &other_task);

        let worker = cluster.open_process("worker");

        assert_eq!(cluster.take_tuple(worker, &task_template()), taken_task);
        assert_eq!(count_tuples(&mut cluster), 1);
    }
}

#[test]
fn r03_checkpoint_of_old_incarnation_is_refused() {
    let mut cluster = Cluster::default();
    let zombie = cluster.open_process("worker");
    cluster.commit_checkpoint(zombie, "committed");
    cluster.hold_messages(is_checkpoint_commit);
    cluster.start_checkpoint(zombie, "late");
    let late_commit = cluster.stop_holding();
    // The fence of this open frees the chunks of the late checkpoint.
    cluster.open_process("worker");

    let replies = cluster.deliver_messages(&late_commit);

    assert!(matches!(replies[..], [Some(Err(Refusal::Fenced { .. }))]));
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "committed");
}

#[test]
fn r03_duplicate_of_older_checkpoint_does_not_replace_newer_one() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.commit_checkpoint(worker, "older");
    let older_commit = cluster.list_sent_requests(worker, is_checkpoint_commit);
    cluster.commit_checkpoint(worker, "newer");
    cluster.deliver_feed();

    cluster.deliver_messages(&older_commit);

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "newer");
}

#[test]
fn r04_checkpoint_chunk_is_stored_after_later_put_and_leaves_its_row_alone() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    cluster.hold_messages(is_chunk_store);
    let checkpoint = cluster.start_checkpoint(worker, "after call 1").unwrap();
    let checkpoint_chunks = cluster.stop_holding();
    cluster.put_tuple(worker, &make_large_tuple(1));
    let older_put_chunks = cluster.list_sent_requests(worker, is_chunk_store).split_off(1);
    cluster.put_tuple(worker, &make_large_tuple(2));

    cluster.deliver_messages(&checkpoint_chunks);

    assert_eq!(cluster.poll_event(worker), Some(Event::CheckpointCommitted(checkpoint)));
    for reply in cluster.deliver_messages(&older_put_chunks) {
        assert!(matches!(reply, Some(Err(Refusal::StaleSequence { .. }))));
    }
}

#[test]
fn r05_fence_keeps_only_the_committed_checkpoint_without_the_feed() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.commit_checkpoint(worker, "superseded");
    cluster.put_tuple(worker, &make_item(1));
    cluster.take_tuple(worker, &item_template());
    cluster.commit_checkpoint(worker, "committed");
    cluster.hold_messages(is_checkpoint_commit);
    cluster.start_checkpoint(worker, "uploaded but never committed");
    cluster.stop_holding();
    cluster.crash_client(worker);
    assert_eq!(count_chunks(&mut cluster), 3);

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "committed");

    assert_eq!(count_chunks(&mut cluster), 1);
    assert_eq!(cluster.sum_statistic(|statistics| statistics.determinant_count), 0);
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "committed");
}

#[test]
fn r05_feed_frees_and_refuses_older_checkpoints() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.commit_checkpoint(worker, "older");
    let older_chunks = cluster.list_sent_requests(worker, is_chunk_store);
    cluster.commit_checkpoint(worker, "newer");

    cluster.deliver_feed();
    cluster.deliver_messages(&older_chunks);

    assert_eq!(count_chunks(&mut cluster), 1);
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "newer");
}

#[test]
fn r06_duplicate_fence_keeps_waiters_of_its_own_incarnation() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    cluster.open_process("worker");
    let worker = cluster.open_process("worker");
    cluster.start_call(worker, make_take(item_template()));

    cluster.deliver_messages(&cluster.list_sent_requests(worker, is_fence));
    cluster.put_tuple(producer, &make_item(1));

    assert_eq!(cluster.poll_output(worker), Some(expect_match(&make_item(1))));
}

#[test]
fn r07_replayed_put_does_not_store_released_chunks_again() {
    let mut cluster = Cluster::default();
    let (producer, consumer) = (cluster.open_process("producer"), cluster.open_process("consumer"));
    cluster.put_tuple(producer, &make_large_tuple(1));
    assert!(cluster.take_tuple(consumer, &large_template()) == make_large_tuple(1));
    assert_eq!(cluster.run_call(consumer, Call::Finish), Ok(CallOutput::Done));
    cluster.deliver_feed();
    cluster.deliver_releases();
    assert_eq!(count_chunks(&mut cluster), 0);
    cluster.crash_client(producer);

    let stores = cluster.list_sent_requests(producer, is_chunk_store);
    cluster.deliver_messages(&stores);
    let producer = cluster.open_process("producer");
    cluster.put_tuple(producer, &make_large_tuple(1));

    assert_eq!(stores.len(), 2);
    assert_eq!(cluster.count_payloads(), 0);
    assert_eq!(count_tuples(&mut cluster), 0);
}

#[test]
fn r08_divergent_replay_cannot_replace_the_checkpoint() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.commit_checkpoint(worker, "correct");
    cluster.put_tuple(worker, &make_item(1));
    cluster.put_tuple(worker, &make_item(2));
    cluster.crash_client(worker);

    // Only the row of the second put is left, so the first one passes unchecked.
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(-1));
    cluster.start_checkpoint(worker, "divergent");
    let result = cluster.run_call(worker, make_put(make_item(2)));

    assert!(matches!(result, Err(Error::Divergence { .. })));
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "correct");
}

#[test]
fn r09_finish_before_the_frontier_is_a_divergence() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    cluster.crash_client(worker);

    let worker = cluster.open_process("worker");
    let result = cluster.run_call(worker, Call::Finish);

    assert!(matches!(result, Err(Error::Divergence { cause: DivergenceCause::EarlyFinish, .. })));
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    assert_eq!(cluster.run_call(worker, Call::Finish), Ok(CallOutput::Done));
}

#[test]
fn r10_old_incarnation_cannot_finish_the_process() {
    let mut cluster = Cluster::default();
    let (zombie, worker) = (cluster.open_process("worker"), cluster.open_process("worker"));

    let result = cluster.run_call(zombie, Call::Finish);
    cluster.deliver_feed();

    assert!(matches!(result, Err(Error::Fenced { .. })));
    cluster.put_tuple(worker, &make_item(1));
}

/// Its agent is about to kill it, so it could not write its results after the `finish`.
#[test]
fn r10_replaced_worker_cannot_finish_before_its_successor_opens() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(1));
    let [replaced] = start_workers(&mut cluster);
    let Assignment { process, epoch, .. } = list_assignments(&mut cluster, AGENT)[0];
    let restart = ControlRequest::RestartProcess { process, epoch };
    cluster.send_request(ShardId::CONTROL, restart.into()).unwrap();

    let result = cluster.run_call(replaced, Call::Finish);

    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
    let [successor] = start_workers(&mut cluster);
    assert_eq!(cluster.run_call(successor, Call::Finish), Ok(CallOutput::Done));
}

#[test]
fn r10_worker_that_outlives_the_finish_of_its_successor_does_not_fail_the_job() {
    for has_exited in [false, true] {
        let mut cluster = Cluster::default();
        submit_job(&mut cluster, build_job_spec(1));
        let [replaced] = start_workers(&mut cluster);
        let stale = list_assignments(&mut cluster, AGENT).remove(0);
        let restart = ControlRequest::RestartProcess { process: stale.process, epoch: stale.epoch };
        cluster.send_request(ShardId::CONTROL, restart.into()).unwrap();
        let [successor] = start_workers(&mut cluster);
        let current = list_assignments(&mut cluster, AGENT).remove(0);
        cluster.run_call(successor, Call::Finish).unwrap();
        if has_exited {
            report_exit(&mut cluster, &current, 0);
        }
        cluster.deliver_feed();

        let result = cluster.run_call(replaced, make_put(make_item(1)));
        report_exit(&mut cluster, &stale, 1);
        report_exit(&mut cluster, &current, 0);

        match result {
            Err(Error::AlreadyFinished { .. }) => assert!(has_exited),
            Err(Error::Fenced { .. }) => assert!(!has_exited),
            result => panic!("expected a refusal, got {result:?}"),
        }
        assert_eq!(
            (get_job(&mut cluster).state, count_tuples(&mut cluster)),
            (JobState::Finished, 0)
        );
    }
}

#[test]
fn r11_timeout_that_overtakes_its_take_tries_the_template() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    cluster.put_tuple(producer, &make_item(1));
    cluster.put_tuple(producer, &make_item(2));
    let timeout = Duration::from_millis(50);
    cluster.hold_messages(is_wait);
    cluster.start_call(worker, Call::Take { template: item_template(), timeout: Some(timeout) });

    cluster.advance_time(timeout);
    let late_take = cluster.stop_holding();
    cluster.deliver_messages(&late_take);

    assert_eq!(cluster.poll_output(worker), Some(expect_match(&make_item(1))));
    assert_eq!(count_tuples(&mut cluster), 1);
}

#[test]
fn r11_take_that_arrives_after_its_timeout_does_not_wait() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    let timeout = Duration::from_millis(50);
    cluster.hold_messages(is_wait);
    cluster.start_call(worker, Call::Take { template: item_template(), timeout: Some(timeout) });
    cluster.advance_time(timeout);
    assert_eq!(cluster.poll_output(worker), Some(NO_MATCH));

    let late_take = cluster.stop_holding();
    cluster.deliver_messages(&late_take);
    cluster.put_tuple(producer, &make_item(1));

    assert_eq!(count_tuples(&mut cluster), 1);
}

/// The space always has a task, but never on the shard that a probe of the worker is reaching.
fn evade_probes(before_probe: fn(&mut Cluster)) {
    let mut cluster = Cluster::default();
    let (mover, worker) = (cluster.open_process("mover"), cluster.open_process("worker"));
    let tasks = [make_task(&mut cluster, 0, 0), make_task(&mut cluster, 1, 1)];
    let mut task_shard = 0;
    cluster.put_tuple(mover, &tasks[task_shard]);
    cluster.hold_messages(|message| is_watch(message) || is_probe(message));
    cluster.start_call(worker, make_try_take(task_template()));

    for _ in 0..4 {
        let mut probes = cluster.take_held_messages();
        probes.retain(is_probe);
        // A leader change makes the worker repeat its probes.
        probes.drain(..probes.len() - tasks.len());
        for probe in probes {
            if probe.shard.number as usize == task_shard {
                cluster.put_tuple(mover, &tasks[1 - task_shard]);
                cluster.take_tuple(mover, &make_exact_template(&tasks[task_shard]));
                task_shard = 1 - task_shard;
            }
            before_probe(&mut cluster);
            cluster.deliver_message(&probe);
            assert_eq!(cluster.poll_output(worker), None);
        }
    }

    let held_requests = cluster.stop_holding();
    cluster.deliver_messages(&held_requests);
    assert_eq!(cluster.poll_output(worker), Some(expect_match(&tasks[task_shard])));
}

#[test]
fn r12_try_take_does_not_miss_a_tuple_that_moves_between_shards() {
    evade_probes(|_| {});
}

#[test]
fn r12_new_leader_does_not_confirm_what_it_has_not_tracked() {
    evade_probes(Cluster::change_all_leaders);
}

#[test]
fn r13_delayed_fence_does_not_lower_the_checkpoint() {
    let mut cluster = Cluster::default();
    let (producer, worker) = (cluster.open_process("producer"), cluster.open_process("worker"));
    cluster.put_tuple(producer, &make_item(1));
    cluster.put_tuple(producer, &make_item(2));
    cluster.commit_checkpoint(worker, "before the take");
    let worker = cluster.open_process("worker");
    cluster.take_tuple(worker, &item_template());
    cluster.commit_checkpoint(worker, "after the take");
    cluster.deliver_feed();

    cluster.deliver_messages(&cluster.list_sent_requests(worker, is_fence));
    cluster.deliver_messages(&cluster.list_sent_requests(worker, is_wait));

    assert_eq!(count_tuples(&mut cluster), 1);
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "after the take");
}

#[test]
fn r14_finished_process_is_refused_by_shards_with_and_without_a_row() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(1));
    cluster.hold_messages(is_chunk_store);
    cluster.start_checkpoint(worker, "never stored");
    let mut late_requests = cluster.stop_holding();
    late_requests.extend(cluster.list_sent_requests(worker, is_put));
    // The `finish` of the program would wait for that checkpoint.
    force_finish(&mut cluster, worker);
    cluster.deliver_feed();
    cluster.change_all_leaders();

    let replies = cluster.deliver_messages(&late_requests);

    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (1, 0));
    assert_eq!(cluster.sum_statistic(|statistics| statistics.session_count), 0);
    assert_eq!(replies, vec![Some(Err(Refusal::Finished)); 2]);
}

#[test]
fn r15_spawn_advances_the_frontier() {
    let mut cluster = Cluster::default();
    let spawn = Call::Spawn {
        name: "child".into(),
        command: vec!["true".into()],
        stream_count: 1,
        shape: Default::default(),
    };
    let parent = cluster.open_process("parent");
    assert_eq!(cluster.run_call(parent, spawn.clone()), Ok(CallOutput::Done));

    let parent = cluster.open_process("parent");
    let result = cluster.run_call(parent, make_put(make_item(1)));

    assert!(matches!(result, Err(Error::Divergence { .. })));
    assert_eq!(count_tuples(&mut cluster), 0);
    let parent = cluster.open_process("parent");
    assert_eq!(cluster.run_call(parent, spawn), Ok(CallOutput::Done));
}

#[test]
fn r15_stored_chunk_advances_the_frontier() {
    let mut cluster = Cluster::default();
    let worker = cluster.open_process("worker");
    cluster.hold_messages(is_put);
    cluster.start_call(worker, make_put(make_large_tuple(1)));
    cluster.stop_holding();
    cluster.crash_client(worker);

    let worker = cluster.open_process("worker");
    let result = cluster.run_call(worker, make_put(make_item(1)));

    assert!(matches!(result, Err(Error::Divergence { .. })));
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_large_tuple(1));
    assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (1, 2));
}

#[test]
fn r15_replaced_incarnation_records_no_put_after_its_successor_has_opened() {
    let shards = Cluster::default().list_shards();
    for delayed_shard in shards.into_iter().filter(|shard| *shard != ShardId::CONTROL) {
        let mut cluster = Cluster::default();
        let first = cluster.open_process("worker");
        cluster.hold_messages(move |message| is_fence(message) && message.shard == delayed_shard);
        let second = cluster.start_open("worker");
        let mut fences = cluster.stop_holding();
        // The fence is delayed beyond the put of `first`, unless the open waits for it.
        let event = cluster.poll_event(second).or_else(|| {
            cluster.deliver_messages(&std::mem::take(&mut fences));
            cluster.poll_event(second)
        });
        assert!(matches!(event, Some(Event::Opened { .. })), "{delayed_shard}: {event:?}");

        let result = cluster.run_call(first, make_put(make_large_tuple(1)));
        assert!(matches!(result, Err(Error::Fenced { .. })), "{delayed_shard}: {result:?}");
        for fence in &fences {
            cluster.deliver_message(fence);
        }

        // Both would replay a recorded put, and report their own call as a divergence.
        let [third, fourth] = [(); 2].map(|()| cluster.open_process("worker"));
        let result = cluster.run_call(third, make_put(make_item(1)));
        assert!(matches!(result, Err(Error::Fenced { .. })), "{delayed_shard}: {result:?}");
        cluster.put_tuple(fourth, &make_item(1));
        assert_eq!((count_tuples(&mut cluster), count_chunks(&mut cluster)), (1, 0));
    }
}

#[test]
fn r16_read_all_logs_its_empty_parts() {
    let mut cluster = Cluster::default();
    let (producer, reader) = (cluster.open_process("producer"), cluster.open_process("reader"));
    let (early_task, late_task) = (make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2));
    let read_all = Call::ReadAll { template: task_template(), max_count: None };
    cluster.put_tuple(producer, &early_task);
    let first_result = cluster.run_call(reader, read_all.clone());
    assert_eq!(first_result, Ok(CallOutput::Tuples(vec![early_task])));
    // Below the frontier, only the gathered determinants can answer the call.
    cluster.put_tuple(reader, &make_item(1));
    cluster.crash_client(reader);
    cluster.put_tuple(producer, &late_task);

    let reader = cluster.open_process("reader");

    assert_eq!(cluster.run_call(reader, read_all), first_result);
}

#[test]
fn r16_read_all_joins_its_parts_in_shard_order() {
    let mut cluster = Cluster::default();
    let (producer, reader) = (cluster.open_process("producer"), cluster.open_process("reader"));
    let tasks = vec![make_task(&mut cluster, 0, 1), make_task(&mut cluster, 1, 2)];
    let read_all = Call::ReadAll { template: task_template(), max_count: None };
    assert_eq!(cluster.run_call(producer, Call::Put(tasks)), Ok(CallOutput::Done));
    cluster.hold_messages(is_reply);
    cluster.start_call(reader, read_all.clone());
    let mut replies = cluster.stop_holding();
    replies.reverse();
    cluster.deliver_messages(&replies);
    let first_result = cluster.poll_output(reader).unwrap();
    assert!(matches!(&first_result, Ok(CallOutput::Tuples(tuples)) if tuples.len() == 2));

    let reader = cluster.open_process("reader");

    assert_eq!(cluster.run_call(reader, read_all), first_result);
}

#[test]
fn copies_of_opens_from_before_a_deletion_leave_the_new_space_of_that_name_alone() {
    let mut cluster = Cluster::default();
    let is_open =
        |message: &Message| matches!(message.as_control_request(), Some(ControlRequest::Open(..)));
    cluster.open_process("worker");
    let old_worker = cluster.open_process("worker");
    let opens = cluster.list_sent_requests(old_worker, is_open);
    let deletion = ControlRequest::DeleteSpace { space: SpaceId(1) };
    cluster.send_request(ShardId::CONTROL, deletion.into()).unwrap();

    cluster.deliver_messages(&opens);
    let spaces = cluster.send_control_request(ControlRequest::ListSpaces(None));
    assert_eq!(spaces, ControlResponse::Spaces(Vec::new()));
    let worker = cluster.open_process("worker");
    cluster.deliver_messages(&opens);
    cluster.commit_checkpoint(worker, "not fenced");
}
