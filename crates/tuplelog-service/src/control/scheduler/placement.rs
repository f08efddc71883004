//! Chooses agents for the processes that wait for a slot or are on a draining agent.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_state::control::{Agent, ControlState, ProcessPlacement, SlotKind};

use super::SchedulerConfig;
use super::failures::list_suspects;

/// Lists the agents with peer checkpoints of a process, best first.
type ListHolders<'a> = dyn Fn(ProcessId) -> Vec<AgentId> + 'a;

/// The next free slot of an agent. The order of the fields is the order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FreeSlot {
    /// Whether the agent is quarantined for the job that is being placed.
    is_quarantined: bool,
    /// The `quarantine_count` of a quarantined agent. A spare slot is better than a worse machine.
    quarantine_level: u32,
    kind: SlotKind,
    quarantine_count: u32,
    process_count: usize,
    /// Ties go to one rack after the other.
    index_in_rack: u64,
    agent: AgentId,
}

/// The agents, as one job sees them.
struct Candidates {
    job: JobId,
    free_slots: BTreeSet<FreeSlot>,
    /// The number of usable agents that are not quarantined for the job, full ones included.
    unquarantined_count: usize,
}

/// What a plan adds to one agent.
#[derive(Clone, Copy, Default)]
struct Load {
    process_count: usize,
    list_bytes: usize,
}

pub(super) struct Planner<'a> {
    config: &'a SchedulerConfig,
    state: &'a ControlState,
    added_loads: BTreeMap<AgentId, Load>,
    placements: Vec<ProcessPlacement>,
}

impl<'a> Planner<'a> {
    pub fn new(config: &'a SchedulerConfig, state: &'a ControlState) -> Self {
        Self { config, state, added_loads: BTreeMap::new(), placements: Vec::new() }
    }

    /// Visits no agent unless a process waits.
    pub fn place_waiting_processes(
        mut self,
        list_holders: &ListHolders<'_>,
    ) -> Vec<ProcessPlacement> {
        self.state.waiting_jobs().for_each(|job| self.place_job(job, list_holders));
        self.placements
    }

    /// Also gives the remaining slots to the processes of draining agents.
    pub fn place_all_processes(mut self, list_holders: &ListHolders<'_>) -> Vec<ProcessPlacement> {
        let state = self.state;
        state.waiting_jobs().for_each(|job| self.place_job(job, list_holders));
        let mut processes_by_job = BTreeMap::<_, Vec<_>>::new();
        let draining = state.agents().values().filter(|agent| agent.is_draining);
        for id in draining.flat_map(Agent::processes) {
            if state.get_process(id).is_some_and(|process| !process.is_finished())
                && let Some(assignment) = state.build_next_assignment(id)
            {
                processes_by_job.entry(assignment.job).or_default().push(id);
            }
        }
        for (job, processes) in processes_by_job {
            let mut candidates = self.list_candidates(job);
            // These processes run, so a quarantined agent is no improvement.
            candidates.free_slots.retain(|slot| !slot.is_quarantined);
            for id in processes {
                self.place_on_holder(&mut candidates, id, list_holders)
                    .or_else(|| self.place_process(&mut candidates, id, SlotKind::Spare));
            }
        }
        self.placements
    }

    /// Places a standby for each of `processes`, which come with their suspected agents: on a
    /// holder, or else as if it had failed on that agent.
    pub fn place_standbys(
        mut self,
        processes: Vec<(ProcessId, AgentId)>,
        is_alive: impl Fn(AgentId) -> bool,
        list_holders: impl Fn(ProcessId) -> Vec<AgentId>,
    ) -> Vec<ProcessPlacement> {
        let state = self.state;
        let mut processes_by_job = BTreeMap::<_, Vec<_>>::new();
        for (id, agent) in processes {
            let assignment = state.build_next_assignment(id).expect("agents can start the process");
            processes_by_job.entry(assignment.job).or_default().push((id, agent));
        }
        for (job, mut processes) in processes_by_job {
            let mut candidates = self.list_candidates(job);
            candidates.free_slots.retain(|slot| is_alive(slot.agent) && !slot.is_quarantined);
            processes.truncate(self.config.max_plan_length - self.placements.len());
            // The holders are given out first, so that no other process takes their slots.
            processes.retain(|&(id, _)| {
                self.place_on_holder(&mut candidates, id, &list_holders).is_none()
            });
            for (id, agent) in processes {
                if let Some(slot) = self.choose_slot(&candidates, &BTreeSet::from([agent])) {
                    self.occupy_slot(&mut candidates, id, slot);
                }
            }
        }
        self.placements
    }

    /// Processes that have failed go first, so that a broken program is recognized before the rest of
    /// its queue has run. Then come those that cannot use a spare slot.
    fn place_job(&mut self, job: JobId, list_holders: &ListHolders<'_>) {
        let state = self.state;
        let mut candidates = self.list_candidates(job);
        if candidates.free_slots.is_empty() {
            return;
        }
        let (mut displaced, failed): (Vec<_>, Vec<_>) = state
            .waiting_processes(job, SlotKind::Spare)
            .partition(|&id| self.list_suspects(id).is_empty());
        for id in failed {
            self.place_process(&mut candidates, id, SlotKind::Spare);
        }
        // If one of these finds no slot, neither does the next.
        (state.waiting_processes(job, SlotKind::Ordinary))
            .try_for_each(|id| self.place_process(&mut candidates, id, SlotKind::Ordinary));
        displaced.retain(|&id| self.place_on_holder(&mut candidates, id, list_holders).is_none());
        displaced
            .into_iter()
            .try_for_each(|id| self.place_process(&mut candidates, id, SlotKind::Spare));
    }

    /// Saves the download of a checkpoint, but never takes a spare slot while an ordinary one is free:
    /// a crowded machine would slow the process for the rest of its run.
    fn place_on_holder(
        &mut self,
        candidates: &mut Candidates,
        id: ProcessId,
        list_holders: &ListHolders<'_>,
    ) -> Option<()> {
        let has_room = self.placements.len() < self.config.max_plan_length;
        let best_kind = candidates.free_slots.first().filter(|_| has_room)?.kind;
        let slot = (list_holders(id).iter())
            .filter_map(|holder| {
                self.get_free_slot(self.state.agents().get(holder)?, candidates.job)
            })
            .find(|slot| {
                !slot.is_quarantined
                    && slot.kind <= best_kind
                    && candidates.free_slots.contains(slot)
            })?;
        self.occupy_slot(candidates, id, slot);
        Some(())
    }

    fn list_suspects(&self, id: ProcessId) -> BTreeSet<AgentId> {
        let history = self.state.get_failure_history(id);
        let mut suspects =
            history.map(|history| list_suspects(self.config, &history)).unwrap_or_default();
        // An evacuated agent is no alternative to a suspect. Leaving it counts no failure, so the
        // process would return to it forever.
        if !suspects.is_empty() {
            let evacuated = (self.state.agents().iter())
                .filter(|(_, agent)| agent.quarantine_reasons.contains_key(&None));
            suspects.extend(evacuated.map(|(&id, _)| id));
        }
        suspects
    }

    fn list_candidates(&self, job: JobId) -> Candidates {
        let agents = self.state.agents().values();
        Candidates {
            job,
            free_slots: agents.clone().filter_map(|agent| self.get_free_slot(agent, job)).collect(),
            unquarantined_count: agents.filter(|agent| is_eligible(agent, job)).count(),
        }
    }

    fn get_free_slot(&self, agent: &Agent, job: JobId) -> Option<FreeSlot> {
        let added = self.added_loads.get(&agent.descriptor.id).copied().unwrap_or_default();
        let process_count = agent.count_used_slots() + added.process_count;
        let is_quarantined = agent.is_quarantined_for(job);
        let slot = FreeSlot {
            is_quarantined,
            quarantine_level: if is_quarantined { agent.quarantine_count } else { 0 },
            kind: agent.get_slot_kind(process_count)?,
            quarantine_count: agent.quarantine_count,
            process_count,
            index_in_rack: agent.index_in_rack(),
            agent: agent.descriptor.id,
        };
        (agent.list_bytes() + added.list_bytes < self.config.max_list_bytes).then_some(slot)
    }

    /// Returns `None` if the process has to wait.
    fn place_process(
        &mut self,
        candidates: &mut Candidates,
        id: ProcessId,
        last_kind: SlotKind,
    ) -> Option<()> {
        if self.placements.len() >= self.config.max_plan_length {
            return None;
        }
        let slot = match last_kind {
            SlotKind::Ordinary => self.choose_slot(candidates, &BTreeSet::new()),
            SlotKind::Spare => self.choose_slot(candidates, &self.list_suspects(id)),
        };
        self.occupy_slot(candidates, id, slot.filter(|slot| slot.kind <= last_kind)?);
        Some(())
    }

    fn occupy_slot(&mut self, candidates: &mut Candidates, id: ProcessId, slot: FreeSlot) {
        let agent = slot.agent;
        let assignment =
            self.state.build_next_assignment(id).expect("agents can start the process");
        let assignment_bytes = codec::measure_encoded_length(&assignment);
        self.placements.push(ProcessPlacement {
            process: id,
            epoch: assignment.epoch,
            agent,
            assignment_bytes,
        });
        let added = self.added_loads.entry(agent).or_default();
        added.process_count += 1;
        added.list_bytes += assignment_bytes;
        candidates.free_slots.remove(&slot);
        candidates
            .free_slots
            .extend(self.get_free_slot(&self.state.agents()[&agent], candidates.job));
    }

    /// A process takes a quarantined agent only if no better one exists, free or not. Otherwise a
    /// broken program, which quarantines every agent, would wait instead of failing.
    fn choose_slot(
        &self,
        candidates: &Candidates,
        suspects: &BTreeSet<AgentId>,
    ) -> Option<FreeSlot> {
        let agents = self.state.agents();
        let suspect_agents = suspects.iter().filter_map(|id| agents.get(id));
        let eligible_suspect_count =
            suspect_agents.clone().filter(|agent| is_eligible(agent, candidates.job)).count();
        let has_eligible_alternative = candidates.unquarantined_count > eligible_suspect_count;
        let mut alternatives = (candidates.free_slots.iter())
            .take_while(|slot| !(slot.is_quarantined && has_eligible_alternative))
            .filter(|slot| !suspects.contains(&slot.agent));
        let is_in_other_rack = |slot: &&FreeSlot| {
            suspect_agents
                .clone()
                .all(|suspect| suspect.descriptor.rack != agents[&slot.agent].descriptor.rack)
        };
        // A return to a quarantined suspect is pointless while a slot may become free elsewhere.
        let may_return = |slot: &&FreeSlot| {
            !slot.is_quarantined
                || (candidates.unquarantined_count == 0
                    && agents.iter().all(|(id, agent)| suspects.contains(id) || !agent.is_usable()))
        };
        (alternatives.clone().find(is_in_other_rack))
            .or_else(|| alternatives.next())
            .or_else(|| candidates.free_slots.first().filter(may_return))
            .copied()
    }
}

fn is_eligible(agent: &Agent, job: JobId) -> bool {
    agent.is_usable() && !agent.is_quarantined_for(job)
}
