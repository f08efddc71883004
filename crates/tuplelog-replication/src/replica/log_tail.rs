//! Copies the end of the longest log to the voters when its replica cannot lead.
//!
//! A learner or a retired replica may alone have the last entries. Voters without rollback markers
//! cannot tell whether they acknowledged those entries, so they elect no leader that lacks them.
//!
//! A tail only extends a log from a matching last entry, and is acknowledged to no leader. The log
//! remains a prefix of the log of the leader of its last term, as elections require.

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::LogIndex;
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, SalvagedTail};

use super::Replica;
use super::admission::VerificationState;
use crate::config::APPEND_MESSAGE_BYTES;
use crate::consensus::Role;
use crate::context::Resources;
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
        let has_capacity = *total_bytes < APPEND_MESSAGE_BYTES;
        *total_bytes += entry.data.len() as u64;
        has_capacity.then(|| (entry.term.0, Payload(entry.data.clone())))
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
        if !self.node.is_voter()
            && self.tail_read.is_none()
            && previous.index < last_index.0
            && self.node.contains_position(previous)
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
        if positions.chain([previous]).all(|position| self.node.contains_position(position))
            && let Some(body) = build_log_tail(previous, entries, self.node.get_commit_index())
        {
            resources.send_message(self.address, peer, body);
        }
    }

    /// `commit_index` must advance with the entries. A replica that had two membership changes
    /// after its commit index could be elected by voters that no longer overlap the current ones.
    pub(super) fn append_log_tail(
        &mut self,
        previous: LogPosition,
        entries: Vec<(u64, Payload)>,
        commit_index: u64,
    ) {
        let terms = entries.iter().map(|(term, _)| *term);
        if self.admission == VerificationState::Restricted
            && self.node.get_role() == Role::Follower
            && self.import.is_none()
            && previous == self.node.get_last_position()
            && [1, previous.term].into_iter().chain(terms).chain([self.node.get_term()]).is_sorted()
        {
            self.node.extend_log(entries.into_iter().map(|(term, data)| (term, data.0)));
            self.node.commit_through(commit_index.min(self.node.get_last_index()));
        }
    }
}
