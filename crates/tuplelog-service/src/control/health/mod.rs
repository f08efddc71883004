//! Turns what peers and clients report into evictions of servers, and into workers to move.
//!
//! A fault is charged to the smaller side: to a server if the other servers work for the same
//! observers, and to a client if most servers fail for it alone. A fault that everyone shares, such
//! as an overload, is charged to no one.

mod config;
mod evictions;
mod faults;
mod outages;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::{
    BrokenLink, Eviction, HealthReport, LinkQuality, Load, OutageReport,
};
use tuplelog_protocol::ids::StoreId;
use tuplelog_state::control::{Cluster, ControlState};

use self::config::HealthConfig;
use self::evictions::Evictions;
use self::outages::Outages;
use super::clock::Uptime;
use super::servers::HEARTBEAT_TIMEOUT;

/// The last heartbeat of a running server.
struct Observation {
    /// What it measured of its peers.
    links: Vec<(StoreId, LinkQuality)>,
    /// The peer that it cannot reach, and since when, if it reaches all others.
    sole_unreachable_peer: Option<(StoreId, Uptime)>,
    load: Load,
    received_at: Uptime,
    /// The end of the last gap in its heartbeats, if this leader has seen one.
    up_since: Option<Uptime>,
}

type Observations = BTreeMap<StoreId, Observation>;

impl Observation {
    /// Returns whether no crash, pause or full partition explains failed connections to the server.
    fn is_continuously_up(&self, config: &HealthConfig, now: Uptime) -> bool {
        now - self.received_at < config.max_heartbeat_gap
            && self.up_since.is_none_or(|start| now - start >= config.reconnect_time)
    }
}

#[derive(Default)]
pub(super) struct HealthMonitor {
    config: HealthConfig,
    servers: Observations,
    outages: Outages,
    evictions: Evictions,
    last_operation_at: Uptime,
}

impl HealthMonitor {
    pub fn handle_report(&mut self, store: StoreId, report: &HealthReport, now: Uptime) {
        let previous = self.servers.get(&store);
        if let (None, Some(eviction)) = (previous, report.eviction) {
            self.evictions.adopt_eviction(store, eviction, now);
        }
        // Only a server that an earlier leader has evicted is known to have been running.
        let up_since = match previous {
            Some(last) if now - last.received_at < self.config.max_heartbeat_gap => last.up_since,
            None if report.eviction.is_some() => None,
            _ => Some(now),
        };
        let (links, load) = (report.links.clone(), report.load);
        let mut broken_links =
            links.iter().filter(|(_, quality)| *quality == LinkQuality::Unreachable);
        let sole_unreachable_peer =
            broken_links.next().filter(|_| broken_links.next().is_none()).map(|&(peer, _)| {
                let last = previous.and_then(|last| last.sole_unreachable_peer);
                last.filter(|(last_peer, _)| *last_peer == peer).unwrap_or((peer, now))
            });
        let observation =
            Observation { links, sole_unreachable_peer, load, received_at: now, up_since };
        self.servers.insert(store, observation);
        if load.operations_per_second > self.config.max_idle_operations_per_second {
            self.last_operation_at = now;
        }
        for &outage in &report.outages {
            if !matches!(outage, OutageReport::Unreachable { store, .. } if !self.is_continuously_up(store, now))
            {
                self.outages.record_report(outage, now);
            }
        }
    }

    fn is_continuously_up(&self, store: StoreId, now: Uptime) -> bool {
        self.servers.get(&store).is_some_and(|server| server.is_continuously_up(&self.config, now))
    }

    pub fn update_evictions(&mut self, cluster: &Cluster, now: Uptime) {
        self.servers.retain(|store, server| {
            now - server.received_at < HEARTBEAT_TIMEOUT && cluster.servers().contains_key(store)
        });
        self.outages.drop_expired_reports(&self.config, now);
        self.outages.drop_reports_about(|store| !self.servers.contains_key(&store));
        let faults = faults::find_faults(&self.config, &self.servers, &self.outages, now);
        self.evictions.cancel_evictions(|store, _| !self.servers.contains_key(&store));
        let server_count = faults::list_running_servers(&self.servers).len();
        self.evictions.apply_faults(&self.config, &faults, server_count, now);
    }

    pub fn get_eviction(&self, store: StoreId) -> Option<Eviction> {
        self.evictions.get_eviction(store)
    }

    pub fn get_idle_time(&self, now: Uptime) -> Duration {
        now - self.last_operation_at
    }

    /// See [`Outages::list_isolated_holders`].
    pub fn list_isolated_holders(&self) -> Vec<LeaseHolder> {
        self.outages.list_isolated_holders(&self.config, self.servers.len())
    }

    /// Returns for how long `reporter` has failed to reach `store`.
    pub fn get_outage_duration(&self, reporter: LeaseHolder, store: StoreId) -> Duration {
        self.outages.get_duration(OutageReport::Unreachable { reporter: Some(reporter), store })
    }

    pub fn list_broken_links(&self, state: &ControlState) -> Vec<BrokenLink> {
        let mut links: BTreeSet<_> = self
            .outages
            .iter_reports()
            .filter_map(|report| describe_outage(state, report))
            .collect();
        for (store, server) in state.cluster().servers() {
            let probed = self.servers.get(store).into_iter().flat_map(|own| &own.links);
            let broken = probed.filter(|(_, quality)| *quality == LinkQuality::Unreachable);
            links.extend(broken.map(|&(target, _)| BrokenLink {
                target: Some(target),
                source: server.descriptor.name.clone(),
            }));
        }
        links.into_iter().collect()
    }
}

/// Returns `None` if the sender of `report` no longer exists.
fn describe_outage(state: &ControlState, report: OutageReport) -> Option<BrokenLink> {
    let get_agent_name = |agent| Some(state.agents().get(&agent)?.descriptor.name.clone());
    let (reporter, store) = match report {
        OutageReport::IsolatedWorker(agent) => {
            return Some(BrokenLink {
                target: None,
                source: format!("workers of {}", get_agent_name(agent)?),
            });
        }
        OutageReport::Unreachable { reporter, store } => (reporter, store),
    };
    let agent = match reporter {
        Some(LeaseHolder::Agent(agent)) => Some(agent),
        Some(LeaseHolder::Process(process, _)) => state.get_process(process)?.agent(),
        None => None,
    };
    let source =
        agent.map_or_else(|| Some("a client without an agent".to_owned()), get_agent_name)?;
    Some(BrokenLink { target: Some(store), source })
}
