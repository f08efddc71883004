//! The stability invariants. The cluster's reaction must be in proportion to the disturbance.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::ids::ShardId;

use super::actions::ActionLog;
use super::impairments::{Host, Impairment, ImpairmentKind};

const MAX_COPY_RATIO: f64 = 1.5;
/// A server that returns misses further writes until it is current.
const CATCH_UP_TIME: Duration = Duration::from_secs(5);

/// What a server held when the disturbance began.
pub(super) struct Holdings {
    pub payload_bytes: u64,
    pub chunk_replicas: Vec<ShardId>,
}

/// What a disturbance has caused.
pub(super) struct Reaction<'a> {
    pub impairments: &'a [Impairment],
    pub duration: Duration,
    pub holdings: &'a [Holdings],
    /// What the job writes to the chunk replicas of one server.
    pub write_bytes_per_second: f64,
    pub actions: &'a ActionLog,
    pub copied_bytes: &'a BTreeMap<(usize, ShardId), u64>,
}

impl Reaction<'_> {
    /// Without a fault nothing is blamed, and one machine's word moves the leaders of one server.
    pub fn find_wrong_blame(&self) -> Option<String> {
        let mut healthy_hosts = self.actions.blamed_hosts.clone();
        healthy_hosts.retain(|host, _| self.impairments.iter().all(|own| own.host != *host));
        let tolerated_count =
            self.impairments.iter().filter(|own| own.may_implicate_server()).count();
        let is_tolerated = healthy_hosts.len() <= tolerated_count
            && healthy_hosts.keys().all(|host| matches!(host, Host::Server(_)));
        (!is_tolerated).then(|| {
            format!("{} healthy hosts were blamed: {healthy_hosts:?}", healthy_hosts.len())
        })
    }

    /// Faults of worker machines move no byte. Those of servers move at most 1.5 times what was lost
    /// or missed. The snapshots of the other shards are not scaled down, so only chunks count there.
    pub fn find_excess_copy(&self) -> Option<String> {
        let faulty_servers: Vec<_> = (self.impairments.iter())
            .filter_map(|own| match own.host {
                Host::Server(index) => Some((index, own)),
                Host::Machine(_) => None,
            })
            .collect();
        if self.impairments.is_empty() {
            // An overloaded follower may lag, and then copies what it has missed.
            let has_lost_replica = |(index, own): (usize, &Holdings)| {
                self.actions.min_replica_counts[&index] < own.chunk_replicas.len()
            };
            let index = self.holdings.iter().enumerate().position(has_lost_replica)?;
            return Some(format!("a replica moved from server {index} without a fault"));
        }
        if faulty_servers.is_empty() {
            let copied_bytes: u64 = self.copied_bytes.values().sum();
            return (copied_bytes > 0)
                .then(|| format!("{copied_bytes} bytes were copied, and no server had a fault"));
        }
        let sum_copied_bytes = |is_selected: &dyn Fn(usize, ShardId) -> bool| -> u64 {
            let rows = self.copied_bytes.iter().filter(|&(&(receiver, shard), _)| {
                shard.kind.stores_chunks() && is_selected(receiver, shard)
            });
            rows.map(|(_, bytes)| bytes).sum()
        };
        let is_lost = |index: usize, impairment: &Impairment| {
            self.actions.lost_servers.contains(&index)
                || matches!(impairment.kind, ImpairmentKind::Destruction | ImpairmentKind::FullDisk)
        };
        let missed_bytes =
            self.write_bytes_per_second * (self.duration + CATCH_UP_TIME).as_secs_f64();
        let mut total_bytes = 0.0;
        for &(index, impairment) in &faulty_servers {
            let Holdings { payload_bytes, ref chunk_replicas } = self.holdings[index];
            let kept_count = self.actions.min_replica_counts[&index];
            let replaced_fraction = 1.0 - kept_count as f64 / chunk_replicas.len() as f64;
            let replaced_bytes = payload_bytes as f64 * replaced_fraction;
            // A replica that it takes over from another lost server counts only toward the total.
            let is_taken_over = |shard| {
                !chunk_replicas.contains(&shard)
                    && faulty_servers.iter().any(|&(other, impairment)| {
                        is_lost(other, impairment)
                            && self.holdings[other].chunk_replicas.contains(&shard)
                    })
            };
            let is_lost = is_lost(index, impairment);
            // A server that returns after its replacement is as empty as a new one, and is filled.
            let own_bytes = match impairment.kind {
                ImpairmentKind::Destruction => 0.0,
                _ => missed_bytes + if is_lost { replaced_bytes } else { 0.0 },
            };
            let copied_bytes =
                sum_copied_bytes(&|receiver, shard| receiver == index && !is_taken_over(shard));
            if copied_bytes as f64 > MAX_COPY_RATIO * own_bytes {
                return Some(format!(
                    "server {index} copied {copied_bytes} bytes, and lacked {own_bytes:.0}"
                ));
            }
            total_bytes += own_bytes + if is_lost { payload_bytes as f64 } else { 0.0 };
        }
        let copied_bytes = sum_copied_bytes(&|_, _| true);
        (copied_bytes as f64 > MAX_COPY_RATIO * total_bytes).then(|| {
            format!("{copied_bytes} bytes were copied, and {total_bytes:.0} were lost or missed")
        })
    }
}
