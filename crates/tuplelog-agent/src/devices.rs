//! The cores, memory and GPUs that an agent offers, and those that one worker has reserved.

use rustix::thread::{CpuSet, sched_getaffinity};
use tuplelog_protocol::gang::{DeviceIndexes, Resources};

use crate::error::AgentError;
use crate::free_memory::MemoryFiles;
use crate::runtime::AgentOptions;

pub(crate) const GPU_VARIABLE: &str = "CUDA_VISIBLE_DEVICES";

#[derive(Debug)]
pub(crate) struct Devices {
    /// The numbers of the logical processors.
    cores: Vec<usize>,
    /// The entries for [`GPU_VARIABLE`].
    gpus: Vec<String>,
    memory_bytes: u64,
}

impl Devices {
    /// Selects what `options` declare among what this process may use.
    pub fn select(options: &AgentOptions) -> Result<Self, AgentError> {
        let affinity =
            sched_getaffinity(None).map_err(|error| AgentError::Runtime(error.into()))?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core)));
        let gpus = match std::env::var(GPU_VARIABLE) {
            // CUDA ignores the first invalid entry and the rest. Slurm sets `NoDevFiles` for none.
            Ok(list) => (list.split(',').map(str::trim))
                .take_while(|id| {
                    id.parse::<u32>().is_ok() || id.starts_with("GPU-") || id.starts_with("MIG-")
                })
                .map(String::from)
                .collect(),
            Err(_) => (0..options.gpus.unwrap_or(0)).map(|index| index.to_string()).collect(),
        };
        let read_total = || MemoryFiles::locate().read_memory().map_or(0, |(total, _)| total);
        Ok(Self {
            cores: take_first(cores, options.cores, "--cores", "the CPU affinity")?,
            gpus: take_first(gpus, options.gpus, "--gpus", GPU_VARIABLE)?,
            memory_bytes: options.memory.map_or_else(read_total, |size| size.0),
        })
    }

    pub fn count_resources(&self) -> Resources {
        let (core_count, gpu_count) = (self.cores.len() as u32, self.gpus.len() as u32);
        Resources { core_count, memory_bytes: self.memory_bytes, gpu_count }
    }

    /// Returns the cores and the GPUs with `indexes`. They are missing if the agent has started again with fewer.
    pub fn resolve(&self, indexes: &DeviceIndexes) -> Result<(Vec<usize>, Vec<String>), String> {
        let cores = indexes.cores.iter().map(|&index| self.cores.get(index as usize).copied());
        let gpus = indexes.gpus.iter().map(|&index| self.gpus.get(index as usize).cloned());
        Option::zip(cores.collect(), gpus.collect()).ok_or_else(|| {
            let (core_count, gpu_count) = (self.cores.len(), self.gpus.len());
            format!(
                "the agent now has {core_count} cores and {gpu_count} GPUs, and so lacks those that \
                 were reserved for the worker"
            )
        })
    }
}

fn take_first<T>(
    mut available: Vec<T>,
    count: Option<u32>,
    option: &'static str,
    source: &'static str,
) -> Result<Vec<T>, AgentError> {
    let (count, available_count) =
        (count.map_or(available.len(), |requested| requested as usize), available.len());
    if count > available_count {
        return Err(AgentError::MissingDevices { option, count, limit: source, available_count });
    }
    available.truncate(count);
    Ok(available)
}
