//! Creates a stored tree beside its destination, and renames it when it is complete.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT};
pub use tuplelog_transport::remove_tree;

use super::index::{Entry, EntryKind, Index};
use super::links::LinkTargets;
use super::name_path;
use crate::restart_file::displace_path;
use crate::session_driver::report_warning;

/// A tree that has yet to get its name. A drop deletes it.
pub(super) struct StagedTree {
    path: PathBuf,
    destination: PathBuf,
    entries: Vec<Entry>,
}

impl StagedTree {
    /// The caller has claimed the canonical `destination`, so other staged trees are those of crashes.
    pub fn extract(destination: PathBuf, mut reader: impl BufRead) -> io::Result<Self> {
        let name = destination.file_name().unwrap_or_default();
        let prefix = OsString::from_iter([".".as_ref(), name, ".tuplelog-restore-".as_ref()]);
        let parent = destination.parent().unwrap_or(&destination);
        for entry in fs::read_dir(parent)?.flatten() {
            if entry.file_name().as_bytes().starts_with(prefix.as_bytes()) {
                let _ = remove_tree(&entry.path());
            }
        }
        let Index { entries, header, extents } = Index::read_header(&mut reader)?;
        let path = (tempfile::Builder::new().prefix(&prefix))
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?
            .keep();
        let tree = Self { path, destination, entries };
        let (mut extents, mut offset) = (extents.iter(), header.len() as u64);
        for entry in &tree.entries[1..] {
            let path = tree.path.join(entry.get_path());
            let result = match &entry.kind {
                EntryKind::Directory => DirBuilder::new().mode(0o700).create(path),
                EntryKind::File { length } => {
                    let extent = extents.next().expect("each file has an extent");
                    let padding = extent.start - std::mem::replace(&mut offset, extent.end);
                    copy_bytes(&mut reader, &mut io::sink(), padding)
                        .and_then(|()| write_file(&path, &mut reader, *length))
                }
                EntryKind::SymbolicLink { target } => symlink(OsStr::from_bytes(target), path),
                EntryKind::HardLink { index } => {
                    fs::hard_link(tree.path.join(tree.entries[*index].get_path()), path)
                }
            };
            result.map_err(|cause| name_path(entry.get_path(), &cause))?;
        }
        if reader.read(&mut [0])? != 0 {
            return Err(io::Error::other("the checkpoint is longer than its index says"));
        }
        // A directory may become read-only, and each new entry has changed its time.
        for entry in tree.entries.iter().rev() {
            set_attributes(&tree.path.join(entry.get_path()), entry)
                .map_err(|cause| name_path(entry.get_path(), &cause))?;
        }
        Ok(tree)
    }

    pub fn check_links(&self, targets: &mut LinkTargets) -> io::Result<()> {
        targets.check_restored_links(&self.path, &self.entries)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives the tree its name, unless a file or a directory with contents has that.
    pub fn create_destination(self) -> io::Result<()> {
        fs::rename(&self.path, &self.destination)
    }

    /// Gives the tree its name. Of an existing directory it deletes only what the tree has a version of, and
    /// keeps the rest beside it. In between, the destination is missing.
    pub fn replace_destination(self) -> io::Result<()> {
        if !self.destination.try_exists()? {
            return self.create_destination();
        }
        let displaced_path = displace_path(&self.destination)?;
        fs::rename(&self.path, &self.destination)?;
        if remove_replaced(&displaced_path, &self.destination).is_err() {
            report_warning(&format!(
                "{:?} had files that the checkpoint lacks; they are now in {displaced_path:?}",
                self.destination
            ));
        }
        Ok(())
    }
}

impl Drop for StagedTree {
    fn drop(&mut self) {
        let _ = remove_tree(&self.path);
    }
}

fn write_file(path: &Path, reader: &mut impl BufRead, length: u64) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    copy_bytes(reader, &mut file, length)?;
    super::close_file(file)
}

/// `io::copy` would pass the bytes through a buffer of 8 KiB.
fn copy_bytes(reader: &mut impl BufRead, writer: &mut impl Write, length: u64) -> io::Result<()> {
    let mut reader = reader.take(length);
    while reader.limit() > 0 {
        let block = reader.fill_buf()?;
        let block_length = block.len();
        if block_length == 0 {
            return Err(io::Error::other("the checkpoint is shorter than its index says"));
        }
        writer.write_all(block)?;
        reader.consume(block_length);
    }
    Ok(())
}

fn set_attributes(path: &Path, entry: &Entry) -> io::Result<()> {
    let (tv_sec, nanoseconds) = entry.modified_at;
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec, tv_nsec: nanoseconds.into() },
    };
    rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    match entry.kind {
        EntryKind::SymbolicLink { .. } | EntryKind::HardLink { .. } => Ok(()),
        _ => fs::set_permissions(path, Permissions::from_mode(entry.mode)),
    }
}

/// Deletes the files below `old_path` that `new_path` has too, and the directories that this leaves empty.
/// It follows no link, and fails if anything remains.
fn remove_replaced(old_path: &Path, new_path: &Path) -> io::Result<()> {
    let is_directory = |path: &Path| path.symlink_metadata().map(|metadata| metadata.is_dir());
    match (is_directory(old_path)?, is_directory(new_path)?) {
        (false, false) => fs::remove_file(old_path),
        (true, true) => {
            let _ = fs::set_permissions(old_path, Permissions::from_mode(0o700));
            for entry in fs::read_dir(old_path)? {
                let name = entry?.file_name();
                let _ = remove_replaced(&old_path.join(&name), &new_path.join(&name));
            }
            fs::remove_dir(old_path)
        }
        _ => Err(ErrorKind::AlreadyExists.into()),
    }
}
