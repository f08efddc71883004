//! The phases of `depth` in which every process makes calls. They run as tasks of the driver.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tuplelog::{AsyncProcess, OpenOptions};

use crate::data::{Ledger, Selector, TAGS};
use crate::driver::Bench;
use crate::measurement::{Measurement, Sample};
use crate::options::CommonOptions;

/// The payload of a tuple that fills the space.
const FILL_PAYLOAD_BYTES: usize = 16;
const FILL_BATCH_LENGTH: usize = 1024;
/// More would only queue at the servers.
const MAX_FILL_PROCESS_COUNT: u32 = 32;
const SMALL_PAYLOAD_BYTES: usize = 1024;
const TAKE_BATCH_LENGTH: usize = 16;
/// Each process has this many ids, all above those of the tuples that fill the space.
const PROCESS_ID_COUNT: i64 = 1 << 32;

/// One process during one phase.
struct Worker {
    process: AsyncProcess,
    index: u32,
    ledger: Ledger,
    /// When the measured interval starts.
    origin: Instant,
    measurement: Measurement,
    /// The items that this worker has put and not taken. The key of each is its id.
    long_lived_ids: Vec<i64>,
}

impl Worker {
    fn get_first_id(&self) -> i64 {
        (i64::from(self.index) + 1) * PROCESS_ID_COUNT
    }

    /// `intended_at` is when an open loop should have made the call.
    async fn put_item(&mut self, id: i64, length: usize, intended_at: Instant) -> Result<()> {
        let (item, started_at) = (self.ledger.create_item(id, id, length), Instant::now());
        self.process.put(item).await?;
        self.record_call(intended_at, started_at, 1, length);
        self.checkpoint_if_due().await
    }

    /// The call counts as `operation_count` operations.
    async fn take_item(&mut self, id: i64, operation_count: u64) -> Result<()> {
        let started_at = Instant::now();
        let item = self.process.take(&Selector::Key(id).to_template()).await?;
        self.record_call(started_at, started_at, operation_count, 0);
        self.ledger.check_taken(Selector::Key(id), &item)
    }

    fn record_call(
        &mut self,
        intended_at: Instant,
        started_at: Instant,
        operation_count: u64,
        length: usize,
    ) {
        let (completed_at, byte_count) = (Instant::now(), length as u64);
        let sample = Sample { intended_at, started_at, completed_at, operation_count, byte_count };
        self.measurement.record_sample(self.origin, sample);
    }

    /// No worker is restarted, so a checkpoint needs no content.
    async fn checkpoint_if_due(&mut self) -> Result<()> {
        if self.process.is_checkpoint_due() {
            self.process.checkpoint(Vec::new()).await?;
        }
        Ok(())
    }
}

/// Runs the workers, and keeps what they have put and taken.
pub(super) struct Traffic {
    /// Has a thread for each generator. `None` only while it is dropped.
    runtime: Option<Runtime>,
    open_options: OpenOptions,
    options: Arc<CommonOptions>,
    /// Every item but those that fill the space.
    pub ledger: Ledger,
    /// By the index of the worker.
    long_lived_ids: Vec<Vec<i64>>,
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Traffic {
    pub fn new(bench: &Bench) -> Result<Self> {
        let options = &bench.options;
        let thread_count = options.count_generators(options.processes) as usize;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        Ok(Self {
            runtime: Some(builder.worker_threads(thread_count).enable_all().build()?),
            open_options: bench.target.open_options(),
            options: Arc::new(options.clone()),
            ledger: Ledger::new(options.seed),
            long_lived_ids: vec![Vec::new(); options.processes as usize],
        })
    }

    /// Puts the items with the ids and keys below `item_count`.
    pub async fn fill_space(&mut self, item_count: u32) -> Result<()> {
        let worker_count = self.options.processes.min(MAX_FILL_PROCESS_COUNT);
        let seed = self.options.seed;
        let fill = move |mut worker: Worker| async move {
            let mut ledger = Ledger::new(seed);
            let starts = (0..i64::from(item_count)).step_by(FILL_BATCH_LENGTH);
            for start in starts.skip(worker.index as usize).step_by(worker_count as usize) {
                let ids = (start..item_count.into()).take(FILL_BATCH_LENGTH);
                let items = ids.map(|id| ledger.create_item(id, id, FILL_PAYLOAD_BYTES));
                worker.process.put_many(items.collect()).await?;
                worker.checkpoint_if_due().await?;
            }
            Ok(worker)
        };
        self.run_workers("fill", worker_count, Duration::ZERO, 1, fill).await.map(drop)
    }

    /// Makes each process alternate a put and a take of 1 KiB, in a closed loop.
    pub async fn run_small_calls(&mut self, name: &str) -> Result<Measurement> {
        let CommonOptions { processes, seconds, .. } = *self.options;
        let alternate = move |mut worker: Worker| async move {
            let end = worker.origin + Duration::from_secs(seconds.into());
            for id in (worker.get_first_id()..).take_while(|_| Instant::now() < end) {
                worker.put_item(id, SMALL_PAYLOAD_BYTES, Instant::now()).await?;
                worker.take_item(id, 1).await?;
            }
            Ok(worker)
        };
        self.run_workers(name, processes, self.options.get_warmup(), seconds, alternate).await
    }

    /// Puts items until `long_lived_bytes` of them stay, or for `max_seconds`. One in
    /// `long_lived_one_in` stays, and the others are taken at once. Returns the measurement, in
    /// which only puts are operations, and the bytes of all puts.
    pub async fn run_puts(
        &mut self,
        long_lived_bytes: u64,
        long_lived_one_in: u32,
        max_seconds: u32,
    ) -> Result<(Measurement, u64)> {
        let (options, kept_bytes) = (Arc::clone(&self.options), Arc::new(AtomicU64::new(0)));
        let rate = options.rate.filter(|rate| *rate > 0);
        let period = rate.map(|rate| Duration::from_secs(options.processes.into()) / rate);
        let produce = move |mut worker: Worker| {
            let (options, kept_bytes) = (Arc::clone(&options), Arc::clone(&kept_bytes));
            async move {
                let mut rng =
                    fastrand::Rng::with_seed(options.seed << 20 | u64::from(worker.index));
                let end = worker.origin + Duration::from_secs(max_seconds.into());
                let mut intended_at = worker.origin + period.unwrap_or_default().mul_f64(rng.f64());
                for id in worker.get_first_id().. {
                    if intended_at > Instant::now() {
                        tokio::time::sleep_until(intended_at.into()).await;
                    }
                    let length = options.tuple_bytes.draw_length(&mut rng);
                    worker.put_item(id, length, intended_at).await?;
                    if rng.u32(..long_lived_one_in) == 0 {
                        worker.long_lived_ids.push(id);
                        kept_bytes.fetch_add(length as u64, Ordering::Relaxed);
                    } else {
                        worker.take_item(id, 0).await?;
                    }
                    let now = Instant::now();
                    if now >= end || kept_bytes.load(Ordering::Relaxed) >= long_lived_bytes {
                        break;
                    }
                    intended_at = period.map_or(now, |period| intended_at + period);
                }
                Ok(worker)
            }
        };
        let processes = self.options.processes;
        let mut measurement =
            self.run_workers("producer", processes, Duration::ZERO, max_seconds, produce).await?;
        let (put_bytes, counts) = (measurement.byte_count, &mut measurement.operation_counts);
        // The last second with puts is incomplete.
        let total_count: u64 = counts.iter().sum();
        counts.truncate(counts.iter().rposition(|count| *count > 0).unwrap_or(0).max(1));
        let share = counts.iter().sum::<u64>() as f64 / total_count.max(1) as f64;
        measurement.byte_count = (put_bytes as f64 * share) as u64;
        Ok((measurement, put_bytes))
    }

    /// Takes and checks the items that [`Self::run_puts`] has left.
    pub async fn take_long_lived_items(&mut self) -> Result<()> {
        let consume = |mut worker: Worker| async move {
            for ids in std::mem::take(&mut worker.long_lived_ids).chunks(TAKE_BATCH_LENGTH) {
                let templates: Vec<_> =
                    ids.iter().map(|id| Selector::Key(*id).to_template()).collect();
                for (id, item) in ids.iter().zip(worker.process.take_each(&templates).await?) {
                    worker.ledger.check_taken(Selector::Key(*id), &item)?;
                }
                worker.checkpoint_if_due().await?;
            }
            Ok(worker)
        };
        let processes = self.options.processes;
        self.run_workers("consumer", processes, Duration::ZERO, 1, consume).await.map(drop)
    }

    /// Opens `worker_count` processes, runs `work` in each and finishes them. Returns what they
    /// measured in the `seconds` after `warmup`.
    async fn run_workers<F: Future<Output = Result<Worker>> + Send + 'static>(
        &mut self,
        name: &str,
        worker_count: u32,
        warmup: Duration,
        seconds: u32,
        work: impl Fn(Worker) -> F,
    ) -> Result<Measurement> {
        let runtime = self.runtime.as_ref().expect("it is not being dropped").handle();
        let (mut opens, mut workers) = (JoinSet::new(), JoinSet::new());
        for index in 0..worker_count {
            let options = self.open_options.clone().name(format!("{name}-{index}"));
            opens.spawn_on(open_worker_process(options), runtime);
        }
        let processes = opens.join_all().await;
        let origin = Instant::now() + warmup;
        let mut sum = Measurement::new(seconds as usize, 1);
        for (process, index) in processes.into_iter().zip(0..) {
            let run = work(Worker {
                process: process?,
                index,
                ledger: Ledger::new(self.options.seed),
                origin,
                measurement: sum.clone(),
                long_lived_ids: std::mem::take(&mut self.long_lived_ids[index as usize]),
            });
            let finish = async move {
                let mut worker = run.await?;
                worker.process.finish().await?;
                anyhow::Ok(worker)
            };
            workers.spawn_on(finish, runtime);
        }
        while let Some(worker) = workers.join_next().await {
            let worker = worker??;
            sum.merge_measurement(&worker.measurement);
            self.ledger.merge_ledger(&worker.ledger);
            self.long_lived_ids[worker.index as usize] = worker.long_lived_ids;
        }
        Ok(sum)
    }
}

/// Opens a process, and makes a call for each tag, so that it is connected when a phase starts.
async fn open_worker_process(options: OpenOptions) -> Result<AsyncProcess> {
    let mut process = options.open_async().await?;
    for key in 0..TAGS.len() as i64 {
        process.try_read(&Selector::Key(key).to_template()).await?;
    }
    Ok(process)
}
