//! The newest copy of each process, within the quota.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, CopyQuery};

use super::WorkerId;

/// Whose memory a copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// It is the buffer of this worker, which may overwrite it unless it is being sent.
    Worker(WorkerId),
    /// That worker has disconnected. Until this time, the copy is not evicted.
    EndedWorker(Instant),
    /// Another agent has sent it, or that time has passed.
    Peer,
}

pub(super) struct Entry<D> {
    pub copy: CheckpointCopy<D>,
    pub origin: Origin,
    pub stored_at: Instant,
}

impl<D> Entry<D> {
    pub fn get_id(&self) -> CheckpointId {
        self.copy.header.label.id
    }

    pub fn is_worker_buffer(&self) -> bool {
        matches!(self.origin, Origin::Worker(_))
    }

    fn is_charged(&self) -> bool {
        self.origin == Origin::Peer
    }
}

pub(super) struct CopyTable<D> {
    entries: BTreeMap<ProcessId, Entry<D>>,
    pub quota_bytes: u64,
    /// The reservations of the copies that are arriving.
    arriving_bytes: u64,
}

impl<D> CopyTable<D> {
    pub fn new(quota_bytes: u64) -> Self {
        Self { entries: BTreeMap::new(), quota_bytes, arriving_bytes: 0 }
    }

    pub fn get_entry(&self, process: ProcessId) -> Option<&Entry<D>> {
        self.entries.get(&process)
    }

    pub fn find_entry(&self, query: &CopyQuery) -> Option<&Entry<D>> {
        self.get_entry(query.process).filter(|entry| query.matches(&entry.copy.header.label))
    }

    pub fn contains_copy(&self, process: ProcessId, id: CheckpointId) -> bool {
        self.get_entry(process).is_some_and(|entry| entry.get_id() == id)
    }

    pub fn list_local_processes(&self) -> Vec<ProcessId> {
        self.entries.iter().filter(|(_, entry)| !entry.is_charged()).map(|(id, _)| *id).collect()
    }

    pub fn list_headers(&self) -> Vec<CopyHeader> {
        self.entries.values().map(|entry| entry.copy.header).collect()
    }

    pub fn iterate_lengths(&self, is_included: fn(&Entry<D>) -> bool) -> impl Iterator<Item = u64> {
        let entries = self.entries.values().filter(move |entry| is_included(entry));
        entries.map(|entry| entry.copy.header.length)
    }

    pub fn sum_charged_bytes(&self) -> u64 {
        self.arriving_bytes + self.iterate_lengths(Entry::is_charged).sum::<u64>()
    }

    /// Returns whether the copy of `header` fits. The one that it will replace stays until it has
    /// arrived, unless only one of them fits: a full holder must not be stuck with ever older copies.
    pub fn reserve_room(&mut self, now: Instant, stale_age: Duration, header: &CopyHeader) -> bool {
        let CopyHeader { label, length, .. } = *header;
        let Some(max_bytes) = self.quota_bytes.checked_sub(length) else { return false };
        self.evict_copies(max_bytes, |entry| now - entry.stored_at >= stale_age);
        let missing_bytes = self.sum_charged_bytes().saturating_sub(max_bytes);
        let replaced = self.get_entry(label.process).filter(|entry| entry.is_charged());
        if replaced.is_some_and(|entry| (1..=entry.copy.header.length).contains(&missing_bytes)) {
            self.remove_copy(label.process, label.id);
        }
        let has_room = self.sum_charged_bytes() <= max_bytes;
        self.arriving_bytes += if has_room { length } else { 0 };
        has_room
    }

    pub fn release_room(&mut self, length: u64) {
        self.arriving_bytes -= length;
    }

    /// Drops charged copies that satisfy `is_evictable`, oldest first, until `max_bytes` are charged.
    pub fn evict_copies(&mut self, max_bytes: u64, is_evictable: impl Fn(&Entry<D>) -> bool) {
        while self.sum_charged_bytes() > max_bytes
            && let Some((&process, _)) = (self.entries.iter())
                .filter(|(_, entry)| entry.is_charged() && is_evictable(entry))
                .min_by_key(|(_, entry)| entry.stored_at)
        {
            self.entries.remove(&process);
        }
    }

    /// Returns false, and drops `entry`, if its process has a newer copy.
    pub fn insert_entry(&mut self, entry: Entry<D>) -> bool {
        let label = entry.copy.header.label;
        let is_newest = self.get_entry(label.process).is_none_or(|old| old.get_id() <= label.id);
        if is_newest {
            self.entries.insert(label.process, entry);
        }
        is_newest
    }

    /// Drops the copy of `process`, unless it is newer than `id`.
    pub fn remove_copy(&mut self, process: ProcessId, id: CheckpointId) {
        if self.get_entry(process).is_some_and(|entry| entry.get_id() <= id) {
            self.entries.remove(&process);
        }
    }

    /// Drops the copies of the running workers, and returns the length of each.
    pub fn remove_worker_buffers(&mut self) -> Vec<(WorkerId, u64)> {
        let mut removed = Vec::new();
        self.entries.retain(|_, entry| {
            let Origin::Worker(worker) = entry.origin else { return true };
            removed.push((worker, entry.copy.header.length));
            false
        });
        removed
    }

    /// Gives the origin `new` to each copy whose origin satisfies `is_replaced`.
    pub fn replace_origins(&mut self, is_replaced: impl Fn(Origin) -> bool, new: Origin) {
        let entries = self.entries.values_mut().filter(|entry| is_replaced(entry.origin));
        entries.for_each(|entry| entry.origin = new);
    }
}
