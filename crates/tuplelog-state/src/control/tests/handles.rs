//! Further handles, and the workers that open them.

use tuplelog_protocol::inspect::ProcessState;
use tuplelog_protocol::job::{JobState, format_shell_process_name};

use super::*;

const SUSPEND: JobChange = JobChange::Suspend {
    timeout: std::time::Duration::from_secs(60),
    requester: tuplelog_protocol::control::SuspensionRequester::Operator,
};

fn start_job(process_count: u32, slot_count: u32) -> (ControlState, Vec<Assignment>) {
    let mut state = create_state();
    state.add_agent(1, 1, slot_count);
    state.submit_spec(1, build_job("worker", process_count)).unwrap();
    let workers = state.list_assignments(1);
    (state, workers)
}

impl ControlState {
    fn open_handle(&mut self, worker: &Assignment, name: &str) -> Result<Opened, Refusal> {
        let current = self.describe_process(SPACE, name).map_or(0, |opened| opened.incarnation.0);
        let (worker, worker_epoch) = (Some(worker.process), Some(worker.epoch));
        let open = Open { worker, worker_epoch, ..build_open(name, current, current) };
        match self.send_request(build_first_open(open))? {
            ControlResponse::Opened(opened) => Ok(opened),
            other => panic!("expected `Opened`, got {other:?}"),
        }
    }

    fn count_crashes(&self, id: ProcessId) -> u64 {
        let counts = self.get_failure_history(id).unwrap().counts;
        counts.values().map(|count| count.crash_count).sum()
    }
}

#[test]
fn exit_code_0_finishes_no_worker_that_has_an_unfinished_handle() {
    let (mut state, workers) = start_job(1, 1);
    state.open_handle(&workers[0], "tile").unwrap();
    state.open_handle(&workers[0], &format_shell_process_name(1)).unwrap();

    let second = state.exit_worker(&workers[0], ExitCause::Code(0)).unwrap();
    let third = state.exit_worker(&second, ExitCause::Code(0)).unwrap();

    let tile = state.open_handle(&third, "tile").unwrap();
    state.request_finish(tile.process, 2).unwrap();
    assert_eq!(state.exit_worker(&third, ExitCause::Code(0)), None);
    assert_eq!(state.get_job().state, JobState::Finished);
}

#[test]
fn exit_code_0_finishes_a_worker_that_opens_a_new_name_at_each_start() {
    let (mut state, workers) = start_job(1, 1);
    state.open_handle(&workers[0], "shell-0").unwrap();
    let second = state.exit_worker(&workers[0], ExitCause::Code(0)).unwrap();

    let handle = state.open_handle(&second, "shell-1").unwrap();
    state.request_finish(handle.process, 1).unwrap();

    assert_eq!(state.exit_worker(&second, ExitCause::Code(0)), None);
}

#[test]
fn resumed_script_is_not_held_for_its_shell_command() {
    let (mut state, workers) = start_job(1, 1);
    state.open_handle(&workers[0], &format_shell_process_name(1)).unwrap();
    state.change_first_job(SUSPEND).unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    state.change_first_job(JobChange::Resume).unwrap();

    state.exit_worker(&state.list_assignments(1)[0], ExitCause::Code(0));

    assert_eq!(state.get_job().state, JobState::Finished);
}

#[test]
fn owner_cannot_finish_after_the_suspend_of_a_further_handle() {
    let (mut state, workers) = start_job(1, 1);
    let own = state.open_worker(&workers[0]).unwrap().process;
    let process = state.open_handle(&workers[0], "tile").unwrap().process;
    let manifest = build_manifest(1, 1, 1);
    state.run_command(ControlCommand::CommitFinalCheckpoint { process, manifest }).unwrap();

    assert!(matches!(state.request_finish(own, 1), Err(Refusal::Invalid(_))));
}

#[test]
fn worker_opens_no_further_handle_while_its_own_process_is_suspended() {
    let (mut state, workers) = start_job(1, 1);
    let process = state.open_worker(&workers[0]).unwrap().process;
    let manifest = build_manifest(1, 1, 1);
    state.run_command(ControlCommand::CommitFinalCheckpoint { process, manifest }).unwrap();

    assert!(matches!(state.open_handle(&workers[0], "next-stage"), Err(Refusal::Invalid(_))));
    assert_eq!(state.find_process_id(SPACE, "next-stage"), None);

    state.open_worker(&workers[0]).unwrap();
    state.open_handle(&workers[0], "next-stage").unwrap();
}

#[test]
fn open_of_the_own_process_after_a_cooperative_stop_ends_the_assignment() {
    let (mut state, workers) = start_job(2, 2);
    workers.iter().for_each(|worker| _ = state.open_worker(worker).unwrap());
    state.change_first_job(SUSPEND).unwrap();

    for (worker, expected_state) in workers.iter().zip([JobState::Suspending, JobState::Suspended])
    {
        let (process, manifest) = (worker.process, build_manifest(1, 1, 1));
        state.run_command(ControlCommand::CommitFinalCheckpoint { process, manifest }).unwrap();
        for _ in 0..2 {
            assert!(matches!(state.open_worker(worker), Err(Refusal::Fenced { .. })));
        }
        assert_eq!(state.get_assigned_agent(process, worker.epoch), None);
        assert_eq!(state.get_job().state, expected_state);
    }

    state.change_first_job(JobChange::Resume).unwrap();
    state.open_worker(&state.list_assignments(1)[0]).unwrap();
}

#[test]
fn replaced_worker_can_neither_open_nor_spawn_nor_finish() {
    let (mut state, workers) = start_job(1, 1);
    let tile = state.open_handle(&workers[0], "tile").unwrap().process;
    let successor = state.exit_worker(&workers[0], ExitCause::Signal(9)).unwrap();

    let fenced = Refusal::Fenced { current: Incarnation(1) };
    assert_eq!(state.open_handle(&workers[0], "tile"), Err(fenced.clone()));
    assert_eq!(state.run_command(build_spawn(tile, 1, 1, "child")), Err(fenced.clone()));
    assert_eq!(state.request_finish(tile, 1), Err(fenced));
    assert!(state.open_handle(&workers[0], "other").is_err());
    assert_eq!(state.find_process_id(SPACE, "other"), None);
    assert_eq!(state.get_lease_owner(tile, Incarnation(1)), Some(tile));

    state.open_handle(&successor, "tile").unwrap();
    assert_eq!(state.get_lease_owner(tile, Incarnation(2)), Some(successor.process));
}

#[test]
fn stopped_job_reports_its_handles_as_replaced() {
    for (change, has_ended) in [(JobChange::Cancel, true), (SUSPEND, false)] {
        let (mut state, workers) = start_job(1, 1);
        // A cancellation finishes the handle, unless another program has opened it too.
        if has_ended {
            state.open_next("tile", None).unwrap();
        }
        let tile = state.open_handle(&workers[0], "tile").unwrap().process;
        assert!(!state.get_summary(tile).owner.unwrap().is_replaced);

        state.change_first_job(change).unwrap();
        state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();

        let owner = state.get_summary(tile).owner.unwrap();
        assert_eq!((owner.job, owner.is_replaced, owner.has_ended), (JOB, true, has_ended));
        assert!(state.open_handle(&workers[0], "tile").is_err());
    }
}

#[test]
fn further_handle_spawns_into_the_job_of_its_worker() {
    let (mut state, workers) = start_job(1, 2);
    let dispatcher = state.open_handle(&workers[0], "dispatcher").unwrap().process;

    state.run_command(build_spawn(dispatcher, 1, 1, "child")).unwrap();

    let child = state.list_assignments(1).remove(1);
    assert_eq!((child.job, state.list_jobs().len()), (JOB, 1));
    assert_eq!(child.launch.environment, workers[0].launch.environment);
}

#[test]
fn suspension_awaits_the_checkpoint_of_a_further_handle() {
    let (mut state, workers) = start_job(1, 1);
    let own = state.open_worker(&workers[0]).unwrap().process;
    let tile = state.open_handle(&workers[0], "tile").unwrap();
    assert_eq!(tile.job, Some(JOB));

    state.change_first_job(SUSPEND).unwrap();
    state.commit_manifest(own, build_manifest(1, 1, 1)).unwrap();
    assert_eq!(state.get_job().state, JobState::Suspending);
    state.commit_manifest(tile.process, build_manifest(1, 1, 1)).unwrap();

    assert_eq!(state.get_job().state, JobState::Suspended);
}

#[test]
fn exit_after_the_suspend_of_a_further_handle_is_no_failure() {
    let (mut state, workers) = start_job(1, 1);
    let process = state.open_handle(&workers[0], "tile").unwrap().process;
    state.change_first_job(SUSPEND).unwrap();
    let manifest = build_manifest(1, 1, 1);
    state.run_command(ControlCommand::CommitFinalCheckpoint { process, manifest }).unwrap();
    assert_eq!(state.get_job().state, JobState::Suspending);

    assert_eq!(state.exit_worker(&workers[0], ExitCause::Code(0)), None);

    state.assert_invariants();
    assert_eq!((state.get_job().state, state.get_job().finished_count), (JobState::Suspended, 0));
    assert!(state.get_failure_history(workers[0].process).is_none());
}

#[test]
fn progress_of_a_further_handle_resets_the_failures_of_its_worker() {
    let (mut state, mut workers) = start_job(1, 1);
    let mut worker = workers.remove(0);
    state.open_handle(&worker, "tile").unwrap();
    for (frontier, expected_count) in [(5, 0), (9, 0), (9, 1), (9, 2), (12, 0)] {
        worker = state.exit_worker(&worker, ExitCause::Code(1)).unwrap();
        let tile = state.open_handle(&worker, "tile").unwrap();
        state.report_frontier(&tile, frontier);
        assert_eq!(state.count_crashes(worker.process), expected_count);
    }
}

#[test]
fn unopened_process_that_exits_with_0_in_a_hold_runs_again_after_it() {
    let (mut state, workers) = start_job(2, 2);
    state.open_worker(&workers[0]).unwrap();
    state.change_first_job(SUSPEND).unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    state.change_first_job(JobChange::Resume).unwrap();
    let [opened, unopened] = <[_; 2]>::try_from(state.list_assignments(1)).unwrap();

    let (process, epoch) = (unopened.process, unopened.epoch);
    let report = ExitReport { process, epoch, cause: ExitCause::Code(0), output_tail: "".into() };
    state.execute(
        ControlCommand::ReportExit(report, FailureAction::Restart),
        std::time::Duration::ZERO,
    );

    state.assert_invariants();
    assert_eq!(state.get_summary(process).state, ProcessState::Pending);
    assert_eq!(state.waiting_processes(JOB, SlotKind::Ordinary).count(), 0);
    let Opened { process: id, incarnation, .. } = state.open_worker(&opened).unwrap();
    let progress = RecoveryProgress::Live;
    state
        .run_command(ControlCommand::ReportRecovery { process: id, incarnation, progress })
        .unwrap();
    let unopened = state.list_assignments(1).remove(1);
    assert!(!state.tables.processes[&process].has_exited_in_hold);
    assert_eq!(state.exit_worker(&unopened, ExitCause::Code(0)), None);
    assert_eq!(state.get_job().finished_count, 1);
}

/// Returns a job whose only worker has finished its own process, and has opened the handle `tile`.
fn start_finished_owner() -> (ControlState, Assignment, ProcessId) {
    let (mut state, mut workers) = start_job(1, 1);
    let worker = workers.remove(0);
    state.open_worker(&worker).unwrap();
    state.request_finish(worker.process, 1).unwrap();
    let tile = state.open_handle(&worker, "tile").unwrap().process;
    state.open_handle(&worker, &format_shell_process_name(1)).unwrap();
    (state, worker, tile)
}

#[test]
fn exit_code_0_after_finish_is_a_failure_if_a_handle_is_unfinished() {
    for (is_finished, is_agent_lost) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let (mut state, worker, tile) = start_finished_owner();
        if is_agent_lost {
            state.lose_agent(1);
        }
        if is_finished {
            state.request_finish(tile, 1).unwrap();
        }

        state.exit_worker(&worker, ExitCause::Code(0));

        let cause = state.get_summary(worker.process).last_failure.map(|(cause, _)| cause);
        assert_eq!(cause, (!is_finished).then(|| ExitCause::UnfinishedHandle("tile".into())));
    }
}

#[test]
fn handle_of_an_earlier_worker_is_a_late_failure_even_after_a_new_name() {
    for has_new_name in [false, true] {
        let (mut state, workers) = start_job(1, 1);
        state.open_handle(&workers[0], "first").unwrap();
        let second = state.exit_worker(&workers[0], ExitCause::Signal(9)).unwrap();
        if has_new_name {
            let handle = state.open_handle(&second, "second").unwrap();
            state.request_finish(handle.process, 1).unwrap();
        }
        let third = state.exit_worker(&second, ExitCause::Signal(9)).unwrap();
        state.open_worker(&third).unwrap();
        state.request_finish(third.process, 1).unwrap();

        state.exit_worker(&third, ExitCause::Code(0));

        let cause = state.get_summary(third.process).last_failure.map(|(cause, _)| cause);
        assert_eq!(cause, Some(ExitCause::UnfinishedHandle("first".into())));
    }
}

/// Returns the outcome of a resumed worker that does not open the handle `tile` again.
fn abandon_handle(is_presumed: bool, is_opened_outside: bool) -> Option<ExitCause> {
    let (mut state, workers) = start_job(1, 1);
    state.open_worker(&workers[0]).unwrap();
    let tile = state.open_handle(&workers[0], "tile").unwrap().process;
    // That is how the migration of format 2 leaves every process outside a job.
    state.tables.processes.get_mut(&tile).unwrap().worker_epoch.take_if(|_| is_presumed);
    state.change_first_job(SUSPEND).unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    state.change_first_job(JobChange::Resume).unwrap();
    let worker = state.list_assignments(1).remove(0);
    let Opened { process: id, incarnation, .. } = state.open_worker(&worker).unwrap();
    let progress = RecoveryProgress::Live;
    state
        .run_command(ControlCommand::ReportRecovery { process: id, incarnation, progress })
        .unwrap();
    state.run_command(ControlCommand::ExpireVerification(JOB)).unwrap();
    assert_eq!(state.tables.processes[&tile].worker, None);
    if is_opened_outside {
        state.open_next("tile", None).unwrap();
    }
    state.request_finish(id, incarnation.0).unwrap();
    state.exit_worker(&worker, ExitCause::Code(0));
    state.get_summary(id).last_failure.map(|(cause, _)| cause)
}

#[test]
fn handle_that_a_hold_has_abandoned_is_a_late_failure() {
    assert_eq!(abandon_handle(false, false), Some(ExitCause::UnfinishedHandle("tile".into())));
}

#[test]
fn outside_process_is_no_late_failure_of_a_worker() {
    assert_eq!([abandon_handle(true, false), abandon_handle(false, true)], [None, None]);
}

#[test]
fn new_command_must_replay_every_handle_but_a_presumed_one_of_format_2() {
    for (format, expected) in [(2, JobState::Running), (3, JobState::Failed), (4, JobState::Failed)]
    {
        let (mut state, workers) = start_job(1, 1);
        state.open_worker(&workers[0]).unwrap();
        let tile = state.open_handle(&workers[0], "tile").unwrap().process;
        let handle = state.tables.processes.get_mut(&tile).unwrap();
        handle.worker_epoch.take_if(|_| format < 4);
        handle.last_format_2_call.take_if(|_| format < 3);
        state.change_first_job(SUSPEND).unwrap();
        state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
        state.change_first_job(JobChange::Resume).unwrap();
        state.tables.jobs.get_mut(JOB).unwrap().logged_commands = Some(vec![vec!["old".into()]]);
        let worker = state.list_assignments(1).remove(0);
        let Opened { process, incarnation, .. } = state.open_worker(&worker).unwrap();
        for progress in [RecoveryProgress::Live, RecoveryProgress::Waiting] {
            let command = ControlCommand::ReportRecovery { process, incarnation, progress };
            state.run_command(command).unwrap();
        }

        state.run_command(ControlCommand::ExpireVerification(JOB)).unwrap();

        assert_eq!(state.get_job().state, expected, "format {format}");
    }
}

#[test]
fn suspension_is_abandoned_while_a_finished_owner_has_a_handle() {
    let (mut state, _, tile) = start_finished_owner();
    state.change_first_job(SUSPEND).unwrap();
    state.commit_manifest(tile, build_manifest(1, 1, 1)).unwrap();
    state.assert_invariants();
    assert_eq!(state.get_job().state, JobState::Suspending);

    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();

    state.assert_invariants();
    assert_eq!((state.get_job().state, state.get_job().revision), (JobState::Running, 2));
    assert!(state.get_summary(tile).owner.unwrap().prevents_suspension);
}

#[test]
fn finished_owner_opens_no_handle_while_its_job_is_suspended() {
    let (mut state, worker, tile) = start_finished_owner();
    state.change_first_job(SUSPEND).unwrap();
    state.request_finish(tile, 1).unwrap();
    state.run_command(ControlCommand::EndSuspension { job: JOB, revision: 1 }).unwrap();
    assert_eq!(state.get_job().state, JobState::Suspended);

    assert!(matches!(state.open_handle(&worker, "late"), Err(Refusal::Busy(_))));
    state.open_handle(&worker, &format_shell_process_name(2)).unwrap();

    state.change_first_job(JobChange::Resume).unwrap();
    state.open_handle(&worker, "late").unwrap();
}

#[test]
fn polls_of_a_further_handle_do_not_reset_the_failures_of_its_worker() {
    let (mut state, mut workers) = start_job(1, 1);
    let mut worker = workers.remove(0);
    state.open_handle(&worker, "monitor").unwrap();
    // Calls 1 and 31 are puts.
    for (frontier, miss_count, expected_count) in [(10, 9, 0), (20, 19, 1), (30, 29, 2), (40, 9, 0)]
    {
        worker = state.exit_worker(&worker, ExitCause::Code(1)).unwrap();
        let monitor = state.open_handle(&worker, "monitor").unwrap();
        state.report_misses(&monitor, frontier, miss_count);
        assert_eq!(state.count_crashes(worker.process), expected_count);
    }
}

#[test]
fn checkpoint_of_a_further_handle_resets_failures_even_with_the_same_contents() {
    let (mut state, mut workers) = start_job(1, 1);
    let mut worker = workers.remove(0);
    state.open_handle(&worker, "consumer").unwrap();
    for incarnation in 2..5 {
        worker = state.exit_worker(&worker, ExitCause::Code(1)).unwrap();
        let consumer = state.open_handle(&worker, "consumer").unwrap().process;
        let manifest = build_manifest(incarnation, 1, incarnation);
        let manifest = CheckpointManifest { digest: Digest([0; 16]), ..manifest };
        state.commit_manifest(consumer, manifest).unwrap();
        assert_eq!(state.count_crashes(worker.process), 0);
    }
}

/// It is expected to fail; see journal/bugs/further-handle-hides-crash-loop.md.
#[test]
#[should_panic(expected = "the crash loop is not counted")]
fn heartbeats_of_a_further_handle_do_not_reset_the_failures_of_its_worker() {
    let (mut state, mut workers) = start_job(1, 1);
    let mut worker = workers.remove(0);
    state.open_handle(&worker, "monitor").unwrap();
    for frontier in [10, 20, 30] {
        worker = state.exit_worker(&worker, ExitCause::Code(1)).unwrap();
        let monitor = state.open_handle(&worker, "monitor").unwrap();
        state.report_frontier(&monitor, frontier);
    }
    assert_eq!(state.count_crashes(worker.process), 2, "the crash loop is not counted");
}

/// It is expected to fail; see journal/bugs/handle-of-finished-owner-outlives-suspension.md.
#[test]
#[should_panic(expected = "a handle of the failed job runs on")]
fn failed_job_has_no_running_handle() {
    let (mut state, workers) = start_job(2, 2);
    state.open_worker(&workers[0]).unwrap();
    state.request_finish(workers[0].process, 1).unwrap();
    let tile = state.open_handle(&workers[0], "tile").unwrap().process;

    let (Assignment { process, epoch, .. }, action) = (workers[1].clone(), FailureAction::FailJob);
    state.run_command(ControlCommand::HandleFailures { process, epoch, action }).unwrap();

    let is_failed = state.get_job().state == JobState::Failed;
    assert!(!is_failed || state.check_opener(tile).is_err(), "a handle of the failed job runs on");
}

#[test]
fn closed_handle_refuses_the_finish_of_one_current_worker_and_each_retry_of_that() {
    let (mut state, mut workers) = start_job(1, 1);
    let mut worker = workers.remove(0);
    let (process, tile) = (worker.process, state.open_handle(&worker, "tile").unwrap().process);
    let build_finish = |incarnation| ControlCommand::FinishAfterCloses {
        process,
        incarnation: Incarnation(incarnation),
        closed_handles: vec![tile],
    };
    state.open_worker(&worker).unwrap();
    for incarnation in [2, 3] {
        worker = state.exit_worker(&worker, ExitCause::Signal(9)).unwrap();
        state.run_command(build_finish(incarnation - 1)).unwrap_err();
        state.open_worker(&worker).unwrap();

        for _ in 0..2 {
            assert_eq!(state.run_command(build_finish(incarnation)).is_ok(), incarnation == 3);
        }
    }
}

#[test]
fn closed_handle_refuses_the_finish_of_a_worker_that_opens_its_process_again() {
    let (mut state, workers) = start_job(1, 1);
    let tile = state.open_handle(&workers[0], "tile").unwrap().process;
    for _ in 0..2 {
        let opened = state.open_worker(&workers[0]).unwrap();
        let finish = ControlCommand::FinishAfterCloses {
            process: opened.process,
            incarnation: opened.incarnation,
            closed_handles: vec![tile],
        };
        assert!(matches!(state.run_command(finish), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn cancellation_finishes_the_handles_that_only_its_job_has_opened() {
    let (mut state, workers) = start_job(1, 1);
    state.open_next("older", None).unwrap();
    for name in ["own", "own", "older", "shared"] {
        state.open_handle(&workers[0], name).unwrap();
    }
    state.open_next("shared", None).unwrap();
    state.open_handle(&workers[0], "shared").unwrap();

    state.change_first_job(JobChange::Cancel).unwrap();

    state.assert_invariants();
    let names = Vec::from_iter(state.unfinished_processes().map(|(_, process)| &*process.name));
    assert_eq!(names, ["older", "shared"]);
}

/// It is expected to fail; see journal/bugs/cancel-leaves-further-handle.md.
#[test]
#[should_panic(expected = "the next open replays the calls of the cancelled job")]
fn cancellation_ends_the_log_of_a_handle_that_another_program_has_opened() {
    let (mut state, workers) = start_job(1, 1);
    state.open_next("shared", None).unwrap();
    let handle = state.open_handle(&workers[0], "shared").unwrap().process;

    state.change_first_job(JobChange::Cancel).unwrap();

    let has_same_log = state.open_next("shared", None).is_ok_and(|next| next.process == handle);
    assert!(!has_same_log, "the next open replays the calls of the cancelled job");
}

#[test]
fn stop_within_a_hold_frees_a_name_that_only_held_workers_have_opened() {
    for is_opened_outside in [false, true] {
        let (mut state, workers) = start_job(1, 1);
        state.open_worker(&workers[0]).unwrap();
        let restart_job = |state: &mut ControlState| {
            state.change_first_job(SUSPEND).unwrap();
            let revision = state.get_job().revision;
            state.run_command(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
            state.change_first_job(JobChange::Resume).unwrap();
            state.list_assignments(1).remove(0)
        };
        let worker = restart_job(&mut state);
        state.open_handle(&worker, "writer").unwrap();
        if is_opened_outside {
            state.open_next("writer", None).unwrap();
        }
        state.open_handle(&worker, "writer").unwrap();

        restart_job(&mut state);

        state.assert_invariants();
        assert_eq!(state.find_process_id(SPACE, "writer").is_some(), is_opened_outside);
    }
}
