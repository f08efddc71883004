//! Match keys: the compact form of tuples and templates that servers keep in memory.
//!
//! A key is a sequence of fields. Each starts with a header byte whose top 3 bits are the type (7
//! for "any") and whose low 5 bits are the length of the data that follows, or [`DIGEST_MARKER`], or
//! [`WILDCARD_MARKER`]. Equal values have equal bytes, so matching is a byte comparison.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3;

use crate::codec;
use crate::ids::Digest;
use crate::limits::MAX_FIELD_COUNT;
use crate::space::SpaceVersion;
use crate::tuple::{Pattern, Template, Tuple, format_fields};
use crate::value::{Array, FieldType, Order, Value};

const MAX_SHORT_LENGTH: usize = 29;
const DIGEST_MARKER: u8 = 30;
const WILDCARD_MARKER: u8 = 31;
const MARKER_MASK: u8 = 0b1_1111;
const TYPE_SHIFT: u8 = 5;
const ANY_HEADER: u8 = u8::MAX;
const DIGEST_LENGTH: usize = 16;
const FIELD_TYPES: [FieldType; 6] = [
    FieldType::Int,
    FieldType::Float,
    FieldType::Bool,
    FieldType::Str,
    FieldType::Bytes,
    FieldType::Array,
];

type KeyBytes = SmallVec<[u8; 48]>;

/// The most strings in one `ControlRequest::ReportStrings`.
pub const MAX_REPORTED_STRING_COUNT: usize = 32;
const MAX_REPORTED_STRING_BYTES: usize = 256;

/// What a key holds of a string that is too long for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StringDigest([u8; DIGEST_LENGTH]);

impl StringDigest {
    /// Returns the digest of `text`.
    pub fn new(text: &str) -> Self {
        Self(compute_digest(text.as_bytes()))
    }
}

/// The strings that digests stand for.
pub type StringTable = BTreeMap<StringDigest, String>;

/// Returns whether a key holds only the digest of `text`, although it is short enough to display.
pub fn is_reportable_string(text: &str) -> bool {
    (MAX_SHORT_LENGTH + 1..=MAX_REPORTED_STRING_BYTES).contains(&text.len())
}

/// One field of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FieldKey<'a>(&'a [u8]);

impl<'a> FieldKey<'a> {
    /// Returns the type of the field, or `None` for the pattern that accepts any type.
    pub fn field_type(self) -> Option<FieldType> {
        FIELD_TYPES.get(usize::from(self.0[0] >> TYPE_SHIFT)).copied()
    }

    /// Returns whether the field stands for one value, rather than for a wildcard.
    pub fn is_bound(self) -> bool {
        self.0[0] & MARKER_MASK != WILDCARD_MARKER
    }

    /// Returns the encoding of the field, header included.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Returns the digest of the field, if it is a string that is too long for a key.
    pub fn get_string_digest(self) -> Option<StringDigest> {
        let header = (FieldType::Str as u8) << TYPE_SHIFT | DIGEST_MARKER;
        self.0.strip_prefix(&[header])?.try_into().ok().map(StringDigest)
    }

    /// Returns the digest of the field, if it is bytes that are too long for a key.
    pub fn get_bytes_digest(self) -> Option<Digest> {
        let header = (FieldType::Bytes as u8) << TYPE_SHIFT | DIGEST_MARKER;
        self.0.strip_prefix(&[header])?.try_into().ok().map(Digest)
    }

    fn accepts(self, field: FieldKey<'_>) -> bool {
        if self.is_bound() {
            return self.0 == field.0;
        }
        self.0[0] == ANY_HEADER || self.0[0] >> TYPE_SHIFT == field.0[0] >> TYPE_SHIFT
    }
}

impl fmt::Display for FieldKey<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(field_type) = self.field_type() else { return Pattern::Any.fmt(formatter) };
        if !self.is_bound() {
            return field_type.fmt(formatter);
        }
        let data = &self.0[1..];
        let word = data.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        let value = match field_type {
            FieldType::Int => Value::Int((word >> 1) as i64 ^ -((word & 1) as i64)),
            FieldType::Float => Value::Float(f64::from_bits(word)),
            FieldType::Bool => Value::Bool(word != 0),
            FieldType::Str if self.0[0] & MARKER_MASK != DIGEST_MARKER => {
                Value::Str(String::from_utf8_lossy(data).into_owned())
            }
            _ => return write!(formatter, "<{field_type} #{:08x}>", word as u32),
        };
        value.fmt(formatter)
    }
}

/// Iterates over the fields of an encoded key. It stops at a truncated field.
#[derive(Clone, Debug)]
pub struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    /// Iterates over `key_bytes`, which come from `as_bytes` of a key.
    pub fn new(key_bytes: &'a [u8]) -> Self {
        Self(key_bytes)
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = FieldKey<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        let data_length = match self.0.first()? & MARKER_MASK {
            WILDCARD_MARKER => 0,
            DIGEST_MARKER => DIGEST_LENGTH,
            length => usize::from(length),
        };
        let (field, remainder) = self.0.split_at_checked(1 + data_length)?;
        self.0 = remainder;
        Some(FieldKey(field))
    }
}

macro_rules! define_key {
    ($(#[$documentation:meta])* $name:ident, $is_valid_field:expr) => {
        $(#[$documentation])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(KeyBytes);

        impl $name {
            /// Returns the key with this encoding, or `None` if the encoding is malformed.
            pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
                is_valid_key(bytes, $is_valid_field).then(|| Self(KeyBytes::from_slice(bytes)))
            }

            /// Returns the encoding of the key.
            pub fn as_bytes(&self) -> &[u8] {
                &self.0
            }

            /// Iterates over the fields.
            pub fn fields(&self) -> Fields<'_> {
                Fields(&self.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                format_fields(formatter, self.fields())
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                Self::from_bytes(<&[u8]>::deserialize(deserializer)?)
                    .ok_or_else(|| serde::de::Error::custom("malformed match key"))
            }
        }
    };
}

define_key! {
    /// The match key of a tuple: every field is bound.
    TupleKey, |field| field.is_bound() && field.field_type().is_some()
}

define_key! {
    /// The match key of a template.
    TemplateKey, |field| field.field_type().is_some() || field.0 == [ANY_HEADER]
}

impl TupleKey {
    /// Returns the key of `tuple` in a space with `version`.
    pub fn new(tuple: &Tuple, version: SpaceVersion) -> Self {
        let mut key = KeyBytes::new();
        tuple.0.iter().for_each(|value| append_value(&mut key, value, version));
        Self(key)
    }

    /// Returns the key of the tuple of `fields` and a last field of more than one chunk of bytes, which
    /// have `digest`.
    pub fn with_streamed_bytes(fields: &[Value], digest: Digest, version: SpaceVersion) -> Self {
        let mut key = KeyBytes::new();
        fields.iter().for_each(|value| append_value(&mut key, value, version));
        append_field(&mut key, FieldType::Bytes, DIGEST_MARKER, &digest.0);
        Self(key)
    }
}

/// The key has the order of every array.
impl From<&Tuple> for TupleKey {
    fn from(tuple: &Tuple) -> Self {
        Self::new(tuple, SpaceVersion::Format3)
    }
}

/// The key has the order of every array.
impl From<&Template> for TemplateKey {
    fn from(template: &Template) -> Self {
        Self::new(template, SpaceVersion::Format3)
    }
}

impl TemplateKey {
    /// Returns the key of `template` in a space with `version`.
    pub fn new(template: &Template, version: SpaceVersion) -> Self {
        let mut key = KeyBytes::new();
        for pattern in &template.0 {
            match pattern {
                Pattern::Any => key.push(ANY_HEADER),
                Pattern::Type(field_type) => {
                    append_field(&mut key, *field_type, WILDCARD_MARKER, &[])
                }
                Pattern::Equal(value) => append_value(&mut key, value, version),
            }
        }
        Self(key)
    }

    /// Formats the template, with `strings` instead of their digests.
    pub fn format_with_strings(&self, strings: &StringTable) -> String {
        let fields = self.fields().map(|field| {
            let text = field.get_string_digest().and_then(|digest| strings.get(&digest));
            text.map_or_else(|| field.to_string(), |text| Value::from(&**text).to_string())
        });
        fmt::from_fn(|formatter| format_fields(formatter, fields.clone())).to_string()
    }

    /// Returns whether this template matches the tuple that has `tuple_fields`.
    pub fn matches(&self, mut tuple_fields: Fields<'_>) -> bool {
        self.fields().all(|pattern| tuple_fields.next().is_some_and(|field| pattern.accepts(field)))
            && tuple_fields.next().is_none()
    }
}

fn is_valid_key(bytes: &[u8], is_valid_field: fn(FieldKey<'_>) -> bool) -> bool {
    let mut fields = Fields(bytes);
    !bytes.is_empty()
        && fields.by_ref().take(MAX_FIELD_COUNT).all(is_valid_field)
        && fields.0.is_empty()
}

fn append_value(key: &mut KeyBytes, value: &Value, version: SpaceVersion) {
    let field_type = value.field_type();
    match value {
        Value::Int(number) => append_word(key, field_type, (number << 1 ^ number >> 63) as u64),
        Value::Float(number) => append_word(key, field_type, normalize_float(number.to_bits())),
        Value::Bool(flag) => append_word(key, field_type, u64::from(*flag)),
        Value::Str(text) => append_contents(key, field_type, text.as_bytes()),
        Value::Bytes(bytes) => append_contents(key, field_type, bytes),
        Value::Array(array) => append_digest(key, field_type, &summarize_array(array, version)),
        Value::Composite(composite) => {
            let summaries =
                composite.arrays.iter().map(|array| summarize_array(array, version).to_vec());
            // No element type has this number, so no array has this summary.
            let summary = (u8::MAX, &composite.description, Vec::from_iter(summaries));
            append_digest(key, field_type, &codec::encode(&summary));
        }
    }
}

fn summarize_array(array: &Array, version: SpaceVersion) -> Bytes {
    let is_row_major = version >= SpaceVersion::Format4 && has_both_orders(array.shape());
    let order = if is_row_major { Order::RowMajor } else { array.order() };
    let layout = (array.element_type(), order, array.shape());
    codec::encode(&(layout, xxh3::xxh3_128(array.data())))
}

/// Returns whether the row-major and the column-major order of `shape` are the same bytes.
pub fn has_both_orders(shape: &[u64]) -> bool {
    shape.contains(&0) || shape.iter().filter(|&&extent| extent > 1).count() <= 1
}

/// Maps both zeros to one bit pattern, and all NaNs to another.
///
/// It uses no floating-point operation, because the calling program owns the floating-point mode:
/// under `-Ofast` a subnormal counts as zero, and when rounding down `-0.0 + 0.0` is `-0.0`.
fn normalize_float(bits: u64) -> u64 {
    const SIGN_BIT: u64 = 1 << 63;
    const CANONICAL_NAN: u64 = 0x7ff8 << 48;
    match bits {
        SIGN_BIT => 0,
        _ if bits & !SIGN_BIT > f64::INFINITY.to_bits() => CANONICAL_NAN,
        _ => bits,
    }
}

fn append_word(key: &mut KeyBytes, field_type: FieldType, word: u64) {
    let significant_length = 8 - word.leading_zeros() as usize / 8;
    append_contents(key, field_type, &word.to_le_bytes()[..significant_length]);
}

fn append_contents(key: &mut KeyBytes, field_type: FieldType, contents: &[u8]) {
    if contents.len() <= MAX_SHORT_LENGTH {
        append_field(key, field_type, contents.len() as u8, contents);
    } else {
        append_digest(key, field_type, contents);
    }
}

fn append_digest(key: &mut KeyBytes, field_type: FieldType, contents: &[u8]) {
    append_field(key, field_type, DIGEST_MARKER, &compute_digest(contents));
}

fn compute_digest(contents: &[u8]) -> [u8; DIGEST_LENGTH] {
    xxh3::xxh3_128(contents).to_le_bytes()
}

fn append_field(key: &mut KeyBytes, field_type: FieldType, marker: u8, data: &[u8]) {
    key.push((field_type as u8) << TYPE_SHIFT | marker);
    key.extend_from_slice(data);
}
