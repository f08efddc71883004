//! Commands that no correct client would send must keep the invariants too, and never panic the leader.

use proptest::prelude::*;
use tuplelog_protocol::control::{AgentChange, Branch, Promotion};
use tuplelog_protocol::gang::{GangEndpoint, GangEvent, Resources, WorkerShape};
use tuplelog_protocol::ids::AssignmentEpoch;
use tuplelog_protocol::job::{AssignmentId, Elasticity, FailurePolicy};

use super::*;

const KIND_COUNT: u8 = 50;

/// Builds a command from small numbers. An even `second` stands for the current incarnation, epoch or revision.
fn build_command(
    state: &ControlState,
    (kind, first, second, third): (u8, u64, u64, u64),
) -> ControlCommand {
    use ControlCommand as Command;
    let (process, job, agent) = (ProcessId(first), JobId(first % 3), AgentId(third));
    let choose = |current: Option<u64>| current.filter(|_| second % 2 == 0).unwrap_or(second / 2);
    let incarnation =
        Incarnation(choose(state.get_process(process).map(|row| row.incarnation().0)));
    let epoch = AssignmentEpoch(choose(state.get_process(process).map(|row| row.epoch().0)));
    let revision = choose(state.summarize_job(job).ok().map(|job| job.revision));
    let (assignment, stream_index) = (AssignmentId { process, epoch }, third as u32 % 3);
    let actions =
        [FailureAction::Restart, FailureAction::Move(String::new()), FailureAction::FailJob];
    let action = actions[second as usize % 3].clone();
    let next_epoch = state.build_next_assignment(process).map_or(epoch, |next| next.epoch);
    let placement = ProcessPlacement {
        process,
        epoch: next_epoch,
        agent,
        assignment_bytes: 1,
        previous_agent: None,
        further_agents: Vec::new(),
    };
    let mut spec = build_job(["worker", "other"][second as usize % 2], 2);
    (spec.groups[0].stream_count, spec.standby_mode) =
        (stream_index, tuplelog_protocol::job::StandbyMode::Hot);
    spec.groups[0].elasticity =
        (first % 2 == 1).then_some(Elasticity { min_count: 1, on_failure: FailurePolicy::Retire });
    let version = state.tables.spaces.get_version();
    let copy_space = state.tables.spaces.find_id("copy").unwrap_or_default();
    match kind {
        0..2 => Command::Open(
            build_open(&format!("worker-{}", first % 3), second, third),
            OpenGuard::Spaces(version),
        ),
        2..4 => {
            let open = Open {
                space: "copy".into(),
                stream_index,
                ..build_open(&format!("worker-{}", first % 3), 0, 0)
            };
            let guards = [OpenGuard::NewSpace(version), OpenGuard::ReservedSpace(copy_space)];
            Command::Open(open, guards[usize::from(kind) % 2])
        }
        4..11 => Command::OpenStream(OpenStream {
            assignment,
            stream_index,
            expected_incarnation: incarnation,
            token: second,
        }),
        11..14 => Command::CommitCheckpoint {
            process,
            manifests: vec![build_manifest(incarnation.0, second, second); 1 + third as usize % 2],
            kind: [CommitKind::Current, CommitKind::Deferred, CommitKind::Final]
                [usize::from(kind) % 3],
        },
        14 => Command::CompleteCheckpoint(process, CheckpointId { incarnation, counter: third }),
        15 => build_spawn(process, incarnation.0, third, &format!("child-{third}")),
        16..19 => Command::Finish { process, incarnation },
        19 => Command::ForceFinish { process, incarnation },
        20 => Command::SkipVerification { process, incarnation },
        21..24 => {
            Command::ReportRecovery { process, incarnation, progress: RecoveryProgress::Verified }
        }
        24..27 => {
            let cause = ExitCause::Code(third as i32 % 2);
            Command::ReportExit(
                ExitReport { process, epoch, cause, output_tail: String::new() },
                action,
            )
        }
        27 => Command::HandleFailures { process, epoch, action },
        28 => Command::RestartProcess { process, epoch },
        29..31 => Command::SubmitJob { token: second, spec },
        31..35 => {
            let changes = [SUSPEND, JobChange::Resume, JobChange::ResumeAcceptingDivergence];
            let change = if (kind, third) == (31, 0) {
                JobChange::Cancel
            } else {
                changes[third as usize % 3]
            };
            Command::ChangeJob { job, revision, change }
        }
        35 => Command::EndSuspension { job, revision },
        36 => Command::UpdateJob { job, revision, spec },
        37 => Command::BranchJob(Branch {
            token: 9 + third,
            source: job,
            revision,
            space: copy_space,
            output_directory: None,
        }),
        38 => Command::DeleteJob { job },
        39..42 => Command::RegisterAgent(build_agent(third, third, first as u32 % 3)),
        42 => Command::ExpireLeases(LeaseExpiry {
            lost_agents: vec![agent],
            lost_assignments: vec![(assignment, Duration::ZERO)],
            activated_standbys: vec![(assignment, Duration::ZERO)],
            forgotten_agents: vec![AgentId(first)],
        }),
        43 => Command::AssignProcesses(vec![placement], 1),
        44 => Command::ChangeStandbys { ended: vec![assignment], started: vec![placement] },
        45 => {
            let standby = AssignmentId { process, epoch: epoch.next() };
            let promotion = Promotion {
                standby,
                incarnation: incarnation.next(),
                token: third,
                position: Sequence(second),
            };
            Command::Promote(promotion, Duration::ZERO)
        }
        46 => Command::ChangeAgent {
            agent,
            change: [AgentChange::Drain, AgentChange::Activate][second as usize % 2],
        },
        47..49 => Command::ScaleJob { job, revision, group: "worker".into(), count: third as u32 },
        _ => Command::DeleteSpace { space: SpaceId(first + second) },
    }
}

/// Like [`build_command`], with shapes, resources, and the reports of gangs as further kinds.
fn build_gang_command(state: &ControlState, step: (u8, u64, u64, u64)) -> ControlCommand {
    use ControlCommand as Command;
    let (kind, first, second, third) = step;
    let build_resources = |count: u64| Resources {
        core_count: count as u32,
        memory_bytes: count,
        gpu_count: count as u32,
    };
    let shape = WorkerShape {
        machine_count: 1 + second as u32 % 3,
        slots_per_machine: 1 + first as u32 / 6,
        resources: build_resources(first % 3),
    };
    if kind >= KIND_COUNT {
        let process = ProcessId(first);
        let epoch = state.get_process(process).map(|row| row.epoch()).unwrap_or_default();
        let endpoint =
            GangEndpoint { host: "host".into(), address: ([127, 0, 0, 1], 1).into(), token: 0 };
        let causes =
            [ExitCause::Code(0), ExitCause::EndedWithGang, ExitCause::Code(1), ExitCause::Unknown];
        let event = match causes.get(usize::from(kind - KIND_COUNT) / 2) {
            Some(cause) => GangEvent::Exited(cause.clone(), String::new()),
            None => GangEvent::Listening(endpoint),
        };
        return Command::ReportGangMachine(AssignmentId { process, epoch }, AgentId(third), event);
    }
    let mut command = build_command(state, step);
    match &mut command {
        Command::SubmitJob { spec, .. } | Command::UpdateJob { spec, .. } => {
            spec.groups[0].shape = shape
        }
        Command::Spawn { shape: own_shape, .. } => *own_shape = shape,
        Command::RegisterAgent(agent) => {
            (agent.slot_count, agent.resources) = (first as u32, build_resources(second));
        }
        Command::AssignProcesses(placements, _) => {
            placements[0].further_agents = (0..second % 3).map(AgentId).collect();
        }
        _ => {}
    }
    command
}

proptest! {
    #[test]
    fn any_commands_with_gangs_keep_the_invariants(
        steps in prop::collection::vec((0..KIND_COUNT + 30, 0..8u64, 0..6u64, 0..4u64), 1..800),
    ) {
        let mut state = create_state();
        for step in steps {
            state.apply_and_schedule(build_gang_command(&state, step));
            state.assert_invariants();
            for report in state.list_gang_exits().into_iter().filter(|_| step.2 == 0) {
                state.apply_and_schedule(ControlCommand::ReportExit(report, FailureAction::Restart));
            }
            state.list_jobs();
            state.agents().values().for_each(|agent| drop(state.build_assignment_list(agent)));
        }
    }

    #[test]
    fn any_commands_keep_the_invariants(
        steps in prop::collection::vec((0..KIND_COUNT, 0..8u64, 0..6u64, 0..4u64), 1..600),
    ) {
        let mut state = create_state();
        for step in steps {
            state.apply_and_schedule(build_command(&state, step));
            state.assert_invariants();
            state.list_jobs();
            state.build_ensemble_view(SpaceId(1), "worker");
            state.list_processes(&ProcessFilter::Unfinished, ProcessId(0)).unwrap();
        }
    }
}
