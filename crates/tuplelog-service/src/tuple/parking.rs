//! Limits how long an attempt stays parked, so that a taker that has died or is paused does not keep
//! receiving a tuple that others are waiting for.
//!
//! Unparking is always safe: it is logged, and the client learns of it as a miss.

use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use tuplelog_protocol::ids::{AttemptNumber, ProcessId};
use tuplelog_protocol::timing::CALLS;
use tuplelog_state::tuple::TupleCommand;

use super::TupleService;
use crate::Leader;

/// The lease of an invited taker doubles with each attempt of its call, up to this many times. Behind
/// many keyed takes it would otherwise never reach the front of a slow queue.
const MAX_DOUBLING_COUNT: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct ParkingLeases {
    /// The attempt of each lease, and when that expires. A lease may outlast its attempt until the next sweep.
    leases: FxHashMap<ProcessId, (AttemptNumber, Instant)>,
    /// The takers that were recently told that their template is contended.
    pub invited_processes: FxHashSet<ProcessId>,
    /// `None` if no attempt is parked.
    next_sweep_at: Option<Instant>,
}

impl ParkingLeases {
    pub fn grant_lease(&mut self, now: Instant, process: ProcessId, attempt: AttemptNumber) {
        let is_invited = self.invited_processes.remove(&process);
        let doubling_count = if is_invited { attempt.0.saturating_sub(1) } else { 0 };
        // After its lease a parked attempt is a miss. The hint that it would save is cheap by
        // comparison.
        let mut lease =
            (attempt, now + CALLS.grant_timeout * (1 << doubling_count.min(MAX_DOUBLING_COUNT)));
        // A retransmission must not shorten it.
        if let Some(&previous) = self.leases.get(&process).filter(|previous| previous.0 == attempt)
        {
            lease = lease.max(previous);
        }
        self.leases.insert(process, lease);
        self.next_sweep_at.get_or_insert(now + CALLS.parking_sweep_interval);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_sweep_at
    }

    /// Unparks the attempts that have no lease, if a sweep is due.
    pub fn handle_timeout(&mut self, leader: &mut impl Leader<TupleService>) {
        let now = leader.now();
        if self.next_sweep_at.is_none_or(|next_sweep_at| now < next_sweep_at) {
            return;
        }
        self.leases.retain(|&process, (_, expires_at)| {
            now < *expires_at && leader.state().get_parked_attempt(process).is_some()
        });
        let parked_processes = leader.state().iter_parked_processes();
        let expired: Vec<_> =
            parked_processes.filter(|process| !self.leases.contains_key(process)).collect();
        if !expired.is_empty() {
            leader.propose(TupleCommand::Unpark(expired), None);
        }
        self.next_sweep_at =
            (!self.leases.is_empty()).then_some(now + CALLS.parking_sweep_interval);
    }
}
