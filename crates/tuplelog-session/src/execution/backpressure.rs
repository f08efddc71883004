//! Attaches a [`Claim`] to the requests of a put that full shards refuse.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::call::NewTuple;
use tuplelog_protocol::claim::{Claim, Credit, Demand, DemandQuery, PutPart};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::Request;

use crate::checkpoint::schedule::{PRESSURE_RETAINED_BYTES, TRIM_DELAY};
use crate::context::{Context, Purpose};

/// What a take earns beyond its length, so that a result with a longer tag or one more field than
/// its task is still covered.
const TAKE_BONUS_BYTES: u64 = 32;

/// The put or `record` that is executing.
#[derive(Default)]
struct CurrentPut {
    length: u64,
    claim: Claim,
    first_refused_at: Option<Instant>,
    is_querying: bool,
}

#[derive(Default)]
pub(crate) struct Backpressure {
    /// The bytes of the last run of takes, less those that were put since.
    credit_bytes: u64,
    has_put_since_take: bool,
    /// Whether the process has ever taken a tuple.
    has_taken: bool,
    /// How much more may be put as overdue without waiting again. One put for each wait would drain
    /// small tuples too slowly.
    overdue_budget_bytes: u64,
    put: CurrentPut,
}

impl Backpressure {
    pub fn record_take(&mut self, length: usize) {
        if std::mem::take(&mut self.has_put_since_take) {
            self.credit_bytes = 0;
        }
        self.has_taken = true;
        self.credit_bytes += length as u64 + TAKE_BONUS_BYTES;
    }

    pub fn start_put(&mut self, length: u64) {
        let credit = match self.has_taken {
            false => Credit::None,
            true if length > self.credit_bytes => Credit::Partial,
            true => Credit::Full,
        };
        self.credit_bytes = self.credit_bytes.saturating_sub(length);
        self.has_put_since_take = true;
        self.start_step(length, credit);
    }

    /// The next checkpoint of the process frees a recorded value, so that is always covered.
    pub fn start_record(&mut self, length: u64) {
        self.start_step(length, Credit::Full);
    }

    fn start_step(&mut self, length: u64, credit: Credit) {
        let is_overdue = length < self.overdue_budget_bytes;
        self.overdue_budget_bytes = self.overdue_budget_bytes.saturating_sub(length);
        let claim = Claim { credit, demand: Demand::Backlog, is_overdue };
        self.put = CurrentPut { length, claim, ..CurrentPut::default() };
    }

    fn update_claim(&mut self, now: Instant) -> Claim {
        let put = &mut self.put;
        let first_refused_at = *put.first_refused_at.get_or_insert(now);
        if !put.claim.is_overdue && now >= first_refused_at + TRIM_DELAY {
            put.claim.is_overdue = true;
            self.overdue_budget_bytes = PRESSURE_RETAINED_BYTES.saturating_sub(put.length);
        }
        put.claim
    }
}

impl Context {
    /// Gives the current claim to the refused requests of the step. `uploading_tuples` are the
    /// tuples that wait for those requests, if they are chunks.
    pub fn claim_space(&mut self, uploading_tuples: &[(ShardId, NewTuple)]) {
        // The backoff of a refused chunk can be longer than the router remembers the pressure.
        let was_refused = self.backpressure.put.first_refused_at.is_some();
        if !was_refused && self.router.get_pressure(self.now) < Pressure::Full {
            return;
        }
        let refused_ids = self.list_step_requests_without_space();
        if refused_ids.is_empty() {
            return;
        }
        let claim = self.backpressure.update_claim(self.now);
        for id in refused_ids {
            self.router.update_request(self.now, id, |request| attach_claim(request, claim));
        }
        let could_gain = claim.credit != Credit::Full && claim.demand < Demand::Awaited;
        if could_gain && !uploading_tuples.is_empty() && !self.backpressure.put.is_querying {
            self.query_demand(uploading_tuples, claim.demand);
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
