//! The handles that a standby has opened without a new incarnation.
//!
//! Their rows still name the original, even after another handle has promoted the standby. But the standby
//! may run tasks within such a handle, and must not open one again that it has finished (R31).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::Refusal;

use super::ControlState;

/// The handles of the standbys of one process, by epoch. That process is among them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StandbyHandles(BTreeMap<AssignmentEpoch, BTreeMap<ProcessId, StandbyHandle>>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct StandbyHandle {
    /// The token of its last open, which identifies a copy of that request.
    open_token: u64,
    is_finished: bool,
}

impl StandbyHandles {
    fn get_handle(&self, epoch: AssignmentEpoch, id: ProcessId) -> Option<&StandbyHandle> {
        self.0.get(&epoch)?.get(&id)
    }

    pub fn has_epoch(&self, epoch: AssignmentEpoch) -> bool {
        self.0.contains_key(&epoch)
    }

    pub fn has_opened(&self, epoch: AssignmentEpoch, id: ProcessId) -> bool {
        self.get_handle(epoch, id).is_some()
    }

    /// A worker that opens its own process again is its own successor.
    pub fn forget_finishes(&mut self, epoch: AssignmentEpoch) {
        self.0.entry(epoch).and_modify(|handles| handles.retain(|_, it| !it.is_finished));
    }
}

impl ControlState {
    fn get_standby_handles_mut(&mut self, standby: AssignmentId) -> &mut StandbyHandles {
        let owner = self.tables.processes.get_mut(&standby.process);
        &mut owner.expect("a standby has a process").retention.standby_handles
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
        self.check_no_repeated_finish(standby, opened.process, open_token)?;
        let current_epoch = self.tables.processes[&standby.process].epoch;
        let handles = self.get_standby_handles_mut(standby);
        handles.0.retain(|&epoch, _| epoch == current_epoch || epoch == standby.epoch);
        let handle = StandbyHandle { open_token, is_finished: false };
        let previous = handles.0.entry(standby.epoch).or_default().insert(opened.process, handle);
        if opened.process == standby.process
            && previous.is_some_and(|it| it.open_token != open_token)
        {
            handles.forget_finishes(standby.epoch);
        }
        Ok(response)
    }

    /// Records that `standby` has repeated the `finish` of the retained handle `id`.
    pub(super) fn repeat_finish(
        &mut self,
        standby: AssignmentId,
        id: ProcessId,
    ) -> Result<(), Refusal> {
        self.check_standby(standby)?;
        if let Some(handles) = self.get_standby_handles_mut(standby).0.get_mut(&standby.epoch) {
            handles.entry(id).and_modify(|it| it.is_finished = true);
        }
        Ok(())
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
