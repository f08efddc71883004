//! Decides when the shards of a full server continue without it.
//!
//! A leader admits data by the fullest of its replicas, so one full server stops every
//! shard that it holds. A *bypassed* server is left out of that, and drops new entries. They then
//! have one copy fewer, which is worth it only while the other voters have more capacity.

use std::collections::BTreeMap;

use tuplelog_protocol::cluster::Pressure;
use tuplelog_protocol::ids::StoreId;

use super::clock::Uptime;
use super::planner::MovementConfig;

/// The time in which a server is full, or keeps becoming so.
struct FullPeriod {
    start: Uptime,
    last_full_at: Uptime,
    /// Whether the server has been far fuller than the others. One of several equal disks always
    /// fills first, and that must not cost a copy.
    is_outlier: bool,
    is_bypassed: bool,
    /// Whether it has stayed `Depleted` although it was bypassed, and so freed all that it could.
    is_unusable: bool,
    /// When it last had a retiring replica.
    relieved_at: Option<Uptime>,
}

#[derive(Default)]
pub(super) struct FullServers(BTreeMap<StoreId, FullPeriod>);

impl FullServers {
    /// Records the `pressure` of `store`. `majority_pressure` is the highest pressure that
    /// its shards would have without it, or `None` if they cannot do without it.
    pub fn record_pressure(
        &mut self,
        config: &MovementConfig,
        store: StoreId,
        pressure: Pressure,
        majority_pressure: Option<Pressure>,
        now: Uptime,
    ) {
        let has_ended = |period: &FullPeriod| {
            pressure == Pressure::Normal
                || now - period.last_full_at >= config.min_imbalance_duration
        };
        if self.0.get(&store).is_some_and(has_ended) {
            self.0.remove(&store);
        }
        if pressure < Pressure::Full {
            return;
        }
        let new = FullPeriod {
            start: now,
            last_full_at: now,
            is_outlier: false,
            is_bypassed: false,
            is_unusable: false,
            relieved_at: None,
        };
        let period = self.0.entry(store).or_insert(new);
        period.last_full_at = now;
        let majority = majority_pressure.filter(|majority| *majority < pressure);
        // A depleted server also refuses the checkpoints that would drain the others.
        period.is_outlier |= now - period.start >= config.bypass_delay
            && majority
                .is_some_and(|own| own == Pressure::Normal || pressure == Pressure::Depleted);
        let is_bypassed = period.is_outlier && majority.is_some();
        period.is_unusable |= is_bypassed
            && pressure == Pressure::Depleted
            && now - period.start >= config.min_imbalance_duration;
        if std::mem::replace(&mut period.is_bypassed, is_bypassed) != is_bypassed {
            tracing::warn!(%store, ?pressure, is_bypassed, "the bypass of a full server changes");
        }
    }

    pub fn record_retiring_replica(&mut self, store: StoreId, now: Uptime) {
        self.0.entry(store).and_modify(|period| period.relieved_at = Some(now));
    }

    /// Returns whether the pressure of `store` may not yet show the space of a replica that has left.
    pub fn is_freeing_space(&self, config: &MovementConfig, store: StoreId, now: Uptime) -> bool {
        let relieved_at = self.0.get(&store).and_then(|period| period.relieved_at);
        relieved_at.is_some_and(|time| now - time < config.bypass_delay)
    }

    pub fn is_bypassed(&self, store: StoreId) -> bool {
        self.0.get(&store).is_some_and(|period| period.is_bypassed)
    }

    /// Returns whether the replicas of `store` should all move, as in a drain. Another program has
    /// then taken its disk, and giving up one replica at a time would leave the rest a copy short.
    pub fn is_unusable(&self, store: StoreId) -> bool {
        self.0.get(&store).is_some_and(|period| period.is_unusable)
    }

    pub fn is_lastingly_full(&self, config: &MovementConfig, store: StoreId) -> bool {
        (self.0.get(&store))
            .is_some_and(|own| own.last_full_at - own.start >= config.min_imbalance_duration)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const STORE: StoreId = StoreId(1);

    #[derive(Default)]
    struct Model {
        servers: FullServers,
        now: Uptime,
    }

    impl Model {
        /// Returns whether the server is bypassed after `second_count` seconds.
        fn run_for(
            &mut self,
            second_count: u32,
            own: Pressure,
            majority: Option<Pressure>,
        ) -> bool {
            for _ in 0..second_count {
                self.now += Duration::from_secs(1);
                let config = &MovementConfig::DEFAULT;
                self.servers.record_pressure(config, STORE, own, majority, self.now);
            }
            self.servers.is_bypassed(STORE)
        }
    }

    #[test]
    fn server_that_frees_its_garbage_in_time_is_not_bypassed() {
        let mut model = Model::default();
        for _ in 0..10 {
            assert!(!model.run_for(4, Pressure::Depleted, Some(Pressure::Normal)));
            assert!(!model.run_for(1, Pressure::Normal, Some(Pressure::Normal)));
        }
    }

    #[test]
    fn first_of_equal_disks_to_fill_is_not_bypassed() {
        let mut model = Model::default();
        assert!(!model.run_for(60, Pressure::Full, Some(Pressure::High)));
        assert!(!model.run_for(60, Pressure::Exhausted, Some(Pressure::Full)));
        assert!(!model.run_for(60, Pressure::Depleted, Some(Pressure::Depleted)));
    }

    #[test]
    fn full_server_is_bypassed_while_the_others_have_more_capacity_and_a_majority() {
        let mut model = Model::default();
        assert!(model.run_for(6, Pressure::Full, Some(Pressure::Normal)));
        assert!(model.run_for(30, Pressure::Exhausted, Some(Pressure::Full)));
        assert!(!model.run_for(1, Pressure::Full, Some(Pressure::Full)));
        assert!(!model.run_for(1, Pressure::Full, None));
        assert!(model.run_for(1, Pressure::Full, Some(Pressure::High)));
        assert!(model.run_for(29, Pressure::High, Some(Pressure::High)));
        assert!(!model.run_for(1, Pressure::High, Some(Pressure::High)));
    }

    #[test]
    fn only_a_server_that_stays_depleted_while_it_is_bypassed_is_unusable() {
        let mut model = Model::default();
        model.run_for(30, Pressure::Depleted, Some(Pressure::Normal));
        model.run_for(60, Pressure::Full, Some(Pressure::Normal));
        model.run_for(60, Pressure::Depleted, Some(Pressure::Depleted));
        assert!(!model.servers.is_unusable(STORE));
        model.run_for(1, Pressure::Depleted, Some(Pressure::Normal));
        assert!(model.servers.is_unusable(STORE));
        model.run_for(1, Pressure::Normal, Some(Pressure::Normal));
        assert!(!model.servers.is_unusable(STORE));
    }

    #[test]
    fn depleted_server_is_bypassed_even_beside_a_backlog() {
        assert!(Model::default().run_for(6, Pressure::Depleted, Some(Pressure::Exhausted)));
    }
}
