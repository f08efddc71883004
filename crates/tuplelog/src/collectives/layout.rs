//! What a member needs of a result that it stores in an existing variable.

use std::fmt;

use crate::{ElementType, FieldType, Value};

/// The type and shape of a value, without the memory order of an array.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ResultLayout {
    /// A value that is not an array.
    Scalar(FieldType),
    /// An int or a float of 32 bits.
    Scalar32(FieldType),
    /// A string of at most this many bytes.
    BoundedStr(usize),
    /// An array with these extents.
    Array(ElementType, Vec<u64>),
}

impl ResultLayout {
    /// Returns whether `value`, which has the type of this layout, is within its range.
    pub(super) fn can_hold(&self, value: &Value) -> bool {
        match (self, value) {
            (Self::Scalar32(_), _) => !exceeds_32_bits(value),
            (Self::BoundedStr(max_length), Value::Str(text)) => text.len() <= *max_length,
            _ => true,
        }
    }
}

/// Returns whether some layout of the type of `value` cannot hold it.
pub(super) fn may_overflow(value: &Value) -> bool {
    exceeds_32_bits(value) || matches!(value, Value::Str(_))
}

fn exceeds_32_bits(value: &Value) -> bool {
    match *value {
        Value::Int(number) => i32::try_from(number).is_err(),
        Value::Float(number) => number.is_finite() && number.abs() > f32::MAX.into(),
        _ => false,
    }
}

impl From<&Value> for ResultLayout {
    fn from(value: &Value) -> Self {
        match value {
            Value::Array(array) => Self::Array(array.element_type(), array.shape().to_vec()),
            _ => Self::Scalar(value.field_type()),
        }
    }
}

/// Messages hold this text. It omits the range, so that a program with a wider variable replays them.
impl fmt::Display for ResultLayout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(field_type) | Self::Scalar32(field_type) => field_type.fmt(formatter),
            Self::BoundedStr(_) => FieldType::Str.fmt(formatter),
            Self::Array(element_type, shape) => write!(formatter, "{element_type:?} {shape:?}"),
        }
    }
}
