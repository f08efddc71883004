//! The receiving side of a catch-up: rounds of payloads, and then a snapshot.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{Digest, LogIndex, PayloadId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{PayloadInfo, SnapshotSource};

use super::requests::Requests;
use super::{
    Invitation, MAX_PIECE_PAYLOAD_COUNT, Offer, PEER_TIMEOUT_TICKS, Piece, PieceRequest,
    REPEAT_INTERVAL_TICKS, SnapshotHeader,
};
use crate::config::count_ticks;
use crate::context::{Address, Resources};
use crate::job::Computed;
use crate::message::{Body, LogPosition};

/// An import that gets no invitation or offer for this long is discarded.
const EXPIRY_TICKS: u64 = count_ticks(60_000);
/// After a failure. It exceeds the timeout of an export, so that the leader releases its pin.
const RETRY_TICKS: u64 = PEER_TIMEOUT_TICKS + count_ticks(1_000);
/// The number of pieces that go into one file.
const WRITE_PIECE_COUNT: usize = 8;
/// No more payloads are requested while this many files are being written.
const MAX_WRITE_COUNT: usize = 2;
/// The most payloads that one step discards, which bounds its duration.
const DISCARD_BUDGET: usize = 16_384;
/// A round is the last if it copied at most this many times one piece plus its list of payloads.
/// The snapshot repeats that list, so a further round would shorten its pin by little.
const LAST_ROUND_FACTOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The next pass waits for the writes of the last, so that it copies nothing twice.
    Starting,
    Receiving,
    /// The import has asked for a snapshot.
    Waiting,
    Staging,
    Staged,
}

/// What an import needs from its replica.
pub(crate) enum ImportStatus<M> {
    Pending,
    /// The snapshot is durable, and can be installed.
    Complete(SnapshotHeader, M),
    /// The leader has lost interest, and the import should be discarded.
    Expired,
}

/// One pass over a list of payloads: a round, or that of a snapshot.
#[derive(Default)]
struct Pass {
    /// Where the list continues, if it has not ended and is not requested.
    list_start: Option<PayloadId>,
    /// The ids between the listed ones, as far as their payloads are not yet discarded.
    released_ranges: VecDeque<Range<PayloadId>>,
    /// Listed, not on disk and not requested.
    missing: VecDeque<PayloadInfo>,
    state_bytes: Vec<u8>,
    listed_bytes: usize,
    copied_bytes: usize,
    lacks_capacity: bool,
}

/// A catch-up. The state and the log of the replica are unchanged until all of it is durable.
pub(crate) struct Import<M> {
    follower: Address,
    /// The end of the log of the replica when the import began.
    pub log_end: LogPosition,
    leader: Member,
    /// As in the last invitation.
    pub leader_memory_bytes: u64,
    /// While this is set, it requests no further payloads.
    pub is_paused: bool,
    /// The tick of the last invitation or offer.
    heard_tick: u64,
    /// The tick of the last invitation for which the host had no slot.
    queued_tick: u64,
    /// After a failure, invitations and offers are ignored until this tick.
    retry_tick: u64,
    /// Present after the rounds.
    offer: Option<Offer>,
    phase: Phase,
    pass: Pass,
    last_round_bytes: usize,
    has_requested_snapshot: bool,
    requests: Requests,
    unwritten: Vec<(PayloadId, Bytes)>,
    unwritten_bytes: usize,
    write_count: usize,
    state: Option<M>,
}

impl<M: StateMachine> Import<M> {
    pub fn new(follower: Address, log_end: LogPosition, leader: Member, tick: u64) -> Self {
        Self {
            follower,
            log_end,
            leader,
            leader_memory_bytes: u64::MAX,
            is_paused: false,
            heard_tick: tick,
            queued_tick: tick,
            retry_tick: tick,
            offer: None,
            phase: Phase::Waiting,
            pass: Pass::default(),
            last_round_bytes: usize::MAX,
            has_requested_snapshot: false,
            requests: Requests::default(),
            unwritten: Vec::new(),
            unwritten_bytes: 0,
            write_count: 0,
            state: None,
        }
    }

    pub fn get_header(&self) -> Option<&SnapshotHeader> {
        self.offer.as_ref().map(|offer| &offer.header)
    }

    /// Returns the index of the snapshot, or `None` during the rounds.
    pub fn get_index(&self) -> Option<u64> {
        self.get_header().map(|header| header.index)
    }

    pub fn is_suspended(&self, tick: u64) -> bool {
        tick < self.retry_tick
    }

    /// Keeps what the import has copied while it waits for a slot.
    pub fn postpone_expiry(&mut self, tick: u64) {
        self.queued_tick = tick;
    }

    /// Starts a round unless one is running. A leader invites only while it offers nothing, so an
    /// invitation soon after an offer is a delayed one.
    pub fn handle_invitation(&mut self, tick: u64, leader: Member, invitation: Invitation) {
        let is_delayed = self.offer.is_some() && tick - self.heard_tick < 2 * REPEAT_INTERVAL_TICKS;
        if is_delayed || matches!(self.phase, Phase::Staging | Phase::Staged) {
            return;
        }
        self.requests.update_sources(tick, [self.leader, leader], invitation.sources);
        (self.leader, self.heard_tick) = (leader, tick);
        self.leader_memory_bytes = invitation.memory_bytes;
        if self.phase == Phase::Waiting || self.offer.is_some() {
            self.end_pass(None);
        }
    }

    /// Returns whether the import works on `offer`. It does not before it has run its rounds, or if
    /// the offer is a delayed one. A new leader may offer a lower index.
    pub fn handle_offer(&mut self, tick: u64, leader: Member, offer: Offer) -> bool {
        let get_order = |offer: &Offer| (offer.leader_term, offer.header.index);
        match &self.offer {
            _ if !self.has_requested_snapshot => return false,
            Some(own) if get_order(own) > get_order(&offer) => return false,
            Some(own) if own.header == offer.header && own.state_digest == offer.state_digest => {
                self.offer = Some(offer);
            }
            _ => self.end_pass(Some(offer)),
        }
        (self.leader, self.heard_tick) = (leader, tick);
        self.requests.sources.clear();
        true
    }

    fn end_pass(&mut self, next_offer: Option<Offer>) {
        (self.offer, self.phase, self.state) = (next_offer, Phase::Starting, None);
        self.pass = Pass::default();
        self.requests.clear();
    }

    /// Suspends the import. It keeps the payloads that it has written.
    pub fn handle_failure(&mut self, resources: &mut Resources) {
        let shard = self.follower.shard;
        tracing::warn!(%shard, "cannot import a snapshot; retrying");
        resources.store.begin_prefetch(shard);
        resources.import_slots.release_slot(shard);
        *self = Self {
            retry_tick: resources.tick + RETRY_TICKS,
            ..Self::new(self.follower, self.log_end, self.leader, resources.tick)
        };
    }

    pub fn handle_piece(&mut self, resources: &mut Resources, piece: Piece) {
        let expected_digest = self.offer.as_ref().map(|offer| offer.state_digest);
        if matches!(piece, Piece::State { digest, .. } if Some(digest) != expected_digest)
            || !self.requests.complete_request(resources.tick, &piece)
        {
            return;
        }
        let (pass, length) = (&mut self.pass, piece.get_length());
        match piece {
            Piece::State { bytes, .. } => {
                pass.state_bytes.extend_from_slice(&bytes.0);
                self.request_state(resources.tick);
            }
            Piece::List { start, payloads } => {
                let starts =
                    payloads.iter().map(|payload| PayloadId(payload.id.0.saturating_add(1)));
                let ranges = [start].into_iter().chain(starts).zip(&payloads);
                let ranges = ranges.map(|(start, next)| start..next.id);
                pass.released_ranges.extend(ranges.filter(|range| !range.is_empty()));
                pass.list_start =
                    payloads.last().and_then(|last| last.id.0.checked_add(1)).map(PayloadId);
                pass.missing.extend(resources.store.adopt_payloads(self.follower.shard, &payloads));
                pass.listed_bytes += length;
            }
            // The leader cannot read a pinned payload. If that has been released, it cannot be
            // repaired, but the next snapshot no longer includes it.
            Piece::Payloads(payloads)
                if self.offer.is_some() && payloads.iter().any(|(_, bytes)| bytes.is_none()) =>
            {
                self.handle_failure(resources);
            }
            Piece::Payloads(payloads) => {
                let present = payloads.into_iter().filter_map(|(id, bytes)| Some((id, bytes?.0)));
                self.unwritten.extend(present);
                self.unwritten_bytes += length;
                pass.copied_bytes += length;
            }
        }
    }

    pub fn handle_payloads_imported(&mut self) {
        self.write_count -= 1;
    }

    pub fn handle_staged(&mut self) {
        if self.phase == Phase::Staging {
            self.phase = Phase::Staged;
        }
    }

    pub fn handle_restored(&mut self, state: M) {
        self.state = Some(state);
    }

    /// Requests and writes what is due. With `is_refusing_data` it only frees payloads.
    pub fn advance(
        &mut self,
        resources: &mut Resources,
        is_refusing_data: bool,
    ) -> ImportStatus<M> {
        let silent_ticks = resources.tick - self.heard_tick;
        if silent_ticks.min(resources.tick - self.queued_tick) > EXPIRY_TICKS {
            return ImportStatus::Expired;
        }
        self.discard_released_payloads(resources);
        if self.pass.released_ranges.is_empty() && silent_ticks < PEER_TIMEOUT_TICKS {
            self.skip_payloads_without_capacity(resources, is_refusing_data);
            self.copy_payloads(resources);
        }
        let state = self.state.take_if(|_| self.phase == Phase::Staged);
        (state.zip(self.get_header())).map_or(ImportStatus::Pending, |(state, header)| {
            ImportStatus::Complete(header.clone(), state)
        })
    }

    /// Frees the old payloads of the replica before the new ones arrive, since a disk may not hold
    /// both. Ids only increase, so a committed entry has released every unlisted id below a listed
    /// one. No client needs those, and the replica applies that entry before it can serve as leader.
    fn discard_released_payloads(&mut self, resources: &mut Resources) {
        let mut budget = DISCARD_BUDGET;
        while let Some(ids) = self.pass.released_ranges.front() {
            budget -= resources.store.discard_payloads(self.follower.shard, ids.clone(), budget);
            if budget == 0 {
                return;
            }
            self.pass.released_ranges.pop_front();
        }
    }

    /// The pass still continues to the end of the list, which may free the capacity for the next.
    fn skip_payloads_without_capacity(&mut self, resources: &Resources, is_refusing_data: bool) {
        let unwritten_bytes = self.unwritten_bytes as u64;
        self.pass.lacks_capacity |= is_refusing_data && !self.pass.missing.is_empty()
            || unwritten_bytes > 0 && !resources.store.has_capacity_for_import(unwritten_bytes);
        if self.pass.lacks_capacity {
            self.pass.missing.clear();
            self.unwritten.clear();
            self.unwritten_bytes = 0;
        }
    }

    fn copy_payloads(&mut self, resources: &mut Resources) {
        if self.phase == Phase::Starting && self.unwritten.is_empty() && self.write_count == 0 {
            self.begin_pass(resources);
        }
        let piece_bytes = resources.config.transfer_piece_bytes;
        self.request_payloads(resources.tick, piece_bytes);
        for (source, request) in self.requests.poll_due_requests(resources.tick) {
            let body = Body::PieceRequest { index: self.get_index(), request };
            resources.send_message(self.follower, source.unwrap_or(self.leader), body);
        }
        let is_complete = self.requests.is_empty() && self.pass.missing.is_empty();
        if !self.unwritten.is_empty()
            && (is_complete || self.unwritten_bytes >= WRITE_PIECE_COUNT * piece_bytes)
        {
            let payloads = std::mem::take(&mut self.unwritten);
            resources.store.import_payloads(self.follower.shard, payloads);
            self.unwritten_bytes = 0;
            self.write_count += 1;
        }
        if is_complete && self.phase == Phase::Receiving {
            match self.offer.clone() {
                _ if self.pass.lacks_capacity => self.handle_failure(resources),
                Some(offer) => self.stage_snapshot(resources, offer),
                None => self.end_round(resources),
            }
        }
    }

    fn begin_pass(&mut self, resources: &mut Resources) {
        match self.offer {
            Some(_) => resources.store.begin_import(self.follower.shard),
            None => resources.store.begin_prefetch(self.follower.shard),
        }
        (self.phase, self.pass.list_start) = (Phase::Receiving, Some(PayloadId(0)));
        self.request_state(resources.tick);
    }

    /// Rounds that stop shrinking by a quarter copy payloads that are released as fast, so they end
    /// too.
    fn end_round(&mut self, resources: &mut Resources) {
        let Pass { listed_bytes, copied_bytes, .. } = self.pass;
        tracing::debug!(shard = %self.follower.shard, copied_bytes, "a round of a catch-up ends");
        let small_bytes =
            LAST_ROUND_FACTOR * (resources.config.transfer_piece_bytes + listed_bytes);
        let last_round_bytes = std::mem::replace(&mut self.last_round_bytes, copied_bytes);
        if copied_bytes > small_bytes && copied_bytes < last_round_bytes / 4 * 3 {
            return self.end_pass(None);
        }
        (self.phase, self.has_requested_snapshot) = (Phase::Waiting, true);
        resources.send_message(self.follower, self.leader, Body::SnapshotRequest);
    }

    fn request_state(&mut self, tick: u64) {
        let offset = self.pass.state_bytes.len() as u64;
        if self.offer.as_ref().is_some_and(|offer| offset < offer.state_length) {
            self.requests.push_request(tick, None, PieceRequest::State { offset });
        }
    }

    fn request_payloads(&mut self, tick: u64, piece_bytes: usize) {
        let Pass { list_start, missing, .. } = &mut self.pass;
        if let Some(start) = list_start.take_if(|_| missing.len() < MAX_PIECE_PAYLOAD_COUNT) {
            self.requests.push_request(tick, None, PieceRequest::List { start });
        }
        while !missing.is_empty()
            && !self.is_paused
            && self.write_count < MAX_WRITE_COUNT
            && let Some(source) = self.requests.find_free_source()
        {
            let (mut ids, mut length) = (Vec::new(), 0);
            while length < piece_bytes
                && ids.len() < MAX_PIECE_PAYLOAD_COUNT
                && let Some(payload) = missing.pop_front()
            {
                ids.push(payload.id);
                length += payload.length as usize;
            }
            self.requests.push_request(tick, source, PieceRequest::Payloads(ids));
        }
    }

    /// Writes the state, and at the same time rebuilds the state machine from it.
    fn stage_snapshot(&mut self, resources: &mut Resources, offer: Offer) {
        self.phase = Phase::Staging;
        let (shard, index, digest) = (self.follower.shard, offer.header.index, offer.state_digest);
        let bytes = Bytes::from(std::mem::take(&mut self.pass.state_bytes));
        let written_bytes = bytes.clone();
        let source = SnapshotSource {
            index: LogIndex(index),
            term: Term(offer.header.term),
            metadata: codec::encode(&offer.header.membership),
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
