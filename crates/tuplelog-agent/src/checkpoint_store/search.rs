//! Finds the newest copy for a recovering worker: here, or on the holders that the leader names.
//!
//! While a holder that has reported a newer copy does not answer, the search asks the leader again.
//! So it notices when that holder returns, moves to another address, or is lost.
//!
//! A download that would miss the recovery deadline gives way once to another copy that is at most one
//! period older, and otherwise to the durable checkpoint, if that is faster even on the same link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::peer::{
    AgentMessage, CheckpointCopy, CopyHeader, CopyLocation, CopyQuery, Holder, LogSize,
};

use super::context::Context;
use super::copies::{Entry, Origin};
use super::{SearchId, StoreAction, StorePurpose, WorkerId};

/// A download that the holder interrupts is repeated once. A corrupt copy fails every time.
const MAX_FETCH_COUNT: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Finding,
    Fetching { started_at: Instant, holder: Holder },
    Ended,
}

/// The result of a prefetch, which spares the next search for the same query its requests.
#[derive(Clone, Copy)]
pub(super) struct Prefetch {
    query: CopyQuery,
    id: CheckpointId,
    current_until: Instant,
}

pub(super) struct Search {
    id: SearchId,
    /// `None` for a prefetch, which leaves its copy in the store.
    worker: Option<WorkerId>,
    query: CopyQuery,
    phase: Phase,
    /// Until then its result serves a worker as well as that of a new search.
    current_until: Instant,
    /// When the search stops waiting for the leader and for reported copies. A download postpones it.
    deadline: Instant,
    /// When the worker is next told that the search goes on.
    notify_at: Instant,
    /// When the leader first answered, and its last answer.
    locations: Option<(Instant, Vec<CopyLocation>)>,
    /// When the leader may be asked again, or `None` while it has yet to answer.
    locate_at: Option<Instant>,
    pending_finds: BTreeSet<Holder>,
    /// The copies on holders that have not been tried.
    candidates: BTreeSet<(CheckpointId, Holder)>,
    fetch_counts: BTreeMap<Holder, u32>,
    /// The copy whose slow download gave way to another. It is tried again if that fails.
    slow_candidate: Option<(CheckpointId, Holder)>,
    is_durable_faster: bool,
}

impl Search {
    pub fn start<D>(
        context: &mut Context<D>,
        id: SearchId,
        worker: Option<WorkerId>,
        query: CopyQuery,
    ) -> Self {
        context.prefetches.retain(|_, prefetch| context.now < prefetch.current_until);
        let prefetch = context.prefetches.remove(&query.process).filter(|_| worker.is_some());
        // If the last incarnation ran here, no holder can have a newer copy. A part has no newer match.
        let has_newest = context.copies.find_entry(&query).is_some_and(|entry| {
            let incarnation = entry.get_id().incarnation.next();
            let next_id = CheckpointId { counter: entry.get_id().counter + 1, ..entry.get_id() };
            entry.origin != Origin::Peer && query.end_id == CheckpointId { incarnation, counter: 0 }
                || (query.min_id, query.end_id) == (entry.get_id(), next_id)
                || prefetch.is_some_and(|prefetch| {
                    (prefetch.query, prefetch.id) == (query, entry.get_id())
                })
        });
        let Context { now, ref config, .. } = *context;
        Self {
            id,
            worker,
            query,
            phase: Phase::Finding,
            current_until: now + config.search_timeout,
            deadline: now + config.absent_holder_timeout,
            notify_at: now + config.search_notification_interval,
            locations: has_newest.then(|| (now, Vec::new())),
            locate_at: Some(now),
            pending_finds: BTreeSet::new(),
            candidates: BTreeSet::new(),
            fetch_counts: BTreeMap::new(),
            slow_candidate: None,
            is_durable_faster: false,
        }
    }

    /// Returns whether it is a prefetch for `query` that is current or downloading.
    pub fn is_prefetching(&self, now: Instant, query: &CopyQuery) -> bool {
        let is_fetching = matches!(self.phase, Phase::Fetching { .. });
        (is_fetching || now < self.current_until) && self.worker.is_none() && self.query == *query
    }

    /// Gives its result to `worker`, and returns true, if it [is prefetching](Self::is_prefetching).
    pub fn adopt_prefetch(&mut self, now: Instant, worker: WorkerId, query: &CopyQuery) -> bool {
        let is_adopted = self.is_prefetching(now, query);
        self.worker = self.worker.or(is_adopted.then_some(worker));
        is_adopted
    }

    pub fn handle_holders<D>(
        &mut self,
        context: &mut Context<D>,
        mut locations: Vec<CopyLocation>,
    ) {
        locations.retain(|location| location.holder.agent != context.identity.agent);
        let (search, query) = (self.id, self.query);
        for &CopyLocation { holder, .. } in &locations {
            if self.may_fetch(holder) && self.pending_finds.insert(holder) {
                context.actions.push_back(StoreAction::Find { search, holder, query });
            }
        }
        let located_at = self.locations.as_ref().map_or(context.now, |(time, _)| *time);
        self.locations = Some((located_at, locations));
        self.locate_at = Some(context.now + context.config.locate_interval);
    }

    pub fn handle_header(&mut self, holder: Holder, header: Option<CopyHeader>) {
        self.pending_finds.remove(&holder);
        let header = header.filter(|_| self.may_fetch(holder));
        self.candidates.extend(header.map(|header| (header.label.id, holder)));
    }

    /// Returns whether the download of `header` should continue after `received_bytes`.
    pub fn handle_progress<D: Clone>(
        &mut self,
        context: &mut Context<D>,
        header: &CopyHeader,
        received_bytes: u64,
    ) -> bool {
        let Phase::Fetching { started_at, holder } = self.phase else { return false };
        let elapsed = context.now - started_at;
        let estimate_seconds =
            |bytes: u64| elapsed.as_secs_f64() * bytes as f64 / received_bytes as f64;
        let remaining_seconds = estimate_seconds(header.length.saturating_sub(received_bytes));
        if elapsed < context.config.download_sample_time
            || remaining_seconds <= context.config.max_remaining_download_time.as_secs_f64()
        {
            return true;
        }
        let id = header.label.id;
        let previous_id = CheckpointId { counter: id.counter.saturating_sub(1), ..id };
        self.candidates.retain(|(_, other)| *other != holder);
        if self.slow_candidate.is_none() && self.find_best_id(context) >= Some(previous_id) {
            self.slow_candidate = Some((id, holder));
            self.fetch_counts.insert(holder, MAX_FETCH_COUNT);
            return false;
        }
        let LogSize { replay_time, checkpoint_bytes, retained_bytes, .. } =
            header.label.untrimmed_log;
        // The slow link may be that of this machine, which the tuples of the log cross too.
        let download_seconds = estimate_seconds(checkpoint_bytes + retained_bytes);
        if replay_time.as_secs_f64() + download_seconds >= remaining_seconds {
            return true;
        }
        self.is_durable_faster = true;
        false
    }

    pub fn handle_copy<D: Clone>(
        &mut self,
        context: &mut Context<D>,
        now: Instant,
        copy: Option<CheckpointCopy<D>>,
    ) {
        if copy.is_some() {
            self.end_search(context, copy);
        } else if self.is_durable_faster {
            self.candidates.clear();
            self.take_best_copy(context);
        } else if let Phase::Fetching { started_at, holder } = self.phase {
            let is_untried = |(_, slow): &(_, Holder)| {
                *slow != holder && self.fetch_counts[slow] == MAX_FETCH_COUNT
            };
            self.candidates.extend(self.slow_candidate.filter(is_untried));
            self.deadline += now - started_at;
            self.phase = Phase::Finding;
        }
    }

    fn may_fetch(&self, holder: Holder) -> bool {
        self.fetch_counts.get(&holder).is_none_or(|&count| count < MAX_FETCH_COUNT)
    }

    fn find_best_id<D>(&self, context: &Context<D>) -> Option<CheckpointId> {
        let local_id = context.copies.find_entry(&self.query).map(|entry| entry.get_id());
        local_id.max(self.candidates.last().map(|(id, _)| *id))
    }

    /// Returns whether the leader has yet to answer, or knows of a newer copy than any that was found.
    fn is_copy_missing<D>(&self, context: &Context<D>) -> bool {
        let best_id = self.find_best_id(context);
        let is_missing = |&CopyLocation { holder, reported_id }: &CopyLocation| {
            reported_id > best_id
                && reported_id
                    .is_some_and(|id| (self.query.min_id..self.query.end_id).contains(&id))
                && self.may_fetch(holder)
        };
        self.locations.as_ref().is_none_or(|(_, locations)| locations.iter().any(is_missing))
    }

    /// Returns until when the search waits for an answer, if it lacks one.
    fn get_wait_end<D>(&self, context: &Context<D>) -> Option<Instant> {
        if self.is_copy_missing(context) {
            return Some(self.deadline);
        }
        // A holder may have received a copy since its last report.
        let (located_at, _) = self.locations.as_ref().filter(|_| !self.pending_finds.is_empty())?;
        Some(match self.find_best_id(context) {
            Some(_) => *located_at + context.config.improvement_timeout,
            None => *located_at + context.config.search_timeout,
        })
    }

    pub fn poll_timeout<D>(&self, context: &Context<D>) -> Instant {
        let locate_at = self.locate_at.filter(|_| self.is_copy_missing(context));
        let timeouts = self.get_wait_end(context).into_iter().chain(locate_at);
        timeouts.filter(|_| self.phase == Phase::Finding).fold(self.notify_at, Instant::min)
    }

    /// Takes the best known copy once nothing is left to wait for. Returns whether the search goes on.
    pub fn advance<D: Clone>(&mut self, context: &mut Context<D>) -> bool {
        let now = context.now;
        if self.phase == Phase::Finding {
            if self.get_wait_end(context).is_none_or(|end| end <= now) {
                self.take_best_copy(context);
            } else if self.is_copy_missing(context)
                && self.locate_at.take_if(|time| *time <= now).is_some()
            {
                let request = ControlRequest::LocateCopies { process: self.query.process };
                context.send_control(StorePurpose::Locate(self.id), request);
            }
        }
        if self.phase != Phase::Ended && self.notify_at <= now {
            self.notify_at = now + context.config.search_notification_interval;
            if let Some(worker) = self.worker {
                context.notify_worker(worker, AgentMessage::Searching);
            }
        }
        self.phase != Phase::Ended
    }

    fn take_best_copy<D: Clone>(&mut self, context: &mut Context<D>) {
        let local = context.copies.find_entry(&self.query).map(|entry| entry.copy.clone());
        let local_id = local.as_ref().map(|copy| copy.header.label.id);
        match self.candidates.pop_last().filter(|(id, _)| Some(*id) > local_id) {
            Some((_, holder)) => {
                let (search, query) = (self.id, self.query);
                context.actions.push_back(StoreAction::Fetch { search, holder, query });
                *self.fetch_counts.entry(holder).or_default() += 1;
                self.phase = Phase::Fetching { started_at: context.now, holder };
            }
            None => self.end_search(context, local),
        }
    }

    fn end_search<D>(&mut self, context: &mut Context<D>, copy: Option<CheckpointCopy<D>>) {
        if self.locate_at.is_none() {
            context.cancel_control(StorePurpose::Locate(self.id));
        }
        match (self.worker, copy) {
            (Some(worker), copy) => {
                let (header, data) = copy.map(|copy| (copy.header, copy.data)).unzip();
                let message = AgentMessage::Restored(header);
                context.actions.push_back(StoreAction::Reply { worker, message, data });
            }
            (None, Some(copy)) => {
                let Self { query, current_until, .. } = *self;
                let prefetch = Prefetch { query, id: copy.header.label.id, current_until };
                context.prefetches.insert(query.process, prefetch);
                keep_copy(context, copy);
            }
            (None, None) => {}
        }
        self.phase = Phase::Ended;
    }
}

/// Stores a prefetched `copy`, if the quota allows it.
fn keep_copy<D>(context: &mut Context<D>, copy: CheckpointCopy<D>) {
    let (Context { now, config, copies, .. }, header) = (context, copy.header);
    if !copies.contains_copy(header.label.process, header.label.id)
        && copies.reserve_bytes(*now, config.stale_copy_age, &header)
    {
        copies.release_bytes(header.length);
        copies.insert_entry(Entry { copy, origin: Origin::Peer, stored_at: *now });
    }
}
