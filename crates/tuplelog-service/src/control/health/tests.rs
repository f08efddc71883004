//! The verdicts of the health monitor, on up to five servers with scripted measurements.

use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{Incarnation, ProcessId};
use tuplelog_state::control::ClusterCommand;

use super::*;

#[derive(Default)]
struct Model {
    monitor: HealthMonitor,
    cluster: Cluster,
    now: Uptime,
    /// A link is as slow as the slower of its ends.
    latencies_ms: [u64; 5],
    loads: [Load; 5],
    broken_link: Option<(usize, usize)>,
    silent_server: Option<usize>,
    outages: Vec<OutageReport>,
}

impl Model {
    fn new() -> Self {
        Self::with_server_count(5)
    }

    fn with_server_count(server_count: u32) -> Self {
        let mut model = Self { latencies_ms: [1; 5], ..Self::default() };
        for store in (0..server_count.into()).map(StoreId) {
            let server = ServerDescriptor { store, name: store.to_string(), rack: String::new() };
            model.cluster.apply(ClusterCommand::RegisterServer(server)).unwrap();
        }
        model
            .cluster
            .apply(ClusterCommand::Bootstrap(ClusterSettings::new(server_count), StoreId(0)))
            .unwrap();
        assert_eq!(model.run_for(5), []);
        model
    }

    /// Returns the servers that are evicted after `seconds`.
    fn run_for(&mut self, seconds: u32) -> Vec<StoreId> {
        let server_count = self.cluster.servers().len();
        for _ in 0..2 * seconds {
            self.now += Duration::from_millis(500);
            for index in (0..server_count).filter(|&index| Some(index) != self.silent_server) {
                let measure_link = |peer: usize| {
                    if self.broken_link == Some((index.min(peer), index.max(peer))) {
                        return (StoreId(peer as u64), LinkQuality::Unreachable);
                    }
                    let latency_ms = self.latencies_ms[index].max(self.latencies_ms[peer]);
                    (StoreId(peer as u64), LinkQuality::Latency(Duration::from_millis(latency_ms)))
                };
                let report = HealthReport {
                    links: (0..server_count)
                        .filter(|&peer| peer != index)
                        .map(measure_link)
                        .collect(),
                    outages: self.outages.clone(),
                    load: self.loads[index],
                    eviction: None,
                };
                self.monitor.handle_report(StoreId(index as u64), &report, self.now);
            }
            self.monitor.update_evictions(&self.cluster, self.now);
        }
        (0..5).map(StoreId).filter(|&store| self.monitor.get_eviction(store).is_some()).collect()
    }

    fn cut_link(&mut self, process: u64, store: u64) {
        let reporter = Some(create_holder(process));
        self.outages.push(OutageReport::Unreachable { reporter, store: StoreId(store) });
    }
}

fn create_holder(process: u64) -> LeaseHolder {
    LeaseHolder::Process(ProcessId(process), Incarnation(1))
}

#[test]
fn slow_server_is_evicted_for_twice_as_long_after_each_relapse() {
    let mut model = Model::new();
    for hold_seconds in [10, 20, 40] {
        model.latencies_ms[2] = 50;
        assert_eq!(model.run_for(2), []);
        assert_eq!(model.run_for(2), [StoreId(2)]);
        model.latencies_ms[2] = 1;
        assert_eq!(model.run_for(hold_seconds - 1), [StoreId(2)]);
        assert_eq!(model.run_for(2), []);
    }
}

#[test]
fn uniform_overload_evicts_no_server() {
    let mut model = Model { latencies_ms: [80, 100, 300, 150, 90], ..Model::new() };
    assert_eq!(model.run_for(30), []);
}

#[test]
fn server_that_a_hot_key_or_chunk_slows_is_not_evicted() {
    let load = Load { operations_per_second: 5_000, bytes_per_second: 15 << 20 };
    let mut model = Model { loads: [load; 5], ..Model::new() };
    model.loads[2].operations_per_second *= 8;
    model.loads[3].bytes_per_second *= 8;
    model.latencies_ms[2..4].fill(200);
    assert_eq!(model.run_for(30), []);
}

#[test]
fn weakest_server_of_a_saturated_cluster_is_not_evicted() {
    for (operations_per_second, median_ms, latency_ms, expected_count) in
        [(10_000, 10, 150, 0), (10_000, 10, 300, 1), (10_000, 3, 150, 1), (100, 10, 150, 1)]
    {
        let load = Load { operations_per_second, bytes_per_second: 0 };
        let mut model = Model { loads: [load; 5], latencies_ms: [median_ms; 5], ..Model::new() };
        model.latencies_ms[2] = latency_ms;
        assert_eq!(model.run_for(30).len(), expected_count, "{load:?}, {:?}", model.latencies_ms);
    }
}

#[test]
fn only_the_minority_that_the_most_clients_cannot_reach_is_evicted() {
    let mut model = Model::new();
    model.cut_link(0, 0);
    (1..6_400).for_each(|process| model.cut_link(process, 3 + process % 2));
    assert_eq!(model.run_for(5), [StoreId(3), StoreId(4)]);
    assert_eq!(model.monitor.list_isolated_holders(), []);
}

#[test]
fn process_that_reaches_only_a_minority_is_at_fault_itself() {
    let mut model = Model::new();
    (0..3).for_each(|store| model.cut_link(7, store));
    assert_eq!(model.run_for(5), []);
    assert_eq!(model.monitor.list_isolated_holders(), [create_holder(7)]);
}

#[test]
fn agent_that_reaches_only_one_of_two_servers_is_at_fault_itself() {
    let (mut model, agent) = (Model::with_server_count(2), LeaseHolder::Agent(1.into()));
    model.outages.push(OutageReport::Unreachable { reporter: Some(agent), store: StoreId(0) });
    assert_eq!(model.run_for(5), []);
    assert_eq!(model.monitor.list_isolated_holders(), [agent]);
}

#[test]
fn one_end_of_a_broken_link_between_servers_is_evicted() {
    let mut model = Model { broken_link: Some((1, 3)), ..Model::new() };
    assert_eq!(model.run_for(2), []);
    assert_eq!(model.run_for(30), [StoreId(3)]);
    model.broken_link = None;
    assert_eq!(model.run_for(11), []);
}

#[test]
fn control_leader_is_evicted_if_it_alone_cannot_reach_a_server() {
    let mut model =
        Model { broken_link: Some((1, 2)), silent_server: Some(2), ..Model::with_server_count(3) };
    assert_eq!(model.run_for(30), [StoreId(1)]);
}

#[test]
fn failed_connections_to_a_restarting_server_do_not_evict_it() {
    let mut model = Model { silent_server: Some(1), ..Model::new() };
    model.run_for(2);
    model.cut_link(7, 1);
    model.run_for(2);
    model.silent_server = None;
    assert_eq!(model.run_for(2), []);
}

#[test]
fn new_control_leader_continues_an_eviction() {
    let mut model = Model { monitor: HealthMonitor::default(), ..Model::new() };
    let eviction = Eviction { cause: EvictionCause::Slow, hold_time: Duration::from_secs(40) };
    let report = HealthReport { eviction: Some(eviction), ..HealthReport::default() };
    model.monitor.handle_report(StoreId(3), &report, model.now);
    assert_eq!(model.run_for(39), [StoreId(3)]);
    assert_eq!(model.run_for(2), []);
}
