//! `ensemble`: coupled processes, which all stand still while one of them recovers.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::recovery::{RackOptions, finish_job, run_rack_fault};
use crate::driver::{Bench, Run};
use crate::plan::{CYCLE_STEP_COUNT, CheckpointPolicy, Group, Pattern, SecondCrash};
use crate::report::Report;

/// The options of `ensemble`.
#[derive(Clone, Debug, clap::Args)]
pub struct EnsembleOptions {
    #[command(flatten)]
    pub rack: RackOptions,
    /// Inject no fault, and measure the overhead over the whole run
    #[arg(long, conflicts_with_all = ["rack", "outage_seconds"])]
    no_fault: bool,
    /// Make each replacement of a lost worker crash too, once. Times count from the first fault
    #[arg(long, value_name = "WHEN", conflicts_with_all = ["no_fault", "outage_seconds"])]
    second_crash: Option<SecondCrash>,
}

/// Runs the workload.
pub async fn run_ensemble(bench: &Bench, options: &EnsembleOptions) -> Result<Report> {
    let group = Group {
        pattern: Pattern::Ensemble,
        initial_item_count: 0,
        rate: None,
        second_crash: options.second_crash,
        checkpoint_policy: CheckpointPolicy::WhenDue,
        ..options.rack.job.create_group(&bench.options)
    };
    let ideal_cycle_time = group.compute_time * CYCLE_STEP_COUNT as u32;
    ensure!(!ideal_cycle_time.is_zero(), "--compute-milliseconds is 0; it must be at least 1");
    let mut run = Run::prepare(bench, vec![group]).await?;
    let (mut report, results, fault_offset) = if options.no_fault {
        let schedule = run.start_load().await?;
        let results = run.finish(&schedule).await?;
        (results.create_report(), results, Duration::MAX)
    } else {
        let (schedule, fault) = run_rack_fault(bench, &mut run, &options.rack).await?;
        let (report, results) = finish_job(bench, run, &schedule, &fault).await?;
        (report, results, Duration::from_secs(schedule.disturbance_second as u64))
    };
    let cycle_ends = results.merge_measurements(|_, is_restarted| !is_restarted).cycle_ends;
    let Some(progress) = Progress::measure(&cycle_ends, fault_offset) else {
        report.add_problem("fewer than two global sums preceded the fault; raise --seconds");
        return Ok(report);
    };
    let cycle_seconds = progress.cycle_time.as_secs_f64();
    report.add_detail("step_ms", cycle_seconds * 1000.0 / CYCLE_STEP_COUNT as f64);
    report.add_detail("overhead_ratio", cycle_seconds / ideal_cycle_time.as_secs_f64() - 1.0);
    report.add_detail("time_lost_seconds", progress.lost_seconds);
    let end_seconds: Vec<_> = cycle_ends.iter().map(Duration::as_secs_f64).collect();
    report.add_detail("global_sum_seconds", end_seconds);
    Ok(report)
}

/// The speed of an ensemble before a fault, and what the fault cost.
#[derive(Debug, PartialEq)]
struct Progress {
    /// The mean time between two global sums before the fault.
    cycle_time: Duration,
    /// How much later the last sum ended than it would have at that speed.
    lost_seconds: f64,
}

impl Progress {
    /// Returns `None` if fewer than two of `cycle_ends` precede `fault_offset`.
    fn measure(cycle_ends: &[Duration], fault_offset: Duration) -> Option<Self> {
        let (before, after) =
            cycle_ends.split_at(cycle_ends.partition_point(|&end| end < fault_offset));
        let [first, .., last] = *before else { return None };
        let cycle_time = (last - first) / (before.len() as u32 - 1);
        let expected_end = last + cycle_time * after.len() as u32;
        let lost_seconds = cycle_ends.last()?.as_secs_f64() - expected_end.as_secs_f64();
        Some(Self { cycle_time, lost_seconds })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_time_includes_the_stall_and_slower_cycles_after_it() {
        let cycle_ends = [1, 3, 5, 17, 20, 22].map(Duration::from_secs);
        let progress = Progress::measure(&cycle_ends, Duration::from_secs(6));
        let expected = Progress { cycle_time: Duration::from_secs(2), lost_seconds: 11.0 };
        assert_eq!(progress, Some(expected));
        assert_eq!(Progress::measure(&cycle_ends, Duration::from_secs(2)), None);
    }
}
