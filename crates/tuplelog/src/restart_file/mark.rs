//! The record of a restore, which is stored in the lock file of its path.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{SystemTime, UNIX_EPOCH};

/// The length of a mark, which is at the start of its file. Zeros are a mark that is older than any handle.
pub(super) const MARK_BYTES: usize = 40;

pub(super) struct RestoreMark {
    /// Identifies the handle that restored the file.
    pub token: u64,
    unix_nanoseconds: u64,
    file_version: [u64; 3],
}

impl RestoreMark {
    /// `file` describes the complete restored file.
    pub fn new(token: u64, file: &Metadata) -> Self {
        let unix_nanoseconds = convert_to_nanoseconds(SystemTime::now());
        Self { token, unix_nanoseconds, file_version: get_file_version(file) }
    }

    pub fn encode(&self) -> Vec<u8> {
        let fields = [self.token, self.unix_nanoseconds].into_iter().chain(self.file_version);
        fields.flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let fields = <[[u8; 8]; 5]>::try_from(bytes.get(..MARK_BYTES)?.as_chunks().0).ok()?;
        let [token, unix_nanoseconds, file_version @ ..] = fields.map(u64::from_le_bytes);
        Some(Self { token, unix_nanoseconds, file_version })
    }

    pub fn is_before(&self, time: SystemTime) -> bool {
        self.unix_nanoseconds < convert_to_nanoseconds(time)
    }

    /// Returns whether `file` is the restored file, and has not been written since.
    pub fn is_of_file(&self, file: &Metadata) -> bool {
        self.file_version == get_file_version(file)
    }
}

/// It omits the device number, which differs between the clients of a network file system.
fn get_file_version(file: &Metadata) -> [u64; 3] {
    [file.ino(), file.len(), file.modified().map_or(0, convert_to_nanoseconds)]
}

fn convert_to_nanoseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().try_into().unwrap_or(u64::MAX)
}
