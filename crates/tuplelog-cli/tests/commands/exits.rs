//! A worker is finished by exit code 0 after its `finish`, unless it is being stopped.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Background, TestCluster, get_worker_arguments, wait_until};

/// Starts a job whose worker writes the file `pid` and runs inside a pipeline, which exits with code
/// 0 however the worker ends. While the file `skip` exists, the pipeline does not start the worker.
fn spawn_pipeline_job(cluster: &TestCluster) -> Background {
    let script = r#"test -e skip || sh -c 'echo $$ > pid; exec "$@"' -- "$@" | tee log"#;
    let mut command = cluster.build_command("run --space test --max-failures 3 -- sh -c");
    command.arg(script).args(get_worker_arguments()).current_dir(cluster.0.directory());
    Background::spawn(&mut command)
}

fn kill_pipeline_worker(cluster: &TestCluster) {
    let pid = std::fs::read_to_string(cluster.0.directory().join("pid")).unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn worker_killed_inside_a_pipeline_recovers_from_its_checkpoint() {
    let cluster = TestCluster::start(1);
    let job = spawn_pipeline_job(&cluster);
    assert_eq!((cluster.add_term(0, -5), cluster.add_term(0, 2)), (-5, -3));

    kill_pipeline_worker(&cluster);

    cluster.finish_workers(1);
    let (stdout, _) = job.expect_exit(0);
    assert!(stdout.contains("restored -5\n") && stdout.contains("total -3\n"), "{stdout}");
}

#[test]
fn repeated_exit_without_finish_fails_the_job_and_keeps_the_checkpoint() {
    let cluster = TestCluster::start(1);
    let job = spawn_pipeline_job(&cluster);
    assert_eq!((cluster.add_term(0, -5), cluster.add_term(0, 2)), (-5, -3));
    let skip_path = cluster.0.directory().join("skip");
    std::fs::write(&skip_path, "").unwrap();

    kill_pipeline_worker(&cluster);

    let (_, stderr) = job.expect_exit(1);
    assert!(stderr.contains("exit code 0 without a call of `finish`"), "{stderr}");
    std::fs::remove_file(skip_path).unwrap();
    cluster.get_json("job resume test");
    assert_eq!(cluster.add_term(0, 4), 1);
}

/// Starts `script` as a job, with the command of `support::run_worker` as its arguments.
fn spawn_script(cluster: &TestCluster, options: &str, script: &str) -> Background {
    let mut command = cluster.build_command(&format!("run {options} -- sh -c"));
    command.arg(script).args(get_worker_arguments()).current_dir(cluster.0.directory());
    Background::spawn(&mut command)
}

#[test]
fn exit_code_0_without_an_open_fails_the_job_at_once() {
    let cluster = TestCluster::start(1);
    for script in ["sleep 600 &", "false & sleep 0.1", "sh -c 'kill -KILL $$' 2>&- | cat"] {
        let job = spawn_script(&cluster, "", &format!("echo started; {script}"));

        let (stdout, stderr) = job.expect_exit(1);

        assert_eq!(stdout.matches("started").count(), 1, "{stdout}");
        assert!(stderr.contains("--stream-count 0"), "{stderr}");
    }
}

#[test]
fn worker_that_has_finished_its_process_may_leave_a_daemon() {
    let cluster = TestCluster::start(1);
    let job = spawn_script(&cluster, "--space test", r#"sleep 600 & "$@""#);

    cluster.finish_workers(1);

    job.expect_exit(0);
}

#[test]
fn crash_or_kill_after_finish_restarts_the_worker_from_its_checkpoint() {
    for end in ["kill -ABRT $$", "kill -KILL $$", "kill -TERM $$", "exit 7"] {
        let cluster = TestCluster::start(1);
        let script = format!(r#"ulimit -c 0; "$@"; test -e second || {{ touch second; {end}; }}"#);
        let job = spawn_script(&cluster, "--space test", &script);
        assert_eq!((cluster.add_term(0, -5), cluster.add_term(0, 2)), (-5, -3));

        cluster.finish_workers(1);

        let (stdout, _) = job.expect_exit(0);
        // On a slow machine, a second checkpoint is due after the last term.
        assert!(stdout.contains("restored -5\n") || stdout.contains("restored -3\n"), "{stdout}");
        assert_eq!(stdout.matches("total -3\n").count(), 2, "{stdout}");
    }
}

/// The script leaves its wait on a signal, and exits with 0 after a `finish` and without its result.
#[test]
fn worker_that_finishes_and_exits_with_0_while_it_is_stopped_is_continued() {
    let script = r#"trap 'exit 0' HUP INT TERM USR1; "$@"; echo $PPID > shim
        test -e second && touch result || { touch second; sleep 600 & wait; }"#;
    for signal in [None, Some(Signal::TERM), Some(Signal::HUP), Some(Signal::USR1)] {
        let mut cluster = TestCluster::start(1);
        let directory = cluster.0.directory().to_owned();
        let job = spawn_script(&cluster, "--space test --max-failures 1", script);
        assert_eq!(cluster.add_term(0, -5), -5);
        cluster.finish_workers(1);
        wait_until("the program has finished", || directory.join("second").metadata().ok());

        if let Some(signal) = signal {
            // Slurm and systemd signal every process.
            let shim = fs::read_to_string(directory.join("shim")).unwrap();
            kill_process(Pid::from_raw(shim.trim().parse().unwrap()).unwrap(), signal).unwrap();
            cluster.find_worker("worker-0").handle.send_signal(signal);
        } else {
            cluster.0.stop_node("agent-0").unwrap();
            cluster.0.start_stopped_nodes().unwrap();
        }

        let (stdout, _) = job.expect_exit(0);
        assert!(directory.join("result").exists() && stdout.contains("restored -5"), "{stdout}");
    }
}
