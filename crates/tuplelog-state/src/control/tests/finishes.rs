//! What finishes a worker, and what does not (R10).

use super::*;

/// Returns a job of one worker with two streams and a checkpoint, of which `marked_count` have called `finish`.
fn mark_streams(marked_count: usize) -> (ControlState, Assignment) {
    let mut state = start_stream_job(1, 2, 1);
    let worker = state.list_assignments(1).remove(0);
    let streams = state.start_worker(&worker);
    state.commit_parts(&streams, 1).unwrap();
    for opened in &streams[..marked_count] {
        state.request_finish(opened.process, 1).unwrap();
    }
    (state, worker)
}

fn assert_restarts_with_checkpoint(state: &mut ControlState, agent: u64) {
    assert_eq!(state.read_feed(FeedVersion(0)).finished, []);
    let successor = state.list_assignments(agent).remove(0);
    let streams = state.open_streams(&successor);
    assert!(streams.iter().all(|opened| opened.checkpoint == Some(build_manifest(1, 1, 1))));
}

#[test]
fn worker_finishes_with_code_0_after_all_marks_and_keeps_its_checkpoint_until_its_job_is_deleted() {
    let (mut state, worker) = mark_streams(2);
    assert_eq!(state.get_summary(worker.process).state, ProcessState::Finishing);
    assert!(state.run_command(ControlCommand::DeleteJob { job: JOB }).is_err());

    assert_eq!(state.exit_worker(&worker, SUCCESS), None);

    assert_eq!(state.get_job().state, JobState::Finished);
    let part = state.describe_process(SPACE, &worker.name, 1).unwrap();
    assert_eq!((part.stream.index, part.checkpoint), (1, Some(build_manifest(1, 1, 1))));
    assert_eq!(state.read_feed(FeedVersion(0)).checkpoints.len(), 2);
    for _ in 0..2 {
        state.run_command(ControlCommand::DeleteJob { job: JOB }).unwrap();
    }
    assert_eq!(state.read_feed(FeedVersion(0)).checkpoints, []);
    state.submit_spec(2, build_job("worker", 1)).unwrap();
}

#[test]
fn any_other_exit_restarts_the_worker() {
    for (marked_count, cause) in
        [(1, SUCCESS), (2, CRASH), (2, ExitCause::Stopped), (2, ExitCause::Unknown)]
    {
        let (mut state, worker) = mark_streams(marked_count);
        state.exit_worker(&worker, cause).unwrap();
        assert_restarts_with_checkpoint(&mut state, 1);
    }
}

#[test]
fn exit_after_the_end_of_the_assignment_finishes_nothing() {
    let (mut state, worker) = mark_streams(2);
    state.add_agent(2, 2, 1);
    state.lose_agent(1);
    assert_eq!(state.exit_worker(&worker, SUCCESS), None);
    assert_restarts_with_checkpoint(&mut state, 2);

    let (mut state, worker) = mark_streams(2);
    state.suspend_job_at_once();
    assert_eq!(state.exit_worker(&worker, SUCCESS), None);
    state.change_first_job(JobChange::Resume).unwrap();
    assert_restarts_with_checkpoint(&mut state, 1);
}

#[test]
fn marks_of_two_incarnations_do_not_add_up() {
    let (mut state, worker) = mark_streams(1);
    let worker = state.exit_worker(&worker, CRASH).unwrap();
    assert!(matches!(state.request_finish(worker.process, 1), Err(Refusal::Fenced { .. })));
    let last = state.start_worker(&worker).remove(1);
    state.request_finish(last.process, 2).unwrap();

    assert!(state.exit_worker(&worker, SUCCESS).is_some());
}

#[test]
fn marked_stream_is_not_opened_again_under_its_assignment() {
    let (mut state, workers) = start_job(1);
    state.open_worker(&workers[0]).unwrap();
    state.request_finish(workers[0].process, 1).unwrap();
    assert!(matches!(state.open_worker(&workers[0]), Err(Refusal::Fenced { .. })));
    assert!(state.list_assignments(1)[0].is_opened);
}

#[test]
fn suspension_waits_for_the_exit_of_a_marked_worker() {
    let (mut state, worker) = mark_streams(2);
    state.change_first_job(SUSPEND).unwrap();
    assert_eq!(state.get_job().state, JobState::Suspending);
    state.exit_worker(&worker, SUCCESS);
    assert_eq!(state.get_job().state, JobState::Finished);
}

#[test]
fn code_0_without_an_open_fails_the_job_without_a_restart() {
    let (mut state, workers) = start_job(1);

    assert_eq!(state.exit_worker(&workers[0], SUCCESS), None);

    assert_eq!((state.get_job().state, state.list_assignments(1)), (JobState::Failed, Vec::new()));
    let (cause, _) = state.get_summary(workers[0].process).last_failure.unwrap();
    assert!(cause.to_string().contains("--stream-count 0"), "{cause}");
}

#[test]
fn worker_without_streams_finishes_by_code_0_alone() {
    let mut state = start_stream_job(1, 0, 1);
    let worker = state.list_assignments(1).remove(0);
    let worker = state.exit_worker(&worker, ExitCause::Stopped).unwrap();
    state.exit_worker(&worker, SUCCESS);
    assert_eq!(state.get_job().state, JobState::Finished);
}

#[test]
fn operator_finishes_all_streams_of_a_worker_unless_it_is_assigned() {
    let (mut state, worker) = mark_streams(0);
    let command =
        ControlCommand::ForceFinish { process: worker.process, incarnation: Incarnation(1) };
    assert!(matches!(state.run_command(command.clone()), Err(Refusal::Invalid(_))));
    state.suspend_job_at_once();

    state.run_command(command).unwrap();

    assert!(state.read_feed(FeedVersion(0)).finished.into_iter().flatten().eq([1, 2]));
}

#[test]
fn space_with_a_job_that_has_not_ended_is_not_idle() {
    let (mut state, _) = start_job(1);
    let deletion = ControlCommand::DeleteIdleSpace { space: SpaceId(1) };
    state.suspend_job_at_once();
    assert!(state.run_command(deletion.clone()).unwrap_err().to_string().contains("--force"));
    state.change_first_job(JobChange::Cancel).unwrap();
    state.run_command(deletion).unwrap();
    assert_eq!(state.list_spaces(), []);
}
