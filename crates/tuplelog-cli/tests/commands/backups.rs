//! `tuplelog backup` and `tuplelog restore`.

mod data_loss;
mod machines;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tuplelog::{ANY, template};
use tuplelog_local::{LocalCluster, LocalOptions};

use crate::backlog::*;
use crate::directories::{STREAMED_LENGTH, read_state, write_state};
use crate::discovery::MovedCluster;
use crate::disks::{copy_directory, get_data_directory, get_item_length, put_items};
use crate::support::{Background, EXECUTABLE, TestCluster, build_command, expect_exit, wait_until};

const ITEM_COUNT: i64 = 100;

fn start_with_items(server_count: u32) -> TestCluster {
    let cluster = TestCluster::start_with(LocalOptions { server_count, ..Default::default() });
    put_items(&cluster, 0..ITEM_COUNT);
    cluster
}

/// A directory for backups and restored clusters, in which the commands run.
struct Workspace(TempDir);

impl Workspace {
    fn create() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.current_dir(&self.0);
        command
    }

    #[track_caller]
    fn get_json(&self, arguments: &str) -> Value {
        let output = self.build_command(arguments).arg("--json").output().unwrap();
        serde_json::from_str(&expect_exit(output, 0).0).unwrap()
    }

    /// Runs a command that must fail with `cause`, and returns its error.
    #[track_caller]
    fn expect_refusal(&self, arguments: &str, cause: &str) -> String {
        let (_, error) = expect_exit(self.build_command(arguments).output().unwrap(), 1);
        assert!(error.contains(cause), "{error}");
        error
    }

    /// Checks that the restore of `source` fails with `cause`, and leaves nothing.
    #[track_caller]
    fn expect_refused_restore(&self, source: &str, cause: &str) -> String {
        let error = self.expect_refusal(&format!("restore {source} --dir refused"), cause);
        assert_eq!(fs::read_dir(self.get_path("refused")).unwrap().count(), 0);
        error
    }

    /// Stops `cluster`, and copies it to `name`.
    fn back_up(&self, cluster: &TestCluster, name: &str) {
        cluster.0.stop().unwrap();
        self.get_json(&format!("backup --dir {} {name}", cluster.0.directory().display()));
    }

    /// Restores with `arguments` to the directory `restored`, starts that, and also returns the report.
    fn restore_and_start(&self, arguments: &str) -> (MovedCluster, Value) {
        let report = self.get_json(&format!("restore {arguments} --dir restored"));
        (start_directory(&self.get_path("restored")), report)
    }
}

fn start_directory(directory: &Path) -> MovedCluster {
    let start = build_command("local start --dir").arg(directory).output().unwrap();
    let cluster =
        MovedCluster(TestCluster(LocalCluster::open(Path::new(EXECUTABLE), directory).unwrap()));
    expect_exit(start, 0);
    cluster
}

#[test]
fn streamed_checkpoint_is_restored_from_a_backup() {
    let (cluster, workspace) = (start_with_items(1), Workspace::create());
    write_state(&workspace.get_path("saved"), 3, STREAMED_LENGTH);
    cluster
        .open_process("model")
        .checkpoint_directory_and_wait(workspace.get_path("saved"))
        .unwrap();
    workspace.back_up(&cluster, "backup");
    let (restored, _) = workspace.restore_and_start("backup");
    let path = workspace.get_path("RESTART");
    assert!(restored.0.open_process("model").restore_directory(&path).unwrap());
    assert_eq!(read_state(&path, STREAMED_LENGTH), 3);
}

fn wait_until_healthy(cluster: &TestCluster) {
    wait_for_status(cluster, "the cluster is healthy", |status| status.healthy);
}

fn assert_no_item(cluster: &TestCluster) {
    assert_eq!(
        open_process(cluster, "probe").try_take(&template!["item", ANY, ANY]).unwrap(),
        None
    );
}

/// Returns the largest segment under `directory`.
fn find_segment(directory: &Path) -> PathBuf {
    let files = list_files(directory).into_iter().map(|(path, _)| path);
    let segments =
        files.filter(|path| path.extension().is_some_and(|extension| extension == "log"));
    segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

fn flip_bit(path: &Path) {
    let mut content = fs::read(path).unwrap();
    let index = content.len() / 2;
    content[index] ^= 1;
    fs::write(path, content).unwrap();
}

#[test]
fn backup_has_the_logs_of_further_drives() {
    let (original, workspace) = (crate::drives::DriveCluster::start(), Workspace::create());
    workspace.back_up(&original.cluster, "backup");
    drop(original);

    let (MovedCluster(restored), report) = &workspace.restore_and_start("backup");

    assert_eq!([&report["problems"], &report["losses"]], [&json!([]); 2]);
    wait_until_healthy(restored);
    restored.0.kill_node("server-1").unwrap();
    crate::backlog::take_items(restored, ITEM_COUNT, get_item_length);
}

/// These are the steps of docs/operating/runbook.md.
#[test]
fn suspended_job_resumes_from_a_backup_after_the_original_has_finished_and_is_deleted() {
    let (mut original, workspace) = (TestCluster::start(1), Workspace::create());
    original.spawn_job("-n 2 --detach").expect_exit(0);
    assert_eq!([original.add_term(0, -5), original.add_term(1, 50)], [-5, 50]);
    original.get_json("tuple put result 42");
    original.get_json("job suspend test");
    workspace.back_up(&original, "backup");
    original.0.start_stopped_nodes().unwrap();
    original.get_json("job resume test");
    assert_eq!(original.add_term(0, 1000), 995);
    original.get_json("tuple take result 42");
    original.finish_workers(2);
    original.expect_exit("job attach test", 0);
    let original_directory = original.0.directory().to_owned();
    drop(original);

    let (MovedCluster(restored), report) = &workspace.restore_and_start("backup");

    assert_eq!([&report["problems"], &report["losses"]], [&json!([]); 2]);
    assert_eq!(restored.get_json("job list")[0]["state"], "suspended");
    restored.get_json("job resume test");
    assert_eq!([restored.add_term(0, 1), restored.add_term(1, 10)], [-4, 60]);
    assert_eq!(restored.get_json("tuple take result int")[1], 42);
    wait_until_healthy(restored);
    assert!(!original_directory.exists());
    restored.get_json("job suspend test");
    let (output, _) = restored.expect_exit("job logs test", 0);
    assert!(output.contains("restored 0\n") && output.contains("restored -5\n"), "{output}");

    let requested = workspace.get_path("requested");
    restored.get_json(&format!("job update test --output-dir {}", requested.display()));
    restored.get_json("job resume test");
    assert_eq!(restored.add_term(0, 1), -3);
    restored.finish_workers(2);
    restored.expect_exit("job attach test", 0);
    let mut entries = fs::read_dir(requested).unwrap().flatten();
    assert!(
        entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "log"))
    );
}

#[test]
fn restore_at_the_path_of_the_original_ignores_its_rollback_markers() {
    for server_count in [1, 2, 3] {
        let (mut cluster, workspace) = (start_with_items(server_count), Workspace::create());
        workspace.back_up(&cluster, "backup");
        cluster.0.start_stopped_nodes().unwrap();
        take_items(&cluster, ITEM_COUNT, get_item_length);
        cluster.0.kill_all().unwrap();
        fs::remove_dir_all(cluster.0.directory()).unwrap();

        workspace.get_json(&format!("restore backup --dir {}", cluster.0.directory().display()));

        cluster.0.start_stopped_nodes().unwrap();
        take_items(&cluster, ITEM_COUNT, get_item_length);
        assert!(
            !fs::read_to_string(cluster.0.get_log_path("server-0")).unwrap().contains("old copy")
        );
    }
}

/// The original has added servers with the majority of its shards, and runs throughout.
#[test]
fn no_server_or_client_of_the_original_reaches_the_restored_cluster() {
    let (original, workspace) = (start_with_items(3), Workspace::create());
    workspace.back_up(&original, "backup");
    let directory = original.0.directory().to_owned();
    original.get_json(&format!("local start --dir {} --servers 6", directory.display()));
    let mut original_nodes = LocalCluster::open(Path::new(EXECUTABLE), &directory).unwrap();
    wait_for_status(&original, "the control shard has 5 replicas", |status| {
        status.healthy && status.shards[0].servers.len() == 5
    });
    take_items(&original, ITEM_COUNT, get_item_length);
    let (MovedCluster(restored), _) = &workspace.restore_and_start("backup");

    // With the addresses of the restored servers, a client of the original is refused.
    let client_directory = workspace.get_path("client");
    copy_directory(&workspace.get_path("restored/rendezvous"), &client_directory);
    let client_text = fs::read_to_string(original.0.cluster_file()).unwrap();
    let client_text = client_text.replace("\"rendezvous\"", &format!("{client_directory:?}"));
    fs::write(directory.join("stray.toml"), client_text).unwrap();
    let put = format!("--cluster {}/stray.toml tuple put --space test stray", directory.display());
    workspace.expect_refusal(&put, "another cluster authority");
    // With the credentials of the restored cluster, so is a member and an added server.
    for name in ["server-2", "server-5"] {
        original_nodes.stop_node(name).unwrap();
        let data_path = original_nodes.get_node(name).unwrap().data_dir.display();
        let server = format!(
            "server --cluster restored/server.toml --listen 127.0.0.1 --data-dir {data_path}"
        );
        workspace.expect_refusal(&server, "belongs to another cluster");
        original_nodes.spawn_node(name).unwrap();
    }

    assert_no_item(&original);
    take_items(restored, ITEM_COUNT, get_item_length);
    assert_eq!(restored.get_json("status")["servers"].as_array().unwrap().len(), 3);
    assert_servers_intact(restored);
}

#[test]
fn worker_and_agent_that_outlive_a_restore_have_no_effect_on_it() {
    let (mut original, workspace) = (TestCluster::start(1), Workspace::create());
    original.spawn_job("--detach").expect_exit(0);
    assert_eq!(original.add_term(0, 1), 1);
    SERVERS.iter().for_each(|name| original.0.stop_node(name).unwrap());
    workspace.get_json(&format!("backup --dir {} backup", original.0.directory().display()));
    original.0.start_stopped_nodes().unwrap();
    assert_eq!(original.add_term(0, -10), -9);
    original.0.kill_node("agent-0").unwrap();
    let agent_directory = get_data_directory(&original, "agent-0");
    let old_id = fs::read(agent_directory.join("id")).unwrap();
    workspace.get_json("restore backup --dir restored");
    let agent = format!(
        "agent --cluster restored/agent.toml --name agent-0 --data-dir {}",
        agent_directory.display()
    );

    workspace.expect_refusal(&agent, "of another cluster");
    // A directory of release 0.6.0 has no such file.
    fs::remove_file(agent_directory.join("cluster-id")).unwrap();
    workspace.expect_refusal(&agent, "of another cluster");
    assert_eq!(original.add_term(0, 1000), 991);

    original.0.kill_all().unwrap();
    fs::write(agent_directory.join("cluster-id"), "0".repeat(32)).unwrap();
    let _agent = Background::spawn(&mut workspace.build_command(&agent));
    wait_until("the agent has a new id", || {
        fs::read(agent_directory.join("id")).ok().filter(|id| !id.is_empty() && *id != old_id)
    });
    let MovedCluster(restored) = &start_directory(&workspace.get_path("restored"));
    assert_eq!(restored.add_term(0, 100), 101);
    restored.finish_workers(1);
    restored.expect_exit("job attach test", 0);
}

#[test]
fn backup_and_restore_refuse_a_running_cluster_and_a_directory_in_use() {
    let (cluster, workspace) = (start_with_items(3), Workspace::create());
    let directory = cluster.0.directory().display();
    cluster.0.stop_node("server-0").unwrap();

    workspace.expect_refusal(&format!("backup --dir {directory} backup"), "stop every server");
    workspace.expect_refused_restore(&directory.to_string(), "stop every server");
    let one_server = format!(
        "backup --cluster {directory}/server.toml --data-dir {directory}/data/server-0 backup"
    );
    workspace.expect_refusal(&one_server, "is running");
    assert!(!workspace.get_path("backup").exists());

    workspace.back_up(&cluster, "backup");
    workspace.expect_refusal(&format!("backup --dir {directory} backup"), "is not empty");
    workspace.expect_refusal(&format!("backup --dir {directory} {directory}/backup"), "is within");
    workspace.expect_refusal(&format!("restore backup --dir {directory}"), "is not empty");
    assert!(
        !list_files(&workspace.get_path("backup"))
            .iter()
            .any(|(path, _)| path.ends_with("client.pem"))
    );
    let (MovedCluster(restored), _) = &workspace.restore_and_start("backup");
    take_items(restored, ITEM_COUNT, get_item_length);
}

#[test]
fn damaged_or_interrupted_backup_is_refused_and_one_damaged_store_loses_nothing() {
    let (cluster, workspace) = (start_with_items(3), Workspace::create());
    workspace.back_up(&cluster, "backup");
    let manifest_path = workspace.get_path("backup/manifest.json");
    fs::rename(&manifest_path, workspace.get_path("manifest")).unwrap();
    workspace.expect_refused_restore("backup", "has not completed");
    fs::rename(workspace.get_path("manifest"), &manifest_path).unwrap();
    flip_bit(&manifest_path);
    workspace.expect_refused_restore("backup", "manifest.json\" fails its checksum");
    flip_bit(&manifest_path);
    let segment = find_segment(&workspace.get_path("backup/files/data/server-1"));
    flip_bit(&segment);
    workspace.expect_refused_restore("backup", "log\" fails its checksum");
    fs::remove_file(segment).unwrap();
    workspace.expect_refused_restore("backup", "log\" is missing");

    let (MovedCluster(restored), report) =
        &workspace.restore_and_start("backup --accept-data-loss");

    assert_eq!(
        [&report["losses"], &report["replacement_servers"]],
        [&json!([]), &json!(["data/server-1"])]
    );
    wait_until_healthy(restored);
    restored.0.kill_node("server-0").unwrap();
    take_items(restored, ITEM_COUNT, get_item_length);
}

#[test]
fn nothing_starts_in_the_directory_of_an_interrupted_restore() {
    let (cluster, workspace) = (start_with_items(3), Workspace::create());
    workspace.back_up(&cluster, "backup");
    // The restore blocks when it opens this file.
    let segment = find_segment(&workspace.get_path("backup/files/data/server-2"));
    fs::remove_file(&segment).unwrap();
    assert!(Command::new("mkfifo").arg(&segment).status().unwrap().success());
    let restore = Background::spawn(&mut workspace.build_command("restore backup --dir restored"));
    wait_until("files are copied", || {
        workspace.get_path("restored/options.json").exists().then_some(())
    });

    drop(restore);

    for command in
        ["local start --dir restored", "init --dir restored", "backup --dir restored other"]
    {
        workspace.expect_refusal(command, "has not completed");
    }
    assert!(!workspace.get_path("restored/server.toml").exists());
}

#[test]
fn tar_archive_of_a_cluster_directory_is_imported_unless_it_is_truncated() {
    let (original, workspace) = (start_with_items(3), Workspace::create());
    original.0.stop().unwrap();
    let (mut tar, archive) = (Command::new("tar"), workspace.get_path("ocean.tar"));
    tar.args(["--sparse", "-cf"]).arg(&archive).arg("-C").arg(original.0.directory()).arg(".");
    expect_exit(tar.output().unwrap(), 0);
    let content = fs::read(&archive).unwrap();
    for length in [content.len() / 3 + 1, content.len() / 3 / 512 * 512] {
        fs::write(workspace.get_path("truncated.tar"), &content[..length]).unwrap();
        workspace.expect_refused_restore("truncated.tar", "");
    }

    let (MovedCluster(restored), _) = &workspace.restore_and_start("ocean.tar");

    take_items(restored, ITEM_COUNT, get_item_length);
    let read_authority =
        |cluster: &TestCluster| fs::read(cluster.0.directory().join("authority.pem")).unwrap();
    assert_ne!(read_authority(restored), read_authority(&original));
}

/// Each archive has the data directories of three servers, as its release left them.
#[test]
fn stores_of_earlier_releases_are_restored_and_start_by_themselves() {
    for format in 2..=6 {
        let (cluster, workspace) = (TestCluster::start(0), Workspace::create());
        cluster.0.stop().unwrap();
        let directory = cluster.0.directory();
        for name in ["data", "rendezvous"] {
            fs::remove_dir_all(directory.join(name))
                .and_then(|()| fs::create_dir(directory.join(name)))
                .unwrap();
        }
        let archive =
            format!("{}/testdata/format-{format}/servers.tar.gz", env!("CARGO_MANIFEST_DIR"));
        expect_exit(
            Command::new("tar")
                .args(["-xzf", &archive])
                .current_dir(directory.join("data"))
                .output()
                .unwrap(),
            0,
        );
        let settings = fs::read_to_string(directory.join("server.toml")).unwrap();
        fs::write(
            directory.join("server.toml"),
            (settings.lines().filter(|line| !line.starts_with("checkpoint_shard_count")))
                .map(|line| match line.split_once("_shard_count") {
                    Some((kind, _)) => format!("{kind}_shard_count = 1\n"),
                    None => format!("{line}\n"),
                })
                .collect::<String>(),
        )
        .unwrap();

        let (MovedCluster(restored), _) =
            &workspace.restore_and_start(&directory.display().to_string());

        assert_ne!(restored.get_json("job list"), json!([]), "format {format}");
        assert_servers_intact(restored);
    }
}
