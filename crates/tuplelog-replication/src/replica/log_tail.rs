//! Copies the end of the longest log to the voters when its replica cannot lead.
//!
//! A learner or a retired replica may alone have the last entries. Voters without rollback markers
//! cannot tell whether they acknowledged those entries, so they elect no leader that lacks them.
//!
//! A tail only extends a log from a matching last entry, and is acknowledged to no leader. The log
//! remains a prefix of the log of the leader of its last term, as elections require.

use raft::StateRole;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::LogIndex;
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, SalvagedTail};

use super::Replica;
use super::admission::Admission;
use crate::config::APPEND_MESSAGE_BYTES;
use crate::context::Resources;
use crate::log_view::build_entry;
use crate::message::{Body, LogPosition};

fn iter_positions(tail: &SalvagedTail) -> impl Iterator<Item = LogPosition> {
    let entries = tail.entries.iter().map(|entry| (entry.term, entry.index));
    (std::iter::once((tail.base_term, tail.base_index)).chain(entries))
        .map(|(term, index)| LogPosition { term: term.0, index: index.0 })
}

pub(crate) fn get_tail_end(tail: &SalvagedTail) -> LogPosition {
    iter_positions(tail).last().expect("a tail has a base")
}

/// Returns the next entries of `tail` for a log that ends at `previous`, if it has any.
pub(crate) fn build_salvaged_tail(tail: &SalvagedTail, previous: LogPosition) -> Option<Body> {
    let offset = iter_positions(tail).position(|position| position == previous)?;
    build_log_tail(previous, &tail.entries[offset..], tail.base_index.0)
}

/// Takes `entries` until they have reached `APPEND_MESSAGE_BYTES`.
fn build_log_tail(previous: LogPosition, entries: &[Entry], commit_index: u64) -> Option<Body> {
    let entries = entries.iter().scan(0, |total_bytes, entry| {
        let has_room = *total_bytes < APPEND_MESSAGE_BYTES;
        *total_bytes += entry.data.len() as u64;
        has_room.then(|| (entry.term.0, Payload(entry.data.clone())))
    });
    let entries: Vec<_> = entries.collect();
    (!entries.is_empty()).then_some(Body::LogTail { previous, entries, commit_index })
}

impl<M: StateMachine, T> Replica<M, T> {
    /// Starts to read the entries after `previous` for `peer`, unless this replica can campaign.
    pub(super) fn read_log_tail(
        &mut self,
        resources: &mut Resources,
        peer: Member,
        previous: LogPosition,
    ) {
        let (shard, store) = (self.address.shard, &mut resources.store);
        let last_index = store.get_last_index(shard);
        if !self.node.raft.promotable()
            && self.tail_read.is_none()
            && previous.index < last_index.0
            && self.contains_position(previous)
        {
            let range = LogIndex(previous.index + 1)..last_index.next();
            let read = store.read_entries(shard, range, APPEND_MESSAGE_BYTES);
            self.tail_read = Some((read, peer, previous));
        }
    }

    pub(super) fn send_log_tail(
        &self,
        resources: &mut Resources,
        peer: Member,
        previous: LogPosition,
        entries: &[Entry],
    ) {
        // A leader may have replaced entries during the read.
        let positions =
            entries.iter().map(|entry| LogPosition { term: entry.term.0, index: entry.index.0 });
        if positions.chain([previous]).all(|position| self.contains_position(position))
            && let Some(body) = build_log_tail(previous, entries, self.node.raft.raft_log.committed)
        {
            resources.send_message(self.address, peer, body);
        }
    }

    fn contains_position(&self, position: LogPosition) -> bool {
        position.term > 0 && self.get_position(position.index) == position
    }

    /// `commit_index` must advance with the entries. A replica that had two membership changes
    /// after its commit index could be elected by voters that no longer overlap the current ones.
    pub(super) fn append_log_tail(
        &mut self,
        previous: LogPosition,
        entries: Vec<(u64, Payload)>,
        commit_index: u64,
    ) {
        let raft = &self.node.raft;
        let terms = entries.iter().map(|(term, _)| *term);
        if self.admission == Admission::Restricted
            && raft.state == StateRole::Follower
            && self.import.is_none()
            && previous == self.get_last_position()
            && [1, previous.term].into_iter().chain(terms).chain([raft.term]).is_sorted()
        {
            let entries = (entries.into_iter().zip(previous.index + 1..))
                .map(|((term, data), index)| build_entry(index, term, data.0));
            let log = &mut self.node.raft.raft_log;
            let last_index = log.append(&entries.collect::<Vec<_>>());
            log.commit_to(commit_index.min(last_index));
        }
    }
}
