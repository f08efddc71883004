//! A file that lists the paths for which a process has lock files, so that its next incarnation can remove
//! those that a crash has left.
//!
//! The program may remove each directory that it has used. So the list is in their common ancestor, and a
//! successor looks for it in the ancestors of its own paths. It only serves the cleanup: its errors fail no call.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::ProcessId;

use super::RECENT_CLAIM_COUNT;
use super::claim::{Claimant, list_locked_paths, remove_stale_lock_file};

pub(super) struct LockList {
    claimant: Claimant,
    file_name: String,
    /// Of all paths that have been added.
    common_ancestor: Option<PathBuf>,
    list_path: Option<PathBuf>,
    /// The paths of earlier incarnations whose lock files were still locked.
    inherited_paths: BTreeSet<PathBuf>,
    added_count: usize,
    /// The `added_count` at which the list is rewritten without its obsolete entries.
    next_compaction: usize,
}

impl LockList {
    pub fn new(process: ProcessId, claimant: Claimant) -> Self {
        Self {
            claimant,
            file_name: format!(".tuplelog-locks-{}", process.0),
            common_ancestor: None,
            list_path: None,
            inherited_paths: BTreeSet::new(),
            added_count: 0,
            next_compaction: 0,
        }
    }

    /// Must precede the creation of the lock file of `path`, which is canonical.
    pub fn add_path(&mut self, path: &Path, is_restore: bool) {
        self.added_count += 1;
        let mut old_lists = Vec::new();
        if self.added_count <= RECENT_CLAIM_COUNT {
            old_lists.extend(self.list_locations(path));
            old_lists
                .retain(|it| Some(it) != self.list_path.as_ref() && self.inherit_paths(it).is_ok());
        }
        self.remove_inherited_lock_files();
        let ancestor = match &self.common_ancestor {
            Some(previous) => path.ancestors().find(|ancestor| previous.starts_with(ancestor)),
            // A successor restores into this path too, and so finds its lock file without a list.
            None if is_restore && self.inherited_paths.is_empty() => Some(path),
            None if path.parent() == std::env::current_dir().ok().as_deref() => path.parent(),
            None => path.ancestors().nth(2),
        };
        // The next successor must be able to find the inherited paths too.
        let old_directory = old_lists.last().and_then(|list_path| list_path.parent());
        let ancestor = ancestor.into_iter().chain(old_directory).min().map(Path::to_owned);
        if ancestor != self.common_ancestor
            || !old_lists.is_empty()
            || self.added_count >= self.next_compaction
            || self.append_path(path).is_err()
        {
            self.common_ancestor = ancestor;
            old_lists.extend(self.list_path.take());
            self.write_list(path);
            for old_list in old_lists.iter().filter(|&it| Some(it) != self.list_path.as_ref()) {
                let _ = fs::remove_file(old_list);
            }
        }
    }

    /// Returns where a list can be for `path`, from its directory up to the top of its file system.
    fn list_locations(&self, path: &Path) -> Vec<PathBuf> {
        let get_device = |directory: &Path| Some(fs::metadata(directory).ok()?.dev());
        let device = path.parent().and_then(get_device);
        (path.ancestors().skip(1))
            .take_while(|directory| directory.parent().is_some() && get_device(directory) == device)
            .map(|directory| directory.join(&self.file_name))
            .collect()
    }

    fn inherit_paths(&mut self, list_path: &Path) -> io::Result<()> {
        let mut bytes = Vec::new();
        open_list(list_path, File::options().read(true))?.read_to_end(&mut bytes)?;
        let entries = bytes.split(|&byte| byte == 0).filter(|entry| !entry.is_empty());
        self.inherited_paths.extend(entries.map(|entry| OsStr::from_bytes(entry).into()));
        Ok(())
    }

    fn remove_inherited_lock_files(&mut self) {
        self.inherited_paths.retain(|path| remove_stale_lock_file(path, self.claimant).is_err());
    }

    fn append_path(&self, path: &Path) -> io::Result<()> {
        let list_path = self.list_path.as_ref().ok_or(io::ErrorKind::NotFound)?;
        open_list(list_path, File::options().append(true))?.write_all(&encode_entry(path))
    }

    /// Writes the whole list to the first writable directory from the common ancestor down to `new_path`.
    fn write_list(&mut self, new_path: &Path) {
        let mut paths = list_locked_paths(self.claimant);
        paths.extend(self.inherited_paths.iter().cloned().chain([new_path.to_owned()]));
        self.next_compaction = self.added_count + paths.len();
        let bytes = Vec::from_iter(paths.iter().flat_map(|path| encode_entry(path)));
        let write_file = |list_path: &Path| {
            let mut file = open_list(list_path, File::options().write(true).create(true))?;
            file.write_all(&bytes)?;
            file.set_len(bytes.len() as u64)
        };
        let Some(ancestor) = &self.common_ancestor else { return };
        let mut locations = self.list_locations(new_path).into_iter().rev();
        self.list_path = locations.find(|it| it.starts_with(ancestor) && write_file(it).is_ok());
    }
}

impl Drop for LockList {
    fn drop(&mut self) {
        self.remove_inherited_lock_files();
        if let Some(list_path) = self.list_path.as_ref().filter(|_| self.inherited_paths.is_empty())
        {
            let _ = fs::remove_file(list_path);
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
