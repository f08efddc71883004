//! Chooses what a job stores of its submitter for its workers, besides the input.

use std::collections::BTreeMap;
use std::env;

use anyhow::bail;
use tuplelog_agent::context::read_process_context;
use tuplelog_protocol::context::{SubmitterContext, is_secret_variable};
use tuplelog_protocol::job::{JobSpec, SEARCH_PATH_VARIABLES, environment};

use crate::report::print_notice;

/// The variables that describe the machine, the account, the login session or the batch step of the
/// submitter. They would be wrong for a worker, which gets those of its agent instead.
const LOCAL_NAMES: &[&str] = &[
    "_",
    "CUDA_VISIBLE_DEVICES",
    "DBUS_SESSION_BUS_ADDRESS",
    "DISPLAY",
    "GPU_DEVICE_ORDINAL",
    "HIP_VISIBLE_DEVICES",
    "HOME",
    "HOST",
    "HOSTNAME",
    "INVOCATION_ID",
    "JOURNAL_STREAM",
    "KRB5CCNAME",
    "LOGNAME",
    "MAIL",
    "NOTIFY_SOCKET",
    "NVIDIA_VISIBLE_DEVICES",
    "OLDPWD",
    "OMPI_UNIVERSE_SIZE",
    "PWD",
    "ROCR_VISIBLE_DEVICES",
    "SHLVL",
    "TEMP",
    "TMP",
    "TMPDIR",
    "USER",
    "XAUTHORITY",
    "XDG_RUNTIME_DIR",
    "ZE_AFFINITY_MASK",
];
const LOCAL_PREFIXES: &[&str] = &[
    "HYDI_",
    "LSB_",
    "MPI_LOCAL",
    "OMPI_COMM_WORLD_",
    "PBS_",
    "PMIX_",
    "PMI_",
    "SLURMD_",
    "SLURM_",
    "SRUN_",
    "SSH_",
    "TMUX",
    "XDG_SESSION_",
];

/// Returns whether the variable `name` is valid only where the submitter runs.
pub fn is_local_variable(name: &str) -> bool {
    LOCAL_NAMES.contains(&name)
        || environment::WORKER_VARIABLES.contains(&name)
        || tuplelog_agent::gang::is_launcher_variable(name)
        || LOCAL_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum ContextPart {
    Variables,
    Limits,
}

#[derive(Debug, Default, PartialEq, clap::Args)]
pub struct ContextOptions {
    /// Give the workers the variables or the resource limits of their agents, and not those of this command
    #[arg(long, value_name = "PARTS", value_delimiter = ',')]
    from_agent: Vec<ContextPart>,
}

impl ContextOptions {
    /// Returns the context of this process without an input, and the names of the secrets that it omits.
    /// The groups of a job have the search paths.
    pub fn read_context(&self) -> anyhow::Result<(SubmitterContext, Vec<String>)> {
        let (mut context, mut secret_names) = (read_process_context(), Vec::new());
        if self.from_agent.contains(&ContextPart::Limits) {
            context.resource_limits.clear();
        }
        if self.from_agent.contains(&ContextPart::Variables) {
            return Ok((context, secret_names));
        }
        for (name, value) in BTreeMap::from_iter(env::vars_os()) {
            let text = name.to_string_lossy();
            if is_local_variable(&text) || SEARCH_PATH_VARIABLES.contains(&&*text) {
                continue;
            }
            // The disks and backups of the servers would have it.
            let is_secret = is_secret_variable(&text, &value.to_string_lossy());
            match (name.to_str(), value.into_string()) {
                _ if is_secret => secret_names.push(text.into()),
                (Some(name), Ok(value)) => context.environment.push((name.into(), value)),
                _ => bail!(
                    "the variable {name:?} is not UTF-8, so a job cannot pass it to its workers; \
                     remove it with `env -u`"
                ),
            }
        }
        Ok((context, secret_names))
    }
}

/// Names those of `secret_names` that no group of `spec` sets.
pub fn report_omitted_secrets(spec: &JobSpec, secret_names: &[String]) {
    let is_set = |name: &String| {
        let mut variables = spec.groups.iter().flat_map(|group| &group.launch.environment);
        variables.any(|(other, _)| other == name)
    };
    let names = Vec::from_iter(secret_names.iter().filter(|name| !is_set(name)));
    if !names.is_empty() {
        print_notice!(
            "tuplelog: the job does not store {names:?}, which may be secrets, so workers have the \
             values of their agents; to store one, pass --env NAME"
        );
    }
}
