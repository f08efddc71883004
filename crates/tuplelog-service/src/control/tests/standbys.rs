use tuplelog_protocol::control::Promotion;
use tuplelog_protocol::heartbeat::LivenessReport;
use tuplelog_protocol::ids::Sequence;
use tuplelog_protocol::job::{ExitCause, StandbyMode};

use super::*;

fn build_promotion(standby: AssignmentId) -> ControlRequest {
    let (incarnation, position) = (Incarnation(2), Sequence(0));
    ControlRequest::Promote(Promotion { standby, incarnation, token: 2, position })
}

/// Returns a cluster whose agents each run `process_count` open processes of a job with standbys.
fn start_job(agent_count: u64, process_count: u32) -> Harness {
    start_job_with(agent_count, build_job(process_count * agent_count as u32))
}

fn start_job_with(agent_count: u64, spec: JobSpec) -> Harness {
    start_job_in_mode(agent_count, StandbyMode::Hot, spec)
}

fn start_job_in_mode(agent_count: u64, standby_mode: StandbyMode, spec: JobSpec) -> Harness {
    let mut harness = Harness::start(3);
    (0..agent_count).for_each(|agent| harness.start_agent(agent));
    let spec = JobSpec { standby_mode, ..spec };
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    for agent in 0..agent_count {
        for assignment in harness.list_assignments(agent) {
            harness.open_process(&assignment.name, Some(assignment.epoch));
        }
        harness.reconnect_machine(agent);
    }
    harness.run_with_reports(2.0);
    harness
}

impl Harness {
    fn list_senders(&self, agent: u64) -> Vec<LeaseHolder> {
        let workers = self.list_assignments(agent).into_iter();
        let workers =
            workers.map(|worker| LeaseHolder::Process(worker.process, worker.incarnation));
        workers.chain([LeaseHolder::Agent(AgentId(agent))]).collect()
    }

    fn disconnect_machine(&mut self, agent: u64) {
        self.list_senders(agent).iter().for_each(|sender| _ = self.live_holders.remove(sender));
    }

    fn reconnect_machine(&mut self, agent: u64) {
        self.live_holders.extend(self.list_senders(agent));
    }

    fn report_liveness(&mut self, senders: Vec<LeaseHolder>, age: Duration) {
        let senders = senders.into_iter().map(|sender| (sender, age)).collect();
        self.call(ControlRequest::ReportLiveness(LivenessReport(senders))).unwrap();
    }

    /// The live senders are reported with an age of 900 ms, so one that stops is silent at the next tick.
    fn run_with_reports(&mut self, seconds: f64) {
        for _ in 0..(seconds * 10.0).round() as u64 {
            let now = self.leader.now;
            let heard_at = now - Duration::from_millis(900);
            self.heard_at.extend(self.live_holders.iter().map(|&sender| (sender, heard_at)));
            self.heard_at.retain(|_, time| now - *time < 2 * self.settings.lease);
            let ages = self.heard_at.iter().map(|(&sender, &time)| (sender, now - time));
            self.call(ControlRequest::ReportLiveness(LivenessReport(ages.collect()))).unwrap();
            self.run_for_seconds(0.1);
        }
    }

    /// Returns each standby with the number of its agent.
    fn list_standbys(&self) -> Vec<(u64, Assignment)> {
        let agents = self.leader.state.agents().keys();
        let all = agents.flat_map(|id| std::iter::repeat(id.0).zip(self.list_assignments(id.0)));
        all.filter(|(_, assignment)| assignment.standby_mode.is_some()).collect()
    }
}

#[test]
fn new_leader_gives_a_lost_rack_standbys_within_300_ms() {
    let mut harness = start_job(800, 8);
    (0..800).step_by(20).for_each(|agent| harness.disconnect_machine(agent));

    harness.change_leader();
    harness.run_with_reports(0.3);

    let standbys = harness.list_standbys();
    assert_eq!(standbys.len(), 320);
    assert!(standbys.iter().all(|(agent, _)| agent % 20 != 0));
    harness.change_leader();
    harness.run_with_reports(1.0);
    assert_eq!(harness.list_standbys(), standbys);
}

#[test]
fn machine_gets_no_standby_while_any_server_hears_any_part_of_it() {
    let mut harness = start_job(3, 2);
    harness.disconnect_machine(0);
    let shims = harness
        .list_assignments(0)
        .into_iter()
        .map(|row| LeaseHolder::Shim(row.process, row.epoch));
    for sender in shims.chain([LeaseHolder::Agent(AgentId(0))]) {
        harness.heard_at.insert(sender, harness.leader.now);
        harness.run_with_reports(0.8);
        assert_eq!(harness.list_standbys(), []);
    }
    harness.run_with_reports(0.3);
    assert_eq!(harness.list_standbys().len(), 2);
}

#[test]
fn delayed_report_causes_no_suspicion() {
    let mut harness = start_job(3, 2);
    let senders = Vec::from_iter(harness.live_holders.iter().copied());
    harness.report_liveness(senders.clone(), Duration::ZERO);
    harness.run_for_seconds(0.2);
    // An older report, in which the machine was nearly silent, and one that omits it.
    harness.report_liveness(senders, Duration::from_millis(900));
    harness.run_for_seconds(0.1);
    harness.disconnect_machine(0);
    harness.report_liveness(harness.live_holders.iter().copied().collect(), Duration::ZERO);
    harness.run_for_seconds(0.5);
    assert_eq!(harness.list_standbys(), []);
}

#[test]
fn machine_whose_homes_have_failed_gets_no_standby_on_the_word_of_a_former_home() {
    let mut harness = start_job(3, 2);
    let [first, others @ ..] = [0, 1, 2].map(|agent| LeaseHolder::Agent(AgentId(agent)));
    for tick_count in 0..50 {
        harness.report_liveness(others.into(), Duration::ZERO);
        harness.report_liveness(vec![first], Duration::from_millis(5000 + 100 * tick_count));
        harness.run_for_seconds(0.1);
        assert_eq!(harness.list_standbys(), []);
    }
}

#[test]
fn machines_get_no_standby_during_or_after_a_mass_silence() {
    let mut harness = start_job(5, 1);
    (0..3).for_each(|agent| harness.disconnect_machine(agent));
    for agent in 0..3 {
        harness.run_with_reports(2.0);
        assert_eq!(harness.list_standbys(), []);
        harness.reconnect_machine(agent);
    }
}

#[test]
fn machine_that_stays_silent_after_a_mass_silence_gets_a_standby() {
    let mut harness = start_job(3, 1);
    (0..2).for_each(|agent| harness.disconnect_machine(agent));
    harness.run_with_reports(1.5);
    harness.reconnect_machine(1);

    harness.run_with_reports(4.5);
    assert_eq!(harness.list_standbys(), []);
    harness.run_with_reports(1.5);

    assert_eq!(harness.list_standbys().len(), 1);
}

#[test]
fn standby_ends_when_the_original_is_heard_and_a_flapping_machine_backs_off() {
    let mut harness = start_job(3, 1);
    let count_ticks_until_standby = |harness: &mut Harness| {
        harness.disconnect_machine(0);
        let tick_count = (0..50).position(|_| {
            harness.run_with_reports(0.1);
            !harness.list_standbys().is_empty()
        });
        harness.reconnect_machine(0);
        harness.send_heartbeats(harness.list_senders(0));
        harness.run_with_reports(0.1);
        assert_eq!(harness.list_standbys(), []);
        harness.run_with_reports(2.0);
        tick_count.unwrap()
    };
    assert_eq!([(); 4].map(|()| count_ticks_until_standby(&mut harness)), [0, 5, 10, 20]);
    harness.run_with_reports(305.0);
    assert_eq!(count_ticks_until_standby(&mut harness), 0);
    assert_eq!(harness.list_assignments(0)[0].epoch, AssignmentEpoch(1));
}

#[test]
fn original_is_heard_for_the_heartbeat_timeout_from_the_arrival_of_an_old_renewal() {
    let mut harness = start_job(3, 1);
    harness.disconnect_machine(0);
    harness.run_with_reports(1.5);
    let process = harness.list_standbys()[0].1.process;
    let heartbeat = ServerHeartbeat {
        renewals: vec![(LeaseHolder::Process(process, Incarnation(1)), None)],
        ..harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone())
    };
    let contents = (heartbeat, None, vec![Duration::from_millis(500)]);
    harness.call_control(ControlRequest::ServerHeartbeatWithAges(contents.into()));
    harness.run_with_reports(0.7);
    assert_eq!(harness.list_standbys().len(), 1);

    harness.report_liveness(vec![LeaseHolder::Agent(AgentId(0))], Duration::ZERO);
    harness.run_with_reports(0.1);

    assert_eq!(harness.list_standbys(), []);
}

#[test]
fn standby_outlasts_the_lease_until_it_exceeds_the_progress_timeout() {
    for progress_timeout in [None, Some(Duration::from_secs(90))] {
        let mut harness = start_job_with(3, JobSpec { progress_timeout, ..build_job(3) });
        harness.disconnect_machine(0);
        harness.run_with_reports(0.1);
        let standbys = harness.list_standbys();
        let process = standbys[0].1.process;

        harness.run_with_reports(85.0);
        assert_eq!((harness.list_assignments(0).len(), harness.list_standbys()), (1, standbys));
        harness.run_with_reports(10.0);
        assert_eq!(harness.list_standbys().is_empty(), progress_timeout.is_some());
        assert_eq!(harness.list_assignments(0).is_empty(), progress_timeout.is_some());
        assert!(harness.leader.state.get_failure_history(process).is_none());
    }
}

#[test]
fn standby_avoids_and_leaves_a_machine_that_misses_servers() {
    let mut harness = start_job(5, 1);
    harness.has_network = true;
    harness.disconnect_machine(0);
    harness.run_with_reports(1.5);
    let (first_host, _) = harness.list_standbys()[0];
    harness.break_links(first_host, 1..3);
    harness.run_with_reports(6.0);
    let [(second_host, _)] = harness.list_standbys()[..] else { panic!("expected one standby") };
    assert_ne!(second_host, first_host);
}

#[test]
fn promoted_standby_that_is_cut_off_moves_despite_a_progress_timeout() {
    let progress_timeout = Some(Duration::from_secs(600));
    let mut harness = start_job_with(3, JobSpec { progress_timeout, ..build_job(3) });
    harness.has_network = true;
    harness.disconnect_machine(0);
    harness.run_with_reports(2.0);
    let (host, assignment) = harness.list_standbys().remove(0);
    let (process, incarnation) = (assignment.process, Incarnation(2));
    let holder = LeaseHolder::Process(process, incarnation);
    report_activity(&mut harness, holder, build_activity(0));
    harness.call_control(build_promotion(assignment.get_id()));
    report_activity(&mut harness, holder, build_activity(0));

    harness.break_links(host, 1..3);
    harness.stall_workers(host, 60);
    harness.run_with_reports(20.0);

    assert_eq!(harness.leader.state.get_assigned_agent(process, assignment.epoch), None);
}

#[test]
fn standby_is_replaced_if_its_machine_is_lost_but_not_if_it_exits() {
    let mut harness = start_job(5, 1);
    harness.disconnect_machine(0);
    harness.run_with_reports(0.1);
    let (first_agent, Assignment { process, .. }) = harness.list_standbys()[0];
    let find_standby = |harness: &Harness| {
        harness.list_standbys().into_iter().find(|(_, standby)| standby.process == process)
    };

    harness.disconnect_machine(first_agent);
    harness.run_with_reports(0.2);
    let (second_agent, Assignment { epoch, .. }) = find_standby(&harness).unwrap();
    assert_ne!(second_agent, first_agent);

    let report = ExitReport { process, epoch, cause: ExitCause::Code(1), output_tail: "".into() };
    harness.report_exit(report);
    harness.run_with_reports(5.0);
    assert_eq!((find_standby(&harness), harness.list_assignments(0).len()), (None, 1));
    harness.run_with_reports(5.0);
    assert_eq!(harness.list_assignments(0), []);
}

#[test]
fn worker_that_opens_before_its_machine_is_reported_again_gets_no_standby() {
    let mut harness = start_job(3, 1);
    harness.disconnect_machine(0);
    harness.run_with_reports(0.1);
    let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);

    let report = ExitReport { process, epoch, cause: ExitCause::Code(1), output_tail: "".into() };
    harness.report_exit(report);
    harness.call_control(build_stream_open(harness.list_assignments(0)[0].get_id(), 0, 2));

    harness.run_with_reports(0.9);
    assert_eq!(harness.list_standbys(), []);
    harness.run_with_reports(1.0);
    assert_eq!(harness.list_standbys().len(), 1);
}

#[test]
fn standby_is_promoted_only_while_the_leader_knows_its_original_to_be_silent() {
    let mut harness = start_job(3, 1);
    harness.disconnect_machine(0);
    harness.run_with_reports(1.5);
    let standby = harness.list_standbys()[0].1.get_id();
    let request = build_promotion(standby);
    let refusal = Err(Refusal::Busy(BusyCause::OriginalAlive));

    harness.change_leader();
    assert_eq!(harness.call(request.clone()), refusal);
    harness.run_with_reports(0.5);
    harness.send_heartbeats(vec![LeaseHolder::Process(standby.process, Incarnation(1))]);
    harness.run_with_reports(1.8);
    assert_eq!(harness.call(request.clone()), refusal);
    harness.run_with_reports(0.1);
    for _ in 0..2 {
        assert!(matches!(harness.call_control(request.clone()), ControlResponse::Opened(_)));
    }
}

#[test]
fn standby_is_not_promoted_while_another_worker_of_the_machine_renews() {
    let mut harness = start_job(3, 2);
    let senders = harness.list_senders(0);
    harness.disconnect_machine(0);
    harness.run_with_reports(1.5);
    for (_, standby) in harness.list_standbys() {
        harness.send_heartbeats(vec![senders[0]]);
        let result = harness.call(build_promotion(standby.get_id()));
        assert_eq!(result, Err(Refusal::Busy(BusyCause::OriginalAlive)));
    }
}

#[test]
fn standby_is_not_promoted_while_a_deposed_leader_may_receive_the_heartbeats() {
    for has_returned in [false, true] {
        let mut harness = start_job(3, 1);
        harness.disconnect_machine(0);
        harness.run_with_reports(1.5);
        let standby = harness.list_standbys()[0].1.get_id();
        harness.change_leader();
        harness.run_with_reports(1.3);
        let origin = harness.send(build_promotion(standby));
        harness.run_with_reports(0.1);
        assert!(!harness.is_answered(origin) && harness.list_standbys().len() == 1);
        if has_returned {
            harness.report_liveness(vec![LeaseHolder::Agent(AgentId(0))], Duration::ZERO);
        }
        harness.run_with_reports(0.1);
        let refusal = harness.leader.replies[&origin].clone().err();
        assert_eq!(refusal, has_returned.then_some(Refusal::Busy(BusyCause::OriginalAlive)));
    }
}

#[test]
fn closed_worker_of_a_dead_agent_gets_no_standby_while_its_shim_renews() {
    let mut harness = start_job(3, 1);
    let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);
    harness.disconnect_machine(0);
    harness.live_holders.insert(LeaseHolder::Shim(process, epoch));
    harness.run_with_reports(3.0);
    assert_eq!(harness.list_standbys(), [], "a standby has started");
}

/// Returns a cluster in which the agent of a worker with a standby has just returned, that standby, and the
/// report that the worker has died.
fn reboot_machine() -> (Harness, AssignmentId, ControlRequest) {
    reboot_machine_of(start_job(3, 1))
}

fn reboot_machine_of(mut harness: Harness) -> (Harness, AssignmentId, ControlRequest) {
    let Assignment { process, epoch, placement_token, .. } = harness.list_assignments(0).remove(0);
    harness.disconnect_machine(0);
    harness.run_with_reports(20.0);
    let standby = harness.list_standbys()[0].1.get_id();
    harness.start_agent(0);
    harness.run_with_reports(0.5);
    let report = ExitReport { process, epoch, cause: ExitCause::Unknown, output_tail: "".into() };
    let history = ExitCredentials { placement_token, agent_epoch: Default::default() };
    (harness, standby, ControlRequest::ReportExit(report, history))
}

#[test]
fn standby_outlasts_the_return_of_a_machine_without_its_worker() {
    let (mut harness, standby, report) = reboot_machine();
    let promotion = build_promotion(standby);
    assert_eq!(harness.call(promotion.clone()), Err(Refusal::Busy(BusyCause::OriginalAlive)));
    for _ in 0..2 {
        harness.change_leader();
        harness.run_with_reports(0.5);
        assert_eq!(harness.call(report.clone()), Err(Refusal::Busy(BusyCause::StandbyReplaying)));
        harness.run_with_reports(20.0);
    }
    assert!(matches!(harness.call_control(promotion), ControlResponse::Opened(_)));
    assert_eq!(harness.call_control(report), ControlResponse::Restart(None));
    assert_eq!(harness.leader.state.get_process(standby.process).unwrap().epoch(), standby.epoch);
}

#[test]
fn deferred_exit_restarts_the_worker_in_place_if_its_standby_exits() {
    let (mut harness, AssignmentId { process, epoch }, report) = reboot_machine();
    harness.call(report.clone()).unwrap_err();
    let cause = ExitCause::Code(1);
    harness.report_exit(ExitReport { process, epoch, cause, output_tail: "".into() });
    assert!(matches!(harness.call_control(report), ControlResponse::Restart(Some(_))));
}

/// A paused worker on a machine that is heard stays unless its job has a progress timeout, and so does a standby.
#[test]
fn deferred_exit_restarts_the_worker_in_place_if_its_standby_hangs_or_loses_its_machine() {
    for progress_timeout in [None, Some(Duration::from_secs(30))] {
        let harness = start_job_with(3, JobSpec { progress_timeout, ..build_job(3) });
        let (mut harness, _, report) = reboot_machine_of(harness);
        harness.call(report.clone()).unwrap_err();
        if progress_timeout.is_none() {
            harness.disconnect_machine(harness.list_standbys()[0].0);
        }
        harness.run_with_reports(12.0);
        assert!(matches!(harness.call_control(report), ControlResponse::Restart(Some(_))));
    }
}

#[test]
fn standby_ends_if_the_returned_agent_reports_no_exit() {
    let (mut harness, ..) = reboot_machine();
    harness.run_with_reports(2.0);
    assert_eq!(harness.list_standbys(), []);
}

impl Harness {
    fn is_assigned(&self, (agent, standby): &(u64, Assignment)) -> bool {
        self.leader.state.get_assigned_agent(standby.process, standby.epoch)
            == Some(AgentId(*agent))
    }
}

#[test]
fn waiting_standbys_of_a_rack_replace_their_originals_only_when_the_lease_has_expired() {
    for (mode, start_seconds) in [(StandbyMode::Cold, 2.0), (StandbyMode::Warm, 0.3)] {
        let mut harness = start_job_in_mode(800, mode, build_job(6400));
        (0..800).step_by(20).for_each(|agent| harness.disconnect_machine(agent));
        harness.run_with_reports(start_seconds - 0.3);
        assert_eq!(harness.list_standbys(), []);
        harness.run_with_reports(0.9);
        let standbys = harness.list_standbys();
        assert_eq!(standbys.len(), 320);
        assert!(standbys.iter().all(|(_, standby)| standby.standby_mode == Some(mode)));
        let refusal = harness.call(build_promotion(standbys[0].1.get_id()));
        assert!(matches!(refusal, Err(Refusal::Fenced { .. } | Refusal::Busy(_))), "{refusal:?}");

        for _ in 0..100 {
            harness.run_with_reports(0.1);
            let is_any_lost = harness.leader.state.agents().values().any(|agent| agent.is_lost);
            assert!(is_any_lost || !standbys.iter().any(|standby| harness.is_assigned(standby)));
        }

        assert!(standbys.iter().all(|standby| harness.is_assigned(standby)));
    }
}

#[test]
fn standby_is_no_hotter_than_its_streams_allow() {
    for (stream_count, expected) in
        [(0, StandbyMode::Cold), (1, StandbyMode::Warm), (2, StandbyMode::Warm)]
    {
        let mut harness = Harness::start(3);
        (0..3).for_each(|agent| harness.start_agent(agent));
        let mut spec = JobSpec { standby_mode: StandbyMode::Hot, ..build_job(3) };
        spec.groups[0].stream_count = stream_count;
        harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
        // The only stream stays unopened.
        if stream_count > 1 {
            let assignment = harness.list_assignments(0).remove(0);
            harness.open_process(&assignment.name, Some(assignment.epoch));
        }
        harness.run_with_reports(2.0);
        harness.disconnect_machine(0);
        harness.run_with_reports(4.0);
        assert_eq!(harness.list_standbys()[0].1.standby_mode, Some(expected));
    }
}

#[test]
fn expired_worker_does_not_wait_for_a_standby_whose_machine_is_lost_too() {
    let mut harness = start_job_in_mode(5, StandbyMode::Cold, build_job(1));
    harness.disconnect_machine(0);
    harness.run_with_reports(8.0);
    let (host, standby) = harness.list_standbys().remove(0);
    harness.disconnect_machine(host);
    harness.run_with_reports(3.0);
    let agent = harness.leader.state.get_process(standby.process).unwrap().agent();
    assert!(agent.is_some_and(|agent| ![0, host].contains(&agent.0)), "{agent:?}");
}

#[test]
fn drain_of_a_silent_machine_activates_its_standbys() {
    let mut harness = start_job_in_mode(3, StandbyMode::Warm, build_job(1));
    harness.disconnect_machine(0);
    harness.run_with_reports(1.0);
    let standby = harness.list_standbys().remove(0);
    let change = tuplelog_protocol::control::AgentChange::Drain;
    harness.call(ControlRequest::ChangeAgent { agent: AgentId(0), change }).unwrap();
    harness.run_with_reports(6.0);
    assert!(harness.is_assigned(&standby));
}

#[test]
fn rebooted_machine_yields_its_worker_only_to_a_standby_that_has_started_the_program() {
    for mode in [StandbyMode::Cold, StandbyMode::Warm] {
        let mut harness = start_job_in_mode(3, mode, build_job(1));
        let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);
        harness.disconnect_machine(0);
        harness.run_with_reports(4.0);
        let standby = harness.list_standbys().remove(0);
        harness.start_agent(0);
        harness.report_exit(ExitReport {
            process,
            epoch,
            cause: ExitCause::Unknown,
            output_tail: "".into(),
        });
        assert_eq!(harness.is_assigned(&standby), mode == StandbyMode::Warm);
        assert_eq!(harness.list_assignments(0).len(), usize::from(mode == StandbyMode::Cold));
    }
}

#[test]
fn declared_death_ends_only_the_lease_of_a_silent_execution_of_an_agent() {
    let mut harness = start_job_in_mode(3, StandbyMode::Cold, build_job(1));
    let epoch = build_agent(0).epoch;
    let declare_dead = |epoch| ControlRequest::DeclareDead(vec![(AgentId(0), epoch)]);
    harness.report_liveness(vec![LeaseHolder::Agent(AgentId(0))], Duration::ZERO);
    assert_eq!(harness.call(declare_dead(epoch)), Err(Refusal::Busy(BusyCause::OriginalAlive)));
    harness.disconnect_machine(0);
    harness.run_with_reports(1.1);
    let other_epoch = tuplelog_protocol::job::AgentEpoch { start_count: 7, ..epoch };
    assert!(matches!(harness.call(declare_dead(other_epoch)), Err(Refusal::Invalid(_))));
    assert_eq!(harness.list_assignments(0).len(), 1);

    harness.call(declare_dead(epoch)).unwrap();

    assert_eq!(harness.list_assignments(1).len() + harness.list_assignments(2).len(), 1);
    harness.run_with_reports(2.0);
    assert!(harness.leader.state.agents()[&AgentId(0)].is_lost);
    harness.report_liveness(vec![LeaseHolder::Agent(AgentId(0))], Duration::ZERO);
    harness.run_with_reports(0.3);
    assert!(!harness.leader.state.agents()[&AgentId(0)].is_lost);
}

#[test]
fn outdated_program_restarts_without_a_failure() {
    let mut harness = Harness::start(3);
    harness.start_agent(0);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(1) });
    let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);
    harness.report_exit(ExitReport {
        process,
        epoch,
        cause: ExitCause::ProgramOutdated,
        output_tail: "".into(),
    });
    assert_eq!(harness.list_assignments(0)[0].epoch, epoch.next());
    assert!(harness.leader.state.get_failure_history(process).is_none());
}

#[test]
fn machine_is_not_declared_dead_while_a_shim_is_heard() {
    let mut harness = start_job_in_mode(3, StandbyMode::Cold, build_job(1));
    let worker = harness.list_assignments(0).remove(0);
    let shim = LeaseHolder::Shim(worker.process, worker.epoch);
    let request = ControlRequest::DeclareDead(vec![(AgentId(0), build_agent(0).epoch)]);
    harness.disconnect_machine(0);
    harness.run_with_reports(1.1);

    harness.report_liveness(vec![shim], Duration::ZERO);

    assert_eq!(harness.call(request.clone()), Err(Refusal::Busy(BusyCause::OriginalAlive)));
    harness.run_with_reports(1.2);
    harness.call(request).unwrap();
    assert_eq!(harness.list_assignments(0), []);
}

/// Silences the agent 0, whose workers keep renewing.
fn cut_off_agent(mode: StandbyMode, process_count: u32) -> Harness {
    let mut harness = start_job_in_mode(3, mode, build_job(3 * process_count));
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness
}

#[test]
fn worker_that_renews_without_its_agent_keeps_no_standby() {
    for mode in [StandbyMode::Cold, StandbyMode::Warm, StandbyMode::Hot] {
        let mut harness = cut_off_agent(mode, 2);
        for _ in 0..2 {
            harness.run_with_reports(9.0);
            for _ in 0..30 {
                harness.run_with_reports(1.0);
                assert_eq!(harness.list_standbys(), [], "{mode:?}");
            }
            harness.change_leader();
        }
        assert_eq!(harness.list_assignments(0).len(), 2, "{mode:?}");
    }
}

#[test]
fn standby_is_promoted_beside_a_renewing_worker_once_its_original_has_no_lease() {
    for delay_seconds in [0.0, 3.0, 30.0] {
        let mut harness = cut_off_agent(StandbyMode::Hot, 2);
        harness.run_with_reports(delay_seconds);
        let [crashed, survivor, _] = harness.list_senders(0)[..] else { panic!("two workers") };
        let process = harness.list_assignments(0)[0].process;
        harness.live_holders.remove(&crashed);
        for (seconds, is_promoted) in [(7.5, false), (3.5, true)] {
            harness.run_with_reports(seconds);
            harness.send_heartbeats(vec![survivor]);
            let mut standbys = harness.list_standbys().into_iter().map(|(_, row)| row.get_id());
            let standby = standbys.find(|standby| standby.process == process).unwrap();
            assert_eq!(harness.call(build_promotion(standby)).is_ok(), is_promoted);
        }
    }
}
