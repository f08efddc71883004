//! The probes of a router and its reports, against servers whose answers a test chooses.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{LeaseHolder, ShardRoute};
use tuplelog_protocol::health::{LinkQuality, LinkReport, Reporter};
use tuplelog_protocol::heartbeat::{HeartbeatKind, HomeStatus, ListedServer, ServerList};
use tuplelog_protocol::ids::{AgentId, ShardId, StoreId, Term};
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, Request, Response, ServerMessage, ServerRequest,
};
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_router::{Endpoint, Router};

const STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Delay(Duration),
    /// TCP repeats the message, and a heartbeat is lost.
    LosesEveryTenthMessage,
    DropsLargeMessages,
    DropsBulkMessages,
    /// Each bulk message fails at once, as during the backoff of its connection.
    FailsBulkMessages,
    Disconnects,
    RefusesConnections,
}

struct Fixture {
    now: Instant,
    router: Router,
    faults: BTreeMap<StoreId, Fault>,
    running_stores: Vec<StoreId>,
    replies: Vec<(Instant, StoreId, ServerMessage)>,
    /// When the next heartbeat of an agent is due.
    tick_at: Option<Instant>,
    transmit_count: usize,
    /// Counts only full-size probes.
    probe_count: usize,
    /// Counts no heartbeats.
    message_count: usize,
    reports: Vec<LinkReport>,
    isolation_count: usize,
}

impl Fixture {
    fn start_worker(server_count: u64) -> Self {
        let (now, mut router) = (Instant::now(), Router::new(0));
        router.handle_servers(now, (0..server_count).map(StoreId).collect());
        router.report_failures_as(Reporter::Client(0));
        let running_stores = (0..server_count).map(StoreId).collect();
        let (faults, replies, reports) = Default::default();
        Self {
            now,
            router,
            faults,
            running_stores,
            replies,
            tick_at: None,
            transmit_count: 0,
            probe_count: 0,
            message_count: 0,
            reports,
            isolation_count: 0,
        }
    }

    fn start_server(peer_count: u64) -> Self {
        let mut fixture = Self { router: Router::new(0), ..Self::start_worker(peer_count) };
        fixture.router.probe_servers(fixture.now, fixture.running_stores.clone());
        fixture.run_for(5_000);
        fixture
    }

    fn start_agent(server_count: u64) -> Self {
        let mut fixture = Self { router: Router::new(0), ..Self::start_worker(server_count) };
        // Discovery has found only the first server.
        fixture.router.handle_servers(fixture.now, vec![StoreId(0)]);
        fixture.router.probe_in_ticks();
        fixture.tick_at = Some(fixture.now);
        fixture.run_for(15_000);
        fixture
    }

    fn run_for(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.now += STEP;
            for (_, store, reply) in self.replies.extract_if(.., |(time, ..)| *time <= self.now) {
                self.router.handle_message(self.now, store, reply);
            }
            if self.router.poll_timeout().is_some_and(|time| time <= self.now) {
                self.router.handle_timeout(self.now);
            }
            if let Some(due_at) = self.tick_at.filter(|time| *time <= self.now) {
                self.tick_at = Some(self.now + SUPERVISION.heartbeat_interval);
                self.router.handle_timeout(self.now);
                self.router.send_heartbeat(self.now, due_at, LeaseHolder::Agent(AgentId(1)), None);
            }
            self.isolation_count += usize::from(self.router.poll_isolation());
            self.answer_transmits();
        }
    }

    fn answer_transmits(&mut self) {
        while let Some(transmit) = self.router.poll_transmit() {
            let (store, body) = (transmit.store, &transmit.message.body);
            let is_probe = matches!(body, ClientMessageBody::Server(ServerRequest::Echo(payload)) if !payload.0.is_empty());
            self.probe_count += usize::from(is_probe);
            let heartbeat = match body {
                ClientMessageBody::Server(ServerRequest::Heartbeat(heartbeat)) => Some(heartbeat),
                _ => None,
            };
            self.message_count += usize::from(heartbeat.is_none());
            self.transmit_count += 1;
            let delay = match self.faults.get(&store) {
                Some(Fault::Delay(delay)) => *delay,
                Some(Fault::LosesEveryTenthMessage) if self.transmit_count.is_multiple_of(10) => {
                    match heartbeat {
                        Some(_) => continue,
                        None => 205 * STEP,
                    }
                }
                Some(Fault::DropsLargeMessages) if is_probe => continue,
                Some(Fault::DropsBulkMessages) if transmit.channel == Channel::Bulk => continue,
                Some(Fault::FailsBulkMessages) if transmit.channel == Channel::Bulk => {
                    self.router.handle_disconnect(self.now, store, Channel::Bulk);
                    continue;
                }
                Some(Fault::Disconnects | Fault::RefusesConnections) => {
                    self.fail_connection(store);
                    continue;
                }
                _ => STEP,
            };
            if let ClientMessageBody::Server(ServerRequest::ReportLinks(_, report)) = body {
                self.reports.push(report.clone());
            }
            let (id, reservation) = (transmit.message.id, Default::default());
            let result = Ok(match heartbeat {
                Some(heartbeat) if heartbeat.kind != HeartbeatKind::Query => continue,
                Some(_) => {
                    let list_server =
                        |&store| ListedServer { store, rack_index: 0, has_control_replica: false };
                    let list = ServerList {
                        digest: 1,
                        silent_stores: Vec::new(),
                        servers: self.running_stores.iter().map(list_server).collect(),
                    };
                    Response::HomeStatus(
                        HomeStatus { is_forwarding: true, control_route: None, list: Some(list) }
                            .into(),
                    )
                }
                None => Response::RunningServers(self.running_stores.clone()),
            });
            self.replies.push((
                self.now + delay,
                store,
                ServerMessage::Reply { id, reservation, result },
            ));
        }
    }

    fn fail_connection(&mut self, store: StoreId) {
        self.router.handle_disconnect(self.now, store, Channel::Interactive);
        if self.faults.get(&store) == Some(&Fault::RefusesConnections) {
            self.router.handle_connection_refusal(self.now, store, "too many connections".into());
        }
    }

    fn inject_fault(&mut self, store: u64, fault: Fault) {
        self.faults.insert(StoreId(store), fault);
        self.fail_connection(StoreId(store));
    }

    fn list_bad_links(&self) -> Vec<u64> {
        self.list_links(|median, _| median >= SUPERVISION.min_slow_link_delay)
    }

    /// Lists the links without an echo, and those whose median and stall count satisfy `is_late`.
    fn list_links(&self, is_late: impl Fn(Duration, u8) -> bool) -> Vec<u64> {
        let mut links = self.router.build_link_report(self.now).links;
        links.retain(|(_, quality)| match *quality {
            LinkQuality::Delay { median, stall_count, .. } => is_late(median, stall_count),
            LinkQuality::Overdue | LinkQuality::Unreachable => true,
        });
        links.into_iter().map(|(store, _)| store.0).collect()
    }

    fn list_stalled_links(&self) -> Vec<u64> {
        self.list_links(|_, stall_count| stall_count > 0)
    }
}

#[test]
fn small_replies_do_not_excuse_a_stuck_probe() {
    let mut fixture = Fixture::start_worker(1);
    fixture.inject_fault(0, Fault::DropsLargeMessages);
    fixture.run_for(10_000);
    assert!(fixture.reports.len() >= 16);
    let mut links = Vec::from_iter(fixture.reports.iter().map(|report| &report.links[..]));
    links.dedup();
    assert_eq!(
        links,
        [LinkQuality::Unreachable, LinkQuality::Overdue].map(|own| [(StoreId(0), own)])
    );
    fixture.faults.clear();
    fixture.run_for(7_000);
    assert_eq!(fixture.reports.last(), Some(&LinkReport::default()));
    assert_eq!(fixture.router.poll_timeout(), None);
}

#[test]
fn worker_reports_neither_a_link_nor_a_stall_while_its_server_announces_back_pressure() {
    let mut fixture = Fixture::start_worker(1);
    fixture.inject_fault(0, Fault::DropsLargeMessages);
    let start_time = fixture.now;
    for _ in 0..40 {
        fixture.router.handle_back_pressure(fixture.now, StoreId(0), Channel::Interactive);
        fixture.router.set_stall(fixture.now, fixture.now - start_time);
        fixture.run_for(500);
    }
    assert_eq!((fixture.reports.len(), fixture.isolation_count), (0, 0));
}

#[test]
fn starved_client_reports_a_link_only_after_it_has_run_for_a_window() {
    let mut fixture = Fixture::start_worker(3);
    fixture.inject_fault(0, Fault::Disconnects);
    for _ in 0..20 {
        fixture.now += 800 * STEP;
        fixture.run_for(1);
    }
    assert_eq!(fixture.reports, []);
    fixture.run_for(3_000);
    assert_eq!(fixture.reports.last().unwrap().links, [(StoreId(0), LinkQuality::Unreachable)]);
}

#[test]
fn worker_sends_nothing_about_a_server_that_answers_is_down_or_names_its_limit() {
    let mut fixture = Fixture::start_worker(3);
    fixture.inject_fault(0, Fault::Delay(Duration::from_millis(500)));
    fixture.inject_fault(1, Fault::RefusesConnections);
    fixture.run_for(10_000);
    assert_eq!((fixture.probe_count, fixture.reports.len()), (1, 0));
    fixture.running_stores.pop();
    fixture.faults.remove(&StoreId(1));
    fixture.inject_fault(2, Fault::Disconnects);
    fixture.run_for(10_000);
    assert!(fixture.probe_count <= 3 && fixture.list_bad_links().is_empty());
    assert_eq!((fixture.router.poll_timeout(), fixture.isolation_count), (None, 0));
}

#[test]
fn worker_that_reaches_no_server_signals_isolation_while_a_call_is_stalled() {
    let mut fixture = Fixture::start_worker(3);
    (0..3).for_each(|store| fixture.inject_fault(store, Fault::Disconnects));
    for call_start in [Some(fixture.now), None] {
        fixture.router.set_call_start(call_start);
        for _ in 0..20 {
            fixture.router.set_stall(fixture.now, STEP);
            fixture.run_for(500);
        }
        assert_eq!(fixture.isolation_count, 16);
    }
}

#[test]
fn slow_link_among_many_stays_measured_at_a_bounded_rate() {
    for (mut fixture, round_ms) in
        [(Fixture::start_server(20), 5_000), (Fixture::start_agent(20), 21_000)]
    {
        fixture.faults.insert(StoreId(7), Fault::Delay(Duration::from_millis(50)));
        fixture.run_for(round_ms);
        for _ in 0..20 {
            fixture.run_for(500);
            assert_eq!(fixture.list_bad_links(), [7]);
        }
        fixture.faults.extend(
            (0..20).map(|store| (StoreId(store), Fault::Delay(SUPERVISION.min_slow_link_delay))),
        );
        fixture.probe_count = 0;
        fixture.run_for(10_000);
        assert!(fixture.probe_count <= 55, "{} probes", fixture.probe_count);
    }
}

#[test]
fn agent_that_pauses_repeatedly_has_stalls_on_several_links() {
    let mut fixture = Fixture::start_agent(20);
    for _ in 0..3 {
        fixture.now += Duration::from_millis(450);
        fixture.run_for(50);
    }
    assert!(fixture.list_stalled_links().len() >= 2);
}

#[test]
fn outage_of_an_agent_leaves_its_report_after_one_window() {
    let mut fixture = Fixture::start_agent(20);
    fixture
        .faults
        .extend((0..20).map(|store| (StoreId(store), Fault::Delay(Duration::from_secs(60)))));
    fixture.run_for(900);
    fixture.faults.clear();
    fixture.run_for(500);
    assert!(fixture.list_stalled_links().len() >= 2);
    fixture.run_for(1_900);
    assert_eq!(fixture.list_stalled_links(), []);
}

#[test]
fn one_lost_probe_is_no_fault_and_a_delay_beyond_its_repetition_is_one() {
    let mut fixture = Fixture::start_server(3);
    fixture.faults.insert(StoreId(0), Fault::DropsLargeMessages);
    fixture.run_for(900);
    fixture.faults.clear();
    for _ in 0..50 {
        fixture.run_for(100);
        assert_eq!(fixture.list_bad_links(), []);
    }
    fixture.faults.insert(StoreId(0), Fault::Delay(Duration::from_millis(1500)));
    fixture.run_for(3_000);
    for _ in 0..50 {
        fixture.run_for(100);
        assert!(fixture.list_links(|_, _| true).len() < 3 || fixture.list_bad_links() == [0]);
    }
    assert_eq!(fixture.list_bad_links(), [0]);
}

#[test]
fn repeated_pauses_make_every_link_slow_and_one_long_pause_does_not() {
    let mut fixture = Fixture::start_server(3);
    fixture.now += Duration::from_secs(60);
    fixture.run_for(1_000);
    assert_eq!((fixture.list_bad_links().len(), fixture.list_stalled_links().len()), (0, 1));
    for _ in 0..6 {
        fixture.now += Duration::from_millis(450);
        fixture.run_for(50);
    }
    assert_eq!(fixture.list_stalled_links(), [0, 1, 2]);
}

#[test]
fn loss_of_every_tenth_packet_shows_on_several_of_many_links() {
    let mut fixture = Fixture::start_agent(100);
    fixture.faults.extend((0..100).map(|store| (StoreId(store), Fault::LosesEveryTenthMessage)));
    fixture.run_for(4_000);
    for index in 0..40 {
        fixture.run_for(500);
        // Checkpoints saturate the machine for half of the time.
        fixture.router.set_saturation(fixture.now, index % 4 == 3);
        assert!(fixture.list_stalled_links().len() >= 2, "report {index}");
    }
}

#[test]
fn loss_during_a_burst_is_not_reported() {
    let mut fixture = Fixture::start_agent(20);
    fixture.router.set_saturation(fixture.now, true);
    fixture.faults.extend((0..20).map(|store| (StoreId(store), Fault::LosesEveryTenthMessage)));
    fixture.run_for(8_000);
    assert_eq!(fixture.list_stalled_links(), []);
    fixture.router.set_saturation(fixture.now, false);
    fixture.run_for(1_000);
    assert_ne!(fixture.list_stalled_links(), []);
    fixture.run_for(1_000);
    assert!(fixture.list_stalled_links().len() >= 2);
}

#[test]
fn probe_rate_does_not_grow_with_the_servers_or_with_their_delay() {
    for (server_count, slow_count) in [(5, 0), (200, 0), (200, 1), (200, 20), (200, 200)] {
        let mut fixture = Fixture::start_agent(server_count);
        let fault = Fault::Delay(Duration::from_millis(300));
        fixture.faults.extend((0..slow_count).map(|store| (StoreId(store), fault)));
        fixture.message_count = 0;
        fixture.run_for(100_000);
        assert!(fixture.message_count <= 310, "{} probes", fixture.message_count);
    }
}

#[test]
fn saturated_machine_reports_only_the_samples_between_its_bursts() {
    let mut fixture = Fixture::start_server(3);
    fixture.router.set_saturation(fixture.now, false);
    fixture.faults.extend((0..3).map(|store| (StoreId(store), Fault::Delay(150 * STEP))));
    for _ in 0..2 {
        fixture.run_for(500);
        fixture.router.set_saturation(fixture.now, true);
        assert_eq!(
            (fixture.list_links(|_, _| true).len(), fixture.list_stalled_links()),
            (3, vec![])
        );
    }
    fixture.router.set_saturation(fixture.now, false);
    fixture.run_for(2_000);
    assert_eq!(fixture.list_bad_links(), [0, 1, 2]);
}

#[test]
fn saturated_machine_is_not_cut_off_by_the_loss_of_one_server() {
    let mut fixture = Fixture::start_server(3);
    fixture.router.set_saturation(fixture.now, true);
    fixture.inject_fault(0, Fault::Disconnects);
    fixture.run_for(5_000);
    assert_eq!(fixture.list_links(|_, _| true), [0]);
    assert!(!fixture.router.is_cut_off(fixture.now));
    fixture.faults.extend((1..3).map(|store| (StoreId(store), Fault::DropsLargeMessages)));
    fixture.run_for(2_100);
    assert!(fixture.router.is_cut_off(fixture.now));
}

/// Returns a worker with a request that the returned leader never answers.
fn start_unanswered_upload() -> (Fixture, StoreId) {
    let mut fixture = Fixture::start_worker(3);
    let (shard, leader) = (ShardId::chunk(0), StoreId(1));
    let route = ShardRoute { shard, term: Term(1), leader: Some(leader), replicas: vec![leader] };
    fixture.router.handle_routes(fixture.now, leader, vec![route]);
    fixture.faults.insert(leader, Fault::DropsBulkMessages);
    fixture.router.send(fixture.now, shard, Request::ReleaseChunks(Vec::new()));
    (fixture, leader)
}

#[test]
fn upload_that_meets_the_backoff_after_a_restart_of_its_server_is_not_reported() {
    let (mut fixture, leader) = start_unanswered_upload();
    fixture.faults.insert(leader, Fault::FailsBulkMessages);
    // The probe passes after 1 s, and a backoff lasts up to 1 s more.
    fixture.run_for(3_000);
    fixture.faults.clear();
    fixture.run_for(10_000);
    assert_eq!(fixture.reports, []);
}

#[test]
fn upload_that_is_reset_for_longer_than_a_backoff_is_reported() {
    let (mut fixture, leader) = start_unanswered_upload();
    fixture.faults.insert(leader, Fault::FailsBulkMessages);
    fixture.run_for(6_000);
    assert_eq!(fixture.reports.last().unwrap().links, [(leader, LinkQuality::Overdue)]);
}

#[test]
fn worker_reports_a_link_that_passes_probes_while_an_upload_keeps_failing() {
    let (mut fixture, leader) = start_unanswered_upload();
    let fail_upload = |fixture: &mut Fixture| {
        fixture.router.handle_disconnect(fixture.now, leader, Channel::Bulk);
        fixture.run_for(1_500);
    };
    (0..2).for_each(|_| fail_upload(&mut fixture));
    assert_eq!(fixture.reports, []);
    (0..3).for_each(|_| fail_upload(&mut fixture));
    assert_eq!(fixture.reports.last().unwrap().links, [(leader, LinkQuality::Overdue)]);
    fixture.faults.clear();
    fail_upload(&mut fixture);
    fixture.run_for(20_000);
    assert_eq!(fixture.reports.last().unwrap().links, []);
}

#[test]
fn late_failures_of_connections_do_not_prolong_an_outage() {
    let mut fixture = Fixture::start_server(3);
    fixture.inject_fault(0, Fault::Disconnects);
    fixture.run_for(4_000);
    assert_eq!(fixture.list_bad_links(), [0]);
    fixture.faults.clear();
    for _ in 0..6 {
        fixture.fail_connection(StoreId(0));
        fixture.run_for(200);
    }
    assert!(fixture.list_bad_links().is_empty());
}

/// The control leader evicts a server that has been the only bad link of an agent for 3 s.
#[test]
fn agent_reports_a_second_bad_link_within_a_window_of_the_first() {
    for mask in (0..32u32).filter(|mask| matches!(mask.count_ones(), 2 | 3)) {
        for offset_ms in (0..5_000).step_by(500) {
            let mut fixture = Fixture::start_agent(5);
            fixture.run_for(offset_ms);
            let stores = (0..5).filter(|store| mask >> store & 1 == 1).map(StoreId);
            fixture.faults.extend(stores.map(|store| (store, Fault::Delay(100_000 * STEP))));
            let mut single_link_time = Duration::ZERO;
            for _ in 0..100 {
                fixture.run_for(100);
                if fixture.list_links(|_, _| false).len() == 1 {
                    single_link_time += 100 * STEP;
                }
            }
            assert!(fixture.list_links(|_, _| false).len() > 1);
            assert!(
                single_link_time <= 2_000 * STEP,
                "mask {mask:05b}, offset_ms {offset_ms}: one bad link for {single_link_time:?}"
            );
        }
    }
}
