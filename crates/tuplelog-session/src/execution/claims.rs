//! Raises the priority of a put on a full cluster, and reserves its chunks. The router queues the
//! requests that a shard refuses, with the [`Claim`] that this gives it.

use std::collections::BTreeMap;

use tuplelog_protocol::admission::{CapacityRequest, Claim, PerResource, Priority, Subject};
use tuplelog_protocol::call::{CallHeader, NewTuple};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::Request;

use crate::context::{Context, Purpose, StepRequest};

/// What a take frees beyond its length, so that a result with a longer tag or one more field than its
/// task still replaces that.
const TAKE_BONUS_BYTES: u64 = 32;
/// Takes need memory too, and never wait. So a put that replaces this many times as many tuples passes
/// any memory limit, which lets its process reach the checkpoint that frees them.
const SHRINK_FACTOR: u64 = 4;
/// The shard that has the reservations of all uploads.
const UPLOAD_SHARD: ShardId = ShardId::chunk(0);

/// The live tuples that a process has removed. It may put as many again ahead of the waiting producers,
/// or a worker that puts the tag that it takes would be stopped by its own input.
#[derive(Default)]
pub(crate) struct FreedCapacity {
    /// The last run of takes, less what was put since.
    bytes: u64,
    tuple_count: u64,
    has_put_since_take: bool,
}

impl FreedCapacity {
    pub fn record_take(&mut self, length: usize) {
        if self.has_put_since_take {
            *self = Self::default();
        }
        self.bytes += length as u64 + TAKE_BONUS_BYTES;
        self.tuple_count += 1;
    }

    /// Returns the priorities of a put of `tuple_count` tuples with `length` bytes.
    pub fn claim_for_put(&mut self, length: u64, tuple_count: u64) -> PerResource<Priority> {
        let disk = if length <= self.bytes { Priority::Drain } else { Priority::Backlog };
        let (memory, used_count) = match self.tuple_count / tuple_count.max(1) {
            0 => (Priority::Backlog, tuple_count),
            1..SHRINK_FACTOR => (Priority::Drain, tuple_count),
            _ => (Priority::Checkpoint, SHRINK_FACTOR * tuple_count),
        };
        self.bytes = self.bytes.saturating_sub(length);
        self.tuple_count = self.tuple_count.saturating_sub(used_count);
        self.has_put_since_take = true;
        PerResource { disk, memory }
    }
}

/// The claim of a put while it stores its chunks.
#[derive(Default)]
pub(crate) struct UploadClaim {
    pub claim: Claim,
    /// The length of all chunks.
    length: u64,
    /// The claim of the unanswered requests for a priority and a reservation.
    requested_claim: Option<Claim>,
    may_have_reservation: bool,
}

impl UploadClaim {
    pub fn new(priorities: PerResource<Priority>, length: u64, chunk_count: usize) -> Self {
        let unreserved_bytes = if chunk_count > 1 { length } else { 0 };
        Self { claim: Claim { priorities, unreserved_bytes }, length, ..Self::default() }
    }

    pub fn record_stored_chunk(&mut self, length: u64) {
        self.claim.unreserved_bytes = self.claim.unreserved_bytes.saturating_sub(length);
    }

    pub fn record_priority(&mut self, priority: Priority) {
        let PerResource { disk, memory } = &mut self.claim.priorities;
        (*disk, *memory) = (priority.max(*disk), priority.max(*memory));
    }

    pub fn record_reservation(&mut self) {
        (self.claim.priorities.disk, self.claim.unreserved_bytes) = (Priority::Drain, 0);
    }

    /// Asks for what would admit the chunks of `tuples`, if one is refused.
    pub fn advance(
        &mut self,
        context: &mut Context,
        header: CallHeader,
        tuples: &[(ShardId, NewTuple)],
    ) {
        let Self { claim, length, .. } = *self;
        context.router.set_claim(context.now, claim);
        if self.requested_claim.take_if(|requested| *requested != claim).is_some() {
            cancel_requests(context);
        }
        if self.requested_claim.is_some() || !context.router.has_queued_request() {
            return;
        }
        self.requested_claim = Some(claim);
        let mut send = |shard, subject, request| {
            let capacity_request = CapacityRequest::new(header, subject, length, claim);
            context.send(
                shard,
                Request::AwaitCapacity(capacity_request.into()),
                Purpose::Step(request),
            );
        };
        if claim.unreserved_bytes > 0 {
            self.may_have_reservation = true;
            send(UPLOAD_SHARD, Subject::Upload, StepRequest::Reservation);
        }
        let mut keys_by_shard = BTreeMap::<_, Vec<_>>::new();
        for (shard, tuple) in tuples.iter().filter(|_| claim.priorities.disk < Priority::Drain) {
            keys_by_shard.entry(*shard).or_default().push(tuple.key.clone());
        }
        for (shard, keys) in keys_by_shard {
            send(shard, Subject::Demand(keys), StepRequest::Demand);
        }
    }

    /// Ends the requests and the reservation of a put that has stored all its chunks.
    pub fn finish(&mut self, context: &mut Context, header: CallHeader) {
        if self.requested_claim.is_some() {
            cancel_requests(context);
        }
        if self.may_have_reservation {
            let release = CapacityRequest::new(header, Subject::Upload, 0, Claim::default());
            context.send(
                UPLOAD_SHARD,
                Request::AwaitCapacity(release.into()),
                Purpose::ReleaseUpload,
            );
        }
        // The chunks are useless until their tuples are stored.
        self.claim.priorities.disk = Priority::Drain;
        context.router.set_claim(context.now, self.claim);
    }
}

fn cancel_requests(context: &mut Context) {
    context.cancel(|purpose| {
        matches!(
            purpose,
            Purpose::Step(StepRequest::Demand | StepRequest::Reservation) | Purpose::ReleaseUpload
        )
    });
}
