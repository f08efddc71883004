//! Clusters that move to other addresses, and clusters without a shared directory.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tuplelog_local::{LocalCluster, LocalOptions, Node};
use tuplelog_transport::{ClusterFile, Dialer};

use crate::support::{Background, EXECUTABLE, TestCluster, build_command, expect_exit, wait_until};

/// A cluster that is not temporary, and is killed when the test ends.
pub struct MovedCluster(pub TestCluster);

impl Drop for MovedCluster {
    fn drop(&mut self) {
        let _ = self.0.0.kill_all();
        self.0.0.nodes().iter().for_each(|node| drop(self.0.0.remove_rollback_markers(&node.name)));
    }
}

/// Moves the killed `cluster` to `directory`, gives every node another address, and starts it. As on
/// other hosts, the rollback marker files and the data of the agent are gone. The old addresses are
/// still in the rendezvous directory.
fn move_cluster(cluster: &LocalCluster, directory: &Path) -> MovedCluster {
    fs::rename(cluster.directory(), directory).unwrap();
    fs::remove_dir_all(directory.join("data/agent-0")).unwrap();
    let change_address = |node: &Node| {
        let ip = Ipv4Addr::from_bits(node.ip.to_bits() | 0x8000);
        Node { ip, ..node.clone() }
    };
    let nodes: Vec<Node> = cluster.nodes().iter().map(change_address).collect();
    fs::write(directory.join("nodes.json"), json!(nodes).to_string()).unwrap();
    let options = LocalOptions::load(directory).unwrap().unwrap();
    let cluster = LocalCluster::start(Path::new(EXECUTABLE), directory, &options).unwrap();
    MovedCluster(TestCluster(cluster))
}

fn list_stores(cluster: &TestCluster) -> Vec<Value> {
    let status = cluster.get_json("status --timeout 60");
    status["servers"].as_array().unwrap().iter().map(|server| server["store"].clone()).collect()
}

#[test]
fn job_continues_from_checkpoints_and_logs_after_the_cluster_moves() {
    let parent = tempfile::tempdir().unwrap();
    let original = TestCluster::start(1);
    let output_directory = parent.path().join("output");
    let options =
        format!("-n 2 --detach --replay-budget 1h --output-dir {}", output_directory.display());
    original.spawn_job(&options).expect_exit(0);
    // The negative terms are in the checkpoints, and the next ones only in the logs.
    assert_eq!([original.add_term(0, -5), original.add_term(1, -50)], [-5, -50]);
    assert_eq!([original.add_term(0, 12), original.add_term(1, 120)], [7, 70]);
    let stores = list_stores(&original);

    original.0.kill_all().unwrap();
    let MovedCluster(cluster) = &move_cluster(&original.0, &parent.path().join("moved"));

    assert_eq!([cluster.add_term(0, 1), cluster.add_term(1, 10)], [8, 80]);
    cluster.finish_workers(2);
    let (output, _) =
        Background::spawn(&mut cluster.build_command("job logs --follow test")).expect_exit(0);
    let lines = output.lines().filter(|line| line.contains("restored") || line.contains("total"));
    let mut lines: Vec<&str> = lines.collect();
    lines.sort_unstable();
    let expected = [
        "[worker-0] restored -5",
        "[worker-0] restored 0",
        "[worker-0] total 8",
        "[worker-1] restored -50",
        "[worker-1] restored 0",
        "[worker-1] total 80",
    ];
    assert_eq!(lines, expected);
    assert_eq!(cluster.get_json("tuple list"), json!([]));
    assert_eq!(list_stores(cluster), stores);
}

/// Returns `tuplelog` with `arguments`, on a machine whose files are in `parent/machine`.
fn build_machine_command(parent: &Path, machine: &str, role: &str, arguments: &str) -> Command {
    let mut command = build_command(arguments);
    command.env("TUPLELOG_CLUSTER", format!("{role}.toml")).env("TUPLELOG_SPACE", "test");
    command.current_dir(parent.join(machine));
    command
}

/// Copies the files of `roles` from `parent/files` to `parent/machine`.
pub fn install_files(parent: &Path, machine: &str, roles: &[&str]) {
    fs::create_dir_all(parent.join(machine)).unwrap();
    let names = roles.iter().flat_map(|role| [format!("{role}.toml"), format!("{role}.pem")]);
    for name in names.chain(["authority.pem".into()]) {
        fs::copy(parent.join("files").join(&name), parent.join(machine).join(&name)).unwrap();
    }
}

#[test]
fn cluster_is_found_through_seeds_alone_even_when_one_is_down() {
    let directory = tempfile::tempdir().unwrap();
    let parent = directory.path();
    // Nothing else uses this random network, so the ports stay free.
    let network = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(16..128));
    let seeds = [1, 2].map(|host| {
        TcpListener::bind(format!("{network}.{host}:0")).unwrap().local_addr().unwrap().to_string()
    });
    let mut init = build_command(&format!(
        "init --dir files --data-dir first/data --seed {}",
        seeds.join(" --seed ")
    ));
    expect_exit(init.current_dir(parent).output().unwrap(), 0);
    ["first", "second", "third"].iter().for_each(|name| install_files(parent, name, &["server"]));
    install_files(parent, "worker", &["agent", "client"]);
    install_files(parent, "operator", &["client"]);
    let markers = tempfile::tempdir_in("/dev/shm").unwrap();
    let start_server = |name: &str, address: &str| {
        let arguments = format!(
            "server --name {name} --listen {address} --data-dir data --threads 1 \
             --rollback-marker-dir {}",
            markers.path().display()
        );
        Background::spawn(&mut build_machine_command(parent, name, "server", &arguments))
    };
    let build_operator_command =
        |arguments| build_machine_command(parent, "operator", "client", arguments);
    let get_json = |arguments| -> Value {
        let output = build_operator_command(arguments).arg("--json").output().unwrap();
        serde_json::from_str(&expect_exit(output, 0).0).unwrap()
    };
    let wait_until_healthy =
        || wait_until("it is healthy", || (get_json("status")["healthy"] == true).then_some(()));

    // A server that is not a seed starts first, and must leave the founding to the store of `init`.
    let third = start_server("third", &format!("{network}.3"));
    let (first, second) = (start_server("first", &seeds[0]), start_server("second", &seeds[1]));
    let _agent = Background::spawn(&mut build_machine_command(
        parent,
        "worker",
        "agent",
        "agent --data-dir data",
    ));
    wait_until_healthy();
    let mut run = build_operator_command("run --space test --stream-count 0 --");
    Background::spawn(run.args([EXECUTABLE, "tuple", "put", "--external", "found", "1"]))
        .expect_exit(0);

    // An answer of another seed does not admit a moved one, if that seed has no majority.
    drop((first, third));
    let (_, error) = start_server("first", &format!("{network}.5")).expect_exit(1);
    assert!(error.contains("change `seeds`"), "{error}");

    // The remaining seed has a majority only if it learns the new address.
    let third = start_server("third", &format!("{network}.4"));

    assert_eq!(get_json("tuple take --timeout 120 found int"), json!(["found", 1]));

    // A seed moves like any other server, while the cluster serves without it.
    wait_until("it is known to be down", || (get_json("status")["healthy"] == false).then_some(()));
    let first = start_server("first", &format!("{network}.5"));
    wait_until_healthy();
    get_json("tuple put moved");
    // It is no seed any more, so it also starts when the majority needs it.
    drop((first, third));
    let _first = start_server("first", &format!("{network}.6"));
    assert_eq!(get_json("tuple read --timeout 120 moved"), json!(["moved"]));

    // A copy of a seed must not give the original cluster a majority.
    drop(second);
    let (_, error) = start_server("second", &format!("{network}.7")).expect_exit(1);
    assert!(error.contains("change `seeds`"), "{error}");
    let _second = start_server("second", &seeds[1]);
    assert_eq!(get_json("tuple take --timeout 120 moved"), json!(["moved"]));
}

/// The machines of a cluster whose only seed is host 1, without a shared directory.
pub struct SingleSeedCluster {
    directory: tempfile::TempDir,
    markers: tempfile::TempDir,
    network: String,
    port: u16,
}

impl SingleSeedCluster {
    pub fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let parent = directory.path();
        // Nothing else uses this random network, so the ports stay free.
        let network = format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(16..128));
        let seed = TcpListener::bind(format!("{network}.1:0")).unwrap().local_addr().unwrap();
        let mut init =
            build_command(&format!("init --dir files --data-dir host-1/data --seed {seed}"));
        expect_exit(init.current_dir(parent).output().unwrap(), 0);
        (1..=4).for_each(|host| install_files(parent, &format!("host-{host}"), &["server"]));
        install_files(parent, "operator", &["client"]);
        let markers = tempfile::tempdir_in("/dev/shm").unwrap();
        Self { directory, markers, network, port: seed.port() }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Runs a command with the cluster file of `role` on `machine`.
    #[track_caller]
    pub fn expect_exit(
        &self,
        machine: &str,
        role: &str,
        arguments: &str,
        expected_code: i32,
    ) -> (String, String) {
        let mut command = build_machine_command(self.directory.path(), machine, role, arguments);
        expect_exit(command.output().unwrap(), expected_code)
    }

    pub fn start_server(&self, host: u8) -> Background {
        self.start_named_server(host, &format!("host-{host}"))
    }

    fn start_named_server(&self, host: u8, name: &str) -> Background {
        let (Self { directory, markers, network, port }, machine) = (self, format!("host-{host}"));
        let arguments = format!(
            "server --name {name} --listen {network}.{host}:{port} --data-dir data --threads 1 \
             --rollback-marker-dir {}",
            markers.path().display()
        );
        Background::spawn(&mut build_machine_command(
            directory.path(),
            &machine,
            "server",
            &arguments,
        ))
    }

    pub fn wait_for_status(&self, description: &str, condition: impl Fn(&Value) -> bool) -> Value {
        wait_until(description, || {
            let mut command =
                build_machine_command(self.directory.path(), "operator", "client", "status --json");
            serde_json::from_slice(&command.output().unwrap().stdout).ok().filter(&condition)
        })
    }
}

impl Drop for SingleSeedCluster {
    fn drop(&mut self) {
        let _ = tuplelog_storage::marker_directory::remove_marker_directories(
            self.markers.path(),
            |_| true,
        );
    }
}

#[test]
fn reinstalled_servers_with_the_files_of_init_wait_for_the_cluster_and_found_no_second_one() {
    let cluster = SingleSeedCluster::create();
    let servers = [1, 2, 3].map(|host| cluster.start_server(host));
    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    drop(servers);
    let parent = cluster.get_directory();
    assert!(!parent.join("files/bootstrap-token").exists());

    let mut servers = [1, 2, 3].map(|host| {
        let machine = parent.join(format!("host-{host}"));
        fs::remove_dir_all(machine.join("data")).unwrap();
        // Earlier releases wrote it.
        fs::write(machine.join("bootstrap-token"), "").unwrap();
        cluster.start_server(host)
    });

    for server in &mut servers {
        wait_until("the token is ignored", || {
            server.read_error_line().contains("ignoring").then_some(())
        });
    }
    let (status, _) = cluster.expect_exit("operator", "client", "status --json --timeout 2", 0);
    assert!(status.contains(r#""serving": false"#), "{status}");
}

#[test]
fn second_init_is_another_cluster_which_refuses_the_old_clients_and_stores() {
    let cluster = SingleSeedCluster::create();
    let parent = cluster.get_directory();
    let init = format!("init --dir ../second --seed {}.1:{}", cluster.network, cluster.port);
    assert!(cluster.expect_exit("host-1", "server", &init, 2).1.contains("--data-dir"));
    let init = format!("{init} --servers 1 --data-dir data");
    assert!(cluster.expect_exit("host-1", "server", &init, 1).1.contains("is not empty"));
    fs::rename(parent.join("host-1/data"), parent.join("host-2/data")).unwrap();

    cluster.expect_exit("host-1", "server", &init, 0);

    fs::remove_dir_all(parent.join("files")).unwrap();
    fs::rename(parent.join("second"), parent.join("files")).unwrap();
    ["host-1", "host-2"]
        .iter()
        .for_each(|machine| install_files(parent, machine, &["server", "client"]));
    let _server = cluster.start_server(1);
    cluster.expect_exit("host-1", "client", "tuple put answer 42", 0);
    let (_, error) = cluster.expect_exit("operator", "client", "tuple put answer 42", 1);
    assert!(error.contains("another cluster authority"), "{error}");
    let (_, error) = cluster.start_server(2).expect_exit(1);
    assert!(error.contains("belongs to another cluster"), "{error}");
}

#[test]
fn status_explains_that_initial_servers_with_one_name_count_once() {
    let cluster = SingleSeedCluster::create();
    let servers = [1, 2, 3].map(|host| cluster.start_named_server(host, "localhost"));

    let status = cluster.wait_for_status("all servers have registered", |status| {
        status["servers"].as_array().is_some_and(|servers| servers.len() == 3)
    });

    let problems = status["problems"].to_string();
    assert!(problems.contains("1 of its 3") && problems.contains("--name"), "{problems}");
    drop(servers);
    let _servers = [1, 2, 3].map(|host| cluster.start_server(host));
    cluster.wait_for_status("the cluster serves", |status| status["serving"] == true);
}

#[test]
fn worker_recovers_while_the_only_seed_is_down() {
    let cluster = SingleSeedCluster::create();
    let [seed, _second, _third] = [1, 2, 3].map(|host| cluster.start_server(host));
    let parent = cluster.directory.path();
    install_files(parent, "worker", &["agent", "client"]);
    let agent = Background::spawn(&mut build_machine_command(
        parent,
        "worker",
        "agent",
        "agent --data-dir data",
    ));
    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    let script = r#"cd "$1"
        if mkdir started; then until [ -e crash ]; do sleep 0.05; done; exit 1; fi
        "$0" tuple put --external item && "$0" job list && touch recovered"#;
    let mut run = build_machine_command(
        parent,
        "operator",
        "client",
        "run --stream-count 0 --detach --space test -- sh -c",
    );
    expect_exit(run.args([script, EXECUTABLE]).arg(parent).output().unwrap(), 0);
    wait_until("the worker runs", || parent.join("started").exists().then_some(()));

    drop(seed);
    fs::write(parent.join("crash"), "").unwrap();

    wait_until("its successor has made a call", || parent.join("recovered").exists().then_some(()));
    agent.send_signal(rustix::process::Signal::TERM);
    agent.expect_exit(0);
}

#[test]
fn only_seed_is_rebuilt_after_it_has_lost_a_log() {
    let cluster = SingleSeedCluster::create();
    let [seed, _second, _third] = [1, 2, 3].map(|host| cluster.start_server(host));
    let find_seed_store = |status: &Value| {
        let mut servers = status["servers"].as_array()?.iter();
        let seed = servers.find(|server| server["name"] == "host-1" && server["up"] == true)?;
        seed["store"].as_str().map(String::from)
    };
    let status = cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
    let old_store = find_seed_store(&status).unwrap();
    drop(seed);
    let log_path = format!("host-1/data/store-{old_store}/chunk-0");
    fs::remove_dir_all(cluster.directory.path().join(log_path)).unwrap();

    let _seed = cluster.start_server(1);

    cluster.wait_for_status("it is healthy with a new store on the seed", |status| {
        status["healthy"] == true && find_seed_store(status).is_some_and(|store| store != old_store)
    });
}

#[test]
fn cluster_is_founded_although_an_announced_server_is_gone() {
    let cluster = SingleSeedCluster::create();
    let (_seed, spare) = (cluster.start_server(1), cluster.start_server(4));
    let client_file = ClusterFile::load(cluster.directory.path().join("operator/client.toml"));
    let dialer = Dialer::new(client_file.unwrap(), None);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    wait_until("the seed knows both stores", || {
        (runtime.block_on(dialer.discover_stores()).unwrap().len() == 2).then_some(())
    });
    drop(spare);

    let _servers = [2, 3].map(|host| cluster.start_server(host));

    cluster.wait_for_status("it is healthy", |status| status["healthy"] == true);
}

#[test]
fn new_store_with_a_restored_bootstrap_token_joins_the_existing_cluster() {
    let mut cluster = TestCluster::start(0);
    cluster.get_json("tuple put answer 42");
    cluster.0.stop().unwrap();
    fs::remove_dir_all(&cluster.0.get_node("server-0").unwrap().data_dir).unwrap();
    let token_path = cluster.0.directory().join("bootstrap-token");
    fs::write(&token_path, "").unwrap();

    cluster.0.spawn_node("server-0").unwrap();
    assert_eq!(cluster.get_json("status --timeout 2")["serving"], false);
    cluster.0.start_stopped_nodes().unwrap();

    assert_eq!(cluster.get_json("tuple read answer int")[1], 42);
    assert!(token_path.exists());
}

#[test]
fn new_stores_with_a_restored_bootstrap_token_found_no_second_cluster_in_one_rendezvous_directory()
{
    let mut cluster = TestCluster::start(0);
    let directory = cluster.0.directory().to_owned();
    let find_record = || {
        let mut paths =
            fs::read_dir(directory.join("rendezvous")).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.extension().is_some_and(|extension| extension == "founded"))
    };
    let record_path = wait_until("the founding is recorded", find_record);
    cluster.0.stop().unwrap();
    let token_path = directory.join("bootstrap-token");
    fs::write(&token_path, "").unwrap();

    let log_paths = ["server-0", "server-1", "server-2"].map(|name| {
        fs::remove_dir_all(&cluster.0.get_node(name).unwrap().data_dir).unwrap();
        cluster.0.spawn_node(name).unwrap();
        cluster.0.get_log_path(name)
    });

    wait_until("each server refuses the token", || {
        assert!(token_path.exists());
        let has_refused = |path| fs::read_to_string(path).unwrap().contains("founded before");
        log_paths.iter().all(has_refused).then_some(())
    });
    cluster.0.stop().unwrap();
    fs::remove_file(record_path).unwrap();
    cluster.0.start_stopped_nodes().unwrap();
}

#[test]
fn two_new_stores_with_a_restored_bootstrap_token_wait_for_the_other_initial_servers() {
    let mut cluster =
        TestCluster::start_with(LocalOptions { server_count: 5, ..Default::default() });
    cluster.0.stop().unwrap();
    let token_path = cluster.0.directory().join("bootstrap-token");
    fs::write(&token_path, "").unwrap();

    let log_paths = ["server-0", "server-1"].map(|name| {
        fs::remove_dir_all(&cluster.0.get_node(name).unwrap().data_dir).unwrap();
        fs::write(cluster.0.get_log_path(name), "").unwrap();
        cluster.0.spawn_node(name).unwrap();
        cluster.0.get_log_path(name)
    });

    wait_until("each has the answer of the other", || {
        assert!(token_path.exists());
        let has_answers =
            |path| fs::read_to_string(path).unwrap().contains("2 servers have answered");
        log_paths.iter().all(has_answers).then_some(())
    });
    assert_eq!(cluster.get_json("status --timeout 2")["serving"], false);
    assert!(token_path.exists());
}
