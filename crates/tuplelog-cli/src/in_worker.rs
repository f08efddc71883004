//! Refuses the commands that would lose or repeat an effect when the worker that runs them is restarted.
//!
//! A command is no call of its worker, so no replay suppresses it or returns its result again.

use anyhow::ensure;
use tuplelog_protocol::job::environment;

use crate::GlobalOptions;

/// Returns whether a worker, or its replay by `process replay`, has started this command.
pub fn is_in_worker() -> bool {
    environment::is_started_by_agent() || is_in_replay()
}

pub fn is_in_replay() -> bool {
    std::env::var_os(environment::READ_ONLY_REPLAY).is_some()
}

/// Fails under `process replay`, which must change nothing.
pub fn check_not_in_replay(command: &str) -> anyhow::Result<()> {
    ensure!(
        !is_in_replay(),
        "`tuplelog {command}` is refused, because `process replay` changes nothing; omit it while \
         {} is set",
        environment::READ_ONLY_REPLAY
    );
    Ok(())
}

impl GlobalOptions {
    /// Must precede a `command` that adds or removes tuples, logs or checkpoints.
    pub fn check_unlogged_change(&self, command: &str) -> anyhow::Result<()> {
        check_not_in_replay(command)?;
        ensure!(
            self.external || !is_in_worker(),
            "`tuplelog {command}` is refused inside a worker: it is not in the log of the worker, so \
             a restart would repeat it or lose its result; make the call in a program that opens \
             the process, run the script under `tuplelog exec`, or pass --external if the script tolerates that"
        );
        Ok(())
    }
}
