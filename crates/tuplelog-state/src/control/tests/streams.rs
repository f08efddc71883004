//! The declaration, the opens and the checkpoints of the streams of a worker.

use tuplelog_protocol::control::Branch;
use tuplelog_protocol::job::StreamPosition;

use super::*;

fn start_one_worker(stream_count: u32) -> (ControlState, Assignment) {
    let state = start_stream_job(1, stream_count, 1);
    let worker = state.list_assignments(1).remove(0);
    (state, worker)
}

fn update_stream_count(state: &mut ControlState, stream_count: u32) -> Result<Response, Refusal> {
    let (revision, mut spec) = (state.get_job().revision, state.get_job_spec(JOB).unwrap());
    spec.groups[0].stream_count = stream_count;
    state.run_command(ControlCommand::UpdateJob { job: JOB, revision, spec })
}

#[test]
fn first_open_of_any_stream_raises_the_incarnation_of_all() {
    let (mut state, worker) = start_one_worker(3);
    let old = state.start_worker(&worker);
    let worker = state.exit_worker(&worker, CRASH).unwrap();

    let last = state.open_index(&worker, 2).unwrap();

    assert_eq!(last.stream, StreamPosition { worker: worker.process, index: 2, count: 3 });
    assert_eq!((last.process, last.incarnation), (old[2].process, Incarnation(2)));
    assert_eq!(state.commit_parts(&old, 1), Err(Refusal::Fenced { current: Incarnation(2) }));
    assert_eq!(state.open_index(&worker, 0).unwrap().incarnation, Incarnation(2));
    assert_eq!(state.get_job().restart_count, 1);
}

#[test]
fn undeclared_stream_is_refused_before_any_effect() {
    for stream_count in [0, 2] {
        let (mut state, worker) = start_one_worker(stream_count);
        let snapshot = state.encode_snapshot();

        let message = state.open_index(&worker, stream_count).unwrap_err().to_string();

        assert!(message.contains("--stream-count"), "{message}");
        assert_eq!(state.encode_snapshot(), snapshot);
    }
}

#[test]
fn open_without_the_assignment_is_refused_before_any_effect() {
    let (mut state, worker) = start_one_worker(1);
    state.start_worker(&worker);
    for _ in 0..2 {
        let snapshot = state.encode_snapshot();

        let message = state.open_next(&worker.name).unwrap_err().to_string();

        assert!(message.contains("read-only open"), "{message}");
        assert_eq!(state.encode_snapshot(), snapshot);
        state.suspend_job_at_once();
    }
}

#[test]
fn only_stream_is_reopened_and_a_delayed_open_fences_nobody() {
    let (mut state, worker) = start_one_worker(1);
    let (assignment, expected_incarnation) = (worker.get_id(), Incarnation(0));
    let open = OpenStream { assignment, stream_index: 0, expected_incarnation, token: 7 };
    let first = ControlCommand::OpenStream(open);
    assert_eq!(state.send_open(first.clone()), state.send_open(first.clone()));

    assert_eq!(state.open_worker(&worker).unwrap().incarnation, Incarnation(2));

    assert_eq!(state.send_request(first), Ok(ControlResponse::IncarnationChanged(Incarnation(2))));
}

#[test]
fn checkpoint_is_committed_for_all_streams_or_for_none() {
    let (mut state, worker) = start_one_worker(2);
    let streams = state.start_worker(&worker);
    state.commit_parts(&streams, 5).unwrap();
    let snapshot = state.encode_snapshot();
    let (process, kind) = (worker.process, CommitKind::Current);

    for manifests in [
        vec![build_manifest(1, 6, 6)],
        vec![build_manifest(1, 6, 6), build_manifest(1, 7, 6)],
        vec![build_manifest(1, 6, 6), build_manifest(1, 6, 4)],
    ] {
        state
            .run_command(ControlCommand::CommitCheckpoint { process, manifests, kind })
            .unwrap_err();
    }
    state.commit_manifest(streams[1].process, build_manifest(1, 6, 6)).unwrap_err();

    assert_eq!(state.encode_snapshot(), snapshot);
}

#[test]
fn only_a_complete_checkpoint_resets_the_failures_of_several_streams() {
    let (mut state, mut worker) = start_one_worker(2);
    let count_crashes = |state: &ControlState| {
        let history = state.get_failure_history(ProcessId(1)).unwrap();
        history.counts.values().map(|count| count.crash_count).sum::<u64>()
    };
    for frontier in 1..=3 {
        for opened in state.start_worker(&worker) {
            state.report_frontier(&opened, frontier);
        }
        worker = state.exit_worker(&worker, CRASH).unwrap();
    }
    let incarnation = state.start_worker(&worker)[0].incarnation;
    assert_eq!(count_crashes(&state), 3);

    let checkpoint = CheckpointId { incarnation, counter: 3 };
    state.run_command(ControlCommand::CompleteCheckpoint(worker.process, checkpoint)).unwrap();

    assert_eq!(count_crashes(&state), 0);
}

#[test]
fn stream_count_changes_until_the_first_open_of_its_group() {
    let (mut state, _) = start_one_worker(1);
    state.suspend_job_at_once();
    update_stream_count(&mut state, 3).unwrap();
    state.change_first_job(JobChange::Resume).unwrap();
    let worker = state.list_assignments(1).remove(0);
    assert_eq!(state.open_streams(&worker).len(), 3);
    state.suspend_job_at_once();

    update_stream_count(&mut state, 3).unwrap();
    let message = update_stream_count(&mut state, 2).unwrap_err().to_string();

    assert!(message.contains("has logs of 3 streams"), "{message}");
}

#[test]
fn branch_has_every_stream_with_its_copied_part() {
    let (mut state, worker) = start_one_worker(3);
    state.start_worker(&worker);
    state.suspend_job_at_once();
    let (space, version) = (SpaceId(2), state.tables.spaces.get_version());
    for stream_index in 0..3 {
        let guard = if stream_index == 0 {
            OpenGuard::NewSpace(version)
        } else {
            OpenGuard::ReservedSpace(space)
        };
        let open = Open { space: "copy".into(), stream_index, ..build_open(&worker.name, 0, 1) };
        let copy = state.send_open(ControlCommand::Open(open, guard)).unwrap();
        state.commit_manifest(copy.process, build_manifest(1, 1, stream_index.into())).unwrap();
    }

    let branch = Branch { token: 2, source: JOB, revision: 1, space, output_directory: None };
    state.run_command(ControlCommand::BranchJob(branch)).unwrap();

    let resume =
        ControlCommand::ChangeJob { job: JobId(2), revision: 0, change: JobChange::Resume };
    state.run_command(resume).unwrap();
    assert_eq!(state.summarize_job(JobId(2)).unwrap().unverified_count, 3);
    let copy = state.list_assignments(1).remove(0);
    let parts = state.open_streams(&copy).into_iter().map(|opened| opened.checkpoint.unwrap());
    assert!(parts.map(|manifest| manifest.mark.sequence.0).eq(0..3));
}

#[test]
fn copy_is_refused_until_it_has_every_part_of_a_finished_worker() {
    let (mut state, worker) = start_one_worker(2);
    let streams = state.start_worker(&worker);
    state.commit_parts(&streams, 1).unwrap();
    streams.iter().for_each(|opened| state.request_finish(opened.process, 1).unwrap());
    state.exit_worker(&worker, ExitCause::Code(0));
    let (source, target) = (SpaceId(1), SpaceId(2));
    let mut guard = OpenGuard::NewSpace(state.tables.spaces.get_version());
    for (stream_index, original) in (0..).zip(&streams) {
        let open = Open { space: "copy".into(), stream_index, ..build_open(&worker.name, 0, 1) };
        let copy = state.send_open(ControlCommand::Open(open, guard)).unwrap();
        guard = OpenGuard::ReservedSpace(target);
        let manifest = state.get_summary(original.process).checkpoint.unwrap();
        state.commit_manifest(copy.process, manifest).unwrap();
        let result = state.run_command(ControlCommand::CompleteSpaceCopy { source, target });
        assert!(result.unwrap_err().to_string().contains("lacks the last checkpoint"));
        assert!(state.describe_process("copy", &worker.name, stream_index).is_err());
        state.request_finish(copy.process, 1).unwrap();
    }

    state.run_command(ControlCommand::CompleteSpaceCopy { source, target }).unwrap();

    let [first, last] =
        [0, 1].map(|index| state.describe_process("copy", &worker.name, index).unwrap());
    assert_eq!(last.stream, StreamPosition { worker: first.process, index: 1, count: 2 });
    let (process, incarnation) = (first.process, first.incarnation);
    state.run_command(ControlCommand::ForceFinish { process, incarnation }).unwrap();
    assert_eq!(state.describe_process("copy", &worker.name, 1), Err(Refusal::Finished));
}

#[test]
fn spawned_worker_has_its_own_stream_count() {
    let mut state = start_stream_job(1, 2, 2);
    let parent = state.start_worker(&state.list_assignments(1)[0]).remove(1);

    state.run_command(build_spawn(parent.process, 1, 1, "child")).unwrap();

    let child = state.list_assignments(1).remove(1);
    assert_eq!((child.stream_count, child.job), (1, JOB));
}
