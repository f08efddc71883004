//! The newest copy of each process, within the quota, and beside a part the previous one (R34).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::peer::{CheckpointCopy, CheckpointLabel, CopyHeader, CopyQuery};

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
    entries: BTreeMap<(ProcessId, CheckpointId), Entry<D>>,
    pub quota_bytes: u64,
    /// The reservations of the copies that are arriving.
    arriving_bytes: u64,
}

impl<D> CopyTable<D> {
    pub fn new(quota_bytes: u64) -> Self {
        Self { entries: BTreeMap::new(), quota_bytes, arriving_bytes: 0 }
    }

    /// Iterates over the copies of `process`, oldest first.
    pub fn iterate_entries(&self, process: ProcessId) -> impl Iterator<Item = &Entry<D>> {
        let entries = self.entries.range((process, CheckpointId::default())..);
        entries.take_while(move |((other, _), _)| *other == process).map(|(_, entry)| entry)
    }

    pub fn find_entry(&self, query: &CopyQuery) -> Option<&Entry<D>> {
        self.iterate_entries(query.process)
            .filter(|entry| query.matches(&entry.copy.header.label))
            .last()
    }

    pub fn contains_copy(&self, process: ProcessId, id: CheckpointId) -> bool {
        self.entries.contains_key(&(process, id))
    }

    pub fn list_local_processes(&self) -> Vec<ProcessId> {
        let local_entries = self.entries.iter().filter(|(_, entry)| !entry.is_charged());
        let mut processes: Vec<_> = local_entries.map(|((process, _), _)| *process).collect();
        processes.dedup();
        processes
    }

    pub fn iterate_held_entries(&self) -> impl Iterator<Item = &Entry<D>> {
        self.entries.values().filter(|entry| !entry.is_worker_buffer())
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
    pub fn reserve_bytes(
        &mut self,
        now: Instant,
        stale_age: Duration,
        header: &CopyHeader,
    ) -> bool {
        let CopyHeader { label, length, .. } = *header;
        let Some(max_bytes) = self.quota_bytes.checked_sub(length) else { return false };
        self.evict_copies(max_bytes, |entry| now - entry.stored_at >= stale_age);
        let missing_bytes = self.sum_charged_bytes().saturating_sub(max_bytes);
        let replaced = self.iterate_entries(label.process).find(|entry| {
            entry.is_charged()
                && entry.get_id() <= label.id
                && Some(entry.get_id()) != label.previous_id
        });
        if let Some(entry) =
            replaced.filter(|entry| (1..=entry.copy.header.length).contains(&missing_bytes))
        {
            self.remove_copy(label.process, entry.get_id());
        }
        let has_capacity = self.sum_charged_bytes() <= max_bytes;
        self.arriving_bytes += if has_capacity { length } else { 0 };
        has_capacity
    }

    pub fn release_bytes(&mut self, length: u64) {
        self.arriving_bytes -= length;
    }

    /// Drops charged copies that satisfy `is_evictable`, oldest first, until `max_bytes` are charged.
    pub fn evict_copies(&mut self, max_bytes: u64, is_evictable: impl Fn(&Entry<D>) -> bool) {
        while self.sum_charged_bytes() > max_bytes
            && let Some((&key, _)) = (self.entries.iter())
                .filter(|(_, entry)| entry.is_charged() && is_evictable(entry))
                .min_by_key(|(_, entry)| entry.stored_at)
        {
            self.entries.remove(&key);
        }
    }

    /// Returns false, and drops `entry`, if a newer copy of its process replaces it.
    pub fn insert_entry(&mut self, entry: Entry<D>) -> bool {
        let CheckpointLabel { process, id, .. } = entry.copy.header.label;
        self.entries.insert((process, id), entry);
        let newest = self
            .iterate_entries(process)
            .last()
            .expect("one has just been inserted")
            .copy
            .header
            .label;
        let older_keys = (process, CheckpointId::default())..(process, newest.id);
        self.entries
            .extract_if(older_keys, |(_, id), _| Some(*id) != newest.previous_id)
            .for_each(drop);
        self.contains_copy(process, id)
    }

    pub fn remove_copy(&mut self, process: ProcessId, id: CheckpointId) {
        self.entries.remove(&(process, id));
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
