//! The output of a job is its own, and a failure to write it stops nothing.

use std::fs::{self, File};
use std::io::{PipeReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::support::{Background, TestCluster, build_command, wait_until};

fn spawn_echo(mut command: Command, output_directory: &Path, text: &str) -> Background {
    Background::spawn(command.arg("--output-dir").arg(output_directory).args(["--", "echo", text]))
}

#[test]
fn jobs_with_one_output_directory_show_only_their_own_output() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory().join("shared");

    for space in ["first", "second"] {
        let command = cluster.build_command(&format!("run --stream-count 0 --space {space}"));
        let (stdout, stderr) = spawn_echo(command, &directory, space).expect_exit(0);
        assert_eq!(stdout, format!("[worker-0] {space}\n"));
        assert_eq!(stderr.contains("shared/second/"), space == "second", "{stderr}");
    }

    assert_eq!(cluster.expect_exit("job logs first", 0).0, "[worker-0] first\n");
    assert_eq!(cluster.expect_exit("job logs second", 0).0, "[worker-0] second\n");
    assert_eq!(fs::read_to_string(directory.join("worker-0.1.log")).unwrap(), "first\n");
}

#[test]
fn concurrent_clusters_with_one_output_directory_show_only_their_own_output() {
    let directory = tempfile::tempdir().unwrap();
    let jobs = ["first", "second"].map(|text| {
        (
            text,
            spawn_echo(build_command("run --stream-count 0 --space same"), directory.path(), text),
        )
    });

    for (text, job) in jobs {
        assert_eq!(job.expect_exit(0).0, format!("[worker-0] {text}\n"));
    }
}

#[test]
fn output_of_an_earlier_release_is_neither_shown_nor_changed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("worker-0.1.log");
    fs::write(&path, "old\n").unwrap();

    let (stdout, _) =
        spawn_echo(build_command("run --stream-count 0"), directory.path(), "new").expect_exit(0);

    assert_eq!(stdout, "[worker-0] new\n");
    assert_eq!(fs::read_to_string(path).unwrap(), "old\n");
}

#[test]
fn job_finishes_while_the_streams_of_the_agent_and_of_run_are_on_a_full_disk() {
    let mut cluster = TestCluster::start(1);
    cluster.0.stop_node("agent-0").unwrap();
    let log_path = cluster.0.get_log_path("agent-0");
    fs::remove_file(&log_path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &log_path).unwrap();
    cluster.0.start_stopped_nodes().unwrap();

    let mut command = cluster.build_command("run --stream-count 0 --space test -- seq 100000");
    let open_full_disk = || File::options().write(true).open("/dev/full").unwrap();
    Background::spawn(command.stdout(open_full_disk()).stderr(open_full_disk())).expect_exit(0);

    assert_eq!(cluster.expect_exit("job logs test", 0).0.lines().count(), 100_000);
}

/// A limit on the file size of the shim stands in for a disk that fills up and is freed again.
#[test]
fn output_that_its_file_cannot_take_is_written_later() {
    // The second worker exits before the disk is freed, and the third has to wait for it.
    for (line_count, end) in [(100_000, "wait_for_file freed"), (100_000, ":"), (1_000_000, ":")] {
        let cluster = TestCluster::start(1);
        let mut command = cluster.build_command("run --stream-count 0 --space test -- sh -ec");
        command.current_dir(cluster.0.directory()).arg(format!(
            "wait_for_file() {{ until test -e $1; do sleep 0.05; done; }}
            echo $PPID; wait_for_file full; seq 100000; touch printed
            seq 100001 {line_count}; {end}"
        ));
        let mut job = Background::spawn(&mut command);
        let shim = Pid::from_raw(job.read_line()["[worker-0] ".len()..].trim().parse().unwrap());
        let set_limit = |current, file_name| {
            prlimit(shim, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
            fs::write(cluster.0.directory().join(file_name), "").unwrap();
        };

        set_limit(Some(0), "full");
        let printed_path = cluster.0.directory().join("printed");
        wait_until("the worker has printed", || printed_path.metadata().ok());
        set_limit(None, "freed");

        for number in 1..=line_count {
            assert_eq!(job.read_line(), format!("[worker-0] {number}\n"));
        }
        assert!(job.expect_exit(0).1.contains("restart count 0"));
    }
}

#[test]
fn lines_after_a_truncation_of_the_output_file_are_shown() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command("run --stream-count 0 --output-dir . -- sh -c");
    let script =
        "echo before the truncation; while test ! -e stop; do sleep 0.05; done; echo after";
    let mut job = Background::spawn(command.arg(script).current_dir(&directory));
    assert_eq!(job.read_line(), "[worker-0] before the truncation\n");

    fs::write(directory.path().join("worker-0.1.log"), "").unwrap();
    fs::write(directory.path().join("stop"), "").unwrap();

    assert_eq!(job.expect_exit(0).0, "[worker-0] after\n");
}

#[test]
fn link_in_the_output_directory_is_not_followed_and_stops_no_recovery() {
    let cluster = TestCluster::start(1);
    let [directory, target] = ["shared", "private"].map(|name| cluster.0.directory().join(name));
    let job = cluster.spawn_job(&format!("--output-dir {}", directory.display()));
    assert_eq!(cluster.add_term(0, -5), -5);
    std::os::unix::fs::symlink(&target, directory.join("worker-0.2.log")).unwrap();

    cluster.find_worker("worker-0").handle.send_signal(tuplelog_local::Signal::KILL);

    assert_eq!(cluster.add_term(0, 2), -3);
    cluster.finish_workers(1);
    job.expect_exit(0);
    assert!(!target.exists() && !directory.join("worker-0.3.log").exists());
    let (stdout, _) = cluster.expect_exit("job logs test", 0);
    assert_eq!(stdout.matches("restored ").count(), 2, "{stdout}");
}

#[test]
fn agent_writes_below_a_directory_of_the_submitter_in_a_world_writable_one() {
    if !rustix::process::geteuid().is_root() {
        return println!("skipped: only root can change the owner of a directory");
    }
    let (cluster, scratch) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    fs::set_permissions(&scratch, PermissionsExt::from_mode(0o1777)).unwrap();
    let directory = scratch.path().join("submitter/output");
    // `run` stores that variable when the user 12345 runs it.
    let options = "--env TUPLELOG_OUTPUT_USER_ID=12345 --output-dir";
    let job = cluster.spawn_job(&format!("{options} {}", directory.display()));
    assert_eq!(cluster.add_term(0, -5), -5);
    std::os::unix::fs::chown(scratch.path().join("submitter"), Some(12345), None).unwrap();

    cluster.find_worker("worker-0").handle.send_signal(tuplelog_local::Signal::KILL);

    assert_eq!(cluster.add_term(0, 2), -3);
    cluster.finish_workers(1);
    let (stdout, _) = job.expect_exit(0);
    assert_eq!(stdout.matches("restored ").count(), 2, "{stdout}");
}

#[test]
fn resume_with_another_path_of_the_cluster_directory_keeps_the_output_directory() {
    let (cluster, mount_point) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    cluster.spawn_job("--detach").expect_exit(0);
    assert_eq!(cluster.add_term(0, -5), -5);
    let expected = cluster.get_json("job suspend test")["output_directory"].clone();
    // To a client, a copy is the same as another mount point.
    let mut copy = Command::new("sh");
    copy.args(["-c", r#"cp -r *.pem client.toml rendezvous output "$0""#]).arg(mount_point.path());
    assert!(copy.current_dir(cluster.0.directory()).status().unwrap().success());

    let mut resume = build_command("job resume test --cluster");
    Background::spawn(resume.arg(mount_point.path().join("client.toml"))).expect_exit(0);

    assert_eq!(cluster.get_json("job list")[0]["output_directory"], expected);
}

#[test]
fn output_directory_that_another_user_created_first_is_refused() {
    if !rustix::process::geteuid().is_root() {
        return println!("skipped: only root can change the owner of a directory");
    }
    let parent = tempfile::tempdir().unwrap();
    fs::set_permissions(&parent, PermissionsExt::from_mode(0o1777)).unwrap();
    let directory = parent.path().join("output");
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::chown(&directory, Some(12345), None).unwrap();

    let (_, stderr) =
        spawn_echo(build_command("run --stream-count 0"), &directory, "text").expect_exit(1);

    assert!(stderr.contains("belongs to user id 12345"), "{stderr}");
}

/// Returns `run` once it blocks in a write to the pipe that it also returns.
fn start_blocked_run(cluster: &TestCluster, is_stderr_piped: bool) -> (Background, PipeReader) {
    let mut command = cluster.build_command("run --space test --suspend-timeout 0s -- sh -c");
    // One line exceeds the buffer of a pipe, so its first byte shows that the write blocks.
    let script = r"printf '%900000s\n' > line && cat line && exec sleep 600";
    let (mut reader, writer) = std::io::pipe().unwrap();
    if is_stderr_piped {
        command.stderr(writer.try_clone().unwrap());
    }
    command.arg(script).current_dir(cluster.0.directory()).stdout(writer);
    let run = Background::spawn(&mut command);
    let mut byte = [0];
    while byte != *b"[" {
        reader.read_exact(&mut byte).unwrap();
    }
    let is_full = || rustix::io::ioctl_fionread(&reader).unwrap() > 56 << 10;
    wait_until("the pipe is full", || is_full().then_some(()));
    (run, reader)
}

#[test]
fn sigint_ends_run_although_the_reader_of_both_streams_has_stalled() {
    let cluster = TestCluster::start(1);
    let (run, _reader) = start_blocked_run(&cluster, true);
    run.send_signal(Signal::INT);
    run.expect_exit(130);
}

#[test]
fn sigterm_suspends_the_job_although_the_reader_of_the_output_has_stalled() {
    let cluster = TestCluster::start(1);
    let (run, mut reader) = start_blocked_run(&cluster, false);

    run.send_signal(Signal::TERM);

    let is_suspended = || cluster.get_json("job list")[0]["state"] == "suspended";
    wait_until("the job is suspended", || is_suspended().then_some(()));
    let remaining_length = std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    assert_eq!(remaining_length, "worker-0] \n".len() as u64 + 900_000);
    run.expect_exit(75);
}

/// A SIGTERM to the process group of `run | tee` also ends `tee`.
#[test]
fn sigterm_suspends_the_job_although_it_also_ends_the_reader_of_the_output() {
    for is_reader_first in [false, true] {
        let cluster = TestCluster::start(1);
        let (run, reader) = start_blocked_run(&cluster, true);
        let is_suspended = || cluster.get_json("job list")[0]["state"] == "suspended";

        if is_reader_first {
            run.send_signal(Signal::STOP);
            drop(reader);
            run.send_signal(Signal::TERM);
            run.send_signal(Signal::CONT);
        } else {
            run.send_signal(Signal::TERM);
            wait_until("the job is suspended", || is_suspended().then_some(()));
            drop(reader);
        }

        run.expect_exit(75);
        assert!(is_suspended());
    }
}

#[test]
fn closed_pipe_without_a_signal_ends_run_and_the_job_continues() {
    let cluster = TestCluster::start(1);
    let (run, reader) = start_blocked_run(&cluster, true);
    drop(reader);
    run.expect_exit(141);
    assert_eq!(cluster.get_json("job list")[0]["state"], "running");
}

/// The owner changes after `run` has checked it, as an agent on another machine would see it.
#[test]
fn agent_refuses_an_output_directory_that_another_user_has_created() {
    let (cluster, parent) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    fs::set_permissions(&parent, fs::Permissions::from_mode(0o1777)).unwrap();
    let directory = parent.path().join("output");
    let mut command = cluster.build_command("run --stream-count 0 --max-failures 1 --output-dir");
    Background::spawn(command.arg(&directory).args(["--", "false"])).expect_exit(1);
    // Only root can change the owner.
    if std::os::unix::fs::chown(&directory, Some(12345), None).is_err() {
        return;
    }
    let file_count = fs::read_dir(&directory).unwrap().count();

    cluster.get_json("job update 1 --replace-context");
    cluster.get_json("job resume 1");

    let (_, stderr) = cluster.expect_exit("job attach 1", 1);
    assert!(stderr.contains("belongs to user id 12345"), "{stderr}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), file_count);
}

#[test]
fn run_follows_its_job_while_no_thread_can_start() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory();
    let library = directory.join("thread_limit.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library);
    compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/thread_limit.c"));
    assert!(compiler.status().unwrap().success());
    let mut command = cluster.build_command("run --stream-count 0 --from-agent variables --");
    command.args(["sh", "-c", "touch no-threads; echo done"]);

    let job = Background::spawn(command.current_dir(directory).env("LD_PRELOAD", library));

    assert_eq!(job.expect_exit(0).0, "[worker-0] done\n");
}
