//! Converts two operands of a reduction to one type and layout, where no element changes its value.
//!
//! The common type is that of NumPy: the smallest that holds both, where a scalar has the type of
//! the array if its value fits. Unlike NumPy, only scalars are broadcast, since other shapes that
//! differ are usually a bug, and a 64-bit integer becomes a float only if that is exact.

use super::reduction::describe_layout;
use crate::limits::MAX_TUPLE_BYTES;
use crate::{Array, ElementType, Order, Value};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Unsigned,
    Signed,
    Real,
    Complex,
}

/// Every numeric type, in order of preference as a common type, with the bits of precision that it
/// has and that another type needs to hold it.
const NUMERIC_TYPES: [(ElementType, Kind, u32); 12] = {
    use ElementType::*;
    [
        (Uint8, Kind::Unsigned, 8),
        (Int8, Kind::Signed, 7),
        (Uint16, Kind::Unsigned, 16),
        (Int16, Kind::Signed, 15),
        (Uint32, Kind::Unsigned, 32),
        (Int32, Kind::Signed, 31),
        (Uint64, Kind::Unsigned, 64),
        (Int64, Kind::Signed, 63),
        (Float32, Kind::Real, f32::MANTISSA_DIGITS),
        (Float64, Kind::Real, f64::MANTISSA_DIGITS),
        (Complex64, Kind::Complex, f32::MANTISSA_DIGITS),
        (Complex128, Kind::Complex, f64::MANTISSA_DIGITS),
    ]
};

/// Returns `left` and `right` as scalars of one type, or as arrays of one type, shape and order. The
/// order is that of `left`, unless that is a scalar.
pub(super) fn align_operands(left: Value, right: Value) -> Result<(Value, Value), String> {
    let is_aligned = match (&left, &right) {
        (Value::Array(left), Value::Array(right)) => {
            (left.element_type(), left.shape()) == (right.element_type(), right.shape())
                && (left.order() == right.order() || left.shape().len() < 2)
        }
        (Value::Str(_) | Value::Bytes(_), _) => false,
        _ => left.field_type() == right.field_type(),
    };
    if is_aligned {
        return Ok((left, right));
    }
    let describe_error =
        |cause: &str| format!("{} and {} {cause}", describe_layout(&left), describe_layout(&right));
    let arrays = [convert_to_array(&left)?, convert_to_array(&right)?];
    let layout = arrays.iter().find(|array| !array.shape().is_empty()).unwrap_or(&arrays[0]);
    if arrays.iter().any(|array| !array.shape().is_empty() && array.shape() != layout.shape()) {
        return Err(describe_error("have different shapes"));
    }
    let element_type = select_common_type(&left, &right, &arrays)
        .ok_or_else(|| describe_error("have no common type"))?;
    let length = layout.data().len() / layout.element_type().size() * element_type.size();
    if length > MAX_TUPLE_BYTES {
        return Err(describe_error(&format!(
            "combine to {length} bytes; the limit is {MAX_TUPLE_BYTES}"
        )));
    }
    let is_scalar = !matches!(left, Value::Array(_)) && !matches!(right, Value::Array(_));
    let convert = |array: &Array| {
        let converted = convert_elements(array, element_type).ok_or_else(|| {
            describe_error(&format!("do not both fit in {element_type:?} exactly"))
        })?;
        Ok::<_, String>(match converted.to_elements::<f64>().filter(|_| is_scalar) {
            Some(elements) => Value::Float(elements[0]),
            None => Value::Array(convert_layout(&converted, layout.shape(), layout.order())),
        })
    };
    Ok((convert(&arrays[0])?, convert(&arrays[1])?))
}

/// A scalar becomes an array without dimensions.
pub(super) fn convert_to_array(value: &Value) -> Result<Array, String> {
    let array = match value {
        Value::Int(number) => Array::from_elements(&[], &[*number]),
        Value::Float(number) => Array::from_elements(&[], &[*number]),
        Value::Bool(flag) => Array::from_elements(&[], &[*flag]),
        Value::Array(array) => Ok(array.clone()),
        _ => return Err(format!("{value} is not an operand")),
    };
    Ok(array.expect("an array without dimensions has one element"))
}

fn select_common_type(left: &Value, right: &Value, arrays: &[Array; 2]) -> Option<ElementType> {
    let types = arrays.each_ref().map(Array::element_type);
    if types[0] == types[1] {
        return Some(types[0]);
    }
    for (index, value) in [left, right].into_iter().enumerate() {
        if !matches!(value, Value::Array(_))
            && convert_elements(&arrays[index], types[1 - index]).is_some()
        {
            return Some(types[1 - index]);
        }
    }
    let [left, right] = types.map(|known| NUMERIC_TYPES.into_iter().find(|entry| entry.0 == known));
    let ((_, left_kind, left_bits), (_, right_kind, right_bits)) = (left?, right?);
    let (min_kind, min_bits) = (left_kind.max(right_kind), left_bits.max(right_bits));
    let common =
        NUMERIC_TYPES.iter().find(|(_, kind, bits)| *kind >= min_kind && *bits >= min_bits);
    let widest =
        if min_kind == Kind::Complex { ElementType::Complex128 } else { ElementType::Float64 };
    Some(common.map_or(widest, |entry| entry.0))
}

/// An element of any numeric type.
#[derive(Clone, Copy)]
enum Number {
    Integer(i128),
    Real(f64),
    Complex(f64, f64),
}

impl Number {
    fn decode(element_type: ElementType, bytes: &[u8]) -> Option<Self> {
        use ElementType::*;
        use bytemuck::pod_read_unaligned as read;
        Some(match element_type {
            Int8 => Self::Integer(read::<i8>(bytes).into()),
            Int16 => Self::Integer(read::<i16>(bytes).into()),
            Int32 => Self::Integer(read::<i32>(bytes).into()),
            Int64 => Self::Integer(read::<i64>(bytes).into()),
            Uint8 => Self::Integer(read::<u8>(bytes).into()),
            Uint16 => Self::Integer(read::<u16>(bytes).into()),
            Uint32 => Self::Integer(read::<u32>(bytes).into()),
            Uint64 => Self::Integer(read::<u64>(bytes).into()),
            Float32 => Self::Real(read::<f32>(bytes).into()),
            Float64 => Self::Real(read(bytes)),
            Complex64 => {
                Self::Complex(read::<f32>(&bytes[..4]).into(), read::<f32>(&bytes[4..]).into())
            }
            Complex128 => Self::Complex(read(&bytes[..8]), read(&bytes[8..])),
            Bool => return None,
        })
    }

    /// Appends the number to `output`, or returns `None` if `element_type` does not hold it exactly.
    fn encode(self, element_type: ElementType, output: &mut Vec<u8>) -> Option<()> {
        use ElementType::*;
        match (self, element_type) {
            (Self::Integer(number), Int8 | Int16 | Int32 | Int64)
            | (Self::Integer(number @ 0..), Uint8 | Uint16 | Uint32 | Uint64) => {
                let bytes = &number.to_le_bytes()[..element_type.size()];
                output.extend_from_slice(bytes);
                matches!(Self::decode(element_type, bytes)?, Self::Integer(stored) if stored == number)
                    .then_some(())
            }
            (Self::Integer(number), Float32 | Float64 | Complex64 | Complex128) => {
                let real = Some(number as f64).filter(|&real| real as i128 == number)?;
                Self::Real(real).encode(element_type, output)
            }
            (Self::Real(real), Float32) => {
                output.extend((real as f32).to_le_bytes());
                (f64::from(real as f32) == real || real.is_nan()).then_some(())
            }
            (Self::Real(real), Float64) => {
                output.extend(real.to_le_bytes());
                Some(())
            }
            (Self::Real(real), Complex64 | Complex128) => {
                Self::Complex(real, 0.0).encode(element_type, output)
            }
            (Self::Complex(real, imaginary), Complex64 | Complex128) => {
                let part_type = if element_type == Complex64 { Float32 } else { Float64 };
                Self::Real(real).encode(part_type, output)?;
                Self::Real(imaginary).encode(part_type, output)
            }
            _ => None,
        }
    }
}

/// Returns `None` if `element_type` does not hold every element exactly.
fn convert_elements(array: &Array, element_type: ElementType) -> Option<Array> {
    if array.element_type() == element_type {
        return Some(array.clone());
    }
    let elements = array.data().chunks_exact(array.element_type().size());
    let mut data = Vec::with_capacity(elements.len() * element_type.size());
    for element in elements {
        Number::decode(array.element_type(), element)?.encode(element_type, &mut data)?;
    }
    Array::new(element_type, array.order(), array.shape().to_vec(), data.into()).ok()
}

/// `array` has `shape`, or no dimensions.
pub(super) fn convert_layout(array: &Array, shape: &[u64], order: Order) -> Array {
    let data = if array.shape().is_empty() {
        array.data().repeat(shape.iter().product::<u64>() as usize).into()
    } else if array.order() == order {
        array.data().clone()
    } else {
        let elements =
            crate::iterate_in_other_order(array.data(), array.element_type(), array.order(), shape);
        elements.flatten().copied().collect::<Vec<_>>().into()
    };
    Array::new(array.element_type(), order, shape.to_vec(), data).expect("the data fills the shape")
}
