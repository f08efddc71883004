//! Checkpoints of directories that are too large for memory.

use std::fs;
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tempfile::TempDir;
use tuplelog::{Error, FieldType, OpenOptions, SUSPENDED_EXIT_CODE, template, tuple};
use tuplelog_local::LocalOptions;

use crate::support::{Background, TestCluster, wait_until};

/// A tree with a file of this length is streamed.
pub const STREAMED_LENGTH: usize = (64 << 20) + 1;

/// The period is prime, so a chunk at a wrong offset differs.
fn create_contents(step: i64, length: usize) -> Vec<u8> {
    let period: Vec<_> = (0..4099).map(|index| (index * 7 + step) as u8).collect();
    let mut contents = period.repeat(length.div_ceil(period.len()));
    contents.truncate(length);
    contents
}

pub fn write_state(path: &Path, step: i64, length: usize) {
    fs::create_dir_all(path).unwrap();
    fs::write(path.join("field"), create_contents(step, length)).unwrap();
    fs::write(path.join("step"), step.to_string()).unwrap();
}

/// Checks the field, and returns the step.
#[track_caller]
pub fn read_state(path: &Path, length: usize) -> i64 {
    let step = fs::read_to_string(path.join("step")).unwrap().parse().unwrap();
    assert!(fs::read(path.join("field")).unwrap() == create_contents(step, length));
    step
}

fn start_cluster(agent_count: u32) -> TestCluster {
    TestCluster::start_with(LocalOptions { server_count: 1, agent_count, ..Default::default() })
}

#[test]
fn upload_in_the_background_stores_the_tree_of_the_call_and_a_replay_follows_its_restore() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    let path = directory.path().join("RESTART");
    let mut process = cluster.open_process("model");
    // Two chunks are in flight.
    let length = 2 * STREAMED_LENGTH;
    write_state(&path, 1, length);
    process.put(tuple!["forcing", vec![7_u8; 1 << 20]]).unwrap();
    process.checkpoint_directory(&path).unwrap();
    write_state(&path, 2, 10);
    let forcing = process.take(&template!["forcing", FieldType::Bytes]).unwrap();
    wait_until("the checkpoint is durable", || {
        (cluster.get_json("process inspect model")["checkpoint_sequence"] == 1).then_some(())
    });
    drop(process);

    let mut process = cluster.open_process("model");
    assert!(process.restored_checkpoint().is_some() && process.restore_variables().is_err());
    assert!(process.restore_directory(&path).unwrap());
    assert_eq!(read_state(&path, length), 1);
    assert!(process.take(&template!["forcing", FieldType::Bytes]).unwrap() == forcing);
    wait_until("status has the recovery time", || {
        let rows = cluster.get_json("status")["restart_file_recoveries"].clone();
        (rows[0]["process"] == "model" && rows[0]["restore_seconds"].as_u64() > Some(0))
            .then_some(())
    });

    process.checkpoint_and_wait("bytes").unwrap();
    let error = process.restore_directory(&path).unwrap_err();
    assert!(matches!(error, Error::InvalidArgument(_)), "{error}");
    let error = cluster.open_process("model").restore_directory(&path).unwrap_err();
    assert!(error.to_string().contains("not saved by `checkpoint_directory`"), "{error}");
}

#[test]
fn restore_fails_if_a_newer_checkpoint_has_freed_its_chunks() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    let mut process = cluster.open_process("model");
    write_state(&process.restart_path().unwrap(), 1, STREAMED_LENGTH);
    process.checkpoint_directory_and_wait(process.restart_path().unwrap()).unwrap();
    let options = OpenOptions::new().cluster(cluster.0.cluster_file()).space("test").name("model");
    let mut reader = options.read_only(true).open().unwrap();
    process.checkpoint_and_wait("newer").unwrap();

    let path = directory.path().join("copy");
    let error = wait_until("the chunks are freed", || reader.restore_directory(&path).err());

    assert!(matches!(error, Error::LogTrimmed { .. }), "{error}");
    assert!(!path.exists() || read_state(&path, STREAMED_LENGTH) == 1);
}

#[test]
fn fenced_incarnation_does_not_restore_over_the_files_of_a_finished_successor() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    let path = directory.path().join("RESTART");
    write_state(&path, 1, 10);
    cluster.open_process("model").checkpoint_directory_and_wait(&path).unwrap();
    let mut fenced = cluster.open_process("model");
    let mut successor = cluster.open_process("model");
    assert!(successor.restore_directory(&path).unwrap());
    write_state(&path, 2, 10);
    successor.finish().unwrap();
    drop(successor);

    let error = fenced.restore_directory(&path).unwrap_err();

    assert!(error.is_fatal(), "{error}");
    assert_eq!(read_state(&path, 10), 2);
}

#[test]
fn fenced_incarnation_does_not_restore_over_the_file_of_a_finished_successor() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    let path = directory.path().join("restart");
    cluster.open_process("model").checkpoint_and_wait(b"old".to_vec()).unwrap();
    let mut fenced = cluster.open_process("model");
    let mut successor = cluster.open_process("model");
    assert!(successor.restore_file(&path).unwrap());
    fs::write(&path, "final").unwrap();
    successor.finish().unwrap();
    drop(successor);

    let error = fenced.restore_file(&path).unwrap_err();

    assert!(error.is_fatal(), "{error}");
    assert_eq!(fs::read_to_string(path).unwrap(), "final");
}

#[test]
fn restore_deletes_only_what_its_own_process_has_left() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    for (is_file, name) in [(true, "file"), (false, "tree")] {
        let get_path = |suffix: &str| directory.path().join(format!("{name}{suffix}"));
        let get_step_path =
            |suffix| if is_file { get_path(suffix) } else { get_path(suffix).join("step") };
        let read_step = |suffix| fs::read_to_string(get_step_path(suffix)).ok();
        let write_step = |step| {
            fs::create_dir_all(get_step_path("").parent().unwrap()).unwrap();
            fs::write(get_step_path(""), step).unwrap();
        };
        let restore_process = |role| {
            let mut process = cluster.open_process(&format!("{name}-{role}"));
            match is_file {
                true => process.restore_file(get_path("")).unwrap(),
                false => process.restore_directory(get_path("")).unwrap(),
            };
            process
        };
        for role in ["original", "branch"] {
            let mut process = restore_process(role);
            write_step("saved");
            match is_file {
                true => process.checkpoint_file_and_wait(get_path("")).unwrap(),
                false => process.checkpoint_directory_and_wait(get_path("")).unwrap(),
            }
        }

        // An equal path, and then one that the process has left in a crash, are replaced.
        drop(restore_process("original"));
        write_step("torn");
        let mut original = restore_process("original");
        assert_eq!((read_step("").unwrap().as_str(), read_step(".displaced-1")), ("saved", None));
        write_step("result");
        original.finish().unwrap();
        drop(original);
        drop(restore_process("branch"));

        assert_eq!(read_step("").unwrap(), "saved");
        assert_eq!(read_step(".displaced-1").unwrap(), "result");
    }
}

#[test]
fn file_in_a_restart_directory_cannot_be_published() {
    let (cluster, directory) = (start_cluster(0), TempDir::new().unwrap());
    let path = directory.path().join("RESTART");
    write_state(&path, 1, 10);
    let mut process = cluster.open_process("model");
    assert!(!process.restore_directory(&path).unwrap());
    process.create_staging_path(directory.path().join("output")).unwrap();

    let error = process.create_staging_path(path.join("output")).unwrap_err();

    assert!(error.to_string().contains("in a restart directory"), "{error}");
}

/// The part of stream 0 is streamed, and that of stream 1 is in memory.
const PART_LENGTHS: [usize; 2] = [STREAMED_LENGTH, 1000];

/// Each stream counts the tuples that it has taken, in its directory.
#[test]
#[ignore = "this is the worker of another test"]
fn run_worker() {
    let (barrier, is_suspending) = (Barrier::new(2), AtomicBool::new(false));
    let run_stream = |index: u32| {
        let mut process = OpenOptions::new().stream(index).open().unwrap();
        let (path, length) = (process.restart_path().unwrap(), PART_LENGTHS[index as usize]);
        // The restore then confirms the incarnation, before `complete_restore`.
        fs::create_dir_all(&path).unwrap();
        let is_restored = process.restore_directory(&path).unwrap();
        let mut step = if is_restored { read_state(&path, length) } else { 0 };
        process.complete_restore().unwrap();
        while !is_suspending.load(Ordering::SeqCst) {
            let timeout = Duration::from_millis(100);
            if process.take_timeout(&template!["advance", index, true], timeout).unwrap().is_some()
            {
                step += 1;
                process.put(tuple!["step", index, step]).unwrap();
            }
            barrier.wait();
            if index == 0 {
                is_suspending.store(process.is_suspend_requested().unwrap(), Ordering::SeqCst);
            }
            barrier.wait();
        }
        write_state(&path, step, length);
        process.suspend_directory(&path).unwrap();
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run_stream(1));
        run_stream(0);
    });
    std::process::exit(SUSPENDED_EXIT_CODE.into());
}

#[test]
fn directories_of_several_streams_are_suspended_exported_and_branched() {
    let (cluster, directory) = (start_cluster(1), TempDir::new().unwrap());
    let mut command =
        cluster.build_command("run --detach --space test --name worker --stream-count 2 --");
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", "directories::run_worker", "--ignored"]))
        .expect_exit(0);
    let advance_stream = |space: &str, index: u32| {
        cluster.get_json(&format!("tuple put --space {space} advance {index} true"));
        cluster.get_json(&format!("tuple take --space {space} --timeout 120 step {index} int"))[2]
            .clone()
    };
    assert_eq!([0, 0, 1].map(|index| advance_stream("test", index)), [1, 2, 1]);

    cluster.expect_exit("job suspend test", 0);

    for (index, expected_step) in [(0, 2), (1, 1)] {
        let path = directory.path().join(format!("part-{index}"));
        let arguments = format!("process export worker-0 --stream {index} {}", path.display());
        cluster.expect_exit(&arguments, 0);
        cluster.expect_exit(&arguments, 1);
        assert_eq!(read_state(&path, PART_LENGTHS[index]), expected_step);
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    cluster.expect_exit("job branch test copy", 0);
    cluster.expect_exit("job resume copy", 0);
    assert_eq!([0, 1].map(|index| advance_stream("copy", index)), [3, 2]);
}
