//! The output of a job is its own, and a failure to write it stops nothing.

use std::path::Path;
use std::process::Command;

use crate::support::{Background, TestCluster, build_command};

fn spawn_echo(mut command: Command, output_directory: &Path, text: &str) -> Background {
    Background::spawn(command.arg("--output-dir").arg(output_directory).args(["--", "echo", text]))
}

#[test]
fn jobs_with_one_output_directory_show_only_their_own_output() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory().join("shared");

    for space in ["first", "second"] {
        let command = cluster.build_command(&format!("run --space {space}"));
        let (stdout, stderr) = spawn_echo(command, &directory, space).expect_exit(0);
        assert_eq!(stdout, format!("[worker-0] {space}\n"));
        assert_eq!(stderr.contains("shared/second/"), space == "second", "{stderr}");
    }

    assert_eq!(cluster.expect_exit("job logs first", 0).0, "[worker-0] first\n");
    assert_eq!(cluster.expect_exit("job logs second", 0).0, "[worker-0] second\n");
    assert_eq!(std::fs::read_to_string(directory.join("worker-0.1.log")).unwrap(), "first\n");
}

#[test]
fn concurrent_clusters_with_one_output_directory_show_only_their_own_output() {
    let directory = tempfile::tempdir().unwrap();
    let jobs = ["first", "second"]
        .map(|text| (text, spawn_echo(build_command("run --space same"), directory.path(), text)));

    for (text, job) in jobs {
        assert_eq!(job.expect_exit(0).0, format!("[worker-0] {text}\n"));
    }
}

#[test]
fn output_of_an_earlier_release_is_neither_shown_nor_changed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("worker-0.1.log");
    std::fs::write(&path, "old\n").unwrap();

    let (stdout, _) = spawn_echo(build_command("run"), directory.path(), "new").expect_exit(0);

    assert_eq!(stdout, "[worker-0] new\n");
    assert_eq!(std::fs::read_to_string(path).unwrap(), "old\n");
}
