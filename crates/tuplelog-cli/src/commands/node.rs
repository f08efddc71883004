//! `tuplelog node`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use serde::Serialize;
use tuplelog_admin::Admin;
use tuplelog_admin::status::{AgentRow, ServerRow, describe_agents, describe_servers};
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::control::{AgentChange, ControlRequest, ServerChange};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::inspect::ClusterStatus;
use tuplelog_protocol::verification::LossScope;

use crate::GlobalOptions;
use crate::report::{format_table, print_notice};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// List the servers and agents
    List,
    /// Move the replicas of a server, or the processes of an agent, to the others
    Drain {
        #[command(flatten)]
        reference: NodeReference,
        /// Return only when the node has no replicas or processes
        #[arg(long)]
        wait: bool,
    },
    /// Let a drained or removed server hold replicas again, or a drained or quarantined agent take processes
    Activate(NodeReference),
    /// Declare the data of a server permanently lost, so that its replicas are rebuilt at once
    ///
    /// This also ends the wait of rebooted or moved servers for it, and needs no control shard.
    DeclareLost {
        #[command(flatten)]
        reference: ServerReference,
        /// Declare only its damaged replicas lost. The server keeps running with the others
        #[arg(long)]
        damaged_replicas: bool,
        /// Continue although the server may have the only copy of acknowledged writes
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Forget a server that has no replicas
    Remove(ServerReference),
}

#[derive(Debug, clap::Args)]
pub struct ServerReference {
    /// The name of a server, or its store id
    server: String,
}

#[derive(Debug, clap::Args)]
pub struct NodeReference {
    /// The name of a server or an agent, or a store id
    node: String,
    /// Select the agent, if a server has the same name
    #[arg(long)]
    agent: bool,
}

/// One element of the JSON of `node list`.
#[derive(Serialize)]
#[serde(tag = "role", rename_all = "lowercase")]
enum NodeRow {
    Server(ServerRow),
    Agent(AgentRow),
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    if let Arguments::Drain { reference, .. } | Arguments::Activate(reference) = &arguments
        && let Some(agents) = reference.find_agents(&admin.get_cluster_status().await?)?
    {
        return change_agents(global, &admin, &agents, &arguments).await;
    }
    let (reference, change) = match &arguments {
        Arguments::List => return list_nodes(global, &admin.get_cluster_status().await?),
        Arguments::Drain { reference, .. } => (&reference.node, ServerChange::Drain),
        Arguments::Activate(reference) => (&reference.node, ServerChange::Activate),
        Arguments::DeclareLost { reference, damaged_replicas, accept_data_loss } => {
            let scope =
                if *damaged_replicas { LossScope::DamagedReplicas } else { LossScope::Store };
            admin.declare_loss(&reference.server, scope, *accept_data_loss).await?;
            global.print_rows(&describe_servers(&admin.get_cluster_status().await?))?;
            return Ok(ExitCode::SUCCESS);
        }
        Arguments::Remove(reference) => (&reference.server, ServerChange::Remove),
    };
    let store = find_server(&admin.get_cluster_status().await?, reference, change)?.store;
    admin.request_control(ControlRequest::ChangeServer { store, change }).await?;
    loop {
        let servers = describe_servers(&admin.get_cluster_status().await?);
        let is_empty =
            servers.iter().all(|row| row.store != store.to_string() || row.replica_count == 0);
        if is_empty || !matches!(arguments, Arguments::Drain { wait: true, .. }) {
            global.print_rows(&servers)?;
            return Ok(ExitCode::SUCCESS);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn list_nodes(global: &GlobalOptions, cluster: &ClusterStatus) -> anyhow::Result<ExitCode> {
    let (servers, agents) = (describe_servers(cluster), describe_agents(cluster));
    let text = format!("Servers\n{}\n\nAgents\n{}", format_table(&servers), format_table(&agents));
    let rows =
        servers.into_iter().map(NodeRow::Server).chain(agents.into_iter().map(NodeRow::Agent));
    global.print_report(&rows.collect::<Vec<_>>(), &text)?;
    Ok(ExitCode::SUCCESS)
}

async fn change_agents(
    global: &GlobalOptions,
    admin: &Admin,
    agents: &[AgentId],
    arguments: &Arguments,
) -> anyhow::Result<ExitCode> {
    let (change, should_wait) = match arguments {
        Arguments::Drain { wait, .. } => (AgentChange::Drain, *wait),
        _ => (AgentChange::Activate, false),
    };
    for &agent in agents {
        admin.request_control(ControlRequest::ChangeAgent { agent, change }).await?;
    }
    loop {
        let cluster = admin.get_cluster_status().await?;
        let mut changed = cluster.agents.iter().filter(|row| agents.contains(&row.descriptor.id));
        if !should_wait || changed.all(|row| row.process_count == 0) {
            global.print_rows(&describe_agents(&cluster))?;
            return Ok(ExitCode::SUCCESS);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl NodeReference {
    /// Returns every agent of that name, or `None` if the reference is to a server.
    fn find_agents(&self, cluster: &ClusterStatus) -> anyhow::Result<Option<Vec<AgentId>>> {
        let name = &self.node;
        let agents = cluster.agents.iter().map(|row| &row.descriptor);
        let agents: Vec<_> = agents.filter(|row| row.name == *name).map(|row| row.id).collect();
        let mut servers =
            cluster.servers.iter().map(|row| &row.descriptor).chain(&cluster.removed_servers);
        if self.agent || !servers.any(|server| is_server_named(server, name)) {
            let role = if self.agent { "agent" } else { "server or agent" };
            ensure!(!agents.is_empty(), "there is no {role} {name:?}; see `tuplelog node list`");
            return Ok(Some(agents));
        }
        if !agents.is_empty() {
            print_notice!("tuplelog: this changes the server {name:?}; pass --agent for the agent");
        }
        Ok(None)
    }
}

fn find_server<'a>(
    cluster: &'a ClusterStatus,
    reference: &str,
    change: ServerChange,
) -> anyhow::Result<&'a ServerDescriptor> {
    let is_match = |row: &&ServerDescriptor| is_server_named(row, reference);
    let servers = cluster.servers.iter().map(|server| &server.descriptor);
    let mut matches: Vec<_> = servers.filter(is_match).collect();
    // Only activation has an effect on a removed store.
    if matches.is_empty() || change == ServerChange::Activate {
        matches.extend(cluster.removed_servers.iter().filter(is_match));
    }
    match matches[..] {
        [server] => Ok(server),
        [] => bail!("there is no server {reference:?}; see `tuplelog node list`"),
        _ => bail!(
            "several stores are named {reference:?}; pass one of the ids {}",
            Vec::from_iter(matches.iter().map(|server| server.store.to_string())).join(", ")
        ),
    }
}

fn is_server_named(server: &ServerDescriptor, reference: &str) -> bool {
    server.name == reference || server.store.to_string() == reference
}
