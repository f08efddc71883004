use std::time::Duration;

use tuplelog_protocol::ids::Incarnation;
use tuplelog_protocol::message::RequestId;

use super::budget::ClusterDiskCapacity;
use super::*;

const MIB: u64 = 1 << 20;

/// Returns servers at `Exhausted` that have `available_bytes` before `Depleted`.
fn create_capacity(server_count: u64, available_bytes: u64) -> Capacity {
    let disk = ClusterDiskCapacity {
        checkpoint_bytes: available_bytes,
        protected_bytes: available_bytes,
        durable_bytes: available_bytes,
        has_checkpoint_reserve: true,
    };
    Capacity { server_count, disk, quota_bytes: None, max_checkpoint_bytes: 0 }
}

struct Fixture {
    admission: FlushAdmission,
    now: Uptime,
    growth_bytes: u64,
    is_awaited: bool,
}

impl Fixture {
    fn new(server_count: u64, available_bytes: u64) -> Self {
        let mut admission = FlushAdmission::default();
        admission.set_capacity(create_capacity(server_count, available_bytes));
        Self { admission, now: Uptime::ZERO, growth_bytes: 0, is_awaited: false }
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
            is_awaited: self.is_awaited,
            blocked_bytes: None,
            is_optional: false,
            part_count: 1,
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

    /// Reports servers at `Exhausted`, whose cleaners may keep 5 MiB.
    fn set_available_bytes(&mut self, available_bytes: u64, max_checkpoint_bytes: u64) {
        let mut capacity = Capacity { max_checkpoint_bytes, ..create_capacity(3, available_bytes) };
        capacity.disk.durable_bytes -= 5 * MIB;
        self.admission.set_capacity(capacity);
    }

    fn advance_seconds(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.admission.handle_tick(self.now);
    }
}

#[test]
fn window_grows_with_server_count_and_leaves_capacity_for_due_flushes() {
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
fn flush_starts_only_if_it_leaves_capacity_for_the_next_one() {
    let mut fixture = Fixture::new(3, 150 * MIB);
    fixture.growth_bytes = 51 * MIB;
    assert!(!fixture.start_flush(0, 100 * MIB));
    fixture.growth_bytes = 50 * MIB;
    assert!(fixture.start_flush(0, 100 * MIB));
}

#[test]
fn small_flushes_count_against_the_capacity_until_a_report_includes_them() {
    let mut fixture = Fixture::new(3, MIB);
    let count_started = |fixture: &mut Fixture, first: u64| {
        fixture.admission.set_capacity(create_capacity(3, MIB));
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

#[test]
fn first_flush_leaves_capacity_for_garbage_and_for_a_larger_checkpoint() {
    let mut fixture = Fixture::new(3, 0);
    fixture.set_available_bytes(49 * MIB, 24 * MIB);
    fixture.growth_bytes = 23 * MIB;
    assert!(!fixture.start_flush(0, 24 * MIB));
    fixture.growth_bytes = 4 * MIB;
    assert_eq!((0..10).filter(|&number| fixture.start_flush(number, 4 * MIB)).count(), 5);
}

#[test]
fn first_flush_waits_for_its_reserve_while_puts_can_take_its_capacity() {
    let (mut fixture, mut capacity) = (Fixture::new(3, 0), create_capacity(3, 49 * MIB));
    capacity.max_checkpoint_bytes = 40 * MIB;
    (capacity.disk.protected_bytes, capacity.disk.has_checkpoint_reserve) = (24 * MIB, false);
    fixture.admission.set_capacity(capacity);
    assert!(!fixture.start_flush(0, 40 * MIB));
    capacity.disk.has_checkpoint_reserve = true;
    fixture.admission.set_capacity(capacity);
    assert!(fixture.start_flush(0, 40 * MIB));
}

#[test]
fn awaited_small_flushes_that_free_nothing_leave_the_capacity_of_garbage() {
    let mut fixture = Fixture::new(3, 0);
    fixture.set_available_bytes(5 * MIB, 64 << 10);
    fixture.is_awaited = true;
    fixture.growth_bytes = 64 << 10;
    assert!(!fixture.start_flush(0, 64 << 10));
    fixture.growth_bytes = 0;
    assert!(fixture.start_flush(0, 64 << 10));
}

#[test]
fn flush_before_a_finish_is_told_whether_capacity_can_come() {
    let refuse = |fixture: &mut Fixture, length| {
        let request = FlushRequest {
            process: ProcessId(9),
            incarnation: Incarnation(1),
            length,
            part_count: 1,
            stored_bytes: None,
            growth_bytes: 0,
            is_awaited: true,
            blocked_bytes: None,
            is_optional: true,
            deadline: Duration::ZERO,
        };
        let origin = Origin { connection: ConnectionId(9), request: RequestId::default() };
        fixture.admission.handle_request(origin, request, fixture.now);
        let replies = std::iter::from_fn(|| fixture.admission.poll_reply(fixture.now));
        replies.last().unwrap().1.unwrap_err()
    };
    let (may_fit, is_final) = (
        |refusal| matches!(refusal, Refusal::Busy(BusyCause::Full(_))),
        |refusal| matches!(refusal, Refusal::Busy(BusyCause::NoCheckpointCapacity(_))),
    );
    assert!(may_fit(refuse(&mut Fixture::new(0, 0), 50 * MIB)));
    let mut fixture = Fixture::new(3, 60 * MIB);
    assert!(is_final(refuse(&mut fixture, 70 * MIB)));
    fixture.send_request(1, 30 * MIB, Some(0), 0);
    assert!(may_fit(refuse(&mut fixture, 50 * MIB)));
    assert!(is_final(refuse(&mut fixture, 70 * MIB)));
}
