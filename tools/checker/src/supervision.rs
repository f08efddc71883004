//! Checks restarts and delays against the injected faults.

use std::time::Duration;

use rangemap::RangeSet;

use crate::history::{Call, Fault, Wait};
use crate::process::{Incarnation, LogicalCall, NEVER, Process};
use crate::reader::HealedFault;
use crate::report::{Check, Report};
use crate::{CheckOptions, Workers};

/// The last renewal of a worker can precede its last call by this, and its first one can follow the end of
/// a fault by this. The kill of a replaced worker can follow the decision by as much.
const RENEWAL_ALLOWANCE_NS: u64 = 3_000_000_000;
/// Half of the silence that starts a standby.
const MIN_STANDBY_STALL_NS: u64 = 500_000_000;

struct DelayLimit {
    outages: RangeSet<u64>,
    options: CheckOptions,
}

impl DelayLimit {
    /// Returns the time from `start_ns` to `end_ns` that no outage covers, less the clock
    /// uncertainty, which a return includes and by which a kill can seem early.
    fn measure_delay(&self, start_ns: u64, end_ns: u64) -> Duration {
        let period = start_ns..end_ns.max(start_ns);
        Duration::from_nanos(self.outages.gaps(&period).map(|gap| gap.end - gap.start).sum())
            .saturating_sub(self.options.clock_uncertainty)
    }
}

pub(crate) fn check_supervision(
    workers: &Workers,
    faults: &[HealedFault],
    options: CheckOptions,
    report: &mut Report,
) {
    let outages = faults.iter().filter(|(fault, _)| fault.is_outage);
    let outages = outages.map(|(fault, end_ns)| fault.start_ns..*end_ns);
    let limit =
        DelayLimit { outages: outages.filter(|range| !range.is_empty()).collect(), options };
    for (fault, _) in faults {
        report.fault_count += fault.descriptions.len() as u64;
        for (name, kill_ns) in &fault.killed_processes {
            for process in workers.get(&**name).into_iter().flatten() {
                check_recovery(process, *kill_ns, &limit, report);
            }
        }
    }
    for streams in workers.values() {
        for process in streams {
            check_restarts(process, streams, faults, report);
            check_early_starts(process, streams, faults, report);
            check_call_delays(process, &limit, report);
            check_quorum_losses(process, faults, report);
            for call in process.iterate_calls() {
                if matches!(&call.logical.call, Call::Spawn(name) if !workers.contains_key(&**name))
                {
                    report.add_violation(Check::Completion, format!("{call} started no process"));
                }
            }
        }
    }
}

/// Each kill explains one restart, so the successor of a killed worker is a survivor like any other.
fn check_restarts(
    process: &Process,
    streams: &[&Process],
    faults: &[HealedFault],
    report: &mut Report,
) {
    let mut kills = Vec::from_iter(faults.iter().flat_map(|(fault, end_ns)| {
        let names = fault.killed_processes.iter().filter(|(name, _)| *name == process.worker_name);
        names.map(|_| (*end_ns, fault.start_ns))
    }));
    kills.sort_unstable();
    for [older, newer] in process.incarnations.array_windows() {
        let siblings = streams.iter().filter_map(|stream| stream.find_incarnation(older.number));
        // A stream that lacks its part of a checkpoint does not open, and restarts the worker.
        if siblings.clone().count() < process.stream_count as usize
            || siblings.clone().any(|sibling| sibling.has_crashed)
            || was_stalled(
                streams,
                older,
                newer.get_takeover_time(),
                newer.promotion_ns.is_some(),
                faults,
            )
            || was_drained(streams, older, newer.get_takeover_time(), faults)
        {
            continue;
        }
        let position = kills.iter().position(|&(end_ns, start_ns)| {
            older.start_ns <= end_ns && start_ns <= newer.get_takeover_time()
        });
        if let Some(position) = position {
            kills.remove(position);
        } else {
            let description = format!(
                "incarnation {} of {:?} on {:?} was replaced at {} ns without a cause",
                older.number, process.name, older.machine, newer.start_ns
            );
            report.add_violation(Check::NoSurvivorRestart, description);
        }
    }
}

/// A call that `older` invokes after the start of another worker proves that both ran at once.
fn check_early_starts(
    process: &Process,
    streams: &[&Process],
    faults: &[HealedFault],
    report: &mut Report,
) {
    for &start_ns in &process.exclusive_start_times {
        // An incarnation that had a successor by then has lost its lease earlier.
        let mut predecessors = process.incarnations.iter().rev();
        let Some(older) = predecessors.find(|older| older.get_takeover_time() < start_ns) else {
            continue;
        };
        let is_stopped = |(fault, end_ns): &HealedFault| {
            older.start_ns <= *end_ns
                && fault.start_ns <= start_ns
                && fault.killed_processes.iter().any(|(name, _)| *name == process.worker_name)
        };
        if older.call_times.last().is_some_and(|&(invoke_ns, _)| invoke_ns > start_ns)
            && !faults.iter().any(is_stopped)
            && !was_stalled(streams, older, start_ns, false, faults)
            && !was_drained(streams, older, start_ns, faults)
        {
            let description = format!(
                "a worker of {:?} started at {start_ns} ns, while incarnation {} ran and had a lease",
                process.name, older.number
            );
            report.add_violation(Check::NoEarlyStart, description);
        }
    }
}

fn check_quorum_losses(process: &Process, faults: &[HealedFault], report: &mut Report) {
    for (start_ns, end_ns) in faults.iter().filter_map(|(fault, _)| fault.quorum_loss_ns) {
        for call in process.iterate_calls() {
            if start_ns < call.logical.invoke_ns && call.logical.return_ns < end_ns {
                let description = format!("{call} returned while no shard had a majority");
                report.add_violation(Check::NoMinorityAnswer, description);
            }
        }
    }
}

/// Returns whether a stream of the incarnation `older` ran on one of `machines`. Only those of a gang differ.
fn ran_on(streams: &[&Process], older: &Incarnation, machines: &[String]) -> bool {
    let mut siblings = streams.iter().filter_map(|stream| stream.find_incarnation(older.number));
    siblings.any(|sibling| machines.contains(&sibling.machine))
}

fn was_drained(
    streams: &[&Process],
    older: &Incarnation,
    takeover_ns: u64,
    faults: &[HealedFault],
) -> bool {
    faults.iter().any(|(fault, end_ns)| {
        let last_call_ns = older.call_times.last().map_or(older.start_ns, |times| times.0);
        ran_on(streams, older, &fault.drained_machines)
            && fault.start_ns <= takeover_ns
            && last_call_ns <= end_ns.saturating_add(RENEWAL_ALLOWANCE_NS)
    })
}

/// Returns whether `older` went without a new call of any stream for long enough, while its machine had a
/// fault and shortly before `takeover_ns`. A worker whose calls complete is a survivor, whatever its
/// machine has.
fn was_stalled(
    streams: &[&Process],
    older: &Incarnation,
    takeover_ns: u64,
    is_promotion: bool,
    faults: &[HealedFault],
) -> bool {
    let returns = streams.iter().flat_map(|stream| {
        let is_new = |&(index, _, return_ns): &(u64, u64, u64)| {
            stream.calls.get(&index).is_some_and(|call| call.return_ns == return_ns)
        };
        let calls = stream.find_incarnation(older.number).into_iter();
        calls.flat_map(Incarnation::iterate_calls).filter(is_new).map(|(.., return_ns)| return_ns)
    });
    let mut times = Vec::from_iter(
        [older.start_ns].into_iter().chain(returns.filter(|time| *time < takeover_ns)),
    );
    times.sort_unstable();
    let min_end_ns = times[times.len() - 1].saturating_sub(RENEWAL_ALLOWANCE_NS);
    times.push(takeover_ns);
    let has_stall = |is_selected: &dyn Fn(&Fault) -> bool, get_min_ns: fn(&Fault) -> u64| {
        let faults = faults.iter().filter(|(fault, _)| is_selected(fault));
        let periods = faults
            .clone()
            .map(|(fault, end_ns)| fault.start_ns..end_ns.saturating_add(RENEWAL_ALLOWANCE_NS));
        let periods = RangeSet::from_iter(periods.filter(|period| !period.is_empty()));
        let Some(min_ns) = faults.map(|(fault, _)| get_min_ns(fault)).min() else { return false };
        times.array_windows().filter(|[_, end_ns]| *end_ns >= min_end_ns).any(
            |&[start_ns, end_ns]| {
                let stall = start_ns..end_ns.max(start_ns.saturating_add(1));
                (periods.overlapping(&stall)).any(|period| {
                    period.end.min(stall.end) - period.start.max(stall.start) >= min_ns
                })
            },
        )
    };
    let get_lease_stall = |fault: &Fault| {
        fault.lease_ms.saturating_mul(1_000_000).saturating_sub(RENEWAL_ALLOWANCE_NS)
    };
    has_stall(&|fault| ran_on(streams, older, &fault.suspected_machines), get_lease_stall)
        || is_promotion
            && has_stall(&|fault| ran_on(streams, older, &fault.silent_machines), |_| {
                MIN_STANDBY_STALL_NS
            })
}

/// A process has recovered when a new worker has taken it over and has invoked the last call of the
/// killed one, which may then wait for a tuple. One that never does so fails [`Check::Completion`].
fn check_recovery(process: &Process, kill_ns: u64, limit: &DelayLimit, report: &mut Report) {
    let (earlier, mut later): (Vec<&Incarnation>, Vec<&Incarnation>) =
        process.incarnations.iter().partition(|incarnation| incarnation.get_fence_time() < kill_ns);
    // A standby sees its promotion only when that call returns, and may be killed before.
    later.extend(process.standbys.iter().filter(|standby| standby.open_ns >= kill_ns));
    let end_index = earlier.iter().map(|incarnation| incarnation.get_end_index(kill_ns)).max();
    let last_index = end_index.unwrap_or(0).saturating_sub(1);
    let recovery_times = later.iter().filter_map(|incarnation| {
        let position = last_index.saturating_sub(incarnation.get_first_index());
        let &(invoke_ns, _) = incarnation.call_times.get(position as usize)?;
        Some(invoke_ns.max(incarnation.get_takeover_time())).filter(|time_ns| *time_ns != NEVER)
    });
    let Some(recovery_ns) = recovery_times.min() else { return };
    let delay = limit.measure_delay(kill_ns, recovery_ns);
    report.recovery_seconds_max = report.recovery_seconds_max.max(delay.as_secs_f64());
    if delay > limit.options.max_delay {
        let description =
            format!("{:?}, killed at {kill_ns} ns, recovered after {delay:.1?}", process.name);
        report.add_violation(Check::BoundedDelay, description);
    }
}

/// A call lasts from its first invocation to its first return, so a restart does not hide a stall.
fn check_call_delays(process: &Process, limit: &DelayLimit, report: &mut Report) {
    for (index, logical) in process.calls.iter().filter(|(_, call)| call.return_ns != NEVER) {
        let LogicalCall { invoke_ns, return_ns, .. } = *logical;
        let timeout_ms = match logical.call {
            Call::Take { wait, .. } | Call::Read { wait, .. } => match wait {
                Wait::Never => 0,
                Wait::TimeoutMs(timeout_ms) => timeout_ms,
                Wait::Forever => continue,
            },
            Call::TakeEach(_)
            | Call::PutAndTakeEach(..)
            | Call::TakeMany { .. }
            | Call::Collective(_) => continue,
            _ => 0,
        };
        let timeout = Duration::from_millis(timeout_ms);
        let delay = limit.measure_delay(invoke_ns, return_ns).saturating_sub(timeout);
        report.call_seconds_max = report.call_seconds_max.max(delay.as_secs_f64());
        if delay > limit.options.max_delay {
            let description =
                format!("call {index} of {:?} at {invoke_ns} ns took {delay:.1?}", process.name);
            report.add_violation(Check::BoundedDelay, description);
        }
    }
}
