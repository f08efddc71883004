//! Reads the payloads that the imports of peers request, for all replicas of a host.

use std::collections::VecDeque;

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::PayloadId;
use tuplelog_storage::{ReadError, ReadId, TransferId};

use super::{Piece, SOURCE_WINDOW};
use crate::context::{Address, Resources};
use crate::message::Body;

/// The bulk window of the disk paces these reads. Few wait there, because each occupies a thread
/// that also reads for clients.
const MAX_READ_COUNT: usize = 3;

#[derive(PartialEq, Eq)]
pub(crate) struct PayloadRequest {
    pub source: Address,
    pub follower: Member,
    /// The index and the pin of the snapshot, or `None` in a round.
    pub snapshot: Option<(u64, TransferId)>,
    pub ids: Vec<PayloadId>,
}

#[derive(Default)]
pub(crate) struct TransferSource {
    queue: VecDeque<PayloadRequest>,
    reads: Vec<(ReadId, PayloadRequest)>,
}

impl TransferSource {
    pub fn has_read(&self, read: ReadId) -> bool {
        self.reads.iter().any(|(other, _)| *other == read)
    }

    /// Drops the queued requests whose replica or pin is going away.
    pub fn cancel_requests(&mut self, is_cancelled: impl Fn(&PayloadRequest) -> bool) {
        self.queue.retain(|request| !is_cancelled(request));
    }
}

impl Resources {
    /// Queues `request` unless it is a duplicate. Those for a snapshot go first, to end its pin.
    pub fn supply_payloads(&mut self, request: PayloadRequest) {
        let TransferSource { queue, reads } = &mut self.transfer_source;
        let mut pending = (queue.iter().chain(reads.iter().map(|(_, other)| other)))
            .filter(|other| other.follower == request.follower);
        if pending.clone().count() >= 2 * SOURCE_WINDOW || pending.any(|other| *other == request) {
            return;
        }
        let index = match request.snapshot {
            Some(_) => queue.partition_point(|other| other.snapshot.is_some()),
            None => queue.len(),
        };
        queue.insert(index, request);
        self.start_supply_reads();
    }

    pub fn finish_supply_read(
        &mut self,
        read: ReadId,
        payloads: Vec<(PayloadId, Result<Bytes, ReadError>)>,
    ) {
        let position = self.transfer_source.reads.iter().position(|(other, _)| *other == read);
        let (_, request) =
            self.transfer_source.reads.remove(position.expect("the read is pending"));
        let payloads = payloads.into_iter().map(|(id, result)| (id, result.ok().map(Payload)));
        let index = request.snapshot.map(|(index, _)| index);
        let body = Body::Piece { index, piece: Piece::Payloads(payloads.collect()) };
        self.send_message(request.source, request.follower, body);
        self.start_supply_reads();
    }

    fn start_supply_reads(&mut self) {
        while self.transfer_source.reads.len() < MAX_READ_COUNT
            && let Some(request) = self.transfer_source.queue.pop_front()
        {
            let pin = request.snapshot.map(|(_, pin)| pin);
            let read = self.store.read_transfer_payloads(request.source.shard, pin, &request.ids);
            self.transfer_source.reads.push((read, request));
        }
    }
}
