//! The peer checkpoints of one machine, as a state machine without I/O.
//!
//! The store keeps the newest checkpoint of each local worker and sends it to a holder; it is itself
//! a holder for other agents; and it finds the newest copy when a worker recovers. `D` is a cheaply
//! cloned handle to the data, which the store never reads. The store has its own connection to the
//! control leader, and nothing in the supervision of workers waits for it. That connection also
//! carries the `finish` of a worker that has lost its own.

mod config;
mod context;
mod copies;
mod finishes;
mod pacer;
mod replication;
mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{Incarnation, ProcessId, ShardId, StoreId, Term};
use tuplelog_protocol::message::{Channel, RequestId, Response, ServerMessage};
use tuplelog_protocol::peer::{
    AgentMessage, CheckpointCopy, CheckpointLabel, CopyHeader, CopyQuery, CopyReport, Holder,
    HolderPlan,
};
use tuplelog_router::{Completion, Endpoint, Transmit};

pub use self::config::StoreConfig;
use self::context::Context;
pub use self::context::{SearchId, StoreAction, WorkerId};
use self::finishes::FinishRelay;
pub use self::pacer::{Pacer, PacerConfig};
use self::replication::Replicator;
use self::search::Search;

/// The peer checkpoints of one machine.
pub struct CheckpointStore<D> {
    context: Context<D>,
    replicator: Replicator,
    searches: BTreeMap<SearchId, Search>,
    last_search: SearchId,
    finishes: FinishRelay,
    pending_report: Option<RequestId>,
    report_at: Instant,
    /// The term of the control leader that got the last report. A new one knows of no copy.
    reported_term: Option<Term>,
}

impl<D: Clone> CheckpointStore<D> {
    /// Creates the empty store of the agent `identity`.
    pub fn new(now: Instant, config: StoreConfig, identity: Holder, seed: u64) -> Self {
        Self {
            context: Context::new(now, config, identity, seed),
            replicator: Replicator::default(),
            searches: BTreeMap::new(),
            last_search: SearchId(0),
            finishes: FinishRelay::default(),
            pending_report: None,
            report_at: now,
            reported_term: None,
        }
    }

    /// Takes a checkpoint of a local worker. A [`StoreAction::Reply`] follows.
    pub fn save_copy(&mut self, now: Instant, worker: WorkerId, copy: CheckpointCopy<D>) {
        let process = copy.header.label.process;
        if self.context.copies.insert_copy(copy, Some(worker)) {
            self.context.reply(worker, AgentMessage::Saved, None);
            self.replicator.enqueue_process(process);
        } else {
            self.context.reply(worker, AgentMessage::Refused, None);
        }
        self.advance_state(now);
    }

    /// Starts to look for the newest match of `query`. A [`StoreAction::Reply`] follows.
    pub fn start_search(&mut self, now: Instant, worker: WorkerId, query: CopyQuery) {
        self.context.now = now;
        self.last_search.0 += 1;
        let search = Search::start(&mut self.context, self.last_search, worker, query);
        self.searches.insert(self.last_search, search);
        self.advance_state(now);
    }

    /// Sends the `finish` of a local worker. A [`StoreAction::Reply`] follows if it commits within
    /// [`StoreConfig::finish_relay_timeout`] of the last such call.
    pub fn relay_finish(
        &mut self,
        now: Instant,
        worker: WorkerId,
        process: ProcessId,
        incarnation: Incarnation,
    ) {
        self.context.now = now;
        let request = ControlRequest::Finish { process, incarnation };
        self.finishes.relay_request(&mut self.context, worker, request);
    }

    /// Reserves memory for a copy from another agent, if the quota allows it. If this returns true,
    /// [`Self::end_reception`] must follow.
    pub fn begin_reception(&mut self, header: &CopyHeader) -> bool {
        self.context.copies.reserve_room(header)
    }

    /// Ends a reception, with its `data` unless it failed.
    pub fn end_reception(&mut self, header: CopyHeader, data: Option<D>) {
        self.context.copies.release_bytes(header.length);
        if let Some(data) = data {
            self.context.copies.insert_copy(CheckpointCopy { header, data }, None);
        }
    }

    /// Returns the copy in this store that matches `query`.
    pub fn find_copy(&self, query: &CopyQuery) -> Option<CheckpointCopy<D>> {
        self.context.copies.find_entry(query).map(|entry| entry.copy.clone())
    }

    /// Returns the total length of the checkpoints of local workers.
    pub fn sum_local_bytes(&self) -> u64 {
        self.context.copies.sum_local_bytes()
    }

    /// Lists the copies in this store.
    pub fn list_headers(&self) -> Vec<CopyHeader> {
        self.context.copies.list_headers()
    }

    /// Ends a [`StoreAction::Push`].
    pub fn handle_push_result(
        &mut self,
        now: Instant,
        holder: Holder,
        label: CheckpointLabel,
        is_stored: bool,
    ) {
        self.context.now = now;
        self.replicator.handle_result(&mut self.context, holder, label, is_stored);
        self.advance_state(now);
    }

    /// Ends a [`StoreAction::Find`].
    pub fn handle_find_result(
        &mut self,
        now: Instant,
        search: SearchId,
        holder: Holder,
        header: Option<CopyHeader>,
    ) {
        if let Some(search) = self.searches.get_mut(&search) {
            search.handle_header(holder, header);
        }
        self.advance_state(now);
    }

    /// Ends a [`StoreAction::Fetch`].
    pub fn handle_fetch_result(
        &mut self,
        now: Instant,
        id: SearchId,
        copy: Option<CheckpointCopy<D>>,
    ) {
        let search = self.searches.get_mut(&id).expect("a search outlives its fetch");
        search.handle_copy(&mut self.context, copy);
        self.advance_state(now);
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<StoreAction<D>> {
        self.context.actions.pop_front()
    }

    /// Runs after every input.
    fn advance_state(&mut self, now: Instant) {
        self.context.now = now;
        while let Some(Completion { id, result }) = self.context.router.poll_completion() {
            self.pending_report.take_if(|report| *report == id);
            if matches!(result, Ok(Response::Done)) {
                self.finishes.handle_success(&mut self.context, id);
            }
            let Ok(Response::Control(response)) = result else { continue };
            match *response {
                ControlResponse::HolderPlan(plan) => self.apply_plan(plan),
                ControlResponse::Holders(holders) => {
                    let mut searches = self.searches.values_mut();
                    if let Some(search) = searches.find(|search| search.is_awaiting(id)) {
                        search.handle_holders(&mut self.context, holders);
                    }
                }
                _ => {}
            }
        }
        self.finishes.cancel_expired_requests(&mut self.context);
        self.searches.retain(|_, search| search.advance(&mut self.context));
        self.replicator.start_pushes(&mut self.context);
        let term = self.context.router.get_route(ShardId::CONTROL).map(|route| route.term);
        if self.pending_report.is_none() && (self.report_at <= now || term > self.reported_term) {
            self.reported_term = self.reported_term.max(term);
            self.context.router.query_replicas(ShardId::CONTROL);
            self.send_report();
        }
    }

    fn apply_plan(&mut self, plan: HolderPlan) {
        for (process, id) in plan.obsolete_copies {
            self.context.copies.remove_copy(process, id);
        }
        self.replicator.set_holders(plan.holders);
    }

    fn send_report(&mut self) {
        let context = &mut self.context;
        let report = CopyReport {
            sender: context.identity,
            free_bytes: context.copies.get_free_bytes(),
            copies: context.copies.list_headers(),
            holders: self.replicator.list_holders(),
            failed_holders: self.replicator.list_failed_holders(),
        };
        self.pending_report = Some(context.send_control(ControlRequest::ReportCopies(report)));
        self.report_at = context.now + context.config.report_interval;
    }
}

impl<D: Clone> Endpoint for CheckpointStore<D> {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.context.router.handle_servers(now, servers);
        self.advance_state(now);
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, message: ServerMessage) {
        self.context.router.handle_message(now, from, message);
        self.advance_state(now);
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.context.router.handle_disconnect(now, store, channel);
        self.advance_state(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.context.router.handle_timeout(now);
        self.advance_state(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        (self.searches.values().filter_map(|search| search.poll_timeout(&self.context)))
            .chain(self.pending_report.is_none().then_some(self.report_at))
            .chain(self.replicator.poll_timeout())
            .chain(self.finishes.poll_timeout())
            .chain(self.context.router.poll_timeout())
            .min()
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.context.router.poll_transmit()
    }
}
