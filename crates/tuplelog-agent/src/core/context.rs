//! What the parts of an agent share: the time, the router and the queue of actions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use tuplelog_protocol::context::SubmitterContext;
use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{AgentId, JobId, ProcessId, ShardId};
use tuplelog_protocol::job::{AgentDescriptor, AgentEpoch, Assignment, SpareGroup};
use tuplelog_protocol::message::{Refusal, RequestId, Response};
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_router::{Completion, Router, RouterConfig};

use super::spares::SparePools;
use super::{Action, AgentConfig};
use crate::checkpoint_store::StorePurpose;

/// Which part of the agent awaits a response.
#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    Poll,
    Withdrawal,
    ExitReport(ProcessId),
    /// A report whose response has no contents.
    Report,
    Store(StorePurpose),
}

/// The response to a control request, or `None` if it has no contents.
pub type ControlResult = Result<Option<ControlResponse>, Refusal>;

pub(super) struct Context {
    pub now: Instant,
    pub config: AgentConfig,
    pub agent: AgentId,
    pub epoch: AgentEpoch,
    pub router: Router,
    pub actions: VecDeque<Action>,
    /// Those of the latest list. That of a job changes only while the job has no assignment.
    pub submitter_contexts: BTreeMap<JobId, Arc<SubmitterContext>>,
    pub spares: SparePools,
    /// The last report of those, which the next one replaces.
    spare_request: Option<RequestId>,
    purposes: BTreeMap<RequestId, Purpose>,
}

impl Context {
    pub fn new(now: Instant, config: AgentConfig, descriptor: &AgentDescriptor, seed: u64) -> Self {
        // A poll is not repeated while the leader holds it.
        let retransmit_timeout = SUPERVISION.max_poll_hold_time + SUPERVISION.heartbeat_timeout;
        let mut router = Router::with_config(
            seed,
            RouterConfig { retransmit_timeout, ..RouterConfig::default() },
        );
        router.probe_in_ticks();
        Self {
            now,
            config,
            agent: descriptor.id,
            epoch: descriptor.epoch,
            router,
            actions: VecDeque::new(),
            submitter_contexts: BTreeMap::new(),
            spares: SparePools::default(),
            spare_request: None,
            purposes: BTreeMap::new(),
        }
    }

    /// Sends `request`, which the router retries through every transient fault.
    pub fn send_control(&mut self, request: ControlRequest, purpose: Purpose) -> RequestId {
        let id = self.router.send(self.now, ShardId::CONTROL, request.into());
        self.purposes.insert(id, purpose);
        id
    }

    pub fn spawn_worker(&mut self, assignment: Assignment) {
        let context = self.submitter_contexts.get(&assignment.job).cloned().unwrap_or_default();
        let spare = self.spares.take_spare(self.now, &self.config, &assignment);
        self.actions.push_back(Action::Spawn(assignment, context, spare));
    }

    pub fn set_spare_groups(&mut self, groups: Vec<SpareGroup>) {
        self.spares.set_groups(self.now, groups, &self.submitter_contexts, &mut self.actions);
    }

    /// Starts the spares that are due, and reports them.
    pub fn advance_spares(&mut self) {
        self.spares.start_due_spares(self.now, &mut self.actions);
        if let Some(reports) = self.spares.poll_reports(self.now) {
            let request = self
                .send_control(ControlRequest::ReportSpares(self.agent, reports), Purpose::Report);
            self.spare_request.replace(request).into_iter().for_each(|id| self.cancel_request(id));
        }
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        self.purposes.remove(&id);
        self.router.cancel(id);
    }

    /// Returns the next response to [`Self::send_control`].
    pub fn poll_response(&mut self) -> Option<(Purpose, ControlResult)> {
        loop {
            let Completion { id, result } = self.router.poll_completion()?;
            let Some(purpose) = self.purposes.remove(&id) else { continue };
            let result = result.map(|response| match response {
                Response::Control(response) => Some(*response),
                _ => None,
            });
            return Some((purpose, result));
        }
    }
}
