//! Checks the results that claim that there is no match, or no further match.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Call, Template, Wait};
use crate::process::{CallReference, NEVER, Process};
use crate::report::{Check, Report};
use crate::tuples::{Lifetime, Lifetimes};

type BoundFields<'a> = (Option<&'a str>, Option<i64>, Option<i64>);

/// The calls with one template, and the tuples that match it.
#[derive(Default)]
struct Group<'a> {
    calls: Vec<CallReference<'a>>,
    matches: Vec<&'a Lifetime<'a>>,
}

pub(crate) fn check_omissions(processes: &[Process], lifetimes: &Lifetimes, report: &mut Report) {
    let mut groups: FxHashMap<BoundFields, Group> = FxHashMap::default();
    for call in processes.iter().flat_map(Process::iterate_calls) {
        if let Some(Template { tag, key, id }) = find_exhausted_template(call) {
            groups.entry((tag.as_deref(), *key, *id)).or_default().calls.push(call);
            check_timeout_elapsed(call, report);
        }
    }
    for lifetime in lifetimes.values().filter(|lifetime| lifetime.start_ns < lifetime.end_ns) {
        let tuple = lifetime.tuple;
        for mask in 0..8 {
            let fields = (
                (mask & 1 != 0).then_some(tuple.tag.as_str()),
                (mask & 2 != 0).then_some(tuple.key),
                (mask & 4 != 0).then_some(tuple.id),
            );
            if let Some(group) = groups.get_mut(&fields) {
                group.matches.push(lifetime);
            }
        }
    }
    for mut group in groups.into_values() {
        group.calls.sort_by_key(|call| call.logical.invoke_ns);
        group.matches.sort_by_key(|lifetime| lifetime.start_ns);
        group.check_calls(report);
    }
}

/// Returns the template of `call` if its result claims to hold every match.
fn find_exhausted_template(call: CallReference<'_>) -> Option<&Template> {
    call.logical.outcome.as_ref()?;
    let count = call.get_returned_tuples().len();
    match &call.logical.call {
        Call::Take { template, .. } | Call::Read { template, .. } if count == 0 => Some(template),
        Call::ReadAll { template, max_count } if *max_count != Some(count) => Some(template),
        _ => None,
    }
}

fn get_wait(call: CallReference) -> Option<Wait> {
    match call.logical.call {
        Call::Take { wait, .. } | Call::Read { wait, .. } => Some(wait),
        _ => None,
    }
}

fn check_timeout_elapsed(call: CallReference, report: &mut Report) {
    let duration_ms = call.logical.return_ns.saturating_sub(call.logical.invoke_ns) / 1_000_000;
    if matches!(get_wait(call), Some(Wait::TimeoutMs(timeout_ms)) if duration_ms < timeout_ms) {
        report.add_violation(Check::NoOmission, format!("{call} timed out early"));
    }
}

impl Group<'_> {
    /// Sweeps over the calls in order of invocation.
    fn check_calls(&self, report: &mut Report) {
        let occupied: RangeSet<u64> =
            self.matches.iter().map(|lifetime| lifetime.start_ns..lifetime.end_ns).collect();
        let mut matches = self.matches.iter().peekable();
        // The matches that were present at some time before the call, by the end of their lifetime.
        let mut started = BTreeMap::new();
        let mut reported_ids = BTreeSet::new();
        for &call in &self.calls {
            let (invoke_ns, return_ns) = (call.logical.invoke_ns, call.logical.return_ns);
            while let Some(lifetime) = matches.next_if(|lifetime| lifetime.start_ns < invoke_ns) {
                started.insert((lifetime.end_ns, lifetime.tuple.id), *lifetime);
            }
            let ids: FxHashSet<_> = call.get_returned_tuples().iter().map(|row| row.id).collect();
            let mut spanning = started.range((return_ns + 1, i64::MIN)..).rev();
            if let Some((_, omitted)) = spanning.find(|((_, id), _)| !ids.contains(id)) {
                if reported_ids.insert(omitted.tuple.id) {
                    report_omission(call, omitted, report);
                }
            } else if get_wait(call) == Some(Wait::Never)
                && (occupied.get(&invoke_ns))
                    .is_some_and(|range| range.start < invoke_ns && return_ns < range.end)
            {
                let description = format!("{call} had no match, though one existed at all times");
                report.add_violation(Check::LinearizableNoMatch, description);
            }
        }
    }
}

fn report_omission(call: CallReference, omitted: &Lifetime, report: &mut Report) {
    let check = match (omitted.end_ns, get_wait(call)) {
        (NEVER, _) => Check::NoLoss,
        (_, Some(Wait::Never)) => Check::LinearizableNoMatch,
        _ => Check::NoOmission,
    };
    let Lifetime { tuple, put, start_ns, end_ns, .. } = omitted;
    let description =
        format!("{call} omitted {tuple:?}, present from {start_ns} to {end_ns} ns, of {put}");
    report.add_violation(check, description);
}
