//! The rules of spaces and processes that earlier releases have stored.

use tuplelog::{
    ANY, Array, ElementType, Group, OpenOptions, Order, Process, Reduction, Value, template, tuple,
};

use crate::support::{Background, TestCluster};
use crate::upgrade::{start_model, wait_for_suspension};

fn open_in_space(cluster: &TestCluster, space: &str, name: &str) -> Process {
    OpenOptions::new().cluster(cluster.0.cluster_file()).space(space).name(name).open().unwrap()
}

/// Version 1 of the collectives refuses these operands.
fn sum_mixed_operands(mut process: Process) {
    let group = Group::new("ocean", (0..4).map(|rank| format!("second-{rank}"))).unwrap();
    let operand = if process.name() == "second-0" { Value::Int(0) } else { 0.5.into() };
    assert_eq!(process.allreduce(operand, Reduction::Sum, Some(&group)), Ok(1.5.into()));
    process.finish().unwrap();
}

#[test]
#[ignore = "this is the worker of another test"]
fn run_summing_worker() {
    sum_mixed_operands(tuplelog::open().unwrap());
}

#[test]
fn space_of_format_2_accepts_a_job_only_after_its_upgrade() {
    let cluster = start_model("format-2/servers.tar.gz", "run_model");
    let (_, error) = cluster.expect_exit("space upgrade test new", 1);
    assert!(error.contains("has not ended") && error.contains("job branch"), "{error}");
    cluster.expect_exit("job cancel test", 0);
    let (_, error) = cluster.expect_exit("run --space test --name second -- true", 1);
    assert!(error.contains("space upgrade"), "{error}");
    cluster.get_json("tuple put result 7");

    cluster.expect_exit("space upgrade test new", 0);

    let [old_count, new_count] = ["test", "new"].map(|space| {
        assert_eq!(
            cluster.get_json(&format!("space inspect {space}"))["needs_upgrade"],
            space == "test"
        );
        cluster.get_json(&format!("tuple list --space {space}")).as_array().unwrap().len()
    });
    assert!(old_count > 0 && new_count == old_count, "{new_count} of {old_count} tuples");
    let mut command =
        cluster.build_command("run --space new --name second -n 4 --max-failures 1 --");
    command.arg(std::env::current_exe().unwrap());
    Background::spawn(command.args(["--exact", "old_spaces::run_summing_worker", "--ignored"]))
        .expect_exit(0);
    std::thread::scope(|scope| {
        for rank in 0..4 {
            let process = cluster.open_process(&format!("second-{rank}"));
            scope.spawn(|| sum_mixed_operands(process));
        }
    });
}

#[test]
fn vector_is_refused_in_a_space_of_format_3_and_matches_in_either_order_after_its_upgrade() {
    let cluster = start_model("format-3/servers.tar.gz", "run_format_3_model");
    let [stored, other] = [Order::ColumnMajor, Order::RowMajor]
        .map(|order| Array::new(ElementType::Uint8, order, vec![2], vec![1, 2].into()).unwrap());
    let mut process = open_in_space(&cluster, "reference", "matcher");
    process.put(tuple!["vector", stored]).unwrap();
    let template = template!["vector", other];
    let error = process.try_take(&template).unwrap_err().to_string();
    assert!(error.contains("space upgrade"), "{error}");
    let (_, error) = cluster.expect_exit("space upgrade reference new", 1);
    assert!(error.contains("\"matcher\" has made 1 calls since its checkpoint"), "{error}");
    process.checkpoint_and_wait(vec![7]).unwrap();

    cluster.expect_exit("space upgrade reference new", 0);

    let mut process = open_in_space(&cluster, "new", "matcher");
    assert_eq!(process.restored_checkpoint(), Some(&[7][..]));
    assert!(process.try_take(&template).unwrap().is_some());
}

#[test]
fn new_batch_in_a_space_of_format_4_is_one_call_or_is_refused() {
    let cluster = start_model("format-4/servers.tar.gz", "run_format_4_model");
    let create_rows =
        |length| Vec::from_iter((0..8193).map(|id| tuple!["row", vec![id as u8; length]]));
    for _incarnation in 0..2 {
        let mut process = cluster.open_process("producer");
        let error = process.put_many(create_rows(1000)).unwrap_err().to_string();
        assert!(error.contains("split the batch"), "{error}");
        process.put_many(create_rows(10)).unwrap();
        assert_eq!(process.sequence().0, 1);
        assert!(process.take_many(&template!["row", ANY], usize::MAX).unwrap() == create_rows(10));
    }
    assert_eq!(cluster.open_process("observer").try_read(&template!["row", ANY]).unwrap(), None);
}

/// Each run has another operand.
#[test]
#[ignore = "this is the worker of another test"]
fn run_noisy_worker() {
    let mut process = tuplelog::open().unwrap();
    process.allreduce(f64::from(std::process::id()), Reduction::Sum, None).unwrap();
    process.put(tuple!["summed"]).unwrap();
    process.take(&template!["continue"]).unwrap();
    process.finish().unwrap();
}

#[test]
fn divergence_is_not_accepted_across_a_collective_of_version_3() {
    let cluster = start_model("format-4/servers.tar.gz", "run_format_4_model");
    for (space, expected_code) in [("reference", 1), ("new", 0)] {
        let arguments =
            format!("run --space {space} --name noisy -n 2 --max-failures 1 --detach --json --");
        let mut command = cluster.build_command(&arguments);
        command.arg(std::env::current_exe().unwrap());
        command.args(["--exact", "old_spaces::run_noisy_worker", "--ignored", "--nocapture"]);
        Background::spawn(&mut command).expect_exit(0);
        let job = cluster.get_json("job list").as_array().unwrap().last().unwrap()["id"].clone();
        let mut observer = open_in_space(&cluster, space, "observer");
        observer.take_each(&[template!["summed"], template!["summed"]]).unwrap();
        cluster.expect_exit(&format!("job suspend {job} --timeout 0s"), 0);
        observer.put_many(vec![tuple!["continue"]; 2]).unwrap();

        cluster.expect_exit(&format!("job resume {job} --accept-divergence"), 0);

        Background::spawn(&mut cluster.build_command(&format!("job attach {job}")))
            .expect_exit(expected_code);
        let (logs, _) = cluster.expect_exit(&format!("job logs {job}"), 0);
        assert_eq!(
            logs.contains("DifferentContentsWithOldCollective"),
            expected_code == 1,
            "{logs}"
        );
    }
}

/// The stored group is the job ranks 0 to 3. Each list here gives the member its stored rank and size.
fn run_with_wrong_list(archive: &str, worker: &str) {
    let cluster = start_model(archive, worker);
    wait_for_suspension(&cluster);
    cluster.expect_exit("job update test --env HAS_WRONG_LIST=1 --max-failures 1", 0);
    cluster.expect_exit("job resume test", 0);
    cluster.get_json("tuple put continue");

    Background::spawn(&mut cluster.build_command("job attach test")).expect_exit(1);

    let mut search = std::process::Command::new("grep");
    search.args(["-rq", "--include=*.log", "other members for it"]).arg(cluster.0.directory());
    assert!(search.status().unwrap().success(), "no worker has reported the conflict");
}

#[test]
fn processes_of_format_3_must_give_one_list() {
    run_with_wrong_list("format-3/servers.tar.gz", "run_format_3_model");
}

#[test]
fn list_must_have_the_members_of_a_group_of_format_4() {
    run_with_wrong_list("format-4/servers.tar.gz", "run_format_4_model");
}
