//! Creates the replicas of shards, and keeps account of what each server holds.

use tuplelog_protocol::ids::{ShardId, ShardKind};
use tuplelog_state::control::Cluster;

use super::{Health, Plan, ServerIndex, ShardPlan};

impl Plan<'_> {
    /// Adds every shard but the control shard, or returns `false` if servers are still missing.
    pub(super) fn create_shards(&mut self, cluster: &Cluster) -> bool {
        let Some(settings) = cluster.settings() else { return false };
        // A server that was drained or has died since it registered is not waited for.
        if cluster.count_registered_names() < settings.initial_server_count as usize
            || self.servers.iter().any(|server| server.view.health == Health::Silent)
            || self.count_missing_members(
                &ShardPlan::new(ShardId::tuple(0), settings.replica_count as usize),
                &Vec::from_iter(self.list_up_servers()),
            ) > 0
        {
            return false;
        }
        for id in settings.iter_data_shards() {
            let shard_index = self.shards.len();
            self.shards.push(ShardPlan::new(id, settings.replica_count as usize));
            for _ in 0..settings.replica_count {
                let shard = &self.shards[shard_index];
                let target = self.choose_first_member(shard);
                self.add_member(shard_index, target.expect("replica_count servers are up"));
            }
        }
        // Nothing is copied yet, so the greedy choice can be improved for free.
        while (1..self.shards.len()).filter(|&shard| self.improve_new_shard(shard)).count() > 0 {}
        true
    }

    fn choose_first_member(&self, shard: &ShardPlan) -> Option<ServerIndex> {
        let count_peers = |server| self.count_rack_peers(&shard.members, server);
        let candidates = self.servers_by_count[shard.id.kind as usize].iter();
        let candidates = candidates.filter(|(_, server)| shard.can_add_member(*server));
        // No server with more members than one in a further rack can be better.
        let spread = candidates.clone().find(|(_, server)| count_peers(*server) == 0);
        (candidates.take_while(|(count, _)| spread.is_none_or(|(max_count, _)| count <= max_count)))
            .map(|&(_, server)| server)
            .min_by_key(|&server| (count_peers(server), self.rank_load(shard, server)))
    }

    pub(super) fn list_up_servers(&self) -> impl Iterator<Item = ServerIndex> {
        (0..self.servers.len()).filter(|&index| self.get_health(index) == Health::Up)
    }

    pub(super) fn list_candidates(&self, shard: &ShardPlan) -> impl Iterator<Item = ServerIndex> {
        self.list_up_servers().filter(|server| shard.can_add_member(*server))
    }

    /// Counts those of `members`, other than `server`, that are in its rack.
    pub(super) fn count_rack_peers<'a>(
        &self,
        members: impl IntoIterator<Item = &'a ServerIndex>,
        server: ServerIndex,
    ) -> usize {
        let rack_index = self.servers[server].rack_index;
        let is_peer =
            |&&other: &&usize| other != server && self.servers[other].rack_index == rack_index;
        members.into_iter().filter(is_peer).count()
    }

    /// Returns the fill of `server` once it has a replica of `shard`, before any of its own has left.
    pub(super) fn predict_fill(&self, shard: &ShardPlan, server: ServerIndex) -> f64 {
        let new_bytes = if shard.retiring.contains(&server) { 0 } else { shard.bytes };
        let server = &self.servers[server];
        server.compute_fill(server.member_bytes + server.retiring_bytes + new_bytes)
    }

    /// Like [`Self::predict_fill`], for the drive that holds `shard`. Every limit on a move applies to this.
    /// For a member, it returns the present fill.
    pub(super) fn predict_drive_fill(&self, shard: &ShardPlan, server: ServerIndex) -> f64 {
        let (is_member, own) = (shard.members.contains(&server), &self.servers[server]);
        let Some(index) = own.view.drives.get_drive_index(shard.id) else {
            return if is_member {
                self.get_fill(server)
            } else {
                self.predict_fill(shard, server)
            };
        };
        let new_bytes = if is_member || shard.retiring.contains(&server) { 0 } else { shard.bytes };
        (own.drive_bytes[index] + new_bytes) as f64
            / own.view.drives.capacities[index].max(1) as f64
    }

    /// Like [`Self::predict_fill`], for the memory of the tuple engine of `shard`, if `server` has reported it.
    pub(super) fn predict_memory_fill(
        &self,
        shard: &ShardPlan,
        server: ServerIndex,
    ) -> Option<f64> {
        let has_replica = shard.members.contains(&server) || shard.retiring.contains(&server);
        let new_bytes = if has_replica { 0 } else { shard.memory_bytes };
        let server = &self.servers[server];
        let index = server.get_tuple_engine_index(shard.id)?;
        Some(
            (server.memory_bytes[index] + new_bytes) as f64
                / server.view.memory_limits[index].max(1) as f64,
        )
    }

    pub(super) fn has_memory_for(
        &self,
        shard: &ShardPlan,
        server: ServerIndex,
        max_fill: f64,
    ) -> bool {
        shard.id.kind != ShardKind::Tuple
            || self.predict_memory_fill(shard, server).is_some_and(|fill| fill <= max_fill)
    }

    /// Orders servers by load. Ties are broken differently for each shard, so that the shards of one
    /// server have many different peers, and its repair reads from all of them.
    pub(super) fn rank_load(&self, shard: &ShardPlan, server: ServerIndex) -> impl Ord + use<> {
        let server = &self.servers[server];
        let shard_key = u64::from(shard.id.number) << 2 | shard.id.kind as u64;
        let seed = server.view.descriptor.store.0.rotate_left(32) ^ shard_key;
        let tie_breaker = fastrand::Rng::with_seed(seed).u64(..);
        (server.count_replicas(shard.id.kind), server.member_bytes, tie_breaker)
    }

    fn change_replica_count(&mut self, kind: ShardKind, server: ServerIndex, change: isize) {
        let count = &mut self.servers[server].replica_counts[kind as usize];
        let is_up = self.servers_by_count[kind as usize].remove(&(*count, server));
        *count = count.checked_add_signed(change).expect("the server has that member");
        self.servers_by_count[kind as usize].extend(is_up.then_some((*count, server)));
    }

    pub(super) fn add_member(&mut self, shard_index: usize, member: ServerIndex) {
        self.change_replica_count(self.shards[shard_index].id.kind, member, 1);
        let (shard, server) = (&mut self.shards[shard_index], &mut self.servers[member]);
        assert!(shard.can_add_member(member), "{} already has a replica there", shard.id);
        shard.members.push(member);
        shard.joining.push(member);
        shard.is_settled = false;
        server.joining_count += 1;
        server.member_bytes += shard.bytes;
        if shard.retiring.extract_if(.., |former| *former == member).count() > 0 {
            server.retiring_count -= 1;
            server.retiring_bytes -= shard.bytes;
        } else {
            server.reserve_memory(shard);
            server.reserve_drive_space(shard);
        }
    }

    pub(super) fn remove_member(&mut self, shard_index: usize, member: ServerIndex) {
        self.change_replica_count(self.shards[shard_index].id.kind, member, -1);
        let (shard, server) = (&mut self.shards[shard_index], &mut self.servers[member]);
        shard.members.retain(|&other| other != member);
        shard.retiring.push(member);
        shard.is_settled = false;
        server.joining_count -= shard.joining.extract_if(.., |other| *other == member).count();
        server.member_bytes -= shard.bytes;
        server.retiring_count += 1;
        server.retiring_bytes += shard.bytes;
        // Until the next balancing, the leader that Raft elects is as good as any.
        shard.leader = shard.leader.filter(|&leader| leader != member);
    }
}

impl ShardPlan {
    pub(super) fn list_other_members(&self, member: ServerIndex) -> Vec<ServerIndex> {
        self.members.iter().copied().filter(|&other| other != member).collect()
    }

    pub(super) fn can_add_member(&self, server: ServerIndex) -> bool {
        !self.members.contains(&server) && !self.failed.contains(&server)
    }
}
