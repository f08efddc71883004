//! Creates, repairs and balances the replicas of shards.

use std::cmp::Reverse;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::ShardId;
use tuplelog_state::control::Cluster;

use super::{Health, Plan, ServerIndex, ServerPlan, ShardPlan};

/// The most replicas that are copied to one server at a time to restore redundancy or to drain.
pub(super) const MAX_REPAIRS_PER_SERVER: usize = 4;
/// The same for moves that only improve the balance.
const MAX_MOVES_PER_SERVER: usize = 2;

impl Plan {
    /// Adds every tuple and chunk shard, or returns `false` if servers are still missing.
    pub(super) fn create_shards(&mut self, cluster: &Cluster) -> bool {
        let Some(settings) = cluster.settings() else { return false };
        // A server that was drained or has died since it registered is not waited for.
        if cluster.count_registered_names() < settings.initial_server_count as usize
            || self.servers.iter().any(|server| server.health == Health::Silent)
            || self.list_up_servers().count() < settings.replica_count as usize
        {
            return false;
        }
        let tuple_shards = (0..settings.tuple_shard_count).map(ShardId::tuple);
        for id in tuple_shards.chain((0..settings.chunk_shard_count).map(ShardId::chunk)) {
            let shard_index = self.shards.len();
            self.shards.push(ShardPlan {
                id,
                target_count: settings.replica_count as usize,
                members: Vec::new(),
                retiring: Vec::new(),
                failed: Vec::new(),
                leader: None,
                is_changeable: false,
                is_settled: false,
                is_current: false,
            });
            for _ in 0..settings.replica_count {
                let shard = &self.shards[shard_index];
                let candidates = self.list_candidates(shard);
                let target = candidates.min_by_key(|&server| {
                    (self.count_members_in_rack(shard, None, server), self.rank_load(shard, server))
                });
                self.add_member(shard_index, target.expect("replica_count servers are up"));
            }
        }
        // Nothing is copied yet, so the greedy choice can be improved for free.
        while (1..self.shards.len()).filter(|&shard| self.improve_shard(shard, usize::MAX)).count()
            > 0
        {}
        self.servers.iter_mut().for_each(|server| server.joining_count = 0);
        true
    }

    /// Gives each shard its target number of members on servers that are not dead or draining. The
    /// control shard goes first, and then the shards with the fewest working replicas.
    pub(super) fn repair_shards(&mut self) {
        let mut order: Vec<usize> =
            (0..self.shards.len()).filter(|&index| self.shards[index].is_changeable).collect();
        order.sort_by_key(|&index| {
            let shard = &self.shards[index];
            let is_working = |&&member: &&usize| self.servers[member].health != Health::Dead;
            (shard.id != ShardId::CONTROL, shard.members.iter().filter(is_working).count())
        });
        for shard_index in order {
            self.remove_failed_members(shard_index);
            while self.repair_member(shard_index) {}
        }
    }

    /// Keeps at least a majority of the target count, so that a fault which stops one replica after
    /// another cannot wear the shard down. The leader removes a voter, and lets its files be
    /// deleted, only while a majority of the others is current.
    fn remove_failed_members(&mut self, shard_index: usize) {
        for server in self.shards[shard_index].failed.clone() {
            let shard = &self.shards[shard_index];
            if shard.members.contains(&server) && shard.members.len() - 1 > shard.target_count / 2 {
                self.remove_member(shard_index, server);
            }
        }
    }

    /// Removes, adds or replaces one member, and returns whether it did.
    fn repair_member(&mut self, shard_index: usize) -> bool {
        let shard = &self.shards[shard_index];
        let Some(&worst) = shard.members.iter().max_by_key(|&&member| {
            (self.servers[member].health, self.count_members_in_rack(shard, Some(member), member))
        }) else {
            return false;
        };
        if shard.members.len() > shard.target_count {
            self.remove_member(shard_index, worst);
            return true;
        }
        let is_complete = shard.members.len() == shard.target_count;
        let is_evicted = |member: &&ServerIndex| self.servers[**member].health == Health::Evicted;
        let has_evicted_majority = is_evicted(&&worst)
            && 2 * shard.members.iter().filter(is_evicted).count() > shard.members.len();
        if is_complete && self.servers[worst].health < Health::Draining && !has_evicted_majority {
            return false;
        }
        let replaced = is_complete.then_some(worst);
        let Some(target) = self.choose_repair_target(shard, replaced) else { return false };
        self.add_member(shard_index, target);
        replaced.into_iter().for_each(|member| self.remove_member(shard_index, member));
        true
    }

    /// A busy server in a free rack is worth waiting for; a full one is not. Redundancy comes before
    /// a drain, so a draining server is the last resort for a copy that is missing.
    fn choose_repair_target(
        &self,
        shard: &ShardPlan,
        replaced: Option<ServerIndex>,
    ) -> Option<ServerIndex> {
        let is_copy_missing = replaced.is_none_or(|old| self.servers[old].health == Health::Dead);
        let is_candidate = |index: &ServerIndex| {
            let ServerPlan { health, pressure, .. } = self.servers[*index];
            let is_usable = health == Health::Up || (health == Health::Draining && is_copy_missing);
            is_usable
                && pressure < Pressure::Full
                && !shard.members.contains(index)
                && !shard.failed.contains(index)
        };
        let is_busy = |server: usize| self.servers[server].joining_count >= MAX_REPAIRS_PER_SERVER;
        let target = (0..self.servers.len()).filter(is_candidate).min_by_key(|&server| {
            let ServerPlan { health, pressure, .. } = self.servers[server];
            let same_rack_count = self.count_members_in_rack(shard, replaced, server);
            let needs_copy = !shard.retiring.contains(&server);
            let load = self.rank_load(shard, server);
            (health, same_rack_count, is_busy(server), needs_copy, pressure, load)
        });
        target.filter(|&server| !is_busy(server))
    }

    /// Starts moves that spread a shard over more racks or even out the servers.
    pub(super) fn balance_replicas(&mut self) {
        for shard_index in 0..self.shards.len() {
            let shard = &self.shards[shard_index];
            if shard.is_settled && shard.is_current {
                self.improve_shard(shard_index, MAX_MOVES_PER_SERVER);
            }
        }
    }

    /// Moves one member, if that reduces the number of members that share a rack, or else the sum
    /// of the squared replica counts. Both are bounded below, so balancing ends.
    fn improve_shard(&mut self, shard_index: usize, max_joining_count: usize) -> bool {
        let shard = &self.shards[shard_index];
        let count_replicas = |server: usize| self.servers[server].count_replicas(shard.id.kind);
        let targets = self.list_candidates(shard).filter(|&target| {
            let server = &self.servers[target];
            server.pressure == Pressure::Normal && server.joining_count < max_joining_count
        });
        let moves = targets.flat_map(|target| shard.members.iter().map(move |&old| (old, target)));
        let measure_gain = |(source, target): (usize, usize)| {
            let count_same_rack =
                |server| self.count_members_in_rack(shard, Some(source), server) as isize;
            let rack_gain = count_same_rack(source) - count_same_rack(target);
            (rack_gain, count_replicas(source) as isize - count_replicas(target) as isize - 1)
        };
        let best = moves.filter(|&candidate| measure_gain(candidate) > (0, 0)).min_by_key(
            |&(source, target)| {
                (Reverse(measure_gain((source, target))), self.rank_load(shard, target))
            },
        );
        let Some((source, target)) = best else { return false };
        self.add_member(shard_index, target);
        self.remove_member(shard_index, source);
        true
    }

    fn list_up_servers(&self) -> impl Iterator<Item = ServerIndex> {
        (0..self.servers.len()).filter(|&index| self.servers[index].health == Health::Up)
    }

    fn list_candidates(&self, shard: &ShardPlan) -> impl Iterator<Item = ServerIndex> {
        self.list_up_servers().filter(|server| !shard.members.contains(server))
    }

    /// Counts the members other than `excluded` that are in the rack of `server`.
    fn count_members_in_rack(
        &self,
        shard: &ShardPlan,
        excluded: Option<ServerIndex>,
        server: ServerIndex,
    ) -> usize {
        let others = shard.members.iter().filter(|&&member| Some(member) != excluded);
        others
            .filter(|&&other| self.servers[other].rack_index == self.servers[server].rack_index)
            .count()
    }

    /// Orders servers by load. Ties are broken differently for each shard, so that the shards of one
    /// server have many different peers, and its repair reads from all of them.
    fn rank_load(&self, shard: &ShardPlan, server: ServerIndex) -> (usize, u64) {
        let server = &self.servers[server];
        let shard_key = u64::from(shard.id.number) << 2 | shard.id.kind as u64;
        let seed = server.store.0.rotate_left(32) ^ shard_key;
        (server.count_replicas(shard.id.kind), fastrand::Rng::with_seed(seed).u64(..))
    }

    fn add_member(&mut self, shard_index: usize, member: ServerIndex) {
        let (shard, server) = (&mut self.shards[shard_index], &mut self.servers[member]);
        shard.members.push(member);
        shard.is_settled = false;
        server.replica_counts[shard.id.kind as usize] += 1;
        server.joining_count += 1;
    }

    fn remove_member(&mut self, shard_index: usize, member: ServerIndex) {
        let shard = &mut self.shards[shard_index];
        shard.members.retain(|&other| other != member);
        shard.is_settled = false;
        self.servers[member].replica_counts[shard.id.kind as usize] -= 1;
        // Until the next balancing, the leader that Raft elects is as good as any.
        shard.leader = shard.leader.filter(|&leader| leader != member);
    }
}
