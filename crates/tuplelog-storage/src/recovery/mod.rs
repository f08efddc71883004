//! Reads a log after a restart, without modifying it.
//!
//! The last segment yields the manifest, which names the snapshots and the segments of the entries
//! after them. No other file is read, so the time does not depend on the volume of payloads.

mod entries;
mod tail;

use std::collections::BTreeMap;

use bytes::Bytes;
use tuplelog_protocol::ids::PayloadId;

pub(crate) use self::tail::LogTail;
use crate::disk::read_range;
use crate::error::{Corruption, OpenError, Operation};
use crate::files::FileSet;
use crate::format::frame::SegmentReader;
use crate::format::snapshot::{SnapshotFile, decode_part};
use crate::format::{FileId, Location};
use crate::fs::{BLOCK_BYTES, FileSystem};
use crate::snapshot_chain::{LoadedSnapshot, load_snapshot};

pub(crate) struct Recovery<'a> {
    pub file_system: &'a dyn FileSystem,
    pub files: FileSet,
    /// A frame at this location was written by a superseded owner, and is no part of the log.
    sealed_end: Option<Location>,
    /// The first invalid frame that was skipped in each segment.
    pub damaged_segments: BTreeMap<FileId, Corruption>,
}

impl<'a> Recovery<'a> {
    pub(crate) fn new(
        file_system: &'a dyn FileSystem,
        sealed_end: Option<Location>,
    ) -> Result<Self, OpenError> {
        let mut files = FileSet::default();
        let listing = file_system.list_files().map_err(Operation::Read.on("the log directory"))?;
        for (name, length) in listing {
            if let Some(file) = FileId::parse_name(&name) {
                files.insert(file, length);
            }
        }
        Ok(Self { file_system, files, sealed_end, damaged_segments: BTreeMap::new() })
    }

    /// Reads a snapshot, and checks that the files hold every payload of its table.
    pub(crate) fn read_snapshot(&self, newest: SnapshotFile) -> Result<LoadedSnapshot, OpenError> {
        let loaded = load_snapshot(newest, |part| {
            decode_part(part, self.read_prefix(part.file, part.length)?)
                .map_err(|error| OpenError::from_format_error(part.file, error))
        })?;
        let mut checked = None;
        for slot in loaded.table.iterate_from(PayloadId(0)) {
            let (file, end) = (slot.extent.location.file, slot.extent.get_end_offset());
            if checked.is_none_or(|(checked_file, length)| checked_file != file || end > length) {
                checked = Some((file, self.require_length(file, end)?));
            }
        }
        Ok(loaded)
    }

    fn record_invalid_frame(&mut self, frame: Location) {
        self.damaged_segments.entry(frame.file).or_insert_with(|| report_invalid_frame(frame));
    }

    fn open_segment(&self, segment: FileId, length: u64) -> Result<SegmentReader, OpenError> {
        SegmentReader::new(segment, self.read_prefix(segment, length)?)
            .map_err(|error| OpenError::from_format_error(segment, error))
    }

    fn read_prefix(&self, file: FileId, length: u64) -> Result<Bytes, OpenError> {
        self.require_length(file, length)?;
        // `EIO` is no `Corruption`: a shared file system can return it to all replicas and then
        // recover, and only a retirement is final.
        let content = read_range(self.file_system, file, 0, length as usize);
        Ok(content.map_err(Operation::Read.on(file))?)
    }

    /// Returns the length of `file`, which must have the blocks of its first `minimum` bytes.
    fn require_length(&self, file: FileId, minimum: u64) -> Result<u64, OpenError> {
        let missing = || Corruption::new(file, "the file is missing");
        let length = self.files.get(file).ok_or_else(missing)?.length;
        if length - length % (BLOCK_BYTES as u64) < minimum {
            let reason = format!("it has {length} bytes, and its content has at least {minimum}");
            return Err(Corruption::new(file, reason).into());
        }
        Ok(length)
    }
}

fn report_invalid_frame(location: Location) -> Corruption {
    let reason = format!("the synced frame at {} is invalid", location.offset);
    Corruption::new(location.file, reason)
}
