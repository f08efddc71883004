//! Replicas whose snapshot or entries the open could not read.
//!
//! The error may be a bad sector, or an outage that hits every replica of the shard. So such a replica
//! is treated as retired, but gets no tombstone. Its manifest and its files stay as they are, and are
//! read again until that succeeds or the replica is removed.

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::ids::{ReplicaId, ShardId};

use super::LogStore;
use super::open::load_replica;
use super::replicas::Replica;
use super::retirement::build_retired_state;
use crate::error::OpenError;
use crate::format::FileId;
use crate::format::record::{Manifest, ReplicaManifest, ReplicaState};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::recovery::Recovery;
use crate::types::{DataLoss, Event, Snapshot};

/// The delay between two reads doubles this many times, from one maintenance interval.
const MAX_BACKOFF_COUNT: u32 = 5;
/// An error that ends before this many retries have failed costs no copy of the replica.
const TRANSIENT_RETRY_COUNT: u32 = 2;

pub(super) struct UnreadableReplica {
    manifest: ReplicaManifest,
    segment_ends: BTreeMap<FileId, u32>,
    /// The maintenance intervals until the next read. `None` during a read, and after one has succeeded.
    remaining_interval_count: Option<u32>,
    failed_retry_count: u32,
    /// The result of the read that has succeeded.
    loaded: Option<Replica>,
}

impl UnreadableReplica {
    pub(super) fn new(manifest: ReplicaManifest, segment_ends: &BTreeMap<FileId, u32>) -> Self {
        let find_end = |segment| Some((segment, *segment_ends.get(&segment)?));
        Self {
            segment_ends: manifest.runs.iter().filter_map(|run| find_end(run.segment)).collect(),
            manifest,
            remaining_interval_count: Some(1),
            failed_retry_count: 0,
            loaded: None,
        }
    }

    pub(super) fn get_id(&self) -> ReplicaId {
        self.manifest.state.replica
    }

    pub(super) fn needs_replacement(&self) -> bool {
        self.failed_retry_count >= TRANSIENT_RETRY_COUNT
    }

    pub(super) fn build_retired_state(&self) -> ReplicaState {
        let (state, last_index) = (self.manifest.state.clone(), self.manifest.get_last_index());
        build_retired_state(state, last_index, DataLoss::Content)
    }

    pub(super) fn add_to_manifest(&self, shard: ShardId, manifest: &mut Manifest) {
        manifest.segment_ends.extend(&self.segment_ends);
        manifest.replicas.insert(shard, self.manifest.clone());
    }
}

impl LogStore {
    /// Returns whether the log has an unreadable replica.
    pub fn has_unreadable_replica(&self) -> bool {
        !self.unreadable.is_empty()
    }

    /// Writes the lazy record of the unreadable replica of `shard`, for [`Self::is_retirement_durable`].
    pub fn write_record_of_unreadable_replica(&mut self, shard: ShardId, record: Bytes) {
        let own = self.unreadable.get_mut(&shard).expect("the replica is unreadable");
        own.manifest.state.lazy_record = record.into();
        self.retirement.last_ticket = Some(self.write_manifest());
    }

    /// Makes the replica of an [`Event::ReplicaReadable`] an ordinary one, and returns its current
    /// lazy record. Returns `None` if it has been removed since that event.
    pub fn resume_replica(&mut self, shard: ShardId, id: ReplicaId) -> Option<Bytes> {
        let own = self.unreadable.get_mut(&shard).filter(|own| own.get_id() == id)?;
        let mut replica = own.loaded.take()?;
        replica.state.lazy_record = own.manifest.state.lazy_record.clone();
        for (segment, frames_end) in &own.segment_ends {
            self.files.set_frames_end(*segment, *frames_end);
        }
        let lazy_record = replica.state.lazy_record.clone().into();
        self.unreadable.remove(&shard);
        self.replicas.insert(shard, replica);
        self.release_retired_files();
        Some(lazy_record)
    }

    pub(super) fn retry_unreadable_replicas(&mut self) {
        let mut due_manifests = Vec::new();
        for (shard, own) in &mut self.unreadable {
            let remaining_count = &mut own.remaining_interval_count;
            *remaining_count = remaining_count.map(|count| count - 1);
            if remaining_count.take_if(|count| *count == 0).is_some() {
                let mut manifest = Manifest::default();
                own.add_to_manifest(*shard, &mut manifest);
                due_manifests.push((*shard, own.get_id(), manifest));
            }
        }
        for (shard, id, manifest) in due_manifests {
            let work = move |file_system: &dyn FileSystem| read_replica(file_system, manifest);
            // The files are pinned until the replica is removed, and the result is then dropped.
            self.submit_job(JobQueue::Background, Vec::new(), work, move |store, result| {
                store.finish_retry(shard, id, result);
            });
        }
    }

    fn finish_retry(
        &mut self,
        shard: ShardId,
        id: ReplicaId,
        result: Result<(Replica, Option<Snapshot>), OpenError>,
    ) {
        let Some(own) = self.unreadable.get_mut(&shard).filter(|own| own.get_id() == id) else {
            return;
        };
        match result {
            Ok((replica, snapshot)) => {
                let recovered = own.loaded.insert(replica).describe(shard, snapshot);
                self.events.push_back(Event::ReplicaReadable(Box::new(recovered)));
            }
            // A corrupt replica also waits for its removal here, and the next open retires it.
            Err(error) => {
                tracing::warn!(%shard, %error, "a replica is still unreadable");
                own.failed_retry_count += 1;
                own.remaining_interval_count =
                    Some(1 << own.failed_retry_count.min(MAX_BACKOFF_COUNT));
            }
        }
    }
}

/// Reads the only replica of `manifest`, as the open does.
fn read_replica(
    file_system: &dyn FileSystem,
    mut manifest: Manifest,
) -> Result<(Replica, Option<Snapshot>), OpenError> {
    let mut recovery = Recovery::new(file_system, None)?;
    let logs = recovery.read_entry_logs(&manifest, &mut |_, _| {})?;
    let (replica, log) = (manifest.replicas.pop_first().map(|(_, replica)| replica))
        .zip(logs.into_values().next())
        .expect("the manifest has one replica");
    load_replica(&recovery, replica.state, log, drop)
}
