//! Each check accepts a correct history and rejects a nearly identical one.

use std::fs;
use std::time::Duration;

use tuplelog_checker::history::{
    Call, Checkpoint, Collective, Entry, Event, Fault, Operation, Outcome, Template, Tuple, Wait,
};
use tuplelog_checker::{Check, CheckOptions, HistoryError, Report, check_history};

const MAX_DELAY: Duration = Duration::from_secs(1);

/// The file of one worker. Times are in milliseconds.
#[derive(Clone, Default)]
struct Worker(Vec<Entry>);

impl Worker {
    fn open(name: &str) -> Self {
        Self::reopen(name, 1, 0, None)
    }

    fn reopen(name: &str, incarnation: u64, time_ms: u64, checkpoint: Option<Checkpoint>) -> Self {
        Self::default()
            .add_event(time_ms, Event::Start { process: name.into(), machine: "machine".into() })
            .add_event(time_ms, Event::Open { incarnation, checkpoint })
    }

    /// Opens stream `index` of two of the worker `a`, and completes its restore.
    fn open_stream(index: u32, incarnation: u64, time_ms: u64, part: Option<Checkpoint>) -> Self {
        let mut stream = Self::reopen(&format!("a/{index}"), incarnation, time_ms, part);
        let event = Event::Stream { worker: "a".into(), stream_count: 2 };
        stream.0.insert(1, Entry { event, ..stream.0[0] });
        stream.add_event(time_ms, Event::CompleteRestore)
    }

    fn add_event(mut self, time_ms: u64, event: Event) -> Self {
        self.0.push(Entry { time_ns: time_ms * 1_000_000, event });
        self
    }

    fn add_call(self, [start_ms, end_ms]: [u64; 2], call: Call, outcome: Outcome) -> Self {
        self.add_event(start_ms, Event::Invoke(call)).add_event(end_ms, Event::Return(outcome))
    }

    fn add_put(self, times: [u64; 2], id: i64) -> Self {
        self.add_call(times, Call::Put(vec![create_tuple(id)]), Outcome::Done)
    }

    fn add_fetch(self, times: [u64; 2], call: Call, ids: &[i64]) -> Self {
        self.add_call(times, call, Outcome::Tuples(ids.iter().copied().map(create_tuple).collect()))
    }

    fn add_take(self, times: [u64; 2], ids: &[i64]) -> Self {
        self.add_fetch(times, Call::Take { template: match_tag(), wait: Wait::Never }, ids)
    }

    fn add_finish(self) -> Self {
        self.add_event(1_000_000, Event::Invoke(Call::Finish))
    }
}

fn create_tuple(id: i64) -> Tuple {
    Tuple { tag: "tag".into(), key: id % 10, id, digest: 7 }
}

fn match_tag() -> Template {
    Template { tag: Some("tag".into()), ..Template::default() }
}

fn create_read(wait: Wait) -> Call {
    Call::Read { template: match_tag(), wait }
}

fn create_kill(name: &str, time_ms: u64) -> Worker {
    let start_ns = time_ms * 1_000_000;
    let killed_processes = vec![(name.into(), start_ns)];
    let fault = Fault { start_ns, killed_processes, ..Fault::default() };
    Worker::default().add_event(time_ms, Event::Fault(fault))
}

fn format_file(worker: &Worker) -> String {
    worker.0.iter().map(|entry| serde_json::to_string(entry).unwrap() + "\n").collect()
}

fn check_files(files: impl IntoIterator<Item = String>) -> Result<Report, HistoryError> {
    check_files_of_clocks(files, Duration::ZERO)
}

fn check_files_of_clocks(
    files: impl IntoIterator<Item = String>,
    clock_uncertainty: Duration,
) -> Result<Report, HistoryError> {
    let directory = tempfile::tempdir().unwrap();
    for (index, text) in files.into_iter().enumerate() {
        fs::write(directory.path().join(format!("{index}.jsonl")), text).unwrap();
    }
    check_history(directory.path(), CheckOptions { max_delay: MAX_DELAY, clock_uncertainty })
}

/// Returns the checks that fail, whichever order the files are read in.
#[track_caller]
fn find_failures(workers: &[Worker]) -> Vec<Check> {
    let report = check_files(workers.iter().map(format_file)).unwrap();
    let reversed = check_files(workers.iter().rev().map(format_file)).unwrap();
    assert_eq!(report.verified, report.violations.is_empty());
    assert_eq!(report.verified, reversed.verified);
    report.violation_counts.into_keys().collect()
}

/// Checks one process that puts tuple 1 from 10 to 20 ms, and then makes the calls of `add_calls`.
#[track_caller]
fn check_after_put(add_calls: impl FnOnce(Worker) -> Worker) -> Vec<Check> {
    find_failures(&[add_calls(Worker::open("a").add_put([10, 20], 1)).add_finish()])
}

#[test]
fn acknowledged_tuple_must_stay_until_taken() {
    assert_eq!(check_after_put(|a| a.add_take([30, 40], &[1]).add_take([50, 60], &[])), []);
    assert_eq!(check_after_put(|a| a.add_take([30, 40], &[])), [Check::NoLoss]);
}

#[test]
fn tuple_that_was_seen_must_stay_though_its_put_never_returned() {
    let producer = Worker::open("a").add_event(10, Event::Invoke(Call::Put(vec![create_tuple(1)])));
    let check = |ids| {
        let reader = Worker::open("b").add_fetch([20, 30], create_read(Wait::Never), ids);
        find_failures(&[producer.clone(), reader.add_take([40, 50], &[]).add_finish()])
    };
    assert_eq!(check(&[]), [Check::Completion]);
    assert_eq!(check(&[1]), [Check::NoLoss, Check::Completion]);
}

#[test]
fn take_that_never_returned_may_have_removed_a_tuple() {
    let take = Call::Take { template: match_tag(), wait: Wait::Forever };
    let producer = Worker::open("a").add_put([10, 20], 1).add_take([40, 50], &[]).add_finish();
    let taker = Worker::open("b").add_event(30, Event::Invoke(take));
    assert_eq!(find_failures(&[producer, taker]), [Check::Completion]);
}

#[test]
fn tuple_is_taken_once_and_listed_once() {
    let take_twice = |a: Worker| a.add_take([30, 40], &[1]).add_take([50, 60], &[1]);
    assert_eq!(check_after_put(take_twice), [Check::ExactlyOnce]);
    let read_all = || Call::ReadAll { template: match_tag(), max_count: None };
    assert_eq!(check_after_put(|a| a.add_fetch([30, 40], read_all(), &[1])), []);
    assert_eq!(
        check_after_put(|a| a.add_fetch([30, 40], read_all(), &[1, 1])),
        [Check::ExactlyOnce]
    );
}

#[test]
fn replay_must_repeat_calls_and_outcomes() {
    let first = Worker::open("a").add_put([1, 2], 1).add_put([3, 4], 2).add_take([5, 6], &[1]);
    let check = |put_id, taken_id| {
        let second =
            Worker::reopen("a", 2, 20, None).add_put([21, 22], 1).add_put([23, 24], put_id);
        let second = second.add_take([25, 26], &[taken_id]).add_finish();
        find_failures(&[first.clone(), create_kill("a", 10), second])
    };
    assert_eq!(check(2, 1), []);
    assert_eq!(check(2, 2), [Check::IdenticalReplay]);
    assert_eq!(check(3, 1), [Check::IdenticalReplay]);
}

#[test]
fn returned_tuples_and_values_must_have_been_sent() {
    assert_eq!(check_after_put(|a| a.add_take([30, 40], &[2])), [Check::NoPhantom]);
    let take_early = |a: Worker| a.add_take([30, 40], &[2]).add_put([50, 60], 2);
    assert_eq!(check_after_put(take_early), [Check::NoPhantom]);
    let damaged = Outcome::Tuples(vec![Tuple { digest: 8, ..create_tuple(1) }]);
    let read_damaged = |a: Worker| a.add_call([30, 40], create_read(Wait::Never), damaged);
    assert_eq!(check_after_put(read_damaged), [Check::NoPhantom]);
    let record =
        |value| check_after_put(|a| a.add_call([30, 40], Call::Record(5), Outcome::Value(value)));
    assert_eq!((record(5), record(6)), (vec![], vec![Check::NoPhantom]));
}

#[test]
fn read_may_overlap_the_take_of_its_tuple_but_not_follow_it() {
    let taker = Worker::open("a").add_put([10, 20], 1).add_take([30, 40], &[1]).add_finish();
    let check = |times| {
        let reader = Worker::open("b").add_fetch(times, create_read(Wait::Never), &[1]);
        find_failures(&[taker.clone(), reader.add_finish()])
    };
    assert_eq!(check([39, 50]), []);
    assert_eq!(check([41, 50]), [Check::NoStaleRead]);
}

#[test]
fn only_try_read_must_find_a_match_that_moves() {
    let mover = Worker::open("a").add_put([10, 20], 1).add_put([30, 40], 2);
    let mover = mover.add_take([50, 60], &[1]).add_take([90, 100], &[2]).add_finish();
    let check = |times, call| {
        find_failures(&[mover.clone(), Worker::open("b").add_fetch(times, call, &[]).add_finish()])
    };
    let read_all = || Call::ReadAll { template: match_tag(), max_count: Some(1) };
    assert_eq!(check([25, 70], create_read(Wait::Never)), [Check::LinearizableNoMatch]);
    assert_eq!(check([25, 45], create_read(Wait::Never)), [Check::LinearizableNoMatch]);
    assert_eq!(check([19, 70], create_read(Wait::Never)), []);
    assert_eq!(check([25, 91], create_read(Wait::Never)), []);
    assert_eq!(check([25, 70], create_read(Wait::TimeoutMs(5))), []);
    assert_eq!(check([25, 45], create_read(Wait::TimeoutMs(5))), [Check::NoOmission]);
    assert_eq!(check([25, 70], create_read(Wait::TimeoutMs(50))), [Check::NoOmission]);
    assert_eq!(check([25, 70], read_all()), []);
    assert_eq!(check([25, 45], read_all()), [Check::NoOmission]);
}

#[test]
fn results_must_match_their_templates_and_counts() {
    let read_key = |key| {
        let template = Template { key: Some(key), ..Template::default() };
        check_after_put(|a| a.add_fetch([30, 40], Call::Read { template, wait: Wait::Never }, &[1]))
    };
    assert_eq!((read_key(1), read_key(2)), (vec![], vec![Check::ValidResult]));
    let take_each = Call::TakeEach(vec![match_tag(); 2]);
    assert_eq!(check_after_put(|a| a.add_fetch([30, 40], take_each, &[1])), [Check::ValidResult]);
}

#[test]
fn replaced_incarnation_completes_no_new_call() {
    let check = |zombie_times, incarnation| {
        let zombie = Worker::open("a").add_put(zombie_times, 1);
        let successor = Worker::reopen("a", incarnation, 20, None).add_put([50, 60], 1);
        find_failures(&[zombie, create_kill("a", 10), successor.add_finish()])
    };
    assert_eq!(check([19, 30], 2), []);
    assert_eq!(check([21, 30], 2), [Check::Fencing]);
    assert!(check([1, 2], 1).contains(&Check::Fencing));
}

#[test]
fn restored_checkpoint_is_written_and_not_older_than_a_committed_one() {
    let checkpoint = Checkpoint { call_count: 1, digest: 5 };
    let written = Worker::open("a").add_put([1, 2], 1).add_event(3, Event::Checkpoint(checkpoint));
    let committed = written.clone().add_event(4, Event::CheckpointCommitted);
    let check = |first: &Worker, restored: Option<Checkpoint>| {
        let second = Worker::reopen("a", 2, 20, restored);
        let second = if restored.is_none() { second.add_put([21, 22], 1) } else { second };
        find_failures(&[first.clone(), create_kill("a", 10), second.add_finish()])
    };
    let has_failed = |failures: Vec<Check>| failures.contains(&Check::LatestCheckpoint);
    assert!(!has_failed(check(&written, None)));
    assert!(!has_failed(check(&committed, Some(checkpoint))));
    assert!(has_failed(check(&committed, None)));
    assert!(has_failed(check(&committed, Some(Checkpoint { digest: 6, ..checkpoint }))));
}

#[test]
fn restart_needs_a_cause_and_must_be_in_time() {
    let check = |fault: Worker, restart_ms| {
        let second = Worker::reopen("a", 2, restart_ms, None).add_put([restart_ms; 2], 1);
        let first = Worker::open("a").add_put([1, 2], 1);
        find_failures(&[first, create_kill("b", 10), fault, second.add_finish()])
    };
    let create_fault = |fault| Worker::default().add_event(900, Event::Fault(fault));
    let suspicion = Fault { suspected_machines: vec!["machine".into()], ..Fault::default() };
    let killed_processes = vec![("a".into(), 0)];
    let outage = Fault { killed_processes, is_outage: true, ..Fault::default() };
    assert_eq!(check(create_kill("a", 10), 1000), []);
    assert_eq!(check(create_fault(suspicion), 1000), []);
    assert_eq!(check(Worker::default(), 1000), [Check::NoSurvivorRestart]);
    assert_eq!(check(create_kill("a", 1001), 1000), [Check::NoSurvivorRestart]);
    assert_eq!(check(create_kill("a", 10), 1100), [Check::BoundedDelay]);
    assert_eq!(check(create_fault(outage), 1100), []);
}

#[test]
fn worker_of_a_suspected_machine_may_be_replaced_only_after_a_stall_of_the_lease() {
    let check = |last_call_ms, fault_end_ms| {
        let first = Worker::open("a").add_put([1, 2], 1).add_put([4_999, 5_000], 2);
        let first = first.add_put([last_call_ms; 2], 3);
        let second = (1..=3).fold(Worker::reopen("a", 2, 11_000, None), |worker, id| {
            worker.add_put([11_000; 2], id)
        });
        let suspected_machines = vec!["machine".into()];
        let fault = Fault { suspected_machines, lease_ms: 9_000, ..Fault::default() };
        let fault = Worker::default().add_event(fault_end_ms, Event::Fault(fault));
        find_failures(&[first, fault, second.add_finish()])
    };
    assert_eq!(check(5_000, 12_000), []);
    assert_eq!(check(8_000, 12_000), [Check::NoSurvivorRestart]);
    assert_eq!(check(5_000, 6_000), [Check::NoSurvivorRestart]);
}

#[test]
fn kill_or_crash_explains_only_one_restart() {
    let check = |kill_count, has_second_crashed| {
        let first = Worker::open("a").add_put([1, 2], 1);
        let second = Worker::reopen("a", 2, 100, None).add_put([100; 2], 1);
        let second = if has_second_crashed { second.add_event(150, Event::Crash) } else { second };
        let third = Worker::reopen("a", 3, 200, None).add_put([200; 2], 1);
        let killed_processes = vec![("a".into(), 10); kill_count];
        let fault = Event::Fault(Fault { killed_processes, ..Fault::default() });
        find_failures(&[first, second, third.add_finish(), Worker::default().add_event(900, fault)])
    };
    assert_eq!(check(1, false), [Check::NoSurvivorRestart]);
    assert_eq!((check(2, false), check(1, true)), (vec![], vec![]));
}

#[test]
fn only_a_call_that_waits_for_a_tuple_may_be_slow() {
    let check = |wait| check_after_put(|a| a.add_fetch([30, 2000], create_read(wait), &[1]));
    assert_eq!((check(Wait::Forever), check(Wait::Never)), (vec![], vec![Check::BoundedDelay]));
}

#[test]
fn every_process_must_finish_without_an_error() {
    let fail = |a: Worker| a.add_event(30, Event::Error("divergence".into()));
    assert_eq!(check_after_put(fail), [Check::Completion]);
    let spawn = |a: Worker| a.add_call([30, 40], Call::Spawn("child".into()), Outcome::Done);
    assert_eq!(check_after_put(spawn), [Check::Completion]);
    assert_eq!(find_failures(&[Worker::open("a").add_put([1, 2], 1)]), [Check::Completion]);
}

#[test]
fn torn_last_line_is_ignored_but_other_damage_is_an_error() {
    let text = format_file(&Worker::open("a").add_finish());
    assert!(check_files([format!("{text}{{\"time_ns")]).unwrap().verified);
    assert!(check_files([text.replace('\n', "\r\n")]).unwrap().verified);
    let error = check_files([format!("{text}{{\"time_ns\n")]).unwrap_err();
    assert!(matches!(error, HistoryError::InvalidLine { line_number: 4, .. }), "{error}");
    let unopened = Worker::default().add_finish();
    assert!(matches!(check_files([format_file(&unopened)]), Err(HistoryError::InvalidLine { .. })));
    assert!(matches!(check_files([]), Err(HistoryError::Empty(_))));
}

#[test]
fn example_in_the_documentation_is_a_valid_history() {
    let lines =
        include_str!("../src/history.rs").lines().filter_map(|line| line.strip_prefix("//! {"));
    let report = check_files([lines.map(|line| format!("{{{line}\n")).collect()]).unwrap();
    assert!(report.verified && report.call_count == 3, "{report:?}");
}

/// Returns the checks that fail if the clocks of `workers` may differ by `uncertainty_ms`.
fn find_failures_of_clocks(workers: &[Worker], uncertainty_ms: u64) -> Vec<Check> {
    let uncertainty = Duration::from_millis(uncertainty_ms);
    let report = check_files_of_clocks(workers.iter().map(format_file), uncertainty).unwrap();
    report.violation_counts.into_keys().collect()
}

#[test]
fn order_is_violated_only_by_more_than_the_clock_uncertainty() {
    let producer = Worker::open("a").add_put([100, 110], 1).add_finish();
    let create_consumer = || Worker::open("b");
    let stale_read = create_consumer().add_fetch([160, 170], create_read(Wait::Forever), &[1]);
    let taker = Worker::open("c").add_take([120, 130], &[1]).add_finish();
    for (others, check) in [
        (vec![create_consumer().add_take([60, 70], &[1]).add_finish()], Check::NoPhantom),
        (vec![create_consumer().add_take([140, 150], &[]).add_finish()], Check::NoLoss),
        (vec![taker, stale_read.add_finish()], Check::NoStaleRead),
    ] {
        let workers = [vec![producer.clone()], others].concat();
        assert_eq!(find_failures_of_clocks(&workers, 29), [check]);
        assert_eq!(find_failures_of_clocks(&workers, 30), []);
    }
}

#[test]
fn tuple_that_is_taken_twice_is_found_under_any_clock_uncertainty() {
    let first = Worker::open("a").add_put([10, 20], 1).add_take([30, 40], &[1]).add_finish();
    let second = Worker::open("b").add_take([30, 40], &[1]).add_finish();
    assert_eq!(find_failures_of_clocks(&[first, second], u64::MAX), [Check::ExactlyOnce]);
}

#[test]
fn standby_fences_and_completes_new_calls_only_after_its_promotion() {
    let original = Worker::open("a").add_put([10, 20], 1);
    let mut standby = Worker::reopen("a", 2, 30, None).add_put([40, 50], 1);
    standby.0.insert(1, Entry { event: Event::Standby, ..standby.0[0] });
    let promoted = standby.clone().add_event(55, Event::Promoted);
    let add_new_call = |worker: &Worker| worker.clone().add_put([60, 70], 2).add_finish();
    let check = |left, right: &Worker| find_failures(&[left, right.clone(), create_kill("a", 25)]);
    assert_eq!(check(add_new_call(&original), &standby), []);
    assert_eq!(check(add_new_call(&original), &promoted), [Check::Fencing]);
    assert_eq!(check(add_new_call(&standby), &original), [Check::Fencing]);
    assert_eq!(check(add_new_call(&promoted), &original), []);
}

#[test]
fn collective_returns_what_its_members_have_passed() {
    let create_member = |rank: u32, operation, times, sums: &[i64]| {
        let (group, operand) = ("group".into(), 10 + i64::from(rank));
        let collective =
            Collective { group, rank, size: 2, operation, root: 1, operand, element_count: 2 };
        Worker::open(&format!("member-{rank}"))
            .add_call(times, Call::Collective(collective), Outcome::Sums(sums.into()))
            .add_finish()
    };
    let cases: [(_, &[i64], &[i64]); 8] = [
        (Operation::Barrier, &[], &[]),
        (Operation::Allreduce, &[42], &[42]),
        (Operation::Allgather, &[20, 22], &[20, 22]),
        (Operation::Broadcast, &[22], &[22]),
        (Operation::Gather, &[], &[20, 22]),
        (Operation::Reduce, &[], &[42]),
        (Operation::Alltoall, &[20, 22], &[22, 24]),
        (Operation::Scatter, &[22], &[24]),
    ];
    for (operation, sums, root_sums) in cases {
        let root = create_member(1, operation, [30, 40], root_sums);
        let check =
            |times, sums| find_failures(&[create_member(0, operation, times, sums), root.clone()]);
        assert_eq!(check([10, 50], sums), []);
        assert_eq!(check([10, 50], &[7]), [Check::CollectiveResult]);
        assert_eq!(check([10, 20], sums), [Check::CollectiveResult], "{operation:?}");
    }
}

#[test]
fn standby_has_recovered_only_once_it_is_promoted() {
    let original = Worker::open("a").add_put([10, 20], 1);
    let mut standby = Worker::reopen("a", 2, 30, None).add_put([40, 50], 1);
    standby.0.insert(1, Entry { event: Event::Standby, ..standby.0[0] });
    let take = Call::Take { template: match_tag(), wait: Wait::Forever };
    let check = |commit_ms| {
        let promoted = (standby.clone().add_event(60, Event::Invoke(take.clone())))
            .add_event(commit_ms, Event::PromotionCommitted)
            .add_event(5000, Event::Promoted)
            .add_event(5000, Event::Return(Outcome::Tuples(vec![create_tuple(1)])));
        find_failures(&[original.clone(), promoted.add_finish(), create_kill("a", 25)])
    };
    assert_eq!(check(1000), []);
    assert_eq!(check(1100), [Check::BoundedDelay]);
}

#[test]
fn streams_must_restore_the_parts_of_one_checkpoint() {
    let check = |restored_digests: [Option<u32>; 2]| {
        let create_part = |digest| Checkpoint { call_count: 0, digest };
        let mut files = vec![create_kill("a", 50)];
        for (index, digest) in (0..).zip(restored_digests) {
            let first = (0..2).fold(Worker::open_stream(index, 1, 0, None), |stream, digest| {
                stream.add_event(10, Event::Checkpoint(create_part(digest)))
            });
            let second = Worker::open_stream(index, 2, 100, digest.map(create_part));
            files.extend([first, second.add_put([100, 110], index.into()).add_finish()]);
        }
        find_failures(&files)
    };
    for digest in [None, Some(0), Some(1)] {
        assert_eq!(check([digest; 2]), []);
    }
    assert_eq!(check([Some(0), Some(1)]), [Check::ConsistentCheckpoint]);
    assert_eq!(check([None, Some(1)]), [Check::ConsistentCheckpoint]);
}

#[test]
fn new_call_must_follow_the_replay_of_every_stream() {
    let check = |has_log, verification_ms| {
        let mut first = Worker::open_stream(1, 1, 0, None);
        let mut second =
            Worker::open_stream(1, 2, if has_log { 100 } else { verification_ms }, None);
        if has_log {
            (first, second) = (first.add_put([10, 20], 1), second.add_put([verification_ms; 2], 1));
        }
        let caller = Worker::open_stream(0, 2, 100, None).add_put([100, 200], 2).add_finish();
        let idle = Worker::open_stream(0, 1, 0, None).add_event(50, Event::Crash);
        find_failures(&[first, idle, second.add_finish(), caller])
    };
    for has_log in [false, true] {
        assert_eq!(check(has_log, 190), []);
        assert_eq!(check(has_log, 210), [Check::ReplayBarrier]);
    }
}

#[test]
fn call_of_another_stream_makes_a_stalled_worker_a_survivor() {
    let check = |call_ms| {
        let suspected_machines = vec!["machine".into()];
        let fault = Fault { suspected_machines, lease_ms: 9_000, ..Fault::default() };
        let mut files = vec![Worker::default().add_event(12_000, Event::Fault(fault))];
        for (index, time_ms) in [(0, 1), (1, call_ms)] {
            let first = Worker::open_stream(index, 1, 0, None).add_put([time_ms; 2], index.into());
            let second = Worker::open_stream(index, 2, 11_000, None);
            files.extend([first, second.add_put([11_000; 2], index.into()).add_finish()]);
        }
        find_failures(&files)
    };
    assert_eq!((check(4_000), check(5_500)), (vec![], vec![Check::NoSurvivorRestart]));
}

#[test]
fn keyed_take_must_not_pass_over_an_older_match() {
    let take = |key| Call::Take { template: Template { key, ..match_tag() }, wait: Wait::Never };
    let check = |put_times, key, id| {
        let producer = Worker::open("b").add_put(put_times, 11).add_finish();
        let taker = Worker::open("a").add_put([10, 20], 1).add_fetch([50, 60], take(key), &[id]);
        find_failures(&[producer, taker.add_finish()])
    };
    assert_eq!(check([30, 40], Some(1), 1), []);
    assert_eq!(check([15, 40], Some(1), 11), []);
    assert_eq!(check([30, 40], None, 11), []);
    assert_eq!(check([30, 40], Some(1), 11), [Check::OldestMatch]);
}

#[test]
fn call_must_not_complete_without_a_majority() {
    let check = |start_ms: u64, end_ms: u64| {
        let quorum_loss_ns = Some((start_ms * 1_000_000, end_ms * 1_000_000));
        let fault = Event::Fault(Fault { quorum_loss_ns, ..Fault::default() });
        let worker = Worker::open("a").add_put([10, 20], 1).add_finish();
        find_failures(&[worker, Worker::default().add_event(end_ms, fault)])
    };
    assert_eq!(check(15, 30), []);
    assert_eq!(check(5, 15), []);
    assert_eq!(check(5, 30), [Check::NoMinorityAnswer]);
}

#[test]
fn drain_explains_only_a_restart_on_its_machine_and_at_its_time() {
    let check = |machine: &str, start_ms: u64| {
        let (start_ns, drained_machines) = (start_ms * 1_000_000, vec![machine.into()]);
        let fault = Event::Fault(Fault { start_ns, drained_machines, ..Fault::default() });
        find_failures(&[
            Worker::open("a").add_put([10, 20], 1),
            Worker::reopen("a", 2, 100, None).add_put([110, 120], 1).add_finish(),
            Worker::default().add_event(300, fault),
        ])
    };
    assert_eq!(check("machine", 50), []);
    assert_eq!(check("other", 50), [Check::NoSurvivorRestart]);
    assert_eq!(check("machine", 200), [Check::NoSurvivorRestart]);
}

#[test]
fn second_copy_may_start_only_after_the_lease_or_if_the_job_allows_it() {
    let check = |start_ms, event: Option<Event>| {
        let suspected_machines = vec!["machine".into()];
        let fault = Fault { suspected_machines, lease_ms: 9_000, ..Fault::default() };
        let start = Event::Start { process: "a".into(), machine: "other".into() };
        let events = [start].into_iter().chain(event);
        find_failures(&[
            Worker::open("a").add_put([10, 20], 1).add_finish(),
            events.fold(Worker::default(), |copy, event| copy.add_event(start_ms, event)),
            Worker::default().add_event(20_000, Event::Fault(fault)),
        ])
    };
    assert_eq!(check(10_000, None), []);
    assert_eq!(check(2_000, Some(Event::MayStartEarly)), []);
    assert_eq!(check(2_000, None), [Check::NoEarlyStart]);
}
