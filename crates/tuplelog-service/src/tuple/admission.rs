//! Applies [`crate::admission`] to the puts of a tuple shard.

use tuplelog_protocol::call::Call;
use tuplelog_protocol::claim::{Claim, Demand, DemandQuery};
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::message::{BusyCause, Refusal};

use super::TupleService;
use crate::Leader;
use crate::admission::check_claim;

impl TupleService {
    pub(super) fn admit_put(
        &mut self,
        leader: &impl Leader<Self>,
        Call { header, operation }: &Call,
        mut claim: Claim,
    ) -> Result<(), Refusal> {
        let pressure = leader.pressure();
        if check_claim(pressure, u64::MAX, claim).is_err() {
            let keys = operation.get_new_tuples().iter().map(|tuple| &tuple.key);
            let demand = self.estimate_demand(leader, header.space, header.process, keys);
            claim.demand = claim.demand.max(demand);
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
