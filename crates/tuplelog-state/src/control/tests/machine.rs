//! The log of row changes, between a leader and its replicas.

use bytes::Bytes;
use tuplelog_protocol::codec;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::version::CONTROL_FORMAT_VERSION;

use super::super::machine::MAX_PART_BYTES;
use super::*;
use crate::StateMachine;

/// A leader whose entries are applied only when a test says so.
struct Leader {
    working_copy: WorkingCopy,
    last_version: u64,
}

impl Leader {
    fn new(machine: &ControlMachine, first_version: u64) -> Self {
        Self { working_copy: machine.create_working_copy(), last_version: first_version }
    }

    fn propose(&mut self, command: ControlCommand) -> Vec<Bytes> {
        self.last_version += 1;
        let (time, version) =
            (Duration::from_secs(self.last_version), StateVersion(self.last_version));
        let (entries, output) = self.working_copy.execute(command, time, version);
        output.result.unwrap();
        entries.iter().map(codec::encode).collect()
    }
}

fn apply_entries(machine: &mut ControlMachine, entries: &[Bytes]) -> Vec<EntryOutcome> {
    let apply = |entry| machine.apply(codec::decode(entry).unwrap(), &mut Vec::new());
    entries.iter().map(apply).collect()
}

fn restart_machine(machine: &ControlMachine) -> ControlMachine {
    let mut snapshot = Vec::new();
    machine.capture_snapshot().write_to(&mut snapshot).unwrap();
    ControlMachine::restore_snapshot(&snapshot.into()).unwrap()
}

fn create_machine() -> ControlMachine {
    let mut machine = ControlMachine::default();
    let mut leader = Leader::new(&machine, 0);
    for command in list_founding_commands() {
        apply_entries(&mut machine, &leader.propose(ControlCommand::Cluster(command)));
    }
    machine
}

fn build_submission(token: u64, count: u32) -> ControlCommand {
    ControlCommand::SubmitJob { token, spec: build_job(&format!("group{token}"), count) }
}

#[test]
fn entry_that_follows_a_lost_entry_has_no_effect() {
    let mut machine = create_machine();
    let (mut deposed, mut leader) = (Leader::new(&machine, 100), Leader::new(&machine, 200));
    let _lost_entries = deposed.propose(build_submission(1, 1));

    apply_entries(&mut machine, &leader.propose(build_submission(2, 2)));
    let outcomes = apply_entries(&mut machine, &deposed.propose(build_submission(3, 3)));

    assert_eq!(outcomes, [EntryOutcome::Rejected]);
    let jobs = machine.get_state().list_jobs();
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.process_count)), [2]);
}

#[test]
fn large_submission_is_logged_in_parts_and_applied_with_the_last_one() {
    let mut machine = create_machine();
    let entries = Leader::new(&machine, 100).propose(build_submission(1, 30_000));
    let (last, earlier) = entries.split_last().unwrap();
    assert!(entries.iter().all(|entry| entry.len() < MAX_PART_BYTES + 64) && !earlier.is_empty());

    apply_entries(&mut machine, earlier);
    assert!(machine.get_state().list_jobs().is_empty());
    machine = restart_machine(&machine);
    let outcomes = apply_entries(&mut machine, std::slice::from_ref(last));

    assert_eq!(outcomes, [EntryOutcome::Applied(StateVersion(101))]);
    assert_eq!(machine.get_state().get_job().process_count, 30_000);
    machine.assert_invariants();
}

#[test]
fn next_leader_discards_the_parts_of_an_incomplete_command() {
    let mut machine = create_machine();
    let entries = Leader::new(&machine, 100).propose(build_submission(1, 30_000));
    apply_entries(&mut machine, &entries[..1]);

    let successor_entries = Leader::new(&machine, 200).propose(build_submission(2, 30_001));
    apply_entries(&mut machine, &successor_entries[..1]);
    assert_eq!(apply_entries(&mut machine, &entries[1..2]), [EntryOutcome::Rejected]);
    apply_entries(&mut machine, &successor_entries[1..]);

    assert_eq!(machine.get_state().get_job().process_count, 30_001);
    machine.assert_invariants();
}

#[test]
fn event_has_the_time_of_its_command_on_every_replica() {
    let mut machine = create_machine();

    let entries = Leader::new(&machine, 100).propose(build_submission(1, 1));
    apply_entries(&mut machine, &entries);

    let events = restart_machine(&machine).get_state().list_job_events(JOB, 0).unwrap();
    assert_eq!(events[0].1.time, Duration::from_secs(101));
}

/// Returns the length of each entry in the life of one worker, in a job of `count` workers.
fn measure_worker_entries(count: u32) -> Vec<usize> {
    let mut machine = create_machine();
    let mut leader = Leader::new(&machine, 100);
    let (process, epoch, agent) = (ProcessId(1), 1.into(), AgentId(1));
    let (assignment, incarnation) = (AssignmentId { process, epoch }, Incarnation(1));
    let placement = ProcessPlacement {
        process,
        epoch,
        agent,
        assignment_bytes: 1,
        previous_agent: None,
        further_agents: Vec::new(),
    };
    let open =
        OpenStream { assignment, stream_index: 0, expected_incarnation: Incarnation(0), token: 1 };
    let (manifests, kind) = (vec![build_manifest(1, 1, 1)], CommitKind::Current);
    let exit = ExitReport { process, epoch, cause: SUCCESS, output_tail: String::new() };
    apply_entries(&mut machine, &leader.propose(build_submission(1, count)));
    let lengths = [
        ControlCommand::RegisterAgent(build_agent(1, 1, 8)),
        ControlCommand::AssignProcesses(vec![placement], 1),
        ControlCommand::OpenStream(open),
        ControlCommand::CommitCheckpoint { process, manifests, kind },
        build_spawn(process, 1, 2, "child"),
        ControlCommand::Finish { process, incarnation },
        ControlCommand::ReportExit(exit, FailureAction::Restart),
    ]
    .map(|command| {
        let entries = leader.propose(command);
        apply_entries(&mut machine, &entries);
        entries[0].len()
    });
    assert_eq!(machine.get_state().get_job().finished_count, 1);
    lengths.into()
}

#[test]
fn entries_of_one_worker_do_not_grow_with_its_job() {
    let (small, large) = (measure_worker_entries(200), measure_worker_entries(16_000));

    assert_eq!(small, large);
}

#[test]
fn later_format_is_refused() {
    let machine = create_machine();
    let mut entry = Leader::new(&machine, 100).propose(build_submission(1, 1))[0].to_vec();
    let format_index = entry.iter().position(|&byte| byte == CONTROL_FORMAT_VERSION).unwrap();
    entry[format_index] += 1;

    assert!(codec::decode::<ControlEntry>(&entry.into()).is_err());
    let snapshot = Bytes::from(vec![CONTROL_FORMAT_VERSION + 1]);
    let error = ControlMachine::restore_snapshot(&snapshot).err().unwrap().to_string();
    assert!(error.contains("the snapshot has format version"), "{error}");
}

#[test]
fn stored_logs_of_format_8_apply_to_their_stored_snapshots() {
    check_stored_logs(include_bytes!("../../../testdata/format-8/control.bin"), 24);
}

#[test]
fn stored_logs_of_format_10_apply_to_their_stored_snapshots() {
    check_stored_logs(include_bytes!("../../../testdata/format-10/control.bin"), 12);
}

fn check_stored_logs(fixture: &'static [u8], log_count: usize) {
    let logs: Vec<Vec<(codec::Payload, codec::Payload)>> = codec::decode(&fixture.into()).unwrap();
    assert_eq!(logs.len(), log_count);
    for (log_index, segments) in logs.into_iter().enumerate() {
        let mut machine = ControlMachine::default();
        for (segment_index, (entries, snapshot)) in segments.into_iter().enumerate() {
            for entry in codec::decode::<Vec<ControlEntry>>(&entries.0).unwrap() {
                assert_ne!(machine.apply(entry, &mut Vec::new()), EntryOutcome::Rejected);
            }
            let restored = ControlMachine::restore_snapshot(&snapshot.0).unwrap();
            let [applied_state, stored_state] =
                [&machine, &restored].map(|machine| codec::encode(machine.get_state()));
            assert!(applied_state == stored_state, "log {log_index}, segment {segment_index}");
            machine = restored;
        }
    }
}
