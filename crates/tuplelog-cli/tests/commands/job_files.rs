//! Job files.

use std::process::Output;

use crate::support::{TestCluster, build_command, expect_exit};

fn run_job_file(mut command: std::process::Command, text: &str) -> Output {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("job.toml"), text).unwrap();
    command.arg(directory.path().join("job.toml")).output().unwrap()
}

#[test]
fn job_file_with_crlf_and_a_byte_order_mark_sets_groups_and_space() {
    let text = r#"space = "ocean"
        input = "job.toml"
        replay_budget = "2m"
        recovery_target = "9s"
        max_flush_age = "1m"
        retention_limit = "1 GiB"
        keys = { halo = [1, 2] }

        [[group]]
        name = "tile"
        count = 2
        stream_count = 0
        command = ["sh", "-c", "echo $TUPLELOG_SPACE $TUPLELOG_RANK/$TUPLELOG_SIZE $DEPTH"]
        environment = { DEPTH = "40" }

        [[group]]
        command = ["sh", "-c", "ls job.toml $TUPLELOG_PROGRAM_FILES | grep -c ^/.*/job.toml; head -c 8 | tail -c 5"]
        stream_count = 0
        program_files = ["job.toml"]
    "#;
    let cluster = TestCluster::start(1);
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));

    let (stdout, _) = expect_exit(run_job_file(cluster.build_command("run"), &text), 0);

    let mut lines: Vec<&str> = stdout.lines().collect();
    lines.sort_unstable();
    assert_eq!(
        lines,
        ["[tile-0] ocean 0/2 40", "[tile-1] ocean 1/2 40", "[worker-0] 1", "[worker-0] space"]
    );
    let space = cluster.get_json("space inspect ocean");
    assert_eq!(space["replay_budget_seconds"], 120.0);
    assert!(space["recovery_target_seconds"] == 9.0 && space["max_flush_age_seconds"] == 60.0);
    assert_eq!(space["retention_limit_bytes"], 1 << 30);
    assert_eq!(space["keys"][0], "halo=1,2");
}

#[test]
fn invalid_job_file_is_refused_with_the_cause() {
    const GROUP: &str = "[[group]]\ncommand = [\"true\"]\n";
    let cases: [(String, &[&str]); 9] = [
        (format!("{GROUP}cuont = 2"), &["line 3", "unknown field `cuont`"]),
        (format!("spcae = \"a\"\n{GROUP}"), &["line 1", "unknown field `spcae`"]),
        (format!("{GROUP}count = 0"), &["line 3", "nonzero"]),
        (format!("replay_budget = \"soon\"\n{GROUP}"), &["line 1", "duration"]),
        (format!("keys = {{ halo = [0] }}\n{GROUP}"), &["\"halo\"", "1 to 63"]),
        (format!("{GROUP}{GROUP}"), &["two groups are named \"worker\""]),
        ("[[group]]\ncommand = \"a b\"".into(), &["line 2", "sequence"]),
        ("[[group]]\ncommand = []".into(), &["command is empty"]),
        (String::new(), &["group"]),
    ];
    for (text, expected_parts) in cases {
        let (stdout, stderr) = expect_exit(run_job_file(build_command("run --json"), &text), 1);
        assert!(expected_parts.iter().all(|part| stderr.contains(part)), "{text}\n{stderr}");
        assert_eq!(stdout, "");
    }
}
