//! A frame: the records of one group commit, padded to a whole number of blocks.
//!
//! No block is written twice, so a torn frame cannot damage an earlier one.

use bytes::{Buf, BufMut, Bytes};

use super::record::Record;
use super::{
    ENVELOPE_BYTES, FileId, FormatError, Location, compute_checksum, get_mark, open_envelope,
    put_mark, seal_envelope,
};
use crate::fs::BLOCK_BYTES;
use crate::types::LogMark;

const MAGIC: [u8; 4] = *b"TLOG";
/// The magic number and the version.
const PREAMBLE_BYTES: usize = 8;
/// A random number is this close to a given salt with a probability below 2^-31.
const MAX_SALT_DISTANCE_BITS: u32 = 8;

/// Names one frame of one log, so that the stale frames in a recycled segment are not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameId {
    /// Random for each log and never sent anywhere, so a payload cannot imitate a frame.
    pub salt: u64,
    pub location: Location,
    pub mark: LogMark,
}

struct Header {
    id: FrameId,
    /// The length of the header and the records.
    length: usize,
    /// Chains the checksums of the records. A torn frame can contain an intact stale record.
    records_checksum: u32,
}

impl Header {
    fn encode(&self) -> [u8; ENVELOPE_BYTES] {
        seal_envelope(MAGIC, |output| {
            output.put_u64_le(self.id.salt);
            output.put_u32_le(self.id.location.file.0);
            output.put_u32_le(self.id.location.offset);
            put_mark(output, self.id.mark);
            output.put_u32_le(self.length as u32);
            output.put_u32_le(self.records_checksum);
        })
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        open_envelope(MAGIC, bytes).map(Self::decode_fields)
    }

    fn decode_fields(mut input: &[u8]) -> Self {
        let salt = input.get_u64_le();
        let location = Location { file: FileId(input.get_u32_le()), offset: input.get_u32_le() };
        let id = FrameId { salt, location, mark: get_mark(&mut input) };
        Self { id, length: input.get_u32_le() as usize, records_checksum: input.get_u32_le() }
    }
}

fn chain_checksum(chain: u32, checksum: u32) -> u32 {
    compute_checksum(&(u64::from(chain) << 32 | u64::from(checksum)).to_le_bytes())
}

/// Fills `output`, which has the padded length of the frame.
pub(crate) fn encode_frame(id: FrameId, records: &[Record], output: &mut [u8]) {
    let mut header = Header { id, length: ENVELOPE_BYTES, records_checksum: 0 };
    for record in records {
        let end = header.length + record.get_encoded_length();
        let checksum = record.encode(&mut output[header.length..end]);
        header.records_checksum = chain_checksum(header.records_checksum, checksum);
        header.length = end;
    }
    output[header.length..].fill(0);
    output[..ENVELOPE_BYTES].copy_from_slice(&header.encode());
}

/// Iterates over the records of the valid frames at the start of a segment.
pub(crate) struct SegmentReader {
    content: Bytes,
    /// The start of the next frame.
    pub position: Location,
    /// The last valid frame so far.
    pub last_frame: Option<FrameId>,
}

impl SegmentReader {
    pub(crate) fn new(file: FileId, content: Bytes) -> Result<Self, FormatError> {
        if let Err(error @ FormatError::UnsupportedVersion(_)) = Header::decode(&content) {
            return Err(error);
        }
        Ok(Self { content, position: Location { file, offset: 0 }, last_frame: None })
    }

    /// Returns the records of the next frame with their locations, if the whole frame is valid.
    pub(crate) fn read_frame(&mut self) -> Option<Vec<(Location, Record)>> {
        let header = self.read_header(self.position)?;
        let start = self.position.offset as usize;
        let body = self.content.get(start + ENVELOPE_BYTES..start + header.length)?;
        let mut input = self.content.slice_ref(body);
        let (mut records, mut chain) = (Vec::new(), 0);
        while !input.is_empty() {
            let location = self.position.advance(header.length - input.len());
            let (record, checksum) = Record::decode(&mut input)?;
            chain = chain_checksum(chain, checksum);
            records.push((location, record));
        }
        if chain != header.records_checksum {
            return None;
        }
        self.position = self.position.advance(header.length.next_multiple_of(BLOCK_BYTES));
        self.last_frame = Some(header.id);
        Some(records)
    }

    /// Returns whether a frame starts after the position. A frame is written only once the one
    /// before it is synced, so an invalid frame with a successor is corrupt and not torn.
    pub(crate) fn has_later_frame(&self) -> bool {
        self.iterate_later_frames().next().is_some()
    }

    /// Moves to the next frame after the position, and returns whether there is one.
    ///
    /// A payload must not pass for a frame. So before the first valid frame, the salt has to be that
    /// of the damaged header, give or take a few bits.
    pub(crate) fn skip_invalid_frame(&mut self) -> bool {
        let stored_salt = self.decode_damaged_header().map(|header| header.id.salt);
        let salt = self.last_frame.map(|last| last.salt).or(stored_salt.filter(|salt| *salt != 0));
        let has_salt = |frame: &FrameId| {
            salt.is_some_and(|salt| (salt ^ frame.salt).count_ones() <= MAX_SALT_DISTANCE_BITS)
        };
        let next_frame = self.iterate_later_frames().find(has_salt);
        next_frame.inspect(|frame| self.position = frame.location).is_some()
    }

    /// Returns whether the invalid frame at the position is a damaged one that was synced with
    /// `mark` or later. An old copy has no frame there, or the valid header of an earlier one.
    pub(crate) fn is_at_damaged_frame(&self, mark: LogMark) -> bool {
        self.decode_damaged_header().is_some_and(|Header { id, .. }| {
            let is_header_damaged = self.read_header(self.position).is_none();
            id.mark == mark
                || (id.location == self.position && (is_header_damaged || id.mark > mark))
        })
    }

    /// Returns the fields at the position, whether or not they are a valid header.
    fn decode_damaged_header(&self) -> Option<Header> {
        let envelope = self.content.get(self.position.offset as usize..)?.get(..ENVELOPE_BYTES)?;
        Some(Header::decode_fields(&envelope[PREAMBLE_BYTES..]))
    }

    fn iterate_later_frames(&self) -> impl Iterator<Item = FrameId> {
        let offsets = (self.position.offset as usize..self.content.len()).step_by(BLOCK_BYTES);
        let locate = |offset: usize| Location { offset: offset as u32, ..self.position };
        offsets.skip(1).filter_map(move |offset| Some(self.read_header(locate(offset))?.id))
    }

    fn read_header(&self, location: Location) -> Option<Header> {
        let header = Header::decode(self.content.get(location.offset as usize..)?).ok()?;
        let has_same_salt = self.last_frame.is_none_or(|last| last.salt == header.id.salt);
        (header.id.location == location && has_same_salt).then_some(header)
    }
}
