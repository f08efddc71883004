//! What a service sees of the replica that it runs on.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::admission::{Available, Budgets, CapacityPlan, Reservation};
use tuplelog_protocol::ids::{LogIndex, PayloadId, ShardId, StoreId};
use tuplelog_protocol::message::{Refusal, Request, Response, ServerMessage};
use tuplelog_replication::ReplicaHost;
use tuplelog_service::{Leader, Origin, Service};
use tuplelog_state::StateMachine;
use tuplelog_state::tuple::TupleLimits;

use super::EngineOutput;

/// Says what to do when an operation of the host completes.
pub(super) enum Continuation {
    Proposal(Option<Origin>),
    Confirmation(Box<(Origin, Request)>),
    Read(PayloadId),
}

/// The replicas of an engine, and the output that has not yet been handed to its driver.
pub(super) struct Replicas<S: Service> {
    pub store: StoreId,
    pub tuple_limits: TupleLimits,
    pub capacity_plan: CapacityPlan,
    /// The last reading of the wall clock: when it was made, and the time since the Unix epoch.
    pub opened_at: (Instant, Duration),
    pub host: ReplicaHost<S::Machine, Continuation>,
    pub outputs: Vec<EngineOutput>,
}

impl<S: Service> Replicas<S> {
    pub fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        let reservation = Reservation::default();
        let message = ServerMessage::Reply { id: origin.request, reservation, result };
        self.outputs.push(EngineOutput::Reply(origin.connection, message));
    }

    pub fn lead(&mut self, now: Instant, shard: ShardId) -> LedShard<'_, S> {
        LedShard { now, shard, replicas: self }
    }
}

/// One replica that leads its shard.
pub(super) struct LedShard<'a, S: Service> {
    now: Instant,
    shard: ShardId,
    replicas: &'a mut Replicas<S>,
}

impl<S: Service> Leader<S> for LedShard<'_, S> {
    fn now(&self) -> Instant {
        self.now
    }

    fn get_unix_time(&self) -> Duration {
        let (instant, unix_time) = self.replicas.opened_at;
        unix_time + (self.now - instant)
    }

    fn store_id(&self) -> StoreId {
        self.replicas.store
    }

    fn state(&self) -> &S::Machine {
        self.replicas.host.get_state(self.shard).expect("a service runs only on a replica")
    }

    fn applied_index(&self) -> LogIndex {
        self.replicas.host.get_applied_index(self.shard).expect("a service runs only on a replica")
    }

    fn get_available(&self) -> Available {
        self.replicas.host.get_available(self.shard)
    }

    fn get_largest_disk_budgets(&self) -> Budgets {
        self.replicas.host.get_largest_disk_budgets(self.shard)
    }

    fn get_unapplied_bytes(&self) -> u64 {
        self.replicas.host.get_unapplied_bytes()
    }

    fn get_capacity_plan(&self) -> CapacityPlan {
        self.replicas.capacity_plan
    }

    fn get_tuple_limits(&self) -> TupleLimits {
        self.replicas.tuple_limits
    }

    fn get_cached_payload(&self, payload: PayloadId) -> Option<Bytes> {
        self.replicas.host.get_cached_payload(self.shard, payload)
    }

    fn propose(&mut self, command: <S::Machine as StateMachine>::Command, origin: Option<Origin>) {
        self.replicas.host.propose(self.shard, &command, Continuation::Proposal(origin));
    }

    fn propose_urgent(
        &mut self,
        command: <S::Machine as StateMachine>::Command,
        origin: Option<Origin>,
    ) {
        self.replicas.host.propose_urgent(self.shard, &command, Continuation::Proposal(origin));
    }

    fn confirm(&mut self, origin: Origin, request: Request) {
        let continuation = Continuation::Confirmation(Box::new((origin, request)));
        self.replicas.host.confirm_leadership(self.shard, continuation);
    }

    fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        self.replicas.reply(origin, result);
    }
}
