//! What heartbeats say about servers and shards, and when silence means that a server is dead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::{
    ClusterSettings, DiskCapacity, DriveReport, HeartbeatReply, LeadershipStatus, Member, Pressure,
    ReplicaStatus, ServerDescriptor, ServerHeartbeat, ShardRoute, find_abandoned_replica,
};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::directory::SourceTable;
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{PlacementVersion, ReplicaId, ShardId, StoreId};
use tuplelog_protocol::inspect::{ServerState, ServerSummary, ShardSummary};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::control::{Cluster, ClusterCommand, PlacementRecord, Server};

use super::clock::Uptime;
use super::disk_faults::DiskFaults;
use super::flush::{Capacity, ChunkShares};
use super::full_servers::FullServers;
use super::health::{HealthConfig, HealthTable};
use super::lagging_replicas::{LaggingReplicas, ReplicaSample, ServerSample};
use super::placement_index::PlacementIndex;
use super::planner::{self, Health, LoadMonitor, MovementConfig, ServerView, ShardView};
use super::replacements::ReplacementLimiter;

/// Returns the reply to `heartbeat` if a restore has separated its sender from `cluster`. Only the
/// result of a confirmed leader is valid.
pub(super) fn find_refusal(
    cluster: &Cluster,
    heartbeat: &ServerHeartbeat,
) -> Option<HeartbeatReply> {
    let abandoned_replica = find_registration_conflict(cluster, heartbeat);
    let history = &heartbeat.history.newest;
    let has_history_conflict = !cluster.get_history().starts_with(history)
        || (!heartbeat.history.is_unknown
            && history.get_length() < cluster.get_history_length(heartbeat.server.store));
    (abandoned_replica.is_some() || has_history_conflict).then(|| HeartbeatReply {
        abandoned_replica,
        has_history_conflict,
        ..Default::default()
    })
}

/// Returns a shard whose replica keeps the sender of `heartbeat` from registering: it was added after
/// the backup from which `cluster` was restored.
fn find_registration_conflict(cluster: &Cluster, heartbeat: &ServerHeartbeat) -> Option<ShardId> {
    let store = heartbeat.server.store;
    if cluster.servers().contains_key(&store) {
        return None;
    }
    let placements = cluster.placements().values().map(|record| &record.placement);
    find_abandoned_replica(placements, store, &heartbeat.placement_versions)
}

#[derive(Default)]
pub(super) struct ServerMonitor {
    config: MovementConfig,
    servers: BTreeMap<StoreId, ServerReport>,
    shards: BTreeMap<ShardId, ShardReport>,
    /// The routes in `shards`, for the servers to copy.
    pub routes: SourceTable<ShardId, ShardRoute>,
    /// As of the last heartbeat or plan.
    pub index: PlacementIndex,
    /// The placements that have converged since the last plan.
    converged: BTreeMap<ShardId, PlacementVersion>,
    /// The live bytes of each shard, as its leader or else any replica has reported them.
    shard_bytes: BTreeMap<ShardId, u64>,
    /// The servers that have reported several drives in their last heartbeat.
    drives: BTreeMap<StoreId, DriveReport>,
    /// Since when each server has had more than its share of the bytes.
    uneven_starts: BTreeMap<StoreId, Uptime>,
    /// As in [`planner::Outcome`].
    awaited_racks: BTreeMap<ShardId, BTreeSet<String>>,
    full_servers: FullServers,
    disk_faults: DiskFaults,
    lagging_replicas: LaggingReplicas,
    replacements: ReplacementLimiter,
    loads: LoadMonitor,
}

/// The last heartbeat of a server.
struct ServerReport {
    is_starting: bool,
    copied_bytes: u64,
    disk_used_bytes: u64,
    disk_capacity_bytes: u64,
    disk_capacity: DiskCapacity,
    memory_limits: Vec<u64>,
    pressure: Pressure,
    failed_replicas: Vec<(ShardId, ReplicaId)>,
}

/// The last report of the leader of a shard with the highest term.
struct ShardReport {
    received_at: Uptime,
    route: ShardRoute,
    current_voters: Vec<StoreId>,
    /// The voters, and the learners that are up to date.
    complete_stores: Vec<StoreId>,
    joint_voters: Option<Box<[Vec<StoreId>; 2]>>,
    memory_bytes: u64,
}

impl ServerMonitor {
    /// Records the drives of the sender if `request` is a heartbeat, and returns it without them.
    pub fn extract_drive_report(&mut self, request: ControlRequest) -> ControlRequest {
        match request {
            ControlRequest::ServerHeartbeatWithDrives(contents) => {
                let (heartbeat, drives) = *contents;
                self.drives.insert(heartbeat.server.store, drives);
                ControlRequest::ServerHeartbeat(heartbeat)
            }
            ControlRequest::ServerHeartbeat(ref heartbeat) => {
                self.drives.remove(&heartbeat.server.store);
                request
            }
            request => request,
        }
    }

    /// Records `heartbeat`, and returns the commands that log what is new in it.
    pub fn handle_heartbeat(
        &mut self,
        health_config: &HealthConfig,
        cluster: &Cluster,
        leader_store: StoreId,
        heartbeat: &ServerHeartbeat,
        now: Uptime,
    ) -> Vec<ClusterCommand> {
        let store = heartbeat.server.store;
        let ServerHeartbeat { disk_used_bytes, disk_capacity_bytes, pressure, .. } = *heartbeat;
        let failed_replicas = heartbeat.failed_replicas.clone();
        let report = ServerReport {
            is_starting: heartbeat.health.is_starting,
            copied_bytes: heartbeat.copied_bytes,
            disk_used_bytes,
            disk_capacity_bytes,
            disk_capacity: heartbeat.disk_capacity,
            memory_limits: heartbeat.memory_limits.to_vec(),
            pressure,
            failed_replicas,
        };
        self.servers.insert(store, report);
        self.index.refresh_index(cluster);
        let (index, report) = (&self.index, &heartbeat.health);
        self.disk_faults.record_heartbeat(health_config, cluster, index, store, report, now);
        for status in &heartbeat.replicas {
            let shard = status.route.shard;
            let Some(record) = cluster.placements().get(&shard) else { continue };
            self.record_replica(store, status, now);
            let version = status.leadership.as_ref().map(|status| status.converged_version);
            if !record.is_converged && version == Some(record.placement.version) {
                self.converged.insert(shard, record.placement.version);
            }
        }
        let majority_pressure = match pressure {
            Pressure::Normal | Pressure::High => None,
            _ => self.find_majority_pressure(store, now),
        };
        let mut config = self.config.clone();
        if self.disk_faults.is_slow(store, now) {
            // Its cleaner is slow too, and its shards would wait for that.
            config.bypass_delay = Duration::ZERO;
        }
        self.full_servers.record_pressure(&config, store, pressure, majority_pressure, now);
        let mut commands = Vec::new();
        if cluster.settings().is_none() && store == leader_store {
            commands.push(ClusterCommand::Bootstrap(heartbeat.settings.clone(), store));
        }
        if cluster.needs_registration(&heartbeat.server) {
            let ServerDescriptor { name, rack, .. } = &heartbeat.server;
            tracing::info!(server = ?name, ?rack, %store, "server registers");
            commands.push(ClusterCommand::RegisterServer(heartbeat.server.clone()));
        }
        // A restore of the control shard restarts its leader. A sole replica has no peer that could
        // prove it old, so its starts count too.
        let is_unreplicated = heartbeat.settings.replica_count == 1;
        if let Some(token) = heartbeat.history.start_token
            && (store == leader_store || is_unreplicated)
            && !cluster.get_history().contains_token(token)
        {
            commands.push(ClusterCommand::RecordStart(token));
        }
        // A store without replicas may still have the file of another history.
        let stored_length =
            heartbeat.history.stored_length.min(heartbeat.history.newest.get_length());
        if is_unreplicated
            && cluster.servers().contains_key(&store)
            && stored_length > cluster.get_history_length(store)
        {
            commands.push(ClusterCommand::RecordHistoryLength(store, stored_length));
        }
        commands
    }

    fn record_replica(&mut self, store: StoreId, status: &ReplicaStatus, now: Uptime) {
        let route = &status.route;
        let known = self.shards.get(&route.shard).map(|report| &report.route);
        if known.is_some_and(|known| known.term > route.term) {
            return;
        }
        self.shard_bytes.entry(route.shard).or_insert(status.payload_bytes);
        if let Some(LeadershipStatus {
            current_voters,
            current_learners,
            joint_voters,
            command_count,
            ..
        }) = &status.leadership
        {
            self.shard_bytes.insert(route.shard, status.payload_bytes);
            self.loads.record_report(route.shard, route.term, *command_count, now);
            let route = ShardRoute { leader: Some(store), ..route.clone() };
            self.routes.set_row(route.shard, Some(&route));
            let current_voters = current_voters.clone();
            let complete_stores = [&route.replicas[..], current_learners].concat();
            self.shards.insert(
                route.shard,
                ShardReport {
                    received_at: now,
                    route,
                    current_voters,
                    complete_stores,
                    joint_voters: joint_voters.clone(),
                    memory_bytes: status.memory_bytes,
                },
            );
        } else if known.is_some_and(|known| known.leader == Some(store) && known.term < route.term)
        {
            self.shards.remove(&route.shard);
            self.routes.set_row(route.shard, None);
        }
    }

    fn get_current_report(&self, shard: ShardId, now: Uptime) -> Option<&ShardReport> {
        self.shards.get(&shard).filter(|report| now - report.received_at < SERVERS.report_lifetime)
    }

    /// Returns the highest pressure that a shard of `store` would have with a majority of its other
    /// voters, or `None` if one has no such majority. A sole replica is not bypassed but moved.
    fn find_majority_pressure(&self, store: StoreId, now: Uptime) -> Option<Pressure> {
        let find_pressure = |shard| {
            let report = self.get_current_report(shard, now)?;
            let others = report.current_voters.iter().filter(|voter| **voter != store);
            let mut pressures: Vec<_> =
                others.filter_map(|voter| Some(self.servers.get(voter)?.pressure)).collect();
            pressures.sort_unstable();
            // Any second voter may be needed for the old or for the new majority of a joint change.
            let voter_count = report.route.replicas.len();
            let index = if report.joint_voters.is_some() {
                voter_count.saturating_sub(2)
            } else {
                voter_count / 2
            };
            pressures.get(index).copied()
        };
        // A retiring member votes until its replacement has been copied.
        let own = self.index.iter_replicas(store);
        own.map(find_pressure).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Returns why `store` should lead no shard, if it should not.
    pub fn get_eviction(
        &self,
        health: &HealthTable,
        store: StoreId,
        now: Uptime,
    ) -> Option<EvictionCause> {
        self.full_servers
            .is_bypassed(store)
            .then_some(EvictionCause::Full)
            .or(health.get_eviction(store))
            .or(self.disk_faults.is_slow(store, now).then_some(EvictionCause::SlowDisk))
    }

    pub fn is_bypassed(&self, store: StoreId) -> bool {
        self.full_servers.is_bypassed(store)
    }

    /// Returns whether [`Self::plan_command`] has a convergence to log.
    pub fn has_convergence(&self) -> bool {
        !self.converged.is_empty()
    }

    /// Returns the next change of servers or placements, if one is needed.
    pub fn plan_command(
        &mut self,
        cluster: &Cluster,
        health: &HealthTable,
        now: Uptime,
    ) -> Option<ClusterCommand> {
        let converged = std::mem::take(&mut self.converged).into_iter();
        let converged = Vec::from_iter(converged.filter(|(shard, version)| {
            let record = &cluster.placements()[shard];
            !record.is_converged && record.placement.version == *version
        }));
        if !converged.is_empty() {
            return Some(ClusterCommand::Converge(converged));
        }
        self.index.refresh_index(cluster);
        self.disk_faults.drop_stale_reports(cluster, |store| health.is_up(store, now));
        let is_obsolete = |server: &&Server| {
            is_replaced(cluster, health, &server.descriptor, now)
                && cluster.count_replicas(server.descriptor.store) == 0
        };
        if let Some(server) = cluster.servers().values().find(is_obsolete) {
            return Some(ClusterCommand::ForgetServer(server.descriptor.store));
        }
        for member in cluster.placements().values().flat_map(|record| &record.placement.retiring) {
            self.full_servers.record_retiring_replica(member.store, now);
        }
        self.update_lags(cluster, health, now);
        let mut servers = self.view_servers(cluster, health, now);
        for server in &mut servers {
            let store = server.descriptor.store;
            server.failed_shards = self.select_failed_shards(cluster, store, now);
            // Replicas learn of a loss from the map. After a reboot the control shard can send none
            // while it waits for the lost store itself, so it drops that one even without a spare.
            if cluster.servers()[&store].state == ServerState::Lost && !health.is_up(store, now) {
                server.failed_shards.push(ShardId::CONTROL);
            }
        }
        self.loads.update_loads(now);
        let view_shard = |shard| ShardView {
            bytes: self.get_shard_bytes(shard),
            memory_bytes: self.shards.get(&shard).map_or(0, |report| report.memory_bytes),
            voters: (self.get_current_report(shard, now))
                .map(|report| (&report.complete_stores[..], &report.current_voters[..])),
        };
        let loads = self.loads.get_loads();
        let planner::Outcome { changes, uneven_stores, awaited_racks } =
            planner::plan_placements(&self.config, cluster, &servers, loads, view_shard);
        if awaited_racks.len() > self.awaited_racks.len() {
            tracing::warn!(
                shard_count = awaited_racks.len(),
                "shards wait for capacity in another rack"
            );
        }
        self.awaited_racks = awaited_racks;
        let get_start = |store| (store, self.uneven_starts.get(&store).copied().unwrap_or(now));
        self.uneven_starts = uneven_stores.into_iter().map(get_start).collect();
        if changes.is_empty() {
            return None;
        }
        tracing::info!(shard_count = changes.len(), "placement changes");
        tracing::debug!(?changes);
        Some(ClusterCommand::Place(changes))
    }

    fn update_lags(&mut self, cluster: &Cluster, health: &HealthTable, now: Uptime) {
        let servers = BTreeMap::from_iter(cluster.servers().keys().map(|&store| {
            let report = self.servers.get(&store);
            let is_absent = !health.is_up(store, now)
                || self.disk_faults.measure_own_stall(store, now).is_some()
                || self.is_bypassed(store)
                || report.is_some_and(|own| own.is_starting || own.pressure >= Pressure::Exhausted);
            let eviction = self.get_eviction(health, store, now);
            let copied_bytes = report.map_or(0, |report| report.copied_bytes);
            (store, ServerSample { is_absent, eviction, copied_bytes })
        }));
        let mut replicas = Vec::new();
        for (&shard, record) in cluster.placements() {
            let report = self.get_current_report(shard, now);
            let memory_bytes = self.shards.get(&shard).map_or(0, |report| report.memory_bytes);
            let bytes = self.get_shard_bytes(shard) + memory_bytes;
            // The rules for failed replicas limit how often those are replaced.
            let is_running = |store: &StoreId| {
                let mut failed =
                    self.servers.get(store).into_iter().flat_map(|own| &own.failed_replicas);
                servers.contains_key(store) && failed.all(|(other, _)| *other != shard)
            };
            for store in record.stores().filter(is_running) {
                let is_learner = report.is_some_and(|own| !own.route.replicas.contains(&store));
                let is_current = report.is_some_and(|own| match is_learner {
                    true => own.complete_stores.contains(&store),
                    false => own.current_voters.contains(&store),
                });
                let leader = report.and_then(|report| report.route.leader);
                replicas.push(ReplicaSample {
                    shard,
                    store,
                    leader,
                    is_current,
                    is_learner,
                    bytes,
                });
            }
        }
        self.lagging_replicas.update_lags(&self.config, &servers, &replicas, now);
    }

    fn get_shard_bytes(&self, shard: ShardId) -> u64 {
        self.shard_bytes.get(&shard).copied().unwrap_or(0)
    }

    /// Returns the shards whose failed replica on `store` is retiring already, or may be replaced now.
    fn select_failed_shards(
        &mut self,
        cluster: &Cluster,
        store: StoreId,
        now: Uptime,
    ) -> Vec<ShardId> {
        let failed = self.servers.get(&store).into_iter().flat_map(|own| &own.failed_replicas);
        // If the leader has a current voter on `store`, the report is from an old copy of that store.
        let has_current_voter = |shard| {
            self.get_current_report(shard, now)
                .is_some_and(|own| own.current_voters.contains(&store))
        };
        let failed: Vec<_> =
            failed.copied().filter(|(shard, _)| !has_current_voter(*shard)).collect();
        let is_selected = |&&(shard, replica): &&(ShardId, ReplicaId)| {
            let Some(record) = cluster.placements().get(&shard) else { return false };
            let member = Member { replica, store };
            record.placement.retiring.contains(&member)
                || (record.placement.members.contains(&member)
                    && self.replacements.admit_replacement(shard, replica, now))
        };
        failed.iter().filter(is_selected).map(|(shard, _)| *shard).collect()
    }

    fn view_servers(
        &self,
        cluster: &Cluster,
        health: &HealthTable,
        now: Uptime,
    ) -> Vec<ServerView> {
        let Some(settings) = cluster.settings() else { return Vec::new() };
        let view_server = |(store, server): (&StoreId, &Server)| ServerView {
            descriptor: server.descriptor.clone(),
            health: self.assess_health(cluster, health, settings, server, now),
            is_evicted: self.get_eviction(health, *store, now).is_some()
                || self.lagging_replicas.has_penalty(*store, now),
            pressure: self.servers.get(store).map_or(Pressure::Normal, |report| report.pressure),
            capacity_bytes: self.servers.get(store).map_or(0, |report| report.disk_capacity_bytes),
            drives: self.drives.get(store).cloned().unwrap_or_default(),
            is_lastingly_silent: (self.disk_faults.measure_own_stall(*store, now))
                .unwrap_or_else(|| measure_silence(cluster, health, &server.descriptor, now))
                >= self.config.control_repair_delay,
            memory_limits: (self.servers.get(store))
                .map_or_else(Vec::new, |report| report.memory_limits.clone()),
            is_lastingly_uneven: (self.uneven_starts.get(store))
                .is_some_and(|start| now - *start >= self.config.min_imbalance_duration),
            is_lastingly_full: self.full_servers.is_lastingly_full(&self.config, *store),
            is_freeing_space: self.full_servers.is_freeing_space(&self.config, *store, now),
            is_leaving: server.state == ServerState::Draining
                || cluster.is_drained(*store)
                || is_replaced(cluster, health, &server.descriptor, now),
            failed_shards: Vec::new(),
            lagging_shards: self.lagging_replicas.list_lagging_shards(*store),
            slow_target_shards: self.lagging_replicas.list_slow_target_shards(*store),
        };
        cluster.servers().iter().map(view_server).collect()
    }

    fn assess_health(
        &self,
        cluster: &Cluster,
        health: &HealthTable,
        settings: &ClusterSettings,
        server: &Server,
        now: Uptime,
    ) -> Health {
        let store = server.descriptor.store;
        let silence = measure_silence(cluster, health, &server.descriptor, now);
        if let Some(stall) = self.disk_faults.measure_own_stall(store, now) {
            let is_dead = server.state == ServerState::Lost
                || stall >= self.compute_repair_delay(cluster, settings, store);
            return if is_dead { Health::Dead } else { Health::Silent };
        }
        match server.state {
            ServerState::Lost => Health::Dead,
            ServerState::Active if health.is_up(store, now) => {
                match self.full_servers.is_unusable(store)
                    && !self.is_needed_for_racks(cluster, health, &server.descriptor, now)
                {
                    true => Health::Draining,
                    false => Health::Up,
                }
            }
            ServerState::Draining if health.is_up(store, now) => Health::Draining,
            _ if is_replaced(cluster, health, &server.descriptor, now) => Health::Dead,
            _ if silence >= self.compute_repair_delay(cluster, settings, store) => Health::Dead,
            _ => Health::Silent,
        }
    }

    /// Returns whether the usable servers are in fewer than three racks, and none is in that of `server`.
    fn is_needed_for_racks(
        &self,
        cluster: &Cluster,
        health: &HealthTable,
        server: &ServerDescriptor,
        now: Uptime,
    ) -> bool {
        let others = cluster.servers().iter().filter(|&(&store, other)| {
            other.state == ServerState::Active
                && health.is_up(store, now)
                && !self.full_servers.is_unusable(store)
        });
        let racks = BTreeSet::from_iter(others.map(|(_, other)| &other.descriptor.rack));
        cluster.replica_count() >= 3 && racks.len() < 3 && !racks.contains(&server.rack)
    }

    /// Adds the time that the repair of `store` would take, so that a reboot does not recopy a
    /// large server.
    fn compute_repair_delay(
        &self,
        cluster: &Cluster,
        settings: &ClusterSettings,
        store: StoreId,
    ) -> Duration {
        let shards = self.index.get_memberships(store).iter();
        let bytes: u64 = shards.map(|&shard| self.get_shard_bytes(shard)).sum();
        let target_count = cluster.servers().len().saturating_sub(1).max(1);
        let rate = self.config.repair_bytes_per_second * target_count as f64;
        settings.repair_delay.max(SERVERS.report_lifetime)
            + Duration::from_secs_f64(bytes as f64 / rate)
    }

    pub fn summarize_servers(
        &self,
        cluster: &Cluster,
        health: &HealthTable,
        now: Uptime,
    ) -> Vec<ServerSummary> {
        let summarize = |server: &Server| {
            let report = self.servers.get(&server.descriptor.store);
            ServerSummary {
                descriptor: server.descriptor.clone(),
                state: server.state,
                is_up: health.is_up(server.descriptor.store, now),
                disk_fault: self.disk_faults.get_fault(server.descriptor.store, now),
                eviction: self.get_eviction(health, server.descriptor.store, now),
                copied_bytes: report.map_or(0, |report| report.copied_bytes),
                disk_used_bytes: report.map_or(0, |report| report.disk_used_bytes),
                disk_capacity_bytes: report.map_or(0, |report| report.disk_capacity_bytes),
                pressure: report.map_or(Pressure::Normal, |report| report.pressure),
            }
        };
        cluster.servers().values().map(summarize).collect()
    }

    /// As in the admission of a leader, a server that is evicted for being full holds up nothing.
    pub fn measure_capacity(
        &self,
        health: &HealthTable,
        shares: &ChunkShares,
        max_checkpoint_bytes: u64,
        now: Uptime,
    ) -> Capacity {
        let get_disk_capacity = |store| self.servers.get(&store).map(|report| report.disk_capacity);
        let up_stores = self.servers.keys().copied().filter(|&store| health.is_up(store, now));
        let limiting_capacities = (up_stores.clone())
            .filter(|&store| !self.full_servers.is_bypassed(store))
            .filter_map(|store| Some((store, get_disk_capacity(store)?)));
        Capacity {
            server_count: up_stores.count().max(1) as u64,
            disk: shares.combine_capacities(limiting_capacities, max_checkpoint_bytes),
            quota_bytes: shares.combine_quotas(get_disk_capacity),
            max_checkpoint_bytes,
        }
    }

    pub fn summarize_shards(
        &self,
        cluster: &Cluster,
        health: &HealthTable,
        now: Uptime,
    ) -> Vec<ShardSummary> {
        let servers = self.view_servers(cluster, health, now);
        let summarize = |(&shard, record): (&ShardId, &PlacementRecord)| {
            let report = self.get_current_report(shard, now);
            ShardSummary {
                placement: record.placement.clone(),
                leader: report.and_then(|report| report.route.leader),
                voters: report.map(|report| report.route.replicas.clone()).unwrap_or_default(),
                joint_voters: report.and_then(|report| report.joint_voters.clone()),
                awaited_racks: self
                    .awaited_racks
                    .get(&shard)
                    .into_iter()
                    .flatten()
                    .cloned()
                    .collect(),
                current_voters: report
                    .map(|report| report.current_voters.clone())
                    .unwrap_or_default(),
                target_replica_count: planner::get_target_replica_count(cluster, &servers, record)
                    as u32,
            }
        };
        cluster.placements().iter().map(summarize).collect()
    }
}

/// Returns whether all servers of `rack` are silent, and most others are up. That is one fault, even if
/// `rack` has most servers.
fn is_rack_lost(cluster: &Cluster, health: &HealthTable, rack: &str, now: Uptime) -> bool {
    let descriptors = cluster.servers().values().map(|server| &server.descriptor);
    let (own, others): (Vec<_>, Vec<_>) = descriptors.partition(|server| server.rack == rack);
    let count_up_servers = |servers: &[&ServerDescriptor]| {
        servers.iter().filter(|server| health.is_up(server.store, now)).count()
    };
    count_up_servers(&own) == 0 && 2 * count_up_servers(&others) > others.len()
}

/// Returns the silence of `server` that counts toward a repair. That of most servers does not, unless
/// the loss of one rack explains it.
fn measure_silence(
    cluster: &Cluster,
    health: &HealthTable,
    server: &ServerDescriptor,
    now: Uptime,
) -> Duration {
    match !health.is_up(server.store, now) && is_rack_lost(cluster, health, &server.rack, now) {
        true => health.measure_total_silence(server.store, now),
        false => health.measure_server_silence(server.store, now),
    }
}

/// Returns whether `server` is silent while another store is up under its name. A new leader cannot
/// tell before it has given both the time to send a heartbeat.
fn is_replaced(
    cluster: &Cluster,
    health: &HealthTable,
    server: &ServerDescriptor,
    now: Uptime,
) -> bool {
    let is_successor = |other: &Server| {
        other.descriptor.name == server.name && health.is_up(other.descriptor.store, now)
    };
    now >= SERVERS.report_lifetime
        && !health.is_up(server.store, now)
        && cluster.servers().values().any(is_successor)
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::Term;
    use tuplelog_state::control::PlacementChange;

    use super::*;

    /// Returns five servers, and a shard that moves from the first three to `target_ids`.
    fn start_move(target_ids: [u64; 3]) -> (Cluster, ServerMonitor) {
        let (mut cluster, mut monitor) = (Cluster::default(), ServerMonitor::default());
        cluster.apply(ClusterCommand::Bootstrap(ClusterSettings::new(3), StoreId(2))).unwrap();
        for store in (1..=5).map(StoreId) {
            let server = ServerDescriptor {
                store,
                name: store.to_string(),
                rack: (store.0 % 3).to_string(),
            };
            cluster.apply(ClusterCommand::RegisterServer(server)).unwrap();
            let report = ServerReport {
                is_starting: false,
                copied_bytes: 0,
                disk_used_bytes: 0,
                disk_capacity_bytes: 0,
                disk_capacity: DiskCapacity::UNLIMITED,
                memory_limits: Vec::new(),
                pressure: Pressure::Normal,
                failed_replicas: Vec::new(),
            };
            monitor.servers.insert(store, report);
        }
        let shard = ShardId::tuple(0);
        for (version, stores) in [(0, [1, 2, 3]), (1, target_ids)] {
            let (base_version, stores) = (PlacementVersion(version), stores.map(StoreId).into());
            cluster.apply(ClusterCommand::Converge(vec![(shard, base_version)])).unwrap();
            let change = PlacementChange { shard, base_version, stores, preferred_leader: None };
            cluster.apply(ClusterCommand::Place(vec![change])).unwrap();
        }
        monitor.index.refresh_index(&cluster);
        (cluster, monitor)
    }

    /// Reports the first `voter_count` stores as voters, and the first `current_count` as up to date.
    fn report_voters(monitor: &mut ServerMonitor, voter_count: u64, current_count: u64) {
        let (shard, replicas) = (ShardId::tuple(0), Vec::from_iter((1..=voter_count).map(StoreId)));
        let report = ShardReport {
            received_at: Uptime::ZERO,
            complete_stores: replicas.clone(),
            joint_voters: (voter_count > 3)
                .then(|| Box::new([[1, 2, 3], [2, 4, 5]].map(|ids| ids.map(StoreId).into()))),
            memory_bytes: 0,
            route: ShardRoute { shard, term: Term(1), leader: Some(StoreId(2)), replicas },
            current_voters: (1..=current_count).map(StoreId).collect(),
        };
        monitor.shards.insert(shard, report);
    }

    #[test]
    fn retiring_voter_is_not_bypassed_while_its_shard_needs_it() {
        let (_, mut monitor) = start_move([2, 3, 4]);
        for (current_count, expected) in [(3, Some(Pressure::Normal)), (2, None)] {
            report_voters(&mut monitor, 3, current_count);
            assert_eq!(monitor.find_majority_pressure(StoreId(1), Uptime::ZERO), expected);
        }
    }

    #[test]
    fn two_old_voters_of_a_joint_change_are_not_both_bypassed() {
        let (_, mut monitor) = start_move([2, 4, 5]);
        report_voters(&mut monitor, 5, 5);
        for pressure in [Pressure::Normal, Pressure::Depleted] {
            monitor.servers.get_mut(&StoreId(3)).unwrap().pressure = pressure;
            assert_eq!(monitor.find_majority_pressure(StoreId(1), Uptime::ZERO), Some(pressure));
        }
    }

    #[test]
    fn depleted_server_is_drained_only_if_three_racks_remain() {
        for (store, up_ids, expected) in [
            (StoreId(1), 1..=5, Health::Draining),
            (StoreId(3), 1..=5, Health::Up),
            (StoreId(3), 3..=4, Health::Up),
        ] {
            let (cluster, mut monitor) = start_move([2, 3, 4]);
            let (config, mut health) = (MovementConfig::DEFAULT, HealthTable::default());
            let now = config.min_imbalance_duration;
            up_ids.for_each(|id| health.handle_heartbeat(StoreId(id), &Default::default(), now));
            for time in [Uptime::ZERO, now / 2, now] {
                let majority_pressure = Some(Pressure::Normal);
                monitor.full_servers.record_pressure(
                    &config,
                    store,
                    Pressure::Depleted,
                    majority_pressure,
                    time,
                );
            }
            let views = monitor.view_servers(&cluster, &health, now);
            assert_eq!(views[store.0 as usize - 1].health, expected);
        }
    }
}
