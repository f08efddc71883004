//! Seeded random values of any type, and mutations of their encodings.

use std::ops::Range;

use bytes::Bytes;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{template, tuple};

use crate::generator::{EnumDefinition, Generator, Source};

/// Returns the seeds of a fuzz test: `default_count` from 0 on, or the range in `TUPLELOG_FUZZ_SEEDS`, such as `0..9000`.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("TUPLELOG_FUZZ_SEEDS") else { return 0..default_count };
    let bounds =
        text.split_once("..").and_then(|(start, end)| start.parse().ok().zip(end.parse().ok()));
    let (start, end) = bounds.expect("TUPLELOG_FUZZ_SEEDS has the form START..END");
    start..end
}

/// Draws the fields of a value from small domains, so that independent values refer to each other.
pub struct Fuzzer {
    /// The only source of randomness.
    pub random: fastrand::Rng,
    /// The usual numbers.
    pub numbers: Vec<u64>,
    /// The share of the numbers that are near a power of two or the limit of their type instead.
    pub boundary_percent: u8,
    /// The strings.
    pub strings: Vec<String>,
    /// The payloads and match keys.
    pub byte_strings: Vec<Payload>,
    /// The enum and the variant of each choice in the last generated value, in the order of its encoding.
    pub variants: Vec<(&'static str, &'static str)>,
}

impl Fuzzer {
    /// Creates one with the default domains.
    pub fn new(seed: u64) -> Self {
        let tuple_keys = [tuple!["a"], tuple!["a", 1], tuple!["b", 2], tuple![1, "b".repeat(40)]]
            .map(|tuple| TupleKey::from(&tuple).as_bytes().to_vec());
        let template_keys = [template!["a", ANY], template![ANY, ANY]]
            .map(|template| TemplateKey::from(&template).as_bytes().to_vec());
        let keys = tuple_keys.into_iter().chain(template_keys).chain([Vec::new()]);
        let strings = ["a", "a", "a", "b", "worker", "worker", "worker-0", "worker-1", "", "é\0"];
        Self {
            random: fastrand::Rng::with_seed(seed),
            numbers: vec![0, 1, 1, 1, 1, 2, 2, 3, 4],
            boundary_percent: 8,
            strings: strings.into_iter().map(String::from).chain(["é".repeat(63)]).collect(),
            byte_strings: keys.map(|key| Payload(key.into())).collect(),
            variants: Vec::new(),
        }
    }

    /// Returns a value that the `Deserialize` of `T` accepts.
    pub fn generate_value<T: DeserializeOwned>(&mut self) -> T {
        let mut last_error = None;
        for _ in 0..10_000 {
            let Self { numbers, boundary_percent, strings, byte_strings, .. } = &*self;
            let domains = (numbers, boundary_percent, strings, byte_strings);
            let input = codec::encode(&(self.random.clone().u64(..), domains));
            self.random.u64(..);
            match codec::decode::<RandomValue<T>>(&input) {
                Ok(RandomValue(value, variants)) => {
                    self.variants = variants;
                    return value;
                }
                Err(error) => last_error = Some(error),
            }
        }
        panic!("the domains have no valid value: {last_error:?}")
    }

    /// Returns `input` with a few changes. Most replace one LEB128 number by another, which keeps an encoding valid.
    pub fn mutate_bytes(&mut self, input: &[u8]) -> Bytes {
        let (mut bytes, random) = (input.to_vec(), &mut self.random);
        for _ in 0..random.choice([1, 1, 1, 2, 4]).unwrap_or(1) {
            let start = random.usize(..=bytes.len());
            let last_offset = bytes[start..].iter().position(|byte| byte & 0x80 == 0);
            let number_end = last_offset.map_or(start, |offset| start + offset + 1);
            let end = bytes.len().min(start + random.usize(..16));
            let max = random.choice([u32::MAX.into(), u64::MAX]).unwrap_or(0);
            let (range, replacement) = match random.u8(..12) {
                0..4 => (start..number_end, codec::encode(&draw_boundary(random, max)).to_vec()),
                4..8 => (start..number_end, vec![random.u8(..6)]),
                8 => (start..end, Vec::from_iter((start..end).map(|_| random.u8(..)))),
                9 => (start..end, vec![random.choice([0, u8::MAX]).unwrap_or(0); end - start]),
                10 => (start..start, bytes[start..end].to_vec()),
                _ => (start..if random.bool() { end } else { bytes.len() }, Vec::new()),
            };
            bytes.splice(range, replacement);
        }
        bytes.into()
    }
}

fn draw_boundary(random: &mut fastrand::Rng, max: u64) -> u64 {
    let limit = if random.bool() { max } else { (1 << random.u32(..=max.ilog2())) + 1 };
    limit.saturating_sub(random.choice([0, 0, 1, 2]).unwrap_or(0))
}

/// It is decoded from the inputs of a [`RandomSource`], because a [`Payload`] exists only within [`codec::decode`].
struct RandomValue<T>(T, Vec<(&'static str, &'static str)>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for RandomValue<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (seed, (numbers, boundary_percent, strings, byte_strings)) =
            Deserialize::deserialize(deserializer)?;
        let (random, variants) = (fastrand::Rng::with_seed(seed), Vec::new());
        let mut source =
            RandomSource { random, numbers, boundary_percent, strings, byte_strings, variants };
        let value = T::deserialize(&mut Generator(&mut source)).map_err(de::Error::custom)?;
        Ok(Self(value, source.variants))
    }
}

/// The fields of a [`Fuzzer`], for one value.
struct RandomSource<'de> {
    random: fastrand::Rng,
    numbers: Vec<u64>,
    boundary_percent: u8,
    strings: Vec<&'de str>,
    byte_strings: Vec<&'de [u8]>,
    variants: Vec<(&'static str, &'static str)>,
}

impl<'de> Source<'de> for RandomSource<'de> {
    fn choose_number(&mut self, max: u64) -> u64 {
        if self.random.u8(..100) < self.boundary_percent {
            return draw_boundary(&mut self.random, max);
        }
        self.numbers[self.random.usize(..self.numbers.len())].min(max)
    }

    fn choose_flag(&mut self) -> bool {
        self.random.bool()
    }

    fn choose_string(&mut self) -> String {
        self.strings[self.random.usize(..self.strings.len())].into()
    }

    fn choose_bytes(&mut self) -> &'de [u8] {
        self.byte_strings[self.random.usize(..self.byte_strings.len())]
    }

    fn choose_length(&mut self) -> usize {
        [0, 0, 1, 1, 1, 2, 3][self.random.usize(..7)]
    }

    fn choose_variant(&mut self, (name, variants): EnumDefinition) -> u32 {
        let index = self.random.usize(..variants.len());
        self.variants.push((name, variants[index]));
        index as u32
    }
}
