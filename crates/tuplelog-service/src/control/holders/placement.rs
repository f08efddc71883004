//! Chooses the holders of a process. All streams of a worker share them, since a checkpoint that was spread
//! over more machines would be lost with any of those. Each machine of a gang has its own, so that none holds the
//! state of all.
//!
//! A displaced process is started on one of its holders if that has a free slot. So the best holder
//! is the one with the most slots left after taking over all that it holds from the same rack.
//!
//! A second holder saves one period after a double failure, and a first one bounds every replay. So
//! second copies get only the memory that first copies leave (R29).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_state::control::{Agent, ControlState};

use super::{AgentEntry, Holders};

/// Checkpoints alternate between this many holders.
const HOLDER_COUNT: usize = 2;

/// The holders of one process, and the length of its checkpoints when they were chosen.
pub(super) struct Plan {
    pub holders: Vec<AgentId>,
    length: u64,
}

/// What is planned for one holder.
#[derive(Default)]
pub(super) struct Load {
    /// The number of processes of each rack.
    process_counts: BTreeMap<String, u32>,
    /// The bytes for which it is the first holder, and the second.
    bytes: [u64; HOLDER_COUNT],
}

impl Holders {
    /// Keeps those of `current` that are still suitable, and adds others.
    pub(super) fn plan_holders(
        &mut self,
        state: &ControlState,
        (process, owner): (ProcessId, AgentId),
        current: Vec<AgentId>,
        excluded_holders: &BTreeSet<AgentId>,
    ) {
        let rack = self.agents[&owner].rack.clone();
        let length = state
            .list_streams(process)
            .into_iter()
            .filter(|&stream| self.find_owner(state, stream) == Some(owner))
            .filter_map(|stream| self.get_newest_length(stream))
            .sum::<u64>();
        // In a single rack, a copy on another machine is the best there is.
        let has_other_rack =
            state.agents().values().any(|agent| !agent.is_lost && agent.descriptor.rack != rack);
        // The loss of any rack of a gang restarts all its machines, which then need all their copies.
        let get_rack = |agent| &state.agents()[&agent].descriptor.rack;
        let mut gang_racks =
            BTreeSet::from_iter(state.list_agents(process).into_iter().map(get_rack));
        let is_outside =
            |agent: &Agent| !agent.is_lost && !gang_racks.contains(&agent.descriptor.rack);
        if !state.is_gang(process) || !state.agents().values().any(is_outside) {
            gang_racks.clear();
        }
        let is_suitable = |entry: &AgentEntry, chosen: &[AgentId], slack_bytes: u64| {
            let is_separate_from = |other: &AgentId| {
                *other != entry.holder.agent
                    && (!has_other_rack || self.agents[other].rack != entry.rack)
            };
            let [first_bytes, second_bytes] = self.get_planned_bytes(entry.holder.agent);
            let other_bytes = if chosen.is_empty() { 0 } else { second_bytes + slack_bytes };
            !self.faulty_agents.contains(&entry.holder.agent)
                && first_bytes + other_bytes + length.max(1) <= entry.quota_bytes
                && !gang_racks.contains(&entry.rack)
                && !excluded_holders.contains(&entry.holder.agent)
                && chosen.iter().chain([&owner]).all(is_separate_from)
        };
        // A second copy leaves capacity for one that is arriving, and a new one twice that, so that a
        // quota which varies slightly moves no copies.
        let mut chosen = Vec::new();
        for agent in current.into_iter().take(HOLDER_COUNT) {
            if self.agents.get(&agent).is_some_and(|entry| is_suitable(entry, &chosen, length)) {
                chosen.push(agent);
            }
        }
        let mut last_candidate = self.last_candidate;
        while chosen.len() < HOLDER_COUNT {
            let candidates = (self.agents.range((Excluded(last_candidate), Unbounded)))
                .chain(self.agents.range(..=last_candidate))
                .filter(|(_, entry)| is_suitable(entry, &chosen, 2 * length))
                .take(self.config.candidate_count)
                .map(|(agent, _)| *agent)
                .inspect(|agent| last_candidate = *agent);
            match candidates.min_by_key(|agent| self.rank_candidate(state, *agent, &rack)) {
                Some(agent) => chosen.push(agent),
                None => break,
            }
        }
        self.last_candidate = last_candidate;
        for (index, holder) in chosen.iter().enumerate() {
            let load = self.loads.entry(*holder).or_default();
            *load.process_counts.entry(rack.clone()).or_default() += 1;
            load.bytes[index] += length;
        }
        let entry = self.agents.get_mut(&owner).expect("the owner has just reported");
        entry.plans.insert(process, Plan { holders: chosen, length });
    }

    fn get_planned_bytes(&self, holder: AgentId) -> [u64; HOLDER_COUNT] {
        self.loads.get(&holder).map(|load| load.bytes).unwrap_or_default()
    }

    /// Returns the slots that `agent` would lack after the loss of `rack`, and its total load.
    fn rank_candidate(&self, state: &ControlState, agent: AgentId, rack: &str) -> (i64, u32) {
        let free_slot_count = state.agents().get(&agent).map_or(0, |agent| {
            i64::from(agent.descriptor.slot_count) + i64::from(agent.descriptor.spare_slot_count)
                - (agent.count_used_slots() - agent.standbys().count()) as i64
        });
        let counts = self.loads.get(&agent).map(|load| &load.process_counts);
        let rack_load = counts.and_then(|counts| counts.get(rack)).copied().unwrap_or(0);
        let total_load = counts.map_or(0, |counts| counts.values().sum());
        (i64::from(rack_load) - free_slot_count, total_load)
    }

    /// Forgets the `plan` of a process in `rack`.
    pub(super) fn remove_plan(&mut self, plan: Plan, rack: &str) {
        for (index, holder) in plan.holders.iter().enumerate() {
            let load = self.loads.get_mut(holder).expect("a planned holder has a load");
            *load.process_counts.get_mut(rack).expect("a planned holder has a load") -= 1;
            load.bytes[index] -= plan.length;
            if load.process_counts.values().all(|count| *count == 0) {
                assert_eq!(load.bytes, [0; HOLDER_COUNT], "each byte belongs to a process");
                self.loads.remove(holder);
            }
        }
    }
}
