//! The interface between a service and the replica that it runs on.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use crate::control::ControlConfig;
use bytes::Bytes;
use tuplelog_protocol::admission::{Available, Budgets, CapacityPlan};
use tuplelog_protocol::call::Call;
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::ids::{FeedVersion, LogIndex, PayloadId, StoreId};
use tuplelog_protocol::inspect::ShardStatistics;
use tuplelog_protocol::message::{Refusal, Request, RequestId, Response};
use tuplelog_state::StateMachine;
use tuplelog_state::tuple::TupleLimits;

/// An accepted connection. A server never reuses one of these while it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Where the reply to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin {
    /// The connection on which the request arrived.
    pub connection: ConnectionId,
    /// The id of the request on that connection.
    pub request: RequestId,
}

impl ConnectionId {
    /// Returns every origin on this connection, as a range of the keys of an ordered collection.
    pub fn get_origin_range(self) -> RangeInclusive<Origin> {
        let build_origin = |id| Origin { connection: self, request: RequestId(id) };
        build_origin(0)..=build_origin(u64::MAX)
    }
}

/// The background work that a tuple or chunk shard needs from its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// The version up to which the shard has applied the control feed.
    pub feed_cursor: FeedVersion,
    /// Whether its outbox has chunks to release.
    pub has_releases: bool,
}

/// The types in which a user of [`Leader`] reads and changes the replicated state.
pub trait Proposer {
    /// What it reads.
    type State;
    /// What it proposes.
    type Command;
}

impl<S: Service> Proposer for S {
    type State = S::Machine;
    type Command = <S::Machine as StateMachine>::Command;
}

/// What a service may do with the replica that it runs on.
pub trait Leader<S: Proposer> {
    /// Returns the current time.
    fn now(&self) -> Instant;

    /// Returns the time since the Unix epoch. It is for display only.
    fn get_unix_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the store that holds the replica.
    fn store_id(&self) -> StoreId;

    /// Returns the applied state. It includes every entry of earlier terms, but may be stale if the
    /// replica has been deposed without knowing it.
    fn state(&self) -> &S::State;

    /// Returns the index of the last entry in [`Self::state`].
    fn applied_index(&self) -> LogIndex;

    /// Returns the least that a replica of the shard has left.
    fn get_available(&self) -> Available {
        Available::default()
    }

    /// Returns the most that a replica of the shard has left on its disk.
    fn get_largest_disk_budgets(&self) -> Budgets {
        self.get_available().disk
    }

    /// Returns the length of the entries in flight of all leaders on the same log.
    fn get_unapplied_bytes(&self) -> u64 {
        0
    }

    /// Returns what the control leader has last told this server.
    fn get_capacity_plan(&self) -> CapacityPlan {
        CapacityPlan::default()
    }

    /// Returns the limits that a tuple shard should have.
    fn get_tuple_limits(&self) -> TupleLimits {
        TupleLimits::default()
    }

    /// Returns a payload if it is in memory.
    fn get_cached_payload(&self, payload: PayloadId) -> Option<Bytes>;

    /// Proposes `command`. Unless the leadership ends first, [`Service::handle_applied`] follows,
    /// in the order of the proposals.
    fn propose(&mut self, command: S::Command, origin: Option<Origin>);

    /// Like [`Self::propose`], but the small `command` may be applied before earlier ones that are not urgent.
    fn propose_urgent(&mut self, command: S::Command, origin: Option<Origin>) {
        self.propose(command, origin);
    }

    /// Asks a quorum to confirm the leadership. Unless it ends first, [`Service::handle_confirmed`]
    /// follows once the state includes everything that was committed before this call.
    fn confirm(&mut self, origin: Origin, request: Request);

    /// Sends a reply.
    fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>);
}

/// The request handling of one kind of shard.
///
/// An instance lives for one term of leadership. When it is dropped, the server tells its clients,
/// and they send their unanswered requests to the next leader.
pub trait Service: Send + Sized + 'static {
    /// The replicated state of the shard.
    type Machine: StateMachine;

    /// Starts a term of leadership. `seed` is the only source of randomness.
    fn new(now: Instant, seed: u64) -> Self;

    /// Replaces the default tuning, before any other call.
    fn set_config(&mut self, _config: &ControlConfig) {}

    /// Starts to load what a request with `call` will touch into the cache of the processor.
    fn prefetch_call(_state: &Self::Machine, _call: &Call) {}

    /// Handles a request that the role of its sender allows. Nothing else about it is checked.
    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request);

    /// Handles the output of a command in the entry at `index`. The state may already include later
    /// commands, but all their outputs are handled before any request, confirmation or timeout.
    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        index: LogIndex,
        origin: Option<Origin>,
        output: <Self::Machine as StateMachine>::Output,
    );

    /// Answers a request that was passed to [`Leader::confirm`].
    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    );

    /// Forgets the unanswered requests of a closed connection.
    fn handle_disconnect(&mut self, _connection: ConnectionId) {}

    /// Returns when [`Self::handle_timeout`] must next be called. It is called often.
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    /// Does the work that is due.
    fn handle_timeout(&mut self, _leader: &mut impl Leader<Self>) {}

    /// Returns the payloads that answer a fetch, on any replica: `None` for one that the state does
    /// not have. Their total length is at most `MAX_INLINE_BYTES`.
    fn resolve_fetch(_state: &Self::Machine, _request: &Request) -> Vec<Option<PayloadId>> {
        Vec::new()
    }

    /// Returns the counters of the shard, in constant time, or `None` for the control shard.
    fn get_statistics(_state: &Self::Machine) -> Option<ShardStatistics> {
        None
    }

    /// Returns the registered servers, which only the control shard has.
    fn list_servers(_state: &Self::Machine) -> Vec<ServerDescriptor> {
        Vec::new()
    }

    /// Returns the space and the number of retired members of each job that has any.
    fn list_retirements(_state: &Self::Machine) -> Vec<(String, u32)> {
        Vec::new()
    }

    /// Returns the background work that the shard needs, or `None` for the control shard.
    fn get_backlog(_state: &Self::Machine) -> Option<Backlog> {
        None
    }
}
