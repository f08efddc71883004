//! Chooses the variables of the submitter that a job stores for its workers.

use std::env;

use anyhow::bail;
use tuplelog_protocol::job::environment;

use crate::job_file::SEARCH_PATH_VARIABLES;

/// The variables that describe the machine, the account, the login session or the batch step of the
/// submitter. They would be wrong for a worker, which gets those of its agent instead.
const LOCAL_NAMES: [&str; 27] = [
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
const LOCAL_PREFIXES: [&str; 13] = [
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
/// A variable with one of these words in its name is not stored: the disks and backups of the servers
/// would have it, and every client could read it.
const SECRET_WORDS: [&str; 9] =
    ["APIKEY", "CREDENTIAL", "CREDENTIALS", "JWT", "KEY", "PASSWD", "PASSWORD", "SECRET", "TOKEN"];

/// Returns whether the variable `name` is valid only where the submitter runs.
pub fn is_local_variable(name: &str) -> bool {
    LOCAL_NAMES.contains(&name)
        || environment::WORKER_VARIABLES.contains(&name)
        || LOCAL_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

fn is_secret_variable(name: &str) -> bool {
    name.split('_').any(|word| SECRET_WORDS.iter().any(|secret| word.eq_ignore_ascii_case(secret)))
}

/// The environment of this process, without its local variables. The groups of a job have the search paths.
#[derive(Default)]
pub struct SubmitterEnvironment {
    /// Sorted by name.
    pub variables: Vec<(String, String)>,
    /// The names of the variables that are left out as secrets.
    pub secret_names: Vec<String>,
}

impl SubmitterEnvironment {
    pub fn read() -> anyhow::Result<Self> {
        let mut environment = Self::default();
        for (name, value) in env::vars_os() {
            let text = name.to_string_lossy();
            if is_local_variable(&text) || SEARCH_PATH_VARIABLES.contains(&&*text) {
                continue;
            }
            match (name.to_str(), value.into_string()) {
                _ if is_secret_variable(&text) => environment.secret_names.push(text.into()),
                (Some(name), Ok(value)) => environment.variables.push((name.into(), value)),
                _ => bail!(
                    "the variable {name:?} is not UTF-8, so a job cannot pass it to its workers; \
                     remove it with `env -u`"
                ),
            }
        }
        environment.variables.sort();
        environment.secret_names.sort();
        Ok(environment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_recognized_by_whole_words() {
        for name in ["HF_TOKEN", "AWS_SECRET_ACCESS_KEY", "db_password"] {
            assert!(is_secret_variable(name), "{name}");
        }
        for name in ["TOKENIZERS_PARALLELISM", "KEYBOARD", "OMP_NUM_THREADS"] {
            assert!(!is_secret_variable(name), "{name}");
        }
    }
}
