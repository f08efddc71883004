//! Tells the control shard while a recovery of the process would exceed its replay budget or
//! miss the deadline, and always if no period bounds its replay.

use std::collections::VecDeque;
use std::time::Instant;

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::recovery_time::SlowRecovery;
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::checkpoint::schedule::{CheckpointSchedule, Usage};
use crate::context::{Context, Purpose};

/// Beyond this many, a checkpoint replaces the one before it, which can only raise the estimate.
const MAX_UNREPLICATED_COUNT: usize = 16;

pub(crate) struct RecoveryMonitor {
    /// What the newest checkpoint on a holder or on the servers covers.
    replicated_usage: Usage,
    /// The checkpoints after that one, oldest first.
    unreplicated: VecDeque<(CheckpointId, Usage)>,
    check_at: Instant,
    is_reporting: bool,
}

impl RecoveryMonitor {
    pub fn new(now: Instant, schedule: &CheckpointSchedule) -> Self {
        let estimate = schedule.estimate_recovery(now, Usage::default());
        let headroom = estimate.get_headroom().filter(|_| !schedule.is_estimate_shown());
        Self {
            replicated_usage: Usage::default(),
            unreplicated: VecDeque::new(),
            check_at: now + headroom.unwrap_or_default() + CHECKPOINTS.flush_renewal_interval,
            is_reporting: headroom.is_none(),
        }
    }

    pub fn record_checkpoint(&mut self, id: CheckpointId, usage: Usage) {
        self.unreplicated.truncate(MAX_UNREPLICATED_COUNT - 1);
        self.unreplicated.push_back((id, usage));
    }

    /// Makes the next checkpoint that leaves the machine cause a report.
    pub fn start_reporting(&mut self) {
        self.is_reporting = true;
    }

    /// Learns that a holder or the servers have the checkpoint `id`.
    pub fn record_replication(&mut self, now: Instant, id: CheckpointId) {
        while let Some((_, usage)) = self.unreplicated.pop_front_if(|(saved, _)| *saved <= id) {
            self.replicated_usage = usage;
        }
        if self.is_reporting {
            self.check_at = now;
        }
    }

    /// The estimate does not grow while the process waits in a call.
    pub fn poll_timeout(&self, schedule: &CheckpointSchedule) -> Option<Instant> {
        (self.is_reporting || schedule.is_computing()).then_some(self.check_at)
    }

    pub fn check_estimate(&mut self, context: &mut Context, schedule: &CheckpointSchedule) {
        let Context { now, process, incarnation, .. } = *context;
        if now < self.check_at {
            return;
        }
        let estimate = schedule.estimate_recovery(now, self.replicated_usage);
        let is_always_shown = schedule.is_estimate_shown();
        let headroom = estimate.get_headroom().filter(|_| !is_always_shown);
        self.check_at = now
            + headroom.map_or(CHECKPOINTS.slow_recovery_interval, |time| {
                time + CHECKPOINTS.flush_renewal_interval
            });
        let was_reporting = std::mem::replace(&mut self.is_reporting, headroom.is_none());
        if self.is_reporting || was_reporting {
            context.cancel(|purpose| matches!(purpose, Purpose::ReportSlowRecovery));
            let report = SlowRecovery { process, incarnation, estimate, is_always_shown };
            let request = ControlRequest::ReportSlowRecovery(report);
            context.send_control(request, Purpose::ReportSlowRecovery);
        }
    }
}
