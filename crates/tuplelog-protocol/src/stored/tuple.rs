//! Tuples and templates as programs see them.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::limits::{MAX_ARRAY_RANK, MAX_FIELD_COUNT, MAX_NAME_BYTES, MAX_TUPLE_BYTES};
use crate::value::{Array, ElementType, FieldType, Value};

/// An argument that is invalid whatever the state of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ArgumentError {
    #[error("a tuple or template has {field_count} fields; it must have 1 to {MAX_FIELD_COUNT}")]
    FieldCount { field_count: usize },
    #[error("{subject} is {length} bytes; the limit is {limit}; split it")]
    TooLarge { subject: &'static str, length: u64, limit: u64 },
    #[error("array has {rank} dimensions; the limit is {MAX_ARRAY_RANK}")]
    ArrayRank { rank: usize },
    #[error("{data_length} bytes are not an array of {element_type:?} with shape {shape:?}")]
    ArrayShape { shape: Vec<u64>, element_type: ElementType, data_length: usize },
    #[error("field {index} of {tuple} is not of type {expected}")]
    FieldType { index: usize, tuple: String, expected: FieldType },
    #[error("name {name:?} must have 1 to {MAX_NAME_BYTES} bytes and no control characters")]
    Name { name: String },
    #[error("{0}")]
    Other(String),
}

/// Checks the name of a space, process, job, node or rack.
pub fn validate_name(name: &str) -> Result<(), ArgumentError> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        return Err(ArgumentError::Name { name: name.chars().take(2 * MAX_NAME_BYTES).collect() });
    }
    Ok(())
}

/// An immutable sequence of typed fields. Build one with [`tuple!`](crate::tuple!).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tuple(pub Vec<Value>);

macro_rules! define_field_getters {
    ($($name:ident: $variant:ident($binding:ident) -> $result:ty = $conversion:expr;)*) => {$(
        #[doc = concat!("Returns field `index`, which must be of type `", stringify!($variant), "`.")]
        pub fn $name(&self, index: usize) -> Result<$result, ArgumentError> {
            match self.0.get(index) {
                Some(Value::$variant($binding)) => Ok($conversion),
                _ => Err(ArgumentError::FieldType {
                    index,
                    tuple: self.to_string(),
                    expected: FieldType::$variant,
                }),
            }
        }
    )*};
}

impl Tuple {
    define_field_getters! {
        get_int: Int(number) -> i64 = *number;
        get_float: Float(number) -> f64 = *number;
        get_bool: Bool(flag) -> bool = *flag;
        get_str: Str(text) -> &str = text;
        get_bytes: Bytes(bytes) -> &Bytes = bytes;
        get_array: Array(array) -> &Array = array;
    }

    /// Checks the field count and the size.
    pub fn validate(&self) -> Result<(), ArgumentError> {
        validate_field_count(self.0.len())?;
        let length: usize = self.0.iter().map(Value::content_length).sum();
        if length > MAX_TUPLE_BYTES {
            let (length, limit) = (length as u64, MAX_TUPLE_BYTES as u64);
            return Err(ArgumentError::TooLarge { subject: "tuple", length, limit });
        }
        self.0.iter().flat_map(Value::get_arrays).try_for_each(Array::validate)
    }

    /// Returns the payload that servers store for this tuple.
    pub fn encode(&self) -> Bytes {
        codec::encode(self)
    }

    /// Decodes a stored payload. Large fields share the memory of `payload`.
    pub fn decode(payload: &Bytes) -> Result<Self, DecodeError> {
        let tuple: Self = codec::decode(payload)?;
        tuple.validate().map_err(DecodeError::new::<Self>)?;
        Ok(tuple)
    }
}

/// What one field of a template accepts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pattern {
    /// Any value.
    Any,
    /// Any value of this type.
    Type(FieldType),
    /// A value of the same type that is equal to this one.
    Equal(Value),
}

/// The pattern that accepts any value.
pub const ANY: Pattern = Pattern::Any;

impl From<FieldType> for Pattern {
    fn from(field_type: FieldType) -> Self {
        Self::Type(field_type)
    }
}

impl<T: Into<Value>> From<T> for Pattern {
    fn from(value: T) -> Self {
        Self::Equal(value.into())
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Any => formatter.write_str("any"),
            Self::Type(field_type) => field_type.fmt(formatter),
            Self::Equal(value) => value.fmt(formatter),
        }
    }
}

/// Matches the tuples that have as many fields, each accepted by its pattern. Build one with
/// [`template!`](crate::template!).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Template(pub Vec<Pattern>);

impl Template {
    /// Checks the field count.
    pub fn validate(&self) -> Result<(), ArgumentError> {
        validate_field_count(self.0.len())
    }
}

fn validate_field_count(field_count: usize) -> Result<(), ArgumentError> {
    if !(1..=MAX_FIELD_COUNT).contains(&field_count) {
        return Err(ArgumentError::FieldCount { field_count });
    }
    Ok(())
}

impl fmt::Display for Tuple {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        format_fields(formatter, &self.0)
    }
}

impl fmt::Display for Template {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        format_fields(formatter, &self.0)
    }
}

pub(crate) fn format_fields(
    formatter: &mut fmt::Formatter<'_>,
    fields: impl IntoIterator<Item: fmt::Display>,
) -> fmt::Result {
    let fields: Vec<String> = fields.into_iter().map(|field| field.to_string()).collect();
    write!(formatter, "({})", fields.join(", "))
}

/// Builds a [`Tuple`](crate::tuple::Tuple): `tuple!["result", 7, bytes]`.
#[macro_export]
macro_rules! tuple {
    ($($field:expr),+ $(,)?) => {
        $crate::tuple::Tuple(vec![$($crate::value::Value::from($field)),+])
    };
}

/// Builds a [`Template`](crate::tuple::Template): `template!["task", FieldType::Int, ANY]`.
#[macro_export]
macro_rules! template {
    ($($field:expr),+ $(,)?) => {
        $crate::tuple::Template(vec![$($crate::tuple::Pattern::from($field)),+])
    };
}
