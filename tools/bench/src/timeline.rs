//! When each worker completed each phase, and the table of those times over all machines.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// The number of machines that a summary lists as the slowest.
const SLOWEST_COUNT: usize = 5;

/// A step of the start, the recovery or the end of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The control shard has logged the loss of the worker.
    Detection,
    /// The new process calls `open`.
    ProcessStart,
    /// The control shard has committed the incarnation.
    Claim,
    /// The checkpoint has arrived.
    Restore,
    /// Every tuple shard has fenced the earlier incarnations and returned its determinants.
    Fences,
    /// `open` has returned.
    Open,
    /// The initial items and the first checkpoint are durable.
    Preparation,
    /// The last replayed call has returned.
    Replay,
    /// The first call after the replay has returned.
    FirstNewCall,
    /// The last step has ended.
    LastStep,
    /// The worker has slept for `REPORT_DELAY` and taken its backlog.
    Backlog,
    /// `finish` has returned.
    Finish,
    /// A shard has all its replicas again.
    Repair,
}

/// How long a thread has run, and how long it has waited for a core.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Scheduling {
    pub processor_time: Duration,
    pub run_queue_delay: Duration,
}

impl Scheduling {
    /// Returns the times of the main thread, or `None` on a kernel without CONFIG_SCHED_INFO.
    fn read() -> Option<Self> {
        let schedstat = procfs::process::Process::myself().ok()?.schedstat().ok()?;
        Some(Self {
            processor_time: Duration::from_nanos(schedstat.sum_exec_runtime),
            run_queue_delay: Duration::from_nanos(schedstat.run_delay),
        })
    }
}

/// The end of one phase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct PhaseEnd {
    time: SystemTime,
    /// Counts from the start of the process. Absent if the end was recorded afterwards.
    scheduling: Option<Scheduling>,
}

/// The phases that one worker has completed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(BTreeMap<Phase, PhaseEnd>);

impl Timeline {
    /// Records that the main thread has just completed `phase`.
    pub fn end_phase(&mut self, phase: Phase) {
        self.0.insert(phase, PhaseEnd { time: SystemTime::now(), scheduling: Scheduling::read() });
    }

    /// Records that `phase` ended at `time`.
    pub fn set_end_time(&mut self, phase: Phase, time: SystemTime) {
        self.0.insert(phase, PhaseEnd { time, scheduling: None });
    }

    /// Returns the seconds from `origin` to the end of `phase`, or 0 if it did not end later.
    pub fn get_end_seconds(&self, phase: Phase, origin: SystemTime) -> f64 {
        self.0.get(&phase).map_or(0.0, |end| compute_seconds(origin, end.time))
    }

    /// Returns the times of the main thread at the end of `phase`.
    pub fn get_scheduling(&self, phase: Phase) -> Scheduling {
        self.0.get(&phase).and_then(|end| end.scheduling).unwrap_or_default()
    }

    /// Returns the phases in the order of their ends, each beginning where the previous one ended.
    /// Of two concurrent phases, the later is thus charged only the time that it adds.
    fn list_spans(&self, origin: SystemTime) -> Vec<Span> {
        let mut ends = Vec::from_iter(&self.0);
        ends.sort_by_key(|&(phase, end)| (end.time, phase));
        let mut previous_seconds = 0.0;
        // The newest reading of the thread's times, and when it was taken.
        let mut reading = None;
        let spans = ends.into_iter().map(|(&phase, end)| {
            let end_seconds = compute_seconds(origin, end.time);
            let start_seconds = std::mem::replace(&mut previous_seconds, end_seconds);
            if phase == Phase::ProcessStart {
                reading = Some((start_seconds, Scheduling::default()));
            }
            let usage = end.scheduling.and_then(|last| {
                let (first_seconds, first) = reading.replace((end_seconds, last))?;
                Some(Usage {
                    total: end_seconds - first_seconds,
                    processor: (last.processor_time - first.processor_time).as_secs_f64(),
                    run_queue: (last.run_queue_delay - first.run_queue_delay).as_secs_f64(),
                })
            });
            Span { phase, end_seconds, duration_seconds: end_seconds - start_seconds, usage }
        });
        spans.collect()
    }
}

fn compute_seconds(origin: SystemTime, time: SystemTime) -> f64 {
    time.duration_since(origin).unwrap_or_default().as_secs_f64()
}

/// The seconds between two readings of [`Scheduling`], and the parts of them that it accounts for.
#[derive(Clone, Copy)]
struct Usage {
    total: f64,
    processor: f64,
    run_queue: f64,
}

#[derive(Clone, Copy)]
struct Span {
    phase: Phase,
    end_seconds: f64,
    duration_seconds: f64,
    usage: Option<Usage>,
}

/// One phase on all machines. A machine has finished it when its last worker has.
#[derive(Debug, PartialEq, Serialize)]
pub struct PhaseRow {
    phase: Phase,
    machine_count: usize,
    p50_seconds: f64,
    p90_seconds: f64,
    last_seconds: f64,
    median_duration_seconds: f64,
    /// The share of the time since the previous row with shares in which the first 90% ran.
    processor_share: Option<f64>,
    /// The share in which they waited for a core. In the rest they waited for other processes.
    run_queue_share: Option<f64>,
}

/// One of the machines that completed their last phase last.
#[derive(Debug, PartialEq, Serialize)]
pub struct SlowRow {
    machine: String,
    seconds: f64,
    /// The phase whose duration exceeded the median by the most.
    phase: Phase,
    excess_seconds: f64,
    /// The time for which the worker waited for a core, in all phases.
    run_queue_seconds: f64,
}

/// Returns a row for each phase, in seconds from `origin`, and the slowest machines. Each of
/// `timelines` comes with the name of its machine.
pub fn summarize_timelines<'a>(
    origin: SystemTime,
    timelines: impl IntoIterator<Item = (&'a str, &'a Timeline)>,
) -> (Vec<PhaseRow>, Vec<SlowRow>) {
    let mut workers: Vec<_> = (timelines.into_iter())
        .map(|(machine, timeline)| (machine, timeline.list_spans(origin)))
        .collect();
    let mut last_spans = BTreeMap::<Phase, BTreeMap<&str, Span>>::new();
    for (machine, spans) in &workers {
        for span in spans {
            let last = last_spans.entry(span.phase).or_default().entry(machine).or_insert(*span);
            if span.end_seconds > last.end_seconds {
                *last = *span;
            }
        }
    }
    let rows: BTreeMap<_, _> = (last_spans.into_iter())
        .map(|(phase, spans)| (phase, summarize_phase(spans.into_values().collect())))
        .collect();

    let get_end = |spans: &[Span]| spans.last().map_or(0.0, |span| span.end_seconds);
    workers.sort_by(|left, right| get_end(&right.1).total_cmp(&get_end(&left.1)));
    let mut listed_machines = std::collections::BTreeSet::new();
    workers.retain(|(machine, _)| listed_machines.insert(*machine));
    let slowest = workers.iter().take(SLOWEST_COUNT).filter_map(|(machine, spans)| {
        let excesses = (spans.iter()).map(|row| {
            (row.phase, row.duration_seconds - rows[&row.phase].median_duration_seconds)
        });
        let (phase, excess_seconds) = excesses.max_by(|left, right| left.1.total_cmp(&right.1))?;
        Some(SlowRow {
            machine: (*machine).to_owned(),
            seconds: get_end(spans),
            phase,
            excess_seconds,
            run_queue_seconds: spans
                .iter()
                .fold(0.0, |sum, row| sum + row.usage.map_or(0.0, |usage| usage.run_queue)),
        })
    });
    let slowest = slowest.collect();
    (rows.into_values().collect(), slowest)
}

/// `spans` has one element for each machine, and is not empty.
fn summarize_phase(mut spans: Vec<Span>) -> PhaseRow {
    let machine_count = spans.len();
    let get_index = |percent: usize| (machine_count * percent).div_ceil(100) - 1;
    spans.sort_by(|left, right| left.duration_seconds.total_cmp(&right.duration_seconds));
    let Span { phase, duration_seconds: median_duration_seconds, .. } = spans[get_index(50)];
    spans.sort_by(|left, right| left.end_seconds.total_cmp(&right.end_seconds));
    let usages = spans[..=get_index(90)].iter().filter_map(|span| span.usage);
    let total: f64 = usages.clone().map(|usage| usage.total).sum();
    let compute_share = |get_part: fn(Usage) -> f64| {
        (total > 0.0).then(|| usages.clone().map(get_part).sum::<f64>() / total)
    };
    PhaseRow {
        phase,
        machine_count,
        p50_seconds: spans[get_index(50)].end_seconds,
        p90_seconds: spans[get_index(90)].end_seconds,
        last_seconds: spans[get_index(100)].end_seconds,
        median_duration_seconds,
        processor_share: compute_share(|usage| usage.processor),
        run_queue_share: compute_share(|usage| usage.run_queue),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN: SystemTime = SystemTime::UNIX_EPOCH;

    /// Each end is a phase, its second, and the seconds of processor time until then.
    fn create_timeline(ends: &[(Phase, u64, Option<u64>)]) -> Timeline {
        let ends = ends.iter().map(|&(phase, second, processor_seconds)| {
            let scheduling = processor_seconds.map(|seconds| Scheduling {
                processor_time: Duration::from_secs(seconds),
                ..Scheduling::default()
            });
            (phase, PhaseEnd { time: ORIGIN + Duration::from_secs(second), scheduling })
        });
        Timeline(ends.collect())
    }

    #[test]
    fn machine_finishes_with_its_last_worker_and_shares_omit_the_tail() {
        let names: Vec<_> = (0..10).map(|index| format!("m{index}")).collect();
        let create_worker = |open_second| {
            create_timeline(&[
                (Phase::Detection, 10, None),
                (Phase::ProcessStart, 12, Some(1)),
                (Phase::Open, open_second, Some(2)),
            ])
        };
        let (usual, late) = (create_worker(16), create_worker(50));
        let timelines = names.iter().map(|name| (name.as_str(), &usual)).chain([("m3", &late)]);
        let (rows, slowest) = summarize_timelines(ORIGIN, timelines);
        assert_eq!(rows[1].processor_share, Some(0.5));
        let expected_row = PhaseRow {
            phase: Phase::Open,
            machine_count: 10,
            p50_seconds: 16.0,
            p90_seconds: 16.0,
            last_seconds: 50.0,
            median_duration_seconds: 4.0,
            processor_share: Some(0.25),
            run_queue_share: Some(0.0),
        };
        assert_eq!(rows[2], expected_row);
        let SlowRow { machine, phase, excess_seconds, .. } = &slowest[0];
        assert_eq!((machine.as_str(), *phase, *excess_seconds), ("m3", Phase::Open, 34.0));
        assert!(slowest[1..].iter().all(|row| row.machine != "m3"));
    }

    #[test]
    fn concurrent_phase_is_charged_only_the_time_that_it_adds() {
        let ends = [(Phase::Claim, 1, None), (Phase::Restore, 9, None), (Phase::Fences, 3, None)];
        let (rows, _) = summarize_timelines(ORIGIN, [("m0", &create_timeline(&ends))]);
        let durations: Vec<_> = rows.iter().map(|row| row.median_duration_seconds).collect();
        assert_eq!(durations, [1.0, 6.0, 2.0]);
    }
}
