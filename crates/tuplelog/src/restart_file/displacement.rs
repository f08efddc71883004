//! Keeps the files that a restore must not delete, under another name.

use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::session_driver::report_warning;

const COMPARED_BLOCK_BYTES: usize = 256 << 10;

/// Moves the canonical `destination` aside, unless `staged_path`, which is to replace it, has all its contents.
/// The caller has found no proof that the restoring process wrote it.
pub(crate) fn displace_foreign_path(destination: &Path, staged_path: &Path) -> io::Result<()> {
    if !destination.try_exists()? || is_contained(destination, staged_path).unwrap_or(false) {
        return Ok(());
    }
    displace_with_warning(destination)
}

/// Returns whether `path` is a symbolic link to a file that was last written before the link was made. No program has
/// written it through that link, so it may be an input that others share.
pub(super) fn is_link_to_input(path: &Path) -> bool {
    let (Ok(link), Ok(file)) = (path.symlink_metadata(), path.metadata()) else { return false };
    link.is_symlink()
        && file.is_file()
        && (file.mtime(), file.mtime_nsec()) < (link.mtime(), link.mtime_nsec())
}

/// Returns whether a restore of `staged_path` through `path` would change what may be such an input.
pub(super) fn would_change_input(path: &Path, destination: &Path, staged_path: &Path) -> bool {
    is_link_to_input(path) && !is_contained(destination, staged_path).unwrap_or(false)
}

fn displace_with_warning(destination: &Path) -> io::Result<()> {
    let displaced_path = displace_path(destination)?;
    // The rename must be durable before the lock file names the new owner.
    File::open(destination.parent().unwrap_or(destination))?.sync_all()?;
    report_warning(&format!(
        "{destination:?} differs from the state that this process starts from, and may be that of \
         another job; it is now {displaced_path:?}"
    ));
    Ok(())
}

/// Renames `path` to an unused `PATH.displaced-N`, and returns that.
pub(crate) fn displace_path(path: &Path) -> io::Result<PathBuf> {
    let is_directory = path.is_dir();
    for number in 1_u64.. {
        let mut name = path.as_os_str().to_owned();
        name.push(format!(".displaced-{number}"));
        let reservation =
            if is_directory { fs::create_dir(&name) } else { File::create_new(&name).map(drop) };
        match reservation {
            Err(cause) if cause.kind() == ErrorKind::AlreadyExists => continue,
            result => result?,
        }
        return move_path(path, name.as_ref()).map(|()| PathBuf::from(&name)).inspect_err(|_| {
            let _ = if is_directory { fs::remove_dir(&name) } else { fs::remove_file(&name) };
        });
    }
    unreachable!("a number is unused")
}

/// Like `fs::rename`. An overlay mount renames no directory of its lower layers, so the entries of one are moved
/// separately. After a crash in between, each entry has one of the two paths.
fn move_path(source: &Path, target: &Path) -> io::Result<()> {
    // A directory without write permission cannot get another parent either.
    let is_immovable = |cause: &io::Error| {
        cause.kind() == ErrorKind::CrossesDevices
            || cause.kind() == ErrorKind::PermissionDenied && source.parent() != target.parent()
    };
    match fs::rename(source, target) {
        Err(cause) if is_immovable(&cause) && source.symlink_metadata()?.is_dir() => {}
        result => return result,
    }
    let permissions = source.metadata()?.permissions();
    let _ = fs::set_permissions(source, Permissions::from_mode(permissions.mode() | 0o700));
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()? {
        move_path(&entry.path(), &target.join(entry.file_name()))?;
    }
    fs::set_permissions(target, permissions)?;
    fs::remove_dir(source)
}

/// Returns whether every byte and link below `old_path` is also below `new_path`. It follows no link.
fn is_contained(old_path: &Path, new_path: &Path) -> io::Result<bool> {
    let (old, new) = (old_path.symlink_metadata()?, new_path.symlink_metadata()?);
    if old.file_type() != new.file_type() {
        return Ok(false);
    }
    if old.is_symlink() {
        return Ok(fs::read_link(old_path)? == fs::read_link(new_path)?);
    }
    if old.is_file() {
        return Ok(old.len() == 0 || (old.len() == new.len() && are_equal(old_path, new_path)?));
    }
    for entry in fs::read_dir(old_path)? {
        let name = entry?.file_name();
        if !is_contained(&old_path.join(&name), &new_path.join(&name))? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The files have one length.
fn are_equal(first_path: &Path, second_path: &Path) -> io::Result<bool> {
    let mut first = BufReader::with_capacity(COMPARED_BLOCK_BYTES, File::open(first_path)?);
    let (mut second, mut buffer) = (File::open(second_path)?, vec![0; COMPARED_BLOCK_BYTES]);
    loop {
        let block = first.fill_buf()?;
        let length = block.len();
        second.read_exact(&mut buffer[..length])?;
        if length == 0 || *block != buffer[..length] {
            return Ok(length == 0);
        }
        first.consume(length);
    }
}
