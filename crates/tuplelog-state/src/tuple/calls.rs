//! Applies calls and fences.

use std::mem;

use smallvec::SmallVec;
use tuplelog_protocol::call::{
    Access, Call, CallHeader, CheckpointMark, DeterminantPosition, Fence, NewTuple, Operation,
    Revocation, Selector, TupleBody,
};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{AttemptNumber, ProcessId, SpaceId, TupleId};
use tuplelog_protocol::message::Refusal;

use super::waiters::{Waiter, WaiterTable};
use super::{Effects, TupleSession, TupleState};
use crate::session::Delivery;

type Matches = SmallVec<[TupleId; 2]>;

impl TupleSession {
    /// Forgets the attempts and waiters of a call that can no longer complete.
    pub(super) fn abandon_call(
        &mut self,
        process: ProcessId,
        waiters: &mut WaiterTable,
        effects: &mut Effects<'_>,
    ) {
        self.attempt = AttemptNumber::default();
        self.cancel_waiters(process, waiters, effects);
    }

    /// Returns the number of the attempt that waits for a tuple, if there is one.
    pub(super) fn get_parked_attempt(&self) -> Option<AttemptNumber> {
        (self.attempt > AttemptNumber(0) && !self.waiters.is_empty()).then_some(self.attempt)
    }

    fn cancel_waiters(
        &mut self,
        process: ProcessId,
        waiters: &mut WaiterTable,
        effects: &mut Effects<'_>,
    ) {
        if !self.waiters.is_empty() {
            effects.unblocked.push(process);
            for waiter in mem::take(&mut self.waiters).into_values() {
                waiters.remove(waiter);
            }
        }
    }
}

impl TupleState {
    pub(super) fn apply_fence(
        &mut self,
        fence: &Fence,
        effects: &mut Effects<'_>,
    ) -> Result<(), Refusal> {
        self.sessions.check_incarnation(fence.space, fence.process, fence.incarnation)?;
        let session = self.sessions.get_or_create(fence.process);
        // R6: a duplicate of the fence may arrive after its own incarnation has started to wait.
        if fence.incarnation > session.row.incarnation {
            session.row.incarnation = fence.incarnation;
            session.data.abandon_call(fence.process, &mut self.waiters, effects);
        }
        session.row.advance_checkpoint(fence.checkpoint);
        self.schedule_trim(fence.process);
        Ok(())
    }

    pub(super) fn apply_call(
        &mut self,
        Call { header, operation }: &mut Call,
        effects: &mut Effects<'_>,
    ) -> Result<(), Refusal> {
        let delivery = self.begin_call(header, effects)?;
        let previous_match_count = self.determinant_totals.match_count;
        match operation {
            Operation::Put(tuples) => {
                tuples.retain(|tuple| self.put_tuple(header.space, tuple, delivery, effects));
            }
            Operation::Wait(selectors) => self.start_selectors(header, selectors, effects),
            Operation::PutAndWait(tuples, selectors) => {
                let mut ids = Matches::new();
                tuples.retain(|tuple| {
                    let is_live = self.put_tuple(header.space, tuple, delivery, effects);
                    ids.extend(is_live.then(|| self.store.last_id()));
                    is_live
                });
                self.start_selectors(header, selectors, effects);
                // No other call can have seen a tuple that this one has taken again.
                let mut records = ids.into_iter().map(|id| self.store.get(id));
                tuples.retain(|_| {
                    records
                        .next()
                        .flatten()
                        .is_some_and(|record| record.get_live_key(header.space).is_some())
                });
            }
            Operation::Try(selector) if self.has_determinant(header, selector.index) => {}
            Operation::Try(selector) => {
                // R11: a timeout may overtake its take, so it tries the template itself.
                let matches = self.find_matches(header.space, selector, effects);
                self.complete_selector(header, selector, &matches, effects);
            }
            Operation::Attempt(selector, attempt) => {
                if self.begin_attempt(header, selector, *attempt, effects) {
                    self.try_match(header, selector, effects);
                }
            }
            Operation::Park(selector, attempt) => {
                if self.begin_attempt(header, selector, *attempt, effects) {
                    self.match_or_wait(header, selector, effects);
                }
            }
            Operation::Record(_) if self.has_determinant(header, 0) => {}
            Operation::Record(value) => self.record_value(header, value.take(), effects),
        }
        self.trim_after_call(self.determinant_totals.match_count - previous_match_count, effects);
        Ok(())
    }

    pub(super) fn unpark_attempts(&mut self, processes: &[ProcessId], effects: &mut Effects<'_>) {
        for &process in processes {
            if let Some(session) = self.sessions.get_mut(process)
                && session.data.get_parked_attempt().is_some()
            {
                session.data.cancel_waiters(process, &mut self.waiters, effects);
            }
        }
    }

    pub(super) fn revoke_incarnations(&mut self, revocation: &Revocation, effects: &mut Effects) {
        let (space, checkpoint) = (revocation.space, CheckpointMark::default());
        for &(process, revoked) in &revocation.incarnations {
            // A leader refuses the last incarnation, but no command may make apply panic.
            let incarnation = revoked.0.saturating_add(1).into();
            let fence = Fence { space, process, incarnation, checkpoint };
            // A shard that refuses the successor also refuses `revoked`.
            let _ = self.apply_fence(&fence, effects);
        }
    }

    pub(super) fn withdraw_waiters(&mut self, processes: &[ProcessId], effects: &mut Effects<'_>) {
        self.unpark_attempts(processes, effects);
        for &process in processes {
            if let Some(session) = self.sessions.get(process).filter(|_| self.is_waiting(process)) {
                session.data.waiters.values().for_each(|&waiter| self.waiters.remove(waiter));
                effects.unblocked.push(process);
            }
        }
    }

    /// Checks `header`, and makes it the last call of its process.
    fn begin_call(
        &mut self,
        header: &CallHeader,
        effects: &mut Effects<'_>,
    ) -> Result<Delivery, Refusal> {
        let delivery = self.sessions.check_call(header)?;
        let session = self.sessions.get_or_create(header.process);
        if delivery == Delivery::First || header.incarnation > session.row.incarnation {
            session.data.abandon_call(header.process, &mut self.waiters, effects);
        }
        session.row.record_call(header);
        Ok(delivery)
    }

    /// Hands `tuple` to the waiting reads and the oldest waiting take, unless its put is repeated.
    /// Returns whether it becomes live.
    fn put_tuple(
        &mut self,
        space: SpaceId,
        tuple: &NewTuple,
        delivery: Delivery,
        effects: &mut Effects<'_>,
    ) -> bool {
        if delivery == Delivery::Repeated {
            return false;
        }
        self.operation_count += 1;
        let recipients = self.waiters.find_recipients(space, &tuple.key);
        let live_key = recipients.take.is_none().then_some(&tuple.key);
        let id = self.store.insert(space, live_key, &tuple.body, effects.payload_changes);
        if let Some(key) = live_key {
            self.indexes.insert(space, id, key.fields());
        }
        for waiter in recipients.reads.into_iter().chain(recipients.take) {
            let &Waiter { process, index, .. } = self.waiters.get(waiter);
            self.record_determinant(process, index, &[id], effects);
        }
        live_key.is_some()
    }

    fn start_selectors(
        &mut self,
        header: &CallHeader,
        selectors: &[Selector],
        effects: &mut Effects,
    ) {
        for selector in selectors {
            if !self.is_started(header, selector.index) {
                self.match_or_wait(header, selector, effects);
            }
        }
    }

    /// Completes `selector` if it has a match, and returns whether it has.
    fn try_match(
        &mut self,
        header: &CallHeader,
        selector: &Selector,
        effects: &mut Effects,
    ) -> bool {
        let matches = self.find_matches(header.space, selector, effects);
        if !matches.is_empty() {
            self.complete_selector(header, selector, &matches, effects);
        }
        !matches.is_empty()
    }

    fn match_or_wait(&mut self, header: &CallHeader, selector: &Selector, effects: &mut Effects) {
        if self.try_match(header, selector, effects) {
            return;
        }
        let ids = &mut self.sessions.get_or_create(header.process).data.waiters;
        let id = *ids.entry(selector.index).or_insert_with(|| self.waiters.allocate_id());
        let waiter = Waiter {
            space: header.space,
            process: header.process,
            index: selector.index,
            template: selector.template.clone(),
            access: selector.access,
        };
        self.waiters.insert(id, waiter);
    }

    /// Returns whether to run `attempt`. It runs only once, and not after a later one: after a miss
    /// the client may take a tuple on another shard, so running again would take a second one. For
    /// the same reason no earlier attempt stays parked.
    fn begin_attempt(
        &mut self,
        header: &CallHeader,
        selector: &Selector,
        attempt: AttemptNumber,
        effects: &mut Effects<'_>,
    ) -> bool {
        let session = &mut self.sessions.get_or_create(header.process).data;
        if attempt <= session.attempt {
            return false;
        }
        session.attempt = attempt;
        session.cancel_waiters(header.process, &mut self.waiters, effects);
        self.attempt_count += 1;
        !self.has_determinant(header, selector.index)
    }

    /// Stores `value` as a tuple that is already removed, so that only its determinant keeps it.
    fn record_value(&mut self, header: &CallHeader, value: Option<Payload>, effects: &mut Effects) {
        let tuple = value.map(|value| {
            self.store.insert(
                header.space,
                None,
                &TupleBody::Inline(value),
                effects.payload_changes,
            )
        });
        self.record_determinant(header.process, 0, tuple.as_slice(), effects);
    }

    fn find_matches(&mut self, space: SpaceId, selector: &Selector, effects: &Effects) -> Matches {
        // The leader has had the index built in steps. If this replica still lacks it, one whole
        // build costs less than a scan for each of the calls that follow.
        if effects.builds_indexes {
            let (store, limits) = (&self.store, &self.limits);
            self.indexes.prepare_index(space, &selector.template, usize::MAX, store, limits);
        } else {
            self.visited_row_count += self.measure_index_build(space, &selector.template) as u64;
        }
        let max_count = usize::try_from(selector.max_count).unwrap_or(usize::MAX);
        self.indexes.find_matches(space, &selector.template, &self.store).take(max_count).collect()
    }

    /// Records `matches` as the outcome of `selector`, and removes them if it is a take.
    fn complete_selector(
        &mut self,
        header: &CallHeader,
        selector: &Selector,
        matches: &[TupleId],
        effects: &mut Effects<'_>,
    ) {
        self.record_determinant(header.process, selector.index, matches, effects);
        if selector.access == Access::Take {
            for &id in matches {
                if let Some(key) = self.store.remove(id, effects.payload_changes) {
                    self.indexes.remove(header.space, id, key.fields());
                }
            }
        }
    }

    /// Records the outcome of operation `index` of the last call of `process`, and drops its waiter.
    fn record_determinant(
        &mut self,
        process: ProcessId,
        index: u32,
        matches: &[TupleId],
        effects: &mut Effects<'_>,
    ) {
        let session = self.sessions.get_or_create(process);
        if let Some(waiter) = session.data.waiters.remove(&index) {
            self.waiters.remove(waiter);
            if session.data.waiters.is_empty() {
                effects.unblocked.push(process);
            }
        }
        let (call, totals) = (session.row.last_call, &mut self.determinant_totals);
        let block_length = if self.has_match_blocks { self.limits.collection_budget } else { 1 };
        session.data.determinants.record(
            call,
            index,
            (matches, block_length),
            &mut self.store,
            totals,
        );
        self.visited_row_count += matches.len() as u64;
        self.operation_count += 1;
    }

    /// Returns whether operation `index` of the call `header` has a determinant.
    pub fn has_determinant(&self, header: &CallHeader, index: u32) -> bool {
        self.count_recorded_matches(header, index).is_some()
    }

    /// Returns whether the determinant of operation `index` of the call `header` is "no match".
    pub fn has_no_match(&self, header: &CallHeader, index: u32) -> bool {
        self.count_recorded_matches(header, index) == Some(0)
    }

    fn count_recorded_matches(&self, header: &CallHeader, index: u32) -> Option<u64> {
        let position = DeterminantPosition { sequence: header.sequence, index };
        Some(self.sessions.get(header.process)?.data.determinants.get(position)?.match_count)
    }

    /// Returns whether operation `index` of `header`, which must be the last call of its process,
    /// has a waiter or a determinant.
    pub fn is_started(&self, header: &CallHeader, index: u32) -> bool {
        let session = self.sessions.get(header.process);
        let waiter = session.and_then(|session| session.data.waiters.get(&index));
        waiter.is_some_and(|&waiter| self.waiters.contains(waiter))
            || self.has_determinant(header, index)
    }
}
