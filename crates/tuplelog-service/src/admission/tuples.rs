//! What the calls of a tuple shard need.

use tuplelog_protocol::admission::{
    CapacityRequest, Claim, PerResource, Priority, Subject, TUPLE_MEMORY_BYTES, sum_inline_bytes,
};
use tuplelog_protocol::call::{Access, Call, CallHeader, Selector};
use tuplelog_protocol::ids::ShardKind;
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_state::session::Delivery;
use tuplelog_state::tuple::TupleState;

use super::demand::DemandEstimator;
use super::queue::{AdmissionQueue, Assessment, Need, Size};
use crate::tuple::{TupleService, Watches};
use crate::validation::refuse_wrong_shard;
use crate::{Leader, Origin};

/// The determinants of each process may have this much memory on a shard, however full that is.
const ALLOWED_DETERMINANT_BYTES: u64 = 48 << 10;
/// The memory of a match in a list, unless thousands of other tuples lie between two matches.
const MATCH_BYTES: u64 = 2;
/// Bounds the time that the estimate of a read takes.
const MAX_COUNTED_MATCH_COUNT: u64 = 1 << 18;

#[derive(Debug, Default)]
pub(crate) struct TupleAdmission {
    pub(crate) queue: AdmissionQueue,
    pub(crate) demand: DemandEstimator,
}

impl TupleAdmission {
    /// Decides whether the first delivery of a `call` that adds payloads may be proposed.
    pub fn admit_put(
        &mut self,
        leader: &impl Leader<TupleService>,
        watches: &Watches,
        origin: Origin,
        call: &Call,
    ) -> Result<(), Refusal> {
        let size =
            measure_put(sum_inline_bytes(&call.operation), call.operation.get_new_tuples().len());
        if let Err(refusal) =
            self.queue.admit_request(leader, origin, Need { size, ..Need::default() })
        {
            let mut request = CapacityRequest::from_call(call, Claim::default());
            let Assessment::Needs(need) = assess(&mut self.demand, leader, watches, &mut request)
            else {
                return Err(refusal);
            };
            self.queue.admit_request(leader, origin, need)?;
        }
        self.demand.finish_upload(call.header.process);
        Ok(())
    }

    /// Decides whether the reads of `call` may be proposed.
    ///
    /// A `read_all` frees nothing until all its parts are complete. Only one that has queued may use
    /// the reserve, so that the shards spend it on the parts of the oldest calls.
    pub fn admit_reads(
        &mut self,
        leader: &impl Leader<TupleService>,
        origin: Origin,
        Call { header, operation }: &Call,
    ) -> Result<(), Refusal> {
        let selectors = operation.get_selectors();
        let reads = selectors.iter().filter(|selector| selector.access == Access::Read);
        let priority = match reads.map(|read| read.max_count).max() {
            None => return Ok(()),
            Some(1) if leader.get_available().memory[Priority::Drain] > 0 => return Ok(()),
            Some(1) => Priority::Drain,
            Some(_) => Priority::Backlog,
        };
        let bytes = estimate_read_bytes(leader.state(), header, selectors);
        let need = measure_reads(leader.state(), header, bytes, priority);
        self.queue.admit_request(leader, origin, need)?;
        if need.size.memory > 0 {
            self.queue.add_grant(leader.now(), origin, need);
        }
        Ok(())
    }

    pub fn enqueue_request(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        watches: &Watches,
        origin: Origin,
        mut request: CapacityRequest,
    ) {
        let assessment = assess(&mut self.demand, leader, watches, &mut request);
        self.queue.enqueue_request(leader, origin, request, assessment);
    }

    pub fn handle_timeout(&mut self, leader: &mut impl Leader<TupleService>, watches: &Watches) {
        let Self { queue, demand } = self;
        queue.scan_if_due(leader, |leader, request| assess(demand, leader, watches, request));
    }
}

fn measure_put(length: u64, tuple_count: usize) -> Size {
    Size { disk: length, memory: tuple_count.max(1) as u64 * TUPLE_MEMORY_BYTES }
}

fn estimate_read_bytes(state: &TupleState, header: &CallHeader, selectors: &[Selector]) -> u64 {
    // A repeated read that has its determinant adds nothing.
    let reads = (selectors.iter())
        .filter(|read| read.access == Access::Read && !state.has_determinant(header, read.index));
    let measure = |read: &Selector| {
        let max_count = read.max_count.min(MAX_COUNTED_MATCH_COUNT);
        TUPLE_MEMORY_BYTES
            + MATCH_BYTES * state.count_matches(header.space, &read.template, max_count)
    };
    reads.map(measure).sum()
}

fn measure_reads(state: &TupleState, header: &CallHeader, bytes: u64, priority: Priority) -> Need {
    let total_bytes = state.estimate_determinant_bytes(header.process).saturating_add(bytes);
    let is_allowed = total_bytes <= ALLOWED_DETERMINANT_BYTES;
    let size = Size { disk: 0, memory: if is_allowed { 0 } else { bytes } };
    Need { size, priorities: PerResource { disk: priority, memory: priority } }
}

fn assess(
    demand: &mut DemandEstimator,
    leader: &impl Leader<TupleService>,
    watches: &Watches,
    request: &mut CapacityRequest,
) -> Assessment {
    let (state, now) = (leader.state(), leader.now());
    // A read has no payload, so its `length` keeps the estimate between scans.
    if let Subject::Call(keys, selectors) = &request.subject
        && keys.is_empty()
        && request.length == 0
    {
        request.length = estimate_read_bytes(state, &request.header, selectors);
    }
    let request @ CapacityRequest { header, length, claim, .. } = &*request;
    let delivery = match state.sessions().check_call(header) {
        Ok(delivery) => delivery,
        Err(refusal) => return Assessment::Answered(Err(refusal)),
    };
    let mut estimate_priority = |keys| {
        let is_watched = |key: &_| watches.is_awaited(state, header.space, key);
        demand.estimate_priority(now, (state, leader.get_available()), request, keys, is_watched)
    };
    match &request.subject {
        Subject::Call(keys, selectors) if keys.is_empty() && !selectors.is_empty() => {
            Assessment::Needs(measure_reads(state, header, *length, Priority::Drain))
        }
        Subject::Call(..) if delivery == Delivery::Repeated => Assessment::Needs(Need::default()),
        Subject::Call(keys, selectors) => {
            // The next checkpoint of its process frees a recorded value.
            let priority = if keys.is_empty() { Priority::Drain } else { estimate_priority(keys) };
            // The takes of a waiting exchange have no waiters. Exchanges that await each other need these.
            for selector in selectors {
                demand.record_missed_poll(now, header.space, &selector.template);
            }
            let PerResource { disk, memory } = claim.priorities;
            let priorities = PerResource { disk: disk.max(priority), memory: memory.max(priority) };
            Assessment::Needs(Need { size: measure_put(*length, keys.len()), priorities })
        }
        Subject::Demand(keys) => {
            let priority = estimate_priority(keys);
            if priority <= claim.priorities.disk {
                return Assessment::Blocked(None);
            }
            demand.start_upload(now, request, keys, priority);
            Assessment::Answered(Ok(Response::Priority(priority)))
        }
        Subject::Chunk(_) | Subject::Upload => {
            Assessment::Answered(Err(refuse_wrong_shard(ShardKind::Tuple)))
        }
    }
}
