//! The life of an incarnation after its open has committed: restore, calls, and finish.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tuplelog_protocol::control::{ControlRequest, ControlResponse, Opened, RecoveryProgress};
use tuplelog_protocol::ids::{CheckpointId, ShardId};
use tuplelog_protocol::message::{Refusal, Response};

use crate::agent::{AgentEvent, AgentRequest};
use crate::call::{Call, CallOutput};
use crate::checkpoint::{Checkpointer, Durability};
use crate::context::{Context, Purpose, Reply, expect_control, expect_done, reject_response};
use crate::error::Error;
use crate::event::Event;
use crate::executor::Executor;
use crate::gather::GatheredLog;
use crate::long_strings::LongStringReporter;
use crate::options::OpenMode;
use crate::promotion::{PendingPromotion, PromotionCause};
use crate::restore::{Restore, Source};
use crate::supervision::Supervision;

/// An unanswered `finish` also goes through the agent at this interval. It may have committed just
/// before the worker was cut off, and a finished process is never moved to another machine.
const FINISH_RELAY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The log is being gathered, and the checkpoint downloaded.
    Restoring,
    /// The program computes.
    Idle,
    Calling,
    Promoting(PromotionCause),
    Finishing,
    Finished,
}

pub(crate) struct Process {
    pub stage: Stage,
    pub executor: Executor,
    checkpointer: Checkpointer,
    supervision: Supervision,
    long_strings: LongStringReporter,
    /// Present in the stage `Restoring`.
    restore: Option<Box<Restore>>,
    /// Present in the stage `Promoting`.
    promotion: Option<Box<PendingPromotion>>,
    /// The durable checkpoint at the open, or the peer checkpoint that was restored instead.
    restored_id: Option<CheckpointId>,
    has_reported_live: bool,
    /// Present in the stage `Finishing`, if the session has an agent.
    relay_finish_at: Option<Instant>,
}

impl Process {
    pub fn start(context: &mut Context, opened: &Opened) -> Self {
        context.adopt_identity(opened);
        let mut executor = Executor::new(opened);
        let supervision = Supervision::start(context, opened);
        let restore = Restore::start(context, &mut executor.fetcher, opened);
        Self {
            stage: Stage::Restoring,
            executor,
            checkpointer: Checkpointer::new(context, opened),
            supervision,
            long_strings: LongStringReporter::default(),
            restore: Some(Box::new(restore)),
            promotion: None,
            restored_id: opened.checkpoint.map(|manifest| manifest.mark.id),
            has_reported_live: false,
            relay_finish_at: None,
        }
    }

    pub fn is_replaying(&self, context: &Context) -> bool {
        self.stage == Stage::Restoring
            || context.options.mode == OpenMode::ReadOnlyReplay
            || !self.executor.has_completed_frontier()
    }

    fn can_checkpoint(&self, context: &Context) -> bool {
        !self.is_replaying(context) && !context.is_standby()
    }

    pub fn start_promotion(&mut self, context: &mut Context, cause: PromotionCause) {
        self.promotion =
            Some(Box::new(PendingPromotion::start(context, self.executor.last_call())));
        self.stage = Stage::Promoting(cause);
    }

    pub fn start_call(&mut self, context: &mut Context, call: Call) -> Result<(), Error> {
        if matches!(call, Call::Finish) {
            return self.start_finish(context);
        }
        if !context.is_read_only() {
            self.long_strings.collect_strings(context.now, &call);
        }
        self.executor.start_call(call)?;
        self.checkpointer.schedule.stop_computing(context.now);
        self.supervision.handle_call_start(context);
        self.stage = Stage::Calling;
        Ok(())
    }

    /// Cancels everything else, because the shards will refuse it once the finish has committed.
    fn start_finish(&mut self, context: &mut Context) -> Result<(), Error> {
        self.executor.check_finish(context)?;
        self.supervision.handle_call_start(context);
        if context.is_standby() {
            self.start_promotion(context, PromotionCause::Finish);
            return Ok(());
        }
        context.cancel(|_| true);
        let Context { process, incarnation, .. } = *context;
        context.send_control(ControlRequest::Finish { process, incarnation }, Purpose::Finish);
        self.stage = Stage::Finishing;
        self.relay_finish_at =
            context.options.peer_checkpoints.map(|_| context.now + FINISH_RELAY_INTERVAL);
        Ok(())
    }

    fn complete_finish(&mut self, context: &mut Context) {
        context.cancel(|_| true);
        context.events.push_back(Event::CallCompleted(CallOutput::Done));
        (self.stage, self.relay_finish_at) = (Stage::Finished, None);
    }

    pub fn start_checkpoint(
        &mut self,
        context: &mut Context,
        data: Bytes,
        durability: Durability,
    ) -> Option<CheckpointId> {
        self.supervision.handle_call_end(context.now);
        let last_call = self.executor.last_call();
        self.can_checkpoint(context)
            .then(|| self.checkpointer.start(context, last_call, data, durability))
    }

    pub fn release_checkpoint(&mut self, context: &Context) {
        self.checkpointer.release_newest(context);
    }

    pub fn is_checkpoint_due(&self, context: &Context, now: Instant) -> bool {
        self.stage == Stage::Idle
            && self.can_checkpoint(context)
            && self.checkpointer.is_due(context, now)
    }

    pub fn set_computing(&mut self, now: Instant, is_computing: bool) {
        if is_computing {
            self.checkpointer.schedule.start_computing(now);
        } else if self.stage != Stage::Idle {
            self.checkpointer.schedule.stop_computing(now);
        }
    }

    pub fn is_awaiting_agent(&self) -> bool {
        self.checkpointer.is_awaiting_agent()
    }

    pub fn handle_agent_event(&mut self, context: &mut Context, event: AgentEvent) {
        if self.stage == Stage::Finishing && event == AgentEvent::Finished {
            return self.complete_finish(context);
        }
        let Some(restore) = &mut self.restore else {
            return self.checkpointer.handle_agent_event(context, event);
        };
        let copy = if let AgentEvent::Restored(copy) = event { copy } else { None };
        restore.handle_copy(context, &mut self.executor.fetcher, copy);
    }

    pub fn handle_reply(&mut self, context: &mut Context, reply: Reply) -> Result<(), Error> {
        let Reply { shard, purpose, response } = reply;
        match purpose {
            Purpose::Open => unreachable!("the open has completed"),
            Purpose::Revoke => unreachable!("only a failed session revokes its incarnation"),
            Purpose::Promote => {
                let promotion = self.promotion.as_mut().expect("a promotion outlasts its commit");
                let opened = promotion.handle_commit(context, response)?;
                self.supervision = Supervision::start(context, &opened);
                self.checkpointer.discard_restored_before(opened.min_peer_checkpoint);
            }
            Purpose::Gather => match (&mut self.restore, &mut self.promotion) {
                (Some(restore), _) => restore.handle_response(context, shard, response)?,
                (_, Some(promotion)) => promotion.handle_page(context, shard, response)?,
                _ => unreachable!("a gather ends with its last response"),
            },
            Purpose::Step(request) => self.executor.handle_response(shard, request, response)?,
            Purpose::Watch { slot } => {
                let Response::Hint { idle_taker_count } = response else {
                    return Err(reject_response(shard, "a hint"));
                };
                self.executor.watches.handle_hint(context, slot, shard, idle_taker_count);
            }
            Purpose::DeclineHint
            | Purpose::HealthCheck
            | Purpose::ReportStrings
            | Purpose::RenewFlush
            | Purpose::ReportSlowRecovery => {}
            Purpose::DemandQuery => {
                let Response::Demand(demand) = response else {
                    return Err(reject_response(shard, "the demand for a put"));
                };
                context.handle_demand(demand);
            }
            Purpose::Fetch(fetch) => {
                self.executor.fetcher.handle_response(context, shard, fetch, response)?;
            }
            Purpose::RollbackCheck(sequence) => {
                context.handle_rollback_check(shard, sequence, response)?
            }
            Purpose::TrimCheck => self.check_untrimmed(context, response)?,
            Purpose::Checkpoint(request) => {
                expect_done(shard, &response)?;
                self.checkpointer.handle_acknowledgement(context, request);
            }
            Purpose::Finish => {
                expect_done(shard, &response)?;
                self.complete_finish(context);
            }
            Purpose::Lease => {
                if let Response::LeaseRenewed { suspension_revision: Some(revision) } = response {
                    self.checkpointer.handle_suspension(revision);
                }
            }
            Purpose::Report => self.supervision.handle_report_acknowledgement(context),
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
        } else if context.is_read_only() && durable_id > self.restored_id {
            Err(Error::LogTrimmed { process: context.get_name() })
        } else {
            Ok(())
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.long_strings.handle_timeout(context);
        self.supervision.handle_timeout(context);
        self.executor.fetcher.handle_timeout(context);
        if self.relay_finish_at.is_some_and(|due_at| due_at <= context.now) {
            self.relay_finish_at = Some(context.now + FINISH_RELAY_INTERVAL);
            let request = AgentRequest::Finish(context.process, context.incarnation);
            context.agent_requests.push_back(request);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let Self { executor, supervision, .. } = self;
        let timeouts = [
            executor.poll_timeout(),
            executor.fetcher.poll_timeout(),
            supervision.poll_timeout(),
            self.restore.as_ref().and_then(|restore| restore.poll_timeout()),
            self.checkpointer.poll_timeout().filter(|_| self.stage != Stage::Finishing),
            self.long_strings.poll_timeout(),
            self.relay_finish_at,
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Does whatever the last input has made possible.
    pub fn advance(&mut self, context: &mut Context) -> Result<(), Error> {
        self.poll_promotion(context)?;
        let event = match self.stage {
            Stage::Restoring => self.poll_restore(context)?,
            Stage::Calling => {
                let output = self.executor.poll_output(context, &mut self.checkpointer)?;
                if self.executor.needs_promotion {
                    self.start_promotion(context, PromotionCause::Call);
                }
                output.map(Event::CallCompleted)
            }
            Stage::Idle => None,
            Stage::Promoting(_) | Stage::Finishing | Stage::Finished => return Ok(()),
        };
        if let Some(event) = event {
            context.events.push_back(event);
            self.checkpointer.schedule.start_computing(context.now);
            self.stage = Stage::Idle;
            self.supervision.handle_call_end(context.now);
        }
        if !self.has_reported_live
            && !context.is_standby()
            && self.stage != Stage::Restoring
            && self.executor.has_reached_frontier()
        {
            self.has_reported_live = true;
            self.supervision.report_progress(context, RecoveryProgress::Live);
            if !context.is_read_only() {
                self.checkpointer.handle_frontier(context);
            }
        }
        self.checkpointer.advance(context);
        Ok(())
    }

    /// Continues what the promotion has held up, once that is complete.
    fn poll_promotion(&mut self, context: &mut Context) -> Result<(), Error> {
        let (Stage::Promoting(cause), Some(promotion)) = (self.stage, &mut self.promotion) else {
            return Ok(());
        };
        let Some(log) = promotion.poll_log() else { return Ok(()) };
        self.promotion = None;
        self.report_frontier(context, &log);
        self.executor.extend_replay(context, log);
        match cause {
            PromotionCause::Call => self.stage = Stage::Calling,
            PromotionCause::Checkpoint => {
                context.events.push_back(Event::CallCompleted(CallOutput::Done));
                self.stage = Stage::Idle;
            }
            PromotionCause::Finish => self.start_finish(context)?,
        }
        Ok(())
    }

    fn report_frontier(&mut self, context: &mut Context, log: &GatheredLog) {
        let (frontier, replay_bytes) = (log.get_frontier(), log.measure_match_bytes());
        let progress = RecoveryProgress::Replaying { frontier, replay_bytes };
        self.supervision.report_progress(context, progress);
    }

    fn poll_restore(&mut self, context: &mut Context) -> Result<Option<Event>, Error> {
        let restore = self.restore.as_mut().expect("the stage is `Restoring`");
        let Some((source, log)) = restore.poll_result(context, &mut self.executor.fetcher)? else {
            return Ok(None);
        };
        self.restore = None;
        let restored_checkpoint = match source {
            Source::Durable(data) => data,
            Source::Peer(copy) => {
                let (id, data) = (copy.header.label.id, copy.data.clone());
                if self.restored_id.replace(id) != Some(id) {
                    self.checkpointer.record_restored(copy);
                }
                Some(data)
            }
        };
        let length = restored_checkpoint.as_ref().map_or(0, Bytes::len);
        self.executor.statistics.checkpoint_bytes = length as u64;
        self.report_frontier(context, &log);
        self.executor.start_replay(context, log);
        Ok(Some(Event::Opened { restored_checkpoint }))
    }
}
