//! Balances the preferred leaders.

use std::cmp::Reverse;
use std::collections::VecDeque;

use tuplelog_protocol::ids::ShardKind;

use super::{Health, Plan, ServerIndex};

impl Plan {
    /// Makes the numbers of leaders of each kind as equal as the members allow. The control shard
    /// has no preferred leader, because each change of its leader restarts every lease.
    pub(super) fn balance_leaders(&mut self) {
        for kind in [ShardKind::Tuple, ShardKind::Chunk] {
            let mut led_shards = self.assign_missing_leaders(kind);
            while let Some(transfers) = self.find_transfers(&led_shards) {
                for (shard, source, target) in transfers {
                    led_shards[source].retain(|&other| other != shard);
                    led_shards[target].push(shard);
                    self.shards[shard].leader = Some(target);
                }
            }
        }
    }

    /// Returns the indexes of the shards that each server leads.
    fn assign_missing_leaders(&mut self, kind: ShardKind) -> Vec<Vec<usize>> {
        let mut led_shards = vec![Vec::new(); self.servers.len()];
        let shards = self.shards.iter_mut().enumerate().filter(|(_, shard)| shard.id.kind == kind);
        let is_up = |server: ServerIndex| self.servers[server].health == Health::Up;
        let (led, leaderless): (Vec<_>, Vec<_>) =
            shards.partition(|(_, shard)| shard.leader.is_some_and(is_up));
        for (index, shard) in led.into_iter().chain(leaderless) {
            let members = shard.members.iter().copied();
            let least_loaded =
                members.min_by_key(|&member| (!is_up(member), led_shards[member].len()));
            shard.leader = shard.leader.filter(|&leader| is_up(leader)).or(least_loaded);
            shard.leader.into_iter().for_each(|leader| led_shards[leader].push(index));
        }
        led_shards
    }

    /// Finds a chain of transfers `(shard, source, target)` from some server to one with at least
    /// two leaders fewer. The servers in between keep their counts. Single transfers would stop at
    /// counts such as 3, 2, 1 whenever the first and the last server share no shard.
    fn find_transfers(&self, led_shards: &[Vec<usize>]) -> Option<Vec<Transfer>> {
        let mut starts: Vec<ServerIndex> = (0..self.servers.len()).collect();
        starts.sort_by_key(|&server| Reverse(led_shards[server].len()));
        // What a search has visited in vain cannot help a later start, which has no more leaders.
        let mut is_visited = vec![false; self.servers.len()];
        starts.into_iter().find_map(|start| self.search_chain(led_shards, start, &mut is_visited))
    }

    fn search_chain(
        &self,
        led_shards: &[Vec<usize>],
        start: ServerIndex,
        is_visited: &mut [bool],
    ) -> Option<Vec<Transfer>> {
        let mut queue = VecDeque::new();
        if !std::mem::replace(&mut is_visited[start], true) {
            queue.push_back((start, Vec::new()));
        }
        while let Some((source, chain)) = queue.pop_front() {
            if led_shards[source].len() + 2 <= led_shards[start].len() {
                return Some(chain);
            }
            for &shard in &led_shards[source] {
                for &target in &self.shards[shard].members {
                    let is_up = self.servers[target].health == Health::Up;
                    if is_up && !std::mem::replace(&mut is_visited[target], true) {
                        queue
                            .push_back((target, [&chain[..], &[(shard, source, target)]].concat()));
                    }
                }
            }
        }
        None
    }
}

/// The index of a shard, its preferred leader, and the next one.
type Transfer = (usize, ServerIndex, ServerIndex);
