use tuplelog_protocol::control::JobChange;
use tuplelog_protocol::health::{LinkReport, Reporter};
use tuplelog_protocol::job::{AssignmentId, JobState};

use super::*;

/// Returns a cluster whose agents each run 8 open processes that renew their own leases.
pub(super) fn start_job(agent_count: u64) -> Harness {
    let mut harness = Harness::start(3);
    (0..agent_count).for_each(|agent| harness.start_agent(agent));
    let spec = build_job(8 * agent_count as u32);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec });
    for agent in 0..agent_count {
        for assignment in harness.list_assignments(agent) {
            let opened = harness.open_process(&assignment.name, Some(assignment.epoch));
            harness.live_holders.insert(LeaseHolder::Process(opened.process, opened.incarnation));
        }
    }
    harness.run_for_seconds(2.0);
    harness
}

fn kill_machine(harness: &mut Harness, agent: u64) {
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(agent)));
    for assignment in harness.list_assignments(agent) {
        harness.live_holders.remove(&LeaseHolder::Process(assignment.process, Incarnation(1)));
    }
}

fn count_moved_processes(harness: &Harness) -> usize {
    let state = &harness.leader.state;
    let processes = state.agents().values().flat_map(|agent| agent.processes());
    processes.filter(|&id| state.get_process(id).unwrap().epoch() > AssignmentEpoch(1)).count()
}

#[test]
fn eight_thousand_agents_survive_leader_change_and_only_dead_rack_moves() {
    let mut harness = start_job(8_000);
    harness.run_for_seconds(12.0);
    harness.leader.now += Duration::from_secs(15);
    harness.change_leader();
    harness.run_for_seconds(25.0);
    assert!(harness.leader.state.agents().values().all(|agent| !agent.is_lost));
    assert_eq!(count_moved_processes(&harness), 0);

    (0..8_000).step_by(20).for_each(|agent| kill_machine(&mut harness, agent));
    harness.run_for_seconds(7.9);
    assert_eq!(count_moved_processes(&harness), 0);
    harness.run_for_seconds(2.2);
    assert_eq!(count_moved_processes(&harness), 3_200);
    assert_eq!(harness.leader.state.list_jobs()[0].pending_count, 0);
}

#[test]
fn process_stays_while_it_or_its_agent_renews() {
    let mut harness = start_job(3);
    let [silent_worker, orphan] = [0, 1].map(|agent| harness.list_assignments(agent)[0].process);
    harness.live_holders.remove(&LeaseHolder::Process(silent_worker, Incarnation(1)));
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    harness.run_for_seconds(60.0);
    assert_eq!(count_moved_processes(&harness), 0);
    assert!(!harness.get_status().agents[1].is_up);

    harness.live_holders.remove(&LeaseHolder::Process(orphan, Incarnation(1)));
    harness.live_holders.insert(LeaseHolder::Process(orphan, Incarnation(0)));
    harness.run_for_seconds(10.1);
    assert_eq!(count_moved_processes(&harness), 1);

    harness.live_holders.insert(LeaseHolder::Agent(AgentId(1)));
    harness.run_for_seconds(2.5);
    assert!(harness.get_status().agents[1].is_up);
}

#[test]
fn lease_runs_from_the_renewal_and_not_from_the_heartbeat_that_relays_it() {
    for (age_ms, lease_seconds) in [(0, 10.0), (400, 9.6), (5000, 9.5)] {
        let mut harness = start_job(10);
        let process = harness.list_assignments(0)[0].process;
        kill_machine(&mut harness, 0);
        harness.run_for_seconds(1.0);
        let heartbeat = ServerHeartbeat {
            renewals: vec![(LeaseHolder::Process(process, Incarnation(1)), None)],
            ..harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone())
        };
        let contents = (heartbeat, None, vec![Duration::from_millis(age_ms)]);
        harness.call_control(ControlRequest::ServerHeartbeatWithAges(contents.into()));
        harness.run_for_seconds(lease_seconds - 0.1);
        assert_eq!(count_moved_processes(&harness), 7);
        harness.run_for_seconds(0.1);
        assert_eq!(count_moved_processes(&harness), 8);
    }
}

#[test]
fn lease_of_an_agent_runs_from_its_link_report_if_the_server_sends_that_age() {
    for (age_ms, lease_seconds) in
        [(None, 10.0), (Some(0), 10.0), (Some(400), 9.6), (Some(5000), 9.5)]
    {
        let (mut harness, agent) = (start_job(10), AgentId(0));
        kill_machine(&mut harness, agent.0);
        harness.run_for_seconds(1.0);
        let mut heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone());
        heartbeat.health.forwarded_reports = vec![(Reporter::Agent(agent), LinkReport::default())];
        heartbeat.renewals = Vec::from_iter(age_ms.map(|_| (LeaseHolder::Agent(agent), None)));
        let contents = (heartbeat, None, Vec::from_iter(age_ms.map(Duration::from_millis)));
        harness.call_control(ControlRequest::ServerHeartbeatWithAges(contents.into()));
        harness.run_for_seconds(lease_seconds - 0.1);
        assert_eq!(count_moved_processes(&harness), 0, "{age_ms:?}");
        harness.run_for_seconds(0.1);
        assert_eq!(count_moved_processes(&harness), 8, "{age_ms:?}");
    }
}

#[test]
fn stalled_leader_expires_nothing() {
    let mut harness = start_job(4);
    harness.leader.now += Duration::from_secs(600);
    harness.run_for_seconds(0.1);
    assert!(harness.get_status().agents.iter().all(|agent| agent.is_up));
    harness.run_for_seconds(30.0);

    assert_eq!(count_moved_processes(&harness), 0);
}

#[test]
fn one_of_two_agents_expires_after_ordinary_lease() {
    let mut harness = start_job(2);
    kill_machine(&mut harness, 0);
    harness.run_for_seconds(10.1);
    assert_eq!((harness.list_assignments(0).len(), harness.list_assignments(1).len()), (7, 9));
}

#[test]
fn expired_process_without_a_slot_is_pending_and_continues_when_its_machine_returns() {
    let mut harness = start_job(5);
    let holders = harness.live_holders.clone();
    (0..3).for_each(|agent| kill_machine(&mut harness, agent));
    harness.run_for_seconds(60.0);
    let count_pending =
        |harness: &mut Harness| match harness.call_control(ControlRequest::ListJobs(None)) {
            ControlResponse::Jobs(jobs) => jobs[0].pending_count,
            other => panic!("expected `Jobs`, got {other:?}"),
        };
    assert_eq!((count_moved_processes(&harness), count_pending(&mut harness)), (2, 22));

    // The first to return has free slots.
    harness.start_agent(0);
    harness.run_for_seconds(1.0);
    harness.live_holders = holders;
    harness.run_for_seconds(3.0);
    assert_eq!((count_moved_processes(&harness), count_pending(&mut harness)), (2, 0));
}

#[test]
fn changes_of_leader_do_not_postpone_a_lease_without_bound() {
    let mut harness = start_job(10);
    kill_machine(&mut harness, 0);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    for expected_count in [0, 0, 8, 8, 8] {
        harness.change_leader();
        harness.run_for_seconds(4.5);
        assert_eq!(count_moved_processes(&harness), expected_count);
    }
}

/// Returns how many processes have moved after 45 s of terms of `term_seconds`. One machine is dead, and
/// only the agent of another.
fn count_moves_in_short_terms(term_seconds: f64) -> usize {
    let mut harness = start_job(10);
    kill_machine(&mut harness, 0);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    for _ in 0..(45.0 / term_seconds) as u32 {
        harness.change_leader();
        let agents =
            harness.live_holders.iter().filter(|holder| matches!(holder, LeaseHolder::Agent(_)));
        harness.send_heartbeats(agents.copied().collect());
        harness.run_for_seconds(term_seconds);
    }
    count_moved_processes(&harness)
}

#[test]
fn leaders_that_each_last_under_2_s_end_a_lease() {
    for term_seconds in [0.8, 1.0, 1.5, 1.9, 2.1] {
        assert_eq!(count_moves_in_short_terms(term_seconds), 8, "terms of {term_seconds} s");
    }
}

/// It is expected to fail; see journal/bugs/short-terms-end-no-lease.md.
#[test]
#[should_panic(expected = "no lease has ended")]
fn leaders_that_each_last_under_500_ms_end_a_lease() {
    assert!(count_moves_in_short_terms(0.4) > 0, "no lease has ended in 45 s");
}

#[test]
fn new_leader_listens_for_a_machine_whose_processes_have_long_waited_for_a_slot() {
    let mut harness = start_job(5);
    let holders = harness.live_holders.clone();
    (0..3).for_each(|agent| kill_machine(&mut harness, agent));
    harness.run_for_seconds(60.0);
    harness.change_leader();
    harness.start_agent(9);
    harness.run_for_seconds(1.5);
    harness.live_holders.extend(holders);
    (0..3).for_each(|agent| harness.start_agent(agent));
    harness.run_for_seconds(10.0);
    assert_eq!(count_moved_processes(&harness), 2);
}

#[test]
fn new_leader_listens_before_it_ends_an_inherited_lease() {
    let mut harness = start_job(10);
    let holders = harness.live_holders.clone();
    kill_machine(&mut harness, 0);
    harness.run_for_seconds(9.9);
    harness.change_leader();
    harness.run_for_seconds(1.0);
    harness.start_agent(0);
    harness.live_holders = holders;
    harness.run_for_seconds(30.0);
    assert_eq!(count_moved_processes(&harness), 0);
}

#[test]
fn loss_of_one_rack_with_most_agents_does_not_double_the_lease() {
    let mut harness = Harness::start(3);
    let lost_agents = [0, 20, 40];
    lost_agents.into_iter().for_each(|agent| harness.start_agent(agent));
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(3) });
    [1, 2].into_iter().for_each(|agent| harness.start_agent(agent));
    harness.run_for_seconds(2.0);
    lost_agents.into_iter().for_each(|agent| kill_machine(&mut harness, agent));
    harness.run_for_seconds(10.1);
    assert_eq!(count_moved_processes(&harness), 3);
}

#[test]
fn process_that_is_restarted_on_a_dead_agent_moves_although_its_old_worker_renews() {
    let mut harness = start_job(3);
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(0)));
    harness.run_for_seconds(15.0);
    let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);
    harness.call(ControlRequest::RestartProcess { process, epoch }).unwrap();
    harness.run_for_seconds(10.1);
    assert_ne!(harness.leader.state.get_process(process).unwrap().agent(), Some(AgentId(0)));
}

#[test]
fn silence_of_most_agents_doubles_lease() {
    let mut harness = start_job(5);
    (0..3).for_each(|agent| kill_machine(&mut harness, agent));
    harness.run_for_seconds(17.9);
    assert_eq!(count_moved_processes(&harness), 0);
    harness.run_for_seconds(2.2);
    assert_eq!(count_moved_processes(&harness), 2);
}

#[test]
fn first_agent_to_return_from_outage_takes_no_process() {
    let mut harness = start_job(5);
    let holders = std::mem::take(&mut harness.live_holders);
    harness.run_for_seconds(120.0);
    harness.start_agent(0);
    harness.run_for_seconds(5.0);
    harness.live_holders = holders;
    harness.run_for_seconds(30.0);
    assert_eq!(count_moved_processes(&harness), 0);
    assert!(harness.get_status().agents.iter().all(|agent| agent.is_up));
}

#[test]
fn job_moves_to_new_agents_after_restart_and_old_agents_are_forgotten() {
    let mut harness = start_job(5);
    harness.live_holders.clear();
    harness.change_leader();
    (5..10).for_each(|agent| harness.start_agent(agent));
    harness.run_for_seconds(10.1);
    assert_eq!(count_moved_processes(&harness), 40);
    harness.run_for_seconds(900.0);
    assert_eq!(harness.get_status().agents.len(), 5);
}

#[test]
fn poll_is_held_until_list_changes_or_half_the_lease_passes() {
    let mut harness = Harness::start(1);
    harness.start_agent(0);
    let known_version = Some(harness.leader.state.agents()[&AgentId(0)].list_version);
    let poll = ControlRequest::PollAssignments { agent: build_agent(0), known_version };
    let idle = harness.send(poll.clone());
    harness.run_for_seconds(4.9);
    assert!(!harness.is_answered(idle));
    harness.run_for_seconds(0.1);
    assert!(harness.is_answered(idle));

    let waiting = harness.send(poll);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(1) });
    assert!(harness.is_answered(waiting));
}

#[test]
fn suspension_ends_at_timeout_also_under_new_leader() {
    let mut harness = start_job(1);
    let change = JobChange::Suspend {
        timeout: Duration::from_secs(5),
        requester: tuplelog_protocol::control::SuspensionRequester::Operator,
    };
    harness.call_control(ControlRequest::ChangeJob { job: JobId(1), revision: 0, change });
    harness.change_leader();
    harness.run_for_seconds(4.9);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspending);
    harness.run_for_seconds(0.3);
    assert_eq!(harness.leader.state.list_jobs()[0].state, JobState::Suspended);
}

#[test]
fn closed_worker_of_a_dead_agent_stays_while_its_shim_renews() {
    let mut harness = start_job(3);
    let Assignment { process, epoch, .. } = harness.list_assignments(0).remove(0);
    kill_machine(&mut harness, 0);
    harness.live_holders.insert(LeaseHolder::Shim(process, epoch));
    harness.run_for_seconds(60.0);

    assert_eq!(harness.leader.state.get_assigned_agent(process, epoch), Some(AgentId(0)));
}

#[test]
fn lease_does_not_run_while_most_servers_of_a_shard_are_silent() {
    for (is_machine_alive, expected_count) in [(true, 0), (false, 8)] {
        let mut harness = start_job(10);
        let (holders, servers) = (harness.live_holders.clone(), harness.live_servers.clone());
        // The starved servers get all renewals of one machine.
        harness.live_servers.retain(|store, _| *store == StoreId(0));
        kill_machine(&mut harness, 0);
        for _ in 0..3 {
            harness.run_for_seconds(15.0);
            harness.change_leader();
        }
        assert_eq!(count_moved_processes(&harness), 0);

        harness.live_servers = servers;
        harness.run_for_seconds(5.0);
        harness.live_holders.extend(holders.into_iter().filter(|_| is_machine_alive));
        harness.run_for_seconds(5.6);
        assert_eq!(count_moved_processes(&harness), expected_count);
    }
}

#[test]
fn link_reports_of_the_current_worker_renew_its_lease() {
    let mut harness = start_job(10);
    kill_machine(&mut harness, 0);
    let [current, other] = [0, 1].map(|index| harness.list_assignments(0)[index].get_id());
    let replaced = AssignmentId { epoch: AssignmentEpoch(0), ..other };
    for _ in 0..30 {
        let mut heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(0)].clone());
        let reports = [current, replaced].map(|id| (Reporter::Worker(id), LinkReport::default()));
        heartbeat.health.forwarded_reports = reports.into();
        harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
        harness.run_for_seconds(1.0);
    }
    let remaining = Vec::from_iter(harness.list_assignments(0).iter().map(Assignment::get_id));
    assert_eq!(remaining, [current]);
}

#[test]
fn silent_servers_postpone_a_recovery_by_at_most_two_leases() {
    let mut harness = start_job(10);
    harness.run_for_seconds(60.0);
    harness.live_servers.retain(|store, _| *store == StoreId(0));
    kill_machine(&mut harness, 0);
    harness.run_for_seconds(27.0);
    assert_eq!(count_moved_processes(&harness), 0);
    harness.run_for_seconds(4.0);
    assert_eq!(count_moved_processes(&harness), 8);
}
