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
    /// The number of engines for checkpoint shards. Without any, the chunk engines host those. The
    /// checksum of an earlier `store.json` covers no such field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_engine_count: Option<NonZeroU32>,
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
        let kind = match shard.kind {
            ShardKind::Checkpoint if self.checkpoint_engine_count.is_none() => ShardKind::Chunk,
            kind => kind,
        };
        EngineId { kind, number: shard.number % self.count_engines(kind) }
    }

    /// Returns the position of the engine of `shard` in [`Self::engines`].
    pub fn get_index(self, shard: ShardId) -> usize {
        let EngineId { kind, number } = self.get_engine(shard);
        let earlier_kinds = &ShardKind::ALL[..kind as usize];
        (earlier_kinds.iter().map(|kind| self.count_engines(*kind)).sum::<u32>() + number) as usize
    }

    /// Returns the number of engines for shards of `kind`.
    pub fn count_engines(self, kind: ShardKind) -> u32 {
        match kind {
            ShardKind::Control => 1,
            ShardKind::Tuple => self.tuple_engine_count.get(),
            ShardKind::Chunk => self.chunk_engine_count.get(),
            ShardKind::Checkpoint => self.checkpoint_engine_count.map_or(0, NonZeroU32::get),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_shards_have_their_own_engines_or_else_share_the_chunk_engines() {
        for (checkpoint_engine_count, expected) in [(2, "checkpoint-1"), (0, "chunk-2")] {
            let layout = EngineLayout {
                tuple_engine_count: NonZeroU32::new(2).unwrap(),
                chunk_engine_count: NonZeroU32::new(3).unwrap(),
                checkpoint_engine_count: NonZeroU32::new(checkpoint_engine_count),
            };
            assert_eq!(layout.get_engine(ShardId::checkpoint(5)).to_string(), expected);
            for shard in ShardKind::ALL.map(|kind| ShardId { kind, number: 5 }) {
                assert_eq!(
                    layout.engines().nth(layout.get_index(shard)),
                    Some(layout.get_engine(shard))
                );
            }
        }
    }
}
