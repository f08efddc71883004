//! The renewals of further handles count for their workers.

use tuplelog_protocol::cluster::WorkerActivity;
use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::job::JobState;

use super::*;

/// Starts a worker on agent 0 that opens only a further handle, and returns both.
fn start_worker(progress_timeout: Option<Duration>) -> (Harness, Assignment, LeaseHolder) {
    let mut harness = Harness::start(1);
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
    let activity = WorkerActivity {
        time_since_call: Duration::from_secs(seconds),
        location: Default::default(),
        time_in_call: Duration::ZERO,
        is_stoppable: false,
        time_usage: Default::default(),
    };
    let heartbeat = harness.build_heartbeat(harness.live_servers.values().next().unwrap().clone());
    let heartbeat = ServerHeartbeat { renewals: vec![(holder, Some(activity))], ..heartbeat };
    harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
    harness.run_for_seconds(2.0);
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
    let change = JobChange::Suspend { timeout: Duration::from_secs(600) };
    harness.call_control(ControlRequest::ChangeJob { job: worker.job, revision: 0, change });

    for (seconds, expected) in [(9.0, JobState::Suspending), (2.0, JobState::Suspended)] {
        harness.run_for_seconds(seconds);
        assert_eq!(harness.leader.state.get_job_state(worker.job), Some(expected));
    }
}
