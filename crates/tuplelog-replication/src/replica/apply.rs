//! Applies committed entries to the state machine and the payload table.

use tuplelog_collections::prefetch_value;
use tuplelog_protocol::ids::{LogIndex, Term};
use tuplelog_state::{PayloadChange, StateMachine};
use tuplelog_storage::{Entry, ReadError, ReadId};

use super::{Activity, Replica};
use crate::config::count_ticks;
use crate::context::Context;
use crate::entry::{EntryBody, decode_entry};
use crate::event::Event;
use crate::job::{ReplicaFault, catch_panic};

/// The most that one replica applies before the others get their turn.
const APPLY_BATCH_BYTES: u64 = 1 << 20;
/// Visiting a row of the state costs about as much as applying this many bytes of entries.
const BYTES_PER_VISITED_ROW: u64 = 8;
const READ_RETRY_TICKS: u64 = count_ticks(500);
/// A replica that has peers stops after this many failed reads in a row, so that one of them leads.
/// It is not retired, because a shared file system can fail for all replicas and then recover.
const MAX_FAILED_READ_COUNT: u32 = 3;
/// A debug build asserts the invariants of the state once in this many entries.
const INVARIANT_CHECK_STRIDE: u64 = 64;
/// The check of a larger state would delay the heartbeats of its thread.
const MAX_CHECKED_STATE_BYTES: u64 = 256 << 10;

impl<M: StateMachine, T> Replica<M, T> {
    /// Only durable entries are applied, so a snapshot is never ahead of the log.
    fn get_applicable_index(&self) -> u64 {
        self.node.get_commit_index().min(self.node.get_persisted_index())
    }

    pub(super) fn apply_committed_entries(
        &mut self,
        context: &mut Context<M, T>,
    ) -> Result<Activity, ReplicaFault> {
        let (shard, resources) = (self.address.shard, &mut context.resources);
        let range = LogIndex(self.applied_index + 1)..LogIndex(self.get_applicable_index() + 1);
        if range.is_empty() || self.apply_read.is_some() {
            return Ok(Activity::Idle);
        }
        let entries = match std::mem::take(&mut self.read_entries) {
            entries if !entries.is_empty() => entries,
            _ => resources.store.get_cached_entries(shard, range.clone(), APPLY_BATCH_BYTES),
        };
        if entries.is_empty() {
            if resources.tick >= self.next_apply_read_tick {
                self.apply_read =
                    Some(resources.store.read_entries(shard, range, APPLY_BATCH_BYTES));
            }
            return Ok(Activity::Idle);
        }
        self.apply_entries(context, entries)?;
        let has_more = self.applied_index < self.get_applicable_index();
        Ok(if has_more { Activity::Busy } else { Activity::Idle })
    }

    pub fn handle_entries_read(
        &mut self,
        context: &mut Context<M, T>,
        read: ReadId,
        result: Result<Vec<Entry>, ReadError>,
    ) -> Result<(), ReplicaFault> {
        self.update_leadership(context);
        if let Some((_, peer, previous)) = self.tail_read.take_if(|(own, ..)| *own == read) {
            self.send_log_tail(&mut context.resources, peer, previous, &result.unwrap_or_default());
            return Ok(());
        }
        if self.apply_read.take_if(|apply_read| *apply_read == read).is_none() {
            self.handle_follower_entries_read(read, result);
            return Ok(());
        }
        let (shard, index) = (self.address.shard, LogIndex(self.applied_index + 1));
        match result {
            Ok(entries) => (self.read_entries, self.failed_read_count) = (entries, 0),
            Err(ReadError::Corrupt) => return Err(ReplicaFault::Corrupt),
            Err(error) => {
                self.failed_read_count = self.failed_read_count.saturating_add(1);
                if self.failed_read_count >= MAX_FAILED_READ_COUNT
                    && context.resources.config.replica_count > 1
                {
                    return Err(ReplicaFault::Unreadable(error));
                }
                tracing::warn!(%shard, %index, %error, "cannot read a committed entry; retrying");
                self.next_apply_read_tick = context.resources.tick + READ_RETRY_TICKS;
            }
        }
        Ok(())
    }

    fn apply_entries(
        &mut self,
        context: &mut Context<M, T>,
        entries: Vec<Entry>,
    ) -> Result<(), ReplicaFault> {
        let shard = self.address.shard;
        let mut payload_changes = Vec::new();
        let (mut entries, mut work_bytes) = (entries.into_iter(), 0);
        while work_bytes < APPLY_BATCH_BYTES
            && let Some(entry) = entries.next()
        {
            assert_eq!(entry.index.0, self.applied_index + 1, "shard {shard} skipped an entry");
            prefetch_value(&*entry.data);
            match decode_entry(&entry.data)? {
                EntryBody::Commands(commands) => {
                    catch_panic(|| {
                        self.apply_commands(context, &entry, commands, &mut payload_changes)
                    })?;
                }
                EntryBody::Membership(membership) => self.apply_membership(context, membership)?,
            }
            let released = payload_changes.iter().filter_map(|change| match change {
                PayloadChange::Retain(..) => None,
                PayloadChange::Release(id) => Some(*id),
            });
            context.resources.store.prefetch_releases(shard, released);
            for change in payload_changes.drain(..) {
                let store = &mut context.resources.store;
                // These change only the payload table of this replica, which a reopening reads again.
                catch_panic(|| match change {
                    PayloadChange::Retain(id, bytes) => {
                        let offset = locate_slice(&entry.data, &bytes);
                        store.retain_payload(shard, id, entry.index, offset, &bytes);
                    }
                    PayloadChange::Release(id) => store.release_payload(shard, id),
                })?;
            }
            self.applied_index = entry.index.0;
            if cfg!(debug_assertions) && self.is_invariant_check_due() {
                catch_panic(|| self.state.assert_invariants())?;
            }
            self.start_leadership(context, entry.term);
            work_bytes += self.state.take_visited_row_count() * BYTES_PER_VISITED_ROW;
        }
        self.read_entries = entries.collect();
        context.resources.store.record_apply_work(shard, work_bytes);
        assert!(
            self.applied_index <= self.node.get_commit_index(),
            "shard {shard} applied an entry that is not committed"
        );
        self.node.confirm_applied(self.applied_index);
        Ok(())
    }

    /// The check visits the whole state, so it runs for the first entries and a sample of the rest.
    fn is_invariant_check_due(&self) -> bool {
        (self.applied_index < INVARIANT_CHECK_STRIDE
            || self.applied_index.is_multiple_of(INVARIANT_CHECK_STRIDE))
            && self.state.estimate_memory_bytes() <= MAX_CHECKED_STATE_BYTES
    }

    fn apply_commands(
        &mut self,
        context: &mut Context<M, T>,
        entry: &Entry,
        commands: Vec<M::Command>,
        payload_changes: &mut Vec<PayloadChange>,
    ) {
        let (shard, index) = (self.address.shard, entry.index);
        // The entries of the term of a leader are exactly its own proposals, in order.
        let mut leadership = self.leadership.as_mut().filter(|own| own.term == entry.term.0);
        self.state.prefetch_commands(&commands);
        for command in commands {
            let output = self.state.apply(command, payload_changes);
            if let Some((token, length)) =
                leadership.as_mut().and_then(|own| own.proposals.pop_token())
            {
                context.unapplied_bytes -= length;
                context.push_event(Event::Applied { shard, index, token, output });
            }
        }
    }

    fn start_leadership(&mut self, context: &mut Context<M, T>, applied_term: Term) {
        if let Some(leadership) = &mut self.leadership
            && !leadership.is_started
            && leadership.term == applied_term.0
        {
            leadership.is_started = true;
            let shard = self.address.shard;
            tracing::debug!(%shard, term = leadership.term, "leadership started");
            context.push_event(Event::LeadershipStarted { shard, term: applied_term });
        }
    }
}

/// Returns the offset of `slice` in `data`.
fn locate_slice(data: &[u8], slice: &[u8]) -> usize {
    let (outer, inner) = (data.as_ptr_range(), slice.as_ptr_range());
    assert!(
        outer.start <= inner.start && inner.end <= outer.end,
        "a retained payload of {} bytes is not a slice of its command",
        slice.len()
    );
    inner.start.addr() - outer.start.addr()
}
