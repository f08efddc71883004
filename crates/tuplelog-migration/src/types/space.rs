//! Spaces.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::SpaceId;

/// Replaces the default routing key of the tuples whose first field is `tag`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDeclaration {
    /// The first field of the tuples.
    pub tag: String,
    /// The indexes of the fields that choose the shard. With none, the tag stays on one shard.
    pub field_indexes: Vec<u8>,
}

/// The limits of a space. They can be changed, and apply from the next `open`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceLimits {
    /// A checkpoint is due when replaying the calls since the last one would take about this long.
    pub replay_budget: Duration,
    /// The most bytes that the determinants of one process may pin.
    pub retention_limit_bytes: u64,
}

/// What the creator of a space chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceSettings {
    /// Routing keys that differ from the default.
    pub key_declarations: Vec<KeyDeclaration>,
    /// An encoded tuple that is larger than this is stored on the chunk shards.
    pub chunk_threshold_bytes: u32,
    /// The initial limits.
    pub limits: SpaceLimits,
}

/// A space. It uses the shards that existed when it was created, so its keys never move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The id of the space.
    pub id: SpaceId,
    /// The name of the space.
    pub name: String,
    /// The space uses the tuple shards with a lower number than this.
    pub tuple_shard_count: u32,
    /// The space uses the chunk shards with a lower number than this.
    pub chunk_shard_count: u32,
    /// The number of tuple shards that one tag spreads over, at most `tuple_shard_count`.
    pub tag_spread: u32,
    /// What its creator chose.
    pub settings: SpaceSettings,
    /// Whether the key of an array omits its order where both orders are the same bytes. It is false
    /// for a space that an earlier format created, whose keys and logs have that order.
    #[serde(with = "AddedIn::<4>")]
    pub ignores_vector_order: bool,
    /// Whether the tuples of a batch for one shard are never split into several calls. It is false for
    /// a space that an earlier format created, whose logs have those calls. It also selects
    /// version 4 of the collectives.
    #[serde(with = "AddedIn::<5>")]
    pub has_atomic_long_batches: bool,
}
