//! Returns one replica to its snapshot while the log runs, as a restart would.

use std::io::ErrorKind;

use tuplelog_protocol::ids::ShardId;

use super::LogStore;
use super::replicas::Replica;
use crate::disk::read_range;
use crate::error::ReadError;
use crate::format::snapshot::{SnapshotFile, decode_snapshot};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::table::PayloadTable;
use crate::types::{Event, Snapshot};

type LoadedSnapshot = (Snapshot, PayloadTable);

impl LogStore {
    /// Reads the snapshot of `shard` and resets its payload table, for [`Event::ReplicaReloaded`].
    /// The caller then applies the entries after the snapshot again.
    ///
    /// Until that event the caller must not change or reload the replica. None follows if it is removed.
    pub fn reload_replica(&mut self, shard: ShardId) {
        let state = &self.get_replica(shard).state;
        let (id, saved) = (state.replica, state.snapshot);
        let pins = saved.iter().map(|saved| saved.file).collect();
        let work = move |file_system: &dyn FileSystem| {
            saved.map(|saved| read_snapshot(file_system, saved)).transpose()
        };
        self.submit_job(JobQueue::Background, pins, work, move |store, result| {
            let is_same = |replica: &&mut Replica| replica.state.replica == id;
            let Some(replica) = store.replicas.get_mut(&shard).filter(is_same) else { return };
            let get_file = |snapshot: Option<SnapshotFile>| snapshot.map(|snapshot| snapshot.file);
            let is_current = get_file(replica.state.snapshot) == get_file(saved)
                && replica.snapshot.saving_file.is_none();
            let result =
                if is_current { result } else { Err(ReadError::Io(ErrorKind::Interrupted)) };
            let result = result.map(|loaded| {
                let (snapshot, table) = loaded.unzip();
                replica.table = table.unwrap_or_default();
                Box::new(replica.describe(shard, snapshot))
            });
            store.events.push_back(Event::ReplicaReloaded(shard, result));
        });
    }
}

fn read_snapshot(
    file_system: &dyn FileSystem,
    saved: SnapshotFile,
) -> Result<LoadedSnapshot, ReadError> {
    let content = read_range(file_system, saved.file, 0, saved.length as usize);
    let content = content.map_err(|error| ReadError::Io(error.kind()))?;
    decode_snapshot(saved, content).map_err(|_| ReadError::Corrupt)
}
