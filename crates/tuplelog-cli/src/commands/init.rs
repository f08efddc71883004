//! `tuplelog init`: the files of a new cluster.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use shlex::try_quote;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_server::create_founding_store;
use tuplelog_transport::config_value::parse_duration;
use tuplelog_transport::{ClusterFile, create_cluster_files, create_empty_directory};

use crate::GlobalOptions;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Where to write the files; on a shared file system, servers also publish their addresses there
    #[arg(long)]
    dir: PathBuf,
    /// The cluster starts to serve when this many servers have registered
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    servers: u32,
    /// Create enough shards for growth to this many servers [default: 3 times --servers for up to 8,
    /// twice for up to 12, and otherwise --servers]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    max_servers: Option<u32>,
    /// The address of a server, for machines that do not share DIR; repeatable
    #[arg(long = "seed", value_name = "HOST:PORT", requires = "data_dir")]
    seeds: Vec<String>,
    /// With --seed, the new or empty data directory of the server on this machine. Only that server
    /// can found the cluster
    #[arg(long, value_name = "DIR", requires = "seeds")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    settings: SettingsOptions,
}

/// The settings that are fixed when a cluster is created.
#[derive(Debug, clap::Args)]
pub struct SettingsOptions {
    /// The replicas of each shard: 1, 3 or 5 [default: 3, or 1 with fewer than 3 servers]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u32>,
    /// The number of tuple shards [default: 2 for each server of the largest size, at least 12]
    #[arg(long, value_name = "COUNT")]
    tuple_shards: Option<u32>,
    /// The number of chunk shards, for large tuples [default: about 2 to 8 for each server of the largest size]
    #[arg(long, value_name = "COUNT")]
    chunk_shards: Option<u32>,
    /// The number of checkpoint shards [default: half of --chunk-shards, or of its default]
    #[arg(long, value_name = "COUNT")]
    checkpoint_shards: Option<u32>,
    /// A process has crashed when it and its agent are silent for this long, 3s to 24h [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lease: Option<Duration>,
    /// The replicas of a server are rebuilt when it is silent for this long, plus the time that
    /// their copy would take [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    repair_delay: Option<Duration>,
}

impl SettingsOptions {
    /// Returns `settings` with the given options replaced.
    pub fn override_settings(&self, settings: ClusterSettings) -> ClusterSettings {
        ClusterSettings {
            replica_count: self.replicas.unwrap_or(settings.replica_count),
            tuple_shard_count: self.tuple_shards.unwrap_or(settings.tuple_shard_count),
            chunk_shard_count: self.chunk_shards.unwrap_or(settings.chunk_shard_count),
            checkpoint_shard_count: (self.checkpoint_shards)
                .or(self.chunk_shards.map(|count| count.div_ceil(2)))
                .unwrap_or(settings.checkpoint_shard_count),
            lease: self.lease.unwrap_or(settings.lease),
            repair_delay: self.repair_delay.unwrap_or(settings.repair_delay),
            ..settings
        }
    }
}

pub fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let server_count = arguments.servers;
    let max_count = arguments
        .max_servers
        .unwrap_or(ClusterSettings::get_default_max_server_count(server_count));
    ensure!(
        max_count >= server_count,
        "--max-servers is {max_count}, which is less than the {server_count} of --servers"
    );
    let defaults = ClusterSettings::new(server_count).size_for_growth(max_count);
    let settings = arguments.settings.override_settings(defaults);
    let directory = std::path::absolute(&arguments.dir)?;
    let data_path =
        arguments.data_dir.map(|path| create_empty_directory(&path, 0o700)).transpose()?;
    let paths = create_cluster_files(&directory, settings, &arguments.seeds)?;
    let mut founder_notice = String::new();
    if let Some(path) = data_path {
        create_founding_store(&path, ClusterFile::load(&paths.server_file)?.cluster_id())
            .with_context(|| {
                format!("cannot write to {path:?}; delete {directory:?} and repeat")
            })?;
        founder_notice =
            format!(", and on this one with --data-dir {}", try_quote(&path.to_string_lossy())?);
    }
    let [server, agent, client] = [&paths.server_file, &paths.agent_file, &paths.client_file]
        .map(|path| path.to_string_lossy());
    let report = json!({ "server_file": server, "agent_file": agent, "client_file": client });
    let (server, agent, client) = (try_quote(&server)?, try_quote(&agent)?, try_quote(&client)?);
    let text = format!(
        "On each of {} server machines{founder_notice}:\n  tuplelog server --cluster {server} --data-dir DIR --rack RACK\n\
         On each worker machine:\n  tuplelog agent --cluster {agent} --data-dir DIR --rack RACK\n\
         Then:\n  tuplelog run --cluster {client} -n COUNT -- COMMAND",
        arguments.servers
    );
    global.print_report(&report, &text)?;
    Ok(ExitCode::SUCCESS)
}
