//! The peer checkpoints of one machine, as a state machine without I/O.
//!
//! The store keeps the newest checkpoint of each local worker and sends it to a holder; it is itself
//! a holder for other agents; and it finds the newest copy when a worker recovers. `D` is a cheaply
//! cloned handle to the data, which the store never reads. Its control requests use the router of the
//! [`Agent`](crate::core::Agent), and nothing in the supervision of workers waits for it.

mod config;
mod context;
mod copies;
mod memory;
mod output_sync;
mod replication;
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{CheckpointId, ProcessId};
use tuplelog_protocol::peer::{
    AgentMessage, CheckpointCopy, CheckpointLabel, CopyHeader, CopyQuery, CopyReport, Holder,
    HolderPlan, OutputState,
};

pub use self::config::StoreConfig;
use self::context::Context;
pub use self::context::{PushCost, SearchId, StoreAction, StorePurpose, WorkerId};
use self::copies::{Entry, Origin};
use self::memory::MemoryBudget;
pub use self::memory::MemorySample;
use self::output_sync::{OutputSync, Save};
use self::replication::Replicator;
use self::search::Search;
use crate::core::ControlResult;

/// An idle store reports a change of its quota by more than this fraction.
const QUOTA_CHANGE_DIVISOR: u64 = 8;

/// The peer checkpoints of one machine.
pub struct CheckpointStore<D> {
    context: Context<D>,
    replicator: Replicator<D>,
    memory: MemoryBudget,
    output_sync: OutputSync<D>,
    /// The searches that wait for the sync of a checkpoint of their process, each until a timeout.
    deferred_searches: Vec<(Instant, Option<WorkerId>, CopyQuery)>,
    searches: BTreeMap<SearchId, Search>,
    last_search: SearchId,
    /// When the report that is in flight was sent.
    pending_report: Option<Instant>,
    report_at: Instant,
    /// The earliest time of a requested report. When a job ends, the list of the agent changes with each worker.
    requested_report_at: Instant,
    /// The last report and its time, unless a plan with processes or a request has followed.
    last_report: Option<(CopyReport, Instant)>,
    /// The last problem, and until when it is reported unless it is permanent.
    problem: Option<(String, Option<Instant>)>,
}

impl<D: Clone> CheckpointStore<D> {
    /// Creates the empty store of the agent `identity`.
    pub fn new(now: Instant, config: StoreConfig, identity: Holder) -> Self {
        config.assert_valid();
        Self {
            context: Context::new(now, config, identity),
            replicator: Replicator::new(),
            memory: MemoryBudget::new(now),
            output_sync: OutputSync::new(),
            deferred_searches: Vec::new(),
            searches: BTreeMap::new(),
            last_search: SearchId(0),
            pending_report: None,
            report_at: now,
            requested_report_at: now,
            last_report: None,
            problem: None,
        }
    }

    /// Takes a checkpoint of a local worker, which a holder should have within `deadline`. A
    /// [`StoreAction::Reply`] follows.
    pub fn save_copy(
        &mut self,
        now: Instant,
        worker: WorkerId,
        copy: CheckpointCopy<D>,
        deadline: Duration,
        output: OutputState,
    ) {
        self.context.now = now;
        let save = Save { worker, origin: Origin::Worker(worker), copy, deadline: now + deadline };
        match output {
            OutputState::Synced => self.accept_save(save),
            OutputState::Unsynced => self.output_sync.add_save(&mut self.context, save),
        }
        self.advance_state(now);
    }

    /// Ends a [`StoreAction::SyncOutput`] that has found no write error.
    pub fn handle_output_sync(&mut self, now: Instant) {
        self.handle_checked_output_sync(now, |_| false);
    }

    /// Lists the workers with a checkpoint that waits for a sync.
    pub fn list_unsynced_workers(&self) -> BTreeSet<WorkerId> {
        self.output_sync.list_workers()
    }

    /// Ends a [`StoreAction::SyncOutput`]. A worker whose output `has_failed` is refused, so it syncs by
    /// itself, and gets the error.
    pub fn handle_checked_output_sync(
        &mut self,
        now: Instant,
        has_failed: impl Fn(WorkerId) -> bool,
    ) {
        self.context.now = now;
        for save in self.output_sync.complete_sync(&mut self.context) {
            if has_failed(save.worker) {
                self.context.notify_worker(save.worker, AgentMessage::Refused);
            } else {
                self.accept_save(save);
            }
        }
        self.advance_state(now);
    }

    fn accept_save(&mut self, Save { worker, origin, copy, deadline }: Save<D>) {
        let context = &mut self.context;
        let entry = Entry { copy: copy.clone(), origin, stored_at: context.now };
        if !self.memory.is_stopped(worker) && context.copies.insert_entry(entry) {
            context.notify_worker(worker, AgentMessage::Saved);
            self.replicator.enqueue_copy(context, Some(worker), copy, deadline);
        } else {
            context.notify_worker(worker, AgentMessage::Refused);
        }
    }

    /// Drops the copy `id` of `process`, which does not match its digest.
    pub fn discard_copy(&mut self, process: ProcessId, id: CheckpointId) {
        self.context.copies.remove_copy(process, id);
    }

    /// Learns that the connection of `worker` has ended.
    pub fn handle_disconnect(&mut self, now: Instant, worker: WorkerId) {
        self.memory.remove_worker(worker);
        let ended = Origin::EndedWorker(now + self.context.config.restart_timeout);
        self.context.copies.replace_origins(|origin| origin == Origin::Worker(worker), ended);
        self.output_sync.set_origin(worker, ended);
    }

    /// Starts to look for the newest match of `query`. A [`StoreAction::Reply`] follows.
    pub fn start_search(&mut self, now: Instant, worker: WorkerId, query: CopyQuery) {
        if !self.searches.values_mut().any(|search| search.adopt_prefetch(now, worker, &query)) {
            let timeout_at = now + self.context.config.absent_holder_timeout;
            self.deferred_searches.push((timeout_at, Some(worker), query));
        }
        self.advance_state(now);
    }

    /// Starts to download the newest match of `query` for a standby, unless this store has it. Its own search
    /// takes the result, if it starts within [`StoreConfig::search_timeout`]. An outdated copy costs only time.
    pub fn start_prefetch(&mut self, now: Instant, query: CopyQuery) {
        if !self.searches.values().any(|search| search.is_prefetching(now, &query)) {
            self.deferred_searches.push((now, None, query));
        }
        self.advance_state(now);
    }

    /// Makes `status` show `problem` for [`StoreConfig::problem_duration`].
    pub fn record_problem(&mut self, now: Instant, problem: String) {
        if !matches!(self.problem, Some((_, None))) {
            self.problem = Some((problem, Some(now + self.context.config.problem_duration)));
        }
    }

    /// Makes the store take no copies from others, because of `problem`. It still sends its own.
    pub fn stop_holding(&mut self, problem: String) {
        self.context.config.max_quota_bytes = 0;
        self.problem = Some((problem, None));
    }

    /// Sets the quota from `sample`, and drops the copies that exceed it (R29).
    pub fn handle_memory_sample(&mut self, now: Instant, sample: MemorySample) {
        self.context.now = now;
        self.memory.handle_sample(&mut self.context, sample);
        self.replicator.release_dropped_copies(&mut self.context);
    }

    /// Returns how many bytes of spare buffers to keep for the next receptions.
    pub fn get_spare_bytes(&self) -> u64 {
        let Context { config, copies, .. } = &self.context;
        let iterate_lengths = || copies.iterate_lengths(|entry| entry.origin == Origin::Peer);
        let share = (iterate_lengths().sum::<u64>() as f64 * config.spare_fraction) as u64;
        // A buffer is somewhat longer than its contents, but never twice as long.
        let one_buffer = iterate_lengths().max().map_or(0, |length| (2 * length).saturating_sub(1));
        share.max(one_buffer).min(copies.quota_bytes.saturating_sub(copies.sum_charged_bytes()))
    }

    /// Reserves memory for a copy from another agent, if the quota allows it. If this returns true,
    /// [`Self::end_reception`] must follow.
    pub fn begin_reception(&mut self, now: Instant, header: &CopyHeader) -> bool {
        self.context.copies.reserve_bytes(now, self.context.config.stale_copy_age, header)
    }

    /// Ends a reception, with its `data` if that matches the digest (R28).
    pub fn end_reception(&mut self, now: Instant, header: CopyHeader, data: Option<D>) {
        self.context.copies.release_bytes(header.length);
        if let Some(data) = data {
            let copy = CheckpointCopy { header, data };
            self.context.copies.insert_entry(Entry { copy, origin: Origin::Peer, stored_at: now });
        }
    }

    /// Returns the copy in this store that matches `query`.
    pub fn find_copy(&self, query: &CopyQuery) -> Option<CheckpointCopy<D>> {
        self.context.copies.find_entry(query).map(|entry| entry.copy.clone())
    }

    /// Returns when this store got the copy that [`Self::find_copy`] returns.
    pub fn find_arrival_time(&self, query: &CopyQuery) -> Option<Instant> {
        Some(self.context.copies.find_entry(query)?.stored_at)
    }

    /// Returns the data of the newest copy of `process` in this store.
    pub fn get_data(&self, process: ProcessId) -> Option<D> {
        self.context.copies.iterate_entries(process).last().map(|entry| entry.copy.data.clone())
    }

    /// Lists the copies that no running worker of this machine can save again.
    pub fn list_held_copies(&self) -> Vec<CheckpointCopy<D>> {
        self.context.copies.iterate_held_entries().map(|entry| entry.copy.clone()).collect()
    }

    /// Lists the copies in this store.
    pub fn list_headers(&self) -> Vec<CopyHeader> {
        self.context.copies.list_headers()
    }

    /// Ends a [`StoreAction::Push`], with its cost or with the cause of its failure.
    pub fn handle_push_result(
        &mut self,
        now: Instant,
        label: CheckpointLabel,
        result: Result<PushCost, String>,
    ) {
        self.context.now = now;
        self.replicator.handle_result(&mut self.context, label, result);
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

    /// Learns that a [`StoreAction::Fetch`] has `received_bytes` of the copy of `header`, and returns
    /// whether it should continue. Otherwise the caller ends it without a copy.
    pub fn handle_fetch_progress(
        &mut self,
        now: Instant,
        id: SearchId,
        header: &CopyHeader,
        received_bytes: u64,
    ) -> bool {
        self.context.now = now;
        let search = self.searches.get_mut(&id).expect("a search outlives its fetch");
        search.handle_progress(&mut self.context, header, received_bytes)
    }

    /// Ends a [`StoreAction::Fetch`].
    pub fn handle_fetch_result(
        &mut self,
        now: Instant,
        id: SearchId,
        copy: Option<CheckpointCopy<D>>,
    ) {
        let search = self.searches.get_mut(&id).expect("a search outlives its fetch");
        search.handle_copy(&mut self.context, now, copy);
        self.advance_state(now);
    }

    /// Ends a [`StoreAction::Control`]. The response to a cancelled request may still arrive.
    pub fn handle_control_result(
        &mut self,
        now: Instant,
        purpose: StorePurpose,
        result: ControlResult,
    ) {
        self.context.now = now;
        let is_idle = matches!(&result, Ok(Some(ControlResponse::HolderPlan(plan))) if plan.processes.is_empty());
        self.last_report.take_if(|_| !is_idle);
        let reported_at = self.pending_report.take_if(|_| purpose == StorePurpose::Report);
        match (purpose, result, reported_at) {
            (_, Ok(Some(ControlResponse::HolderPlan(plan))), Some(reported_at)) => {
                self.apply_plan(reported_at, plan);
            }
            (StorePurpose::Locate(id), Ok(Some(ControlResponse::Holders(holders))), _) => {
                if let Some(search) = self.searches.get_mut(&id) {
                    search.handle_holders(&mut self.context, holders);
                }
            }
            _ => {}
        }
        self.advance_state(now);
    }

    /// Makes the store report soon, even if nothing has changed.
    pub fn request_report(&mut self, now: Instant) {
        (self.last_report, self.report_at) = (None, self.requested_report_at.max(now));
        self.advance_state(now);
    }

    /// Does what is due at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Instant) {
        self.advance_state(now);
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.searches.values().map(|search| search.poll_timeout(&self.context)))
            .chain(self.pending_report.is_none().then_some(self.report_at))
            .chain(self.deferred_searches.iter().map(|(timeout_at, ..)| *timeout_at))
            .chain(self.replicator.poll_timeout())
            .min()
    }

    /// Returns whether [`Self::poll_action`] has one.
    pub fn has_actions(&self) -> bool {
        !self.context.actions.is_empty()
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<StoreAction<D>> {
        self.context.actions.pop_front()
    }

    /// Runs after every input.
    fn advance_state(&mut self, now: Instant) {
        self.context.now = now;
        let is_ready = |(timeout_at, _, query): &mut (Instant, _, CopyQuery)| {
            *timeout_at <= now || !self.output_sync.has_save(query.process)
        };
        for (_, worker, query) in self.deferred_searches.extract_if(.., is_ready) {
            self.last_search.0 += 1;
            let search = Search::start(&mut self.context, self.last_search, worker, query);
            self.searches.insert(self.last_search, search);
        }
        self.searches.retain(|_, search| search.advance(&mut self.context));
        self.replicator.start_pushes(&mut self.context);
        if self.pending_report.is_none() && self.report_at <= now {
            self.send_report();
        }
    }

    fn apply_plan(&mut self, reported_at: Instant, plan: HolderPlan) {
        self.context.report_delay =
            plan.min_report_interval.saturating_sub(self.context.config.report_interval);
        for (process, id) in plan.obsolete_copies {
            self.context.copies.remove_copy(process, id);
        }
        let processes = plan.processes.into_iter().collect();
        self.replicator.apply_plan(&mut self.context, reported_at, processes);
    }

    fn send_report(&mut self) {
        let context = &mut self.context;
        self.problem.take_if(|(_, expires_at)| expires_at.is_some_and(|time| time <= context.now));
        let mut report = CopyReport {
            sender: context.identity,
            quota_bytes: context.copies.quota_bytes,
            copies: context.copies.list_headers(),
            local_processes: context.copies.list_local_processes(),
            holders: self.replicator.list_holders(),
            failed_holders: self.replicator.list_failed_holders(),
            problem: self
                .memory
                .describe_shortage()
                .or_else(|| Some(self.problem.as_ref()?.0.clone())),
            push_failure: self.replicator.last_failure.clone(),
            idle_duration: context.report_delay,
        };
        let interval = context.config.report_interval;
        self.report_at = context.now + interval + context.report_delay;
        // A new leader waits for the first reports only briefly.
        self.requested_report_at = context.now + interval.min(context.report_delay / 4);
        if let Some((last, time)) = self.last_report.as_ref().filter(|_| report.copies.is_empty()) {
            report.idle_duration = context.config.idle_report_interval.max(context.report_delay);
            if context.now - *time < last.idle_duration
                && last.quota_bytes.abs_diff(report.quota_bytes)
                    <= last.quota_bytes / QUOTA_CHANGE_DIVISOR
                && *last == (CopyReport { quota_bytes: last.quota_bytes, ..report.clone() })
            {
                return;
            }
        }
        self.last_report = Some((report.clone(), context.now));
        context.send_control(StorePurpose::Report, ControlRequest::ReportCopies(report));
        self.pending_report = Some(context.now);
    }
}
