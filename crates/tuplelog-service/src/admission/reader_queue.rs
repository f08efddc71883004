//! The order in which a shard admits the large reads that it has refused.
//!
//! A `read_all` has a part on each of several shards. If they admitted parts of different processes,
//! those would fill the reserve and no call would complete. So each shard prefers the lowest id.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::ids::{ProcessId, Sequence};

/// How long a reader waits for others that have called at the same time.
const ELECTION_DURATION: Duration = Duration::from_millis(300);
/// A round has the readers that wait at its start, or arrive within this time of the oldest one. Later
/// readers are behind them, whatever their ids.
const OVERTAKING_DURATION: Duration = Duration::from_secs(10);
/// A reader that does not repeat its request has crashed or is paused, and holds up no other. The
/// timeout is twice its last interval, within these limits, because the intervals grow with the load.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Thousands of readers repeat their requests several times a second, so not every request sorts them.
const SORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct RefusedReader {
    sequence: Sequence,
    first_seen_at: Instant,
    last_seen_at: Instant,
    silence_timeout: Duration,
}

#[derive(Debug, Default)]
pub(super) struct ReaderQueue {
    readers: BTreeMap<ProcessId, RefusedReader>,
    /// The readers that are not silent, in the order of admission.
    order: Vec<ProcessId>,
    /// The readers that arrived by this time are in the current round.
    cutoff: Option<Instant>,
    sorted_at: Option<Instant>,
}

impl ReaderQueue {
    /// Records a request, and returns whether its reader has waited for the others to arrive.
    pub fn enqueue_reader(&mut self, now: Instant, header: &CallHeader) -> bool {
        let CallHeader { process, sequence, .. } = *header;
        let previous = self.readers.get(&process).filter(|reader| reader.sequence == sequence);
        let (first_seen_at, last_seen_at) =
            previous.map_or((now, now), |reader| (reader.first_seen_at, reader.last_seen_at));
        let silence_timeout =
            (2 * (now - last_seen_at)).clamp(MIN_SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT);
        let reader = RefusedReader { sequence, first_seen_at, last_seen_at: now, silence_timeout };
        self.readers.insert(process, reader);
        if self.sorted_at.is_none_or(|sorted_at| now >= sorted_at + SORT_INTERVAL) {
            self.sort_readers(now);
        }
        now >= first_seen_at + ELECTION_DURATION
    }

    fn sort_readers(&mut self, now: Instant) {
        self.readers.retain(|_, reader| now < reader.last_seen_at + MAX_SILENCE_TIMEOUT);
        let arrivals = (self.readers.iter())
            .filter(|(_, reader)| now < reader.last_seen_at + reader.silence_timeout)
            .map(|(&process, reader)| (process, reader.first_seen_at));
        let oldest_time = arrivals.clone().map(|(_, time)| time).min().unwrap_or(now);
        self.cutoff.take_if(|cutoff| *cutoff < oldest_time);
        let cutoff = *self.cutoff.get_or_insert(now.max(oldest_time + OVERTAKING_DURATION));
        let early_arrivals = arrivals.clone().filter(|(_, time)| *time <= cutoff);
        let late_arrivals = arrivals.filter(|(_, time)| *time > cutoff);
        self.order = early_arrivals.chain(late_arrivals).map(|(process, _)| process).collect();
        self.sorted_at = Some(now);
    }

    pub fn is_among_first(&self, process: ProcessId, reader_count: usize) -> bool {
        self.order.iter().take(reader_count).any(|&next| next == process)
    }

    /// Returns the first reader whose id is below `limit`, or without a `limit` the first of all.
    pub fn find_first_below(&self, limit: Option<ProcessId>) -> Option<ProcessId> {
        self.order.iter().copied().find(|&process| limit.is_none_or(|limit| process < limit))
    }

    pub fn is_in_current_round(&self, process: ProcessId) -> bool {
        self.readers.get(&process).is_some_and(|reader| Some(reader.first_seen_at) <= self.cutoff)
    }

    pub fn remove_reader(&mut self, process: ProcessId) {
        if self.readers.remove(&process).is_some() {
            self.order.retain(|&other| other != process);
        }
    }
}
