//! `status`, and the commands for spaces, tuples, processes and nodes.

use serde_json::json;
use tuplelog_local::{LocalOptions, Signal};

use crate::support::{Background, TestCluster, expect_exit, get_worker_arguments, wait_until};

#[test]
fn status_reports_a_lost_minority_and_a_lost_majority() {
    let cluster = TestCluster::start(0);
    cluster.get_json("tuple put a 1");
    let status = cluster.get_json("status --timeout 60");
    assert_eq!((&status["healthy"], &status["tuple_count"]), (&json!(true), &json!(1)));

    cluster.0.kill_node("server-0").unwrap();
    let status = wait_until("the loss is noticed", || {
        let status = cluster.get_json("status --timeout 60");
        (status["under_replicated_shard_count"] == 25).then_some(status)
    });
    assert_eq!((&status["healthy"], &status["tuple_count"]), (&json!(false), &json!(1)));

    cluster.0.kill_node("server-1").unwrap();
    let status = cluster.get_json("status");
    assert_eq!((&status["healthy"], &status["serving"]), (&json!(false), &json!(false)));
    assert!(cluster.expect_exit("status", 0).0.contains("needs a majority"));
}

#[test]
fn status_shows_a_blocked_take_and_interrupting_it_loses_no_tuple() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test");
    let take = Background::spawn(&mut cluster.build_command("tuple take lock int"));

    let status = wait_until("the take blocks", || {
        Some(cluster.get_json("status"))
            .filter(|status| status["warnings"].to_string().contains("deadlock"))
    });

    assert_eq!(status["blocked_spaces"], json!(["test"]));
    assert_eq!(status["blocked"][0]["template"], r#"("lock", int)"#);
    take.send_signal(Signal::INT);
    take.expect_exit(130);
    cluster.get_json("tuple put lock 1");
    assert_eq!(cluster.get_json("tuple take --timeout 0 lock int"), json!(["lock", 1]));
}

#[test]
fn status_shows_the_long_strings_of_a_blocked_take() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test");
    let (tag, key) = ("sea_surface_temperature_anomaly", "member-".repeat(30));
    let _take =
        Background::spawn(&mut cluster.build_command(&format!("tuple take {tag} {key} int")));

    let expected = format!("({tag:?}, {key:?}, int)");
    wait_until("status shows the strings", || {
        (cluster.get_json("status")["blocked"][0]["template"] == expected).then_some(())
    });
}

#[test]
fn take_that_cannot_print_its_tuple_names_the_log_that_has_it() {
    let cluster = TestCluster::start(0);
    cluster.get_json("tuple put result 41");
    let (_, closed_pipe) = std::io::pipe().unwrap();

    let output = cluster.build_command("tuple take result int").stdout(closed_pipe).output();

    let (_, stderr) = expect_exit(output.unwrap(), 1);
    let arguments = stderr.split('`').nth(1).unwrap().strip_prefix("tuplelog ").unwrap();
    assert!(cluster.expect_exit(arguments, 0).0.contains(r#"("result", 41)"#));
}

#[test]
fn take_prints_the_bytes_that_it_removes() {
    let cluster = TestCluster::start(0);
    cluster.get_json("tuple put blob hex:00ff");
    assert_eq!(cluster.expect_exit("tuple take blob bytes", 0).0, "(\"blob\", hex:00ff)\n");
}

#[test]
fn tuples_are_put_listed_read_and_taken() {
    let cluster = TestCluster::start(0);
    let expected = json!(["task", -7, 0.5, true, "7", { "hex": "00ff" }]);
    cluster.get_json("tuple put task -7 0.5 true str:7 hex:00ff");
    cluster.get_json("tuple put other");

    assert_eq!(cluster.get_json("tuple list").as_array().unwrap().len(), 2);
    assert_eq!(cluster.get_json("tuple list --limit 1").as_array().unwrap().len(), 1);
    assert_eq!(cluster.get_json("tuple list task int any any str any")[0]["fields"], expected);
    assert_eq!(cluster.get_json("tuple read task int float bool str bytes"), expected);
    assert_eq!(cluster.get_json("tuple take task -7 any any any any"), expected);
    assert_eq!(
        cluster.expect_exit("--json tuple take --timeout 0.1 task int any any any any", 3).0,
        "null\n"
    );
}

#[test]
fn space_is_created_changed_and_deleted() {
    let cluster = TestCluster::start(0);
    cluster.get_json("space create test --key halo=1,2");
    assert!(cluster.expect_exit("space create test", 1).1.contains("other settings"));
    cluster.get_json("space set-limits test --retention-limit 1MiB");
    assert_eq!(cluster.get_json("space list")[0]["retention_limit_bytes"], 1 << 20);
    cluster.get_json("run --space test --detach -- true");

    assert!(cluster.expect_exit("space delete test", 1).1.contains("--force"));
    cluster.get_json("job suspend test --timeout 0");
    assert!(cluster.expect_exit("space delete test", 1).1.contains("--force"));
    cluster.get_json("space delete test --force");

    assert_eq!(cluster.get_json("space list"), json!([]));
    assert!(cluster.expect_exit("space inspect test", 1).1.contains("no space \"test\""));
}

#[test]
fn history_and_replay_do_not_disturb_the_live_process() {
    let cluster = TestCluster::start(1);
    let job = cluster.spawn_job("");
    assert_eq!(cluster.add_term(0, 41), 41);

    let (history, _) = cluster.expect_exit("process history worker-0", 0);
    let mut replay = cluster.build_command("process replay worker-0");
    let replay = replay.args(get_worker_arguments()).output().unwrap();

    assert!(history.contains(r#"("term", 0, 41)"#) && history.contains("put"), "{history}");
    let (_, stderr) = expect_exit(replay, 0);
    assert!(stderr.contains("ReplayComplete"), "{stderr}");
    assert_eq!(cluster.add_term(0, 1), 42);
    assert_eq!(cluster.get_json("process list")[0]["incarnation"], 1);
    cluster.finish_workers(1);
    job.expect_exit(0);
}

#[test]
fn drained_server_is_removed_without_losing_tuples() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 4, ..Default::default() });
    cluster.get_json("tuple put a 1");

    Background::spawn(&mut cluster.build_command("node drain server-0 --wait")).expect_exit(0);
    cluster.0.stop_node("server-0").unwrap();
    cluster.get_json("node remove server-0");

    assert_eq!(cluster.get_json("node list").as_array().unwrap().len(), 3);
    assert_eq!(cluster.get_json("tuple take a int"), json!(["a", 1]));
    assert!(cluster.expect_exit("node drain server-1 --wait", 1).1.contains("server"));
    cluster.0.start_stopped_nodes().unwrap();
    cluster.get_json("node activate server-0");
    wait_until("the server holds replicas again", || {
        let node = cluster.get_json("node list")[0].take();
        (node["name"] == "server-0" && node["replica_count"] != 0).then_some(())
    });
}
