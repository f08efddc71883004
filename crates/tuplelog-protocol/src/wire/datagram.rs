//! The messages with which a connection controls its datagram path. They travel inside TLS.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::message::RequestId;

/// Tells the receiver of a datagram which of its paths has the key. It is not secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathId(pub u64);

/// Counts the datagrams that were sealed with one key. It is their nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketNumber(pub u64);

/// What a reply in a datagram reveals about the network path to its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathSample {
    /// The latency of the call without its time on the server.
    pub network_delay: Duration,
    /// The calls per second that the tuple shards of the server get from all clients.
    pub call_rate: u32,
}

/// A message from the client's end of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathRequest {
    /// Asks for an offer, which replaces any earlier one. A server without datagrams ignores it.
    Open(PathId),
    /// The request in this datagram is overdue. If the server is working on it, it will reply on the
    /// connection. Otherwise it answers [`PathNotice::NotPending`].
    Recover(PacketNumber, RequestId),
}

/// A message from the server's end of a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathNotice {
    /// The answer to [`PathRequest::Open`].
    Offer(PathOffer),
    /// The request never arrived, or its reply was already sent.
    NotPending(RequestId),
    /// The server reads neither the connection nor its path until it has capacity for the next request.
    /// It is repeated every `NETWORK.back_pressure_interval`, to a client with wire version 13.
    BackPressure,
}

/// The parameters of a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathOffer {
    /// The UDP port of the server, at the IP address of the connection.
    pub port: u16,
    /// The id in datagrams to the server.
    pub path_id: PathId,
    /// The limit on the UDP payload, in both directions.
    pub max_datagram_bytes: usize,
    /// Random, and never offered again.
    pub keys: PathKeys,
}

/// The AES-128-GCM keys of a path.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathKeys {
    /// Seals what the client sends.
    pub client_key: [u8; 16],
    /// Seals what the server sends.
    pub server_key: [u8; 16],
}

impl fmt::Debug for PathKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PathKeys").finish_non_exhaustive()
    }
}
