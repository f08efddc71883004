//! [`IdMap`], which holds the millions of tuples and payload locations of a replica.

mod changes;
mod directory;

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::mem;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::changes::{DecodedIdMapChanges, IdMapChanges};
use self::directory::Directory;
use crate::encoding::{deserialize_entries, serialize_entries};
use crate::prefetch::{prefetch_address, prefetch_value};

/// One less than a power of two, so that the slots and the two counts of their `Arc` fit a size class
/// of the allocator. With 64 slots, a page of tuple records would occupy an eighth more.
const PAGE_LENGTH: u64 = 63;

/// By page number, the ids that had a value before the first change of that page, one bit each.
type ChangedPages = BTreeMap<u64, u64>;

/// The values of [`PAGE_LENGTH`] consecutive ids.
#[derive(Clone, Debug)]
struct Page<V> {
    /// One bit for each id that has a slot. The rank of the bit is the index of the slot.
    slot_mask: u64,
    /// A removal only empties its slot, until enough are empty to pay for a compaction.
    slots: Arc<[Option<V>]>,
    /// One bit for each id that has a value.
    value_mask: u64,
    /// One bit for each id that was written or removed since [`IdMap::take_changes`].
    changed_mask: u64,
}

impl<V: Clone> Page<V> {
    fn new() -> Self {
        Self {
            slot_mask: (1 << PAGE_LENGTH) - 1,
            slots: (0..PAGE_LENGTH).map(|_| None).collect(),
            value_mask: 0,
            changed_mask: 0,
        }
    }

    /// Moves `values`, one for each bit of `slot_mask`, into a page without empty slots.
    fn from_values(slot_mask: u64, values: &mut Vec<V>) -> Self {
        Self {
            slot_mask,
            value_mask: slot_mask,
            slots: values.drain(..).map(Some).collect(),
            changed_mask: 0,
        }
    }

    fn get(&self, offset: u64) -> Option<&V> {
        self.slots[self.find_slot(offset)?].as_ref()
    }

    fn count_values(&self) -> usize {
        self.value_mask.count_ones() as usize
    }

    /// Must precede each change of `offset`. `page_number` is the key of this page.
    fn record_change(&mut self, page_number: u64, offset: u64, changed_pages: &mut ChangedPages) {
        if self.changed_mask == 0 {
            changed_pages.entry(page_number).or_insert(self.value_mask);
        }
        self.changed_mask |= 1 << offset;
    }

    fn find_slot(&self, offset: u64) -> Option<usize> {
        find_rank(self.slot_mask, offset)
    }

    /// Returns the slot of `offset` if it has a value. Only then is a shared page copied.
    fn get_occupied_slot(
        &mut self,
        page_number: u64,
        offset: u64,
        changed_pages: &mut ChangedPages,
    ) -> Option<&mut Option<V>> {
        let index = self.find_slot(offset).filter(|_| self.value_mask & 1 << offset != 0)?;
        self.record_change(page_number, offset, changed_pages);
        Some(&mut Arc::make_mut(&mut self.slots)[index])
    }

    fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        let mut remaining_mask = self.slot_mask;
        self.slots.iter().filter_map(move |slot| {
            let offset = remaining_mask.trailing_zeros();
            remaining_mask &= remaining_mask - 1;
            Some((offset.into(), slot.as_ref()?))
        })
    }

    /// Moves the values to new slots. `slot_mask` must include all of them.
    fn reallocate(&mut self, slot_mask: u64) {
        let slots = iterate_bits(slot_mask).map(|offset| self.get(offset).cloned());
        (self.slots, self.slot_mask) = (slots.collect(), slot_mask);
    }

    fn compact_if_sparse(&mut self) {
        if self.count_values() * 3 <= self.slots.len() * 2 {
            self.reallocate(self.value_mask);
        }
    }
}

/// An ordered map from ids that are allocated in increasing order.
///
/// It stores no keys and does not search within a page, so a lookup touches one value. A clone costs
/// one reference count for each 4,032 ids, and shares each page until one of the maps writes to it.
///
/// It records which ids change, so that a snapshot can consist of those alone.
#[derive(Clone, Debug)]
pub struct IdMap<K, V> {
    /// Keyed by `id / PAGE_LENGTH`. No page is empty.
    pages: Directory<Page<V>>,
    changed_pages: ChangedPages,
    length: usize,
    key_type: PhantomData<K>,
}

impl<K, V> Default for IdMap<K, V> {
    fn default() -> Self {
        Self {
            pages: Directory::default(),
            changed_pages: BTreeMap::new(),
            length: 0,
            key_type: PhantomData,
        }
    }
}

/// Returns the number of ones below `position` in `mask`, if that has a one at `position`.
fn find_rank(mask: u64, position: u64) -> Option<usize> {
    let bit = 1 << position;
    (mask & bit != 0).then(|| (mask & (bit - 1)).count_ones() as usize)
}

/// Iterates over the positions of the ones in `mask`, from the lowest.
fn iterate_bits(mut mask: u64) -> impl Iterator<Item = u64> {
    (0..mask.count_ones()).map(move |_| {
        let position = mask.trailing_zeros();
        mask &= mask - 1;
        position.into()
    })
}

fn split_id(id: impl Into<u64>) -> (u64, u64) {
    let id = id.into();
    (id / PAGE_LENGTH, id % PAGE_LENGTH)
}

impl<K: From<u64> + Into<u64>, V: Clone> IdMap<K, V> {
    /// Returns the number of values.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether the map has no value.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Estimates the memory of the map in constant time, with a quarter more for empty slots.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let page_overhead_bytes = 2 * size_of::<Page<V>>();
        (self.length * size_of::<Option<V>>() * 5 / 4 + self.pages.len() * page_overhead_bytes)
            as u64
    }

    /// Returns the value of `id`.
    pub fn get(&self, id: K) -> Option<&V> {
        let (page_number, offset) = split_id(id);
        self.pages.get(page_number)?.get(offset)
    }

    /// Iterates over the entries of `ids`. It searches the directory once for each run of ids that
    /// share a page.
    pub fn get_each(&self, ids: impl Iterator<Item = K>) -> impl Iterator<Item = (K, &V)> {
        let mut last_page: Option<(u64, &Page<V>)> = None;
        ids.map(K::into).filter_map(move |id: u64| {
            let (page_number, offset) = split_id(id);
            if last_page.is_none_or(|(number, _)| number != page_number) {
                last_page = Some((page_number, self.pages.get(page_number)?));
            }
            Some((K::from(id), last_page?.1.get(offset)?))
        })
    }

    /// Starts to load what a change of each of `ids` touches: first all pages, and then all slots.
    pub fn prefetch_each(&self, ids: impl Iterator<Item = K>) {
        let find_page = |(number, offset)| Some((self.pages.get(number)?, offset));
        let pages: Vec<_> = (ids.map(split_id).filter_map(find_page))
            .inspect(|(page, _)| prefetch_value(*page))
            .collect();
        for (page, offset) in pages {
            // The reference counts precede the first slot.
            prefetch_address(page.slots.as_ptr().cast::<usize>().wrapping_sub(1));
            page.find_slot(offset).inspect(|&index| prefetch_value(&page.slots[index]));
        }
    }

    /// Calls `update` for the value of each of `ids` that has one, with the searches of
    /// [`Self::get_each`].
    pub fn update_each(&mut self, ids: &[K], mut update: impl FnMut(K, &mut V))
    where
        K: Copy,
    {
        for run in ids.chunk_by(|&left, &right| split_id(left).0 == split_id(right).0) {
            let page_number = split_id(run[0]).0;
            let Some(page) = self.pages.get_mut(page_number) else { continue };
            for &id in run {
                let offset = split_id(id).1;
                if let Some(Some(value)) =
                    page.get_occupied_slot(page_number, offset, &mut self.changed_pages)
                {
                    update(id, value);
                }
            }
        }
    }

    /// Returns the value of `id`.
    pub fn get_mut(&mut self, id: K) -> Option<&mut V> {
        let (page_number, offset) = split_id(id);
        let page = self.pages.get_mut(page_number)?;
        page.get_occupied_slot(page_number, offset, &mut self.changed_pages)?.as_mut()
    }

    /// Sets the value of `id`, and returns its previous one.
    pub fn insert(&mut self, id: K, value: V) -> Option<V> {
        let (page_number, offset) = split_id(id);
        let page = match self.pages.get_mut(page_number) {
            Some(page) => page,
            None => {
                let last_number = self.pages.get_last_number().filter(|last| *last < page_number);
                if let Some(last_page) = last_number.and_then(|last| self.pages.get_mut(last)) {
                    last_page.compact_if_sparse();
                }
                self.pages.insert(page_number, Page::new())
            }
        };
        page.record_change(page_number, offset, &mut self.changed_pages);
        let index = page.find_slot(offset).unwrap_or_else(|| {
            page.reallocate(page.slot_mask | 1 << offset);
            page.find_slot(offset).expect("the slot was just added")
        });
        let previous = Arc::make_mut(&mut page.slots)[index].replace(value);
        page.value_mask |= 1 << offset;
        self.length += usize::from(previous.is_none());
        previous
    }

    /// Removes the value of `id`, and returns it.
    pub fn remove(&mut self, id: K) -> Option<V> {
        let (page_number, offset) = split_id(id);
        let is_last_page = self.pages.get_last_number()? == page_number;
        let page = self.pages.get_mut(page_number)?;
        let value = page.get_occupied_slot(page_number, offset, &mut self.changed_pages)?.take();
        page.value_mask &= !(1 << offset);
        self.length -= 1;
        if page.value_mask == 0 {
            self.pages.remove(page_number);
            if self.changed_pages[&page_number] == 0 {
                self.changed_pages.remove(&page_number);
            }
        } else if !is_last_page {
            page.compact_if_sparse();
        }
        value
    }

    /// Iterates over the entries in order of id.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.iter_from(K::from(0))
    }

    /// Iterates over the entries whose id is at least `start`, in order of id.
    pub fn iter_from(&self, start: K) -> impl Iterator<Item = (K, &V)> {
        let start = start.into();
        (self.pages.iter_from(start / PAGE_LENGTH))
            .flat_map(|(number, page)| {
                page.iter().map(move |(offset, value)| (number * PAGE_LENGTH + offset, value))
            })
            .skip_while(move |(id, _)| *id < start)
            .map(|(id, value)| (K::from(id), value))
    }

    /// Returns the lowest and the highest id, rounded outward to the bounds of their pages.
    pub fn get_id_bounds(&self) -> Option<(K, K)> {
        let (first, last) = (self.pages.get_first_number()?, self.pages.get_last_number()?);
        let last_id = (last * PAGE_LENGTH).saturating_add(PAGE_LENGTH - 1);
        Some((K::from(first * PAGE_LENGTH), K::from(last_id)))
    }
}

impl<K: From<u64> + Into<u64> + Serialize, V: Clone + Serialize> Serialize for IdMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_entries(serializer, self.length, self.iter())
    }
}

impl<'de, K, V> Deserialize<'de> for IdMap<K, V>
where
    K: From<u64> + Into<u64> + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (mut pages, mut values) = (Vec::new(), Vec::new());
        let (mut last_id, mut slot_mask, mut is_ordered) = (None, 0, true);
        let mut finish_page = |id: u64, slot_mask: &mut u64, values: &mut Vec<V>| {
            pages.push((split_id(id).0, Page::from_values(mem::take(slot_mask), values)));
        };
        deserialize_entries(deserializer, |(id, value): (K, V)| {
            let id: u64 = id.into();
            is_ordered &= last_id < Some(id);
            if let Some(last_id) = last_id.filter(|&last| split_id(last).0 != split_id(id).0) {
                finish_page(last_id, &mut slot_mask, &mut values);
            }
            slot_mask |= 1 << split_id(id).1;
            values.push(value);
            last_id = Some(id);
        })?;
        if !is_ordered {
            return Err(D::Error::custom("the ids of a map are not in increasing order"));
        }
        last_id.into_iter().for_each(|id| finish_page(id, &mut slot_mask, &mut values));
        let length = pages.iter().map(|(_, page)| page.count_values()).sum();
        let mut map = Self { length, ..Self::default() };
        pages.into_iter().for_each(|(number, page)| _ = map.pages.insert(number, page));
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn map_and_its_clones_behave_like_btree_maps(seed: u64, first_id in prop_oneof![Just(0), Just(64 * PAGE_LENGTH - 200), Just(u64::MAX - 400)]) {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut map, mut expected, mut clones) = (IdMap::default(), BTreeMap::new(), Vec::new());
            for step in 0..4000_u32 {
                let id = first_id + random.u64(..=400);
                let is_growing = (step / 1000).is_multiple_of(2);
                match random.u32(..10) {
                    0 => assert_eq!(map.get_mut(id).map(|value| *value += 1), expected.get_mut(&id).map(|value| *value += 1)),
                    1..8 if is_growing => assert_eq!(map.insert(id, step), expected.insert(id, step)),
                    _ => assert_eq!(map.remove(id), expected.remove(&id)),
                }
                let id = first_id + random.u64(..=400);
                assert_eq!((map.len(), map.get(id)), (expected.len(), expected.get(&id)));
                assert!(map.iter_from(id).take(3).eq(expected.range(id..).take(3).map(|(id, value)| (*id, value))));
                if step % 500 == 0 {
                    let ids: Vec<u64> = (first_id..=first_id + 400).filter(|_| random.bool()).collect();
                    map.update_each(&ids, |_, value| *value += 1);
                    ids.iter().for_each(|id| expected.get_mut(id).into_iter().for_each(|value| *value += 1));
                    assert!(map.get_each(ids.iter().copied()).eq(ids.iter().filter_map(|id| Some((*id, expected.get(id)?)))));
                    clones.push((map.clone(), expected.clone()));
                }
            }
            for (map, expected) in clones {
                assert!(map.iter().map(|(id, value)| (id, *value)).eq(expected));
            }
        }
    }

    #[test]
    fn sparse_pages_keep_few_empty_slots() {
        let count_slots = |map: &IdMap<u64, u64>| {
            map.pages.iter_from(0).map(|(_, page)| page.slots.len()).sum::<usize>()
        };
        let (mut thinned, mut restored) = (IdMap::default(), IdMap::default());
        for id in 0..64_000 {
            thinned.insert(id, id);
        }
        for id in 0..64_000 {
            if id % 10 == 0 {
                restored.insert(id, id)
            } else {
                thinned.remove(id)
            };
        }
        assert!(count_slots(&thinned) <= 6400 * 3 / 2 + 64);
        assert!(count_slots(&restored) <= 6400 + 64);
    }
}
