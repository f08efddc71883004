//! The strings that clients have reported, by the digest that stands for them in match keys.

use std::collections::BTreeMap;
use std::mem;

use tuplelog_protocol::key::{StringDigest, StringTable};

/// Two generations of the longest strings take 32 MiB.
const MAX_GENERATION_LENGTH: usize = 1 << 16;

/// A cache for display only. It drops the strings that were not reported for a whole generation.
#[derive(Default)]
pub(super) struct LongStringCache {
    current: BTreeMap<StringDigest, String>,
    previous: BTreeMap<StringDigest, String>,
}

impl LongStringCache {
    pub fn insert_strings(&mut self, strings: Vec<String>) {
        if self.current.len() >= MAX_GENERATION_LENGTH {
            self.previous = mem::take(&mut self.current);
        }
        self.current.extend(strings.into_iter().map(|text| (StringDigest::new(&text), text)));
    }

    pub fn resolve_digests(&self, digests: &[StringDigest]) -> StringTable {
        let resolve_digest = |digest: &StringDigest| {
            Some((*digest, self.current.get(digest).or_else(|| self.previous.get(digest))?.clone()))
        };
        digests.iter().filter_map(resolve_digest).collect()
    }
}
