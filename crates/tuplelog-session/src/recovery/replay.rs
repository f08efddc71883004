//! The third step of recovery: checking repeated calls against the log, and answering them from it.

use std::collections::VecDeque;

use tuplelog_protocol::call::{Determinant, LastCall};
use tuplelog_protocol::ids::{CallHash, Sequence, ShardId};

use crate::context::Context;
use crate::error::{DivergenceCause, Error};
use crate::execution::abort::{MAX_ATTEMPT_CALL_COUNT, compute_abort_hash};
use crate::execution::step::Step;
use crate::fetch::Fetcher;
use crate::recovery::gather::GatheredLog;

/// One logged take, read or `record` that has not been replayed yet.
struct LoggedOutcome {
    sequence: Sequence,
    /// The hash chain up to and including the call.
    call_hash: CallHash,
    /// The number of matched tuples; 0 is "no match".
    match_count: u64,
}

/// What to do with a call.
pub(crate) enum ReplayAction {
    /// Skip it. The next `match_count` payloads of the fetcher are its result.
    Replay { match_count: u64 },
    /// Send it. For the frontier call, these are the shards that have a part, which they drop.
    Execute(Option<Vec<ShardId>>),
}

/// The part of the log that the program has yet to repeat.
#[derive(Default)]
pub(crate) struct ReplayLog {
    frontier: Sequence,
    /// The last call whose hash was compared. A put is compared only by a later row or determinant.
    verified_sequence: Sequence,
    /// The last call that has the single hash chain of control format 2.
    last_format_2_call: Sequence,
    /// The last call that was logged before control format 8.
    last_format_7_call: Sequence,
    accepts_divergence: bool,
    /// Whether the replay has begun a collective before version 4. Its leaders log no operand, so with
    /// other contents they could send a second result.
    pub has_old_collective: bool,
    rows: VecDeque<(ShardId, LastCall)>,
    outcomes: VecDeque<LoggedOutcome>,
    /// False if none of `outcomes` can be an abort, so that no call searches for one.
    may_have_abort: bool,
    /// These are not prefetched, because the frontier call may have others that are still to come.
    frontier_determinants: Vec<(ShardId, Determinant)>,
}

impl ReplayLog {
    /// Orders the gathered log, and queues its payloads in `fetcher`.
    pub fn new(log: GatheredLog, fetcher: &mut Fetcher) -> Self {
        let frontier = log.get_frontier();
        let GatheredLog {
            restore_point,
            rows,
            mut determinants,
            last_format_2_call,
            last_format_7_call,
            accepts_divergence,
            ..
        } = log;
        let mut rows = Vec::from_iter(rows);
        rows.retain(|(_, row)| row.sequence > restore_point.sequence);
        rows.sort_by_key(|(_, row)| row.sequence);
        determinants.sort_by_key(|(_, determinant)| (determinant.sequence, determinant.index));
        let outcomes = determinants
            .iter()
            .map(|&(_, Determinant { sequence, call_hash, match_count, .. })| LoggedOutcome {
                sequence,
                call_hash,
                match_count,
            })
            .collect();
        let may_have_abort = (determinants.iter()).any(|(_, determinant)| {
            determinant.call_hash == compute_abort_hash(determinant.call_hash, determinant.sequence)
        });
        let completed_count = determinants.partition_point(|(_, entry)| entry.sequence < frontier);
        let frontier_determinants = determinants.split_off(completed_count);
        fetcher.push_determinants(determinants);
        let verified_sequence = restore_point.sequence;
        Self {
            frontier,
            verified_sequence,
            last_format_2_call: last_format_2_call.unwrap_or(frontier),
            last_format_7_call: last_format_7_call.unwrap_or(frontier),
            has_old_collective: false,
            accepts_divergence,
            rows: rows.into(),
            outcomes,
            may_have_abort,
            frontier_determinants,
        }
    }

    pub fn frontier(&self) -> Sequence {
        self.frontier
    }

    pub fn is_format_2_call(&self, sequence: Sequence) -> bool {
        sequence <= self.last_format_2_call
    }

    pub fn is_format_7_call(&self, sequence: Sequence) -> bool {
        sequence <= self.last_format_7_call
    }

    /// Returns the logged hash of the next call, which is `sequence`. A put has one only if a shard has no later call.
    pub fn get_next_hash(&self, sequence: Sequence) -> Option<CallHash> {
        let row = self.rows.front().map(|(_, row)| (row.sequence, row.call_hash));
        let outcome = self.outcomes.front().map(|outcome| (outcome.sequence, outcome.call_hash));
        row.into_iter().chain(outcome).find(|entry| entry.0 == sequence).map(|entry| entry.1)
    }

    fn matches_hash(&self, call: LastCall, logged_hash: CallHash) -> bool {
        let may_differ = self.accepts_divergence
            && !self.has_old_collective
            && !self.is_format_2_call(call.sequence);
        call.call_hash == logged_hash
            || (may_differ && call.call_hash.has_same_structure(logged_hash))
    }

    /// Returns the index in `outcomes` of the abort of an attempt that began at `start`.
    pub fn find_abort(&self, start: LastCall) -> Option<usize> {
        let last_sequence = start.sequence.0 + MAX_ATTEMPT_CALL_COUNT;
        (self.outcomes.iter())
            .take_while(|outcome| self.may_have_abort && outcome.sequence.0 <= last_sequence)
            .position(|outcome| {
                outcome.call_hash == compute_abort_hash(start.call_hash, outcome.sequence)
            })
    }

    /// Drops the calls between `start` and the abort of an attempt that began there, if the log has
    /// one. Returns the sequence number of the abort, and the number of matches of those calls.
    pub fn skip_aborted_calls(&mut self, start: LastCall) -> Option<(Sequence, u64)> {
        let index = self.find_abort(start)?;
        let sequence = self.outcomes[index].sequence;
        self.rows.retain(|(_, row)| row.sequence >= sequence);
        Some((sequence, self.outcomes.drain(..index).map(|outcome| outcome.match_count).sum()))
    }

    /// Compares `call`, which is the identity of `step` and is not past the frontier, with the log.
    /// It adopts the logged hash, which the shards expect of the frontier call (R25).
    pub fn check_call(
        &mut self,
        context: &Context,
        fetcher: &mut Fetcher,
        call: &mut LastCall,
        step: &Step,
    ) -> Result<ReplayAction, Error> {
        assert!(call.sequence <= self.frontier, "call {} is not in the log", call.sequence);
        let mut reached_shards = Vec::new();
        while let Some((shard, row)) =
            self.rows.pop_front_if(|(_, row)| row.sequence == call.sequence)
        {
            self.compare_hash(context, call, row.call_hash)?;
            reached_shards.push(shard);
        }
        let (mut logged_count, mut match_count) = (0, 0);
        while let Some(outcome) = self.outcomes.pop_front_if(|next| next.sequence == call.sequence)
        {
            self.compare_hash(context, call, outcome.call_hash)?;
            logged_count += 1;
            match_count += outcome.match_count;
        }
        let has_every_determinant = logged_count == step.get_expectation().determinant_count;
        if call.sequence < self.frontier {
            if !has_every_determinant {
                let cause = DivergenceCause::MissingDeterminant;
                return Err(self.report_divergence(context, call.sequence, cause));
            }
            return Ok(ReplayAction::Replay { match_count });
        }
        let determinants = std::mem::take(&mut self.frontier_determinants);
        (self.rows, self.outcomes) = Default::default();
        // Determinants prove that a call completed, and a scatter that has one must not attempt
        // another shard (R2). Nothing proves it for a put or a spawn, not even the
        // determinants of takes in the same call: its parts on other shards may be missing (R17).
        let is_complete = has_every_determinant
            && step.list_written_shards().all(|shard| {
                // A standby cannot send the call again, so it needs the row of each part (R20).
                // Another stream may need the result for its replay, which the barrier awaits (R26).
                if context.is_standby() || context.is_barrier_closed {
                    reached_shards.contains(&shard)
                } else {
                    context.is_read_only()
                }
            });
        if is_complete {
            fetcher.push_determinants(determinants);
            return Ok(ReplayAction::Replay { match_count });
        }
        Ok(ReplayAction::Execute(Some(reached_shards)))
    }

    pub fn compare_hash(
        &mut self,
        context: &Context,
        call: &mut LastCall,
        logged_hash: CallHash,
    ) -> Result<(), Error> {
        if !self.matches_hash(*call, logged_hash) {
            let cause = match call.call_hash.has_same_structure(logged_hash) {
                true if self.has_old_collective => {
                    DivergenceCause::DifferentContentsWithOldCollective
                }
                true => DivergenceCause::DifferentContents,
                false => DivergenceCause::DifferentCall,
            };
            return Err(self.report_divergence(context, call.sequence, cause));
        }
        (self.verified_sequence, call.call_hash) = (call.sequence, logged_hash);
        Ok(())
    }

    /// Names the calls after the last verified one, up to and including `last_sequence`.
    pub fn report_divergence(
        &self,
        context: &Context,
        last_sequence: Sequence,
        cause: DivergenceCause,
    ) -> Error {
        let first_sequence = self.verified_sequence.next().min(last_sequence);
        Error::Divergence { process: context.get_name(), first_sequence, last_sequence, cause }
    }
}
