//! The workloads, with their options and defaults.

mod capacity;
mod churn;
mod cluster_monitor;
mod control;
mod depth;
mod ensemble;
mod lock;
mod ocean;
mod phases;
mod rack;
mod recovery;
mod soak;
mod storm;
mod throughput;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::space::SpaceSettings;

use self::recovery::{JobOptions, RackOptions};
use self::throughput::{BagOptions, BatchOptions, LargeValueOptions};
use crate::driver::Bench;
use crate::options::{CommonOptions, KeyOptions, set_defaults};
use crate::report::Report;
use crate::target::Target;

/// The options of one workload, and the common ones.
#[derive(Clone, Debug, clap::Args)]
pub struct Options<T: clap::Args> {
    #[command(flatten)]
    own: T,
    #[command(flatten)]
    common: CommonOptions,
}

/// A benchmark.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Workload {
    /// Each process alternates one put and one take, with connections of its own
    PutTake(Options<BatchOptions>),
    /// Put, read and take at Zipf keys, with sizes from 1 KiB to 4 MiB
    #[command(mut_args = set_defaults(&[("tuple_bytes", "heavy-tailed")]))]
    Mixed(Options<KeyOptions>),
    /// Every process puts and takes at the same key
    HotKey(Options<BatchOptions>),
    /// Pass one tuple among the processes
    Lock(CommonOptions),
    /// Take any task from a bag, and put a new one
    Bag(Options<BagOptions>),
    /// Every process reads the same large tuple
    #[command(mut_args = set_defaults(&[("tuple_bytes", "4MiB")]))]
    Broadcast(CommonOptions),
    /// Put and take large tuples, and time small operations beside them
    #[command(mut_args = set_defaults(&[("tuple_bytes", "1MiB")]))]
    LargeValues(Options<LargeValueOptions>),
    /// Silently kill the server and the workers of one rack, and time their recovery
    #[command(mut_args = set_defaults(&[("seconds", "40"), ("checkpoint_bytes", "64KiB")]))]
    RackFailure(Options<RackOptions>),
    /// Run coupled processes with halos and global sums, and measure the time that they all lose
    /// to the failure of a rack
    #[command(mut_args = set_defaults(&[
        ("seconds", "90"),
        ("checkpoint_bytes", "1MB"),
        ("compute_milliseconds", "200"),
    ]))]
    Ensemble(Options<ensemble::EnsembleOptions>),
    /// Kill one worker, and time its restart and its replay
    #[command(mut_args = set_defaults(&[("processes", "4"), ("rate", "0")]))]
    WorkerKill(Options<JobOptions>),
    /// Stop the whole job and cluster, and time their restart
    #[command(mut_args = set_defaults(&[("seconds", "30")]))]
    Restart(Options<JobOptions>),
    /// Make processes checkpoint at the same time, and measure the traffic meanwhile
    #[command(mut_args = set_defaults(&[("seconds", "20"), ("checkpoint_bytes", "1MiB")]))]
    CheckpointStorm(Options<storm::StormOptions>),
    /// Open and finish short-lived processes through a failover, and count what remains of them
    Churn(CommonOptions),
    /// Fill the space, time each shape of template, and time a restart of the servers
    Capacity(Options<capacity::CapacityOptions>),
    /// Fill the servers, and time small calls, puts under a quota, new templates and a restart
    #[command(mut_args = set_defaults(&[
        ("servers", "1"),
        ("shards", "6"),
        ("processes", "256"),
        ("tuple_bytes", "16KiB"),
    ]))]
    Depth(Options<depth::DepthOptions>),
    /// Run a large job on simulated machines, and stop the rack of the control leader
    #[command(mut_args = set_defaults(&[("seconds", "40"), ("servers", "5")]))]
    Control(Options<control::ControlOptions>),
    /// Run a job through repeated failures, and sample disk, memory and descriptors
    #[command(mut_args = set_defaults(&[("seconds", "1800")]))]
    Soak(Options<soak::SoakOptions>),
    /// Time the ocean example over tuplelog and over a space in memory
    Ocean(Options<ocean::OceanOptions>),
}

impl Workload {
    /// Returns the common options, and those of the job if the workers need agents.
    fn get_options(&self) -> (&CommonOptions, Option<&JobOptions>) {
        match self {
            Self::Lock(common) | Self::Broadcast(common) | Self::Churn(common) => (common, None),
            Self::PutTake(Options { common, .. })
            | Self::Mixed(Options { common, .. })
            | Self::HotKey(Options { common, .. })
            | Self::Bag(Options { common, .. })
            | Self::LargeValues(Options { common, .. })
            | Self::CheckpointStorm(Options { common, .. })
            | Self::Capacity(Options { common, .. })
            | Self::Depth(Options { common, .. })
            | Self::Control(Options { common, .. })
            | Self::Ocean(Options { common, .. }) => (common, None),
            Self::WorkerKill(Options { common, own }) | Self::Restart(Options { common, own }) => {
                (common, Some(own))
            }
            Self::RackFailure(Options { common, own }) => (common, Some(&own.job)),
            Self::Ensemble(Options { common, own }) => (common, Some(&own.rack.job)),
            Self::Soak(Options { common, own }) => (common, Some(&own.job)),
        }
    }

    fn plan_nodes(&self) -> LocalOptions {
        match (self, self.get_options()) {
            (Self::Depth(depth), _) => LocalOptions {
                agent_count: 0,
                server_arguments: vec![format!("--disk-quota={}", depth.own.disk_quota.0)],
                ..LocalOptions::default()
            },
            (Self::Control(_), (common, _)) => control::plan_servers(common),
            (_, (common, Some(job))) => job.plan_agents(common),
            (Self::CheckpointStorm(storm), (common, _)) if common.on_agents => {
                storm.own.plan_agents(common)
            }
            (_, (common, None)) => {
                LocalOptions { agent_count: common.on_agents.into(), ..LocalOptions::default() }
            }
        }
    }

    /// Returns whether the workload compares the time before a disturbance with the time after it.
    fn has_disturbance(&self) -> bool {
        self.get_options().1.is_some()
            || matches!(self, Self::CheckpointStorm(_) | Self::Control(_))
    }

    /// Runs the workload.
    pub async fn run(&self, bench: &Bench) -> Result<Report> {
        match self {
            Self::PutTake(options) => throughput::run_put_take(bench, &options.own, u32::MAX).await,
            Self::Mixed(options) => throughput::run_mixed(bench, options.own).await,
            Self::HotKey(options) => throughput::run_put_take(bench, &options.own, 1).await,
            Self::Lock(_) => lock::run_lock(bench).await,
            Self::Bag(options) => throughput::run_bag(bench, &options.own).await,
            Self::Broadcast(_) => throughput::run_broadcast(bench).await,
            Self::LargeValues(options) => throughput::run_large_values(bench, &options.own).await,
            Self::RackFailure(options) => recovery::run_rack_failure(bench, &options.own).await,
            Self::Ensemble(options) => ensemble::run_ensemble(bench, &options.own).await,
            Self::WorkerKill(options) => recovery::run_worker_kill(bench, &options.own).await,
            Self::Restart(options) => recovery::run_restart(bench, &options.own).await,
            Self::CheckpointStorm(options) => storm::run_storm(bench, &options.own).await,
            Self::Churn(_) => churn::run_churn(bench).await,
            Self::Capacity(options) => capacity::run_capacity(bench, &options.own).await,
            Self::Depth(options) => depth::run_depth(bench, &options.own).await,
            Self::Control(options) => control::run_control(bench, &options.own).await,
            Self::Soak(options) => soak::run_soak(bench, &options.own).await,
            Self::Ocean(options) => ocean::run_ocean(bench, &options.own).await,
        }
    }

    /// Creates a space in the cluster of the file at `cluster_path`, or else in a new local cluster.
    pub async fn set_up(&self, cluster_path: Option<&Path>) -> Result<Bench> {
        let (options, job) = self.get_options();
        ensure!(
            options.seconds >= 2 || !self.has_disturbance(),
            "--seconds is {}; this workload needs at least 2",
            options.seconds
        );
        ensure!(
            options.fault_second.is_none_or(|second| second < options.seconds),
            "--fault-second must be less than --seconds, {}",
            options.seconds
        );
        ensure!(
            options.servers >= 3
                || !matches!(
                    self,
                    Self::RackFailure(_) | Self::Ensemble(_) | Self::Soak(_) | Self::Control(_)
                ),
            "--servers is {}; a cluster needs at least 3 to survive the loss of one",
            options.servers
        );
        let is_recordable = !matches!(
            self,
            Self::Churn(_)
                | Self::Capacity(_)
                | Self::Depth(_)
                | Self::Control(_)
                | Self::Soak(_)
                | Self::Ocean(_)
                | Self::Ensemble(_)
        );
        ensure!(
            is_recordable || options.history_dir.is_none(),
            "this workload records no history; omit --history-dir"
        );
        let mut settings = SpaceSettings::default();
        if let Some(seconds) = options.replay_budget_seconds {
            settings.limits.replay_budget = Duration::from_secs(seconds.get().into());
        }
        if let Some(limit) = options.retention_limit {
            settings.limits.retention_limit_bytes = limit.0;
        }
        if let Some(threshold_bytes) = options.chunk_threshold {
            settings.chunk_threshold_bytes = threshold_bytes;
        }
        let target = match cluster_path {
            Some(path) => Target::connect(path, settings).await?,
            None => start_local_target(options, self.plan_nodes(), settings).await?,
        };
        let uses_agents = options.on_agents || job.is_some();
        let standby_mode = job.and_then(|job| job.standby).unwrap_or_default();
        Ok(Bench { target, options: options.clone(), uses_agents, standby_mode })
    }
}

async fn start_local_target(
    options: &CommonOptions,
    nodes: LocalOptions,
    settings: SpaceSettings,
) -> Result<Target> {
    let defaults = ClusterSettings::new(options.servers);
    let cluster_settings = ClusterSettings {
        tuple_shard_count: options.shards.unwrap_or(defaults.tuple_shard_count),
        chunk_shard_count: options.shards.unwrap_or(defaults.chunk_shard_count),
        checkpoint_shard_count: options
            .shards
            .map_or(defaults.checkpoint_shard_count, |count| count.div_ceil(2)),
        ..defaults
    };
    let local_options = LocalOptions {
        settings: Some(cluster_settings),
        server_count: options.servers,
        core_assignment: options.get_core_assignment().unwrap_or(nodes.core_assignment),
        server_arguments: [&nodes.server_arguments[..], &options.server_arguments].concat(),
        ..nodes
    };
    let directory = options.data_dir.clone().unwrap_or_else(std::env::temp_dir);
    Target::start_local(&directory, &local_options, settings).await
}
