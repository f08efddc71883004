//! Checkpoints of named scalars and arrays.
//!
//! The stored form is [`MAGIC`], and then for each variable the length of its header as 8
//! little-endian bytes, the header, and the data. The header is the encoded name, [`Layout`] and
//! length of the data.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec;
use tuplelog_protocol::limits::MAX_ARRAY_RANK;
use tuplelog_protocol::tuple::validate_name;

use crate::checkpoint_buffer::check_checkpoint_length;
use crate::{
    ArgumentError, Array, CheckpointBuffer, Composite, Element, ElementType, Error, Order, Result,
    Value,
};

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
    ViewedArray(ElementType, Order, Vec<u64>, ArrayView),
    /// The data is the encoded [`Composite`].
    Composite,
}

/// How a program saw an array, beyond its elements. Only the language that stored it restores that.
///
/// This is a stored format: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArrayView {
    /// The lower bound of each dimension in Fortran.
    LowerBounds(Vec<i64>),
    /// A Fortran array whose lower bounds the client could not learn.
    UnknownBounds,
    /// The position of a NumPy array in memory, which decides the order of its reductions.
    Strided {
        /// Arrays with the same index share their memory.
        memory_index: u64,
        /// The offset of the first element in that memory, which is aligned to 64 bytes.
        offset: u64,
        /// The distance in bytes between the elements of each dimension.
        strides: Vec<i64>,
        /// Whether the elements were big-endian. They are stored little-endian.
        is_big_endian: bool,
    },
}

/// An array without its elements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayLayout {
    /// The type of the elements.
    pub element_type: ElementType,
    /// The order of the stored elements.
    pub order: Order,
    /// The extent of each dimension.
    pub shape: Vec<u64>,
    /// What the program needs besides.
    pub view: Option<ArrayView>,
}

impl From<&Array> for ArrayLayout {
    fn from(array: &Array) -> Self {
        let (element_type, order) = (array.element_type(), array.order());
        Self { element_type, order, shape: array.shape().into(), view: None }
    }
}

impl ArrayLayout {
    /// Returns the length of the elements in bytes, or `u64::MAX` if that overflows.
    pub fn measure_bytes(&self) -> u64 {
        self.shape.iter().copied().fold(self.element_type.size() as u64, u64::saturating_mul)
    }
}

/// Builds a checkpoint of named variables, which every language can restore.
///
/// Adding a variable copies it. Passing the builder to `checkpoint` copies nothing more. One from
/// `create_checkpoint_builder` of a handle may reuse the memory of the previous checkpoint.
pub struct CheckpointBuilder {
    buffer: CheckpointBuffer,
    /// The bytes of each variable in `buffer`.
    ranges: BTreeMap<String, Range<usize>>,
    /// The variables before this offset may be replaced.
    replaceable_length: usize,
}

impl Default for CheckpointBuilder {
    fn default() -> Self {
        Self::with_buffer(CheckpointBuffer::default())
    }
}

impl fmt::Debug for CheckpointBuilder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("CheckpointBuilder").field(&self.ranges.keys()).finish()
    }
}

impl CheckpointBuilder {
    /// Creates a checkpoint without variables.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates a checkpoint without variables in `buffer`, whose contents it discards.
    ///
    /// # Panics
    ///
    /// If `buffer` was created before the `fork` that started this process.
    pub fn with_buffer(mut buffer: CheckpointBuffer) -> Self {
        buffer.truncate(0);
        buffer.append_bytes(MAGIC).expect("the buffer belongs to this process");
        Self { buffer, ranges: BTreeMap::new(), replaceable_length: 0 }
    }

    /// Returns whether no variable has been added.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Lets each variable so far be added once more, which discards its current value.
    #[doc(hidden)]
    pub fn allow_replacement(&mut self) {
        self.replaceable_length = self.buffer.len();
    }

    /// Passes the variables to `save`, and leaves `builder` empty unless that refuses them.
    #[doc(hidden)]
    pub fn save_with(
        builder: &mut Option<Self>,
        save: impl FnOnce(Bytes) -> Result<()>,
    ) -> Result<()> {
        let Self { buffer, ranges, replaceable_length } = builder.take().unwrap_or_default();
        let data = Bytes::from(buffer);
        let result = save(data.clone());
        if let Err(Error::InvalidArgument(_)) = result {
            let mut buffer = CheckpointBuffer::default();
            buffer.append_bytes(&data)?;
            *builder = Some(Self { buffer, ranges, replaceable_length });
        }
        result
    }

    fn check_replacement(&self, name: &str) -> Result<()> {
        if self.ranges.get(name).is_some_and(|range| range.end > self.replaceable_length) {
            let message = format!("the checkpoint already has a variable {name:?}; add it once");
            return Err(ArgumentError::Other(message).into());
        }
        Ok(())
    }

    fn remove_replaced_variable(&mut self, name: &str) -> Result<()> {
        let Some(removed) = self.ranges.get(name).cloned() else { return Ok(()) };
        self.buffer.remove_range(removed.clone())?;
        self.ranges.remove(name);
        self.replaceable_length -= removed.len();
        for range in self.ranges.values_mut().filter(|range| range.start >= removed.end) {
            *range = range.start - removed.len()..range.end - removed.len();
        }
        Ok(())
    }

    /// Adds the variable `name`.
    pub fn add_value(&mut self, name: &str, value: impl Into<Value>) -> Result<()> {
        let value = value.into();
        let (layout, data): (_, &[u8]) = match &value {
            Value::Int(number) => (Layout::Int(*number), &[]),
            Value::Float(number) => (Layout::Float(*number), &[]),
            Value::Bool(flag) => (Layout::Bool(*flag), &[]),
            Value::Str(text) => (Layout::Str, text.as_bytes()),
            Value::Bytes(bytes) => (Layout::Bytes, bytes),
            Value::Array(array) => return self.add_array_bytes(name, array.into(), array.data()),
            Value::Composite(composite) => {
                let segments = codec::encode_segments(composite);
                let length = segments.iter().map(Bytes::len).sum();
                return self.append_variable(name, Layout::Composite, length, |mut destination| {
                    for segment in &segments {
                        let range = destination.split_off_mut(..segment.len());
                        crate::copy_streaming(range.expect("the segments fill it"), segment);
                    }
                    Ok(())
                });
            }
        };
        self.append_variable(name, layout, data.len(), copy_from(data))
    }

    /// Adds the array `name` from the memory of the program, without the copy in an [`Array`].
    pub fn add_array<T: Element>(
        &mut self,
        name: &str,
        order: Order,
        shape: &[u64],
        elements: &[T],
    ) -> Result<()> {
        let layout = ArrayLayout { element_type: T::TYPE, order, shape: shape.into(), view: None };
        self.add_array_bytes(name, layout, bytemuck::cast_slice(elements))
    }

    /// Adds the array `name`, whose little-endian elements are `data`.
    pub fn add_array_bytes(&mut self, name: &str, layout: ArrayLayout, data: &[u8]) -> Result<()> {
        if layout.measure_bytes() != data.len() as u64 {
            let (ArrayLayout { shape, element_type, .. }, data_length) = (layout, data.len());
            return Err(ArgumentError::ArrayShape { shape, element_type, data_length }.into());
        }
        // A later refusal would have discarded the value that this one replaces.
        if self.ranges.contains_key(name) {
            check_bools(name, layout.element_type, data)?;
        }
        self.add_array_with(name, layout, copy_from(data))
    }

    /// Adds the array `name`, all of whose elements `fill` must write into the checkpoint.
    pub fn add_array_with(
        &mut self,
        name: &str,
        layout: ArrayLayout,
        fill: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let length = layout.measure_bytes() as usize;
        let ArrayLayout { element_type, order, shape, view } = layout;
        if shape.len() > MAX_ARRAY_RANK {
            return Err(ArgumentError::ArrayRank { rank: shape.len() }.into());
        }
        if !is_addressable(element_type, &shape) {
            let message = format!("the shape {shape:?} of the array {name:?} overflows 63 bits");
            return Err(ArgumentError::Other(message).into());
        }
        let layout = match view {
            Some(view) => Layout::ViewedArray(element_type, order, shape, view),
            None => Layout::Array(element_type, order, shape),
        };
        self.append_variable(name, layout, length, |data| {
            fill(data)?;
            check_bools(name, element_type, data)
        })
    }

    fn append_variable(
        &mut self,
        name: &str,
        layout: Layout,
        data_length: usize,
        fill: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        validate_name(name)?;
        self.check_replacement(name)?;
        let header = codec::encode(&(name, layout, data_length));
        let prefix = [&(header.len() as u64).to_le_bytes(), &*header].concat();
        let length = prefix.len().saturating_add(data_length);
        let kept_length = self.buffer.len() - self.ranges.get(name).map_or(0, Range::len);
        check_checkpoint_length(kept_length.saturating_add(length))?;
        self.remove_replaced_variable(name)?;
        let start = self.buffer.len();
        self.buffer.append_with(length, |destination| {
            destination[..prefix.len()].copy_from_slice(&prefix);
            fill(&mut destination[prefix.len()..])
        })?;
        self.ranges.insert(name.to_owned(), start..self.buffer.len());
        Ok(())
    }
}

fn check_bools(name: &str, element_type: ElementType, data: &[u8]) -> Result<()> {
    if element_type == ElementType::Bool && data.iter().any(|&byte| byte > 1) {
        let message = format!("an element of the bool array {name:?} is neither 0 nor 1");
        return Err(ArgumentError::Other(message).into());
    }
    Ok(())
}

/// A restore multiplies the extents, also those of an empty array.
fn is_addressable(element_type: ElementType, shape: &[u64]) -> bool {
    let multiply = |length: i64, &extent: &u64| length.checked_mul(extent.max(1).try_into().ok()?);
    shape.iter().try_fold(element_type.size() as i64, multiply).is_some()
}

fn copy_from(data: &[u8]) -> impl FnOnce(&mut [u8]) -> Result<()> {
    |destination| {
        crate::copy_streaming(destination, data);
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
pub struct Variables {
    values: Vec<(String, Value)>,
    views: BTreeMap<String, ArrayView>,
}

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
        let (mut values, mut views) = (Vec::new(), BTreeMap::new());
        while !input.is_empty() {
            let (name, value, view) = decode_variable(&mut input).ok_or_else(create_error)?;
            views.extend(view.map(|view| (name.clone(), view)));
            values.push((name, value));
        }
        Ok(Self { values, views })
    }

    /// Iterates over the variables in the order in which they were added.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.values.iter().map(|(name, value)| (&**name, value))
    }

    /// Returns the view of the array `name`, if it was stored with one.
    pub fn get_view(&self, name: &str) -> Option<&ArrayView> {
        self.views.get(name)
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

fn decode_variable(input: &mut Bytes) -> Option<(String, Value, Option<ArrayView>)> {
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
        Layout::Composite => Composite::decode(&data).ok()?.into(),
        Layout::Array(element_type, order, shape) => {
            decode_array(element_type, order, shape, data)?.into()
        }
        Layout::ViewedArray(element_type, order, shape, view) => {
            let array = decode_array(element_type, order, shape, data)?;
            return Some((name, array.into(), Some(view)));
        }
    };
    Some((name, value, None))
}

/// Earlier releases stored the negative extents that gfortran computes for an empty range.
fn decode_array(
    element_type: ElementType,
    order: Order,
    shape: Vec<u64>,
    data: Bytes,
) -> Option<Array> {
    let shape = shape.into_iter().map(|extent| extent.cast_signed().max(0).cast_unsigned());
    Array::new(element_type, order, shape.collect(), data).ok()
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
    fn refused_replacement_keeps_the_variable() {
        let mut builder = CheckpointBuilder::new();
        builder.add_value("n", 7).unwrap();
        builder.allow_replacement();
        let (element_type, order) = (ElementType::Bool, Order::RowMajor);
        let create_layout =
            |length| ArrayLayout { element_type, order, shape: vec![length], view: None };
        builder.add_array_bytes("n", create_layout(1), &[2]).unwrap_err();
        builder
            .add_array_with("n", create_layout(crate::limits::MAX_CHECKPOINT_BYTES), |_| Ok(()))
            .unwrap_err();
        assert_eq!(Variables::decode(&builder.into()).unwrap().get_int("n"), Ok(7));
    }

    #[test]
    fn empty_array_with_overflowing_extents_is_refused() {
        let mut builder = CheckpointBuilder::new();
        for shape in [[1 << 62, 0, 1 << 62], [0, 1 << 60, 1], [u64::MAX - 9, 0, 1]] {
            builder.add_array::<f64>("u", Order::ColumnMajor, &shape, &[]).unwrap_err();
        }
        builder.add_array::<f64>("u", Order::ColumnMajor, &[1 << 59, 0], &[]).unwrap();
        Variables::decode(&builder.into()).unwrap();
    }

    #[test]
    fn stored_negative_extent_is_restored_as_zero() {
        let mut builder = CheckpointBuilder::new();
        let shape = vec![(-10_i64).cast_unsigned(), 0];
        let layout = Layout::Array(ElementType::Float64, Order::ColumnMajor, shape);
        builder.append_variable("ice", layout, 0, copy_from(&[])).unwrap();
        let variables = Variables::decode(&builder.into()).unwrap();
        assert_eq!(variables.get_array("ice").unwrap().shape(), [0, 0]);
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
