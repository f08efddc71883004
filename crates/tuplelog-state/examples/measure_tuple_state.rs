//! Measures the time and memory of the tuple state machine alone, on one thread.
//!
//! `cargo run --release -p tuplelog-state --example measure_tuple_state -- [TUPLE_COUNT]`

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::call::{
    Access, Call, CallHeader, CheckpointMark, NewTuple, Operation, Selector, TupleBody,
};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{CallHash, CheckpointId, Incarnation, ProcessId, Sequence, SpaceId};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::value::FieldType;
use tuplelog_protocol::{template, tuple};
use tuplelog_state::StateMachine;
use tuplelog_state::tuple::{TupleCommand, TupleLimits, TupleState};

/// The allocator of the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SPACE: SpaceId = SpaceId(1);
const PROCESS_COUNT: u64 = 6400;
const BATCH_LENGTH: usize = 256;
const PAIR_COUNT: i64 = 300_000;

#[derive(Default)]
struct Shard {
    state: TupleState,
    sequence: Sequence,
}

impl Shard {
    /// Applies `operations` as calls of many processes, and prints the time of each.
    fn measure_calls(&mut self, label: &str, mut operations: impl Iterator<Item = Operation>) {
        let (mut call_count, mut total_time, mut max_time) = (0, Duration::ZERO, Duration::ZERO);
        loop {
            let batch = operations.by_ref().take(BATCH_LENGTH);
            let commands: Vec<_> = batch.map(|operation| self.make_call(operation)).collect();
            if commands.is_empty() {
                break;
            }
            call_count += commands.len() as u32;
            let batch_time = self.apply_batch(commands);
            (total_time, max_time) = (total_time + batch_time, max_time.max(batch_time));
        }
        println!("{label}: {:?} per call, slowest batch {max_time:.1?}", total_time / call_count);
    }

    /// Applies `command` until `is_done`, and prints the time of the steps.
    fn measure_steps(
        &mut self,
        label: &str,
        command: &TupleCommand,
        is_done: impl Fn(&TupleState) -> bool,
    ) {
        let mut times = Vec::new();
        while !is_done(&self.state) {
            times.push(self.apply_batch(vec![command.clone()]));
        }
        let (total_time, max_time) = (times.iter().sum::<Duration>(), times.iter().max());
        let max_time = max_time.copied().unwrap_or_default();
        println!("{label}: {total_time:.1?} in {} steps, slowest {max_time:.1?}", times.len());
    }

    fn measure_feed(&mut self, label: &str, update: FeedUpdate) {
        let from = self.state.sessions().feed_cursor();
        let command = TupleCommand::ApplyFeed(FeedUpdate { from, to: from.next(), ..update });
        println!("{label}, feed entry: {:.1?}", self.apply_batch(vec![command]));
        self.measure_steps(label, &TupleCommand::CollectGarbage, |state| !state.has_garbage());
    }

    fn measure_trim(&mut self) {
        let id = CheckpointId { incarnation: Incarnation(1), counter: self.sequence.0 };
        let mark = CheckpointMark { id, sequence: self.sequence };
        let checkpoints = (1..=PROCESS_COUNT).map(|process| (ProcessId(process), mark)).collect();
        self.measure_feed("trim", FeedUpdate { checkpoints, ..FeedUpdate::default() });
    }

    fn measure_snapshot(&self) {
        let start = Instant::now();
        let snapshot = self.state.capture_snapshot();
        println!("snapshot capture: {:.1?}", start.elapsed());
        let (start, mut bytes) = (Instant::now(), Vec::new());
        snapshot.write_to(&mut bytes).expect("writing to memory succeeds");
        println!("snapshot write: {:.1?}, {} bytes", start.elapsed(), bytes.len());
        let start = Instant::now();
        let restored_state = TupleState::restore_snapshot(&bytes.into()).expect("it is valid");
        println!("snapshot restore: {:.1?}", start.elapsed());
        assert_eq!(restored_state.get_statistics(), self.state.get_statistics());
    }

    fn make_call(&mut self, operation: Operation) -> TupleCommand {
        self.sequence = self.sequence.next();
        let header = CallHeader {
            space: SPACE,
            process: ProcessId(1 + self.sequence.0 * 2_654_435_761 % PROCESS_COUNT),
            incarnation: Incarnation(1),
            sequence: self.sequence,
            call_hash: CallHash::default(),
        };
        TupleCommand::Call(Call { header, operation })
    }

    fn apply_batch(&mut self, commands: Vec<TupleCommand>) -> Duration {
        let mut payload_changes = Vec::with_capacity(commands.len());
        let start = Instant::now();
        for command in commands {
            self.state.apply(command, &mut payload_changes).result.expect("it is accepted");
        }
        start.elapsed()
    }
}

fn make_put(key: i64) -> Operation {
    let payload = Bytes::from_static(&[0; 64]);
    let key = TupleKey::from(&tuple!["result", key, payload.clone()]);
    Operation::Put([NewTuple { key, body: TupleBody::Inline(Payload(payload)) }].into())
}

fn make_keyed_template(key: i64) -> TemplateKey {
    TemplateKey::from(&template!["result", key, FieldType::Bytes])
}

fn make_take(key: i64) -> Operation {
    let template = make_keyed_template(key);
    Operation::Wait([Selector { index: 0, template, access: Access::Take, max_count: 1 }].into())
}

fn read_resident_bytes() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("the system is Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.trim_end_matches("kB").trim().parse::<i64>().ok()).unwrap_or(0) << 10
}

fn main() {
    let argument = std::env::args().nth(1);
    let tuple_count: i64 = argument.map_or(1_000_000, |text| text.parse().expect("TUPLE_COUNT"));
    let initial_bytes = read_resident_bytes();
    let mut shard = Shard::default();
    let limits = TupleCommand::SetLimits(TupleLimits::PRODUCTION);
    shard.apply_batch(vec![limits, TupleCommand::PartitionIndexes]);
    shard.measure_calls("put without an index", (0..tuple_count).map(make_put));
    let bag_template = TemplateKey::from(&template!["result", FieldType::Int, FieldType::Bytes]);
    for template in [make_keyed_template(0), bag_template.clone()] {
        let command = TupleCommand::BuildIndex(SPACE, template.clone());
        shard.measure_steps("index build", &command, |state| state.is_indexed(SPACE, &template));
        let resident_bytes = (read_resident_bytes() - initial_bytes) / tuple_count;
        let estimated_bytes = shard.state.estimate_memory_bytes() / tuple_count as u64;
        println!("bytes per tuple: {resident_bytes} resident, {estimated_bytes} estimated");
    }
    let (template, max_count) = (bag_template, tuple_count as u64 / 10);
    let read_all = Operation::Try(Selector { index: 0, template, access: Access::Read, max_count });
    shard.measure_calls("read a tenth of the tuples", [read_all].into_iter());
    let new_keys = tuple_count..tuple_count + PAIR_COUNT;
    let put_then_take = new_keys.clone().flat_map(|key| [make_put(key), make_take(key)]);
    shard.measure_calls("put, then take it", put_then_take);
    shard.measure_trim();
    shard.measure_calls("take, then put", new_keys.flat_map(|key| [make_take(key), make_put(key)]));
    shard.measure_trim();
    let random_keys = (0..PAIR_COUNT).map(|_| fastrand::i64(0..tuple_count));
    let take_and_replace = random_keys.flat_map(|key| [make_take(key), make_put(key)]);
    shard.measure_calls("take a random old tuple, then put", take_and_replace);
    shard.measure_trim();
    shard.measure_snapshot();
    let finished = std::iter::once(1..PROCESS_COUNT + 1).collect();
    let deletion = FeedUpdate { finished, deleted_spaces: vec![SPACE], ..FeedUpdate::default() };
    shard.measure_feed("space deletion", deletion);
}
