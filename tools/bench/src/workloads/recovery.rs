//! The workloads that kill workers and time their recovery.
//!
//! Each worker is an operating system process under an agent. A recovery ends when the worker
//! has completed a new operation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use clap::value_parser;
use tuplelog_local::{CoreAssignment, LocalOptions, Signal};
use tuplelog_protocol::job::StandbyMode;

use super::cluster_monitor::ClusterMonitor;
use super::phases::{WorkerMachines, add_phase_table, add_recovery_table};
use super::rack::{Rack, choose_rack, get_unix_seconds};
use crate::channel::Recovery;
use crate::driver::{Bench, Results, Run};
use crate::history::record_kill;
use crate::measurement::ALL_SECONDS;
use crate::options::{CommonOptions, KeyOptions};
use crate::plan::{CheckpointPolicy, Group, Schedule};
use crate::processor_time::{JobProcesses, ProcessorUsage};
use crate::report::Report;
use crate::timeline::Phase;

/// The rate of one process when 6,400 share 300,000 operations per second.
const DEFAULT_PROCESS_RATE: f64 = 300_000.0 / 6400.0;
/// The throughput of the survivors is compared over this long after the fault.
const SURVIVOR_SECONDS: usize = 10;

/// The options of the workloads that run a job under agents.
#[derive(Clone, Debug, clap::Args)]
pub struct JobOptions {
    #[command(flatten)]
    keys: KeyOptions,
    /// The number of racks of the local cluster [default: one per server]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(3..=1024))]
    racks: Option<u32>,
    /// The most workers that each agent of the local cluster starts with
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    processes_per_agent: u32,
    /// Make the workers compute-bound: each spends this long in each step, in a replay
    /// too. Without this or --rate, each worker offers 46.875 operations per second
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 0)]
    compute_milliseconds: u32,
    /// Occupy a core during that time, instead of sleeping
    #[arg(long)]
    use_processor: bool,
    /// The mode of the standbys, as in `run --standby`
    #[arg(long, value_name = "MODE", num_args = 0..=1, require_equals = true, default_missing_value = "hot")]
    pub standby: Option<StandbyMode>,
    /// The spares on each agent, as in `run --spares`
    #[arg(long, value_name = "COUNT", num_args = 0..=1, require_equals = true, default_missing_value = "1")]
    spares: Option<u32>,
    /// Make each start of a worker take this long before its open, as the imports of a program do
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "0")]
    start_seconds: Duration,
    /// Make all workers checkpoint at once, this long before the fault
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    storm_lead_seconds: Option<Duration>,
}

/// Returns agents for `process_count` workers, with enough spare slots for the loss of one rack.
pub fn plan_racks(process_count: u32, processes_per_agent: u32, rack_count: u32) -> LocalOptions {
    let agent_count = process_count.div_ceil(processes_per_agent).next_multiple_of(rack_count);
    let slot_count = process_count.div_ceil(agent_count);
    LocalOptions {
        agent_count,
        rack_count: Some(rack_count),
        slot_count,
        spare_slot_count: slot_count.div_ceil((rack_count - 1).max(1)),
        // With huge pages an agent or a worker occupies 9 MB instead of 2 MB.
        agent_environment: vec![("MIMALLOC_ALLOW_THP".into(), "0".into())],
        // With this share, the servers and 6,400 worker processes saturate together.
        core_assignment: CoreAssignment::Split { server_share: 7.0 / 16.0 },
        ..LocalOptions::default()
    }
}

impl JobOptions {
    /// Returns the agents of a local cluster.
    pub fn plan_agents(&self, common: &CommonOptions) -> LocalOptions {
        plan_racks(common.processes, self.processes_per_agent, self.racks.unwrap_or(common.servers))
    }

    /// Returns the workers of the job.
    pub fn create_group(&self, common: &CommonOptions) -> Group {
        let group = self.keys.create_mixed_group(common, common.processes);
        let default_rate = DEFAULT_PROCESS_RATE * f64::from(common.processes);
        let has_default_rate = common.rate.is_none() && self.compute_milliseconds == 0;
        Group {
            generator_count: common.processes,
            rate: if has_default_rate { Some(default_rate) } else { group.rate },
            compute_time: Duration::from_millis(self.compute_milliseconds.into()),
            uses_processor: self.use_processor,
            checkpoint_policy: CheckpointPolicy::InitiallyAndWhenDue,
            start_time: self.start_seconds,
            spare_count: self.spares.unwrap_or(0),
            storm_lead: self.storm_lead_seconds,
            ..group
        }
    }
}

/// The options of the workloads in which a rack fails.
#[derive(Clone, Debug, clap::Args)]
pub struct RackOptions {
    #[command(flatten)]
    pub job: JobOptions,
    /// The rack that fails. With --cluster, you kill it when the benchmark says so [default: the
    /// rack of the control leader]
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
    /// Let the rack return after this long, with its processes, instead of killing it
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    outage_seconds: Option<Duration>,
}

fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

/// A fault, and the workers that it killed or cut off.
pub struct Fault {
    instant: Instant,
    time: SystemTime,
    worker_names: BTreeSet<String>,
    rack: Option<String>,
    /// Whether the workers were only cut off, and so need not restart.
    is_outage: bool,
    /// From the start of the measured interval to the fault, on a local cluster.
    steady_usage: Option<ProcessorUsage>,
    /// Present if a rack fails.
    monitor: Option<ClusterMonitor>,
    /// Where the workers ran before the failure of a rack.
    machines: WorkerMachines,
}

impl Fault {
    fn begin(worker_names: BTreeSet<String>) -> Self {
        Self {
            instant: Instant::now(),
            time: SystemTime::now(),
            worker_names,
            rack: None,
            is_outage: false,
            steady_usage: None,
            monitor: None,
            machines: WorkerMachines::default(),
        }
    }

    /// Returns the first recovery of each killed worker, with its time from the fault.
    fn find_recoveries<'a>(&self, all: &'a [(Instant, Recovery)]) -> Vec<(Duration, &'a Recovery)> {
        let mut first = BTreeMap::new();
        for (received_at, recovery) in all {
            if *received_at >= self.instant && self.worker_names.contains(&recovery.worker_name) {
                let seconds = recovery.timeline.get_end_seconds(Phase::FirstNewCall, self.time);
                let elapsed = Duration::from_secs_f64(seconds.max(0.0));
                first.entry(&recovery.worker_name).or_insert((elapsed, recovery));
            }
        }
        first.into_values().collect()
    }

    fn is_recovered_under_load(&self, results: &Results, schedule: &Schedule) -> bool {
        let end = schedule.get_instant(schedule.seconds);
        let recoveries = self.find_recoveries(&results.recoveries);
        recoveries.iter().all(|&(elapsed, _)| self.instant + elapsed <= end)
    }

    async fn wait_for_recoveries(&self, run: &mut Run<'_>) -> Result<()> {
        if self.is_outage {
            return Ok(());
        }
        let count = self.worker_names.len();
        run.wait_for("recover", |run| {
            run.recoveries.len() >= count && self.find_recoveries(&run.recoveries).len() == count
        })
        .await
    }
}

/// Silently kills the servers, the agents and the workers of one rack.
pub async fn run_rack_failure(bench: &Bench, options: &RackOptions) -> Result<Report> {
    let mut run = prepare_job(bench, &options.job).await?;
    let (schedule, fault) = run_rack_fault(bench, &mut run, options).await?;
    let (mut report, results) = finish_job(bench, run, &schedule, &fault).await?;
    if !fault.is_recovered_under_load(&results, &schedule) {
        report.add_problem(format!(
            "the load ended {} s after the fault, before the last worker had recovered, so the \
             recovery times are too short; raise --seconds",
            schedule.seconds - schedule.disturbance_second
        ));
    }
    Ok(report)
}

/// Starts the load, and makes one rack fall silent: for good, or for the length of the outage.
pub async fn run_rack_fault(
    bench: &Bench,
    run: &mut Run<'_>,
    options: &RackOptions,
) -> Result<(Schedule, Fault)> {
    let machines = WorkerMachines::find(&bench.target).await?;
    let (rack_name, worker_names) = choose_rack(bench, options.rack.as_deref(), &machines).await?;
    let rack = Rack::find(bench.target.local.as_ref(), &rack_name)?;
    let processes = bench.target.local.as_ref().map(JobProcesses::find).transpose()?;
    let take_sample = || processes.as_ref().map(JobProcesses::take_sample).transpose();
    let schedule = run.start_load().await?;
    rack.announce_fault(
        schedule.start_time + Duration::from_secs(schedule.disturbance_second as u64),
    );
    run.wait_until(schedule.get_instant(0)).await?;
    let monitor = ClusterMonitor::start(bench.target.admin.clone(), rack_name.clone());
    let first_sample = take_sample()?;
    run.wait_until(schedule.get_instant(schedule.disturbance_second)).await?;
    let samples = first_sample.zip(take_sample()?);
    let fault = Fault {
        steady_usage: samples.map(|(first, last)| ProcessorUsage::between(&first, &last)),
        rack: Some(rack_name.clone()),
        is_outage: options.outage_seconds.is_some(),
        monitor: Some(monitor),
        machines,
        ..Fault::begin(worker_names)
    };
    rack.pause_processes()?;
    if let Some(outage) = options.outage_seconds {
        run.wait_until(fault.instant + outage).await?;
        rack.resume_processes()?;
    } else {
        fault.wait_for_recoveries(run).await?;
        run.wait_until(schedule.get_instant(schedule.seconds)).await?;
        rack.kill_processes()?;
    }
    Ok((schedule, fault))
}

/// Kills one worker with SIGKILL.
pub async fn run_worker_kill(bench: &Bench, options: &JobOptions) -> Result<Report> {
    let cluster = bench.target.open_local_cluster()?;
    let mut run = prepare_job(bench, options).await?;
    let worker = cluster.list_all_workers()?.pop().context("no worker is running")?;
    let schedule = run.start_load().await?;
    run.wait_until(schedule.get_instant(schedule.disturbance_second)).await?;
    let fault = Fault::begin([worker.name].into());
    worker.handle.send_signal(Signal::KILL);
    Ok(finish_job(bench, run, &schedule, &fault).await?.0)
}

/// Stops every node and worker, and starts the nodes again. The recovery counts from that start.
pub async fn run_restart(bench: &Bench, options: &JobOptions) -> Result<Report> {
    let mut cluster = bench.target.open_local_cluster()?;
    let mut run = prepare_job(bench, options).await?;
    let worker_names = cluster.list_all_workers()?.into_iter().map(|worker| worker.name).collect();
    let schedule = run.start_load().await?;
    run.wait_until(schedule.get_instant(schedule.disturbance_second)).await?;
    let stopped_at = Instant::now();
    cluster.stop()?;
    let fault = Fault::begin(worker_names);
    cluster.start_stopped_nodes()?;
    let start_seconds = fault.instant.elapsed().as_secs_f64();
    let (mut report, _) = finish_job(bench, run, &schedule, &fault).await?;
    report.add_detail("cluster_stop_seconds", (fault.instant - stopped_at).as_secs_f64());
    report.add_detail("cluster_start_seconds", start_seconds);
    Ok(report)
}

/// Starts the workers without their load. The victims are looked up before the load starts, because
/// on a saturated machine that can take longer than the run, and a finished worker never recovers.
async fn prepare_job<'a>(bench: &'a Bench, options: &JobOptions) -> Result<Run<'a>> {
    Run::prepare(bench, vec![options.create_group(&bench.options)]).await
}

/// Waits for the recoveries and for the end of the run, and reports them.
pub async fn finish_job(
    bench: &Bench,
    mut run: Run<'_>,
    schedule: &Schedule,
    fault: &Fault,
) -> Result<(Report, Results)> {
    fault.wait_for_recoveries(&mut run).await?;
    if let Some(directory) = &bench.options.history_dir {
        record_kill(directory, fault.time, &fault.worker_names)?;
    }
    let (start_time, starts) = (run.start_time, run.ready.clone());
    let results = run.finish(schedule).await?;
    let mut report = results.create_report();
    let recoveries =
        fault.find_recoveries(&results.recoveries).into_iter().map(|(_, recovery)| recovery);
    add_recovery_table(&mut report, &bench.target, fault.time, recoveries).await?;
    if let Some(monitor) = &fault.monitor {
        let repairs = monitor.add_details(&mut report);
        let repairs = repairs.iter().map(|(shard, timeline)| (shard.as_str(), timeline));
        add_phase_table(&mut report, "repair", fault.time, repairs);
        add_phase_table(&mut report, "start", start_time, fault.machines.locate(starts.values()));
        let end_time = schedule.start_time + Duration::from_secs(schedule.seconds as u64);
        let ends = results.iter_end_timelines();
        let ends = ends.filter(|(name, _)| !fault.worker_names.contains(name));
        add_phase_table(&mut report, "end", end_time, fault.machines.locate(ends));
    }
    let mut restarted = bench.target.list_processes().await?;
    restarted.retain(|process| process.incarnation.0 > 1);
    let restarted_count = restarted.len();
    report.add_detail("restarted_process_count", restarted_count);
    let twice_restarted = restarted.iter().filter(|process| process.incarnation.0 > 2);
    report.add_detail("twice_restarted_process_count", twice_restarted.count());
    restarted.retain(|process| !fault.worker_names.contains(&process.name));
    report.add_detail("restarted_survivor_count", restarted.len());
    report.add_detail("killed_process_count", fault.worker_names.len());
    report.add_detail("kill_unix_seconds", get_unix_seconds(fault.time));
    add_recovery_details(&mut report, fault, &results, schedule);
    add_survivor_details(&mut report, &results, schedule);
    if let Some(usage) = &fault.steady_usage {
        // What a restarted worker did before the fault is lost, so it counts as a mean survivor.
        let survivors = results.merge_measurements(|_, is_restarted| !is_restarted);
        let process_count = results.get_step_counts().count();
        let survivor_share = (process_count - restarted_count) as f64 / process_count as f64;
        let call_rate = survivors.compute_rate(0..schedule.disturbance_second) / survivor_share;
        usage.add_details(&mut report, call_rate);
    }
    if let Some(rack) = &fault.rack {
        report.add_detail("rack", rack);
    }
    Ok((report, results))
}

fn add_recovery_details(
    report: &mut Report,
    fault: &Fault,
    results: &Results,
    schedule: &Schedule,
) {
    let recoveries = fault.find_recoveries(&results.recoveries);
    let get_seconds = |later: SystemTime, earlier| {
        later.duration_since(earlier).unwrap_or_default().as_secs_f64()
    };
    let mut add_figure = |name, get_value: &dyn Fn(Duration, &Recovery) -> f64| {
        let values = recoveries.iter().map(|&(elapsed, recovery)| get_value(elapsed, recovery));
        let mut values: Vec<f64> = values.collect();
        values.sort_by(f64::total_cmp);
        let median = values.get(values.len() / 2).unwrap_or(&0.0);
        report.add_detail(&format!("{name}_seconds_median"), median);
        report.add_detail(&format!("{name}_seconds_max"), values.last().unwrap_or(&0.0));
    };
    add_figure("recovery", &|elapsed, _| elapsed.as_secs_f64());
    add_figure("recovery_overhead", &|elapsed, recovery| {
        elapsed.saturating_sub(recovery.recomputation_time).as_secs_f64()
    });
    for (name, phase) in [("process_start", Phase::ProcessStart), ("replay_start", Phase::Open)] {
        add_figure(name, &|_, recovery| recovery.timeline.get_end_seconds(phase, fault.time));
    }
    let get_scheduling =
        |recovery: &Recovery| recovery.timeline.get_scheduling(Phase::FirstNewCall);
    add_figure("replay", &|_, recovery| recovery.replay_time.as_secs_f64());
    add_figure("recovery_cpu", &|_, recovery| {
        get_scheduling(recovery).processor_time.as_secs_f64()
    });
    add_figure("run_queue_delay", &|_, recovery| {
        get_scheduling(recovery).run_queue_delay.as_secs_f64()
    });
    add_figure("checkpoint_age", &|_, recovery| {
        recovery.checkpoint.map_or(0.0, |(time, _)| get_seconds(fault.time, time))
    });

    report.add_detail("recovered_under_load", fault.is_recovered_under_load(results, schedule));
    let recoveries = recoveries.iter().map(|&(_, recovery)| recovery);
    let checkpoint_lengths = recoveries.clone().filter_map(|r| Some(r.checkpoint?.1));
    report.add_detail("checkpoint_bytes_max", checkpoint_lengths.max());
    let call_count: u64 = recoveries.clone().map(|r| r.replayed_call_count).sum();
    let byte_count: u64 = recoveries.clone().map(|r| r.replayed_bytes).sum();
    let replay_times = recoveries.map(|r| r.replay_time.saturating_sub(r.recomputation_time));
    let replay_seconds = replay_times.sum::<Duration>().as_secs_f64();
    report.add_detail("replayed_call_count", call_count);
    report.add_detail("replayed_bytes", byte_count);
    report.add_detail("replay_calls_per_second", call_count as f64 / replay_seconds);
    report.add_detail("replay_bytes_per_second", byte_count as f64 / replay_seconds);
}

fn add_survivor_details(report: &mut Report, results: &Results, schedule: &Schedule) {
    let survivors = results.merge_measurements(|_, is_restarted| !is_restarted);
    if survivors.operation_counts.is_empty() {
        return;
    }
    let fault_second = schedule.disturbance_second;
    let compute_ratio =
        |end| survivors.compute_rate(fault_second..end) / survivors.compute_rate(0..fault_second);
    report.add_detail("survivor_throughput_ratio", compute_ratio(fault_second + SURVIVOR_SECONDS));
    report.add_detail("survivor_throughput_ratio_to_end", compute_ratio(ALL_SECONDS.end));
    report.add_detail("survivor_stall_seconds_max", survivors.longest_call.as_secs_f64());
    report.add_detail("survivor_ops_by_second", &survivors.operation_counts);
    report.add_detail("survivor_longest_call_ms_by_second", &survivors.longest_calls_ms);
    report.add_detail("steady_call_mean_ms", survivors.steady_durations.get_mean_ms());
    for (name, quantile) in [("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1.0)] {
        let duration_ms = survivors.steady_durations.get_quantile_ms(quantile);
        report.add_detail(&format!("steady_call_{name}_ms"), duration_ms);
    }
}
