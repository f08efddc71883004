//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.
//!
//! `../format-4/generate.rs` wrote the archive, linked with this model and the crates of commit e2ef1802.
//! It extends the model of format 5 by handles that have finished after missed polls.

use tuplelog::{ANY, OpenOptions, template, tuple};

pub use super::format_5_model::RANK_COUNT;
use super::format_5_model::{run_model_with, run_task};

/// Passes `state` through a further handle, with a missed poll before and after, and finishes that.
fn run_polling_task(rank: u32, step: i64, state: f64) -> f64 {
    let mut task =
        OpenOptions::new().external(true).name(format!("poller-{rank}-{step}")).open().unwrap();
    let template = template!["polled", rank, ANY];
    assert_eq!(task.try_take(&template).unwrap(), None);
    task.put(tuple!["polled", rank, state]).unwrap();
    let result = task.try_take(&template).unwrap().unwrap().get_float(2).unwrap();
    assert_eq!(task.try_take(&template).unwrap(), None);
    task.finish().unwrap();
    result
}

pub fn run_model() {
    run_model_with(|rank, step, state| run_polling_task(rank, step, run_task(rank, step, state)));
}
