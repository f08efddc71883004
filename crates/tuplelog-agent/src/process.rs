//! Handles to operating system processes that stay valid when a pid is recycled, and records that
//! let another process obtain such a handle later.
//!
//! A record file starts with three lines: the boot id, the caller's metadata as JSON,
//! and the `/proc/self/stat` of the recorded process. The child writes the last one itself, before
//! `exec`, so no program runs unrecorded, even if its parent is killed during the spawn. A later line
//! may replace the metadata.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};
pub use rustix::process::Signal;
use rustix::process::{self, Pid, WaitOptions, WaitStatus};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::timing::POLLING;

use crate::context::ProcessSettings;
use crate::procfs::{
    Identity, ProcessStat, has_variables, list_process_trees, list_processes, read_boot_id,
    read_if_present,
};

/// The prefix of a line that replaces the metadata of a record.
const METADATA_KEY: &str = "metadata=";

/// One process, identified by its pid and its start time.
///
/// A signal follows a check of the start time. To reach another process, the kernel would have to
/// cycle through every pid between the two system calls.
#[derive(Clone, Debug)]
pub struct ProcessHandle(pub(crate) Identity);

impl ProcessHandle {
    /// Starts `command` in a new session and records it, with `metadata`, at `record_path`.
    pub fn spawn(
        command: Command,
        record_path: &Path,
        metadata: &impl Serialize,
    ) -> io::Result<Self> {
        Self::spawn_with_record(command, create_record(record_path, metadata)?, None)
    }

    /// Starts `command` in a new session, and completes the `record` from [`create_record`].
    pub(crate) fn spawn_with_record(
        mut command: Command,
        record: File,
        settings: Option<ProcessSettings>,
    ) -> io::Result<Self> {
        let prepare_child = move || {
            // The record may be longer than the limit on files in `settings`.
            record_own_process(&record)?;
            settings.iter().try_for_each(ProcessSettings::apply_to_process)
        };
        // SAFETY: the closure makes only system calls, on a stack buffer, so it is
        // async-signal-safe.
        unsafe { command.pre_exec(prepare_child) };
        let mut child = command.spawn()?;
        let stat = ProcessStat::read(Pid::from_child(&child).as_raw_pid());
        let stat = stat.and_then(|stat| stat.ok_or_else(|| io::ErrorKind::NotFound.into()));
        let stat = stat.inspect_err(|_| drop(child.kill().and_then(|()| child.wait())))?;
        Ok(Self(stat.identity))
    }

    /// Returns the process that `record` names, if it started since the last boot.
    pub(crate) fn parse_record(record: &str) -> io::Result<Option<Self>> {
        let mut lines = record.lines();
        let is_current_boot = lines.next() == Some(&read_boot_id()?);
        let stat = lines.nth(1).filter(|_| is_current_boot).and_then(ProcessStat::parse);
        Ok(stat.map(|stat| Self(stat.identity)))
    }

    /// Returns the process id.
    pub fn pid(&self) -> u32 {
        self.0.pid.as_raw_pid().unsigned_abs()
    }

    /// Returns the parent, unless either has been reaped. That of a worker is its shim.
    pub fn find_parent(&self) -> Option<Self> {
        let parent = ProcessStat::read(self.read_stat().ok()??.parent).ok()??;
        Some(Self(parent.identity))
    }

    /// Sends `signal` to the process, unless it has exited.
    pub fn send_signal(&self, signal: Signal) {
        if self.is_running() {
            let _ = process::kill_process(self.0.pid, signal);
        }
    }

    /// Kills what is left of the process and its descendants, which have no common ancestor any more.
    ///
    /// They are the processes with `variables`, which only they have, the members of its session, and
    /// the descendants of both. The id of an empty session is reused. So the session counts only if
    /// a member is known to belong to the process, or if the process `was_running` just now.
    pub(crate) fn kill_orphans(&self, variables: &[(&str, &str)], was_running: bool) {
        let session = self.0.pid.as_raw_pid();
        let is_known = |process: &ProcessStat| {
            process.identity == self.0
                || (process.identity.start_ticks >= self.0.start_ticks
                    && has_variables(process.identity.pid, variables))
        };
        let is_pid_free = matches!(ProcessStat::read(session), Ok(None));
        let is_own_session = (was_running && is_pid_free)
            || list_processes().iter().any(|other| other.session == session && is_known(other));
        let is_root = |process: &ProcessStat| {
            (is_own_session && process.session == session) || is_known(process)
        };
        for process in list_process_trees(is_root) {
            Self(process.identity).send_signal(Signal::KILL);
        }
    }

    /// Waits at most `timeout` for the process to exit, and returns whether it has.
    pub fn wait_for_exit(&self, timeout: Duration) -> bool {
        let start_time = Instant::now();
        while self.is_running() {
            if start_time.elapsed() >= timeout {
                return false;
            }
            std::thread::sleep(POLLING.thread_interval);
        }
        true
    }

    /// Returns whether the process has not exited. A paused process is running.
    pub fn is_running(&self) -> bool {
        matches!(self.read_stat(), Ok(Some(stat)) if !stat.has_exited)
    }

    /// Collects the status of a process that has exited. Only its parent learns the cause.
    pub fn reap(&self) -> ExitCause {
        let Ok(Some(_)) = self.read_stat() else { return ExitCause::Unknown };
        match process::waitpid(Some(self.0.pid), WaitOptions::NOHANG) {
            Ok(Some((_, status))) => convert_wait_status(status),
            _ => ExitCause::Unknown,
        }
    }

    /// Returns `None` once the process has been reaped.
    fn read_stat(&self) -> io::Result<Option<ProcessStat>> {
        Ok(ProcessStat::read(self.0.pid.as_raw_pid())?.filter(|stat| stat.identity == self.0))
    }
}

pub(crate) fn convert_wait_status(status: WaitStatus) -> ExitCause {
    match (status.exit_status(), status.terminating_signal()) {
        (Some(code), _) => ExitCause::Code(code),
        (_, Some(signal)) => ExitCause::Signal(signal),
        _ => ExitCause::Unknown,
    }
}

/// What [`ProcessHandle::spawn`] recorded.
#[derive(Debug)]
pub struct ProcessRecord<T> {
    /// The metadata that was passed to `spawn`.
    pub metadata: T,
    /// The process, unless it has been reaped.
    pub handle: Option<ProcessHandle>,
}

impl<T: DeserializeOwned> ProcessRecord<T> {
    /// Reads the record at `path`. Returns `None` if the file is missing or has no metadata, in
    /// which case no process was started since the last boot.
    pub fn read(path: &Path) -> io::Result<Option<Self>> {
        read_if_present(path)?.map_or(Ok(None), |record| Self::parse(&record))
    }

    pub(crate) fn parse(record: &str) -> io::Result<Option<Self>> {
        let updates = record.lines().rev().filter_map(|line| line.strip_prefix(METADATA_KEY));
        let metadata =
            updates.chain(record.lines().nth(1)).find_map(|line| serde_json::from_str(line).ok());
        let Some(metadata) = metadata else { return Ok(None) };
        let handle = match ProcessHandle::parse_record(record)? {
            Some(handle) if handle.read_stat()?.is_some() => Some(handle),
            _ => None,
        };
        Ok(Some(Self { metadata, handle }))
    }
}

/// Writes the first two lines of a record, and returns the file, positioned at its end.
pub(crate) fn create_record(path: &Path, metadata: &impl Serialize) -> io::Result<File> {
    let mut options = File::options();
    // `append` refuses to be combined with `truncate`.
    options.read(true).write(true).create(true).truncate(true).custom_flags(libc::O_APPEND);
    let mut record = options.mode(0o600).open(path)?;
    let header = format!("{}\n{}\n", read_boot_id()?, serde_json::to_string(metadata)?);
    record.write_all(header.as_bytes())?;
    Ok(record)
}

/// Replaces the metadata of the record at `path`. It fails unless the recorded process is running.
pub(crate) fn update_record(path: &Path, metadata: &impl Serialize) -> io::Result<()> {
    let mut record = File::options().read(true).append(true).open(path)?;
    if !ProcessHandle::parse_record(&io::read_to_string(&record)?)?
        .is_some_and(|handle| handle.is_running())
    {
        return Err(io::Error::other("the recorded process is not running"));
    }
    record.write_all(format!("\n{METADATA_KEY}{}\n", serde_json::to_string(metadata)?).as_bytes())
}

/// Runs in the child, between `fork` and `exec`.
fn record_own_process(record: &File) -> io::Result<()> {
    process::setsid()?;
    let stat = rustix::fs::open(c"/proc/self/stat", OFlags::RDONLY, Mode::empty())?;
    let mut buffer = [0; 2048];
    let length = rustix::io::read(&stat, &mut buffer)?;
    (&*record).write_all(&buffer[..length])
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn spawn_sleep(record_path: &Path) -> ProcessHandle {
        let mut command = Command::new("sleep");
        command.arg("60");
        ProcessHandle::spawn(command, record_path, &"metadata").unwrap()
    }

    #[test]
    fn record_gives_a_handle_until_the_process_is_reaped() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        let child = spawn_sleep(&path);
        let record = ProcessRecord::<String>::read(&path).unwrap().unwrap();
        assert_eq!(record.metadata, "metadata");
        assert!(child.is_running());

        record.handle.unwrap().send_signal(Signal::KILL);
        assert!(child.wait_for_exit(Duration::MAX));
        assert_eq!(child.reap(), ExitCause::Signal(9));
        assert!(ProcessRecord::<String>::read(&path).unwrap().unwrap().handle.is_none());
    }

    /// Runs `script` to its end with `variables`, kills its orphans, and returns what they then print.
    /// An orphan must print `started`, and then wait for the end of descriptor 3.
    fn read_orphan_output(script: &str, variables: &[(&str, &str)], was_running: bool) -> String {
        let directory = tempfile::tempdir().unwrap();
        let ((mut output, writer), (input, input_writer)) =
            (io::pipe().unwrap(), io::pipe().unwrap());
        let mut command = Command::new("sh");
        let orphan = "sh -c 'echo started; read line <&3; echo survived'";
        command.arg("-c").arg(format!("exec 3<&0; {}", script.replace("ORPHAN", orphan)));
        command.envs(variables.iter().copied()).stdin(input).stdout(writer);
        let parent = ProcessHandle::spawn(command, &directory.path().join("record"), &"").unwrap();
        assert!(parent.wait_for_exit(Duration::MAX));
        assert_eq!(parent.reap(), ExitCause::Code(0));
        for _ in script.matches("ORPHAN") {
            io::Read::read_exact(&mut output, &mut [0; "started\n".len()]).unwrap();
        }

        parent.kill_orphans(variables, was_running);

        drop(input_writer);
        io::read_to_string(output).unwrap()
    }

    #[test]
    fn orphans_are_killed_in_any_session_but_a_reused_session_id_is_not_trusted() {
        let marker = format!("{:x}-{}", fastrand::u64(..), std::process::id());
        let variables = [("ORPHAN_MARKER", marker.as_str())];
        for (script, was_running, expected) in [
            ("env -i ORPHAN &", true, ""),
            ("setsid ORPHAN &", false, ""),
            ("ORPHAN & env -i ORPHAN &", false, ""),
            // Nothing tells this from a daemon whose first child had the same pid.
            ("env -i ORPHAN &", false, "survived\n"),
        ] {
            assert_eq!(read_orphan_output(script, &variables, was_running), expected, "{script}");
        }
    }

    #[test]
    fn record_with_another_start_time_or_boot_gives_no_handle() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        let child = spawn_sleep(&path);
        let contents = fs::read_to_string(&path).unwrap();
        let start_ticks = child.0.start_ticks;
        for field in [format!(" {start_ticks} "), read_boot_id().unwrap()] {
            fs::write(&path, contents.replace(&field, " 1 ")).unwrap();
            assert!(ProcessRecord::<String>::read(&path).unwrap().unwrap().handle.is_none());
        }
        child.send_signal(Signal::KILL);
    }
}
