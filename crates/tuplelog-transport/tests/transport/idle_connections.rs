use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, Request, RequestId, ServerMessage, ServerRequest,
};
use tuplelog_router::{Endpoint, Transmit};
use tuplelog_transport::{DescriptorTimer, Driver, IdleConfig};

use crate::support::{Cluster, await_bounded};

const BLOCKED_STORE: StoreId = StoreId(1);

#[derive(Default)]
struct Client {
    transmits: Vec<Transmit>,
    unanswered_stores: BTreeSet<StoreId>,
    connected_stores: BTreeSet<StoreId>,
    expected_store: Option<StoreId>,
    has_servers: bool,
    timeout: Option<Instant>,
}

impl Endpoint for Client {
    fn handle_servers(&mut self, _: Instant, _: Vec<StoreId>) {
        self.has_servers = true;
    }

    fn handle_message(&mut self, _: Instant, from: StoreId, _: ServerMessage) {
        self.unanswered_stores.remove(&from);
    }

    fn handle_disconnect(&mut self, _: Instant, store: StoreId, _: Channel) {
        panic!("the connection to {store} failed");
    }

    fn release_connection(&mut self, store: StoreId, _: Channel) -> bool {
        !self.unanswered_stores.contains(&store) && self.connected_stores.remove(&store)
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.timeout.take_if(|timeout| *timeout <= now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.timeout
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop()
    }

    fn poll_expected_connection(&mut self) -> Option<(StoreId, Channel)> {
        Some((self.expected_store.take()?, Channel::Interactive))
    }
}

fn send_request(client: &mut Client, store: StoreId, body: ClientMessageBody) {
    let message = Arc::new(ClientMessage { id: RequestId(1), body });
    client.transmits.push(Transmit { store, channel: Channel::Interactive, message });
    client.unanswered_stores.insert(store);
    client.connected_stores.insert(store);
}

async fn complete_request(driver: &mut Driver<Client>, store: StoreId) {
    send_request(driver.endpoint_mut(), store, ClientMessageBody::Server(ServerRequest::GetUptime));
    await_bounded(poll_fn(|context| {
        driver.poll(context).unwrap();
        let is_unanswered = driver.endpoint().unanswered_stores.contains(&store);
        if is_unanswered { Poll::Pending } else { Poll::Ready(()) }
    }))
    .await;
}

#[tokio::test]
async fn expected_connection_opens_without_a_message() {
    let cluster = Cluster::create();
    let (listener, _publication) = cluster.listen(StoreId(1));
    let client = Client { expected_store: Some(StoreId(1)), ..Client::default() };
    let mut driver = Driver::new(cluster.create_dialer("client"), client);
    let drive = poll_fn(|context| {
        driver.poll(context).unwrap();
        Poll::<()>::Pending
    });
    let accept = async { listener.accept().await.handshake().await.unwrap() };

    tokio::select! {
        () = drive => unreachable!(),
        accepted = await_bounded(accept) => assert!(accepted.is_some()),
    }
}

#[tokio::test]
async fn timeout_with_a_descriptor_timer_parks_the_thread_once() {
    let cluster = Cluster::create();
    let (_listener, _publication) = cluster.listen(StoreId(1));
    let mut driver = Driver::new(cluster.create_dialer("client"), Client::default());
    driver.descriptor_timer = Some(DescriptorTimer::new().unwrap());
    let metrics = tokio::runtime::Handle::current().metrics();
    let mut park_counts = Vec::new();

    let expire_timeouts = async {
        for _ in 0..4 {
            let earlier_count = metrics.worker_park_count(0);
            driver.endpoint_mut().timeout = Some(Instant::now() + Duration::from_millis(150));
            poll_fn(|context| {
                driver.poll(context).unwrap();
                if driver.endpoint().timeout.is_some() { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            park_counts.push(metrics.worker_park_count(0) - earlier_count);
        }
    };
    await_bounded(expire_timeouts).await;

    // The discovery of the server wakes the thread too, and so does the timer of `await_bounded`.
    assert!(park_counts.iter().filter(|&&count| count <= 1).count() >= 2, "{park_counts:?}");
}

#[tokio::test]
async fn inherited_addresses_are_used_before_a_seed_answers() {
    let cluster = Cluster::create();
    let silent_seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_seed.local_addr().unwrap();
    cluster.use_only_seeds(&[address]);
    let dialer = cluster.create_dialer("client");
    let prefix = dialer.export_addresses().unwrap();
    dialer.import_addresses(&format!("{prefix} {}={address}", StoreId(1)));
    let mut driver = Driver::new(dialer, Client::default());

    poll_fn(|context| Poll::Ready(driver.poll(context))).await.unwrap();

    assert!(driver.endpoint().has_servers);
}

#[tokio::test]
async fn idle_connections_close_except_the_latest_and_those_with_a_request() {
    let cluster = Cluster::create();
    let _servers = Vec::from_iter((1..=6).map(|id| cluster.start_server(StoreId(id), 1)));
    let mut driver = Driver::new(cluster.create_dialer("client"), Client::default());
    driver.idle_config = IdleConfig { timeout: Duration::ZERO, min_connection_count: 2 };
    complete_request(&mut driver, BLOCKED_STORE).await;
    let blocked_request = ClientMessageBody::Shard(ShardId::tuple(0), Request::ListReleases);
    send_request(driver.endpoint_mut(), BLOCKED_STORE, blocked_request);

    for id in [2, 3, 4, 5, 6, 2] {
        complete_request(&mut driver, StoreId(id)).await;
    }

    assert_eq!(driver.endpoint().connected_stores, [BLOCKED_STORE, StoreId(2), StoreId(6)].into());
}
