//! Joins downloaded chunks into a value, and verifies it.

use bytes::Bytes;
use tuplelog_protocol::ids::{Digest, DigestBuilder};

use crate::error::Error;

/// The first chunks of a value.
pub(crate) struct Assembly {
    length: usize,
    expected_digest: Digest,
    digest: DigestBuilder,
    buffer: Vec<u8>,
}

impl Assembly {
    pub fn new(length: u64, expected_digest: Digest) -> Self {
        let digest = DigestBuilder::default();
        Self { length: length as usize, expected_digest, digest, buffer: Vec::new() }
    }

    /// Adds the next chunk, and returns the value if that was the last. A value of one chunk is not
    /// copied.
    pub fn append(&mut self, chunk: Bytes) -> Result<Option<Bytes>, Error> {
        self.digest.update(&chunk);
        let value = if chunk.len() == self.length {
            chunk
        } else {
            self.buffer.reserve_exact(self.length - self.buffer.len());
            self.buffer.extend_from_slice(&chunk);
            if self.buffer.len() < self.length {
                return Ok(None);
            }
            std::mem::take(&mut self.buffer).into()
        };
        if self.digest.finish() != self.expected_digest {
            let message = format!("a value of {} bytes does not match its digest", self.length);
            return Err(Error::InvalidResponse(message));
        }
        Ok(Some(value))
    }
}
