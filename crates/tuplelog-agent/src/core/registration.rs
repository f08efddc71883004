//! The membership of an agent in its cluster: the long poll for assignments.

use std::cmp::Ordering;
use std::time::Instant;

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::job::{AgentDescriptor, AssignmentList};
use tuplelog_protocol::message::RequestId;

use super::Action;
use super::context::{Context, ControlResult, Purpose};

#[derive(Clone, Copy)]
enum PollState {
    Due(Instant),
    Sent(RequestId),
    Stopped,
}

/// What a poll has shown.
pub(super) enum ListUpdate {
    /// The first list, which the leader has confirmed to be current.
    First(AssignmentList),
    /// Its version is at least that of the last list. Restored servers reuse versions for other lists.
    Next(AssignmentList),
    /// A confirmed list is older than an earlier one, so the servers were restored from a backup.
    Rollback,
}

pub(super) struct Registration {
    descriptor: AgentDescriptor,
    known_version: Option<u64>,
    /// Whether the last list was older than `known_version`. A deposed leader sends such lists too,
    /// so the next poll names no version, which makes the leader confirm its answer.
    is_confirming: bool,
    is_registered: bool,
    poll: PollState,
}

impl Registration {
    pub fn new(now: Instant, descriptor: AgentDescriptor) -> Self {
        let poll = PollState::Due(now);
        Self { descriptor, known_version: None, is_confirming: false, is_registered: false, poll }
    }

    pub fn is_registered(&self) -> bool {
        self.is_registered
    }

    pub fn get_version(&self) -> Option<u64> {
        self.known_version
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match self.poll {
            PollState::Due(time) => Some(time),
            PollState::Sent(_) | PollState::Stopped => None,
        }
    }

    pub fn send_due_requests(&mut self, context: &mut Context) {
        if matches!(self.poll, PollState::Due(time) if time <= context.now) {
            let agent = self.descriptor.clone();
            let known_version = self.known_version.filter(|_| !self.is_confirming);
            let request = ControlRequest::PollAssignments { agent, known_version };
            self.poll = PollState::Sent(context.send_control(request, Purpose::Poll));
        }
    }

    /// Schedules the next poll, and returns what `result` shows.
    pub fn handle_poll_response(
        &mut self,
        context: &mut Context,
        result: ControlResult,
    ) -> Option<ListUpdate> {
        self.poll = PollState::Due(context.now + context.config.poll_retry_delay);
        match result {
            Ok(Some(ControlResponse::Assignments(list))) => {
                self.is_registered = true;
                let is_confirmed = std::mem::take(&mut self.is_confirming);
                match Some(list.version).cmp(&self.known_version) {
                    Ordering::Less if is_confirmed => return Some(ListUpdate::Rollback),
                    Ordering::Less => self.is_confirming = true,
                    // The leader holds a poll only for a limited time.
                    Ordering::Equal | Ordering::Greater => {
                        self.poll = PollState::Due(context.now);
                        return Some(match self.known_version.replace(list.version) {
                            None => ListUpdate::First(list),
                            Some(_) => ListUpdate::Next(list),
                        });
                    }
                }
            }
            Err(refusal) if !self.is_registered() => {
                self.poll = PollState::Stopped;
                context.actions.push_back(Action::Exit(Err(refusal)));
            }
            result => tracing::warn!(?result, "the control shard did not return the assignments"),
        }
        None
    }

    /// Makes the next poll, after a delay, ask for a first list again.
    pub fn forget_version(&mut self, context: &Context) {
        self.known_version = None;
        self.poll = PollState::Due(context.now + context.config.poll_retry_delay);
    }

    pub fn stop_polling(&mut self, context: &mut Context) {
        if let PollState::Sent(id) = std::mem::replace(&mut self.poll, PollState::Stopped) {
            context.cancel_request(id);
        }
    }

    /// Stops polling, and keeps new processes from being assigned until the lease expires.
    pub fn withdraw_slots(&mut self, context: &mut Context) {
        self.stop_polling(context);
        let agent =
            AgentDescriptor { slot_count: 0, spare_slot_count: 0, ..self.descriptor.clone() };
        let request = ControlRequest::PollAssignments { agent, known_version: None };
        context.send_control(request, Purpose::Withdrawal);
    }
}
