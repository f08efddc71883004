//! Tests of the pacer against a model of servers whose calls slow down as their disks get busy.

use FlushPriority::{Background, Recovery, Urgent};
use tuplelog_protocol::ids::Incarnation;
use tuplelog_protocol::message::RequestId;

use super::*;

const MIB: u64 = 1 << 20;
const STEP: Duration = Duration::from_millis(5);
const SERVER_COUNT: u64 = 3;

fn create_origin(process: ProcessId) -> Origin {
    Origin { connection: ConnectionId(process.0), request: RequestId { handle: 0, number: 0 } }
}

struct Model {
    pacer: FlushPacer,
    now: Uptime,
    capacity: Capacity,
    /// The checkpoint bytes per second that the disks can store.
    disk_rate: f64,
    /// The latency of a call on idle disks, or `None` if there are no calls.
    idle_latency: Option<Duration>,
    /// If present, the disks are throttled: calls wait only for a queue that is longer than this.
    burst_time: Option<Duration>,
    requests: BTreeMap<ProcessId, FlushRequest>,
    /// The chunks in flight, each with the time at which it is stored.
    chunks: VecDeque<(ProcessId, u64, Uptime)>,
    busy_time: Duration,
    /// The mean latency of each feedback interval.
    latencies: Vec<Duration>,
    commits: Vec<(u64, Uptime)>,
    refusals: Vec<u64>,
}

impl Model {
    fn new(disk_rate: f64) -> Self {
        let mut model = Self {
            pacer: FlushPacer::default(),
            now: Uptime::ZERO,
            capacity: Capacity { server_count: SERVER_COUNT, room_bytes: u64::MAX },
            disk_rate,
            idle_latency: Some(Duration::from_millis(4)),
            burst_time: None,
            requests: BTreeMap::new(),
            chunks: VecDeque::new(),
            busy_time: Duration::ZERO,
            latencies: Vec::new(),
            commits: Vec::new(),
            refusals: Vec::new(),
        };
        model.run_for_seconds(2);
        model
    }

    fn start_flush(&mut self, process: u64, length: u64, priority: FlushPriority, seconds: u64) {
        let (process, incarnation) = (ProcessId(process), Incarnation(1));
        let deadline = Duration::from_secs(seconds);
        let request =
            FlushRequest { process, incarnation, length, stored_bytes: 0, priority, deadline };
        self.requests.insert(process, request);
        self.pacer.handle_request(create_origin(process), request, self.now);
    }

    /// Returns when the disks have stored the chunks in flight.
    fn get_idle_time(&self) -> Uptime {
        self.chunks.back().map_or(self.now, |&(.., stored_at)| stored_at)
    }

    fn run_step(&mut self) {
        while let Some((origin, result)) = self.pacer.poll_reply(self.now) {
            let process = ProcessId(origin.connection.0);
            if result.is_err() {
                self.requests.remove(&process);
                self.refusals.push(process.0);
                continue;
            }
            let length = self.pacer.permits[&process].flush.get_chunk_bytes();
            let stored_at =
                self.get_idle_time() + Duration::from_secs_f64(length as f64 / self.disk_rate);
            self.chunks.push_back((process, length, stored_at));
        }
        self.busy_time += STEP.min(self.get_idle_time() - self.now);
        self.now += STEP;
        while let Some((process, length, _)) = self.chunks.pop_front_if(|chunk| chunk.2 <= self.now)
        {
            self.acknowledge_chunk(process, length);
        }
        if self.now.as_millis().is_multiple_of(500) {
            self.send_heartbeat();
        }
        self.pacer.handle_tick(self.now);
    }

    fn acknowledge_chunk(&mut self, process: ProcessId, length: u64) {
        let request = self.requests.get_mut(&process).unwrap();
        request.stored_bytes += length;
        if request.stored_bytes < request.length {
            return self.pacer.handle_request(create_origin(process), *request, self.now);
        }
        self.requests.remove(&process);
        self.pacer.end_flush(process);
        self.commits.push((process.0, self.now));
    }

    fn send_heartbeat(&mut self) {
        let utilization = std::mem::take(&mut self.busy_time).as_secs_f64() / 0.5;
        let latency = self.idle_latency.map(|latency| match self.burst_time {
            Some(burst_time) => {
                latency + self.get_idle_time().saturating_sub(self.now + burst_time)
            }
            None => latency.div_f64(1.02 - utilization),
        });
        self.latencies.extend(latency);
        self.pacer.handle_heartbeat(self.capacity, latency.map(Into::into).unwrap_or_default());
    }

    fn run_for_seconds(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.run_step();
        }
    }

    /// Returns the seconds until every flush has ended.
    fn run_until_idle(&mut self) -> f64 {
        let start = self.now;
        while !self.requests.is_empty() {
            assert!(self.now - start < Duration::from_hours(1), "a flush starves");
            self.run_step();
        }
        assert_eq!(self.pacer.in_flight_bytes, 0);
        (self.now - start).as_secs_f64()
    }

    fn list_committed(&self) -> Vec<u64> {
        self.commits.iter().map(|(process, _)| *process).collect()
    }

    fn get_latency_quantile(&self, percent: usize) -> Duration {
        let mut latencies = self.latencies.clone();
        latencies.sort_unstable();
        latencies[latencies.len() * percent / 100]
    }
}

#[test]
fn background_flushes_use_a_share_of_any_disk_and_keep_calls_fast() {
    for disk_rate in [80e6, 800e6, 3e9] {
        let mut model = Model::new(disk_rate);
        let length = disk_rate as u64 / 4;
        (0..80).for_each(|process| model.start_flush(process, length, Background, 1));
        let seconds = model.run_until_idle();
        assert!(seconds < 120.0, "{seconds} s at {disk_rate} B/s");
        assert!(model.get_latency_quantile(90) < Duration::from_millis(7), "{disk_rate} B/s");
    }
}

#[test]
fn recovery_deadline_raises_the_rate() {
    for disk_rate in [80e6, 800e6] {
        let mut model = Model::new(disk_rate);
        let length = disk_rate as u64 / 4;
        (0..50).for_each(|process| model.start_flush(process, length, Recovery, 30));
        let seconds = model.run_until_idle();
        assert!(seconds < 30.0, "{seconds} s at {disk_rate} B/s");
        assert!(model.get_latency_quantile(90) < Duration::from_millis(20), "{disk_rate} B/s");
    }
}

#[test]
fn urgent_flushes_saturate_the_disks_and_overdue_ones_nearly() {
    for (priority, max_seconds) in [(Urgent, 30.5), (Recovery, 43.0)] {
        let mut model = Model::new(800e6);
        (0..240).for_each(|process| model.start_flush(process, 100_000_000, priority, 0));
        let seconds = model.run_until_idle();
        assert!(seconds < max_seconds, "{seconds} s with priority {priority:?}");
    }
}

#[test]
fn throttled_disks_that_are_too_slow_for_the_deadlines_rarely_delay_calls() {
    for priority in [Background, Recovery] {
        let mut model = Model::new(60e6);
        model.burst_time = Some(Duration::from_millis(100));
        (0..72).for_each(|process| model.start_flush(process, 100_000_000, priority, 20));
        let seconds = model.run_until_idle();
        let mean_latency = model.latencies.iter().sum::<Duration>() / model.latencies.len() as u32;
        println!("{priority:?}: {seconds} s at {mean_latency:?}");
        assert!(seconds < 180.0 && mean_latency < Duration::from_millis(10));
    }
}

#[test]
fn flushes_accelerate_while_there_are_no_calls() {
    let mut model = Model::new(800e6);
    model.idle_latency = None;
    (0..240).for_each(|process| model.start_flush(process, 100_000_000, Background, 100));
    assert!(model.run_until_idle() < 35.0);
}

#[test]
fn rate_recovers_when_the_program_itself_has_slowed_its_calls() {
    let mut model = Model::new(800e6);
    model.idle_latency = Some(Duration::from_millis(100));
    (0..64).for_each(|process| model.start_flush(process, 100_000_000, Background, 100));
    assert!(model.run_until_idle() < 120.0);
}

#[test]
fn flushes_end_in_deadline_order_after_urgent_ones() {
    let mut model = Model::new(800e6);
    let flushes = [(Background, 50), (Recovery, 40), (Background, 30), (Urgent, 0), (Recovery, 20)];
    for (process, (priority, seconds)) in flushes.into_iter().enumerate() {
        model.start_flush(process as u64, 40 * MIB, priority, seconds);
    }
    model.run_until_idle();
    assert_eq!(model.list_committed(), [3, 4, 2, 1, 0]);
}

#[test]
fn overdue_background_flushes_do_not_make_a_recovery_flush_late() {
    let mut model = Model::new(80e6);
    (1..50).for_each(|process| model.start_flush(process, 100 * MIB, Background, 0));
    model.start_flush(0, 100 * MIB, Recovery, 20);
    model.run_for_seconds(20);
    assert!(model.list_committed().contains(&0));
}

#[test]
fn new_leader_continues_started_flushes_even_without_free_space() {
    let mut model = Model::new(80e6);
    model.start_flush(0, 400 * MIB, Urgent, 0);
    model.run_for_seconds(1);
    (model.pacer, model.capacity.room_bytes) = (FlushPacer::default(), 0);
    model.run_until_idle();
    assert_eq!(model.list_committed(), [0]);
}

#[test]
fn flush_starts_only_if_it_fits_beside_those_in_progress_however_slow_they_are() {
    let mut model = Model::new(1e6);
    model.capacity.room_bytes = 150 * MIB;
    model.run_for_seconds(1);
    model.start_flush(0, 151 * MIB, Urgent, 0);
    model.start_flush(1, 60 * MIB, Urgent, 0);
    model.run_for_seconds(40);
    model.start_flush(2, 60 * MIB, Urgent, 0);
    model.start_flush(3, 4 * MIB, Urgent, 0);
    model.run_until_idle();
    model.start_flush(4, 150 * MIB, Urgent, 0);
    model.run_until_idle();
    assert_eq!((model.list_committed(), model.refusals), (vec![3, 1, 4], vec![0, 2]));
}

#[test]
fn reservation_of_a_silent_process_expires() {
    let mut model = Model::new(80e6);
    model.capacity.room_bytes = 150 * MIB;
    model.start_flush(0, 100 * MIB, Urgent, 0);
    model.run_step();
    model.chunks.clear();
    for process in [1, 2] {
        model.run_for_seconds(20);
        model.start_flush(process, 100 * MIB, Urgent, 0);
    }
    model.run_for_seconds(5);
    assert_eq!((model.list_committed(), model.refusals), (vec![2], vec![1]));
}
