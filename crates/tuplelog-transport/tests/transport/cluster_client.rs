use std::fs;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::net::TcpListener;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{ShardId, SpaceId};
use tuplelog_protocol::limits::MAX_FRAME_BYTES;
use tuplelog_protocol::message::{Refusal, Request};
use tuplelog_transport::{ClusterClient, ConnectError, Publication, RequestError};

use crate::support::{Cluster, OTHER_STORE, STORE, await_bounded};

async fn assert_answered(client: &ClusterClient, space: u64, expected_term: u64) {
    let request = ControlRequest::DeleteSpace { space: SpaceId(space) };
    let expected = format!("{request:?} in term {expected_term}");
    match await_bounded(client.request_control(request)).await {
        Err(RequestError::Refused(Refusal::NotFound(text))) => assert_eq!(text, expected),
        result => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn concurrent_requests_wait_for_the_cluster_and_get_their_own_responses() {
    let cluster = Cluster::create();
    let client = ClusterClient::new(cluster.create_dialer("client"));
    let requests = join_all((0..500).map(|space| assert_answered(&client, space, 1)));
    let start_server = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        cluster.start_server(STORE, 1)
    };
    tokio::join!(requests, start_server);
}

#[tokio::test]
async fn client_follows_a_new_address_and_then_a_new_store() {
    let cluster = Cluster::create();
    let client = ClusterClient::new(cluster.create_dialer("client"));
    for (store, term) in [(STORE, 1), (STORE, 2), (OTHER_STORE, 3)] {
        let server = cluster.start_server(store, term);
        assert_answered(&client, 0, term).await;
        server.stop().await;
    }
}

#[tokio::test]
async fn client_finds_a_new_server_during_its_handshake_with_a_paused_one() {
    let cluster = Cluster::create();
    let paused_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dialer, address) =
        (cluster.create_dialer("server"), paused_listener.local_addr().unwrap());
    let _publication = Publication::publish(&dialer, STORE, address).unwrap();
    let client = ClusterClient::new(cluster.create_dialer("client"));
    let wait_for_handshake_timeout = async {
        let (stream, _) = paused_listener.accept().await.unwrap();
        let _server = cluster.start_server(OTHER_STORE, 1);
        while !matches!(stream.try_read(&mut [0; 4096]), Ok(0)) {
            stream.readable().await.unwrap();
        }
    };
    tokio::select! {
        () = assert_answered(&client, 0, 1) => {}
        () = wait_for_handshake_timeout => panic!("the client waited for the paused server"),
    }
}

#[tokio::test]
async fn dropped_and_oversized_requests_leave_the_client_usable() {
    let cluster = Cluster::create();
    let _server = cluster.start_server(STORE, 1);
    let client = ClusterClient::new(cluster.create_dialer("client"));

    assert!(client.request(ShardId::CONTROL, Request::ListReleases).now_or_never().is_none());
    let oversized = ControlRequest::Describe {
        space: "s".repeat(MAX_FRAME_BYTES),
        name: "n".into(),
        stream_index: 0,
    };
    assert!(matches!(client.request_control(oversized).await, Err(RequestError::TooLarge { .. })));
    assert_answered(&client, 0, 1).await;
}

#[tokio::test]
async fn rejected_credential_fails_every_request_instead_of_retrying() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let _server = cluster.start_server(STORE, 1);
    fs::copy(other_cluster.get_path("client.pem"), cluster.get_path("client.pem")).unwrap();
    let client = ClusterClient::new(cluster.create_dialer("client"));
    for _ in 0..2 {
        let result = await_bounded(client.request_control(ControlRequest::GetStatus)).await;
        let Err(RequestError::Connect(cause)) = result else { panic!("{result:?}") };
        assert!(matches!(*cause, ConnectError::Authentication(_)), "{cause:?}");
    }
}
