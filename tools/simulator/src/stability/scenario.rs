//! A full-size run, scaled down in bytes and in workers, but not in servers.

use std::time::Duration;

use fastrand::Rng;
use tuplelog_agent::core::AgentConfig;
use tuplelog_datagram::{MAX_DATAGRAM_BYTES, PathConfig};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::space::SpaceLimits;
use tuplelog_replication::HostConfig;
use tuplelog_server::engine::{ControlConfig, TupleLimits};
use tuplelog_storage::Options;

use super::impairments::{Host, Impairment, ImpairmentKind};
use crate::scenario::{Scenario, Workload, choose, draw_control_config};
use crate::script::BALLAST_BYTES;

const SERVER_COUNT: usize = 20;
const AGENT_COUNT: usize = 40;
/// The job writes about 1% of this per second to each server, as a full-size run does.
const QUOTA_BYTES: u64 = 8 << 20;

/// What happens to a cluster that has settled.
#[derive(Clone, Debug)]
pub(crate) enum Disturbance {
    /// Every disk has half of the rate that the job uses.
    Overload,
    /// Each begins up to a few seconds after the previous one, and they end together.
    Impairments(Vec<Impairment>),
}

/// The parameters of a run of the class `Stability`.
#[derive(Clone, Debug)]
pub(crate) struct StabilityPlan {
    pub link_bytes_per_second: u64,
    pub disk_bytes_per_second: u64,
    /// The tuples that each worker keeps in the space throughout.
    pub ballast_count: u32,
    pub disturbance: Disturbance,
    pub duration: Duration,
}

impl StabilityPlan {
    fn draw(random: &mut Rng) -> Self {
        // Logs, checkpoints and garbage add about a quarter of the quota.
        let live_bytes =
            (0.17 + 0.25 * random.f64()) * (QUOTA_BYTES * SERVER_COUNT as u64 / 3) as f64;
        Self {
            // Heartbeats, routes and probes are not scaled down, and need up to 4 MiB/s.
            link_bytes_per_second: choose(random, [16 << 20, 64 << 20]),
            disk_bytes_per_second: choose(random, [4 << 20, 16 << 20]),
            ballast_count: (live_bytes as usize / BALLAST_BYTES / AGENT_COUNT) as u32,
            disturbance: draw_disturbance(random),
            duration: Duration::from_secs(choose(random, [4, 12, 40, 75])),
        }
    }
}

fn draw_disturbance(random: &mut Rng) -> Disturbance {
    if random.u8(..20) == 0 {
        return Disturbance::Overload;
    }
    let (server_count, machine_count) =
        choose(random, [(0, 1), (0, 1), (0, 1), (1, 0), (1, 0), (1, 0), (0, 2), (1, 1), (2, 0)]);
    let servers = random.choose_multiple((0..SERVER_COUNT).map(Host::Server), server_count);
    let machines = random.choose_multiple((0..AGENT_COUNT).map(Host::Machine), machine_count);
    let hosts = [servers, machines].concat();
    loop {
        let draw = |&host| Impairment::draw(random, host, SERVER_COUNT, AGENT_COUNT);
        let impairments: Vec<_> = hosts.iter().map(draw).collect();
        // Two lost servers can be the majority of a shard.
        if server_count < 2 || impairments.iter().any(|own| own.kind != ImpairmentKind::Destruction)
        {
            return Disturbance::Impairments(impairments);
        }
    }
}

impl Scenario {
    pub(crate) fn draw_large_cluster(seed: u64, random: &mut Rng) -> Self {
        let mut scenario = Self {
            seed,
            active_version: tuplelog_protocol::version::WIRE_VERSION,
            settings: ClusterSettings {
                lease: Duration::from_secs(choose(random, [5, 10, 10])),
                repair_delay: Duration::from_secs(choose(random, [5, 30])),
                tuple_shard_count: choose(random, [20, 40]),
                chunk_shard_count: choose(random, [20, 20, 60]),
                checkpoint_shard_count: 20,
                ..ClusterSettings::new(SERVER_COUNT as u32)
            },
            rack_count: choose(random, [5, 10, 20]),
            host: HostConfig {
                storage: Options {
                    segment_bytes: 32 << 10,
                    cache_bytes: 256 << 10,
                    snapshot_log_bytes: 64 << 10,
                    tail_bytes: 32 << 10,
                    scrub_period: Some(Duration::from_secs(300)),
                    ..Options::tiny()
                },
                transfer_piece_bytes: 32 << 10,
                ..HostConfig::default()
            },
            // Each server has one tuple log and one chunk log.
            quota_bytes_per_log: Some(QUOTA_BYTES / 2),
            tuple_limits: TupleLimits::PRODUCTION,
            control: ControlConfig::default(),
            agent_count: AGENT_COUNT,
            agent: AgentConfig::default(),
            slot_count: 1,
            spare_slot_count: 1,
            uses_standbys: random.bool(),
            abort: None,
            worker_count: AGENT_COUNT as u32,
            stream_count: 1,
            // More than a run can complete. It is cut short at the end.
            round_count: 2000,
            workload: Workload {
                limits: SpaceLimits {
                    replay_budget: Duration::from_secs(10),
                    ..Default::default()
                },
                ..Workload::default()
            },
            stability: Some(StabilityPlan::draw(random)),
            compute_time: Duration::from_millis(250),
            checkpoint_probability: 0.0,
            peer_checkpoint_period: Some(Duration::from_secs(2)),
            copy_damage_probability: 0.0,
            has_large_values: false,
            network_latency: Duration::from_micros(choose(random, [100, 500])),
            disk_latency: Duration::from_micros(choose(random, [100, 2000])),
            loss_probability: 0.0,
            path: PathConfig::default(),
            max_datagram_bytes: MAX_DATAGRAM_BYTES,
            datagram_loss_probability: choose(random, [0.0, 0.0, 1.0]),
            duplicate_probability: 0.0,
            delay_probability: 0.0,
            fault_kinds: Vec::new(),
            lasting_fault: None,
            fault_interval: Duration::ZERO,
            fault_phase_duration: Duration::ZERO,
        };
        scenario.control = draw_control_config(random);
        // The load of a busy machine scales down with its link. The default is an eighth of 1 Gbit/s.
        let link_rate = scenario.stability.as_ref().map_or(0, |plan| plan.link_bytes_per_second);
        scenario.control.health.min_busy_load.bytes_per_second = link_rate / 8;
        scenario
    }
}
