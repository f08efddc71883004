//! What a process tells the control shard about itself: that it runs, and how far it has recovered.
//!
//! No call waits for any of this, so the data path continues without the control shard.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::cluster::{LeaseHolder, WorkerActivity};
use tuplelog_protocol::control::{ControlRequest, RecoveryProgress};
use tuplelog_protocol::ids::{Incarnation, JobId};
use tuplelog_protocol::message::ServerRequest;

use crate::context::{Context, Purpose};

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(1750);
const MAX_RENEWAL_JITTER: Duration = Duration::from_millis(500);
/// A call sends a renewal that is due within this time, which spares the process a wakeup.
const EARLY_RENEWAL_WINDOW: Duration = Duration::from_millis(500);

pub(crate) struct Supervision {
    job: Option<JobId>,
    /// `None` for a process that no agent supervises.
    renew_at: Option<Instant>,
    /// When the program last got control back, or `None` during the open or a call.
    call_ended_at: Option<Instant>,
    /// The first report is in flight. They go one at a time so that they apply in order.
    reports: VecDeque<RecoveryProgress>,
}

impl Supervision {
    pub fn start(context: &mut Context, job: Option<JobId>) -> Self {
        context.router.set_reporter(LeaseHolder::Process(context.process, context.incarnation));
        let is_supervised = job.is_some() || context.options.assignment.is_some();
        let renew_at = (is_supervised && !context.is_read_only()).then_some(context.now);
        let mut supervision = Self { job, renew_at, call_ended_at: None, reports: VecDeque::new() };
        supervision.handle_timeout(context);
        supervision
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.renew_at
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.renew_lease_due_by(context, context.now);
    }

    pub fn handle_call_start(&mut self, context: &mut Context) {
        self.call_ended_at = None;
        self.renew_lease_due_by(context, context.now + EARLY_RENEWAL_WINDOW);
    }

    pub fn handle_call_end(&mut self, now: Instant) {
        self.call_ended_at = Some(now);
    }

    fn renew_lease_due_by(&mut self, context: &mut Context, deadline: Instant) {
        let Some(due_at) = self.renew_at.filter(|due_at| *due_at <= deadline) else { return };
        let jitter = MAX_RENEWAL_JITTER.mul_f64(context.random.f64());
        self.renew_at = Some(due_at.max(context.now) + MIN_RENEWAL_INTERVAL + jitter);
        context.cancel(|purpose| matches!(purpose, Purpose::Lease));
        let holder = LeaseHolder::Process(context.process, context.incarnation);
        let time_since_call = context.now - self.call_ended_at.unwrap_or(context.now);
        let activity =
            WorkerActivity { location: context.options.location.clone(), time_since_call };
        let request = ServerRequest::RenewLease(holder, self.job, Some(activity));
        context.send_to_any_server(request, Purpose::Lease);
    }

    pub fn report_progress(&mut self, context: &mut Context, progress: RecoveryProgress) {
        if context.incarnation == Incarnation(1) || context.is_read_only() {
            return;
        }
        self.reports.push_back(progress);
        if self.reports.len() == 1 {
            self.send_first_report(context);
        }
    }

    pub fn handle_report_acknowledgement(&mut self, context: &mut Context) {
        self.reports.pop_front();
        self.send_first_report(context);
    }

    fn send_first_report(&self, context: &mut Context) {
        let Some(&progress) = self.reports.front() else { return };
        let Context { process, incarnation, .. } = *context;
        let request = ControlRequest::ReportRecovery { process, incarnation, progress };
        context.send_control(request, Purpose::Report);
    }
}
