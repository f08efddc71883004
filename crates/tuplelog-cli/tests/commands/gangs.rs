//! Workers on several machines, and the resources that workers reserve.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, test_kill_process};
use tuplelog_local::LocalOptions;
use tuplelog_protocol::cluster::ClusterSettings;

use crate::support::{Background, TestCluster, build_command, expect_exit, wait_until};

const FAULT_TERM: i64 = 1000;

/// Runs one stream on each machine, in a script that hides its exit status and has a next stage.
const LAUNCH_SCRIPT: &str = r#"export STREAM=0 PROGRAM="$0"
    for host in $(cat "$TUPLELOG_HOST_FILE"); do
        "$TUPLELOG_LAUNCH" $host '"$PROGRAM" --exact stream_connections::run_stream --ignored --nocapture
            touch stage-$STREAM' &
        STREAM=$((STREAM + 1))
    done
    wait; touch stage"#;

/// Only `node declare-dead` ends a lease, so a stall of the test machine restarts nothing.
fn start_cluster(agent_count: u32) -> TestCluster {
    let settings = ClusterSettings { lease: Duration::from_hours(1), ..ClusterSettings::new(3) };
    let options = LocalOptions { agent_count, settings: Some(settings), ..LocalOptions::default() };
    TestCluster::start_with(options)
}

fn spawn_script(cluster: &TestCluster, options: &str, script: &str) -> Background {
    let mut command = cluster.build_command(&format!("run --space test {options} -- sh -c"));
    command.arg(script).arg(std::env::current_exe().unwrap());
    Background::spawn(command.current_dir(cluster.0.directory()))
}

/// Starts a gang of three machines, in each of whose streams the sum is 5.
fn start_gang(agent_count: u32, options: &str) -> (TestCluster, Background) {
    let cluster = start_cluster(agent_count);
    let options = format!("--machine-count 3 --stream-count 3 {options}");
    let job = spawn_script(&cluster, &options, LAUNCH_SCRIPT);
    assert_eq!([0, 1, 2].map(|index| cluster.add_term(index, 5)), [5; 3]);
    (cluster, job)
}

fn list_agents(cluster: &TestCluster) -> Vec<String> {
    let process = cluster.get_json("process inspect worker-0");
    let names =
        [&process["agent"], &process["further_agents"]].map(|agent| agent.as_str().unwrap());
    names.join(",").split(',').map(String::from).collect()
}

fn read_stream_pids(cluster: &TestCluster) -> [Pid; 3] {
    [0, 1, 2].map(|index| {
        let text = fs::read_to_string(cluster.0.directory().join(format!("pid-{index}"))).unwrap();
        Pid::from_raw(text.parse().unwrap()).unwrap()
    })
}

fn wait_for_exits(pids: [Pid; 3]) {
    let has_exited = |pid| test_kill_process(pid).is_err();
    wait_until("the old ranks have exited", || pids.into_iter().all(has_exited).then_some(()));
}

fn wait_for_incarnation(cluster: &TestCluster, expected: u64) {
    wait_until("the gang has restarted", || {
        (cluster.get_json("process inspect worker-0")["incarnation"] == expected).then_some(())
    });
}

#[test]
fn launch_command_has_the_interface_of_rsh_on_every_machine_of_a_temporary_cluster() {
    let script = r#"set -- $(cat "$TUPLELOG_HOST_FILE"); export WORD="a 'b'"
        for host; do
            "$TUPLELOG_LAUNCH" $host echo machine '$TUPLELOG_MACHINE_INDEX/$TUPLELOG_MACHINE_COUNT $WORD'
        done
        "$TUPLELOG_LAUNCH" $3 '"$TUPLELOG_LAUNCH"' $2 "'echo nested \$TUPLELOG_MACHINE_INDEX >&2; exit 7'"
        echo code $?
        head -c 3000000 /dev/zero | "$TUPLELOG_LAUNCH" $2 cat | wc -c
        "$TUPLELOG_LAUNCH" $2 'kill -9 $$'; echo code $?
        (cd /usr; "$TUPLELOG_LAUNCH" $2 pwd)
        "$TUPLELOG_LAUNCH" other-host true 2>&1 | cut -d, -f1
        sed -i 's/"token":[0-9]*/"token":1/g' "${TUPLELOG_LAUNCH%.*}.endpoints"
        "$TUPLELOG_LAUNCH" $2 true 2>&1 | cut -d: -f3
        cut -d: -f2 "$HYDRA_HOST_FILE" | xargs"#;
    let options = "--machine-count 3 --slots-per-machine 2 --stream-count 0";

    let output = build_command(&format!("run {options} -- sh -c")).arg(script).output().unwrap();

    let output = expect_exit(output, 0).0.replace("[worker-0] ", "");
    let lines = Vec::from_iter(output.lines().filter(|line| *line != "Killed"));
    let expected = [
        "machine 0/3 a 'b'",
        "machine 1/3 a 'b'",
        "machine 2/3 a 'b'",
        "nested 1",
        "code 7",
        "3000000",
        "code 137",
        "/usr",
        r#"tuplelog-launch: "other-host" is no machine of this gang"#,
        " the assignment of this gang has ended",
        "2 2 2",
    ];
    // A worker that is restarted repeats its output.
    assert!(lines.ends_with(&expected), "{output}");
}

#[test]
fn loss_of_any_machine_moves_only_its_ranks_and_is_no_failure() {
    let (mut cluster, job) = start_gang(4, "--max-failures 1");
    for (index, expected_sum) in [(1, 6), (0, 7)] {
        let (old_agents, old_pids) = (list_agents(&cluster), read_stream_pids(&cluster));

        cluster.0.kill_machine(&old_agents[index]).unwrap();
        cluster.get_json(&format!("node declare-dead {}", old_agents[index]));

        wait_for_exits(old_pids);
        assert_eq!([0, 1, 2].map(|index| cluster.add_term(index, 1)), [expected_sum; 3]);
        let mut new_agents = list_agents(&cluster);
        assert!(!old_agents.contains(&new_agents[index]));
        new_agents[index].clone_from(&old_agents[index]);
        assert_eq!(new_agents, old_agents);
        let events = cluster.expect_exit("job events test", 0).0;
        let failure = events.lines().rfind(|line| line.contains("failure")).unwrap();
        assert!(failure.contains(&old_agents[index]) && failure.contains("silent"), "{events}");
        assert!(cluster.get_json("process inspect worker-0")["last_failure"].is_null());
        cluster.0.start_stopped_nodes().unwrap();
    }
    cluster.finish_workers(3);
    job.expect_exit(0);
}

#[test]
fn closed_stream_fences_the_other_machines_also_under_restarted_agents() {
    let (mut cluster, job) = start_gang(3, "--env FAULT=close");
    let (agents, old_pids) = (list_agents(&cluster), read_stream_pids(&cluster));
    agents.iter().for_each(|agent| cluster.0.kill_node(agent).unwrap());
    cluster.0.start_stopped_nodes().unwrap();
    assert_eq!((cluster.add_term(0, 1), read_stream_pids(&cluster)), (6, old_pids));

    cluster.get_json(&format!("tuple put term 2 {FAULT_TERM}"));

    wait_for_incarnation(&cluster, 2);
    wait_for_exits(old_pids);
    assert_eq!([0, 1, 2].map(|index| cluster.add_term(index, 1)), [7, 6, 6]);
    let events = cluster.expect_exit("job events test", 0).0;
    assert!(events.contains("stream 2 failed: it was closed"), "{events}");
    cluster.finish_workers(3);
    job.expect_exit(0);
}

#[test]
fn no_machine_runs_a_next_stage_after_suspend() {
    let (cluster, job) = start_gang(3, "");
    let count_stages = || {
        let entries = fs::read_dir(cluster.0.directory()).unwrap().flatten();
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("stage")).count()
    };
    let old_pids = read_stream_pids(&cluster);

    let suspension = Background::spawn(&mut cluster.build_command("job suspend test --timeout 1h"));
    (0..3).for_each(|index| drop(cluster.get_json(&format!("tuple put term {index} -1"))));

    suspension.expect_exit(0);
    job.expect_exit(75);
    wait_for_exits(old_pids);
    assert_eq!(count_stages(), 0);
    cluster.get_json("job resume test");
    assert_eq!([0, 1, 2].map(|index| cluster.add_term(index, 1)), [6; 3]);
    cluster.finish_workers(3);
    cluster.expect_exit("job attach test", 0);
    assert_eq!(count_stages(), 4);
}

#[test]
fn refused_open_on_a_further_machine_keeps_code_0_from_finishing_the_gang() {
    let cluster = start_cluster(2);
    // This is what `mpiexec -genvall` does.
    let script = r#""$TUPLELOG_LAUNCH" $(tail -1 "$TUPLELOG_HOST_FILE") \
        STREAM=0 TUPLELOG_MACHINE_INDEX=0 "'$0'" --exact stream_connections::run_stream --ignored; true"#;

    let job = spawn_script(&cluster, "--machine-count 2 --max-failures 1", script);

    let errors = job.expect_exit(1).1;
    assert!(errors.contains("an open was refused") && errors.contains("-genvall"), "{errors}");
}

#[test]
fn gang_that_cannot_fit_is_named_and_impossible_combinations_are_refused() {
    let cluster = start_cluster(2);
    for (options, expected) in [
        ("--machine-count 2 --standby=warm", "no warm or hot standbys"),
        ("--slots-per-machine 2 --spares", "set its spare_count to 0"),
        ("--gpus 1 --spares", "set its spare_count to 0"),
        ("--machine-count 1025", "machine_count is 1025"),
    ] {
        let errors = cluster.expect_exit(&format!("run --detach {options} -- true"), 1).1;
        assert!(errors.contains(expected), "{errors}");
    }
    let path = cluster.0.directory().join("job.toml");
    let keys = "machine_count = 3\nslots_per_machine = 2\ncores = 1\nmemory = '1kB'";
    fs::write(&path, format!("[[group]]\ncommand = ['true']\nstream_count = 0\n{keys}")).unwrap();

    cluster.get_json(&format!("run --detach --space test {}", path.display()));

    let status = cluster.build_command("status").output().unwrap().stdout;
    let expected = "worker-0 needs 3 agents with 2 slots, 1 core, 1000 bytes of memory, and the \
                    number of usable agents of that size is 2";
    assert!(String::from_utf8(status).unwrap().contains(expected));
    cluster.get_json("job suspend test");
    cluster.get_json("job update test --machine-count 2");
    cluster.get_json("job resume test");
    cluster.expect_exit("job attach test", 0);
}

#[test]
fn workers_get_their_own_cores_and_gpus_and_wait_for_free_ones() {
    let agent_environment = vec![("CUDA_VISIBLE_DEVICES".into(), "4,GPU-a,6,7,1".into())];
    let options = LocalOptions { agent_count: 1, agent_environment, ..LocalOptions::default() };
    let cluster = TestCluster::start_with(options);
    let script = r#"echo $CUDA_VISIBLE_DEVICES $(grep Cpus_allowed_list /proc/self/status | cut -f2) > new-$$
        mv new-$$ devices-$TUPLELOG_RANK
        until [ -e end-$TUPLELOG_RANK ]; do sleep 0.05; done"#;
    let get_path = |name: String| cluster.0.directory().join(name);
    let read_devices = |rank: u32| {
        let path = get_path(format!("devices-{rank}"));
        let text = wait_until("the worker has started", || fs::read_to_string(&path).ok());
        let (gpus, core) = text.trim().split_once(' ').unwrap();
        (gpus.to_owned(), core.parse::<u32>().unwrap())
    };

    let job = spawn_script(&cluster, "-n 3 --gpus 2 --cores 1 --stream-count 0", script);

    let [first, second] = [0, 1].map(read_devices);
    assert_eq!([&first.0, &second.0], ["4,GPU-a", "6,7"]);
    assert_ne!(first.1, second.1);
    assert_eq!(cluster.get_json("process inspect worker-2")["state"], "pending");
    fs::write(get_path("end-1".into()), "").unwrap();
    assert_eq!(read_devices(2), second);
    [0, 2].into_iter().for_each(|rank| fs::write(get_path(format!("end-{rank}")), "").unwrap());
    job.expect_exit(0);
}
