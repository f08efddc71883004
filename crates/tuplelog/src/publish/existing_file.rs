//! Publishes a file that the program has written outside a staging directory, as `tuplelog publish` does.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use crate::restart_directory::close_file;
use crate::restart_file::{StableReader, describe_error};
use crate::{AsyncProcess, Result};

impl AsyncProcess {
    /// Moves `source` to `path`. An unusable `source` is an invalid argument, and any other error is fatal.
    #[doc(hidden)]
    pub async fn publish_existing_file(&mut self, source: PathBuf, path: &Path) -> Result<()> {
        let (source_path, destination) = (source.clone(), path.to_owned());
        let reader = self.run_file_operation(move || open_source(&source_path, &destination)).await;
        let reader = reader.map_err(|cause| describe_error("publish", &source, &cause))?;
        let staging_path = self.stage_file(path)?;
        (self.run_file_operation(move || move_file(&reader, &source, &staging_path)).await)
            .map_err(|cause| self.fail_publication(path, &cause))?;
        self.publish_staged_file(path).await
    }
}

fn open_source(source: &Path, destination: &Path) -> io::Result<StableReader> {
    if !source.symlink_metadata()?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    if source.canonicalize().ok() == destination.canonicalize().ok() {
        return Err(io::Error::other("it is the destination; write it under another name"));
    }
    StableReader::open(source)
}

/// Across file systems, `source` is deleted only once its copy is complete and durable.
fn move_file(reader: &StableReader, source: &Path, destination: &Path) -> io::Result<()> {
    match fs::rename(source, destination) {
        Err(cause) if cause.kind() == ErrorKind::CrossesDevices => {}
        result => return result,
    }
    let mut copy = File::options().write(true).create_new(true).mode(0o600).open(destination)?;
    copy.set_permissions(reader.file.metadata()?.permissions())?;
    let result = io::copy(&mut &reader.file, &mut copy);
    reader.check_unchanged().and(result)?;
    copy.sync_all()?;
    close_file(copy)?;
    fs::remove_file(source)
}
