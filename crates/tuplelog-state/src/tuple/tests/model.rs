//! A tuple shard without indexes, pins or garbage: lists that every operation scans.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::call::{Access, Call, DeterminantPosition, Operation, Selector};
use tuplelog_protocol::ids::{
    AttemptNumber, CallHash, Incarnation, ProcessId, Sequence, SpaceId, TupleId,
};
use tuplelog_protocol::key::TupleKey;

use crate::tuple::TupleCommand;

#[derive(Debug, Default)]
struct Row {
    incarnation: Incarnation,
    sequence: Sequence,
    call_hash: CallHash,
    attempt: AttemptNumber,
    checkpoint: Sequence,
}

#[derive(Debug, Default)]
pub struct Model {
    pub tuples: Vec<(TupleId, SpaceId, TupleKey)>,
    pub waiters: Vec<(ProcessId, SpaceId, Selector)>,
    pub determinants: BTreeMap<(ProcessId, DeterminantPosition), Vec<TupleId>>,
    rows: BTreeMap<ProcessId, Row>,
    finished: BTreeSet<ProcessId>,
    last_tuple: TupleId,
    feed_cursor: u64,
}

impl Model {
    /// Applies `command`, and returns whether it was accepted.
    pub fn apply(&mut self, command: &TupleCommand) -> bool {
        match command {
            TupleCommand::Call(call) | TupleCommand::ScanCall(call) => {
                return self.apply_call(call);
            }
            TupleCommand::Fence(fence) => {
                if !self.accepts_incarnation(fence.process, fence.incarnation) {
                    return false;
                }
                self.raise_incarnation(fence.process, fence.incarnation);
                self.trim(fence.process, fence.checkpoint.sequence);
            }
            TupleCommand::ApplyFeed(update) if update.from.0 == self.feed_cursor => {
                self.feed_cursor = update.to.0;
                update
                    .checkpoints
                    .iter()
                    .for_each(|(process, mark)| self.trim(*process, mark.sequence));
                for process in update.finished.iter().cloned().flatten().map(ProcessId) {
                    self.trim(process, Sequence(u64::MAX));
                    self.waiters.retain(|waiter| waiter.0 != process);
                    self.finished.insert(process);
                }
                self.tuples.retain(|tuple| !update.deleted_spaces.contains(&tuple.1));
            }
            TupleCommand::Unpark(processes) => self.waiters.retain(|(process, ..)| {
                !processes.contains(process) || self.rows[process].attempt == AttemptNumber(0)
            }),
            _ => {}
        }
        true
    }

    fn accepts_incarnation(&self, process: ProcessId, incarnation: Incarnation) -> bool {
        !self.finished.contains(&process)
            && self.rows.get(&process).is_none_or(|row| row.incarnation <= incarnation)
    }

    fn raise_incarnation(&mut self, process: ProcessId, incarnation: Incarnation) {
        let row = self.rows.entry(process).or_default();
        if incarnation > row.incarnation {
            (row.incarnation, row.attempt) = (incarnation, AttemptNumber(0));
            self.waiters.retain(|waiter| waiter.0 != process);
        }
    }

    fn trim(&mut self, process: ProcessId, sequence: Sequence) {
        if let Some(row) = self.rows.get_mut(&process) {
            row.checkpoint = row.checkpoint.max(sequence);
            self.determinants.retain(|key, _| key.0 != process || key.1.sequence > sequence);
        }
    }

    fn apply_call(&mut self, Call { header, operation }: &Call) -> bool {
        let (process, space) = (header.process, header.space);
        let is_refused = self.rows.get(&process).is_some_and(|row| {
            header.sequence <= row.checkpoint
                || header.sequence < row.sequence
                || (header.sequence == row.sequence && header.call_hash != row.call_hash)
        });
        if is_refused || !self.accepts_incarnation(process, header.incarnation) {
            return false;
        }
        self.raise_incarnation(process, header.incarnation);
        let row = self.rows.get_mut(&process).unwrap();
        let is_first = header.sequence > row.sequence;
        if is_first {
            (row.sequence, row.call_hash) = (header.sequence, header.call_hash);
            row.attempt = AttemptNumber(0);
            self.waiters.retain(|waiter| waiter.0 != process);
        }
        if is_first {
            operation.get_new_tuples().iter().for_each(|tuple| self.put_tuple(space, &tuple.key));
        }
        let row = self.rows.get_mut(&process).unwrap();
        match operation {
            Operation::Wait(_) | Operation::PutAndWait(..) => {
                for selector in operation.get_selectors() {
                    let waiter = (process, space, selector.clone());
                    if !self.waiters.contains(&waiter) && !self.try_match(process, space, selector)
                    {
                        self.waiters.push(waiter);
                    }
                }
            }
            Operation::Try(selector) => {
                let has_determinant = self.try_match(process, space, selector);
                if !has_determinant {
                    self.record_determinant(process, selector.index, Vec::new());
                }
            }
            Operation::Attempt(selector, attempt) | Operation::Park(selector, attempt)
                if *attempt > row.attempt =>
            {
                row.attempt = *attempt;
                self.waiters.retain(|waiter| waiter.0 != process);
                if !self.try_match(process, space, selector)
                    && matches!(operation, Operation::Park(..))
                {
                    self.waiters.push((process, space, selector.clone()));
                }
            }
            Operation::Record(value) if !self.has_determinant(process, 0) => {
                let tuples = value.iter().map(|_| self.allocate_tuple_id()).collect();
                self.record_determinant(process, 0, tuples);
            }
            _ => {}
        }
        true
    }

    fn allocate_tuple_id(&mut self) -> TupleId {
        self.last_tuple = self.last_tuple.next();
        self.last_tuple
    }

    fn put_tuple(&mut self, space: SpaceId, key: &TupleKey) {
        let id = self.allocate_tuple_id();
        let mut is_taken = false;
        for (process, waiter_space, selector) in self.waiters.clone() {
            let is_take = selector.access == Access::Take;
            if waiter_space == space
                && selector.template.matches(key.fields())
                && !(is_take && is_taken)
            {
                is_taken |= is_take;
                self.record_determinant(process, selector.index, vec![id]);
            }
        }
        if !is_taken {
            self.tuples.push((id, space, key.clone()));
        }
    }

    /// Returns whether the selector has a determinant afterwards.
    fn try_match(&mut self, process: ProcessId, space: SpaceId, selector: &Selector) -> bool {
        if self.has_determinant(process, selector.index) {
            return true;
        }
        let matches: Vec<TupleId> = (self.tuples.iter())
            .filter(|tuple| tuple.1 == space && selector.template.matches(tuple.2.fields()))
            .map(|tuple| tuple.0)
            .take(selector.max_count as usize)
            .collect();
        if matches.is_empty() {
            return false;
        }
        self.tuples.retain(|tuple| selector.access == Access::Read || !matches.contains(&tuple.0));
        self.record_determinant(process, selector.index, matches);
        true
    }

    fn get_position(&self, process: ProcessId, index: u32) -> (ProcessId, DeterminantPosition) {
        (process, DeterminantPosition { sequence: self.rows[&process].sequence, index })
    }

    fn has_determinant(&self, process: ProcessId, index: u32) -> bool {
        self.determinants.contains_key(&self.get_position(process, index))
    }

    fn record_determinant(&mut self, process: ProcessId, index: u32, matches: Vec<TupleId>) {
        self.waiters.retain(|waiter| (waiter.0, waiter.2.index) != (process, index));
        self.determinants.insert(self.get_position(process, index), matches);
    }
}
