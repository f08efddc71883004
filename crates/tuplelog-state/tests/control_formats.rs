//! Replays the control logs in `testdata`, which releases generated, applied and took snapshots of.
//!
//! If a test fails, a change has altered the encoding or the effect of stored data. Never write the
//! files again; see `docs/internals/control-log.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tuplelog_migration::control as old;
use tuplelog_migration::types::job::{JobState as OldJobState, ProcessState as OldProcessState};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::format::with_format;
use tuplelog_protocol::ids::{FeedVersion, Incarnation};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::message::Refusal;
use tuplelog_state::StateMachine;
use tuplelog_state::control::{
    ControlCommand, ControlEntry, ControlMachine, ControlState, StateVersion,
};

/// Encoded commands, and the snapshot after them.
type Segment = (Payload, Payload);

fn read_logs(format: u8) -> Vec<Vec<Segment>> {
    let path = format!("{}/testdata/format-{format}/control.bin", env!("CARGO_MANIFEST_DIR"));
    codec::decode(&std::fs::read(path).unwrap().into()).unwrap()
}

fn iterate_old_logs() -> impl Iterator<Item = Vec<Segment>> {
    (1..=tuplelog_migration::LAST_FORMAT).flat_map(read_logs)
}

fn encode_snapshot(machine: &ControlMachine) -> Bytes {
    let mut snapshot = Vec::new();
    machine.capture_snapshot().write_to(&mut snapshot).unwrap();
    snapshot.into()
}

fn decode_entry(entry: &Bytes) -> Vec<ControlEntry> {
    codec::decode(entry).unwrap()
}

fn execute_command(machine: &mut ControlMachine, command: ControlCommand) {
    let (entries, _) =
        machine.create_working_copy().execute(command, Duration::ZERO, StateVersion(1));
    entries.into_iter().for_each(|entry| _ = machine.apply(entry, &mut Vec::new()));
    machine.assert_invariants();
}

#[test]
fn old_logs_apply_as_released() {
    for (log_index, segments) in iterate_old_logs().enumerate() {
        let mut state = old::ControlState::default();
        for (index, (Payload(entry), Payload(snapshot))) in segments.into_iter().enumerate() {
            let position = format!("log {log_index}, segment {index}");
            let commands: Vec<old::LogEntry> = codec::decode(&entry).expect(&position);
            assert!(codec::encode(&commands) == entry, "{position}: a command has a new encoding");
            for command in commands {
                let old::LogEntry::Command(command) = command else { panic!("{position}") };
                state.apply(*command);
            }
            let restored = old::ControlState::restore_snapshot(&snapshot).expect(&position);
            let restored = restored.encode_snapshot();
            assert!(restored == snapshot || restored[0] > snapshot[0], "{position}: new encoding");
            assert!(state.encode_snapshot() == restored, "{position}: a command has a new effect");
        }
    }
}

/// An upgrade can follow any command.
#[test]
fn every_state_of_an_old_log_converts_to_consistent_tables() {
    for segments in iterate_old_logs() {
        let mut machine = ControlMachine::default();
        for entry in segments.iter().flat_map(|(Payload(entry), _)| decode_entry(entry)) {
            machine.apply(entry, &mut Vec::new());
            machine.assert_invariants();
        }
    }
}

fn assert_processes_are_kept(tables: &old::Tables, state: &ControlState) {
    let feed = state.read_feed(FeedVersion(0));
    assert_eq!(feed.to, tables.feed.version);
    let (mut unfinished_count, is_freed) =
        (0, |id: u64| feed.finished.iter().any(|range| range.contains(&id)));
    for (&id, row) in tables.processes.iter().chain(&tables.retained_handles) {
        let space = &tables.spaces.records[&row.space].space.name;
        let description = state.describe_process(space, &row.name, 0);
        if row.state == OldProcessState::Finished {
            assert_eq!(description, Err(Refusal::Finished));
            continue;
        }
        unfinished_count += 1;
        let opened = description.unwrap();
        assert_eq!((opened.process, opened.incarnation), (id, row.incarnation));
        assert!(opened.checkpoint.is_none_or(|manifest| !manifest.is_streamed));
        assert_eq!(
            with_format(9, || codec::encode(&(
                opened.checkpoint,
                opened.last_call,
                &opened.lineage
            ))),
            codec::encode(&(row.checkpoint, row.last_call, &row.lineage)),
        );
        assert_eq!(
            opened.memberships.map(|groups| Vec::from_iter(groups.into_keys())),
            row.groups.memberships.clone().map(|groups| Vec::from_iter(groups.into_keys())),
        );
        assert!(!is_freed(id.0));
        assert!(
            opened
                .checkpoint
                .is_none_or(|manifest| feed.checkpoints.contains(&(id, manifest.mark)))
        );
        let assignment = state.build_next_assignment(id);
        assert_eq!(assignment.is_some(), row.launch.is_some());
        assert_eq!(
            state.get_process(id).unwrap().agent(),
            row.agent.filter(|_| {
                tables.jobs.records[&row.job.unwrap()].state == OldJobState::Running
            })
        );
        if let Some(assignment) = assignment {
            assert!(assignment.epoch > row.epoch.max(row.standby_epoch));
            assert!(assignment.stream_count == 1 || row.incarnation == Incarnation(0));
            let is_running = state.get_job_state(assignment.job) == Some(JobState::Running);
            assert!(opened.is_barrier_closed || !is_running || row.incarnation == Incarnation(0));
        }
    }
    assert_eq!(state.unfinished_processes().count(), unfinished_count);
    for row in tables.finished.iter().filter(|row| !tables.retained_handles.contains_key(&row.id)) {
        let space = &tables.spaces.records[&row.space].space.name;
        assert_eq!(state.describe_process(space, &row.name, 0), Err(Refusal::Finished));
    }
}

fn assert_jobs_are_kept(tables: &old::Tables, state: &ControlState) {
    assert!(state.list_jobs().iter().map(|job| &job.id).eq(tables.jobs.records.keys()));
    for (&id, job) in &tables.jobs.records {
        let spec = state.get_job_spec(id).unwrap();
        let groups =
            spec.groups.iter().map(|group| (&group.name, group.count, &group.launch.command));
        let old_groups =
            job.groups.iter().map(|group| (&group.name, group.count, &group.launch.command));
        assert!(groups.eq(old_groups));
        assert!(state.list_job_events(id, 0).unwrap().len() >= job.events.events.len());
        let has_late_failure = job.remaining.iter().any(|id| tables.feed.finished.contains(&id.0))
            || tables.finished.iter().any(|row| row.job == Some(id) && row.late_failure.is_some());
        let summary = state.list_jobs().into_iter().find(|summary| summary.id == id).unwrap();
        assert_eq!(summary.unconfirmed_worker.is_some(), has_late_failure, "job {id}");
        let has_work =
            job.remaining.iter().any(|id| tables.processes[id].state != OldProcessState::Finished);
        let expected: &[JobState] = match job.state {
            OldJobState::Cancelled => &[JobState::Cancelled],
            _ if !has_work => &[JobState::Finished],
            OldJobState::Running => &[JobState::Running],
            OldJobState::Suspending => &[JobState::Suspended, JobState::Failed],
            OldJobState::Suspended => &[JobState::Suspended],
            OldJobState::Failed | OldJobState::Finished => &[JobState::Failed],
        };
        assert!(expected.contains(&state.get_job_state(id).unwrap()), "job {id}");
    }
}

#[test]
fn conversion_keeps_every_process_and_job_and_lets_each_job_resume_and_end() {
    for (_, Payload(snapshot)) in iterate_old_logs().flatten() {
        let tables = old::ControlState::restore_snapshot(&snapshot).unwrap().copy_migrated_tables();
        let mut machine = ControlMachine::restore_snapshot(&snapshot).unwrap();

        assert_processes_are_kept(&tables, machine.get_state());
        assert_jobs_are_kept(&tables, machine.get_state());

        for change in [JobChange::Resume, JobChange::Cancel] {
            for job in machine.get_state().list_jobs() {
                let command =
                    ControlCommand::ChangeJob { job: job.id, revision: job.revision, change };
                execute_command(&mut machine, command);
            }
        }
        for &job in tables.jobs.records.keys() {
            execute_command(&mut machine, ControlCommand::DeleteJob { job });
        }
        assert!(machine.get_state().list_jobs().is_empty());
    }
}

/// Replicas restore the snapshots of different segments, and take their own between the later ones.
#[test]
fn replicas_agree_before_and_after_the_first_new_entry_whichever_snapshot_they_restored() {
    for segments in iterate_old_logs() {
        let states = (0..segments.len()).map(|index| {
            let mut machine = ControlMachine::restore_snapshot(&segments[index].1.0).unwrap();
            for (Payload(entry), _) in &segments[index + 1..] {
                decode_entry(entry)
                    .into_iter()
                    .for_each(|entry| _ = machine.apply(entry, &mut Vec::new()));
                machine = ControlMachine::restore_snapshot(&encode_snapshot(&machine)).unwrap();
            }
            let converted = codec::encode(machine.get_state());
            execute_command(&mut machine, ControlCommand::AssignProcesses(Vec::new(), 0));
            assert!(codec::encode(machine.get_state()) == converted);
            encode_snapshot(&machine)
        });
        assert_eq!(states.collect::<BTreeSet<_>>().len(), 1);
    }
}

#[test]
fn logs_of_row_changes_apply_as_released() {
    for (log_index, segments) in read_logs(8).into_iter().enumerate() {
        let mut machine = ControlMachine::default();
        for (index, (Payload(entry), Payload(snapshot))) in segments.into_iter().enumerate() {
            let position = format!("log {log_index}, segment {index}");
            let entries = decode_entry(&entry);
            assert!(codec::encode(&entries) == entry, "{position}: an entry has a new encoding");
            entries.into_iter().for_each(|entry| _ = machine.apply(entry, &mut Vec::new()));
            machine.assert_invariants();
            let restored =
                encode_snapshot(&ControlMachine::restore_snapshot(&snapshot).expect(&position));
            assert!(restored == snapshot || restored[0] > snapshot[0], "{position}: new encoding");
            assert!(encode_snapshot(&machine) == restored, "{position}: an entry has a new effect");
        }
    }
}
