//! Wrote the files beside it, as an example of `tuplelog-state` 0.3.0. It draws every command of control
//! and tuple format 4. Some logs begin with segments of an earlier release.

use std::time::Duration;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::tuple::ANY;
use tuplelog_protocol::{call::*, chunk::*, cluster::*, control::*, event::*, group::*};
use tuplelog_protocol::{ids::*, job::*, key::*, space::*, template, tuple};
use tuplelog_state::{StateMachine, StateSnapshot, control::*, tuple::*};

fn draw(bound: u64) -> u64 {
    fastrand::u64(..bound)
}

fn draw_id<T: From<u64>>(count: u64) -> T {
    T::from(1 + draw(count))
}

fn choose<T>(values: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
    fastrand::choice(values).unwrap()
}

fn draw_cluster_command(step: u64) -> ClusterCommand {
    let is_initial = step < 4;
    let store = StoreId(if is_initial { 1 } else { draw_id(4) });
    let shard =
        if is_initial { ShardId::tuple(0) } else { choose([ShardId::tuple(0), ShardId::chunk(1)]) };
    let base_version = PlacementVersion(if is_initial { 0 } else { draw(3) });
    match if is_initial { step } else { draw(6) } {
        0 => ClusterCommand::Bootstrap(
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
    let job_spec = state.get_job_spec(job).ok();
    match if step < 4 { 0 } else { draw(if assignments.is_empty() { 36 } else { 150 }) } {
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
                progress_timeout: choose([None, Some(Duration::from_secs(7))]),
                uses_standbys: draw(4) > 0,
            };
            Command::SubmitJob { token: draw(40), spec }
        }
        7..11 => {
            use JobChange::*;
            let suspend = Suspend { timeout: Duration::from_secs(9) };
            let change = choose([
                suspend,
                suspend,
                suspend,
                Resume,
                Resume,
                ResumeAcceptingDivergence,
                Cancel,
            ]);
            Command::ChangeJob { job, revision, change }
        }
        11 => Command::EndSuspension { job, revision },
        12..17 => Command::RegisterAgent(AgentDescriptor {
            id: draw_id(4),
            name: "a".into(),
            rack: format!("r{}", draw(2)),
            slot_count: draw(6) as u32,
            spare_slot_count: draw(2) as u32,
        }),
        17..20 => Command::ExpireLeases(LeaseExpiry {
            lost_agents: vec![draw_id(4)],
            lost_assignments: assignments.iter().map(|row| (row.process, row.epoch)).collect(),
            forgotten_agents: vec![draw_id(4)],
        }),
        20..22 => match draw(4) {
            0 | 1 => Command::CreateSpace { name: space, settings, version },
            2 => Command::SetSpaceLimits { space: draw_id(4), limits },
            _ => Command::DeleteSpace { space: draw_id(4) },
        },
        22..29 => {
            let waiting = state.unfinished_processes().filter(|_| draw(3) > 0);
            Command::AssignProcesses(
                waiting.filter_map(|(id, _)| draw_placement(state, id)).collect(),
                step,
            )
        }
        29 => {
            use SilenceCause::*;
            let crash = Crash { deadline: Duration::from_secs(step) };
            Command::HoldSilentJob(job, choose([crash, Outage, ClusterRestart]))
        }
        30 => choose([Command::ExpireVerification(job), Command::EndHoldAtDeadline(job)]),
        31 => {
            use AgentChange::*;
            Command::ChangeAgent { agent: draw_id(5), change: choose([Drain, Activate, Activate]) }
        }
        32 if let Some(spec) = job_spec => {
            Command::UpdateJob { job, revision, spec: JobSpec { max_failure_count: 4, ..spec } }
        }
        32 | 33 => Command::SetEventTimes(EventTimes {
            time: Duration::from_secs(step),
            silences: vec![(draw_id(4), Duration::from_millis(step))],
        }),
        34 => Command::CreateSpace { name: format!("copy{step}"), settings, version },
        35 => {
            let space = state.list_spaces().last().map_or(SpaceId(1), |space| space.id);
            let output_directory = Some("b".into());
            Command::BranchJob(Branch {
                token: step,
                source: job,
                revision,
                space,
                output_directory,
            })
        }
        36..40 => {
            let members = assignments.iter().filter(|row| row.job == job && !row.is_standby);
            let members = members.map(|row| (row.process, row.incarnation)).collect();
            Command::FormGroup(Formation { name: choose(["g", "/g"]).into(), members })
        }
        40..63 => draw_supervision_command(state, assignments, step),
        _ => draw_worker_command(state, choose(assignments), step, settings, version),
    }
}

fn draw_worker_command(
    state: &ControlState,
    assignment: Assignment,
    step: u64,
    space_settings: SpaceSettings,
    version: SpaceTableVersion,
) -> ControlCommand {
    use ControlCommand as Command;
    let Assignment { process, epoch, incarnation, space, name, .. } = assignment;
    let (worker, worker_epoch) = (Some(process), Some(epoch));
    if draw(6) == 0 {
        let name = format!("h{}", draw(3));
        let child = state.describe_process(&space, &name).ok();
        let expected_incarnation = child.as_ref().map_or(Incarnation(0), |child| child.incarnation);
        let open = Open {
            space,
            space_settings,
            name,
            expected_incarnation,
            token: step,
            assignment: None,
            worker,
            worker_epoch,
        };
        return match child.filter(|_| draw(2) == 0) {
            Some(child) if draw(8) == 0 => Command::FailBlockedReplay(child.process),
            Some(child) => draw_report(child.process, child.incarnation, step),
            None => {
                use OpenGuard::*;
                let guards = [
                    Spaces(version),
                    Spaces(version),
                    NewSpace(version),
                    ReservedSpace(draw_id(3)),
                ];
                Command::Open(open, choose(guards))
            }
        };
    }
    let (sequence, call_hash) = (Sequence(step / 40), CallHash([step as u8; 8]));
    let assignment = (draw(12) > 0).then_some(epoch);
    let open = Open {
        space,
        space_settings,
        name,
        expected_incarnation: incarnation,
        token: step,
        assignment,
        worker,
        worker_epoch,
    };
    match draw(25) {
        0..7 => {
            Command::Open(open, choose([OpenGuard::Process(process), OpenGuard::Spaces(version)]))
        }
        7..11 | 21..24 => draw_report(process, incarnation, step),
        24 => Command::ReportSurvivor(process, incarnation),
        11..13 | 20 => {
            let mark =
                CheckpointMark { id: CheckpointId { incarnation, counter: step / 2 }, sequence };
            let manifest =
                CheckpointManifest { mark, call_hash, length: 5, digest: Digest([3; 16]) };
            choose([
                Command::CommitCheckpoint { process, manifest },
                Command::CommitDeferredCheckpoint { process, manifest },
                Command::CommitFinalCheckpoint { process, manifest },
            ])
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
                MachineFault("m".into()),
                ProgressTimeout(Duration::from_secs(7)),
            ]);
            let epoch = AssignmentEpoch(epoch.0 - u64::from(draw(8) == 0));
            let report = ExitReport { process, epoch, cause, output_tail: "t".into() };
            Command::ReportExit(report, draw_failure_action())
        }
    }
}

fn draw_report(process: ProcessId, incarnation: Incarnation, step: u64) -> ControlCommand {
    let restored = (CheckpointId { incarnation, counter: step }, Digest([step as u8; 16]));
    let replaying = RecoveryProgress::Replaying {
        frontier: draw_id(2),
        replay_bytes: step,
        restore_point: Sequence(1),
        restored: choose([None, Some(restored)]),
    };
    let progress = choose([
        replaying,
        replaying,
        RecoveryProgress::Live,
        RecoveryProgress::Waiting,
        RecoveryProgress::Cooperative,
    ]);
    ControlCommand::ReportRecovery { process, incarnation, progress }
}

fn draw_failure_action() -> FailureAction {
    match draw(14) {
        0 => FailureAction::FailJob,
        1 => FailureAction::FlushAndFailJob(Duration::from_secs(8)),
        2 | 3 => FailureAction::Move("q".into()),
        _ => FailureAction::Restart,
    }
}

fn draw_placement(state: &ControlState, process: ProcessId) -> Option<ProcessPlacement> {
    let epoch =
        AssignmentEpoch(state.build_next_assignment(process)?.epoch.0 - u64::from(draw(12) == 0));
    Some(ProcessPlacement {
        process,
        epoch,
        agent: draw_id(4),
        assignment_bytes: draw(99) as usize,
        previous_agent: state.get_process(process)?.agent().filter(|_| draw(8) == 0),
    })
}

fn draw_supervision_command(
    state: &ControlState,
    assignments: Vec<Assignment>,
    step: u64,
) -> ControlCommand {
    use ControlCommand as Command;
    let Assignment { process, epoch, .. } = choose(assignments.clone());
    let standby =
        fastrand::choice(assignments.iter().filter(|row| row.is_standby).collect::<Vec<_>>());
    match (draw(12), standby) {
        (0, _) => Command::HandleFailures { process, epoch, action: draw_failure_action() },
        (1, _) => Command::RestartProcess { process, epoch },
        (2..9, Some(standby)) => {
            let process = choose([standby.process, standby.process, process]);
            let incarnation = state.get_process(process).unwrap().incarnation().next();
            let takeover =
                Takeover { process, incarnation, token: step, position: Sequence(draw(12)) };
            Command::Promote(Promotion {
                standby: standby.get_id(),
                takeover: (draw(4) > 0).then_some(takeover),
            })
        }
        _ => Command::ChangeStandbys {
            ended: standby.map(Assignment::get_id).into_iter().collect(),
            started: assignments
                .iter()
                .filter_map(|row| draw_placement(state, row.process))
                .collect(),
        },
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
    TupleCommand::Call(Call { header, operation })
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
    write_logs("control.bin", "format-3", 14, draw_control_command);
    let increments = write_logs("tuple.bin", "format-3", 4, draw_tuple_command);
    std::fs::write("tuple-increments.bin", codec::encode(&increments)).unwrap();
}
