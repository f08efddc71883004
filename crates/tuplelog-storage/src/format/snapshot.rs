//! A part of a snapshot: the metadata, the payload table and the state of one replica, either whole
//! or as an increment to the previous part.

use std::io::{self, Write};

use bytes::{Buf, BufMut, Bytes, TryGetError};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{LogIndex, PayloadId, Term};

use super::{
    Extent, FileId, FormatError, Location, compute_checksum, put_preamble, strip_preamble,
};
use crate::disk::write_file;
use crate::error::IoError;
use crate::fs::FileSystem;
use crate::table::{PayloadSlot, TableChanges, TableRows};
use crate::types::SnapshotSource;

const WHOLE_MAGIC: [u8; 4] = *b"TSNP";
const INCREMENT_MAGIC: [u8; 4] = *b"TINC";
const SLOT_BYTES: usize = 24;
const ID_BYTES: usize = 8;

/// Describes a snapshot file. The file takes effect when a log record with this value is durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotFile {
    pub file: FileId,
    pub index: LogIndex,
    pub term: Term,
    /// The length without padding.
    pub length: u64,
    pub checksum: u32,
}

/// A snapshot file, and the number of rows of the payload table that it sets or removes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SnapshotPart {
    pub description: SnapshotFile,
    pub row_count: u64,
}

/// What a snapshot file has of the payload table.
pub(crate) enum TableSection {
    Whole(TableRows),
    Increment { previous: SnapshotFile, changes: TableChanges },
}

/// Writes the snapshot `file` durably.
pub(crate) fn write_part(
    file_system: &dyn FileSystem,
    file: FileId,
    source: SnapshotSource,
    table: TableSection,
) -> Result<SnapshotPart, IoError> {
    let SnapshotSource { index, term, metadata, writer } = source;
    let mut row_count = 0;
    let (length, checksum) = write_file(file_system, file, |output| {
        // This drops the table. While it exists, the engine has to copy each page that it changes.
        row_count = write_table(output, &metadata, table)?;
        writer(output)
    })?;
    Ok(SnapshotPart {
        description: SnapshotFile { file, index, term, length, checksum },
        row_count,
    })
}

/// Writes everything before the state, and returns the number of rows.
fn write_table(output: &mut impl Write, metadata: &[u8], table: TableSection) -> io::Result<u64> {
    let mut header = Vec::new();
    match table {
        TableSection::Whole(rows) => {
            put_preamble(&mut header, WHOLE_MAGIC);
            write_slots(output, header, metadata, rows.len(), rows.iterate_slots())?;
            Ok(rows.len())
        }
        TableSection::Increment { previous, changes } => {
            let removed_count = changes.iterate_removed_ids().count() as u64;
            let written_count = changes.iterate_written_slots().count() as u64;
            put_preamble(&mut header, INCREMENT_MAGIC);
            put_description(&mut header, previous);
            header.put_u64_le(removed_count);
            changes.iterate_removed_ids().for_each(|id| header.put_u64_le(id.0));
            write_slots(output, header, metadata, written_count, changes.iterate_written_slots())?;
            Ok(removed_count + written_count)
        }
    }
}

fn write_slots(
    output: &mut impl Write,
    mut header: Vec<u8>,
    metadata: &[u8],
    slot_count: u64,
    mut slots: impl Iterator<Item = PayloadSlot>,
) -> io::Result<()> {
    header.put_u64_le(metadata.len() as u64);
    header.put_u64_le(slot_count);
    output.write_all(&header)?;
    output.write_all(metadata)?;
    slots.try_for_each(|slot| output.write_all(&encode_slot(&slot)))
}

/// The sections of a snapshot file.
pub(crate) struct DecodedPart {
    pub part: SnapshotPart,
    /// `None` for a whole snapshot.
    pub previous: Option<SnapshotFile>,
    pub metadata: Bytes,
    pub state: Bytes,
    removed_ids: Bytes,
    written_slots: Bytes,
}

impl DecodedPart {
    pub(crate) fn iterate_removed_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.removed_ids.chunks_exact(ID_BYTES).map(|mut id| PayloadId(id.get_u64_le()))
    }

    pub(crate) fn iterate_written_slots(&self) -> impl Iterator<Item = PayloadSlot> {
        self.written_slots.chunks_exact(SLOT_BYTES).map(decode_slot)
    }
}

/// Decodes the `content` of the file that `description` names.
pub(crate) fn decode_part(
    description: SnapshotFile,
    content: Bytes,
) -> Result<DecodedPart, FormatError> {
    if compute_checksum(&content) != description.checksum {
        return Err(FormatError::Invalid);
    }
    let is_increment = content.starts_with(&INCREMENT_MAGIC);
    let magic = if is_increment { INCREMENT_MAGIC } else { WHOLE_MAGIC };
    let input = content.slice_ref(strip_preamble(magic, &content)?);
    split_sections(description, is_increment, input).ok_or(FormatError::Invalid)
}

fn split_sections(
    description: SnapshotFile,
    is_increment: bool,
    mut input: Bytes,
) -> Option<DecodedPart> {
    let get_length = |input: &mut Bytes, item_bytes: usize| {
        usize::try_from(input.try_get_u64_le().ok()?).ok()?.checked_mul(item_bytes)
    };
    let split = |input: &mut Bytes, length| (length <= input.len()).then(|| input.split_to(length));
    let (mut previous, mut removed_ids) = (None, Bytes::new());
    if is_increment {
        // The order of the numbers rules out a cycle.
        let is_earlier = |previous: &SnapshotFile| previous.file < description.file;
        previous = Some(get_description(&mut input).ok().filter(is_earlier)?);
        let length = get_length(&mut input, ID_BYTES)?;
        removed_ids = split(&mut input, length)?;
    }
    let (metadata_length, slots_length) =
        (get_length(&mut input, 1)?, get_length(&mut input, SLOT_BYTES)?);
    let metadata = Bytes::copy_from_slice(&split(&mut input, metadata_length)?);
    let written_slots = split(&mut input, slots_length)?;
    let row_count = (removed_ids.len() / ID_BYTES + slots_length / SLOT_BYTES) as u64;
    let part = SnapshotPart { description, row_count };
    Some(DecodedPart { part, previous, metadata, state: input, removed_ids, written_slots })
}

fn put_description(output: &mut impl BufMut, description: SnapshotFile) {
    output.put_u32_le(description.file.0);
    output.put_u64_le(description.index.0);
    output.put_u64_le(description.term.0);
    output.put_u64_le(description.length);
    output.put_u32_le(description.checksum);
}

fn get_description(input: &mut impl Buf) -> Result<SnapshotFile, TryGetError> {
    Ok(SnapshotFile {
        file: FileId(input.try_get_u32_le()?),
        index: LogIndex(input.try_get_u64_le()?),
        term: Term(input.try_get_u64_le()?),
        length: input.try_get_u64_le()?,
        checksum: input.try_get_u32_le()?,
    })
}

fn encode_slot(slot: &PayloadSlot) -> [u8; SLOT_BYTES] {
    let mut encoded = [0; SLOT_BYTES];
    let mut output = &mut encoded[..];
    output.put_u64_le(slot.id.0);
    output.put_u32_le(slot.extent.location.file.0);
    output.put_u32_le(slot.extent.location.offset);
    output.put_u32_le(slot.extent.length);
    output.put_u32_le(slot.checksum);
    encoded
}

fn decode_slot(mut input: &[u8]) -> PayloadSlot {
    let id = PayloadId(input.get_u64_le());
    let location = Location { file: FileId(input.get_u32_le()), offset: input.get_u32_le() };
    let extent = Extent { location, length: input.get_u32_le() };
    PayloadSlot { id, extent, checksum: input.get_u32_le() }
}
