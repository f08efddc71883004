//! Creates directories at paths that other users of the machine can predict, and keeps them.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

const PRIVATE_MODE: u32 = 0o700;
const GROUP_WRITABLE: u32 = 0o020;
const WORLD_WRITABLE: u32 = 0o002;
const SEARCHABLE_BY_OTHERS: u32 = 0o011;
const STICKY: u32 = 0o1000;

/// Creates `path` and its missing parents with `mode`, less the umask, and returns the canonical path.
///
/// Fails if another user owns a component of `path` that is in a world-writable directory, such as
/// `/tmp`. Any user can create that component first, and then replace everything below it.
///
/// Unless `mode` is world-writable, it also fails if any user can rename a component of `path`, or
/// create files in it. The sticky bit in `mode` accepts the latter for a directory such as `/tmp`.
/// With mode 0700, it fails if a group of other users can write `path`.
///
/// These errors have the kind `PermissionDenied` and no OS error code.
pub fn create_trusted_directory(path: &Path, mode: u32) -> io::Result<PathBuf> {
    let absolute_path = std::path::absolute(path)?;
    if mode & WORLD_WRITABLE == 0 {
        check_permissions(&absolute_path, mode)?;
    }
    if mode == PRIVATE_MODE {
        check_group(&absolute_path)?;
    }
    let creation = fs::DirBuilder::new().recursive(true).mode(mode).create(&absolute_path);
    check_owners(&absolute_path, creation, None)
}

/// Creates `path` with mode 0755 for the user `owner_id`, who may also have created it. Fails as
/// [`create_trusted_directory`] does if a third user owns a component.
pub fn create_directory_for_user(path: &Path, owner_id: u32) -> io::Result<PathBuf> {
    let absolute_path = std::path::absolute(path)?;
    let creation = fs::DirBuilder::new().recursive(true).mode(0o755).create(&absolute_path);
    check_owners(&absolute_path, creation, Some(owner_id))
}

/// A check before the `creation` would race with the other user, who may also have made it fail.
fn check_owners(
    path: &Path,
    creation: io::Result<()>,
    trusted_id: Option<u32>,
) -> io::Result<PathBuf> {
    let is_checked = |path: &&Path| creation.is_ok() || path.symlink_metadata().is_ok();
    path.ancestors().filter(is_checked).try_for_each(|path| check_owner(path, trusted_id))?;
    creation?;
    let canonical_path = path.canonicalize()?;
    canonical_path.ancestors().try_for_each(|path| check_owner(path, trusted_id))?;
    Ok(canonical_path)
}

/// A group that has the id of its user is private by convention, and umask 002 lets it write.
fn check_group(path: &Path) -> io::Result<()> {
    let Ok(metadata) = path.metadata() else { return Ok(()) };
    let (user_id, group_id) = (rustix::process::geteuid().as_raw(), metadata.gid());
    let is_private = group_id == user_id && group_id == rustix::process::getegid().as_raw();
    if metadata.mode() & GROUP_WRITABLE == 0 || is_private {
        return Ok(());
    }
    let message =
        format!("group id {group_id} can replace the files in {path:?}; run `chmod g-w` on it");
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Checks the existing part of the absolute `path`, with and without its links resolved.
pub(crate) fn check_permissions(path: &Path, mode: u32) -> io::Result<()> {
    let get_mode = |path: &Path| Some(path.metadata().ok()?.mode());
    let is_renamable = |mode| mode & (WORLD_WRITABLE | STICKY) == WORLD_WRITABLE;
    let is_refused =
        |own_mode: u32| own_mode & WORLD_WRITABLE != 0 && own_mode & mode & STICKY == 0;
    let is_reachable = |directory: &Path| {
        directory.ancestors().filter_map(get_mode).all(|mode| mode & SEARCHABLE_BY_OTHERS != 0)
    };
    let existing = path.ancestors().filter_map(|ancestor| ancestor.canonicalize().ok());
    let open_ancestor = (existing
        .flat_map(|path| Vec::from_iter(path.ancestors().map(Path::to_owned))))
    .find(|directory| get_mode(directory).is_some_and(is_renamable) && is_reachable(directory));
    let own = get_mode(path).is_some_and(is_refused).then(|| path.to_owned());
    let Some(directory) = own.or(open_ancestor) else { return Ok(()) };
    let message = format!(
        "any user can replace or add files in {directory:?}; run `chmod o-w` on it, or choose \
         another directory than {path:?}"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Fails if any user can write the file at `path`.
pub(crate) fn check_file_permissions(path: &Path) -> io::Result<()> {
    if path.metadata().is_ok_and(|metadata| metadata.mode() & WORLD_WRITABLE != 0) {
        let message = format!("any user can write {path:?}; run `chmod o-w` on it");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

/// Fails if any user can write the file at `path`, or replace it or a directory above it. Modes below a
/// directory that other users cannot search do not matter.
pub(crate) fn check_replaceable_file(path: &Path) -> io::Result<()> {
    // The reader of the file reports a missing one.
    let Ok(canonical_path) = path.canonicalize() else { return Ok(()) };
    let mut paths = vec![canonical_path, std::path::absolute(path)?];
    paths.dedup();
    paths.iter().try_for_each(|path| check_reachable_components(path))
}

fn check_reachable_components(path: &Path) -> io::Result<()> {
    for directory in Vec::from_iter(path.ancestors().skip(1)).into_iter().rev() {
        let mode = directory.metadata()?.mode();
        if mode & SEARCHABLE_BY_OTHERS == 0 {
            return Ok(());
        }
        if mode & (WORLD_WRITABLE | STICKY) == WORLD_WRITABLE {
            let message =
                format!("any user can replace the files in {directory:?}; run `chmod o-w` on it");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
    }
    check_file_permissions(path).and_then(|()| check_owner(path, None))
}

/// Sets the times of `path` to the present, so that no cleaner of temporary files deletes it for its age.
pub fn touch_file(path: &Path) -> io::Result<()> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

fn check_owner(path: &Path, trusted_id: Option<u32>) -> io::Result<()> {
    let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(()) };
    // With a trailing slash, `path` would name the target of a symbolic link.
    let owner_id = parent.join(name).symlink_metadata()?.uid();
    if trusted_id == Some(owner_id) || is_owner_trusted(owner_id, &parent.metadata()?) {
        return Ok(());
    }
    let message = format!(
        "{path:?} belongs to user id {owner_id}, and any user can create it in {parent:?}; choose \
         another directory, or change its owner"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

fn is_owner_trusted(owner_id: u32, parent: &Metadata) -> bool {
    let is_world_writable = parent.mode() & WORLD_WRITABLE != 0;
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
    fn directory_that_any_user_can_rename_is_refused_before_it_is_created() {
        for (outer_mode, mode, is_accepted) in [
            (0o755, 0o777, false),
            (0o755, 0o1777, true),
            (0o755, 0o775, true),
            (0o700, 0o777, true),
        ] {
            let outer = create_parent(outer_mode);
            let (shared, link) = (outer.path().join("shared"), outer.path().join("link"));
            fs::create_dir_all(shared.join("own")).unwrap();
            fs::set_permissions(&shared, fs::Permissions::from_mode(mode)).unwrap();
            symlink("shared/own", &link).unwrap();
            for path in [shared.join("data"), shared.join("own/data"), link.join("a/b")] {
                let result = create_trusted_directory(&path, 0o700);
                assert_eq!((result.is_ok(), path.exists()), (is_accepted, is_accepted), "{path:?}");
            }
            create_trusted_directory(&shared.join("output"), 0o777).unwrap();
        }
    }

    #[test]
    fn private_directory_that_a_shared_group_can_write_is_refused() {
        let directory = create_parent(0o770);
        // Only root can choose any group.
        if lchown(&directory, None, Some(12345)).is_ok() {
            let error = create_trusted_directory(directory.path(), 0o700).unwrap_err();
            assert!(error.to_string().contains("chmod g-w"), "{error}");
            create_trusted_directory(directory.path(), 0o755).unwrap();
            create_trusted_directory(&directory.path().join("data"), 0o700).unwrap();
        }
    }

    #[test]
    fn directory_in_which_any_user_can_create_files_is_refused_unless_it_may_be_shared() {
        let directory = create_parent(0o1777);
        for (mode, is_accepted) in [(0o700, false), (0o755, false), (0o1700, true), (0o777, true)] {
            assert_eq!(create_trusted_directory(directory.path(), mode).is_ok(), is_accepted);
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
