//! The rack that fails in a benchmark.

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use tuplelog_local::{LocalCluster, Node, NodeRole, ProcessHandle, Signal, Worker};

use super::phases::WorkerMachines;
use crate::driver::Bench;

/// The processes of one rack. Without a local cluster, the operator is told what to do to them.
pub struct Rack<'a> {
    name: &'a str,
    cluster: Option<&'a LocalCluster>,
    /// The workers and their shims. A shim that ran on would send heartbeats until its worker has stopped.
    processes: Vec<ProcessHandle>,
}

impl<'a> Rack<'a> {
    /// Looks up the workers of the rack `name`.
    pub fn find(cluster: Option<&'a LocalCluster>, name: &'a str) -> Result<Self> {
        let mut processes = Vec::new();
        if let Some(cluster) = cluster {
            for agent in list_nodes(cluster, name).filter(|node| node.role == NodeRole::Agent) {
                for Worker { handle, .. } in cluster.list_workers(&agent.name)? {
                    processes.extend(handle.find_parent().into_iter().chain([handle]));
                }
            }
        }
        Ok(Self { name, cluster, processes })
    }

    /// Tells the operator the `time` of the fault in advance.
    pub fn announce_fault(&self, time: SystemTime) {
        if self.cluster.is_none() {
            eprintln!("prepare to kill {:?} at Unix time {:.3}", self.name, get_unix_seconds(time));
        }
    }

    /// A stopped process keeps its sockets open, so, as after a power loss, no peer gets a reset.
    pub fn pause_processes(&self) -> Result<()> {
        let Some(cluster) = self.cluster else {
            eprintln!("kill {:?} now", self.name);
            return Ok(());
        };
        list_nodes(cluster, self.name).try_for_each(|node| cluster.pause_node(&node.name))?;
        self.processes.iter().for_each(|process| process.send_signal(Signal::STOP));
        Ok(())
    }

    /// Ends an outage.
    pub fn resume_processes(&self) -> Result<()> {
        let Some(cluster) = self.cluster else {
            eprintln!("reconnect {:?} now", self.name);
            return Ok(());
        };
        list_nodes(cluster, self.name).try_for_each(|node| cluster.resume_node(&node.name))?;
        self.processes.iter().for_each(|process| process.send_signal(Signal::CONT));
        Ok(())
    }

    /// Ends the paused processes of a local cluster.
    pub fn kill_processes(&self) -> Result<()> {
        self.processes.iter().for_each(|process| process.send_signal(Signal::KILL));
        self.cluster.map(|cluster| cluster.kill_rack(self.name)).transpose()?;
        Ok(())
    }
}

fn list_nodes<'a>(cluster: &'a LocalCluster, rack: &'a str) -> impl Iterator<Item = &'a Node> {
    cluster.nodes().iter().filter(move |node| node.rack == rack)
}

/// Returns the rack to kill and the names of its workers.
pub async fn choose_rack(
    bench: &Bench,
    name: Option<&str>,
    machines: &WorkerMachines,
) -> Result<(String, BTreeSet<String>)> {
    let rack = match name {
        Some(name) => name.to_owned(),
        None => bench.target.find_control_leader().await?.rack,
    };
    let worker_names = machines.list_workers(&rack);
    ensure!(!worker_names.is_empty(), "no worker runs in {rack:?}; pass another --rack");
    Ok((rack, worker_names))
}

/// Returns `time` in seconds since the Unix epoch.
pub fn get_unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
