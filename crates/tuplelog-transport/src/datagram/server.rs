//! The datagram paths of the connections that one server thread owns.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Instant;

use rustc_hash::FxHashMap;
use socket2::SockRef;
use tuplelog_collections::prefetch_value;
use tuplelog_datagram::{ServerInput, ServerPath, read_path_id};
use tuplelog_protocol::datagram::{PathId, PathKeys, PathNotice, PathOffer, PathRequest};
use tuplelog_protocol::message::{ClientMessage, RequestId, ServerMessage};

use super::receive::ReceivedDatagram;
use super::socket::{DatagramSocket, MAX_BATCH_LENGTH, get_buffer_bytes, get_connection_ips};
use crate::connection::Connection;
use crate::driver::ReadyList;

/// An authentic request that arrived in a datagram.
#[derive(Debug)]
pub struct DatagramRequest {
    /// The path of the connection on whose behalf it is handled.
    pub path_id: PathId,
    /// The request.
    pub message: ClientMessage,
    /// The length of the datagram.
    pub datagram_bytes: usize,
}

struct Path {
    state: ServerPath,
    socket_index: usize,
    /// Its part of the buffer of that socket.
    buffer_bytes: usize,
    /// The IP address is that of the connection, so no datagram can be directed at a third party.
    /// The port is that of the last authentic datagram.
    client_address: SocketAddr,
}

struct SharedSocket {
    socket: DatagramSocket,
    /// The sum over its paths. It takes further ones while its buffer holds one datagram from each.
    reserved_bytes: usize,
    replies: Vec<(Vec<u8>, SocketAddr)>,
}

impl SharedSocket {
    fn flush_replies(&mut self) {
        self.socket.send_datagrams(&self.replies);
        self.replies.clear();
    }
}

/// The datagram paths of some connections, and the UDP sockets that they share.
#[derive(Default)]
pub struct DatagramServer {
    paths: FxHashMap<PathId, Box<Path>>,
    sockets: Vec<SharedSocket>,
    ready_list: ReadyList<usize>,
    /// The indexes of the sockets that may have a datagram.
    ready_indexes: VecDeque<usize>,
}

impl DatagramServer {
    /// Handles a `request` from `connection`, whose path is `id`, and returns the answer to send on
    /// it. Must be called within a tokio runtime.
    pub fn handle_request(
        &mut self,
        id: PathId,
        connection: &Connection,
        request: PathRequest,
    ) -> Option<ServerMessage> {
        match request {
            PathRequest::Open(client_path_id) => {
                let offer = (self.open_path(id, connection, client_path_id))
                    .inspect_err(|cause| tracing::debug!(%cause, "cannot open a datagram path"));
                Some(ServerMessage::Path(PathNotice::Offer(offer.ok()?)))
            }
            PathRequest::Recover(number, request_id) => {
                self.paths.get_mut(&id)?.state.recover_request(number, request_id)
            }
        }
    }

    /// Drops the keys of path `id`, so that no request can follow the end of its connection.
    pub fn close_path(&mut self, id: PathId) {
        if let Some(path) = self.paths.remove(&id) {
            self.sockets[path.socket_index].reserved_bytes -= path.buffer_bytes;
        }
    }

    /// Reads up to about `max_datagram_count` datagrams, and returns the requests among them.
    pub fn receive_requests(&mut self, max_datagram_count: usize) -> Vec<DatagramRequest> {
        self.ready_list.take_sources(&mut self.ready_indexes);
        let mut requests = Vec::new();
        for _ in 0..max_datagram_count.div_ceil(MAX_BATCH_LENGTH) {
            let Some(index) = self.ready_indexes.pop_front() else { break };
            let socket = &self.sockets[index].socket;
            if socket.receive_datagrams::<MAX_BATCH_LENGTH>(|datagram| {
                requests.extend(open_datagram(&mut self.paths, &self.sockets, datagram));
            }) {
                self.ready_indexes.push_back(index);
            }
        }
        requests
    }

    /// Starts to load path `id` into the cache of the processor.
    #[inline]
    pub fn prefetch_path(&self, id: PathId) {
        prefetch_path(&self.paths, id);
    }

    /// Queues `message` on path `id` and returns `true`, unless it must use the connection.
    /// [`Self::flush_replies`] must follow. See [`ServerPath::seal_reply`] for `call_rate`.
    pub fn queue_reply(
        &mut self,
        id: PathId,
        call_rate: Option<u32>,
        message: &ServerMessage,
    ) -> bool {
        let Some(path) = self.paths.get_mut(&id) else { return false };
        let Some(datagram) = path.state.seal_reply(Instant::now(), call_rate, message) else {
            return false;
        };
        let shared = &mut self.sockets[path.socket_index];
        shared.replies.push((datagram, path.client_address));
        if shared.replies.len() == MAX_BATCH_LENGTH {
            shared.flush_replies();
        }
        true
    }

    /// Sends the queued replies.
    pub fn flush_replies(&mut self) {
        let sockets = self.sockets.iter_mut().filter(|shared| !shared.replies.is_empty());
        sockets.for_each(SharedSocket::flush_replies);
    }

    /// Treats a received request as lost, so that its client repeats it on the connection.
    pub fn forget_request(&mut self, id: PathId, request_id: RequestId) {
        if let Some(path) = self.paths.get_mut(&id) {
            path.state.forget_request(request_id);
        }
    }

    /// Returns whether [`Self::receive_requests`] stopped at its limit. The rest wakes no task.
    pub fn has_backlog(&self) -> bool {
        !self.ready_indexes.is_empty()
    }

    /// Wakes `task` as soon as a further socket has a datagram, which may be now.
    pub fn register_task(&self, task: &Waker) {
        self.ready_list.register_task(task);
    }

    fn open_path(
        &mut self,
        id: PathId,
        connection: &Connection,
        client_path_id: PathId,
    ) -> io::Result<PathOffer> {
        self.close_path(id);
        let [local_address, client_address] = get_connection_ips(connection)?;
        // It reflects the MTU of both ends and of the route, and UDP has the smaller header.
        let max_datagram_bytes = SockRef::from(connection.socket()).tcp_mss()? as usize;
        let buffer_bytes = get_buffer_bytes(max_datagram_bytes);
        let socket_index = self.find_or_bind_socket(local_address, buffer_bytes)?;
        let shared = &mut self.sockets[socket_index];
        let offer = PathOffer {
            port: shared.socket.local_address.port(),
            path_id: id,
            max_datagram_bytes,
            keys: PathKeys { client_key: generate_key()?, server_key: generate_key()? },
        };
        shared.reserved_bytes += buffer_bytes;
        let state = ServerPath::new(&offer, client_path_id);
        self.paths.insert(id, Box::new(Path { state, socket_index, buffer_bytes, client_address }));
        Ok(offer)
    }

    /// Without privileges a buffer may hold only a hundred datagrams, so there can be many sockets.
    fn find_or_bind_socket(
        &mut self,
        local_address: SocketAddr,
        buffer_bytes: usize,
    ) -> io::Result<usize> {
        if let Some(index) = self.sockets.iter().position(|shared| {
            shared.reserved_bytes + buffer_bytes <= shared.socket.buffer_bytes
                && shared.socket.local_address.ip() == local_address.ip()
        }) {
            return Ok(index);
        }
        let index = self.sockets.len();
        let socket = DatagramSocket::bind(local_address, self.ready_list.create_waker(index))?;
        self.sockets.push(SharedSocket { socket, reserved_bytes: 0, replies: Vec::new() });
        self.ready_indexes.push_back(index);
        Ok(index)
    }
}

#[inline]
fn prefetch_path(paths: &FxHashMap<PathId, Box<Path>>, id: PathId) {
    paths.get(&id).inspect(|path| prefetch_value::<Path>(path));
}

fn open_datagram(
    paths: &mut FxHashMap<PathId, Box<Path>>,
    sockets: &[SharedSocket],
    datagram: ReceivedDatagram<'_>,
) -> Option<DatagramRequest> {
    datagram.next_path_id.inspect(|&id| prefetch_path(paths, id));
    let path_id = read_path_id(datagram.bytes)?;
    let path =
        paths.get_mut(&path_id).filter(|path| path.client_address.ip() == datagram.source.ip())?;
    let input = path.state.handle_datagram(datagram.arrived_at, datagram.bytes)?;
    path.client_address.set_port(datagram.source.port());
    match input {
        ServerInput::Echo(echo) => {
            sockets[path.socket_index].socket.send_datagram(&echo, path.client_address);
            None
        }
        ServerInput::Request(message) => {
            Some(DatagramRequest { path_id, message, datagram_bytes: datagram.bytes.len() })
        }
    }
}

fn generate_key() -> io::Result<[u8; 16]> {
    let mut key = [0; 16];
    getrandom::fill(&mut key).map_err(io::Error::other)?;
    Ok(key)
}
