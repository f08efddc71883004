//! `read_slice`, and the bytes of an array that a slice consists of.

use std::ops::{Range, RangeFull};
use std::time::Duration;

use tuplelog_protocol::call::Access;
use tuplelog_protocol::value::ArrayHeader;

use super::match_reader::{MatchReader, MatchWait};
use crate::limits::MAX_ARRAY_RANK;
use crate::{ArgumentError, AsyncProcess, FieldType, Order, Pattern, Result, Template, Tuple};

/// The indexes that a slice has of one dimension, counted from 0. `(10..20).into()` is a `Strided` one
/// with step 1, and `(..).into()` is the whole dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Selection {
    /// `count` indexes from `start`, at a distance of `step`. All must exist.
    Strided { start: u64, count: u64, step: u64 },
    /// As `start:stop:step` in NumPy: a negative bound counts from the end, and both are clipped.
    Clipped { start: i64, stop: i64, step: u64 },
    /// One index, which counts from the end if it is negative. The result lacks the dimension.
    Index(i64),
}

impl From<Range<u64>> for Selection {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self::Strided { start, count: end.saturating_sub(start), step: 1 }
    }
}

impl From<RangeFull> for Selection {
    fn from(_: RangeFull) -> Self {
        Self::Clipped { start: 0, stop: i64::MAX, step: 1 }
    }
}

impl Selection {
    /// Returns the first index, the count and the step, or `None` if an index is outside `extent`.
    fn resolve(self, extent: u64) -> Option<(u64, u64, u64)> {
        let convert = |index: i64| match index {
            ..0 => extent.checked_sub(index.unsigned_abs()),
            _ => Some(index.unsigned_abs()),
        };
        let (start, count, step) = match self {
            Self::Strided { start, count, step } => (start, count, step),
            Self::Clipped { start, stop, step } => {
                let [start, stop] =
                    [start, stop].map(|bound| convert(bound).unwrap_or(0).min(extent));
                (start, stop.saturating_sub(start).div_ceil(step), step)
            }
            Self::Index(index) => (convert(index)?, 1, 1),
        };
        let Some(last_offset) = count.checked_sub(1) else { return Some((0, 0, 1)) };
        let step = if count == 1 { 1 } else { step };
        (last_offset.checked_mul(step)?.checked_add(start)? < extent)
            .then_some((start, count, step))
    }
}

/// A slice as runs of consecutive bytes of its array.
pub(super) struct SlicePlan {
    /// That of the result.
    pub shape: Vec<u64>,
    first_offset: u64,
    run_length: u64,
    /// The number of runs and the distance between them, from the dimension that varies fastest.
    repetitions: Vec<(u64, u64)>,
}

impl SlicePlan {
    /// The dimensions after those of `selections` are whole.
    pub fn new(array: &ArrayHeader, selections: &[Selection]) -> Result<Self, ArgumentError> {
        let reject = || {
            ArgumentError::Other(format!(
                "the slice {selections:?}, whose indexes count from 0, is outside the matched array \
                 of shape {:?}",
                array.shape
            ))
        };
        if selections.len() > array.shape.len() {
            return Err(reject());
        }
        let (mut shape, mut dimensions) = (Vec::new(), Vec::new());
        for (index, &extent) in array.shape.iter().enumerate() {
            let selection = selections.get(index).copied().unwrap_or((0..extent).into());
            let (start, count, step) = selection.resolve(extent).ok_or_else(reject)?;
            shape.extend((!matches!(selection, Selection::Index(_))).then_some(count));
            dimensions.push((extent, start, count, step));
        }
        if array.order == Order::RowMajor {
            dimensions.reverse();
        }
        let mut stride = array.element_type.size() as u64;
        let mut plan = Self { shape, first_offset: 0, run_length: stride, repetitions: Vec::new() };
        if plan.shape.contains(&0) {
            return Ok(Self { run_length: 0, ..plan });
        }
        for (extent, start, count, step) in dimensions {
            plan.first_offset += start * stride;
            if plan.run_length == stride && step == 1 {
                plan.run_length *= count;
            } else {
                plan.repetitions.push((count, step * stride));
            }
            stride *= extent;
        }
        Ok(plan)
    }

    pub fn measure_bytes(&self) -> u64 {
        self.repetitions.iter().fold(self.run_length, |length, (count, _)| length * count)
    }

    /// Iterates over the runs in ascending order.
    pub fn list_runs(&self) -> impl Iterator<Item = Range<u64>> + Clone + Send + use<> {
        let Self { first_offset, run_length, .. } = *self;
        let (&(count, distance), outer) = self.repetitions.split_first().unwrap_or((&(1, 0), &[]));
        let outer = outer.to_vec();
        (0..outer.iter().map(|(count, _)| count).product::<u64>()).flat_map(move |mut remainder| {
            let mut offset = first_offset;
            for (count, distance) in &outer {
                offset += remainder % count * distance;
                remainder /= count;
            }
            (0..count)
                .map(move |index| offset + index * distance)
                .map(move |offset| offset..offset + run_length)
        })
    }
}

impl AsyncProcess {
    pub(crate) async fn run_read_slice(
        &mut self,
        template: &Template,
        selections: &[Selection],
        timeout: Option<Duration>,
    ) -> Result<Option<Tuple>> {
        check_arguments(template, selections)?;
        let Some(mut reader) =
            MatchReader::locate(self, template.clone(), Access::Read, MatchWait::Timeout(timeout))
                .await?
        else {
            return Ok(None);
        };
        let read_fields = async {
            let mut fields = Vec::new();
            for pattern in &template.0 {
                let is_sliced = *pattern == Pattern::Type(FieldType::Array);
                fields.push(reader.read_field(if is_sliced { selections } else { &[] }).await?);
            }
            Ok(Some(Tuple(fields)))
        };
        let result = read_fields.await;
        reader.transfer.complete(result)
    }
}

fn check_arguments(template: &Template, selections: &[Selection]) -> Result<(), ArgumentError> {
    let has_no_step = |selection: &Selection| {
        matches!(selection, Selection::Strided { step: 0, .. } | Selection::Clipped { step: 0, .. })
    };
    if selections.len() > MAX_ARRAY_RANK {
        Err(ArgumentError::ArrayRank { rank: selections.len() })
    } else if selections.iter().any(has_no_step) {
        Err(ArgumentError::Other("a step of the slice is 0; it must be at least 1".into()))
    } else if !template.0.contains(&Pattern::Type(FieldType::Array)) {
        let message = "the template has no wildcard of the type array, to which the slice applies";
        Err(ArgumentError::Other(message.into()))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::Selection::{Clipped, Index, Strided};
    use super::*;
    use crate::ElementType;

    type Runs = Vec<(u64, u64)>;

    fn plan_slice(order: Order, selections: &[Selection]) -> Option<(Vec<u64>, Runs)> {
        let (element_type, shape) = (ElementType::Int16, vec![3, 4, 5]);
        let header = ArrayHeader { element_type, order, shape, data_length: 120 };
        let plan = SlicePlan::new(&header, selections).ok()?;
        let runs = plan.list_runs().map(|run| (run.start / 2, run.end / 2)).collect::<Vec<_>>();
        assert_eq!(plan.measure_bytes(), 2 * plan.shape.iter().product::<u64>());
        Some((plan.shape, runs))
    }

    #[test]
    fn adjacent_elements_form_one_run() {
        let all = Selection::from(..);
        for (order, selections, shape, runs) in [
            (Order::RowMajor, &[][..], vec![3, 4, 5], vec![(0, 60)]),
            (Order::RowMajor, &[Index(-1), (1..3).into()], vec![2, 5], vec![(45, 55)]),
            (Order::RowMajor, &[(1..3).into(), Index(1)], vec![2, 5], vec![(25, 30), (45, 50)]),
            (Order::ColumnMajor, &[all, all, Index(2)], vec![3, 4], vec![(24, 36)]),
            (
                Order::ColumnMajor,
                &[Clipped { start: -9, stop: 9, step: 2 }, Index(3), (3..5).into()],
                vec![2, 2],
                vec![(45, 46), (47, 48), (57, 58), (59, 60)],
            ),
            (
                Order::RowMajor,
                &[Clipped { start: 2, stop: 1, step: 1 }],
                vec![0, 4, 5],
                vec![(0, 0)],
            ),
        ] {
            assert_eq!(plan_slice(order, selections), Some((shape, runs)), "{selections:?}");
        }
    }

    #[test]
    fn index_outside_the_array_is_refused() {
        let overflow = Strided { start: 1, count: 3, step: u64::MAX };
        for selections in
            [&[Index(3)][..], &[Index(-4)], &[(2..4).into()], &[overflow], &[Index(0); 4]]
        {
            assert_eq!(plan_slice(Order::RowMajor, selections), None, "{selections:?}");
        }
    }
}
