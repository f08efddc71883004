//! The slots that workers lend to those for which the replay barrier of their job waits (R26). Without
//! loans, a job with more workers than slots could never be resumed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId};

use super::assignments::{AssignmentRecord, AssignmentState};
use super::workers::WorkerState;
use super::{Agent, ControlState, SlotKind};

/// The agents for a borrower of any shape, and the workers that must leave them.
struct Eviction {
    agents: Vec<AgentId>,
    lenders: BTreeSet<ProcessId>,
}

impl ControlState {
    /// Returns whether [`ControlCommand::LendSlots`](super::ControlCommand::LendSlots) would assign a worker of `job`.
    pub fn can_lend_slots(&self, job: JobId) -> bool {
        let Some((borrowers, lenders)) = self.list_loan_candidates(job) else { return false };
        let kinds =
            borrowers.iter().map(|&id| (self.get_shape(id), self.tables.workers[&id].slot_kind));
        !self.pair_equal_shapes(&borrowers, &lenders).is_empty()
            || (BTreeSet::from_iter(kinds).into_iter())
                .any(|(shape, kind)| self.plan_eviction(&shape, kind, &lenders).is_some())
    }

    /// Returns whether the worker `id` must not start yet. It has no streams, and so would not give back the rest of
    /// the slots that a lender has freed, while a worker with streams waits for them.
    pub fn is_deferred_by_loan(&self, id: ProcessId) -> bool {
        let is_queued_with_streams = |other: &ProcessId| {
            self.tables.workers.get(other).is_some_and(|worker| {
                worker.state == WorkerState::Queued && self.count_declared_streams(worker) > 0
            })
        };
        self.tables.workers.get(&id).is_some_and(|worker| {
            self.count_declared_streams(worker) == 0
                && self.has_loan_between_shapes(worker.job)
                && self.tables.jobs.records[&worker.job]
                    .remaining
                    .iter()
                    .any(is_queued_with_streams)
        })
    }

    fn has_loan_between_shapes(&self, job: JobId) -> bool {
        let mut loans = self.tables.jobs.records[&job].slot_lenders.iter();
        loans.any(|(borrower, lender)| borrower == lender)
    }

    /// Returns the awaited workers of `job`, and those that can lend slots. There is no loan while any awaited
    /// worker has a slot: a loan costs a second replay, and more agents may be starting.
    fn list_loan_candidates(
        &self,
        job: JobId,
    ) -> Option<(BTreeSet<ProcessId>, BTreeSet<ProcessId>)> {
        let record = self.tables.jobs.get(job).ok().filter(|_| self.is_job_barrier_closed(job))?;
        let streams = record.barrier.awaited_streams.iter();
        let awaited = streams.filter_map(|stream| self.tables.logs[stream].worker);
        let get_queued = |id| (self.tables.workers[&id].state == WorkerState::Queued).then_some(id);
        let borrowers = awaited.map(get_queued).collect::<Option<_>>()?;
        Some((borrowers, self.list_lenders(job)))
    }

    /// Pairs each of `borrowers` with a lender of the same shape, whose slots it can have.
    fn pair_equal_shapes(
        &self,
        borrowers: &BTreeSet<ProcessId>,
        lenders: &BTreeSet<ProcessId>,
    ) -> Vec<(ProcessId, ProcessId)> {
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        lenders.iter().for_each(|&id| queues.entry(self.get_shape(id)).or_default().push_back(id));
        let find_lender = |&id| Some((id, queues.get_mut(&self.get_shape(id))?.pop_front()?));
        borrowers.iter().filter_map(find_lender).collect()
    }

    /// Chooses the agents on which `shape` fits after the fewest of `lenders` have left, and at least one has. Where
    /// none leaves, it may use the slots up to `last_kind`.
    fn plan_eviction(
        &self,
        shape: &WorkerShape,
        last_kind: SlotKind,
        lenders: &BTreeSet<ProcessId>,
    ) -> Option<Eviction> {
        let evict_from = |(&id, agent): (&AgentId, &Agent), min_count: usize| {
            let (mut usage, mut evicted) = (agent.measure_usage(), Vec::new());
            let mut candidates = agent.processes().filter(|id| lenders.contains(id));
            while evicted.len() < min_count
                || (agent.find_slot_kind(usage, shape))
                    .is_none_or(|kind| kind > last_kind && evicted.is_empty())
            {
                let lender = candidates.next()?;
                usage = usage.remove_worker(&self.get_shape(lender));
                evicted.push(lender);
            }
            Some((evicted, id))
        };
        let list_machines = |min_count| {
            let mut machines =
                Vec::from_iter(self.agents().iter().filter_map(|row| evict_from(row, min_count)));
            machines.sort_by_key(|(evicted, _)| evicted.len());
            machines
        };
        let (mut machines, count) = (list_machines(0), shape.machine_count as usize);
        // The scheduler has not used these free slots, as it reserves them for an older job.
        if machines.get(count - 1)?.0.is_empty() {
            let machine = list_machines(1).into_iter().next()?;
            machines.retain(|(_, agent)| *agent != machine.1);
            machines.insert(count - 1, machine);
        }
        let machines = &machines[..count];
        let agents = machines.iter().rev().map(|&(_, agent)| agent).collect();
        let lenders =
            BTreeSet::from_iter(machines.iter().flat_map(|(evicted, _)| evicted).copied());
        Some(Eviction { agents, lenders })
    }

    /// A borrower that has displaced other shapes is recorded as its own lender.
    pub(super) fn lend_slots(&mut self, job: JobId) {
        let Some((borrowers, mut lenders)) = self.list_loan_candidates(job) else { return };
        let pairs = self.pair_equal_shapes(&borrowers, &lenders);
        for &(borrower, evicted) in &pairs {
            self.transfer_slot(evicted, borrower);
            let loans = &mut self.get_job_mut(job).slot_lenders;
            let lender = loans
                .remove(&evicted)
                .map_or(evicted, |lender| if lender == evicted { borrower } else { lender });
            loans.insert(borrower, lender);
        }
        let mut unplaced_shapes = BTreeSet::new();
        for borrower in borrowers.into_iter().filter(|_| pairs.is_empty()) {
            let (shape, kind) =
                (self.get_shape(borrower), self.tables.workers[&borrower].slot_kind);
            if unplaced_shapes.contains(&(shape, kind)) {
                continue;
            }
            let Some(eviction) = self.plan_eviction(&shape, kind, &lenders) else {
                unplaced_shapes.insert((shape, kind));
                continue;
            };
            let evicted = Vec::from_iter(eviction.lenders);
            self.replace_workers(&evicted, borrower, &eviction.agents);
            evicted.iter().for_each(|id| _ = lenders.remove(id));
            self.get_job_mut(job).slot_lenders.insert(borrower, borrower);
        }
    }

    /// Restores the placement of the scheduler. A borrower may block on a tuple of its lender, which
    /// would then never run.
    pub(super) fn return_lent_slots(&mut self, job: JobId) {
        let has_changed_shapes = self.has_loan_between_shapes(job);
        let lenders = std::mem::take(&mut self.get_job_mut(job).slot_lenders);
        if has_changed_shapes {
            // Any worker may have taken the rest of what a lender has freed, so the scheduler starts again.
            if self.tables.jobs.records[&job].pending_count > 0 {
                self.list_lenders(job).into_iter().for_each(|id| self.requeue_worker(id));
            }
            return;
        }
        for (&borrower, &lender) in lenders.iter() {
            let lender_state = self.tables.workers.get(&lender).map(|worker| worker.state);
            if self.has_usable_slot(borrower) && lender_state == Some(WorkerState::Queued) {
                self.transfer_slot(borrower, lender);
            }
        }
    }

    /// A worker without unmarked streams does not wait for the barrier, and would lose its work.
    fn list_lenders(&self, job: JobId) -> BTreeSet<ProcessId> {
        let lenders = self.tables.jobs.records[&job].remaining.iter().copied().filter(|&id| {
            self.has_usable_slot(id)
                && self.tables.assignments[&id].state != AssignmentState::Finishing
                && self.count_declared_streams(&self.tables.workers[&id]) > 0
        });
        lenders.collect()
    }

    fn has_usable_slot(&self, id: ProcessId) -> bool {
        let record = self.tables.assignments.get(&id);
        record.is_some_and(|row| row.iter_agents().all(|agent| self.agents()[&agent].is_usable()))
    }

    fn transfer_slot(&mut self, source: ProcessId, target: ProcessId) {
        self.replace_workers(&[source], target, &self.list_agents(source));
    }

    /// Requeues `sources`, and assigns `target` to `agents` with the token of the first.
    fn replace_workers(&mut self, sources: &[ProcessId], target: ProcessId, agents: &[AgentId]) {
        let AssignmentRecord { agent, placement_token, .. } = self.tables.assignments[&sources[0]];
        let assignment_bytes = self.agents()[&agent].processes[&sources[0]];
        sources.iter().for_each(|&source| self.requeue_worker(source));
        let epoch = self.allocate_epoch(target);
        self.assign_worker(target, agents, epoch, placement_token, assignment_bytes);
    }
}
