//! A shard with one replica, on which every proposal commits at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::admission::Available;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::{LogIndex, PayloadId, StoreId, Term};
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_protocol::timing::SERVERS;
use tuplelog_service::{Backlog, ConnectionId, Leader, Origin, Service};
use tuplelog_state::{PayloadChange, StateMachine};

/// The only server.
pub(crate) const STORE: StoreId = StoreId(1);

pub(crate) type Replies = Vec<(Origin, Result<Response, Refusal>)>;

/// A shard of any kind.
pub(crate) trait AnyShard {
    fn handle_request(&mut self, now: Instant, origin: Origin, request: Request) -> Replies;
    fn handle_timeout(&mut self, now: Instant) -> Replies;
    fn handle_disconnect(&mut self, connection: ConnectionId);
    /// Continues from a snapshot with a new service and an empty payload cache.
    fn change_leader(&mut self, now: Instant);
    fn set_available(&mut self, available: Available);
    fn term(&self) -> Term;
    fn applied_index(&self) -> LogIndex;
    fn payload_count(&self) -> usize;
    fn get_backlog(&self) -> Option<Backlog>;
}

struct Replica<S: Service> {
    created_at: Instant,
    now: Instant,
    state: S::Machine,
    applied_index: LogIndex,
    available: Available,
    payloads: BTreeMap<PayloadId, Bytes>,
    /// The payloads up to this one were stored under an earlier leader.
    last_uncached_payload: PayloadId,
    /// Encoded commands, as a log would hold them.
    proposals: Vec<(Bytes, Option<Origin>)>,
    confirmations: VecDeque<(Origin, Request)>,
    replies: Replies,
}

impl<S: Service> Leader<S> for Replica<S> {
    fn now(&self) -> Instant {
        self.now
    }

    fn get_unix_time(&self) -> Duration {
        self.now - self.created_at
    }

    fn store_id(&self) -> StoreId {
        STORE
    }

    fn state(&self) -> &S::Machine {
        &self.state
    }

    fn applied_index(&self) -> LogIndex {
        self.applied_index
    }

    fn get_available(&self) -> Available {
        self.available
    }

    fn get_cached_payload(&self, payload: PayloadId) -> Option<Bytes> {
        self.payloads.get(&payload).filter(|_| payload > self.last_uncached_payload).cloned()
    }

    fn propose(&mut self, command: <S::Machine as StateMachine>::Command, origin: Option<Origin>) {
        self.proposals.push((codec::encode(&command), origin));
    }

    fn confirm(&mut self, origin: Origin, request: Request) {
        self.confirmations.push_back((origin, request));
    }

    fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        self.replies.push((origin, result));
    }
}

impl<S: Service> Replica<S> {
    fn apply_command(&mut self, command: &Bytes) -> <S::Machine as StateMachine>::Output {
        let mut changes = Vec::new();
        let output =
            self.state.apply(codec::decode(command).expect("it was encoded"), &mut changes);
        for change in changes {
            match change {
                PayloadChange::Retain(id, bytes) => {
                    assert!(self.payloads.insert(id, bytes).is_none())
                }
                PayloadChange::Release(id) => assert!(self.payloads.remove(&id).is_some()),
            }
        }
        output
    }
}

pub(crate) struct Shard<S: Service> {
    service: S,
    replica: Replica<S>,
    term: Term,
}

impl<S: Service> Shard<S> {
    pub fn create(now: Instant) -> Box<dyn AnyShard> {
        let replica = Replica {
            created_at: now,
            now,
            state: S::Machine::default(),
            applied_index: LogIndex(1),
            available: Available::default(),
            payloads: BTreeMap::new(),
            last_uncached_payload: PayloadId(0),
            proposals: Vec::new(),
            confirmations: VecDeque::new(),
            replies: Vec::new(),
        };
        Box::new(Self { service: S::new(now, 1), replica, term: Term(1) })
    }

    /// Commits and confirms until the service asks for nothing more.
    fn drain_replies(&mut self) -> Replies {
        let Self { service, replica, .. } = self;
        loop {
            let entry = std::mem::take(&mut replica.proposals);
            if !entry.is_empty() {
                let index = replica.applied_index.next();
                replica.applied_index = index;
                let outputs: Vec<_> = (entry.iter())
                    .map(|(command, origin)| (*origin, replica.apply_command(command)))
                    .collect();
                for (origin, output) in outputs {
                    service.handle_applied(replica, index, origin, output);
                }
            } else if let Some((origin, request)) = replica.confirmations.pop_front() {
                service.handle_confirmed(replica, origin, request);
            } else {
                return std::mem::take(&mut replica.replies);
            }
        }
    }
}

impl<S: Service> AnyShard for Shard<S> {
    fn handle_request(&mut self, now: Instant, origin: Origin, request: Request) -> Replies {
        self.replica.now = now;
        if request.is_fetch() {
            let ids = S::resolve_fetch(&self.replica.state, &request).into_iter();
            let payloads = ids.map(|id| Some(Payload(self.replica.payloads[&id?].clone())));
            return vec![(origin, Ok(Response::Payloads(payloads.collect())))];
        }
        let is_release = matches!(request, Request::ReleaseChunks(_));
        self.service.handle_request(&mut self.replica, origin, request);
        // The coordinator of a scenario delivers releases while no time passes.
        if is_release {
            return self.handle_timeout(now + SERVERS.chunk_release_delay);
        }
        self.drain_replies()
    }

    fn handle_timeout(&mut self, now: Instant) -> Replies {
        self.replica.now = now;
        if self.service.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.service.handle_timeout(&mut self.replica);
        }
        self.drain_replies()
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.service.handle_disconnect(connection);
    }

    fn change_leader(&mut self, now: Instant) {
        let Self { service, replica, term } = self;
        let mut snapshot = Vec::new();
        replica.state.capture_snapshot().write_to(&mut snapshot).expect("memory is writable");
        replica.state =
            S::Machine::restore_snapshot(&snapshot.into()).expect("it was just written");
        replica.applied_index = replica.applied_index.next();
        replica.last_uncached_payload = replica.payloads.keys().copied().max().unwrap_or_default();
        *term = term.next();
        *service = S::new(now, term.0);
    }

    fn set_available(&mut self, available: Available) {
        self.replica.available = available;
    }

    fn term(&self) -> Term {
        self.term
    }

    fn applied_index(&self) -> LogIndex {
        self.replica.applied_index
    }

    fn payload_count(&self) -> usize {
        self.replica.payloads.len()
    }

    fn get_backlog(&self) -> Option<Backlog> {
        S::get_backlog(&self.replica.state)
    }
}
