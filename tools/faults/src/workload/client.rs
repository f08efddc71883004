//! A process handle that records its calls, and the state that its checkpoints hold.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use tuplelog::{ANY, FieldType, OpenOptions, Pattern, Process, Value};
use tuplelog_checker::HistoryFile;
use tuplelog_checker::history::{Call, Checkpoint, Event, Outcome, Template, Tuple, Wait};
use tuplelog_protocol::job::environment;
use tuplelog_protocol::shim::{ShimReply, ShimRequest, WorkerIdentity};
use tuplelog_transport::ShimSocket;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::checkpoint_format::CheckpointFormat;
use super::collectives::run_collective;
use super::files::{match_as_file, put_as_file, uses_file};
use super::has_large_values;
use super::publications::{Publication, check_publication, publish_file};
use super::streams::{broadcast_value, exchange_value};

const PROMOTION_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The tuples with this tag are small enough for the retention limit of the coupled job.
pub const HALO_TAG: &str = "halo";

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    call_count: u64,
    /// Absorbs every outcome, so that a wrong replay changes all later calls.
    random_seed: u64,
    /// The token that this process must take next.
    pub token: Option<Tuple>,
    /// The number of tuples that this process has in the archive.
    pub archived_count: u32,
    /// The rounds that a process of the coupled job has begun.
    pub round: u64,
    /// The tasks that a process of the job of idle takers has put or taken.
    pub task_count: u64,
    last_publication: Option<Publication>,
}

pub struct Client<'a> {
    process: Process,
    history: &'a mut HistoryFile,
    /// What the history says so far.
    is_standby: bool,
    is_crash_requested: bool,
    pub state: State,
    /// A changed program has another one, and so puts other tuples.
    pub version: i64,
}

pub fn create_template(tag: &str, key: Option<i64>) -> Template {
    Template { tag: Some(tag.into()), key, id: None }
}

impl<'a> Client<'a> {
    pub fn open(history: &'a mut HistoryFile, options: &OpenOptions, seed: u64) -> Result<Self> {
        let mut process = options.open()?;
        let restored = CheckpointFormat::from_rank(&process).restore_state(&mut process)?;
        let state = match &restored {
            // Padding follows the state.
            Some(bytes) => State::deserialize(&mut serde_json::Deserializer::from_slice(bytes))?,
            None => {
                let random_seed = xxh3_64_with_seed(
                    process.name().as_bytes(),
                    seed + u64::from(process.stream_index()),
                );
                State { random_seed, ..State::default() }
            }
        };
        let checkpoint = restored.map(|bytes| describe_checkpoint(&state, &bytes));
        let is_standby = process.is_standby();
        if is_standby {
            history.append_event(Event::Standby)?;
        }
        history.append_event(Event::Open { incarnation: process.incarnation().0, checkpoint })?;
        if is_standby {
            watch_promotion(history.try_clone()?)?;
        }
        if process.stream_count() > 1 {
            history.append_event(Event::CompleteRestore)?;
            process.complete_restore()?;
        }
        Ok(Self { process, history, is_standby, is_crash_requested: false, state, version: 0 })
    }

    /// Makes a standby crash soon after it invokes the call that promotes it.
    pub fn request_promotion_crash(&mut self) {
        self.is_crash_requested = self.is_standby;
    }

    pub fn get_group_position(&self) -> Result<(u32, u32)> {
        self.process.rank().zip(self.process.size()).context("the worker has no rank")
    }

    /// Returns the index of the stream, and the number of streams.
    pub fn get_stream_position(&self) -> (u32, u32) {
        (self.process.stream_index(), self.process.stream_count())
    }

    /// Makes every later call depend on all results that the previous stream has seen so far.
    pub fn exchange_state_hash(&mut self) -> Result<()> {
        if self.process.stream_count() > 1 {
            let hash = exchange_value(self.state.random_seed)?;
            self.state.random_seed = xxh3_64_with_seed(&hash.to_le_bytes(), self.state.random_seed);
        }
        Ok(())
    }

    /// Returns the `value` of stream 0.
    pub fn broadcast_to_streams(&self, value: u64) -> Result<u64> {
        Ok(broadcast_value(self.process.stream_index(), self.process.stream_count(), value)?)
    }

    /// Replaces the output file of this stream in `directory`.
    pub fn publish_state(&mut self, directory: &Path) -> Result<()> {
        let name = format!("{}.{}.output", self.process.name(), self.process.stream_index());
        let path = directory.join(name);
        self.state.last_publication.map_or(Ok(()), |last| check_publication(&path, last))?;
        let publication =
            Publication { call_count: self.state.call_count, state_hash: self.state.random_seed };
        self.state.last_publication = Some(publication);
        publish_file(&mut self.process, &path, publication)
    }

    /// Kills the OS process of this stream.
    pub fn crash_stream(&mut self) -> Result<()> {
        self.history.append_event(Event::Crash)?;
        Ok(kill_process(getpid(), Signal::KILL)?)
    }

    pub fn get_incarnation(&self) -> u64 {
        self.process.incarnation().0
    }

    pub fn is_replaying(&self) -> bool {
        self.process.is_replaying()
    }

    /// Returns a number that is the same in every incarnation.
    pub fn draw_number(&mut self, range: Range<i64>) -> i64 {
        let mut random = fastrand::Rng::with_seed(self.state.random_seed);
        self.state.random_seed = random.u64(..);
        random.i64(range)
    }

    pub fn create_tuple(&mut self, tag: &str, key: i64) -> Tuple {
        let id = self.draw_number(0..i64::MAX) ^ self.version;
        Tuple { tag: tag.into(), key, id, digest: compute_digest(&generate_payload(tag, id)) }
    }

    /// Puts `tuple` and takes a match of `template`, and computes for `duration` meanwhile.
    pub fn run_overlapped_exchange(
        &mut self,
        tuple: Tuple,
        template: Template,
        duration: Duration,
    ) -> Result<()> {
        let exchange = |process: &mut Process| {
            process.start_exchange(vec![convert_tuple(&tuple)], &[convert_template(&template)])?;
            if !process.is_replaying() {
                std::thread::sleep(duration);
            }
            describe_tuples(&process.wait_exchange()?)
        };
        let call = Call::PutAndTakeEach(vec![tuple.clone()], vec![template.clone()]);
        self.record_call(call, exchange).map(drop)
    }

    /// Puts one tuple for each of `keys`, and returns them.
    pub fn put_tuples(
        &mut self,
        tag: &str,
        keys: impl IntoIterator<Item = i64>,
    ) -> Result<Vec<Tuple>> {
        let tuples: Vec<Tuple> = keys.into_iter().map(|key| self.create_tuple(tag, key)).collect();
        self.run_call(Call::Put(tuples.clone()))?;
        Ok(tuples)
    }

    pub fn take_tuple(&mut self, template: Template, wait: Wait) -> Result<Option<Tuple>> {
        Ok(self.fetch_tuples(Call::Take { template, wait })?.pop())
    }

    pub fn fetch_tuples(&mut self, call: Call) -> Result<Vec<Tuple>> {
        Ok(if let Outcome::Tuples(tuples) = self.run_call(call)? { tuples } else { Vec::new() })
    }

    /// Spawns a process that runs `command`.
    pub fn spawn_process(&mut self, command: &[String]) -> Result<()> {
        let name = format!("{}.{}", self.process.name(), self.state.call_count);
        let spawn =
            |process: &mut Process| Ok(process.spawn(&name, command).map(|()| Outcome::Done)?);
        self.record_call(Call::Spawn(name.clone()), spawn).map(drop)
    }

    pub fn run_call(&mut self, call: Call) -> Result<Outcome> {
        let has_file = uses_file(self.state.call_count);
        self.record_call(call.clone(), |process| execute_call(process, &call, has_file))
    }

    fn record_call(
        &mut self,
        call: Call,
        execute: impl FnOnce(&mut Process) -> Result<Outcome>,
    ) -> Result<Outcome> {
        self.history.append_event(Event::Invoke(call))?;
        if self.is_crash_requested && !self.process.is_replaying() {
            self.is_crash_requested = false;
            schedule_crash(self.history.try_clone()?);
        }
        let outcome = execute(&mut self.process)?;
        self.record_completion(Event::Return(outcome.clone()))?;
        self.state.call_count += 1;
        self.state.random_seed =
            xxh3_64_with_seed(&serde_json::to_vec(&outcome)?, self.state.random_seed);
        Ok(outcome)
    }

    /// The choice is not seeded, because incarnations may checkpoint at different calls.
    pub fn checkpoint_occasionally(&mut self) -> Result<()> {
        if fastrand::u32(..60) != 0 && !self.process.is_checkpoint_due() {
            return Ok(());
        }
        let padding_length = match fastrand::u32(..50) {
            0 => 5 << 20,
            1..10 => 100 << 10,
            _ => 0,
        };
        self.save_checkpoint(padding_length, fastrand::bool())
    }

    /// The padding slows the flush, so that the process often waits at its retention limit.
    pub fn checkpoint_if_due(&mut self) -> Result<()> {
        let is_due = self.process.stream_index() == 0 && self.process.is_checkpoint_due();
        if self.broadcast_to_streams(is_due.into())? == 1 {
            self.save_checkpoint(300 << 10, false)
        } else {
            Ok(())
        }
    }

    pub fn save_checkpoint(&mut self, padding_length: usize, waits: bool) -> Result<()> {
        let mut bytes = serde_json::to_vec(&self.state)?;
        bytes.extend(generate_bytes(padding_length, self.state.random_seed));
        self.history.append_event(Event::Checkpoint(describe_checkpoint(&self.state, &bytes)))?;
        let waits = waits && !self.process.is_replaying();
        CheckpointFormat::from_rank(&self.process).save_state(&mut self.process, bytes, waits)?;
        // A promotion may have found more calls to replay, and then nothing was saved.
        if !waits || self.process.is_replaying() {
            return Ok(());
        }
        self.record_completion(Event::CheckpointCommitted)
    }

    fn record_completion(&mut self, event: Event) -> Result<()> {
        if self.is_standby && !self.process.is_standby() {
            self.is_standby = false;
            self.history.append_event(Event::Promoted)?;
        }
        Ok(self.history.append_event(event)?)
    }
}

/// Records the promotion when the client has reported it to the shim. The call that causes the
/// promotion may wait for a tuple long after that.
fn watch_promotion(mut history: HistoryFile) -> Result<()> {
    let socket = connect_to_shim()?;
    std::thread::spawn(move || -> Result<()> {
        while await_identity(&socket)?.is_standby {
            std::thread::sleep(PROMOTION_POLL_INTERVAL);
        }
        Ok(history.append_event(Event::PromotionCommitted)?)
    });
    Ok(())
}

pub fn connect_to_shim() -> Result<ShimSocket> {
    let path = std::env::var_os(environment::SHIM_SOCKET).context(environment::SHIM_SOCKET)?;
    Ok(ShimSocket::connect(Path::new(&path))?)
}

pub fn await_identity(socket: &ShimSocket) -> Result<WorkerIdentity> {
    socket.send(&ShimRequest::AwaitStart)?;
    match socket.receive()? {
        ShimReply::Started(identity) => Ok(identity),
        other => anyhow::bail!("the shim answered AwaitStart with {other:?}"),
    }
}

/// Kills this process after 0.1 to 51 ms, which spans the steps of a promotion at any load.
fn schedule_crash(mut history: HistoryFile) {
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_micros(100 << fastrand::u32(..10)));
        history.append_event(Event::Crash)?;
        anyhow::Ok(kill_process(getpid(), Signal::KILL)?)
    });
}

fn execute_call(process: &mut Process, call: &Call, has_file: bool) -> Result<Outcome> {
    let tuples = match call {
        Call::Take { template, wait } | Call::Read { template, wait }
            if has_file && *wait != Wait::Never =>
        {
            let is_take = matches!(call, Call::Take { .. });
            Vec::from_iter(match_as_file(process, convert_template(template), *wait, is_take)?)
        }
        Call::Put(tuples) => {
            match &tuples[..] {
                [tuple] if has_file => put_as_file(process, convert_tuple(tuple))?,
                [tuple] => process.put(convert_tuple(tuple))?,
                _ => process.put_many(tuples.iter().map(convert_tuple).collect())?,
            }
            return Ok(Outcome::Done);
        }
        Call::Take { template, wait } => {
            let template = &convert_template(template);
            Vec::from_iter(match *wait {
                Wait::Never => process.try_take(template)?,
                Wait::TimeoutMs(ms) => process.take_timeout(template, Duration::from_millis(ms))?,
                Wait::Forever => Some(process.take(template)?),
            })
        }
        Call::Read { template, wait } => {
            let template = &convert_template(template);
            Vec::from_iter(match *wait {
                Wait::Never => process.try_read(template)?,
                Wait::TimeoutMs(ms) => process.read_timeout(template, Duration::from_millis(ms))?,
                Wait::Forever => Some(process.read(template)?),
            })
        }
        Call::TakeEach(templates) => {
            process.take_each(&templates.iter().map(convert_template).collect::<Vec<_>>())?
        }
        Call::PutAndTakeEach(tuples, templates) => process.put_and_take_each(
            tuples.iter().map(convert_tuple).collect(),
            &templates.iter().map(convert_template).collect::<Vec<_>>(),
        )?,
        Call::TakeMany { template, max_count } => {
            process.take_many(&convert_template(template), *max_count)?
        }
        Call::ReadAll { template, max_count } => {
            process.read_all(&convert_template(template), *max_count)?
        }
        Call::Record(value) => match process.record(*value)? {
            Value::Int(value) => return Ok(Outcome::Value(value)),
            other => anyhow::bail!("`record` of {value} returned {other}"),
        },
        Call::Finish => return Ok(process.finish().map(|()| Outcome::Done)?),
        Call::Collective(collective) => return run_collective(process, collective),
        Call::IsSuspendRequested => unreachable!("no worker stops cooperatively"),
        Call::Spawn(_) => unreachable!("`spawn_process` has the command"),
    };
    describe_tuples(&tuples)
}

fn describe_tuples(tuples: &[tuplelog::Tuple]) -> Result<Outcome> {
    tuples.iter().map(describe_tuple).collect::<Result<_>>().map(Outcome::Tuples)
}

fn convert_tuple(tuple: &Tuple) -> tuplelog::Tuple {
    tuplelog::tuple![
        tuple.tag.as_str(),
        tuple.key,
        tuple.id,
        generate_payload(&tuple.tag, tuple.id)
    ]
}

fn convert_template(template: &Template) -> tuplelog::Template {
    tuplelog::Template(vec![
        template.tag.as_deref().map_or(ANY, Pattern::from),
        template.key.map_or(FieldType::Int.into(), Pattern::from),
        template.id.map_or(ANY, Pattern::from),
        FieldType::Bytes.into(),
    ])
}

fn describe_tuple(tuple: &tuplelog::Tuple) -> Result<Tuple> {
    Ok(Tuple {
        tag: tuple.get_str(0)?.into(),
        key: tuple.get_int(1)?,
        id: tuple.get_int(2)?,
        digest: compute_digest(tuple.get_bytes(3)?),
    })
}

fn describe_checkpoint(state: &State, bytes: &[u8]) -> Checkpoint {
    Checkpoint { call_count: state.call_count, digest: compute_digest(bytes) }
}

/// Most payloads are inline, 3% are one chunk, and one in 2,000 is two chunks. With large values, a
/// quarter of those are 17 chunks.
fn generate_payload(tag: &str, id: i64) -> Vec<u8> {
    let seed = id as u64;
    let mut random = fastrand::Rng::with_seed(seed);
    let length = match random.u32(..2000) {
        _ if tag == HALO_TAG => random.usize(..40 << 10),
        0 if has_large_values() && random.u32(..4) == 0 => 66 << 20,
        0 => 5 << 20,
        1..60 => random.usize(30 << 10..200 << 10),
        _ => random.usize(..2 << 10),
    };
    generate_bytes(length, seed)
}

pub fn generate_bytes(length: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

fn compute_digest(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}
