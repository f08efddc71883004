//! Commands on a job that meet an outage, another command, or a limit.

use rustix::process::Signal;
use tempfile::TempDir;
use tuplelog_admin::Admin;
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::limits::{CHUNK_BYTES, MAX_FRAME_BYTES};
use tuplelog_protocol::space::{KeyDeclaration, SpaceSettings};

use crate::support::{
    Background, TestCluster, build_command, expect_exit, get_worker_arguments, wait_until,
};

#[test]
fn run_and_attach_wait_through_an_outage_that_outlasts_the_timeout_of_other_commands() {
    let cluster = TestCluster::start(1);
    let run = cluster.spawn_job("");
    cluster.add_term(0, 1);
    let names = cluster.0.nodes().iter().map(|node| &node.name);
    let servers = Vec::from_iter(names.filter(|name| name.starts_with("server")));
    servers.iter().for_each(|name| cluster.0.pause_node(name).unwrap());

    run.send_signal(Signal::TERM);
    let mut attach = Background::spawn(&mut cluster.build_command("job attach test"));
    assert!(attach.read_error_line().contains("waiting for the control shard"));
    cluster.expect_exit("job list", 1);
    servers.iter().for_each(|name| cluster.0.resume_node(name).unwrap());

    run.expect_exit(75);
    attach.expect_exit(75);
}

#[test]
fn export_and_branch_do_not_wait_for_a_shard_that_is_down() {
    let (cluster, server) = TestCluster::start_unreplicated();
    cluster.open_process("model").checkpoint_and_wait("state").unwrap();
    // It has a chunk on each checkpoint shard.
    let large_state =
        vec![1; ClusterSettings::new(2).checkpoint_shard_count as usize * CHUNK_BYTES];
    cluster.open_process("large").checkpoint_and_wait(large_state).unwrap();
    cluster.expect_exit("run --space test --detach -- false", 0);
    cluster.expect_exit("job suspend test --timeout 0", 0);
    let directory = TempDir::new().unwrap();
    cluster.0.kill_node(&server).unwrap();

    let (path, large_path) = (directory.path().join("state"), directory.path().join("large"));
    let mut large_export = cluster.build_command("process export large --format raw");
    let large_export = Background::spawn(large_export.arg(&large_path));
    let branch = Background::spawn(&mut cluster.build_command("job branch test copy"));
    let export = cluster.build_command("process export model --format raw").arg(&path).output();

    // An export needs only the chunk shard of the checkpoint, which may be on either server.
    let expected = match export.unwrap().status.code() {
        Some(0) => Some(b"state".to_vec()),
        Some(1) => None,
        code => panic!("the export ended with the code {code:?}"),
    };
    assert_eq!(std::fs::read(path).ok(), expected);
    large_export.expect_exit(1);
    assert!(!large_path.exists());
    branch.expect_exit(1);
}

#[test]
fn suspend_returns_if_another_command_resumes_the_job() {
    let cluster = TestCluster::start(1);
    let _run = cluster.spawn_job("");
    cluster.add_term(0, 1);
    cluster.find_worker("worker-0").handle.send_signal(Signal::STOP);
    let suspend = Background::spawn(&mut cluster.build_command("job suspend test --timeout 1h"));
    wait_until("the job is suspending", || {
        (cluster.get_json("job list")[0]["state"] == "suspending").then_some(())
    });

    cluster.expect_exit("job resume test", 0);

    assert!(suspend.expect_exit(1).1.contains("resumed"));
}

#[test]
fn resume_is_refused_without_a_variable_of_the_job_unless_a_pattern_selects_that() {
    let cluster = TestCluster::start(0);
    let run_command = |options: &str, expected_code| {
        let mut command = cluster.build_command(&format!("run --space test --detach {options}"));
        expect_exit(command.args(get_worker_arguments()).output().unwrap(), expected_code).1
    };
    run_command("--env MODEL_VISCOSITY=5", 0);

    assert!(run_command("--resume", 1).contains("MODEL_VISCOSITY"));
    run_command("--resume --env MODEL_*", 0);
}

#[test]
fn job_with_more_variables_than_a_server_decodes_is_refused() {
    let (cluster, directory) = (TestCluster::start(0), TempDir::new().unwrap());
    let path = directory.path().join("job.toml");
    let format_group = |index| format!("[[group]]\nname = 'g{index}'\ncommand = ['true']\n");
    std::fs::write(&path, String::from_iter((0..3200).map(format_group))).unwrap();
    let mut command = cluster.build_command("run --stream-count 0 --env V*");
    command.arg(&path).envs((0..200).map(|index| (format!("V{index}"), "")));

    assert!(Background::spawn(&mut command).expect_exit(1).1.contains("limit"));
}

#[test]
fn init_refuses_a_shard_count_that_the_servers_would_refuse() {
    let directory = TempDir::new().unwrap();
    let mut command = build_command("init --tuple-shards 16385 --dir");
    let output = command.arg(directory.path().join("cluster")).output().unwrap();

    assert!(expect_exit(output, 1).1.contains("16384"));
}

#[test]
fn list_of_spaces_may_exceed_a_frame() {
    let cluster = TestCluster::start(0);
    let declare_key =
        |index| KeyDeclaration { tag: format!("{index:01024}"), field_indexes: Vec::new() };
    let key_declarations = (0..256).map(declare_key).collect();
    let settings = SpaceSettings { key_declarations, ..SpaceSettings::default() };
    let names = Vec::from_iter((0..=MAX_FRAME_BYTES >> 18).map(|index| format!("space-{index}")));

    let spaces = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = Admin::connect(&cluster.0.cluster_file()).unwrap();
        let admin = admin.with_timeout(std::time::Duration::from_secs(120));
        for name in &names {
            admin.create_space(name, settings.clone()).await.unwrap();
        }
        admin.list_spaces().await.unwrap()
    });

    assert_eq!(Vec::from_iter(spaces.into_iter().map(|space| space.name)), names);
}
