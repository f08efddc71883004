//! The snapshot of a replica: a whole one, and the increments after it.
//!
//! The log refers to the newest part, and each increment to its predecessor. Once the increments
//! reach half of the size of a whole snapshot, one replaces the chain. So a byte of an increment
//! costs at most three, and recovery reads at most one and a half snapshots.

use crate::format::FileId;
use crate::format::snapshot::{DecodedPart, SnapshotFile, SnapshotPart};
use crate::fs::BLOCK_BYTES;
use crate::table::PayloadTable;
use crate::types::{Snapshot, SnapshotKind};

/// Bounds the files of a chain, each of which costs a read at recovery.
const MAX_INCREMENT_COUNT: u64 = 256;
/// The increments may reach the length of a whole snapshot divided by this.
const WHOLE_BYTES_PER_INCREMENT_BYTE: u64 = 2;
/// The most that a changed row usually adds to an increment, in the table and in the state.
const MAX_ROW_BYTES: u64 = 128;
/// Keeps the estimate for a state with few payloads from following their number.
const SMOOTHING_ROW_COUNT: u64 = 1024;

#[derive(Default)]
pub(crate) struct SnapshotChain {
    /// The whole snapshot comes first. It is empty if the replica has no snapshot.
    parts: Vec<SnapshotPart>,
    /// The padded length of the increments.
    increment_bytes: u64,
    /// The latest increment, of this chain or of one that it has replaced.
    last_increment: Option<SnapshotPart>,
}

impl SnapshotChain {
    pub(crate) fn new(whole: SnapshotPart) -> Self {
        Self { parts: vec![whole], ..Self::default() }
    }

    /// Adds `part`, and returns the files that it replaces.
    pub(crate) fn add_part(&mut self, kind: SnapshotKind, part: SnapshotPart) -> Vec<FileId> {
        let mut replaced_files = Vec::new();
        match kind {
            SnapshotKind::Whole => {
                replaced_files.extend(self.parts.drain(..).map(|part| part.description.file));
                self.increment_bytes = 0;
            }
            SnapshotKind::Increment => {
                assert!(!self.parts.is_empty(), "an increment follows a whole snapshot");
                self.increment_bytes +=
                    part.description.length.next_multiple_of(BLOCK_BYTES as u64);
                self.last_increment = Some(part);
            }
        }
        self.parts.push(part);
        replaced_files
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = FileId> {
        self.parts.iter().map(|part| part.description.file)
    }

    pub(crate) fn find_file(&self, file: FileId) -> Option<SnapshotFile> {
        let position = self.parts.binary_search_by_key(&file, |part| part.description.file);
        Some(self.parts[position.ok()?].description)
    }

    /// Estimates the lengths of the next part, for a table that has `row_count` rows now.
    pub(crate) fn estimate_lengths(&self, row_count: u64) -> SnapshotEstimate {
        let Some(whole) = self.parts.first() else { return SnapshotEstimate::default() };
        let scaled_bytes = u128::from(whole.description.length)
            * u128::from(row_count + SMOOTHING_ROW_COUNT)
            / u128::from(whole.row_count + SMOOTHING_ROW_COUNT);
        let total_bytes = whole.description.length + self.increment_bytes;
        let whole_bytes = scaled_bytes.min(total_bytes.into()) as u64;
        // Until an increment has shown otherwise, it may be as long as the whole state.
        let (increment_bytes, fixed_bytes) =
            self.last_increment.map_or((whole_bytes, whole_bytes), |last| {
                let length = last.description.length;
                (length, length.saturating_sub(last.row_count * MAX_ROW_BYTES))
            });
        let overhead_bytes =
            (1 + WHOLE_BYTES_PER_INCREMENT_BYTE) * fixed_bytes + whole_bytes / MAX_INCREMENT_COUNT;
        SnapshotEstimate {
            whole_bytes,
            increment_bytes: increment_bytes.min(whole_bytes),
            overhead_bytes: overhead_bytes.min(whole_bytes),
        }
    }

    /// Returns whether a whole snapshot of `whole_bytes` should replace the chain.
    pub(crate) fn is_replacement_due(&self, whole_bytes: u64) -> bool {
        self.increment_bytes * WHOLE_BYTES_PER_INCREMENT_BYTE >= whole_bytes
            || self.parts.len() as u64 > MAX_INCREMENT_COUNT
            // A file of one block cannot be shorter.
            || whole_bytes <= BLOCK_BYTES as u64
    }
}

/// What the next snapshot of a replica is expected to write.
#[derive(Clone, Copy, Default)]
pub(crate) struct SnapshotEstimate {
    /// If it is whole.
    pub whole_bytes: u64,
    /// If it is an increment.
    pub increment_bytes: u64,
    /// What it costs on average besides its changed rows, and so what skipping it saves.
    pub overhead_bytes: u64,
}

impl SnapshotEstimate {
    /// Returns whether an increment is so much shorter that it is worth writing one while the whole
    /// snapshot of another replica is under way.
    pub(crate) fn has_short_increments(&self) -> bool {
        self.increment_bytes * 2 * WHOLE_BYTES_PER_INCREMENT_BYTE < self.whole_bytes
    }
}

/// The content of a chain.
pub(crate) struct LoadedSnapshot {
    snapshot: Snapshot,
    chain: SnapshotChain,
    pub table: PayloadTable,
}

impl LoadedSnapshot {
    /// Returns the fields of `loaded`, or those of a replica without a snapshot.
    pub(crate) fn split(loaded: Option<Self>) -> (Option<Snapshot>, SnapshotChain, PayloadTable) {
        loaded.map_or_else(Default::default, |own| (Some(own.snapshot), own.chain, own.table))
    }
}

/// Reads the chain that ends with `newest`, with one call of `read_part` for each file.
pub(crate) fn load_snapshot<E>(
    newest: SnapshotFile,
    read_part: impl Fn(SnapshotFile) -> Result<DecodedPart, E>,
) -> Result<LoadedSnapshot, E> {
    let mut parts = vec![read_part(newest)?];
    while let Some(previous) = parts[parts.len() - 1].previous {
        parts.push(read_part(previous)?);
    }
    let metadata = parts[0].metadata.clone();
    let (mut chain, mut table) = (SnapshotChain::default(), PayloadTable::default());
    let mut states = Vec::with_capacity(parts.len());
    for decoded in parts.into_iter().rev() {
        decoded.iterate_removed_ids().for_each(|id| table.remove(id));
        decoded.iterate_written_slots().for_each(|slot| table.insert(slot));
        let kind = decoded.previous.map_or(SnapshotKind::Whole, |_| SnapshotKind::Increment);
        chain.add_part(kind, decoded.part);
        states.push(decoded.state);
    }
    table.take_changes();
    let (index, term, state) = (newest.index, newest.term, states.remove(0));
    let snapshot = Snapshot { index, term, metadata, state, increments: states };
    Ok(LoadedSnapshot { snapshot, chain, table })
}
