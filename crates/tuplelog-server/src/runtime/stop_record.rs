//! Shows that a data directory is not an old copy, even after a reboot or a move.
//!
//! A server that stops cleanly writes one random token to its store and to the rendezvous directory.
//! The next server of that store removes the second before it acknowledges anything. So equal tokens
//! mean that no server has run since, from this directory or from a copy. Both may have been restored
//! from one backup, so this only backs an operator's `declare-lost`, and replaces no rollback marker.
//! Different tokens show an old copy, even one that was made while the server ran.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use tuplelog_transport::ClusterFile;

use super::data_directory::DataDirectory;
use super::error::ServerError;
use super::record_file::write_record_file;

pub(super) struct StopRecord {
    store_path: PathBuf,
    /// `None` in a cluster that has only seeds.
    rendezvous_path: Option<PathBuf>,
    /// Whether the store has every write that it ever acknowledged.
    is_latest_copy: AtomicBool,
}

impl StopRecord {
    /// Compares the tokens of the current store of `directory`, and invalidates them. With
    /// `replica_count` 1 no peer can verify the store, so it fails if they differ.
    pub fn take(
        cluster: &ClusterFile,
        directory: &DataDirectory,
        replica_count: u32,
    ) -> Result<Self, ServerError> {
        let describe_io = |cause| {
            ServerError::from_io("remove the stop record from the rendezvous directory")(cause)
        };
        let store_path = directory.get_store_path().join("stopped");
        let rendezvous = cluster.get_rendezvous_directory();
        let rendezvous_path =
            rendezvous.as_ref().map(|path| path.join(format!("{}.stopped", directory.store())));
        let mut is_latest_copy = false;
        if let Some((rendezvous, path)) = rendezvous.zip(rendezvous_path.as_ref())
            && path.try_exists().map_err(describe_io)?
        {
            is_latest_copy =
                fs::read(&store_path).ok() == Some(fs::read(path).map_err(describe_io)?);
            if !is_latest_copy && replica_count == 1 {
                let problem = format!(
                    "is an old copy: the store has stopped later, as {path:?} records; put the \
                     current directory back or, to continue from this copy, delete that file and {:?}",
                    path.with_extension("started")
                );
                return Err(ServerError::DataDirectory {
                    path: directory.get_store_path(),
                    problem,
                });
            }
            fs::remove_file(path)
                .and_then(|()| File::open(rendezvous)?.sync_all())
                .map_err(describe_io)?;
        }
        Ok(Self { store_path, rendezvous_path, is_latest_copy: is_latest_copy.into() })
    }

    pub fn is_latest_copy(&self) -> bool {
        self.is_latest_copy.load(Ordering::Relaxed)
    }

    /// Learns that a rollback marker or the peers have vouched for every replica.
    pub fn record_verification(&self) {
        self.is_latest_copy.store(true, Ordering::Relaxed);
    }

    /// Writes new tokens, unless the store may be an old copy. Every log must be closed.
    pub fn write(self) -> io::Result<()> {
        let Some(path) = self.rendezvous_path.as_ref().filter(|_| self.is_latest_copy()) else {
            return Ok(());
        };
        let token = format!("{:016x}\n", fastrand::u64(..));
        [&self.store_path, path].into_iter().try_for_each(|path| write_record_file(path, &token))
    }
}
