//! The shards, the clock and the network of a scenario.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::{Available, Budgets, CapacityPlan, Priority, Resource};
use tuplelog_protocol::cluster::{ClusterMap, LeaseHolder, ShardRoute, WorkerActivity};
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{LogIndex, ShardId};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Refusal, Request, RequestId, Response, ServerMessage,
    ServerRequest,
};
use tuplelog_protocol::peer::CheckpointCopy;
use tuplelog_service::chunk::ChunkService;
use tuplelog_service::control::ControlLeader;
use tuplelog_service::tuple::TupleService;
use tuplelog_service::{ConnectionId, Origin};
use tuplelog_session::{Endpoint, Session};

use crate::client::Client;
use crate::message::{Body, Message};
use crate::shard::{AnyShard, Replies, STORE, Shard};

/// The number of tuple shards of every scenario.
pub const TUPLE_SHARD_COUNT: u32 = 2;
/// The number of chunk shards of every scenario.
pub const CHUNK_SHARD_COUNT: u32 = 2;
/// The number of checkpoint shards of every scenario.
pub const CHECKPOINT_SHARD_COUNT: u32 = 1;
/// The space that every client opens.
pub const SPACE_NAME: &str = "scenario";

/// The resolution of the clock.
const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// The sender of the requests that come from a scenario, rather than from a session.
const HARNESS_CLIENT: Client = Client(u64::MAX);

/// A cluster and its clients. Messages arrive in order and at once, unless they are held, and time
/// passes only in [`Self::advance_time`].
pub struct Cluster {
    pub(crate) now: Instant,
    pub(crate) shards: BTreeMap<ShardId, Box<dyn AnyShard>>,
    pub(crate) sessions: BTreeMap<Client, Session>,
    pub(crate) client_count: u64,
    /// Replaces the default of the sessions that open from now on.
    pub(crate) min_idle_takers_per_shard: Option<u32>,
    /// `None` if the sessions have no agent.
    pub(crate) peer_copies: Option<Vec<CheckpointCopy>>,
    pub(crate) map: ClusterMap,
    /// Whether no renewal reaches the control shard, as for a machine that is suspected.
    pub loses_renewals: bool,
    /// The lease renewals that the next heartbeat forwards.
    pub(crate) renewals: Vec<(LeaseHolder, Option<WorkerActivity>)>,
    pub(crate) available: Available,
    in_flight: VecDeque<Message>,
    should_hold: Box<dyn Fn(&Message) -> bool>,
    held: Vec<Message>,
    /// Every request that a session has sent.
    sent_requests: Vec<Message>,
}

impl Default for Cluster {
    fn default() -> Self {
        let now = Instant::now();
        let mut shards = BTreeMap::from([(ShardId::CONTROL, Shard::<ControlLeader>::create(now))]);
        for number in 0..TUPLE_SHARD_COUNT {
            shards.insert(ShardId::tuple(number), Shard::<TupleService>::create(now));
        }
        for number in 0..CHUNK_SHARD_COUNT {
            shards.insert(ShardId::chunk(number), Shard::<ChunkService>::create(now));
        }
        for number in 0..CHECKPOINT_SHARD_COUNT {
            shards.insert(ShardId::checkpoint(number), Shard::<ChunkService>::create(now));
        }
        let mut cluster = Self {
            now,
            shards,
            sessions: BTreeMap::new(),
            client_count: 0,
            peer_copies: None,
            map: ClusterMap::default(),
            loses_renewals: false,
            renewals: Vec::new(),
            available: Available::default(),
            min_idle_takers_per_shard: None,
            in_flight: VecDeque::new(),
            should_hold: Box::new(|_| false),
            held: Vec::new(),
            sent_requests: Vec::new(),
        };
        cluster.initialize_control_shard();
        cluster
    }
}

impl Cluster {
    /// From now on, holds back the messages that `should_hold` selects, and only those.
    pub fn hold_messages(&mut self, should_hold: impl Fn(&Message) -> bool + 'static) {
        self.should_hold = Box::new(should_hold);
    }

    /// Removes and returns the held messages. Those that are not delivered later are lost.
    pub fn take_held_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.held)
    }

    /// Stops holding, and returns the held messages, of which there must be some.
    pub fn stop_holding(&mut self) -> Vec<Message> {
        assert!(!self.held.is_empty(), "no message was held");
        self.hold_messages(|_| false);
        self.take_held_messages()
    }

    /// Returns copies of the requests of `client` that `is_selected` selects, oldest first.
    pub fn list_sent_requests(
        &self,
        client: Client,
        is_selected: fn(&Message) -> bool,
    ) -> Vec<Message> {
        let requests = self.sent_requests.iter();
        requests
            .filter(|message| message.client == client && is_selected(message))
            .cloned()
            .collect()
    }

    /// Delivers `message` and everything that follows from it. Returns its reply, if it is a request
    /// that its shard answers at once.
    pub fn deliver_message(&mut self, message: &Message) -> Option<Result<Response, Refusal>> {
        let result = self.dispatch_message(message.clone());
        self.run_until_idle();
        result
    }

    /// Delivers `messages`, of which there must be some, and returns their replies.
    pub fn deliver_messages(
        &mut self,
        messages: &[Message],
    ) -> Vec<Option<Result<Response, Refusal>>> {
        assert!(!messages.is_empty(), "there is no message to deliver");
        messages.iter().map(|message| self.deliver_message(message)).collect()
    }

    /// Sends a request that `shard` must answer at once.
    pub fn send_request(&mut self, shard: ShardId, request: Request) -> Result<Response, Refusal> {
        let (id, body) = (RequestId(0), Body::Request(request));
        let result = self.deliver_message(&Message { client: HARNESS_CLIENT, shard, id, body });
        result.expect("the shard answers at once")
    }

    /// Lets `duration` pass, with every timer that expires in it.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let now = end.min(self.now + TICK_INTERVAL);
            self.now = now;
            for shard in self.list_shards() {
                let replies = self.get_shard(shard).handle_timeout(now);
                self.send_replies(shard, replies);
            }
            for session in self.sessions.values_mut() {
                if session.poll_timeout().is_some_and(|deadline| deadline <= now) {
                    session.handle_timeout(now);
                }
            }
            self.run_until_idle();
            if !self.renewals.is_empty() {
                self.send_heartbeat();
            }
        }
    }

    /// Replaces the leader of `shard` with one that has only its snapshot, and tells the clients.
    pub fn change_leader(&mut self, shard: ShardId) {
        let now = self.now;
        self.get_shard(shard).change_leader(now);
        let message = ServerMessage::LeadersChanged(self.list_routes());
        for session in self.sessions.values_mut() {
            session.handle_message(now, STORE, message.clone());
        }
        self.run_until_idle();
    }

    /// Changes the leader of every shard.
    pub fn change_all_leaders(&mut self) {
        self.list_shards().into_iter().for_each(|shard| self.change_leader(shard));
    }

    /// Sets what every shard has left. It does not change with what they store.
    pub fn set_available(&mut self, available: Available) {
        self.available = available;
        self.shards.values_mut().for_each(|shard| shard.set_available(available));
    }

    /// Uses up the budgets of `resource` up to `priority`, and leaves 8 MiB more to each higher one.
    pub fn exhaust_budget(&mut self, resource: Resource, priority: Priority) {
        let budgets = Budgets([0, 1, 2, 3].map(|index| (index - priority as i64) * (8 << 20)));
        self.set_available(match resource {
            Resource::Disk => Available { disk: budgets, ..Available::default() },
            Resource::Memory => Available { memory: budgets, ..Available::default() },
        });
    }

    /// Returns every shard, the control shard first.
    pub fn list_shards(&self) -> Vec<ShardId> {
        self.shards.keys().copied().collect()
    }

    /// Returns the index of the last log entry of `shard`.
    pub fn get_applied_index(&self, shard: ShardId) -> LogIndex {
        self.shards[&shard].applied_index()
    }

    /// Returns the number of payloads that the shards have retained and not released.
    pub fn count_payloads(&self) -> usize {
        self.shards.values().map(|shard| shard.payload_count()).sum()
    }

    pub(crate) fn list_routes(&self) -> Vec<ShardRoute> {
        let routes = self.shards.iter().map(|(&shard, replica)| ShardRoute {
            shard,
            term: replica.term(),
            leader: Some(STORE),
            replicas: vec![STORE],
        });
        routes.collect()
    }

    pub(crate) fn run_until_idle(&mut self) {
        loop {
            self.answer_agent_requests();
            while let Some((client, message)) = self.poll_transmit() {
                self.send_client_message(client, message);
            }
            let Some(message) = self.in_flight.pop_front() else { return };
            if (self.should_hold)(&message) {
                self.held.push(message);
            } else {
                self.dispatch_message(message);
            }
        }
    }

    fn get_shard(&mut self, shard: ShardId) -> &mut dyn AnyShard {
        self.shards.get_mut(&shard).expect("the shard exists").as_mut()
    }

    fn poll_transmit(&mut self) -> Option<(Client, ClientMessage)> {
        self.sessions.iter_mut().find_map(|(&client, session)| {
            let encoding = codec::encode(&*session.poll_transmit()?.message);
            Some((client, codec::decode(&encoding).expect("it was just encoded")))
        })
    }

    fn send_client_message(&mut self, client: Client, ClientMessage { id, body }: ClientMessage) {
        let response = match body {
            ClientMessageBody::Shard(shard, request) => {
                let message = Message { client, shard, id, body: Body::Request(request) };
                self.sent_requests.push(message.clone());
                return self.in_flight.push_back(message);
            }
            body @ (ClientMessageBody::Forward(_) | ClientMessageBody::Path(_)) => {
                unreachable!("there is no relay or datagram path for {body:?}")
            }
            ClientMessageBody::Server(ServerRequest::GetRoutes(_)) => {
                Response::Routes(self.list_routes())
            }
            // This model does not keep the start times of servers.
            ClientMessageBody::Server(ServerRequest::GetUptime) => Response::Uptime(Duration::ZERO),
            ClientMessageBody::Server(
                ServerRequest::ReportLinks(..)
                | ServerRequest::Echo(_)
                | ServerRequest::GetVersions
                | ServerRequest::ActivateVersion(_)
                | ServerRequest::Heartbeat(_),
            ) => Response::Done,
            ClientMessageBody::Server(
                ServerRequest::HasJoined
                | ServerRequest::GetVerification
                | ServerRequest::DeclareLoss(_),
            ) => unreachable!("only an operator sends this"),
            ClientMessageBody::Server(ServerRequest::RenewLease(holder, job, activity)) => {
                self.renewals.extend((!self.loses_renewals).then_some((holder, activity)));
                let revision = job.and_then(|job| self.map.suspending_jobs.get(&job));
                Response::LeaseRenewed {
                    suspension_revision: revision.copied(),
                    handover_step: None,
                }
            }
        };
        self.deliver_reply(client, id, Ok(response));
    }

    fn send_replies(&mut self, shard: ShardId, replies: Replies) {
        for (Origin { connection, request: id }, result) in replies {
            let client = Client(connection.0);
            if client != HARNESS_CLIENT {
                self.in_flight.push_back(Message { client, shard, id, body: Body::Reply(result) });
            }
        }
    }

    fn deliver_reply(&mut self, client: Client, id: RequestId, result: Result<Response, Refusal>) {
        let reservation =
            CapacityPlan::default().divide(self.available, 1, self.sessions.len() as u64);
        if let Some(session) = self.sessions.get_mut(&client) {
            let message = ServerMessage::Reply { id, reservation, result };
            session.handle_message(self.now, STORE, message);
        }
    }

    fn dispatch_message(&mut self, message: Message) -> Option<Result<Response, Refusal>> {
        let Message { client, shard, id, body } = message;
        match body {
            Body::Reply(result) => {
                self.deliver_reply(client, id, result);
                None
            }
            Body::Request(request) => {
                let (now, origin) =
                    (self.now, Origin { connection: ConnectionId(client.0), request: id });
                let replies = self.get_shard(shard).handle_request(now, origin, request);
                let own_reply = replies.iter().find(|reply| reply.0 == origin).cloned();
                self.send_replies(shard, replies);
                own_reply.map(|(_, result)| result)
            }
        }
    }
}
