//! The directory of a local cluster, and the operations that stop its nodes.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_agent::process::{ProcessHandle, ProcessRecord, Signal};
use tuplelog_agent::{DataDirectory, kill_workers};
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_transport::ClusterPaths;

use crate::error::LocalError;
use crate::node::{Node, NodeRole, Worker};
use crate::options::LocalOptions;
use crate::temporary::Cleaner;

pub(crate) const NODES_FILE: &str = "nodes.json";

/// A cluster on this machine. Every method blocks, and may be called inside a tokio runtime.
///
/// The nodes outlive this value, unless [`LocalCluster::start_temporary`] created it.
#[derive(Debug)]
pub struct LocalCluster {
    pub(crate) executable: PathBuf,
    pub(crate) directory: PathBuf,
    pub(crate) options: LocalOptions,
    pub(crate) nodes: Vec<Node>,
    pub(crate) cleaner: Option<Cleaner>,
}

impl LocalCluster {
    /// Opens the cluster in `directory` without starting anything. `executable` is the path of
    /// `tuplelog`.
    pub fn open(executable: &Path, directory: &Path) -> Result<Self, LocalError> {
        let options = LocalOptions::load(directory)?;
        let options = options.ok_or_else(|| LocalError::NoCluster(directory.to_owned()))?;
        let directory = directory.canonicalize().map_err(LocalError::for_path(directory))?;
        let mut nodes: Vec<Node> = read_json(&directory.join(NODES_FILE))?.unwrap_or_default();
        for node in &mut nodes {
            // The directory may have moved since nodes.json was written.
            node.data_dir = directory.join("data").join(&node.name);
        }
        Ok(Self { executable: executable.to_owned(), directory, options, nodes, cleaner: None })
    }

    /// Returns the absolute path of the directory of the cluster.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of `client.toml`.
    pub fn cluster_file(&self) -> PathBuf {
        ClusterPaths::new(&self.directory).client_file
    }

    /// Returns every node, running or not.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Returns the node `name`.
    pub fn get_node(&self, name: &str) -> Result<&Node, LocalError> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.ok_or_else(|| LocalError::UnknownName(name.to_owned()))
    }

    /// Returns the file that receives the output of the node `name`.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.join("logs").join(format!("{name}.log"))
    }

    /// Returns whether the process of the node `name` exists. It may be paused.
    pub fn is_node_running(&self, name: &str) -> Result<bool, LocalError> {
        Ok(self.find_process(self.get_node(name)?)?.is_some())
    }

    /// Returns the running workers of the agent `name`, whether or not the agent is running.
    pub fn list_workers(&self, name: &str) -> Result<Vec<Worker>, LocalError> {
        let records = tuplelog_agent::list_workers(&self.get_node(name)?.data_dir)?;
        let workers = records.into_iter().filter_map(|ProcessRecord { metadata, handle }| {
            let handle = handle.filter(ProcessHandle::is_running)?;
            Some(Worker { space: metadata.space, name: metadata.name, handle })
        });
        Ok(workers.collect())
    }

    /// Returns the running workers of every agent.
    pub fn list_all_workers(&self) -> Result<Vec<Worker>, LocalError> {
        self.list_workers_of(&self.nodes.iter().collect::<Vec<_>>())
    }

    /// Sends SIGSTOP to the node `name`. The workers of an agent keep running.
    pub fn pause_node(&self, name: &str) -> Result<(), LocalError> {
        self.signal_nodes(&[self.get_node(name)?], Signal::STOP).map(drop)
    }

    /// Sends SIGCONT to the node `name`.
    pub fn resume_node(&self, name: &str) -> Result<(), LocalError> {
        self.signal_nodes(&[self.get_node(name)?], Signal::CONT).map(drop)
    }

    /// Sends SIGKILL to the node `name` and waits for its exit. The workers of an agent keep running.
    pub fn kill_node(&self, name: &str) -> Result<(), LocalError> {
        self.signal_nodes(&[self.get_node(name)?], Signal::KILL)?.iter().for_each(reap_process);
        Ok(())
    }

    /// Kills the node `name` and its workers with SIGKILL, and returns the killed workers.
    pub fn kill_machine(&self, name: &str) -> Result<Vec<Worker>, LocalError> {
        self.kill_nodes(&[self.get_node(name)?])
    }

    /// Kills the nodes in `rack` and their workers with SIGKILL, and returns the killed workers.
    pub fn kill_rack(&self, rack: &str) -> Result<Vec<Worker>, LocalError> {
        let nodes: Vec<&Node> = self.nodes.iter().filter(|node| node.rack == rack).collect();
        if nodes.is_empty() {
            return Err(LocalError::UnknownName(rack.to_owned()));
        }
        self.kill_nodes(&nodes)
    }

    /// Kills every node and worker with SIGKILL, and returns the killed workers.
    pub fn kill_all(&self) -> Result<Vec<Worker>, LocalError> {
        self.kill_nodes(&self.nodes.iter().collect::<Vec<_>>())
    }

    /// Stops the node `name` and its workers with SIGTERM, or with SIGKILL after 15 s.
    pub fn stop_node(&self, name: &str) -> Result<(), LocalError> {
        self.stop_nodes(&[self.get_node(name)?])
    }

    /// Stops every node and worker with SIGTERM, or with SIGKILL after 15 s. The data stays.
    pub fn stop(&self) -> Result<(), LocalError> {
        let (agents, servers): (Vec<&Node>, Vec<&Node>) =
            self.nodes.iter().partition(|node| node.role == NodeRole::Agent);
        // A stopping agent tells the servers so.
        self.stop_nodes(&agents).and(self.stop_nodes(&servers))
    }

    pub(crate) fn stop_nodes(&self, nodes: &[&Node]) -> Result<(), LocalError> {
        let deadline = Instant::now() + COMMANDS.local_stop_timeout;
        let processes = self.signal_nodes(nodes, Signal::TERM)?;
        processes.iter().for_each(|process| process.send_signal(Signal::CONT));
        for process in &processes {
            process.wait_for_exit(deadline.saturating_duration_since(Instant::now()));
        }
        self.kill_nodes(nodes).map(drop)
    }

    fn kill_nodes(&self, nodes: &[&Node]) -> Result<Vec<Worker>, LocalError> {
        // The agents die first, so that they cannot restart a worker or report its exit.
        let processes = self.signal_nodes(nodes, Signal::KILL)?;
        let agents = nodes.iter().filter(|node| node.role == NodeRole::Agent);
        let locks = agents.map(|agent| {
            self.find_process(agent)?.inspect(reap_process);
            Ok(DataDirectory::lock(&agent.data_dir)?)
        });
        // Without a lock, the workers that are recorded so far are still killed.
        let locks: Vec<Result<DataDirectory, LocalError>> = locks.collect();
        let workers = self.list_workers_of(nodes)?;
        workers.iter().for_each(|worker| worker.handle.send_signal(Signal::KILL));
        processes.iter().chain(workers.iter().map(|worker| &worker.handle)).for_each(reap_process);
        for lock in locks {
            kill_workers(&lock?)?;
        }
        Ok(workers)
    }

    fn list_workers_of(&self, nodes: &[&Node]) -> Result<Vec<Worker>, LocalError> {
        let mut workers = Vec::new();
        for node in nodes.iter().filter(|node| node.role == NodeRole::Agent) {
            workers.extend(self.list_workers(&node.name)?);
        }
        Ok(workers)
    }

    fn signal_nodes(
        &self,
        nodes: &[&Node],
        signal: Signal,
    ) -> Result<Vec<ProcessHandle>, LocalError> {
        let processes = nodes.iter().filter_map(|node| self.find_process(node).transpose());
        let processes = processes.collect::<Result<Vec<_>, _>>()?;
        processes.iter().for_each(|process| process.send_signal(signal));
        Ok(processes)
    }

    /// Returns the process of `node` if it is running, and reaps it if it has exited.
    pub(crate) fn find_process(&self, node: &Node) -> Result<Option<ProcessHandle>, LocalError> {
        let path = self.get_record_path(node);
        let record = ProcessRecord::<String>::read(&path).map_err(LocalError::for_path(&path))?;
        match record.and_then(|record| record.handle) {
            Some(process) if !process.is_running() => {
                process.reap();
                Ok(None)
            }
            process => Ok(process),
        }
    }

    pub(crate) fn get_record_path(&self, node: &Node) -> PathBuf {
        self.directory.join("processes").join(&node.name)
    }
}

fn reap_process(process: &ProcessHandle) {
    process.wait_for_exit(Duration::MAX);
    process.reap();
}

/// Returns the value in the file at `path`, or `None` if there is no such file.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, LocalError> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(LocalError::for_path(path)),
    }
}

/// Replaces the file `name` in `directory` atomically.
pub(crate) fn write_json(
    directory: &Path,
    name: &str,
    value: &impl Serialize,
) -> Result<(), LocalError> {
    let path = directory.join(name);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(())
    };
    write_file().map_err(LocalError::for_path(&path))
}
