//! Starts the nodes of a local cluster and waits until they serve.

use std::fs::File;
use std::num::NonZero;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tuplelog_admin::Admin;
use tuplelog_admin::status::{StatusReport, get_status};
use tuplelog_agent::process::ProcessHandle;
use tuplelog_protocol::timing::{COMMANDS, POLLING};
use tuplelog_transport::{
    check_restore_completion, create_cluster_files, create_trusted_directory,
};

use crate::cluster::{LocalCluster, NODES_FILE, write_json};
use crate::error::LocalError;
use crate::node::{Node, NodeRole, add_nodes};
use crate::options::LocalOptions;

const LOG_TAIL_LINE_COUNT: usize = 20;

impl LocalCluster {
    /// Starts the cluster in `directory`, and returns once it serves and its agents are registered.
    /// `executable` is the path of `tuplelog`.
    ///
    /// In an existing cluster, this starts the nodes that are not running, and adds nodes if
    /// `options` ask for more. [`LocalOptions::load`] returns the previous options.
    pub fn start(
        executable: &Path,
        directory: &Path,
        options: &LocalOptions,
    ) -> Result<Self, LocalError> {
        options.validate()?;
        create_trusted_directory(directory, 0o755).map_err(LocalError::for_path(directory))?;
        let _lock = lock_directory(directory)?;
        check_restore_completion(directory)?;
        let previous = LocalOptions::load(directory)?;
        let is_new = previous.is_none();
        let options = &options.resolve_settings(previous.clone())?;
        if is_new {
            create_files(directory, options)?;
        }
        options.save(directory)?;
        let mut cluster = Self::open(executable, directory)?;
        add_nodes(&mut cluster.nodes, &cluster.directory, options);
        write_json(directory, NODES_FILE, &cluster.nodes)?;
        let result = cluster.start_and_wait(is_new, COMMANDS.local_start_timeout);
        if let Err(LocalError::NodeExited { .. }) = result {
            // A start without server arguments would repeat those that a server may have refused.
            let server_arguments = previous.unwrap_or_default().server_arguments;
            let restored = LocalOptions { server_arguments, ..options.clone() };
            drop(restored.save(directory));
        }
        result.map(|()| cluster)
    }

    /// Starts the nodes that are not running, and returns once they serve.
    pub fn start_stopped_nodes(&mut self) -> Result<(), LocalError> {
        self.start_stopped_nodes_with_timeout(COMMANDS.local_start_timeout)
    }

    /// Like [`Self::start_stopped_nodes`], but fails after `timeout`, and leaves the nodes running.
    pub fn start_stopped_nodes_with_timeout(
        &mut self,
        timeout: Duration,
    ) -> Result<(), LocalError> {
        let _lock = lock_directory(&self.directory)?;
        self.start_and_wait(false, timeout)
    }

    /// Starts the node `name` unless it is running, and returns without waiting for it to serve.
    pub fn spawn_node(&mut self, name: &str) -> Result<(), LocalError> {
        self.spawn_node_with_arguments(name, &[])
    }

    /// Like [`Self::spawn_node`], with further `arguments` for this start only.
    pub fn spawn_node_with_arguments(
        &mut self,
        name: &str,
        arguments: &[&str],
    ) -> Result<(), LocalError> {
        let _lock = lock_directory(&self.directory)?;
        self.get_node(name)?;
        self.spawn_stopped_nodes(|node| node.name == name, arguments, &mut Vec::new())
    }

    /// Returns the status of the cluster. Shards that do not answer within `timeout` are reported
    /// as unavailable.
    pub fn get_status(&self, timeout: Duration) -> Result<StatusReport, LocalError> {
        let request_status = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(LocalError::Runtime)?.block_on(async {
                Ok(get_status(&Admin::connect(&self.cluster_file())?.with_timeout(timeout)).await?)
            })
        };
        // The caller may be inside a runtime, where another one cannot block.
        std::thread::scope(|scope| scope.spawn(request_status).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// After an error it stops the nodes that it has started, unless an existing cluster is only late.
    /// That may be loading its logs, or waiting for a command that needs its servers.
    fn start_and_wait(&mut self, is_new: bool, timeout: Duration) -> Result<(), LocalError> {
        let mut started = Vec::new();
        self.spawn_stopped_nodes(|_| true, &[], &mut started)
            .and_then(|()| self.wait_until_ready(&started, is_new, timeout))
            .inspect_err(|error| {
                if !matches!(error, LocalError::StartTimeout { is_running: true, .. }) {
                    drop(self.stop_nodes(&started.iter().collect::<Vec<_>>()));
                }
            })
    }

    fn spawn_stopped_nodes(
        &mut self,
        is_selected: impl Fn(&Node) -> bool,
        arguments: &[&str],
        started: &mut Vec<Node>,
    ) -> Result<(), LocalError> {
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            self.nodes[index].pid = match self.find_process(node)? {
                Some(process) => process.pid(),
                None if is_selected(node) => {
                    let pid = self.spawn_process(node, arguments)?.pid();
                    started.push(node.clone());
                    pid
                }
                None => node.pid,
            };
        }
        write_json(&self.directory, NODES_FILE, &self.nodes)
    }

    fn spawn_process(&self, node: &Node, arguments: &[&str]) -> Result<ProcessHandle, LocalError> {
        let log_path = self.get_log_path(&node.name);
        let open_log = || {
            let log = File::options().create(true).append(true).open(&log_path);
            log.map_err(LocalError::for_path(&log_path))
        };
        let mut command = self.build_command(node);
        command.args(arguments).stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        (self.options.core_assignment.restrict_command(&mut command, node.role))
            .and_then(|()| ProcessHandle::spawn(command, &self.get_record_path(node), &node.name))
            .map_err(LocalError::for_path(&self.executable))
    }

    fn build_command(&self, node: &Node) -> Command {
        let role = node.role.as_str();
        let mut command = Command::new(&self.executable);
        command.arg(role).arg("--cluster").arg(self.directory.join(format!("{role}.toml")));
        command.arg("--data-dir").arg(&node.data_dir);
        command.args(["--name", &node.name, "--rack", &node.rack]);
        match node.role {
            NodeRole::Server => command
                .args(["--listen", &node.ip.to_string()])
                .args(["--threads", &self.get_server_thread_count().to_string()])
                .args(&self.options.server_arguments),
            NodeRole::Agent => command
                .envs(self.options.agent_environment.iter().cloned())
                .args(["--source-ip", &node.ip.to_string()])
                .args(["--slots", &self.options.slot_count.to_string()])
                .args(["--spare-slots", &self.options.spare_slot_count.to_string()]),
        };
        command
    }

    /// With fewer than two, one network thread limits the server that has the hottest key.
    fn get_server_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let server_count = self.nodes.iter().filter(|node| node.role == NodeRole::Server).count();
        (core_count / server_count).max(2)
    }

    fn wait_until_ready(
        &self,
        started: &[Node],
        is_new: bool,
        timeout: Duration,
    ) -> Result<(), LocalError> {
        let deadline = Instant::now() + timeout;
        loop {
            let status = self.get_status(COMMANDS.local_probe_timeout)?;
            started.iter().try_for_each(|node| self.check_running(node))?;
            let Some(cause) = find_unmet_condition(&status, &self.options, started, is_new) else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                let logs = self.directory.join("logs");
                return Err(LocalError::StartTimeout { timeout, cause, logs, is_running: !is_new });
            }
            std::thread::sleep(POLLING.local_interval);
        }
    }

    fn check_running(&self, node: &Node) -> Result<(), LocalError> {
        if self.find_process(node)?.is_some() {
            return Ok(());
        }
        let log_path = self.get_log_path(&node.name);
        let log_tail = tuplelog_agent::output::read_tail(&log_path).unwrap_or_default();
        let lines: Vec<&str> = log_tail.lines().collect();
        let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        Err(LocalError::NodeExited { name: node.name.clone(), log_path, log_tail })
    }
}

/// Describes what keeps the cluster from being ready. An existing cluster may be repairing.
fn find_unmet_condition(
    status: &StatusReport,
    options: &LocalOptions,
    started: &[Node],
    is_new: bool,
) -> Option<String> {
    if !status.serving || (is_new && !status.healthy) {
        return Some(status.problems.join("; "));
    }
    let is_ready = |node: &Node| match node.role {
        NodeRole::Server if status.removed_servers.contains(&node.name) => true,
        NodeRole::Server => status.servers.iter().any(|row| row.up && row.name == node.name),
        NodeRole::Agent => status.agents.iter().any(|row| {
            // An agent that was stopped has no slots until it registers again.
            row.up && row.name == node.name && row.slot_count == options.slot_count
        }),
    };
    started
        .iter()
        .find(|node| !is_ready(node))
        .map(|node| format!("{} has not registered", node.name))
}

/// Serializes the starts of one cluster.
fn lock_directory(directory: &Path) -> Result<File, LocalError> {
    let lock = File::open(directory).and_then(|lock| lock.lock().map(|()| lock));
    lock.map_err(LocalError::for_path(directory))
}

fn create_files(directory: &Path, options: &LocalOptions) -> Result<(), LocalError> {
    create_cluster_files(directory, options.get_settings(), &[])?;
    for name in ["data", "logs", "processes"] {
        create_trusted_directory(&directory.join(name), 0o755)
            .map_err(LocalError::for_path(directory))?;
    }
    Ok(())
}
