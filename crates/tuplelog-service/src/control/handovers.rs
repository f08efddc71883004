//! Defers the move of a running worker until it has paused at a checkpoint (R38).
//!
//! The scheduler plans each move again on every tick. A handover is active only while the plan has a slot for
//! its worker, so no slot is reserved and nothing is logged. A new leader starts each handover again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tuplelog_protocol::cluster::LeaseHolder;
use tuplelog_protocol::control::ControlResponse;
use tuplelog_protocol::handover::{HandoverOffer, HandoverStep, HandoverSteps};
use tuplelog_protocol::ids::{AgentId, AssignmentEpoch, Incarnation, JobId, ProcessId};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_protocol::timing::{CHECKPOINTS, SUPERVISION};
use tuplelog_state::control::{ControlState, Process, ProcessPlacement};

use super::ControlService;
use super::clock::Uptime;
use super::leases::get_lease;
use crate::{Leader, Origin};

struct Handover {
    job: JobId,
    agent: AgentId,
    epoch: AssignmentEpoch,
    incarnation: Incarnation,
    step: HandoverStep,
    /// Whether the last plan had a slot for the worker.
    is_active: bool,
    /// The time in `step` for which it was active.
    active_time: Duration,
    /// The request of the worker that awaits an answer.
    offer: Option<(Origin, HandoverOffer)>,
}

impl Handover {
    fn answer_offer(&mut self, leader: &mut impl Leader<ControlService>) {
        let step = self.is_active.then_some(self.step);
        let is_outdated =
            |(_, offer): &mut (Origin, HandoverOffer)| step.is_none_or(|step| step > offer.step);
        if let Some((origin, _)) = self.offer.take_if(is_outdated) {
            leader.reply(origin, Ok(ControlResponse::Handover(step).into()));
        }
    }
}

/// The handovers, by worker.
#[derive(Default)]
pub(super) struct Handovers {
    entries: BTreeMap<ProcessId, Handover>,
    /// When each worker left a slow machine, within `SUPERVISION.min_evacuation_interval`.
    evacuation_times: BTreeMap<ProcessId, Uptime>,
    updated_at: Uptime,
}

impl Handovers {
    /// Returns the step of each active handover, which the servers add to their answers to lease renewals.
    pub fn list_steps(&self) -> HandoverSteps {
        let active = self.entries.iter().filter(|(_, handover)| handover.is_active);
        active
            .map(|(&id, handover)| (LeaseHolder::Process(id, handover.incarnation), handover.step))
            .collect()
    }

    pub fn handle_offer(
        &mut self,
        leader: &mut impl Leader<ControlService>,
        origin: Origin,
        offer: HandoverOffer,
    ) {
        let handover = self.entries.get_mut(&offer.process);
        let Some(handover) =
            handover.filter(|handover| handover.incarnation == offer.checkpoint.incarnation)
        else {
            return leader.reply(origin, Ok(ControlResponse::Handover(None).into()));
        };
        // The sender has cancelled one of two offers. If that is the newer arrival, it repeats the other.
        if let Some((replaced, _)) = handover.offer.replace((origin, offer))
            && replaced != origin
        {
            leader.reply(replaced, Err(Refusal::Busy(BusyCause::Overloaded)));
        }
        handover.answer_offer(leader);
    }

    /// Deactivates every handover, and drops those of ended incarnations. A moved worker gets no answer, so
    /// that it stays paused until its agent kills it.
    fn start_update(&mut self, state: &ControlState, now: Uptime) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.evacuation_times.retain(|_, time| now - *time < SUPERVISION.min_evacuation_interval);
        self.entries.retain(|&id, handover| {
            if std::mem::take(&mut handover.is_active) {
                handover.active_time += elapsed;
            }
            state.get_process(id).is_some_and(|process| {
                (process.agent(), process.epoch(), process.incarnation())
                    == (Some(handover.agent), handover.epoch, handover.incarnation)
            })
        });
    }

    fn activate_handover(&mut self, id: ProcessId, process: Process<'_>, agent: AgentId) {
        let handover = self.entries.entry(id).or_insert_with(|| Handover {
            job: process.job().expect("a worker has a job"),
            agent,
            epoch: process.epoch(),
            incarnation: process.incarnation(),
            step: HandoverStep::Prepare,
            is_active: true,
            active_time: Duration::ZERO,
            offer: None,
        });
        handover.is_active = true;
    }

    /// Lets the `awaited` workers of a job pause once all are prepared, or only one is left. Their offers are
    /// answered together, so coupled workers mostly pause in the same iteration.
    fn start_pauses(&mut self, awaited: &[ProcessId]) {
        let mut jobs = BTreeMap::<JobId, Vec<ProcessId>>::new();
        awaited.iter().for_each(|id| jobs.entry(self.entries[id].job).or_default().push(*id));
        for workers in jobs.into_values() {
            let is_prepared = |id: &ProcessId| {
                self.entries[id].step == HandoverStep::Pause || self.entries[id].offer.is_some()
            };
            if workers.len() > 1 && !workers.iter().all(is_prepared) {
                continue;
            }
            for id in workers {
                let handover = self.entries.get_mut(&id).expect("an awaited worker has an entry");
                if handover.step == HandoverStep::Prepare {
                    (handover.step, handover.active_time) = (HandoverStep::Pause, Duration::ZERO);
                }
            }
        }
    }
}

impl ControlService {
    /// Removes from `placements` the workers that are to move at a checkpoint, and have yet to pause.
    pub(super) fn defer_handovers(
        &mut self,
        leader: &mut impl Leader<Self>,
        placements: &mut Vec<ProcessPlacement>,
    ) {
        let (state, now) = (leader.state(), self.clock.now());
        self.handovers.start_update(state, now);
        let stalled = match placements.is_empty() {
            true => BTreeSet::new(),
            false => BTreeSet::from_iter(self.health.list_stalled_processes(state, now)),
        };
        let mut awaited = Vec::new();
        placements.retain(|&ProcessPlacement { process: id, previous_agent, .. }| {
            let (Some(agent), Some(process)) = (previous_agent, state.get_process(id)) else {
                return true;
            };
            if stalled.contains(&id)
                || self.expired_processes.get_expired_epoch(state, id).is_some()
            {
                return true;
            }
            if !self.can_checkpoint(state, id) {
                return true;
            }
            self.handovers.activate_handover(id, process, agent);
            // Blame may be wrong, so only a drain moves a worker without its checkpoint.
            let is_drain = state.find_draining_agent(id).is_some();
            if self.is_handover_ready(state, id) {
                self.handovers.evacuation_times.extend((!is_drain).then_some((id, now)));
                return true;
            }
            if self.is_handover_overdue(state, id) {
                return is_drain;
            }
            awaited.push(id);
            false
        });
        self.handovers.start_pauses(&awaited);
        self.handovers.entries.values_mut().for_each(|handover| handover.answer_offer(leader));
    }

    /// Returns whether the worker `id` should leave its machine if that is slow.
    pub(super) fn may_evacuate(&self, state: &ControlState, id: ProcessId) -> bool {
        state.is_evacuation_enabled(id)
            && !self.handovers.evacuation_times.contains_key(&id)
            && self.expired_processes.get_expired_epoch(state, id).is_none()
            && self.can_checkpoint(state, id)
    }

    /// Returns whether the worker `id` is live, and would learn of a handover.
    fn can_checkpoint(&self, state: &ControlState, id: ProcessId) -> bool {
        let lease = get_lease(state).unwrap_or_default();
        let is_running = |process: Process<'_>| {
            process.is_live()
                && process.get_hot_standby().is_none()
                && process.job().and_then(|job| state.get_job_state(job)) == Some(JobState::Running)
        };
        state.get_process(id).is_some_and(is_running)
            && !state.is_barrier_closed(id)
            && !self.progress.is_silent_for(state, id, lease / 2, self.clock.now())
    }

    /// Returns whether the worker `id` has paused, and its successor would find its checkpoint.
    fn is_handover_ready(&self, state: &ControlState, id: ProcessId) -> bool {
        let Some((_, HandoverOffer { step: HandoverStep::Pause, checkpoint, .. })) =
            self.handovers.entries[&id].offer
        else {
            return false;
        };
        state.get_process(id).and_then(Process::get_checkpoint_id) >= Some(checkpoint)
            || (state.list_streams(id).into_iter())
                .all(|stream| self.holders.can_locate_copy(state, stream, checkpoint))
    }

    /// A prepared worker waits for the others of its job, each of which has its own timeout.
    fn is_handover_overdue(&self, state: &ControlState, id: ProcessId) -> bool {
        let handover = &self.handovers.entries[&id];
        let is_prepared = handover.step == HandoverStep::Prepare && handover.offer.is_some();
        (handover.active_time >= CHECKPOINTS.handover_step_timeout && !is_prepared)
            || Some(self.progress.get_blocked_time(state, id)) >= get_lease(state)
    }
}
