//! The state machine of the tuple shards: tuples, waiters, determinants and sessions.

mod byte_count;
mod calls;
mod cleanup;
mod determinants;
mod index;
mod index_entries;
mod index_table;
mod invariants;
mod limits;
mod match_block;
mod queries;
mod queues;
mod scope;
mod shape;
mod snapshots;
mod store;
mod template_map;
#[cfg(test)]
mod tests;
mod waiters;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tuplelog_protocol::call::{Call, Fence, Revocation};
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{AttemptNumber, OutboxPosition, ProcessId, SpaceId, TupleId};
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::Refusal;

use self::cleanup::Garbage;
use self::determinants::{DeterminantLog, DeterminantTotals};
pub use self::index_table::IndexSelection;
use self::index_table::IndexTable;
pub use self::limits::{IndexEviction, TupleLimits};
pub use self::queues::QueueId;
use self::store::TupleStore;
pub use self::template_map::TemplateMap;
use self::waiters::{WaiterId, WaiterTable};
use crate::session::SessionTable;
use crate::{PayloadChange, StateMachine, StateSnapshot};

/// The approximate memory of a session with a short determinant log.
const SESSION_BYTES: u64 = 768;
/// The approximate memory of a waiter and its queue.
const WAITER_BYTES: u64 = 512;

/// One logged change of a tuple shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TupleCommand {
    /// The part of a call that goes to this shard.
    Call(Call),
    /// Raises the incarnation of a process, and trims up to its checkpoint.
    Fence(Fence),
    /// Applies a page of the control feed.
    ApplyFeed(FeedUpdate),
    /// Drops the outbox before a position.
    AcknowledgeReleases(OutboxPosition),
    /// Builds one more step of the index that a template needs.
    BuildIndex(SpaceId, TemplateKey),
    /// Frees a bounded part of what trimming, finishing and deleting have made unreachable.
    CollectGarbage,
    /// Turns the parked attempts of these processes into misses.
    Unpark(Vec<ProcessId>),
    /// Refuses incarnations from now on, and drops their waiters.
    Revoke(Revocation),
    /// Unparks the attempts of these processes, and removes their keyed waiters until their calls
    /// are repeated.
    Withdraw(Vec<ProcessId>),
    /// Changes the limits for the commands that follow.
    SetLimits(TupleLimits),
    /// Gives each tag indexes of its own, for the commands that follow.
    PartitionIndexes,
    /// Drops indexes that are not in use.
    DropIndexes(IndexSelection),
    /// Removes the tuples of deleted spaces among a bounded number of records, from this one on. The
    /// output has the next record, or `None` at the end.
    SweepTuples(Option<TupleId>),
    /// A `Call` that scans where it lacks an index, instead of building one.
    ScanCall(Call),
    /// Stores long lists of matches in blocks, for the commands that follow.
    EnableMatchBlocks,
}

/// The result of a [`TupleCommand`]. It holds no determinants: the leader reads those from the
/// state, so followers do not pay for replies.
#[derive(Debug, PartialEq, Eq)]
pub struct TupleOutput {
    /// The command that was applied, or why it changed nothing. A put keeps only the tuples that
    /// became matchable: not those of a duplicate, nor those that went straight to a waiting take or
    /// to one of the same call.
    pub result: Result<TupleCommand, Refusal>,
    /// The processes whose last waiter the command resolved or cancelled.
    pub unblocked: SmallVec<[ProcessId; 2]>,
}

/// What a tuple shard keeps with each session row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TupleSession {
    /// The last scatter attempt of the last call by the current incarnation. It is parked if the call
    /// has a waiter.
    attempt: AttemptNumber,
    /// The waiters of the last call, by operation index. A withdrawn waiter keeps its id here, and
    /// so its position in the queue, while the [`WaiterTable`] does not have it.
    waiters: BTreeMap<u32, WaiterId>,
    determinants: DeterminantLog,
}

/// The replicated state of a tuple shard.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TupleState {
    sessions: SessionTable<TupleSession>,
    store: TupleStore,
    indexes: IndexTable,
    waiters: WaiterTable,
    garbage: Garbage,
    determinant_totals: DeterminantTotals,
    operation_count: u64,
    attempt_count: u64,
    #[serde(with = "AddedIn::<6>")]
    has_match_blocks: bool,
    /// A snapshot has them after the other fields, except in format 1.
    #[serde(skip)]
    limits: TupleLimits,
    /// A determinant row counts once, for its pin and its trimming.
    #[serde(skip)]
    visited_row_count: u64,
}

/// What a command changes outside the state.
struct Effects<'a> {
    payload_changes: &'a mut Vec<PayloadChange>,
    unblocked: SmallVec<[ProcessId; 2]>,
    /// Whether a lookup builds the index that it lacks.
    builds_indexes: bool,
}

impl TupleState {
    fn apply_command(
        &mut self,
        command: &mut TupleCommand,
        effects: &mut Effects<'_>,
    ) -> Result<(), Refusal> {
        match command {
            TupleCommand::Call(call) | TupleCommand::ScanCall(call) => {
                self.apply_call(call, effects)?
            }
            TupleCommand::Fence(fence) => self.apply_fence(fence, effects)?,
            TupleCommand::ApplyFeed(update) => self.apply_feed(update, effects),
            TupleCommand::AcknowledgeReleases(end) => self.store.acknowledge_releases(*end),
            TupleCommand::BuildIndex(space, _) if self.sessions.is_deleted(*space) => {}
            TupleCommand::BuildIndex(space, template) => {
                let step_length = self.limits.index_step_length;
                self.visited_row_count += step_length as u64;
                self.indexes.prepare_index(
                    *space,
                    template,
                    step_length,
                    &self.store,
                    &self.limits,
                );
            }
            TupleCommand::PartitionIndexes => self.indexes.partition(),
            TupleCommand::EnableMatchBlocks => self.has_match_blocks = true,
            TupleCommand::DropIndexes(selection) => {
                self.indexes.drop_indexes(*selection, &self.store, &self.limits)
            }
            TupleCommand::SweepTuples(cursor) => {
                let budget = self.limits.collection_budget;
                self.visited_row_count += budget as u64;
                *cursor = self.sweep_deleted_spaces(*cursor, budget, effects.payload_changes);
            }
            TupleCommand::SetLimits(limits) if limits.is_valid() => self.limits = *limits,
            TupleCommand::SetLimits(limits) => {
                return Err(Refusal::Invalid(format!("{limits:?} has a value out of range")));
            }
            TupleCommand::CollectGarbage => self.collect_garbage(effects.payload_changes),
            TupleCommand::Unpark(processes) => self.unpark_attempts(processes, effects),
            TupleCommand::Revoke(revocation) => self.revoke_incarnations(revocation, effects),
            TupleCommand::Withdraw(processes) => self.withdraw_waiters(processes, effects),
        }
        Ok(())
    }
}

impl StateMachine for TupleState {
    type Command = TupleCommand;
    type Output = TupleOutput;

    fn apply(
        &mut self,
        mut command: TupleCommand,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> TupleOutput {
        self.indexes.count_command(&self.store, &self.limits);
        let mut effects = Effects {
            payload_changes,
            unblocked: SmallVec::new(),
            builds_indexes: !matches!(command, TupleCommand::ScanCall(_)),
        };
        let result = self.apply_command(&mut command, &mut effects).map(|()| command);
        TupleOutput { result, unblocked: effects.unblocked }
    }

    /// Each loop is short and has independent iterations, so the processor overlaps their misses.
    fn prefetch_commands(&self, commands: &[TupleCommand]) {
        let calls = commands.iter().filter_map(|command| match command {
            TupleCommand::Call(call) | TupleCommand::ScanCall(call) => Some(call),
            _ => None,
        });
        calls.clone().for_each(|call| self.sessions.prefetch_session(call.header.process));
        let selecting_calls = calls.filter(|call| !call.operation.get_selectors().is_empty());
        let sessions = selecting_calls.filter_map(|call| self.sessions.get(call.header.process));
        let logs: SmallVec<[_; 64]> = sessions.map(|session| &session.data.determinants).collect();
        logs.iter().for_each(|log| log.prefetch_end());
        if self.has_garbage() {
            self.prefetch_garbage(logs.len(), commands.contains(&TupleCommand::CollectGarbage));
        }
    }

    fn take_visited_row_count(&mut self) -> u64 {
        std::mem::take(&mut self.visited_row_count)
    }

    fn capture_snapshot(&self) -> Box<dyn StateSnapshot> {
        Box::new(self.capture_with_store(self.store.clone_records()))
    }

    fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError> {
        Self::restore_snapshot_chain(snapshot, &[])
    }

    fn take_increment(&mut self) -> Box<dyn StateSnapshot> {
        self.capture_increment()
    }

    fn restore_snapshot_chain(base: &Bytes, increments: &[Bytes]) -> Result<Self, DecodeError> {
        let mut state = Self::decode_chain(base, increments)?;
        state.store.rebuild_queues();
        state.restore_byte_counts();
        state.indexes.rebuild(&state.store, &state.limits);
        state.waiters.rebuild();
        Ok(state)
    }

    fn assert_invariants(&self) {
        self.assert_pins_and_counters();
        self.assert_waiters();
    }

    fn estimate_memory_bytes(&self) -> u64 {
        self.store.estimate_memory_bytes()
            + self.indexes.estimate_memory_bytes()
            + self.determinant_totals.estimate_memory_bytes()
            + self.sessions.len() as u64 * SESSION_BYTES
            + self.waiters.len() as u64 * WAITER_BYTES
    }

    fn perform_maintenance(&mut self) -> bool {
        self.indexes.free_garbage(&self.limits)
    }
}
