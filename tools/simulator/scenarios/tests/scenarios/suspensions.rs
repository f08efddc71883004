//! Suspensions that meet a restart, a drain or another suspension.

use std::time::Duration;

use tuplelog_protocol::control::{AgentChange, ControlRequest, JobChange, SuspensionRequester};
use tuplelog_protocol::group::GroupSpec;
use tuplelog_protocol::ids::{AgentId, ShardId};
use tuplelog_protocol::job::{Assignment, JobSpec, JobState};
use tuplelog_protocol::join::MemberList;
use tuplelog_scenarios::{Client, Cluster};
use tuplelog_session::Call;

use crate::jobs::*;
use crate::resumes::{suspend_worker, wait_for_seconds};
use crate::support::*;

const SUSPEND: JobChange = JobChange::Suspend {
    timeout: Duration::from_secs(600),
    requester: SuspensionRequester::Operator,
};

fn start_job<const N: usize>() -> (Cluster, [Client; N], Vec<Assignment>) {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, JobSpec { max_failure_count: 5, ..build_job_spec(N as u32) });
    let workers = start_workers(&mut cluster);
    let assignments = poll_agent(&mut cluster, AGENT, N as u32);
    (cluster, workers, assignments)
}

fn stop_worker(cluster: &mut Cluster, worker: Client, assignment: &Assignment) {
    suspend_worker(cluster, worker, "final");
    report_exit(cluster, assignment, 0);
}

#[test]
fn suspension_waits_for_a_worker_that_is_restarting() {
    let (mut cluster, [first, second], assignments) = start_job();
    cluster.crash_client(second);
    report_kill(&mut cluster, &assignments[1]);
    change_job(&mut cluster, SUSPEND);

    stop_worker(&mut cluster, first, &assignments[0]);
    wait_for_seconds(&mut cluster, 10, 2);

    assert_eq!(get_job(&mut cluster).state, JobState::Suspending);
    let assignment = poll_agent(&mut cluster, AGENT, 2).remove(0);
    let second = open_worker(&mut cluster, &assignment);
    stop_worker(&mut cluster, second, &assignment);
    assert_eq!(get_job(&mut cluster).state, JobState::Suspended);
}

#[test]
fn suspension_waits_for_a_process_that_is_first_opened_during_it() {
    let mut cluster = Cluster::default();
    submit_job(&mut cluster, build_job_spec(2));
    poll_agent(&mut cluster, AGENT, 2);
    let assignments = poll_agent(&mut cluster, AGENT, 2);
    let first = open_worker(&mut cluster, &assignments[0]);
    change_job(&mut cluster, SUSPEND);

    open_worker(&mut cluster, &assignments[1]);
    stop_worker(&mut cluster, first, &assignments[0]);

    assert_eq!(get_job(&mut cluster).state, JobState::Suspending);
}

#[test]
fn suspension_does_not_wait_for_a_process_that_gets_no_slot() {
    let (mut cluster, [worker], _) = start_job();
    cluster.crash_client(worker);
    poll_agent(&mut cluster, AgentId(2), 0);
    let request = ControlRequest::ChangeAgent { agent: AgentId(2), change: AgentChange::Drain };
    cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
    for _ in 0..30 {
        cluster.advance_time(Duration::from_secs(1));
        cluster.send_heartbeat();
        poll_agent(&mut cluster, AgentId(2), 0);
    }
    assert_eq!(get_job(&mut cluster).pending_count, 1);

    change_job(&mut cluster, SUSPEND);
    cluster.advance_time(Duration::from_secs(3));

    assert_eq!(get_job(&mut cluster).state, JobState::Suspended);
}

/// It is expected to fail; see journal/bugs/late-drain-undoes-activation.md.
#[test]
#[should_panic(expected = "the agent drains again")]
fn late_copy_of_a_drain_does_not_undo_the_activation() {
    let mut cluster = Cluster::default();
    poll_agent(&mut cluster, AGENT, 1);
    let [drain, activation] = [AgentChange::Drain, AgentChange::Activate]
        .map(|change| ControlRequest::ChangeAgent { agent: AGENT, change });

    for request in [drain.clone(), activation, drain] {
        cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
    }

    submit_job(&mut cluster, build_job_spec(1));
    assert_eq!(poll_agent(&mut cluster, AGENT, 1).len(), 1, "the agent drains again");
}

#[test]
fn worker_that_has_called_suspend_is_not_started_again_by_a_drain_or_a_restart() {
    for is_drain in [true, false] {
        let (mut cluster, [first, _], assignments) = start_job();
        change_job(&mut cluster, SUSPEND);
        suspend_worker(&mut cluster, first, "final");
        let Assignment { process, epoch, .. } = assignments[0];
        poll_agent(&mut cluster, AgentId(2), 2);

        let request = match is_drain {
            true => ControlRequest::ChangeAgent { agent: AGENT, change: AgentChange::Drain },
            false => ControlRequest::RestartProcess { process, epoch },
        };
        cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
        wait_for_seconds(&mut cluster, 1, 2);

        let current = [AGENT, AgentId(2)].map(|agent| poll_agent(&mut cluster, agent, 2)).concat();
        assert!(
            current
                .iter()
                .all(|assignment| assignment.process != process || assignment.epoch == epoch),
            "{current:?}"
        );
    }
}

#[test]
fn stopped_worker_is_started_once_more_if_a_member_of_its_group_is_blocked() {
    for has_group in [true, false] {
        let (mut cluster, workers @ [first, second], assignments) = start_job();
        for (rank, worker) in (0..).zip(workers).filter(|_| has_group) {
            let names = ["worker-0", "worker-1"].map(String::from);
            let (name, members) = ("pair".into(), MemberList::new(&names, rank as usize, 0));
            cluster.start_call(
                worker,
                Call::JoinGroup(GroupSpec { name, rank, size: 2 }, Some(members)),
            );
        }
        for worker in workers {
            cluster.poll_output(worker);
            cluster.run_call(worker, Call::IsSuspendRequested).unwrap();
        }
        cluster.start_call(first, make_take(item_template()));
        change_job(&mut cluster, SUSPEND);

        stop_worker(&mut cluster, second, &assignments[1]);
        wait_for_seconds(&mut cluster, 10, 2);

        let restarted = poll_agent(&mut cluster, AGENT, 2)
            .into_iter()
            .find(|own| own.process == assignments[1].process);
        assert_eq!(restarted.is_some(), has_group);
        let Some(assignment) = restarted else { continue };
        let second = open_worker(&mut cluster, &assignment);
        stop_worker(&mut cluster, second, &assignment);
        wait_for_seconds(&mut cluster, 10, 2);
        assert_eq!(poll_agent(&mut cluster, AGENT, 2).len(), 1);
    }
}

#[test]
fn second_suspension_lowers_the_timeout_of_the_first() {
    let (mut cluster, [worker], _) = start_job();
    cluster.start_call(worker, make_take(item_template()));
    cluster.crash_client(worker);
    change_job(&mut cluster, SUSPEND);
    wait_for_seconds(&mut cluster, 30, 1);

    suspend_job(&mut cluster, Duration::from_secs(20));

    wait_for_seconds(&mut cluster, 19, 1);
    assert_eq!(get_job(&mut cluster).state, JobState::Suspending);
    wait_for_seconds(&mut cluster, 2, 1);
    assert_eq!(get_job(&mut cluster).state, JobState::Suspended);
}
