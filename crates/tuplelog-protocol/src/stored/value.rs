//! The values that a field of a tuple can hold.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Payload};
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
    /// Arrays that mean something only together. A template treats it as an array.
    Composite(Box<Composite>),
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
            Self::Array(_) | Self::Composite(_) => FieldType::Array,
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
            Self::Composite(composite) => codec::measure_encoded_length(composite),
        }
    }

    /// Returns the array that the value is, or those that it consists of.
    pub fn get_arrays(&self) -> &[Array] {
        match self {
            Self::Array(array) => std::slice::from_ref(array),
            Self::Composite(composite) => &composite.arrays,
            _ => &[],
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
            Self::Composite(composite) => {
                write!(formatter, "<composite of {} arrays>", composite.arrays.len())
            }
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
    Bytes => Bytes, Vec<u8> => Bytes, Array => Array, Composite => Composite,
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

    /// Like [`Self::data`], but leaves no other reference to the bytes.
    pub fn into_data(self) -> Bytes {
        self.data
    }

    pub(crate) fn validate(&self) -> Result<(), ArgumentError> {
        validate_shape(self.element_type, &self.shape, self.data.len())?;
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

/// A value of the Python client that has more than the elements of one array: a masked array, an array of
/// times, or an xarray object. Other clients can pass it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Composite {
    /// JSON text that says what the arrays mean.
    pub description: String,
    /// Whether the same slice of each array is that slice of the value, with the same description.
    pub is_elementwise: bool,
    /// The arrays, to which the description refers by index.
    pub arrays: Vec<Array>,
}

impl Composite {
    /// Returns the value as one byte string.
    pub fn encode(&self) -> Bytes {
        codec::encode(self)
    }

    /// Decodes the result of [`Self::encode`]. The arrays share the memory of `encoding`.
    pub fn decode(encoding: &Bytes) -> Result<Self, ArgumentError> {
        let composite: Self =
            codec::decode(encoding).map_err(|cause| ArgumentError::Other(cause.to_string()))?;
        composite.arrays.iter().try_for_each(Array::validate).map(|()| composite)
    }
}

/// No [`FieldHeader`] has a longer encoding.
pub const MAX_HEADER_BYTES: usize = 16 + 10 * MAX_ARRAY_RANK;

/// The start of the encoding of a [`Value`], up to its first contents, which have the given length.
#[derive(Debug, Deserialize)]
#[allow(missing_docs, reason = "the variants are those of `Value`")]
pub enum FieldHeader {
    Int(i64),
    Float(f64),
    Bool(bool),
    Str {
        length: u64,
    },
    Bytes {
        length: u64,
    },
    Array(ArrayHeader),
    /// After the description come `is_elementwise`, the number of arrays, and each with its header.
    Composite {
        description_length: u64,
    },
}

/// The start of the encoding of an [`Array`]. The data follows.
#[derive(Debug, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Array`")]
pub struct ArrayHeader {
    pub element_type: ElementType,
    pub order: Order,
    pub shape: Vec<u64>,
    pub data_length: u64,
}

impl ArrayHeader {
    /// Checks the rank, and that the data fills the shape.
    pub fn validate(&self) -> Result<(), ArgumentError> {
        validate_shape(self.element_type, &self.shape, self.data_length as usize)
    }
}

fn validate_shape(
    element_type: ElementType,
    shape: &[u64],
    data_length: usize,
) -> Result<(), ArgumentError> {
    if shape.len() > MAX_ARRAY_RANK {
        return Err(ArgumentError::ArrayRank { rank: shape.len() });
    }
    let element_size = element_type.size() as u64;
    let expected_length =
        shape.iter().try_fold(element_size, |length, &extent| length.checked_mul(extent));
    if expected_length != Some(data_length as u64) {
        return Err(ArgumentError::ArrayShape { shape: shape.into(), element_type, data_length });
    }
    Ok(())
}

/// Encodes `Bytes` as a [`Payload`], so that decoding a tuple does not copy its large fields.
mod shared_bytes {
    use serde::{Deserialize, Deserializer};

    use super::{Bytes, Payload};
    pub(super) use crate::codec::serialize_payload as serialize;

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        Payload::deserialize(deserializer).map(|payload| payload.0)
    }
}
