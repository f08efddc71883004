//! The optional moves.
//!
//! Each lowers the first of these measures that it changes: the members that share a rack, the bytes
//! by which servers exceed `uneven_fill`, and the sum of the squared replica counts. All are bounded
//! below, so movement ends. The one exception takes a replica off a full server, which gets none back
//! until it has capacity. No move raises the first measure.

use std::cmp::Reverse;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::StoreId;

use super::{Health, Plan, ServerIndex, ShardPlan};

impl Plan<'_> {
    pub(super) fn compute_uneven_fill(&self) -> f64 {
        let bytes = self.shards.iter().map(|shard| shard.bytes as f64 * shard.target_count as f64);
        let servers = self.servers.iter().filter(|server| server.view.health <= Health::Silent);
        let capacity_bytes: f64 = servers.map(|server| server.view.capacity_bytes as f64).sum();
        let mean_fill = bytes.sum::<f64>() / capacity_bytes.max(1.0);
        (mean_fill + self.config.fill_tolerance).max(self.config.high_fill / 2.0)
    }

    pub(super) fn get_fill(&self, server: ServerIndex) -> f64 {
        self.servers[server].compute_fill(self.servers[server].member_bytes)
    }

    pub(super) fn list_uneven_stores(&self) -> Vec<StoreId> {
        let uneven = self.list_up_servers().filter(|&own| self.get_fill(own) > self.uneven_fill);
        uneven.map(|server| self.servers[server].view.descriptor.store).collect()
    }

    /// Moves replicas off the servers that are lastingly uneven or full. A full one gives up one
    /// replica at a time beyond its excess, since only it can tell how much capacity it needs.
    pub(super) fn relieve_servers(&mut self, is_stable: bool) {
        for source in self.list_up_servers().collect::<Vec<_>>() {
            let view = self.servers[source].view;
            let may_shed = view.is_lastingly_full || view.is_lastingly_uneven && is_stable;
            while (may_shed && self.get_fill(source) > self.uneven_fill
                || view.is_lastingly_full
                    && !view.is_freeing_space
                    && self.servers[source].retiring_count == 0)
                && let Some((shard_index, target)) = self.choose_relief(source)
            {
                self.move_member(shard_index, source, target);
            }
        }
    }

    /// Returns the largest shard on the fullest drive of `source` that fits elsewhere, and its target.
    fn choose_relief(&self, source: ServerIndex) -> Option<(usize, ServerIndex)> {
        let is_full = self.servers[source].view.is_lastingly_full;
        let shards = self.shards.iter().enumerate().filter(|(_, shard)| {
            shard.members.contains(&source)
                && shard.is_changeable
                && shard.is_settled
                && (is_full || shard.bytes > 0 && shard.is_current())
        });
        let moves = shards.filter_map(|(index, shard)| {
            let targets = self.list_move_targets(shard).filter(|&target| {
                self.stays_even(shard, target) && self.compute_rack_gain(shard, source, target) >= 0
            });
            let target = targets.min_by_key(|&target| {
                (
                    Reverse(self.compute_rack_gain(shard, source, target)),
                    self.rank_load(shard, target),
                )
            });
            Some((index, target?))
        });
        moves.max_by_key(|&(index, _)| {
            let shard = &self.shards[index];
            // The bits of a positive float have its order.
            (self.predict_drive_fill(shard, source).to_bits(), shard.bytes)
        })
    }

    /// Starts moves that spread a shard over more racks, or give a new server its share.
    pub(super) fn balance_replicas(&mut self) {
        for shard_index in 0..self.shards.len() {
            let shard = &self.shards[shard_index];
            let targets = self.list_gainful_targets(shard);
            let targets = targets.filter(|&target| self.accepts_move(shard, target));
            if shard.is_settled
                && shard.is_current()
                && let Some((source, target)) = self.choose_move(shard, targets)
            {
                self.move_member(shard_index, source, target);
            }
        }
    }

    /// Moves a member of a shard that has not been created yet, and returns whether it did.
    pub(super) fn improve_new_shard(&mut self, shard_index: usize) -> bool {
        let shard = &self.shards[shard_index];
        let best = self.choose_move(shard, self.list_gainful_targets(shard));
        best.inspect(|&(source, target)| self.move_member(shard_index, source, target)).is_some()
    }

    /// Lists the candidates that [`Self::choose_move`] may choose. In a balanced cluster there are none, so
    /// a plan does not compare every shard with every server.
    fn list_gainful_targets(&self, shard: &ShardPlan) -> impl Iterator<Item = ServerIndex> {
        let (members, kind) = (&shard.members, shard.id.kind);
        let shares_rack = members.iter().any(|&member| self.count_rack_peers(members, member) > 0);
        let counts = members.iter().map(|&member| self.servers[member].count_replicas(kind));
        let max_count = counts.max().unwrap_or(0);
        let targets = self.servers_by_count[kind as usize].iter();
        let targets = targets.take_while(move |(count, _)| shares_rack || count + 1 < max_count);
        targets.map(|&(_, server)| server).filter(|&server| shard.can_add_member(server))
    }

    fn choose_move(
        &self,
        shard: &ShardPlan,
        targets: impl Iterator<Item = ServerIndex>,
    ) -> Option<(ServerIndex, ServerIndex)> {
        let count_replicas = |server: usize| self.servers[server].count_replicas(shard.id.kind);
        let moves = targets.flat_map(|target| shard.members.iter().map(move |&old| (old, target)));
        let gains = moves.filter_map(|(source, target)| {
            let rack_gain = self.compute_rack_gain(shard, source, target);
            let count_gain = count_replicas(source) as isize - count_replicas(target) as isize;
            let evens_counts = count_gain > 1 && self.stays_even(shard, target);
            (rack_gain > 0 || rack_gain == 0 && evens_counts)
                .then_some(((rack_gain, count_gain), (source, target)))
        });
        let best =
            gains.min_by_key(|&(gain, (_, target))| (Reverse(gain), self.rank_load(shard, target)));
        best.map(|(_, best)| best)
    }

    fn list_move_targets(&self, shard: &ShardPlan) -> impl Iterator<Item = ServerIndex> {
        self.list_candidates(shard).filter(move |&target| self.accepts_move(shard, target))
    }

    fn accepts_move(&self, shard: &ShardPlan, target: ServerIndex) -> bool {
        let server = &self.servers[target];
        server.view.pressure == Pressure::Normal
            && !server.view.is_evicted
            && server.joining_count < self.config.max_moves_per_server
            && self.predict_drive_fill(shard, target) <= self.config.high_fill
            && self.has_memory_for(shard, target, self.config.max_fill)
    }

    fn stays_even(&self, shard: &ShardPlan, target: ServerIndex) -> bool {
        self.predict_fill(shard, target) <= self.uneven_fill - self.config.fill_tolerance / 2.0
    }

    /// Returns by how much a move lowers the number of pairs of members that share a rack.
    fn compute_rack_gain(&self, shard: &ShardPlan, source: usize, target: usize) -> isize {
        let others = shard.members.iter().filter(|&&member| member != source);
        self.count_rack_peers(others.clone(), source) as isize
            - self.count_rack_peers(others, target) as isize
    }

    fn move_member(&mut self, shard_index: usize, source: ServerIndex, target: ServerIndex) {
        self.add_member(shard_index, target);
        self.remove_member(shard_index, source);
    }
}

impl ShardPlan {
    fn is_current(&self) -> bool {
        self.members.iter().all(|member| self.current.contains(member))
    }
}
