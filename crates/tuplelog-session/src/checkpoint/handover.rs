//! The checkpoints with which a worker moves to another agent without a replay (R38).
//!
//! The move itself is that of a crash, so nothing here affects correctness.

use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::handover::{HandoverOffer, HandoverStep};
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::checkpoint::Checkpointer;
use crate::context::{Context, Purpose};

/// The current step, on stream 0.
pub(super) struct Handover {
    step: HandoverStep,
    /// The checkpoint that completes the step.
    counter: u64,
    /// When to check for a blocked call. Present from `Prepare` until the checkpoint of `Pause` starts.
    check_at: Option<Instant>,
    is_offered: bool,
}

/// A stream sends no call after the checkpoint `counter`, until the handover is cancelled or `timeout_at`.
#[derive(Clone, Copy)]
pub(super) struct Pause {
    counter: u64,
    timeout_at: Instant,
}

impl Checkpointer {
    /// Follows the step in a lease renewal. That may be outdated, so it never withdraws an offer.
    pub fn handle_handover_notice(&mut self, context: &mut Context, step: Option<HandoverStep>) {
        let is_news = match &self.handover {
            Some(handover) if step.is_none() => !handover.is_offered,
            Some(handover) => step > Some(handover.step),
            None => step.is_some() && self.is_live() && !context.is_barrier_closed,
        };
        if is_news {
            self.set_handover_step(context, step);
        }
    }

    /// Starts `step`, or cancels the handover.
    pub fn set_handover_step(&mut self, context: &mut Context, step: Option<HandoverStep>) {
        context.cancel(|purpose| matches!(purpose, Purpose::Handover));
        let solicited_counter =
            self.parts.as_ref().map_or(0, |parts| parts.get_solicited_counter());
        let is_prepared = self.handover.as_ref().is_some_and(|handover| handover.is_offered);
        self.handover = step.map(|step| Handover {
            step,
            counter: self.last_counter.max(solicited_counter) + 1,
            check_at: is_prepared.then(|| context.now + CHECKPOINTS.handover_blocked_timeout),
            is_offered: false,
        });
        if let Some(parts) = &mut self.parts {
            let pause =
                self.handover.as_ref().filter(|handover| handover.step == HandoverStep::Pause);
            parts.set_pause_counter(pause.map(|handover| handover.counter));
        }
    }

    fn get_pause_counter(&self) -> Option<u64> {
        match (&self.parts, &self.handover) {
            (Some(parts), _) => parts.get_pause_counter(),
            (None, Some(Handover { step: HandoverStep::Pause, counter, .. })) => Some(*counter),
            (None, _) => None,
        }
    }

    pub(super) fn is_due_for_handover(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| handover.counter > self.last_counter)
    }

    /// Returns whether a handover waits for a checkpoint of this stream.
    pub(super) fn is_handing_over(&self) -> bool {
        self.handover.is_some() || self.get_pause_counter().is_some()
    }

    /// Pauses the stream if the checkpoint that it has just started is the one for that.
    pub(super) fn pause_if_requested(&mut self, now: Instant) {
        if self.get_pause_counter() == Some(self.last_counter) {
            let timeout_at = now + self.pause_timeout;
            self.pause = Some(Pause { counter: self.last_counter, timeout_at });
            self.handover.iter_mut().for_each(|handover| handover.check_at = None);
        }
    }

    /// Returns whether the next call has to wait.
    pub fn is_paused(&self, now: Instant) -> bool {
        self.pause.is_some_and(|pause| {
            now < pause.timeout_at && self.get_pause_counter() == Some(pause.counter)
        })
    }

    /// Sends the offer for the current step once that is complete.
    pub(super) fn advance_handover(&mut self, context: &mut Context) {
        let now = context.now;
        self.pause.take_if(|pause| pause.timeout_at <= now);
        let Some(handover) = self.handover.as_mut().filter(|handover| !handover.is_offered) else {
            return;
        };
        let mut is_blocked = false;
        if handover.check_at.is_some_and(|check_at| check_at <= now) {
            let wait_duration = self.schedule.get_wait_duration(now).unwrap_or_default();
            let remaining_time = CHECKPOINTS.handover_blocked_timeout.saturating_sub(wait_duration);
            is_blocked = remaining_time.is_zero();
            handover.check_at = (!is_blocked).then(|| now + remaining_time);
        }
        let counter = match &self.parts {
            Some(parts) => parts.get_complete_counter(),
            None => self.held_counter.max(self.committed_counter),
        };
        if (is_blocked || counter >= handover.counter) && !self.is_finishing {
            (handover.is_offered, handover.check_at) = (true, None);
            let checkpoint = CheckpointId { incarnation: context.incarnation, counter };
            let offer = HandoverOffer { process: context.process, step: handover.step, checkpoint };
            context.send_control(ControlRequest::OfferHandover(offer), Purpose::Handover);
        }
    }

    pub(super) fn poll_handover_timeout(&self) -> Option<Instant> {
        let check_at = self.handover.as_ref().and_then(|handover| handover.check_at);
        check_at.into_iter().chain(self.pause.map(|pause| pause.timeout_at)).min()
    }
}
