//! Polls the control shard during a run with a rack failure, for the repair and for evictions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tuplelog_admin::Admin;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::ClusterStatus;

use crate::report::Report;
use crate::timeline::{Phase, Timeline};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Polls until it is dropped.
pub struct ClusterMonitor {
    observations: Arc<Mutex<Observations>>,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct Observations {
    /// The shards with a replica in the rack that fails, and when each was first seen repaired.
    repair_times: BTreeMap<ShardId, Option<SystemTime>>,
    /// The servers of other racks that were evicted in any poll.
    evicted_servers: BTreeSet<String>,
    longest_poll: Duration,
}

impl ClusterMonitor {
    /// Starts to poll. `rack` is the one that will fail.
    pub fn start(admin: Admin, rack: String) -> Self {
        let (observations, mut task) = (Arc::<Mutex<Observations>>::default(), JoinSet::new());
        let shared = observations.clone();
        task.spawn(async move {
            loop {
                let started_at = Instant::now();
                let status = admin.get_cluster_status().await;
                shared.lock().record_poll(started_at.elapsed(), status.ok(), &rack);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        Self { observations, _task: task }
    }

    /// Adds the details, and returns the name and the timeline of each repaired shard.
    pub fn add_details(&self, report: &mut Report) -> Vec<(String, Timeline)> {
        let Observations { repair_times, evicted_servers, longest_poll } =
            &*self.observations.lock();
        report.add_detail("control_stall_seconds_max", longest_poll.as_secs_f64());
        report.add_detail("evicted_server_count", evicted_servers.len());
        report.add_detail("evicted_servers", evicted_servers);
        let unrepaired_count = repair_times.values().filter(|time| time.is_none()).count();
        report.add_detail("unrepaired_shard_count", unrepaired_count);
        let timelines = repair_times.iter().filter_map(|(shard, time)| {
            let mut timeline = Timeline::default();
            timeline.set_end_time(Phase::Repair, (*time)?);
            Some((shard.to_string(), timeline))
        });
        timelines.collect()
    }
}

impl Observations {
    fn record_poll(&mut self, duration: Duration, status: Option<ClusterStatus>, rack: &str) {
        self.longest_poll = self.longest_poll.max(duration);
        let Some(ClusterStatus { servers, shards, .. }) = status else { return };
        let (lost, others): (Vec<_>, _) =
            servers.iter().partition(|server| server.descriptor.rack == rack);
        let evicted = others.iter().filter(|server| server.eviction.is_some());
        self.evicted_servers.extend(evicted.map(|server| server.descriptor.name.clone()));
        for shard in shards {
            if lost.iter().any(|server| shard.voters.contains(&server.descriptor.store)) {
                self.repair_times.entry(shard.placement.shard).or_default();
            } else if shard.current_voters.len() >= shard.target_replica_count as usize
                && let Some(time) = self.repair_times.get_mut(&shard.placement.shard)
            {
                time.get_or_insert_with(SystemTime::now);
            }
        }
    }
}
