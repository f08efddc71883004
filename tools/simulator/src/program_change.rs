//! Resumes with a changed program (R26).
//!
//! The operator changes a constant of a suspended job, resumes it, sees it diverge, suspends it and
//! reverts the change. The old version must then finish as if the changed one had never run, so the
//! history leaves the changed executions out.

use crate::worker::{Job, LogicalProcess};

/// The version that new executions run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum InstalledVersion {
    #[default]
    Original,
    Changed,
    /// The changed version, after one of its executions has reported a divergence.
    Diverged,
}

/// What the original version of one process has done, over all its executions.
#[derive(Default)]
pub(crate) struct OriginalCalls {
    /// The number of calls that it has invoked.
    pub invoked_count: usize,
    /// The number of calls up to its last completed put, whose payload depends on the version.
    pub last_put_count: usize,
    /// The most calls that one of its checkpoints covers, committed or not.
    pub checkpointed_count: usize,
}

impl LogicalProcess {
    /// Returns whether every replay by the changed version diverges.
    fn must_diverge(&self) -> bool {
        self.original.last_put_count > self.original.checkpointed_count && !self.finish.is_called()
    }
}

impl Job {
    /// Installs the changed version in a suspended job, if it is certain to diverge. Otherwise it
    /// could rightly continue the job. Returns whether it was installed.
    pub fn change_program(&mut self) -> bool {
        let is_possible = self.installed_version == InstalledVersion::Original
            && self.list_executions().is_empty()
            && self.processes.iter().any(LogicalProcess::must_diverge);
        if is_possible {
            self.installed_version = InstalledVersion::Changed;
        }
        is_possible
    }
}
