//! A program that follows the checkpoint schedule never exceeds the retention limit fatally.

use std::ops::Range;

use tuplelog_protocol::ids::ShardKind;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::{Call, CallOutput, Error};

use crate::support::*;

/// The limit is exceeded by the ninth read.
const LIMIT_BYTES: u64 = 17 * STEP_RETAINED_BYTES / 2;

fn prepare_space(mut cluster: Cluster) -> Cluster {
    let producer = cluster.open_process("producer");
    cluster.put_tuple(producer, &make_item(1));
    set_retention_limit(&mut cluster, LIMIT_BYTES);
    cluster
}

/// Makes the reads in `indexes`, and follows the schedule before every `interval` of them. Returns
/// the index of the read that blocked, or the end of `indexes`.
fn run_reads(
    cluster: &mut Cluster,
    worker: Client,
    indexes: Range<u64>,
    interval: u64,
) -> Result<u64, Error> {
    for index in indexes.clone() {
        if index % interval == 0 && cluster.is_checkpoint_due(worker) {
            cluster.start_checkpoint(worker, &index.to_string());
        }
        cluster.start_call(worker, Call::Read { template: item_template(), timeout: None });
        match cluster.poll_output(worker).transpose()? {
            Some(output) => assert_eq!(output, CallOutput::Tuple(Some(make_item(1)))),
            None => return Ok(index),
        }
    }
    Ok(indexes.end)
}

#[test]
fn r18_process_that_crashes_while_it_waits_at_the_limit_waits_again_and_then_continues() {
    for has_agent in [false, true] {
        let create_cluster =
            if has_agent { Cluster::with_peer_checkpoints } else { Cluster::default };
        let mut cluster = prepare_space(create_cluster());
        for _ in 0..3 {
            cluster.hold_messages(is_chunk_store);
            let worker = cluster.open_process("worker");
            assert_eq!(run_reads(&mut cluster, worker, 0..40, 5), Ok(9));
            cluster.crash_client(worker);
            cluster.stop_holding();
            if has_agent {
                cluster.peer_copies_mut().clear();
            }
        }

        let worker = cluster.open_process("worker");

        assert_eq!(run_reads(&mut cluster, worker, 0..40, 5), Ok(40));
    }
}

#[test]
fn r08_checkpoint_of_a_replay_is_not_stored_if_the_replay_then_diverges() {
    let mut cluster = prepare_space(Cluster::default());
    cluster.hold_messages(is_chunk_store);
    let worker = cluster.open_process("worker");
    assert_eq!(run_reads(&mut cluster, worker, 0..40, 5), Ok(9));
    cluster.crash_client(worker);
    cluster.stop_holding();
    let worker = cluster.open_process("worker");
    assert_eq!(run_reads(&mut cluster, worker, 0..8, 5), Ok(8));

    let result = cluster.run_call(worker, make_take(item_template()));

    assert!(matches!(result, Err(Error::Divergence { .. })), "{result:?}");
    assert_eq!(count_chunks(&mut cluster), 0);
}

#[test]
fn calls_that_follow_a_negative_answer_of_the_schedule_may_use_the_whole_limit() {
    let mut cluster = prepare_space(Cluster::default());
    let worker = cluster.open_process("worker");
    assert_eq!(run_reads(&mut cluster, worker, 0..2, 1), Ok(2));

    assert_eq!(run_reads(&mut cluster, worker, 0..40, 8), Ok(40));

    let result = run_reads(&mut cluster, worker, 0..40, 40);
    assert!(matches!(result, Err(Error::RetentionLimit { .. })), "{result:?}");
}

#[test]
fn r18_read_all_counts_the_matches_that_it_pins_and_does_not_return() {
    let mut cluster = Cluster::default();
    let producer = cluster.open_process("producer");
    let shards = cluster.list_shards();
    let shard_count = shards.iter().filter(|shard| shard.kind == ShardKind::Tuple).count() as u32;
    let tasks = (0..shard_count).map(|number| make_task(&mut cluster, number, 0)).collect();
    cluster.run_call(producer, Call::Put(tasks)).unwrap();
    // Each call pins one tuple of each shard, and has one determinant on each.
    let call_bytes = u64::from(shard_count) * 2 * 128;
    set_retention_limit(&mut cluster, 100 * call_bytes);
    let monitor = cluster.open_process("monitor");
    let call = Call::ReadAll { template: task_template(), max_count: Some(1) };
    let call_count =
        (0..200).take_while(|_| cluster.run_call(monitor, call.clone()).is_ok()).count();
    assert!((50..=101).contains(&call_count), "the limit allowed {call_count} calls");
}
