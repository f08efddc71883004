//! Accepting connections.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::FutureExt;
use rustls::server::UnbufferedServerConnection;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tuplelog_protocol::message::{Channel, Role};
use tuplelog_protocol::timing::{NETWORK, POLLING};

use crate::connection::Connection;
use crate::descriptors::{DescriptorShortage, SocketUse, check_descriptor, reserve_descriptors};
use crate::dialer::{Dialer, describe_forbidden};
use crate::error::{ConnectError, ConnectionError};
use crate::handshake::{self, AddressList, Hello, HelloReply, NodeId, Purpose};
use crate::socket;
use crate::tls::Tls;

/// Bounds the memory and descriptors of unauthenticated peers. Others wait in the backlog.
const MAX_HANDSHAKE_COUNT: usize = 2048;

/// The listening socket of a server or an agent.
#[derive(Debug)]
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    dialer: Dialer,
    node: NodeId,
    handshake_permits: Arc<Semaphore>,
    /// Each notification ends the oldest handshake that has reached `NETWORK.handshake_eviction_age`.
    eviction: Arc<Notify>,
    /// The number of connections that were refused for lack of descriptors.
    refusal_count: Arc<AtomicU64>,
}

impl Listener {
    /// Listens on `address`, whose port may be 0, as `node`. The listener uses the credential of
    /// `dialer` and shares its address book. Must be called within a tokio runtime.
    pub fn bind(dialer: &Dialer, node: impl Into<NodeId>, address: SocketAddr) -> io::Result<Self> {
        Self::from_socket(dialer, node.into(), socket::listen(address)?)
    }

    /// Like [`Self::bind`], for the launch server of a gang.
    pub fn adopt_launch_socket(dialer: &Dialer, socket: std::net::TcpListener) -> io::Result<Self> {
        Self::from_socket(dialer, NodeId::LAUNCH_SERVER, TcpListener::from_std(socket)?)
    }

    fn from_socket(dialer: &Dialer, node: NodeId, socket: TcpListener) -> io::Result<Self> {
        // Unauthenticated peers leave most descriptors to the others.
        let permit_count = MAX_HANDSHAKE_COUNT.min(reserve_descriptors() / 4);
        Ok(Self {
            refusal_count: Arc::default(),
            local_address: socket.local_addr()?,
            socket,
            dialer: dialer.clone(),
            node,
            handshake_permits: Arc::new(Semaphore::new(permit_count)),
            eviction: Arc::default(),
        })
    }

    /// The bound address, with the port that was chosen.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the counter of the connections that were refused at the descriptor limit.
    pub fn get_refusal_counter(&self) -> Arc<AtomicU64> {
        Arc::clone(&self.refusal_count)
    }

    /// Waits for a TCP connection. Errors are logged and retried. Cancel-safe.
    pub async fn accept(&self) -> Incoming {
        let _permit = self.acquire_permit().await;
        loop {
            if self.has_free_descriptor() {
                let result = self.socket.accept().await;
                match result.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                    Ok((socket, peer_address)) => {
                        let (dialer, node) = (self.dialer.clone(), self.node);
                        let refusal_count = Arc::clone(&self.refusal_count);
                        return Incoming {
                            socket,
                            peer_address,
                            dialer,
                            node,
                            refusal_count,
                            eviction: Arc::clone(&self.eviction),
                            _permit,
                        };
                    }
                    Err(cause) => tracing::warn!(%cause, "cannot accept a connection"),
                }
            }
            tokio::time::sleep(POLLING.min_backoff).await;
        }
    }

    async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        if let Ok(permit) = self.handshake_permits.clone().try_acquire_owned() {
            return permit;
        }
        self.eviction.notify_one();
        let permit = self.handshake_permits.clone().acquire_owned().await;
        // Withdraws the notification, if a handshake has ended by itself.
        self.eviction.notified().now_or_never();
        permit.expect("the semaphore is never closed")
    }

    /// A duplicate gets the number that the next connection would. If that is too high, handshakes
    /// hold the descriptors and will end soon, and the backlog keeps the waiting peers.
    fn has_free_descriptor(&self) -> bool {
        let duplicate = self.socket.as_fd().try_clone_to_owned();
        duplicate.is_ok_and(|own| check_descriptor(&own, SocketUse::Handshake).is_ok())
    }
}

/// A connection whose peer is not authenticated yet. It belongs to no runtime, so the accept loop
/// can send it to the thread that will serve it.
#[derive(Debug)]
pub struct Incoming {
    socket: std::net::TcpStream,
    peer_address: SocketAddr,
    dialer: Dialer,
    node: NodeId,
    refusal_count: Arc<AtomicU64>,
    eviction: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

/// A connection whose peer is authenticated and may use it for `purpose`.
#[derive(Debug)]
pub struct Accepted {
    /// The connection, registered with the runtime that ran the handshake.
    pub connection: Connection,
    /// The role in the certificate of the peer.
    pub role: Role,
    /// What the peer declared.
    pub purpose: Purpose,
}

impl Incoming {
    /// The address that the peer connects from.
    pub fn peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// Runs the handshake, with a timeout. Returns `None` if the peer only exchanged addresses.
    pub async fn handshake(self) -> Result<Option<Accepted>, ConnectError> {
        let config = self.dialer.cluster().credentials.server_config.clone();
        let tls = UnbufferedServerConnection::new(config).map_err(ConnectionError::from)?;
        let mut connection = Connection::new(TcpStream::from_std(self.socket)?, Tls::Server(tls));
        // Boxed so that the task that serves the connection does not keep memory for the handshake.
        let answer =
            Box::pin(answer_hello(&mut connection, &self.dialer, self.node, &self.refusal_count));
        let wait_for_eviction = Box::pin(async {
            tokio::time::sleep(NETWORK.handshake_eviction_age).await;
            self.eviction.notified().await;
        });
        let peer = tokio::select! {
            biased;
            peer = tokio::time::timeout(NETWORK.listener_handshake_timeout, answer) => peer??,
            () = wait_for_eviction => {
                return Err(io::Error::other("a newer connection evicted the handshake").into());
            }
        };
        match peer {
            Some((_, Purpose::Requests(Channel::Bulk))) => {
                socket::limit_upload_buffer(connection.socket())?
            }
            Some((_, Purpose::Replication { .. })) => {
                socket::shorten_user_timeout(connection.socket())?
            }
            _ => {}
        }
        Ok(peer.map(|(role, purpose)| Accepted { connection, role, purpose }))
    }
}

async fn answer_hello(
    connection: &mut Connection,
    dialer: &Dialer,
    own_node: NodeId,
    refusal_count: &AtomicU64,
) -> Result<Option<(Role, Purpose)>, ConnectError> {
    let versions = dialer.versions();
    let (mut reply, mut result) = match handshake::receive_message(connection, versions).await {
        Ok(hello) => {
            let role = connection.read_peer_role().ok_or_else(|| {
                ConnectError::Authentication("the certificate of the peer names no role".into())
            })?;
            decide_reply(&hello, role, dialer, own_node)
        }
        Err(error @ ConnectError::WireVersion { .. }) => {
            handshake::queue_version_refusal(connection, versions)?;
            connection.flush().await?;
            return Err(error);
        }
        Err(error) => return Err(error),
    };
    if let Ok(Some((role, _))) = result
        && let Err(shortage) = check_descriptor(connection.socket(), SocketUse::Connection(role))
    {
        let refusal_count = refusal_count.fetch_add(1, Ordering::Relaxed) + 1;
        if refusal_count.is_power_of_two() {
            tracing::warn!(refusal_count, "refusing connections: {shortage}");
        }
        let DescriptorShortage { descriptor_limit } = shortage;
        reply = HelloReply::TooManyConnections { descriptor_limit };
        result = Err(ConnectError::TooManyConnections { descriptor_limit });
    }
    handshake::queue_message(connection, versions, &reply)?;
    connection.flush().await?;
    result
}

fn decide_reply(
    hello: &Hello,
    role: Role,
    dialer: &Dialer,
    own_node: NodeId,
) -> (HelloReply, Result<Option<(Role, Purpose)>, ConnectError>) {
    match *hello {
        _ if !hello.is_allowed_for(role) => {
            (HelloReply::Forbidden(role), Err(describe_forbidden(role)))
        }
        Hello::Open { node, .. } if node != own_node => {
            (HelloReply::OtherNode(own_node), Err(own_node.describe_mismatch()))
        }
        Hello::Open { purpose, .. } => {
            (HelloReply::Accepted(AddressList::default()), Ok(Some((role, purpose))))
        }
        Hello::Discover { announcement } => {
            if let Some((store, address)) = announcement {
                dialer.book().set_address(store, address);
            }
            let (addresses, is_complete) =
                (dialer.book().list_addresses(), dialer.book().has_leader());
            (HelloReply::Accepted(AddressList { addresses, is_complete }), Ok(None))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tuplelog_protocol::cluster::ClusterSettings;
    use tuplelog_protocol::ids::StoreId;

    use super::*;
    use crate::{ClusterFile, create_cluster_files};

    #[tokio::test]
    async fn stalled_handshake_is_evicted_when_no_permit_is_free() {
        let directory = tempfile::tempdir().unwrap();
        let paths = create_cluster_files(directory.path(), ClusterSettings::new(1), &[]).unwrap();
        let dialer = Dialer::new(ClusterFile::load(paths.server_file).unwrap(), None);
        let mut listener = Listener::bind(&dialer, StoreId(1), ([127, 0, 0, 1], 0).into()).unwrap();
        listener.handshake_permits = Arc::new(Semaphore::new(1));
        let connect = || std::net::TcpStream::connect(listener.local_address()).unwrap();
        // Nothing, and the first byte of a TLS record.
        for prefix in [&[][..], &[0x16]] {
            let mut peers = [connect(), connect()];
            peers[0].write_all(prefix).unwrap();
            let stalled = listener.accept().await;

            let (result, _next) = tokio::join!(stalled.handshake(), listener.accept());

            let error = result.unwrap_err();
            assert!(error.to_string().contains("evicted"), "{error}");
        }
    }
}
