//! What the leader does for workers with several streams, for replay barriers and for fenced agents.

use tuplelog_protocol::control::RecoveryProgress;
use tuplelog_protocol::inspect::ProcessFilter;
use tuplelog_protocol::job::{AgentEpoch, ExitCause};

use super::*;

fn start_job(process_count: u32, stream_count: u32) -> (Harness, Vec<Assignment>) {
    let mut harness = Harness::start(1);
    harness.start_agent(0);
    let mut spec =
        JobSpec { progress_timeout: Some(Duration::from_secs(30)), ..build_job(process_count) };
    spec.groups[0].stream_count = stream_count;
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    let workers = harness.list_assignments(0);
    (harness, workers)
}

impl Harness {
    fn open_stream(&mut self, worker: &Assignment, index: u32) -> Opened {
        match self.call_control(build_stream_open(worker.get_id(), index, worker.epoch.0)) {
            ControlResponse::Opened(opened) => opened,
            other => panic!("expected `Opened`, got {other:?}"),
        }
    }

    fn verify_stream(&mut self, &Opened { process, incarnation, .. }: &Opened) {
        let progress = RecoveryProgress::Verified;
        self.call(ControlRequest::ReportRecovery { process, incarnation, progress }).unwrap();
    }

    fn await_barrier(&mut self, opened: &Opened) -> Origin {
        self.send(ControlRequest::AwaitReplayBarrier(opened.process, opened.incarnation))
    }

    /// Runs for `seconds`, in which each stream of `calling` is in one call and those of `computing` are not.
    fn run_streams(&mut self, calling: &[&Opened], computing: &[&Opened], seconds: u64) {
        for second in 0..seconds {
            let time_in_call = Duration::from_secs(second);
            let in_call = WorkerActivity { time_in_call, ..build_activity(0) };
            calling.iter().for_each(|opened| self.report_stream(opened, in_call.clone()));
            computing.iter().for_each(|opened| self.report_stream(opened, build_activity(second)));
            self.run_for_seconds(1.0);
        }
    }

    fn report_stream(&mut self, opened: &Opened, activity: WorkerActivity) {
        report_activity(self, LeaseHolder::Process(opened.process, opened.incarnation), activity);
    }

    fn get_last_cause(&self) -> Option<ExitCause> {
        let rows = self.leader.state.list_processes(&ProcessFilter::Unfinished, ProcessId(0));
        Some(rows.unwrap().remove(0).last_failure?.0)
    }
}

#[test]
fn barrier_of_a_resumed_job_has_no_timeout_and_outlasts_its_leader() {
    let (mut harness, workers) = start_job(2, 1);
    workers.iter().for_each(|worker| drop(harness.open_stream(worker, 0)));
    harness.stop_and_resume_job();
    let workers = harness.list_assignments(0);
    let [early, late] = [0, 1].map(|index| harness.open_stream(&workers[index], 0));
    harness.verify_stream(&early);
    harness.change_leader();
    let origin = harness.await_barrier(&early);

    harness.run_streams(&[&early, &late], &[], 600);

    assert!(!harness.is_answered(origin));
    harness.verify_stream(&late);
    assert_eq!(harness.leader.replies[&origin], Ok(Response::Done));
}

#[test]
fn second_open_of_one_of_several_streams_restarts_the_worker_and_fences_the_others() {
    let (mut harness, workers) = start_job(1, 2);
    let [first, _] = [0, 1].map(|index| harness.open_stream(&workers[0], index));
    let origin = harness.await_barrier(&first);

    let result = harness.call(build_stream_open(workers[0].get_id(), 1, 99));

    assert!(matches!(result, Err(Refusal::Fenced { .. })));
    assert!(matches!(harness.leader.replies[&origin], Err(Refusal::Fenced { .. })));
    assert!(matches!(
        harness.get_last_cause(),
        Some(ExitCause::StreamFailed { stream_index: 1, .. })
    ));
    assert!(harness.list_assignments(0)[0].epoch > workers[0].epoch);
}

#[test]
fn wait_at_the_barrier_does_not_suspend_the_progress_timeout_of_a_stream_that_never_opens() {
    let (mut harness, workers) = start_job(1, 2);
    let waiting = harness.open_stream(&workers[0], 0);
    harness.verify_stream(&waiting);

    harness.run_streams(&[&waiting], &[], 35);

    assert!(matches!(harness.get_last_cause(), Some(ExitCause::ProgressTimeout(_))));
}

#[test]
fn call_of_any_stream_is_progress_of_its_worker() {
    let (mut harness, workers) = start_job(1, 2);
    let streams = [0, 1].map(|index| harness.open_stream(&workers[0], index));
    streams.iter().for_each(|opened| harness.verify_stream(opened));

    harness.run_streams(&[&streams[1]], &[&streams[0]], 60);
    assert_eq!(harness.get_last_cause(), None);

    harness.run_streams(&[], &[&streams[0], &streams[1]], 35);
    assert!(matches!(harness.get_last_cause(), Some(ExitCause::ProgressTimeout(_))));
}

/// Stream 1 calls more rarely than the timeout, which the calls of stream 0 make up for.
#[test]
fn verification_or_finish_of_the_busy_stream_restarts_the_progress_timeout() {
    for is_finish in [false, true] {
        let (mut harness, workers) = start_job(1, 2);
        let [busy, idle] = [0, 1].map(|index| harness.open_stream(&workers[0], index));
        if is_finish {
            [&busy, &idle].into_iter().for_each(|opened| harness.verify_stream(opened));
        }
        harness.run_streams(&[&busy], &[&idle], 60);

        if is_finish {
            let Opened { process, incarnation, .. } = busy;
            harness.call(ControlRequest::Finish { process, incarnation }).unwrap();
        } else {
            harness.verify_stream(&busy);
        }

        for second in 0..35 {
            assert!(second > 28 || harness.get_last_cause().is_none(), "{is_finish} {second}");
            let time_in_call = Duration::from_secs(second);
            harness.report_stream(&busy, WorkerActivity { time_in_call, ..build_activity(0) });
            harness.report_stream(&idle, build_activity(60 + second));
            harness.run_for_seconds(1.0);
        }
        assert!(matches!(harness.get_last_cause(), Some(ExitCause::ProgressTimeout(_))));
    }
}

#[test]
fn slots_are_lent_as_soon_as_every_assigned_worker_is_verified() {
    let (mut harness, workers) = start_job(8, 1);
    workers.iter().for_each(|worker| drop(harness.open_stream(worker, 0)));
    let agent = AgentDescriptor { slot_count: 3, ..build_agent(0) };
    harness.call_control(ControlRequest::PollAssignments { agent, known_version: None });
    harness.stop_and_resume_job();

    for expected_count in [8, 5, 2] {
        assert_eq!(harness.leader.state.list_jobs()[0].unverified_count, expected_count);
        for worker in harness.list_assignments(0) {
            if let Ok(Response::Control(response)) =
                harness.call(build_stream_open(worker.get_id(), 0, worker.epoch.0))
                && let ControlResponse::Opened(opened) = *response
            {
                harness.verify_stream(&opened);
            }
        }
        harness.run_for_seconds(0.1);
    }

    assert_eq!(harness.leader.state.list_jobs()[0].unverified_count, 0);
    assert!(harness.list_assignments(0).iter().map(|worker| worker.rank).eq(0..3));
}

#[test]
fn higher_epoch_fences_the_polls_and_the_exit_reports_of_the_earlier_agent() {
    let (mut harness, workers) = start_job(1, 0);
    let known_version = Some(harness.leader.state.agents()[&AgentId(0)].list_version);
    let old_poll = ControlRequest::PollAssignments { agent: build_agent(0), known_version };
    let origin = harness.send(old_poll.clone());

    let agent =
        AgentDescriptor { epoch: AgentEpoch { start_count: 1, token: 0 }, ..build_agent(0) };
    harness.call_control(ControlRequest::PollAssignments {
        agent: agent.clone(),
        known_version: None,
    });

    assert_eq!(harness.leader.replies[&origin], Ok(ControlResponse::AgentFenced.into()));
    assert_eq!(harness.call_control(old_poll), ControlResponse::AgentFenced);
    let Assignment { process, epoch, .. } = workers[0];
    harness.report_exit(ExitReport {
        process,
        epoch,
        cause: ExitCause::Code(0),
        output_tail: "".into(),
    });
    assert_eq!(harness.list_assignments(0), workers);
    assert_eq!(harness.leader.state.agents()[&AgentId(0)].descriptor, agent);
}
