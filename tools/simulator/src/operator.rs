//! The operator: it watches the health of the cluster, and looks for leaks after the job.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::Member;
use tuplelog_protocol::control::{AgentChange, ControlRequest, ControlResponse, ServerChange};
use tuplelog_protocol::ids::{AgentId, Incarnation, ProcessId, ShardId, StoreId};
use tuplelog_protocol::inspect::{
    ClusterStatus, Inspection, Report, ServerState, ServerSummary, ShardStatistics,
};
use tuplelog_protocol::message::{Request, RequestId, Response};
use tuplelog_router::{Completion, Router};

use crate::environment::{Address, Environment, Event, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The drain of an agent, until `status` shows its end.
struct AgentDrain {
    machine_index: usize,
    /// The planned end, or the answer to the last request if that is later.
    end_at: Instant,
    pending_request: Option<RequestId>,
}

pub(crate) struct Operator {
    router: Router,
    known_store_count: usize,
    next_poll_at: Instant,
    /// The shard of each unanswered request, and when it was sent.
    pending_requests: BTreeMap<RequestId, (ShardId, Instant)>,
    drain: Option<AgentDrain>,
    /// The last status, and when it was asked for.
    pub status: Option<(ClusterStatus, Instant)>,
    /// The last statistics of each shard. They are collected only once this is `Some`.
    pub statistics: Option<BTreeMap<ShardId, ShardStatistics>>,
}

impl Operator {
    pub fn new(environment: &mut Environment) -> Self {
        environment.set_timer(Node::Operator, environment.now);
        Self {
            router: Router::new(environment.random.u64(..)),
            known_store_count: 0,
            next_poll_at: environment.now,
            pending_requests: BTreeMap::new(),
            drain: None,
            status: None,
            statistics: None,
        }
    }

    pub fn change_server(&mut self, now: Instant, store: StoreId, change: ServerChange) {
        self.router.send(
            now,
            ShardId::CONTROL,
            ControlRequest::ChangeServer { store, change }.into(),
        );
    }

    /// Drains `agent` for `duration`. Returns `None` during another drain.
    pub fn drain_agent(
        &mut self,
        now: Instant,
        agent: AgentId,
        machine_index: usize,
        duration: Duration,
    ) -> Option<()> {
        self.drain.is_none().then_some(())?;
        let request = ControlRequest::ChangeAgent { agent, change: AgentChange::Drain };
        let pending_request = Some(self.router.send(now, ShardId::CONTROL, request.into()));
        self.drain = Some(AgentDrain { machine_index, end_at: now + duration, pending_request });
        Some(())
    }

    pub fn get_drained_machine(&self) -> Option<usize> {
        self.drain.as_ref().map(|drain| drain.machine_index)
    }

    /// Ends the drain when that is due. A new agent on the machine has inherited it, so this activates
    /// every agent that `status` shows as draining, until a later one shows none.
    fn end_drain(&mut self, now: Instant) {
        let (Some(drain), Some((status, sent_at))) = (&mut self.drain, &self.status) else {
            return;
        };
        if drain.pending_request.is_some() || *sent_at <= drain.end_at {
            return;
        }
        let Some(agent) = status.agents.iter().find(|agent| agent.is_draining) else {
            self.drain = None;
            return;
        };
        let (agent, change) = (agent.descriptor.id, AgentChange::Activate);
        let request = ControlRequest::ChangeAgent { agent, change };
        drain.pending_request = Some(self.router.send(now, ShardId::CONTROL, request.into()));
    }

    /// Returns whether a status that was asked for after `since` shows every shard settled at its
    /// full replica count, on replicas for which `is_intact` holds.
    pub fn is_fully_replicated(
        &self,
        since: Instant,
        is_intact: impl Fn(ShardId, Member) -> bool,
    ) -> bool {
        self.status.as_ref().is_some_and(|(status, sent_at)| {
            *sent_at > since
                && status.is_initialized
                && status.shards.iter().all(|shard| {
                    shard.current_voters.len() as u32 >= shard.target_replica_count
                        && shard.placement.retiring.is_empty()
                        && shard
                            .placement
                            .members
                            .iter()
                            .all(|member| is_intact(shard.placement.shard, *member))
                })
        })
    }

    /// Frees the last checkpoint of a finished external process, as `process finish` does.
    pub fn free_checkpoint(&mut self, now: Instant, process: ProcessId, incarnation: Incarnation) {
        let request = ControlRequest::ForceFinish { process, incarnation };
        self.router.send(now, ShardId::CONTROL, request.into());
    }

    /// Drains each of `destroyed_stores` in whose rack a shard awaits a server, as `status` advises.
    pub fn give_up_racks(&mut self, now: Instant, destroyed_stores: &[StoreId]) {
        let Some((status, _)) = self.status.as_ref().filter(|_| self.next_poll_at <= now) else {
            return;
        };
        let is_awaited = |server: &&ServerSummary| {
            destroyed_stores.contains(&server.descriptor.store)
                && server.state != ServerState::Draining
                && status
                    .shards
                    .iter()
                    .any(|shard| shard.awaited_racks.contains(&server.descriptor.rack))
        };
        let servers = Vec::from_iter(
            status.servers.iter().filter(is_awaited).map(|server| server.descriptor.store),
        );
        // A drain is refused unless `replica_count` servers stay active, so the other drains end first.
        let list_survivors = |state| {
            let survivors = status.servers.iter().filter(move |server| server.state == state);
            let stores = survivors.map(|server| server.descriptor.store);
            Vec::from_iter(stores.filter(|store| !destroyed_stores.contains(store)))
        };
        let lacks_servers =
            list_survivors(ServerState::Active).len() < status.settings.replica_count as usize;
        if !servers.is_empty() && lacks_servers {
            for store in list_survivors(ServerState::Draining) {
                self.change_server(now, store, ServerChange::Activate);
            }
        }
        servers.into_iter().for_each(|store| self.change_server(now, store, ServerChange::Drain));
    }

    /// Returns whether the last status has a member on `store`.
    pub fn has_replicas(&self, store: StoreId) -> bool {
        let shards = self.status.iter().flat_map(|(status, _)| &status.shards);
        shards.flat_map(|shard| &shard.placement.members).any(|member| member.store == store)
    }

    /// Describes a shard that is not known to be empty.
    pub fn find_leak(&self) -> Option<String> {
        self.list_data_shards().into_iter().find_map(|shard| {
            let statistics = self.statistics.as_ref().and_then(|statistics| statistics.get(&shard));
            let remainder = statistics.map(|statistics| ShardStatistics {
                operation_count: 0,
                attempt_count: 0,
                ..*statistics
            });
            (remainder != Some(ShardStatistics::default()))
                .then(|| format!("{shard} has {remainder:?}"))
        })
    }

    fn list_data_shards(&self) -> Vec<ShardId> {
        let shards = self.status.iter().flat_map(|(status, _)| &status.shards);
        shards
            .map(|shard| shard.placement.shard)
            .filter(|shard| *shard != ShardId::CONTROL)
            .collect()
    }

    pub fn handle_event(&mut self, environment: &mut Environment, event: Event) {
        let now = environment.now;
        environment.discover_stores(&mut self.router, &mut self.known_store_count);
        if let Event::Endpoint { event, .. } = event {
            event.deliver(now, &mut self.router);
        }
        environment.advance_endpoint(&mut self.router);
        while let Some(completion) = self.router.poll_completion() {
            self.handle_completion(now, completion);
        }
        self.end_drain(now);
        if self.next_poll_at <= now {
            self.next_poll_at = now + POLL_INTERVAL;
            self.send_request(now, ShardId::CONTROL, ControlRequest::GetStatus.into());
            if self.statistics.is_some() {
                self.list_data_shards().into_iter().for_each(|shard| {
                    self.send_request(now, shard, Request::Inspect(Inspection::Statistics))
                });
            }
        }
        environment
            .flush_endpoint(Address { node: Node::Operator, boot_count: 0 }, &mut self.router);
        environment.set_timer(Node::Operator, self.next_poll_at);
    }

    fn send_request(&mut self, now: Instant, shard: ShardId, request: Request) {
        if self.pending_requests.values().all(|(pending_shard, _)| *pending_shard != shard) {
            self.pending_requests.insert(self.router.send(now, shard, request), (shard, now));
        }
    }

    fn handle_completion(&mut self, now: Instant, Completion { id, result }: Completion) {
        if let Some(drain) = self.drain.as_mut().filter(|drain| drain.pending_request == Some(id)) {
            (drain.pending_request, drain.end_at) = (None, drain.end_at.max(now));
        }
        let Some((shard, sent_at)) = self.pending_requests.remove(&id) else { return };
        match result {
            Ok(Response::Control(response)) => {
                if let ControlResponse::Status(status) = *response {
                    self.status = Some((status, sent_at));
                }
            }
            Ok(Response::Report(report)) => {
                if let (Report::Statistics(statistics), Some(all_statistics)) =
                    (*report, &mut self.statistics)
                {
                    all_statistics.insert(shard, statistics);
                }
            }
            _ => {}
        }
    }
}
