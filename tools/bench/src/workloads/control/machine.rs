//! A simulated worker machine: the real agent and checkpoint store, without processes or sockets.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use tuplelog_agent::checkpoint_store::{CheckpointStore, StoreAction, StoreConfig, WorkerId};
use tuplelog_agent::core::{Action, Agent, AgentConfig};
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::job::{AgentDescriptor, Assignment, AssignmentId, ExitCause};
use tuplelog_protocol::peer::{CheckpointCopy, CopyHeader, Holder};
use tuplelog_session::{AgentRequest, Endpoint};

use super::Shared;
use super::host::{HostInput, Network, Tag};
use super::worker::Worker;

/// An exchange with a silent holder fails after this long.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);

/// An exchange between two checkpoint stores.
#[expect(clippy::large_enum_variant, reason = "it travels in a box")]
pub enum PeerMessage {
    Request {
        shared: Arc<Shared>,
        from: AgentId,
        action: StoreAction<Bytes>,
    },
    /// It has the copy that the holder has stored or found.
    Response(StoreAction<Bytes>, Option<CheckpointCopy>),
}

pub fn answer_for_silent_machine(message: PeerMessage) {
    if let PeerMessage::Request { shared, from, action } = message {
        tokio::spawn(async move {
            tokio::time::sleep(EXCHANGE_TIMEOUT).await;
            send_to_peer(&shared, from, PeerMessage::Response(action, None));
        });
    }
}

fn send_to_peer(shared: &Shared, agent: AgentId, message: PeerMessage) {
    // A host ends only together with the workload.
    let _ = shared.hosts[agent.0 as usize % shared.hosts.len()]
        .send(HostInput::Peer(agent, message.into()));
}

pub struct Machine {
    pub rack: String,
    id: AgentId,
    tag: Tag,
    agent: Agent,
    store: CheckpointStore<Bytes>,
    workers: BTreeMap<WorkerId, (Tag, Worker)>,
    /// The job has no hot standbys, and the others send nothing until their activation.
    standbys: BTreeMap<AssignmentId, Assignment>,
    last_worker: WorkerId,
    is_registered: bool,
    is_finishing: bool,
    shared: Arc<Shared>,
}

impl Machine {
    pub fn new(now: Instant, descriptor: AgentDescriptor, tag: Tag, shared: Arc<Shared>) -> Self {
        let identity = Holder { agent: descriptor.id, address: SocketAddr::from(([0; 4], 0)) };
        Self {
            rack: descriptor.rack.clone(),
            id: descriptor.id,
            tag,
            agent: Agent::new(now, AgentConfig::default(), descriptor, [], fastrand::u64(..)),
            store: CheckpointStore::new(now, StoreConfig::new(1 << 40), identity),
            workers: BTreeMap::new(),
            standbys: BTreeMap::new(),
            last_worker: WorkerId(0),
            is_registered: false,
            is_finishing: false,
            shared,
        }
    }

    pub fn get_endpoint(&mut self, tag: Tag) -> Option<&mut dyn Endpoint> {
        if tag == self.tag {
            return Some(&mut self.agent);
        }
        let (_, worker) = self.workers.values_mut().find(|(own, _)| *own == tag)?;
        Some(&mut worker.session)
    }

    pub fn handle_servers(&mut self, now: Instant, servers: &[StoreId]) {
        self.agent.handle_servers(now, servers.to_vec());
        for (_, worker) in self.workers.values_mut() {
            worker.session.handle_servers(now, servers.to_vec());
        }
    }

    pub fn finish_workers(&mut self) {
        self.is_finishing = true;
    }

    /// Makes the workload wait for a successor of each worker.
    pub fn record_loss(self) {
        let mut progress = self.shared.progress.lock();
        for (_, worker) in self.workers.values() {
            progress.live_processes.remove(&worker.assignment.process);
            progress.lost_count += 1;
        }
        progress.stopped_agent_count += 1;
    }

    pub fn handle_peer_message(&mut self, now: Instant, message: PeerMessage) {
        let store = &mut self.store;
        match message {
            PeerMessage::Request { shared, from, action } => {
                let copy = match &action {
                    StoreAction::Push { copy, .. } => {
                        store.begin_reception(now, &copy.header).then(|| {
                            store.end_reception(now, copy.header, Some(copy.data.clone()));
                            copy.clone()
                        })
                    }
                    StoreAction::Find { query, .. } | StoreAction::Fetch { query, .. } => {
                        store.find_copy(query)
                    }
                    _ => unreachable!("{action:?} needs no holder"),
                };
                send_to_peer(&shared, from, PeerMessage::Response(action, copy));
            }
            PeerMessage::Response(StoreAction::Push { copy: sent, .. }, copy) => {
                let result = copy.map(|_| Default::default()).ok_or_else(|| "no answer".into());
                store.handle_push_result(now, sent.header.label, result);
            }
            PeerMessage::Response(StoreAction::Find { search, holder, .. }, copy) => {
                store.handle_find_result(now, search, holder, copy.map(|copy| copy.header));
            }
            PeerMessage::Response(StoreAction::Fetch { search, .. }, copy) => {
                store.handle_fetch_result(now, search, copy);
            }
            PeerMessage::Response(action, _) => unreachable!("{action:?} needs no holder"),
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        let timeouts = self.workers.values().filter_map(|(_, worker)| worker.poll_timeout());
        let timeouts = timeouts.chain(self.store.poll_timeout()).chain(self.agent.poll_timeout());
        timeouts.min().expect("an agent always has a next tick")
    }

    /// Does all that is due after an input.
    pub fn advance_state(&mut self, now: Instant, network: &mut Network) -> Result<()> {
        if self.agent.poll_timeout().is_some_and(|time| time <= now) {
            self.agent.handle_timeout(now);
        }
        if self.agent.poll_report_request() {
            self.store.request_report(now);
        } else if self.store.poll_timeout().is_some_and(|time| time <= now) {
            self.store.handle_timeout(now);
        }
        if !self.is_registered && self.agent.is_registered() {
            self.is_registered = true;
            self.shared.progress.lock().registered_count += 1;
        }
        loop {
            self.advance_workers(now, network)?;
            let mut has_acted = false;
            while let Some(action) = self.agent.poll_action() {
                has_acted = true;
                self.execute_agent_action(now, network, action)?;
            }
            while let Some(action) = self.store.poll_action() {
                has_acted = true;
                self.execute_store_action(now, action);
            }
            if !has_acted {
                break;
            }
        }
        network.flush_endpoint(self.tag, &mut self.agent);
        Ok(())
    }

    fn advance_workers(&mut self, now: Instant, network: &mut Network) -> Result<()> {
        for (&id, (tag, worker)) in &mut self.workers {
            worker.advance_program(now, self.is_finishing, &self.shared)?;
            network.flush_endpoint(*tag, &mut worker.session);
            while let Some(request) = worker.session.poll_agent_request() {
                match request {
                    AgentRequest::Restore(query) => self.store.start_search(now, id, query),
                    AgentRequest::Discard(process, copy) => self.store.discard_copy(process, copy),
                    AgentRequest::Save { label, data, deadline, output } => {
                        let copy =
                            CheckpointCopy { header: CopyHeader::compute(label, &data), data };
                        worker.pending_save = Some(copy.clone());
                        self.store.save_copy(now, id, copy, deadline, output);
                    }
                }
            }
        }
        for (id, (_, worker)) in self.workers.extract_if(.., |_, own| own.1.session.is_finished()) {
            self.store.handle_disconnect(now, id);
            self.agent.handle_worker_exit(now, worker.assignment, ExitCause::Code(0).into());
        }
        Ok(())
    }

    fn execute_agent_action(
        &mut self,
        now: Instant,
        network: &mut Network,
        action: Action,
    ) -> Result<()> {
        match action {
            Action::Spawn(assignment, ..) => match assignment.standby_mode {
                Some(_) => _ = self.standbys.insert(assignment.get_id(), assignment),
                None => self.start_worker(now, network, &assignment)?,
            },
            Action::Prefetch(query) => self.store.start_prefetch(now, query),
            Action::Activate(id) => {
                if let Some(assignment) = self.standbys.remove(&id) {
                    self.start_worker(now, network, &assignment)?;
                }
            }
            Action::Signal(id, _) if self.standbys.remove(&id).is_some() => {
                self.agent.handle_worker_exit(now, id, ExitCause::Stopped.into());
            }
            Action::Signal(assignment, _) => {
                for (id, (_, worker)) in
                    self.workers.extract_if(.., |_, own| own.1.assignment == assignment)
                {
                    worker.record_interruption(&self.shared);
                    self.store.handle_disconnect(now, id);
                    self.agent.handle_worker_exit(now, assignment, ExitCause::Stopped.into());
                }
            }
            Action::StoreResult(purpose, result) => {
                self.store.handle_control_result(now, purpose, *result)
            }
            Action::RemoveRecord(_) => {}
            action => bail!("agent {} asks for {action:?}", self.id),
        }
        Ok(())
    }

    fn start_worker(
        &mut self,
        now: Instant,
        network: &mut Network,
        assignment: &Assignment,
    ) -> Result<()> {
        let mut worker = Worker::start(now, assignment)?;
        worker.session.handle_servers(now, network.servers.clone());
        self.last_worker.0 += 1;
        self.workers.insert(self.last_worker, (network.create_tag(self.id), worker));
        Ok(())
    }

    fn execute_store_action(&mut self, now: Instant, action: StoreAction<Bytes>) {
        match action {
            StoreAction::Control { purpose, request } => {
                self.agent.set_store_request(now, purpose, request)
            }
            StoreAction::SyncOutput => self.store.handle_output_sync(now),
            StoreAction::Reply { worker, message, data } => {
                if let Some((_, worker)) = self.workers.get_mut(&worker) {
                    worker.handle_agent_message(now, message, data);
                }
            }
            StoreAction::Push { holder, .. }
            | StoreAction::Find { holder, .. }
            | StoreAction::Fetch { holder, .. } => {
                let (shared, from) = (Arc::clone(&self.shared), self.id);
                send_to_peer(
                    &self.shared,
                    holder.agent,
                    PeerMessage::Request { shared, from, action },
                );
            }
        }
    }
}
