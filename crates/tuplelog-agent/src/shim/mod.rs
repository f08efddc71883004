//! The shim: the parent process of one worker, which outlives the agent that started it.
//!
//! It is a child subreaper, so every descendant of the worker stays below it, in whatever session,
//! and it kills them when the worker ends. It copies the output to its file, so that a full disk
//! only delays the writes of the worker. It appends the exit status to the record of the worker,
//! where this agent or a later one reads it. Each stream of the worker holds a [connection](connections) to it.
//!
//! It fences every stream of the worker, on each machine of a gang, before any part of it handles a stop signal.
//!
//! Its standard input is a FIFO, of which it is the only reader. An agent writes a [`ShimSignal`]
//! there, and gets `POLLERR` when the shim has exited. Its standard output is the record.
//!
//! It holds a worker back that has been started early: a cold standby before its `exec`, and a warm standby or a
//! spare in its first open. It holds each machine of a [gang](crate::gang) until all have started.
//!
//! Each thread counts against `pid_max`, so it has a second one only while a shared file system could
//! hang the first: during the start of the worker, and while it copies output. While its agent is dead,
//! stopped or hung, another one may [send heartbeats](renewals) or [report a success](success_report).

mod connections;
pub(crate) mod descendants;
mod election;
mod events;
mod handle;
mod launcher;
mod programs;
mod rank_readers;
mod relay;
mod renewals;
mod signals;
mod spawn;
mod streams;
mod success_report;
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
use rustix::process::{RawPid, getpid, getppid};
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
use crate::core::{AgentConfig, StopSignal};
use crate::directory::WorkerMetadata;
use crate::priority::RecoveryPriority;
use crate::process::{ProcessHandle, ProcessRecord, Signal};
use crate::procfs::{ProcessStat, is_reading_pipe};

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
            let (is_active, listener) = (server.is_active(), server.into_listener());
            let is_success = cause == ExitCause::Code(0) && !metadata.is_further_machine();
            // A success keeps its lease until its output is durable.
            let mut lease = (is_success && is_active).then_some((&mut monitor, &metadata));
            let cause = kill_descendants(&mut events, is_success, &mut lease).unwrap_or(cause);
            drop(listener);
            // This exit may finish the worker, and then nothing writes its files again (R32).
            // Declared directories may be those of a container, or deleted by now.
            let output = output.filter(|_| cause == ExitCause::Code(0));
            let cause = match output.map(|output| match lease {
                Some((monitor, metadata)) => monitor.run_task(metadata, || output.sync_machine()),
                None => output.sync_machine(),
            }) {
                Some(Err(error)) => ExitCause::MachineFault(error.to_string()),
                _ => cause,
            };
            // Whoever signals every process may have reached the worker before the shim.
            match cause {
                ExitCause::Code(0) if events.has_stop_signal() => ExitCause::Stopped,
                ExitCause::Code(0) if is_active && metadata.gang.is_none() => {
                    let result = record_exit(&record, &cause, &tail);
                    success_report::report_success(monitor.get_watchdog(), &mut events, metadata);
                    return result;
                }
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

/// Returns the command that the shim has started, if that is the parent of this OS process.
pub fn read_worker_command() -> Option<Vec<String>> {
    let parent = Some(getppid()?.as_raw_pid()).filter(|&pid| is_shim(pid))?;
    let record = File::open(format!("/proc/{parent}/fd/1")).ok()?;
    Some(read_metadata(&record).ok()?.launch.command)
}

fn is_shim(pid: rustix::process::RawPid) -> bool {
    std::fs::read(format!("/proc/{pid}/comm"))
        .is_ok_and(|name| name.trim_ascii_end() == SHIM_NAME.to_bytes())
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
    let (mut due_signal, mut kill_at) = (None, None::<Instant>);
    // Set if the command has exited with 0 before a launcher, whose status is part of the result.
    let mut launcher_deadline = None::<Instant>;
    let cause = loop {
        if server.is_active() {
            events.release_output(metadata);
        }
        events.request_flush(server.count_flushes());
        // The calls of the worker are fenced meanwhile, but it may be blocked in one, or in MPI.
        if server.is_stopped() {
            kill_at
                .get_or_insert_with(|| Instant::now() + AgentConfig::default().termination_timeout);
        } else if let Some(IncarnationEnd::Failed(_)) = server.get_incarnation_end() {
            kill_at.get_or_insert_with(|| Instant::now() + SUPERVISION.exit_timeout);
        }
        if let Some(deadline) = launcher_deadline {
            match server.programs.find_running_launcher().filter(|_| kill_at.is_none()) {
                None => break Some(ExitCause::Code(0)),
                Some(cause) if Instant::now() >= deadline => break Some(cause),
                Some(_) => {}
            }
        }
        match due_signal.take_if(|_| !server.is_fence_spreading()) {
            Some(StopSignal::Kill) => worker.send_signal(Signal::KILL),
            Some(StopSignal::Terminate) => {
                list_descendants().for_each(|process| process.send_signal(Signal::TERM));
            }
            None => {}
        }
        priority.handle_timeout(worker.0.pid);
        let monitor_retry_at = monitor.get_retry_time();
        let launcher_check_at = launcher_deadline.map(|_| Instant::now() + POLLING.local_interval);
        let deadlines = [kill_at, priority.poll_timeout(), monitor_retry_at, launcher_check_at];
        let timeout = (deadlines.into_iter().flatten().min())
            .map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        // A spare or a standby has no lease to keep. One that only a dead agent could activate must lose its assignment.
        let is_monitoring = server.is_active() && monitor_retry_at.is_none();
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
            }
            Some(Event::StopSignal) => server.stop_worker(),
            Some(Event::Flushed) => server.complete_flush(),
            // The exit report tells the operator why the checkpoint waits.
            Some(Event::OutputBlocked) => match &events.output_error {
                Some((time, message))
                    if server.count_flushes() > 0
                        && time.elapsed() >= SUPERVISION.output_timeout =>
                {
                    kill_all_at_once();
                    break Some(ExitCause::MachineFault(message.clone()));
                }
                _ => {}
            },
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
            Some(Event::Signal(ShimSignal::Stop(StopSignal::Kill)))
                if !metadata.is_further_machine() =>
            {
                server.stop_worker();
                worker.send_signal(Signal::KILL);
            }
            Some(Event::Signal(ShimSignal::Stop(signal))) => {
                server.stop_worker();
                due_signal = due_signal.max(Some(signal));
                // A successor waits for this kill, and the fence may wait for a lost machine.
                if signal == StopSignal::Kill {
                    let deadline = Instant::now() + SUPERVISION.pipeline_exit_timeout;
                    kill_at = Some(kill_at.map_or(deadline, |time| time.min(deadline)));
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
            Some(Event::Exited(ExitCause::Code(0)))
                if server.programs.find_running_launcher().is_some() =>
            {
                launcher_deadline = Some(Instant::now() + SUPERVISION.cleanup_timeout);
            }
            Some(Event::Exited(cause)) => break Some(cause),
            Some(Event::Orphaned) => monitor.handle_agent_exit(),
            Some(Event::Monitor) => monitor.handle_event(metadata),
            Some(Event::Drained) if launcher_deadline.is_some() => {}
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
        (None | Some(ExitCause::Code(_)), _) if server.is_stopped() || events.has_stop_signal() => {
            ExitCause::Stopped
        }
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

/// Kills what is left of the worker, and waits until its output is written. After a success no successor repeats
/// that output, so it also waits for filters and for a full disk. Returns the failure if it has given up on those.
fn kill_descendants(
    events: &mut EventSource,
    is_success: bool,
    lease: &mut Option<(&mut AgentMonitor, &WorkerMetadata)>,
) -> Option<ExitCause> {
    let start_time = Instant::now();
    let (timeout, filter_timeout) = match is_success {
        true => (SUPERVISION.output_timeout, SUPERVISION.cleanup_timeout),
        false => (SUPERVISION.cleanup_timeout, SUPERVISION.pipeline_exit_timeout),
    };
    let (mut deadline, mut kill_filters_at) = (start_time + timeout, start_time + filter_timeout);
    let mut filter_seen_at = start_time;
    while Instant::now() < deadline {
        let interval =
            (start_time.elapsed() / 10).clamp(POLLING.local_interval, POLLING.interrupt_interval);
        let monitor = lease.as_ref().map(|(monitor, _)| &**monitor);
        let monitor = monitor.filter(|monitor| monitor.get_retry_time().is_none());
        match events.wait_for_event(interval, None, monitor.map(AsFd::as_fd)) {
            Some(Event::Drained) => return None,
            Some(Event::Monitor) if let Some((monitor, metadata)) = lease => {
                monitor.handle_event(metadata)
            }
            Some(Event::Orphaned) if let Some((monitor, _)) = lease => monitor.handle_agent_exit(),
            Some(Event::OutputBlocked) if !is_success && !events.has_descendants => return None,
            Some(Event::Signal(ShimSignal::Stop(_))) if is_success => {
                deadline = deadline.min(Instant::now() + SUPERVISION.exit_timeout);
            }
            _ => {}
        }
        // A scan reads every process of the machine, and mostly only the output is left.
        if !events.has_descendants {
            continue;
        }
        let (now, is_blocked) = (Instant::now(), events.output_error.is_some());
        for process in list_descendants() {
            if now >= kill_filters_at || !is_reading_pipe(process.pid()) {
                process.send_signal(Signal::KILL);
                continue;
            }
            filter_seen_at = now;
            let stat = ProcessStat::read(process.pid() as RawPid).ok().flatten();
            if is_success && (is_blocked || stat.is_some_and(|stat| stat.is_runnable)) {
                kill_filters_at = kill_filters_at.max(now + SUPERVISION.exit_timeout);
            }
        }
        // What has been killed is stuck on a file system.
        if !is_blocked && now - filter_seen_at >= SUPERVISION.cleanup_timeout {
            return None;
        }
    }
    kill_all_at_once();
    let message = events.output_error.take().map(|(_, message)| message).unwrap_or_else(|| {
        format!("its output was still being written {:.0?} after its exit", start_time.elapsed())
    });
    is_success.then_some(ExitCause::MachineFault(message))
}
