//! The renewals of further handles count for their workers.

use tuplelog_protocol::call::CheckpointMark;
use tuplelog_protocol::chunk::CheckpointManifest;
use tuplelog_protocol::cluster::WorkerActivity;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::ids::{CheckpointId, Digest, Sequence};
use tuplelog_protocol::job::JobState;

use super::*;

/// Starts a worker on agent 0 that opens only a further handle, and returns both.
fn start_worker(progress_timeout: Option<Duration>) -> (Harness, Assignment, LeaseHolder) {
    let mut harness = Harness { has_network: true, ..Harness::start(3) };
    (0..3).for_each(|agent| harness.start_agent(agent));
    let spec = JobSpec { progress_timeout, ..build_job(1) };
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    let worker = harness.list_assignments(0).remove(0);
    let (process, epoch) = (Some(worker.process), Some(worker.epoch));
    let open = Open { worker: process, worker_epoch: epoch, ..build_open("tile", None) };
    let ControlResponse::Opened(tile) = harness.call_control(ControlRequest::Open(open, GUARD))
    else {
        panic!("the open was refused");
    };
    (harness, worker, LeaseHolder::Process(tile.process, tile.incarnation))
}

fn is_assigned(harness: &Harness, worker: &Assignment) -> bool {
    harness.leader.state.get_assigned_agent(worker.process, worker.epoch).is_some()
}

/// Renews the lease of `holder`, and runs for 2 s.
fn report_idle_time(harness: &mut Harness, holder: LeaseHolder, seconds: u64) {
    report_activity(harness, holder, build_activity(seconds));
    harness.run_for_seconds(2.0);
}

pub(super) fn build_activity(seconds: u64) -> WorkerActivity {
    WorkerActivity {
        time_since_call: Duration::from_secs(seconds),
        location: Default::default(),
        time_in_call: Duration::ZERO,
        is_opening: false,
        is_stoppable: false,
        uses_checkpoints: true,
        time_usage: Default::default(),
    }
}

pub(super) fn report_activity(
    harness: &mut Harness,
    holder: LeaseHolder,
    activity: WorkerActivity,
) {
    let heartbeat = harness.build_heartbeat(harness.live_servers.values().next().unwrap().clone());
    let heartbeat = ServerHeartbeat { renewals: vec![(holder, Some(activity))], ..heartbeat };
    harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
}

/// Opens a further handle of `worker` for 0.5 s, and runs for 0.5 s after its `finish`.
fn run_task_handle(harness: &mut Harness, worker: &Assignment, index: usize) {
    let open = build_open(&format!("task-{index}"), None);
    let open = Open { worker: Some(worker.process), worker_epoch: Some(worker.epoch), ..open };
    let ControlResponse::Opened(Opened { process, incarnation, .. }) =
        harness.call_control(ControlRequest::Open(open, GUARD))
    else {
        panic!("the open of task {index} failed");
    };
    harness.run_for_seconds(0.5);
    let _ = harness.call(ControlRequest::Finish { process, incarnation });
    harness.run_for_seconds(0.5);
}

/// Begins a suspension, in which the own process of `worker` commits a checkpoint.
fn suspend_with_checkpoint(harness: &mut Harness, worker: &Assignment) {
    let Opened { process, incarnation, .. } =
        harness.open_process(&worker.name, Some(worker.epoch));
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(600),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: worker.job, revision: 0, change });
    let id = CheckpointId { incarnation, counter: 1 };
    let mark = CheckpointMark { id, sequence: Sequence(1) };
    let digest = Digest([0; 16]);
    let manifest = CheckpointManifest { mark, call_hash: Default::default(), length: 1, digest };
    harness.call(ControlRequest::CommitCheckpoint { process, manifest }).unwrap();
}

#[test]
fn worker_of_a_dead_agent_stays_while_its_further_handle_renews() {
    let (mut harness, worker, tile) = start_worker(None);
    harness.live_holders.insert(tile);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness.run_for_seconds(60.0);
    assert!(is_assigned(&harness, &worker));

    harness.live_holders.remove(&tile);
    harness.run_for_seconds(12.0);
    assert!(!is_assigned(&harness, &worker));
}

#[test]
fn progress_timeout_counts_from_the_last_call_of_any_handle() {
    let (mut harness, worker, tile) = start_worker(Some(Duration::from_secs(5)));
    [0; 20]
        .into_iter()
        .chain([2, 4])
        .for_each(|seconds| report_idle_time(&mut harness, tile, seconds));
    assert!(is_assigned(&harness, &worker));

    report_idle_time(&mut harness, tile, 6);
    assert!(!is_assigned(&harness, &worker));
}

#[test]
fn calls_of_a_handle_that_is_still_a_standby_count_for_its_worker() {
    for is_own_handle in [true, false] {
        let (mut harness, worker, tile) = start_worker(Some(Duration::from_secs(5)));
        // As after a promotion, the new worker has opened neither process.
        let Assignment { process, epoch, .. } = worker;
        harness.call(ControlRequest::RestartProcess { process, epoch }).unwrap();
        let successor = harness.list_assignments(0).remove(0);
        let holder = match tile {
            LeaseHolder::Process(id, incarnation) if !is_own_handle => {
                LeaseHolder::Process(id, incarnation.next())
            }
            _ => LeaseHolder::Process(process, Incarnation(1)),
        };

        (0..20).for_each(|_| report_idle_time(&mut harness, holder, 0));

        assert!(is_assigned(&harness, &successor));
    }
}

#[test]
fn suspension_waits_one_lease_for_a_dropped_handle() {
    let (mut harness, worker, _) = start_worker(None);
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(600),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: worker.job, revision: 0, change });

    for (seconds, expected) in [(9.0, JobState::Suspending), (2.0, JobState::Suspended)] {
        harness.run_for_seconds(seconds);
        assert_eq!(harness.leader.state.get_job_state(worker.job), Some(expected));
    }
}

#[test]
fn stalled_worker_moves_only_when_none_of_its_handles_makes_calls() {
    for is_own_handle_active in [false, true] {
        let (mut harness, worker, tile) = start_worker(None);
        let own = harness.open_process(&worker.name, Some(worker.epoch));
        let own = LeaseHolder::Process(own.process, own.incarnation);
        let (active, stalled) = if is_own_handle_active { (own, tile) } else { (tile, own) };
        harness.break_links(0, 1..3);
        harness.stall_workers(0, 60);
        for (is_opening, round_count) in [(false, 30), (true, 7)] {
            for _ in 0..round_count {
                let time_in_call = Duration::from_secs(60);
                let activity = WorkerActivity { time_in_call, ..build_activity(0) };
                report_activity(&mut harness, stalled, activity);
                let activity = WorkerActivity { is_opening, ..build_activity(0) };
                report_activity(&mut harness, active, activity);
                harness.run_for_seconds(2.0);
            }
            assert_eq!(is_assigned(&harness, &worker), !is_opening);
        }
    }
}

#[test]
fn finished_worker_of_a_dead_agent_keeps_its_slot_while_its_further_handle_renews() {
    let (mut harness, worker, tile) = start_worker(None);
    let Opened { process, incarnation, .. } =
        harness.open_process(&worker.name, Some(worker.epoch));
    harness.call(ControlRequest::Finish { process, incarnation }).unwrap();
    harness.live_holders.insert(tile);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness.run_for_seconds(60.0);
    assert_eq!(harness.leader.state.get_job_state(worker.job), Some(JobState::Running));

    harness.live_holders.remove(&tile);
    harness.run_for_seconds(12.0);
    assert_eq!(harness.leader.state.get_job_state(worker.job), Some(JobState::Finished));
}

#[test]
fn suspension_does_not_wait_for_a_busy_handle_without_checkpoints() {
    for (uses_checkpoints, expected) in [(false, JobState::Suspended), (true, JobState::Suspending)]
    {
        let (mut harness, worker, tile) = start_worker(None);
        suspend_with_checkpoint(&mut harness, &worker);

        for _ in 0..3 {
            let activity = WorkerActivity { uses_checkpoints, ..build_activity(0) };
            report_activity(&mut harness, tile, activity);
            harness.run_for_seconds(2.0);
        }

        assert_eq!(harness.leader.state.get_job_state(worker.job), Some(expected));
    }
}

#[test]
fn suspension_waits_until_its_timeout_for_an_idle_handle_of_a_finished_worker() {
    let (mut harness, worker, tile) = start_worker(None);
    let Opened { process, incarnation, .. } =
        harness.open_process(&worker.name, Some(worker.epoch));
    harness.call(ControlRequest::Finish { process, incarnation }).unwrap();
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(60),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: worker.job, revision: 0, change });

    for (round_count, expected) in [(29, JobState::Suspending), (3, JobState::Running)] {
        for _ in 0..round_count {
            let activity = WorkerActivity { is_stoppable: true, ..build_activity(100) };
            report_activity(&mut harness, tile, activity);
            harness.run_for_seconds(2.0);
        }
        assert_eq!(harness.leader.state.get_job_state(worker.job), Some(expected));
    }
}

#[test]
fn handles_that_open_and_finish_do_not_extend_a_suspension() {
    let (mut harness, worker, tile) = start_worker(None);
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(5),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: worker.job, revision: 0, change });

    for index in 0..20 {
        if harness.leader.state.get_job_state(worker.job) == Some(JobState::Suspended) {
            assert!(index >= 5, "the suspension ended after {index} s");
            return;
        }
        report_activity(&mut harness, tile, build_activity(0));
        run_task_handle(&mut harness, &worker, index);
    }
    panic!("the suspension has not ended after 20 s");
}

#[test]
fn stalled_worker_with_a_further_handle_moves_despite_a_progress_timeout() {
    let (mut harness, worker, tile) = start_worker(Some(Duration::from_secs(600)));
    let own = harness.open_process(&worker.name, Some(worker.epoch));
    for holder in [LeaseHolder::Process(own.process, own.incarnation), tile] {
        report_activity(&mut harness, holder, build_activity(0));
    }
    harness.break_links(0, 1..3);
    harness.stall_workers(0, 60);

    harness.run_for_seconds(20.0);

    assert!(!is_assigned(&harness, &worker));
}

#[test]
fn handles_without_checkpoints_that_open_and_finish_do_not_delay_a_suspension() {
    let (mut harness, worker, tile) = start_worker(None);
    suspend_with_checkpoint(&mut harness, &worker);
    let activity = WorkerActivity { uses_checkpoints: false, ..build_activity(0) };

    for index in 0..4 {
        if harness.leader.state.get_job_state(worker.job) == Some(JobState::Suspended) {
            return;
        }
        report_activity(&mut harness, tile, activity.clone());
        run_task_handle(&mut harness, &worker, index);
    }
    panic!("the suspension has not ended after 3 s");
}
