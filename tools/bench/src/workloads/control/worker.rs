//! A simulated worker: the real session, and a program that puts and takes the number of its step.

use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tuplelog_protocol::job::{Assignment, AssignmentId};
use tuplelog_protocol::peer::{AgentMessage, CheckpointCopy};
use tuplelog_protocol::tuple::{ANY, Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;
use tuplelog_session::{
    AgentEvent, Call, CallOutput, Durability, Endpoint, Event, PeerCheckpointConfig, Session,
    SessionOptions,
};

use super::Shared;
use crate::measurement::Sample;

#[derive(Clone, Copy)]
enum Phase {
    Opening,
    /// Between two steps, until this time.
    Computing(Instant),
    /// The step started at this time.
    Putting(Instant),
    Taking(Instant),
    Finishing,
}

pub struct Worker {
    pub assignment: AssignmentId,
    pub session: Session,
    /// The checkpoint whose `Save` has no answer yet.
    pub pending_save: Option<CheckpointCopy>,
    phase: Phase,
    step_count: i64,
    /// Whether it has completed a step that was no replay.
    is_live: bool,
}

impl Worker {
    pub fn start(now: Instant, assignment: &Assignment) -> Result<Self> {
        let options = SessionOptions {
            assignment: Some(assignment.get_id()),
            has_agent: true,
            peer_checkpoints: Some(PeerCheckpointConfig::new(SystemTime::UNIX_EPOCH.elapsed()?)),
            ..SessionOptions::new(&assignment.space, &assignment.name, fastrand::u64(..))
        };
        Ok(Self {
            assignment: assignment.get_id(),
            session: Session::new(options, now)?,
            pending_save: None,
            phase: Phase::Opening,
            step_count: 0,
            is_live: false,
        })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let step_time = if let Phase::Computing(time) = self.phase { Some(time) } else { None };
        self.session.poll_timeout().into_iter().chain(step_time).min()
    }

    /// Records that its agent has stopped it.
    pub fn record_interruption(&self, shared: &Shared) {
        if !matches!(self.phase, Phase::Finishing) {
            shared.progress.lock().interrupted_count += 1;
        }
    }

    pub fn handle_agent_message(
        &mut self,
        now: Instant,
        message: AgentMessage,
        data: Option<Bytes>,
    ) {
        let event = match message {
            AgentMessage::Saved => {
                AgentEvent::Saved(self.pending_save.take().expect("a save is pending"))
            }
            AgentMessage::Refused => AgentEvent::Refused,
            AgentMessage::HolderLost => AgentEvent::HolderLost,
            AgentMessage::Held { id, cost } => AgentEvent::Held { id, cost },
            AgentMessage::StopSharing => AgentEvent::StopSharing,
            AgentMessage::ResumeSharing => AgentEvent::ResumeSharing,
            AgentMessage::Searching => AgentEvent::Searching,
            AgentMessage::Released(id) => AgentEvent::Released(id),
            AgentMessage::CopyLost(id) => AgentEvent::CopyLost(id),
            AgentMessage::Restored(header) => AgentEvent::Restored(
                header.zip(data).map(|(header, data)| CheckpointCopy { header, data }),
            ),
        };
        self.session.handle_agent_event(now, event);
    }

    /// Fails if the session does, or if a take returns another number than was put.
    pub fn advance_program(
        &mut self,
        now: Instant,
        is_finishing: bool,
        shared: &Shared,
    ) -> Result<()> {
        if self.session.poll_timeout().is_some_and(|time| time <= now) {
            self.session.handle_timeout(now);
            if let Some(warning) = self.session.poll_warning() {
                tracing::info!(worker = %self.assignment, "{warning}");
            }
        }
        loop {
            if let Some(event) = self.session.poll_event() {
                let result = self.handle_event(now, event, shared);
                result.with_context(|| format!("worker {} failed", self.assignment))?;
                continue;
            }
            match self.phase {
                Phase::Computing(_) if is_finishing && self.is_live => {
                    self.phase = Phase::Finishing;
                    self.session.start_call(now, Call::Finish)?;
                }
                Phase::Computing(time) if time <= now => {
                    self.phase = Phase::Putting(now);
                    let tuple = Tuple([&self.build_key()[..], &[self.step_count.into()]].concat());
                    self.session.start_call(now, Call::Put(vec![tuple]))?;
                }
                _ => return Ok(()),
            }
        }
    }

    fn build_key(&self) -> [Value; 2] {
        ["step".into(), (self.assignment.process.0 as i64).into()]
    }

    fn handle_event(&mut self, now: Instant, event: Event, shared: &Shared) -> Result<()> {
        match (event, self.phase) {
            (Event::Opened { restored_checkpoint }, _) => {
                let bytes = restored_checkpoint.as_ref().and_then(|data| data.first_chunk());
                self.step_count = bytes.copied().map_or(0, i64::from_le_bytes);
                self.phase = Phase::Computing(now);
            }
            (Event::CallCompleted(_), Phase::Putting(started_at)) => {
                self.phase = Phase::Taking(started_at);
                let patterns = self.build_key().map(Pattern::Equal).into_iter().chain([ANY]);
                let template = Template(patterns.collect());
                self.session.start_call(now, Call::Take { template, timeout: None })?;
            }
            (Event::CallCompleted(CallOutput::Tuple(Some(tuple))), Phase::Taking(started_at)) => {
                let expected = Value::from(self.step_count);
                ensure!(tuple.0.last() == Some(&expected), "took {tuple:?}, not {expected:?}");
                self.complete_step(now, started_at, shared)?;
            }
            (Event::Failed(error), _) => bail!(error),
            _ => {}
        }
        Ok(())
    }

    fn complete_step(&mut self, now: Instant, started_at: Instant, shared: &Shared) -> Result<()> {
        self.step_count += 1;
        if self.session.is_checkpoint_due(now)? {
            let mut data = self.step_count.to_le_bytes().to_vec();
            data.resize(shared.checkpoint_bytes.max(data.len()), 0);
            self.session.start_checkpoint(now, data.into(), Durability::Eventual)?;
        }
        if self.session.sequence() <= self.session.recovery_statistics().frontier {
            self.phase = Phase::Computing(now);
            return Ok(());
        }
        // The first interval is random, so that the workers do not call in step.
        let share = if self.is_live { 1.0 } else { fastrand::f64() };
        self.phase = Phase::Computing(started_at + shared.step_interval.mul_f64(share));
        let mut progress = shared.progress.lock();
        if !std::mem::replace(&mut self.is_live, true) {
            progress.live_processes.insert(self.assignment.process);
        }
        if let Some((origin, measurement)) = &mut progress.steps {
            let (intended_at, completed_at) = (started_at, now);
            let sample =
                Sample { intended_at, started_at, completed_at, operation_count: 2, byte_count: 0 };
            measurement.record_sample(*origin, sample);
        }
        Ok(())
    }
}
