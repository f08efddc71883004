//! Keeps a second server from taking over a data directory by mistake.
//!
//! A takeover is always safe, because it revokes the ownership epoch. So the lock only has to tell
//! whether its holder is running. `flock` alone cannot: NFSv3 keeps the lock of a dead machine. A
//! server that finds the directory locked therefore writes to the file `lock-probe`, and takes over
//! unless the holder empties it in time. The holder only reads that file until then.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const LOCK_FILE_NAME: &str = "lock";
const PROBE_FILE_NAME: &str = "lock-probe";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which a running server answers a probe, even on a busy file system.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// The lock of a data directory, which is released when this is dropped.
#[derive(Debug)]
pub(super) struct DirectoryLock {
    _file: File,
    /// Dropping it ends the thread that answers probes.
    _stop_sender: mpsc::Sender<()>,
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
        let (stop_sender, stop_receiver) = mpsc::channel();
        let answer = move || answer_probes(probe_path, &stop_receiver);
        thread::Builder::new().name("lock".into()).spawn(answer)?;
        Ok(Some(Self { _file: file, _stop_sender: stop_sender }))
    }
}

fn try_lock_file(path: &Path) -> io::Result<Option<File>> {
    let file = File::create(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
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
        thread::sleep(POLL_INTERVAL);
        if !is_probe_pending(path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn answer_probes(path: PathBuf, stop_receiver: &mpsc::Receiver<()>) {
    while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        // A failure is retried after the next interval.
        if is_probe_pending(&path).unwrap_or(false) {
            let _ = File::create(&path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_holder_keeps_the_lock_until_it_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let acquire = || DirectoryLock::acquire(directory.path(), Some(PROBE_TIMEOUT)).unwrap();
        let holder = acquire().unwrap();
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
        let _successor = acquire(Some(POLL_INTERVAL)).unwrap();
        assert!(acquire(Some(PROBE_TIMEOUT)).is_none());
    }
}
