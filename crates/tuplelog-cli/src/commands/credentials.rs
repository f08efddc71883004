//! `tuplelog credentials`: replaces the keys of an existing cluster.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use serde_json::json;
use tokio::task::JoinSet;
use tuplelog_protocol::message::Channel;
use tuplelog_transport::{ClusterFile, ClusterPaths, Dialer, Purpose, renew_credentials};

use crate::GlobalOptions;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Replace the authority and all credentials of a stopped cluster; its data stays
    Renew {
        /// The directory that `init` or `local start` wrote
        #[arg(long)]
        dir: PathBuf,
        /// The id in store.json of the servers, if authority.pem was lost or replaced
        #[arg(long, value_name = "ID", value_parser = |text: &str| u128::from_str_radix(text, 16))]
        cluster_id: Option<u128>,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments::Renew { dir, cluster_id } = arguments;
    let directory = std::path::absolute(dir)?;
    let client_file = ClusterPaths::new(&directory).client_file;
    ensure!(
        client_file.exists(),
        "{client_file:?} does not exist; pass the directory of a cluster"
    );
    ensure!(
        !has_running_server(&client_file).await,
        "a server of this cluster is running, and would refuse workers with the new credentials; \
         suspend the jobs and stop the servers and agents first"
    );
    let paths = renew_credentials(&directory, cluster_id)?;
    let text = format!(
        "Replaced the PEM files in {directory:?}. Replace every copy of them, and start the servers \
         and agents."
    );
    global.print_report(&json!({ "files": paths }), &text)?;
    Ok(ExitCode::SUCCESS)
}

/// Credentials that cannot be loaded reach no server, and are a reason to renew them.
pub async fn has_running_server(cluster_file: &Path) -> bool {
    let Ok(cluster) = ClusterFile::load(cluster_file) else { return false };
    let dialer = Dialer::new(cluster, None);
    let mut attempts = JoinSet::new();
    for store in dialer.discover_stores().await.unwrap_or_default() {
        let (dialer, purpose) = (dialer.clone(), Purpose::Requests(Channel::Interactive));
        attempts.spawn(async move { dialer.connect(store, purpose).await.is_ok() });
    }
    attempts.join_all().await.contains(&true)
}
