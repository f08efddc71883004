//! Reads the umask and the resource limits of a submitter, and gives them and its input to a worker.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::process::Stdio;

use rustix::fs::{MemfdFlags, Mode, memfd_create};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use rustix::thread::{CpuSet, sched_setaffinity};
use tuplelog_protocol::context::{LimitedResource, SubmitterContext};

/// Each carried limit, with its option of `ulimit`. The limits on descriptors, processes and locked
/// memory depend on the machine, so they are those of the agent.
const RESOURCES: [(LimitedResource, Resource, &str); 6] = [
    (LimitedResource::AddressSpace, Resource::As, "-v"),
    (LimitedResource::CoreSize, Resource::Core, "-c"),
    (LimitedResource::CpuTime, Resource::Cpu, "-t"),
    (LimitedResource::DataSize, Resource::Data, "-d"),
    (LimitedResource::FileSize, Resource::Fsize, "-f"),
    (LimitedResource::StackSize, Resource::Stack, "-s"),
];

/// Returns the umask and the resource limits of this process. No other thread may create a file meanwhile.
pub fn read_process_context() -> SubmitterContext {
    let mask = umask(Mode::RWXG | Mode::RWXO);
    umask(mask);
    let limits = RESOURCES.map(|(name, resource, _)| (name, getrlimit(resource).current));
    SubmitterContext {
        umask: Some(mask.as_raw_mode()),
        resource_limits: limits.into(),
        ..SubmitterContext::default()
    }
}

/// Returns the commands that give `sh` the umask and the resource limits of this process, up to its hard limits.
pub(crate) fn format_process_settings() -> String {
    let mut commands = format!("umask {:03o}; ", read_process_context().umask.unwrap_or_default());
    for (_, resource, option) in RESOURCES {
        let unit = match resource {
            Resource::Cpu => 1,
            Resource::Core | Resource::Fsize => 512,
            _ => 1024,
        };
        let limit = getrlimit(resource).current;
        let limit = limit.map_or("unlimited".into(), |limit| (limit / unit).to_string());
        commands += &format!(
            "ulimit -S {option} {limit} 2>/dev/null || ulimit -S {option} $(ulimit -H {option}); "
        );
    }
    commands
}

/// The part of a [`SubmitterContext`] that a child sets between `fork` and `exec`, and its cores.
#[derive(Clone)]
pub(crate) struct ProcessSettings {
    affinity: Option<CpuSet>,
    umask: Option<Mode>,
    limits: Vec<(Resource, Rlimit)>,
    /// Whether the new session gets the priority of a recovery.
    pub has_raised_priority: bool,
}

impl ProcessSettings {
    /// Lowers a limit to the hard limit of this process, and then passes a line to `report_warning`.
    pub fn new(context: &SubmitterContext, cores: &[usize], report_warning: impl Fn(&str)) -> Self {
        let mut limits = Vec::new();
        for &(name, mut current) in &context.resource_limits {
            let entry = RESOURCES.into_iter().find(|(other, ..)| *other == name);
            let (_, resource, option) = entry.expect("every resource is listed");
            let maximum = getrlimit(resource).maximum;
            if let Some(hard_limit) = maximum
                && current.is_none_or(|limit| limit > hard_limit)
            {
                report_warning(&format!(
                    "tuplelog: the `ulimit {option}` of the submitter exceeds the hard limit of \
                     this agent, so the worker has that limit: {hard_limit}\n"
                ));
                current = maximum;
            }
            limits.push((resource, Rlimit { current, maximum }));
        }
        let mut affinity = None::<CpuSet>;
        cores.iter().for_each(|&core| affinity.get_or_insert_default().set(core));
        Self {
            affinity,
            umask: context.umask.map(Mode::from_raw_mode),
            limits,
            has_raised_priority: false,
        }
    }

    /// This is async-signal-safe.
    pub fn apply_to_process(&self) -> io::Result<()> {
        if self.has_raised_priority {
            crate::priority::raise_priority_after_fork();
        }
        self.umask.map(umask);
        self.affinity.iter().try_for_each(|cores| sched_setaffinity(None, cores))?;
        Ok(self.limits.iter().try_for_each(|&(resource, limit)| setrlimit(resource, limit))?)
    }
}

/// Returns a standard input with the bytes `input`.
pub fn create_input(input: &[u8]) -> io::Result<Stdio> {
    if input.is_empty() {
        return Ok(Stdio::null());
    }
    let mut file = File::from(memfd_create("tuplelog-input", MemfdFlags::CLOEXEC)?);
    file.write_all(input)?;
    file.rewind()?;
    Ok(file.into())
}
