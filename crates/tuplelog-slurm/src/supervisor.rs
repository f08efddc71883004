//! Keeps the servers and the agents of an allocation running.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};
use tuplelog_admin::Admin;
use tuplelog_admin::status::describe_agents;

use crate::agents::Agents;
use crate::directory::Directory;
use crate::lock::DirectoryLock;
use crate::options::Options;
use crate::scheduler::{Allocation, SlurmJob};
use crate::servers::Servers;
use crate::timing::ALLOCATION;

/// What stays the same during an allocation.
pub struct Site {
    pub options: Options,
    pub job: SlurmJob,
    pub directory: Directory,
    pub switches_by_node: BTreeMap<String, String>,
    pub requested_node_count: u32,
    /// Differs from that of every other allocation, although Slurm uses job ids again.
    pub allocation_id: String,
    pub start_time: Instant,
}

impl Site {
    /// A node without a leaf switch is its own failure domain.
    pub fn get_rack<'a>(&'a self, node: &'a str) -> &'a str {
        self.switches_by_node.get(node).map_or(node, String::as_str)
    }

    pub fn get_owner_path(&self) -> PathBuf {
        self.directory.get_record_directory().join("owner")
    }
}

pub struct Supervisor<'a> {
    pub site: &'a Site,
    pub lock: &'a DirectoryLock,
    pub admin: Admin,
    pub allocation: Allocation,
    /// The last estimate of the cluster. A new control leader has none.
    pub suspension_time: Duration,
    servers: Servers,
    agents: Agents,
    lock_time: Instant,
    next_query_time: Instant,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        site: &'a Site,
        lock: &'a DirectoryLock,
        admin: Admin,
        allocation: Allocation,
        agents: Agents,
        server_count: usize,
    ) -> Self {
        let (servers, now) = (Servers::load(site, server_count, &allocation.nodes), Instant::now());
        Self {
            site,
            lock,
            admin,
            allocation,
            suspension_time: Duration::ZERO,
            servers,
            agents,
            lock_time: now,
            next_query_time: now + ALLOCATION.tick,
        }
    }

    async fn update_allocation(&mut self) -> bool {
        let allocation = self.site.job.query_allocation().await;
        allocation.map(|new| self.allocation = new).inspect_err(|error| log!("{error:#}")).is_ok()
    }

    /// Starts what is missing, and queries Slurm and the cluster if that is due. The caller waits for a tick.
    pub async fn run_pass(&mut self) -> Result<()> {
        let site = self.site;
        tracing::debug!("a pass begins");
        let due_servers = self.servers.list_due(site.options.heartbeat_timeout);
        let is_agent_due = self.agents.is_start_due(&self.allocation.nodes);
        // A step on a failed node would never start.
        if (is_agent_due || !due_servers.is_empty()) && self.update_allocation().await {
            self.lock.check_held()?;
            for index in due_servers {
                self.servers.start_server(site, index, &self.allocation.nodes);
            }
            if is_agent_due {
                self.agents.start_missing(site, &self.allocation.nodes)?;
            }
        }
        if Instant::now() >= self.next_query_time {
            self.update_allocation().await;
            if let Ok(status) = self.admin.get_cluster_status().await {
                self.lock.check_held()?;
                self.suspension_time =
                    status.flushes.suspension_time.unwrap_or(self.suspension_time);
                self.servers.update_removals(site, &status);
            }
            self.next_query_time = Instant::now() + ALLOCATION.query_interval;
        }
        self.lock.check_held()
    }

    /// Runs `task`, which `description` names, while it supervises the cluster. Fails near the time limit.
    pub async fn run_before_job<T>(
        &mut self,
        description: &str,
        task: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut task = pin!(task);
        loop {
            self.run_pass().await?;
            if let Ok(result) = timeout(ALLOCATION.tick, &mut task).await {
                return result;
            }
            ensure!(
                self.allocation.get_remaining_time() > ALLOCATION.requeue_margin,
                "the job has not started before the time limit; still waiting for {description}"
            );
        }
    }

    /// Waits for the agents, because processes would otherwise crowd on the first ones.
    pub async fn start_agents(&mut self) -> Result<()> {
        let start_time = Instant::now();
        self.agents.enable();
        loop {
            self.run_pass().await?;
            sleep(ALLOCATION.tick).await;
            let agents =
                self.admin.get_cluster_status().await.map(|status| describe_agents(&status));
            let up_count = agents.iter().flatten().filter(|agent| agent.up).count();
            if up_count == self.allocation.nodes.len()
                || start_time.elapsed() >= ALLOCATION.registration_timeout
                || self.is_time_limit_near()
            {
                return Ok(());
            }
        }
    }

    /// The job gets at least half of an allocation, so that a short one makes progress too.
    pub fn is_time_limit_near(&self) -> bool {
        let lead_time =
            self.site.options.suspend_timeout + self.suspension_time + ALLOCATION.suspension_margin;
        self.allocation.get_remaining_time() <= lead_time.min(self.lock_time.elapsed())
    }
}
