//! Creates directories at paths that other users of the machine can predict.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// Creates `path` and its missing parents with `mode`, less the umask, and returns the canonical path.
///
/// Fails if another user owns a component of `path` that is in a world-writable directory, such as
/// `/tmp`. Any user can create that component first, and then replace everything below it.
pub fn create_trusted_directory(path: &Path, mode: u32) -> io::Result<PathBuf> {
    let absolute_path = std::path::absolute(path)?;
    fs::DirBuilder::new().recursive(true).mode(mode).create(&absolute_path)?;
    // A check before the creation would race with the other user.
    let canonical_path = absolute_path.canonicalize()?;
    absolute_path.ancestors().chain(canonical_path.ancestors()).try_for_each(check_owner)?;
    Ok(canonical_path)
}

fn check_owner(path: &Path) -> io::Result<()> {
    let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(()) };
    // With a trailing slash, `path` would name the target of a symbolic link.
    let owner_id = parent.join(name).symlink_metadata()?.uid();
    if is_owner_trusted(owner_id, &parent.metadata()?) {
        return Ok(());
    }
    let message = format!(
        "{path:?} belongs to user id {owner_id}, and any user can create it in {parent:?}; choose \
         another directory, or change its owner"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

fn is_owner_trusted(owner_id: u32, parent: &Metadata) -> bool {
    let is_world_writable = parent.mode() & 0o002 != 0;
    !is_world_writable || [0, rustix::process::geteuid().as_raw(), parent.uid()].contains(&owner_id)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, lchown, symlink};

    use super::*;

    fn create_parent(mode: u32) -> tempfile::TempDir {
        let parent = tempfile::tempdir().unwrap();
        fs::set_permissions(&parent, fs::Permissions::from_mode(mode)).unwrap();
        parent
    }

    #[test]
    fn another_user_is_trusted_unless_the_parent_is_world_writable() {
        let other_id = rustix::process::geteuid().as_raw() + 1;
        for (mode, expected) in [(0o755, true), (0o775, true), (0o777, false), (0o1777, false)] {
            let metadata = create_parent(mode).path().metadata().unwrap();
            assert_eq!(is_owner_trusted(other_id, &metadata), expected, "{mode:o}");
        }
    }

    #[test]
    fn ancestor_link_and_link_target_of_another_user_are_refused() {
        let parent = create_parent(0o1777);
        let create = |name| create_trusted_directory(&parent.path().join(name), 0o700);
        for (link, target) in [("foreign-link", "own"), ("own-link", "foreign")] {
            let target_path = create(target).unwrap();
            symlink(target, parent.path().join(link)).unwrap();
            assert_eq!(create(link).unwrap(), target_path);
        }
        // Only root can change the owner.
        if rustix::process::geteuid().is_root() {
            for name in ["foreign", "foreign-link"] {
                lchown(parent.path().join(name), Some(12345), None).unwrap();
            }
            for name in ["foreign", "foreign/data", "foreign-link", "foreign-link/", "own-link"] {
                assert!(create(name).is_err(), "{name}");
            }
            create("own/data").unwrap();
        }
    }
}
