//! The rules of the two levels of checkpoint.

use std::time::Duration;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{CallHash, Sequence};
use tuplelog_protocol::message::Response;
use tuplelog_protocol::parts::CommitKind;
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, Durability, Error, Event};

use crate::support::*;

fn count_determinants(cluster: &mut Cluster) -> u64 {
    cluster.sum_statistic(|statistics| statistics.determinant_count)
}

fn is_deferred_commit(message: &Message) -> bool {
    matches!(
        message.as_control_request(),
        Some(ControlRequest::CommitCheckpoint { kind: CommitKind::Deferred, .. })
    )
}

/// Runs four steps, with a durable checkpoint after the first and peer checkpoints after the next two.
fn crash_after_peer_checkpoints() -> Cluster {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    run_step(&mut cluster, worker, 1);
    cluster.commit_checkpoint(worker, "step 1");
    for step in [2, 3] {
        run_step(&mut cluster, worker, step);
        cluster.start_checkpoint(worker, &format!("step {step}"));
    }
    run_step(&mut cluster, worker, 4);
    cluster.crash_client(worker);
    cluster
}

#[test]
fn fences_return_no_determinant_before_the_last_call_of_the_restored_checkpoint() {
    let mut cluster = crash_after_peer_checkpoints();
    cluster.hold_messages(|message| matches!(message.as_reply(), Some(Ok(Response::Gathered(_)))));

    cluster.start_open("worker");

    let pages = cluster.stop_holding();
    let sequences = pages.iter().flat_map(|page| match page.as_reply() {
        Some(Ok(Response::Gathered(page))) => page.determinants.iter().map(|own| own.sequence.0),
        _ => unreachable!("only pages are held"),
    });
    assert_eq!(Vec::from_iter(sequences), [6, 8]);
}

#[test]
fn r18_recovery_from_peer_checkpoint_trims_only_to_the_durable_one() {
    let mut cluster = crash_after_peer_checkpoints();

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 3");

    assert_eq!(count_determinants(&mut cluster), 3);
    cluster.peer_copies_mut().clear();
    let (worker, checkpoint) = cluster.recover_process("worker");
    assert_eq!(checkpoint.unwrap(), "step 1");
    (2..=5).for_each(|step| run_step(&mut cluster, worker, step));
}

#[test]
fn r18_restored_checkpoint_is_flushed_while_the_frontier_call_blocks() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    run_step(&mut cluster, worker, 1);
    cluster.start_checkpoint(worker, "step 1");
    cluster.start_call(worker, make_take(item_template()));
    cluster.crash_client(worker);
    let worker = cluster.open_process("worker");
    assert_eq!(count_chunks(&mut cluster), 0);

    cluster.start_call(worker, make_take(item_template()));

    let Some(Event::CheckpointCommitted(id)) = cluster.poll_event(worker) else { panic!() };
    assert_eq!((id.incarnation.0, id.counter), (2, 1));
    cluster.peer_copies_mut().clear();
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 1");
    assert_eq!(count_determinants(&mut cluster), 0);
}

#[test]
fn r18_retention_counts_from_the_trim_point_and_waits_for_the_flush() {
    let mut cluster = crash_after_peer_checkpoints();
    set_retention_limit(&mut cluster, 700);
    let worker = cluster.open_process("worker");
    cluster.hold_messages(is_deferred_commit);
    run_step(&mut cluster, worker, 4);
    cluster.put_tuple(worker, &make_item(5));

    cluster.start_call(worker, make_take(item_template()));

    assert_eq!(cluster.poll_output(worker), None);
    let commit = cluster.stop_holding();
    cluster.deliver_messages(&commit);
    assert_eq!(cluster.poll_output(worker), Some(expect_match(&make_item(5))));
}

#[test]
fn r08_divergent_replay_writes_neither_level() {
    let mut cluster = crash_after_peer_checkpoints();
    let copies = cluster.peer_copies_mut().clone();
    let worker = cluster.open_process("worker");
    cluster.put_tuple(worker, &make_item(-4));
    assert_eq!(cluster.start_checkpoint(worker, "divergent"), None);

    let result = cluster.run_call(worker, make_take(item_template()));

    assert!(matches!(result, Err(Error::Divergence { .. })));
    assert_eq!(*cluster.peer_copies_mut(), copies);
    cluster.peer_copies_mut().clear();
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 1");
}

#[test]
fn r19_damaged_copy_gives_way_to_an_older_one_and_then_to_the_durable_checkpoint() {
    let mut cluster = crash_after_peer_checkpoints();
    for (index, data, expected) in
        [(2, "step 9", "step 2"), (1, "step", "step 1"), (0, "", "step 1")]
    {
        cluster.peer_copies_mut()[index].data = data.into();
        assert_eq!(cluster.recover_process("worker").1.unwrap(), expected);
    }
}

#[test]
fn r28_copy_that_a_worker_has_overwritten_gives_way_to_the_same_checkpoint_on_a_holder() {
    let mut cluster = crash_after_peer_checkpoints();
    let mut local_copy = cluster.peer_copies_mut()[2].clone();
    local_copy.data = "step 4".into();
    cluster.peer_copies_mut().push(local_copy);

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 3");
}

#[test]
fn r19_copy_older_than_the_durable_checkpoint_is_not_restored() {
    let mut cluster = crash_after_peer_checkpoints();
    let worker = cluster.open_process("worker");
    run_step(&mut cluster, worker, 4);
    cluster.start_checkpoint_with(worker, "step 4", Durability::Immediate);

    cluster.peer_copies_mut().retain(|copy| copy.data != "step 4");

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 4");
}

#[test]
fn r19_copy_from_a_history_that_the_shards_lack_is_not_restored() {
    for sequence in [Sequence(9), Sequence(8)] {
        let mut cluster = crash_after_peer_checkpoints();
        let last_call = &mut cluster.peer_copies_mut()[2].header.label.last_call;
        (last_call.sequence, last_call.call_hash) = (sequence, CallHash([7; 8]));

        let (worker, checkpoint) = cluster.recover_process("worker");

        assert_eq!(checkpoint.unwrap(), "step 2");
        (3..=5).for_each(|step| run_step(&mut cluster, worker, step));
    }
}

/// Returns a cluster that was restored from a backup made after `run_before_backup`, with the peer
/// checkpoint that its worker saved after `run_after_backup`.
fn restore_backup(
    run_before_backup: impl Fn(&mut Cluster, Client),
    run_after_backup: impl Fn(&mut Cluster, Client),
) -> Cluster {
    let [(mut original, _), (mut restored, worker)] = [(); 2].map(|()| {
        let mut cluster = Cluster::with_peer_checkpoints();
        let worker = cluster.open_process("worker");
        run_before_backup(&mut cluster, worker);
        (cluster, worker)
    });
    run_after_backup(&mut original, worker);
    original.start_checkpoint(worker, "discarded");
    restored.hold_messages(|_| false);
    restored.crash_client(worker);
    restored.peer_copies_mut().append(original.peer_copies_mut());
    restored
}

#[test]
fn r19_copy_from_after_a_backup_stays_void_when_the_new_history_passes_it() {
    let mut cluster = restore_backup(
        |cluster, worker| run_step(cluster, worker, 1),
        |cluster, worker| run_step(cluster, worker, 2),
    );
    for _ in 0..2 {
        let (worker, checkpoint) = cluster.recover_process("worker");
        assert_eq!(checkpoint, None);
        (1..=3).for_each(|step| run_step(&mut cluster, worker, step));
    }
}

#[test]
fn r19_copy_after_a_take_that_was_blocked_at_the_backup_is_not_restored() {
    let mut cluster = restore_backup(
        |cluster, worker| cluster.start_call(worker, make_take(item_template())),
        |cluster, _| {
            let producer = cluster.open_process("producer");
            cluster.put_tuple(producer, &make_item(1));
        },
    );
    assert_eq!(cluster.recover_process("worker").1, None);
}

#[test]
fn r19_copy_at_the_frontier_is_restored_only_if_every_shard_has_its_put() {
    let start_partial_put = |cluster: &mut Cluster, worker| {
        let tuples = vec![make_task(cluster, 0, 1), make_task(cluster, 1, 1)];
        cluster.hold_messages(|message| is_put(message) && message.shard.number == 1);
        cluster.start_call(worker, Call::Put(tuples));
    };
    let complete_put = |cluster: &mut Cluster, _| {
        let put = cluster.stop_holding();
        cluster.deliver_messages(&put);
    };
    assert_eq!(restore_backup(start_partial_put, complete_put).recover_process("worker").1, None);

    let run_put = |cluster: &mut Cluster, worker| {
        start_partial_put(cluster, worker);
        complete_put(cluster, worker);
    };
    assert!(restore_backup(run_put, |_, _| {}).recover_process("worker").1.is_some());
}

#[test]
fn r19_copy_of_another_process_with_the_same_id_is_not_restored() {
    let mut cluster = crash_after_peer_checkpoints();
    cluster.peer_copies_mut()[2].header.label.open_token += 1;
    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 2");
}

#[test]
fn r19_awaited_checkpoint_has_no_peer_copy_until_it_is_durable() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    cluster.hold_messages(is_checkpoint_commit);

    cluster.start_checkpoint_with(worker, "awaited", Durability::Immediate);

    assert_eq!(cluster.peer_copies_mut().len(), 0);
    let commit = cluster.stop_holding();
    cluster.deliver_messages(&commit);
    assert_eq!(cluster.peer_copies_mut().len(), 1);
}

#[test]
fn newest_checkpoint_of_a_blocked_process_is_flushed_within_the_replay_budget() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    cluster.start_checkpoint(worker, "older");
    let newest = cluster.start_checkpoint(worker, "newest").unwrap();
    cluster.start_call(worker, make_take(item_template()));

    cluster.advance_time(Duration::from_secs(20));
    assert_eq!(cluster.poll_event(worker), None);
    cluster.advance_time(Duration::from_secs(10));

    assert_eq!(cluster.poll_event(worker), Some(Event::CheckpointCommitted(newest)));
}

#[test]
fn r19_crashes_before_the_frontier_report_keep_the_peer_checkpoint_usable() {
    let mut cluster = crash_after_peer_checkpoints();
    for is_lost in [is_fence, is_recovery_report].repeat(10) {
        cluster.hold_messages(is_lost);
        let worker = cluster.start_open("worker");
        cluster.crash_client(worker);
        cluster.stop_holding();
    }

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 3");
}

#[test]
fn r19_copy_at_the_frontier_stays_usable_after_a_crash_of_the_incarnation_that_restored_it() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    run_step(&mut cluster, worker, 1);
    cluster.start_checkpoint(worker, "step 1");
    cluster.hold_messages(is_chunk_store);
    let worker = cluster.open_process("worker");
    cluster.crash_client(worker);
    cluster.stop_holding();
    cluster.peer_copies_mut().truncate(1);

    assert_eq!(cluster.recover_process("worker").1.unwrap(), "step 1");
}

#[test]
fn r19_incarnation_cannot_extend_the_log_before_its_frontier_report_has_committed() {
    let mut cluster = crash_after_peer_checkpoints();
    cluster.hold_messages(is_recovery_report);

    let worker = cluster.start_open("worker");

    assert_eq!(cluster.poll_event(worker), None);
    let report = cluster.stop_holding();
    cluster.deliver_messages(&report);
    assert!(matches!(cluster.poll_event(worker), Some(Event::Opened { .. })));
}
