//! The binary encoding of messages, commands and snapshots: postcard, with payloads that are
//! decoded without a copy.

use std::cell::Cell;
use std::convert::Infallible;
use std::fmt;

use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice, UnexpectedEnd};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::MAX_STRUCTURE_BYTES;

/// From this length on, [`encode_sharing_payloads`] does not copy a payload.
const MIN_SHARED_PAYLOAD_BYTES: usize = 128 << 10;

scoped_tls::scoped_thread_local!(static DECODE_SOURCE: Bytes);
// Serde passes only a slice to the output, so the owner of a large payload arrives this way.
scoped_tls::scoped_thread_local!(static ENCODED_PAYLOAD: Cell<Option<Bytes>>);

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: String,
}

impl DecodeError {
    /// Reports that a value of type `T` is invalid because of `cause`.
    pub fn new<T>(cause: impl fmt::Display) -> Self {
        Self { type_name: std::any::type_name::<T>(), cause: cause.to_string() }
    }
}

/// An opaque byte string inside a message. After [`decode`] it is a slice of the source buffer,
/// which is how a replica finds the position of a payload in a log entry.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Payload(pub Bytes);

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Payload({} bytes)", self.0.len())
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_payload(&self.0, serializer)
    }
}

/// Encodes `bytes` as a [`Payload`].
pub(crate) fn serialize_payload<S: Serializer>(
    bytes: &Bytes,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if bytes.len() >= MIN_SHARED_PAYLOAD_BYTES && ENCODED_PAYLOAD.is_set() {
        ENCODED_PAYLOAD.with(|payload| payload.set(Some(bytes.clone())));
    }
    serializer.serialize_bytes(bytes)
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let slice = <&[u8]>::deserialize(deserializer)?;
        Ok(Self(DECODE_SOURCE.with(|source| source.slice_ref(slice))))
    }
}

/// Encodes `value` into a buffer of exactly the needed size.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(measure_encoded_length(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_extend(value, buffer).expect("encoding into memory cannot fail");
}

/// Appends the encoding of `value` to `buffer`, except its large payloads. Returns those in order,
/// each with the offset in `buffer` before which it belongs.
pub fn encode_sharing_payloads<T: Serialize + ?Sized>(
    value: &T,
    buffer: &mut Vec<u8>,
) -> Vec<(usize, Bytes)> {
    let output = SharingOutput { buffer, payloads: Vec::new() };
    (ENCODED_PAYLOAD.set(&Cell::new(None), || postcard::serialize_with_flavor(value, output)))
        .expect("encoding into memory cannot fail")
}

/// Returns the encoding of `value` in consecutive segments. Its large payloads are not copied.
pub fn encode_segments<T: Serialize + ?Sized>(value: &T) -> Vec<Bytes> {
    let mut buffer = Vec::new();
    let payloads = encode_sharing_payloads(value, &mut buffer);
    let (buffer, mut start, mut segments) = (Bytes::from(buffer), 0, Vec::new());
    for (offset, payload) in payloads {
        segments.extend([buffer.slice(std::mem::replace(&mut start, offset)..offset), payload]);
    }
    segments.push(buffer.slice(start..));
    segments
}

struct SharingOutput<'a> {
    buffer: &'a mut Vec<u8>,
    payloads: Vec<(usize, Bytes)>,
}

impl postcard::ser_flavors::Flavor for SharingOutput<'_> {
    type Output = Vec<(usize, Bytes)>;
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        if bytes.len() >= MIN_SHARED_PAYLOAD_BYTES
            && let Some(payload) = ENCODED_PAYLOAD.with(Cell::take)
            && std::ptr::eq(&*payload, bytes)
        {
            self.payloads.push((self.buffer.len(), payload));
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.buffer.push(byte);
        Ok(())
    }

    fn finalize(self) -> Result<Self::Output, Infallible> {
        Ok(self.payloads)
    }
}

/// Returns the length of the encoding of `value`.
pub fn measure_encoded_length<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialized_size(value).expect("measuring an encoding cannot fail")
}

/// Decodes all of `source`. Every [`Payload`] in the result shares the memory of `source`.
pub fn decode<T: DeserializeOwned>(source: &Bytes) -> Result<T, DecodeError> {
    DECODE_SOURCE.set(source, || postcard::from_bytes_exact(source)).map_err(DecodeError::new::<T>)
}

/// Decodes the start of `source`, and returns the bytes that follow the value.
pub fn decode_prefix<T: DeserializeOwned>(source: &Bytes) -> Result<(T, Bytes), DecodeError> {
    let mut deserializer = postcard::Deserializer::from_flavor(Slice::new(source));
    let value = DECODE_SOURCE.set(source, || T::deserialize(&mut deserializer));
    let remainder = deserializer.finalize().map_err(DecodeError::new::<T>)?;
    Ok((value.map_err(DecodeError::new::<T>)?, source.slice_ref(remainder)))
}

/// Like [`decode`], for a message from a client or an agent. A list element of one byte can occupy
/// dozens in memory, so this fails once it has read [`MAX_STRUCTURE_BYTES`].
pub fn decode_bounded<T: DeserializeOwned>(source: &Bytes) -> Result<T, DecodeError> {
    if source.len() <= MAX_STRUCTURE_BYTES {
        return decode(source);
    }
    let input = BoundedInput { slice: Slice::new(source), budget_bytes: MAX_STRUCTURE_BYTES };
    let mut deserializer = postcard::Deserializer::from_flavor(input);
    let result = DECODE_SOURCE.set(source, || T::deserialize(&mut deserializer));
    match (result, deserializer.finalize().map_err(DecodeError::new::<T>)?) {
        (Ok(value), (_, [])) => Ok(value),
        (Ok(_), _) => Err(DecodeError::new::<T>("bytes follow the end of the value")),
        (Err(_), (0, _)) => Err(DecodeError::new::<T>(format_args!(
            "its lists and numbers exceed the limit of {MAX_STRUCTURE_BYTES} bytes; split it"
        ))),
        (Err(cause), _) => Err(DecodeError::new::<T>(cause)),
    }
}

/// Limits the bytes that are read one at a time: numbers, tags and lengths. Every list element has
/// at least one. Payloads, strings and keys are read as slices, and do not count.
struct BoundedInput<'de> {
    slice: Slice<'de>,
    budget_bytes: usize,
}

impl<'de> Flavor<'de> for BoundedInput<'de> {
    /// The unused budget and the unread bytes.
    type Remainder = (usize, &'de [u8]);
    type PopError = UnexpectedEnd;
    type FinalizeError = Infallible;

    fn pop(&mut self) -> Result<u8, UnexpectedEnd> {
        self.budget_bytes = self.budget_bytes.checked_sub(1).ok_or(UnexpectedEnd)?;
        self.slice.pop()
    }

    fn try_take_n(&mut self, length: usize) -> Result<&'de [u8], UnexpectedEnd> {
        self.slice.try_take_n(length)
    }

    fn finalize(self) -> Result<Self::Remainder, Infallible> {
        Ok((self.budget_bytes, self.slice.finalize()?))
    }
}
