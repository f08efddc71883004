//! What a step runs on its node.

use std::ffi::OsString;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use ipnet::IpNet;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::heartbeat::watch_batch_host;
use crate::options::parse_seconds;
use crate::process::{create_owned_command, get_exit_code, get_program_name};
use crate::record::is_superseded;
use crate::scheduler::SlurmJob;
use crate::timing::ALLOCATION;
use crate::{Exit, USAGE_CODE};

/// The hidden subcommand whose arguments are a [`Step`].
pub const STEP_SUBCOMMAND: &str = "slurm-step";

/// By these, the `mpiexec` of a worker would start its ranks as a step, which the agent cannot kill.
/// `SLURM_JOB_ID`, `SLURM_JOB_NODELIST` and `SLURM_JOB_NUM_NODES` stay.
const LAUNCHER_VARIABLES: [&str; 4] =
    ["SLURM_JOBID", "SLURM_NODELIST", "SLURM_NNODES", "SLURM_TASKS_PER_NODE"];

/// The task of a step.
#[derive(Debug, clap::Subcommand)]
pub enum Step {
    /// Requeue the job if its batch host fails.
    Watcher(Watcher),
    /// Run a server.
    Server(Daemon),
    /// Run an agent, and restart it: Slurm would kill its workers at the end of the task.
    Agent(Daemon),
}

#[derive(Debug, clap::Args)]
pub struct Watcher {
    #[command(flatten)]
    job: SlurmJob,
    heartbeat_path: PathBuf,
    #[arg(value_parser = parse_seconds)]
    timeout: Duration,
}

/// A server or an agent. It stops when `record_path` no longer holds `record`, because Slurm cannot end a step
/// on a node without a network.
#[derive(Debug, clap::Args)]
pub struct Daemon {
    record_path: PathBuf,
    record: String,
    network: String,
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

/// Runs `step` until it ends.
#[tokio::main(flavor = "current_thread")]
pub async fn run_step(step: Step) -> Result<ExitCode> {
    if let Step::Watcher(Watcher { job, heartbeat_path, timeout }) = &step {
        println!("started");
        watch_batch_host(job, heartbeat_path, *timeout).await
    }
    // Slurm signals the daemon too. The task must outlast its shutdown, or Slurm would kill it.
    let mut termination = signal(SignalKind::terminate())?;
    loop {
        let code = match &step {
            Step::Server(server) => return Ok(server.run("server", "--listen").await?.into()),
            Step::Agent(agent) if !is_superseded(&agent.record_path, &agent.record) => {
                let result = agent.run("agent", "--source-ip").await;
                result.inspect_err(|error| log!("{error:#}")).unwrap_or(1)
            }
            _ => return Ok(ExitCode::SUCCESS),
        };
        if timeout(ALLOCATION.tick, termination.recv()).await.is_ok() {
            return Ok(code.into());
        }
        let node = std::env::var("SLURMD_NODENAME").unwrap_or_default();
        log!("the agent on {node} exited with code {code}; restarting it");
    }
}

impl Daemon {
    /// Appends the arguments of a step that runs a daemon. Those of the daemon itself follow.
    pub(crate) fn append_arguments(
        command: &mut Command,
        role: &str,
        (record_path, record): (&std::path::Path, &str),
        network: &str,
    ) {
        command.arg(role).arg(record_path).args([record, network, "--"]);
    }

    async fn run(&self, role: &str, address_option: &str) -> Result<u8> {
        let mut command = create_owned_command(get_program_name());
        command.arg(role).args(&self.arguments);
        if let Some(address) = find_address(&self.network)? {
            command.args([address_option, &address.to_string()]);
        }
        for name in LAUNCHER_VARIABLES {
            command.env_remove(name);
        }
        let mut child = command.spawn().with_context(|| format!("cannot start the {role}"))?;
        while !is_superseded(&self.record_path, &self.record) {
            if let Ok(status) = timeout(ALLOCATION.tick, child.wait()).await {
                return Ok(get_exit_code(status?));
            }
        }
        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::TERM)?;
        }
        tokio::select! {
            _ = child.wait() => {}
            () = sleep(ALLOCATION.stop_timeout) => child.kill().await?,
        }
        Ok(get_exit_code(child.wait().await?))
    }
}

/// Returns the first address of this node in `network`, an interface or a subnet, unless that is empty.
pub(crate) fn find_address(network: &str) -> Result<Option<IpAddr>> {
    if network.is_empty() {
        return Ok(None);
    }
    let subnet = network.parse::<IpNet>().ok();
    let interface = if_addrs::get_if_addrs()?.into_iter().find(|interface| {
        !interface.is_link_local()
            && subnet.map_or(interface.name == network, |subnet| subnet.contains(&interface.ip()))
    });
    let message = format!("this node has no address in the network {network:?} (TUPLELOG_NETWORK)");
    Ok(Some(interface.ok_or_else(|| Exit::create_error(USAGE_CODE, message))?.ip()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn network_is_an_interface_or_a_subnet() {
        for network in ["lo", "127.0.0.0/8"] {
            assert_eq!(find_address(network).unwrap(), Some([127, 0, 0, 1].into()));
        }
        assert_eq!(find_address("").unwrap(), None);
        assert!(find_address("missing0").unwrap_err().to_string().contains("\"missing0\""));
    }
}
