//! Attaches a [`Claim`] to the requests of a put that full shards refuse, and gets its permit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::call::NewTuple;
use tuplelog_protocol::chunk::StoreChunk;
use tuplelog_protocol::claim::{
    Claim, Credit, Demand, DemandQuery, PERMIT_DURATION, PermitRequest, PutPart,
};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{Sequence, ShardId};
use tuplelog_protocol::message::{BusyCause, Request};

use crate::checkpoint::schedule::{PRESSURE_RETAINED_BYTES, TRIM_DELAY};
use crate::context::{Context, Purpose, StepRequest};

/// What a take earns beyond its length, so that a result with a longer tag or one more field than
/// its task is still covered.
const TAKE_BONUS_BYTES: u64 = 32;
/// A shrinking put uses up this many pinned tuples for each of its own. That bounds what a process which
/// never checkpoints can add to depleted memory.
const SHRINK_FACTOR: usize = 4;
/// How many more tuples than it took a process may put without expanding. Peers that each put before they
/// take would otherwise wait for each other.
const SPARE_TUPLE_COUNT: usize = 64;
const PERMIT_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the time in which an overdue put gets the last room of the servers.
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_secs(20);

/// The put or `record` that is executing.
#[derive(Default)]
struct CurrentPut {
    length: u64,
    tuple_count: usize,
    /// Its part of `SPARE_TUPLE_COUNT`, if it becomes overdue.
    spare_count: usize,
    claim: Claim,
    first_refused_at: Option<Instant>,
    is_querying: bool,
    stored_bytes: u64,
    /// When its permit was last granted.
    permitted_at: Option<Instant>,
    /// Its unanswered request for a permit.
    permit_request: Option<PermitRequest>,
}

impl CurrentPut {
    fn get_claim(&self, now: Instant) -> Claim {
        let has_permit = self.permitted_at.is_some_and(|time| now < time + PERMIT_DURATION);
        let wait = self.first_refused_at.map_or(Duration::ZERO, |time| now - time);
        let waited_ms = u32::try_from(wait.as_millis()).unwrap_or(u32::MAX);
        Claim { has_permit, waited_ms, ..self.claim }
    }
}

#[derive(Default)]
pub(crate) struct Backpressure {
    /// The bytes of the last run of takes, less those that were put since.
    credit_bytes: u64,
    /// The same in tuples.
    credit_count: usize,
    /// The tuples that were taken since the last checkpoint, less those that overdue puts have used up. The next
    /// checkpoint frees their memory.
    pinned_count: usize,
    /// The part of `SPARE_TUPLE_COUNT` that overdue puts have used, and later takes have not returned.
    used_spare_count: usize,
    has_put_since_take: bool,
    /// Whether the process has ever taken a tuple.
    has_taken: bool,
    /// How much more may be put as overdue without waiting again. One put for each wait would drain
    /// small tuples too slowly.
    overdue_budget_bytes: u64,
    /// The time of the last [`Request::CheckPutQuota`] for a put that is still refused.
    quota_checked_at: Option<Instant>,
    put: CurrentPut,
}

impl Backpressure {
    pub fn record_take(&mut self, length: usize) {
        if std::mem::take(&mut self.has_put_since_take) {
            (self.credit_bytes, self.credit_count) = (0, 0);
        }
        self.has_taken = true;
        self.credit_bytes += length as u64 + TAKE_BONUS_BYTES;
        self.credit_count += 1;
        self.pinned_count += 1;
        self.used_spare_count = self.used_spare_count.saturating_sub(1);
    }

    pub fn record_checkpoint(&mut self) {
        self.pinned_count = 0;
    }

    pub fn start_put(&mut self, length: u64, tuple_count: usize) {
        let credit = match self.has_taken {
            false => Credit::None,
            true if length > self.credit_bytes => Credit::Partial,
            true => Credit::Full,
        };
        self.credit_bytes = self.credit_bytes.saturating_sub(length);
        self.has_put_since_take = true;
        self.start_step(length, tuple_count, credit);
        self.credit_count = self.credit_count.saturating_sub(tuple_count);
    }

    /// The next checkpoint of the process frees a recorded value, so that is always covered.
    pub fn start_record(&mut self, length: u64) {
        self.start_step(length, 1, Credit::Full);
        self.put.claim.is_expanding = false;
    }

    fn start_step(&mut self, length: u64, tuple_count: usize, credit: Credit) {
        let is_overdue = length < self.overdue_budget_bytes;
        self.overdue_budget_bytes = self.overdue_budget_bytes.saturating_sub(length);
        let is_covered = tuple_count <= self.credit_count.max(self.pinned_count);
        let is_expanding = !is_covered && self.used_spare_count + tuple_count > SPARE_TUPLE_COUNT;
        let spare_count = if is_covered || is_expanding { 0 } else { tuple_count };
        let is_shrinking = SHRINK_FACTOR * tuple_count <= self.pinned_count;
        let claim = Claim { credit, is_expanding, is_shrinking, ..Claim::default() };
        self.put = CurrentPut { length, tuple_count, spare_count, claim, ..CurrentPut::default() };
        if is_overdue {
            self.mark_overdue();
        }
    }

    fn mark_overdue(&mut self) {
        self.put.claim.is_overdue = true;
        self.used_spare_count += self.put.spare_count;
        let factor = if self.put.claim.is_shrinking { SHRINK_FACTOR } else { 1 };
        self.pinned_count = self.pinned_count.saturating_sub(factor * self.put.tuple_count);
    }

    /// Learns the progress of the chunks. See [`Claim::unstored_bytes`].
    pub fn record_upload(&mut self, stored_bytes: u64, unstored_bytes: u64) {
        (self.put.stored_bytes, self.put.claim.unstored_bytes) = (stored_bytes, unstored_bytes);
        if stored_bytes > 0 && self.put.claim.credit == Credit::None {
            self.put.claim.credit = Credit::Partial;
        }
    }

    pub fn record_permit(&mut self, now: Instant) {
        (self.put.permitted_at, self.put.permit_request) = (Some(now), None);
    }

    pub fn create_chunk_request(&self, store: StoreChunk, now: Instant) -> Request {
        match self.put.get_claim(now) {
            Claim { unstored_bytes: 0, .. } => Request::StoreChunk(store),
            claim => Request::ClaimedPut(claim, Box::new(PutPart::Chunk(store))),
        }
    }

    fn update_claim(&mut self, now: Instant) -> Claim {
        let put = &mut self.put;
        let first_refused_at = *put.first_refused_at.get_or_insert(now);
        if !put.claim.is_overdue && now >= first_refused_at + TRIM_DELAY {
            self.overdue_budget_bytes = PRESSURE_RETAINED_BYTES.saturating_sub(put.length);
            self.mark_overdue();
        }
        self.put.get_claim(now)
    }
}

impl Context {
    /// Gives the current claim to the refused requests of the step. `uploading_tuples` are the
    /// tuples that wait for those requests, if they are chunks.
    pub fn claim_space(&mut self, sequence: Sequence, uploading_tuples: &[(ShardId, NewTuple)]) {
        let put = &self.backpressure.put;
        let may_be_refused = put.first_refused_at.is_some() || put.claim.unstored_bytes > 0;
        if !may_be_refused && !self.router.may_have_refusal() {
            return;
        }
        let refusals = self.list_step_requests_without_space();
        let needs_permit = refusals.iter().any(|(_, cause)| *cause == BusyCause::NeedsPermit);
        if refusals.is_empty() {
            return self.update_permit_request(sequence, false);
        }
        let claim = self.backpressure.update_claim(self.now);
        for (id, _) in refusals {
            self.router.update_request(self.now, id, |request| attach_claim(request, claim));
        }
        let is_requesting = self.backpressure.put.permit_request.is_some();
        self.update_permit_request(sequence, needs_permit || is_requesting);
        let could_gain = claim.credit != Credit::Full && claim.demand < Demand::Awaited;
        if could_gain && !uploading_tuples.is_empty() && !self.backpressure.put.is_querying {
            self.query_demand(uploading_tuples, claim.demand);
        }
    }

    /// Asks whether a put that has long been refused can ever fit beside `pinned_bytes`, which only a
    /// checkpoint after it can free. If not, the refusal of that request fails the session.
    pub fn check_put_quota(&mut self, pinned_bytes: u64) {
        let is_stalled = pinned_bytes >= PRESSURE_RETAINED_BYTES
            && self.router.may_have_refusal()
            && self.list_step_requests_without_space().into_iter().any(|(id, _)| {
                let stall = self.router.get_stall(id);
                stall.is_some_and(|stall| self.now >= stall.since + QUOTA_CHECK_INTERVAL)
            });
        let is_outdated =
            |time: &mut Instant| !is_stalled || self.now >= *time + QUOTA_CHECK_INTERVAL;
        if self.backpressure.quota_checked_at.take_if(is_outdated).is_some() {
            self.cancel(|purpose| matches!(purpose, Purpose::QuotaCheck));
        }
        if is_stalled && self.backpressure.quota_checked_at.is_none() {
            self.backpressure.quota_checked_at = Some(self.now);
            let CurrentPut { length, stored_bytes, .. } = self.backpressure.put;
            // A put whose chunks are stored still needs room for its tuples.
            let request = Request::CheckPutQuota {
                length: (length - stored_bytes).max(1),
                pinned_bytes: pinned_bytes + stored_bytes,
            };
            self.send(ShardId::CONTROL, request, Purpose::QuotaCheck);
        }
    }

    /// Asks for a permit if one `is_needed`, and renews that of a put with chunks left to store.
    fn update_permit_request(&mut self, sequence: Sequence, is_needed: bool) {
        let put = &self.backpressure.put;
        let claim = put.get_claim(self.now);
        let is_due = match put.permitted_at.filter(|_| claim.has_permit) {
            Some(time) => claim.unstored_bytes > 0 && self.now >= time + PERMIT_RENEWAL_INTERVAL,
            None => is_needed,
        };
        // A put of one part needs a permit only as overdue, by a demand that its shard may know alone.
        let pressure_limit = match claim.unstored_bytes {
            0 => Pressure::Depleted,
            _ => Claim { has_permit: false, ..claim }.get_pressure_limit(),
        };
        let length = put.length - put.stored_bytes;
        let request = PermitRequest { process: self.process, sequence, length, pressure_limit };
        if !is_due {
            self.cancel_permit_request();
        } else if put.permit_request != Some(request) {
            self.cancel_permit_request();
            self.backpressure.put.permit_request = Some(request);
            let purpose = Purpose::Step(StepRequest::Permit);
            self.send(ShardId::CONTROL, Request::PermitPut(request), purpose);
        }
    }

    pub fn cancel_permit_request(&mut self) {
        if self.backpressure.put.permit_request.take().is_some() {
            self.cancel(|purpose| matches!(purpose, Purpose::Step(StepRequest::Permit)));
        }
    }

    fn query_demand(&mut self, tuples: &[(ShardId, NewTuple)], known_demand: Demand) {
        self.backpressure.put.is_querying = true;
        let mut tuples_by_shard = BTreeMap::<_, Vec<_>>::new();
        for (shard, NewTuple { key, body }) in tuples {
            let tuples = tuples_by_shard.entry(*shard).or_default();
            tuples.push((key.clone(), body.get_length() as u32));
        }
        let Self { space, process, .. } = *self;
        for (shard, tuples) in tuples_by_shard {
            let query = DemandQuery { space, process, tuples, known_demand };
            self.send(shard, Request::QueryDemand(query), Purpose::DemandQuery);
        }
    }

    pub fn handle_demand(&mut self, demand: Demand) {
        self.backpressure.put.claim.demand = demand;
        self.cancel_demand_queries();
    }

    pub fn cancel_demand_queries(&mut self) {
        if std::mem::take(&mut self.backpressure.put.is_querying) {
            self.cancel(|purpose| matches!(purpose, Purpose::DemandQuery));
        }
    }
}

fn attach_claim(request: &mut Request, claim: Claim) {
    let part = match request {
        Request::ClaimedPut(old_claim, _) => return *old_claim = claim,
        Request::Call(call) if call.operation.adds_payload() => PutPart::Call(call.clone()),
        Request::StoreChunk(store) => PutPart::Chunk(store.clone()),
        _ => return,
    };
    *request = Request::ClaimedPut(claim, Box::new(part));
}
