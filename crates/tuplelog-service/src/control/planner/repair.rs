//! Replaces the replicas of dead and draining servers, and those that stay behind their leaders.
//!
//! The replacement joins as a further member, and the old one stays until that can vote. So a shard
//! whose server returns has a member too many, and drops the one that is unfinished. No leader of
//! the control shard has to remember why a copy began.

use tuplelog_protocol::cluster::{CONTROL_REPLICA_COUNT, Pressure};
use tuplelog_protocol::ids::ShardId;

use super::{Health, Plan, ServerIndex, ShardPlan};

impl Plan<'_> {
    /// Gives each shard its target number of members on servers that are not dead or draining. The
    /// shards with the fewest working replicas get the free space first.
    pub(super) fn repair_shards(&mut self) {
        let mut order: Vec<usize> =
            (0..self.shards.len()).filter(|&index| self.shards[index].is_changeable).collect();
        order.sort_by_key(|&index| self.list_members(&self.shards[index], Health::Draining).len());
        for shard_index in order {
            self.remove_failed_members(shard_index);
            self.redirect_lagging_replacements(shard_index);
            while let Some(target) = self.choose_repair_target(&self.shards[shard_index], |_| true)
            {
                self.add_member(shard_index, target);
            }
            while let Some(member) = self.choose_surplus_member(&self.shards[shard_index]) {
                self.remove_member(shard_index, member);
            }
        }
    }

    /// A copy to a server that is slower than the writes of its shard would never end. It never returns to
    /// a server that it has left, so among equally slow servers it stays on the last.
    fn redirect_lagging_replacements(&mut self, shard_index: usize) {
        for member in self.shards[shard_index].lagging_replacements.clone() {
            if self.shards[shard_index].members.contains(&member) {
                // The new target may need its share of a rack.
                self.remove_member(shard_index, member);
                let is_allowed = |server: usize| {
                    let view = self.servers[server].view;
                    server != member
                        && !view.is_evicted
                        && !view.slow_target_shards.contains(&self.shards[shard_index].id)
                };
                let target = self.choose_repair_target(&self.shards[shard_index], is_allowed);
                self.add_member(shard_index, target.unwrap_or(member));
            }
        }
    }

    /// Returns the members of `shard` that count, although they may be silent.
    ///
    /// A rebooted voter of five needs all its peers, or a leader that three others elect. The control shard is
    /// small, so if one rack has cost it two voters, it replaces one without waiting for the repair delay.
    fn list_staying_members(&self, shard: &ShardPlan) -> Vec<ServerIndex> {
        let staying = self.list_members(shard, Health::Silent);
        if shard.id != ShardId::CONTROL || shard.members.len() != CONTROL_REPLICA_COUNT {
            return staying;
        }
        let (silent, working): (Vec<_>, Vec<_>) =
            staying.iter().partition(|&&member| self.servers[member].view.is_lastingly_silent);
        match silent[..] {
            [first, second] if self.count_rack_peers([&first], second) == 1 => working,
            _ => staying,
        }
    }

    /// A copy to a server that stays full would never end. The replacement of an exhausted server
    /// continues, also under a new control leader that has yet to see it stay full.
    fn get_member_health(&self, shard: &ShardPlan, member: ServerIndex) -> Health {
        let view = self.servers[member].view;
        let is_stuck = view.is_lastingly_full
            && view.pressure >= Pressure::Full
            && shard.joining.contains(&member)
            && !shard.current.contains(&member);
        let is_being_replaced = view.pressure >= Pressure::Exhausted
            && shard.members.len() > shard.target_count
            && !shard.joining.contains(&member);
        match (is_stuck, is_being_replaced || shard.lagging.contains(&member)) {
            (true, _) => Health::Dead,
            (false, true) => view.health.max(Health::Draining),
            (false, false) => view.health,
        }
    }

    pub(super) fn list_members(&self, shard: &ShardPlan, worst_health: Health) -> Vec<ServerIndex> {
        let members = shard.members.iter().copied();
        members.filter(|&member| self.get_member_health(shard, member) <= worst_health).collect()
    }

    /// Keeps at least a majority of the target count, so that a fault which stops one replica after
    /// another cannot wear the shard down. The leader removes a voter, and lets its files be
    /// deleted, only while a majority of the others is current.
    fn remove_failed_members(&mut self, shard_index: usize) {
        for server in self.shards[shard_index].failed.clone() {
            let shard = &self.shards[shard_index];
            if shard.members.contains(&server)
                && shard.members.len() - 1 > shard.target_count / 2
                && self.allows_members(shard, &shard.list_other_members(server))
            {
                self.remove_member(shard_index, server);
            }
        }
    }

    /// Returns the memory fill up to which a copy that `shard` needs for its safety may take `target`, given
    /// its `member`. A backlog can keep that at its limit for ever, and `target` has other shards too. So the
    /// shard of the backlog gets `fill_tolerance` on top. No other shard spreads the stall of a full member.
    fn compute_max_memory_fill(
        &self,
        shard: &ShardPlan,
        member: ServerIndex,
        target: ServerIndex,
    ) -> Option<f64> {
        let (fill, server) = (self.predict_memory_fill(shard, member)?, &self.servers[member]);
        let limit_bytes = server.view.memory_limits[server.get_tuple_engine_index(shard.id)?];
        let shard_fill = shard.memory_bytes as f64 / limit_bytes as f64;
        let is_full = fill > self.config.max_fill && server.view.pressure >= Pressure::Full;
        if shard_fill > self.config.max_fill || is_full && 2.0 * shard_fill > fill {
            return Some(fill + self.config.fill_tolerance);
        }
        let is_stalled_only_by_target = |other: &ShardPlan| {
            other.id.kind == shard.id.kind
                && other.members.contains(&target)
                && !other.members.contains(&member)
        };
        let spreads_stall = is_full
            && self.get_member_health(shard, member) != Health::Draining
            && self.shards.iter().any(is_stalled_only_by_target);
        (!spreads_stall).then_some(fill)
    }

    /// Returns the server for the next replica, if `shard` needs one and it fits anywhere.
    ///
    /// Only a missing copy goes to a draining server or past `high_fill`. It may make its target as
    /// full as a server that the shard already waits for.
    fn choose_repair_target(
        &self,
        shard: &ShardPlan,
        is_allowed: impl Fn(ServerIndex) -> bool,
    ) -> Option<ServerIndex> {
        let staying = self.list_staying_members(shard);
        let working = self.list_members(shard, Health::Draining);
        if self.count_missing_members(shard, &staying) == 0 {
            return None;
        }
        let is_copy_missing = working.len() < shard.target_count;
        let max_fill = match is_copy_missing {
            // A fill above 1 is that of a member whose logs have not all reported their capacity.
            true => (working.iter().map(|&member| self.predict_drive_fill(shard, member)))
                .filter(|fill| *fill <= 1.0)
                .fold(self.config.max_fill, f64::max),
            false => self.config.high_fill,
        };
        let has_memory = |server| {
            let limits = working
                .iter()
                .filter_map(|&member| self.compute_max_memory_fill(shard, member, server));
            let mut limits = [self.config.max_fill].into_iter().chain(limits);
            limits.any(|limit| self.has_memory_for(shard, server, limit))
        };
        let is_candidate = |&server: &ServerIndex| {
            let view = self.servers[server].view;
            let has_capacity = view.pressure < Pressure::Full
                && self.predict_drive_fill(shard, server) <= max_fill
                && has_memory(server);
            (view.health == Health::Up || view.health == Health::Draining && is_copy_missing)
                && (has_capacity || shard.current.contains(&server))
                && (!view.is_evicted || is_copy_missing || shard.lagging.is_empty())
                && is_allowed(server)
                && shard.can_add_member(server)
                && self.has_rack_capacity(shard, &staying, server)
                && self.allows_members(shard, &[&shard.members[..], &[server]].concat())
        };
        (0..self.servers.len()).filter(is_candidate).min_by_key(|&server| {
            let (view, fill) = (self.servers[server].view, self.predict_fill(shard, server));
            (
                view.health,
                self.count_rack_peers(&staying, server),
                !shard.retiring.contains(&server),
                view.is_evicted,
                self.predict_drive_fill(shard, server) > self.config.high_fill,
                fill > self.uneven_fill,
                self.rank_load(shard, server),
            )
        })
    }

    /// Returns a member that `shard` can do without now.
    fn choose_surplus_member(&self, shard: &ShardPlan) -> Option<ServerIndex> {
        if shard.members.len() <= shard.target_count {
            return None;
        }
        let up = self.list_members(shard, Health::Up);
        let missing_count = self.count_missing_members(shard, &shard.members);
        let is_dispensable = |&member: &ServerIndex| {
            let others = shard.list_other_members(member);
            self.count_missing_members(shard, &others) == missing_count
                && self.allows_members(shard, &others)
        };
        let is_cancelled = |member| {
            let others = Vec::from_iter(up.iter().copied().filter(|&other| other != member));
            up.len() > shard.target_count
                && self.count_missing_members(shard, &others)
                    == self.count_missing_members(shard, &up)
        };
        let worst = shard.members.iter().copied().filter(is_dispensable).max_by_key(|&member| {
            let is_joining = shard.joining.contains(&member);
            (
                is_joining && is_cancelled(member),
                self.get_member_health(shard, member),
                is_joining,
                self.count_rack_peers(&shard.members, member),
                !shard.current.contains(&member),
                self.rank_load(shard, member),
            )
        })?;
        (shard.joining.is_empty() || shard.joining.contains(&worst)).then_some(worst)
    }
}
