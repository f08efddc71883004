//! The entry point of the crate: it takes the inputs, and turns a fatal error into the last event.

use std::fmt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::control::GroupOrigin;
use tuplelog_protocol::datagram::PathSample;
use tuplelog_protocol::ensemble::EnsemblePosition;
use tuplelog_protocol::ids::{
    CheckpointId, Incarnation, JobId, ProcessId, Sequence, SpaceId, StoreId,
};
use tuplelog_protocol::limits::{MAX_CHECKPOINT_BYTES, MAX_STREAMED_CHECKPOINT_BYTES};
use tuplelog_protocol::message::{Channel, Refusal, ServerMessage};
use tuplelog_protocol::space::SpaceVersion;
use tuplelog_protocol::tuple::{ArgumentError, validate_name};
use tuplelog_router::{Endpoint, Transmit};

use crate::agent::{AgentEvent, AgentRequest};
use crate::call::{Call, CallOutput};
use crate::checkpoint::Durability;
use crate::checkpoint::data::CheckpointData;
use crate::context::{Context, Purpose};
use crate::error::Error;
use crate::event::{Event, OpenedPart, RecoveryStatistics};
use crate::execution::plan::check_length;
use crate::options::{OpenMode, SessionOptions};
use crate::process::{Process, Stage};
use crate::recovery::open::Opening;
use crate::recovery::promotion::PromotionCause;
use crate::stall::StallMonitor;

/// One incarnation of one stream of a worker, or of an external process.
///
/// After every `start_*` and `handle_*` call, the driver drains [`Endpoint::poll_transmit`] and
/// [`Self::poll_event`]. A replayed call usually has its event ready when `start_call` returns.
pub struct Session {
    context: Context,
    opening: Opening,
    process: Option<Process>,
    stall_monitor: StallMonitor,
    failure: Option<Error>,
}

impl Session {
    /// Starts to open the process. [`Event::Opened`] or [`Event::Failed`] follows.
    pub fn new(options: SessionOptions, now: Instant) -> Result<Self, Error> {
        validate_name(&options.space)?;
        validate_name(&options.name)?;
        let mut context = Context::new(options, now);
        let opening = Opening::start(&mut context);
        let mut stall_monitor = StallMonitor::default();
        stall_monitor.start_checking(now);
        Ok(Self { context, opening, process: None, stall_monitor, failure: None })
    }

    /// Declares that the program has accepted its restored state. A stream without logged calls is then
    /// verified (R26). With several streams, nothing else may precede it.
    pub fn complete_restore(&mut self, now: Instant) -> Result<(), Error> {
        self.get_idle_process(now)?.0.complete_restore();
        self.advance(now, |_| {});
        Ok(())
    }

    /// Starts a call. If it returns `Ok`, [`Event::CallCompleted`] or [`Event::Failed`] follows.
    ///
    /// A call cannot be cancelled. Starting one during the open or another call is an
    /// `InvalidArgument`. After a failure, this returns the error of [`Event::Failed`].
    pub fn start_call(&mut self, now: Instant, call: Call) -> Result<(), Error> {
        if matches!(call, Call::Finish) && self.get_stage() == Stage::Finished {
            self.context.events.push_back(Event::CallCompleted(CallOutput::Done));
            return Ok(());
        }
        let (process, context) = self.get_idle_process(now)?;
        match process.start_call(context, call) {
            Err(error) if error.is_fatal() => self.fail(error),
            result => result?,
        }
        self.stall_monitor.start_checking(now);
        self.advance(now, |_| {});
        Ok(())
    }

    /// Returns whether this is a standby that has replayed its whole log. A checkpoint with
    /// [`Durability::Immediate`] must then follow [`Self::start_promotion`] (R24).
    pub fn needs_promotion(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.needs_promotion(&self.context))
    }

    /// Returns whether a checkpoint of `data` with `durability` must follow a promotion.
    pub fn needs_promotion_for(&self, data: &CheckpointData, durability: Durability) -> bool {
        durability != Durability::Eventual
            && self.needs_promotion()
            && self
                .process
                .as_ref()
                .is_some_and(|process| !process.is_repeated_checkpoint(data, durability))
    }

    /// Starts to promote a session that [needs it](Self::needs_promotion). It completes as a call does.
    /// A call that the log cannot answer promotes the session by itself, and so does the end of a lease.
    pub fn start_promotion(&mut self, now: Instant) -> Result<(), Error> {
        let (process, context) = self.get_idle_process(now)?;
        process.start_promotion(context, PromotionCause::Checkpoint);
        self.stall_monitor.start_checking(now);
        self.advance(now, |_| {});
        Ok(())
    }

    /// Starts to store `data` as the state after the last call, and returns the id of the
    /// checkpoint. During replay, and in a standby, it flushes nothing and returns `None` (R8).
    ///
    /// It replaces any checkpoint whose upload has not started. It is durable once
    /// [`Event::CheckpointCommitted`] names this id or a higher one.
    pub fn start_checkpoint(
        &mut self,
        now: Instant,
        data: Bytes,
        durability: Durability,
    ) -> Result<Option<CheckpointId>, Error> {
        self.start_checkpoint_from(now, data.into(), durability)
    }

    /// Like [`Self::start_checkpoint`], for data that may be streamed.
    pub fn start_checkpoint_from(
        &mut self,
        now: Instant,
        data: CheckpointData,
        durability: Durability,
    ) -> Result<Option<CheckpointId>, Error> {
        assert!(!self.needs_promotion_for(&data, durability), "R24 is violated");
        let (process, context) = self.get_idle_process(now)?;
        let limit =
            if data.is_streamed() { MAX_STREAMED_CHECKPOINT_BYTES } else { MAX_CHECKPOINT_BYTES };
        check_length("checkpoint", data.get_length() as usize, limit)?;
        process.begin_operation(context, "checkpoint")?;
        let result = process.start_checkpoint(context, data, durability);
        self.stall_monitor.start_checking(now);
        let id = result.inspect_err(|error| {
            if error.is_fatal() {
                self.fail(error.clone())
            }
        })?;
        self.advance(now, |_| {});
        Ok(id)
    }

    /// Continues an upload whose [`ChunkSource`](crate::ChunkSource) has read another chunk.
    pub fn handle_source_progress(&mut self, now: Instant) {
        self.advance(now, |_| {});
        self.stall_monitor.start_checking(now);
    }

    /// Returns the length of the restored checkpoint if it is streamed, until the program saves another.
    pub fn get_streamed_length(&self) -> Option<u64> {
        Some(self.process.as_ref()?.executor.download.as_ref()?.manifest.length)
    }

    /// Requests the chunk of that checkpoint at `offset`, which is 0 or the end of the previous chunk.
    /// [`Event::CheckpointChunk`] or [`Event::Failed`] follows.
    pub fn request_checkpoint_chunk(&mut self, now: Instant, offset: u64) -> Result<(), Error> {
        let (process, context) = self.get_idle_process(now)?;
        process.request_checkpoint_chunk(context, offset)?;
        self.stall_monitor.start_checking(now);
        self.advance(now, |_| {});
        Ok(())
    }

    /// Returns whether checkpoints currently go to the agent.
    pub fn is_sharing_checkpoints(&self) -> bool {
        self.process.as_ref().is_some_and(Process::is_sharing_checkpoints)
    }

    /// Returns the expected length of the next checkpoint, if that will have no buffer to overwrite
    /// (R27). Allocating one beforehand shortens its pause.
    pub fn get_spare_buffer_length(&self) -> Option<u64> {
        self.process.as_ref()?.get_spare_buffer_length()
    }

    /// Drops the data of the newest checkpoint if nothing needs it on this machine, so that the next
    /// can be written into its buffer (R27). A checkpoint is then due until that one has started.
    pub fn release_checkpoint(&mut self, now: Instant) {
        if let Ok((process, context)) = self.get_idle_process(now) {
            process.release_checkpoint(context);
        }
    }

    /// Expires the timeout of the current take or read, and those of all later ones.
    pub fn expire_timeouts(&mut self, now: Instant) {
        self.advance(now, |context| context.are_timeouts_expired = true);
    }

    /// Returns whether the program should call `checkpoint` now. Only stream 0 may ask, and after `true`
    /// every stream must save its part. The only error is `InvalidArgument`.
    ///
    /// The first such call may imply [`Self::complete_restore`], and so have a message to transmit.
    pub fn is_checkpoint_due(&mut self, now: Instant) -> Result<bool, Error> {
        let is_active = self.is_active();
        let Some(process) = self.process.as_mut().filter(|_| is_active) else { return Ok(false) };
        self.context.now = now;
        let is_due = process.is_checkpoint_due(&self.context)?;
        process.report_verification(&mut self.context);
        Ok(is_due)
    }

    /// Handles the answer to [`Event::SyncOutput`]. A failure is fatal.
    pub fn handle_output_sync(&mut self, now: Instant, result: Result<(), String>) {
        match result {
            Ok(()) => self.advance(now, Context::complete_output_sync),
            Err(cause) => self.fail(Error::OutputSync(cause)),
        }
        self.stall_monitor.start_checking(now);
    }

    /// Returns `true` about once a second while the session reaches no server. Its driver then tells
    /// the agent, which may still reach them.
    pub fn poll_isolation(&mut self) -> bool {
        self.context.router.poll_isolation()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.pop_front()
    }

    /// Returns the next request to the agent. There are none without
    /// [`SessionOptions::has_agent`].
    pub fn poll_agent_request(&mut self) -> Option<AgentRequest> {
        self.context.agent_requests.pop_front()
    }

    /// Handles an answer or a notification from the agent.
    pub fn handle_agent_event(&mut self, now: Instant, event: AgentEvent) {
        self.context.now = now;
        if self.is_active()
            && let Some(process) = &mut self.process
        {
            process.handle_agent_event(&mut self.context, event);
            self.advance(now, |_| {});
        }
    }

    /// Returns a message for the user when a fault has held up the program for 5 s, and then every
    /// 30 s. Waiting for a tuple causes none, but waiting long for a group to form does.
    pub fn poll_warning(&mut self) -> Option<String> {
        self.stall_monitor.poll_warning().or_else(|| self.context.warning.take())
    }

    /// Returns whether the last stall was on a shard without a leader.
    pub fn is_leader_missing(&self) -> bool {
        self.stall_monitor.is_leader_missing
    }

    /// Fails the session for a cause that only the driver sees, such as a rejected certificate.
    ///
    /// An outstanding take or read is then withdrawn; see [`Self::is_withdrawing`].
    pub fn fail(&mut self, mut error: Error) {
        if !self.is_active() {
            return;
        }
        // Without a fence, a gap or a mismatch proves nothing about the program (R21).
        if self.is_standby() && matches!(error, Error::Divergence { .. } | Error::LogTrimmed { .. })
        {
            let current = Incarnation(self.context.incarnation.0 - 1);
            error = self.context.convert_refusal(Refusal::Fenced { current });
        }
        // After these two errors, the successor or the control feed drops the waiters.
        if !matches!(error, Error::Fenced { .. } | Error::AlreadyFinished { .. })
            && self
                .process
                .as_ref()
                .is_some_and(|process| process.executor.is_awaiting_determinants())
        {
            self.context.revoke_pending_step();
        }
        self.context.retain_revocations();
        self.context.events.push_back(Event::Failed(error.clone()));
        self.failure = Some(error);
    }

    /// Returns whether the session has failed, and a shard may still give a tuple to its last call.
    /// The session needs a driver until this is false. If the call matched before its withdrawal,
    /// the next incarnation gets that tuple.
    pub fn is_withdrawing(&self) -> bool {
        self.failure.is_some()
            && self.context.has_pending(|purpose| matches!(purpose, Purpose::Revoke))
    }

    /// Returns the error that has failed the session.
    pub fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    /// Returns whether a call other than `finish` is outstanding.
    pub fn is_in_call(&self) -> bool {
        self.get_stage() == Stage::Calling
    }

    /// Returns whether its `finish` has completed.
    pub fn is_finished(&self) -> bool {
        self.get_stage() == Stage::Finished
    }

    /// Declares whether the program computes during the outstanding call, or waits for it. A replay
    /// repeats the computation, so that time counts toward the next checkpoint, and toward the
    /// progress timeout.
    pub fn set_computing(&mut self, now: Instant, is_computing: bool) {
        self.context.now = now;
        if let Some(process) = self.process.as_mut().filter(|_| self.failure.is_none()) {
            process.set_computing(&mut self.context, is_computing);
        }
    }

    /// Lets a worker notice that other threads compute during a long call. The driver calls this after each
    /// timeout. `read_total_time` returns the processor time of the OS process, and is rarely called.
    pub fn sample_processor_time(&mut self, read_total_time: impl FnOnce() -> Duration) {
        if let Some(process) = &mut self.process {
            process.sample_processor_time(self.context.now, read_total_time);
        }
    }

    /// Returns the id of the space, or 0 before the open has committed.
    pub fn space_id(&self) -> SpaceId {
        self.context.space
    }

    /// Returns the id of the process, or 0 before the open has committed.
    pub fn process_id(&self) -> ProcessId {
        self.context.process
    }

    /// Returns the number of streams of the process, or 0 before the open has committed.
    pub fn stream_count(&self) -> u32 {
        self.context.stream_count
    }

    /// Returns the incarnation, or 0 before the open has committed.
    pub fn incarnation(&self) -> Incarnation {
        self.context.incarnation
    }

    /// Returns the origin of a process whose collectives have version 1 or 2, which form no groups.
    pub fn get_group_origin(&self) -> Option<GroupOrigin> {
        let groups = &self.process.as_ref()?.executor.groups;
        groups.memberships.is_none().then_some(groups.origin)
    }

    /// Returns the position of the worker in its group, if that is elastic.
    pub fn get_ensemble_position(&self) -> Option<EnsemblePosition> {
        self.process.as_ref()?.executor.ensembles.position.clone()
    }

    /// Gives the next lease renewals the model time of the program. It makes no call.
    pub fn report_progress(
        &mut self,
        now: Instant,
        model_time: f64,
        end_time: f64,
        unit: &str,
    ) -> Result<(), Error> {
        let is_replaying = self.is_replaying();
        Ok(self.context.model_clock.record_report(now, is_replaying, model_time, end_time, unit)?)
    }

    /// Returns the version of the space, once the process is open.
    pub fn get_space_version(&self) -> Option<SpaceVersion> {
        Some(self.process.as_ref()?.executor.space.version)
    }

    /// Returns the job that created the process or its original, itself or through a worker.
    pub fn get_group_job(&self) -> Option<JobId> {
        self.process.as_ref()?.executor.groups.origin.job
    }

    /// Returns whether the log continues with an attempt that [`Call::BeginAttempt`] would skip.
    pub fn is_at_aborted_attempt(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.executor.is_at_aborted_attempt())
    }

    /// Returns how often the job of the process had been resumed at the open.
    pub fn resume_count(&self) -> Option<u64> {
        self.process.as_ref()?.resume_count
    }

    /// Returns what the open has found, in the mode [`OpenMode::ReadOnly`].
    pub fn get_opened_part(&self) -> Option<OpenedPart> {
        let process = self.process.as_ref().filter(|_| self.options().mode == OpenMode::ReadOnly);
        process.map(|process| process.opened_part)
    }

    /// Returns the arguments of [`Self::new`].
    pub fn options(&self) -> &SessionOptions {
        &self.context.options
    }

    /// Returns the sequence number of the last completed call.
    pub fn sequence(&self) -> Sequence {
        self.process.as_ref().map_or(Sequence(0), |process| process.executor.last_call().sequence)
    }

    /// Returns whether the session has yet to be promoted. Until then it changes nothing, and
    /// [`Self::incarnation`] is the one that the promotion would start.
    pub fn is_standby(&self) -> bool {
        self.context.is_standby()
    }

    /// Returns whether new calls wait for the replay barrier (R26).
    pub fn is_barrier_closed(&self) -> bool {
        self.context.is_barrier_closed
    }

    /// Returns whether the frontier call has yet to complete.
    pub fn is_replaying(&self) -> bool {
        self.process.as_ref().is_none_or(|process| process.is_replaying(&self.context))
    }

    /// Returns whether the session has requests in progress that need a driver between calls: a
    /// checkpoint upload, a prefetch, a standing watch, a report or a withdrawal. Lease renewals,
    /// which are due at [`Endpoint::poll_timeout`], need one too.
    pub fn has_background_work(&self) -> bool {
        let is_waiting = |process: &Process| {
            process.executor.fetcher.poll_timeout().is_some()
                || process.is_awaiting_agent()
                || process.is_streaming_checkpoint()
        };
        self.is_withdrawing()
            || self.is_active()
                && (self.context.has_pending(|purpose| !matches!(purpose, Purpose::Step(_)))
                    || self.context.is_syncing_output()
                    || self.process.as_ref().is_some_and(is_waiting))
    }

    /// Returns what the recovery has cost so far.
    pub fn recovery_statistics(&self) -> RecoveryStatistics {
        self.process.as_ref().map(|process| process.executor.statistics).unwrap_or_default()
    }

    fn get_stage(&self) -> Stage {
        self.process.as_ref().map_or(Stage::Restoring, |process| process.stage)
    }

    fn is_active(&self) -> bool {
        self.failure.is_none() && self.get_stage() != Stage::Finished
    }

    fn get_idle_process(&mut self, now: Instant) -> Result<(&mut Process, &mut Context), Error> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        self.context.now = now;
        match (self.get_stage(), &mut self.process) {
            (_, Some(process)) if process.is_idle() => Ok((process, &mut self.context)),
            (Stage::Finished, _) => Err(self.context.convert_refusal(Refusal::Finished)),
            _ => {
                let message = "the open or another call is in progress; wait for it to complete";
                Err(ArgumentError::Other(message.into()).into())
            }
        }
    }

    /// Applies an input, and then does everything that has become possible.
    fn advance(&mut self, now: Instant, apply_input: impl FnOnce(&mut Context)) {
        self.context.now = now;
        if self.is_withdrawing() {
            apply_input(&mut self.context);
            return self.context.dispatch_withdrawal_replies();
        }
        if !self.is_active() {
            return;
        }
        apply_input(&mut self.context);
        match self.dispatch_replies() {
            Ok(()) => {}
            // A newer checkpoint has replaced the one that was downloading.
            Err(Error::LogTrimmed { .. })
                if self.context.options.mode == OpenMode::ReadOnly
                    && self.get_stage() == Stage::Restoring =>
            {
                self.context.cancel(|_| true);
                (self.process, self.opening) = (None, Opening::start(&mut self.context));
            }
            Err(error) => self.fail(error),
        }
        if let Some(process) = self.process.as_ref().filter(|_| self.failure.is_none()) {
            self.stall_monitor
                .report_stall(&mut self.context, |context| process.exceeds_reservation(context));
        }
        // The checks stop while a restore waits for the agent alone.
        if self.get_stage() == Stage::Restoring {
            self.stall_monitor.start_checking(now);
        }
        if self.get_stage() == Stage::Idle && !self.has_background_work() {
            self.stall_monitor.stop_checking();
        }
    }

    fn dispatch_replies(&mut self) -> Result<(), Error> {
        let context = &mut self.context;
        while let Some(reply) = context.poll_reply()? {
            if let Some(process) = &mut self.process {
                process.handle_reply(context, reply)?;
            } else if let Some(opened) = self.opening.handle_response(context, reply.response)? {
                self.process = Some(Process::start(context, &opened));
            }
        }
        self.process.as_mut().map_or(Ok(()), |process| process.advance(context))
    }
}

impl Endpoint for Session {
    fn handle_servers(&mut self, now: Instant, servers: Vec<StoreId>) {
        self.advance(now, |context| context.router.handle_servers(now, servers));
    }

    fn handle_message(&mut self, now: Instant, from: StoreId, message: ServerMessage) {
        self.advance(now, |context| {
            context.record_message(from, &message);
            context.router.handle_message(now, from, message);
        });
    }

    fn handle_partial_message(&mut self, now: Instant, store: StoreId) {
        self.context.router.handle_partial_message(now, store);
        if let Some(process) = &mut self.process {
            process.executor.fetcher.received_at = Some(now);
        }
    }

    fn handle_upload_progress(&mut self, now: Instant, store: StoreId) {
        self.context.router.handle_upload_progress(now, store);
    }

    fn handle_back_pressure(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.context.router.handle_back_pressure(now, store, channel);
    }

    fn handle_path_sample(&mut self, now: Instant, store: StoreId, sample: PathSample) {
        self.context.router.handle_path_sample(now, store, sample);
    }

    fn handle_disconnect(&mut self, now: Instant, store: StoreId, channel: Channel) {
        self.context.rollback_detector.record_disconnect(store, channel);
        self.advance(now, |context| context.router.handle_disconnect(now, store, channel));
    }

    fn handle_connection_refusal(&mut self, now: Instant, store: StoreId, cause: String) {
        self.context.router.handle_connection_refusal(now, store, cause.clone());
        self.stall_monitor.record_connection_refusal(now, cause);
    }

    fn release_connection(&mut self, store: StoreId, channel: Channel) -> bool {
        let Context { router, rollback_detector, .. } = &mut self.context;
        let is_released = router.forget_unused_connection(store, channel);
        if is_released {
            rollback_detector.record_disconnect(store, channel);
        }
        is_released
    }

    fn prefetch_state(&mut self, store: StoreId) {
        self.process.iter_mut().for_each(|process| process.executor.prefetch_buffers());
        self.context.prefetch_state(store);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.advance(now, |context| context.router.handle_timeout(now));
        if self.is_withdrawing() {
            self.context.handle_rollback_timeout();
        }
        if !self.is_active() {
            return;
        }
        self.context.handle_rollback_timeout();
        // The check comes first, because a fetch that has been sent again no longer looks stalled.
        let executor = self.process.as_ref().map(|process| &process.executor);
        let is_awaiting_flush =
            self.process.as_ref().is_some_and(|process| process.is_awaiting_flush(&self.context));
        if let Err(error) =
            self.stall_monitor.handle_timeout(&mut self.context, executor, is_awaiting_flush)
        {
            self.fail(error);
        } else if let Some(process) = &mut self.process {
            process.handle_timeout(&mut self.context);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.is_withdrawing() {
            let check_timeout = self.context.rollback_detector.poll_timeout();
            return self.context.router.poll_timeout().into_iter().chain(check_timeout).min();
        }
        let timeouts = [
            self.context.router.poll_timeout(),
            self.context.rollback_detector.poll_timeout(),
            self.stall_monitor.poll_timeout(),
            self.process.as_ref().and_then(|process| process.poll_timeout(&self.context)),
        ];
        timeouts.into_iter().flatten().min().filter(|_| self.is_active())
    }

    fn poll_transmit(&mut self) -> Option<Transmit> {
        if self.failure.is_some() && !self.is_withdrawing() {
            return None;
        }
        self.context.poll_transmit()
    }

    fn poll_expected_connection(&mut self) -> Option<(StoreId, Channel)> {
        self.context.rollback_detector.expected_connections.pop_first()
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Session")
            .field("name", &self.context.options.name)
            .field("incarnation", &self.incarnation())
            .field("sequence", &self.sequence())
            .field("failure", &self.failure)
            .finish_non_exhaustive()
    }
}
