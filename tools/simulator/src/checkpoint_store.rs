//! The production checkpoint store of a worker machine, with a model of its connections.
//!
//! Copies are lost with their agent, go stale when a transfer is lost, and are damaged on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_agent::checkpoint_store::{
    CheckpointStore, MemorySample, StoreAction, StoreConfig, StorePurpose, WorkerId,
};
use tuplelog_agent::core::{Agent, ControlResult};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy, CopyHeader, CopyQuery, Holder};
use tuplelog_session::{AgentEvent, AgentRequest};

use crate::environment::{Environment, Event, Node};
use crate::history::describe_checkpoint;
use crate::scenario::choose;

/// The delay on the socket between a worker and its agent, which loses and reorders nothing.
pub(crate) const LOCAL_LATENCY: Duration = Duration::from_millis(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) enum StoreEvent {
    Timeout,
    /// The end of the sync with this id.
    OutputSynced(u64),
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
    node: Node,
    /// The timer that has been scheduled for the store.
    timeout: Option<Instant>,
    connected_executions: BTreeSet<usize>,
    exchanges: BTreeMap<u64, StoreAction<Bytes>>,
    /// The checkpoint of each execution whose `Save` has no reply yet.
    pending_saves: BTreeMap<usize, CheckpointCopy>,
    /// The digests of the checkpoints that have arrived since the last sync began.
    unsynced_checkpoints: Vec<u32>,
    /// The id of the running sync, and the digests of the checkpoints that it covers.
    sync: Option<(u64, Vec<u32>)>,
}

impl StoreHost {
    /// The port of its address is `machine_index`. Like one with `--checkpoint-port`, a restarted
    /// agent has the same address.
    pub fn start(environment: &mut Environment, machine_index: usize, agent: AgentId) -> Self {
        let identity = Holder { agent, address: SocketAddr::from(([0; 4], machine_index as u16)) };
        let quota_bytes = choose(&mut environment.random, [0, 1 << 10, u64::MAX, u64::MAX]);
        Self {
            store: CheckpointStore::new(environment.now, StoreConfig::new(quota_bytes), identity),
            identity,
            node: Node::Agent(machine_index),
            timeout: None,
            connected_executions: BTreeSet::new(),
            exchanges: BTreeMap::new(),
            pending_saves: BTreeMap::new(),
            unsynced_checkpoints: Vec::new(),
            sync: None,
        }
    }

    pub fn stop(self, environment: &mut Environment) {
        for execution in self.connected_executions {
            send_to_worker(environment, execution, AgentEvent::Disconnected);
        }
    }

    pub fn has_copies(&self) -> bool {
        !self.store.list_headers().is_empty()
    }

    pub fn start_prefetch(&mut self, now: Instant, query: CopyQuery) {
        self.store.start_prefetch(now, query);
    }

    pub fn handle_worker_exit(&mut self, now: Instant, execution: usize) {
        self.store.handle_disconnect(now, WorkerId(execution as u64));
    }

    pub fn handle_control_result(
        &mut self,
        now: Instant,
        purpose: StorePurpose,
        result: ControlResult,
    ) {
        self.store.handle_control_result(now, purpose, result);
    }

    /// Executes the actions of the store, whose control requests go through `agent`.
    pub fn execute_actions(&mut self, environment: &mut Environment, agent: &mut Agent) {
        if agent.poll_report_request() {
            self.store.request_report(environment.now);
        }
        self.store.handle_timeout(environment.now);
        while let Some(action) = self.store.poll_action() {
            self.execute_action(environment, agent, action);
        }
        if let Some(time) = self.store.poll_timeout()
            && self.timeout.replace(time) != Some(time)
        {
            environment.schedule(time, self.node, Event::Store(Box::new(StoreEvent::Timeout)));
        }
    }

    pub fn handle_event(&mut self, environment: &mut Environment, event: StoreEvent) {
        let now = environment.now;
        match event {
            // Sometimes the workers use all memory, and the store evicts its copies (R29).
            StoreEvent::Timeout => {
                let is_full =
                    environment.draw_fault(environment.scenario.copy_damage_probability / 10.0);
                let available_bytes = if is_full { 0 } else { u64::MAX };
                let sample = MemorySample { total_bytes: 0, available_bytes, cache_bytes: 0 };
                self.store.handle_memory_sample(now, sample);
            }
            StoreEvent::OutputSynced(id) => {
                if let Some((_, digests)) = self.sync.take_if(|(running_id, _)| *running_id == id) {
                    environment.agent_synced_checkpoints.extend(digests);
                    self.store.handle_output_sync(now);
                }
            }
            StoreEvent::WorkerRequest { execution, request } => {
                self.connected_executions.insert(execution);
                let worker = WorkerId(execution as u64);
                match request {
                    AgentRequest::Restore(query) => self.store.start_search(now, worker, query),
                    AgentRequest::Discard(process, id) => self.store.discard_copy(process, id),
                    AgentRequest::Save { label, data, deadline, output } => {
                        let header = CopyHeader::compute(label, &data);
                        // The copy of the agent holds no reference to the buffer of the worker.
                        let copy = CheckpointCopy { header, data: Bytes::copy_from_slice(&data) };
                        let copy = damage_copy(environment, copy);
                        self.unsynced_checkpoints.push(describe_checkpoint(0, &data).digest);
                        self.pending_saves.insert(execution, CheckpointCopy { header, data });
                        self.store.save_copy(now, worker, copy, deadline, output);
                    }
                }
            }
            StoreEvent::HolderRequest { from, exchange, action } => {
                let copy = self.answer_request(environment, action);
                environment.transmit(self.node, from, || {
                    Event::Store(Box::new(StoreEvent::HolderResponse {
                        exchange,
                        copy: copy.clone(),
                    }))
                });
            }
            StoreEvent::HolderResponse { exchange, copy } => match self.exchanges.remove(&exchange)
            {
                Some(StoreAction::Push { copy: sent, .. }) => {
                    let result = copy.map(|_| Default::default()).ok_or_else(|| "failed".into());
                    self.store.handle_push_result(now, sent.header.label, result);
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
            StoreAction::Push { holder, copy, .. } if holder == self.identity => {
                if !self.store.begin_reception(environment.now, &copy.header) {
                    environment.increment_count("holder full");
                    return None;
                }
                environment.increment_count("peer checkpoint held");
                let data = damage_copy(environment, copy.clone()).data;
                self.store.end_reception(environment.now, copy.header, Some(data));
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

    fn execute_action(
        &mut self,
        environment: &mut Environment,
        agent: &mut Agent,
        action: StoreAction<Bytes>,
    ) {
        match action {
            StoreAction::Control { purpose, request } => {
                agent.set_store_request(environment.now, purpose, request);
            }
            StoreAction::SyncOutput => {
                let id = environment.random.u64(..);
                self.sync = Some((id, std::mem::take(&mut self.unsynced_checkpoints)));
                let time = environment.draw_completion_time(environment.scenario.disk_latency);
                let event = Event::Store(Box::new(StoreEvent::OutputSynced(id)));
                environment.schedule(time, self.node, event);
            }
            StoreAction::Reply { worker, message, data } => {
                let event = match message {
                    AgentMessage::Saved | AgentMessage::Refused => {
                        let copy = self.pending_saves.remove(&(worker.0 as usize));
                        let copy = copy.filter(|_| message == AgentMessage::Saved);
                        copy.map_or(AgentEvent::Refused, AgentEvent::Saved)
                    }
                    AgentMessage::HolderLost => AgentEvent::HolderLost,
                    AgentMessage::Held { id, cost } => AgentEvent::Held { id, cost },
                    AgentMessage::StopSharing => {
                        environment.increment_count("sharing stopped for lack of memory");
                        AgentEvent::StopSharing
                    }
                    AgentMessage::ResumeSharing => AgentEvent::ResumeSharing,
                    AgentMessage::Searching => AgentEvent::Searching,
                    AgentMessage::Released(id) => AgentEvent::Released(id),
                    AgentMessage::CopyLost(id) => {
                        environment.increment_count("lost peer checkpoint noticed");
                        AgentEvent::CopyLost(id)
                    }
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
                let (from, exchange) = (self.node, environment.random.u64(..));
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
