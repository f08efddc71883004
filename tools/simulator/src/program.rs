//! A deterministic program that follows a script. Every result feeds a hash that chooses its later
//! calls and payloads, so a replay that gets one different result cannot go unnoticed.

use std::iter::repeat_with;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tuplelog_checker::history::{self, Collective, Outcome};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::space::SpaceSettings;
use tuplelog_protocol::tuple;
use tuplelog_protocol::tuple::Tuple;
use tuplelog_protocol::value::Value;
use tuplelog_session::{Call, CallOutput};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Violation;
use crate::collective::{Progress, evaluate_collective};
use crate::history::{describe_call, describe_output};
use crate::scenario::{Scenario, choose};
use crate::script::{BALLAST_BYTES, BALLAST_TAG, Label, RESIDENT_TAG, Script, Step};

/// Encoded tuples above this size go to the chunk shards.
const CHUNK_THRESHOLD_BYTES: u32 = 512;
pub(crate) const SPACE_NAME: &str = "simulation";
pub(crate) const GROUP_NAME: &str = "process";
pub(crate) const COMMAND_GROUP_NAME: &str = "command";

/// How the code of an execution differs from the original.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Version {
    #[default]
    Original,
    /// It puts other payloads, and makes other calls with other timeouts.
    Changed,
    /// It makes the same calls, and puts payloads that depend on this number, also in their length.
    Noisy(u64),
}

/// The whole state of a program, and so its checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Program {
    /// The number of completed calls. A collective counts as one.
    pub call_count: usize,
    step_index: usize,
    /// The tuples that the current step has taken so far.
    taken_count: u64,
    /// The value to put for the counter.
    next_counter: i64,
    pub result_hash: u64,
    /// The outputs of the calls that the current collective has completed.
    #[serde(skip)]
    collective_outputs: Vec<CallOutput>,
    #[serde(skip)]
    pub version: Version,
    /// Whether the last call has reported a suspension.
    #[serde(skip)]
    pub must_suspend: bool,
    /// Whether the last call has aborted a collective, which ends the execution.
    #[serde(skip)]
    pub has_aborted: bool,
}

pub(crate) fn format_process_name(index: usize) -> String {
    format!("{GROUP_NAME}-{index}")
}

pub(crate) fn build_space_settings(scenario: &Scenario) -> SpaceSettings {
    let mut limits = scenario.workload.limits;
    let target = &mut limits.schedule.recovery_target;
    *target = scenario.peer_checkpoint_period.unwrap_or(*target);
    SpaceSettings {
        chunk_threshold_bytes: CHUNK_THRESHOLD_BYTES,
        limits,
        ..SpaceSettings::default()
    }
}

pub(crate) fn list_tuples(output: &CallOutput) -> &[Tuple] {
    match output {
        CallOutput::Tuple(tuple) => tuple.as_slice(),
        CallOutput::Tuples(tuples) => tuples,
        _ => &[],
    }
}

/// Returns the number of tuples that `call` stores on chunk shards.
pub(crate) fn count_chunked_tuples(call: &Call) -> usize {
    let (Call::Put(tuples) | Call::PutAndTakeEach(tuples, _)) = call else { return 0 };
    tuples
        .iter()
        .filter(|tuple| codec::encode(tuple).len() > CHUNK_THRESHOLD_BYTES as usize)
        .count()
}

fn generate_payload(random: &mut Rng, scenario: &Scenario) -> Bytes {
    let is_large = scenario.has_large_values && random.u8(..50) == 0;
    let length =
        if is_large { CHUNK_BYTES + 100 } else { choose(random, [8, 8, 100, 400, 600, 5000]) };
    generate_bytes(random, length.min(scenario.workload.max_payload_bytes.unwrap_or(length)))
}

fn generate_bytes(random: &mut Rng, length: usize) -> Bytes {
    repeat_with(|| random.u64(..).to_le_bytes()).flatten().take(length).collect()
}

fn create_tuples(labels: Vec<Label>, random: &mut Rng, scenario: &Scenario) -> Vec<Tuple> {
    let create_tuple = |(tag, key, qualifier)| {
        let payload = match tag {
            BALLAST_TAG => generate_bytes(random, BALLAST_BYTES),
            RESIDENT_TAG => generate_bytes(random, 1),
            _ => generate_payload(random, scenario),
        };
        tuple![tag, key, qualifier, payload]
    };
    labels.into_iter().map(create_tuple).collect()
}

impl Program {
    pub fn get_step<'a>(&self, script: &'a Script) -> &'a Step {
        &script.steps[self.step_index]
    }

    /// Returns the next call. `entropy` differs between executions, like a clock.
    pub fn create_call(&self, script: &Script, scenario: &Scenario, entropy: i64) -> Call {
        let random = &mut Rng::with_seed(self.result_hash ^ scenario.seed);
        let timeout =
            choose(random, [None, None, Some(0), Some(20), Some(500)]).map(Duration::from_millis);
        let step = self.get_step(script).clone();
        match (self.version, &step) {
            (Version::Changed, _) => random.seed(!random.get_seed()),
            (Version::Noisy(noise), Step::Put(_) | Step::PutAndTakeEach(..)) => {
                random.seed(random.get_seed() ^ noise)
            }
            _ => {}
        }
        match step {
            Step::Put(labels) => Call::Put(create_tuples(labels, random, scenario)),
            Step::PutAndTakeEach(labels, templates) => {
                Call::PutAndTakeEach(create_tuples(labels, random, scenario), templates)
            }
            Step::Take { template, count } if random.u8(..4) == 0 => {
                Call::TakeMany { template, max_count: count - self.taken_count }
            }
            Step::Take { template, .. } => Call::Take { template, timeout },
            Step::TakeEach(templates) => Call::TakeEach(templates),
            Step::Read(template) => Call::Read { template, timeout },
            Step::Poll(template, timeout) => Call::Read { template, timeout: Some(timeout) },
            Step::ReadAll(template) => Call::ReadAll { template, max_count: None },
            Step::PutCounter => Call::Put(vec![tuple!["counter", self.next_counter]]),
            Step::Record => Call::Record(Value::Int(entropy)),
            Step::PollSuspension => Call::IsSuspendRequested,
            Step::Spawn { process_index, stream_count } => Call::Spawn {
                name: format_process_name(process_index),
                command: vec!["child".into()],
                stream_count,
                shape: Default::default(),
            },
            Step::Local(step) => unreachable!("{step:?} is no call"),
            Step::Collective { collective, has_mismatch } => {
                match evaluate_collective(
                    &self.bind_operand(&collective),
                    script.stream_index,
                    has_mismatch,
                    &self.collective_outputs,
                ) {
                    Progress::NextCall(call) => call,
                    _ => unreachable!("{collective:?} has ended"),
                }
            }
            Step::Finish => Call::Finish,
        }
    }

    /// Returns whether the `finish` of `script` has returned.
    pub fn has_ended(&self, script: &Script) -> bool {
        self.step_index == script.steps.len()
    }

    pub fn absorb_message(&mut self, hash: u64) {
        self.result_hash = xxh3_64_with_seed(&hash.to_le_bytes(), self.result_hash);
    }

    pub fn complete_local_step(&mut self) {
        self.step_index += 1;
    }

    pub fn is_changed(&self) -> bool {
        self.version == Version::Changed
    }

    /// Returns whether a checkpoint of `other` would restore this state.
    pub fn has_state_of(&self, other: &Self) -> bool {
        codec::encode(self) == codec::encode(other)
    }

    /// Returns whether the program is between two calls of a collective, where it cannot checkpoint.
    pub fn is_in_collective(&self) -> bool {
        !self.collective_outputs.is_empty()
    }

    /// Describes the next call for the history. A collective starts with its first call.
    pub fn describe_invocation(&self, script: &Script, call: &Call) -> Option<history::Call> {
        match self.get_step(script) {
            Step::Collective { .. } if self.is_in_collective() => None,
            Step::Collective { collective, .. } => {
                Some(history::Call::Collective(self.bind_operand(collective)))
            }
            _ => Some(describe_call(call)),
        }
    }

    fn bind_operand(&self, collective: &Collective) -> Collective {
        let operand = i64::from(self.result_hash as u32) + i64::from(self.is_changed());
        Collective { operand, ..collective.clone() }
    }

    /// Returns the outcome for the history, or `None` if a collective needs more calls.
    pub fn handle_output(
        &mut self,
        script: &Script,
        output: &CallOutput,
    ) -> Result<Option<Outcome>, Violation> {
        let Step::Collective { collective, has_mismatch } = self.get_step(script) else {
            self.complete_call(script, output);
            return Ok(Some(describe_output(output)));
        };
        self.collective_outputs.push(output.clone());
        let progress = evaluate_collective(
            &self.bind_operand(collective),
            script.stream_index,
            *has_mismatch,
            &self.collective_outputs,
        );
        self.has_aborted = matches!(progress, Progress::Aborted);
        let Progress::Complete(result) = progress else { return Ok(None) };
        let sums = result.map_err(|error| Violation(error.to_string()))?;
        self.collective_outputs.clear();
        self.complete_call(script, &CallOutput::Value(codec::encode(&sums).into()));
        Ok(Some(Outcome::Sums(sums)))
    }

    fn complete_call(&mut self, script: &Script, output: &CallOutput) {
        let tuples = list_tuples(output);
        let value = if let CallOutput::Value(value) = output { Some(value) } else { None };
        self.result_hash = xxh3_64_with_seed(&codec::encode(&(tuples, value)), self.result_hash);
        self.call_count += 1;
        self.must_suspend = value == Some(&Value::Bool(true));
        if let [Tuple(fields)] = tuples
            && let [_, Value::Int(counter)] = fields[..]
        {
            self.next_counter = counter + 1;
        }
        self.taken_count += tuples.len() as u64;
        let is_step_done = match self.get_step(script) {
            Step::Take { count, .. } => self.taken_count >= *count,
            Step::Read(_) => self.taken_count > 0,
            _ => true,
        };
        if is_step_done {
            self.step_index += 1;
            self.taken_count = 0;
        }
    }

    pub fn encode_checkpoint(&self, random: &mut Rng, scenario: &Scenario) -> Bytes {
        // Above 64 KiB a checkpoint waits for admission.
        let padding = if random.u8(..50) == 0 {
            vec![1; 70 << 10].into()
        } else {
            generate_payload(random, scenario)
        };
        let state = codec::encode(&(self, Payload(padding)));
        scenario.workload.checkpoint_format.encode_checkpoint(state)
    }

    pub fn decode_checkpoint(checkpoint: &Bytes, scenario: &Scenario) -> Option<Self> {
        let state = scenario.workload.checkpoint_format.decode_checkpoint(checkpoint)?;
        codec::decode::<(Self, Payload)>(&state).ok().map(|(program, _)| program)
    }
}
