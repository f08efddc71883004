//! The shim: the parent process of one worker, which outlives the agent that started it.
//!
//! It is a child subreaper, so every descendant of the worker stays below it, in whatever session,
//! and it kills them when the worker ends. It copies the output to its file, so that a full disk
//! does not fail the writes of the worker. It appends the exit status to the record of the worker,
//! where this agent or a later one reads it.
//!
//! Its standard input is a FIFO, of which it is the only reader. An agent writes a [`StopSignal`]
//! there, and gets `POLLERR` when the shim has exited. Its standard output is the record.
//!
//! Each thread counts against `pid_max`, so it has a second one only while a shared file system could
//! hang the first: during the start of the worker, and while it copies output. While its agent is dead,
//! stopped or hung, another one [renews the lease](renewals).

mod agent_monitor;
mod events;
mod handle;
mod relay;
mod renewals;
mod spawn;
mod withheld;
mod worker;

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{process, thread};

use nix::sys::signal::SigSet;
use rustix::process::{RawPid, getpid, getppid};
use tuplelog_protocol::flush::PROGRAM_MARKERS_EXTENSION;
use tuplelog_protocol::job::{ExitCause, OpenRecord, environment};

use self::agent_monitor::AgentMonitor;
use self::events::{Event, EventSource, wait_until_readable};
pub use self::handle::kill_workers;
pub(crate) use self::handle::{ShimHandle, spawn_shim};
use self::relay::OutputTail;
use crate::core::StopSignal;
use crate::directory::WorkerMetadata;
use crate::process::{ProcessHandle, ProcessRecord, Signal};
use crate::procfs::{has_file_input, is_reading_pipe, list_process_trees};

/// The hidden subcommand under which the executable of an agent must call [`run_shim`].
pub const SHIM_SUBCOMMAND: &str = "shim";

/// The name of its process.
const SHIM_NAME: &CStr = c"tuplelog-shim";

/// The prefixes of the lines of JSON that a shim appends to the record.
const CAUSE_KEY: &str = "cause=";
const LAST_OPEN_KEY: &str = "last_open=";
const TAIL_KEY: &str = "output_tail=";

/// Set to 0 for a shim and not for its worker. It lowers the memory of a shim from 9 MB to 2 MB.
const EAGER_COMMIT_VARIABLE: &str = "MIMALLOC_ARENA_EAGER_COMMIT";

/// A start that is blocked after this long is stuck on a file system.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a start is checked from then on.
const START_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How long a filter such as `| grep` may take to write its buffer, once its input has been killed.
const FILTER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the descendants of a worker that exits with 0 without opening its process may take to end by
/// themselves. The failure of one counts from as long before that exit.
const DESCENDANT_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the exit report waits for descendants and output that are stuck on a file system.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(20);
/// The interval of the scans for descendants, which may fork while they are being killed.
const SCAN_INTERVAL: Duration = Duration::from_millis(10);

/// Runs one worker to its end. The process must exit when this returns.
pub fn run_shim() -> io::Result<()> {
    let agent_pid = getppid();
    // Slurm and systemd signal every process of a job. The worker gets its own copy.
    SigSet::all().thread_set_mask()?;
    // It also arrives when only the thread of the agent that started the shim has ended.
    rustix::process::set_parent_process_death_signal(Some(Signal::CHILD))?;
    rustix::thread::set_name(SHIM_NAME)?;
    rustix::process::set_child_subreaper(Some(getpid()))?;
    let mut record = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    record.rewind()?;
    let metadata = ProcessRecord::<WorkerMetadata>::parse(&io::read_to_string(&record)?)?;
    let metadata = metadata.ok_or(io::ErrorKind::InvalidData)?.metadata;

    let tail = OutputTail::default();
    let start_worker = || worker::start_worker(&metadata, &record, tail.clone());
    let cause = match run_with_watchdog(&record, start_worker) {
        Ok(Ok((worker, mut events))) => {
            events.agent_pid = agent_pid;
            let cause = wait_for_worker(&worker, &mut events, &metadata);
            // Code 0 would finish the process, although a wrapper may only have detached its program.
            let is_unopened = cause == ExitCause::Code(0)
                && read_last_open(&metadata).is_none_or(|open| !open.has_opened_own_process);
            let delay = if is_unopened { DESCENDANT_EXIT_TIMEOUT } else { Duration::ZERO };
            events.descendant_failed_at.take_if(|time| time.elapsed() > DESCENDANT_EXIT_TIMEOUT);
            events.reap_descendants();
            if is_unopened && events.has_descendants {
                let pids = list_descendants().map(|process| process.pid());
                events.background_pids = pids.filter(|&pid| has_file_input(pid)).collect();
            }
            let has_killed = kill_descendants(&mut events, delay);
            let is_incomplete = has_killed
                || events.descendant_failed_at.is_some()
                || has_program_marker(&metadata);
            if is_unopened && is_incomplete { ExitCause::KilledDescendants } else { cause }
        }
        Ok(Err(cause)) => cause,
        Err(error) => ExitCause::MachineFault(format!("cannot start a thread: {error}")),
    };
    // It precedes the cause, so that no record has the cause without it.
    if let Some(open) = read_last_open(&metadata) {
        record
            .write_all(format!("\n{LAST_OPEN_KEY}{}", serde_json::to_string(&open)?).as_bytes())?;
    }
    record_exit(&record, &cause, &tail)
}

fn read_last_open(metadata: &WorkerMetadata) -> Option<OpenRecord> {
    let path = renewals::get_variable(metadata, environment::LAST_OPEN_FILE)?;
    OpenRecord::from_bytes(&fs::read(path).ok()?)
}

/// Returns whether a program of the worker has loaded the C library, and has not called `exit`.
fn has_program_marker(metadata: &WorkerMetadata) -> bool {
    renewals::get_variable(metadata, environment::LAST_OPEN_FILE)
        .and_then(|path| Path::new(&path).with_extension(PROGRAM_MARKERS_EXTENSION).read_dir().ok())
        .is_some_and(|entries| entries.flatten().next().is_some())
}

fn record_exit(mut record: &File, cause: &ExitCause, tail: &OutputTail) -> io::Result<()> {
    // The cause is first and on its own line, because a full disk may have no room for the tail.
    let (cause, tail) = (serde_json::to_string(cause)?, serde_json::to_string(&tail.get_text())?);
    record.write_all(format!("\n{CAUSE_KEY}{cause}\n{TAIL_KEY}{tail}\n").as_bytes())
}

/// Runs `start`. If it hangs, or if the agent stops the worker first, another thread ends the shim.
fn run_with_watchdog<T>(record: &File, start: impl FnOnce() -> T) -> io::Result<T> {
    // A forked child shares the pipe until its `exec`, so closing it would signal nothing.
    let (completion, mut completion_writer) = io::pipe()?;
    let watch_start = || {
        let (mut timeout, mut blocked_children) = (START_TIMEOUT, None);
        let (cause, processes) = loop {
            let readiness = wait_until_readable([completion.as_fd(), io::stdin().as_fd()], timeout);
            match (readiness, blocked_children) {
                ([true, _], _) => return,
                ([false, true], _) => {
                    break (ExitCause::Signal(libc::SIGKILL), Vec::from_iter(list_descendants()));
                }
                ([false, false], Some(children)) => {
                    let message = format!(
                        "the output file, working directory or program did not open within {START_TIMEOUT:?}"
                    );
                    break (ExitCause::MachineFault(message), children);
                }
                ([false, false], None) => {}
            }
            blocked_children = worker::find_blocked_start(getpid().as_raw_pid());
            // The main thread also blocks once the start is complete.
            timeout =
                if blocked_children.is_some() { Duration::ZERO } else { START_CHECK_INTERVAL };
        };
        processes.iter().for_each(|process| process.send_signal(Signal::KILL));
        // This also kills a worker that has started since, by its parent death signal.
        process::exit(record_exit(record, &cause, &OutputTail::default()).is_err().into());
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, watch_start)?;
        let output = start();
        completion_writer.write_all(&[0]).map(|()| output)
    })
}

fn wait_for_worker(
    worker: &ProcessHandle,
    events: &mut EventSource,
    metadata: &WorkerMetadata,
) -> ExitCause {
    let (mut is_terminated, mut needs_renewals, mut is_renewing) = (false, false, false);
    let (mut monitor, check_interval) =
        (AgentMonitor::default(), renewals::get_check_interval(metadata));
    // Later checks compare with this sample.
    if let Some(pid) = events.agent_pid {
        monitor.detect_hang(pid.as_raw_pid(), metadata);
    }
    loop {
        if needs_renewals && !is_renewing {
            is_renewing =
                renewals::start_renewals(metadata, worker.pid() as RawPid, monitor).is_ok();
        }
        let timeout = if is_renewing { Duration::MAX } else { check_interval };
        let Some(event) = events.wait_for_event(timeout) else {
            needs_renewals |=
                events.agent_pid.is_some_and(|pid| monitor.detect_hang(pid.as_raw_pid(), metadata));
            continue;
        };
        match event {
            Event::Signal(StopSignal::Kill) => worker.send_signal(Signal::KILL),
            Event::Signal(StopSignal::Terminate) => {
                is_terminated = true;
                list_descendants().for_each(|process| process.send_signal(Signal::TERM));
            }
            // The exit code of a SIGTERM handler must neither finish nor fail the process.
            Event::Exited(ExitCause::Code(_)) if is_terminated || events.is_sigterm_pending() => {
                return ExitCause::Signal(libc::SIGTERM);
            }
            Event::Exited(cause) => return cause,
            Event::Orphaned => needs_renewals = true,
            Event::Drained => unreachable!("the worker is running"),
        }
    }
}

/// Kills what the worker left behind after `delay`, and waits until its output is written. Returns
/// whether it has killed a process.
fn kill_descendants(events: &mut EventSource, delay: Duration) -> bool {
    let (start_time, mut has_killed) = (Instant::now(), false);
    while !matches!(events.wait_for_event(SCAN_INTERVAL), Some(Event::Drained)) {
        let elapsed = start_time.elapsed();
        // A scan reads every process of the machine, and mostly only the output is left.
        if events.has_descendants && elapsed >= delay {
            list_descendants()
                .filter(|process| elapsed >= FILTER_TIMEOUT || !is_reading_pipe(process.pid()))
                .for_each(|process| {
                    process.send_signal(Signal::KILL);
                    has_killed = true;
                });
        }
        if elapsed >= CLEANUP_TIMEOUT {
            break;
        }
    }
    has_killed
}

fn list_descendants() -> impl Iterator<Item = ProcessHandle> {
    let shim = getpid().as_raw_pid();
    list_process_trees(move |process| process.parent == shim).into_iter().map(ProcessHandle)
}
