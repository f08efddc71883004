//! Workers that finish further handles, and their successors.

use tuplelog::{OpenOptions, template, tuple};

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
