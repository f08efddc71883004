//! Heartbeats are sent once and never repeated, because the next one follows soon.
//!
//! A worker alternates between two servers for as long as they confirm that they can forward its
//! heartbeats. A rotation among all servers would lose several in a row to dead or partitioned ones.

use std::time::Instant;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::message::ServerRequest;

use super::Router;

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    /// The receiver of the last heartbeat, and that of the next.
    receivers: [Option<StoreId>; 2],
    /// The sender of the last heartbeat, until that is answered.
    unconfirmed_sender: Option<LeaseHolder>,
    /// The server that has last completed a request as a leader.
    pub last_leader: Option<StoreId>,
}

impl Router {
    /// Sends a heartbeat of `sender` to one server, or to several if the last one was not confirmed.
    pub fn send_heartbeat(&mut self, now: Instant, sender: LeaseHolder) {
        self.replace_unconfirmed_receiver();
        let [last, next] = self.heartbeats.receivers;
        // One receiver must not keep both turns: a deposed leader confirms until it notices that.
        let next = (next.filter(|store| Some(*store) != last))
            .or_else(|| self.routes.choose_other_server(&self.detector, now, last));
        (self.heartbeats.receivers, self.heartbeats.unconfirmed_sender) =
            ([next, last], Some(sender));
        if let Some(store) = next {
            self.send_untracked(store, ServerRequest::Heartbeat(sender));
        }
    }

    /// Sends a heartbeat of `sender` to every server of the control shard. They are in different racks,
    /// and the next control leader is one of them.
    pub fn broadcast_heartbeat(&mut self, sender: LeaseHolder) {
        self.send_to_replicas(ShardId::CONTROL, &ServerRequest::Heartbeat(sender));
    }

    pub(super) fn handle_heartbeat_reply(&mut self, from: StoreId, is_forwarded: bool) {
        match (self.heartbeats.receivers[0] == Some(from), is_forwarded) {
            (true, true) => self.heartbeats.unconfirmed_sender = None,
            (true, false) => self.replace_unconfirmed_receiver(),
            (false, _) => {}
        }
    }

    fn replace_unconfirmed_receiver(&mut self) {
        let Some(sender) = self.heartbeats.unconfirmed_sender.take() else { return };
        self.heartbeats.receivers[0] = None;
        self.broadcast_heartbeat(sender);
        if let Some(store) = self.heartbeats.last_leader {
            self.send_untracked(store, ServerRequest::Heartbeat(sender));
        }
    }
}
