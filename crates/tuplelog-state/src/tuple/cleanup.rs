//! Applies the control feed, and frees what it makes unreachable in bounded steps.
//!
//! A checkpoint, a finish or a deletion takes effect at once, because the session table refuses
//! every request that could see what it covers. Freeing may therefore take many commands.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{ProcessId, Sequence, TupleId};

use super::determinants::DeterminantLog;
use super::{Effects, TupleState};
use crate::PayloadChange;

/// How many old determinant rows a call frees for each one that it adds. More than 1, so that
/// trimming keeps up with any rate of calls, however long a `CollectGarbage` takes to commit.
const TRIMMED_ROWS_PER_NEW_ROW: usize = 2;

/// What is unreachable but not yet freed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Garbage {
    /// The processes that have determinants up to their checkpoint.
    untrimmed_processes: BTreeSet<ProcessId>,
    /// The logs of finished processes.
    pub finished_logs: VecDeque<DeterminantLog>,
    /// Deleted spaces may have live tuples from this one on.
    sweep_cursor: Option<TupleId>,
}

impl TupleState {
    /// Returns whether a `CollectGarbage` command has something to do.
    pub fn has_garbage(&self) -> bool {
        let Garbage { untrimmed_processes, finished_logs, sweep_cursor } = &self.garbage;
        !untrimmed_processes.is_empty() || !finished_logs.is_empty() || sweep_cursor.is_some()
    }

    /// Returns where `CollectGarbage` continues to look for the tuples of deleted spaces. Each deletion
    /// moves that back to the first record.
    pub fn get_sweep_cursor(&self) -> Option<TupleId> {
        self.garbage.sweep_cursor
    }

    pub(super) fn apply_feed(&mut self, update: &FeedUpdate, effects: &mut Effects<'_>) {
        if !self.sessions.accepts_feed(update) {
            return;
        }
        for (process, mut session) in self.sessions.apply_feed(update) {
            session.abandon_call(process, &mut self.waiters, effects);
            self.garbage.finished_logs.push_back(session.determinants);
        }
        for &(process, _) in &update.checkpoints {
            self.schedule_trim(process);
        }
        for &space in &update.deleted_spaces {
            self.indexes.remove_space(space);
            if self.store.forget_space(space) {
                self.garbage.sweep_cursor = Some(TupleId::default());
            }
        }
    }

    /// Queues the determinants of `process` up to its checkpoint. That checkpoint is committed on
    /// the control shard, so no later incarnation can ask for them.
    pub(super) fn schedule_trim(&mut self, process: ProcessId) {
        if let Some(session) = self.sessions.get(process)
            && session.data.determinants.has_calls_through(session.row.checkpoint.sequence)
        {
            self.garbage.untrimmed_processes.insert(process);
        }
    }

    pub(super) fn collect_garbage(&mut self, payload_changes: &mut Vec<PayloadChange>) {
        let budget = self.trim_logs(self.limits.collection_budget, payload_changes);
        self.garbage.sweep_cursor =
            self.sweep_deleted_spaces(self.garbage.sweep_cursor, budget, payload_changes);
    }

    /// Does the share of the trimming that falls to a call that added `new_row_count` rows.
    pub(super) fn trim_after_call(&mut self, new_row_count: u64, effects: &mut Effects<'_>) {
        self.trim_logs(TRIMMED_ROWS_PER_NEW_ROW * new_row_count as usize, effects.payload_changes);
    }

    /// Starts to load the records that `call_count` takes or reads will trim, and one `CollectGarbage` if
    /// `has_collection`. The tuples of one process are far apart, so each is in a page of its own.
    pub(super) fn prefetch_garbage(&self, call_count: usize, has_collection: bool) {
        let row_count = TRIMMED_ROWS_PER_NEW_ROW * call_count
            + if has_collection { self.limits.collection_budget } else { 0 };
        let finished_logs = self.garbage.finished_logs.iter().map(|log| (log, Sequence(u64::MAX)));
        let untrimmed_logs = (self.garbage.untrimmed_processes.iter())
            .filter_map(|&process| self.sessions.get(process))
            .map(|session| (&session.data.determinants, session.row.checkpoint.sequence));
        let logs = finished_logs.chain(untrimmed_logs).take(row_count);
        let tuples = logs.flat_map(|(log, sequence)| log.iter_row_tuples(sequence));
        self.store.prefetch_records(tuples.take(row_count));
    }

    /// Returns the rest of `budget`. A log that leaves some of it has nothing more to trim.
    fn trim_logs(&mut self, mut budget: usize, payload_changes: &mut Vec<PayloadChange>) -> usize {
        let (store, totals) = (&mut self.store, &mut self.determinant_totals);
        while let Some(log) = self.garbage.finished_logs.front_mut() {
            budget = log.trim(Sequence(u64::MAX), budget, store, totals, payload_changes);
            if budget == 0 {
                return 0;
            }
            self.garbage.finished_logs.pop_front();
        }
        while let Some(&process) = self.garbage.untrimmed_processes.first() {
            if let Some(session) = self.sessions.get_mut(process) {
                let (log, sequence) =
                    (&mut session.data.determinants, session.row.checkpoint.sequence);
                budget = log.trim(sequence, budget, store, totals, payload_changes);
            }
            if budget == 0 {
                return 0;
            }
            self.garbage.untrimmed_processes.pop_first();
        }
        budget
    }

    /// Visits `budget` records from `cursor` on, and returns the next.
    pub(super) fn sweep_deleted_spaces(
        &mut self,
        cursor: Option<TupleId>,
        budget: usize,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Option<TupleId> {
        let mut records = self.store.iter_from(cursor?);
        let deleted_tuples: Vec<TupleId> = (records.by_ref().take(budget))
            .filter_map(|(id, record)| self.sessions.is_deleted(record.space()).then_some(id))
            .collect();
        let next_cursor = records.next().map(|(id, _)| id);
        drop(records);
        for id in deleted_tuples {
            self.store.remove(id, payload_changes);
        }
        next_cursor
    }
}
