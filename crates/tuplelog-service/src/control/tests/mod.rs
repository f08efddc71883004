//! Tests of the control service, in virtual time, on a replica that commits at once.

mod decisions;
mod disks;
mod flushes;
mod formations;
mod gangs;
mod handovers;
mod health;
mod holders;
mod lag;
mod leases;
mod parts;
mod requests;
mod scheduler;
mod servers;
mod standbys;
mod streams;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tuplelog_protocol::cluster::{
    ClusterSettings, HeartbeatReply, LeadershipStatus, Pressure, ReplicaStatus, ServerDescriptor,
    ServerHeartbeat, ShardRoute, WorkerActivity,
};
use tuplelog_protocol::control::{
    JobChange, Open, OpenGuard, OpenStream, Opened, SpaceTableVersion, SuspensionRequester,
};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::ids::{
    AgentId, AssignmentEpoch, Incarnation, JobId, MapVersion, PayloadId, ReplicaId, ShardId,
    StoreId, Term,
};
use tuplelog_protocol::job::{
    Assignment, AssignmentId, ExitCredentials, ExitReport, JobSpec, Launch, ProcessGroup,
};
use tuplelog_protocol::message::RequestId;
use tuplelog_protocol::space::SpaceSettings;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::control::PlacementRecord;

use super::*;

const SPACE: &str = "ocean";

struct TestLeader {
    now: Instant,
    state: ControlState,
    proposals: VecDeque<(ControlCommand, Option<Origin>)>,
    confirmations: VecDeque<(Origin, Request)>,
    replies: BTreeMap<Origin, Result<Response, Refusal>>,
}

impl Leader<ControlService> for TestLeader {
    fn now(&self) -> Instant {
        self.now
    }

    fn store_id(&self) -> StoreId {
        StoreId(0)
    }

    fn state(&self) -> &ControlState {
        &self.state
    }

    fn applied_index(&self) -> LogIndex {
        LogIndex(0)
    }

    fn get_cached_payload(&self, _: PayloadId) -> Option<Bytes> {
        None
    }

    fn propose(&mut self, command: ControlCommand, origin: Option<Origin>) {
        self.proposals.push_back((command, origin));
    }

    fn confirm(&mut self, origin: Origin, request: Request) {
        self.confirmations.push_back((origin, request));
    }

    fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        self.replies.insert(origin, result);
    }
}

/// A service, and the servers, agents and workers that are alive around it.
struct Harness {
    service: ControlService,
    leader: TestLeader,
    settings: ClusterSettings,
    request_count: u64,
    tick_count: u64,
    /// They send a heartbeat every 500 ms.
    live_servers: BTreeMap<StoreId, ServerDescriptor>,
    /// What each server reports as failed.
    failed_replicas: BTreeMap<StoreId, Vec<(ShardId, ReplicaId)>>,
    /// Each leader with a follower that is behind it.
    lagging_links: BTreeSet<(StoreId, StoreId)>,
    /// What each server reports.
    copied_bytes: u64,
    /// Since when the disk of each of these servers hangs.
    write_stall_starts: BTreeMap<StoreId, Instant>,
    disk_latencies: BTreeMap<StoreId, tuplelog_protocol::health::DiskLatency>,
    /// They renew every 2 s, each at its own offset.
    live_holders: BTreeSet<LeaseHolder>,
    /// When each sender of heartbeats was last reported as live.
    heard_at: BTreeMap<LeaseHolder, Instant>,
    /// Whether the agents among them report the links of `network`, every 500 ms.
    has_network: bool,
    network: health::Network,
    /// What the servers have from the last heartbeat reply.
    lease_usage: Vec<(LeaseHolder, Duration)>,
}

fn build_agent(id: u64) -> AgentDescriptor {
    let (name, rack) = (format!("agent-{id}"), format!("rack-{}", id % 20));
    AgentDescriptor {
        id: AgentId(id),
        name,
        rack,
        slot_count: 8,
        spare_slot_count: 1,
        epoch: Default::default(),
        resources: Default::default(),
    }
}

fn build_job(count: u32) -> JobSpec {
    let launch = Launch { command: vec!["model".into()], ..Launch::default() };
    JobSpec::new(SPACE, vec![ProcessGroup::new("worker", count, launch)], 3)
}

const GUARD: OpenGuard =
    OpenGuard::Spaces(SpaceTableVersion { last_space: SpaceId(0), deletion_count: 0 });

fn build_open(name: &str) -> Open {
    Open {
        space: SPACE.into(),
        space_settings: SpaceSettings::default(),
        name: name.into(),
        expected_incarnation: Incarnation(0),
        token: 1,
        stream_index: 0,
    }
}

fn build_activity(seconds: u64) -> WorkerActivity {
    WorkerActivity {
        time_since_call: Duration::from_secs(seconds),
        location: Default::default(),
        time_in_call: Duration::ZERO,
        time_without_progress: Duration::ZERO,
        is_stoppable: false,
        time_usage: Default::default(),
        progress: None,
    }
}

fn report_activity(harness: &mut Harness, holder: LeaseHolder, activity: WorkerActivity) {
    let heartbeat = harness.build_heartbeat(harness.live_servers.values().next().unwrap().clone());
    let heartbeat = ServerHeartbeat { renewals: vec![(holder, Some(activity))], ..heartbeat };
    harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
}

fn build_stream_open(assignment: AssignmentId, stream_index: u32, token: u64) -> ControlRequest {
    let expected_incarnation = Incarnation(0);
    ControlRequest::OpenStream(OpenStream { assignment, stream_index, expected_incarnation, token })
}

impl Harness {
    /// Returns a cluster that waits for `server_count` servers.
    fn new(server_count: u32) -> Self {
        let now = Instant::now();
        Self {
            service: ControlService::new(now, 0),
            leader: TestLeader {
                now,
                state: ControlState::default(),
                proposals: VecDeque::new(),
                confirmations: VecDeque::new(),
                replies: BTreeMap::new(),
            },
            settings: ClusterSettings::new(server_count),
            request_count: 0,
            tick_count: 0,
            live_servers: BTreeMap::new(),
            failed_replicas: BTreeMap::new(),
            lagging_links: BTreeSet::new(),
            copied_bytes: 0,
            write_stall_starts: BTreeMap::new(),
            disk_latencies: BTreeMap::new(),
            live_holders: BTreeSet::new(),
            heard_at: BTreeMap::new(),
            has_network: false,
            network: health::Network::default(),
            lease_usage: Vec::new(),
        }
    }

    /// Returns an initialized cluster of `server_count` servers.
    fn start(server_count: u32) -> Self {
        let mut harness = Self::new(server_count);
        (0..server_count.into()).for_each(|store| harness.start_server(store, store));
        harness.send_heartbeats(Vec::new());
        // So many events at one instant use up the plans of a tick.
        if harness.service.planned_row_count >= MAX_PLANNED_ROW_COUNT {
            harness.service.handle_timeout(&mut harness.leader);
            harness.commit_proposals();
        }
        assert!(harness.leader.state.cluster().is_initialized());
        harness
    }

    fn start_server(&mut self, store: u64, name: u64) {
        let (name, rack) = (format!("server-{name}"), format!("rack-{name}"));
        let descriptor = ServerDescriptor { store: StoreId(store), name, rack };
        self.live_servers.insert(descriptor.store, descriptor.clone());
        self.send_heartbeat(descriptor, Vec::new());
    }

    fn change_leader(&mut self) {
        self.service = ControlService::new(self.leader.now, 0);
    }

    /// Sends `request` on a connection of its own, and commits and confirms what follows from it.
    fn send(&mut self, request: ControlRequest) -> Origin {
        self.request_count += 1;
        let connection = ConnectionId(self.request_count);
        let origin = Origin { connection, request: RequestId(0) };
        self.service.handle_request(&mut self.leader, origin, request.into());
        self.commit_proposals();
        while let Some((origin, request)) = self.leader.confirmations.pop_front() {
            self.service.handle_confirmed(&mut self.leader, origin, request);
        }
        origin
    }

    fn report_exit(&mut self, report: ExitReport) {
        let assignment = self.leader.state.build_next_assignment(report.process);
        let placement_token = assignment.map_or(0, |assignment| assignment.placement_token);
        let history = ExitCredentials { placement_token, agent_epoch: Default::default() };
        self.call_control(ControlRequest::ReportExit(report, history));
    }

    fn commit_proposals(&mut self) {
        while let Some((command, origin)) = self.leader.proposals.pop_front() {
            let output = self.leader.state.execute(command, std::time::Duration::ZERO);
            self.service.handle_applied(&mut self.leader, LogIndex(0), origin, output);
        }
    }

    fn call(&mut self, request: ControlRequest) -> Result<Response, Refusal> {
        let origin = self.send(request);
        self.leader.replies.remove(&origin).expect("the request is answered at once")
    }

    fn call_control(&mut self, request: ControlRequest) -> ControlResponse {
        match self.call(request) {
            Ok(Response::Control(response)) => *response,
            other => panic!("expected a control response, got {other:?}"),
        }
    }

    fn is_answered(&self, origin: Origin) -> bool {
        self.leader.replies.contains_key(&origin)
    }

    /// Opens the worker `name` under the assignment `epoch`, or else an external process.
    fn open_process(&mut self, name: &str, epoch: Option<AssignmentEpoch>) -> Opened {
        let request = match epoch {
            Some(epoch) => {
                let process = self.leader.state.find_stream(SPACE, name, 0).unwrap();
                build_stream_open(AssignmentId { process, epoch }, 0, 1)
            }
            None => ControlRequest::Open(build_open(name), GUARD),
        };
        match self.call_control(request) {
            ControlResponse::Opened(opened) => opened,
            other => panic!("expected `Opened`, got {other:?}"),
        }
    }

    fn stop_and_resume_job(&mut self) {
        let (timeout, requester) = (Duration::ZERO, SuspensionRequester::Operator);
        for change in [JobChange::Suspend { timeout, requester }, JobChange::Resume] {
            let job = self.leader.state.list_jobs().remove(0);
            self.call_control(ControlRequest::ChangeJob {
                job: job.id,
                revision: job.revision,
                change,
            });
            self.run_for_seconds(0.2);
        }
    }

    fn get_status(&mut self) -> ClusterStatus {
        match self.call_control(ControlRequest::GetStatus) {
            ControlResponse::Status(status) => status,
            other => panic!("expected `Status`, got {other:?}"),
        }
    }

    fn start_agent(&mut self, id: u64) {
        let poll = ControlRequest::PollAssignments { agent: build_agent(id), known_version: None };
        self.call_control(poll);
        self.live_holders.insert(LeaseHolder::Agent(AgentId(id)));
    }

    fn list_assignments(&self, agent: u64) -> Vec<Assignment> {
        let state = &self.leader.state;
        state.build_assignment_list(&state.agents()[&AgentId(agent)]).assignments
    }

    /// The first live member of a shard leads it, and any placement converges at once.
    fn build_leader_status(
        &self,
        record: &PlacementRecord,
        store: StoreId,
    ) -> Option<ReplicaStatus> {
        let live = record.stores().filter(|store| self.live_servers.contains_key(store));
        let has_failed = |store: &StoreId| {
            let mut failed = self.failed_replicas.get(store).into_iter().flatten();
            failed.any(|&(shard, replica)| {
                shard == record.placement.shard
                    && record.placement.members.iter().any(|member| member.replica == replica)
            })
        };
        let mut current_voters: Vec<StoreId> = live.filter(|store| !has_failed(store)).collect();
        let first_voter = *current_voters.first()?;
        current_voters
            .retain(|&own| own == first_voter || !self.lagging_links.contains(&(store, own)));
        let (shard, converged_version) = (record.placement.shard, record.placement.version);
        let (leader, replicas) = (Some(store), record.stores().collect());
        (first_voter == store).then(|| ReplicaStatus {
            route: ShardRoute { shard, term: Term(self.tick_count + 1), leader, replicas },
            replica: record.placement.members[0].replica,
            applied_index: LogIndex(0),
            payload_bytes: 0,
            memory_bytes: 0,
            leadership: Some(LeadershipStatus {
                current_learners: Vec::new(),
                joint_voters: None,
                converged_version,
                current_voters,
                command_count: 0,
            }),
        })
    }

    fn build_heartbeat(&self, server: ServerDescriptor) -> ServerHeartbeat {
        let records = self.leader.state.cluster().placements().values();
        let replicas = records.filter_map(|record| self.build_leader_status(record, server.store));
        ServerHeartbeat {
            replicas: replicas.collect(),
            failed_replicas: self.failed_replicas.get(&server.store).cloned().unwrap_or_default(),
            health: self.build_health_report(server.store).into(),
            server,
            settings: self.settings.clone(),
            map_version: MapVersion(u64::MAX),
            directory: None,
            address: None,
            history: Default::default(),
            placement_versions: Default::default(),
            renewals: Vec::new(),
            copied_bytes: self.copied_bytes,
            disk_used_bytes: 0,
            disk_capacity_bytes: 1 << 40,
            disk_capacity: tuplelog_protocol::cluster::DiskCapacity::UNLIMITED,
            available: Default::default(),
            reservation: Default::default(),
            memory_limits: [u64::MAX].into(),
            pressure: Pressure::Normal,
        }
    }

    fn send_heartbeat(&mut self, server: ServerDescriptor, renewals: Vec<LeaseHolder>) {
        let renewals = renewals.into_iter().map(|holder| (holder, None)).collect();
        let store = server.store;
        let heartbeat = ServerHeartbeat { renewals, ..self.build_heartbeat(server) };
        let response = self.call_control(ControlRequest::ServerHeartbeat(heartbeat));
        if let ControlResponse::Heartbeat(reply) = response {
            self.network.evictions.insert(store, (reply.eviction, reply.penalty_duration));
            reply.lease_usage.into_iter().for_each(|usage| self.lease_usage = usage);
        }
    }

    fn send_heartbeats(&mut self, mut renewals: Vec<LeaseHolder>) {
        for server in self.live_servers.clone().into_values() {
            self.send_heartbeat(server, std::mem::take(&mut renewals));
        }
    }

    fn run_for_seconds(&mut self, seconds: f64) {
        for _ in 0..(seconds / SERVERS.tick_interval.as_secs_f64()).round() as u64 {
            let tick_time = self.service.next_tick;
            while self.service.next_tick == tick_time {
                self.leader.now = self.service.poll_timeout().unwrap().max(self.leader.now);
                self.service.handle_timeout(&mut self.leader);
            }
            self.commit_proposals();
            self.tick_count += 1;
            if self.tick_count.is_multiple_of(5) {
                let offset = (self.tick_count / 5 % 4) as usize;
                let renewals = self.live_holders.iter().skip(offset).step_by(4).copied().collect();
                self.send_heartbeats(renewals);
            }
        }
    }
}
