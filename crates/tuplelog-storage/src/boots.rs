//! The marks that a log has passed through.

use serde::{Deserialize, Serialize};

use crate::types::LogMark;

/// Evidence that is older than this many boots is not checked.
const MAX_BOOT_COUNT: usize = 64;

/// The last mark of each recent boot, oldest first.
///
/// Comparing evidence with the current mark would not do: a restored copy soon has a higher one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BootHistory(Vec<LogMark>);

impl BootHistory {
    /// Returns the mark at which the log ends.
    pub fn get_last_mark(&self) -> LogMark {
        self.0.last().copied().unwrap_or_default()
    }

    /// Records that the log has reached `mark`.
    pub(crate) fn advance_to(&mut self, mark: LogMark) {
        self.0.pop_if(|last| last.boot_epoch == mark.boot_epoch);
        self.0.push(mark);
        if self.0.len() > MAX_BOOT_COUNT {
            self.0.remove(0);
        }
    }

    /// Returns false if `mark`, which the log once reported, proves this to be an old copy of it.
    pub fn contains_mark(&self, mark: LogMark) -> bool {
        match self.0.iter().rfind(|last| last.boot_epoch == mark.boot_epoch) {
            Some(last) => last.boot_id == mark.boot_id && last.sync_count >= mark.sync_count,
            None => mark.boot_epoch <= self.get_last_mark().boot_epoch,
        }
    }
}
