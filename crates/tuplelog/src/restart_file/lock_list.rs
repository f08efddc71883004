//! A file that lists the paths for which a process has lock files, so that its next incarnation can remove
//! those that a crash has left.
//!
//! The program may list or remove any of its directories, even `TMPDIR`, so one list is in that of the agent.
//! Another is in the rendezvous directory, for a successor on another agent or without one.
//! A list only serves the cleanup: its errors fail no call.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::{Digest, ProcessId};

use super::claim::{Claimant, list_locked_paths, remove_stale_lock_file};

/// The lists have a directory of their own, because every client lists the rendezvous directory.
pub(crate) const SHARED_LIST_DIRECTORY: &str = "lock-lists";

pub(super) struct LockList {
    claimant: Claimant,
    list_path: PathBuf,
    /// The paths of earlier incarnations whose lock files were still locked.
    inherited_paths: BTreeSet<PathBuf>,
    added_count: usize,
    /// The `added_count` at which the list is rewritten without its obsolete entries.
    next_compaction: usize,
}

impl LockList {
    pub fn new(directory: &Path, process: ProcessId, claimant: Claimant) -> Self {
        // The processes of different clusters can have one id.
        let working_directory = std::env::current_dir().unwrap_or_default();
        let digest =
            u128::from_le_bytes(Digest::compute(working_directory.as_os_str().as_bytes()).0);
        Self {
            claimant,
            list_path: directory.join(format!(".tuplelog-locks-{}-{digest:032x}", process.0)),
            inherited_paths: BTreeSet::new(),
            added_count: 0,
            next_compaction: 0,
        }
    }

    /// Must precede the creation of the lock file of `path`, which is canonical.
    pub fn add_path(&mut self, path: &Path, is_restore: bool) {
        self.added_count += 1;
        if self.added_count == 1 {
            let _ = self.inherit_paths();
        }
        // The handle takes that lock file over, with its owner.
        self.inherited_paths.remove(path);
        self.remove_inherited_lock_files();
        // A successor restores into this path too, and so finds its lock file without a list.
        if self.added_count == 1 && is_restore {
            return;
        }
        if self.added_count >= self.next_compaction || self.append_path(path).is_err() {
            let _ = self.write_list(path);
        }
    }

    fn inherit_paths(&mut self) -> io::Result<()> {
        let mut bytes = Vec::new();
        open_list(&self.list_path, File::options().read(true))?.read_to_end(&mut bytes)?;
        let entries = bytes.split(|&byte| byte == 0).filter(|entry| !entry.is_empty());
        self.inherited_paths.extend(entries.map(|entry| OsStr::from_bytes(entry).into()));
        Ok(())
    }

    fn remove_inherited_lock_files(&mut self) {
        self.inherited_paths.retain(|path| remove_stale_lock_file(path, self.claimant).is_err());
    }

    fn append_path(&self, path: &Path) -> io::Result<()> {
        open_list(&self.list_path, File::options().append(true))?.write_all(&encode_entry(path))
    }

    fn write_list(&mut self, new_path: &Path) -> io::Result<()> {
        let mut paths = list_locked_paths(self.claimant);
        paths.extend(self.inherited_paths.iter().cloned().chain([new_path.to_owned()]));
        self.next_compaction = self.added_count + paths.len();
        let bytes = Vec::from_iter(paths.iter().flat_map(|path| encode_entry(path)));
        if let Some(directory) =
            self.list_path.parent().filter(|parent| parent.ends_with(SHARED_LIST_DIRECTORY))
        {
            let _ = DirBuilder::new().mode(0o700).create(directory);
        }
        let mut file = open_list(&self.list_path, File::options().write(true).create(true))?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)
    }
}

impl Drop for LockList {
    fn drop(&mut self) {
        self.remove_inherited_lock_files();
        if self.added_count > 0 && self.inherited_paths.is_empty() {
            let _ = fs::remove_file(&self.list_path);
        }
    }
}

fn encode_entry(path: &Path) -> Vec<u8> {
    [path.as_os_str().as_bytes(), &[0]].concat()
}

/// Accepts only a regular file of this user, because others may be able to write to its directory.
fn open_list(list_path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let file = options.mode(0o600).custom_flags(flags).open(list_path)?;
    let metadata = file.metadata()?;
    let is_own = metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw();
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}
