//! The newest copy of each process, and the quota.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, CopyQuery};

use super::WorkerId;

pub(super) struct Entry<D> {
    pub copy: CheckpointCopy<D>,
    /// The local worker that saved it, or `None` if another agent sent it.
    pub worker: Option<WorkerId>,
}

impl<D> Entry<D> {
    pub fn get_id(&self) -> CheckpointId {
        self.copy.header.label.id
    }

    fn get_charged_bytes(&self) -> u64 {
        if self.worker.is_some() { 0 } else { self.copy.header.length }
    }
}

pub(super) struct CopyTable<D> {
    entries: BTreeMap<ProcessId, Entry<D>>,
    quota_bytes: u64,
    charged_bytes: u64,
}

impl<D> CopyTable<D> {
    pub fn new(quota_bytes: u64) -> Self {
        Self { entries: BTreeMap::new(), quota_bytes, charged_bytes: 0 }
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.quota_bytes - self.charged_bytes
    }

    pub fn sum_local_bytes(&self) -> u64 {
        let local = self.entries.values().filter(|entry| entry.worker.is_some());
        local.map(|entry| entry.copy.header.length).sum()
    }

    pub fn get_entry(&self, process: ProcessId) -> Option<&Entry<D>> {
        self.entries.get(&process)
    }

    pub fn find_entry(&self, query: &CopyQuery) -> Option<&Entry<D>> {
        self.get_entry(query.process).filter(|entry| query.matches(&entry.copy.header.label))
    }

    pub fn list_headers(&self) -> Vec<CopyHeader> {
        self.entries.values().map(|entry| entry.copy.header).collect()
    }

    /// Returns whether the copy of `header` fits. The one that it will replace stays until it has
    /// arrived, unless only one of them fits: a full holder must not be stuck with ever older copies.
    pub fn reserve_room(&mut self, &CopyHeader { label, length, .. }: &CopyHeader) -> bool {
        let missing_bytes = length.saturating_sub(self.get_free_bytes());
        let replaced_bytes = self.get_entry(label.process).map_or(0, Entry::get_charged_bytes);
        if (1..=replaced_bytes).contains(&missing_bytes) {
            self.remove_copy(label.process, label.id);
        }
        self.reserve_bytes(length)
    }

    fn reserve_bytes(&mut self, length: u64) -> bool {
        let has_room = length <= self.get_free_bytes();
        self.charged_bytes += if has_room { length } else { 0 };
        has_room
    }

    pub fn release_bytes(&mut self, length: u64) {
        self.charged_bytes -= length;
    }

    /// Returns false, and drops `copy`, if its process has a newer one.
    pub fn insert_copy(&mut self, copy: CheckpointCopy<D>, worker: Option<WorkerId>) -> bool {
        let label = copy.header.label;
        if self.get_entry(label.process).is_some_and(|entry| entry.get_id() > label.id) {
            return false;
        }
        self.remove_copy(label.process, label.id);
        let entry = Entry { copy, worker };
        assert!(self.reserve_bytes(entry.get_charged_bytes()), "a reception has a reservation");
        self.entries.insert(label.process, entry);
        true
    }

    /// Drops the copy of `process`, unless it is newer than `id`.
    pub fn remove_copy(&mut self, process: ProcessId, id: CheckpointId) {
        if let Some(entry) = self.get_entry(process).filter(|entry| entry.get_id() <= id) {
            self.release_bytes(entry.get_charged_bytes());
            self.entries.remove(&process);
        }
    }
}
