//! The files in the directory of the agent, which a worker in a container may not see or change.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, fs, io};

use rustix::fs::Access;
use tuplelog_protocol::job::environment;

use crate::session_driver::report_warning;

pub(crate) const BIND_ADVICE: &str =
    "in a container, bind the --data-dir of the agent at the same path, writable";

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

/// Returns whether the agent or the shim may run as `user_id`. Another user can create the path of a socket
/// once the directory of the agent has been removed.
pub(crate) fn is_trusted_user(user_id: u32) -> bool {
    // A worker in a container may run as root. The owner of its cluster file controls it anyway.
    let owns_cluster_file = || {
        let metadata = env::var_os(environment::CLUSTER).and_then(|path| fs::metadata(path).ok());
        metadata.is_some_and(|metadata| metadata.uid() == user_id)
    };
    [0, rustix::process::geteuid().as_raw()].contains(&user_id) || owns_cluster_file()
}

/// Fails unless a socket of the user `user_id` may receive checkpoints.
pub(crate) fn check_agent_user(user_id: u32) -> io::Result<()> {
    if is_trusted_user(user_id) {
        return Ok(());
    }
    let message = format!("the socket of the agent belongs to user id {user_id}");
    if !HAS_WARNED.swap(true, Ordering::Relaxed) {
        report_warning(&format!("{message}, so this worker has no peer checkpoints"));
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Returns the directory that the agent shares with its workers, or `None` outside a worker.
pub(crate) fn get_agent_directory() -> Option<PathBuf> {
    Path::new(&env::var_os(environment::SHIM_SOCKET)?).parent().map(Path::to_owned)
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
