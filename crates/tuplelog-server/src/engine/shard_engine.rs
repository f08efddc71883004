//! The engine for one kind of shard.

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_collections::prefetch_value;
use tuplelog_protocol::call::TupleBody;
use tuplelog_protocol::cluster::ClusterMap;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{LogIndex, PayloadId, PlacementVersion, ShardId, ShardKind};
use tuplelog_protocol::inspect::Inspection;
use tuplelog_protocol::message::{BusyCause, FetchMode, Refusal, Request, Response};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_protocol::verification::VerificationReport;
use tuplelog_replication::{Event, HostConfig, ReplicaHost, StoreFailure};
use tuplelog_service::{Origin, Service};
use tuplelog_state::StateMachine;
use tuplelog_storage::FileSystem;

use super::disk_timer::DiskTimer;
use super::fetches::{Fetch, PendingFetches};
use super::flush_queue::FlushQueue;
use super::leader::{Continuation, LedShard, Replicas};
use super::panics::{SuspectRequests, catch_panic, refuse_after_panic};
use super::{
    ControlConfig, DriveIndex, Engine, EngineConfig, EngineId, EngineInput, EngineLayout,
    EngineOutput, EngineReport,
};

pub(super) struct ShardEngine<S: Service> {
    id: EngineId,
    drive: DriveIndex,
    layout: EngineLayout,
    replicas: Replicas<S>,
    control: ControlConfig,
    /// One for each shard that this engine leads.
    services: BTreeMap<ShardId, S>,
    suspect_requests: SuspectRequests,
    flushes: FlushQueue,
    fetches: PendingFetches,
    is_evicted: bool,
    /// For the writes and for the read probes.
    disk_timers: [DiskTimer; 2],
    is_serving: bool,
    fetched_bytes: u64,
    processed_at: Instant,
    next_report_at: Instant,
    reported_disk_bytes: u64,
    random: fastrand::Rng,
}

/// Returns whether an overloaded shard refuses `request`: it has data, or a client asks with it whether
/// to repeat its upload.
fn is_refusable(request: &Request) -> bool {
    matches!(request, Request::Call(_) | Request::Inspect(Inspection::FeedCursor))
        || request.get_chunk().is_some()
}

impl<S: Service> ShardEngine<S> {
    pub fn open(
        now: Instant,
        file_system: &dyn FileSystem,
        config: EngineConfig,
    ) -> Result<Self, StoreFailure> {
        let EngineConfig { id, drive, layout, store, host, tuple_limits, control, unix_time, seed } =
            config;
        let mut random = fastrand::Rng::with_seed(seed);
        let host = HostConfig {
            waits_for_followers: id.kind.stores_chunks(),
            has_fixed_replica_count: id.kind != ShardKind::Control,
            ..host
        };
        let host = ReplicaHost::open(file_system, store, host, random.u64(..), now)?;
        Ok(Self {
            id,
            drive,
            layout,
            control,
            replicas: Replicas {
                store,
                tuple_limits,
                capacity_plan: Default::default(),
                opened_at: (now, unix_time),
                host,
                outputs: Vec::new(),
            },
            services: BTreeMap::new(),
            suspect_requests: SuspectRequests::default(),
            flushes: FlushQueue::default(),
            fetches: PendingFetches::default(),
            is_evicted: false,
            disk_timers: Default::default(),
            is_serving: true,
            fetched_bytes: 0,
            processed_at: now,
            next_report_at: now,
            reported_disk_bytes: 0,
            random,
        })
    }

    fn handle_request(&mut self, now: Instant, origin: Origin, shard: ShardId, request: Request) {
        let host = &self.replicas.host;
        if let Request::InHistory(wrapped) = request {
            let (history, request) = *wrapped;
            return match host.get_history().conflicts_with(&history) {
                true => self.replicas.reply(origin, Err(Refusal::NotLeader(None))),
                false => self.handle_request(now, origin, shard, request.into()),
            };
        }
        // A fetch for another kind of shard goes to the service, which refuses it.
        if let Some(mode) = request.get_fetch_mode(shard.kind)
            && let Some(state) = host.get_state(shard)
        {
            match catch_panic(shard, || S::resolve_fetch(state, &request)) {
                Some(payload_ids) => self.start_fetch(origin, shard, &payload_ids, mode),
                None => self.replicas.reply(origin, Err(refuse_after_panic(shard))),
            }
        } else if self.services.contains_key(&shard) && host.get_state(shard).is_some() {
            if host.is_shard_overloaded(shard) && is_refusable(&request) {
                return self.replicas.reply(origin, Err(Refusal::Busy(BusyCause::Overloaded)));
            }
            if let Request::FlushChunk(store, deadline) = request {
                if let Err(cause) = self.flushes.push_chunk(now, deadline, (origin, shard, store)) {
                    self.replicas.reply(origin, Err(Refusal::Busy(cause)));
                }
                return;
            }
            self.call_service(now, shard, Some(origin), |service, leader| {
                service.handle_request(leader, origin, request)
            });
        } else {
            let refusal = Refusal::NotLeader(host.get_route(shard));
            self.replicas.reply(origin, Err(refusal));
        }
    }

    fn start_fetch(
        &mut self,
        origin: Origin,
        shard: ShardId,
        payload_ids: &[Option<PayloadId>],
        mode: FetchMode,
    ) {
        let host = &mut self.replicas.host;
        let get_cached =
            |id: &Option<PayloadId>| host.get_cached_payload(shard, (*id)?).map(Payload);
        let payloads: Vec<_> = payload_ids.iter().map(get_cached).collect();
        let unread: Vec<_> = (payload_ids.iter().enumerate())
            .filter(|(index, _)| payloads[*index].is_none())
            .filter_map(|(index, id)| Some((index, (*id)?)))
            .collect();
        let is_declined =
            self.is_evicted && mode == FetchMode::Declinable && !self.services.contains_key(&shard);
        let fetch = Fetch { origin, payloads };
        if unread.is_empty() || is_declined {
            return self.answer_fetch(fetch);
        }
        match self.fetches.add_fetch(shard, fetch, unread) {
            Ok(ids) => {
                ids.into_iter().for_each(|id| host.read_payload(shard, id, Continuation::Read(id)))
            }
            Err(cause) => self.replicas.reply(origin, Err(Refusal::Busy(cause))),
        }
    }

    fn answer_fetch(&mut self, Fetch { origin, payloads }: Fetch) {
        self.fetched_bytes +=
            payloads.iter().flatten().map(|payload| payload.0.len() as u64).sum::<u64>();
        self.replicas.reply(origin, Ok(Response::Payloads(payloads)));
    }

    fn handle_map(&mut self, map: &ClusterMap) {
        let placements = map
            .placements
            .iter()
            .filter(|placement| self.layout.get_engine(placement.shard) == self.id);
        // The map with which a server bootstraps the control shard has no history.
        if map.version != Default::default() {
            self.replicas.host.set_history(&map.history);
        }
        self.replicas.host.handle_cluster_map(placements, &map.lost_stores);
    }

    fn handle_event(
        &mut self,
        now: Instant,
        event: Event<<S::Machine as StateMachine>::Output, Continuation>,
    ) {
        match event {
            Event::Applied { shard, index, token: Continuation::Proposal(origin), output } => {
                self.call_service(now, shard, origin, |service, leader| {
                    service.handle_applied(leader, index, origin, output)
                });
            }
            Event::Confirmed { shard, token: Continuation::Confirmation(confirmation) } => {
                let (origin, request) = *confirmation;
                self.call_service(now, shard, Some(origin), |service, leader| {
                    service.handle_confirmed(leader, origin, request)
                });
            }
            Event::PayloadRead { shard, token: Continuation::Read(id), payload } => {
                for fetch in self.fetches.complete_read(shard, id, payload) {
                    self.answer_fetch(fetch);
                }
            }
            Event::Applied { .. } | Event::Confirmed { .. } | Event::PayloadRead { .. } => {
                unreachable!("the host returns each token in the event of its own operation")
            }
            Event::LeadershipStarted { shard, term } => {
                tracing::debug!(%shard, %term, "leadership started");
                let mut service = S::new(now, self.random.u64(..));
                service.set_config(&self.control);
                self.services.insert(shard, service);
                self.next_report_at = now;
            }
            Event::LeadershipEnded { shard } => {
                tracing::debug!(%shard, "leadership ended");
                self.flushes.remove_shard(now, shard);
                self.services.remove(&shard);
                self.next_report_at = now;
            }
            Event::RouteChanged(_) => self.next_report_at = now,
            Event::StoreFailed(failure) => {
                self.replicas.outputs.push(EngineOutput::Failed(failure))
            }
        }
    }

    /// Calls the service of `shard`, unless its replica was removed or stopped in the same batch of
    /// events, in which case `LeadershipEnded` follows.
    ///
    /// A service cannot change the replicated state, so its panic costs only the leadership. Clients
    /// then send their requests to the next leader, so the one of `origin` is refused if it panics here again.
    fn call_service(
        &mut self,
        now: Instant,
        shard: ShardId,
        origin: Option<Origin>,
        call: impl FnOnce(&mut S, &mut LedShard<'_, S>),
    ) {
        if let Some(service) = self.services.get_mut(&shard)
            && self.replicas.host.get_state(shard).is_some()
        {
            let mut leader = self.replicas.lead(now, shard);
            if catch_panic(shard, || call(service, &mut leader)).is_none() {
                if let Some(origin) = origin.filter(|&own| self.suspect_requests.record_panic(own))
                {
                    self.replicas.reply(origin, Err(refuse_after_panic(shard)));
                }
                self.services.remove(&shard);
                self.replicas.host.resign_leadership(shard);
            }
        }
    }

    /// The chunks of a blocked shard leave the window at once, because they use no disk time until it commits.
    fn propose_flush_chunks(&mut self, now: Instant) {
        loop {
            let host = &self.replicas.host;
            self.flushes.complete_chunks(now, |_, shard| host.is_shard_blocked(shard));
            let Some((origin, shard, store)) = self.flushes.poll_chunk(now) else { return };
            if host.is_shard_overloaded(shard) {
                self.replicas.reply(origin, Err(Refusal::Busy(BusyCause::Overloaded)));
                continue;
            }
            self.call_service(now, shard, Some(origin), |service, leader| {
                service.handle_request(leader, origin, Request::StoreChunk(store))
            });
        }
    }

    fn create_report(&mut self) -> EngineReport {
        let host = &self.replicas.host;
        let mut replicas = host.get_replica_statuses();
        // Clients that heard of this leader before its service runs would only be refused.
        for status in
            replicas.iter_mut().filter(|status| !self.services.contains_key(&status.route.shard))
        {
            status.route.leader.take_if(|leader| *leader == self.replicas.store);
            status.leadership = None;
        }
        let led_states =
            self.services.keys().filter_map(|&shard| Some((shard, host.get_state(shard)?)));
        let get_backlog =
            |(shard, state)| Some((shard, catch_panic(shard, || S::get_backlog(state))??));
        let get_statistics =
            |(shard, state)| Some((shard, catch_panic(shard, || S::get_statistics(state))??));
        let list_retirements = |(shard, state)| catch_panic(shard, || S::list_retirements(state));
        let list_servers = |state| catch_panic(ShardId::CONTROL, || S::list_servers(state));
        let usage = host.get_disk_usage();
        EngineReport {
            engine: self.id,
            replicas,
            failed_replicas: host.list_failed_replicas(),
            drive: self.drive,
            disk_timings: self.disk_timers.each_mut().map(DiskTimer::take_timing),
            has_transferable_leadership: host.has_transferable_leadership(),
            has_stopped_replica: host.has_stopped_replica(),
            verification: VerificationReport {
                unrecorded_losses: Default::default(),
                unverified_replicas: host.list_unverified_replicas(),
                known_servers: (host.get_unverified_state(ShardId::CONTROL))
                    .and_then(list_servers)
                    .unwrap_or_default(),
            },
            backlogs: led_states.clone().filter_map(get_backlog).collect(),
            statistics: led_states.clone().filter_map(get_statistics).collect(),
            retirements: led_states.filter_map(list_retirements).flatten().collect(),
            transferred_bytes: usage.written_bytes + self.fetched_bytes,
            copied_bytes: host.get_copied_bytes(),
            disk_used_bytes: usage.used_bytes,
            disk_recyclable_bytes: usage.recyclable_bytes,
            disk_available_bytes: usage.available_bytes,
            disk_capacity: usage.disk_capacity,
            available: host.get_local_available(),
            memory_limit_bytes: host.get_memory_limit_bytes(),
            disk_reserve_bytes: usage.reserve_bytes,
            pressure: host.get_local_pressure(),
        }
    }
}

impl<S: Service> Engine for ShardEngine<S> {
    fn handle_input(&mut self, now: Instant, input: EngineInput) {
        match input {
            EngineInput::StopServing => self.is_serving = false,
            EngineInput::Request(origin, ..) if !self.is_serving => {
                self.replicas.reply(origin, Err(Refusal::NotLeader(None)))
            }
            EngineInput::Request(origin, shard, request) => {
                self.handle_request(now, origin, shard, request)
            }
            EngineInput::BulkShare(share) => self.flushes.share = share,
            EngineInput::UnixTime(time) => self.replicas.opened_at = (now, time),
            EngineInput::Disconnected(connection) => {
                self.flushes.remove_connection(connection);
                for shard in Vec::from_iter(self.services.keys().copied()) {
                    self.call_service(now, shard, None, |service, _| {
                        service.handle_disconnect(connection)
                    });
                }
            }
            EngineInput::Peer(from, message) => {
                self.replicas.host.handle_peer_message(from, *message)
            }
            EngineInput::Eviction(cause) => {
                self.is_evicted = cause.is_some();
                self.replicas.host.set_eviction(cause)
            }
            EngineInput::PeerUnreachable(store) => {
                self.replicas.host.handle_peer_unreachable(store)
            }
            EngineInput::Disk(completion) => self.replicas.host.handle_disk_completion(completion),
            EngineInput::Map(map) => self.handle_map(&map),
            EngineInput::Loss(declaration) => self.replicas.host.declare_loss(&declaration),
            EngineInput::CapacityPlan(plan) => {
                self.replicas.capacity_plan = plan;
                self.replicas.host.set_checkpoint_reserve_bytes(plan.checkpoint_reserve_bytes)
            }
            EngineInput::OtherLogs(other_logs) => self.replicas.host.set_other_logs(other_logs),
        }
    }

    fn prefetch_inputs(&self, inputs: &[EngineInput]) {
        prefetch_value(inputs);
        for input in inputs {
            if let EngineInput::Request(_, shard, Request::Call(call)) = input
                && let Some(state) = self.replicas.host.get_unverified_state(*shard)
            {
                S::prefetch_call(state, call);
                if let [tuple] = call.operation.get_new_tuples()
                    && let TupleBody::Inline(payload) = &tuple.body
                {
                    prefetch_value(&*payload.0);
                }
            }
        }
    }

    fn process(&mut self, now: Instant, outputs: &mut Vec<EngineOutput>) {
        // The timers run a pass in each interval, so a longer gap is a pause of the thread, not of the disk.
        let elapsed =
            (now - std::mem::replace(&mut self.processed_at, now)).min(SERVERS.tick_interval);
        let is_due = |service: &S| service.poll_timeout().is_some_and(|timeout| timeout <= now);
        let due_services = self.services.iter().filter(|(_, service)| is_due(service));
        for shard in due_services.map(|(&shard, _)| shard).collect::<Vec<_>>() {
            self.call_service(now, shard, None, |service, leader| service.handle_timeout(leader));
        }
        self.propose_flush_chunks(now);
        if self.replicas.host.poll_timeout() <= now {
            self.replicas.host.handle_timeout(now);
        }
        self.replicas.host.process();
        while let Some(event) = self.replicas.host.poll_event() {
            self.handle_event(now, event);
        }
        let host = &mut self.replicas.host;
        outputs.extend(std::iter::from_fn(|| host.poll_disk_job()).map(EngineOutput::Disk));
        outputs.extend(
            std::iter::from_fn(|| host.poll_transmit())
                .map(|(store, message)| EngineOutput::Peer(store, Box::new(message))),
        );
        for (timer, progress) in self.disk_timers.iter_mut().zip(host.get_disk_progress()) {
            timer.record_progress(progress, elapsed);
        }
        self.flushes.record_replies(now, &self.replicas.outputs);
        outputs.append(&mut self.replicas.outputs);
        // The logs share one disk, so the others must soon learn of each new file.
        let disk_bytes = self.replicas.host.get_disk_needed_bytes();
        if self.next_report_at <= now || disk_bytes > self.reported_disk_bytes {
            self.reported_disk_bytes = disk_bytes;
            self.next_report_at = now + SERVERS.tick_interval;
            outputs.push(EngineOutput::Report(Box::new(self.create_report())));
        }
    }

    fn poll_timeout(&self) -> Instant {
        if self.replicas.host.has_work() {
            return self.processed_at;
        }
        let own_timeout = self.replicas.host.poll_timeout().min(self.next_report_at);
        let service_timeouts = self.services.values().filter_map(S::poll_timeout);
        let flush_timeout = self.flushes.poll_timeout(self.processed_at);
        service_timeouts.chain(flush_timeout).fold(own_timeout, Instant::min)
    }

    fn list_creation_versions(&self) -> Vec<(ShardId, PlacementVersion)> {
        self.replicas.host.list_creation_versions()
    }

    fn list_applied_indexes(&self) -> Vec<(ShardId, LogIndex)> {
        let host = &self.replicas.host;
        let shards = host.get_replica_statuses().into_iter().map(|status| status.route.shard);
        (shards.filter(|shard| host.get_state(*shard).is_some()))
            .filter_map(|shard| Some((shard, host.get_applied_index(shard)?)))
            .collect()
    }

    fn audit_state(&self, shard: ShardId) -> Vec<u8> {
        let state = self.replicas.host.get_state(shard).expect("the replica has a state");
        state.assert_invariants();
        let mut snapshot = Vec::new();
        state.capture_snapshot().write_to(&mut snapshot).expect("a vector accepts every write");
        snapshot
    }

    fn is_saturated(&self) -> bool {
        self.replicas.host.is_saturated()
    }
}
