//! Servers, and the placement of the replicas of every shard.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::{
    ClusterHistory, ClusterSettings, Member, ServerDescriptor, ShardPlacement,
};
use tuplelog_protocol::control::ServerChange;
use tuplelog_protocol::ids::{MapVersion, PlacementVersion, ReplicaId, ShardId, StoreId};
use tuplelog_protocol::inspect::ServerState;
use tuplelog_protocol::message::Refusal;

use super::table::{Diff, Set, Table};
use super::{ClusterCommand, PlacementChange};

/// The servers and the placements.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub struct Cluster {
    pub(super) settings: Option<ClusterSettings>,
    pub(super) is_initialized: bool,
    pub(super) servers: Table<StoreId, Server>,
    /// A removed server may still be running, and its heartbeats must not add it again.
    pub(super) removed_servers: Table<StoreId, ServerDescriptor>,
    pub(super) placements: Table<ShardId, PlacementRecord>,
    pub(super) last_replica: ReplicaId,
    pub(super) map_version: MapVersion,
    pub(super) history: ClusterHistory,
    /// With `replica_count` 1, the length of `history` that each store has synced.
    pub(super) history_lengths: Table<StoreId, u64>,
    /// The stores that an operator has drained. Unlike `ServerState::Draining`, this outlasts their loss.
    pub(super) drained_stores: Set<StoreId>,
}

/// A registered server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    /// Its identity.
    pub descriptor: ServerDescriptor,
    /// What operators have said about it. Whether it is up is not logged.
    pub state: ServerState,
}

/// A placement and its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementRecord {
    /// The placement.
    pub placement: ShardPlacement,
    /// Whether the leader of the shard has reported this version as converged.
    pub is_converged: bool,
    /// The members that were added since the last converged version, and so may lack the data.
    pub joining: Vec<StoreId>,
}

impl PlacementRecord {
    /// Iterates over the stores of the members.
    pub fn stores(&self) -> impl Iterator<Item = StoreId> + Clone {
        self.placement.members.iter().map(|member| member.store)
    }

    /// Returns whether the members may change. The first members of a group must all bootstrap with the same
    /// list, or they could form two groups, so version 1 stays until it has converged.
    pub fn is_changeable(&self) -> bool {
        self.is_converged || self.placement.version > PlacementVersion(1)
    }
}

impl Cluster {
    /// Returns the settings, once the control shard is bootstrapped.
    pub fn settings(&self) -> Option<&ClusterSettings> {
        self.settings.as_ref()
    }

    /// Returns whether all shards have been converged at once, now or earlier.
    pub fn is_initialized(&self) -> bool {
        self.is_initialized
    }

    /// Returns the registered servers.
    pub fn servers(&self) -> &Table<StoreId, Server> {
        &self.servers
    }

    /// Iterates over the servers that an operator removed.
    pub fn removed_servers(&self) -> impl Iterator<Item = &ServerDescriptor> {
        self.removed_servers.values()
    }

    /// Returns whether an operator has drained `store`, before or after declaring it lost.
    pub fn is_drained(&self, store: StoreId) -> bool {
        self.drained_stores.contains(&store)
    }

    /// Returns the placement of every shard.
    pub fn placements(&self) -> &Table<ShardId, PlacementRecord> {
        &self.placements
    }

    /// Returns the version of the cluster map.
    pub fn map_version(&self) -> MapVersion {
        self.map_version
    }

    /// Returns the recorded starts.
    pub fn get_history(&self) -> &ClusterHistory {
        &self.history
    }

    /// Returns a length that the history in `store` has, unless that is an old copy.
    pub fn get_history_length(&self, store: StoreId) -> u64 {
        self.history_lengths.get(&store).copied().unwrap_or(0)
    }

    /// Returns whether registering `descriptor` would change anything.
    pub fn needs_registration(&self, descriptor: &ServerDescriptor) -> bool {
        !self.removed_servers.contains_key(&descriptor.store)
            && self.servers.get(&descriptor.store).is_none_or(|old| old.descriptor != *descriptor)
    }

    /// Returns how many members a tuple or chunk shard should have.
    pub fn replica_count(&self) -> usize {
        self.settings().map_or(1, |settings| settings.replica_count as usize)
    }

    /// Counts the members and retiring members on `store`.
    pub fn count_replicas(&self, store: StoreId) -> usize {
        let placements = self.placements.values().map(|record| &record.placement);
        let members = placements.flat_map(|shard| shard.members.iter().chain(&shard.retiring));
        members.filter(|member| member.store == store).count()
    }

    /// Counts the names of the servers that have registered, whatever became of them.
    pub fn count_registered_names(&self) -> usize {
        let servers = self.servers.values().map(|server| &server.descriptor);
        let names = servers.chain(self.removed_servers()).map(|server| &server.name);
        names.collect::<BTreeSet<_>>().len()
    }

    /// Counts names rather than stores, so that a replaced disk and its successor count once.
    fn count_other_active_names(&self, excluded: StoreId) -> usize {
        let servers = self.servers.values().filter(|server| {
            server.state == ServerState::Active && server.descriptor.store != excluded
        });
        servers.map(|server| &server.descriptor.name).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn advance_map_version(&mut self) {
        self.map_version = self.map_version.next();
    }

    /// Applies `command`.
    pub fn apply(&mut self, command: ClusterCommand) -> Result<(), Refusal> {
        match command {
            ClusterCommand::Bootstrap(settings, store) => self.bootstrap_cluster(settings, store),
            ClusterCommand::RegisterServer(descriptor) => self.register_server(descriptor),
            ClusterCommand::ChangeServer(store, change) => self.change_server(store, change)?,
            ClusterCommand::ForgetServer(store) => {
                if self.count_replicas(store) == 0 {
                    self.servers.remove(&store);
                    self.drained_stores.remove(&store);
                }
            }
            ClusterCommand::Place(changes) => {
                changes.into_iter().for_each(|change| self.place_shard(change));
            }
            ClusterCommand::Converge(versions) => self.record_convergence(versions),
            ClusterCommand::RecordStart(token) => self.history.add_token(token),
            ClusterCommand::RecordHistoryLength(store, length) => {
                self.history_lengths.insert(store, length.max(self.get_history_length(store)));
                self.history_lengths.retain(|store, _| self.servers.contains_key(store));
                return Ok(());
            }
        }
        self.advance_map_version();
        Ok(())
    }

    fn bootstrap_cluster(&mut self, settings: ClusterSettings, store: StoreId) {
        if self.settings.is_some() {
            return;
        }
        self.settings = Some(settings);
        self.place_shard(PlacementChange {
            shard: ShardId::CONTROL,
            base_version: PlacementVersion(0),
            stores: vec![store],
            preferred_leader: None,
        });
        // This command was committed by that very configuration.
        self.record_convergence(vec![(ShardId::CONTROL, PlacementVersion(1))]);
    }

    fn register_server(&mut self, descriptor: ServerDescriptor) {
        if self.needs_registration(&descriptor) {
            let state = self.servers.get(&descriptor.store).map(|server| server.state);
            let state = state.unwrap_or(ServerState::Active);
            self.servers.insert(descriptor.store, Server { descriptor, state });
        }
    }

    fn change_server(&mut self, store: StoreId, change: ServerChange) -> Result<(), Refusal> {
        if self.removed_servers.contains_key(&store) {
            if change == ServerChange::Activate {
                self.removed_servers.remove(&store);
            }
            return Ok(());
        }
        let Some(mut server) = self.servers.get(&store).cloned() else {
            return Err(Refusal::NotFound(format!("no server has the store id {store}")));
        };
        server.state = match change {
            ServerChange::Activate => ServerState::Active,
            ServerChange::DeclareLost { .. } => ServerState::Lost,
            ServerChange::Drain if server.state != ServerState::Active => server.state,
            ServerChange::Drain => {
                self.check_drain(&server.descriptor)?;
                ServerState::Draining
            }
            ServerChange::Remove => return self.remove_server(&server.descriptor),
        };
        self.servers.insert(store, server);
        if change == ServerChange::Drain {
            self.drained_stores.insert(store);
        } else if change == ServerChange::Activate {
            self.drained_stores.remove(&store);
        }
        Ok(())
    }

    fn check_drain(&self, server: &ServerDescriptor) -> Result<(), Refusal> {
        let remaining_count = self.count_other_active_names(server.store);
        let replica_count = self.replica_count();
        if remaining_count < replica_count {
            return Err(Refusal::Invalid(format!(
                "draining server {:?} would leave {remaining_count} active servers, and each \
                 shard needs {replica_count}; add a server first",
                server.name
            )));
        }
        Ok(())
    }

    fn remove_server(&mut self, server: &ServerDescriptor) -> Result<(), Refusal> {
        let replica_count = self.count_replicas(server.store);
        if replica_count > 0 {
            return Err(Refusal::Invalid(format!(
                "server {:?} still has {replica_count} replicas; drain it or declare it lost, and \
                 wait until they have moved",
                server.name
            )));
        }
        self.servers.remove(&server.store);
        self.drained_stores.remove(&server.store);
        self.removed_servers.insert(server.store, server.clone());
        Ok(())
    }

    fn place_shard(&mut self, change: PlacementChange) {
        let old = self.placements.get(&change.shard);
        let old_version = old.map(|record| record.placement.version).unwrap_or_default();
        let stores: BTreeSet<StoreId> = change.stores.iter().copied().collect();
        let is_removed = |store| self.removed_servers.contains_key(store);
        if old_version != change.base_version || stores.is_empty() || stores.iter().any(is_removed)
        {
            return;
        }
        let mut record = match old {
            Some(old) if old.stores().eq(stores.iter().copied()) => old.clone(),
            Some(old) if !old.is_changeable() => return,
            _ => self.build_next_version(change.shard, &stores),
        };
        record.placement.preferred_leader =
            change.preferred_leader.filter(|store| stores.contains(store));
        self.placements.insert(change.shard, record);
    }

    /// Every former member may still be a voter, so it stays in `retiring` until a version has
    /// converged. Until then it has its data, so a store that is chosen again keeps its replica id.
    fn build_next_version(
        &mut self,
        shard: ShardId,
        stores: &BTreeSet<StoreId>,
    ) -> PlacementRecord {
        let old = self.placements.remove(&shard);
        let is_new_shard = old.is_none();
        let (version, former, mut joining) = old.map_or_else(Default::default, |old| {
            let ShardPlacement { version, members, retiring, .. } = old.placement;
            (version, [members, retiring].concat(), old.joining)
        });
        let (mut members, retiring): (Vec<Member>, Vec<Member>) =
            former.into_iter().partition(|member| stores.contains(&member.store));
        for &store in stores {
            if members.iter().all(|member| member.store != store) {
                self.last_replica = self.last_replica.next();
                members.push(Member { replica: self.last_replica, store });
                joining.extend((!is_new_shard).then_some(store));
            }
        }
        members.sort_by_key(|member| member.store);
        joining.retain(|store| stores.contains(store));
        let version = version.next();
        let placement =
            ShardPlacement { shard, version, members, retiring, preferred_leader: None };
        PlacementRecord { placement, is_converged: false, joining }
    }

    fn record_convergence(&mut self, versions: Vec<(ShardId, PlacementVersion)>) {
        for (shard, version) in versions {
            if let Some(record) = self.placements.get_mut(&shard)
                && record.placement.version == version
            {
                record.is_converged = true;
                record.placement.retiring.clear();
                record.joining.clear();
            }
        }
        let replica_count = self.replica_count();
        let is_complete = |record: &PlacementRecord| {
            record.is_converged && record.placement.members.len() >= replica_count
        };
        self.is_initialized |=
            self.placements.len() > 1 && self.placements.values().all(is_complete);
    }
}
