//! The relay between the streams of a worker, its complete checkpoint, and the holders of its parts.

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::ids::{CheckpointId, Digest, ProcessId, Sequence};
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::parts::{
    CommitKind, DirectivePoll, PartDirective, PartReport, ReportPoll, WorkerProgress,
};
use tuplelog_protocol::peer::CopyReport;

use super::holders::{build_header, build_report};
use super::*;

const STREAM_COUNT: u32 = 3;
const FIRST: Incarnation = Incarnation(1);

fn create_id(incarnation: u64, counter: u64) -> CheckpointId {
    CheckpointId { incarnation: Incarnation(incarnation), counter }
}

impl Harness {
    /// Starts one worker on agent 0, and returns its streams.
    fn start_streams() -> (Self, Vec<ProcessId>) {
        let mut harness = Self::start(3);
        harness.start_agent(0);
        let mut spec = build_job(1);
        spec.groups[0].stream_count = STREAM_COUNT;
        harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
        let streams = harness.open_verified_streams().iter().map(|opened| opened.process).collect();
        (harness, streams)
    }

    fn open_verified_streams(&mut self) -> Vec<Opened> {
        let assignment = self.list_assignments(0)[0].get_id();
        let open_stream = |index| {
            let token = self.request_count;
            let response = self.call_control(build_stream_open(assignment, index, token));
            let ControlResponse::Opened(opened) = response else { panic!("{response:?}") };
            let (process, incarnation, progress) =
                (opened.process, opened.incarnation, RecoveryProgress::Verified);
            self.call(ControlRequest::ReportRecovery { process, incarnation, progress }).unwrap();
            opened
        };
        (0..STREAM_COUNT).map(open_stream).collect()
    }

    fn poll_directive(
        &mut self,
        process: ProcessId,
        report_version: u64,
        known_version: u64,
    ) -> Origin {
        let report = PartReport { version: report_version, ..PartReport::default() };
        let known_progress = WorkerProgress::default();
        self.send(ControlRequest::PollDirective(DirectivePoll {
            process,
            incarnation: FIRST,
            report,
            known_version,
            known_progress,
        }))
    }

    fn poll_reports(
        &mut self,
        process: ProcessId,
        directive: PartDirective,
        known_versions: &[u64],
    ) -> Origin {
        let (known_versions, known_progress) = (known_versions.to_vec(), WorkerProgress::default());
        self.send(ControlRequest::PollReports(ReportPoll {
            process,
            incarnation: FIRST,
            directive,
            known_versions,
            known_progress,
        }))
    }

    fn take_response(&mut self, origin: Origin) -> ControlResponse {
        match self.leader.replies.remove(&origin) {
            Some(Ok(Response::Control(response))) => *response,
            other => panic!("expected a control response, got {other:?}"),
        }
    }

    fn commit_parts(&mut self, process: ProcessId, id: CheckpointId) {
        let mark = CheckpointMark { id, sequence: Sequence(0) };
        let manifest = CheckpointManifest {
            mark,
            call_hash: Default::default(),
            length: 0,
            digest: Digest::compute(&[]),
            is_streamed: false,
        };
        let (manifests, kind) = (vec![manifest; STREAM_COUNT as usize], CommitKind::Deferred);
        self.call(ControlRequest::CommitCheckpoint { process, manifests, kind }).unwrap();
    }

    fn complete_checkpoint(&mut self, process: ProcessId, id: CheckpointId) {
        self.call(ControlRequest::CompleteCheckpoint { process, id }).unwrap();
    }

    fn crash_worker(&mut self) {
        let Assignment { process, epoch, .. } = self.list_assignments(0)[0];
        self.report_exit(ExitReport {
            process,
            epoch,
            cause: ExitCause::Code(1),
            output_tail: String::new(),
        });
        self.run_for_seconds(0.2);
    }
}

#[test]
fn polls_wait_for_what_their_senders_lack_also_under_a_new_leader() {
    let (mut harness, streams) = Harness::start_streams();
    let directive = PartDirective { version: 4, ..PartDirective::default() };
    for _ in 0..2 {
        let first = harness.poll_directive(streams[1], 7, 3);
        let second = harness.poll_directive(streams[2], 2, 4);
        assert!(!harness.is_answered(first));

        let reports = harness.poll_reports(streams[0], directive, &[0, 6, 2]);

        let (report, progress) =
            (PartReport { version: 7, ..PartReport::default() }, WorkerProgress::default());
        assert_eq!(
            harness.take_response(reports),
            ControlResponse::PartReports(vec![(1, report)], progress)
        );
        assert_eq!(
            harness.take_response(first),
            ControlResponse::PartDirective(directive, progress)
        );
        assert!(!harness.is_answered(second));
        harness.change_leader();
    }
}

#[test]
fn late_polls_replace_no_newer_report_or_directive() {
    let (mut harness, streams) = Harness::start_streams();
    for version in [5, 4] {
        harness.poll_directive(streams[1], version, 9);
        harness.poll_reports(
            streams[0],
            PartDirective { version, ..PartDirective::default() },
            &[9; 3],
        );
    }
    let reports = harness.poll_reports(streams[0], PartDirective::default(), &[0, 4, 0]);
    let directive = harness.poll_directive(streams[2], 0, 4);
    assert!(harness.is_answered(reports) && harness.is_answered(directive));
}

#[test]
fn poll_that_does_not_fit_its_stream_is_refused() {
    let (mut harness, streams) = Harness::start_streams();
    let origins = [
        harness.poll_directive(streams[0], 1, 0),
        harness.poll_reports(streams[1], PartDirective::default(), &[0; 3]),
        harness.poll_reports(streams[0], PartDirective::default(), &[0; 2]),
    ];
    assert!(
        origins
            .iter()
            .all(|origin| matches!(harness.leader.replies[origin], Err(Refusal::Invalid(_))))
    );
}

#[test]
fn streams_learn_of_a_commit_a_finish_and_a_fence_without_stream_0() {
    let (mut harness, streams) = Harness::start_streams();
    let poll = harness.poll_directive(streams[1], 1, 0);
    harness.commit_parts(streams[0], create_id(1, 2));
    let progress = WorkerProgress { durable_counter: 2, finished_stream: None };
    assert_eq!(
        harness.take_response(poll),
        ControlResponse::PartDirective(PartDirective::default(), progress)
    );

    let (mut harness, streams) = Harness::start_streams();
    let poll = harness.poll_directive(streams[1], 1, 0);
    harness.call(ControlRequest::Finish { process: streams[2], incarnation: FIRST }).unwrap();
    let progress = WorkerProgress { durable_counter: 0, finished_stream: Some(2) };
    assert_eq!(
        harness.take_response(poll),
        ControlResponse::PartDirective(PartDirective::default(), progress)
    );

    let (mut harness, streams) = Harness::start_streams();
    let poll = harness.poll_directive(streams[1], 1, 0);
    harness.crash_worker();
    harness.open_verified_streams();
    harness.run_for_seconds(0.1);
    assert!(matches!(harness.leader.replies[&poll], Err(Refusal::Fenced { .. })));
}

#[test]
fn status_names_the_stream_that_a_checkpoint_waits_for() {
    let (mut harness, streams) = Harness::start_streams();
    let directive =
        PartDirective { version: 1, awaited_stream: Some(2), ..PartDirective::default() };
    harness.poll_reports(streams[0], directive, &[0; 3]);
    assert!(harness.get_status().peer_checkpoint_warnings.is_empty());
    harness.run_for_seconds(3.1);
    let warnings = harness.get_status().peer_checkpoint_warnings;
    assert!(warnings[0].contains("waits for the part of stream 2"), "{warnings:?}");
}

#[test]
fn unavailable_part_restarts_the_worker_from_the_durable_checkpoint_and_is_no_failure() {
    let (mut harness, streams) = Harness::start_streams();
    for incarnation in (1..10).step_by(2) {
        let id = create_id(incarnation, 3);
        harness.complete_checkpoint(streams[0], id);
        let Assignment { process, epoch, .. } = harness.list_assignments(0)[0];
        harness.call(ControlRequest::RestartProcess { process, epoch }).unwrap();
        let opened = harness.open_verified_streams().remove(2);
        assert_eq!(opened.complete_checkpoint, Some(id));

        let Opened { process, incarnation, .. } = opened;
        harness.call(ControlRequest::DiscardCheckpoint { process, incarnation, id }).unwrap();

        assert!(
            harness
                .open_verified_streams()
                .iter()
                .all(|opened| opened.complete_checkpoint.is_none())
        );
    }
    assert_eq!(
        harness.leader.state.list_jobs()[0].state,
        tuplelog_protocol::job::JobState::Running
    );
}

#[test]
fn only_a_new_complete_checkpoint_resets_the_failure_count() {
    for (counter, is_flushed, expected_crash_count) in
        [(1, false, 3), (1, true, 10), (3, false, 10), (3, true, 10)]
    {
        let (mut harness, streams) = Harness::start_streams();
        let crash_count = (1..=10).find(|&incarnation| {
            // Without holders, nothing is restored from one, so checkpoint 1 is a new state.
            match is_flushed {
                true => harness.commit_parts(streams[0], create_id(incarnation, counter)),
                false => harness.complete_checkpoint(streams[0], create_id(incarnation, counter)),
            }
            harness.crash_worker();
            harness.list_assignments(0).is_empty() || harness.open_verified_streams().is_empty()
        });
        assert_eq!(crash_count.unwrap_or(10), expected_crash_count, "{counter}, {is_flushed}");
    }
}

#[test]
fn streams_share_their_holders_which_keep_the_complete_checkpoint() {
    let (mut harness, streams) = Harness::start_streams();
    for agent in 1..6 {
        harness.start_agent(agent);
        harness.send_report(build_report(agent));
    }
    let plans = harness.send_report(build_report(0)).unwrap().processes;
    assert_eq!(Vec::from_iter(plans.iter().map(|(process, _)| *process)), streams);
    assert!(plans.iter().all(|(_, plan)| plan.holders.len() == 2 && *plan == plans[0].1));

    let copies = [1, 2, 3].map(|counter| build_header(streams[1], counter)).to_vec();
    let report = CopyReport { copies, ..build_report(plans[0].1.holders[0].agent.0) };
    let list_obsolete = |harness: &mut Harness| {
        let copies = harness.send_report(report.clone()).unwrap().obsolete_copies;
        Vec::from_iter(copies.iter().map(|(_, id)| id.counter))
    };
    assert!(list_obsolete(&mut harness).is_empty());
    harness.complete_checkpoint(streams[0], create_id(1, 2));
    assert_eq!(list_obsolete(&mut harness), [1]);
    harness.crash_worker();
    harness.open_verified_streams();
    assert_eq!(list_obsolete(&mut harness), [1, 3]);
}

#[test]
fn checkpoint_that_a_finish_has_not_flushed_is_not_restored() {
    let (mut harness, streams) = Harness::start_streams();
    harness.complete_checkpoint(streams[0], create_id(1, 1));
    harness.call(ControlRequest::Finish { process: streams[1], incarnation: FIRST }).unwrap();
    harness.complete_checkpoint(streams[0], create_id(1, 2));
    harness.crash_worker();
    assert_eq!(harness.open_verified_streams()[0].complete_checkpoint, None);
}
