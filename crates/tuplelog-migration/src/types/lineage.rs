//! Which incarnations made the history that the log of a process holds now.
//!
//! A cluster that is restored from a backup uses process ids, incarnations and sequence numbers again,
//! for other calls, while agents may still have peer checkpoints of the discarded history. So such a
//! checkpoint names the random token of its open, and is used only as far as the log is known to be
//! the work of that incarnation (R19).

use serde::{Deserialize, Serialize};

use tuplelog_protocol::ids::Sequence;

/// Each incarnation publishes the checkpoint that it restored as its own, so few are needed.
const MAX_INCARNATION_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    open_token: u64,
    /// The last call that had completed when the next incarnation took over, once that has reported.
    last_completed: Option<Sequence>,
}

/// The last incarnations of a process, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(Vec<Ancestor>);

impl Lineage {
    /// Adds a new current incarnation.
    pub(crate) fn add_incarnation(&mut self, open_token: u64) {
        // An incarnation neither calls nor saves a checkpoint before its report has committed.
        if let [.., Ancestor { last_completed: None, .. }, _] = self.0[..] {
            self.0.pop();
        } else if self.0.len() == MAX_INCARNATION_COUNT {
            self.0.remove(0);
        }
        self.0.push(Ancestor { open_token, last_completed: None });
    }

    /// Records the `frontier` that the current incarnation has gathered. That call had completed only
    /// if it is the `restore_point`.
    pub(crate) fn record_frontier(&mut self, frontier: Sequence, restore_point: Sequence) {
        if let [.., predecessor, _] = &mut self.0[..] {
            let last_completed = restore_point.max(Sequence(frontier.0.saturating_sub(1)));
            predecessor.last_completed.get_or_insert(last_completed);
        }
    }

    /// Frees the entry of the predecessor if it completed no new call and the lineage is full. The
    /// current incarnation must have restored the same checkpoint as it did, whose author then stays.
    pub(crate) fn remove_repeated_replay(&mut self) {
        if let [.., earlier, predecessor, _] = self.0[..]
            && self.0.len() == MAX_INCARNATION_COUNT
            && earlier.last_completed == predecessor.last_completed
        {
            self.0.remove(MAX_INCARNATION_COUNT - 2);
        }
    }

    /// Voids the checkpoints of the current incarnation, which has failed in its replay, and of the
    /// incarnations before it that completed no new call: it may have continued their replay (R8).
    pub(crate) fn remove_replays(&mut self) {
        self.0.pop();
        while let [.., earlier, last] = self.0[..]
            && earlier.last_completed == last.last_completed
        {
            self.0.pop();
        }
    }
}
