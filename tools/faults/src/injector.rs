//! Injects the faults of one round into a local cluster, and heals them.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tuplelog_checker::history;
use tuplelog_local::{LocalCluster, LocalOptions, Node, NodeRole, Signal, Worker};

use crate::clock::get_time_ns;
use crate::disk;
use crate::job::{Operator, wait_until};
use crate::network::PrivateNetwork;
use crate::schedule::{ExclusiveFault, Fault, Round};
use crate::workload::idle_takers;

/// Longer than `status` takes to notice that a server is gone.
pub const STABLE_DURATION: Duration = Duration::from_secs(4);
/// Long enough for a restart, an election and some commits.
const QUORUM_STEP_DURATION: Duration = Duration::from_secs(4);
/// Lets a paused server complete the system calls that it has started.
const PAUSE_SETTLE_DURATION: Duration = Duration::from_millis(500);
const MAX_ADDED_SERVER_COUNT: u32 = 2;
pub const REPLICA_COUNT: usize = 3;

pub struct Injector<'a> {
    pub cluster: &'a mut LocalCluster,
    pub operator: &'a Operator,
    pub network: &'a PrivateNetwork,
    pub initial_server_count: u32,
}

/// What a round has done so far.
struct Effects {
    random: fastrand::Rng,
    record: history::Fault,
    stopped_nodes: Vec<String>,
    paused_workers: Vec<Worker>,
    /// The machines of `paused_workers`, which fall silent if their agents stop too.
    paused_machines: Vec<Node>,
    paused_nodes: Vec<String>,
    /// The nodes to activate at the end of the round.
    inactive_nodes: Vec<String>,
    /// The server to restart at the end of the round, so that it finds its damage.
    corrupt_server: Option<String>,
    quorum_lost_ns: Option<u64>,
}

impl Effects {
    fn describe_fault(&mut self, description: String) {
        eprintln!("{:.3} {description}", get_time_ns() as f64 / 1e9);
        self.record.descriptions.push(description);
    }

    fn add_killed_workers(&mut self, workers: &[Worker], kill_ns: u64) {
        let killed = workers.iter().map(|worker| (worker.name.clone(), kill_ns));
        self.record.killed_processes.extend(killed);
    }
}

impl Injector<'_> {
    /// Injects and heals the faults of `round`, and returns their record.
    pub fn run_round(&mut self, round: &Round) -> Result<history::Fault> {
        self.check_nodes_running()?;
        let mut effects = Effects {
            random: fastrand::Rng::with_seed(round.seed),
            record: history::Fault::default(),
            stopped_nodes: Vec::new(),
            paused_workers: Vec::new(),
            paused_machines: Vec::new(),
            paused_nodes: Vec::new(),
            inactive_nodes: Vec::new(),
            corrupt_server: None,
            quorum_lost_ns: None,
        };
        let exclusive_fault = round.exclusive_fault.map(|fault| {
            // A cluster is also healthy while a drained server is still reconnecting.
            let server_count = self.list_nodes(NodeRole::Server).len();
            let has_every_server = |status: &Value| {
                let rows = status["servers"].as_array().into_iter().flatten();
                rows.filter(|row| row["up"] == true).count() >= server_count
            };
            let status = self.operator.wait_for_status(
                "healthy with every server",
                STABLE_DURATION,
                has_every_server,
            )?;
            anyhow::Ok((fault, status))
        });
        effects.record.start_ns = get_time_ns();
        if let Some((fault, status)) = exclusive_fault.transpose()? {
            self.inject_exclusive_fault(fault, &status, &mut effects)?;
        }
        for &(delay, fault) in &round.faults {
            sleep(delay);
            self.inject_fault(fault, &mut effects)?;
        }
        sleep(round.fault_duration);
        effects.record.quorum_loss_ns = effects.quorum_lost_ns.zip(Some(get_time_ns()));
        self.heal_faults(&effects)?;
        effects.record.is_outage |= effects.record.descriptions.len() > 1;
        for agent in &effects.paused_machines {
            if effects
                .stopped_nodes
                .iter()
                .chain(&effects.paused_nodes)
                .any(|name| *name == agent.name)
            {
                add_silent_machine(&mut effects.record, agent);
            }
        }
        Ok(effects.record)
    }

    /// No fault may make a node exit by itself.
    pub fn check_nodes_running(&self) -> Result<()> {
        self.cluster.nodes().iter().try_for_each(|node| {
            ensure!(self.cluster.is_node_running(&node.name)?, "{} has exited", node.name);
            Ok(())
        })
    }

    fn inject_fault(&mut self, fault: Fault, effects: &mut Effects) -> Result<()> {
        let [servers, agents] = [NodeRole::Server, NodeRole::Agent].map(|role| {
            let mut nodes = self.list_nodes(role);
            effects.random.shuffle(&mut nodes);
            nodes
        });
        let server = &servers[0];
        let agent = agents.iter().find(|agent| self.has_workers(agent)).unwrap_or(&agents[0]);
        let server_addresses: Vec<Ipv4Addr> = servers.iter().map(|node| node.ip).collect();
        let all_addresses: Vec<Ipv4Addr> =
            self.cluster.nodes().iter().map(|node| node.ip).collect();
        let now_ns = get_time_ns();
        let target = match fault {
            Fault::KillWorkers => {
                let count = effects.random.usize(1..=4);
                // The idle takers outnumber the other workers, so each kind is drawn separately.
                let (takers, others): (Vec<_>, Vec<_>) = (self.cluster.list_all_workers()?)
                    .into_iter()
                    .partition(|worker| worker.space == idle_takers::JOB_NAME);
                let mut workers = effects.random.choose_multiple(others, count);
                workers.extend(effects.random.choose_multiple(takers, count));
                workers.iter().for_each(|worker| worker.handle.send_signal(Signal::KILL));
                effects.add_killed_workers(&workers, now_ns);
                join_names(workers.iter().map(|worker| &worker.name))
            }
            Fault::KillAgent => self.kill_node(agent, effects)?,
            Fault::KillServer => self.kill_node(server, effects)?,
            Fault::KillControlLeader => {
                let status = self.operator.run_command(&["status", "--timeout", "1s"])?;
                let leader =
                    servers.iter().find(|node| status["shards"][0]["leader"] == *node.name);
                self.kill_node(leader.unwrap_or(server), effects)?
            }
            Fault::KillAllServers => {
                effects.record.is_outage = true;
                servers.iter().try_for_each(|node| self.cluster.pause_node(&node.name))?;
                servers.iter().try_for_each(|node| self.kill_node(node, effects).map(drop))?;
                join_names(servers.iter().map(|node| &node.name))
            }
            Fault::KillRack => {
                effects.add_killed_workers(&self.cluster.kill_rack(&agent.rack)?, now_ns);
                let nodes = self.cluster.nodes().iter().filter(|node| node.rack == agent.rack);
                effects.stopped_nodes.extend(nodes.map(|node| node.name.clone()));
                agent.rack.clone()
            }
            Fault::KillServerSilently => {
                self.partition_nodes(&[server.ip], &all_addresses)?;
                self.kill_node(server, effects)?
            }
            Fault::KillMachineSilently => {
                self.partition_nodes(&[agent.ip], &server_addresses)?;
                effects.add_killed_workers(&self.cluster.kill_machine(&agent.name)?, now_ns);
                self.kill_node(agent, effects)?
            }
            Fault::KillMachineWithProof => {
                effects.add_killed_workers(&self.cluster.kill_machine(&agent.name)?, now_ns);
                let result = self.operator.run_command(&["node", "declare-dead", &agent.name]);
                // An earlier fault of the round may have stopped the control shard.
                if effects.record.descriptions.is_empty() {
                    result?;
                }
                self.kill_node(agent, effects)?
            }
            Fault::PauseWorker => {
                effects.record.is_outage = true;
                effects.paused_machines.push(agent.clone());
                let worker = effects.random.choice(self.cluster.list_workers(&agent.name)?);
                worker.iter().for_each(|worker| worker.handle.send_signal(Signal::STOP));
                let names = join_names(worker.iter().map(|worker| &worker.name));
                effects.paused_workers.extend(worker);
                names
            }
            Fault::PauseAgent | Fault::PauseServer => {
                let node = if fault == Fault::PauseAgent { agent } else { server };
                self.cluster.pause_node(&node.name)?;
                effects.paused_nodes.push(node.name.clone());
                node.name.clone()
            }
            Fault::PartitionServers => {
                let count = effects.random.usize(1..=servers.len() / 2);
                effects.record.is_outage |= count > 1;
                self.partition_nodes(&server_addresses[..count], &server_addresses[count..])?;
                join_names(servers[..count].iter().map(|node| &node.name))
            }
            Fault::IsolateAllServers => {
                effects.record.is_outage = true;
                for index in 1..servers.len() {
                    self.partition_nodes(&server_addresses[..index], &[server_addresses[index]])?;
                }
                effects.quorum_lost_ns.get_or_insert(get_time_ns());
                join_names(servers.iter().map(|node| &node.name))
            }
            Fault::CutServerLink => {
                self.partition_nodes(&[server.ip], &[servers[1].ip])?;
                join_names([&server.name, &servers[1].name])
            }
            Fault::CutServerOneWay if effects.random.bool() => {
                self.network.cut_links(&[server.ip], &all_addresses)?;
                format!("from {}", server.name)
            }
            Fault::CutServerOneWay => {
                self.network.cut_links(&all_addresses, &[server.ip])?;
                format!("to {}", server.name)
            }
            Fault::CutClientLinks => {
                let agent_addresses = Vec::from_iter(agents.iter().map(|node| node.ip));
                effects.record.is_outage = true;
                effects
                    .record
                    .suspected_machines
                    .extend(agent_addresses.iter().map(Ipv4Addr::to_string));
                self.partition_nodes(&agent_addresses, &[server.ip])?;
                server.name.clone()
            }
            Fault::DropLargePackets => {
                self.network.drop_packets(server.ip, "ip length > 1500")?;
                server.name.clone()
            }
            Fault::DropRandomPackets => {
                self.network.drop_packets(server.ip, "numgen random mod 5 == 0")?;
                server.name.clone()
            }
            Fault::DropDatagrams => {
                self.network.drop_datagrams(agent.ip)?;
                agent.name.clone()
            }
            Fault::IsolateMachine => {
                effects.record.is_outage = true;
                add_silent_machine(&mut effects.record, agent);
                self.partition_nodes(&[agent.ip], &server_addresses)?;
                agent.name.clone()
            }
            Fault::CutMachineLink => {
                effects.record.is_outage = true;
                effects.record.suspected_machines.push(agent.ip.to_string());
                self.partition_nodes(&[agent.ip], &[server.ip])?;
                join_names([&agent.name, &server.name])
            }
        };
        effects.describe_fault(format!("{fault:?} {target}"));
        Ok(())
    }

    fn inject_exclusive_fault(
        &mut self,
        fault: ExclusiveFault,
        status: &Value,
        effects: &mut Effects,
    ) -> Result<()> {
        let server =
            effects.random.choice(self.list_nodes(NodeRole::Server)).context("no server")?;
        let rows = status["servers"].as_array().context("`status` lists no servers")?;
        let row = rows.iter().find(|row| row["name"] == *server.name && row["up"] == true);
        let store = row.and_then(|row| row["store"].as_str());
        let store = store.with_context(|| format!("{} is not up: {status}", server.name))?;
        let detail = match fault {
            ExclusiveFault::AddServer => self.add_server()?,
            ExclusiveFault::ToggleDrain => self.toggle_drain(store, rows)?,
            ExclusiveFault::WipeDisk => {
                self.cluster.kill_node(&server.name)?;
                fs::remove_dir_all(&server.data_dir)?;
                server.name.clone()
            }
            ExclusiveFault::CorruptBytes => {
                self.cluster.kill_node(&server.name)?;
                let locations = disk::corrupt_files(&server.data_dir, "", &mut effects.random)?;
                format!("{} {locations:?}", server.name)
            }
            ExclusiveFault::CorruptRunningServer => {
                self.cluster.pause_node(&server.name)?;
                sleep(PAUSE_SETTLE_DURATION);
                let locations = disk::corrupt_files(&server.data_dir, "", &mut effects.random)?;
                self.cluster.resume_node(&server.name)?;
                effects.corrupt_server = Some(server.name.clone());
                format!("{} {locations:?}", server.name)
            }
            ExclusiveFault::CorruptDifferentLogs => self.corrupt_different_logs(effects)?,
            ExclusiveFault::DeclareServerLost => {
                self.cluster.kill_node(&server.name)?;
                // The command refuses a server that the leader still hears.
                wait_until("the server is declared lost", || {
                    Ok(self.operator.run_command(&["node", "declare-lost", store]).is_ok())
                })?;
                sleep(QUORUM_STEP_DURATION);
                effects.inactive_nodes.push(store.into());
                server.name.clone()
            }
            ExclusiveFault::RebootAllServers => {
                effects.record.is_outage = true;
                let servers = self.list_nodes(NodeRole::Server);
                servers.iter().try_for_each(|node| self.cluster.pause_node(&node.name))?;
                for node in &servers {
                    self.kill_node(node, effects)?;
                    self.cluster.remove_rollback_markers(&node.name)?;
                }
                join_names(servers.iter().map(|node| &node.name))
            }
            ExclusiveFault::DeclareRunningMachineDead => {
                let agent = self.choose_busy_agent(&mut effects.random)?;
                let result = self.operator.run_command(&["node", "declare-dead", &agent.name]);
                ensure!(result.is_err(), "the running {} was declared dead", agent.name);
                agent.name
            }
            ExclusiveFault::DrainAgent => {
                let agent = self.choose_busy_agent(&mut effects.random)?;
                self.operator.run_command(&["node", "drain", &agent.name])?;
                effects.record.drained_machines.push(agent.ip.to_string());
                effects.inactive_nodes.push(agent.name.clone());
                agent.name
            }
            ExclusiveFault::RestoreOldCopy => self.restore_old_copy(&server, effects)?,
            ExclusiveFault::RestoreQuorumDisk => self.restore_quorum_disk(status, effects)?,
            ExclusiveFault::RestoreOldCopyWithoutRollbackMarker => {
                self.restore_old_copy(&server, effects)?;
                self.cluster.remove_rollback_markers(&server.name)?;
                server.name.clone()
            }
        };
        self.cluster.spawn_node(&server.name)?;
        effects.describe_fault(format!("{fault:?} {detail}"));
        Ok(())
    }

    fn corrupt_different_logs(&mut self, effects: &mut Effects) -> Result<String> {
        effects.record.is_outage = true;
        let servers = effects.random.choose_multiple(self.list_nodes(NodeRole::Server), 3);
        servers.iter().try_for_each(|server| self.cluster.kill_node(&server.name))?;
        let mut descriptions = Vec::new();
        let mut patterns = ["/control-", "/tuple-", "/chunk-", "/checkpoint-"];
        effects.random.shuffle(&mut patterns);
        for (server, pattern) in servers.iter().zip(patterns) {
            let locations = disk::corrupt_files(&server.data_dir, pattern, &mut effects.random)?;
            descriptions.push(format!("{} {locations:?}", server.name));
            self.cluster.spawn_node(&server.name)?;
        }
        Ok(join_names(&descriptions))
    }

    pub fn activate_node(&self, name: &str) -> Result<()> {
        wait_until("the node is activated", || {
            Ok(self.operator.run_command(&["node", "activate", name]).is_ok())
        })
    }

    /// Leaves `server` stopped, with a directory that lacks what it acknowledged last.
    fn restore_old_copy(&mut self, server: &Node, effects: &mut Effects) -> Result<String> {
        let copy_path = self.cluster.directory().join("old-copy");
        self.cluster.kill_node(&server.name)?;
        disk::copy_directory(&server.data_dir, &copy_path)?;
        self.cluster.spawn_node(&server.name)?;
        sleep(Duration::from_millis(effects.random.u64(500..3000)));
        self.replace_disk(server, &copy_path)?;
        Ok(server.name.clone())
    }

    /// An old disk does harm only if its vote decides. So one replica of a tuple shard commits with
    /// one peer while the other is down, forgets that, and then meets only the peer that missed it.
    fn restore_quorum_disk(&mut self, status: &Value, effects: &mut Effects) -> Result<String> {
        let mut shards = status["shards"].as_array().context("`status` lists no shards")?.clone();
        shards.retain(|shard| shard["name"].as_str().is_some_and(|name| name.starts_with("tuple")));
        let shard = effects.random.choice(shards).context("`status` lists no tuple shard")?;
        let names: Vec<String> = serde_json::from_value(shard["servers"].clone())?;
        let mut replicas = self.list_nodes(NodeRole::Server);
        replicas.retain(|node| names.contains(&node.name));
        effects.random.shuffle(&mut replicas);
        let [server, lagging, current] = &replicas[..] else { bail!("not 3 replicas: {shard}") };
        effects.record.is_outage = true;
        // A copy from an earlier boot would be distrusted for that alone.
        let copy_path = self.cluster.directory().join("old-copy");
        self.cluster.pause_node(&server.name)?;
        sleep(PAUSE_SETTLE_DURATION);
        disk::copy_directory(&server.data_dir, &copy_path)?;
        self.cluster.resume_node(&server.name)?;
        self.cluster.kill_node(&lagging.name)?;
        sleep(QUORUM_STEP_DURATION);
        self.kill_node(current, effects)?;
        self.replace_disk(server, &copy_path)?;
        self.cluster.spawn_node(&lagging.name)?;
        self.cluster.spawn_node(&server.name)?;
        sleep(QUORUM_STEP_DURATION);
        Ok(format!("{} with {} and without {}", server.name, lagging.name, current.name))
    }

    fn replace_disk(&self, server: &Node, copy_path: &Path) -> Result<()> {
        self.cluster.kill_node(&server.name)?;
        fs::remove_dir_all(&server.data_dir)?;
        Ok(fs::rename(copy_path, &server.data_dir)?)
    }

    fn add_server(&mut self) -> Result<String> {
        let directory = self.cluster.directory().to_owned();
        let mut options = LocalOptions::load(&directory)?.context("the cluster has no options")?;
        if options.server_count == self.initial_server_count + MAX_ADDED_SERVER_COUNT {
            return Ok("skipped".into());
        }
        options.server_count += 1;
        *self.cluster = LocalCluster::start(&self.operator.executable, &directory, &options)?;
        Ok(format!("server-{}", options.server_count - 1))
    }

    fn toggle_drain(&self, store: &str, rows: &[Value]) -> Result<String> {
        let running_rows = || rows.iter().filter(|row| row["up"] == true);
        let drained = running_rows().find(|row| row["state"] == "draining");
        let arguments = match drained.and_then(|row| row["store"].as_str()) {
            Some(drained_store) => ["node", "activate", drained_store],
            None if running_rows().count() > REPLICA_COUNT => ["node", "drain", store],
            None => return Ok("skipped".into()),
        };
        self.operator.run_command(&arguments)?;
        Ok(arguments.join(" "))
    }

    fn heal_faults(&mut self, effects: &Effects) -> Result<()> {
        self.network.heal_links()?;
        effects.paused_workers.iter().for_each(|worker| worker.handle.send_signal(Signal::CONT));
        self.cluster.nodes().iter().try_for_each(|node| self.cluster.resume_node(&node.name))?;
        effects.stopped_nodes.iter().try_for_each(|name| self.cluster.spawn_node(name))?;
        if let Some(name) = &effects.corrupt_server {
            self.cluster.kill_node(name)?;
            self.cluster.spawn_node(name)?;
        }
        effects.inactive_nodes.iter().try_for_each(|name| self.activate_node(name))?;
        eprintln!("{:.3} healed", get_time_ns() as f64 / 1e9);
        Ok(())
    }

    fn kill_node(&self, node: &Node, effects: &mut Effects) -> Result<String> {
        self.cluster.kill_node(&node.name)?;
        effects.stopped_nodes.push(node.name.clone());
        Ok(node.name.clone())
    }

    pub fn partition_nodes(&self, left: &[Ipv4Addr], right: &[Ipv4Addr]) -> Result<()> {
        self.network.cut_links(left, right)?;
        self.network.cut_links(right, left)
    }

    /// Workers do not return to a machine that they have left, so some agents are idle.
    pub fn has_workers(&self, agent: &Node) -> bool {
        self.cluster.list_workers(&agent.name).is_ok_and(|workers| !workers.is_empty())
    }

    fn choose_busy_agent(&self, random: &mut fastrand::Rng) -> Result<Node> {
        let mut agents = self.list_nodes(NodeRole::Agent);
        agents.retain(|agent| self.has_workers(agent));
        random.choice(agents).context("no worker is running")
    }

    pub fn list_nodes(&self, role: NodeRole) -> Vec<Node> {
        self.cluster.nodes().iter().filter(|node| node.role == role).cloned().collect()
    }
}

/// Records that no server may hear the machine of `agent`.
pub fn add_silent_machine(record: &mut history::Fault, agent: &Node) {
    record.suspected_machines.push(agent.ip.to_string());
    record.silent_machines.push(agent.ip.to_string());
}

fn join_names<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    names.into_iter().map(String::as_str).collect::<Vec<_>>().join(" ")
}
