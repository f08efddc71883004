//! Checks that the streams of a worker recover together.

use std::collections::BTreeSet;

use crate::history::Call;
use crate::process::{Incarnation, NEVER, Process};
use crate::report::{Check, Report};

/// `streams` are those of one worker.
pub(crate) fn check_streams(streams: &[&Process], report: &mut Report) {
    let incarnations = streams.iter().flat_map(|stream| &stream.incarnations);
    for number in BTreeSet::from_iter(incarnations.map(|incarnation| incarnation.number)) {
        let opened = streams.iter().filter_map(|&own| Some((own, own.find_incarnation(number)?)));
        let opened = Vec::from_iter(opened);
        check_restored_parts(&opened, report);
        check_replay_barrier(&opened, report);
    }
}

/// The n-th checkpoint of each stream in an incarnation is a part of the same checkpoint. Parts with
/// equal contents cannot be told apart, so any common origin will do.
fn check_restored_parts(opened: &[(&Process, &Incarnation)], report: &mut Report) {
    let list_origins =
        |&(stream, incarnation): &(&Process, &Incarnation)| match incarnation.restored {
            None => BTreeSet::from([None]),
            Some(part) => {
                stream.part_origins.get(&part).into_iter().flatten().copied().map(Some).collect()
            }
        };
    let origins = Vec::from_iter(opened.iter().map(list_origins));
    if !origins[0].iter().any(|origin| origins.iter().all(|others| others.contains(origin))) {
        let (stream, incarnation) = opened[0];
        let description = format!(
            "the streams of incarnation {} of {:?} restored parts of different checkpoints: \
             {origins:?}, as (incarnation, index)",
            incarnation.number, stream.worker_name
        );
        report.add_violation(Check::ConsistentCheckpoint, description);
    }
}

fn check_replay_barrier(opened: &[(&Process, &Incarnation)], report: &mut Report) {
    let verification_times = opened.iter().map(|&(stream, own)| get_verification_time(stream, own));
    let barrier_ns = match opened.len() == opened[0].0.stream_count as usize {
        true => verification_times.max().expect("a stream has opened"),
        false => NEVER,
    };
    for &(stream, incarnation) in opened {
        let earlier = stream.iterate_earlier_incarnations(incarnation.number);
        let first_new_index = earlier.map(|own| own.get_end_index(NEVER)).max().unwrap_or(0);
        // A `finish` only marks the stream.
        let new_call = incarnation.iterate_calls().find(|&(index, ..)| {
            index >= first_new_index && stream.calls[&index].call != Call::Finish
        });
        if let Some((index, _, return_ns)) = new_call.filter(|call| call.2 < barrier_ns) {
            let description = format!(
                "incarnation {} of {:?} completed the new call {index} at {return_ns} ns, before \
                 every stream had repeated its log",
                incarnation.number, stream.name
            );
            report.add_violation(Check::ReplayBarrier, description);
        }
    }
}

/// Returns the earliest time at which `incarnation` can have been verified, or [`NEVER`]. Its log has at
/// least the calls that earlier incarnations completed, except for `finish`.
fn get_verification_time(stream: &Process, incarnation: &Incarnation) -> u64 {
    let earlier = stream.iterate_earlier_incarnations(incarnation.number);
    let logged_calls =
        earlier.flat_map(Incarnation::iterate_calls).filter(|&(index, _, return_ns)| {
            return_ns != NEVER && stream.calls[&index].call != Call::Finish
        });
    let last_index = logged_calls.map(|(index, ..)| index).max();
    match last_index.and_then(|index| index.checked_sub(incarnation.get_first_index())) {
        Some(position) => incarnation.call_times.get(position as usize).map_or(NEVER, |own| own.0),
        None => incarnation.restore_completion_ns.unwrap_or(NEVER),
    }
}
