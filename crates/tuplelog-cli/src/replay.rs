//! Runs a program against the log of a process, and reports whether it repeated every call.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tuplelog_admin::Admin;
use tuplelog_protocol::call::{DeterminantPosition, LastCall};
use tuplelog_protocol::ids::{ProcessId, Sequence, ShardId};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{environment, is_shell_process_name};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::replay_report::{ReplayReport, format_awaited_line};
use tuplelog_protocol::space::Space;

use crate::job_file::SEARCH_PATH_VARIABLES;
use crate::report::print_notice;
use crate::signals::StopSignals;

/// Runs `arguments` with the variables that the agent gave to the worker, and with `open` read-only.
/// Fails unless the program reaches the end of the log and repeats those of its further handles, whatever its exit status.
pub async fn replay_process(
    admin: &Admin,
    cluster_path: &Path,
    process: &ProcessSummary,
    arguments: &[String],
) -> anyhow::Result<()> {
    let result_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&result_file, format_awaited_handles(admin, process.id).await?)?;
    let mut command = Command::new(&arguments[0]);
    command
        .args(&arguments[1..])
        .envs(list_job_variables(admin, process).await?)
        .env(environment::CLUSTER, cluster_path)
        .env(environment::SPACE, &process.space)
        .env(environment::PROCESS, &process.name)
        .env(environment::READ_ONLY_REPLAY, "1")
        .env(environment::REPLAY_RESULT_FILE, result_file.path())
        .env_remove(environment::ASSIGNMENT);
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
    ensure!(report.is_own_log_complete, "the program ended ({status}) before the end of the log");
    if report.awaited_handles.is_empty() {
        return Ok(());
    }
    // The program may have restored a checkpoint that is newer than the first list.
    for handle in admin.list_processes(ProcessFilter::FurtherHandles(process.id)).await? {
        ensure!(
            !report.awaited_handles.contains_key(&handle.id),
            "the program repeated the log of {:?}, but ended ({status}) before the end of the log \
             of its further handle {:?}",
            process.name,
            handle.name
        );
    }
    Ok(())
}

/// Returns the variables that its job sets for the worker of `process`, and names those that the caller has with
/// another value. Search paths come with the command, as in `job update`. A job may have copied the variables of
/// the worker that submitted it, which name the files of an agent.
async fn list_job_variables(
    admin: &Admin,
    process: &ProcessSummary,
) -> anyhow::Result<Vec<(String, String)>> {
    let Some((job, group_index)) = process.launch_group else { return Ok(Vec::new()) };
    let group = admin.get_job_spec(job).await?.groups.into_iter().nth(group_index);
    let mut variables = group.map(|group| group.launch.environment).unwrap_or_default();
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
    Ok(variables)
}

/// Returns the lines that await the calls that the further handles of `owner` have made so far. Later calls of a
/// live worker may follow the end of the log of `owner`.
async fn format_awaited_handles(admin: &Admin, owner: ProcessId) -> anyhow::Result<String> {
    let mut lines = String::new();
    let handles = admin.list_processes(ProcessFilter::FurtherHandles(owner)).await?;
    for handle in handles.iter().filter(|handle| !is_shell_process_name(&handle.name)) {
        let frontier = match handle.state {
            ProcessState::Finished => None,
            _ => find_last_call(admin, &admin.find_space(&handle.space).await?, handle.id).await?,
        };
        let frontier =
            frontier.unwrap_or(LastCall { sequence: Sequence(u64::MAX), ..LastCall::default() });
        if handle.checkpoint.is_none_or(|manifest| manifest.mark.sequence < frontier.sequence) {
            lines += &format_awaited_line(handle.id, frontier);
        }
    }
    Ok(lines)
}

/// Returns the sequence number of [`find_last_call`].
pub async fn find_frontier(
    admin: &Admin,
    space: &Space,
    process: ProcessId,
) -> anyhow::Result<Option<Sequence>> {
    Ok(find_last_call(admin, space, process).await?.map(|call| call.sequence))
}

/// Returns the last call of `process` on any tuple shard, or `None` if it has finished.
async fn find_last_call(
    admin: &Admin,
    space: &Space,
    process: ProcessId,
) -> anyhow::Result<Option<LastCall>> {
    let start = DeterminantPosition { sequence: Sequence(u64::MAX), index: 0 };
    let request = Request::Gather { process, start };
    let shards = (0..space.tuple_shard_count).map(ShardId::tuple);
    let responses = try_join_all(shards.map(|shard| admin.request(shard, request.clone()))).await?;
    Ok(responses.iter().try_fold(LastCall::default(), |frontier, response| match response {
        Response::Gathered(row) => {
            Some(std::cmp::max_by_key(frontier, row.last_call, |it| it.sequence))
        }
        _ => None,
    }))
}
