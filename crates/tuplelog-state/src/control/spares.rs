//! The spares that agents keep. A spare has no process and no slot, so the state only says which are needed.

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::job::{JobState, SpareGroup};
use tuplelog_protocol::limits::MAX_FRAME_BYTES;

use super::workers::{LaunchSource, Worker};
use super::{Agent, ControlState};

/// The scheduler leaves a quarter of the frame of an assignment list free.
const MAX_SPARE_LIST_BYTES: usize = MAX_FRAME_BYTES / 8;

impl ControlState {
    /// Returns whether `worker` is a member of a group with spares.
    pub(super) fn has_spares(&self, worker: &Worker) -> bool {
        let LaunchSource::Group { group_index, .. } = worker.launch else { return false };
        self.tables.jobs.records[&worker.job].groups[group_index].spare_count > 0
    }

    /// Lists the spares of `agent`, oldest job first, and no more than it has slots. A group has spares from
    /// the open that pins its program until its job stops running, so a program that cannot open has none.
    pub fn list_spare_groups(&self, agent: &Agent) -> Vec<SpareGroup> {
        let descriptor = &agent.descriptor;
        let capacity = descriptor.slot_count.saturating_add(descriptor.spare_slot_count);
        let mut remaining_count = if agent.is_usable() { capacity } else { 0 };
        let (mut spare_groups, mut list_bytes) = (Vec::new(), 0);
        let jobs = self.tables.jobs.records.iter();
        for (&id, job) in jobs.filter(|(_, job)| job.state == JobState::Running) {
            for (index, group) in job.groups.iter().enumerate() {
                let spare_count = group.spare_count.min(remaining_count);
                if spare_count == 0 || !job.programs.contains_key(&Some(index)) {
                    continue;
                }
                list_bytes += codec::measure_encoded_length(&(group, &*job.context));
                if list_bytes > MAX_SPARE_LIST_BYTES {
                    return spare_groups;
                }
                remaining_count -= spare_count;
                let mut group = group.clone();
                group.spare_count = spare_count;
                let space = self.tables.spaces.records[&job.space].space.name.clone();
                spare_groups.push(SpareGroup {
                    job: id,
                    resume_count: job.resume_count,
                    space,
                    group,
                });
            }
        }
        spare_groups
    }

    /// Sends every agent its list, if `job` has spares. Must accompany each change of those.
    pub(super) fn announce_spares(&mut self, job: JobId) {
        if self.tables.jobs.records[&job].groups.iter().any(|group| group.spare_count > 0) {
            for agent in Vec::from_iter(self.agents().keys().copied()) {
                self.tables.agents.advance_list_version(agent);
            }
        }
    }
}
