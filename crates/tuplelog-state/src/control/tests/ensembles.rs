//! Retirements, `job scale`, and updates of running jobs.

use tuplelog_protocol::ensemble::{ADMISSION_GROUP, EnsembleView};
use tuplelog_protocol::group::Formation;
use tuplelog_protocol::job::{Elasticity, FailurePolicy, StandbyMode};

use super::*;

fn start_ensemble(count: u32, min_count: u32, slot_count: u32) -> ControlState {
    let (mut state, mut spec) = (create_state(), build_job("worker", count));
    spec.groups[0].elasticity = Some(Elasticity { min_count, on_failure: FailurePolicy::Retire });
    state.add_agent(1, 1, slot_count);
    state.submit_spec(1, spec).unwrap();
    state
}

impl ControlState {
    fn reach_failure_limit(&mut self, worker: &Assignment, cause: ExitCause) {
        let Assignment { process, epoch, .. } = *worker;
        let report = ExitReport { process, epoch, cause, output_tail: String::new() };
        self.run_command(ControlCommand::ReportExit(report, FailureAction::FailJob)).unwrap();
    }

    fn scale_group(&mut self, count: u32) -> Result<Response, Refusal> {
        let (revision, group) = (self.get_job().revision, "worker".into());
        self.run_command(ControlCommand::ScaleJob { job: JOB, revision, group, count })
    }

    fn change_spec(&mut self, change: impl FnOnce(&mut JobSpec)) -> Result<Response, Refusal> {
        let (revision, mut spec) = (self.get_job().revision, self.get_job_spec(JOB).unwrap());
        change(&mut spec);
        self.run_command(ControlCommand::UpdateJob { job: JOB, revision, spec })
    }

    fn admit_worker(&mut self, worker: &Assignment) {
        let opened = self.open_worker(worker).unwrap();
        let (name, members) = (ADMISSION_GROUP.into(), vec![(opened.process, opened.incarnation)]);
        let formation = Formation { name, members_digest: Digest::compute(b""), members };
        self.run_command(ControlCommand::FormGroup(formation)).unwrap();
    }

    fn get_view(&self) -> EnsembleView {
        self.build_ensemble_view(SpaceId(1), "worker").unwrap()
    }
}

#[test]
fn members_are_retired_down_to_min_count_and_the_next_failure_fails_the_job() {
    let mut state = start_ensemble(3, 2, 3);
    let workers = state.list_assignments(1);
    let opened = state.open_worker(&workers[1]).unwrap();
    state.commit_parts(std::slice::from_ref(&opened), 1).unwrap();

    state.reach_failure_limit(&workers[1], ExitCause::Code(1));

    let (view, summary) = (state.get_view(), state.get_summary(opened.process));
    assert_eq!((state.get_job().state, view.active_ranks), (JobState::Running, vec![0, 2]));
    assert_eq!(view.stopped_streams[&1], [(opened.process, opened.incarnation)]);
    assert!(summary.is_retired && summary.checkpoint.is_some());
    state.open_worker(&workers[0]).unwrap();
    state.reach_failure_limit(&workers[0], ExitCause::Code(1));
    assert_eq!(
        (state.get_job().state, state.get_view().active_ranks),
        (JobState::Failed, vec![0, 2])
    );
}

#[test]
fn crash_that_would_leave_fewer_than_min_count_members_retires_nobody() {
    let cases = [(3, 1, 1, true), (3, 2, 1, false), (3, 1, 2, true), (1, 1, 1, false)];
    for (crash_count, peer_code, min_count, is_shared) in cases {
        let mut state = start_ensemble(3, min_count, 3);
        let workers = state.list_assignments(1);
        for mut worker in workers[min_count as usize..].iter().cloned() {
            for _ in 0..crash_count {
                worker = state.exit_worker(&worker, ExitCause::Code(peer_code)).unwrap();
            }
        }
        state.open_worker(&workers[0]).unwrap();

        state.reach_failure_limit(&workers[0], ExitCause::Code(1));

        assert_eq!(state.get_view().active_ranks.contains(&0), is_shared, "{crash_count}");
    }
}

#[test]
fn shards_keep_the_log_of_a_retired_member_until_an_operator_frees_it() {
    for is_job_deleted in [false, true] {
        let mut state = start_ensemble(3, 2, 3);
        let worker = state.list_assignments(1).remove(1);
        let Opened { process, incarnation, .. } = state.open_worker(&worker).unwrap();
        state.reach_failure_limit(&worker, ExitCause::Code(1));
        state.change_first_job(JobChange::Cancel).unwrap();
        assert!(state.is_retired(process) && !state.tables.feed.is_finished(process));

        let command = match is_job_deleted {
            true => ControlCommand::DeleteJob { job: JOB },
            false => ControlCommand::ForceFinish { process, incarnation },
        };
        state.run_command(command).unwrap();

        assert!(state.tables.feed.is_finished(process));
    }
}

#[test]
fn failure_before_the_first_open_or_behind_the_barrier_of_a_resume_retires_nobody() {
    let mut state = start_ensemble(3, 1, 3);
    let workers = state.list_assignments(1);
    state.open_worker(&workers[1]).unwrap();
    state.reach_failure_limit(&workers[0], ExitCause::Code(1));
    state.suspend_job_at_once();
    assert_eq!(state.get_job().state, JobState::Failed);
    state.change_first_job(JobChange::Resume).unwrap();

    state.reach_failure_limit(&state.list_assignments(1)[1], ExitCause::Code(1));

    assert_eq!(state.get_job().state, JobState::Failed);
    assert_eq!(state.get_view().active_ranks, [0, 1, 2]);
}

#[test]
fn restart_that_fails_before_its_open_retires_nobody() {
    let mut state = start_ensemble(3, 1, 3);
    let worker = state.list_assignments(1).remove(0);
    state.open_worker(&worker).unwrap();
    let successor = state.exit_worker(&worker, ExitCause::Code(1)).unwrap();

    state.reach_failure_limit(&successor, ExitCause::Code(2));

    assert_eq!(state.get_view().active_ranks, [0, 1, 2]);
}

#[test]
fn added_worker_counts_toward_min_count_once_it_is_admitted() {
    let mut state = start_ensemble(2, 2, 4);
    state.scale_group(4).unwrap();
    let workers = state.list_assignments(1);
    state.admit_worker(&workers[3]);

    for worker in &workers[..2] {
        state.open_worker(worker).unwrap();
        state.reach_failure_limit(worker, ExitCause::Code(1));
    }

    state.suspend_job_at_once();
    assert_eq!(state.get_job().state, JobState::Failed);
    assert_eq!(state.get_view().active_ranks, [1, 2, 3]);
    state.scale_group(2).unwrap();
    assert_eq!(state.get_view().active_ranks, [1, 3]);
}

#[test]
fn scaling_removes_the_highest_ranks_and_never_reuses_one() {
    let mut state = start_ensemble(4, 2, 3);

    state.scale_group(2).unwrap();

    // Rank 3 had no slot. Rank 2 runs until its program leaves.
    let view = state.get_view();
    assert_eq!((view.active_ranks, view.ended_ranks), (vec![0, 1], [3].into()));
    assert_eq!(state.list_assignments(1).len(), 3);
    assert!(state.scale_group(1).unwrap_err().to_string().contains("min_count"));
    state.scale_group(4).unwrap();
    assert_eq!(state.get_view().active_ranks, [0, 1, 4, 5]);
    assert_eq!(state.get_job().pending_count, 2);
}

#[test]
fn running_job_accepts_other_supervision_but_no_other_launch() {
    let (mut state, workers) = start_job(1);

    state.change_spec(|spec| spec.progress_timeout = Some(Duration::from_secs(9))).unwrap();

    assert_eq!(state.progress_timeouts().count(), 1);
    assert_eq!(state.list_assignments(1), workers);
    let refused_changes: [fn(&mut JobSpec); 4] = [
        |spec| spec.groups[0].launch.command.push("--fast".into()),
        |spec| spec.groups[0].spare_count = 1,
        |spec| spec.context.umask = Some(0),
        |spec| spec.standby_mode = StandbyMode::Hot,
    ];
    for change in refused_changes {
        assert!(state.change_spec(change).unwrap_err().to_string().contains("job suspend"));
    }
}
