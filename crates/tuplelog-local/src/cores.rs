//! The division of the cores of the machine between servers and workers.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::node::NodeRole;

/// The cores that the nodes of a local cluster run on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CoreAssignment {
    /// Every node and worker may use every core.
    #[default]
    Shared,
    /// Servers use one half of the cores, and agents and their workers the other.
    ///
    /// With thousands of worker processes this doubles the throughput, because a server no longer
    /// waits for a core behind the workers that it has woken. It is not the default, because it
    /// leaves workers that compute only half of the machine. See `journal/recovery-at-scale.md`.
    Split,
}

impl CoreAssignment {
    /// Restricts `command`, which starts a node of `role`, to its share of the caller's cores.
    pub(crate) fn restrict_command(self, command: &mut Command, role: NodeRole) -> io::Result<()> {
        if self == Self::Split {
            let cores = select_half(&sched_getaffinity(None)?, role);
            // SAFETY: the closure makes one system call, so it is async-signal-safe.
            unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?)) };
        }
        Ok(())
    }
}

/// Of an odd number of cores, both roles get the middle one, so that neither half is ever empty.
fn select_half(available: &CpuSet, role: NodeRole) -> CpuSet {
    let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| available.is_set(core)).collect();
    if role == NodeRole::Agent {
        cores.reverse();
    }
    let mut half = CpuSet::new();
    cores[..cores.len().div_ceil(2)].iter().for_each(|&core| half.set(core));
    half
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    }

    #[test]
    fn each_role_gets_half_of_the_available_cores_and_at_least_one() {
        let split = |cores| {
            [NodeRole::Server, NodeRole::Agent].map(|role| select_half(&create_set(cores), role))
        };
        assert_eq!(split(&[2, 3, 6, 7]), [create_set(&[2, 3]), create_set(&[6, 7])]);
        assert_eq!(split(&[5]), [create_set(&[5]), create_set(&[5])]);
    }
}
