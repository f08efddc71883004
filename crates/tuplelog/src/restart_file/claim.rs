//! The exclusive use of a path by one handle.
//!
//! Between OS processes it is a [`FileLock`] on a file beside the path. Within one, it is a table entry.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;

use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_transport::touch_file;

use super::file_lock::{COMMON_OFFSET, FileLock, LockHolder};
use super::mark::{MARK_BYTES, RestoreMark};
use crate::fork::{ProcessLocal, defer_fork};

const REMEDY: &str = "use the restart path of the process, which is private to its handle";
/// The low bits of an id of a [`LockHolder`] are the incarnation or the epoch, and the others are the process.
const INCARNATION_BIT_COUNT: u32 = 24;

/// The claims of this OS process, each with its lock file unless that has been removed.
type ClaimTable = BTreeMap<PathBuf, (Claimant, Option<FileLock>)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Claimant {
    token: u64,
    incarnation: Option<(ProcessId, Incarnation)>,
    /// Identifies its locks to other OS processes.
    holder: LockHolder,
    opened_at: SystemTime,
}

impl Claimant {
    pub fn new(incarnation: Option<(ProcessId, Incarnation)>) -> Self {
        let token = getrandom::u64().expect("the operating system provides random numbers");
        let handle_id =
            incarnation.map_or(0, |(id, incarnation)| encode_holder_id(id, incarnation.0));
        let holder = LockHolder { handle_id, worker_id: 0 };
        Self { token, incarnation, holder, opened_at: SystemTime::now() }
    }

    pub fn with_worker(mut self, worker: AssignmentId) -> Self {
        self.holder.worker_id = encode_holder_id(worker.process, worker.epoch.0);
        self
    }

    /// The locks of a standby outlast its promotion, so they name the `incarnation` that it would start.
    pub fn for_standby(incarnation: (ProcessId, Incarnation)) -> Self {
        Self { incarnation: None, ..Self::new(Some(incarnation)) }
    }

    pub fn is_writable(self) -> bool {
        self.incarnation.is_some()
    }

    /// Returns whether an earlier incarnation, or any handle of a worker that this one has replaced, has
    /// locked the canonical `path` in another OS process. A standby has a later epoch than the live worker.
    pub fn has_predecessor_lock(self, path: &Path) -> bool {
        let is_earlier = |id: i64, own_id: i64| {
            ((own_id >> INCARNATION_BIT_COUNT << INCARNATION_BIT_COUNT) + 1..own_id).contains(&id)
        };
        let is_predecessor = |other: LockHolder| {
            self.is_writable()
                && (is_earlier(other.handle_id, self.holder.handle_id)
                    || is_earlier(other.worker_id, self.holder.worker_id))
        };
        access_table(|table| {
            let mut options = fs::File::options();
            options.read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
            let Ok(file) = options.open(get_lock_path(path)) else { return false };
            let mut own_locks = table.values().filter_map(|(_, lock)| lock.as_ref());
            FileLock::find_holder(&file).is_some_and(is_predecessor)
                && file
                    .metadata()
                    .is_ok_and(|metadata| !own_locks.any(|lock| lock.is_file(&metadata)))
        })
    }

    /// Returns whether the file at `path` has been modified since the handle was opened.
    pub fn is_older_than_file(self, path: &Path) -> bool {
        fs::metadata(path).and_then(|file| file.modified()).is_ok_and(|time| self.opened_at < time)
    }

    /// Returns whether another handle has restored into `path` since this one was opened. The clock of that
    /// handle may be behind, so a file that is still as it was restored counts too.
    fn has_foreign_restore(self, path: &Path) -> io::Result<bool> {
        let bytes = fs::read(get_lock_path(path))?;
        let Some(mark) = RestoreMark::decode(&bytes) else { return Ok(!bytes.is_empty()) };
        let is_unchanged = fs::metadata(path).is_ok_and(|file| mark.is_of_file(&file));
        Ok(mark.token != self.token && (is_unchanged || !mark.is_before(self.opened_at)))
    }

    /// A program that opens its process again need not close the fenced handle first.
    fn is_successor_of(self, other: Self) -> bool {
        (self.incarnation.zip(other.incarnation))
            .is_some_and(|(own, other)| own.0 == other.0 && own.1 > other.1)
    }
}

pub(super) struct DirectoryClaim {
    path: PathBuf,
    claimant: Claimant,
    /// Whether another handle needs the lock file: the live incarnation for its mark, or a successor for its owner.
    keeps_lock_file: bool,
}

impl DirectoryClaim {
    /// `path` must be canonical.
    pub fn acquire(path: PathBuf, claimant: Claimant) -> io::Result<Self> {
        access_table(|table| {
            match table.get_mut(&path) {
                Some((holder, _)) if claimant.is_successor_of(*holder) => *holder = claimant,
                Some(_) => return Err(create_conflict_error()),
                None => {
                    drop(table.insert(path.clone(), (claimant, Some(lock_file(&path, claimant)?))))
                }
            }
            Ok(Self { path, claimant, keeps_lock_file: false })
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns false once a successor has taken the claim over.
    pub fn is_held(&self) -> bool {
        access_table(|table| self.is_in_table(table))
    }

    /// Locks the path again after [`Self::remove_lock_file`], or if the program has deleted the lock
    /// file, as one that empties its restart directory does.
    /// It fails if another handle has restored into the path meanwhile.
    pub fn renew(&self) -> io::Result<()> {
        access_table(|table| {
            let Some((_, lock)) = table.get(&self.path) else { return Ok(()) };
            let lock_path = get_lock_path(&self.path);
            if lock.as_ref().is_some_and(|lock| lock.is_at(&lock_path).unwrap_or(false)) {
                // A cleaner of temporary files deletes by age.
                let _ = touch_file(&lock_path);
                return Ok(());
            }
            // A program that swaps two directories swaps their lock files, and both stay locked.
            if let Ok(metadata) = fs::metadata(&lock_path)
                && let Some((other_path, _)) = table.iter().find(|(_, (holder, lock))| {
                    *holder == self.claimant
                        && lock.as_ref().is_some_and(|lock| lock.is_file(&metadata))
                })
            {
                let other_path = other_path.clone();
                let entries = [table.remove(&other_path), table.remove(&self.path)];
                table.extend(
                    [self.path.clone(), other_path].into_iter().zip(entries.into_iter().flatten()),
                );
                let _ = touch_file(&lock_path);
                return Ok(());
            }
            let lock = lock_file(&self.path, self.claimant)?;
            if self.claimant.has_foreign_restore(&self.path)? {
                return Err(create_conflict_error());
            }
            table.insert(self.path.clone(), (self.claimant, Some(lock)));
            Ok(())
        })
    }

    /// Marks the lock file before `restored_file` replaces the path. The handle may be a standby, a replay or
    /// fenced, so it leaves that lock file behind for [`Self::renew`] of the live incarnation.
    pub fn record_restore(&mut self, restored_file: &fs::Metadata) -> io::Result<()> {
        self.keeps_lock_file = true;
        let mark = RestoreMark::new(self.claimant.token, restored_file);
        let _guard = defer_fork();
        FileLock::open_file(&get_lock_path(&self.path))?.write_all(&mark.encode())
    }

    /// Returns whether the process `owner_id` has last used the path, and the lock file has stayed since then.
    pub fn has_owner(&self, owner_id: u64) -> io::Result<bool> {
        let bytes = self.read_lock_file()?;
        Ok(bytes.get(MARK_BYTES..) == Some(&encode_owner(&bytes, owner_id)))
    }

    /// Lets a later restore by the process `owner_id` delete what the path has then.
    pub fn record_owner(&mut self, owner_id: u64, is_restore: bool) -> io::Result<()> {
        self.keeps_lock_file |= is_restore && self.claimant.is_writable();
        if self.has_owner(owner_id)? {
            return Ok(());
        }
        let owner = encode_owner(&self.read_lock_file()?, owner_id);
        let _guard = defer_fork();
        FileLock::open_file(&get_lock_path(&self.path))?.write_all_at(&owner, MARK_BYTES as u64)
    }

    fn read_lock_file(&self) -> io::Result<Vec<u8>> {
        let _guard = defer_fork();
        fs::read(get_lock_path(&self.path))
    }

    /// Records that the handle is the live incarnation, so that no other needs its mark.
    pub fn confirm_restore(&mut self) {
        self.keeps_lock_file = false;
    }

    /// Lets the program remove the directory. The claim still excludes the handles of this OS process,
    /// and [`Self::renew`] detects a restore by a handle of another.
    pub fn remove_lock_file(&self) {
        access_table(|table| {
            if !self.keeps_lock_file
                && self.is_in_table(table)
                && let Some(lock) = table.get_mut(&self.path).and_then(|(_, lock)| lock.take())
                && lock.is_at(&get_lock_path(&self.path)).unwrap_or(false)
            {
                let _ = fs::remove_file(get_lock_path(&self.path));
            }
        });
    }

    fn is_in_table(&self, table: &ClaimTable) -> bool {
        table.get(&self.path).is_some_and(|(holder, _)| *holder == self.claimant)
    }
}

impl Drop for DirectoryClaim {
    fn drop(&mut self) {
        self.remove_lock_file();
        access_table(|table| {
            if self.is_in_table(table) {
                table.remove(&self.path);
            }
        });
    }
}

/// Returns the paths for which `claimant` holds a lock file.
pub(super) fn list_locked_paths(claimant: Claimant) -> Vec<PathBuf> {
    access_table(|table| {
        let locked =
            table.iter().filter(|(_, (holder, lock))| *holder == claimant && lock.is_some());
        locked.map(|(path, _)| path.clone()).collect()
    })
}

/// Removes the lock file that an ended handle has left for `path`, unless the live incarnation may need its
/// mark. Fails while it is locked.
pub(super) fn remove_stale_lock_file(path: &Path, claimant: Claimant) -> io::Result<()> {
    access_table(|table| {
        let lock_path = get_lock_path(path);
        if table.contains_key(path) || !lock_path.exists() {
            return Ok(());
        }
        let _lock = lock_file(path, claimant)?;
        let is_obsolete =
            |mark: RestoreMark| claimant.is_writable() && mark.is_before(claimant.opened_at);
        if RestoreMark::decode(&fs::read(&lock_path)?).is_none_or(is_obsolete) {
            fs::remove_file(lock_path)?;
        }
        Ok(())
    })
}

/// It depends on the mark in `lock_contents`, because a restore by release 0.8.0 changes only that.
fn encode_owner(lock_contents: &[u8], owner_id: u64) -> [u8; 8] {
    let mark = lock_contents.first_chunk().unwrap_or(&[0; MARK_BYTES]);
    xxhash_rust::xxh3::xxh3_64_with_seed(mark, owner_id).to_le_bytes()
}

/// Returns 0 if the numbers do not fit. `counter` is an incarnation or an epoch.
fn encode_holder_id(process: ProcessId, counter: u64) -> i64 {
    let id = i128::from(process.0) << INCARNATION_BIT_COUNT | i128::from(counter);
    if counter >> INCARNATION_BIT_COUNT == 0 && id < COMMON_OFFSET.into() { id as i64 } else { 0 }
}

fn access_table<T>(access: impl FnOnce(&mut ClaimTable) -> T) -> T {
    static TABLE: Mutex<Option<ProcessLocal<ClaimTable>>> = Mutex::new(None);
    let _guard = defer_fork();
    let mut table = TABLE.lock().unwrap_or_else(PoisonError::into_inner);
    table.take_if(|table| table.get().is_err());
    let table = table.get_or_insert_with(|| ProcessLocal::new(ClaimTable::new()));
    access(table.get_mut().expect("forks are deferred"))
}

fn get_lock_path(path: &Path) -> PathBuf {
    let parts = [".".as_ref(), path.file_name().unwrap_or_default(), ".tuplelog-lock".as_ref()];
    path.with_file_name(OsString::from_iter(parts))
}

/// Forks must be deferred.
fn lock_file(path: &Path, claimant: Claimant) -> io::Result<FileLock> {
    let lock_path = get_lock_path(path);
    loop {
        let lock = match FileLock::acquire(FileLock::open_file(&lock_path)?, claimant.holder) {
            Ok(lock) => lock.ok_or_else(create_conflict_error)?,
            Err(cause) => {
                return Err(io::Error::other(format!("it cannot be locked: {cause}; {REMEDY}")));
            }
        };
        // The previous holder deletes the file before it unlocks it.
        if lock.is_at(&lock_path).unwrap_or(false) {
            return Ok(lock);
        }
    }
}

fn create_conflict_error() -> io::Error {
    io::Error::other(format!(
        "another handle uses it, such as another incarnation, a standby or a replay; {REMEDY}"
    ))
}
