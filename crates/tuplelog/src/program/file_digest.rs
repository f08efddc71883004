//! Hashes a file of the program, unless it may have changed since it was loaded.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{env, thread};

use procfs::FromRead;
use procfs::process::Stat;
use rustix::time::{ClockId, clock_gettime};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_protocol::timing::{POLLING, SERVERS};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// A smaller file is hashed in under a millisecond.
const MIN_CACHED_BYTES: u64 = 1 << 20;
/// The start time is rounded up to 10 ms, and the times of files are rounded down to as much.
const START_TIME_TOLERANCE: Duration = Duration::from_millis(20);

/// What was loaded does not change, so a later open of this OS process has the digests of the first.
static DIGESTS: Mutex<BTreeMap<PathBuf, Digest>> = Mutex::new(BTreeMap::new());
static START_TIME: OnceLock<SystemTime> = OnceLock::new();

/// Returns when this OS process started. The child of a later fork gets the same time, as it has the same
/// files.
pub fn get_start_time() -> io::Result<SystemTime> {
    if let Some(&start_time) = START_TIME.get() {
        return Ok(start_time);
    }
    let tick_count = Stat::from_file("/proc/self/stat").map_err(io::Error::other)?.starttime;
    // The kernel rounds down, and a file that was written just before the start must count as older.
    let start_uptime =
        Duration::from_millis((tick_count + 1) * 1000 / rustix::param::clock_ticks_per_second());
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    Ok(*START_TIME.get_or_init(|| SystemTime::now() - uptime + start_uptime))
}

pub(super) struct FileHasher<'a> {
    digests: MutexGuard<'static, BTreeMap<PathBuf, Digest>>,
    cache_directory: Option<&'a Path>,
    /// The first file whose loaded version is unknown.
    changed_path: Option<PathBuf>,
}

impl<'a> FileHasher<'a> {
    pub fn lock(cache_directory: Option<&'a Path>) -> Self {
        let digests = DIGESTS.lock().unwrap_or_else(PoisonError::into_inner);
        Self { digests, cache_directory, changed_path: None }
    }

    /// Returns the digest of a file that the program has read at some time since its start.
    pub fn hash_file(&mut self, path: &Path) -> io::Result<Digest> {
        let cache_directory = self.cache_directory;
        self.hash_checked_file(path, |file, digest| {
            is_loaded_version(path, &file.metadata()?, digest, cache_directory)
        })
    }

    /// Returns the digest of a file that the program has read after `load_time`. Without that time, the file is
    /// trusted, since the program may have generated it. So is a newer file that still has `loaded_digest`.
    pub fn hash_late_file(
        &mut self,
        path: &Path,
        load_time: Option<SystemTime>,
        loaded_digest: Option<Digest>,
    ) -> io::Result<Digest> {
        let cache_directory = self.cache_directory;
        self.hash_checked_file(path, |file, digest| {
            let metadata = file.metadata()?;
            Ok(load_time.is_none_or(|time| get_change_time(&metadata) <= time)
                || loaded_digest == Some(digest)
                || is_loaded_version(path, &metadata, digest, cache_directory)?)
        })
    }

    /// Returns the digest of a file that cannot have changed since the program loaded it.
    pub fn hash_immutable_file(&mut self, path: &Path) -> io::Result<Digest> {
        self.hash_checked_file(path, |_, _| Ok(true))
    }

    /// Fails if a digest may not be that of the loaded version. It follows the last file, so that one
    /// refused start records the versions of all.
    pub fn check_versions(self) -> io::Result<()> {
        let Some(path) = self.changed_path else { return Ok(()) };
        Err(io::Error::other(format!(
            "{path:?}: it has changed since this OS process started, so the version that was loaded \
             is unknown; the next start on this machine is accepted if the file has the same \
             contents, even if it is written again, provided that the directory of the agent is \
             writable"
        )))
    }

    fn hash_checked_file(
        &mut self,
        path: &Path,
        check_file: impl FnOnce(&File, Digest) -> io::Result<bool>,
    ) -> io::Result<Digest> {
        if let Some(&digest) = self.digests.get(path) {
            return Ok(digest);
        }
        let compute_digest = || {
            let file = File::open(path)?;
            let digest = hash_open_file(&file, self.cache_directory)?;
            // It comes last, to cover a change during the read.
            check_file(&file, digest).map(|is_loaded| (digest, is_loaded))
        };
        let describe =
            |cause: io::Error| io::Error::new(cause.kind(), format!("{path:?}: {cause}"));
        let (digest, is_loaded) = compute_digest().map_err(describe)?;
        if is_loaded {
            self.digests.insert(path.to_owned(), digest);
        } else {
            self.changed_path.get_or_insert_with(|| path.to_owned());
        }
        Ok(digest)
    }
}

/// Returns the digest that `path` has now, whichever version the program has loaded.
pub(super) fn hash_current_file(path: &Path, cache_directory: Option<&Path>) -> io::Result<Digest> {
    let digest = File::open(path).and_then(|file| hash_open_file(&file, cache_directory));
    digest.map_err(|cause| io::Error::new(cause.kind(), format!("{path:?}: {cause}")))
}

fn hash_open_file(file: &File, cache_directory: Option<&Path>) -> io::Result<Digest> {
    let metadata = file.metadata()?;
    match cache_directory.filter(|_| metadata.len() >= MIN_CACHED_BYTES) {
        Some(directory) => hash_with_cache(file, &metadata, directory),
        None => hash_contents(file, &metadata),
    }
}

/// Unlike the modification time, it is set by a rename and by a copy that keeps the times.
fn get_change_time(metadata: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}

/// Returns whether the file `path` has been written or renamed since this OS process started.
pub(super) fn is_newer_than_process(path: &Path) -> bool {
    let times = path.metadata().ok().map(|metadata| get_change_time(&metadata));
    times
        .zip(get_start_time().ok())
        .is_none_or(|(change_time, start_time)| change_time > start_time)
}

/// Returns `path` relative to `TMPDIR`, if it is below that. The path of a library has no symbolic links.
pub(super) fn strip_temporary_directory(path: &Path) -> Option<&Path> {
    let directory = env::temp_dir();
    (path.strip_prefix(&directory).ok())
        .or_else(|| path.strip_prefix(directory.canonicalize().ok()?).ok())
}

/// Returns whether `path` is in a directory of `TMPDIR` that is newer than this OS process. Libraries
/// generate modules there, and load them at once.
pub(super) fn is_in_new_temporary_directory(path: &Path) -> bool {
    let depth = strip_temporary_directory(path).map_or(0, |path| path.iter().count());
    let is_new = |directory: &Path| {
        let birth_time = directory.metadata()?.created()?;
        io::Result::Ok(birth_time + START_TIME_TOLERANCE > get_start_time()?)
    };
    path.ancestors().skip(1).take(depth).any(|directory| is_new(directory).unwrap_or(false))
}

/// Returns whether the program has loaded the version of the file `path` that has `digest`.
fn is_loaded_version(
    path: &Path,
    metadata: &Metadata,
    digest: Digest,
    cache_directory: Option<&Path>,
) -> io::Result<bool> {
    let start_time = get_start_time()?;
    if get_change_time(metadata) <= start_time || is_in_new_temporary_directory(path) {
        return Ok(true);
    }
    // Its file system has a clock that is ahead, or it is written at each start, or it has been edited. Only an
    // edit has contents that were unknown before the start.
    Ok(cache_directory
        .and_then(|directory| record_version(digest, directory))
        .is_some_and(|time| time <= start_time))
}

/// Returns when a worker first saw a new file with `digest` on this machine.
fn record_version(digest: Digest, directory: &Path) -> Option<SystemTime> {
    let _ = fs::create_dir(directory);
    let path = directory.join(format!("{:032x}.seen", u128::from_le_bytes(digest.0)));
    // `directory` may be on the file server whose clock is ahead.
    let _ = File::create_new(&path).and_then(|file| file.set_modified(SystemTime::now()));
    path.metadata().and_then(|metadata| metadata.modified()).ok()
}

fn hash_contents(file: &File, metadata: &Metadata) -> io::Result<Digest> {
    let capacity = metadata.len().clamp(1, READ_BUFFER_BYTES as u64) as usize;
    let (mut reader, mut builder) =
        (BufReader::with_capacity(capacity, file), DigestBuilder::default());
    loop {
        let part = reader.fill_buf()?;
        if part.is_empty() {
            return Ok(builder.finish());
        }
        builder.update(part);
        let length = part.len();
        reader.consume(length);
    }
}

/// Of the processes that start together on a machine, one reads the file and the others wait for that.
fn hash_with_cache(file: &File, metadata: &Metadata, directory: &Path) -> io::Result<Digest> {
    let identity = (metadata.dev(), metadata.ino(), metadata.len(), get_change_time(metadata));
    let key = Digest::compute(&codec::encode(&identity));
    let _ = fs::create_dir(directory);
    let path = directory.join(format!("{:032x}", u128::from_le_bytes(key.0)));
    let mut options = File::options();
    // A container may not see the directory.
    let Ok(entry) = options.read(true).write(true).create(true).truncate(false).open(path) else {
        return hash_contents(file, metadata);
    };
    let deadline = Instant::now() + SERVERS.lock_holder_timeout;
    while matches!(entry.try_lock(), Err(TryLockError::WouldBlock)) && Instant::now() < deadline {
        thread::sleep(POLLING.local_interval);
    }
    // The key follows the digest, so that an entry that a power loss has damaged is not used.
    let mut words = [[0; 16]; 2];
    let digest = match entry.read_exact_at(words.as_flattened_mut(), 0) {
        Ok(()) if words[1] == key.0 => Ok(Digest(words[0])),
        _ => hash_contents(file, metadata)
            .inspect(|digest| _ = entry.write_all_at([digest.0, key.0].as_flattened(), 0)),
    };
    // A child that another thread is spawning has the descriptor too.
    let _ = entry.unlock();
    digest
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_has_the_digest_of_each_version_of_a_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, cache_directory) =
            (directory.path().join("file"), directory.path().join("cache"));
        for contents in [&b"first"[..], b"second"] {
            fs::write(&path, contents).unwrap();
            let file = File::open(&path).unwrap();
            // The second call would find the file at its end, so only the cache gives it the digest.
            for _ in 0..2 {
                let digest = hash_with_cache(&file, &file.metadata().unwrap(), &cache_directory);
                assert_eq!(digest.unwrap(), Digest::compute(contents));
            }
        }
    }
}
