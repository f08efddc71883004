//! The receiving side of a transfer.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, LogIndex, PayloadId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{PayloadInfo, SnapshotSource};

use super::{MAX_PIECE_PAYLOAD_COUNT, Offer, PAYLOAD_WINDOW, Piece, PieceRequest, SnapshotHeader};
use crate::config::count_ticks;
use crate::context::{Address, Resources};
use crate::job::Computed;
use crate::message::Body;

/// The timeout of a request doubles between these, so that a slow link carries few duplicates.
const MIN_REQUEST_TIMEOUT_TICKS: u64 = count_ticks(250);
const MAX_REQUEST_TIMEOUT_TICKS: u64 = count_ticks(4_000);
/// An import that gets no offer for this long is discarded.
const OFFER_TIMEOUT_TICKS: u64 = count_ticks(60_000);
/// The number of pieces that go into one file.
const WRITE_PIECE_COUNT: usize = 8;
/// No more payloads are requested while this many files are being written.
const MAX_WRITE_COUNT: usize = 2;
/// The most payloads that one step discards, which bounds its duration.
const DISCARD_BUDGET: usize = 16_384;

struct Outstanding {
    request: PieceRequest,
    due_tick: u64,
    timeout_ticks: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Receiving,
    Staging,
    Staged,
}

/// A snapshot that is being received. The state and the log of the replica are unchanged until all
/// of it is durable.
pub(crate) struct Import<M> {
    follower: Address,
    leader: Member,
    offer: Offer,
    offer_tick: u64,
    phase: Phase,
    outstanding: Vec<Outstanding>,
    state_bytes: Vec<u8>,
    /// Where the list continues, if it has not ended and is not requested.
    list_start: Option<PayloadId>,
    /// The ids between the listed ones, as far as their payloads are not yet discarded.
    released_ranges: VecDeque<Range<PayloadId>>,
    /// Listed, not on disk and not requested.
    missing: VecDeque<PayloadInfo>,
    unwritten: Vec<(PayloadId, Bytes)>,
    unwritten_bytes: usize,
    write_count: usize,
    state: Option<M>,
}

impl<M: StateMachine> Import<M> {
    /// Supersedes any earlier import of the replica, and reuses the payloads that it wrote.
    pub fn begin(
        resources: &mut Resources,
        follower: Address,
        leader: Member,
        offer: Offer,
    ) -> Self {
        resources.store.begin_import(follower.shard);
        let mut import = Self {
            follower,
            leader,
            offer,
            offer_tick: resources.tick,
            phase: Phase::Receiving,
            outstanding: Vec::new(),
            state_bytes: Vec::new(),
            list_start: Some(PayloadId(0)),
            released_ranges: VecDeque::new(),
            missing: VecDeque::new(),
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            write_count: 0,
            state: None,
        };
        import.request_state();
        import
    }

    pub fn get_header(&self) -> &SnapshotHeader {
        &self.offer.header
    }

    /// Returns whether `offer` is a delayed one. A new leader may offer a lower index.
    pub fn supersedes(&self, offer: &Offer) -> bool {
        (self.offer.leader_term, self.offer.header.index) > (offer.leader_term, offer.header.index)
    }

    pub fn has_expired(&self, tick: u64) -> bool {
        tick - self.offer_tick > OFFER_TIMEOUT_TICKS
    }

    /// Continues from `leader` and returns true, unless `offer` is for another snapshot.
    pub fn resume(&mut self, tick: u64, leader: Member, offer: &Offer) -> bool {
        let is_same =
            offer.header == self.offer.header && offer.state_digest == self.offer.state_digest;
        if is_same {
            (self.leader, self.offer_tick) = (leader, tick);
            self.offer.leader_term = offer.leader_term;
        }
        is_same
    }

    pub fn handle_piece(&mut self, resources: &mut Resources, piece: Piece) {
        if matches!(piece, Piece::State { digest, .. } if digest != self.offer.state_digest) {
            return;
        }
        let is_answered = |outstanding: &Outstanding| piece.is_response_to(&outstanding.request);
        let Some(index) = self.outstanding.iter().position(is_answered) else { return };
        self.outstanding.remove(index);
        let length = piece.get_length();
        match piece {
            Piece::State { bytes, .. } => {
                self.state_bytes.extend_from_slice(&bytes.0);
                self.request_state();
            }
            Piece::List { start, payloads } => {
                let starts =
                    payloads.iter().map(|payload| PayloadId(payload.id.0.saturating_add(1)));
                let ranges = [start].into_iter().chain(starts).zip(&payloads);
                let ranges = ranges.map(|(start, next)| start..next.id);
                self.released_ranges.extend(ranges.filter(|range| !range.is_empty()));
                self.list_start =
                    payloads.last().and_then(|last| last.id.0.checked_add(1)).map(PayloadId);
                self.missing.extend(resources.store.adopt_payloads(self.follower.shard, &payloads));
            }
            Piece::Payloads(payloads) => {
                self.unwritten.extend(payloads.into_iter().map(|(id, bytes)| (id, bytes.0)));
                self.unwritten_bytes += length;
            }
        }
    }

    pub fn handle_payloads_imported(&mut self) {
        self.write_count -= 1;
    }

    pub fn handle_staged(&mut self) {
        self.phase = Phase::Staged;
    }

    pub fn handle_restored(&mut self, state: M) {
        self.state = Some(state);
    }

    /// Returns whether the payloads that it has received no longer fit on the disk.
    pub fn lacks_room(&self, resources: &Resources) -> bool {
        self.unwritten_bytes > 0
            && self.released_ranges.is_empty()
            && !resources.store.has_room_for_import(self.unwritten_bytes as u64)
    }

    /// Requests and writes what is due. Returns the state once the snapshot can be installed.
    pub fn advance(&mut self, resources: &mut Resources) -> Option<M> {
        if self.phase == Phase::Receiving {
            self.receive_pieces(resources);
        }
        self.state.take_if(|_| self.phase == Phase::Staged)
    }

    /// Frees the old payloads of the replica before the new ones arrive, since a disk may not hold
    /// both. Ids only increase, so a committed entry has released every unlisted id below a listed
    /// one. No client needs those, and the replica applies that entry before it can serve as leader.
    fn discard_released_payloads(&mut self, resources: &mut Resources) {
        let mut budget = DISCARD_BUDGET;
        while let Some(ids) = self.released_ranges.front() {
            budget -= resources.store.discard_payloads(self.follower.shard, ids.clone(), budget);
            if budget == 0 {
                return;
            }
            self.released_ranges.pop_front();
        }
    }

    fn receive_pieces(&mut self, resources: &mut Resources) {
        self.discard_released_payloads(resources);
        if !self.released_ranges.is_empty() || self.lacks_room(resources) {
            return;
        }
        let piece_bytes = resources.config.transfer_piece_bytes;
        self.request_payloads(piece_bytes);
        self.send_due_requests(resources);
        let is_complete = self.outstanding.is_empty() && self.missing.is_empty();
        if !self.unwritten.is_empty()
            && (is_complete || self.unwritten_bytes >= WRITE_PIECE_COUNT * piece_bytes)
        {
            let payloads = std::mem::take(&mut self.unwritten);
            resources.store.import_payloads(self.follower.shard, payloads);
            self.unwritten_bytes = 0;
            self.write_count += 1;
        }
        if is_complete {
            self.stage_snapshot(resources);
        }
    }

    fn push_request(&mut self, request: PieceRequest) {
        let timeout_ticks = MIN_REQUEST_TIMEOUT_TICKS;
        self.outstanding.push(Outstanding { request, due_tick: 0, timeout_ticks });
    }

    fn request_state(&mut self) {
        let offset = self.state_bytes.len() as u64;
        if offset < self.offer.state_length {
            self.push_request(PieceRequest::State { offset });
        }
    }

    fn request_payloads(&mut self, piece_bytes: usize) {
        if self.missing.len() < MAX_PIECE_PAYLOAD_COUNT
            && let Some(start) = self.list_start.take()
        {
            self.push_request(PieceRequest::List { start });
        }
        while !self.missing.is_empty()
            && self.outstanding.len() < PAYLOAD_WINDOW
            && self.write_count < MAX_WRITE_COUNT
        {
            let (mut ids, mut length) = (Vec::new(), 0);
            while length < piece_bytes
                && ids.len() < MAX_PIECE_PAYLOAD_COUNT
                && let Some(payload) = self.missing.pop_front()
            {
                ids.push(payload.id);
                length += payload.length as usize;
            }
            self.push_request(PieceRequest::Payloads(ids));
        }
    }

    fn send_due_requests(&mut self, resources: &mut Resources) {
        let (tick, index) = (resources.tick, self.offer.header.index);
        for outstanding in self.outstanding.iter_mut().filter(|other| tick >= other.due_tick) {
            outstanding.due_tick = tick + outstanding.timeout_ticks;
            outstanding.timeout_ticks =
                MAX_REQUEST_TIMEOUT_TICKS.min(2 * outstanding.timeout_ticks);
            let body = Body::PieceRequest { index, request: outstanding.request.clone() };
            resources.send_message(self.follower, self.leader, body);
        }
    }

    /// Writes the state, and at the same time rebuilds the state machine from it.
    fn stage_snapshot(&mut self, resources: &mut Resources) {
        self.phase = Phase::Staging;
        let (shard, header) = (self.follower.shard, &self.offer.header);
        let (index, digest) = (header.index, self.offer.state_digest);
        let bytes = Bytes::from(std::mem::take(&mut self.state_bytes));
        let written_bytes = bytes.clone();
        let source = SnapshotSource {
            index: LogIndex(index),
            term: Term(header.term),
            metadata: codec::encode(&header.membership),
            writer: Box::new(move |writer| writer.write_all(&written_bytes)),
        };
        resources.store.stage_snapshot(shard, source);
        let restore = move || {
            if Digest::compute(&bytes) != digest {
                return Ok(Computed::Restored { index, state: None });
            }
            Ok(Computed::Restored { index, state: Some(Box::new(M::restore_snapshot(&bytes)?)) })
        };
        resources.computations.push_back((shard, Box::new(restore)));
    }
}
