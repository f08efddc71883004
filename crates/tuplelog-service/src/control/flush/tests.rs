use tuplelog_protocol::ids::Incarnation;
use tuplelog_protocol::message::RequestId;

use super::*;

const MIB: u64 = 1 << 20;

struct Fixture {
    admission: FlushAdmission,
    now: Uptime,
    growth_bytes: u64,
}

impl Fixture {
    fn new(server_count: u64, room_bytes: u64) -> Self {
        let mut admission = FlushAdmission::default();
        admission.set_capacity(Capacity { server_count, room_bytes });
        Self { admission, now: Uptime::ZERO, growth_bytes: 0 }
    }

    /// Each process has the connection with its number.
    fn send_request(&mut self, number: u64, length: u64, stored_bytes: Option<u64>, seconds: u64) {
        let (process, incarnation) = (ProcessId(number), Incarnation(1));
        let deadline = Duration::from_secs(seconds);
        let request = FlushRequest {
            process,
            incarnation,
            length,
            stored_bytes,
            growth_bytes: self.growth_bytes,
            deadline,
        };
        let origin = Origin { connection: ConnectionId(number), request: RequestId::default() };
        self.admission.handle_request(origin, request, self.now);
    }

    /// Returns the processes that are admitted, and those that are refused.
    fn take_replies(&mut self) -> (Vec<u64>, Vec<u64>) {
        let replies: Vec<_> = std::iter::from_fn(|| self.admission.poll_reply(self.now)).collect();
        let list_processes = |is_admitted| {
            let selected = replies.iter().filter(|(_, result)| result.is_ok() == is_admitted);
            selected.map(|(origin, _)| origin.connection.0).collect()
        };
        (list_processes(true), list_processes(false))
    }

    fn start_flush(&mut self, number: u64, length: u64) -> bool {
        self.send_request(number, length, None, 0);
        self.take_replies().0 == [number]
    }

    fn advance_seconds(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.admission.handle_tick(self.now);
    }
}

#[test]
fn window_grows_with_server_count_and_leaves_room_for_due_flushes() {
    for server_count in [1, 5] {
        let mut fixture = Fixture::new(server_count, u64::MAX);
        for (numbers, seconds) in [(0..100, 60), (100..200, 0)] {
            numbers.clone().for_each(|number| fixture.send_request(number, 9 * MIB, None, seconds));
            let expected: Vec<_> = numbers.take(8 * server_count as usize).collect();
            assert_eq!(fixture.take_replies(), (expected, vec![]));
        }
    }
}

#[test]
fn flushes_start_in_deadline_order_and_a_repeated_request_keeps_its_position() {
    let mut fixture = Fixture::new(1, u64::MAX);
    for (number, seconds) in [(0, 50), (1, 40), (2, 30), (3, 60), (3, 0), (2, 90), (4, 20)] {
        fixture.send_request(number, 40 * MIB, None, seconds);
    }
    assert_eq!(fixture.take_replies(), (vec![3, 4, 2, 1, 0], vec![]));
}

#[test]
fn flush_whose_connection_has_closed_is_not_admitted() {
    let mut fixture = Fixture::new(1, u64::MAX);
    (0..3).for_each(|number| fixture.send_request(number, 40 * MIB, None, 0));
    fixture.admission.handle_disconnect(ConnectionId(1));
    assert_eq!(fixture.take_replies(), (vec![0, 2], vec![]));
}

#[test]
fn new_leader_continues_started_flushes_even_without_free_space() {
    let mut fixture = Fixture::new(1, 0);
    fixture.send_request(0, 400 * MIB, Some(0), 0);
    fixture.send_request(1, 400 * MIB, None, 0);
    assert_eq!(fixture.take_replies(), (vec![0], vec![1]));
}

#[test]
fn flush_starts_only_if_it_fits_beside_those_in_progress_however_slow_they_are() {
    let mut fixture = Fixture::new(3, 150 * MIB);
    assert!(!fixture.start_flush(0, 151 * MIB));
    assert!(fixture.start_flush(1, 60 * MIB));
    for _ in 0..40 {
        fixture.advance_seconds(1);
        fixture.send_request(1, 60 * MIB, Some(0), 0);
        fixture.take_replies();
    }
    assert!(!fixture.start_flush(2, 60 * MIB));
    assert!(fixture.start_flush(3, 4 * MIB));
    fixture.admission.handle_commit(ProcessId(1), fixture.now);
    assert!(fixture.start_flush(4, 150 * MIB));
}

#[test]
fn flush_starts_only_if_it_leaves_room_for_the_next_one() {
    let mut fixture = Fixture::new(3, 150 * MIB);
    fixture.growth_bytes = 51 * MIB;
    assert!(!fixture.start_flush(0, 100 * MIB));
    fixture.growth_bytes = 50 * MIB;
    assert!(fixture.start_flush(0, 100 * MIB));
}

#[test]
fn small_flushes_count_against_the_room_until_a_report_includes_them() {
    let mut fixture = Fixture::new(3, MIB);
    let count_started = |fixture: &mut Fixture, first: u64| {
        fixture.admission.set_capacity(Capacity { server_count: 3, room_bytes: MIB });
        (first..first + 10).filter(|&number| fixture.start_flush(number, 64 << 10)).count()
    };
    assert_eq!([count_started(&mut fixture, 0), count_started(&mut fixture, 10)], [4, 0]);
    fixture.advance_seconds(1);
    assert_eq!(count_started(&mut fixture, 20), 4);
}

#[test]
fn reservation_of_a_silent_process_expires() {
    let mut fixture = Fixture::new(3, 150 * MIB);
    assert!(fixture.start_flush(0, 100 * MIB));
    fixture.advance_seconds(9);
    assert!(!fixture.start_flush(1, 100 * MIB));
    fixture.advance_seconds(1);
    assert!(fixture.start_flush(1, 100 * MIB));
}
