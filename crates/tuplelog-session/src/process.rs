//! The life of an incarnation after its open has committed: restore, calls, and finish.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened, RecoveryProgress};
use tuplelog_protocol::ids::{
    CheckpointId, Digest, DigestBuilder, Incarnation, Sequence, ShardId, ShardKind,
};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_protocol::peer::CheckpointLabel;
use tuplelog_protocol::tuple::ArgumentError;
use tuplelog_protocol::value::Value;

use crate::agent::AgentEvent;
use crate::call::{Call, CallOutput};
use crate::checkpoint::data::CheckpointData;
use crate::checkpoint::{Checkpointer, Durability};
use crate::context::{Context, Purpose, Reply, expect_control, expect_done, reject_response};
use crate::error::Error;
use crate::event::{Event, OpenedPart};
use crate::execution::executor::CallExecutor;
use crate::execution::long_strings::LongStringReporter;
use crate::options::{OpenMode, SessionOptions};
use crate::output_sync::SyncNumber;
use crate::recovery::download::Download;
use crate::recovery::gather::GatheredLog;
use crate::recovery::promotion::{PendingPromotion, PromotionCause};
use crate::recovery::restore::{Restore, Source};
use crate::supervision::Supervision;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The log is being gathered, and the checkpoint downloaded.
    Restoring,
    /// The program computes.
    Idle,
    Calling,
    Promoting(PromotionCause),
    /// The checkpoint of `suspend` is being flushed.
    Suspending,
    /// A `finish` waits for the replay barrier (R26), the last flush (R31) and this sync (R32).
    PreparingFinish(SyncNumber),
    Finishing,
    Finished,
}

pub(crate) struct Process {
    pub stage: Stage,
    pub executor: CallExecutor,
    pub resume_count: Option<u64>,
    pub opened_part: OpenedPart,
    checkpointer: Checkpointer,
    supervision: Supervision,
    long_strings: LongStringReporter,
    /// Present in the stage `Restoring`, until the frontier is known.
    restore: Option<Box<Restore>>,
    /// Present in the rest of that stage.
    opened_event: Option<Event>,
    /// Present in the stage `Promoting`, until the frontier is known.
    promotion: Option<Box<PendingPromotion>>,
    /// The durable checkpoint at the open, or the peer checkpoint that was restored instead.
    restored: Option<(CheckpointId, Digest)>,
    /// The label of that peer checkpoint.
    restored_label: Option<CheckpointLabel>,
    /// The last call that the newest checkpoint includes.
    saved_sequence: Sequence,
    has_reported_live: bool,
    /// Whether the program has accepted its restored state.
    is_restore_complete: bool,
    has_reported_verified: bool,
    /// A suspension with a lower revision ended before the open.
    job_revision: u64,
    is_suspend_requested: bool,
    /// From this time on, a standby that has replayed its log is promoted without a call.
    promote_at: Instant,
    /// Whether the replay has returned from a waited checkpoint that is not durable yet (R8).
    has_unflushed_wait: bool,
    /// Whether the last call that was started follows the frontier call.
    is_call_new: bool,
    /// The output of the call that waits for that checkpoint.
    deferred_output: Option<CallOutput>,
}

impl Process {
    pub fn start(context: &mut Context, opened: &Opened) -> Self {
        context.adopt_identity(opened);
        let mut executor = CallExecutor::new(opened);
        executor.statistics.claimed_at = Some(context.now);
        let supervision = Supervision::start(context, opened);
        let restore = Restore::start(context, &mut executor.fetcher, opened);
        Self {
            stage: Stage::Restoring,
            executor,
            resume_count: opened.resume_count,
            opened_part: OpenedPart {
                stream: opened.stream,
                checkpoint: opened.checkpoint.map(|manifest| manifest.mark.id),
                is_worker_stopped: opened.is_stopped(),
            },
            checkpointer: Checkpointer::new(context, opened),
            supervision,
            long_strings: LongStringReporter::default(),
            restore: Some(Box::new(restore)),
            opened_event: None,
            promotion: None,
            restored: opened.checkpoint.map(|manifest| (manifest.mark.id, manifest.digest)),
            restored_label: None,
            saved_sequence: Sequence(0),
            has_reported_live: false,
            is_restore_complete: false,
            has_reported_verified: false,
            job_revision: opened.job_revision,
            is_suspend_requested: false,
            promote_at: context.now + opened.lease,
            has_unflushed_wait: false,
            is_call_new: false,
            deferred_output: None,
        }
    }

    pub fn is_replaying(&self, context: &Context) -> bool {
        self.stage == Stage::Restoring
            || context.options.mode != OpenMode::Recover
            || !self.executor.has_completed_frontier()
    }

    fn can_checkpoint(&self, context: &Context) -> bool {
        !self.is_replaying(context) && !context.is_standby()
    }

    /// Returns whether the program may start a call or a checkpoint.
    pub fn is_idle(&self) -> bool {
        self.stage == Stage::Idle || self.is_promoting_in_background()
    }

    fn is_promoting_in_background(&self) -> bool {
        self.stage == Stage::Promoting(PromotionCause::Timeout)
    }

    pub fn needs_promotion(&self, context: &Context) -> bool {
        self.is_promoting_in_background() || (context.is_standby() && !self.is_replaying(context))
    }

    fn get_promotion_time(&self, context: &Context) -> Option<Instant> {
        (self.stage == Stage::Idle && self.needs_promotion(context)).then_some(self.promote_at)
    }

    /// Makes `cause` wait for the promotion, which may have started or ended in the background.
    pub fn start_promotion(&mut self, context: &mut Context, cause: PromotionCause) {
        if context.is_standby() && self.promotion.is_none() {
            let promotion = PendingPromotion::start(context, self.executor.last_call());
            self.promotion = Some(Box::new(promotion));
        }
        self.stage = Stage::Promoting(cause);
    }

    /// Returns whether the program waits for a flush, and for nothing else.
    pub fn is_awaiting_flush(&self, context: &Context) -> bool {
        match self.stage {
            Stage::Idle => self.supervision.is_in_call(),
            Stage::Calling => {
                !context.is_barrier_closed
                    && self.executor.groups.requested.is_none()
                    && self.executor.ensembles.listed_group.is_none()
                    && !self.executor.staging.is_pending()
                    && self.executor.is_step_unsent()
            }
            stage => matches!(stage, Stage::Suspending | Stage::PreparingFinish(_)),
        }
    }

    pub fn exceeds_reservation(&self, context: &Context) -> bool {
        self.checkpointer.schedule.exceeds_reservation(context.router.reservation())
    }

    pub fn complete_restore(&mut self) {
        self.is_restore_complete = true;
    }

    /// Refuses `operation` if the program may not start it yet, or ever. With one stream, it implies
    /// `complete_restore` (R26).
    pub fn begin_operation(
        &mut self,
        context: &Context,
        operation: &str,
    ) -> Result<(), ArgumentError> {
        if self.is_restore_complete && context.options.mode != OpenMode::ReadOnly {
            return Ok(());
        }
        self.begin_first_operation(context, operation)
    }

    #[cold]
    fn begin_first_operation(
        &mut self,
        context: &Context,
        operation: &str,
    ) -> Result<(), ArgumentError> {
        let SessionOptions { name, stream_index, mode, .. } = &context.options;
        if *mode == OpenMode::ReadOnly {
            return Err(ArgumentError::Other(format!(
                "process {name:?} is open read-only, which permits no {operation}; open an external \
                 process for that"
            )));
        }
        if context.has_other_streams() {
            return Err(ArgumentError::Other(format!(
                "stream {stream_index} of process {name:?} must call `complete_restore` before its \
                 first {operation}, because stream_count is {}",
                context.stream_count
            )));
        }
        self.complete_restore();
        Ok(())
    }

    pub fn start_call(&mut self, context: &mut Context, mut call: Call) -> Result<(), Error> {
        if matches!(call, Call::Finish) && context.options.mode == OpenMode::ReadOnly {
            self.complete_finish(context);
            return Ok(());
        }
        // A restore makes this check, before the program has accepted its state (R26).
        let is_check = matches!(call, Call::Transfer(crate::Transfer::CheckIncarnation));
        if !is_check {
            self.begin_operation(context, "call")?;
        }
        if matches!(call, Call::Finish) {
            return self.start_finish(context);
        }
        if matches!(call, Call::IsSuspendRequested) {
            check_first_stream(context, "is_suspend_requested")?;
            if !std::mem::replace(&mut context.is_cooperative, true) && self.resume_count.is_some()
            {
                report_progress(context, RecoveryProgress::Cooperative, Purpose::LiveReport);
            }
            call = Call::Record(Value::Bool(self.is_suspend_requested));
        }
        if !context.is_read_only() {
            self.long_strings.collect_strings(context.now, &call);
        }
        self.is_call_new = !is_check && self.executor.has_completed_frontier();
        self.executor.start_call(context, call)?;
        self.checkpointer.schedule.stop_computing(context.now);
        self.supervision.handle_call_start(context);
        self.stage = match self.is_promoting_in_background() {
            true => Stage::Promoting(PromotionCause::Call),
            false => Stage::Calling,
        };
        Ok(())
    }

    fn start_finish(&mut self, context: &mut Context) -> Result<(), Error> {
        self.executor.check_finish(context)?;
        self.supervision.handle_call_start(context);
        if context.is_standby() || self.is_promoting_in_background() {
            self.start_promotion(context, PromotionCause::Finish);
            return Ok(());
        }
        assert!(!self.is_replaying(context), "a finish would drop logged calls (R9)");
        self.stage = Stage::PreparingFinish(context.request_output_sync());
        Ok(())
    }

    /// Cancels everything else, because the finish ends the session.
    fn send_finish(&mut self, context: &mut Context) {
        context.cancel(|_| true);
        let Context { process, incarnation, .. } = *context;
        context.send_control(ControlRequest::Finish { process, incarnation }, Purpose::Finish);
        self.stage = Stage::Finishing;
    }

    fn complete_finish(&mut self, context: &mut Context) {
        context.cancel(|_| true);
        context.events.push_back(Event::CallCompleted(CallOutput::Done));
        self.stage = Stage::Finished;
    }

    pub fn start_checkpoint(
        &mut self,
        context: &mut Context,
        data: CheckpointData,
        durability: Durability,
    ) -> Result<Option<CheckpointId>, Error> {
        self.checkpointer.check_part(context, durability)?;
        self.supervision.handle_call_end(context);
        // A commit frees the chunks of the restored checkpoint.
        if self.executor.download.take().is_some() {
            Download::cancel_requests(context);
        }
        if data.is_streamed() {
            self.checkpointer.record_streamed_checkpoint(context);
        }
        if durability == Durability::Final {
            self.executor.check_finish(context)?;
            self.supervision.handle_call_start(context);
            self.stage = Stage::Suspending;
        }
        self.executor.located.clear();
        let last_call = self.executor.last_call();
        if durability == Durability::AtFinish {
            self.checkpointer.keep_undue_part(context.now, last_call, data);
            return Ok(None);
        }
        let has_reported_frontier = !context.is_standby() && !self.is_promoting_in_background();
        if !self.can_checkpoint(context) || !has_reported_frontier {
            self.has_unflushed_wait |= durability == Durability::Immediate;
            let checkpointer = &mut self.checkpointer;
            checkpointer.keep_replayed(context, last_call, data, durability, has_reported_frontier);
            return Ok(None);
        }
        self.saved_sequence = last_call.sequence;
        if durability == Durability::Immediate {
            self.supervision.handle_call_start(context);
        }
        Ok(Some(self.checkpointer.start(context, last_call, data, durability)))
    }

    /// Returns whether an earlier incarnation has made such a checkpoint durable.
    pub fn is_repeated_checkpoint(&self, data: &CheckpointData, durability: Durability) -> bool {
        let CheckpointData::Memory(data) = data else { return false };
        let is_durable = || {
            let mut digest = DigestBuilder::default();
            digest.update(data);
            self.restored_label.is_none()
                && self.restored.is_some_and(|(_, restored)| restored == digest.finish())
        };
        match durability {
            Durability::Final | Durability::AtFinish => false,
            Durability::Eventual | Durability::Immediate => {
                self.executor.last_call().sequence == self.saved_sequence
                    && self.checkpointer.is_flushed()
                    && is_durable()
            }
        }
    }

    pub fn request_checkpoint_chunk(
        &mut self,
        context: &mut Context,
        offset: u64,
    ) -> Result<(), ArgumentError> {
        let Some(download) = &mut self.executor.download else {
            return Err(ArgumentError::Other("there is no streamed checkpoint to restore".into()));
        };
        download.request_chunk(context, offset);
        self.supervision.handle_call_end(context);
        self.checkpointer.schedule.record_download_step(context.now, offset);
        Ok(())
    }

    pub fn is_streaming_checkpoint(&self) -> bool {
        self.checkpointer.is_streaming()
    }

    pub fn release_checkpoint(&mut self, context: &Context) {
        self.checkpointer.release_newest(context);
    }

    pub fn is_checkpoint_due(&mut self, context: &Context) -> Result<bool, ArgumentError> {
        if context.options.mode == OpenMode::ReadOnly {
            return Ok(false);
        }
        check_first_stream(context, "is_checkpoint_due")?;
        self.begin_operation(context, "`is_checkpoint_due`")?;
        if !self.is_idle() || context.options.mode == OpenMode::ReadOnlyReplay {
            return Ok(false);
        }
        if self.checkpointer.has_parts() {
            return Ok(self.checkpointer.solicit_parts(context));
        }
        let now = context.now;
        let is_due = match self.can_checkpoint(context) {
            _ if self.is_promoting_in_background() => false,
            true => self.checkpointer.is_due(context, now),
            false => {
                self.checkpointer.is_due_in_replay(context, now, self.executor.last_call().sequence)
            }
        };
        self.checkpointer.schedule.record_answer(is_due);
        Ok(is_due)
    }

    /// The progress timeout runs while the program computes, whatever its outstanding call does.
    pub fn set_computing(&mut self, context: &mut Context, is_computing: bool) {
        if is_computing {
            self.checkpointer.schedule.start_computing(context.now);
        }
        if is_computing || self.is_idle() {
            self.supervision.handle_call_end(context);
        } else {
            self.checkpointer.schedule.stop_computing(context.now);
            self.supervision.handle_call_start(context);
        }
    }

    /// Calls `read_total_time` if the program waits, and a renewal has been sent since the last reading.
    pub fn sample_processor_time(
        &mut self,
        now: Instant,
        read_total_time: impl FnOnce() -> Duration,
    ) {
        let schedule = &mut self.checkpointer.schedule;
        if std::mem::take(&mut self.supervision.has_renewed_in_call) && !schedule.is_computing() {
            schedule.record_processor_time(now, read_total_time());
        }
    }

    pub fn is_sharing_checkpoints(&self) -> bool {
        self.checkpointer.is_sharing()
    }

    pub fn get_spare_buffer_length(&self) -> Option<u64> {
        self.checkpointer.get_spare_buffer_length().filter(|_| self.stage != Stage::Restoring)
    }

    pub fn is_awaiting_agent(&self) -> bool {
        self.checkpointer.is_awaiting_agent()
    }

    pub fn handle_agent_event(&mut self, context: &mut Context, event: AgentEvent) {
        let Some(restore) = &mut self.restore else {
            return self.checkpointer.handle_agent_event(context, event);
        };
        restore.handle_agent_event(context, &mut self.executor.fetcher, event);
    }

    pub fn handle_reply(&mut self, context: &mut Context, reply: Reply) -> Result<(), Error> {
        let Reply { shard, purpose, response } = reply;
        match purpose {
            Purpose::Open => unreachable!("the open has completed"),
            Purpose::Revoke => unreachable!("only a failed session revokes its incarnation"),
            Purpose::BackgroundFence => unreachable!("the context drops that answer"),
            Purpose::Promote => {
                let promotion = self.promotion.as_mut().expect("a promotion outlasts its commit");
                let opened = promotion.handle_commit(context, response)?;
                self.supervision = Supervision::start(context, &opened);
                // The lineage that the standby saw may have lacked the report of the original (R19).
                if self.restored_label.is_some_and(|label| !opened.is_in_history(&label)) {
                    let current = opened.incarnation;
                    return Err(context.convert_refusal(Refusal::Fenced { current }));
                }
                self.checkpointer.handle_promotion(&opened);
                self.executor.groups.memberships = opened.memberships;
            }
            Purpose::Gather => match (&mut self.restore, &mut self.promotion) {
                (Some(restore), _) => restore.handle_response(context, shard, response)?,
                (_, Some(promotion)) => promotion.handle_page(context, shard, response)?,
                _ => unreachable!("a gather ends with its last response"),
            },
            Purpose::Step(request) => self.executor.handle_response(shard, request, response)?,
            Purpose::Slice { index } => {
                self.executor.staging.handle_response(shard, index, response)?
            }
            Purpose::Join => self.executor.groups.handle_response(context, response)?,
            Purpose::GetEnsemble => self.executor.ensembles.handle_list_response(response)?,
            Purpose::WatchEnsemble(group) => {
                self.executor.ensembles.handle_watch_response(context, group, response)?;
            }
            Purpose::Watch { slot } if response == Response::Contended => {
                self.executor.watches.handle_contention(slot, shard);
            }
            Purpose::Watch { slot } => {
                let Response::Hint { idle_taker_count } = response else {
                    return Err(reject_response(shard, "a hint"));
                };
                self.executor.watches.handle_hint(context, slot, shard, idle_taker_count);
            }
            Purpose::DeclineHint
            | Purpose::FrontierReport
            | Purpose::LiveReport
            | Purpose::ReleaseUpload
            | Purpose::ReportStall
            | Purpose::ReportProgress
            | Purpose::ReportStrings
            | Purpose::RenewFlush
            | Purpose::ReportSlowRecovery => {}
            Purpose::HealthCheck => context.router.confirm_leader(context.now, shard),
            Purpose::Fetch(fetch) => match &mut self.executor.download {
                Some(download) if fetch.is_checkpoint_chunk() => {
                    download.fetcher.handle_response(context, shard, fetch, response)?;
                    let received_at = &mut self.executor.fetcher.received_at;
                    *received_at = download.fetcher.received_at.max(*received_at);
                }
                _ => self.executor.fetcher.handle_response(context, shard, fetch, response)?,
            },
            Purpose::RollbackCheck => context.handle_rollback_check(shard, response)?,
            Purpose::TrimCheck => self.check_untrimmed(context, response)?,
            Purpose::Checkpoint(request) => {
                expect_done(shard, &response)?;
                self.checkpointer.handle_acknowledgement(context, request)?;
                // A call in this stage is a checkpoint that the program waits for.
                if self.stage == Stage::Idle
                    && self.supervision.is_in_call()
                    && self.checkpointer.is_flushed()
                {
                    self.supervision.handle_call_end(context);
                    self.checkpointer.schedule.discard_flush_wait(context.now);
                }
            }
            Purpose::PartsPoll => {
                self.checkpointer.handle_poll_response(context, expect_control(response)?)?
            }
            Purpose::CheckpointCompletion => self.checkpointer.handle_completion(),
            Purpose::CheckpointDiscard => {
                let current = context.incarnation.next();
                return Err(context.convert_refusal(Refusal::Fenced { current }));
            }
            Purpose::Finish => {
                expect_done(shard, &response)?;
                self.complete_finish(context);
            }
            Purpose::Lease => {
                let Response::LeaseRenewed { suspension_revision, handover_step } = response else {
                    return Ok(());
                };
                self.supervision.confirm_renewal();
                self.is_suspend_requested = suspension_revision >= Some(self.job_revision);
                if let Some(revision) =
                    suspension_revision.filter(|_| context.options.stream_index == 0)
                {
                    self.checkpointer.handle_suspension(revision);
                }
                if context.options.stream_index == 0 {
                    self.checkpointer.handle_handover_notice(context, handover_step);
                }
            }
            Purpose::Handover => {
                let ControlResponse::Handover(step) = expect_control(response)? else {
                    return Err(reject_response(shard, "the next step of a handover"));
                };
                self.checkpointer.set_handover_step(context, step);
            }
            Purpose::ReplayBarrier => {
                expect_done(shard, &response)?;
                context.is_barrier_closed = false;
            }
        }
        Ok(())
    }

    /// Fails if someone else has had the right to free the payloads that this session is missing.
    fn check_untrimmed(&self, context: &Context, response: Response) -> Result<(), Error> {
        let ControlResponse::Opened(current) = expect_control(response)? else {
            return Err(reject_response(ShardId::CONTROL, "a description of the process"));
        };
        let durable_id = current.checkpoint.map(|manifest| manifest.mark.id);
        if current.process != context.process {
            Err(context.convert_refusal(Refusal::Finished))
        } else if !context.is_read_only() && current.incarnation > context.incarnation {
            Err(context.convert_refusal(Refusal::Fenced { current: current.incarnation }))
        } else if context.is_read_only() && durable_id > self.restored.map(|(id, _)| id) {
            Err(Error::LogTrimmed { process: context.get_name() })
        } else {
            Ok(())
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.long_strings.handle_timeout(context);
        self.supervision.handle_timeout(context);
        self.executor.fetcher.handle_timeout(context);
        self.executor
            .download
            .iter_mut()
            .for_each(|download| download.fetcher.handle_timeout(context));
        if self.get_promotion_time(context).is_some_and(|time| time <= context.now) {
            self.start_promotion(context, PromotionCause::Timeout);
        }
    }

    pub fn poll_timeout(&self, context: &Context) -> Option<Instant> {
        let Self { executor, supervision, .. } = self;
        let timeouts = [
            executor.poll_timeout(),
            executor.fetcher.poll_timeout(),
            executor.download.as_ref().and_then(|download| download.fetcher.poll_timeout()),
            supervision.poll_timeout(),
            self.restore.as_ref().and_then(|restore| restore.poll_timeout()),
            self.checkpointer
                .poll_timeout()
                .filter(|_| self.stage != Stage::Finishing && !context.is_barrier_closed),
            self.long_strings.poll_timeout(),
            self.get_promotion_time(context),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Does whatever the last input has made possible.
    pub fn advance(&mut self, context: &mut Context) -> Result<(), Error> {
        self.poll_promotion(context)?;
        self.executor.download.iter_mut().try_for_each(|download| download.advance(context))?;
        let event = match self.stage {
            Stage::Restoring => self.poll_restore(context)?,
            Stage::Calling if self.checkpointer.is_paused(context.now) => None,
            Stage::Calling => {
                if self.deferred_output.is_none() {
                    self.deferred_output =
                        self.executor.poll_output(context, &mut self.checkpointer)?;
                }
                if self.executor.needs_promotion {
                    self.start_promotion(context, PromotionCause::Call);
                }
                if self.has_reported_live && self.deferred_output.is_some() {
                    if self.is_call_new && !context.is_read_only() {
                        self.has_unflushed_wait |= self.checkpointer.handle_new_call(context);
                    }
                    self.has_unflushed_wait &= self.checkpointer.has_awaited_checkpoint();
                }
                let is_deferred =
                    self.has_unflushed_wait && self.has_reported_live && !context.is_barrier_closed;
                self.deferred_output.take_if(|_| !is_deferred).map(Event::CallCompleted)
            }
            Stage::Suspending if self.checkpointer.is_flushed() => {
                return Err(Error::Suspended { process: context.get_name() });
            }
            Stage::Suspending if !self.checkpointer.can_flush() => {
                return Err(Error::Refused(format!(
                    "stream {} of process {:?} called `suspend`, but another stream called `finish` \
                     instead of saving its part",
                    context.options.stream_index, context.options.name
                )));
            }
            Stage::Idle | Stage::Suspending | Stage::PreparingFinish(_) => None,
            Stage::Promoting(_) | Stage::Finishing | Stage::Finished => return Ok(()),
        };
        if let Some(event) = event {
            context.events.push_back(event);
            self.checkpointer.schedule.start_computing(context.now);
            self.stage = Stage::Idle;
            self.supervision.handle_call_end(context);
        }
        if !self.has_reported_live
            && !context.is_standby()
            && self.stage != Stage::Restoring
            && self.executor.has_reached_frontier()
            // The download of a streamed checkpoint is part of the recovery.
            && (self.is_restore_complete || self.executor.download.as_ref().is_none_or(|download| download.is_complete))
        {
            self.has_reported_live = true;
            report_progress(context, RecoveryProgress::Live, Purpose::LiveReport);
            if !context.is_read_only() {
                self.checkpointer.handle_frontier(context);
                if self.has_unflushed_wait {
                    self.checkpointer.await_newest();
                }
            }
        }
        self.report_verification(context);
        if self.stage == Stage::Restoring {
            return Ok(());
        }
        // This follows `handle_frontier`, which a promotion or a streamed restore defers until here.
        if matches!(self.stage, Stage::PreparingFinish(_)) && !self.checkpointer.is_finishing() {
            self.checkpointer.start_finish(context);
        }
        self.checkpointer.advance(context)?;
        if let Stage::PreparingFinish(sync) = self.stage
            // The replay of another stream may continue only after this `finish`.
            && (!context.is_barrier_closed || context.has_other_streams())
            && context.is_output_synced(sync)
            && self.checkpointer.poll_finish(context)?
        {
            self.send_finish(context);
        }
        context.is_stoppable = self.has_reported_live
            && !context.is_cooperative
            && self.checkpointer.is_flushed()
            && (self.stage == Stage::Calling
                || self.executor.last_call().sequence == self.saved_sequence);
        Ok(())
    }

    /// Tells the replay barrier once the program has accepted its checkpoint and its whole log (R26).
    pub fn report_verification(&mut self, context: &mut Context) {
        if context.is_barrier_closed
            && self.has_reported_live
            && self.is_restore_complete
            && !self.has_reported_verified
        {
            self.has_reported_verified = true;
            report_progress(context, RecoveryProgress::Verified, Purpose::LiveReport);
        }
    }

    /// Continues what the promotion has held up, once that is complete.
    fn poll_promotion(&mut self, context: &mut Context) -> Result<(), Error> {
        if let Some(log) = self.promotion.as_mut().and_then(|promotion| promotion.poll_log()) {
            self.promotion = None;
            self.report_frontier(context, &log);
            self.executor.extend_replay(context, log);
        }
        let Stage::Promoting(cause) = self.stage else { return Ok(()) };
        if context.is_standby() || self.promotion.is_some() || is_reporting_frontier(context) {
            return Ok(());
        }
        match cause {
            PromotionCause::Call => self.stage = Stage::Calling,
            PromotionCause::Checkpoint => {
                context.events.push_back(Event::CallCompleted(CallOutput::Done));
                self.stage = Stage::Idle;
            }
            PromotionCause::Timeout => {
                self.supervision.handle_call_end(context);
                self.stage = Stage::Idle;
            }
            PromotionCause::Finish => self.start_finish(context)?,
        }
        Ok(())
    }

    fn poll_restore(&mut self, context: &mut Context) -> Result<Option<Event>, Error> {
        if let Some(restore) = &mut self.restore
            && let Some((source, log)) = restore.poll_result(context, &mut self.executor)?
        {
            self.start_replay(context, source, log);
        }
        Ok(self.opened_event.take_if(|_| !is_reporting_frontier(context)))
    }

    fn start_replay(&mut self, context: &mut Context, source: Source, log: GatheredLog) {
        (self.restore, self.saved_sequence) = (None, log.restore_point.sequence);
        let restored_checkpoint = match source {
            Source::Durable(data) => data,
            Source::Streamed(download) => {
                self.checkpointer.record_streamed_checkpoint(context);
                self.executor.download = Some(download);
                Some(Bytes::new())
            }
            Source::Peer(copy) => {
                let (restored, data) =
                    ((copy.header.label.id, copy.header.digest), copy.data.clone());
                if self.restored.replace(restored) != Some(restored) {
                    self.restored_label = Some(copy.header.label);
                    self.checkpointer.record_restored(copy);
                }
                Some(data)
            }
        };
        self.executor.statistics.checkpoint_bytes = match &self.executor.download {
            Some(download) => download.manifest.length,
            None => restored_checkpoint.as_ref().map_or(0, |data| data.len() as u64),
        };
        self.report_frontier(context, &log);
        self.executor.start_replay(context, log);
        self.opened_event = Some(Event::Opened { restored_checkpoint });
    }

    fn report_frontier(&self, context: &mut Context, log: &GatheredLog) {
        context.record_gathered_log(log);
        // The frontier call may be sent again, and the next call often has the same key.
        let tuple_rows = log.rows.iter().filter(|(shard, _)| shard.kind == ShardKind::Tuple);
        if let Some((&shard, row)) = tuple_rows.max_by_key(|(_, row)| row.sequence)
            && row.sequence > Sequence(0)
            && !context.is_read_only()
        {
            context.expect_request(shard);
        }
        let progress = RecoveryProgress::Replaying {
            frontier: log.get_frontier(),
            replay_bytes: log.measure_match_bytes(),
            restore_point: log.restore_point.sequence,
            restored: self.restored,
        };
        report_progress(context, progress, Purpose::FrontierReport);
    }
}

/// Streams that decided for themselves would save their parts at different points of the program (R33).
fn check_first_stream(context: &Context, function: &str) -> Result<(), ArgumentError> {
    match context.options.stream_index {
        0 => Ok(()),
        index => Err(ArgumentError::Other(format!(
            "stream {index} called `{function}`; only stream 0 may, and the program must send the \
             answer to the other streams"
        ))),
    }
}

fn is_reporting_frontier(context: &Context) -> bool {
    context.has_pending(|purpose| matches!(purpose, Purpose::FrontierReport))
}

fn report_progress(context: &mut Context, progress: RecoveryProgress, purpose: Purpose) {
    let Context { process, incarnation, .. } = *context;
    let is_recovery = incarnation > Incarnation(1);
    if (is_recovery
        || matches!(progress, RecoveryProgress::Verified | RecoveryProgress::Cooperative))
        && !context.is_read_only()
    {
        let request = ControlRequest::ReportRecovery { process, incarnation, progress };
        context.send_control(request, purpose);
    }
}
