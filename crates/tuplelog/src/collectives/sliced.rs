//! The reduction of large arrays, of which each of the first ranks combines one slice.
//!
//! In the first round, a member with a large array sends only its layout. If all have one layout, they send
//! each slice to its *reducer*, which stores its result once for all to read. Otherwise the whole operands
//! go through rank 0, which promotes them or reports the mismatch. Both give the same bits.

use super::message::{Body, Failure};
use super::patterns::{Collective, RankedValues, compute_block_length, list_values};
use super::reduction::describe_layout;
use super::{MAX_COPIED_BYTES, NO_VALUE, Outcome, Reduction, ResultLayout, TupleSpace};
use crate::{Array, Bytes, ElementType, Result, Value};

/// A shorter slice would spend more on its requests than on its bytes.
const MIN_SLICE_BYTES: usize = 256 << 10;
/// Every member sends each reducer two messages.
const MAX_REDUCER_COUNT: usize = 64;
/// In a larger group, the calls of a reducer would exceed those that an abort can void.
const MAX_SLICED_GROUP_SIZE: u32 = 1 << 16;

/// In the first round a layout is a string, which no operand is, and which an accepted divergence cannot
/// change (R25). This one says that the operands differ.
const MIXED_LAYOUTS: &str = "";

impl<S: TupleSpace> Collective<'_, S> {
    /// Returns the reduction of all values. `combine` reduces whole operands.
    pub async fn reduce_in_slices(
        &mut self,
        value: Value,
        reduction: Reduction,
        combine: impl Fn(RankedValues) -> Result<Value, String>,
    ) -> Result<Value> {
        let may_slice = (2..=MAX_SLICED_GROUP_SIZE).contains(&self.envelope.group.size());
        let offer = match &value {
            Value::Array(array) if may_slice && array.data().len() > MAX_COPIED_BYTES => {
                describe_layout(&value).into()
            }
            _ => value.clone(),
        };
        let combine_offers = |offers: RankedValues| {
            if !offers.iter().any(|(_, offer)| matches!(offer, Value::Str(_))) {
                return combine(offers);
            }
            let is_common = offers.iter().all(|(_, offer)| *offer == offers[0].1);
            Ok(if is_common { offers[0].1.clone() } else { MIXED_LAYOUTS.into() })
        };
        self.get_layout = |total| match total {
            // A member can store the result in either order, which follows the shape.
            Value::Str(layout) => layout.find(']').map(|end| layout[..=end].to_owned()),
            total => Some(ResultLayout::from(total).to_string()),
        };
        match (self.combine_values(offer, 0, combine_offers).await?, value) {
            (Value::Str(layout), Value::Array(array)) if layout != MIXED_LAYOUTS => {
                let outcome = self.exchange_slices(&array, reduction).await?;
                self.resolve_outcome(outcome).await
            }
            (Value::Str(_), value) => self.combine_values(value, 0, combine).await,
            (total, _) => Ok(total),
        }
    }

    /// Every member continues with what it takes and reads, and reads every result or failure (R25).
    async fn exchange_slices(&mut self, array: &Array, reduction: Reduction) -> Result<Outcome> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let (data, element_type) = (array.data(), array.element_type());
        let reducer_count =
            (data.len() / MIN_SLICE_BYTES).clamp(1, MAX_REDUCER_COUNT.min(size as usize));
        let slice_length = data.len().div_ceil(reducer_count).next_multiple_of(element_type.size());
        let reducers = Vec::from_iter(0..reducer_count as u32);
        let is_reducer = rank < reducer_count as u32;
        let senders = Vec::from_iter(0..if is_reducer { size } else { 0 });

        let slices = (0..).zip(data.chunks(slice_length)).map(|(reducer, slice)| {
            self.envelope.create_message(reducer, Body::Value(data.slice_ref(slice).into()))
        });
        let operands = self.put_and_receive(slices.collect(), &senders).await?;
        let result = is_reducer.then(|| {
            let outcome = list_slices(operands)
                .and_then(|slices| reduce_slices(&slices, element_type, reduction));
            let mut message = self.envelope.create_message(rank, outcome.into());
            self.envelope.mark_as_shared(&mut message);
            message
        });

        // The first round has shown that the reducers have taken the results of the last collective.
        let templates = Vec::from_iter(
            reducers.iter().map(|&reducer| self.envelope.create_shared_template(reducer)),
        );
        let results = self.space.put_and_read(Vec::from_iter(result), &templates).await?;
        let results = (0..)
            .zip(results)
            .map(|(rank, message)| self.envelope.open_message(rank, message))
            .collect();
        self.exchange_messages(&Body::Value(NO_VALUE), &reducers, &senders).await?;
        if is_reducer {
            self.space.exchange(Vec::new(), &templates[rank as usize..][..1]).await?;
        }
        Ok(list_slices(results).and_then(|slices| {
            let data = if let [slice] = &*slices { slice.clone() } else { slices.concat().into() };
            let array = Array::new(element_type, array.order(), array.shape().into(), data);
            array.map(Value::Array).map_err(|cause| Failure::Misaligned(cause.to_string()))
        }))
    }
}

fn list_slices(bodies: Vec<Body>) -> Outcome<Vec<Bytes>> {
    let slices =
        list_values((0..).zip(bodies).collect())?.into_iter().map(|(_, value)| match value {
            Value::Bytes(slice) => Ok(slice),
            value => Err(Failure::Misaligned(format!("{value} is not a slice"))),
        });
    slices.collect()
}

/// Folds the slice of each rank, in the order that the leaders of the blocks use for whole operands.
fn reduce_slices(slices: &[Bytes], element_type: ElementType, reduction: Reduction) -> Outcome {
    if slices.iter().any(|slice| slice.len() != slices[0].len()) {
        return Err(Failure::Misaligned("the slices have different lengths".into()));
    }
    let fold = |slices: &[Bytes]| {
        let mut total = slices[0].to_vec();
        let mut operands = slices[1..].iter();
        operands.try_for_each(|operand| reduction.accumulate(element_type, &mut total, operand))?;
        Some(Bytes::from(total))
    };
    let total = match compute_block_length(slices.len() as u32) as usize {
        1 => fold(slices),
        length => slices
            .chunks(length)
            .map(fold)
            .collect::<Option<Vec<_>>>()
            .and_then(|partials| fold(&partials)),
    };
    total.map(Value::Bytes).ok_or_else(|| {
        Failure::Aborted(format!(
            "the {reduction} of the arrays of {element_type:?} overflows; use a wider type or floats"
        ))
    })
}
