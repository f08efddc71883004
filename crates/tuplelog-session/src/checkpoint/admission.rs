//! Gets the control leader to admit a flush, and renews that admission during the upload.

use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::limits::SMALL_CHECKPOINT_BYTES;
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::context::{CheckpointRequest, Context, Purpose};

/// A small checkpoint needs no admission unless it stores this much more than its commit frees.
const MAX_UNADMITTED_GROWTH_BYTES: u64 = 8 << 10;

/// What should be flushed, and why. The fields are those of [`FlushRequest`].
#[derive(Clone, Copy)]
pub(super) struct FlushGoal {
    pub length: u64,
    pub part_count: u32,
    pub growth_bytes: u64,
    pub deadline: Duration,
    pub is_awaited: bool,
    pub blocked_bytes: Option<u64>,
}

pub(super) struct Admission {
    pub requested_at: Instant,
    pub due_at: Instant,
    pub is_granted: bool,
    /// When to renew it, from the grant until the commit is sent. A small checkpoint never does.
    pub renew_at: Option<Instant>,
    goal: FlushGoal,
}

impl Admission {
    /// Sends the request, unless the checkpoint is small enough to be granted at once.
    pub fn request(context: &mut Context, goal: FlushGoal) -> Self {
        let is_granted = goal.length <= SMALL_CHECKPOINT_BYTES
            && goal.growth_bytes <= MAX_UNADMITTED_GROWTH_BYTES;
        let (requested_at, due_at) = (context.now, context.now + goal.deadline);
        let admission = Self { requested_at, due_at, is_granted, renew_at: None, goal };
        if !is_granted {
            admission.send_request(
                context,
                None,
                Purpose::Checkpoint(CheckpointRequest::Admission),
            );
        }
        admission
    }

    /// Repeats a request that waits, if `goal` would serve it sooner. Returns whether the upload has
    /// started, and now has an earlier deadline.
    pub fn update_goal(&mut self, context: &mut Context, goal: FlushGoal) -> bool {
        let due_at = context.now + goal.deadline;
        let is_sooner = due_at + CHECKPOINTS.flush_renewal_interval < self.due_at;
        if self.is_granted {
            let is_expedited = is_sooner && self.renew_at.is_some();
            self.due_at = if is_expedited { due_at } else { self.due_at };
            return is_expedited;
        }
        let get_need = |goal: FlushGoal| (goal.is_awaited, goal.blocked_bytes);
        if is_sooner
            || goal.growth_bytes < self.goal.growth_bytes
            || get_need(goal) != get_need(self.goal)
        {
            (self.due_at, self.goal) = (due_at.min(self.due_at), goal);
            context.cancel(|purpose| {
                matches!(purpose, Purpose::Checkpoint(CheckpointRequest::Admission))
            });
            self.send_request(context, None, Purpose::Checkpoint(CheckpointRequest::Admission));
        }
        false
    }

    /// Learns that the upload of `length` bytes starts.
    pub fn record_grant(&mut self, now: Instant, length: u64) {
        (self.is_granted, self.goal.length) = (true, length);
        self.renew_at =
            (length > SMALL_CHECKPOINT_BYTES).then(|| now + CHECKPOINTS.flush_renewal_interval);
    }

    /// Tells the control leader of the progress of the upload, if that is due.
    pub fn renew_if_due(&mut self, context: &mut Context, get_stored_bytes: impl FnOnce() -> u64) {
        if self.renew_at.is_some_and(|renew_at| renew_at <= context.now) {
            self.stop_renewing(context);
            self.renew_at = Some(context.now + CHECKPOINTS.flush_renewal_interval);
            self.send_request(context, Some(get_stored_bytes()), Purpose::RenewFlush);
        }
    }

    /// A renewal that followed the commit would reserve the space again.
    pub fn stop_renewing(&mut self, context: &mut Context) {
        self.renew_at = None;
        context.cancel(|purpose| matches!(purpose, Purpose::RenewFlush));
    }

    fn send_request(&self, context: &mut Context, stored_bytes: Option<u64>, purpose: Purpose) {
        let FlushGoal { length, part_count, growth_bytes, is_awaited, blocked_bytes, .. } =
            self.goal;
        let request = FlushRequest {
            process: context.process,
            incarnation: context.incarnation,
            length,
            part_count,
            stored_bytes,
            growth_bytes,
            is_awaited,
            blocked_bytes,
            is_optional: false,
            deadline: self.due_at - context.now,
        };
        context.send_control(ControlRequest::AdmitFlush(request), purpose);
    }
}
