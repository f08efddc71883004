//! Decides which part of a server gets each request, report and event. It does no I/O: the runtime
//! carries the results between threads, and the simulator delivers them directly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tuplelog_protocol::admission::Reservation;
use tuplelog_protocol::cluster::{ClusterMap, ShardRoute};
use tuplelog_protocol::codec::{self, DecodeError};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::datagram::PathRequest;
use tuplelog_protocol::ids::{ShardId, ShardKind};
use tuplelog_protocol::message::{
    BusyCause, Channel, ClientMessage, ClientMessageBody, ForwardedRequest, Refusal, RelayRequest,
    Request, RequestId, Response, Role, ServerMessage, ServerRequest,
};
use tuplelog_service::{ConnectionId, Origin};

use crate::coordinator::{Audience, Coordinator, CoordinatorEvent};
use crate::engine::{EngineInput, EngineLayout, EngineReport};

/// Where a request goes.
pub enum Destination {
    /// To the engine with this index. It waits while that is saturated.
    Engine(usize, EngineInput),
    /// The same, but ahead of the waiting requests.
    Urgent(usize, EngineInput),
    /// To the forwarder.
    Forwarder(Origin, ForwardedRequest),
    /// To [`Dispatcher::handle_request`].
    Coordinator(Origin, ServerRequest),
    /// To the datagram path of the connection.
    Path(PathRequest),
    /// Nowhere: this refusal is the reply.
    Refused(ServerMessage),
}

/// Decodes a `frame` from `connection`, and checks that `role` allows the request.
pub fn dispatch_frame(
    layout: EngineLayout,
    connection: ConnectionId,
    role: Role,
    frame: &Bytes,
) -> Result<Destination, DecodeError> {
    Ok(dispatch_message(layout, connection, role, decode_frame(role, frame)?))
}

/// Decodes a `frame` of a peer with `role`.
pub fn decode_frame(role: Role, frame: &Bytes) -> Result<ClientMessage, DecodeError> {
    match role {
        // A heartbeat grows with the cluster.
        Role::Server => codec::decode(frame),
        Role::Client | Role::Agent | Role::Reader | Role::Writer => codec::decode_bounded(frame),
    }
}

/// Returns the reply that refuses the request `id`.
pub fn build_refusal(id: RequestId, refusal: Refusal) -> ServerMessage {
    ServerMessage::Reply { id, reservation: Reservation::default(), result: Err(refusal) }
}

/// Like [`dispatch_frame`], for a `message` that is already decoded.
pub fn dispatch_message(
    layout: EngineLayout,
    connection: ConnectionId,
    role: Role,
    message: ClientMessage,
) -> Destination {
    let ClientMessage { id, body } = message;
    let origin = Origin { connection, request: id };
    if !body.get_requirement().allows_role(role) {
        return Destination::Refused(build_refusal(id, Refusal::Forbidden(role)));
    }
    match body {
        ClientMessageBody::Shard(shard, request) if is_urgent(shard, &request) => {
            Destination::Urgent(
                layout.get_index(shard),
                EngineInput::Request(origin, shard, request),
            )
        }
        ClientMessageBody::Shard(shard, request) => Destination::Engine(
            layout.get_index(shard),
            EngineInput::Request(origin, shard, request),
        ),
        ClientMessageBody::Forward(call) => Destination::Forwarder(origin, call),
        ClientMessageBody::Server(request) => Destination::Coordinator(origin, request),
        ClientMessageBody::Path(request) => Destination::Path(request),
    }
}

/// A fetch adds nothing to the log. The reports of servers show which machines run, and a large job queues seconds
/// of requests at its start and its end.
///
/// Every recovery fences every shard, and releases free the disk, so neither waits behind uploads.
fn is_urgent(shard: ShardId, request: &Request) -> bool {
    match request {
        Request::InHistory(wrapped) => matches!(wrapped.1, RelayRequest::ReleaseChunks(_)),
        Request::Fence(_) | Request::Gather { .. } | Request::ReleaseChunks(_) => {
            shard.kind.stores_chunks()
        }
        Request::Control(request) => matches!(
            **request,
            ControlRequest::ServerHeartbeat(_)
                | ControlRequest::ServerHeartbeatWithDrives(_)
                | ControlRequest::ServerHeartbeatWithAges(_)
                | ControlRequest::ReportLiveness(_)
        ),
        Request::FetchChunk(..) | Request::FetchChunkOfSpace(..) | Request::CollectSlice(..) => {
            true
        }
        _ => false,
    }
}

/// Gives a reply the reservation of its server, because the process that pins the chunks of a full log
/// may only be talking to other shards.
pub fn set_reservation(message: &mut ServerMessage, server_reservation: Reservation) {
    if let ServerMessage::Reply { reservation, .. } = message {
        *reservation = server_reservation;
    }
}

/// What the coordinator has for another part of the server. Deliveries must keep their order.
pub enum Delivery {
    /// An input for the engine with this index.
    Engine(usize, EngineInput),
    /// A message for one client connection.
    Reply(ConnectionId, ServerMessage),
    /// A message for client connections of a channel.
    Announcement(Channel, Audience, ServerMessage),
    /// The new `server_reservation` for [`set_reservation`].
    Reservation(Reservation),
    /// A newer map for the data directory, which must get it before the engines do.
    Map(Arc<ClusterMap>),
    /// The control shard no longer depends on the store that bootstrapped it.
    Bootstrapped,
}

/// Connects the coordinator to the engines and the clients of its server.
pub struct Dispatcher {
    layout: EngineLayout,
    deliveries: VecDeque<Delivery>,
    /// The last one that was delivered.
    reservation: Reservation,
}

impl Dispatcher {
    /// Creates the dispatcher of a server with the engines of `layout`.
    pub fn new(layout: EngineLayout) -> Self {
        Self { layout, deliveries: VecDeque::new(), reservation: Reservation::default() }
    }

    /// Lets `coordinator` answer `request`.
    pub fn handle_request(
        &mut self,
        now: Instant,
        coordinator: &mut Coordinator,
        origin: Origin,
        request: ServerRequest,
    ) {
        let is_premature = request == ServerRequest::HasJoined
            && !self.layout.engines().all(|engine| coordinator.has_report(engine));
        let result = if is_premature {
            Err(Refusal::Busy(BusyCause::Initializing))
        } else {
            let Some(response) = coordinator.handle_request(now, request) else { return };
            Ok(response)
        };
        self.queue_reply(origin, result);
    }

    /// Answers the request of `origin`, after the earlier deliveries.
    pub fn queue_reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        let reply = ServerMessage::Reply {
            id: origin.request,
            reservation: Reservation::default(),
            result,
        };
        self.deliveries.push_back(Delivery::Reply(origin.connection, reply));
    }

    /// Gives `report` to `coordinator`, and passes on the changes of disk usage and of the reservation.
    pub fn handle_report(
        &mut self,
        now: Instant,
        coordinator: &mut Coordinator,
        report: EngineReport,
    ) {
        let old_usage = coordinator.sum_disk_usage(None);
        coordinator.handle_report(now, report);
        if coordinator.sum_disk_usage(None) != old_usage {
            self.share_disk_usage(coordinator);
        }
        let reservation = coordinator.get_reservation();
        if std::mem::replace(&mut self.reservation, reservation) != reservation {
            self.deliveries.push_back(Delivery::Reservation(reservation));
        }
    }

    /// Returns the next delivery, which may be an event of `coordinator`.
    pub fn poll_delivery(&mut self, coordinator: &mut Coordinator) -> Option<Delivery> {
        while self.deliveries.is_empty() {
            match coordinator.poll_event()? {
                CoordinatorEvent::MapChanged(map) => {
                    self.deliveries.push_back(Delivery::Map(Arc::clone(&map)));
                    self.broadcast_input(|| EngineInput::Map(Arc::clone(&map)));
                }
                CoordinatorEvent::LossDeclared(declaration) => {
                    self.broadcast_input(|| EngineInput::Loss(declaration.clone()));
                }
                CoordinatorEvent::EvictionChanged(cause) => {
                    self.broadcast_input(|| EngineInput::Eviction(cause));
                }
                CoordinatorEvent::CapacityPlanChanged(plan) => {
                    self.broadcast_input(|| EngineInput::CapacityPlan(plan));
                }
                CoordinatorEvent::Refused => self.broadcast_input(|| EngineInput::StopServing),
                CoordinatorEvent::LeadersChanged(audience, routes) => {
                    self.announce_leaders(audience, &routes)
                }
                CoordinatorEvent::Bootstrapped => self.deliveries.push_back(Delivery::Bootstrapped),
            }
        }
        self.deliveries.pop_front()
    }

    fn broadcast_input(&mut self, create_input: impl Fn() -> EngineInput) {
        let indexes = 0..self.layout.engines().count();
        self.deliveries.extend(indexes.map(|index| Delivery::Engine(index, create_input())));
    }

    /// Tells each log of the others, so that all compute the same budgets.
    fn share_disk_usage(&mut self, coordinator: &Coordinator) {
        let engines = self.layout.engines().enumerate();
        for (index, engine) in engines.filter(|(_, engine)| engine.kind != ShardKind::Control) {
            let input = EngineInput::OtherLogs(coordinator.sum_disk_usage(Some(engine)));
            self.deliveries.push_back(Delivery::Engine(index, input));
        }
    }

    /// Each channel gets the routes of the shards that it reaches.
    fn announce_leaders(&mut self, audience: Audience, routes: &[ShardRoute]) {
        for channel in [Channel::Interactive, Channel::Bulk] {
            let routes: Vec<_> =
                routes.iter().filter(|route| channel == route.shard.kind.into()).cloned().collect();
            if !routes.is_empty() {
                let message = ServerMessage::LeadersChanged(routes);
                self.deliveries.push_back(Delivery::Announcement(channel, audience, message));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::heartbeat::LivenessReport;

    use super::*;

    #[test]
    fn liveness_report_does_not_wait_behind_the_requests_of_clients() {
        let report = ControlRequest::ReportLiveness(LivenessReport(Vec::new()));
        assert!(is_urgent(ShardId::CONTROL, &report.into()));
        assert!(!is_urgent(ShardId::CONTROL, &ControlRequest::GetStatus.into()));
    }
}
