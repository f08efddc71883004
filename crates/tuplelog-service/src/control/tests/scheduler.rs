use tuplelog_protocol::cluster::WorkerActivity;
use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::control::{AgentChange, JobChange, RecoveryProgress};
use tuplelog_protocol::ids::{ProcessId, Sequence};
use tuplelog_protocol::inspect::{JobSummary, ProcessFilter, ProcessState};
use tuplelog_protocol::job::{Elasticity, ExitCause, ExitReport, FailurePolicy, JobState};
use tuplelog_protocol::{codec, limits};

use super::*;

const CRASH: ExitCause = ExitCause::Code(1);
const SUCCESS: ExitCause = ExitCause::Code(0);

fn build_machine_fault() -> ExitCause {
    ExitCause::MachineFault("stale file handle".into())
}

/// Returns a job with a limit of 3 failures, on agents that have 8 slots and 1 spare slot each.
fn start_job(agent_count: u64, process_count: u32) -> Harness {
    let mut harness = Harness::start(1);
    (0..agent_count).for_each(|agent| harness.start_agent(agent));
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(process_count) });
    harness
}

impl Harness {
    fn register_agent(&mut self, agent: AgentDescriptor) {
        self.live_holders.insert(LeaseHolder::Agent(agent.id));
        self.call_control(ControlRequest::PollAssignments { agent, known_version: None });
    }

    fn get_job(&self) -> JobSummary {
        self.leader.state.list_jobs().remove(0)
    }

    fn count_assignments(&self) -> Vec<usize> {
        self.leader.state.agents().values().map(|agent| agent.count_processes()).collect()
    }

    fn list_workers(&self) -> Vec<(u64, Assignment)> {
        let agents = self.leader.state.agents().keys();
        agents
            .flat_map(|id| self.list_assignments(id.0).into_iter().map(|row| (id.0, row)))
            .collect()
    }

    fn list_quarantined_agents(&mut self) -> Vec<u64> {
        let agents = self.get_status().agents.into_iter();
        agents
            .filter(|row| row.quarantine_reason.is_some())
            .map(|row| row.descriptor.id.0)
            .collect()
    }

    fn exit_worker(&mut self, assignment: &Assignment, cause: ExitCause) {
        let Assignment { process, epoch, .. } = *assignment;
        let report = ExitReport { process, epoch, cause, output_tail: "last line".into() };
        self.report_exit(report);
    }

    /// Opens the next incarnation of the first assigned process, which reports `frontier`.
    fn recover_worker(&mut self, frontier: Option<u64>) -> Assignment {
        let (_, worker) = self.list_workers().remove(0);
        self.call_control(build_stream_open(worker.get_id(), 0, worker.epoch.0));
        if let Some(frontier) = frontier.map(Sequence) {
            let (process, incarnation) = (worker.process, worker.incarnation.next());
            let progress = RecoveryProgress::Replaying {
                frontier,
                replay_bytes: 0,
                restore_point: Default::default(),
                restored: None,
            };
            self.call(ControlRequest::ReportRecovery { process, incarnation, progress }).unwrap();
        }
        worker
    }

    /// Ends workers with the cause that `choose_exit` has for their agent, until it has none for any
    /// worker. Returns the agent of each exit.
    fn run_workers(&mut self, choose_exit: impl Fn(u64) -> Option<ExitCause>) -> Vec<u64> {
        let mut agents = Vec::new();
        for _ in 0..1000 {
            let exit_count = agents.len();
            for (agent, worker) in self.list_workers() {
                if let Some(cause) = choose_exit(agent) {
                    self.exit_worker(&worker, cause);
                    agents.push(agent);
                }
            }
            if agents.len() == exit_count {
                return agents;
            }
        }
        panic!("workers are restarted without end");
    }
}

#[test]
fn job_spreads_over_racks_and_then_agents() {
    let mut harness = Harness::start(1);
    for id in 0..6 {
        harness.register_agent(AgentDescriptor {
            rack: format!("rack-{}", id / 3),
            ..build_agent(id)
        });
    }
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(2) });
    assert_eq!(harness.count_assignments(), [1, 0, 0, 1, 0, 0]);
    let spec = JobSpec { space: "other".into(), ..build_job(10) };
    harness.call_control(ControlRequest::SubmitJob { token: 2, spec });
    assert_eq!(harness.count_assignments(), [2; 6]);
}

#[test]
fn list_of_an_agent_has_each_context_once_and_fits_a_frame() {
    let mut harness = Harness::start(1);
    harness.register_agent(AgentDescriptor { slot_count: 1000, ..build_agent(0) });
    let environment = vec![("LARGE".into(), "x".repeat(250 << 10))];
    let context = SubmitterContext { environment, ..SubmitterContext::default() };
    for (token, count) in (1..).zip([500].into_iter().chain([1; 140])) {
        let (space, context) = (format!("space-{token}"), context.clone());
        let spec = JobSpec { space, context, ..build_job(count) };
        harness.call_control(ControlRequest::SubmitJob { token, spec });
    }

    let state = &harness.leader.state;
    let list = state.build_assignment_list(&state.agents()[&AgentId(0)]);

    assert!(list.contexts.len() > 90 && list.assignments.len() == list.contexts.len() + 499);
    assert!(codec::measure_encoded_length(&list) < limits::MAX_FRAME_BYTES);
}

#[test]
fn only_displaced_processes_use_spare_slots() {
    let mut harness = start_job(2, 17);
    assert_eq!((harness.count_assignments(), harness.get_job().pending_count), (vec![8, 8], 1));
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness.run_for_seconds(11.0);
    assert_eq!((harness.count_assignments(), harness.get_job().pending_count), (vec![7, 9], 1));
    harness.register_agent(AgentDescriptor { slot_count: 7, ..build_agent(2) });
    assert_eq!((harness.count_assignments(), harness.get_job().pending_count), (vec![0, 9, 8], 0));
}

#[test]
fn new_leader_assigns_what_its_predecessor_left_waiting() {
    let mut harness = Harness::start(1);
    harness.start_agent(0);
    let submission = ControlCommand::SubmitJob { token: 1, spec: build_job(2) };
    harness.leader.state.execute(submission, std::time::Duration::ZERO);
    harness.change_leader();
    harness.run_for_seconds(0.1);
    assert_eq!(harness.count_assignments(), [2]);
}

#[test]
fn failures_before_open_fail_job_and_keep_output() {
    let mut harness = start_job(1, 1);
    assert_eq!(harness.run_workers(|_| Some(CRASH)).len(), 3);
    assert_eq!(harness.get_job().state, JobState::Failed);
    let processes = harness.leader.state.list_processes(&ProcessFilter::Unfinished, ProcessId(0));
    let summary = processes.unwrap().remove(0);
    assert_eq!(summary.state, ProcessState::Failed);
    assert_eq!(summary.last_failure, Some((CRASH, "last line".into())));

    let change = JobChange::Resume;
    harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision: 0, change });
    assert_eq!(harness.run_workers(|_| Some(CRASH)).len(), 3);
}

/// Ends a worker with `cause` at each of `sequences`, and returns how many failures the job took.
fn count_failures_until_job_fails(
    agent_count: u64,
    cause: ExitCause,
    sequences: &[u64],
) -> Option<usize> {
    let mut harness = start_job(agent_count, 1);
    let mut worker = harness.recover_worker(None);
    for (index, &sequence) in sequences.iter().enumerate() {
        harness.exit_worker(&worker, cause.clone());
        while harness.list_workers().first().is_some_and(|(_, next)| next.epoch > worker.epoch) {
            worker = harness.recover_worker(Some(sequence));
        }
        if harness.get_job().state == JobState::Failed {
            return Some(index + 1);
        }
    }
    None
}

#[test]
fn only_failures_at_one_sequence_number_add_up() {
    assert_eq!(count_failures_until_job_fails(1, CRASH, &[7, 7, 7, 7]), Some(3));
    assert_eq!(count_failures_until_job_fails(1, CRASH, &[7, 7, 8, 8, 9, 9, 10]), None);
    assert_eq!(count_failures_until_job_fails(1, CRASH, &[7, 7, 8, 8, 8]), Some(5));
    assert_eq!(count_failures_until_job_fails(1, SUCCESS, &[7; 9]), Some(3));
    assert_eq!(count_failures_until_job_fails(40, CRASH, &[7; 20]), Some(9));
}

#[test]
fn external_kills_count_far_less_than_crashes() {
    for cause in [ExitCause::Signal(9), ExitCause::Code(143), ExitCause::Unknown] {
        assert_eq!(count_failures_until_job_fails(1, cause.clone(), &[7; 200]), Some(150));
        assert_eq!(count_failures_until_job_fails(40, cause, &[7; 200]), Some(150));
    }
    assert_eq!(count_failures_until_job_fails(1, ExitCause::Signal(11), &[7; 200]), Some(3));
}

#[test]
fn failures_without_recovery_reports_also_fail_job() {
    let mut harness = start_job(1, 1);
    for _ in 0..4 {
        let worker = harness.recover_worker(None);
        harness.exit_worker(&worker, CRASH);
    }
    assert_eq!(harness.get_job().state, JobState::Failed);
}

#[test]
fn job_finishes_although_half_of_its_agents_are_broken() {
    for cause in [CRASH, build_machine_fault(), ExitCause::Signal(9)] {
        let (mut harness, mut spec) = (Harness::start(1), build_job(1000));
        spec.groups[0].stream_count = 0;
        (0..40).for_each(|agent| harness.start_agent(agent));
        harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
        for _ in 0..200 {
            let workers = harness.list_workers().into_iter().filter(|(agent, _)| agent % 2 == 0);
            workers.for_each(|(_, worker)| harness.exit_worker(&worker, cause.clone()));
        }
        assert_eq!(harness.get_job().state, JobState::Running, "{cause}");
        harness.run_workers(|agent| Some(if agent % 2 == 0 { cause.clone() } else { SUCCESS }));
        assert_eq!(harness.get_job().state, JobState::Finished, "{cause}");
        assert!(harness.list_quarantined_agents().into_iter().eq((0..40).step_by(2)));
    }
}

#[test]
fn broken_program_fails_job_after_few_starts_and_leaves_no_quarantine() {
    for cause in [CRASH, build_machine_fault()] {
        for (agent_count, process_count, max_start_count) in
            [(2, 1, 4), (40, 1, 9), (2, 1000, 16 * 8), (40, 1000, 320 * 12)]
        {
            let mut harness = start_job(agent_count, process_count);
            let start_count = harness.run_workers(|_| Some(cause.clone())).len();
            assert!(start_count <= max_start_count, "{start_count} starts on {agent_count} agents");
            assert_eq!(harness.get_job().state, JobState::Failed);
            assert_eq!(harness.list_quarantined_agents(), []);
        }
    }
}

#[test]
fn member_is_retired_after_it_has_failed_on_other_agents_and_leaves_no_quarantine() {
    let (mut harness, mut spec) = (Harness::start(1), build_job(2));
    (0..4).for_each(|agent| harness.start_agent(agent));
    spec.groups[0].elasticity =
        Some(Elasticity { min_count: 1, on_failure: FailurePolicy::Retire });
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    let mut agents = BTreeSet::new();

    while let Some((agent, worker)) =
        harness.list_workers().into_iter().find(|(_, worker)| worker.rank == 1)
    {
        harness.call_control(build_stream_open(worker.get_id(), 0, worker.epoch.0));
        let (process, incarnation) = (worker.process, worker.incarnation.next());
        let progress = RecoveryProgress::Replaying {
            frontier: Sequence(0),
            replay_bytes: 0,
            restore_point: Sequence(0),
            restored: None,
        };
        harness.call(ControlRequest::ReportRecovery { process, incarnation, progress }).unwrap();
        harness.exit_worker(&worker, CRASH);
        agents.insert(agent);
    }

    let job = harness.get_job();
    assert_eq!(
        (job.state, job.ensembles[0].retired_count, agents.len()),
        (JobState::Running, 1, 4)
    );
    assert_eq!(harness.list_quarantined_agents(), []);
}

#[test]
fn failed_job_that_is_resumed_at_once_leaves_no_quarantine() {
    let mut harness = start_job(3, 4);
    harness.run_workers(|_| Some(CRASH));
    let JobSummary { id: job, revision, .. } = harness.get_job();

    let change = JobChange::Resume;
    harness.call_control(ControlRequest::ChangeJob { job, revision, change });

    assert_eq!(harness.list_quarantined_agents(), []);
}

#[test]
fn retry_leaves_broken_rack() {
    let mut harness = Harness::start(1);
    for id in 0..30 {
        let rack = format!("rack-{}", id / 29);
        harness.register_agent(AgentDescriptor { rack, ..build_agent(id) });
    }
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(2) });
    assert_eq!(harness.run_workers(|agent| (agent < 29).then_some(CRASH)), [0, 0]);
    assert_eq!(harness.list_assignments(29).len(), 2);
}

#[test]
fn fault_of_every_machine_does_not_fail_job_that_has_run() {
    for agent_count in [1, 3] {
        let mut harness = start_job(agent_count, 1);
        let worker = harness.recover_worker(None);
        harness.exit_worker(&worker, CRASH);
        for _ in 0..200 {
            harness.exit_worker(&harness.list_workers()[0].1, build_machine_fault());
        }
        harness.recover_worker(Some(7));
        assert_eq!(harness.get_job().state, JobState::Running);
    }
}

#[test]
fn penalty_ranks_an_agent_last_and_keeps_no_process_from_its_slots() {
    let mut harness = Harness::start_with_network(5, 9, 72);
    harness.break_links(0, 0..3);
    harness.run_for_seconds(20.0);
    assert_eq!(harness.count_assignments(), [0, 9, 9, 9, 9, 9, 9, 9, 9]);
    harness.heal_network();
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    harness.run_for_seconds(10.6);
    assert_eq!((harness.count_assignments()[0], harness.list_quarantined_agents()), (9, vec![0]));
    harness.run_for_seconds(300.0);
    assert_eq!(harness.list_quarantined_agents(), []);
}

#[test]
fn failing_process_without_a_free_slot_fails_its_job_once_the_others_are_blocked() {
    let mut harness = Harness::start(1);
    for id in 0..2 {
        harness.register_agent(AgentDescriptor {
            slot_count: 1,
            spare_slot_count: 0,
            ..build_agent(id)
        });
    }
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(2) });
    let survivor = harness.list_assignments(1).remove(0);
    let opened = harness.open_process(&survivor.name, Some(survivor.epoch));
    for (blocked_seconds, expected_state) in [(9, JobState::Running), (10, JobState::Suspending)] {
        let (location, time_since_call, time_usage) = Default::default();
        let time_in_call = Duration::from_secs(blocked_seconds);
        let activity = Some(WorkerActivity {
            location,
            time_since_call,
            time_in_call,
            time_without_progress: Duration::ZERO,
            is_stoppable: false,
            time_usage,
            progress: None,
        });
        let renewals = vec![(LeaseHolder::Process(opened.process, opened.incarnation), activity)];
        let heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone());
        harness.call_control(ControlRequest::ServerHeartbeat(ServerHeartbeat {
            renewals,
            ..heartbeat
        }));
        for _ in 0..20 {
            harness
                .list_assignments(0)
                .iter()
                .for_each(|worker| harness.exit_worker(worker, CRASH));
        }
        assert_eq!(harness.get_job().state, expected_state);
    }
}

#[test]
fn job_does_not_fail_on_its_only_usable_agent_while_another_may_return() {
    for (absence_seconds, expected_state) in [(100.0, JobState::Running), (125.0, JobState::Failed)]
    {
        let mut harness = start_job(2, 1);
        harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
        harness.run_for_seconds(absence_seconds);
        for _ in 0..20 {
            harness
                .list_assignments(0)
                .iter()
                .for_each(|worker| harness.exit_worker(worker, CRASH));
        }
        harness.start_agent(1);
        harness.run_workers(|agent| (agent == 0).then_some(CRASH));
        assert_eq!(harness.get_job().state, expected_state);
    }
}

#[test]
fn resumed_job_that_fails_on_its_new_agents_does_not_wait_for_the_old_ones() {
    let mut harness = start_job(1, 1);
    harness.recover_worker(Some(1));
    harness.live_holders.clear();
    harness.run_for_seconds(25.0);
    (1..3).for_each(|agent| harness.start_agent(agent));
    harness.run_for_seconds(12.0);
    harness.stop_and_resume_job();
    harness.recover_worker(None);
    assert!(harness.leader.state.is_job_barrier_closed(harness.get_job().id));
    for _ in 0..20 {
        harness.list_workers().iter().for_each(|(_, worker)| harness.exit_worker(worker, CRASH));
    }
    harness.run_for_seconds(3.0);
    assert_eq!(harness.get_job().state, JobState::Failed);
}

#[test]
fn draining_agent_keeps_the_processes_that_have_no_other_slot() {
    let mut harness = start_job(2, 12);
    harness
        .call(ControlRequest::ChangeAgent { agent: AgentId(0), change: AgentChange::Drain })
        .unwrap();
    harness.run_for_seconds(1.0);
    assert_eq!(harness.count_assignments(), [3, 9]);
    assert!(harness.list_assignments(0).iter().all(|row| row.epoch == AssignmentEpoch(1)));
    harness.start_agent(2);
    harness.run_for_seconds(1.0);
    assert_eq!(harness.count_assignments(), [0, 9, 3]);
}

#[test]
fn successor_waits_for_the_worker_of_a_dead_agent_until_its_shim_is_silent_or_for_one_lease() {
    for (is_drain, is_killed) in [(true, true), (false, true), (false, false)] {
        let mut harness = start_job(2, 1);
        let (agent, Assignment { process, epoch, .. }) = harness.list_workers().remove(0);
        harness.live_holders.remove(&LeaseHolder::Agent(AgentId(agent)));
        let run_with_shim = |harness: &mut Harness, seconds: u32| {
            for _ in 0..seconds * 5 {
                harness.send_heartbeats(vec![LeaseHolder::Shim(process, epoch)]);
                harness.run_for_seconds(0.2);
            }
        };
        let has_successor =
            |harness: &Harness| harness.list_workers().iter().any(|(_, row)| row.epoch > epoch);
        run_with_shim(&mut harness, 12);

        if is_drain {
            let (agent, change) = (AgentId(agent), AgentChange::Drain);
            harness.call(ControlRequest::ChangeAgent { agent, change }).unwrap();
        } else {
            harness.stop_and_resume_job();
        }
        run_with_shim(&mut harness, if is_drain { 60 } else { 8 });
        assert!(!has_successor(&harness));

        match is_killed {
            true => harness.run_for_seconds(1.4),
            false => run_with_shim(&mut harness, 3),
        }
        assert!(has_successor(&harness), "is_drain: {is_drain}, is_killed: {is_killed}");
    }
}

#[test]
fn process_leaves_a_blamed_agent_even_for_one_on_which_it_has_failed() {
    let mut harness = Harness::start_with_network(3, 2, 1);
    let (first_agent, worker) = harness.list_workers().remove(0);
    harness.exit_worker(&worker, build_machine_fault());
    let (second_agent, _) = harness.list_workers()[0];
    assert_ne!(second_agent, first_agent);
    harness.break_links(second_agent, 0..3);
    harness.run_for_seconds(11.0);
    assert_eq!(harness.list_workers()[0].0, first_agent);
}

#[test]
fn agent_that_cannot_reach_the_leader_loses_only_the_worker_whose_exit_it_cannot_report() {
    let mut harness = Harness::start_with_network(3, 1, 2);
    let Assignment { process, epoch, incarnation, .. } = harness.recover_worker(None);
    harness.call(ControlRequest::Finish { process, incarnation: incarnation.next() }).unwrap();
    let survivor = harness.list_assignments(0).remove(1);
    let opened = harness.open_process(&survivor.name, Some(survivor.epoch));
    let shim = LeaseHolder::Shim(process, epoch);
    harness.live_holders.extend([shim, LeaseHolder::Process(opened.process, opened.incarnation)]);
    harness.start_agent(1);
    let workers = harness.list_assignments(0);
    harness.break_links(0, 0..2);
    harness.run_for_seconds(24.0);
    assert_eq!(harness.list_assignments(0), workers);

    harness.live_holders.remove(&shim);
    harness.run_for_seconds(14.0);

    assert_eq!(harness.list_assignments(0), workers[1..]);
    assert_eq!(harness.list_assignments(1)[0].process, process);
    assert_eq!(harness.get_job().finished_count, 0);
    assert!(harness.get_status().agents[0].is_up);
}

#[test]
fn failing_process_tries_an_agent_whose_links_are_only_suspected() {
    let mut harness = Harness::start_with_network(6, 8, 1);
    let (first_agent, _) = harness.list_workers().remove(0);
    let other_agent = (first_agent + 1) % 8;
    for agent in (0..8).filter(|agent| ![first_agent, other_agent].contains(agent)) {
        let (agent, change) = (AgentId(agent), AgentChange::Drain);
        harness.call(ControlRequest::ChangeAgent { agent, change }).unwrap();
    }
    harness.delay_links(other_agent);
    harness.run_for_seconds(1.5);
    assert!(harness.service.health.is_agent_suspected(AgentId(other_agent)));

    for _ in 0..2 {
        let (_, assignment) = harness.list_workers().remove(0);
        harness.exit_worker(&assignment, CRASH);
    }

    assert_eq!(harness.list_workers()[0].0, other_agent);
}

#[test]
fn one_broken_machine_does_not_fail_a_process_that_was_killed_on_the_others() {
    let mut harness = start_job(3, 1);
    let mut visited_agents = std::collections::BTreeSet::new();
    let broken_agent = loop {
        let worker = harness.recover_worker(Some(0));
        let agent = harness.list_workers()[0].0;
        if visited_agents.insert(agent) && visited_agents.len() == 3 {
            break agent;
        }
        harness.exit_worker(&worker, ExitCause::Signal(9));
    };
    harness.run_for_seconds(31.0);
    while let [(agent, worker)] = &harness.list_workers()[..]
        && *agent == broken_agent
    {
        harness.exit_worker(worker, CRASH);
    }
    assert_eq!((harness.get_job().state, harness.list_workers().len()), (JobState::Running, 1));
}

#[test]
fn progress_timeout_fails_silent_worker_only_while_its_agent_is_heard() {
    let mut harness = Harness::start(1);
    (0..2).for_each(|agent| harness.start_agent(agent));
    let spec = JobSpec { progress_timeout: Some(Duration::from_secs(5)), ..build_job(2) };
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    let [hung, lost] = [0, 1].map(|agent| harness.list_assignments(agent)[0].process);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    harness.run_for_seconds(12.0);
    let have_failed = [hung, lost].map(|id| harness.leader.state.get_failure_history(id).is_some());
    assert_eq!((have_failed, harness.count_assignments()), ([true, false], vec![2, 0]));
}

#[test]
fn progress_timeout_fails_a_worker_that_reports_its_hang_although_its_agent_is_dead() {
    let mut harness = Harness::start(1);
    (0..2).for_each(|agent| harness.start_agent(agent));
    let spec = JobSpec { progress_timeout: Some(Duration::from_secs(5)), ..build_job(1) };
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    let Assignment { process, name, epoch, .. } = harness.list_assignments(0).remove(0);
    let holder =
        LeaseHolder::Process(process, harness.open_process(&name, Some(epoch)).incarnation);
    harness.live_holders.insert(holder);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness.run_for_seconds(15.0);
    let activity = WorkerActivity {
        location: Default::default(),
        time_since_call: Duration::from_secs(5),
        time_in_call: Duration::ZERO,
        time_without_progress: Duration::ZERO,
        is_stoppable: false,
        time_usage: Default::default(),
        progress: None,
    };
    let heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone());
    let renewals = vec![(holder, Some(activity))];
    harness
        .call_control(ControlRequest::ServerHeartbeat(ServerHeartbeat { renewals, ..heartbeat }));
    harness.run_for_seconds(12.0);
    assert_eq!(harness.count_assignments(), [0, 1]);
}

#[test]
fn drained_process_regains_its_spare_slot_after_a_suspension() {
    let mut harness = start_job(2, 9);
    let change = AgentChange::Drain;
    harness.call(ControlRequest::ChangeAgent { agent: AgentId(0), change }).unwrap();
    harness.run_for_seconds(1.0);
    assert_eq!(harness.count_assignments(), [0, 9]);
    let suspension = JobChange::Suspend {
        timeout: Duration::ZERO,
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    for (change, expected_counts) in [(suspension, [0, 0]), (JobChange::Resume, [0, 9])] {
        let revision = harness.get_job().revision;
        harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision, change });
        harness.run_for_seconds(1.0);
        assert_eq!(harness.count_assignments(), expected_counts);
    }
}
