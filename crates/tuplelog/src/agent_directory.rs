//! The files in the directory of the agent, which a worker in a container may not see or change.

use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs, io};

use rustix::fs::{Access, Mode, OFlags};
use tuplelog_protocol::ids::Incarnation;
use tuplelog_protocol::job::{OpenRecord, PROMOTION_WARNING, environment};
use tuplelog_session::{OpenMode, Session};

use crate::session_driver::{print_warning, report_warning};

const BIND_ADVICE: &str =
    "in a container, bind the --data-dir of the agent at the same path, writable";

/// How often a record with a wrong checksum is read. Another handle may be writing it.
const MAX_RECORD_READ_COUNT: usize = 100;

/// Whether a handle of this program has promoted it.
static IS_PROMOTED: AtomicBool = AtomicBool::new(false);
static HAS_WARNED: AtomicBool = AtomicBool::new(false);

/// Returns whether the directory of `socket_path` is visible, and warns once if it is not writable.
pub(crate) fn check_agent_directory(socket_path: &Path) -> bool {
    let directory = socket_path.parent().unwrap_or(socket_path);
    let Err(cause) = rustix::fs::access(directory, Access::WRITE_OK) else { return true };
    let is_visible = socket_path.exists();
    if !HAS_WARNED.swap(true, Ordering::Relaxed) {
        let effect = if is_visible { "" } else { ", so this worker has no peer checkpoints" };
        report_warning(&format!("cannot write to {directory:?}{effect}: {cause}; {BIND_ADVICE}"));
    }
    is_visible
}

/// Fails unless a socket of the user `user_id` may receive checkpoints. Another user can create the
/// path of the socket once the directory of the agent has been removed.
pub(crate) fn check_agent_user(user_id: u32) -> io::Result<()> {
    // A worker in a container may run as root. The owner of its cluster file controls it anyway.
    let owns_cluster_file = || {
        let metadata = env::var_os(environment::CLUSTER).and_then(|path| fs::metadata(path).ok());
        metadata.is_some_and(|metadata| metadata.uid() == user_id)
    };
    if [0, rustix::process::geteuid().as_raw()].contains(&user_id) || owns_cluster_file() {
        return Ok(());
    }
    let message = format!("the socket of the agent belongs to user id {user_id}");
    if !HAS_WARNED.swap(true, Ordering::Relaxed) {
        report_warning(&format!("{message}, so this worker has no peer checkpoints"));
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Returns whether the standby with the file `standby_path` has been promoted. A file whose directory
/// is not visible does not count as removed.
pub(crate) fn is_promoted(standby_path: &Path) -> bool {
    IS_PROMOTED.load(Ordering::Relaxed)
        || (matches!(standby_path.try_exists(), Ok(false))
            && standby_path.parent().is_some_and(Path::exists))
}

/// Returns the directory that the agent shares with its workers, or `None` outside a worker.
pub(crate) fn get_agent_directory() -> Option<PathBuf> {
    Path::new(&env::var_os(environment::LAST_OPEN_FILE)?).parent().map(Path::to_owned)
}

fn open_record_file(flags: OFlags) -> Option<OwnedFd> {
    let path = env::var_os(environment::LAST_OPEN_FILE)?;
    // Another user can create the path once the directory of the agent has been removed.
    let flags = flags | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    rustix::fs::open(&path, flags, Mode::from_raw_mode(0o644)).ok()
}

/// Leaves the `open` or `finish` that `session` has just completed for the other handles and the exit report of
/// this worker, by which restored servers notice that they lack it.
pub(crate) fn report_open(session: &Session) {
    let options = session.options();
    if options.worker.is_none() || options.mode == OpenMode::ReadOnlyReplay {
        return;
    }
    // `check_agent_directory` has warned if the directory is not writable.
    let Some(file) = open_record_file(OFlags::WRONLY | OFlags::CREATE) else { return };
    let record = OpenRecord {
        process: session.process_id(),
        // Only its promotion starts the incarnation of a standby.
        incarnation: Incarnation(session.incarnation().0 - u64::from(session.is_standby())),
        space: session.space_id(),
        name_hash: OpenRecord::hash_name(&options.space, &options.name),
        is_finished: session.is_finished(),
        has_opened_own_process: options.assignment.is_some(),
    };
    let _ = rustix::io::pwrite(&file, &record.to_bytes(), 0);
    if record.has_opened_own_process {
        let _ = rustix::io::pwrite(&file, &[1], OpenRecord::ENCODED_LENGTH as u64);
    }
}

/// Returns the last record of [`report_open`] in any OS process of this worker.
pub(crate) fn read_last_open() -> Option<OpenRecord> {
    let file = open_record_file(OFlags::RDONLY)?;
    (0..MAX_RECORD_READ_COUNT).find_map(|_| {
        let mut bytes = [0; OpenRecord::ENCODED_LENGTH + 1];
        let length = rustix::io::pread(&file, &mut bytes, 0).ok()?;
        OpenRecord::from_bytes(&bytes[..length])
    })
}

/// Tells the shim and the other handles of this worker that it has been promoted.
pub(crate) fn report_promotion() {
    let Some(path) = env::var_os(environment::STANDBY_FILE) else { return };
    // Another handle or program of this worker may have removed the file already.
    if let Err(cause) = fs::remove_file(&path)
        && !is_promoted(path.as_ref())
    {
        print_warning(&format!("{PROMOTION_WARNING} {path:?}: {cause}; {BIND_ADVICE}"));
    }
    IS_PROMOTED.store(true, Ordering::Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn socket_of_another_user_is_refused() {
        let user_id = rustix::process::geteuid().as_raw();
        assert!(check_agent_user(user_id).is_ok() && check_agent_user(user_id + 12345).is_err());
    }
}
