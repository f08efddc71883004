//! Judges the copies of stopped logs, and repairs a shard whose copies have no current majority.
//!
//! A repair keeps the membership. Each member that is missing or damaged becomes an empty replica under
//! its old id, and all replicas forget the marks of their peers. No restored log has a rollback marker, so
//! the verification then lets only the longest log win an election. That would be unsafe within one
//! cluster, where a forgotten vote may still count. A restored cluster accepts no message of its original.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::ids::{ReplicaId, ShardId, StoreId};
use tuplelog_storage::{
    BootHistory, CorruptionPolicy, Event, FileSystem, InspectedReplica, LogMark, LogStore, Options,
    inspect_log,
};

use crate::entry::{EntryBody, decode_entry, is_membership};
use crate::event::StoreFailure;
use crate::marks::PeerMarks;
use crate::membership::{Membership, decode_with_membership};
use crate::message::LogPosition;
use crate::replica::Creation;

/// What a restore needs to know of one log. The manifest of a backup stores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogSummary {
    boots: BootHistory,
    /// `None` is a retired or damaged replica.
    replicas: Vec<(ShardId, Option<ReplicaSummary>)>,
    /// Whether it lacks a mark that it once had. None of its replicas then counts as current.
    #[serde(default)]
    is_incomplete: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReplicaSummary {
    id: ReplicaId,
    end: LogPosition,
    /// The last membership that it knows to be committed, and then the later ones in its log.
    memberships: Vec<Membership>,
    marks: PeerMarks,
}

impl ReplicaSummary {
    fn decode(inspected: InspectedReplica) -> Result<Self, DecodeError> {
        let InspectedReplica { recovered, last_term, entries } = inspected;
        let mut memberships = vec![match &recovered.snapshot {
            Some(snapshot) => decode_with_membership(&snapshot.metadata)?,
            None => Creation::decode_membership(&recovered.metadata)?,
        }];
        for entry in entries {
            if entry.index <= recovered.hard_state.commit {
                memberships.clear();
            }
            let EntryBody::Membership(membership) = decode_entry::<()>(&entry.data)? else {
                unreachable!("`is_membership` has selected the entry");
            };
            memberships.push(membership);
        }
        Ok(Self {
            id: recovered.replica,
            end: LogPosition { term: last_term.0, index: recovered.last_index.0 },
            memberships,
            marks: PeerMarks::decode(&recovered.lazy_record)?,
        })
    }

    fn can_lead(&self) -> bool {
        self.end.index > 0
            && self.memberships[0].voters.iter().any(|voter| voter.replica == self.id)
    }
}

impl LogSummary {
    /// Reads the stopped log in `file_system`, which has once reached each of `known_marks`. It modifies nothing.
    pub fn read(
        file_system: &dyn FileSystem,
        known_marks: &[LogMark],
    ) -> Result<Self, StoreFailure> {
        let log = inspect_log(file_system, is_membership, ReplicaSummary::decode)?;
        let replicas = log.replicas.into_iter().map(|(shard, summary)| {
            Ok((
                shard,
                summary.transpose().map_err(|cause| StoreFailure::Undecodable { shard, cause })?,
            ))
        });
        Ok(Self {
            is_incomplete: known_marks.iter().any(|mark| !log.boots.contains_mark(*mark)),
            boots: log.boots,
            replicas: replicas.collect::<Result<_, StoreFailure>>()?,
        })
    }

    /// Returns whether the log has lost its end, or is an old copy.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Returns how often the log has been opened.
    pub fn get_boot_epoch(&self) -> u64 {
        self.boots.get_last_mark().boot_epoch
    }

    /// Iterates over the shards that have a replica here, intact or not.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.replicas.iter().map(|(shard, _)| *shard)
    }
}

/// What a restore does to the replica of one shard in one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaEdit(Edit);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Edit {
    ForgetMarks,
    Remove,
    /// Replaces any replica by an empty one that knows its peers.
    Reset(ReplicaId, Membership),
}

/// How one shard continues from a set of copies.
#[derive(Debug)]
pub struct ShardPlan {
    /// The store with the longest log, from which the shard continues.
    pub source: StoreId,
    /// The index of the last entry in that log.
    pub last_index: u64,
    /// The voters whose copies are intact and not old.
    pub current_voters: Vec<StoreId>,
    /// The other voters.
    pub lost_voters: Vec<StoreId>,
    /// Whether `current_voters` are a quorum, so that `source` has every acknowledged write.
    pub is_lossless: bool,
    /// The members whose store is not in the set. `edits` needs an empty store for each.
    pub missing_stores: BTreeSet<StoreId>,
    /// It is empty if the shard starts as after a reboot.
    pub edits: Vec<(StoreId, ReplicaEdit)>,
}

/// The logs of the stores of one backup.
pub struct CopySet<'a> {
    stores: BTreeSet<StoreId>,
    replicas: BTreeMap<ShardId, BTreeMap<StoreId, (&'a LogSummary, Option<&'a ReplicaSummary>)>>,
}

impl<'a> CopySet<'a> {
    /// Indexes the logs of each of `stores`.
    pub fn new(stores: impl IntoIterator<Item = (StoreId, &'a [LogSummary])>) -> Self {
        let mut set = Self { stores: BTreeSet::new(), replicas: BTreeMap::new() };
        for (store, logs) in stores {
            set.stores.insert(store);
            for log in logs {
                for (shard, replica) in &log.replicas {
                    set.replicas.entry(*shard).or_default().insert(store, (log, replica.as_ref()));
                }
            }
        }
        set
    }

    fn iter_intact_replicas(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (Member, &'a ReplicaSummary)> {
        self.replicas.get(&shard).into_iter().flatten().filter_map(|(&store, (_, replica))| {
            replica.map(|replica| (Member { replica: replica.id, store }, replica))
        })
    }

    /// Returns each store that lacks a write which a peer has seen from it, with one such peer.
    pub fn find_old_stores(&self) -> BTreeMap<StoreId, StoreId> {
        let mut old_stores = BTreeMap::new();
        for (&shard, replicas) in &self.replicas {
            for (member, _) in self.iter_intact_replicas(shard) {
                let (LogSummary { boots, .. }, _) = replicas[&member.store];
                let newer_peer = self.iter_intact_replicas(shard).find(|(_, peer)| {
                    peer.marks
                        .get_highest_mark(member)
                        .is_some_and(|mark| !boots.contains_mark(mark))
                });
                old_stores.extend(newer_peer.map(|(peer, _)| (member.store, peer.store)));
            }
        }
        old_stores
    }

    /// Returns `None` if no intact voter of `shard` has a log. The copies of `old_stores` may lack
    /// acknowledged writes.
    pub fn plan_shard(&self, shard: ShardId, old_stores: &BTreeSet<StoreId>) -> Option<ShardPlan> {
        let candidates = self.iter_intact_replicas(shard).filter(|(_, replica)| replica.can_lead());
        let replicas = self.replicas.get(&shard)?;
        let is_old = |member: &Member| {
            old_stores.contains(&member.store) || replicas[&member.store].0.is_incomplete
        };
        let (source, longest) =
            candidates.max_by_key(|(member, replica)| (replica.end, !is_old(member)))?;
        // A store has one replica of a shard, so a later membership decides its id.
        let members: BTreeMap<StoreId, (Member, &Membership)> = (longest.memberships.iter())
            .flat_map(|membership| {
                membership.iter_members().map(move |member| (member.store, (member, membership)))
            })
            .collect();
        // The longer log of a learner would be a vote floor that no candidate reaches.
        let is_kept = |member: &Member| {
            self.iter_intact_replicas(shard)
                .any(|(own, replica)| own == *member && replica.end <= longest.end)
        };
        let is_current = |member: &Member| is_kept(member) && !is_old(member);
        let voters: BTreeSet<Member> =
            longest.memberships.iter().flat_map(|membership| membership.voters.clone()).collect();
        let (current_voters, lost_voters): (Vec<Member>, Vec<Member>) =
            voters.into_iter().partition(is_current);
        let missing_stores: BTreeSet<StoreId> =
            members.keys().copied().filter(|store| !self.stores.contains(store)).collect();
        let needs_repair = !lost_voters.is_empty()
            || !missing_stores.is_empty()
            || !old_stores.is_empty()
            || replicas.values().any(|(log, replica)| log.is_incomplete || replica.is_none());
        let plan_edit = |store: StoreId| match members.get(&store) {
            Some((member, _)) if is_kept(member) => Edit::ForgetMarks,
            Some((member, membership)) => Edit::Reset(member.replica, (*membership).clone()),
            None => Edit::Remove,
        };
        let stores: BTreeSet<StoreId> = replicas.keys().chain(members.keys()).copied().collect();
        let edits = stores.into_iter().map(|store| (store, ReplicaEdit(plan_edit(store))));
        let list_stores =
            |members: Vec<Member>| members.iter().map(|member| member.store).collect();
        Some(ShardPlan {
            source: source.store,
            last_index: longest.end.index,
            current_voters: list_stores(current_voters),
            lost_voters: list_stores(lost_voters),
            is_lossless: longest
                .memberships
                .iter()
                .all(|membership| membership.is_quorum(is_current)),
            missing_stores,
            edits: edits.filter(|_| needs_repair).collect(),
        })
    }
}

/// Makes `edits` durable in the restored log in `file_system`, or in a new one if that is empty.
pub fn edit_log<'a>(
    file_system: &dyn FileSystem,
    edits: impl IntoIterator<Item = &'a (ShardId, ReplicaEdit)>,
    seed: u64,
) -> Result<(), StoreFailure> {
    let options =
        Options { corruption_policy: CorruptionPolicy::RetireReplicas, ..Options::default() };
    let (mut store, _) = LogStore::open(file_system, options, seed)?;
    for (shard, ReplicaEdit(edit)) in edits {
        match edit {
            Edit::ForgetMarks => store.set_lazy_record(*shard, Bytes::new()),
            Edit::Remove => store.forget_shard(*shard),
            Edit::Reset(id, membership) => {
                store.forget_shard(*shard);
                store.create_replica(*shard, *id, Creation::encode_restored(membership.clone()));
            }
        }
    }
    // It also writes the manifest, which has every edit.
    let ticket = store.clear_lost_tail();
    while let Some(job) = store.poll_job() {
        store.handle_completion(job.run(file_system));
    }
    while let Some(event) = store.poll_event() {
        if let Event::Failed(error) = event {
            return Err(error.into());
        }
    }
    if store.get_durable_ticket() < ticket { Err(StoreFailure::OutOfSpace) } else { Ok(()) }
}
