//! Checkpoints of named scalars and arrays.
//!
//! The stored form is [`MAGIC`], and then for each variable the length of its header as 8
//! little-endian bytes, the header, and the data. The header is the encoded name, [`Layout`] and
//! length of the data.

use std::collections::BTreeSet;
use std::fmt;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec;
use tuplelog_protocol::limits::{MAX_ARRAY_RANK, MAX_CHECKPOINT_BYTES};
use tuplelog_protocol::tuple::validate_name;

use crate::{ArgumentError, Array, Element, ElementType, Order, Result, Value};

/// The last byte is the version of the format.
const MAGIC: &[u8] = b"TLNAMED1";

/// This is a stored format: only append variants.
#[derive(Serialize, Deserialize)]
enum Layout {
    Int(i64),
    Float(f64),
    Bool(bool),
    Str,
    Bytes,
    Array(ElementType, Order, Vec<u64>),
}

/// Builds a checkpoint of named variables, which every language can restore.
///
/// Adding a variable copies it. Passing the builder to `checkpoint` copies nothing more.
pub struct CheckpointBuilder {
    buffer: Vec<u8>,
    names: BTreeSet<String>,
}

impl Default for CheckpointBuilder {
    fn default() -> Self {
        Self { buffer: MAGIC.to_vec(), names: BTreeSet::new() }
    }
}

impl fmt::Debug for CheckpointBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("CheckpointBuilder").field(&self.names).finish()
    }
}

impl CheckpointBuilder {
    /// Creates a checkpoint without variables.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns whether no variable has been added.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Adds the variable `name`.
    pub fn add_value(&mut self, name: &str, value: impl Into<Value>) -> Result<()> {
        match value.into() {
            Value::Int(number) => self.append_variable(name, Layout::Int(number), &[]),
            Value::Float(number) => self.append_variable(name, Layout::Float(number), &[]),
            Value::Bool(flag) => self.append_variable(name, Layout::Bool(flag), &[]),
            Value::Str(text) => self.append_variable(name, Layout::Str, text.as_bytes()),
            Value::Bytes(bytes) => self.append_variable(name, Layout::Bytes, &bytes),
            Value::Array(array) => {
                let layout =
                    Layout::Array(array.element_type(), array.order(), array.shape().into());
                self.append_variable(name, layout, array.data())
            }
        }
    }

    /// Adds the array `name` from the memory of the program, without the copy in an [`Array`].
    pub fn add_array<T: Element>(
        &mut self,
        name: &str,
        order: Order,
        shape: &[u64],
        elements: &[T],
    ) -> Result<()> {
        let (shape, data) = (shape.to_vec(), bytemuck::cast_slice::<T, u8>(elements));
        if shape.len() > MAX_ARRAY_RANK {
            return Err(ArgumentError::ArrayRank { rank: shape.len() }.into());
        }
        let (element_type, data_length) = (T::TYPE, data.len());
        if shape.iter().copied().try_fold(size_of::<T>() as u64, u64::checked_mul)
            != Some(data_length as u64)
        {
            return Err(ArgumentError::ArrayShape { shape, element_type, data_length }.into());
        }
        self.append_variable(name, Layout::Array(element_type, order, shape), data)
    }

    fn append_variable(&mut self, name: &str, layout: Layout, data: &[u8]) -> Result<()> {
        validate_name(name)?;
        let header = codec::encode(&(name, layout, data.len()));
        let parts = [&(header.len() as u64).to_le_bytes(), &*header, data];
        let added_length: usize = parts.iter().map(|part| part.len()).sum();
        let (length, limit) = ((self.buffer.len() + added_length) as u64, MAX_CHECKPOINT_BYTES);
        if length > limit {
            return Err(ArgumentError::TooLarge { subject: "checkpoint", length, limit }.into());
        }
        if !self.names.insert(name.to_owned()) {
            let message = format!("the checkpoint already has a variable {name:?}; add it once");
            return Err(ArgumentError::Other(message).into());
        }
        self.buffer.reserve(added_length);
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        Ok(())
    }
}

impl From<CheckpointBuilder> for Bytes {
    fn from(builder: CheckpointBuilder) -> Self {
        builder.buffer.into()
    }
}

/// The variables of a checkpoint. Arrays and bytes share its memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Variables(Vec<(String, Value)>);

impl Variables {
    /// Decodes the output of a [`CheckpointBuilder`].
    pub fn decode(checkpoint: &Bytes) -> Result<Self> {
        let create_error = || {
            let message = "the checkpoint does not consist of named variables; restore it as \
                           bytes or as a file, as it was stored";
            ArgumentError::Other(message.into())
        };
        let mut input =
            checkpoint.slice_ref(checkpoint.strip_prefix(MAGIC).ok_or_else(create_error)?);
        let mut variables = Vec::new();
        while !input.is_empty() {
            variables.push(decode_variable(&mut input).ok_or_else(create_error)?);
        }
        Ok(Self(variables))
    }

    /// Iterates over the variables in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.0.iter().map(|(name, value)| (&**name, value))
    }

    /// Returns the variable `name`.
    pub fn get_value(&self, name: &str) -> Result<&Value> {
        self.iter().find_map(|(known, value)| (known == name).then_some(value)).ok_or_else(|| {
            let names: Vec<_> = self.iter().map(|(known, _)| known).collect();
            let message = format!("the checkpoint has no variable {name:?}; it has {names:?}");
            ArgumentError::Other(message).into()
        })
    }
}

macro_rules! define_variable_getters {
    ($($getter:ident: $variant:ident -> $result:ty;)*) => {
        impl Variables {$(
            #[doc = concat!("Returns the variable `name`, of type `", stringify!($variant), "`.")]
            pub fn $getter(&self, name: &str) -> Result<$result> {
                match self.get_value(name)?.clone() {
                    Value::$variant(value) => Ok(value),
                    value => {
                        let (actual, expected) = (value.field_type(), crate::FieldType::$variant);
                        let message = format!("variable {name:?} is {actual}, not {expected}");
                        Err(ArgumentError::Other(message).into())
                    }
                }
            }
        )*}
    };
}

define_variable_getters! {
    get_int: Int -> i64;
    get_float: Float -> f64;
    get_bool: Bool -> bool;
    get_str: Str -> String;
    get_bytes: Bytes -> Bytes;
    get_array: Array -> Array;
}

fn decode_variable(input: &mut Bytes) -> Option<(String, Value)> {
    let header_length = input.try_get_u64_le().ok()? as usize;
    let mut split_prefix = |length| (length <= input.len()).then(|| input.split_to(length));
    let (name, layout, data_length) = codec::decode(&split_prefix(header_length)?).ok()?;
    let data = split_prefix(data_length)?;
    let value = match layout {
        Layout::Int(number) => number.into(),
        Layout::Float(number) => number.into(),
        Layout::Bool(flag) => flag.into(),
        Layout::Str => str::from_utf8(&data).ok()?.into(),
        Layout::Bytes => data.into(),
        Layout::Array(element_type, order, shape) => {
            Array::new(element_type, order, shape, data).ok()?.into()
        }
    };
    Some((name, value))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &[u8] = b"TLNAMED1\x05\0\0\0\0\0\0\0\x01n\0\x0e\0\
        \x09\0\0\0\0\0\0\0\x01u\x05\x01\x01\x02\x01\x02\x04\x03\0\x04\0";

    #[test]
    fn stored_form_is_stable_and_refused_variables_leave_no_bytes() {
        let mut builder = CheckpointBuilder::new();
        builder.add_value("n", 7).unwrap();
        builder.add_value("n", 8).unwrap_err();
        builder.add_array("u", Order::ColumnMajor, &[3], &[3_i16, 4]).unwrap_err();
        builder.add_array("u", Order::ColumnMajor, &[1, 2], &[3_i16, 4]).unwrap();
        assert_eq!(Bytes::from(builder), VERSION_1);
    }

    #[test]
    fn decoded_array_shares_the_memory_of_the_checkpoint() {
        let checkpoint = Bytes::from(VERSION_1);
        let variables = Variables::decode(&checkpoint).unwrap();
        let array = variables.get_array("u").unwrap();
        assert_eq!((array.order(), array.shape()), (Order::ColumnMajor, &[1, 2][..]));
        assert_eq!(array.data().as_ptr_range().end, checkpoint.as_ptr_range().end);
        assert_eq!(variables.get_int("n"), Ok(7));
        assert!(variables.get_float("n").is_err() && variables.get_int("m").is_err());
        assert!(Variables::decode(&checkpoint.slice(..checkpoint.len() - 1)).is_err());
    }
}
