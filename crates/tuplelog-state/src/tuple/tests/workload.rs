//! Generates the commands of a few processes in two spaces, with duplicates, recoveries and trims.

use bytes::Bytes;
use tuplelog_protocol::call::{
    Access, Call, CallHeader, CheckpointMark, Fence, NewTuple, Operation, Selector, TupleBody,
};
use tuplelog_protocol::chunk::{ChunkOwner, ChunkedValue};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::FeedUpdate;
use tuplelog_protocol::ids::{
    AttemptNumber, CallHash, CheckpointId, Digest, FeedVersion, Incarnation, ProcessId, Sequence,
    SpaceId,
};
use tuplelog_protocol::key::{TemplateKey, TupleKey};
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;

use crate::tuple::TupleCommand;

const PROCESS_COUNT: usize = 6;

#[derive(Debug)]
struct Process {
    header: CallHeader,
    checkpoint: CheckpointMark,
    /// The operation of the last call, unless a checkpoint covers it.
    operation: Option<Operation>,
}

#[derive(Debug)]
pub struct Workload {
    random: fastrand::Rng,
    processes: Vec<Process>,
    history: Vec<TupleCommand>,
    feed_version: FeedVersion,
    last_process: ProcessId,
    last_space: SpaceId,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let mut workload = Self {
            random: fastrand::Rng::with_seed(seed),
            processes: Vec::new(),
            history: Vec::new(),
            feed_version: FeedVersion(0),
            last_process: ProcessId(0),
            last_space: SpaceId(2),
        };
        (0..PROCESS_COUNT as u64).for_each(|rank| workload.start_process(SpaceId(1 + rank % 2)));
        workload
    }

    pub fn generate_command(&mut self) -> TupleCommand {
        let rank = self.random.usize(..PROCESS_COUNT);
        let space = self.processes[rank].header.space;
        let command = match self.random.u32(..200) {
            0..30 if !self.history.is_empty() => self.random.choice(&self.history).unwrap().clone(),
            30..60 => self.continue_call(rank),
            60..68 => self.recover_process(rank),
            68..78 => self.commit_checkpoint(rank),
            78..80 => self.finish_process(rank),
            80 => self.delete_spaces(vec![space]),
            81..85 => TupleCommand::CollectGarbage,
            85..90 => TupleCommand::BuildIndex(space, self.generate_template()),
            90..95 => TupleCommand::Unpark(vec![self.processes[rank].header.process]),
            95 => TupleCommand::PartitionIndexes,
            96 => TupleCommand::EnableMatchBlocks,
            97 => TupleCommand::DropIndexes(crate::tuple::IndexSelection {
                used_before: self.random.u64(..=self.history.len() as u64),
                kept_count: self.random.usize(..3),
            }),
            98 => TupleCommand::SweepTuples(Some(self.random.u64(..50).into())),
            99..105 => match self.start_call(rank) {
                TupleCommand::Call(call) if call.operation.get_new_tuples().is_empty() => {
                    TupleCommand::ScanCall(call)
                }
                command => command,
            },
            _ => self.start_call(rank),
        };
        self.history.push(command.clone());
        command
    }

    pub fn delete_all_spaces(&mut self) -> TupleCommand {
        self.delete_spaces((1..=self.last_space.0).map(SpaceId).collect())
    }

    fn start_process(&mut self, space: SpaceId) {
        self.last_process = self.last_process.next();
        let header = CallHeader {
            space,
            process: self.last_process,
            incarnation: Incarnation(1),
            sequence: Sequence(0),
            call_hash: CallHash::default(),
        };
        self.processes.push(Process {
            header,
            checkpoint: CheckpointMark::default(),
            operation: None,
        });
    }

    fn start_call(&mut self, rank: usize) -> TupleCommand {
        let header = &mut self.processes[rank].header;
        header.sequence = header.sequence.next();
        header.call_hash = CallHash(self.random.u64(..).to_le_bytes());
        let header = *header;
        let parts = 0..self.random.u32(1..4);
        let operation = match self.random.u32(..13) {
            0..5 => {
                Operation::Put(parts.map(|index| self.generate_tuple(&header, index)).collect())
            }
            5..8 => Operation::Wait(parts.map(|index| self.generate_selector(index)).collect()),
            12 => Operation::PutAndWait(
                parts.clone().map(|index| self.generate_tuple(&header, index)).collect(),
                parts.map(|index| self.generate_selector(index)).collect(),
            ),
            8 => Operation::Try(self.generate_selector(0)),
            9 => Operation::Attempt(self.generate_selector(0), AttemptNumber(2)),
            10 => Operation::Park(self.generate_selector(0), AttemptNumber(2)),
            _ => Operation::Record(self.random.bool().then(|| Payload(Bytes::from("value")))),
        };
        self.processes[rank].operation = Some(operation.clone());
        TupleCommand::Call(Call { header, operation })
    }

    /// Times out a wait, makes another attempt, diverges, or sends the last call again.
    fn continue_call(&mut self, rank: usize) -> TupleCommand {
        let Process { mut header, ref operation, .. } = self.processes[rank];
        let Some(operation) = operation.clone() else { return self.start_call(rank) };
        let operation = match operation {
            Operation::Wait(mut selectors) if self.random.bool() => {
                Operation::Try(selectors.remove(0))
            }
            Operation::Attempt(selector, _) | Operation::Park(selector, _) => {
                let create = if self.random.bool() { Operation::Attempt } else { Operation::Park };
                create(selector, AttemptNumber(self.random.u64(1..5)))
            }
            operation => operation,
        };
        if self.random.u32(..8) == 0 {
            header.call_hash = CallHash::default();
        }
        TupleCommand::Call(Call { header, operation })
    }

    fn recover_process(&mut self, rank: usize) -> TupleCommand {
        let Process { header, checkpoint, .. } = &mut self.processes[rank];
        header.incarnation = header.incarnation.next();
        let CallHeader { space, process, incarnation, .. } = *header;
        TupleCommand::Fence(Fence { space, process, incarnation, checkpoint: *checkpoint })
    }

    /// The checkpoint precedes the last call, which may still be waiting.
    fn commit_checkpoint(&mut self, rank: usize) -> TupleCommand {
        let Process { header, checkpoint, .. } = &mut self.processes[rank];
        *checkpoint = CheckpointMark {
            id: CheckpointId {
                incarnation: header.incarnation,
                counter: checkpoint.id.counter + 1,
            },
            sequence: Sequence(header.sequence.0.saturating_sub(1)),
        };
        let checkpoints = vec![(header.process, *checkpoint)];
        self.append_to_feed(FeedUpdate { checkpoints, ..FeedUpdate::default() })
    }

    fn finish_process(&mut self, rank: usize) -> TupleCommand {
        let CallHeader { space, process, .. } = self.processes.remove(rank).header;
        self.start_process(space);
        let finished = std::iter::once(process.0..process.0 + 1).collect();
        self.append_to_feed(FeedUpdate { finished, ..FeedUpdate::default() })
    }

    fn delete_spaces(&mut self, deleted_spaces: Vec<SpaceId>) -> TupleCommand {
        let finished: Vec<_> = (self.processes)
            .extract_if(.., |process| deleted_spaces.contains(&process.header.space))
            .map(|process| process.header.process.0..process.header.process.0 + 1)
            .collect();
        self.last_space = self.last_space.next();
        finished.iter().for_each(|_| self.start_process(self.last_space));
        self.append_to_feed(FeedUpdate { finished, deleted_spaces, ..FeedUpdate::default() })
    }

    fn append_to_feed(&mut self, update: FeedUpdate) -> TupleCommand {
        let from = self.feed_version;
        self.feed_version = from.next();
        TupleCommand::ApplyFeed(FeedUpdate { from, to: self.feed_version, ..update })
    }

    fn generate_values(&mut self) -> Vec<Value> {
        let generate_value = |random: &mut fastrand::Rng| match random.u32(..8) {
            0..5 => Value::Int(random.i64(0..2)),
            5 => Value::Str("a key this long is stored on".to_owned()),
            6 => Value::Str("tag".to_owned()),
            _ => Value::Bool(true),
        };
        (0..self.random.u32(1..4)).map(|_| generate_value(&mut self.random)).collect()
    }

    fn generate_tuple(&mut self, header: &CallHeader, index: u32) -> NewTuple {
        let tuple = Tuple(self.generate_values());
        let body = if self.random.u32(..4) == 0 {
            let owner =
                ChunkOwner::Put { sequence: header.sequence, index, digest: Digest([0; 16]) };
            let length = if header.sequence.0.is_multiple_of(2) { 1 << 20 } else { 100 << 30 };
            let value = ChunkedValue { process: header.process, owner, length, shard_count: 1 };
            TupleBody::Chunked(Box::new(value))
        } else {
            TupleBody::Inline(Payload(tuple.encode()))
        };
        NewTuple { key: TupleKey::from(&tuple), body }
    }

    fn generate_template(&mut self) -> TemplateKey {
        let patterns = self.generate_values().into_iter().map(|value| match self.random.u32(..4) {
            0 => Pattern::Any,
            1 => Pattern::Type(value.field_type()),
            _ => Pattern::Equal(value),
        });
        TemplateKey::from(&Template(patterns.collect()))
    }

    fn generate_selector(&mut self, index: u32) -> Selector {
        Selector {
            index,
            template: self.generate_template(),
            access: if self.random.u32(..3) == 0 { Access::Read } else { Access::Take },
            max_count: self.random.choice([1, 1, 1, 3, u64::MAX]).unwrap(),
        }
    }
}
