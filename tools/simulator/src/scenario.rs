//! The parameters of one run. Each seed enables its own subset of the faults, because some bugs
//! show only when other faults do not mask them.

use std::iter::repeat_with;
use std::time::Duration;

use fastrand::Rng;
use tuplelog_agent::core::AgentConfig;
use tuplelog_datagram::{MAX_DATAGRAM_BYTES, PathConfig};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::job::StandbyMode;
use tuplelog_protocol::space::SpaceLimits;
use tuplelog_replication::HostConfig;
use tuplelog_server::engine::{ControlConfig, TupleLimits};
use tuplelog_storage::Options;

use crate::checkpoint_format::CheckpointFormat;
use crate::faults::FaultKind;
use crate::lasting_faults::LastingFaultKind;
use crate::stability::StabilityPlan;
use crate::submitter::Abort;

/// What a range of seeds tests. A new class gets a new range, so a seed keeps its scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScenarioClass {
    /// The plain calls, on a small cluster under frequent faults.
    Protocol,
    /// The same clusters and faults, with the features of [`Workload`].
    Features,
    /// 20 servers and 40 agents with finite disks and links, under one or two faults. The reaction
    /// must be proportionate. A seed takes about a hundred times longer than one of the others.
    Stability,
    /// The clusters and faults of `Protocol`, with values of several chunks, a quota that a few of them
    /// fill, and a memory limit.
    Limits,
    /// The clusters and faults of `Features`, with workers of several streams, and plain commands.
    Streams,
    /// Those of `Streams`, whose workers are gangs on two or three machines. Some have only one stream.
    Gangs,
    /// A job with any mode of standbys on five machines, under a fault of an agent or a machine that lasts, and a
    /// second one within its lease or just after it.
    Supervision,
}

impl ScenarioClass {
    /// Every class, in the order of their seeds.
    pub const ALL: [Self; 7] = [
        Self::Protocol,
        Self::Features,
        Self::Stability,
        Self::Limits,
        Self::Streams,
        Self::Gangs,
        Self::Supervision,
    ];
    const SEED_COUNT: u64 = 1_000_000_000;

    /// Returns the first seed of the class.
    pub fn get_first_seed(self) -> u64 {
        self as u64 * Self::SEED_COUNT
    }

    fn from_seed(seed: u64) -> Self {
        Self::ALL[(seed / Self::SEED_COUNT) as usize % Self::ALL.len()]
    }
}

/// What the programs use besides the plain calls.
#[derive(Clone, Debug, Default)]
pub(crate) struct Workload {
    pub has_collectives: bool,
    /// Whether some collectives are aborted, and succeed after their members have restarted.
    pub has_mismatched_collectives: bool,
    /// Whether a program computes between the start of an exchange and its wait.
    pub has_overlapped_exchanges: bool,
    pub checkpoint_format: CheckpointFormat,
    pub limits: SpaceLimits,
    /// Whether the operator resumes with a changed program, and then reverts it.
    pub has_program_changes: bool,
    /// Whether the operator edits the files of the program while the job runs.
    pub has_edits: bool,
    /// Whether some executions put other payloads, and the operator accepts that divergence (R25).
    pub has_noisy_payloads: bool,
    /// Whether a program polls for a suspension between its rounds, and then stops by itself.
    pub has_cooperative_stops: bool,
    /// Whether one tuple shard holds so many tuples that its snapshots are chains of increments.
    pub has_deep_shard: bool,
    /// Whether workers are often killed in a put of several chunked tuples, of which others have taken one.
    pub has_interrupted_puts: bool,
    /// The number of workers that declare no stream.
    pub command_count: u32,
    /// What each worker of the main group needs.
    pub shape: WorkerShape,
    /// Keeps a round within a small retention limit, since streams checkpoint only between rounds.
    pub max_payload_bytes: Option<usize>,
}

/// The parameters of one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) seed: u64,
    pub(crate) settings: ClusterSettings,
    /// The wire version that decides which variant of the heartbeat the servers send.
    pub(crate) active_version: u32,
    pub(crate) rack_count: usize,
    pub(crate) host: HostConfig,
    /// The disk quota of a server, divided by the number of its tuple and chunk logs.
    pub(crate) quota_bytes_per_log: Option<u64>,
    pub(crate) tuple_limits: TupleLimits,
    pub(crate) control: ControlConfig,
    /// With 0, workers are started by hand, and restarted at once.
    pub(crate) agent_count: usize,
    pub(crate) agent: AgentConfig,
    pub(crate) slot_count: u32,
    pub(crate) spare_slot_count: u32,
    pub(crate) uses_standbys: bool,
    /// How and when the job is ended early. Only a job that agents run can be.
    pub(crate) abort: Option<(Abort, Duration)>,
    pub(crate) worker_count: u32,
    pub(crate) stream_count: u32,
    pub(crate) round_count: u32,
    pub(crate) workload: Workload,
    /// Replaces the faults and the scripts of the other classes.
    pub(crate) stability: Option<StabilityPlan>,
    /// The mean computation between two calls.
    pub(crate) compute_time: Duration,
    /// The probability of a checkpoint after a call.
    pub(crate) checkpoint_probability: f64,
    /// The shortest period of peer checkpoints, or `None` if workers save none.
    pub(crate) peer_checkpoint_period: Option<Duration>,
    /// The probability that an agent stores a peer checkpoint with other bytes.
    pub(crate) copy_damage_probability: f64,
    /// Whether a few values span more than one chunk.
    pub(crate) has_large_values: bool,
    pub(crate) network_latency: Duration,
    pub(crate) disk_latency: Duration,
    pub(crate) loss_probability: f64,
    pub(crate) path: PathConfig,
    pub(crate) max_datagram_bytes: usize,
    pub(crate) datagram_loss_probability: f64,
    pub(crate) duplicate_probability: f64,
    /// The probability that a message or a disk job takes up to seconds.
    pub(crate) delay_probability: f64,
    pub(crate) fault_kinds: Vec<FaultKind>,
    pub(crate) lasting_fault: Option<LastingFaultKind>,
    pub(crate) fault_interval: Duration,
    pub(crate) fault_phase_duration: Duration,
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn generate(seed: u64) -> Self {
        let random = &mut Rng::with_seed(seed ^ 0x9e37_79b9_7f4a_7c15);
        match ScenarioClass::from_seed(seed) {
            ScenarioClass::Protocol => Self::draw_small_cluster(seed, random),
            ScenarioClass::Features => Self::draw_small_cluster(seed, random).add_features(random),
            ScenarioClass::Stability => Self::draw_large_cluster(seed, random),
            ScenarioClass::Limits => Self::draw_small_cluster(seed, random).add_limits(random),
            ScenarioClass::Streams => Self::draw_job(seed, random).add_streams(random),
            ScenarioClass::Supervision => {
                Self::draw_small_cluster(seed, random).add_supervision_faults(random)
            }
            ScenarioClass::Gangs if seed.is_multiple_of(4) => {
                Self::draw_job(seed, random).add_gangs(random)
            }
            ScenarioClass::Gangs => {
                Self::draw_job(seed, random).add_streams(random).add_gangs(random)
            }
        }
    }

    /// Draws a scenario of `Features` that has agents.
    fn draw_job(seed: u64, random: &mut Rng) -> Self {
        repeat_with(|| Self::draw_small_cluster(seed, random))
            .find(|scenario| scenario.agent_count > 0)
            .expect("the iterator has no end")
            .add_features(random)
    }

    /// The job fits without one of the machines, which a lasting fault may take.
    fn add_gangs(mut self, random: &mut Rng) -> Self {
        let (machine_count, slots_per_machine) = (random.u32(2..=3), random.u32(1..=2));
        self.workload.shape =
            WorkerShape { machine_count, slots_per_machine, ..Default::default() };
        self.agent_count = (machine_count + random.u32(1..=2)) as usize;
        self.slot_count = self.worker_count * slots_per_machine + 1;
        self.uses_standbys = false;
        self
    }

    /// The job fits without two of the machines, and outlasts several leases.
    fn add_supervision_faults(mut self, random: &mut Rng) -> Self {
        (self.agent_count, self.worker_count) = (5, random.u32(5..=10));
        self.slot_count = self.worker_count.div_ceil(3) + 1;
        self.uses_standbys = self.seed.is_multiple_of(3);
        (self.compute_time, self.round_count) = (Duration::from_millis(500), 20);
        (self.abort, self.fault_phase_duration) = (None, Duration::ZERO);
        self.lasting_fault = random.choice(LastingFaultKind::OF_SUPERVISION);
        self
    }

    pub(crate) fn get_standby_mode(&self) -> StandbyMode {
        let is_cold = self.seed.is_multiple_of(2) || self.workload.shape.is_gang();
        let waiting_mode = if is_cold { StandbyMode::Cold } else { StandbyMode::Warm };
        if self.uses_standbys { StandbyMode::Hot } else { waiting_mode }
    }

    pub(crate) fn get_spare_count(&self) -> u32 {
        if self.workload.shape.is_gang() { 0 } else { (self.seed % 7).saturating_sub(4) as u32 }
    }

    fn add_streams(mut self, random: &mut Rng) -> Self {
        self.worker_count = self.worker_count.min(3);
        self.stream_count = random.u32(2..=4);
        self.uses_standbys = false;
        // A read-only replay of several streams needs a stopped job.
        self.fault_kinds.retain(|kind| *kind != FaultKind::ReplayReadOnly);
        let has_small_limit = random.bool();
        let workload = &mut self.workload;
        workload.limits = SpaceLimits::default();
        workload.limits.replay_budget = Duration::from_secs(choose(random, [1, 30]));
        if has_small_limit {
            workload.limits.retention_limit_bytes = 32 << 10;
            workload.max_payload_bytes = Some(600);
        }
        workload.command_count = random.u32(0..=2);
        (workload.has_noisy_payloads, workload.has_deep_shard) = (false, false);
        self
    }

    fn add_limits(mut self, random: &mut Rng) -> Self {
        self.has_large_values = true;
        self.host.transfer_piece_bytes = 1 << 20;
        self.quota_bytes_per_log = Some(choose(random, [24 << 20, 32 << 20]));
        self.host.state_memory_limit_bytes = choose(random, [128 << 10, 256 << 10, 1 << 20]);
        self
    }

    fn add_features(mut self, random: &mut Rng) -> Self {
        let default_limits = SpaceLimits::default();
        let retention_limit_bytes = choose(
            random,
            [2 << 10, 16 << 10, 16 << 10, 128 << 10, default_limits.retention_limit_bytes],
        );
        let has_program_changes = self.agent_count > 0 && random.bool();
        self.workload = Workload {
            has_collectives: random.u8(..4) > 0,
            has_overlapped_exchanges: random.bool(),
            checkpoint_format: choose(random, CheckpointFormat::ALL),
            limits: SpaceLimits { retention_limit_bytes, ..default_limits },
            has_program_changes,
            has_edits: !has_program_changes && self.seed.is_multiple_of(5),
            has_cooperative_stops: random.u8(..3) == 0,
            has_noisy_payloads: self.agent_count > 0 && !has_program_changes && random.bool(),
            // The small limits suit a few tuples.
            has_deep_shard: retention_limit_bytes == default_limits.retention_limit_bytes
                && self.tuple_limits == TupleLimits::PRODUCTION,
            has_mismatched_collectives: self.seed.is_multiple_of(3),
            has_interrupted_puts: self.seed.is_multiple_of(4),
            ..Workload::default()
        };
        self.control = draw_control_config(random);
        let suspension_count =
            self.fault_kinds.len() / if has_program_changes { 4 } else { 16 } + 1;
        self.fault_kinds.extend(vec![FaultKind::SuspendJob; suspension_count]);
        if has_program_changes {
            // The job makes no progress until the change is reverted.
            (self.abort, self.lasting_fault) = (None, None);
            self.fault_phase_duration = Duration::from_secs(60);
        }
        if self.workload.has_noisy_payloads {
            // A read-only replay accepts no divergence.
            self.fault_kinds.retain(|kind| *kind != FaultKind::ReplayReadOnly);
        }
        if self.agent_count > 1 && !has_program_changes && random.u8(..8) == 0 {
            self.lasting_fault = Some(LastingFaultKind::DeadAgent);
            self.fault_phase_duration = Duration::from_secs(choose(random, [0, 4]));
        }
        self
    }

    fn draw_small_cluster(seed: u64, random: &mut Rng) -> Self {
        let (server_count, replica_count) = choose(
            random,
            [(1, 1), (3, 3), (3, 3), (3, 3), (3, 3), (4, 3), (4, 3), (5, 3), (5, 3), (5, 5)],
        );
        let fault_density = choose(random, [0.25, 0.5, 1.0]);
        let has_large_values = random.u32(..200) == 0;
        let mut storage = Options::tiny();
        storage.cache_bytes = choose(random, [0, 4 << 10, 1 << 20]);
        storage.snapshot_log_bytes = choose(random, [2 << 10, 8 << 10, 1 << 20]);
        storage.tail_bytes = choose(random, [0, 1 << 10, 64 << 10]);
        let agent_count = choose(random, [0, 0, 0, 0, 1, 2, 3, 4]);
        let abort = (
            choose(random, [Abort::CancelAndDelete, Abort::Delete]),
            Duration::from_millis(random.u64(..15_000)),
        );
        let worker_count = random.u32(2..=6);
        let server_faults = LastingFaultKind::OF_SERVERS.into_iter().filter(|_| replica_count > 1);
        let machine_faults = LastingFaultKind::OF_MACHINES.into_iter().filter(|_| agent_count > 1);
        let lasting_faults: Vec<_> = server_faults.chain(machine_faults).collect();
        let lasting_fault = random.choice(lasting_faults).filter(|_| random.u8(..3) == 0);
        let loses_machine =
            lasting_fault.is_some_and(|kind| LastingFaultKind::OF_MACHINES.contains(&kind));
        let usable_agent_count = agent_count.max(1) as u32 - u32::from(loses_machine);
        // A lasting fault needs a job that the earlier phase has not finished.
        let fault_phase_seconds = if lasting_fault.is_some() { [0, 4, 10] } else { [10, 30, 60] };
        let separate_random = &mut Rng::with_seed(seed);
        let has_hung_disk = replica_count > 1 && separate_random.u8(..8) == 0;
        Self {
            seed,
            active_version: tuplelog_protocol::version::WIRE_VERSION,
            settings: ClusterSettings {
                replica_count,
                tuple_shard_count: random.u32(1..=4),
                chunk_shard_count: random.u32(1..=2),
                checkpoint_shard_count: (seed % 3) as u32,
                repair_delay: Duration::from_secs(choose(random, [2, 5, 30])),
                ..ClusterSettings::new(server_count)
            },
            rack_count: random.usize(1..=server_count as usize),
            host: HostConfig {
                storage,
                entry_target_bytes: choose(random, [1, 1 << 10, 256 << 10]),
                transfer_piece_bytes: if has_large_values {
                    1 << 20
                } else {
                    choose(random, [256, 4 << 10, 1 << 20])
                },
                pipeline_entry_count: choose(random, [1, 2, 8]),
                uncommitted_limit_bytes: choose(random, [16 << 10, 64 << 20]),
                replica_count,
                ..HostConfig::default()
            },
            agent_count,
            agent: AgentConfig {
                immediate_restart_count: choose(random, [0, 3]),
                termination_timeout: Duration::from_millis(choose(random, [100, 5000])),
                ..AgentConfig::default()
            },
            // The additional slot is for spawned processes.
            slot_count: worker_count.div_ceil(usable_agent_count) + 1,
            spare_slot_count: random.u32(0..=2),
            abort: (agent_count > 0 && random.u8(..5) == 0).then_some(abort),
            worker_count,
            stream_count: 1,
            round_count: random.u32(10..=40),
            workload: Workload::default(),
            stability: None,
            control: ControlConfig::default(),
            compute_time: Duration::from_millis(choose(random, [5, 40, 150])),
            checkpoint_probability: choose(random, [0.0, 0.03, 0.2, 0.8]),
            has_large_values,
            network_latency: Duration::from_micros(choose(random, [100, 2000, 20_000])),
            disk_latency: Duration::from_micros(choose(random, [100, 2000, 30_000])),
            loss_probability: choose(random, [0.0, 0.0, 0.002, 0.03]),
            duplicate_probability: choose(random, [0.0, 0.01, 0.1]),
            delay_probability: choose(random, [0.0, 0.002, 0.02]),
            fault_kinds: FaultKind::ALL
                .into_iter()
                .filter(|kind| match FaultKind::SEPARATELY_DRAWN.contains(kind) {
                    true => separate_random.f64() < fault_density,
                    false => random.f64() < fault_density,
                })
                .collect(),
            lasting_fault: lasting_fault
                .map(|kind| if has_hung_disk { LastingFaultKind::HungDisk } else { kind }),
            fault_interval: Duration::from_millis(choose(random, [150, 600, 2000])),
            fault_phase_duration: Duration::from_secs(choose(random, fault_phase_seconds)),
            quota_bytes_per_log: choose(random, [None, None, Some(512 << 10), Some(1 << 20)])
                .filter(|_| !has_large_values),
            tuple_limits: choose(random, [TupleLimits::PRODUCTION, TupleLimits::TINY]),
            path: PathConfig {
                max_packets_per_key: choose(random, [16, 1 << 23]),
                ..PathConfig::default()
            },
            max_datagram_bytes: choose(random, [200, MAX_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES]),
            datagram_loss_probability: choose(random, [0.0, 0.0, 0.02, 0.2, 1.0]),
            peer_checkpoint_period: choose(random, [None, Some(100), Some(2000), Some(2000)])
                .map(Duration::from_millis),
            copy_damage_probability: choose(random, [0.0, 0.0, 0.3]),
            uses_standbys: agent_count > 1 && random.u8(..3) > 0,
        }
    }
}

/// Half of the seeds have the default tuning of the control leader. The others have a hastier one,
/// so that no promise depends on one choice of the thresholds.
pub(crate) fn draw_control_config(random: &mut Rng) -> ControlConfig {
    let mut config = ControlConfig::default();
    if random.bool() {
        let health = &mut config.health;
        health.slowness_ratio = random.u32(3..=8);
        for (duration, min_fraction) in
            [(&mut health.confirmation_time, 0.6), (&mut health.penalty.min_duration, 0.2)]
        {
            *duration = duration.mul_f64(min_fraction + (1.0 - min_fraction) * random.f64());
        }
    }
    config
}

pub(crate) fn choose<T, const N: usize>(random: &mut Rng, options: [T; N]) -> T {
    random.choice(options).expect("there is at least one option")
}
