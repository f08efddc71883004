//! Which checkpoints are flushed while a server is short of space.

use std::time::Duration;

use tuplelog_protocol::admission::{Available, Budgets};
use tuplelog_protocol::tuple;
use tuplelog_scenarios::Cluster;
use tuplelog_session::Event;

use crate::support::*;

const NEARLY_FULL: Budgets = Budgets([16 << 10, 32 << 10, 64 << 10, 1 << 30]);
const FULL: Budgets = Budgets([0, 1 << 10, 2 << 10, 1 << 30]);

/// Counts the commits in one minute of a process that saves 100 kB every 2 s. In each half second it
/// takes a tuple of `taken_bytes`, or puts one if that is 0.
fn count_commits(budgets: Budgets, taken_bytes: usize) -> usize {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    let input = tuple!["input", vec![0; taken_bytes]];
    (0..120).for_each(|_| cluster.put_tuple(worker, &input));
    cluster.set_available(Available { disk: budgets, ..Available::default() });
    let (data, mut commit_count) = ("x".repeat(100_000), 0);
    for step in 0..120 {
        let take = (taken_bytes > 0).then(|| make_take(make_exact_template(&input)));
        cluster.start_call(worker, take.unwrap_or(make_put(make_item(step))));
        cluster.advance_time(Duration::from_millis(500));
        if step % 4 == 0 {
            cluster.start_checkpoint(worker, &data);
        }
        let events = std::iter::from_fn(|| cluster.poll_event(worker));
        commit_count +=
            events.filter(|event| matches!(event, Event::CheckpointCommitted(_))).count();
    }
    commit_count
}

#[test]
fn small_reservation_adds_no_flush_that_writes_more_than_it_trims() {
    for taken_bytes in [0, 100] {
        assert_eq!(count_commits(NEARLY_FULL, taken_bytes), 2, "{taken_bytes} bytes");
    }
}

#[test]
fn small_reservation_adds_flushes_that_trim_more_than_they_write() {
    assert_eq!(count_commits(Budgets::default(), 20_000), 2);
    assert!(count_commits(NEARLY_FULL, 20_000) >= 14);
}

#[test]
fn flush_that_trims_a_sixteenth_of_what_it_writes_is_due_once_calls_wait_for_space() {
    assert!(count_commits(FULL, 1000) >= 14);
}
