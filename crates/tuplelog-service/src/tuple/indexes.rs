//! Has indexes built in bounded steps before a request needs them, and dropped when none does.
//!
//! An index is a cache. It ages by commands, and a shard that is idle or full applies none. So the
//! leader also drops indexes by its clock.

use std::collections::VecDeque;
use std::time::Instant;

use tuplelog_protocol::admission::Priority;
use tuplelog_protocol::call::{Call, Operation, Selector};
use tuplelog_protocol::ids::SpaceId;
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::message::{BusyCause, Refusal, Request};
use tuplelog_protocol::timing::POLLING;
use tuplelog_state::session::Delivery;
use tuplelog_state::tuple::{IndexSelection, TupleCommand, TupleState};

use super::TupleService;
use crate::{Leader, Origin};

/// The most requests that wait for an index.
const MAX_DEFERRED_COUNT: usize = 1 << 14;
/// A wait is deferred for the indexes of this many selectors at a time. A tag has capacity for more, so a
/// batch of any shapes cannot evict its own indexes forever.
const MAX_PREPARED_SELECTOR_COUNT: usize = 32;
/// One command may scan the records of this many build steps. A longer queue is indexed instead.
const MAX_SCANNED_STEP_COUNT: usize = 128;
/// An index that has been unused for this many intervals is dropped if its queue is short, or if puts
/// wait for memory.
const SHORT_IDLE_INTERVAL_COUNT: usize = 2;
/// The same if puts wait for the disk.
const LONG_IDLE_INTERVAL_COUNT: usize = 60;
/// While puts wait for memory, each step of a build first reduces each tag to this many indexes.
const KEPT_INDEX_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct IndexManager {
    /// Requests whose template has no complete index. They wait instead of making every replica scan.
    deferred_requests: Vec<(Origin, Request)>,
    /// The `BuildIndex` and `DropIndexes` commands in flight. There is one while requests are deferred.
    unapplied_count: usize,
    /// Whether one of them drops indexes of long queues, which a call behind it would build whole.
    is_dropping: bool,
    /// The command count since which requests have been deferred without a pause.
    deferred_since: Option<u64>,
    /// The calls of which a prefix is proposed, in that order. `None` once the connection has closed.
    split_calls: VecDeque<Option<(Origin, Request)>>,
    /// The command count at each `POLLING.background_interval`, newest first.
    command_counts: VecDeque<u64>,
    next_sample_at: Instant,
}

impl IndexManager {
    pub fn new(now: Instant) -> Self {
        Self {
            deferred_requests: Vec::new(),
            unapplied_count: 0,
            is_dropping: false,
            deferred_since: None,
            split_calls: VecDeque::new(),
            command_counts: VecDeque::new(),
            next_sample_at: now,
        }
    }

    /// Returns `request`, unless it must wait for [`Self::take_deferred_requests`].
    pub fn defer_if_unindexed(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        origin: Origin,
        request: Request,
    ) -> Result<Option<Request>, Refusal> {
        let command = find_missing_index(leader.state(), &request);
        let selectors = request.get_call().map(|call| call.operation.get_selectors());
        let may_lose_index = self.is_dropping && selectors.is_some_and(|all| !all.is_empty());
        if command.is_none() && !may_lose_index {
            return Ok(Some(request));
        }
        if self.deferred_requests.len() >= MAX_DEFERRED_COUNT {
            return Err(Refusal::Busy(BusyCause::Overloaded));
        }
        let used_before = *self.deferred_since.get_or_insert(leader.state().command_count());
        if let Some(command) = command.filter(|_| self.unapplied_count == 0) {
            if leader.get_available().memory[Priority::Backlog] <= 0 {
                self.drop_indexes(leader, used_before, KEPT_INDEX_COUNT);
            }
            self.unapplied_count += 1;
            leader.propose(command, None);
        }
        self.deferred_requests.push((origin, request));
        Ok(None)
    }

    /// Returns the requests to handle again after a `BuildIndex` or a `DropIndexes`. [`Self::end_step`]
    /// must follow.
    pub fn take_deferred_requests(&mut self) -> Vec<(Origin, Request)> {
        self.unapplied_count -= 1;
        if self.unapplied_count > 0 {
            return Vec::new();
        }
        self.is_dropping = false;
        std::mem::take(&mut self.deferred_requests)
    }

    pub fn end_step(&mut self) {
        self.deferred_since.take_if(|_| self.deferred_requests.is_empty());
    }

    /// Returns `call`, unless it would make apply build more than one step of indexes. Its first
    /// selectors are then proposed alone, and it waits for [`Self::take_split_call`].
    pub fn split_if_unindexed(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        origin: Origin,
        call: Call,
    ) -> Option<Call> {
        if let Some(selectors) = select_scanned(leader.state(), &call) {
            let is_first =
                leader.state().sessions().check_call(&call.header) == Ok(Delivery::First);
            let operation = match &call.operation {
                Operation::PutAndWait(tuples, _) if is_first => {
                    Operation::PutAndWait(tuples.clone(), selectors)
                }
                _ => Operation::Wait(selectors.into()),
            };
            leader.propose(TupleCommand::ScanCall(Call { header: call.header, operation }), None);
            self.split_calls.push_back(Some((origin, Request::Call(call))));
            return None;
        }
        let state = leader.state();
        let mut record_count = 0;
        let excess =
            list_unstarted(state, &call).skip(MAX_PREPARED_SELECTOR_COUNT).find(|(_, selector)| {
                record_count += state.measure_index_build(call.header.space, &selector.template);
                record_count > state.limits().index_step_length
            });
        let Some((length, _)) = excess else { return Some(call) };
        let selectors = &call.operation.get_selectors()[..length];
        let operation = match &call.operation {
            Operation::PutAndWait(tuples, _) => {
                Operation::PutAndWait(tuples.clone(), selectors.to_vec())
            }
            _ => Operation::Wait(selectors.iter().cloned().collect()),
        };
        leader.propose(TupleCommand::Call(Call { header: call.header, operation }), None);
        self.split_calls.push_back(Some((origin, Request::Call(call))));
        None
    }

    /// Returns the request to handle again after its prefix has been applied or refused.
    pub fn take_split_call(&mut self) -> Option<(Origin, Request)> {
        self.split_calls.pop_front()?
    }

    /// Drops the waiting requests whose origin `is_selected`.
    pub fn remove_requests(&mut self, is_selected: impl Fn(Origin) -> bool) {
        self.deferred_requests.retain(|(origin, _)| !is_selected(*origin));
        for call in &mut self.split_calls {
            call.take_if(|(origin, _)| is_selected(*origin));
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.next_sample_at
    }

    pub fn handle_timeout(&mut self, leader: &mut impl Leader<TupleService>) {
        if leader.now() < self.next_sample_at {
            return;
        }
        self.next_sample_at = leader.now() + POLLING.background_interval;
        self.command_counts.push_front(leader.state().command_count() + 1);
        self.command_counts.truncate(LONG_IDLE_INTERVAL_COUNT + 1);
        self.drop_indexes(leader, self.get_used_before(SHORT_IDLE_INTERVAL_COUNT), usize::MAX);
        if leader.get_available().is_full() {
            let interval_count = match leader.get_available().memory[Priority::Backlog] {
                1.. => LONG_IDLE_INTERVAL_COUNT,
                _ => SHORT_IDLE_INTERVAL_COUNT,
            };
            self.drop_indexes(leader, self.get_used_before(interval_count), 0);
        }
    }

    fn get_used_before(&self, interval_count: usize) -> u64 {
        let used_before = self.command_counts.get(interval_count).copied().unwrap_or(0);
        used_before.min(self.deferred_since.unwrap_or(u64::MAX))
    }

    fn drop_indexes(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        used_before: u64,
        kept_count: usize,
    ) {
        let selection = IndexSelection { used_before, kept_count };
        if leader.state().has_selected_indexes(selection) {
            self.unapplied_count += 1;
            self.is_dropping |= kept_count < usize::MAX;
            leader.propose(TupleCommand::DropIndexes(selection), None);
        }
    }
}

/// Iterates over the selectors that apply would look up, each with its position in `call`.
fn list_unstarted<'a>(
    state: &'a TupleState,
    Call { header, operation }: &'a Call,
) -> impl Iterator<Item = (usize, &'a Selector)> {
    let selectors = operation.get_selectors();
    let is_repeated = selectors.len() > MAX_PREPARED_SELECTOR_COUNT
        && state.sessions().check_call(header) == Ok(Delivery::Repeated);
    (selectors.iter().enumerate())
        .filter(move |(_, selector)| !is_repeated || !state.is_started(header, selector.index))
}

/// Returns the next selectors of `call` to look up without a new index, if it has more shapes than a
/// call waits for. They scan one queue, or one step of records.
fn select_scanned(state: &TupleState, call: &Call) -> Option<Vec<Selector>> {
    let selectors = call.operation.get_selectors();
    let is_indexed =
        |(_, selector): (_, &Selector)| state.is_indexed(call.header.space, &selector.template);
    if selectors.len() <= MAX_PREPARED_SELECTOR_COUNT
        || state.count_shapes(selectors) <= MAX_PREPARED_SELECTOR_COUNT
        || list_unstarted(state, call).all(is_indexed)
    {
        return None;
    }
    let step_length = state.limits().index_step_length;
    let (mut record_count, mut max_count) = (0, step_length.saturating_mul(MAX_SCANNED_STEP_COUNT));
    let scanned =
        list_unstarted(state, call).map(|(_, selector)| selector).take_while(|selector| {
            record_count += state.measure_index_build(call.header.space, &selector.template);
            record_count <= std::mem::replace(&mut max_count, step_length)
        });
    Some(scanned.cloned().collect::<Vec<_>>()).filter(|scanned| !scanned.is_empty())
}

/// Returns the first of the selectors that get an index before `call` scans for the others. It varies with the
/// sequence number, so a program that repeats the call gets them all. `None` if they would evict each other.
fn choose_prepared_start(state: &TupleState, call: &Call) -> Option<usize> {
    let selectors = call.operation.get_selectors();
    let is_first = state.sessions().check_call(&call.header) == Ok(Delivery::First);
    let part_count = selectors.len().div_ceil(MAX_PREPARED_SELECTOR_COUNT);
    let part_index = fastrand::Rng::with_seed(call.header.sequence.0).usize(..part_count);
    (is_first && state.count_shapes(selectors) <= state.limits().max_index_count)
        .then_some(part_index * MAX_PREPARED_SELECTOR_COUNT)
}

/// Returns the command that builds the next step of an index without which `request` would scan.
fn find_missing_index(state: &TupleState, request: &Request) -> Option<TupleCommand> {
    let check_index = |space: SpaceId, template: &TemplateKey| {
        (!state.is_indexed(space, template))
            .then(|| TupleCommand::BuildIndex(space, template.clone()))
    };
    if let Some(call) = request.get_call() {
        let start = match select_scanned(state, call) {
            Some(_) => choose_prepared_start(state, call)?,
            None => 0,
        };
        return (list_unstarted(state, call).skip(start).take(MAX_PREPARED_SELECTOR_COUNT))
            .find_map(|(_, selector)| check_index(call.header.space, &selector.template));
    }
    match request {
        Request::Watch(watch) => check_index(watch.space, &watch.template),
        Request::Probe(probe) => check_index(probe.space, &probe.template),
        Request::DeclineHint { space, template } => check_index(*space, template),
        _ => None,
    }
}
