//! The handles of each standby, in memory. They are logged only with its promotion, before which a standby
//! changes no shard (R20).

use std::collections::BTreeMap;

use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::ids::ProcessId;
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::{BusyCause, Refusal, Response};
use tuplelog_state::control::{ControlCommand, ControlState, StandbyRecord};

use super::ControlService;
use crate::{Leader, Origin};

/// A record is `None` once this leader has proposed it.
#[derive(Default)]
pub(super) struct StandbyRecords(BTreeMap<AssignmentId, Option<StandbyRecord>>);

impl StandbyRecords {
    pub fn record_start(&mut self, standby: AssignmentId) {
        self.0.insert(standby, Some(StandbyRecord::default()));
    }

    pub fn remove_ended(&mut self, state: &ControlState) {
        self.0.retain(|&standby, _| state.get_standby_agent(standby).is_some());
    }

    /// Returns the record of `standby`, or `None` if the log decides its requests. It fails if only an earlier
    /// leader knew which further handles that standby has used. The standby must then end.
    pub fn get_record(
        &mut self,
        state: &ControlState,
        standby: AssignmentId,
    ) -> Result<Option<&mut StandbyRecord>, Refusal> {
        if state.get_standby_agent(standby).is_none() || state.has_standby_record(standby) {
            return Ok(None);
        }
        if !self.0.contains_key(&standby) {
            if state.has_further_handles(standby.process) {
                return Err(Refusal::Busy(BusyCause::OriginalAlive));
            }
            self.record_start(standby);
        }
        Ok(self.0.get_mut(&standby).and_then(Option::as_mut))
    }

    /// Must precede the proposal of each promotion of `standby`.
    pub fn propose_record(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        standby: AssignmentId,
    ) -> Result<(), Refusal> {
        if let Some(record) = self.get_record(leader.state(), standby)?.map(std::mem::take) {
            self.0.insert(standby, None);
            leader.propose(ControlCommand::StoreStandbyRecord(standby, record), None);
        }
        Ok(())
    }

    /// Answers a confirmed `DescribeForStandby`.
    pub fn handle_open(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        standby: AssignmentId,
        (space, name): (String, String),
        token: u64,
    ) {
        let state = leader.state();
        let Some(record) = self.get_record(state, standby).transpose() else {
            let command = ControlCommand::OpenForStandby { standby, space, name, token };
            return leader.propose(command, Some(origin));
        };
        let result = record.and_then(|record| {
            let response = state.describe_for_standby(standby, &space, &name)?;
            if let ControlResponse::Opened(opened) = &response {
                record.record_open(standby.process, opened.process, token)?;
            }
            Ok(response.into())
        });
        leader.reply(origin, result);
    }

    /// Answers a `RepeatFinish`. A deposed leader may, because its record ends with its term.
    pub fn handle_finish(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        standby: AssignmentId,
        process: ProcessId,
    ) {
        let Some(record) = self.get_record(leader.state(), standby).transpose() else {
            return leader.propose(ControlCommand::RepeatFinish { standby, process }, Some(origin));
        };
        let result = record.map(|record| record.record_finish(process));
        leader.reply(origin, result.map(|()| Response::Done));
    }
}
