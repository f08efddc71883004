//! What the chunks of puts and checkpoints need.
//!
//! Chunks are of no use until their put has all of them, so partial puts that had filled the disks
//! would wait for each other. Unless the capacity is plentiful, a put of several chunks therefore
//! reserves them all at one shard.

use std::time::Instant;

use rustc_hash::FxHashMap;
use tuplelog_protocol::admission::{
    CapacityRequest, Claim, PerResource, Priority, Resource, Shortfall, Subject,
};
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{ProcessId, ShardKind};
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::chunk::ChunkStatus;

use super::queue::{AdmissionQueue, Assessment, Need, Size};
use crate::chunk::ChunkService;
use crate::validation::refuse_wrong_shard;
use crate::{Leader, Origin};

/// A put needs no reservation while the rest of its chunks fit this many times.
const PLENTIFUL_FACTOR: u64 = 4;

/// For each process, the bytes on this server that its put has reserved, and since when.
type Uploads = FxHashMap<ProcessId, (u64, Instant)>;

#[derive(Debug, Default)]
pub(crate) struct ChunkAdmission {
    pub(crate) queue: AdmissionQueue,
    uploads: Uploads,
}

impl ChunkAdmission {
    /// Decides whether a chunk that the shard lacks may be proposed.
    pub fn admit_chunk(
        &self,
        leader: &impl Leader<ChunkService>,
        origin: Origin,
        store: &StoreChunk,
        claim: Claim,
    ) -> Result<(), Refusal> {
        // The claim in the chunk is that of its first transmission.
        let claim = if self.queue.has_grant(origin) { Claim::default() } else { claim };
        let need = measure_chunk(leader, store.chunk, store.payload.0.len() as u64, claim);
        let need = need.map_err(|shortfall| Refusal::Busy(BusyCause::Full(shortfall)))?;
        self.queue.admit_request(leader, origin, need)
    }

    pub fn enqueue_request(
        &mut self,
        leader: &mut impl Leader<ChunkService>,
        origin: Origin,
        request: CapacityRequest,
    ) {
        // The client has abandoned an earlier request, so it would never release what that reserves.
        if matches!(request.subject, Subject::Upload) {
            self.queue.remove_other_waiters(origin, |other| {
                matches!(other.subject, Subject::Upload)
                    && other.header.process == request.header.process
                    && other.header.incarnation == request.header.incarnation
            });
        }
        let assessment = assess(&mut self.uploads, leader, &request);
        self.queue.enqueue_request(leader, origin, request, assessment);
    }

    pub fn handle_timeout(&mut self, leader: &mut impl Leader<ChunkService>) {
        let Self { queue, uploads } = self;
        queue.scan_if_due(leader, |leader, request| assess(uploads, leader, request));
    }
}

fn measure_chunk(
    leader: &impl Leader<ChunkService>,
    chunk: ChunkId,
    length: u64,
    claim: Claim,
) -> Result<Need, Shortfall> {
    let (length, priority) = match chunk.owner {
        ChunkOwner::Checkpoint(_) if chunk.part == 0 && length <= SMALL_CHECKPOINT_BYTES => {
            (0, Priority::Checkpoint)
        }
        ChunkOwner::Checkpoint(_) => (length, Priority::Checkpoint),
        ChunkOwner::Put { .. } | ChunkOwner::RepeatedPut { .. } => {
            if claim.unreserved_bytes > 0 {
                let (shortfall, available_bytes) = measure_upload(leader, claim, 0);
                if shortfall.needed_bytes.saturating_mul(PLENTIFUL_FACTOR) > available_bytes {
                    return Err(shortfall);
                }
            }
            (length, claim.priorities.disk)
        }
    };
    let priorities = PerResource { disk: priority, memory: priority };
    Ok(Need { size: Size { disk: length, memory: length.min(1) }, priorities })
}

/// Returns what the unreserved chunks of `claim` lack beside `reserved_bytes`, and what is available for
/// them. That is on the emptiest replica, because a small server is bypassed only once it is full.
fn measure_upload(
    leader: &impl Leader<ChunkService>,
    claim: Claim,
    reserved_bytes: u64,
) -> (Shortfall, u64) {
    let (priority, plan) = (claim.priorities.disk, leader.get_capacity_plan());
    let needed_bytes = claim.unreserved_bytes.saturating_mul(plan.stored_per_mille).div_ceil(1000);
    let left_bytes = leader.get_largest_disk_budgets()[priority] - reserved_bytes as i64;
    let missing_bytes = needed_bytes.saturating_add_signed(-left_bytes);
    let shortfall = Shortfall { resource: Resource::Disk, priority, needed_bytes, missing_bytes };
    (shortfall, left_bytes.max(0) as u64)
}

fn assess(
    uploads: &mut Uploads,
    leader: &impl Leader<ChunkService>,
    request: &CapacityRequest,
) -> Assessment {
    let (&CapacityRequest { header, length, claim, .. }, now) = (request, leader.now());
    match request.subject {
        Subject::Chunk(chunk) => {
            match leader.state().check_store(&StoreChunk {
                header,
                chunk,
                payload: Payload::default(),
            }) {
                Ok(ChunkStatus::Missing) => measure_chunk(leader, chunk, length, claim)
                    .map_or(Assessment::Blocked(None), Assessment::Needs),
                Ok(ChunkStatus::AlreadyStored) => Assessment::Needs(Need::default()),
                Err(refusal) => Assessment::Answered(Err(refusal)),
            }
        }
        Subject::Upload => {
            uploads.retain(|&process, (_, since)| {
                process != header.process && now < *since + CALLS.stall_timeout
            });
            let max_bytes = leader.get_capacity_plan().max_put_bytes;
            if length > max_bytes {
                return Assessment::Answered(Err(Refusal::Invalid(format!(
                    "a put of {length} bytes can never fit: the disk quotas of the servers hold a put \
                     of at most {max_bytes} bytes; put smaller batches, raise --disk-quota, or add servers"
                ))));
            }
            // Puts without a reservation use the same capacity until it is no longer plentiful. Several
            // reservations that had counted on all of it would then each stop short of their last chunk.
            let reserved_bytes: u64 = uploads.values().map(|(bytes, _)| bytes).sum();
            let (alone, available_bytes) = measure_upload(leader, claim, 0);
            let total_bytes = reserved_bytes + alone.needed_bytes;
            let is_plentiful = total_bytes.saturating_mul(PLENTIFUL_FACTOR) <= available_bytes;
            let (shortfall, _) = measure_upload(leader, claim, reserved_bytes);
            if shortfall.needed_bytes > 0 {
                if shortfall.missing_bytes > 0 || (reserved_bytes > 0 && !is_plentiful) {
                    return Assessment::Blocked(Some(shortfall));
                }
                uploads.insert(header.process, (shortfall.needed_bytes, now));
            }
            Assessment::Answered(Ok(Response::Done))
        }
        Subject::Call(..) | Subject::Demand(_) => {
            Assessment::Answered(Err(refuse_wrong_shard(ShardKind::Chunk)))
        }
    }
}
