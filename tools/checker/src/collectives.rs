//! Computes the result of each collective from the operands of its members.

use std::collections::BTreeMap;

use crate::history::{Call, Collective, Operation, Outcome};
use crate::process::{CallReference, Process};
use crate::report::{Check, Report};

/// The calls that form one collective, by rank.
type Members<'a> = BTreeMap<u32, (&'a Collective, CallReference<'a>)>;

pub(crate) fn check_collectives(processes: &[Process], report: &mut Report) {
    let mut collectives = BTreeMap::<(&str, u64), Members>::new();
    for process in processes {
        let mut call_counts = BTreeMap::<&str, u64>::new();
        for call in process.iterate_calls() {
            let Call::Collective(collective) = &call.logical.call else { continue };
            let call_count = call_counts.entry(&collective.group).or_default();
            let members = collectives.entry((&collective.group, *call_count)).or_default();
            members.insert(collective.rank, (collective, call));
            *call_count += 1;
        }
    }
    report.collective_count = collectives.len() as u64;
    for members in collectives.values() {
        for &(collective, call) in members.values() {
            let Some(outcome) = &call.logical.outcome else { continue };
            let expected = compute_sums(collective, call.logical.return_ns, members);
            let problem = match expected.map(Outcome::Sums) {
                Some(expected) if expected == *outcome => continue,
                Some(expected) => format!("instead of {expected:?}"),
                None => "before every member had called it".into(),
            };
            let description = format!("{call} returned {outcome:?} {problem}");
            report.add_violation(Check::CollectiveResult, description);
        }
    }
}

/// Returns `None` if a member had not called by `return_ns`.
fn compute_sums(own: &Collective, return_ns: u64, members: &Members) -> Option<Vec<i64>> {
    let get_operand = |rank: u32| {
        let (member, call) = members.get(&rank)?;
        (call.logical.invoke_ns <= return_ns).then_some(member.operand)
    };
    let operands = (0..own.size).map(get_operand).collect::<Option<Vec<_>>>()?;
    let (root_operand, offset) = (*operands.get(own.root as usize)?, i64::from(own.rank));
    let elements = match own.operation {
        Operation::Barrier => Vec::new(),
        Operation::Gather | Operation::Reduce if own.rank != own.root => Vec::new(),
        Operation::Allreduce | Operation::Reduce => vec![operands.iter().sum()],
        Operation::Gather | Operation::Allgather => operands,
        Operation::Broadcast => vec![root_operand],
        Operation::Scatter => vec![root_operand + offset],
        Operation::Alltoall => operands.iter().map(|operand| operand + offset).collect(),
    };
    Some(elements.into_iter().map(|element| element * i64::from(own.element_count)).collect())
}
