//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.
//!
//! `../format-4/generate.rs` wrote the archive, linked with this model and the crates of commit 7eaec043.
//! The job in `test` is within a collective and a suspension. Each of its workers has an unfinished
//! further handle, and has finished others before and after its last checkpoint.

use tuplelog::{ANY, OpenOptions, template, tuple};

use super::format_4_model::{call_collectives, run_aborted_model};

pub const RANK_COUNT: u32 = 6;
/// This rank waits for the tuple `("continue")` before the collectives of this step.
const BARRIER: (u32, i64) = (3, 2);
const STEP_COUNT: i64 = 4;

/// Passes `state` through a further handle, and finishes that.
pub fn run_task(rank: u32, step: i64, state: f64) -> f64 {
    let mut task =
        OpenOptions::new().external(true).name(format!("task-{rank}-{step}")).open().unwrap();
    if task.restored_checkpoint().is_none() {
        task.put(tuple!["task", rank, state.cos()]).unwrap();
        if rank.is_multiple_of(2) {
            task.checkpoint_and_wait(vec![1]).unwrap();
        }
    }
    let result = task.take(&template!["task", rank, ANY]).unwrap().get_float(2).unwrap();
    task.finish().unwrap();
    result
}

pub fn run_model() {
    run_model_with(run_task);
}

pub fn run_model_with(run_task: fn(u32, i64, f64) -> f64) {
    let mut process = tuplelog::open().unwrap();
    let rank = process.rank().unwrap();
    if process.space() == "aborted" {
        return run_aborted_model(process, rank);
    }
    let mut child = OpenOptions::new().external(true).name(format!("child-{rank}")).open().unwrap();
    child.put(tuple!["child", rank]).unwrap();
    let (first_step, mut state) = match process.restore_variables().unwrap() {
        Some(variables) => {
            (variables.get_int("step").unwrap(), variables.get_float("state").unwrap())
        }
        None => (0, f64::from(rank)),
    };
    let group = process.default_group().unwrap();
    for step in first_step..STEP_COUNT {
        state += run_task(rank, step, state);
        if (rank, step) == BARRIER {
            process.put(tuple!["waiting"]).unwrap();
            process.take(&template!["continue"]).unwrap();
        }
        state += call_collectives(&mut process, &group, state);
        if step == i64::from(rank % 3) {
            let mut checkpoint = process.create_checkpoint_builder();
            checkpoint.add_value("step", step + 1).unwrap();
            checkpoint.add_value("state", state).unwrap();
            process.checkpoint_and_wait(checkpoint).unwrap();
        }
    }
    child.take(&template!["child", rank]).unwrap();
    child.finish().unwrap();
    process.put(tuple!["result", rank, state]).unwrap();
    process.finish().unwrap();
}
