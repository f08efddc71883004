//! Withdraws the waiters whose callers are not connected to this leader, so that a put does not hand
//! its tuple to a program that has exited.
//!
//! A withdrawal is always safe. It is logged and records no outcome, so the call has simply not run
//! yet. A caller that still waits sends it again, and its waiter returns to the same position.

use std::mem;
use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::limits::MAX_PAGE_LENGTH;
use tuplelog_state::tuple::{TupleCommand, TupleState};

use super::TupleService;
use super::inherited_waiters::InheritedWaiters;
use crate::{ConnectionId, Leader, Origin};

#[derive(Debug)]
pub(super) struct Withdrawals {
    /// The origin of the last request of each process that may have blocked. It is recorded
    /// before the proposal, because the connection can close before the waiter exists.
    origins: FxHashMap<ProcessId, Origin>,
    /// The processes whose last request a relay has withdrawn.
    withdrawn_processes: Vec<ProcessId>,
    closed_connections: FxHashSet<ConnectionId>,
    pub inherited_waiters: InheritedWaiters,
    /// Whether the waiters of earlier terms have yet to be examined.
    has_inherited_waiters: bool,
    term_start: Instant,
    unapplied_command_count: usize,
}

impl Withdrawals {
    pub fn new(term_start: Instant) -> Self {
        let (origins, withdrawn_processes, closed_connections) = Default::default();
        Self {
            origins,
            withdrawn_processes,
            closed_connections,
            inherited_waiters: InheritedWaiters::new(term_start),
            has_inherited_waiters: true,
            term_start,
            unapplied_command_count: 0,
        }
    }

    pub fn record_origin(&mut self, process: ProcessId, origin: Origin) {
        self.origins.insert(process, origin);
        self.inherited_waiters.remove_process(process);
    }

    /// Withdraws the waiters of `process`, unless it has sent a request after that of `origin`.
    pub fn withdraw_call(&mut self, process: ProcessId, origin: Origin) {
        if self.origins.get(&process) == Some(&origin) {
            self.origins.remove(&process);
            self.withdrawn_processes.push(process);
        }
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.closed_connections.insert(connection);
    }

    /// Returns a time in the past if [`Self::propose_due`] has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.has_inherited_waiters
            || !self.closed_connections.is_empty()
            || !self.withdrawn_processes.is_empty())
        .then_some(self.term_start)
        .or_else(|| self.inherited_waiters.poll_timeout())
    }

    /// Must precede every request, so that no put that arrives later is logged first.
    pub fn propose_due(&mut self, leader: &mut impl Leader<TupleService>) {
        if self.poll_timeout().is_none_or(|due_at| leader.now() < due_at) {
            return;
        }
        let closed = mem::take(&mut self.closed_connections);
        let disconnected = self.origins.extract_if(|_, origin| closed.contains(&origin.connection));
        let mut processes = mem::take(&mut self.withdrawn_processes);
        processes.extend(disconnected.map(|(process, _)| process));
        if mem::take(&mut self.has_inherited_waiters) {
            processes.extend(leader.state().iter_parked_processes());
            self.inherited_waiters.load_waiters(leader.state());
        }
        processes.extend(self.inherited_waiters.remove_expired(leader.now()));
        processes.sort_unstable();
        processes.dedup();
        for page in processes.chunks(MAX_PAGE_LENGTH) {
            self.unapplied_command_count += 1;
            leader.propose(TupleCommand::Withdraw(page.to_vec()), None);
        }
    }

    pub fn handle_applied(&mut self) {
        self.unapplied_command_count -= 1;
    }

    /// Returns whether a waiter in the applied state may be about to be withdrawn.
    pub fn is_in_progress(&self) -> bool {
        self.unapplied_command_count > 0
    }

    /// The connection of a relay outlives the processes whose calls it forwards.
    pub fn remove_finished(&mut self, state: &TupleState) {
        self.origins.retain(|&process, _| !state.sessions().is_finished(process));
    }
}
