//! The division of the cores of the machine between servers and workers.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::node::NodeRole;

/// The cores that the nodes of a local cluster run on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CoreAssignment {
    /// Every node and worker may use every core.
    #[default]
    Shared,
    /// Servers use `server_share` of the cores, and agents and workers the rest.
    ///
    /// With thousands of worker processes this doubles the throughput, because a server no longer
    /// waits for a core behind the workers that it has woken. It is not the default, because it
    /// leaves workers that compute only part of the machine. See `journal/rack-recovery.md`.
    Split {
        /// Above 0 and below 1.
        server_share: f64,
    },
}

impl CoreAssignment {
    /// Restricts `command`, which starts a node of `role`, to its share of the caller's cores.
    pub fn restrict_command(self, command: &mut Command, role: NodeRole) -> io::Result<()> {
        if let Self::Split { server_share } = self {
            let cores = select_share(&sched_getaffinity(None)?, server_share, role);
            // SAFETY: the closure makes one system call, so it is async-signal-safe.
            unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?)) };
        }
        Ok(())
    }
}

/// Both shares are rounded up, so that neither is ever empty. They may then have a core in common.
fn select_share(available: &CpuSet, server_share: f64, role: NodeRole) -> CpuSet {
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| available.is_set(core)).collect();
    let boundary = cores.len() as f64 * server_share;
    let share = match role {
        NodeRole::Server => &cores[..boundary.ceil() as usize],
        NodeRole::Agent => &cores[boundary.floor() as usize..],
    };
    create_set(share)
}

fn create_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_role_gets_its_share_of_the_available_cores_and_at_least_one() {
        let split = |cores: &[usize]| {
            [NodeRole::Server, NodeRole::Agent]
                .map(|role| select_share(&create_set(cores), 7.0 / 16.0, role))
        };
        let cores: Vec<_> = (8..40).collect();
        assert_eq!(split(&cores), [create_set(&cores[..14]), create_set(&cores[14..])]);
        assert_eq!(split(&[5]), [create_set(&[5]), create_set(&[5])]);
    }
}
