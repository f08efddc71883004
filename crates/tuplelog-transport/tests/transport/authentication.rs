use std::fs;
use std::net::IpAddr;

use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::message::Role;
use tuplelog_transport::{
    ClusterFile, ConnectError, Dialer, Listener, Publication, Purpose, Restriction,
};

use crate::support::{Cluster, OTHER_STORE, REQUESTS, STORE, await_bounded, connect_pair};

const REPLICATION: Purpose = Purpose::Replication { from: OTHER_STORE, lane: 3 };

#[tokio::test]
async fn listener_learns_the_role_and_the_purpose() {
    let cluster = Cluster::create();
    let (listener, _publication) = cluster.listen(STORE);
    for (name, role, purpose) in [
        ("client", Role::Client, REQUESTS),
        ("agent", Role::Agent, REQUESTS),
        ("server", Role::Server, REPLICATION),
    ] {
        let (dialed, accepted) =
            connect_pair(&cluster.create_dialer(name), &listener, purpose).await;
        dialed.unwrap();
        let accepted = accepted.unwrap().unwrap();
        assert_eq!((accepted.role, accepted.purpose), (role, purpose));
    }
}

#[tokio::test]
async fn restricted_credential_counts_only_if_the_servers_of_the_cluster_have_signed_it() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let (listener, _publication) = cluster.listen(STORE);
    let restriction = Restriction::Space("Süd 1".into());
    for (signer, name, is_valid) in
        [(&cluster, "server", true), (&cluster, "agent", false), (&other_cluster, "server", false)]
    {
        let directory = tempfile::tempdir().unwrap();
        let signer = ClusterFile::load(signer.get_path(&format!("{name}.toml"))).unwrap();
        signer.issue_credential(&restriction, directory.path()).unwrap();
        fs::copy(directory.path().join("client.pem"), cluster.get_path("client.pem")).unwrap();

        let (_, accepted) =
            connect_pair(&cluster.create_dialer("client"), &listener, REQUESTS).await;

        let peer =
            accepted.ok().flatten().map(|peer| (peer.role, peer.connection.read_peer_space()));
        assert_eq!(peer, is_valid.then(|| (Role::Writer, Some("Süd 1".into()))), "{name}");
    }
}

#[tokio::test]
async fn restricted_credential_may_not_connect_to_a_launch_server() {
    let cluster = Cluster::create();
    let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let listener = Listener::adopt_launch_socket(&cluster.create_dialer("agent"), socket).unwrap();
    let signer = ClusterFile::load(cluster.get_path("server.toml")).unwrap();
    for restriction in [Restriction::ReadOnly(None), Restriction::Space("ocean".into())] {
        let directory = tempfile::tempdir().unwrap();
        signer.issue_credential(&restriction, directory.path()).unwrap();
        fs::copy(directory.path().join("client.pem"), cluster.get_path("client.pem")).unwrap();
        let dialer = cluster.create_dialer("client");
        let accept = async { listener.accept().await.handshake().await };

        let (dialed, accepted) =
            tokio::join!(dialer.connect_to_launch_server(listener.local_address()), accept);

        assert!(matches!(dialed, Err(ConnectError::Authentication(_))), "{dialed:?}");
        assert!(matches!(accepted, Err(ConnectError::Authentication(_))), "{accepted:?}");
    }
}

#[tokio::test]
async fn only_a_server_may_open_a_replication_connection() {
    let cluster = Cluster::create();
    let (listener, _publication) = cluster.listen(STORE);
    for name in ["client", "agent"] {
        let dialer = cluster.create_dialer(name);
        let (dialed, accepted) = connect_pair(&dialer, &listener, REPLICATION).await;
        assert!(matches!(dialed, Err(ConnectError::Authentication(_))), "{dialed:?}");
        assert!(matches!(accepted, Err(ConnectError::Authentication(_))), "{accepted:?}");
    }
}

#[tokio::test]
async fn credential_of_another_cluster_is_a_permanent_error() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let (listener, _publication) = cluster.listen(STORE);
    fs::copy(other_cluster.get_path("client.pem"), cluster.get_path("client.pem")).unwrap();

    let (dialed, accepted) =
        connect_pair(&cluster.create_dialer("client"), &listener, REQUESTS).await;

    assert!(matches!(dialed, Err(ConnectError::Authentication(_))), "{dialed:?}");
    assert!(accepted.is_err());
}

#[tokio::test]
async fn listener_with_a_client_credential_is_not_accepted_as_a_server() {
    let cluster = Cluster::create();
    let dialer = cluster.create_dialer("client");
    let listener = Listener::bind(&dialer, STORE, "127.0.0.1:0".parse().unwrap()).unwrap();
    let _publication = Publication::publish(&dialer, STORE, listener.local_address()).unwrap();

    let (dialed, accepted) =
        connect_pair(&cluster.create_dialer("agent"), &listener, REQUESTS).await;

    assert!(matches!(dialed, Err(ConnectError::OtherCluster)), "{dialed:?}");
    assert!(accepted.is_err());
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn connection_comes_from_the_source_address() {
    let cluster = Cluster::create();
    let (listener, _publication) = cluster.listen(STORE);
    let source_ip: IpAddr = "127.0.0.9".parse().unwrap();
    let dialer =
        Dialer::new(ClusterFile::load(&cluster.paths.client_file).unwrap(), Some(source_ip));
    tokio::spawn(async move { dialer.connect(STORE, REQUESTS).await });
    assert_eq!(listener.accept().await.peer_address().ip(), source_ip);
}

#[tokio::test]
async fn only_the_requested_agent_is_accepted_as_that_agent() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let connect = async |listening_dialer: Dialer, agent| {
        let address = "127.0.0.1:0".parse().unwrap();
        let listener = Listener::bind(&listening_dialer, AgentId(agent), address).unwrap();
        let dialer = cluster.create_dialer("client");
        let accept = async { listener.accept().await.handshake().await };
        tokio::join!(dialer.connect_to_agent(AgentId(1), listener.local_address()), accept)
    };

    let (dialed, accepted) = connect(cluster.create_dialer("agent"), 1).await;
    dialed.unwrap();
    let accepted = accepted.unwrap().unwrap();
    assert_eq!((accepted.role, accepted.purpose), (Role::Client, Purpose::PeerCheckpoints));

    let (dialed, _) = connect(cluster.create_dialer("agent"), 2).await;
    assert!(matches!(dialed, Err(ConnectError::OtherAgent(AgentId(2)))), "{dialed:?}");
    for (cluster, role) in [(&cluster, "client"), (&cluster, "server"), (&other_cluster, "agent")] {
        let (dialed, _) = connect(cluster.create_dialer(role), 1).await;
        assert!(matches!(dialed, Err(ConnectError::OtherCluster)), "{role}: {dialed:?}");
    }
}

#[tokio::test]
async fn session_is_resumed_with_its_role_at_another_server_but_not_under_another_authority() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let dialer = cluster.create_dialer("agent");
    let (listeners, _publications): (Vec<_>, Vec<_>) =
        [STORE, OTHER_STORE].into_iter().map(|store| cluster.listen(store)).unzip();
    let address = listeners[0].local_address();
    for (listener, (store, expected)) in
        listeners.into_iter().zip([(STORE, false), (OTHER_STORE, true)])
    {
        let accept = async { listener.accept().await.handshake().await };
        let (dialed, accepted) =
            await_bounded(async { tokio::join!(dialer.connect(store, REQUESTS), accept) }).await;
        let accepted = accepted.unwrap().unwrap();
        assert_eq!((dialed.unwrap().is_resumed(), accepted.role), (expected, Role::Agent));
    }

    fs::copy(cluster.get_path("server.pem"), other_cluster.get_path("server.pem")).unwrap();
    let other_dialer = other_cluster.create_dialer("server");
    let listener = Listener::bind(&other_dialer, STORE, address).unwrap();
    let (dialed, accepted) = connect_pair(&dialer, &listener, REQUESTS).await;
    assert!(dialed.is_err() && accepted.is_err());
}
