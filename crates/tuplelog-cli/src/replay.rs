//! Runs a program against the log of a process, and reports whether it repeated every call.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tuplelog::Bytes;
use tuplelog_admin::Admin;
use tuplelog_agent::context::create_input;
use tuplelog_protocol::call::DeterminantPosition;
use tuplelog_protocol::ids::{ProcessId, Sequence, ShardId};
use tuplelog_protocol::inspect::ProcessSummary;
use tuplelog_protocol::job::{JobSpec, JobState, SEARCH_PATH_VARIABLES, environment};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::replay_report::ReplayReport;
use tuplelog_protocol::space::Space;
use tuplelog_transport::ClusterFile;

use crate::report::print_notice;
use crate::signals::StopSignals;

/// Runs `arguments` with the variables that the agent gave to the worker, and with `open` read-only.
/// Fails unless the program repeats the log of every stream, whatever its exit status.
pub async fn replay_process(
    admin: &Admin,
    cluster_path: &Path,
    process: &ProcessSummary,
    writable_directories: &[PathBuf],
    arguments: &[String],
) -> anyhow::Result<()> {
    check_job_stopped(admin, process).await?;
    let (variables, input) = load_job_context(admin, process).await?;
    if process.launch_group.is_some() && ClusterFile::load(cluster_path)?.role().is_restricted() {
        print_notice!(
            "tuplelog: a restricted credential gets neither the variables that the job inherited from \
             its submitter nor its secrets; set those that the program reads"
        );
    }
    let mut writable_paths = Vec::new();
    for path in writable_directories {
        let result = path.canonicalize();
        writable_paths.push(result.with_context(|| format!("cannot use --writable-dir {path:?}"))?);
    }
    let result_file = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(&arguments[0]);
    command
        .args(&arguments[1..])
        .envs(variables)
        .env(environment::CLUSTER, cluster_path)
        .env(environment::SPACE, &process.space)
        .env(environment::PROCESS, &process.name)
        .env(environment::WORKER_SPACE, &process.space)
        .env(environment::WORKER_NAME, &process.name)
        .env(environment::STREAM_COUNT, process.stream.count.to_string())
        .env(environment::READ_ONLY_REPLAY, "1")
        .env(environment::REPLAY_RESULT_FILE, result_file.path())
        .env(environment::REPLAY_WRITABLE_DIRECTORIES, std::env::join_paths(writable_paths)?)
        .env_remove(environment::ASSIGNMENT)
        .env_remove(environment::EARLY_START);
    if !input.is_empty() {
        command.stdin(create_input(&input)?);
    }
    if let Some((rank, size)) = process.group_position {
        command.env(environment::RANK, rank.to_string()).env(environment::SIZE, size.to_string());
    }
    let mut signals = StopSignals::install()?;
    let mut child = command.spawn().with_context(|| format!("cannot start {:?}", arguments[0]))?;
    let status = loop {
        let signal = tokio::select! {
            status = child.wait() => break status?,
            signal = signals.receive_signal() => signal,
        };
        // The terminal sends SIGINT to the program too, and a debugger continues after it.
        if signal != Signal::INT
            && let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed()))
        {
            kill_process(pid, signal)?;
        }
    };
    let report = ReplayReport::parse(&std::fs::read_to_string(&result_file)?);
    if let Some(failure) = report.failure {
        bail!("the replay failed: {failure}");
    }
    ensure!(report.is_complete, "the program ended ({status}) before the end of the log");
    if let Some(stream_index) = report.find_unverified_stream(process.stream.count) {
        bail!("the program ended ({status}) before the end of the log of stream {stream_index}");
    }
    Ok(())
}

/// Streams that read their logs at different times would get no common point of a running worker.
async fn check_job_stopped(admin: &Admin, process: &ProcessSummary) -> anyhow::Result<()> {
    let Some((job, _)) = process.launch_group.filter(|_| process.stream.count > 1) else {
        return Ok(());
    };
    let jobs = admin.list_jobs().await?;
    ensure!(
        !jobs.iter().any(|summary| summary.id == job
            && matches!(summary.state, JobState::Running | JobState::Suspending)),
        "process {:?} has {} streams, so its job must be stopped for a replay; run `tuplelog job suspend {job}` first",
        process.name,
        process.stream.count
    );
    Ok(())
}

/// Returns the variables and the input that its job gives the worker of `process`, and names the variables that the caller has with
/// another value. Search paths come with the command, as in `job update`. A job may have copied the variables of
/// the worker that submitted it, which name the files of an agent.
async fn load_job_context(
    admin: &Admin,
    process: &ProcessSummary,
) -> anyhow::Result<(Vec<(String, String)>, Bytes)> {
    let Some((job, group_index)) = process.launch_group else { return Ok(Default::default()) };
    let JobSpec { groups, context, .. } = admin.get_job_spec(job).await?;
    let group =
        groups.into_iter().nth(group_index).context("the job has the group of its process")?;
    let is_spawned = process
        .group_position
        .is_some_and(|(rank, _)| process.name != format!("{}-{rank}", group.name));
    let mut variables = BTreeMap::from_iter(context.environment);
    variables.extend(group.launch.environment);
    let mut variables = Vec::from_iter(variables);
    variables.retain(|(name, _)| {
        !SEARCH_PATH_VARIABLES.contains(&name.as_str()) && !name.starts_with("TUPLELOG_")
    });
    for (name, value) in &variables {
        if std::env::var_os(name).is_some_and(|own_value| own_value != value.as_str()) {
            print_notice!(
                "tuplelog: the replay uses the job's value of {name}; for another, start its \
                 command with `env {name}=VALUE`",
                name = name.escape_debug()
            );
        }
    }
    Ok((variables, if is_spawned { Bytes::new() } else { context.input }))
}

/// Returns the sequence number of the last call of `process` on any tuple shard, or `None` if it has finished.
pub async fn find_frontier(
    admin: &Admin,
    space: &Space,
    process: ProcessId,
) -> anyhow::Result<Option<Sequence>> {
    let start = DeterminantPosition { sequence: Sequence(u64::MAX), index: 0 };
    let request = Request::Gather { process, start };
    let shards = (0..space.tuple_shard_count).map(ShardId::tuple);
    let responses = try_join_all(shards.map(|shard| admin.request(shard, request.clone()))).await?;
    Ok(responses.iter().try_fold(Sequence(0), |frontier, response| match response {
        Response::Gathered(row) => Some(frontier.max(row.last_call.sequence)),
        _ => None,
    }))
}
