//! [`IdRanges`].

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Diff, Table};

/// A set of ids that are mostly consecutive. The methods are those of `rangemap::RangeSet`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub struct IdRanges {
    /// The end of each range by its start. No two ranges overlap or touch.
    ends: Table<u64, u64>,
}

#[allow(missing_docs, reason = "`RangeSet` describes these methods")]
impl IdRanges {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn contains(&self, id: &u64) -> bool {
        self.find_last_range(*id).is_some_and(|range| range.contains(id))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + Clone {
        self.ends.iter().map(|(&start, &end)| start..end)
    }

    pub fn insert(&mut self, mut ids: Range<u64>) {
        assert!(!ids.is_empty(), "the range {ids:?} is empty");
        while let Some(other) = self.find_last_range(ids.end).filter(|other| other.end >= ids.start)
        {
            self.ends.remove(&other.start);
            ids = ids.start.min(other.start)..ids.end.max(other.end);
        }
        self.ends.insert(ids.start, ids.end);
    }

    pub fn remove(&mut self, ids: Range<u64>) {
        assert!(!ids.is_empty(), "the range {ids:?} is empty");
        while let Some(other) =
            self.find_last_range(ids.end - 1).filter(|other| other.end > ids.start)
        {
            self.ends.remove(&other.start);
            for rest in [other.start..ids.start, ids.end..other.end] {
                if !rest.is_empty() {
                    self.ends.insert(rest.start, rest.end);
                }
            }
        }
    }

    /// Returns the last range that starts at or before `id`.
    fn find_last_range(&self, id: u64) -> Option<Range<u64>> {
        self.ends.range(..=id).next_back().map(|(&start, &end)| start..end)
    }
}

impl FromIterator<Range<u64>> for IdRanges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ids = Self::default();
        ranges.into_iter().for_each(|range| ids.insert(range));
        ids
    }
}
