//! Finds the file that a download or a publication would replace, and prepares its replacement.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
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

/// Gives `file`, which is to replace `original`, the group and the mode of that. If this user is not in
/// that group, the group that `file` has instead gets no more access than all other users.
pub(crate) fn copy_access(original: &Metadata, file: &File) -> io::Result<()> {
    let mut mode = original.mode() & 0o7777;
    if file.metadata()?.gid() != original.gid() && fchown(file, None, Some(original.gid())).is_err()
    {
        mode &= !0o2070 | (mode & 0o7) << 3;
    }
    file.set_permissions(Permissions::from_mode(mode))
}

/// Makes `path`, the new name of `file`, durable.
pub fn sync_name(file: &File, path: &Path) -> io::Result<()> {
    match File::open(path.parent().unwrap_or(path)) {
        // A user may be allowed to write a directory, but not to read it.
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => Ok(rustix::fs::syncfs(file)?),
        directory => directory?.sync_all(),
    }
}
