//! The syncs with which a process itself makes its file writes durable, before a checkpoint or a `finish`
//! counts (R32).
//!
//! The program continues meanwhile. A sync covers only the writes before its start, so the requests that
//! arrive during one share the next.

use std::time::Instant;

use crate::context::Context;
use crate::event::Event;

/// The number of a sync, from 1. The default has always completed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SyncNumber(u64);

#[derive(Default)]
pub(crate) struct OutputSync {
    completed: SyncNumber,
    /// At most two above `completed`. If it is above, a sync is outstanding.
    requested: SyncNumber,
    /// When the last one started.
    started_at: Option<Instant>,
}

impl Context {
    /// Returns the sync that will cover every write of the program so far.
    pub fn request_output_sync(&mut self) -> SyncNumber {
        let OutputSync { completed, requested, started_at } = &mut self.output_sync;
        if self.options.syncs_output && *requested == *completed {
            self.events.push_back(Event::SyncOutput);
            *started_at = Some(self.now);
            requested.0 += 1;
        } else if self.options.syncs_output {
            requested.0 = completed.0 + 2;
        }
        *requested
    }

    pub fn complete_output_sync(&mut self) {
        let OutputSync { completed, requested, started_at } = &mut self.output_sync;
        assert!(*requested > *completed, "the driver answered `SyncOutput` twice");
        completed.0 += 1;
        if *requested > *completed {
            self.events.push_back(Event::SyncOutput);
            *started_at = Some(self.now);
        }
    }

    pub fn is_output_synced(&self, number: SyncNumber) -> bool {
        number <= self.output_sync.completed
    }

    /// Returns when the outstanding sync started.
    pub fn get_output_sync_start(&self) -> Option<Instant> {
        self.output_sync.started_at.filter(|_| self.is_syncing_output())
    }

    pub fn is_syncing_output(&self) -> bool {
        !self.is_output_synced(self.output_sync.requested)
    }
}
