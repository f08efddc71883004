//! Decides when a process has failed too often at one sequence number.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::Sequence;
use tuplelog_protocol::job::ExitCause;

/// The weight of a failure of the program itself. A kill from outside weighs 1: it says little
/// about the program, but an endless series of them (the OOM killer) must also end.
const CRASH_WEIGHT: u64 = 50;

/// How a worker ended, and the end of its output.
pub(super) type Failure = (ExitCause, String);

/// The consecutive failures of a process at its highest known sequence number.
///
/// The control shard does not see calls. It learns where an incarnation failed only when the next
/// one reports its frontier, so the newest failure is counted provisionally.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FailureCounter {
    pub(super) frontier: Sequence,
    /// The weight of the failures that are known, or presumed, to be at `frontier`.
    pub(super) settled_weight: u64,
    /// The weight of the newest failure, if it may have been past `frontier`.
    pub(super) provisional_weight: u64,
    pub last_failure: Option<Box<Failure>>,
}

impl FailureCounter {
    /// Counts the failure of a worker that had not been opened, and so made no progress.
    pub fn count_failure_before_open(&mut self, failure: Failure) {
        self.count_failure_after_open(failure);
        self.settle_weight();
    }

    /// Counts the failure of a worker that may have made progress.
    pub fn count_failure_after_open(&mut self, failure: Failure) {
        self.settle_weight();
        self.provisional_weight = get_weight(&failure.0);
        self.last_failure = Some(Box::new(failure));
    }

    /// Learns the sequence number at which the previous incarnation ended.
    pub fn record_frontier(&mut self, frontier: Sequence) {
        if frontier > self.frontier {
            self.frontier = frontier;
            self.settled_weight = 0;
        }
        self.settle_weight();
    }

    /// Learns that the current incarnation has completed call `sequence`.
    pub fn record_progress(&mut self, sequence: Sequence) {
        if sequence > self.frontier {
            self.frontier = sequence;
            self.reset_weight();
        }
    }

    pub fn reset_weight(&mut self) {
        self.settled_weight = 0;
        self.provisional_weight = 0;
    }

    pub fn has_reached(&self, max_failure_count: u32) -> bool {
        self.settled_weight.max(self.provisional_weight)
            >= u64::from(max_failure_count) * CRASH_WEIGHT
    }

    fn settle_weight(&mut self) {
        self.settled_weight += std::mem::take(&mut self.provisional_weight);
    }
}

fn get_weight(cause: &ExitCause) -> u64 {
    if cause.is_external() { 1 } else { CRASH_WEIGHT }
}
