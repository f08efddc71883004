//! `ocean`: what durability costs the ocean example when nothing fails.
//!
//! The same program runs twice, with one thread per process: over tuplelog, and over a space in the
//! memory of this process, which logs nothing and copies nothing.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};
use tuplelog::{OpenOptions, Pattern, Template, Tuple, Value};
use tuplelog_ocean::exchange::Exchange;
use tuplelog_ocean::{Config, Outcome, program, reference};

use crate::driver::Bench;
use crate::measurement::{Measurement, Sample};
use crate::report::Report;

const POSTPROCESSOR_COUNT: u32 = 3;

/// The options of `ocean`. The model's own size replaces --processes, --seconds and --tuple-bytes.
#[derive(Clone, Debug, clap::Args)]
pub struct OceanOptions {
    /// The number of ensemble members, each of which has 4 tiles
    #[arg(long, value_name = "COUNT", default_value_t = Config::DEFAULT.member_count)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=64))]
    members: u32,
    /// The number of assimilation cycles, each of which has 40 steps
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    cycles: u32,
    /// The time that is added to the computation of each step
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 100)]
    compute_milliseconds: u32,
}

/// Runs the workload.
pub async fn run_ocean(bench: &Bench, options: &OceanOptions) -> Result<Report> {
    let (member_count, cycle_count, seed) = (options.members, options.cycles, bench.options.seed);
    let config = Config { member_count, cycle_count, seed, ..Config::DEFAULT };
    config.validate()?;
    let model =
        Model { config, compute_time: Duration::from_millis(options.compute_milliseconds.into()) };
    let open_options = bench.target.open_options();
    // A detached thread lets Ctrl-C end the benchmark.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    thread::spawn(move || drop(sender.send(compare_exchanges(model, &open_options))));
    receiver.await?
}

fn compare_exchanges(model: Model, options: &OpenOptions) -> Result<Report> {
    let expected = reference::run_reference(&model.config);
    let memory = Arc::new(MemorySpace::default());
    let baseline = model.run_threads(|_| Ok(MemoryExchange::new(memory.clone())))?;
    let durable =
        model.run_threads(|rank| Ok(options.clone().name(format!("ocean-{rank}")).open()?))?;

    let mut measurement = Measurement::new(1, 1);
    durable
        .samples
        .iter()
        .for_each(|&sample| measurement.record_sample(sample.completed_at, sample));
    let mut report = Report::new(&measurement);
    report.ops_per_second /= durable.seconds;
    report.bytes_per_second /= durable.seconds;
    report.details.clear();
    report.add_detail("tuplelog_seconds", durable.seconds);
    report.add_detail("in_memory_seconds", baseline.seconds);
    report.add_detail("overhead_ratio", durable.seconds / baseline.seconds - 1.0);
    for outcome in [baseline.outcome, durable.outcome].iter().filter(|&&o| o != expected) {
        report.add_problem(format!("the outcome is {outcome}; the reference has {expected}"));
    }
    Ok(report)
}

#[derive(Clone, Copy)]
struct Model {
    config: Config,
    compute_time: Duration,
}

struct Timing {
    outcome: Outcome,
    seconds: f64,
    /// The halo exchanges.
    samples: Vec<Sample>,
}

impl Model {
    /// Runs every process and an observer, each over `open_exchange(rank)`. Opening is not timed.
    fn run_threads<E: Exchange + Send + 'static>(
        self,
        open_exchange: impl Fn(u32) -> Result<E>,
    ) -> Result<Timing> {
        let size = self.config.get_process_count(POSTPROCESSOR_COUNT);
        let exchanges = (0..=size).map(open_exchange).collect::<Result<Vec<E>>>()?;
        let (sender, receiver) = mpsc::channel();
        let started_at = Instant::now();
        for (inner, rank) in exchanges.into_iter().zip(0..) {
            let sender = sender.clone();
            // The threads are not joined, because after one has failed the others wait forever.
            thread::spawn(move || sender.send(self.run_rank(inner, rank, size)));
        }
        drop(sender);
        let (mut outcome, mut samples) = (None, Vec::new());
        for result in receiver {
            let (rank_outcome, rank_samples) = result?;
            outcome = outcome.or(rank_outcome);
            samples.extend(rank_samples);
        }
        let outcome = outcome.ok_or_else(|| anyhow!("the observer of the model panicked"))?;
        Ok(Timing { outcome, seconds: started_at.elapsed().as_secs_f64(), samples })
    }

    fn run_rank(
        self,
        mut inner: impl Exchange,
        rank: u32,
        size: u32,
    ) -> Result<(Option<Outcome>, Vec<Sample>)> {
        if rank == size {
            return Ok((Some(program::observe_run(&mut inner, &self.config, drop)?), Vec::new()));
        }
        let compute_time = self.compute_time;
        let mut exchange = TimedExchange {
            inner,
            compute_time,
            start_duration: Duration::ZERO,
            samples: Vec::new(),
        };
        program::run_process(&mut exchange, &self.config, rank, size)?;
        Ok((None, exchange.samples))
    }
}

/// Times the two calls of each halo exchange, and adds `compute_time` between them.
struct TimedExchange<E> {
    inner: E,
    compute_time: Duration,
    /// How long the last `start_exchange` took.
    start_duration: Duration,
    samples: Vec<Sample>,
}

impl<E: Exchange> Exchange for TimedExchange<E> {
    fn put_many(&mut self, tuples: Vec<Tuple>) -> Result<()> {
        self.inner.put_many(tuples)
    }

    fn take(&mut self, template: &Template) -> Result<Tuple> {
        self.inner.take(template)
    }

    fn take_each(&mut self, templates: &[Template]) -> Result<Vec<Tuple>> {
        self.inner.take_each(templates)
    }

    fn start_exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<()> {
        let started_at = Instant::now();
        self.inner.start_exchange(tuples, templates)?;
        self.start_duration = started_at.elapsed();
        thread::sleep(self.compute_time);
        Ok(())
    }

    fn wait_exchange(&mut self) -> Result<Vec<Tuple>> {
        let started_at = Instant::now() - self.start_duration;
        let halos = self.inner.wait_exchange()?;
        let fields = halos.iter().flat_map(|halo| &halo.0);
        // The tile put as many halos as it took.
        self.samples.push(Sample {
            intended_at: started_at,
            started_at,
            completed_at: Instant::now(),
            operation_count: 2 * halos.len() as u64,
            byte_count: 2 * fields.map(Value::content_length).sum::<usize>() as u64,
        });
        Ok(halos)
    }

    fn read(&mut self, template: &Template) -> Result<Tuple> {
        self.inner.read(template)
    }

    fn restore_state(&self) -> Result<Option<Tuple>> {
        self.inner.restore_state()
    }

    fn checkpoint_if_due(&mut self, get_state: impl FnOnce() -> Result<Tuple>) -> Result<()> {
        self.inner.checkpoint_if_due(get_state)
    }
}

/// A tuple space for the threads of one process. It holds a few dozen tuples, so it scans.
#[derive(Default)]
struct MemorySpace {
    tuples: Mutex<Vec<Tuple>>,
    has_new_tuples: Condvar,
}

struct MemoryExchange {
    space: Arc<MemorySpace>,
    /// The templates of the last `start_exchange`.
    templates: Vec<Template>,
}

impl MemoryExchange {
    fn new(space: Arc<MemorySpace>) -> Self {
        Self { space, templates: Vec::new() }
    }

    /// Waits for a match of `template`, and returns `access(tuples, index of the match)`.
    fn wait_for_match(
        &self,
        template: &Template,
        access: fn(&mut Vec<Tuple>, usize) -> Tuple,
    ) -> Tuple {
        let mut tuples = self.space.tuples.lock();
        loop {
            match tuples.iter().position(|tuple| is_match(template, tuple)) {
                Some(index) => return access(&mut tuples, index),
                None => self.space.has_new_tuples.wait(&mut tuples),
            }
        }
    }
}

fn is_match(template: &Template, tuple: &Tuple) -> bool {
    template.0.len() == tuple.0.len()
        && template.0.iter().zip(&tuple.0).all(|(pattern, field)| match pattern {
            Pattern::Any => true,
            Pattern::Type(field_type) => *field_type == field.field_type(),
            Pattern::Equal(value) => value == field,
        })
}

impl Exchange for MemoryExchange {
    fn put_many(&mut self, tuples: Vec<Tuple>) -> Result<()> {
        self.space.tuples.lock().extend(tuples);
        self.space.has_new_tuples.notify_all();
        Ok(())
    }

    fn take(&mut self, template: &Template) -> Result<Tuple> {
        Ok(self.wait_for_match(template, Vec::remove))
    }

    fn take_each(&mut self, templates: &[Template]) -> Result<Vec<Tuple>> {
        templates.iter().map(|template| self.take(template)).collect()
    }

    fn start_exchange(&mut self, tuples: Vec<Tuple>, templates: &[Template]) -> Result<()> {
        self.templates = templates.to_vec();
        self.put_many(tuples)
    }

    fn wait_exchange(&mut self) -> Result<Vec<Tuple>> {
        let templates = std::mem::take(&mut self.templates);
        self.take_each(&templates)
    }

    fn read(&mut self, template: &Template) -> Result<Tuple> {
        Ok(self.wait_for_match(template, |tuples, index| tuples[index].clone()))
    }

    fn restore_state(&self) -> Result<Option<Tuple>> {
        Ok(None)
    }

    fn checkpoint_if_due(&mut self, _: impl FnOnce() -> Result<Tuple>) -> Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiled_program_is_bit_identical_to_the_reference() {
        for tile_count in [1, 2, 3] {
            let config = Config {
                tile_count,
                tile_row_count: 16,
                cycle_count: 2,
                cycle_step_count: 10,
                ..Config::DEFAULT
            };
            let memory = Arc::new(MemorySpace::default());
            let model = Model { config, compute_time: Duration::ZERO };
            let timing = model.run_threads(|_| Ok(MemoryExchange::new(memory.clone()))).unwrap();
            assert_eq!(timing.outcome, reference::run_reference(&config));
            assert_eq!(*memory.tuples.lock(), []);
        }
    }
}
