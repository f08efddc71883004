//! The assignment of shards to the engines of a store.

use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{ShardId, ShardKind};

/// One of the directories that hold the logs of a store. The data directory is 0.
pub type DriveIndex = usize;

/// An engine within its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EngineId {
    /// The kind of its shards.
    pub kind: ShardKind,
    /// Dense from 0 within each kind.
    pub number: u32,
}

impl fmt::Display for EngineId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.kind, self.number)
    }
}

/// How many engines a store has. It never changes, because a replica stays in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineLayout {
    /// The number of engines for tuple shards.
    pub tuple_engine_count: NonZeroU32,
    /// The number of engines for chunk shards.
    pub chunk_engine_count: NonZeroU32,
}

impl EngineLayout {
    /// Iterates over the engines, in the order of [`Self::get_index`].
    pub fn engines(self) -> impl Iterator<Item = EngineId> {
        ShardKind::ALL.into_iter().flat_map(move |kind| {
            (0..self.count_engines(kind)).map(move |number| EngineId { kind, number })
        })
    }

    /// Returns the engine that hosts the replica of `shard`, if the store has one.
    pub fn get_engine(self, shard: ShardId) -> EngineId {
        EngineId { kind: shard.kind, number: shard.number % self.count_engines(shard.kind) }
    }

    /// Returns the position of the engine of `shard` in [`Self::engines`].
    pub fn get_index(self, shard: ShardId) -> usize {
        let first_index = match shard.kind {
            ShardKind::Control => 0,
            ShardKind::Tuple => 1,
            ShardKind::Chunk => 1 + self.tuple_engine_count.get(),
        };
        (first_index + self.get_engine(shard).number) as usize
    }

    /// Returns the number of engines for shards of `kind`.
    pub fn count_engines(self, kind: ShardKind) -> u32 {
        match kind {
            ShardKind::Control => 1,
            ShardKind::Tuple => self.tuple_engine_count.get(),
            ShardKind::Chunk => self.chunk_engine_count.get(),
        }
    }
}
