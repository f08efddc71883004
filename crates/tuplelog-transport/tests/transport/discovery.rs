use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use tuplelog_protocol::directory::ServerContact;
use tuplelog_protocol::ids::StoreId;
use tuplelog_transport::{Backoff, ConnectError, Dialer};

use crate::support::{Cluster, OTHER_STORE, REQUESTS, STORE, await_bounded};

async fn connect_with_retries(dialer: &Dialer, store: StoreId) {
    let mut backoff = Backoff::default();
    await_bounded(async {
        while let Err(error) = dialer.connect(store, REQUESTS).await {
            assert!(!error.is_permanent(), "{error}");
            tokio::time::sleep(backoff.next_delay()).await;
        }
    })
    .await;
}

/// Leaves the entry that `STORE` would leave if it had crashed while it listened on `address`.
fn leave_stale_entry(cluster: &Cluster, address: SocketAddr) {
    let (listener, publication) = cluster.listen(STORE);
    let path = cluster.get_path(&format!("rendezvous/{STORE}"));
    let entry = fs::read_to_string(&path).unwrap();
    drop(publication);
    assert!(!path.exists());
    fs::write(path, entry.replace(&listener.local_address().to_string(), &address.to_string()))
        .unwrap();
}

#[tokio::test]
async fn address_of_another_store_is_detected_and_then_replaced() {
    let cluster = Cluster::create();
    let other_server = cluster.start_server(OTHER_STORE, 1);
    leave_stale_entry(&cluster, other_server.address);
    fs::write(cluster.get_path("rendezvous/abc"), [0xff; 1000]).unwrap();
    let dialer = cluster.create_dialer("client");

    let result = dialer.connect(STORE, REQUESTS).await;
    assert!(matches!(result, Err(ConnectError::OtherStore(OTHER_STORE))), "{result:?}");

    let server = cluster.start_server(STORE, 1);
    connect_with_retries(&dialer, STORE).await;
    assert_eq!(dialer.get_address(STORE), Some(server.address));
}

#[tokio::test]
async fn stale_address_that_another_cluster_owns_is_not_an_authentication_error() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    leave_stale_entry(&cluster, other_cluster.start_server(STORE, 1).address);
    let dialer = cluster.create_dialer("client");

    let result = dialer.connect(STORE, REQUESTS).await;
    assert!(matches!(result, Err(ConnectError::OtherCluster)), "{result:?}");

    let _server = cluster.start_server(STORE, 1);
    connect_with_retries(&dialer, STORE).await;
}

#[tokio::test]
async fn withdrawal_keeps_the_entry_of_a_later_execution() {
    let cluster = Cluster::create();
    let old_publication = cluster.listen(STORE);
    let (listener, _publication) = cluster.listen(STORE);
    drop(old_publication);
    let dialer = cluster.create_dialer("client");
    assert_eq!(dialer.discover_stores().await.unwrap(), [STORE]);
    assert_eq!(dialer.get_address(STORE), Some(listener.local_address()));
}

#[test]
fn pending_repair_does_not_restore_a_withdrawn_entry() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let cluster = Cluster::create();
        let publication = cluster.listen(STORE);
        // The repair is queued behind this task.
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        // The timer of the repair, which lasts 1 s, fires before the last of these.
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }

        drop(publication);
        drop(sender);
        tokio::task::spawn_blocking(|| ()).await.unwrap();

        let dialer = cluster.create_dialer("client");
        let directory = dialer.cluster().get_rendezvous_directory().unwrap();
        assert!(!directory.join(STORE.to_string()).exists());
    });
}

#[tokio::test]
async fn seed_tells_the_new_address_of_a_restarted_server() {
    let cluster = Cluster::create();
    let seed = cluster.start_server(OTHER_STORE, 1);
    cluster.use_only_seeds(&[seed.address]);
    let dialer = cluster.create_dialer("client");

    for _ in 0..2 {
        let server = cluster.start_server(STORE, 1);
        connect_with_retries(&dialer, STORE).await;
        assert_eq!(dialer.get_address(STORE), Some(server.address));
        server.stop().await;
    }
}

#[tokio::test]
async fn slow_seeds_get_few_connections() {
    let cluster = Cluster::create();
    let seeds = [(); 30].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.use_only_seeds(&seeds.each_ref().map(|seed| seed.local_addr().unwrap()));
    let dialer = cluster.create_dialer("client");
    tokio::time::timeout(Duration::from_secs(2), dialer.discover_stores()).await.unwrap_err();
    seeds.iter().for_each(|seed| seed.set_nonblocking(true).unwrap());
    let connection_count = seeds.iter().filter(|seed| seed.accept().is_ok()).count();
    assert!(connection_count <= 5, "{connection_count}");
}

#[tokio::test]
async fn one_seed_of_another_cluster_is_ignored() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let seeds = [other_cluster.start_server(OTHER_STORE, 1), cluster.start_server(STORE, 1)];
    cluster.use_only_seeds(&seeds.each_ref().map(|seed| seed.address));
    assert_eq!(cluster.create_dialer("client").discover_stores().await.unwrap(), [STORE]);
}

#[tokio::test]
async fn authority_of_another_cluster_is_an_authentication_error() {
    let (cluster, other_cluster) = (Cluster::create(), Cluster::create());
    let server = cluster.start_server(STORE, 1);
    for file_name in ["authority.pem", "client.pem"] {
        fs::copy(other_cluster.get_path(file_name), cluster.get_path(file_name)).unwrap();
    }
    let through_directory = cluster.create_dialer("client");
    cluster.use_only_seeds(&[server.address]);
    for dialer in [through_directory, cluster.create_dialer("client")] {
        let result = dialer.discover_stores().await;
        assert!(matches!(result, Err(ConnectError::Authentication(_))), "{result:?}");
    }
}

#[tokio::test]
async fn seeds_are_used_while_a_read_of_the_rendezvous_directory_blocks() {
    let cluster = Cluster::create();
    let server = cluster.start_server(STORE, 1);
    cluster.use_only_seeds(&[server.address]);
    let directory = cluster.get_path("blocked");
    cluster
        .edit_file("client.toml", |text| format!("rendezvous_directory = {directory:?}\n{text}"));
    // The open of a FIFO without a writer blocks, like one on a file system that hangs.
    fs::create_dir(&directory).unwrap();
    let status = Command::new("mkfifo").arg(directory.join(STORE.to_string())).status();
    assert!(status.unwrap().success());
    let dialer = cluster.create_dialer("client");
    assert_eq!(await_bounded(dialer.discover_stores()).await.unwrap(), [STORE]);
}

#[tokio::test]
async fn removed_server_leaves_the_directory_and_the_books_of_clients() {
    let cluster = Cluster::create();
    let (listener, mut publication) = cluster.listen(OTHER_STORE);
    leave_stale_entry(&cluster, listener.local_address());
    let dialer = cluster.create_dialer("client");
    assert_eq!(dialer.discover_stores().await.unwrap(), [STORE, OTHER_STORE]);
    drop(listener);

    publication.set_contacts(&[STORE, OTHER_STORE].map(|own| (own, Default::default())).into());
    publication.set_contacts(&[(OTHER_STORE, Default::default())].into());

    await_bounded(async {
        while dialer.list_known_stores() != [OTHER_STORE] {
            dialer.connect(STORE, REQUESTS).await.unwrap_err();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert!(!cluster.get_path(&format!("rendezvous/{STORE}")).exists());
}

#[tokio::test]
async fn client_drops_a_failed_server_only_if_a_complete_list_lacks_it() {
    let cluster = Cluster::create();
    let (seed, mut publication) = cluster.listen(OTHER_STORE);
    cluster.use_only_seeds(&[seed.local_address()]);
    // The seed answers that it is another store.
    let contact = ServerContact { address: Some(seed.local_address()), is_silent: false };
    publication.set_contacts(&[(STORE, contact)].into());
    tokio::spawn(async move {
        loop {
            let _ = seed.accept().await.handshake().await;
        }
    });
    let dialer = cluster.create_dialer("client");
    connect_until(&dialer, |error| matches!(error, ConnectError::OtherStore(_))).await;

    publication.set_contacts(&Default::default());
    // Each pause exceeds the least time between two resolutions.
    for _ in 0..2 {
        tokio::time::sleep(Duration::from_millis(60)).await;
        assert_eq!(dialer.discover_stores().await.unwrap(), [STORE, OTHER_STORE]);
    }
    publication.set_has_leader(true);
    connect_until(&dialer, |error| matches!(error, ConnectError::UnknownAddress(_))).await;
}

/// Dials `STORE` until that fails with an error for which `is_expected` holds.
async fn connect_until(dialer: &Dialer, is_expected: impl Fn(ConnectError) -> bool) {
    await_bounded(async {
        while !is_expected(dialer.connect(STORE, REQUESTS).await.unwrap_err()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}
