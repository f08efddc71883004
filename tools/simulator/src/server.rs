//! A server machine: its disks, and the engines and the coordinator that run on it.

mod paths;
mod superseded;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_datagram::ServerPath;
use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{LogIndex, ShardId, ShardKind, StoreId};
use tuplelog_protocol::message::{Channel, ServerMessage, ServerRequest};
use tuplelog_protocol::verification::LossScope;
use tuplelog_replication::{PeerMessage, RecoveryAction, StoreFailure};
use tuplelog_router::{Endpoint, ForwardedReply, Forwarder};
use tuplelog_server::coordinator::Coordinator;
use tuplelog_server::dispatch::{
    Delivery, Destination, Dispatcher, dispatch_frame, set_reservation,
};
use tuplelog_server::engine::{
    Engine, EngineConfig, EngineId, EngineInput, EngineLayout, EngineOutput, create_bootstrap_map,
    open_engine,
};
use tuplelog_service::{ConnectionId, Origin};
use tuplelog_state::StateMachine;
use tuplelog_state::control::{ControlMachine, ControlState};
use tuplelog_storage::fs::MemoryFileSystem;

use self::superseded::SupersededProcess;
use crate::disk::{DamageKind, Disk};
use crate::disk_faults::select_declarations;
use crate::environment::{Address, EndpointEvent, Environment, Event, Node, ServerEvent};
use crate::{Violation, ensure};

struct EngineSlot {
    engine: Box<dyn Engine>,
    /// Requests that wait while the engine is saturated.
    requests: VecDeque<EngineInput>,
    has_input: bool,
    payload_bytes: u64,
    /// Whether the engine has reported that no replica waits for its peers.
    is_verified: bool,
    checked_indexes: BTreeMap<ShardId, LogIndex>,
}

/// A running server process.
struct Process {
    engines: Vec<EngineSlot>,
    coordinator: Coordinator,
    dispatcher: Dispatcher,
    reservation: Reservation,
    /// It shares the address of the coordinator, and each ignores the replies to the other.
    forwarder: Forwarder<Origin>,
    known_store_count: usize,
    connection_ids: BTreeMap<(Address, Channel), ConnectionId>,
    /// Indexed by connection id; `None` once closed.
    connections: Vec<Option<(Address, Channel)>>,
    paths: BTreeMap<ConnectionId, ServerPath>,
}

pub(crate) struct Server {
    index: usize,
    pub layout: EngineLayout,
    pub disk: Disk,
    /// The store that holds the bootstrap token, until the control shard has another voter.
    bootstrap_store: Option<StoreId>,
    /// Whether a fault may have made an I/O operation fail since the server started.
    pub expects_io_error: bool,
    pub is_destroyed: bool,
    boot_count: u32,
    process: Option<Process>,
    pub loses_lock_in_next_job: bool,
    /// No disk job starts before this time.
    pub disk_stalled_until: Instant,
    superseded: Vec<SupersededProcess>,
}

impl Server {
    pub fn new(environment: &mut Environment, index: usize) -> Self {
        let has_equal_quotas = environment.scenario.stability.is_some();
        let mut draw_count = || {
            let has_second_engine = environment.random.u8(..4) == 0 && !has_equal_quotas;
            NonZeroU32::MIN.saturating_add(u32::from(has_second_engine))
        };
        let layout = EngineLayout {
            tuple_engine_count: draw_count(),
            chunk_engine_count: draw_count(),
            checkpoint_engine_count: NonZeroU32::new(
                environment.scenario.settings.checkpoint_shard_count.min(1),
            ),
        };
        let disk = Disk::format(environment, layout);
        let bootstrap_store = (index == 0).then_some(disk.store);
        let server = Self {
            index,
            layout,
            disk,
            bootstrap_store,
            expects_io_error: false,
            is_destroyed: false,
            boot_count: 0,
            process: None,
            loses_lock_in_next_job: false,
            disk_stalled_until: environment.now,
            superseded: Vec::new(),
        };
        server.schedule_start(environment, Duration::from_millis(50));
        server
    }

    /// Returns whether the server runs, and has replicas that still wait for their peers.
    pub fn is_verifying(&self) -> bool {
        self.process.iter().flat_map(|process| &process.engines).any(|slot| !slot.is_verified)
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Returns the payload bytes that the replicas last reported.
    pub fn sum_payload_bytes(&self) -> u64 {
        self.process
            .iter()
            .flat_map(|process| &process.engines)
            .map(|slot| slot.payload_bytes)
            .sum()
    }

    /// Returns the state of its replica of the control shard, if that runs.
    pub fn read_control_state(&self) -> Option<ControlState> {
        let mut engines = self.process.as_ref()?.engines.iter().map(|slot| &slot.engine);
        let engine = engines.find(|engine| {
            engine.list_applied_indexes().into_iter().any(|(shard, _)| shard == ShardId::CONTROL)
        })?;
        let machine =
            ControlMachine::restore_snapshot(&engine.audit_state(ShardId::CONTROL).into());
        Some(machine.expect("a new snapshot is valid").get_state().clone())
    }

    fn get_address(&self) -> Address {
        Address { node: Node::Server(self.index), boot_count: self.boot_count }
    }

    pub fn schedule_start(&self, environment: &mut Environment, mean_delay: Duration) {
        let time = environment.now + environment.draw_duration(mean_delay);
        environment.schedule(time, Node::Server(self.index), Event::Server(ServerEvent::Start));
    }

    /// Kills the process. Its clients learn of it, unless the machine is silent.
    pub fn kill(&mut self, environment: &mut Environment, is_silent: bool) {
        let Some(process) = self.process.take() else { return };
        let store = self.disk.store;
        for &(client, channel) in process.connection_ids.keys().filter(|_| !is_silent) {
            environment.transmit_to_endpoint(Node::Server(self.index), client, || {
                EndpointEvent::Disconnect(store, channel)
            });
        }
    }

    /// Kills the process, loses or tears its unsynced writes, and loses its rollback markers.
    pub fn cut_power(&mut self, environment: &mut Environment) {
        self.kill(environment, true);
        self.kill_superseded();
        self.disk.logs.iter().for_each(MemoryFileSystem::crash);
        self.disk.logs.iter().for_each(MemoryFileSystem::remove_rollback_marker);
    }

    /// Kills the superseded processes, whose open files do not survive a change of the disk.
    pub fn kill_superseded(&mut self) {
        self.superseded.clear();
    }

    /// Lets another program take all the free space.
    pub fn fill_disk(&mut self) {
        self.expects_io_error = true;
        self.disk.logs.iter().for_each(|log| log.set_capacity_bytes(log.get_used_bytes()));
    }

    /// Closes one client connection at both ends.
    pub fn reset_connection(&mut self, environment: &mut Environment) {
        let connections =
            self.process.iter().flat_map(|process| process.connection_ids.keys().copied());
        if let Some((client, channel)) = environment.random.choice(connections.collect::<Vec<_>>())
        {
            self.close_connection(client, channel);
            let store = self.disk.store;
            environment.transmit_to_endpoint(Node::Server(self.index), client, || {
                EndpointEvent::Disconnect(store, channel)
            });
        }
    }

    pub fn handle_event(
        &mut self,
        environment: &mut Environment,
        event: Event,
    ) -> Result<(), Violation> {
        match event {
            Event::Server(ServerEvent::Start) => self.start(environment)?,
            Event::Server(event) => {
                if let Some(event) = self.route_to_superseded(environment, event)? {
                    self.handle_server_event(environment, event);
                }
            }
            Event::Endpoint { boot_count, event } => {
                if let Some(process) =
                    self.process.as_mut().filter(|_| boot_count == self.boot_count)
                {
                    if let EndpointEvent::Message(from, frame) = &event {
                        let message = codec::decode(frame).expect("servers send valid frames");
                        process.forwarder.handle_message(environment.now, *from, message);
                    }
                    event.deliver(environment.now, &mut process.coordinator);
                }
            }
            Event::Timer => return self.run_process(environment),
            Event::EndWorker(_)
            | Event::OutputSynced(_)
            | Event::StreamClosed(_)
            | Event::GangLaunched(..)
            | Event::WorkerExit { .. }
            | Event::WorkerIsolated(..)
            | Event::Store(_)
            | Event::Agent(_) => {
                unreachable!("a server has no workers")
            }
        }
        // The delay lets several inputs share one batch.
        let time = environment.now + environment.draw_duration(Duration::from_micros(50));
        environment.set_timer(Node::Server(self.index), time);
        Ok(())
    }

    fn start(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        if self.is_running() || self.is_destroyed {
            return Ok(());
        }
        let (now, store, layout) = (environment.now, self.disk.store, self.layout);
        let data_log_count = layout.engines().count() as u64 - 1;
        let quota_bytes =
            environment.scenario.quota_bytes_per_log.map(|bytes| bytes * data_log_count);
        let contact_table = std::sync::Arc::default();
        let open = |(id, log): (EngineId, &MemoryFileSystem)| {
            let mut host = environment.scenario.host.clone();
            host.contact_table = Some(std::sync::Arc::clone(&contact_table));
            host.token_store = Some(environment.token_store.clone());
            host.storage.quota_bytes = quota_bytes.filter(|_| id.kind != ShardKind::Control);
            let engine = open_engine(
                now,
                log,
                EngineConfig {
                    unix_time: Default::default(),
                    id,
                    drive: 0,
                    layout,
                    store,
                    host,
                    tuple_limits: environment.scenario.tuple_limits,
                    control: environment.scenario.control.clone(),
                    seed: environment.random.u64(..),
                },
            )?;
            Ok(EngineSlot {
                engine,
                requests: VecDeque::new(),
                has_input: true,
                payload_bytes: 0,
                is_verified: false,
                checked_indexes: BTreeMap::new(),
            })
        };
        let mut engines: Vec<_> = match layout.engines().zip(&self.disk.logs).map(open).collect() {
            Ok(engines) => engines,
            Err(failure) => return self.handle_failure(environment, &failure),
        };
        if self.bootstrap_store == Some(store) {
            engines[0].engine.handle_input(now, EngineInput::Map(create_bootstrap_map(store)));
        }
        let name = format!("server-{}", self.index);
        let rack = format!("rack-{}", self.index % environment.scenario.rack_count);
        tracing::debug!(name, %store, "started");
        let settings = environment.scenario.settings.clone();
        let mut coordinator = Coordinator::new(
            now,
            ServerDescriptor { store, name, rack },
            settings,
            environment.random.u64(..),
        );
        coordinator.active_version = environment.scenario.active_version;
        environment.stores.insert(store, self.index);
        self.disk.record_discovery(now, DamageKind::Corruption);
        self.boot_count += 1;
        self.process = Some(Process {
            engines,
            coordinator,
            dispatcher: Dispatcher::new(layout),
            reservation: Reservation::default(),
            forwarder: Forwarder::new(now, u64::from(self.boot_count + 1) << 32),
            known_store_count: 0,
            connection_ids: BTreeMap::new(),
            connections: Vec::new(),
            paths: BTreeMap::new(),
        });
        Ok(())
    }

    /// Does what the runtime and its supervisor do when a log fails.
    fn handle_failure(
        &mut self,
        environment: &mut Environment,
        failure: &StoreFailure,
    ) -> Result<(), Violation> {
        let index = self.index;
        tracing::debug!(index, %failure, "server failed");
        self.kill(environment, false);
        match failure.get_recovery_action() {
            RecoveryAction::RetireStore => {
                ensure!(
                    self.disk.is_old,
                    "server {index} retired a disk that is not old: {failure}"
                );
                environment.increment_count("store retired");
                environment.losses.insert(self.disk.store, LossScope::Store);
                self.kill_superseded();
                self.disk = Disk::format(environment, self.layout);
            }
            RecoveryAction::DiscardRollbackMarkers => {
                ensure!(
                    self.disk.is_damaged(),
                    "server {index} distrusted an intact disk: {failure}"
                );
                environment.increment_count("rollback markers discarded");
                self.disk.logs.iter().for_each(MemoryFileSystem::remove_rollback_marker);
            }
            RecoveryAction::Stop => {
                ensure!(self.expects_io_error, "server {index} stopped: {failure}");
                environment.increment_count("server stopped by an I/O error");
                if environment.random.bool() {
                    self.cut_power(environment);
                }
                self.disk.logs.iter().for_each(MemoryFileSystem::clear_fault);
            }
        }
        self.schedule_start(environment, Duration::from_millis(500));
        Ok(())
    }

    fn handle_server_event(&mut self, environment: &mut Environment, event: ServerEvent) {
        let (node, own_store) =
            (Node::Server(self.index), self.process.as_ref().map(|_| self.disk.store));
        let is_current = |boot_count| own_store.is_some() && boot_count == self.boot_count;
        match event {
            ServerEvent::Request { from, store, channel, frame } if Some(store) == own_store => {
                self.handle_request(environment, from, channel, &frame);
            }
            ServerEvent::Request { from, store, channel, .. } if !self.is_destroyed => {
                environment
                    .transmit_to_endpoint(node, from, || EndpointEvent::Disconnect(store, channel));
            }
            ServerEvent::Datagram { from, datagram } => {
                self.handle_datagram(environment, from, datagram)
            }
            ServerEvent::ClientClosed { from, channel } => self.close_connection(from, channel),
            ServerEvent::Peer { from, to, frame } if Some(to) == own_store => {
                let message: PeerMessage = codec::decode(&frame).expect("peers send valid frames");
                self.deliver_input(
                    environment,
                    self.layout.get_index(message.get_shard()),
                    EngineInput::Peer(from, Box::new(message)),
                );
            }
            ServerEvent::Peer { from, to, .. }
                if !self.is_destroyed && environment.random.u8(..8) == 0 =>
            {
                let sender = Node::Server(environment.stores[&from]);
                environment
                    .transmit(node, sender, || Event::Server(ServerEvent::PeerUnreachable(to)));
            }
            ServerEvent::PeerUnreachable(store) => {
                self.broadcast_input(environment, || EngineInput::PeerUnreachable(store))
            }
            event @ ServerEvent::RunJob { .. } if environment.now < self.disk_stalled_until => {
                environment.schedule(self.disk_stalled_until, node, Event::Server(event))
            }
            ServerEvent::RunJob { boot_count, engine_index, job } if is_current(boot_count) => {
                let log = &self.disk.logs[engine_index];
                let earlier_bytes = log.get_transferred_bytes();
                let completion = job.run(log);
                let time = environment.draw_completion_time(environment.scenario.disk_latency / 4)
                    + environment
                        .charge_disk_job(self.index, log.get_transferred_bytes() - earlier_bytes);
                environment.schedule(
                    time,
                    node,
                    Event::Server(ServerEvent::JobDone { boot_count, engine_index, completion }),
                );
            }
            ServerEvent::JobDone { boot_count, engine_index, completion }
                if is_current(boot_count) =>
            {
                self.deliver_input(environment, engine_index, EngineInput::Disk(completion));
            }
            _ => {}
        }
    }

    fn handle_request(
        &mut self,
        environment: &mut Environment,
        from: Address,
        channel: Channel,
        frame: &Bytes,
    ) {
        let Some(process) = &mut self.process else { return };
        let connection = *process.connection_ids.entry((from, channel)).or_insert_with(|| {
            process.connections.push(Some((from, channel)));
            ConnectionId(process.connections.len() as u64 - 1)
        });
        let role = from.node.get_role();
        match dispatch_frame(self.layout, connection, role, frame).expect("frames are valid") {
            Destination::Engine(index, input) => process.engines[index].requests.push_back(input),
            Destination::Urgent(index, input) => self.deliver_input(environment, index, input),
            Destination::Forwarder(origin, call) => {
                environment.increment_count(match call.request.get_call() {
                    Some(_) => "forwarded call",
                    None => "forwarded fence or gather",
                });
                process.forwarder.forward_request(environment.now, call, origin);
            }
            Destination::Coordinator(origin, request) => {
                let Process { dispatcher, coordinator, .. } = process;
                dispatcher.handle_request(environment.now, coordinator, origin, request);
            }
            Destination::Path(request) => {
                self.handle_path_request(environment, from, connection, request)
            }
            Destination::Refused(reply) => panic!("{from:?} sent a forbidden request: {reply:?}"),
        }
    }

    fn close_connection(&mut self, client: Address, channel: Channel) {
        let Some(process) = &mut self.process else { return };
        if let Some(connection) = process.connection_ids.remove(&(client, channel)) {
            process.connections[connection.0 as usize] = None;
            process.paths.remove(&connection);
            process.forwarder.withdraw_calls(|origin| origin.connection == connection);
            // As in the runtime, it follows the requests of the connection.
            for slot in &mut process.engines {
                slot.requests.push_back(EngineInput::Disconnected(connection));
            }
        }
    }

    fn deliver_input(
        &mut self,
        environment: &Environment,
        engine_index: usize,
        input: EngineInput,
    ) {
        if let Some(process) = &mut self.process {
            let slot = &mut process.engines[engine_index];
            slot.engine.handle_input(environment.now, input);
            slot.has_input = true;
        }
    }

    fn broadcast_input(
        &mut self,
        environment: &Environment,
        create_input: impl Fn() -> EngineInput,
    ) {
        (0..self.disk.logs.len())
            .for_each(|index| self.deliver_input(environment, index, create_input()));
    }

    fn send_message(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        mut message: ServerMessage,
    ) {
        if self.send_datagram_reply(environment, connection, &mut message).is_none()
            && let Some(process) = &self.process
        {
            self.send_from_process(environment, process, connection, message);
        }
    }

    fn send_from_process(
        &self,
        environment: &mut Environment,
        process: &Process,
        connection: ConnectionId,
        mut message: ServerMessage,
    ) {
        let Some((to, _)) = process.connections[connection.0 as usize] else { return };
        set_reservation(&mut message, process.reservation);
        let frame = codec::encode(&message);
        environment.transmit_to_endpoint(Node::Server(self.index), to, || {
            EndpointEvent::Message(self.disk.store, frame.clone())
        });
    }

    fn send_to_peer(&self, environment: &mut Environment, to: StoreId, message: &PeerMessage) {
        let (node, from) = (Node::Server(self.index), self.disk.store);
        let (receiver_index, frame) = (environment.stores[&to], codec::encode(message));
        if message.is_bulk() {
            environment.increment_count("snapshot transfer message");
            let key = (receiver_index, message.get_shard());
            *environment.traffic.copied_bytes.entry(key).or_default() += frame.len() as u64;
        }
        environment.transmit(node, Node::Server(receiver_index), || {
            Event::Server(ServerEvent::Peer { from, to, frame: frame.clone() })
        });
    }

    fn run_process(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        self.run_coordinator(environment);
        self.run_forwarder(environment);
        let mut outputs = Vec::new();
        for engine_index in 0..self.disk.logs.len() {
            let Some(process) = &mut self.process else { return Ok(()) };
            let (slot, now) = (&mut process.engines[engine_index], environment.now);
            while !slot.engine.is_saturated()
                && let Some(request) = slot.requests.pop_front()
            {
                slot.engine.handle_input(now, request);
                slot.has_input = true;
            }
            if std::mem::take(&mut slot.has_input) || slot.engine.poll_timeout() <= now {
                slot.engine.process(now, &mut outputs);
            }
            environment.set_timer(Node::Server(self.index), slot.engine.poll_timeout());
            for output in outputs.drain(..) {
                self.handle_output(environment, engine_index, output)?;
            }
        }
        self.run_coordinator(environment);
        Ok(())
    }

    fn handle_output(
        &mut self,
        environment: &mut Environment,
        engine_index: usize,
        output: EngineOutput,
    ) -> Result<(), Violation> {
        let Address { node, boot_count } = self.get_address();
        let Some(process) = &mut self.process else { return Ok(()) };
        match output {
            EngineOutput::Reply(connection, message) => {
                self.send_message(environment, connection, message)
            }
            EngineOutput::Peer(to, message) => self.send_to_peer(environment, to, &message),
            EngineOutput::Disk(job) => {
                let time = environment.draw_completion_time(environment.scenario.disk_latency)
                    + environment
                        .lasting_fault
                        .map_or(Duration::ZERO, |fault| fault.get_disk_delay(node));
                environment.schedule(
                    time,
                    node,
                    Event::Server(ServerEvent::RunJob { boot_count, engine_index, job }),
                );
            }
            EngineOutput::Report(report) => {
                let report = *report;
                for _ in 0..self.disk.check_report(environment.now, engine_index, &report)? {
                    environment.increment_count("replica retired");
                }
                process.engines[engine_index].payload_bytes =
                    report.replicas.iter().map(|replica| replica.payload_bytes).sum();
                process.engines[engine_index].is_verified =
                    report.verification.unverified_replicas.is_empty();
                for declaration in select_declarations(environment, &report.verification) {
                    let request = ServerRequest::DeclareLoss(declaration);
                    process.coordinator.handle_request(environment.now, request);
                }
                let EngineSlot { engine, checked_indexes, .. } = &mut process.engines[engine_index];
                for _ in 0..environment.replica_states.check_engine(&**engine, checked_indexes)? {
                    environment.increment_count("replica states compared");
                }
                process.dispatcher.handle_report(environment.now, &mut process.coordinator, report);
            }
            EngineOutput::Failed(failure) => self.handle_failure(environment, &failure)?,
        }
        Ok(())
    }

    fn run_forwarder(&mut self, environment: &mut Environment) {
        let address = self.get_address();
        let Some(process) = &mut self.process else { return };
        environment.advance_endpoint(&mut process.forwarder);
        environment.flush_endpoint(address, &mut process.forwarder);
        let replies: Vec<_> = std::iter::from_fn(|| process.forwarder.poll_reply()).collect();
        for ForwardedReply { token: Origin { connection, request: id }, result } in replies {
            self.send_message(
                environment,
                connection,
                ServerMessage::Reply { id, reservation: Reservation::default(), result },
            );
        }
    }

    fn run_coordinator(&mut self, environment: &mut Environment) {
        let address = self.get_address();
        let Some(process) = &mut self.process else { return };
        environment.discover_stores(&mut process.coordinator, &mut process.known_store_count);
        environment.advance_endpoint(&mut process.coordinator);
        environment.flush_endpoint(address, &mut process.coordinator);
        while let Some(process) = &mut self.process
            && let Some(delivery) = process.dispatcher.poll_delivery(&mut process.coordinator)
        {
            match delivery {
                Delivery::Engine(index, input) => {
                    if index == 0 && matches!(input, EngineInput::Eviction(Some(_))) {
                        environment.increment_count("server evicted");
                    }
                    self.deliver_input(environment, index, input)
                }
                Delivery::Reply(connection, reply) => {
                    self.send_message(environment, connection, reply)
                }
                // The network loses announcements too, so every audience is the whole channel.
                Delivery::Announcement(channel, _, message) => {
                    let connections = process.connection_ids.clone().into_iter();
                    for (_, connection) in connections.filter(|((_, other), _)| *other == channel) {
                        self.send_message(environment, connection, message.clone());
                    }
                }
                Delivery::Reservation(reservation) => {
                    tracing::debug!(?reservation, "the reservation changes");
                    if reservation.is_full && !process.reservation.is_full {
                        environment.increment_count("server became full");
                    }
                    process.reservation = reservation;
                }
                Delivery::Map(map) => self.disk.record_map(&map),
                Delivery::Bootstrapped => self.bootstrap_store = None,
            }
        }
    }
}
