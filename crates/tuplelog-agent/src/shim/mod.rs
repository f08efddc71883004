//! The shim: the parent process of one worker, which outlives the agent that started it.
//!
//! It is a child subreaper, so every descendant of the worker stays below it, in whatever session,
//! and it kills them when the worker ends. It copies the output to its file, so that a full disk
//! does not fail the writes of the worker. It appends the exit status to the record of the worker,
//! where this agent or a later one reads it.
//!
//! Its standard input is a FIFO, of which it is the only reader. An agent writes a [`StopSignal`]
//! there, and gets `POLLERR` when the shim has exited. Its standard output is the record.

mod handle;
mod relay;
mod withheld;
mod worker;

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use rustix::process::getpid;
use tuplelog_protocol::job::ExitCause;

pub use self::handle::kill_workers;
pub(crate) use self::handle::{collect_exit, spawn_shim, wait_for_shim};
use self::relay::OutputTail;
use crate::core::StopSignal;
use crate::directory::WorkerMetadata;
use crate::process::{ProcessHandle, ProcessRecord, Signal};
use crate::procfs::{is_reading_pipe, list_process_trees};

/// The hidden subcommand under which the executable of an agent must call [`run_shim`].
pub const SHIM_SUBCOMMAND: &str = "shim";

/// The prefixes of the lines of JSON that a shim appends to the record.
const CAUSE_KEY: &str = "cause=";
const TAIL_KEY: &str = "output_tail=";

/// Set to 0 for a shim and not for its worker. It lowers the memory of a shim from 9 MB to 2 MB.
const EAGER_COMMIT_VARIABLE: &str = "MIMALLOC_ARENA_EAGER_COMMIT";

/// A start that takes longer than this is stuck on a file system.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a filter such as `| grep` may take to write its buffer, once its input has been killed.
const FILTER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the exit report waits for descendants and output that are stuck on a file system.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(20);
/// The interval of the scans for descendants, which may fork while they are being killed.
const SCAN_INTERVAL: Duration = Duration::from_millis(10);

/// What the threads that block tell the main thread, which touches no shared file system.
enum Event {
    Started(ProcessHandle),
    Signal(StopSignal),
    Exited(ExitCause),
    /// No descendant is left, and the output is written.
    Drained,
}

/// Runs one worker to its end. The process must exit when this returns.
pub fn run_shim() -> io::Result<()> {
    // Slurm and systemd signal every process of a job. The worker gets its own copy.
    set_signal_mask(libc::sigfillset);
    rustix::thread::set_name(c"tuplelog-shim")?;
    rustix::process::set_child_subreaper(Some(getpid()))?;
    let mut record = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    record.rewind()?;
    let metadata = ProcessRecord::<WorkerMetadata>::parse(&io::read_to_string(&record)?)?;
    let metadata = metadata.ok_or(io::ErrorKind::InvalidData)?.metadata;

    let (sender, events) = mpsc::channel();
    let tail = OutputTail::default();
    let cause = match start_threads(metadata, &record, &tail, &sender) {
        Ok(()) => {
            let cause = wait_for_worker(&events);
            kill_descendants(&events);
            cause
        }
        Err(error) => ExitCause::MachineFault(format!("cannot start a thread: {error}")),
    };
    // The cause is first and on its own line, because a full disk may have no room for the tail.
    let (cause, tail) = (serde_json::to_string(&cause)?, serde_json::to_string(&tail.get_text())?);
    record.write_all(format!("\n{CAUSE_KEY}{cause}\n{TAIL_KEY}{tail}\n").as_bytes())
}

fn start_threads(
    metadata: WorkerMetadata,
    record: &File,
    tail: &OutputTail,
    sender: &Sender<Event>,
) -> io::Result<()> {
    let events = sender.clone();
    thread::Builder::new().spawn(move || {
        for byte in io::stdin().lock().bytes().map_while(Result::ok) {
            let is_kill = byte == StopSignal::Kill as u8;
            let signal = if is_kill { StopSignal::Kill } else { StopSignal::Terminate };
            let _ = events.send(Event::Signal(signal));
        }
    })?;
    let (record, tail, events) = (record.try_clone()?, tail.clone(), sender.clone());
    thread::Builder::new().spawn(move || worker::run_worker(&metadata, record, tail, &events))?;
    Ok(())
}

fn wait_for_worker(events: &Receiver<Event>) -> ExitCause {
    let worker = match events.recv_timeout(START_TIMEOUT) {
        Ok(Event::Started(worker)) => worker,
        Ok(Event::Exited(cause)) => return cause,
        Ok(_) => return ExitCause::Signal(libc::SIGKILL),
        Err(_) => {
            return ExitCause::MachineFault(format!(
                "the output file, working directory or program did not open within {START_TIMEOUT:?}"
            ));
        }
    };
    let mut is_terminated = false;
    loop {
        match events.recv().expect("the main thread holds a sender") {
            Event::Signal(StopSignal::Kill) => worker.send_signal(Signal::KILL),
            Event::Signal(StopSignal::Terminate) => {
                is_terminated = true;
                list_descendants().for_each(|process| process.send_signal(Signal::TERM));
            }
            // The exit code of a SIGTERM handler must neither finish nor fail the process.
            Event::Exited(ExitCause::Code(_)) if is_terminated || is_sigterm_pending() => {
                return ExitCause::Signal(libc::SIGTERM);
            }
            Event::Exited(cause) => return cause,
            Event::Started(_) | Event::Drained => unreachable!("the worker is running"),
        }
    }
}

/// Kills what the worker left behind, and waits until its output is written.
fn kill_descendants(events: &Receiver<Event>) {
    let start_time = Instant::now();
    while !matches!(events.recv_timeout(SCAN_INTERVAL), Ok(Event::Drained)) {
        let elapsed = start_time.elapsed();
        list_descendants()
            .filter(|process| elapsed >= FILTER_TIMEOUT || !is_reading_pipe(process.pid()))
            .for_each(|process| process.send_signal(Signal::KILL));
        if elapsed >= CLEANUP_TIMEOUT {
            return;
        }
    }
}

fn list_descendants() -> impl Iterator<Item = ProcessHandle> {
    let shim = getpid().as_raw_pid();
    list_process_trees(move |process| process.parent == shim).into_iter().map(ProcessHandle)
}

/// Sets the signal mask of this thread to the set that `initialize` builds: `sigfillset` or
/// `sigemptyset`. It is async-signal-safe.
fn set_signal_mask(initialize: unsafe extern "C" fn(*mut libc::sigset_t) -> libc::c_int) {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: `initialize` fills the set before `pthread_sigmask` reads it.
    unsafe {
        initialize(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, signals.as_ptr(), ptr::null_mut());
    }
}

fn is_sigterm_pending() -> bool {
    let mut signals = MaybeUninit::zeroed();
    // SAFETY: both calls get a valid pointer, and a zeroed set is initialized.
    unsafe {
        libc::sigpending(signals.as_mut_ptr());
        libc::sigismember(signals.as_ptr(), libc::SIGTERM) == 1
    }
}
