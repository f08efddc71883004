//! Agents, their free slots, and the processes that wait for one.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::Refusal;
use crate::types::control::AgentChange;
use crate::types::job::{AgentDescriptor, AssignmentId};
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::{AddedIn, RemovedIn};
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};

use super::ControlState;

/// A registered agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agent {
    /// Its identity and capacity.
    pub descriptor: AgentDescriptor,
    /// Whether its lease has expired.
    pub is_lost: bool,
    /// The version of its assignment list.
    pub list_version: u64,
    /// The assigned processes, each with the encoded size of its assignment.
    pub processes: BTreeMap<ProcessId, usize>,
    /// The same for the processes whose standby it runs.
    #[serde(with = "AddedIn::<2>")]
    pub standbys: BTreeMap<ProcessId, usize>,
    pub list_bytes: usize,
    /// The number of agents that its rack had before it.
    pub index_in_rack: u64,
    /// Whether an operator has drained it.
    #[serde(with = "AddedIn::<2>")]
    pub is_draining: bool,
    #[serde(with = "AddedIn::<2>")]
    _quarantine_reasons: RemovedIn<3, BTreeMap<Option<JobId>, String>>,
    #[serde(with = "AddedIn::<2>")]
    _quarantine_count: RemovedIn<3, u32>,
}

/// A kind of slot. An agent fills its ordinary slots first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SlotKind {
    /// For any process.
    Ordinary,
    /// For a process that has had to leave an agent.
    Spare,
}

impl Agent {
    /// Returns the number of slots that its processes and standbys occupy.
    pub(crate) fn count_used_slots(&self) -> usize {
        self.processes.len() + self.standbys.len()
    }

    /// Returns the kind of the slot that it fills when it has `process_count` processes, if it has
    /// such a slot and is neither lost nor draining.
    pub(crate) fn get_slot_kind(&self, process_count: usize) -> Option<SlotKind> {
        let slot_count = self.descriptor.slot_count as usize;
        let capacity = slot_count + self.descriptor.spare_slot_count as usize;
        let kind = if process_count < slot_count { SlotKind::Ordinary } else { SlotKind::Spare };
        (!self.is_lost && !self.is_draining && process_count < capacity).then_some(kind)
    }

    /// Returns whether it takes processes, now or when one of its slots becomes free.
    pub(crate) fn is_usable(&self) -> bool {
        self.get_slot_kind(0).is_some()
    }

    /// Returns whether it can take one more process.
    pub(crate) fn has_free_slot(&self) -> bool {
        self.get_slot_kind(self.count_used_slots()).is_some()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Agents {
    pub records: BTreeMap<AgentId, Agent>,
    pub rack_sizes: BTreeMap<String, u64>,
    /// Shared by all agents, so that a forgotten agent that returns never sees a lower version.
    pub last_list_version: u64,
    _free_slots: RemovedIn<2, BTreeSet<(SlotKind, usize, u64, AgentId)>>,
    /// The processes that wait for a slot, by the last kind of slot that they may use.
    pub queue: BTreeSet<(SlotKind, JobId, ProcessId)>,
    /// The assignments of finished processes that ended without an exit report, each with its
    /// `placement_token`. They outlast the record of their agent.
    #[serde(with = "AddedIn::<4>")]
    pub finishing_workers: BTreeMap<AssignmentId, (AgentId, u64)>,
    #[serde(skip)]
    pub changed: BTreeSet<AgentId>,
    /// Whether the current command has changed an agent or added to `queue`.
    #[serde(skip)]
    pub needs_scheduling: bool,
}

impl ControlState {
    /// An operator drains a name. The machine may return from its maintenance with an empty data
    /// directory, and so with a new id, which inherits the drain.
    pub(super) fn register_agent(&mut self, descriptor: AgentDescriptor) {
        let (id, agents) = (descriptor.id, &mut self.tables.agents);
        let inherits_drain = self.format >= 4
            && !agents.records.contains_key(&id)
            && (agents.records.values())
                .any(|other| other.is_draining && other.descriptor.name == descriptor.name);
        agents.register(descriptor);
        agents.update_agent(id, |agent| agent.is_draining |= inherits_drain);
    }
}

impl Agents {
    pub(crate) fn register(&mut self, descriptor: AgentDescriptor) {
        let id = descriptor.id;
        if !self.records.contains_key(&id) {
            let rack_size = self.rack_sizes.entry(descriptor.rack.clone()).or_default();
            let agent = Agent {
                descriptor: descriptor.clone(),
                is_lost: false,
                list_version: 0,
                processes: BTreeMap::new(),
                standbys: BTreeMap::new(),
                list_bytes: 0,
                index_in_rack: *rack_size,
                is_draining: false,
                _quarantine_reasons: RemovedIn::default(),
                _quarantine_count: RemovedIn::default(),
            };
            *rack_size += 1;
            self.records.insert(id, agent);
            self.advance_list_version(id);
        }
        self.update_agent(id, |agent| {
            agent.descriptor = descriptor;
            agent.is_lost = false;
        });
    }

    pub(crate) fn mark_lost(&mut self, id: AgentId) {
        self.update_agent(id, |agent| agent.is_lost = true);
    }

    pub(crate) fn is_lost(&self, id: AgentId) -> bool {
        self.records.get(&id).is_some_and(|agent| agent.is_lost)
    }

    pub(crate) fn forget_if_idle(&mut self, id: AgentId) {
        if self.is_lost(id) && self.records[&id].count_used_slots() == 0 {
            self.records.remove(&id);
        }
    }

    pub(crate) fn change_agent(&mut self, id: AgentId, change: AgentChange) -> Result<(), Refusal> {
        if !self.records.contains_key(&id) {
            return Err(Refusal);
        }
        self.update_agent(id, |agent| agent.is_draining = change == AgentChange::Drain);
        Ok(())
    }

    pub(crate) fn add_process(&mut self, id: AgentId, process: ProcessId, assignment_bytes: usize) {
        self.update_agent(id, |agent| {
            agent.processes.insert(process, assignment_bytes);
            agent.list_bytes += assignment_bytes;
        });
        self.advance_list_version(id);
    }

    pub(crate) fn add_standby(&mut self, id: AgentId, process: ProcessId, assignment_bytes: usize) {
        self.update_agent(id, |agent| {
            agent.standbys.insert(process, assignment_bytes);
            agent.list_bytes += assignment_bytes;
        });
        self.advance_list_version(id);
    }

    /// Removes the assignment or the standby of `process`. No agent has both.
    pub(crate) fn remove_process(&mut self, id: AgentId, process: ProcessId) {
        self.update_agent(id, |agent| {
            let removed = agent.processes.remove(&process).or(agent.standbys.remove(&process));
            agent.list_bytes -= removed.unwrap_or_default();
        });
        self.advance_list_version(id);
    }

    pub(crate) fn advance_list_version(&mut self, id: AgentId) {
        if let Some(agent) = self.records.get_mut(&id) {
            self.last_list_version += 1;
            agent.list_version = self.last_list_version;
            self.changed.insert(id);
        }
    }

    pub(crate) fn enqueue_process(&mut self, kind: SlotKind, job: JobId, process: ProcessId) {
        self.queue.insert((kind, job, process));
        self.needs_scheduling = true;
    }

    pub(crate) fn is_waiting(&self, job: JobId, process: ProcessId) -> bool {
        [SlotKind::Ordinary, SlotKind::Spare]
            .iter()
            .any(|&kind| self.queue.contains(&(kind, job, process)))
    }

    /// Returns whether the process was waiting.
    pub(crate) fn dequeue_process(&mut self, job: JobId, process: ProcessId) -> bool {
        self.queue.remove(&(SlotKind::Ordinary, job, process))
            || self.queue.remove(&(SlotKind::Spare, job, process))
    }

    fn update_agent(&mut self, id: AgentId, update: impl FnOnce(&mut Agent)) {
        if let Some(agent) = self.records.get_mut(&id) {
            update(agent);
            self.needs_scheduling = true;
        }
    }
}
