//! Applies [`crate::admission`] to the puts of a tuple shard.

use std::time::{Duration, Instant};

use tuplelog_protocol::call::Call;
use tuplelog_protocol::claim::{Claim, Demand, DemandQuery};
use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::TupleService;
use crate::Leader;
use crate::admission::check_claim;

/// If no tuple is taken for this long, the processes that pin memory may all be blocked.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// With more live tuples than this for each determinant row, their checkpoints would free too little.
const MAX_TUPLES_PER_ROW: u64 = 8;

/// Keeps the memory above `Exhausted` for the later stages of a pipeline, whose puts precede their next takes.
#[derive(Debug, Default)]
pub(super) struct ExpansionLimit {
    /// The removed bytes of the shard, and when a limited put first saw that value.
    last_removal: Option<(u64, Instant)>,
}

impl ExpansionLimit {
    /// Returns whether an expanding put must wait until a call needs one of its tuples.
    fn is_limited(&mut self, leader: &impl Leader<TupleService>) -> bool {
        if leader.get_shard_memory_pressure() < Pressure::Exhausted {
            self.last_removal = None;
            return false;
        }
        let (state, now) = (leader.state(), leader.now());
        self.last_removal.take_if(|(removed_bytes, _)| *removed_bytes != state.removed_bytes());
        let (_, removed_at) = *self.last_removal.get_or_insert((state.removed_bytes(), now));
        // Blocked consumers cannot checkpoint, and may await a tuple that follows this put.
        now < removed_at + DEADLOCK_TIMEOUT
            || state.get_statistics().tuple_count
                >= MAX_TUPLES_PER_ROW * state.count_all_determinant_rows()
    }
}

impl TupleService {
    pub(super) fn admit_put(
        &mut self,
        leader: &impl Leader<Self>,
        Call { header, operation }: &Call,
        mut claim: Claim,
    ) -> Result<(), Refusal> {
        let pressure = leader.pressure();
        let needs_consumer = claim.is_expanding && self.expansion.is_limited(leader);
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
