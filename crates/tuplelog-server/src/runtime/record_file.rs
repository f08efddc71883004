//! Writes the small files in which a server records a stop or the founding of its cluster.

use std::fs::File;
use std::io;
use std::path::Path;

use tuplelog_transport::create_short_record;

/// Replaces the file at `path` atomically and durably.
pub(super) fn write_record_file(path: &Path, text: &str) -> io::Result<()> {
    let directory = path.with_file_name("");
    create_short_record(&directory, ".tmp", text)?.persist(path)?;
    File::open(directory)?.sync_all()
}
