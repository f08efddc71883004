//! The fixed set of seeds that every change must pass.

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tuplelog_simulator::{ScenarioClass, simulate};

#[test]
fn fixed_seeds_keep_every_promise() {
    let failures: Vec<_> = (0..400_u64)
        .into_par_iter()
        .filter_map(|seed| Some((seed, simulate(seed).err()?)))
        .collect();
    assert_eq!(failures, []);
}

#[test]
fn seed_reproduces_its_run() {
    let first_feature_seed = ScenarioClass::Features.get_first_seed();
    (0..16_u64)
        .into_par_iter()
        .chain(first_feature_seed..first_feature_seed + 8)
        .for_each(|seed| assert_eq!(simulate(seed), simulate(seed), "seed {seed}"));
}
