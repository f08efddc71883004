//! The thread of a shim that starts the worker and reaps its descendants.

use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::Sender;
use std::time::UNIX_EPOCH;

use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, WaitOptions};
use tuplelog_protocol::job::{ExitCause, Launch, environment};

use super::relay::{OutputTail, Relay};
use super::{EAGER_COMMIT_VARIABLE, Event, set_signal_mask};
use crate::directory::WorkerMetadata;
use crate::process::{ProcessHandle, Signal, convert_wait_status};

/// Sends `Started` if the worker starts, and then `Exited` and `Drained`.
pub(super) fn run_worker(
    metadata: &WorkerMetadata,
    record: File,
    tail: OutputTail,
    events: &Sender<Event>,
) {
    let send_event = |event| drop(events.send(event));
    let path = &metadata.output_path;
    match Relay::start(path, metadata.standby_path.clone(), tail) {
        Ok((relay, mut output)) => {
            match spawn_worker(&metadata.launch, record, &output) {
                Ok(worker) => {
                    send_event(Event::Started(worker.clone()));
                    reap_descendants(&worker, |cause| send_event(Event::Exited(cause)));
                }
                Err(error) => {
                    send_event(Event::Exited(report_error(&metadata.launch, &error, &mut output)));
                }
            }
            relay.drain_output();
        }
        Err(error) => {
            let message = format!("cannot open the output file {path:?}: {error}");
            send_event(Event::Exited(ExitCause::MachineFault(message)));
        }
    }
    send_event(Event::Drained);
}

fn spawn_worker(launch: &Launch, record: File, output: &PipeWriter) -> io::Result<ProcessHandle> {
    let (program, arguments) = launch.command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env_remove(EAGER_COMMIT_VARIABLE)
        .envs(launch.environment.iter().cloned())
        .env(
            environment::LAUNCH_TIME,
            UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().to_string(),
        );
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output.try_clone()?);
    if let Some(directory) = &launch.working_directory {
        command.current_dir(directory);
    }
    let prepare_child = || {
        set_signal_mask(libc::sigemptyset);
        Ok(process::set_parent_process_death_signal(Some(Signal::KILL))?)
    };
    // SAFETY: the closure makes only async-signal-safe calls.
    unsafe { command.pre_exec(prepare_child) };
    ProcessHandle::spawn_with_record(command, record)
}

/// Returns when the shim has no child left.
fn reap_descendants(worker: &ProcessHandle, report_exit: impl Fn(ExitCause)) {
    let mut worker_pid = Some(worker.0.pid);
    while let Ok(Some((pid, status))) = retry_on_intr(|| process::wait(WaitOptions::empty())) {
        if worker_pid.take_if(|worker_pid| *worker_pid == pid).is_some() {
            report_exit(convert_wait_status(status));
        }
    }
}

/// Writes why the worker did not start to `output`, and attributes it to the command or the machine.
fn report_error(launch: &Launch, error: &io::Error, output: &mut PipeWriter) -> ExitCause {
    const MACHINE_ERRORS: [Errno; 10] = [
        Errno::AGAIN,
        Errno::DQUOT,
        Errno::IO,
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::NOSPC,
        Errno::NOTCONN,
        Errno::SHUTDOWN,
        Errno::STALE,
    ];
    let program = launch.command.first().map_or("", String::as_str);
    let directory = launch.working_directory.as_deref().unwrap_or(".");
    let (message, is_machine_fault) = match Path::new(directory).join(".").metadata() {
        Err(error) => (format!("cannot enter the working directory {directory:?}: {error}"), true),
        Ok(_) => (
            format!("cannot start {program:?} in {directory:?}: {error}"),
            Errno::from_io_error(error).is_some_and(|errno| MACHINE_ERRORS.contains(&errno)),
        ),
    };
    let _ = writeln!(output, "{message}");
    if is_machine_fault {
        ExitCause::MachineFault(message)
    } else {
        ExitCause::LaunchFailed(message)
    }
}
