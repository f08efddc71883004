//! The on-disk formats, which `docs/internals/storage.md` specifies. Integers are little-endian.

pub(crate) mod frame;
pub(crate) mod names;
pub(crate) mod pack;
pub(crate) mod record;
pub(crate) mod rollback_marker;
pub(crate) mod snapshot;
#[cfg(test)]
mod tests;

use std::fmt;

use bytes::{Buf, BufMut};
pub(crate) use crc_fast::crc32_iscsi as compute_checksum;
use serde::{Deserialize, Serialize};

use crate::types::LogMark;

/// The version of every format in this module.
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The length of a frame header and of a rollback marker slot.
pub(crate) const ENVELOPE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileKind {
    /// Frames of the log.
    Segment,
    /// Payloads that were imported, repaired or moved by the cleaner.
    Pack,
    /// The state and the payload table of one replica, or their changes.
    Snapshot,
    /// Zeros, to become a segment.
    Spare,
}

impl FileKind {
    pub(crate) const ALL: [Self; 4] = [Self::Segment, Self::Pack, Self::Snapshot, Self::Spare];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Segment => "log",
            Self::Pack => "pack",
            Self::Snapshot => "snapshot",
            Self::Spare => "spare",
        }
    }
}

/// A file: its kind in the top 2 bits, and a number that increases within each kind.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct FileId(pub u32);

impl FileId {
    const NUMBER_BITS: u32 = 30;

    pub(crate) fn new(kind: FileKind, number: u32) -> Self {
        assert!(number >> Self::NUMBER_BITS == 0, "{kind:?} numbers are exhausted at {number}");
        Self((kind as u32) << Self::NUMBER_BITS | number)
    }

    pub(crate) fn kind(self) -> FileKind {
        FileKind::ALL[(self.0 >> Self::NUMBER_BITS) as usize]
    }

    pub(crate) fn number(self) -> u32 {
        self.0 & ((1 << Self::NUMBER_BITS) - 1)
    }

    /// Returns `None` for the name of a file that is no part of a log.
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (number, extension) = name.split_once('.')?;
        let kind = FileKind::ALL.into_iter().find(|kind| kind.get_extension() == extension)?;
        let number = number.parse().ok().filter(|number: &u32| number >> Self::NUMBER_BITS == 0)?;
        Some(Self::new(kind, number)).filter(|id| id.to_string() == name)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:010}.{}", self.number(), self.kind().get_extension())
    }
}

/// A byte of a file. Locations in segments are ordered as they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Location {
    pub file: FileId,
    pub offset: u32,
}

impl Location {
    pub(crate) fn advance(self, byte_count: usize) -> Self {
        let offset = u32::try_from(self.offset as usize + byte_count);
        Self { offset: offset.expect("a segment or pack is shorter than 4 GiB"), ..self }
    }
}

/// A range of bytes of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Extent {
    pub location: Location,
    pub length: u32,
}

impl Extent {
    pub(crate) fn new(location: Location, length: usize) -> Self {
        Self { location, length: location.advance(length).offset - location.offset }
    }

    pub(crate) fn get_end_offset(self) -> u64 {
        u64::from(self.location.offset) + u64::from(self.length)
    }
}

/// Why bytes cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FormatError {
    Invalid,
    UnsupportedVersion(u32),
}

/// Encodes a magic number, the version, at most 52 bytes of fields, and a checksum.
fn seal_envelope(magic: [u8; 4], put_fields: impl FnOnce(&mut &mut [u8])) -> [u8; ENVELOPE_BYTES] {
    let mut envelope = [0; ENVELOPE_BYTES];
    let (content, checksum) = envelope.split_at_mut(ENVELOPE_BYTES - 4);
    let mut cursor = &mut *content;
    put_preamble(&mut cursor, magic);
    put_fields(&mut cursor);
    checksum.copy_from_slice(&compute_checksum(content).to_le_bytes());
    envelope
}

/// Returns the fields of the envelope at the start of `bytes`.
fn open_envelope(magic: [u8; 4], bytes: &[u8]) -> Result<&[u8], FormatError> {
    let envelope = bytes.get(..ENVELOPE_BYTES).ok_or(FormatError::Invalid)?;
    let (content, mut checksum) = envelope.split_at(ENVELOPE_BYTES - 4);
    if compute_checksum(content) != checksum.get_u32_le() {
        return Err(FormatError::Invalid);
    }
    strip_preamble(magic, content)
}

fn put_preamble(output: &mut impl BufMut, magic: [u8; 4]) {
    output.put_slice(&magic);
    output.put_u32_le(FORMAT_VERSION);
}

fn strip_preamble(magic: [u8; 4], bytes: &[u8]) -> Result<&[u8], FormatError> {
    let mut rest = bytes.strip_prefix(&magic).ok_or(FormatError::Invalid)?;
    match rest.try_get_u32_le().map_err(|_| FormatError::Invalid)? {
        FORMAT_VERSION => Ok(rest),
        version => Err(FormatError::UnsupportedVersion(version)),
    }
}

fn put_mark(output: &mut impl BufMut, mark: LogMark) {
    output.put_u64_le(mark.boot_epoch);
    output.put_u64_le(mark.boot_id);
    output.put_u64_le(mark.sync_count);
}

fn get_mark(input: &mut impl Buf) -> LogMark {
    LogMark {
        boot_epoch: input.get_u64_le(),
        boot_id: input.get_u64_le(),
        sync_count: input.get_u64_le(),
    }
}
