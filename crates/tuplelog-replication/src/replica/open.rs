//! The creation and the recovery of a replica.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::ShardPlacement;
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::ids::{LogIndex, PlacementVersion, ReplicaId, Term};
use tuplelog_state::StateMachine;
use tuplelog_storage::{Entry, HardState, LogStore, RecoveredReplica, RetiredReplica, WriteTicket};

use super::Replica;
use super::admission::VerificationState;
use super::persist::Writes;
use crate::config::{ELECTION_TICKS, count_ticks};
use crate::consensus::RaftNode;
use crate::context::{Address, Context, Resources};
use crate::marks::PeerMarks;
use crate::membership::{Membership, decode_with_membership};
use crate::peers::Peers;
use crate::transfer::SnapshotHeader;

/// The placement version at which the members found their group.
const FOUNDING_VERSION: PlacementVersion = PlacementVersion(1);
/// The creation version of an empty replica that a restore has put in the place of a lost one.
const RESTORED_VERSION: PlacementVersion = PlacementVersion(0);

/// The metadata with which a replica is created in the store.
#[derive(Serialize, Deserialize)]
pub(crate) struct Creation {
    version: PlacementVersion,
    /// A bootstrap replica starts from the default state with this membership, as a snapshot at index 1.
    /// At [`RESTORED_VERSION`] it has no state, and only knows its peers by this.
    bootstrap_membership: Option<Membership>,
}

impl Creation {
    pub fn encode_restored(membership: Membership) -> Bytes {
        codec::encode(&Self { version: RESTORED_VERSION, bootstrap_membership: Some(membership) })
    }

    /// Returns the membership of a replica with `metadata` before its first snapshot and entry.
    pub fn decode_membership(metadata: &Bytes) -> Result<Membership, DecodeError> {
        Ok(decode_with_membership::<Self>(metadata)?.bootstrap_membership.unwrap_or_default())
    }
}

/// The decoded records and snapshot of a replica.
pub(crate) struct SavedReplica<M> {
    address: Address,
    creation: Creation,
    snapshot: Option<(SnapshotHeader, M)>,
    pub marks: PeerMarks,
}

impl<M: StateMachine> SavedReplica<M> {
    pub fn decode(recovered: RecoveredReplica) -> Result<Self, DecodeError> {
        Self::decode_with(recovered, M::restore_snapshot_chain)
    }

    /// Like [`Self::decode`], with `restore_state` for the snapshot and its increments.
    pub fn decode_with(
        recovered: RecoveredReplica,
        restore_state: impl FnOnce(&Bytes, &[Bytes]) -> Result<M, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let mut snapshot = None;
        if let Some(stored) = recovered.snapshot {
            let membership = decode_with_membership(&stored.metadata)?;
            let header = SnapshotHeader { index: stored.index.0, term: stored.term.0, membership };
            snapshot = Some((header, restore_state(&stored.state, &stored.increments)?));
        }
        Ok(Self {
            address: Address { shard: recovered.shard, replica: recovered.replica },
            creation: decode_with_membership(&recovered.metadata)?,
            snapshot,
            marks: PeerMarks::decode(&recovered.lazy_record)?,
        })
    }
}

/// Returns whether `placement` proves that the group no longer needs `retired`.
pub(crate) fn is_removal_of_retired_replica(
    placement: &ShardPlacement,
    retired: &RetiredReplica,
) -> bool {
    let mut members = placement.members.iter().chain(&placement.retiring);
    decode_with_membership(&retired.metadata)
        .is_ok_and(|own: Creation| placement.version >= own.version)
        && members.all(|member| member.replica != retired.replica)
}

impl<M: StateMachine, T> Replica<M, T> {
    /// Creates replica `id` of `placement` in the store.
    pub fn create(context: &mut Context<M, T>, placement: &ShardPlacement, id: ReplicaId) -> Self {
        let address = Address { shard: placement.shard, replica: id };
        let bootstrap_membership =
            (placement.version == FOUNDING_VERSION).then(|| Membership::from_placement(placement));
        let creation = Creation { version: placement.version, bootstrap_membership };
        let store = &mut context.resources.store;
        let ticket = store.create_replica(address.shard, id, codec::encode(&creation));
        let mut replica = Self::new(context, address, creation, None, ticket);
        if placement.version == FOUNDING_VERSION && placement.members.len() == 1 {
            // It has no peer to wait for.
            replica.check_deadline_tick = context.resources.tick;
        }
        replica
    }

    pub fn get_creation_version(&self) -> PlacementVersion {
        self.creation_version
    }

    pub fn recover(context: &mut Context<M, T>, saved: SavedReplica<M>) -> Self {
        let SavedReplica { address, creation, snapshot, marks } = saved;
        let mut replica = Self::new(context, address, creation, snapshot, WriteTicket::default());
        replica.peers.marks = marks;
        replica.check_peers(context);
        replica
    }

    /// Like [`Self::recover`], for a replica without its state. It sends nothing until it is reopened.
    pub fn recover_stopped(context: &mut Context<M, T>, saved: SavedReplica<M>) -> Self {
        let SavedReplica { address, creation, snapshot, marks } = saved;
        let mut replica = Self::new(context, address, creation, snapshot, WriteTicket::default());
        (replica.peers.marks, replica.is_stopped) = (marks, true);
        replica
    }

    /// Restarts a stopped replica, whose writes must be durable. It keeps only what it knows of others.
    pub fn reopen(&mut self, context: &mut Context<M, T>, saved: SavedReplica<M>) {
        let marks = std::mem::take(&mut self.peers.marks);
        let SavedReplica { address, creation, snapshot, .. } = saved;
        let reopened = Self::new(context, address, creation, snapshot, WriteTicket::default());
        let stopped = std::mem::replace(self, reopened);
        (self.peers.marks, self.placement) = (marks, stopped.placement);
        self.verification_peers = stopped.verification_peers;
        context.resources.drop_later(address.shard, stopped.state);
        self.check_peers(context);
    }

    fn new(
        context: &mut Context<M, T>,
        address: Address,
        creation: Creation,
        snapshot: Option<(SnapshotHeader, M)>,
        mut ticket: WriteTicket,
    ) -> Self {
        let Resources { store, config, tick, .. } = &mut context.resources;
        let check_deadline_tick = *tick + count_ticks(config.peer_check_timeout.as_millis() as u64);
        let (header, state) = snapshot.unwrap_or_else(|| {
            let index = u64::from(creation.version == FOUNDING_VERSION);
            if store.get_last_index(address.shard).0 < index {
                ticket = write_bootstrap_entry(store, address);
            }
            let membership = creation.bootstrap_membership.unwrap_or_default();
            (SnapshotHeader { index, term: index, membership }, M::default())
        });
        Self {
            address,
            node: RaftNode::new(store, address, &header),
            writes: Writes::new(ticket),
            is_stopped: false,
            state,
            applied_index: header.index,
            membership: header.membership,
            apply_read: None,
            read_entries: Vec::new(),
            next_apply_read_tick: 0,
            failed_read_count: 0,
            placement: None,
            creation_version: creation.version,
            peers: Peers::default(),
            admission: VerificationState::Checking,
            exclusion: Default::default(),
            leader_barrier: None,
            declared_lost_stores: Vec::new(),
            verification_peers: Vec::new(),
            unknown_observer: None,
            joining_peer_tick: None,
            tail_read: None,
            check_deadline_tick,
            saved_progress: VecDeque::new(),
            election_timeout_ticks: context.rng.usize(ELECTION_TICKS),
            election_backoff: Default::default(),
            timeout_now: None,
            leadership: None,
            reported_leader: None,
            priority_tick: None,
            data_tick: 0,
            import: None,
            corrupt_payloads: BTreeSet::new(),
            repair_reads: Vec::new(),
        }
    }
}

/// Fills index 1, which is never sent: a replica without it needs a snapshot.
fn write_bootstrap_entry(store: &mut LogStore, address: Address) -> WriteTicket {
    let entry = Entry { index: LogIndex(1), term: Term(1), data: Bytes::new() };
    let hard_state = HardState { term: Term(1), vote: ReplicaId(0), commit: LogIndex(1) };
    store.append(address.shard, [entry], Some(hard_state))
}
