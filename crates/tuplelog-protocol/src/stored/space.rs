//! Spaces, and the routing of their tuples and templates to shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::format::AddedIn;
use crate::ids::{ProcessId, ShardId, SpaceId};
use crate::key::{FieldKey, Fields, TemplateKey, TupleKey};
use crate::stored::chunk::CheckpointShards;
use crate::tuple::Tuple;
use crate::value::{FieldType, Value};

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
    /// How often the workers of agents save and flush checkpoints.
    #[serde(with = "AddedIn::<9>")]
    pub schedule: ScheduleLimits,
}

/// The limits from which the schedule of peer checkpoints follows (R30).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleLimits {
    /// The longest download and replay after the loss of a machine, if the link and the cost allow it.
    pub recovery_target: Duration,
    /// The longest time between a commit and the next flush.
    pub max_flush_age: Duration,
}

impl Default for ScheduleLimits {
    fn default() -> Self {
        Self { recovery_target: Duration::from_secs(4), max_flush_age: Duration::from_mins(5) }
    }
}

impl Default for SpaceLimits {
    fn default() -> Self {
        Self {
            replay_budget: Duration::from_secs(30),
            retention_limit_bytes: 64 << 30,
            schedule: ScheduleLimits::default(),
        }
    }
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

impl Default for SpaceSettings {
    fn default() -> Self {
        Self {
            key_declarations: Vec::new(),
            chunk_threshold_bytes: 32 << 10,
            limits: SpaceLimits::default(),
        }
    }
}

/// The rules that the stored keys and logs of a space follow, named after the control format that
/// created it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceVersion {
    /// Formats 1 to 3, before release 0.3.0. The key of an array has its order even where both orders
    /// are the same bytes, and a logged batch may be split anywhere.
    Format3,
    /// Release 0.3.0. A logged batch may be split within a shard, and collectives have version 3.
    Format4,
    /// Releases 0.4.0 to 0.7.0, and format 9. Collectives have version 4.
    Format5,
    /// Every later release.
    #[default]
    Format10,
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
    /// What the release that created it has fixed.
    pub version: SpaceVersion,
    /// The space uses the checkpoint shards with a lower number than this. With 0, its checkpoints are
    /// on its chunk shards.
    #[serde(with = "AddedIn::<9>")]
    pub checkpoint_shard_count: u32,
}

impl Space {
    /// Iterates over the tuple, chunk and checkpoint shards of the space.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let tuple_shards = (0..self.tuple_shard_count).map(ShardId::tuple);
        let chunk_shards = (0..self.chunk_shard_count).map(ShardId::chunk);
        tuple_shards
            .chain(chunk_shards)
            .chain((0..self.checkpoint_shard_count).map(ShardId::checkpoint))
    }

    /// Returns the shards that store the checkpoints of the space.
    pub fn get_checkpoint_shards(&self) -> CheckpointShards {
        CheckpointShards::select(self.chunk_shard_count, self.checkpoint_shard_count)
    }

    /// Returns the shard that logs the `record` values and the empty scatter results of `process`.
    pub fn get_home_shard(&self, process: ProcessId) -> ShardId {
        ShardId::tuple((process.0 % u64::from(self.tuple_shard_count)) as u32)
    }
}

/// The shards that can hold a match of a template: a run of consecutive numbers that may wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidates {
    first: u32,
    count: u32,
    shard_count: u32,
}

impl Candidates {
    /// Returns the shard of a keyed template, or `None` if the template is a scatter.
    pub fn get_only_shard(self) -> Option<ShardId> {
        (self.count == 1).then(|| ShardId::tuple(self.first))
    }

    /// Iterates over the shards, in the same order on every client.
    pub fn shards(self) -> impl ExactSizeIterator<Item = ShardId> + Clone {
        (0..self.count).map(move |offset| ShardId::tuple((self.first + offset) % self.shard_count))
    }
}

/// Maps the keys of one space to its tuple shards.
#[derive(Clone, Debug)]
pub struct KeyRouting {
    shard_count: u32,
    tag_spread: u32,
    declarations: Vec<(TupleKey, Vec<u8>)>,
}

impl KeyRouting {
    /// Prepares the routing of `space`.
    pub fn new(space: &Space) -> Self {
        let declarations = space.settings.key_declarations.iter().map(|declaration| {
            let tag = Tuple(vec![Value::Str(declaration.tag.clone())]);
            (TupleKey::from(&tag), declaration.field_indexes.clone())
        });
        Self {
            shard_count: space.tuple_shard_count,
            tag_spread: space.tag_spread,
            declarations: declarations.collect(),
        }
    }

    /// Returns the shard that holds the tuple with `key`.
    pub fn route_tuple(&self, key: &TupleKey) -> ShardId {
        ShardId::tuple(self.route_fields(key.fields()).first)
    }

    /// Returns every shard that can hold a match of `template`.
    pub fn route_template(&self, template: &TemplateKey) -> Candidates {
        self.route_fields(template.fields())
    }

    fn route_fields(&self, fields: Fields<'_>) -> Candidates {
        let shard_count = self.shard_count;
        let field_count = fields.clone().count();
        let tag = fields.clone().next().expect("a key has at least one field");
        let Some(tag_hash) = hash_routing_field(field_count as u64, tag) else {
            return Candidates { first: 0, count: shard_count, shard_count };
        };
        let first = (tag_hash % u64::from(shard_count)) as u32;
        let key_hash = self
            .get_key_field_indexes(tag, field_count)
            .iter()
            .filter_map(|&index| fields.clone().nth(usize::from(index)))
            .try_fold(tag_hash, hash_routing_field);
        match key_hash {
            Some(key_hash) => {
                // The low bits of `tag_hash` chose `first`, and `key_hash` may equal it.
                let offset = ((key_hash >> 32) % u64::from(self.tag_spread)) as u32;
                Candidates { first: (first + offset) % shard_count, count: 1, shard_count }
            }
            None => Candidates { first, count: self.tag_spread, shard_count },
        }
    }

    fn get_key_field_indexes(&self, tag: FieldKey<'_>, field_count: usize) -> &[u8] {
        match self.declarations.iter().find(|(key, _)| key.as_bytes() == tag.as_bytes()) {
            Some((_, field_indexes)) => field_indexes,
            None if field_count > 2 => &[1],
            None => &[],
        }
    }
}

/// Mixes `field` into `hash` if it is an int or a string. Returns `None` for a wildcard that accepts
/// either, because its matches have different hashes.
fn hash_routing_field(hash: u64, field: FieldKey<'_>) -> Option<u64> {
    match field.field_type()? {
        FieldType::Int | FieldType::Str => {
            field.is_bound().then(|| xxh3_64_with_seed(field.as_bytes(), hash))
        }
        _ => Some(hash),
    }
}
