//! `minloc` and `maxloc`. An operand is a value and the ranks that its elements came from.

use super::patterns::Collective;
use super::promotion::convert_layout;
use super::reduction::{UNKNOWN_RANKS, ZeroOrder};
use super::{
    Failure, Member, ROUND_BYTES, Reduction, ResultLayout, TupleSpace, Version, decode_value,
    encode_value, fold_operands,
};
use crate::{ArgumentError, Array, ElementType, Order, Result, Value};

/// The elements whose ranks one round finds. With those they fill half of `ROUND_BYTES`.
const MAX_LOCATED_COUNT: usize = ROUND_BYTES / 2 / (2 * size_of::<i64>());

impl<S: TupleSpace> Member<'_, S> {
    /// Returns the `Min` or `Max` of the values, and the lowest rank that has it.
    pub async fn locate_extremum(
        self,
        value: Value,
        reduction: Reduction,
    ) -> Result<(Value, Value)> {
        reduction.describe_operand(&value)?;
        let is_current = self.version >= Version::V3;
        let ranks = match &value {
            Value::Array(array) if is_current && count_elements(array) > MAX_LOCATED_COUNT => {
                UNKNOWN_RANKS
            }
            _ => create_own_ranks(&value, self.group.rank(), self.group.size()),
        };
        let operand = encode_value(&(&value, ranks)).map_err(ArgumentError::Other)?;
        let checked_values = if is_current { std::slice::from_ref(&operand) } else { &[] };
        let call = format!("{reduction}loc()");
        let mut collective =
            self.start_encoded_collective(&call, checked_values, Some(&value)).await?;
        collective.require_layout();
        collective.get_layout = |result| {
            let pair: Option<(Value, Value)> = decode_value(result).ok();
            Some(ResultLayout::from(pair.as_ref().map_or(result, |(value, _)| value)).to_string())
        };
        match collective.combine_located(operand, reduction).await? {
            (Value::Array(extremum), ranks) if ranks == UNKNOWN_RANKS => {
                let ranks = collective.locate_in_slices(value, &extremum, reduction).await?;
                Ok((extremum.into(), ranks))
            }
            result => collective.confirm_range(&result.0).await.map(|()| result),
        }
    }
}

impl<S: TupleSpace> Collective<'_, S> {
    async fn combine_located(
        &mut self,
        operand: Value,
        reduction: Reduction,
    ) -> Result<(Value, Value)> {
        let is_current = self.envelope.version >= Version::V3;
        let zero_order = if is_current { ZeroOrder::Equal } else { ZeroOrder::BySign };
        let combine = |operands| {
            fold_operands(operands, |left, _, right| {
                let (left, right) = (decode_value(&left)?, decode_value(&right)?);
                encode_value(&reduction.combine_located_operands(left, right, zero_order)?)
            })
        };
        let result = self.combine_values(operand, 0, combine).await?;
        self.resolve_outcome(decode_value(&result).map_err(Failure::Misaligned)).await
    }

    /// Returns the ranks of an `extremum` that is too large to share a message with them.
    async fn locate_in_slices(
        &mut self,
        mut value: Value,
        extremum: &Array,
        reduction: Reduction,
    ) -> Result<Value> {
        self.envelope.result_layout = None;
        if let Value::Array(array) = &mut value
            && array.shape() == extremum.shape()
        {
            *array = convert_layout(array, extremum.shape(), extremum.order());
        }
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let mut data = Vec::new();
        for start in (0..count_elements(extremum)).step_by(MAX_LOCATED_COUNT) {
            let slice = slice_elements(&value, start);
            let ranks = create_own_ranks(&slice, rank, size);
            let operand = encode_value(&(slice, ranks)).expect("a slice fits in a message");
            if let (_, Value::Array(ranks)) = self.combine_located(operand, reduction).await? {
                data.extend_from_slice(ranks.data());
            }
        }
        let shape = extremum.shape().to_vec();
        let ranks = Array::new(ElementType::Int64, extremum.order(), shape, data.into());
        let outcome =
            ranks.map(Value::Array).map_err(|error| Failure::Misaligned(error.to_string()));
        self.resolve_outcome(outcome).await
    }
}

fn count_elements(array: &Array) -> usize {
    array.data().len() / array.element_type().size()
}

/// A combination expands `rank` to the shape of the result, but a single member makes none.
fn create_own_ranks(value: &Value, rank: u32, size: u32) -> Value {
    let (1, Value::Array(array)) = (size, value) else { return rank.into() };
    let zeros = vec![0; count_elements(array) * size_of::<i64>()];
    let ranks = Array::new(ElementType::Int64, array.order(), array.shape().to_vec(), zeros.into());
    ranks.expect("it has the shape of a valid array").into()
}

/// Returns up to [`MAX_LOCATED_COUNT`] elements from index `start`, or a `value` without dimensions.
fn slice_elements(value: &Value, start: usize) -> Value {
    match value {
        Value::Array(array) if !array.shape().is_empty() => {
            let (element_type, element_count) = (array.element_type(), count_elements(array));
            let [start, end] =
                [start, start + MAX_LOCATED_COUNT].map(|index| index.min(element_count));
            let data = array.data().slice(start * element_type.size()..end * element_type.size());
            let slice = Array::new(element_type, Order::RowMajor, vec![(end - start) as u64], data);
            slice.expect("the data fills the shape").into()
        }
        value => value.clone(),
    }
}
