//! What the driver tells the generators to do.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::data::{KeyDistribution, Sizes};

/// The number of steps of an ensemble from one global sum to the next.
pub const CYCLE_STEP_COUNT: u64 = 10;

/// What a worker does in each step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pattern {
    /// Puts `batch_length` items and takes as many. Worker `i` uses the key `i % key_count`.
    PutTake { batch_length: u32, key_count: u32 },
    /// Puts, reads and takes at a key from `distribution`. It never waits for another worker.
    Mixed { key_count: u32, distribution: KeyDistribution },
    /// Takes any item with the tag of key 0, and puts a new one with a random key.
    Bag,
    /// Takes the only item with key 0, and puts a new one.
    Lock,
    /// Reads the only item with key 0.
    Broadcast,
    /// Opens a new logical process, which puts, takes and finishes.
    Churn,
    /// Exchanges halos with two neighbours, and joins a global sum at the end of each cycle.
    Ensemble,
    /// Reads one of `item_count` initial items.
    Lookup { shape: Shape, item_count: u32 },
}

/// The fields that the template of a lookup binds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// The tag and the key.
    Key,
    /// The tag alone.
    Tag,
    /// The tag and a field that is not part of the routing key.
    TagAndId,
    /// Only a field that is not part of the routing key.
    Id,
    /// The tag and a key that no item has.
    MissingKey,
}

/// When the workers of a group write checkpoints of `Group::checkpoint_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointPolicy {
    /// Whenever one is due.
    WhenDue,
    /// Once before the warm-up, so that every recovery downloads one, and then whenever one is due.
    InitiallyAndWhenDue,
    /// All at once at the time of the disturbance, and then whenever one is due. Earlier
    /// checkpoints are small.
    Storm,
}

/// When the replacement of a lost worker crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum SecondCrash {
    /// While it restores its checkpoint. A standby does not.
    Restore,
    /// At the end of its replay, so that all of that is repeated.
    Frontier,
}

/// Workers that follow the same pattern. Each generator runs workers of one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// The workers are `NAME-0`, `NAME-1` and so on.
    pub name: String,
    /// Distinguishes the groups of a run, and so the ids and the keys of their items.
    pub number: u32,
    pub pattern: Pattern,
    pub worker_count: u32,
    /// The number of operating system processes that share the workers.
    pub generator_count: u32,
    /// The number of items that the workers put before the warm-up, with the ids from 0.
    pub initial_item_count: u32,
    /// The number of further items, which stay in the space until the end of the run.
    pub backlog_item_count: u32,
    pub sizes: Sizes,
    pub seed: u64,
    /// The operations per second of the whole group in an open loop; `None` is a closed loop.
    pub rate: Option<f64>,
    /// The time that stands for computation in each step. A replay repeats it.
    pub compute_time: Duration,
    /// Whether the computation occupies a core instead of sleeping.
    pub uses_processor: bool,
    pub checkpoint_bytes: usize,
    pub checkpoint_policy: CheckpointPolicy,
    /// Every worker also saves its state this long before the fault.
    pub storm_lead: Option<Duration>,
    pub second_crash: Option<SecondCrash>,
    /// How long each generator sleeps before it opens.
    pub start_time: Duration,
    /// The spares on each agent.
    pub spare_count: u32,
    /// Where each worker records its calls, on its own machine.
    pub history_directory: Option<PathBuf>,
}

impl Group {
    /// Returns the name of the worker with `index`.
    pub fn get_worker_name(&self, index: u32) -> String {
        format!("{}-{index}", self.name)
    }

    /// Returns the indexes of the workers of the generator with `rank`.
    pub fn get_worker_indexes(&self, rank: u32) -> Range<u32> {
        let get_start = |rank: u32| {
            (u64::from(rank) * u64::from(self.worker_count) / u64::from(self.generator_count))
                as u32
        };
        get_start(rank)..get_start(rank + 1)
    }

    /// Returns when in each `period` of an open loop the worker with `index` calls.
    ///
    /// Multiples of the golden ratio spread any range of indexes evenly. Otherwise the calls of a
    /// generator would be due together, and their latency would include the wait for its thread.
    pub fn compute_phase(index: u32, period: Duration) -> Duration {
        period.mul_f64((f64::from(index) * std::f64::consts::GOLDEN_RATIO).fract())
    }

    /// Returns whether each worker is an operating system process, as in a real job.
    pub fn has_process_per_worker(&self) -> bool {
        self.generator_count == self.worker_count
    }
}

/// The measured interval. Generators on other machines need synchronized clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The end of the warm-up.
    pub start_time: SystemTime,
    pub seconds: usize,
    /// The second at whose start the fault or the checkpoint storm happens.
    pub disturbance_second: usize,
    /// Whether latencies are kept for each second.
    pub has_histogram_per_second: bool,
}

impl Schedule {
    /// Returns the start of `second` on the monotonic clock of this process.
    pub fn get_instant(&self, second: usize) -> Instant {
        let time = self.start_time + Duration::from_secs(second as u64);
        match time.duration_since(SystemTime::now()) {
            Ok(remaining) => Instant::now() + remaining,
            Err(error) => Instant::now() - error.duration(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_of_one_generator_and_of_all_are_spread_over_the_period() {
        let period = Duration::from_millis(20);
        for indexes in [0..200, 3000..3200, 0..6400] {
            let (mut counts, expected_count) = ([0_usize; 20], indexes.len() / 20);
            for index in indexes {
                counts[Group::compute_phase(index, period).as_millis() as usize] += 1;
            }
            assert!(counts.iter().all(|count| count.abs_diff(expected_count) <= 3), "{counts:?}");
        }
    }
}
