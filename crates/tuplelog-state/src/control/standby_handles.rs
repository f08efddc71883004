//! The handles that a standby has opened without a new incarnation.
//!
//! Their rows still name the original, even after another handle has promoted the standby. But the standby
//! may run tasks within such a handle, and must not open one again that it has finished (R31).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::Refusal;

use super::ControlState;

/// The handles of the standbys of one process, by epoch. That process is among them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StandbyHandles(BTreeMap<AssignmentEpoch, StandbyRecord>);

/// The handles of one standby. The leader keeps this in memory until it proposes the promotion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyRecord {
    handles: BTreeMap<ProcessId, StandbyHandle>,
    /// Those that it has tried to open after their `finish`, until their rows are marked.
    refused_handles: BTreeSet<ProcessId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StandbyHandle {
    /// The token of its last open, which identifies a copy of that request.
    open_token: u64,
    is_finished: bool,
}

impl StandbyRecord {
    /// Records or refuses the open of process `id` by this standby of `owner`.
    pub fn record_open(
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
            return Err(Refusal::Finished);
        }
        handle.open_token = open_token;
        if id == owner && is_second_open {
            self.forget_finishes();
        }
        Ok(())
    }

    /// Records that this standby has repeated the `finish` of the retained handle `id`.
    pub fn record_finish(&mut self, id: ProcessId) {
        self.handles.entry(id).and_modify(|it| it.is_finished = true);
    }

    fn forget_finishes(&mut self) {
        self.handles.retain(|_, it| !it.is_finished);
    }
}

impl StandbyHandles {
    fn get_handle(&self, epoch: AssignmentEpoch, id: ProcessId) -> Option<&StandbyHandle> {
        self.0.get(&epoch)?.handles.get(&id)
    }

    pub fn has_epoch(&self, epoch: AssignmentEpoch) -> bool {
        self.0.contains_key(&epoch)
    }

    pub fn has_opened(&self, epoch: AssignmentEpoch, id: ProcessId) -> bool {
        self.get_handle(epoch, id).is_some()
    }

    /// A worker that opens its own process again is its own successor.
    pub fn forget_finishes(&mut self, epoch: AssignmentEpoch) {
        self.0.entry(epoch).and_modify(StandbyRecord::forget_finishes);
    }
}

impl ControlState {
    /// Returns whether the log has the record of `standby`.
    pub fn has_standby_record(&self, standby: AssignmentId) -> bool {
        self.get_process(standby.process)
            .is_some_and(|it| it.retention.standby_handles.has_epoch(standby.epoch))
    }

    /// Returns whether `owner` has an unfinished or a retained further handle.
    pub fn has_further_handles(&self, owner: ProcessId) -> bool {
        self.get_process(owner).is_some_and(|it| !it.retention.handles.is_empty())
            || self.iter_further_handles(owner).next().is_some()
    }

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

    /// Like [`Self::describe_for_standby`], and records the open.
    pub(super) fn open_for_standby(
        &mut self,
        standby: AssignmentId,
        space: &str,
        name: &str,
        open_token: u64,
    ) -> Result<ControlResponse, Refusal> {
        let response = self.describe_for_standby(standby, space, name)?;
        let ControlResponse::Opened(opened) = &response else { return Ok(response) };
        self.update_standby_record(standby, |it| {
            it.record_open(standby.process, opened.process, open_token)
        })??;
        Ok(response)
    }

    /// Refuses the open of process `id` by `worker`, if that has repeated its `finish` as a standby.
    pub(super) fn check_no_repeated_finish(
        &mut self,
        worker: AssignmentId,
        id: ProcessId,
        open_token: u64,
    ) -> Result<(), Refusal> {
        let owner = self.get_process(worker.process);
        let handle = owner.and_then(|it| it.retention.standby_handles.get_handle(worker.epoch, id));
        let Some(&handle) = handle.filter(|it| it.is_finished) else { return Ok(()) };
        if handle.open_token != open_token {
            self.record_refused_open(id, worker.process);
        }
        Err(Refusal::Finished)
    }
}
