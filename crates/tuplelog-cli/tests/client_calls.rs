//! Every call of the Rust client, live and replayed, on a local cluster of three servers.
//!
//! Dropping a handle is a crash of its process. The tests share one cluster, each in its own space.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use tuplelog::limits::{CHUNK_BYTES, MAX_PAGE_LENGTH, MAX_RECORD_BYTES, MAX_TUPLE_BYTES};
use tuplelog::{
    ANY, ArgumentError, Array, Bytes, ElementType, Error, FieldType, KeyDeclaration, OpenMode,
    OpenOptions, Order, Process, Selection, Sequence, SpaceLimits, SpaceSettings, Template, Tuple,
    Value, template, tuple,
};
use tuplelog_local::{LocalCluster, LocalOptions};

const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
const LONG_TIMEOUT: Duration = Duration::from_secs(600);

struct TestSpace {
    options: OpenOptions,
    _cluster: Arc<LocalCluster>,
}

impl TestSpace {
    fn new(name: &str) -> Self {
        Self::with_settings(name, SpaceSettings::default())
    }

    fn with_settings(name: &str, settings: SpaceSettings) -> Self {
        static CLUSTER: Mutex<Weak<LocalCluster>> = Mutex::new(Weak::new());
        let mut shared = CLUSTER.lock().unwrap();
        let cluster = shared.upgrade().unwrap_or_else(|| {
            let executable = Path::new(env!("CARGO_BIN_EXE_tuplelog"));
            Arc::new(LocalCluster::start_temporary(executable, &LocalOptions::default()).unwrap())
        });
        *shared = Arc::downgrade(&cluster);
        let options = OpenOptions::new()
            .cluster(cluster.cluster_file())
            .space(name)
            .space_settings(settings)
            .deadline(Duration::from_secs(60));
        Self { options, _cluster: cluster }
    }

    fn open(&self, name: &str) -> Process {
        self.options.clone().name(name).open().unwrap()
    }
}

fn create_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
    bytes.into()
}

fn create_tasks(count: i64) -> Vec<Tuple> {
    (0..count).map(|id| tuple!["task", id, id * id]).collect()
}

fn any_task() -> Template {
    template!["task", FieldType::Int, FieldType::Int]
}

fn sort_by_key_field(mut tuples: Vec<Tuple>) -> Vec<Tuple> {
    tuples.sort_by_key(|tuple| tuple.get_int(1).unwrap());
    tuples
}

#[test]
fn fields_keep_their_values_and_match_only_their_own_type() {
    let space = TestSpace::new("fields");
    let mut process = space.open("worker");
    let array = Array::from_elements(&[2, 3], &[1.0f32, 2.0, 3.0, 4.0, 5.0, 6.0]).unwrap();
    let text = "λ".repeat(100);
    let tuple = tuple!["all", i64::MIN, 1.0, true, text.clone(), create_bytes(3), array.clone()];
    process.put(tuple.clone()).unwrap();
    assert_eq!(process.try_read(&template!["all", ANY, 1, ANY, ANY, ANY, ANY]).unwrap(), None);
    assert_eq!(process.try_read(&template!["all", ANY]).unwrap(), None);
    let exact = template!["all", i64::MIN, 1.0, true, text, create_bytes(3), array];
    assert_eq!(process.read(&exact).unwrap(), tuple);
    assert_eq!(process.take(&Template(vec![ANY; 7])).unwrap(), tuple);
    assert_eq!(process.try_take(&exact).unwrap(), None);
}

#[test]
fn tuples_with_one_routing_key_are_taken_oldest_first() {
    let key_declarations = vec![KeyDeclaration { tag: "task".into(), field_indexes: Vec::new() }];
    let settings = SpaceSettings { key_declarations, ..SpaceSettings::default() };
    let space = TestSpace::with_settings("fifo", settings);
    let mut process = space.open("worker");
    process.put_many(create_tasks(50)).unwrap();
    let mut taken = process.take_many(&any_task(), 30).unwrap();
    assert_eq!(taken.len(), 30);
    taken.extend((0..20).map(|_| process.take(&any_task()).unwrap()));
    assert_eq!(taken, create_tasks(50));
}

#[test]
fn large_values_arrive_intact_and_are_replayed() {
    let space = TestSpace::new("large");
    let lengths = [0, 32_000, 33_000, CHUNK_BYTES, 2 * CHUNK_BYTES + 1, (64 << 20) + 1];
    let create_tuple = |length| tuple!["field", length as i64, create_bytes(length)];
    let mut producer = space.open("producer");
    producer.put_many(lengths.map(create_tuple).into()).unwrap();
    producer.finish().unwrap();
    for _incarnation in 0..2 {
        let mut consumer = space.open("consumer");
        for length in lengths {
            let tuple = consumer.take(&template!["field", length as i64, ANY]).unwrap();
            assert!(tuple == create_tuple(length), "the tuple of {length} bytes differs");
        }
    }
}

fn list_names(directory: &Path) -> Vec<String> {
    let names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    names.map(|name| name.into_string().unwrap()).collect()
}

#[test]
fn file_is_put_once_and_written_by_every_incarnation_of_its_taker() {
    let (space, directory) = (TestSpace::new("files"), tempfile::tempdir().unwrap());
    let path = directory.path().join("file");
    // With 14 bytes before the contents, the fourth length ends exactly at the end of a chunk.
    let lengths = [0, 20, CHUNK_BYTES + 1, 3 * CHUNK_BYTES - 14, 5 * CHUNK_BYTES + 3];
    for incarnation in 0..2 {
        let mut producer = space.open("producer");
        for (index, length) in (0..).zip(lengths) {
            fs::write(&path, create_bytes(length)).unwrap();
            // A file is a field of bytes, so either call replays the other.
            match index % 2 == incarnation {
                true => producer.put_file(tuple!["file", index], &path).unwrap(),
                false => producer.put(tuple!["file", index, create_bytes(length)]).unwrap(),
            }
        }
    }
    for _incarnation in 0..2 {
        let mut consumer = space.open("consumer");
        for (index, length) in (0..).zip(lengths) {
            let template = template!["file", index];
            assert!(
                consumer
                    .try_read(&template!["file", index, create_bytes(length)])
                    .unwrap()
                    .is_some()
            );
            for call in [Process::read_file, Process::take_file] {
                fs::write(&path, "old").unwrap();
                let fields = call(&mut consumer, &template, &path, None).unwrap();
                assert_eq!(fields, Some(tuple!["file", index]));
                assert!(fs::read(&path).unwrap() == create_bytes(length), "{length} bytes");
            }
        }
        let other_path = directory.path().join("other");
        let remainder =
            consumer.take_file(&template!["file", ANY], other_path, Some(Duration::ZERO));
        assert_eq!((remainder, list_names(directory.path())), (Ok(None), vec!["file".into()]));
    }
}

#[test]
fn unusable_path_is_refused_before_the_call() {
    let (space, directory) = (TestSpace::new("paths"), tempfile::tempdir().unwrap());
    let mut process = space.open("worker");
    let open_file = tempfile::NamedTempFile::new_in(&directory).unwrap();
    let missing = directory.path().join("missing/file");
    for path in [&missing, directory.path(), open_file.path()] {
        assert!(!process.put_file(tuple!["file"], path).unwrap_err().is_fatal(), "{path:?}");
    }
    for path in [&missing, directory.path(), Path::new("/dev/null")] {
        let error = process.take_file(&template!["file"], path, None).unwrap_err();
        assert!(!error.is_fatal() && error.to_string().contains("cannot write"), "{error}");
    }
    assert_eq!(process.sequence(), Sequence(0));
}

#[test]
fn replaced_incarnation_does_not_overwrite_a_newer_file() {
    let (space, directory) = (TestSpace::new("stale-files"), tempfile::tempdir().unwrap());
    let (path, template) = (directory.path().join("file"), template!["file"]);
    let mut process = space.open("worker");
    process.put_many(vec![tuple!["file", &b"first"[..]], tuple!["file", &b"second"[..]]]).unwrap();
    let mut first = space.open("consumer");
    first.take_file(&template, &path, None).unwrap();
    let mut replaced = space.open("consumer");
    let mut successor = space.open("consumer");
    (0..2).for_each(|_| drop(successor.take_file(&template, &path, None).unwrap()));
    assert!(matches!(replaced.take_file(&template, &path, None), Err(Error::Fenced { .. })));
    assert_eq!(fs::read(&path).unwrap(), b"second");
    assert_eq!(list_names(directory.path()), ["file"]);
}

#[test]
fn read_only_replay_writes_only_in_its_own_directories() {
    let (space, directory) = (TestSpace::new("replayed-files"), tempfile::tempdir().unwrap());
    let get_path = |name| directory.path().canonicalize().unwrap().join(name);
    let (template, mut live) = (template!["file"], space.open("worker"));
    let mut producer = space.open("producer");
    live.checkpoint_and_wait("state").unwrap();
    for contents in ["1", "2", "3", "4"] {
        producer.put(tuple!["file", contents.as_bytes()]).unwrap();
        live.take_file(&template, get_path("live"), None).unwrap();
    }
    let options = space.options.clone().name("worker").mode(OpenMode::ReadOnlyReplay);
    let mut replay = options.open().unwrap();
    fs::create_dir(get_path("writable")).unwrap();
    std::os::unix::fs::symlink("../missing", get_path("writable/link")).unwrap();
    replay.add_writable_directory(&get_path("writable")).unwrap();

    for name in ["live", "missing", "new/missing", "writable/link", "writable/../missing"] {
        let download = replay.take_file(&template, get_path(name), None).map(drop);
        for result in [download, replay.restore_file(get_path(name)).map(drop)] {
            let error = result.unwrap_err();
            assert!(error.to_string().contains("--writable-dir"), "{name}: {error}");
        }
    }

    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    assert_eq!(fs::read(get_path("live")).unwrap(), b"4");
    assert!(replay.restore_file(get_path("writable/new/state")).unwrap());
    let (writable_path, private_path) = (get_path("writable/file"), replay.restart_path().unwrap());
    for (path, expected) in [(&writable_path, b"1"), (&writable_path, b"2"), (&private_path, b"3")]
    {
        replay.take_file(&template, path, None).unwrap();
        assert_eq!(fs::read(path).unwrap(), expected);
    }
}

#[test]
fn successor_deletes_the_staging_file_of_its_predecessor() {
    let (space, directory) = (TestSpace::new("staging"), tempfile::tempdir().unwrap());
    let (path, template) = (directory.path().join("file"), template!["file"]);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut paused = runtime.block_on(space.options.clone().name("consumer").open_async()).unwrap();
    let mut call = Box::pin(paused.take_file(&template, &path, None));
    while list_names(directory.path()).is_empty() {
        runtime
            .block_on(async { tokio::time::timeout(SHORT_TIMEOUT, &mut call).await.unwrap_err() });
    }
    let mut successor = space.open("consumer");
    space.open("producer").put(tuple!["file", &b"contents"[..]]).unwrap();
    successor.take_file(&template, &path, None).unwrap();
    assert_eq!(list_names(directory.path()), ["file"]);
    assert!(matches!(runtime.block_on(call), Err(Error::Fenced { .. })));
}

#[test]
fn slice_is_replayed_after_its_tuple_was_taken_and_is_retained_once() {
    const COLUMN_COUNT: u64 = 1 << 19;
    let limits = SpaceLimits { retention_limit_bytes: 50 << 20, ..SpaceLimits::default() };
    let space = TestSpace::with_settings("slices", SpaceSettings { limits, ..Default::default() });
    let create_array =
        |shape: &[u64], elements: Vec<u64>| Array::from_elements(shape, &elements).unwrap();
    let field = create_array(&[5, COLUMN_COUNT], (0..5 * COLUMN_COUNT).collect());
    let small = create_array(&[2], vec![7, 8]);
    let mut producer = space.open("producer");
    producer.put(tuple!["field", field, "λ", small.clone(), 0.5]).unwrap();
    let template = template!["field", FieldType::Array, ANY, ANY, ANY];
    let column = |index| (0..5).map(|row| row * COLUMN_COUNT + index).collect();
    let cases: [(&[Selection], _); 4] = [
        (
            &[(1..4).into()],
            create_array(&[3, COLUMN_COUNT], (COLUMN_COUNT..4 * COLUMN_COUNT).collect()),
        ),
        (&[(..).into(), Selection::Index(-1)], create_array(&[5], column(COLUMN_COUNT - 1))),
        (&[(0..1).into(), (3..5).into()], create_array(&[1, 2], vec![3, 4])),
        (&[(2..2).into()], create_array(&[0, COLUMN_COUNT], Vec::new())),
    ];
    for incarnation in 0..2 {
        let mut reader = space.open("reader");
        assert!(!reader.read_slice(&template, &[(0..6).into()], None).unwrap_err().is_fatal());
        for (selections, expected) in cases.clone() {
            let tuple = reader.read_slice(&template, selections, None).unwrap();
            assert!(
                tuple == Some(tuple!["field", expected, "λ", small.clone(), 0.5]),
                "{selections:?}"
            );
        }
        if incarnation == 0 {
            producer.take(&template).unwrap();
            producer.finish().unwrap();
        }
    }
}

#[test]
fn arguments_past_a_limit_are_refused_and_the_handle_continues() {
    let space = TestSpace::new("limits");
    let mut process = space.open("worker");
    let is_too_large =
        |error| matches!(error, Error::InvalidArgument(ArgumentError::TooLarge { .. }));
    assert!(is_too_large(process.put(tuple![vec![0; MAX_TUPLE_BYTES + 1]]).unwrap_err()));
    assert!(is_too_large(process.record(vec![0; MAX_RECORD_BYTES + 1]).unwrap_err()));
    assert!(!process.put(Tuple(vec![Value::Int(0); 65])).unwrap_err().is_fatal());
    assert!(!process.take(&Template(Vec::new())).unwrap_err().is_fatal());
    assert!(!process.take_many(&any_task(), 0).unwrap_err().is_fatal());
    assert_eq!(process.sequence(), Sequence(0));
    let widest = Tuple(vec![Value::Int(0); 64]);
    process.put(widest.clone()).unwrap();
    assert_eq!(process.take(&Template(vec![ANY; 64])).unwrap(), widest);
    let value = Value::from(create_bytes(MAX_RECORD_BYTES - 8));
    assert!(process.record(value.clone()).unwrap() == value);
}

#[test]
fn batches_longer_than_one_call_and_one_page_are_replayed() {
    const COUNT: i64 = 2 * MAX_PAGE_LENGTH as i64 + 1;
    let space = TestSpace::new("batches");
    let rows: Vec<_> =
        (0..COUNT).map(|id| tuple!["row", create_bytes(1000 + id as usize % 9)]).collect();
    let templates: Vec<_> = (0..COUNT).map(|id| template!["task", id, ANY]).collect();
    for _incarnation in 0..2 {
        let mut process = space.open("worker");
        rows.chunks(MAX_PAGE_LENGTH).for_each(|batch| process.put_many(batch.to_vec()).unwrap());
        assert!(process.read_all(&template!["row", ANY], None).unwrap() == rows);
        assert!(process.take_many(&template!["row", ANY], usize::MAX).unwrap() == rows);
        process.put_many(create_tasks(COUNT)).unwrap();
        assert!(process.take_each(&templates).unwrap() == create_tasks(COUNT));
        process.put_many(Vec::new()).unwrap();
        assert_eq!(process.take_each(&[]).unwrap(), []);
    }
    let mut observer = space.open("observer");
    assert_eq!(observer.try_read(&template!["row", ANY]).unwrap(), None);
    assert_eq!(observer.try_read(&any_task()).unwrap(), None);
}

#[test]
fn read_all_returns_each_match_once_and_respects_max_count() {
    let space = TestSpace::new("read-all");
    let mut process = space.open("worker");
    assert_eq!(process.read_all(&any_task(), None).unwrap(), []);
    process.put_many(create_tasks(100)).unwrap();
    let tasks = process.read_all(&any_task(), None).unwrap();
    assert_eq!(process.read_all(&any_task(), Some(30)).unwrap(), tasks[..30]);
    assert_eq!(sort_by_key_field(tasks), create_tasks(100));
}

#[test]
fn blocked_calls_get_tuples_that_are_put_later() {
    let space = TestSpace::new("blocked");
    let templates = [template!["lock", ANY], any_task(), template![ANY, ANY, ANY, ANY]];
    let tuples = [tuple!["lock", 1], tuple!["task", 1, 1], tuple![1, 2, 3, 4]];
    let (mut producer, mut consumer) = (space.open("producer"), space.open("consumer"));
    for (template, tuple) in templates.iter().zip(tuples) {
        assert_eq!(consumer.take_timeout(template, SHORT_TIMEOUT).unwrap(), None);
        assert_eq!(consumer.read_timeout(template, SHORT_TIMEOUT).unwrap(), None);
        thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..2 {
                    thread::sleep(SHORT_TIMEOUT);
                    producer.put(tuple.clone()).unwrap();
                }
            });
            assert_eq!(consumer.read(template).unwrap(), tuple);
            assert_eq!(consumer.take(template).unwrap(), tuple);
            assert_eq!(
                consumer.take_timeout(template, LONG_TIMEOUT).unwrap().as_ref(),
                Some(&tuple)
            );
        });
    }
}

#[test]
fn each_task_of_a_bag_reaches_exactly_one_taker() {
    const TASK_COUNT: i64 = 400;
    const TAKER_COUNT: usize = 8;
    let space = TestSpace::new("bag");
    let run_taker = |index: usize| {
        let mut process = space.open(&format!("taker-{index}"));
        let mut taken = Vec::new();
        while process.try_read(&template!["stop"]).unwrap().is_none() {
            let timeout = [Duration::ZERO, Duration::from_millis(1), SHORT_TIMEOUT][index % 3];
            if let Some(task) = process.take_timeout(&any_task(), timeout).unwrap() {
                process.put(tuple!["done"]).unwrap();
                taken.push(task);
            }
        }
        taken
    };
    let taken = thread::scope(|scope| {
        let takers: Vec<_> =
            (0..TAKER_COUNT).map(|index| scope.spawn(move || run_taker(index))).collect();
        let mut producer = space.open("producer");
        let mut single_tasks = create_tasks(TASK_COUNT);
        let batch = single_tasks.split_off(100);
        single_tasks.into_iter().for_each(|task| producer.put(task).unwrap());
        producer.put_many(batch).unwrap();
        producer.take_each(&vec![template!["done"]; TASK_COUNT as usize]).unwrap();
        producer.put(tuple!["stop"]).unwrap();
        takers.into_iter().flat_map(|taker| taker.join().unwrap()).collect()
    });
    assert_eq!(sort_by_key_field(taken), create_tasks(TASK_COUNT));
}

#[test]
fn try_read_never_misses_a_token_that_moves_between_shards() {
    let space = TestSpace::new("token");
    let (mut mover, mut reader) = (space.open("mover"), space.open("reader"));
    mover.put(tuple!["token", 0, 0]).unwrap();
    thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for position in 0..200 {
                mover.put(tuple!["token", position + 1, 0]).unwrap();
                mover.take(&template!["token", position, 0]).unwrap();
            }
        });
        while !mover.is_finished() {
            assert!(reader.try_read(&template!["token", FieldType::Int, 0]).unwrap().is_some());
        }
    });
}

type Program = fn(&mut Process) -> tuplelog::Result<Vec<Tuple>>;

/// One call of each kind. The results of most depend on the state of the space or on chance.
const CALLS: &[Program] = &[
    |process| process.put(tuple!["result", 0]).map(|()| Vec::new()),
    |process| Ok(vec![Tuple(vec![process.record(fastrand::i64(..))?])]),
    |process| Ok(vec![process.take(&template!["task", 0, ANY])?]),
    |process| Ok(vec![process.read(&template!["task", 1, ANY])?]),
    |process| {
        process.take_each(&[any_task(), template!["task", 2, ANY], template!["task", 3, ANY]])
    },
    |process| Ok(vec![process.take(&any_task())?]),
    |process| Ok(vec![process.read(&any_task())?]),
    |process| process.take_many(&any_task(), 3),
    |process| process.read_all(&any_task(), None),
    |process| process.read_all(&any_task(), Some(7)),
    |process| Ok(Vec::from_iter(process.try_take(&template!["result", ANY])?)),
    |process| Ok(Vec::from_iter(process.try_take(&template!["late", 0, ANY])?)),
    |process| Ok(Vec::from_iter(process.try_read(&template!["late", ANY, ANY])?)),
    |process| Ok(Vec::from_iter(process.take_timeout(&template!["late", 0, ANY], SHORT_TIMEOUT)?)),
    |process| {
        Ok(Vec::from_iter(process.read_timeout(&template!["late", ANY, ANY], SHORT_TIMEOUT)?))
    },
    |process| process.spawn("child", ["true"]).map(|()| Vec::new()),
    |process| process.put(tuple!["result", create_bytes(100_000)]).map(|()| Vec::new()),
    |process| process.put_many(vec![tuple!["result", 1], tuple!["other", 2]]).map(|()| Vec::new()),
];

fn run_calls(process: &mut Process, call_count: usize) -> Vec<Vec<Tuple>> {
    CALLS[..call_count].iter().map(|call| call(process).unwrap()).collect()
}

#[test]
fn every_kind_of_call_is_replayed_before_the_frontier_and_at_it() {
    let space = TestSpace::new("replay");
    let mut observer = space.open("observer");
    observer.put_many(create_tasks(40)).unwrap();
    let mut results = Vec::new();
    for call_count in 1..=CALLS.len() {
        let new_results = run_calls(&mut space.open("worker"), call_count);
        assert_eq!(new_results[..call_count - 1], results);
        results = new_results;
    }
    // A replay must not depend on what the space holds now.
    while observer.try_take(&any_task()).unwrap().is_some() {}
    observer.put(tuple!["late", 0, 0]).unwrap();
    observer.checkpoint_and_wait("").unwrap();
    let mut worker = space.open("worker");
    assert!(worker.is_replaying());
    assert_eq!(run_calls(&mut worker, CALLS.len()), results);
    assert!(!worker.is_replaying());
    worker.finish().unwrap();
    assert_eq!(observer.read_all(&template!["result", ANY], None).unwrap().len(), 2);
}

#[test]
fn read_only_replay_repeats_every_kind_of_call_beside_the_live_process() {
    let space = TestSpace::new("read-only");
    space.open("producer").put_many(create_tasks(40)).unwrap();
    let mut live = space.open("worker");
    let results = run_calls(&mut live, CALLS.len());
    let options = space.options.clone().name("worker").mode(OpenMode::ReadOnlyReplay);
    let mut replay = options.open().unwrap();
    assert_eq!(run_calls(&mut replay, CALLS.len()), results);
    assert!(matches!(replay.put(tuple!["extra"]), Err(Error::ReplayComplete { .. })));
    assert_eq!(live.try_take(&template!["extra"]).unwrap(), None);
}

#[test]
fn recovery_restores_the_checkpoint_and_replays_only_later_calls() {
    let space = TestSpace::new("checkpoints");
    let mut process = space.open("worker");
    assert_eq!(process.restored_checkpoint(), None);
    for length in [0, 100, 9 * CHUNK_BYTES + 1] {
        process.record(0).unwrap();
        process.checkpoint("superseded").unwrap();
        process.checkpoint_and_wait(create_bytes(length)).unwrap();
        let value = process.record(fastrand::i64(..)).unwrap();
        process = space.open("worker");
        assert!(process.restored_checkpoint() == Some(&create_bytes(length)[..]));
        process.checkpoint_and_wait("ignored during replay").unwrap();
        assert_eq!(process.record(0).unwrap(), value);
        assert_eq!(process.recovery_statistics().replayed_call_count, 1);
    }
}

#[test]
fn divergent_replay_changes_nothing_and_a_faithful_one_still_recovers() {
    let space = TestSpace::new("divergence");
    space.open("worker").put(tuple!["result", 1]).unwrap();
    let mut divergent = space.open("worker");
    let error = divergent.put(tuple!["result", 2]).unwrap_err();
    assert!(matches!(error, Error::Divergence { last_sequence: Sequence(1), .. }), "{error}");
    assert_eq!(divergent.finish(), Err(error));
    assert!(matches!(space.open("worker").finish(), Err(Error::Divergence { .. })));
    let mut faithful = space.open("worker");
    faithful.put(tuple!["result", 1]).unwrap();
    assert_eq!(faithful.read_all(&template!["result", ANY], None).unwrap(), [tuple!["result", 1]]);
}

#[test]
fn older_incarnation_is_fenced_and_a_finished_name_stays_finished() {
    let space = TestSpace::new("fence");
    let (mut first, mut second) = (space.open("worker"), space.open("worker"));
    let mut third = space.open("worker");
    assert!(matches!(first.put(tuple!["zombie"]), Err(Error::Fenced { .. })));
    assert!(matches!(second.finish(), Err(Error::Fenced { .. })));
    assert_eq!(third.try_read(&template!["zombie"]).unwrap(), None);
    third.finish().unwrap();
    let error = space.options.clone().name("worker").open().unwrap_err();
    assert_eq!(error, Error::AlreadyFinished { process: "worker".into() });
}

#[test]
fn retention_limit_stops_only_a_process_that_ignores_the_schedule() {
    let limits = SpaceLimits { retention_limit_bytes: 100_000, ..SpaceLimits::default() };
    let space =
        TestSpace::with_settings("retention", SpaceSettings { limits, ..SpaceSettings::default() });
    let mut failing = space.open("worker");
    let error = (0..100).find_map(|_| failing.record(create_bytes(10_000)).err()).unwrap();
    assert!(matches!(error, Error::RetentionLimit { limit_bytes: 100_000, .. }), "{error}");
    let mut corrected = space.open("worker");
    for _ in 0..100 {
        corrected.record(create_bytes(10_000)).unwrap();
        if corrected.is_checkpoint_due() {
            corrected.checkpoint(create_bytes(100_000)).unwrap();
        }
    }
}

#[tokio::test]
async fn async_handles_exchange_tuples_and_recover() {
    let space = TestSpace::new("async");
    let open = async |name| space.options.clone().name(name).open_async().await.unwrap();
    let (mut producer, mut consumer) = (open("producer").await, open("consumer").await);
    let (template, task) = (template!["task", ANY, ANY], tuple!["task", 1, create_bytes(100_000)]);
    let (taken, put) = tokio::join!(consumer.take(&template), producer.put(task.clone()));
    put.unwrap();
    assert_eq!(taken.unwrap(), task);
    let mut consumer = open("consumer").await;
    assert_eq!(consumer.take(&template).await.unwrap(), task);
    consumer.checkpoint_and_wait("state").await.unwrap();
    assert_eq!(open("consumer").await.restored_checkpoint(), Some(&b"state"[..]));
}

#[test]
fn array_matches_in_the_other_order_only_if_both_orders_are_the_same() {
    let space = TestSpace::new("orders");
    let mut process = space.open("worker");
    for (shape, is_match) in [([6, 1], true), ([1, 6], true), ([3, 0], true), ([3, 2], false)] {
        let data = create_bytes((shape[0] * shape[1]) as usize);
        let create_array =
            |order| Array::new(ElementType::Uint8, order, shape.into(), data.clone()).unwrap();
        let orders = [Order::ColumnMajor, Order::RowMajor];
        for (tag, [stored, other]) in [("f", orders), ("c", [orders[1], orders[0]])] {
            let tuple = tuple![tag, create_array(stored)];
            process.put(tuple.clone()).unwrap();
            let found = process.try_take(&template![tag, create_array(other)]).unwrap();
            assert_eq!(found, is_match.then_some(tuple), "{shape:?}");
        }
    }
}

#[test]
fn long_batch_for_one_shard_is_atomic_and_is_replayed() {
    let space = TestSpace::new("long-batch");
    let mut reader = space.open("reader");
    // The most tuples, nearly the most bytes, and keys that are longer than their tuples.
    for (tuple_count, padding) in
        [(65_536, vec![]), (4097, vec![vec![0; 990].into()]), (6000, vec![Value::Int(0); 61])]
    {
        let create_row =
            |index: i64| Tuple([tuple!["row", tuple_count, index].0, padding.clone()].concat());
        let rows = Vec::from_iter((0..tuple_count).map(create_row));
        let mut template = template!["row", tuple_count];
        template.0.resize(3 + padding.len(), ANY);
        for _incarnation in 0..2 {
            let mut producer = space.open(&format!("producer-{tuple_count}"));
            producer.put_many(rows.clone()).unwrap();
            assert_eq!(producer.sequence(), Sequence(1), "one call is one entry of its shard");
            assert!(reader.read_all(&template, None).unwrap() == rows);
        }
    }
}

#[test]
fn batch_that_cannot_be_atomic_is_refused_before_any_effect() {
    let space = TestSpace::new("refused-batch");
    let mut process = space.open("producer");
    for (tuple_count, payload_length) in [(65_537, 0), (4097, 1024)] {
        let mut rows = Vec::from_iter((0..100).map(|key| tuple!["row", key, vec![0; 1]]));
        rows.extend(vec![tuple!["row", 0, vec![0; payload_length]]; tuple_count]);
        let error = process.put_many(rows).unwrap_err();
        assert!(!error.is_fatal() && error.to_string().contains("split the batch"), "{error}");
    }
    assert_eq!(process.sequence(), Sequence(0));
    assert_eq!(process.try_read(&template!["row", ANY, ANY]).unwrap(), None);
}
