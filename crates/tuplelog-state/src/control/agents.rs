//! Agents, their free slots, and the processes that wait for one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::AgentChange;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::job::{AgentDescriptor, AgentEpoch};
use tuplelog_protocol::message::Refusal;

use super::ControlState;
use super::reservations::Reservation;
use super::table::{Diff, Set, Table};

/// A registered agent.
#[derive(Clone, Debug, Serialize, Deserialize, Diff)]
pub struct Agent {
    /// Its identity and capacity.
    pub descriptor: AgentDescriptor,
    /// Whether its lease has expired.
    pub is_lost: bool,
    /// The version of its assignment list.
    pub list_version: u64,
    /// The assigned processes, each with the encoded size of its assignment.
    pub(super) processes: Table<ProcessId, usize>,
    /// The same for the processes whose standby it runs.
    pub(super) standbys: Table<ProcessId, usize>,
    pub(super) list_bytes: usize,
    /// The number of agents that its rack had before it.
    pub(super) index_in_rack: u64,
    /// Whether an operator has drained it.
    pub is_draining: bool,
    /// Those of its processes and standbys.
    #[serde(with = "AddedIn::<10>")]
    pub(super) reservations: Table<ProcessId, Reservation>,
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
    /// Iterates over the assigned processes.
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.processes.keys().copied()
    }

    /// Returns the number of assigned processes.
    pub fn count_processes(&self) -> usize {
        self.processes.len()
    }

    /// Iterates over the processes whose standby it runs.
    pub fn standbys(&self) -> impl Iterator<Item = ProcessId> {
        self.standbys.keys().copied()
    }

    /// Returns the number of slots that its processes and standbys occupy.
    pub fn count_used_slots(&self) -> usize {
        self.measure_usage().slot_count
    }

    /// Returns the encoded length of its assignments.
    pub fn list_bytes(&self) -> usize {
        self.list_bytes
    }

    /// Returns the number of agents that its rack had before it.
    pub fn index_in_rack(&self) -> u64 {
        self.index_in_rack
    }

    /// Returns the kind of the slot that it fills when it has `process_count` processes, if it has
    /// such a slot and is neither lost nor draining.
    pub fn get_slot_kind(&self, process_count: usize) -> Option<SlotKind> {
        let slot_count = self.descriptor.slot_count as usize;
        let capacity = slot_count + self.descriptor.spare_slot_count as usize;
        let kind = if process_count < slot_count { SlotKind::Ordinary } else { SlotKind::Spare };
        (!self.is_lost && !self.is_draining && process_count < capacity).then_some(kind)
    }

    /// Returns whether it takes processes, now or when one of its slots becomes free.
    pub fn is_usable(&self) -> bool {
        self.get_slot_kind(0).is_some()
    }

    /// Returns whether it can take one more process.
    pub fn has_free_slot(&self) -> bool {
        self.get_slot_kind(self.count_used_slots()).is_some()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct Agents {
    pub records: Table<AgentId, Agent>,
    pub(super) rack_sizes: Table<String, u64>,
    /// Shared by all agents, so that a forgotten agent that returns never sees a lower version.
    pub(super) last_list_version: u64,
    /// The processes that wait for a slot, by the last kind of slot that they may use.
    pub(super) queue: Set<(SlotKind, JobId, ProcessId)>,
    #[serde(skip)]
    pub(super) changed: BTreeSet<AgentId>,
    /// Whether the current command has changed an agent or added to `queue`.
    #[serde(skip)]
    pub needs_scheduling: bool,
}

impl ControlState {
    /// Returns whether another agent has registered under `id` with a higher epoch than `epoch`.
    pub fn is_agent_fenced(&self, id: AgentId, epoch: AgentEpoch) -> bool {
        self.agents().get(&id).is_some_and(|agent| agent.descriptor.epoch > epoch)
    }

    /// An operator drains a name. The machine may return from its maintenance with an empty data
    /// directory, and so with a new id, which inherits the drain.
    pub(super) fn register_agent(&mut self, descriptor: AgentDescriptor) {
        if self.is_agent_fenced(descriptor.id, descriptor.epoch) {
            return;
        }
        let (id, agents) = (descriptor.id, &mut self.tables.agents);
        let inherits_drain = !agents.records.contains_key(&id)
            && (agents.records.values())
                .any(|other| other.is_draining && other.descriptor.name == descriptor.name);
        agents.register(descriptor);
        agents.update_agent(id, |agent| agent.is_draining |= inherits_drain);
    }
}

impl Agents {
    pub fn register(&mut self, descriptor: AgentDescriptor) {
        let id = descriptor.id;
        if !self.records.contains_key(&id) {
            let rack_size = self.rack_sizes.get_or_default(descriptor.rack.clone());
            let agent = Agent {
                descriptor: descriptor.clone(),
                is_lost: false,
                list_version: 0,
                processes: Table::default(),
                standbys: Table::default(),
                list_bytes: 0,
                index_in_rack: *rack_size,
                is_draining: false,
                reservations: Table::default(),
            };
            *rack_size += 1;
            self.records.insert(id, agent);
            self.advance_list_version(id);
        } else if self.records[&id].descriptor.epoch != descriptor.epoch {
            // This answers the waiting poll of the fenced agent.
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
        if self.is_lost(id) && self.records[&id].count_used_slots() == 0 {
            self.records.remove(&id);
        }
    }

    pub fn change_agent(&mut self, id: AgentId, change: AgentChange) -> Result<(), Refusal> {
        if !self.records.contains_key(&id) {
            return Err(Refusal::NotFound(format!("no agent has the id {id}")));
        }
        self.update_agent(id, |agent| agent.is_draining = change == AgentChange::Drain);
        // A draining agent keeps no spares.
        self.advance_list_version(id);
        Ok(())
    }

    pub fn add_process(&mut self, id: AgentId, process: ProcessId, assignment_bytes: usize) {
        self.update_agent(id, |agent| {
            agent.processes.insert(process, assignment_bytes);
            agent.list_bytes += assignment_bytes;
        });
        self.advance_list_version(id);
    }

    /// Accompanies [`Self::add_process`] or [`Self::add_standby`].
    pub fn add_reservation(&mut self, id: AgentId, process: ProcessId, row: Option<Reservation>) {
        if let Some(row) = row {
            self.update_agent(id, |agent| _ = agent.reservations.insert(process, row));
        }
    }

    pub fn add_standby(&mut self, id: AgentId, process: ProcessId, assignment_bytes: usize) {
        self.update_agent(id, |agent| {
            agent.standbys.insert(process, assignment_bytes);
            agent.list_bytes += assignment_bytes;
        });
        self.advance_list_version(id);
    }

    /// Removes the assignment or the standby of `process`. No agent has both.
    pub fn remove_process(&mut self, id: AgentId, process: ProcessId) {
        self.update_agent(id, |agent| {
            let removed = agent.processes.remove(&process).or(agent.standbys.remove(&process));
            agent.reservations.remove(&process);
            agent.list_bytes -= removed.unwrap_or_default();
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
        self.needs_scheduling = true;
    }

    pub fn dequeue_process(&mut self, kind: SlotKind, job: JobId, process: ProcessId) {
        assert!(self.queue.remove(&(kind, job, process)), "process {process} was not queued");
    }

    fn update_agent(&mut self, id: AgentId, update: impl FnOnce(&mut Agent)) {
        if let Some(agent) = self.records.get_mut(&id) {
            update(agent);
            self.needs_scheduling = true;
        }
    }
}
