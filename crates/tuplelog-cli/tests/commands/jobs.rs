//! The life cycle of a job, and the exit status of `run`.

use tuplelog_local::Signal;

use crate::support::{Background, TestCluster, expect_exit};

#[test]
fn failing_job_reports_the_output_and_can_be_resumed() {
    let cluster = TestCluster::start(1);
    let mut command =
        cluster.build_command("run --space test --stream-count 0 --max-failures 2 -- sh -c");
    command
        .arg("test -e input || { echo no input >&2; exit 7; }")
        .current_dir(cluster.0.directory());

    let (stdout, stderr) = Background::spawn(&mut command).expect_exit(1);

    assert_eq!(stdout, "[worker-0] no input\n".repeat(2));
    assert!(
        stderr.contains("worker-0 failed repeatedly without progress: exit code 7\n    no input")
    );
    assert_eq!(cluster.get_json("process inspect worker-0")["last_failure_output"], "no input\n");
    std::fs::write(cluster.0.directory().join("input"), "").unwrap();
    cluster.get_json("job resume test");
    assert_eq!(cluster.get_json("job attach test")["state"], "finished");
}

#[test]
fn missing_program_fails_the_job_and_is_named() {
    let cluster = TestCluster::start(1);
    let (_, stderr) = cluster.expect_exit("run --max-failures 1 -- ./no-such-program", 1);
    assert!(stderr.contains("cannot start \"./no-such-program\""), "{stderr}");
}

#[test]
fn sigterm_suspends_the_job_and_it_resumes_from_its_checkpoint() {
    let cluster = TestCluster::start(1);
    let job = cluster.spawn_job("--suspend-timeout 100");
    assert_eq!(cluster.add_term(0, 5), 5);

    job.send_signal(Signal::TERM);
    job.expect_exit(75);

    assert_eq!(cluster.get_json("job list")[0]["state"], "suspended");
    let (_, stderr) = cluster.spawn_job("").expect_exit(1);
    assert!(stderr.contains("job resume 1"), "{stderr}");
    let job = cluster.spawn_job("--resume");
    assert_eq!(cluster.add_term(0, 1), 6);
    cluster.finish_workers(1);
    let (stdout, _) = job.expect_exit(0);
    assert!(stdout.contains("restored 5\n") && !stdout.contains("restored 0"), "{stdout}");
}

#[test]
fn suspension_right_after_a_resume_gets_its_own_checkpoint() {
    let cluster = TestCluster::start(1);
    cluster.spawn_job("--detach").expect_exit(0);
    for sum in 1..=3 {
        assert_eq!(cluster.add_term(0, 1), sum);
        Background::spawn(&mut cluster.build_command("job suspend test --timeout 1h"))
            .expect_exit(0);
        cluster.get_json("job resume test");
    }
    cluster.finish_workers(1);

    let (stdout, _) = cluster.expect_exit("job logs --follow test", 0);

    let restored = stdout.lines().filter_map(|line| Some(line.split_once("restored ")?.1));
    assert_eq!(restored.collect::<Vec<_>>(), ["0", "1", "2", "3"]);
}

#[test]
fn sigint_detaches_and_the_job_continues() {
    let cluster = TestCluster::start(1);
    let mut job = cluster.spawn_job("");
    job.read_line();

    job.send_signal(Signal::INT);
    job.expect_exit(130);

    assert_eq!(cluster.add_term(0, 2), 2);
    assert_eq!(cluster.get_json("job suspend 1")["state"], "suspended");
    assert_eq!(cluster.get_json("job resume 1")["state"], "running");
    cluster.finish_workers(1);
    assert!(cluster.expect_exit("job logs --follow 1", 0).0.contains("[worker-0] total 2\n"));
}

#[test]
fn names_and_arguments_stay_text() {
    let cluster = TestCluster::start(1);
    let directory = cluster.0.directory().join("nested/output");
    let mut command =
        cluster.build_command("run --stream-count 0 --space ../s --name ../w --output-dir");
    command.arg(&directory).args(["--", "printf", "%s", "$HOME; `id`"]);

    let (stdout, _) = expect_exit(command.output().unwrap(), 0);

    assert_eq!(stdout, "[../w-0] $HOME; `id`\n");
    assert!(directory.join("%2E.%2Fw-0.1.log").is_file());
}

#[test]
fn requeued_run_resumes_only_the_suspension_of_an_allocation() {
    let cluster = TestCluster::start(0);
    let run = "run --space test --detach --resume";
    let get_state =
        |options: &str| cluster.get_json(&format!("{run} {options} -- true"))["state"].take();
    assert_eq!(get_state("--requeued"), "running");
    let (allocation, operator) = ("job suspend test --for-requeue", "job suspend test");

    for (commands, expected_state) in [
        (&[allocation][..], "running"),
        (&[operator], "suspended"),
        (&[allocation, operator], "suspended"),
        (&[operator, allocation], "suspended"),
    ] {
        commands.iter().for_each(|command| drop(cluster.get_json(command)));

        assert_eq!(get_state("--requeued"), expected_state, "{commands:?}");
        assert_eq!(get_state(""), "running");
    }
}

#[test]
fn update_declares_that_a_command_never_opens() {
    let cluster = TestCluster::start(1);
    cluster.expect_exit("run --space test -- true", 1);
    let (_, error) = cluster.expect_exit("run --space test --resume --stream-count 0 -- true", 1);
    assert!(error.contains("has the stream count 1, not 0"), "{error}");

    cluster.get_json("job update test --stream-count 0");

    cluster.expect_exit("run --space test --resume --stream-count 0 -- true", 0);
}
