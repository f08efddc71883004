//! The command-line options of an agent.

use std::net::IpAddr;
use std::num::NonZero;
use std::path::PathBuf;

use tuplelog_protocol::ids::AgentId;
use tuplelog_protocol::job::AgentDescriptor;
use tuplelog_protocol::tuple::validate_name;

use crate::error::AgentError;

/// The options of `tuplelog agent`.
#[derive(Clone, Debug, clap::Args)]
pub struct AgentOptions {
    /// A directory on this machine for the id of the agent and the records of its workers
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The name to display [default: the host name]
    #[arg(long)]
    pub name: Option<String>,
    /// The failure domain of this machine [default: the name]
    #[arg(long)]
    pub rack: Option<String>,
    /// The number of processes to take when jobs start [default: the number of cores]
    #[arg(long, value_name = "COUNT")]
    pub slots: Option<u32>,
    /// The number of further processes to take from lost agents
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub spare_slots: u32,
    /// The local address that the agent and its workers connect from
    #[arg(long, value_name = "IP")]
    pub source_ip: Option<IpAddr>,
}

impl AgentOptions {
    pub(super) fn build_descriptor(&self, id: AgentId) -> Result<AgentDescriptor, AgentError> {
        let get_host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = self.name.clone().unwrap_or_else(get_host_name);
        let rack = self.rack.clone().unwrap_or_else(|| name.clone());
        validate_name(&name).and(validate_name(&rack))?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let slot_count = self.slots.unwrap_or(core_count as u32);
        Ok(AgentDescriptor { id, name, rack, slot_count, spare_slot_count: self.spare_slots })
    }
}
