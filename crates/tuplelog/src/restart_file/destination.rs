//! Finds the file that a download or a publication would replace.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::resolve_links;

/// Returns the canonical path of the regular or missing file that `path` names or links to.
pub fn resolve_destination(path: &Path) -> io::Result<PathBuf> {
    // The kernel follows the links here, and so applies `fs.protected_symlinks`.
    let is_replaceable = match path.metadata() {
        Err(cause) if cause.kind() == ErrorKind::NotFound => {
            !path.as_os_str().as_encoded_bytes().ends_with(b"/")
        }
        result => result?.is_file(),
    };
    if !is_replaceable {
        return Err(io::Error::other("it is not a regular file"));
    }
    resolve_links(path, check_not_in_procfs)
}

/// A rename would detach the file from the descriptor that `/dev/stdout` names, and discard what it had.
fn check_not_in_procfs(directory: &Path) -> io::Result<()> {
    if rustix::fs::statfs(directory)
        .is_ok_and(|status| status.f_type == rustix::fs::PROC_SUPER_MAGIC)
    {
        return Err(io::Error::other(
            "it names a file descriptor; give the path of a regular file",
        ));
    }
    Ok(())
}
