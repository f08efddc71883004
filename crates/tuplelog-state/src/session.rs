//! Session rows: the fixed-size state with which tuple and chunk shards fence old incarnations and
//! suppress duplicates, and the control feed that trims and drops them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::{RangeInclusiveSet, RangeSet};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};
use tuplelog_collections::prefetch_value;
use tuplelog_protocol::call::{CallHeader, CheckpointMark, Gathered, LastCall};
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{FeedVersion, Incarnation, ProcessId, SpaceId};
use tuplelog_protocol::message::Refusal;

/// Whether a shard has already applied a request of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The call is later than the last one in the row.
    First,
    /// The call is the last one in the row.
    Repeated,
}

/// What a shard knows of one live process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRow {
    /// The newest incarnation that has used or fenced the shard.
    pub incarnation: Incarnation,
    /// The last call that the shard has applied.
    pub last_call: LastCall,
    /// The newest committed checkpoint that the shard has heard of.
    pub checkpoint: CheckpointMark,
}

impl SessionRow {
    /// Refuses an incarnation that is older than the one in the row.
    fn check_incarnation(&self, incarnation: Incarnation) -> Result<(), Refusal> {
        if incarnation < self.incarnation {
            return Err(Refusal::Fenced { current: self.incarnation });
        }
        Ok(())
    }

    /// Returns the refusal of a request that the process no longer needs.
    pub(crate) fn refuse_as_stale(&self) -> Refusal {
        Refusal::StaleSequence { current: self.last_call.sequence.max(self.checkpoint.sequence) }
    }

    fn check_call(&self, header: &CallHeader) -> Result<Delivery, Refusal> {
        if header.sequence < self.last_call.sequence {
            return Err(self.refuse_as_stale());
        }
        // R1: the determinants of a checkpointed call are trimmed, so a duplicate would take again.
        if header.sequence <= self.checkpoint.sequence {
            return Err(self.refuse_as_stale());
        }
        if header.sequence > self.last_call.sequence {
            return Ok(Delivery::First);
        }
        if header.call_hash != self.last_call.call_hash {
            return Err(Refusal::Divergence { sequence: header.sequence });
        }
        Ok(Delivery::Repeated)
    }

    /// Makes `header`, which [`SessionTable::check_call`] has accepted, the last call.
    pub(crate) fn record_call(&mut self, header: &CallHeader) {
        assert!(header.incarnation >= self.incarnation, "a fenced call was applied: {header:?}");
        assert!(self.check_call(header).is_ok(), "a stale call was applied (R1): {header:?}");
        self.incarnation = header.incarnation;
        self.last_call = LastCall { sequence: header.sequence, call_hash: header.call_hash };
    }

    /// Adopts `checkpoint` if it is newer. R13: the feed and the fences arrive in any order, and a
    /// checkpoint that decreased would reopen trimmed calls to their duplicates.
    pub(crate) fn advance_checkpoint(&mut self, checkpoint: CheckpointMark) {
        if checkpoint.id > self.checkpoint.id && checkpoint.sequence >= self.checkpoint.sequence {
            self.checkpoint = checkpoint;
        }
    }
}

impl From<SessionRow> for Gathered {
    fn from(SessionRow { incarnation, last_call, checkpoint }: SessionRow) -> Self {
        Self { incarnation, checkpoint, last_call, determinants: Vec::new(), next_page: None }
    }
}

/// A row, and what one kind of shard keeps with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Session<T> {
    pub row: SessionRow,
    pub data: T,
}

/// The sessions of a shard, and the processes and spaces that may never have one again.
///
/// Every refusal is permanent, so a leader may answer with one from a stale copy of the table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionTable<T> {
    #[serde(serialize_with = "serialize_in_order", bound(serialize = "T: Serialize"))]
    sessions: FxHashMap<ProcessId, Arc<Session<T>>>,
    finished_processes: RangeSet<u64>,
    deleted_spaces: RangeInclusiveSet<u64>,
    feed_cursor: FeedVersion,
}

impl<T: Clone + Default> SessionTable<T> {
    /// Returns the version up to which the control feed is applied.
    pub fn feed_cursor(&self) -> FeedVersion {
        self.feed_cursor
    }

    /// Returns whether `update` continues the feed without a gap, and has something new.
    pub fn accepts_feed(&self, update: &FeedUpdate) -> bool {
        (update.from..update.to).contains(&self.feed_cursor)
    }

    /// Drops the checkpoints of `update` that applying it would ignore, because their process has no row
    /// and does not retain them. A row that an unapplied entry creates then counts as created after the update.
    pub fn filter_feed(&self, mut update: FeedUpdate) -> FeedUpdate {
        let ranges = update.finished.iter().filter(|range| !range.is_empty());
        let finished: RangeSet<u64> = ranges.cloned().collect();
        update.checkpoints.retain(|(process, _)| {
            self.sessions.contains_key(process) || finished.contains(&process.0)
        });
        update
    }

    /// Returns whether the feed has reported that `process` finished.
    pub fn is_finished(&self, process: ProcessId) -> bool {
        self.finished_processes.contains(&process.0)
    }

    /// Returns whether the feed has reported that `space` was deleted.
    pub fn is_deleted(&self, space: SpaceId) -> bool {
        self.deleted_spaces.contains(&space.0)
    }

    /// Returns the row of `process`, which is the default one if it has not used the shard.
    pub fn get_row(&self, process: ProcessId) -> Result<SessionRow, Refusal> {
        match self.get(process) {
            Some(session) => Ok(session.row),
            // R14: the row is gone, so a late duplicate would pass for a first request.
            None if self.is_finished(process) => Err(Refusal::Finished),
            None => Ok(SessionRow::default()),
        }
    }

    /// Returns the row of `process`, unless `incarnation` may no longer use the shard.
    pub fn check_incarnation(
        &self,
        space: SpaceId,
        process: ProcessId,
        incarnation: Incarnation,
    ) -> Result<SessionRow, Refusal> {
        if self.is_deleted(space) {
            return Err(Refusal::Finished);
        }
        let row = self.get_row(process)?;
        row.check_incarnation(incarnation)?;
        Ok(row)
    }

    /// Decides whether a request of the call `header` may be applied.
    pub fn check_call(&self, header: &CallHeader) -> Result<Delivery, Refusal> {
        self.check_incarnation(header.space, header.process, header.incarnation)?.check_call(header)
    }

    /// Starts to load the session of `process` into the cache of the processor.
    #[inline]
    pub fn prefetch_session(&self, process: ProcessId) {
        self.get(process).inspect(|session| prefetch_value(*session));
    }

    pub(crate) fn len(&self) -> usize {
        self.sessions.len()
    }

    /// Iterates over the sessions in an order that differs between replicas.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (ProcessId, &Session<T>)> {
        self.sessions.iter().map(|(&process, session)| (process, &**session))
    }

    pub(crate) fn get(&self, process: ProcessId) -> Option<&Session<T>> {
        self.sessions.get(&process).map(Arc::as_ref)
    }

    pub(crate) fn get_mut(&mut self, process: ProcessId) -> Option<&mut Session<T>> {
        self.sessions.get_mut(&process).map(Arc::make_mut)
    }

    /// Returns the session of `process`, whose request one of the checks has accepted.
    pub(crate) fn get_or_create(&mut self, process: ProcessId) -> &mut Session<T> {
        Arc::make_mut(self.sessions.entry(process).or_insert_with(|| {
            let is_finished = self.finished_processes.contains(&process.0);
            assert!(!is_finished, "the row of process {process} was recreated (R14)");
            Arc::default()
        }))
    }

    /// Applies `update`, which [`Self::accepts_feed`] has accepted, to the existing rows. Returns
    /// the sessions that it dropped, in order of id.
    pub(crate) fn apply_feed(&mut self, update: &FeedUpdate) -> Vec<(ProcessId, T)> {
        assert!(
            self.accepts_feed(update),
            "the feed skips or repeats version {}",
            self.feed_cursor
        );
        self.feed_cursor = update.to;
        for &(process, checkpoint) in &update.checkpoints {
            if let Some(session) = self.get_mut(process) {
                session.row.advance_checkpoint(checkpoint);
            }
        }
        self.deleted_spaces.extend(update.deleted_spaces.iter().map(|space| space.0..=space.0));
        let mut dropped_sessions = Vec::new();
        for range in update.finished.iter().filter(|range| !range.is_empty()) {
            self.finished_processes.insert(range.clone());
            dropped_sessions.extend(self.remove_sessions(range));
        }
        dropped_sessions.sort_unstable_by_key(|&(process, _)| process);
        let sessions = dropped_sessions.into_iter();
        sessions.map(|(process, session)| (process, Arc::unwrap_or_clone(session).data)).collect()
    }

    /// Visits the ids in `range` or the sessions, whichever are fewer.
    fn remove_sessions(&mut self, range: &Range<u64>) -> Vec<(ProcessId, Arc<Session<T>>)> {
        if range.end - range.start > self.sessions.len() as u64 {
            return self.sessions.extract_if(|process, _| range.contains(&process.0)).collect();
        }
        range.clone().filter_map(|id| self.sessions.remove_entry(&ProcessId(id))).collect()
    }
}

fn serialize_in_order<V: Serialize, S: Serializer>(
    map: &FxHashMap<ProcessId, V>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    map.iter().collect::<BTreeMap<_, _>>().serialize(serializer)
}
