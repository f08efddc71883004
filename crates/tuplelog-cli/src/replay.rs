//! Runs a program against the log of a process, and reports whether it repeated every call.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tuplelog_protocol::inspect::ProcessSummary;
use tuplelog_protocol::job::{REPLAY_COMPLETE_LINE, environment};

use crate::signals::StopSignals;

/// Runs `arguments` with the variables that the agent gave to the worker, and with `open` read-only.
/// Fails unless the program reaches the end of the log, whatever its exit status.
pub async fn replay_process(
    cluster_path: &Path,
    process: &ProcessSummary,
    arguments: &[String],
) -> anyhow::Result<()> {
    let result_file = tempfile::NamedTempFile::new()?;
    let mut command = Command::new(&arguments[0]);
    command
        .args(&arguments[1..])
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
    let results = std::fs::read_to_string(&result_file)?;
    if let Some(failure) = results.lines().find(|line| *line != REPLAY_COMPLETE_LINE) {
        bail!("the replay failed: {failure}");
    }
    ensure!(!results.is_empty(), "the program ended ({status}) before the end of the log");
    Ok(())
}
