use tuplelog_protocol::message::BusyCause;

use super::*;

const FIRST: ProcessId = ProcessId(1);

fn build_fenced<T>(current: u64) -> Result<T, Refusal> {
    Err(Refusal::Fenced { current: Incarnation(current) })
}

#[test]
fn open_waits_for_initialization() {
    let result = ControlState::default().open_next("a");
    assert_eq!(result, Err(Refusal::Busy(BusyCause::Initializing)));
}

#[test]
fn repeated_open_returns_same_incarnation_and_delayed_open_fences_nobody() {
    let mut state = create_state();
    let first = build_first_open(build_open("a", 0, 7));
    assert_eq!(state.send_request(first.clone()), state.send_request(first.clone()));
    assert_eq!(state.open_next("a").unwrap().incarnation, Incarnation(2));
    assert_eq!(state.send_request(first), Ok(ControlResponse::IncarnationChanged(Incarnation(2))));
}

#[test]
fn failed_open_creates_nothing() {
    let mut state = create_state();
    let response = state.send_request(build_first_open(build_open("a", 4, 7)));
    assert_eq!(response, Ok(ControlResponse::IncarnationChanged(Incarnation(0))));
    assert!(state.list_spaces().is_empty());
}

#[test]
fn r3_checkpoint_of_old_incarnation_or_with_lower_id_is_refused() {
    let mut state = create_state();
    state.open_next("a").unwrap();
    let committed = build_manifest(1, 2, 20);
    state.commit_manifest(FIRST, committed).unwrap();
    assert_eq!(state.commit_manifest(FIRST, committed), Ok(()));
    let stale = Err(Refusal::StaleSequence { current: Sequence(20) });
    assert_eq!(state.commit_manifest(FIRST, build_manifest(1, 1, 10)), stale);

    assert_eq!(state.open_next("a").unwrap().checkpoint, Some(committed));
    assert_eq!(state.commit_manifest(FIRST, build_manifest(1, 3, 30)), build_fenced(2));
    assert_eq!(state.commit_manifest(FIRST, build_manifest(2, 1, 19)), stale);
    assert_eq!(state.read_feed(FeedVersion(0)).checkpoints, [(FIRST, committed.mark)]);
}

#[test]
fn r10_only_current_incarnation_finishes_and_it_may_repeat() {
    let mut state = create_state();
    state.open_next("a").unwrap();
    state.open_next("a").unwrap();
    assert_eq!(state.request_finish(FIRST, 1), build_fenced(2));
    assert_eq!(state.request_finish(FIRST, 2), Ok(()));
    assert_eq!(state.request_finish(FIRST, 2), Ok(()));
    assert_eq!(state.request_finish(FIRST, 1), build_fenced(2));
    assert_eq!(state.open_next("a"), Err(Refusal::Finished));
    assert_eq!(state.commit_manifest(FIRST, build_manifest(2, 1, 1)), Err(Refusal::Finished));
}

#[test]
fn r15_spawn_happens_once_and_open_returns_it_as_last_call() {
    let mut state = create_state();
    state.open_next("parent").unwrap();
    state.run_command(build_spawn(FIRST, 1, 5, "child")).unwrap();

    assert_eq!(state.open_next("parent").unwrap().last_call.sequence, Sequence(5));
    assert_eq!(state.run_command(build_spawn(FIRST, 1, 6, "zombie")), build_fenced(2));
    assert_eq!(state.run_command(build_spawn(FIRST, 2, 5, "child")), Ok(Response::Done));
    let divergence = Err(Refusal::Divergence { sequence: Sequence(5) });
    assert_eq!(state.run_command(build_spawn(FIRST, 2, 5, "other")), divergence);
    let stale = Err(Refusal::StaleSequence { current: Sequence(5) });
    assert_eq!(state.run_command(build_spawn(FIRST, 2, 4, "earlier")), stale);
    assert!(matches!(
        state.run_command(build_spawn(FIRST, 2, 6, "child")),
        Err(Refusal::Invalid(_))
    ));
    assert_eq!(state.get_job().process_count, 2);
}

#[test]
fn implicit_job_runs_children_and_finishes_with_parent() {
    let mut state = create_state();
    state.add_agent(1, 1, 4);
    state.open_next("parent").unwrap();
    state.run_command(build_spawn(FIRST, 1, 1, "child")).unwrap();
    let [child] = &state.list_assignments(1)[..] else { panic!("only the child is assigned") };
    assert_eq!(child.launch.command, ["child"]);

    state.open_worker(child).unwrap();
    state.request_finish(child.process, 1).unwrap();
    state.exit_worker(child, SUCCESS);
    assert_eq!(state.get_job().state, JobState::Running);
    state.request_finish(FIRST, 1).unwrap();
    assert_eq!(state.get_job().state, JobState::Finished);
}

#[test]
fn reordered_recovery_reports_leave_process_running() {
    let mut state = create_state();
    state.open_next("a").unwrap();
    let opened = state.open_next("a").unwrap();
    assert_eq!(state.get_summary(FIRST).state, ProcessState::Recovering);
    let (incarnation, progress) = (opened.incarnation, RecoveryProgress::Live);
    state
        .run_command(ControlCommand::ReportRecovery { process: FIRST, incarnation, progress })
        .unwrap();
    state.report_frontier(&opened, 9);
    assert_eq!(state.get_summary(FIRST).state, ProcessState::Running);
}

#[test]
fn name_of_deleted_space_starts_again_with_new_ids() {
    let mut state = create_state();
    let old = state.open_next("a").unwrap();
    let deletion = ControlCommand::DeleteSpace { space: old.space.id };
    state.run_command(deletion.clone()).unwrap();
    assert_eq!(state.commit_manifest(old.process, build_manifest(1, 1, 1)), Err(Refusal::Finished));

    let new = state.open_next("a").unwrap();
    assert_eq!((new.space.id, new.process), (SpaceId(2), ProcessId(2)));
    assert_eq!(state.run_command(deletion), Ok(Response::Done));
    assert_eq!(state.list_spaces(), [new.space]);
}

#[test]
fn finished_name_takes_few_bytes_in_snapshot_and_is_listed_in_pages() {
    const PROCESS_COUNT: u64 = 50_000;
    let mut state = create_state();
    for index in 0..PROCESS_COUNT {
        let process = state.open_next(&format!("worker-{index}")).unwrap().process;
        state.commit_manifest(process, build_manifest(1, 1, 1)).unwrap();
        state.request_finish(process, 1).unwrap();
        let incarnation = Incarnation(1);
        state.run_command(ControlCommand::ForceFinish { process, incarnation }).unwrap();
    }
    assert!(state.encode_snapshot().len() < 32 * PROCESS_COUNT as usize);

    let (filter, mut ids) = (ProcessFilter::Space(SPACE.into()), vec![ProcessId(0)]);
    while let page @ [_, ..] = &state.list_processes(&filter, ids[ids.len() - 1]).unwrap()[..] {
        ids.extend(page.iter().map(|process| process.id));
    }
    assert!(ids.into_iter().eq((0..=PROCESS_COUNT).map(ProcessId)));
}

#[test]
fn finished_shell_commands_are_forgotten_unlike_other_names() {
    let mut state = create_state();
    let mut run_process = |name: &str| {
        let opened = state.open_next(name).unwrap();
        state.request_finish(opened.process, 1).unwrap();
    };
    run_process("analysis");
    (0..4200)
        .for_each(|token| run_process(&tuplelog_protocol::job::format_shell_process_name(token)));

    assert_eq!(state.tables.finished.len(), 1 + 4096);
    assert_eq!(state.open_next("analysis"), Err(Refusal::Finished));
}
