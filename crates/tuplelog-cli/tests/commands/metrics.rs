//! The Prometheus metrics of servers.

use std::io::{Read, Write};
use std::net::TcpStream;

use tuplelog_local::LocalOptions;

use crate::support::{TestCluster, wait_until};

pub fn start_cluster(server_count: u32, arguments: &[&str]) -> TestCluster {
    let arguments = ["--metrics-listen", "127.0.0.1:0"].iter().chain(arguments);
    let server_arguments = arguments.map(ToString::to_string).collect();
    TestCluster::start_with(LocalOptions { server_count, server_arguments, ..Default::default() })
}

fn find_metrics_address(cluster: &TestCluster, server: &str) -> Option<String> {
    let log = std::fs::read_to_string(cluster.0.get_log_path(server)).unwrap();
    Some(log.split_once("http://")?.1.split_once("/metrics")?.0.to_owned())
}

pub fn send_request(cluster: &TestCluster, server: &str, request: &str) -> String {
    let address = wait_until("the address is logged", || find_metrics_address(cluster, server));
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(format!("{request}\r\nHost: test\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

/// Returns the sum of all samples of each of `names` on `servers`.
pub fn sum_metrics<const N: usize>(
    cluster: &TestCluster,
    servers: &[&str],
    names: [&str; N],
) -> [u64; N] {
    let scrape = |server: &&str| send_request(cluster, server, "GET /metrics HTTP/1.1");
    let text: String = servers.iter().map(scrape).collect();
    names.map(|name| {
        let samples = text.lines().filter_map(|line| line.strip_prefix("tuplelog_"));
        let samples = samples.filter(|line| line.split(['{', ' ']).next() == Some(name));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    })
}

#[test]
fn sums_over_servers_count_everything_once_across_a_failover() {
    let cluster = start_cluster(3, &[]);
    let servers = ["server-0", "server-1", "server-2"];
    let mut process = cluster.open_process("counter");
    process.put_many((0..20).map(|key| tuplelog::tuple!["item", key, 0]).collect()).unwrap();
    process.take(&tuplelog::template!["item", 7, 0]).unwrap();
    let status = cluster.get_json("status --timeout 60");
    let names = ["leader", "tuples", "determinants", "live_bytes", "retained_bytes"];
    let get_status_value = |key: &str| status[key].as_u64().unwrap();
    let expected = [25, 19, 1, get_status_value("live_bytes"), get_status_value("retained_bytes")];

    wait_until("the metrics agree with the status", || {
        (sum_metrics(&cluster, &servers, names) == expected).then_some(())
    });
    let [operation_count, connection_count, disk_used_bytes] =
        sum_metrics(&cluster, &servers, ["operations_total", "connections", "disk_used_bytes"]);
    assert!((1..=21).contains(&operation_count), "{operation_count}");
    assert!(connection_count > 0 && disk_used_bytes > 0);

    let survivor_operation_count = sum_metrics(&cluster, &servers[1..], ["operations_total"]);
    cluster.0.kill_node(servers[0]).unwrap();
    wait_until("the survivors lead every shard", || {
        (sum_metrics(&cluster, &servers[1..], names) == expected).then_some(())
    });
    assert_eq!(
        sum_metrics(&cluster, &servers[1..], ["operations_total"]),
        survivor_operation_count
    );
}

#[test]
fn label_values_are_escaped_and_other_requests_are_refused() {
    let cluster = start_cluster(1, &["--rack", r#"a"} 1 \"#]);

    let send = |request| send_request(&cluster, "server-0", request);

    assert!(send("GET / HTTP/1.1").starts_with("HTTP/1.1 404"));
    assert!(send("not a request").starts_with("HTTP/1.1 400"));
    let response = send("GET /metrics HTTP/1.1");
    assert!(response.contains(r#"name="server-0",rack="a\"} 1 \\","#), "{response}");
    assert!(response.ends_with("# EOF\n"), "{response}");
}

#[test]
fn metrics_are_not_served_by_default() {
    let cluster = TestCluster::start_with(LocalOptions { server_count: 1, ..Default::default() });
    assert_eq!(find_metrics_address(&cluster, "server-0"), None);
}
