//! Applies [`crate::admission`] to the puts of a tuple shard.

use std::time::{Duration, Instant};

use tuplelog_protocol::call::Call;
use tuplelog_protocol::claim::{Claim, Demand, DemandQuery, PutPart, PutProbe, sum_inline_bytes};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{ProcessId, ShardKind, SpaceId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_state::session::Delivery;

use super::TupleService;
use crate::Leader;
use crate::admission::{PutAttempt, check_claim};
use crate::validation::{refuse_wrong_shard, validate_call};

/// If no tuple is taken for this long, the processes that pin memory may all be blocked.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// With more live tuples than this for each determinant row, their checkpoints would free too little.
const MAX_TUPLES_PER_ROW: u64 = 8;
/// A shard may then grow by this fraction, which is about a quarter of what lies between `Exhausted` and `Depleted`.
const GROWTH_DIVISOR: u64 = 32;

/// Keeps the memory above `Exhausted` for the later stages of a pipeline, whose puts precede their next takes.
#[derive(Debug, Default)]
pub(super) struct ExpansionLimit {
    /// The removed bytes of the shard, and when a limited put first saw that value.
    last_removal: Option<(u64, Instant)>,
    /// The live tuples at the first limited put since the memory became exhausted.
    initial_tuple_count: Option<u64>,
}

impl ExpansionLimit {
    /// Returns whether the put with `claim` must wait until a call needs one of its tuples.
    fn is_limited(&mut self, leader: &impl Leader<TupleService>, claim: Claim) -> bool {
        if !claim.is_expanding && self.last_removal.is_none() {
            return false;
        }
        if leader.get_shard_memory_pressure() < Pressure::Exhausted {
            *self = Self::default();
            return false;
        }
        let (state, now) = (leader.state(), leader.now());
        self.last_removal.take_if(|(removed_bytes, _)| *removed_bytes != state.removed_bytes());
        let (_, removed_at) = *self.last_removal.get_or_insert((state.removed_bytes(), now));
        let (tuple_count, row_count) =
            (state.get_statistics().tuple_count, state.count_all_determinant_rows());
        let initial_count = *self.initial_tuple_count.get_or_insert(tuple_count);
        // Blocked consumers cannot checkpoint, and may await a tuple that follows this put.
        let is_exempt = now >= removed_at + DEADLOCK_TIMEOUT
            && tuple_count < MAX_TUPLES_PER_ROW * row_count
            && tuple_count <= initial_count + (initial_count + row_count) / GROWTH_DIVISOR;
        claim.is_expanding && !is_exempt
    }
}

impl TupleService {
    /// The takes of a refused exchange have no waiters, so they count as polls. Otherwise exchanges that
    /// await each other would all be refused.
    pub(super) fn admit_put(
        &mut self,
        leader: &impl Leader<Self>,
        call: &Call,
        claim: Claim,
    ) -> Result<(), Refusal> {
        let (header, length) = (call.header, sum_inline_bytes(call));
        let attempt = PutAttempt { header, claim, length, is_probe: false };
        self.admit_in_order(leader, call, attempt).inspect_err(|_| {
            for selector in call.operation.get_selectors() {
                self.demand.record_missed_poll(leader.now(), call.header.space, &selector.template);
            }
        })
    }

    pub(super) fn check_probe(
        &mut self,
        leader: &impl Leader<Self>,
        probe: PutProbe,
    ) -> Result<(), Refusal> {
        let PutProbe { claim, part: PutPart::Call(call), length } = probe else {
            return Err(refuse_wrong_shard(ShardKind::Tuple));
        };
        validate_call(&call)?;
        if leader.state().sessions().check_call(&call.header)? == Delivery::Repeated {
            return Ok(());
        }
        let attempt = PutAttempt { header: call.header, claim, length, is_probe: true };
        self.admit_in_order(leader, &call, attempt)
    }

    fn admit_in_order(
        &mut self,
        leader: &impl Leader<Self>,
        call: &Call,
        attempt: PutAttempt,
    ) -> Result<(), Refusal> {
        let (now, pressure) = (leader.now(), leader.pressure());
        let adjusted_pressure = self.refused_puts.adjust_pressure(now, pressure, &attempt);
        let result = self.check_put(leader, call, attempt.claim, adjusted_pressure);
        self.refused_puts.record_result(now, pressure, &attempt, &result);
        result
    }

    fn check_put(
        &mut self,
        leader: &impl Leader<Self>,
        Call { header, operation }: &Call,
        mut claim: Claim,
        pressure: Pressure,
    ) -> Result<(), Refusal> {
        // Takes deplete memory too, and only a checkpoint after this put frees theirs. It still needs
        // a permit, which protects the disk.
        let pressure =
            match claim.is_shrinking && leader.get_shard_memory_pressure() == Pressure::Depleted {
                true => Pressure::Exhausted,
                false => pressure,
            };
        let needs_consumer = self.expansion.is_limited(leader, claim);
        if needs_consumer || check_claim(pressure, u64::MAX, claim).is_err() {
            let keys = operation.get_new_tuples().iter().map(|tuple| &tuple.key);
            let demand = self.estimate_demand(leader, header.space, header.process, keys);
            claim.demand = claim.demand.max(demand);
            if needs_consumer && claim.demand < Demand::Awaited {
                return Err(Refusal::Busy(BusyCause::Full));
            }
            check_claim(pressure, u64::MAX, claim)?;
        }
        self.demand.finish_upload(header.process);
        Ok(())
    }

    pub(super) fn answer_demand_query(
        &mut self,
        leader: &impl Leader<Self>,
        query: &DemandQuery,
    ) -> Result<Demand, Refusal> {
        let keys = query.tuples.iter().map(|(key, _)| key);
        let demand = self.estimate_demand(leader, query.space, query.process, keys);
        if demand <= query.known_demand {
            return Err(Refusal::Busy(BusyCause::Full));
        }
        self.demand.start_upload(leader.now(), query);
        Ok(demand)
    }

    fn estimate_demand<'a>(
        &mut self,
        leader: &impl Leader<Self>,
        space: SpaceId,
        process: ProcessId,
        keys: impl Iterator<Item = &'a TupleKey>,
    ) -> Demand {
        let state = leader.state();
        let is_watched = |key: &_| self.watches.is_awaited(state, space, key);
        self.demand.estimate_demand(leader.now(), state, (space, process), keys, is_watched)
    }
}
