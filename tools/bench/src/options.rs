//! The options that every workload takes.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::value_parser;
use tuplelog_local::CoreAssignment;
use tuplelog_protocol::limits::{MAX_CHECKPOINT_BYTES, MAX_INLINE_BYTES, MAX_TUPLE_BYTES};

use crate::data::{KeyDistribution, Sizes};
use crate::plan::{CheckpointPolicy, Group, Pattern};

/// Worker indexes must fit in 20 bits of an item id.
pub const MAX_PROCESS_COUNT: i64 = 1_000_000;
/// With several connections per worker and server, this keeps a generator within its descriptors.
const MAX_GENERATOR_WORKER_COUNT: u32 = 400;

/// The options that every workload takes.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct CommonOptions {
    /// The number of logical processes
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_PROCESS_COUNT))]
    pub processes: u32,
    /// The number of servers of the local cluster
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    #[arg(value_parser = value_parser!(u32).range(1..=1024))]
    pub servers: u32,
    /// The length of the measured interval
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=604_800))]
    pub seconds: u32,
    /// The time for which the load runs before it is measured [default: 2, plus 1 per 1,000
    /// processes]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(0..=3600))]
    pub warmup_seconds: Option<u32>,
    /// Warm up until this Unix time instead, so that a fault on other machines can be scheduled
    #[arg(long, value_name = "SECONDS", conflicts_with = "warmup_seconds")]
    pub start_unix_seconds: Option<u32>,
    /// The second of the measured interval at which the fault or the storm starts [default: the
    /// middle; for a storm, 10 at the latest]
    #[arg(long, value_name = "SECOND", value_parser = value_parser!(u32).range(1..))]
    pub fault_second: Option<u32>,
    /// The payload size, such as 1024 or 4MiB; `heavy-tailed` is 1 KiB to 4 MiB with a 16 KiB mean
    #[arg(long, value_name = "SIZE", default_value = "1024", value_parser = parse_sizes)]
    pub tuple_bytes: Sizes,
    /// The size of each checkpoint
    #[arg(long, value_name = "SIZE", default_value = "4KiB", value_parser = parse_checkpoint_size)]
    pub checkpoint_bytes: usize,
    /// Offer this many operations per second in an open loop; 0 is a closed loop
    #[arg(long, value_name = "OPERATIONS")]
    pub rate: Option<u32>,
    /// Chooses the keys, the sizes and the payloads
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of operating system processes that generate the load [default: half the cores]
    #[arg(long, value_name = "COUNT")]
    pub generators: Option<NonZero<u32>>,
    /// Run the servers of the local cluster on this share of the cores, and the generators on the
    /// rest, so that no server waits for a core behind thousands of processes
    #[arg(long, value_name = "FRACTION", value_parser = parse_share)]
    pub server_share: Option<f64>,
    /// Run the generators under the agents of the given cluster, not on this machine
    #[arg(long)]
    pub on_agents: bool,
    /// The replay budget of the space, which decides when checkpoints are due
    #[arg(long, value_name = "SECONDS")]
    pub replay_budget_seconds: Option<NonZero<u32>>,
    /// The most tuple bytes that one process may pin; a checkpoint is due before half of it
    /// [default: 64GiB]
    #[arg(long, value_name = "SIZE")]
    pub retention_limit: Option<ByteSize>,
    /// Store larger tuples on the chunk shards [default: 32KiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_chunk_threshold)]
    pub chunk_threshold: Option<u32>,
    /// The number of tuple shards, and of chunk shards, of the local cluster [default: 2 per
    /// server, at least 12]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=1024))]
    pub shards: Option<u32>,
    /// Where the local cluster keeps its data until the end of the run [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Record every call for `tuplelog check`, in this new directory on each machine. It costs two
    /// writes and about 250 bytes for each call
    #[arg(long, value_name = "DIR", value_parser = |text: &str| std::path::absolute(text))]
    pub history_dir: Option<PathBuf>,
    /// A further argument of each server of the local cluster; may be repeated
    #[arg(long = "server-argument", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
}

impl CommonOptions {
    /// Returns the length of the warm-up, in which the workers open their connections.
    pub fn get_warmup(&self) -> Duration {
        Duration::from_secs(self.warmup_seconds.unwrap_or(2 + self.processes / 1000).into())
    }

    /// Returns the number of generators that run `worker_count` workers.
    pub fn count_generators(&self, worker_count: u32) -> u32 {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get) as u32;
        let default_count = (core_count / 2).max(worker_count.div_ceil(MAX_GENERATOR_WORKER_COUNT));
        self.generators.map_or(default_count, NonZero::get).min(worker_count)
    }

    /// Returns the division of the cores that `server_share` asks for.
    pub fn get_core_assignment(&self) -> Option<CoreAssignment> {
        self.server_share.map(|server_share| CoreAssignment::Split { server_share })
    }

    /// Returns a group of `worker_count` workers that follow `pattern` with these options.
    pub fn create_group(&self, name: &str, pattern: Pattern, worker_count: u32) -> Group {
        let share = f64::from(worker_count) / f64::from(self.processes);
        Group {
            name: name.to_owned(),
            number: 0,
            pattern,
            worker_count,
            generator_count: self.count_generators(worker_count),
            initial_item_count: 0,
            backlog_item_count: 0,
            sizes: self.tuple_bytes,
            seed: self.seed,
            rate: self.rate.filter(|&rate| rate > 0).map(|rate| share * f64::from(rate)),
            compute_time: Duration::ZERO,
            uses_processor: false,
            second_crash: None,
            start_time: Duration::ZERO,
            spare_count: 0,
            storm_lead: None,
            checkpoint_bytes: self.checkpoint_bytes,
            checkpoint_policy: CheckpointPolicy::WhenDue,
            history_directory: self.history_dir.clone(),
        }
    }
}

/// The keys of the `mixed` traffic.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct KeyOptions {
    /// The number of keys, each of which holds one tuple between operations
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub keys: u32,
    /// How often each key is used
    #[arg(long, value_name = "DISTRIBUTION", value_enum, default_value_t = KeyDistribution::Zipf)]
    pub key_distribution: KeyDistribution,
    /// The number of further tuples that stay live throughout the run. The workers put them before
    /// the warm-up, and take and verify them at the end
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub backlog_tuples: u32,
}

impl KeyOptions {
    /// Returns a group of `worker_count` workers that put, read and take at these keys.
    pub fn create_mixed_group(self, common: &CommonOptions, worker_count: u32) -> Group {
        let pattern = Pattern::Mixed { key_count: self.keys, distribution: self.key_distribution };
        let group = common.create_group("worker", pattern, worker_count);
        Group { initial_item_count: self.keys, backlog_item_count: self.backlog_tuples, ..group }
    }
}

/// Returns a function for `clap::Command::mut_args` that gives a workload its own defaults for
/// common options. `defaults` are pairs of a field name and a value.
pub fn set_defaults(
    defaults: &'static [(&'static str, &'static str)],
) -> impl FnMut(clap::Arg) -> clap::Arg {
    |argument| match defaults.iter().find(|(name, _)| argument.get_id() == name) {
        Some((_, value)) => argument.default_value(value),
        None => argument,
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| 0.0 < *share && *share < 1.0);
    share.ok_or("expected a number above 0 and below 1")
}

fn parse_sizes(text: &str) -> Result<Sizes, String> {
    if text == "heavy-tailed" {
        return Ok(Sizes::HeavyTailed);
    }
    // The tag counts toward the limit too.
    parse_size(text, MAX_TUPLE_BYTES as u64 - 16).map(Sizes::Fixed)
}

fn parse_checkpoint_size(text: &str) -> Result<usize, String> {
    // The state of the worker counts toward the limit too.
    parse_size(text, MAX_CHECKPOINT_BYTES - 1024)
}

fn parse_chunk_threshold(text: &str) -> Result<u32, String> {
    parse_size(text, MAX_INLINE_BYTES as u64).map(|size| size as u32)
}

fn parse_size(text: &str, limit: u64) -> Result<usize, String> {
    let size = text.parse::<ByteSize>().map_err(|_| "expected a size such as 1024 or 4MiB")?.0;
    if size > limit {
        return Err(format!("the size is {size} bytes; the limit is {limit}"));
    }
    Ok(size as usize)
}
