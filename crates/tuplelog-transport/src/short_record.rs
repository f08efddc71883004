//! Stores one line under a path, even on a file system that has no free data block.
//!
//! A record is a regular file or, if that does not fit, a symbolic link whose target is the text. File
//! systems keep a short target in the inode: ext4 up to 59 bytes.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use tempfile::TempPath;

pub(crate) const MAX_RECORD_BYTES: u64 = 256;

pub(crate) fn is_out_of_space(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Creates a record of `text` in `directory`, under a random name that starts with `prefix`. It is durable
/// once the caller has renamed it, and synced `directory`.
pub fn create_short_record(directory: &Path, prefix: &str, text: &str) -> io::Result<TempPath> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(prefix).permissions(Permissions::from_mode(0o644));
    let result = builder.tempfile_in(directory).and_then(|mut file| {
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        Ok(file.into_temp_path())
    });
    match result {
        Err(cause) if is_out_of_space(&cause) => {
            Ok(builder.make_in(directory, |path| symlink(text, path))?.into_temp_path())
        }
        result => result,
    }
}

/// Returns the text of the record at `path`.
pub fn read_short_record(path: &Path) -> io::Result<Vec<u8>> {
    match File::open(path) {
        Ok(file) => {
            let mut text = Vec::new();
            file.take(MAX_RECORD_BYTES).read_to_end(&mut text)?;
            Ok(text)
        }
        Err(cause) if cause.kind() == ErrorKind::NotFound => {
            Ok(fs::read_link(path)?.into_os_string().into_vec())
        }
        Err(cause) => Err(cause),
    }
}
