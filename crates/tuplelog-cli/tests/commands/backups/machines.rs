//! Backups of clusters whose servers are on different machines.

use std::fs;

use super::*;
use crate::discovery::{SingleSeedCluster, install_files};

const HOSTS: [u8; 3] = [1, 2, 3];

fn stop_servers(servers: impl IntoIterator<Item = Background>) {
    for server in servers {
        server.send_signal(rustix::process::Signal::TERM);
        server.expect_exit(0);
    }
}

fn back_up_server(cluster: &SingleSeedCluster, host: u8, backup: &Path) {
    let arguments = format!("backup --name host-{host} --data-dir data {}", backup.display());
    cluster.expect_exit(&format!("host-{host}"), "server", &arguments, 0);
}

/// Replaces the files of every machine by those of a restore of `backup`, as an operator does.
fn install_restored_files(
    cluster: &SingleSeedCluster,
    workspace: &Workspace,
    arguments: &str,
) -> Value {
    let parent = cluster.get_directory();
    fs::read_dir(parent)
        .unwrap()
        .for_each(|entry| fs::remove_dir_all(entry.unwrap().path()).unwrap());
    let report =
        workspace.get_json(&format!("restore {arguments} --dir {}/files", parent.display()));
    install_files(parent, "operator", &["client"]);
    for machine in HOSTS.map(|host| format!("host-{host}")) {
        install_files(parent, &machine, &["server"]);
        copy_directory(
            &parent.join("files/pending-stores"),
            &parent.join(machine).join("pending-stores"),
        );
    }
    report
}

#[test]
fn servers_without_a_shared_directory_are_backed_up_and_restored_one_by_one() {
    let (cluster, workspace) = (SingleSeedCluster::create(), Workspace::create());
    let [backup, later] = ["backup", "later"].map(|name| workspace.get_path(name));
    for (path, command) in [(&backup, "tuple put answer 42"), (&later, "tuple take answer 42")] {
        let servers = HOSTS.map(|host| cluster.start_server(host));
        cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
        cluster.expect_exit("operator", "client", command, 0);
        stop_servers(servers);
        HOSTS.iter().for_each(|host| back_up_server(&cluster, *host, path));
    }
    fs::create_dir(workspace.get_path("mixed")).unwrap();
    for part in ["backup/host-1", "backup/host-2"] {
        copy_directory(
            &workspace.get_path(part),
            &workspace.get_path(&part.replace("backup", "mixed")),
        );
    }
    workspace.expect_refused_restore("mixed", "is missing");
    copy_directory(&later.join("host-3"), &workspace.get_path("mixed/host-3"));
    workspace.expect_refused_restore("mixed", "is an older copy than host-3");
    workspace.expect_refused_restore("backup/host-1", "the backup of one server");

    let report = install_restored_files(&cluster, &workspace, "backup");

    assert_eq!(report["pending_servers"], json!(["host-1", "host-2", "host-3"]));
    for machine in HOSTS.map(|host| format!("host-{host}")) {
        let restore = |backup: &Path, data_name, expected_code| {
            let arguments =
                format!("restore {} --name {machine} --data-dir {data_name}", backup.display());
            cluster.expect_exit(&machine, "server", &arguments, expected_code).1
        };
        assert!(restore(&later, "data", 1).contains("is of another backup"));
        restore(&backup, "data", 0);
        assert!(restore(&backup, "second", 1).contains("A store is restored once"));
    }
    let _servers = HOSTS.map(|host| cluster.start_server(host));
    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    cluster.expect_exit("operator", "client", "tuple take --timeout 120 answer 42", 0);
}

#[test]
fn missing_servers_without_a_shared_directory_are_restored_as_empty_replacements() {
    let (cluster, workspace) = (SingleSeedCluster::create(), Workspace::create());
    let [first, second, third] = HOSTS.map(|host| cluster.start_server(host));
    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    drop(third);
    cluster.expect_exit("operator", "client", "tuple put answer 42", 0);
    drop((first, second));
    let backup = workspace.get_path("backup");
    back_up_server(&cluster, 2, &backup);

    let report = install_restored_files(&cluster, &workspace, "backup --accept-data-loss");

    for (host, name) in HOSTS.into_iter().zip(report["pending_servers"].as_array().unwrap()) {
        let arguments = format!(
            "restore {} --name {} --data-dir data",
            backup.display(),
            name.as_str().unwrap()
        );
        cluster.expect_exit(&format!("host-{host}"), "server", &arguments, 0);
    }
    let _servers = HOSTS.map(|host| cluster.start_server(host));
    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    cluster.expect_exit("operator", "client", "tuple take --timeout 120 answer 42", 0);
}

#[test]
fn servers_of_different_clusters_or_stops_are_refused() {
    let (mut cluster, workspace) = (start_with_items(2), Workspace::create());
    let back_up = |cluster: &TestCluster, name: &str, backup: &str| {
        let directory = cluster.0.directory().display();
        let source =
            format!("--cluster {directory}/server.toml --data-dir {directory}/data/{name}");
        workspace.get_json(&format!("backup {source} --name {name} {backup}"));
    };
    cluster.0.stop().unwrap();
    ["stops", "clusters"].iter().for_each(|backup| back_up(&cluster, "server-0", backup));
    cluster.0.start_stopped_nodes().unwrap();
    let other = start_with_items(2);
    [&cluster, &other].iter().for_each(|cluster| cluster.0.stop().unwrap());

    back_up(&cluster, "server-1", "stops");
    back_up(&other, "server-1", "clusters");

    workspace.expect_refused_restore("stops", "server-0 ");
    workspace.expect_refused_restore("clusters --accept-data-loss", "belong to different clusters");
}
