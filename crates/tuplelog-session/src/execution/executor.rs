//! Runs the steps of one call in order: from the log up to the frontier, and on the shards after it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use tuplelog_collections::{prefetch_address, prefetch_queue};
use tuplelog_protocol::call::{Determinant, LastCall, TupleBody};
use tuplelog_protocol::chunk::ChunkOwner;
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::Opened;
use tuplelog_protocol::ids::{CallHash, ProcessId, Sequence, ShardId};
use tuplelog_protocol::limits::{MAX_TUPLE_BYTES, TUPLE_OVERHEAD_BYTES};
use tuplelog_protocol::message::Response;
use tuplelog_protocol::space::{Space, SpaceVersion};
use tuplelog_protocol::tuple::{Tuple, validate_name};

use crate::call::{Call, CallOutput};
use crate::checkpoint::Checkpointer;
use crate::checkpoint::schedule::CheckpointSchedule;
use crate::context::{Context, Purpose, StepRequest};
use crate::error::{DivergenceCause, Error};
use crate::event::RecoveryStatistics;
use crate::execution::abort::{compute_abort_hash, create_abort_record, get_start_hash};
use crate::execution::ensembles::Ensembles;
use crate::execution::groups::Groups;
use crate::execution::live::LiveStep;
use crate::execution::plan::{OutputShape, Planner, plan_record};
use crate::execution::staging::{Staging, compute_staged_hash};
use crate::execution::step::{Expectation, Routed, Step};
use crate::execution::upload::Upload;
use crate::execution::watches::Watches;
use crate::fetch::Fetcher;
use crate::options::OpenMode;
use crate::recovery::download::Download;
use crate::recovery::gather::GatheredLog;
use crate::recovery::replay::{ReplayAction, ReplayLog};
use crate::transfer::{Transfer, TransferOutput};

/// The step that has been given a sequence number and has not completed.
struct CurrentStep {
    call: LastCall,
    expectation: Expectation,
    /// A frontier call that is checked, with the shards that have it. Its timeout may have changed, so
    /// it is sent only once the replay barrier is open (R26).
    deferred: Option<Box<(Step, Option<Vec<ShardId>>)>>,
    /// Present until the shards have logged the outcome.
    live: Option<LiveStep>,
    /// The payloads of the fetcher that belong to this step and have not been consumed.
    unfetched_count: u64,
}

struct UnfetchedStep {
    expectation: Expectation,
    is_replayed: bool,
    /// As in [`CurrentStep`].
    unfetched_count: u64,
}

pub(crate) struct CallExecutor {
    pub fetcher: Fetcher,
    /// Present from the restore of a streamed checkpoint until the program saves another.
    pub download: Option<Box<Download>>,
    pub watches: Watches,
    pub groups: Groups,
    pub ensembles: Ensembles,
    pub staging: Staging,
    pub statistics: RecoveryStatistics,
    /// Whether a standby has reached a step that its log cannot answer (R20).
    pub needs_promotion: bool,
    log: ReplayLog,
    pub space: Space,
    planner: Planner,
    last_call: LastCall,
    /// The hash chain at the last `BeginAttempt`.
    attempt_hash: CallHash,
    /// Present during a collective: whether one of its steps with determinants has started.
    is_attempt_admitted: Option<bool>,
    /// Whether the remaining step is the record of an abort.
    is_aborting: bool,
    current: Option<CurrentStep>,
    /// Whether the call starts each step without waiting for the payloads of the previous one.
    is_pipelined: bool,
    /// The steps that have their outcomes, but not all their payloads.
    unfetched_steps: VecDeque<UnfetchedStep>,
    later_steps: VecDeque<Step>,
    output_shape: OutputShape,
    tuples: Vec<Tuple>,
    /// Whether the next payload of the current step is a large match that has been requested.
    is_downloading: bool,
    /// The large matches that were located since the last checkpoint. Each counts as retained once.
    pub located: BTreeSet<(ProcessId, ChunkOwner)>,
    hash_buffer: Vec<u8>,
}

impl CallExecutor {
    pub fn new(opened: &Opened) -> Self {
        Self {
            fetcher: Fetcher::default(),
            download: None,
            watches: Watches::default(),
            groups: Groups {
                memberships: opened.memberships.clone(),
                origin: opened.group_origin,
                requested: None,
                registrations: Default::default(),
                may_be_stale: false,
            },
            ensembles: Ensembles::new(opened.ensemble.clone()),
            staging: Staging::default(),
            needs_promotion: false,
            log: ReplayLog::default(),
            statistics: RecoveryStatistics::default(),
            space: opened.space.clone(),
            planner: Planner::new(&opened.space),
            last_call: LastCall::default(),
            attempt_hash: CallHash::default(),
            is_attempt_admitted: None,
            is_aborting: false,
            current: None,
            is_pipelined: false,
            unfetched_steps: VecDeque::new(),
            later_steps: VecDeque::new(),
            output_shape: OutputShape::Done,
            tuples: Vec::new(),
            is_downloading: false,
            located: BTreeSet::new(),
            hash_buffer: Vec::new(),
        }
    }

    /// Installs the log, and starts to prefetch its payloads.
    pub fn start_replay(&mut self, context: &mut Context, log: GatheredLog) {
        self.last_call = log.restore_point;
        self.statistics.checkpoint_sequence = log.restore_point.sequence;
        self.extend_replay(context, log);
    }

    /// Replaces the rest of the log by `log`, which starts after the last completed call.
    pub fn extend_replay(&mut self, context: &mut Context, log: GatheredLog) {
        assert_eq!(log.restore_point, self.last_call);
        self.needs_promotion = false;
        let has_old_collective = self.log.has_old_collective;
        self.log = ReplayLog::new(log, &mut self.fetcher);
        self.log.has_old_collective = has_old_collective;
        self.groups.may_be_stale = context.is_read_only();
        self.statistics.frontier = self.log.frontier();
        self.fetcher.fill_window(context);
    }

    pub fn prefetch_buffers(&mut self) {
        prefetch_queue(&mut self.later_steps);
        prefetch_queue(&mut self.unfetched_steps);
        prefetch_address(self.tuples.as_ptr());
        prefetch_address(self.hash_buffer.as_ptr().cast::<[u8; 64]>());
        self.fetcher.prefetch_buffers();
    }

    pub fn last_call(&self) -> LastCall {
        self.last_call
    }

    pub fn has_completed_frontier(&self) -> bool {
        self.last_call.sequence >= self.log.frontier()
    }

    /// Returns whether every logged call has been checked. The frontier call may still be waiting.
    pub fn has_reached_frontier(&self) -> bool {
        // The contents of the puts before an abort are checked only once its record has been fetched.
        let is_checked = |step: &&CurrentStep| !self.is_aborting || step.deferred.is_some();
        let checked_call =
            self.current.as_ref().filter(is_checked).map_or(self.last_call, |current| current.call);
        checked_call.sequence >= self.log.frontier()
    }

    /// Returns whether the call has yet to send its current step.
    pub fn is_step_unsent(&self) -> bool {
        self.current.as_ref().is_none_or(|current| current.deferred.is_some())
    }

    /// Returns whether the shards have yet to log an outcome of the current step.
    pub fn is_awaiting_determinants(&self) -> bool {
        (self.current.as_ref())
            .is_some_and(|step| step.live.is_some() && step.expectation.determinant_count > 0)
    }

    pub fn start_call(&mut self, context: &mut Context, call: Call) -> Result<(), Error> {
        self.is_aborting = false;
        self.is_pipelined = matches!(call, Call::Exchanges(_));
        self.is_attempt_admitted.take_if(|_| !call.continues_attempt());
        self.ensembles.set_senders(match &call {
            Call::MatchFrom { senders, .. }
            | Call::Transfer(Transfer::LocateFrom { senders, .. }) => Some(senders.clone()),
            _ => None,
        });
        match call {
            Call::ListMembers(group) => {
                validate_name(&group)?;
                (self.ensembles.listed_group, self.output_shape) =
                    (Some(group), OutputShape::Value);
            }
            Call::JoinGroup(group, members) => self.groups.requested = Some((group, members)),
            Call::StageSlices(slices) => {
                let is_sent = self.is_live(context) && context.can_stage_slices;
                if is_sent {
                    self.staging.stage_slices(context, self.space.chunk_shard_count, slices);
                }
                (self.staging.has_sent_slices, self.output_shape) =
                    (Some(is_sent), OutputShape::Done);
            }
            Call::CollectSlices(keys) => {
                if self.is_live(context) {
                    self.staging.collect_slices(context, self.space.chunk_shard_count, &keys);
                }
                self.output_shape = OutputShape::Slices;
            }
            Call::BeginAttempt => self.begin_attempt(),
            Call::AbortAttempt(value) => {
                self.plan_abort(plan_record(create_abort_record(value, self.attempt_hash))?);
            }
            Call::Transfer(Transfer::Supply(chunk)) => {
                self.get_upload().expect("a put has asked for the chunk").supply_chunk(chunk);
            }
            Call::Transfer(Transfer::Request { value, parts }) => {
                self.fetcher.request_chunks(&value, parts);
                self.output_shape = OutputShape::Done;
            }
            Call::Transfer(Transfer::Receive) => self.output_shape = OutputShape::Chunk,
            Call::Transfer(Transfer::CheckIncarnation) => {
                context.send_describe(Purpose::TrimCheck);
                self.output_shape = OutputShape::IncarnationCheck;
            }
            Call::Transfer(Transfer::CheckUnfinished) => {
                context.send_finish_check();
                self.output_shape = OutputShape::IncarnationCheck;
            }
            call => {
                self.planner.is_format_7_call =
                    self.log.is_format_7_call(self.last_call.sequence.next());
                self.output_shape = self.planner.plan_call(call, &mut self.later_steps)?;
            }
        }
        Ok(())
    }

    /// Returns whether the next call would go to the shards at once.
    fn is_live(&self, context: &Context) -> bool {
        self.has_completed_frontier() && !context.is_read_only() && !context.is_barrier_closed
    }

    fn get_upload(&mut self) -> Option<&mut Upload> {
        self.current.as_mut()?.live.as_mut()?.get_upload()
    }

    pub fn is_at_aborted_attempt(&self) -> bool {
        self.log.find_abort(self.last_call).is_some()
    }

    fn plan_abort(&mut self, record: Step) {
        self.later_steps.push_back(record);
        (self.is_aborting, self.output_shape) = (true, OutputShape::Value);
    }

    /// If the log has an aborted attempt that starts here, drops its matches and repeats its abort.
    fn begin_attempt(&mut self) {
        (self.attempt_hash, self.output_shape) = (self.last_call.call_hash, OutputShape::Done);
        self.is_attempt_admitted = Some(false);
        self.log.has_old_collective |=
            self.groups.memberships.is_none() || self.space.version < SpaceVersion::Format5;
        let Some((sequence, unfetched_count)) = self.log.skip_aborted_calls(self.last_call) else {
            return;
        };
        let call = LastCall { sequence: Sequence(sequence.0 - 1), ..self.last_call };
        let expectation = Expectation::default();
        self.current =
            Some(CurrentStep { call, expectation, deferred: None, live: None, unfetched_count });
        self.plan_abort(Step::Record(Bytes::new()));
    }

    /// A process that finished before the frontier would drop calls that others have seen (R9).
    pub fn check_finish(&self, context: &Context) -> Result<(), Error> {
        if !self.has_completed_frontier() {
            let cause = DivergenceCause::EarlyFinish;
            return Err(self.log.report_divergence(context, self.log.frontier(), cause));
        }
        self.check_writable(context)
    }

    fn check_writable(&self, context: &Context) -> Result<(), Error> {
        if context.options.mode == OpenMode::ReadOnlyReplay {
            let call_count = self.statistics.replayed_call_count;
            return Err(Error::ReplayComplete { process: context.get_name(), call_count });
        }
        Ok(())
    }

    pub fn handle_response(
        &mut self,
        shard: ShardId,
        request: StepRequest,
        response: Response,
    ) -> Result<(), Error> {
        if matches!(request, StepRequest::FinishCheck) {
            return Ok(());
        }
        let live = self.current.as_mut().and_then(|current| current.live.as_mut());
        let live = live.expect("a step completes with no request pending");
        live.handle_response(&mut self.watches, shard, request, response)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.current.as_ref()?.live.as_ref()?.poll_timeout()
    }

    /// Advances the call as far as possible, and returns its output once it has completed.
    pub fn poll_output(
        &mut self,
        context: &mut Context,
        checkpointer: &mut Checkpointer,
    ) -> Result<Option<CallOutput>, Error> {
        if self.groups.requested.is_some() {
            return self.poll_join(context);
        }
        if self.ensembles.listed_group.is_some() {
            let is_new = self.has_completed_frontier();
            let Some(record) = self.ensembles.poll_record(context, is_new) else { return Ok(None) };
            self.later_steps.push_back(plan_record(record)?);
        }
        match self.output_shape {
            _ if self.staging.is_pending() => return Ok(None),
            OutputShape::Slices => return Ok(Some(CallOutput::Slices(self.staging.take_slices()))),
            OutputShape::Chunk => {
                let Some(chunk) = self.fetcher.poll_requested(context)? else { return Ok(None) };
                checkpointer.schedule.record_download(chunk.len());
                return Ok(Some(CallOutput::Transfer(TransferOutput::Chunk(chunk))));
            }
            OutputShape::IncarnationCheck
                if context.has_pending(|purpose| {
                    matches!(purpose, Purpose::TrimCheck | Purpose::Step(StepRequest::FinishCheck))
                }) =>
            {
                return Ok(None);
            }
            _ => {}
        }
        loop {
            if self.needs_promotion || !self.advance_current_step(context, checkpointer)? {
                let needs_chunk = self.get_upload().is_some_and(|upload| upload.needs_chunk());
                return Ok(needs_chunk.then_some(CallOutput::Transfer(TransferOutput::ChunkNeeded)));
            }
            let Some(step) = self.later_steps.front() else {
                self.ensembles.set_senders(None);
                if self.is_aborting
                    && let Some(logged_hash) = self.tuples.first().and_then(get_start_hash)
                {
                    let mut start = LastCall { call_hash: self.attempt_hash, ..self.last_call };
                    self.log.compare_hash(context, &mut start, logged_hash)?;
                }
                return Ok(Some(self.output_shape.build_output(&mut self.tuples)));
            };
            let expectation = step.get_expectation();
            // The limit cannot apply during a replay, which stores no checkpoint (R8).
            if self.has_completed_frontier() && !context.is_standby() {
                self.check_writable(context)?;
                if context.is_barrier_closed
                    || (expectation.determinant_count > 0
                        && !self.has_retention_capacity(context, checkpointer)?)
                {
                    return Ok(None);
                }
            }
            self.start_next_step(context, expectation)?;
        }
    }

    /// The program cannot checkpoint within a collective, so the limit counts that as one call.
    fn has_retention_capacity(
        &self,
        context: &mut Context,
        checkpointer: &mut Checkpointer,
    ) -> Result<bool, Error> {
        match checkpointer.has_retention_capacity(context) {
            Err(Error::RetentionLimit { .. }) if self.is_attempt_admitted == Some(true) => Ok(true),
            result => result,
        }
    }

    /// Joining a new group goes beyond the log, like a call after the frontier (R20, R26).
    fn poll_join(&mut self, context: &mut Context) -> Result<Option<CallOutput>, Error> {
        let is_live = self.has_completed_frontier() && !context.is_read_only();
        if let Some(group) = self.groups.poll_membership(is_live)? {
            return Ok(Some(CallOutput::Group(group)));
        }
        if context.has_pending(|purpose| matches!(purpose, Purpose::Join)) {
            return Ok(None);
        }
        if !self.has_completed_frontier() {
            if self.groups.may_be_stale {
                context.send_describe(Purpose::Join);
                return Ok(None);
            }
            let (sequence, cause) =
                (self.last_call.sequence.next(), DivergenceCause::DifferentCall);
            return Err(self.log.report_divergence(context, sequence, cause));
        }
        self.check_writable(context)?;
        self.needs_promotion = context.is_standby();
        if !self.needs_promotion && !context.is_barrier_closed {
            self.groups.send_join(context)?;
        }
        Ok(None)
    }

    /// Returns the identity of `step`, and whether that includes a [staged offer](super::staging).
    fn compute_next_call(
        &mut self,
        context: &Context,
        step: &Step,
        is_offer: bool,
    ) -> (LastCall, bool) {
        let (previous, buffer) = (self.last_call, &mut self.hash_buffer);
        let is_format_2 = self.log.is_format_2_call(previous.sequence.next());
        let mut call = step.extend_chain(previous, is_format_2, buffer);
        let previous_staged_hash = self.staging.staged_hash.take();
        if self.is_aborting {
            call.call_hash = compute_abort_hash(self.attempt_hash, call.sequence);
            return (call, false);
        }
        let staged_hash = match is_offer {
            true => compute_staged_hash(step, call.call_hash),
            false => previous_staged_hash.map(|call_hash| {
                step.extend_chain(LastCall { call_hash, ..previous }, is_format_2, buffer).call_hash
            }),
        };
        let Some(staged_hash) = staged_hash else { return (call, false) };
        let is_staged = if self.has_completed_frontier() {
            self.staging.has_sent_slices == Some(true) && context.can_stage_slices
        } else if let Some(logged_hash) = self.log.get_next_hash(call.sequence) {
            logged_hash.has_same_structure(staged_hash)
        } else {
            // The frontier call has a logged hash, so this step is not sent, and a later one decides.
            self.staging.staged_hash = Some(staged_hash);
            false
        };
        if is_staged {
            call.call_hash = staged_hash;
            // A standby may start this step again.
            self.last_call.call_hash = previous_staged_hash.unwrap_or(previous.call_hash);
        }
        (call, is_staged)
    }

    fn start_next_step(
        &mut self,
        context: &mut Context,
        expectation: Expectation,
    ) -> Result<(), Error> {
        let mut step = self.later_steps.pop_front().expect("the caller has seen the step");
        let is_offer = self.staging.has_sent_slices.is_some() && !step.get_tuples().is_empty();
        let (mut call, is_staged) = self.compute_next_call(context, &step, is_offer);
        let action = if self.has_completed_frontier() {
            ReplayAction::Execute(None)
        } else {
            self.log.check_call(context, &mut self.fetcher, &mut call, &step)?
        };
        // A standby starts the step again, by when its original may have logged either form.
        if is_offer && !(context.is_standby() && matches!(action, ReplayAction::Execute(_))) {
            self.staging.has_sent_slices = None;
            if !is_staged {
                step.remove_attachments();
            }
        }
        let mut current =
            CurrentStep { call, expectation, deferred: None, live: None, unfetched_count: 0 };
        match action {
            ReplayAction::Replay { match_count } if match_count < expectation.min_match_count => {
                let cause = DivergenceCause::TimeoutRemoved;
                return Err(self.log.report_divergence(context, call.sequence, cause));
            }
            ReplayAction::Replay { match_count } => current.unfetched_count = match_count,
            ReplayAction::Execute(_) if context.is_standby() => {
                self.later_steps.push_front(step);
                self.needs_promotion = true;
                return Ok(());
            }
            ReplayAction::Execute(reached_shards) if context.is_barrier_closed => {
                current.deferred = Some(Box::new((step, reached_shards)));
            }
            ReplayAction::Execute(reached_shards) => {
                self.check_writable(context)?;
                let Self { watches, space, .. } = self;
                current.live =
                    Some(LiveStep::start(context, watches, space, call, step, reached_shards));
            }
        }
        if let Some(is_admitted) = &mut self.is_attempt_admitted {
            *is_admitted |= expectation.determinant_count > 0;
        }
        self.current = Some(current);
        Ok(())
    }

    /// Returns whether the next step may start.
    fn advance_current_step(
        &mut self,
        context: &mut Context,
        checkpointer: &mut Checkpointer,
    ) -> Result<bool, Error> {
        let Some(current) = &mut self.current else { return Ok(true) };
        if let Some(deferred) = current.deferred.take_if(|_| !context.is_barrier_closed) {
            let ((step, reached_shards), watches) = (*deferred, &mut self.watches);
            let live =
                LiveStep::start(context, watches, &self.space, current.call, step, reached_shards);
            current.live = Some(live);
        }
        if current.deferred.is_some() {
            return Ok(false);
        }
        if let Some(live) = &mut current.live {
            if live.is_awaiting_senders()
                && let Some(revocation) = self.ensembles.poll_ended_sender(context)
            {
                live.revoke_sender(context, &revocation);
            }
            let Some(mut determinants) = live.poll(context, &mut self.watches)? else {
                return Ok(false);
            };
            current.live = None;
            checkpointer.schedule.fetch_rate.start_timer(context.now);
            current.unfetched_count =
                limit_matches(&mut determinants, current.expectation, &mut checkpointer.schedule)?;
            if current.unfetched_count == 0 && current.expectation.determinant_count > 0 {
                context.missing_since.get_or_insert(context.now);
            } else if !current.expectation.is_record() {
                context.missing_since = None;
            }
            self.fetcher.is_taking = current.expectation.is_take;
            self.fetcher.push_determinants(determinants);
        }
        let is_replayed = current.call.sequence <= self.log.frontier();
        let (call, expectation) = (current.call, current.expectation);
        if let unfetched_count @ 1.. = std::mem::take(&mut current.unfetched_count) {
            self.unfetched_steps.push_back(UnfetchedStep {
                expectation,
                is_replayed,
                unfetched_count,
            });
        }
        let may_continue = self.is_pipelined && !self.later_steps.is_empty();
        if !self.consume_payloads(context, checkpointer)? && !may_continue {
            return Ok(false);
        }
        assert!(call.sequence >= self.last_call.sequence, "calls complete in order (I2)");
        checkpointer.record_call(context, call.sequence, expectation);
        self.statistics.replayed_call_count += u64::from(is_replayed);
        self.last_call = call;
        self.current = None;
        Ok(true)
    }

    /// Adds the payloads that have arrived to the output, and returns whether those were all.
    fn consume_payloads(
        &mut self,
        context: &mut Context,
        checkpointer: &mut Checkpointer,
    ) -> Result<bool, Error> {
        while let Some(step) = self.unfetched_steps.front_mut() {
            let UnfetchedStep { expectation, is_replayed, .. } = *step;
            let body = match self.is_downloading {
                true => self
                    .fetcher
                    .poll_requested(context)?
                    .map(|bytes| TupleBody::Inline(Payload(bytes))),
                false => self.fetcher.poll_match(context)?,
            };
            let Some(body) = body else { return Ok(false) };
            let length = body.get_length();
            let is_returned = (self.tuples.len() as u64) < expectation.max_match_count;
            let is_located = matches!(self.output_shape, OutputShape::Located(_));
            self.is_downloading = false;
            match &body {
                TupleBody::Inline(payload) => {
                    checkpointer.schedule.record_match(context.now, payload.0.len());
                }
                TupleBody::Chunked(value) if is_returned && !is_located => {
                    check_downloaded_length(length)?;
                    self.fetcher.request_tuple(value);
                    self.is_downloading = true;
                    continue;
                }
                TupleBody::Chunked(value) => {
                    let is_new = self.located.insert((value.process, value.owner));
                    checkpointer.schedule.record_located_match(length, is_new);
                }
            }
            step.unfetched_count -= 1;
            self.unfetched_steps.pop_front_if(|step| step.unfetched_count == 0);
            if !is_returned {
                continue;
            }
            if expectation.is_take {
                context.freed_capacity.record_take(length as usize);
                context.is_consumer = true;
            }
            self.statistics.replayed_bytes += if is_replayed { length } else { 0 };
            match body {
                TupleBody::Inline(payload) if !is_located => {
                    let tuple = Tuple::decode(&payload.0);
                    self.tuples
                        .push(tuple.map_err(|cause| Error::InvalidResponse(cause.to_string()))?);
                }
                body => self.output_shape = OutputShape::Located(Some(body)),
            }
        }
        Ok(true)
    }
}

/// The call is in the log, and `take_file` or `read_file` repeats it as well.
fn check_downloaded_length(length: u64) -> Result<(), Error> {
    if length > (MAX_TUPLE_BYTES + TUPLE_OVERHEAD_BYTES) as u64 {
        return Err(Error::Configuration(format!(
            "the call matched a tuple of {length} bytes; the limit in memory is {MAX_TUPLE_BYTES}; \
             replace the call by `take_file` or `read_file`, which gets this tuple after the next open"
        )));
    }
    Ok(())
}

/// Checks the determinants of a live step, drops the matches that the call will not return, and
/// returns how many remain. The shards pin the dropped ones too, so `schedule` counts them.
fn limit_matches(
    determinants: &mut Routed<Determinant>,
    expectation: Expectation,
    schedule: &mut CheckpointSchedule,
) -> Result<u64, Error> {
    let mut match_count = 0;
    for (_, determinant) in determinants.iter_mut() {
        let kept_count = determinant.match_count.min(expectation.max_match_count - match_count);
        let surplus_count = determinant.match_count - kept_count;
        if surplus_count > 0 {
            // A response may list only the first matches.
            let lengths = determinant.matches.iter().map(|entry| entry.body.get_length());
            let mean_length = lengths.sum::<u64>() / determinant.matches.len().max(1) as u64;
            schedule.record_surplus_matches(surplus_count, mean_length);
        }
        determinant.match_count = kept_count;
        match_count += determinant.match_count;
    }
    if determinants.len() != expectation.determinant_count
        || match_count < expectation.min_match_count
    {
        return Err(Error::InvalidResponse(format!(
            "a call got {} determinants with {match_count} matches; it needs {} with at least {}",
            determinants.len(),
            expectation.determinant_count,
            expectation.min_match_count,
        )));
    }
    Ok(match_count)
}
