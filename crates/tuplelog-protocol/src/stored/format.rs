//! Lets one struct describe every format of its state machine.
//!
//! Postcard stores no names, so a field is present or absent by position. [`AddedIn`] and [`RemovedIn`]
//! declare which formats have a field, and [`with_format`] selects the format to encode or decode.
//! Outside of it, as on the wire, that is the newest one.

use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

scoped_tls::scoped_thread_local!(static SELECTED_FORMAT: u8);

/// Runs `action`, in which stored types are encoded and decoded in `format`.
pub fn with_format<T>(format: u8, action: impl FnOnce() -> T) -> T {
    SELECTED_FORMAT.set(&format, action)
}

fn get_selected_format() -> u8 {
    if SELECTED_FORMAT.is_set() { SELECTED_FORMAT.with(|&format| format) } else { u8::MAX }
}

/// `#[serde(with = "AddedIn::<3>")]` marks a field that formats before 3 lack. Their data gets the
/// `Default` value.
pub struct AddedIn<const FORMAT: u8>;

impl<const FORMAT: u8> AddedIn<FORMAT> {
    /// Writes `value`, or nothing in an older format.
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if get_selected_format() < FORMAT {
            serializer.serialize_unit()
        } else {
            value.serialize(serializer)
        }
    }

    /// Reads a value, or nothing in an older format.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if get_selected_format() < FORMAT { Ok(T::default()) } else { T::deserialize(deserializer) }
    }
}

/// Keeps the position of a field of type `T` that only formats before `FORMAT` have. It has no size,
/// and decoding discards the stored value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RemovedIn<const FORMAT: u8, T>(PhantomData<T>);

impl<const FORMAT: u8, T: Serialize + Default> Serialize for RemovedIn<FORMAT, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if get_selected_format() < FORMAT {
            T::default().serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }
}

impl<'de, const FORMAT: u8, T: Deserialize<'de>> Deserialize<'de> for RemovedIn<FORMAT, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if get_selected_format() < FORMAT {
            T::deserialize(deserializer)?;
        }
        Ok(Self(PhantomData))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Record {
        #[serde(with = "AddedIn::<2>")]
        _only_in_format_2: RemovedIn<3, u8>,
        #[serde(with = "AddedIn::<3>")]
        added: u8,
        shared: u8,
    }

    #[test]
    fn each_format_decodes_exactly_its_own_fields() {
        let decode = |format, bytes: &[u8]| {
            with_format(format, || codec::decode::<Record>(&bytes.to_vec().into()).unwrap())
        };
        assert_eq!(decode(1, &[9]), Record { shared: 9, ..Record::default() });
        assert_eq!(decode(2, &[7, 9]), Record { shared: 9, ..Record::default() });
        assert_eq!(decode(3, &[7, 9]), Record { added: 7, shared: 9, ..Record::default() });
        assert_eq!(codec::encode(&decode(3, &[7, 9])), [7, 9].as_slice());
    }
}
