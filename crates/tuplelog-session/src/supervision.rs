//! What a process tells the control shard about itself: that it runs.
//!
//! No call waits for any of this, so the data path continues without the control shard.

use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{LeaseHolder, TimeUsage, WorkerActivity};
use tuplelog_protocol::control::{ControlRequest, Opened};
use tuplelog_protocol::ids::JobId;
use tuplelog_protocol::job::StandbyMode;
use tuplelog_protocol::message::ServerRequest;
use tuplelog_protocol::timing::{CALLS, SUPERVISION};

use crate::context::{Context, Purpose};
use crate::options::OpenMode;

const MIN_RENEWALS_PER_LEASE: u32 = 5;

pub(crate) struct Supervision {
    job: Option<JobId>,
    /// `None` for a process that no agent supervises.
    renew_at: Option<Instant>,
    /// The mean interval. A quarter of it is the range of the jitter, and the time
    /// by which a call sends a renewal early, which spares the process a wakeup.
    renewal_interval: Duration,
    /// Whether the lack of one renewal could promote a standby.
    has_hot_standbys: bool,
    /// When the last renewal is repeated at another server, unless it is confirmed before.
    repeat_at: Option<Instant>,
    /// Set by each renewal whose timer expires during a call.
    pub has_renewed_in_call: bool,
    /// When an external consumer next tells the control leader that it is not blocked.
    report_at: Option<Instant>,
    /// When the program last got control back, or `None` during the open or a call.
    call_ended_at: Option<Instant>,
    call_started_at: Option<Instant>,
    time_usage: TimeUsage,
    time_usage_updated_at: Instant,
}

impl Supervision {
    pub fn start(context: &mut Context, opened: &Opened) -> Self {
        let job = opened.job;
        let is_supervised = job.is_some() || context.options.assignment.is_some();
        let may_renew = is_supervised && context.options.mode == OpenMode::Recover;
        let max_interval = match opened.standby_mode {
            StandbyMode::Hot => SUPERVISION.hot_renewal_interval,
            StandbyMode::Cold | StandbyMode::Warm => SUPERVISION.max_renewal_interval,
        };
        let mut supervision = Self {
            job,
            renew_at: may_renew.then_some(context.now),
            renewal_interval: max_interval.min(opened.lease / MIN_RENEWALS_PER_LEASE),
            has_hot_standbys: opened.standby_mode == StandbyMode::Hot,
            repeat_at: None,
            has_renewed_in_call: false,
            report_at: None,
            call_ended_at: None,
            call_started_at: None,
            time_usage: TimeUsage::default(),
            time_usage_updated_at: context.now,
        };
        supervision.handle_timeout(context);
        supervision
    }

    pub fn is_in_call(&self) -> bool {
        self.call_ended_at.is_none()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [self.renew_at, self.repeat_at, self.report_at].into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.discount_pause(context.now);
        self.has_renewed_in_call |=
            self.renew_lease_due_by(context, context.now) && self.is_in_call();
        if self.repeat_at.take_if(|due_at| *due_at <= context.now).is_some() {
            self.send_renewal(context);
        }
        let Context { now, process, .. } = *context;
        if self.report_at.take_if(|due_at| *due_at <= now).is_some() {
            self.report_at = Some(now + CALLS.progress_report_interval);
            // Only the waits on a full cluster depend on this, but one may fill while the program computes.
            if self.measure_time_without_progress(context) < CALLS.progress_report_interval {
                context.cancel(|purpose| matches!(purpose, Purpose::ReportProgress));
                context
                    .send_control(ControlRequest::ReportProgress(process), Purpose::ReportProgress);
            }
        }
    }

    /// Learns that a server which reaches the control leader has the last renewal.
    pub fn confirm_renewal(&mut self) {
        self.repeat_at = None;
    }

    pub fn handle_call_start(&mut self, context: &mut Context) {
        self.update_time_usage(context.now);
        (self.call_started_at, self.call_ended_at) = (Some(context.now), None);
        context.router.set_call_start(self.call_started_at);
        self.renew_lease_due_by(context, context.now + self.renewal_interval / 4);
    }

    pub fn handle_call_end(&mut self, context: &mut Context) {
        self.update_time_usage(context.now);
        (self.call_started_at, self.call_ended_at) = (None, Some(context.now));
        context.router.set_call_start(None);
        if context.is_consumer && context.options.assignment.is_none() && !context.is_read_only() {
            self.report_at.get_or_insert(context.now + CALLS.progress_report_interval);
        }
    }

    fn measure_time_without_progress(&self, context: &Context) -> Duration {
        context.now - context.missing_since.or(self.call_started_at).unwrap_or(context.now)
    }

    /// A late renewal timer shows that the whole process was stopped, at some time after the last
    /// renewal. That time does not count toward the progress timeout.
    fn discount_pause(&mut self, now: Instant) {
        if let Some(due_at) =
            self.renew_at.filter(|due_at| now - *due_at > SUPERVISION.max_timer_delay)
            && let Some(ended_at) = &mut self.call_ended_at
        {
            *ended_at = now.min(*ended_at + (now - due_at) + self.renewal_interval * 3 / 2);
        }
    }

    fn update_time_usage(&mut self, now: Instant) {
        let TimeUsage { compute_time, wait_time } = &mut self.time_usage;
        let time = if self.call_ended_at.is_some() { compute_time } else { wait_time };
        *time += now - std::mem::replace(&mut self.time_usage_updated_at, now);
    }

    fn sample_time_usage(&mut self, now: Instant) -> TimeUsage {
        self.update_time_usage(now);
        let TimeUsage { compute_time, wait_time } = &mut self.time_usage;
        let factor =
            SUPERVISION.time_usage_window.div_duration_f64(*compute_time + *wait_time).min(1.0);
        (*compute_time, *wait_time) = (compute_time.mul_f64(factor), wait_time.mul_f64(factor));
        self.time_usage
    }

    /// Returns whether a renewal was due.
    fn renew_lease_due_by(&mut self, context: &mut Context, deadline: Instant) -> bool {
        let Some(due_at) = self.renew_at.filter(|due_at| *due_at <= deadline) else { return false };
        let jitter = (self.renewal_interval / 4).mul_f64(context.random.f64());
        self.renew_at = Some(due_at.max(context.now) + self.renewal_interval * 7 / 8 + jitter);
        self.repeat_at = self.has_hot_standbys.then(|| context.now + self.renewal_interval / 8);
        self.send_renewal(context);
        true
    }

    fn send_renewal(&mut self, context: &mut Context) {
        let time_since_call = context.now - self.call_ended_at.unwrap_or(context.now);
        context.cancel(|purpose| matches!(purpose, Purpose::Lease));
        let holder = LeaseHolder::Process(context.process, context.incarnation);
        let time_in_call = context.now - self.call_started_at.unwrap_or(context.now);
        let location = context.options.location.clone();
        let time_usage = self.sample_time_usage(context.now);
        let activity = WorkerActivity {
            location,
            time_since_call,
            time_in_call,
            time_without_progress: self.measure_time_without_progress(context),
            is_stoppable: context.is_stoppable,
            time_usage,
            progress: context.model_clock.build_progress(context.now),
        };
        let request = ServerRequest::RenewLease(holder, self.job, Some(activity));
        context.send_to_any_server(request, Purpose::Lease);
    }
}
