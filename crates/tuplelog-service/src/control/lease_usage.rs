//! Carries the leases of silent machines from one control leader to the next.
//!
//! The leader tells the servers which part of each has passed, and they repeat that to its successor.
//! The time between two terms does not count.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::HealthReport;

use super::clock::Uptime;

/// A leader listens for this fraction of the lease itself, whatever it has inherited.
const MIN_OBSERVATION_DIVISOR: u32 = 5;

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
    lease.saturating_sub(inherited).max(lease / MIN_OBSERVATION_DIVISOR)
}
