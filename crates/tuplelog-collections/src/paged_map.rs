//! [`PagedMap`], which holds the determinants, waiters and chunks of a replica.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::convert::identity;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{deserialize_entries, serialize_entries};

const PAGE_LENGTH: usize = 64;
const BLOCK_LENGTH: usize = PAGE_LENGTH.isqrt();
const MIN_PAGE_CAPACITY: usize = 4;

type Page<K, V> = VecDeque<(K, V)>;

/// An ordered map whose clones share their pages until one of them writes.
///
/// Inserting keys in increasing order fills every page, which a B-tree would leave half empty.
#[derive(Clone, Debug)]
pub struct PagedMap<K, V> {
    /// Each page is sorted and not empty. Its directory key is at most its first key, and is higher
    /// than every key of the previous page.
    pages: BTreeMap<K, Arc<Page<K, V>>>,
    length: usize,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), length: 0 }
    }
}

impl<K: Ord + Copy, V: Clone> PagedMap<K, V> {
    /// Returns whether the map has no entry.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Estimates the memory of the entries, with an eighth more for pages and unused capacity.
    pub fn estimate_memory_bytes(&self) -> u64 {
        (self.length * size_of::<(K, V)>()) as u64 * 9 / 8
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: K) -> Option<&V> {
        let (_, page) = self.find_page(key)?;
        Some(&page[search_page(page, key).ok()?].1)
    }

    /// Returns the entry with the lowest key.
    pub fn get_first(&self) -> Option<&(K, V)> {
        self.pages.first_key_value()?.1.front()
    }

    /// Returns the entry with the highest key.
    pub fn get_last(&self) -> Option<&(K, V)> {
        self.pages.last_key_value()?.1.back()
    }

    /// Returns the entry with the highest key that is at most `key`.
    pub fn get_floor(&self, key: K) -> Option<&(K, V)> {
        // The last entry is the usual answer, and finding it reads no key of the directory.
        if let Some(last) = self.get_last().filter(|last| last.0 <= key) {
            return Some(last);
        }
        let (page_key, page) = self.find_page(key)?;
        match search_page(page, key) {
            Ok(offset) => page.get(offset),
            Err(0) => self.pages.range(..page_key).next_back()?.1.back(),
            Err(offset) => page.get(offset - 1),
        }
    }

    /// Iterates over the entries in order of key.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.pages.values().flat_map(|page| page.iter())
    }

    /// Iterates over the entries whose key is at least `start`.
    pub fn iter_from(&self, start: K) -> impl Iterator<Item = &(K, V)> {
        let (page_key, offset) = match self.find_page(start) {
            Some((&page_key, page)) => {
                (page_key, search_page(page, start).unwrap_or_else(identity))
            }
            None => (start, 0),
        };
        self.pages.range(page_key..).flat_map(|(_, page)| page.iter()).skip(offset)
    }

    /// Inserts `value`, or replaces the value of `key`.
    pub fn insert(&mut self, key: K, value: V) {
        let is_highest = |page: &Page<K, V>| page.back().is_some_and(|entry| entry.0 < key);
        match self.pages.values_mut().next_back() {
            Some(page) if !is_highest(page) => return self.insert_before_end(key, value),
            Some(page) if page.len() < PAGE_LENGTH => Arc::make_mut(page).push_back((key, value)),
            Some(_) => self.insert_page(key, value, PAGE_LENGTH),
            None => self.insert_page(key, value, MIN_PAGE_CAPACITY),
        }
        self.length += 1;
    }

    /// Removes the value of `key`, and returns it.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let (&page_key, page) = self.find_page_mut(key)?;
        let offset = search_page(page, key).ok()?;
        let page = Arc::make_mut(page);
        let (_, value) = page.remove(offset)?;
        if page.is_empty() {
            self.pages.remove(&page_key);
        } else if page.capacity() > MIN_PAGE_CAPACITY && page.len() <= page.capacity() / 2 {
            page.shrink_to_fit();
            self.merge_with_previous_page(page_key);
        }
        self.length -= 1;
        Some(value)
    }

    /// Removes the entry with the lowest key, if `should_remove` accepts that key.
    pub fn pop_first_if(&mut self, should_remove: impl FnOnce(K) -> bool) -> Option<(K, V)> {
        let mut page = self.pages.first_entry()?;
        if !should_remove(page.get().front()?.0) {
            return None;
        }
        let entry = Arc::make_mut(page.get_mut()).pop_front()?;
        if page.get().is_empty() {
            page.remove();
        }
        self.length -= 1;
        Some(entry)
    }

    /// Returns the only page that can hold `key`. Most lookups are for recent keys, in the last one.
    fn find_page(&self, key: K) -> Option<(&K, &Arc<Page<K, V>>)> {
        let last_page = self.pages.last_key_value().filter(|(page_key, _)| **page_key <= key);
        last_page.or_else(|| self.pages.range(..=key).next_back())
    }

    fn find_page_mut(&mut self, key: K) -> Option<(&K, &mut Arc<Page<K, V>>)> {
        if *self.pages.last_key_value()?.0 <= key {
            return self.pages.iter_mut().next_back();
        }
        self.pages.range_mut(..=key).next_back()
    }

    fn insert_page(&mut self, key: K, value: V, capacity: usize) {
        let mut page = Page::with_capacity(capacity);
        page.push_back((key, value));
        self.pages.insert(key, Arc::new(page));
    }

    fn insert_before_end(&mut self, key: K, value: V) {
        if let Some(first_page) = self.pages.first_entry().filter(|page| key < *page.key()) {
            let first_page = first_page.remove();
            self.pages.insert(key, first_page);
        }
        let (_, page) = self.pages.range_mut(..=key).next_back().expect("a page covers the key");
        let page = Arc::make_mut(page);
        match search_page(page, key) {
            Ok(offset) => page[offset].1 = value,
            Err(offset) if page.len() < PAGE_LENGTH => {
                page.insert(offset, (key, value));
                self.length += 1;
            }
            Err(_) => {
                let upper_half = page.split_off(PAGE_LENGTH / 2);
                self.pages.insert(upper_half[0].0, Arc::new(upper_half));
                self.insert_before_end(key, value);
            }
        }
    }

    /// Keeps a few long-lived entries from each occupying a page of their own.
    fn merge_with_previous_page(&mut self, page_key: K) {
        let mut pages = self.pages.range_mut(..=page_key).rev().map(|(_, page)| page);
        if let (Some(page), Some(previous_page)) = (pages.next(), pages.next())
            && previous_page.len() + page.len() <= PAGE_LENGTH / 2
        {
            let previous_page = Arc::make_mut(previous_page);
            previous_page.reserve_exact(page.len());
            previous_page.append(Arc::make_mut(page));
            self.pages.remove(&page_key);
        }
    }
}

/// Like a binary search, but with fewer cache misses in a row: it tries the newest entry, and then
/// makes two rounds of comparisons whose loads do not depend on each other.
fn search_page<K: Ord + Copy, V>(page: &Page<K, V>, key: K) -> Result<usize, usize> {
    match page.back().map(|entry| entry.0.cmp(&key)) {
        Some(Ordering::Equal) => return Ok(page.len() - 1),
        Some(Ordering::Less) | None => return Err(page.len()),
        Some(Ordering::Greater) => {}
    }
    let is_lower = |offset: &usize| page[*offset].0 < key;
    let block_ends = (BLOCK_LENGTH - 1..page.len()).step_by(BLOCK_LENGTH);
    let block_start = BLOCK_LENGTH * block_ends.filter(is_lower).count();
    let block = block_start..page.len().min(block_start + BLOCK_LENGTH - 1);
    let offset = block_start + block.filter(is_lower).count();
    if page[offset].0 == key { Ok(offset) } else { Err(offset) }
}

impl<K: Ord + Copy + Serialize, V: Clone + Serialize> Serialize for PagedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_entries(serializer, self.length, self.iter())
    }
}

impl<'de, K, V> Deserialize<'de> for PagedMap<K, V>
where
    K: Ord + Copy + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        deserialize_entries(deserializer, |(key, value)| map.insert(key, value))?;
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_btree_map(seed: u64) {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut map, mut expected) = (PagedMap::default(), BTreeMap::new());
            for step in 0..4000_u32 {
                let key = random.u32(..600);
                let is_growing = (step / 1000).is_multiple_of(2);
                if random.u32(..10) < if is_growing { 8 } else { 1 } {
                    map.insert(key, step);
                    expected.insert(key, step);
                } else if random.u32(..20) == 0 {
                    assert_eq!(map.pop_first_if(|_| true), expected.pop_first());
                } else {
                    assert_eq!(map.remove(key), expected.remove(&key));
                }
                let key = random.u32(..600);
                let copy_entry = |(&key, &value): (&u32, &u32)| (key, value);
                assert_eq!(map.len(), expected.len());
                assert_eq!(map.get(key), expected.get(&key));
                let expected_floor = expected.range(..=key).next_back().map(copy_entry);
                assert_eq!(map.get_floor(key).copied(), expected_floor);
                let expected_entries = expected.range(key..).map(copy_entry).take(3);
                assert!(map.iter_from(key).copied().take(3).eq(expected_entries));
            }
        }
    }

    #[test]
    fn sparse_survivors_share_pages() {
        let mut map = PagedMap::default();
        (0..64_000).for_each(|key| map.insert(key, ()));
        assert_eq!(map.pages.len(), 1000);
        for key in (0..64_000).filter(|key| key % 64 != 0) {
            map.remove(key);
        }
        assert!(map.pages.len() <= 64, "{} pages", map.pages.len());
    }
}
