//! Turns the commands of [`ControlService`] into entries of row changes.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::cluster::ServerDescriptor;
use tuplelog_protocol::ids::{LogIndex, PayloadId, StoreId};
use tuplelog_protocol::message::{Refusal, Request, Response};
use tuplelog_protocol::timing::POLLING;
use tuplelog_state::control::{ControlCommand, ControlMachine, ControlState, EntryOutcome};

use super::decisions::{Decisions, Proposal};
use super::{ControlConfig, ControlService};
use crate::{ConnectionId, Leader, Origin, Proposer, Service};

/// The service of the control shard. It logs the changes of each proposed command, and passes the output
/// to the [`ControlService`] when the entry has been applied. All of this ends with the leadership.
pub struct ControlLeader {
    service: ControlService,
    decisions: Decisions,
    /// When the decisions were last polled.
    polled_at: Instant,
}

impl Proposer for ControlService {
    type State = ControlState;
    type Command = ControlCommand;
}

impl ControlLeader {
    /// Calls the service, and logs what it has proposed.
    fn call_service<L: Leader<Self>>(
        &mut self,
        leader: &mut L,
        call: impl FnOnce(&mut ControlService, &mut Decider<'_, L>),
    ) {
        call(&mut self.service, &mut Decider { leader, decisions: &mut self.decisions });
        self.polled_at = leader.now();
        for (entry, origin) in self.decisions.poll_entries(leader.state()) {
            leader.propose(entry, origin);
        }
    }
}

impl Service for ControlLeader {
    type Machine = ControlMachine;

    fn new(now: Instant, seed: u64) -> Self {
        let service = ControlService::new(now, seed);
        Self { service, decisions: Decisions::new(seed), polled_at: now }
    }

    fn set_config(&mut self, config: &ControlConfig) {
        self.service.set_config(config);
    }

    fn handle_request(&mut self, leader: &mut impl Leader<Self>, origin: Origin, request: Request) {
        self.call_service(leader, |service, leader| {
            service.handle_request(leader, origin, request)
        });
    }

    fn handle_applied(
        &mut self,
        leader: &mut impl Leader<Self>,
        index: LogIndex,
        origin: Option<Origin>,
        outcome: EntryOutcome,
    ) {
        let Some(output) = self.decisions.take_output(outcome) else { return };
        self.call_service(leader, |service, leader| {
            service.handle_applied(leader, index, origin, output)
        });
    }

    fn handle_confirmed(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        request: Request,
    ) {
        self.call_service(leader, |service, leader| {
            service.handle_confirmed(leader, origin, request)
        });
    }

    fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.service.handle_disconnect(connection);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let next_poll =
            self.decisions.is_running().then(|| self.polled_at + POLLING.thread_interval);
        self.service.poll_timeout().into_iter().chain(next_poll).min()
    }

    fn handle_timeout(&mut self, leader: &mut impl Leader<Self>) {
        self.call_service(leader, |service, leader| {
            if service.poll_timeout().is_some_and(|timeout| timeout <= leader.now()) {
                service.handle_timeout(leader);
            }
        });
    }

    fn list_retirements(machine: &ControlMachine) -> Vec<(String, u32)> {
        machine.get_state().list_retirements()
    }

    fn list_servers(machine: &ControlMachine) -> Vec<ServerDescriptor> {
        let servers = machine.get_state().cluster().servers().values();
        servers.map(|server| server.descriptor.clone()).collect()
    }
}

/// The replica as the [`ControlService`] sees it.
struct Decider<'a, L> {
    leader: &'a mut L,
    decisions: &'a mut Decisions,
}

impl<L: Leader<ControlLeader>> Leader<ControlService> for Decider<'_, L> {
    fn propose(&mut self, command: ControlCommand, origin: Option<Origin>) {
        let unix_time = self.leader.get_unix_time();
        self.decisions.push_proposal(Proposal { command, unix_time, origin });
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
