//! The difference between two states of an [`IdMap`].

use std::marker::PhantomData;

use serde::{Serialize, Serializer};

use super::{IdMap, PAGE_LENGTH, Page, iterate_bits};
use crate::encoding::serialize_entries;

/// What has changed in an [`IdMap`]. It shares the changed pages with the map, as a clone does.
///
/// Its encoding is that of [`DecodedIdMapChanges`].
pub struct IdMapChanges<K, V> {
    pages: Vec<ChangedPage<V>>,
    key_type: PhantomData<K>,
}

/// The removed ids, and then the entries that were added or written.
pub type DecodedIdMapChanges<K, V> = (Vec<K>, Vec<(K, V)>);

struct ChangedPage<V> {
    first_id: u64,
    /// One bit for each id that had a value before the changes.
    previous_mask: u64,
    /// `None` if no value is left.
    page: Option<Page<V>>,
}

impl<K: From<u64> + Into<u64>, V: Clone> IdMap<K, V> {
    /// Returns the changes since the previous call, or else since the map was created or decoded.
    /// It costs one reference count for each changed page.
    pub fn take_changes(&mut self) -> IdMapChanges<K, V> {
        let changed_pages = std::mem::take(&mut self.changed_pages).into_iter();
        let pages = changed_pages.map(|(page_number, previous_mask)| {
            let page = self.pages.get_mut(page_number).map(|page| Page {
                changed_mask: std::mem::take(&mut page.changed_mask),
                ..page.clone()
            });
            ChangedPage { first_id: page_number * PAGE_LENGTH, previous_mask, page }
        });
        IdMapChanges { pages: pages.collect(), key_type: PhantomData }
    }

    /// Repeats the changes of another map. [`Self::take_changes`] then starts from the result.
    pub fn apply_changes(
        &mut self,
        (removed, written): (impl IntoIterator<Item = K>, impl IntoIterator<Item = (K, V)>),
    ) {
        removed.into_iter().for_each(|id| drop(self.remove(id)));
        written.into_iter().for_each(|(id, value)| drop(self.insert(id, value)));
        self.take_changes();
    }
}

impl<K: From<u64>, V: Clone> IdMapChanges<K, V> {
    /// Iterates over the ids that had a value before the changes and have none after, in order.
    pub fn iter_removed(&self) -> impl Iterator<Item = K> {
        self.pages.iter().flat_map(|changed| {
            let value_mask = changed.page.as_ref().map_or(0, |page| page.value_mask);
            let offsets = iterate_bits(changed.previous_mask & !value_mask);
            offsets.map(|offset| K::from(changed.first_id + offset))
        })
    }

    /// Iterates over the entries that were added or written and still exist, in order of id.
    pub fn iter_written(&self) -> impl Iterator<Item = (K, &V)> {
        let pages = self
            .pages
            .iter()
            .filter_map(|changed| Some((changed.first_id, changed.page.as_ref()?)));
        pages.flat_map(|(first_id, page)| {
            let written = page.iter().filter(|(offset, _)| page.changed_mask & 1 << offset != 0);
            written.map(move |(offset, value)| (K::from(first_id + offset), value))
        })
    }
}

impl<K: From<u64> + Serialize, V: Clone + Serialize> Serialize for IdMapChanges<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.iter_removed().collect::<Vec<K>>(), WrittenEntries(self)).serialize(serializer)
    }
}

struct WrittenEntries<'a, K, V>(&'a IdMapChanges<K, V>);

impl<K: From<u64> + Serialize, V: Clone + Serialize> Serialize for WrittenEntries<'_, K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_entries(serializer, self.0.iter_written().count(), self.0.iter_written())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn list_changes(changes: &IdMapChanges<u64, u32>) -> DecodedIdMapChanges<u64, u32> {
        let written = changes.iter_written().map(|(id, value)| (id, *value));
        (changes.iter_removed().collect(), written.collect())
    }

    proptest! {
        #[test]
        fn changes_that_are_applied_later_reproduce_each_state_of_the_map(seed: u64) {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut map, mut captures) = (IdMap::<u64, u32>::default(), Vec::new());
            for _ in 0..30 {
                for _ in 0..random.usize(..4) {
                    let (first_id, insert_probability) = (3800 + random.u64(..300), random.f64().powi(3));
                    for id in first_id..first_id + random.u64(..200) {
                        match random.f64() {
                            draw if draw < insert_probability => drop(map.insert(id, random.u32(..))),
                            draw if draw < 0.99 => drop(map.remove(id)),
                            _ => drop(map.get_mut(id).map(|value| *value ^= 1)),
                        }
                    }
                }
                captures.push((map.take_changes(), map.clone()));
            }
            let mut copy = IdMap::default();
            for (changes, expected) in captures {
                copy.apply_changes(list_changes(&changes));
                assert!(copy.iter().eq(expected.iter()));
            }
        }
    }

    #[test]
    fn changes_omit_untouched_ids_and_those_that_were_added_and_removed() {
        let mut map = IdMap::default();
        map.apply_changes(([], (0..1000).map(|id| (id, 0))));
        map.remove(5);
        map.insert(500, 1);
        for id in 1000..100_000 {
            map.insert(id, 2);
            map.remove(id);
        }
        assert_eq!(map.changed_pages.len(), 3);
        assert_eq!(list_changes(&map.take_changes()), (vec![5], vec![(500, 1)]));
        assert_eq!(list_changes(&map.take_changes()), (vec![], vec![]));
    }
}
