//! The containers of the control state, and the encoding of the difference between two versions of it.
//!
//! A type that has `PartialEq` is a *value*: a change replaces it whole. A struct with `#[derive(Diff)]`
//! logs only its changed fields, and [`Table`], [`Set`] and [`IdRanges`] only their changed entries. Those
//! nest freely, and must not have `PartialEq`. So a collection that grows with the cluster must be one of
//! these three, and a large immutable value belongs in an `Arc` of a sized type, which compares by address.
//!
//! The changes of a struct or a container are a list of items that each begin with a tag, and then a 0.

mod id_ranges;
mod map;
mod set;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec::{self, DecodeError};

pub(crate) use tuplelog_derive::Diff;

pub use self::id_ranges::IdRanges;
pub use self::map::Table;
pub use self::set::Set;

const END_TAG: u8 = 0;
/// The key and the value follow.
const INSERT_TAG: u8 = 1;
/// The key and the changes of the value follow.
const UPDATE_TAG: u8 = 2;
/// The key follows.
const REMOVE_TAG: u8 = 3;

/// An error means that the changes are malformed, or follow another version.
pub type ApplyResult = Result<(), DecodeError>;

/// A part of the control state whose changes can be logged.
pub trait Diff: Clone + Serialize + DeserializeOwned {
    /// Appends what turns `old` into `self`, and returns true. Appends nothing if they are equal.
    fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool;

    /// Reads what [`Self::write_changes`] has written, and applies it to the `old` of that call.
    fn apply_changes(&mut self, input: &mut ChangeReader) -> ApplyResult;
}

impl<T: PartialEq + Clone + Serialize + DeserializeOwned> Diff for T {
    fn write_changes(&self, old: &Self, output: &mut Vec<u8>) -> bool {
        let has_changed = self != old;
        if has_changed {
            codec::encode_into(self, output);
        }
        has_changed
    }

    fn apply_changes(&mut self, input: &mut ChangeReader) -> ApplyResult {
        *self = input.read_value()?;
        Ok(())
    }
}

/// Writes the list of changes of one struct or container.
pub(crate) struct ChangeWriter<'a> {
    output: &'a mut Vec<u8>,
    start: usize,
}

impl<'a> ChangeWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { start: output.len(), output }
    }

    pub fn write_item(&mut self, item: &impl Serialize) {
        codec::encode_into(item, self.output);
    }

    /// Writes `header` and the changes from `old` to `new`, if there are any.
    pub fn write_if_changed<T: Diff>(&mut self, header: &impl Serialize, new: &T, old: &T) {
        let length = self.output.len();
        self.write_item(header);
        if !new.write_changes(old, self.output) {
            self.output.truncate(length);
        }
    }

    /// Ends the list, and returns true, unless it is empty.
    pub fn finish(self) -> bool {
        let has_changes = self.output.len() > self.start;
        if has_changes {
            self.output.push(END_TAG);
        }
        has_changes
    }
}

/// The encoded changes that have not been applied yet.
pub struct ChangeReader(pub(super) Bytes);

impl ChangeReader {
    fn read_value<T: DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        let (value, remainder) = codec::decode_prefix(&self.0)?;
        self.0 = remainder;
        Ok(value)
    }

    /// Returns the tag of the next item, or `None` at the end of a list.
    pub(crate) fn read_tag(&mut self) -> Result<Option<u8>, DecodeError> {
        Ok(Some(self.read_value()?).filter(|&tag| tag != END_TAG))
    }
}

pub(crate) fn build_tag_error<T>(tag: u8) -> DecodeError {
    DecodeError::new::<T>(format_args!("a change has the unknown tag {tag}"))
}

/// Fails unless a change has found its key as the leader did: absent for an insertion, or else present.
fn check_precondition<T>(tag: u8, was_present: bool) -> ApplyResult {
    if was_present == (tag == INSERT_TAG) {
        let cause =
            format_args!("a change with the tag {tag} follows another version of the table");
        return Err(DecodeError::new::<T>(cause));
    }
    Ok(())
}
