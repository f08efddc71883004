//! The contents of log entries.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, DecodeError};

use crate::membership::{Membership, decode_with_membership};

const COMMANDS_TAG: u8 = 0;
const MEMBERSHIP_TAG: u8 = 1;
/// A tag and the longest encoding of a command count.
const MAX_HEADER_BYTES: usize = 11;

/// A decoded entry. The order of the variants gives their tags.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EntryBody<C> {
    Commands(Vec<C>),
    Membership(Membership),
}

/// Decodes the data of an entry. Empty data, which a new leader appends, has no commands.
pub(crate) fn decode_entry<C: DeserializeOwned>(data: &Bytes) -> Result<EntryBody<C>, DecodeError> {
    if data.is_empty() {
        Ok(EntryBody::Commands(Vec::new()))
    } else if is_membership(data) {
        decode_with_membership(data)
    } else {
        codec::decode(data)
    }
}

pub(crate) fn encode_membership(membership: Membership) -> Bytes {
    codec::encode(&EntryBody::<()>::Membership(membership))
}

pub(crate) fn is_membership(data: &[u8]) -> bool {
    data.first() == Some(&MEMBERSHIP_TAG)
}

/// Encodes commands as they arrive into one [`EntryBody::Commands`], so that each is copied once.
#[derive(Default)]
pub(crate) struct EntryBuilder {
    /// Space for the header, then the commands.
    buffer: Vec<u8>,
    command_count: usize,
    /// The capacity that the next entry starts with, so that growing it rarely copies it.
    expected_length: usize,
}

impl EntryBuilder {
    /// Returns the encoded length of `command`.
    pub fn push_command(&mut self, command: &impl Serialize) -> usize {
        let length = codec::measure_encoded_length(command);
        if self.is_empty() {
            self.buffer.reserve((MAX_HEADER_BYTES + length).max(self.expected_length));
            self.buffer.resize(MAX_HEADER_BYTES, 0);
        }
        self.buffer.reserve(length);
        codec::encode_into(command, &mut self.buffer);
        self.command_count += 1;
        length
    }

    pub fn is_empty(&self) -> bool {
        self.command_count == 0
    }

    pub fn get_length(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the data of the entry, and leaves the builder empty.
    pub fn take_data(&mut self) -> Bytes {
        let Self { mut buffer, command_count, .. } = std::mem::take(self);
        if command_count > 1 {
            self.expected_length = buffer.len() + buffer.len() / 8;
        }
        let header = codec::encode(&(COMMANDS_TAG, command_count));
        let start = MAX_HEADER_BYTES - header.len();
        buffer[start..MAX_HEADER_BYTES].copy_from_slice(&header);
        // The entry cache accounts for the length, so spare capacity would be memory over its limit.
        buffer.shrink_to_fit();
        Bytes::from(buffer).slice(start..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn built_entry_decodes_to_its_commands() {
        for command_count in [1, 127, 128, 20_000] {
            let commands: Vec<u64> = (0..command_count).collect();
            let mut builder = EntryBuilder::default();
            for command in &commands {
                builder.push_command(command);
            }
            let data = builder.take_data();
            assert!(builder.is_empty() && !is_membership(&data));
            assert_eq!(decode_entry(&data), Ok(EntryBody::Commands(commands)));
        }
    }

    #[test]
    fn membership_entry_of_format_5_decodes() {
        // The tag, version 2, converged, one voter with replica 3 on store 4, and no learner.
        let body = decode_entry::<()>(&Bytes::from_static(&[1, 2, 1, 1, 3, 4, 0])).unwrap();
        let EntryBody::Membership(membership) = body else { panic!("{body:?}") };
        assert_eq!(encode_membership(membership), [1, 2, 1, 1, 3, 4, 0, 0].as_slice());
    }

    #[test]
    fn membership_entry_is_recognized_without_decoding() {
        assert!(is_membership(&encode_membership(Membership::default())));
    }
}
