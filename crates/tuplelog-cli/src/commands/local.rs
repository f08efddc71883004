//! `tuplelog local`: a cluster on one machine.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use serde_json::json;
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ClusterSettings;

use super::init::SettingsOptions;
use crate::GlobalOptions;
use crate::report::format_table;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Create the cluster in DIR, or start its nodes that are not running
    Start(Box<StartArguments>),
    /// Stop the nodes and workers of the cluster in DIR, and keep its data; the next start restarts
    /// every worker that had not exited
    Stop {
        /// The directory of the cluster
        #[arg(long)]
        dir: PathBuf,
        /// Ignored: the command waits for no worker
        #[arg(long, hide = true)]
        timeout: Option<String>,
        /// Ignored, as --timeout is
        #[arg(long, hide = true)]
        force: bool,
    },
    /// Kill the servers, agents and workers of one rack, to try a recovery; `start` starts its nodes again
    Kill {
        /// The directory of the cluster
        #[arg(long)]
        dir: PathBuf,
        /// The rack, such as rack-0
        #[arg(long)]
        rack: String,
    },
    /// Remove the temporary cluster in DIR when standard input ends
    #[command(hide = true)]
    CleanUp {
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub struct StartArguments {
    /// The directory of the cluster; it remembers the other options
    #[arg(long)]
    dir: PathBuf,
    /// The number of servers; a higher one adds servers [default: 3]
    #[arg(long, value_name = "COUNT")]
    servers: Option<u32>,
    /// The number of agents; a higher one adds agents [default: 0]
    #[arg(long, value_name = "COUNT")]
    agents: Option<u32>,
    /// The number of racks that new nodes are spread over [default: one per server]
    #[arg(long, value_name = "COUNT")]
    racks: Option<u32>,
    /// The number of processes that each agent takes when jobs start [default: 1024]
    #[arg(long, value_name = "COUNT")]
    slots: Option<u32>,
    /// The number of further processes that each agent takes from lost agents [default: 1]
    #[arg(long, value_name = "COUNT")]
    spare_slots: Option<u32>,
    #[command(flatten)]
    settings: SettingsOptions,
    /// Further arguments of `tuplelog server`, such as --disk-quota 10GiB
    #[arg(last = true)]
    server_arguments: Vec<String>,
}

pub fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let executable = std::env::current_exe()?;
    match arguments {
        Arguments::Start(arguments) => {
            let cluster =
                LocalCluster::start(&executable, &arguments.dir, &arguments.build_options()?)?;
            let (nodes, cluster_file) = (cluster.nodes(), cluster.cluster_file());
            let text =
                format!("{}\n\ncluster file: {}", format_table(nodes), cluster_file.display());
            global.print_report(&json!({ "cluster_file": cluster_file, "nodes": nodes }), &text)?;
        }
        Arguments::Stop { dir, .. } => {
            LocalCluster::open(&executable, &dir)?.stop()?;
            global.print_report(&json!({ "stopped": true }), "the cluster is stopped")?;
        }
        Arguments::Kill { dir, rack } => {
            let workers = LocalCluster::open(&executable, &dir)?.kill_rack(&rack)?;
            let text = format!("killed the nodes of {rack} and {} workers", workers.len());
            global.print_report(&json!({ "killed_worker_count": workers.len() }), &text)?;
        }
        Arguments::CleanUp { dir } => tuplelog_local::clean_up_after_owner(&dir)?,
    }
    Ok(ExitCode::SUCCESS)
}

impl StartArguments {
    /// Returns the remembered options, or the defaults, with the given ones replaced.
    fn build_options(&self) -> anyhow::Result<LocalOptions> {
        // The arguments are stored even if no server starts and parses them.
        let command = ["tuplelog", "server", "--data-dir", "DIR"].map(String::from);
        crate::CommandLine::try_parse_from(command.iter().chain(&self.server_arguments))
            .context("invalid server arguments")?;
        let previous = LocalOptions::load(&self.dir)?.unwrap_or_default();
        let server_count = self.servers.unwrap_or(previous.server_count);
        let settings = previous.settings.unwrap_or_else(|| ClusterSettings::new(server_count));
        let has_arguments = !self.server_arguments.is_empty();
        Ok(LocalOptions {
            server_count,
            agent_count: self.agents.unwrap_or(previous.agent_count),
            rack_count: self.racks.or(previous.rack_count),
            slot_count: self.slots.unwrap_or(previous.slot_count),
            spare_slot_count: self.spare_slots.unwrap_or(previous.spare_slot_count),
            settings: Some(self.settings.override_settings(settings)),
            server_arguments: if has_arguments {
                self.server_arguments.clone()
            } else {
                previous.server_arguments
            },
            ..previous
        })
    }
}
