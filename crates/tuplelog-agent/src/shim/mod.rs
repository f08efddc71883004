//! The shim: the parent process of one worker, which outlives the agent that started it.
//!
//! It is a child subreaper, so every descendant of the worker stays below it, in whatever session,
//! and it kills them when the worker ends. It copies the output to its file, so that a full disk
//! does not fail the writes of the worker. It appends the exit status to the record of the worker,
//! where this agent or a later one reads it. Each stream of the worker holds a [connection](connections) to it.
//!
//! Its standard input is a FIFO, of which it is the only reader. An agent writes a [`ShimSignal`]
//! there, and gets `POLLERR` when the shim has exited. Its standard output is the record.
//!
//! It holds a worker back that has been started early: a cold standby before its `exec`, and a warm standby or a
//! spare in its first open. It holds each machine of a [gang](crate::gang) until all have started.
//!
//! Each thread counts against `pid_max`, so it has a second one only while a shared file system could
//! hang the first: during the start of the worker, and while it copies output. While its agent is dead,
//! stopped or hung, another one may [send heartbeats](renewals).

mod connections;
pub(crate) mod descendants;
mod election;
mod events;
mod handle;
mod programs;
mod relay;
mod renewals;
mod signals;
mod spawn;
mod streams;
mod withheld;
mod worker;

use std::collections::VecDeque;
use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{process, thread};

use nix::sys::signal::SigSet;
use rustix::process::{getpid, getppid};
use tuplelog_protocol::job::{ExitCause, StandbyMode, environment};
use tuplelog_protocol::timing::{POLLING, SUPERVISION};
use tuplelog_transport::{OutputMonitor, OutputScope};

use self::connections::StreamServer;
use self::descendants::{kill_all_at_once, list_descendants};
use self::events::{Event, EventSource, wait_until_readable};
pub use self::handle::kill_workers;
pub(crate) use self::handle::{ShimHandle, spawn_shim};
use self::relay::OutputTail;
use self::renewals::AgentMonitor;
pub(crate) use self::signals::ShimSignal;
use self::streams::IncarnationEnd;
use crate::core::StopSignal;
use crate::directory::WorkerMetadata;
use crate::priority::RecoveryPriority;
use crate::process::{ProcessHandle, ProcessRecord, Signal};
use crate::procfs::is_reading_pipe;

/// The hidden subcommand under which the executable of an agent must call [`run_shim`].
pub const SHIM_SUBCOMMAND: &str = "shim";

/// The name of its process.
const SHIM_NAME: &CStr = c"tuplelog-shim";

/// The prefixes of the lines of JSON that a shim appends to the record.
const CAUSE_KEY: &str = "cause=";
const TAIL_KEY: &str = "output_tail=";

/// Set to 0 for a shim and not for its worker. It lowers the memory of a shim from 9 MB to 2 MB.
const EAGER_COMMIT_VARIABLE: &str = "MIMALLOC_ARENA_EAGER_COMMIT";

/// Runs one worker to its end. The process must exit when this returns.
pub fn run_shim() -> io::Result<()> {
    let agent_pid = getppid();
    let watchdog = spawn::take_watchdog()?;
    // Slurm and systemd signal every process of a job. The worker gets its own copy.
    SigSet::all().thread_set_mask()?;
    // It also arrives when only the thread of the agent that started the shim has ended.
    rustix::process::set_parent_process_death_signal(Some(Signal::CHILD))?;
    rustix::thread::set_name(SHIM_NAME)?;
    rustix::process::set_child_subreaper(Some(getpid()))?;
    let record = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (mut metadata, tail) = (read_metadata(&record)?, OutputTail::default());
    let mut priority = RecoveryPriority::default();
    if metadata.standby_mode.is_some() {
        priority.raise(None);
    }
    if metadata.standby_mode.take_if(|mode| *mode == StandbyMode::Cold).is_some()
        && ShimSignal::receive() != ShimSignal::Activate
    {
        return record_exit(&record, &ExitCause::Stopped, &tail);
    }
    let gang_socket = metadata.gang.as_ref().map(|_| spawn::take_gang_socket()).transpose()?;
    match gang_socket.as_ref().map(|_| ShimSignal::receive()) {
        None | Some(ShimSignal::StartGang) => {}
        Some(ShimSignal::Stop(_)) => return record_exit(&record, &ExitCause::Stopped, &tail),
        Some(_) => return record_exit(&record, &ExitCause::EndedWithGang, &tail),
    }

    let start_worker = || {
        let output = open_output_monitor(&metadata);
        let worker = worker::start_worker(&metadata, &record, &priority, tail.clone(), gang_socket);
        worker.map(|worker| (worker, output))
    };
    let cause = match run_with_watchdog(&record, start_worker) {
        Ok((Ok(((worker, mut events, mut server), output)), early_signals)) => {
            (events.agent_pid, events.early_signals) = (agent_pid, early_signals);
            let mut monitor = AgentMonitor::new(watchdog);
            priority.extend();
            let cause = wait_for_worker(
                worker,
                &mut events,
                &mut server,
                &mut monitor,
                &mut priority,
                &record,
                &mut metadata,
            );
            // What the worker has left behind loses its streams. A later open blocks until the kill,
            // because an error would run the code that follows it.
            let listener = server.into_listener();
            kill_descendants(&mut events);
            drop(listener);
            // This exit may finish the worker, and then nothing writes its files again (R32).
            // Declared directories may be those of a container, or deleted by now.
            let output = output.filter(|_| cause == ExitCause::Code(0));
            let cause = match output.map(|output| output.sync_machine()) {
                Some(Err(error)) => ExitCause::MachineFault(error.to_string()),
                _ => cause,
            };
            // Whoever signals every process may have reached the worker before the shim.
            match cause {
                ExitCause::Code(0) if events.take_stop_signal() => ExitCause::Stopped,
                ExitCause::Code(0) if metadata.is_further_machine() => ExitCause::EndedWithGang,
                cause => cause,
            }
        }
        Ok((Err(cause), _)) => cause,
        Err(error) => ExitCause::MachineFault(format!("cannot start a thread: {error}")),
    };
    record_exit(&record, &cause, &tail)
}

/// Returns `None` if the worker needs no sync. The client refuses an invalid scope.
fn open_output_monitor(metadata: &WorkerMetadata) -> Option<OutputMonitor> {
    let scope = metadata.get_variable(environment::SYNC_OUTPUT).and_then(|text| text.parse().ok());
    let scope: OutputScope = scope.unwrap_or_default();
    let directory = metadata.launch.working_directory.as_deref().unwrap_or(".");
    (!scope.is_empty()).then(|| OutputMonitor::open(scope, directory.as_ref()))
}

fn read_metadata(mut record: &File) -> io::Result<WorkerMetadata> {
    record.rewind()?;
    let record = ProcessRecord::parse(&io::read_to_string(record)?)?;
    Ok(record.ok_or(io::ErrorKind::InvalidData)?.metadata)
}

fn record_exit(mut record: &File, cause: &ExitCause, tail: &OutputTail) -> io::Result<()> {
    // The cause is first and on its own line, because a full disk may have no capacity for the tail.
    let (cause, tail) = (serde_json::to_string(cause)?, serde_json::to_string(&tail.get_text())?);
    record.write_all(format!("\n{CAUSE_KEY}{cause}\n{TAIL_KEY}{tail}\n").as_bytes())
}

/// Runs `start`. If it hangs, or if the agent stops the worker first, another thread ends the shim.
/// Also returns the other signals that this thread has received.
fn run_with_watchdog<T>(
    record: &File,
    start: impl FnOnce() -> T,
) -> io::Result<(T, VecDeque<ShimSignal>)> {
    // A forked child shares the pipe until its `exec`, so closing it would signal nothing.
    let (completion, mut completion_writer) = io::pipe()?;
    let watch_start = || {
        let (mut timeout, mut blocked_children) = (SUPERVISION.start_timeout, None);
        let mut signals = VecDeque::new();
        let (cause, processes) = loop {
            let readiness = wait_until_readable([completion.as_fd(), io::stdin().as_fd()], timeout);
            match (readiness, blocked_children.take()) {
                ([true, _], _) => return signals,
                ([false, true], _) => match ShimSignal::receive() {
                    ShimSignal::Stop(_) => {
                        break (
                            ExitCause::Signal(libc::SIGKILL),
                            Vec::from_iter(list_descendants()),
                        );
                    }
                    signal => {
                        signals.push_back(signal);
                        continue;
                    }
                },
                ([false, false], Some(children)) => {
                    let message = format!(
                        "the output file, working directory or program did not open within {:?}",
                        SUPERVISION.start_timeout
                    );
                    break (ExitCause::MachineFault(message), children);
                }
                ([false, false], None) => {}
            }
            blocked_children = worker::find_blocked_start(getpid().as_raw_pid());
            // The main thread also blocks once the start is complete.
            timeout = if blocked_children.is_some() {
                Duration::ZERO
            } else {
                SUPERVISION.start_check_interval
            };
        };
        processes.iter().for_each(|process| process.send_signal(Signal::KILL));
        // This also kills a worker that has started since, by its parent death signal.
        process::exit(record_exit(record, &cause, &OutputTail::default()).is_err().into());
    };
    thread::scope(|scope| {
        let watchdog = thread::Builder::new().spawn_scoped(scope, watch_start)?;
        let output = start();
        completion_writer.write_all(&[0])?;
        Ok((output, watchdog.join().expect("the watchdog does not panic")))
    })
}

fn wait_for_worker(
    mut worker: ProcessHandle,
    events: &mut EventSource,
    server: &mut StreamServer,
    monitor: &mut AgentMonitor,
    priority: &mut RecoveryPriority,
    record: &File,
    metadata: &mut WorkerMetadata,
) -> ExitCause {
    let (mut is_stopped, mut kill_at) = (false, None::<Instant>);
    let cause = loop {
        if server.is_active() {
            events.release_output(metadata);
        }
        priority.handle_timeout(worker.0.pid);
        let monitor_retry_at = monitor.get_retry_time();
        let timeout =
            ([kill_at, priority.poll_timeout(), monitor_retry_at].into_iter().flatten().min())
                .map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        // A spare has no lease to keep.
        let is_monitoring = !metadata.is_spare() && monitor_retry_at.is_none();
        let monitor_descriptor = is_monitoring.then(|| (*monitor).as_fd());
        match events.wait_for_event(timeout, Some(server.as_fd()), monitor_descriptor) {
            None if kill_at.is_none_or(|time| Instant::now() < time) => {}
            None => {
                worker.send_signal(Signal::KILL);
                break None;
            }
            Some(Event::Request) => {
                server.serve_requests();
                if let Some(program) = server.suspended_program.take() {
                    (events.worker_pid, kill_at) = (Some(program.0.pid), None);
                    worker = program;
                }
                is_stopped |= events.take_stop_signal();
                // An agent that stops the worker has its own timeout.
                if let Some(IncarnationEnd::Failed(_)) = server.get_incarnation_end()
                    && !is_stopped
                {
                    // The calls of the worker are fenced meanwhile, but it may be blocked in one, or
                    // in MPI.
                    kill_at.get_or_insert_with(|| Instant::now() + SUPERVISION.exit_timeout);
                }
            }
            Some(Event::Signal(ShimSignal::Activate)) => {
                priority.raise(Some(worker.0.pid));
                server.activate_standby();
            }
            Some(Event::Signal(ShimSignal::Assign)) => match read_metadata(record) {
                Ok(assigned) => {
                    priority.raise(Some(worker.0.pid));
                    server.assign_spare(&assigned);
                    *metadata = assigned;
                }
                Err(_) => kill_all_at_once(),
            },
            // The next agent starts its own spares.
            Some(Event::Orphaned) if metadata.is_spare() => kill_all_at_once(),
            // A handler, a script or a filter that saw the end of a waiting program would have effects.
            Some(Event::Signal(ShimSignal::Stop(_))) if !server.is_active() => kill_all_at_once(),
            Some(Event::Signal(ShimSignal::Stop(signal))) => {
                is_stopped = true;
                match signal {
                    StopSignal::Kill => worker.send_signal(Signal::KILL),
                    StopSignal::Terminate => {
                        list_descendants().for_each(|process| process.send_signal(Signal::TERM));
                    }
                }
            }
            // An agent that has adopted the shim repeats this.
            Some(Event::Signal(ShimSignal::StartGang)) => {}
            Some(Event::Signal(ShimSignal::FinishGang)) => break Some(ExitCause::Code(0)),
            // The command may still print the error of a stream.
            Some(Event::Signal(ShimSignal::FailGang))
                if kill_at.is_some() && !metadata.is_further_machine() => {}
            Some(Event::Signal(ShimSignal::FailGang)) => {
                // Otherwise a script could start its next stage after the death of a launcher.
                kill_all_at_once();
                break Some(ExitCause::EndedWithGang);
            }
            // No launch server exits by itself.
            Some(Event::Exited(cause)) if metadata.is_further_machine() => match cause {
                _ if cause.is_external() => break Some(ExitCause::Unknown),
                _ => {
                    break Some(ExitCause::MachineFault(format!(
                        "its launch server ended: {cause}"
                    )));
                }
            },
            Some(Event::Exited(cause)) => break Some(cause),
            Some(Event::Orphaned) => monitor.handle_agent_exit(),
            Some(Event::Monitor) => monitor.handle_event(metadata),
            // An ancestor that was stuck on a file system has reaped the suspended program.
            Some(Event::Drained) => break Some(ExitCause::Unknown),
        }
    };
    // The streams that this shim has just killed are no failure.
    if cause != Some(ExitCause::EndedWithGang) {
        server.serve_requests();
    }
    if server.is_active() {
        events.release_output(metadata);
    }
    match (cause, server.get_incarnation_end()) {
        _ if server.is_outdated => ExitCause::ProgramOutdated,
        // The exit code of a signal handler must neither finish nor fail the process.
        (Some(ExitCause::Code(_)), _) if is_stopped || events.take_stop_signal() => {
            ExitCause::Stopped
        }
        (None | Some(ExitCause::Code(_)), _) if server.programs.is_stopped() => ExitCause::Stopped,
        _ if let Some(cause) = server.get_library_error() => cause.clone(),
        (Some(ExitCause::Code(code)), _) if server.programs.is_reported_kill(code) => {
            ExitCause::Signal(code)
        }
        // Any other status of the worker says more, as for a kill from outside.
        (
            None | Some(ExitCause::Code(0) | ExitCause::EndedWithGang),
            Some(IncarnationEnd::Failed(cause)),
        ) => cause.clone(),
        (Some(ExitCause::Code(0)), _) => {
            server.programs.find_failure().unwrap_or(ExitCause::Code(0))
        }
        (cause, _) => cause.unwrap_or(ExitCause::Unknown),
    }
}

/// Kills what is left of the worker, and waits until its output is written.
fn kill_descendants(events: &mut EventSource) {
    let start_time = Instant::now();
    while !matches!(events.wait_for_event(POLLING.local_interval, None, None), Some(Event::Drained))
    {
        let elapsed = start_time.elapsed();
        // A scan reads every process of the machine, and mostly only the output is left.
        if events.has_descendants {
            list_descendants()
                .filter(|process| {
                    elapsed >= SUPERVISION.pipeline_exit_timeout || !is_reading_pipe(process.pid())
                })
                .for_each(|process| process.send_signal(Signal::KILL));
        }
        if elapsed >= SUPERVISION.cleanup_timeout {
            break;
        }
    }
}
