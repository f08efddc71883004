//! The replay barriers of workers and of resumed jobs (R26).

use tuplelog_protocol::message::BusyCause;

use super::*;

const BUSY: Refusal = Refusal::Busy(BusyCause::ReplayBarrier);

/// Returns a job that has just been resumed. Its first `opened_count` workers had been opened.
fn resume_job(mut state: ControlState, opened_count: usize) -> (ControlState, Vec<Assignment>) {
    for worker in &state.list_assignments(1)[..opened_count] {
        state.start_worker(worker);
    }
    state.suspend_job_at_once();
    state.change_first_job(JobChange::Resume).unwrap();
    let workers = state.list_assignments(1);
    (state, workers)
}

fn must_wait(state: &ControlState, opened: &Opened) -> Result<bool, Refusal> {
    state.must_await_barrier(opened.process, opened.incarnation)
}

#[test]
fn stream_changes_nothing_until_every_declared_stream_is_verified() {
    let mut state = start_stream_job(1, 2, 1);
    let worker = state.list_assignments(1).remove(0);
    let first = state.open_index(&worker, 0).unwrap();
    state.verify_stream(&first);
    assert_eq!(state.get_job().unverified_names, ["worker-0 stream 1"]);
    let second = state.open_index(&worker, 1).unwrap();
    state.report_progress(&second, RecoveryProgress::Live);

    assert!(first.is_barrier_closed && must_wait(&state, &first) == Ok(true));
    assert_eq!(state.run_command(build_spawn(first.process, 1, 1, "child")), Err(BUSY));
    assert_eq!(state.commit_parts(&[first.clone(), second.clone()], 1), Err(BUSY));

    state.verify_stream(&second);
    assert_eq!(must_wait(&state, &first), Ok(false));
}

#[test]
fn end_of_the_assignment_fences_a_waiting_stream_and_its_reports() {
    let mut state = start_stream_job(1, 2, 1);
    let worker = state.list_assignments(1).remove(0);
    let old = state.open_streams(&worker);
    state.verify_stream(&old[0]);

    let worker = state.exit_worker(&worker, CRASH).unwrap();

    assert!(matches!(must_wait(&state, &old[0]), Err(Refusal::Fenced { .. })));
    let new = state.open_streams(&worker);
    state.verify_stream(&new[1]);
    assert_eq!(must_wait(&state, &new[1]), Ok(true));
}

#[test]
fn crash_of_every_worker_closes_no_job_barrier() {
    let (mut state, workers) = start_job(2);
    workers.iter().for_each(|worker| drop(state.start_worker(worker)));
    for worker in workers {
        let successor = state.exit_worker(&worker, CRASH).unwrap();
        assert!(!state.open_worker(&successor).unwrap().is_barrier_closed);
    }
}

#[test]
fn resume_awaits_the_workers_with_a_history_and_stops_all() {
    let (mut state, workers) = resume_job(start_job(3).0, 2);
    let opened = Vec::from_iter(workers.iter().map(|worker| state.open_worker(worker).unwrap()));
    assert!(opened.iter().all(|opened| opened.is_barrier_closed));
    assert_eq!(state.get_job().unverified_names, ["worker-0", "worker-1"]);

    state.report_frontier(&opened[0], 0);
    state.report_frontier(&opened[1], 5);
    assert_eq!(state.get_job().unverified_names, ["worker-1"]);
    assert_eq!(state.commit_parts(&opened[2..], 1), Err(BUSY));

    state.verify_stream(&opened[1]);
    state.commit_parts(&opened[2..], 1).unwrap();
}

#[test]
fn report_from_before_the_resume_verifies_nothing() {
    let (mut state, workers) = start_job(1);
    let old = state.open_worker(&workers[0]).unwrap();
    let (mut state, _) = resume_job(state, 0);

    state.verify_stream(&old);

    assert!(state.is_job_barrier_closed(JOB));
}

#[test]
fn stop_behind_the_barrier_voids_the_replays_and_the_acceptance() {
    let (mut state, _) = resume_job(start_job(2).0, 2);
    state.change_first_job(JobChange::ResumeAcceptingDivergence).unwrap();
    let changed = state.start_worker(&state.list_assignments(1)[0]).remove(0);
    assert!(changed.accepts_divergence);

    state.change_first_job(SUSPEND).unwrap();
    assert_eq!(state.get_job().state, JobState::Suspended);
    state.change_first_job(JobChange::Resume).unwrap();

    assert_eq!(state.get_job().unverified_count, 2);
    let reverted = state.open_worker(&state.list_assignments(1)[0]).unwrap();
    assert!(reverted.min_peer_checkpoint.incarnation > changed.incarnation);
    assert!(!reverted.accepts_divergence);
}

#[test]
fn acceptance_outlasts_a_stop_once_the_barrier_has_opened() {
    let (mut state, _) = resume_job(start_job(1).0, 1);
    state.change_first_job(JobChange::ResumeAcceptingDivergence).unwrap();
    let (mut state, workers) = resume_job(state, 1);
    assert!(state.open_worker(&workers[0]).unwrap().accepts_divergence);
}

#[test]
fn operator_skips_the_verification_of_all_streams_of_one_worker() {
    let (mut state, workers) = resume_job(start_stream_job(2, 2, 2), 2);
    let verified = state.start_worker(&workers[0]).remove(0);
    let late = state.open_worker(&workers[1]).unwrap();
    let build_skip =
        |incarnation| ControlCommand::SkipVerification { process: late.process, incarnation };
    state.run_command(build_skip(Incarnation(1))).unwrap_err();

    state.run_command(build_skip(late.incarnation)).unwrap();

    assert_eq!([&verified, &late].map(|opened| must_wait(&state, opened)), [Ok(false), Ok(false)]);
}

#[test]
fn one_slot_is_lent_to_each_awaited_worker_and_then_returned() {
    let (mut state, workers) = start_job(3);
    workers.iter().for_each(|worker| drop(state.start_worker(worker)));
    state.suspend_job_at_once();
    state.add_agent(1, 1, 1);
    state.change_first_job(JobChange::Resume).unwrap();

    for expected in ["worker-0", "worker-1", "worker-2", "worker-0"] {
        let [worker] = &state.list_assignments(1)[..] else { panic!("there is one slot") };
        assert_eq!(worker.name, expected);
        state.start_worker(worker);
    }

    assert!(!state.is_job_barrier_closed(JOB));
}

#[test]
fn worker_without_streams_finishes_only_if_the_barrier_opens() {
    let (mut state, mut spec) = (create_state(), build_job("model", 1));
    spec.groups.push(ProcessGroup {
        name: "plot".into(),
        stream_count: 0,
        ..spec.groups[0].clone()
    });
    state.add_agent(1, 1, 2);
    state.submit_spec(1, spec).unwrap();
    let (mut state, workers) = resume_job(state, 1);
    state.exit_worker(&workers[1], SUCCESS);
    assert_eq!((state.get_job().finished_count, state.list_assignments(1).len()), (0, 1));

    let (mut state, workers) = resume_job(state, 0);
    state.exit_worker(&workers[1], SUCCESS);
    state.start_worker(&workers[0]);

    assert_eq!(state.get_job().finished_count, 1);
}

#[test]
fn finish_waits_for_no_barrier_and_the_success_of_its_worker_is_deferred() {
    let (mut state, workers) = resume_job(start_stream_job(2, 2, 2), 2);
    for opened in state.open_streams(&workers[0]) {
        state.request_finish(opened.process, 2).unwrap();
    }
    assert_eq!(state.get_job().unverified_count, 2);

    assert_eq!(state.exit_worker(&workers[0], SUCCESS), None);

    assert_eq!(state.get_job().finished_count, 0);
    state.start_worker(&workers[1]);
    assert_eq!(state.get_job().finished_count, 1);
}

/// Returns a resumed job with two workers that have asked `is_suspend_requested`, after a `job suspend`.
fn suspend_cooperative_job_behind_barrier() -> (ControlState, Vec<Assignment>) {
    let (mut state, workers) = start_job(2);
    for worker in &workers {
        let opened = state.open_worker(worker).unwrap();
        state.report_progress(&opened, RecoveryProgress::Cooperative);
    }
    let (mut state, workers) = resume_job(state, 0);
    state.change_first_job(SUSPEND).unwrap();
    assert!(state.is_job_barrier_closed(JOB));
    (state, workers)
}

#[test]
fn suspension_behind_the_barrier_awaits_suspend_also_after_a_timeout() {
    let (mut state, workers) = resume_job(suspend_cooperative_job_behind_barrier().0, 0);
    state.change_first_job(SUSPEND).unwrap();

    let opened = workers.iter().flat_map(|worker| state.start_worker(worker)).collect::<Vec<_>>();
    opened.chunks(1).for_each(|parts| _ = state.commit_parts(parts, 1).unwrap());

    assert_eq!(state.get_job().state, JobState::Suspending);
}

#[test]
fn failure_behind_the_barrier_ends_a_suspension_at_once() {
    let (mut state, workers) = suspend_cooperative_job_behind_barrier();
    let Assignment { process, epoch, .. } = workers[0];
    let report = ExitReport { process, epoch, cause: CRASH, output_tail: String::new() };

    state.run_command(ControlCommand::ReportExit(report, FailureAction::FailJob)).unwrap();

    assert_eq!(state.get_job().state, JobState::Failed);
}
