//! Agents, their free slots, and the processes that wait for one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::job::AgentDescriptor;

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
    pub(super) processes: BTreeMap<ProcessId, usize>,
    pub(super) list_bytes: usize,
    /// The number of agents that its rack had before it.
    pub(super) index_in_rack: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum SlotKind {
    Ordinary,
    Spare,
}

impl Agent {
    /// Iterates over the assigned processes.
    pub fn processes(&self) -> impl ExactSizeIterator<Item = ProcessId> {
        self.processes.keys().copied()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Agents {
    pub records: BTreeMap<AgentId, Agent>,
    pub(super) rack_sizes: BTreeMap<String, u64>,
    /// Shared by all agents, so that a forgotten agent that returns never sees a lower version.
    pub(super) last_list_version: u64,
    /// The processes that wait for a slot, by the last kind of slot that they may use.
    pub(super) queue: BTreeSet<(SlotKind, JobId, ProcessId)>,
    #[serde(skip)]
    pub(super) changed: BTreeSet<AgentId>,
}

impl Agents {
    pub fn register(&mut self, descriptor: AgentDescriptor) {
        let id = descriptor.id;
        if !self.records.contains_key(&id) {
            let rack_size = self.rack_sizes.entry(descriptor.rack.clone()).or_default();
            let agent = Agent {
                descriptor: descriptor.clone(),
                is_lost: false,
                list_version: 0,
                processes: BTreeMap::new(),
                list_bytes: 0,
                index_in_rack: *rack_size,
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

    pub fn mark_lost(&mut self, id: AgentId) {
        self.update_agent(id, |agent| agent.is_lost = true);
    }

    pub fn is_lost(&self, id: AgentId) -> bool {
        self.records.get(&id).is_some_and(|agent| agent.is_lost)
    }

    pub fn forget_if_idle(&mut self, id: AgentId) {
        if self.is_lost(id) && self.records[&id].processes.is_empty() {
            self.records.remove(&id);
        }
    }

    pub fn add_process(&mut self, id: AgentId, process: ProcessId, assignment_bytes: usize) {
        self.update_agent(id, |agent| {
            agent.processes.insert(process, assignment_bytes);
            agent.list_bytes += assignment_bytes;
        });
        self.advance_list_version(id);
    }

    pub fn remove_process(&mut self, id: AgentId, process: ProcessId) {
        self.update_agent(id, |agent| {
            agent.list_bytes -= agent.processes.remove(&process).unwrap_or_default();
        });
        self.advance_list_version(id);
    }

    pub fn advance_list_version(&mut self, id: AgentId) {
        if let Some(agent) = self.records.get_mut(&id) {
            self.last_list_version += 1;
            agent.list_version = self.last_list_version;
            self.changed.insert(id);
        }
    }

    pub fn take_changed(&mut self) -> Vec<AgentId> {
        std::mem::take(&mut self.changed).into_iter().collect()
    }

    pub fn enqueue_process(&mut self, kind: SlotKind, job: JobId, process: ProcessId) {
        self.queue.insert((kind, job, process));
    }

    /// Returns whether the process was waiting.
    pub fn dequeue_process(&mut self, job: JobId, process: ProcessId) -> bool {
        self.queue.remove(&(SlotKind::Ordinary, job, process))
            || self.queue.remove(&(SlotKind::Spare, job, process))
    }

    fn update_agent(&mut self, id: AgentId, update: impl FnOnce(&mut Agent)) {
        if let Some(agent) = self.records.get_mut(&id) {
            update(agent);
        }
    }
}
