//! The broken links that clients and agents have reported recently.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::OutageReport;
use tuplelog_protocol::ids::StoreId;

use super::HealthConfig;
use super::evictions::get_eviction_limit;
use crate::control::clock::Uptime;

/// The first and the last arrival of each report.
#[derive(Default)]
pub struct Outages(BTreeMap<OutageReport, (Uptime, Uptime)>);

impl Outages {
    pub fn record_report(&mut self, report: OutageReport, now: Uptime) {
        self.0.entry(report).or_insert((now, now)).1 = now;
    }

    pub fn drop_expired_reports(&mut self, config: &HealthConfig, now: Uptime) {
        self.0.retain(|report, (_, last)| match report {
            OutageReport::Unreachable { .. } => now - *last < config.outage_lifetime,
            OutageReport::IsolatedWorker(_) => now - *last < config.isolation_lifetime,
        });
    }

    /// Forgets the reports about the servers for which `is_down` holds.
    pub fn drop_reports_about(&mut self, is_down: impl Fn(StoreId) -> bool) {
        self.0.retain(|report, _| !matches!(*report, OutageReport::Unreachable { store, .. } if is_down(store)));
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = OutageReport> {
        self.0.keys().copied()
    }

    /// Returns for how long `report` has been repeated.
    pub fn get_duration(&self, report: OutageReport) -> Duration {
        self.0.get(&report).map_or(Duration::ZERO, |&(first, last)| last - first)
    }

    /// Counts the clients that cannot reach each server, among those that evictions can help.
    pub fn count_reporters(&self, server_count: usize) -> BTreeMap<StoreId, usize> {
        let mut counts = BTreeMap::new();
        let lists = group_by_reporter(self.iter_reports()).into_values();
        for store in lists.filter(|list| list.len() <= get_eviction_limit(server_count)).flatten() {
            *counts.entry(store).or_default() += 1;
        }
        counts
    }

    /// Returns the processes and agents that reach too few servers for evictions to help, and the
    /// agents with a worker that reaches none.
    pub fn list_isolated_holders(
        &self,
        config: &HealthConfig,
        server_count: usize,
    ) -> Vec<LeaseHolder> {
        let lasting = (self.0.iter())
            .filter(|(_, (first, last))| *last - *first >= config.evacuation_delay)
            .map(|(report, _)| *report);
        let agents = lasting.clone().filter_map(|report| match report {
            OutageReport::IsolatedWorker(agent) => Some(LeaseHolder::Agent(agent)),
            OutageReport::Unreachable { .. } => None,
        });
        let reporters = (group_by_reporter(lasting).into_iter())
            .filter(|(_, stores)| stores.len() > get_eviction_limit(server_count))
            .filter_map(|(reporter, _)| reporter);
        agents.chain(reporters).collect()
    }
}

fn group_by_reporter(
    reports: impl Iterator<Item = OutageReport>,
) -> BTreeMap<Option<LeaseHolder>, Vec<StoreId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        if let OutageReport::Unreachable { reporter, store } = report {
            groups.entry(reporter).or_default().push(store);
        }
    }
    groups
}
