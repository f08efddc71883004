//! Balances the preferred leaders.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tuplelog_protocol::cluster::MIN_LARGE_SERVER_COUNT;
use tuplelog_protocol::ids::{ShardId, ShardKind};

use super::{Plan, ServerIndex, ShardLoads};

/// A leader moves only if its new server then has at most this fraction of the load that its old
/// one has now. Noise within that margin cannot move it back.
const MAX_TARGET_LOAD_FRACTION: f64 = 0.9;
/// Each shard counts for this fraction of the mean load besides its own, so idle ones are spread too.
const BASE_LOAD_FRACTION: f64 = 0.1;
/// A server becomes hot at this multiple of the mean load, and stays so down to the second.
const HOT_LOAD_RATIO: f64 = 3.0;
const LASTING_HOT_LOAD_RATIO: f64 = 2.5;

impl Plan<'_> {
    /// Gives the servers equal shares of the leaders of each kind, as far as the members allow. The
    /// control shard has no preferred leader, because each change of its leader restarts every lease.
    pub(super) fn balance_leaders(&mut self, loads: &ShardLoads) {
        self.reserve_control_members();
        let tuple_shards = self.assign_missing_leaders(ShardKind::Tuple);
        match loads {
            ShardLoads::Idle => self.balance_counts(tuple_shards),
            ShardLoads::Unknown => {}
            ShardLoads::Measured(rates) => {
                let server_loads = self.balance_loads(&tuple_shards, rates);
                self.reserve_hot_servers(&server_loads);
            }
        }
        for kind in [ShardKind::Chunk, ShardKind::Checkpoint] {
            let led_shards = self.assign_missing_leaders(kind);
            if *loads != ShardLoads::Unknown {
                self.balance_counts(led_shards);
            }
        }
    }

    /// The link of the server with the hottest key limits the whole cluster, and the leader of a chunk sends it twice.
    fn reserve_hot_servers(&mut self, server_loads: &[f64]) {
        let leader_count = self.servers.iter().filter(|server| server.can_lead()).count();
        let mean_load = server_loads.iter().sum::<f64>() / leader_count as f64;
        let chunk_shards = self.shards.iter().filter(|shard| shard.id.kind.stores_chunks());
        let chunk_leaders = BTreeSet::from_iter(chunk_shards.filter_map(|shard| shard.leader));
        for (index, (server, load)) in self.servers.iter_mut().zip(server_loads).enumerate() {
            let is_cold = chunk_leaders.contains(&index);
            let min_ratio = if is_cold { HOT_LOAD_RATIO } else { LASTING_HOT_LOAD_RATIO };
            server.is_reserved_for_calls = *load >= min_ratio * mean_load;
        }
    }

    fn reserve_control_members(&mut self) {
        let server_count = self.servers.iter().filter(|server| !server.view.is_leaving).count();
        let control = self.shards.iter().filter(|shard| shard.id == ShardId::CONTROL);
        for &member in control.flat_map(|shard| &shard.members) {
            self.servers[member].is_reserved_for_control =
                server_count >= MIN_LARGE_SERVER_COUNT as usize;
        }
    }

    fn balance_counts(&mut self, mut led_shards: Vec<Vec<usize>>) {
        while let Some(transfers) = self.find_transfers(&led_shards) {
            for (shard, source, target) in transfers {
                led_shards[source].retain(|&other| other != shard);
                led_shards[target].push(shard);
                self.shards[shard].leader = Some(target);
            }
        }
    }

    /// Repeats the transfer that most reduces the sum of the squared loads of the servers, and returns those loads.
    fn balance_loads(
        &mut self,
        led_shards: &[Vec<usize>],
        rates: &BTreeMap<ShardId, f64>,
    ) -> Vec<f64> {
        let base_load = BASE_LOAD_FRACTION * rates.values().sum::<f64>() / rates.len() as f64;
        let get_load = |shard: ShardId| base_load + rates.get(&shard).unwrap_or(&0.0);
        let shard_loads: Vec<f64> = self.shards.iter().map(|shard| get_load(shard.id)).collect();
        let sum_loads = |shards: &Vec<usize>| shards.iter().map(|&shard| shard_loads[shard]).sum();
        let mut server_loads: Vec<f64> = led_shards.iter().map(sum_loads).collect();
        loop {
            let transfers =
                led_shards.iter().flatten().flat_map(|&shard| self.list_transfers(shard));
            let gains = transfers.filter_map(|transfer @ (shard, source, target)| {
                let new_load = server_loads[target] + shard_loads[shard];
                (new_load <= MAX_TARGET_LOAD_FRACTION * server_loads[source])
                    .then(|| (shard_loads[shard] * (server_loads[source] - new_load), transfer))
            });
            let best = gains.max_by(|first, second| first.0.total_cmp(&second.0));
            let Some((_, (shard, source, target))) = best else { return server_loads };
            server_loads[source] -= shard_loads[shard];
            server_loads[target] += shard_loads[shard];
            self.shards[shard].leader = Some(target);
        }
    }

    fn list_transfers(&self, shard: usize) -> impl Iterator<Item = Transfer> {
        let members = self.shards[shard].members.iter().copied();
        let targets = members.filter(|&target| self.servers[target].can_lead());
        targets.filter_map(move |target| Some((shard, self.shards[shard].leader?, target)))
    }

    /// Returns the indexes of the shards that each server leads.
    fn assign_missing_leaders(&mut self, kind: ShardKind) -> Vec<Vec<usize>> {
        let mut led_shards = vec![Vec::new(); self.servers.len()];
        let shards = self.shards.iter_mut().enumerate().filter(|(_, shard)| shard.id.kind == kind);
        let can_lead = |server: ServerIndex| self.servers[server].can_lead();
        let (led, leaderless): (Vec<_>, Vec<_>) =
            shards.partition(|(_, shard)| shard.leader.is_some_and(can_lead));
        for (index, shard) in led.into_iter().chain(leaderless) {
            let members = shard.members.iter().copied();
            let least_loaded =
                members.min_by_key(|&member| (!can_lead(member), led_shards[member].len()));
            shard.leader = shard.leader.filter(|&leader| can_lead(leader)).or(least_loaded);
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
                    let can_lead = self.servers[target].can_lead();
                    if can_lead && !std::mem::replace(&mut is_visited[target], true) {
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
