//! The options of a server, and their defaults.

use std::net::{AddrParseError, IpAddr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tuplelog_protocol::cluster::{ClusterSettings, ServerDescriptor};
use tuplelog_protocol::ids::{ShardKind, StoreId};
use tuplelog_protocol::limits::CHUNK_BYTES;
use tuplelog_protocol::timing::SERVERS;
use tuplelog_protocol::tuple::{ArgumentError, validate_name};
use tuplelog_replication::HostConfig;
use tuplelog_transport::{ClusterFile, Dialer};

use super::busy_poll::BusyPollConfig;
use super::drives::DriveConfig;
use super::error::ServerError;
use super::pacing::PacingConfig;
use crate::engine::EngineLayout;

/// Below this, the reserves of a log leave no capacity for data.
const MIN_DISK_QUOTA: ByteSize = ByteSize::mib(256);
/// Each chunk or checkpoint log reserves a chunk for each leader. With one log of a kind for this much
/// quota, that stays within the write reserve.
const QUOTA_PER_BULK_LOG: ByteSize = ByteSize::mib(256);
/// Under a small quota segments shrink, so that the share of each log holds this many.
const MIN_SEGMENT_COUNT: u64 = 32;
/// The control log grows at any pressure, by a segment at a time. The other logs can absorb this
/// fraction of the quota when they are full.
const CONTROL_SEGMENT_DIVISOR: u64 = 256;
/// With fewer cores, a polling thread would occupy one that another thread of the call needs.
const MIN_BUSY_POLL_CORE_COUNT: u32 = 4;

/// The options of `tuplelog server`.
#[derive(Clone, Debug, clap::Args)]
pub struct ServerOptions {
    /// The directory for the logs and snapshots of this server; it is created if needed
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: PathBuf,
    /// An existing directory on a further drive, for the logs of large tuples; repeatable. A new store
    /// spreads these logs over the directories, and a later start finds each in any of them
    /// [default: the data directory]
    #[arg(long = "chunk-dir", value_name = "DIR")]
    pub chunk_directories: Vec<PathBuf>,
    /// The same for the logs of checkpoints; it may also be a --chunk-dir
    #[arg(long = "checkpoint-dir", value_name = "DIR")]
    pub checkpoint_directories: Vec<PathBuf>,
    /// The name of this server [default: the host name]
    #[arg(long)]
    pub name: Option<String>,
    /// The failure domain; the replicas of a shard go to different ones [default: the host name]
    #[arg(long)]
    pub rack: Option<String>,
    /// The address to listen on and connect from [default: that of the host name, any free port]
    #[arg(long, value_name = "IP[:PORT]", value_parser = parse_address)]
    pub listen: Option<SocketAddr>,
    /// Serve Prometheus metrics at http://IP:PORT/metrics, without authentication [default: off]
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
    /// A directory for the files that, with their shared memory segments, show that the data directory
    /// has not been replaced by a copy since this machine booted [default: /dev/shm]
    #[arg(long = "rollback-marker-dir", value_name = "DIR")]
    pub rollback_marker_directory: Option<PathBuf>,
    /// The most disk space for tuples and chunks in each directory, such as 750GB [default: the free space]
    #[arg(long, value_name = "SIZE")]
    pub disk_quota: Option<ByteSize>,
    /// The most memory for the tuple index; puts wait above it [default: half of the memory of the
    /// machine or the cgroup]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// The memory for recently written log entries and their payloads, which all logs share equally [default: 128MiB for each log]
    #[arg(long, value_name = "SIZE")]
    pub cache_size: Option<ByteSize>,
    /// The most bytes of large values, checkpoints and snapshots that each drive has in flight; slow
    /// commits lower it. More suits a disk with a high latency, and delays small operations
    #[arg(long, value_name = "SIZE", default_value = "2MiB")]
    pub bulk_queue_size: ByteSize,
    /// The time in which the stored data is read once to find corruption; 0s disables that
    /// [default: 24h]
    #[arg(long, value_name = "DURATION", value_parser = tuplelog_transport::config_value::parse_duration)]
    pub scrub_period: Option<Duration>,
    /// The number of cores to use. At the first start it also fixes the number of logs
    /// [default: all]
    #[arg(long = "threads", value_name = "COUNT")]
    pub thread_count: Option<NonZeroU32>,
    /// The longest time for which a busy server collects calls into one commit; one that lacks
    /// cores takes up to four times as long. 0s commits each call at once, which costs more packets,
    /// syncs and processor time
    #[arg(long = "max-round", value_name = "DURATION", default_value = "2ms", value_parser = tuplelog_transport::config_value::parse_duration)]
    pub max_round_duration: Duration,
    /// How long a thread polls for its next input before it blocks, while a server with at least 4
    /// cores has frequent calls and no more clients than cores
    // 1ms saves a third of the latency of a few processes, at three times the processor time. Use it
    // for serial work on servers that have cores to spare (journal/rounds.md).
    #[arg(long = "busy-poll", value_name = "DURATION", default_value = "0s", value_parser = tuplelog_transport::config_value::parse_duration)]
    pub busy_poll_duration: Duration,
    /// Receive every call by TCP, and open no UDP port. Small calls then take twice the packets,
    /// and are not forwarded
    // For sites that allow no UDP service (journal/datagrams.md).
    #[arg(long)]
    pub no_datagrams: bool,
    /// Keep clients from sending calls through other servers when packets queue on the way to this
    /// one
    // Saves a hop where the delay is distance rather than a packet limit (journal/forwarding.md).
    #[arg(long)]
    pub no_forwarding: bool,
}

fn parse_address(text: &str) -> Result<SocketAddr, AddrParseError> {
    text.parse().or_else(|_| text.parse::<IpAddr>().map(|ip| SocketAddr::new(ip, 0)))
}

/// The options of a server with every default filled in.
#[derive(Debug)]
pub(super) struct ServerConfig {
    pub settings: ClusterSettings,
    pub data_directory: PathBuf,
    pub drives: DriveConfig,
    pub rollback_marker_directory: Option<PathBuf>,
    pub name: String,
    pub rack: String,
    pub listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub thread_count: NonZeroU32,
    pub pacing: PacingConfig,
    pub busy_poll: BusyPollConfig,
    pub uses_datagrams: bool,
    pub allows_forwarding: bool,
    /// The layout that a new store gets.
    pub initial_layout: EngineLayout,
    pub disk_quota: Option<ByteSize>,
    pub bulk_queue_size: ByteSize,
    pub memory_limit: ByteSize,
    cache_size: Option<ByteSize>,
    scrub_period: Option<Duration>,
}

impl ServerConfig {
    pub fn get_address_path(&self) -> PathBuf {
        self.data_directory.join(Dialer::ADDRESS_FILE_NAME)
    }

    /// Returns a dialer that also tries the addresses that the last server of the data directory knew.
    pub fn create_dialer(&self, cluster: &ClusterFile) -> Dialer {
        Dialer::new(cluster.clone(), Some(self.listen_address.ip()))
            .with_saved_addresses(&self.get_address_path())
    }

    pub fn resolve(cluster: &ClusterFile, options: ServerOptions) -> Result<Self, ServerError> {
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = options.name.unwrap_or_else(|| host_name.clone());
        let rack = options.rack.unwrap_or_else(|| host_name.clone());
        validate_name(&name)?;
        validate_name(&rack)?;
        if let Some(quota) = options.disk_quota.filter(|quota| *quota < MIN_DISK_QUOTA) {
            let message = format!("--disk-quota is {quota}; the minimum is {MIN_DISK_QUOTA}");
            return Err(ArgumentError::Other(message).into());
        }
        for (option, duration) in [
            ("--max-round", options.max_round_duration),
            ("--busy-poll", options.busy_poll_duration),
        ] {
            if duration > SERVERS.max_thread_delay {
                let message = format!(
                    "{option} is {duration:?}; the maximum is {:?}",
                    SERVERS.max_thread_delay
                );
                return Err(ArgumentError::Other(message).into());
            }
        }
        let thread_count = options.thread_count.unwrap_or_else(count_cores);
        let settings = cluster.settings().expect("a server file has settings");
        let drives = DriveConfig::resolve(
            &options.data_directory,
            &options.chunk_directories,
            &options.checkpoint_directories,
        )?;
        if drives.has_further_drives() && settings.replica_count == 1 {
            let message = "--chunk-dir and --checkpoint-dir need a replica_count of 3 or 5, because only \
                           peers can detect an old copy of one drive; use RAID for --data-dir instead";
            return Err(ArgumentError::Other(message.into()).into());
        }
        Ok(Self {
            settings: settings.clone(),
            data_directory: options.data_directory,
            rollback_marker_directory: options.rollback_marker_directory,
            listen_address: options.listen.map_or_else(|| resolve_host_name(&host_name), Ok)?,
            metrics_address: options.metrics_listen,
            name,
            rack,
            thread_count,
            pacing: PacingConfig::new(options.max_round_duration),
            busy_poll: match thread_count.get() {
                ..MIN_BUSY_POLL_CORE_COUNT => BusyPollConfig::new(Duration::ZERO, 0),
                core_count => BusyPollConfig::new(options.busy_poll_duration, core_count as usize),
            },
            uses_datagrams: !options.no_datagrams,
            allows_forwarding: !options.no_forwarding,
            initial_layout: choose_layout(thread_count, options.disk_quota, settings, &drives),
            drives,
            disk_quota: options.disk_quota,
            bulk_queue_size: options.bulk_queue_size,
            memory_limit: options.memory_limit.unwrap_or_else(|| ByteSize(get_memory_bytes() / 2)),
            cache_size: options.cache_size,
            scrub_period: options.scrub_period,
        })
    }

    /// Returns the identity of this server while it serves `store`.
    pub fn describe_server(&self, store: StoreId) -> ServerDescriptor {
        ServerDescriptor { store, name: self.name.clone(), rack: self.rack.clone() }
    }

    /// Returns the share of the limits that one engine of `kind` gets.
    pub fn create_host_config(&self, layout: EngineLayout, kind: ShardKind) -> HostConfig {
        let mut host =
            HostConfig { replica_count: self.settings.replica_count, ..HostConfig::default() };
        if let Some(cache_size) = self.cache_size {
            host.storage.cache_bytes = cache_size.0 / layout.engines().count() as u64;
        }
        if kind == ShardKind::Control {
            if let Some(quota) = self.disk_quota {
                let segment_limit_bytes = quota.0 / CONTROL_SEGMENT_DIVISOR;
                host.storage.segment_bytes = host.storage.segment_bytes.min(segment_limit_bytes);
            }
            return host;
        }
        // With one thread for each core, a last replica would load alone while the others idle.
        host.storage.recovery_thread_count = 4 * self.thread_count.get() as usize;
        let data_engine_count = layout.engines().count() as u64 - 1;
        host.state_memory_limit_bytes =
            self.memory_limit.0 / u64::from(layout.tuple_engine_count.get());
        if let Some(period) = self.scrub_period {
            host.storage.scrub_period = Some(period).filter(|period| !period.is_zero());
        }
        // Each leader may send each chunk log one chunk, however little capacity is left.
        host.storage.in_flight_bytes =
            layout.engines().filter(|engine| engine.kind.stores_chunks()).count() as u64
                * u64::from(self.settings.replica_count)
                * CHUNK_BYTES as u64;
        if let Some(quota) = self.disk_quota {
            host.storage.quota_bytes = Some(quota.0);
            let segment_limit_bytes = quota.0 / data_engine_count / MIN_SEGMENT_COUNT;
            host.storage.segment_bytes = host.storage.segment_bytes.min(segment_limit_bytes);
        }
        host
    }
}

fn count_cores() -> NonZeroU32 {
    let core_count = std::thread::available_parallelism().ok();
    core_count.and_then(|count| count.try_into().ok()).unwrap_or(NonZeroU32::MIN)
}

/// Returns the lowest limit of the cgroup of this process and its ancestors, such as a Slurm job, or
/// else the memory of the machine.
fn get_memory_bytes() -> u64 {
    let pid = Pid::from_u32(std::process::id());
    let cgroup_limits = System::new().ok().and_then(|mut system| {
        let details = ProcessRefreshKind::nothing();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
        system.process(pid)?.cgroup_limits()
    });
    let machine = rustix::system::sysinfo();
    cgroup_limits
        .map_or(machine.totalram * u64::from(machine.mem_unit), |limits| limits.total_memory)
}

/// Returns an address of this machine, preferring one that other machines can reach.
fn resolve_host_name(host_name: &str) -> Result<SocketAddr, ServerError> {
    let action = format!("resolve host name {host_name:?} (give --listen instead)");
    let addresses = (host_name, 0).to_socket_addrs().map_err(ServerError::from_io(&action))?;
    let address = addresses.min_by_key(|address| (address.ip().is_loopback(), address.is_ipv6()));
    let address =
        address.ok_or_else(|| ServerError::from_io(action)(std::io::ErrorKind::NotFound.into()))?;
    if address.ip().is_loopback() {
        tracing::warn!(
            "{host_name:?} resolves to {}; give --listen to serve other machines",
            address.ip()
        );
    }
    Ok(address)
}

/// One engine encrypts, copies and checksums about 1 GB/s of chunks. An engine without a shard would
/// only cost its reserve of disk space.
fn choose_layout(
    thread_count: NonZeroU32,
    disk_quota: Option<ByteSize>,
    settings: &ClusterSettings,
    drives: &DriveConfig,
) -> EngineLayout {
    let affordable_count = disk_quota
        .map_or(u64::MAX, |quota| quota.0 / QUOTA_PER_BULK_LOG.0)
        .clamp(1, u32::MAX.into()) as u32;
    let count_engines = |kind, threads_per_engine, max_count, shard_count: u32| {
        let count =
            thread_count.get().div_ceil(threads_per_engine).min(max_count).min(affordable_count);
        NonZeroU32::new(
            count.next_multiple_of(drives.list_drives(kind).len() as u32).min(shard_count),
        )
    };
    EngineLayout {
        tuple_engine_count: divide_threads(thread_count, 3, 8),
        chunk_engine_count: count_engines(ShardKind::Chunk, 2, 4, settings.chunk_shard_count)
            .expect("a cluster has a chunk shard"),
        checkpoint_engine_count: count_engines(
            ShardKind::Checkpoint,
            6,
            2,
            settings.checkpoint_shard_count,
        ),
    }
}

/// Returns `thread_count / divisor`, limited to the range from 1 to `maximum`.
fn divide_threads(thread_count: NonZeroU32, divisor: u32, maximum: u32) -> NonZeroU32 {
    NonZeroU32::new((thread_count.get() / divisor).min(maximum)).unwrap_or(NonZeroU32::MIN)
}
