//! The pages of an [`IdMap`](super::IdMap), in copy-on-write blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{find_rank, iterate_bits};

const BLOCK_LENGTH: u64 = u64::BITS as u64;

/// The pages of [`BLOCK_LENGTH`] consecutive numbers.
#[derive(Clone, Debug)]
struct Block<P> {
    /// One bit for each number that has a page. The rank of the bit is its index in `pages`.
    page_mask: u64,
    pages: Vec<P>,
}

/// An ordered map from page numbers. A clone costs one reference count for each block, and the tree
/// of the blocks is small enough to stay in the cache of the processor.
#[derive(Clone, Debug)]
pub(super) struct Directory<P> {
    /// Keyed by `number / BLOCK_LENGTH`. No block is empty.
    blocks: BTreeMap<u64, Arc<Block<P>>>,
    page_count: usize,
}

impl<P> Default for Directory<P> {
    fn default() -> Self {
        Self { blocks: BTreeMap::new(), page_count: 0 }
    }
}

impl<P: Clone> Directory<P> {
    pub fn len(&self) -> usize {
        self.page_count
    }

    pub fn get_first_number(&self) -> Option<u64> {
        let (key, block) = self.blocks.first_key_value()?;
        Some(key * BLOCK_LENGTH + u64::from(block.page_mask.trailing_zeros()))
    }

    pub fn get_last_number(&self) -> Option<u64> {
        let (key, block) = self.blocks.last_key_value()?;
        Some(key * BLOCK_LENGTH + u64::from(block.page_mask.ilog2()))
    }

    pub fn get(&self, number: u64) -> Option<&P> {
        let block = self.blocks.get(&(number / BLOCK_LENGTH))?;
        Some(&block.pages[find_rank(block.page_mask, number % BLOCK_LENGTH)?])
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut P> {
        // Most writes go to the last block, and finding that compares no key.
        let block = match *self.blocks.last_key_value()?.0 == number / BLOCK_LENGTH {
            true => self.blocks.values_mut().next_back()?,
            false => self.blocks.get_mut(&(number / BLOCK_LENGTH))?,
        };
        let index = find_rank(block.page_mask, number % BLOCK_LENGTH)?;
        Some(&mut Arc::make_mut(block).pages[index])
    }

    /// Adds `page` under `number`, which must have none.
    pub fn insert(&mut self, number: u64, page: P) -> &mut P {
        let create_block = || Arc::new(Block { page_mask: 0, pages: Vec::with_capacity(1) });
        let block =
            Arc::make_mut(self.blocks.entry(number / BLOCK_LENGTH).or_insert_with(create_block));
        let bit = 1 << (number % BLOCK_LENGTH);
        assert!(block.page_mask & bit == 0, "page {number} already exists");
        let index = (block.page_mask & (bit - 1)).count_ones() as usize;
        block.page_mask |= bit;
        block.pages.insert(index, page);
        self.page_count += 1;
        &mut block.pages[index]
    }

    /// Removes the page of `number`, which must exist.
    pub fn remove(&mut self, number: u64) {
        let (key, offset) = (number / BLOCK_LENGTH, number % BLOCK_LENGTH);
        let block = Arc::make_mut(self.blocks.get_mut(&key).expect("the page exists"));
        block.pages.remove(find_rank(block.page_mask, offset).expect("the page exists"));
        block.page_mask &= !(1 << offset);
        self.page_count -= 1;
        if block.pages.is_empty() {
            self.blocks.remove(&key);
        } else if block.pages.len() * 4 <= block.pages.capacity() {
            block.pages.shrink_to_fit();
        }
    }

    /// Iterates over the pages whose number is at least `start`, in order.
    pub fn iter_from(&self, start: u64) -> impl Iterator<Item = (u64, &P)> {
        self.blocks.range(start / BLOCK_LENGTH..).flat_map(move |(key, block)| {
            let first_number = key * BLOCK_LENGTH;
            let page_mask = block.page_mask & u64::MAX << start.saturating_sub(first_number);
            let pages = &block.pages[block.pages.len() - page_mask.count_ones() as usize..];
            iterate_bits(page_mask).map(move |offset| first_number + offset).zip(pages)
        })
    }
}
