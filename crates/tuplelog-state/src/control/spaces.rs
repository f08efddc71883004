//! Spaces.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::{ControlResponse, SpaceTableVersion};
use tuplelog_protocol::ids::{Digest, JobId, ProcessId, SpaceId};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::space::{Space, SpaceLimits, SpaceSettings, SpaceVersion};

use super::ControlState;
use super::names::NameIndex;
use super::table::{Diff, IdRanges, Table};
use super::workers::WorkerState;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct Spaces {
    pub(super) last_id: SpaceId,
    pub(super) records: Table<SpaceId, SpaceRecord>,
    pub(super) ids: Table<String, SpaceId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub(super) struct SpaceRecord {
    pub space: Space,
    pub process_ids: IdRanges,
    /// False for a space that format 1 or 2 created, and for its copies.
    pub is_of_format_3: bool,
    /// The one member list of each group name of the processes that have no memberships.
    pub legacy_group_digests: Table<(Option<JobId>, String), Digest>,
    /// Whether it is the target of a branch that has no job yet. Nothing else may use it until then.
    pub is_reserved: bool,
    pub names: NameIndex,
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
                "space {name:?} is an incomplete copy; wait for its `job branch` or `space upgrade`, \
                 or delete it"
            )));
        }
        Ok(())
    }

    /// Refuses a new job in the space `name` if its keys have the order of vectors.
    pub fn check_version(&self, name: &str) -> Result<(), Refusal> {
        if self
            .find_id(name)
            .is_some_and(|id| self.records[&id].space.version < SpaceVersion::Format4)
        {
            return Err(Refusal::Invalid(format!(
                "space {name:?} is from before release 0.3.0, and only completes its jobs; use \
                 another space, or copy this one with `tuplelog space upgrade`"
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
pub(super) fn iterate_ids(ranges: &IdRanges, after: ProcessId) -> impl Iterator<Item = ProcessId> {
    let first = after.0.saturating_add(1);
    ranges.iter().flat_map(move |range| range.start.max(first)..range.end).map(ProcessId)
}

impl ControlState {
    /// Refuses the name of an incomplete copy, whose contents a reader would take for the whole space.
    pub fn check_space_is_complete(&self, name: &str) -> Result<(), Refusal> {
        self.tables.spaces.check_unreserved(name)
    }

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
            checkpoint_shard_count: cluster_settings.checkpoint_shard_count,
            tag_spread: choose_tag_spread(cluster_settings.tuple_shard_count),
            settings,
            version: SpaceVersion::default(),
        };
        let process_ids = IdRanges::default();
        let record = SpaceRecord {
            space,
            process_ids,
            is_of_format_3: true,
            legacy_group_digests: Table::default(),
            is_reserved: false,
            names: NameIndex::default(),
        };
        spaces.records.insert(id, record);
        Ok(id)
    }

    pub(super) fn create_space(
        &mut self,
        name: String,
        settings: SpaceSettings,
        version: SpaceTableVersion,
    ) -> Result<ControlResponse, Refusal> {
        if self.tables.spaces.may_have_deleted(&name, version) {
            return Ok(ControlResponse::SpacesChanged(self.tables.spaces.get_version()));
        }
        self.check_space_is_complete(&name)?;
        let space = self.get_or_create_space(name, settings)?;
        Ok(ControlResponse::Spaces(vec![self.tables.spaces.records[&space].space.clone()]))
    }

    /// Refuses the deletion of a space with a job that has not ended.
    pub(super) fn check_space_is_idle(&self, space: SpaceId) -> Result<(), Refusal> {
        let mut jobs = self.tables.jobs.records.iter();
        match jobs.find(|(_, job)| job.space == space && !job.has_ended()) {
            Some((job, _)) => Err(Refusal::Invalid(format!(
                "job {job} in space {:?} is running or can be resumed; cancel it, or pass --force",
                self.tables.spaces.records[&space].space.name
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn delete_space(&mut self, space: SpaceId) -> Result<(), Refusal> {
        let spaces = &mut self.tables.spaces;
        let Some(record) = spaces.records.remove(&space) else {
            let was_deleted = (SpaceId(1)..=spaces.last_id).contains(&space);
            return if was_deleted { Ok(()) } else { Err(build_not_found(space)) };
        };
        spaces.ids.remove(&record.space.name);
        for id in iterate_ids(&record.process_ids, ProcessId(0)) {
            if self.tables.workers.contains_key(&id) {
                self.unassign_worker(id, WorkerState::Stopped);
                self.tables.workers.remove(&id);
            }
        }
        for id in iterate_ids(&record.process_ids, ProcessId(0)) {
            self.tables.logs.remove(&id);
            self.tables.finished.remove(&id);
        }
        let jobs = self.tables.jobs.records.iter().filter(|(_, job)| job.space == space);
        for job in Vec::from_iter(jobs.map(|(&id, _)| id)) {
            self.announce_spares(job);
        }
        self.tables.jobs.delete_jobs_of(space);
        self.tables.cluster.advance_map_version();
        self.tables.feed.publish_deletion(space, &record.process_ids);
        Ok(())
    }
}
