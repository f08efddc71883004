//! Spaces.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::SpaceTableVersion;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::space::{Space, SpaceLimits, SpaceSettings};

use super::ControlState;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spaces {
    pub(super) last_id: SpaceId,
    pub(super) records: BTreeMap<SpaceId, SpaceRecord>,
    pub(super) ids: BTreeMap<String, SpaceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SpaceRecord {
    pub space: Space,
    pub process_ids: RangeSet<u64>,
    /// False for a space that format 1 or 2 created.
    #[serde(with = "AddedIn::<3>")]
    pub is_of_format_3: bool,
    /// Whether it is the target of a branch that has no job yet. Nothing else may use it until then.
    #[serde(with = "AddedIn::<4>")]
    pub is_reserved: bool,
    /// For each name of a group that has formed outside a job, or that belongs to the space, the newest
    /// process at that time.
    #[serde(with = "AddedIn::<5>")]
    pub formed_groups: BTreeMap<String, ProcessId>,
}

impl Spaces {
    pub fn find_id(&self, name: &str) -> Option<SpaceId> {
        self.ids.get(name).copied()
    }

    pub fn get_version(&self) -> SpaceTableVersion {
        let deletion_count = self.last_id.0 - self.records.len() as u64;
        SpaceTableVersion { last_space: self.last_id, deletion_count }
    }

    /// Returns false if no space called `name` was deleted after `version`. Deleted names are not
    /// kept, so any deletion counts, unless the space of that name already existed at `version`.
    /// That exception keeps the deletions of other spaces from delaying a recovery.
    pub fn may_have_deleted(&self, name: &str, version: SpaceTableVersion) -> bool {
        self.get_version().deletion_count != version.deletion_count
            && self.find_id(name).is_none_or(|id| id > version.last_space)
    }

    /// Refuses the use of the space `name` while a branch is copied to it.
    pub fn check_unreserved(&self, name: &str) -> Result<(), Refusal> {
        if self.find_id(name).is_some_and(|id| self.records[&id].is_reserved) {
            return Err(Refusal::Invalid(format!(
                "space {name:?} is an incomplete copy; wait for its `job branch`, or delete it"
            )));
        }
        Ok(())
    }

    pub fn get(&self, space: SpaceId) -> Result<&SpaceRecord, Refusal> {
        self.records.get(&space).ok_or_else(|| build_not_found(space))
    }

    pub fn get_mut(&mut self, space: SpaceId) -> Result<&mut SpaceRecord, Refusal> {
        self.records.get_mut(&space).ok_or_else(|| build_not_found(space))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Space> {
        self.records.values().map(|record| &record.space)
    }

    pub fn set_limits(&mut self, space: SpaceId, limits: SpaceLimits) -> Result<(), Refusal> {
        self.get_mut(space)?.space.settings.limits = limits;
        Ok(())
    }
}

fn build_not_found(space: SpaceId) -> Refusal {
    Refusal::NotFound(format!("no space has the id {space}"))
}

/// The shards of one tag bound its throughput, and a few tags that each cover part of the shards
/// load them unevenly. But a scatter watches every shard of its tag, so beyond 64 shards the spread
/// grows slower than the cluster.
fn choose_tag_spread(tuple_shard_count: u32) -> u32 {
    (tuple_shard_count / 8).max(64).min(tuple_shard_count)
}

/// Iterates over the ids in `ranges` that are higher than `after`.
pub(super) fn iterate_ids(
    ranges: &RangeSet<u64>,
    after: ProcessId,
) -> impl Iterator<Item = ProcessId> {
    let first = after.0.saturating_add(1);
    ranges.iter().flat_map(move |range| range.start.max(first)..range.end).map(ProcessId)
}

impl ControlState {
    pub(super) fn get_or_create_space(
        &mut self,
        name: String,
        settings: SpaceSettings,
    ) -> Result<SpaceId, Refusal> {
        let (spaces, cluster) = (&mut self.tables.spaces, &self.tables.cluster);
        if let Some(id) = spaces.find_id(&name) {
            return Ok(id);
        }
        let cluster_settings = cluster.settings().filter(|_| cluster.is_initialized());
        let cluster_settings = cluster_settings.ok_or(Refusal::Busy(BusyCause::Initializing))?;
        let id = spaces.last_id.next();
        spaces.last_id = id;
        spaces.ids.insert(name.clone(), id);
        let space = Space {
            id,
            name,
            tuple_shard_count: cluster_settings.tuple_shard_count,
            chunk_shard_count: cluster_settings.chunk_shard_count,
            tag_spread: choose_tag_spread(cluster_settings.tuple_shard_count),
            settings,
            ignores_vector_order: self.format >= 4,
            has_atomic_long_batches: self.format >= 5,
        };
        let process_ids = RangeSet::new();
        let record = SpaceRecord {
            space,
            process_ids,
            is_of_format_3: true,
            is_reserved: false,
            formed_groups: BTreeMap::new(),
        };
        spaces.records.insert(id, record);
        Ok(id)
    }

    pub(super) fn delete_space(&mut self, space: SpaceId) -> Result<(), Refusal> {
        let spaces = &mut self.tables.spaces;
        let Some(record) = spaces.records.remove(&space) else {
            let was_deleted = (SpaceId(1)..=spaces.last_id).contains(&space);
            return if was_deleted { Ok(()) } else { Err(build_not_found(space)) };
        };
        spaces.ids.remove(&record.space.name);
        if self.format >= 7 {
            self.transfer_jobs_to_ancestors(&record.space);
        }
        let mut unfinished = Vec::new();
        for id in iterate_ids(&record.process_ids, ProcessId(0)) {
            self.unassign_process(id);
            if self.tables.processes.remove(&id).is_some_and(|process| !process.is_finished()) {
                unfinished.push(id);
            }
        }
        self.tables.finished.remove_space(space);
        self.process_ids.remove(&space);
        self.tables.jobs.delete_jobs_of(space);
        self.tables.cluster.advance_map_version();
        self.tables.feed.publish_deletion(
            space,
            &unfinished.into_iter().map(super::feed::get_id_range).collect(),
        );
        Ok(())
    }
}
