//! Random commands that name current incarnations and revisions, and so reach the deep states of a job.

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_protocol::control::Branch;

use super::*;

fn draw_job_command(state: &ControlState, random: &mut fastrand::Rng) -> ControlCommand {
    use ControlCommand as Command;
    let token = random.u64(..);
    let space = random.choice(state.list_spaces());
    let Some((job, space)) =
        random.choice(state.list_jobs()).zip(space).filter(|_| random.u8(..30) > 0)
    else {
        return Command::SubmitJob { token, spec: build_job(&format!("group-{}", token % 9), 3) };
    };
    let JobSummary { id: job, revision, .. } = job;
    let change = match random.u8(..32) {
        0..6 => JobChange::Suspend {
            timeout: Duration::MAX,
            requester: tuplelog_protocol::control::SuspensionRequester::Operator,
        },
        6..13 => JobChange::Resume,
        13..15 => JobChange::ResumeAcceptingDivergence,
        15 => JobChange::Cancel,
        16..19 => return Command::EndSuspension { job, revision },
        19..22 => return Command::ExpireVerification(job),
        22 => {
            let crash = SilenceCause::Crash { deadline: Duration::ZERO };
            let causes = [crash, SilenceCause::Outage, SilenceCause::ClusterRestart];
            return Command::HoldSilentJob(job, random.choice(causes).unwrap());
        }
        23 => return Command::UpdateJob { job, revision, spec: state.get_job_spec(job).unwrap() },
        24 => {
            let (name, version) = (format!("copy-{token}"), state.tables.spaces.get_version());
            return Command::CreateSpace { name, settings: space.settings, version };
        }
        25..28 => {
            let branch =
                Branch { token, source: job, revision, space: space.id, output_directory: None };
            return Command::BranchJob(branch);
        }
        28 if random.u8(..4) == 0 => return Command::DeleteSpace { space: space.id },
        _ => return Command::RegisterAgent(build_agent(random.u64(1..3), 1, random.u32(..4))),
    };
    Command::ChangeJob { job, revision, change }
}

fn draw_worker_command(
    row: ProcessSummary,
    step: u64,
    random: &mut fastrand::Rng,
) -> ControlCommand {
    use ControlCommand as Command;
    let ProcessSummary { id: process, incarnation, epoch, agent, .. } = row;
    let manifest = build_manifest(incarnation.0, step, step);
    match random.u8(..40) {
        0..14 => {
            let assignment = (random.u8(..20) > 0).then_some(epoch);
            let open =
                Open { space: row.space, assignment, ..build_open(&row.name, incarnation.0, step) };
            Command::Open(open, OpenGuard::Process(process))
        }
        14..20 => {
            let empty_log = RecoveryProgress::Replaying {
                trailing_miss_count: 0,
                frontier: manifest.mark.sequence,
                replay_bytes: 0,
                restore_point: manifest.mark.sequence,
                restored: Some((manifest.mark.id, manifest.digest)),
            };
            let reports = [empty_log, RecoveryProgress::Live, RecoveryProgress::Waiting];
            let progress = random.choice(reports).unwrap();
            Command::ReportRecovery { process, incarnation, progress }
        }
        20 => Command::ReportSurvivor(process, incarnation),
        21..23 => Command::CommitCheckpoint { process, manifest },
        23..28 => Command::CommitFinalCheckpoint { process, manifest },
        28 => Command::Finish { process, incarnation },
        29 => build_spawn(process, incarnation.0, step, &format!("child-{step}")),
        30 => Command::RestartProcess { process, epoch },
        31..33 => Command::ExpireLeases(LeaseExpiry {
            lost_agents: agent.into_iter().collect(),
            lost_assignments: vec![(process, epoch)],
            forgotten_agents: Vec::new(),
        }),
        number => {
            let report = ExitReport {
                process,
                epoch,
                cause: ExitCause::Code(1),
                output_tail: String::new(),
            };
            let action = match number {
                33 => FailureAction::FlushAndFailJob(Duration::MAX),
                34 => FailureAction::Move(String::new()),
                _ => FailureAction::Restart,
            };
            Command::ReportExit(report, action)
        }
    }
}

#[test]
fn stops_resumes_and_branches_keep_the_invariants() {
    let mut reached_states = BTreeSet::new();
    for seed in 0..300 {
        let (mut state, mut random) = (create_state(), fastrand::Rng::with_seed(seed));
        for step in 1..400 {
            let processes = state.list_processes(&ProcessFilter::Unfinished, ProcessId(0)).unwrap();
            let command = match random.choice(processes).filter(|_| random.u8(..4) > 0) {
                Some(process) => draw_worker_command(process, step, &mut random),
                None => draw_job_command(&state, &mut random),
            };
            state.apply_and_schedule(command);
            state.assert_invariants();
            for (_, process) in state.unfinished_processes() {
                let job = state.get_job_of(process).unwrap();
                reached_states.insert(format!(
                    "{:?} {:?} {}",
                    job.state,
                    process.state,
                    job.verification.is_complete()
                ));
            }
        }
    }
    for expected in
        ["Suspending Suspended true", "Running Recovering false", "Failed Pending false"]
    {
        assert!(reached_states.contains(expected), "{reached_states:?}");
    }
}
