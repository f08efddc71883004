//! Finds the servers that are unreachable or slow at one instant.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::health::{EvictionCause, LinkQuality, Load};
use tuplelog_protocol::ids::StoreId;

use super::{HealthConfig, Observation, Observations, Outages};
use crate::control::clock::Uptime;

/// Returns the faults of `servers`, starting with the server that the most clients cannot reach.
pub(super) fn find_faults(
    config: &HealthConfig,
    servers: &Observations,
    outages: &Outages,
    now: Uptime,
) -> Vec<(StoreId, EvictionCause)> {
    let reporter_counts = outages.count_reporters(servers.len());
    let qualities = combine_links(servers);
    let find_fault = |(&store, server): (&StoreId, &Observation)| {
        let is_unreachable = reporter_counts.contains_key(&store)
            || is_charged_with_broken_link(config, servers, store, now)
            || server.is_continuously_up(config, now)
                && qualities.get(&store) == Some(&LinkQuality::Unreachable);
        let cause = if is_unreachable {
            EvictionCause::Unreachable
        } else if is_slow(config, servers, &qualities, store) && !is_busy(config, servers, store) {
            EvictionCause::Slow
        } else {
            return None;
        };
        Some((store, cause))
    };
    let mut faults: Vec<_> = servers.iter().filter_map(find_fault).collect();
    faults.sort_by_key(|(store, cause)| (Reverse(reporter_counts.get(store)), *cause));
    faults
}

/// Leaders pull the control feed and chunk releases from each other, so nothing is freed while both
/// ends of a broken link lead shards. Either end may give them up; the one with the higher id does.
fn is_charged_with_broken_link(
    config: &HealthConfig,
    servers: &Observations,
    store: StoreId,
    now: Uptime,
) -> bool {
    let find_other_end = |end: StoreId| {
        let server = servers.get(&end).filter(|server| server.is_continuously_up(config, now))?;
        let (peer, since) = server.sole_unreachable_peer?;
        (now - since >= config.confirmation_time).then_some(peer)
    };
    find_other_end(store).is_some_and(|peer| {
        if servers.contains_key(&peer) {
            return peer < store && find_other_end(peer) == Some(store);
        }
        list_running_servers(servers).contains(&peer)
    })
}

/// Includes a server whose heartbeats do not reach the control leader, if it answers probes.
pub(super) fn list_running_servers(servers: &Observations) -> BTreeSet<StoreId> {
    let links = servers.values().flat_map(|server| &server.links);
    let working_links = links.filter(|(_, quality)| *quality != LinkQuality::Unreachable);
    working_links.map(|(store, _)| store).chain(servers.keys()).copied().collect()
}

/// Returns for each server the quality that a majority of its observers measure, or a worse one. A
/// faulty server finds all its peers faulty, so one observer is not enough.
fn combine_links(servers: &Observations) -> BTreeMap<StoreId, LinkQuality> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for &(store, quality) in servers.values().flat_map(|server| &server.links) {
        samples.entry(store).or_default().push(quality);
    }
    (samples.into_iter())
        .filter(|(store, qualities)| qualities.len() > 1 && servers.contains_key(store))
        .filter_map(|(store, qualities)| Some((store, find_lower_median(qualities)?)))
        .collect()
}

fn is_slow(
    config: &HealthConfig,
    servers: &Observations,
    qualities: &BTreeMap<StoreId, LinkQuality>,
    store: StoreId,
) -> bool {
    let Some(&LinkQuality::Latency(latency)) = qualities.get(&store) else { return false };
    let others = qualities.iter().filter(|(other, _)| **other != store);
    let median = find_lower_median(others.map(|(_, quality)| *quality));
    let Some(LinkQuality::Latency(median)) = median else { return false };
    let is_congested = median >= config.min_congested_latency
        && servers[&store].load.operations_per_second >= config.min_busy_operations_per_second;
    let ratio = if is_congested { config.congested_slowness_ratio } else { config.slowness_ratio };
    latency >= config.min_slow_latency && median <= latency / ratio
}

fn is_busy(config: &HealthConfig, servers: &Observations, store: StoreId) -> bool {
    let is_outlier = |min_rate, get_rate: fn(Load) -> u64| {
        let rate = get_rate(servers[&store].load);
        let others = servers.iter().filter(|(other, _)| **other != store);
        rate >= min_rate
            && find_lower_median(others.map(|(_, server)| get_rate(server.load)))
                .is_some_and(|median| rate as f64 >= config.load_ratio * median as f64)
    };
    is_outlier(config.min_busy_operations_per_second, |load| load.operations_per_second)
        || is_outlier(config.min_busy_bytes_per_second, |load| load.bytes_per_second)
}

fn find_lower_median<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}
