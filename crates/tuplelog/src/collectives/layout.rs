//! What a member needs of a result that it stores in an existing variable.

use std::fmt;

use crate::{ElementType, FieldType, Value};

/// The type and shape of a value, without the memory order of an array.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ResultLayout {
    /// A value that is not an array.
    Scalar(FieldType),
    /// An array with these extents.
    Array(ElementType, Vec<u64>),
}

impl From<&Value> for ResultLayout {
    fn from(value: &Value) -> Self {
        match value {
            Value::Array(array) => Self::Array(array.element_type(), array.shape().to_vec()),
            _ => Self::Scalar(value.field_type()),
        }
    }
}

impl fmt::Display for ResultLayout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(field_type) => field_type.fmt(formatter),
            Self::Array(element_type, shape) => write!(formatter, "{element_type:?} {shape:?}"),
        }
    }
}
