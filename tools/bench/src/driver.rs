//! Runs groups of workers through one measured interval, and verifies what they did.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::channel::{Channel, Event, GeneratorId, Recovery, Summary, WorkerTimeline};
use crate::data::{Ledger, Selector, TAGS};
use crate::history::RecordedProcess;
use crate::launch::Generators;
use crate::measurement::Measurement;
use crate::options::CommonOptions;
use crate::plan::{CheckpointPolicy, Group, Schedule};
use crate::report::Report;
use crate::target::Target;
use crate::usage::measure_servers;

/// The run fails if the driver waits this long for the generators without any event.
const EVENT_TIMEOUT: Duration = Duration::from_secs(600);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const LATEST_STORM_SECOND: usize = 10;
const DRAIN_BATCH_LENGTH: usize = 1024;
/// The key of the rate at which the servers of a local cluster write to the disk.
pub const WRITE_RATE_KEY: &str = "server_written_bytes_per_second";

/// The measurements by the number of the group, and by whether the generator was restarted.
type MeasurementSums = BTreeMap<(u32, bool), Measurement>;

/// The cluster, the space and the options of one benchmark.
pub struct Bench {
    pub(crate) target: Target,
    pub(crate) options: CommonOptions,
    /// Whether the generators run as a job.
    pub(crate) uses_agents: bool,
    pub(crate) standby_mode: tuplelog_protocol::job::StandbyMode,
}

impl Bench {
    /// Removes the cluster if it was started for the benchmark, and otherwise the space and its job.
    pub async fn clean_up(self) {
        if self.target.local.is_none()
            && let Err(error) = self.target.admin.delete_space(self.target.space.id).await
        {
            tracing::warn!("cannot delete the space {:?}: {error}", self.target.space.name);
        }
    }
}

/// A run in progress.
pub struct Run<'a> {
    bench: &'a Bench,
    groups: Vec<Group>,
    generators: Generators,
    events: mpsc::UnboundedReceiver<Result<(Instant, Event)>>,
    /// Holds the task that receives the events, and aborts it when the run is dropped.
    receiver_task: JoinSet<()>,
    /// When the generators were started.
    pub start_time: SystemTime,
    /// The first start of each generator that is ready.
    pub ready: BTreeMap<GeneratorId, WorkerTimeline>,
    summaries: BTreeMap<GeneratorId, Summary>,
    measurements: MeasurementSums,
    /// Every recovery so far, with the time at which the driver heard of it.
    pub recoveries: Vec<(Instant, Recovery)>,
}

impl<'a> Run<'a> {
    /// Starts the generators of `groups`, and returns when they are ready for the schedule.
    pub async fn prepare(bench: &'a Bench, mut groups: Vec<Group>) -> Result<Self> {
        groups.retain(|group| group.worker_count > 0);
        groups.iter_mut().zip(0..).for_each(|(group, number)| group.number = number);
        let (sender, events) = mpsc::unbounded_channel();
        let mut receiver_task = JoinSet::new();
        let channel = Channel::open(&bench.target.open_options()).await?;
        receiver_task.spawn(receive_events(
            channel,
            groups.iter().map(|group| group.generator_count as usize).sum(),
            sender,
        ));
        let start_time = SystemTime::now();
        let generators = Generators::start(bench, &groups).await?;
        let mut run = Self {
            bench,
            groups,
            generators,
            events,
            receiver_task,
            start_time,
            ready: BTreeMap::new(),
            summaries: BTreeMap::new(),
            measurements: BTreeMap::new(),
            recoveries: Vec::new(),
        };
        run.wait_for("start", |run| run.ready.len() == run.count_generators()).await?;
        Ok(run)
    }

    /// Starts the warm-up. The disturbance, if the workload has one, is by default in the middle of
    /// the measured interval. A storm takes most of a long run, so it may start earlier.
    pub async fn start_load(&self) -> Result<Schedule> {
        let mut channel = Channel::open(&self.bench.target.open_options()).await?;
        let seconds = self.bench.options.seconds as usize;
        let has_storm =
            self.groups.iter().any(|group| group.checkpoint_policy == CheckpointPolicy::Storm);
        let latest_second = if has_storm { LATEST_STORM_SECOND } else { seconds };
        let now = SystemTime::now();
        let start_time = match self.bench.options.start_unix_seconds {
            Some(seconds) => SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()),
            None => now + self.bench.options.get_warmup(),
        };
        ensure!(start_time >= now, "--start-unix-seconds passed before the workers were ready");
        let schedule = Schedule {
            start_time,
            seconds,
            disturbance_second: (self.bench.options.fault_second)
                .map_or(latest_second.min(seconds / 2), |second| second as usize),
            has_histogram_per_second: has_storm,
        };
        channel.publish_schedule(&schedule).await?;
        channel.close().await?;
        Ok(schedule)
    }

    /// Handles events until `deadline`.
    pub async fn wait_until(&mut self, deadline: Instant) -> Result<()> {
        while self.handle_event(deadline).await? {}
        Ok(())
    }

    /// Handles events until `is_done`. `action` names what the generators should do.
    pub async fn wait_for(&mut self, action: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let mut last_event_at = Instant::now();
        while !is_done(self) {
            if self.handle_event(Instant::now() + HEALTH_CHECK_INTERVAL).await? {
                last_event_at = Instant::now();
                continue;
            }
            self.generators.check_health(&self.bench.target).await?;
            let is_in_time = last_event_at.elapsed() < EVENT_TIMEOUT;
            ensure!(is_in_time, "the workers did not {action} within {EVENT_TIMEOUT:?}");
        }
        Ok(())
    }

    /// Waits for the workers to finish, and for the channels to close. The last event of a channel
    /// arrives before its `finish` commits, and a process that is dropped sooner keeps its rows.
    pub async fn wait_for_workers(&mut self, schedule: &Schedule) -> Result<()> {
        self.wait_until(schedule.get_instant(schedule.seconds)).await?;
        self.wait_for("finish", |run| run.summaries.len() == run.count_generators()).await?;
        let close_channels = async {
            self.receiver_task.join_next().await;
            self.generators.wait_for_children().await
        };
        let result = tokio::time::timeout(EVENT_TIMEOUT, close_channels).await;
        result.map_err(|_| anyhow!("the channels did not close within {EVENT_TIMEOUT:?}"))?
    }

    /// Waits for the workers to finish, and takes the items that remain.
    pub async fn finish(mut self, schedule: &Schedule) -> Result<Results> {
        self.wait_for_workers(schedule).await?;
        let bench = self.bench;
        let mut results = self.into_results();
        results.remaining_count = drain_items(bench, &mut results.ledger).await?;
        Ok(results)
    }

    /// Returns what the finished workers did. The items that remain are missing from its ledger.
    pub fn into_results(self) -> Results {
        let mut ledger = Ledger::new(self.bench.options.seed);
        self.summaries.values().for_each(|summary| ledger.merge_ledger(&summary.ledger));
        let Self { groups, summaries, measurements, recoveries, .. } = self;
        Results {
            groups,
            summaries,
            measurements,
            recoveries,
            ledger,
            remaining_count: 0,
            costs: BTreeMap::new(),
        }
    }

    /// Returns the cumulative counters whose rates are costs, as far as this machine has them.
    fn read_cost_counters(&self) -> Result<BTreeMap<&'static str, f64>> {
        let mut counters = BTreeMap::new();
        if let Some(cpu_seconds) = self.generators.measure_cpu_seconds()? {
            counters.insert("generator_cpu_cores", cpu_seconds);
        }
        if let Some(cluster) = &self.bench.target.local {
            let usage = measure_servers(cluster)?;
            counters.insert("server_cpu_cores", usage.cpu_seconds);
            counters.insert(WRITE_RATE_KEY, usage.written_bytes as f64);
        }
        Ok(counters)
    }

    fn count_generators(&self) -> usize {
        self.groups.iter().map(|group| group.generator_count as usize).sum()
    }

    /// Moves the measurement into a sum at once, because a histogram for each second of each of
    /// 6,400 generators takes tens of gigabytes.
    fn add_summary(&mut self, id: GeneratorId, mut summary: Summary) {
        let Entry::Vacant(entry) = self.summaries.entry(id) else { return };
        let total = self.measurements.entry((id.0, summary.is_restarted)).or_default();
        total.merge_measurement(&std::mem::take(&mut summary.measurement));
        entry.insert(summary);
    }

    /// Handles the next event. Returns false if none arrives before `deadline`.
    async fn handle_event(&mut self, deadline: Instant) -> Result<bool> {
        let event = tokio::select! {
            Some(event) = self.events.recv() => event,
            () = tokio::time::sleep_until(deadline.into()) => return Ok(false),
        };
        match event? {
            (_, Event::Ready(id, start)) => drop(self.ready.entry(id).or_insert(start)),
            (received_at, Event::Recovered(recovery)) => {
                self.recoveries.push((received_at, recovery));
            }
            (_, Event::Finished(id, summary)) => self.add_summary(id, *summary),
            (_, Event::Failed(cause)) => bail!("{}", cause.escape_debug()),
        }
        Ok(true)
    }
}

/// Runs as a task of its own, so that the times stay exact while the driver blocks in a fault.
async fn receive_events(
    mut channel: Channel,
    generator_count: usize,
    sender: mpsc::UnboundedSender<Result<(Instant, Event)>>,
) {
    let forward_events = async {
        let mut finished_count = 0;
        while finished_count < generator_count {
            for event in channel.receive_events().await? {
                finished_count += usize::from(matches!(event, Event::Finished(..)));
                let _ = sender.send(Ok((Instant::now(), event)));
            }
        }
        channel.close().await
    };
    if let Err(error) = forward_events.await {
        let _ = sender.send(Err(error));
    }
}

/// Takes every item in the space into `ledger`, and returns their number.
async fn drain_items(bench: &Bench, ledger: &mut Ledger) -> Result<u64> {
    let history_directory = bench.options.history_dir.as_deref();
    let mut process =
        RecordedProcess::open(&bench.target.open_options(), Some("drain"), history_directory)
            .await?;
    let mut item_count = 0;
    for selector in (0..TAGS.len() as i64).map(Selector::TagOf) {
        while process.try_read(selector).await?.is_some() {
            for item in process.take_many(selector, DRAIN_BATCH_LENGTH).await? {
                ledger.check_taken(selector, &item)?;
                item_count += 1;
            }
            if process.is_checkpoint_due() {
                process.checkpoint(Vec::new().into()).await?;
            }
        }
    }
    process.finish().await?;
    Ok(item_count)
}

/// What the workers of a finished run did.
pub struct Results {
    groups: Vec<Group>,
    summaries: BTreeMap<GeneratorId, Summary>,
    measurements: MeasurementSums,
    pub recoveries: Vec<(Instant, Recovery)>,
    ledger: Ledger,
    remaining_count: u64,
    /// What the measured interval cost, as keys of the report with their values.
    pub costs: BTreeMap<&'static str, f64>,
}

impl Results {
    /// Returns the sum over the generators that `is_selected` accepts, given their group and
    /// whether they were restarted.
    pub fn merge_measurements(&self, is_selected: impl Fn(&Group, bool) -> bool) -> Measurement {
        let mut total = Measurement::default();
        for (&(group_number, is_restarted), measurement) in &self.measurements {
            if is_selected(&self.groups[group_number as usize], is_restarted) {
                total.merge_measurement(measurement);
            }
        }
        total
    }

    /// Iterates over the number of steps of each worker, warm-up included.
    pub fn get_step_counts(&self) -> impl Iterator<Item = u64> + Clone {
        self.summaries.values().flat_map(|summary| summary.step_counts.iter().copied())
    }

    /// Iterates over the end of each generator.
    pub fn iter_end_timelines(&self) -> impl Iterator<Item = &WorkerTimeline> {
        self.summaries.values().map(|summary| &summary.end)
    }

    /// Returns the report of all workers.
    pub fn create_report(&self) -> Report {
        self.create_report_of(&self.merge_measurements(|_, _| true))
    }

    /// Returns the report of `measurement`, with the checks of the whole run.
    pub fn create_report_of(&self, measurement: &Measurement) -> Report {
        let mut report = Report::new(measurement);
        if let Err(error) = self.ledger.check_balance() {
            report.add_problem(error);
        }
        // Each step puts as many items as it takes.
        let expected_count: u64 = self.groups.iter().map(|g| u64::from(g.initial_item_count)).sum();
        if self.remaining_count != expected_count {
            let count = self.remaining_count;
            report.add_problem(format!("{count} items remained; expected {expected_count}"));
        }
        self.costs.iter().for_each(|(key, value)| report.add_detail(key, value));
        report.add_detail("process_count", self.get_step_counts().count());
        report.add_detail("verified_tuple_count", self.ledger.get_put_count());
        report
    }
}

/// Runs `groups` without any disturbance, and measures what that costs.
pub async fn run_groups(bench: &Bench, groups: Vec<Group>) -> Result<Results> {
    let mut run = Run::prepare(bench, groups).await?;
    let schedule = run.start_load().await?;
    run.wait_until(schedule.get_instant(0)).await?;
    let initial_counters = run.read_cost_counters()?;
    run.wait_until(schedule.get_instant(schedule.seconds)).await?;
    let mut costs = run.read_cost_counters()?;
    for (key, counter) in &mut costs {
        *counter = (*counter - initial_counters[key]) / schedule.seconds as f64;
    }
    Ok(Results { costs, ..run.finish(&schedule).await? })
}
