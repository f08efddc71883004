//! Checkpoints that are the contents of a file.
//!
//! A standby, a read-only replay and a fenced incarnation run the same program beside the live
//! incarnation. So a handle uses a path only while it holds the [`claim`] on it.
//!
//! Another job, such as a branch, may use the path before or after. So a restore deletes only what its own
//! process has left there, which the lock file records, and [displaces](displacement) anything else.

mod claim;
mod destination;
mod displacement;
mod file_lock;
mod initial_state;
mod lock_list;
mod mark;
mod predecessor_wait;
mod private_directory;
mod replay_paths;
mod restore;
mod stable_read;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_protocol::job::AssignmentId;

use self::claim::{Claimant, DirectoryClaim};
pub(crate) use self::destination::copy_access;
pub use self::destination::{resolve_destination, sync_name};
pub(crate) use self::displacement::{displace_foreign_path, displace_path};
use self::displacement::{is_link_to_input, would_change_input};
use self::initial_state::InitialRecord;
use self::lock_list::LockList;
pub(crate) use self::lock_list::SHARED_LIST_DIRECTORY;
pub(crate) use self::predecessor_wait::PredecessorWait;
use self::private_directory::PrivateDirectory;
use self::replay_paths::resolve_missing_path;
pub use self::stable_read::{RestartFileReader, read_restart_file};
pub(crate) use self::stable_read::{StableReader, WriterCheck};
use crate::restart_directory::LinkTargets;
use crate::session_driver::report_warning;
use crate::{ArgumentError, Error, Result};

/// Each claim has one of the 65,530 mappings that Linux allows a process by default, and a model may
/// use a new path for each checkpoint.
const MAX_CLAIM_COUNT: usize = 16_384;
/// A directory has lock files only while it contains one of this many most recently used paths, because
/// a program may remove its old restart directories with `rmdir`.
const RECENT_CLAIM_COUNT: usize = 8;
/// That of Linux.
const MAX_LINK_COUNT: usize = 40;

/// The restart files of one handle.
pub struct RestartFiles {
    claimant: Claimant,
    /// From the least recently used.
    claims: VecDeque<DirectoryClaim>,
    /// They are dropped after the lock files that they list.
    lock_lists: Vec<LockList>,
    private_directory: Option<PrivateDirectory>,
    /// Identifies the process in its lock files, among those of all clusters.
    owner_id: u64,
    /// Present in a read-only replay. They are canonical.
    writable_directories: Option<Vec<PathBuf>>,
    pub(crate) link_targets: LinkTargets,
    /// The [records](initial_state) of the restored paths.
    initial_records: Vec<InitialRecord>,
    is_worker: bool,
}

impl RestartFiles {
    /// `incarnation` is `None` unless the handle has fenced its predecessors.
    pub fn new(incarnation: Option<(ProcessId, Incarnation)>) -> Self {
        Self {
            claimant: Claimant::new(incarnation),
            claims: VecDeque::new(),
            lock_lists: Vec::new(),
            private_directory: None,
            owner_id: 0,
            writable_directories: None,
            link_targets: LinkTargets::default(),
            initial_records: Vec::new(),
            is_worker: false,
        }
    }

    /// `incarnation` is the one that the promotion would start.
    pub fn for_standby(incarnation: (ProcessId, Incarnation)) -> Self {
        Self { claimant: Claimant::for_standby(incarnation), ..Self::new(None) }
    }

    /// Names `worker` in the locks of the handle. It must precede every other call.
    pub(crate) fn with_worker(mut self, worker: Option<AssignmentId>) -> Self {
        self.claimant = worker.map_or(self.claimant, |worker| self.claimant.with_worker(worker));
        self.is_worker = worker.is_some();
        self
    }

    /// `identity` is the same in every incarnation of the process, and in no other process.
    pub(crate) fn with_owner(self, identity: &str) -> Self {
        Self { owner_id: xxhash_rust::xxh3::xxh3_64(identity.as_bytes()), ..self }
    }

    /// Makes the handle remove the lock files that crashes of `process` have left, if those incarnations
    /// gave the same `list_directory`. Each call adds a list.
    pub fn with_lock_list(mut self, process: ProcessId, list_directory: &Path) -> Self {
        self.lock_lists.push(LockList::new(list_directory, process, self.claimant));
        self
    }

    /// Records that the handle was not fenced before its restores, so that it leaves no lock file behind.
    pub fn confirm_restores(&mut self, has_checkpoint: bool) {
        self.claims.iter_mut().for_each(DirectoryClaim::confirm_restore);
        self.delete_initial_states_at_end(has_checkpoint);
    }

    /// Returns a path in a temporary directory that exists until `self` is dropped.
    pub fn create_private_path(&mut self) -> Result<PathBuf> {
        let directory = match self.private_directory.take() {
            Some(directory) => directory,
            None => {
                let directory =
                    PrivateDirectory::create(&std::env::temp_dir()).map_err(|cause| {
                        describe_error("create a directory in", &std::env::temp_dir(), &cause)
                    })?;
                self.link_targets.temporary_directories.push(directory.path().to_owned());
                directory
            }
        };
        Ok(self.private_directory.insert(directory).path().join("restart"))
    }

    /// Returns whether a fenced incarnation of the process, which may be paused, still has `path`.
    fn has_predecessor_lock(&self, path: &Path) -> bool {
        resolve_links(path, |_| Ok(()))
            .is_ok_and(|target| self.claimant.has_predecessor_lock(&target))
    }

    /// Claims `path` for a checkpoint.
    pub fn claim_path(&mut self, path: &Path) -> Result<()> {
        self.claim_if_writable(path, false)
    }

    /// Claims `path` for a restore that has nothing to write.
    pub fn claim_restore_path(&mut self, path: &Path) -> Result<()> {
        self.claim_if_writable(path, true)
    }

    fn claim_if_writable(&mut self, path: &Path, is_restore: bool) -> Result<()> {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        match resolve_links(path, |_| Ok(()))
            .and_then(|target| self.claim_target(&target, is_restore))
            .and_then(|()| match is_link_to_input(path) {
                false => self.record_owner(is_restore),
                // The program has written the file and then linked it. No restore has claimed that file.
                true if !is_restore && self.claimant.is_older_than_file(path) => {
                    self.record_owner(true)
                }
                true => Ok(()),
            }) {
            // No restore can replace a file in such a directory either.
            Err(cause)
                if matches!(cause.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem) =>
            {
                Ok(())
            }
            result => result.map_err(|cause| describe_error("use restart file", path, &cause)),
        }
    }

    /// Like [`Self::claim_restore_path`], for a file.
    pub(crate) fn claim_restore_file(&mut self, path: &Path) -> Result<()> {
        check_not_directory(path)
            .map_err(|cause| describe_error("use restart file", path, &cause))?;
        self.claim_restore_path(path)
    }

    /// Replaces the file that `path` names or links to. It keeps its permissions, and a new file
    /// gets 0600, which is never wider than those of the file that was stored. Missing directories
    /// are created: the program may have done that only on the machine of its last incarnation.
    pub fn write_file(&mut self, path: &Path, data: &[u8]) -> Result<()> {
        let mut write_target = || -> io::Result<()> {
            if crate::restart_directory::is_tree(data) {
                return Err(io::Error::other(
                    "the checkpoint is a directory; call `restore_directory`",
                ));
            }
            check_not_directory(path)?;
            let mut target = self.claim_destination(path)?;
            let mut file = stage_file(&target, data)?;
            if !self.is_owner()? {
                if would_change_input(path, &target, file.path()) {
                    target = self.claim_link(path, &target)?;
                    file = stage_file(&target, data)?;
                } else {
                    displace_foreign_path(&target, file.path())?;
                }
            }
            self.record_restore(file.path())?;
            file.persist(&target)?;
            Ok(())
        };
        write_target().map_err(|cause| describe_error("write restart file", path, &cause))
    }

    /// Claims the symbolic link `path` itself for a restore, which then leaves `target` to its other users.
    fn claim_link(&mut self, path: &Path, target: &Path) -> io::Result<PathBuf> {
        let cause =
            format!("links to {target:?}, which is older than the link and may be a shared input");
        // The live incarnation has a lock only for the target.
        if !self.claimant.is_writable() {
            return Err(io::Error::other(format!("it {cause}")));
        }
        let link = resolve_parent(path)?;
        self.claim_target(&link, true)?;
        report_warning(&format!("{link:?} {cause}, so the restored file replaces the link"));
        Ok(link)
    }

    /// Claims `path` for a restore, creates its missing parents, and returns it without links.
    pub(crate) fn claim_destination(&mut self, path: &Path) -> io::Result<PathBuf> {
        let target = resolve_links(path, create_directories)?;
        self.claim_target(&target, true).map(|()| target)
    }

    /// Must precede the rename of `staged_path` to the last claimed destination.
    pub(crate) fn record_restore(&mut self, staged_path: &Path) -> io::Result<()> {
        let metadata = fs::metadata(staged_path)?;
        self.claims.back_mut().map_or(Ok(()), |claim| claim.record_restore(&metadata))?;
        self.record_owner(true)
    }

    /// Returns whether the process is known to be the last one that has used the last claimed path.
    pub(crate) fn is_owner(&self) -> io::Result<bool> {
        let Some(claim) = self.claims.back() else { return Ok(false) };
        Ok(self.is_private(claim.path()) || claim.has_owner(self.owner_id)?)
    }

    fn record_owner(&mut self, is_restore: bool) -> io::Result<()> {
        let owner_id = self.owner_id;
        self.claims.back_mut().map_or(Ok(()), |claim| claim.record_owner(owner_id, is_restore))
    }

    /// `target` is canonical, so that all names of a file have one claim.
    fn claim_target(&mut self, target: &Path, is_restore: bool) -> io::Result<()> {
        if fs::metadata(target).is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir()) {
            return Err(io::Error::other("it is not a regular file"));
        }
        let index = self.claims.iter().rposition(|claim| claim.path() == target);
        let is_recent = index.is_some_and(|index| index + RECENT_CLAIM_COUNT >= self.claims.len());
        if !is_recent && !self.is_private(target) {
            self.lock_lists.iter_mut().for_each(|list| list.add_path(target, is_restore));
        }
        let claim = match index.and_then(|index| self.claims.remove(index)) {
            Some(claim) if claim.is_held() => claim,
            _ => DirectoryClaim::acquire(target.to_owned(), self.claimant)?,
        };
        self.claims.push_back(claim);
        if self.claims.len() > MAX_CLAIM_COUNT {
            self.claims.pop_front();
        }
        self.clean_old_directory();
        self.claims.back().map_or(Ok(()), DirectoryClaim::renew)
    }

    /// Returns whether the existing `directory` is a claimed restart directory, or is below one.
    pub(crate) fn is_in_claimed_directory(&self, directory: &Path) -> bool {
        !self.claims.is_empty()
            && (directory.canonicalize())
                .is_ok_and(|path| self.claims.iter().any(|claim| path.starts_with(claim.path())))
    }

    /// `target` is canonical.
    pub(crate) fn is_claimed(&self, target: &Path) -> bool {
        self.claims.iter().any(|claim| claim.path() == target)
    }

    pub(crate) fn is_private(&self, target: &Path) -> bool {
        let directory = self
            .private_directory
            .as_ref()
            .and_then(|directory| directory.path().canonicalize().ok());
        directory.is_some_and(|directory| target.starts_with(directory))
    }

    /// Removes the lock files from the directory, if any, that has just lost its last recent claim.
    fn clean_old_directory(&mut self) {
        let Some(index) = self.claims.len().checked_sub(RECENT_CLAIM_COUNT + 1) else { return };
        let directory = self.claims[index].path().parent().map(Path::to_owned);
        let is_in_directory =
            |claim: &DirectoryClaim| claim.path().parent() == directory.as_deref();
        if self.claims.range(index + 1..).any(is_in_directory) {
            return;
        }
        for claim in self.claims.iter_mut().filter(|claim| is_in_directory(claim)) {
            if self.claimant.is_writable() {
                claim.confirm_restore();
            }
            claim.remove_lock_file();
        }
        if self.claimant.is_writable() {
            self.delete_initial_states_in(directory.as_deref());
        }
    }
}

/// Writes `data` to a temporary file beside `target`, with the permissions of that.
fn stage_file(target: &Path, data: &[u8]) -> io::Result<tempfile::NamedTempFile> {
    let mut file = tempfile::NamedTempFile::new_in(target.parent().unwrap_or(target))?;
    if let Ok(metadata) = fs::metadata(target) {
        copy_access(&metadata, file.as_file())?;
    }
    file.write_all(data)?;
    crate::restart_directory::close_file(file.as_file().try_clone()?).map(|()| file)
}

/// Returns `path` with a canonical parent, which need not exist. Its last component may be a symbolic link.
pub(crate) fn resolve_parent(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(resolve_missing_path(parent)?.join(name)),
        _ => path.canonicalize(),
    }
}

fn check_not_directory(path: &Path) -> io::Result<()> {
    if path.is_dir() { Err(io::Error::other("it is not a regular file")) } else { Ok(()) }
}

/// Like `create_dir_all`, but also creates the target of a dangling symbolic link in `path`.
fn create_directories(path: &Path) -> io::Result<()> {
    // A cycle of links has another error, which ends the recursion.
    let is_dangling = |link: &&Path| {
        link.is_symlink() && link.metadata().is_err_and(|cause| cause.kind() == ErrorKind::NotFound)
    };
    // With a trailing slash, `path` would name the target of a symbolic link.
    if let Some(link) = path.components().as_path().ancestors().find(is_dangling) {
        create_directories(&link.with_file_name(fs::read_link(link)?))?;
    }
    fs::create_dir_all(path)
}

/// Like `canonicalize`, but the file need not exist. `prepare_parent` gets each directory on the way.
fn resolve_links(path: &Path, prepare_parent: fn(&Path) -> io::Result<()>) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return path.canonicalize();
        };
        prepare_parent(parent)?;
        let parent = parent.canonicalize()?;
        match fs::read_link(parent.join(name)) {
            Ok(target) => path = parent.join(target),
            Err(cause) if matches!(cause.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => {
                return Ok(parent.join(name));
            }
            Err(cause) => return Err(cause),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}

pub(crate) fn describe_error(action: &str, path: &Path, cause: &io::Error) -> Error {
    ArgumentError::Other(format!("cannot {action} {path:?}: {cause}")).into()
}
