//! The steps that run on every node: the watchers of the batch host, and the agents.

use std::collections::BTreeMap;
use std::env;
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::node::Daemon;
use crate::options::{Options, split_words};
use crate::process::is_running;
use crate::record::replace_record;
use crate::scheduler::{create_step_command, list_resource_options};
use crate::supervisor::Site;
use crate::timing::ALLOCATION;

/// Keeps a watcher on each node. `started_count` counts those of the current step.
pub async fn keep_watchers(site: &Site, started_count: &watch::Sender<usize>) -> ! {
    loop {
        if let Err(error) = run_watchers(site, started_count).await {
            log!("{error:#}; retrying");
        }
        sleep(ALLOCATION.step_interval).await;
    }
}

async fn run_watchers(site: &Site, started_count: &watch::Sender<usize>) -> Result<()> {
    let node_count = site.job.query_allocation().await?.nodes.len();
    let options =
        ["--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--gres=none"].map(String::from);
    let mut command = create_step_command("watchers", node_count, &options);
    command.args(["watcher", &site.job.id, &site.job.restart_count.to_string()]);
    command.arg(site.directory.get_heartbeat_path());
    command.arg(site.options.heartbeat_timeout.as_secs().to_string());
    let mut step = command.stdout(Stdio::piped()).spawn().context("cannot start `srun`")?;
    started_count.send_replace(0);
    let mut lines = BufReader::new(step.stdout.take().expect("the output is a pipe")).lines();
    while lines.next_line().await?.is_some() {
        started_count.send_modify(|count| *count += 1);
    }
    step.wait().await?;
    Ok(())
}

/// Each agent has its own step: even with `--no-kill`, `srun` aborts a whole step when one of its nodes reboots.
pub struct Agents {
    /// The record of this allocation in the file `owner`.
    owner_record: String,
    resources_by_node: BTreeMap<String, String>,
    steps: BTreeMap<String, Child>,
    /// `None` until the agents are enabled.
    next_start_time: Option<Instant>,
}

/// Returns the options for the slots of each agent. The other nodes have slots for the processes of any one.
fn list_slot_options(options: &Options, node_count: u32) -> Result<Vec<String>> {
    let slot_count: u32 = match options.slots {
        Some(count) => count.get(),
        None => env::var("SLURM_CPUS_ON_NODE").context("SLURM_CPUS_ON_NODE is not set")?.parse()?,
    };
    let mut arguments = vec![format!("--slots={slot_count}")];
    if node_count > 1 {
        arguments.push(format!("--spare-slots={}", slot_count.div_ceil(node_count - 1)));
    }
    Ok(arguments)
}

impl Agents {
    /// Stops the agents that earlier allocations have left.
    pub fn take_over(site: &Site, resources_by_node: BTreeMap<String, String>) -> Self {
        let owner_record = replace_record(&site.get_owner_path(), &site.allocation_id);
        Self { owner_record, resources_by_node, steps: BTreeMap::new(), next_start_time: None }
    }

    pub fn enable(&mut self) {
        self.next_start_time = Some(Instant::now());
    }

    /// Returns whether one of `nodes` lacks an agent, and may get one now.
    pub fn is_start_due(&mut self, nodes: &[String]) -> bool {
        self.next_start_time.is_some_and(|time| time <= Instant::now())
            && nodes.iter().any(|node| !self.steps.get_mut(node).is_some_and(is_running))
    }

    pub fn start_missing(&mut self, site: &Site, nodes: &[String]) -> Result<()> {
        self.next_start_time = Some(Instant::now() + ALLOCATION.step_interval);
        let Site { options, directory, .. } = site;
        let slot_options = list_slot_options(options, site.requested_node_count)?;
        for node in nodes {
            if self.steps.get_mut(node).is_some_and(is_running) {
                continue;
            }
            let resources = self.resources_by_node.get(node);
            let mut step_options =
                resources.map_or(Vec::new(), |text| list_resource_options(text, node, nodes));
            step_options.push(format!("--nodelist={node}"));
            let mut command = create_step_command(&format!("agent-{node}"), 1, &step_options);
            let record = (&*site.get_owner_path(), &*self.owner_record);
            Daemon::append_arguments(&mut command, "agent", record, &options.network);
            command.arg("--cluster").arg(directory.path.join("agent.toml"));
            // The data directory holds the id of the agent, and so a drain.
            command.arg("--data-dir").arg(directory.path.join("agents").join(node));
            // A later option overrides an earlier one.
            command.args(["--rack", site.get_rack(node)]).args(&slot_options);
            match command.args(split_words(&options.agent_options)).spawn() {
                Ok(step) => drop(self.steps.insert(node.clone(), step)),
                Err(error) => log!("cannot start `srun` for the agent on {node}: {error}"),
            }
        }
        Ok(())
    }
}
