//! The checkpoints of one of several streams: it keeps its parts, reports them to stream 0, and uploads the
//! one that stream 0 orders (R33 to R35). None of that needs the program.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::chunk::CheckpointShards;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened};
use tuplelog_protocol::ids::{CheckpointId, ShardId};
use tuplelog_protocol::parts::{
    DirectivePoll, FlushOrder, FlushUrgency, PartDirective, PartReport, PartSummary, ReportPoll,
    StreamPhase, WorkerProgress,
};
use tuplelog_protocol::timing::CHECKPOINTS;
use tuplelog_protocol::tuple::ArgumentError;

use crate::checkpoint::coordinator::{Coordinator, reject_unsolicited_part};
use crate::checkpoint::upload::CheckpointUpload;
use crate::checkpoint::{Checkpointer, Durability, SavedCheckpoint};
use crate::context::{CheckpointRequest, Context, Purpose, reject_response};
use crate::error::Error;

struct PartUpload {
    order: FlushOrder,
    chunks: CheckpointUpload,
    started_at: Instant,
    due_at: Instant,
    /// The progress that the report shows, and since when. It changes once per renewal of the admission.
    reported: (u64, Instant),
}

pub(super) struct Parts {
    /// Present on stream 0.
    coordinator: Option<Coordinator>,
    checkpoint_shards: CheckpointShards,
    /// The complete checkpoint at the open.
    opened_id: Option<CheckpointId>,
    /// The parts before the newest that a flush may still choose, oldest first.
    older: VecDeque<SavedCheckpoint>,
    upload: Option<PartUpload>,
    report: PartReport,
    directive: PartDirective,
    progress: WorkerProgress,
    /// Whether a poll with the current state is pending.
    is_polling: bool,
    /// Whether stream 0 has learned something since it last decided.
    has_new_input: bool,
    /// The part for which the wait at the retention limit was last reported.
    warned_counter: u64,
}

impl Parts {
    pub fn new(opened: &Opened) -> Self {
        Self {
            coordinator: (opened.stream.index == 0).then(|| Coordinator::new(opened.stream.count)),
            checkpoint_shards: opened.space.get_checkpoint_shards(),
            opened_id: opened.complete_checkpoint,
            older: VecDeque::new(),
            upload: None,
            report: PartReport::default(),
            directive: PartDirective::default(),
            progress: WorkerProgress::default(),
            is_polling: false,
            has_new_input: false,
            warned_counter: 0,
        }
    }

    /// Returns the checkpoint that is complete while `id` is not. None is due before its predecessor is.
    pub fn get_previous_id(&self, id: CheckpointId) -> Option<CheckpointId> {
        match id.counter {
            1 => self.opened_id,
            counter => Some(CheckpointId { counter: counter - 1, ..id }),
        }
    }

    pub fn record_restored(&mut self) {
        self.coordinator.iter_mut().for_each(Coordinator::record_restored);
    }

    pub fn record_undue_part(&mut self) {
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.has_undue_part = true);
    }

    pub fn keep_part(&mut self, part: SavedCheckpoint) {
        self.older.push_back(part);
    }

    /// Returns the newest checkpoint that `is_checkpoint_due` has asked for, on stream 0.
    pub fn get_solicited_counter(&self) -> u64 {
        self.coordinator.as_ref().map_or(0, |coordinator| coordinator.solicited_counter)
    }

    pub fn get_complete_counter(&self) -> u64 {
        self.directive.complete_counter
    }

    /// Stream 0 follows its decision before that is in the directive.
    pub fn get_pause_counter(&self) -> Option<u64> {
        self.coordinator
            .as_ref()
            .map_or(self.directive.pause_counter, |coordinator| coordinator.pause_counter)
    }

    pub fn set_pause_counter(&mut self, counter: Option<u64>) {
        self.coordinator.as_mut().expect("only stream 0 follows a handover").pause_counter =
            counter;
        self.has_new_input = true;
    }

    pub fn is_flush_requested(&self) -> bool {
        self.report.urgency != FlushUrgency::None
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.coordinator.as_ref()?.poll_timeout()
    }

    /// Returns the newest checkpoint that can still become durable, if there is a limit.
    pub fn get_last_counter(&self) -> Option<u64> {
        match self.progress.finished_stream {
            Some(_) => Some(self.progress.durable_counter),
            None => self.directive.last_counter,
        }
    }

    /// Says once per checkpoint which stream keeps this one at its retention limit. That stream may be
    /// blocked on a tuple that this one has yet to put.
    pub fn warn_of_awaited_stream(&mut self, context: &mut Context) {
        if let ([part], Some(index)) = (&self.report.parts[..], self.directive.awaited_stream)
            && index != context.options.stream_index
            && std::mem::replace(&mut self.warned_counter, part.counter) != part.counter
        {
            context.warning = Some(format!(
                "stream {} of process {:?} is at its retention limit, and waits until stream {index} has \
                 saved its part of the checkpoint; every stream must reach each checkpoint",
                context.options.stream_index, context.options.name
            ));
        }
    }

    /// Starts, expedites or restarts the upload that the directive orders.
    fn follow_directive(
        &mut self,
        context: &mut Context,
        newest: Option<&SavedCheckpoint>,
    ) -> Result<(), Error> {
        let (now, durable_counter) = (context.now, self.progress.durable_counter);
        let order = self.directive.flush.filter(|order| order.counter > durable_counter);
        if let Some(upload) = &mut self.upload {
            upload.chunks.restart_if_interrupted(context);
            let new_order = order
                .filter(|order| order.counter == upload.order.counter && *order != upload.order);
            if let Some(order) = new_order {
                (upload.order, upload.due_at) = (order, now + order.deadline);
                upload.chunks.expedite_chunks(context, upload.due_at);
            }
        } else if let Some(order) = order {
            let part =
                self.older.iter().chain(newest).find(|part| part.label.id.counter == order.counter);
            let part = part.expect(
                "a stream keeps each part that it has reported until a newer one is complete",
            );
            let chunks = CheckpointUpload::new(context, part, self.checkpoint_shards);
            let due_at = now + order.deadline;
            self.upload =
                Some(PartUpload { order, chunks, started_at: now, due_at, reported: (0, now) });
        }
        let min_counter = self.directive.complete_counter.max(durable_counter + 1);
        self.older.retain(|part| part.label.id.counter >= min_counter);
        self.upload
            .as_mut()
            .map_or(Ok(()), |upload| upload.chunks.fill_window(context, upload.due_at))
    }

    fn send_poll(&mut self, context: &mut Context) {
        let (process, incarnation, known_progress) =
            (context.process, context.incarnation, self.progress);
        let request = match &self.coordinator {
            Some(coordinator) => ControlRequest::PollReports(ReportPoll {
                process,
                incarnation,
                directive: self.directive,
                known_versions: coordinator.reports.iter().map(|report| report.version).collect(),
                known_progress,
            }),
            None => ControlRequest::PollDirective(DirectivePoll {
                process,
                incarnation,
                report: self.report.clone(),
                known_version: self.directive.version,
                known_progress,
            }),
        };
        context.cancel(|purpose| matches!(purpose, Purpose::PartsPoll));
        context.send_control(request, Purpose::PartsPoll);
        self.is_polling = true;
    }
}

impl Checkpointer {
    fn get_parts_mut(&mut self) -> &mut Parts {
        self.parts.as_mut().expect("only one of several streams does this")
    }

    /// Refuses a part that the other streams cannot be known to save at the same point of the program.
    pub fn check_part(&self, context: &Context, durability: Durability) -> Result<(), Error> {
        let Some(parts) = &self.parts else { return Ok(()) };
        // Stream 0 checks the reports of the others, and asks for no part before every stream is live.
        let is_solicited = self.is_live()
            && parts
                .coordinator
                .as_ref()
                .is_none_or(|coordinator| coordinator.solicited_counter > self.last_counter);
        match durability {
            Durability::Immediate => Err(ArgumentError::Other(format!(
                "stream_count is {}, so no stream may wait for a checkpoint: another may be blocked in a \
                 call; save it without waiting",
                context.stream_count
            ))
            .into()),
            Durability::Eventual if !is_solicited => {
                Err(reject_unsolicited_part(context, context.options.stream_index))
            }
            Durability::Eventual | Durability::Final | Durability::AtFinish => Ok(()),
        }
    }

    /// Answers `is_checkpoint_due` on stream 0. The answer stays `true` until that has saved its part.
    pub fn solicit_parts(&mut self, context: &Context) -> bool {
        let (now, is_needed_here) =
            (context.now, self.is_due_for_suspension || self.is_part_due(context));
        let is_due_for_handover = self.is_due_for_handover();
        let parts = self.parts.as_mut().expect("the worker has several streams");
        let coordinator = parts.coordinator.as_mut().expect("only stream 0 asks");
        if !context.is_barrier_closed
            && parts.progress.finished_stream.is_none()
            && coordinator.can_solicit()
            && (is_needed_here
                || (is_due_for_handover && coordinator.is_pause_counter_known())
                || coordinator.is_checkpoint_needed()
                || coordinator
                    .get_period()
                    .is_some_and(|period| self.schedule.has_period_ended(now, period)))
        {
            coordinator.solicited_counter += 1;
        }
        let is_due =
            self.recovery_monitor.is_some() && coordinator.solicited_counter > self.last_counter;
        if is_due {
            self.schedule.record_due_answer(now);
        }
        is_due
    }

    fn is_part_due(&self, context: &Context) -> bool {
        let (now, schedule) = (context.now, &self.schedule);
        schedule.is_due_for_retention(None)
            || schedule.is_near_replay_limit(now)
            || schedule.is_due_for_reservation(context.router.reservation())
    }

    /// Follows the directive, and sends a new poll if this stream has anything new to say.
    pub(super) fn advance_parts(&mut self, context: &mut Context) -> Result<(), Error> {
        // The program learns late that a checkpoint is due, so the limit counts from when one could be.
        let complete_counter = self.get_parts_mut().directive.complete_counter;
        if context.is_barrier_closed
            || !self.is_live()
            || complete_counter < self.last_counter && self.can_flush()
            || !self.schedule.is_due_for_retention(None)
        {
            self.schedule.record_answer(false);
        }
        loop {
            let parts = self.parts.as_mut().expect("the worker has several streams");
            parts.follow_directive(context, self.newest.as_ref())?;
            self.update_report(context);
            if !self.update_directive(context)? {
                break;
            }
        }
        let parts = self.get_parts_mut();
        parts.coordinator.iter_mut().for_each(|coordinator| coordinator.renew_admission(context));
        if !parts.is_polling {
            parts.send_poll(context);
        }
        Ok(())
    }

    fn update_report(&mut self, context: &Context) {
        let (urgency, is_checkpoint_due) = (self.get_urgency(context), self.is_part_due(context));
        let phase = match self.is_live() {
            false => StreamPhase::Replaying,
            true if self.is_finishing && self.unsynced.is_empty() => StreamPhase::Finishing,
            true => StreamPhase::Live,
        };
        let parts = self.parts.as_mut().expect("the worker has several streams");
        if let Some(PartUpload { chunks, reported, .. }) = &mut parts.upload
            && context.now - reported.1 >= CHECKPOINTS.flush_renewal_interval
        {
            *reported = (chunks.stored_bytes, context.now);
        }
        let summarize = |part: &SavedCheckpoint| PartSummary {
            counter: part.label.id.counter,
            length: part.data.get_length(),
            freed_bytes: self.schedule.measure_freed_bytes(part.usage),
            is_final: part.durability == Durability::Final,
        };
        let unflushed =
            self.newest.iter().filter(|newest| newest.label.id.counter > self.committed_counter);
        let upload = parts.upload.as_ref();
        let report = PartReport {
            version: parts.report.version,
            phase,
            saved_counter: self
                .newest
                .as_ref()
                .map_or(self.committed_counter, |newest| newest.label.id.counter),
            held_counter: self.held_counter,
            pause_counter: parts.directive.pause_counter,
            parts: parts.older.iter().chain(unflushed).map(summarize).collect(),
            is_checkpoint_due: is_checkpoint_due && self.unsynced.is_empty(),
            period: self.schedule.get_period(),
            urgency,
            stored_bytes: upload.map_or(0, |upload| upload.reported.0),
            manifest: upload.and_then(|upload| upload.chunks.get_manifest()),
            is_flush_refused: false,
        };
        if report == parts.report && report.version > 0 {
            return;
        }
        parts.report = PartReport { version: report.version + 1, ..report };
        match &mut parts.coordinator {
            Some(coordinator) => {
                (coordinator.reports[0], parts.has_new_input) = (parts.report.clone(), true)
            }
            None => parts.is_polling = false,
        }
    }

    fn get_urgency(&self, context: &Context) -> FlushUrgency {
        match self
            .get_flush_deadline(context)
            .filter(|_| self.is_live() && !context.is_barrier_closed)
        {
            None => FlushUrgency::None,
            Some(_) if self.is_awaited() => {
                FlushUrgency::Blocked(self.schedule.measure_pinned_bytes())
            }
            Some(Duration::ZERO) => FlushUrgency::Awaited,
            Some(deadline) if deadline == CHECKPOINTS.max_flush_deadline => FlushUrgency::Idle,
            Some(_) => FlushUrgency::Due,
        }
    }

    /// Lets stream 0 decide on what it has learned. Returns whether the directive has changed.
    fn update_directive(&mut self, context: &mut Context) -> Result<bool, Error> {
        let parts = self.parts.as_mut().expect("the worker has several streams");
        let Some(coordinator) = parts.coordinator.as_mut().filter(|_| parts.has_new_input) else {
            return Ok(false);
        };
        if !context.is_barrier_closed && parts.progress.finished_stream.is_none() {
            let uploaded = parts.upload.as_ref().filter(|_| parts.report.manifest.is_some());
            let commit_kind =
                uploaded.map(|upload| upload.chunks.checkpoint.get_commit_kind(context));
            coordinator.advance(
                context,
                self.schedule.get_remaining_budget(context.now),
                commit_kind,
            )?;
        }
        // The decisions that the barrier has put off are made when it opens.
        parts.has_new_input = context.is_barrier_closed;
        let directive =
            PartDirective { version: parts.directive.version, ..coordinator.create_directive() };
        let has_changed = directive != parts.directive;
        if has_changed {
            parts.directive = PartDirective { version: directive.version + 1, ..directive };
            parts.is_polling = false;
        }
        Ok(has_changed)
    }

    pub fn handle_poll_response(
        &mut self,
        context: &mut Context,
        response: ControlResponse,
    ) -> Result<(), Error> {
        let parts = self.get_parts_mut();
        (parts.is_polling, parts.has_new_input) = (false, true);
        let progress = match (response, &mut parts.coordinator) {
            (ControlResponse::PartReports(reports, progress), Some(coordinator)) => {
                for (index, report) in reports {
                    coordinator.record_report(context, index, report)?;
                }
                progress
            }
            (ControlResponse::PartDirective(directive, progress), None) => {
                if directive.version > parts.directive.version {
                    parts.directive = directive;
                }
                progress
            }
            _ => return Err(reject_response(ShardId::CONTROL, "the state of the other streams")),
        };
        parts.progress.finished_stream =
            progress.finished_stream.or(parts.progress.finished_stream);
        self.record_durable_counter(context, progress.durable_counter)
    }

    pub fn handle_completion(&mut self) {
        let parts = self.get_parts_mut();
        parts.coordinator.iter_mut().for_each(Coordinator::handle_completion);
        parts.has_new_input = true;
    }

    pub(super) fn handle_part_acknowledgement(
        &mut self,
        context: &mut Context,
        request: CheckpointRequest,
    ) -> Result<(), Error> {
        let parts = self.get_parts_mut();
        match (request, &mut parts.coordinator, &mut parts.upload) {
            (CheckpointRequest::Admission, Some(coordinator), _) => {
                coordinator.handle_admission(context.now)
            }
            (CheckpointRequest::Chunk(index), _, Some(upload)) => {
                upload.chunks.record_stored_chunk(index)
            }
            (CheckpointRequest::Commit, Some(coordinator), _) => {
                let counter = coordinator.get_ordered_counter();
                return self.record_durable_counter(context, counter);
            }
            _ => unreachable!("a flush ends only when no request is pending"),
        }
        parts.has_new_input = true;
        Ok(())
    }

    /// Stream 0 learns of its commit from the acknowledgement or from its poll, whichever comes first.
    fn record_durable_counter(&mut self, context: &mut Context, counter: u64) -> Result<(), Error> {
        let parts = self.get_parts_mut();
        if counter <= parts.progress.durable_counter {
            return Ok(());
        }
        let Some(upload) = parts.upload.take_if(|upload| upload.order.counter == counter) else {
            return Err(reject_response(
                ShardId::CONTROL,
                "the commit of the part that was uploaded",
            ));
        };
        (parts.progress.durable_counter, parts.is_polling, parts.has_new_input) =
            (counter, false, true);
        parts.coordinator.iter_mut().for_each(|coordinator| coordinator.handle_commit(context));
        context.cancel(|purpose| matches!(purpose, Purpose::Checkpoint(_)));
        self.record_commit(context, &upload.chunks.checkpoint, context.now - upload.started_at);
        Ok(())
    }
}
