//! Both ends of a path, with the test as the network between them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tuplelog_datagram::{
    ClientOutput, ClientPath, MAX_DATAGRAM_BYTES, MAX_JUMBO_DATAGRAM_BYTES, PathConfig, PeakDelay,
    ServerInput, ServerPath,
};
use tuplelog_protocol::call::{Call, CallHeader, Operation};
use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::datagram::{PathId, PathKeys, PathNotice, PathOffer, PathRequest};
use tuplelog_protocol::heartbeat::{Heartbeat, HeartbeatKind};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, Request, RequestId, Response, ServerMessage, ServerRequest,
};
use tuplelog_protocol::timing::SUPERVISION;

const CLIENT_PATH_ID: PathId = PathId(3);
const JUMBO_PAYLOAD_BYTES: usize = 8 << 10;

fn create_offer(key_byte: u8, max_datagram_bytes: usize) -> PathOffer {
    let keys = PathKeys { client_key: [key_byte; 16], server_key: [!key_byte; 16] };
    PathOffer { port: 1, path_id: CLIENT_PATH_ID, max_datagram_bytes, keys }
}

fn create_call(number: u64, payload_bytes: usize) -> Arc<ClientMessage> {
    let (space, process, incarnation, sequence, call_hash) = Default::default();
    let call = Call {
        header: CallHeader { space, process, incarnation, sequence, call_hash },
        operation: Operation::Record(Some(Payload(vec![7; payload_bytes].into()))),
    };
    let body = ClientMessageBody::Shard(ShardId::tuple(0), Request::Call(call));
    Arc::new(ClientMessage { id: RequestId(number), body })
}

fn create_reply(number: u64, payload_bytes: usize) -> ServerMessage {
    let result = Ok(Response::Payloads(vec![Some(Payload(vec![8; payload_bytes].into()))]));
    ServerMessage::Reply { id: RequestId(number), reservation: Default::default(), result }
}

struct TestPath {
    now: Instant,
    client: ClientPath,
    server: ServerPath,
}

impl TestPath {
    /// Returns a path whose first probe is the next output of the client.
    fn exchange_keys(config: PathConfig, max_datagram_bytes: usize) -> Self {
        let (now, offer) = (Instant::now(), create_offer(1, max_datagram_bytes));
        let client = ClientPath::new(now, CLIENT_PATH_ID, config);
        let mut path = Self { now, client, server: ServerPath::new(&offer, CLIENT_PATH_ID) };
        path.expect_key_exchange(offer);
        path
    }

    fn open() -> Self {
        let mut path = Self::exchange_keys(PathConfig::default(), 65_000);
        assert_eq!(path.echo_probe(), MAX_DATAGRAM_BYTES);
        path
    }

    /// Returns a path whose first call of `JUMBO_PAYLOAD_BYTES` has validated jumbo datagrams.
    fn open_jumbo() -> Self {
        let mut path = Self::open();
        path.client.send_message(path.now, create_call(0, JUMBO_PAYLOAD_BYTES));
        assert_eq!(path.echo_probe(), MAX_JUMBO_DATAGRAM_BYTES);
        assert_eq!(path.expect_message(), create_call(0, JUMBO_PAYLOAD_BYTES));
        path
    }

    /// Sends a small call, and returns the datagram of its reply of `JUMBO_PAYLOAD_BYTES`, if it gets one.
    fn seal_jumbo_reply(&mut self, number: u64) -> Option<Vec<u8>> {
        let request = self.send_call(number);
        assert!(self.is_accepted_by_server(&request));
        self.server.seal_reply(self.now, None, &create_reply(number, JUMBO_PAYLOAD_BYTES))
    }

    fn expect_key_exchange(&mut self, offer: PathOffer) {
        self.client.send_message(self.now, create_call(0, 0));
        assert_eq!(
            self.expect_message().body,
            ClientMessageBody::Path(PathRequest::Open(CLIENT_PATH_ID))
        );
        assert_eq!(self.expect_message(), create_call(0, 0));
        self.server = ServerPath::new(&offer, CLIENT_PATH_ID);
        self.client.handle_message(self.now, ServerMessage::Path(PathNotice::Offer(offer)));
    }

    /// Returns the length of the probe, which is also that of its echo.
    fn echo_probe(&mut self) -> usize {
        let mut probe = self.expect_datagram();
        let input = self.server.handle_datagram(self.now, &mut probe);
        let Some(ServerInput::Echo(mut echo)) = input else { panic!("{input:?}") };
        assert!(self.client.handle_datagram(self.now, &mut echo).is_none());
        assert_eq!(echo.len(), probe.len());
        probe.len()
    }

    #[track_caller]
    fn expect_message(&mut self) -> Arc<ClientMessage> {
        match self.client.poll_output() {
            Some(ClientOutput::Message(message)) => message,
            output => panic!("expected a message, found {output:?}"),
        }
    }

    #[track_caller]
    fn expect_datagram(&mut self) -> Vec<u8> {
        match self.client.poll_output() {
            Some(ClientOutput::Datagram(datagram)) => datagram,
            output => panic!("expected a datagram, found {output:?}"),
        }
    }

    #[track_caller]
    fn send_call(&mut self, number: u64) -> Vec<u8> {
        self.client.send_message(self.now, create_call(number, 1024));
        self.expect_datagram()
    }

    fn is_accepted_by_server(&mut self, datagram: &[u8]) -> bool {
        self.server.handle_datagram(self.now, &mut datagram.to_vec()).is_some()
    }

    /// Returns the datagram of the reply.
    fn answer_call(&mut self, number: u64, service_time: Duration) -> Vec<u8> {
        let request = self.send_call(number);
        assert!(self.is_accepted_by_server(&request));
        self.now += service_time;
        self.server.seal_reply(self.now, Some(5000), &create_reply(number, 1024)).unwrap()
    }

    fn complete_call(&mut self, number: u64, latency: Duration) {
        let mut reply = self.answer_call(number, latency);
        self.client.handle_datagram(self.now, &mut reply).unwrap();
    }

    /// Lets the client report an overdue call, and returns how long it waited.
    fn recover_call(&mut self) -> Duration {
        let timeout = self.client.poll_timeout().unwrap() - self.now;
        self.now += timeout;
        self.client.handle_timeout(self.now, &PeakDelay::default());
        let ClientMessageBody::Path(PathRequest::Recover(number, id)) = self.expect_message().body
        else {
            panic!("expected a Recover");
        };
        if let Some(notice) = self.server.recover_request(number, id) {
            assert_eq!(self.client.handle_message(self.now, notice), None);
        }
        timeout
    }

    #[track_caller]
    fn assert_idle(&mut self) {
        assert!(self.client.poll_output().is_none() && self.client.poll_timeout().is_none());
    }
}

#[test]
fn call_takes_two_datagrams_and_measures_the_network_without_the_server() {
    let mut path = TestPath::open();
    let mut datagram = path.answer_call(1, Duration::from_millis(30));
    let arrived_at = path.now + Duration::from_millis(2);
    let reply = path.client.handle_datagram(arrived_at, &mut datagram).unwrap();
    assert_eq!(reply.message, create_reply(1, 1024));
    let sample = reply.sample.unwrap();
    assert_eq!((sample.network_delay, sample.call_rate), (Duration::from_millis(2), 5000));
    path.assert_idle();
}

#[test]
fn messages_above_the_limit_of_the_path_and_other_requests_use_the_connection() {
    let mut path = TestPath::exchange_keys(PathConfig::default(), 1200);
    assert_eq!(path.echo_probe(), 1200);
    let body = ClientMessageBody::Server(ServerRequest::Echo(Payload::default()));
    for message in
        [create_call(1, 1170), Arc::new(ClientMessage { id: RequestId::default(), body })]
    {
        path.client.send_message(path.now, Arc::clone(&message));
        assert_eq!(path.expect_message(), message);
    }
    let request = path.send_call(2);
    assert!(path.is_accepted_by_server(&request));
    assert_eq!(path.server.seal_reply(path.now, None, &create_reply(2, 1170)), None);
    assert!(path.client.handle_message(path.now, create_reply(2, 1170)).is_some());
    path.assert_idle();
}

#[test]
fn path_has_one_jumbo_call_and_one_jumbo_reply_at_a_time() {
    let mut path = TestPath::open_jumbo();
    path.client.send_message(path.now, create_call(1, JUMBO_PAYLOAD_BYTES));
    let request = path.expect_datagram();
    assert!(path.is_accepted_by_server(&request));
    path.client.send_message(path.now, create_call(2, JUMBO_PAYLOAD_BYTES));
    assert_eq!(path.expect_message(), create_call(2, JUMBO_PAYLOAD_BYTES));
    assert_eq!(path.seal_jumbo_reply(3), None);

    let reply = create_reply(1, JUMBO_PAYLOAD_BYTES);
    let mut datagram = path.server.seal_reply(path.now, None, &reply).unwrap();
    assert_eq!(path.client.handle_datagram(path.now, &mut datagram).unwrap().message, reply);
}

#[test]
fn reply_that_needs_a_jumbo_datagram_causes_the_probe_that_allows_the_next() {
    let mut path = TestPath::open();
    assert_eq!(path.seal_jumbo_reply(1), None);
    path.client.handle_message(path.now, create_reply(1, JUMBO_PAYLOAD_BYTES));
    assert_eq!(path.echo_probe(), MAX_JUMBO_DATAGRAM_BYTES);
    assert!(path.seal_jumbo_reply(2).is_some());
}

#[test]
fn call_above_the_jumbo_limit_causes_no_probe() {
    let mut path = TestPath::open();
    path.client.send_message(path.now, create_call(1, MAX_JUMBO_DATAGRAM_BYTES));
    path.expect_message();
    path.assert_idle();
}

#[test]
fn loss_ends_jumbo_datagrams_in_both_directions() {
    let mut path = TestPath::open_jumbo();
    path.seal_jumbo_reply(1).unwrap();
    path.recover_call();
    path.expect_message();
    assert_eq!(path.echo_probe(), MAX_DATAGRAM_BYTES);

    path.client.send_message(path.now, create_call(2, JUMBO_PAYLOAD_BYTES));
    assert_eq!(path.expect_datagram().len(), MAX_JUMBO_DATAGRAM_BYTES);
    assert_eq!(path.expect_message(), create_call(2, JUMBO_PAYLOAD_BYTES));
    assert_eq!(path.seal_jumbo_reply(3), None);
}

#[test]
fn unanswered_jumbo_probes_become_rare_and_leave_standard_datagrams_in_use() {
    let (mut path, mut probe_count) = (TestPath::open(), 0);
    for number in 1..=6000 {
        path.now += Duration::from_millis(10);
        path.client.send_message(path.now, create_call(0, JUMBO_PAYLOAD_BYTES));
        let outputs: Vec<_> = std::iter::from_fn(|| path.client.poll_output()).collect();
        assert!(matches!(outputs.last(), Some(ClientOutput::Message(_))));
        probe_count += outputs.len() - 1;
        path.complete_call(number, Duration::ZERO);
    }
    assert!((10..20).contains(&probe_count), "{probe_count}");
}

#[test]
fn calls_beyond_the_window_use_the_connection() {
    let mut path = TestPath::open();
    (1..=8).for_each(|number| drop(path.send_call(number)));
    path.client.send_message(path.now, create_call(9, 0));
    assert_eq!(path.expect_message(), create_call(9, 0));
}

#[test]
fn delayed_request_is_repeated_on_the_connection_and_then_refused() {
    let mut path = TestPath::open();
    let request = path.send_call(1);
    path.recover_call();
    assert_eq!(path.expect_message(), create_call(1, 1024));
    assert!(!path.is_accepted_by_server(&request));
}

#[test]
fn lost_reply_is_recovered_sooner_while_the_path_is_lossy() {
    let mut path = TestPath::open();
    path.complete_call(1, Duration::from_millis(1));
    for (number, idle_seconds, expected_ms) in [(2, 0, 200), (3, 9, 5), (4, 10, 200)] {
        path.now += Duration::from_secs(idle_seconds);
        path.answer_call(number, Duration::ZERO);
        assert_eq!(path.recover_call(), Duration::from_millis(expected_ms));
        assert_eq!(path.expect_message(), create_call(number, 1024));
        path.echo_probe();
    }
}

#[test]
fn blocked_call_is_not_repeated_and_gets_its_reply_on_the_connection() {
    let mut path = TestPath::open();
    let request = path.send_call(1);
    assert!(path.is_accepted_by_server(&request));
    path.recover_call();
    path.assert_idle();
    assert_eq!(path.server.seal_reply(path.now, None, &create_reply(1, 0)), None);
    path.complete_call(2, Duration::ZERO);
}

#[test]
fn late_reply_is_no_loss_and_lengthens_the_timeout() {
    let mut path = TestPath::open();
    let mut reply = path.answer_call(1, Duration::from_millis(300));
    path.client.handle_timeout(path.now, &PeakDelay::default());
    path.expect_message();
    assert!(path.client.handle_datagram(path.now, &mut reply).is_some());
    let notice = PathNotice::NotPending(RequestId(1));
    path.client.handle_message(path.now, ServerMessage::Path(notice));
    path.assert_idle();
    path.send_call(2);
    assert_eq!(path.recover_call(), Duration::from_millis(600));
}

#[test]
fn recent_queue_on_any_path_postpones_the_report_of_a_call() {
    for (delay_ms, age_seconds, expected_ms) in
        [(40, 0, 200), (150, 29, 600), (150, 30, 200), (9000, 0, 2000)]
    {
        let (mut path, mut peak_delay) = (TestPath::open(), PeakDelay::default());
        peak_delay.record_delay(path.now, Duration::from_millis(delay_ms));
        path.now += Duration::from_secs(age_seconds);
        peak_delay.record_delay(path.now, Duration::from_millis(1));
        path.send_call(1);
        let sent_at = path.now;
        while let Some(timeout) = path.client.poll_timeout() {
            path.now = timeout;
            path.client.handle_timeout(path.now, &peak_delay);
        }
        assert!(matches!(
            path.expect_message().body,
            ClientMessageBody::Path(PathRequest::Recover(..))
        ));
        assert_eq!(path.now - sent_at, Duration::from_millis(expected_ms), "{delay_ms} ms");
    }
}

#[test]
fn unanswered_probes_delay_no_call_and_become_rare() {
    let mut path = TestPath::exchange_keys(PathConfig::default(), 1400);
    path.expect_datagram();
    let mut probe_count = 0;
    for number in 1..=6000 {
        path.now += Duration::from_millis(10);
        path.client.send_message(path.now, create_call(number, 0));
        let outputs: Vec<_> = std::iter::from_fn(|| path.client.poll_output()).collect();
        assert!(matches!(outputs.last(), Some(ClientOutput::Message(_))));
        probe_count += outputs.len() - 1;
    }
    assert!((10..20).contains(&probe_count), "{probe_count}");
}

#[test]
fn damaged_truncated_reflected_and_duplicated_datagrams_are_ignored() {
    let mut path = TestPath::open();
    let request = path.send_call(1);
    assert!(!request.windows(8).any(|bytes| bytes == [7; 8]), "the payload is in the clear");
    for index in 0..request.len() {
        let mut damaged = request.clone();
        damaged[index] ^= 0x80;
        assert!(!path.is_accepted_by_server(&damaged), "damaged at {index}");
        assert!(!path.is_accepted_by_server(&request[..index]), "truncated at {index}");
    }
    assert!(path.client.handle_datagram(path.now, &mut request.clone()).is_none());
    assert!(path.is_accepted_by_server(&request));
    assert!(!path.is_accepted_by_server(&request));

    let reply = path.server.seal_reply(path.now, None, &create_reply(1, 0)).unwrap();
    assert_eq!(path.server.seal_reply(path.now, None, &create_reply(1, 0)), None);
    assert!(!path.is_accepted_by_server(&reply));
    assert!(path.client.handle_datagram(path.now, &mut reply.clone()).is_some());
    assert!(path.client.handle_datagram(path.now, &mut reply.clone()).is_none());
}

#[test]
fn repeated_offer_does_not_restart_the_nonces() {
    let mut path = TestPath::open();
    path.complete_call(1, Duration::ZERO);
    let notice = PathNotice::Offer(create_offer(1, 65_000));
    path.client.handle_message(path.now, ServerMessage::Path(notice));
    path.complete_call(2, Duration::ZERO);
}

#[test]
fn keys_are_replaced_at_their_packet_limit() {
    let config = PathConfig { max_packets_per_key: 3, ..PathConfig::default() };
    let mut path = TestPath::exchange_keys(config, 1400);
    for key_byte in 2..5 {
        path.echo_probe();
        path.complete_call(1, Duration::ZERO);
        path.complete_call(2, Duration::ZERO);
        path.expect_key_exchange(create_offer(key_byte, 1400));
    }
}

#[test]
fn unanswered_heartbeats_are_not_repeated_and_move_to_the_connection() {
    let mut path = TestPath::open();
    let sender = LeaseHolder::Agent(1.into());
    let heartbeat = Heartbeat { sender, report: None, kind: HeartbeatKind::Query, list_digest: 0 };
    let body = ClientMessageBody::Server(ServerRequest::Heartbeat(heartbeat));
    let message = Arc::new(ClientMessage { id: RequestId(1), body });
    for _ in 0..3 {
        path.client.send_message(path.now, message.clone());
        path.expect_datagram();
        assert_eq!(path.client.poll_timeout(), None);
        path.now += SUPERVISION.heartbeat_interval;
    }

    path.client.send_message(path.now, message.clone());

    path.echo_probe();
    assert_eq!(path.expect_message(), message);
    path.client.send_message(path.now, message);
    path.expect_datagram();
}
