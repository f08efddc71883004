//! Paths that disappear while a job runs: the data directory of an agent, and a shared file system.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use tuplelog_local::Signal;

use crate::support::{Background, TestCluster, get_worker_arguments, wait_until};

/// Fails once after the `finish` of its program.
const SCRIPT: &str = r#""$@" && { test -e second || { touch second; exit 7; }; }"#;

/// Deletes the contents in one pass, as a cleaner does. The agent may create files meanwhile.
fn delete_files(directory: &Path) {
    for entry in Vec::from_iter(fs::read_dir(directory).unwrap()) {
        let path = entry.unwrap().path();
        let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
    }
}

#[test]
fn cleanup_of_the_data_directory_stops_no_recovery_and_hides_no_exit() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.get_node("agent-0").unwrap().data_dir.clone();
    let mut command = cluster.build_command("run --space test -- sh -c");
    let job = Background::spawn(
        command.arg(SCRIPT).args(get_worker_arguments()).current_dir(cluster.0.directory()),
    );
    assert_eq!(cluster.add_term(0, -5), -5);
    let (worker, id) = (cluster.find_worker("worker-0"), fs::read(directory.join("id")).unwrap());

    delete_files(&directory);
    wait_until("the socket is back", || directory.join("fifos/checkpoints").metadata().ok());
    worker.handle.send_signal(Signal::KILL);
    wait_until("it restarts", || {
        (cluster.get_json("job list")[0]["restart_count"] == 1).then_some(())
    });
    assert_eq!(cluster.add_term(0, 2), -3);
    assert_eq!(fs::read(directory.join("id")).unwrap(), id);
    delete_files(&directory);
    cluster.finish_workers(1);

    job.expect_exit(0);
    assert!(cluster.expect_exit("job events test", 0).0.contains("exit code 7"));
}

#[test]
fn job_outlasts_the_absence_of_its_program_and_of_its_working_directory() {
    for absent_name in ["experiment/model", "experiment"] {
        let cluster = TestCluster::start(1);
        let get_path = |name| cluster.0.directory().join(name);
        let arguments = get_worker_arguments();
        fs::create_dir(get_path("experiment")).unwrap();
        symlink(&arguments[1], get_path("experiment/model")).unwrap();
        let mut command =
            cluster.build_command("run --space test --max-failures 1 --output-dir logs -- ./model");
        let job =
            Background::spawn(command.args(&arguments[2..]).current_dir(get_path("experiment")));
        assert_eq!(cluster.add_term(0, -5), -5);

        fs::rename(get_path(absent_name), get_path("away")).unwrap();
        cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
        wait_until("three starts have failed", || {
            assert_eq!(cluster.get_json("job list")[0]["state"], "running");
            let (events, _) = cluster.expect_exit("job events test", 0);
            (events.matches("No such file").count() >= 3).then_some(())
        });
        assert!(!get_path(absent_name).exists());
        fs::rename(get_path("away"), get_path(absent_name)).unwrap();

        assert_eq!(cluster.add_term(0, 2), -3);
        cluster.finish_workers(1);
        job.expect_exit(0);
    }
}

#[test]
fn agent_adopts_a_worker_whose_files_were_deleted() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.get_node("agent-0").unwrap().data_dir.clone();
    let mut command = cluster.build_command("run --space test -- sh -c");
    let job = Background::spawn(
        command.arg(SCRIPT).args(get_worker_arguments()).current_dir(cluster.0.directory()),
    );
    assert_eq!(cluster.add_term(0, -5), -5);
    let id = fs::read(directory.join("id")).unwrap();
    delete_files(&directory);
    wait_until("the id is back", || {
        fs::read(directory.join("id")).ok().filter(|contents| *contents == id)
    });

    cluster.0.kill_node("agent-0").unwrap();
    cluster.expect_exit(&format!("local start --dir {}", cluster.0.directory().display()), 0);
    wait_until("the agent has its assignments", || {
        let log = fs::read_to_string(cluster.0.get_log_path("agent-0")).unwrap();
        (log.matches("supervising a worker").count() == 2).then_some(())
    });
    cluster.finish_workers(1);

    job.expect_exit(0);
    assert!(cluster.expect_exit("job events test", 0).0.contains("exit code 7"));
    assert_eq!(cluster.get_json("job list")[0]["restart_count"], 1);
}
