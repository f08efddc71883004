//! Stands in for the control shard: it keeps the placements.

use tuplelog_protocol::cluster::{Member, ReplicaStatus, ShardPlacement};
use tuplelog_protocol::ids::{PlacementVersion, ReplicaId, ShardId, StoreId};

#[derive(Clone, Default)]
pub struct Controller {
    /// In the order of the shard numbers.
    pub placements: Vec<ShardPlacement>,
    pub lost_stores: Vec<StoreId>,
    converged_versions: Vec<PlacementVersion>,
    /// The stores that get a new replica of a shard when it has converged.
    vacated_stores: Vec<(usize, StoreId)>,
    last_replica: ReplicaId,
}

impl Controller {
    pub fn create_shard(&mut self, stores: &[StoreId]) {
        let placement = ShardPlacement {
            shard: ShardId::tuple(self.placements.len() as u32),
            version: PlacementVersion(1),
            members: stores.iter().map(|store| self.allocate_member(*store)).collect(),
            retiring: Vec::new(),
            preferred_leader: Some(stores[0]),
        };
        self.placements.push(placement);
        self.converged_versions.push(PlacementVersion(0));
    }

    fn allocate_member(&mut self, store: StoreId) -> Member {
        self.last_replica = self.last_replica.next();
        Member { replica: self.last_replica, store }
    }

    /// Places `shard` on `stores`, and prefers the first. A retiring replica can return.
    pub fn move_shard(&mut self, shard: usize, stores: &[StoreId]) {
        let mut placement = self.placements[shard].clone();
        placement.retiring.append(&mut placement.members);
        for store in stores {
            let member = match placement.retiring.iter().position(|old| old.store == *store) {
                Some(index) => placement.retiring.remove(index),
                None => self.allocate_member(*store),
            };
            placement.members.push(member);
        }
        placement.version = placement.version.next();
        placement.preferred_leader = Some(stores[0]);
        self.placements[shard] = placement;
    }

    pub fn replace_store(&mut self, old: StoreId, new: StoreId) {
        self.lost_stores.push(old);
        for shard in 0..self.placements.len() {
            let mut stores = self.list_stores(shard);
            if let Some(store) = stores.iter_mut().find(|store| **store == old) {
                *store = new;
                self.move_shard(shard, &stores);
            }
        }
    }

    /// Removes a failed replica, and gives its store a new one once the removal has converged.
    pub fn replace_replica(&mut self, shard: ShardId, failed: Member) {
        let shard = shard.number as usize;
        let members = &self.placements[shard].members;
        if members.contains(&failed) && members.len() > 2 {
            let mut stores = self.list_stores(shard);
            stores.retain(|store| *store != failed.store);
            self.move_shard(shard, &stores);
            self.vacated_stores.push((shard, failed.store));
        }
    }

    pub fn list_stores(&self, shard: usize) -> Vec<StoreId> {
        self.placements[shard].members.iter().map(|member| member.store).collect()
    }

    pub fn handle_status(&mut self, status: &ReplicaStatus) {
        let shard = status.route.shard.number as usize;
        if let Some(leadership) = &status.leadership
            && leadership.converged_version == self.placements[shard].version
        {
            self.converged_versions[shard] = leadership.converged_version;
            self.placements[shard].retiring.clear();
            let vacated = self.vacated_stores.extract_if(.., |(other, _)| *other == shard);
            let stores: Vec<_> = vacated.map(|(_, store)| store).collect();
            if !stores.is_empty() {
                self.move_shard(shard, &[self.list_stores(shard), stores].concat());
            }
        }
    }

    pub fn is_converged(&self) -> bool {
        let versions = self.placements.iter().map(|placement| &placement.version);
        versions.eq(&self.converged_versions)
    }
}
