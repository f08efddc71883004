//! The active version of a cluster. The testbed has the upgrade from a real earlier release.

use std::time::Duration;

use serde_json::Value;
use tuplelog_protocol::ids::{GroupId, ShardId, SpaceId, StoreId};
use tuplelog_protocol::message::{Refusal, Request, Response, ServerRequest};
use tuplelog_protocol::staging::SliceKey;
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, WIRE_VERSION};
use tuplelog_transport::{ClusterClient, ClusterFile, Dialer, RequestError};

use crate::support::{TestCluster, wait_until};
use crate::upgrade::start_model;

/// The newest version of `store.json` that release 0.8.0 opens.
const OLD_FORMAT_VERSION: u64 = 10;
const NEW_FORMAT_VERSION: u64 = WIRE_VERSION as u64 - 1;

fn start_old_cluster() -> TestCluster {
    start_model("format-8/servers.tar.gz", "run_format_8_model")
}

fn read_identities(cluster: &TestCluster) -> [Value; 3] {
    [0, 1, 2].map(|index| {
        let path =
            cluster.0.get_node(&format!("server-{index}")).unwrap().data_dir.join("store.json");
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    })
}

fn read_format_versions(cluster: &TestCluster) -> [u64; 3] {
    read_identities(cluster).map(|identity| identity["format_version"].as_u64().unwrap())
}

/// The agents of the archive are up, and have no release, until their leases end.
fn wait_for_releases(cluster: &TestCluster) -> Value {
    wait_until("every node has a release", || {
        let status = cluster.get_json("status");
        let mut rows = status["releases"].as_array()?.iter();
        rows.all(|row| row["release"] == env!("CARGO_PKG_VERSION")).then_some(status)
    })
}

/// Returns the answer to a request of the newest wire version.
#[tokio::main(flavor = "current_thread")]
async fn send_new_request(cluster: &TestCluster) -> Result<Response, RequestError> {
    let dialer = Dialer::new(ClusterFile::load(cluster.0.cluster_file()).unwrap(), None);
    let key = SliceKey { group: GroupId(1), sender: 0, reducer: 0 };
    ClusterClient::new(dialer)
        .request(ShardId::chunk(0), Request::CollectSlice(SpaceId(1), key))
        .await
}

#[test]
fn new_cluster_has_the_newest_version_and_wait_names_what_it_lacks() {
    let cluster = TestCluster::start(1);

    let versions = cluster.get_json("upgrade wait --server server-1 --agent agent-0");

    assert_eq!(versions["active_wire_version"], WIRE_VERSION);
    assert_eq!(versions["releases"].as_array().unwrap().len(), 4);
    let (_, error) = cluster.expect_exit("upgrade wait --agent agent-9 --timeout 0s", 1);
    assert!(error.contains("not ready after --timeout"), "{error}");
    // The control leader has yet to notice this.
    cluster.0.kill_node("server-2").unwrap();
    cluster.expect_exit("upgrade wait --timeout 0s", 1);
}

#[test]
fn old_cluster_keeps_its_formats_and_refuses_new_requests_until_a_finish_with_every_server() {
    let mut cluster = start_old_cluster();
    let status = wait_for_releases(&cluster);
    assert_eq!(status["active_wire_version"], OLDEST_WIRE_VERSION);
    assert!(status["warnings"].to_string().contains("upgrade finish"), "{status}");

    assert!(matches!(send_new_request(&cluster), Err(RequestError::Refused(Refusal::Unsupported))));

    cluster.0.stop_node("server-1").unwrap();
    let (_, error) = cluster.expect_exit("upgrade finish", 1);
    assert!(error.contains("server-1"), "{error}");
    assert_eq!(read_format_versions(&cluster), [OLD_FORMAT_VERSION; 3]);

    cluster.0.start_stopped_nodes().unwrap();
    cluster.expect_exit("upgrade wait --server server-1 --agent agent-0", 0);
    // Each new control leader gives the agents of the archive another lease, unless they are logged as lost.
    wait_until("the finish succeeds", || {
        cluster.build_command("upgrade finish").output().unwrap().status.success().then_some(())
    });
    assert_eq!(read_format_versions(&cluster), [NEW_FORMAT_VERSION; 3]);

    cluster.0.stop().unwrap();
    cluster.0.start_stopped_nodes().unwrap();
    assert_eq!(wait_for_releases(&cluster)["active_wire_version"], WIRE_VERSION);
    assert_eq!(send_new_request(&cluster).unwrap(), Response::Done);
}

#[test]
fn server_that_has_missed_the_finish_learns_the_version_from_a_peer() {
    let mut cluster = start_old_cluster();
    cluster.0.stop_node("server-1").unwrap();
    let store = StoreId(read_identities(&cluster)[0]["store"].as_u64().unwrap());
    let dialer = Dialer::new(ClusterFile::load(cluster.0.cluster_file()).unwrap(), None);
    let activate = |version| {
        let request = ServerRequest::ActivateVersion(version);
        tokio::runtime::Runtime::new().unwrap().block_on(dialer.request_servers(
            [store],
            request,
            Duration::MAX,
        ))
    };
    assert_eq!(activate(WIRE_VERSION + 1).len(), 1);
    assert_eq!(read_format_versions(&cluster), [OLD_FORMAT_VERSION; 3]);

    assert_eq!(activate(WIRE_VERSION).len(), 1);
    cluster.0.start_stopped_nodes().unwrap();

    wait_until("the restarted server has recorded the version", || {
        (read_format_versions(&cluster)[..2] == [NEW_FORMAT_VERSION; 2]).then_some(())
    });
}
