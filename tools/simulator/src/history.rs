//! Records what workers send and receive, for the checker that also checks real clusters.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tuplelog_checker::history::{self, Checkpoint, Entry, Event, Fault, Outcome, Wait};
use tuplelog_checker::{Check, CheckOptions, check_entries};
use tuplelog_protocol::codec;
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;
use tuplelog_session::{Call, CallOutput};
use xxhash_rust::xxh3::xxh3_64;

use crate::environment::Environment;
use crate::program::{format_process_name, list_tuples};
use crate::script::Script;
use crate::{Violation, ensure};

const MACHINE_NAME: &str = "simulated";
/// The fields that identify a tuple: `(tag, key, qualifier)`, or both fields of the counter.
const LABEL_FIELD_COUNT: usize = 3;

pub(crate) struct History {
    started_at: Instant,
    /// Whether the payload of a put may differ between incarnations. The worker then checks alone
    /// that a replayed take gets the same payload.
    ignores_payloads: bool,
    /// The entries of each execution.
    files: BTreeMap<usize, Vec<Entry>>,
}

impl History {
    pub fn new(environment: &Environment) -> Self {
        let ignores_payloads = environment.scenario.workload.has_noisy_payloads;
        Self { started_at: environment.now, ignores_payloads, files: BTreeMap::new() }
    }

    /// Ignores an execution whose start was not recorded.
    pub fn record_event(&mut self, now: Instant, execution: usize, mut event: Event) {
        if self.ignores_payloads
            && let Event::Invoke(
                history::Call::Put(tuples) | history::Call::PutAndTakeEach(tuples, _),
            )
            | Event::Return(Outcome::Tuples(tuples)) = &mut event
        {
            tuples.iter_mut().for_each(|tuple| tuple.digest = 0);
        }
        let time_ns = (now - self.started_at).as_nanos() as u64;
        let Some(entries) = self.files.get_mut(&execution) else { return };
        // A session reports its promotion before it has fenced the shards. A program learns of it
        // only when its call ends, and a history dates it then.
        if let Some(promotion) = entries.last_mut().filter(|entry| entry.event == Event::Promoted) {
            promotion.time_ns = time_ns;
        }
        let time_ns = if event == Event::Promoted { u64::MAX } else { time_ns };
        entries.push(Entry { time_ns, event });
    }

    pub fn record_start(&mut self, now: Instant, execution: usize, script: &Script) {
        let process = format_process_name(script.streams[script.stream_index]);
        self.files.insert(execution, Vec::new());
        self.record_event(now, execution, Event::Start { process, machine: MACHINE_NAME.into() });
        if script.has_siblings() {
            let worker = format_process_name(script.streams[0]);
            let event = Event::Stream { worker, stream_count: script.streams.len() as u32 };
            self.record_event(now, execution, event);
        }
    }

    /// Returns the first violation so far. Processes must have finished only if `is_complete`.
    pub fn check_promises(&self, is_complete: bool) -> Result<(), Violation> {
        // This excuses every restart and delay. The simulator checks those while it runs, with exact
        // knowledge of its faults.
        let suspected_machines = vec![MACHINE_NAME.into()];
        let fault = Fault { suspected_machines, is_outage: true, ..Fault::default() };
        let faults = vec![Entry { time_ns: u64::MAX, event: Event::Fault(fault) }];
        let files = self.files.values().cloned().chain([faults]);
        let report = check_entries(files, CheckOptions::default()).expect("the history is valid");
        // The key of a label is not the field that selects its shard, so it implies no order.
        let mut violations =
            report.violations.into_iter().filter(|violation| violation.check != Check::OldestMatch);
        match violations.find(|violation| is_complete || violation.check != Check::Completion) {
            Some(found) => Err(Violation(format!("{:?}: {}", found.check, found.description))),
            None if is_complete => self.check_every_tuple_was_taken(),
            None => Ok(()),
        }
    }

    /// Every script takes all that it puts. The checker does not know that, so it notices a lost
    /// tuple only if a later call finds no match.
    fn check_every_tuple_was_taken(&self) -> Result<(), Violation> {
        use history::Call::{Put, PutAndTakeEach, Read, ReadAll};
        let (mut put_tuples, mut taken_ids, mut is_read) = (Vec::new(), BTreeSet::new(), false);
        for entry in self.files.values().flatten() {
            match &entry.event {
                Event::Invoke(call) => {
                    is_read = matches!(call, Read { .. } | ReadAll { .. });
                    if let Put(tuples) | PutAndTakeEach(tuples, _) = call {
                        put_tuples.extend(tuples);
                    }
                }
                Event::Return(Outcome::Tuples(tuples)) if !is_read => {
                    taken_ids.extend(tuples.iter().map(|tuple| tuple.id));
                }
                _ => {}
            }
        }
        for tuple in put_tuples {
            ensure!(taken_ids.contains(&tuple.id), "P1: nobody took {tuple:?}");
        }
        Ok(())
    }
}

pub(crate) fn describe_checkpoint(call_count: usize, bytes: &[u8]) -> Checkpoint {
    Checkpoint { call_count: call_count as u64, digest: xxh3_64(bytes) as u32 }
}

pub(crate) fn describe_call(call: &Call) -> history::Call {
    let describe_templates = |templates: &[_]| templates.iter().map(describe_template).collect();
    match call {
        Call::Put(tuples) => history::Call::Put(describe_tuples(tuples)),
        Call::Take { template, timeout } => history::Call::Take {
            template: describe_template(template),
            wait: describe_wait(*timeout),
        },
        Call::Read { template, timeout } => history::Call::Read {
            template: describe_template(template),
            wait: describe_wait(*timeout),
        },
        Call::TakeEach(templates) => history::Call::TakeEach(describe_templates(templates)),
        Call::PutAndTakeEach(tuples, templates) => {
            history::Call::PutAndTakeEach(describe_tuples(tuples), describe_templates(templates))
        }
        Call::TakeMany { template, max_count } => history::Call::TakeMany {
            template: describe_template(template),
            max_count: *max_count as usize,
        },
        Call::ReadAll { template, max_count } => history::Call::ReadAll {
            template: describe_template(template),
            max_count: max_count.map(|count| count as usize),
        },
        Call::Record(value) => history::Call::Record(get_integer(value)),
        Call::Spawn { name, .. } => history::Call::Spawn(name.clone()),
        Call::Finish => history::Call::Finish,
        Call::BeginAttempt
        | Call::AbortAttempt(_)
        | Call::PutAndReadEach(..)
        | Call::Exchanges(_)
        | Call::StageSlices(_)
        | Call::CollectSlices(_)
        | Call::JoinGroup(..) => {
            unreachable!("it is a part of a collective")
        }
        Call::TryTakeMany { .. } | Call::MatchFrom { .. } | Call::ListMembers(_) => {
            unreachable!("no simulated job has an elastic group")
        }
        Call::Transfer(_) => unreachable!("no simulated program makes it"),
        Call::IsSuspendRequested => history::Call::IsSuspendRequested,
    }
}

pub(crate) fn describe_output(output: &CallOutput) -> Outcome {
    match output {
        CallOutput::Done => Outcome::Done,
        CallOutput::Group(_) | CallOutput::Slices(_) => {
            unreachable!("it is a part of a collective")
        }
        CallOutput::Transfer(_) => unreachable!("no simulated program makes a transfer"),
        CallOutput::Value(Value::Bool(flag)) => Outcome::Flag(*flag),
        CallOutput::Value(value) => Outcome::Value(get_integer(value)),
        CallOutput::Tuple(_) | CallOutput::Tuples(_) => {
            Outcome::Tuples(describe_tuples(list_tuples(output)))
        }
    }
}

fn describe_wait(timeout: Option<Duration>) -> Wait {
    match timeout {
        None => Wait::Forever,
        Some(Duration::ZERO) => Wait::Never,
        Some(timeout) => Wait::TimeoutMs(timeout.as_millis() as u64),
    }
}

fn describe_tuples(tuples: &[Tuple]) -> Vec<history::Tuple> {
    let describe_tuple = |tuple: &Tuple| {
        let history::Template { tag, key, id } = describe_label(tuple.0.iter().map(Some));
        Some(history::Tuple {
            tag: tag?,
            key: key?,
            id: id?,
            digest: xxh3_64(&tuple.encode()) as u32,
        })
    };
    tuples.iter().map(|tuple| describe_tuple(tuple).expect("every tuple has a label")).collect()
}

fn describe_template(template: &Template) -> history::Template {
    describe_label(template.0.iter().map(|pattern| match pattern {
        Pattern::Equal(value) => Some(value),
        _ => None,
    }))
}

/// The key of the checker is the last field of a label, which every template of a script binds. Its
/// id is a hash of the whole label. `None` is a wildcard.
fn describe_label<'a>(fields: impl Iterator<Item = Option<&'a Value>>) -> history::Template {
    let label: Vec<_> = fields.take(LABEL_FIELD_COUNT).collect();
    history::Template {
        tag: if let Some(Value::Str(tag)) = label[0] { Some(tag.to_string()) } else { None },
        key: label[label.len() - 1].map(get_integer),
        id: label.iter().all(Option::is_some).then(|| xxh3_64(&codec::encode(&label)) as i64),
    }
}

fn get_integer(value: &Value) -> i64 {
    if let Value::Int(integer) = value { *integer } else { panic!("{value} is not an integer") }
}
