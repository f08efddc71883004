//! `tuplelog restore`: a new cluster from a backup.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use bytesize::ByteSize;
use serde_json::json;
use shlex::try_quote;
use tuplelog_backup::{RestoreOptions, RestoreReport, restore_cluster, restore_server};
use tuplelog_transport::ClusterPaths;

use crate::GlobalOptions;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true))]
pub struct Arguments {
    /// What `backup` has written, the directory of a stopped cluster, or a tar archive of one
    #[arg(value_name = "BACKUP")]
    backup: PathBuf,
    /// Create a cluster with a new id and new credentials in this new or empty directory
    #[arg(long, group = "target")]
    dir: Option<PathBuf>,
    /// The address of a server of the new cluster; repeatable [default: the seeds of the original]
    #[arg(long = "seed", value_name = "HOST:PORT", conflicts_with = "data_dir")]
    seeds: Vec<String>,
    /// Continue from the longest logs of an incomplete, damaged or mixed backup. Without this option,
    /// the command lists what that may lose
    #[arg(long, conflicts_with = "data_dir")]
    accept_data_loss: bool,
    /// After --dir, write one server to this new or empty data directory; --cluster is the new server.toml
    #[arg(long, group = "target", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The name of that server [default: the host name]
    #[arg(long, conflicts_with = "dir")]
    name: Option<String>,
}

pub fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { backup, dir, seeds, accept_data_loss, data_dir, name } = arguments;
    if let Some(directory) = dir {
        let options = RestoreOptions { seeds, accepts_data_loss: accept_data_loss };
        let report = restore_cluster(&backup, &directory, &options)?;
        global.print_report(&report, &format_report(&report, &backup, &directory)?)?;
    } else {
        let data_path = data_dir.expect("clap requires a target");
        let copied_bytes = restore_server(&backup, &global.get_cluster_path()?, name, &data_path)?;
        let text =
            format!("Restored {} to {data_path:?}. Start its server.", ByteSize(copied_bytes));
        global.print_report(&json!({ "copied_bytes": copied_bytes }), &text)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn format_report(
    report: &RestoreReport,
    backup: &Path,
    directory: &Path,
) -> anyhow::Result<String> {
    let quote_path = |path: &Path| try_quote(&path.to_string_lossy()).map(String::from);
    let mut lines = vec![format!("Created cluster {} in {directory:?}.", report.cluster_id)];
    let mut add_section = |heading: &str, items: Vec<String>| {
        lines.extend((!items.is_empty()).then(|| format!("{heading}\n  {}", items.join("\n  "))));
    };
    add_section("The backup had these problems:", report.problems.clone());
    add_section(
        "These writes may be lost, and no others:",
        report.losses.iter().map(ToString::to_string).collect(),
    );
    add_section(
        "These servers take the place of missing ones:",
        report.replacement_servers.clone(),
    );
    let (backup, server_file) =
        (quote_path(backup)?, quote_path(&ClusterPaths::new(directory).server_file)?);
    let format_command = |name: &String| {
        try_quote(name).map(|name| {
            format!(
                "tuplelog restore {backup} --cluster {server_file} --name {name} --data-dir DIR"
            )
        })
    };
    add_section(
        "Write each server on its machine, and then start them all:",
        report.pending_servers.iter().map(format_command).collect::<Result<_, _>>()?,
    );
    if report.pending_servers.is_empty() {
        // Each command knows only its own layout of data directories.
        let (is_of_slurm, directory) =
            (directory.join("servers/0").is_dir(), quote_path(directory)?);
        lines.push(match is_of_slurm {
            true => format!("Start it with the Slurm script, whose directory is {directory}."),
            false => format!("Start it with `tuplelog local start --dir {directory}`."),
        });
    }
    Ok(lines.join("\n"))
}
