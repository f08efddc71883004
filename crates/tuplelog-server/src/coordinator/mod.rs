//! The duties of a server that are not those of one replica: it registers the server, learns the
//! cluster map, forwards lease renewals, tells clients who leads, and carries the control feed and
//! chunk releases to the shards that the server leads.
//!
//! It is an ordinary client of every shard, those of its own server included.

mod directory;
mod disk_latency;
mod drives;
mod feed;
mod health;
mod liveness;
mod releases;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::{Available, CapacityPlan, Reservation};
use tuplelog_protocol::cluster::{
    ClusterMap, ClusterSettings, DiskCapacity, HeartbeatReply, HistoryReport, LeaseHolder,
    Pressure, ReplicaStatus, ServerDescriptor, ServerHeartbeat, ShardRoute, WorkerActivity,
};
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::directory::{DirectoryDigests, DirectoryUpdate, MapCopy, ServerContact};
use tuplelog_protocol::handover::HandoverSteps;
use tuplelog_protocol::health::{EvictionCause, LinkReport, Reporter};
use tuplelog_protocol::heartbeat::{Heartbeat, HeartbeatKind, HomeStatus, ServerList};
use tuplelog_protocol::ids::{PlacementVersion, ShardId, ShardKind, StoreId};
use tuplelog_protocol::limits::MAX_NAME_BYTES;
use tuplelog_protocol::message::{
    Channel, Refusal, RequestId, Response, ServerMessage, ServerRequest,
};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_protocol::verification::{LossDeclaration, LossScope, VerificationReport};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;
use tuplelog_router::{Completion, Endpoint, Router, Transmit};
use tuplelog_service::Backlog;
use tuplelog_storage::OtherLogs;

use self::directory::RouteDirectory;
pub use self::drives::DriveLayout;
use self::feed::FeedRelay;
use self::health::LocalHealth;
use self::liveness::{LivenessReporter, build_server_list};
use self::releases::ReleaseRelay;
use crate::engine::{EngineId, EngineReport};

/// The most heartbeats a second that all servers together send for that reason. The loss of one rack
/// changes a shard of most servers.
const MAX_FAST_HEARTBEAT_RATE: u32 = 2000;
/// Further renewals are dropped until the next heartbeat; their holders renew again.
const MAX_RENEWAL_COUNT: usize = 1 << 17;
/// The wire version that has added `ServerHeartbeatWithAges`.
const RENEWAL_AGE_VERSION: u32 = 15;
/// The wire version that has added `ServerHeartbeatWithDrives`.
const DRIVE_REPORT_VERSION: u32 = 14;

/// What the coordinator asks its driver to do.
#[derive(Clone, Debug)]
pub enum CoordinatorEvent {
    /// Give this map to every engine.
    MapChanged(Arc<ClusterMap>),
    /// Give this declaration to every engine.
    LossDeclared(LossDeclaration),
    /// Remove any claim to the bootstrap token. Until now it confirms to a bootstrap server without a
    /// rollback marker that it is still the sole voter of the control shard.
    Bootstrapped,
    /// Send `ServerMessage::LeadersChanged` with these routes.
    LeadersChanged(Audience, Vec<ShardRoute>),
    /// Tell every engine why this server should lead no shard, or that it may again.
    EvictionChanged(Option<EvictionCause>),
    /// Give this plan to every engine.
    CapacityPlanChanged(CapacityPlan),
    /// Tell every engine to stop serving, because of a [`StoreRefusal`].
    Refused,
}

/// The connections that get an announcement of leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// This server has become the leader, and any client may be waiting for its predecessor.
    All,
    /// Those with an unanswered request. This server has stopped leading, often because it is overloaded.
    Waiting,
}

/// Why the control shard refuses the heartbeats of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreRefusal {
    /// See [`HeartbeatReply::abandoned_replica`].
    AbandonedReplica(ShardId),
    /// See [`HeartbeatReply::has_history_conflict`].
    HistoryConflict,
}

/// See the [module documentation](self).
#[derive(Debug)]
pub struct Coordinator {
    /// See [`ServerHeartbeat::placement_versions`]. The first map replaces those from the disk.
    pub placement_versions: BTreeMap<ShardId, PlacementVersion>,
    /// See [`ServerHeartbeat::history`].
    pub history: HistoryReport,
    /// See [`ServerHeartbeat::address`].
    pub address: Option<SocketAddr>,
    /// Where the logs are.
    pub drive_layout: DriveLayout,
    /// The newest wire version whose requests the servers accept.
    pub active_version: u32,
    /// The first refusal, and the time at which the server exits.
    refusal: Option<(StoreRefusal, Instant)>,
    /// See [`VerificationReport::unrecorded_losses`].
    unrecorded_losses: BTreeSet<StoreId>,
    started_at: Instant,
    server: ServerDescriptor,
    settings: ClusterSettings,
    router: Router,
    map: Arc<ClusterMap>,
    map_copy: MapCopy,
    /// Whether [`Self::take_contacts`] has a result.
    has_new_contacts: bool,
    /// The stores that have a replica in `map`.
    stores: BTreeSet<StoreId>,
    /// Those among them that run.
    server_list: ServerList,
    reports: BTreeMap<EngineId, EngineReport>,
    directory: RouteDirectory,
    /// Each with the time of its arrival.
    renewals: BTreeMap<LeaseHolder, (Instant, Option<WorkerActivity>)>,
    is_bootstrapped: bool,
    capacity_plan: CapacityPlan,
    process_count: u64,
    /// The lowest reservation in the cluster, and whether that leaves out this server.
    cluster_reservation: (Reservation, bool),
    handover_steps: HandoverSteps,
    pending_heartbeat: Option<RequestId>,
    /// Its contents, if it has a variant that the active version of the control leader may lack.
    fallback_heartbeat: Option<ServerHeartbeat>,
    /// The heartbeat that has asked for a [`DirectoryUpdate`], until it or a later one is answered.
    update_request: Option<RequestId>,
    is_update_lost: bool,
    last_heartbeat_at: Option<Instant>,
    /// The first heartbeat or liveness report since the control leader last answered one.
    unanswered_since: Option<Instant>,
    fast_heartbeats_until: Instant,
    next_relay_at: Instant,
    feed: FeedRelay,
    health: LocalHealth,
    liveness: LivenessReporter,
    releases: ReleaseRelay,
    events: VecDeque<CoordinatorEvent>,
}

impl Coordinator {
    /// Creates the coordinator of `server`. `seed` must differ between starts.
    pub fn new(
        now: Instant,
        server: ServerDescriptor,
        settings: ClusterSettings,
        seed: u64,
    ) -> Self {
        Self {
            directory: RouteDirectory::new(server.store),
            liveness: LivenessReporter::new(now, settings.lease),
            server,
            settings,
            router: Router::new(seed),
            map: Arc::default(),
            map_copy: MapCopy::default(),
            has_new_contacts: false,
            address: None,
            drive_layout: DriveLayout::default(),
            active_version: OLDEST_WIRE_VERSION,
            stores: BTreeSet::new(),
            server_list: ServerList::default(),
            reports: BTreeMap::new(),
            renewals: BTreeMap::new(),
            placement_versions: BTreeMap::new(),
            history: HistoryReport { start_token: Some(seed as u32), ..Default::default() },
            refusal: None,
            unrecorded_losses: BTreeSet::new(),
            started_at: now,
            is_bootstrapped: false,
            capacity_plan: CapacityPlan::default(),
            process_count: 0,
            cluster_reservation: Default::default(),
            handover_steps: HandoverSteps::new(),
            pending_heartbeat: None,
            fallback_heartbeat: None,
            update_request: None,
            is_update_lost: false,
            last_heartbeat_at: None,
            unanswered_since: None,
            fast_heartbeats_until: now + SERVERS.report_period,
            next_relay_at: now,
            feed: FeedRelay::default(),
            health: LocalHealth::new(now),
            releases: ReleaseRelay::default(),
            events: VecDeque::new(),
        }
    }

    /// Answers a request that any server answers by itself. Only a heartbeat may have no answer.
    pub fn handle_request(&mut self, now: Instant, request: ServerRequest) -> Option<Response> {
        Some(match request {
            // Their higher terms would hide the leaders of the other history.
            ServerRequest::GetRoutes(_) if self.refusal.is_some() => Response::Routes(Vec::new()),
            ServerRequest::GetRoutes(shards) => {
                Response::Routes(self.directory.get_routes(now, shards))
            }
            ServerRequest::HasJoined => {
                let has_replica = |report: &EngineReport| {
                    !report.replicas.is_empty()
                        || !report.failed_replicas.is_empty()
                        || report.has_stopped_replica
                };
                Response::HasJoined(
                    !self.map.placements.is_empty() || self.reports.values().any(has_replica),
                )
            }
            ServerRequest::ReportLinks(reporter, report) => {
                self.forward_link_report(reporter, report);
                Response::RunningServers(
                    self.server_list.servers.iter().map(|server| server.store).collect(),
                )
            }
            ServerRequest::Echo(payload)
                if payload.0.is_empty() && !self.health.admit_probe_retry() =>
            {
                Response::Done
            }
            ServerRequest::Echo(payload) => Response::Payloads(vec![Some(payload)]),
            // The runtime answers these, because they concern connections and the data directory.
            ServerRequest::GetVersions | ServerRequest::ActivateVersion(_) => return None,
            ServerRequest::GetUptime => Response::Uptime(now - self.started_at),
            ServerRequest::GetVerification => {
                let mut merged = VerificationReport {
                    unrecorded_losses: self.unrecorded_losses.clone(),
                    ..Default::default()
                };
                for report in self.reports.values().map(|report| report.verification.clone()) {
                    merged.unverified_replicas.extend(report.unverified_replicas);
                    merged.known_servers.extend(report.known_servers);
                }
                Response::Verification(Box::new(merged))
            }
            ServerRequest::DeclareLoss(declaration) => {
                let is_accepted = (self.reports.values())
                    .flat_map(|report| &report.verification.unverified_replicas)
                    .any(|own| declaration.applies_to(own) && !declaration.is_refused_by(own));
                if is_accepted && declaration.scope == LossScope::Store {
                    self.unrecorded_losses.insert(declaration.store);
                }
                self.events.push_back(CoordinatorEvent::LossDeclared(declaration));
                Response::Done
            }
            ServerRequest::Heartbeat(heartbeat) => {
                Response::HomeStatus(self.handle_machine_heartbeat(now, heartbeat)?.into())
            }
            ServerRequest::RenewLease(holder, job, activity) => {
                if self.renewals.len() < MAX_RENEWAL_COUNT {
                    let activity = activity.filter(|row| row.location.host.len() <= MAX_NAME_BYTES);
                    self.renewals.insert(holder, (now, activity));
                }
                if !self.is_forwarding(now) {
                    return Some(Response::Done);
                }
                let revision = job.and_then(|job| self.map.suspending_jobs.get(&job));
                Response::LeaseRenewed {
                    suspension_revision: revision.copied(),
                    handover_step: self.handover_steps.get(&holder).copied(),
                }
            }
        })
    }

    /// Learns whether this server has lacked processors, or had many handshakes, since the last call.
    pub fn set_saturation(&mut self, now: Instant, is_saturated: bool) {
        self.router.set_saturation(now, is_saturated);
    }

    /// Learns whether this server has refused connections at its descriptor limit since the last call.
    pub fn set_refusing(&mut self, is_refusing: bool) {
        self.health.is_refusing = is_refusing;
    }

    /// Returns whether `engine` has reported its replicas.
    pub fn has_report(&self, engine: EngineId) -> bool {
        self.reports.contains_key(&engine)
    }

    /// Returns the registered servers, if they or their contacts have changed since the last call.
    pub fn take_contacts(&mut self) -> Option<BTreeMap<StoreId, ServerContact>> {
        let contacts = self.directory.contacts.get_rows();
        let get_contact =
            |store: &StoreId| (*store, contacts.get(store).copied().unwrap_or_default());
        std::mem::take(&mut self.has_new_contacts)
            .then(|| self.map.racks.keys().map(get_contact).collect())
    }

    /// Returns whether the control leader keeps this server informed of the addresses of the others.
    pub fn has_control_leader(&self, now: Instant) -> bool {
        self.map.racks.contains_key(&self.server.store) && self.is_forwarding(now)
    }

    /// An election alone does not end that.
    fn is_forwarding(&self, now: Instant) -> bool {
        self.refusal.is_none()
            && self.unanswered_since.is_none_or(|time| now - time < SERVERS.report_period)
    }

    fn handle_machine_heartbeat(
        &mut self,
        now: Instant,
        heartbeat: Heartbeat,
    ) -> Option<HomeStatus> {
        let Heartbeat { sender, report, kind, list_digest } = heartbeat;
        match kind {
            HeartbeatKind::Plain | HeartbeatKind::Query => {
                self.liveness.record_heartbeat(now, sender)
            }
            HeartbeatKind::Last => self.liveness.remove_sender(sender),
        }
        if let (LeaseHolder::Agent(agent), Some(report)) = (sender, report) {
            self.forward_link_report(Reporter::Agent(agent), report);
            // The report renews the lease of its agent, and only a renewal is forwarded with its age.
            if self.renewals.len() < MAX_RENEWAL_COUNT {
                self.renewals.insert(sender, (now, None));
            }
        }
        let (is_forwarding, list) = (self.is_forwarding(now), &self.server_list);
        (kind == HeartbeatKind::Query).then(|| HomeStatus {
            is_forwarding,
            // See `GetRoutes`.
            control_route: self
                .router
                .get_route(ShardId::CONTROL)
                .filter(|_| self.refusal.is_none())
                .cloned(),
            list: (is_forwarding && !list.servers.is_empty() && list.digest != list_digest)
                .then(|| list.clone()),
        })
    }

    fn forward_link_report(&mut self, reporter: Reporter, mut report: LinkReport) {
        report.links.retain(|(store, _)| self.stores.contains(store));
        report.links.truncate(self.stores.len());
        self.health.forward_report(reporter, report);
    }

    /// Learns the state of the replicas of one engine.
    pub fn handle_report(&mut self, now: Instant, report: EngineReport) {
        self.health.disk_meter.record_report(report.engine, report.drive, report.disk_timings);
        let previous = self.reports.remove(&report.engine);
        if previous.as_ref().is_none_or(|previous| !previous.has_same_roles_as(&report)) {
            self.fast_heartbeats_until = now + SERVERS.report_period;
            let routes = report.replicas.iter().map(|replica| replica.route.clone()).collect();
            self.router.handle_routes(now, self.server.store, routes);
        }
        if let Some(previous) = &previous {
            self.health.record_load(previous, &report);
        }
        let previous_replicas = previous.map_or_else(Vec::new, |previous| previous.replicas);
        let (elections, resignations): (Vec<_>, _) = (self.directory)
            .replace_local_routes(&previous_replicas, &report.replicas)
            .into_iter()
            .partition(|route| route.leader == Some(self.server.store));
        for (audience, routes) in [(Audience::All, elections), (Audience::Waiting, resignations)] {
            if !routes.is_empty() {
                self.events.push_back(CoordinatorEvent::LeadersChanged(audience, routes));
            }
        }
        let is_bootstrapped = |ReplicaStatus { route, .. }: &ReplicaStatus| {
            route.shard == ShardId::CONTROL
                && !self.map.placements.is_empty()
                && (route.replicas.len() > 1 || self.settings.replica_count == 1)
        };
        if !self.is_bootstrapped && report.replicas.iter().any(is_bootstrapped) {
            self.is_bootstrapped = true;
            self.events.push_back(CoordinatorEvent::Bootstrapped);
        }
        self.reports.insert(report.engine, report);
    }

    /// Makes the replicas of this server hand their leaderships over, and take none.
    pub fn begin_stop(&mut self, now: Instant) {
        self.health.is_stopping = true;
        self.events
            .extend(self.health.poll_eviction_change(now).map(CoordinatorEvent::EvictionChanged));
    }

    /// Returns whether this server leads a shard that another one could take over.
    pub fn has_transferable_leadership(&self) -> bool {
        self.reports.values().any(|report| report.has_transferable_leadership)
    }

    /// Sums the disk usage of the data logs: of all, or of the others on the drive of `excluded`.
    pub fn sum_disk_usage(&self, excluded: Option<EngineId>) -> OtherLogs {
        let drive = excluded.and_then(|engine| Some(self.reports.get(&engine)?.drive));
        let others = self.reports.values().filter(|report| {
            Some(report.engine) != excluded
                && report.engine.kind != ShardKind::Control
                && drive.is_none_or(|drive| drive == report.drive)
        });
        others.fold(OtherLogs::default(), |sum, report| OtherLogs {
            count: sum.count + 1,
            used_bytes: sum.used_bytes + report.disk_used_bytes,
            recyclable_bytes: sum.recyclable_bytes + report.disk_recyclable_bytes,
            reserve_bytes: sum.reserve_bytes + report.disk_reserve_bytes,
        })
    }

    /// Returns the highest pressure among the engines of this server.
    pub fn get_pressure(&self) -> Pressure {
        self.reports.values().map(|report| report.pressure).max().unwrap_or_default()
    }

    /// Returns what each process may retain. The capacity of this server is more recent than that of the others.
    pub fn get_reservation(&self) -> Reservation {
        match self.cluster_reservation {
            (reservation, true) => reservation,
            (reservation, false) => reservation.intersect(self.divide_capacity()),
        }
    }

    fn get_available(&self) -> Available {
        let reports =
            self.reports.values().filter(|report| report.engine.kind != ShardKind::Control);
        reports.map(|report| report.available).fold(Available::default(), Available::intersect)
    }

    fn divide_capacity(&self) -> Reservation {
        let log_count =
            self.reports.keys().filter(|engine| engine.kind == ShardKind::Tuple).count();
        self.capacity_plan.divide(self.get_available(), log_count as u64, self.process_count)
    }

    /// Returns the refusal of the control shard if this server must exit at `now`.
    pub fn get_refusal(&self, now: Instant) -> Option<StoreRefusal> {
        self.refusal.filter(|(_, exit_at)| *exit_at <= now).map(|(refusal, _)| refusal)
    }

    /// Returns the next thing for the driver to do.
    pub fn poll_event(&mut self) -> Option<CoordinatorEvent> {
        self.events.pop_front()
    }

    fn get_next_heartbeat_time(&self) -> Instant {
        let Some(sent_at) = self.last_heartbeat_at else { return self.next_relay_at };
        sent_at
            + match self.pending_heartbeat {
                Some(_) => SERVERS.report_period,
                None if self.is_update_lost => SERVERS.min_heartbeat_interval,
                None if sent_at < self.fast_heartbeats_until => self.get_fast_heartbeat_interval(),
                None => SERVERS.heartbeat_interval,
            }
    }

    fn get_fast_heartbeat_interval(&self) -> Duration {
        let server_count = self.settings.initial_server_count.max(self.map.racks.len() as u32);
        (Duration::from_secs(server_count.into()) / MAX_FAST_HEARTBEAT_RATE)
            .clamp(SERVERS.min_heartbeat_interval, SERVERS.heartbeat_interval)
    }

    fn send_heartbeat(&mut self, now: Instant) {
        if let Some(id) = self.pending_heartbeat {
            self.router.cancel(id);
        }
        let reports = self.reports.values();
        let disk_used_bytes = reports.clone().map(|report| report.disk_used_bytes).sum();
        let drives = self.drive_layout.build_report(reports.clone());
        let chunk_reports = reports.clone().filter(|report| report.engine.kind.stores_chunks());
        let capacities = chunk_reports.map(|report| report.disk_capacity);
        let tuple_reports = reports.clone().filter(|report| report.engine.kind == ShardKind::Tuple);
        let (renewals, renewal_ages): (Vec<_>, Vec<_>) = (std::mem::take(&mut self.renewals)
            .into_iter())
        .map(|(holder, (arrived_at, activity))| ((holder, activity), now - arrived_at))
        .unzip();
        let heartbeat = ServerHeartbeat {
            server: self.server.clone(),
            settings: self.settings.clone(),
            map_version: self.map.version,
            directory: self.update_request.is_none().then(|| {
                Box::new(DirectoryDigests {
                    map: self.map_copy.get_digests(),
                    routes: self.directory.remote_routes.get_digest(),
                    contacts: self.directory.contacts.get_digest(),
                })
            }),
            address: self.address,
            placement_versions: self.placement_versions.clone(),
            history: self.history.clone().into(),
            replicas: reports.clone().flat_map(|report| report.replicas.clone()).collect(),
            failed_replicas: reports
                .clone()
                .flat_map(|report| report.failed_replicas.clone())
                .collect(),
            renewals,
            copied_bytes: reports.clone().map(|report| report.copied_bytes).sum(),
            disk_used_bytes,
            disk_capacity_bytes: drives.capacities.iter().sum(),
            // A log that is still opening holds up no flush.
            disk_capacity: capacities
                .min_by_key(|capacity| capacity.checkpoint_bytes)
                .unwrap_or(DiskCapacity::UNLIMITED),
            available: self.get_available().into(),
            reservation: self.divide_capacity(),
            memory_limits: tuple_reports.map(|report| report.memory_limit_bytes).collect(),
            health: self.health.take_report(now, &self.router).into(),
            pressure: self.get_pressure(),
        };
        let has_drives = drives.capacities.len() > 1 && self.active_version >= DRIVE_REPORT_VERSION;
        let has_ages = !renewal_ages.is_empty() && self.active_version >= RENEWAL_AGE_VERSION;
        self.fallback_heartbeat = (has_drives || has_ages).then(|| heartbeat.clone());
        let request = match has_drives.then_some(drives) {
            drives if has_ages => {
                ControlRequest::ServerHeartbeatWithAges(Box::new((heartbeat, drives, renewal_ages)))
            }
            Some(drives) => {
                ControlRequest::ServerHeartbeatWithDrives(Box::new((heartbeat, drives)))
            }
            None => ControlRequest::ServerHeartbeat(heartbeat),
        };
        let id = self.router.send(now, ShardId::CONTROL, request.into());
        self.pending_heartbeat = Some(id);
        self.update_request.get_or_insert(id);
        self.is_update_lost = false;
        self.last_heartbeat_at = Some(now);
    }

    fn handle_heartbeat_reply(&mut self, now: Instant, reply: HeartbeatReply) {
        let refusal = (reply.abandoned_replica.map(StoreRefusal::AbandonedReplica))
            .or(reply.has_history_conflict.then_some(StoreRefusal::HistoryConflict));
        if let (None, Some(refusal)) = (self.refusal, refusal) {
            tracing::error!(
                "a restore has separated this server from the control shard; it stops serving"
            );
            let delay = if self.map.placements.is_empty() {
                Duration::ZERO
            } else {
                // If it has had a map, the others were restored while it ran, perhaps by mistake,
                // which only its replicas can show them.
                SERVERS.control_outage_timeout
            };
            self.refusal = Some((refusal, now + delay));
            self.events.push_back(CoordinatorEvent::Refused);
        }
        if self.refusal.is_some() {
            return;
        }
        self.unrecorded_losses.clear();
        self.health.set_eviction(now, &reply);
        self.health.set_lease_usage(now, reply.lease_usage);
        self.unanswered_since = None;
        if std::mem::replace(&mut self.capacity_plan, reply.capacity_plan) != reply.capacity_plan {
            self.events.push_back(CoordinatorEvent::CapacityPlanChanged(reply.capacity_plan));
        }
        self.process_count = reply.process_count;
        self.cluster_reservation = (reply.reservation, reply.eviction == Some(EvictionCause::Full));
        self.handover_steps = reply.handover_steps;
    }

    /// Applies the update in the reply to any heartbeat, even to one that has been replaced. Otherwise a
    /// server would never get an update that takes longer than `SERVERS.report_period`.
    fn handle_directory_update(&mut self, now: Instant, update: DirectoryUpdate) {
        let old_versions = (self.map.version, self.directory.contacts.get_digest());
        if let Some(map) = update.map.and_then(|update| self.map_copy.apply_update(update)) {
            self.handle_map(now, map);
        }
        self.directory.update_remote_routes(now, update.routes);
        self.directory.contacts.apply_update(update.contacts);
        if old_versions != (self.map.version, self.directory.contacts.get_digest()) {
            self.server_list =
                build_server_list(&self.map, &self.stores, |store| self.directory.is_silent(store));
            self.has_new_contacts = !self.map.racks.is_empty();
        }
    }

    fn handle_map(&mut self, now: Instant, map: ClusterMap) {
        self.releases.handle_map(&map);
        let members = map.placements.iter().flat_map(|placement| &placement.members);
        let stores = BTreeSet::from_iter(members.map(|member| member.store));
        if stores != self.stores {
            let peers = stores.iter().copied().filter(|&store| store != self.server.store);
            self.router.probe_servers(now, peers.collect());
            self.stores = stores;
        }
        self.placement_versions = (map.placements.iter())
            .filter(|own| own.members.iter().any(|member| member.store == self.server.store))
            .map(|own| (own.shard, own.version))
            .collect();
        self.history.start_token.take_if(|token| map.history.contains_token(*token));
        self.history.newest.clone_from(&map.history);
        self.map = Arc::new(map);
        self.directory.set_map(Arc::clone(&self.map));
        self.fast_heartbeats_until = now + SERVERS.report_period;
        self.events.push_back(CoordinatorEvent::MapChanged(Arc::clone(&self.map)));
    }

    fn collect_backlogs(&self) -> BTreeMap<ShardId, Backlog> {
        self.reports.values().flat_map(|report| report.backlogs.iter().copied()).collect()
    }

    fn handle_completion(&mut self, now: Instant, Completion { id, result }: Completion) {
        let is_heartbeat = self.pending_heartbeat.take_if(|pending| *pending == id).is_some();
        // `upgrade finish` may have reached this server, and not the control leader.
        if is_heartbeat
            && matches!(result, Err(Refusal::Unsupported))
            && let Some(heartbeat) = self.fallback_heartbeat.take()
        {
            let request = ControlRequest::ServerHeartbeat(heartbeat);
            self.pending_heartbeat = Some(self.router.send(now, ShardId::CONTROL, request.into()));
            return;
        }
        let response = result
            .inspect_err(|refusal| {
                tracing::warn!("a shard refused a request of this server: {refusal}")
            })
            .ok();
        match response {
            Some(Response::Control(response)) if is_heartbeat => {
                if let ControlResponse::Heartbeat(reply) = *response {
                    self.handle_heartbeat_reply(now, reply);
                }
            }
            _ if self.liveness.complete_report(id) => self.unanswered_since = None,
            response if self.feed.is_waiting_for(id) => {
                self.feed.handle_response(now, &mut self.router, id, response);
            }
            response => self.releases.handle_response(now, &mut self.router, id, response),
        }
    }
}

impl Endpoint for Coordinator {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.router.handle_servers(now, servers);
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, mut message: ServerMessage) {
        if let ServerMessage::Reply { id, result: Ok(Response::Control(response)), .. } =
            &mut message
            && let ControlResponse::Heartbeat(reply) = &mut **response
            && self.update_request.take_if(|request| request.0 <= id.0).is_some()
            && self.refusal.is_none()
        {
            match reply.directory.take() {
                Some(update) => self.handle_directory_update(now, *update),
                // The update was lost, as with its leader, so the next heartbeat asks again early.
                None => self.is_update_lost = true,
            }
        }
        self.router.handle_message(now, from, message);
        while let Some(completion) = self.router.poll_completion() {
            self.handle_completion(now, completion);
        }
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.router.handle_disconnect(now, store, channel);
    }

    fn handle_connection_refusal(&mut self, now: Instant, store: StoreId, cause: String) {
        self.router.handle_connection_refusal(now, store, cause);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.router.handle_timeout(now);
        self.liveness.handle_timeout(now, &mut self.router);
        self.events
            .extend(self.health.poll_eviction_change(now).map(CoordinatorEvent::EvictionChanged));
        if self.get_next_heartbeat_time() <= now {
            self.send_heartbeat(now);
        }
        if self.pending_heartbeat.is_some() || self.liveness.has_pending_report() {
            self.unanswered_since.get_or_insert(now);
        }
        if self.next_relay_at <= now {
            self.next_relay_at = now + SERVERS.heartbeat_interval;
            let backlogs = self.collect_backlogs();
            self.feed.history.clone_from(&self.history.newest);
            self.feed.handle_backlogs(now, &mut self.router, &backlogs);
            self.releases.handle_backlogs(now, &mut self.router, &backlogs);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let own_timeout = self.get_next_heartbeat_time().min(self.next_relay_at);
        [Some(own_timeout), self.liveness.poll_timeout(), self.router.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.router.poll_transmit()
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::directory::{SourceMap, SourceTable};
    use tuplelog_protocol::ids::{AgentId, MapVersion, Term};
    use tuplelog_protocol::message::{ClientMessageBody, Request};

    use super::*;

    const LEADER: StoreId = StoreId(2);

    /// Returns the coordinator of one of `server_count` servers, which knows the control leader.
    fn start_coordinator(now: Instant, server_count: u32) -> Coordinator {
        let server = ServerDescriptor { store: StoreId(1), name: "a".into(), rack: "a".into() };
        let mut coordinator = Coordinator::new(now, server, ClusterSettings::new(server_count), 0);
        let (shard, term, replicas) = (ShardId::CONTROL, Term(1), vec![LEADER]);
        let route = ShardRoute { shard, term, leader: Some(LEADER), replicas };
        coordinator.handle_message(now, LEADER, ServerMessage::LeadersChanged(vec![route]));
        coordinator
    }

    fn poll_heartbeat(
        coordinator: &mut Coordinator,
        now: Instant,
    ) -> Option<(RequestId, ServerHeartbeat)> {
        coordinator.handle_timeout(now);
        let heartbeats = std::iter::from_fn(|| coordinator.poll_transmit()).filter_map(|own| {
            match &own.message.body {
                ClientMessageBody::Shard(_, Request::Control(request)) => match &**request {
                    ControlRequest::ServerHeartbeat(heartbeat) => {
                        Some((own.message.id, heartbeat.clone()))
                    }
                    _ => None,
                },
                _ => None,
            }
        });
        heartbeats.last()
    }

    /// Answers as a leader with an empty map of `version`.
    fn answer_heartbeat(
        coordinator: &mut Coordinator,
        now: Instant,
        (id, heartbeat): (RequestId, ServerHeartbeat),
        version: u64,
    ) {
        let mut map = SourceMap::default();
        map.set_map(ClusterMap { version: MapVersion(version), ..ClusterMap::default() });
        let directory = heartbeat.directory.map(|known| {
            Box::new(DirectoryUpdate {
                map: Some(map.build_update(known.map)),
                routes: SourceTable::default().build_update(known.routes),
                contacts: SourceTable::default().build_update(known.contacts),
            })
        });
        let reply = HeartbeatReply { directory, ..Default::default() };
        let (reservation, result) =
            (Default::default(), Ok(ControlResponse::Heartbeat(reply).into()));
        coordinator.handle_message(now, LEADER, ServerMessage::Reply { id, reservation, result });
    }

    #[test]
    fn late_update_is_applied_and_not_requested_again_meanwhile() {
        let start = Instant::now();
        let mut coordinator = start_coordinator(start, 3);
        let first = poll_heartbeat(&mut coordinator, start).unwrap();
        let now = start + SERVERS.report_period;
        assert_eq!(poll_heartbeat(&mut coordinator, now).unwrap().1.directory, None);
        answer_heartbeat(&mut coordinator, now, first, 7);
        let (_, third) = poll_heartbeat(&mut coordinator, now + SERVERS.report_period).unwrap();
        assert_eq!((third.map_version, third.directory.is_some()), (MapVersion(7), true));
    }

    #[test]
    fn lost_update_is_requested_again_soon_after_the_next_reply() {
        let start = Instant::now();
        let mut coordinator = start_coordinator(start, 3);
        poll_heartbeat(&mut coordinator, start).unwrap();
        let now = start + SERVERS.report_period;
        let second = poll_heartbeat(&mut coordinator, now).unwrap();
        answer_heartbeat(&mut coordinator, now, second, 7);
        let (_, third) =
            poll_heartbeat(&mut coordinator, now + SERVERS.min_heartbeat_interval).unwrap();
        assert!(third.directory.is_some());
    }

    #[test]
    fn changing_map_does_not_raise_the_heartbeat_rate_of_the_cluster_above_the_limit() {
        for (server_count, expected) in [(5, 25), (200, 10), (1000, 2)] {
            let start = Instant::now();
            let (mut coordinator, mut count) = (start_coordinator(start, server_count), 0);
            for now in (0..1000).map(|offset_ms| start + Duration::from_millis(offset_ms)) {
                if let Some(heartbeat) = poll_heartbeat(&mut coordinator, now) {
                    count += 1;
                    answer_heartbeat(&mut coordinator, now, heartbeat, count);
                }
            }
            assert_eq!(count, expected);
        }
    }

    #[test]
    fn refused_server_gives_no_routes() {
        let server = ServerDescriptor { store: StoreId(1), name: "a".into(), rack: "a".into() };
        let now = Instant::now();
        let mut coordinator = Coordinator::new(now, server, ClusterSettings::new(3), 0);
        coordinator.directory.set_map(crate::engine::create_bootstrap_map(StoreId(1)));
        let request = ServerRequest::GetRoutes(vec![ShardId::CONTROL]);
        assert_ne!(
            coordinator.handle_request(now, request.clone()),
            Some(Response::Routes(Vec::new()))
        );
        let reply = HeartbeatReply { has_history_conflict: true, ..Default::default() };
        coordinator.handle_heartbeat_reply(now, reply);
        assert_eq!(coordinator.handle_request(now, request), Some(Response::Routes(Vec::new())));
    }

    #[test]
    fn refused_server_stops_serving_and_delays_its_exit_if_it_has_had_a_map() {
        let server = ServerDescriptor { store: StoreId(1), name: "a".into(), rack: "a".into() };
        let (now, map) = (Instant::now(), crate::engine::create_bootstrap_map(server.store));
        for (map, expected) in [(Arc::default(), Some(StoreRefusal::HistoryConflict)), (map, None)]
        {
            let mut coordinator = Coordinator::new(now, server.clone(), ClusterSettings::new(3), 0);
            coordinator.map = map;
            let reply = HeartbeatReply { has_history_conflict: true, ..Default::default() };
            coordinator.handle_heartbeat_reply(now, reply);
            coordinator.handle_heartbeat_reply(now, HeartbeatReply::default());
            assert!(matches!(coordinator.poll_event(), Some(CoordinatorEvent::Refused)));
            assert_eq!(coordinator.get_refusal(now), expected);
            assert!(coordinator.get_refusal(now + SERVERS.control_outage_timeout).is_some());
        }
    }

    #[test]
    fn server_that_the_control_leader_does_not_answer_confirms_no_heartbeat_or_renewal() {
        let (name, rack) = ("server".into(), "rack".into());
        let (server, start) = (ServerDescriptor { store: StoreId(1), name, rack }, Instant::now());
        let mut coordinator = Coordinator::new(start, server, ClusterSettings::new(3), 0);
        coordinator.handle_timeout(start);
        let holder = LeaseHolder::Agent(AgentId(1));
        let heartbeat =
            Heartbeat { sender: holder, report: None, kind: HeartbeatKind::Query, list_digest: 0 };
        for (delay_ms, expected) in [(0, true), (900, true), (1000, false)] {
            let now = start + Duration::from_millis(delay_ms);
            let status = coordinator.handle_machine_heartbeat(now, heartbeat.clone()).unwrap();
            let renewal =
                coordinator.handle_request(now, ServerRequest::RenewLease(holder, None, None));
            assert_eq!([status.is_forwarding, renewal != Some(Response::Done)], [expected; 2]);
        }
    }

    #[test]
    fn heartbeat_has_the_age_of_each_renewal_once_the_upgrade_is_finished() {
        let (start, age) = (Instant::now(), Duration::from_millis(300));
        for (active_version, expected_ages) in
            [(RENEWAL_AGE_VERSION - 1, None), (RENEWAL_AGE_VERSION, Some(vec![age]))]
        {
            let mut coordinator = start_coordinator(start, 3);
            coordinator.active_version = active_version;
            let holder = LeaseHolder::Process(Default::default(), Default::default());
            coordinator.handle_request(start, ServerRequest::RenewLease(holder, None, None));

            coordinator.handle_timeout(start + age);

            let mut transmits = std::iter::from_fn(|| coordinator.poll_transmit());
            let ages = transmits.find_map(|own| match &own.message.body {
                ClientMessageBody::Shard(_, Request::Control(request)) => match &**request {
                    ControlRequest::ServerHeartbeat(_) => Some(None),
                    ControlRequest::ServerHeartbeatWithAges(contents) => {
                        Some(Some(contents.2.clone()))
                    }
                    _ => None,
                },
                _ => None,
            });
            assert_eq!(ages, Some(expected_ages));
        }
    }

    #[test]
    fn link_report_of_an_agent_is_forwarded_with_a_renewal_from_its_arrival() {
        let (start, sender) = (Instant::now(), LeaseHolder::Agent(AgentId(1)));
        let mut coordinator = start_coordinator(start, 3);
        for (delay_ms, report) in
            [(0, Some(LinkReport::default())), (200, Some(LinkReport::default())), (400, None)]
        {
            let heartbeat =
                Heartbeat { sender, report, kind: HeartbeatKind::Plain, list_digest: 0 };
            coordinator
                .handle_machine_heartbeat(start + Duration::from_millis(delay_ms), heartbeat);
        }
        let expected = (sender, (start + Duration::from_millis(200), None));
        assert_eq!(coordinator.renewals, BTreeMap::from([expected]));
    }

    #[test]
    fn heartbeat_that_the_control_leader_does_not_support_is_repeated_as_a_plain_one() {
        let now = Instant::now();
        let mut coordinator = start_coordinator(now, 3);
        coordinator.active_version = RENEWAL_AGE_VERSION;
        let holder = LeaseHolder::Process(Default::default(), Default::default());
        coordinator.handle_request(now, ServerRequest::RenewLease(holder, None, None));
        assert_eq!(poll_heartbeat(&mut coordinator, now), None);

        let (id, result) = (coordinator.pending_heartbeat.unwrap(), Err(Refusal::Unsupported));
        let refusal = ServerMessage::Reply { id, reservation: Default::default(), result };
        coordinator.handle_message(now, LEADER, refusal);

        let (id, heartbeat) = poll_heartbeat(&mut coordinator, now).unwrap();
        assert_eq!(heartbeat.renewals, [(holder, None)]);
        answer_heartbeat(&mut coordinator, now, (id, heartbeat), 1);
        assert_eq!(coordinator.map.version, MapVersion(1));
    }

    #[test]
    fn slow_server_allows_only_some_probers_to_retry() {
        let (name, rack) = ("server".into(), "rack".into());
        let (server, now) = (ServerDescriptor { store: StoreId(1), name, rack }, Instant::now());
        let mut coordinator = Coordinator::new(now, server, ClusterSettings::new(3), 0);
        let mut allows_retry = || {
            coordinator.handle_request(now, ServerRequest::Echo(Default::default()))
                != Some(Response::Done)
        };
        assert_eq!((0..1000).filter(|_| allows_retry()).count(), 50);
    }
}
