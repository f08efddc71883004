//! Writes the small files in which a server records a stop or the founding of its cluster.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

/// Replaces the file at `path` atomically and durably.
pub(super) fn write_record_file(path: &Path, text: &str) -> io::Result<()> {
    let directory = path.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}
