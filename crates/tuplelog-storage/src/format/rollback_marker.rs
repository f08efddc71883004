//! The rollback marker: the last acknowledged mark, kept outside the data directory.
//!
//! It has two slots that are written in turn, so a crash during a write leaves the previous value.

use std::io;
use std::path::Path;

use bytes::{Buf, BufMut};

use super::{
    ENVELOPE_BYTES, FileId, FormatError, Location, get_mark, open_envelope, put_mark, seal_envelope,
};
use crate::fs::{FileSystem, read_stored_marker};
use crate::types::{LogMark, Trust};

const MAGIC: [u8; 4] = *b"TWIT";

#[derive(Clone, Copy, Debug)]
pub(crate) struct RollbackMarker {
    /// Counts the writes. It selects the slot, and orders the two slots.
    pub generation: u64,
    pub mark: LogMark,
    /// The latest boot that used this rollback marker. It is durable before that boot writes to the
    /// log.
    pub boot_id: u64,
    pub trust: Trust,
    /// The frame after `mark`, if its write or sync has failed. It was never acknowledged.
    pub failed_frame: Option<Location>,
}

/// Returns the last mark of a closed log, if its rollback marker vouches for it.
pub fn read_trusted_mark(file_system: &dyn FileSystem) -> Option<LogMark> {
    let marker = RollbackMarker::read(file_system).ok()??;
    (marker.trust == Trust::Trusted && marker.failed_frame.is_none()).then_some(marker.mark)
}

/// Returns the last mark that the log has acknowledged, whether or not it is trusted.
pub fn read_last_mark(file_system: &dyn FileSystem) -> Option<LogMark> {
    Some(RollbackMarker::read(file_system).ok()??.mark)
}

/// Returns the mark of the marker file at `path`, if there is one. It modifies nothing.
pub fn read_stored_mark(path: &Path) -> io::Result<Option<LogMark>> {
    let marker = RollbackMarker::decode_slots(&read_stored_marker(path)?);
    Ok(marker.ok().flatten().map(|marker| marker.mark))
}

impl RollbackMarker {
    /// Returns the newer valid slot, if any.
    pub(crate) fn read(file_system: &dyn FileSystem) -> Result<Option<Self>, FormatError> {
        Self::decode_slots(&file_system.read_rollback_marker())
    }

    fn decode_slots(content: &[u8]) -> Result<Option<Self>, FormatError> {
        let mut slots = Vec::new();
        for slot in content.chunks(ENVELOPE_BYTES) {
            match open_envelope(MAGIC, slot) {
                Ok(fields) => slots.push(Self::decode(fields)),
                Err(FormatError::Invalid) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(slots.into_iter().max_by_key(|slot| slot.generation))
    }

    /// Overwrites the older slot with this value.
    pub(crate) fn write(&mut self, file_system: &dyn FileSystem) {
        self.generation += 1;
        let slot = seal_envelope(MAGIC, |output| {
            output.put_u64_le(self.generation);
            put_mark(output, self.mark);
            output.put_u64_le(self.boot_id);
            output.put_u8(u8::from(self.trust == Trust::Trusted));
            let Location { file, offset } = self.failed_frame.unwrap_or_default();
            output.put_u32_le(file.0);
            output.put_u32_le(offset);
        });
        file_system.write_rollback_marker((self.generation % 2) as usize * ENVELOPE_BYTES, &slot);
    }

    fn decode(mut input: &[u8]) -> Self {
        Self {
            generation: input.get_u64_le(),
            mark: get_mark(&mut input),
            boot_id: input.get_u64_le(),
            trust: if input.get_u8() == 1 { Trust::Trusted } else { Trust::RollbackMarkerMissing },
            // Segment numbers start at 1.
            failed_frame: Some(Location {
                file: FileId(input.get_u32_le()),
                offset: input.get_u32_le(),
            })
            .filter(|frame| frame.file != FileId(0)),
        }
    }
}
