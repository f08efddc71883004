//! Scripts under `tuplelog exec`.
//!
//! A worker may be restarted at any time. So each script waits for a file or a tuple of the test, and causes its
//! one fault only if it can create a directory for that.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use tuplelog::{ANY, Tuple, template, tuple};
use tuplelog_admin::Admin;
use tuplelog_local::{LocalOptions, Signal};
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::{Request, Response};

use crate::support::{Background, EXECUTABLE, TestCluster, wait_until};

const PROLOGUE: &str = r#"#!/bin/bash
set -eu
home=$TUPLELOG_ORIGINAL_DIRECTORY
is_first() { mkdir "$home/once-$1" 2>/dev/null; }
wait_for_file() { until [ -e "$home/$1" ]; do sleep 0.05; done; }
"#;

struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
}

impl Fixture {
    fn create(agent_count: u32, script: &str) -> Self {
        let options = LocalOptions { server_count: 1, agent_count, ..Default::default() };
        let fixture =
            Self { cluster: TestCluster::start_with(options), directory: TempDir::new().unwrap() };
        fixture.write_file("cycle.sh", &[PROLOGUE, script].concat());
        fs::set_permissions(fixture.get_path("cycle.sh"), Permissions::from_mode(0o755)).unwrap();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        fs::write(self.get_path(name), text).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap_or_default()
    }

    fn wait_for_file(&self, name: &str) {
        wait_until(name, || self.get_path(name).exists().then_some(()));
    }

    fn start_job(&self, run_options: &str, exec_options: &str) -> Background {
        self.start_job_in_space("test", run_options, exec_options)
    }

    fn start_job_in_space(&self, space: &str, run_options: &str, exec_options: &str) -> Background {
        let mut command = self.cluster.build_command(&format!(
            "run --space {space} --name member --env PATH --env TUPLELOG_SYNC_OUTPUT=false {run_options} -- \
             tuplelog exec --state-dir RESTART {exec_options} -- ./cycle.sh"
        ));
        self.spawn_command(&mut command)
    }

    fn spawn_command(&self, command: &mut Command) -> Background {
        let directory = Path::new(EXECUTABLE).parent().unwrap().display();
        command.env("PATH", format!("{directory}:{}", std::env::var("PATH").unwrap()));
        Background::spawn(command.current_dir(&self.directory))
    }

    fn wait_for_unlocked_state_directory(&self) {
        wait_until("the state directory is unlocked", || {
            fs::File::open(self.get_path(".RESTART.tuplelog-owner")).unwrap().try_lock().ok()
        });
    }

    fn list_results(&self) -> Vec<Tuple> {
        let mut reader = self.cluster.open_process(&format!("reader-{}", fastrand::u64(..)));
        let mut results = reader.read_all(&template!["result", ANY, ANY], None).unwrap();
        results.sort_by_key(Tuple::to_string);
        results
    }

    fn put_terms(&self, terms: &[i64]) {
        let terms = terms.iter().enumerate().map(|(step, &term)| tuple!["term", step as i64, term]);
        self.cluster.open_process("loader").put_many(terms.collect()).unwrap();
    }

    fn wait_for_output(&self, text: &str) {
        wait_until(text, || {
            let output = self.cluster.build_command("job logs test").output().unwrap();
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
                .contains(text)
                .then_some(())
        });
    }
}

/// Adds three terms to the initial sum. `fault` runs before each checkpoint.
fn create_sum_script(fault: &str) -> String {
    format!(
        r#"read -r step sum < RESTART/state
while [ "$step" -lt 3 ]; do
  term=$(tuplelog tuple take --field 2 term "$step" int)
  sum=$((sum + term))
  tuplelog tuple put result "$step" "$sum"
  echo "$sum" > output
  tuplelog publish output "$home/day-$step"
  step=$((step + 1))
  echo "$step $sum" > RESTART/state
  {fault}
  tuplelog checkpoint
done
"#
    )
}

fn check_sums(fixture: &Fixture) {
    let expected = [tuple!["result", 0, 101], tuple!["result", 1, 121], tuple!["result", 2, 421]];
    assert_eq!(fixture.list_results(), expected);
    assert_eq!(
        ["day-0", "day-1", "day-2"].map(|name| fixture.read_file(name)),
        ["101\n", "121\n", "421\n"]
    );
}

#[test]
fn script_that_dies_before_each_checkpoint_gets_its_state_and_its_calls_again() {
    for (options, final_state) in [("", "3 421\n"), ("--scratch-dir scratch", "0 100\n")] {
        let fixture =
            Fixture::create(1, &create_sum_script("if is_first $step; then kill -9 $$; fi"));
        fixture.write_file("RESTART/state", "0 100\n");
        fixture.put_terms(&[1, 20, 300]);
        fixture.start_job("", options).expect_exit(0);
        check_sums(&fixture);
        assert_eq!(fixture.read_file("RESTART/state"), final_state);
        assert_eq!(fs::read_dir(fixture.get_path("scratch")).into_iter().flatten().count(), 0);
    }
}

#[test]
fn successor_waits_for_a_paused_predecessor_that_has_its_state_directory() {
    run_with_paused_predecessor("");
}

#[test]
fn successor_in_a_scratch_directory_runs_beside_a_paused_predecessor() {
    run_with_paused_predecessor("--scratch-dir scratch");
}

fn run_with_paused_predecessor(options: &str) {
    let fault = r#"if [ $step = 2 ] && is_first pause; then
        while :; do echo "0 0" > RESTART/state || :; touch "$home/writing"; sleep 0.01; done
    fi
    [ $step != 2 ] || { touch "$home/replayed"; wait_for_file proceed; read -r step sum < RESTART/state; }"#;
    let fixture = Fixture::create(2, &create_sum_script(fault));
    fixture.write_file("RESTART/state", "0 100\n");
    fixture.put_terms(&[1, 20, 300]);
    let job = fixture.start_job("", options);
    fixture.wait_for_file("writing");
    let cluster = &fixture.cluster;
    let agent = cluster.get_json("process inspect member-0")["agent"].as_str().unwrap().to_owned();
    // Its script keeps writing, as on a machine that is cut off from the servers.
    let predecessor = cluster.find_worker("member-0").handle;
    cluster.0.pause_node(&agent).unwrap();
    predecessor.send_signal(Signal::STOP);
    match options {
        "" => fixture.wait_for_output("waiting until the earlier incarnation"),
        _ => fixture.wait_for_file("replayed"),
    }
    predecessor.send_signal(Signal::CONT);
    cluster.0.resume_node(&agent).unwrap();
    wait_until("the predecessor has ended", || {
        cluster.0.list_workers(&agent).unwrap().is_empty().then_some(())
    });
    fixture.write_file("proceed", "");
    job.expect_exit(0);
    check_sums(&fixture);
}

#[test]
fn members_exchange_files_and_continue_without_one_that_is_retired() {
    let script = r#"rank=$TUPLELOG_RANK
    [ $rank != 1 ] || exit 1
    yes "state $rank" | head -c 100000 > state
    tuplelog tuple put --file state state $((2 - rank))
    tuplelog tuple take --from member-$((2 - rank)) --file received state $rank
    tuplelog progress 1 30 days
    code=0; tuplelog tuple take --from member-1 --file received state 1 || code=$?
    members=$(tuplelog members)
    if is_first $rank; then kill -9 $$; fi
    tuplelog tuple put result $rank "$(head -1 received), $code, $members, $(tuplelog members member)"
    tuplelog members"#;
    let fixture = Fixture::create(1, script);
    let options = "-n 3 --min-count 2 --on-failure retire --max-failures 3";
    fixture.start_job(options, "--scratch-dir scratch").expect_exit(0);
    let expected =
        [tuple!["result", 0, "state 2, 3, 0 2, 0 2"], tuple!["result", 2, "state 0, 3, 0 2, 0 2"]];
    assert_eq!(fixture.list_results(), expected);
}

#[test]
fn retired_member_is_fenced_on_every_tuple_shard() {
    let fixture = Fixture::create(1, "[ $TUPLELOG_RANK = 0 ]");
    let options = "-n 2 --min-count 1 --on-failure retire --max-failures 1";
    fixture.start_job(options, "--scratch-dir scratch").expect_exit(0);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let admin = Admin::connect(&fixture.cluster.0.cluster_file()).unwrap();
    let admin = admin.with_timeout(Duration::from_secs(120));
    let retired = runtime.block_on(admin.describe_process("test", "member-1", 0)).unwrap();
    for shard in (0..retired.space.tuple_shard_count).map(ShardId::tuple) {
        wait_until("the shard has raised the incarnation", || {
            let request = Request::Gather { process: retired.process, start: Default::default() };
            let response = runtime.block_on(admin.request(shard, request)).unwrap();
            matches!(response, Response::Gathered(row) if row.incarnation > retired.incarnation)
                .then_some(())
        });
    }
}

#[test]
fn result_that_a_command_could_not_print_is_delivered_again() {
    let script = r#"if is_first full; then
        tuplelog tuple take term 0 int > /dev/full || :
        tuplelog tuple put result 0 lost
    fi
    tuplelog tuple put result 0 "$(tuplelog --json tuple take term 0 int | tr -d ' \n')""#;
    let fixture = Fixture::create(1, script);
    fixture.put_terms(&[7]);
    fixture.start_job("", "").expect_exit(0);
    assert_eq!(fixture.list_results(), [tuple!["result", 0, r#"["term",0,7]"#]]);
}

#[test]
fn command_whose_incarnation_has_ended_never_returns_to_its_script() {
    let prologue = r#"exec_pid=$PPID
    wait_for_exec() { while [ -e /proc/$exec_pid ]; do :; done; }
    if is_first start; then
        trap 'touch "$home/returned"' EXIT"#;
    for (fault, command) in [
        ("", "tuple take term 0 int > /dev/full"),
        ("tuplelog tuple take a 1 &", "tuple take b 1"),
        ("kill -KILL $exec_pid; wait_for_exec;", "tuple take term 0 int"),
        ("(sleep 0.5; kill -KILL $exec_pid) &", "tuple take missing 1"),
    ] {
        let script = format!(
            "{prologue}\n {fault} tuplelog {command} || : > \"$home/returned\"\n sleep 600\nfi\n touch \"$home/successor\""
        );
        let fixture = Fixture::create(1, &script);
        fixture.put_terms(&[7]);
        // The pipeline keeps the shim from killing the script when `exec` dies.
        let mut command = fixture.cluster.build_command("run --space test --env PATH -- sh -c");
        command.arg("tuplelog exec --state-dir RESTART -- ./cycle.sh | cat");
        let _job = fixture.spawn_command(&mut command);
        wait_until("the script has continued or restarted", || {
            ["returned", "successor"].into_iter().find(|name| fixture.get_path(name).exists())
        });
        assert!(!fixture.get_path("returned").exists(), "{script}");
    }
}

#[test]
fn concurrent_or_killed_command_ends_the_incarnation() {
    for (script, cause) in [
        ("tuplelog tuple take a 1 & tuplelog tuple take b 1; wait", "run them one after the other"),
        ("while :; do timeout 1 tuplelog tuple take a 1 || :; done", "its call"),
    ] {
        let fixture = Fixture::create(1, script);
        let (output, error) = fixture.start_job("--max-failures 1", "").expect_exit(1);
        assert!(format!("{output}{error}").contains(cause), "{output}{error}");
    }
}

#[test]
fn refused_command_has_no_effect_and_the_script_continues() {
    let script = r#"expect() { code=0; "${@:2}" 2>> "$home/errors" || code=$?; [ $code = "$1" ]; }
    expect 3 tuplelog tuple take --timeout 0 missing 1
    expect 3 tuplelog suspend-requested
    expect 1 tuplelog tuple put --space other result 0 0
    expect 1 tuplelog publish missing day-1
    expect 1 tuplelog exec --state-dir other -- true
    expect 1 tuplelog checkpoint 3> RESTART/open
    tuplelog tuple put result 0 0"#;
    let fixture = Fixture::create(1, script);
    fixture.start_job("", "").expect_exit(0);
    assert_eq!(fixture.list_results(), [tuple!["result", 0, 0]]);
    for cause in ["pass --external", "cannot publish", "command of a worker", "open for writing"] {
        assert!(fixture.read_file("errors").contains(cause), "{cause}");
    }
    let (_, error) = fixture.cluster.expect_exit("checkpoint", 1);
    assert!(error.contains("only in the command of `tuplelog exec`"), "{error}");
}

#[test]
fn publish_into_the_state_or_scratch_directory_is_refused_and_keeps_its_source() {
    let script = r#"echo data > output; ln -s "$home" link
    for destination in RESTART/day day; do
        if tuplelog publish output $destination 2>> "$home/errors"; then exit 1; fi
    done
    tuplelog publish output link/day"#;
    let fixture = Fixture::create(1, script);
    fixture.start_job("", "--scratch-dir scratch").expect_exit(0);
    assert_eq!(fixture.read_file("day"), "data\n");
    for cause in ["in the state directory", "in the scratch directory"] {
        assert!(fixture.read_file("errors").contains(cause), "{cause}");
    }
}

#[test]
fn restore_keeps_all_files_of_a_job_in_another_space() {
    let script = r#"if [ ! -e RESTART/state ]; then
        echo initial > RESTART/state
        until tuplelog suspend-requested; do touch polling; sleep 0.05; done
        tuplelog checkpoint --suspend
    fi
    cat name > RESTART/state"#;
    let fixture = Fixture::create(1, script);
    fixture.start_job("--detach", "").expect_exit(0);
    fixture.wait_for_file("polling");
    let cluster = &fixture.cluster;
    cluster.expect_exit("job suspend test", 0);
    cluster.expect_exit("job branch test copy", 0);
    for space in ["test", "copy"] {
        fixture.wait_for_unlocked_state_directory();
        fixture.write_file("name", space);
        cluster.expect_exit(&format!("job resume {space}"), 0);
        cluster.expect_exit(&format!("job attach {space}"), 0);
    }
    assert_eq!(fixture.read_file("RESTART/state"), "copy");
    assert_eq!(fixture.read_file("RESTART.displaced-1/state"), "test");
}

#[test]
fn new_job_starts_from_the_state_of_another_only_once_that_has_ended() {
    let script = r#"echo $TUPLELOG_SPACE >> RESTART/state
    [ $TUPLELOG_SPACE = test ] || exit 0
    until tuplelog suspend-requested; do touch polling; sleep 0.05; done
    tuplelog checkpoint --suspend"#;
    let fixture = Fixture::create(1, script);
    fixture.start_job("--detach", "").expect_exit(0);
    fixture.wait_for_file("polling");
    fixture.cluster.expect_exit("job suspend test", 0);
    fixture.wait_for_unlocked_state_directory();

    for (space, options) in [("in-place", ""), ("copying", "--scratch-dir scratch")] {
        let job = fixture.start_job_in_space(space, "--max-failures 1", options);
        let (output, error) = job.expect_exit(1);
        assert!(format!("{output}{error}").contains("has not finished"), "{output}{error}");
    }

    fixture.cluster.expect_exit("job cancel test", 0);
    fixture.start_job_in_space("second", "", "").expect_exit(0);
    let owner_file = fs::metadata(fixture.get_path(".RESTART.tuplelog-owner")).unwrap();
    assert_eq!(owner_file.permissions().mode() & 0o777, 0o644, "other users may start from it");
    let fixture = Fixture { cluster: Fixture::create(1, "").cluster, ..fixture };
    fixture.start_job_in_space("third", "", "").expect_exit(0);
    assert_eq!(fixture.read_file("RESTART/state"), "test\nsecond\nthird\n");
}

#[test]
fn replay_restores_only_into_a_scratch_directory_or_a_writable_one() {
    let script =
        "tuplelog tuple take --file input data; touch $home/taken; tuplelog tuple take stop";
    let fixture = Fixture::create(1, script);
    fixture.cluster.open_process("loader").put(tuple!["data", &b"contents"[..]]).unwrap();
    fixture.start_job("--detach", "--scratch-dir scratch").expect_exit(0);
    fixture.wait_for_file("taken");
    let run_replay = |replay_options, exec_options, exit_code| {
        let mut command = fixture.cluster.build_command(&format!(
            "process replay member-0 {replay_options} -- tuplelog exec --state-dir RESTART \
             {exec_options} -- ./cycle.sh"
        ));
        fixture.spawn_command(&mut command).expect_exit(exit_code).1
    };

    assert!(run_replay("", "", 1).contains("--writable-dir"));
    run_replay("", "--scratch-dir scratch", 0);
    assert!(!fixture.get_path("RESTART").exists() && !fixture.get_path("input").exists());
    run_replay("--writable-dir .", "", 0);
    assert_eq!(fixture.read_file("input"), "contents");
}

#[test]
fn state_directory_of_another_worker_is_refused() {
    let fixture = Fixture::create(1, "");
    let (output, error) = fixture.start_job("-n 2 --max-failures 1", "").expect_exit(1);
    assert!(format!("{output}{error}").contains("its own --state-dir"), "{output}{error}");
}

#[test]
fn marker_saves_complete_restart_files_only_after_a_checkpoint_of_the_script() {
    let script = r#"if [ ! -e RESTART/forecasting ]; then
        tuplelog tuple put result 0 started
        touch RESTART/done; wait_for_file early-refused
        touch RESTART/forecasting; tuplelog checkpoint --wait
    fi
    if [ ! -e RESTART/ocean ]; then
        echo 1 > RESTART/ocean; echo 1 > RESTART/ice; touch RESTART/done; wait_for_file saved
    fi
    if is_first torn; then
        exec 3> RESTART/ice; touch RESTART/done; sleep 0.1; echo 2 > RESTART/ocean; exec 3>&-
        touch "$home/torn"; wait_for_file crash; kill -9 $$
    fi
    tuplelog tuple put result 1 "$(cat RESTART/ocean) $(cat RESTART/ice)""#;
    let fixture = Fixture::create(1, script);
    let job = fixture.start_job("", "--marker RESTART/done");
    fixture.wait_for_output("has made a call since its last `tuplelog checkpoint`");
    fixture.write_file("early-refused", "");
    wait_until("the files of the marker have left the machine", || {
        let path = fixture.get_path(&format!("export-{}", fastrand::u64(..)));
        fixture.cluster.build_command("process export member-0").arg(&path).output().unwrap();
        path.join("ocean").exists().then_some(())
    });
    wait_until("status has the recovery time", || {
        let rows = fixture.cluster.get_json("status")["restart_file_recoveries"].clone();
        (rows[0]["process"] == "member-0" && rows[0]["interval_seconds"].as_u64() > Some(0))
            .then_some(())
    });
    fixture.write_file("saved", "");
    fixture.wait_for_file("torn");
    fixture.wait_for_output("are not saved: cannot read restart directory");
    std::thread::sleep(Duration::from_secs(1));
    fixture.write_file("crash", "");
    job.expect_exit(0);
    assert_eq!(
        fixture.list_results(),
        [tuple!["result", 0, "started"], tuple!["result", 1, "1 1"]]
    );
}

#[test]
fn suspended_script_is_resumed_and_branched() {
    let stop = r#"if [ $step = 1 ]; then
        until tuplelog suspend-requested; do touch "$home/polling"; sleep 0.05; done
        tuplelog checkpoint --suspend
        touch "$home/continued"
    fi"#;
    let fixture = Fixture::create(1, &create_sum_script(stop));
    fixture.write_file("RESTART/state", "0 100\n");
    fixture.put_terms(&[1, 20, 300]);
    fixture.cluster.expect_exit("process finish loader", 0);
    fixture.start_job("--detach", "--scratch-dir scratch").expect_exit(0);
    fixture.wait_for_file("polling");
    let cluster = &fixture.cluster;
    cluster.expect_exit("job suspend test", 0);
    cluster.expect_exit("job branch test copy", 0);
    for space in ["test", "copy"] {
        cluster.expect_exit(&format!("job resume {space}"), 0);
        let result =
            cluster.get_json(&format!("tuple read --space {space} --timeout 120 result 2 int"));
        assert_eq!(result, json!(["result", 2, 421]));
    }
    assert!(!fixture.get_path("continued").exists());
}

/// Starts agents that each have their own `scratch`. A drop of one ends its whole machine, with those files.
fn start_machines(fixture: &Fixture, machine_count: u32) -> BTreeMap<String, Background> {
    fs::create_dir(fixture.get_path("scratch")).unwrap();
    let start_machine = |index| {
        let (name, mut command) = (format!("machine-{index}"), Command::new("unshare"));
        command.args("--map-root-user --pid --mount-proc --kill-child sh -c".split(' '));
        command.arg(r#"mount -t tmpfs none "$0" && exec "$@""#).arg(fixture.get_path("scratch"));
        command.arg(EXECUTABLE).args(
            format!(
                "agent --cluster agent.toml --data-dir {name} --name {name} --rack {name} \
                 --source-ip 127.0.0.1"
            )
            .split(' '),
        );
        (name, Background::spawn(command.current_dir(fixture.cluster.0.directory())))
    };
    (0..machine_count).map(start_machine).collect()
}

const GANG_OPTIONS: &str = "--machine-count 3 --stream-count 3 --max-failures 1";

/// Each machine appends its index and the term of each step to its own state.
const GANG_SCRIPT: &str = r#"run_everywhere() {
        for host in $(cat "$TUPLELOG_HOST_FILE"); do "$TUPLELOG_LAUNCH" $host "$1" < /dev/null; done
    }
    step=$(cat RESTART/step)
    echo $step >> "$home/starts"
    while [ $step -lt 4 ]; do
        export term=$(tuplelog tuple take term $step int | tr -d ' )' | cut -d, -f3)
        run_everywhere 'printf "$TUPLELOG_MACHINE_INDEX:$term " >> RESTART/state'
        tuplelog tuple put result $step "$(run_everywhere 'cat RESTART/state')"
        step=$((step + 1))
        echo $step > RESTART/step
        case $step in
        1)  last_host=$(tail -1 "$TUPLELOG_HOST_FILE")
            "$TUPLELOG_LAUNCH" $last_host 'mkfifo RESTART/pipe'
            if tuplelog checkpoint --suspend 2> "$home/refusal"; then exit 1; fi
            "$TUPLELOG_LAUNCH" $last_host 'rm RESTART/pipe'
            until [ -e "$home/saved" ]; do tuplelog checkpoint; sleep 0.05; done;;
        3)  until tuplelog suspend-requested; do touch "$home/polling"; sleep 0.05; done
            tuplelog checkpoint --suspend;;
        esac
    done"#;

#[test]
fn gang_with_local_disks_restores_the_part_of_a_lost_machine_and_is_suspended() {
    let fixture = Fixture::create(0, GANG_SCRIPT);
    let (cluster, mut machines) = (&fixture.cluster, start_machines(&fixture, 5));
    fixture.write_file("RESTART/step", "0");
    fixture.write_file("RESTART/state", "| ");
    let options = format!("--detach --replay-budget 1s {GANG_OPTIONS}");
    fixture.start_job(&options, "--scratch-dir scratch").expect_exit(0);
    let put_term = |step: i64| {
        cluster.get_json(&format!("tuple put term {step} {}", step + 5));
        cluster.get_json(&format!("tuple read --timeout 120 result {step} str"))[2].clone()
    };
    put_term(0);
    wait_until("a checkpoint is durable", || {
        (cluster.get_json("process inspect member-0")["checkpoint_sequence"] == 2).then_some(())
    });
    fixture.write_file("saved", "");
    put_term(1);

    for field in ["further_agents", "agent"] {
        let start_count = fixture.read_file("starts").lines().count();
        let agents = cluster.get_json("process inspect member-0")[field].clone();
        let agent = agents.as_str().unwrap().rsplit(',').next().unwrap();
        drop(machines.remove(agent).unwrap());
        wait_until("the machine is declared dead", || {
            let mut command = cluster.build_command(&format!("node declare-dead {agent}"));
            command.output().unwrap().status.success().then_some(())
        });
        wait_until("the script has restarted", || {
            (fixture.read_file("starts").lines().count() > start_count).then_some(())
        });
    }
    put_term(2);
    fixture.wait_for_file("polling");
    cluster.expect_exit("job suspend test", 0);
    cluster.expect_exit("job resume test", 0);

    assert_eq!(put_term(3), "| 0:5 0:6 0:7 0:8 | 1:5 1:6 1:7 1:8 | 2:5 2:6 2:7 2:8 ");
    cluster.expect_exit("job attach test", 0);
    let starts = fixture.read_file("starts");
    assert!(starts.contains("1\n1\n") && starts.ends_with("3\n"), "{starts}");
    assert!(fixture.read_file("refusal").contains("on machine"));
}

#[test]
fn finished_gang_with_local_disks_keeps_its_last_checkpoint_also_after_a_replay() {
    let script = r#"for step in 1 2; do
        for host in $(cat "$TUPLELOG_HOST_FILE"); do
            "$TUPLELOG_LAUNCH" $host "echo $step > RESTART/step" < /dev/null
        done
        tuplelog checkpoint
    done
    rm RESTART/step
    tuplelog tuple put result 0 done
    if is_first crash; then kill -9 $$; fi"#;
    let fixture = Fixture::create(0, script);
    let _machines = start_machines(&fixture, 3);
    fixture.write_file("RESTART/step", "0");

    fixture.start_job(GANG_OPTIONS, "--scratch-dir scratch").expect_exit(0);

    for index in 0..3 {
        let path = fixture.get_path(&format!("part-{index}"));
        fixture
            .cluster
            .get_json(&format!("process export member-0 --stream {index} {}", path.display()));
        assert_eq!(fixture.read_file(&format!("part-{index}/step")), "2\n");
    }
}

#[test]
fn gang_with_local_disks_is_refused_an_initial_state_that_differs_between_its_machines() {
    let fixture = Fixture::create(0, "touch $home/started");
    let _machines = start_machines(&fixture, 3);
    let state_option = "--scratch-dir scratch --state-dir scratch/RESTART";
    for (space, script) in [
        ("missing", "[ $TUPLELOG_MACHINE_INDEX = 2 ] || echo 0 > scratch/RESTART/state"),
        ("different", "echo $TUPLELOG_MACHINE_INDEX > scratch/RESTART/state"),
    ] {
        let mut command = fixture.cluster.build_command(&format!(
            "run --space stage-{space} --machine-count 3 --stream-count 0 -- sh -ec"
        ));
        command.arg(format!(
            r#"for host in $(cat "$TUPLELOG_HOST_FILE"); do
                "$TUPLELOG_LAUNCH" $host 'mkdir -p scratch/RESTART; {script}'
            done"#
        ));
        fixture.spawn_command(&mut command).expect_exit(0);

        let job = fixture.start_job_in_space(space, GANG_OPTIONS, state_option);

        let (output, error) = job.expect_exit(1);
        assert!(format!("{output}{error}").contains("another initial"), "{output}{error}");
    }
    assert!(!fixture.get_path("started").exists());
}

#[test]
fn gang_is_refused_a_scratch_directory_that_does_not_match_its_stream_count() {
    let fixture = Fixture::create(0, "touch $home/started");
    let _machines = start_machines(&fixture, 3);
    for (index, (run_options, exec_options, cause)) in [
        ("--machine-count 3 --max-failures 1", "--scratch-dir scratch", "does not share"),
        (GANG_OPTIONS, "--scratch-dir shared", "with another machine"),
        (GANG_OPTIONS, "--scratch-dir scratch --marker done", "--marker needs"),
        ("--machine-count 3 --stream-count 2 --max-failures 1", "--scratch-dir scratch", "not 2"),
    ]
    .into_iter()
    .enumerate()
    {
        let job = fixture.start_job_in_space(&format!("case-{index}"), run_options, exec_options);
        let (output, error) = job.expect_exit(1);
        assert!(format!("{output}{error}").contains(cause), "{output}{error}");
    }
    assert!(!fixture.get_path("started").exists());
}

#[test]
fn replay_gets_the_recorded_text_and_the_same_field() {
    let script = r#"text=$(printf 'run %s\t"\\' "$$")
recorded=$(tuplelog record -- "$text")
tuplelog tuple put text "str:$recorded"
tuplelog tuple take --field 2 text str && exit 9
missing=$(tuplelog tuple take --timeout 0 --field 0 absent) || [ $? = 3 ]
field=$(tuplelog tuple take --field 1 text str)
if is_first crash; then printf %s "$text" > "$home/first"; kill -KILL $$; fi
printf %s "$missing$field" > "$home/second"
"#;
    let fixture = Fixture::create(1, script);
    fixture.start_job("", "").expect_exit(0);
    assert!(fixture.read_file("first").ends_with("\t\"\\"));
    assert_eq!(fixture.read_file("second"), fixture.read_file("first"));
}
