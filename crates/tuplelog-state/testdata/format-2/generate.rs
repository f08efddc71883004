//! Wrote `control.bin`, as an example of `tuplelog-state` at commit 7501a6a. It draws every command of
//! control format 2. Some logs begin with segments of format 1, as in a cluster that was upgraded.

use std::time::Duration;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::{call::*, chunk::*, cluster::*, control::*, ids::*, job::*, space::*};
use tuplelog_state::{StateMachine, control::*};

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
    match if step < 4 { 0 } else { draw(if assignments.is_empty() { 32 } else { 130 }) } {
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
            )
        }
        29 => Command::ReleaseAgent { agent: draw_id(4), quarantine_count: draw(3) as u32 },
        30 => Command::ResetQuarantineCount(draw_id(4)),
        31 => {
            use AgentChange::*;
            Command::ChangeAgent { agent: draw_id(5), change: choose([Drain, Activate, Activate]) }
        }
        32..55 => draw_supervision_command(state, assignments, step),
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
    let (sequence, call_hash) = (Sequence(step / 40), CallHash([step as u8; 8]));
    let assignment = (draw(12) > 0).then_some(epoch);
    let open = Open {
        space,
        space_settings,
        name,
        expected_incarnation: incarnation,
        token: step,
        assignment,
    };
    match draw(21) {
        0..7 => {
            Command::Open(open, choose([OpenGuard::Process(process), OpenGuard::Spaces(version)]))
        }
        7..11 => {
            let replaying =
                RecoveryProgress::Replaying { frontier: draw_id(2), replay_bytes: step };
            let progress = choose([replaying, replaying, RecoveryProgress::Live]);
            Command::ReportRecovery { process, incarnation, progress }
        }
        11..13 | 20 => {
            let mark =
                CheckpointMark { id: CheckpointId { incarnation, counter: step / 2 }, sequence };
            let manifest =
                CheckpointManifest { mark, call_hash, length: 5, digest: Digest([3; 16]) };
            choose([
                Command::CommitCheckpoint { process, manifest },
                Command::CommitDeferredCheckpoint { process, manifest },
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
        (2, _) => Command::MoveProcesses(Relocation {
            agent: draw_id(4),
            assignments: assignments.iter().map(|row| (row.process, row.epoch)).collect(),
            quarantine_reason: choose([None, Some("e".into())]),
        }),
        (3..9, Some(standby)) => {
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

fn main() {
    let old_logs = std::fs::read("../format-1/control.bin").unwrap();
    let old_logs: Vec<Vec<(Payload, Payload)>> = codec::decode(&old_logs.into()).unwrap();
    let generate_log = |seed: u64| {
        fastrand::seed(seed);
        let mut state = ControlState::default();
        let segments = (0..5).map(|segment| {
            let mut commands: Vec<ControlCommand> = Vec::new();
            if seed < 3 && segment <= seed {
                commands = codec::decode(&old_logs[seed as usize][segment as usize].0.0).unwrap();
                commands
                    .iter()
                    .for_each(|command| _ = state.apply(command.clone(), &mut Vec::new()));
            } else {
                for step in 100 * segment..100 * (segment + 1) {
                    commands.push(draw_control_command(&state, step));
                    state.apply(commands.last().unwrap().clone(), &mut Vec::new());
                }
            }
            let mut snapshot = Vec::new();
            state.capture_snapshot().write_to(&mut snapshot).unwrap();
            (Payload(codec::encode(&commands)), Payload(snapshot.into()))
        });
        segments.collect::<Vec<_>>()
    };
    let logs: Vec<_> = (0..12).map(generate_log).collect();
    std::fs::write("control.bin", codec::encode(&logs)).unwrap();
}
