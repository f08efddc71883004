//! How an agent runs workers on its machine: descendants, exit statuses and faults of the machine.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::{fs, io};

use rustix::process::{Pid, getsid, kill_process};
use tuplelog_admin::Admin;
use tuplelog_local::Signal;
use tuplelog_protocol::inspect::ProcessFilter;
use tuplelog_protocol::job::ExitCause;

use crate::support::{Background, EXECUTABLE, TestCluster, build_command, wait_until};

/// Prints the pids of three descendants: one in another process group, an orphan in another session
/// without the environment of the worker, and one that reads a pipe.
const DESCENDANTS_SCRIPT: &str = "model='echo $$; exec sleep 600'
    timeout 1h sh -c \"$model\" &
    (setsid env -i sh -c \"$model\" &)
    echo input | sh -c \"$model\"";

fn spawn_script(cluster: &TestCluster, script: &str) -> Background {
    let mut command = cluster.build_command("run --space test --stream-count 0 -- sh -c");
    Background::spawn(command.arg(script).current_dir(cluster.0.directory()))
}

fn read_pid(job: &mut Background) -> Pid {
    let line = job.read_line();
    Pid::from_raw(line.trim_start_matches("[worker-0] ").trim().parse().expect(&line)).unwrap()
}

fn is_running(pid: Pid) -> bool {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid()));
    stat.is_ok_and(|stat| !stat.contains(") Z "))
}

#[test]
fn restart_and_cancel_end_all_descendants_of_a_worker() {
    let cluster = TestCluster::start(1);
    let mut job = spawn_script(&cluster, DESCENDANTS_SCRIPT);
    let first_pids = [(); 3].map(|()| read_pid(&mut job));
    assert_eq!(first_pids.map(is_running), [true; 3]);

    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);
    let second_pids = [(); 3].map(|()| read_pid(&mut job));
    assert_eq!(first_pids.map(is_running), [false; 3]);

    cluster.get_json("job cancel test");
    wait_until("the descendants end", || (second_pids.map(is_running) == [false; 3]).then_some(()));
}

#[test]
fn descendants_end_with_their_worker_while_no_agent_runs() {
    let cluster = TestCluster::start(1);
    let mut job = spawn_script(&cluster, DESCENDANTS_SCRIPT);
    let pids = [(); 3].map(|()| read_pid(&mut job));

    cluster.0.kill_node("agent-0").unwrap();
    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);

    wait_until("the descendants end", || (pids.map(is_running) == [false; 3]).then_some(()));
}

#[test]
fn worker_of_a_killed_shim_ends_with_its_session_and_restarts() {
    let cluster = TestCluster::start(1);
    let mut job =
        spawn_script(&cluster, "echo $PPID; timeout 1h sh -c 'echo $$; exec sleep 600'; :");
    let [shim, model] = [(); 2].map(|()| read_pid(&mut job));

    kill_process(shim, Signal::KILL).unwrap();

    assert_ne!(read_pid(&mut job), shim);
    wait_until("the model ends", || (!is_running(model)).then_some(()));
}

#[test]
fn command_that_succeeds_while_no_agent_runs_is_not_repeated() {
    let mut cluster = TestCluster::start(1);
    let mut job = spawn_script(&cluster, "echo $$; until test -e stop; do sleep 0.05; done");
    let pid = read_pid(&mut job);

    cluster.0.kill_node("agent-0").unwrap();
    fs::write(cluster.0.directory().join("stop"), "").unwrap();
    wait_until("the worker exits", || (!is_running(pid)).then_some(()));
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(job.expect_exit(0).0, "");
}

#[test]
fn filter_writes_its_buffer_when_the_wrapper_is_killed() {
    let cluster = TestCluster::start(1);
    let script = "(echo buffered; echo started >&2; sleep 600) | grep buffered";
    let mut job = spawn_script(&cluster, script);
    assert_eq!(job.read_line(), "[worker-0] started\n");

    cluster.find_worker("worker-0").handle.send_signal(Signal::KILL);

    assert_eq!(job.read_line(), "[worker-0] buffered\n");
}

/// Makes every system call that is newer than Linux 5.0 fail with `ENOSYS`, in this process and its
/// descendants. They are numbered from `pidfd_send_signal` on.
fn disable_new_system_calls() -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET};
    let mut filter = [
        (BPF_LD | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JGE, 1, libc::SYS_pidfd_send_signal as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32),
        (BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ]
    .map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` and `filter` outlive the calls.
    let has_failed = unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0
            || libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program) != 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[test]
fn job_runs_and_restarts_without_the_system_calls_of_recent_kernels() {
    let mut command = build_command("run --stream-count 0 -- sh -c");
    command.arg("echo $TUPLELOG_ASSIGNMENT; test $TUPLELOG_ASSIGNMENT = 1:2");
    // SAFETY: the function makes only system calls.
    unsafe { command.pre_exec(disable_new_system_calls) };

    let (stdout, _) = Background::spawn(&mut command).expect_exit(0);

    assert_eq!(stdout, "[worker-0] 1:1\n[worker-0] 1:2\n");
}

#[test]
fn job_ends_under_a_launcher_that_ignores_sigchld() {
    let mut command = build_command("run --stream-count 0 -- true");
    // SAFETY: the closure makes only a system call, which installs no handler.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGCHLD, libc::SIG_IGN);
            Ok(())
        })
    };

    Background::spawn(&mut command).expect_exit(0);
}

#[test]
fn no_umask_lets_another_user_write_to_a_cluster_directory() {
    let parent = tempfile::tempdir().unwrap();
    let mut command = build_command("init --dir parent/cluster");
    // SAFETY: the closure makes only a system call.
    unsafe {
        command.current_dir(&parent).pre_exec(|| {
            libc::umask(0);
            Ok(())
        })
    };

    Background::spawn(&mut command).expect_exit(0);

    for name in ["parent", "parent/cluster", "parent/cluster/rendezvous"] {
        assert_eq!(parent.path().join(name).metadata().unwrap().mode() & 0o022, 0, "{name}");
    }
}

#[tokio::main(flavor = "current_thread")]
async fn get_last_failure(cluster_file: &Path, space: &str) -> Option<ExitCause> {
    let admin = Admin::connect(cluster_file).unwrap();
    let mut processes = admin.list_processes(ProcessFilter::Space(space.into())).await.unwrap();
    Some(processes.pop()?.last_failure?.0)
}

#[test]
fn faults_of_the_machine_are_reported_apart_from_those_of_the_command() {
    let mut cluster = TestCluster::start(1);
    cluster.0.stop_node("agent-0").unwrap();
    let directory = cluster.0.directory().to_owned();
    let submit_job = |arguments: &str, working_directory: &Path| {
        let mut command =
            cluster.build_command(&format!("run --stream-count 0 --detach --space {arguments}"));
        Background::spawn(command.current_dir(working_directory)).expect_exit(0);
    };
    submit_job("program -- ./no-such-program", &directory);
    submit_job("output --output-dir client.toml/output -- true", &directory);
    submit_job("mount -- true", tempfile::tempdir().unwrap().path());

    cluster.0.start_stopped_nodes().unwrap();

    for (space, expected) in [
        ("program", "LaunchFailed(\"cannot start"),
        ("output", "MachineFault(\"cannot open the output file"),
        ("mount", "MachineFault(\"cannot enter the working directory"),
    ] {
        let cause = wait_until("it fails", || get_last_failure(&cluster.0.cluster_file(), space));
        assert!(format!("{cause:?}").starts_with(expected), "{cause:?}");
    }
}

#[test]
fn full_data_directory_is_a_fault_of_the_machine() {
    let cluster = TestCluster::start(1);
    let record_path = cluster.0.get_node("agent-0").unwrap().data_dir.join("workers/1");
    std::os::unix::fs::symlink("/dev/full", &record_path).unwrap();
    // Reading the link never ends, so it must be gone before the cluster stops.
    let _link = tempfile::TempPath::try_from_path(record_path).unwrap();

    cluster.get_json("run --stream-count 0 --detach --space test -- true");

    let cause = wait_until("it fails", || get_last_failure(&cluster.0.cluster_file(), "test"));
    assert!(
        matches!(&cause, ExitCause::MachineFault(text) if text.contains("No space")),
        "{cause:?}"
    );
}

/// A session is the unit among which Linux shares a saturated processor.
#[test]
fn shim_leads_a_session_of_its_own_and_is_reaped() {
    let cluster = TestCluster::start(1);
    let mut job = spawn_script(&cluster, "echo $PPID; while [ ! -e stop ]; do sleep 0.01; done");
    let shim = read_pid(&mut job);
    assert_eq!(getsid(Some(shim)), Ok(shim));

    fs::write(cluster.0.directory().join("stop"), "").unwrap();
    job.expect_exit(0);
    assert_eq!(getsid(Some(shim)), Err(rustix::io::Errno::SRCH));
}

/// `getsid` returns 0 there.
#[test]
fn agent_runs_a_worker_in_a_pid_namespace_without_its_session_leader() {
    let cluster = TestCluster::start(0);
    let mut command = std::process::Command::new("unshare");
    command.args("--map-root-user --pid --mount-proc --kill-child".split(' ')).arg(EXECUTABLE);
    command.args("agent --cluster agent.toml --data-dir agent --source-ip 127.0.0.1".split(' '));
    let _agent = Background::spawn(command.current_dir(cluster.0.directory()));

    cluster.get_json("run --stream-count 0 --detach --space test -- true");

    wait_until("the job has finished", || {
        (cluster.get_json("job list")[0]["state"] == "finished").then_some(())
    });
}

/// 6,400 workers must fit a `pid_max` of 32,768, with their agents and some threads that come and go.
#[test]
fn silent_worker_and_its_shim_have_three_threads_together() {
    let cluster = TestCluster::start(1);
    let job = cluster.spawn_job("");
    assert_eq!(cluster.add_term(0, -1), -1);
    let worker = cluster.find_worker("worker-0").handle.pid();
    let read_status = |pid: u32, key: &str| -> u32 {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.lines().find_map(|line| line.strip_prefix(key)).unwrap().trim().parse().unwrap()
    };
    let shim = read_status(worker, "PPid:");
    // The test harness runs the program on a thread of its own.
    let count_threads = || read_status(shim, "Threads:") + read_status(worker, "Threads:") - 1;
    wait_until("three threads are left", || (count_threads() == 3).then_some(()));

    cluster.finish_workers(1);
    assert!(job.expect_exit(0).0.contains("total -1"));
}

#[test]
fn agent_whose_directory_is_copied_kills_its_workers_and_exits() {
    let cluster = TestCluster::start(0);
    let directory = cluster.0.directory();
    let start_agent = |name: &str| {
        let mut command = build_command("agent --name node --cluster agent.toml --data-dir");
        Background::spawn(command.arg(name).current_dir(directory))
    };
    let original = start_agent("original");
    let mut job = spawn_script(&cluster, "echo $$; exec sleep 600");
    let first_pid = read_pid(&mut job);
    fs::create_dir(directory.join("copy")).unwrap();
    for name in ["id", "origin", "start-count"] {
        fs::copy(directory.join("original").join(name), directory.join("copy").join(name)).unwrap();
    }

    let copy = start_agent("copy");

    assert!(original.expect_exit(1).1.contains("one directory is a copy of the other"));
    assert!(!is_running(first_pid));
    let second_pid = read_pid(&mut job);
    let restarted = start_agent("original");
    wait_until("both agents are listed", || {
        let nodes = cluster.get_json("node list");
        let agents = nodes.as_array()?.iter().filter(|node| node["role"] == "agent");
        (agents.count() == 2).then_some(())
    });
    assert!(is_running(second_pid));
    for agent in [copy, restarted] {
        agent.send_signal(Signal::TERM);
        agent.expect_exit(0);
    }
}
