//! Checks that a template with a tag and a key, which goes to one shard, gets the oldest match.

use rustc_hash::FxHashMap;

use crate::history::Template;
use crate::process::Process;
use crate::report::{Check, Report};
use crate::tuples::{Lifetime, Lifetimes, get_templates};

pub(crate) fn check_order(processes: &[Process], lifetimes: &Lifetimes, report: &mut Report) {
    let mut queues: FxHashMap<(&str, i64), Vec<&Lifetime>> = FxHashMap::default();
    for lifetime in lifetimes.values() {
        queues.entry((&lifetime.tuple.tag, lifetime.tuple.key)).or_default().push(lifetime);
    }
    // For each start, the tuple that stays longest among those that were present by then.
    let queues = FxHashMap::from_iter(queues.into_iter().map(|(fields, mut queue)| {
        queue.sort_by_key(|lifetime| lifetime.start_ns);
        let longest = queue.iter().scan(queue[0], |longest, &lifetime| {
            *longest = std::cmp::max_by_key(*longest, lifetime, |lifetime| lifetime.end_ns);
            Some((lifetime.start_ns, *longest))
        });
        (fields, Vec::from_iter(longest))
    }));
    for call in processes.iter().flat_map(Process::iterate_calls).filter(|call| !call.is_read_all())
    {
        let templates = get_templates(&call.logical.call).iter().cycle();
        for (template, tuple) in templates.zip(call.get_returned_tuples()) {
            let Template { tag: Some(tag), key: Some(key), id: None } = template else { continue };
            let Some((queue, returned)) = queues.get(&(tag, *key)).zip(lifetimes.get(&tuple.id))
            else {
                continue;
            };
            let count =
                queue.partition_point(|(start_ns, _)| *start_ns < returned.put.logical.invoke_ns);
            if let Some((_, older)) = queue[..count].last()
                && older.end_ns > call.logical.return_ns
            {
                let description =
                    format!("{call} returned {tuple:?}, although {:?} is older", older.tuple);
                report.add_violation(Check::OldestMatch, description);
            }
        }
    }
}
