//! Workers that finish further handles, and their successors.

use tuplelog::{FieldType, OpenOptions, template, tuple};

use crate::support::{Background, TestCluster};

/// Starts the command `arguments`, followed by the worker `name` of this module.
fn spawn_with_worker(cluster: &TestCluster, arguments: &str, name: &str) -> Background {
    let mut command = cluster.build_command(arguments);
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", &format!("finished_handles::{name}"), "--ignored"]))
}

/// Each waited checkpoint follows the last logged call of its handle, and precedes the log of another.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_waited_checkpoints() {
    let mut process = tuplelog::open().unwrap();
    let is_resumed = process.incarnation().0 > 1;
    process.checkpoint(vec![0]).unwrap();
    process.checkpoint_and_wait(vec![0]).unwrap();
    let mut first = OpenOptions::new().name("first").open().unwrap();
    first.checkpoint_and_wait(vec![is_resumed.into()]).unwrap();
    first.finish().unwrap();
    if is_resumed {
        // This exceeds the checkpoint period.
        std::thread::sleep(std::time::Duration::from_secs(5));
        if process.is_checkpoint_due() {
            process.checkpoint_and_wait(vec![1]).unwrap();
        }
    }
    let mut second = OpenOptions::new().name("second").open().unwrap();
    second.put(tuple!["opened"]).unwrap();
    second.take(&template!["task"]).unwrap();
    second.finish().unwrap();
    process.finish().unwrap();
}

/// With a new command, a hold that stalls fails the job.
#[test]
fn waited_checkpoint_does_not_block_the_replay_of_later_handles() {
    let cluster = TestCluster::start(1);
    spawn_with_worker(
        &cluster,
        "run --space test --detach --",
        "run_worker_with_waited_checkpoints",
    )
    .expect_exit(0);
    let mut observer = cluster.open_process("observer");
    observer.read(&template!["opened"]).unwrap();
    cluster.expect_exit("job suspend test --timeout 0s", 0);
    spawn_with_worker(&cluster, "job update test -- env", "run_worker_with_waited_checkpoints")
        .expect_exit(0);
    observer.put(tuple!["task"]).unwrap();

    cluster.expect_exit("job resume test", 0);

    cluster.expect_exit("job attach test", 0);
}

#[test]
#[ignore = "this is the child of a worker"]
fn run_task_in_child() {
    let mut handle = OpenOptions::new().name("task").open().unwrap();
    handle.read(&template!["input", FieldType::Bytes]).unwrap();
    handle.finish().unwrap();
}

#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_a_handle_in_a_child() {
    let mut process = tuplelog::open().unwrap();
    process.put(tuple!["input", vec![7u8; 2_000_000]]).unwrap();
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    child.args(["--exact", "finished_handles::run_task_in_child", "--ignored"]);
    assert!(child.status().unwrap().success());
    for _ in 0..2 {
        process.checkpoint_and_wait(vec![0]).unwrap();
        assert!(process.is_checkpoint_due());
    }
    process.finish().unwrap();
}

#[test]
fn finished_handles_of_a_child_make_checkpoints_of_its_worker_due() {
    let cluster = TestCluster::start(1);
    spawn_with_worker(
        &cluster,
        "run --space test --max-failures 1 --",
        "run_worker_with_a_handle_in_a_child",
    )
    .expect_exit(0);
}

/// The first worker runs two phases of 11 s, and crashes. Its successor expects a checkpoint of the second.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_with_two_phases() {
    let mut process = tuplelog::open().unwrap();
    let is_successor = process.incarnation().0 > 1;
    for index in 0..2 {
        let mut phase = OpenOptions::new().name(format!("phase-{index}")).open().unwrap();
        if phase.restored_checkpoint().is_none() {
            assert!(!is_successor || index == 0, "the successor replays both phases");
            std::thread::sleep(std::time::Duration::from_secs(if is_successor { 0 } else { 11 }));
            phase.put(tuple!["result"]).unwrap();
            phase.checkpoint(vec![0; 1_000_000]).unwrap();
        }
        phase.finish().unwrap();
    }
    assert!(is_successor, "the first worker crashes");
    process.finish().unwrap();
}

#[test]
fn finish_flushes_a_checkpoint_once_the_replays_of_several_handles_are_long() {
    let cluster = TestCluster::start(1);
    spawn_with_worker(&cluster, "run --space test --", "run_worker_with_two_phases").expect_exit(0);
}

/// Ends the take of a thread by opening its handle again. The first worker then crashes.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_that_fences_a_listener() {
    let mut process = tuplelog::open().unwrap();
    let open_listener = || OpenOptions::new().name("listener").open().unwrap();
    let mut listener = open_listener();
    let thread = std::thread::spawn(move || listener.take(&template![FieldType::Int, "abort"]));
    open_listener().finish().unwrap();
    let result = thread.join().unwrap();
    assert!(matches!(result, Err(tuplelog::Error::Fenced { .. })), "{result:?}");
    assert!(process.incarnation().0 > 1, "the first worker crashes");
    process.finish().unwrap();
}

#[test]
fn successor_repeats_a_withdrawn_take_before_the_finish_of_its_handle() {
    let cluster = TestCluster::start(1);
    spawn_with_worker(&cluster, "run --space test --", "run_worker_that_fences_a_listener")
        .expect_exit(0);
}

/// Drains the tasks through a handle, and saves its last checkpoint. The first worker adds a task and crashes.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_draining_worker() {
    let mut process = tuplelog::open().unwrap();
    let mut handle = OpenOptions::new().name("drain").open().unwrap();
    while handle.try_take(&template!["task"]).unwrap().is_some() {}
    handle.checkpoint_and_wait(vec![0]).unwrap();
    handle.finish().unwrap();
    process.put(tuple!["task"]).unwrap();
    assert!(process.incarnation().0 > 1, "the first worker crashes");
    assert!(process.try_take(&template!["task"]).unwrap().is_some());
    process.finish().unwrap();
}

#[test]
fn poll_after_the_last_checkpoint_of_a_finished_handle_finds_nothing() {
    let cluster = TestCluster::start(1);
    spawn_with_worker(&cluster, "run --space test --", "run_draining_worker").expect_exit(0);
}

/// Reads a tuple through a handle, and saves its last checkpoint. The first worker then crashes.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_that_repeats_a_read() {
    let mut process = tuplelog::open().unwrap();
    process.put(tuple!["part"]).unwrap();
    let mut handle = OpenOptions::new().name("phase").open().unwrap();
    handle.try_read(&template!["part"]).unwrap();
    handle.checkpoint_and_wait(vec![0]).unwrap();
    handle.finish().unwrap();
    assert!(process.incarnation().0 > 1, "the first worker crashes");
    process.finish().unwrap();
}

#[test]
fn read_after_the_last_checkpoint_of_a_finished_handle_diverges() {
    let cluster = TestCluster::start(1);
    let (output, error) =
        spawn_with_worker(&cluster, "run --space test --", "run_worker_that_repeats_a_read")
            .expect_exit(1);
    let text = output + &error;
    assert!(text.contains("LateFinish"), "{text}");
}

/// Takes one of two tasks through a handle, and saves its last checkpoint. The first worker then crashes.
#[test]
#[ignore = "this is the worker of the other tests"]
fn run_worker_that_repeats_a_matched_poll() {
    let mut process = tuplelog::open().unwrap();
    process.put_many(vec![tuple!["task"], tuple!["task"]]).unwrap();
    let mut handle = OpenOptions::new().name("phase").open().unwrap();
    handle.try_take(&template!["task"]).unwrap();
    handle.try_take(&template!["absent"]).unwrap();
    handle.checkpoint_and_wait(vec![0]).unwrap();
    handle.finish().unwrap();
    assert!(process.incarnation().0 > 1, "the first worker crashes");
    process.finish().unwrap();
}

#[test]
fn poll_that_had_matched_diverges_after_the_last_checkpoint_of_a_finished_handle() {
    let cluster = TestCluster::start(1);
    let (output, error) = spawn_with_worker(
        &cluster,
        "run --space test --",
        "run_worker_that_repeats_a_matched_poll",
    )
    .expect_exit(1);
    let text = output + &error;
    assert!(text.contains("LateFinish"), "{text}");
}
