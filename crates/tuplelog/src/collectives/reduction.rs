//! The arithmetic of `allreduce`.

use std::fmt;
use std::str::FromStr;

use bytemuck::{Pod, pod_read_unaligned};

use super::promotion::{align_operands, convert_to_array};
use crate::{ArgumentError, Array, ElementType, Value};

/// In place of the ranks of an operand that is too large to share a message with them.
pub(super) const UNKNOWN_RANKS: Value = Value::Bool(false);

/// How `minloc` and `maxloc` compare 0.0 and -0.0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ZeroOrder {
    Equal,
    /// -0.0 is less, as the logs of the versions before 3 require.
    BySign,
}

/// How `allreduce` and `reduce` combine numbers, bools, or the corresponding elements of arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reduction {
    /// The sum. An integer overflow is an error.
    Sum,
    /// The product. An integer overflow is an error.
    Product,
    /// The least real number, or NaN if there is one.
    Min,
    /// The greatest real number, or NaN if there is one.
    Max,
    /// Whether all bools are true.
    And,
    /// Whether any bool is true.
    Or,
}

impl Reduction {
    /// Every reduction.
    pub const ALL: [Self; 6] =
        [Self::Sum, Self::Product, Self::Min, Self::Max, Self::And, Self::Or];
    const NAMES: [&str; 6] = ["sum", "product", "min", "max", "and", "or"];

    /// Returns the type and layout of `value`, or an error if the reduction is undefined for it.
    pub(super) fn describe_operand(self, value: &Value) -> Result<String, ArgumentError> {
        if let Value::Composite(_) = value {
            return Err(ArgumentError::Other(format!(
                "operation \"{self}\" would lose the mask, the unit of time or the labels of the value; \
                 reduce a plain array, or gather the values"
            )));
        }
        let description = describe_layout(value);
        let element_type = match value {
            Value::Int(_) => Some(ElementType::Int64),
            Value::Float(_) => Some(ElementType::Float64),
            Value::Bool(_) => Some(ElementType::Bool),
            Value::Str(_) | Value::Bytes(_) | Value::Composite(_) => None,
            Value::Array(array) => Some(array.element_type()),
        };
        let is_logical = matches!(self, Self::And | Self::Or);
        let is_defined = element_type.is_some_and(|element_type| match element_type {
            ElementType::Bool => is_logical,
            ElementType::Complex64 | ElementType::Complex128 => {
                matches!(self, Self::Sum | Self::Product)
            }
            _ => !is_logical,
        });
        if !is_defined {
            return Err(ArgumentError::Other(format!(
                "operation \"{self}\" is undefined for {description}; \"sum\" and \"product\" need \
                 numbers, \"min\" and \"max\" real numbers, and the others bools"
            )));
        }
        Ok(description)
    }

    /// Combines two operands for which the reduction is [defined](Self::describe_operand).
    pub(super) fn combine_operands(self, left: Value, right: Value) -> Result<Value, String> {
        let (left, right) = align_operands(left, right)?;
        let result = match (&left, &right) {
            (&Value::Int(left), &Value::Int(right)) => left.apply(self, right).map(Value::Int),
            (&Value::Float(left), &Value::Float(right)) => {
                left.apply(self, right).map(Value::Float)
            }
            (&Value::Bool(left), &Value::Bool(right)) => left.apply(self, right).map(Value::Bool),
            (Value::Array(left), Value::Array(right)) => {
                self.combine_arrays(left, right).map(Value::Array)
            }
            _ => unreachable!("aligned operands have one type"),
        };
        result.ok_or_else(|| {
            format!("the {self} of {left} and {right} overflows; use a wider type or floats")
        })
    }

    /// Returns the extremum of two operands, and for each element the rank that it came from. An
    /// operand is a value and its ranks. `left` wins a tie.
    pub(super) fn combine_located_operands(
        self,
        (left, left_ranks): (Value, Value),
        (right, right_ranks): (Value, Value),
        zero_order: ZeroOrder,
    ) -> Result<(Value, Value), String> {
        let (left, right) = align_operands(left, right)?;
        let mut extremum = self.combine_operands(left.clone(), right)?;
        if zero_order == ZeroOrder::Equal {
            extremum = restore_tied_zeros(&left, extremum);
        }
        if left_ranks == UNKNOWN_RANKS || right_ranks == UNKNOWN_RANKS {
            return Ok((extremum, UNKNOWN_RANKS));
        }
        let (left, result) = (convert_to_array(&left)?, convert_to_array(&extremum)?);
        let element_bytes = result.element_type().size();
        let element_count = result.data().len() / element_bytes;
        let create_ranks = |ranks: &[i64]| {
            let data = bytemuck::cast_slice(ranks).to_vec().into();
            Array::new(ElementType::Int64, result.order(), result.shape().to_vec(), data)
                .map_err(|cause| cause.to_string())
        };
        let layout = Value::Array(create_ranks(&vec![0; element_count])?);
        let list_ranks = |ranks| -> Result<Vec<i64>, String> {
            let aligned = convert_to_array(&align_operands(layout.clone(), ranks)?.1)?;
            aligned.to_elements().ok_or_else(|| format!("{aligned:?} are not ranks"))
        };
        let (mut ranks, right_ranks) = (list_ranks(left_ranks)?, list_ranks(right_ranks)?);
        let elements = left.data().chunks(element_bytes).zip(result.data().chunks(element_bytes));
        for (index, (left_element, result_element)) in elements.enumerate() {
            if left_element != result_element {
                ranks[index] = right_ranks[index];
            }
        }
        let is_array = matches!(extremum, Value::Array(_));
        Ok((extremum, if is_array { create_ranks(&ranks)?.into() } else { ranks[0].into() }))
    }

    fn combine_arrays(self, left: &Array, right: &Array) -> Option<Array> {
        let mut data = left.data().to_vec();
        self.accumulate(left.element_type(), &mut data, right.data())?;
        Array::new(left.element_type(), left.order(), left.shape().to_vec(), data.into()).ok()
    }

    /// Combines each element of `total` with that of `operand`. Returns `None` after an overflow.
    pub(super) fn accumulate(
        self,
        element_type: ElementType,
        total: &mut [u8],
        operand: &[u8],
    ) -> Option<()> {
        let accumulate = match element_type {
            ElementType::Int8 => Self::accumulate_elements::<i8>,
            ElementType::Int16 => Self::accumulate_elements::<i16>,
            ElementType::Int32 => Self::accumulate_elements::<i32>,
            ElementType::Int64 => Self::accumulate_elements::<i64>,
            ElementType::Uint8 => Self::accumulate_elements::<u8>,
            ElementType::Uint16 => Self::accumulate_elements::<u16>,
            ElementType::Uint32 => Self::accumulate_elements::<u32>,
            ElementType::Uint64 => Self::accumulate_elements::<u64>,
            ElementType::Float32 => Self::accumulate_elements::<f32>,
            ElementType::Float64 => Self::accumulate_elements::<f64>,
            ElementType::Complex64 => Self::accumulate_elements::<[f32; 2]>,
            ElementType::Complex128 => Self::accumulate_elements::<[f64; 2]>,
            ElementType::Bool => Self::accumulate_elements::<BoolByte>,
        };
        accumulate(self, total, operand)
    }

    /// Each arm is a loop for one operation, which the compiler can vectorize.
    fn accumulate_elements<T: Operand + Pod>(self, total: &mut [u8], operand: &[u8]) -> Option<()> {
        match self {
            Self::Sum => update_each(total, operand, |left: T, right| left.apply(Self::Sum, right)),
            Self::Min => update_each(total, operand, |left: T, right| left.apply(Self::Min, right)),
            Self::Max => update_each(total, operand, |left: T, right| left.apply(Self::Max, right)),
            _ => update_each(total, operand, |left: T, right| left.apply(self, right)),
        }
    }
}

fn update_each<T: Pod>(
    total: &mut [u8],
    operand: &[u8],
    apply: impl Fn(T, T) -> Option<T>,
) -> Option<()> {
    let size = size_of::<T>();
    for (left, right) in total.chunks_exact_mut(size).zip(operand.chunks_exact(size)) {
        let result = apply(pod_read_unaligned(left), pod_read_unaligned(right))?;
        left.copy_from_slice(bytemuck::bytes_of(&result));
    }
    Some(())
}

/// Returns `extremum` with the sign of `left`, which has its layout, wherever both are zero.
fn restore_tied_zeros(left: &Value, extremum: Value) -> Value {
    // The sign is the highest bit of the last byte.
    let is_zero = |bytes: &[u8]| {
        bytes
            .split_last()
            .is_some_and(|(last, rest)| last & 0x7f == 0 && rest.iter().all(|&byte| byte == 0))
    };
    match (left, extremum) {
        (&Value::Float(left), Value::Float(extremum)) if left == extremum => Value::Float(left),
        (Value::Array(left), Value::Array(extremum))
            if matches!(left.element_type(), ElementType::Float32 | ElementType::Float64) =>
        {
            let (element_type, mut data) = (left.element_type(), extremum.data().to_vec());
            let left_elements = left.data().chunks(element_type.size());
            for (element, left_element) in data.chunks_mut(element_type.size()).zip(left_elements) {
                if is_zero(element) && is_zero(left_element) {
                    element.copy_from_slice(left_element);
                }
            }
            let array =
                Array::new(element_type, extremum.order(), left.shape().into(), data.into());
            array.expect("it has the length of a valid array").into()
        }
        (_, extremum) => extremum,
    }
}

/// Returns the type of `value`, and the shape and order of an array. Version 1 sends it.
pub(super) fn describe_layout(value: &Value) -> String {
    let Value::Array(array) = value else { return value.field_type().to_string() };
    let mut description = format!("{:?} {:?}", array.element_type(), array.shape());
    if array.shape().iter().filter(|&&extent| extent > 1).count() > 1 {
        description += &format!(" {:?}", array.order());
    }
    description
}

impl fmt::Display for Reduction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize])
    }
}

impl FromStr for Reduction {
    type Err = ArgumentError;

    fn from_str(name: &str) -> Result<Self, ArgumentError> {
        let index = Self::NAMES.iter().position(|&known| known == name);
        index.map(|index| Self::ALL[index]).ok_or_else(|| {
            ArgumentError::Other(format!("operation is {name:?}; use one of {:?}", Self::NAMES))
        })
    }
}

trait Operand: Sized {
    /// Returns `None` after an overflow, or if `reduction` is undefined for the type.
    fn apply(self, reduction: Reduction, other: Self) -> Option<Self>;
}

impl Operand for bool {
    fn apply(self, reduction: Reduction, other: Self) -> Option<Self> {
        match reduction {
            Reduction::And => Some(self && other),
            Reduction::Or => Some(self || other),
            _ => None,
        }
    }
}

/// A bool in an array. Unlike `bool`, it can be read from any byte.
type BoolByte = [u8; 1];

impl Operand for BoolByte {
    fn apply(self, reduction: Reduction, other: Self) -> Option<Self> {
        (self != [0]).apply(reduction, other != [0]).map(|flag| [flag.into()])
    }
}

macro_rules! define_integer_operands {
    ($($integer:ty),*) => {$(
        impl Operand for $integer {
            fn apply(self, reduction: Reduction, other: Self) -> Option<Self> {
                match reduction {
                    Reduction::Sum => self.checked_add(other),
                    Reduction::Product => self.checked_mul(other),
                    Reduction::Min => Some(self.min(other)),
                    Reduction::Max => Some(self.max(other)),
                    Reduction::And | Reduction::Or => None,
                }
            }
        }
    )*};
}

define_integer_operands!(i8, i16, i32, i64, u8, u16, u32, u64);

macro_rules! define_float_operands {
    ($($float:ty),*) => {$(
        impl Operand for $float {
            /// `min` and `max` of `std` drop NaN, and may return either of two zeros.
            fn apply(self, reduction: Reduction, other: Self) -> Option<Self> {
                match reduction {
                    Reduction::And | Reduction::Or => None,
                    _ if self.is_nan() => Some(self),
                    _ if other.is_nan() => Some(other),
                    Reduction::Sum => Some(self + other),
                    Reduction::Product => Some(self * other),
                    Reduction::Min => Some(std::cmp::min_by(self, other, Self::total_cmp)),
                    Reduction::Max => Some(std::cmp::max_by(self, other, Self::total_cmp)),
                }
            }
        }

        impl Operand for [$float; 2] {
            fn apply(self, reduction: Reduction, other: Self) -> Option<Self> {
                let ([a, b], [c, d]) = (self, other);
                match reduction {
                    Reduction::Sum => Some([a + c, b + d]),
                    Reduction::Product => Some([a * c - b * d, a * d + b * c]),
                    _ => None,
                }
            }
        }
    )*};
}

define_float_operands!(f32, f64);
