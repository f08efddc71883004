//! The server's ends of datagram paths.

use tuplelog_datagram::{ServerInput, ServerPath};
use tuplelog_protocol::codec;
use tuplelog_protocol::datagram::{PathId, PathKeys, PathNotice, PathOffer, PathRequest};
use tuplelog_protocol::message::{Channel, ServerMessage};
use tuplelog_server::dispatch::set_reservation;
use tuplelog_service::ConnectionId;

use super::Server;
use crate::environment::{Address, EndpointEvent, Environment, Event, Node};

/// Far above the true rate, so that the few simulated clients forward calls from 20 ms of delay on.
const STATED_CALL_RATE: u32 = 1200;

impl Server {
    pub(super) fn handle_path_request(
        &mut self,
        environment: &mut Environment,
        from: Address,
        connection: ConnectionId,
        request: PathRequest,
    ) {
        let Some(process) = &mut self.process else { return };
        match (request, process.paths.get_mut(&connection)) {
            (PathRequest::Open(client_path_id), _) => {
                let [client_key, server_key] =
                    std::array::from_fn(|_| environment.random.u128(..).to_le_bytes());
                let offer = PathOffer {
                    port: 0,
                    path_id: PathId(connection.0),
                    max_datagram_bytes: environment.scenario.max_datagram_bytes,
                    keys: PathKeys { client_key, server_key },
                };
                process.paths.insert(connection, ServerPath::new(&offer, client_path_id));
                let message = ServerMessage::Path(PathNotice::Offer(offer));
                self.send_message(environment, connection, message);
            }
            (PathRequest::Recover(number, id), Some(path)) => {
                environment.increment_count("overdue datagram call");
                if let Some(notice) = path.recover_request(number, id) {
                    self.send_message(environment, connection, notice);
                }
            }
            // The client has missed the end of its connection, and TCP would now reset it.
            (PathRequest::Recover(..), None) => {
                environment.transmit_to_endpoint(Node::Server(self.index), from, || {
                    EndpointEvent::Disconnect(self.disk.store, Channel::Interactive)
                });
            }
        }
    }

    pub(super) fn handle_datagram(
        &mut self,
        environment: &mut Environment,
        from: Address,
        mut datagram: Vec<u8>,
    ) {
        let input = self.process.as_mut().and_then(|process| {
            let connection = process.connection_ids.get(&(from, Channel::Interactive))?;
            process.paths.get_mut(connection)?.handle_datagram(environment.now, &mut datagram)
        });
        match input {
            Some(ServerInput::Echo(echo)) => self.send_datagram(environment, from, &echo),
            Some(ServerInput::Request(message)) => {
                environment.increment_count("datagram call");
                let frame = codec::encode(&message);
                self.handle_request(environment, from, Channel::Interactive, &frame);
            }
            None => environment.increment_count("datagram refused"),
        }
    }

    /// Returns `None` if `message` must use `connection`.
    pub(super) fn send_datagram_reply(
        &mut self,
        environment: &mut Environment,
        connection: ConnectionId,
        message: &mut ServerMessage,
    ) -> Option<()> {
        let process = self.process.as_mut()?;
        let (to, _) = process.connections[connection.0 as usize]?;
        set_reservation(message, process.reservation);
        let path = process.paths.get_mut(&connection)?;
        let datagram = path.seal_reply(environment.now, Some(STATED_CALL_RATE), message)?;
        self.send_datagram(environment, to, &datagram);
        Some(())
    }

    fn send_datagram(&self, environment: &mut Environment, to: Address, datagram: &[u8]) {
        environment.transmit_datagram(Node::Server(self.index), to.node, || Event::Endpoint {
            boot_count: to.boot_count,
            event: EndpointEvent::Datagram(self.disk.store, datagram.to_vec()),
        });
    }
}
