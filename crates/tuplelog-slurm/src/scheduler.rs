//! The commands of Slurm, and their output.

use std::collections::BTreeMap;
use std::env;
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tuplelog_protocol::timing::NETWORK;

use crate::node::STEP_SUBCOMMAND;
use crate::process::{create_command, create_owned_command, get_program_name};

/// Each of these would limit a step to the CPUs or GPUs of one task, or request the GPUs of all nodes, or
/// the memory of a job that has submitted this one.
const REQUEST_VARIABLES: [&str; 15] = [
    "SLURM_CPUS_PER_TASK",
    "SRUN_CPUS_PER_TASK",
    "SLURM_TRES_PER_TASK",
    "SLURM_GPUS",
    "SLURM_GPUS_PER_NODE",
    "SLURM_GPUS_PER_SOCKET",
    "SLURM_GPUS_PER_TASK",
    "SLURM_NTASKS_PER_GPU",
    "SLURM_NTASKS_PER_TRES",
    "SLURM_CPUS_PER_GPU",
    "SLURM_GPU_BIND",
    "SLURM_TRES_BIND",
    "SLURM_MEM_PER_CPU",
    "SLURM_MEM_PER_GPU",
    "SLURM_MEM_PER_NODE",
];
/// With one of these, a step inherits a request for GPUs that does not describe its node.
const GPU_TOTAL_VARIABLES: [&str; 4] =
    ["SLURM_GPUS", "SLURM_NTASKS_PER_GPU", "SLURM_GPUS_PER_TASK", "SLURM_GPUS_PER_SOCKET"];

/// One allocation of a Slurm job.
#[derive(Clone, Debug, clap::Args)]
pub struct SlurmJob {
    /// For an element of an array this is `ARRAY_INDEX`, because its number may name the whole array.
    pub id: String,
    pub restart_count: u32,
}

/// What an allocation has left.
#[derive(Clone, Debug, Default)]
pub struct Allocation {
    end_time: Option<SystemTime>,
    /// Slurm removes failed nodes.
    pub nodes: Vec<String>,
}

impl Allocation {
    pub fn get_remaining_time(&self) -> Duration {
        let get_remainder = |time: SystemTime| time.duration_since(SystemTime::now());
        self.end_time.map_or(Duration::MAX, |time| get_remainder(time).unwrap_or_default())
    }
}

/// Returns the standard output of a command of Slurm.
async fn query(program: &str, arguments: &[&str]) -> Result<String> {
    let mut command = create_owned_command(program);
    // They would filter the output of `squeue`.
    for (name, _) in
        env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"SQUEUE_"))
    {
        command.env_remove(name);
    }
    let output = command.args(arguments).env("SLURM_TIME_FORMAT", "%s").output().await;
    let output = output.with_context(|| format!("cannot start `{program}`"))?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{program} {}` failed: {}",
        arguments.join(" "),
        error.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

async fn expand_host_list(host_list: &str) -> Result<Vec<String>> {
    let names = query("scontrol", &["show", "hostnames", host_list]).await?;
    Ok(names.lines().map(Into::into).collect())
}

/// Returns the first value of `key` in the `Key=Value` words of `text`.
fn find_value<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    text.split_whitespace().find_map(|word| word.strip_prefix(key)?.strip_prefix('='))
}

/// Maps each node to the `key` of the line of `text` whose `Nodes` include it.
async fn map_nodes(
    lines: impl Iterator<Item = &str>,
    key: &str,
) -> Result<BTreeMap<String, String>> {
    let mut values = BTreeMap::new();
    for line in lines {
        if let (Some(host_list), Some(value)) = (find_value(line, "Nodes"), find_value(line, key)) {
            let nodes = expand_host_list(host_list).await?;
            values.extend(nodes.into_iter().map(|node| (node, value.into())));
        }
    }
    Ok(values)
}

pub async fn is_controller_reachable() -> bool {
    let reply = timeout(NETWORK.request_timeout, query("scontrol", &["ping"])).await;
    matches!(reply, Ok(Ok(text)) if text.contains(" UP"))
}

/// Returns the leaf switch of each node that has one.
pub async fn query_switches() -> Result<BTreeMap<String, String>> {
    let topology = query("scontrol", &["show", "topology"]).await?;
    let leaves = topology.lines().filter(|line| find_value(line, "Level") == Some("0"));
    map_nodes(leaves, "SwitchName").await
}

impl SlurmJob {
    /// A job inherits `SLURM_ARRAY_JOB_ID` and `SLURM_RESTART_COUNT` from one that has submitted it, so only
    /// `number`, its `SLURM_JOB_ID`, is known to be its own.
    pub async fn query_identity(number: &str) -> Result<Self> {
        let format = "--Format=JobID:32,JobArrayID:64,RestartCnt:16";
        let rows = query("squeue", &["--noheader", "--jobs", number, format]).await?;
        let parse_row = |row: &str| match Vec::from_iter(row.split_whitespace())[..] {
            [first, id, count] if first == number => {
                Some(Self { id: id.into(), restart_count: count.parse().ok()? })
            }
            _ => None,
        };
        rows.lines().find_map(parse_row).with_context(|| format!("`squeue` lacks job {number}"))
    }

    pub async fn query_allocation(&self) -> Result<Allocation> {
        let row = query("squeue", &["--noheader", "--jobs", &self.id, "--format=%e %N"]).await?;
        let (end_time, host_list) =
            row.trim().split_once(' ').with_context(|| format!("job {} has no nodes", self.id))?;
        // Without a time limit, `squeue` prints a word.
        let end_time = end_time.parse().ok().map(|count| UNIX_EPOCH + Duration::from_secs(count));
        Ok(Allocation { end_time, nodes: expand_host_list(host_list).await? })
    }

    /// Returns the generic resources of each node, unless a step inherits the right request for them.
    pub async fn query_node_resources(&self) -> Result<BTreeMap<String, String>> {
        if GPU_TOTAL_VARIABLES.iter().all(|name| env::var_os(name).is_none()) {
            return Ok(BTreeMap::new());
        }
        let details = query("scontrol", &["--details", "show", "job", &self.id]).await?;
        map_nodes(details.lines(), "GRES").await
    }

    /// Requeues the job, through any outage of the controller. Returns false under `--no-requeue`.
    pub async fn requeue(&self) -> bool {
        loop {
            match self.try_requeue().await {
                Ok(is_requeued) => return is_requeued,
                Err(error) => log!("{error:#}; retrying"),
            }
            sleep(NETWORK.request_timeout).await;
        }
    }

    async fn try_requeue(&self) -> Result<bool> {
        let record = query("scontrol", &["show", "job", &self.id]).await?;
        // The name of the job, in the first line, is the text of a user.
        let record = record.split_once('\n').unwrap_or_default().1;
        // A requeued job keeps its id. A node that was cut off must not requeue a later allocation.
        if find_value(record, "JobState") != Some("RUNNING")
            || find_value(record, "Restarts") != Some(&self.restart_count.to_string())
        {
            return Ok(true);
        }
        if find_value(record, "Requeue") == Some("0") {
            return Ok(false);
        }
        query("scontrol", &["requeue", &self.id]).await.map(|_| true)
    }
}

/// Returns the options of `srun` that request `resources`, as `scontrol` prints them, on `node`. With unequal
/// nodes, Slurm limits `--gres` to the smallest, and may count the `--gpus` on other nodes.
pub fn list_resource_options(resources: &str, node: &str, nodes: &[String]) -> Vec<String> {
    // "gpu:2(IDX:0,2),nic(CNT:1)" becomes "gpu:2,nic:1".
    let convert_piece = |piece: &str| match piece.split_once('(') {
        Some((name, detail)) => match detail.strip_prefix("CNT:") {
            Some(count) => format!("{name}:{count}"),
            None => name.into(),
        },
        None => piece.into(),
    };
    let resources = String::from_iter(resources.split(')').map(convert_piece));
    let resources = if resources.is_empty() { "none" } else { &resources };
    let gpus = resources.split(',').filter_map(|resource| resource.strip_prefix("gpu:"));
    let others = resources.split(',').filter(|resource| !resource.starts_with("gpu:"));
    let other_nodes = nodes.iter().map(String::as_str).filter(|other| *other != node);
    let options: [(_, Vec<_>); 3] =
        [("gpus", gpus.collect()), ("gres", others.collect()), ("exclude", other_nodes.collect())];
    let options = options.into_iter().filter(|(_, values)| !values.is_empty());
    options.map(|(name, values)| format!("--{name}={}", values.join(","))).collect()
}

/// Returns an `srun` with one task and all the CPUs on each of `node_count` nodes, whatever `sbatch` was given.
/// The caller appends the arguments of a [`Step`](crate::Step).
pub fn create_step_command(name: &str, node_count: usize, options: &[String]) -> Command {
    let mut command = create_command("srun");
    for name in REQUEST_VARIABLES {
        command.env_remove(name);
    }
    // The tasks are no MPI ranks, so their workers must not inherit a connection to a PMI server.
    command.args([
        "--overlap",
        "--cpu-bind=none",
        "--export=ALL",
        "--mpi=none",
        "--ntasks-per-node=1",
    ]);
    command.args([format!("--nodes={node_count}"), format!("--ntasks={node_count}")]);
    command.arg(format!("--job-name={name}")).args(options);
    command.arg(get_program_name()).arg(STEP_SUBCOMMAND).stdout(Stdio::inherit());
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resources_of_a_node_become_options_of_its_step() {
        let nodes = ["a", "b", "c"].map(String::from);
        let list_options = |resources| list_resource_options(resources, "b", &nodes).join(" ");

        assert_eq!(
            list_options("gpu:a100:2(IDX:0,2),nic(CNT:1)"),
            "--gpus=a100:2 --gres=nic:1 --exclude=a,c"
        );
        assert_eq!(list_options(""), "--gres=none --exclude=a,c");
    }
}
