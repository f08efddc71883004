//! Delays the syncs of a running server with ptrace, while its other system calls continue.

use std::time::{Duration, Instant};
use std::{fs, io, ptr, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

const SYNC_CALLS: [libc::c_long; 2] = [libc::SYS_fdatasync, libc::SYS_fsync];

/// Delays each sync of the process `pid` by `delay`, but not beyond `end`. Returns at `end`.
pub fn delay_syncs(pid: u32, delay: Duration, end: Instant) -> Result<()> {
    let mut tracers = Vec::new();
    for task in fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread_id = task?.file_name().to_string_lossy().parse()?;
        // The main thread receives the signals and has the exit status, which a tracer would take.
        if thread_id != pid as libc::pid_t {
            tracers.push(thread::spawn(move || trace_thread(thread_id, delay, end)));
        }
    }
    thread::sleep(end.saturating_duration_since(Instant::now()));
    // SIGCONT stops every seized thread, also an idle one. Its tracer then exits, and so detaches.
    kill_process(Pid::from_raw(pid as i32).context("the pid is 0")?, Signal::CONT)?;
    tracers.into_iter().try_for_each(|tracer| tracer.join().expect("a tracer does not panic"))
}

fn trace_thread(thread_id: libc::pid_t, delay: Duration, end: Instant) -> Result<()> {
    let null = ptr::null_mut::<libc::c_void>();
    // SAFETY: these requests ignore both pointers.
    let send_request = |request| unsafe { libc::ptrace(request, thread_id, null, null) } == 0;
    // SAFETY: `waitpid` accepts a null pointer for the status.
    let wait_for_stop = || unsafe { libc::waitpid(thread_id, null.cast(), libc::__WALL) } > 0;
    if !send_request(libc::PTRACE_SEIZE) {
        let error = io::Error::last_os_error();
        ensure!(error.raw_os_error() == Some(libc::ESRCH), "cannot trace {thread_id}: {error}");
    }
    let mut request = libc::PTRACE_INTERRUPT;
    while Instant::now() < end && send_request(request) && wait_for_stop() {
        let call = fs::read_to_string(format!("/proc/{thread_id}/syscall")).unwrap_or_default();
        let number = call.split(' ').next().and_then(|number| number.parse().ok());
        if number.is_some_and(|number| SYNC_CALLS.contains(&number)) {
            // A thread stops at the entry of a call and at its exit.
            thread::sleep((delay / 2).min(end.saturating_duration_since(Instant::now())));
        }
        request = libc::PTRACE_SYSCALL;
    }
    Ok(())
}
