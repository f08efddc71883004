//! Replicas that have lost data.
//!
//! A retired replica stays in the manifest, with an id that the tombstone covers, until it is removed.
//! The files stay too: if its shard has lost a majority, they may hold the only copy of something.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::ids::{LogIndex, ReplicaId, ShardId, ShardKind};

use super::LogStore;
use super::entries::read_records;
use super::unreadable::UnreadableReplica;
use crate::entry_log::EntryLog;
use crate::files::FileState;
use crate::format::record::{ReplicaManifest, ReplicaState};
use crate::format::{FileId, FileKind};
use crate::fs::FileSystem;
use crate::types::{DataLoss, RetiredReplica, SalvagedTail, WriteTicket};

const UNKNOWN_LAST_INDEX: LogIndex = LogIndex(u64::MAX);
/// A tombstone for this shard, which no cluster has, carries a lost tail across restarts.
pub(crate) const LOST_TAIL_MARKER: ShardId = ShardId { kind: ShardKind::Control, number: u32::MAX };

#[derive(Default)]
pub(super) struct Retirement {
    pub states: BTreeMap<ShardId, ReplicaState>,
    /// The files that existed when damage was last found. A damaged replica cannot list its own.
    pub pinned_files: BTreeSet<FileId>,
    /// The tails of the replicas that this open retired, or could not read, although their
    /// uncommitted entries are intact.
    pub salvaged_tails: BTreeMap<ShardId, SalvagedTail>,
    /// The write of the newest retirement of this open, or of the record of an unreadable replica.
    pub last_ticket: Option<WriteTicket>,
}

impl Retirement {
    pub(super) fn build_manifests(&self) -> BTreeMap<ShardId, ReplicaManifest> {
        let build_manifest =
            |state: &ReplicaState| ReplicaManifest { state: state.clone(), runs: Vec::new() };
        self.states.iter().map(|(shard, state)| (*shard, build_manifest(state))).collect()
    }
}

/// Returns the state to keep of a replica whose log appears to end at `last_index`. Its commit index
/// becomes the index that another replica has to reach in order to substitute for it.
pub(super) fn build_retired_state(
    mut state: ReplicaState,
    last_index: LogIndex,
    loss: DataLoss,
) -> ReplicaState {
    state.hard_state.commit = match loss {
        DataLoss::Content => last_index,
        DataLoss::Tail => UNKNOWN_LAST_INDEX,
        DataLoss::Rollback => state.hard_state.commit,
    };
    state
}

/// Reads the entries of `log` after `commit_index`, or returns `None` if one is unreadable.
pub(super) fn salvage_tail(
    file_system: &dyn FileSystem,
    log: &EntryLog,
    commit_index: LogIndex,
) -> Option<SalvagedTail> {
    let slots = (commit_index.0 + 1..).map_while(|index| log.get_slot(LogIndex(index)));
    let records: Vec<_> = slots.map(|slot| slot.record).collect();
    Some(SalvagedTail {
        base_index: commit_index,
        base_term: log.get_term(commit_index)?,
        entries: read_records(file_system, &records).ok()?,
    })
}

impl LogStore {
    /// Returns the end of the log of the retired replica of `shard`, if this open could read it.
    pub fn get_salvaged_tail(&self, shard: ShardId) -> Option<&SalvagedTail> {
        self.retirement.salvaged_tails.get(&shard)
    }

    /// Retires the replica of `shard` for good. From now on the store has no replica of `shard`,
    /// but cannot create one before [`Self::remove_replica`].
    pub fn retire_replica(&mut self, shard: ShardId, loss: DataLoss) -> WriteTicket {
        self.abort_import(shard);
        self.retirement.salvaged_tails.remove(&shard);
        let mut state = self.get_replica(shard).state.clone();
        if loss == DataLoss::Rollback {
            // No entry may exist in its current term.
            state.hard_state.term =
                self.get_term(shard, state.hard_state.commit).unwrap_or_default();
        }
        let state = build_retired_state(state, self.get_last_index(shard), loss);
        self.drop_replica(shard);
        self.add_retired_replica(shard, state);
        self.pin_all_files();
        let ticket = self.write_manifest();
        *self.retirement.last_ticket.insert(ticket)
    }

    /// Returns whether every retirement has been synced.
    pub fn is_retirement_durable(&self) -> bool {
        self.retirement.last_ticket <= Some(self.get_durable_ticket())
    }

    /// Returns what remains of the replica of `shard`, if it is retired or unreadable.
    pub fn get_retired_replica(&self, shard: ShardId) -> Option<RetiredReplica> {
        let unreadable = self.unreadable.get(&shard).map(UnreadableReplica::build_retired_state);
        let state = self.retirement.states.get(&shard).or(unreadable.as_ref());
        state.map(|state| RetiredReplica {
            replica: state.replica,
            metadata: state.metadata.clone().into(),
            term: state.hard_state.term,
            last_index: Some(state.hard_state.commit).filter(|index| *index != UNKNOWN_LAST_INDEX),
            lazy_record: state.lazy_record.clone().into(),
            is_unreadable: unreadable.is_some(),
        })
    }

    /// Lists the replicas that wait for their removal: the retired ones, and those that stay unreadable.
    pub fn list_retired_replicas(&self) -> impl Iterator<Item = (ShardId, ReplicaId)> {
        let unreadable = self.unreadable.iter().filter(|(_, own)| own.needs_replacement());
        let unreadable = unreadable.map(|(shard, own)| (*shard, own.get_id()));
        self.retirement
            .states
            .iter()
            .map(|(shard, state)| (*shard, state.replica))
            .chain(unreadable)
    }

    /// Returns whether damage has destroyed the end of the log, which may have had replicas of which
    /// no trace remains. It holds across restarts, until [`Self::clear_lost_tail`].
    pub fn has_lost_tail(&self) -> bool {
        self.tombstones.contains_key(&LOST_TAIL_MARKER)
    }

    /// Records that the caller has created and retired the replicas that the log should have had.
    pub fn clear_lost_tail(&mut self) -> WriteTicket {
        self.tombstones.remove(&LOST_TAIL_MARKER);
        self.write_manifest()
    }

    /// Frees the files of retired replicas if all have been removed. After a lost tail, the caller
    /// first creates and retires the replicas that the log should have had.
    pub fn release_retired_files(&mut self) {
        let Retirement { states, salvaged_tails, .. } = &mut self.retirement;
        salvaged_tails
            .retain(|shard, _| states.contains_key(shard) || self.unreadable.contains_key(shard));
        if self.retirement.states.is_empty() && self.unreadable.is_empty() {
            self.retirement.pinned_files.clear();
        }
    }

    pub(super) fn add_retired_replica(&mut self, shard: ShardId, state: ReplicaState) {
        let tombstone = self.tombstones.entry(shard).or_default();
        *tombstone = state.replica.max(*tombstone);
        self.retirement.states.insert(shard, state);
    }

    pub(super) fn pin_all_files(&mut self) {
        let files = (self.files.iter()).filter(|(file, info)| {
            info.state == FileState::Active && file.kind() != FileKind::Spare
        });
        self.retirement.pinned_files = files.map(|(file, _)| file).collect();
    }
}
