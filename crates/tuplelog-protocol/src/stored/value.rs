//! The values that a field of a tuple can hold.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::Payload;
use crate::limits::{MAX_ARRAY_RANK, MAX_NAME_BYTES};
use crate::tuple::ArgumentError;

/// The type of a field. Types never match across each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FieldType {
    /// A 64-bit signed integer.
    Int,
    /// A 64-bit floating-point number.
    Float,
    /// A boolean.
    Bool,
    /// UTF-8 text.
    Str,
    /// A byte string.
    Bytes,
    /// An n-dimensional numeric array.
    Array,
}

impl fmt::Display for FieldType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Int => "int",
            Self::Float => "float",
            Self::Bool => "bool",
            Self::Str => "str",
            Self::Bytes => "bytes",
            Self::Array => "array",
        })
    }
}

/// The value of a field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// A 64-bit signed integer.
    Int(i64),
    /// A 64-bit floating-point number. In a template, `0.0` matches `-0.0` and NaN matches NaN.
    Float(f64),
    /// A boolean.
    Bool(bool),
    /// UTF-8 text.
    Str(String),
    /// A byte string.
    Bytes(#[serde(with = "shared_bytes")] Bytes),
    /// An n-dimensional numeric array.
    Array(Array),
}

impl Value {
    /// Returns the type of this value.
    pub fn field_type(&self) -> FieldType {
        match self {
            Self::Int(_) => FieldType::Int,
            Self::Float(_) => FieldType::Float,
            Self::Bool(_) => FieldType::Bool,
            Self::Str(_) => FieldType::Str,
            Self::Bytes(_) => FieldType::Bytes,
            Self::Array(_) => FieldType::Array,
        }
    }

    /// Returns what the value counts toward the size limit of a tuple. Scalars and short strings
    /// count nothing, so a tagged tuple can carry a field of exactly the limit.
    pub fn content_length(&self) -> usize {
        match self {
            Self::Int(_) | Self::Float(_) | Self::Bool(_) => 0,
            Self::Str(text) if text.len() <= MAX_NAME_BYTES => 0,
            Self::Str(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Array(array) => array.data.len(),
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int(number) => write!(formatter, "{number}"),
            Self::Float(number) => write!(formatter, "{number:?}"),
            Self::Bool(flag) => write!(formatter, "{flag}"),
            Self::Str(text) => write!(formatter, "{text:?}"),
            Self::Bytes(bytes) => write!(formatter, "<{} bytes>", bytes.len()),
            Self::Array(array) => write!(formatter, "<{:?} {:?}>", array.element_type, array.shape),
        }
    }
}

macro_rules! convert_into_value {
    ($($source:ty => $variant:ident,)*) => {$(
        impl From<$source> for Value {
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}

convert_into_value! {
    i64 => Int, i32 => Int, u32 => Int, f64 => Float, bool => Bool, String => Str, &str => Str,
    Bytes => Bytes, Vec<u8> => Bytes, Array => Array,
}

impl From<&[u8]> for Value {
    fn from(source: &[u8]) -> Self {
        Self::Bytes(Bytes::copy_from_slice(source))
    }
}

/// A Rust type that an [`Array`] can hold.
pub trait Element: bytemuck::NoUninit + Send {
    /// The element type that stands for this Rust type.
    const TYPE: ElementType;

    /// Copies the elements in `data`, which may be unaligned.
    fn decode_elements(data: &[u8]) -> Vec<Self>;
}

impl Element for bool {
    const TYPE: ElementType = ElementType::Bool;

    fn decode_elements(data: &[u8]) -> Vec<Self> {
        data.iter().map(|&byte| byte != 0).collect()
    }
}

macro_rules! define_element_types {
    ($($variant:ident: $element:ty,)*) => {
        /// The type of the elements of an [`Array`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum ElementType {
            $(#[doc = concat!("`", stringify!($element), "`.")] $variant,)*
            /// `bool`: one byte, which is 0 or 1.
            Bool,
        }

        impl ElementType {
            /// Returns the size of one element in bytes.
            pub const fn size(self) -> usize {
                match self {
                    $(Self::$variant => size_of::<$element>(),)*
                    Self::Bool => 1,
                }
            }
        }

        $(impl Element for $element {
            const TYPE: ElementType = ElementType::$variant;

            fn decode_elements(data: &[u8]) -> Vec<Self> {
                bytemuck::pod_collect_to_vec(data)
            }
        })*
    };
}

define_element_types! {
    Int8: i8, Int16: i16, Int32: i32, Int64: i64, Uint8: u8, Uint16: u16, Uint32: u32, Uint64: u64,
    Float32: f32, Float64: f64, Complex64: [f32; 2], Complex128: [f64; 2],
}

/// The order of the elements of an [`Array`] in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The last index varies fastest, as in C.
    RowMajor,
    /// The first index varies fastest, as in Fortran.
    ColumnMajor,
}

/// An n-dimensional numeric array. Two arrays match if their element type, shape, order and bytes
/// are equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Array {
    element_type: ElementType,
    order: Order,
    shape: Vec<u64>,
    #[serde(with = "shared_bytes")]
    data: Bytes,
}

const _: () = assert!(cfg!(target_endian = "little"), "array elements are stored little-endian");

impl Array {
    /// Creates an array over `data`, which holds the elements in little-endian byte order.
    pub fn new(
        element_type: ElementType,
        order: Order,
        shape: Vec<u64>,
        data: Bytes,
    ) -> Result<Self, ArgumentError> {
        let array = Self { element_type, order, shape, data };
        array.validate()?;
        Ok(array)
    }

    /// Creates a row-major array from a copy of `elements`.
    pub fn from_elements<T: Element>(shape: &[u64], elements: &[T]) -> Result<Self, ArgumentError> {
        let data = Bytes::copy_from_slice(bytemuck::cast_slice(elements));
        Self::new(T::TYPE, Order::RowMajor, shape.to_vec(), data)
    }

    /// Returns a copy of the elements in their stored order, or `None` if they are not of type `T`.
    pub fn to_elements<T: Element>(&self) -> Option<Vec<T>> {
        (self.element_type == T::TYPE).then(|| T::decode_elements(&self.data))
    }

    /// Returns the type of the elements.
    pub fn element_type(&self) -> ElementType {
        self.element_type
    }

    /// Returns the order of the elements in [`Self::data`].
    pub fn order(&self) -> Order {
        self.order
    }

    /// Returns the extent of each dimension.
    pub fn shape(&self) -> &[u64] {
        &self.shape
    }

    /// Returns the bytes of the elements. They may be unaligned.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    pub(crate) fn validate(&self) -> Result<(), ArgumentError> {
        if self.shape.len() > MAX_ARRAY_RANK {
            return Err(ArgumentError::ArrayRank { rank: self.shape.len() });
        }
        let element_size = self.element_type.size() as u64;
        let expected_length =
            self.shape.iter().try_fold(element_size, |length, &extent| length.checked_mul(extent));
        if expected_length != Some(self.data.len() as u64) {
            return Err(ArgumentError::ArrayShape {
                shape: self.shape.clone(),
                element_type: self.element_type,
                data_length: self.data.len(),
            });
        }
        if self.element_type == ElementType::Bool
            && let Some(index) = self.data.iter().position(|&byte| byte > 1)
        {
            let byte = self.data[index];
            let message = format!("element {index} of a bool array is {byte}; it must be 0 or 1");
            return Err(ArgumentError::Other(message));
        }
        Ok(())
    }
}

/// Encodes `Bytes` as a [`Payload`], so that decoding a tuple does not copy its large fields.
mod shared_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Bytes, Payload};

    pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        Payload::deserialize(deserializer).map(|payload| payload.0)
    }
}
