//! What the workers of a job inherit from the command that submitted it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::job::JobSpec;

/// A word in the name of a secret is one of these.
const SECRET_WORDS: [&str; 2] = ["JWT", "KEY"];
/// Or it ends with one of these, as in `PGPASSWORD`.
const SECRET_SUFFIXES: [&str; 8] =
    ["APIKEY", "CREDENTIAL", "CREDENTIALS", "PASSPHRASE", "PASSWD", "PASSWORD", "SECRET", "TOKEN"];
/// The short words of these also occur in the parameters of models, such as `SECOND_PASS`.
const SECRET_NAMES: [&str; 5] = ["GH_PAT", "GITHUB_PAT", "GITLAB_PAT", "MYSQL_PWD", "SSHPASS"];

/// Returns whether a variable is named like a secret, or has a URL with a password.
pub fn is_secret_variable(name: &str, value: &str) -> bool {
    let name = name.to_ascii_uppercase();
    let is_secret_word = |word: &str| {
        SECRET_WORDS.contains(&word) || SECRET_SUFFIXES.iter().any(|suffix| word.ends_with(suffix))
    };
    let has_password = |url_tail: &str| {
        let authority = url_tail.split(['/', ' ']).next().unwrap_or_default();
        authority.rsplit_once('@').is_some_and(|(user_info, _)| user_info.contains(':'))
    };
    SECRET_NAMES.contains(&&*name)
        || name.split('_').any(is_secret_word)
        || value.split("://").skip(1).any(has_password)
}

impl JobSpec {
    /// Removes what a restricted credential must not read. No list of names finds every secret, so that is each
    /// inherited variable, and those of the others that [`is_secret_variable`] selects.
    pub fn redact_variables(mut self) -> Self {
        self.context.environment.clear();
        for group in &mut self.groups {
            group.launch.environment.retain(|(name, value)| !is_secret_variable(name, value));
        }
        self
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_recognized_by_their_names_and_by_passwords_in_urls() {
        for name in ["HF_TOKEN", "AWS_SECRET_ACCESS_KEY", "db_password", "PGPASSWORD", "SSHPASS"] {
            assert!(is_secret_variable(name, ""), "{name}");
        }
        for name in ["TOKENIZERS_PARALLELISM", "KEYBOARD", "MONKEY", "SECOND_PASS", "BYPASS"] {
            assert!(!is_secret_variable(name, ""), "{name}");
        }
        for value in ["postgresql://ana:x@db/ocean", "https://a/simple https://:x@b"] {
            assert!(is_secret_variable("URL", value), "{value}");
        }
        for value in ["ssh://ana@host:22/a", "https://host:80/a@b", "ana:x@host"] {
            assert!(!is_secret_variable("URL", value), "{value}");
        }
    }
}
