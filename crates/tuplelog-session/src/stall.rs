//! Notices when a fault holds up the program, warns, reports it, and enforces the deadline.
//!
//! A route that names a leader does not show that the shard can commit. So a request that waits for
//! no tuple is stalled for as long as it is unanswered, and under a deadline such a request also
//! tests each shard on which another is blocked.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use tuplelog_protocol::admission::StallReport;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::inspect::Inspection;
use tuplelog_protocol::message::{BusyCause, Request};
use tuplelog_protocol::timing::{CALLS, COMMANDS};
use tuplelog_router::Stall;

use crate::context::{Context, Purpose, StepRequest};
use crate::error::Error;
use crate::execution::executor::CallExecutor;

/// A blocked call on a hung leader can exceed its deadline by one interval between health checks.
const HEALTH_CHECKS_PER_DEADLINE: u32 = 4;

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum StallCause {
    #[error("no leader with a majority is reachable")]
    NoLeader,
    #[error("its leader does not answer")]
    NoAnswer,
    #[error("{0}")]
    Busy(BusyCause),
    #[error("no reachable replica has a payload that the process needs")]
    MissingPayload,
}

#[derive(Default)]
pub(crate) struct StallMonitor {
    check_at: Option<Instant>,
    /// The pauses of the process during the longest stall. They do not count toward its duration.
    pauses: Vec<Range<Instant>>,
    warned_at: Option<Instant>,
    /// Since when the program has waited for a flush. Otherwise the deadline does not apply to that.
    flush_awaited_since: Option<Instant>,
    /// `None` while no request is blocked.
    health_check_at: Option<Instant>,
    warning: Option<String>,
    /// When a wait for capacity was last reported, while that wait lasts.
    reported_at: Option<Instant>,
    /// Whether the longest stall was on a shard without a leader, at the last check that found one.
    pub is_leader_missing: bool,
    /// When and why a server last refused a connection.
    connection_refusal: Option<(Instant, String)>,
}

impl StallMonitor {
    /// Starts the checks. They stop by themselves when the program waits for nothing.
    pub fn start_checking(&mut self, now: Instant) {
        self.check_at.get_or_insert(now + CALLS.stall_check_interval);
    }

    /// Stops the checks at once, so that they do not wake a program that computes.
    pub fn stop_checking(&mut self) {
        (self.check_at, self.health_check_at, self.flush_awaited_since) = (None, None, None);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }

    pub fn record_connection_refusal(&mut self, now: Instant, cause: String) {
        self.connection_refusal = Some((now, cause));
    }

    pub fn poll_warning(&mut self) -> Option<String> {
        self.warning.take()
    }

    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        executor: Option<&CallExecutor>,
        is_awaiting_flush: bool,
    ) -> Result<(), Error> {
        let now = context.now;
        let Some(check_at) = self.check_at.take_if(|check_at| *check_at <= now) else {
            return Ok(());
        };
        if now - check_at > CALLS.max_check_delay {
            self.pauses.push(check_at - CALLS.stall_check_interval..now);
        }
        let deadline = context.options.deadline.map(|deadline| deadline.max(CALLS.min_deadline));
        self.flush_awaited_since =
            is_awaiting_flush.then(|| self.flush_awaited_since.unwrap_or(now));
        let is_awaited =
            |purpose: &Purpose| is_awaiting_flush || !matches!(purpose, Purpose::Checkpoint(_));
        if let Some(deadline) = deadline {
            let interval = deadline / HEALTH_CHECKS_PER_DEADLINE;
            self.check_blocked_shards(context, executor, is_awaited, interval);
        }
        let is_worker = context.options.assignment.is_some();
        let stalled_since = find_call_stall(context, executor).filter(|_| is_worker);
        context.router.set_stall(now, self.measure_stall(stalled_since.unwrap_or(now), now));
        if let Some(since) = context.get_output_sync_start() {
            self.start_checking(now);
            self.warn_if_due(context, now - since, || {
                "a sync of the file systems of its machine; one is hung or has much unwritten data"
                    .into()
            });
        }
        let Some((since, shard, cause)) = find_longest_stall(context, executor, |_| true) else {
            self.pauses.clear();
            return Ok(());
        };
        self.start_checking(now);
        self.pauses.retain(|pause| pause.end > since);
        if let Some(deadline) = deadline
            && let Some((since, shard, cause)) = find_longest_stall(context, executor, is_awaited)
            && let duration =
                self.measure_stall(since.max(self.flush_awaited_since.unwrap_or(since)), now)
            && duration >= deadline
        {
            let cause = self.describe_cause(cause, since);
            return Err(Error::Unavailable { shard, duration, cause });
        }
        self.is_leader_missing = matches!(cause, StallCause::NoLeader);
        let (duration, cause) = (self.measure_stall(since, now), self.describe_cause(cause, since));
        self.warn_if_due(context, duration, || {
            format!(
                "shard {shard}: {cause}; it continues when the shard does; see `tuplelog status`"
            )
        });
        Ok(())
    }

    fn warn_if_due(
        &mut self,
        context: &Context,
        duration: Duration,
        describe: impl FnOnce() -> String,
    ) {
        let (now, process) = (context.now, &context.options.name);
        let may_warn =
            self.warned_at.is_none_or(|warned_at| now - warned_at >= COMMANDS.warning_interval);
        if duration >= COMMANDS.warning_delay && may_warn {
            self.warned_at = Some(now);
            self.warning =
                Some(format!("process {process:?} has waited {duration:.0?} for {}", describe()));
        }
    }

    /// Tells the control leader of a wait for capacity that makes no progress. A shard finds that for the
    /// requests in its queue, and this does for a flush that the program waits for.
    pub fn report_stall(
        &mut self,
        context: &mut Context,
        exceeds_reservation: impl FnOnce(&Context) -> bool,
    ) {
        let now = context.now;
        let is_old = |time: &Instant| now >= *time + CALLS.stall_timeout;
        let awaited_since = self.flush_awaited_since.filter(is_old);
        let flush_shortfall = awaited_since.and_then(|_| {
            context.list_stalls().find_map(|(purpose, stall, _)| match (purpose, stall.cause) {
                (Purpose::Checkpoint(_), Some(BusyCause::Full(shortfall)))
                    if is_old(&stall.since) =>
                {
                    Some(shortfall)
                }
                _ => None,
            })
        });
        let is_due = self.reported_at.as_ref().is_none_or(is_old);
        let shortfall = context.router.poll_stall().or(flush_shortfall.filter(|_| is_due));
        let has_ended = flush_shortfall.is_none()
            && self.reported_at.is_some()
            && !context.router.has_queued_request();
        if (has_ended || shortfall.is_some()) && self.reported_at.take().is_some() {
            context.cancel(|purpose| matches!(purpose, Purpose::ReportStall));
        }
        // The deadline of an external process replaces the timeout.
        let has_timeout =
            context.options.deadline.is_none() || context.options.assignment.is_some();
        if let Some(shortfall) = shortfall.filter(|_| has_timeout && !has_ended) {
            let (process, incarnation) = (context.process, context.incarnation);
            let exceeds_reservation = exceeds_reservation(context);
            let report = StallReport { process, incarnation, shortfall, exceeds_reservation };
            context.send_control(ControlRequest::ReportStall(report), Purpose::ReportStall);
            self.reported_at = Some(now);
        }
    }

    fn describe_cause(&self, cause: StallCause, since: Instant) -> String {
        match (cause, &self.connection_refusal) {
            (StallCause::NoLeader | StallCause::NoAnswer, Some((refused_at, refusal)))
                if *refused_at >= since =>
            {
                refusal.clone()
            }
            _ => cause.to_string(),
        }
    }

    /// Returns the time from `since` to `now`, without the pauses of the process.
    fn measure_stall(&self, since: Instant, now: Instant) -> Duration {
        let paused_time = self
            .pauses
            .iter()
            .map(|pause| pause.end.saturating_duration_since(pause.start.max(since)))
            .sum();
        (now - since).saturating_sub(paused_time)
    }

    fn check_blocked_shards(
        &mut self,
        context: &mut Context,
        executor: Option<&CallExecutor>,
        is_awaited: impl Fn(&Purpose) -> bool,
        interval: Duration,
    ) {
        let blocked = list_awaited_requests(context, executor, is_awaited)
            .filter(|(_, due_since)| due_since.is_none());
        let shards: BTreeSet<_> = blocked.map(|(stall, _)| stall.shard).collect();
        context.retain_health_checks(&shards);
        if shards.is_empty() {
            self.health_check_at = None;
            return;
        }
        if self.health_check_at.take_if(|due_at| *due_at <= context.now).is_some() {
            for shard in shards {
                if shard == ShardId::CONTROL {
                    context.send_describe(Purpose::HealthCheck);
                } else {
                    let request = Request::Inspect(Inspection::FeedCursor);
                    context.send(shard, request, Purpose::HealthCheck);
                }
            }
        }
        self.health_check_at = self.health_check_at.or(context.now.checked_add(interval));
    }
}

/// Iterates over the requests that the open, a call or a checkpoint depends on, as
/// [`Context::list_stalls`] does.
fn list_awaited_requests(
    context: &Context,
    executor: Option<&CallExecutor>,
    is_selected: impl Fn(&Purpose) -> bool,
) -> impl Iterator<Item = (Stall, Option<Instant>)> {
    let stalls = context.list_stalls().filter(move |(purpose, ..)| is_selected(purpose));
    stalls.filter_map(move |(purpose, stall, due_since)| {
        let since = match purpose {
            Purpose::DeclineHint
            | Purpose::Step(StepRequest::Demand | StepRequest::Reservation)
            | Purpose::ReleaseUpload
            | Purpose::ReportStall
            | Purpose::ReportProgress
            | Purpose::Lease
            | Purpose::PartsPoll
            | Purpose::WatchEnsemble(_)
            | Purpose::Handover
            | Purpose::CheckpointCompletion
            | Purpose::ReportStrings
            | Purpose::RenewFlush
            | Purpose::ReportSlowRecovery
            | Purpose::LiveReport => {
                return None;
            }
            Purpose::Watch { slot } => {
                stall.since.max(executor?.watches.get_activation_time(*slot)?)
            }
            Purpose::RollbackCheck => {
                let deferred_since = context.rollback_detector.deferred_since?;
                let since = stall.since.max(deferred_since);
                return Some((Stall { since, ..stall }, Some(deferred_since)));
            }
            // These share a link, so one may wait behind the others. Their window is bounded, so the
            // download stops if one of its shards does.
            Purpose::Fetch(_) | Purpose::Gather => {
                let received_at = executor.and_then(|executor| executor.fetcher.received_at);
                let postpone = |since: Instant| since.max(received_at.unwrap_or(since));
                let since = postpone(stall.since);
                return Some((Stall { since, ..stall }, due_since.map(postpone)));
            }
            _ => stall.since,
        };
        Some((Stall { since, ..stall }, due_since))
    })
}

/// Returns since when the current call has had no answer from a shard. A refusal is an answer, and the
/// upload of a checkpoint counts only if the call waits for nothing else.
fn find_call_stall(context: &Context, executor: Option<&CallExecutor>) -> Option<Instant> {
    let is_part_of_call = |purpose: &Purpose| !matches!(purpose, Purpose::Checkpoint(_));
    let (since, _, cause) = find_longest_stall(context, executor, is_part_of_call)
        .or_else(|| find_longest_stall(context, executor, |_| true))?;
    (!matches!(cause, StallCause::Busy(_))).then_some(since)
}

fn find_longest_stall(
    context: &Context,
    executor: Option<&CallExecutor>,
    is_selected: impl Fn(&Purpose) -> bool,
) -> Option<(Instant, ShardId, StallCause)> {
    let stalls = list_awaited_requests(context, executor, is_selected).map(|(stall, due_since)| {
        let (since, cause) = match due_since.filter(|&due_since| due_since < stall.since) {
            Some(due_since) if context.now - stall.since < CALLS.min_deadline => {
                (due_since, StallCause::NoAnswer)
            }
            earlier => (earlier.unwrap_or(stall.since), StallCause::NoLeader),
        };
        (since, stall.shard, stall.cause.map_or(cause, StallCause::Busy))
    });
    let miss = executor.and_then(|CallExecutor { fetcher, download, .. }| {
        fetcher.get_oldest_miss().or_else(|| download.as_ref()?.fetcher.get_oldest_miss())
    });
    let miss = miss.map(|(shard, since)| (since, shard, StallCause::MissingPayload));
    stalls.chain(miss).min_by_key(|(since, shard, _)| (*since, *shard))
}
