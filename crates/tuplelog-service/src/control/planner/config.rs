//! The tuning of data movement.

use std::time::Duration;

use crate::control::penalty::PenaltyConfig;

/// A *fill* is the live bytes of a server divided by its capacity. Garbage and pinned files do not
/// count, because the server frees them by itself.
#[derive(Clone, Debug)]
pub(in crate::control) struct MovementConfig {
    /// Only a missing copy takes a server past this fill. With the reserves of a log and the garbage
    /// that its cleaner leaves, this is where `Pressure::High` begins to last.
    pub high_fill: f64,
    /// The same for `Pressure::Full`, at which the server would hold up the puts of all its shards.
    pub max_fill: f64,
    /// A server is uneven above the mean fill plus this, and above half of `high_fill`. Optional moves
    /// stop half of this earlier, so that sizes which fluctuate do not move a replica back.
    pub fill_tolerance: f64,
    /// A server gives up replicas when it has been uneven or full for this long.
    pub min_imbalance_duration: Duration,
    /// The shards of a server continue without it when it has been full for this long. By then its
    /// cleaner has freed what it can.
    pub bypass_delay: Duration,
    /// The most optional moves that have one server as their target at a time.
    pub max_moves_per_server: usize,
    /// What each server is assumed to receive in a repair. A repair waits for as long as it would
    /// take, so a server that returns has cost at most twice the better choice.
    pub repair_bytes_per_second: f64,
    /// The control shard replaces one of two voters in one rack after both have been silent for this long.
    pub control_repair_delay: Duration,
    /// A replica is replaced when it has been behind its leader for this long, plus the time of its copy.
    pub lag_timeout: Duration,
    /// How long its server then gets neither leaderships nor replicas for balance.
    pub lag_penalty: PenaltyConfig,
}

impl MovementConfig {
    pub const DEFAULT: Self = Self {
        high_fill: 2.0 / 3.0,
        max_fill: 0.8,
        fill_tolerance: 0.1,
        min_imbalance_duration: Duration::from_secs(30),
        bypass_delay: Duration::from_secs(5),
        max_moves_per_server: 2,
        repair_bytes_per_second: 200e6,
        control_repair_delay: Duration::from_secs(5),
        lag_timeout: Duration::from_secs(10),
        lag_penalty: PenaltyConfig {
            min_duration: Duration::from_secs(30),
            max_duration: Duration::from_secs(960),
        },
    }
    .validate();

    const fn validate(self) -> Self {
        assert!(0.0 < self.fill_tolerance && self.fill_tolerance < self.high_fill);
        assert!(self.high_fill <= self.max_fill && self.max_fill < 1.0);
        assert!(self.bypass_delay.as_nanos() <= self.min_imbalance_duration.as_nanos());
        assert!(self.max_moves_per_server > 0 && self.repair_bytes_per_second > 0.0);
        self
    }
}

impl Default for MovementConfig {
    fn default() -> Self {
        Self::DEFAULT
    }
}
