//! etcd: one Raft group of three members.
//!
//! A put is `Put`, and a take is a `DeleteRange` that returns the previous value. Clients call the
//! leader over gRPC, which spares them a forwarding hop.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use prost::Message;
use tokio::net::TcpStream;
use tuplelog_bench::Report;

use crate::Options;
use crate::load::{Client, run_load};
use crate::servers::{Servers, allocate_addresses};

const MEMBER_COUNT: usize = 3;
/// A compression flag and a length precede each gRPC message.
const MESSAGE_HEADER_BYTES: usize = 5;
/// Larger than any message, so that flow control adds no round trip.
const WINDOW_BYTES: u32 = 16 << 20;
/// etcd refuses a request with this message, before proposing it, when its apply loop lags.
const OVERLOAD_MESSAGE: &str = "etcdserver: too many requests";
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(20);
const SETTINGS: [&str; 4] = [
    "--max-request-bytes=8388608",
    "--quota-backend-bytes=68719476736",
    // An election under overload would fail calls.
    "--election-timeout=5000",
    "--log-level=error",
];

/// Starts the members, runs the load, and removes them.
pub async fn run_etcd(options: &Options) -> Result<Report> {
    let addresses = allocate_addresses(2 * MEMBER_COUNT)?;
    let (client_addresses, peer_addresses) = addresses.split_at(MEMBER_COUNT);
    let members = peer_addresses.iter().enumerate().map(|(i, peer)| format!("m{i}=http://{peer}"));
    let members = members.collect::<Vec<_>>().join(",");
    let mut servers = Servers::new(&options.data_dir)?;
    for (index, (client, peer)) in client_addresses.iter().zip(peer_addresses).enumerate() {
        servers.spawn_server(Command::new("etcd").args(SETTINGS).args([
            format!("--name=m{index}"),
            format!("--initial-cluster={members}"),
            format!("--listen-client-urls=http://{client}"),
            format!("--advertise-client-urls=http://{client}"),
            format!("--listen-peer-urls=http://{peer}"),
            format!("--initial-advertise-peer-urls=http://{peer}"),
        ]))?;
    }
    let leader = servers.wait_until_ready(async || find_leader(client_addresses).await).await?;
    run_load::<Connection>(options, &[leader]).await
}

async fn find_leader(addresses: &[SocketAddr]) -> Result<SocketAddr> {
    let mut leader = None;
    for &address in addresses {
        let mut connection = Connection::connect(address).await?;
        let status: StatusResponse = connection.call_method("Maintenance/Status", ()).await?;
        if status.header.is_some_and(|header| header.member_id == status.leader) {
            leader = Some(address);
        }
    }
    leader.context("no member leads")
}

// The fields of etcd's messages that the benchmark uses.

#[derive(Message)]
struct StatusResponse {
    #[prost(message, optional, tag = "1")]
    header: Option<ResponseHeader>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct DeleteRangeRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bool, tag = "3")]
    prev_kv: bool,
}

#[derive(Message)]
struct DeleteRangeResponse {
    #[prost(message, repeated, tag = "3")]
    prev_kvs: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
}

struct Connection(SendRequest<Bytes>);

impl Connection {
    /// Makes a unary gRPC call, and repeats it while the server is overloaded.
    async fn call_method<T: Message + Default>(
        &mut self,
        method: &str,
        request: impl Message,
    ) -> Result<T> {
        let mut body = BytesMut::with_capacity(MESSAGE_HEADER_BYTES + request.encoded_len());
        body.put_u8(0);
        body.put_u32(request.encoded_len() as u32);
        request.encode(&mut body)?;
        let body = body.freeze();
        loop {
            match self.exchange_messages(method, body.clone()).await? {
                Some(response) => return Ok(T::decode(response)?),
                None => tokio::time::sleep(OVERLOAD_BACKOFF).await,
            }
        }
    }

    /// Returns the response message, or `None` if the server is overloaded.
    async fn exchange_messages(&mut self, method: &str, body: Bytes) -> Result<Option<Bytes>> {
        let head = http::Request::post(format!("http://etcd/etcdserverpb.{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())?;
        let (response, mut stream) = self.0.clone().ready().await?.send_request(head, false)?;
        stream.send_data(body, true)?;

        let (head, mut stream) = response.await?.into_parts();
        let mut body = BytesMut::new();
        while let Some(data) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(data.len())?;
            body.extend_from_slice(&data);
        }
        // A failed call has its status in the headers.
        let status = stream.trailers().await?.unwrap_or(head.headers);
        if status.get("grpc-message").is_some_and(|message| message == OVERLOAD_MESSAGE) {
            return Ok(None);
        }
        if status.get("grpc-status").is_none_or(|code| code != "0") {
            bail!("{method} failed: {:?}", status.get("grpc-message"));
        }
        ensure!(body.len() >= MESSAGE_HEADER_BYTES, "{method} returned no message");
        Ok(Some(body.freeze().slice(MESSAGE_HEADER_BYTES..)))
    }
}

impl Client for Connection {
    async fn connect(address: SocketAddr) -> Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(stream)
            .await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    async fn put_value(&mut self, key: &str, value: Bytes) -> Result<()> {
        self.call_method("KV/Put", PutRequest { key: key.to_owned(), value }).await
    }

    async fn take_value(&mut self, key: &str) -> Result<Option<Bytes>> {
        let request = DeleteRangeRequest { key: key.to_owned(), prev_kv: true };
        let mut response: DeleteRangeResponse = self.call_method("KV/DeleteRange", request).await?;
        Ok(response.prev_kvs.pop().map(|pair| pair.value))
    }
}
