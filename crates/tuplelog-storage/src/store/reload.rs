//! Returns one replica to its snapshot while the log runs, as a restart would.

use std::io::ErrorKind;

use tuplelog_protocol::ids::ShardId;

use super::LogStore;
use super::replicas::Replica;
use crate::disk::read_range;
use crate::error::ReadError;
use crate::format::snapshot::{SnapshotFile, decode_part};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::snapshot_chain::{LoadedSnapshot, load_snapshot};
use crate::types::Event;

impl LogStore {
    /// Reads the snapshot of `shard` and resets its payload table, for [`Event::ReplicaReloaded`].
    /// The caller then applies the entries after the snapshot again.
    ///
    /// Until that event the caller must not change or reload the replica. None follows if it is removed.
    pub fn reload_replica(&mut self, shard: ShardId) {
        let replica = self.get_replica(shard);
        let (id, saved) = (replica.state.replica, replica.state.snapshot);
        let pins = replica.snapshot.chain.list_files().collect();
        let work = move |file_system: &dyn FileSystem| {
            saved.map(|saved| read_snapshot(file_system, saved)).transpose()
        };
        self.submit_job(JobQueue::Background, pins, work, move |store, result| {
            let is_same = |replica: &&Replica| replica.state.replica == id;
            let Some(replica) = store.replicas.get(&shard).filter(is_same) else { return };
            let get_file = |snapshot: Option<SnapshotFile>| snapshot.map(|snapshot| snapshot.file);
            let is_current = get_file(replica.state.snapshot) == get_file(saved)
                && replica.snapshot.save.is_none();
            let result =
                if is_current { result } else { Err(ReadError::Io(ErrorKind::Interrupted)) };
            let result = result.map(|loaded| {
                let (snapshot, chain, table) = LoadedSnapshot::split(loaded);
                let is_save_required = store.get_replica(shard).snapshot.is_save_required;
                store.replace_content(shard, chain, table);
                let replica = store.get_replica_mut(shard);
                replica.snapshot.is_save_required = is_save_required;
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
    load_snapshot(saved, |part| {
        let content = read_range(file_system, part.file, 0, part.length as usize);
        let content = content.map_err(|error| ReadError::Io(error.kind()))?;
        decode_part(part, content).map_err(|_| ReadError::Corrupt)
    })
}
