//! One sync of the machine for the checkpoints of all its workers (R32).
//!
//! A sync covers only the writes before its start, so the checkpoints that arrive during one share the
//! next. Until then no search, transfer or report sees them.

use std::collections::BTreeSet;
use std::time::Instant;

use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::peer::CheckpointCopy;

use super::context::{Context, StoreAction, WorkerId};
use super::copies::Origin;

/// A checkpoint that a local worker has lent.
pub(super) struct Save<D> {
    pub worker: WorkerId,
    pub origin: Origin,
    pub copy: CheckpointCopy<D>,
    /// When a holder should have it.
    pub deadline: Instant,
}

pub(super) struct OutputSync<D> {
    /// Those that the running sync covers. None runs if this is empty.
    covered: Vec<Save<D>>,
    waiting: Vec<Save<D>>,
}

impl<D> OutputSync<D> {
    pub fn new() -> Self {
        Self { covered: Vec::new(), waiting: Vec::new() }
    }

    pub fn add_save(&mut self, context: &mut Context<D>, save: Save<D>) {
        self.waiting.push(save);
        self.start_if_needed(context);
    }

    /// Ends the running sync, and returns the checkpoints that it has covered.
    pub fn complete_sync(&mut self, context: &mut Context<D>) -> Vec<Save<D>> {
        let covered = std::mem::take(&mut self.covered);
        assert!(!covered.is_empty(), "each `SyncOutput` has one result");
        self.start_if_needed(context);
        covered
    }

    pub fn has_save(&self, process: ProcessId) -> bool {
        let mut saves = self.covered.iter().chain(&self.waiting);
        saves.any(|save| save.copy.header.label.process == process)
    }

    pub fn list_workers(&self) -> BTreeSet<WorkerId> {
        self.covered.iter().chain(&self.waiting).map(|save| save.worker).collect()
    }

    /// Gives `origin` to the checkpoint of `worker`, if it has one here.
    pub fn set_origin(&mut self, worker: WorkerId, origin: Origin) {
        let saves = self.covered.iter_mut().chain(&mut self.waiting);
        saves.filter(|save| save.worker == worker).for_each(|save| save.origin = origin);
    }

    fn start_if_needed(&mut self, context: &mut Context<D>) {
        if self.covered.is_empty() && !self.waiting.is_empty() {
            self.covered = std::mem::take(&mut self.waiting);
            context.actions.push_back(StoreAction::SyncOutput);
        }
    }
}
