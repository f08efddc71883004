//! Sends calls through the relays that [`Relays`](crate::relays::Relays) chooses, and the control requests of
//! a start or an end through a gateway.

use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::message::{
    Channel, ClientMessage, ClientMessageBody, ForwardableRequest, ForwardedRequest, Request,
};

use super::Router;
use crate::endpoint::Transmit;
use crate::pending::PendingRequest;

impl Router {
    /// Sends `request` through the relay of its leader, if it has one. After `max_forward_count`
    /// tries it goes to the leader itself, which bounds the delay that relays can cause.
    pub(super) fn forward_call(
        &mut self,
        now: Instant,
        request: &mut PendingRequest,
    ) -> Option<()> {
        if request.forward_count == self.config.max_forward_count
            || request.is_large_upload(&self.config)
        {
            return None;
        }
        let target @ (leader, _) = self.routes.get_leader(request.get_shard()?)?;
        let relay = self.relays.select_relay(&self.config, now, leader, &mut self.random)?;
        let message = request.create_forward_message(leader)?;
        (request.target, request.relay) = (Some(target), Some(relay));
        request.forward_count += 1;
        request.sent_at = now;
        request.send_at = now + self.relays.get_forward_timeout(&self.config, leader);
        request.query_at = request.get_query_time(&self.config, now);
        self.transmits.push_back(Transmit { store: relay, channel: Channel::Interactive, message });
        Some(())
    }

    /// Sends `request` through a gateway, if it is forwardable and the cluster is large. The control leader
    /// then makes no handshake for it, and gets it in a batch. After one silent relay it goes to the leader itself.
    pub(super) fn forward_control_request(
        &mut self,
        now: Instant,
        request: &mut PendingRequest,
    ) -> Option<()> {
        let ClientMessageBody::Shard(shard, Request::Control(control)) = &request.message.body
        else {
            return None;
        };
        (control.is_forwardable() && !request.avoids_gateways).then_some(())?;
        let target @ (leader, _) = self.routes.get_leader(*shard)?;
        let relay = self.gateways.get_server().filter(|&relay| relay != leader)?;
        self.routes.has_leaders(self.config.min_fan_out_leader_count).then_some(())?;
        let forwarded = ForwardedRequest {
            leader,
            shard: *shard,
            request: ForwardableRequest::Control(control.clone()),
        };
        let message = Arc::new(ClientMessage {
            id: request.message.id,
            body: ClientMessageBody::Forward(forwarded),
        });
        (request.target, request.relay) = (Some(target), Some(relay));
        (request.sent_at, request.send_at) = (now, now + self.config.max_query_interval);
        request.query_at = request.get_query_time(&self.config, now);
        self.transmits.push_back(Transmit { store: relay, channel: Channel::Interactive, message });
        Some(())
    }

    pub(super) fn record_leader_latency(&mut self, now: Instant, request: &PendingRequest) {
        if let Some((leader, _)) = request.target.filter(|_| request.is_latency_sample()) {
            self.relays.record_latency(leader, now - request.sent_at);
        }
    }
}
