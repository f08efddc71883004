//! Checkpoints that are the contents of a file.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tuplelog_protocol::limits::MAX_CHECKPOINT_BYTES;

use crate::{ArgumentError, Result};

/// Reads `path` on another thread, so that the session renews its lease meanwhile.
pub(crate) async fn read_restart_file(path: PathBuf) -> Result<Bytes> {
    let read_file = move || {
        let convert_error =
            |cause| ArgumentError::Other(format!("cannot read restart file {path:?}: {cause}"));
        let metadata = fs::metadata(&path).map_err(convert_error)?;
        if !metadata.is_file() {
            return Err(convert_error(io::Error::other("it is not a regular file")));
        }
        let (length, limit) = (metadata.len(), MAX_CHECKPOINT_BYTES);
        if length > limit {
            return Err(ArgumentError::TooLarge { subject: "restart file", length, limit });
        }
        fs::read(&path).map_err(convert_error)
    };
    Ok(tokio::task::spawn_blocking(read_file).await.expect("reading does not panic")?.into())
}

/// Replaces `path` atomically, because a fenced incarnation may still have it open for writing.
pub(crate) fn write_restart_file(path: &Path, data: &[u8]) -> Result<()> {
    let write_file = || -> io::Result<()> {
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
            .tempfile_in(path.parent().unwrap_or(path))?;
        file.write_all(data)?;
        file.persist(path)?;
        Ok(())
    };
    write_file().map_err(|cause| {
        ArgumentError::Other(format!("cannot write restart file {path:?}: {cause}")).into()
    })
}
