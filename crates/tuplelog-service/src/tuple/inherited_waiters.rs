//! The waiters of earlier terms whose callers have not yet repeated their calls to this leader.
//!
//! Such a caller may have exited during the outage, so its take must get no tuple. It may also be about
//! to return, so no other take must get that tuple. The put therefore waits until that is decided.

use std::time::Instant;

use rustc_hash::FxHashMap;
use tuplelog_protocol::call::Access;
use tuplelog_protocol::ids::{ProcessId, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::timing::{CALLS, NETWORK};
use tuplelog_state::tuple::{TemplateMap, TupleState};

#[derive(Debug)]
pub(super) struct InheritedWaiters {
    term_start: Instant,
    /// The templates of the takes of each process. It has none if it only reads.
    takes_by_process: FxHashMap<ProcessId, Vec<(SpaceId, TemplateKey)>>,
    /// How often each template occurs in `takes_by_process`.
    take_counts: TemplateMap<usize>,
    total_take_count: usize,
}

impl InheritedWaiters {
    pub fn new(term_start: Instant) -> Self {
        let (takes_by_process, take_counts) = Default::default();
        Self { term_start, takes_by_process, take_counts, total_take_count: 0 }
    }

    /// Adds the keyed waiters of `state`, before the first request of the term.
    pub fn load_waiters(&mut self, state: &TupleState) {
        for (space, call) in state.iter_waiters() {
            if state.get_parked_attempt(call.process).is_some() {
                continue;
            }
            let takes = self.takes_by_process.entry(call.process).or_default();
            if call.access == Access::Take {
                *self.take_counts.get_or_insert_with(space, &call.template, || 0) += 1;
                self.total_take_count += 1;
                takes.push((space, call.template));
            }
        }
    }

    /// Forgets `process`, which has repeated its call or no longer waits.
    pub fn remove_process(&mut self, process: ProcessId) {
        for (space, template) in self.takes_by_process.remove(&process).into_iter().flatten() {
            self.total_take_count -= 1;
            self.take_counts.retain_one(space, &template, |count| {
                *count -= 1;
                *count > 0
            });
        }
    }

    pub fn has_matching_take(&self, space: SpaceId, key: &TupleKey) -> bool {
        self.total_take_count > 0 && self.take_counts.has_match(space, key, |_, _| true)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeout = if self.total_take_count > 0 {
            // A taker that has exited delays the matching puts by the whole timeout. A read delays
            // none.
            CALLS.failover_timeout
        } else {
            NETWORK.silent_client_timeout
        };
        (!self.takes_by_process.is_empty()).then(|| self.term_start + timeout)
    }

    /// Removes and returns the processes that have not repeated their calls in time.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<ProcessId> {
        let have_readers_expired = now >= self.term_start + NETWORK.silent_client_timeout;
        let is_due = self.poll_timeout().is_some_and(|expires_at| expires_at <= now);
        let expired: Vec<_> = (self.takes_by_process.iter().take_while(|_| is_due))
            .filter(|(_, takes)| have_readers_expired || !takes.is_empty())
            .map(|(&process, _)| process)
            .collect();
        expired.iter().for_each(|&process| self.remove_process(process));
        expired
    }
}
