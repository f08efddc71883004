//! The placement, the exits and the leases of gangs, and reserved resources.

use tuplelog_protocol::gang::{
    GangEndpoint, GangEvent, GangPhase, GangReport, Resources, WorkerShape,
};
use tuplelog_protocol::job::{AgentDescriptor, Elasticity, ExitCause, FailurePolicy, JobState};

use super::holders::{build_header, build_report};
use super::*;

const GANG: ProcessId = ProcessId(1);

fn build_shape(machine_count: u32, slots_per_machine: u32) -> WorkerShape {
    WorkerShape { machine_count, slots_per_machine, ..WorkerShape::default() }
}

impl Harness {
    /// Starts agents with 8 slots and 2 GPUs, whose ids count from 0 through the racks of `rack_sizes`.
    fn start_racks(rack_sizes: &[u64]) -> Self {
        let mut harness = Self::start(3);
        let racks =
            rack_sizes.iter().enumerate().flat_map(|(index, &size)| (0..size).map(move |_| index));
        for (id, rack) in (0..).zip(racks) {
            let resources = Resources { gpu_count: 2, ..Resources::default() };
            let agent =
                AgentDescriptor { rack: format!("rack-{rack}"), resources, ..build_agent(id) };
            harness.call_control(ControlRequest::PollAssignments { agent, known_version: None });
            harness.live_holders.insert(LeaseHolder::Agent(AgentId(id)));
        }
        harness
    }

    /// Submits a job in a space of its own, with a group for each count and shape.
    fn submit_shapes(&mut self, token: u64, groups: &[(u32, WorkerShape)]) {
        let mut spec = JobSpec { space: format!("space-{token}"), ..build_job(1) };
        let template = spec.groups.remove(0);
        spec.groups.extend(groups.iter().enumerate().map(|(index, &(count, shape))| {
            ProcessGroup { name: format!("group{index}"), count, shape, ..template.clone() }
        }));
        self.call_control(ControlRequest::SubmitJob { token, spec });
        self.leader.state.assert_invariants();
    }

    fn list_machines(&self, id: u64) -> Vec<u64> {
        self.leader.state.list_agents(ProcessId(id)).into_iter().map(|agent| agent.0).collect()
    }

    fn get_gang_assignment(&self, agent: u64) -> Assignment {
        self.list_assignments(agent).into_iter().find(|row| row.process == GANG).unwrap()
    }

    fn get_phase(&self, agent: u64) -> GangPhase {
        self.get_gang_assignment(agent).gang.unwrap().phase
    }

    fn report_gang_event(&mut self, agent: u64, event: GangEvent) {
        let assignment = self.get_gang_assignment(agent);
        let placement_token = assignment.placement_token;
        let credentials = ExitCredentials { placement_token, agent_epoch: Default::default() };
        let (assignment, agent) = (assignment.get_id(), AgentId(agent));
        let report = GangReport { assignment, agent, credentials, event };
        self.call_control(ControlRequest::ReportGangMachine(report));
        self.leader.state.assert_invariants();
    }

    fn report_machine_exit(&mut self, agent: u64, cause: ExitCause) {
        self.report_gang_event(agent, GangEvent::Exited(cause, String::new()));
    }

    /// Starts the shims of [`GANG`], and opens its stream.
    fn run_gang(&mut self) -> AssignmentId {
        let machines = self.list_machines(GANG.0);
        for &agent in &machines {
            assert_eq!(self.get_phase(machines[0]), GangPhase::Forming);
            let (host, address) = (format!("host-{agent}"), ([127, 0, 0, 1], 1).into());
            self.report_gang_event(
                agent,
                GangEvent::Listening(GangEndpoint { host, address, token: 1 }),
            );
        }
        let assignment = self.get_gang_assignment(machines[0]).get_id();
        self.call_control(build_stream_open(assignment, 0, assignment.epoch.0));
        assignment
    }

    fn get_first_job(&self) -> tuplelog_protocol::inspect::JobSummary {
        self.leader.state.list_jobs().remove(0)
    }
}

fn start_gang(rack_sizes: &[u64]) -> (Harness, AssignmentId) {
    let mut harness = Harness::start_racks(rack_sizes);
    harness.submit_shapes(1, &[(1, build_shape(3, 8))]);
    assert_eq!(harness.list_machines(1), [0, 1, 2]);
    let assignment = harness.run_gang();
    (harness, assignment)
}

#[test]
fn gangs_use_the_fewest_racks_and_are_placed_whole_or_not_at_all() {
    let mut harness = Harness::start_racks(&[2, 3, 1, 4]);

    harness.submit_shapes(1, &[(4, build_shape(3, 8))]);

    let expected: [&[u64]; 4] = [&[6, 7, 8], &[2, 3, 4], &[0, 1, 5], &[]];
    assert_eq!([1, 2, 3, 4].map(|id| harness.list_machines(id)), expected);
    assert!(harness.get_first_job().shortage.unwrap().ends_with("that much free is 1"));
}

#[test]
fn single_workers_leave_whole_machines_to_the_gangs_of_their_job() {
    let mut harness = Harness::start_racks(&[4]);
    harness.submit_shapes(1, &[(8, WorkerShape::default()), (1, build_shape(3, 8))]);
    assert_eq!(harness.get_first_job().pending_count, 0);
}

#[test]
fn waiting_gang_reserves_freed_slots_against_younger_jobs_unless_it_can_never_fit() {
    // The only agent that a gang of two does not reserve has six free slots.
    for (machine_count, expected) in [(2, 14), (4, 0)] {
        let mut harness = Harness::start_racks(&[3]);
        harness.submit_shapes(1, &[(2, build_shape(1, 2))]);
        harness.submit_shapes(2, &[(1, build_shape(machine_count, 8))]);

        harness.submit_shapes(3, &[(20, WorkerShape::default())]);

        assert_eq!(harness.leader.state.list_jobs()[2].pending_count, expected);
    }
}

#[test]
fn worker_that_lacks_gpus_does_not_block_smaller_ones_of_its_job() {
    let mut harness = Harness::start_racks(&[2]);
    let resources = Resources { gpu_count: 1, ..Resources::default() };

    harness.submit_shapes(
        1,
        &[(5, WorkerShape { resources, ..WorkerShape::default() }), (1, WorkerShape::default())],
    );

    assert_eq!([5, 6].map(|id| harness.list_machines(id).len()), [0, 1]);
    let gpus = harness.list_assignments(1).into_iter().flat_map(|row| row.devices.gpus);
    assert_eq!(Vec::from_iter(gpus), [0, 1]);
}

#[test]
fn gang_succeeds_only_when_every_machine_has_ended_without_a_failure() {
    for (last_cause, expected) in
        [(ExitCause::EndedWithGang, JobState::Finished), (ExitCause::Unknown, JobState::Running)]
    {
        let (mut harness, assignment) = start_gang(&[3]);
        harness
            .call(ControlRequest::Finish { process: GANG, incarnation: Incarnation(1) })
            .unwrap();
        harness.report_machine_exit(0, ExitCause::Code(0));
        harness.report_machine_exit(1, ExitCause::EndedWithGang);
        assert_eq!(harness.get_phase(2), GangPhase::Finishing);

        harness.report_machine_exit(2, last_cause);

        assert_eq!(harness.get_first_job().state, expected);
        assert_eq!(harness.leader.state.get_assigned_agent(GANG, assignment.epoch), None);
    }
}

#[test]
fn lost_machine_is_replaced_at_its_index_and_the_exit_of_the_launcher_is_no_failure() {
    let (mut harness, _) = start_gang(&[4, 2]);
    // The renewals of a stream come from another machine.
    harness.live_holders.insert(LeaseHolder::Process(GANG, Incarnation(1)));
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    harness.report_machine_exit(0, ExitCause::Code(255));
    harness.report_machine_exit(2, ExitCause::EndedWithGang);

    harness.run_for_seconds(10.5);

    assert_eq!(harness.list_machines(1), [0, 3, 2]);
    assert!(harness.leader.state.get_failure_history(GANG).is_none());
}

#[test]
fn only_the_shim_on_the_machine_of_a_dead_agent_keeps_its_running_gang() {
    for (shim_agent, has_exit, expected) in [(1, false, 1), (0, false, 3), (1, true, 3)] {
        let (mut harness, AssignmentId { process, epoch }) = start_gang(&[4]);
        harness.live_holders.insert(LeaseHolder::Process(GANG, Incarnation(1)));
        harness.live_holders.insert(LeaseHolder::GangShim(process, epoch, AgentId(shim_agent)));
        harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
        if has_exit {
            harness.report_machine_exit(0, ExitCause::Code(1));
        }

        harness.run_for_seconds(30.0);

        assert_eq!(harness.list_machines(1), [0, expected, 2]);
    }
}

#[test]
fn gang_without_a_replacement_continues_when_its_machine_returns() {
    let (mut harness, assignment) = start_gang(&[3]);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(2)));
    harness.run_for_seconds(30.0);
    let ControlResponse::Jobs(jobs) = harness.call_control(ControlRequest::ListJobs(None)) else {
        panic!("expected `Jobs`")
    };
    assert!(jobs[0].shortage.as_ref().unwrap().contains("usable agents of that size is 2"));

    harness.live_holders.insert(LeaseHolder::Agent(AgentId(2)));
    harness.run_for_seconds(30.0);

    assert_eq!(harness.get_gang_assignment(2).get_id(), assignment);
}

#[test]
fn drain_replaces_only_the_drained_machine() {
    let (mut harness, _) = start_gang(&[4]);
    let change = tuplelog_protocol::control::AgentChange::Drain;
    harness.call(ControlRequest::ChangeAgent { agent: AgentId(2), change }).unwrap();
    // The worker does not renew, so it cannot learn of a handover.
    harness.run_for_seconds(6.0);
    assert_eq!(harness.list_machines(1), [0, 1, 3]);
}

#[test]
fn crashing_gang_tries_other_machines_and_then_fails_its_job() {
    for agent_count in [3, 4, 7] {
        let mut harness = Harness::start_racks(&[agent_count]);
        harness.submit_shapes(1, &[(1, build_shape(3, 8))]);
        let mut tried_agents = BTreeSet::new();
        for start_count in 0.. {
            assert!(start_count < 30, "the gang restarts for ever on {agent_count} agents");
            let machines = harness.list_machines(1);
            if harness.get_first_job().state != JobState::Running {
                break;
            }
            tried_agents.extend(machines.iter().copied());
            harness.report_machine_exit(machines[0], ExitCause::Code(1));
            machines[1..]
                .iter()
                .for_each(|&id| harness.report_machine_exit(id, ExitCause::EndedWithGang));
        }
        assert_eq!(harness.get_first_job().state, JobState::Failed);
        assert_eq!(tried_agents.len() as u64, agent_count);
    }
}

#[test]
fn member_leaves_any_broken_machine_with_one_idle_agent_and_is_retired_only_for_its_own_failure() {
    for machine_count in [2, 3, 12] {
        // The agent after the idle one stands for a failure of the program.
        for broken_agent in (0..machine_count).chain([machine_count + 1]) {
            let mut harness = Harness::start_racks(&[machine_count + 1]);
            let mut spec = build_job(2);
            spec.groups[0].stream_count = 2;
            spec.groups[0].shape = build_shape(machine_count as u32, 8);
            spec.groups[0].elasticity =
                Some(Elasticity { min_count: 1, on_failure: FailurePolicy::Retire });
            harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
            let is_program_broken = broken_agent > machine_count;
            for start_count in 0.. {
                assert!(start_count < 60, "a gang of {machine_count} restarts for ever");
                let machines = harness.list_machines(GANG.0);
                if machines.is_empty() || !(is_program_broken || machines.contains(&broken_agent)) {
                    break;
                }
                harness.run_gang();
                harness.report_machine_exit(machines[0], ExitCause::Code(1));
                for &agent in &machines[1..] {
                    harness.report_machine_exit(agent, ExitCause::EndedWithGang);
                }
            }
            let job = harness.get_first_job();
            assert_eq!(
                (job.state, job.ensembles[0].retired_count),
                (JobState::Running, u32::from(is_program_broken)),
                "agent {broken_agent} of {machine_count}"
            );
        }
    }
}

#[test]
fn each_machine_gets_holders_outside_all_racks_of_the_gang_for_its_own_streams() {
    let mut harness = Harness::start_racks(&[2, 1, 1, 1]);
    let mut spec = build_job(1);
    (spec.groups[0].shape, spec.groups[0].stream_count) = (build_shape(3, 8), 3);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    assert_eq!(harness.list_machines(1), [0, 1, 2]);
    harness.run_gang();
    (0..5).for_each(|agent| drop(harness.send_report(build_report(agent))));
    let mut report_stream = |agent: u64| {
        let stream = ProcessId(agent + 1);
        let mut report = build_report(agent);
        (report.copies, report.local_processes) = (vec![build_header(stream, 1)], vec![stream]);
        harness.send_report(report).unwrap()
    };
    (0..3).for_each(|agent| drop(report_stream(agent)));

    let plan = report_stream(2);

    assert_eq!(Vec::from_iter(plan.processes.iter().map(|(stream, _)| stream.0)), [1, 3]);
    let holders = plan.processes[1].1.holders.iter().map(|holder| holder.agent.0);
    assert_eq!((BTreeSet::from_iter(holders), plan.obsolete_copies), ([3, 4].into(), vec![]));
}
