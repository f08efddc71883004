//! The fixed set of seeds that every change must pass.

use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tuplelog_simulator::simulate;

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
    (0..16_u64)
        .into_par_iter()
        .for_each(|seed| assert_eq!(simulate(seed), simulate(seed), "seed {seed}"));
}
