//! Compact ordered collections for the state of a replica. The maps have copy-on-write pages, so that
//! a snapshot copies one pointer per page. It also has the prefetches with which other crates hide cache misses.
//!
//! This crate depends on no other tuplelog crate.

mod encoding;
mod id_map;
mod packed_set;
mod paged_map;
mod persistent_map;
mod prefetch;
mod set_loader;

pub use id_map::{DecodedIdMapChanges, IdMap, IdMapChanges};
pub use packed_set::PackedSet;
pub use paged_map::PagedMap;
pub use persistent_map::{MapRange, PersistentMap};
pub use prefetch::{prefetch_address, prefetch_queue, prefetch_value};
pub use set_loader::SetLoader;
