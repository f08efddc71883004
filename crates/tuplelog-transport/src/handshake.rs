//! The first frame in each direction. TLS has already shown that both ends belong to one cluster.

use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::{AgentId, StoreId};
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, WIRE_VERSION};

use crate::connection::Connection;
use crate::error::{ConnectError, ConnectionError};
use crate::versions::{Introduction, Versions};

/// The ALPN name with which both ends show that they exchange an [`Introduction`]. Release 0.8.0 ignores it, but
/// would refuse any change of the first frame.
pub(crate) const INTRODUCTION_PROTOCOL: &[u8] = b"tuplelog/12";

/// A node that accepts connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeId {
    /// A server.
    Store(StoreId),
    /// An agent.
    Agent(AgentId),
}

impl NodeId {
    /// No agent has this id. The token in the first request identifies the server.
    pub(crate) const LAUNCH_SERVER: Self = Self::Agent(AgentId(0));

    /// Returns the error of a dialer that reached this node instead of the one that it requested.
    pub(crate) fn describe_mismatch(self) -> ConnectError {
        match self {
            Self::Store(store) => ConnectError::OtherStore(store),
            Self::Agent(agent) => ConnectError::OtherAgent(agent),
        }
    }
}

impl From<StoreId> for NodeId {
    fn from(store: StoreId) -> Self {
        Self::Store(store)
    }
}

impl From<AgentId> for NodeId {
    fn from(agent: AgentId) -> Self {
        Self::Agent(agent)
    }
}

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// `ClientMessage`s to the listener, and `ServerMessage`s back.
    Requests(Channel),
    /// Replication traffic. Only [`Role::Server`] may open such a connection.
    Replication {
        /// The store that opens the connection.
        from: StoreId,
        /// Tells apart the connections between two servers. This crate does not interpret it.
        lane: u32,
    },
    /// Checkpoints to or from an agent.
    PeerCheckpoints,
    /// Requests to the launch server of a gang. They run commands, so no restricted role may send them.
    Launch,
}

/// The first frame of the dialer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Hello {
    /// Opens a connection, provided that the listener is `node`.
    Open { node: NodeId, purpose: Purpose },
    /// Asks for the address book of the listener. A server also announces its own address.
    Discover { announcement: Option<(StoreId, SocketAddr)> },
}

impl Hello {
    pub fn is_allowed_for(&self, role: Role) -> bool {
        match self {
            Self::Open { purpose: Purpose::Requests(_), .. }
            | Self::Open { node: NodeId::Agent(_), purpose: Purpose::PeerCheckpoints }
            | Self::Discover { announcement: None } => true,
            Self::Open { node: NodeId::Agent(_), purpose: Purpose::Launch } => {
                !role.is_restricted()
            }
            Self::Open { purpose: Purpose::Replication { .. }, .. }
            | Self::Discover { announcement: Some(_) } => role == Role::Server,
            Self::Open {
                node: NodeId::Store(_),
                purpose: Purpose::PeerCheckpoints | Purpose::Launch,
            } => false,
        }
    }
}

/// The address book of a server.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddressList {
    pub addresses: Vec<(StoreId, SocketAddr)>,
    /// Whether the server has it from the control leader.
    pub is_complete: bool,
}

/// The first frame of the listener.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum HelloReply {
    /// The connection is open, or the question answered. The list is empty for `Open`.
    Accepted(AddressList),
    /// The listener is this node, not the requested one.
    OtherNode(NodeId),
    /// The role of the dialer does not allow its `Hello`.
    Forbidden(Role),
    /// The envelope of this reply has the version of the listener.
    OtherWireVersion,
    /// The listener keeps its remaining descriptors for other uses.
    TooManyConnections { descriptor_limit: usize },
}

/// The one encoding that every wire version shares.
#[derive(Serialize, Deserialize)]
struct Envelope {
    wire_version: u32,
    body: Payload,
}

/// The TLS handshake must be complete.
pub(crate) fn queue_message(
    connection: &mut Connection,
    versions: &Versions,
    message: &impl Serialize,
) -> Result<(), ConnectionError> {
    let (wire_version, body) = match connection.has_application_protocol() {
        true => (WIRE_VERSION, codec::encode(&(versions.build_introduction(), message))),
        false => (OLDEST_WIRE_VERSION, codec::encode(message)),
    };
    connection.queue(&Envelope { wire_version, body: Payload(body) })
}

/// Queues the reply that makes any release report the mismatch.
pub(crate) fn queue_version_refusal(
    connection: &mut Connection,
    versions: &Versions,
) -> Result<(), ConnectionError> {
    let body = codec::encode(&(versions.build_introduction(), HelloReply::OtherWireVersion));
    connection.queue(&Envelope { wire_version: WIRE_VERSION, body: Payload(body) })
}

/// Also sets the release of `connection`.
pub(crate) async fn receive_message<T: DeserializeOwned>(
    connection: &mut Connection,
    versions: &Versions,
) -> Result<T, ConnectError> {
    let frame = connection.receive().await?;
    let Envelope { wire_version, body: Payload(body) } =
        codec::decode(&frame).map_err(ConnectionError::from)?;
    let (introduction, body) = match wire_version {
        ..OLDEST_WIRE_VERSION => {
            return Err(ConnectError::WireVersion { peer_version: wire_version });
        }
        OLDEST_WIRE_VERSION => (Introduction::get_oldest(), body),
        _ => codec::decode_prefix(&body).map_err(ConnectionError::from)?,
    };
    connection.peer_release = Some(versions.admit_peer(connection.read_peer_role(), introduction)?);
    Ok(codec::decode(&body).map_err(ConnectionError::from)?)
}

#[cfg(test)]
mod tests {
    use tuplelog_wire_fixture::assert_compatible;

    use super::*;

    #[test]
    fn hellos_are_compatible() {
        assert_compatible::<Introduction>("introduction");
        assert_compatible::<Hello>("hello");
        assert_compatible::<HelloReply>("hello-reply");
    }
}
