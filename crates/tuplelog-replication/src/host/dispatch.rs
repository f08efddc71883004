//! Routes placements, ticks and the output of the store to the replicas.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::cluster::{Member, ShardPlacement};
use tuplelog_protocol::ids::ShardId;
use tuplelog_state::StateMachine;
use tuplelog_storage::{Event as StoreEvent, RetiredReplica, Trust};

use super::ReplicaHost;
use crate::context::{Address, Context, Resources};
use crate::event::Event;
use crate::job::{Completion, Computed, ReplicaFault};
use crate::marks::PeerMarks;
use crate::membership::Membership;
use crate::message::{Body, CheckResponse, CheckStage, LogPosition, PeerMessage, ReplicaView};
use crate::replica::{
    Replica, build_salvaged_tail, discard_exclusion, get_tail_end, is_removal_of_retired_replica,
};

impl<M: StateMachine, T> ReplicaHost<M, T> {
    /// Calls `function` on the running replica of `shard`, if any, and stops it on a fault.
    pub(super) fn run_replica<R>(
        &mut self,
        shard: ShardId,
        function: impl FnOnce(&mut Replica<M, T>, &mut Context<M, T>) -> Result<R, ReplicaFault>,
    ) -> Option<R> {
        let replica = self.replicas.get_mut(&shard)?;
        if replica.is_stopped() || self.context.has_failed {
            return None;
        }
        let result = function(replica, &mut self.context);
        result.map_err(|fault| self.handle_fault(shard, fault)).ok()
    }

    /// Gives an input to the replica of `shard`, which then advances in the next `process`.
    pub(super) fn update_replica(
        &mut self,
        shard: ShardId,
        function: impl FnOnce(&mut Replica<M, T>, &mut Context<M, T>) -> Result<(), ReplicaFault>,
    ) {
        if self.run_replica(shard, function).is_some() {
            self.active_shards.insert(shard);
        }
    }

    pub(super) fn update_all_replicas(
        &mut self,
        function: impl Fn(&mut Replica<M, T>, &mut Context<M, T>) -> Result<(), ReplicaFault>,
    ) {
        for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.update_replica(shard, &function);
        }
    }

    pub(super) fn remove_replica_if_unlisted(&mut self, placement: &ShardPlacement) {
        let shard = placement.shard;
        let retired = self.context.resources.store.get_retired_replica(shard);
        let removed = match self.replicas.get(&shard) {
            Some(replica) if replica.is_removed_by(placement) => {
                replica.discard_exclusion(&self.context.resources);
                self.discard_replica(shard)
            }
            _ => retired.filter(|own| is_removal_of_retired_replica(placement, own)).map(|own| {
                let marks = PeerMarks::decode(&own.lazy_record).unwrap_or_default();
                discard_exclusion(&self.context.resources, &marks);
                own.replica
            }),
        };
        if let Some(replica) = removed {
            tracing::info!(%shard, %replica, "deleting a replica");
            self.context.resources.store.remove_replica(shard, replica);
            self.is_store_active = true;
        }
    }

    /// Returns whether it created one. A deleted or retired replica has forgotten its votes, so its
    /// id never returns.
    pub(super) fn create_replica_if_listed(&mut self, placement: &ShardPlacement) -> bool {
        let (shard, context) = (placement.shard, &mut self.context);
        if !self.replicas.contains_key(&shard)
            && let Some(member) = placement.members.iter().find(|own| own.store == context.store_id)
            && Some(member.replica) > context.resources.store.get_tombstone(shard)
            && context.resources.store.get_retired_replica(shard).is_none()
            && Membership::from_placement(placement).is_well_formed()
        {
            tracing::debug!(%shard, replica = %member.replica, "creating a replica");
            let replica = Replica::create(context, placement, member.replica);
            self.replicas.insert(shard, Box::new(replica));
            return true;
        }
        false
    }

    /// A store without a replica of the shard answers too, so that its peers need not wait for it. A
    /// retired replica still gives the evidence that it has, and a bound on what it has acknowledged.
    pub(super) fn answer_check_request(
        &mut self,
        from: Member,
        message: &PeerMessage,
        stage: CheckStage,
    ) {
        let (boot_id, store) = (message.mark.boot_id, &self.context.resources.store);
        let retired =
            store.get_retired_replica(message.shard).filter(|own| own.replica == message.to);
        // A superseded process takes the marks of its successor for proof of an old disk. It can
        // sync nothing, so it never reports that retirement.
        if retired.is_some() && !store.is_retirement_durable() {
            return;
        }
        let tail = retired.as_ref().and_then(|_| store.get_salvaged_tail(message.shard));
        let evidence = (retired.as_ref())
            .and_then(|own| PeerMarks::decode(&own.lazy_record).ok()?.get_highest_mark(from));
        let mut response = match (self.replicas.get(&message.shard), &retired) {
            (Some(replica), _) => {
                let mut response = replica.build_check_response(store, from, boot_id);
                // Another replica of the shard, as on an old disk, does not handle the request.
                response.needs_announcement &= replica.get_id() == message.to;
                response
            }
            (None, Some(RetiredReplica { term, last_index, is_unreadable, .. })) => CheckResponse {
                boot_id,
                evidence,
                // It may vote again.
                needs_announcement: *is_unreadable
                    && evidence.is_none_or(|mark| mark.boot_id != boot_id),
                term: term.0,
                position: match (tail, last_index) {
                    (Some(tail), _) => get_tail_end(tail),
                    (None, Some(index)) => LogPosition { term: term.0, index: index.0 },
                    (None, None) => LogPosition::UNKNOWN,
                },
                view: ReplicaView::Retired,
                ..Default::default()
            },
            // The replica may have been in the lost end of the log.
            (None, None) if store.has_lost_tail() => CheckResponse {
                boot_id,
                position: LogPosition::UNKNOWN,
                view: ReplicaView::Retired,
                ..Default::default()
            },
            (None, None) => CheckResponse { boot_id, ..Default::default() },
        };
        if store.get_tombstone(message.shard) >= Some(message.to) && retired.is_none() {
            response.view = ReplicaView::Deleted;
        }
        let address = Address { shard: message.shard, replica: message.to };
        if let CheckStage::CatchingUp(previous) = stage
            && let Some(body) = tail.and_then(|tail| build_salvaged_tail(tail, previous))
        {
            self.context.resources.send_message(address, from, body);
        }
        self.context.resources.send_message(address, from, Body::CheckResponse(response));
    }

    fn exchange_contacts(&mut self, now: Instant) {
        let peers = self.replicas.values().flat_map(|replica| replica.iter_quiet_peers());
        let peers = BTreeMap::from_iter(peers.map(|(from, to)| (to.store, (from, to))));
        let resources = &mut self.context.resources;
        for store in resources.contacts.handle_tick(now, peers.keys().copied()) {
            let (from, to) = peers[&store];
            resources.send_message(from, to, Body::Contact);
            // The table already has the time of this one.
            resources.contacts.receivers.remove(&store);
        }
    }

    fn count_late_followers(&mut self) {
        let (resources, mut stores) = (&mut self.context.resources, BTreeMap::<_, bool>::new());
        for replica in self.replicas.values() {
            for (store, is_late) in replica.iter_follower_stores(resources.tick) {
                *stores.entry(store).or_default() |= is_late;
            }
        }
        let late_count = stores.values().filter(|is_late| **is_late).count();
        resources.has_few_late_followers = late_count <= (stores.len() / 3).max(1);
        resources.has_punctual_follower = late_count < stores.len();
    }

    fn find_blocked_shards(&mut self) {
        let resources = &mut self.context.resources;
        resources.blocked_shards = (self.replicas.iter())
            .filter_map(|(shard, replica)| {
                Some((*shard, replica.measure_blocked_bytes(resources)?))
            })
            .collect();
    }

    /// An idle log would find its disk hung only when a rebooted peer needs a write of it.
    fn time_writes(&mut self) {
        let Resources { store, contacts, write_timer, .. } = &mut self.context.resources;
        write_timer.handle_tick(store);
        if contacts.exchange_write_probes(write_timer.is_probe_due())
            && !store.has_pending_frame()
            && !self.context.has_failed
            && let Some((shard, _)) = self.replicas.iter().find(|(_, own)| !own.is_stopped())
        {
            store.flush_lazy_record(*shard);
        }
    }

    pub(super) fn dispatch_tick(&mut self, now: Instant) {
        // The tick of the store may repeat a frame that waits for free space, which is briefly not pending then.
        self.time_writes();
        let memory_bytes = self.estimate_memory_bytes();
        let resources = &mut self.context.resources;
        resources.tick += 1;
        resources.store.handle_tick(now);
        resources.memory_bytes = memory_bytes;
        if resources.contacts.exchange_priority_requests() {
            resources.priority_tick = Some(resources.tick);
        }
        self.is_store_active = true;
        self.exchange_contacts(now);
        self.count_late_followers();
        self.update_all_replicas(Replica::handle_tick);
        self.find_blocked_shards();
        self.reload_stopped_replicas();
        // Without a map, an old disk could lack a replica that it once had.
        if self.context.resources.trust == Trust::RollbackMarkerMissing
            && self.has_cluster_map
            && !self.context.resources.store.has_unreadable_replica()
            && self.replicas.values().all(|replica| replica.is_admitted())
        {
            self.context.resources.store.confirm_trust();
            self.context.resources.trust = Trust::Trusted;
        }
    }

    pub(super) fn dispatch_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Store(completion) => {
                let store = &mut self.context.resources.store;
                let earlier_ticket = store.get_passed_ownership_ticket();
                store.handle_completion(completion);
                if store.get_passed_ownership_ticket() > earlier_ticket {
                    let waiting = (self.replicas.iter())
                        .filter(|(_, replica)| replica.get_ownership_ticket() > earlier_ticket);
                    self.active_shards.extend(waiting.map(|(shard, _)| *shard));
                }
                // At once, so that the events of an import cannot reach one that supersedes it.
                self.dispatch_store_events();
            }
            Completion::Compute(shard, Ok(Computed::Reloaded { replica, saved })) => {
                let saved = saved.map(|saved| *saved.downcast().expect("this host decoded it"));
                self.reopen_replica(shard, replica, saved);
            }
            Completion::Compute(shard, result) => self.update_replica(shard, |replica, context| {
                let tick = context.resources.tick;
                match result? {
                    Computed::Serialized { index, state, digest } => {
                        replica.handle_serialized(tick, index, state, digest);
                    }
                    Computed::Dropped | Computed::Reloaded { .. } => {}
                    Computed::Restored { index, state } => {
                        replica.handle_restored(&mut context.resources, index, state)
                    }
                }
                Ok(())
            }),
        }
    }

    pub(super) fn dispatch_store_events(&mut self) {
        while let Some(event) = self.context.resources.store.poll_event() {
            self.dispatch_store_event(event);
        }
        self.is_store_active = false;
    }

    fn dispatch_store_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::Durable(ticket) => {
                self.context.resources.unwritten.remove_through(ticket);
                self.active_shards.append(&mut self.writing_shards);
            }
            StoreEvent::Failed(error) => self.context.fail_store(error.into()),
            StoreEvent::EntriesRead { read, shard, result } => {
                self.update_replica(shard, |replica, context| {
                    replica.handle_entries_read(context, read, result)
                });
            }
            StoreEvent::SnapshotRequested(shard) => {
                self.update_replica(shard, |replica, context| {
                    replica.save_snapshot(&mut context.resources)
                });
            }
            StoreEvent::PayloadsRead { read, shard, mut payloads } => {
                if self.context.resources.transfer_source.has_read(read) {
                    return self.context.resources.finish_supply_read(read, payloads);
                }
                if let Some(token) = self.payload_reads.remove(&read) {
                    let payload = payloads.pop().and_then(|(_, result)| result.ok());
                    return self.context.push_event(Event::PayloadRead { shard, token, payload });
                }
                self.notify_replica(shard, |replica, context| {
                    replica.handle_repair_read(&mut context.resources, read, payloads);
                });
            }
            StoreEvent::PayloadsImported(shard) => {
                self.notify_replica(shard, |replica, _| replica.handle_payloads_imported());
            }
            StoreEvent::SnapshotStaged(shard) => {
                self.notify_replica(shard, |replica, _| replica.handle_snapshot_staged());
            }
            StoreEvent::ImportFailed(shard) => self.notify_replica(shard, |replica, context| {
                replica.handle_import_failed(&mut context.resources);
            }),
            StoreEvent::ReplicaReloaded(shard, result) => self.handle_reloaded(shard, result),
            StoreEvent::ReplicaReadable(stored) => self.decode_replica(*stored),
            StoreEvent::PayloadCorrupt { shard, payload } => {
                self.notify_replica(shard, |replica, _| replica.handle_payload_corrupt(payload));
            }
        }
    }

    /// Like [`Self::update_replica`], for an input that cannot cause a fault.
    pub(super) fn notify_replica(
        &mut self,
        shard: ShardId,
        function: impl FnOnce(&mut Replica<M, T>, &mut Context<M, T>),
    ) {
        self.update_replica(shard, |replica, context| {
            function(replica, context);
            Ok(())
        });
    }
}
