//! Standbys race the workers of a silent machine. The lease is too long to play any part.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::timing::SUPERVISION;

use crate::support::{Background, EXECUTABLE, TestCluster, get_worker_arguments, wait_until};

/// Several times the silence that starts a standby.
const SILENCE_DURATION: Duration = Duration::from_secs(5);

fn start_cluster() -> TestCluster {
    let settings = ClusterSettings { lease: Duration::from_hours(1), ..ClusterSettings::new(3) };
    TestCluster::start_with(LocalOptions {
        agent_count: 3,
        settings: Some(settings),
        ..LocalOptions::default()
    })
}

fn find_agent(cluster: &TestCluster) -> String {
    let mut names = (0..3).map(|index| format!("agent-{index}"));
    names.find(|name| !cluster.0.list_workers(name).unwrap().is_empty()).unwrap()
}

/// Starts one worker. A standby of it prints a line, creates the returned file, and waits until that is
/// removed.
fn spawn_blocking_job(cluster: &TestCluster) -> (Background, PathBuf) {
    spawn_blocking_job_with(cluster, &get_worker_arguments()[1..])
}

fn spawn_blocking_job_with(cluster: &TestCluster, arguments: &[String]) -> (Background, PathBuf) {
    let script = r#"if [ -n "$TUPLELOG_EARLY_START" ]; then
        echo early output; touch "$0"; while [ -e "$0" ]; do sleep 0.05; done
    fi; exec "$@""#;
    let path = cluster.0.directory().join("standby-started");
    let mut command = cluster.build_command("run --space test --standby -- sh -c");
    command.arg(script).arg(&path).args(arguments);
    (Background::spawn(&mut command), path)
}

#[test]
fn standby_of_a_job_file_takes_over_from_a_lost_rack() {
    let cluster = start_cluster();
    let path = cluster.0.directory().join("job.toml");
    let command = &get_worker_arguments()[1..];
    std::fs::write(&path, format!("standby = true\n[[group]]\ncount = 3\ncommand = {command:?}"))
        .unwrap();
    let job = Background::spawn(cluster.build_command("run --json --space test").arg(path));
    let add_terms = |term| [0, 1, 2].map(|rank| cluster.add_term(rank, term));
    assert_eq!((add_terms(-1), add_terms(5)), ([-1; 3], [4; 3]));

    let killed = cluster.0.kill_rack("rack-0").unwrap().remove(0).name;

    assert_eq!(add_terms(2), [6; 3]);
    cluster.finish_workers(3);
    let (report, output) = job.expect_exit(0);
    assert_eq!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["restart_count"], 1);
    assert_eq!(output.matches("restored ").count(), 4, "{output}");
    assert!(output.contains(&format!("[{killed}] total 6\n")), "{output}");
}

#[test]
fn only_the_worker_that_is_ready_first_continues_and_shows_output() {
    for is_standby_first in [false, true] {
        let cluster = start_cluster();
        let (job, started_path) = spawn_blocking_job(&cluster);
        assert_eq!(cluster.add_term(0, 1), 1);
        let (agent, original) = (find_agent(&cluster), cluster.find_worker("worker-0"));
        cluster.0.pause_node(&agent).unwrap();
        original.handle.send_signal(Signal::STOP);
        wait_until("a standby runs", || started_path.exists().then_some(()));
        assert!(cluster.get_json("process inspect worker-0")["standby_agent"].is_string());
        if is_standby_first {
            std::fs::remove_file(started_path).unwrap();
            assert_eq!((cluster.add_term(0, 3), cluster.add_term(0, -3)), (4, 1));
        }

        original.handle.send_signal(Signal::CONT);
        cluster.0.resume_node(&agent).unwrap();

        let count_workers = || cluster.0.list_all_workers().unwrap().len();
        wait_until("one worker remains", || (count_workers() == 1).then_some(()));
        assert_eq!(original.handle.is_running(), !is_standby_first);
        assert_eq!(cluster.add_term(0, 1), 2);
        cluster.finish_workers(1);
        let (output, notices) = job.expect_exit(0);
        assert_eq!(output.contains("early output"), is_standby_first, "{output}");
        assert_eq!(notices.contains("restarted"), is_standby_first, "{notices}");
    }
}

/// Computes for longer than the lease between its open and its first call.
#[test]
#[ignore = "this is the worker of another test"]
fn run_slow_worker() {
    let mut process = tuplelog::open().unwrap();
    let starts =
        std::fs::File::options().append(true).create(true).open(std::env::var("STARTS").unwrap());
    starts.unwrap().write_all(b".").unwrap();
    std::thread::sleep(Duration::from_secs(20));
    process.put(tuplelog::tuple!["result"]).unwrap();
    process.finish().unwrap();
}

#[test]
fn standby_that_computes_for_longer_than_the_lease_takes_over() {
    let cluster = TestCluster::start(3);
    let starts_path = cluster.0.directory().join("starts");
    let mut command = cluster.build_command("run --space test --standby -- env");
    command.arg(format!("STARTS={}", starts_path.display())).arg(std::env::current_exe().unwrap());
    let job =
        Background::spawn(command.args(["--exact", "standbys::run_slow_worker", "--ignored"]));
    wait_until("the worker has opened", || starts_path.exists().then_some(()));

    cluster.0.kill_machine(&find_agent(&cluster)).unwrap();

    job.expect_exit(0);
    assert_eq!(std::fs::read_to_string(starts_path).unwrap(), "..");
}

#[test]
fn worker_whose_agent_has_died_gets_a_standby_only_when_it_dies_too() {
    let cluster = start_cluster();
    let (job, started_path) = spawn_blocking_job(&cluster);
    assert_eq!(cluster.add_term(0, 1), 1);

    cluster.0.kill_node(&find_agent(&cluster)).unwrap();
    std::thread::sleep(SILENCE_DURATION);
    assert!(!started_path.exists());
    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);

    wait_until("a standby runs", || std::fs::remove_file(&started_path).ok());
    assert_eq!(cluster.add_term(0, 1), 2);
    cluster.finish_workers(1);
    job.expect_exit(0);
}

/// Each pair of servers is paused once, so both homes of the machine are, and so is each control leader.
#[test]
fn failures_of_servers_start_no_standby_and_hide_no_silent_machine() {
    let settings = ClusterSettings { lease: Duration::from_hours(1), ..ClusterSettings::new(5) };
    let (server_count, agent_count, settings) = (5, 3, Some(settings));
    let cluster = TestCluster::start_with(LocalOptions {
        server_count,
        agent_count,
        settings,
        ..LocalOptions::default()
    });
    let (_job, started_path) = spawn_blocking_job(&cluster);
    assert_eq!(cluster.add_term(0, 1), 1);
    for (first, second) in (0..5).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let names = [first, second].map(|index| format!("server-{index}"));
        names.iter().for_each(|name| cluster.0.pause_node(name).unwrap());
        std::thread::sleep(2 * SUPERVISION.heartbeat_timeout);
        names.iter().for_each(|name| cluster.0.resume_node(name).unwrap());
        assert!(!started_path.exists(), "the pause of {names:?} has started a standby");
    }

    let status = cluster.0.get_status(Duration::from_mins(1)).unwrap();
    cluster.0.kill_node(status.shards[0].leader.as_ref().unwrap()).unwrap();
    cluster.0.kill_machine(&find_agent(&cluster)).unwrap();

    wait_until("a standby runs", || started_path.exists().then_some(()));
}

/// Starts a job whose worker applies the command `mount` to the directory of its agent.
fn spawn_container_job(cluster: &TestCluster, options: &str, mount: &str) -> Background {
    let script =
        format!("directory=${{TUPLELOG_AGENT_SOCKET%/*/*}}; {mount} $directory && exec \"$@\"");
    let mut command = cluster.build_command(&format!("run --space test {options} --"));
    command.args(["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "sh"]);
    Background::spawn(command.args(&get_worker_arguments()[1..]))
}

#[test]
fn standby_in_a_container_without_a_writable_bind_keeps_its_output_and_names_the_bind() {
    let cluster = start_cluster();
    let job = spawn_container_job(&cluster, "--standby", "mount -o bind,ro $directory");
    assert_eq!(cluster.add_term(0, -1), -1);

    cluster.0.kill_machine(&find_agent(&cluster)).unwrap();
    cluster.finish_workers(1);

    let (output, _) = job.expect_exit(0);
    assert!(output.contains("total -1"), "{output}");
    assert!(output.contains("bind the --data-dir of the agent"), "{output}");
}

#[test]
fn open_in_a_container_without_a_bind_is_refused_and_names_the_bind() {
    let cluster = TestCluster::start(1);

    let job = spawn_container_job(&cluster, "--max-failures 1", "mount -t tmpfs none");

    let (output, _) = job.expect_exit(1);
    assert!(output.contains("cannot reach the shim") && output.contains("bind the --data-dir"));
    assert_eq!(cluster.get_json("process inspect worker-0")["incarnation"], 0);
}

#[test]
fn standby_takes_over_although_the_machine_has_returned_without_its_worker() {
    let mut cluster = start_cluster();
    let (job, started_path) = spawn_blocking_job(&cluster);
    assert_eq!(cluster.add_term(0, 1), 1);
    let agent = find_agent(&cluster);
    cluster.0.kill_machine(&agent).unwrap();
    wait_until("a standby runs", || started_path.exists().then_some(()));

    cluster.0.spawn_node(&agent).unwrap();
    let count_exits = || {
        let log = std::fs::read_to_string(cluster.0.get_log_path(&agent)).unwrap();
        log.matches("a worker exited").count()
    };
    wait_until("the agent finds its worker dead", || (count_exits() > 0).then_some(()));
    std::thread::sleep(SILENCE_DURATION);
    std::fs::remove_file(started_path).unwrap();

    assert_eq!(cluster.add_term(0, 1), 2);
    cluster.finish_workers(1);
    let (output, _) = job.expect_exit(0);
    assert!(output.contains("early output"), "the standby has ended: {output}");
}

#[test]
fn standby_changes_nothing_in_a_second_cluster() {
    let (cluster, second) = (TestCluster::start(3), TestCluster::start(0));
    let path = cluster.0.directory().join("standby");
    let script = r#"if [ -n "$TUPLELOG_EARLY_START" ]; then
        TUPLELOG_CLUSTER=$2 "$1" tuple put --external second 2> "$0.error"; touch "$0.continued"
    fi; shift 2; exec "$@""#;
    let mut command = cluster.build_command("run --space test --standby -- sh -c");
    command.arg(script).arg(&path).arg(EXECUTABLE).arg(second.0.cluster_file());
    let _job = Background::spawn(command.args(&get_worker_arguments()[1..]));
    assert_eq!(cluster.add_term(0, 1), 1);

    cluster.0.kill_machine(&find_agent(&cluster)).unwrap();

    assert_eq!(cluster.add_term(0, 1), 2);
    assert!(!path.with_extension("continued").exists(), "the standby continued after its open");
    let error = std::fs::read_to_string(path.with_extension("error")).unwrap();
    assert!(error.contains("before its promotion"), "the open was not refused: {error}");
}

/// Closes its process, writes its pid and a newline to the file `CLOSED`, and computes.
#[test]
#[ignore = "this is the worker of another test"]
fn run_closed_worker() {
    drop(tuplelog::open().unwrap());
    std::fs::write(std::env::var("CLOSED").unwrap(), format!("{}\n", std::process::id())).unwrap();
    std::thread::sleep(Duration::from_mins(10));
}

/// Restarts `agent` with a pipe as its log. The returned function fills that, and makes the agent log.
pub fn prepare_hang(cluster: &mut TestCluster, agent: &str) -> impl Fn(&TestCluster) + use<> {
    use rustix::fs::{CWD, Mode, OFlags};
    let log_path = cluster.0.get_log_path(agent);
    cluster.0.kill_node(agent).unwrap();
    std::fs::remove_file(&log_path).unwrap();
    rustix::fs::mkfifoat(CWD, &log_path, Mode::RWXU).unwrap();
    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let pipe = rustix::fs::open(&log_path, flags, Mode::empty()).unwrap();
    cluster.0.spawn_node(agent).unwrap();
    move |cluster| {
        while rustix::io::write(&pipe, b".").is_ok() {}
        cluster.expect_exit("run --detach --space other -n 6 -- true", 0);
    }
}

#[test]
fn closed_worker_gets_a_standby_only_when_it_dies_whatever_its_agent_does() {
    for fault in ["kill", "pause", "hang"] {
        let mut cluster = start_cluster();
        let agents = ["agent-0", "agent-1", "agent-2"];
        let hangs = agents.map(|agent| prepare_hang(&mut cluster, agent));
        let closed_path = cluster.0.directory().join("closed");
        let mut arguments = get_worker_arguments();
        arguments[3] = "standbys::run_closed_worker".into();
        arguments.splice(..1, ["env".into(), format!("CLOSED={}", closed_path.display())]);
        let (_job, started_path) = spawn_blocking_job_with(&cluster, &arguments);
        let pid: u32 = wait_until("the worker has closed", || {
            std::fs::read_to_string(&closed_path).ok()?.strip_suffix('\n')?.parse().ok()
        });
        // On a loaded machine a standby may run already, and has the name of its worker.
        let find_original = |agent: &str| {
            let mut workers = cluster.0.list_workers(agent).unwrap().into_iter();
            Some((agent.to_owned(), workers.find(|worker| worker.handle.pid() == pid)?))
        };
        let (agent, worker) = agents.into_iter().find_map(find_original).unwrap();

        match fault {
            "kill" => cluster.0.kill_node(&agent).unwrap(),
            "pause" => cluster.0.pause_node(&agent).unwrap(),
            _ => hangs[agents.iter().position(|candidate| *candidate == agent).unwrap()](&cluster),
        }
        std::thread::sleep(SILENCE_DURATION);
        // A standby that starts on a loaded machine must end.
        let has_standby =
            || cluster.get_json("process inspect worker-0")["standby_agent"].is_string();
        wait_until(&format!("no standby runs after the {fault}"), || {
            (!has_standby()).then_some(())
        });
        let _ = std::fs::remove_file(&started_path);

        worker.handle.send_signal(Signal::KILL);
        wait_until("a standby runs", || started_path.exists().then_some(()));
    }
}
