//! The probes of a router and its reports, against servers whose answers a test chooses.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tuplelog_protocol::health::{LinkQuality, LinkReport, MIN_SLOW_DELAY, Reporter};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{
    Channel, ClientMessageBody, Response, ServerMessage, ServerRequest,
};
use tuplelog_router::{Endpoint, Router};

const STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Delay(Duration),
    DropsLargeMessages,
    Disconnects,
    RefusesConnections,
}

struct Fixture {
    now: Instant,
    router: Router,
    faults: BTreeMap<StoreId, Fault>,
    running_stores: Vec<StoreId>,
    replies: Vec<(Instant, StoreId, ServerMessage)>,
    /// Counts only full-size probes.
    probe_count: usize,
    reports: Vec<LinkReport>,
    isolation_count: usize,
}

impl Fixture {
    fn start_worker(server_count: u64) -> Self {
        let (now, mut router) = (Instant::now(), Router::new(0, 0));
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
            probe_count: 0,
            reports,
            isolation_count: 0,
        }
    }

    fn start_agent(server_count: u64) -> Self {
        let mut fixture = Self { router: Router::new(0, 0), ..Self::start_worker(server_count) };
        // Discovery has found only the first server.
        fixture.router.handle_servers(fixture.now, vec![StoreId(0)]);
        fixture.router.probe_servers(fixture.now, Vec::new());
        fixture.router.send_link_report(fixture.now, Reporter::Client(0), LinkReport::default());
        fixture.run_for(5_000);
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
            self.isolation_count += usize::from(self.router.poll_isolation());
            self.answer_transmits();
        }
    }

    fn answer_transmits(&mut self) {
        while let Some(transmit) = self.router.poll_transmit() {
            let (store, body) = (transmit.store, &transmit.message.body);
            let is_probe = matches!(body, ClientMessageBody::Server(ServerRequest::Echo(payload)) if !payload.0.is_empty());
            self.probe_count += usize::from(is_probe);
            let delay = match self.faults.get(&store) {
                Some(Fault::Delay(delay)) => *delay,
                Some(Fault::DropsLargeMessages) if is_probe => continue,
                Some(Fault::Disconnects | Fault::RefusesConnections) => {
                    self.fail_connection(store);
                    continue;
                }
                _ => STEP,
            };
            if let ClientMessageBody::Server(ServerRequest::ReportLinks(_, report)) = body {
                self.reports.push(report.clone());
            }
            let (id, pressure) = (transmit.message.id, Default::default());
            let result = Ok(Response::RunningServers(self.running_stores.clone()));
            self.replies.push((
                self.now + delay,
                store,
                ServerMessage::Reply { id, pressure, result },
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
        let links = self.router.list_links(self.now).into_iter();
        let bad_links = links.filter(|(_, quality)| *quality >= LinkQuality::Delay(MIN_SLOW_DELAY));
        bad_links.map(|(store, _)| store.0).collect()
    }
}

#[test]
fn small_replies_do_not_excuse_a_stuck_probe() {
    let mut fixture = Fixture::start_worker(1);
    fixture.inject_fault(0, Fault::DropsLargeMessages);
    fixture.run_for(10_000);
    assert!(fixture.reports.len() >= 16);
    assert!(
        fixture.reports.iter().all(|row| row.links == [(StoreId(0), LinkQuality::Unreachable)])
    );
    fixture.faults.clear();
    fixture.run_for(7_000);
    assert_eq!(fixture.reports.last(), Some(&LinkReport::default()));
    assert_eq!(fixture.router.poll_timeout(), None);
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
fn worker_that_reaches_no_server_signals_isolation() {
    let mut fixture = Fixture::start_worker(3);
    (0..3).for_each(|store| fixture.inject_fault(store, Fault::Disconnects));
    fixture.run_for(10_000);
    assert_eq!(fixture.isolation_count, 16);
}

#[test]
fn slow_link_among_many_stays_measured_at_a_bounded_rate() {
    let mut fixture = Fixture::start_agent(20);
    fixture.faults.insert(StoreId(7), Fault::Delay(Duration::from_millis(50)));
    fixture.run_for(5_000);
    for _ in 0..20 {
        fixture.run_for(500);
        assert_eq!(fixture.list_bad_links(), [7]);
    }
    fixture.faults.extend((0..20).map(|store| (StoreId(store), Fault::Delay(MIN_SLOW_DELAY))));
    fixture.probe_count = 0;
    fixture.run_for(10_000);
    assert!(fixture.probe_count <= 55, "{} probes", fixture.probe_count);
}

#[test]
fn one_lost_probe_is_no_fault_and_a_delay_beyond_its_repetition_is_one() {
    let mut fixture = Fixture::start_agent(3);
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
        assert!(
            fixture.router.list_links(fixture.now).len() < 3 || fixture.list_bad_links() == [0]
        );
    }
    assert_eq!(fixture.list_bad_links(), [0]);
}

#[test]
fn repeated_pauses_make_every_link_slow_and_one_long_pause_does_not() {
    let mut fixture = Fixture::start_agent(3);
    fixture.now += Duration::from_secs(60);
    fixture.run_for(1_000);
    assert_eq!(fixture.list_bad_links(), []);
    for _ in 0..6 {
        fixture.now += Duration::from_millis(450);
        fixture.run_for(50);
    }
    assert_eq!(fixture.list_bad_links(), [0, 1, 2]);
}
