//! The replicas of one log, and the interface through which a server drives them.

mod dispatch;
mod faults;
mod query;
#[cfg(test)]
mod tests;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use rustc_hash::FxHashMap;
use tuplelog_protocol::cluster::{ClusterHistory, Member, ShardPlacement};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{PayloadId, PlacementVersion, ShardId, StoreId};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_protocol::verification::LossDeclaration;
use tuplelog_state::StateMachine;
use tuplelog_storage::{
    CorruptionPolicy, DataLoss, FileSystem, LogStore, ReadId, RecoveredReplica, map_in_parallel,
};

use self::faults::FaultHistory;
use crate::config::HostConfig;
use crate::consensus::INVALID_REPLICA;
use crate::contacts::Contacts;
use crate::context::{Context, Resources};
use crate::event::{Event, StoreFailure};
use crate::job::catch_panic;
use crate::job::{DiskCompletion, DiskJob, Job};
use crate::message::{Body, PeerMessage};
use crate::replica::{Activity, Replica, SavedReplica};

/// Decoding a snapshot of this length takes long enough to be logged as progress.
const MIN_REPORTED_STATE_BYTES: usize = 32 << 20;

/// The replicas that share one log, all running the state machine `M`. `T` is the token with which
/// the caller recognizes the event that ends a request.
///
/// The caller passes any number of inputs, calls [`Self::process`], takes every event, and then
/// takes the messages and the disk jobs. It sleeps only while [`Self::has_work`] is false.
pub struct ReplicaHost<M: StateMachine, T> {
    context: Context<M, T>,
    replicas: BTreeMap<ShardId, Box<Replica<M, T>>>,
    /// The replicas that have had an input since they last advanced.
    active_shards: BTreeSet<ShardId>,
    /// The replicas that wait for a write.
    writing_shards: BTreeSet<ShardId>,
    payload_reads: FxHashMap<ReadId, T>,
    /// Whether the store may have an event.
    is_store_active: bool,
    has_cluster_map: bool,
    fault_histories: BTreeMap<ShardId, FaultHistory>,
    /// The newest placement of each shard whose replica has been unreadable.
    unreadable_placements: BTreeMap<ShardId, ShardPlacement>,
    next_tick_time: Instant,
}

impl<M: StateMachine, T> ReplicaHost<M, T> {
    /// Recovers every replica in `file_system`. They run without a cluster map. `seed` is the only
    /// source of randomness, and must differ between opens.
    pub fn open(
        file_system: &dyn FileSystem,
        store_id: StoreId,
        mut config: HostConfig,
        seed: u64,
        now: Instant,
    ) -> Result<Self, StoreFailure> {
        let mut rng = fastrand::Rng::with_seed(seed);
        config.storage.corruption_policy = match config.replica_count {
            1 => CorruptionPolicy::Fail,
            _ => CorruptionPolicy::RetireReplicas,
        };
        let (store, recovered) = LogStore::open(file_system, config.storage.clone(), rng.u64(..))?;
        let next_tick_time = now + SERVERS.raft_tick.mul_f64(rng.f64());
        let resources = Resources {
            history: config.stored_history.clone(),
            contacts: Contacts::new(config.contact_table.clone().unwrap_or_default()),
            config,
            memory_bytes: 0,
            eviction: None,
            store,
            transmits: VecDeque::new(),
            computations: VecDeque::new(),
            tick: 0,
            transfer_source: Default::default(),
            import_slots: Default::default(),
            export_count: 0,
            priority_tick: None,
            has_few_late_followers: false,
            has_punctual_follower: false,
            blocked_shards: BTreeMap::new(),
            copied_bytes: 0,
            trust: recovered.trust,
            opening_trust: recovered.trust,
            unwritten: Default::default(),
            write_timer: Default::default(),
        };
        let mut context = Context {
            resources,
            store_id,
            rng,
            events: VecDeque::new(),

            lost_stores: Vec::new(),
            unapplied_bytes: 0,
            has_failed: false,
        };
        let mut replicas = BTreeMap::new();
        let thread_count = context.resources.config.storage.recovery_thread_count;
        let decode = |recovered: RecoveredReplica| {
            let shard = recovered.shard;
            let length = recovered.snapshot.as_ref().map_or(0, |snapshot| snapshot.state.len());
            let mut fault = None;
            let saved = SavedReplica::decode_with(recovered, |base, increments| {
                catch_panic(|| M::restore_snapshot_chain(base, increments)).unwrap_or_else(
                    |panic| {
                        fault = Some(panic);
                        Ok(M::default())
                    },
                )
            });
            if length >= MIN_REPORTED_STATE_BYTES {
                tracing::info!(%shard, "decoded a state of {} MB", length / 1_000_000);
            }
            saved
                .map(|saved| (shard, saved, fault))
                .map_err(|cause| StoreFailure::Undecodable { shard, cause })
        };
        let mut faults = Vec::new();
        for decoded in map_in_parallel(thread_count, recovered.replicas, decode) {
            let (shard, saved, fault) = decoded?;
            let recover = if fault.is_some() { Replica::recover_stopped } else { Replica::recover };
            replicas.insert(shard, Box::new(recover(&mut context, saved)));
            faults.extend(fault.map(|fault| (shard, fault)));
        }
        let mut host = Self {
            context,
            active_shards: replicas.keys().copied().collect(),
            replicas,
            writing_shards: BTreeSet::new(),
            payload_reads: FxHashMap::default(),
            is_store_active: true,
            has_cluster_map: false,
            fault_histories: BTreeMap::new(),
            unreadable_placements: BTreeMap::new(),
            next_tick_time,
        };
        faults.into_iter().for_each(|(shard, fault)| host.handle_fault(shard, fault));
        Ok(host)
    }

    /// Creates, updates and deletes replicas. `placements` has the shards that map to this host,
    /// whether or not its store is a member. An absent or older placement changes nothing.
    pub fn handle_cluster_map<'a>(
        &mut self,
        placements: impl IntoIterator<Item = &'a ShardPlacement>,
        lost_stores: &[StoreId],
    ) {
        if self.context.has_failed {
            return;
        }
        self.context.lost_stores = lost_stores.to_vec();
        self.has_cluster_map = true;
        let has_lost_tail = self.context.resources.store.has_lost_tail();
        let mut has_created_replica = false;
        for placement in placements {
            self.remove_replica_if_unlisted(placement);
            self.keep_placement_if_unreadable(placement);
            has_created_replica |= self.create_replica_if_listed(placement);
            if has_lost_tail {
                self.retire_replica(placement.shard, DataLoss::Tail);
            }
            self.notify_replica(placement.shard, |replica, context| {
                replica.handle_placement(context, placement)
            });
        }
        let store = &mut self.context.resources.store;
        if has_lost_tail {
            store.clear_lost_tail();
        } else if has_created_replica {
            store.write_manifest();
        }
        store.release_retired_files();
    }

    /// Learns the history of a map, before its placements.
    pub fn set_history(&mut self, history: &ClusterHistory) {
        let resources = &mut self.context.resources;
        // Only a store without replicas gets the map of another history.
        if !history.starts_with(&resources.config.stored_history) {
            resources.config.stored_history = ClusterHistory::default();
        }
        resources.history.clone_from(history);
    }

    /// Lists each replica with the version of the placement that has created it.
    pub fn list_creation_versions(&self) -> Vec<(ShardId, PlacementVersion)> {
        self.replicas.iter().map(|(shard, own)| (*shard, own.get_creation_version())).collect()
    }

    /// Stops the replicas that are unverified now from waiting for the data in `declaration`.
    pub fn declare_loss(&mut self, declaration: &LossDeclaration) {
        self.update_all_replicas(|replica, context| {
            replica.declare_loss(context, declaration);
            Ok(())
        });
    }

    /// Handles a message that the store `from` sent.
    pub fn handle_peer_message(&mut self, from: StoreId, message: PeerMessage) {
        self.context.resources.contacts.senders.insert(from);
        let from = Member { replica: message.from, store: from };
        if from.replica == message.to
            || from.replica == INVALID_REPLICA
            || matches!(message.body, Body::Contact)
        {
            return;
        }
        if let Body::CheckRequest(stage, contained_evidence) = message.body {
            self.announce_to_unreadable_replica(from, &message, stage, contained_evidence);
            self.announce_to_stopped_replica(from, &message, stage, contained_evidence);
            self.answer_check_request(from, &message, stage);
        }
        self.update_replica(message.shard, |replica, context| {
            match replica.get_id() == message.to {
                true => replica.handle_message(context, from, message),
                false => Ok(()),
            }
        });
    }

    /// Notes that the connection to `store` failed. It is a hint that speeds up the reaction.
    pub fn handle_peer_unreachable(&mut self, store: StoreId) {
        self.update_all_replicas(|replica, context| {
            replica.handle_peer_unreachable(store, context.resources.tick);
            Ok(())
        });
    }

    /// Takes the result of a job.
    pub fn handle_disk_completion(&mut self, completion: DiskCompletion) {
        self.dispatch_completion(completion.0);
    }

    /// Returns when [`Self::handle_timeout`] must next be called.
    pub fn poll_timeout(&self) -> Instant {
        self.next_tick_time
    }

    /// Does the periodic work if it is due. However late the call is, it counts as one tick, so a
    /// stalled thread reads the messages of its peers before it suspects them.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.next_tick_time {
            return;
        }
        self.next_tick_time =
            (self.next_tick_time + SERVERS.raft_tick).max(now + SERVERS.raft_tick / 2);
        if !self.context.has_failed {
            self.dispatch_tick(now);
        }
    }

    /// Proposes `command`. [`Event::Applied`] follows, unless [`Event::LeadershipEnded`] does first.
    /// The command is dropped if the replica does not lead.
    pub fn propose(&mut self, shard: ShardId, command: &M::Command, token: T) {
        self.notify_replica(shard, |replica, context| replica.propose(context, command, token));
    }

    /// Like [`Self::propose`], but the small `command` passes those that wait for a lagging follower.
    pub fn propose_urgent(&mut self, shard: ShardId, command: &M::Command, token: T) {
        self.notify_replica(shard, |replica, context| {
            replica.propose_urgent(context, command, token)
        });
    }

    /// Asks a quorum to confirm the leadership. [`Event::Confirmed`] follows, unless
    /// [`Event::LeadershipEnded`] does first. The request is dropped if the replica does not lead.
    pub fn confirm_leadership(&mut self, shard: ShardId, token: T) {
        self.notify_replica(shard, |replica, _| replica.confirm_leadership(token));
    }

    /// Makes the replica of `shard` a follower if it leads. [`Event::LeadershipEnded`] follows.
    pub fn resign_leadership(&mut self, shard: ShardId) {
        self.notify_replica(shard, Replica::resign_leadership);
    }

    /// While there is a `cause`, the replicas lead only if no other current voter can.
    pub fn set_eviction(&mut self, cause: Option<EvictionCause>) {
        self.context.resources.eviction = cause;
    }

    /// Reads a payload on any replica, for [`Event::PayloadRead`].
    pub fn read_payload(&mut self, shard: ShardId, payload: PayloadId, token: T) {
        if self.get_state(shard).is_none() {
            return self.context.push_event(Event::PayloadRead { shard, token, payload: None });
        }
        let read = self.context.resources.store.read_payloads(shard, &[payload]);
        self.payload_reads.insert(read, token);
        self.is_store_active = true;
    }

    /// Makes puts leave `reserve_bytes` more of the disk to checkpoints.
    pub fn set_checkpoint_reserve_bytes(&mut self, reserve_bytes: u64) {
        self.context.resources.store.set_checkpoint_reserve_bytes(reserve_bytes);
    }

    /// Learns what the other logs of the server occupy and need.
    pub fn set_other_logs(&mut self, other_logs: tuplelog_storage::OtherLogs) {
        self.context.resources.store.set_other_logs(other_logs);
    }

    /// Changes the limit on the files of the logs of the server.
    pub fn set_quota_bytes(&mut self, quota_bytes: Option<u64>) {
        self.context.resources.store.set_quota_bytes(quota_bytes);
    }

    /// Acts on the inputs since the last call. The work of one call is bounded for each replica.
    pub fn process(&mut self) {
        self.dispatch_store_events();
        let mut busy_shards = BTreeSet::new();
        for shard in std::mem::take(&mut self.active_shards) {
            if self.run_replica(shard, Replica::advance) == Some(Activity::Busy) {
                busy_shards.insert(shard);
            }
            let durable_ticket = self.context.resources.store.get_durable_ticket();
            if self.replicas.get(&shard).is_some_and(|own| own.get_write_ticket() > durable_ticket)
            {
                self.writing_shards.insert(shard);
            }
        }
        self.active_shards = busy_shards;
        self.is_store_active = true;
        self.dispatch_store_events();
    }

    /// Returns whether [`Self::process`] has something to do. This can stay true during long
    /// background work, so the caller must keep passing inputs between the calls.
    pub fn has_work(&self) -> bool {
        !self.context.has_failed && (self.is_store_active || !self.active_shards.is_empty())
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event<M::Output, T>> {
        self.context.events.pop_front()
    }

    /// Returns the next message, and the store to send it to.
    pub fn poll_transmit(&mut self) -> Option<(StoreId, PeerMessage)> {
        self.context.resources.transmits.pop_front().filter(|_| !self.context.has_failed)
    }

    /// Returns the next job. The writes of all replicas since the last call share one sync.
    pub fn poll_disk_job(&mut self) -> Option<DiskJob> {
        if self.context.has_failed {
            return None;
        }
        let Resources { store, computations, .. } = &mut self.context.resources;
        let job = store.poll_job().map(Job::Store).or_else(|| {
            computations.pop_front().map(|(shard, computation)| Job::Compute(shard, computation))
        });
        job.map(DiskJob)
    }
}
