//! Finds the links that are unreachable, or slow for another reason than load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::health::{LinkQuality, Load, MIN_SLOW_DELAY, Reporter};
use tuplelog_protocol::ids::StoreId;
use tuplelog_state::control::ControlState;

use super::HealthConfig;
use super::cover::{Link, Machine, Topology};
use super::evidence::Evidence;
use super::silence::is_widespread;
use crate::control::clock::Uptime;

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
        // The failed probes that a restart has caused are reported for a while longer.
        true => {
            let up_since = evidence.server_reports[&store].0;
            quality != LinkQuality::Unreachable
                || up_since.is_zero()
                || now - up_since >= config.confirmation_time
        }
        // A server that is silent only toward the leader is running too.
        false => {
            source == Machine::Server(leader_store)
                && evidence.is_reached_by_most_peers(store, leader_store, &topology.servers)
        }
    };
    let server_reports = (topology.servers.iter())
        .map(|&store| (Machine::Server(store), true, &evidence.server_reports[&store].1));
    // While most agents wait for a processor, their probes and their workers' connections time out too.
    let starved_reports =
        (evidence.iter_client_reports(state)).filter(|(.., report)| report.is_starved);
    let is_starved = is_widespread(starved_reports.count(), topology.agents.len());
    let client_reports = (evidence.iter_client_reports(state))
        .filter(|_| !is_starved)
        .filter(|(machine, ..)| !matches!(machine, Machine::Agent(id) if !topology.agents.contains_key(id)))
        .map(|(machine, reporter, report)| (machine, matches!(reporter, Reporter::Agent(_)), report));
    let (mut faults, mut delays, mut loads) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
    let mut record_fault = |link, fault: LinkFault| {
        faults.entry(link).and_modify(|worst| *worst = fault.max(*worst)).or_insert(fault);
    };
    for (source, has_load, report) in server_reports.chain(client_reports) {
        loads.extend(has_load.then_some((source, report.load)));
        for &(store, quality) in
            report.links.iter().filter(|(store, quality)| is_evidence(source, *store, *quality))
        {
            match quality {
                LinkQuality::Delay(delay) => delays.push(((source, store), delay)),
                LinkQuality::Unreachable => record_fault((source, store), LinkFault::Unreachable),
            }
        }
        for &store in topology.servers.iter().filter(|_| report.has_isolated_worker) {
            record_fault((source, store), LinkFault::IsolatedWorker);
        }
    }
    find_slow_links(config, &delays, &loads).for_each(|link| record_fault(link, LinkFault::Slow));
    faults
}

/// Compares each link with the other links to its server. If most of those are slow, and the load of
/// the server does not explain that, it is compared with all links instead.
fn find_slow_links(
    config: &HealthConfig,
    delays: &[(Link, Duration)],
    loads: &BTreeMap<Machine, Load>,
) -> impl Iterator<Item = Link> {
    let get_limit = |median: Duration| MIN_SLOW_DELAY.max(config.slowness_ratio * median);
    let mut delays_by_server = BTreeMap::<_, Vec<_>>::new();
    delays
        .iter()
        .for_each(|&((_, store), delay)| delays_by_server.entry(store).or_default().push(delay));
    let medians = BTreeMap::from_iter(
        (delays_by_server.into_iter())
            .map(|(store, delays)| (store, find_lower_median(delays.into_iter()))),
    );
    // Among three servers, most of all links can begin or end at the slow one.
    let common_limit = get_limit(find_lower_median(medians.values().copied()));
    let busy_machines = find_busy_machines(config, loads, common_limit > MIN_SLOW_DELAY);
    tracing::trace!(?common_limit, ?busy_machines, ?loads);
    let limits = BTreeMap::from_iter(medians.into_iter().map(|(store, median)| {
        let is_slow = median >= common_limit && !busy_machines.contains(&Machine::Server(store));
        (store, if is_slow { common_limit } else { common_limit.max(get_limit(median)) })
    }));
    (delays.iter())
        .filter(move |((source, store), delay)| {
            *delay >= limits[store] && !busy_machines.contains(source)
        })
        .map(|(link, _)| *link)
}

/// Returns the machines whose delay would follow their work to any other. One has a hot key or a
/// download. Or all servers have queues, and the longest forms at the weakest, which is needed too.
fn find_busy_machines(
    config: &HealthConfig,
    loads: &BTreeMap<Machine, Load>,
    is_saturated: bool,
) -> BTreeSet<Machine> {
    let rates: [fn(Load) -> u64; 2] =
        [|load| load.operations_per_second, |load| load.bytes_per_second];
    let (servers, agents): (Vec<_>, Vec<_>) =
        loads.iter().partition(|(machine, _)| machine.get_store().is_some());
    let server_ratio = if is_saturated { 0.0 } else { config.load_ratio };
    let mut busy_machines = BTreeSet::new();
    for (machines, ratio) in [(servers, server_ratio), (agents, config.load_ratio)] {
        for get_rate in rates {
            let median = find_lower_median(machines.iter().map(|(_, load)| get_rate(**load)));
            let min_rate = get_rate(config.min_busy_load).max((ratio * median as f64) as u64);
            let busy = machines.iter().filter(|(_, load)| get_rate(**load) >= min_rate);
            busy_machines.extend(busy.map(|(machine, _)| **machine));
        }
    }
    busy_machines
}

fn find_lower_median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1).map(|last| last / 2);
    index.map(|index| *values.select_nth_unstable(index).1).unwrap_or_default()
}
