//! The tuples of the workloads, and the checks of their contents and of their delivery.
//!
//! Every tuple is an item `(tag, key, id, payload)`. Its id is unique in the run and determines its
//! payload, so any process can check any item without knowing who put it.

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tuplelog::{ANY, Template, Tuple, Value, template, tuple};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One tag spreads over a limited number of shards, so the keys are divided among several.
pub const TAGS: [&str; 8] = ["u", "v", "w", "heat", "salt", "ice", "wind", "tide"];

/// Returns the tag of the items with `key`.
pub fn get_tag(key: i64) -> &'static str {
    TAGS[key as usize % TAGS.len()]
}

/// Returns the length of the payload of `item`, without checking it.
pub fn get_payload_length(item: &Tuple) -> usize {
    item.0.last().map_or(0, Value::content_length)
}

/// Returns a hash of `values` that differs for each `seed`.
pub fn hash_values(seed: u64, values: [u64; 3]) -> u64 {
    xxh3_64_with_seed(values.map(u64::to_le_bytes).as_flattened(), seed)
}

/// Returns word `index` of the pseudorandom stream `seed`. Words are independent of each other, so
/// that loops over them pipeline.
fn generate_word(seed: u64, index: usize) -> [u8; 8] {
    let counter = seed.wrapping_add((index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let product = u128::from(counter) * u128::from(counter ^ 0x6a09_e667_f3bc_c909);
    (product as u64 ^ (product >> 64) as u64).to_le_bytes()
}

/// Returns the first `length` bytes of the stream `seed`. They do not compress.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fill_bytes(seed, &mut bytes);
    bytes
}

/// Overwrites `bytes` with the start of the stream `seed`.
pub fn fill_bytes(seed: u64, bytes: &mut [u8]) {
    let (words, tail) = bytes.as_chunks_mut::<8>();
    words.iter_mut().enumerate().for_each(|(index, word)| *word = generate_word(seed, index));
    tail.copy_from_slice(&generate_word(seed, words.len())[..tail.len()]);
}

/// Returns whether `bytes` are the start of the stream `seed`.
pub fn is_generated(seed: u64, bytes: &[u8]) -> bool {
    let (words, tail) = bytes.as_chunks::<8>();
    words.iter().enumerate().all(|(index, word)| *word == generate_word(seed, index))
        && generate_word(seed, words.len()).starts_with(tail)
}

/// The size and the sum of the hashes of a multiset of items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Tally {
    count: u64,
    hash_sum: u64,
}

impl Tally {
    fn add_items(&mut self, count: u64, hash_sum: u64) {
        self.count += count;
        self.hash_sum = self.hash_sum.wrapping_add(hash_sum);
    }
}

/// Creates and checks items, and keeps a fixed-size summary of those that were put and taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    seed: u64,
    put: Tally,
    taken: Tally,
}

impl Ledger {
    /// Creates an empty ledger for the items of the run with `seed`.
    pub fn new(seed: u64) -> Self {
        Self { seed, put: Tally::default(), taken: Tally::default() }
    }

    /// Returns the number of items that were created.
    pub fn get_put_count(&self) -> u64 {
        self.put.count
    }

    /// Returns a new item, which the caller must put.
    pub fn create_item(&mut self, key: i64, id: i64, length: usize) -> Tuple {
        let hash = self.hash_item(key, id, length);
        self.put.add_items(1, hash);
        tuple![get_tag(key), key, id, generate_bytes(hash, length)]
    }

    /// Checks that `item` matches `selector` and is intact.
    pub fn check_read(&self, selector: Selector, item: &Tuple) -> Result<()> {
        self.check_item(selector, item).map(drop)
    }

    /// Does what [`Self::check_read`] does, and counts `item` as taken.
    pub fn check_taken(&mut self, selector: Selector, item: &Tuple) -> Result<()> {
        let hash = self.check_item(selector, item)?;
        self.taken.add_items(1, hash);
        Ok(())
    }

    /// Adds the items of another process.
    pub fn merge_ledger(&mut self, other: &Self) {
        self.put.add_items(other.put.count, other.put.hash_sum);
        self.taken.add_items(other.taken.count, other.taken.hash_sum);
    }

    /// Checks that each item that was put was taken exactly once, and that no other was.
    pub fn check_balance(&self) -> Result<()> {
        let (put_count, taken_count) = (self.put.count, self.taken.count);
        ensure!(put_count == taken_count, "{put_count} items were put and {taken_count} taken");
        ensure!(self.put == self.taken, "the {put_count} items taken are not those that were put");
        Ok(())
    }

    fn hash_item(&self, key: i64, id: i64, length: usize) -> u64 {
        hash_values(self.seed, [key as u64, id as u64, length as u64])
    }

    fn check_item(&self, selector: Selector, item: &Tuple) -> Result<u64> {
        let (key, id, payload) = (item.get_int(1)?, item.get_int(2)?, item.get_bytes(3)?);
        let is_selected = item.get_str(0)? == get_tag(key) && selector.is_match(key, id);
        ensure!(is_selected, "{item} was returned for {}", selector.to_template());
        let hash = self.hash_item(key, id, payload.len());
        ensure!(is_generated(hash, payload), "the payload of {item} is corrupt");
        Ok(hash)
    }
}

/// Which items a take or a read asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selector {
    /// Those with this key, which are on one shard.
    Key(i64),
    /// Those with the same tag as this key, which is a scatter.
    TagOf(i64),
    /// The one with this id, among those with the same tag as the key that equals the id.
    TagAndId(i64),
    /// The one with this id, on any shard.
    Id(i64),
}

impl Selector {
    /// Returns the template that matches the selected items.
    pub fn to_template(self) -> Template {
        match self {
            Self::Key(key) => template![get_tag(key), key, ANY, ANY],
            Self::TagOf(key) => template![get_tag(key), ANY, ANY, ANY],
            Self::TagAndId(id) => template![get_tag(id), ANY, id, ANY],
            Self::Id(id) => template![ANY, ANY, id, ANY],
        }
    }

    fn is_match(self, item_key: i64, item_id: i64) -> bool {
        match self {
            Self::Key(key) => item_key == key,
            Self::TagOf(key) => get_tag(item_key) == get_tag(key),
            Self::TagAndId(id) | Self::Id(id) => item_id == id,
        }
    }
}

/// The distribution of payload lengths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sizes {
    /// Always this many bytes.
    Fixed(usize),
    /// A bounded Pareto distribution from 1 KiB to 4 MiB, with a mean of 16 KiB.
    HeavyTailed,
}

impl Sizes {
    /// Returns a random length.
    pub fn draw_length(self, rng: &mut Rng) -> usize {
        match self {
            Self::Fixed(length) => length,
            Self::HeavyTailed => compute_pareto_quantile(rng.f64()),
        }
    }
}

fn compute_pareto_quantile(fraction: f64) -> usize {
    const SHAPE: f64 = 0.8172;
    (1024.0 * (1.0 - fraction * (1.0 - 4096f64.powf(-SHAPE))).powf(-1.0 / SHAPE)) as usize
}

/// The distribution of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum KeyDistribution {
    /// The exponent is 0.99, so the hottest of 10,000 keys gets about a tenth of the calls.
    Zipf,
    /// All keys are equally frequent.
    Uniform,
}

impl KeyDistribution {
    /// Returns a random key below `key_count`.
    pub fn draw_key(self, rng: &mut Rng, key_count: u32) -> i64 {
        match self {
            Self::Zipf => draw_zipf_key(rng, key_count),
            Self::Uniform => rng.i64(0..key_count.into()),
        }
    }
}

/// Returns a key below `key_count` from a Zipf distribution with exponent 0.99. Key 0 is the most
/// frequent. It inverts the integral of the density, so it needs no table in each worker.
fn draw_zipf_key(rng: &mut Rng, key_count: u32) -> i64 {
    const POWER: f64 = 1.0 - 0.99;
    let (low, high) = (0.5f64.powf(POWER), (f64::from(key_count) + 0.5).powf(POWER));
    let rank = (low + rng.f64() * (high - low)).powf(1.0 / POWER).round() as i64;
    rank.clamp(1, key_count.into()) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_tailed_sizes_span_1_kib_to_4_mib_with_a_16_kib_mean() {
        let count = 1_000_000;
        let quantiles = (0..count).map(|i| compute_pareto_quantile((i as f64 + 0.5) / 1e6));
        let mean = quantiles.sum::<usize>() / count;
        assert!(mean.abs_diff(16 << 10) < 100, "the mean is {mean}");
        assert_eq!(compute_pareto_quantile(0.0), 1024);
        assert!(compute_pareto_quantile(1.0).abs_diff(4 << 20) <= 1);
    }

    #[test]
    fn zipf_frequency_is_inverse_to_rank() {
        let mut rng = Rng::with_seed(1);
        let mut counts = [0.0; 1000];
        (0..1_000_000).for_each(|_| counts[draw_zipf_key(&mut rng, 1000) as usize] += 1.0);
        assert!((9.0..12.0).contains(&(counts[0] / counts[9])));
        assert!((8.5..11.0).contains(&(counts[9] / counts[99])));
    }

    #[test]
    fn any_changed_byte_is_detected() {
        for index in 0..21 {
            let mut bytes = generate_bytes(7, 21);
            assert!(is_generated(7, &bytes));
            bytes[index] ^= 1;
            assert!(!is_generated(7, &bytes));
        }
    }

    #[test]
    fn truncated_or_mismatched_item_is_refused() {
        let mut ledger = Ledger::new(1);
        let item = ledger.create_item(3, 9, 64);
        assert!(ledger.check_read(Selector::Key(3), &item).is_ok());
        assert!(ledger.check_read(Selector::Key(4), &item).is_err());
        let truncated = tuple![get_tag(3), 3, 9, item.get_bytes(3).unwrap().slice(..32)];
        assert!(ledger.check_read(Selector::Key(3), &truncated).is_err());
    }

    #[test]
    fn balance_detects_loss_and_a_duplicate_that_hides_it() {
        let mut producer = Ledger::new(1);
        let items = [0, 1].map(|id| producer.create_item(0, id, 8));
        let check_takes = |indexes: &[usize]| {
            let mut consumer = Ledger::new(1);
            for &index in indexes {
                consumer.check_taken(Selector::Key(0), &items[index]).unwrap();
            }
            consumer.merge_ledger(&producer);
            consumer.check_balance()
        };
        assert!(check_takes(&[1, 0]).is_ok());
        assert!(check_takes(&[0]).is_err());
        assert!(check_takes(&[0, 0]).is_err());
    }
}
