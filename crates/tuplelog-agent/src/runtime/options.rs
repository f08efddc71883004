//! The command-line options of an agent.

use std::net::IpAddr;
use std::num::NonZero;
use std::path::PathBuf;

use bytesize::ByteSize;
use tuplelog_protocol::job::AgentDescriptor;
use tuplelog_protocol::limits::MAX_DEVICE_COUNT;
use tuplelog_protocol::tuple::validate_name;

use super::store::StoreOptions;
use crate::checkpoint_store::StoreConfig;
use crate::devices::Devices;
use crate::directory::DataDirectory;
use crate::error::AgentError;

const MIN_CHECKPOINT_RATE: ByteSize = ByteSize::mb(1);
/// A machine has one transfer and one thread for this many slots.
const SLOTS_PER_PUSH: u32 = 4;

/// The options of `tuplelog agent`.
#[derive(Clone, Debug, clap::Args)]
pub struct AgentOptions {
    /// A directory on this machine for the id of the agent and the records of its workers
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The name to display [default: the host name]
    #[arg(long)]
    pub name: Option<String>,
    /// The failure domain of this machine [default: the host name]
    #[arg(long)]
    pub rack: Option<String>,
    /// The number of processes to take when jobs start [default: the number of cores]
    #[arg(long, value_name = "COUNT")]
    pub slots: Option<u32>,
    /// The number of further processes to take from lost agents
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub spare_slots: u32,
    /// The number of logical processors that workers can reserve [default: all in the CPU affinity]
    #[arg(long, value_name = "COUNT")]
    pub cores: Option<u32>,
    /// The memory that workers can reserve [default: that of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// The number of GPUs that workers can reserve [default: those in CUDA_VISIBLE_DEVICES, or 0]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_DEVICE_COUNT)))]
    pub gpus: Option<u32>,
    /// The local address that the agent and its workers connect from, and that other agents connect to
    /// [default: the one that reaches the servers]
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,
    /// The most memory for the checkpoints of other machines; 0 turns peer checkpoints off on this
    /// one [default: what the workers leave free]
    #[arg(long, value_name = "SIZE")]
    pub checkpoint_memory: Option<ByteSize>,
    /// The most checkpoint bytes that this machine sends to others in a second [default: what the
    /// link carries without delaying calls]
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    pub checkpoint_rate: Option<ByteSize>,
    /// The TCP port that other agents connect to [default: any free port]
    #[arg(long, value_name = "PORT")]
    pub checkpoint_port: Option<u16>,
    /// The descriptor with which the previous program of this process has passed its state
    #[arg(long, hide = true)]
    pub inherited_state: Option<std::os::fd::RawFd>,
}

fn parse_rate(text: &str) -> Result<ByteSize, String> {
    let rate = Some(text.parse()?).filter(|rate| *rate >= MIN_CHECKPOINT_RATE);
    rate.ok_or_else(|| format!("the minimum is {}", MIN_CHECKPOINT_RATE.display().si()))
}

impl AgentOptions {
    pub(super) fn has_peer_checkpoints(&self) -> bool {
        self.checkpoint_memory != Some(ByteSize(0))
    }

    pub(super) fn build_store_options(&self, agent: &AgentDescriptor) -> StoreOptions {
        let max_push_count = (agent.slot_count / SLOTS_PER_PUSH).clamp(2, 8) as usize;
        StoreOptions {
            config: StoreConfig {
                max_push_count,
                max_push_count_per_holder: max_push_count / 2,
                ..StoreConfig::new(self.checkpoint_memory.map_or(u64::MAX, |size| size.0))
            },
            max_bytes_per_second: self.checkpoint_rate.map(|rate| rate.0),
            port: self.checkpoint_port.unwrap_or(0),
        }
    }

    pub(super) fn build_descriptor(
        &self,
        directory: &DataDirectory,
        devices: &Devices,
    ) -> Result<AgentDescriptor, AgentError> {
        let get_host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = self.name.clone().unwrap_or_else(get_host_name);
        let rack = self.rack.clone().unwrap_or_else(get_host_name);
        validate_name(&name).and(validate_name(&rack))?;
        let id = directory.load_agent_id(&name)?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let slot_count = self.slots.unwrap_or(core_count as u32);
        Ok(AgentDescriptor {
            id,
            name,
            rack,
            slot_count,
            spare_slot_count: self.spare_slots,
            epoch: directory.advance_epoch()?,
            resources: devices.count_resources(),
        })
    }
}
