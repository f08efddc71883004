//! The tuning of flushes. `journal/flush-pacing.md` gives the reasons for the defaults.

use std::time::Duration;

/// A limit on the mean latency of calls: `baseline * factor + margin`.
#[derive(Clone, Copy)]
pub(super) struct LatencyTarget {
    pub factor: f64,
    pub margin: Duration,
    /// Above the safe rate, the greatest gain starts at 1 and grows by this much in each interval.
    pub probe_acceleration: f64,
}

/// Rates and windows count the bytes of checkpoints, before replication, for each server that is up.
#[derive(Clone, Copy)]
pub(super) struct FlushConfig {
    /// The floor of the rate, in bytes per second.
    pub min_rate: f64,
    /// The latency at up to this rate is the baseline. At `min_rate` alone, the baseline would stop
    /// rising as soon as the rate had left its floor.
    pub baseline_rate: f64,
    /// The rate at which a burst starts, in bytes per second.
    pub initial_rate: f64,
    /// How often the rate is adjusted. Each server reports the latency once in this time.
    pub feedback_interval: Duration,
    /// The least factor of one adjustment.
    pub min_gain: f64,
    /// The greatest factor of one adjustment.
    pub max_gain: f64,
    /// A latency of this many times its target shows that the disks are saturated.
    pub saturation_ratio: f64,
    /// The rate grows freely up to this fraction of the last one that saturated the disks.
    pub safe_fraction: f64,
    /// The weight of one interval in the moving average that is the baseline.
    pub baseline_weight: f64,
    /// The target while the rate meets every deadline of priority `Recovery`.
    pub normal_target: LatencyTarget,
    /// The target while it does not.
    pub late_target: LatencyTarget,
    /// The target while such a deadline has passed. Saturated disks would flush little more, and
    /// stall the job for as long as they are too slow.
    pub overdue_target: LatencyTarget,
    /// The rate aims to end a flush this long before its deadline.
    pub deadline_margin: Duration,
    /// How often permits are granted while a flush waits for the rate.
    pub pacing_interval: Duration,
    /// An unused rate accumulates for at most this long.
    pub max_burst_duration: Duration,
    /// No paced chunk starts while this many bytes are in flight.
    pub paced_window_bytes: u64,
    /// No chunk starts while this many bytes are in flight.
    pub max_window_bytes: u64,
    /// What a chunk costs however small it is: a sync on a chunk shard and one on the control shard.
    pub min_charge_bytes: u64,
    /// A chunk counts as in flight for at most this long.
    pub permit_timeout: Duration,
    /// A flush that asks for no further permit keeps its disk space for this long.
    pub reservation_timeout: Duration,
    /// The busy time after which a chunk has half of its weight in the measured throughput.
    pub throughput_half_life: Duration,
    /// How long a process may take to learn of a suspension: a heartbeat and a lease renewal.
    pub suspension_delay: Duration,
}

impl Default for FlushConfig {
    fn default() -> Self {
        Self {
            min_rate: 4e6,
            baseline_rate: 8e6,
            initial_rate: 32e6,
            feedback_interval: Duration::from_millis(500),
            min_gain: 0.5,
            max_gain: 1.25,
            saturation_ratio: 1.5,
            safe_fraction: 0.75,
            baseline_weight: 0.25,
            normal_target: LatencyTarget {
                factor: 1.25,
                margin: Duration::from_millis(1),
                probe_acceleration: 0.001,
            },
            late_target: LatencyTarget {
                factor: 2.0,
                margin: Duration::from_millis(5),
                probe_acceleration: 0.002,
            },
            overdue_target: LatencyTarget {
                factor: 3.0,
                margin: Duration::from_millis(10),
                probe_acceleration: 0.004,
            },
            deadline_margin: Duration::from_secs(2),
            pacing_interval: Duration::from_millis(5),
            max_burst_duration: Duration::from_millis(20),
            paced_window_bytes: 8 << 20,
            max_window_bytes: 16 << 20,
            min_charge_bytes: 256 << 10,
            permit_timeout: Duration::from_secs(5),
            reservation_timeout: Duration::from_secs(30),
            throughput_half_life: Duration::from_secs(30),
            suspension_delay: Duration::from_secs(3),
        }
    }
}
