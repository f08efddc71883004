//! The cluster and the space that a workload runs against.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tuplelog::OpenOptions;
use tuplelog_admin::Admin;
use tuplelog_admin::status::{self, StatusReport};
use tuplelog_local::{LocalCluster, LocalOptions};
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::{ClusterStatus, ProcessFilter, ProcessSummary};
use tuplelog_protocol::job::{JobSpec, JobState, ProcessGroup, StandbyMode};
use tuplelog_protocol::space::{Space, SpaceSettings};

/// Longer than any failover. A benchmark fails instead of waiting for a cluster that is down.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_FAILURE_COUNT: u32 = 3;

/// A cluster, and a new space in it.
pub struct Target {
    /// The path of `tuplelog`.
    pub executable: PathBuf,
    /// The cluster, if it was started for this run. It is removed when this is dropped.
    pub local: Option<LocalCluster>,
    pub cluster_path: PathBuf,
    pub space: Space,
    pub admin: Admin,
}

impl Target {
    /// Starts a temporary cluster under `parent_directory`.
    pub async fn start_local(
        parent_directory: &Path,
        options: &LocalOptions,
        settings: SpaceSettings,
    ) -> Result<Self> {
        let executable = std::env::current_exe()?;
        let cluster = LocalCluster::start_temporary_in(&executable, parent_directory, options)?;
        let target = Self::connect(&cluster.cluster_file(), settings).await?;
        Ok(Self { local: Some(cluster), ..target })
    }

    /// Uses the cluster that the file at `cluster_path` describes.
    pub async fn connect(cluster_path: &Path, settings: SpaceSettings) -> Result<Self> {
        let admin = Admin::connect(cluster_path)?.with_timeout(REQUEST_TIMEOUT);
        let name = format!("bench-{:08x}", fastrand::u32(..));
        Ok(Self {
            executable: std::env::current_exe()?,
            local: None,
            cluster_path: cluster_path.to_owned(),
            space: admin.create_space(&name, settings).await?,
            admin,
        })
    }

    /// Returns the options that open a process in the space.
    pub fn open_options(&self) -> OpenOptions {
        OpenOptions::new().cluster(&self.cluster_path).space(&self.space.name)
    }

    /// Returns a handle that can stop and start the nodes of the local cluster.
    pub fn open_local_cluster(&self) -> Result<LocalCluster> {
        let cluster = self.local.as_ref().context(
            "this workload kills processes of a cluster that it starts; \
             omit --cluster and unset TUPLELOG_CLUSTER",
        )?;
        Ok(LocalCluster::open(&self.executable, cluster.directory())?)
    }

    /// Submits the job of the space.
    pub async fn submit_job(
        &self,
        groups: Vec<ProcessGroup>,
        standby_mode: StandbyMode,
    ) -> Result<()> {
        let spec = JobSpec {
            space_settings: self.space.settings.clone(),
            standby_mode,
            ..JobSpec::new(self.space.name.clone(), groups, MAX_FAILURE_COUNT)
        };
        self.admin.submit_job(spec).await?;
        Ok(())
    }

    /// Fails, with the cause, if the job of the space has stopped before its end.
    pub async fn check_job(&self) -> Result<()> {
        let job = self.admin.find_newest_job(&self.space.name).await?;
        if matches!(job.state, JobState::Running | JobState::Finished) {
            return Ok(());
        }
        let processes = self.list_processes().await?;
        let failure = processes.into_iter().find_map(|process| {
            let (cause, output) = process.last_failure.filter(|(_, output)| !output.is_empty())?;
            Some(format!("; {} ended with {cause:?} and the output {output:?}", process.name))
        });
        bail!("the job is {:?}{}", job.state, failure.unwrap_or_default())
    }

    /// Returns the processes of the space.
    pub async fn list_processes(&self) -> Result<Vec<ProcessSummary>> {
        Ok(self.admin.list_processes(ProcessFilter::Space(self.space.name.clone())).await?)
    }

    /// Returns the server that leads the control shard.
    pub async fn find_control_leader(&self) -> Result<ServerDescriptor> {
        let ClusterStatus { servers, shards, .. } = self.admin.get_cluster_status().await?;
        let control = shards.iter().find(|shard| shard.placement.shard == ShardId::CONTROL);
        let leader = control.and_then(|shard| shard.leader);
        let server = servers.into_iter().find(|server| Some(server.descriptor.store) == leader);
        Ok(server.context("the control shard reports no leader")?.descriptor)
    }

    /// Returns the counters of the whole cluster.
    pub async fn get_status(&self) -> Result<StatusReport> {
        let status = status::get_status(&self.admin).await?;
        ensure!(status.serving, "the cluster does not serve: {:?}", status.problems);
        Ok(status)
    }
}
