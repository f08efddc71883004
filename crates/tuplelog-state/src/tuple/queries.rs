//! What the leader of a tuple shard reads from its state. Stored payloads are never inline here.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tuplelog_protocol::call::{Determinant, DeterminantPosition, Gathered, Match, Selector};
use tuplelog_protocol::chunk::{ChunkOwner, ReleaseBatch};
use tuplelog_protocol::ids::{
    AttemptNumber, OutboxPosition, PayloadId, ProcessId, Sequence, SpaceId, TupleId,
};
use tuplelog_protocol::inspect::{BlockedCall, SessionRetention, ShardStatistics};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_protocol::message::Refusal;

use super::determinants::{DeterminantLog, DeterminantSummary};
use super::shape::Shape;
use super::{QueueId, TupleLimits, TupleSession, TupleState};
use crate::session::SessionTable;

/// The most records that listing one page of tuples visits.
const MAX_LISTING_SCAN_LENGTH: usize = 1 << 16;

impl TupleState {
    /// Returns the session rows.
    pub fn sessions(&self) -> &SessionTable<TupleSession> {
        &self.sessions
    }

    /// Returns the limits that the last `SetLimits` set.
    pub fn limits(&self) -> TupleLimits {
        self.limits
    }

    /// Returns the id of the newest tuple that the shard has ever had.
    pub fn last_tuple_id(&self) -> TupleId {
        self.store.last_id()
    }

    /// Returns whether matching `template` needs no long scan. If it does, `BuildIndex` commands
    /// change that.
    pub fn is_indexed(&self, space: SpaceId, template: &TemplateKey) -> bool {
        self.indexes.is_ready(space, template, &self.store, &self.limits)
            || self.sessions.is_deleted(space)
    }

    /// Returns the number of records that a call with `template` would make every replica index.
    pub fn measure_index_build(&self, space: SpaceId, template: &TemplateKey) -> usize {
        self.indexes.measure_build(space, template, &self.store, &self.limits)
    }

    /// Counts the shapes of `selectors`, up to one more than a tag can have indexes.
    pub fn count_shapes(&self, selectors: &[Selector]) -> usize {
        let mut shapes: Vec<Shape> = Vec::new();
        for Selector { template, .. } in selectors {
            if shapes.len() <= self.limits.max_index_count
                && !shapes.iter().any(|shape| shape.is_shape_of(template))
            {
                shapes.push(template.into());
            }
        }
        shapes.len()
    }

    /// Returns the number of commands that the shard has applied, by which indexes age.
    pub fn command_count(&self) -> u64 {
        self.indexes.command_count()
    }

    /// Returns whether `DropIndexes` would drop an index.
    pub fn has_selected_indexes(&self, selection: super::IndexSelection) -> bool {
        self.indexes.has_selected(selection, &self.store, &self.limits)
    }

    /// Returns the oldest live tuple that `template` matches.
    pub fn find_oldest_match(&self, space: SpaceId, template: &TemplateKey) -> Option<TupleId> {
        if self.sessions.is_deleted(space) {
            return None;
        }
        self.indexes.find_matches(space, template, &self.store).next()
    }

    /// Returns whether a `PartitionIndexes` command was applied.
    pub fn has_partitioned_indexes(&self) -> bool {
        self.indexes.is_partitioned()
    }

    /// Returns whether an `EnableMatchBlocks` command was applied.
    pub fn has_match_blocks(&self) -> bool {
        self.has_match_blocks
    }

    /// Counts the live tuples that `template` matches, up to `max_count`. It is rarely too high.
    pub fn count_matches(&self, space: SpaceId, template: &TemplateKey, max_count: u64) -> u64 {
        self.indexes.estimate_match_count(space, template, &self.store, max_count as usize) as u64
    }

    /// Estimates the memory of the determinants of `process`.
    pub fn estimate_determinant_bytes(&self, process: ProcessId) -> u64 {
        self.sessions
            .get(process)
            .map_or(0, |session| session.data.determinants.estimate_memory_bytes())
    }

    /// Returns the number of the live tuples of `queue`, and their length.
    pub fn get_queue_size(&self, queue: QueueId) -> (u64, u64) {
        self.store.get_queue_size(queue)
    }

    /// Returns the size of the tuples that were removed since this replica loaded its state.
    pub fn removed_bytes(&self) -> u64 {
        self.store.removed_bytes()
    }

    /// Returns whether a blocked take or read matches the tuple with `key`.
    pub fn has_waiter(&self, space: SpaceId, key: &TupleKey) -> bool {
        self.waiters.has_recipient(space, key)
    }

    /// Returns whether a blocked take would be handed the tuple with `key`.
    pub fn has_taking_waiter(&self, space: SpaceId, key: &TupleKey) -> bool {
        self.waiters.has_take(space, key)
    }

    /// Returns whether the last call of `process` has a waiter.
    pub fn is_waiting(&self, process: ProcessId) -> bool {
        self.sessions.get(process).is_some_and(|session| {
            session.data.waiters.values().any(|&waiter| self.waiters.contains(waiter))
        })
    }

    /// Iterates over the process of each waiter.
    pub fn iter_waiting_processes(&self) -> impl Iterator<Item = ProcessId> {
        self.waiters.iter().map(|waiter| waiter.process)
    }

    /// Returns the number of the parked attempt of the last call of `process`, if it has one.
    pub fn get_parked_attempt(&self, process: ProcessId) -> Option<AttemptNumber> {
        self.sessions.get(process)?.data.get_parked_attempt()
    }

    /// Iterates over the processes that have a parked attempt.
    pub fn iter_parked_processes(&self) -> impl Iterator<Item = ProcessId> {
        self.iter_waiting_processes().filter(|&process| self.get_parked_attempt(process).is_some())
    }

    /// Returns the determinant at `position` unless it is trimmed, with its first `max_match_count`
    /// matches.
    pub fn get_determinant(
        &self,
        process: ProcessId,
        position: DeterminantPosition,
        max_match_count: usize,
    ) -> Option<Determinant> {
        let log = self.get_untrimmed_log(process, position)?;
        let DeterminantSummary { call_hash, match_count, last_match } = log.get(position)?;
        let matches = match match_count {
            1 if max_match_count > 0 => vec![self.store.describe_match(last_match)],
            _ => self.describe_matches(log, position, 0, max_match_count),
        };
        let DeterminantPosition { sequence, index } = position;
        Some(Determinant { sequence, index, call_hash, match_count, matches })
    }

    /// Returns one page of the matches of the determinant at `position`, from `offset` on.
    pub fn list_matches(
        &self,
        process: ProcessId,
        position: DeterminantPosition,
        offset: u64,
    ) -> Vec<Match> {
        match (self.get_untrimmed_log(process, position), u32::try_from(offset)) {
            (Some(log), Ok(offset)) => {
                self.describe_matches(log, position, offset, MAX_PAGE_LENGTH)
            }
            _ => Vec::new(),
        }
    }

    /// Returns the row of `process`, and one page of its determinants from `start` on.
    pub fn gather(
        &self,
        process: ProcessId,
        start: DeterminantPosition,
    ) -> Result<Gathered, Refusal> {
        let mut gathered = Gathered::from(self.sessions.get_row(process)?);
        let Some(session) = self.sessions.get(process) else { return Ok(gathered) };
        let last_trimmed =
            DeterminantPosition { sequence: gathered.checkpoint.sequence, index: u32::MAX };
        let mut row_budget = MAX_PAGE_LENGTH;
        for position in session.data.determinants.iter_positions(start.max(last_trimmed)) {
            if row_budget == 0 {
                gathered.next_page = Some(position);
                break;
            }
            if let Some(determinant) = self.get_determinant(process, position, row_budget) {
                row_budget -= determinant.matches.len().max(1);
                gathered.determinants.push(determinant);
            }
        }
        Ok(gathered)
    }

    /// Returns the id that the payload of `tuple` has, if the tuple has one.
    pub fn get_payload_id(tuple: TupleId) -> PayloadId {
        PayloadId(tuple.0)
    }

    /// Returns the space of `tuple`, if it is live or pinned.
    pub fn get_space(&self, tuple: TupleId) -> Option<SpaceId> {
        Some(self.store.get(tuple)?.space())
    }

    /// Returns the length of the payload of `tuple`, if this shard stores one.
    pub fn get_payload_length(&self, tuple: TupleId) -> Option<u32> {
        self.store.get_payload_length(tuple)
    }

    /// Returns whether the outbox has chunks to release.
    pub fn has_releases(&self) -> bool {
        self.store.has_releases()
    }

    /// Returns the oldest part of the outbox.
    pub fn list_releases(&self) -> ReleaseBatch {
        self.list_releases_from(OutboxPosition(0))
    }

    /// Returns the oldest part of the outbox from `start` on.
    pub fn list_releases_from(&self, start: OutboxPosition) -> ReleaseBatch {
        self.store.list_releases(start)
    }

    /// Returns the counters of the shard.
    pub fn get_statistics(&self) -> ShardStatistics {
        ShardStatistics {
            determinant_count: self.determinant_totals.determinant_count,
            session_count: self.sessions.len() as u64,
            waiter_count: self.waiters.len() as u64,
            operation_count: self.operation_count,
            attempt_count: self.attempt_count,
            ..self.store.get_statistics()
        }
    }

    /// Iterates over the waiters, oldest first.
    pub fn iter_blocked_calls(&self) -> impl Iterator<Item = BlockedCall> {
        self.iter_waiters().map(|(_, call)| call)
    }

    /// Like [`Self::iter_blocked_calls`], with the space of each.
    pub fn iter_waiters(&self) -> impl Iterator<Item = (SpaceId, BlockedCall)> {
        self.waiters.iter().map(|waiter| {
            (
                waiter.space,
                BlockedCall {
                    process: waiter.process,
                    template: waiter.template.clone(),
                    access: waiter.access,
                    sequence: self
                        .sessions
                        .get(waiter.process)
                        .map(|session| session.row.last_call.sequence),
                },
            )
        })
    }

    /// Returns one page of the sessions that have determinants, those that pin the most bytes first.
    pub fn list_retention(&self) -> Vec<SessionRetention> {
        let mut retention: Vec<_> = (self.sessions.iter())
            .map(|(process, session)| SessionRetention {
                process,
                checkpoint: session.row.checkpoint,
                determinant_count: session.data.determinants.determinant_count(),
                pinned_bytes: session.data.determinants.pinned_bytes(),
            })
            .filter(|session| session.determinant_count > 0)
            .collect();
        retention.sort_by_key(|session| (Reverse(session.pinned_bytes), session.process));
        retention.truncate(MAX_PAGE_LENGTH);
        retention
    }

    /// Returns one page of the live tuples of `space` that match `template`, and where the next page
    /// starts. A page that is not the last may be empty.
    pub fn list_tuples(
        &self,
        space: SpaceId,
        template: Option<&TemplateKey>,
        start: TupleId,
    ) -> (Vec<(TupleKey, Match)>, Option<TupleId>) {
        let mut tuples = Vec::new();
        if self.sessions.is_deleted(space) {
            return (tuples, None);
        }
        for (scan_length, (id, record)) in self.store.iter_from(start).enumerate() {
            if tuples.len() == MAX_PAGE_LENGTH || scan_length == MAX_LISTING_SCAN_LENGTH {
                return (tuples, Some(id));
            }
            if let Some(key) = record.get_live_key(space)
                && template.is_none_or(|template| template.matches(key.fields()))
                && let Some(key) = TupleKey::from_bytes(key.as_bytes())
            {
                tuples.push((key, self.store.describe_match(id)));
            }
        }
        (tuples, None)
    }

    /// Returns one page of the live or pinned tuples of `puts` that have chunks, and where the next starts.
    /// With a `space`, it omits the tuples of the others.
    pub fn list_chunk_owners(
        &self,
        space: Option<SpaceId>,
        puts: &BTreeSet<(ProcessId, Sequence)>,
        start: TupleId,
    ) -> (Vec<(ProcessId, ChunkOwner)>, Option<TupleId>) {
        let mut values = self.store.iter_chunked_values(start);
        let owners = values.by_ref().take(MAX_LISTING_SCAN_LENGTH).filter_map(|(id, value)| {
            (puts.contains(&(value.process, value.owner.get_put()?.sequence))
                && (space.is_none() || self.get_space(id) == space))
                .then_some((value.process, value.owner))
        });
        (owners.collect(), values.next().map(|(id, _)| id))
    }

    fn get_untrimmed_log(
        &self,
        process: ProcessId,
        position: DeterminantPosition,
    ) -> Option<&DeterminantLog> {
        let session = self.sessions.get(process)?;
        (position.sequence > session.row.checkpoint.sequence).then_some(&session.data.determinants)
    }

    fn describe_matches(
        &self,
        log: &DeterminantLog,
        position: DeterminantPosition,
        offset: u32,
        max_count: usize,
    ) -> Vec<Match> {
        let tuples = log.iter_matches(position, offset).take(max_count);
        tuples.map(|tuple| self.store.describe_match(tuple)).collect()
    }
}
