//! `tuplelog backup`: a verifiable copy of a stopped cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use bytesize::ByteSize;
use tuplelog_backup::{back_up_directory, back_up_server};

use super::credentials::has_running_server;
use crate::GlobalOptions;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct Arguments {
    /// The directory of the backup; it must be new or empty, except for the other servers of --data-dir
    #[arg(value_name = "BACKUP")]
    backup: PathBuf,
    /// Copy the whole cluster in this directory of `local start` or of the Slurm script
    #[arg(long, group = "source")]
    dir: Option<PathBuf>,
    /// Copy the server with this data directory to BACKUP/NAME; --cluster is its server.toml
    #[arg(long, group = "source", value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The name of that server [default: the host name]
    #[arg(long, conflicts_with = "dir")]
    name: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = match (arguments.dir, arguments.data_dir) {
        (Some(directory), _) => back_up_directory(&directory, &arguments.backup)?,
        (None, data_path) => {
            let server_file = global.get_cluster_path()?;
            ensure!(
                !has_running_server(&server_file).await,
                "a server of the cluster of {server_file:?} is running; stop all of them before the \
                 first backup, and start none until the last has ended"
            );
            let data_path = data_path.expect("clap requires a source");
            back_up_server(&server_file, &data_path, arguments.name, &arguments.backup)?
        }
    };
    let (stores, size) = (report.stores.join(", "), ByteSize(report.copied_bytes));
    global
        .print_report(&report, &format!("Copied {stores} ({size}) to {:?}.", report.directory))?;
    ensure!(
        report.problems.is_empty(),
        "the backup is written, but a plain `tuplelog restore` will refuse it:\n  {}",
        report.problems.join("\n  ")
    );
    Ok(ExitCode::SUCCESS)
}
