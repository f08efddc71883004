//! The arithmetic of `allreduce`.

use std::fmt;
use std::str::FromStr;

use super::Outcome;
use crate::{ArgumentError, Array, Element, ElementType, Value};

/// How `allreduce` combines numbers, bools, or the corresponding elements of arrays.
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
        let mut description = value.field_type().to_string();
        let element_type = match value {
            Value::Int(_) => Some(ElementType::Int64),
            Value::Float(_) => Some(ElementType::Float64),
            Value::Bool(_) => Some(ElementType::Bool),
            Value::Str(_) | Value::Bytes(_) => None,
            Value::Array(array) => {
                description = format!("{:?} {:?}", array.element_type(), array.shape());
                if array.shape().iter().filter(|&&extent| extent > 1).count() > 1 {
                    description += &format!(" {:?}", array.order());
                }
                Some(array.element_type())
            }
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

    /// Folds `values` from the left. They have the same [description](Self::describe_operand).
    pub(super) fn reduce(self, values: Vec<Value>) -> Outcome {
        let mut values = values.into_iter();
        let first = values.next().expect("the value of the caller is among them");
        values.try_fold(first, |left, right| {
            let result = match (&left, &right) {
                (&Value::Int(left), &Value::Int(right)) => left.apply(self, right).map(Value::Int),
                (&Value::Float(left), &Value::Float(right)) => {
                    left.apply(self, right).map(Value::Float)
                }
                (&Value::Bool(left), &Value::Bool(right)) => {
                    left.apply(self, right).map(Value::Bool)
                }
                (Value::Array(left), Value::Array(right)) => {
                    self.combine_arrays(left, right).map(Value::Array)
                }
                _ => return Err(format!("{left} and {right} have different types")),
            };
            result.ok_or_else(|| {
                format!("the {self} of {left} and {right} overflows; use a wider type or floats")
            })
        })
    }

    fn combine_arrays(self, left: &Array, right: &Array) -> Option<Array> {
        let combine = match left.element_type() {
            ElementType::Int8 => Self::combine_elements::<i8>,
            ElementType::Int16 => Self::combine_elements::<i16>,
            ElementType::Int32 => Self::combine_elements::<i32>,
            ElementType::Int64 => Self::combine_elements::<i64>,
            ElementType::Uint8 => Self::combine_elements::<u8>,
            ElementType::Uint16 => Self::combine_elements::<u16>,
            ElementType::Uint32 => Self::combine_elements::<u32>,
            ElementType::Uint64 => Self::combine_elements::<u64>,
            ElementType::Float32 => Self::combine_elements::<f32>,
            ElementType::Float64 => Self::combine_elements::<f64>,
            ElementType::Complex64 => Self::combine_elements::<[f32; 2]>,
            ElementType::Complex128 => Self::combine_elements::<[f64; 2]>,
            ElementType::Bool => Self::combine_elements::<bool>,
        };
        combine(self, left, right)
    }

    fn combine_elements<T: Operand>(self, left: &Array, right: &Array) -> Option<Array> {
        let mut elements = left.to_elements::<T>()?;
        for (element, operand) in elements.iter_mut().zip(right.to_elements()?) {
            *element = element.apply(self, operand)?;
        }
        let data = bytemuck::cast_slice(&elements).to_vec().into();
        Array::new(T::TYPE, left.order(), left.shape().to_vec(), data).ok()
    }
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

trait Operand: Element {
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
