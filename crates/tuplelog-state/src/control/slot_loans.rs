//! The slots that workers lend to those for which the replay barrier of their job waits (R26). Without
//! loans, a job with more workers than slots could never be resumed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tuplelog_protocol::ids::{JobId, ProcessId};

use super::ControlState;
use super::assignments::AssignmentState;
use super::workers::WorkerState;

impl ControlState {
    /// Pairs each awaited worker of `job` with one of the same shape, whose slots it can have. There are no pairs while any
    /// awaited worker has a slot: a loan costs a second replay, and more agents may be starting.
    pub fn plan_slot_loans(&self, job: JobId) -> Vec<(ProcessId, ProcessId)> {
        if !self.is_job_barrier_closed(job) {
            return Vec::new();
        }
        let record = &self.tables.jobs.records[&job];
        let streams = record.barrier.awaited_streams.iter();
        let awaited = streams.filter_map(|stream| self.tables.logs[stream].worker);
        let get_queued = |id| (self.tables.workers[&id].state == WorkerState::Queued).then_some(id);
        let borrowers: Option<BTreeSet<_>> = awaited.map(get_queued).collect();
        // A worker without unmarked streams does not wait for the barrier, and would lose its work.
        let lenders = record.remaining.iter().copied().filter(|&id| {
            self.has_usable_slot(id)
                && self.tables.assignments[&id].state != AssignmentState::Finishing
                && self.count_declared_streams(&self.tables.workers[&id]) > 0
        });
        let Some(borrowers) = borrowers else { return Vec::new() };
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        lenders.for_each(|id| queues.entry(self.get_shape(id)).or_default().push_back(id));
        let find_lender = |id| Some((id, queues.get_mut(&self.get_shape(id))?.pop_front()?));
        borrowers.into_iter().filter_map(find_lender).collect()
    }

    pub(super) fn lend_slots(&mut self, job: JobId) {
        for (borrower, evicted) in self.plan_slot_loans(job) {
            self.transfer_slot(evicted, borrower);
            let lenders = &mut self.get_job_mut(job).slot_lenders;
            let lender = lenders.remove(&evicted).unwrap_or(evicted);
            lenders.insert(borrower, lender);
        }
    }

    /// Restores the placement of the scheduler. A borrower may block on a tuple of its lender, which
    /// would then never run.
    pub(super) fn return_lent_slots(&mut self, job: JobId) {
        let lenders = std::mem::take(&mut self.get_job_mut(job).slot_lenders);
        for (&borrower, &lender) in lenders.iter() {
            let lender_state = self.tables.workers.get(&lender).map(|worker| worker.state);
            if self.has_usable_slot(borrower) && lender_state == Some(WorkerState::Queued) {
                self.transfer_slot(borrower, lender);
            }
        }
    }

    fn has_usable_slot(&self, id: ProcessId) -> bool {
        let record = self.tables.assignments.get(&id);
        record.is_some_and(|row| row.iter_agents().all(|agent| self.agents()[&agent].is_usable()))
    }

    fn transfer_slot(&mut self, source: ProcessId, target: ProcessId) {
        let record = &self.tables.assignments[&source];
        let (agents, placement_token) = (self.list_agents(source), record.placement_token);
        let assignment_bytes = self.agents()[&record.agent].processes[&source];
        self.requeue_worker(source);
        let epoch = self.allocate_epoch(target);
        self.assign_worker(target, &agents, epoch, placement_token, assignment_bytes);
    }
}
