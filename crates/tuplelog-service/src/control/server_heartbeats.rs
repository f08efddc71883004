//! Answers the heartbeats of the servers.
//!
//! There are two a second from each, so one may cost only in proportion to its sender and to what has
//! changed. What depends on all servers is computed once in a tick.

use std::time::Duration;

use tuplelog_protocol::cluster::{HeartbeatReply, LeaseHolder, ServerHeartbeat};
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::directory::{
    DirectoryDigests, DirectoryUpdate, ServerContact, SourceMap, SourceTable,
};
use tuplelog_protocol::health::Reporter;
use tuplelog_protocol::ids::{MapVersion, ShardId, StoreId};
use tuplelog_state::control::ControlState;

use super::health::Machine;
use super::{ControlService, servers};
use crate::{Leader, Origin};

/// The tables that the servers copy, except the routes.
#[derive(Default)]
pub(super) struct Directory {
    map: SourceMap,
    contacts: SourceTable<StoreId, ServerContact>,
}

/// Returns `request` without the ages of its renewals, and those.
pub(super) fn extract_renewal_ages(request: ControlRequest) -> (ControlRequest, Vec<Duration>) {
    let ControlRequest::ServerHeartbeatWithAges(contents) = request else {
        return (request, Vec::new());
    };
    match *contents {
        (heartbeat, Some(drives), ages) => {
            (ControlRequest::ServerHeartbeatWithDrives(Box::new((heartbeat, drives))), ages)
        }
        (heartbeat, None, ages) => (ControlRequest::ServerHeartbeat(heartbeat), ages),
    }
}

impl ControlService {
    /// Only the first map needs a confirmation: a later one has a higher version, and routes are hints.
    pub(super) fn handle_heartbeat(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        heartbeat: ServerHeartbeat,
        renewal_ages: &[Duration],
    ) {
        if let Some(reply) = servers::find_refusal(leader.state().cluster(), &heartbeat) {
            return leader.reply(origin, Ok(ControlResponse::Heartbeat(reply).into()));
        }
        let (store, now) = (heartbeat.server.store, self.clock.now());
        for (index, &(holder, ref activity)) in heartbeat.renewals.iter().enumerate() {
            let age = renewal_ages.get(index).copied().unwrap_or_default();
            if let Some(activity) = activity {
                self.progress.record_activity(leader.state(), holder, activity, now);
            }
            self.health.evidence.record_renewal(leader.state(), holder, age, now);
        }
        // A server of 0.11.0 forwards the report of an agent without a renewal, so its age is unknown.
        for (reporter, _) in &heartbeat.health.forwarded_reports {
            let Reporter::Agent(agent) = *reporter else { continue };
            let holder = LeaseHolder::Agent(agent);
            if heartbeat.renewals.binary_search_by_key(&holder, |(own, _)| *own).is_err() {
                self.health.evidence.record_renewal(leader.state(), holder, Duration::ZERO, now);
            }
        }
        let cluster = leader.state().cluster();
        let was_up = self.health.is_up(store, now);
        if self.health.evidence.servers.get_silence(store, now).is_none() {
            self.lease_usage.inherit_usage(&heartbeat.health, now);
        }
        self.health.handle_heartbeat(store, &heartbeat.health, now);
        if cluster.servers().contains_key(&store) || cluster.needs_registration(&heartbeat.server) {
            let contact = ServerContact { address: heartbeat.address, is_silent: false };
            self.directory.contacts.set_row(store, Some(&contact));
        }
        for command in self.servers.handle_heartbeat(
            &self.health.config,
            cluster,
            leader.store_id(),
            &heartbeat,
            now,
        ) {
            self.propose_cluster_command(leader, command, None);
        }
        self.record_capacity(leader.state(), &heartbeat);
        if self.servers.has_convergence() || !was_up && !leader.state().cluster().is_initialized() {
            self.plan_placement(leader);
        }
        let state = leader.state();
        // Only such a server can lead next.
        let has_control_replica =
            self.servers.index.iter_replicas(store).any(|shard| shard == ShardId::CONTROL);
        let reply = HeartbeatReply {
            abandoned_replica: None,
            has_history_conflict: false,
            capacity_plan: self.plan_capacity(store),
            process_count: state.count_unfinished_processes(),
            reservation: self.capacity.get_reservation(),
            directory: (heartbeat.directory)
                .map(|known| self.build_update(state, heartbeat.map_version, *known).into()),
            eviction: self.servers.get_eviction(&self.health, store, now),
            penalty_duration: self.health.get_penalty(Machine::Server(store)).get_duration(now),
            handover_steps: self.handovers.list_steps(),
            lease_usage: has_control_replica.then(|| self.lease_usage.current.clone()),
        };
        leader.reply(origin, Ok(ControlResponse::Heartbeat(reply).into()));
    }

    fn build_update(
        &mut self,
        state: &ControlState,
        known_version: MapVersion,
        known: DirectoryDigests,
    ) -> DirectoryUpdate {
        let (cluster, Directory { map, contacts }) = (state.cluster(), &mut self.directory);
        let has_map = !cluster.placements().is_empty();
        // Also without a receiver: the first map of a leader is the one that most servers have.
        if map.get_version() != cluster.map_version() {
            map.set_map(state.build_map());
        }
        DirectoryUpdate {
            map: (has_map && known_version < map.get_version())
                .then(|| map.build_update(known.map)),
            routes: self.servers.routes.build_update(known.routes),
            contacts: contacts.build_update(known.contacts),
        }
    }

    /// Marks the servers that have fallen silent, and drops those that are no longer registered.
    pub(super) fn refresh_contacts(&mut self, state: &ControlState) {
        let (cluster, contacts) = (state.cluster(), &mut self.directory.contacts);
        for store in self.health.list_silent_stores(cluster, self.clock.now()) {
            let old = contacts.get_rows().get(&store).copied().unwrap_or_default();
            contacts.set_row(store, Some(&ServerContact { is_silent: true, ..old }));
        }
        let stores = contacts.get_rows().keys().copied();
        for store in Vec::from_iter(stores.filter(|store| !cluster.servers().contains_key(store))) {
            contacts.set_row(store, None);
        }
    }
}
