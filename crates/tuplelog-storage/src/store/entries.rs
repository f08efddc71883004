//! Appending and reading the Raft log of a replica.

use std::ops::Range;

use bytes::Bytes;
use tuplelog_protocol::ids::{LogIndex, ShardId, Term};

use super::LogStore;
use crate::disk::read_extents;
use crate::entry_log::EntrySlot;
use crate::error::ReadError;
use crate::format::Extent;
use crate::format::record::{Change, ENTRY_HEADER_BYTES, Record};
use crate::fs::FileSystem;
use crate::job::JobQueue;
use crate::types::{Entry, Event, HardState, ReadId, WriteTicket};

impl LogStore {
    /// Atomically appends consecutive `entries`, which replace the suffix from their first index,
    /// and sets the hard state. They are readable at once.
    ///
    /// A change of the commit index alone causes no write, and returns the latest ticket of the
    /// replica. The cache counts the length of each entry, not that of a buffer that it is part of.
    pub fn append(
        &mut self,
        shard: ShardId,
        entries: impl IntoIterator<Item = Entry>,
        hard_state: Option<HardState>,
    ) -> WriteTicket {
        let entries: Vec<Entry> = entries.into_iter().collect();
        let old = self.get_hard_state(shard);
        let new = hard_state.unwrap_or(old);
        let has_write = (new.term, new.vote) != (old.term, old.vote) || !entries.is_empty();
        if has_write {
            let replica = self.get_replica(shard);
            let has_new_state = new != old || replica.has_unwritten_commit;
            let changes = [
                has_new_state.then_some(Change::HardState(shard, new)),
                (replica.has_unwritten_lazy_record)
                    .then(|| Change::LazyRecord(shard, replica.state.lazy_record.clone())),
            ];
            let records = changes.map(|change| change.as_ref().map(Record::from_change));
            let entry_bytes: usize = entries.iter().map(|entry| entry.data.len()).sum();
            let record_bytes: usize =
                records.iter().flatten().map(Record::get_encoded_length).sum();
            self.reserve_frame(entries.len() * ENTRY_HEADER_BYTES + entry_bytes + record_bytes);
            for entry in entries {
                self.push_entry(shard, entry);
            }
            for record in records.into_iter().flatten() {
                self.commit.frames.push_record(record);
            }
            let ticket = self.commit.frames.issue_ticket();
            let replica = self.get_replica_mut(shard);
            replica.last_ticket = ticket;
            (replica.has_unwritten_commit, replica.has_unwritten_lazy_record) = (false, false);
            self.request_snapshot_if_log_is_long(shard);
        }
        let replica = self.get_replica_mut(shard);
        replica.has_unwritten_commit |= !has_write && new.commit != old.commit;
        replica.state.hard_state = new;
        replica.last_ticket
    }

    /// Writes the lazy record of `shard` now, instead of with its next entry.
    pub fn flush_lazy_record(&mut self, shard: ShardId) -> WriteTicket {
        let replica = self.get_replica_mut(shard);
        replica.has_unwritten_lazy_record = false;
        let change = Change::LazyRecord(shard, replica.state.lazy_record.clone());
        self.write_change(&change)
    }

    /// Returns the latest hard state.
    pub fn get_hard_state(&self, shard: ShardId) -> HardState {
        self.get_replica(shard).state.hard_state
    }

    /// Returns the first readable index. It can rise in any `&mut self` call, up to the snapshot
    /// index plus 1.
    pub fn get_first_index(&self, shard: ShardId) -> LogIndex {
        self.get_replica(shard).log.get_first_index()
    }

    /// Returns the last index, which is the first index minus 1 if the log is empty.
    pub fn get_last_index(&self, shard: ShardId) -> LogIndex {
        self.get_replica(shard).log.get_last_index()
    }

    /// Returns the term at `index`, from the first index minus 1 to the last index.
    pub fn get_term(&self, shard: ShardId, index: LogIndex) -> Option<Term> {
        self.get_replica(shard).log.get_term(index)
    }

    /// Returns the cached prefix of `range`, up to `max_bytes` but at least one entry. It is empty
    /// if the first is not cached.
    pub fn get_cached_entries(
        &self,
        shard: ShardId,
        range: Range<LogIndex>,
        max_bytes: u64,
    ) -> Vec<Entry> {
        let get_entry = |(index, slot): (LogIndex, EntrySlot)| {
            let data = self.cache.get(slot.get_data_extent())?;
            Some(Entry { index, term: slot.term, data })
        };
        self.select_slots(shard, range, max_bytes).map_while(get_entry).collect()
    }

    /// Reads a prefix of `range`, up to `max_bytes` but at least one entry, for
    /// [`Event::EntriesRead`]. The entries are not added to the cache.
    pub fn read_entries(
        &mut self,
        shard: ShardId,
        range: Range<LogIndex>,
        max_bytes: u64,
    ) -> ReadId {
        let read = ReadId(self.allocate_id());
        let cached = self.get_cached_entries(shard, range.clone(), max_bytes);
        let records = self.select_slots(shard, range, max_bytes).map(|(_, slot)| slot.record);
        let durable_end = self.commit.durable_end;
        let records: Vec<Extent> = records
            .take_while(|record| cached.is_empty() && record.location < durable_end)
            .collect();
        let pins = records.iter().map(|record| record.location.file).collect();
        let work = move |file_system: &dyn FileSystem| {
            if records.is_empty() { Ok(cached) } else { read_records(file_system, &records) }
        };
        self.submit_job(JobQueue::Read, pins, work, move |store, result| {
            let result = result.map(|entries| store.keep_current_entries(shard, entries));
            store.events.push_back(Event::EntriesRead { read, shard, result });
        });
        read
    }

    fn push_entry(&mut self, shard: ShardId, entry: Entry) {
        let replica = self.replicas.get_mut(&shard).expect("the caller checked the shard");
        let (lowest, highest) =
            (replica.state.get_snapshot_index().next(), replica.log.get_last_index().next());
        let index = entry.index;
        assert!(
            (lowest..=highest).contains(&index),
            "cannot append entry {index} to {shard}; the index must be from {lowest} to {highest}"
        );
        let location = self.commit.frames.push_record(Record::Entry(shard, entry.clone()));
        let slot = EntrySlot::new(location, &entry);
        replica.log.append_slot(index, slot);
        replica.snapshot.log_bytes += u64::from(slot.record.length);
        self.cache.insert_entry(slot.get_data_extent().location, entry.data);
    }

    fn select_slots(
        &self,
        shard: ShardId,
        range: Range<LogIndex>,
        max_bytes: u64,
    ) -> impl Iterator<Item = (LogIndex, EntrySlot)> {
        let log = &self.get_replica(shard).log;
        let mut total_bytes = 0;
        (range.start.0..range.end.0).map(LogIndex).map_while(move |index| {
            let slot = *log.get_slot(index)?;
            total_bytes += u64::from(slot.get_data_extent().length);
            (index == range.start || total_bytes <= max_bytes).then_some((index, slot))
        })
    }

    /// Drops the entries from the first that was replaced or compacted during the read.
    fn keep_current_entries(&self, shard: ShardId, mut entries: Vec<Entry>) -> Vec<Entry> {
        let is_current = |entry: &&Entry| {
            let log = self.replicas.get(&shard).map(|replica| &replica.log);
            log.and_then(|log| log.get_slot(entry.index))
                .is_some_and(|slot| slot.term == entry.term)
        };
        entries.truncate(entries.iter().take_while(is_current).count());
        entries
    }
}

pub(super) fn read_records(
    file_system: &dyn FileSystem,
    records: &[Extent],
) -> Result<Vec<Entry>, ReadError> {
    let decode = |result: Result<Bytes, ReadError>| match Record::decode(&mut result?) {
        Some((Record::Entry(_, entry), _)) => Ok(entry),
        _ => Err(ReadError::Corrupt),
    };
    read_extents(file_system, records).into_iter().map(decode).collect()
}
