//! `local start`, `local stop`, and the temporary cluster of `run`.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::Value;
use tuplelog_local::{LocalCluster, LocalError, LocalOptions, Signal};

use crate::support::{Background, EXECUTABLE, TestCluster, build_command, expect_exit, wait_until};

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

fn is_running(pid: &str) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn start_on_an_existing_directory_starts_only_stopped_and_new_nodes() {
    let cluster = TestCluster::start(0);
    let directory = cluster.0.directory();
    let run_local = |arguments: &str, expected_code| {
        expect_exit(build_command(arguments).arg(directory).output().unwrap(), expected_code)
    };
    let read_nodes = || -> Vec<Value> {
        serde_json::from_slice(&std::fs::read(directory.join("nodes.json")).unwrap()).unwrap()
    };
    let before = read_nodes();
    cluster.0.kill_node("server-1").unwrap();

    run_local("local start --agents 1 --dir", 0);

    let after = read_nodes();
    assert_eq!((&after[0], &after[2]), (&before[0], &before[2]));
    assert_ne!(after[1]["pid"], before[1]["pid"]);
    let keys: Vec<&String> = after[3].as_object().unwrap().keys().collect();
    assert_eq!(keys, ["name", "role", "rack", "pid", "ip", "data_dir"]);
    assert_eq!(after[3]["role"], "agent");
    assert!(run_local("local start --replicas 1 --dir", 1).1.contains("new directory"));
    // Only a server that has published its address withdraws it.
    wait_until("server-1 serves again", || {
        let log = std::fs::read_to_string(cluster.0.get_log_path("server-1")).unwrap();
        log.matches(" serving ").nth(1).map(drop)
    });
    run_local("local stop --dir", 0);
    assert!(after.iter().all(|node| !is_running(&node["pid"].to_string())));
    let status = cluster.expect_exit("status", 0).0;
    assert!(status.contains("no server was found through"), "{status}");
}

#[test]
fn start_reports_the_log_of_a_node_that_exits() {
    let parent = tempfile::tempdir().unwrap();
    let options =
        LocalOptions { server_arguments: vec!["--no-such-option".into()], ..Default::default() };

    let result = LocalCluster::start_temporary_in(Path::new(EXECUTABLE), parent.path(), &options);

    let Err(LocalError::NodeExited { log_tail, .. }) = result else { panic!("{result:?}") };
    assert!(log_tail.contains("--no-such-option"), "{log_tail}");
    assert_eq!(count_entries(parent.path()), 0);
}

#[test]
fn failed_start_keeps_the_previous_server_arguments() {
    let cluster = TestCluster::start(0);
    let directory = cluster.0.directory();
    let load_arguments = || LocalOptions::load(directory).unwrap().unwrap().server_arguments;
    let previous_arguments = load_arguments();
    let start = format!("local start --dir {}", directory.display());

    cluster.expect_exit(&format!("{start} -- --no-such-option"), 1);
    cluster.0.stop().unwrap();
    for arguments in ["--no-such-option", "--disk-quota 1MiB"] {
        cluster.expect_exit(&format!("{start} -- {arguments}"), 1);
    }

    assert_eq!(load_arguments(), previous_arguments);
    cluster.expect_exit(&start, 0);
    cluster.expect_exit(&format!("{start} -- --threads 1 --log-format json --disk-quota 1GiB"), 0);
}

#[test]
fn temporary_cluster_of_run_leaves_nothing_behind() {
    for signal in [Signal::INT, Signal::KILL] {
        let parent = tempfile::tempdir().unwrap();
        let mut command = build_command("run -- sh -c");
        command.arg("sleep 600 & echo $$ $! $PPID; wait").env("TMPDIR", parent.path());
        let mut run = Background::spawn(&mut command);
        let mut pids: Vec<String> =
            run.read_line().split_whitespace().skip(1).map(String::from).collect();
        let directory = std::fs::read_dir(parent.path()).unwrap().next().unwrap().unwrap().path();
        let cluster = LocalCluster::open(Path::new(EXECUTABLE), &directory).unwrap();
        pids.extend(cluster.nodes().iter().map(|node| node.pid.to_string()));
        assert_eq!(pids.iter().filter(|pid| is_running(pid)).count(), 7);

        run.send_signal(signal);

        if signal == Signal::INT {
            run.expect_exit(130);
            assert_eq!(count_entries(parent.path()), 0);
        }
        wait_until("the directory is removed", || {
            (count_entries(parent.path()) == 0).then_some(())
        });
        wait_until("the processes exit", || pids.iter().all(|pid| !is_running(pid)).then_some(()));
    }
}

#[test]
fn tuples_and_worker_output_are_private_to_their_owner() {
    let cluster = TestCluster::start(1);
    let get_data_directory = |name| cluster.0.get_node(name).unwrap().data_dir.clone();
    let mut paths = vec![cluster.0.directory().to_owned(), get_data_directory("agent-0")];
    // The data directory of a server may exist already, with any mode.
    let entries = std::fs::read_dir(get_data_directory("server-0")).unwrap();
    paths.extend(entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()));

    let modes = paths.iter().map(|path| path.metadata().unwrap().permissions().mode() & 0o077);

    assert_eq!(modes.collect::<Vec<_>>(), [0, 0, 0], "{paths:?}");
}

#[test]
fn init_prints_commands_that_a_shell_splits_correctly() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("a $b");

    let (stdout, _) = expect_exit(build_command("init --dir").arg(&directory).output().unwrap(), 0);

    assert!(stdout.contains(&format!("'{}/agent.toml'", directory.display())), "{stdout}");
}
