//! The options that give the workers of a group machines and resources.

use std::num::NonZeroU32;

use bytesize::ByteSize;
use tuplelog_protocol::gang::{Resources, WorkerShape};

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct ShapeOptions {
    /// The number of agents of each worker. The first runs the command, and `mpiexec` starts ranks on all [default: 1]
    #[arg(long, value_name = "COUNT")]
    pub machine_count: Option<NonZeroU32>,
    /// The number of slots, and of MPI ranks, that a worker has on each of its machines [default: 1]
    #[arg(long, value_name = "COUNT")]
    pub slots_per_machine: Option<NonZeroU32>,
    /// Reserve this many logical processors for a worker on each of its machines, and bind it to them [default: 0]
    #[arg(long, value_name = "COUNT")]
    pub cores: Option<u32>,
    /// Reserve this much memory for a worker on each of its machines; it is no limit [default: 0]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// Reserve this many GPUs for a worker on each of its machines, and name them in CUDA_VISIBLE_DEVICES [default: 0]
    #[arg(long, value_name = "COUNT")]
    pub gpus: Option<u32>,
}

impl ShapeOptions {
    /// Returns `shape` with the values that these options have.
    pub fn override_shape(&self, shape: WorkerShape) -> WorkerShape {
        WorkerShape {
            machine_count: self.machine_count.map_or(shape.machine_count, NonZeroU32::get),
            slots_per_machine: self
                .slots_per_machine
                .map_or(shape.slots_per_machine, NonZeroU32::get),
            resources: Resources {
                core_count: self.cores.unwrap_or(shape.resources.core_count),
                memory_bytes: self.memory.map_or(shape.resources.memory_bytes, |size| size.0),
                gpu_count: self.gpus.unwrap_or(shape.resources.gpu_count),
            },
        }
    }
}
