//! Wrote `control.bin`, as an example of `tuplelog-state`. It draws every command of control format 5.
//! Some logs begin with segments of format 4.

use std::time::Duration;

use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::{call::*, chunk::*, cluster::*, control::*, event::*, group::*};
use tuplelog_protocol::{ids::*, job::*, space::*};
use tuplelog_state::{StateMachine, control::*};

pub fn draw(bound: u64) -> u64 {
    fastrand::u64(..bound)
}

pub fn draw_id<T: From<u64>>(count: u64) -> T {
    T::from(1 + draw(count))
}

pub fn choose<T>(values: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> T {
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

pub fn draw_control_command(state: &ControlState, step: u64) -> ControlCommand {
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
        11 | 149 => Command::EndSuspension { job, revision },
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
    if draw(4) == 0 {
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
            let manifest = CheckpointManifest {
                mark,
                call_hash,
                length: 5,
                digest: Digest([draw(2) as u8; 16]),
            };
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
        14 | 15 => Command::Finish { process, incarnation },
        _ => {
            use ExitCause::*;
            let cause = choose([
                Code(0),
                Code(0),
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
        frontier: draw_id(4),
        replay_bytes: step,
        restore_point: Sequence(1),
        trailing_miss_count: draw(3),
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

pub fn generate_log(
    seed: u64,
    old_segments: &[(Payload, Payload)],
    draw_command: fn(&ControlState, u64) -> ControlCommand,
) -> Vec<(Payload, Payload)> {
    fastrand::seed(seed);
    let mut state = ControlState::default();
    let generate_segment = |segment: u64| {
        let apply = |state: &mut ControlState, command| _ = state.apply(command, &mut Vec::new());
        let entry = if let Some((Payload(entry), _)) = old_segments.get(segment as usize) {
            let commands: Vec<ControlCommand> = codec::decode(entry).unwrap();
            commands.into_iter().for_each(|command| apply(&mut state, command));
            entry.clone()
        } else {
            let draw_and_apply = |step| {
                let command = draw_command(&state, step);
                apply(&mut state, codec::decode(&codec::encode(&command)).unwrap());
                command
            };
            codec::encode(&Vec::from_iter((100 * segment..100 * (segment + 1)).map(draw_and_apply)))
        };
        let mut snapshot = Vec::new();
        state.capture_snapshot().write_to(&mut snapshot).unwrap();
        (Payload(entry), Payload(snapshot.into()))
    };
    (0..5).map(generate_segment).collect()
}

fn main() {
    let old_logs = std::fs::read("../format-4/control.bin").unwrap();
    let old_logs: Vec<Vec<(Payload, Payload)>> = codec::decode(&old_logs.into()).unwrap();
    // The first three logs of format 4 begin in format 3.
    let get_old_segments =
        |seed: usize| if seed < 3 { &old_logs[2 + seed][..4 - seed] } else { &[] };
    let logs = Vec::from_iter(
        (0..16).map(|seed| generate_log(seed as u64, get_old_segments(seed), draw_control_command)),
    );
    std::fs::write("control.bin", codec::encode(&logs)).unwrap();
}
