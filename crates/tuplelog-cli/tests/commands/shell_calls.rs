//! Commands that a worker runs, and results that a command cannot print.

use std::fs::File;

use serde_json::json;

use crate::support::{Background, EXECUTABLE, TestCluster, expect_exit};

/// Runs `script` as a job, with the `tuplelog` command as `$0`, and returns its output.
fn run_script(cluster: &TestCluster, name: &str, script: &str, expected_code: i32) -> String {
    let arguments = format!("run --space test --name {name} --stream-count 0 --max-failures 1");
    let mut command = cluster.build_command(&format!("{arguments} -- sh -ec"));
    Background::spawn(command.args([script, EXECUTABLE])).expect_exit(expected_code).0
}

#[test]
fn worker_changes_no_data_through_a_command_without_external() {
    let cluster = TestCluster::start(1);
    cluster.get_json("tuple put task 1");
    drop(cluster.open_process("archiver"));
    let commands = [
        "tuple put result 1",
        "tuple take task int",
        "space delete test --force",
        "job cancel 1",
        "job branch 1 copy",
        "process finish archiver",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        let output = run_script(&cluster, &format!("w{index}"), &format!("$0 {command}"), 1);

        assert!(output.contains("is refused inside a worker"), "{output}");
    }
    assert_eq!(cluster.get_json("tuple list")[0]["fields"], json!(["task", 1]));
    let script =
        "$0 tuple read task int; $0 tuple take --external task int; $0 tuple put --external done";
    assert_eq!(run_script(&cluster, "w", script, 0).matches(r#"("task", 1)"#).count(), 2);
    assert_eq!(cluster.get_json("tuple list")[0]["fields"], json!(["done"]));
}

#[test]
fn worker_submits_only_detached_jobs() {
    let cluster = TestCluster::start(1);
    let run = "$0 run --space other --resume --stream-count 0";

    assert!(run_script(&cluster, "a", &format!("{run} -- true"), 1).contains("needs --detach"));

    assert_eq!(cluster.get_json("job list").as_array().unwrap().len(), 1);
    let script = format!("for start in 1 2; do {run} --detach -- printenv TUPLELOG_SPACE; done");
    run_script(&cluster, "b", &script, 0);
    assert_eq!(cluster.expect_exit("job logs --follow other", 0).0, "[worker-0] other\n");
}

#[test]
fn history_has_the_whole_tuple_of_a_take_that_could_not_be_printed() {
    let cluster = TestCluster::start(0);
    // They are in the log entry, stored beside it, and in chunks.
    for length in [200, 20_000, 200_000] {
        let contents = Vec::from_iter((0..length).map(|index| index as u8));
        let path = cluster.0.directory().join("contents");
        std::fs::write(&path, &contents).unwrap();
        cluster.get_json(&format!("tuple put result file:{}", path.display()));
        let mut take = cluster.build_command("tuple take result bytes");

        let output = take.stdout(File::create("/dev/full").unwrap()).output().unwrap();

        let (_, error) = expect_exit(output, 1);
        let [history, finish] = [1, 3]
            .map(|index| error.split('`').nth(index).unwrap().strip_prefix("tuplelog ").unwrap());
        let expected = json!(["result", { "hex": hex::encode(&contents) }]);
        assert_eq!(cluster.get_json(history)[0]["tuples"], json!([expected]));
        assert!(cluster.expect_exit(history, 0).0.contains(&hex::encode(&contents)));
        cluster.expect_exit(finish, 0);
    }
}
