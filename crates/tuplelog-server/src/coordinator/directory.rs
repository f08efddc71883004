//! The routes that a server gives to clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::cluster::{ClusterMap, ReplicaStatus, ShardRoute};
use tuplelog_protocol::directory::{ServerContact, TableCopy, TableUpdate};
use tuplelog_protocol::ids::{ShardId, StoreId, Term};
use tuplelog_protocol::timing::SERVERS;

/// Merges what the local replicas know with what the control shard last reported.
#[derive(Debug)]
pub(super) struct RouteDirectory {
    store: StoreId,
    local_routes: BTreeMap<ShardId, ShardRoute>,
    map: Arc<ClusterMap>,
    pub remote_routes: TableCopy<ShardId, ShardRoute>,
    remote_routes_expire_at: Option<Instant>,
    /// What the control shard reported together with `remote_routes`.
    pub contacts: TableCopy<StoreId, ServerContact>,
}

impl RouteDirectory {
    pub fn new(store: StoreId) -> Self {
        Self {
            store,
            local_routes: BTreeMap::new(),
            map: Arc::default(),
            remote_routes: TableCopy::default(),
            remote_routes_expire_at: None,
            contacts: TableCopy::default(),
        }
    }

    /// Replaces the routes of the replicas of one engine. Returns the routes of the shards that this
    /// server has started or stopped leading.
    pub fn replace_local_routes(
        &mut self,
        previous: &[ReplicaStatus],
        current: &[ReplicaStatus],
    ) -> Vec<ShardRoute> {
        let mut former_leaderships = BTreeMap::new();
        for ReplicaStatus { route, .. } in previous {
            self.local_routes.remove(&route.shard);
            if route.leader == Some(self.store) {
                former_leaderships.insert(route.shard, route);
            }
        }
        let mut announcements = Vec::new();
        for ReplicaStatus { route, .. } in current {
            let former_term = former_leaderships.remove(&route.shard).map(|route| route.term);
            if former_term != (route.leader == Some(self.store)).then_some(route.term) {
                announcements.push(route.clone());
            }
            self.local_routes.insert(route.shard, route.clone());
        }
        let removed_leaders = former_leaderships.into_values();
        announcements
            .extend(removed_leaders.map(|route| ShardRoute { leader: None, ..route.clone() }));
        announcements
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        self.map = map;
    }

    pub fn update_remote_routes(&mut self, now: Instant, update: TableUpdate<ShardId, ShardRoute>) {
        if self.remote_routes.apply_update(update) {
            // Clients take a named leader as a sign that the shard is available.
            self.remote_routes_expire_at = Some(now + SERVERS.report_lifetime);
        }
    }

    pub fn is_silent(&self, store: StoreId) -> bool {
        self.contacts.get_rows().get(&store).is_some_and(|contact| contact.is_silent)
    }

    /// Returns the route that the control shard has reported, or else the members in the map.
    fn get_remote_route(&self, shard: ShardId) -> Option<ShardRoute> {
        self.remote_routes.get_rows().get(&shard).cloned().or_else(|| {
            let index = self.map.placements.binary_search_by_key(&shard, |own| own.shard).ok()?;
            let replicas = self.map.placements[index].members.iter().map(|own| own.store).collect();
            Some(ShardRoute { shard, term: Term(0), leader: None, replicas })
        })
    }

    /// Returns the known routes among `shards`, or all known routes if `shards` is empty.
    pub fn get_routes(&self, now: Instant, mut shards: Vec<ShardId>) -> Vec<ShardRoute> {
        if shards.is_empty() {
            shards.extend(self.map.placements.iter().map(|placement| placement.shard));
            shards.extend(self.local_routes.keys());
        }
        shards.sort_unstable();
        shards.dedup();
        shards.into_iter().filter_map(|shard| self.get_route(now, shard)).collect()
    }

    fn get_route(&self, now: Instant, shard: ShardId) -> Option<ShardRoute> {
        let is_expired = self.remote_routes_expire_at.is_none_or(|expiry| expiry <= now);
        let mut remote = self.get_remote_route(shard);
        if let Some(route) = &mut remote {
            route.leader.take_if(|leader| is_expired || *leader == self.store);
        }
        // `max_by_key` returns the last of equal elements, so the local route wins a tie.
        let candidates = remote.into_iter().chain(self.local_routes.get(&shard).cloned());
        let mut route = candidates
            .max_by_key(|route| (route.leader.is_some(), route.term, route.replicas.len()))?;
        // A worker that lost its rack would otherwise wait for its checkpoint at that rack's server.
        // Without a leader, a client has to keep asking every replica.
        if let Some(leader) = route.leader.filter(|_| !is_expired) {
            route.replicas.retain(|store| *store == leader || !self.is_silent(*store));
        }
        Some(route)
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::directory::SourceTable;

    use super::*;

    #[test]
    fn route_with_a_leader_omits_silent_followers_while_the_report_is_current() {
        let stores = [1, 2, 3].map(StoreId);
        let (mut directory, now) = (RouteDirectory::new(StoreId(4)), Instant::now());
        let create_route = |number, leader| ShardRoute {
            shard: ShardId::chunk(number),
            term: Term(1),
            leader,
            replicas: stores.to_vec(),
        };
        let (mut routes, mut contacts) = (SourceTable::default(), SourceTable::default());
        for route in [create_route(0, Some(stores[0])), create_route(1, None)] {
            routes.set_row(route.shard, Some(&route));
        }
        let silent = ServerContact { address: None, is_silent: true };
        contacts.set_rows([(stores[0], &silent), (stores[2], &silent)]);
        directory.update_remote_routes(now, routes.build_update(Default::default()));
        directory.contacts.apply_update(contacts.build_update(Default::default()));
        let list_replicas =
            |now, number| directory.get_route(now, ShardId::chunk(number)).unwrap().replicas;
        assert_eq!(list_replicas(now, 0), stores[..2]);
        assert_eq!(list_replicas(now, 1), stores);
        assert_eq!(list_replicas(now + SERVERS.report_lifetime, 0), stores);
    }
}
