//! What stream 0 decides for all streams of its worker: when a checkpoint is due, when it is complete, and
//! which one is flushed (R33 to R35).
//!
//! It admits a flush for all parts together. Parts that were admitted one by one could fill the disks with
//! halves of checkpoints, none of which could commit.

use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::CheckpointId;
use tuplelog_protocol::parts::{
    CommitKind, FlushOrder, FlushUrgency, PartDirective, PartReport, PartSummary, StreamPhase,
};
use tuplelog_protocol::timing::CHECKPOINTS;

use crate::checkpoint::admission::{Admission, FlushGoal};
use crate::context::{CheckpointRequest, Context, Purpose};
use crate::error::Error;

struct Flush {
    admission: Admission,
    /// `None` before the admission.
    order: Option<FlushOrder>,
}

pub(super) struct Coordinator {
    /// The newest report of each stream, this one included.
    pub reports: Vec<PartReport>,
    /// The newest checkpoint that `is_checkpoint_due` has asked for.
    pub solicited_counter: u64,
    /// See [`PartDirective::pause_counter`].
    pub pause_counter: Option<u64>,
    /// Whether the streams have kept a part that their `finish` may adopt as the next checkpoint.
    pub has_undue_part: bool,
    complete_counter: u64,
    /// The checkpoint whose completion is being logged.
    completing_counter: Option<u64>,
    durable_counter: u64,
    flush: Option<Flush>,
}

impl Coordinator {
    pub fn new(stream_count: u32) -> Self {
        Self {
            reports: vec![PartReport::default(); stream_count as usize],
            solicited_counter: 0,
            pause_counter: None,
            has_undue_part: false,
            complete_counter: 0,
            completing_counter: None,
            durable_counter: 0,
            flush: None,
        }
    }

    /// Learns that every stream adopts the part that it restored as its part of checkpoint 1.
    pub fn record_restored(&mut self) {
        self.solicited_counter = 1;
    }

    /// The answer `true` precedes every part that it asks for, so a part without one is unsolicited.
    pub fn record_report(
        &mut self,
        context: &Context,
        index: u32,
        report: PartReport,
    ) -> Result<(), Error> {
        let Some(known) = self.reports.get_mut(index as usize) else {
            return Err(Error::InvalidResponse(format!("a report names stream {index}")));
        };
        let max_counter = self.solicited_counter + u64::from(self.has_undue_part);
        if report.parts.iter().any(|part| !part.is_final && part.counter > max_counter) {
            return Err(reject_unsolicited_part(context, index));
        }
        if report.version > known.version {
            *known = report;
        }
        Ok(())
    }

    /// Returns whether every stream could save a part now, and the last checkpoint is complete.
    pub fn can_solicit(&self) -> bool {
        self.complete_counter == self.solicited_counter
            && self.reports.iter().all(|report| report.phase == StreamPhase::Live)
    }

    /// Returns whether every stream knows `pause_counter`. The program announces a checkpoint to its streams
    /// faster than a directive reaches them.
    pub fn is_pause_counter_known(&self) -> bool {
        self.reports.iter().all(|report| report.pause_counter == self.pause_counter)
    }

    /// Returns whether the retention or the replay of some stream needs a checkpoint.
    pub fn is_checkpoint_needed(&self) -> bool {
        let is_current = |report: &&PartReport| report.saved_counter == self.solicited_counter;
        self.reports.iter().filter(is_current).any(|report| report.is_checkpoint_due)
    }

    /// Returns the period of the most expensive part, unless some stream gives its parts to no holder.
    pub fn get_period(&self) -> Option<Duration> {
        self.reports
            .iter()
            .try_fold(Duration::ZERO, |longest, report| Some(longest.max(report.period?)))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flush.as_ref()?.admission.renew_at
    }

    pub fn renew_admission(&mut self, context: &mut Context) {
        if let Some(flush) = &mut self.flush {
            let get_stored_bytes = || self.reports.iter().map(|report| report.stored_bytes).sum();
            flush.admission.renew_if_due(context, get_stored_bytes);
        }
    }

    /// Sends the requests that the reports have made possible. `due_deadline` is that of
    /// [`FlushUrgency::Due`], and `commit_kind` is present once this stream has uploaded its part.
    pub fn advance(
        &mut self,
        context: &mut Context,
        due_deadline: Duration,
        commit_kind: Option<CommitKind>,
    ) -> Result<(), Error> {
        self.log_completion(context);
        if let Some((counter, parts)) = self.find_flushable() {
            if let Some(index) = parts.iter().position(|part| part.is_final != parts[0].is_final) {
                return Err(Error::Refused(format!(
                    "of the streams 0 and {index} of process {:?}, one called `suspend` where the other \
                     called `checkpoint`; every stream must save a part of each checkpoint",
                    context.options.name
                )));
            }
            if let Some(goal) = self.create_goal(&parts, due_deadline) {
                self.request_flush(context, counter, goal);
            }
        }
        if let Some(kind) = commit_kind {
            self.commit_if_uploaded(context, kind);
        }
        Ok(())
    }

    fn log_completion(&mut self, context: &mut Context) {
        let counter = self.solicited_counter;
        if counter > self.complete_counter
            && self.completing_counter.is_none()
            && self.reports.iter().all(|report| report.held_counter == counter)
        {
            self.completing_counter = Some(counter);
            let request = ControlRequest::CompleteCheckpoint {
                process: context.process,
                id: CheckpointId { incarnation: context.incarnation, counter },
            };
            context.send_control(request, Purpose::CheckpointCompletion);
        }
    }

    pub fn handle_completion(&mut self) {
        let counter = self.completing_counter.take().expect("a completion was being logged");
        self.complete_counter = self.complete_counter.max(counter);
    }

    /// Returns the newest checkpoint that every stream has saved, with its parts, unless it is durable.
    fn find_flushable(&self) -> Option<(u64, Vec<PartSummary>)> {
        let counter = self.reports.iter().map(|report| report.saved_counter).min()?;
        let find_part =
            |report: &PartReport| report.parts.iter().copied().find(|part| part.counter == counter);
        let parts =
            (counter > self.durable_counter).then(|| self.reports.iter().map(find_part).collect());
        Some((counter, parts.flatten()?))
    }

    /// Ignores a stream that has yet to learn of the last commit, which may have met its need.
    fn create_goal(&self, parts: &[PartSummary], due_deadline: Duration) -> Option<FlushGoal> {
        let is_current = |report: &&PartReport| {
            report.manifest.is_none_or(|manifest| manifest.mark.id.counter > self.durable_counter)
        };
        let urgency = self.reports.iter().filter(is_current).map(|report| report.urgency).max()?;
        let (deadline, blocked_bytes) = match urgency {
            FlushUrgency::None => return None,
            FlushUrgency::Idle => (CHECKPOINTS.max_flush_deadline, None),
            FlushUrgency::Due => (due_deadline, None),
            FlushUrgency::Awaited => (Duration::ZERO, None),
            FlushUrgency::Blocked(bytes) => (Duration::ZERO, Some(bytes)),
        };
        let length: u64 = parts.iter().map(|part| part.length).sum();
        Some(FlushGoal {
            length,
            part_count: parts.len() as u32,
            growth_bytes: length.saturating_sub(parts.iter().map(|part| part.freed_bytes).sum()),
            deadline,
            is_awaited: urgency >= FlushUrgency::Awaited,
            blocked_bytes,
        })
    }

    fn request_flush(&mut self, context: &mut Context, counter: u64, goal: FlushGoal) {
        let Some(flush) = &mut self.flush else {
            let admission = Admission::request(context, goal);
            let order =
                admission.is_granted.then_some(FlushOrder { counter, deadline: goal.deadline });
            self.flush = Some(Flush { admission, order });
            return;
        };
        if flush.admission.update_goal(context, goal)
            && let Some(order) = &mut flush.order
        {
            order.deadline = goal.deadline;
        }
    }

    pub fn handle_admission(&mut self, now: Instant) {
        let (counter, parts) =
            self.find_flushable().expect("only a commit ends the need for a flush");
        let flush = self.flush.as_mut().expect("a flush ends only when no request is pending");
        flush.admission.record_grant(now, parts.iter().map(|part| part.length).sum());
        flush.order = Some(FlushOrder { counter, deadline: flush.admission.due_at - now });
    }

    fn commit_if_uploaded(&mut self, context: &mut Context, kind: CommitKind) {
        let Some(FlushOrder { counter, .. }) = self.flush.as_ref().and_then(|flush| flush.order)
        else {
            return;
        };
        let get_manifest = |report: &PartReport| {
            report.manifest.filter(|manifest| manifest.mark.id.counter == counter)
        };
        if !context.has_pending(|purpose| {
            matches!(purpose, Purpose::Checkpoint(CheckpointRequest::Commit))
        }) && let Some(manifests) = self.reports.iter().map(get_manifest).collect()
        {
            self.flush.iter_mut().for_each(|flush| flush.admission.stop_renewing(context));
            let commit =
                ControlRequest::CommitCheckpoint { process: context.process, manifests, kind };
            context.send_control(commit, Purpose::Checkpoint(CheckpointRequest::Commit));
        }
    }

    pub fn get_ordered_counter(&self) -> u64 {
        self.flush
            .as_ref()
            .and_then(|flush| flush.order)
            .expect("a commit follows its order")
            .counter
    }

    pub fn handle_commit(&mut self, context: &mut Context) {
        self.durable_counter = self.get_ordered_counter();
        self.complete_counter = self.complete_counter.max(self.durable_counter);
        self.flush.take().iter_mut().for_each(|flush| flush.admission.stop_renewing(context));
    }

    /// Returns the directive, without its version.
    pub fn create_directive(&self) -> PartDirective {
        let list_saved = || self.reports.iter().map(|report| report.saved_counter);
        let newest_counter = list_saved().max().unwrap_or(0);
        let finishing = self.reports.iter().filter(|report| report.phase == StreamPhase::Finishing);
        let last_counter = finishing.map(|report| report.saved_counter).min();
        PartDirective {
            version: 0,
            complete_counter: self.complete_counter,
            pause_counter: self.pause_counter,
            flush: self.flush.as_ref().and_then(|flush| flush.order),
            last_counter,
            awaited_stream: list_saved()
                .position(|counter| counter < newest_counter)
                .map(|index| index as u32),
        }
    }
}

/// The error is fatal, because the other streams would number their parts differently from now on.
pub(super) fn reject_unsolicited_part(context: &Context, stream_index: u32) -> Error {
    Error::Refused(format!(
        "stream {stream_index} of process {:?} called `checkpoint`, but `is_checkpoint_due` had not \
         returned true on stream 0; with several streams, each saves one part after each such answer",
        context.options.name
    ))
}
