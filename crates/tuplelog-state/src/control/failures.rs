//! Counts the failures of a process at one sequence number, on each agent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{AgentId, CheckpointId, Digest, Sequence};
use tuplelog_protocol::job::ExitCause;

/// The weight of a failure of the program itself. A kill from outside weighs 1: it says little
/// about the program, but an endless series of them (the OOM killer) must also end.
const CRASH_WEIGHT: u64 = 50;

/// The checkpoints up to this counter are *initial*: a restored peer checkpoint under its new id, and the
/// first one of the program. That may be the restored state with another timestamp.
const MAX_INITIAL_CHECKPOINT_COUNTER: u64 = 2;

/// After this many crashes whose only progress was an initial checkpoint, that no longer counts as progress.
const MAX_EARLY_CRASH_COUNT: u32 = 10;

/// How a worker ended, and the end of its output.
pub(super) type Failure = (ExitCause, String);

/// A number of failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureCount {
    /// The failures that were not kills from outside.
    pub crash_count: u64,
    /// The kills from outside.
    pub kill_count: u64,
}

impl FailureCount {
    /// Returns whether the failures weigh as much as `max_failure_count` crashes.
    pub fn has_reached(self, max_failure_count: u32) -> bool {
        self.crash_count + self.kill_count / CRASH_WEIGHT >= u64::from(max_failure_count)
    }

    fn add_failure(&mut self, weight: u64) {
        self.crash_count += weight / CRASH_WEIGHT;
        self.kill_count += weight % CRASH_WEIGHT;
    }
}

/// The consecutive failures of a process at its highest known sequence number.
///
/// The control shard does not see calls. It learns where an incarnation failed only when the next
/// one reports its frontier, so the newest failure is counted provisionally.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FailureCounter {
    pub frontier: Sequence,
    /// The weight of the newest failure, if it may have been past `frontier`.
    pub provisional_weight: u64,
    pub last_failure: Option<Box<Failure>>,
    /// The failures that are known, or presumed, to be at `frontier`, by their agent.
    pub settled_counts: BTreeMap<AgentId, FailureCount>,
    /// The agent of the failure in `provisional_weight`.
    pub provisional_agent: Option<AgentId>,
    /// The newest checkpoint that an incarnation has restored.
    pub restored: Option<(CheckpointId, Digest)>,
    /// The crashes after an initial checkpoint, since the last other progress.
    pub early_crash_count: u32,
}

impl FailureCounter {
    /// Counts a failure, and charges it to `agent` if there is one. It is settled at once, unless the
    /// next frontier may show that the worker has progressed.
    pub fn count_failure(
        &mut self,
        agent: Option<AgentId>,
        cause: &ExitCause,
        may_have_progressed: bool,
    ) {
        self.settle_weight();
        (self.provisional_agent, self.provisional_weight) = (agent, get_weight(cause));
        if !may_have_progressed {
            self.settle_weight();
        }
    }

    /// Returns the settled failures, and the provisional one if that alone reaches the limit.
    pub fn count_by_agent(&self, max_failure_count: u32) -> BTreeMap<AgentId, FailureCount> {
        let mut counts = self.settled_counts.clone();
        if let Some(agent) = self.provisional_agent
            && self.provisional_weight >= u64::from(max_failure_count) * CRASH_WEIGHT
        {
            counts.entry(agent).or_default().add_failure(self.provisional_weight);
        }
        counts
    }

    /// Learns where the previous incarnation ended. A newer checkpoint is progress even without a call,
    /// if it [has a new state](Self::is_new_state).
    pub fn record_frontier(
        &mut self,
        frontier: Sequence,
        restored: Option<(CheckpointId, Digest)>,
    ) {
        if frontier > self.frontier || self.is_new_state(restored) {
            if frontier > self.frontier || !is_initial_checkpoint(restored) {
                self.early_crash_count = 0;
            } else if self.provisional_weight == CRASH_WEIGHT {
                self.early_crash_count += 1;
            }
            self.settled_counts.clear();
        }
        (self.frontier, self.restored) = (self.frontier.max(frontier), self.restored.max(restored));
        self.settle_weight();
    }

    /// Returns whether `restored` is newer than every restored checkpoint, and has other contents. An
    /// initial checkpoint does not qualify after `MAX_EARLY_CRASH_COUNT` crashes.
    fn is_new_state(&self, restored: Option<(CheckpointId, Digest)>) -> bool {
        let ((id, digest), (old_id, old_digest)) = (restored.unzip(), self.restored.unzip());
        let is_crash_loop =
            self.early_crash_count >= MAX_EARLY_CRASH_COUNT && is_initial_checkpoint(restored);
        id > old_id && digest != old_digest && !is_crash_loop
    }

    /// Learns that the current incarnation has completed call `sequence`.
    pub fn record_progress(&mut self, sequence: Sequence) {
        if sequence > self.frontier {
            self.frontier = sequence;
            self.reset_weight();
        }
    }

    /// Learns that all streams have saved `checkpoint`.
    pub fn record_checkpoint(&mut self, checkpoint: CheckpointId) {
        let has_crashed = self.settled_counts.values().any(|count| count.crash_count > 0);
        if checkpoint.counter > MAX_INITIAL_CHECKPOINT_COUNTER {
            self.reset_weight();
        } else if self.early_crash_count < MAX_EARLY_CRASH_COUNT {
            self.early_crash_count += u32::from(has_crashed);
            self.settled_counts.clear();
        }
    }

    pub fn reset_weight(&mut self) {
        self.early_crash_count = 0;
        self.settled_counts.clear();
        (self.provisional_agent, self.provisional_weight) = (None, 0);
    }

    fn settle_weight(&mut self) {
        if let Some(agent) = self.provisional_agent.take() {
            self.settled_counts.entry(agent).or_default().add_failure(self.provisional_weight);
        }
        self.provisional_weight = 0;
    }
}

fn is_initial_checkpoint(restored: Option<(CheckpointId, Digest)>) -> bool {
    restored.is_some_and(|(id, _)| id.counter <= MAX_INITIAL_CHECKPOINT_COUNTER)
}

fn get_weight(cause: &ExitCause) -> u64 {
    if cause.is_external() { 1 } else { CRASH_WEIGHT }
}
