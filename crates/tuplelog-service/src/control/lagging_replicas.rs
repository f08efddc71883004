//! Finds the replicas that stay behind their leaders, because their server is slower than its share of the writes.
//!
//! Such a replica is no copy: after the loss of another, its shard commits nothing until it has caught up over
//! the slow link or disk. So the planner replaces it. Three causes of lag move nothing, because a new replica would
//! lag too: a catch-up that advances, a slow leader, and an overload of many servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::health::EvictionCause;
use tuplelog_protocol::ids::{ShardId, StoreId};

use super::clock::Uptime;
use super::penalty::Penalty;
use super::planner::MovementConfig;

/// A catch-up does not converge once a server has copied this many times the size of all its replicas.
const MAX_COPY_RATIO: u64 = 2;
/// Without an eviction, lag is the fault of at most one in this many servers.
const SERVERS_PER_OUTLIER: usize = 4;

pub(super) struct ServerSample {
    /// Whether it is down, starting, hung or full. Other rules decide on its replicas then.
    pub is_absent: bool,
    pub eviction: Option<EvictionCause>,
    /// Since it started.
    pub copied_bytes: u64,
}

/// A member of a placement.
pub(super) struct ReplicaSample {
    pub shard: ShardId,
    pub store: StoreId,
    /// `None` if no leader has reported recently. The flags then have no meaning.
    pub leader: Option<StoreId>,
    pub is_current: bool,
    pub is_learner: bool,
    /// What a new replica has to copy.
    pub bytes: u64,
}

/// A replica that is behind, or has recently been.
#[derive(Clone, Copy, Default)]
struct Lag {
    /// The time for which it was behind, less the time since for which it was current. A snapshot makes
    /// a slow replica current for a moment.
    duration: Duration,
    behind_at: Uptime,
    /// Whether it has not been current since it was added, or since its server was absent.
    is_catching_up: bool,
    needs_replacement: bool,
}

#[derive(Default)]
struct ServerRecord {
    /// Its `copied_bytes` when its catch-up began.
    first_copied_bytes: Option<u64>,
    /// Its `copied_bytes`, and since when it has been catching up without copying more.
    last_progress: (u64, Uptime),
    /// Whether it is catching up, which explains the lag of all its replicas.
    is_excused: bool,
    /// Whether it is evicted, or has been during `penalty`.
    is_diagnosed: bool,
    /// Active while one of its replicas needs a replacement, and for a time afterwards.
    penalty: Penalty,
}

#[derive(Default)]
pub(super) struct LaggingReplicas {
    lags: BTreeMap<(StoreId, ShardId), Lag>,
    servers: BTreeMap<StoreId, ServerRecord>,
    /// The learners that have needed a replacement. Each is kept until its shard has no learner.
    slow_targets: BTreeSet<(StoreId, ShardId)>,
    /// The time for which many servers lagged, less the time since. One is always the last to catch up.
    overload_duration: Duration,
    updated_at: Uptime,
}

impl LaggingReplicas {
    /// `servers` has the store of each of `replicas`.
    pub fn update_lags(
        &mut self,
        config: &MovementConfig,
        servers: &BTreeMap<StoreId, ServerSample>,
        replicas: &[ReplicaSample],
        now: Uptime,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.lags = BTreeMap::from_iter(replicas.iter().filter_map(|replica| {
            let lag = self.advance_lag(config, &servers[&replica.store], replica, elapsed, now)?;
            Some(((replica.store, replica.shard), lag))
        }));
        self.update_servers(config, servers, replicas, now);
        let culprits = self.find_culprits(config, servers, replicas, now);
        self.overload_duration = match self.is_overload(servers, &culprits) {
            true => config.min_imbalance_duration.min(self.overload_duration + elapsed),
            false => self.overload_duration.saturating_sub(elapsed),
        };
        for replica in replicas.iter().filter(|replica| !servers[&replica.store].is_absent) {
            let ReplicaSample { shard, store, bytes, .. } = *replica;
            let Some(lag) = self.lags.get_mut(&(store, shard)) else { continue };
            let server = self.servers.entry(store).or_default();
            let copy_time = Duration::from_secs_f64(bytes as f64 / config.repair_bytes_per_second);
            if lag.needs_replacement {
                server.penalty.record_fault(&config.lag_penalty, now);
            } else if server.is_excused
                || !culprits.contains(&store)
                || !self.overload_duration.is_zero()
            {
                lag.duration = lag.duration.min(config.lag_timeout / 2);
            } else if lag.duration >= config.lag_timeout + copy_time {
                tracing::warn!(%shard, %store, duration = ?lag.duration, "a replica stays behind its leader");
                lag.needs_replacement = true;
                server.penalty.record_fault(&config.lag_penalty, now);
            }
            if lag.needs_replacement && replica.is_learner {
                self.slow_targets.insert((store, shard));
            }
        }
        self.slow_targets.retain(|&(_, shard)| {
            replicas
                .iter()
                .any(|own| own.shard == shard && (own.is_learner || own.leader.is_none()))
        });
    }

    fn advance_lag(
        &self,
        config: &MovementConfig,
        server: &ServerSample,
        replica: &ReplicaSample,
        elapsed: Duration,
        now: Uptime,
    ) -> Option<Lag> {
        let old = self.lags.get(&(replica.store, replica.shard)).copied();
        if server.is_absent {
            let lag = old.unwrap_or_default();
            let duration = lag.duration.saturating_sub(elapsed);
            return Some(Lag { duration, is_catching_up: true, ..lag });
        }
        if replica.leader.is_none() {
            return old;
        }
        if replica.is_current {
            let lag = old.filter(|lag| now - lag.behind_at < config.lag_timeout)?;
            let duration = lag.duration.checked_sub(elapsed)?;
            return Some(Lag { duration, is_catching_up: false, ..lag });
        }
        let lag = old.unwrap_or(Lag { is_catching_up: replica.is_learner, ..Lag::default() });
        Some(Lag { duration: lag.duration + elapsed, behind_at: now, ..lag })
    }

    fn update_servers(
        &mut self,
        config: &MovementConfig,
        servers: &BTreeMap<StoreId, ServerSample>,
        replicas: &[ReplicaSample],
        now: Uptime,
    ) {
        self.servers.retain(|store, _| servers.contains_key(store));
        let mut sizes = BTreeMap::<StoreId, u64>::new();
        replicas.iter().for_each(|own| *sizes.entry(own.store).or_default() += own.bytes);
        let catching_up = self.lags.iter().filter(|(_, lag)| lag.is_catching_up);
        let catching_up = BTreeSet::from_iter(catching_up.map(|((store, _), _)| *store));
        for (store, sample) in servers {
            let server = self.servers.entry(*store).or_default();
            let first_bytes = server.first_copied_bytes.filter(|_| !sample.is_absent);
            server.first_copied_bytes =
                catching_up.contains(store).then(|| first_bytes.unwrap_or(sample.copied_bytes));
            let is_converging = server.first_copied_bytes.is_some_and(|first_bytes| {
                sample.copied_bytes.saturating_sub(first_bytes) <= MAX_COPY_RATIO * sizes[store]
            });
            let is_slow =
                matches!(sample.eviction, Some(EvictionCause::Slow | EvictionCause::SlowDisk));
            if first_bytes.is_none() || server.last_progress.0 != sample.copied_bytes {
                server.last_progress = (sample.copied_bytes, now);
            }
            // A healthy server may wait this long for its leaders, or replay its logs.
            let is_stalled = sample.eviction.is_some()
                && now - server.last_progress.1 >= config.min_imbalance_duration;
            let has_penalty = server.penalty.is_active(now);
            server.is_excused = is_converging && !is_slow && !is_stalled && !has_penalty;
            server.is_diagnosed = sample.eviction.is_some() || has_penalty && server.is_diagnosed;
        }
    }

    /// Returns the servers with a penalty, and one end of each link between a leader and a replica that is
    /// behind it. That is the end with a known fault, or else with more such links, or else the follower.
    fn find_culprits(
        &self,
        config: &MovementConfig,
        servers: &BTreeMap<StoreId, ServerSample>,
        replicas: &[ReplicaSample],
        now: Uptime,
    ) -> BTreeSet<StoreId> {
        let links = BTreeSet::from_iter(replicas.iter().filter_map(|replica| {
            let lag = self.lags.get(&(replica.store, replica.shard))?;
            let is_explained = servers[&replica.store].is_absent
                || lag.is_catching_up && self.servers[&replica.store].is_excused;
            let leader = replica.leader.filter(|leader| servers.contains_key(leader))?;
            (!is_explained && lag.duration >= config.lag_timeout / 4)
                .then_some((leader, replica.store))
        }));
        let mut link_counts = BTreeMap::<StoreId, usize>::new();
        for store in links.iter().flat_map(|&(leader, follower)| [leader, follower]) {
            *link_counts.entry(store).or_default() += 1;
        }
        let rank_store = |store| {
            let has_fault = self.servers[&store].is_diagnosed || self.has_penalty(store, now);
            (has_fault, link_counts[&store])
        };
        let ends = links.iter().map(|&(leader, follower)| {
            if rank_store(leader) > rank_store(follower) { leader } else { follower }
        });
        let present = servers.iter().filter(|(_, server)| !server.is_absent);
        let penalized = present.map(|(store, _)| *store).filter(|own| self.has_penalty(*own, now));
        ends.chain(penalized).collect()
    }

    /// The servers with a penalty are among `culprits`. So moves that overload their targets do not spread.
    fn is_overload(
        &self,
        servers: &BTreeMap<StoreId, ServerSample>,
        culprits: &BTreeSet<StoreId>,
    ) -> bool {
        let server_count = servers.values().filter(|server| !server.is_absent).count();
        let max_count = match culprits.iter().all(|store| self.servers[store].is_diagnosed) {
            true => server_count.saturating_sub(1) / 2,
            false => server_count / SERVERS_PER_OUTLIER,
        };
        culprits.len() > max_count.max(1)
    }

    /// Returns whether `store` has recently had a replica that stayed behind.
    pub fn has_penalty(&self, store: StoreId, now: Uptime) -> bool {
        self.servers.get(&store).is_some_and(|server| server.penalty.is_active(now))
    }

    /// Lists the shards whose replica on `store` should be replaced.
    pub fn list_lagging_shards(&self, store: StoreId) -> Vec<ShardId> {
        let lags = self.lags.range((store, ShardId::CONTROL)..);
        let lags = lags.take_while(|((own, _), _)| *own == store);
        lags.filter(|(_, lag)| lag.needs_replacement).map(|((_, shard), _)| *shard).collect()
    }

    /// Lists the shards whose unfinished move has had a learner on `store` that stayed behind.
    pub fn list_slow_target_shards(&self, store: StoreId) -> Vec<ShardId> {
        let targets = self.slow_targets.range((store, ShardId::CONTROL)..);
        targets.take_while(|(own, _)| *own == store).map(|(_, shard)| *shard).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_target_is_recorded_until_its_shard_has_no_learner() {
        let (shard, slow_store, next_store) = (ShardId::tuple(0), StoreId(1), StoreId(2));
        let servers = BTreeMap::from_iter((0..5).map(StoreId).map(|own| {
            let eviction = (own == slow_store).then_some(EvictionCause::Slow);
            (own, ServerSample { is_absent: false, eviction, copied_bytes: 0 })
        }));
        let mut monitor = LaggingReplicas::default();
        for (seconds, store, leader, is_learner, expected_shards) in [
            (1..20, slow_store, Some(StoreId(0)), true, vec![shard]),
            (20..600, next_store, Some(StoreId(0)), true, vec![shard]),
            (600..601, next_store, None, false, vec![shard]),
            (601..602, next_store, Some(StoreId(0)), false, vec![]),
        ] {
            let replicas = [ReplicaSample {
                shard,
                store,
                leader,
                is_current: false,
                is_learner,
                bytes: 1000,
            }];
            for now in seconds.map(Duration::from_secs) {
                monitor.update_lags(&MovementConfig::DEFAULT, &servers, &replicas, now);
            }
            assert_eq!(monitor.list_slow_target_shards(slow_store), expected_shards);
            assert_eq!(monitor.list_slow_target_shards(next_store), []);
        }
    }

    #[test]
    fn copy_without_progress_counts_as_lag_only_on_an_evicted_server() {
        let (shard, store) = (ShardId::tuple(0), StoreId(1));
        for (is_evicted, bytes_per_second) in [(false, 0), (true, 1), (true, 0)] {
            let mut monitor = LaggingReplicas::default();
            for second in 1..120 {
                let servers = BTreeMap::from_iter((0..5).map(StoreId).map(|own| {
                    let eviction =
                        (is_evicted && own == store).then_some(EvictionCause::Unreachable);
                    let copied_bytes = second * bytes_per_second;
                    (own, ServerSample { is_absent: false, eviction, copied_bytes })
                }));
                let (leader, bytes) = (Some(StoreId(0)), 1000);
                let replica = ReplicaSample {
                    shard,
                    store,
                    leader,
                    is_current: false,
                    is_learner: true,
                    bytes,
                };
                let now = Duration::from_secs(second);
                monitor.update_lags(&MovementConfig::DEFAULT, &servers, &[replica], now);
            }
            let is_lagging = monitor.list_lagging_shards(store) == [shard];
            assert_eq!(is_lagging, is_evicted && bytes_per_second == 0);
        }
    }
}
