//! Resumes with a changed program (R26), and replays with other payloads (R25).
//!
//! The operator changes a constant of a suspended job, resumes it, sees it diverge, suspends it and
//! reverts the change. The old version must then finish as if the changed one had never run, so the
//! history leaves the changed executions out.

use crate::environment::Environment;
use crate::program::Version;
use crate::worker::{Job, LogicalProcess};

/// The probability that an execution puts other payloads than the previous one.
const NOISE_PROBABILITY: f64 = 0.5;
/// The probability that a worker with several streams restarts with a changed program in a running job.
const TRANSIENT_CHANGE_PROBABILITY: f64 = 0.15;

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
        self.original.last_put_count > self.original.checkpointed_count
            && !self.finish.is_requested()
    }
}

impl Job {
    /// Returns the version of a new worker, whose streams are `process_indexes`.
    pub fn draw_version(
        &mut self,
        environment: &mut Environment,
        process_indexes: &[usize],
    ) -> Version {
        if self.installed_version != InstalledVersion::Original {
            return Version::Changed;
        }
        let process_index = match *process_indexes {
            [process_index] if environment.scenario.workload.has_noisy_payloads => process_index,
            [_, _, ..]
                if self.must_worker_diverge(process_indexes)
                    && environment.draw_fault(TRANSIENT_CHANGE_PROBABILITY) =>
            {
                environment.increment_count("fault: one worker runs a changed program");
                return Version::Changed;
            }
            _ => return Version::Original,
        };
        let noise = &mut self.processes[process_index].noise;
        if environment.draw_fault(NOISE_PROBABILITY) {
            *noise = environment.random.u64(..);
        }
        Version::Noisy(*noise)
    }

    /// A running execution could still save a checkpoint past the put that differs.
    fn must_worker_diverge(&self, process_indexes: &[usize]) -> bool {
        process_indexes.iter().any(|&index| self.processes[index].must_diverge())
            && self.executions.values().all(|own| !process_indexes.contains(&own.process_index))
    }

    /// Installs the changed version in a suspended job, if it is certain to diverge. Otherwise it
    /// could rightly continue the job. Returns whether it was installed.
    pub fn change_program(&mut self) -> bool {
        let is_possible = self.installed_version == InstalledVersion::Original
            && self.workers.is_empty()
            && self.processes.iter().any(LogicalProcess::must_diverge);
        if is_possible {
            self.installed_version = InstalledVersion::Changed;
        }
        is_possible
    }
}
