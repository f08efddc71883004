//! Places the servers on the nodes, and restarts them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tokio::process::Child;
use tuplelog_protocol::inspect::ClusterStatus;

use crate::node::Daemon;
use crate::options::split_words;
use crate::process::is_running;
use crate::record::{read_record, replace_record, write_record};
use crate::scheduler::create_step_command;
use crate::supervisor::Site;
use crate::timing::ALLOCATION;

/// A server moves to another node after this many consecutive early exits on one.
const EXITS_PER_MOVE: u32 = 3;
const REMOVED: &str = "removed";

#[derive(Default)]
struct Server {
    node: Option<String>,
    step: Option<Child>,
    start_time: Option<Instant>,
    restart_interval: Duration,
    exit_counts: BTreeMap<String, u32>,
    is_removed: bool,
}

pub struct Servers {
    servers: Vec<Server>,
    last_status_time: Instant,
}

/// The record of a server is [`REMOVED`], or identifies its latest step and begins with the node.
fn get_record_path(site: &Site, index: usize) -> PathBuf {
    site.directory.get_record_directory().join(format!("server-{index}"))
}

impl Server {
    /// Counts the exit of the step, and doubles the interval unless it has run for long.
    fn record_exit(&mut self) {
        let (Some(node), Some(start_time)) = (&self.node, self.start_time) else {
            self.restart_interval = ALLOCATION.tick;
            return;
        };
        let exit_count = self.exit_counts.entry(node.clone()).or_default();
        if start_time.elapsed() >= 2 * ALLOCATION.max_restart_interval {
            (*exit_count, self.restart_interval) = (0, ALLOCATION.tick / 2);
        }
        *exit_count += 1;
        self.restart_interval = ALLOCATION.max_restart_interval.min(2 * self.restart_interval);
    }
}

impl Servers {
    pub fn load(site: &Site, server_count: usize, nodes: &[String]) -> Self {
        let load_server = |index| {
            let record = read_record(&get_record_path(site, index)).unwrap_or_default();
            let node = nodes.iter().find(|node| Some(node.as_str()) == record.split(' ').next());
            Server { node: node.cloned(), is_removed: record == REMOVED, ..Server::default() }
        };
        Self {
            servers: (0..server_count).map(load_server).collect(),
            last_status_time: Instant::now(),
        }
    }

    /// Lists the servers that should start now.
    pub fn list_due(&mut self, heartbeat_timeout: Duration) -> Vec<usize> {
        // A cluster that does not answer may be waiting for a server that was activated again.
        let is_silent =
            self.last_status_time.elapsed() >= ALLOCATION.query_interval + heartbeat_timeout;
        let is_due = |server: &mut Server| {
            server.step.take_if(|step| !is_running(step));
            server.step.is_none()
                && (is_silent || !server.is_removed)
                && server.start_time.is_none_or(|time| time.elapsed() >= server.restart_interval)
        };
        let flags = self.servers.iter_mut().map(is_due).enumerate();
        flags.filter_map(|(index, is_due)| is_due.then_some(index)).collect()
    }

    /// Starts server `index`, on a shared node if necessary: after a move, a replica waits for all its peers.
    pub fn start_server(&mut self, site: &Site, index: usize, nodes: &[String]) {
        self.servers[index].record_exit();
        let node = self.choose_node(index, nodes, |node| site.get_rack(node)).cloned();
        let Some(node) = &node else { return };
        let (name, rack) = (format!("server-{index}"), site.get_rack(node));
        log!("starting {name} on {node} in rack {rack}");
        // This stops an earlier step of the server, whose lock excludes the new one until then.
        let record_path = get_record_path(site, index);
        let start_id = site.start_time.elapsed().as_millis();
        let record =
            replace_record(&record_path, &format!("{node} {} {start_id}", site.allocation_id));
        let step_options = [format!("--nodelist={node}"), "--gres=none".into()];
        let mut command = create_step_command(&name, 1, &step_options);
        Daemon::append_arguments(
            &mut command,
            "server",
            (&record_path, &record),
            &site.options.network,
        );
        command.arg("--cluster").arg(site.directory.path.join("server.toml"));
        command.args(["--name", &name, "--rack", rack]);
        command.arg("--data-dir").arg(site.directory.get_server_path(index));
        let step = command.args(split_words(&site.options.server_options)).spawn();
        let server = &mut self.servers[index];
        server.step =
            step.inspect_err(|error| log!("cannot start `srun` for {name}: {error}")).ok();
        (server.node, server.start_time) = (Some(node.clone()), Some(Instant::now()));
    }

    /// Prefers the node with the fewest other servers, then the fewest in its rack, then the fewest exits of this
    /// server. If only this server fails, the exits count first, because its node may be broken. Its last node
    /// wins a tie, because its rollback markers are there.
    fn choose_node<'a>(
        &'a self,
        index: usize,
        nodes: &'a [String],
        get_rack: impl Fn(&'a str) -> &'a str,
    ) -> Option<&'a String> {
        let server = &self.servers[index];
        let others = self.servers.iter().enumerate().filter(|(other, _)| *other != index);
        let others = others.map(|(_, other)| other);
        // An outage of all nodes would have ended an older step too.
        let is_failure_local = others
            .clone()
            .any(|other| other.step.is_some() && other.start_time < server.start_time);
        let used_nodes =
            others.filter(|other| !other.is_removed).filter_map(|other| other.node.as_ref());
        nodes.iter().min_by_key(|&node| {
            let exit_rank = server.exit_counts.get(node).unwrap_or(&0) / EXITS_PER_MOVE;
            (
                if is_failure_local { exit_rank } else { 0 },
                used_nodes.clone().filter(|other| *other == node).count(),
                used_nodes.clone().filter(|other| get_rack(other) == get_rack(node)).count(),
                exit_rank,
                server.node.as_ref() != Some(node),
            )
        })
    }

    /// Stops the servers that `status` lists as removed, and enables all others. A new store may have the name of
    /// a removed one, so a server that is also a member, or that has no store, runs.
    pub fn update_removals(&mut self, site: &Site, status: &ClusterStatus) {
        self.last_status_time = Instant::now();
        for (index, server) in self.servers.iter_mut().enumerate() {
            let name = format!("server-{index}");
            let is_removed = status.removed_servers.iter().any(|removed| removed.name == name)
                && status.servers.iter().all(|member| member.descriptor.name != name)
                && site.directory.get_server_path(index).join("store.json").exists();
            if is_removed && write_record(&get_record_path(site, index), REMOVED).is_err() {
                continue;
            }
            if is_removed && !server.is_removed {
                log!("stopping the removed {name}");
            }
            if is_removed && server.step.is_none() {
                *server = Server::default();
            }
            server.is_removed = is_removed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_spread_over_racks_and_then_nodes() {
        let nodes = ["a1", "a2", "b1"].map(String::from);
        let servers = (0..4).map(|_| Server::default()).collect();
        let mut servers = Servers { servers, last_status_time: Instant::now() };

        let chosen = [0, 1, 2, 3].map(|index| {
            let node = servers.choose_node(index, &nodes, |node| &node[..1]).unwrap().clone();
            servers.servers[index].node.insert(node).clone()
        });

        assert_eq!(chosen, ["a1", "b1", "a2", "b1"]);
    }
}
