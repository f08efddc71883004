//! The order in which a shard admits the large reads that it has refused.
//!
//! A `read_all` has a part on each of several shards. If they admitted parts of different processes,
//! those would fill the reserve and no call would complete. The order of arrival differs between the
//! shards. So a refusal offers a ticket above all that the shard has seen, and the reader sends one
//! ticket to all shards until its next checkpoint, as in Lamport's bakery algorithm.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::repetition::RepetitionTimer;

/// How long a reader waits for others that have called at the same time, and for their tickets.
const ELECTION_DURATION: Duration = Duration::from_millis(300);
/// Thousands of readers repeat their requests every second, so not every request sorts them.
const SORT_INTERVAL: Duration = Duration::from_millis(100);

/// The lowest is admitted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReaderRank {
    pub ticket: u64,
    pub process: ProcessId,
}

#[derive(Debug)]
struct RefusedReader {
    sequence: Sequence,
    ticket: u64,
    first_seen_at: Instant,
    timer: RepetitionTimer,
}

#[derive(Debug, Default)]
pub(super) struct ReaderQueue {
    readers: BTreeMap<ProcessId, RefusedReader>,
    /// The readers that are not silent, in ascending order.
    order: Vec<ReaderRank>,
    /// The highest ticket in any request.
    max_ticket: u64,
    sorted_at: Option<Instant>,
}

impl ReaderQueue {
    /// Records a request, whose `ticket` is 0 if it has none. Returns the rank of its reader, and
    /// whether that has waited for the others to arrive.
    pub fn enqueue_reader(
        &mut self,
        now: Instant,
        header: &CallHeader,
        ticket: u64,
    ) -> (ReaderRank, bool) {
        let CallHeader { process, sequence, .. } = *header;
        self.max_ticket = self.max_ticket.max(ticket);
        let previous = self.readers.get(&process).filter(|reader| reader.sequence == sequence);
        let ticket = match ticket {
            0 => previous.map_or(self.get_next_ticket(), |reader| reader.ticket),
            ticket => ticket,
        };
        let first_seen_at = previous.map_or(now, |reader| reader.first_seen_at);
        let timer = RepetitionTimer::restart(previous.map(|reader| reader.timer), now);
        self.readers.insert(process, RefusedReader { sequence, ticket, first_seen_at, timer });
        if self.sorted_at.is_none_or(|sorted_at| now >= sorted_at + SORT_INTERVAL) {
            self.sort_readers(now);
        }
        (ReaderRank { ticket, process }, now >= first_seen_at + ELECTION_DURATION)
    }

    fn get_next_ticket(&self) -> u64 {
        self.max_ticket.saturating_add(1)
    }

    fn sort_readers(&mut self, now: Instant) {
        self.readers.retain(|_, reader| !reader.timer.is_expired(now));
        self.order = (self.readers.iter())
            .filter(|(_, reader)| !reader.timer.is_silent(now))
            .map(|(&process, reader)| ReaderRank { ticket: reader.ticket, process })
            .collect();
        self.order.sort_unstable();
        self.sorted_at = Some(now);
    }

    pub fn count_earlier_readers(&self, rank: ReaderRank) -> usize {
        self.order.partition_point(|&other| other < rank)
    }

    /// Returns the first reader whose id is below `limit`.
    pub fn find_first_below(&self, limit: ProcessId) -> Option<ProcessId> {
        self.order.iter().map(|rank| rank.process).find(|&process| process < limit)
    }

    pub fn create_refusal(&self, rank: ReaderRank) -> Refusal {
        let position = self.count_earlier_readers(rank) as u32;
        Refusal::Busy(BusyCause::ReadQueued { next_ticket: self.get_next_ticket(), position })
    }

    pub fn remove_reader(&mut self, process: ProcessId) {
        if self.readers.remove(&process).is_some() {
            self.order.retain(|other| other.process != process);
        }
    }
}
