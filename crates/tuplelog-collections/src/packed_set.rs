//! [`PackedSet`], which holds the entries of a tuple index.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

/// An insertion or a removal moves half of a leaf on average.
const MAX_LEAF_LENGTH: usize = 128;
/// A leaf grows by this many values, not by doubling, so that it is always nearly full.
const GROWTH_LENGTH: usize = 8;
/// The directory entry of a leaf, in a B-tree node that is about half full.
const LEAF_OVERHEAD_BYTES: usize = 2 * size_of::<(u64, Vec<u64>)>();

/// An ordered set of `u64` that occupies about 10 bytes per value. A `BTreeSet` needs 17, because
/// its nodes have a fixed size and are a little more than half full.
#[derive(Debug, Default)]
pub struct PackedSet {
    /// Each leaf is sorted and not empty. Its directory key is at most its first value, and is higher
    /// than every value of the previous leaf. The key of the first leaf is not necessarily 0.
    leaves: BTreeMap<u64, Vec<u64>>,
    length: usize,
}

impl PackedSet {
    /// Returns whether the set has no value.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Estimates the memory of the set in constant time, with an eighth more for unused capacity.
    pub fn estimate_memory_bytes(&self) -> u64 {
        (self.length * size_of::<u64>() * 9 / 8 + self.leaves.len() * LEAF_OVERHEAD_BYTES) as u64
    }

    /// Iterates over the values that are at least `start`, in order.
    pub fn iter_from(&self, start: u64) -> impl Iterator<Item = u64> {
        let first_leaf = self.leaves.range(..=start).next_back().map_or(&[][..], |(_, leaf)| leaf);
        // Most lookups end in the first leaf, so the second descent is lazy.
        let later_leaves =
            start.checked_add(1).into_iter().flat_map(|key| self.leaves.range(key..));
        (first_leaf[first_leaf.partition_point(|&value| value < start)..].iter())
            .chain(later_leaves.flat_map(|(_, leaf)| leaf))
            .copied()
    }

    /// Adds `value`, which must not be in the set.
    pub fn insert(&mut self, value: u64) {
        match self.leaves.range_mut(..=value).next_back() {
            Some((_, leaf)) if leaf.len() < MAX_LEAF_LENGTH => {
                if leaf.len() == leaf.capacity() {
                    leaf.reserve_exact(GROWTH_LENGTH);
                }
                leaf.insert(leaf.partition_point(|&other| other < value), value);
                self.length += 1;
            }
            _ => self.insert_sorted(&[value]),
        }
    }

    /// Adds `values`, which must be sorted and not in the set. It visits only the leaves that change.
    pub fn insert_sorted(&mut self, mut values: &[u64]) {
        let Some(&first_value) = values.first() else { return };
        self.length += values.len();
        if self.leaves.first_key_value().is_none_or(|(&key, _)| key > first_value) {
            let first_leaf = self.leaves.pop_first().map(|(_, leaf)| leaf).unwrap_or_default();
            self.leaves.insert(0, first_leaf);
        }
        while let Some(&value) = values.first() {
            let next_leaf = self.leaves.range((Excluded(value), Unbounded)).next();
            let covered_count = next_leaf
                .map_or(values.len(), |(key, _)| values.partition_point(|value| value < key));
            let (_, leaf) =
                self.leaves.range_mut(..=value).next_back().expect("a leaf covers every value");
            merge_into_leaf(leaf, &values[..covered_count]);
            let new_leaves = split_leaf(leaf);
            self.leaves.extend(new_leaves.into_iter().map(|leaf| (leaf[0], leaf)));
            values = &values[covered_count..];
        }
    }

    /// Removes `value`, and returns whether it was in the set.
    pub fn remove(&mut self, value: u64) -> bool {
        let Some((&key, leaf)) = self.leaves.range_mut(..=value).next_back() else { return false };
        let Ok(offset) = leaf.binary_search(&value) else { return false };
        leaf.remove(offset);
        self.length -= 1;
        if leaf.is_empty() {
            self.leaves.remove(&key);
        } else if leaf.capacity() - leaf.len() > 3 * GROWTH_LENGTH {
            *leaf = leaf.to_vec();
            self.merge_with_previous_leaf(key);
        }
        true
    }

    /// Removes at least the `count` lowest values, or all of them. This frees a large set in steps.
    pub fn remove_lowest(&mut self, count: usize) {
        let max_length = self.length.saturating_sub(count);
        while self.length > max_length
            && let Some((_, leaf)) = self.leaves.pop_first()
        {
            self.length -= leaf.len();
        }
    }

    /// Keeps a few long-lived values from each occupying a leaf of their own.
    fn merge_with_previous_leaf(&mut self, key: u64) {
        let mut leaves = self.leaves.range_mut(..=key).rev().map(|(_, leaf)| leaf);
        if let (Some(leaf), Some(previous_leaf)) = (leaves.next(), leaves.next())
            && previous_leaf.len() + leaf.len() <= MAX_LEAF_LENGTH / 2
        {
            *previous_leaf = [&previous_leaf[..], leaf].concat();
            self.leaves.remove(&key);
        }
    }
}

/// Merges the sorted `values` into `leaf` from the back, so that each old value moves once.
fn merge_into_leaf(leaf: &mut Vec<u64>, values: &[u64]) {
    let mut end = leaf.len();
    leaf.reserve_exact((end + values.len()).next_multiple_of(GROWTH_LENGTH) - end);
    leaf.extend_from_slice(values);
    for (lower_count, &value) in values.iter().enumerate().rev() {
        while end > 0 && leaf[end - 1] > value {
            leaf[end + lower_count] = leaf[end - 1];
            end -= 1;
        }
        leaf[end + lower_count] = value;
    }
}

/// Cuts a leaf that is too long into equal parts, and returns all but the first.
fn split_leaf(leaf: &mut Vec<u64>) -> Vec<Vec<u64>> {
    if leaf.len() <= MAX_LEAF_LENGTH {
        return Vec::new();
    }
    let part_length = leaf.len().div_ceil(leaf.len().div_ceil(MAX_LEAF_LENGTH));
    let new_leaves = leaf[part_length..].chunks(part_length).map(<[u64]>::to_vec).collect();
    *leaf = leaf[..part_length].to_vec();
    new_leaves
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn measure_allocated_bytes(set: &PackedSet) -> usize {
        set.leaves.values().map(|leaf| leaf.capacity() * 8 + LEAF_OVERHEAD_BYTES).sum()
    }

    proptest! {
        #[test]
        fn behaves_like_btree_set(seed: u64, lowest in prop_oneof![Just(0), Just(u64::MAX - 2000)]) {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut set, mut expected) = (PackedSet::default(), BTreeSet::new());
            for step in 0..12_000_u32 {
                let value = lowest + random.u64(..=2000);
                match random.u32(..1000) {
                    _ if step % 6000 > 1000 => {
                        assert_eq!(set.remove(value), expected.remove(&value));
                    }
                    0..3 => {
                        let values = (value..=lowest + 2000).step_by(random.usize(1..20));
                        set.insert_sorted(&Vec::from_iter(values.filter(|&value| expected.insert(value))));
                    }
                    _ if expected.insert(value) => set.insert(value),
                    _ => {}
                }
                let start = lowest + random.u64(..=2000);
                assert!(set.iter_from(start).take(3).eq(expected.range(start..).copied().take(3)));
            }
            assert_eq!(set.length, expected.len());
            assert!(set.iter_from(0).eq(expected));
        }
    }

    #[test]
    fn random_values_occupy_under_10_bytes_each() {
        let (mut random, mut set) = (fastrand::Rng::with_seed(1), PackedSet::default());
        (0..100_000).for_each(|_| set.insert(random.u64(..)));
        assert!(measure_allocated_bytes(&set) < 10 * 100_000);
    }

    #[test]
    fn sparse_survivors_release_the_memory_of_their_leaves() {
        let mut set = PackedSet::default();
        set.insert_sorted(&Vec::from_iter(0..128_000));
        (0..128_000).filter(|value| value % 128 != 0).for_each(|value| assert!(set.remove(value)));
        assert!(measure_allocated_bytes(&set) < 32 * 1000, "{}", measure_allocated_bytes(&set));
    }

    #[test]
    fn removing_the_lowest_values_empties_the_set_in_steps() {
        let mut set = PackedSet::default();
        set.insert_sorted(&Vec::from_iter(0..1024));
        set.remove_lowest(500);
        assert!(set.iter_from(0).eq(512..1024));
        set.remove_lowest(1000);
        assert_eq!((set.is_empty(), set.estimate_memory_bytes()), (true, 0));
    }
}
