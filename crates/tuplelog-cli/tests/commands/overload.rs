//! An overloaded server gets no further traffic because it is overloaded.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, UdpSocket};

use tuplelog_local::LocalOptions;
use tuplelog_protocol::codec;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::{
    ClientMessage, ClientMessageBody, ForwardableRequest, ForwardedRequest, RequestId,
    ServerMessage, ServerRequest,
};
use tuplelog_transport::Connection;

use crate::backlog::{create_item, wait_for_status};
use crate::limits::{connect, run_raw_client};
use crate::network::run_in_private_network;
use crate::support::TestCluster;

/// Returns the local addresses of the established connections to `ip`.
fn list_connections(ip: Ipv4Addr) -> BTreeSet<String> {
    let remote_prefix = format!("{:08X}:", u32::from_le_bytes(ip.octets()));
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let rows = rows.filter(|fields| fields[2].starts_with(&remote_prefix) && fields[3] == "01");
    rows.map(|fields| fields[1].to_owned()).collect()
}

#[test]
fn upload_behind_a_long_queue_keeps_its_connection() {
    run_in_private_network(|network| {
        let options = LocalOptions { server_count: 1, ..Default::default() };
        let cluster = TestCluster::start_with(options);
        let (ip, mut producer) = (cluster.0.nodes()[0].ip, cluster.open_process("producer"));
        producer.put(create_item(0, 100_000)).unwrap();
        let connections = list_connections(ip);
        network.limit_rate(ip, "8mbit");
        // These take 2 s. Each socket can queue only its send buffer.
        for _ in 0..32 {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
            socket.send_to(&[0; 62_500], (ip, 9)).unwrap();
        }
        producer.put(create_item(1, 4_000_000)).unwrap();
        let closed = Vec::from_iter(connections.difference(&list_connections(ip)).cloned());
        assert_eq!(closed, [""; 0]);
    });
}

/// Returns whether `store` has announced the end of a leadership before the next reply, or before any if
/// `stops_at_reply` is false.
async fn receive_resignation(
    connection: &mut Connection,
    store: StoreId,
    stops_at_reply: bool,
) -> bool {
    loop {
        match codec::decode(&connection.receive().await.unwrap()).unwrap() {
            ServerMessage::LeadersChanged(routes)
                if routes.iter().any(|route| route.leader != Some(store)) =>
            {
                return true;
            }
            ServerMessage::Reply { .. } if stops_at_reply => return false,
            _ => {}
        }
    }
}

#[test]
fn former_leader_informs_only_the_connections_with_an_unanswered_request() {
    let cluster = TestCluster::start_with(LocalOptions { server_count: 4, ..Default::default() });
    let name = wait_for_status(&cluster, "the first server leads", |status| {
        status.healthy && status.servers[0].leader_count > 0
    })
    .servers[0]
        .name
        .clone();
    run_raw_client(&cluster, async |dialer, store| {
        let queue_request = |connection: &mut Connection, body| {
            connection.queue(&ClientMessage { id: RequestId(1), body }).unwrap()
        };
        let ping = ClientMessageBody::Server(ServerRequest::GetUptime);
        let (mut idle, mut waiting) =
            (connect(&dialer, store).await, connect(&dialer, store).await);
        let request =
            ForwardableRequest::Gather { process: Default::default(), start: Default::default() };
        let unanswerable =
            ForwardedRequest { leader: StoreId(0), shard: ShardId::tuple(0), request };
        queue_request(&mut waiting, ClientMessageBody::Forward(unanswerable));
        for connection in [&mut idle, &mut waiting] {
            queue_request(connection, ping.clone());
            receive_resignation(connection, store, true).await;
        }
        cluster.get_json(&format!("node drain {name}"));
        receive_resignation(&mut waiting, store, false).await;
        // The ping is itself an unanswered request, so it has to follow the last resignation.
        wait_for_status(&cluster, "the server leads no shard", |status| {
            status.servers[0].leader_count == 0
        });
        queue_request(&mut idle, ping);
        assert!(!receive_resignation(&mut idle, store, true).await);
    });
}
