//! The processes by which the machines of a gang reach each other (R40).
//!
//! The agent binds one TCP socket for each assignment. The shim gives it to a *launch server*, which is below the
//! shim like all that it starts, and outlives the agent. The *launch command* is its client, with the interface of
//! rsh. Shims use the same servers to fence, suspend and sync the other machines.

mod client;
mod files;
mod messages;
mod peers;
mod prologue;
mod server;

use std::io;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::gang::GangEndpoint;

pub use self::client::{LAUNCH_COMMAND_NAME, run_launch_command};
pub(crate) use self::files::GangFiles;
pub use self::files::is_launcher_variable;
pub(crate) use self::peers::GangPeers;
pub use self::server::{LAUNCH_SERVER_SUBCOMMAND, run_launch_server};

/// The process id of the launch command that has started a command on its own machine, and otherwise empty. It ties
/// a rank to its MPI launcher, which is no ancestor of it.
pub(crate) const CALLER_PID_VARIABLE: &str = "TUPLELOG_LAUNCH_CALLER_PID";

/// What an agent records about its machine of a gang.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GangMetadata {
    /// The index of the machine. Machine 0 runs the command.
    pub machine_index: u32,
    pub(crate) slots_per_machine: u32,
    /// `None` until the socket is bound, which precedes the record.
    pub(crate) endpoint: Option<GangEndpoint>,
    /// The cluster file of the agent, with whose credential the launch server accepts connections.
    pub(crate) agent_file: PathBuf,
}

/// Binds the socket of one machine of one assignment, on any free port of `ip`.
pub(crate) fn bind_endpoint(ip: IpAddr) -> io::Result<(TcpListener, GangEndpoint)> {
    let listener = tuplelog_transport::bind_launch_socket(ip)?;
    // An address needs no name service, but the host file of Hydra has a colon before the number of ranks.
    let host = match ip {
        IpAddr::V4(_) => ip.to_string(),
        IpAddr::V6(_) => rustix::system::uname().nodename().to_string_lossy().into_owned(),
    };
    let (address, token) = (listener.local_addr()?, getrandom::u64().map_err(io::Error::other)?);
    Ok((listener, GangEndpoint { host, address, token }))
}
