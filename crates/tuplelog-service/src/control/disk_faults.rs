//! The servers that send heartbeats while their disks are slow or hang.
//!
//! Both faults are relative to the other servers, so load or a shared file system that delays all disks
//! is neither. A server with either is evicted. The replicas of a hung one acknowledge nothing, so its
//! stall also counts as silence of the same duration.

use std::collections::BTreeMap;
use std::time::Duration;

use tuplelog_protocol::health::{DiskFault, DiskLatency, EvictionCause, HealthReport};
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_state::control::Cluster;

use super::clock::Uptime;
use super::health::HealthConfig;
use super::penalty::Penalty;
use super::placement_index::PlacementIndex;

#[derive(Default)]
struct DiskRecord {
    /// From the last heartbeat, unless the server is down.
    latency: Option<DiskLatency>,
    /// Active while the disk counts as slow.
    penalty: Penalty,
    /// Its latency and that of the others when it was last found slow.
    slow_latency: Duration,
    reference_latency: Duration,
}

impl DiskRecord {
    fn get_stall(&self) -> Option<Duration> {
        self.latency
            .map(|latency| latency.stall)
            .filter(|stall| *stall >= SERVERS.disk_stall_timeout)
    }
}

#[derive(Default)]
pub(super) struct DiskFaults {
    disks: BTreeMap<StoreId, DiskRecord>,
    /// When most servers last had a stall, as on a shared file system that hangs.
    shared_stall_at: Option<Uptime>,
}

impl DiskFaults {
    pub fn record_heartbeat(
        &mut self,
        config: &HealthConfig,
        cluster: &Cluster,
        index: &PlacementIndex,
        store: StoreId,
        report: &HealthReport,
        now: Uptime,
    ) {
        // An eviction by an earlier leader continues until this one has heard the other servers.
        let disk = self.disks.entry(store).or_insert_with(|| match report.eviction {
            Some(EvictionCause::SlowDisk) => DiskRecord {
                penalty: Penalty::start(config.penalty.min_duration, now),
                slow_latency: report.disk_latency.peak,
                ..DiskRecord::default()
            },
            _ => DiskRecord::default(),
        });
        let had_stall = disk.get_stall().is_some();
        disk.latency = Some(report.disk_latency);
        let stall = disk.get_stall();
        if let Some(stall) = stall {
            if !had_stall {
                tracing::warn!(%store, ?stall, "a disk operation of a server hangs");
            }
            let stalled_count = self.disks.values().filter_map(DiskRecord::get_stall).count();
            if 2 * stalled_count > cluster.servers().len() {
                self.shared_stall_at = Some(now);
            }
        }
        // One disk is always the last to return from a shared stall.
        let stall =
            stall.filter(|stall| self.shared_stall_at.is_none_or(|time| *stall <= now - time));
        let latency = report.disk_latency.lasting.max(stall.unwrap_or_default());
        if latency < SERVERS.min_slow_disk_latency {
            return;
        }
        let limit = latency / config.slowness_ratio;
        if let Some(reference_latency) =
            self.find_reference_latency(cluster, index, store, stall.is_some(), limit)
        {
            let disk = self.disks.entry(store).or_default();
            if !disk.penalty.is_active(now) {
                tracing::warn!(%store, ?latency, ?reference_latency, "the disk of a server is slow");
            }
            disk.penalty.record_fault(&config.penalty, now);
            (disk.slow_latency, disk.reference_latency) = (latency, reference_latency);
        }
    }

    /// Returns the latency with which that of `store` is compared, unless it exceeds `limit`. It is at least the median of the
    /// servers, so only a minority is ever slow. It is also at least that of the fastest other replica
    /// of each of its shards: if all replicas of a shard are slow, its load is the cause.
    ///
    /// The others count with their peak, which rises before and falls after a lasting latency. So
    /// heartbeats of different ages make no server slow when the load changes.
    fn find_reference_latency(
        &self,
        cluster: &Cluster,
        index: &PlacementIndex,
        store: StoreId,
        is_stalled: bool,
        limit: Duration,
    ) -> Option<Duration> {
        let get_peak = |other: StoreId| {
            let latency = self.disks.get(&other)?.latency?;
            // The stall of a healthy server is up to one heartbeat interval.
            Some(if is_stalled && latency.stall >= SERVERS.disk_stall_timeout / 2 {
                Duration::MAX
            } else {
                latency.peak
            })
        };
        let peer_peaks = index.get_memberships(store).iter().filter_map(|shard| {
            let stores = cluster.placements()[shard].stores();
            stores.filter(|other| *other != store).filter_map(get_peak).min()
        });
        // Under load this spares most heartbeats the pass over all servers.
        let peer_peak = Some(peer_peaks.max().unwrap_or_default()).filter(|peak| *peak <= limit)?;
        let peaks = index.iter_stores().map(|member| get_peak(member).unwrap_or(Duration::MAX));
        let mut peaks = Vec::from_iter(peaks);
        peaks.sort_unstable();
        let median = *peaks.get(peaks.len() / 2)?;
        (median <= limit).then_some(median.max(peer_peak))
    }

    /// Forgets the latency of each store that `is_up` rejects, and the stores that have left `cluster`.
    pub fn drop_stale_reports(&mut self, cluster: &Cluster, is_up: impl Fn(StoreId) -> bool) {
        self.disks.retain(|store, disk| {
            disk.latency.take_if(|_| !is_up(*store));
            cluster.servers().contains_key(store)
        });
    }

    /// Returns whether the disk of `store` has recently been much slower than the others.
    pub fn is_slow(&self, store: StoreId, now: Uptime) -> bool {
        self.disks.get(&store).is_some_and(|disk| disk.penalty.is_active(now))
    }

    pub fn get_fault(&self, store: StoreId, now: Uptime) -> Option<DiskFault> {
        let disk = self.disks.get(&store)?;
        let slowness = DiskFault::Slow {
            latency: disk.slow_latency,
            reference_latency: disk.reference_latency,
        };
        (disk.get_stall().map(DiskFault::Hung)).or(disk.penalty.is_active(now).then_some(slowness))
    }

    /// Returns the part of the stall of `store` that most servers have not shared.
    pub fn measure_own_stall(&self, store: StoreId, now: Uptime) -> Option<Duration> {
        Some(
            self.disks
                .get(&store)?
                .get_stall()?
                .min(now - self.shared_stall_at.unwrap_or_default()),
        )
    }
}
