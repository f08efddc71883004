use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::inspect::ProcessFilter;
use tuplelog_protocol::job::{ExitCause, ExitReport};

use super::*;

#[test]
fn invalid_job_is_refused_with_its_cause_and_creates_nothing() {
    type Edit = fn(&mut JobSpec);
    let cases: [(Edit, &str); 9] = [
        (|spec| spec.space = "a\nb".into(), "control characters"),
        (|spec| spec.groups[0].name = "x".repeat(127), "1 to 128 bytes"),
        (|spec| spec.groups[0].count = u32::MAX, "from 1 to 250000"),
        (|spec| spec.groups.clear(), "number of processes is 0"),
        (|spec| spec.groups.push(spec.groups[0].clone()), "two groups"),
        (|spec| spec.groups[0].launch.command.clear(), "command is empty"),
        (|spec| spec.groups[0].launch.command.push("a\0".into()), "NUL"),
        (|spec| spec.max_failure_count = 0, "max_failure_count is 0"),
        (|spec| spec.space_settings.chunk_threshold_bytes = u32::MAX, "chunk_threshold_bytes"),
    ];
    let mut harness = Harness::start(1);
    for (edit, expected) in cases {
        let mut spec = build_job(2);
        edit(&mut spec);
        let refusal = harness.call(ControlRequest::SubmitJob { token: 1, spec }).unwrap_err();
        assert!(matches!(&refusal, Refusal::Invalid(text) if text.contains(expected)), "{refusal}");
    }
    assert_eq!(harness.leader.state.list_spaces(), []);
}

#[test]
fn reads_that_clients_act_on_wait_for_confirmation() {
    let mut harness = Harness::start(1);
    harness.start_agent(0);
    let origin = Origin { connection: ConnectionId(0), request: RequestId(0) };
    for request in [
        ControlRequest::Describe { space: SPACE.into(), name: "a".into(), stream_index: 0 },
        ControlRequest::PollAssignments { agent: build_agent(0), known_version: None },
        ControlRequest::ListProcesses { filter: ProcessFilter::Unfinished, after: ProcessId(0) },
        ControlRequest::ListJobs(None),
        ControlRequest::ListSpaces(None),
        ControlRequest::GetStatus,
    ] {
        harness.service.handle_request(&mut harness.leader, origin, request.into());
        assert!(!harness.is_answered(origin));
        let (origin, request) = harness.leader.confirmations.pop_front().unwrap();
        harness.service.handle_confirmed(&mut harness.leader, origin, request);
        assert!(harness.leader.replies.remove(&origin).is_some());
    }
}

#[test]
fn long_output_is_cut_at_character_boundary() {
    let mut harness = Harness::start(1);
    harness.start_agent(0);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(1) });
    let Assignment { process, epoch, .. } = harness.list_assignments(0)[0];
    let report =
        ExitReport { process, epoch, cause: ExitCause::Code(1), output_tail: "€".repeat(9_000) };
    harness.report_exit(report);
    let processes = harness.leader.state.list_processes(&ProcessFilter::Unfinished, ProcessId(0));
    assert_eq!(processes.unwrap().remove(0).last_failure.unwrap().1, "€".repeat(1_365));
}

#[test]
fn session_is_not_described_as_the_finished_process_that_has_reused_its_id() {
    let mut harness = Harness::start(1);
    let Opened { process, incarnation, space, .. } = harness.open_process("later", None);
    harness.call(ControlRequest::Finish { process, incarnation }).unwrap();
    let describe = |harness: &mut Harness, space, name: &str| {
        harness
            .call(ControlRequest::DescribeById { process, space, name: name.into() })
            .unwrap_err()
    };

    assert_eq!(describe(&mut harness, space.id, "later"), Refusal::Finished);
    for (space, name) in [(space.id, "stale"), (space.id.next(), "later")] {
        assert!(describe(&mut harness, space, name).to_string().contains("restored"));
    }
    harness.call(ControlRequest::DeleteSpace { space: space.id }).unwrap();
    assert_eq!(describe(&mut harness, space.id, "later"), Refusal::Finished);
}
