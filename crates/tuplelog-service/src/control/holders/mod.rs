//! Which agents hold the peer checkpoints of each process.
//!
//! This is advice and is not logged. A new leader learns all of it from one report of each agent.

mod placement;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};
use tuplelog_protocol::inspect::ProcessSummary;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::peer::{CheckpointLabel, CopyHeader, CopyReport, Holder, HolderPlan};
use tuplelog_state::control::ControlState;

use super::clock::Uptime;

/// The tuning of [`Holders`].
struct HolderConfig {
    /// A leader has heard from every running agent after this time.
    warm_up_time: Duration,
    /// An agent that has not reported for this long is not used as a holder.
    report_timeout: Duration,
    /// The number of agents that are compared to choose one holder.
    candidate_count: usize,
}

impl Default for HolderConfig {
    fn default() -> Self {
        Self {
            warm_up_time: Duration::from_secs(2),
            report_timeout: Duration::from_secs(4),
            candidate_count: 32,
        }
    }
}

/// What the last report of an agent said, and what was planned for it.
struct AgentEntry {
    holder: Holder,
    rack: String,
    reported_at: Uptime,
    free_bytes: u64,
    copied_processes: Vec<ProcessId>,
    /// The holders of each process that is assigned to this agent.
    planned_holders: BTreeMap<ProcessId, Vec<AgentId>>,
}

#[derive(Default)]
pub(super) struct Holders {
    config: HolderConfig,
    agents: BTreeMap<AgentId, AgentEntry>,
    copies: BTreeMap<(ProcessId, AgentId), CopyHeader>,
    /// For each holder, the number of processes of each rack that it is planned for.
    loads: BTreeMap<AgentId, BTreeMap<String, u32>>,
    /// The candidates for the next choice follow this agent.
    last_candidate: AgentId,
}

impl Holders {
    /// Records `report`, and returns what its sender should do.
    pub fn handle_report(
        &mut self,
        state: &ControlState,
        report: CopyReport,
        now: Uptime,
    ) -> Result<HolderPlan, Refusal> {
        let id = report.sender.agent;
        let agent = state.agents().get(&id).ok_or(Refusal::Busy(BusyCause::Initializing))?;
        if !self.remove_agent(id) {
            let forgotten = self.agents.keys().filter(|id| !state.agents().contains_key(id));
            for id in forgotten.copied().collect::<Vec<_>>() {
                self.remove_agent(id);
            }
        }
        let (copies, obsolete_copies): (Vec<_>, Vec<_>) =
            report.copies.into_iter().partition(|header| is_usable(state, header));
        self.copies.extend(copies.iter().map(|header| ((header.label.process, id), *header)));
        let entry = AgentEntry {
            holder: report.sender,
            rack: agent.descriptor.rack.clone(),
            reported_at: now,
            free_bytes: report.free_bytes,
            copied_processes: copies.iter().map(|header| header.label.process).collect(),
            planned_holders: BTreeMap::new(),
        };
        self.agents.insert(id, entry);
        // Otherwise a new leader would replace every holder that has yet to report to it.
        let mut named_holders = report.holders.iter().flat_map(|(_, holders)| holders);
        if now < self.config.warm_up_time && named_holders.any(|id| !self.agents.contains_key(id)) {
            return Err(Refusal::Busy(BusyCause::Initializing));
        }
        let mut current_holders: BTreeMap<_, _> = report.holders.into_iter().collect();
        let failed_holders: BTreeSet<_> = report.failed_holders.into_iter().collect();
        for process in agent.processes() {
            let current = current_holders.remove(&process).unwrap_or_default();
            self.plan_holders(state, (process, id), current, &failed_holders, now);
        }
        let planned_holders = self.agents[&id].planned_holders.iter();
        Ok(HolderPlan {
            holders: planned_holders
                .map(|(id, agents)| (*id, self.add_addresses(agents)))
                .collect(),
            obsolete_copies: (obsolete_copies.iter())
                .map(|header| (header.label.process, header.label.id))
                .collect(),
        })
    }

    /// Lists the running agents that may have a copy of `process`: first those that reported one,
    /// newest first, and then its other planned holders.
    pub fn list_holders(
        &self,
        state: &ControlState,
        process: ProcessId,
        now: Uptime,
    ) -> Vec<AgentId> {
        let mut copies: Vec<_> = self.iterate_copies(process).collect();
        copies.sort_by_key(|(_, header)| Reverse(header.label.id));
        let mut holders: Vec<_> = copies.into_iter().map(|(agent, _)| agent).collect();
        let owner = state.get_process(process).and_then(|row| self.agents.get(&row.agent()?));
        let planned = owner.and_then(|owner| owner.planned_holders.get(&process));
        let has_no_copy = |agent: &&AgentId| !self.copies.contains_key(&(process, **agent));
        holders.extend(planned.into_iter().flatten().filter(has_no_copy));
        holders.retain(|agent| self.get_running_agent(*agent, now).is_some());
        holders
    }

    /// Answers `LocateCopies`. A new leader that knows of no copy has the request repeated.
    pub fn locate_copies(
        &self,
        state: &ControlState,
        process: ProcessId,
        now: Uptime,
    ) -> Result<Vec<Holder>, Refusal> {
        let holders = self.list_holders(state, process, now);
        if holders.is_empty() && now < self.config.warm_up_time {
            return Err(Refusal::Busy(BusyCause::Initializing));
        }
        Ok(self.add_addresses(&holders))
    }

    /// Returns whether `job` has been failing since `start`, and no agent has since reported a
    /// checkpoint that is still to be flushed. The survivors may be blocked on the process that failed,
    /// so such a job does not wait for new checkpoints.
    pub fn has_flushed_survivors(
        &self,
        state: &ControlState,
        job: JobId,
        start: Uptime,
        now: Uptime,
    ) -> bool {
        let is_flushed = |&id: &ProcessId| {
            let Some((process, agent)) =
                state.get_process(id).and_then(|row| Some((row, row.agent()?)))
            else {
                return true;
            };
            let Some(entry) = self.get_running_agent(agent, now) else {
                return now >= self.config.warm_up_time;
            };
            let copy = self.copies.get(&(id, agent));
            entry.reported_at > start
                && copy.is_none_or(|copy| copy.label.id <= process.get_min_peer_checkpoint())
        };
        state.get_awaited_survivors(job).is_some_and(|awaited| awaited.iter().all(is_flushed))
    }

    /// Sets `held_checkpoint` in each of `processes`.
    pub fn add_held_checkpoints(&self, processes: &mut [ProcessSummary], now: Uptime) {
        for process in processes {
            let copies = self.iterate_copies(process.id).filter(|(agent, _)| {
                Some(*agent) != process.agent && self.get_running_agent(*agent, now).is_some()
            });
            process.held_checkpoint =
                copies.map(|(_, header)| *header).max_by_key(|header| header.label.id);
        }
    }

    /// Returns the length of the newest checkpoint of `process` that an agent has reported.
    pub fn get_newest_length(&self, process: ProcessId) -> Option<u64> {
        let headers = self.iterate_copies(process).map(|(_, header)| header);
        headers.max_by_key(|header| header.label.id).map(|header| header.length)
    }

    fn iterate_copies(&self, process: ProcessId) -> impl Iterator<Item = (AgentId, &CopyHeader)> {
        let keys = (process, AgentId(0))..=(process, AgentId(u64::MAX));
        self.copies.range(keys).map(|((_, agent), header)| (*agent, header))
    }

    fn get_running_agent(&self, agent: AgentId, now: Uptime) -> Option<&AgentEntry> {
        self.agents.get(&agent).filter(|entry| self.is_running(entry, now))
    }

    fn is_running(&self, entry: &AgentEntry, now: Uptime) -> bool {
        now - entry.reported_at < self.config.report_timeout
    }

    fn add_addresses(&self, agents: &[AgentId]) -> Vec<Holder> {
        agents.iter().filter_map(|agent| Some(self.agents.get(agent)?.holder)).collect()
    }

    /// Forgets the last report of `agent`, and returns whether there was one.
    fn remove_agent(&mut self, agent: AgentId) -> bool {
        let Some(entry) = self.agents.remove(&agent) else { return false };
        for process in entry.copied_processes {
            self.copies.remove(&(process, agent));
        }
        for holder in entry.planned_holders.into_values().flatten() {
            self.remove_load(holder, &entry.rack);
        }
        true
    }
}

/// Returns whether a recovery could still use the copy of `header` (R19).
fn is_usable(state: &ControlState, header: &CopyHeader) -> bool {
    let CheckpointLabel { id, open_token, last_call, .. } = header.label;
    state.get_process(header.label.process).is_some_and(|process| {
        !process.is_finished()
            && id >= process.get_min_peer_checkpoint()
            && process.lineage().contains(open_token, last_call.sequence)
    })
}
