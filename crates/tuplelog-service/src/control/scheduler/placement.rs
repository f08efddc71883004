//! Chooses agents for the processes that wait for a slot, have expired, are stalled, or are to be handed over.
//!
//! Blame and penalties only rank the agents, so no process waits while any has a free slot. The
//! exception is a new one of a younger job: it leaves alone the agents that a large waiting worker is closest to
//! fitting on, which would otherwise never have capacity.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::codec;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::job::ExitCause;
use tuplelog_state::control::{Agent, ControlState, ProcessPlacement, SlotKind, Usage};

use super::failures::list_suspects;
use super::gangs::{Candidate, MachineRank, choose_machines};
use crate::control::ControlService;
use crate::control::health::Machine;

/// The most that a device index and a `GangEndpoint` add to an encoded assignment.
const DEVICE_INDEX_BYTES: usize = 5;
const ENDPOINT_BYTES: usize = 160;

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
    usage: Usage,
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
    gang_count: usize,
    /// The agents that get no new process, because a worker of an older job waits for capacity there.
    reserved_agents: BTreeSet<AgentId>,
    /// The first worker that has not fitted, and could on idle agents, with the last kind of slot that it may use.
    oldest_unplaced: Option<(WorkerShape, SlotKind)>,
}

impl<'a> Planner<'a> {
    pub fn new(service: &'a ControlService, state: &'a ControlState) -> Self {
        let (free_slots, added_loads, placements) = Default::default();
        let (gang_count, reserved_agents, oldest_unplaced) = Default::default();
        Self {
            service,
            state,
            free_slots,
            added_loads,
            placements,
            gang_count,
            reserved_agents,
            oldest_unplaced,
        }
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
            .filter(|&id| !is_finishing(id) && !self.has_unsupervised_worker(id))
            .chain(health.list_stalled_processes(state, now))
            .filter(|&id| self.service.expired_processes.get_expired_epoch(state, id).is_none())
            .collect();
        if !processes.is_empty() {
            self.find_free_slots(|agent| !health.is_agent_cut_off(agent));
            let mut others = Vec::from_iter(processes.iter().copied());
            self.place_displaced_gangs(&mut others, |agent| !health.is_agent_cut_off(agent));
            others.retain(|&id| !self.activate_standby(id));
            self.place_displaced_processes(others, |planner, id| planner.list_suspects(id));
        }
        self.place_slow_processes(&processes);
        self.placements
    }

    fn has_unsupervised_worker(&self, id: ProcessId) -> bool {
        let ControlService { health, clock, .. } = self.service;
        health.evidence.has_unsupervised_worker(self.state, id, clock.now())
    }

    /// Gives the worker `id` the slot of its waiting standby, and returns whether it has one.
    fn activate_standby(&mut self, id: ProcessId) -> bool {
        let Some((agent, epoch)) = self.service.find_ready_standby(self.state, id) else {
            return false;
        };
        let previous_agent = self.state.get_process(id).and_then(|process| process.agent());
        let placement =
            ProcessPlacement { process: id, epoch, agent, previous_agent, ..Default::default() };
        self.placements.push(placement);
        true
    }

    /// Plans the evacuation of slow machines, except for `displaced`. It is optional, so it uses only agents that
    /// have no suspicion and no penalty.
    fn place_slow_processes(&mut self, displaced: &BTreeSet<ProcessId>) {
        let (service, state) = (self.service, self.state);
        let agents =
            service.health.iter_uncleared_agents().filter_map(|id| state.agents().get(&id));
        let processes: BTreeSet<_> = (agents.flat_map(Agent::processes))
            .filter(|&id| !displaced.contains(&id) && service.may_evacuate(state, id))
            .collect();
        let mut processes = Vec::from_iter(processes);
        if !processes.is_empty() {
            self.find_free_slots(|agent| !service.health.is_agent_cut_off(agent));
            self.place_displaced_gangs(&mut processes, |agent| {
                let penalty = service.health.get_penalty(Machine::Agent(agent));
                !service.health.is_agent_suspected(agent)
                    && penalty.get_duration(service.clock.now()).is_zero()
            });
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

    /// Displaced gangs go first, so that nothing takes their surviving machines. Processes that have failed follow, so
    /// that a broken program is recognized before the rest of its queue has run. Then come those that cannot use a
    /// spare slot.
    fn place_waiting_jobs(&mut self) {
        let (service, state) = (self.service, self.state);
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
            let mut displaced = Vec::from_iter(state.waiting_processes(job, SlotKind::Spare));
            displaced.retain(|&id| !state.is_deferred_by_loan(id));
            let mut expired = expired_processes.remove(&job).unwrap_or_default();
            self.place_displaced_gangs(&mut displaced, |_| true);
            self.place_displaced_gangs(&mut expired, |agent| {
                service.can_run_successor(state, agent)
            });
            let (displaced, failed): (Vec<_>, Vec<_>) =
                displaced.into_iter().partition(|&id| self.list_suspects(id).is_empty());
            for id in failed {
                self.occupy_slot(id, self.choose_slot(id, &self.list_suspects(id)));
            }
            self.place_new_processes(job);
            self.place_displaced_processes(displaced, |_, _| BTreeSet::new());
            if !expired.is_empty() {
                self.place_expired_processes(expired);
            }
            self.reserve_agents();
        }
    }

    /// Removes the gangs from `processes`, and places each on agents that satisfy `is_candidate`.
    fn place_displaced_gangs(
        &mut self,
        processes: &mut Vec<ProcessId>,
        is_candidate: impl Fn(AgentId) -> bool,
    ) {
        let state = self.state;
        let mut attempt_count = 0;
        for id in processes.extract_if(.., |id| state.get_shape(*id).is_gang()) {
            attempt_count += 1;
            if attempt_count <= self.service.scheduler.config.max_plan_gang_count {
                self.place_gang(id, SlotKind::Spare, &is_candidate);
            }
        }
    }

    /// Returns whether the gang `id` fits on agents that satisfy `is_candidate`, in slots up to `last_kind`.
    fn place_gang(
        &mut self,
        id: ProcessId,
        last_kind: SlotKind,
        is_candidate: impl Fn(AgentId) -> bool,
    ) -> bool {
        let (service, state, shape) = (self.service, self.state, self.state.get_shape(id));
        let (mut previous_agents, mut suspects) =
            (state.list_last_agents(id), self.list_suspects(id));
        // A launcher does not say on which machine a rank has crashed.
        let has_crashed = state.get_failure_history(id).is_some_and(|history| {
            let cause = history.last_cause;
            !cause.is_external() && !matches!(cause, ExitCause::MachineFault(_))
        });
        let is_moved = !state.is_gang(id)
            && previous_agents.first().is_some_and(|first| suspects.contains(first));
        let common_agents = (state.get_failure_history(id).filter(|_| is_moved))
            .map(|history| service.scheduler.gang_failures.list_common_agents(id, &history))
            .unwrap_or_default();
        if is_moved && has_crashed {
            suspects.extend(previous_agents.drain(..));
        }
        let build_candidate = |(&agent, row): (&AgentId, &'a Agent)| {
            let (usage, is_member) = (self.measure_usage(row), row.has_gang(id));
            let usage = if is_member { usage.remove_worker(&shape) } else { usage };
            let kind = row.find_slot_kind(usage, &shape).filter(|kind| *kind <= last_kind)?;
            let rank = MachineRank {
                is_unreachable: service.health.is_agent_suspected(agent)
                    || service.standbys.is_suspected(agent),
                is_common_to_failures: common_agents.contains(&agent),
                is_suspect: suspects.contains(&agent),
                penalty: service
                    .health
                    .get_penalty(Machine::Agent(agent))
                    .get_duration(service.clock.now()),
                is_new: !previous_agents.contains(&agent),
                kind,
            };
            let (used_slot_count, rack) = (usage.slot_count, &row.descriptor.rack);
            (is_candidate(agent) && (is_member || self.has_list_capacity(row)))
                .then_some(Candidate { rank, used_slot_count, agent, rack })
        };
        let candidates = state.agents().iter().filter_map(build_candidate).collect();
        match choose_machines(candidates, shape.machine_count as usize, &previous_agents) {
            Some(agents) => agents != state.list_agents(id) && self.add_placement(id, &agents),
            None => {
                self.record_unplaced(shape, last_kind);
                false
            }
        }
    }

    /// Iterates over the agents that would have capacity for `shape` if they were idle.
    fn iter_large_agents(
        &self,
        (shape, last_kind): (WorkerShape, SlotKind),
    ) -> impl Iterator<Item = &'a Agent> + use<'a> {
        self.state.agents().values().filter(move |agent| {
            agent.find_slot_kind(Usage::default(), &shape).is_some_and(|kind| kind <= last_kind)
        })
    }

    /// A worker that can never fit reserves nothing.
    fn record_unplaced(&mut self, shape: WorkerShape, last_kind: SlotKind) {
        if self.oldest_unplaced.is_none()
            && self.iter_large_agents((shape, last_kind)).count() >= shape.machine_count as usize
        {
            self.oldest_unplaced = Some((shape, last_kind));
        }
    }

    /// A job does not reserve against itself: its running workers may wait for any other of its workers.
    fn reserve_agents(&mut self) {
        if let Some(unplaced) = self.oldest_unplaced.filter(|_| self.reserved_agents.is_empty()) {
            let mut agents = Vec::from_iter(self.iter_large_agents(unplaced));
            agents.sort_by_cached_key(|agent| {
                let usage = self.measure_usage(agent);
                let kind = agent.find_slot_kind(usage, &unplaced.0);
                (kind.is_none_or(|kind| kind > unplaced.1), usage.slot_count)
            });
            let agents = agents.into_iter().take(unplaced.0.machine_count as usize);
            self.reserved_agents = agents.map(|agent| agent.descriptor.id).collect();
        }
    }

    fn place_expired_processes(&mut self, processes: Vec<ProcessId>) {
        let (service, state) = (self.service, self.state);
        let is_unfit = |slot: &FreeSlot| !service.can_run_successor(state, slot.agent);
        let unfit_slots = Vec::from_iter(self.free_slots.extract_if(.., is_unfit));
        self.place_displaced_processes(processes, |planner, id| planner.list_suspects(id));
        self.free_slots.extend(unfit_slots);
    }

    /// If one process finds no slot, neither does the next of its shape.
    fn place_new_processes(&mut self, job: JobId) {
        let (state, reserved_agents) = (self.state, self.reserved_agents.clone());
        let (mut unplaced_shapes, mut skipped_count) = (BTreeSet::new(), 0);
        let gang_shape = state.find_gang_shape(job);
        let waiting = state.waiting_processes(job, SlotKind::Ordinary);
        for id in waiting.filter(|&id| !state.is_deferred_by_loan(id)) {
            let shape = state.get_shape(id);
            let is_placed = match shape.is_gang() {
                _ if unplaced_shapes.contains(&shape) => false,
                true => self
                    .place_gang(id, SlotKind::Ordinary, |agent| !reserved_agents.contains(&agent)),
                false => self.occupy_slot(id, self.choose_new_slot(&shape, gang_shape)),
            };
            if is_placed {
                continue;
            }
            skipped_count += 1;
            if shape == WorkerShape::default()
                || skipped_count > self.service.scheduler.config.max_skipped_count
            {
                return;
            }
            if unplaced_shapes.insert(shape) {
                self.record_unplaced(shape, SlotKind::Ordinary);
            }
        }
    }

    /// In a job with gangs of `gang_shape`, it prefers a slot that none of those could use.
    fn choose_new_slot(
        &self,
        shape: &WorkerShape,
        gang_shape: Option<WorkerShape>,
    ) -> Option<FreeSlot> {
        let mut slots = self.iter_slots(shape).filter(|slot| {
            slot.kind == SlotKind::Ordinary && !self.reserved_agents.contains(&slot.agent)
        });
        let first = slots.clone().next()?;
        let is_remainder = |slot: &FreeSlot, gang_shape: WorkerShape| {
            let slot_count = self.state.agents()[&slot.agent].descriptor.slot_count;
            (slot.has_bad_links, slot.penalty) == (first.has_bad_links, first.penalty)
                && !(slot_count - slot.process_count as u32)
                    .is_multiple_of(gang_shape.slots_per_machine)
        };
        let remainder = gang_shape.and_then(|gang| slots.find(|slot| is_remainder(slot, gang)));
        Some(*remainder.unwrap_or(first))
    }

    /// Iterates over the free slots whose agents have the resources of `shape`.
    fn iter_slots(&self, shape: &WorkerShape) -> impl Iterator<Item = &FreeSlot> + Clone {
        self.free_slots.iter().filter(move |slot| self.has_resources(slot, shape))
    }

    fn has_resources(&self, slot: &FreeSlot, shape: &WorkerShape) -> bool {
        *shape == WorkerShape::default() || {
            let agent = &self.state.agents()[&slot.agent];
            agent.find_slot_kind(self.measure_usage(agent), shape).is_some()
        }
    }

    /// The holders are given out first, so that no other process takes their slots.
    fn place_displaced_processes(
        &mut self,
        mut processes: Vec<ProcessId>,
        list_suspects: impl Fn(&Self, ProcessId) -> BTreeSet<AgentId>,
    ) {
        let max_process_count = self.find_even_process_count(processes.len());
        processes.retain(|&id| !self.occupy_slot(id, self.choose_holder(id, max_process_count)));
        for id in processes {
            self.occupy_slot(id, self.choose_slot(id, &list_suspects(self, id)));
        }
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
            .filter(|slot| self.has_resources(slot, &self.state.get_shape(id)))
            .find(|slot| get_rank(slot) == best_rank && self.free_slots.contains(slot))
    }

    /// Prefers an agent that is not among `suspects`, and then one outside of their racks.
    fn choose_slot(&self, id: ProcessId, suspects: &BTreeSet<AgentId>) -> Option<FreeSlot> {
        let get_rack = |id: &AgentId| Some(&self.state.agents().get(id)?.descriptor.rack);
        let suspect_racks: Vec<_> = suspects.iter().map(get_rack).collect();
        let health = &self.service.health;
        let get_rank = |slot: &&FreeSlot| {
            let is_in_suspect_rack = suspect_racks.contains(&get_rack(&slot.agent));
            // A mere suspicion of its links must not send a process back to an agent that it has to leave.
            let is_unfit = slot.has_bad_links
                && (health.is_agent_blamed(slot.agent) || health.is_agent_cut_off(slot.agent));
            let is_suspect = suspects.contains(&slot.agent);
            (is_unfit, is_suspect, slot.has_bad_links, slot.penalty, is_in_suspect_rack)
        };
        let shape = self.state.get_shape(id);
        let ideal_slot = self.iter_slots(&shape).find(|slot| get_rank(slot) == Default::default());
        ideal_slot.or_else(|| self.iter_slots(&shape).min_by_key(get_rank)).copied()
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

    /// Returns what `agent` has after the plan so far.
    fn measure_usage(&self, agent: &Agent) -> Usage {
        let added = self.added_loads.get(&agent.descriptor.id).map(|load| load.usage);
        agent.measure_usage().add_usage(added.unwrap_or_default())
    }

    fn has_list_capacity(&self, agent: &Agent) -> bool {
        let added = self.added_loads.get(&agent.descriptor.id).copied().unwrap_or_default();
        let list_bytes = agent.list_bytes() + added.context_bytes + added.list_bytes;
        list_bytes < self.service.scheduler.config.max_list_bytes
    }

    fn get_free_slot(&self, agent: &Agent) -> Option<FreeSlot> {
        let ControlService { health, clock, .. } = self.service;
        let (id, process_count) = (agent.descriptor.id, self.measure_usage(agent).slot_count);
        let slot = FreeSlot {
            kind: agent.get_slot_kind(process_count)?,
            has_bad_links: health.is_agent_suspected(id),
            penalty: health.get_penalty(Machine::Agent(id)).get_duration(clock.now()),
            process_count,
            index_in_rack: agent.index_in_rack(),
            agent: id,
        };
        self.has_list_capacity(agent).then_some(slot)
    }

    /// Returns `false` if there is no `slot`, or the plan is full.
    fn occupy_slot(&mut self, id: ProcessId, slot: Option<FreeSlot>) -> bool {
        slot.is_some_and(|slot| self.add_placement(id, &[slot.agent]))
    }

    /// Returns `false` if the plan is full, or the last worker of a waiting process still runs.
    fn add_placement(&mut self, id: ProcessId, agents: &[AgentId]) -> bool {
        let (state, config) = (self.state, &self.service.scheduler.config);
        if self.placements.len() >= config.max_plan_length
            || self.gang_count >= config.max_plan_gang_count
            || self.has_unsupervised_worker(id) && state.list_agents(id).is_empty()
        {
            return false;
        }
        let shape = state.get_shape(id);
        let assignment = state.build_next_assignment(id).expect("agents can start the process");
        let device_count = (shape.resources.core_count + shape.resources.gpu_count) as usize;
        let endpoint_count = if shape.is_gang() { agents.len() } else { 0 };
        let assignment_bytes = codec::measure_encoded_length(&assignment)
            + device_count * DEVICE_INDEX_BYTES
            + endpoint_count * ENDPOINT_BYTES;
        self.gang_count += usize::from(shape.is_gang());
        self.placements.push(ProcessPlacement {
            process: id,
            epoch: assignment.epoch,
            agent: agents[0],
            further_agents: agents[1..].to_vec(),
            assignment_bytes,
            previous_agent: state.get_process(id).and_then(|process| process.agent()),
        });
        for agent in agents.iter().map(|id| &state.agents()[id]).filter(|row| !row.has_gang(id)) {
            let was_free =
                self.get_free_slot(agent).is_some_and(|slot| self.free_slots.remove(&slot));
            let added = self.added_loads.entry(agent.descriptor.id).or_default();
            added.usage = added.usage.add_worker(&shape);
            added.list_bytes += assignment_bytes;
            if added.last_job.replace(assignment.job) != Some(assignment.job) {
                added.list_bytes +=
                    codec::measure_encoded_length(state.get_context(assignment.job));
            }
            self.free_slots.extend(self.get_free_slot(agent).filter(|_| was_free));
        }
        true
    }
}
