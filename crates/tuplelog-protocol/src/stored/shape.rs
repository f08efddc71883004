//! The machines and resources that a worker needs, and those that an agent has.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_DEVICE_COUNT, MAX_MACHINE_COUNT};

/// Amounts of what a machine has besides slots. For a worker, 0 reserves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resources {
    /// Logical processors.
    pub core_count: u32,
    /// Memory. It decides the placement, and is no limit.
    pub memory_bytes: u64,
    /// GPUs.
    pub gpu_count: u32,
}

impl Resources {
    /// Returns the sum of both.
    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            core_count: self.core_count.saturating_add(other.core_count),
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            gpu_count: self.gpu_count.saturating_add(other.gpu_count),
        }
    }

    /// Returns what is left of these after `used`.
    pub fn saturating_sub(self, used: Self) -> Self {
        Self {
            core_count: self.core_count.saturating_sub(used.core_count),
            memory_bytes: self.memory_bytes.saturating_sub(used.memory_bytes),
            gpu_count: self.gpu_count.saturating_sub(used.gpu_count),
        }
    }

    /// Returns whether these are at least `needed` in each amount.
    pub fn contains(self, needed: Self) -> bool {
        needed.saturating_sub(self) == Self::default()
    }
}

/// What every incarnation of a worker gets, completely or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerShape {
    /// The number of its agents.
    pub machine_count: u32,
    /// The slots that it occupies on each, which is the number of ranks in its host files.
    pub slots_per_machine: u32,
    /// What it reserves on each.
    pub resources: Resources,
}

impl Default for WorkerShape {
    fn default() -> Self {
        Self { machine_count: 1, slots_per_machine: 1, resources: Resources::default() }
    }
}

impl WorkerShape {
    /// Returns whether the worker is a *gang*: it has several slots, host files and a launch command.
    pub fn is_gang(&self) -> bool {
        self.machine_count > 1 || self.slots_per_machine > 1
    }

    /// Fails if a count is outside of its range.
    pub fn validate(&self) -> Result<(), String> {
        for (name, count, min, max) in [
            ("machine_count", self.machine_count, 1, MAX_MACHINE_COUNT),
            ("slots_per_machine", self.slots_per_machine, 1, MAX_DEVICE_COUNT),
            ("cores", self.resources.core_count, 0, MAX_DEVICE_COUNT),
            ("gpus", self.resources.gpu_count, 0, MAX_DEVICE_COUNT),
        ] {
            if !(min..=max).contains(&count) {
                return Err(format!("{name} is {count}; it must be from {min} to {max}"));
            }
        }
        Ok(())
    }
}

impl fmt::Display for WorkerShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_count =
            |count: u32, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
        let Resources { core_count, memory_bytes, gpu_count } = self.resources;
        let mut amounts = vec![format_count(self.slots_per_machine, "slot")];
        amounts.extend((core_count > 0).then(|| format_count(core_count, "core")));
        amounts.extend((memory_bytes > 0).then(|| format!("{memory_bytes} bytes of memory")));
        amounts.extend((gpu_count > 0).then(|| format_count(gpu_count, "GPU")));
        let machines = format_count(self.machine_count, "agent");
        write!(formatter, "{machines} with {}", amounts.join(", "))
    }
}

/// The cores and GPUs that one worker has on one machine, as indexes into the lists of its agent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceIndexes {
    /// Each is below [`Resources::core_count`] of the agent.
    pub cores: Vec<u32>,
    /// Each is below [`Resources::gpu_count`] of the agent.
    pub gpus: Vec<u32>,
}

/// Where one machine of a gang accepts the requests of the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GangEndpoint {
    /// The name of the machine in host files.
    pub host: String,
    /// The socket of this assignment. It does not belong to the agent, which the gang may outlive.
    pub address: SocketAddr,
    /// Random. A request without it is from another gang or an old assignment, and is refused.
    pub token: u64,
}
