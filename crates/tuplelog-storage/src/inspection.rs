//! Reads what a stopped log holds, without taking it over or modifying it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::ids::{ShardId, Term};

use crate::boots::BootHistory;
use crate::error::OpenError;
use crate::fs::FileSystem;
use crate::ownership::Ownership;
use crate::recovery::Recovery;
use crate::store::{LOST_TAIL_MARKER, load_replica};
use crate::types::{Entry, RecoveredReplica};

/// What an open of a log would recover.
pub struct InspectedLog<T> {
    /// The marks that the log contains.
    pub boots: BootHistory,
    /// Each replica, or `None` if it is retired or damaged.
    pub replicas: BTreeMap<ShardId, Option<T>>,
}

/// An intact replica.
pub struct InspectedReplica {
    /// Its records and its snapshot.
    pub recovered: RecoveredReplica,
    /// The term at `recovered.last_index`.
    pub last_term: Term,
    /// The selected entries after the snapshot, in index order.
    pub entries: Vec<Entry>,
}

/// Reads the log in `file_system`, which no process may have open, and passes each intact replica to
/// `summarize` with the entries whose data `is_selected` accepts. One snapshot is in memory at a time.
pub fn inspect_log<T>(
    file_system: &dyn FileSystem,
    is_selected: fn(&[u8]) -> bool,
    summarize: impl Fn(InspectedReplica) -> T,
) -> Result<InspectedLog<T>, OpenError> {
    let ownership = Ownership::list_without_takeover(file_system)?;
    let view = ownership.create_view(file_system);
    let mut recovery = Recovery::new(&view, ownership.get_sealed_end())?;
    let (tail, _) = recovery.read_tail()?;
    let mut manifest = tail.manifest;
    let mut replicas: BTreeMap<_, _> =
        manifest.replicas.keys().map(|shard| (*shard, None)).collect();
    let has_lost_tail =
        tail.corruption.is_some() || manifest.tombstones.contains_key(&LOST_TAIL_MARKER);
    manifest.replicas.retain(|shard, replica| {
        !has_lost_tail && manifest.tombstones.get(shard) < Some(&replica.state.replica)
    });
    let mut selected = BTreeMap::<ShardId, BTreeMap<_, Entry>>::new();
    let logs = recovery.read_entry_logs(&manifest, &mut |shard, entry| {
        if is_selected(&entry.data) {
            // A slice would keep its whole segment in memory.
            let copy = Entry { data: Bytes::copy_from_slice(&entry.data), ..*entry };
            selected.entry(shard).or_default().insert((entry.index, entry.term), copy);
        }
    })?;
    for (shard, log) in logs {
        let state = manifest.replicas[&shard].state.clone();
        let snapshot_index = state.get_snapshot_index();
        let (replica, snapshot) = match load_replica(&recovery, state, log, drop) {
            Err(OpenError::Corrupt(_)) => continue,
            loaded => loaded?,
        };
        let entries = selected.remove(&shard).unwrap_or_default().into_values();
        let is_in_log = |entry: &Entry| {
            entry.index > snapshot_index && replica.log.get_term(entry.index) == Some(entry.term)
        };
        let inspected = InspectedReplica {
            recovered: replica.describe(shard, snapshot),
            last_term: replica.log.get_term(replica.log.get_last_index()).unwrap_or_default(),
            entries: entries.filter(is_in_log).collect(),
        };
        replicas.insert(shard, Some(summarize(inspected)));
    }
    Ok(InspectedLog { boots: manifest.boots, replicas })
}
