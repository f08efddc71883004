//! The handles that a standby has opened without a new incarnation.
//!
//! Their rows still name the original, even after another handle has promoted the standby. But the standby
//! may run tasks within such a handle, and must not open one again that it has finished (R31).

use std::collections::{BTreeMap, BTreeSet};

use crate::control::Refusal;
use crate::types::job::AssignmentId;
use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};

use super::ControlState;

/// The handles of the standbys of one process, by epoch. That process is among them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StandbyHandles(BTreeMap<AssignmentEpoch, StandbyRecord>);

/// The handles of one standby. The leader keeps this in memory until it proposes the promotion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyRecord {
    pub handles: BTreeMap<ProcessId, StandbyHandle>,
    /// Those that it has tried to open after their `finish`, until their rows are marked.
    pub refused_handles: BTreeSet<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyHandle {
    /// The token of its last open, which identifies a copy of that request.
    open_token: u64,
    is_finished: bool,
}

impl StandbyRecord {
    /// Records or refuses the open of process `id` by this standby of `owner`.
    pub(crate) fn record_open(
        &mut self,
        owner: ProcessId,
        id: ProcessId,
        open_token: u64,
    ) -> Result<(), Refusal> {
        let handle =
            self.handles.entry(id).or_insert(StandbyHandle { open_token, is_finished: false });
        let is_second_open = handle.open_token != open_token;
        if handle.is_finished {
            self.refused_handles.extend(is_second_open.then_some(id));
            return Err(Refusal);
        }
        handle.open_token = open_token;
        if id == owner && is_second_open {
            self.forget_finishes();
        }
        Ok(())
    }

    /// Records that this standby has repeated the `finish` of the retained handle `id`.
    pub(crate) fn record_finish(&mut self, id: ProcessId) {
        self.handles.entry(id).and_modify(|row| row.is_finished = true);
    }

    fn forget_finishes(&mut self) {
        self.handles.retain(|_, row| !row.is_finished);
    }
}

impl StandbyHandles {
    fn get_handle(&self, epoch: AssignmentEpoch, id: ProcessId) -> Option<&StandbyHandle> {
        self.0.get(&epoch)?.handles.get(&id)
    }

    pub(crate) fn has_epoch(&self, epoch: AssignmentEpoch) -> bool {
        self.0.contains_key(&epoch)
    }

    pub(crate) fn has_opened(&self, epoch: AssignmentEpoch, id: ProcessId) -> bool {
        self.get_handle(epoch, id).is_some()
    }

    /// A worker that opens its own process again is its own successor.
    pub(crate) fn forget_finishes(&mut self, epoch: AssignmentEpoch) {
        self.0.entry(epoch).and_modify(StandbyRecord::forget_finishes);
    }
}

impl ControlState {
    pub(super) fn update_standby_record<T>(
        &mut self,
        standby: AssignmentId,
        update: impl FnOnce(&mut StandbyRecord) -> T,
    ) -> Result<T, Refusal> {
        self.check_standby(standby)?;
        let owner = self.tables.processes.get_mut(&standby.process).expect("it was checked");
        let records = &mut owner.retention.standby_handles.0;
        records.retain(|&epoch, _| epoch == owner.epoch || epoch == owner.standby_epoch);
        let record = records.entry(standby.epoch).or_default();
        let result = update(record);
        for id in std::mem::take(&mut record.refused_handles) {
            self.record_refused_open(id, standby.process);
        }
        Ok(result)
    }

    /// Records an open by `standby`, until that is promoted.
    pub(super) fn open_for_standby(
        &mut self,
        standby: AssignmentId,
        space: &str,
        name: &str,
        open_token: u64,
    ) -> Result<(), Refusal> {
        self.check_standby(standby)?;
        self.get_standby_agent(standby).ok_or(Refusal)?;
        let id = self.find_process_id(space, name).ok_or(Refusal)?;
        self.get_replayable_process(id, standby)?;
        self.update_standby_record(standby, |row| row.record_open(standby.process, id, open_token))?
    }

    /// Refuses the open of process `id` by `worker`, if that has repeated its `finish` as a standby.
    pub(super) fn check_no_repeated_finish(
        &mut self,
        worker: AssignmentId,
        id: ProcessId,
        open_token: u64,
    ) -> Result<(), Refusal> {
        let owner = self.get_process(worker.process);
        let handle =
            owner.and_then(|row| row.retention.standby_handles.get_handle(worker.epoch, id));
        let Some(&handle) = handle.filter(|row| row.is_finished) else { return Ok(()) };
        if handle.open_token != open_token {
            self.record_refused_open(id, worker.process);
        }
        Err(Refusal)
    }
}
