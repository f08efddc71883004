//! Limits how long an attempt stays parked, so that a taker that has died or is paused does not keep
//! receiving a tuple that others are waiting for.
//!
//! Unparking is always safe: it is logged, and the client learns of it as a miss.

use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_state::tuple::TupleCommand;

use super::TupleService;
use crate::{ConnectionId, Leader};

/// After this long a parked attempt is a miss. The hint that it would save is cheap by comparison.
const LEASE_DURATION: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A sweep visits every waiter, so the connections that close within this time share one.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug)]
struct Lease {
    connection: ConnectionId,
    expires_at: Instant,
}

/// A parked attempt has no lease if it has expired, has lost its connection, or was parked under an
/// earlier leader.
#[derive(Debug)]
pub(super) struct ParkingLeases {
    /// A lease may outlast its attempt.
    leases: FxHashMap<ProcessId, Lease>,
    closed_connections: FxHashSet<ConnectionId>,
    swept_at: Instant,
    /// `None` if no attempt is parked.
    next_sweep_at: Option<Instant>,
}

impl ParkingLeases {
    pub fn new(now: Instant) -> Self {
        Self {
            leases: FxHashMap::default(),
            closed_connections: FxHashSet::default(),
            swept_at: now,
            next_sweep_at: Some(now),
        }
    }

    pub fn grant_lease(&mut self, now: Instant, process: ProcessId, connection: ConnectionId) {
        self.leases.insert(process, Lease { connection, expires_at: now + LEASE_DURATION });
        self.next_sweep_at.get_or_insert(now + SWEEP_INTERVAL);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        if let Some(next_sweep_at) = &mut self.next_sweep_at {
            self.closed_connections.insert(connection);
            *next_sweep_at = (self.swept_at + MIN_SWEEP_INTERVAL).min(*next_sweep_at);
        }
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
        let closed_connections = std::mem::take(&mut self.closed_connections);
        self.leases.retain(|_, lease| {
            now < lease.expires_at && !closed_connections.contains(&lease.connection)
        });
        let parked_processes = leader.state().iter_parked_processes();
        let expired: Vec<_> =
            parked_processes.filter(|process| !self.leases.contains_key(process)).collect();
        if !expired.is_empty() {
            leader.propose(TupleCommand::Unpark(expired), None);
        }
        self.swept_at = now;
        self.next_sweep_at = (!self.leases.is_empty()).then_some(now + SWEEP_INTERVAL);
    }
}
