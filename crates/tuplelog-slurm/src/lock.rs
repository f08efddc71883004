//! The lock that admits one allocation at a time to a directory.
//!
//! NFSv3 keeps the lock of a dead node. So the files are `lock`, `lock.1`, `lock.2` and so on, and only the last
//! one counts: a waiter supersedes a silent holder by creating the next, for which all waiters then compete.
//! That is safe, because a server fences the earlier owner of its data directory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::time::sleep;

use crate::directory::Directory;
use crate::heartbeat::SilenceCounter;
use crate::timing::ALLOCATION;
use crate::{Exit, SUSPENDED_CODE};

pub struct DirectoryLock {
    _file: File,
    parent: PathBuf,
    generation: u32,
}

fn get_lock_path(parent: &Path, generation: u32) -> PathBuf {
    parent.join(if generation == 0 { "lock".into() } else { format!("lock.{generation}") })
}

fn find_last_generation(parent: &Path) -> u32 {
    let parse_name =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix("lock.")?.parse().ok();
    fs::read_dir(parent).into_iter().flatten().flatten().filter_map(parse_name).max().unwrap_or(0)
}

impl DirectoryLock {
    /// Waits for the lock, or until its holder has been silent for `timeout`. Every later child inherits it, so
    /// the next allocation also waits for the client and for each `srun`.
    pub async fn acquire(directory: &Directory, timeout: Duration) -> Result<Self> {
        let (parent, mut awaited) = (directory.get_record_directory(), None);
        let mut counter = SilenceCounter::default();
        loop {
            let generation = find_last_generation(&parent);
            let path = get_lock_path(&parent, generation);
            let file = directory.retry("open", &path, || File::create(&path)).await?;
            if file.try_lock().is_ok() && find_last_generation(&parent) <= generation {
                fcntl_setfd(&file, FdFlags::empty())?;
                return Ok(Self { _file: file, parent, generation });
            }
            drop(file);
            if awaited.replace(generation) != Some(generation) {
                log!("waiting for another allocation to release {path:?}");
                counter = SilenceCounter::default();
            }
            // A holder may have died before its first heartbeat.
            let heartbeat_path = directory.get_lock_heartbeat_path();
            let _ = File::create_new(&heartbeat_path);
            if counter.measure_silence(&heartbeat_path).await >= Some(timeout) {
                log!("the holder of {path:?} was silent for {timeout:?}; taking over");
                if File::create(get_lock_path(&parent, generation + 1)).is_ok() {
                    continue;
                }
            }
            sleep(ALLOCATION.tick).await;
        }
    }

    pub fn is_held(&self) -> bool {
        find_last_generation(&self.parent) <= self.generation
    }

    /// Must precede each effect, because Slurm may suspend an allocation for longer than the heartbeat timeout.
    pub fn check_held(&self) -> Result<()> {
        if self.is_held() { Ok(()) } else { Err(Self::create_loss_error()) }
    }

    pub fn create_loss_error() -> anyhow::Error {
        Exit::create_error(SUSPENDED_CODE, "another allocation has taken over the directory")
    }
}
