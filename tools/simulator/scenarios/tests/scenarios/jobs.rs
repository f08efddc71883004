//! What operators and agents ask of the control shard, for the scenarios that have a job.

use std::time::Duration;

use tuplelog_protocol::control::{ControlRequest, ControlResponse, JobChange, SuspensionRequester};
use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::inspect::JobSummary;
use tuplelog_protocol::job::{
    AgentDescriptor, Assignment, ExitCause, ExitCredentials, ExitReport, JobSpec, Launch,
    ProcessGroup,
};
use tuplelog_scenarios::{Client, Cluster, SPACE_NAME};
use tuplelog_session::Event;

/// The agent of [`start_workers`].
pub const AGENT: AgentId = AgentId(1);

/// Registers an agent with one slot and one spare slot, or renews its lease.
pub fn list_assignments(cluster: &mut Cluster, id: AgentId) -> Vec<Assignment> {
    poll_agent(cluster, id, 1)
}

pub fn poll_agent(cluster: &mut Cluster, id: AgentId, slot_count: u32) -> Vec<Assignment> {
    let (name, rack) = (format!("agent-{id}"), format!("rack-{id}"));
    let agent = AgentDescriptor {
        id,
        name,
        rack,
        slot_count,
        spare_slot_count: 1,
        epoch: Default::default(),
        resources: Default::default(),
    };
    match cluster
        .send_control_request(ControlRequest::PollAssignments { agent, known_version: None })
    {
        ControlResponse::Assignments(list) => list.assignments,
        response => panic!("expected assignments, got {response:?}"),
    }
}

/// Returns a job of the processes `worker-0` and so on, which fails at the first crash.
pub fn build_job_spec(count: u32) -> JobSpec {
    let launch = Launch { command: vec!["model".into()], ..Launch::default() };
    JobSpec::new(SPACE_NAME, vec![ProcessGroup::new("worker", count, launch)], 1)
}

pub fn submit_job(cluster: &mut Cluster, spec: JobSpec) {
    cluster.send_control_request(ControlRequest::SubmitJob { token: 1, spec });
}

pub fn get_job(cluster: &mut Cluster) -> JobSummary {
    match cluster.send_control_request(ControlRequest::ListJobs(None)) {
        ControlResponse::Jobs(mut jobs) => jobs.remove(0),
        response => panic!("expected jobs, got {response:?}"),
    }
}

pub fn change_job(cluster: &mut Cluster, change: JobChange) {
    let JobSummary { id: job, revision, .. } = get_job(cluster);
    cluster.send_control_request(ControlRequest::ChangeJob { job, revision, change });
}

pub fn suspend_job(cluster: &mut Cluster, timeout: Duration) {
    change_job(cluster, JobChange::Suspend { timeout, requester: SuspensionRequester::Operator });
}

/// Suspends the job without waiting for checkpoints, and kills `workers`.
pub fn stop_job(cluster: &mut Cluster, workers: &[Client]) {
    workers.iter().for_each(|&worker| cluster.crash_client(worker));
    suspend_job(cluster, Duration::ZERO);
    cluster.advance_time(Duration::from_millis(200));
}

pub fn open_worker(cluster: &mut Cluster, assignment: &Assignment) -> Client {
    let worker = cluster.start_open_with(&assignment.name, |options| {
        options.assignment = Some(assignment.get_id());
    });
    assert!(matches!(cluster.poll_event(worker), Some(Event::Opened { .. })));
    worker
}

/// Gives [`AGENT`] `N` slots, and opens the processes that it gets.
pub fn start_workers<const N: usize>(cluster: &mut Cluster) -> [Client; N] {
    poll_agent(cluster, AGENT, N as u32);
    let assignments = poll_agent(cluster, AGENT, N as u32);
    std::array::from_fn(|index| open_worker(cluster, &assignments[index]))
}

pub fn report_exit(cluster: &mut Cluster, assignment: &Assignment, code: i32) {
    report_exit_cause(cluster, assignment, ExitCause::Code(code));
}

pub fn report_kill(cluster: &mut Cluster, assignment: &Assignment) {
    report_exit_cause(cluster, assignment, ExitCause::Signal(9));
}

fn report_exit_cause(cluster: &mut Cluster, assignment: &Assignment, cause: ExitCause) {
    let (process, epoch, output_tail) = (assignment.process, assignment.epoch, String::new());
    let history = ExitCredentials {
        placement_token: assignment.placement_token,
        agent_epoch: Default::default(),
    };
    cluster.send_control_request(ControlRequest::ReportExit(
        ExitReport { process, epoch, cause, output_tail },
        history,
    ));
}
