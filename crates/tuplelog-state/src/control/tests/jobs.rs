use tuplelog_protocol::control::Branch;
use tuplelog_protocol::group::Formation;

use super::*;

#[test]
fn repeated_submission_returns_same_job_and_reused_names_are_refused() {
    let (mut state, _) = start_job(2);
    assert_eq!(
        state.submit_spec(1, build_job("worker", 2)),
        Ok(ControlResponse::Job(state.get_job()))
    );
    state.change_first_job(SUSPEND).unwrap();
    let message = state.submit_spec(2, build_job("worker", 3)).unwrap_err().to_string();
    assert!(message.contains("job resume 1") && message.contains("space delete"), "{message}");

    state.run_command(ControlCommand::DeleteSpace { space: SpaceId(1) }).unwrap();
    assert!(matches!(state.submit_spec(1, build_job("worker", 2)), Err(Refusal::NotFound(_))));
}

#[test]
fn exit_starts_one_new_assignment_however_often_it_is_reported() {
    let (mut state, workers) = start_job(1);
    let next = state.exit_worker(&workers[0], CRASH).unwrap();
    assert_eq!(state.exit_worker(&workers[0], CRASH).as_ref(), Some(&next));
    assert!(matches!(state.open_worker(&workers[0]), Err(Refusal::Fenced { .. })));
    assert!(state.open_worker(&next).is_ok());
}

#[test]
fn stale_agent_can_neither_open_nor_finish_moved_process() {
    let (mut state, workers) = start_job(1);
    state.add_agent(2, 2, 1);
    state.lose_agent(1);
    assert!(matches!(state.open_worker(&workers[0]), Err(Refusal::Fenced { .. })));
    assert_eq!(state.exit_worker(&workers[0], ExitCause::Code(0)), None);
    assert_eq!(state.get_summary(workers[0].process).state, ProcessState::Starting);
}

#[test]
fn expiry_spares_process_whose_agent_has_returned() {
    let (mut state, workers) = start_job(1);
    let lost_assignments = vec![(workers[0].get_id(), Duration::ZERO)];
    let expiry = LeaseExpiry { lost_assignments, ..LeaseExpiry::default() };
    state.run_command(ControlCommand::ExpireLeases(expiry)).unwrap();
    assert_eq!(state.list_assignments(1), workers);
}

#[test]
fn spawned_process_inherits_environment_and_directory() {
    let (mut state, workers) = start_job(1);
    state.add_agent(2, 2, 1);
    state.open_worker(&workers[0]).unwrap();
    state.run_command(build_spawn(workers[0].process, 1, 1, "child")).unwrap();
    let expected = Launch { command: vec!["child".into()], ..workers[0].launch.clone() };
    assert_eq!(state.list_assignments(2)[0].launch, expected);
}

#[test]
fn suspension_stops_job_after_every_checkpoint_and_resume_restarts_it() {
    let (mut state, workers) = start_job(2);
    workers.iter().for_each(|worker| drop(state.open_worker(worker).unwrap()));
    let map_version = state.build_map().version;
    state.change_first_job(SUSPEND).unwrap();
    assert!(state.build_map().version > map_version);
    state.commit_manifest(workers[0].process, build_manifest(1, 1, 5)).unwrap();
    assert_eq!(state.build_map().suspending_jobs, [(JOB, 1)].into());
    state.commit_manifest(workers[1].process, build_manifest(1, 1, 5)).unwrap();
    assert_eq!(
        (state.get_job().state, state.list_assignments(1)),
        (JobState::Suspended, Vec::new())
    );
    assert_eq!(state.build_map().suspending_jobs, [].into());

    state.change_first_job(JobChange::Resume).unwrap();
    state
        .run_command(ControlCommand::ChangeJob { job: JOB, revision: 0, change: SUSPEND })
        .unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    assert_eq!(state.get_job().state, JobState::Running);
    let worker = state.list_assignments(1).remove(0);
    assert_eq!(state.open_worker(&worker).unwrap().checkpoint, Some(build_manifest(1, 1, 5)));
}

#[test]
fn cancelled_job_finishes_its_processes_and_cannot_resume() {
    let (mut state, workers) = start_job(2);
    state.open_worker(&workers[0]).unwrap();
    state.change_first_job(JobChange::Cancel).unwrap();
    assert_eq!(
        (state.get_job().state, state.list_assignments(1)),
        (JobState::Cancelled, Vec::new())
    );
    assert!(state.read_feed(FeedVersion(0)).finished.into_iter().flatten().eq([1, 2]));
    assert!(matches!(state.change_first_job(JobChange::Resume), Err(Refusal::Invalid(_))));
}

#[test]
fn history_keeps_its_newest_events_with_their_numbers() {
    let mut state = create_state();
    state.add_agent(1, 1, 1);
    state.submit_spec(1, build_job("worker", 1)).unwrap();
    let mut assignment = state.list_assignments(1).remove(0);
    for _ in 0..events::MAX_EVENT_COUNT + 9 {
        assignment = state.exit_worker(&assignment, ExitCause::Signal(9)).unwrap();
    }

    let page = state.list_job_events(JOB, 0).unwrap();

    assert_eq!((page[0].0, state.get_job().event_count), (10, events::MAX_EVENT_COUNT as u64 + 10));
    assert_eq!(state.list_job_events(JOB, 12).unwrap()[0], page[2]);
}

#[test]
fn branch_is_refused_if_its_source_changed_during_the_copy_and_is_created_once() {
    let mut state = create_state();
    state.submit_spec(1, build_job("worker", 2)).unwrap();
    let (settings, version) = (SpaceSettings::default(), SpaceTableVersion::default());
    state
        .run_command(ControlCommand::CreateSpace { name: "copy".into(), settings, version })
        .unwrap();
    let branch_job = |state: &mut ControlState, token, revision| {
        let branch =
            Branch { token, source: JOB, revision, space: SpaceId(2), output_directory: None };
        let result = state.run_command(ControlCommand::BranchJob(branch));
        state.assert_invariants();
        result.map(drop).map_err(|refusal| refusal.to_string())
    };
    assert!(branch_job(&mut state, 2, 0).unwrap_err().contains("not stopped"));
    state
        .change_first_job(JobChange::Suspend {
            timeout: Duration::ZERO,
            requester: tuplelog_protocol::control::SuspensionRequester::Operator,
        })
        .unwrap();
    assert!(branch_job(&mut state, 2, 0).unwrap_err().contains("during the copy"));

    (0..2).for_each(|_| branch_job(&mut state, 2, 1).unwrap());

    assert!(branch_job(&mut state, 3, 1).unwrap_err().contains("in use"));
    let jobs: Vec<_> = state.list_jobs().iter().map(|job| (job.state, job.process_count)).collect();
    assert_eq!(jobs, [(JobState::Suspended, 2); 2]);
}

/// Opens `name` in the space `copy`.
fn open_copy(state: &mut ControlState, name: &str, guard: OpenGuard) -> Result<Response, Refusal> {
    let open = Open { space: "copy".into(), ..build_open(name, 0, 7) };
    state.run_command(ControlCommand::Open(open, guard))
}

#[test]
fn target_of_a_branch_is_used_only_by_the_command_that_has_reserved_it() {
    let mut state = create_state();
    let version = SpaceTableVersion::default();
    for _ in 0..2 {
        open_copy(&mut state, "first", OpenGuard::NewSpace(version)).unwrap();
    }
    open_copy(&mut state, "writer", OpenGuard::ReservedSpace(SpaceId(1))).unwrap();

    open_copy(&mut state, "second", OpenGuard::NewSpace(version)).unwrap_err();
    open_copy(&mut state, "reader", OpenGuard::Spaces(version)).unwrap_err();
    state.submit_spec(1, JobSpec { space: "copy".into(), ..build_job("worker", 1) }).unwrap_err();

    state.run_command(ControlCommand::DeleteSpace { space: SpaceId(1) }).unwrap();
    let version = state.tables.spaces.get_version();
    open_copy(&mut state, "second", OpenGuard::NewSpace(version)).unwrap();
    open_copy(&mut state, "stale", OpenGuard::ReservedSpace(SpaceId(1))).unwrap_err();
}

#[test]
fn checkpoint_of_a_successor_does_not_end_the_wait_for_the_suspend_of_its_program() {
    let (mut state, workers) = start_job(1);
    let Opened { process, incarnation, .. } = state.open_worker(&workers[0]).unwrap();
    let progress = RecoveryProgress::Cooperative;
    state.run_command(ControlCommand::ReportRecovery { process, incarnation, progress }).unwrap();
    let successor = state.exit_worker(&workers[0], CRASH).unwrap();
    state.open_worker(&successor).unwrap();
    state.change_first_job(SUSPEND).unwrap();

    state.commit_manifest(process, build_manifest(2, 1, 5)).unwrap();

    assert_eq!(state.get_job().state, JobState::Suspending);
}

#[test]
fn resumed_program_is_awaited_for_its_suspend_until_a_suspension_times_out() {
    let (mut state, workers) = start_job(1);
    let Opened { process, incarnation, .. } = state.open_worker(&workers[0]).unwrap();
    let progress = RecoveryProgress::Cooperative;
    state.run_command(ControlCommand::ReportRecovery { process, incarnation, progress }).unwrap();
    state.change_first_job(SUSPEND).unwrap();
    for expected_state in [JobState::Suspending, JobState::Suspended] {
        let revision = state.get_job().revision;
        state.run_command(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
        state.change_first_job(JobChange::Resume).unwrap();
        let worker = state.list_assignments(1).remove(0);
        let incarnation = state.open_worker(&worker).unwrap().incarnation;
        let progress = RecoveryProgress::Verified;
        state
            .run_command(ControlCommand::ReportRecovery { process, incarnation, progress })
            .unwrap();
        state.change_first_job(SUSPEND).unwrap();

        state.commit_manifest(process, build_manifest(incarnation.0, 1, 5)).unwrap();

        assert_eq!(state.get_job().state, expected_state);
    }
}

#[test]
fn branch_keeps_the_groups_of_its_source() {
    let (mut state, workers) = start_job(2);
    let opened = workers.iter().map(|worker| state.open_worker(worker).unwrap());
    let members = opened.map(|opened| (opened.process, opened.incarnation)).collect();
    let formation = Formation {
        name: "ocean".into(),
        members_digest: tuplelog_protocol::ids::Digest([1; 16]),
        members,
    };
    state.run_command(ControlCommand::FormGroup(formation)).unwrap();
    state.change_first_job(SUSPEND).unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    let (settings, version) = (SpaceSettings::default(), SpaceTableVersion::default());
    let name = "copy".into();
    state.run_command(ControlCommand::CreateSpace { name, settings, version }).unwrap();

    let branch =
        Branch { token: 2, source: JOB, revision: 1, space: SpaceId(2), output_directory: None };
    state.run_command(ControlCommand::BranchJob(branch)).unwrap();

    let [original, copy] = [SPACE, "copy"]
        .map(|space| state.describe_process(space, "worker-1", 0).unwrap().memberships.unwrap());
    assert_eq!((original["ocean"].rank, &original), (1, &copy));
}

#[test]
fn suspension_by_an_operator_replaces_that_of_an_allocation_and_refuses_its_resume() {
    let (mut state, workers) = start_job(1);
    state.open_worker(&workers[0]).unwrap();
    let (timeout, requester) = (Duration::MAX, SuspensionRequester::Allocation);
    state.change_first_job(JobChange::Suspend { timeout, requester }).unwrap();
    state.commit_manifest(workers[0].process, build_manifest(1, 1, 1)).unwrap();
    let JobSummary { revision, suspension_requester, .. } = state.get_job();
    assert_eq!(suspension_requester, Some(requester));

    state.change_first_job(SUSPEND).unwrap();

    state.change_first_job(JobChange::Suspend { timeout, requester }).unwrap();
    let resume = ControlCommand::ChangeJob { job: JOB, revision, change: JobChange::Resume };
    state.run_command(resume).unwrap();
    let job = state.get_job();
    assert_eq!(job.state, JobState::Suspended);
    assert_eq!(job.suspension_requester, Some(SuspensionRequester::Operator));
}

#[test]
fn suspension_for_a_requeue_keeps_the_pinned_program_until_an_operator_acts() {
    use tuplelog_protocol::ids::Digest;
    use tuplelog_protocol::program::{Program, ProgramCheck, ProgramCheckResult, ProgramFile};

    let check_version = |state: &mut ControlState, version: &str| {
        let main =
            ProgramFile { name: "model".into(), digest: Digest::compute(version.as_bytes()) };
        let assignment = state.list_assignments(1)[0].get_id();
        let check = Program { main, files: Vec::new() }.build_check(assignment, 0);
        state.check_program(ProgramCheck { files: Some(Vec::new()), ..check }).unwrap()
    };
    for has_operator_acted in [false, true] {
        let (mut state, _) = start_job(1);
        assert_eq!(check_version(&mut state, "old"), ProgramCheckResult::Pinned);
        let requester = SuspensionRequester::Allocation;
        state.change_first_job(JobChange::Suspend { timeout: Duration::ZERO, requester }).unwrap();
        let revision = state.get_job().revision;
        state.run_command(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
        if has_operator_acted {
            state.change_first_job(SUSPEND).unwrap();
        }
        state.change_first_job(JobChange::Resume).unwrap();

        let check_result = check_version(&mut state, "new");

        assert_eq!(
            check_result == ProgramCheckResult::Pinned,
            has_operator_acted,
            "{check_result:?}"
        );
    }
}
