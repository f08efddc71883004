//! Turns the commands of [`ControlService`] into entries of row changes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::cluster::{Pressure, ServerDescriptor};
use tuplelog_protocol::ids::{LogIndex, PayloadId, StoreId};
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_state::control::{
    ControlCommand, ControlMachine, ControlOutput, ControlState, EntryOutcome, StateVersion,
    WorkingCopy,
};

use super::{ControlConfig, ControlService};
use crate::{ConnectionId, Leader, Origin, Proposer, Service};

/// The service of the control shard. It runs each command when that is proposed, and passes the output
/// to the [`ControlService`] when the entry has been applied. All of this ends with the leadership.
pub struct ControlLeader {
    service: ControlService,
    proposals: Proposals,
}

struct Proposals {
    /// The applied state and all unapplied changes. It exists only while there are any.
    working_copy: Option<WorkingCopy>,
    last_version: StateVersion,
    /// The outputs of the unapplied commands, oldest first.
    outputs: VecDeque<(StateVersion, ControlOutput)>,
}

impl Proposer for ControlService {
    type State = ControlState;
    type Command = ControlCommand;
}

impl ControlLeader {
    fn split<'a, L>(&'a mut self, leader: &'a mut L) -> (&'a mut ControlService, Decider<'a, L>) {
        (&mut self.service, Decider { leader, proposals: &mut self.proposals })
    }
}

impl Service for ControlLeader {
    type Machine = ControlMachine;

    fn new(now: Instant, seed: u64) -> Self {
        let (last_version, outputs) = (StateVersion(seed), VecDeque::new());
        let proposals = Proposals { working_copy: None, last_version, outputs };
        Self { service: ControlService::new(now, seed), proposals }
    }

    fn set_config(&mut self, config: &ControlConfig) {
        self.service.set_config(config);
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        let (service, mut leader) = self.split(leader);
        service.handle_request(&mut leader, origin, request);
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        index: LogIndex,
        origin: Option<Origin>,
        outcome: EntryOutcome,
    ) {
        if outcome == EntryOutcome::Staged {
            return;
        }
        let proposals = &mut self.proposals;
        let (version, output) = proposals.outputs.pop_front().expect("each entry has an output");
        // The entries of one term apply in order. Otherwise this panic ends the leadership, and with it the
        // working copy and every output that depends on the entry.
        assert_eq!(outcome, EntryOutcome::Applied(version), "the working copy has diverged");
        if proposals.outputs.is_empty() {
            proposals.working_copy = None;
        }
        let (service, mut leader) = self.split(leader);
        service.handle_applied(&mut leader, index, origin, output);
    }

    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) {
        let (service, mut leader) = self.split(leader);
        service.handle_confirmed(&mut leader, origin, request);
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.service.handle_disconnect(connection);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.service.poll_timeout()
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        let (service, mut leader) = self.split(leader);
        service.handle_timeout(&mut leader);
    }

    fn list_servers(machine: &ControlMachine) -> Vec<ServerDescriptor> {
        let servers = machine.get_state().cluster().servers().values();
        servers.map(|server| server.descriptor.clone()).collect()
    }
}

/// The replica as the [`ControlService`] sees it.
struct Decider<'a, L> {
    leader: &'a mut L,
    proposals: &'a mut Proposals,
}

impl<L: Leader<ControlLeader>> Leader<ControlService> for Decider<'_, L> {
    fn propose(&mut self, command: ControlCommand, origin: Option<Origin>) {
        let Proposals { working_copy, last_version, outputs } = self.proposals;
        *last_version = StateVersion(last_version.0.wrapping_add(1));
        let (entries, output) = working_copy
            .get_or_insert_with(|| self.leader.state().create_working_copy())
            .execute(command, self.leader.get_unix_time(), *last_version);
        outputs.push_back((*last_version, output));
        entries.into_iter().for_each(|entry| self.leader.propose(entry, origin));
    }

    fn state(&self) -> &ControlState {
        self.leader.state().get_state()
    }

    fn now(&self) -> Instant {
        self.leader.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.leader.get_unix_time()
    }

    fn store_id(&self) -> StoreId {
        self.leader.store_id()
    }

    fn applied_index(&self) -> LogIndex {
        self.leader.applied_index()
    }

    fn pressure(&self) -> Pressure {
        self.leader.pressure()
    }

    fn get_cached_payload(&self, payload: PayloadId) -> Option<Bytes> {
        self.leader.get_cached_payload(payload)
    }

    fn confirm(&mut self, origin: Origin, request: Request) {
        self.leader.confirm(origin, request);
    }

    fn reply(&mut self, origin: Origin, result: Result<Response, Refusal>) {
        self.leader.reply(origin, result);
    }
}
