//! Carries the leases of silent machines from one control leader to the next.
//!
//! The leader tells the servers which part of each has passed, and they repeat that to its successor.
//! The time between two terms does not count. The usage exceeds the lease only through short terms, in
//! which the leaders may have been unable to end it.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::HealthReport;
use tuplelog_protocol::timing::SERVERS;

use super::clock::Uptime;

/// A leader listens for this fraction of the lease itself, unless it has inherited [`OVERDUE_LEASE_COUNT`].
const MIN_OBSERVATION_DIVISOR: u32 = 5;
/// From this many leases on, a leader listens only for the shortest significant silence.
const OVERDUE_LEASE_COUNT: u32 = 2;
/// A shorter silence than this fraction of the lease, or than the duration, may be the gap between heartbeats.
const MIN_SILENCE_DIVISOR: u32 = 10;

#[derive(Default)]
pub(super) struct LeaseUsage {
    /// What earlier leaders had counted, for the holders that this one has not heard.
    inherited: BTreeMap<LeaseHolder, Duration>,
    /// When `inherited` arrived, and its age then.
    arrival: Option<(Uptime, Duration)>,
    /// What the servers are told.
    pub current: Vec<(LeaseHolder, Duration)>,
}

impl LeaseUsage {
    /// Adopts the usage in the first `report` of a server in this term, unless a newer one is known.
    pub fn inherit_usage(&mut self, report: &HealthReport, now: Uptime) {
        let Some(age) = report.reply_age else { return };
        if self.arrival.is_none_or(|(time, known_age)| age < now - time + known_age) {
            self.arrival = Some((now, age));
            self.inherited = report.lease_usage.iter().copied().collect();
            self.current.clone_from(&report.lease_usage);
        }
    }

    pub fn forget_heard_holders(&mut self, is_heard: impl Fn(LeaseHolder) -> bool) {
        self.inherited.retain(|holder, _| !is_heard(*holder));
    }

    pub fn get_inherited(&self, holder: LeaseHolder) -> Duration {
        self.inherited.get(&holder).copied().unwrap_or_default()
    }
}

/// Returns the silence within this term that ends a lease of which `inherited` had passed before it.
pub(super) fn get_remaining_lease(lease: Duration, inherited: Duration) -> Duration {
    if inherited >= OVERDUE_LEASE_COUNT * lease {
        return get_min_silence(lease);
    }
    lease.saturating_sub(inherited).max(lease / MIN_OBSERVATION_DIVISOR)
}

/// Returns the shortest significant silence. The servers learn of no shorter one.
pub(super) fn get_min_silence(lease: Duration) -> Duration {
    SERVERS.heartbeat_interval.min(lease / MIN_SILENCE_DIVISOR)
}

/// Returns the usage after `silence` in this term. A leader that has listened for half the lease has had the
/// time to end it, so what still waits, as for a slot, is not overdue.
pub(super) fn add_silence(lease: Duration, inherited: Duration, silence: Duration) -> Duration {
    let usage = inherited + silence;
    if silence < lease / 2 { usage } else { usage.min(lease) }
}
