//! What workers inherit from the `run` that submits their job.

use std::ffi::OsStr;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use tuplelog_protocol::context::MAX_INPUT_BYTES;

use crate::support::{Background, EXECUTABLE, TestCluster, expect_exit, wait_until};

/// Runs `script` in a shell whose `$RUN` submits a command that never opens.
fn build_shell(cluster: &TestCluster, script: &str) -> Command {
    let mut command = Command::new("bash");
    command.args(["-ec", script]).current_dir(cluster.0.directory());
    command.env("RUN", format!("{EXECUTABLE} run --stream-count 0"));
    command.env("TUPLELOG_CLUSTER", cluster.0.cluster_file());
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn run_shell(cluster: &TestCluster, script: &str, expected_code: i32) -> (String, String) {
    expect_exit(build_shell(cluster, script).output().unwrap(), expected_code)
}

#[test]
fn worker_has_the_directory_umask_and_limits_of_its_submitter() {
    let cluster = TestCluster::start(1);
    let directory = fs::canonicalize(cluster.0.directory()).unwrap().join("experiment");
    fs::create_dir(&directory).unwrap();
    let script = "cd experiment; umask 027; ulimit -S -s 4096 -t 5000 -f 1
        $RUN -- printenv PWD; $RUN -- bash -c 'echo $(umask) $(ulimit -s) $(ulimit -t)'";

    let (stdout, _) = run_shell(&cluster, script, 0);

    assert_eq!(stdout, format!("[worker-0] {}\n[worker-0] 0027 4096 5000\n", directory.display()));
    let script =
        "ulimit -S -t 5000; $RUN --from-agent limits -- bash -c 'test $(ulimit -t) != 5000'";
    run_shell(&cluster, script, 0);
}

#[test]
fn worker_has_the_variables_of_its_submitter_except_secrets_and_local_ones() {
    let cluster = TestCluster::start(1);
    let print_variables = |options: &str| {
        let mut command =
            cluster.build_command(&format!("run --stream-count 0 {options} -- sh -c"));
        command.arg("echo $PYTHONPATH,$DEPTH,$MODEL_TOKEN,$SLURM_TEST_STEP,$TUPLELOG_RANK");
        command.envs([("PYTHONPATH", "p"), ("DEPTH", "d"), ("MODEL_TOKEN", "t")]);
        command.envs([("SLURM_TEST_STEP", "s"), ("TUPLELOG_RANK", "9")]);
        let (stdout, stderr) = expect_exit(command.output().unwrap(), 0);
        (stdout.trim_start_matches("[worker-0] ").trim().to_owned(), stderr.contains("MODEL_TOKEN"))
    };

    assert_eq!(print_variables(""), ("p,d,,,0".into(), true));
    assert_eq!(print_variables("--env MODEL_* --env DEPTH=*"), ("p,*,t,,0".into(), false));
    assert_eq!(print_variables("--env *"), ("p,d,t,,0".into(), false));
    assert_eq!(print_variables("--env SLURM_TEST_STEP"), ("p,d,,s,0".into(), true));
    assert_eq!(print_variables("--from-agent variables"), ("p,,,,0".into(), false));
    assert!(cluster.expect_exit("run --env UNSET_NAME -- true", 1).1.contains("UNSET_NAME"));
    let mut command = cluster.build_command("run -- true");
    let output = command.env("LATIN_1", OsStr::from_bytes(b"\xe9")).output().unwrap();
    assert!(expect_exit(output, 1).1.contains(r#""LATIN_1" is not UTF-8"#));
}

#[test]
fn resume_keeps_the_context_until_an_update_replaces_it() {
    let cluster = TestCluster::start(1);
    let run = "$RUN --space test --resume --max-failures 1 -- sh -c 'echo $DEPTH $(cat); false'";
    let resume = |prefix: &str| run_shell(&cluster, &format!("{prefix} {run}"), 1);
    assert_eq!(resume("echo first | DEPTH=1").0, "[worker-0] 1 first\n");

    let (stdout, stderr) = resume("DEPTH=2");

    assert_eq!(stdout, "[worker-0] 1 first\n", "{stderr}");
    assert!(stderr.contains(r#"keeps its original values of {"DEPTH"}"#), "{stderr}");
    assert!(resume("echo second |").1.contains("has another standard input"));
    let update = format!("{EXECUTABLE} job update test > /dev/null");
    let script = format!("echo second | DEPTH=2 {update} --replace-context --input /dev/stdin;");
    assert_eq!(resume(&script).0, "[worker-0] 2 second\n");
    assert_eq!(resume(&format!("{update} --unset-env DEPTH;")).0, "[worker-0] second\n");
}

#[test]
fn every_incarnation_on_every_machine_has_the_same_input() {
    let cluster = TestCluster::start(2);
    let input = "x".repeat(MAX_INPUT_BYTES - 1) + "\n";
    let get_path = |name| cluster.0.directory().join(name);
    fs::write(get_path("input"), format!("header\n{input}")).unwrap();
    let script =
        "{ read header; $RUN --space test --detach -- sh -c 'cat >> copy; sleep 600'; } < input";
    run_shell(&cluster, script, 0);
    fs::remove_file(get_path("input")).unwrap();
    let wait_for_copies = |count| {
        let read_copy = || fs::read_to_string(get_path("copy")).ok();
        wait_until("the input is copied", || {
            read_copy().filter(|copy| *copy == input.repeat(count))
        });
    };
    wait_for_copies(1);

    let agent = cluster.get_json("process inspect worker-0")["agent"].take();
    cluster.expect_exit(&format!("node drain {} --agent", agent.as_str().unwrap()), 0);

    wait_for_copies(2);
}

#[test]
fn input_is_not_consumed_and_one_that_cannot_be_stored_is_refused() {
    let cluster = TestCluster::start(1);
    let script = "printf 'a\nb\n' | while read name; do $RUN --name $name -- cat; done";
    assert_eq!(run_shell(&cluster, script, 0).0, "[a-0] b\n");
    let script = "(sleep 2; echo late) | $RUN --input /dev/stdin -- cat";
    assert_eq!(run_shell(&cluster, script, 0).0, "[worker-0] late\n");

    for (script, expected) in [
        ("head -c 65537 /dev/zero > large; $RUN -- cat < large", "exceeds the 65536 bytes"),
        ("$RUN --input large -- cat", "exceeds the 65536 bytes"),
        ("yes | $RUN -- cat", "has not ended"),
    ] {
        let (_, stderr) = run_shell(&cluster, script, 1);
        assert!(stderr.contains(expected), "{stderr}");
    }

    assert_eq!(cluster.get_json("job list").as_array().unwrap().len(), 3);
}

#[test]
fn idle_pipe_or_socket_neither_blocks_nor_fails_run() {
    let cluster = TestCluster::start(1);
    let run_cat = |input: Stdio| {
        Background::spawn(build_shell(&cluster, "$RUN -- cat").stdin(input)).expect_exit(0)
    };
    let (pipe, _pipe_writer) = std::io::pipe().unwrap();
    let (socket, mut socket_writer) = UnixStream::pair().unwrap();
    let socket = std::os::fd::OwnedFd::from(socket);
    for input in [pipe.into(), socket.try_clone().unwrap().into()] {
        let (stdout, stderr) = run_cat(input);

        assert!(stdout.is_empty() && stderr.contains("empty standard input"), "{stdout}{stderr}");
    }
    socket_writer.write_all(b"text\n").unwrap();
    socket_writer.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(run_cat(socket.into()).0, "[worker-0] text\n");
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_spawning_worker() {
    let mut process = tuplelog::open().unwrap();
    process.spawn_with_streams("child", ["sh", "-c", "echo $DEPTH $(umask) $(cat)."], 0).unwrap();
    process.finish().unwrap();
}

#[test]
fn spawned_process_has_the_context_without_the_input() {
    let cluster = TestCluster::start(1);
    let worker = std::env::current_exe().unwrap();
    let script = format!(
        "umask 077; echo input | DEPTH=4 $RUN --stream-count 1 -- {} --exact \
         submitter_context::run_spawning_worker --ignored",
        worker.display()
    );

    assert!(run_shell(&cluster, &script, 0).0.contains("[child] 4 0077 .\n"));
}
