//! The payload table of a replica: 20 bytes per payload, in copy-on-write pages.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tuplelog_collections::{IdMap, IdMapChanges};
use tuplelog_protocol::ids::PayloadId;

use crate::format::{Extent, FileId};
use crate::types::PayloadInfo;

/// The list of the payloads of a file names groups of this many consecutive ids. Neighbouring ids
/// are written together and moved together, so this costs far less than a list of ids.
const GROUP_LENGTH: u64 = 64;

/// The extent and the checksum of a payload.
type Row = (Extent, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PayloadSlot {
    pub id: PayloadId,
    pub extent: Extent,
    pub checksum: u32,
}

impl PayloadSlot {
    fn new(id: PayloadId, (extent, checksum): Row) -> Self {
        Self { id, extent, checksum }
    }

    pub(crate) fn get_info(&self) -> PayloadInfo {
        PayloadInfo { id: self.id, length: self.extent.length, checksum: self.checksum }
    }

    /// The bytes that the payload counts for in its file. An empty one must pin the file too.
    pub(crate) fn get_weight(&self) -> u64 {
        u64::from(self.extent.length.max(1))
    }
}

/// What a table has in one file.
#[derive(Clone, Default)]
struct FileContent {
    /// The total weight of the payloads.
    live_bytes: u64,
    /// The first id of each group that has had a payload in the file, in any order.
    group_starts: Vec<u64>,
    /// Whether the file is in `changed_files`.
    is_changed: bool,
}

/// A clone costs one reference count per block of pages, and a copy of the list of each file.
#[derive(Clone, Default)]
pub(crate) struct PayloadTable {
    slots: IdMap<PayloadId, Row>,
    /// Each file that has payloads.
    files: FxHashMap<FileId, FileContent>,
    /// The files whose live bytes have changed since [`Self::take_changed_files`].
    changed_files: Vec<FileId>,
    /// The files that have lost their last payload since [`Self::take_changes`].
    emptied_files: BTreeSet<FileId>,
    payload_bytes: u64,
}

/// Every row of a table at one moment, for a whole snapshot.
pub(crate) struct TableRows(IdMap<PayloadId, Row>);

impl TableRows {
    pub(crate) fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub(crate) fn iterate_slots(&self) -> impl Iterator<Item = PayloadSlot> {
        self.0.iter().map(|(id, &row)| PayloadSlot::new(id, row))
    }
}

/// The rows of a table that have changed, for an increment of a snapshot.
pub(crate) struct TableChanges(IdMapChanges<PayloadId, Row>);

impl TableChanges {
    pub(crate) fn iterate_removed_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.0.iter_removed()
    }

    pub(crate) fn iterate_written_slots(&self) -> impl Iterator<Item = PayloadSlot> {
        self.0.iter_written().map(|(id, &row)| PayloadSlot::new(id, row))
    }
}

impl PayloadTable {
    pub(crate) fn len(&self) -> u64 {
        self.slots.len() as u64
    }

    pub(crate) fn get_payload_bytes(&self) -> u64 {
        self.payload_bytes
    }

    /// Returns the total weight of the payloads in `file`.
    pub(crate) fn get_live_bytes(&self, file: FileId) -> u64 {
        self.files.get(&file).map_or(0, |content| content.live_bytes)
    }

    pub(crate) fn has_file(&self, file: FileId) -> bool {
        self.files.contains_key(&file)
    }

    /// Returns whether the table had payloads in `file` at any time since [`Self::take_changes`],
    /// given that it has none now.
    pub(crate) fn has_emptied_file(&self, file: FileId) -> bool {
        self.emptied_files.contains(&file)
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = FileId> {
        self.files.keys().copied()
    }

    /// Iterates over the payloads in `file`, in a time that does not depend on the other files.
    pub(crate) fn iterate_file(&self, file: FileId) -> impl Iterator<Item = PayloadSlot> {
        let content = self.files.get(&file).into_iter();
        let starts: BTreeSet<u64> =
            content.flat_map(|content| content.group_starts.iter().copied()).collect();
        starts.into_iter().flat_map(move |start| {
            let later = self.iterate_from(PayloadId(start));
            let group = later.take_while(move |slot| slot.id.0 - start < GROUP_LENGTH);
            group.filter(move |slot| slot.extent.location.file == file)
        })
    }

    pub(crate) fn take_changed_files(&mut self) -> Vec<FileId> {
        for file in &self.changed_files {
            self.files.entry(*file).and_modify(|content| content.is_changed = false);
        }
        std::mem::take(&mut self.changed_files)
    }

    /// Returns the rows that have changed since the previous call, and the files that were emptied.
    pub(crate) fn take_changes(&mut self) -> (TableChanges, BTreeSet<FileId>) {
        (TableChanges(self.slots.take_changes()), std::mem::take(&mut self.emptied_files))
    }

    pub(crate) fn capture_rows(&self) -> TableRows {
        TableRows(self.slots.clone())
    }

    pub(crate) fn get(&self, id: PayloadId) -> Option<PayloadSlot> {
        self.slots.get(id).map(|&fields| PayloadSlot::new(id, fields))
    }

    pub(crate) fn prefetch_rows(&self, ids: impl Iterator<Item = PayloadId>) {
        self.slots.prefetch_each(ids);
    }

    pub(crate) fn iterate_from(&self, start: PayloadId) -> impl Iterator<Item = PayloadSlot> {
        self.slots.iter_from(start).map(|(id, &fields)| PayloadSlot::new(id, fields))
    }

    /// Returns a random id in about the range of the retained ones.
    pub(crate) fn choose_id(&self, rng: &mut fastrand::Rng) -> PayloadId {
        let (first, last) = self.slots.get_id_bounds().unwrap_or_default();
        PayloadId(rng.u64(first.0..=last.0))
    }

    /// Adds `slot`, or replaces the one with its id.
    pub(crate) fn insert(&mut self, slot: PayloadSlot) {
        self.payload_bytes += u64::from(slot.extent.length);
        let content = self.change_file(slot.extent.location.file);
        content.live_bytes += slot.get_weight();
        let group_start = slot.id.0 - slot.id.0 % GROUP_LENGTH;
        if content.group_starts.last() != Some(&group_start) {
            content.group_starts.push(group_start);
        }
        if let Some(replaced) = self.slots.insert(slot.id, (slot.extent, slot.checksum)) {
            self.subtract_slot(PayloadSlot::new(slot.id, replaced));
        }
    }

    pub(crate) fn remove(&mut self, id: PayloadId) {
        if let Some(removed) = self.slots.remove(id) {
            self.subtract_slot(PayloadSlot::new(id, removed));
        }
    }

    fn subtract_slot(&mut self, slot: PayloadSlot) {
        self.payload_bytes -= u64::from(slot.extent.length);
        let file = slot.extent.location.file;
        let content = self.change_file(file);
        content.live_bytes =
            content.live_bytes.checked_sub(slot.get_weight()).expect("the slot was counted");
        if content.live_bytes == 0 {
            self.files.remove(&file);
            self.emptied_files.insert(file);
        }
    }

    fn change_file(&mut self, file: FileId) -> &mut FileContent {
        let content = self.files.entry(file).or_default();
        if !std::mem::replace(&mut content.is_changed, true) {
            self.changed_files.push(file);
        }
        content
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::format::Location;

    fn create_slot(id: u64, rng: &mut fastrand::Rng) -> PayloadSlot {
        let location = Location { file: FileId(rng.u32(..5)), offset: rng.u32(..1000) };
        PayloadSlot {
            id: PayloadId(id),
            extent: Extent::new(location, rng.usize(..3)),
            checksum: 0,
        }
    }

    fn assert_same_content(table: &PayloadTable, model: &BTreeMap<PayloadId, PayloadSlot>) {
        assert_eq!(table.len(), model.len() as u64);
        model.values().for_each(|slot| assert_eq!(table.get(slot.id), Some(*slot)));
        for file in (0..5).map(FileId) {
            let slots = model.values().copied().filter(|slot| slot.extent.location.file == file);
            let live_bytes: u64 = slots.clone().map(|slot| slot.get_weight()).sum();
            assert_eq!(
                (table.get_live_bytes(file), table.has_file(file)),
                (live_bytes, live_bytes > 0)
            );
            assert!(table.iterate_file(file).eq(slots));
        }
        for start in [0, 700, 1999].map(PayloadId) {
            assert!(table.iterate_from(start).eq(model.range(start..).map(|(_, slot)| *slot)));
        }
    }

    proptest! {
        #[test]
        fn table_and_its_captures_match_a_map(seed: u64) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut table, mut model, mut captures) = (PayloadTable::default(), BTreeMap::new(), Vec::new());
            for _ in 0..6 {
                let insert_probability = rng.f64();
                for _ in 0..rng.usize(..3000) {
                    let slot = create_slot(rng.u64(..2000), &mut rng);
                    if rng.f64() < insert_probability {
                        table.insert(slot);
                        model.insert(slot.id, slot);
                    } else {
                        table.remove(slot.id);
                        model.remove(&slot.id);
                    }
                }
                captures.push((table.clone(), model.clone()));
            }
            captures.iter().for_each(|(table, model)| assert_same_content(table, model));
        }
    }
}
