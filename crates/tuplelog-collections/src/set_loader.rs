//! [`SetLoader`], which fills a [`PackedSet`] in bounded steps.

use std::mem;

use crate::PackedSet;

/// A bucket of a shard with 8 million tuples fits the second-level cache, where it is sorted.
const BUCKET_BIT_COUNT: u32 = 8;

/// Buffers the changes of a [`PackedSet`], in buckets by the top bits of the values.
///
/// A bucket covers one range of the set, so merging it touches only the leaves of that range. Merging
/// values in the order of their arrival would rewrite every leaf for each batch.
#[derive(Debug)]
pub struct SetLoader {
    /// A value that is in its bucket twice was inserted and removed again.
    buckets: Vec<Vec<u64>>,
    length: usize,
}

impl Default for SetLoader {
    fn default() -> Self {
        Self { buckets: vec![Vec::new(); 1 << BUCKET_BIT_COUNT], length: 0 }
    }
}

impl SetLoader {
    /// Returns the number of buffered changes.
    pub fn count_changes(&self) -> usize {
        self.length
    }

    /// Buffers the insertion of a new `value`, or the removal of one that is still buffered.
    pub fn toggle(&mut self, value: u64) {
        self.buckets[(value >> (u64::BITS - BUCKET_BIT_COUNT)) as usize].push(value);
        self.length += 1;
    }

    /// Merges buckets that have at least `min_length` changes into `set`, until `budget` changes are
    /// merged. Returns the rest of `budget`.
    pub fn merge_into(
        &mut self,
        set: &mut PackedSet,
        min_length: usize,
        mut budget: usize,
    ) -> usize {
        for bucket in self.buckets.iter_mut().filter(|bucket| bucket.len() >= min_length.max(1)) {
            if budget == 0 {
                break;
            }
            let mut values = mem::take(bucket);
            self.length -= values.len();
            budget = budget.saturating_sub(values.len());
            values.sort_unstable();
            remove_pairs(&mut values);
            set.insert_sorted(&values);
        }
        budget
    }
}

/// Removes both copies of each value that the sorted `values` have twice.
fn remove_pairs(values: &mut Vec<u64>) {
    if values.windows(2).any(|pair| pair[0] == pair[1]) {
        let runs = values.chunk_by(|left, right| left == right);
        *values = runs.filter(|run| run.len() == 1).map(|run| run[0]).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn merged_set_has_the_values_that_were_not_removed(seed: u64) {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut loader, mut set) = (SetLoader::default(), PackedSet::default());
            let mut expected = BTreeSet::new();
            for id in 0..4000 {
                let value = random.u64(..8) << 61 | random.u64(..4) << 32 | id;
                loader.toggle(value);
                expected.insert(value);
                if let Some(&value) = expected.range(random.u64(..)..).next().filter(|_| id % 3 == 0) {
                    expected.remove(&value);
                    if !set.remove(value) {
                        loader.toggle(value);
                    }
                }
                loader.merge_into(&mut set, random.usize(100..2000), 1);
            }
            loader.merge_into(&mut set, 0, usize::MAX);
            assert_eq!(loader.count_changes(), 0);
            assert!(set.iter_from(0).eq(expected));
        }
    }
}
