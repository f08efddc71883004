//! Joins downloaded chunks into a value, and verifies it.

use bytes::Bytes;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, DigestBuilder};
use tuplelog_protocol::limits::MAX_FIELD_COUNT;
use tuplelog_protocol::value::FieldHeader;

use crate::error::Error;

/// The long array of a tuple gets this alignment, so that a binding can use it without a copy.
const ALIGNMENT: usize = 64;

/// The first chunks of a value.
pub(crate) struct Assembly {
    length: usize,
    expected_digest: Digest,
    digest: DigestBuilder,
    buffer: Vec<u8>,
    /// The unused bytes at the start of `buffer`.
    padding: usize,
}

impl Assembly {
    pub fn new(length: u64, expected_digest: Digest) -> Self {
        let digest = DigestBuilder::default();
        Self { length: length as usize, expected_digest, digest, buffer: Vec::new(), padding: 0 }
    }

    /// Adds the next chunk, and returns the value if that was the last. A value of one chunk is not
    /// copied.
    pub fn append(&mut self, chunk: Bytes) -> Result<Option<Bytes>, Error> {
        self.digest.update(&chunk);
        let value = if chunk.len() == self.length {
            chunk
        } else {
            if self.buffer.is_empty() {
                self.buffer.reserve_exact(self.length + ALIGNMENT);
                let offset = find_long_array(&chunk).unwrap_or(0);
                self.padding = (self.buffer.as_ptr().addr() + offset).wrapping_neg() % ALIGNMENT;
                self.buffer.resize(self.padding, 0);
            }
            self.buffer.extend_from_slice(&chunk);
            if self.buffer.len() < self.padding + self.length {
                return Ok(None);
            }
            Bytes::from(std::mem::take(&mut self.buffer)).slice(self.padding..)
        };
        if self.digest.finish() != self.expected_digest {
            let message = format!("a value of {} bytes does not match its digest", self.length);
            return Err(Error::InvalidResponse(message));
        }
        Ok(Some(value))
    }
}

/// Returns the offset of the elements of an array that continues after `chunk`, if that starts a tuple.
fn find_long_array(chunk: &Bytes) -> Option<usize> {
    let (field_count, mut remainder): (usize, _) = codec::decode_prefix(chunk).ok()?;
    for _ in 0..field_count.min(MAX_FIELD_COUNT) {
        let (header, contents) = codec::decode_prefix(&remainder).ok()?;
        let length = match header {
            FieldHeader::Int(_) | FieldHeader::Float(_) | FieldHeader::Bool(_) => 0,
            FieldHeader::Str { length } | FieldHeader::Bytes { length } => length,
            FieldHeader::Array(array) => array.data_length,
            FieldHeader::Composite { .. } => return None,
        };
        if length > contents.len() as u64 {
            return Some(chunk.len() - contents.len());
        }
        remainder = contents.slice(length as usize..);
    }
    None
}
