//! A file that reserves the space for draining under a user quota, which `statvfs` does not show.
//!
//! Such a quota is first seen when a write fails, and a log cannot free anything without writing.
//! The ballast is then removed, and the space that the store occupied becomes its known limit.

use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, io};

use parking_lot::Mutex;
use rustix::io::Errno;
use tuplelog_protocol::timing::SERVERS;

use super::real::allocate_range;
use super::{LogUsage, is_not_found};

const FILE_NAME: &str = "ballast";
const UNIT_BYTES: u64 = 1 << 20;
/// Bounds the time of one measurement.
const MAX_GROWTH_BYTES: u64 = 256 << 20;
/// The ballast is a third of the logs up to this length, and 1/32 of them if that is more. That is
/// about the reserve of a log on a disk of known size.
const PROPORTIONAL_LIMIT_BYTES: u64 = 512 << 20;
/// Without `fallocate`, the length of a log includes up to two segments that have no blocks yet.
const MAX_SPARSE_BYTES_PER_LOG: u64 = 64 << 20;

/// The ballast of the logs in one directory.
pub struct Ballast {
    directory: PathBuf,
    configured_quota_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used_bytes_by_log: BTreeMap<PathBuf, u64>,
    /// The space that the directory occupied when the quota was last exceeded, and that time.
    limit: Option<(u64, Instant)>,
    /// `fallocate` fails, or allocates nothing as on ZFS.
    lacks_fallocate: bool,
}

impl Ballast {
    /// `directory` has the logs. The ballast counts against `quota_bytes` as they do.
    pub fn new(directory: PathBuf, quota_bytes: Option<u64>) -> Self {
        let configured_quota_bytes = quota_bytes.unwrap_or(u64::MAX);
        // A sparse ballast reserves nothing, and its length would count as free space.
        let path = directory.join(FILE_NAME);
        if fs::metadata(&path).is_ok_and(|metadata| is_sparse(&metadata))
            && let Err(error) = fs::remove_file(&path)
        {
            tracing::warn!(?path, %error, "cannot remove the sparse ballast");
        }
        Self { directory, configured_quota_bytes, state: Mutex::default() }
    }

    /// Resizes the ballast for the `usage` of `log`. Returns by how much the logs may grow, which
    /// includes the space of the ballast.
    pub(super) fn measure_free_bytes(
        &self,
        log: &Path,
        usage: LogUsage,
        get_visible_free_bytes: impl FnOnce() -> io::Result<u64>,
    ) -> io::Result<u64> {
        let mut state = self.state.lock();
        state.used_bytes_by_log.insert(log.to_owned(), usage.used_bytes);
        state.limit.take_if(|(_, learned_at)| learned_at.elapsed() >= SERVERS.quota_limit_lifetime);
        if usage.has_exceeded_quota {
            self.learn_limit(&mut state)?;
        }
        let length = fs::metadata(self.directory.join(FILE_NAME)).map_or(0, |file| file.len());
        let visible_bytes = get_visible_free_bytes()?.saturating_add(length);
        let free_bytes = visible_bytes.min(state.get_available_bytes(self.configured_quota_bytes));
        // Near a known limit the ballast shrinks, because admission then keeps the reserve free.
        let target_length = state.compute_needed_bytes().min(free_bytes / 8);
        match self.resize_file(&mut state, length, target_length / UNIT_BYTES * UNIT_BYTES) {
            Err(error) if error.kind() == io::ErrorKind::QuotaExceeded => {
                self.learn_limit(&mut state)?
            }
            Err(error) => tracing::debug!(%error, "cannot resize the ballast"),
            Ok(()) => {}
        }
        Ok(visible_bytes.min(state.get_available_bytes(u64::MAX)))
    }

    fn learn_limit(&self, state: &mut State) -> io::Result<()> {
        if state
            .limit
            .is_none_or(|(_, learned_at)| learned_at.elapsed() >= SERVERS.quota_report_delay)
        {
            let limit_bytes = sum_allocated_bytes(&self.directory)?;
            tracing::warn!(
                limit_bytes,
                "a quota of the file system limits this server; give --disk-quota"
            );
            state.limit = Some((limit_bytes, Instant::now()));
        }
        super::ignore_not_found(fs::remove_file(self.directory.join(FILE_NAME)))
    }

    fn resize_file(&self, state: &mut State, length: u64, target_length: u64) -> io::Result<()> {
        // Freeing blocks delays commits, so small changes of the target are ignored.
        if (length - length / 4..=length).contains(&target_length) {
            return Ok(());
        }
        let mut options = fs::File::options();
        options.write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(self.directory.join(FILE_NAME))?;
        if target_length < length {
            return file.set_len(target_length);
        }
        let growth_bytes = MAX_GROWTH_BYTES.min(target_length - length);
        state.lacks_fallocate = state.lacks_fallocate || !allocate(&file, length, growth_bytes)?;
        if !state.lacks_fallocate {
            return Ok(());
        }
        // A file system may compress zeros, and store equal blocks once.
        let mut unit = vec![0; UNIT_BYTES as usize];
        for offset in (length..length + growth_bytes).step_by(unit.len()) {
            fastrand::fill(&mut unit);
            file.write_all_at(&unit, offset)?;
        }
        file.sync_data()
    }
}

impl State {
    /// Returns what the logs leave of `quota_bytes`, or of the learned limit if that is lower.
    fn get_available_bytes(&self, quota_bytes: u64) -> u64 {
        let limit_bytes =
            self.limit.map_or(quota_bytes, |(learned_bytes, _)| learned_bytes.min(quota_bytes));
        limit_bytes.saturating_sub(self.used_bytes_by_log.values().sum())
    }

    fn compute_needed_bytes(&self) -> u64 {
        let logs = self.used_bytes_by_log.values();
        let used_bytes: u64 = logs.clone().sum();
        let sparse_bytes = logs.map(|&length| length.min(MAX_SPARSE_BYTES_PER_LOG)).sum();
        (used_bytes / 3).min(PROPORTIONAL_LIMIT_BYTES).max(used_bytes / 32)
            + if self.lacks_fallocate { sparse_bytes } else { 0 }
    }
}

/// Extends `file` from `length` by `growth_bytes`. Returns false, with the length unchanged, if the
/// file system cannot reserve blocks without a write.
fn allocate(file: &fs::File, length: u64, growth_bytes: u64) -> io::Result<bool> {
    match allocate_range(file, length, growth_bytes) {
        Err(Errno::OPNOTSUPP) => return Ok(false),
        result => result?,
    }
    let is_allocated = !is_sparse(&file.metadata()?);
    if !is_allocated {
        file.set_len(length)?;
    }
    Ok(is_allocated)
}

fn is_sparse(metadata: &fs::Metadata) -> bool {
    metadata.blocks() * 512 + UNIT_BYTES / 2 < metadata.len()
}

/// Returns the space of the files under `path`, which the logs may be changing.
fn sum_allocated_bytes(path: &Path) -> io::Result<u64> {
    // A link leads to a log on another drive.
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => {
            fs::read_dir(path)?.map(|entry| sum_allocated_bytes(&entry?.path())).sum()
        }
        Err(error) if is_not_found(&error) => Ok(0),
        metadata => Ok(metadata?.blocks() * 512),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_ballast_is_replaced_by_one_with_blocks_with_or_without_fallocate() {
        for lacks_fallocate in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(FILE_NAME);
            fs::File::create(&path).unwrap().set_len(2 * UNIT_BYTES).unwrap();
            let ballast = Ballast::new(directory.path().to_owned(), None);
            ballast.state.lock().lacks_fallocate = lacks_fallocate;
            let usage = LogUsage { used_bytes: 6 * UNIT_BYTES, has_exceeded_quota: false };
            ballast.measure_free_bytes(Path::new("log"), usage, || Ok(1 << 30)).unwrap();
            assert!(sum_allocated_bytes(&path).unwrap() >= 2 * UNIT_BYTES);
        }
    }

    #[test]
    fn allocation_that_leaves_the_file_sparse_is_undone() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(UNIT_BYTES).unwrap();
        assert!(!allocate(&file, UNIT_BYTES, UNIT_BYTES).unwrap());
        assert_eq!(file.metadata().unwrap().len(), UNIT_BYTES);
    }
}
