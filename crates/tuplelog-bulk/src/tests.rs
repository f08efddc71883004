use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const TARGET_LATENCY: Duration = Duration::from_millis(3);
const PIECE_BYTES: u64 = 256 << 10;
const WINDOW_BYTES: u64 = 8 * PIECE_BYTES;
const DISTANT_DEADLINE: Duration = Duration::from_secs(3600);

/// A device with one FIFO queue, an endless transfer, and a call in every millisecond.
struct Device {
    bytes_per_second: f64,
    /// The latency of a call while the queue is empty.
    idle_latency: Duration,
    /// A throttled device serves this much of its time at once, and queues only beyond it.
    burst_time: Duration,
    deadline: Duration,
    min_due_share: Share,
}

impl Device {
    /// Returns the utilization by the transfer and the mean latency of calls, after a warm-up.
    fn measure_steady_state(&self) -> (f64, Duration) {
        const STEP_COUNT: u32 = 200_000;
        let (step, mut now) = (MILLISECOND / 20, Instant::now());
        let piece_time = Duration::from_secs_f64(PIECE_BYTES as f64 / self.bytes_per_second);
        let mut controller = LatencyController::new(ControllerConfig::new(TARGET_LATENCY), now);
        let mut scheduler = BulkScheduler::new(SchedulerConfig {
            min_due_share: self.min_due_share,
            ..SchedulerConfig::new(WINDOW_BYTES)
        });
        let (mut in_flight, mut drained_at) = (VecDeque::new(), now);
        scheduler.push_piece(now + self.deadline, PIECE_BYTES, ());
        let [_, result] = [(); 2].map(|()| {
            let (mut busy_time, mut total_latency) = (Duration::ZERO, Duration::ZERO);
            for index in 0..STEP_COUNT {
                now += step;
                while let Some((_, grant)) = in_flight.pop_front_if(|(end, _)| *end <= now) {
                    scheduler.complete_grant(now, grant);
                }
                let latency = self.idle_latency + (drained_at - (now + self.burst_time));
                total_latency += latency;
                if index % 20 == 0 {
                    controller.record_latency(now, latency);
                }
                while let Some(((), grant)) = scheduler.poll_grant(now, controller.get_share(now)) {
                    drained_at = drained_at.max(now) + piece_time;
                    busy_time += piece_time;
                    let completes_at = now + (drained_at - (now + self.burst_time)).max(step);
                    in_flight.push_back((completes_at, grant));
                    scheduler.push_piece(now + self.deadline, PIECE_BYTES, ());
                }
            }
            (busy_time.div_duration_f64(step * STEP_COUNT), total_latency / STEP_COUNT)
        });
        result
    }
}

fn create_device(bytes_per_second: f64, deadline: Duration) -> Device {
    Device {
        bytes_per_second,
        idle_latency: MILLISECOND / 2,
        burst_time: Duration::ZERO,
        deadline,
        min_due_share: SchedulerConfig::new(WINDOW_BYTES).min_due_share,
    }
}

fn measure_device(bytes_per_second: f64, deadline: Duration) -> (f64, Duration) {
    create_device(bytes_per_second, deadline).measure_steady_state()
}

#[test]
fn transfer_fills_a_fast_device_within_the_target_latency() {
    for bytes_per_second in [125e6, 400e6, 2e9] {
        let (utilization, latency) = measure_device(bytes_per_second, DISTANT_DEADLINE);
        assert!(utilization > 0.95, "{bytes_per_second}: {utilization}");
        assert!(latency < TARGET_LATENCY.mul_f64(1.1), "{bytes_per_second}: {latency:?}");
    }
}

#[test]
fn transfer_pauses_on_a_device_where_one_piece_exceeds_the_target_latency() {
    let (utilization, latency) = measure_device(20e6, DISTANT_DEADLINE);
    assert!((0.2..0.6).contains(&utilization), "{utilization}");
    assert!(latency < TARGET_LATENCY.mul_f64(1.1), "{latency:?}");
}

#[test]
fn transfer_keeps_its_floor_when_the_target_is_out_of_reach() {
    let (utilization, _) = measure_device(1e6, DISTANT_DEADLINE);
    assert!(utilization > 0.12, "{utilization}");
}

#[test]
fn due_transfer_fills_a_slow_device_with_a_short_queue() {
    let (utilization, latency) = measure_device(20e6, Duration::ZERO);
    assert!(utilization > 0.95 && latency < 27 * MILLISECOND, "{utilization} {latency:?}");
}

#[test]
fn throttled_device_that_is_too_slow_for_the_deadlines_rarely_delays_calls() {
    for deadline in [DISTANT_DEADLINE, Duration::ZERO] {
        let (idle_latency, burst_time) = (4 * MILLISECOND, 100 * MILLISECOND);
        // The floor of the flushes at a chunk leader.
        let min_due_share = Share(1.0 / 16.0);
        let device =
            Device { idle_latency, burst_time, min_due_share, ..create_device(60e6, deadline) };
        let (utilization, latency) = device.measure_steady_state();
        assert!(utilization > 0.67 && latency < 10 * MILLISECOND, "{utilization} {latency:?}");
    }
}

#[test]
fn device_whose_calls_are_always_slow_is_filled() {
    let device =
        Device { idle_latency: 20 * MILLISECOND, ..create_device(100e6, DISTANT_DEADLINE) };
    assert!(device.measure_steady_state().0 > 0.95);
}

#[test]
fn uneven_latency_without_transfers_does_not_lower_the_share() {
    let mut now = Instant::now();
    let mut controller = LatencyController::new(ControllerConfig::new(TARGET_LATENCY), now);
    for latency_ms in [2, 12, 7, 3].repeat(1000) {
        now += 10 * MILLISECOND;
        controller.record_idle_latency(now, latency_ms * MILLISECOND);
    }
    assert!(controller.get_share(now) > Share(0.95));
}

#[test]
fn share_recovers_without_calls_and_after_the_device_has_become_slow() {
    let config = ControllerConfig::new(TARGET_LATENCY);
    let mut now = Instant::now();
    let mut controller = LatencyController::new(config, now);
    controller.record_latency(now, MILLISECOND / 10);
    let mut run_calls = |controller: &mut LatencyController, seconds: u32| {
        for _ in 0..seconds * 100 {
            now += 10 * MILLISECOND;
            controller.record_latency(now, 10 * MILLISECOND);
        }
        now
    };
    let congested_at = run_calls(&mut controller, 1);
    assert_eq!(controller.get_share(congested_at), config.min_share);
    assert_eq!(controller.get_share(congested_at + Duration::from_secs(3)), Share::FULL);
    let adapted_at = run_calls(&mut controller, 25);
    assert_eq!(controller.get_share(adapted_at), Share::FULL);
}

#[test]
fn pieces_are_granted_by_deadline_then_arrival_within_the_window() {
    let now = Instant::now();
    let mut scheduler = BulkScheduler::new(SchedulerConfig::new(3 * PIECE_BYTES));
    for (token, seconds) in [("last", 9), ("dropped", 0), ("second", 2), ("third", 2), ("first", 1)]
    {
        scheduler.push_piece(now + Duration::from_secs(seconds), PIECE_BYTES, token);
    }
    scheduler.retain_pieces(|token| *token != "dropped");
    let (tokens, mut grants): (Vec<_>, Vec<_>) =
        std::iter::from_fn(|| scheduler.poll_grant(now, Share::FULL)).unzip();
    assert_eq!(tokens, ["first", "second", "third"]);
    assert_eq!(scheduler.poll_timeout(now, Share::FULL), None);
    scheduler.complete_grant(now, grants.remove(0));
    assert_eq!(scheduler.poll_grant(now, Share::FULL).unwrap().0, "last");
}
