//! Keeps a second server or agent from taking over a data directory by mistake.
//!
//! `flock` alone cannot tell whether its holder is running: NFSv3 keeps the lock of a dead machine. So
//! a process that finds the directory locked may write to the file `lock-probe`, and take over unless
//! the holder empties it in time. The holder only reads that file until then. It may merely be paused,
//! so the caller must make a takeover safe.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use tuplelog_protocol::timing::POLLING;

const LOCK_FILE_NAME: &str = "lock";
const PROBE_FILE_NAME: &str = "lock-probe";

/// The lock of a data directory, which is released when this is dropped.
#[derive(Debug)]
pub struct DirectoryLock {
    file: File,
    probe_path: PathBuf,
    /// Dropping it ends the thread that answers probes.
    stop_sender: Option<mpsc::Sender<()>>,
}

impl DirectoryLock {
    /// Locks `directory`. Returns `None` if it is locked and the holder answers within
    /// `probe_timeout`, or if that is `None`.
    pub fn acquire(directory: &Path, probe_timeout: Option<Duration>) -> io::Result<Option<Self>> {
        let (lock_path, probe_path) =
            (directory.join(LOCK_FILE_NAME), directory.join(PROBE_FILE_NAME));
        let mut file = try_lock_file(&lock_path)?;
        if let Some(timeout) = probe_timeout.filter(|_| file.is_none())
            && !is_probe_answered(&probe_path, timeout)?
        {
            tracing::warn!("the holder of {lock_path:?} was silent for {timeout:?}; taking over");
            fs::remove_file(&lock_path)?;
            file = try_lock_file(&lock_path)?;
        }
        let Some(file) = file else { return Ok(None) };
        // A machine may cache for a minute that a file does not exist.
        File::create(&probe_path)?;
        Ok(Some(Self { file, probe_path, stop_sender: None }))
    }

    /// Like [`Self::acquire`] without a timeout, for a reader that cannot write to `directory`. It answers no probe.
    pub fn acquire_shared(directory: &Path) -> io::Result<Option<Self>> {
        let file = File::open(directory.join(LOCK_FILE_NAME))?;
        let probe_path = directory.join(PROBE_FILE_NAME);
        Ok(check_lock(file.try_lock_shared())?.then_some(Self {
            file,
            probe_path,
            stop_sender: None,
        }))
    }

    /// Returns whether the lock file was deleted, so that the lock excludes nobody.
    pub fn is_deleted(&self) -> bool {
        !self.file.metadata().is_ok_and(|metadata| metadata.nlink() > 0)
    }

    /// Answers a pending probe. It blocks, and is due in each `POLLING.background_interval`.
    pub fn answer_probe(&self) {
        answer_probe(&self.probe_path);
    }

    /// Starts a thread that answers probes until the lock is dropped.
    pub fn start_answering(&mut self) -> io::Result<()> {
        let (path, (sender, receiver)) = (self.probe_path.clone(), mpsc::channel());
        self.stop_sender = Some(sender);
        let answer_probes = move || {
            while receiver.recv_timeout(POLLING.background_interval)
                == Err(RecvTimeoutError::Timeout)
            {
                answer_probe(&path);
            }
        };
        thread::Builder::new().name("lock".into()).spawn(answer_probes).map(drop)
    }
}

fn try_lock_file(path: &Path) -> io::Result<Option<File>> {
    // Whoever can open the file can hold its lock.
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    Ok(check_lock(file.try_lock())?.then_some(file))
}

/// Returns whether the lock was acquired.
fn check_lock(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}

/// Opens the file, because NFS validates its cached length only then.
fn is_probe_pending(path: &Path) -> io::Result<bool> {
    Ok(File::open(path)?.metadata()?.len() > 0)
}

fn is_probe_answered(path: &Path, timeout: Duration) -> io::Result<bool> {
    // A hole needs no free block.
    File::create(path)?.set_len(1)?;
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        thread::sleep(POLLING.background_interval / 4);
        if !is_probe_pending(path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A failure is retried after the next interval.
fn answer_probe(path: &Path) {
    if is_probe_pending(path).unwrap_or(false) {
        let _ = File::create(path);
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::timing::SERVERS;

    use super::*;

    #[test]
    fn running_holder_keeps_the_lock_until_it_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let acquire =
            || DirectoryLock::acquire(directory.path(), Some(SERVERS.lock_holder_timeout)).unwrap();
        let mut holder = acquire().unwrap();
        holder.start_answering().unwrap();
        assert!(acquire().is_none());
        drop(holder);
        assert!(acquire().is_some());
    }

    #[test]
    fn lock_of_a_silent_holder_is_taken_over_only_with_a_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let _dead_holder = try_lock_file(&directory.path().join(LOCK_FILE_NAME)).unwrap().unwrap();
        let acquire = |timeout| DirectoryLock::acquire(directory.path(), timeout).unwrap();
        assert!(acquire(None).is_none());
        let mut successor = acquire(Some(POLLING.background_interval)).unwrap();
        successor.start_answering().unwrap();
        assert!(acquire(Some(SERVERS.lock_holder_timeout)).is_none());
    }
}
