//! Which agents hold the peer checkpoints of each process.
//!
//! This is advice and is not logged. A new leader learns all of it from one report of each agent.

mod placement;
mod warnings;

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::ids::{AgentId, CheckpointId, JobId, ProcessId};
use tuplelog_protocol::inspect::ProcessSummary;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::peer::{
    CheckpointLabel, CopyHeader, CopyLocation, CopyReport, Holder, HolderPlan, ProcessHolders,
};
use tuplelog_state::control::ControlState;

use self::placement::{Load, Plan};
use super::clock::Uptime;

/// The tuning of [`Holders`].
struct HolderConfig {
    /// A leader has heard from every running agent after this time.
    warm_up_time: Duration,
    /// The number of agents that are compared to choose one holder.
    candidate_count: usize,
    /// `status` shows a problem that has lasted this long. Reports of different agents are not simultaneous.
    warning_delay: Duration,
    /// The most periodic reports a second from all agents together. Each takes 100 to 200 µs.
    max_report_rate: u32,
}

impl Default for HolderConfig {
    fn default() -> Self {
        Self {
            warm_up_time: Duration::from_secs(2),
            candidate_count: 32,
            warning_delay: Duration::from_secs(3),
            max_report_rate: 250,
        }
    }
}

/// What the last report of an agent said, and what was planned for it.
struct AgentEntry {
    holder: Holder,
    rack: String,
    reported_at: Uptime,
    quota_bytes: u64,
    copied_processes: Vec<ProcessId>,
    /// What it has added to `stream_owners`.
    gang_streams: Vec<ProcessId>,
    /// The workers that are assigned to this agent.
    plans: BTreeMap<ProcessId, Plan>,
    /// Why checkpoints of this machine lack peer copies, and since when some have.
    problem: Option<(String, Uptime)>,
}

#[derive(Default)]
pub(super) struct Holders {
    config: HolderConfig,
    agents: BTreeMap<AgentId, AgentEntry>,
    copies: BTreeMap<(ProcessId, AgentId), CopyHeader>,
    /// For the streams of gangs, the agent that has last reported a checkpoint from one of its own workers.
    stream_owners: BTreeMap<ProcessId, AgentId>,
    loads: BTreeMap<AgentId, Load>,
    /// The candidates for the next choice follow this agent.
    last_candidate: AgentId,
    /// The agents that are silent or have bad links. They are not used as holders.
    faulty_agents: BTreeSet<AgentId>,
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
        let problem_since = self.agents.get(&id).and_then(|entry| Some(entry.problem.as_ref()?.1));
        if !self.remove_agent(id) {
            let forgotten = self.agents.keys().filter(|id| !state.agents().contains_key(id));
            for id in forgotten.copied().collect::<Vec<_>>() {
                self.remove_agent(id);
            }
        }
        let is_in_gang = |stream: &ProcessId| {
            state.get_process(*stream).is_some_and(|row| agent.has_gang(row.get_stream().worker))
        };
        let gang_streams =
            Vec::from_iter(report.local_processes.iter().copied().filter(is_in_gang));
        self.stream_owners.extend(gang_streams.iter().map(|&stream| (stream, id)));
        let (copies, obsolete_copies): (Vec<CopyHeader>, Vec<_>) = (report.copies.iter())
            .partition(|header| is_usable(state, header) && !self.is_surplus(state, id, header));
        self.copies.extend(copies.iter().map(|header| ((header.label.process, id), *header)));
        let entry = AgentEntry {
            holder: report.sender,
            rack: agent.descriptor.rack.clone(),
            reported_at: now,
            quota_bytes: report.quota_bytes,
            copied_processes: copies.iter().map(|header| header.label.process).collect(),
            gang_streams,
            plans: BTreeMap::new(),
            problem: None,
        };
        self.agents.insert(id, entry);
        // Otherwise a new leader would replace every holder that has yet to report to it.
        let mut named_holders = report.holders.iter().flat_map(|(_, holders)| holders);
        if now < self.config.warm_up_time && named_holders.any(|id| !self.agents.contains_key(id)) {
            return Err(Refusal::Busy(BusyCause::Initializing));
        }
        let mut current_holders: BTreeMap<_, _> = report.holders.iter().cloned().collect();
        let failed_holders = BTreeSet::from_iter(report.failed_holders.iter().copied());
        for process in agent.processes() {
            let current = current_holders.remove(&process).unwrap_or_default();
            let mut excluded_holders = failed_holders.clone();
            excluded_holders.extend(self.find_fallback_holder(state, process, id));
            self.plan_holders(state, (process, id), current, &excluded_holders);
        }
        let problem = self.find_problem(state, agent, &report);
        self.agents.get_mut(&id).expect("it has just been inserted").problem =
            problem.map(|problem| (problem, problem_since.unwrap_or(now)));
        let plans = self.agents[&id].plans.iter().flat_map(|(&worker, plan)| {
            self.list_planned_streams(state, worker, id)
                .into_iter()
                .map(move |stream| (stream, plan))
        });
        let orphan_plans = copies.iter().filter_map(|header| {
            let process = header.label.process;
            let row = state.get_process(process)?;
            let owner = self.find_owner(state, process)?;
            let plan = self.agents.get(&owner)?.plans.get(&row.get_stream().worker)?;
            self.faulty_agents.contains(&owner).then_some((process, plan))
        });
        let processes = plans.chain(orphan_plans).map(|(process, plan)| {
            let mut holders = self.add_addresses(&plan.holders);
            holders.retain(|holder| holder.agent != id);
            let held_id = self.find_held_copy(process, Some(id)).map(|copy| copy.label.id);
            (process, ProcessHolders { holders, held_id })
        });
        Ok(HolderPlan {
            min_report_interval: Duration::from_secs(state.agents().len() as u64)
                / self.config.max_report_rate,
            processes: processes.collect(),
            obsolete_copies: (obsolete_copies.iter())
                .map(|header| (header.label.process, header.label.id))
                .collect(),
        })
    }

    /// Returns the agent on whose machine `stream` runs. For a gang it is the first, until one has reported.
    fn find_owner(&self, state: &ControlState, stream: ProcessId) -> Option<AgentId> {
        self.find_reported_owner(state, stream).or_else(|| state.get_process(stream)?.agent())
    }

    fn find_reported_owner(&self, state: &ControlState, stream: ProcessId) -> Option<AgentId> {
        let owner = *self.stream_owners.get(&stream)?;
        let worker = state.get_process(stream)?.get_stream().worker;
        state.agents().get(&owner)?.has_gang(worker).then_some(owner)
    }

    /// Lists the streams of `worker` that may run on `agent`, and stream 0, by which that reports the holders.
    fn list_planned_streams(
        &self,
        state: &ControlState,
        worker: ProcessId,
        agent: AgentId,
    ) -> Vec<ProcessId> {
        let mut streams = state.list_streams(worker);
        streams.retain(|&stream| {
            stream == worker || self.find_reported_owner(state, stream).is_none_or(|id| id == agent)
        });
        streams
    }

    /// Returns the agent with the newest checked copy of a process that recovers. It gets no checkpoint
    /// of the replay, which may diverge (R8).
    fn find_fallback_holder(
        &self,
        state: &ControlState,
        process: ProcessId,
        owner: AgentId,
    ) -> Option<AgentId> {
        let row = state.get_process(process).filter(|row| row.agent().is_some())?;
        if row.get_stream().count > 1 || row.is_live() && !state.is_barrier_closed(process) {
            return None;
        }
        let copies = self.iterate_copies(process).filter(|(agent, header)| {
            *agent != owner
                && !header.label.is_unchecked
                && self.get_running_agent(*agent).is_some()
        });
        copies.max_by_key(|(_, header)| header.label.id).map(|(agent, _)| agent)
    }

    /// Returns whether `agent` is no longer a holder of the process of `header`, and one that is has a
    /// checked copy at least as new. The memory may be planned for another process.
    fn is_surplus(&self, state: &ControlState, agent: AgentId, header: &CopyHeader) -> bool {
        let CheckpointLabel { process, id, .. } = header.label;
        let has_copy = |holder: &AgentId| {
            self.get_running_agent(*holder).is_some()
                && self.copies.get(&(process, *holder)).is_some_and(
                    |CopyHeader { label, .. }| {
                        label.id >= id && label.previous_id != Some(id) && !label.is_unchecked
                    },
                )
        };
        // The entry of `agent` itself has been removed, so its own processes have no holders here.
        let holders = self.get_planned_holders(state, process);
        let standby = state.get_process(process).and_then(|row| row.get_standby());
        !holders.contains(&agent)
            && holders.iter().any(has_copy)
            && standby.is_none_or(|(host, _)| host != agent)
    }

    fn get_planned_holders(&self, state: &ControlState, process: ProcessId) -> &[AgentId] {
        let plan = state.get_process(process).and_then(|row| {
            self.agents.get(&self.find_owner(state, process)?)?.plans.get(&row.get_stream().worker)
        });
        plan.map_or(&[], |plan| &plan.holders)
    }

    /// Returns the newest copy of `process` on a running agent other than `owner`.
    fn find_held_copy(&self, process: ProcessId, owner: Option<AgentId>) -> Option<CopyHeader> {
        let copies = self
            .iterate_copies(process)
            .filter(|(agent, _)| Some(*agent) != owner && self.get_running_agent(*agent).is_some());
        copies.map(|(_, header)| *header).max_by_key(|header| header.label.id)
    }

    /// Lists the running agents that may have a copy of `process`: first those that reported one,
    /// newest first, and then its other planned holders.
    pub fn list_holders(&self, state: &ControlState, process: ProcessId) -> Vec<AgentId> {
        let mut copies: Vec<_> = self.iterate_copies(process).collect();
        copies.sort_by_key(|(_, header)| Reverse(header.label.id));
        let mut holders: Vec<_> = copies.into_iter().map(|(agent, _)| agent).collect();
        let has_no_copy = |agent: &&AgentId| !self.copies.contains_key(&(process, **agent));
        holders.extend(self.get_planned_holders(state, process).iter().filter(has_no_copy));
        holders.retain(|agent| self.get_running_agent(*agent).is_some());
        holders
    }

    /// Returns whether a successor would find the checkpoint `id`, which some holder of `process` has. The
    /// planned holders change with the agent, so that holder must have reported a copy, of any age.
    pub fn can_locate_copy(
        &self,
        state: &ControlState,
        process: ProcessId,
        id: CheckpointId,
    ) -> bool {
        let owner = self.find_owner(state, process);
        let holders = self.get_planned_holders(state, process);
        let has_reported = |holder: &AgentId| self.copies.contains_key(&(process, *holder));
        self.find_held_copy(process, owner).is_some_and(|copy| copy.label.id >= id)
            || (!holders.is_empty() && holders.iter().all(has_reported))
    }

    /// Answers `LocateCopies` with every agent that has reported a copy and is not lost, whatever its
    /// links, and with the other running holders. A standby does not wait for the machine that it replaces.
    pub fn locate_copies(
        &self,
        state: &ControlState,
        process: ProcessId,
        is_suspected: impl Fn(AgentId) -> bool,
        now: Uptime,
    ) -> Result<Vec<CopyLocation>, Refusal> {
        let worker = state.get_process(process).map(|row| row.get_stream().worker);
        let locate = |agent: AgentId| {
            let entry = self.agents.get(&agent)?;
            let reported_id = self.copies.get(&(process, agent)).map(|header| header.label.id);
            let is_listed = match reported_id {
                Some(_) => {
                    !(is_suspected(agent)
                        && worker.is_some_and(|worker| entry.plans.contains_key(&worker)))
                }
                None => !is_suspected(agent) && !self.faulty_agents.contains(&agent),
            };
            (is_listed && !state.agents().get(&agent)?.is_lost)
                .then_some(CopyLocation { holder: entry.holder, reported_id })
        };
        let mut agents = BTreeSet::from_iter(self.iterate_copies(process).map(|(agent, _)| agent));
        agents.extend(self.get_planned_holders(state, process));
        let locations: Vec<_> = agents.into_iter().filter_map(locate).collect();
        // A new leader awaits the first report of each agent, and for a lease if it knows of no copy.
        let lease = state.cluster().settings().map(|settings| settings.lease).unwrap_or_default();
        let has_copy = locations.iter().any(|location| location.reported_id.is_some());
        let is_new = now < self.config.warm_up_time || (now < lease && !has_copy);
        let mut live_agents = state.agents().iter().filter(|(_, agent)| !agent.is_lost);
        if is_new && live_agents.any(|(id, _)| !self.agents.contains_key(id) && !is_suspected(*id))
        {
            return Err(Refusal::Busy(BusyCause::Initializing));
        }
        Ok(locations)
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
            let Some((process, agent)) = state
                .get_process(id)
                .and_then(|process| Some((process, self.find_owner(state, id)?)))
            else {
                return true;
            };
            let Some(entry) = self.get_running_agent(agent) else {
                return now >= self.config.warm_up_time;
            };
            // A checkpoint that lacks a part cannot be flushed.
            let newest_id = match process.get_stream().count {
                1 => self.copies.get(&(id, agent)).map(|copy| copy.label.id),
                _ => process.get_complete_checkpoint(),
            };
            entry.reported_at > start
                && newest_id.is_none_or(|id| id <= process.get_min_peer_checkpoint())
        };
        state.get_awaited_survivors(job).is_some_and(|awaited| awaited.iter().all(is_flushed))
    }

    /// Sets `held_checkpoint` in each of `processes`, and the agent of each further stream of a gang.
    pub fn add_held_checkpoints(&self, processes: &mut [ProcessSummary]) {
        for process in processes {
            let owner = self.stream_owners.get(&process.id).copied().or(process.agent);
            process.held_checkpoint = self.find_held_copy(process.id, owner);
            if process.stream.index > 0 {
                process.agent = process.agent.and(owner);
            }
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

    pub fn mark_faulty_agents(&mut self, is_faulty: impl Fn(AgentId) -> bool) {
        self.faulty_agents = self.agents.keys().copied().filter(|id| is_faulty(*id)).collect();
    }

    fn get_running_agent(&self, agent: AgentId) -> Option<&AgentEntry> {
        self.agents.get(&agent).filter(|_| !self.faulty_agents.contains(&agent))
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
        for stream in entry.gang_streams {
            self.stream_owners
                .extract_if(stream..=stream, |_, owner| *owner == agent)
                .for_each(drop);
        }
        entry.plans.into_values().for_each(|plan| self.remove_plan(plan, &entry.rack));
        true
    }
}

/// Returns whether a recovery could still use the copy of `header` (R19).
fn is_usable(state: &ControlState, header: &CopyHeader) -> bool {
    let CheckpointLabel { id, open_token, last_call, .. } = header.label;
    state.get_process(header.label.process).is_some_and(|process| {
        id >= process.get_min_peer_checkpoint()
            && match process.get_stream().count {
                1 => process.lineage().contains(open_token, last_call.sequence),
                // A later part of the current incarnation may yet belong to a complete checkpoint (R34).
                _ => match Some(id).cmp(&process.get_complete_checkpoint()) {
                    Ordering::Less => false,
                    Ordering::Equal => true,
                    Ordering::Greater => id.incarnation >= process.incarnation(),
                },
            }
    })
}
