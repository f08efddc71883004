//! Finds the processes that the blocked ones of their space may be waiting for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::inspect::{BlockedCall, ProcessState, ProcessSummary};
use tuplelog_protocol::timing::SUPERVISION;

/// A process that makes no call while others of its space are blocked. Only the workers of jobs
/// report the optional values.
#[derive(Clone, Debug, Serialize)]
pub struct StragglerRow {
    /// The name of its space.
    pub space: String,
    /// Its name.
    pub process: String,
    /// The machine of its worker.
    pub host: Option<String>,
    /// The process id of its worker.
    pub pid: Option<u32>,
    /// The time since its last call.
    pub seconds_since_call: Option<u64>,
    /// The number of blocked processes in its space.
    pub blocked_process_count: usize,
}

#[derive(Default)]
struct SpaceProgress<'a> {
    blocked_count: usize,
    stragglers: Vec<&'a ProcessSummary>,
}

/// Returns the stragglers of each space that has at least as many blocked processes, the longest
/// without a call first.
pub(super) fn list_stragglers<'a>(
    processes: impl Iterator<Item = &'a ProcessSummary>,
    blocked_calls: &[BlockedCall],
) -> Vec<StragglerRow> {
    let blocked: BTreeSet<ProcessId> = blocked_calls.iter().map(|call| call.process).collect();
    let mut spaces = BTreeMap::<_, SpaceProgress<'_>>::new();
    for process in processes {
        let space = spaces.entry(&process.space).or_default();
        let is_blocked = blocked.contains(&process.id);
        // A watch outlives its call, and a stopped worker keeps its waiter, so a report overrules both.
        let is_straggler = match &process.activity {
            Some(activity) => activity.time_since_call >= SUPERVISION.activity_report_lifetime,
            None => !is_blocked && process.state == ProcessState::Running,
        };
        if is_straggler {
            space.stragglers.push(process);
        } else {
            space.blocked_count += usize::from(is_blocked);
        }
    }
    let mut rows: Vec<_> = (spaces.values())
        .filter(|space| space.blocked_count >= space.stragglers.len())
        .flat_map(|space| {
            space.stragglers.iter().map(|row| describe_straggler(row, space.blocked_count))
        })
        .collect();
    rows.sort_by_key(|row| Reverse(row.seconds_since_call));
    rows
}

fn describe_straggler(process: &ProcessSummary, blocked_process_count: usize) -> StragglerRow {
    let activity = process.activity.as_ref();
    StragglerRow {
        space: process.space.clone(),
        process: process.stream.format_name(&process.name),
        host: activity.map(|activity| activity.location.host.clone()),
        pid: activity.map(|activity| activity.location.pid),
        seconds_since_call: activity.map(|activity| activity.time_since_call.as_secs()),
        blocked_process_count,
    }
}
