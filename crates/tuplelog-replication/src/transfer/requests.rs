//! The outstanding requests of an import, and the replicas that serve them.

use tuplelog_protocol::cluster::Member;

use super::{PEER_TIMEOUT_TICKS, Piece, PieceRequest, SOURCE_WINDOW};
use crate::config::count_ticks;

/// The timeout of a request starts at twice the recent response time, and doubles, within these. Only a
/// duplicate response shows that a request was slow rather than lost, and so raises the upper limit.
const MIN_TIMEOUT_TICKS: u64 = count_ticks(250);
const MAX_TIMEOUT_TICKS: u64 = count_ticks(4_000);
/// The timeout at a source that the leader no longer lists. It may only lag, with its response in transit.
const UNLISTED_TIMEOUT_TICKS: u64 = count_ticks(500);

struct Outstanding {
    request: PieceRequest,
    /// `None` is the leader, whichever replica that is.
    source: Option<Member>,
    start_tick: u64,
    due_tick: u64,
    timeout_ticks: u64,
}

#[derive(Default)]
pub(super) struct Requests {
    outstanding: Vec<Outstanding>,
    /// The current voters other than the leader.
    pub sources: Vec<Member>,
    /// Those that the leader reaches and this replica does not.
    unreachable_sources: Vec<Member>,
    /// The longest recent response time.
    response_ticks: u64,
    /// Whether `response_ticks` includes a response with payloads. A short list shows nothing about the link.
    has_measured_payloads: bool,
    /// The longest `response_ticks` at the arrival of a duplicate.
    duplicate_response_ticks: u64,
    /// How many requests for payloads may be outstanding beside the first. The responses of all sources
    /// share one link, so this grows only while they take under half of the longest timeout.
    extra_request_count: usize,
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.outstanding.is_empty()
    }

    pub fn clear(&mut self) {
        self.outstanding.clear();
    }

    /// Adopts the `sources` of an invitation from `leader`, which follows one from `last_leader`. A request waits its
    /// full timeout only at one of those or at `leader`, so that a shard which needs this replica waits for no dead one.
    pub fn update_sources(
        &mut self,
        tick: u64,
        [last_leader, leader]: [Member; 2],
        sources: Vec<Member>,
    ) {
        for own in &mut self.outstanding {
            let source = own.source.unwrap_or(last_leader);
            if source != leader && !sources.contains(&source) {
                own.due_tick = own.due_tick.min(tick + UNLISTED_TIMEOUT_TICKS);
            }
            if matches!(own.request, PieceRequest::Payloads(_)) {
                own.source = Some(source).filter(|source| *source != leader);
            }
        }
        self.sources = sources;
    }

    pub fn push_request(&mut self, tick: u64, source: Option<Member>, request: PieceRequest) {
        let timeout_ticks = match request {
            PieceRequest::Payloads(_) if !self.has_measured_payloads => MAX_TIMEOUT_TICKS,
            _ => self.compute_first_timeout(),
        };
        self.outstanding.push(Outstanding {
            request,
            source,
            start_tick: tick,
            due_tick: tick,
            timeout_ticks,
        });
    }

    fn compute_first_timeout(&self) -> u64 {
        (2 * self.response_ticks).clamp(MIN_TIMEOUT_TICKS, self.compute_max_timeout())
    }

    fn compute_max_timeout(&self) -> u64 {
        MAX_TIMEOUT_TICKS.max(2 * self.duplicate_response_ticks)
    }

    fn iter_payload_requests(&self) -> impl Iterator<Item = &Outstanding> {
        self.outstanding.iter().filter(|own| matches!(own.request, PieceRequest::Payloads(_)))
    }

    /// Returns the source with the fewest requests for payloads, unless every window is full. So
    /// each source serves at its own speed.
    pub fn find_free_source(&self) -> Option<Option<Member>> {
        if self.iter_payload_requests().count() > self.extra_request_count {
            return None;
        }
        // Only the leader is known to be reachable, and the window cannot grow without a response.
        if !self.has_measured_payloads {
            return Some(None);
        }
        let count_requests = |source: &Option<Member>| {
            self.iter_payload_requests().filter(|own| own.source == *source).count()
        };
        let usable = self.sources.iter().filter(|own| !self.unreachable_sources.contains(own));
        let best = usable.copied().map(Some).chain([None]).min_by_key(count_requests);
        best.filter(|source| count_requests(source) < SOURCE_WINDOW)
    }

    /// Removes the request that `piece` answers, and returns whether there was one.
    pub fn complete_request(&mut self, tick: u64, piece: &Piece) -> bool {
        let is_answered = |other: &Outstanding| piece.is_response_to(&other.request);
        let index = self.outstanding.iter().position(is_answered);
        let has_payloads = matches!(piece, Piece::Payloads(_));
        if let Some(index) = index {
            let elapsed_ticks = tick - self.outstanding.remove(index).start_tick;
            self.response_ticks = elapsed_ticks.max(self.response_ticks * 7 / 8);
            self.has_measured_payloads |= has_payloads;
            let is_prompt = has_payloads && 2 * elapsed_ticks < self.compute_max_timeout();
            self.extra_request_count += usize::from(is_prompt);
        } else if has_payloads {
            self.duplicate_response_ticks = self.duplicate_response_ticks.max(self.response_ticks);
        }
        // The responses to later requests may have waited behind `piece`, and any may have waited behind
        // a duplicate. A repetition would only lengthen that queue.
        let due_tick = tick + self.compute_first_timeout();
        for later in &mut self.outstanding[index.unwrap_or(0)..] {
            let is_sent = later.due_tick > later.start_tick;
            if is_sent {
                later.due_tick = later.due_tick.max(due_tick);
            }
        }
        index.is_some()
    }

    /// Returns the requests to send now. A request is repeated at the same source, which recognizes
    /// a duplicate. The leader takes it over only if that source has failed.
    pub fn poll_due_requests(&mut self, tick: u64) -> Vec<(Option<Member>, PieceRequest)> {
        let (mut due, max_timeout_ticks) = (Vec::new(), self.compute_max_timeout());
        for own in self.outstanding.iter_mut().filter(|own| tick >= own.due_tick) {
            let is_overdue = tick - own.start_tick > 2 * self.response_ticks + PEER_TIMEOUT_TICKS;
            self.unreachable_sources.extend(own.source.take_if(|_| is_overdue));
            own.source.take_if(|source| {
                !self.sources.contains(source) || self.unreachable_sources.contains(source)
            });
            own.due_tick = tick + own.timeout_ticks;
            own.timeout_ticks = max_timeout_ticks.min(2 * own.timeout_ticks);
            due.push((own.source, own.request.clone()));
        }
        due
    }
}
