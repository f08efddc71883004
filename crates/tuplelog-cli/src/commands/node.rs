//! `tuplelog node`.

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use tuplelog_admin::loss::LossError;
use tuplelog_admin::status::{
    AgentRow, ServerRow, describe_agents, describe_servers, find_shortfall_without_rack,
};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::control::{AgentChange, ControlRequest, ServerChange};
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::inspect::{ClusterStatus, ServerState, ShardSummary};
use tuplelog_protocol::timing::POLLING;
use tuplelog_protocol::verification::LossScope;

use crate::GlobalOptions;
use crate::report::{format_table, print_notice};

/// A drain says that it waits for capacity when it has moved nothing in this many polls.
const MAX_IDLE_POLL_COUNT: u32 = 20;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// List the servers and agents
    List,
    /// Move the replicas of a server, the processes of an agent, or both of a rack, to the others
    Drain {
        #[command(flatten)]
        reference: NodeReference,
        /// Return only when the node has no replicas or processes
        #[arg(long)]
        wait: bool,
    },
    /// Let a drained or removed server hold replicas again, or a drained or quarantined agent take processes
    Activate(NodeReference),
    /// Declare the data of servers permanently lost, so that their replicas are rebuilt at once
    ///
    /// This also ends the wait of rebooted or moved servers for them, and needs no control shard.
    DeclareLost {
        /// The names of the servers, or their store ids
        #[arg(required = true)]
        servers: Vec<String>,
        /// Declare only their damaged or hung replicas lost. The servers keep running with the others
        #[arg(long)]
        damaged_replicas: bool,
        /// Continue although a server may have the only copy of acknowledged writes
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Declare the machine of an agent, or those of a rack, powered off, which ends their leases at once
    ///
    /// This is for tooling that has proof, such as a confirmed power-off. It waits while one of them is heard.
    DeclareDead {
        /// The names of the agents
        #[arg(required_unless_present = "rack")]
        agents: Vec<String>,
        /// Select every agent in this rack instead
        #[arg(long, conflicts_with = "agents")]
        rack: Option<String>,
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
    #[arg(required_unless_present = "rack")]
    node: Option<String>,
    /// Select every server and agent in this rack instead
    #[arg(long, conflicts_with = "node")]
    rack: Option<String>,
    /// Select only agents, as when a server has the same name
    #[arg(long)]
    agent: bool,
}

struct Selection {
    stores: Vec<StoreId>,
    agents: Vec<AgentId>,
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
    let (selection, change) = match &arguments {
        Arguments::List => return list_nodes(global, &admin.get_cluster_status().await?),
        Arguments::Drain { reference, .. } => {
            let change = ServerChange::Drain;
            (reference.select_nodes(&admin.get_cluster_status().await?, change)?, change)
        }
        Arguments::Activate(reference) => {
            let change = ServerChange::Activate;
            (reference.select_nodes(&admin.get_cluster_status().await?, change)?, change)
        }
        Arguments::DeclareLost { servers, damaged_replicas, accept_data_loss } => {
            let scope =
                if *damaged_replicas { LossScope::DamagedReplicas } else { LossScope::Store };
            // The control shard may wait for all of them.
            let declarations =
                servers.iter().map(|own| admin.declare_loss(own, scope, *accept_data_loss));
            let mut is_recorded = scope == LossScope::Store;
            for result in join_all(declarations).await {
                match result {
                    Err(notice @ LossError::Unrecorded { .. }) => {
                        print_notice!("{notice}");
                        is_recorded = false;
                    }
                    result => result?,
                }
            }
            let cluster = if is_recorded { Some(admin.get_cluster_status().await?) } else { None };
            global.print_rows(&cluster.as_ref().map(describe_servers).unwrap_or_default())?;
            return Ok(ExitCode::SUCCESS);
        }
        Arguments::DeclareDead { agents, rack } => {
            declare_dead(&admin, agents, rack.as_ref()).await?;
            global.print_rows(&describe_agents(&admin.get_cluster_status().await?))?;
            return Ok(ExitCode::SUCCESS);
        }
        Arguments::Remove(reference) => {
            let (cluster, change) = (admin.get_cluster_status().await?, ServerChange::Remove);
            let stores = vec![find_server(&cluster, &reference.server, change)?.store];
            (Selection { stores, agents: Vec::new() }, change)
        }
    };
    for &store in &selection.stores {
        admin.request_control(ControlRequest::ChangeServer { store, change }).await?;
    }
    for &agent in &selection.agents {
        let is_drain = change == ServerChange::Drain;
        let change = if is_drain { AgentChange::Drain } else { AgentChange::Activate };
        admin.request_control(ControlRequest::ChangeAgent { agent, change }).await?;
    }
    if matches!(arguments, Arguments::Drain { wait: true, .. }) {
        wait_until_empty(&admin, &selection).await?;
    }
    let cluster = admin.get_cluster_status().await?;
    match (selection.stores.is_empty(), selection.agents.is_empty()) {
        (false, false) => return list_nodes(global, &cluster),
        (false, true) => global.print_rows(&describe_servers(&cluster))?,
        (true, _) => global.print_rows(&describe_agents(&cluster))?,
    }
    Ok(ExitCode::SUCCESS)
}

fn list_nodes(global: &GlobalOptions, cluster: &ClusterStatus) -> anyhow::Result<ExitCode> {
    let (servers, agents) = (describe_servers(cluster), describe_agents(cluster));
    let text = format!("Servers\n{}\n\nAgents\n{}", format_table(&servers), format_table(&agents));
    let rows =
        servers.into_iter().map(NodeRow::Server).chain(agents.into_iter().map(NodeRow::Agent));
    global.print_report(&rows.collect::<Vec<_>>(), &text)?;
    Ok(ExitCode::SUCCESS)
}

async fn declare_dead(
    admin: &Admin,
    names: &[String],
    rack: Option<&String>,
) -> anyhow::Result<()> {
    let cluster = admin.get_cluster_status().await?;
    let agents = cluster.agents.iter().map(|row| &row.descriptor);
    let agents: Vec<_> =
        agents.filter(|agent| names.contains(&agent.name) || Some(&agent.rack) == rack).collect();
    if let Some(name) = names.iter().find(|name| agents.iter().all(|agent| agent.name != **name)) {
        bail!("there is no agent {name:?}; see `tuplelog node list`");
    }
    if let Some(rack) = rack.filter(|_| agents.is_empty()) {
        bail!("there is no agent in rack {rack:?}; see `tuplelog node list`");
    }
    let request =
        ControlRequest::DeclareDead(agents.iter().map(|agent| (agent.id, agent.epoch)).collect());
    // The lease of a dead machine has ended by then anyway.
    let lease = cluster.settings.lease;
    match admin.with_timeout(lease).request_control(request).await {
        // The leader defers the request while it hears a machine, so a timeout need not be an outage.
        Err(AdminError::Timeout { .. }) if admin.get_cluster_status().await.is_ok() => bail!(
            "cannot declare the machines dead: one of their agents or workers was heard throughout \
             {lease:?}; check that they are powered off"
        ),
        result => result.map(drop).context("cannot declare the machines dead"),
    }
}

async fn wait_until_empty(admin: &Admin, selection: &Selection) -> anyhow::Result<()> {
    let mut idle_poll_count = 0;
    loop {
        let cluster = admin.get_cluster_status().await?;
        let is_on_selected_server = |shard: &&ShardSummary| {
            let mut members = shard.placement.members.iter().chain(&shard.placement.retiring);
            members.any(|member| selection.stores.contains(&member.store))
        };
        let shards: Vec<_> = cluster.shards.iter().filter(is_on_selected_server).collect();
        let mut agents =
            cluster.agents.iter().filter(|row| selection.agents.contains(&row.descriptor.id));
        if shards.is_empty() && agents.all(|row| row.process_count == 0) {
            return Ok(());
        }
        let is_moving = |shard: &&ShardSummary| {
            shard.placement.members.len() + shard.placement.retiring.len()
                > shard.target_replica_count as usize
        };
        let is_idle = !shards.is_empty() && !shards.iter().any(is_moving);
        idle_poll_count = if is_idle { idle_poll_count + 1 } else { 0 };
        if idle_poll_count == MAX_IDLE_POLL_COUNT {
            print_notice!(
                "tuplelog: {} shards wait for a leader, or for a server with capacity; see `tuplelog \
                 status`, take tuples or add servers",
                shards.len()
            );
        }
        tokio::time::sleep(POLLING.retry_interval).await;
    }
}

impl NodeReference {
    fn select_nodes(
        &self,
        cluster: &ClusterStatus,
        change: ServerChange,
    ) -> anyhow::Result<Selection> {
        let Some(name) = &self.node else {
            let rack = self.rack.as_deref().expect("clap requires a node or a rack");
            return self.select_rack(cluster, rack, change);
        };
        let agents = cluster.agents.iter().map(|row| &row.descriptor);
        let agents: Vec<_> = agents.filter(|row| row.name == *name).map(|row| row.id).collect();
        let mut servers =
            cluster.servers.iter().map(|row| &row.descriptor).chain(&cluster.removed_servers);
        if self.agent || !servers.any(|server| is_server_named(server, name)) {
            let role = if self.agent { "agent" } else { "server or agent" };
            ensure!(!agents.is_empty(), "there is no {role} {name:?}; see `tuplelog node list`");
            return Ok(Selection { stores: Vec::new(), agents });
        }
        if !agents.is_empty() {
            print_notice!("tuplelog: this changes the server {name:?}; pass --agent for the agent");
        }
        Ok(Selection {
            stores: vec![find_server(cluster, name, change)?.store],
            agents: Vec::new(),
        })
    }

    /// Leaves out the servers that are removed, and activates none that is declared lost. The control
    /// shard checks each drain by itself, so the whole is checked here, before any server has changed.
    fn select_rack(
        &self,
        cluster: &ClusterStatus,
        rack: &str,
        change: ServerChange,
    ) -> anyhow::Result<Selection> {
        let selected: Vec<_> = (cluster.servers.iter())
            .filter(|row| row.state != ServerState::Lost || change == ServerChange::Drain)
            .filter(|row| row.descriptor.rack == rack && !self.agent)
            .collect();
        let agents = cluster.agents.iter().map(|row| &row.descriptor);
        let agents: Vec<_> = agents.filter(|row| row.rack == rack).map(|row| row.id).collect();
        ensure!(
            !selected.is_empty() || !agents.is_empty(),
            "there is no such node in rack {rack:?}; see `tuplelog node list`"
        );
        if change == ServerChange::Drain
            && !selected.is_empty()
            && let Some(remaining_count) = find_shortfall_without_rack(cluster, rack)
        {
            bail!(
                "draining rack {rack:?} would leave {remaining_count} active servers, and each shard \
                 needs {}; add a server first, or pass --agent for its agents alone",
                cluster.settings.replica_count
            );
        }
        Ok(Selection { stores: selected.iter().map(|row| row.descriptor.store).collect(), agents })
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
