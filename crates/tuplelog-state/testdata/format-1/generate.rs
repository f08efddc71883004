//! Wrote the files beside it, as an example of `tuplelog-state` 0.1.0. It draws every command of each
//! state machine, with small ids so that most commands name something that exists.

use std::time::Duration;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{
    call::*, chunk::*, cluster::*, control::*, ids::*, job::*, key::*, space::*,
};
use tuplelog_protocol::{template, tuple};
use tuplelog_state::{StateMachine, chunk::*, control::*, tuple::*};

fn draw(bound: u64) -> u64 {
    fastrand::u64(..bound)
}

fn draw_id<T: From<u64>>(count: u64) -> T {
    T::from(1 + draw(count))
}

fn choose<T>(values: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
    fastrand::choice(values).unwrap()
}

fn write_logs<M: StateMachine>(
    path: &str,
    log_count: u64,
    draw_command: fn(&M, u64) -> M::Command,
) {
    let generate_log = |seed| {
        fastrand::seed(seed);
        let mut state = M::default();
        let segments = (0..4).map(|segment| {
            let mut commands = Vec::new();
            for step in 100 * segment..100 * (segment + 1) {
                let command = draw_command(&state, step);
                state.apply(codec::decode(&codec::encode(&command)).unwrap(), &mut Vec::new());
                commands.push(command);
            }
            let mut snapshot = Vec::new();
            state.capture_snapshot().write_to(&mut snapshot).unwrap();
            (Payload(codec::encode(&commands)), Payload(snapshot.into()))
        });
        segments.collect::<Vec<_>>()
    };
    let logs: Vec<_> = (0..log_count).map(generate_log).collect();
    std::fs::write(path, codec::encode(&logs)).unwrap();
}

fn draw_cluster_command(step: u64) -> ClusterCommand {
    let is_initial = step < 4;
    let store = StoreId(if is_initial { 1 } else { draw_id(4) });
    let shard =
        if is_initial { ShardId::tuple(0) } else { choose([ShardId::tuple(0), ShardId::chunk(1)]) };
    let base_version = PlacementVersion(if is_initial { 0 } else { draw(3) });
    match if is_initial { step } else { draw(6) } {
        0 => ClusterCommand::Found(
            ClusterSettings { chunk_shard_count: 7, ..ClusterSettings::new(1) },
            store,
        ),
        1 => ClusterCommand::RegisterServer(ServerDescriptor {
            store,
            name: format!("s{}", store.0),
            rack: "r".into(),
        }),
        2 => ClusterCommand::Place(vec![PlacementChange {
            shard,
            base_version,
            stores: vec![store],
            preferred_leader: choose([None, Some(store)]),
        }]),
        3 => ClusterCommand::Converge(vec![(shard, base_version.next())]),
        4 => ClusterCommand::ForgetServer(store),
        _ => {
            use ServerChange::*;
            ClusterCommand::ChangeServer(store, choose([Drain, Activate, DeclareLost, Remove]))
        }
    }
}

fn draw_control_command(state: &ControlState, step: u64) -> ControlCommand {
    use ControlCommand as Command;
    let limits = SpaceLimits {
        replay_budget: Duration::from_millis(draw(5000)),
        retention_limit_bytes: step,
    };
    let key_declarations = vec![KeyDeclaration { tag: "t".into(), field_indexes: vec![2] }];
    let settings = SpaceSettings { key_declarations, chunk_threshold_bytes: 99, limits };
    let version = SpaceTableVersion { last_space: draw_id(3), deletion_count: draw(2) };
    let space = format!("s{}", draw(3));
    let lists = state.agents().values().map(|agent| state.build_assignment_list(agent));
    let assignments: Vec<_> = lists.flat_map(|list| list.assignments).collect();
    let (job, revision) =
        fastrand::choice(state.list_jobs()).map_or((JobId(1), 0), |job| (job.id, job.revision));
    match if step < 4 { 0 } else { draw(if assignments.is_empty() { 22 } else { 80 }) } {
        0..4 => Command::Cluster(draw_cluster_command(step)),
        4..7 => {
            let launch = Launch {
                command: vec!["m".into()],
                environment: vec![("A".into(), "b".into())],
                working_directory: choose([None, Some("w".into())]),
            };
            let groups = vec![ProcessGroup {
                name: format!("g{}", draw(9)),
                count: 1 + draw(4) as u32,
                launch,
            }];
            let spec = JobSpec {
                space,
                space_settings: settings,
                groups,
                output_directory: choose([None, Some("o".into())]),
                max_failure_count: 1 + draw(3) as u32,
            };
            Command::SubmitJob { token: draw(40), spec }
        }
        7..11 => {
            let suspend = JobChange::Suspend { timeout: Duration::from_secs(9) };
            let change =
                choose([suspend, suspend, JobChange::Resume, JobChange::Resume, JobChange::Cancel]);
            Command::ChangeJob { job, revision, change }
        }
        11 => Command::EndSuspension { job, revision },
        12..17 => Command::RegisterAgent(AgentDescriptor {
            id: draw_id(4),
            name: "a".into(),
            rack: format!("r{}", draw(2)),
            slot_count: draw(3) as u32,
            spare_slot_count: draw(2) as u32,
        }),
        17..20 => Command::ExpireLeases(LeaseExpiry {
            lost_agents: vec![draw_id(4)],
            lost_assignments: assignments.iter().map(|row| (row.process, row.epoch)).collect(),
            forgotten_agents: vec![draw_id(4)],
        }),
        20..22 => match draw(4) {
            0 => Command::UnguardedCreateSpace { name: space, settings },
            1 => Command::CreateSpace { name: space, settings, version },
            2 => Command::SetSpaceLimits { space: draw_id(4), limits },
            _ => Command::DeleteSpace { space: draw_id(4) },
        },
        _ => draw_worker_command(choose(assignments), step, settings, version),
    }
}

fn draw_worker_command(
    assignment: Assignment,
    step: u64,
    space_settings: SpaceSettings,
    version: SpaceTableVersion,
) -> ControlCommand {
    use ControlCommand as Command;
    let Assignment { process, epoch, incarnation, space, name, .. } = assignment;
    let (sequence, call_hash) = (Sequence(step), CallHash([step as u8; 8]));
    let assignment = (draw(12) > 0).then_some(epoch);
    let open = Open {
        space,
        space_settings,
        name,
        expected_incarnation: incarnation,
        token: step,
        assignment,
    };
    match draw(20) {
        0 => Command::UnguardedOpen(open),
        1..7 => {
            Command::Open(open, choose([OpenGuard::Process(process), OpenGuard::Spaces(version)]))
        }
        7..11 => {
            let replaying =
                RecoveryProgress::Replaying { frontier: draw_id(2), replay_bytes: step };
            let progress = choose([replaying, replaying, RecoveryProgress::Live]);
            Command::ReportRecovery { process, incarnation, progress }
        }
        11..13 => {
            let mark =
                CheckpointMark { id: CheckpointId { incarnation, counter: step / 2 }, sequence };
            let manifest =
                CheckpointManifest { mark, call_hash, length: 5, digest: Digest([3; 16]) };
            Command::CommitCheckpoint { process, manifest }
        }
        13 => {
            let header =
                CallHeader { space: SpaceId(1), process, incarnation, sequence, call_hash };
            Command::Spawn { header, name: format!("c{step}"), command: vec!["c".into()] }
        }
        14 => Command::Finish { process, incarnation },
        _ => {
            use ExitCause::*;
            let cause = choose([
                Code(0),
                Code(1),
                Signal(9),
                Signal(11),
                LaunchFailed("l".into()),
                Unknown,
            ]);
            let epoch = AssignmentEpoch(epoch.0 - u64::from(draw(8) == 0));
            Command::ReportExit(ExitReport { process, epoch, cause, output_tail: "t".into() })
        }
    }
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
    let operation = match draw(19) {
        0 => return TupleCommand::Fence(draw_fence(step)),
        1 => return TupleCommand::ApplyFeed(draw_feed_update(step)),
        2 => return TupleCommand::AcknowledgeReleases(OutboxPosition(step / 100)),
        3 => return TupleCommand::BuildIndex(header.space, template),
        4 => return TupleCommand::CollectGarbage,
        5 => return TupleCommand::Unpark(vec![header.process]),
        6 | 7 => Operation::Wait(vec![selector].into()),
        8 | 9 => Operation::Try(Selector { max_count: draw_id(3), ..selector }),
        10 => Operation::Attempt(selector, draw_id(2)),
        11 => Operation::Park(selector, draw_id(2)),
        12 => Operation::Record(choose([None, Some(Payload(tuple.encode()))])),
        13 => Operation::PutAndWait(tuples, vec![Selector { index: 1, ..selector }]),
        _ => Operation::Put(tuples.into()),
    };
    TupleCommand::Call(Call { header, operation })
}

fn draw_chunk_command(_: &ChunkState, step: u64) -> ChunkCommand {
    let sequence = Sequence(1 + step / 50);
    let header = CallHeader { sequence, call_hash: CallHash([1; 8]), ..draw_header(step) };
    let put = ChunkOwner::Put { sequence, index: 1, digest: Digest([2; 16]) };
    let checkpoint =
        ChunkOwner::Checkpoint(CheckpointId { incarnation: header.incarnation, counter: step });
    let chunk = ChunkId { process: header.process, owner: put, part: draw(2) as u32 };
    match draw(10) {
        0 => ChunkCommand::Fence(draw_fence(step)),
        1 => ChunkCommand::ApplyFeed(draw_feed_update(step)),
        2 => ChunkCommand::Release(vec![chunk]),
        3 => ChunkCommand::CollectGarbage,
        _ => {
            let chunk = ChunkId { owner: choose([put, checkpoint]), ..chunk };
            ChunkCommand::Store(StoreChunk { header, chunk, payload: Payload("chunk".into()) })
        }
    }
}

fn main() {
    write_logs("control.bin", 10, draw_control_command);
    write_logs("tuple.bin", 2, draw_tuple_command);
    write_logs("chunk.bin", 1, draw_chunk_command);
}
