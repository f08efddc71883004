//! Heartbeats are sent once and never repeated, because the next one follows soon.

use std::time::Instant;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::message::ServerRequest;

use super::Router;

impl Router {
    /// Sends a heartbeat of `sender` to the next server in turn.
    pub fn send_heartbeat(&mut self, now: Instant, sender: LeaseHolder) {
        if let Some(store) = self.routes.choose_server(&self.detector, now) {
            self.send_untracked(store, ServerRequest::Heartbeat(sender));
        }
    }

    /// Sends a heartbeat of `sender` to every server of the control shard. They are in different racks,
    /// and the next control leader is one of them.
    pub fn broadcast_heartbeat(&mut self, sender: LeaseHolder) {
        self.send_to_replicas(ShardId::CONTROL, &ServerRequest::Heartbeat(sender));
    }
}
