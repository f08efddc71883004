//! Finds the links that are unreachable, or slow for another reason than load.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::health::{LinkQuality, find_lower_median};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_state::control::ControlState;

use super::HealthConfig;
use super::cover::{Link, Machine, Topology};
use super::evidence::Evidence;
use crate::control::clock::Uptime;

/// The weight of one sample of a source that probes at the usual rate.
const SAMPLE_WEIGHT: f64 = 0.1;
/// The usual share of late samples is taken to be at least this.
const MIN_USUAL_LATE_SHARE: f64 = 0.01;

/// What is wrong with a link. A worse fault compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LinkFault {
    Slow,
    /// A worker of the source reaches no server, although its agent may.
    IsolatedWorker,
    Unreachable,
}

pub(super) fn find_bad_links(
    config: &HealthConfig,
    evidence: &Evidence,
    state: &ControlState,
    topology: &Topology<'_>,
    leader_store: StoreId,
    now: Uptime,
) -> BTreeMap<Link, LinkFault> {
    let is_evidence = |source, store, quality| match topology.servers.contains(&store) {
        true => {
            quality < LinkQuality::Overdue
                || now >= evidence.server_reports[&store].distrusted_until
        }
        // The leader can evict no such server, so only a worker machine is blamed for this link.
        false if matches!(source, Machine::Agent(_)) => {
            quality == LinkQuality::Unreachable && evidence.partitioned_servers.contains_key(&store)
        }
        // A server that is silent only toward the leader is running too.
        false => {
            source == Machine::Server(leader_store)
                && evidence.is_reached_by_most_peers(store, leader_store, &topology.servers)
        }
    };
    let server_reports = (topology.servers.iter())
        .map(|&store| (Machine::Server(store), &evidence.server_reports[&store].links, false));
    // Refused clients repeat their handshakes with every server, which can time out at any of them.
    // Unlike agents and servers, clients do not report that they are saturated.
    let client_reports = (evidence.iter_client_reports(state))
        .filter(|(machine, _)| *machine != Machine::Clients || evidence.refused_at.is_none())
        .filter(|(machine, _)| !matches!(machine, Machine::Agent(id) if !topology.agents.contains_key(id)))
        .map(|(machine, report)| (machine, &report.links, report.has_isolated_worker));
    let is_busy = |machine| evidence.busy_machines.contains_key(&machine);
    let (mut faults, mut delays) = (BTreeMap::new(), Vec::new());
    let mut record_fault = |link, fault: LinkFault| {
        faults.entry(link).and_modify(|worst| *worst = fault.max(*worst)).or_insert(fault);
    };
    for (source, links, has_isolated_worker) in server_reports.chain(client_reports) {
        for &(store, quality) in links.iter().filter(|link| is_evidence(source, link.0, link.1)) {
            let link = (source, store);
            match quality {
                // An agent leaves out the samples of its own bursts.
                LinkQuality::Delay { .. } if source.get_store().is_some() && is_busy(source) => {}
                LinkQuality::Delay { median, sample_count, stall_count } => {
                    delays.push(LinkDelay { link, median, sample_count, stall_count })
                }
                LinkQuality::Overdue if is_busy(source) || is_busy(Machine::Server(store)) => {}
                _ => record_fault(link, LinkFault::Unreachable),
            }
        }
        for &store in
            topology.servers.iter().filter(|_| has_isolated_worker && evidence.refused_at.is_none())
        {
            record_fault((source, store), LinkFault::IsolatedWorker);
        }
    }
    for link in find_slow_links(config, delays, is_busy) {
        record_fault(link, LinkFault::Slow);
    }
    faults
}

struct LinkDelay {
    link: Link,
    median: Duration,
    sample_count: u8,
    stall_count: u8,
}

/// The samples of some links. Those of each source weigh 1 in all, however often it probes.
#[derive(Clone, Copy, Default)]
struct Tally {
    weight: f64,
    late_weight: f64,
    late_link_count: usize,
}

/// Returns the links with a lasting delay, and those with a stall at a machine whose share of stalls is
/// several times that of the other links: among thousands, some always have one. The load of a server
/// explains both, but not why one source has them at several servers that answer the others promptly.
fn find_slow_links(
    config: &HealthConfig,
    mut rows: Vec<LinkDelay>,
    is_busy: impl Fn(Machine) -> bool,
) -> Vec<Link> {
    let mut delays = BTreeMap::<_, Vec<_>>::new();
    rows.iter().for_each(|row| delays.entry(row.link.1).or_default().push(row.median));
    let medians =
        delays.into_iter().map(|(store, all)| (store, find_lower_median(all.into_iter())));
    let medians = BTreeMap::from_iter(medians);
    // Among three servers, most of all links can begin or end at the slow one.
    let limit = SUPERVISION
        .min_slow_link_delay
        .max(find_lower_median(medians.values().copied()).saturating_mul(config.slowness_ratio));
    rows.retain(|row| medians[&row.link.1] < limit || !is_busy(Machine::Server(row.link.1)));
    let count_late =
        |row: &LinkDelay| if row.median >= limit { row.sample_count } else { row.stall_count };
    let mut sample_counts = BTreeMap::<_, f64>::new();
    rows.iter().for_each(|row| {
        *sample_counts.entry(row.link.0).or_default() += f64::from(row.sample_count)
    });
    // The tally of each machine, and under `None` that of all.
    let mut tallies = BTreeMap::<_, Tally>::new();
    for row @ &LinkDelay { link: (source, store), .. } in &rows {
        for key in [None, Some(source), Some(Machine::Server(store))] {
            let tally = tallies.entry(key).or_default();
            tally.weight += f64::from(row.sample_count) / sample_counts[&source];
            tally.late_weight += f64::from(count_late(row)) / sample_counts[&source];
            tally.late_link_count += usize::from(count_late(row) > 0);
        }
    }
    let is_unusual = |machine| {
        let (own, all) = (tallies[&Some(machine)], tallies[&None]);
        // Few sources can miss a share that is usual, so one further late sample is assumed.
        let usual_share =
            (all.late_weight - own.late_weight + SAMPLE_WEIGHT) / (all.weight - own.weight);
        let min_share = f64::from(config.slowness_ratio) * usual_share.max(MIN_USUAL_LATE_SHARE);
        own.late_link_count > 1 && own.late_weight >= min_share * own.weight
    };
    let slow_rows = rows.iter().filter(|row| {
        let (source, server) = (row.link.0, Machine::Server(row.link.1));
        count_late(row) > 0
            && (is_unusual(source)
                || !is_busy(server) && (row.median >= limit || is_unusual(server)))
    });
    slow_rows.map(|row| row.link).collect()
}
