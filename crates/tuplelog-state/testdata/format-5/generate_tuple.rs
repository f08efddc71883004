//! Wrote `tuple.bin` and `tuple-increments.bin`, as an example of `tuplelog-state`. It draws every command
//! of tuple format 5. Some logs begin with segments of an earlier release.

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{call::*, chunk::*, control::*, ids::*, key::*, template, tuple};
use tuplelog_state::{StateMachine, StateSnapshot, tuple::*};

fn draw(bound: u64) -> u64 {
    fastrand::u64(..bound)
}

fn draw_id<T: From<u64>>(count: u64) -> T {
    T::from(1 + draw(count))
}

fn choose<T>(values: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
    fastrand::choice(values).unwrap()
}

fn draw_header(step: u64) -> CallHeader {
    let process = ProcessId(step / 100 + 1 + draw(6));
    let (space, incarnation) = (SpaceId(1 + process.0 % 2), Incarnation(1 + step / 150));
    CallHeader {
        space,
        process,
        incarnation,
        sequence: Sequence(step + 1),
        call_hash: CallHash([step as u8; 8]),
    }
}

fn draw_fence(step: u64) -> Fence {
    let CallHeader { space, process, incarnation, .. } = draw_header(step);
    let checkpoint = CheckpointMark {
        id: CheckpointId { incarnation, counter: step },
        sequence: Sequence(step / 2),
    };
    Fence { space, process, incarnation, checkpoint }
}

fn draw_feed_update(step: u64) -> FeedUpdate {
    let Fence { process, checkpoint, .. } = draw_fence(step);
    let mut update = FeedUpdate {
        from: FeedVersion(0),
        to: FeedVersion(step),
        checkpoints: vec![(process, checkpoint)],
        ..FeedUpdate::default()
    };
    if step > 200 {
        update.finished.push(1..3);
    }
    if step > 340 {
        update.finished.extend([4..5, 6..7, 8..9]);
        update.deleted_spaces.push(SpaceId(1));
    }
    update
}

fn draw_tuple_command(_: &TupleState, step: u64) -> TupleCommand {
    let header = draw_header(step);
    let (tag, number) = (choose(["a", "b"]), draw(4) as i64);
    let tuple = tuple![tag, number, 0.5];
    let owner = ChunkOwner::Put { sequence: header.sequence, index: 0, digest: Digest([2; 16]) };
    let value = ChunkedValue { process: header.process, owner, length: 70_000, shard_count: 3 };
    let body =
        choose([TupleBody::Inline(Payload(tuple.encode())), TupleBody::Chunked(value.into())]);
    let tuples = vec![NewTuple { key: TupleKey::from(&tuple), body }];
    let template = TemplateKey::from(&choose([
        template![tag, number, ANY],
        template![tag, ANY, 0.5],
        template![ANY, number + 2, ANY],
    ]));
    let (access, max_count) = choose([(Access::Take, 1), (Access::Take, 1), (Access::Read, 1)]);
    let selector = Selector { index: 0, template: template.clone(), access, max_count };
    let operation = match draw(25) {
        0 => return TupleCommand::Fence(draw_fence(step)),
        1 => return TupleCommand::ApplyFeed(draw_feed_update(step)),
        2 => return TupleCommand::AcknowledgeReleases(OutboxPosition(step / 100)),
        3 => return TupleCommand::BuildIndex(header.space, template),
        4 => return TupleCommand::CollectGarbage,
        5 => return TupleCommand::Unpark(vec![header.process]),
        19 => {
            let incarnations = vec![(header.process, Incarnation(step / 150))];
            return TupleCommand::Revoke(Revocation { space: header.space, incarnations });
        }
        20 => return TupleCommand::Withdraw(vec![header.process]),
        21 if draw(4) == 0 => {
            return TupleCommand::SetLimits(choose([TupleLimits::TINY, TupleLimits::PRODUCTION]));
        }
        22 if step > 100 => return TupleCommand::PartitionIndexes,
        23 => {
            return TupleCommand::DropIndexes(IndexSelection {
                used_before: draw(step + 1),
                kept_count: draw(2) as usize,
            });
        }
        24 => return TupleCommand::SweepTuples(choose([None, Some(draw_id(40))])),
        6 | 7 => Operation::Wait(vec![selector].into()),
        8 | 9 => Operation::Try(Selector { max_count: draw_id(3), ..selector }),
        10 => Operation::Attempt(selector, draw_id(2)),
        11 => Operation::Park(selector, draw_id(2)),
        12 => Operation::Record(choose([None, Some(Payload(tuple.encode()))])),
        13 => Operation::PutAndWait(tuples, vec![Selector { index: 1, ..selector }]),
        _ => Operation::Put(tuples.into()),
    };
    let create_command = if draw(8) == 0 { TupleCommand::ScanCall } else { TupleCommand::Call };
    create_command(Call { header, operation })
}

fn encode_snapshot(snapshot: Box<dyn StateSnapshot>) -> Payload {
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    Payload(bytes.into())
}

/// Returns the increments of each log.
fn write_logs<M: StateMachine>(
    path: &str,
    old_directory: &str,
    log_count: u64,
    draw_command: fn(&M, u64) -> M::Command,
) -> Vec<Vec<Payload>> {
    let old_logs = std::fs::read(format!("../{old_directory}/{path}")).unwrap();
    let old_logs: Vec<Vec<(Payload, Payload)>> = codec::decode(&old_logs.into()).unwrap();
    let generate_log = |seed: u64| {
        fastrand::seed(seed);
        let mut state = M::default();
        let segments = (0..5).map(|segment| {
            let old_log = old_logs.get(seed as usize).filter(|_| seed < 3 && segment <= seed);
            let entry = old_log.map(|log| log[segment as usize].0.0.clone());
            let mut commands: Vec<M::Command> = Vec::new();
            if let Some(entry) = &entry {
                for command in codec::decode::<Vec<_>>(entry).unwrap() {
                    state.apply(command, &mut Vec::new());
                }
            } else {
                for step in 100 * segment..100 * (segment + 1) {
                    let command = draw_command(&state, step);
                    state.apply(codec::decode(&codec::encode(&command)).unwrap(), &mut Vec::new());
                    commands.push(command);
                }
            }
            let entry = Payload(entry.unwrap_or_else(|| codec::encode(&commands)));
            let snapshot = encode_snapshot(state.capture_snapshot());
            ((entry, snapshot), encode_snapshot(state.take_increment()))
        });
        segments.collect::<(Vec<_>, Vec<_>)>()
    };
    let (logs, increments): (Vec<_>, _) = (0..log_count).map(generate_log).collect();
    std::fs::write(path, codec::encode(&logs)).unwrap();
    increments
}

fn main() {
    let increments = write_logs("tuple.bin", "format-4", 4, draw_tuple_command);
    std::fs::write("tuple-increments.bin", codec::encode(&increments)).unwrap();
}
