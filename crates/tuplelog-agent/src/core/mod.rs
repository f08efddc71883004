//! The agent as a state machine without I/O, which the runtime and the simulator both drive.
//!
//! Its inputs are the messages and timeouts of an [`Endpoint`], the exits of workers, and the
//! request to shut down. After any input, poll it for transmits, [`Action`]s and its next timeout.

mod action;
mod config;
mod context;
mod isolation;
mod registration;
mod spares;
mod supervisor;
#[cfg(test)]
mod tests;
mod tick;

use std::collections::BTreeMap;
use std::time::Instant;

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::gang::GangEndpoint;
use tuplelog_protocol::ids::{ProcessId, ShardId, StoreId, Term};
use tuplelog_protocol::job::{AgentDescriptor, AssignmentId, AssignmentList};
use tuplelog_protocol::message::{Channel, RequestId, ServerMessage};
use tuplelog_router::{Endpoint, Transmit};

pub use self::action::{Action, SpareId, StopSignal, WorkerExit};
pub use self::config::AgentConfig;
pub use self::context::ControlResult;
use self::context::{Context, Purpose};
use self::registration::{ListUpdate, Registration};
use self::supervisor::{Supervisor, Target};
pub use self::tick::Tick;
use self::tick::Ticker;
use crate::checkpoint_store::StorePurpose;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// It is stopping, and waits until `deadline` for the control shard to withdraw its slots.
    Withdrawing {
        deadline: Instant,
    },
    /// It is stopping, and waits only for its workers.
    Stopping,
    /// Another agent has its id, and it waits for its killed workers.
    Fenced,
    Stopped,
}

/// The supervision of the workers of one machine.
pub struct Agent {
    context: Context,
    registration: Registration,
    ticker: Ticker,
    /// The term of the control shard and the version of the list at the last request for a report.
    reported_epoch: (Option<Term>, Option<u64>),
    supervisors: BTreeMap<ProcessId, Supervisor>,
    /// The requests in flight for the checkpoint store.
    store_requests: BTreeMap<StorePurpose, RequestId>,
    phase: Phase,
    /// The records of the previous agent, until the first list has been compared with them.
    recorded_workers: Vec<AssignmentId>,
}

impl Agent {
    /// Creates an agent. `recorded_workers` are the records that its predecessor left, each with its
    /// `placement_token`. Each needs a call of [`Self::handle_worker_exit`], at once if its worker has already ended.
    pub fn new(
        now: Instant,
        config: AgentConfig,
        descriptor: AgentDescriptor,
        recorded_workers: impl IntoIterator<Item = (AssignmentId, u64)>,
        seed: u64,
    ) -> Self {
        let recorded_workers = Vec::from_iter(recorded_workers);
        let adopt = |(worker, token): (AssignmentId, u64)| {
            (worker.process, Supervisor::adopt_worker(now, worker, token))
        };
        Self {
            context: Context::new(now, config, &descriptor, seed),
            ticker: Ticker::new(now, descriptor.id),
            reported_epoch: (None, None),
            registration: Registration::new(now, descriptor),
            supervisors: recorded_workers.iter().copied().map(adopt).collect(),
            recorded_workers: recorded_workers.into_iter().map(|(worker, _)| worker).collect(),
            store_requests: BTreeMap::new(),
            phase: Phase::Running,
        }
    }

    /// Returns whether the cluster has accepted this agent.
    pub fn is_registered(&self) -> bool {
        self.registration.is_registered()
    }

    /// Returns whether [`Self::begin_shutdown`] has been called.
    pub fn is_stopping(&self) -> bool {
        self.phase != Phase::Running
    }

    /// Learns that `worker` and its descendants have ended, or that it could not start.
    pub fn handle_worker_exit(&mut self, now: Instant, worker: AssignmentId, exit: WorkerExit) {
        self.context.now = now;
        let supervisor = self.supervisors.get_mut(&worker.process);
        supervisor.expect("a worker has a supervisor").handle_exit(&self.context, worker, exit);
        self.advance_state(now);
    }

    /// Learns that the shim of `worker`, which is a machine of a gang, has started or has been adopted.
    pub fn handle_gang_endpoint(
        &mut self,
        now: Instant,
        worker: AssignmentId,
        endpoint: GangEndpoint,
    ) {
        if let Some(supervisor) = self.supervisors.get_mut(&worker.process) {
            supervisor.handle_gang_endpoint(worker, endpoint);
        }
        self.advance_state(now);
    }

    /// Learns that `spare` has ended, or could not start.
    pub fn handle_spare_exit(&mut self, now: Instant, spare: SpareId, exit: WorkerExit) {
        self.context.spares.handle_exit(now, &self.context.config, spare, exit);
        self.advance_state(now);
    }

    /// Learns that `worker` reaches no server during a call, and tells the control shard.
    pub fn handle_isolated_worker(&mut self, now: Instant, worker: AssignmentId) {
        self.ticker.isolated_workers.record_signal(now, worker);
    }

    /// Learns whether the processors or the link of the machine were saturated since the last call.
    pub fn set_saturation(&mut self, now: Instant, is_saturated: bool) {
        self.context.router.set_saturation(now, is_saturated);
    }

    /// Cancels the request of the checkpoint store for `purpose`, and sends `request` if there is one.
    /// [`Action::StoreResult`] follows.
    pub fn set_store_request(
        &mut self,
        now: Instant,
        purpose: StorePurpose,
        request: Option<ControlRequest>,
    ) {
        self.context.now = now;
        if let Some(id) = self.store_requests.remove(&purpose) {
            self.context.cancel_request(id);
        }
        if let Some(request) = request {
            let id = self.context.send_control(request, Purpose::Store(purpose));
            self.store_requests.insert(purpose, id);
        }
    }

    /// Starts to stop the workers. [`Action::Exit`] follows when they have ended.
    pub fn begin_shutdown(&mut self, now: Instant) {
        if self.is_stopping() {
            return;
        }
        self.context.now = now;
        self.phase = Phase::Withdrawing { deadline: now + self.context.config.withdrawal_timeout };
        self.registration.withdraw_slots(&mut self.context);
        self.context.set_spare_groups(Vec::new());
        let kill_at = now + self.context.config.termination_timeout;
        for supervisor in self.supervisors.values_mut() {
            supervisor.target = Target::Shutdown { kill_at };
        }
        self.advance_state(now);
    }

    /// Returns the last tick, once. The runtime does its own periodic work then.
    pub fn poll_tick(&mut self) -> Option<Tick> {
        let time = self.ticker.unpolled_tick.take()?;
        let may_use_hot_standbys = |own: &Supervisor| match &own.target {
            Target::Assigned(assignment) => assignment.uses_hot_standbys,
            target => matches!(target, Target::Unknown),
        };
        let needs_shim_heartbeats = self.context.router.may_be_suspected(time)
            && self.supervisors.values().any(may_use_hot_standbys);
        Some(Tick { time, needs_shim_heartbeats, lease: self.ticker.lease })
    }

    /// Returns `true` once for each new control leader or list. Call
    /// [`request_report`](crate::checkpoint_store::CheckpointStore::request_report) then.
    pub fn poll_report_request(&mut self) -> bool {
        let route = self.context.router.get_route(ShardId::CONTROL);
        let term = route.filter(|route| route.leader.is_some()).map(|route| route.term);
        let epoch = (term.or(self.reported_epoch.0), self.registration.get_version());
        std::mem::replace(&mut self.reported_epoch, epoch) != epoch
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Runs after every input.
    fn advance_state(&mut self, now: Instant) {
        self.context.now = now;
        self.dispatch_responses();
        let context = &mut self.context;
        self.registration.send_due_requests(context);
        self.ticker.handle_timeout(context);
        self.supervisors.retain(|&process, supervisor| {
            supervisor.reconcile_worker(context);
            if supervisor.is_done() {
                context.actions.push_back(Action::RemoveRecord(process));
            }
            !supervisor.is_done()
        });
        context.advance_spares();
        if matches!(self.phase, Phase::Withdrawing { deadline } if deadline <= now) {
            self.phase = Phase::Stopping;
        }
        let action = match self.phase {
            Phase::Stopping => Action::Exit(Ok(())),
            Phase::Fenced => Action::ExitFenced,
            Phase::Running | Phase::Withdrawing { .. } | Phase::Stopped => return,
        };
        if !self.supervisors.values().any(Supervisor::is_running) {
            self.phase = Phase::Stopped;
            context.actions.push_back(action);
        }
    }

    /// The other agent starts the same assignments, so each of these workers is a duplicate.
    fn handle_fence(&mut self) {
        if self.phase != Phase::Stopped {
            self.phase = Phase::Fenced;
        }
        self.registration.stop_polling(&mut self.context);
        self.context.set_spare_groups(Vec::new());
        for supervisor in self.supervisors.values_mut() {
            supervisor.target = Target::Shutdown { kill_at: self.context.now };
        }
    }

    fn dispatch_responses(&mut self) {
        while let Some((purpose, result)) = self.context.poll_response() {
            let context = &mut self.context;
            match purpose {
                _ if matches!(result, Ok(Some(ControlResponse::AgentFenced))) => {
                    self.handle_fence()
                }
                Purpose::Poll => {
                    if let Some(update) = self.registration.handle_poll_response(context, result) {
                        self.handle_list_update(update);
                    }
                }
                Purpose::Withdrawal => {
                    if let Phase::Withdrawing { deadline } = &mut self.phase {
                        *deadline = context.now;
                    }
                }
                Purpose::Report => {}
                Purpose::Store(purpose) => {
                    self.store_requests.remove(&purpose);
                    context.actions.push_back(Action::StoreResult(purpose, Box::new(result)));
                }
                Purpose::ExitReport(process) => {
                    let supervisor = self.supervisors.get_mut(&process);
                    let supervisor = supervisor.expect("a supervisor outlives its report");
                    supervisor.handle_report_response(context, result);
                }
            }
        }
    }

    fn handle_list_update(&mut self, update: ListUpdate) {
        match update {
            ListUpdate::Next(list) if !self.contradicts_last_list(&list) => self.apply_list(list),
            ListUpdate::First(list) if !self.has_obsolete_workers(&list) => self.apply_list(list),
            ListUpdate::First(_) | ListUpdate::Next(_) | ListUpdate::Rollback => {
                tracing::warn!("the servers were restored from a backup; restarting the workers");
                self.supervisors.values_mut().for_each(|own| own.target = Target::Obsolete);
                self.context.set_spare_groups(Vec::new());
                self.registration.forget_version(&self.context);
            }
        }
        self.recorded_workers.clear();
    }

    /// Within one history, the epoch of a process never decreases, and its id is never reused.
    fn contradicts_last_list(&self, list: &AssignmentList) -> bool {
        list.assignments.iter().any(|new| {
            let target = self.supervisors.get(&new.process).map(|own| &own.target);
            let Some(Target::Assigned(old)) = target else { return false };
            new.epoch < old.epoch
                || (new.job, &new.space, &new.name) != (old.job, &old.space, &old.name)
        })
    }

    /// Returns whether obsolete workers are still ending, or a record is ahead of `first_list`.
    fn has_obsolete_workers(&self, first_list: &AssignmentList) -> bool {
        let is_ahead = |record: &AssignmentId| {
            let mut listed = first_list.assignments.iter();
            listed.any(|listed| listed.process == record.process && listed.epoch < record.epoch)
        };
        self.recorded_workers.iter().any(is_ahead)
            || self.supervisors.values().any(|own| matches!(own.target, Target::Obsolete))
    }

    fn apply_list(&mut self, list: AssignmentList) {
        self.ticker.lease = list.lease;
        let contexts = list.contexts.into_iter().map(|(job, context)| (job, context.into()));
        self.context.submitter_contexts = contexts.collect();
        self.context.set_spare_groups(list.spare_groups);
        for supervisor in self.supervisors.values_mut() {
            supervisor.target = Target::Unassigned;
        }
        for assignment in list.assignments {
            let process = assignment.process;
            if let Some(supervisor) = self.supervisors.get_mut(&process) {
                supervisor.target = Target::Assigned(assignment);
            } else {
                let supervisor = Supervisor::start_worker(&mut self.context, assignment);
                self.supervisors.insert(process, supervisor);
            }
        }
    }
}

impl Endpoint for Agent {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.context.router.handle_servers(now, servers);
        self.ticker.handle_servers(now);
        self.advance_state(now);
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, message: ServerMessage) {
        self.context.router.handle_message(now, from, message);
        self.advance_state(now);
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.context.router.handle_disconnect(now, store, channel);
        self.advance_state(now);
    }

    fn handle_connection_refusal(&mut self, now: Instant, store: StoreId, cause: String) {
        self.context.router.handle_connection_refusal(now, store, cause);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.context.router.handle_timeout(now);
        self.advance_state(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let withdrawal_deadline = match self.phase {
            Phase::Withdrawing { deadline } => Some(deadline),
            _ => None,
        };
        (self.supervisors.values().filter_map(Supervisor::poll_timeout))
            .chain(self.registration.poll_timeout())
            .chain([self.ticker.poll_timeout()])
            .chain(withdrawal_deadline)
            .chain(self.context.spares.poll_timeout())
            .chain(self.context.router.poll_timeout())
            .min()
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        self.context.router.poll_transmit()
    }
}
