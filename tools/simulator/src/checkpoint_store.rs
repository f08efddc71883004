//! The production checkpoint store of a worker machine, with a model of its connections.
//!
//! Copies are lost with their agent, go stale when a transfer is lost, and are damaged on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_agent::checkpoint_store::{CheckpointStore, StoreAction, StoreConfig, WorkerId};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyHeader, Holder};
use tuplelog_session::{AgentEvent, AgentRequest};

use crate::environment::{Address, Environment, Event, Node};
use crate::scenario::choose;

/// The delay on the socket between a worker and its agent, which loses and reorders nothing.
pub(crate) const LOCAL_LATENCY: Duration = Duration::from_millis(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) enum StoreEvent {
    WorkerRequest {
        execution: usize,
        request: AgentRequest,
    },
    HolderRequest {
        from: Node,
        exchange: u64,
        action: StoreAction<Bytes>,
    },
    /// The copy that the holder stored or found. A timeout has none.
    HolderResponse {
        exchange: u64,
        copy: Option<CheckpointCopy>,
    },
}

impl StoreEvent {
    /// Returns the length of the checkpoint that this event carries between agents.
    pub fn count_copy_bytes(&self) -> usize {
        match self {
            Self::HolderRequest { action: StoreAction::Push { copy, .. }, .. }
            | Self::HolderResponse { copy: Some(copy), .. } => copy.data.len(),
            _ => 0,
        }
    }
}

/// One run of the store.
pub(crate) struct StoreHost {
    store: CheckpointStore<Bytes>,
    identity: Holder,
    address: Address,
    known_store_count: usize,
    connected_executions: BTreeSet<usize>,
    exchanges: BTreeMap<u64, StoreAction<Bytes>>,
}

impl StoreHost {
    /// The port of its address is `machine_index`, and the IP address tells its runs apart.
    pub fn start(
        environment: &mut Environment,
        machine_index: usize,
        boot_count: u32,
        agent: AgentId,
    ) -> Self {
        let socket_address = SocketAddr::from((boot_count.to_be_bytes(), machine_index as u16));
        let identity = Holder { agent, address: socket_address };
        let quota_bytes = choose(&mut environment.random, [0, 1 << 10, u64::MAX, u64::MAX]);
        let (config, seed) = (StoreConfig::new(quota_bytes), environment.random.u64(..));
        Self {
            store: CheckpointStore::new(environment.now, config, identity, seed),
            identity,
            // Its connections must differ from those of the agent on the same node.
            address: Address { node: Node::Agent(machine_index), boot_count: !boot_count },
            known_store_count: 0,
            connected_executions: BTreeSet::new(),
            exchanges: BTreeMap::new(),
        }
    }

    pub fn stop(self, environment: &mut Environment) {
        environment.close_connections(self.address);
        for execution in self.connected_executions {
            send_to_worker(environment, execution, AgentEvent::Disconnected);
        }
    }

    pub fn has_copies(&self) -> bool {
        !self.store.list_headers().is_empty()
    }

    /// Returns `event` unless it is for the store.
    pub fn handle_event(&mut self, environment: &mut Environment, event: Event) -> Event {
        let mut unhandled = Event::Timer;
        match event {
            Event::Store(event) => self.handle_store_event(environment, *event),
            Event::Endpoint { boot_count, event } if boot_count == self.address.boot_count => {
                event.deliver(environment.now, &mut self.store);
            }
            event => unhandled = event,
        }
        environment.discover_stores(&mut self.store, &mut self.known_store_count);
        environment.advance_endpoint(&mut self.store);
        while let Some(action) = self.store.poll_action() {
            self.execute_action(environment, action);
        }
        environment.flush_endpoint(self.address, &mut self.store);
        unhandled
    }

    fn handle_store_event(&mut self, environment: &mut Environment, event: StoreEvent) {
        let now = environment.now;
        match event {
            StoreEvent::WorkerRequest { execution, request } => {
                self.connected_executions.insert(execution);
                let worker = WorkerId(execution as u64);
                match request {
                    AgentRequest::Restore(query) => self.store.start_search(now, worker, query),
                    AgentRequest::Finish(process, incarnation) => {
                        self.store.relay_finish(now, worker, process, incarnation);
                    }
                    AgentRequest::Discard(..) => {}
                    AgentRequest::Save { label, data, .. } => {
                        let copy =
                            CheckpointCopy { header: CopyHeader::compute(label, &data), data };
                        self.store.save_copy(now, worker, damage_copy(environment, copy.clone()));
                        send_to_worker(environment, execution, AgentEvent::Saved(copy));
                        send_to_worker(environment, execution, AgentEvent::Released(label.id));
                    }
                }
            }
            StoreEvent::HolderRequest { from, exchange, action } => {
                let copy = self.answer_request(environment, action);
                environment.transmit(self.address.node, from, || {
                    Event::Store(Box::new(StoreEvent::HolderResponse {
                        exchange,
                        copy: copy.clone(),
                    }))
                });
            }
            StoreEvent::HolderResponse { exchange, copy } => match self.exchanges.remove(&exchange)
            {
                Some(StoreAction::Push { holder, copy: sent }) => {
                    self.store.handle_push_result(now, holder, sent.header.label, copy.is_some());
                }
                Some(StoreAction::Find { search, holder, .. }) => {
                    self.store.handle_find_result(
                        now,
                        search,
                        holder,
                        copy.map(|copy| copy.header),
                    );
                }
                Some(StoreAction::Fetch { search, .. }) => {
                    environment.increment_count("peer checkpoint downloaded");
                    self.store.handle_fetch_result(now, search, copy);
                }
                _ => {}
            },
        }
    }

    fn answer_request(
        &mut self,
        environment: &mut Environment,
        action: StoreAction<Bytes>,
    ) -> Option<CheckpointCopy> {
        match action {
            StoreAction::Push { holder, copy } if holder == self.identity => {
                if !self.store.begin_reception(&copy.header) {
                    environment.increment_count("holder full");
                    return None;
                }
                environment.increment_count("peer checkpoint held");
                self.store
                    .end_reception(copy.header, Some(damage_copy(environment, copy.clone()).data));
                Some(copy)
            }
            StoreAction::Find { holder, query, .. } | StoreAction::Fetch { holder, query, .. }
                if holder == self.identity =>
            {
                self.store.find_copy(&query)
            }
            _ => None,
        }
    }

    fn execute_action(&mut self, environment: &mut Environment, action: StoreAction<Bytes>) {
        match action {
            StoreAction::Reply { worker, message, data } => {
                let event = match message {
                    AgentMessage::Saved | AgentMessage::Refused => return,
                    AgentMessage::Finished => {
                        environment.increment_count("finish relayed by an agent");
                        AgentEvent::Finished
                    }
                    AgentMessage::Held(id) => AgentEvent::Held { id, cpu_time: Duration::ZERO },
                    AgentMessage::Restored(header) => {
                        header.inspect(|_| environment.increment_count("peer checkpoint found"));
                        AgentEvent::Restored(
                            header.zip(data).map(|(header, data)| CheckpointCopy { header, data }),
                        )
                    }
                };
                send_to_worker(environment, worker.0 as usize, event);
            }
            StoreAction::Push { holder, .. }
            | StoreAction::Find { holder, .. }
            | StoreAction::Fetch { holder, .. } => {
                let (from, exchange) = (self.address.node, environment.random.u64(..));
                environment.transmit(from, Node::Agent(holder.address.port().into()), || {
                    Event::Store(Box::new(StoreEvent::HolderRequest {
                        from,
                        exchange,
                        action: action.clone(),
                    }))
                });
                let timeout = Box::new(StoreEvent::HolderResponse { exchange, copy: None });
                environment.schedule(
                    environment.now + EXCHANGE_TIMEOUT,
                    from,
                    Event::Store(timeout),
                );
                self.exchanges.insert(exchange, action);
            }
        }
    }
}

/// Answers `event` on a machine whose agent is not running.
pub(crate) fn refuse_connection(environment: &mut Environment, event: &StoreEvent) {
    if let StoreEvent::WorkerRequest { execution, .. } = *event {
        send_to_worker(environment, execution, AgentEvent::Disconnected);
    }
}

fn send_to_worker(environment: &mut Environment, execution: usize, event: AgentEvent) {
    let time = environment.now + LOCAL_LATENCY;
    environment.schedule(time, Node::Worker(execution), Event::Agent(Box::new(event)));
}

/// Sometimes truncates the data of `copy`, or flips one of its bits.
fn damage_copy(environment: &mut Environment, copy: CheckpointCopy) -> CheckpointCopy {
    if copy.data.is_empty() || !environment.draw_fault(environment.scenario.copy_damage_probability)
    {
        return copy;
    }
    environment.increment_count("peer checkpoint damaged");
    let mut data = copy.data.to_vec();
    let index = environment.random.usize(..data.len());
    if environment.random.bool() {
        data.truncate(index);
    } else {
        data[index] ^= 1;
    }
    CheckpointCopy { data: data.into(), ..copy }
}
