//! What the workers of a job inherit from the command that submitted it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most bytes of [`SubmitterContext::input`]. Each list of assignments has a copy.
pub const MAX_INPUT_BYTES: usize = 64 << 10;

/// The state of the submitting OS process that a local child of it would have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmitterContext {
    /// Its variables. They override those of the agent, and those of the job override them.
    pub environment: Vec<(String, String)>,
    /// Its file mode creation mask, or `None` for that of the agent.
    pub umask: Option<u32>,
    /// Its soft resource limits; `None` is unlimited.
    pub resource_limits: Vec<(LimitedResource, Option<u64>)>,
    /// The standard input of each incarnation of each worker that is not spawned.
    pub input: Bytes,
}

/// A resource of `setrlimit` whose limit concerns a program, and not its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LimitedResource {
    /// `RLIMIT_AS`.
    AddressSpace,
    /// `RLIMIT_CORE`.
    CoreSize,
    /// `RLIMIT_CPU`.
    CpuTime,
    /// `RLIMIT_DATA`.
    DataSize,
    /// `RLIMIT_FSIZE`.
    FileSize,
    /// `RLIMIT_STACK`.
    StackSize,
}
