//! Chooses the holders of a process.
//!
//! A displaced process is started on one of its holders if that has a free slot. So the best holder
//! is the one with the most slots left after taking over all that it holds from the same rack.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tuplelog_protocol::ids::{AgentId, ProcessId};
use tuplelog_state::control::ControlState;

use super::{AgentEntry, Holders};
use crate::control::clock::Uptime;

/// Checkpoints alternate between this many holders.
const HOLDER_COUNT: usize = 2;

impl Holders {
    /// Keeps those of `current` that are still suitable, and adds others.
    pub(super) fn plan_holders(
        &mut self,
        state: &ControlState,
        (process, owner): (ProcessId, AgentId),
        current: Vec<AgentId>,
        failed_holders: &BTreeSet<AgentId>,
        now: Uptime,
    ) {
        let rack = self.agents[&owner].rack.clone();
        let length = self.copies.get(&(process, owner)).map_or(0, |header| header.length);
        // In a single rack, a copy on another machine is the best there is.
        let has_other_rack =
            state.agents().values().any(|agent| !agent.is_lost && agent.descriptor.rack != rack);
        let is_suitable = |entry: &AgentEntry, chosen: &[AgentId]| {
            let is_separate_from = |other: &AgentId| {
                *other != entry.holder.agent
                    && (!has_other_rack || self.agents[other].rack != entry.rack)
            };
            self.is_running(entry, now)
                && !failed_holders.contains(&entry.holder.agent)
                && chosen.iter().chain([&owner]).all(is_separate_from)
        };
        let mut chosen = Vec::new();
        for agent in current.into_iter().take(HOLDER_COUNT) {
            if self.agents.get(&agent).is_some_and(|entry| is_suitable(entry, &chosen)) {
                chosen.push(agent);
            }
        }
        let mut last_candidate = self.last_candidate;
        while chosen.len() < HOLDER_COUNT {
            let candidates = (self.agents.range((Excluded(last_candidate), Unbounded)))
                .chain(self.agents.range(..=last_candidate))
                .filter(|(_, entry)| entry.free_bytes >= length && is_suitable(entry, &chosen))
                .take(self.config.candidate_count)
                .map(|(agent, _)| *agent)
                .inspect(|agent| last_candidate = *agent);
            match candidates.min_by_key(|agent| self.rank_candidate(state, *agent, &rack)) {
                Some(agent) => chosen.push(agent),
                None => break,
            }
        }
        self.last_candidate = last_candidate;
        for holder in &chosen {
            *self.loads.entry(*holder).or_default().entry(rack.clone()).or_default() += 1;
        }
        let entry = self.agents.get_mut(&owner).expect("the owner has just reported");
        entry.planned_holders.insert(process, chosen);
    }

    /// Returns the slots that `agent` would lack after the loss of `rack`, and its total load.
    fn rank_candidate(&self, state: &ControlState, agent: AgentId, rack: &str) -> (i64, u32) {
        let free_slot_count = state.agents().get(&agent).map_or(0, |agent| {
            i64::from(agent.descriptor.slot_count) + i64::from(agent.descriptor.spare_slot_count)
                - agent.processes().len() as i64
        });
        let loads = self.loads.get(&agent);
        let rack_load = loads.and_then(|loads| loads.get(rack)).copied().unwrap_or(0);
        let total_load = loads.map_or(0, |loads| loads.values().sum());
        (i64::from(rack_load) - free_slot_count, total_load)
    }

    pub(super) fn remove_load(&mut self, holder: AgentId, rack: &str) {
        let loads = self.loads.get_mut(&holder).expect("a planned holder has a load");
        *loads.get_mut(rack).expect("a planned holder has a load") -= 1;
        if loads.values().all(|load| *load == 0) {
            self.loads.remove(&holder);
        }
    }
}
