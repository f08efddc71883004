//! The fixed seeds that every change must pass.

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tuplelog_simulator::{
    ScenarioClass, Summary, Violation, simulate, simulate_unfinished_upgrade,
};

/// These stalled for more than 60 s, or never restored their redundancy.
const FORMER_STALLS: [u64; 8] =
    [523, 4088122, 4092607, 4097373, 4099562, 5015390, 5015483, 7000064];

fn list_seeds(class: ScenarioClass, count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(move |offset| class.get_first_seed() + offset)
}

#[track_caller]
fn check_seeds(seeds: impl Iterator<Item = u64>) {
    check_seeds_with(seeds, simulate);
}

#[track_caller]
fn check_seeds_with(
    seeds: impl Iterator<Item = u64>,
    simulate: fn(u64) -> Result<Summary, Violation>,
) {
    let failures: Vec<_> = Vec::from_iter(seeds)
        .into_par_iter()
        .filter_map(|seed| Some((seed, simulate(seed).err()?)))
        .collect();
    assert_eq!(failures, []);
}

#[test]
fn fixed_seeds_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Protocol, 400).chain(FORMER_STALLS));
}

#[test]
fn fixed_seeds_with_features_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Features, 100));
}

#[test]
fn fixed_seeds_with_limits_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Limits, 16));
}

#[test]
fn fixed_seeds_with_streams_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Streams, 100));
}

#[test]
fn fixed_seeds_with_gangs_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Gangs, 24));
}

#[test]
fn fixed_seeds_with_lasting_faults_of_agents_keep_every_promise() {
    check_seeds(list_seeds(ScenarioClass::Supervision, 48));
}

#[test]
fn fixed_seeds_keep_every_promise_with_the_heartbeats_of_an_unfinished_upgrade() {
    let seeds = list_seeds(ScenarioClass::Protocol, 400)
        .chain(FORMER_STALLS)
        .chain(list_seeds(ScenarioClass::Features, 100))
        .chain(list_seeds(ScenarioClass::Limits, 16))
        .chain(list_seeds(ScenarioClass::Streams, 100))
        .chain(list_seeds(ScenarioClass::Gangs, 24))
        .chain(list_seeds(ScenarioClass::Supervision, 48));
    check_seeds_with(seeds, simulate_unfinished_upgrade);
}

#[test]
fn unfinished_upgrade_changes_the_run_of_a_seed() {
    let seed = ScenarioClass::Supervision.get_first_seed();
    assert_ne!(simulate(seed), simulate_unfinished_upgrade(seed));
}

/// A server reboots, and a worker machine loses three servers, which once evicted all three.
#[test]
fn large_cluster_reacts_in_proportion() {
    check_seeds(
        [0, 15].into_iter().map(|offset| ScenarioClass::Stability.get_first_seed() + offset),
    );
}

#[test]
fn seed_reproduces_its_run() {
    let seeds = list_seeds(ScenarioClass::Protocol, 16)
        .chain(list_seeds(ScenarioClass::Features, 8))
        .chain(list_seeds(ScenarioClass::Streams, 4));
    Vec::from_iter(seeds)
        .into_par_iter()
        .for_each(|seed| assert_eq!(simulate(seed), simulate(seed), "seed {seed}"));
}
