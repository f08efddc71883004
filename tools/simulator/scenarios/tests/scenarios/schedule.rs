//! The period of checkpoints follows from the recovery target, their cost and the deadline (R30).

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
fn r30_period_meets_the_recovery_target_unless_the_pauses_would_cost_too_much() {
    for (pause_ms, expected_seconds) in [(0, 3.6), (20, 2.0), (100, 4.0), (200, 8.0), (400, 16.0)] {
        let program =
            Program { set_up_time: Duration::ZERO, pause: Duration::from_millis(pause_ms) };
        let replay_time = program.measure_longest_replay();
        let error = replay_time.abs_diff(Duration::from_secs_f64(expected_seconds));
        assert!(error <= 2 * STEP_TIME, "{replay_time:?} for a pause of {pause_ms} ms");
    }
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
