//! Runs many simulated machines on one set of connections.
//!
//! Connections of their own would exceed any limit of descriptors. Each agent and worker has a tag, which
//! the upper bits of its request ids carry.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use anyhow::Result;
use tokio::sync::mpsc::UnboundedReceiver;
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::message::{Channel, ClientMessage, RequestId, ServerMessage};
use tuplelog_session::{Endpoint, Transmit};
use tuplelog_transport::{Dialer, Driver};

use super::machine::{Machine, PeerMessage, answer_for_silent_machine};

/// The bits of a request id that belong to the endpoint. They are signed, because probes have the highest ids.
const NUMBER_BIT_COUNT: u32 = 32;

/// One agent or worker among those of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(u32);

/// What a host gets from the workload and from other hosts.
pub enum HostInput {
    /// The machines of this rack stop without a message.
    FailRack(String),
    /// Every worker finishes.
    Finish,
    Peer(AgentId, Box<PeerMessage>),
}

/// What the machines of a host share.
#[derive(Default)]
pub struct Network {
    pub servers: Vec<StoreId>,
    /// The machine of each tag.
    owners: Vec<AgentId>,
    /// The endpoints that would have each connection, and so learn of its announcements and its failure.
    users: HashMap<(StoreId, Channel), BTreeSet<Tag>>,
    transmits: VecDeque<Transmit>,
}

impl Network {
    pub fn create_tag(&mut self, owner: AgentId) -> Tag {
        self.owners.push(owner);
        Tag(self.owners.len() as u32 - 1)
    }

    /// Sends the output of `endpoint`.
    pub fn flush_endpoint(&mut self, tag: Tag, endpoint: &mut impl Endpoint) {
        while let Some(Transmit { store, channel, message }) = endpoint.poll_transmit() {
            self.users.entry((store, channel)).or_default().insert(tag);
            let id =
                RequestId(u64::from(tag.0) << NUMBER_BIT_COUNT | u64::from(message.id.0 as u32));
            let message = Arc::new(ClientMessage { id, ..Arc::unwrap_or_clone(message) });
            self.transmits.push_back(Transmit { store, channel, message });
        }
    }
}

#[derive(Default)]
pub struct Host {
    pub network: Network,
    /// Each with its entry in `timers`.
    machines: BTreeMap<AgentId, (Machine, Instant)>,
    timers: BTreeSet<(Instant, AgentId)>,
    failure: Option<anyhow::Error>,
}

impl Host {
    pub fn add_machine(&mut self, now: Instant, id: AgentId, machine: Machine) {
        self.machines.insert(id, (machine, now));
        self.timers.insert((now, id));
    }

    /// Runs until a machine fails.
    pub async fn run(self, dialer: Dialer, mut inbox: UnboundedReceiver<HostInput>) -> Result<()> {
        let mut driver = Driver::new(dialer, self);
        poll_fn(|context| {
            while let Poll::Ready(Some(input)) = inbox.poll_recv(context) {
                driver.endpoint_mut().handle_input(Instant::now(), input);
            }
            driver.poll(context)?;
            driver.endpoint_mut().failure.take().map_or(Poll::Pending, |own| Poll::Ready(Err(own)))
        })
        .await
    }

    fn handle_input(&mut self, now: Instant, input: HostInput) {
        match input {
            HostInput::FailRack(rack) => {
                for (id, (machine, time)) in
                    self.machines.extract_if(.., |_, own| own.0.rack == rack)
                {
                    self.timers.remove(&(time, id));
                    machine.record_loss();
                }
            }
            HostInput::Finish => self.update_all_machines(now, Machine::finish_workers),
            HostInput::Peer(id, message) if self.machines.contains_key(&id) => {
                self.update_machine(now, id, |machine| machine.handle_peer_message(now, *message))
            }
            HostInput::Peer(_, message) => answer_for_silent_machine(*message),
        }
    }

    fn update_all_machines(&mut self, now: Instant, update: impl Fn(&mut Machine)) {
        for id in Vec::from_iter(self.machines.keys().copied()) {
            self.update_machine(now, id, &update);
        }
    }

    fn update_machine(&mut self, now: Instant, id: AgentId, update: impl FnOnce(&mut Machine)) {
        let Some((machine, time)) = self.machines.get_mut(&id) else { return };
        update(machine);
        if let Err(error) = machine.advance_state(now, &mut self.network) {
            self.failure.get_or_insert(error);
        }
        let old_time = std::mem::replace(time, machine.poll_timeout());
        if old_time != *time {
            self.timers.remove(&(old_time, id));
            self.timers.insert((*time, id));
        }
    }

    fn update_endpoint(&mut self, now: Instant, tag: Tag, update: impl FnOnce(&mut dyn Endpoint)) {
        self.update_machine(now, self.network.owners[tag.0 as usize], |machine| {
            machine.get_endpoint(tag).map(update);
        });
    }
}

impl Endpoint for Host {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.network.servers.clone_from(&servers);
        self.update_all_machines(now, |machine| machine.handle_servers(now, &servers));
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, mut message: ServerMessage) {
        match &mut message {
            ServerMessage::Reply { id, .. } => {
                let tag = Tag((id.0 >> NUMBER_BIT_COUNT) as u32);
                id.0 = id.0 as i32 as u64;
                self.update_endpoint(now, tag, |own| own.handle_message(now, from, message));
            }
            ServerMessage::LeadersChanged(routes) => {
                let users = routes.first().and_then(|route| {
                    self.network.users.get(&(from, route.shard.kind.into())).cloned()
                });
                for tag in users.unwrap_or_default() {
                    self.update_endpoint(now, tag, |own| {
                        own.handle_message(now, from, message.clone())
                    });
                }
            }
            ServerMessage::Path(_) => {}
        }
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        for tag in self.network.users.remove(&(store, channel)).unwrap_or_default() {
            self.update_endpoint(now, tag, |own| own.handle_disconnect(now, store, channel));
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        let due_timers = self.timers.iter().take_while(|(time, _)| *time <= now);
        for id in Vec::from_iter(due_timers.map(|(_, id)| *id)) {
            self.update_machine(now, id, |_| {});
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|(time, _)| *time)
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.network.transmits.pop_front()
    }
}
