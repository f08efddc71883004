//! Runs independent stages of the tests at the same time, each on cores of its own.

use std::fs::{self, File};
use std::io::{self, Write};
use std::process::Command;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::command::{get_target_directory, run_command};

/// Commands that run in order, until one fails.
pub struct Stage {
    pub name: &'static str,
    /// The number of cores that no other stage may use meanwhile. With 0, the stage shares all cores.
    pub core_count: usize,
    pub commands: Vec<Command>,
}

impl Stage {
    /// Runs the commands with the output of this program.
    pub fn run(mut self) -> Result<()> {
        self.commands.iter_mut().try_for_each(run_command)
    }

    /// Runs the commands on `cores`, and then prints their output in one piece.
    fn run_buffered(mut self, cores: &[usize]) -> Result<()> {
        if !cores.is_empty() {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            // This affects the calling thread and the processes that it starts.
            sched_setaffinity(None, &set)?;
        }
        let (name, start_time) = (self.name, Instant::now());
        let log_path = get_target_directory().join(format!("stage-{name}.log"));
        let log = File::create(&log_path)?;
        for command in &mut self.commands {
            command.stdout(log.try_clone()?).stderr(log.try_clone()?);
        }
        let result = self.run();
        let outcome = if result.is_ok() { "passed" } else { "FAILED" };
        let mut stderr = io::stderr().lock();
        stderr.write_all(&fs::read(log_path)?)?;
        writeln!(stderr, "stage {name} {outcome} in {:.0?}", start_time.elapsed())?;
        result
    }
}

/// Runs all `stages`, even if one fails. Those that do not fit on the available cores together run later.
pub fn run_concurrently(stages: Vec<Stage>) -> Result<()> {
    let affinity = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core)).collect();
    let mut stages = stages.into_iter().peekable();
    let mut failures = Vec::new();
    while stages.peek().is_some() {
        thread::scope(|scope| {
            let (mut free_cores, mut threads) = (cores.as_slice(), Vec::new());
            while let Some(stage) =
                stages.next_if(|stage| stage.core_count.min(cores.len()) <= free_cores.len())
            {
                let stage_cores = free_cores.split_off(..stage.core_count.min(cores.len()));
                threads
                    .push(scope.spawn(move || stage.run_buffered(stage_cores.unwrap_or_default())));
            }
            let results = threads.into_iter().map(|thread| thread.join().expect("no stage panics"));
            failures.extend(results.filter_map(Result::err).map(|error| format!("{error:#}")));
        });
    }
    ensure!(failures.is_empty(), failures.join("\n"));
    Ok(())
}
