//! Blame, from the reports of a modelled network.

use tuplelog_protocol::health::{
    DiskLatency, EvictionCause, HealthReport, LinkQuality, LinkReport, Load, Reporter,
};
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::job::AssignmentId;

use super::*;
use crate::control::health::Machine;

/// The links and the loads that the live servers and agents of a [`Harness`] report.
#[derive(Default)]
pub(super) struct Network {
    /// A link is as bad as the worse of its ends.
    machine_qualities: BTreeMap<Machine, LinkQuality>,
    broken_links: BTreeSet<(Machine, Machine)>,
    loads: BTreeMap<Machine, Load>,
    link_qualities: BTreeMap<(Machine, Machine), LinkQuality>,
    saturated_machines: BTreeSet<Machine>,
    are_servers_starting: bool,
    refusing_servers: BTreeSet<Machine>,
    client_reports: Vec<(Reporter, LinkReport)>,
    /// What each server has from its last heartbeat reply.
    pub evictions: BTreeMap<StoreId, (Option<EvictionCause>, Duration)>,
}

const fn get_server(number: u64) -> Machine {
    Machine::Server(StoreId(number))
}

const fn get_agent(number: u64) -> Machine {
    Machine::Agent(AgentId(number))
}

fn build_delay(milliseconds: u64) -> LinkQuality {
    let delay = Duration::from_millis(milliseconds);
    LinkQuality::Delay {
        median: delay,
        sample_count: 1,
        stall_count: u8::from(milliseconds >= 100),
    }
}

/// A link on which one probe was retransmitted.
const STALL: LinkQuality =
    LinkQuality::Delay { median: Duration::from_millis(1), sample_count: 1, stall_count: 1 };
const BUSY_LOAD: Load = Load { operations_per_second: 10_000, bytes_per_second: 0 };

fn build_outage_report(stores: impl IntoIterator<Item = u64>) -> LinkReport {
    let links = stores.into_iter().map(|store| (StoreId(store), LinkQuality::Unreachable));
    LinkReport { links: links.collect(), ..LinkReport::default() }
}

fn build_stall_report(worker: AssignmentId, seconds: u64) -> (Reporter, LinkReport) {
    let stalled_workers = vec![(worker, Duration::from_secs(seconds))];
    (Reporter::Worker(worker), LinkReport { stalled_workers, ..LinkReport::default() })
}

impl Harness {
    fn build_link_report(&self, source: Machine) -> LinkReport {
        let Network { machine_qualities, broken_links, link_qualities, .. } = &self.network;
        let measure_link = |store: StoreId| {
            let ends = [source, Machine::Server(store)];
            let is_broken = broken_links.contains(&(ends[0], ends[1]))
                || broken_links.contains(&(ends[1], ends[0]));
            let qualities = ends.iter().filter_map(|end| machine_qualities.get(end).copied());
            let qualities = qualities.chain(link_qualities.get(&ends.into()).copied());
            let quality = qualities.chain(is_broken.then_some(LinkQuality::Unreachable)).max();
            (store, quality.unwrap_or(build_delay(1)))
        };
        let stores = self.leader.state.cluster().servers().keys().copied();
        LinkReport {
            links: stores
                .filter(|&store| source != Machine::Server(store))
                .map(measure_link)
                .collect(),
            is_saturated: self.network.saturated_machines.contains(&source),
            ..LinkReport::default()
        }
    }

    pub(super) fn build_health_report(&self, store: StoreId) -> HealthReport {
        let agents = self.live_holders.iter().filter_map(|holder| match *holder {
            LeaseHolder::Agent(agent) => {
                Some((Reporter::Agent(agent), self.build_link_report(Machine::Agent(agent))))
            }
            LeaseHolder::Process(..) | LeaseHolder::Shim(..) | LeaseHolder::GangShim(..) => None,
        });
        let reports = agents.chain(self.network.client_reports.iter().cloned());
        let (eviction, penalty_duration) =
            self.network.evictions.get(&store).copied().unwrap_or_default();
        HealthReport {
            own_report: self.build_link_report(Machine::Server(store)),
            load: self.network.loads.get(&Machine::Server(store)).copied().unwrap_or_default(),
            is_starting: self.network.are_servers_starting,
            disk_latency: DiskLatency {
                stall: (self.write_stall_starts.get(&store))
                    .map_or(Duration::ZERO, |start| self.leader.now - *start),
                ..self.disk_latencies.get(&store).copied().unwrap_or_default()
            },
            is_refusing: self.network.refusing_servers.contains(&Machine::Server(store)),
            forwarded_reports: if self.has_network && store == StoreId(0) {
                reports.collect()
            } else {
                Vec::new()
            },
            eviction,
            penalty_duration,
            lease_usage: self.lease_usage.clone(),
            reply_age: Some(Duration::ZERO),
        }
    }

    /// Returns a cluster with 20 racks, whose agents have 8 slots and run `process_count` processes in all.
    pub(super) fn start_with_network(
        server_count: u32,
        agent_count: u64,
        process_count: u32,
    ) -> Self {
        let mut harness = Self { has_network: true, ..Self::start(server_count) };
        (0..agent_count).for_each(|agent| harness.start_agent(agent));
        harness
            .call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(process_count) });
        assert_eq!(harness.run_and_list_blamed(5.0), []);
        harness
    }

    pub(super) fn break_links(&mut self, agent: u64, stores: impl IntoIterator<Item = u64>) {
        let links = stores.into_iter().map(|store| (get_agent(agent), get_server(store)));
        self.network.broken_links.extend(links);
    }

    /// Makes the current workers of `agent` report that their calls have been stalled for `seconds`.
    pub(super) fn stall_workers(&mut self, agent: u64, seconds: u64) {
        let workers = self.list_assignments(agent).into_iter().map(|row| row.get_id());
        self.network
            .client_reports
            .extend(workers.map(|worker| build_stall_report(worker, seconds)));
    }

    pub(super) fn delay_links(&mut self, agent: u64) {
        self.network.machine_qualities.insert(get_agent(agent), build_delay(50));
    }

    pub(super) fn heal_network(&mut self) {
        self.network = Network::default();
    }

    /// Returns the evicted servers and the blamed agents after `seconds`.
    fn run_and_list_blamed(&mut self, seconds: f64) -> Vec<Machine> {
        self.run_for_seconds(seconds);
        let status = self.get_status();
        let servers = status.servers.iter().filter(|server| server.eviction.is_some());
        let agents = status.agents.iter().filter(|agent| agent.is_blamed);
        (servers.map(|server| Machine::Server(server.descriptor.store)))
            .chain(agents.map(|agent| Machine::Agent(agent.descriptor.id)))
            .collect()
    }

    fn list_members(&self) -> Vec<Vec<StoreId>> {
        let records = self.leader.state.cluster().placements().values();
        records.map(|record| record.stores().collect()).collect()
    }

    fn list_moved_processes(&self) -> Vec<ProcessId> {
        let processes = self.leader.state.unfinished_processes();
        processes.filter(|(_, row)| row.epoch() > AssignmentEpoch(1)).map(|(id, _)| id).collect()
    }
}

#[test]
fn slow_server_is_evicted_for_twice_as_long_after_each_relapse() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    for hold_seconds in [10.0, 20.0, 40.0] {
        harness.network.machine_qualities.insert(get_server(2), build_delay(50));
        assert_eq!(harness.run_and_list_blamed(2.0), []);
        assert_eq!(harness.run_and_list_blamed(2.0), [get_server(2)]);
        harness.heal_network();
        assert_eq!(harness.run_and_list_blamed(hold_seconds - 1.0), [get_server(2)]);
        assert_eq!(harness.run_and_list_blamed(2.0), []);
    }
}

#[test]
fn slow_server_among_three_is_evicted_although_it_has_most_links() {
    let mut harness = Harness::start_with_network(3, 1, 1);
    harness.network.machine_qualities.insert(get_server(2), build_delay(50));
    assert_eq!(harness.run_and_list_blamed(4.0), [get_server(2)]);
}

#[test]
fn slow_worker_machine_is_blamed_and_keeps_its_workers() {
    let mut harness = Harness::start_with_network(3, 80, 640);
    harness.network.machine_qualities.insert(get_agent(7), build_delay(50));
    assert_eq!(harness.run_and_list_blamed(4.5), []);
    assert_eq!(harness.run_and_list_blamed(1.5), [get_agent(7)]);
    // A slow link does not explain a stall, which must be an outage of the shard.
    harness.stall_workers(7, 60);
    assert_eq!(harness.run_and_list_blamed(60.0), [get_agent(7)]);
    assert_eq!(harness.list_moved_processes(), []);
}

#[test]
fn slow_worker_machine_keeps_its_stalled_workers_when_one_of_its_links_breaks_briefly() {
    let mut harness = Harness::start_with_network(20, 80, 640);
    harness.delay_links(7);
    harness.stall_workers(7, 60);
    assert_eq!(harness.run_and_list_blamed(20.0), [get_agent(7)]);
    harness.break_links(7, [3]);
    harness.run_for_seconds(2.0);
    assert_eq!(harness.list_moved_processes(), []);
    harness.run_for_seconds(3.0);
    assert_ne!(harness.list_moved_processes(), []);
}

#[test]
fn machine_with_broken_links_loses_only_the_workers_that_are_stalled_for_the_lease() {
    let mut harness = Harness::start_with_network(20, 80, 640);
    harness.break_links(7, 1..20);
    harness.stall_workers(7, 9);
    harness.stall_workers(8, 60);
    assert_eq!(harness.run_and_list_blamed(4.5), []);
    assert_eq!(harness.run_and_list_blamed(1.5), [get_agent(7)]);
    assert_eq!(harness.run_and_list_blamed(60.0), [get_agent(7)]);
    assert_eq!(harness.list_moved_processes(), []);

    let worker = harness.list_assignments(7)[3].get_id();
    harness.network.client_reports.push(build_stall_report(worker, 10));
    assert_eq!(harness.run_and_list_blamed(60.0), [get_agent(7)]);
    assert_eq!(harness.list_moved_processes(), [worker.process]);
    assert!(harness.leader.state.get_failure_history(worker.process).is_none());
}

#[test]
fn isolated_worker_moves_without_its_neighbours() {
    let mut harness = Harness::start_with_network(3, 4, 12);
    let worker = harness.list_assignments(1)[0].get_id();
    let report = LinkReport { has_isolated_worker: true, ..build_stall_report(worker, 10).1 };
    harness.network.client_reports = vec![(Reporter::Agent(AgentId(1)), report)];
    assert_eq!(harness.run_and_list_blamed(60.0), [get_agent(1)]);
    assert_eq!(harness.list_moved_processes(), [worker.process]);
}

#[test]
fn agent_that_misses_the_control_leader_loses_only_its_silent_processes() {
    let mut harness = Harness::start_with_network(5, 3, 6);
    let [silent, live] = &harness.list_assignments(1)[..] else { panic!("expected two workers") };
    let opened = harness.open_process(&live.name, Some(live.epoch));
    harness.live_holders.insert(LeaseHolder::Process(opened.process, opened.incarnation));
    harness.break_links(1, 0..2);
    harness.run_for_seconds(9.5);
    assert_eq!(harness.list_moved_processes(), []);
    assert_eq!(harness.run_and_list_blamed(60.0), [get_agent(1)]);
    assert_eq!(harness.list_moved_processes(), [silent.process]);
}

#[test]
fn link_reports_do_not_keep_a_worker_on_a_cut_off_machine() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    let worker = harness.list_assignments(1).remove(0);
    harness.break_links(1, 0..2);
    for _ in 0..60 {
        let mut heartbeat = harness.build_heartbeat(harness.live_servers[&StoreId(4)].clone());
        let report = (Reporter::Worker(worker.get_id()), build_outage_report([0, 1]));
        heartbeat.health.forwarded_reports.push(report);
        harness.call_control(ControlRequest::ServerHeartbeat(heartbeat));
        harness.run_for_seconds(1.0);
    }
    assert_eq!(harness.list_moved_processes(), [worker.process]);
}

#[test]
fn silence_on_a_cut_off_machine_counts_from_the_first_missed_renewal() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    let worker = harness.list_assignments(1).remove(0);
    let opened = harness.open_process(&worker.name, Some(worker.epoch));
    let holder = LeaseHolder::Process(opened.process, opened.incarnation);
    harness.live_holders.insert(holder);
    harness.break_links(1, 0..2);
    harness.run_for_seconds(30.0);
    harness.live_holders.remove(&holder);
    harness.send_heartbeats(vec![holder]);
    harness.run_for_seconds(11.5);
    assert_eq!(harness.list_moved_processes(), []);
    harness.run_for_seconds(2.5);
    assert_eq!(harness.list_moved_processes(), [worker.process]);
}

#[test]
fn broken_link_of_a_worker_counts_after_the_loss_of_its_agent() {
    let mut harness = Harness::start_with_network(3, 3, 3);
    let assignment = harness.list_assignments(1).remove(0);
    let opened = harness.open_process(&assignment.name, Some(assignment.epoch));
    harness.live_holders.insert(LeaseHolder::Process(opened.process, opened.incarnation));
    harness.live_holders.remove(&LeaseHolder::Agent(AgentId(1)));
    harness.run_for_seconds(15.0);
    let report = (Reporter::Worker(assignment.get_id()), build_outage_report([2]));
    harness.network.client_reports.push(report);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(2)]);
}

#[test]
fn workers_do_not_move_to_a_machine_whose_blame_is_yet_to_be_confirmed() {
    let mut harness = Harness::start_with_network(5, 4, 3);
    harness.break_links(0, 0..2);
    harness.stall_workers(0, 10);
    harness.run_for_seconds(3.0);
    harness.break_links(3, 2..4);
    assert_eq!(harness.run_and_list_blamed(3.0), [get_agent(0)]);
    assert_eq!([0, 3].map(|agent| harness.list_assignments(agent).len()), [0, 0]);
}

#[test]
fn brief_outage_of_a_worker_machine_moves_nothing() {
    let mut harness = Harness::start_with_network(20, 80, 640);
    for healed_count in 0..20 {
        harness.heal_network();
        harness.break_links(7, healed_count..20);
        assert_eq!(harness.run_and_list_blamed(0.2), []);
    }
    harness.heal_network();
    assert_eq!(
        (harness.run_and_list_blamed(30.0), harness.list_moved_processes()),
        (vec![], vec![])
    );
}

#[test]
fn word_of_one_machine_evicts_at_most_one_server() {
    let mut harness = Harness::start_with_network(20, 10, 10);
    harness.break_links(1, [4]);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(4)]);
    harness.break_links(1, [5]);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(4), get_agent(1)]);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_agent(1)]);
}

/// Returns a cluster in which agent 1 is blamed, and no agent has reached server 4 for 2 s.
fn start_with_pending_eviction() -> Harness {
    let mut harness = Harness::start_with_network(20, 10, 10);
    harness.break_links(1, [5, 6]);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_agent(1)]);
    (0..10).for_each(|agent| harness.break_links(agent, [4]));
    harness.run_for_seconds(2.0);
    harness
}

#[test]
fn stalled_worker_stays_while_the_eviction_of_a_server_may_end_its_stall() {
    let mut harness = start_with_pending_eviction();
    harness.stall_workers(1, 13);
    assert_eq!(harness.run_and_list_blamed(5.0), [get_server(4), get_agent(1)]);
    assert_eq!(harness.list_moved_processes(), []);
    harness.run_for_seconds(4.0);
    assert_eq!(harness.list_moved_processes().len(), 1);
}

#[test]
fn pending_eviction_does_not_keep_a_worker_that_is_stalled_for_two_leases() {
    let mut harness = start_with_pending_eviction();
    harness.stall_workers(1, 20);
    harness.run_for_seconds(3.0);
    assert_eq!(harness.list_moved_processes().len(), 1);
}

#[test]
fn idle_machine_with_one_bad_link_is_blamed_itself() {
    let mut harness = Harness::start_with_network(5, 3, 1);
    harness.break_links(2, [4]);
    assert_eq!(harness.run_and_list_blamed(6.0), [get_agent(2)]);
}

#[test]
fn rack_with_a_bad_switch_evicts_no_server() {
    let mut harness = Harness::start_with_network(20, 800, 6400);
    let agents = Vec::from_iter((0..800).step_by(20));
    agents.iter().for_each(|&agent| harness.break_links(agent, 0..3));
    agents.iter().for_each(|&agent| harness.stall_workers(agent, 10));
    let blamed = harness.run_and_list_blamed(6.0);
    assert!(blamed.into_iter().eq(agents.into_iter().map(get_agent)));
    assert_eq!(harness.list_moved_processes().len(), 320);
}

#[test]
fn machines_that_each_lose_another_server_leave_no_bad_link_in_use_and_move_no_replica() {
    let mut harness = Harness::start_with_network(5, 6, 6);
    let members = harness.list_members();
    (0..3).for_each(|agent| harness.break_links(agent, [agent + 2]));
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(3), get_server(4), get_agent(0)]);
    assert_eq!(harness.run_and_list_blamed(60.0), [get_server(3), get_server(4), get_agent(0)]);
    assert_eq!(harness.list_members(), members);
}

#[test]
fn control_leader_is_the_last_of_equal_servers_to_be_evicted() {
    let mut harness = Harness::start_with_network(5, 6, 6);
    harness.break_links(0, [0]);
    harness.run_for_seconds(1.0);
    (1..3).for_each(|agent| harness.break_links(agent, [agent]));
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(1), get_server(2), get_agent(0)]);
}

#[test]
fn servers_that_no_worker_machine_reaches_are_evicted_even_if_all_share_a_rack() {
    let mut harness = Harness { has_network: true, ..Harness::start(5) };
    for agent in [0, 20, 40] {
        harness.start_agent(agent);
        harness.break_links(agent, [1, 2]);
    }
    assert_eq!(harness.run_and_list_blamed(6.0), [get_server(1), get_server(2)]);
}

#[test]
fn fault_that_most_machines_share_moves_nothing() {
    for agent_count in [0, 40] {
        let mut harness = Harness::start_with_network(5, agent_count, 40);
        for qualities in [[80, 100, 300, 150, 90].map(build_delay), [LinkQuality::Unreachable; 5]] {
            harness.network.machine_qualities = (0..).map(get_server).zip(qualities).collect();
            assert_eq!(harness.run_and_list_blamed(30.0), []);
        }
    }
}

#[test]
fn server_whose_load_explains_its_delay_is_not_evicted() {
    let mut harness = Harness::start_with_network(7, 9, 9);
    let Network { loads, machine_qualities, saturated_machines, .. } = &mut harness.network;
    loads.insert(get_server(2), BUSY_LOAD);
    loads.insert(get_server(3), Load { operations_per_second: 0, bytes_per_second: 120 << 20 });
    saturated_machines.insert(get_server(4));
    let slow_machines = [2, 3, 4].map(get_server);
    machine_qualities.extend(slow_machines.map(|machine| (machine, build_delay(200))));
    assert_eq!(harness.run_and_list_blamed(30.0), []);
    harness.network.loads.clear();
    harness.network.saturated_machines.clear();
    assert_eq!(harness.run_and_list_blamed(7.0), slow_machines);
}

/// Returns a cluster whose servers have each had `call_rate` calls per second, and many bytes, for long.
fn start_with_load(server_count: u32, call_rate: u64) -> Harness {
    let mut harness = Harness::start_with_network(server_count, 20, 20);
    let load = Load { operations_per_second: call_rate, bytes_per_second: 120 << 20 };
    harness.network.loads.extend((0..server_count.into()).map(|store| (get_server(store), load)));
    assert_eq!(harness.run_and_list_blamed(30.0), []);
    harness
}

#[test]
fn congestion_evicts_at_once_and_at_most_a_tenth_of_the_busy_servers() {
    for server_count in [9, 10, 19, 30] {
        for congested_count in [1, 2, 4, server_count - 1] {
            let mut harness = start_with_load(server_count, 3_000);
            let congested = Vec::from_iter((1..=congested_count.into()).map(get_server));
            let qualities = congested.iter().map(|&server| (server, build_delay(200)));
            // Only the way to these servers is slow.
            let sources = (0..server_count.into()).map(get_server).chain((0..20).map(get_agent));
            harness.network.link_qualities = (sources.into_iter())
                .flat_map(|source| {
                    qualities.clone().map(move |(end, delay)| ((source, end), delay))
                })
                .collect();
            let is_usual = 2 * congested_count > server_count;
            let expected_count = if is_usual { 0 } else { congested_count.min(server_count / 10) };
            for seconds in [1.0, 60.0] {
                let blamed = harness.run_and_list_blamed(seconds);
                let case = format!("{congested_count} of {server_count}: {blamed:?}");
                assert_eq!(blamed.len(), expected_count as usize, "{case}");
                assert!(blamed.iter().all(|server| congested.contains(server)), "{case}");
            }
            harness.network.link_qualities.clear();
            assert_eq!(harness.run_and_list_blamed(12.0), []);
        }
    }
}

#[test]
fn congestion_evicts_a_server_whose_load_is_new() {
    // The congestion itself can lower the rate below `min_congested_call_rate`.
    for (call_rate, delay_seconds, expected_count) in
        [(1_000, 0.0, 1), (100, 2.0, 1), (100, 7.0, 0)]
    {
        let mut harness = start_with_load(20, 0);
        for (operations_per_second, seconds) in [(1_000, 1.0), (call_rate, delay_seconds)] {
            let load = Load { operations_per_second, bytes_per_second: 120 << 20 };
            harness.network.loads.insert(get_server(1), load);
            assert_eq!(harness.run_and_list_blamed(seconds), []);
        }
        harness.network.machine_qualities.insert(get_server(1), build_delay(200));
        assert_eq!(harness.run_and_list_blamed(2.0), [get_server(1)][..expected_count]);
    }
}

#[test]
fn congestion_evicts_a_server_again_after_a_change_of_the_control_leader() {
    let mut harness = start_with_load(20, 3_000);
    harness.network.machine_qualities.insert(get_server(1), build_delay(200));
    assert_eq!(harness.run_and_list_blamed(2.0), [get_server(1)]);
    harness.network.loads.get_mut(&get_server(1)).unwrap().operations_per_second = 0;
    harness.network.machine_qualities.clear();
    harness.change_leader();
    assert_eq!(harness.run_and_list_blamed(15.0), []);
    harness.network.machine_qualities.insert(get_server(1), build_delay(200));
    assert_eq!(harness.run_and_list_blamed(2.0), [get_server(1)]);

    // The control leader forgets the eviction with its penalty.
    harness.network.machine_qualities.clear();
    assert_eq!(harness.run_and_list_blamed(330.0), []);
    harness.network.machine_qualities.insert(get_server(1), build_delay(200));
    assert_eq!(harness.run_and_list_blamed(2.0), []);
}

#[test]
fn congestion_spares_the_control_leader_a_server_without_calls_and_one_that_has_paused() {
    let pause = LinkQuality::Delay { median: Duration::ZERO, sample_count: 2, stall_count: 1 };
    for (store, call_rate, quality) in
        [(0, 3_000, build_delay(200)), (1, 10, build_delay(200)), (1, 3_000, pause)]
    {
        let mut harness = start_with_load(20, call_rate);
        let links = (0..20).flat_map(|number| [get_server(number), get_agent(number)]);
        harness.network.link_qualities =
            links.map(|source| ((source, get_server(store)), quality)).collect();
        assert_eq!(harness.run_and_list_blamed(10.0), [], "{store}, {call_rate}, {quality:?}");
    }
}

#[test]
fn weakest_server_of_a_saturated_cluster_is_not_evicted() {
    for (usual_rate, rate, median_ms, delay_ms, expected_count) in [
        (10_000, 10_000, 10, 150, 0),
        (10_000, 20_000, 1, 300, 0),
        (10_000, 4_000, 10, 150, 1),
        (10_000, 4_000, 10, 300, 1),
        (10_000, 4_000, 3, 150, 1),
        (100, 100, 10, 150, 1),
    ] {
        let mut harness = Harness::start_with_network(5, 3, 3);
        for server in (0..5).map(get_server) {
            harness
                .network
                .loads
                .insert(server, Load { operations_per_second: usual_rate, ..BUSY_LOAD });
            harness.network.machine_qualities.insert(server, build_delay(median_ms));
        }
        assert_eq!(harness.run_and_list_blamed(120.0), []);
        harness.network.loads.values_mut().for_each(|load| load.operations_per_second = rate);
        harness.network.machine_qualities.insert(get_server(2), build_delay(delay_ms));
        for seconds in [7.0, 60.0] {
            let blamed = harness.run_and_list_blamed(seconds);
            assert_eq!(blamed.len(), expected_count, "{rate} operations/s, {delay_ms} ms");
        }
    }
}

#[test]
fn stalled_worker_leaves_for_silent_servers_only_if_another_machine_reaches_them() {
    for is_reached in [false, true] {
        let mut harness = Harness::start_with_network(7, 3, 2);
        harness.live_servers.retain(|store, _| store.0 < 3);
        harness.break_links(0, 3..7);
        harness.stall_workers(0, 60);
        let build_report = |store| {
            let report =
                LinkReport { reached_silent_store: Some(StoreId(store)), ..LinkReport::default() };
            (Reporter::Agent(AgentId(1)), report)
        };
        harness.network.client_reports.extend((3..7).filter(|_| is_reached).map(build_report));
        harness.run_for_seconds(25.0);
        assert_eq!(harness.list_moved_processes().len(), usize::from(is_reached));
    }
}

#[test]
fn idle_machine_is_not_blamed_for_a_link_that_an_evicted_server_explains() {
    // Agents 0 and 20 share a rack, and so are one observer. Only the first has a worker.
    let mut harness = Harness::start_with_network(5, 21, 1);
    [0, 20].into_iter().for_each(|agent| harness.break_links(agent, [2]));
    assert_eq!(harness.run_and_list_blamed(8.0), [get_server(2)]);
}

#[test]
fn lossy_machine_is_blamed_although_the_cluster_is_saturated() {
    let mut harness = Harness::start_with_network(5, 9, 9);
    let Network { loads, machine_qualities, .. } = &mut harness.network;
    for machine in (0..5).map(get_server) {
        loads.insert(machine, BUSY_LOAD);
        machine_qualities.insert(machine, build_delay(5));
    }
    machine_qualities.insert(get_agent(4), build_delay(45));
    assert_eq!(harness.run_and_list_blamed(6.0), [get_agent(4)]);
}

#[test]
fn machine_with_a_stall_on_every_tenth_link_is_blamed_unless_that_is_usual() {
    for (background_period, expected) in [(None, vec![get_agent(7)]), (Some(20), vec![])] {
        let mut harness = Harness::start_with_network(20, 200, 200);
        let pairs = (0..200).flat_map(|agent| (0..20).map(move |store| (agent, store)));
        let stalled_pairs = pairs.filter(|&(agent, store)| {
            agent == 7 && store % 10 == 0
                || background_period.is_some_and(|period| (agent + store) % period == 0)
        });
        harness.network.link_qualities = stalled_pairs
            .map(|(agent, store)| ((get_agent(agent), get_server(store)), STALL))
            .collect();
        assert_eq!(harness.run_and_list_blamed(6.0), expected);
    }
}

#[test]
fn machine_that_probes_more_often_is_not_blamed_for_the_usual_share_of_stalls() {
    let mut harness = Harness::start_with_network(5, 2, 2);
    let median = Duration::from_millis(1);
    for store in 0..5 {
        let quality = LinkQuality::Delay { median, sample_count: 24, stall_count: 1 };
        harness.network.link_qualities.insert((get_agent(0), get_server(store)), quality);
    }
    assert_eq!(harness.run_and_list_blamed(30.0), []);
}

#[test]
fn rare_stalls_of_different_links_do_not_add_up_against_a_server() {
    let mut harness = Harness::start_with_network(20, 80, 640);
    for agent in 0..40 {
        harness.network.link_qualities = [((get_agent(agent), get_server(3)), STALL)].into();
        assert_eq!(harness.run_and_list_blamed(0.5), []);
    }
    harness.network.link_qualities = [((get_agent(0), get_server(3)), build_delay(50))].into();
    assert_eq!(harness.run_and_list_blamed(4.0), [get_server(3)]);
}

#[test]
fn lossy_server_that_is_down_at_times_stays_evicted_and_evicts_no_other() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    harness.network.machine_qualities.insert(get_server(2), build_delay(150));
    harness.network.broken_links.insert((get_server(0), get_server(2)));
    assert_eq!(harness.run_and_list_blamed(4.0), [get_server(2)]);
    harness.live_servers.remove(&StoreId(2));
    assert_eq!(harness.run_and_list_blamed(25.0), []);
    harness.start_server(2, 2);
    assert_eq!(harness.run_and_list_blamed(0.5), [get_server(2)]);
}

#[test]
fn slow_machines_in_most_racks_are_load_and_hide_no_unreachable_one() {
    let mut harness = Harness::start_with_network(20, 200, 1600);
    harness
        .network
        .machine_qualities
        .extend((0..30).map(|agent| (get_agent(agent), build_delay(150))));
    harness.break_links(77, 0..2);
    assert_eq!(harness.run_and_list_blamed(20.0), [get_agent(77)]);
}

#[test]
fn last_report_of_a_dead_agent_moves_no_worker_and_rare_reports_do() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    let (holder, process) =
        (LeaseHolder::Agent(AgentId(1)), harness.list_assignments(1)[0].process);
    harness.break_links(1, 0..5);
    harness.stall_workers(1, 10);
    for expected_processes in [vec![], vec![process]] {
        harness.live_holders.insert(holder);
        harness.run_for_seconds(0.5);
        harness.live_holders.remove(&holder);
        harness.run_for_seconds(8.0);
        assert_eq!(harness.list_moved_processes(), expected_processes);
    }
}

#[test]
fn saturation_explains_an_overdue_probe_and_not_a_failed_connection() {
    for machine in [get_agent(4), get_server(2)] {
        let mut harness = Harness::start_with_network(5, 9, 9);
        harness.network.saturated_machines.insert(machine);
        harness.network.machine_qualities.insert(machine, LinkQuality::Overdue);
        assert_eq!(harness.run_and_list_blamed(30.0), []);
        harness.network.machine_qualities.insert(machine, LinkQuality::Unreachable);
        assert_eq!(harness.run_and_list_blamed(6.0), [machine]);
        harness.network.saturated_machines.clear();
        harness.network.machine_qualities.insert(machine, LinkQuality::Overdue);
        harness.run_for_seconds(4.0);
        assert_eq!(harness.run_and_list_blamed(30.0), [machine]);
    }
}

#[test]
fn connections_that_failed_during_a_restart_of_all_servers_blame_nobody() {
    let mut harness = Harness::start_with_network(5, 9, 9);
    harness.change_leader();
    harness.network.are_servers_starting = true;
    harness.break_links(4, 0..3);
    assert_eq!(harness.run_and_list_blamed(3.0), []);
    harness.network.are_servers_starting = false;
    assert_eq!(harness.run_and_list_blamed(6.0), []);
    assert_eq!(harness.run_and_list_blamed(3.0), [get_agent(4)]);
}

#[test]
fn nothing_is_blamed_for_the_connections_that_servers_refuse() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    let isolation = LinkReport { has_isolated_worker: true, ..LinkReport::default() };
    harness.network.client_reports = vec![
        (Reporter::Client(0), build_outage_report([2])),
        (Reporter::Agent(AgentId(1)), isolation),
    ];
    harness.network.refusing_servers = (0..5).map(get_server).collect();
    assert_eq!(harness.run_and_list_blamed(30.0), []);
    harness.network.refusing_servers.clear();
    assert_eq!(harness.run_and_list_blamed(10.0), [get_server(2), get_agent(1)]);
}

#[test]
fn clients_evict_no_server_while_another_server_refuses_connections() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    harness.network.client_reports = vec![(Reporter::Client(0), build_outage_report([2]))];
    harness.network.refusing_servers.insert(get_server(1));
    assert_eq!(harness.run_and_list_blamed(30.0), []);
    harness.network.refusing_servers.clear();
    assert_eq!(harness.run_and_list_blamed(10.0), [get_server(2)]);
}

#[test]
fn agents_evict_a_server_while_another_server_refuses_connections() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    harness.network.refusing_servers.insert(get_server(1));
    (0..3).for_each(|agent| harness.break_links(agent, [2]));
    assert_eq!(harness.run_and_list_blamed(10.0), [get_server(2)]);
}

#[test]
fn agent_that_misses_the_only_replica_of_a_shard_is_blamed_itself() {
    let mut harness = Harness::new(2);
    (harness.settings.replica_count, harness.has_network) = (1, true);
    (0..2).for_each(|store| harness.start_server(store, store));
    (0..2).for_each(|agent| harness.start_agent(agent));
    harness.run_for_seconds(1.0);
    harness.call_control(ControlRequest::SubmitJob { token: 1, spec: build_job(2) });
    harness.break_links(1, [0]);
    assert_eq!(harness.run_and_list_blamed(30.0), [get_agent(1)]);
    assert_eq!((harness.list_moved_processes().len(), harness.list_assignments(0).len()), (1, 2));
}

#[test]
fn one_end_of_a_broken_link_between_servers_is_evicted() {
    let mut harness = Harness::start_with_network(20, 3, 3);
    harness.network.broken_links.insert((get_server(1), get_server(13)));
    assert_eq!(harness.run_and_list_blamed(2.0), []);
    assert_eq!(harness.run_and_list_blamed(30.0), [get_server(13)]);
    harness.heal_network();
    assert_eq!(harness.run_and_list_blamed(11.0), []);
}

#[test]
fn control_leader_is_evicted_if_it_alone_cannot_reach_a_server() {
    let mut harness = Harness::start_with_network(3, 3, 3);
    harness.network.broken_links.insert((get_server(0), get_server(2)));
    harness.live_servers.remove(&StoreId(2));
    assert_eq!(harness.run_and_list_blamed(20.0), [get_server(0)]);
}

#[test]
fn control_leader_is_evicted_if_it_alone_cannot_send_to_a_server() {
    let mut harness = Harness::start_with_network(3, 3, 3);
    harness.network.link_qualities.insert((get_server(0), get_server(2)), LinkQuality::Unreachable);
    assert_eq!(harness.run_and_list_blamed(4.0), [get_server(0)]);
}

#[test]
fn failed_connections_to_a_restarting_server_blame_nobody() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    harness.live_servers.remove(&StoreId(1));
    harness.run_for_seconds(2.0);
    harness.network.machine_qualities.insert(get_server(1), LinkQuality::Unreachable);
    assert_eq!(harness.run_and_list_blamed(10.0), []);
    harness.heal_network();
    (0..3).for_each(|agent| harness.break_links(agent, [1]));
    harness.start_server(1, 1);
    assert_eq!(harness.run_and_list_blamed(5.0), []);
}

#[test]
fn report_of_a_worker_counts_for_its_machine_and_does_not_follow_its_process() {
    let mut harness = Harness::start_with_network(5, 3, 1);
    let worker = harness.list_assignments(0)[0].get_id();
    let (reporter, report) = build_stall_report(worker, 10);
    let report = LinkReport { links: build_outage_report(0..3).links, ..report };
    harness.network.client_reports.push((reporter, report));
    assert_eq!(harness.run_and_list_blamed(30.0), []);
    assert_eq!(
        harness.leader.state.get_process(worker.process).unwrap().epoch(),
        worker.epoch.next()
    );
    assert!(harness.get_status().agents[0].quarantine_reason.is_some());
}

#[test]
fn clients_without_an_agent_count_as_one_machine() {
    let mut harness = Harness::start_with_network(20, 3, 3);
    let build_report = |client| (Reporter::Client(client), build_outage_report([client % 9]));
    harness.network.client_reports = (0..6400).map(build_report).collect();
    assert_eq!(harness.run_and_list_blamed(6.0), []);
    harness.network.client_reports.truncate(1);
    assert_eq!(harness.run_and_list_blamed(15.0), [get_server(0)]);
}

#[test]
fn saturated_server_is_evicted_if_it_is_unreachable() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    let Network { loads, machine_qualities, .. } = &mut harness.network;
    for server in (0..5).map(get_server) {
        loads.insert(server, Load { operations_per_second: 10_000, bytes_per_second: 0 });
        machine_qualities.insert(server, build_delay(10));
    }
    machine_qualities.insert(get_server(2), LinkQuality::Unreachable);
    assert_eq!(harness.run_and_list_blamed(4.0), [get_server(2)]);
}

#[test]
fn new_control_leader_continues_an_eviction() {
    let mut harness = Harness::start_with_network(5, 3, 3);
    for seconds in [20.0, 30.0, 1.0] {
        harness.network.machine_qualities.insert(get_server(3), build_delay(50));
        assert_eq!(harness.run_and_list_blamed(4.0), [get_server(3)]);
        harness.heal_network();
        harness.run_for_seconds(seconds);
    }
    harness.change_leader();
    assert_eq!(harness.run_and_list_blamed(39.0), [get_server(3)]);
    assert_eq!(harness.run_and_list_blamed(2.0), []);
}
