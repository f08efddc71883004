//! Virtual time, the queue of future events, and the network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::job::{AssignmentId, ExitCause};
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::verification::LossScope;
use tuplelog_replication::{DiskCompletion, DiskJob, MemoryTokenStore};
use tuplelog_router::{Endpoint, Transmit};
use tuplelog_session::AgentEvent;

use crate::checkpoint_store::StoreEvent;
use crate::execution::OutputSync;
use crate::lasting_faults::LastingFault;
use crate::replica_states::ReplicaStates;
use crate::scenario::Scenario;
use crate::stability::{Hardware, Host, Traffic, Transmission};
use crate::supervision::LinkFault;

const MAX_DELAY: Duration = Duration::from_secs(3);
/// After this long a client learns that its connection over a cut link has failed.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// After this long a client closes a connection on which a message is stuck.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(5);
const PACKET_HEADER_BYTES: u64 = 60;

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Node {
    Server(usize),
    /// One execution of a stream. Each has its own index, and so its own pauses and links.
    Worker(usize),
    Agent(usize),
    /// The shim of the worker with this id on a machine, or with `None` the watchdog of that machine.
    Shim(usize, Option<usize>),
    Operator,
    Submitter,
    Replayer,
}

impl Node {
    /// Returns the role in the credential of the node.
    pub fn get_role(self) -> Role {
        match self {
            Self::Server(_) => Role::Server,
            Self::Agent(_) => Role::Agent,
            Self::Worker(_)
            | Self::Shim(..)
            | Self::Operator
            | Self::Submitter
            | Self::Replayer => Role::Client,
        }
    }
}

/// One run of the program on a node. What is addressed to an earlier run is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub node: Node,
    pub boot_count: u32,
}

/// What happens to a server.
pub(crate) enum ServerEvent {
    Request { from: Address, store: StoreId, channel: Channel, frame: Bytes },
    Datagram { from: Address, datagram: Vec<u8> },
    ClientClosed { from: Address, channel: Channel },
    Peer { from: StoreId, to: StoreId, frame: Bytes },
    PeerUnreachable(StoreId),
    RunJob { boot_count: u32, engine_index: usize, job: DiskJob },
    JobDone { boot_count: u32, engine_index: usize, completion: DiskCompletion },
    StepSuperseded { boot_count: u32 },
    Start,
}

/// What happens to the client side of a node.
pub(crate) enum EndpointEvent {
    Message(StoreId, Bytes),
    Datagram(StoreId, Vec<u8>),
    Disconnect(StoreId, Channel),
}

impl EndpointEvent {
    pub fn deliver(self, now: Instant, endpoint: &mut impl Endpoint) {
        match self {
            Self::Message(from, frame) => endpoint.handle_message(
                now,
                from,
                codec::decode(&frame).expect("servers send valid frames"),
            ),
            Self::Datagram(..) => unreachable!("only an endpoint with paths gets datagrams"),
            Self::Disconnect(store, channel) => endpoint.handle_disconnect(now, store, channel),
        }
    }
}

pub(crate) enum Event {
    Server(ServerEvent),
    Endpoint {
        boot_count: u32,
        event: EndpointEvent,
    },
    /// The command of a worker exits, or its shim kills it.
    EndWorker(ExitCause),
    OutputSynced(OutputSync),
    /// The connection of this execution to the checkpoint store has closed.
    StreamClosed(usize),
    WorkerExit {
        worker_id: usize,
        cause: ExitCause,
    },
    /// These executions of a gang have started on the machine.
    GangLaunched(AssignmentId, Vec<usize>),
    /// A worker tells its agent that it reaches no server.
    WorkerIsolated(AssignmentId),
    Store(Box<StoreEvent>),
    Agent(Box<AgentEvent>),
    Timer,
}

impl Event {
    /// Returns the length of the message that this event delivers, and whether it is a datagram.
    fn measure_message(&self) -> (usize, bool) {
        match self {
            Self::Server(ServerEvent::Datagram { datagram, .. })
            | Self::Endpoint { event: EndpointEvent::Datagram(_, datagram), .. } => {
                (datagram.len(), true)
            }
            Self::Server(ServerEvent::Request { frame, .. } | ServerEvent::Peer { frame, .. })
            | Self::Endpoint { event: EndpointEvent::Message(_, frame), .. } => {
                (frame.len(), false)
            }
            Self::Store(event) => (event.count_copy_bytes(), false),
            _ => (0, false),
        }
    }
}

/// An event is large, and the queue moves its values. Most are timers, which are `None`.
type QueuedEvent = Option<Box<Event>>;

pub(crate) struct Environment {
    pub scenario: Scenario,
    pub now: Instant,
    pub random: Rng,
    /// Whether messages and disk jobs are lost, duplicated and delayed.
    pub is_faulty: bool,
    /// The links that drop everything, from the first node to the second.
    pub cut_links: BTreeSet<(Node, Node)>,
    /// The link that each worker has lost for the short rest of its execution.
    pub lost_worker_links: BTreeSet<(Node, Node)>,
    /// Every store that ever ran, as in a rendezvous directory with stale entries.
    pub stores: BTreeMap<StoreId, usize>,
    /// The data that faults have destroyed, which the operator may declare lost.
    pub losses: BTreeMap<StoreId, LossScope>,
    pub token_store: Arc<MemoryTokenStore>,
    pub lasting_fault: Option<LastingFault>,
    /// The machine of each execution that an agent started.
    pub worker_machines: BTreeMap<usize, usize>,
    /// A machine that loses its heartbeats and nothing else, and the end of that fault.
    pub muted_machine: Option<(usize, Instant)>,
    /// `None` if links and disks have a latency, and no limit on their rate.
    hardware: Option<Hardware>,
    pub traffic: Traffic,
    pub replica_states: ReplicaStates,
    pub counts: BTreeMap<&'static str, u64>,
    /// The digests of the checkpoints whose earlier output an agent has synced.
    pub agent_synced_checkpoints: BTreeSet<u32>,
    events: BTreeMap<(Instant, u64), (Node, QueuedEvent)>,
    event_count: u64,
    /// The earliest queued timer of each node.
    timers: BTreeMap<Node, Instant>,
}

impl Environment {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            now: Instant::now(),
            random: Rng::with_seed(scenario.seed),
            hardware: scenario
                .stability
                .as_ref()
                .map(|plan| Hardware::new(plan.link_bytes_per_second, plan.disk_bytes_per_second)),
            traffic: Traffic::default(),
            replica_states: ReplicaStates::new(&scenario),
            scenario,
            is_faulty: true,
            cut_links: BTreeSet::new(),
            lost_worker_links: BTreeSet::new(),
            stores: BTreeMap::new(),
            losses: BTreeMap::new(),
            token_store: Arc::default(),
            lasting_fault: None,
            worker_machines: BTreeMap::new(),
            muted_machine: None,
            counts: BTreeMap::new(),
            agent_synced_checkpoints: BTreeSet::new(),
            events: BTreeMap::new(),
            event_count: 0,
            timers: BTreeMap::new(),
        }
    }

    pub fn increment_count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub fn schedule(&mut self, time: Instant, node: Node, event: Event) {
        self.event_count += 1;
        let event = (!matches!(event, Event::Timer)).then(|| Box::new(event));
        self.events.insert((time.max(self.now), self.event_count), (node, event));
    }

    /// Makes sure that `node` gets an [`Event::Timer`] no later than `time`. Time always advances a
    /// little, so that a node that stays busy cannot stop the clock.
    pub fn set_timer(&mut self, node: Node, time: Instant) {
        let time = time.max(self.now + Duration::from_micros(20));
        if self.timers.get(&node).is_none_or(|queued_time| time < *queued_time) {
            self.timers.insert(node, time);
            self.schedule(time, node, Event::Timer);
        }
    }

    /// Advances time to the next event, or to `limit` if none is earlier.
    pub fn pop_event(&mut self, limit: Instant) -> Option<(Node, Event)> {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= limit) {
            let ((time, _), (node, event)) = entry.remove_entry();
            self.now = time;
            if let Some(event) = event {
                return Some((node, *event));
            }
            if self.timers.get(&node) == Some(&time) {
                self.timers.remove(&node);
                return Some((node, Event::Timer));
            }
        }
        self.now = limit;
        None
    }

    /// Draws from an exponential distribution.
    pub fn draw_duration(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.random.f64()).ln())
    }

    /// Returns when something ends that takes `mean` on average, and now and then much longer.
    pub fn draw_completion_time(&mut self, mean: Duration) -> Instant {
        let is_delayed = self.draw_fault(self.scenario.delay_probability);
        let duration = if is_delayed {
            MAX_DELAY.mul_f64(self.random.f64().powi(3))
        } else {
            self.draw_duration(mean)
        };
        self.now + duration
    }

    pub fn draw_fault(&mut self, probability: f64) -> bool {
        self.is_faulty && self.random.f64() < probability
    }

    pub fn get_hardware(&mut self) -> &mut Hardware {
        self.hardware.as_mut().expect("the scenario has finite hardware")
    }

    /// Returns the hosts of two nodes. The operator and the submitter have none, and perfect links.
    fn find_hosts(&self, from: Node, to: Node) -> Option<(Host, Host)> {
        let find_host = |node| match node {
            Node::Server(index) => Some(Host::Server(index)),
            Node::Agent(index) | Node::Shim(index, _) => Some(Host::Machine(index)),
            Node::Worker(index) => self.worker_machines.get(&index).copied().map(Host::Machine),
            Node::Operator | Node::Submitter | Node::Replayer => None,
        };
        find_host(from).zip(find_host(to))
    }

    /// Returns the worst effect of the lasting fault and the impairments on the links of a machine.
    pub fn get_link_fault(&self, index: usize) -> Option<LinkFault> {
        let impairments = self.hardware.iter().flat_map(|hardware| &hardware.impairments);
        let impairments = impairments.filter(|impairment| impairment.host == Host::Machine(index));
        let lasting_fault = self.lasting_fault.and_then(|fault| fault.get_link_fault(index));
        impairments.filter_map(|impairment| impairment.get_link_fault()).chain(lasting_fault).max()
    }

    /// Returns how long the disk of a server takes for `length` bytes, beyond its latency.
    pub fn charge_disk_job(&mut self, server_index: usize, length: u64) -> Duration {
        let Some(hardware) = &mut self.hardware else { return Duration::ZERO };
        hardware.charge_disk_job(self.now, Host::Server(server_index), length)
    }

    /// Returns how long `event` takes beyond the latency, or `None` if the hardware loses it.
    fn draw_hardware_delay(&mut self, from: Node, to: Node, event: &Event) -> Option<Duration> {
        let hosts = self.hardware.as_ref().and_then(|_| self.find_hosts(from, to));
        let Some((hardware, hosts)) = self.hardware.as_mut().zip(hosts) else {
            return Some(Duration::ZERO);
        };
        let (length, is_datagram) = event.measure_message();
        let length = length as u64 + PACKET_HEADER_BYTES;
        let transmission = Transmission { nodes: (from, to), hosts, length, is_datagram };
        hardware.draw_link_delay(self.now, transmission, &mut self.random)
    }

    pub fn is_link_cut(&self, from: Node, to: Node) -> bool {
        if self
            .lasting_fault
            .is_some_and(|fault| fault.isolates_node(from) || fault.isolates_node(to))
        {
            return true;
        }
        let [from, to] = [from, to].map(|node| match node {
            Node::Shim(_, Some(worker_id)) => Node::Worker(worker_id),
            node => node,
        });
        self.cut_links.contains(&(from, to))
            || self.lost_worker_links.contains(&(from, to))
            || self.hardware.as_ref().is_some_and(|hardware| {
                self.find_hosts(from, to).is_some_and(|(from, to)| hardware.is_link_cut(from, to))
            })
            || self
                .lasting_fault
                .is_some_and(|fault| fault.cuts_link(from, to, &self.worker_machines))
    }

    /// Delivers zero, one or two copies of an event, in no particular order with other events.
    pub fn transmit(&mut self, from: Node, to: Node, create_event: impl Fn() -> Event) {
        if self.is_link_cut(from, to) || self.draw_fault(self.scenario.loss_probability) {
            return;
        }
        let event = create_event();
        let Some(hardware_delay) = self.draw_hardware_delay(from, to, &event) else {
            if let Event::Server(ServerEvent::Request { from, store, channel, .. }) = event {
                self.schedule_disconnect(from, store, channel, TCP_USER_TIMEOUT);
            }
            return;
        };
        let draw_delay = |fault: LastingFault| fault.draw_link_delay(from, to, &mut self.random);
        let delay = self.lasting_fault.map_or(Duration::ZERO, draw_delay);
        let time = self.draw_completion_time(self.scenario.network_latency) + delay;
        self.schedule(time + hardware_delay, to, event);
        if self.draw_fault(self.scenario.duplicate_probability) {
            let time = self.now + MAX_DELAY.mul_f64(self.random.f64().powi(3));
            self.schedule(time, to, create_event());
        }
    }

    /// Like [`Self::transmit`], with further loss that lasts beyond the faults, as a firewall does.
    pub fn transmit_datagram(&mut self, from: Node, to: Node, create_event: impl Fn() -> Event) {
        let is_lost = self
            .lasting_fault
            .is_some_and(|fault| fault.draw_packet_loss(from, to, &mut self.random));
        if !is_lost && self.random.f64() >= self.scenario.datagram_loss_probability {
            self.transmit(from, to, create_event);
        }
    }

    pub fn transmit_to_endpoint(
        &mut self,
        from: Node,
        to: Address,
        create_event: impl Fn() -> EndpointEvent,
    ) {
        self.transmit(from, to.node, || Event::Endpoint {
            boot_count: to.boot_count,
            event: create_event(),
        });
    }

    /// Tells the servers that the program at `from` has ended.
    pub fn close_connections(&mut self, from: Address) {
        for server_index in self.stores.values().copied().collect::<Vec<_>>() {
            for channel in [Channel::Interactive, Channel::Bulk] {
                self.transmit(from.node, Node::Server(server_index), || {
                    Event::Server(ServerEvent::ClientClosed { from, channel })
                });
            }
        }
    }

    /// Fires the timer of `endpoint` if it is due.
    pub fn advance_endpoint(&self, endpoint: &mut impl Endpoint) {
        if endpoint.poll_timeout().is_some_and(|timeout| timeout <= self.now) {
            endpoint.handle_timeout(self.now);
        }
    }

    /// Sends the output of `endpoint`, and sets its timer.
    pub fn flush_endpoint(&mut self, from: Address, endpoint: &mut impl Endpoint) {
        while let Some(transmit) = endpoint.poll_transmit() {
            self.send_request(from, transmit);
        }
        if let Some(timeout) = endpoint.poll_timeout() {
            self.set_timer(from.node, timeout);
        }
    }

    /// Sends a message on a connection, which fails if its link is cut.
    pub fn send_request(&mut self, from: Address, Transmit { store, channel, message }: Transmit) {
        if self.is_heartbeat_lost(from.node, &message) {
            return;
        }
        let frame = codec::encode(&*message);
        if channel == Channel::Bulk {
            self.traffic.uploaded_bytes += frame.len() as u64;
        }
        let create_event =
            || Event::Server(ServerEvent::Request { from, store, channel, frame: frame.clone() });
        let server = Node::Server(self.stores[&store]);
        self.transmit(from.node, server, create_event);
        if self.is_link_cut(from.node, server) {
            self.schedule_disconnect(from, store, channel, CONNECT_TIMEOUT);
        }
    }

    fn schedule_disconnect(
        &mut self,
        client: Address,
        store: StoreId,
        channel: Channel,
        delay: Duration,
    ) {
        let event = EndpointEvent::Disconnect(store, channel);
        let event = Event::Endpoint { boot_count: client.boot_count, event };
        self.schedule(self.now + delay, client.node, event);
    }

    /// Tells `endpoint` of the stores, if there are more than the `known_count` that it knows.
    pub fn discover_stores(&self, endpoint: &mut impl Endpoint, known_count: &mut usize) {
        if std::mem::replace(known_count, self.stores.len()) != self.stores.len() {
            endpoint.handle_servers(self.now, self.stores.keys().copied().collect());
        }
    }
}
