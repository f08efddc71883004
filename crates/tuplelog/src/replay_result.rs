//! Tells `tuplelog process replay` how a read-only replay ended. The exit status of the program
//! cannot: a complete replay is an error to it, and a wrapper script may hide a divergence.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use tuplelog_protocol::call::LastCall;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::job::{REPLAY_COMPLETE_LINE, environment};
use tuplelog_protocol::replay_report::{
    HANDLE_END_LINE, OWN_FRONTIER_LINE, ReplayReport, format_awaited_line,
};
use tuplelog_session::{Session, SessionOptions};

use crate::Error;

/// At the end of its log, the replayed process waits for the further handles until none has made a call for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The Unix time in seconds at which this OS process last appended a line only to show its progress.
static LAST_PROGRESS_SECOND: AtomicU64 = AtomicU64::new(0);

fn get_result_path() -> Option<PathBuf> {
    std::env::var_os(environment::REPLAY_RESULT_FILE).map(PathBuf::from)
}

fn read_report() -> Option<ReplayReport> {
    Some(ReplayReport::parse(&std::fs::read_to_string(get_result_path()?).ok()?))
}

fn append_line(path: &Path, line: &str) -> io::Result<()> {
    File::options().append(true).open(path)?.write_all(line.as_bytes())
}

pub(crate) fn is_replayed_process(options: &SessionOptions) -> bool {
    [(environment::SPACE, &options.space), (environment::PROCESS, &options.name)]
        .into_iter()
        .all(|(variable, name)| std::env::var(variable).as_ref() == Ok(name))
}

/// Returns the last call that the command awaits from each further handle.
pub(crate) fn read_awaited_calls() -> BTreeMap<ProcessId, LastCall> {
    read_report().unwrap_or_default().awaited_handles
}

/// Reports an event of `session`, and returns whether it has repeated its log up to `awaited_call`.
pub(crate) fn report_replay_progress(session: &Session, awaited_call: LastCall) -> bool {
    let is_complete = match session.failure() {
        Some(error) => matches!(error, Error::ReplayComplete { .. }),
        // The handle had finished before the replay.
        None if awaited_call.sequence == Sequence(u64::MAX) => session.is_finished(),
        None => {
            session.sequence() >= awaited_call.sequence.min(session.recovery_statistics().frontier)
        }
    };
    let second = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    if !is_complete && LAST_PROGRESS_SECOND.swap(second, Ordering::Relaxed) == second {
        return false;
    }
    let call = if is_complete { LastCall::default() } else { awaited_call };
    let line = format_awaited_line(session.process_id(), call);
    get_result_path().is_some_and(|path| append_line(&path, &line).is_ok()) && is_complete
}

/// Reports and returns whether `session`, of the replayed process, has completed its last logged call.
pub(crate) fn report_own_frontier(session: &Session) -> bool {
    session.sequence() >= session.recovery_statistics().frontier
        && get_result_path()
            .is_none_or(|path| append_line(&path, &format!("{OWN_FRONTIER_LINE}\n")).is_ok())
}

/// At the end of the own log, delays the error that ends the program, whose other threads may still have calls
/// to repeat.
pub(crate) async fn wait_for_further_handles() {
    let (mut last_progress, mut progress_time) = (None, Instant::now());
    while let Some(ReplayReport {
        awaited_handles,
        line_count,
        failure: None,
        is_own_log_complete: true,
    }) = read_report()
        && !awaited_handles.is_empty()
    {
        if last_progress.replace(line_count) != Some(line_count) {
            progress_time = Instant::now();
        } else if progress_time.elapsed() >= STALL_TIMEOUT {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Appends one line for the handle that `error` has ended, if the environment names a result file.
pub(crate) fn append_replay_result(options: &SessionOptions, error: &Error) -> io::Result<()> {
    let Some(path) = get_result_path() else { return Ok(()) };
    let line = match error {
        // The end of the log of a further handle says nothing about that of the replayed process.
        Error::ReplayComplete { .. } if !is_replayed_process(options) => {
            format!("{HANDLE_END_LINE}\n")
        }
        Error::ReplayComplete { .. } => format!("{REPLAY_COMPLETE_LINE}\n"),
        // Another thread may open a new name while the replayed process waits. An awaited handle stays so.
        Error::Refused(_) if read_report().is_some_and(|it| it.is_own_log_complete) => {
            return Ok(());
        }
        error => format!("{error}\n"),
    };
    append_line(&path, &line)
}
