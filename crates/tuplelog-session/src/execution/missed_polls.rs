//! The polls that a finished further handle may repeat in place of its `finish` (R31).
//!
//! A *poll* is a take with a timeout. A program that restores the checkpoint just before its `finish` may repeat
//! the polls that had ended its loop. That checkpoint has trimmed their determinants, so the `finish` stores
//! which of them found nothing.

use tuplelog_protocol::limits::MAX_MISSED_POLL_COUNT;

/// A program that polls more often in place of a logged `finish` is waiting for a tuple, and has diverged.
const MAX_REPEATED_POLL_COUNT: u32 = 16;

#[derive(Default)]
pub(crate) struct MissedPolls {
    /// The hashes of the polls of this session whose last outcome was "no match", oldest first.
    pub hashes: Vec<u64>,
    /// See [`Opened::missed_polls`](tuplelog_protocol::control::Opened::missed_polls).
    pub logged_hashes: Option<Vec<u64>>,
    repetition_count: u32,
}

impl MissedPolls {
    pub fn new(logged_hashes: Option<Vec<u64>>) -> Self {
        Self { logged_hashes, ..Self::default() }
    }

    pub fn record_outcome(&mut self, hash: u64, has_match: bool) {
        self.hashes.retain(|&other| other != hash);
        if !has_match {
            self.hashes.push(hash);
            self.hashes.drain(..self.hashes.len().saturating_sub(MAX_MISSED_POLL_COUNT));
        }
    }

    /// Returns whether the poll with `hash` may find nothing again, and counts it if so.
    pub fn try_repeat_poll(&mut self, hash: u64) -> bool {
        let is_repeated = self.repetition_count < MAX_REPEATED_POLL_COUNT
            && self.logged_hashes.as_ref().is_none_or(|hashes| hashes.contains(&hash));
        self.repetition_count += u32::from(is_repeated);
        is_repeated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_polls_whose_last_outcome_was_no_match_are_kept() {
        let mut polls = MissedPolls::default();
        (0..100).for_each(|hash| polls.record_outcome(hash, false));
        (0..100).for_each(|_| polls.record_outcome(98, false));
        polls.record_outcome(99, true);

        assert_eq!(polls.hashes, Vec::from_iter(100 - MAX_MISSED_POLL_COUNT as u64..99));
    }
}
