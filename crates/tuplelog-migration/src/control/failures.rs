//! Counts the failures of a process at one sequence number, on each agent.

use std::collections::BTreeMap;

use crate::types::job::ExitCause;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::format::AddedIn;
use tuplelog_protocol::ids::{AgentId, CheckpointId, Digest, Sequence};

/// The weight of a failure of the program itself. A kill from outside weighs 1: it says little
/// about the program, but an endless series of them (the OOM killer) must also end.
const CRASH_WEIGHT: u64 = 50;

/// The checkpoints up to this counter are *initial*: a restored peer checkpoint under its new id, and the
/// first one of the program. That may be the restored state with another timestamp.
const MAX_INITIAL_CHECKPOINT_COUNTER: u64 = 2;

/// After this many crashes whose only progress was an initial checkpoint, that no longer counts as progress.
const MAX_EARLY_CRASH_COUNT: u32 = 10;

/// How a worker ended, and the end of its output.
pub type Failure = (ExitCause, String);

/// A number of failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureCount {
    /// The failures that were not kills from outside.
    pub crash_count: u64,
    /// The kills from outside.
    pub kill_count: u64,
}

impl FailureCount {
    fn add_failure(&mut self, weight: u64) {
        self.crash_count += weight / CRASH_WEIGHT;
        self.kill_count += weight % CRASH_WEIGHT;
    }
}

/// The consecutive failures of a process at its highest known sequence number.
///
/// The control shard does not see calls. It learns where an incarnation failed only when the next
/// one reports its frontier, so the newest failure is counted provisionally.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailureCounter {
    pub frontier: Sequence,
    /// The weight of the failures that are known, or presumed, to be at `frontier`. Only commands
    /// of format 1 read it.
    pub settled_weight: u64,
    /// The weight of the newest failure, if it may have been past `frontier`.
    pub provisional_weight: u64,
    pub last_failure: Option<Box<Failure>>,
    /// The failures in `settled_weight`, by the agent on which they happened.
    #[serde(with = "AddedIn::<2>")]
    pub settled_counts: BTreeMap<AgentId, FailureCount>,
    /// The agent of the failure in `provisional_weight`.
    #[serde(with = "AddedIn::<2>")]
    pub provisional_agent: Option<AgentId>,
    /// The newest checkpoint that an incarnation has restored.
    #[serde(with = "AddedIn::<3>")]
    pub restored: Option<(CheckpointId, Digest)>,
    /// The crashes after an initial checkpoint, since the last other progress.
    #[serde(with = "AddedIn::<7>")]
    pub early_crash_count: u32,
}

impl FailureCounter {
    /// Counts a failure, and charges it to `agent` if there is one. A worker that was not open has
    /// made no progress, so its failure is settled at once.
    pub(crate) fn count_failure(
        &mut self,
        agent: Option<AgentId>,
        cause: &ExitCause,
        was_open: bool,
    ) {
        self.settle_weight();
        (self.provisional_agent, self.provisional_weight) = (agent, get_weight(cause));
        if !was_open {
            self.settle_weight();
        }
    }

    /// Learns where the previous incarnation ended. A newer checkpoint is progress even without a call,
    /// if it [has a new state](Self::is_new_state). Returns whether it has made progress.
    pub(crate) fn record_frontier(
        &mut self,
        frontier: Sequence,
        restored: Option<(CheckpointId, Digest)>,
        format: u8,
    ) -> bool {
        let has_progressed = frontier > self.frontier || self.is_new_state(restored);
        if has_progressed && format >= 7 {
            if frontier > self.frontier || !is_initial_checkpoint(restored) {
                self.early_crash_count = 0;
            } else if self.provisional_weight == CRASH_WEIGHT {
                self.early_crash_count += 1;
            }
        }
        (self.frontier, self.restored) = (self.frontier.max(frontier), self.restored.max(restored));
        if has_progressed {
            self.settled_weight = 0;
            self.settled_counts.clear();
        }
        self.settle_weight();
        has_progressed
    }

    /// Returns whether `restored` is newer than every restored checkpoint, and has other contents. An
    /// initial checkpoint does not qualify after `MAX_EARLY_CRASH_COUNT` crashes.
    pub(crate) fn is_new_state(&self, restored: Option<(CheckpointId, Digest)>) -> bool {
        let ((id, digest), (old_id, old_digest)) = (restored.unzip(), self.restored.unzip());
        let is_crash_loop =
            self.early_crash_count >= MAX_EARLY_CRASH_COUNT && is_initial_checkpoint(restored);
        id > old_id && digest != old_digest && !is_crash_loop
    }

    /// Returns whether `restored` is the newest checkpoint that an incarnation has restored.
    pub(crate) fn has_restored(&self, restored: Option<(CheckpointId, Digest)>) -> bool {
        restored.is_some() && restored == self.restored
    }

    /// Learns that the current incarnation has completed call `sequence`, and returns whether that is new.
    pub(crate) fn record_progress(&mut self, sequence: Sequence) -> bool {
        let has_progressed = sequence > self.frontier;
        if has_progressed {
            self.frontier = sequence;
            self.reset_weight();
        }
        has_progressed
    }

    pub(crate) fn reset_weight(&mut self) {
        self.early_crash_count = 0;
        self.settled_weight = 0;
        self.settled_counts.clear();
        (self.provisional_agent, self.provisional_weight) = (None, 0);
    }

    pub(crate) fn has_reached(&self, max_failure_count: u32) -> bool {
        self.settled_weight.max(self.provisional_weight)
            >= u64::from(max_failure_count) * CRASH_WEIGHT
    }

    fn settle_weight(&mut self) {
        if let Some(agent) = self.provisional_agent.take() {
            self.settled_counts.entry(agent).or_default().add_failure(self.provisional_weight);
        }
        self.settled_weight += std::mem::take(&mut self.provisional_weight);
    }
}

fn is_initial_checkpoint(restored: Option<(CheckpointId, Digest)>) -> bool {
    restored.is_some_and(|(id, _)| id.counter <= MAX_INITIAL_CHECKPOINT_COUNTER)
}

fn get_weight(cause: &ExitCause) -> u64 {
    if cause.is_external() { 1 } else { CRASH_WEIGHT }
}
