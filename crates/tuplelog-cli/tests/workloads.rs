//! Runs `demo` and `bench` as a user would, on clusters of real processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;
use tuplelog_local::{LocalCluster, LocalOptions};

/// Each test loads every core, so they run one at a time. The harness counts the wait for this lock
/// when it reports that a test "has been running for over 60 seconds".
static SERIAL_LOCK: Mutex<()> = Mutex::new(());

/// A link to `tuplelog` and a `TMPDIR` that only one test uses, so that leftovers can be found.
struct Installation {
    directory: TempDir,
    _guard: MutexGuard<'static, ()>,
}

impl Installation {
    fn new() -> Self {
        let guard = SERIAL_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        fs::hard_link(env!("CARGO_BIN_EXE_tuplelog"), directory.path().join("tuplelog")).unwrap();
        fs::create_dir(directory.path().join("tmp")).unwrap();
        Self { directory, _guard: guard }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().canonicalize().unwrap().join(name)
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(self.get_path("tuplelog"));
        command.args(arguments.split(' ')).env("TMPDIR", self.get_path("tmp"));
        command.env_remove("TUPLELOG_CLUSTER");
        command
    }

    fn assert_nothing_remains(&self) {
        let executable = self.get_path("tuplelog");
        let mut processes = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path());
        let is_ours = |path: &PathBuf| path.join("exe").read_link().is_ok_and(|p| p == executable);
        assert_eq!(processes.find(is_ours), None);
        assert_eq!(fs::read_dir(self.get_path("tmp")).unwrap().count(), 0);
    }
}

fn collect_report(command: &mut Command) -> Value {
    let output = command.arg("--json").output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["verified"], true, "{report}");
    report
}

fn run_and_verify(arguments: &str) -> Value {
    let installation = Installation::new();
    let report = collect_report(&mut installation.create_command(arguments));
    installation.assert_nothing_remains();
    report
}

fn assert_positive(report: &Value, keys: &[&str]) {
    for key in keys {
        assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "{key} of {report}");
    }
}

#[test]
fn demo_loses_a_rack_and_matches_the_reference() {
    let report = run_and_verify("demo");
    assert_eq!(report["digest"], report["reference_digest"]);
    assert_eq!(report["restarted_survivor_count"], 0);
    assert_positive(&report, &["killed_process_count", "recovery_seconds_max"]);
}

#[test]
fn demo_leaves_nothing_behind_after_ctrl_c() {
    let installation = Installation::new();
    let mut command = installation.create_command("demo");
    let mut demo = command.process_group(0).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("kill -9")));
    kill_process_group(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(130));
    installation.assert_nothing_remains();
}

#[test]
fn rack_failure_restarts_only_the_lost_workers_and_rejects_a_load_that_ends_first() {
    let installation = Installation::new();
    let arguments = "bench rack-failure --processes 6 --seconds 4 --keys 100 --json";
    let output = installation.create_command(arguments).output().unwrap();
    installation.assert_nothing_remains();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    // The lease outlasts the load. Every other check must pass.
    let [problem] = &report["problems"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(problem.as_str().unwrap().contains("raise --seconds"), "{report}");
    assert!(!output.status.success());
    assert_eq!(report["restarted_survivor_count"], 0);
    assert_positive(
        &report,
        &[
            "killed_process_count",
            "recovery_seconds_max",
            "recovery_overhead_seconds_max",
            "survivor_throughput_ratio",
            "checkpoint_bytes_max",
            "recovery_cpu_seconds_max",
            "worker_call_cpu_microseconds",
            "server_call_cpu_microseconds",
        ],
    );
    for (key, phase) in [
        ("start_phases", "preparation"),
        ("recovery_phases", "detection"),
        ("recovery_phases", "fences"),
        ("recovery_phases", "first_new_call"),
    ] {
        let row = report[key].as_array().unwrap().iter().find(|row| row["phase"] == phase);
        assert_positive(row.unwrap_or_else(|| panic!("{key} lacks {phase}")), &["last_seconds"]);
    }
    // The fault can follow a checkpoint at once. A step is a put, and then two calls that return bytes.
    let get_count = |key: &str| report[key].as_u64().unwrap();
    let has_replayed_read = get_count("replayed_call_count") > get_count("killed_process_count");
    assert!(!has_replayed_read || get_count("replayed_bytes") > 0, "{report}");
}

#[test]
fn standbys_of_an_ensemble_take_over_and_verify_every_sum() {
    let report = run_and_verify(
        "bench ensemble --processes 6 --seconds 8 --compute-milliseconds 5 --standby",
    );
    assert_eq!(report["restarted_process_count"], report["killed_process_count"]);
}

#[test]
fn spares_of_an_ensemble_take_over_and_verify_every_sum() {
    let report = run_and_verify(
        "bench ensemble --processes 6 --seconds 8 --compute-milliseconds 5 --standby --spares=2",
    );
    assert_eq!(report["restarted_process_count"], report["killed_process_count"]);
}

#[test]
fn ensemble_stands_still_during_an_outage_and_verifies_every_sum() {
    let report = run_and_verify(
        "bench ensemble --processes 6 --seconds 12 --compute-milliseconds 5 --outage-seconds 2",
    );
    assert_eq!(report["restarted_process_count"], 0);
    assert_positive(&report, &["overhead_ratio", "verified_tuple_count"]);
    assert!(report["time_lost_seconds"].is_f64(), "{report}");
    assert!(report["survivor_stall_seconds_max"].as_f64().unwrap() > 1.0, "{report}");
}

#[test]
fn history_of_a_killed_worker_passes_the_check_unless_a_result_is_changed() {
    let installation = Installation::new();
    let directory = installation.get_path("history");
    let mut bench = installation.create_command("bench worker-kill --seconds 2 --keys 100");
    collect_report(bench.args(["--rate", "400", "--history-dir"]).arg(&directory));
    let mut check = installation.create_command("check --clock-uncertainty 50ms");
    let report = collect_report(check.arg(&directory));
    assert_positive(&report, &["restart_count", "replayed_call_count", "no_match_count"]);

    let paths: Vec<_> = fs::read_dir(&directory).unwrap().map(|e| e.unwrap().path()).collect();
    let is_restarted = |text: &String| text.contains(r#""incarnation":2"#);
    let (path, text) = (paths.iter())
        .find_map(|path| Some((path, fs::read_to_string(path).ok().filter(is_restarted)?)))
        .unwrap();
    fs::write(path, text.replacen(r#""tuples":[{"tag":""#, r#""tuples":[{"tag":"x"#, 1)).unwrap();
    let report: Value = serde_json::from_slice(&check.output().unwrap().stdout).unwrap();
    assert_eq!(report["violation_counts"]["identical_replay"], 1, "{report}");
}

#[test]
fn workloads_that_kill_nodes_verify_every_tuple() {
    for (workload, key) in [
        ("worker-kill --seconds 2 --keys 100", "replayed_call_count"),
        ("restart --seconds 2 --keys 100 --backlog-tuples 1000", "replayed_bytes"),
        ("control --seconds 2 --processes-per-agent 2 --servers 3", "recovery_seconds_max"),
        ("churn --seconds 3", "finished_process_count"),
        ("capacity --seconds 1 --tuples 1000", "restart_seconds"),
        ("depth --seconds 1 --tuples 1000 --disk-quota 1GB --max-put-seconds 2", "restart_seconds"),
        ("soak --seconds 10 --fault-interval-seconds 2 --keys 100", "recovery_count"),
    ] {
        assert_positive(&run_and_verify(&format!("bench {workload} --processes 6")), &[key]);
    }
}

#[test]
fn workloads_on_a_given_cluster_verify_every_tuple_and_delete_their_space() {
    let installation = Installation::new();
    let options = LocalOptions { agent_count: 1, ..LocalOptions::default() };
    let (executable, directory) = (installation.get_path("tuplelog"), installation.get_path("tmp"));
    let cluster = LocalCluster::start_temporary_in(&executable, &directory, &options).unwrap();
    let create_command = |arguments: &str| {
        let mut command = installation.create_command(arguments);
        command.arg("--cluster").arg(cluster.cluster_file());
        command
    };
    for workload in [
        "put-take --seconds 1",
        "put-take --seconds 1 --server-share 0.5",
        "put-take --seconds 1 --batch 16 --on-agents --generators 2",
        "mixed --seconds 1 --keys 100 --rate 200",
        "hot-key --seconds 1",
        "lock --seconds 1",
        "bag --seconds 1",
        "bag --seconds 1 --tasks 1",
        "broadcast --seconds 1",
        "large-values --seconds 1 --rate 20 --small-processes 2",
        "checkpoint-storm --seconds 6 --keys 100 --rate 200 --storm-processes 2",
        "ocean --cycles 1 --members 2 --compute-milliseconds 0",
    ] {
        let arguments = format!("bench {workload} --processes 4 --warmup-seconds 0");
        let report = collect_report(&mut create_command(&arguments));
        assert_positive(&report, &["ops_per_second", "bytes_per_second", "p50_ms", "max_ms"]);
    }
    let spaces = create_command("space list --json").output().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<Value>(&spaces).unwrap(), serde_json::json!([]));
}
