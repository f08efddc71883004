//! One logical process of a workload.
//!
//! Its calls are a function of the seed, its index and its step, so a restarted worker replays. It
//! stops by the clock, but never during a replay, and then takes only its backlog.

use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tokio::sync::mpsc::UnboundedSender;
use tuplelog::{Bytes, OpenMode, OpenOptions, Tuple};

use super::backlog::{put_backlog, take_backlog};
use super::checkpoint::{State, decode_checkpoint, generate_checkpoint};
use super::meter::{CallPacer, Interval, Meter, Replay, Transfer};
use super::timer::{Timer, consume_processor_time};
use crate::channel::{Recovery, WorkerTimeline};
use crate::data::{self, Ledger, Selector, TAGS};
use crate::history::RecordedProcess;
use crate::plan::{CheckpointPolicy, Group, Pattern, Shape};
use crate::timeline::{Phase, Timeline};

const INITIAL_BATCH_LENGTH: usize = 256;
/// How long after the interval paced workers exit, and after a recovery a worker reports that. Thousands of exits
/// and reports at once would delay the calls of the others, which would count as a stall or a slow recovery.
pub const REPORT_DELAY: Duration = Duration::from_secs(1);
/// Each group has this many keys of its own.
const GROUP_KEY_COUNT: i64 = 1 << 32;
/// The number of keys over which a bag spreads its tasks.
const BAG_KEY_COUNT: i64 = 1 << 20;

/// What the workers of one generator share.
pub struct Setup {
    pub group: Group,
    /// Names the cluster and the space.
    pub options: OpenOptions,
    /// The checkpoint that every worker writes in a storm. They share one, so that the generator
    /// does not spend the storm filling memory.
    pub storm_checkpoint: Option<Bytes>,
}

/// A worker that is open and has not started its steps.
pub struct OpenWorker {
    setup: Rc<Setup>,
    index: u32,
    process: RecordedProcess,
    state: State,
    recovery: Option<Recovery>,
    start_timeline: Timeline,
}

impl OpenWorker {
    /// Opens the worker with `index`, or else the one of its rank, and restores its state or puts its initial items.
    pub async fn open(setup: Rc<Setup>, index: Option<u32>) -> Result<Self> {
        let name = index.map(|index| setup.group.get_worker_name(index));
        let mut timeline = Timeline::default();
        timeline.end_phase(Phase::ProcessStart);
        let history_directory = setup.group.history_directory.as_deref();
        let process =
            RecordedProcess::open(&setup.options, name.as_deref(), history_directory).await?;
        let statistics = process.recovery_statistics();
        let (now, time) = (Instant::now(), SystemTime::now());
        for (phase, instant) in [
            (Phase::Claim, statistics.claimed_at),
            (Phase::Restore, statistics.checkpoint_received_at),
            (Phase::Fences, statistics.log_gathered_at),
        ] {
            let instant = instant.context("the open has skipped a phase")?;
            timeline.set_end_time(phase, time - (now - instant));
        }
        timeline.end_phase(Phase::Open);
        let index = index.or(process.rank()).context("the worker has no rank")?;
        let worker_name = process.name().to_owned();
        let mut recovery = Recovery {
            worker_name,
            timeline: timeline.clone(),
            checkpoint: None,
            replayed_call_count: 0,
            replayed_bytes: 0,
            replay_time: Duration::ZERO,
            recomputation_time: Duration::ZERO,
        };
        let mut state =
            State { step: 0, ledger: Ledger::new(setup.group.seed), taken_batch_count: None };
        if let Some(checkpoint) = process.restored_checkpoint() {
            let time;
            (state, time) = decode_checkpoint(checkpoint)?;
            recovery.checkpoint = Some((time, checkpoint.len()));
        }
        let is_restored = recovery.checkpoint.is_some();
        let recovery = (process.incarnation().0 > 1).then_some(recovery);
        let mut worker = Self { setup, index, process, state, recovery, start_timeline: timeline };
        if !is_restored {
            worker.prepare_space().await?;
            worker.start_timeline.end_phase(Phase::Preparation);
        }
        Ok(worker)
    }

    pub fn get_index(&self) -> u32 {
        self.index
    }

    pub fn get_start_timeline(&self) -> WorkerTimeline {
        (self.process.name().to_owned(), self.start_timeline.clone())
    }

    /// Returns whether an earlier incarnation has run.
    pub fn is_restarted(&self) -> bool {
        self.recovery.is_some()
    }

    async fn prepare_space(&mut self) -> Result<()> {
        let group = &self.setup.group;
        let mut rng = Rng::with_seed(data::hash_values(group.seed, [0, self.index.into(), 0]));
        let mut ids = (self.index..group.initial_item_count).step_by(group.worker_count as usize);
        while ids.len() > 0 {
            let items = ids.by_ref().take(INITIAL_BATCH_LENGTH).map(i64::from).map(|id| {
                let key = if group.pattern == Pattern::Bag { id * TAGS.len() as i64 } else { id };
                self.state.ledger.create_item(key, id, group.sizes.draw_length(&mut rng))
            });
            self.process.put_many(items.collect()).await?;
        }
        put_backlog(group, self.index, &mut self.process, &mut self.state).await?;
        if group.checkpoint_policy == CheckpointPolicy::InitiallyAndWhenDue {
            let buffer = self.process.create_checkpoint_buffer();
            let checkpoint = generate_checkpoint(self.state, group.checkpoint_bytes, buffer)?;
            self.process.checkpoint_and_wait(checkpoint).await?;
        }
        Ok(())
    }

    /// Runs steps until the end of `interval`, and returns the final state and the timeline of the
    /// end. If the worker was restarted, it sends its recovery to `sender`.
    pub async fn run_steps(
        self,
        interval: Rc<Interval>,
        sender: UnboundedSender<Recovery>,
    ) -> Result<(State, WorkerTimeline)> {
        let Self { setup, index, process, state, recovery, .. } = self;
        let pacer = setup.group.rate.map(|rate| {
            let period = Duration::from_secs_f64(f64::from(setup.group.worker_count) / rate);
            let phase = Group::compute_phase(index, period);
            let next_start = recovery.is_none().then(|| Instant::now() + phase);
            Timer::new(&setup.group).map(|timer| CallPacer { period, next_start, timer })
        });
        let storm_lead = setup.group.storm_lead.filter(|_| recovery.is_none());
        // The sender is dropped here or after the recovery, which lets the generator close its channel.
        let replay = recovery.map(|recovery| Replay { recovery, sender });
        let meter = Meter::new(interval, pacer.transpose()?, replay);
        let name = setup.group.get_worker_name(index);
        let rng = Rng::with_seed(0);
        let worker = Worker {
            setup,
            index,
            process,
            state,
            meter,
            rng,
            has_joined_storm: false,
            storm_lead,
        };
        worker.run_to_end().await.with_context(|| format!("{name} failed"))
    }
}

/// A worker that is making its steps.
pub(super) struct Worker {
    pub setup: Rc<Setup>,
    pub index: u32,
    pub process: RecordedProcess,
    pub state: State,
    pub meter: Meter,
    /// Seeded anew in each step, so that checkpoints need not hold it.
    pub rng: Rng,
    has_joined_storm: bool,
    /// `None` once the worker has saved that checkpoint, and after a restart.
    storm_lead: Option<Duration>,
}

impl Worker {
    async fn run_to_end(mut self) -> Result<(State, WorkerTimeline)> {
        if self.setup.group.pattern == Pattern::Ensemble {
            self.run_ensemble_steps().await?;
        } else if self.state.taken_batch_count.is_none() {
            self.run_independent_steps().await?;
        }
        let mut timeline = Timeline::default();
        timeline.end_phase(Phase::LastStep);
        if self.setup.group.has_process_per_worker()
            && self.setup.group.rate.is_some()
            && let Some(end) = self.meter.interval.get_end()
        {
            tokio::time::sleep_until((end + REPORT_DELAY).into()).await;
        }
        // Reading back the checkpoints of a sample keeps the end of the run short.
        if self.has_joined_storm && self.index.is_multiple_of(64) {
            self.check_storm_checkpoint().await?;
        }
        take_backlog(&self.setup.group, self.index, &mut self.process, &mut self.state).await?;
        timeline.end_phase(Phase::Backlog);
        self.process.finish().await?;
        timeline.end_phase(Phase::Finish);
        Ok((self.state, (self.process.name().to_owned(), timeline)))
    }

    async fn run_independent_steps(&mut self) -> Result<()> {
        while self.meter.is_recovering() || !self.meter.interval.has_ended() {
            self.seed_step();
            if !self.setup.group.compute_time.is_zero() {
                self.simulate_computation(Instant::now()).await;
            }
            self.run_step().await?;
            self.state.step += 1;
            self.checkpoint_if_due().await?;
        }
        Ok(())
    }

    /// Seeds `rng` for the next step, and returns the seed.
    pub fn seed_step(&mut self) -> u64 {
        let group = &self.setup.group;
        let position = [u64::from(group.number) + 1, self.index.into(), self.state.step];
        let seed = data::hash_values(group.seed, position);
        self.rng.seed(seed);
        seed
    }

    /// Stands for the rest of the computation that began at `started_at`. By default it sleeps, so
    /// that a machine with a few cores can run thousands of workers as if each had a core.
    pub async fn simulate_computation(&mut self, started_at: Instant) {
        let remaining_time = self.setup.group.compute_time.saturating_sub(started_at.elapsed());
        if self.setup.group.uses_processor {
            consume_processor_time(remaining_time).await;
        } else {
            tokio::time::sleep(remaining_time).await;
        }
        if self.process.is_replaying() {
            self.meter.record_recomputation(started_at.elapsed());
        }
    }

    async fn run_step(&mut self) -> Result<()> {
        let first_key = i64::from(self.setup.group.number) * GROUP_KEY_COUNT;
        match self.setup.group.pattern {
            Pattern::PutTake { batch_length, key_count } => {
                let key = first_key + i64::from(self.index % key_count);
                self.put_items(key, batch_length as usize).await?;
                self.take_items(Selector::Key(key), batch_length as usize).await
            }
            Pattern::Mixed { key_count, distribution } => {
                let key = distribution.draw_key(&mut self.rng, key_count);
                self.put_items(key, 1).await?;
                self.read_item(Selector::Key(key)).await?;
                self.take_items(Selector::Key(key), 1).await
            }
            Pattern::Bag => {
                self.take_items(Selector::TagOf(0), 1).await?;
                let key = self.rng.i64(0..BAG_KEY_COUNT) * TAGS.len() as i64;
                self.put_items(key, 1).await
            }
            Pattern::Lock => {
                self.take_items(Selector::Key(0), 1).await?;
                self.put_items(0, 1).await
            }
            Pattern::Ensemble => unreachable!("the members of an ensemble are not independent"),
            Pattern::Broadcast => self.read_item(Selector::Key(0)).await,
            Pattern::Churn => self.run_short_process(first_key + i64::from(self.index)).await,
            Pattern::Lookup { shape, item_count } => {
                let id = self.rng.i64(0..item_count.into());
                match shape {
                    Shape::Key => self.read_item(Selector::Key(id)).await,
                    Shape::Tag => self.read_item(Selector::TagOf(id)).await,
                    Shape::TagAndId => self.read_item(Selector::TagAndId(id)).await,
                    Shape::Id => self.read_item(Selector::Id(id)).await,
                    Shape::MissingKey => self.read_missing_item(first_key + id).await,
                }
            }
        }
    }

    fn create_item(&mut self, key: i64) -> Tuple {
        // Initial items have ids below 2^32, and a worker puts fewer than 2^36 items.
        let worker_number = i64::from(self.setup.group.number + 1) << 20 | i64::from(self.index);
        let id = worker_number << 36 | self.state.ledger.get_put_count() as i64;
        let length = self.setup.group.sizes.draw_length(&mut self.rng);
        self.state.ledger.create_item(key, id, length)
    }

    async fn put_items(&mut self, key: i64, count: usize) -> Result<()> {
        let items: Vec<Tuple> = (0..count).map(|_| self.create_item(key)).collect();
        let byte_count = items.iter().map(data::get_payload_length).sum();
        let call = self.meter.start_call(self.process.is_replaying()).await;
        self.process.put_many(items).await?;
        self.meter.complete_call(call, Transfer::Sent(count, byte_count));
        Ok(())
    }

    async fn take_items(&mut self, selector: Selector, mut count: usize) -> Result<()> {
        while count > 0 {
            let call = self.meter.start_call(self.process.is_replaying()).await;
            let items = match count {
                1 => vec![self.process.take(selector).await?],
                _ => self.process.take_many(selector, count).await?,
            };
            ensure!((1..=count).contains(&items.len()), "took {} of {count} items", items.len());
            count -= items.len();
            let byte_count = items.iter().map(data::get_payload_length).sum();
            self.meter.complete_call(call, Transfer::Received(items.len(), byte_count));
            items.iter().try_for_each(|item| self.state.ledger.check_taken(selector, item))?;
        }
        Ok(())
    }

    async fn read_item(&mut self, selector: Selector) -> Result<()> {
        let call = self.meter.start_call(self.process.is_replaying()).await;
        let item = self.process.read(selector).await?;
        self.meter.complete_call(call, Transfer::Received(1, data::get_payload_length(&item)));
        self.state.ledger.check_read(selector, &item)
    }

    async fn read_missing_item(&mut self, key: i64) -> Result<()> {
        let call = self.meter.start_call(self.process.is_replaying()).await;
        let item = self.process.try_read(Selector::Key(key)).await?;
        ensure!(item.is_none(), "a read of key {key}, which no item has, returned an item");
        self.meter.complete_call(call, Transfer::Received(1, 0));
        Ok(())
    }

    /// The whole life of the process counts as one operation.
    async fn run_short_process(&mut self, key: i64) -> Result<()> {
        let item = self.create_item(key);
        let name = format!("short-{}-{}", self.index, self.state.step);
        let call = self.meter.start_call(false).await;
        let mut process = self.setup.options.clone().name(name).open_async().await?;
        process.put(item).await?;
        let item = process.take(&Selector::Key(key).to_template()).await?;
        process.finish().await?;
        self.meter.complete_call(call, Transfer::Received(1, data::get_payload_length(&item)));
        self.state.ledger.check_taken(Selector::Key(key), &item)
    }

    /// Returns `true` once, when the storm before the fault begins.
    pub fn poll_storm_start(&mut self) -> bool {
        self.storm_lead.take_if(|lead| self.meter.interval.is_disturbance_within(*lead)).is_some()
    }

    async fn checkpoint_if_due(&mut self) -> Result<()> {
        let is_due = self.poll_storm_start() || self.process.is_checkpoint_due();
        let storm_checkpoint = self.setup.storm_checkpoint.as_ref();
        match storm_checkpoint.filter(|_| self.meter.interval.is_disturbance_within(Duration::ZERO))
        {
            Some(checkpoint) if !self.has_joined_storm || is_due => {
                self.has_joined_storm = true;
                self.process.checkpoint(checkpoint.clone()).await?;
            }
            None if is_due => {
                let padding_length =
                    storm_checkpoint.map_or(self.setup.group.checkpoint_bytes, |_| 0);
                let buffer = self.process.create_checkpoint_buffer();
                let checkpoint = generate_checkpoint(self.state, padding_length, buffer)?;
                self.process.checkpoint(checkpoint).await?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Opens the process read-only, and compares its checkpoint with the one that was written.
    async fn check_storm_checkpoint(&self) -> Result<()> {
        let name = self.setup.group.get_worker_name(self.index);
        let options = self.setup.options.clone().name(name).mode(OpenMode::ReadOnlyReplay);
        let process = options.open_async().await?;
        // A checkpoint that is still small means that the storm outlasted the run, which the driver
        // reports.
        let restored = process.restored_checkpoint();
        if restored != self.setup.storm_checkpoint.as_deref() {
            restored.map(decode_checkpoint).transpose()?;
        }
        Ok(())
    }
}
