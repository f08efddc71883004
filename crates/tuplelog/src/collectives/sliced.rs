//! The reduction of large arrays, of which each of the first ranks combines one slice.
//!
//! In the first round, a member with a large array sends only its layout. If all have one layout, they send
//! each slice to its *reducer*, which stores its result once for all to read. Otherwise the whole operands
//! go through rank 0, which promotes them or reports the mismatch. Both give the same bits.
//!
//! The slices are logged only if they could not all be [staged](super::staged).

use tuplelog_protocol::call::Access;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::Digest;
use tuplelog_session::Exchange;

use super::message::{Body, Failure, attach_to_string};
use super::patterns::{Collective, RankedValues, compute_block_length, list_values};
use super::reduction::describe_layout;
use super::staged::sum_digests;
use super::{MAX_COPIED_BYTES, NO_VALUE, Outcome, Reduction, ResultLayout, TupleSpace};
use crate::{Array, Bytes, ElementType, Result, Tuple, Value};

/// A shorter slice would spend more on its requests than on its bytes.
const MIN_SLICE_BYTES: usize = 256 << 10;
/// Every member sends each reducer two messages.
const MAX_REDUCER_COUNT: usize = 64;
/// In a larger group, the calls of a reducer would exceed those that an abort can void.
const MAX_SLICED_GROUP_SIZE: u32 = 1 << 16;

/// The layout that says that the operands differ.
const MIXED_LAYOUTS: &str = "";

/// What a member with a large array sends in the first round, and the combination of those.
struct Offer {
    layout: String,
    /// Present if the operands are staged: the sum of their digests.
    digest_sum: Option<Digest>,
}

impl Offer {
    /// The layout is a string, which no operand is, and which an accepted divergence cannot change (R25).
    fn encode(self) -> Value {
        match self.digest_sum {
            Some(digest) => attach_to_string(&self.layout, digest.0.to_vec().into()),
            None => self.layout.into(),
        }
    }

    fn decode(value: &Value) -> Option<Self> {
        match value {
            Value::Str(layout) => Some(Self { layout: layout.clone(), digest_sum: None }),
            Value::Bytes(bytes) => {
                let (layout, Payload(digest)) = codec::decode(bytes).ok()?;
                Some(Self { layout, digest_sum: digest[..].try_into().ok().map(Digest) })
            }
            _ => None,
        }
    }

    /// Returns `None` if all `values` are operands.
    fn combine_values(values: &RankedValues) -> Option<Self> {
        let offers = Vec::from_iter(values.iter().filter_map(|(_, value)| Self::decode(value)));
        let layout = &offers.first()?.layout;
        if offers.len() < values.len() || offers.iter().any(|offer| offer.layout != *layout) {
            return Some(Self { layout: MIXED_LAYOUTS.into(), digest_sum: None });
        }
        let digests: Option<Vec<_>> = offers.iter().map(|offer| offer.digest_sum).collect();
        Some(Self { layout: layout.clone(), digest_sum: digests.map(sum_digests) })
    }
}

/// How the operands of one layout are divided.
pub(super) struct Slicing {
    pub reducer_count: u32,
    pub slice_length: usize,
}

impl Slicing {
    pub fn new(array: &Array, group_size: u32, min_slice_bytes: usize) -> Self {
        let (length, element_size) = (array.data().len(), array.element_type().size());
        let count = (length / min_slice_bytes).clamp(1, MAX_REDUCER_COUNT.min(group_size as usize));
        let slice_length = length.div_ceil(count).next_multiple_of(element_size);
        Self { reducer_count: count as u32, slice_length }
    }
}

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
                let layout = describe_layout(&value);
                let digest_sum = self.stage_operand(array, &layout).await?;
                Offer { layout, digest_sum }.encode()
            }
            _ => value.clone(),
        };
        let combine_offers = |offers: RankedValues| match Offer::combine_values(&offers) {
            Some(offer) => Ok(offer.encode()),
            None => combine(offers),
        };
        self.get_layout = |total| match Offer::decode(total) {
            // A member can store the result in either order, which follows the shape.
            Some(Offer { layout, .. }) => layout.find(']').map(|end| layout[..=end].to_owned()),
            None => Some(ResultLayout::from(total).to_string()),
        };
        self.envelope.has_attached_strings = true;
        let total = self.combine_values(offer, 0, combine_offers).await?;
        self.envelope.has_attached_strings = false;
        match (Offer::decode(&total), value) {
            (Some(offer), Value::Array(array)) if offer.layout != MIXED_LAYOUTS => {
                if let Some(digest_sum) = offer.digest_sum
                    && let Some(total) =
                        self.reduce_staged_slices(&array, reduction, digest_sum).await?
                {
                    return Ok(total);
                }
                let outcome = self.exchange_slices(&array, reduction).await?;
                self.resolve_outcome(outcome).await
            }
            (Some(_), value) => self.combine_values(value, 0, combine).await,
            (None, _) => Ok(total),
        }
    }

    /// Every member continues with what it takes and reads, and reads every result or failure (R25).
    async fn exchange_slices(&mut self, array: &Array, reduction: Reduction) -> Result<Outcome> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let (data, Slicing { reducer_count, slice_length }) =
            (array.data(), Slicing::new(array, size, MIN_SLICE_BYTES));
        let is_reducer = rank < reducer_count;
        let senders = Vec::from_iter(0..if is_reducer { size } else { 0 });
        let slices = (0..).zip(data.chunks(slice_length)).map(|(reducer, slice)| {
            self.envelope.create_message(reducer, Body::Value(data.slice_ref(slice).into()))
        });
        let operands = self.put_and_receive(slices.collect(), &senders).await?;
        let result = is_reducer.then(|| {
            let outcome = list_slices(operands)
                .and_then(|slices| reduce_slices(&slices, array.element_type(), reduction));
            self.envelope.create_message(rank, outcome.into())
        });
        let results = self.share_results(result, size, reducer_count).await?;
        let results =
            (0..).zip(results).map(|(rank, result)| self.envelope.open_message(rank, result));
        Ok(list_slices(results.collect()).and_then(|slices| join_slices(&slices, array)))
    }

    /// Stores the `result` of a reducer once, and returns those of all reducers. Each is a message of its reducer
    /// to itself, which leaves that queue by naming a `sender` that is no rank.
    pub(super) async fn share_results(
        &mut self,
        mut result: Option<Tuple>,
        sender: u32,
        reducer_count: u32,
    ) -> Result<Vec<Tuple>> {
        let (rank, size) = (self.envelope.group.rank(), self.envelope.group.size());
        let (reducers, is_reducer) = (Vec::from_iter(0..reducer_count), result.is_some());
        result.iter_mut().for_each(|message| message.0[3] = sender.into());
        // The first round has shown that the reducers have taken the results of the last collective.
        let templates = Vec::from_iter(
            reducers.iter().map(|&reducer| self.envelope.create_template(reducer, sender)),
        );
        let body = Body::Value(NO_VALUE);
        let acknowledgements =
            reducers.iter().map(|&reducer| self.envelope.create_message(reducer, body.clone()));
        let readers = (0..size)
            .filter(|_| is_reducer)
            .map(|reader| self.envelope.create_template(rank, reader));
        let own_template = Vec::from_iter(templates.get(rank as usize).cloned());
        // A logged read pins its match, so a member acknowledges the results while it downloads them.
        let mut exchanges = vec![
            Exchange { tuples: Vec::from_iter(result), templates, access: Access::Read },
            Exchange {
                tuples: acknowledgements.collect(),
                templates: readers.collect(),
                access: Access::Take,
            },
        ];
        if is_reducer {
            exchanges.push(Exchange {
                tuples: Vec::new(),
                templates: own_template,
                access: Access::Take,
            });
        }
        let mut results = self.space.run_exchanges(exchanges).await?;
        results.truncate(reducer_count as usize);
        Ok(results)
    }
}

/// Returns the array with the layout of `operand` that consists of `slices`.
pub(super) fn join_slices(slices: &[Bytes], operand: &Array) -> Outcome {
    let data = if let [slice] = slices { slice.clone() } else { slices.concat().into() };
    let array = Array::new(operand.element_type(), operand.order(), operand.shape().into(), data);
    array.map(Value::Array).map_err(|cause| Failure::Misaligned(cause.to_string()))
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
pub(super) fn reduce_slices(
    slices: &[Bytes],
    element_type: ElementType,
    reduction: Reduction,
) -> Outcome {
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
