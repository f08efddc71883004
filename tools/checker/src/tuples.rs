//! Follows each tuple from its put to its take, and checks every result that contains it.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Call, Outcome, Template, Tuple, Wait};
use crate::process::{CallReference, NEVER, Process};
use crate::report::{Check, Report};

/// What is known of one tuple.
pub(crate) struct Lifetime<'a> {
    pub tuple: &'a Tuple,
    pub put: CallReference<'a>,
    pub take: Option<CallReference<'a>>,
    /// The tuple was certainly in the space from this time, when it was acknowledged or seen...
    pub start_ns: u64,
    /// ...until this time, when the take that may have removed it began.
    pub end_ns: u64,
}

pub(crate) type Lifetimes<'a> = FxHashMap<i64, Lifetime<'a>>;

pub(crate) fn check_tuples<'a>(processes: &'a [Process], report: &mut Report) -> Lifetimes<'a> {
    let iterate_calls = || processes.iter().flat_map(Process::iterate_calls);
    let mut lifetimes = Lifetimes::default();
    iterate_calls().for_each(|call| add_puts(call, &mut lifetimes, report));
    report.tuple_count = lifetimes.len() as u64;
    for call in iterate_calls() {
        check_result(call, report);
        add_returned_tuples(call, &mut lifetimes, report);
    }
    for call in iterate_calls().filter(|call| !call.is_take()) {
        check_reads(call, &lifetimes, report);
    }
    let pending_takes: Vec<_> =
        iterate_calls().filter(|call| call.is_take() && call.logical.outcome.is_none()).collect();
    for lifetime in lifetimes.values_mut().filter(|lifetime| lifetime.take.is_none()) {
        let takes = pending_takes.iter().filter(|take| {
            get_templates(&take.logical.call)
                .iter()
                .any(|template| template.matches(lifetime.tuple))
        });
        lifetime.end_ns = takes.map(|take| take.logical.invoke_ns).min().unwrap_or(NEVER);
    }
    lifetimes
}

pub(crate) fn get_templates(call: &Call) -> &[Template] {
    match call {
        Call::Take { template, .. }
        | Call::Read { template, .. }
        | Call::TakeMany { template, .. }
        | Call::ReadAll { template, .. } => std::slice::from_ref(template),
        Call::TakeEach(templates) | Call::PutAndTakeEach(_, templates) => templates,
        Call::Put(_)
        | Call::Record(_)
        | Call::Spawn(_)
        | Call::Collective(_)
        | Call::IsSuspendRequested
        | Call::Finish => &[],
    }
}

fn add_puts<'a>(put: CallReference<'a>, lifetimes: &mut Lifetimes<'a>, report: &mut Report) {
    let (Call::Put(tuples) | Call::PutAndTakeEach(tuples, _)) = &put.logical.call else { return };
    for tuple in tuples {
        let start_ns = put.logical.return_ns;
        let lifetime = Lifetime { tuple, put, take: None, start_ns, end_ns: NEVER };
        if let Some(other) = lifetimes.insert(tuple.id, lifetime) {
            let description = format!("{put} and {} both put id {}", other.put, tuple.id);
            report.add_violation(Check::ExactlyOnce, description);
        }
    }
}

fn check_result(reference: CallReference, report: &mut Report) {
    let Some(outcome) = &reference.logical.outcome else { return };
    let (call, tuples) = (&reference.logical.call, reference.get_returned_tuples());
    let is_permitted = match (call, outcome) {
        (Call::Put(_) | Call::Spawn(_) | Call::Finish, Outcome::Done)
        | (Call::Record(_), Outcome::Value(_))
        | (Call::IsSuspendRequested, Outcome::Flag(_))
        | (Call::Collective(_), Outcome::Sums(_)) => true,
        (Call::Take { wait, .. } | Call::Read { wait, .. }, Outcome::Tuples(_)) => {
            report.no_match_count += u64::from(tuples.is_empty());
            tuples.len() == 1 || (tuples.is_empty() && *wait != Wait::Forever)
        }
        (Call::TakeEach(templates) | Call::PutAndTakeEach(_, templates), Outcome::Tuples(_)) => {
            tuples.len() == templates.len()
        }
        (Call::TakeMany { max_count, .. }, Outcome::Tuples(_)) => {
            (1..=*max_count).contains(&tuples.len())
        }
        (Call::ReadAll { max_count, .. }, Outcome::Tuples(_)) => {
            max_count.is_none_or(|max_count| tuples.len() <= max_count)
        }
        _ => false,
    };
    let mut pairs = get_templates(call).iter().cycle().zip(tuples);
    if !is_permitted || !pairs.all(|(template, tuple)| template.matches(tuple)) {
        report.add_violation(Check::ValidResult, format!("{reference} returned {outcome:?}"));
    }
}

fn add_returned_tuples<'a>(
    call: CallReference<'a>,
    lifetimes: &mut Lifetimes<'a>,
    report: &mut Report,
) {
    for tuple in call.get_returned_tuples() {
        let lifetime = lifetimes.get_mut(&tuple.id).filter(|lifetime| {
            lifetime.tuple == tuple && lifetime.put.logical.invoke_ns <= call.logical.return_ns
        });
        let Some(lifetime) = lifetime else {
            let description = format!("{call} returned {tuple:?}, which had not been put");
            report.add_violation(Check::NoPhantom, description);
            continue;
        };
        lifetime.start_ns = lifetime.start_ns.min(call.logical.return_ns);
        if call.is_take() {
            lifetime.end_ns = lifetime.end_ns.min(call.logical.invoke_ns);
            if let Some(other) = lifetime.take.replace(call) {
                let description = format!("{other} and {call} both took {tuple:?}");
                report.add_violation(Check::ExactlyOnce, description);
            }
        }
    }
}

fn check_reads(read: CallReference, lifetimes: &Lifetimes, report: &mut Report) {
    let mut ids = FxHashSet::default();
    for tuple in read.get_returned_tuples() {
        if !ids.insert(tuple.id) {
            report.add_violation(Check::ExactlyOnce, format!("{read} returned {tuple:?} twice"));
        }
        let take = lifetimes.get(&tuple.id).and_then(|lifetime| lifetime.take);
        if let Some(take) = take.filter(|take| take.logical.return_ns < read.logical.invoke_ns) {
            let description = format!("{read} returned {tuple:?}, which {take} had removed");
            report.add_violation(Check::NoStaleRead, description);
        }
    }
}
