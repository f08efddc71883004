//! Finished further handles, whose logs a later worker may replay.

use std::time::Duration;

use tuplelog_protocol::control::{Branch, FinishState, Promotion, Takeover};
use tuplelog_protocol::job::{AssignmentId, JobState, format_shell_process_name};

use super::*;

/// A job of two workers. The methods act as the first.
struct Fixture {
    state: ControlState,
    worker: Assignment,
    commit_count: u64,
    open_count: u64,
}

impl Fixture {
    fn new() -> Self {
        let mut state = create_state();
        state.add_agent(1, 1, 2);
        state.submit_spec(1, JobSpec { uses_standbys: true, ..build_job("worker", 2) }).unwrap();
        let worker = state.list_assignments(1).remove(0);
        let mut fixture = Self { state, worker, commit_count: 0, open_count: 0 };
        fixture.open_handle("worker-0").unwrap();
        fixture
    }

    fn open_handle(&mut self, name: &str) -> Result<Opened, Refusal> {
        let (worker, worker_epoch) = (Some(self.worker.process), Some(self.worker.epoch));
        let assignment = worker_epoch.filter(|_| name == self.worker.name);
        self.open_count += 1;
        let open = build_open(name, 0, self.open_count);
        let mut open = Open { worker, worker_epoch, assignment, ..open };
        loop {
            match self.state.send_request(build_first_open(open.clone()))? {
                ControlResponse::Opened(opened) => return Ok(opened),
                ControlResponse::IncarnationChanged(current) => open.expected_incarnation = current,
                other => panic!("expected `Opened`, got {other:?}"),
            }
        }
    }

    fn open_and_finish(&mut self, name: &str) -> ProcessId {
        let Opened { process, incarnation, .. } = self.open_handle(name).unwrap();
        self.state.request_finish(process, incarnation.0).unwrap();
        process
    }

    fn commit_checkpoints(&mut self, id: ProcessId, count: u64) {
        let incarnation = self.state.get_process(id).unwrap().incarnation.0;
        for _ in 0..count {
            self.commit_count += 1;
            self.state
                .commit_manifest(id, build_manifest(incarnation, self.commit_count, 1))
                .unwrap();
        }
    }

    fn commit_own_checkpoints(&mut self, count: u64) {
        self.commit_checkpoints(self.worker.process, count);
    }

    fn restart_worker(&mut self) {
        self.worker = self.state.exit_worker(&self.worker, ExitCause::Signal(9)).unwrap();
        self.open_handle("worker-0").unwrap();
    }

    /// Reports that the owner has restored a checkpoint of incarnation 1.
    fn report_restore(&mut self, restored_counter: u64) {
        let manifest = build_manifest(1, restored_counter, 1);
        let progress = RecoveryProgress::Replaying {
            frontier: Sequence(1),
            replay_bytes: 0,
            restore_point: Sequence(1),
            restored: Some((manifest.mark.id, manifest.digest)),
            trailing_miss_count: 0,
        };
        let process = self.worker.process;
        let incarnation = self.state.get_process(process).unwrap().incarnation;
        let report = ControlCommand::ReportRecovery { process, incarnation, progress };
        self.state.run_command(report).unwrap();
    }

    fn start_standby(&mut self) -> AssignmentId {
        self.start_standby_on(2)
    }

    fn start_standby_on(&mut self, agent: u64) -> AssignmentId {
        self.state.add_agent(agent, 2, 1);
        let epoch = self.state.build_next_assignment(self.worker.process).unwrap().epoch;
        let placement = ProcessPlacement {
            process: self.worker.process,
            epoch,
            agent: AgentId(agent),
            assignment_bytes: 1,
            previous_agent: None,
        };
        let command =
            ControlCommand::ChangeStandbys { ended: Vec::new(), started: vec![placement] };
        self.state.run_command(command).unwrap();
        self.state.list_assignments(agent)[0].get_id()
    }

    fn open_for_standby(
        &mut self,
        standby: AssignmentId,
        name: &str,
        token: u64,
    ) -> Result<(), Refusal> {
        let (space, name) = (SPACE.into(), name.into());
        self.state
            .run_command(ControlCommand::OpenForStandby { standby, space, name, token })
            .map(drop)
    }

    /// Promotes `standby`, which is on agent 2, through its own process.
    fn promote_standby(&mut self, standby: AssignmentId) {
        let process = standby.process;
        let incarnation = self.state.get_process(process).unwrap().incarnation.next();
        let takeover = Some(Takeover { process, incarnation, token: 99, position: Sequence(1) });
        self.state.run_command(ControlCommand::Promote(Promotion { standby, takeover })).unwrap();
        self.worker = self.state.list_assignments(2).remove(0);
    }

    /// Finishes the handle `tile`, and starts a standby that repeats this with the token 1.
    fn repeat_finish_in_standby(&mut self) -> AssignmentId {
        self.commit_own_checkpoints(1);
        let process = self.open_and_finish("tile");
        let standby = self.start_standby();
        self.open_for_standby(standby, "worker-0", 1).unwrap();
        self.open_for_standby(standby, "tile", 1).unwrap();
        self.state.run_command(ControlCommand::RepeatFinish { standby, process }).unwrap();
        self.state =
            tuplelog_protocol::codec::decode::<ControlState>(&self.state.encode_snapshot())
                .unwrap();
        standby
    }

    fn suspend_job(&mut self) {
        self.state
            .change_first_job(JobChange::Suspend {
                timeout: Duration::ZERO,
                requester: tuplelog_protocol::control::SuspensionRequester::Operator,
            })
            .unwrap();
        let revision = self.state.get_job().revision;
        self.state.run_command(ControlCommand::EndSuspension { job: JOB, revision }).unwrap();
    }

    fn resume_job(&mut self, change: JobChange) {
        self.state.change_first_job(change).unwrap();
        self.worker = self.state.list_assignments(1).remove(0);
    }

    fn has_log(&self, id: ProcessId) -> bool {
        self.state.assert_invariants();
        !self.state.read_feed(FeedVersion(0)).finished.iter().any(|range| range.contains(&id.0))
    }
}

#[test]
fn only_a_later_worker_of_the_owner_opens_a_finished_handle() {
    let mut fixture = Fixture::new();
    let tile = fixture.open_handle("tile").unwrap().process;
    fixture.commit_checkpoints(tile, 1);
    fixture.state.request_finish(tile, 1).unwrap();
    fixture.state.request_finish(tile, 1).unwrap();
    assert_eq!(fixture.state.confirm_finish(tile, Incarnation(1)), Ok(()));
    assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
    assert_eq!(fixture.state.open_next("tile", None), Err(Refusal::Finished));
    let owner = std::mem::replace(&mut fixture.worker, fixture.state.list_assignments(1).remove(1));
    assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
    fixture.worker = owner;
    fixture.state =
        tuplelog_protocol::codec::decode::<ControlState>(&fixture.state.encode_snapshot()).unwrap();

    for incarnation in 2..4 {
        fixture.restart_worker();
        let opened = fixture.open_handle("tile").unwrap();

        assert_eq!((opened.process, opened.incarnation.0), (tile, incarnation));
        assert_eq!(opened.finish_state, FinishState::Reopened);
        assert!(opened.checkpoint.is_some() && fixture.has_log(tile));
        assert_eq!(fixture.state.open_next("tile", None), Err(Refusal::Finished));
        let other = fixture.state.list_assignments(1).remove(1);
        let owner = std::mem::replace(&mut fixture.worker, other);
        assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
        fixture.worker = owner;
        assert!(fixture.state.request_finish(tile, incarnation - 1).is_err());
        fixture.state.request_finish(tile, incarnation).unwrap();
        assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
    }
}

#[test]
fn log_is_freed_when_no_worker_can_open_the_handle() {
    let cancel = ControlCommand::ChangeJob { job: JOB, revision: 0, change: JobChange::Cancel };
    let incarnation = Incarnation(1);
    for command in [
        ControlCommand::Finish { process: ProcessId(1), incarnation },
        ControlCommand::UnguardedFinish { process: ProcessId(3), incarnation },
        ControlCommand::DeleteSpace { space: SpaceId(1) },
        cancel,
    ] {
        let mut fixture = Fixture::new();
        let tile = fixture.open_and_finish("tile");
        let shell = fixture.open_and_finish(&format_shell_process_name(1));
        assert!(fixture.has_log(tile) && !fixture.has_log(shell));

        fixture.state.run_command(command).unwrap();

        assert!(!fixture.has_log(tile));
    }
}

#[test]
fn deletion_of_either_space_frees_the_log() {
    for space in [SpaceId(1), SpaceId(2)] {
        let mut fixture = Fixture::new();
        let (worker, worker_epoch) = (Some(fixture.worker.process), Some(fixture.worker.epoch));
        let open = Open { space: "other".into(), worker, worker_epoch, ..build_open("tile", 0, 1) };
        fixture.state.run_command(build_first_open(open)).unwrap();
        let tile = fixture.state.find_process_id("other", "tile").unwrap();
        fixture.state.request_finish(tile, 1).unwrap();
        assert!(fixture.has_log(tile));

        fixture.state.run_command(ControlCommand::DeleteSpace { space }).unwrap();

        assert!(!fixture.has_log(tile));
    }
}

#[test]
fn checkpoint_that_was_saved_after_the_finish_frees_only_a_transient_handle() {
    let mut fixture = Fixture::new();
    let setup = fixture.open_and_finish("setup");
    fixture.commit_own_checkpoints(2);
    let task = fixture.open_and_finish("task");

    // Both checkpoints may have been saved before the finish.
    fixture.commit_own_checkpoints(2);
    assert!(fixture.has_log(task));
    fixture.commit_own_checkpoints(1);

    assert!(fixture.has_log(setup) && !fixture.has_log(task));
}

#[test]
fn checkpoints_of_a_successor_do_not_free_a_handle_that_it_has_yet_to_open() {
    let mut fixture = Fixture::new();
    fixture.commit_own_checkpoints(2);
    let task = fixture.open_and_finish("task");
    fixture.restart_worker();

    fixture.commit_own_checkpoints(4);

    assert!(fixture.has_log(task));
}

#[test]
fn log_is_kept_until_an_enclosing_handle_has_a_later_checkpoint() {
    let mut fixture = Fixture::new();
    let thread = fixture.open_handle("thread").unwrap().process;
    fixture.commit_own_checkpoints(2);
    let first = fixture.open_and_finish("first");
    fixture.commit_own_checkpoints(3);
    assert!(fixture.has_log(first));

    fixture.commit_checkpoints(thread, 3);
    let second = fixture.open_and_finish("second");
    fixture.state.request_finish(thread, 1).unwrap();
    fixture.commit_own_checkpoints(1);
    let third = fixture.open_and_finish("third");
    fixture.commit_own_checkpoints(3);

    assert_eq!([first, second, third].map(|id| fixture.has_log(id)), [false, true, false]);
}

#[test]
fn standby_replays_a_finished_handle_and_takes_it_over() {
    let mut fixture = Fixture::new();
    let process = fixture.open_and_finish("tile");
    let standby = fixture.start_standby();

    let description = fixture.state.describe_for_standby(standby, SPACE, "tile");
    assert!(matches!(description, Ok(ControlResponse::Opened(opened)) if opened.job == Some(JOB)));
    let takeover =
        Takeover { process, incarnation: Incarnation(2), token: 9, position: Sequence(0) };
    let promotion = ControlCommand::Promote(Promotion { standby, takeover: Some(takeover) });
    fixture.state.run_command(promotion.clone()).unwrap();
    fixture.state.request_finish(process, 2).unwrap();

    assert_eq!(fixture.state.run_command(promotion), Err(Refusal::Finished));
    assert!(fixture.has_log(process));
}

#[test]
fn accepted_divergence_covers_a_finished_handle() {
    let mut fixture = Fixture::new();
    let tile = fixture.open_and_finish("tile");
    fixture.suspend_job();

    fixture.resume_job(JobChange::ResumeAcceptingDivergence);
    assert!(fixture.open_handle("tile").unwrap().accepts_divergence);
    fixture.state.request_finish(tile, 2).unwrap();

    // The job stops within its hold, which reverts the acceptance.
    fixture.suspend_job();
    fixture.resume_job(JobChange::Resume);
    assert!(!fixture.open_handle("tile").unwrap().accepts_divergence);
}

#[test]
fn branch_is_refused_if_a_handle_has_finished_since_the_checkpoint() {
    // A checkpoint that is committed after the finish may have been saved before it.
    for (commit_count, is_cooperative, is_copied) in
        [(0, false, false), (2, false, false), (3, false, true), (0, true, true)]
    {
        let mut fixture = Fixture::new();
        fixture.commit_own_checkpoints(1);
        fixture.open_and_finish("tile");
        fixture.commit_own_checkpoints(commit_count);
        if is_cooperative {
            let (process, manifest) = (fixture.worker.process, build_manifest(1, 9, 1));
            let command = ControlCommand::CommitFinalCheckpoint { process, manifest };
            fixture.state.run_command(command).unwrap();
        }
        fixture.suspend_job();
        let open = Open { space: "copy".into(), ..build_open("worker-0", 0, 1) };
        let guard = OpenGuard::NewSpace(SpaceTableVersion::default());
        fixture.state.run_command(ControlCommand::Open(open, guard)).unwrap();

        let (revision, space) = (fixture.state.get_job().revision, SpaceId(2));
        let branch = Branch { token: 2, source: JOB, revision, space, output_directory: None };
        let result = fixture.state.run_command(ControlCommand::BranchJob(branch));

        assert_eq!(result.is_ok(), is_copied, "{result:?}");
    }
}

#[test]
fn name_that_was_refused_to_its_worker_is_opened_only_from_a_checkpoint_before_the_finish() {
    for (is_refused, restored_counter, is_opened) in
        [(true, 1, true), (true, 2, false), (false, 2, true)]
    {
        let mut fixture = Fixture::new();
        fixture.commit_own_checkpoints(1);
        fixture.open_and_finish("tile");
        if is_refused {
            fixture.open_handle("tile").unwrap_err();
        }
        fixture.restart_worker();
        fixture.report_restore(restored_counter);

        assert_eq!(fixture.open_handle("tile").is_ok(), is_opened);
    }
}

#[test]
fn stop_within_a_hold_reverts_only_the_refusals_of_that_hold() {
    for is_refused_before_hold in [false, true] {
        let mut fixture = Fixture::new();
        fixture.open_and_finish("setup");
        if is_refused_before_hold {
            fixture.open_handle("setup").unwrap_err();
        }
        for is_changed in [true, false] {
            fixture.suspend_job();
            fixture.resume_job(JobChange::Resume);
            fixture.open_handle("worker-0").unwrap();
            fixture.open_and_finish("setup");
            if is_changed {
                fixture.open_handle("setup").unwrap_err();
            }
        }

        fixture.restart_worker();
        fixture.report_restore(1);

        assert_eq!(fixture.open_handle("setup").is_err(), is_refused_before_hold);
    }
}

#[test]
fn resume_finishes_a_handle_that_the_last_program_has_only_opened_again() {
    let mut fixture = Fixture::new();
    let tile = fixture.open_and_finish("tile");
    fixture.restart_worker();
    fixture.open_handle("tile").unwrap();
    fixture.commit_own_checkpoints(1);
    fixture.suspend_job();

    fixture.resume_job(JobChange::Resume);

    assert_eq!(fixture.state.get_job().unverified_names, ["worker-0"]);
    assert_eq!(fixture.state.find_unfinished_handle(fixture.worker.process), None);
    assert!(fixture.has_log(tile) && fixture.open_handle("tile").is_ok());
}

#[test]
fn hold_awaits_a_handle_that_has_finished_since_the_checkpoint() {
    for is_reopened in [true, false] {
        let mut fixture = Fixture::new();
        fixture.open_and_finish("setup");
        fixture.commit_own_checkpoints(1);
        let task = fixture.open_and_finish("task");
        fixture.suspend_job();
        fixture.resume_job(JobChange::Resume);
        let Opened { process, incarnation, .. } = fixture.open_handle("worker-0").unwrap();
        let progress = RecoveryProgress::Live;
        let report = ControlCommand::ReportRecovery { process, incarnation, progress };
        fixture.state.run_command(report).unwrap();
        assert_eq!(fixture.state.get_job().unverified_names, ["task"]);

        if is_reopened {
            fixture.open_and_finish("task");
        } else {
            fixture.state.run_command(ControlCommand::ExpireVerification(JOB)).unwrap();
        }

        assert_eq!(fixture.state.get_held_revision(JOB), None);
        assert!(fixture.has_log(task) && fixture.state.find_unfinished_handle(process).is_none());
    }
}

#[test]
fn successor_opens_a_finished_handle_that_has_spawned_in_another_space() {
    for has_child_finished in [false, true] {
        let mut fixture = Fixture::new();
        for incarnation in 1..4 {
            let (worker, worker_epoch) = (Some(fixture.worker.process), Some(fixture.worker.epoch));
            let open = build_open("tile", incarnation - 1, incarnation);
            let open = Open { space: "other".into(), worker, worker_epoch, ..open };
            fixture.state.run_command(build_first_open(open)).unwrap();
            let tile = fixture.state.find_process_id("other", "tile").unwrap();
            fixture.state.run_command(build_spawn(tile, incarnation, 1, "child")).unwrap();
            if has_child_finished {
                fixture.state.finish_process(tile.next());
            }
            fixture.state.assert_invariants();

            fixture.state.request_finish(tile, incarnation).unwrap();

            assert!(fixture.has_log(tile));
            let jobs = fixture.state.list_jobs();
            assert_eq!((jobs.len(), jobs[1].state == JobState::Finished), (2, has_child_finished));
            fixture.restart_worker();
        }
    }
}

/// It is expected to fail; see journal/bugs/finished-handle-blocks-successor.md.
#[test]
#[should_panic(expected = "the successor is refused")]
fn successor_opens_a_refused_name_from_a_checkpoint_that_was_saved_before_the_finish() {
    let mut fixture = Fixture::new();
    fixture.open_and_finish("tile");
    fixture.open_handle("tile").unwrap_err();
    fixture.commit_own_checkpoints(1);
    fixture.restart_worker();
    fixture.report_restore(1);

    fixture.open_handle("tile").expect("the successor is refused");
}

#[test]
fn next_incarnation_of_the_owner_opens_a_finished_handle_under_the_same_epoch() {
    let mut fixture = Fixture::new();
    let tile = fixture.open_and_finish("tile");
    fixture.commit_own_checkpoints(1);

    for _ in 0..2 {
        fixture.open_handle("worker-0").unwrap();

        assert_eq!(fixture.open_and_finish("tile"), tile);
        assert!(fixture.has_log(tile));
    }
    assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
}

#[test]
fn summary_of_a_finished_handle_has_its_owner_while_the_log_is_kept() {
    let mut fixture = Fixture::new();
    let setup = fixture.open_and_finish("setup");
    let get_owner = |fixture: &Fixture| {
        let rows = fixture.state.list_processes(&ProcessFilter::Space(SPACE.into()), ProcessId(0));
        rows.unwrap().into_iter().find(|row| row.id == setup).unwrap().owner
    };
    assert!(get_owner(&fixture).is_some_and(|owner| owner.job == JOB && !owner.has_ended));

    fixture.state.request_finish(fixture.worker.process, 1).unwrap();

    assert_eq!(get_owner(&fixture), None);
}

/// The older handle may be that of another thread.
#[test]
fn hold_awaits_a_handle_before_the_checkpoint_of_an_older_finished_one() {
    let mut fixture = Fixture::new();
    fixture.open_and_finish("setup");
    let stage = fixture.open_handle("stage").unwrap().process;
    fixture.open_and_finish("first");
    fixture.commit_checkpoints(stage, 1);
    fixture.open_and_finish("second");
    fixture.state.request_finish(stage, 1).unwrap();
    fixture.suspend_job();

    fixture.resume_job(JobChange::Resume);

    let replayed = fixture.state.list_replayed_handles(fixture.worker.process);
    let names = replayed.iter().map(|(id, _)| &*fixture.state.tables.retained_handles[id].name);
    assert_eq!(names.collect::<Vec<_>>(), ["setup", "stage", "first", "second"]);
}

#[test]
fn finish_of_the_owner_finishes_a_handle_that_only_an_earlier_worker_has_opened_again() {
    for is_opened_by_last_worker in [false, true] {
        let mut fixture = Fixture::new();
        let task = fixture.open_and_finish("task");
        fixture.restart_worker();
        fixture.open_handle("task").unwrap();
        fixture.restart_worker();
        if is_opened_by_last_worker {
            fixture.open_handle("task").unwrap();
        }

        fixture.state.request_finish(fixture.worker.process, 3).unwrap();

        let unfinished = fixture.state.find_unfinished_handle(fixture.worker.process);
        assert_eq!(unfinished, is_opened_by_last_worker.then_some("task"));
        assert_eq!(fixture.has_log(task), is_opened_by_last_worker);
    }
}

#[test]
fn exit_code_0_after_a_finish_ignores_a_handle_that_an_earlier_worker_has_opened_again() {
    let mut fixture = Fixture::new();
    // This worker never opens its own process.
    fixture.worker = fixture.state.list_assignments(1).remove(1);
    fixture.open_and_finish("stage");
    let task = fixture.open_and_finish("task");
    fixture.worker = fixture.state.exit_worker(&fixture.worker, ExitCause::Signal(9)).unwrap();
    fixture.open_handle("task").unwrap();
    for _ in 0..2 {
        fixture.worker = fixture.state.exit_worker(&fixture.worker, ExitCause::Code(0)).unwrap();
    }
    fixture.open_and_finish("stage");

    assert_eq!(fixture.state.exit_worker(&fixture.worker, ExitCause::Code(0)), None);

    assert!(!fixture.has_log(task));
    assert!(
        fixture.state.tables.finished.get(fixture.worker.process).unwrap().late_failure.is_none()
    );
}

#[test]
fn two_opens_of_the_owner_by_one_worker_free_a_handle_that_both_have_skipped() {
    for (open_count, is_replaced, restored_counter, creates_handle, is_enclosed, is_freed) in [
        (2, false, 3, true, false, true),
        (1, false, 3, true, false, false),
        (2, true, 3, true, false, false),
        (2, false, 2, true, false, false),
        (2, false, 3, false, false, false),
        (2, false, 3, true, true, false),
    ] {
        let mut fixture = Fixture::new();
        let stage = is_enclosed.then(|| fixture.open_handle("stage").unwrap().process);
        fixture.commit_own_checkpoints(2);
        let task = fixture.open_and_finish("task");
        if let Some(stage) = stage {
            fixture.state.request_finish(stage, 1).unwrap();
        }
        for _ in 0..open_count {
            fixture.open_handle("worker-0").unwrap();
        }
        if is_replaced {
            fixture.restart_worker();
        }
        fixture.report_restore(restored_counter);
        fixture.commit_own_checkpoints(3);
        assert!(fixture.has_log(task));

        if creates_handle {
            fixture.open_and_finish("next");
        }
        fixture.commit_own_checkpoints(1);

        assert_eq!(fixture.has_log(task), !is_freed);
    }
}

#[test]
fn standby_must_repeat_a_finish_that_the_hold_after_a_resume_awaits() {
    let mut fixture = Fixture::new();
    fixture.open_and_finish("tile");
    fixture.suspend_job();
    fixture.resume_job(JobChange::Resume);
    fixture.open_handle("worker-0").unwrap();
    let standby = fixture.start_standby();

    let description = fixture.state.describe_for_standby(standby, SPACE, "tile");

    let Ok(ControlResponse::Opened(opened)) = description else { panic!("{description:?}") };
    assert_eq!(opened.finish_state, FinishState::Reopened);
}

#[test]
fn handle_that_a_promoted_standby_has_yet_to_take_over_keeps_the_logs_that_it_encloses() {
    for (is_opened, has_next_standby) in [(true, false), (true, true), (false, false)] {
        let mut fixture = Fixture::new();
        fixture.open_handle("stage").unwrap();
        let standby = fixture.start_standby();
        if is_opened {
            fixture.open_for_standby(standby, "stage", 1).unwrap();
        }
        fixture.promote_standby(standby);
        if has_next_standby {
            let next_standby = fixture.start_standby_on(3);
            fixture.open_for_standby(next_standby, "stage", 2).unwrap();
        }
        fixture.commit_own_checkpoints(2);
        let task = fixture.open_and_finish("task");

        fixture.commit_own_checkpoints(3);

        assert_eq!(fixture.has_log(task), is_opened, "has_next_standby is {has_next_standby}");
    }
}

#[test]
fn checkpoint_of_a_replaced_worker_is_refused_after_the_start_of_the_next_standby() {
    let mut fixture = Fixture::new();
    let stage = fixture.open_handle("stage").unwrap().process;
    let standby = fixture.start_standby();
    fixture.open_for_standby(standby, "stage", 1).unwrap();
    fixture.promote_standby(standby);

    fixture.start_standby_on(3);

    assert!(fixture.state.commit_manifest(stage, build_manifest(1, 1, 1)).is_err());
}

#[test]
fn name_that_was_refused_to_a_standby_is_refused_to_its_successor() {
    for (token_before_promotion, opens_after_promotion, is_refused) in
        [(1, false, false), (2, false, true), (1, true, true)]
    {
        let mut fixture = Fixture::new();
        let standby = fixture.repeat_finish_in_standby();
        let result = fixture.open_for_standby(standby, "tile", token_before_promotion);
        assert_eq!(result, Err(Refusal::Finished));
        fixture.promote_standby(standby);
        if opens_after_promotion {
            assert_eq!(fixture.open_handle("tile"), Err(Refusal::Finished));
        }

        fixture.restart_worker();
        fixture.report_restore(2);

        assert_eq!(fixture.open_handle("tile").is_err(), is_refused);
    }
}

#[test]
fn standby_that_opens_its_own_process_again_may_repeat_a_finished_handle() {
    let mut fixture = Fixture::new();
    let standby = fixture.repeat_finish_in_standby();
    for (token, is_opened) in [(1, false), (2, true)] {
        fixture.open_for_standby(standby, "worker-0", token).unwrap();
        assert_eq!(fixture.open_for_standby(standby, "tile", token).is_ok(), is_opened);
    }

    let mut fixture = Fixture::new();
    let standby = fixture.repeat_finish_in_standby();
    fixture.promote_standby(standby);
    fixture.open_handle("worker-0").unwrap();
    fixture.open_handle("tile").unwrap();
}

#[test]
fn repeated_finish_keeps_the_missed_polls_of_the_first() {
    let mut fixture = Fixture::new();
    let Opened { process, incarnation, .. } = fixture.open_handle("drain").unwrap();
    let finish = ControlCommand::FinishAfterPolls { process, incarnation, missed_polls: vec![7] };
    fixture.state.run_command(finish).unwrap();
    fixture.restart_worker();
    fixture.open_and_finish("drain");

    fixture.restart_worker();

    assert_eq!(fixture.open_handle("drain").unwrap().missed_polls, Some(vec![7]));
}

#[test]
fn promotion_keeps_a_handle_that_an_open_of_the_owner_has_detached() {
    let mut fixture = Fixture::new();
    fixture.commit_own_checkpoints(2);
    let task = fixture.open_and_finish("task");
    fixture.open_handle("worker-0").unwrap();
    let standby = fixture.start_standby();
    let takeover = Takeover {
        process: standby.process,
        incarnation: Incarnation(3),
        token: 9,
        position: Sequence(1),
    };
    fixture
        .state
        .run_command(ControlCommand::Promote(Promotion { standby, takeover: Some(takeover) }))
        .unwrap();
    fixture.worker = fixture.state.list_assignments(2).remove(0);
    fixture.report_restore(3);
    fixture.commit_own_checkpoints(3);
    fixture.open_and_finish("next");

    fixture.commit_own_checkpoints(1);

    assert!(fixture.has_log(task));
}
