//! A seeded, deterministic simulation of a whole cluster.
//!
//! It runs the production agent, session, router, coordinator, engine, replication and storage code
//! in virtual time, over a faulty network and faulty disks. A run has three phases: a job runs under
//! faults, the faults are healed and the job must finish, possibly under one lasting fault, and then
//! nothing may be left in the space.
//! A seed decides everything, so it reproduces its run.
//!
//! Nothing depends on this crate.

mod checkpoint_format;
mod checkpoint_store;
mod client_paths;
mod collective;
mod disk;
mod disk_faults;
mod environment;
mod execution;
mod faults;
mod finish;
mod gangs;
mod history;
mod lasting_faults;
mod machine;
mod operator;
mod program;
mod program_change;
mod program_files;
mod replayer;
mod replica_states;
mod scenario;
mod script;
mod server;
mod shim;
mod stability;
mod submitter;
mod supervision;
mod suspicion;
mod worker;
mod world;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic;
use std::sync::Once;
use std::time::Duration;

pub use scenario::{Scenario, ScenarioClass};
use tuplelog_protocol::version::OLDEST_WIRE_VERSION;

/// A broken promise, or a run that made no progress after its faults were healed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(String);

/// What happened in a run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The virtual time that the run took.
    pub duration: Duration,
    /// A hash of the time and the target of every event. Equal seeds give equal hashes.
    pub trace_hash: u64,
    /// How often each fault and each notable reaction occurred.
    pub counts: BTreeMap<&'static str, u64>,
}

thread_local! {
    /// The first panic of the current run.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Simulates the scenario of `seed`. A panic is a violation even if a server recovers from it.
pub fn simulate(seed: u64) -> Result<Summary, Violation> {
    simulate_variation(seed, 0)
}

/// Simulates the parameters of `seed` with other scripts and other random draws, unless `variation`
/// is 0. Any change of the code shifts the draws of a seed, so only its variations can show that a
/// failure is gone.
pub fn simulate_variation(seed: u64, variation: u64) -> Result<Summary, Violation> {
    simulate_scenario(Scenario { seed: seed ^ (variation << 40), ..Scenario::generate(seed) })
}

/// Like [`simulate`], with the heartbeats that servers send before `upgrade finish`. Those lack the ages of the
/// lease renewals.
pub fn simulate_unfinished_upgrade(seed: u64) -> Result<Summary, Violation> {
    simulate_scenario(Scenario { active_version: OLDEST_WIRE_VERSION, ..Scenario::generate(seed) })
}

fn simulate_scenario(scenario: Scenario) -> Result<Summary, Violation> {
    install_panic_hook();
    FIRST_PANIC.set(None);
    let result = panic::catch_unwind(|| world::World::new(scenario).run());
    match (FIRST_PANIC.take(), result) {
        (None, Ok(result)) => result,
        (message, _) => Err(Violation(format!("panic: {}", message.unwrap_or_default()))),
    }
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let message = info.payload_as_str().unwrap_or("unknown cause").to_owned();
            FIRST_PANIC.set(FIRST_PANIC.take().or(Some(message)));
            previous_hook(info);
        }));
    });
}

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Violation(format!($($message)+)));
        }
    };
}
pub(crate) use ensure;
