//! Starts the generators of a run.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tuplelog_local::NodeRole;
use tuplelog_protocol::job::{Launch, ProcessGroup, environment};

use crate::driver::Bench;
use crate::generator::GENERATOR_SUBCOMMAND;
use crate::plan::Group;
use crate::target::Target;
use crate::usage::read_cpu_seconds;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The running generators.
pub enum Generators {
    /// Children of the driver, which are killed when this is dropped.
    Children(Vec<Child>),
    /// A job, whose processes the agents restart.
    Job,
}

impl Generators {
    /// Starts the generators of `groups`: as a job or as children, as `bench` says.
    pub async fn start(bench: &Bench, groups: &[Group]) -> Result<Self> {
        let target = &bench.target;
        if bench.uses_agents {
            let groups = groups.iter().map(|group| create_process_group(target, group));
            target.submit_job(groups.collect::<Result<_>>()?, bench.standby_mode).await?;
            return Ok(Self::Job);
        }
        let ranks = groups.iter().flat_map(|g| (0..g.generator_count).map(move |rank| (g, rank)));
        // If a start fails, the earlier children exit because their standard input is closed.
        let children = ranks.map(|(group, rank)| spawn_child(bench, group, rank));
        Ok(Self::Children(children.collect::<Result<_>>()?))
    }

    /// Returns the processor time of the generators, if they are children of the driver.
    pub fn measure_cpu_seconds(&self) -> Result<Option<f64>> {
        let Self::Children(children) = self else { return Ok(None) };
        children.iter().map(|child| read_cpu_seconds(child.id())).sum::<Result<f64>>().map(Some)
    }

    /// Waits until the generators have exited, if they are children of the driver.
    pub async fn wait_for_children(&mut self) -> Result<()> {
        let Self::Children(children) = self else { return Ok(()) };
        for child in children {
            while child.try_wait()?.is_none() {
                tokio::time::sleep(EXIT_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Fails if a generator has ended without being able to report why.
    pub async fn check_health(&mut self, target: &Target) -> Result<()> {
        match self {
            Self::Children(children) => children.iter_mut().try_for_each(|child| {
                match child.try_wait()?.filter(|status| !status.success()) {
                    Some(status) => bail!("the generator with pid {} failed: {status}", child.id()),
                    None => Ok(()),
                }
            }),
            Self::Job => target.check_job().await.map(drop),
        }
    }
}

impl Drop for Generators {
    fn drop(&mut self) {
        if let Self::Children(children) = self {
            children.iter_mut().for_each(|child| drop(child.kill()));
            children.iter_mut().for_each(|child| drop(child.wait()));
        }
    }
}

fn create_process_group(target: &Target, group: &Group) -> Result<ProcessGroup> {
    let executable = target.executable.to_str().context("the path of tuplelog is not UTF-8")?;
    let command =
        vec![executable.into(), GENERATOR_SUBCOMMAND.into(), serde_json::to_string(group)?];
    let suffix = if group.has_process_per_worker() { "" } else { "-generator" };
    // With huge pages a worker occupies 9 MB instead of 1.5 MB, and thousands share this machine.
    let environment =
        group.has_process_per_worker().then(|| ("MIMALLOC_ALLOW_THP".into(), "0".into()));
    Ok(ProcessGroup {
        name: format!("{}{suffix}", group.name),
        count: group.generator_count,
        launch: Launch {
            command,
            environment: environment.into_iter().collect(),
            ..Launch::default()
        },
        program_files: Vec::new(),
        spare_count: group.spare_count,
        elasticity: None,
        // The workers of a generator that has several are external processes.
        stream_count: group.has_process_per_worker().into(),
        shape: Default::default(),
    })
}

fn spawn_child(bench: &Bench, group: &Group, rank: u32) -> Result<Child> {
    let target = &bench.target;
    let mut command = Command::new(&target.executable);
    let core_assignment = bench.options.get_core_assignment().unwrap_or_default();
    core_assignment.restrict_command(&mut command, NodeRole::Agent)?;
    command
        .args([GENERATOR_SUBCOMMAND, "--exit-with-driver", &serde_json::to_string(group)?])
        .env(environment::CLUSTER, &target.cluster_path)
        .env(environment::SPACE, &target.space.name)
        .env(environment::RANK, rank.to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .with_context(|| format!("cannot run {:?}", target.executable))
}
