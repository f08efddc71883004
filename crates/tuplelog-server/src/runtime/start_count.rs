//! Shows that a sole replica is a copy from before its last start, even if that start ended in a crash.
//!
//! A server counts its starts in its store, and then in the rendezvous directory. So only an old copy
//! has the lower count. With replication, the peers give that proof.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tuplelog_transport::ClusterFile;

use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::record_file::write_record_file;

pub(super) struct StartCount {
    /// In the store and in the rendezvous directory.
    paths: [PathBuf; 2],
    count: u64,
}

impl StartCount {
    /// Fails if the store of `directory` is an old copy. Returns `None` if starts are not counted.
    pub fn check(
        cluster: &ClusterFile,
        directory: &DataDirectory,
        replica_count: u32,
    ) -> Result<Option<Self>, ServerError> {
        let Some(rendezvous) = cluster.get_rendezvous_directory().filter(|_| replica_count == 1)
        else {
            return Ok(None);
        };
        let store_path = directory.get_store_path().join("started");
        let path = rendezvous.join(format!("{}.started", directory.store()));
        let count = read_count(&store_path)?;
        if count < read_count(&path)? {
            let problem = format!(
                "is an old copy: the store has started later, as {path:?} records; put the current \
                 directory back or, to continue from this copy, delete that file"
            );
            return Err(ServerError::DataDirectory { path: directory.get_store_path(), problem });
        }
        Ok(Some(Self { paths: [store_path, path], count }))
    }

    /// Counts this start, whose logs have passed their own checks. A server with a full disk must
    /// start too, so a failure is only logged.
    pub fn increment(self) {
        let text = format!("{}\n", self.count + 1);
        if let Err(cause) = self.paths.iter().try_for_each(|path| write_record_file(path, &text)) {
            tracing::warn!(%cause, "cannot count this start");
        }
    }
}

fn read_count(path: &Path) -> Result<u64, ServerError> {
    match fs::read_to_string(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(0),
        text => text.and_then(|text| text.trim().parse().map_err(io::Error::other)),
    }
    .map_err(ServerError::from_io(format!("read {path:?}")))
}
