//! Detects a replay that has written a path in place, and so has destroyed the file that it is about to publish again.
//!
//! Nothing names the writer, so the replay cannot repair that file. It is refused instead. If the writer was another
//! process, the successor finds the write older than its own open, and passes.
//!
//! The evidence is the suffix of the logged staging directory, which every release accepts.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::format_origin;
use crate::restart_file::are_equal;

/// Returns the suffix for the publication of `staged_path`, if `path` has been changed since `opened_at`.
pub(super) fn create_suffix(
    path: &Path,
    staged_path: &Path,
    opened_at: (i64, i64),
) -> Option<String> {
    let replaced_file = read_changed_file(path, opened_at)?;
    let staged_file = staged_path.metadata().ok()?;
    Some(format_origin_tag(&staged_file, replaced_file.len()) + &format_time_tag(&staged_file))
}

/// Fails if `path` is the file that `logged_directory` had, and has been written since `opened_at`, with the length of the
/// file that it replaced, and with other contents than `copy_path`.
pub(super) fn check_not_overwritten(
    path: &Path,
    logged_directory: &Path,
    copy_path: &Path,
    opened_at: (i64, i64),
) -> io::Result<()> {
    let Some(file) = read_changed_file(path, opened_at) else { return Ok(()) };
    let name = logged_directory.file_name().unwrap_or_default().to_string_lossy();
    if !name.contains(&format_origin_tag(&file, file.len()))
        || name.ends_with(&format_time_tag(&file))
        || copy_path.metadata()?.len() == file.len() && are_equal(path, copy_path).unwrap_or(false)
    {
        return Ok(());
    }
    Err(io::Error::other(
        "an earlier incarnation has published it, and it has been overwritten during this replay; if the \
         program writes that path itself, let it use another one, and delete the file before you resume the job",
    ))
}

fn read_changed_file(path: &Path, opened_at: (i64, i64)) -> Option<Metadata> {
    let is_changed = |file: &Metadata| (file.ctime(), file.ctime_nsec()) >= opened_at;
    path.symlink_metadata().ok().filter(|file| file.is_file() && is_changed(file))
}

fn format_origin_tag(file: &Metadata, replaced_length: u64) -> String {
    format!("-{:016x}", xxh3_64_with_seed(format_origin(file).as_bytes(), replaced_length))
}

fn format_time_tag(file: &Metadata) -> String {
    format!("-{}.{}", file.mtime(), file.mtime_nsec())
}
