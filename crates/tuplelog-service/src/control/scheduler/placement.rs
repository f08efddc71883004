//! Chooses agents for the processes that wait for a slot, have expired, are stalled, or are to be handed over.
//!
//! Blame and penalties only rank the agents, so no process waits while any has a free slot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_state::control::{Agent, ControlState, ProcessPlacement, SlotKind};

use super::failures::list_suspects;
use crate::control::ControlService;
use crate::control::health::Machine;

/// The next free slot of an agent. The order of the fields is the order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FreeSlot {
    /// Its blame need not be confirmed: a process that goes there might have to move again.
    has_bad_links: bool,
    /// The duration of the agent's last penalty. A spare slot is better than a worse machine.
    penalty: Duration,
    kind: SlotKind,
    process_count: usize,
    /// Ties go to one rack after the other.
    index_in_rack: u64,
    agent: AgentId,
}

/// What a plan adds to one agent.
#[derive(Clone, Copy, Default)]
struct Load {
    process_count: usize,
    list_bytes: usize,
    /// The size of the contexts in the list before the plan, which `Agent::list_bytes` lacks.
    context_bytes: usize,
    /// The last job whose context `list_bytes` includes. A plan mostly places one job after another.
    last_job: Option<JobId>,
}

pub(in crate::control) struct Planner<'a> {
    service: &'a ControlService,
    state: &'a ControlState,
    free_slots: BTreeSet<FreeSlot>,
    added_loads: BTreeMap<AgentId, Load>,
    placements: Vec<ProcessPlacement>,
}

impl<'a> Planner<'a> {
    pub fn new(service: &'a ControlService, state: &'a ControlState) -> Self {
        let (free_slots, added_loads, placements) = Default::default();
        Self { service, state, free_slots, added_loads, placements }
    }

    /// Visits no agent unless a process waits.
    pub fn place_waiting_processes(mut self) -> Vec<ProcessPlacement> {
        self.place_waiting_jobs();
        self.placements
    }

    /// Also gives the remaining slots to stalled processes, and to those of draining agents and slow machines.
    pub fn place_all_processes(mut self) -> Vec<ProcessPlacement> {
        let (state, health) = (self.state, &self.service.health);
        self.place_waiting_jobs();
        let now = self.service.clock.now();
        // A worker that has marked its streams is about to exit, and so frees its slot sooner than a move.
        let is_finishing = |id| state.get_process(id).is_some_and(|process| process.is_finishing());
        let processes: BTreeSet<_> = (state.agents().values())
            .filter(|agent| agent.is_draining)
            .flat_map(|agent| agent.processes())
            .filter(|&id| !is_finishing(id))
            .chain(health.list_stalled_processes(state, now))
            .filter(|&id| self.service.expired_processes.get_expired_epoch(state, id).is_none())
            .collect();
        if !processes.is_empty() {
            self.find_free_slots(|agent| !health.is_agent_cut_off(agent));
            let others =
                processes.iter().copied().filter(|&id| !self.activate_standby(id)).collect();
            self.place_displaced_processes(others, |planner, id| planner.list_suspects(id));
        }
        self.place_slow_processes(&processes);
        self.placements
    }

    /// Gives the worker `id` the slot of its waiting standby, and returns whether it has one.
    fn activate_standby(&mut self, id: ProcessId) -> bool {
        let Some((agent, epoch)) = self.service.find_ready_standby(self.state, id) else {
            return false;
        };
        let previous_agent = self.state.get_process(id).and_then(|process| process.agent());
        let placement =
            ProcessPlacement { process: id, epoch, agent, assignment_bytes: 0, previous_agent };
        self.placements.push(placement);
        true
    }

    /// Plans the evacuation of slow machines, except for `displaced`. It is optional, so it uses only agents that
    /// have no suspicion and no penalty.
    fn place_slow_processes(&mut self, displaced: &BTreeSet<ProcessId>) {
        let (service, state) = (self.service, self.state);
        let agents =
            service.health.iter_uncleared_agents().filter_map(|id| state.agents().get(&id));
        let processes: Vec<_> = (agents.flat_map(Agent::processes))
            .filter(|&id| !displaced.contains(&id) && service.may_evacuate(state, id))
            .collect();
        if !processes.is_empty() {
            self.find_free_slots(|agent| !service.health.is_agent_cut_off(agent));
            self.free_slots.retain(|slot| !slot.has_bad_links && slot.penalty.is_zero());
            self.place_displaced_processes(processes, |planner, id| planner.list_suspects(id));
        }
    }

    /// Places a standby for each of `processes`, as if it had failed on its agent.
    pub fn place_standbys(mut self, processes: Vec<ProcessId>) -> Vec<ProcessPlacement> {
        let (service, state) = (self.service, self.state);
        if !processes.is_empty() {
            self.find_free_slots(|agent| {
                service.health.is_agent_usable(agent, service.clock.now())
            });
            self.place_displaced_processes(processes, |_, id| {
                state.get_process(id).and_then(|process| process.agent()).into_iter().collect()
            });
        }
        self.placements
    }

    /// Processes that have failed go first, so that a broken program is recognized before the rest of
    /// its queue has run. Then come those that cannot use a spare slot.
    fn place_waiting_jobs(&mut self) {
        let state = self.state;
        let mut expired_processes = self.service.expired_processes.group_by_job(state);
        let jobs =
            BTreeSet::from_iter(state.waiting_jobs().chain(expired_processes.keys().copied()));
        if !jobs.is_empty() {
            self.find_free_slots(|_| true);
        }
        for job in jobs {
            if self.free_slots.is_empty() {
                return;
            }
            let (displaced, failed): (Vec<_>, Vec<_>) = state
                .waiting_processes(job, SlotKind::Spare)
                .partition(|&id| self.list_suspects(id).is_empty());
            for id in failed {
                self.occupy_slot(id, self.choose_slot(&self.list_suspects(id)));
            }
            self.place_new_processes(job);
            self.place_displaced_processes(displaced, |_, _| BTreeSet::new());
            if let Some(processes) = expired_processes.remove(&job) {
                self.place_expired_processes(processes);
            }
        }
    }

    fn place_expired_processes(&mut self, processes: Vec<ProcessId>) {
        let (service, state) = (self.service, self.state);
        let is_unfit = |slot: &FreeSlot| !service.can_run_successor(state, slot.agent);
        let unfit_slots = Vec::from_iter(self.free_slots.extract_if(.., is_unfit));
        self.place_displaced_processes(processes, |planner, id| planner.list_suspects(id));
        self.free_slots.extend(unfit_slots);
    }

    /// If one process finds no slot, neither does the next.
    fn place_new_processes(&mut self, job: JobId) {
        self.state.waiting_processes(job, SlotKind::Ordinary).all(|id| {
            let slot = self.free_slots.iter().find(|slot| slot.kind == SlotKind::Ordinary);
            self.occupy_slot(id, slot.copied())
        });
    }

    /// The holders are given out first, so that no other process takes their slots.
    fn place_displaced_processes(
        &mut self,
        mut processes: Vec<ProcessId>,
        list_suspects: impl Fn(&Self, ProcessId) -> BTreeSet<AgentId>,
    ) {
        let max_process_count = self.find_even_process_count(processes.len());
        processes.retain(|&id| !self.occupy_slot(id, self.choose_holder(id, max_process_count)));
        processes
            .into_iter()
            .all(|id| self.occupy_slot(id, self.choose_slot(&list_suspects(self, id))));
    }

    /// Returns the most processes that an agent would run if `added_count` were spread evenly.
    fn find_even_process_count(&self, added_count: usize) -> usize {
        let mut slots = self.free_slots.clone();
        let process_counts = (0..added_count).map_while(|_| {
            let slot = slots.pop_first()?;
            let process_count = slot.process_count + 1;
            let kind = self.state.agents()[&slot.agent].get_slot_kind(process_count);
            slots.extend(kind.map(|kind| FreeSlot { kind, process_count, ..slot }));
            Some(process_count)
        });
        process_counts.max().unwrap_or(0)
    }

    /// Saves the download of a checkpoint, but never takes a spare slot while an ordinary one is free,
    /// nor more spare slots than `max_process_count` allows. The most crowded machine sets the step of
    /// a coupled job for the rest of its run.
    fn choose_holder(&self, id: ProcessId, max_process_count: usize) -> Option<FreeSlot> {
        let get_rank = |slot: &FreeSlot| (slot.has_bad_links, slot.penalty, slot.kind);
        let best_rank = get_rank(self.free_slots.first()?);
        (self.service.holders.list_holders(self.state, id).iter())
            .filter_map(|holder| self.get_free_slot(self.state.agents().get(holder)?))
            .filter(|slot| {
                slot.kind == SlotKind::Ordinary || slot.process_count < max_process_count
            })
            .find(|slot| get_rank(slot) == best_rank && self.free_slots.contains(slot))
    }

    /// Prefers an agent that is not among `suspects`, and then one outside of their racks.
    fn choose_slot(&self, suspects: &BTreeSet<AgentId>) -> Option<FreeSlot> {
        let get_rack = |id: &AgentId| Some(&self.state.agents().get(id)?.descriptor.rack);
        let suspect_racks: Vec<_> = suspects.iter().map(get_rack).collect();
        let get_rank = |slot: &&FreeSlot| {
            let is_in_suspect_rack = suspect_racks.contains(&get_rack(&slot.agent));
            (slot.has_bad_links, suspects.contains(&slot.agent), slot.penalty, is_in_suspect_rack)
        };
        let ideal_slot = self.free_slots.iter().find(|slot| get_rank(slot) == Default::default());
        ideal_slot.or_else(|| self.free_slots.iter().min_by_key(get_rank)).copied()
    }

    fn list_suspects(&self, id: ProcessId) -> BTreeSet<AgentId> {
        let history = self.state.get_failure_history(id);
        history
            .map(|history| list_suspects(&self.service.scheduler.config, &history))
            .unwrap_or_default()
    }

    fn find_free_slots(&mut self, is_candidate: impl Fn(AgentId) -> bool) {
        let agents = self.state.agents().iter().filter(|(id, _)| is_candidate(**id));
        let agents = Vec::from_iter(agents.filter(|(_, agent)| agent.has_free_slot()));
        for &(&id, agent) in &agents {
            let contexts = self.state.iter_contexts(agent);
            self.added_loads.entry(id).or_default().context_bytes =
                contexts.map(|(_, context)| codec::measure_encoded_length(context)).sum();
        }
        self.free_slots =
            agents.into_iter().filter_map(|(_, agent)| self.get_free_slot(agent)).collect();
    }

    fn get_free_slot(&self, agent: &Agent) -> Option<FreeSlot> {
        let ControlService { health, scheduler, clock, .. } = self.service;
        let (id, now) = (agent.descriptor.id, clock.now());
        let added = self.added_loads.get(&id).copied().unwrap_or_default();
        let process_count = agent.count_used_slots() + added.process_count;
        let kind = agent.get_slot_kind(process_count)?;
        let slot = FreeSlot {
            has_bad_links: health.is_agent_suspected(id),
            penalty: health.get_penalty(Machine::Agent(id)).get_duration(now),
            kind,
            process_count,
            index_in_rack: agent.index_in_rack(),
            agent: id,
        };
        let list_bytes = agent.list_bytes() + added.context_bytes + added.list_bytes;
        (list_bytes < scheduler.config.max_list_bytes).then_some(slot)
    }

    /// Returns `false` if there is no `slot`, or the plan is full.
    fn occupy_slot(&mut self, id: ProcessId, slot: Option<FreeSlot>) -> bool {
        let has_room = self.placements.len() < self.service.scheduler.config.max_plan_length;
        let Some(slot @ FreeSlot { agent, .. }) = slot.filter(|_| has_room) else { return false };
        let assignment =
            self.state.build_next_assignment(id).expect("agents can start the process");
        let assignment_bytes = codec::measure_encoded_length(&assignment);
        self.placements.push(ProcessPlacement {
            process: id,
            epoch: assignment.epoch,
            agent,
            assignment_bytes,
            previous_agent: self.state.get_process(id).and_then(|process| process.agent()),
        });
        let added = self.added_loads.entry(agent).or_default();
        added.process_count += 1;
        added.list_bytes += assignment_bytes;
        if added.last_job.replace(assignment.job) != Some(assignment.job) {
            added.list_bytes +=
                codec::measure_encoded_length(self.state.get_context(assignment.job));
        }
        self.free_slots.remove(&slot);
        self.free_slots.extend(self.get_free_slot(&self.state.agents()[&agent]));
        true
    }
}
