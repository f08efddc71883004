//! The moves of workers at their checkpoints (R38).

use tuplelog_protocol::control::{AgentChange, RecoveryProgress};
use tuplelog_protocol::handover::HandoverOffer;
use tuplelog_protocol::handover::HandoverStep::{self, Pause, Prepare};
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::job::ExitCause;
use tuplelog_protocol::peer::CopyReport;

use super::holders::{build_header, build_report};
use super::*;

const FIRST: Incarnation = Incarnation(1);

/// Live workers on agent 0, which renew their leases.
struct Fixture {
    harness: Harness,
    workers: Vec<ProcessId>,
    /// What the workers report.
    time_in_call: Duration,
    /// Whether agent 1 reports that it has their checkpoints.
    has_copies: bool,
}

impl Fixture {
    fn start(mut harness: Harness, spec: JobSpec) -> Self {
        harness.start_agent(0);
        harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
        let assignments = harness.list_assignments(0);
        let workers = assignments.iter().map(|assignment| assignment.process).collect();
        let mut fixture = Self { harness, workers, time_in_call: Duration::ZERO, has_copies: true };
        assignments.iter().for_each(|assignment| fixture.open_worker(assignment));
        fixture.harness.start_agent(1);
        fixture.run_for_seconds(3);
        fixture
    }

    fn start_drain(worker_count: u32) -> Self {
        let mut fixture = Self::start(Harness::start(1), build_job(worker_count));
        fixture.change_agent(0, AgentChange::Drain);
        fixture
    }

    /// Starts one worker, whose machine is then blamed. The agents 1 to 4 are healthy.
    fn start_slow_machine(evacuates_slow_machines: bool) -> Self {
        let harness = Harness { has_network: true, ..Harness::start(3) };
        let mut fixture = Self::start(harness, JobSpec { evacuates_slow_machines, ..build_job(1) });
        (2..5).for_each(|agent| fixture.harness.start_agent(agent));
        fixture.harness.delay_links(0);
        fixture.run_for_seconds(10);
        assert!(fixture.harness.get_status().agents[0].is_blamed);
        fixture
    }

    fn open_worker(&mut self, assignment: &Assignment) {
        self.harness.call_control(build_stream_open(assignment.get_id(), 0, assignment.epoch.0));
        let (process, incarnation) = (assignment.process, assignment.incarnation.next());
        let progress = RecoveryProgress::Live;
        self.harness
            .call(ControlRequest::ReportRecovery { process, incarnation, progress })
            .unwrap();
    }

    fn change_agent(&mut self, agent: u64, change: AgentChange) {
        self.harness.call(ControlRequest::ChangeAgent { agent: AgentId(agent), change }).unwrap();
        self.run_for_seconds(1);
    }

    fn run_for_seconds(&mut self, seconds: u32) {
        for _ in 0..seconds {
            for &id in &self.workers {
                let incarnation = self.harness.leader.state.get_process(id).unwrap().incarnation();
                let activity =
                    WorkerActivity { time_in_call: self.time_in_call, ..build_activity(0) };
                report_activity(&mut self.harness, LeaseHolder::Process(id, incarnation), activity);
            }
            let copied = self.workers.iter().filter(|_| self.has_copies);
            let copies = copied.map(|&id| build_header(id, 2)).collect();
            self.harness.send_report(CopyReport { copies, ..build_report(1) });
            self.harness.run_for_seconds(1.0);
        }
    }

    fn list_steps(&mut self) -> Vec<HandoverStep> {
        let server = self.harness.live_servers[&StoreId(0)].clone();
        let request = ControlRequest::ServerHeartbeat(self.harness.build_heartbeat(server));
        let ControlResponse::Heartbeat(reply) = self.harness.call_control(request) else {
            panic!()
        };
        reply.handover_steps.into_values().collect()
    }

    fn send_offer(&mut self, index: usize, step: HandoverStep) -> Origin {
        let checkpoint = CheckpointId { incarnation: FIRST, counter: 2 };
        let offer = HandoverOffer { process: self.workers[index], step, checkpoint };
        let origin = self.harness.send(ControlRequest::OfferHandover(offer));
        self.run_for_seconds(1);
        origin
    }

    #[track_caller]
    fn assert_answer(&self, origin: Origin, expected: Option<HandoverStep>) {
        let expected = Ok(ControlResponse::Handover(expected).into());
        assert_eq!(self.harness.leader.replies.get(&origin), Some(&expected));
    }

    fn count_remaining_workers(&self) -> usize {
        self.harness.list_assignments(0).len()
    }
}

#[test]
fn worker_moves_once_it_has_paused_and_a_holder_is_known_and_counts_no_failure() {
    let mut fixture = Fixture::start_drain(1);
    fixture.has_copies = false;
    fixture.run_for_seconds(10);
    assert_eq!(fixture.list_steps(), [Pause]);
    let offer = fixture.send_offer(0, Pause);
    assert_eq!(fixture.count_remaining_workers(), 1);

    fixture.has_copies = true;
    fixture.run_for_seconds(1);

    assert_eq!((fixture.count_remaining_workers(), fixture.list_steps()), (0, vec![]));
    assert!(!fixture.harness.is_answered(offer));
    assert!(fixture.harness.leader.state.get_failure_history(fixture.workers[0]).is_none());
}

#[test]
fn workers_of_a_job_pause_together_once_all_are_prepared() {
    let mut fixture = Fixture::start_drain(2);
    let first = fixture.send_offer(0, Prepare);
    assert_eq!(fixture.list_steps(), [Prepare; 2]);
    assert!(!fixture.harness.is_answered(first));

    let second = fixture.send_offer(1, Prepare);

    [first, second].into_iter().for_each(|offer| fixture.assert_answer(offer, Some(Pause)));
    for (index, expected_count) in [(1, 1), (0, 0)] {
        fixture.send_offer(index, Pause);
        assert_eq!(fixture.count_remaining_workers(), expected_count);
    }
}

#[test]
fn worker_that_saves_no_checkpoint_moves_after_the_timeout_and_releases_the_others() {
    let mut fixture = Fixture::start_drain(2);
    let offer = fixture.send_offer(0, Prepare);
    fixture.run_for_seconds(27);
    assert_eq!(fixture.count_remaining_workers(), 2);

    fixture.run_for_seconds(2);

    assert_eq!(fixture.harness.list_assignments(1)[0].process, fixture.workers[1]);
    fixture.assert_answer(offer, Some(Pause));
    fixture.run_for_seconds(30);
    assert_eq!(fixture.count_remaining_workers(), 0);
}

#[test]
fn blocked_silent_and_restarted_workers_move_without_a_checkpoint() {
    let mut fixture = Fixture::start_drain(1);
    fixture.time_in_call = fixture.harness.settings.lease;
    fixture.run_for_seconds(1);
    assert_eq!(fixture.count_remaining_workers(), 0);

    let mut fixture = Fixture::start_drain(1);
    fixture.harness.run_for_seconds(5.0);
    assert_eq!(fixture.count_remaining_workers(), 0);

    let mut fixture = Fixture::start_drain(1);
    let Assignment { process, epoch, .. } = fixture.harness.list_assignments(0)[0];
    let (cause, output_tail) = (ExitCause::Signal(9), String::new());
    fixture.harness.report_exit(ExitReport { process, epoch, cause, output_tail });
    fixture.run_for_seconds(1);
    assert_eq!(fixture.count_remaining_workers(), 0);
}

#[test]
fn paused_worker_continues_if_the_drain_is_cancelled_or_its_slot_is_gone() {
    for (agent, change) in [(0, AgentChange::Activate), (1, AgentChange::Drain)] {
        let mut fixture = Fixture::start_drain(1);
        fixture.has_copies = false;
        fixture.run_for_seconds(1);
        let offer = fixture.send_offer(0, Pause);

        fixture.change_agent(agent, change);

        fixture.assert_answer(offer, None);
        fixture.run_for_seconds(100);
        assert_eq!((fixture.count_remaining_workers(), fixture.list_steps()), (1, vec![]));
        // The time without a slot does not count toward the timeout.
        fixture.change_agent(1, AgentChange::Activate);
        fixture.change_agent(0, AgentChange::Drain);
        assert_eq!((fixture.count_remaining_workers(), fixture.list_steps()), (1, vec![Pause]));
    }
}

#[test]
fn new_leader_starts_the_handover_again() {
    let mut fixture = Fixture::start_drain(1);
    fixture.harness.change_leader();

    let offer = fixture.send_offer(0, Pause);

    fixture.assert_answer(offer, None);
    assert_eq!((fixture.count_remaining_workers(), fixture.list_steps()), (1, vec![Pause]));
    fixture.send_offer(0, Pause);
    assert_eq!(fixture.count_remaining_workers(), 0);
}

#[test]
fn worker_leaves_a_slow_machine_only_with_the_option_and_only_at_a_checkpoint() {
    for (is_enabled, expected_steps) in [(false, vec![]), (true, vec![Pause])] {
        let mut fixture = Fixture::start_slow_machine(is_enabled);
        fixture.time_in_call = fixture.harness.settings.lease;
        fixture.run_for_seconds(100);
        assert_eq!((fixture.count_remaining_workers(), fixture.list_steps()), (1, expected_steps));

        fixture.send_offer(0, Pause);

        assert_eq!(fixture.count_remaining_workers(), usize::from(!is_enabled));
    }
}

#[test]
fn worker_leaves_no_second_slow_machine_within_an_hour() {
    let mut fixture = Fixture::start_slow_machine(true);
    fixture.send_offer(0, Pause);
    let successor = fixture.harness.list_assignments(1).remove(0);
    fixture.open_worker(&successor);
    fixture.harness.heal_network();
    fixture.harness.delay_links(1);

    fixture.run_for_seconds(3590);
    assert_eq!(fixture.list_steps(), []);

    fixture.run_for_seconds(20);
    assert_eq!(fixture.list_steps(), [Pause]);
}

#[test]
fn worker_does_not_leave_a_slow_machine_for_one_that_was_slow() {
    let mut fixture = Fixture::start_slow_machine(true);
    fixture.harness.delay_links(1);
    (2..5).for_each(|agent| fixture.change_agent(agent, AgentChange::Drain));
    fixture.run_for_seconds(10);
    fixture.harness.heal_network();
    fixture.harness.delay_links(0);
    fixture.run_for_seconds(20);
    assert_eq!(fixture.list_steps(), []);

    fixture.change_agent(1, AgentChange::Activate);

    assert_eq!(fixture.list_steps(), [Pause]);
}
