//! Sends the heartbeats of an agent or a shim to its [`Homes`](crate::homes::Homes).
//!
//! Their replies measure two links, list the servers to probe, and replace the route queries.

use std::time::Instant;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::health::LinkReport;
use tuplelog_protocol::heartbeat::{Heartbeat, HeartbeatKind, HomeStatus};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::{RequestId, ServerRequest};
use tuplelog_protocol::timing::SUPERVISION;

use super::Router;

impl Router {
    /// Sends the heartbeat of `sender` that was due at `due_at`, with `report`. It must be called in each
    /// `SUPERVISION.heartbeat_interval`. Returns `false` if no server is known yet.
    pub fn send_heartbeat(
        &mut self,
        now: Instant,
        due_at: Instant,
        sender: LeaseHolder,
        report: Option<LinkReport>,
    ) -> bool {
        for store in self.homes.take_misses() {
            self.links.record_heartbeat_loss(now, store);
        }
        self.homes.start_tick(now, self.routes.get_servers(), self.config.suspicion_duration);
        // A sample includes the pauses of this machine.
        let started_at = now - (now - due_at).min(SUPERVISION.heartbeat_interval);
        let (list_digest, mut requests) = (self.homes.list.digest, Vec::new());
        for (home, kind) in self.homes.iter_receivers(self.links.has_recent_loss(now)) {
            self.last_number += 1;
            let id = RequestId(self.last_number);
            home.request = (kind == HeartbeatKind::Query).then_some((id, started_at));
            let heartbeat = Heartbeat { sender, report: report.clone(), kind, list_digest };
            requests.push((home.store, id, ServerRequest::Heartbeat(heartbeat)));
        }
        requests.into_iter().for_each(|(store, id, request)| self.send_with_id(store, id, request));
        self.notify_former_homes(sender);
        let probe = self.links.take_tick_probe(now, started_at);
        let silent_probe =
            self.links.take_silent_probe(now, &self.homes.list.silent_stores, &mut self.random);
        probe.into_iter().chain(silent_probe).for_each(|probe| self.send_probe(probe));
        !self.homes.is_empty()
    }

    /// Makes the servers forget `sender`, whose silence means nothing until its next heartbeat. Call it in each tick
    /// without one, because a paused server reads its heartbeats later.
    pub fn leave_homes(&mut self, sender: LeaseHolder) {
        self.homes.leave_all_homes();
        self.notify_former_homes(sender);
    }

    fn notify_former_homes(&mut self, sender: LeaseHolder) {
        let (kind, list_digest) = (HeartbeatKind::Last, self.homes.list.digest);
        for store in self.homes.take_former_homes() {
            self.last_number += 1;
            let heartbeat = Heartbeat { sender, report: None, kind, list_digest };
            self.send_with_id(
                store,
                RequestId(self.last_number),
                ServerRequest::Heartbeat(heartbeat),
            );
        }
    }

    /// Returns whether the heartbeats may not reach the control leader, while a former home does. Neither a late
    /// leader nor late homes cause that.
    pub fn may_be_suspected(&self, now: Instant) -> bool {
        self.homes.may_be_suspected(now)
    }

    pub(super) fn handle_home_status(
        &mut self,
        now: Instant,
        from: StoreId,
        id: RequestId,
        HomeStatus { is_forwarding, control_route, list }: HomeStatus,
    ) {
        if let Some(list) = list {
            self.handle_running_servers(
                now,
                list.servers.iter().map(|server| server.store).collect(),
            );
            self.homes.list = list;
        }
        if let Some(started_at) = self.homes.record_reply(now, from, id, is_forwarding) {
            self.links.record_heartbeat_delay(now, from, now - started_at);
        }
        let Some(route) = control_route else { return };
        for request in self.pending.values_mut() {
            request.query_at = now + self.config.max_query_interval;
        }
        self.handle_routes(now, from, vec![route]);
    }
}
