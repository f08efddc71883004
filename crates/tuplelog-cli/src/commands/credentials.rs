//! `tuplelog credentials`: issues restricted credentials, and replaces the keys of an existing cluster.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use serde_json::json;
use tokio::task::JoinSet;
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::tuple::validate_name;
use tuplelog_transport::{
    ClusterFile, ClusterPaths, Dialer, Purpose, Restriction, renew_credentials,
};

use crate::GlobalOptions;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Write a cluster file whose credential is read-only, or for one space, or both. It can never submit a job
    #[command(group = clap::ArgGroup::new("restriction").required(true).multiple(true))]
    Issue {
        /// The directory that `init` or `local start` wrote; the key in its server.pem signs the credential
        #[arg(long)]
        dir: PathBuf,
        /// The directory for the new files
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        /// Refuse every change, and every logged call
        #[arg(long, group = "restriction")]
        read_only: bool,
        /// Refuse every other space. This one need not exist yet
        #[arg(long, value_name = "NAME", group = "restriction")]
        space: Option<String>,
    },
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
    match arguments {
        Arguments::Issue { dir, output_dir, read_only, space } => {
            space.as_deref().map(validate_name).transpose()?;
            let restriction = match space {
                Some(space) if !read_only => Restriction::Space(space),
                space => Restriction::ReadOnly(space),
            };
            let cluster =
                ClusterFile::load_for_role(ClusterPaths::new(&dir).server_file, Role::Server)?;
            let path = cluster.issue_credential(&restriction, &std::path::absolute(output_dir)?)?;
            let text = format!(
                "Give the directory of {path:?} to its user, who passes that file as --cluster."
            );
            global.print_report(&json!({ "cluster_file": path }), &text)?;
        }
        Arguments::Renew { dir, cluster_id } => renew_files(global, &dir, cluster_id).await?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn renew_files(
    global: &GlobalOptions,
    dir: &Path,
    cluster_id: Option<u128>,
) -> anyhow::Result<()> {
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
    Ok(global.print_report(&json!({ "files": paths }), &text)?)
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
