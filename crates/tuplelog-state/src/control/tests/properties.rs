use std::time::Duration;

use proptest::prelude::*;
use tuplelog_protocol::control::AgentChange;
use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::JobState;

use super::*;

/// Builds a command from small numbers, so that it often names something that exists.
fn build_command((kind, first, second, third): (u8, u64, u64, u64)) -> ControlCommand {
    let (process, job, name) = (ProcessId(first), JobId(first % 3), format!("worker-{first}"));
    let (incarnation, epoch) = (Incarnation(second), AssignmentEpoch(second));
    let changes = [
        JobChange::Suspend {
            timeout: Duration::MAX,
            requester: tuplelog_protocol::control::SuspensionRequester::Operator,
        },
        JobChange::Resume,
    ];
    let actions = [
        FailureAction::Restart,
        FailureAction::Move(name.clone()),
        FailureAction::FailJob,
        FailureAction::FlushAndFailJob(Duration::MAX),
    ];
    let action = actions[(usize::from(kind) + third as usize) % actions.len()].clone();
    let agent = AgentId(third);
    match kind {
        0..3 => {
            let assignment = (third > 0).then_some(AssignmentEpoch(third));
            build_first_open(Open { assignment, ..build_open(&name, second % 2, third) })
        }
        3 => {
            let manifest = build_manifest(second, third, first);
            ControlCommand::CommitCheckpoint { process, manifest }
        }
        4 => build_spawn(process, second, third, &format!("child-{third}")),
        5 => ControlCommand::Finish { process, incarnation },
        6..9 => {
            let cause = ExitCause::Code(third as i32);
            ControlCommand::ReportExit(
                ExitReport { process, epoch, cause, output_tail: name },
                action,
            )
        }
        9 => {
            let spec = build_job(["worker", "other"][third as usize % 2], first as u32 + 1);
            ControlCommand::SubmitJob {
                token: second,
                spec: JobSpec { max_failure_count: 2, ..spec },
            }
        }
        10..12 => {
            let change = changes.get(third as usize % 3).copied().unwrap_or(JobChange::Cancel);
            ControlCommand::ChangeJob { job, revision: second, change }
        }
        12 => ControlCommand::EndSuspension { job, revision: second },
        13..15 => ControlCommand::RegisterAgent(build_agent(second, third, first as u32 % 3)),
        15 => ControlCommand::ExpireLeases(LeaseExpiry {
            lost_agents: vec![AgentId(third)],
            lost_assignments: (0..8).map(|id| (ProcessId(id), epoch)).collect(),
            forgotten_agents: vec![AgentId(first)],
        }),
        16 => {
            let progress = RecoveryProgress::Replaying {
                trailing_miss_count: 0,
                frontier: Sequence(third),
                replay_bytes: 0,
                restore_point: Default::default(),
                restored: None,
            };
            ControlCommand::ReportRecovery { process, incarnation, progress }
        }
        17..20 => ControlCommand::HandleFailures { process, epoch, action },
        20..24 => ControlCommand::AssignProcesses(
            vec![ProcessPlacement {
                process,
                epoch,
                agent,
                assignment_bytes: 1,
                previous_agent: Some(AgentId(third)),
            }],
            1,
        ),
        24 => ControlCommand::ChangeAgent { agent, change: AgentChange::Drain },
        25 => ControlCommand::ChangeAgent { agent, change: AgentChange::Activate },
        26 => ControlCommand::RestartProcess { process, epoch },
        _ => ControlCommand::DeleteSpace { space: SpaceId(first + second) },
    }
}

fn check_invariants(state: &ControlState) {
    state.assert_invariants();
    for agent in state.agents().values() {
        let list = state.build_assignment_list(agent);
        assert_eq!(list.assignments.len(), agent.processes().len());
    }
    for job in state.list_jobs() {
        let processes = state.list_processes(&ProcessFilter::Job(job.id), ProcessId(0)).unwrap();
        let count = |state| processes.iter().filter(|row| row.state == state).count() as u64;
        let is_active = matches!(job.state, JobState::Running | JobState::Suspending);
        assert_eq!(job.process_count, processes.len() as u64);
        assert_eq!(job.finished_count, count(ProcessState::Finished));
        assert_eq!(job.pending_count, if is_active { count(ProcessState::Pending) } else { 0 });
        let has_ended =
            |row: &ProcessSummary| row.state == ProcessState::Finished && row.agent.is_none();
        let is_over = matches!(job.state, JobState::Finished | JobState::Cancelled);
        assert_eq!(is_over, processes.iter().all(has_ended));
        let is_stopped =
            |row: &ProcessSummary| row.agent.is_none() || row.state == ProcessState::Finished;
        assert!(is_active || processes.iter().all(is_stopped));
        let has_free_slot = |agent: &Agent| {
            !agent.is_lost && agent.processes().len() < agent.descriptor.slot_count as usize
        };
        assert!(job.pending_count == 0 || !state.agents().values().any(has_free_slot));
    }
}

proptest! {
    #[test]
    fn any_commands_keep_invariants_and_restored_replica_agrees(
        steps in prop::collection::vec((0..28u8, 0..6u64, 0..4u64, 0..4u64), 1..300),
    ) {
        let (mut state, mut replica) = (create_state(), create_state());
        for (index, step) in steps.into_iter().enumerate() {
            if index % 16 == 0 {
                replica = tuplelog_protocol::codec::decode::<ControlState>(&replica.encode_snapshot()).unwrap();
            }
            let output = state.apply_and_schedule(build_command(step));
            prop_assert_eq!(output, replica.apply_and_schedule(build_command(step)));
            check_invariants(&state);
        }
        prop_assert_eq!(state.encode_snapshot(), replica.encode_snapshot());
    }
}
