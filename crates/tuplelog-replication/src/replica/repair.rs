//! Replaces a corrupt payload with the copy of a peer. Payloads are immutable, so any copy will do.

use bytes::Bytes;
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::PayloadId;
use tuplelog_state::StateMachine;
use tuplelog_storage::{ReadError, ReadId};

use super::Replica;
use crate::config::count_ticks;
use crate::context::{Context, Resources};
use crate::message::Body;

const REPAIR_INTERVAL_TICKS: u64 = count_ticks(200);
/// The most payloads that a replica requests at once, or reads for its peers.
const MAX_REPAIR_COUNT: usize = 8;

impl<M: StateMachine, T> Replica<M, T> {
    pub fn handle_payload_corrupt(&mut self, payload: PayloadId) {
        if self.corrupt_payloads.insert(payload) {
            let shard = self.address.shard;
            tracing::warn!(%shard, %payload, "a payload is corrupt; requesting it from the peers");
        }
    }

    /// Chooses payloads and peers at random, so that neither an absent peer nor a payload that no
    /// peer has blocks the others.
    pub(super) fn request_repairs(&mut self, context: &mut Context<M, T>) {
        let Context { resources, rng, .. } = context;
        if self.corrupt_payloads.is_empty() || !resources.tick.is_multiple_of(REPAIR_INTERVAL_TICKS)
        {
            return;
        }
        let shard = self.address.shard;
        self.corrupt_payloads.retain(|id| resources.store.get_payload_info(shard, *id).is_some());
        let peers: Vec<_> = self.peers.iter().filter(|peer| peer.check.is_some()).collect();
        for payload in rng.choose_multiple(self.corrupt_payloads.iter(), MAX_REPAIR_COUNT) {
            if let Some(peer) = rng.choice(&peers) {
                resources.send_message(self.address, peer.member, Body::RepairRequest(*payload));
            }
        }
    }

    pub(super) fn handle_repair_request(
        &mut self,
        resources: &mut Resources,
        from: Member,
        payload: PayloadId,
    ) {
        if self.repair_reads.len() < MAX_REPAIR_COUNT {
            let read = resources.store.read_payloads(self.address.shard, &[payload]);
            self.repair_reads.push((read, from));
        }
    }

    pub fn handle_repair_read(
        &mut self,
        resources: &mut Resources,
        read: ReadId,
        mut payloads: Vec<(PayloadId, Result<Bytes, ReadError>)>,
    ) {
        let Some(index) = self.repair_reads.iter().position(|(other, _)| *other == read) else {
            return;
        };
        let (_, peer) = self.repair_reads.swap_remove(index);
        if let Some((payload, Ok(bytes))) = payloads.pop() {
            resources.send_message(
                self.address,
                peer,
                Body::RepairResponse(payload, Payload(bytes)),
            );
        }
    }

    pub(super) fn repair_payload(
        &mut self,
        resources: &mut Resources,
        payload: PayloadId,
        bytes: Bytes,
    ) {
        let shard = self.address.shard;
        if self.corrupt_payloads.contains(&payload)
            && resources.store.repair_payload(shard, payload, bytes)
        {
            tracing::info!(%shard, %payload, "repaired a payload");
            self.corrupt_payloads.remove(&payload);
        }
    }
}
