//! The period of checkpoints follows from their cost and from the recovery deadline (R30).

use std::time::Duration;

use tuplelog_scenarios::{Client, Cluster};

use crate::support::*;

const STEP_TIME: Duration = Duration::from_millis(250);
const LEASE: Duration = Duration::from_secs(10);
const DEADLINE: Duration = Duration::from_secs(60);

/// A program that saves its step number whenever a checkpoint is due.
struct Program {
    set_up_time: Duration,
    pause: Duration,
}

impl Program {
    fn run_step(&self, cluster: &mut Cluster, worker: Client, step: u32) -> bool {
        cluster.advance_time(STEP_TIME);
        cluster.start_call(worker, make_put(make_item(step.into())));
        while cluster.poll_event(worker).is_some() {}
        let is_due = cluster.is_checkpoint_due(worker);
        if is_due {
            cluster.advance_time(self.pause);
            cluster.start_checkpoint(worker, &(step + 1).to_string());
        }
        is_due
    }

    /// Crashes the program just before its fifth checkpoint, and returns how long it replays.
    fn measure_longest_replay(&self) -> Duration {
        let mut cluster = Cluster::with_peer_checkpoints();
        let worker = cluster.open_process("worker");
        cluster.advance_time(self.set_up_time);
        let mut saved_steps = (0..).filter(|&step| self.run_step(&mut cluster, worker, step));
        let step_count = saved_steps.nth(4).unwrap() + 1;
        cluster.peer_copies_mut().pop();
        cluster.crash_client(worker);
        let checkpoint = cluster.recover_process("worker").1.unwrap();
        STEP_TIME * (step_count - str::from_utf8(&checkpoint).unwrap().parse::<u32>().unwrap())
    }
}

#[test]
fn r30_period_is_the_shortest_that_keeps_the_cost_near_two_percent() {
    for (pause_ms, expected_seconds) in [(0, 2), (40, 2), (80, 4), (160, 8), (320, 16)] {
        let program =
            Program { set_up_time: Duration::ZERO, pause: Duration::from_millis(pause_ms) };
        let replay_time = program.measure_longest_replay();
        let error = replay_time.abs_diff(Duration::from_secs(expected_seconds));
        assert!(error <= 2 * STEP_TIME, "{replay_time:?} for a pause of {pause_ms} ms");
    }
}

#[test]
fn process_that_only_waits_saves_once_its_log_is_larger_than_its_checkpoint() {
    let mut cluster = Cluster::with_peer_checkpoints();
    let worker = cluster.open_process("worker");
    cluster.start_checkpoint(worker, &"x".repeat(2 * STEP_RETAINED_BYTES as usize));
    let due_answers = [1, 2, 3].map(|step| {
        cluster.start_call(worker, make_take(item_template()));
        cluster.advance_time(Duration::from_secs(3));
        let producer = cluster.open_process(&format!("producer-{step}"));
        cluster.put_tuple(producer, &make_item(step));
        while cluster.poll_event(worker).is_some() {}
        cluster.is_checkpoint_due(worker)
    });
    assert_eq!(due_answers, [false, false, true]);
}

#[test]
fn r30_expensive_checkpoints_leave_time_for_the_start_and_for_a_second_crash() {
    for set_up_seconds in [0, 10, 25, 38] {
        let set_up_time = Duration::from_secs(set_up_seconds);
        let replay_time = Program { set_up_time, pause: 4 * STEP_TIME }.measure_longest_replay();
        let remaining_time = DEADLINE - LEASE - set_up_time;
        assert!(2 * replay_time <= remaining_time, "{replay_time:?} after {set_up_time:?}");
        assert!(8 * replay_time >= remaining_time / 2, "{replay_time:?} after {set_up_time:?}");
    }
}
